//! When a relay's storer writes. Sessions send nothing from the first write until its commit, so runs
//! that only answer requests alternate with runs that import.

use std::time::Duration;

use shardfeed_core::Instant;

/// A congested relay saves its peers' states after this time, unless an earlier commit includes them.
const CONGESTED_FLUSH_DELAY: Duration = Duration::from_secs(5);
/// Bounds the wait of imports after a commit that a pause of the process has prolonged.
const MAX_READ_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct WriteSchedule {
    /// Whether the current step may leave its writes to the next step's storer.
    pub(super) can_defer_commit: bool,
    /// Whether the last step has done so.
    pub(super) is_commit_deferred: bool,
    /// When the storer's current run began.
    pub(super) started_at: Instant,
    /// Whether the storer's last run has left imports waiting.
    pub(super) are_imports_waiting: bool,
    /// Until when requests go before writes. They get as much time as the last writing run took.
    reads_until: Instant,
    /// When the peer states in memory are saved.
    flush_at: Option<Instant>,
}

impl WriteSchedule {
    pub(super) fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.is_commit_deferred.then_some(now).or(self.flush_at)
    }

    pub(super) fn are_reads_preferred(&self, now: Instant) -> bool {
        now < self.reads_until
    }

    pub(super) fn is_flush_due(&self, now: Instant) -> bool {
        self.flush_at.is_some_and(|deadline| deadline <= now)
    }

    pub(super) fn schedule_flush(&mut self, now: Instant, is_congested: bool) {
        let deadline = now + CONGESTED_FLUSH_DELAY * u32::from(is_congested);
        self.flush_at = Some(self.flush_at.map_or(deadline, |other| other.min(deadline)));
    }

    /// Records that a commit has ended, on either thread.
    pub(super) fn record_commit(&mut self) {
        (self.is_commit_deferred, self.flush_at) = (false, None);
    }

    /// Records that a run of the storer has ended with a commit.
    pub(super) fn record_writing_run(&mut self, now: Instant) {
        self.reads_until = now + (now - self.started_at).min(MAX_READ_DURATION);
    }
}
