//! Pseudonyms: the names under which a device declares public topics to a relay that its user did not add.
//!
//! A relay fetches and keeps every topic that it is told of. It forwards a pseudonym as a phone does,
//! and serves it only if it knows the user already.

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Instant, Subscription, Topic, UserId};

use super::Router;
use super::channel::{ChildMessage, PortId};
use super::keys::ChannelName;
use super::wire::Alias;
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
    /// Iterates over the public topics that neighbours have declared or asked this relay to join.
    pub fn iter_named_topics(&self) -> impl Iterator<Item = Topic> {
        let declared = (self.channels.iter()).filter_map(|(_, entry)| entry.name.as_subscription());
        (declared.chain(self.refusals.iter_requested())).map(|subscription| subscription.topic)
    }

    /// Moves the devices' ports from the channel of `pseudonymous` to that of `topic`, which has the
    /// same key. A relay that refuses `topic` cannot join the two channels through its store.
    ///
    /// At a relay, another relay keeps its port: it may declare both names, and resolves the pseudonym itself.
    pub fn merge_pseudonym(&mut self, now: Instant, pseudonymous: &Subscription, topic: Topic) {
        self.now = now;
        let Some(id) = (self.channels).find_id(&ChannelName::Public(pseudonymous.clone().into()))
        else {
            return;
        };
        let selection = pseudonymous.selection.clone();
        let name = ChannelName::Public(Box::new(Subscription { topic, selection }));
        let state = &self.channels[id].state;
        let ports = Vec::from_iter(state.iter_links().filter_map(|(link, alias)| {
            Some((link, alias, state.get_report(PortId::Link(link))?))
        }));
        for (link, alias, report) in ports {
            let has_port = (self.channels.find_id(&name)).is_some_and(|id| {
                self.channels[id]
                    .state
                    .get_alias(PortId::Link(link))
                    .is_some()
            });
            let keeps_port = self.config.is_relay && self.neighbours[&link].is_relay();
            if !has_port && !keeps_port {
                self.remove_alias(link, alias);
                self.add_alias(link, alias, name.clone())
                    .expect("the alias has just been removed");
                self.handle_child_message(link, alias, ChildMessage::Report(report));
            }
        }
    }

    /// Joins the channels of both names after those of `changed` have changed. A relay below this phone
    /// answers a join request under the pseudonym, and the relay above sees both names on one link.
    pub(super) fn merge_known_pseudonyms(&mut self, changed: Topic) {
        let pseudonym = compute_pseudonym(changed);
        if pseudonym != changed {
            match self.channels.iter_topic(changed).next() {
                Some(_) => self.topics_by_pseudonym.insert(pseudonym, changed),
                None => self.topics_by_pseudonym.remove(&pseudonym),
            };
        }
        if let Some(&topic) = self.topics_by_pseudonym.get(&pseudonym) {
            let channels = self.channels.iter_topic(pseudonym);
            for subscription in Vec::from_iter(channels.map(|(_, name)| name.clone())) {
                self.merge_pseudonym(self.now, &subscription, topic);
            }
        }
    }

    /// Removes `alias`. If the child has declared the same channel under its other name, the port
    /// continues with that alias.
    pub(super) fn handle_withdrawal(&mut self, link: LinkId, alias: Alias) {
        let aliases = &self.neighbours[&link].aliases;
        let successor = aliases.get(&alias).and_then(|&id| {
            let channel = self.channels.get(id)?;
            channel.name.as_subscription()?;
            let report = (channel.state.get_report(PortId::Link(link)))
                .filter(|_| channel.alias_count as usize > channel.state.iter_links().count())?;
            let mut others = aliases.iter().filter(|(other, _)| **other != alias);
            Some((*others.find(|(_, other_id)| **other_id == id)?.0, report))
        });
        self.remove_alias(link, alias);
        if let Some((alias, report)) = successor {
            self.handle_child_message(link, alias, ChildMessage::Report(report));
        }
    }

    /// Whether a link leads to a chosen relay that does not refuse `topic`, and so exchanges it with other relays.
    pub(super) fn is_stored_by_chosen_relay(&self, topic: Topic) -> bool {
        (self.neighbours.iter()).any(|(link, neighbour)| {
            neighbour.is_trusted() && !self.refusals.is_refused_by(*link, topic)
        })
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
