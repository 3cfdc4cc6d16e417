//! Finds the link sessions that share a topic, without a scan over all sessions.

use std::collections::BTreeMap;
use std::sync::Arc;

use shardfeed_core::{Selection, Subscription, Topic};

use super::table::SlotId;
use crate::LinkId;

#[derive(Default)]
pub(super) struct TopicIndex {
    topics: BTreeMap<Topic, IndexEntry>,
}

#[derive(Default)]
struct IndexEntry {
    /// Ordered by link.
    slots: Vec<(LinkId, SlotId)>,
    /// The subscription of an ordinary follower, allocated once for all links.
    follower_subscription: Option<Arc<Subscription>>,
}

impl TopicIndex {
    pub(super) fn count_topics(&self) -> usize {
        self.topics.len()
    }

    pub(super) fn list_slots(&self, topic: &Topic) -> &[(LinkId, SlotId)] {
        self.topics.get(topic).map_or(&[], |entry| &entry.slots)
    }

    pub(super) fn find_slot(&self, topic: &Topic, link: LinkId) -> Option<SlotId> {
        let slots = self.list_slots(topic);
        search_link(slots, link).ok().map(|index| slots[index].1)
    }

    /// Returns an equal subscription that other links already hold, or else `subscription`.
    pub(super) fn intern_subscription(&self, subscription: Arc<Subscription>) -> Arc<Subscription> {
        let entry = self.topics.get(&subscription.topic);
        let interned = entry.and_then(|entry| entry.follower_subscription.clone());
        interned
            .filter(|interned| *interned == subscription)
            .unwrap_or(subscription)
    }

    /// Returns `false` if `link` already has a slot for the topic.
    pub(super) fn insert_slot(
        &mut self,
        subscription: &Arc<Subscription>,
        link: LinkId,
        slot: SlotId,
    ) -> bool {
        let entry = self.topics.entry(subscription.topic).or_default();
        let Err(index) = search_link(&entry.slots, link) else {
            return false;
        };
        entry.slots.insert(index, (link, slot));
        if subscription.selection == Selection::AllPurposes {
            entry
                .follower_subscription
                .get_or_insert_with(|| subscription.clone());
        }
        true
    }

    pub(super) fn remove_slot(&mut self, topic: &Topic, link: LinkId) {
        if let Some(entry) = self.topics.get_mut(topic)
            && let Ok(index) = search_link(&entry.slots, link)
        {
            entry.slots.remove(index);
            if entry.slots.is_empty() {
                self.topics.remove(topic);
            }
        }
    }
}

fn search_link(slots: &[(LinkId, SlotId)], link: LinkId) -> Result<usize, usize> {
    slots.binary_search_by_key(&link, |(link, _)| *link)
}
