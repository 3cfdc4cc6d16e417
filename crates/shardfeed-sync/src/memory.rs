//! Estimates of the memory that a peer makes a node hold.

use std::iter::Sum;
use std::ops::Add;

/// The size of the node-wide state of one topic or channel.
const SHARED_ITEM_BYTES: usize = 1024;

/// The memory held for one link, or for several.
#[derive(Debug, Clone, Copy, Default)]
pub struct MemoryUsage {
    /// Bytes that are held for this link alone.
    pub exclusive_bytes: usize,
    /// References to topics and channels, whose state is held once for all links.
    pub shared_item_count: usize,
}

impl MemoryUsage {
    /// Returns the size, given that the node holds `distinct_item_count` topics and channels.
    pub fn compute_bytes(&self, distinct_item_count: usize) -> usize {
        self.exclusive_bytes + self.shared_item_count.min(distinct_item_count) * SHARED_ITEM_BYTES
    }
}

impl From<usize> for MemoryUsage {
    fn from(exclusive_bytes: usize) -> Self {
        Self {
            exclusive_bytes,
            shared_item_count: 0,
        }
    }
}

impl Add for MemoryUsage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            exclusive_bytes: self.exclusive_bytes + other.exclusive_bytes,
            shared_item_count: self.shared_item_count + other.shared_item_count,
        }
    }
}

impl Sum for MemoryUsage {
    fn sum<I: Iterator<Item = Self>>(usages: I) -> Self {
        usages.fold(Self::default(), Self::add)
    }
}
