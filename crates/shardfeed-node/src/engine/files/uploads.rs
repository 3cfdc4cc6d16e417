//! Limits how many files a relay fetches for keeping at one time, so that they take only the idle part of
//! its inbound direction. The delay of each download's offer shows whether that direction has a queue.

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::Instant;

use super::downloads::DownloadId;

const INITIAL_COUNT: usize = 4;
/// The limit is at least 1, and 1 more for this many links.
const LINKS_PER_MIN_COUNT: usize = 256;
/// The limit grows after an offer with a shorter queueing delay, and halves after one with twice that.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// A download counts only for this long, so that slow devices and large files do not block the others.
const COUNTED_DURATION: Duration = Duration::from_secs(4);

pub(super) struct UploadWindow {
    count_max: usize,
    /// When each counted download started.
    start_times: BTreeMap<DownloadId, Instant>,
    /// Whether the last round of downloads left one waiting.
    has_backlog: bool,
}

impl Default for UploadWindow {
    fn default() -> Self {
        Self {
            count_max: INITIAL_COUNT,
            start_times: BTreeMap::new(),
            has_backlog: false,
        }
    }
}

impl UploadWindow {
    /// Precedes each round of [`Self::admit_download`] calls.
    pub(super) fn start_round(&mut self, now: Instant, is_running: impl Fn(DownloadId) -> bool) {
        (self.start_times)
            .retain(|id, started_at| is_running(*id) && now < *started_at + COUNTED_DURATION);
        self.has_backlog = false;
    }

    /// Returns whether the download `id` may start on a relay with `link_count` links.
    pub(super) fn admit_download(
        &mut self,
        now: Instant,
        id: DownloadId,
        link_count: usize,
    ) -> bool {
        self.count_max = self.count_max.max(1 + link_count / LINKS_PER_MIN_COUNT);
        self.has_backlog |= self.start_times.len() >= self.count_max;
        if !self.has_backlog {
            self.start_times.insert(id, now);
        }
        !self.has_backlog
    }

    /// The download `id` has an offer, which an idle path returns within `round_trip_time`.
    pub(super) fn record_offer(&mut self, now: Instant, id: DownloadId, round_trip_time: Duration) {
        let Some(&started_at) = self.start_times.get(&id) else {
            return;
        };
        let delay = (now - started_at).saturating_sub(round_trip_time);
        if delay > 2 * TARGET_DELAY {
            self.count_max /= 2;
        } else if delay < TARGET_DELAY && self.has_backlog {
            self.count_max += 1;
        }
    }

    pub(super) fn finish_download(&mut self, id: DownloadId) {
        self.start_times.remove(&id);
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.has_backlog
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let first_expiry = self
            .start_times
            .values()
            .min()
            .map(|time| *time + COUNTED_DURATION);
        self.has_backlog
            .then(|| match self.start_times.len() < self.count_max {
                true => Instant::ZERO,
                false => first_expiry.unwrap_or(Instant::ZERO),
            })
    }
}
