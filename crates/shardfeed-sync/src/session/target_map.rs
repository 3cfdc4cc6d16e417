//! A map keyed by [`Target`] in which a slot's key takes 4 bytes instead of the size of a topic.

use std::collections::BTreeMap;

use shardfeed_core::Topic;

use super::frame::Target;
use super::table::SlotId;

/// Ordered like [`Target`]: slots first.
pub(super) struct TargetMap<V> {
    slots: BTreeMap<SlotId, V>,
    topics: BTreeMap<Topic, V>,
}

impl<V> Default for TargetMap<V> {
    fn default() -> Self {
        Self {
            slots: BTreeMap::new(),
            topics: BTreeMap::new(),
        }
    }
}

impl<V> TargetMap<V> {
    pub(super) fn len(&self) -> usize {
        self.slots.len() + self.topics.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty() && self.topics.is_empty()
    }

    pub(super) fn get(&self, target: Target) -> Option<&V> {
        match target {
            Target::Slot(id) => self.slots.get(&id),
            Target::Topic(topic) => self.topics.get(&topic),
        }
    }

    pub(super) fn get_mut(&mut self, target: Target) -> Option<&mut V> {
        match target {
            Target::Slot(id) => self.slots.get_mut(&id),
            Target::Topic(topic) => self.topics.get_mut(&topic),
        }
    }

    pub(super) fn insert(&mut self, target: Target, value: V) {
        match target {
            Target::Slot(id) => self.slots.insert(id, value),
            Target::Topic(topic) => self.topics.insert(topic, value),
        };
    }

    pub(super) fn remove(&mut self, target: Target) -> Option<V> {
        match target {
            Target::Slot(id) => self.slots.remove(&id),
            Target::Topic(topic) => self.topics.remove(&topic),
        }
    }

    pub(super) fn pop_first(&mut self) -> Option<(Target, V)> {
        if let Some((id, value)) = self.slots.pop_first() {
            return Some((Target::Slot(id), value));
        }
        let (topic, value) = self.topics.pop_first()?;
        Some((Target::Topic(topic), value))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Target, &V)> {
        let slots = (self.slots.iter()).map(|(id, value)| (Target::Slot(*id), value));
        let topics = (self.topics.iter()).map(|(topic, value)| (Target::Topic(*topic), value));
        slots.chain(topics)
    }
}

impl<V> FromIterator<(Target, V)> for TargetMap<V> {
    /// Builds full tree nodes, which single insertions do not.
    fn from_iter<I: IntoIterator<Item = (Target, V)>>(entries: I) -> Self {
        let (mut slots, mut topics) = (Vec::new(), Vec::new());
        for (target, value) in entries {
            match target {
                Target::Slot(id) => slots.push((id, value)),
                Target::Topic(topic) => topics.push((topic, value)),
            }
        }
        Self {
            slots: BTreeMap::from_iter(slots),
            topics: BTreeMap::from_iter(topics),
        }
    }
}
