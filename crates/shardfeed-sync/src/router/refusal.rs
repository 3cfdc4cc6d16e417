//! Routes a public topic through a relay that refuses to store it.
//!
//! Such a relay forwards the topic as a phone does. Its devices declare their channels to it, it
//! declares them to its parent, and it asks the relays below it to join them.

use std::collections::BTreeSet;

use shardfeed_core::{Subscription, Topic};

use super::channel::{Host, PortId, PortKind};
use super::interest::is_forwardable;
use super::keys::ChannelName;
use super::limits::MAX_CHANNELS_PER_LINK;
use super::wire::Frame;
use super::{ChannelId, Router};
use crate::LinkId;

#[derive(Default)]
pub(super) struct Refusals {
    /// The topics that this relay refuses.
    local: BTreeSet<Topic>,
    /// The subscribed topics that neighbours refuse.
    by_neighbour: BTreeSet<(LinkId, Topic)>,
    /// The channels that this relay has asked other relays to join.
    sent_requests: BTreeSet<Subscription>,
    received_requests: BTreeSet<(Subscription, LinkId)>,
}

impl Refusals {
    pub(super) fn is_refused_locally(&self, topic: &Topic) -> bool {
        self.local.contains(topic)
    }

    pub(super) fn is_refused_by(&self, link: LinkId, topic: Topic) -> bool {
        self.by_neighbour.contains(&(link, topic))
    }

    pub(super) fn is_requested_by(&self, link: LinkId, subscription: &Subscription) -> bool {
        !self.received_requests.is_empty()
            && self
                .received_requests
                .contains(&(subscription.clone(), link))
    }

    pub(super) fn is_requested(&self, subscription: &Subscription) -> bool {
        let mut later = self
            .received_requests
            .range((subscription.clone(), LinkId(0))..);
        later
            .next()
            .is_some_and(|(requested, _)| requested == subscription)
    }
}

impl Router {
    /// Records whether this node refuses to store `topic`, or the neighbour on `link` if that is given.
    /// The end of this node's refusal restarts the repairs of the topic's channels.
    pub fn set_refused(&mut self, link: Option<LinkId>, topic: Topic, is_refused: bool) {
        if link.is_none() && !is_refused {
            let channels = Vec::from_iter(self.channels.iter_topic(topic).map(|(id, _)| id));
            for id in channels {
                self.report_loss(self.now, id);
            }
        }
        let refusals = &mut self.refusals;
        let has_changed = match link {
            None if !self.config.is_relay => false,
            None if is_refused => refusals.local.insert(topic),
            None => refusals.local.remove(&topic),
            Some(link) if !self.neighbours.contains_key(&link) => false,
            Some(link) if is_refused => refusals.by_neighbour.insert((link, topic)),
            Some(link) => refusals.by_neighbour.remove(&(link, topic)),
        };
        if !has_changed {
            return;
        }
        let channels: Vec<_> = (self.channels.iter_topic(topic))
            .map(|(id, subscription)| (id, subscription.clone()))
            .collect();
        for (id, subscription) in channels {
            self.queue_report(id);
            self.unmatched.insert(subscription);
        }
    }

    /// Records whether this node refuses a part of the private `channel`. Its digest then has no
    /// say in what the other subscribers should hold.
    pub fn set_partial(&mut self, channel: ChannelId, is_partial: bool) {
        let kind = if is_partial {
            PortKind::Partial
        } else {
            PortKind::Device
        };
        self.apply_local_report(channel);
        self.modify_channel(channel, |channel, host| {
            channel.set_port_kind(PortId::Local, kind);
            channel.restart_repair(host.get_time(), PortId::Local);
        });
    }

    pub(super) fn handle_join_request(
        &mut self,
        link: LinkId,
        subscription: Subscription,
        is_active: bool,
    ) {
        let requests = &mut self.refusals.received_requests;
        if !is_active {
            requests.remove(&(subscription.clone(), link));
        } else if self.config.is_relay
            && self.neighbours[&link].is_relay()
            && is_forwardable(&subscription)
            && requests.len() < MAX_CHANNELS_PER_LINK
        {
            requests.insert((subscription.clone(), link));
        }
        if let Some(id) = self
            .channels
            .find_id(&ChannelName::Public(Box::new(subscription.clone())))
        {
            self.queue_report(id);
        }
        self.unmatched.insert(subscription);
    }

    /// Asks the neighbouring relays to join a refused channel for as long as a device declares it.
    pub(super) fn update_join_request(&mut self, subscription: &Subscription) {
        let is_active = self.refusals.is_refused_locally(&subscription.topic)
            && (self
                .channels
                .find_id(&ChannelName::Public(Box::new(subscription.clone()))))
            .is_some_and(|id| {
                self.channels[id]
                    .state
                    .iter_links()
                    .any(|(link, _)| !self.neighbours[&link].is_relay())
            });
        let has_changed = if is_active {
            self.refusals.sent_requests.insert(subscription.clone())
        } else {
            self.refusals.sent_requests.remove(subscription)
        };
        if has_changed {
            let frame = Frame::JoinRequest {
                subscription: subscription.clone(),
                is_active,
            };
            for (link, _) in self
                .neighbours
                .iter()
                .filter(|(_, neighbour)| neighbour.is_relay())
            {
                self.outbox.send_control(*link, &frame);
            }
        }
    }

    pub(super) fn send_join_requests(&mut self, link: LinkId) {
        if self.neighbours[&link].is_relay() {
            for subscription in self.refusals.sent_requests.iter().cloned() {
                self.outbox.send_control(
                    link,
                    &Frame::JoinRequest {
                        subscription,
                        is_active: true,
                    },
                );
            }
        }
    }

    pub(super) fn remove_link_refusals(&mut self, link: LinkId) {
        self.refusals
            .by_neighbour
            .retain(|(neighbour, _)| *neighbour != link);
        let requests = self
            .refusals
            .received_requests
            .extract_if(.., |(_, neighbour)| *neighbour == link);
        self.unmatched
            .extend(requests.map(|(subscription, _)| subscription));
    }
}
