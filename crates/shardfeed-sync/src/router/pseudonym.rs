//! Pseudonyms: the names under which a device declares public topics to a relay that its user did not add.
//!
//! A relay fetches and keeps every topic that it is told of. It forwards a pseudonym as a phone does,
//! and serves it only if it knows the user already.

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Topic, UserId};

use super::Router;
use crate::LinkId;

/// The start of the user id in a pseudonym. A key with such an id is infeasible to find.
const PREFIX: [u8; 12] = *b"pseudonymous";

/// Whether `topic` is a result of [`compute_pseudonym`].
pub fn is_pseudonym(topic: &Topic) -> bool {
    matches!(topic, Topic::User(user_id) | Topic::Inbox(user_id) if user_id.0.starts_with(&PREFIX))
}

/// Replaces the user id of a public `topic` with its hash. Any other topic, or a pseudonym, stays as it is.
pub fn compute_pseudonym(topic: Topic) -> Topic {
    let hash_user_id = |user_id: UserId| {
        let mut bytes = compute_hash("topic pseudonym", &[&user_id.0]).0;
        bytes[..PREFIX.len()].copy_from_slice(&PREFIX);
        UserId(bytes)
    };
    match topic {
        _ if is_pseudonym(&topic) => topic,
        Topic::User(user_id) => Topic::User(hash_user_id(user_id)),
        Topic::Inbox(user_id) => Topic::Inbox(hash_user_id(user_id)),
        _ => topic,
    }
}

impl Router {
    pub(super) fn has_chosen_relay_link(&self) -> bool {
        (self.neighbours.values()).any(|neighbour| neighbour.is_trusted())
    }

    /// Declares or withdraws the pseudonyms if `link`, which is being added or removed, leads to a chosen relay.
    pub(super) fn review_pseudonyms(&mut self, link: LinkId) {
        if self.neighbours[&link].is_trusted()
            && let Some(parent) = self.get_uplink_link()
            && self.neighbours[&parent].is_unchosen_relay
            && let Some(uplink) = self.uplinks.get_mut(parent)
        {
            uplink.mark_modified(self.now, self.channels.iter().map(|(id, _)| id));
        }
    }
}
