//! Refuses replicated data while the disk is full. Each failed commit closes every link, so a node that
//! kept importing would forward nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::{Instant, Topic};
use shardfeed_store::{Store, StoreError};

use super::{Engine, LinkId, log_failure};
use crate::app::Service;

shardfeed_store::define_tables! {
    /// Holds the value of a probe until its second commit.
    const DISK_PROBE: Table<(), Vec<u8>> = ("volatile/disk probe", Derived, User);
}

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const MIN_PROBE_BYTES: usize = 64 << 10;
const MAX_PROBE_BYTES: usize = 4 << 20;
/// If the disk is full again within this time after a probe, the next one is four times as large.
const RECURRENCE_WINDOW: Duration = Duration::from_secs(60);
/// How long a service's circuits are refused after its write has failed. Each failure reloads the application.
const SERVICE_REFUSAL_DURATION: Duration = Duration::from_secs(60);

/// Tests a full disk for room, with writes whose failure rolls back nothing else.
#[derive(Default)]
pub(super) struct DiskProbe {
    /// Set while replicated data is refused.
    due_at: Option<Instant>,
    byte_count: usize,
    succeeded_at: Option<Instant>,
    /// When the refusal of each service expires.
    refused_services: BTreeMap<Service, Instant>,
    /// Whether the handling of a peer's input was rolled back while its link stayed open.
    has_dropped_input: bool,
    /// The refusals by peers whose reset of receipts was rolled back.
    pub(super) unrecorded_refusals: BTreeSet<(LinkId, Topic)>,
}

impl DiskProbe {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.due_at
    }

    pub(super) fn is_disk_full(&self) -> bool {
        self.due_at.is_some()
    }

    pub(super) fn refuse_service(&mut self, now: Instant, service: Service) {
        self.refused_services
            .insert(service, now + SERVICE_REFUSAL_DURATION);
    }

    pub(super) fn is_service_refused(&self, now: Instant, service: Service) -> bool {
        (self.refused_services.get(&service)).is_some_and(|expiry| now < *expiry)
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
    /// Whether the pending commit will or may fail. A read that shared its transaction would fail with it.
    pub(crate) fn needs_commit_before_call(&self) -> bool {
        let store = &self.app.store;
        store.has_failed_statement() || self.needs_commit() && store.is_disk_nearly_full()
    }

    /// Ends the refusal if a probe is due and succeeds.
    pub(super) fn probe_disk(&mut self) {
        let now = self.app.now;
        if self.disk_probe.due_at.is_none_or(|due_at| now < due_at) || self.needs_commit() {
            return;
        }
        self.disk_probe.due_at = Some(now + PROBE_INTERVAL);
        if write_probe(&mut self.app.store, self.disk_probe.byte_count).is_ok() {
            (self.disk_probe.due_at, self.disk_probe.succeeded_at) = (None, Some(now));
            self.disk_probe.refused_services.clear();
            self.replicator.set_disk_full(false);
            self.replicator.retry_refused(now, &mut self.app.store);
            for (link, topic) in std::mem::take(&mut self.disk_probe.unrecorded_refusals) {
                self.reset_refused_receipts(link, topic);
            }
            // A session reports a receipt once, and both ends of a refused service have backed off.
            if std::mem::take(&mut self.disk_probe.has_dropped_input) {
                self.reset_protocols(&"the disk has room for the input that was dropped");
                log_failure("reload the application state", self.reload_if_stale());
            }
        }
    }

    /// Runs `operation`, which passes a peer's input to the application. While the disk is full, its
    /// writes are committed at once. No session has read them then, so a failure closes no link.
    ///
    /// Returns `None` if the writes were rolled back.
    pub(super) fn run_isolated<T>(&mut self, operation: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let is_isolated = self.disk_probe.is_disk_full() && !self.needs_commit();
        self.app
            .set_mirror_disk_full(self.disk_probe.is_disk_full());
        let action_count = self.app.count_actions();
        let output = operation(self);
        if !is_isolated || !self.needs_commit() {
            return Some(output);
        }
        match self.split().1.commit_writes() {
            Err(StoreError::DiskFull) => {
                self.traffic.failed_commit_count += 1;
                self.disk_probe.has_dropped_input = true;
                self.app.truncate_actions(action_count);
                self.reload_at = Some(self.app.now);
                self.close_service_circuits();
                log_failure("reload the application state", self.reload_if_stale());
                None
            }
            result => self.handle_commit_result(result).ok().map(|()| output),
        }
    }
}

fn write_probe(store: &mut Store, byte_count: usize) -> Result<(), StoreError> {
    // The commit also consumes the failure of a statement.
    let result = store.put_row(DISK_PROBE, &(), &vec![0_u8; byte_count]);
    store.commit().and(result)?;
    let result = store.delete_row(DISK_PROBE, &());
    store.commit().and(result).map(drop)
}
