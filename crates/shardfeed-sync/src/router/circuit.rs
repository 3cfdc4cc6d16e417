//! Established circuits: passing signals between their two sides, and ending them.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_core::codec::encode_value;

use super::endpoint::{CREDIT_BYTES, MAX_RECORD_BYTES, WINDOW_BYTES};
use super::limits::MAX_QUEUED_BYTES;
use super::local_end::LocalEnd;
use super::repair::Repair;
use super::wire::{CircuitNumber, Frame, OpenRequest, Signal};
use super::{CloseReason, Router, RouterEvent};
use crate::{CircuitId, LinkId};

/// This many initial bytes of every circuit are interactive, so its handshake never waits for bulk.
pub(super) const INITIAL_INTERACTIVE_BYTES: usize = 400;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
/// A repair that carries less than `MIN_PROGRESS_BYTES` in this time frees its ports for other
/// partners. Its circuit stays open, in case the path is merely slow.
const STALL_TIMEOUT: Duration = Duration::from_secs(12);
const BUSY_STALL_TIMEOUT: Duration = Duration::from_secs(36);
const MIN_PROGRESS_BYTES: usize = 2048;
/// A circuit without any traffic for this time is reset.
const IDLE_TIMEOUT: Duration = Duration::from_secs(45);

/// The part of a circuit that runs over one link.
pub(super) struct Leg {
    pub(super) link: LinkId,
    pub(super) number: CircuitNumber,
    /// Sent together with the first signal.
    pub(super) unsent_request: Option<OpenRequest>,
    /// How many more bytes may be sent as interactive. It never grows, which preserves order.
    pub(super) interactive_bytes: usize,
}

pub(super) enum Side {
    Local(Box<LocalEnd>),
    Link(Leg),
}

fn ends_locally(sides: &[Side; 2]) -> bool {
    !matches!(sides, [Side::Link(_), Side::Link(_)])
}

pub(super) struct Circuit {
    pub(super) sides: [Side; 2],
    pub(super) repair: Option<Repair>,
    /// Tunnels between relays stay open while idle.
    pub(super) is_tunnel: bool,
    /// By sending side: the data bytes not yet credited, and whether it has finished.
    uncredited_bytes: [usize; 2],
    is_finished: [bool; 2],
    byte_count: usize,
    active_at: Instant,
    /// The start of the current stall interval, and `byte_count` at that time.
    checkpoint: (Instant, usize),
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
        self.byte_count += length;
        is_allowed
    }

    /// Accounts for a signal from side `sender` and returns whether the protocol allows it.
    fn admit_signal(&mut self, sender: usize, signal: Signal<'_>) -> bool {
        match signal {
            Signal::Data(record) => self.admit_record(sender, record.len()),
            Signal::Marker { length } => self.admit_record(sender, length.into()),
            Signal::OfferDetour(_) => true,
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
            byte_count: 0,
            active_at: self.now,
            checkpoint: (self.now, 0),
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
        if matches!(signal, Signal::Data([_, ..])) && circuit.uncredited_bytes[sender] == 0 {
            if circuit.byte_count == 0 {
                self.record_first_round_trip(id, link, self.now - circuit.active_at);
            }
            self.offer_detour(id, sender);
        } else if circuit.byte_count <= MAX_RECORD_BYTES {
            self.record_response_time(id, link, self.now - circuit.active_at);
        }
        self.route_signal(id, sender, signal);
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
        if let Some(repair) = &mut circuit.repair {
            self.scheduler.record_progress(
                self.now,
                &mut self.channels,
                repair,
                circuit.byte_count,
            );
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
        let Leg { link, number, .. } = *leg;
        if let Some(request) = leg.unsent_request.take() {
            self.outbox
                .send_control(link, &Frame::Open { number, request });
        }
        if matches!(signal, Signal::Credit | Signal::OfferDetour(_)) {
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
        if frame.len() <= leg.interactive_bytes
            && self.outbox.try_send_interactive(self.now, link, &frame)
        {
            leg.interactive_bytes -= frame.len();
            return true;
        }
        leg.interactive_bytes = 0;
        self.outbox.send_bulk(link, number, frame) <= 2 * WINDOW_BYTES
            && self.outbox.get_bulk_bytes() <= MAX_QUEUED_BYTES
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
        }
        if let Some(repair) = circuit.repair.take() {
            self.end_repair(repair, circuit.byte_count, is_finished);
        }
        self.detours.remove_circuit(id);
        self.handle_tunnel_removed(id);
        self.handle_lan_circuit_removed(id, is_finished);
        Some(circuit)
    }

    /// Replaces stalled partners and resets idle circuits.
    pub(super) fn sweep_circuits(&mut self) {
        let now = self.now;
        let stall_timeout = if self.is_busy() {
            BUSY_STALL_TIMEOUT
        } else {
            STALL_TIMEOUT
        };
        let mut stalled_repairs = Vec::new();
        let mut idle_circuits = Vec::new();
        self.sweep_at = None;
        for (id, circuit) in self
            .circuits
            .iter_mut()
            .filter(|(_, circuit)| !circuit.is_tunnel)
        {
            self.sweep_at = Some(now + SWEEP_INTERVAL);
            // Waiting for this node's own link is not the partner's fault.
            let is_queued = circuit
                .iter_legs()
                .any(|leg| self.outbox.has_stream(leg.link, leg.number));
            if is_queued {
                circuit.active_at = now;
            }
            if is_queued || circuit.byte_count >= circuit.checkpoint.1 + MIN_PROGRESS_BYTES {
                circuit.checkpoint = (now, circuit.byte_count);
            } else if now - circuit.checkpoint.0 >= stall_timeout {
                stalled_repairs.extend(
                    circuit
                        .repair
                        .take()
                        .map(|repair| (repair, circuit.byte_count)),
                );
            }
            if now - circuit.active_at >= IDLE_TIMEOUT {
                idle_circuits.push(*id);
            }
        }
        for (repair, byte_count) in stalled_repairs {
            self.end_repair(repair, byte_count, false);
        }
        for id in idle_circuits {
            self.reset_circuit(id, None);
        }
    }
}
