//! The service over which members ask a node to mirror groups.
//!
//! Anyone can derive its key from the mirror's user id, so the mirror proves its identity before it
//! is told of any group. Each request then gets one answer.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::group::{Author, GroupDescriptor};
use shardfeed_core::tree::AuthorityProof;
use shardfeed_core::{Hash, Secret, UserId};
use shardfeed_sync::CircuitId;

use super::audit::{Audit, FileTag, Inventory, MAX_AUDITED_FILES};
use super::contact::Attempt;

use super::key_gaps::PartitionMask;
use super::key_packages::{KeyPackage, MAX_NAMED_RECIPIENTS};
use super::start_history::{AnswerReceipt, SignedHistory};
use crate::app::alerts::PushSubscription;
use crate::app::{Action, CircuitInput, Service};
use crate::{App, Error, Result};

/// The most groups in one request.
pub(super) const MAX_REQUESTED_GROUPS: usize = 256;

/// One group that a member asks for.
#[derive(Serialize, Deserialize)]
pub(super) struct GroupRequest {
    /// The result of [`GroupDescriptor::to_request_form`].
    pub(super) descriptor: GroupDescriptor,
    /// The admission of the mirror's membership.
    pub(super) admission: u32,
    /// The size of the roster, by which the mirror paces its joins.
    pub(super) member_count: u32,
    /// The files that the member asks about.
    pub(super) file_tags: Vec<FileTag>,
    /// The partitions whose key packages the mirror should check.
    pub(super) key_partitions: PartitionMask,
    /// Closes the first gap in the last answer.
    pub(super) key_package: Option<KeyPackage>,
    /// Whether the mirror should post to the request's push subscription when another user writes.
    pub(super) wants_push: bool,
}

/// A mirror's answer for one group.
#[derive(Serialize, Deserialize)]
pub(super) enum Decision {
    /// The mirror has joined, and has the requesting device on its roster.
    Holding(Inventory),
    /// It waits for a control session.
    Accepted,
    AwaitingOperator,
    Full,
    Refused,
}

#[derive(Serialize, Deserialize)]
enum Message {
    Identity(Box<AuthorityProof>),
    Request(
        Box<AuthorityProof>,
        Vec<GroupRequest>,
        Option<PushSubscription>,
    ),
    /// The answer's receipt, the mirror's history, and one decision per requested group.
    Answer(AnswerReceipt, Option<SignedHistory>, Vec<Decision>),
}

struct Circuit {
    mirror_id: UserId,
    handshake_hash: Hash,
    /// The groups of the unanswered request. It is `None` until the mirror has proved its identity.
    audits: Option<Vec<Audit>>,
}

#[derive(Default)]
pub(super) struct Circuits(BTreeMap<CircuitId, Circuit>);

fn derive_service_key(mirror_id: UserId) -> Secret {
    Secret::from_bytes(compute_hash("shardfeed v1 mirror service", &[&mirror_id.0]).0)
}

fn compute_challenge(handshake_hash: &Hash, is_mirror: bool) -> Hash {
    compute_hash(
        "shardfeed v1 mirror identity",
        &[&handshake_hash.0, &[is_mirror.into()]],
    )
}

fn create_protocol_error(reason: impl std::fmt::Display) -> Error {
    Error::InvalidArgument(format!("invalid mirror message: {reason}"))
}

impl App {
    /// Lets members reach this node as a mirror.
    pub(super) fn open_mirror_service(&mut self) {
        let mirror_id = self.get_user_id();
        self.push_action(Action::SetService {
            service: Service::Mirror(mirror_id),
            key: derive_service_key(mirror_id),
            digest: Hash::default(),
        });
    }

    pub(super) fn connect_mirror(&mut self, mirror_id: UserId, attempt: Attempt) {
        if attempt == Attempt::Replacement {
            self.push_action(Action::RemoveService(Service::Mirror(mirror_id)));
        }
        self.push_action(Action::ConnectMirror {
            mirror_id,
            key: derive_service_key(mirror_id),
            is_retry: attempt != Attempt::First,
        });
    }

    pub(in crate::app) fn handle_mirror_circuit(
        &mut self,
        circuit: CircuitId,
        mirror_id: UserId,
        input: CircuitInput,
    ) -> Result<()> {
        let is_mirror = mirror_id == self.get_user_id();
        let circuits = &mut self.groups.mirrors.circuits.0;
        let bytes = match input {
            CircuitInput::Opened { handshake_hash, .. } => {
                circuits.insert(
                    circuit,
                    Circuit {
                        mirror_id,
                        handshake_hash,
                        audits: None,
                    },
                );
                if is_mirror {
                    let proof = self.prove_authority(&compute_challenge(&handshake_hash, true))?;
                    self.send_mirror_message(circuit, &Message::Identity(proof.into()));
                }
                return Ok(());
            }
            CircuitInput::Closed => {
                if circuits
                    .remove(&circuit)
                    .is_some_and(|closed| closed.audits.is_some())
                {
                    self.handle_request_failure(mirror_id);
                }
                return Ok(());
            }
            CircuitInput::Writable => return Ok(()),
            CircuitInput::Message(bytes) => bytes,
        };
        let Some(state) = circuits.get_mut(&circuit) else {
            return Ok(());
        };
        let (handshake_hash, audits) = (state.handshake_hash, state.audits.take());
        match (decode_value(&bytes).map_err(create_protocol_error)?, audits) {
            (Message::Request(proof, groups, subscription), _)
                if is_mirror
                    && groups.len() <= MAX_REQUESTED_GROUPS
                    && groups
                        .iter()
                        .all(|group| group.file_tags.len() <= MAX_AUDITED_FILES) =>
            {
                let requester =
                    self.verify_peer(&proof, &compute_challenge(&handshake_hash, false))?;
                let (mut decisions, mut recipient_budget) = (Vec::new(), MAX_NAMED_RECIPIENTS);
                for group in groups {
                    let mut decision = self.decide_mirror_request(&requester, &group)?;
                    let group_id = group.descriptor.compute_group_id();
                    let is_holding = matches!(decision, Decision::Holding(_));
                    let is_pushing = self.push_service.set_registration(
                        &mut self.store,
                        &self.config.push_origins,
                        (
                            (requester.membership.user_id, requester.device_id),
                            group_id,
                        ),
                        (subscription.as_ref()).filter(|_| group.wants_push && is_holding),
                    )?;
                    if let Decision::Holding(inventory) = &mut decision {
                        inventory.is_pushing = is_pushing;
                        self.add_requester_state(
                            group_id,
                            requester.membership.user_id,
                            inventory,
                        )?;
                        inventory.key_gaps = self.find_key_gaps(
                            group_id,
                            group.key_partitions,
                            &mut recipient_budget,
                        )?;
                    }
                    decisions.push(decision);
                }
                let receipt = AnswerReceipt {
                    id: self.start_ids.own.record_answer(&mut self.store)?,
                    device_id: self.get_device_id(),
                };
                let history = self.start_ids.own.get_history().cloned();
                let answer = Message::Answer(receipt, history, decisions);
                self.send_mirror_message(circuit, &answer);
                return Ok(());
            }
            (Message::Identity(proof), None) if !is_mirror => {
                let user_id = self
                    .verify_peer(&proof, &compute_challenge(&handshake_hash, true))?
                    .membership
                    .user_id;
                if user_id != mirror_id {
                    return Err(create_protocol_error(format!(
                        "the peer is user {user_id}, not {mirror_id}"
                    )));
                }
                let mut others = self.groups.mirrors.circuits.0.values();
                if others.any(|other| other.mirror_id == mirror_id && other.audits.is_some()) {
                    self.push_action(Action::CloseCircuit {
                        circuit,
                        failed: false,
                    });
                    return Ok(());
                }
            }
            (Message::Answer(receipt, history, decisions), Some(audits))
                if decisions.len() == audits.len() =>
            {
                let decisions = audits.into_iter().zip(decisions);
                self.handle_mirror_answer(mirror_id, receipt, history.as_ref(), decisions)?;
            }
            _ => return Err(create_protocol_error("it is out of order or too long")),
        }
        self.send_next_request(circuit, mirror_id, handshake_hash)
    }

    /// Closes the circuit and the service if nothing remains to be asked.
    fn send_next_request(
        &mut self,
        circuit: CircuitId,
        mirror_id: UserId,
        handshake_hash: Hash,
    ) -> Result<()> {
        let (audits, groups) = self.build_mirror_request(mirror_id)?;
        if groups.is_empty() {
            self.push_action(Action::CloseCircuit {
                circuit,
                failed: false,
            });
            self.push_action(Action::RemoveService(Service::Mirror(mirror_id)));
            return Ok(());
        }
        self.groups.mirrors.circuits.0.insert(
            circuit,
            Circuit {
                mirror_id,
                handshake_hash,
                audits: Some(audits),
            },
        );
        let proof = self.prove_authority(&compute_challenge(&handshake_hash, false))?;
        let subscription = (self.push_registration.get_subscription())
            .filter(|_| groups.iter().any(|group| group.wants_push));
        let request = Message::Request(proof.into(), groups, subscription.cloned());
        self.send_mirror_message(circuit, &request);
        Ok(())
    }

    /// Returns the device that signed `challenge`, unless it is known to be removed.
    fn verify_peer(&mut self, proof: &AuthorityProof, challenge: &Hash) -> Result<Author> {
        let authority = proof.verify(challenge).map_err(create_protocol_error)?;
        if self.is_device_removed(&authority.user_id, &authority.device_id)? {
            return Err(Error::Forbidden(format!(
                "device {} was removed",
                authority.device_id
            )));
        }
        Ok(Author {
            membership: authority.user_id.into(),
            device_id: authority.device_id,
        })
    }

    fn send_mirror_message(&mut self, circuit: CircuitId, message: &Message) {
        let message = encode_value(message);
        self.push_action(Action::SendCircuit { circuit, message });
    }
}
