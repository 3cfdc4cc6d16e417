//! Refuses replicated data while the disk is full. Each failed commit closes every link, so a node that
//! kept importing would forward nothing.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_store::{Store, StoreError};

use super::Engine;

/// Holds the value of a probe until its second commit.
const NAMESPACE: &str = "volatile/disk probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const MIN_PROBE_BYTES: usize = 64 << 10;
const MAX_PROBE_BYTES: usize = 4 << 20;
/// If the disk is full again within this time after a probe, the next one is four times as large.
const RECURRENCE_WINDOW: Duration = Duration::from_secs(60);

/// Tests a full disk for room, with writes whose failure rolls back nothing else.
#[derive(Default)]
pub(super) struct DiskProbe {
    /// Set while replicated data is refused.
    due_at: Option<Instant>,
    byte_count: usize,
    succeeded_at: Option<Instant>,
}

impl DiskProbe {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.due_at
    }

    pub(super) fn is_disk_full(&self) -> bool {
        self.due_at.is_some()
    }

    /// Records that a commit has failed for lack of space.
    pub(super) fn record_failure(&mut self, now: Instant) {
        if self.due_at.is_none() {
            self.due_at = Some(now + PROBE_INTERVAL);
            self.byte_count = match self.succeeded_at {
                Some(time) if now < time + RECURRENCE_WINDOW => {
                    (4 * self.byte_count).min(MAX_PROBE_BYTES)
                }
                _ => MIN_PROBE_BYTES,
            };
        }
    }
}

impl Engine {
    /// Ends the refusal if a probe is due and succeeds.
    pub(super) fn probe_disk(&mut self) {
        let now = self.app.now;
        if self.disk_probe.due_at.is_none_or(|due_at| now < due_at) || self.needs_commit() {
            return;
        }
        self.disk_probe.due_at = Some(now + PROBE_INTERVAL);
        if write_probe(&mut self.app.store, self.disk_probe.byte_count).is_ok() {
            (self.disk_probe.due_at, self.disk_probe.succeeded_at) = (None, Some(now));
            self.replicator.set_disk_full(false);
            self.replicator.retry_refused(now, &mut self.app.store);
        }
    }
}

fn write_probe(store: &mut Store, byte_count: usize) -> Result<(), StoreError> {
    // The commit also consumes the failure of a statement.
    let result = store.put_value(NAMESPACE, &[], &vec![0_u8; byte_count]);
    store.commit().and(result)?;
    let result = store.delete_value(NAMESPACE, &[]);
    store.commit().and(result).map(drop)
}
