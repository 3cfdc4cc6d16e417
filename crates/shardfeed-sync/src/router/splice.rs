//! Opening circuits: splicing two ports, and extending a neighbour's circuit to its destination.

use shardfeed_core::Instant;

use super::channel::{PortId, RepairRole};
use super::circuit::{INITIAL_INTERACTIVE_BYTES, Leg, Side};
use super::keys::{ChannelName, Tag};
use super::limits::{MAX_CIRCUITS_PER_LINK, MAX_CIRCUITS_PER_UPLINK, MAX_HOP_COUNT};
use super::local_end::Purpose;
use super::plan::Pairing;
use super::repair::Repair;
use super::wire::{Alias, CircuitNumber, Destination, Frame, OpenRequest, Signal};
use super::{ChannelId, Router, RouterError};
use crate::LinkId;

impl Router {
    /// Opens a circuit to the neighbour on `link`, which also subscribes to the private `channel`.
    pub fn open_direct_circuit(&mut self, now: Instant, link: LinkId, channel: ChannelId) {
        self.now = now;
        let (Some(neighbour), Some(state)) =
            (self.neighbours.get(&link), self.channels.get(&channel))
        else {
            return;
        };
        let (ChannelName::Private(tag), Some(key)) = (&state.name, state.get_key()) else {
            return;
        };
        let destination = Destination::Neighbour {
            tag: *tag,
            token: key.compute_direct_token(&neighbour.binding),
        };
        if neighbour.circuits.len() < MAX_CIRCUITS_PER_UPLINK
            && let Some(local_side) = self.create_local_side(Purpose::Channel(channel), true)
        {
            let link_side = self.create_link_side(
                link,
                OpenRequest {
                    destination,
                    hop_count: 0,
                    starts_handshake: false,
                    is_urgent: true,
                },
            );
            self.insert_circuit([local_side, link_side], None, false);
        }
    }

    pub(super) fn splice_circuit(&mut self, channel: ChannelId, pairing: &Pairing) {
        let [(first, _), (second, _)] = pairing.ports;
        if let Some(first_side) = self.create_port_side(channel, first, 0, true, pairing.is_urgent)
            && let Some(second_side) =
                self.create_port_side(channel, second, 0, false, pairing.is_urgent)
        {
            let repair = self.begin_repair(channel, &pairing.ports);
            self.insert_circuit([first_side, second_side], repair, false);
        }
    }

    pub(super) fn handle_open(
        &mut self,
        link: LinkId,
        number: CircuitNumber,
        request: OpenRequest,
    ) -> Result<(), RouterError> {
        let neighbour = &self.neighbours[&link];
        if number % 2 == neighbour.next_circuit_number % 2
            || neighbour.circuits.contains_key(&number)
        {
            return Err(RouterError::InvalidCircuitNumber(number));
        }
        let limit = if self.get_uplink_link() == Some(link) {
            MAX_CIRCUITS_PER_UPLINK
        } else {
            MAX_CIRCUITS_PER_LINK
        };
        let is_within_limits =
            neighbour.circuits.len() < limit && request.hop_count < MAX_HOP_COUNT;
        let next_hop = match request.destination {
            _ if !is_within_limits => None,
            Destination::Subtree(alias) => self.extend_to_subtree(link, alias, request),
            Destination::Neighbour { tag, token } => self
                .accept_direct_circuit(link, tag, token)
                .map(|side| (side, None)),
            Destination::NearestRelay => self.extend_tunnel(link, request).map(|side| (side, None)),
        };
        match next_hop {
            Some((side, repair)) => {
                let leg = Leg {
                    link,
                    number,
                    unsent_request: None,
                    interactive_bytes: get_interactive_bytes(&request),
                };
                self.insert_circuit(
                    [Side::Link(leg), side],
                    repair,
                    request.destination == Destination::NearestRelay,
                );
            }
            None => self.outbox.send_control(
                link,
                &Frame::Circuit {
                    number,
                    signal: Signal::Reset,
                },
            ),
        }
        Ok(())
    }

    fn extend_to_subtree(
        &mut self,
        link: LinkId,
        alias: Alias,
        request: OpenRequest,
    ) -> Option<(Side, Option<Repair>)> {
        let channel = self.resolve_uplink_alias(link, alias)?;
        let port = self.channels.get(&channel)?.select_representative()?.id;
        if port != PortId::Local && self.meter.get_blocked_until(self.now).is_some() {
            return None;
        }
        let side = self.create_port_side(
            channel,
            port,
            request.hop_count + 1,
            request.starts_handshake,
            request.is_urgent,
        )?;
        Some((
            side,
            self.begin_repair(channel, &[(port, RepairRole::Merger)]),
        ))
    }

    fn accept_direct_circuit(&mut self, link: LinkId, tag: Tag, token: [u8; 16]) -> Option<Side> {
        let channel = *self.channel_ids.get(&ChannelName::Private(tag))?;
        let expected_token = self.channels[&channel]
            .get_key()?
            .compute_direct_token(&self.neighbours[&link].binding);
        // `blake3::Hash` compares in constant time.
        if blake3::hash(&token) != blake3::hash(&expected_token) {
            return None;
        }
        self.create_local_side(Purpose::Channel(channel), false)
    }

    fn create_port_side(
        &mut self,
        channel: ChannelId,
        port: PortId,
        hop_count: u8,
        starts_handshake: bool,
        is_urgent: bool,
    ) -> Option<Side> {
        let PortId::Link(link) = port else {
            return self.create_local_side(Purpose::Channel(channel), starts_handshake);
        };
        let destination = Destination::Subtree(self.channels.get(&channel)?.get_port(port)?.alias);
        Some(self.create_link_side(
            link,
            OpenRequest {
                destination,
                hop_count,
                starts_handshake,
                is_urgent,
            },
        ))
    }

    pub(super) fn create_link_side(&mut self, link: LinkId, request: OpenRequest) -> Side {
        let neighbour = self.get_neighbour_mut(link);
        let number = neighbour.next_circuit_number;
        neighbour.next_circuit_number += 2;
        Side::Link(Leg {
            link,
            number,
            unsent_request: Some(request),
            interactive_bytes: get_interactive_bytes(&request),
        })
    }
}

fn get_interactive_bytes(request: &OpenRequest) -> usize {
    if request.is_urgent {
        usize::MAX
    } else {
        INITIAL_INTERACTIVE_BYTES
    }
}
