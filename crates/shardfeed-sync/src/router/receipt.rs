//! Receipts for multicast entries.
//!
//! After a successful multicast all digests match, so no repair tells the author that its entry is
//! stored elsewhere. The author therefore opens one circuit to the nearest other subscriber.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::Instant;

use super::circuit::Side;
use super::local_end::Purpose;
use super::port::PortId;
use super::splice::Hop;
use super::wire::{Alias, Destination, OpenRequest};
use super::{ChannelId, Router};
use crate::LinkId;

/// Lets the frame arrive first, and lets one receipt cover a burst of entries.
const RECEIPT_DELAY: Duration = Duration::from_secs(2);

/// The channels that need a receipt, in order of their deadlines.
#[derive(Default)]
pub(super) struct PendingReceipts(VecDeque<(Instant, ChannelId)>);

impl PendingReceipts {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.0.front().map(|(deadline, _)| *deadline)
    }
}

impl Router {
    /// Shortly opens a circuit to another subscriber, unless a direct session covers the channel.
    pub fn request_receipt(&mut self, now: Instant, channel: ChannelId) {
        let is_shared = self
            .sharing_links
            .iter()
            .any(|link| self.neighbours[link].shared_channels.contains(&channel));
        if !is_shared
            && self
                .receipts
                .0
                .iter()
                .all(|(_, pending)| *pending != channel)
        {
            self.receipts.0.push_back((now + RECEIPT_DELAY, channel));
        }
    }

    pub(super) fn open_receipt_circuits(&mut self) {
        while let Some((_, channel)) = self
            .receipts
            .0
            .pop_front_if(|(deadline, _)| *deadline <= self.now)
        {
            if let Some(uplink) = &self.uplink
                && let Some(alias) = uplink.get_alias(channel)
                && self
                    .channels
                    .get(&channel)
                    .is_some_and(|channel| channel.ports.len() == 1)
            {
                self.open_local_circuit(
                    uplink.link,
                    Purpose::Channel(channel),
                    Destination::NearestSubscriber(alias),
                );
            } else if let Some(child_side) = self.create_receipt_side(channel, PortId::Local, 0)
                && let Some(local_side) = self.create_local_side(Purpose::Channel(channel), true)
            {
                self.insert_circuit([local_side, child_side], None, false);
            }
        }
    }

    /// Returns the next side of a receipt circuit that arrives from the child on `link`.
    pub(super) fn extend_receipt(
        &mut self,
        link: LinkId,
        alias: Alias,
        request: OpenRequest,
    ) -> Option<Side> {
        let channel = *self.neighbours[&link].aliases.get(&alias)?;
        self.create_receipt_side(channel, PortId::Link(link), request.hop_count + 1)
            .or_else(|| {
                let destination =
                    Destination::NearestSubscriber(self.uplink.as_ref()?.get_alias(channel)?);
                self.extend_to_parent(
                    link,
                    OpenRequest {
                        destination,
                        ..request
                    },
                )
            })
    }

    fn create_receipt_side(
        &mut self,
        id: ChannelId,
        author: PortId,
        hop_count: u8,
    ) -> Option<Side> {
        let channel = self.channels.get(&id)?;
        let digest = channel.get_port(author)?.report.digest;
        // A subscriber with another digest is left to the scheduler.
        let others = channel
            .ports
            .iter()
            .filter(|port| port.id != author && port.report.digest == digest);
        let port = others.min_by_key(|port| (port.failure_count, port.repair_count))?;
        self.create_port_side(
            id,
            port.id,
            Hop {
                hop_count,
                starts_handshake: false,
                is_urgent: false,
                is_retry: false,
                is_untrusted: false,
            },
        )
    }
}
