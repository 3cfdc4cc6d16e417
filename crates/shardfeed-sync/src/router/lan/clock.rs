//! The time by which trails, watches and generations expire.
//!
//! It stands still while the phone is metered. A catch-up on credit can last for many lifetimes, and the
//! phones that get their credit last must still find those that got it first.

use std::time::Duration;

use shardfeed_core::Instant;

#[derive(Default)]
pub(super) struct ExpiryClock {
    paused_at: Option<Instant>,
    paused_duration: Duration,
}

impl ExpiryClock {
    pub(super) fn read_time(&self, now: Instant) -> Instant {
        Instant::ZERO + (self.paused_at.unwrap_or(now) - (Instant::ZERO + self.paused_duration))
    }

    pub(super) fn set_paused(&mut self, now: Instant, is_paused: bool) {
        if is_paused {
            self.paused_at.get_or_insert(now);
        } else if let Some(paused_at) = self.paused_at.take() {
            self.paused_duration += now - paused_at;
        }
    }
}
