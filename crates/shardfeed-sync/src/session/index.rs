//! Finds the link sessions that share a topic, without a scan over all sessions, and the user of a short id.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use shardfeed_core::{Hash, Selection, Subscription, Topic, UserId};

use super::table::SlotId;
use crate::LinkId;

/// Devices name further users by their whole ids.
const MAX_KNOWN_USER_COUNT: usize = 1 << 20;
/// Anyone can create users with the same prefix, so only this many are compared.
const MAX_CANDIDATE_COUNT: usize = 8;
const PREFIX_BYTES: usize = 3;

/// The prefix of a user id, followed by a hash of the id. The hash is salted, so no collision can be prepared.
pub(super) type ShortUserId = [u8; 6];

pub(super) fn compute_short_id(user_id: &UserId, salt: &Hash) -> ShortUserId {
    let hash: [u8; 32] = blake3::keyed_hash(&salt.0, &user_id.0).into();
    std::array::from_fn(|index| [&user_id.0, &hash][usize::from(index >= PREFIX_BYTES)][index])
}

/// The users whose topics a relay has stored since its start, or before.
#[derive(Default)]
pub(super) struct KnownUsers(BTreeSet<UserId>);

impl KnownUsers {
    pub(super) fn insert_topic(&mut self, topic: Topic) {
        if let Topic::User(user_id) = topic
            && self.0.len() < MAX_KNOWN_USER_COUNT
        {
            self.0.insert(user_id);
        }
    }

    pub(super) fn find_user(&self, short_id: ShortUserId, salt: &Hash) -> Option<UserId> {
        let mut first_id = UserId([0; 32]);
        first_id.0[..PREFIX_BYTES].copy_from_slice(&short_id[..PREFIX_BYTES]);
        let mut candidates = self.0.range(first_id..).take(MAX_CANDIDATE_COUNT).copied();
        candidates.find(|user_id| compute_short_id(user_id, salt) == short_id)
    }
}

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
