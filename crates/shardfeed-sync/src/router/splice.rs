//! Connects circuits to the rest of the router: where a new one leads, and what its end causes.

use shardfeed_core::Instant;

use super::channel::{Pairing, PartnerChoice, PortId};
use super::circuit::{CircuitEvent, CircuitIo, Circuits, Purpose, Repair, Side};
use super::keys::{ChannelKey, ChannelName, Tag};
use super::limits::{MAX_DIRECT_CIRCUITS_PER_LINK, MAX_HOP_COUNT};
use super::wire::{Alias, CircuitNumber, Destination, Frame, OpenRequest, Signal};
use super::{ChannelId, CloseReason, Router, RouterError};
use crate::{CircuitId, LinkId};
use rand::RngExt;

impl Router {
    /// Queues a message of at most [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES), also if the
    /// circuit is not writable.
    pub fn send_circuit(&mut self, now: Instant, circuit: CircuitId, bytes: &[u8]) {
        self.now = now;
        self.circuits.queue_message(circuit, bytes);
    }

    /// Whether the circuit has room for bulk data.
    pub fn is_circuit_writable(&self, circuit: CircuitId) -> bool {
        self.circuits.is_writable(circuit)
    }

    /// Lists the circuits that end at the local subscription to `channel`.
    pub fn list_channel_circuits(&self, channel: ChannelId) -> Vec<CircuitId> {
        self.circuits.list_channel_circuits(channel)
    }

    /// Whether a circuit of the local subscription to `channel` leaves on `link` and has not been closed.
    pub fn has_channel_circuit(&self, channel: ChannelId, link: LinkId) -> bool {
        self.circuits.has_channel_circuit(channel, link)
    }

    /// Returns the link that carries `circuit`, which ends at this node.
    pub fn find_circuit_link(&self, circuit: CircuitId) -> Option<LinkId> {
        self.circuits.find_link(circuit)
    }

    /// Whether closing `link` would reset a circuit other than a tunnel, which never finishes.
    pub fn has_link_circuits(&self, link: LinkId) -> bool {
        self.neighbours.contains_key(&link) && {
            let circuits = self.circuits.get_link(link);
            circuits.count_circuits() > circuits.tunnel_count
        }
    }

    /// Closes a circuit. Events that are already queued may still name it.
    pub fn close_circuit(&mut self, now: Instant, circuit: CircuitId, reason: CloseReason) {
        self.now = now;
        self.run_circuits(|circuits, io| circuits.close_circuit(io, circuit, reason));
    }

    /// Applies `operation` to the circuits, and acts on their events.
    pub(super) fn run_circuits<T>(
        &mut self,
        operation: impl FnOnce(&mut Circuits, &mut CircuitIo<'_>) -> T,
    ) -> T {
        let mut io = CircuitIo {
            now: self.now,
            outbox: &mut self.outbox,
            meter: &mut self.meter,
            events: &mut self.events,
        };
        let result = operation(&mut self.circuits, &mut io);
        while let Some(event) = self.circuits.poll_event() {
            match event {
                CircuitEvent::Removed {
                    id,
                    repair,
                    is_finished,
                } => {
                    if let Some((channel, pairing)) = repair {
                        self.channels
                            .end_circuit(self.now, channel, pairing, is_finished);
                    }
                    self.handle_tunnel_removed(id);
                    self.handle_lan_circuit_removed(id, is_finished);
                }
                CircuitEvent::Stalled(channel, link) => {
                    if let Some(entry) = self.channels.get_mut(channel) {
                        entry.state.record_stalled_circuit(PortId::Link(link));
                    }
                }
                // The splicing node judges a repair by the digests that it has when the circuit ends.
                CircuitEvent::Finishing(link) => {
                    if let Some(uplink) = self.uplinks.get_mut(link) {
                        uplink.schedule_flush(self.now);
                    }
                }
                CircuitEvent::ProbeAnswered(answer) => {
                    self.topology.handle_probe_answer(self.now, &answer)
                }
            }
        }
        result
    }

    pub(super) fn insert_circuit(
        &mut self,
        sides: [Side; 2],
        repair: Option<Repair>,
        is_tunnel: bool,
    ) -> CircuitId {
        let channel = repair.map(|(channel, _)| channel);
        self.run_circuits(|circuits, io| {
            circuits.insert_circuit(io, sides, channel, repair, is_tunnel)
        })
    }

    pub(super) fn create_local_side(
        &mut self,
        purpose: Purpose,
        starts_handshake: bool,
    ) -> Option<Side> {
        let key = match purpose {
            Purpose::Channel(id) => self.channels.get_key(id)?.derive_circuit_key(),
            _ => ChannelKey::from_public_name(&[]).derive_circuit_key(),
        };
        let payload = match purpose {
            Purpose::Channel(_) | Purpose::Probe => Vec::new(),
            Purpose::Tunnel => self.config.local_key.0.to_vec(),
            Purpose::ProbeAnswer(nonce) => self.topology.sign_probe(&nonce),
        };
        Some(Side::create_end(
            purpose,
            &key,
            starts_handshake,
            payload,
            &mut self.rng,
        ))
    }

    /// Opens a circuit to the neighbour on `link`, which also subscribes to the private `channel`.
    pub fn open_direct_circuit(&mut self, now: Instant, link: LinkId, channel: ChannelId) {
        self.now = now;
        if let Some(neighbour) = self.neighbours.get_mut(&link) {
            neighbour.queued_direct_channels.insert(channel);
            self.open_queued_direct_circuits(link);
        }
    }

    pub(super) fn open_queued_direct_circuits(&mut self, link: LinkId) {
        let Some(neighbour) = self.neighbours.get_mut(&link) else {
            return;
        };
        (neighbour.direct_circuits).retain(|id| self.circuits.is_open(*id));
        if !neighbour.queued_direct_channels.is_empty() {
            self.direct_queue_links.insert(link);
        }
        while let Some(neighbour) = self.neighbours.get_mut(&link)
            && neighbour.direct_circuits.len() < MAX_DIRECT_CIRCUITS_PER_LINK
            && let Some(channel) = neighbour.queued_direct_channels.pop_first()
        {
            let Some(state) = self.channels.get(channel) else {
                continue;
            };
            let (ChannelName::Private(tag), Some(key)) = (&state.name, state.get_key()) else {
                continue;
            };
            let destination = Destination::Neighbour {
                tag: *tag,
                token: key.compute_direct_token(&neighbour.binding),
            };
            if self.circuits.get_link(link).count_circuits()
                < self.config.repair.max_uplink_circuits
                && let Some(id) =
                    self.open_local_circuit(link, Purpose::Channel(channel), destination)
            {
                self.get_neighbour_mut(link).direct_circuits.push(id);
            }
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
        let link_side = self.circuits.create_link_side(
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
        Some(self.circuits.create_link_side(
            parent,
            OpenRequest {
                hop_count: request.hop_count + 1,
                ..request
            },
        ))
    }

    /// Opens a circuit to the nearest other subscriber with the same digest. A session over it proves
    /// that a holder of the key has this node's entries, and that this node has the holder's.
    ///
    /// A link session that covers the channel proves the same. A relay's session does so only after it
    /// has pulled every other topic too, so with `is_retry` this node does not wait for it.
    pub fn open_receipt_circuit(&mut self, now: Instant, channel: ChannelId, is_retry: bool) {
        self.now = now;
        let request = OpenRequest {
            destination: Destination::NearestRelay,
            hop_count: 0,
            starts_handshake: false,
            is_urgent: true,
        };
        let is_shared = (self.sharing_links.iter())
            .map(|link| &self.neighbours[link])
            .filter(|neighbour| !(is_retry && neighbour.is_relay()))
            .any(|neighbour| neighbour.shared_channels.contains(&channel));
        if !is_shared
            && let Some(far_side) =
                self.create_outward_side(channel, PortId::Local, PartnerChoice::SameDigest, request)
            && let Some(local_side) = self.create_local_side(Purpose::Channel(channel), true)
        {
            self.insert_circuit([local_side, far_side], None, false);
        }
    }

    pub(super) fn splice_circuit(&mut self, channel: ChannelId, pairing: Pairing) {
        let [partner, target] =
            [(pairing.partner, false), (pairing.target, true)].map(|(port, starts_handshake)| {
                let request = OpenRequest {
                    destination: Destination::NearestRelay,
                    hop_count: 0,
                    starts_handshake,
                    is_urgent: pairing.is_urgent,
                };
                self.create_channel_side(channel, port, pairing.choice, request)
            });
        match partner.zip(target) {
            Some(sides) => drop(self.insert_circuit(sides.into(), Some((channel, pairing)), false)),
            None => self.channels.end_circuit(self.now, channel, pairing, false),
        }
    }

    pub(super) fn handle_open(
        &mut self,
        link: LinkId,
        number: CircuitNumber,
        request: OpenRequest,
    ) -> Result<(), RouterError> {
        let (now, is_parent) = (self.now, self.get_uplink_link() == Some(link));
        let circuits = self.circuits.get_link(link);
        if !circuits.is_free_number(number) {
            return Err(RouterError::InvalidCircuitNumber(number));
        }
        let max_count = self.config.repair.max_uplink_circuits;
        let is_within_limits = (self.neighbours.get_mut(&link))
            .is_some_and(|neighbour| neighbour.admit_circuit(now, circuits, is_parent, max_count))
            && request.hop_count < MAX_HOP_COUNT;
        let next_request = OpenRequest {
            hop_count: request.hop_count.saturating_add(1),
            ..request
        };
        let next_hop = match request.destination {
            _ if !is_within_limits => None,
            Destination::Subtree { alias, choice } => {
                self.extend_to_subtree(link, alias, choice, next_request)
            }
            Destination::Neighbour { tag, token } => self
                .accept_direct_circuit(link, tag, token)
                .map(|side| (side, None)),
            Destination::Outside { alias, choice } => {
                (self.neighbours[&link].aliases.get(&alias).copied())
                    .filter(|_| self.meter.get_blocked_until(now).is_none())
                    .and_then(|channel| {
                        self.create_outward_side(channel, PortId::Link(link), choice, next_request)
                    })
                    .map(|side| (side, None))
            }
            Destination::Root { nonce } => match self.get_uplink_link() {
                Some(_) => self.extend_to_parent(link, request),
                None => self.create_local_side(Purpose::ProbeAnswer(nonce), false),
            }
            .map(|side| (side, None)),
            Destination::Claimant(id) => self
                .extend_to_claimant(link, id, request)
                .map(|side| (side, None)),
            Destination::Provider { key, is_retry } => self
                .extend_to_provider(Some(link), key, is_retry, next_request)
                .map(|side| (side, None)),
            Destination::NearestRelay => self.extend_tunnel(link, request).map(|side| (side, None)),
        };
        match next_hop {
            Some((side, repair)) => {
                let sides = [Side::accept_leg(link, number, request), side];
                let channel = match request.destination {
                    Destination::Outside { alias, .. } => {
                        self.neighbours[&link].aliases.get(&alias).copied()
                    }
                    _ => repair.map(|(channel, _)| channel),
                };
                let is_tunnel = request.destination == Destination::NearestRelay;
                self.run_circuits(|circuits, io| {
                    circuits.insert_circuit(io, sides, channel, repair, is_tunnel)
                });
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
        choice: PartnerChoice,
        request: OpenRequest,
    ) -> Option<(Side, Option<Repair>)> {
        let channel = self.resolve_uplink_alias(link, alias)?;
        let port =
            self.channels
                .get_mut(channel)?
                .state
                .select_port(None, choice, self.rng.random())?;
        if port != PortId::Local && self.meter.get_blocked_until(self.now).is_some() {
            return None;
        }
        let side = self.create_channel_side(channel, Some(port), choice, request)?;
        self.channels
            .get_mut(channel)?
            .state
            .begin_circuit(Some(port));
        let pairing = Pairing {
            target: None,
            partner: Some(port),
            round: 0,
            choice,
            is_urgent: request.is_urgent,
        };
        Some((side, Some((channel, pairing))))
    }

    /// Returns a side toward a subscriber that is not behind `origin`.
    fn create_outward_side(
        &mut self,
        channel: ChannelId,
        origin: PortId,
        choice: PartnerChoice,
        request: OpenRequest,
    ) -> Option<Side> {
        // Some retries go further up, in case every port here fails.
        if choice == PartnerChoice::Any
            && self.rng.random_ratio(1, 4)
            && let Some(side) = self.create_channel_side(channel, None, choice, request)
        {
            return Some(side);
        }
        let state = &mut self.channels.get_mut(channel)?.state;
        if choice == PartnerChoice::SameDigest && state.postpone_receipt(self.now, origin) {
            return None;
        }
        let port = state.select_port(Some(origin), choice, self.rng.random());
        // A silent port is selected only if no other one here is suitable, and its phone may be asleep.
        if port.is_some_and(|port| state.is_silent(port))
            && let Some(side) = self.create_channel_side(channel, None, choice, request)
        {
            return Some(side);
        }
        self.create_channel_side(channel, port, choice, request)
    }

    fn accept_direct_circuit(&mut self, link: LinkId, tag: Tag, token: [u8; 16]) -> Option<Side> {
        let channel = self.channels.find_id(&ChannelName::Private(tag))?;
        let expected_token = self
            .channels
            .get_key(channel)?
            .compute_direct_token(&self.neighbours[&link].binding);
        // `blake3::Hash` compares in constant time.
        if blake3::hash(&token) != blake3::hash(&expected_token) {
            return None;
        }
        self.create_local_side(Purpose::Channel(channel), false)
    }

    /// Returns a side toward `port`, or toward the parent without one. `request` gets its destination.
    pub(super) fn create_channel_side(
        &mut self,
        channel: ChannelId,
        port: Option<PortId>,
        choice: PartnerChoice,
        request: OpenRequest,
    ) -> Option<Side> {
        let (link, destination) = match port {
            Some(PortId::Local) => {
                if choice == PartnerChoice::Audit {
                    self.register_audit_circuit(channel);
                }
                return self.create_local_side(Purpose::Channel(channel), request.starts_handshake);
            }
            Some(port @ PortId::Link(link)) => {
                let alias = self.channels.get(channel)?.state.get_alias(port)?;

                (link, Destination::Subtree { alias, choice })
            }
            None => {
                let uplink = self
                    .uplinks
                    .find_uplink(&self.channels.get(channel)?.name)?;
                (
                    uplink.link,
                    Destination::Outside {
                        alias: uplink.get_alias(channel)?,
                        choice,
                    },
                )
            }
        };
        Some(self.circuits.create_link_side(
            link,
            OpenRequest {
                destination,
                ..request
            },
        ))
    }
}
