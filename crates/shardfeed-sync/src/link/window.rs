//! Send windows sized by Little's law: bytes in flight = delivery rate x target delay.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_core::codec::DecodeError;

use super::frame::Timestamp;
use crate::Priority;

const MIN_WINDOW_BYTES: u64 = 16 * 1024;
/// A busy relay acknowledges late. The delivery estimate takes that for congestion, so links between
/// relays rely less on it.
pub(super) const MIN_BACKHAUL_WINDOW_BYTES: u64 = 128 * 1024;
const MAX_WINDOW_BYTES: u64 = 8 << 20;
/// Interactive messages may exceed the window by this much, and control messages by twice as much.
const URGENT_ALLOWANCE_BYTES: u64 = 64 * 1024;
/// Covers the receiver's verification and fsync, which precede its acknowledgement.
const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(100);

/// Returns how long a byte should stay in flight on a path with this round-trip time.
fn compute_target_delay(round_trip_time: Duration) -> Duration {
    round_trip_time * 2 + PROCESSING_ALLOWANCE
}

/// The bytes delivered within the last target delay, as an exponentially decaying sum.
///
/// A window of this size grows while the actual delay is below the target and shrinks above it.
#[derive(Default)]
struct DeliveryEstimator {
    byte_count: f64,
    updated_at: Instant,
}

impl DeliveryEstimator {
    fn get_bytes(&self, now: Instant, target_delay: Duration) -> u64 {
        (self.byte_count * (-(now - self.updated_at).div_duration_f64(target_delay)).exp()) as u64
    }

    fn record_delivered(&mut self, now: Instant, target_delay: Duration, byte_count: u64) {
        self.byte_count = (self.get_bytes(now, target_delay) + byte_count) as f64;
        self.updated_at = now;
    }
}

/// One link's unacknowledged plaintext bytes and their limit.
pub(super) struct SendWindow {
    pub(super) sent_bytes: u64,
    pub(super) acknowledged_bytes: u64,
    pub(super) round_trip_time: Duration,
    /// When the latest acknowledgement arrived, and its timestamp.
    acknowledged_at: (Instant, Timestamp),
    /// The peer's timestamp minus the local send time, on a path without a queue.
    clock_offset_ms: Option<Timestamp>,
    pub(super) min_window_bytes: u64,
    delivered: DeliveryEstimator,
    /// The value of `sent_bytes` after the record being timed, and its send time.
    timed_record: Option<(u64, Instant)>,
}

impl SendWindow {
    pub(super) fn new(round_trip_time: Duration) -> Self {
        Self {
            sent_bytes: 0,
            acknowledged_bytes: 0,
            round_trip_time,
            acknowledged_at: (Instant::ZERO, 0),
            clock_offset_ms: None,
            min_window_bytes: MIN_WINDOW_BYTES,
            delivered: DeliveryEstimator::default(),
            timed_record: None,
        }
    }

    fn compute_size(&self, now: Instant) -> u64 {
        let delivered_bytes = self
            .delivered
            .get_bytes(now, compute_target_delay(self.round_trip_time));
        (self.min_window_bytes + delivered_bytes).min(MAX_WINDOW_BYTES)
    }

    /// Half of the window covers more than a round trip, so it keeps the path busy.
    pub(super) fn is_half_full(&self, now: Instant) -> bool {
        self.sent_bytes - self.acknowledged_bytes >= self.compute_size(now) / 2
    }

    pub(super) fn get_lowest_allowed_priority(&self, now: Instant) -> Option<Priority> {
        if self.sent_bytes - self.acknowledged_bytes < self.min_window_bytes {
            return Some(Priority::File);
        }
        match (self.sent_bytes - self.acknowledged_bytes)
            .checked_sub(self.compute_size(now))
            .map(|excess| excess / URGENT_ALLOWANCE_BYTES)
        {
            None => Some(Priority::File),
            Some(0) => Some(Priority::Interactive),
            Some(1) => Some(Priority::Control),
            Some(_) => None,
        }
    }

    /// Returns the queueing delay on the way to the peer of bytes that were sent at `sent_at` and that
    /// the latest acknowledgement covered. It omits the peer's processing and the way back.
    pub(super) fn measure_delay(&mut self, sent_at: Instant) -> Duration {
        let (acknowledged_at, timestamp) = self.acknowledged_at;
        let elapsed = acknowledged_at - sent_at;
        self.round_trip_time = self.round_trip_time.min(elapsed);
        // The delay of the round trip is an upper bound, which also corrects for clock drift.
        let max_delay_ms =
            i16::try_from((elapsed - self.round_trip_time).as_millis()).unwrap_or(i16::MAX);
        let offset_ms = timestamp.wrapping_sub((sent_at - Instant::ZERO).as_millis() as Timestamp);
        let delay_ms = self
            .clock_offset_ms
            .map_or(max_delay_ms, |clock_offset_ms| {
                offset_ms
                    .wrapping_sub(clock_offset_ms)
                    .cast_signed()
                    .clamp(0, max_delay_ms)
            })
            .cast_unsigned();
        self.clock_offset_ms = Some(offset_ms.wrapping_sub(delay_ms));
        Duration::from_millis(delay_ms.into())
    }

    pub(super) fn record_sent(&mut self, now: Instant, byte_count: u64) {
        self.sent_bytes += byte_count;
        if byte_count > 0 {
            self.timed_record.get_or_insert((self.sent_bytes, now));
        }
    }

    pub(super) fn record_acknowledged(
        &mut self,
        now: Instant,
        byte_count: u64,
        timestamp: Timestamp,
    ) -> Result<(), DecodeError> {
        if byte_count > self.sent_bytes - self.acknowledged_bytes {
            return Err(DecodeError::Invalid("acknowledgement of unsent bytes"));
        }
        self.acknowledged_bytes += byte_count;
        self.acknowledged_at = (now, timestamp);
        if let Some((_, sent_at)) = self
            .timed_record
            .take_if(|(end, _)| *end <= self.acknowledged_bytes)
        {
            self.measure_delay(sent_at);
        }
        self.delivered.record_delivered(
            now,
            compute_target_delay(self.round_trip_time),
            byte_count,
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_measured_delay_ignores_the_way_back_and_clock_drift() {
        let mut window = SendWindow::new(Duration::from_millis(100));
        // Send time, the peer's clock lead, and the queueing delays there and back, in milliseconds.
        let samples = [
            (0, 65_000, 0, 0),
            (1000, 65_000, 0, 400),
            (2000, 65_000, 70, 400),
            (3_600_000, 65_300, 0, 0),
            (3_601_000, 65_300, 20, 400),
            (7_200_000, 64_000, 0, 400),
        ];
        for (sent_ms, lead_ms, forward_ms, reverse_ms) in samples {
            let sent_at = Instant::ZERO + Duration::from_millis(sent_ms);
            window.record_sent(sent_at, 1);
            let acknowledged_at = sent_at + Duration::from_millis(100 + forward_ms + reverse_ms);
            let timestamp = (sent_ms + 50 + forward_ms + lead_ms) as Timestamp;
            window
                .record_acknowledged(acknowledged_at, 1, timestamp)
                .unwrap();
            assert_eq!(
                window.measure_delay(sent_at),
                Duration::from_millis(forward_ms)
            );
        }
    }
}
