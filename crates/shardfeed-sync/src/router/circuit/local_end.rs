//! Circuits that end at this node.

use shardfeed_core::{Secret, SeededRng};

use super::endpoint::{Endpoint, EphemeralKey, Received};
use super::{Circuit, CircuitEvent, CircuitIo, Circuits, Side};
use crate::router::topology::Nonce;
use crate::router::tunnel::describe_tunnel_peer;
use crate::router::wire::Signal;
use crate::router::{ChannelId, CloseReason, RouterEvent};
use crate::{CircuitId, LinkId, Role};

/// Who uses a circuit that ends at this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::router) enum Purpose {
    Channel(ChannelId),
    Tunnel,
    Probe,
    ProbeAnswer(Nonce),
}

pub(in crate::router) struct LocalEnd {
    endpoint: Endpoint,
    /// Set if this end starts the handshake.
    pub(super) opening_key: Option<EphemeralKey>,
    purpose: Purpose,
    role: Role,
    /// Whether the owner has closed the circuit or been told that it is closed.
    is_closed: bool,
    has_sent_finish: bool,
}

impl Side {
    /// Returns a side that ends at this node and sends `payload` in its handshake message.
    pub(in crate::router) fn create_end(
        purpose: Purpose,
        key: &Secret,
        starts_handshake: bool,
        payload: Vec<u8>,
        rng: &mut SeededRng,
    ) -> Self {
        let endpoint = Endpoint::new(key, starts_handshake, payload, rng);
        Self::Local(Box::new(LocalEnd {
            opening_key: endpoint.get_unsent_key(),
            endpoint,
            purpose,
            // The end that answers the handshake completes it first, so it opens the session.
            role: if starts_handshake {
                Role::Responder
            } else {
                Role::Initiator
            },
            is_closed: false,
            has_sent_finish: false,
        }))
    }
}

impl LocalEnd {
    pub(super) fn get_channel(&self) -> Option<ChannelId> {
        match self.purpose {
            Purpose::Channel(channel) => Some(channel),
            _ => None,
        }
    }

    /// Whether the owner regards the circuit as open.
    pub(super) fn is_open(&self) -> bool {
        self.endpoint.is_established() && !self.is_closed
    }
}

impl Circuit {
    /// Returns the local end with its side index.
    pub(super) fn get_local_end_mut(&mut self) -> Option<(usize, &mut LocalEnd)> {
        self.sides
            .iter_mut()
            .enumerate()
            .find_map(|(index, side)| match side {
                Side::Local(end) => Some((index, &mut **end)),
                Side::Link(_) => None,
            })
    }

    fn has_local_end(&self, predicate: impl Fn(&LocalEnd) -> bool) -> bool {
        self.sides
            .iter()
            .any(|side| matches!(side, Side::Local(end) if predicate(end)))
    }
}

impl Circuits {
    pub(in crate::router) fn queue_message(&mut self, circuit: CircuitId, bytes: &[u8]) {
        if let Some((_, end)) = self
            .circuits
            .get_mut(&circuit)
            .and_then(Circuit::get_local_end_mut)
            && end.is_open()
        {
            end.endpoint.queue_message(bytes);
            self.unflushed_circuits.insert(circuit);
        }
    }

    pub(in crate::router) fn is_writable(&self, circuit: CircuitId) -> bool {
        self.circuits.get(&circuit).is_some_and(|circuit| {
            circuit.has_local_end(|end| !end.is_closed && end.endpoint.is_writable())
        })
    }

    pub(in crate::router) fn has_channel_circuit(&self, channel: ChannelId, link: LinkId) -> bool {
        self.list_channel_circuits(channel).iter().any(|id| {
            let circuit = &self.circuits[id];
            circuit.has_local_end(|end| !end.is_closed)
                && circuit.iter_legs().any(|leg| leg.link == link)
        })
    }

    pub(in crate::router) fn find_link(&self, circuit: CircuitId) -> Option<LinkId> {
        Some(self.circuits.get(&circuit)?.iter_legs().next()?.link)
    }

    pub(in crate::router) fn close_circuit(
        &mut self,
        io: &mut CircuitIo<'_>,
        circuit: CircuitId,
        reason: CloseReason,
    ) {
        let Some((side_index, end)) = self
            .circuits
            .get_mut(&circuit)
            .and_then(Circuit::get_local_end_mut)
        else {
            return;
        };
        end.is_closed = true;
        match reason {
            CloseReason::Finished => drop(self.unflushed_circuits.insert(circuit)),
            CloseReason::Failed => self.reset_circuit(io, circuit, Some(side_index)),
        }
    }

    /// Resets the circuits of a local subscription that its owner has not closed.
    pub(in crate::router) fn reset_channel_circuits(
        &mut self,
        io: &mut CircuitIo<'_>,
        channel: ChannelId,
    ) {
        for id in self.list_channel_circuits(channel) {
            if self.circuits[&id].has_local_end(|end| !end.is_closed) {
                self.reset_circuit(io, id, None);
            }
        }
    }

    /// Iterates over the circuits of `link` that end at this node, each with the bytes in its buffers.
    pub(in crate::router) fn iter_local_ends(
        &self,
        link: LinkId,
    ) -> impl Iterator<Item = (CircuitId, usize)> {
        let circuits = Some(&self.links[&link]).filter(|circuits| circuits.local_count > 0);
        let ids = circuits
            .into_iter()
            .flat_map(|circuits| circuits.ids.values());
        ids.flat_map(|id| {
            self.circuits[id]
                .sides
                .iter()
                .filter_map(|side| match side {
                    Side::Local(end) => Some((*id, end.endpoint.get_buffered_bytes())),
                    Side::Link(_) => None,
                })
        })
    }

    /// Hands a signal to the local end. Returns false if the signal is invalid.
    pub(super) fn deliver_signal(
        &mut self,
        io: &mut CircuitIo<'_>,
        circuit: CircuitId,
        signal: Signal<'_>,
    ) -> bool {
        let Some((_, end)) = self
            .circuits
            .get_mut(&circuit)
            .and_then(Circuit::get_local_end_mut)
        else {
            return false;
        };
        self.unflushed_circuits.insert(circuit);
        match signal {
            // A stale route or a lying forwarder can return a circuit to its origin, which would
            // then confirm to itself that a peer has stored its entries.
            Signal::Data(record)
                if !end.endpoint.is_established()
                    && record
                        .first_chunk()
                        .is_some_and(|key| self.opening_keys.contains(key)) =>
            {
                tracing::debug!(circuit = circuit.0, "circuit returned to its origin");
                return false;
            }
            Signal::Data(record) => match end.endpoint.handle_record(record) {
                Ok(Received::Handshake {
                    handshake_hash,
                    payload,
                }) => match end.purpose {
                    Purpose::Channel(channel) => io.events.push_back(RouterEvent::CircuitOpened {
                        circuit,
                        channel,
                        role: end.role,
                        handshake_hash,
                    }),
                    Purpose::Tunnel => io.events.push_back(RouterEvent::TunnelOpened {
                        circuit,
                        peer: describe_tunnel_peer(&payload, end.role, handshake_hash),
                    }),
                    Purpose::Probe => {
                        end.is_closed = true;
                        self.events.push_back(CircuitEvent::ProbeAnswered(payload));
                    }
                    Purpose::ProbeAnswer(_) => end.is_closed = true,
                },
                Ok(Received::Messages(_)) if end.is_closed => {}
                Ok(Received::Messages(messages)) => io.events.extend(
                    messages
                        .into_iter()
                        .map(|bytes| RouterEvent::CircuitMessage { circuit, bytes }),
                ),
                Err(error) => {
                    tracing::debug!(circuit = circuit.0, %error, "circuit failed");
                    return false;
                }
            },
            Signal::Credit => {
                let was_writable = end.endpoint.is_writable();
                end.endpoint.handle_credit();
                if !was_writable && end.endpoint.is_writable() && !end.is_closed {
                    io.events
                        .push_back(RouterEvent::CircuitWritable { circuit });
                }
            }
            Signal::Finish if end.endpoint.is_established() => {
                end.endpoint.discard_unsent();
                if !std::mem::replace(&mut end.is_closed, true) {
                    io.events.push_back(RouterEvent::CircuitClosed {
                        circuit,
                        reason: CloseReason::Finished,
                    });
                }
            }
            Signal::Finish | Signal::Reset => {
                return false;
            }
        }
        true
    }

    /// Seals and queues what the local ends have to send.
    pub(in crate::router) fn flush_local_ends(&mut self, io: &mut CircuitIo<'_>) {
        while let Some(id) = self.unflushed_circuits.pop_first() {
            while let Some((side_index, end)) = self
                .circuits
                .get_mut(&id)
                .and_then(Circuit::get_local_end_mut)
            {
                if let Some(record) = end.endpoint.poll_record() {
                    self.pass_signal(io, id, side_index, Signal::Data(&record));
                } else if end.is_closed && end.endpoint.is_flushed() {
                    if !std::mem::replace(&mut end.has_sent_finish, true) {
                        self.pass_signal(io, id, side_index, Signal::Finish);
                    }
                    break;
                } else if end.endpoint.poll_credit() {
                    self.pass_signal(io, id, side_index, Signal::Credit);
                } else {
                    break;
                }
            }
        }
    }
}
