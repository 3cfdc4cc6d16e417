//! Detects a channel with members that stall.
//!
//! The timeouts of fills and repairs suit a rare failure. Where many ports fail they add up, and start
//! again at each move of the head. A relay then stops waiting for one port on behalf of another.

use shardfeed_core::Instant;

use super::Host;

/// Stalls are frequent after this many, each within `retry_interval` of the last.
const MIN_FREQUENT_COUNT: u8 = 3;

/// The recent fills and rounds of a channel that stalled.
#[derive(Default)]
pub(super) struct Stalls {
    count: u8,
    expiry: Instant,
}

impl Stalls {
    /// Ignores a stall that congestion may explain. A phone cannot rule that out.
    pub(super) fn record_stall(&mut self, host: &impl Host) {
        let now = host.get_time();
        if host.is_relay() && !host.is_congested() {
            let previous_count = if now < self.expiry { self.count } else { 0 };
            self.count = previous_count.saturating_add(1);
            self.expiry = now + host.get_config().retry_interval;
        }
    }

    pub(super) fn are_frequent(&self, host: &impl Host) -> bool {
        self.count >= MIN_FREQUENT_COUNT && host.get_time() < self.expiry && !host.is_congested()
    }
}
