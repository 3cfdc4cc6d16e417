//! Opening circuits: splicing two ports, and extending a neighbour's circuit to its destination.

use shardfeed_core::Instant;

use super::circuit::{INITIAL_INTERACTIVE_BYTES, Leg, Side};
use super::keys::{ChannelName, Tag};
use super::limits::{MAX_CIRCUITS_PER_UPLINK, MAX_HOP_COUNT};
use super::local_end::Purpose;
use super::plan::Pairing;
use super::port::{PortId, RepairRole};
use super::repair::Repair;
use super::wire::{Alias, CircuitNumber, Destination, Frame, OpenRequest, Signal};
use super::{ChannelId, Router, RouterError};
use crate::{CircuitId, LinkId};

/// The parameters of a circuit toward one port.
#[derive(Clone, Copy)]
pub(super) struct Hop {
    pub(super) hop_count: u8,
    pub(super) starts_handshake: bool,
    pub(super) is_urgent: bool,
    pub(super) is_retry: bool,
    pub(super) is_untrusted: bool,
}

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
        if neighbour.circuits.len() < MAX_CIRCUITS_PER_UPLINK {
            self.open_local_circuit(link, Purpose::Channel(channel), destination);
        }
    }

    /// Opens a circuit from this node over `link`.
    pub(super) fn open_local_circuit(
        &mut self,
        link: LinkId,
        purpose: Purpose,
        destination: Destination,
    ) -> Option<CircuitId> {
        let is_tunnel = purpose == Purpose::Tunnel;
        let local_side = self.create_local_side(purpose, true)?;
        let link_side = self.create_link_side(
            link,
            OpenRequest {
                destination,
                hop_count: 0,
                starts_handshake: false,
                is_urgent: !is_tunnel,
            },
        );
        Some(self.insert_circuit([local_side, link_side], None, is_tunnel))
    }

    /// Returns the next side of a circuit that arrives on `link` and leads toward the root.
    pub(super) fn extend_to_parent(&mut self, link: LinkId, request: OpenRequest) -> Option<Side> {
        let parent = self
            .get_uplink_link()
            .filter(|parent| *parent != link && self.meter.get_blocked_until(self.now).is_none())?;
        Some(self.create_link_side(
            parent,
            OpenRequest {
                hop_count: request.hop_count + 1,
                ..request
            },
        ))
    }

    pub(super) fn splice_circuit(&mut self, channel: ChannelId, pairing: &Pairing) {
        let [first, second] = pairing.ports.map(|(port, _)| port);
        let hop = Hop {
            hop_count: 0,
            starts_handshake: false,
            is_urgent: pairing.is_urgent,
            is_retry: pairing.is_retry,
            is_untrusted: false,
        };
        if let Some(first_side) = self.create_port_side(channel, first, hop)
            && let Some(second_side) = self.create_port_side(
                channel,
                second,
                Hop {
                    starts_handshake: true,
                    ..hop
                },
            )
        {
            let repair = self.begin_repair(channel, &pairing.ports, pairing.is_urgent);
            self.insert_circuit([first_side, second_side], repair, false);
        }
    }

    pub(super) fn handle_open(
        &mut self,
        link: LinkId,
        number: CircuitNumber,
        request: OpenRequest,
    ) -> Result<(), RouterError> {
        let (now, is_parent) = (self.now, self.get_uplink_link() == Some(link));
        let neighbour = self.get_neighbour_mut(link);
        if number % 2 == neighbour.next_circuit_number % 2
            || neighbour.circuits.contains_key(&number)
        {
            return Err(RouterError::InvalidCircuitNumber(number));
        }
        let is_within_limits =
            neighbour.admit_circuit(now, is_parent) && request.hop_count < MAX_HOP_COUNT;
        let next_hop = match request.destination {
            _ if !is_within_limits => None,
            Destination::Subtree {
                alias,
                is_retry,
                is_untrusted,
            } => {
                let hop = Hop {
                    hop_count: request.hop_count + 1,
                    starts_handshake: request.starts_handshake,
                    is_urgent: request.is_urgent,
                    is_retry,
                    is_untrusted: is_untrusted || !self.neighbours[&link].is_trusted(),
                };
                self.extend_to_subtree(link, alias, hop)
            }
            Destination::Neighbour { tag, token } => self
                .accept_direct_circuit(link, tag, token)
                .map(|side| (side, None)),
            Destination::NearestSubscriber(alias) => self
                .extend_receipt(link, alias, request)
                .map(|side| (side, None)),
            Destination::Root { nonce } => match self.uplink {
                Some(_) => self.extend_to_parent(link, request),
                None => self.create_local_side(Purpose::ProbeAnswer(nonce), false),
            }
            .map(|side| (side, None)),
            Destination::Claimant(id) => self
                .extend_to_claimant(link, id, request)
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
        hop: Hop,
    ) -> Option<(Side, Option<Repair>)> {
        let channel = self.resolve_uplink_alias(link, alias)?;
        let port = self
            .channels
            .get_mut(&channel)?
            .select_representative(hop.is_retry)?
            .id;
        if port != PortId::Local && self.meter.get_blocked_until(self.now).is_some() {
            return None;
        }
        let side = self.create_port_side(channel, port, hop)?;
        // A stranger could otherwise occupy every port, or make each one fail and back off.
        if hop.is_untrusted {
            return Some((side, None));
        }
        Some((
            side,
            self.begin_repair(channel, &[(port, RepairRole::Merger)], hop.is_urgent),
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

    pub(super) fn create_port_side(
        &mut self,
        channel: ChannelId,
        port: PortId,
        hop: Hop,
    ) -> Option<Side> {
        let Hop {
            hop_count,
            starts_handshake,
            is_urgent,
            is_retry,
            is_untrusted,
        } = hop;
        let PortId::Link(link) = port else {
            return self.create_local_side(Purpose::Channel(channel), starts_handshake);
        };
        let destination = Destination::Subtree {
            alias: self.channels.get(&channel)?.get_port(port)?.alias,
            is_retry,
            is_untrusted,
        };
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
