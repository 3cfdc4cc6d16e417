//! Routes a public topic through a node that refuses to store it.
//!
//! Such a node forwards the topic as a phone without a subscription does. Its children declare their
//! channels to it, and it declares them to its parent. A relay also asks the relays below it to join them.

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::{Selection, Subscription, Topic};

use super::channel::{Host, PortId, PortKind};
use super::interest::is_forwardable;
use super::keys::ChannelName;
use super::limits::{MAX_CHANNEL_COUNT, MAX_CHANNELS_PER_LINK};
use super::pseudonym::{compute_pseudonym, is_pseudonym};
use super::wire::Frame;
use super::{ChannelId, Router};
use crate::LinkId;

#[derive(Default)]
pub(super) struct Refusals {
    /// The topics that this node refuses.
    local: BTreeSet<Topic>,
    /// The subscribed topics that neighbours refuse.
    by_neighbour: BTreeSet<(LinkId, Topic)>,
    /// The channels that this relay has asked other relays to join.
    sent_requests: BTreeSet<Subscription>,
    /// How many of those have each pseudonym. A topic and its pseudonym are one request in a tunnel.
    pseudonym_counts: BTreeMap<Subscription, u8>,
    received_requests: BTreeSet<(Subscription, LinkId)>,
    /// The links that lead to another relay, directly or by a tunnel.
    relay_links: BTreeSet<LinkId>,
    /// Those that have carried the tunnels of several relays.
    multi_relay_links: BTreeSet<LinkId>,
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

    /// Whether either end of `link` refuses `topic`, so that their session does not deliver it.
    pub(super) fn is_refused_on_link(&self, link: LinkId, topic: Topic) -> bool {
        self.is_refused_locally(&topic) || self.is_refused_by(link, topic)
    }

    pub(super) fn iter_requested(&self) -> impl Iterator<Item = &Subscription> {
        self.received_requests
            .iter()
            .map(|(subscription, _)| subscription)
    }

    /// Iterates over the selections of `topic` that the neighbour on `link` has requested.
    pub(super) fn iter_requested_selections(
        &self,
        link: Option<LinkId>,
        topic: Topic,
    ) -> impl Iterator<Item = Selection> {
        (self
            .received_requests
            .range((Subscription::from(topic), LinkId(0))..))
        .take_while(move |(subscription, _)| subscription.topic == topic)
        .filter(move |(_, requester)| Some(*requester) == link)
        .map(|(subscription, _)| subscription.selection.clone())
    }

    /// Counts a request that has started or ended. Returns whether it is the only one with its pseudonym.
    fn count_pseudonym(&mut self, subscription: &Subscription, is_active: bool) -> bool {
        let pseudonymous = Subscription {
            topic: compute_pseudonym(subscription.topic),
            selection: subscription.selection.clone(),
        };
        let previous_count = self.pseudonym_counts.remove(&pseudonymous).unwrap_or(0);
        let count = match is_active {
            true => previous_count + 1,
            false => previous_count - 1,
        };
        (self.pseudonym_counts).extend((count > 0).then_some((pseudonymous, count)));
        previous_count == 0 || count == 0
    }

    /// Whether this relay may be the only path between two others.
    fn joins_relays(&self) -> bool {
        self.relay_links.len() > 1 || !self.multi_relay_links.is_empty()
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
        self.unmatched.insert(topic.into());
        for (id, subscription) in channels {
            let ports = match link {
                Some(link) => vec![PortId::Link(link)],
                None => (self.channels[id].state.iter_links())
                    .map(|(link, _)| PortId::Link(link))
                    .chain([PortId::Local])
                    .collect(),
            };
            for port in ports {
                self.update_port_kind(id, port);
            }
            self.queue_report(id);
            self.unmatched.insert(subscription);
        }
    }

    /// Returns the kind with which `port` of the channel `id` starts.
    pub(super) fn get_port_kind(&self, id: ChannelId, port: PortId) -> PortKind {
        let subscription = self
            .channels
            .get(id)
            .and_then(|entry| entry.name.as_subscription());
        let is_refused = subscription.is_some_and(|&Subscription { topic, .. }| match port {
            PortId::Local => self.refusals.is_refused_locally(&topic),
            PortId::Link(link) => self.refusals.is_refused_on_link(link, topic),
        });
        match port {
            PortId::Local if is_refused => PortKind::Partial,
            PortId::Local => PortKind::Device,
            PortId::Link(link) => self.neighbours[&link].get_port_kind(id, is_refused),
        }
    }

    pub(super) fn update_port_kind(&mut self, id: ChannelId, port: PortId) {
        let kind = self.get_port_kind(id, port);
        self.modify_channel(id, |channel, _| channel.set_port_kind(port, kind));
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
        let is_relayed = self.get_uplink_link() == Some(link) && is_pseudonym(&subscription.topic);
        if !self.config.is_relay {
            for child in (self.refusals.relay_links.clone())
                .into_iter()
                .filter(|child| is_relayed && *child != link)
            {
                self.send_join_request(child, &subscription, is_active);
            }
            return;
        }
        let limit = match self.neighbours[&link].is_trusted() {
            true => MAX_CHANNEL_COUNT / 2,
            false => MAX_CHANNELS_PER_LINK,
        };
        let requests = &mut self.refusals.received_requests;
        if !is_active {
            requests.remove(&(subscription.clone(), link));
        } else if (is_relayed || self.neighbours[&link].is_relay())
            && is_forwardable(&subscription)
            && requests.len() < limit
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

    /// Whether the parent has asked this relay to join the channel of `subscription`. Requests count only
    /// along the tree, because a cycle of relays would sustain them.
    pub(super) fn is_requested_by_parent(&self, subscription: &Subscription) -> bool {
        (self.get_uplink_link())
            .is_some_and(|link| self.refusals.is_requested_by(link, subscription))
    }

    /// Asks the neighbouring relays to join a refused channel for as long as a device or another relay
    /// may need it. A pseudonym that this relay does not serve counts as refused: a relay below it may know
    /// the user.
    pub(super) fn update_join_request(&mut self, subscription: &Subscription) {
        let find_id = || (self.channels).find_id(&ChannelName::Public(subscription.clone().into()));
        let is_refused = || match is_pseudonym(&subscription.topic) {
            true => find_id().is_none_or(|id| self.channels[id].local.is_none()),
            false => self.refusals.is_refused_locally(&subscription.topic),
        };
        let is_needed = || {
            let id = find_id();
            let mut ports = id
                .into_iter()
                .flat_map(|id| self.channels[id].state.iter_links());
            let joins_relays = self.refusals.joins_relays();
            joins_relays
                && subscription.selection == Selection::Complete
                && !is_pseudonym(&subscription.topic)
                || self.is_requested_by_parent(subscription)
                || ports.any(|(link, _)| joins_relays || !self.neighbours[&link].is_relay())
        };
        let is_active = self.config.is_relay && is_refused() && is_needed();
        let has_changed = if is_active {
            self.refusals.sent_requests.insert(subscription.clone())
        } else {
            self.refusals.sent_requests.remove(subscription)
        };
        if has_changed {
            let has_pseudonym_changed = self.refusals.count_pseudonym(subscription, is_active);
            for link in self.refusals.relay_links.clone() {
                if has_pseudonym_changed || self.neighbours[&link].is_relay() {
                    self.send_join_request(link, subscription, is_active);
                }
            }
        }
    }

    /// Any node can open a tunnel, so a request that leaves through a phone names only a pseudonym.
    fn send_join_request(&mut self, link: LinkId, subscription: &Subscription, is_active: bool) {
        let mut subscription = subscription.clone();
        if !self.neighbours[&link].is_relay() {
            subscription.topic = compute_pseudonym(subscription.topic);
        }
        let frame = Frame::JoinRequest {
            subscription,
            is_active,
        };
        self.outbox.send_control(link, &frame);
    }

    /// Records that `link` leads to at least `relay_count` relays, or with 0 that it has closed.
    fn set_relay_count(&mut self, link: LinkId, relay_count: usize) {
        let refusals = &mut self.refusals;
        let joined_relays = refusals.joins_relays();
        if relay_count == 0 {
            refusals.relay_links.remove(&link);
            refusals.multi_relay_links.remove(&link);
        } else {
            refusals.relay_links.insert(link);
            (refusals.multi_relay_links).extend((relay_count > 1).then_some(link));
        }
        if refusals.joins_relays() != joined_relays {
            let declared =
                (self.channels.iter()).filter_map(|(_, entry)| entry.name.as_subscription());
            let pseudonymous = declared.filter(|subscription| is_pseudonym(&subscription.topic));
            self.unmatched
                .extend(refusals.sent_requests.iter().chain(pseudonymous).cloned());
            for topic in &refusals.local {
                let channels = self.channels.iter_topic(*topic);
                self.unmatched
                    .extend(channels.map(|(_, subscription)| subscription.clone()));
                self.unmatched.insert((*topic).into());
            }
        }
    }

    pub(super) fn add_link_refusals(&mut self, link: LinkId) {
        if self.config.is_relay && self.neighbours[&link].is_relay() {
            self.add_relay_link(link, 1);
        }
    }

    /// Records that `link` leads to `relay_count` relays, of which one has none of this node's requests, and
    /// sends them.
    pub(super) fn add_relay_link(&mut self, link: LinkId, relay_count: usize) {
        self.set_relay_count(link, relay_count);
        for subscription in self.refusals.sent_requests.clone() {
            self.send_join_request(link, &subscription, true);
        }
    }

    /// Records that this relay opens a tunnel over `link`. The relay at its end sends its requests anew.
    pub(super) fn reset_tunnel_requests(&mut self, link: LinkId) {
        self.set_relay_count(link, 1);
        self.remove_requests(link);
    }

    pub(super) fn remove_link_refusals(&mut self, link: LinkId) {
        self.set_relay_count(link, 0);
        self.refusals
            .by_neighbour
            .retain(|(neighbour, _)| *neighbour != link);
        self.remove_requests(link);
    }

    fn remove_requests(&mut self, link: LinkId) {
        let requests = self
            .refusals
            .received_requests
            .extract_if(.., |(_, neighbour)| *neighbour == link);
        self.unmatched
            .extend(requests.map(|(subscription, _)| subscription));
    }
}
