//! Connects subscribers that chose different parts of one public topic.
//!
//! Each selection of a topic is its own channel, since each has its own fingerprint. Where two
//! selections meet, their subscribers are solicited to also subscribe to the intersection. A relay
//! holds every topic whole and simply joins each channel that its children declare.

use std::collections::BTreeSet;

use shardfeed_core::{Selection, Subscription, Topic};

use super::interest::is_forwardable;
use super::keys::ChannelName;
use super::limits::MAX_SELECTIONS_PER_TOPIC;
use super::pseudonym::is_pseudonym;
use super::wire::{Alias, Frame};
use super::{ChannelId, Router, RouterEvent};
use crate::LinkId;

impl Router {
    pub(super) fn handle_solicit(&mut self, link: LinkId, alias: Alias, selection: Selection) {
        let Some(channel) = self
            .resolve_uplink_alias(link, alias)
            .and_then(|id| self.channels.get_mut(id))
        else {
            return;
        };
        let Some(&Subscription { topic, .. }) = channel.name.as_subscription() else {
            return;
        };
        let subscription = Subscription { topic, selection };
        let solicited_count = channel
            .solicitations
            .iter()
            .take_while(|(child, _)| child.is_none())
            .count();
        if solicited_count < MAX_SELECTIONS_PER_TOPIC
            && is_forwardable(&subscription)
            && channel
                .solicitations
                .insert((None, subscription.selection.clone()))
        {
            self.unmatched.insert(subscription);
        }
    }

    pub(super) fn match_changed_channels(&mut self) {
        // Reference counts tell the owner's own subscriptions from served ones only after the owner
        // has acted on every earlier event.
        if self.unmatched.is_empty()
            || self
                .events
                .iter()
                .any(|event| matches!(event, RouterEvent::PublicInterest { .. }))
        {
            return;
        }
        let mut changed = Vec::from_iter(std::mem::take(&mut self.unmatched));
        if !self.config.is_relay {
            changed.dedup_by_key(|subscription| subscription.topic);
        }
        for subscription in changed {
            if !self.config.is_relay {
                self.merge_known_pseudonyms(subscription.topic);
            }
            self.match_public_channels(&subscription);
        }
    }

    /// Updates solicitations and served channels after the subscribers of `changed` changed.
    fn match_public_channels(&mut self, changed: &Subscription) {
        self.update_join_request(changed);
        let may_be_unknown = self.config.is_relay && is_pseudonym(&changed.topic);
        if self.config.is_relay
            && !may_be_unknown
            && !self.refusals.is_refused_locally(&changed.topic)
        {
            let id = self
                .channels
                .find_id(&ChannelName::Public(Box::new(changed.clone())));
            let has_children =
                id.is_some_and(|id| self.channels[id].state.iter_links().next().is_some());
            return self.set_served(
                changed.clone(),
                has_children || self.is_requested_by_parent(changed),
            );
        }
        let topic = changed.topic;
        let channels = self.list_topic_channels(topic);
        let mut served = BTreeSet::new();
        if may_be_unknown {
            let requested =
                (self.refusals).iter_requested_selections(self.get_uplink_link(), topic);
            served.extend(requested.take(MAX_SELECTIONS_PER_TOPIC));
        }
        for (id, selection) in &channels {
            served.extend(may_be_unknown.then(|| selection.clone()));
            let channel = &self.channels[*id];
            let solicited = channel
                .solicitations
                .iter()
                .filter(|(child, _)| child.is_none())
                .map(|(_, selection)| selection);
            let others = channels
                .iter()
                .map(|(_, selection)| selection)
                .chain(solicited);
            let intersections: BTreeSet<Selection> = others
                .map(|other| selection.intersect(other))
                .filter(|intersection| intersection != selection)
                .collect();
            let served_count = usize::from(self.served.contains(&Subscription {
                topic,
                selection: selection.clone(),
            }));
            match &channel.local {
                Some(local) if local.reference_count > served_count => served.extend(intersections),
                Some(_) => {}
                None => self.solicit_children(*id, &intersections),
            }
        }
        let previous = self
            .served
            .range(Subscription::from(topic)..)
            .take_while(|subscription| subscription.topic == topic);
        let selections: BTreeSet<Selection> = previous
            .map(|subscription| &subscription.selection)
            .chain(&served)
            .cloned()
            .collect();
        for selection in selections {
            let is_served = served.contains(&selection);
            self.set_served(Subscription { topic, selection }, is_served);
        }
    }

    /// Lists the topic's channels, except those that exist only because this node serves them.
    fn list_topic_channels(&self, topic: Topic) -> Vec<(ChannelId, Selection)> {
        self.channels
            .iter_topic(topic)
            .filter(|(id, subscription)| {
                let channel = &self.channels[*id];
                let reference_count = channel
                    .local
                    .as_ref()
                    .map_or(0, |local| local.reference_count);
                channel.state.iter_links().next().is_some()
                    || reference_count > usize::from(self.served.contains(subscription))
            })
            .map(|(id, subscription)| (id, subscription.selection.clone()))
            .take(MAX_SELECTIONS_PER_TOPIC)
            .collect()
    }

    fn solicit_children(&mut self, id: ChannelId, selections: &BTreeSet<Selection>) {
        let Some(channel) = self.channels.get_mut(id) else {
            return;
        };
        for (link, alias) in channel.state.iter_links().collect::<Vec<_>>() {
            for selection in selections {
                if channel.solicitations.len()
                    < channel.state.count_ports() * MAX_SELECTIONS_PER_TOPIC
                    && channel
                        .solicitations
                        .insert((Some(link), selection.clone()))
                {
                    self.outbox.send_control(
                        link,
                        &Frame::Solicit {
                            alias,
                            selection: selection.clone(),
                        },
                    );
                }
            }
        }
    }

    fn set_served(&mut self, subscription: Subscription, is_active: bool) {
        let has_changed = if is_active {
            self.served.insert(subscription.clone())
        } else {
            self.served.remove(&subscription)
        };
        if has_changed {
            self.events.push_back(RouterEvent::PublicInterest {
                subscription,
                is_active,
            });
        }
    }
}
