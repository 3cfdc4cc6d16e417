//! Monotonic time for the state machines.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A point on a monotonic clock with an arbitrary origin. It is never stored or sent.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant {
    microseconds: u64,
}

impl Instant {
    /// The clock's origin.
    pub const ZERO: Self = Self { microseconds: 0 };
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        let offset = u64::try_from(duration.as_micros()).unwrap_or(u64::MAX);
        Self {
            microseconds: self.microseconds.saturating_add(offset),
        }
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.microseconds.saturating_sub(earlier.microseconds))
    }
}
