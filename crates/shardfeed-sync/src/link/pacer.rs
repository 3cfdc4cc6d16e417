//! Gives interactive transfers, such as joins, precedence over other links' bulk data.
//!
//! Priorities order only the bytes of one link. To have the same effect across links, the node sends
//! a little less than the uplink's measured capacity while a transfer runs. The transfer takes what
//! it needs, bulk data gets the rest, and the uplink's queue stays empty.

use std::time::Duration;

use shardfeed_core::Instant;

use crate::TokenBucket;

/// The capacity is estimated from the delivery rates of the last few intervals.
const RATE_INTERVAL_SECONDS: u64 = 2;
const RATE_HISTORY_LENGTH: usize = 6;
const PACED_PERCENT: u64 = 90;
/// Urgent bytes count extra, so that a slowed transfer always has unused capacity to grow into.
const URGENT_CHARGE_PERCENT: u64 = 140;
/// The paced bytes that may leave at once, in time at the paced rate. It covers a busy engine's step.
const BURST_MS: u64 = 100;
/// Bulk data waits at most this long for bytes that were already sent.
const MAX_DEBT: Duration = Duration::from_secs(1);
/// How long pacing outlasts a transfer. It spans the gap between the two circuits of a join.
const PACING_DURATION: Duration = Duration::from_millis(1200);
/// Any peer can label its traffic interactive, so the time with pacing is limited.
const PACED_MS_PER_SECOND: u64 = 200;
const PACED_MS_BURST: u64 = 20_000;

pub(super) struct TransferPacer {
    /// The bytes acknowledged in each interval, newest first.
    delivered_bytes: [u64; RATE_HISTORY_LENGTH],
    interval_number: u64,
    byte_tokens: TokenBucket,
    paced_until: Instant,
    time_tokens: TokenBucket,
}

impl Default for TransferPacer {
    fn default() -> Self {
        Self {
            delivered_bytes: Default::default(),
            interval_number: 0,
            byte_tokens: TokenBucket::new(0, 0),
            paced_until: Instant::ZERO,
            time_tokens: TokenBucket::new(PACED_MS_PER_SECOND, PACED_MS_BURST),
        }
    }
}

impl TransferPacer {
    pub(super) fn record_delivered(&mut self, now: Instant, byte_count: u64) {
        let interval_number = (now - Instant::ZERO).as_secs() / RATE_INTERVAL_SECONDS;
        for _ in (self.interval_number..interval_number).take(RATE_HISTORY_LENGTH) {
            self.delivered_bytes.rotate_right(1);
            self.delivered_bytes[0] = 0;
        }
        self.interval_number = interval_number;
        self.delivered_bytes[0] += byte_count;
    }

    /// Returns the mean bytes per second of the busiest intervals. The busiest one alone is too high,
    /// because acknowledgements arrive in bursts.
    fn estimate_capacity(&self) -> u64 {
        let peak_bytes = self.delivered_bytes.into_iter().fold(0, u64::max);
        let busiest = self
            .delivered_bytes
            .into_iter()
            .filter(|byte_count| *byte_count >= peak_bytes / 3 * 2);
        busiest.clone().sum::<u64>() / (busiest.count() as u64 * RATE_INTERVAL_SECONDS)
    }

    /// Starts or extends pacing. At the start, bulk data first waits for `queued_bytes` to drain.
    pub(super) fn start_pacing(&mut self, now: Instant, queued_bytes: u64) {
        if !self.time_tokens.has_tokens(now) {
            return;
        }
        if !self.is_pacing(now) {
            let rate = self.estimate_capacity() * PACED_PERCENT / 100;
            self.byte_tokens = TokenBucket::new(rate, rate * BURST_MS / 1000);
            self.byte_tokens.consume_tokens(now, queued_bytes);
        }
        let expiry = now + PACING_DURATION;
        let extension = expiry - self.paced_until.max(now);
        self.time_tokens
            .consume_tokens(now, extension.as_micros().div_ceil(1000) as u64);
        self.paced_until = expiry;
    }

    /// Whether pacing lasts beyond `time`.
    pub(super) fn is_pacing(&self, time: Instant) -> bool {
        time < self.paced_until
    }

    /// Counts bytes that enter the uplink.
    pub(super) fn record_sent(&mut self, now: Instant, byte_count: u64, is_bulk: bool) {
        if self.is_pacing(now) && self.byte_tokens.get_refill_deadline() < now + MAX_DEBT {
            let percent = if is_bulk { 100 } else { URGENT_CHARGE_PERCENT };
            self.byte_tokens
                .consume_tokens(now, byte_count * percent / 100);
        }
    }

    /// Returns when to check again if bulk data must wait.
    pub(super) fn get_blocked_until(&self, now: Instant) -> Option<Instant> {
        (self.is_pacing(now) && !self.byte_tokens.has_tokens(now))
            .then(|| self.byte_tokens.get_refill_deadline().min(self.paced_until))
    }
}
