//! Circuits that end at this node, as the router's owner sees them.

use shardfeed_core::Instant;

use super::circuit::{Circuit, Side};
use super::endpoint::{Endpoint, EphemeralKey, Received};
use super::keys::ChannelKey;
use super::topology::Nonce;
use super::tunnel::describe_tunnel_peer;
use super::wire::Signal;
use super::{ChannelId, CloseReason, Router, RouterEvent};
use crate::{CircuitId, Role};

/// Who uses a circuit that ends at this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Channel(ChannelId),
    Tunnel,
    Probe,
    ProbeAnswer(Nonce),
}

pub(super) struct LocalEnd {
    pub(super) endpoint: Endpoint,
    /// Set if this end starts the handshake.
    pub(super) opening_key: Option<EphemeralKey>,
    purpose: Purpose,
    role: Role,
    /// Whether the owner has closed the circuit or been told that it is closed.
    is_closed: bool,
    has_sent_finish: bool,
}

impl LocalEnd {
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

impl Router {
    /// Queues a message of at most [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES), also if the
    /// circuit is not writable.
    pub fn send_circuit(&mut self, now: Instant, circuit: CircuitId, bytes: &[u8]) {
        self.now = now;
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

    /// Whether the circuit has room for bulk data.
    pub fn is_circuit_writable(&self, circuit: CircuitId) -> bool {
        self.circuits.get(&circuit).is_some_and(|circuit| {
            circuit.has_local_end(|end| !end.is_closed && end.endpoint.is_writable())
        })
    }

    /// Closes a circuit. Events that are already queued may still name it.
    pub fn close_circuit(&mut self, now: Instant, circuit: CircuitId, reason: CloseReason) {
        self.now = now;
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
            CloseReason::Failed => self.reset_circuit(circuit, Some(side_index)),
        }
    }

    /// Resets the circuits of a local subscription, except those that are being closed gracefully.
    pub(super) fn reset_channel_circuits(&mut self, channel: ChannelId) {
        let circuits = self.circuits.iter().filter(|(_, circuit)| {
            circuit.has_local_end(|end| end.purpose == Purpose::Channel(channel) && !end.is_closed)
        });
        for id in circuits.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.reset_circuit(id, None);
        }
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
        let handshake_payload = match purpose {
            Purpose::Channel(_) | Purpose::Probe => Vec::new(),
            Purpose::Tunnel => self.config.local_key.0.to_vec(),
            Purpose::ProbeAnswer(nonce) => self.topology.sign_probe(&nonce),
        };
        let endpoint = Endpoint::new(&key, starts_handshake, handshake_payload, &mut self.rng);
        Some(Side::Local(Box::new(LocalEnd {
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
        })))
    }

    /// Hands a signal to the local end. Returns false if the signal is invalid.
    pub(super) fn deliver_signal(&mut self, circuit: CircuitId, signal: Signal<'_>) -> bool {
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
                    Purpose::Channel(channel) => {
                        self.events.push_back(RouterEvent::CircuitOpened {
                            circuit,
                            channel,
                            role: end.role,
                            handshake_hash,
                        })
                    }
                    Purpose::Tunnel => self.events.push_back(RouterEvent::TunnelOpened {
                        circuit,
                        peer: describe_tunnel_peer(&payload, end.role, handshake_hash),
                    }),
                    Purpose::Probe => {
                        end.is_closed = true;
                        self.topology.handle_probe_answer(self.now, &payload);
                    }
                    Purpose::ProbeAnswer(_) => end.is_closed = true,
                },
                Ok(Received::Messages(_)) if end.is_closed => {}
                Ok(Received::Messages(messages)) => self.events.extend(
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
                    self.events
                        .push_back(RouterEvent::CircuitWritable { circuit });
                }
            }
            Signal::Finish if end.endpoint.is_established() => {
                end.endpoint.discard_unsent();
                if !std::mem::replace(&mut end.is_closed, true) {
                    self.events.push_back(RouterEvent::CircuitClosed {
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
    pub(super) fn flush_local_ends(&mut self) {
        while let Some(id) = self.unflushed_circuits.pop_first() {
            while let Some((side_index, end)) = self
                .circuits
                .get_mut(&id)
                .and_then(Circuit::get_local_end_mut)
            {
                if let Some(record) = end.endpoint.poll_record() {
                    self.pass_signal(id, side_index, Signal::Data(&record));
                } else if end.is_closed && end.endpoint.is_flushed() {
                    if !std::mem::replace(&mut end.has_sent_finish, true) {
                        self.pass_signal(id, side_index, Signal::Finish);
                    }
                    break;
                } else if end.endpoint.poll_credit() {
                    self.pass_signal(id, side_index, Signal::Credit);
                } else {
                    break;
                }
            }
        }
    }
}
