//! The channel table: local subscriptions and the channels that children declare.

use std::time::Duration;

use shardfeed_core::codec::encode_value;
use shardfeed_core::{Hash, Instant, Subscription};

use super::channel::{Channel, LocalSubscription};
use super::keys::{ChannelKey, ChannelName, Possession, Tag};
use super::limits::{
    MAX_CHANNEL_COUNT, MAX_CHANNELS_PER_LINK, MAX_CHANNELS_PER_TRUSTED_LINK,
    MAX_SUBSCRIPTION_BYTES, SUBSCRIPTION_BYTES_PER_CHANNEL,
};
use super::port::PortId;
use super::resume::TableChange;
use super::wire::{Alias, Report};
use super::{ChannelId, ChannelSpec, Router, RouterError};
use crate::LinkId;

const URGENCY_EXTENSION: Duration = Duration::from_secs(20);

impl Router {
    /// Subscribes to a channel. Calls are counted: an equal `spec` returns the same id, which stays
    /// valid until as many [`Self::unsubscribe`] calls.
    pub fn subscribe(&mut self, now: Instant, spec: ChannelSpec) -> ChannelId {
        self.now = now;
        let (name, key) = ChannelKey::from_spec(spec);
        let (id, channel) = self.intern_channel(name);
        if let Some(local) = &mut channel.local {
            local.reference_count += 1;
            return id;
        }
        let report = Report {
            digest: key.compute_digest(&Hash::default()),
            ..Report::default()
        };
        channel.local = Some(Box::new(LocalSubscription {
            key,
            reference_count: 1,
        }));
        channel.set_report(now, PortId::Local, 0, report);
        self.local_channel_count += 1;
        self.handle_membership_change(id);
        id
    }

    /// Reverses one [`Self::subscribe`] call. The last one fails the channel's open circuits.
    pub fn unsubscribe(&mut self, now: Instant, channel: ChannelId) {
        self.now = now;
        let Some(state) = self.channels.get_mut(&channel) else {
            return;
        };
        let Some(local) = &mut state.local else {
            return;
        };
        local.reference_count -= 1;
        if local.reference_count == 0 {
            state.local = None;
            state.remove_port(PortId::Local);
            self.local_channel_count -= 1;
            self.reset_channel_circuits(channel);
            for link in self.sharing_links.clone() {
                self.set_shared(now, link, channel, false);
            }
        }
        self.handle_membership_change(channel);
    }

    /// Sets the fingerprint of the local copy. Call it after subscribing and after every change.
    pub fn set_fingerprint(&mut self, now: Instant, channel: ChannelId, fingerprint: Hash) {
        self.update_local_report(now, channel, |report, key| {
            report.digest = key.compute_digest(&fingerprint)
        });
    }

    /// Postpones repairs of this node while a neighbour is responsible for fetching the channel.
    pub fn set_deferred(&mut self, now: Instant, channel: ChannelId, is_deferred: bool) {
        self.update_local_report(now, channel, |report, _| report.is_deferred = is_deferred);
    }

    /// Makes this node's repairs of the channel immediate and interactive. Urgency ends 20 s after it
    /// is cleared, because a joiner's first partner may be another joiner or a stale member.
    pub fn set_urgent(&mut self, now: Instant, channel: ChannelId, is_urgent: bool) {
        let port = self
            .channels
            .get(&channel)
            .and_then(|state| state.get_port(PortId::Local));
        if is_urgent {
            self.urgency_expiries
                .retain(|(_, expiring)| *expiring != channel);
            self.update_local_report(now, channel, |report, _| report.is_urgent = true);
        } else if port.is_some_and(|port| port.report.is_urgent)
            && self
                .urgency_expiries
                .iter()
                .all(|(_, expiring)| *expiring != channel)
        {
            self.urgency_expiries
                .push_back((now + URGENCY_EXTENSION, channel));
        }
    }

    /// Keeps other repairs from yielding to the urgent `channel` until its urgency ends. It has no
    /// effect on a node with a LAN link, which may fetch for the device at which the user waits.
    pub fn mark_background(&mut self, now: Instant, channel: ChannelId) {
        if self
            .neighbours
            .values()
            .all(|neighbour| neighbour.is_relay())
        {
            self.update_local_report(now, channel, |report, _| {
                report.is_background = report.is_urgent
            });
        }
    }

    pub(super) fn expire_urgency(&mut self) {
        while let Some((_, channel)) = self
            .urgency_expiries
            .pop_front_if(|(expiry, _)| *expiry <= self.now)
        {
            self.update_local_report(self.now, channel, |report, _| {
                (report.is_urgent, report.is_background) = (false, false)
            });
        }
    }

    /// Records whether the direct session on `link` covers the channel.
    pub fn set_shared(&mut self, now: Instant, link: LinkId, channel: ChannelId, is_shared: bool) {
        self.now = now;
        let is_subscribed = self
            .channels
            .get(&channel)
            .is_some_and(|channel| channel.local.is_some());
        let Some(neighbour) = self.neighbours.get_mut(&link) else {
            return;
        };
        let shared = &mut neighbour.shared_channels;
        let has_changed = if is_shared && is_subscribed {
            shared.insert(channel)
        } else {
            shared.remove(&channel)
        };
        if has_changed {
            self.sharing_links.insert(link);
            self.topology
                .set_similar(now, link, shared.len() * 2 > self.local_channel_count);
            self.handle_channel_change(channel);
        }
    }

    fn update_local_report(
        &mut self,
        now: Instant,
        id: ChannelId,
        update: impl FnOnce(&mut Report, &ChannelKey),
    ) {
        self.now = now;
        let Some(channel) = self.channels.get_mut(&id) else {
            return;
        };
        let (Some(key), Some(port)) = (channel.get_key(), channel.get_port(PortId::Local)) else {
            return;
        };
        let mut report = port.report;
        update(&mut report, key);
        if report != port.report {
            channel.set_report(now, PortId::Local, 0, report);
            self.handle_channel_change(id);
        }
    }

    pub(super) fn handle_private_declaration(
        &mut self,
        link: LinkId,
        channels: Vec<(Option<Alias>, Tag)>,
        proof: Option<Possession>,
    ) -> Result<(), RouterError> {
        let neighbour = &self.neighbours[&link];
        if !neighbour.is_trusted() {
            let tags: Vec<Tag> = channels.iter().map(|(_, tag)| *tag).collect();
            if !proof.is_some_and(|proof| proof.is_valid(&neighbour.binding, &tags)) {
                return Err(RouterError::InvalidProof);
            }
        }
        self.schedule_save(link, TableChange::Aliases);
        for (alias, tag) in channels {
            if let Some(alias) = alias {
                self.add_alias(link, alias, ChannelName::Private(tag))?;
            }
        }
        Ok(())
    }

    pub(super) fn handle_public_declaration(
        &mut self,
        link: LinkId,
        alias: Alias,
        subscription: Subscription,
    ) -> Result<(), RouterError> {
        if !is_forwardable(&subscription) {
            return Err(RouterError::InvalidSubscription);
        }
        self.schedule_save(link, TableChange::Aliases);
        self.add_alias(link, alias, ChannelName::Public(Box::new(subscription)))
    }

    pub(super) fn add_alias(
        &mut self,
        link: LinkId,
        alias: Alias,
        name: ChannelName,
    ) -> Result<(), RouterError> {
        let is_table_full =
            self.channels.len() >= MAX_CHANNEL_COUNT && !self.channel_ids.contains_key(&name);
        let neighbour = self.get_neighbour_mut(link);
        if neighbour.aliases.contains_key(&alias) {
            return Err(RouterError::DuplicateAlias(alias));
        }
        let limit = match neighbour.is_trusted() {
            true => MAX_CHANNELS_PER_TRUSTED_LINK,
            false if is_table_full => 0,
            false => MAX_CHANNELS_PER_LINK,
        };
        let channel_charge = neighbour.channel_charge + compute_charge(&name);
        if channel_charge > limit {
            // The link stays up, because the neighbour may only be forwarding for the culprit.
            if !std::mem::replace(&mut neighbour.has_exceeded_channel_limit, true) {
                tracing::warn!(
                    link = link.0,
                    limit,
                    "neighbour declared more channels than the limit; ignoring the excess"
                );
            }
            return Ok(());
        }
        neighbour.channel_charge = channel_charge;
        neighbour.saved.discard_child_table();
        let (id, channel) = self.intern_channel(name);
        channel.alias_count += 1;
        self.get_neighbour_mut(link).aliases.insert(alias, id);
        Ok(())
    }

    pub(super) fn handle_report(&mut self, link: LinkId, alias: Alias, report: Report) {
        let Some(&id) = self.neighbours[&link].aliases.get(&alias) else {
            return;
        };
        let Some(channel) = self.channels.get_mut(&id) else {
            return;
        };
        let port_count = channel.ports.len();
        channel.set_report(self.now, PortId::Link(link), alias, report);
        let is_new = channel.ports.len() > port_count;
        if is_new && let Some(port) = channel.get_port_mut(PortId::Link(link)) {
            port.is_backhaul = self.neighbours[&link].is_relay();
        }
        if report.is_urgent {
            self.scheduler.schedule_evaluation(id, channel, self.now);
        }
        if is_new {
            self.handle_membership_change(id);
        } else {
            self.handle_channel_change(id);
        }
        self.schedule_save(link, TableChange::Reports);
    }

    pub(super) fn remove_alias(&mut self, link: LinkId, alias: Alias) {
        let Some(id) = self.get_neighbour_mut(link).aliases.remove(&alias) else {
            return;
        };
        let Some(channel) = self.channels.get_mut(&id) else {
            return;
        };
        channel.alias_count -= 1;
        channel.remove_port(PortId::Link(link));
        channel
            .solicitations
            .retain(|(child, _)| *child != Some(link));
        let charge = compute_charge(&channel.name);
        self.get_neighbour_mut(link).channel_charge -= charge;
        self.handle_membership_change(id);
    }

    pub(super) fn remove_all_aliases(&mut self, link: LinkId) {
        while let Some((&alias, _)) = self.neighbours[&link].aliases.first_key_value() {
            self.remove_alias(link, alias);
        }
    }

    fn intern_channel(&mut self, name: ChannelName) -> (ChannelId, &mut Channel) {
        let id = *self.channel_ids.entry(name.clone()).or_insert_with(|| {
            self.next_channel_id += 1;
            ChannelId(self.next_channel_id)
        });
        (
            id,
            self.channels
                .entry(id)
                .or_insert_with(|| Box::new(Channel::new(self.now, name))),
        )
    }

    /// Reacts to a port that was added or removed.
    fn handle_membership_change(&mut self, id: ChannelId) {
        self.handle_channel_change(id);
        let Some(channel) = self.channels.get_mut(&id) else {
            return;
        };
        let subscription = channel.name.as_subscription().cloned();
        if channel.local.is_none() && channel.alias_count == 0 {
            self.scheduler.cancel_evaluation(id, channel);
            self.channel_ids.remove(&channel.name);
            self.channels.remove(&id);
        }
        self.unmatched.extend(subscription);
    }

    /// Schedules the repairs and the report that a change of the channel's ports may call for.
    fn handle_channel_change(&mut self, id: ChannelId) {
        if let Some(channel) = self
            .channels
            .get_mut(&id)
            .filter(|channel| channel.ports.len() > 1)
        {
            self.scheduler.request_evaluation(self.now, id, channel);
        }
        self.queue_report(id);
    }
}

/// Whether a subscription may be declared as a public channel.
pub(super) fn is_forwardable(subscription: &Subscription) -> bool {
    subscription.topic.is_public() && encode_value(subscription).len() <= MAX_SUBSCRIPTION_BYTES
}

fn compute_charge(name: &ChannelName) -> usize {
    1 + name.as_subscription().map_or(0, |subscription| {
        encode_value(subscription).len() / SUBSCRIPTION_BYTES_PER_CHANNEL
    })
}
