//! A transmission rate that connections reserve in turn.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{BUFFER_BYTES, SEGMENT_BYTES};

/// Unused time that a pacer lets its users make up, because timers fire late.
const TIMER_SLACK: Duration = Duration::from_millis(4);
/// The transmission time of a chunk on links that send more than a segment in this time.
const CHUNK_DURATION_S: f64 = 0.002;

/// Serializes bytes at a fixed rate. Connections that each wait for one reservation before making
/// the next get equal shares.
#[derive(Debug)]
pub struct Pacer {
    bytes_per_second: f64,
    idle_at: Mutex<Instant>,
}

impl Pacer {
    /// Creates a pacer with the positive rate `kbit_s`.
    pub fn new(kbit_s: f64) -> Self {
        Self {
            bytes_per_second: kbit_s * 125.0,
            idle_at: Mutex::new(Instant::now()),
        }
    }

    pub(super) fn get_chunk_bytes(&self) -> usize {
        ((self.bytes_per_second * CHUNK_DURATION_S) as usize).clamp(SEGMENT_BYTES, BUFFER_BYTES)
    }

    /// Queues `byte_count` bytes and returns the time at which the last of them is sent.
    pub(crate) fn reserve_bytes(&self, byte_count: usize) -> Instant {
        let mut idle_at = self.idle_at.lock();
        *idle_at = (*idle_at).max(Instant::now() - TIMER_SLACK)
            + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *idle_at
    }
}
