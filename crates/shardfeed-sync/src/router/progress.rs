//! Tells a transfer that occupies a link from one that a peer keeps alive with a few bytes.

use std::time::Duration;

use shardfeed_core::Instant;

/// With a stall timeout of 4 s, this is a rate of 32 kbit/s.
const PROGRESS_BYTES: usize = 16 * 1024;
/// A burst is this many bytes within [`BURST_DURATION`].
const BURST_BYTES: usize = 8 * 1024;
const BURST_DURATION: Duration = Duration::from_secs(1);

/// Records when a further [`PROGRESS_BYTES`] have passed, and whether there has been a burst.
#[derive(Default)]
pub(super) struct ProgressMeter {
    pending_bytes: usize,
    progressed_at: Instant,
    burst_bytes: usize,
    burst_start: Instant,
}

impl ProgressMeter {
    pub(super) fn add_bytes(&mut self, now: Instant, byte_count: usize) {
        self.pending_bytes += byte_count;
        if self.pending_bytes >= PROGRESS_BYTES {
            (self.pending_bytes, self.progressed_at) = (0, now);
        }
        if !self.has_burst() {
            if now - self.burst_start > BURST_DURATION {
                (self.burst_bytes, self.burst_start) = (0, now);
            }
            self.burst_bytes += byte_count;
        }
    }

    pub(super) fn has_burst(&self) -> bool {
        self.burst_bytes >= BURST_BYTES
    }

    pub(super) fn has_progressed(&self, now: Instant, duration: Duration) -> bool {
        self.progressed_at > Instant::ZERO && now - self.progressed_at < duration
    }

    pub(super) fn get_progress_time(&self) -> Instant {
        self.progressed_at
    }
}
