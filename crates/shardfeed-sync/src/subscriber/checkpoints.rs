//! The states that a group has had on this node, so that it can name its base and export deltas.
//!
//! All of it is a hint. Without it, the group is repaired over circuits.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::{Cursor, HeadChange, LogRequest};
use shardfeed_core::{Instant, LogId};

use crate::router::{ChunkId, MAX_HELD_CHUNKS, StateId};

/// About three days of an average group.
const MAX_CHECKPOINT_COUNT: usize = 256;
/// Writes to further logs are left to repairs.
const MAX_UNCONFIRMED_LOG_COUNT: usize = 64;
/// For this long after a relay has confirmed writes, they may still be crossing slow links behind it.
const FORWARDING_DURATION: Duration = Duration::from_secs(30);

/// What a node saves of its position in a group's channel.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Checkpoints {
    incarnation: u64,
    /// Each state with an arrival position at which it held, oldest first.
    states: VecDeque<(StateId, u64)>,
    /// The state in which the group was last in step with its channel.
    base: StateId,
    /// The logs written here since then, each with its sequence before.
    written_logs: Vec<(LogId, Option<u64>)>,
    /// The former elements of `written_logs` with the time of their confirmation, oldest first.
    #[serde(skip)]
    confirmed_logs: VecDeque<(Instant, (LogId, Option<u64>))>,
    /// The latest chunks, each with the arrival position at which it was held.
    #[serde(skip)]
    chunks: VecDeque<(ChunkId, u64)>,
    /// The arrival position at which the parent last confirmed the state.
    #[serde(skip)]
    confirmed_position: u64,
}

impl Checkpoints {
    /// Continues the `saved` checkpoints of a group that is now in `state`.
    pub(super) fn resume(saved: Option<Self>, state: StateId, cursor: Cursor) -> Self {
        let mut checkpoints = saved
            .filter(|saved| saved.incarnation == cursor.incarnation)
            .unwrap_or_default();
        // A group that is in step is seldom saved, and has probably stayed in step since.
        let was_in_step = checkpoints.is_in_step();
        checkpoints.add_state(state, cursor);
        if was_in_step {
            checkpoints.base = state;
        }
        checkpoints
    }

    pub(super) fn get_base(&self) -> StateId {
        self.base
    }

    pub(super) fn get_state(&self) -> StateId {
        self.states
            .back()
            .map(|(state, _)| *state)
            .unwrap_or_default()
    }

    pub(super) fn is_in_step(&self) -> bool {
        self.base == self.get_state() && self.written_logs.is_empty()
    }

    /// Returns whether `state` is new.
    pub(super) fn add_state(&mut self, state: StateId, cursor: Cursor) -> bool {
        self.incarnation = cursor.incarnation;
        let is_new = state != self.get_state();
        if is_new {
            if self.states.len() == MAX_CHECKPOINT_COUNT {
                self.states.pop_front();
            }
            self.states.push_back((state, cursor.position));
        }
        is_new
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

    pub(super) fn add_chunks(&mut self, chunks: &[ChunkId], position: u64) {
        let known = BTreeSet::from_iter(self.chunks.iter().map(|(id, _)| *id));
        let new_chunks = chunks.iter().filter(|id| !known.contains(id));
        self.chunks
            .extend(new_chunks.take(MAX_HELD_CHUNKS).map(|id| (*id, position)));
        self.chunks
            .drain(..self.chunks.len().saturating_sub(MAX_HELD_CHUNKS));
    }

    /// Lists the chunks that were stored after `position`.
    pub(super) fn list_chunks(&self, position: u64) -> Vec<ChunkId> {
        let chunks = self
            .chunks
            .iter()
            .filter(|(_, held_at)| *held_at > position);
        chunks.map(|(id, _)| *id).collect()
    }

    pub(super) fn list_unconfirmed_chunks(&self) -> Vec<ChunkId> {
        self.list_chunks(self.confirmed_position)
    }

    pub(super) fn find_base_position(&self) -> Option<u64> {
        self.find_position(|state| state == self.base)
    }

    pub(super) fn set_base(&mut self, base: StateId) {
        self.base = base;
    }

    /// Records that the channel has everything that is here, and the other way round.
    pub(super) fn confirm_state(&mut self, now: Instant) {
        self.base = self.get_state();
        self.confirmed_position = self.find_base_position().unwrap_or(0);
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

    /// Returns the arrival position of the newest state that `is_base` accepts.
    pub(super) fn find_position(&self, is_base: impl Fn(StateId) -> bool) -> Option<u64> {
        let states = [(StateId::default(), 0)]
            .into_iter()
            .chain(self.states.iter().copied());
        states
            .rev()
            .find(|(state, _)| is_base(*state))
            .map(|(_, position)| position)
    }
}
