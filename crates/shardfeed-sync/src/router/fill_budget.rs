//! Admits fills by the node's memory. Short of it, fewer channels are filled, and the others wait
//! without a timeout until those have been delivered.
//!
//! That can take minutes, and a device with a short backlog needs all of its channels. Fills of limited
//! size therefore have further memory and their own queue.

use std::time::Duration;

use hashlink::LinkedHashSet;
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

/// The size of a small fill is limited to this, and to a share of the node's memory.
const MAX_SMALL_FILL_BYTES: usize = 64 * 1024;
const SMALL_FILL_DIVISOR: usize = 128;

/// The fills that have been requested and have not ended.
#[derive(Clone, Copy, Default)]
pub(super) struct OpenFills {
    pub(super) unlimited_count: usize,
    pub(super) small_count: usize,
}

impl OpenFills {
    pub(super) fn count_all(self) -> usize {
        self.unlimited_count + self.small_count
    }
}

fn compute_small_fill_bytes(max_bytes: usize) -> usize {
    (max_bytes / SMALL_FILL_DIVISOR).min(MAX_SMALL_FILL_BYTES)
}

pub(super) struct FillBudget {
    /// The sealed data of all channels.
    pub(super) held_bytes: usize,
    open_fills: OpenFills,
    /// When a queued channel last got its turn.
    pub(super) admitted_at: Instant,
    /// When a chunk of any fill last arrived.
    pub(super) received_at: Instant,
    /// The mean of the fills without a limit.
    mean_fill_bytes: usize,
    queue: LinkedHashSet<ChannelId>,
    small_queue: LinkedHashSet<ChannelId>,
}

impl Default for FillBudget {
    fn default() -> Self {
        Self {
            held_bytes: 0,
            open_fills: OpenFills::default(),
            admitted_at: Instant::ZERO,
            received_at: Instant::ZERO,
            mean_fill_bytes: INITIAL_FILL_BYTES,
            queue: LinkedHashSet::new(),
            small_queue: LinkedHashSet::new(),
        }
    }
}

impl FillBudget {
    /// Replaces one channel's share of the open fills.
    pub(super) fn replace_open_fills(&mut self, previous: OpenFills, current: OpenFills) {
        let total = &mut self.open_fills;
        total.unlimited_count =
            total.unlimited_count - previous.unlimited_count + current.unlimited_count;
        total.small_count = total.small_count - previous.small_count + current.small_count;
    }

    /// Returns the held bytes once the open fills without a limit have arrived.
    fn estimate_held_bytes(&self) -> usize {
        self.held_bytes + self.open_fills.unlimited_count * self.mean_fill_bytes
    }

    /// Whether a fill of any size may be requested. Such fills get half of `max_bytes`.
    pub(super) fn has_capacity(&self, max_bytes: usize) -> bool {
        self.open_fills.unlimited_count < MAX_OPEN_COUNT
            && self.estimate_held_bytes() < max_bytes / 2
    }

    /// Whether a small fill may be requested. An eighth of `max_bytes` is left for updates and urgent fills.
    fn has_small_capacity(&self, max_bytes: usize) -> bool {
        let OpenFills { small_count, .. } = self.open_fills;
        small_count < MAX_OPEN_COUNT
            && self.estimate_held_bytes() + small_count * compute_small_fill_bytes(max_bytes)
                < max_bytes / 8 * 7
    }

    pub(super) fn is_busy(&self, now: Instant) -> bool {
        self.open_fills.count_all() >= MIN_BUSY_COUNT && now < self.received_at + IDLE_TIMEOUT
    }

    /// Like [`Self::has_capacity`]. If not, `channel` is queued.
    pub(super) fn admit_fill(&mut self, channel: ChannelId, max_bytes: usize) -> bool {
        let has_capacity = self.has_capacity(max_bytes);
        if !has_capacity {
            self.queue.replace(channel);
        }
        has_capacity
    }

    /// Returns the size limit of a small fill if one may be requested. If not, `channel` is queued.
    pub(super) fn admit_small_fill(&mut self, channel: ChannelId, max_bytes: usize) -> Option<u32> {
        let has_capacity = self.has_small_capacity(max_bytes);
        if !has_capacity {
            self.small_queue.replace(channel);
        }
        has_capacity.then_some(compute_small_fill_bytes(max_bytes) as u32)
    }

    /// Returns the first queued channel that may request a fill now.
    pub(super) fn poll_admitted_channel(
        &mut self,
        now: Instant,
        max_bytes: usize,
    ) -> Option<ChannelId> {
        let channel = if !self.queue.is_empty() && self.has_capacity(max_bytes) {
            self.queue.pop_front()?
        } else if self.has_small_capacity(max_bytes) {
            self.small_queue.pop_front()?
        } else {
            return None;
        };
        self.admitted_at = now;
        Some(channel)
    }

    pub(super) fn record_fill_size(&mut self, byte_count: usize) {
        self.mean_fill_bytes =
            (self.mean_fill_bytes * (MEAN_FILL_COUNT - 1) + byte_count) / MEAN_FILL_COUNT;
    }
}
