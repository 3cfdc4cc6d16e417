//! The limit on bulk bytes in flight across all links that share an uplink.
//!
//! Thousands of per-link windows add up to a queue of many seconds. The shared window is steered by
//! the queueing delay of short probe records on otherwise idle links: a slow access link hardly
//! delays a probe, whereas a congested uplink delays all of them.

use std::time::Duration;

use shardfeed_core::Instant;

pub(super) const PROBE_BYTES: usize = 1024;
const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(150);
const MIN_WINDOW_BYTES: u64 = 48 * 1024;
const INITIAL_WINDOW_BYTES: u64 = 256 * 1024;
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// This many links may always send; their own windows bound their queues.
const MIN_ACTIVE_LINK_COUNT: usize = 6;

pub(super) struct UplinkWindow {
    window_bytes: u64,
    in_flight_bytes: u64,
    active_link_count: usize,
    next_probe_at: Instant,
}

impl Default for UplinkWindow {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            active_link_count: 0,
            next_probe_at: Instant::ZERO,
        }
    }
}

impl UplinkWindow {
    pub(super) fn is_open(&self) -> bool {
        self.active_link_count < MIN_ACTIVE_LINK_COUNT || self.in_flight_bytes < self.window_bytes
    }

    /// Sets one link's share of the bytes in flight, which the caller keeps in `link_bytes`.
    pub(super) fn set_link_bytes(&mut self, link_bytes: &mut u64, new_bytes: u64) {
        self.in_flight_bytes = self.in_flight_bytes - *link_bytes + new_bytes;
        self.active_link_count =
            self.active_link_count - usize::from(*link_bytes > 0) + usize::from(new_bytes > 0);
        *link_bytes = new_bytes;
    }

    /// Whether to send a probe now. A window that is mostly unused needs no steering.
    pub(super) fn start_probe(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_probe_at && self.in_flight_bytes >= self.window_bytes / 2;
        if is_due {
            self.next_probe_at = now + PROBE_INTERVAL;
        }
        is_due
    }

    pub(super) fn record_queueing_delay(&mut self, delay: Duration) {
        let step_bytes = self.window_bytes / 64;
        let window_bytes = if delay > TARGET_QUEUEING_DELAY {
            self.window_bytes - step_bytes
        } else {
            self.window_bytes + step_bytes
        };
        self.window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}
