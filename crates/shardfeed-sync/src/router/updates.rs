//! Admits the messages that neighbours send about a channel, and multicasts public updates.

use shardfeed_core::Instant;

use super::channel::{ChildMessage, ParentMessage, PortId, PortKind, Update};
use super::limits::{MAX_HOP_COUNT, MAX_UPDATE_BYTES};
use super::resume::TableChange;
use super::wire::{Alias, Frame};
use super::{ChannelId, Router, RouterEvent, UpdateKind};
use crate::{LinkId, Priority};

/// The largest batch with its length, padding and tag.
const MAX_SEALED_BYTES: usize = MAX_UPDATE_BYTES + MAX_UPDATE_BYTES / 4;
/// What a smaller update counts against the sender's rate.
const MIN_CHARGED_BYTES: usize = 64;

impl Router {
    pub(super) fn handle_child_message(
        &mut self,
        link: LinkId,
        alias: Alias,
        mut message: ChildMessage<'_>,
    ) {
        let (now, port) = (self.now, PortId::Link(link));
        let neighbour = self.get_neighbour_mut(link);
        let Some(&id) = neighbour.aliases.get(&alias) else {
            return;
        };
        match &mut message {
            ChildMessage::Report(report) => {
                let kind = self.get_port_kind(id, port);
                if let Some(entry) = self
                    .channels
                    .get_mut(id)
                    .filter(|entry| entry.state.get_report(port).is_none())
                {
                    entry.state.insert_port(now, port, alias, kind, *report);
                    self.handle_membership_change(id);
                }
                self.schedule_save(link, TableChange::Reports);
            }
            ChildMessage::Update(update) => {
                let is_allowed = neighbour.is_trusted() || neighbour.update_tokens.has_tokens(now);
                if is_allowed && update.sealed.len() <= MAX_SEALED_BYTES {
                    let byte_count = update.sealed.len().max(MIN_CHARGED_BYTES);
                    neighbour
                        .update_tokens
                        .consume_tokens(now, byte_count as u64);
                } else {
                    // It still counts, so that the child's reports stay comparable.
                    update.sealed = &[];
                }
                if self.channels[id].name.as_subscription().is_some() {
                    return self.handle_public_update(link, id, *update);
                }
            }
            ChildMessage::Have(_) => {}
            ChildMessage::DeltaPart { sealed, .. } if sealed.len() > MAX_SEALED_BYTES => return,
            ChildMessage::DeltaPart { .. } | ChildMessage::DeltaEnd { .. } => {
                neighbour.active_at = now
            }
        }
        self.modify_channel(id, |channel, host| {
            channel.handle_child_message(port, message, host)
        });
    }

    pub(super) fn handle_parent_message(
        &mut self,
        link: LinkId,
        alias: Alias,
        message: ParentMessage<'_>,
    ) {
        let Some(id) = self.resolve_uplink_alias(link, alias) else {
            return;
        };
        let is_public =
            (self.channels.get(id)).is_some_and(|entry| entry.name.as_subscription().is_some());
        match message {
            ParentMessage::Update(update) if update.sealed.len() > MAX_SEALED_BYTES => {}
            ParentMessage::Update(update) if is_public => {
                self.handle_public_update(link, id, update)
            }
            _ if is_public => {}
            _ => self.modify_channel(id, |channel, host| {
                channel.handle_parent_message(message, host)
            }),
        }
    }

    /// Whether [`Self::multicast`] would send anything.
    pub fn has_multicast_receivers(&self, channel: ChannelId, source: Option<LinkId>) -> bool {
        !self.list_receivers(channel, source).is_empty()
    }

    /// Sends at most [`MAX_UPDATE_BYTES`] of a public channel over every link with subscribers except
    /// `source`, best effort. The batch stops at the first subscriber on each path, which verifies it
    /// and multicasts what was new.
    pub fn multicast(
        &mut self,
        now: Instant,
        channel: ChannelId,
        source: Option<LinkId>,
        batch: &[u8],
    ) {
        self.now = now;
        if let Some(key) = self
            .channels
            .get_key(channel)
            .filter(|_| batch.len() <= MAX_UPDATE_BYTES)
        {
            let sealed = &key.seal_batch(batch, &[], false);
            for link in self.list_receivers(channel, source) {
                self.send_public_update(link, channel, 0, sealed);
            }
        }
    }

    /// Says that a change of a public channel is not multicast, so that repairs need not wait for it
    /// to arrive. Under congestion they do, because one repair then covers several changes.
    pub fn record_backlog(&mut self, now: Instant, channel: ChannelId) {
        if !self.is_congested()
            && let Some(entry) = self.channels.get_mut(channel)
        {
            entry.state.record_backlog(now);
        }
    }

    fn handle_public_update(&mut self, link: LinkId, channel: ChannelId, update: Update<'_>) {
        if let Some(key) = self.channels.get_key(channel) {
            let event = key
                .open_batch(update.sealed)
                .map(|(batch, chunks)| RouterEvent::Update {
                    channel,
                    update: super::ReceivedUpdate {
                        link: Some(link),
                        kind: UpdateKind::Preview,
                        batch,
                        chunks,
                    },
                });
            self.events.extend(event);
            if self.get_port_kind(channel, PortId::Local) != PortKind::Partial {
                return;
            }
        }
        for receiver in self.list_receivers(channel, Some(link)) {
            if update.hop_count < MAX_HOP_COUNT
                && !update.sealed.is_empty()
                && self
                    .meter
                    .admit_multicast_bytes(self.now, update.sealed.len())
            {
                self.send_public_update(receiver, channel, update.hop_count + 1, update.sealed);
            }
        }
    }

    fn list_receivers(&self, id: ChannelId, source: Option<LinkId>) -> Vec<LinkId> {
        let Some((entry, subscription)) = self
            .channels
            .get(id)
            .and_then(|entry| Some((entry, entry.name.as_subscription()?)))
        else {
            return Vec::new();
        };
        let parent = self
            .uplinks
            .find_uplink(&entry.name)
            .filter(|uplink| uplink.get_alias(id).is_some());
        (entry.state.iter_links().map(|(link, _)| link))
            .chain(parent.map(|uplink| uplink.link))
            .filter(|link| {
                let is_pushed = self.neighbours[link].shared_channels.contains(&id)
                    && !self.refusals.is_refused_on_link(*link, subscription.topic);
                Some(*link) != source && !is_pushed && self.outbox.has_live_capacity(*link)
            })
            .collect()
    }

    fn send_public_update(&mut self, link: LinkId, id: ChannelId, hop_count: u8, sealed: &[u8]) {
        let update = Update {
            kind: UpdateKind::Preview,
            hop_count,
            sealed,
        };
        let frame = match self.channels[id].state.get_alias(PortId::Link(link)) {
            Some(alias) => Some(Frame::Down {
                alias,
                message: ParentMessage::Update(update),
            }),
            None => (self
                .uplinks
                .find_uplink(&self.channels[id].name)
                .and_then(|uplink| uplink.get_alias(id)))
            .map(|alias| Frame::Up {
                alias,
                message: ChildMessage::Update(update),
            }),
        };
        if let Some(frame) = frame {
            self.outbox.send_frame(link, Priority::Interactive, &frame);
        }
    }
}
