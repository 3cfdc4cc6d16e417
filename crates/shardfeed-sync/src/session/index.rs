//! Finds the link sessions that share a topic, without a scan over all sessions.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use shardfeed_core::{Selection, Subscription, Topic};

use super::table::SlotId;
use crate::LinkId;

#[derive(Default)]
pub(super) struct TopicIndex {
    /// Its order must not reach behaviour.
    topics: HashMap<Topic, IndexEntry>,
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

    pub(super) fn list_topics(&self) -> BTreeSet<Topic> {
        self.topics.keys().copied().collect()
    }

    pub(super) fn list_slots(&self, topic: &Topic) -> &[(LinkId, SlotId)] {
        self.topics.get(topic).map_or(&[], |entry| &entry.slots)
    }

    pub(super) fn find_slot(&self, topic: &Topic, link: LinkId) -> Option<SlotId> {
        let slots = self.list_slots(topic);
        search_link(slots, link).ok().map(|index| slots[index].1)
    }

    /// Returns the number of links that now share the topic, or `None` if `link` already has a slot
    /// for it. Replaces `subscription` with an equal one that other links hold.
    pub(super) fn insert_slot(
        &mut self,
        subscription: &mut Arc<Subscription>,
        link: LinkId,
        slot: SlotId,
    ) -> Option<usize> {
        let entry = self.topics.entry(subscription.topic).or_default();
        let index = search_link(&entry.slots, link).err()?;
        if entry.slots.len() == entry.slots.capacity() {
            // Doubling would leave a third of a relay's million elements unused.
            entry.slots.reserve_exact(entry.slots.len() / 4 + 1);
        }
        entry.slots.insert(index, (link, slot));
        if subscription.selection == Selection::AllPurposes {
            match &entry.follower_subscription {
                Some(shared) => *subscription = shared.clone(),
                None => entry.follower_subscription = Some(subscription.clone()),
            }
        }
        Some(entry.slots.len())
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
    match slots.last() {
        // A new link usually has the greatest id.
        Some((last_link, _)) if *last_link < link => Err(slots.len()),
        _ => slots.binary_search_by_key(&link, |(link, _)| *link),
    }
}
