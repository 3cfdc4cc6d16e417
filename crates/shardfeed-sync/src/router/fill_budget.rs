//! Admits fills by the node's memory. Short of it, fewer channels are filled, and the others wait
//! without a timeout until those have been delivered.
//!
//! That can take minutes, and a device with a short backlog needs all of its channels. The smaller the
//! size limit of a fill, the more of the memory it may therefore use.

use std::time::Duration;

use hashlink::LinkedHashSet;
use shardfeed_core::Instant;

use super::ChannelId;

/// What is reserved for a fill without a limit before any has been measured.
const INITIAL_FILL_BYTES: usize = 256 * 1024;
/// The mean size follows about this many fills.
const MEAN_FILL_COUNT: usize = 16;
/// Bounds the error if the open fills are much larger than the last ones.
const MAX_OPEN_COUNT: usize = 1024;
/// With this many open fills and a chunk within [`IDLE_TIMEOUT`], the inbound link may have a queue.
const MIN_BUSY_COUNT: usize = 16;
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// See [`SizeClass::Shared`].
const MIN_SHARED_PORT_COUNT: usize = 16;

/// The size limit of a fill. Only its source knows the size, so a port tries the classes in this order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum SizeClass {
    #[default]
    Small,
    /// Replaces `Medium` in a channel with many ports, where a byte of memory serves the most devices.
    Shared,
    Medium,
    Unlimited,
}

impl SizeClass {
    pub(super) fn get_next(self, port_count: usize) -> Self {
        match self {
            Self::Small if port_count >= MIN_SHARED_PORT_COUNT => Self::Shared,
            Self::Small => Self::Medium,
            Self::Shared | Self::Medium | Self::Unlimited => Self::Unlimited,
        }
    }

    pub(super) fn compute_max_bytes(self, max_held_bytes: usize) -> Option<u32> {
        match self {
            Self::Small => Some((max_held_bytes / 512).min(16 * 1024) as u32),
            Self::Shared | Self::Medium => Some((max_held_bytes / 16).min(512 * 1024) as u32),
            Self::Unlimited => None,
        }
    }

    /// Returns the memory up to which such fills are requested. The rest is for updates and urgent fills.
    fn compute_threshold(self, max_held_bytes: usize) -> usize {
        match self {
            Self::Small => max_held_bytes / 16 * 15,
            Self::Shared => max_held_bytes / 16 * 13,
            Self::Medium => max_held_bytes / 8 * 5,
            Self::Unlimited => max_held_bytes / 2,
        }
    }
}

/// The fills that have been requested and have not ended.
#[derive(Clone, Copy, Default)]
pub(super) struct OpenFills {
    pub(super) total_count: usize,
    unlimited_count: usize,
    /// The sum of the size limits of the others.
    limited_bytes: usize,
}

impl OpenFills {
    pub(super) fn add_fill(&mut self, max_bytes: Option<u32>) {
        self.total_count += 1;
        self.unlimited_count += usize::from(max_bytes.is_none());
        self.limited_bytes += max_bytes.unwrap_or(0) as usize;
    }
}

pub(super) struct FillBudget {
    /// The sealed data of all channels.
    pub(super) held_bytes: usize,
    open_fills: OpenFills,
    /// When a queued channel last got its turn.
    pub(super) admitted_at: Instant,
    /// When the node last stopped metering, which happens for moments in a long return.
    pub(super) congested_at: Instant,
    /// When a chunk of any fill last arrived.
    pub(super) received_at: Instant,
    /// The mean of the fills without a limit.
    mean_fill_bytes: usize,
    /// By [`SizeClass`].
    queues: [LinkedHashSet<ChannelId>; 4],
}

impl Default for FillBudget {
    fn default() -> Self {
        Self {
            held_bytes: 0,
            open_fills: OpenFills::default(),
            admitted_at: Instant::ZERO,
            congested_at: Instant::ZERO,
            received_at: Instant::ZERO,
            mean_fill_bytes: INITIAL_FILL_BYTES,
            queues: Default::default(),
        }
    }
}

impl FillBudget {
    /// Replaces one channel's share of the open fills.
    pub(super) fn replace_open_fills(&mut self, previous: OpenFills, current: OpenFills) {
        let sum = &mut self.open_fills;
        sum.total_count = sum.total_count - previous.total_count + current.total_count;
        sum.unlimited_count =
            sum.unlimited_count - previous.unlimited_count + current.unlimited_count;
        sum.limited_bytes = sum.limited_bytes - previous.limited_bytes + current.limited_bytes;
    }

    /// Whether another fill of `class` may be requested.
    pub(super) fn has_capacity(&self, class: SizeClass, max_held_bytes: usize) -> bool {
        let open_fills = self.open_fills;
        let expected_bytes = self.held_bytes
            + open_fills.unlimited_count * self.mean_fill_bytes
            + open_fills.limited_bytes
            + class.compute_max_bytes(max_held_bytes).unwrap_or(0) as usize;
        // While reservations take most of the memory, the wait for an unlimited fill is short.
        (class == SizeClass::Unlimited || self.held_bytes >= max_held_bytes / 4)
            && open_fills.total_count < MAX_OPEN_COUNT
            && expected_bytes < class.compute_threshold(max_held_bytes)
    }

    pub(super) fn is_busy(&self, now: Instant) -> bool {
        self.open_fills.total_count >= MIN_BUSY_COUNT && now < self.received_at + IDLE_TIMEOUT
    }

    /// Like [`Self::has_capacity`]. If not, `channel` is queued.
    pub(super) fn admit_fill(
        &mut self,
        channel: ChannelId,
        class: SizeClass,
        max_held_bytes: usize,
    ) -> bool {
        let has_capacity = self.has_capacity(class, max_held_bytes);
        if !has_capacity {
            // Unlike `insert`, this keeps the position of a queued channel.
            self.queues[class as usize].replace(channel);
        }
        has_capacity
    }

    /// Returns the first queued channel that may request a fill now.
    pub(super) fn poll_admitted_channel(
        &mut self,
        now: Instant,
        max_held_bytes: usize,
    ) -> Option<ChannelId> {
        let mut classes = [
            SizeClass::Unlimited,
            SizeClass::Small,
            SizeClass::Shared,
            SizeClass::Medium,
        ]
        .into_iter();
        let class = classes.find(|class| {
            !self.queues[*class as usize].is_empty() && self.has_capacity(*class, max_held_bytes)
        })?;
        self.admitted_at = now;
        self.queues[class as usize].pop_front()
    }

    pub(super) fn record_fill_size(&mut self, byte_count: usize) {
        self.mean_fill_bytes =
            (self.mean_fill_bytes * (MEAN_FILL_COUNT - 1) + byte_count) / MEAN_FILL_COUNT;
    }
}
