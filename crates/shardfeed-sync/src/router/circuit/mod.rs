//! Established circuits: passing signals between their two sides, and ending them.

pub(super) mod endpoint;
mod local_end;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_core::codec::encode_value;

use self::endpoint::{CREDIT_BYTES, EphemeralKey, MAX_RECORD_BYTES, WINDOW_BYTES};
use self::local_end::LocalEnd;
pub(super) use self::local_end::Purpose;
use super::channel::Pairing;
use super::limits::MAX_QUEUED_BYTES;
use super::meter::ForwardingMeter;
use super::outbox::{Class, Outbox};
use super::progress::ProgressMeter;
use super::streams::{StreamGroup, StreamPosition};
use super::wire::{CircuitNumber, Frame, OpenRequest, Signal};
use super::{ChannelId, CloseReason, RouterEvent};
use crate::{CircuitId, LinkId, Priority, Role};

/// This many initial bytes of every circuit are interactive, so a queue is not mistaken for a stall.
const INITIAL_INTERACTIVE_BYTES: usize = 400;
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// A side that has not answered for this time at a sweep has stalled.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// A circuit without any traffic for this time is reset.
const IDLE_TIMEOUT: Duration = Duration::from_secs(45);

/// The part of a circuit that runs over one link.
pub(super) struct Leg {
    link: LinkId,
    number: CircuitNumber,
    /// Sent together with the first signal.
    unsent_request: Option<OpenRequest>,
    is_urgent: bool,
    /// The bytes of the frames that have been queued, except credits.
    sent_bytes: usize,
}

impl Side {
    /// Returns the side on which a neighbour has opened a circuit.
    pub(super) fn accept_leg(link: LinkId, number: CircuitNumber, request: OpenRequest) -> Self {
        Self::Link(Leg {
            link,
            number,
            unsent_request: None,
            is_urgent: request.is_urgent,
            sent_bytes: 0,
        })
    }
}

pub(super) enum Side {
    Local(Box<LocalEnd>),
    Link(Leg),
}

fn ends_locally(sides: &[Side; 2]) -> bool {
    !matches!(sides, [Side::Link(_), Side::Link(_)])
}

/// The repair that a circuit belongs to.
pub(super) type Repair = (ChannelId, Pairing);

struct Circuit {
    sides: [Side; 2],
    /// `None` if this node cannot tell.
    channel: Option<ChannelId>,
    repair: Option<Repair>,
    /// Tunnels between relays stay open while idle.
    is_tunnel: bool,
    /// By sending side: the data bytes not yet credited, and whether it has finished.
    uncredited_bytes: [usize; 2],
    is_finished: [bool; 2],
    active_at: Instant,
    /// The records in both directions, up to the maximum of the type.
    record_count: u8,
    /// The side whose record is due next, unless its stall has been reported.
    awaited_side: Option<usize>,
    /// Until when the circuit counts against its target's limit of repairs. A stalled partner would
    /// otherwise keep the target from trying another.
    counted_until: Option<Instant>,
}

impl Circuit {
    fn iter_legs(&self) -> impl Iterator<Item = &Leg> {
        self.sides.iter().filter_map(|side| match side {
            Side::Local(_) => None,
            Side::Link(leg) => Some(leg),
        })
    }

    fn admit_record(&mut self, sender: usize, length: usize) -> bool {
        let is_allowed = !self.is_finished[sender]
            && self.uncredited_bytes[sender] < WINDOW_BYTES
            && length <= MAX_RECORD_BYTES;
        self.uncredited_bytes[sender] += length;
        self.record_count = self.record_count.saturating_add(1);
        // The side that answers the handshake also opens the session.
        self.awaited_side = Some(sender ^ usize::from(self.record_count != 2));
        is_allowed
    }

    /// Accounts for a signal from side `sender` and returns whether the protocol allows it.
    fn admit_signal(&mut self, sender: usize, signal: Signal<'_>) -> bool {
        match signal {
            Signal::Data(record) => self.admit_record(sender, record.len()),
            Signal::Credit => {
                let remaining = self.uncredited_bytes[1 - sender].checked_sub(CREDIT_BYTES);
                remaining
                    .inspect(|remaining| self.uncredited_bytes[1 - sender] = *remaining)
                    .is_some()
            }
            Signal::Finish => {
                self.awaited_side = Some(1 - sender);
                !std::mem::replace(&mut self.is_finished[sender], true)
            }
            Signal::Reset => false,
        }
    }
}

/// The circuits on one link.
#[derive(Default)]
pub(super) struct LinkCircuits {
    ids: BTreeMap<CircuitNumber, CircuitId>,
    next_number: CircuitNumber,
    /// How many the neighbour opened, end at this node, are tunnels, and have just begun to repair a port of the link.
    pub(super) accepted_count: usize,
    local_count: usize,
    pub(super) tunnel_count: usize,
    pub(super) repair_count: usize,
    /// When a record last crossed the link.
    pub(super) active_at: Instant,
    /// Counts the records of the circuits that repair a port of the link.
    pub(super) repair_meter: ProgressMeter,
}

impl LinkCircuits {
    pub(super) fn count_circuits(&self) -> usize {
        self.ids.len()
    }

    /// Whether the neighbour may use `number` for a new circuit.
    pub(super) fn is_free_number(&self, number: CircuitNumber) -> bool {
        self.is_neighbours_number(number) && !self.ids.contains_key(&number)
    }

    fn is_neighbours_number(&self, number: CircuitNumber) -> bool {
        number % 2 != self.next_number % 2
    }

    /// Adds `circuit` to the counts if `sign` is 1, and removes it if `sign` is -1.
    fn count_circuit(&mut self, circuit: &Circuit, leg: &Leg, sign: isize) {
        let target = circuit
            .repair
            .filter(|_| circuit.counted_until.is_some())
            .and_then(|(_, pairing)| pairing.target?.as_link());
        let is_accepted = self.is_neighbours_number(leg.number);
        for (count, applies) in [
            (&mut self.accepted_count, is_accepted),
            (&mut self.local_count, ends_locally(&circuit.sides)),
            (&mut self.tunnel_count, circuit.is_tunnel),
            (&mut self.repair_count, target == Some(leg.link)),
        ] {
            *count = count.wrapping_add_signed(sign * isize::from(applies));
        }
    }
}

/// What circuits need of the node.
pub(super) struct CircuitIo<'a> {
    pub(super) now: Instant,
    pub(super) outbox: &'a mut Outbox,
    pub(super) meter: &'a mut ForwardingMeter,
    pub(super) events: &'a mut VecDeque<RouterEvent>,
}

/// Something that concerns the rest of the router.
pub(super) enum CircuitEvent {
    Removed {
        id: CircuitId,
        repair: Option<Repair>,
        is_finished: bool,
    },
    /// The subscriber behind this link has left a circuit of the channel unanswered.
    Stalled(ChannelId, LinkId),
    /// A `Finish` is about to leave on this link.
    Finishing(LinkId),
    ProbeAnswered(Vec<u8>),
}

/// The circuits that end at or pass through this node.
#[derive(Default)]
pub(super) struct Circuits {
    circuits: BTreeMap<CircuitId, Circuit>,
    links: BTreeMap<LinkId, LinkCircuits>,
    next_circuit_id: u64,
    /// The ephemeral keys of the circuits whose handshake this node started.
    opening_keys: BTreeSet<EphemeralKey>,
    /// The circuits that end at a local subscription.
    by_channel: BTreeSet<(ChannelId, CircuitId)>,
    /// Circuits whose local end may have something to send.
    unflushed_circuits: BTreeSet<CircuitId>,
    sweep_at: Option<Instant>,
    events: VecDeque<CircuitEvent>,
}

impl Circuits {
    pub(super) fn count_circuits(&self) -> usize {
        self.circuits.len()
    }

    pub(super) fn get_next_id(&self) -> CircuitId {
        CircuitId(self.next_circuit_id)
    }

    pub(super) fn is_open(&self, id: CircuitId) -> bool {
        self.circuits.contains_key(&id)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.sweep_at
    }

    pub(super) fn poll_event(&mut self) -> Option<CircuitEvent> {
        self.events.pop_front()
    }

    pub(super) fn add_link(&mut self, link: LinkId, role: Role) {
        let next_number = CircuitNumber::from(role == Role::Responder);
        self.links.insert(
            link,
            LinkCircuits {
                next_number,
                ..LinkCircuits::default()
            },
        );
    }

    pub(super) fn remove_link(&mut self, io: &mut CircuitIo<'_>, link: LinkId) {
        self.reset_link_circuits(io, link);
        self.links.remove(&link);
    }

    /// Panics unless `link` has been added.
    pub(super) fn get_link(&self, link: LinkId) -> &LinkCircuits {
        &self.links[&link]
    }

    fn get_link_mut(&mut self, link: LinkId) -> &mut LinkCircuits {
        self.links
            .get_mut(&link)
            .expect("legs name only live links")
    }

    /// Returns a side on which this node opens a circuit.
    pub(super) fn create_link_side(&mut self, link: LinkId, request: OpenRequest) -> Side {
        let circuits = self.get_link_mut(link);
        let number = circuits.next_number;
        circuits.next_number += 2;
        Side::Link(Leg {
            link,
            number,
            unsent_request: Some(request),
            is_urgent: request.is_urgent,
            sent_bytes: 0,
        })
    }

    fn reset_link_circuits(&mut self, io: &mut CircuitIo<'_>, link: LinkId) {
        for id in Vec::from_iter(self.links[&link].ids.values().copied()) {
            self.reset_circuit(io, id, None);
        }
    }

    pub(super) fn list_channel_circuits(&self, channel: ChannelId) -> Vec<CircuitId> {
        let range = (channel, CircuitId(0))..=(channel, CircuitId(u64::MAX));
        self.by_channel.range(range).map(|(_, id)| *id).collect()
    }

    /// Resets the tunnels that lead from this node toward the root.
    pub(super) fn reset_outgoing_tunnels(&mut self, io: &mut CircuitIo<'_>) {
        self.reset_circuits(io, |circuit| {
            circuit.is_tunnel && matches!(circuit.sides[1], Side::Link(_))
        });
    }

    fn reset_circuits(&mut self, io: &mut CircuitIo<'_>, predicate: impl Fn(&Circuit) -> bool) {
        let circuits = self
            .circuits
            .iter()
            .filter(|(_, circuit)| predicate(circuit));
        for id in Vec::from_iter(circuits.map(|(id, _)| *id)) {
            self.reset_circuit(io, id, None);
        }
    }

    pub(super) fn insert_circuit(
        &mut self,
        io: &mut CircuitIo<'_>,
        mut sides: [Side; 2],
        mut channel: Option<ChannelId>,
        repair: Option<Repair>,
        is_tunnel: bool,
    ) -> CircuitId {
        let id = CircuitId(self.next_circuit_id);
        self.next_circuit_id += 1;
        let mut awaited_side = None;
        for (index, side) in sides.iter_mut().enumerate() {
            match side {
                Side::Local(end) => {
                    channel = end.get_channel();
                    self.opening_keys.extend(end.opening_key);
                    self.by_channel
                        .extend(end.get_channel().map(|channel| (channel, id)));
                    self.unflushed_circuits.insert(id);
                }
                Side::Link(leg) => {
                    self.get_link_mut(leg.link).ids.insert(leg.number, id);
                    if let Some(request) = leg
                        .unsent_request
                        .take_if(|request| request.starts_handshake)
                    {
                        awaited_side = Some(index);
                        io.outbox.send_control(
                            leg.link,
                            &Frame::Open {
                                number: leg.number,
                                request,
                            },
                        );
                    }
                }
            }
        }
        let circuit = Circuit {
            sides,
            channel,
            repair,
            is_tunnel,
            uncredited_bytes: [0; 2],
            is_finished: [false; 2],
            active_at: io.now,
            record_count: 0,
            awaited_side,
            counted_until: repair.map(|_| io.now + SWEEP_INTERVAL / 2),
        };
        for leg in circuit.iter_legs() {
            self.get_link_mut(leg.link).count_circuit(&circuit, leg, 1);
        }
        self.circuits.insert(id, circuit);
        if !is_tunnel {
            self.sweep_at.get_or_insert(io.now + SWEEP_INTERVAL);
        }
        id
    }

    pub(super) fn handle_signal(
        &mut self,
        io: &mut CircuitIo<'_>,
        link: LinkId,
        number: CircuitNumber,
        signal: Signal<'_>,
    ) {
        // Signals for an unknown number were in flight when the circuit was reset.
        let Some(&id) = self.links[&link].ids.get(&number) else {
            return;
        };
        let circuit = &self.circuits[&id];
        let is_second = matches!(&circuit.sides[1], Side::Link(leg) if (leg.link, leg.number) == (link, number));
        let sender = usize::from(is_second);
        if matches!(signal, Signal::Data(_)) {
            self.get_link_mut(link).active_at = io.now;
        }
        self.pass_signal(io, id, sender, signal);
    }

    /// Passes a signal from side `sender` to the other side.
    fn pass_signal(
        &mut self,
        io: &mut CircuitIo<'_>,
        id: CircuitId,
        sender: usize,
        signal: Signal<'_>,
    ) {
        let Some(circuit) = self.circuits.get_mut(&id) else {
            return;
        };
        circuit.active_at = io.now;
        if !circuit.admit_signal(sender, signal) {
            return self.reset_circuit(io, id, (signal == Signal::Reset).then_some(sender));
        }
        if let (Signal::Data(record), Some((_, pairing))) = (signal, circuit.repair)
            && let Some(link) = pairing.find_metered_link()
            && let Some(circuits) = self.links.get_mut(&link)
        {
            circuits.repair_meter.add_bytes(io.now, record.len());
        }
        let is_complete = circuit.is_finished == [true; 2];
        let is_delivered = match (&circuit.sides, signal) {
            ([Side::Link(_), Side::Link(_)], Signal::Data(record))
                if !io.meter.admit_circuit_bytes(io.now, record.len()) =>
            {
                false
            }
            (sides, _) if matches!(sides[1 - sender], Side::Link(_)) => {
                self.send_signal(io, id, 1 - sender, signal)
            }
            _ => self.deliver_signal(io, id, signal),
        };
        if !is_delivered {
            self.reset_circuit(io, id, None);
        } else if is_complete {
            self.remove_circuit(id, true);
        }
    }

    /// Queues a signal on the leg at `side_index`. Returns false if a queue limit is exceeded.
    fn send_signal(
        &mut self,
        io: &mut CircuitIo<'_>,
        id: CircuitId,
        side_index: usize,
        signal: Signal<'_>,
    ) -> bool {
        let Some((channel, Side::Link(leg))) = self
            .circuits
            .get_mut(&id)
            .map(|circuit| (circuit.channel, &mut circuit.sides[side_index]))
        else {
            return false;
        };
        let Leg {
            link,
            number,
            is_urgent,
            ..
        } = *leg;
        if let Some(request) = leg.unsent_request.take() {
            io.outbox
                .send_control(link, &Frame::Open { number, request });
        }
        if signal == Signal::Credit {
            io.outbox
                .send_control(link, &Frame::Circuit { number, signal });
            return true;
        }
        if signal == Signal::Finish {
            self.events.push_back(CircuitEvent::Finishing(link));
        }
        let frame = encode_value(&Frame::Circuit { number, signal });
        let offset = leg.sent_bytes;
        leg.sent_bytes = offset.saturating_add(frame.len());
        if leg.sent_bytes <= INITIAL_INTERACTIVE_BYTES {
            io.outbox.send_encoded(link, Priority::Interactive, frame);
            return true;
        }
        let class = if is_urgent {
            Class::Urgent
        } else {
            Class::Backlog
        };
        self.get_link_mut(link).active_at = io.now;
        let group = channel.map_or(StreamGroup::Single(number), StreamGroup::Channel);
        let position = StreamPosition {
            class,
            group,
            number,
            offset,
        };
        if io.outbox.queue_record(link, position, frame) > 2 * WINDOW_BYTES {
            return false;
        }
        if io.outbox.get_bulk_bytes() > MAX_QUEUED_BYTES
            && let Some(link) = io.outbox.find_longest_queue()
        {
            self.reset_link_circuits(io, link);
        }
        true
    }

    /// Fails a circuit and tells each side except `informed_side`.
    fn reset_circuit(
        &mut self,
        io: &mut CircuitIo<'_>,
        id: CircuitId,
        informed_side: Option<usize>,
    ) {
        let Some(circuit) = self.remove_circuit(id, false) else {
            return;
        };
        for (index, side) in circuit.sides.iter().enumerate() {
            let must_inform = informed_side != Some(index);
            match side {
                Side::Local(end) if must_inform && end.is_open() => {
                    io.events.push_back(RouterEvent::CircuitClosed {
                        circuit: id,
                        reason: CloseReason::Failed,
                    })
                }
                Side::Local(_) => {}
                Side::Link(leg) => {
                    io.outbox.discard_stream(leg.link, leg.number);
                    if must_inform && leg.unsent_request.is_none() {
                        io.outbox.send_control(
                            leg.link,
                            &Frame::Circuit {
                                number: leg.number,
                                signal: Signal::Reset,
                            },
                        );
                    }
                }
            }
        }
    }

    fn remove_circuit(&mut self, id: CircuitId, is_finished: bool) -> Option<Circuit> {
        let mut circuit = self.circuits.remove(&id)?;
        if let Some((_, end)) = circuit.get_local_end_mut() {
            end.opening_key.map(|key| self.opening_keys.remove(&key));
            end.get_channel()
                .map(|channel| self.by_channel.remove(&(channel, id)));
        }
        for leg in circuit.iter_legs() {
            let circuits = self.get_link_mut(leg.link);
            circuits.ids.remove(&leg.number);
            circuits.count_circuit(&circuit, leg, -1);
        }
        self.events.push_back(CircuitEvent::Removed {
            id,
            repair: circuit.repair,
            is_finished,
        });
        Some(circuit)
    }

    /// Reports stalled circuits and resets idle ones, if that is due.
    pub(super) fn sweep_circuits(&mut self, io: &mut CircuitIo<'_>) {
        let mut idle_circuits = Vec::new();
        if self
            .sweep_at
            .take_if(|deadline| *deadline <= io.now)
            .is_none()
        {
            return;
        }
        for (id, circuit) in self
            .circuits
            .iter_mut()
            .filter(|(_, circuit)| !circuit.is_tunnel)
        {
            self.sweep_at = Some(io.now + SWEEP_INTERVAL);
            if circuit
                .counted_until
                .take_if(|deadline| *deadline <= io.now)
                .is_some()
                && let Some(link) = circuit
                    .repair
                    .and_then(|(_, pairing)| pairing.target?.as_link())
                && let Some(circuits) = self.links.get_mut(&link)
            {
                circuits.repair_count -= 1;
            }
            // Waiting for this node's own link is not the partner's fault.
            if circuit
                .iter_legs()
                .any(|leg| io.outbox.has_stream(leg.link, leg.number))
            {
                circuit.active_at = io.now;
            } else if io.now - circuit.active_at >= IDLE_TIMEOUT {
                idle_circuits.push(*id);
            } else if io.now - circuit.active_at >= ANSWER_TIMEOUT
                && let Some(index) = circuit.awaited_side.take()
                && let (Some(channel), Side::Link(leg)) = (circuit.channel, &circuit.sides[index])
            {
                (self.events).push_back(CircuitEvent::Stalled(channel, leg.link));
            }
        }
        for id in idle_circuits {
            self.reset_circuit(io, id, None);
        }
    }
}
