//! Rate limiting.

use std::time::Duration;

use shardfeed_core::Instant;

/// A token bucket that may go into debt, so that a large item is delayed but never starved.
#[derive(Debug, Clone)]
pub struct TokenBucket {
    tokens_per_second: u64,
    burst_duration: Duration,
    /// When the bucket is full again if nothing more is consumed.
    full_at: Instant,
}

impl TokenBucket {
    /// Creates a full bucket of `burst_tokens`.
    pub fn new(tokens_per_second: u64, burst_tokens: u64) -> Self {
        let mut bucket = Self {
            tokens_per_second: tokens_per_second.max(1),
            burst_duration: Duration::ZERO,
            full_at: Instant::ZERO,
        };
        bucket.burst_duration = bucket.compute_refill_time(burst_tokens.max(1));
        bucket
    }

    /// Whether any token is left.
    pub fn has_tokens(&self, now: Instant) -> bool {
        self.full_at - now < self.burst_duration
    }

    /// Removes `token_count` tokens, going into debt if there are too few.
    pub fn consume_tokens(&mut self, now: Instant, token_count: u64) {
        self.full_at = self.full_at.max(now) + self.compute_refill_time(token_count);
    }

    /// Returns when the bucket is half full.
    pub fn get_refill_deadline(&self) -> Instant {
        Instant::ZERO + (self.full_at - (Instant::ZERO + self.burst_duration / 2))
    }

    fn compute_refill_time(&self, token_count: u64) -> Duration {
        Duration::from_micros(
            token_count
                .saturating_mul(1_000_000)
                .div_ceil(self.tokens_per_second),
        )
    }
}
