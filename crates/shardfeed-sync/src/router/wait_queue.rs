//! Channels that wait for a link or for the budget, in order of priority.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::ChannelId;
use super::plan::RepairPriority;

#[derive(Default)]
pub(super) struct WaitQueue {
    entries: BTreeSet<(Reverse<RepairPriority>, ChannelId)>,
    priorities: BTreeMap<ChannelId, RepairPriority>,
}

impl WaitQueue {
    /// Adds a channel, or updates its priority.
    pub(super) fn push(&mut self, id: ChannelId, priority: RepairPriority) {
        if let Some(previous) = self.priorities.insert(id, priority) {
            self.entries.remove(&(Reverse(previous), id));
        }
        self.entries.insert((Reverse(priority), id));
    }

    pub(super) fn pop(&mut self) -> Option<ChannelId> {
        let (_, id) = self.entries.pop_first()?;
        self.priorities.remove(&id);
        Some(id)
    }

    pub(super) fn append(&mut self, other: Self) {
        for (id, priority) in other.priorities {
            self.push(id, priority);
        }
    }

    pub(super) fn contains(&self, id: ChannelId) -> bool {
        self.priorities.contains_key(&id)
    }

    pub(super) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}
