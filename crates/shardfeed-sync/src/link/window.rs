//! Send windows sized by Little's law: bytes in flight = delivery rate x target delay.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_core::codec::DecodeError;

use super::TransportConfig;
use super::frame::Timestamp;

/// After a longer one-way queueing delay, the window and the records shrink for
/// [`REDUCTION_DURATION`]. On a slow path they would delay control frames by a second per hop.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(400);
const REDUCTION_DURATION: Duration = Duration::from_secs(30);
/// The limit on the window that a slow peer gets between phones.
const MAX_BURST_WINDOW_BYTES: u64 = 128 * 1024;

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
    sent_bytes: u64,
    acknowledged_bytes: u64,
    round_trip_time: Duration,
    /// When the latest acknowledgement arrived, and its timestamp.
    acknowledged_at: (Instant, Timestamp),
    /// The peer's timestamp minus the local send time, on a path without a queue.
    clock_offset_ms: Option<Timestamp>,
    min_window_bytes: u64,
    /// Until when the window and the records are small, because the path has had a long queue.
    /// It is `None` on a link with a relay, whose uplink has a window of its own.
    reduced_until: Option<Instant>,
    /// Between phones, three times what the latest acknowledgement covered beyond one record. A slow phone
    /// acknowledges once per step, so a fixed window would limit the link to one window per step.
    burst_window_bytes: u64,
    delivered: DeliveryEstimator,
    /// The value of `sent_bytes` after the record being timed, and its send time.
    timed_record: Option<(u64, Instant)>,
}

impl SendWindow {
    pub(super) fn new(round_trip_time: Duration, config: &TransportConfig) -> Self {
        Self {
            sent_bytes: 0,
            acknowledged_bytes: 0,
            round_trip_time,
            acknowledged_at: (Instant::ZERO, 0),
            clock_offset_ms: None,
            reduced_until: None,
            min_window_bytes: config.min_link_window_bytes,
            burst_window_bytes: 0,
            delivered: DeliveryEstimator::default(),
            timed_record: None,
        }
    }

    pub(super) fn get_sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub(super) fn get_acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes
    }

    pub(super) fn get_round_trip_time(&self) -> Duration {
        self.round_trip_time
    }

    pub(super) fn set_min_bytes(&mut self, byte_count: u64) {
        self.min_window_bytes = byte_count;
    }

    /// Whether less than `percent` of the window is in flight.
    pub(super) fn is_below(&self, percent: u64, now: Instant, config: &TransportConfig) -> bool {
        // A smaller part must still reach the peer's threshold for an acknowledgement.
        let is_halved = percent >= 100 && self.is_reduced(now);
        let required_bytes = (self.sent_bytes - self.acknowledged_bytes) * 100 / percent.max(1);
        required_bytes < self.burst_window_bytes
            || (required_bytes << u8::from(is_halved))
                .checked_sub(self.min_window_bytes)
                .is_none_or(|excess_bytes| {
                    excess_bytes
                        < self
                            .delivered
                            .get_bytes(now, self.compute_target_delay(config))
                            .min(config.max_window_bytes)
                })
    }

    pub(super) fn is_reduced(&self, now: Instant) -> bool {
        Some(now) < self.reduced_until
    }

    fn get_record_bytes(&self, now: Instant) -> u64 {
        super::MAX_RECORD_PLAINTEXT_BYTES as u64 / if self.is_reduced(now) { 4 } else { 1 }
    }

    pub(super) fn allow_reduction(&mut self) {
        self.reduced_until = Some(Instant::ZERO);
    }

    /// Whether another record may be sent.
    pub(super) fn is_open(&self, now: Instant, config: &TransportConfig) -> bool {
        self.is_below(100, now, config)
    }

    /// Returns how long a byte should stay in flight.
    fn compute_target_delay(&self, config: &TransportConfig) -> Duration {
        self.round_trip_time * 2 + config.processing_allowance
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
        config: &TransportConfig,
    ) -> Result<(), DecodeError> {
        if byte_count > self.sent_bytes - self.acknowledged_bytes {
            return Err(DecodeError::Invalid("acknowledgement of unsent bytes"));
        }
        self.acknowledged_bytes += byte_count;
        self.acknowledged_at = (now, timestamp);
        if self.reduced_until.is_some() {
            let burst_bytes = byte_count.saturating_sub(self.get_record_bytes(now));
            self.burst_window_bytes = (3 * burst_bytes)
                .max(self.burst_window_bytes / 2)
                .min(MAX_BURST_WINDOW_BYTES);
        }
        if let Some((_, sent_at)) = self
            .timed_record
            .take_if(|(end, _)| *end <= self.acknowledged_bytes)
            && self.measure_delay(sent_at) > MAX_QUEUEING_DELAY
        {
            self.reduced_until = self.reduced_until.map(|_| now + REDUCTION_DURATION);
        }
        self.delivered
            .record_delivered(now, self.compute_target_delay(config), byte_count);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bytes that a window between phones passes in 10 s, if the peer acknowledges at most
    /// `acknowledged_bytes` after each `interval`, and the most bytes in flight after the first half.
    fn measure_transfer(interval: Duration, acknowledged_bytes: u64) -> (u64, u64) {
        let config = TransportConfig::default();
        let mut window = SendWindow::new(Duration::from_millis(10), &config);
        window.allow_reduction();
        let (mut now, mut max_in_flight_bytes) = (Instant::ZERO, 0);
        while now < Instant::ZERO + Duration::from_secs(10) {
            while window.is_open(now, &config) {
                window.record_sent(now, window.get_record_bytes(now));
            }
            let in_flight_bytes = window.sent_bytes - window.acknowledged_bytes;
            if now > Instant::ZERO + Duration::from_secs(5) {
                max_in_flight_bytes = in_flight_bytes.max(max_in_flight_bytes);
            }
            now = now + interval;
            let timestamp = (now - Instant::ZERO).as_millis() as Timestamp;
            let byte_count = in_flight_bytes.min(acknowledged_bytes);
            (window.record_acknowledged(now, byte_count, timestamp, &config)).unwrap();
        }
        (window.acknowledged_bytes, max_in_flight_bytes)
    }

    #[test]
    fn a_slow_phone_gets_a_large_window_and_a_slow_path_a_small_one() {
        let (byte_count, _) = measure_transfer(Duration::from_millis(500), u64::MAX);
        assert!(byte_count > 2_000_000, "{byte_count} bytes");
        let (_, in_flight_bytes) = measure_transfer(Duration::from_millis(250), 4096);
        assert!(in_flight_bytes <= 32 * 1024, "{in_flight_bytes} bytes");
    }

    #[test]
    fn the_measured_delay_ignores_the_way_back_and_clock_drift() {
        let config = TransportConfig::default();
        let mut window = SendWindow::new(Duration::from_millis(100), &config);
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
                .record_acknowledged(acknowledged_at, 1, timestamp, &config)
                .unwrap();
            assert_eq!(
                window.measure_delay(sent_at),
                Duration::from_millis(forward_ms)
            );
        }
    }
}
