//! Measures how much of its known backlogs a node has fetched.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::Instant;

use crate::router::ChannelId;

/// A smaller catch-up normally ends before a user could read of it.
const MIN_REPORTED_BYTES: usize = 64 * 1024;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The rate of a shorter catch-up is too uncertain for an estimate.
const MIN_MEASURED_DURATION: Duration = Duration::from_secs(3);

/// The state of a catch-up. Sizes are estimates, and grow as peers announce further backlogs.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CatchUpProgress {
    /// The bytes of the parts that have been fetched.
    pub fetched_bytes: usize,
    /// The bytes that peers hold and this node lacks.
    pub remaining_bytes: usize,
    /// How long the rest takes at the mean rate so far.
    pub remaining_duration: Option<Duration>,
    /// The channels that have a backlog.
    pub channels: Vec<ChannelId>,
}

/// A catch-up lasts until no channel has a known backlog.
#[derive(Default)]
pub(super) struct CatchUpMeter {
    backlogs: BTreeMap<ChannelId, usize>,
    remaining_bytes: usize,
    fetched_bytes: usize,
    started_at: Instant,
    /// When [`Self::take_change`] last returned `true` during this catch-up.
    reported_at: Option<Instant>,
    has_changed: bool,
}

impl CatchUpMeter {
    pub(super) fn set_backlog(&mut self, now: Instant, channel: ChannelId, byte_count: usize) {
        if self.backlogs.is_empty() {
            (self.started_at, self.fetched_bytes) = (now, 0);
        }
        let previous = match byte_count {
            0 => self.backlogs.remove(&channel),
            _ => self.backlogs.insert(channel, byte_count),
        };
        let previous = previous.unwrap_or(0);
        self.remaining_bytes = self.remaining_bytes - previous + byte_count;
        self.fetched_bytes += previous.saturating_sub(byte_count);
        self.has_changed |= previous != byte_count;
    }

    fn is_reported(&self) -> bool {
        self.remaining_bytes > 0 && self.fetched_bytes + self.remaining_bytes >= MIN_REPORTED_BYTES
    }

    pub(super) fn get_progress(&self, now: Instant) -> Option<CatchUpProgress> {
        let elapsed = now - self.started_at;
        let remaining_share = self.remaining_bytes as f64 / self.fetched_bytes as f64;
        self.is_reported().then(|| CatchUpProgress {
            fetched_bytes: self.fetched_bytes,
            remaining_bytes: self.remaining_bytes,
            remaining_duration: Duration::try_from_secs_f64(
                elapsed.as_secs_f64() * remaining_share,
            )
            .ok()
            .filter(|_| elapsed >= MIN_MEASURED_DURATION),
            channels: self.backlogs.keys().copied().collect(),
        })
    }

    /// Returns when [`Self::take_change`] next returns `true`.
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        match self.reported_at.filter(|_| self.is_reported()) {
            _ if !self.has_changed => None,
            Some(reported_at) => Some(reported_at + REPORT_INTERVAL),
            None => (self.is_reported() || self.reported_at.is_some()).then_some(Instant::ZERO),
        }
    }

    /// Returns whether [`Self::get_progress`] has changed, at most once per [`REPORT_INTERVAL`] until the end.
    pub(super) fn take_change(&mut self, now: Instant) -> bool {
        let is_due = self.poll_timeout().is_some_and(|deadline| deadline <= now);
        if is_due {
            (self.reported_at, self.has_changed) = (self.is_reported().then_some(now), false);
        }
        is_due
    }
}
