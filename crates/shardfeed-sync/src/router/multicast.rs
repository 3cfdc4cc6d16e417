//! Multicast: sealed frames that forwarders copy along the tree to interested links.

use shardfeed_core::Instant;
use shardfeed_core::codec::encode_value;

use super::limits::{MAX_HOP_COUNT, MAX_MULTICAST_BYTES};
use super::wire::{Alias, Frame, Multicast};
use super::{ChannelId, Router, RouterEvent};
use crate::LinkId;

/// The largest message with its length, padding and tag.
const MAX_SEALED_BYTES: usize = MAX_MULTICAST_BYTES + MAX_MULTICAST_BYTES / 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    TowardRoot,
    FromRoot,
}

impl Router {
    /// Whether [`Self::multicast`] would send anything.
    pub fn has_multicast_receivers(&self, channel: ChannelId, source: Option<LinkId>) -> bool {
        !self.list_receivers(channel, source).is_empty()
    }

    /// Sends at most [`MAX_MULTICAST_BYTES`] to the other subscribers, best effort, over every link
    /// except `source`. Call it before [`Self::set_fingerprint`].
    ///
    /// A frame of a private channel reaches all subscribers. A frame of a public channel stops at
    /// the first one on each path, which verifies it and multicasts what was new.
    pub fn multicast(
        &mut self,
        now: Instant,
        channel: ChannelId,
        source: Option<LinkId>,
        bytes: &[u8],
    ) {
        self.now = now;
        if bytes.len() <= MAX_MULTICAST_BYTES
            && let Some(state) = self.channels.get_mut(&channel)
            && let Some(key) = state.get_key()
        {
            let sealed = key.seal_multicast(bytes);
            state.record_multicast(now);
            for receiver in self.list_receivers(channel, source) {
                self.send_multicast(receiver, 0, &sealed);
            }
        }
    }

    pub(super) fn handle_multicast(
        &mut self,
        link: LinkId,
        direction: Direction,
        frame: Multicast<'_>,
    ) {
        let id = match direction {
            _ if frame.sealed.len() > MAX_SEALED_BYTES || frame.hop_count >= MAX_HOP_COUNT => None,
            Direction::TowardRoot => self.admit_child_multicast(link, frame),
            Direction::FromRoot => self.resolve_uplink_alias(link, frame.alias),
        };
        let Some((id, channel)) = id.and_then(|id| Some((id, self.channels.get_mut(&id)?))) else {
            return;
        };
        channel.record_multicast(self.now);
        if let Some(key) = channel.get_key() {
            let Some(bytes) = key.open_multicast(frame.sealed) else {
                return;
            };
            self.events.push_back(RouterEvent::Multicast {
                link,
                channel: id,
                bytes,
            });
            if channel.name.as_subscription().is_some() {
                return;
            }
        }
        for receiver in self.list_receivers(id, Some(link)) {
            if self
                .meter
                .admit_multicast_bytes(self.now, frame.sealed.len())
            {
                self.send_multicast(receiver, frame.hop_count + 1, frame.sealed);
            }
        }
    }

    fn admit_child_multicast(&mut self, link: LinkId, frame: Multicast<'_>) -> Option<ChannelId> {
        let now = self.now;
        let neighbour = self.get_neighbour_mut(link);
        if !neighbour.is_trusted() {
            if !neighbour.multicast_tokens.has_tokens(now) {
                return None;
            }
            neighbour
                .multicast_tokens
                .consume_tokens(now, frame.sealed.len().max(64) as u64);
        }
        neighbour.aliases.get(&frame.alias).copied()
    }

    fn list_receivers(
        &self,
        id: ChannelId,
        source: Option<LinkId>,
    ) -> Vec<(LinkId, Alias, Direction)> {
        let Some(channel) = self.channels.get(&id) else {
            return Vec::new();
        };
        let public_topic = channel
            .name
            .as_subscription()
            .map(|subscription| subscription.topic);
        let parent = self
            .uplink
            .as_ref()
            .and_then(|uplink| Some((uplink.link, uplink.get_alias(id)?, Direction::TowardRoot)));
        let children = channel
            .iter_links()
            .map(|(link, alias)| (link, alias, Direction::FromRoot));
        children
            .chain(parent)
            .filter(|(link, ..)| {
                Some(*link) != source
                    && public_topic.is_none_or(|topic| {
                        !self.neighbours[link].shared_channels.contains(&id)
                            || self.refusals.is_refused_by(*link, topic)
                    })
            })
            .collect()
    }

    fn send_multicast(
        &mut self,
        (link, alias, direction): (LinkId, Alias, Direction),
        hop_count: u8,
        sealed: &[u8],
    ) {
        let multicast = Multicast {
            alias,
            hop_count,
            sealed,
        };
        let frame = match direction {
            Direction::TowardRoot => Frame::MulticastUp(multicast),
            Direction::FromRoot => Frame::MulticastDown(multicast),
        };
        // The digests repair a frame that the rate limit drops.
        self.outbox
            .try_send_multicast(self.now, link, &encode_value(&frame));
    }
}
