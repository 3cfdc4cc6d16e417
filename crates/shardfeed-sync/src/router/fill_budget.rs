//! Admits fills by the node's memory. Short of it, fewer channels are filled, and the others wait
//! without a timeout until those have been delivered.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::Instant;

use super::ChannelId;

/// What is reserved for a fill before any has been measured.
const INITIAL_FILL_BYTES: usize = 256 * 1024;
/// The mean size follows about this many fills.
const MEAN_FILL_COUNT: usize = 16;
/// Bounds the error if the open fills are much larger than the last ones.
const MAX_OPEN_COUNT: usize = 1024;
/// With this many open fills and a chunk within [`IDLE_TIMEOUT`], the inbound link may have a queue.
const MIN_BUSY_COUNT: usize = 16;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct FillBudget {
    /// The sealed data of all channels.
    pub(super) held_bytes: usize,
    /// The fills that have been requested and have not ended.
    pub(super) open_count: usize,
    /// When a queued channel last got its turn.
    pub(super) admitted_at: Instant,
    /// When a chunk of any fill last arrived.
    pub(super) received_at: Instant,
    mean_fill_bytes: usize,
    queue: VecDeque<ChannelId>,
    queued_channels: BTreeSet<ChannelId>,
}

impl Default for FillBudget {
    fn default() -> Self {
        Self {
            held_bytes: 0,
            open_count: 0,
            admitted_at: Instant::ZERO,
            received_at: Instant::ZERO,
            mean_fill_bytes: INITIAL_FILL_BYTES,
            queue: VecDeque::new(),
            queued_channels: BTreeSet::new(),
        }
    }
}

impl FillBudget {
    /// Whether another fill may be requested. Half of `max_bytes` is left for updates and urgent fills.
    pub(super) fn has_capacity(&self, max_bytes: usize) -> bool {
        self.open_count < MAX_OPEN_COUNT
            && self.held_bytes + self.open_count * self.mean_fill_bytes < max_bytes / 2
    }

    pub(super) fn is_busy(&self, now: Instant) -> bool {
        self.open_count >= MIN_BUSY_COUNT && now < self.received_at + IDLE_TIMEOUT
    }

    /// Like [`Self::has_capacity`]. If not, `channel` is queued.
    pub(super) fn admit_fill(&mut self, channel: ChannelId, max_bytes: usize) -> bool {
        let has_capacity = self.has_capacity(max_bytes);
        if !has_capacity && self.queued_channels.insert(channel) {
            self.queue.push_back(channel);
        }
        has_capacity
    }

    /// Returns the first queued channel, if it may request a fill now.
    pub(super) fn poll_admitted_channel(
        &mut self,
        now: Instant,
        max_bytes: usize,
    ) -> Option<ChannelId> {
        let has_capacity = self.has_capacity(max_bytes);
        let channel = self.queue.pop_front_if(|_| has_capacity)?;
        self.queued_channels.remove(&channel);
        self.admitted_at = now;
        Some(channel)
    }

    pub(super) fn record_fill_size(&mut self, byte_count: usize) {
        self.mean_fill_bytes =
            (self.mean_fill_bytes * (MEAN_FILL_COUNT - 1) + byte_count) / MEAN_FILL_COUNT;
    }
}
