//! The state in which a group was last in step with its channel, and what was written here since.
//!
//! All of it is a hint. Without it, the current state is the base, and repairs carry the writes.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::{Cursor, HeadChange, LogRequest};
use shardfeed_core::{Instant, LogId};

use crate::router::StateId;

/// Writes to further logs are left to repairs.
const MAX_UNCONFIRMED_LOG_COUNT: usize = 64;
/// For this long after a relay has confirmed writes, they may still be crossing slow links behind it.
const FORWARDING_DURATION: Duration = Duration::from_secs(30);

/// One state of a group on this node.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Snapshot {
    pub(super) state: StateId,
    /// An arrival position at which the state held.
    pub(super) position: u64,
    /// The time of its newest entry, in Unix milliseconds.
    pub(super) activity_ms: u64,
}

/// What a node saves of its progress in a group's channel.
#[derive(Serialize, Deserialize)]
pub(super) struct Progress {
    incarnation: u64,
    /// Where the group was last in step with its channel.
    pub(super) base: Snapshot,
    pub(super) current: Snapshot,
    /// The logs written here since then, each with its sequence before.
    written_logs: Vec<(LogId, Option<u64>)>,
    /// The former elements of `written_logs` with the time of their confirmation, oldest first.
    #[serde(skip)]
    confirmed_logs: VecDeque<(Instant, (LogId, Option<u64>))>,
}

impl Progress {
    /// Continues the `saved` progress of a group that is now in the state `current`.
    pub(super) fn resume(saved: Option<Self>, current: Snapshot, cursor: Cursor) -> Self {
        // A group that is in step is seldom saved, and has probably stayed in step since.
        match saved.filter(|saved| saved.incarnation == cursor.incarnation && !saved.is_in_step()) {
            Some(saved) => Self { current, ..saved },
            None => Self {
                incarnation: cursor.incarnation,
                base: current,
                current,
                written_logs: Vec::new(),
                confirmed_logs: VecDeque::new(),
            },
        }
    }

    fn is_in_step(&self) -> bool {
        self.base.state == self.current.state && self.written_logs.is_empty()
    }

    /// Records a local write, and returns whether it is the first to its log since the base.
    pub(super) fn add_write(&mut self, change: &HeadChange) -> bool {
        let log_id = change.head.log_id;
        let is_first = self.written_logs.len() < MAX_UNCONFIRMED_LOG_COUNT
            && self
                .written_logs
                .iter()
                .all(|(written, _)| *written != log_id);
        self.written_logs
            .extend(is_first.then_some((log_id, change.previous_sequence)));
        is_first
    }

    /// Records that the channel has everything that is here, and the other way round.
    pub(super) fn confirm_state(&mut self, now: Instant) {
        self.base = self.current;
        self.confirm_writes(now);
    }

    pub(super) fn confirm_writes(&mut self, now: Instant) {
        self.expire_confirmations(now);
        let logs = std::mem::take(&mut self.written_logs);
        self.confirmed_logs
            .extend(logs.into_iter().map(|log| (now, log)));
    }

    /// Makes the recently confirmed writes unconfirmed. Forwarders drop them with their channel.
    pub(super) fn revoke_confirmations(&mut self, now: Instant) {
        self.expire_confirmations(now);
        while let Some((_, (log_id, sequence))) = self.confirmed_logs.pop_back() {
            self.written_logs.retain(|(other, _)| *other != log_id);
            self.written_logs.push((log_id, sequence));
        }
    }

    fn expire_confirmations(&mut self, now: Instant) {
        let expired_count =
            (self.confirmed_logs).partition_point(|(time, _)| *time + FORWARDING_DURATION <= now);
        self.confirmed_logs.drain(..expired_count);
    }

    /// Lists what was written here and may not have reached the channel.
    pub(super) fn list_writes(&self) -> Vec<LogRequest> {
        let create_request = |&(log_id, remote_sequence)| LogRequest {
            log_id,
            remote_sequence,
        };
        self.written_logs.iter().map(create_request).collect()
    }
}
