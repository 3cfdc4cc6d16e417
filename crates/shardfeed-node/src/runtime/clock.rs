//! The system's clocks, in the engine's units.

use std::time::SystemTime;

use shardfeed_core::Instant;

use crate::engine::Clock;

#[derive(Clone, Copy)]
pub(super) struct SystemClock {
    origin: tokio::time::Instant,
    wall_clock_offset_ms: i64,
}

impl SystemClock {
    pub(super) fn new(wall_clock_offset_ms: i64) -> Self {
        Self {
            origin: tokio::time::Instant::now(),
            wall_clock_offset_ms,
        }
    }

    pub(super) fn read_clock(&self) -> Clock {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Clock {
            now: self.convert_instant(tokio::time::Instant::now()),
            wall_clock_ms: (since_epoch.as_millis() as u64)
                .saturating_add_signed(self.wall_clock_offset_ms),
        }
    }

    pub(super) fn convert_instant(&self, instant: tokio::time::Instant) -> Instant {
        Instant::ZERO + (instant - self.origin)
    }
}
