//! Admits the messages that neighbours send about a channel, and multicasts public updates.

use shardfeed_core::Instant;

use super::channel::{ChildMessage, Chunk, FillMessage, ParentMessage, PortId, PortKind, Update};
use super::limits::{MAX_HOP_COUNT, MAX_UPDATE_BYTES};
use super::neighbour::Neighbour;
use super::resume::TableChange;
use super::wire::{Alias, Frame};
use super::{ChannelId, FillOutcome, Router, RouterEvent, UpdateKind};
use crate::{LinkId, Priority};

/// The largest batch with its length, padding, tag and labels.
const MAX_CHUNK_BYTES: usize = MAX_UPDATE_BYTES + MAX_UPDATE_BYTES / 4;
/// What a smaller update counts against the sender's rate.
const MIN_CHARGED_BYTES: usize = 64;

/// Whether `neighbour` may send a message with `byte_count` bytes of chunks or labels; if so, counts them.
fn admit_bytes(neighbour: &mut Neighbour, now: Instant, byte_count: usize) -> bool {
    let is_admitted = byte_count <= MAX_CHUNK_BYTES
        && (neighbour.is_trusted() || neighbour.update_tokens.has_tokens(now));
    if is_admitted {
        let charged_bytes = byte_count.max(MIN_CHARGED_BYTES) as u64;
        neighbour.update_tokens.consume_tokens(now, charged_bytes);
    }
    is_admitted
}

fn is_oversized(message: &FillMessage<'_>) -> bool {
    match message {
        FillMessage::Request { summary, .. } => summary.len() > MAX_CHUNK_BYTES,
        FillMessage::Chunk { chunk, .. } => chunk.count_bytes() > MAX_CHUNK_BYTES,
        FillMessage::End { .. } | FillMessage::Cancel { .. } => false,
    }
}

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
                if !admit_bytes(neighbour, now, update.chunk.count_bytes()) {
                    // It still counts, so that the child's reports stay comparable.
                    update.chunk = Chunk::default();
                }
                if self.channels[id].name.as_subscription().is_some() {
                    return self.handle_public_update(link, id, *update);
                }
            }
            ChildMessage::Replay(replay) => {
                if !admit_bytes(neighbour, now, replay.update.chunk.count_bytes())
                    || self.channels[id].name.as_subscription().is_some()
                {
                    return;
                }
            }
            ChildMessage::Fetch {
                held_labels: labels,
                ..
            }
            | ChildMessage::FetchGap(labels) => {
                if !labels.is_empty() && !admit_bytes(neighbour, now, labels.len()) {
                    *labels = &[];
                }
            }
            ChildMessage::Summary { sealed, .. } if sealed.len() > MAX_CHUNK_BYTES => return,
            ChildMessage::Summary { .. } => {}
            // A device waits for credit, and gets its backlog by `Fetch`.
            ChildMessage::Fill(FillMessage::Request { id, .. }) if !neighbour.is_trusted() => {
                let message = ParentMessage::Fill(FillMessage::End {
                    id: *id,
                    outcome: FillOutcome::Refused,
                });
                return (self.outbox).send_control(link, &Frame::Down { alias, message });
            }
            ChildMessage::Fill(message) if is_oversized(message) => return,
            ChildMessage::Fill(FillMessage::Chunk { .. } | FillMessage::End { .. }) => {
                neighbour.active_at = now
            }
            ChildMessage::Fill(_) => {}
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
        if let ParentMessage::Fill(FillMessage::Chunk { .. } | FillMessage::End { .. })
        | ParentMessage::FillUpdate(_) = message
        {
            self.get_neighbour_mut(link).active_at = self.now;
        }
        match message {
            ParentMessage::Update(update) | ParentMessage::FillUpdate(update)
                if update.chunk.count_bytes() > MAX_CHUNK_BYTES => {}
            ParentMessage::Fill(message) if is_oversized(&message) => {}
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
            let sealed = &key.seal_batch(batch, false);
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
                .open_batch(update.chunk.sealed)
                .map(|batch| RouterEvent::Update {
                    channel,
                    update: super::ReceivedUpdate {
                        link: Some(link),
                        kind: UpdateKind::Preview,
                        batch,
                    },
                });
            self.events.extend(event);
            if self.get_port_kind(channel, PortId::Local) != PortKind::Partial {
                return;
            }
        }
        for receiver in self.list_receivers(channel, Some(link)) {
            if update.hop_count < MAX_HOP_COUNT
                && !update.chunk.sealed.is_empty()
                && self
                    .meter
                    .admit_multicast_bytes(self.now, update.chunk.sealed.len())
            {
                self.send_public_update(
                    receiver,
                    channel,
                    update.hop_count + 1,
                    update.chunk.sealed,
                );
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
            chunk: Chunk {
                labels: &[],
                sealed,
            },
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
