//! Established circuits: passing signals between their two sides, and ending them.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_core::codec::encode_value;

use super::channel::Pairing;
use super::endpoint::{CREDIT_BYTES, MAX_RECORD_BYTES, WINDOW_BYTES};
use super::limits::MAX_QUEUED_BYTES;
use super::local_end::LocalEnd;
use super::outbox::Class;
use super::wire::{CircuitNumber, Frame, OpenRequest, Signal};
use super::{ChannelId, CloseReason, Router, RouterEvent};
use crate::{CircuitId, LinkId};

/// This many initial bytes of every circuit are interactive, so a queue is not mistaken for a stall.
pub(super) const INITIAL_INTERACTIVE_BYTES: usize = 400;
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);
/// A circuit without any traffic for this time is reset.
const IDLE_TIMEOUT: Duration = Duration::from_secs(45);

/// The part of a circuit that runs over one link.
pub(super) struct Leg {
    pub(super) link: LinkId,
    pub(super) number: CircuitNumber,
    /// Sent together with the first signal.
    pub(super) unsent_request: Option<OpenRequest>,
    pub(super) is_urgent: bool,
    /// How many more bytes need no turn. It never grows, which preserves their order.
    pub(super) initial_bytes: usize,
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

pub(super) struct Circuit {
    pub(super) sides: [Side; 2],
    pub(super) repair: Option<Repair>,
    /// Tunnels between relays stay open while idle.
    pub(super) is_tunnel: bool,
    /// By sending side: the data bytes not yet credited, and whether it has finished.
    uncredited_bytes: [usize; 2],
    is_finished: [bool; 2],
    active_at: Instant,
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
            Signal::Finish => !std::mem::replace(&mut self.is_finished[sender], true),
            Signal::Reset => false,
        }
    }
}

impl Router {
    pub(super) fn insert_circuit(
        &mut self,
        mut sides: [Side; 2],
        repair: Option<Repair>,
        is_tunnel: bool,
    ) -> CircuitId {
        let id = CircuitId(self.next_circuit_id);
        self.next_circuit_id += 1;
        let is_local = ends_locally(&sides);
        if let Some(link) = repair.and_then(|(_, pairing)| pairing.target?.as_link()) {
            self.get_neighbour_mut(link).repair_count += 1;
        }
        for side in &mut sides {
            match side {
                Side::Local(end) => {
                    self.opening_keys.extend(end.opening_key);
                    self.unflushed_circuits.insert(id);
                }
                Side::Link(leg) => {
                    let neighbour = self.get_neighbour_mut(leg.link);
                    neighbour.circuits.insert(leg.number, id);
                    neighbour.local_circuit_count += usize::from(is_local);
                    if let Some(request) = leg
                        .unsent_request
                        .take_if(|request| request.starts_handshake)
                    {
                        self.outbox.send_control(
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
            repair,
            is_tunnel,
            uncredited_bytes: [0; 2],
            is_finished: [false; 2],

            active_at: self.now,
        };
        self.circuits.insert(id, circuit);
        if !is_tunnel {
            self.sweep_at.get_or_insert(self.now + SWEEP_INTERVAL);
        }
        id
    }

    pub(super) fn handle_signal(
        &mut self,
        link: LinkId,
        number: CircuitNumber,
        signal: Signal<'_>,
    ) {
        // Signals for an unknown number were in flight when the circuit was reset.
        let Some(&id) = self.neighbours[&link].circuits.get(&number) else {
            return;
        };
        let circuit = &self.circuits[&id];
        let is_second = matches!(&circuit.sides[1], Side::Link(leg) if (leg.link, leg.number) == (link, number));
        let sender = usize::from(is_second);
        if matches!(signal, Signal::Data(_)) {
            self.get_neighbour_mut(link).active_at = self.now;
        }
        self.pass_signal(id, sender, signal);
    }

    /// Passes a signal from side `sender` to the other side.
    pub(super) fn pass_signal(&mut self, id: CircuitId, sender: usize, signal: Signal<'_>) {
        let Some(circuit) = self.circuits.get_mut(&id) else {
            return;
        };
        circuit.active_at = self.now;
        if !circuit.admit_signal(sender, signal) {
            return self.reset_circuit(id, (signal == Signal::Reset).then_some(sender));
        }
        let is_complete = circuit.is_finished == [true; 2];
        let is_delivered = match (&circuit.sides, signal) {
            ([Side::Link(_), Side::Link(_)], Signal::Data(record))
                if !self.meter.admit_circuit_bytes(self.now, record.len()) =>
            {
                false
            }
            (sides, _) if matches!(sides[1 - sender], Side::Link(_)) => {
                self.send_signal(id, 1 - sender, signal)
            }
            _ => self.deliver_signal(id, signal),
        };
        if !is_delivered {
            self.reset_circuit(id, None);
        } else if is_complete {
            self.remove_circuit(id, true);
        }
    }

    /// Queues a signal on the leg at `side_index`. Returns false if a queue limit is exceeded.
    fn send_signal(&mut self, id: CircuitId, side_index: usize, signal: Signal<'_>) -> bool {
        let Some(Side::Link(leg)) = self
            .circuits
            .get_mut(&id)
            .map(|circuit| &mut circuit.sides[side_index])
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
            self.outbox
                .send_control(link, &Frame::Open { number, request });
        }
        if signal == Signal::Credit {
            self.outbox
                .send_control(link, &Frame::Circuit { number, signal });
            return true;
        }
        if signal == Signal::Finish
            && let Some(uplink) = self.uplink.as_mut().filter(|uplink| uplink.link == link)
        {
            // The splicing node judges the repair by the digests that it has when the circuit ends.
            uplink.schedule_flush(self.now);
        }
        let frame = encode_value(&Frame::Circuit { number, signal });
        if let Some(remaining_bytes) = leg.initial_bytes.checked_sub(frame.len()) {
            leg.initial_bytes = remaining_bytes;
            self.outbox
                .send_encoded(link, crate::Priority::Interactive, frame);
            return true;
        }
        leg.initial_bytes = 0;
        let class = if is_urgent {
            Class::Urgent
        } else {
            Class::Backlog
        };
        self.get_neighbour_mut(link).active_at = self.now;
        if self.outbox.queue_record(link, class, number, frame) > 2 * WINDOW_BYTES {
            return false;
        }
        if self.outbox.get_bulk_bytes() > MAX_QUEUED_BYTES
            && let Some(link) = self.outbox.find_longest_queue()
        {
            for id in Vec::from_iter(self.neighbours[&link].circuits.values().copied()) {
                self.reset_circuit(id, None);
            }
        }
        true
    }

    /// Fails a circuit and tells each side except `informed_side`.
    pub(super) fn reset_circuit(&mut self, id: CircuitId, informed_side: Option<usize>) {
        let Some(circuit) = self.remove_circuit(id, false) else {
            return;
        };
        for (index, side) in circuit.sides.iter().enumerate() {
            let must_inform = informed_side != Some(index);
            match side {
                Side::Local(end) if must_inform && end.is_open() => {
                    self.events.push_back(RouterEvent::CircuitClosed {
                        circuit: id,
                        reason: CloseReason::Failed,
                    })
                }
                Side::Local(_) => {}
                Side::Link(leg) => {
                    self.outbox.discard_stream(leg.link, leg.number);
                    if must_inform && leg.unsent_request.is_none() {
                        self.outbox.send_control(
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
        if let Some(key) = circuit
            .get_local_end_mut()
            .and_then(|(_, end)| end.opening_key)
        {
            self.opening_keys.remove(&key);
        }
        for leg in circuit.iter_legs() {
            let neighbour = self.get_neighbour_mut(leg.link);
            neighbour.circuits.remove(&leg.number);
            neighbour.local_circuit_count -= usize::from(ends_locally(&circuit.sides));
            if neighbour.direct_circuits.remove(&id) && !neighbour.queued_direct_channels.is_empty()
            {
                self.direct_ready_links.insert(leg.link);
            }
        }
        if let Some((channel, pairing)) = circuit.repair {
            if let Some(link) = pairing.target.and_then(|port| port.as_link()) {
                self.get_neighbour_mut(link).repair_count -= 1;
                self.counters.repair_count += 1;
                self.counters.failed_repair_count += u64::from(!is_finished);
            }
            self.channels
                .end_circuit(self.now, channel, pairing, is_finished);
        }
        self.handle_tunnel_removed(id);
        self.handle_lan_circuit_removed(id, is_finished);
        Some(circuit)
    }

    /// Resets idle circuits.
    pub(super) fn sweep_circuits(&mut self) {
        let mut idle_circuits = Vec::new();
        self.sweep_at = None;
        for (id, circuit) in self
            .circuits
            .iter_mut()
            .filter(|(_, circuit)| !circuit.is_tunnel)
        {
            self.sweep_at = Some(self.now + SWEEP_INTERVAL);
            // Waiting for this node's own link is not the partner's fault.
            if circuit
                .iter_legs()
                .any(|leg| self.outbox.has_stream(leg.link, leg.number))
            {
                circuit.active_at = self.now;
            } else if self.now - circuit.active_at >= IDLE_TIMEOUT {
                idle_circuits.push(*id);
            }
        }
        for id in idle_circuits {
            self.reset_circuit(id, None);
        }
    }
}
