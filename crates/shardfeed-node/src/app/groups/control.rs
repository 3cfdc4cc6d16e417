//! Control sessions: two devices prove who they are, then swap membership entries and epoch keys.
//!
//! A session takes one round trip. What a peer sends is applied as a whole when its verdict
//! arrives, so a device never holds an epoch's key without the removals that precede the epoch.

use std::collections::{BTreeMap, VecDeque};

use shardfeed_core::group::{Author, EpochKey, Membership, RemovalNotice, Role, Roster, Standing};
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{GroupId, Hash};
use shardfeed_sync::CircuitId;

use super::control_message::{
    BlindedHead, ControlMessage, Hello, Verdict, blind_id, compute_challenge,
};
use super::ledger::get_membership_subscription;
use crate::app::{Action, App, CircuitInput};
use crate::{Error, Result};

const BATCH_TARGET_BYTES: usize = 32 * 1024;
/// The most bytes of membership entries that one session buffers.
const MAX_SESSION_BUFFER_BYTES: usize = 8 << 20;
/// The most bytes that all sessions buffer together.
const MAX_TOTAL_BUFFER_BYTES: usize = 32 << 20;

pub(super) struct ControlSession {
    circuit: CircuitId,
    group_id: GroupId,
    handshake_hash: Hash,
    is_initiator: bool,
    peer: Option<Author>,
    /// The peer's hello, until this side has given its verdict.
    unanswered_hello: Option<Box<Hello>>,
    received_batches: Vec<Vec<u8>>,
    buffered_bytes: usize,
    outgoing: VecDeque<ControlMessage>,
    is_writable: bool,
    has_peer_verdict: bool,
    /// Whether either side refused the other.
    has_refusal: bool,
}

impl ControlSession {
    fn is_complete(&self) -> bool {
        self.has_peer_verdict && self.unanswered_hello.is_none() && self.outgoing.is_empty()
    }
}

fn create_protocol_error(reason: impl std::fmt::Display) -> Error {
    Error::InvalidArgument(format!("invalid group control message: {reason}"))
}

impl App {
    pub(in crate::app) fn handle_control_circuit(
        &mut self,
        circuit: CircuitId,
        group_id: GroupId,
        input: CircuitInput,
    ) -> Result<()> {
        let mut session = match (input, self.groups.control_sessions.remove(&circuit)) {
            (
                CircuitInput::Opened {
                    role,
                    handshake_hash,
                },
                _,
            ) => self.open_control_session(
                circuit,
                group_id,
                handshake_hash,
                role == shardfeed_sync::Role::Initiator,
            )?,
            (CircuitInput::Closed, _) | (_, None) => return Ok(()),
            (CircuitInput::Writable, Some(session)) => ControlSession {
                is_writable: true,
                ..session
            },
            (CircuitInput::Message(bytes), Some(mut session)) => {
                self.handle_control_message(
                    &mut session,
                    ControlMessage::decode(&bytes).map_err(create_protocol_error)?,
                )?;
                session
            }
        };
        let has_output = !session.outgoing.is_empty();
        if session.is_writable
            && let Some(message) = session.outgoing.pop_front()
        {
            session.is_writable = false;
            self.push_action(Action::SendCircuit {
                circuit,
                message: message.encode(),
            });
        }
        if !session.is_complete() {
            self.groups.control_sessions.insert(circuit, session);
        } else if !(session.has_refusal && has_output) {
            // Closing as failed discards queued messages, so after a last verdict the peer closes.
            self.push_action(Action::CloseCircuit {
                circuit,
                failed: session.has_refusal,
            });
        }
        Ok(())
    }

    fn open_control_session(
        &mut self,
        circuit: CircuitId,
        group_id: GroupId,
        handshake_hash: Hash,
        is_initiator: bool,
    ) -> Result<ControlSession> {
        let proof =
            self.prove_authority(&compute_challenge(group_id, &handshake_hash, is_initiator))?;
        let heads = self
            .store
            .list_heads(&get_membership_subscription(group_id))?;
        let record = self.get_record(group_id)?;
        let blind = |id| blind_id(&handshake_hash, id);
        let hello = Hello {
            proof,
            admission: record.membership.admission,
            invitation: record.invitation.clone(),
            heads: heads
                .iter()
                .map(|head| BlindedHead {
                    log_id: blind(&head.log_id.0),
                    sequence: head.sequence,
                    hash: blind(&head.hash.0),
                })
                .collect(),
            epochs: record
                .keys
                .iter()
                .map(|(epoch_id, key)| (blind(&epoch_id.0), key.can_read()))
                .collect(),
        };
        Ok(ControlSession {
            circuit,
            group_id,
            handshake_hash,
            is_initiator,
            peer: None,
            unanswered_hello: None,
            received_batches: Vec::new(),
            buffered_bytes: 0,
            outgoing: [ControlMessage::Hello(Box::new(hello))].into(),
            is_writable: true,
            has_peer_verdict: false,
            has_refusal: false,
        })
    }

    fn handle_control_message(
        &mut self,
        session: &mut ControlSession,
        message: ControlMessage,
    ) -> Result<()> {
        match (message, session.peer) {
            (ControlMessage::Hello(hello), None) => self.handle_hello(session, hello),
            (ControlMessage::Undecided, Some(peer)) => self.send_verdict(session, &peer),
            (ControlMessage::Batch(batch), Some(_)) if !session.has_peer_verdict => {
                self.buffer_batch(session, batch)
            }
            (ControlMessage::Verdict(verdict), Some(peer)) if !session.has_peer_verdict => {
                session.has_peer_verdict = true;
                let is_accepted = matches!(verdict, Verdict::Accepted(_));
                session.has_refusal |= !is_accepted;
                match verdict {
                    Verdict::Accepted(keys) => {
                        let batches = std::mem::take(&mut session.received_batches);
                        let origin = Origin::Circuit(session.circuit.0);
                        self.apply_transfer(session.group_id, &peer, origin, &batches, keys)?;
                    }
                    Verdict::Removed(notice) => {
                        self.apply_removal_notice(session.group_id, &notice)?
                    }
                    Verdict::Refused => {}
                }
                self.finish_removal_check(session.group_id, is_accepted)?;
                self.send_verdict(session, &peer)
            }
            _ => Err(create_protocol_error("it is out of order")),
        }
    }

    fn handle_hello(&mut self, session: &mut ControlSession, hello: Box<Hello>) -> Result<()> {
        let challenge = compute_challenge(
            session.group_id,
            &session.handshake_hash,
            !session.is_initiator,
        );
        let authority = hello
            .proof
            .verify(&challenge)
            .map_err(create_protocol_error)?;
        let peer = Author {
            membership: Membership {
                user_id: authority.user_id,
                admission: hello.admission,
            },
            device_id: authority.device_id,
        };
        // A stolen primary device can still sign certificates for devices that nobody has revoked.
        let certifier = Author {
            device_id: hello.proof.certificate.root_entry.delegation.primary,
            ..peer
        };
        if self.get_peer_standing(session.group_id, &certifier)? == Standing::Revoked {
            return Err(Error::Forbidden(format!(
                "the peer's certificate was signed by the revoked device {}",
                certifier.device_id
            )));
        }
        if let Some(invitation) = hello.invitation.clone() {
            self.admit_invitee(session.group_id, &peer, invitation)?;
        }
        session.peer = Some(peer);
        session.unanswered_hello = Some(hello);
        if self.get_peer_standing(session.group_id, &peer)? == Standing::Unknown {
            session.outgoing.push_back(ControlMessage::Undecided);
            return Ok(());
        }
        self.send_verdict(session, &peer)
    }

    fn buffer_batch(&self, session: &mut ControlSession, batch: Vec<u8>) -> Result<()> {
        session.buffered_bytes += batch.len() + size_of::<Vec<u8>>();
        let other_bytes: usize = self
            .groups
            .control_sessions
            .values()
            .map(|other| other.buffered_bytes)
            .sum();
        if session.buffered_bytes > MAX_SESSION_BUFFER_BYTES
            || session.buffered_bytes + other_bytes > MAX_TOTAL_BUFFER_BYTES
        {
            return Err(Error::LimitExceeded(format!(
                "membership entries exceed the buffer of {MAX_SESSION_BUFFER_BYTES} bytes per control session or {MAX_TOTAL_BUFFER_BYTES} in total"
            )));
        }
        session.received_batches.push(batch);
        Ok(())
    }

    /// Queues what `peer` may get, unless this side has already answered.
    fn send_verdict(&mut self, session: &mut ControlSession, peer: &Author) -> Result<()> {
        let Some(hello) = session.unanswered_hello.take() else {
            return Ok(());
        };
        let ledger = self.load_ledger(session.group_id)?;
        let standing = self.get_peer_standing(session.group_id, peer)?;
        tracing::debug!(user_id = ?self.get_user_id(), peer = ?peer.membership, ?standing, "answering a control session");
        let build_notice =
            |membership| RemovalNotice::build(&ledger.roster, &ledger.graph, membership);
        let verdict = match standing {
            Standing::Revoked => Verdict::Refused,
            Standing::Active(_, role) => {
                self.queue_membership_entries(session, &hello)?;
                Verdict::Accepted(self.list_missing_keys(session, &hello, &ledger.roster, role)?)
            }
            // An invitation ends with its inviter, unless the removal saw it.
            _ => build_notice(peer.membership)
                .or_else(|| build_notice(hello.invitation?.get_signer()))
                .map_or(Verdict::Refused, |notice| {
                    Verdict::Removed(Box::new(notice))
                }),
        };
        session.has_refusal |= !matches!(verdict, Verdict::Accepted(_));
        session.outgoing.push_back(ControlMessage::Verdict(verdict));
        Ok(())
    }

    fn queue_membership_entries(
        &mut self,
        session: &mut ControlSession,
        hello: &Hello,
    ) -> Result<()> {
        let subscription = get_membership_subscription(session.group_id);
        let blind = |id: [u8; 32]| blind_id(&session.handshake_hash, &id);
        let remote_heads: BTreeMap<_, _> =
            hello.heads.iter().map(|head| (head.log_id, head)).collect();
        let mut requests = Vec::new();
        for head in self.store.list_heads(&subscription)? {
            let remote_sequence = match remote_heads.get(&blind(head.log_id.0)) {
                Some(remote)
                    if remote.sequence > head.sequence
                        || remote.hash == blind(head.hash.0)
                            && remote.sequence == head.sequence =>
                {
                    continue;
                }
                Some(remote) => {
                    let hash = self.store.get_head_hash(
                        &subscription.topic,
                        &head.log_id,
                        remote.sequence,
                    )?;
                    hash.is_some_and(|hash| blind(hash.0) == remote.hash)
                        .then_some(remote.sequence)
                }
                None => None,
            };
            requests.push(LogRequest {
                log_id: head.log_id,
                remote_sequence,
            });
        }
        let mut export = self.store.start_export(&subscription, requests, true)?;
        while let Some(batch) = self.store.export_batch(&mut export, BATCH_TARGET_BYTES)? {
            session.outgoing.push_back(ControlMessage::Batch(batch));
        }
        Ok(())
    }

    fn list_missing_keys(
        &self,
        session: &ControlSession,
        hello: &Hello,
        roster: &Roster,
        peer_role: Role,
    ) -> Result<Vec<EpochKey>> {
        let remote_epochs: BTreeMap<_, _> = hello.epochs.iter().copied().collect();
        let keys = self
            .get_record(session.group_id)?
            .keys
            .iter()
            .filter_map(|(epoch_id, key)| {
                let key = if peer_role == Role::Mirror {
                    key.to_sync_only()
                } else {
                    key.clone()
                };
                let remote_can_read =
                    remote_epochs.get(&blind_id(&session.handshake_hash, &epoch_id.0));
                // A rebuilt store can hold a key without the operations before its epoch.
                (roster.is_known_epoch(epoch_id) && remote_can_read < Some(&key.can_read()))
                    .then_some(key)
            });
        Ok(keys.collect())
    }
}
