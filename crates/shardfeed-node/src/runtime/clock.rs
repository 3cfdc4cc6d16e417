//! The system's clocks, in the engine's units.

use std::time::{Duration, SystemTime};

use shardfeed_core::Instant;

use crate::engine::Clock;

/// tokio's timers stop while the machine is suspended, so a long sleep reads the clock this often.
const MAX_SLEEP: Duration = Duration::from_secs(1);

/// A monotonic clock that includes the time during which the machine was suspended.
#[derive(Clone, Copy)]
pub(super) struct SystemClock {
    origin: Duration,
    wall_clock_offset_ms: i64,
}

impl SystemClock {
    pub(super) fn new(wall_clock_offset_ms: i64) -> Self {
        Self {
            origin: read_uptime(),
            wall_clock_offset_ms,
        }
    }

    pub(super) fn read_time(&self) -> Instant {
        Instant::ZERO + read_uptime().saturating_sub(self.origin)
    }

    pub(super) fn read_clock(&self) -> Clock {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Clock {
            now: self.read_time(),
            wall_clock_ms: (since_epoch.as_millis() as u64)
                .saturating_add_signed(self.wall_clock_offset_ms),
        }
    }

    pub(super) async fn sleep_until(&self, deadline: Instant) {
        sleep_until(deadline, || self.read_time()).await;
    }
}

async fn sleep_until(deadline: Instant, read_time: impl Fn() -> Instant) {
    while read_time() < deadline {
        tokio::time::sleep(MAX_SLEEP.min(deadline - read_time())).await;
    }
}

/// `std::time::Instant` omits suspended time on Linux and on Apple's systems.
#[cfg(unix)]
fn read_uptime() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let time = clock_gettime(ClockId::Monotonic);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

#[cfg(not(unix))]
fn read_uptime() -> Duration {
    static ORIGIN: std::sync::OnceLock<std::time::Instant> = std::sync::OnceLock::new();
    ORIGIN.get_or_init(std::time::Instant::now).elapsed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_deadline_that_passed_during_suspension_ends_the_sleep() {
        let (started_at, hour) = (tokio::time::Instant::now(), Duration::from_secs(3600));
        // The machine is suspended for an hour after 5 s.
        let read_time = || {
            Instant::ZERO
                + started_at.elapsed()
                + hour * u32::from(started_at.elapsed().as_secs() >= 5)
        };
        sleep_until(Instant::ZERO + hour / 2, read_time).await;
        assert_eq!(started_at.elapsed().as_secs(), 5);
    }
}
