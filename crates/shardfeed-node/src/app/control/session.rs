//! Control sessions: two devices prove who they are, then swap membership entries and epoch keys.
//!
//! The side that lacks the other's current key proves its identity first. What a peer sends is applied
//! as a whole when its authorization result arrives, so a device never holds an epoch's key without the
//! removals that precede the epoch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::group::{Author, Certifier, EpochId, Membership, Role, Standing, Statement};
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{GroupId, Hash, Topic};
use shardfeed_sync::CircuitId;

use super::admission::Transfer;
use super::lost_removals::Signer;
use super::message::{
    AuthorizationResult, BlindedHead, BlindedId, ControlMessage, Hello, blind_id,
    compute_challenge, compute_epoch_proof, create_protocol_error,
};
use crate::app::handover::Handover;
use crate::app::identity::DeviceState;
use crate::app::membership::{GroupState, get_membership_subscription};
use crate::app::mirrors::{KeyPackage, Requester};
use crate::app::{Action, App, CircuitInput, Timer};
use crate::{Error, Result};

/// The most bytes of membership entries that one session buffers.
pub(in crate::app) const MAX_SESSION_BUFFER_BYTES: usize = 8 << 20;
/// The most bytes that all sessions buffer together.
pub(in crate::app) const MAX_TOTAL_BUFFER_BYTES: usize = 32 << 20;

pub(in crate::app) struct ControlSession {
    circuit: CircuitId,
    pub(in crate::app) group_id: GroupId,
    pub(in crate::app) handshake_hash: Hash,
    is_initiator: bool,
    /// Whether the peer holds the key of any epoch that this side holds. `None` before its proofs.
    pub(in crate::app) shares_epoch: Option<bool>,
    /// The membership that this side's hello named, which the peer's authorization result concerns.
    claimed_membership: Option<Membership>,
    pub(in crate::app) peer: Option<Author>,
    pub(in crate::app) is_peer_primary: bool,
    peer_delegation_number: u32,
    /// The primary that signed the certificate in the peer's hello.
    pub(in crate::app) peer_certifier: Option<Certifier>,
    /// Whether the peer is a member in its own view. Only a member stays anonymous.
    pub(in crate::app) is_peer_member: bool,
    /// Whether the peer's hello had `has_left` set.
    pub(in crate::app) has_peer_left: bool,
    /// The state of the peer's device. A retired or revoked one only hands over.
    pub(in crate::app) peer_state: DeviceState,
    /// The role of a peer that joined after the roster of this former member stopped growing.
    pub(in crate::app) peer_invited_role: Option<Role>,
    /// Whether only a key, and no invitation, supports `peer_invited_role`. Its receipt does not count.
    pub(in crate::app) is_peer_unattested: bool,
    /// The held epochs whose keys the peer has proved.
    pub(in crate::app) proven_epochs: BTreeSet<EpochId>,
    /// Whether this side's hello had `has_left` set.
    pub(in crate::app) has_reported_departure: bool,
    /// Whether the answer to the peer's handover depends on its operations.
    pub(in crate::app) awaits_sender_operations: bool,
    /// Whether the peer hands over, and this side has not sent `GroupEmpty`.
    pub(in crate::app) owes_empty_report: bool,
    /// Whether either side sent `SecretsNeeded`.
    are_secrets_needed: bool,
    /// The devices for which this mirror awaits `RequestedSecrets`.
    requesters: Vec<Requester>,
    /// Whether `outgoing` waits for that answer. The peer would discard it on closing after the
    /// authorization result.
    awaits_secrets: bool,
    has_answered_requesters: bool,
    /// The peer's hello, until this side has given its authorization result.
    pub(in crate::app) unanswered_hello: Option<Box<Hello>>,
    received_batches: Vec<Vec<u8>>,
    received_packages: Vec<KeyPackage>,
    /// The devices that the peer, a mirror, named as further recipients of key packages, or that
    /// a primary showed as removed.
    pub(in crate::app) named_recipients: Vec<DeviceCertificate>,
    /// The epochs that this device proved when the session opened.
    pub(super) opening_epochs: Vec<EpochId>,
    /// Whether this mirror holds back its hello until the peer's, to name recipients first.
    withholds_hello: bool,
    /// The peer's proofs, while this mirror waits for another member's upload of the same key.
    postponed_proofs: Option<BTreeSet<BlindedId>>,
    /// Whether the peer sent `Deferred` during that wait.
    has_postponed_deferral: bool,
    buffered_bytes: usize,
    pub(in crate::app) outgoing: VecDeque<ControlMessage>,
    is_writable: bool,
    has_peer_authorization_result: bool,
    /// The peer's authorization result unless it was `Accepted`. Applying it may close the channel, so
    /// that waits until the session ends.
    pub(in crate::app) peer_refusal: Option<AuthorizationResult>,
    has_sent_acknowledgement: bool,
    is_acknowledged: bool,
    /// Whether the peer's certificate was rejected, so that its further messages are ignored.
    is_peer_rejected: bool,
    pub(in crate::app) handover: Handover,
    /// Whether either side refused the other.
    pub(super) has_refusal: bool,
}

impl ControlSession {
    pub(super) fn has_sent_hello(&self) -> bool {
        self.claimed_membership.is_some()
    }

    fn compute_own_challenge(&self) -> Hash {
        compute_challenge(self.group_id, &self.handshake_hash, self.is_initiator)
    }

    fn compute_peer_challenge(&self) -> Hash {
        compute_challenge(self.group_id, &self.handshake_hash, !self.is_initiator)
    }

    /// Closing as failed discards queued messages. After a refusal, a side that owed an authorization result
    /// therefore waits for the peer's acknowledgement.
    fn needs_acknowledgement(&self) -> bool {
        self.has_refusal && self.peer.is_some()
    }

    pub(in crate::app) fn get_origin(&self) -> Origin {
        Origin::Circuit(self.circuit.0)
    }

    pub(in crate::app) fn has_both_results(&self) -> bool {
        self.has_peer_authorization_result && self.unanswered_hello.is_none()
    }

    fn is_decided(&self) -> bool {
        self.has_both_results() && !self.handover.is_in_progress()
    }

    fn is_complete(&self) -> bool {
        if self.needs_acknowledgement() {
            return self.is_acknowledged;
        }
        (self.is_decided() || self.is_peer_rejected) && self.outgoing.is_empty()
    }
}

impl App {
    pub(in crate::app) fn handle_control_circuit(
        &mut self,
        circuit: CircuitId,
        group_id: GroupId,
        input: CircuitInput,
    ) -> Result<()> {
        if matches!(input, CircuitInput::Closed) && self.key_uploads.end_upload(group_id, circuit) {
            self.set_timer(Timer::KeyUploads, Duration::ZERO);
        }
        let session = match (input, self.groups.control_sessions.remove(&circuit)) {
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
            (_, None) => return Ok(()),
            (CircuitInput::Closed, Some(session)) => return self.finish_session(session),
            (CircuitInput::Writable, Some(session)) => ControlSession {
                is_writable: true,
                ..session
            },
            (CircuitInput::Message(bytes), Some(mut session)) => {
                self.handle_control_message(&mut session, &bytes)?;
                session
            }
        };
        self.advance_session(session)
    }

    /// Sends the next message of `session`, and keeps the session unless it is complete.
    fn advance_session(&mut self, mut session: ControlSession) -> Result<()> {
        let circuit = session.circuit;
        if session.has_both_results() && session.is_writable && session.outgoing.is_empty() {
            self.poll_handover(&mut session)?;
        }
        if session.is_decided()
            && session.needs_acknowledgement()
            && !std::mem::replace(&mut session.has_sent_acknowledgement, true)
        {
            session.outgoing.push_back(ControlMessage::Acknowledged);
        }
        if session.is_writable
            && !session.awaits_secrets
            && let Some(message) = session.outgoing.pop_front()
        {
            session.is_writable = false;
            session.awaits_secrets = matches!(message, ControlMessage::Requesters(_));
            self.push_action(Action::SendCircuit {
                circuit,
                message: message.encode(),
            });
        }
        if !session.is_complete() {
            self.groups.control_sessions.insert(circuit, session);
            return Ok(());
        }
        self.push_action(Action::CloseCircuit {
            circuit,
            failed: session.has_refusal,
        });
        self.finish_session(session)
    }

    /// Continues the sessions whose group no longer has an exclusive upload.
    pub(in crate::app) fn resume_postponed_sessions(&mut self) -> Result<()> {
        let (now, uploads) = (self.now, &self.key_uploads);
        let sessions = Vec::from_iter(self.groups.control_sessions.extract_if(.., |_, session| {
            session.postponed_proofs.is_some() && !uploads.is_running(now, session.group_id)
        }));
        for (circuit, mut session) in sessions {
            let result =
                (self.resume_session(&mut session)).and_then(|()| self.advance_session(session));
            if let Err(error) = result {
                tracing::warn!(circuit = circuit.0, %error, "cannot resume a control session");
                let failed = true;
                self.push_action(Action::CloseCircuit { circuit, failed });
            }
        }
        self.schedule_upload_deadline();
        Ok(())
    }

    fn schedule_upload_deadline(&mut self) {
        if let Some(deadline) = self.key_uploads.find_next_deadline(self.now) {
            self.set_earlier_timer(Timer::KeyUploads, deadline - self.now);
        }
    }

    /// Handles the messages of `session` that were postponed, if any.
    fn resume_session(&mut self, session: &mut ControlSession) -> Result<()> {
        if let Some(proofs) = session.postponed_proofs.take() {
            self.handle_epoch_proofs(session, &proofs)?;
            if session.has_postponed_deferral {
                self.handle_control_message(session, &ControlMessage::Deferred.encode())?;
            }
        }
        Ok(())
    }

    /// Whether this is a mirror to which the peer would seal a key that another member is uploading.
    fn must_postpone_session(
        &mut self,
        session: &ControlSession,
        proofs: &BTreeSet<BlindedId>,
    ) -> Result<bool> {
        let (record, challenge) = (
            self.get_stored_group(session.group_id)?,
            session.compute_peer_challenge(),
        );
        if record.role != Role::Mirror || session.has_sent_hello() {
            return Ok(false);
        }
        let proven_keys = (record.keys.iter())
            .filter(|(_, key)| proofs.contains(&compute_epoch_proof(key, &challenge)));
        if !(1..proofs.len()).contains(&proven_keys.count()) {
            return Ok(false);
        }
        let group = (session.group_id, record.member_count);
        let is_postponed = self
            .key_uploads
            .request_upload(self.now, group, session.circuit);
        if is_postponed {
            self.schedule_upload_deadline();
        }
        Ok(is_postponed)
    }

    /// Applies the part of the peer's authorization result that can close the control channel.
    fn finish_session(&mut self, session: ControlSession) -> Result<()> {
        let group_id = session.group_id;
        if !session.has_peer_authorization_result || self.get_stored_group(group_id).is_err() {
            return Ok(());
        }
        if session.peer_state != DeviceState::Live {
            return self.apply_retired_device_proof(&session);
        }
        self.finish_handover(&session)?;
        self.confirm_departure(&session)?;
        self.record_refusing_leaver(&session)?;
        if !session.has_refusal {
            // The peer may have just returned, with a data digest that causes no circuit.
            self.renew_receipt(Topic::Group(group_id));
            if let Some(peer) = session.peer {
                self.expedite_audit(group_id, peer.membership.user_id);
                if session.is_peer_member && self.is_file_mirror(group_id) {
                    (self.groups.mirrors.roster_confirmations).insert_device(group_id, &peer);
                }
            }
        }
        let peer = session.peer.map(|author| Signer {
            author,
            delegation_number: session.peer_delegation_number,
        });
        if let Some(refusal) = &session.peer_refusal
            && session.claimed_membership == Some(self.get_stored_group(group_id)?.membership)
            && !self.may_be_from_revoked_remover(&session, refusal)?
        {
            self.apply_refusal(group_id, refusal, peer)?;
        }
        // A user that has missed its own removal cannot pass a departure on to the members.
        if let Some(peer) = session.peer.filter(|_| session.is_peer_member)
            && self.get_stored_group(group_id)?.state == GroupState::Left
            && self
                .load_membership_history(group_id)?
                .roster
                .is_removed(&peer.membership)
        {
            return Ok(());
        }
        // The refusal of a former member may rest on a removal that has become void since.
        if session.peer_refusal.is_some()
            && !session.is_peer_member
            && self.get_stored_group(group_id)?.is_checking_removal
            && self.count_inconclusive_authorization_result(group_id)?
        {
            return Ok(());
        }
        if self.count_offer_session(&session)? {
            return Ok(());
        }
        // The member that needs this device's secrets may be the next peer.
        if session.are_secrets_needed
            && self.get_stored_group(group_id)?.is_checking_removal
            && self.count_secret_session(group_id)?
        {
            return Ok(());
        }
        let accepting_peer = peer.filter(|_| session.peer_refusal.is_none());
        self.finish_removal_check(group_id, accepting_peer)?;
        // The peer records a new invitation only after the end of the previous admission.
        if accepting_peer.is_some()
            && self.is_joining(group_id)
            && self.record_own_exclusion(group_id)?
        {
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }

    /// Applies an exclusion that the peer of `session`, a retired device, has signed or holds. It hands
    /// nothing over to the excluded user, and no other member may remain to pass the operation on.
    fn apply_retired_device_proof(&mut self, session: &ControlSession) -> Result<()> {
        let (group_id, membership) = (
            session.group_id,
            self.get_stored_group(session.group_id)?.membership,
        );
        if let Some(refusal @ AuthorizationResult::Removed(removal_proof)) = &session.peer_refusal
            && session.peer_state == DeviceState::Retired
            && session.claimed_membership == Some(membership)
            && removal_proof.names_membership(membership)
            && !removal_proof.is_departure(&group_id, membership)
            // A revoked primary may have linked and retired it.
            && let Some(peer) = session.peer
            && !(self.load_membership_history(group_id)?.roster).has_revocation_cut_offs(&peer)
        {
            self.apply_refusal(group_id, refusal, None)?;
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
        let mut session = ControlSession {
            circuit,
            group_id,
            handshake_hash,
            is_initiator,
            shares_epoch: None,
            claimed_membership: None,
            peer: None,
            is_peer_primary: false,
            peer_delegation_number: 0,
            peer_certifier: None,
            is_peer_member: true,
            has_peer_left: false,
            peer_state: DeviceState::Live,
            peer_invited_role: None,
            is_peer_unattested: false,
            proven_epochs: BTreeSet::new(),
            has_reported_departure: false,
            awaits_sender_operations: false,
            owes_empty_report: false,
            are_secrets_needed: false,
            requesters: Vec::new(),
            awaits_secrets: false,
            has_answered_requesters: false,
            unanswered_hello: None,
            received_batches: Vec::new(),
            received_packages: Vec::new(),
            named_recipients: Vec::new(),
            opening_epochs: Vec::new(),
            withholds_hello: false,
            postponed_proofs: None,
            has_postponed_deferral: false,
            buffered_bytes: 0,
            outgoing: VecDeque::new(),
            is_writable: true,
            has_peer_authorization_result: false,
            peer_refusal: None,
            has_sent_acknowledgement: false,
            is_acknowledged: false,
            is_peer_rejected: false,
            handover: Handover::None,
            has_refusal: false,
        };
        let (record, challenge) = (
            self.get_stored_group(group_id)?,
            session.compute_own_challenge(),
        );
        session.opening_epochs = record.keys.iter().map(|(epoch_id, _)| *epoch_id).collect();
        let proofs = record
            .keys
            .iter()
            .map(|(_, key)| compute_epoch_proof(key, &challenge));
        session
            .outgoing
            .push_back(ControlMessage::EpochProofs(proofs.collect()));
        if record.state != GroupState::Member
            || self.is_local_device_removed()
            || self.is_group_restarted(group_id)?
        {
            self.send_hello(&mut session)?;
        }
        Ok(session)
    }

    /// Queues this device's identity, unless it was sent.
    fn send_hello(&mut self, session: &mut ControlSession) -> Result<()> {
        if session.has_sent_hello() {
            return Ok(());
        }
        let heads = self.list_blinded_heads(session)?;
        self.send_hello_with_heads(session, heads)
    }

    fn send_hello_with_heads(
        &mut self,
        session: &mut ControlSession,
        heads: Vec<BlindedHead>,
    ) -> Result<()> {
        if session.has_sent_hello() {
            return Ok(());
        }
        let proof = self.prove_identity(&session.compute_own_challenge())?;
        let available_epochs = self.list_available_epochs(session.group_id)?;
        let revocations = self.certify_uncopied_revocations(session.group_id)?;
        let record = self.get_stored_group(session.group_id)?;
        session.claimed_membership = Some(record.membership);
        session.has_reported_departure = self.is_departure_final(session.group_id)?;
        let hello = Hello {
            is_handing_over: self.is_handing_over(session.group_id)?,
            is_member: record.state == GroupState::Member && !self.is_local_device_removed(),
            has_left: session.has_reported_departure,
            revocations,
            proof,
            admission: record.membership.admission,
            invitation: record.invitation.clone(),
            heads,
            epochs: record
                .keys
                .iter()
                .map(|(epoch_id, _)| {
                    (
                        blind_id(&session.handshake_hash, &epoch_id.0),
                        available_epochs.contains(epoch_id),
                    )
                })
                .collect(),
        };
        session
            .outgoing
            .push_back(ControlMessage::Hello(Box::new(hello)));
        Ok(())
    }

    fn list_blinded_heads(&mut self, session: &ControlSession) -> Result<Vec<BlindedHead>> {
        let heads = self
            .store
            .list_heads(&get_membership_subscription(session.group_id))?;
        let blinded_heads = heads
            .iter()
            .map(|head| BlindedHead::new(&session.handshake_hash, head));
        Ok(blinded_heads.collect())
    }

    /// Whether `hello` names a membership entry that this device lacks.
    fn has_unknown_head(&mut self, session: &ControlSession, hello: &Hello) -> Result<bool> {
        let heads = self.list_blinded_heads(session)?;
        let heads: BTreeMap<_, _> = heads.iter().map(|head| (head.log_id, head)).collect();
        Ok(hello.heads.iter().any(|remote| {
            heads.get(&remote.log_id).is_none_or(|local| {
                local.sequence < remote.sequence
                    || local.sequence == remote.sequence && local.hash != remote.hash
            })
        }))
    }

    fn handle_control_message(&mut self, session: &mut ControlSession, bytes: &[u8]) -> Result<()> {
        let message = ControlMessage::decode(bytes).map_err(create_protocol_error)?;
        if session.postponed_proofs.is_some() && matches!(message, ControlMessage::Deferred) {
            session.has_postponed_deferral = true;
            return Ok(());
        }
        // A peer that identifies itself unasked joins or hands over, and does not wait.
        self.resume_session(session)?;
        match (message, session.peer) {
            _ if session.is_peer_rejected => Ok(()),
            (ControlMessage::CertifierRemoved(certificate), _) if session.has_sent_hello() => {
                self.import_certifier_removal(session, *certificate)
            }
            (ControlMessage::EpochProofs(proofs), None) if session.shares_epoch.is_none() => {
                if self.must_postpone_session(session, &proofs)? {
                    session.postponed_proofs = Some(proofs);
                    return self.charge_buffer(session, bytes);
                }
                self.handle_epoch_proofs(session, &proofs)
            }
            (ControlMessage::Deferred, None) if session.withholds_hello => Ok(()),
            // After a rekey on both sides of a partition, neither side is behind.
            (ControlMessage::Deferred, None)
                if session.has_sent_hello() || session.shares_epoch == Some(true) =>
            {
                self.send_hello(session)
            }
            (ControlMessage::Deferred, None) => Err(Error::Forbidden(
                "the peer proved neither its identity nor an epoch key".into(),
            )),
            (ControlMessage::SecretsNeeded, _) => {
                session.are_secrets_needed = true;
                Ok(())
            }
            (ControlMessage::Requesters(requesters), _)
                if session.are_secrets_needed && !session.has_answered_requesters =>
            {
                let record = self.get_stored_group(session.group_id)?;
                let package = match record.state == GroupState::Member
                    || record.role == Role::Mirror
                    || session.shares_epoch != Some(true)
                {
                    true => None,
                    false => self.seal_requested_secrets(session.group_id, requesters)?,
                };
                session.has_answered_requesters = true;
                (session.outgoing).push_back(ControlMessage::RequestedSecrets(package));
                Ok(())
            }
            (ControlMessage::RequestedSecrets(package), Some(peer)) if session.awaits_secrets => {
                session.awaits_secrets = false;
                let (group_id, sealer_id) = (session.group_id, peer.membership.user_id);
                package.map_or(Ok(()), |package| {
                    self.store_requested_secrets(group_id, sealer_id, &session.requesters, &package)
                })
            }
            (ControlMessage::Hello(hello), None) => self.handle_hello(session, hello),
            (ControlMessage::Undecided, Some(peer)) => {
                self.send_authorization_result(session, &peer, None)
            }
            (ControlMessage::Batch(batch), Some(_))
                if session.has_sent_hello() && !session.has_peer_authorization_result =>
            {
                session.received_batches.push(batch);
                self.charge_buffer(session, bytes)
            }
            (ControlMessage::Recipients(certificates), None) => {
                // Two mirrors must not wait for each other.
                session.withholds_hello = false;
                session.named_recipients = certificates;
                self.charge_buffer(session, bytes)
            }
            (ControlMessage::KeyPackage(package), Some(_))
                if session.has_sent_hello() && !session.has_peer_authorization_result =>
            {
                session.received_packages.push(package);
                self.charge_buffer(session, bytes)
            }
            (ControlMessage::Handover(message), Some(peer)) => {
                self.handle_handover_message(session, &peer, message)
            }
            (ControlMessage::Acknowledged, Some(_)) if session.is_decided() => {
                session.is_acknowledged = true;
                Ok(())
            }
            (ControlMessage::AuthorizationResult(authorization_result), _)
                if session.has_sent_hello() && !session.has_peer_authorization_result =>
            {
                self.handle_authorization_result(session, authorization_result)
            }
            _ => Err(create_protocol_error(format_args!(
                "message type {} is out of order",
                bytes[1]
            ))),
        }
    }

    fn handle_epoch_proofs(
        &mut self,
        session: &mut ControlSession,
        proofs: &BTreeSet<BlindedId>,
    ) -> Result<()> {
        let record = self.get_stored_group(session.group_id)?;
        let challenge = session.compute_peer_challenge();
        let is_proven = |key| proofs.contains(&compute_epoch_proof(key, &challenge));
        let proven_keys = record.keys.iter().filter(|(_, key)| is_proven(key));
        session.proven_epochs = proven_keys.map(|(epoch_id, _)| *epoch_id).collect();
        session.shares_epoch = Some(!session.proven_epochs.is_empty());
        let is_current = record.get_current_key().is_some_and(is_proven);
        let proven_count = session.proven_epochs.len();
        // The peer holds a key that this mirror lacks, and is about to seal its secret. The hello has
        // been sent if the mirror was still joining when this session opened.
        if record.role == Role::Mirror
            && !session.has_sent_hello()
            && (1..proofs.len()).contains(&proven_count)
        {
            // An earlier key does not show that the peer is still a member.
            session.withholds_hello = !is_current;
            let certificates = if is_current {
                self.certify_unseen_devices(session.group_id)?
            } else {
                Vec::new()
            };
            session
                .outgoing
                .push_back(ControlMessage::Recipients(certificates));
        }
        if session.has_sent_hello() || is_current {
            return self.send_hello(session);
        }
        session.outgoing.push_back(ControlMessage::Deferred);
        Ok(())
    }

    fn handle_authorization_result(
        &mut self,
        session: &mut ControlSession,
        authorization_result: AuthorizationResult,
    ) -> Result<()> {
        session.has_peer_authorization_result = true;
        session.has_refusal |= !matches!(authorization_result, AuthorizationResult::Accepted(_));
        let mut merged_history = None;
        match authorization_result {
            AuthorizationResult::Accepted(mut keys) => {
                let packages = std::mem::take(&mut session.received_packages);
                keys.extend(self.open_key_packages(session.group_id, &packages)?);
                let peer = session
                    .peer
                    .ok_or_else(|| create_protocol_error("keys precede the hello"))?;
                let batches = std::mem::take(&mut session.received_batches);
                if session.are_secrets_needed {
                    self.insert_missing_secrets(session.group_id, &keys)?;
                }
                let is_handover = matches!(session.handover, Handover::Receiving(_));
                let transfer = Transfer {
                    origin: session.get_origin(),
                    batches,
                    keys: keys.clone(),
                    is_handover,
                };
                if session.peer_state == DeviceState::Live {
                    let history = self.apply_transfer(session.group_id, &peer, transfer)?;
                    self.record_refused_peer(session.group_id, &peer, &history)?;
                    if is_handover {
                        self.adopt_epochs(session.group_id, &history, keys)?;
                    }
                    self.answer_postponed_handover(session, &peer, &history)?;
                    merged_history = Some(history);
                } else {
                    self.apply_removed_device_transfer(session, &peer, transfer)?;
                }
                let standing = self.get_session_standing(session, &peer)?;
                if matches!(standing, Standing::Active(..))
                    || is_handover && self.accepts_handover_packages(session, &peer)?
                {
                    self.store_key_packages(session.group_id, packages)?;
                }
            }
            refusal => session.peer_refusal = Some(refusal),
        }
        session.peer.map_or(Ok(()), |peer| {
            self.send_authorization_result(session, &peer, merged_history.as_deref())
        })
    }

    fn handle_hello(&mut self, session: &mut ControlSession, hello: Box<Hello>) -> Result<()> {
        let authority = hello
            .proof
            .verify_identity(&session.compute_peer_challenge())
            .map_err(create_protocol_error)?
            .authority();
        let peer = Author {
            membership: Membership {
                user_id: authority.user_id,
                admission: hello.admission,
            },
            device_id: authority.device_id,
        };
        session.peer_state = self.find_peer_state(session.group_id, &peer, &hello)?;
        (session.is_peer_member, session.has_peer_left) = (hello.is_member, hello.has_left);
        // A stolen primary device can still sign certificates for devices that nobody has revoked.
        let certifier = Author {
            device_id: hello.proof.certificate.root_entry.delegation.primary,
            ..peer
        };
        if self.get_peer_standing(session.group_id, &certifier)? == Standing::Revoked
            && !self.outranks_revokers(session.group_id, certifier.device_id, &authority)?
        {
            let history = self.load_membership_history(session.group_id)?;
            let proof =
                self.find_revocation_proof(session.group_id, &history, &[certifier.device_id])?;
            let Some(proof) = proof.filter(|_| certifier != peer) else {
                return Err(Error::Forbidden(format!(
                    "the peer's certificate was signed by the revoked device {}",
                    certifier.device_id
                )));
            };
            session
                .outgoing
                .push_back(ControlMessage::CertifierRemoved(proof));
            session.is_peer_rejected = true;
            return Ok(());
        }
        if session.peer_state == DeviceState::Live && !self.is_local_device_removed() {
            self.resume_device(session.group_id, &hello.proof.certificate)?;
            if let Some(invitation) = hello.invitation.clone() {
                self.admit_invitee(session.group_id, &peer, invitation)?;
            }
        }
        if hello.epochs.is_empty() {
            self.discard_member_confirmations(session.group_id, peer)?;
        }
        self.identify_newer_party(session, &peer, &hello)?;
        let standing = self.get_session_standing(session, &peer)?;
        let shares_epoch = session.shares_epoch == Some(true);
        let is_behind = (shares_epoch || self.may_precede_restart(session, &peer, &hello)?)
            && self.has_unknown_head(session, &hello)?;
        if session.withholds_hello && matches!(standing, Standing::Active(..)) {
            let certificates = self.certify_unseen_devices(session.group_id)?;
            session
                .outgoing
                .push_back(ControlMessage::Recipients(certificates));
        }
        if shares_epoch
            && hello.is_handing_over
            && !hello.is_member
            && standing != Standing::Revoked
            && !session.has_sent_hello()
            && self.is_device_linked()
            && let certificates = self.certify_removed_own_devices(session.group_id)?
            && !certificates.is_empty()
        {
            (session.outgoing).push_back(ControlMessage::Recipients(certificates));
        }
        // Operations that this device lacks may put the peer on the roster.
        if matches!(standing, Standing::Active(..))
            || is_behind
            || shares_epoch
                && self
                    .load_membership_history(session.group_id)?
                    .is_addition_void(&peer)
        {
            self.send_hello(session)?;
        }
        // A repeated invitation does not name the inviter, so only its signer's refusal convinces the peer.
        if standing == Standing::Unknown
            && let Some(invitation) = &hello.invitation
            && invitation.statement == Statement::Listed(peer.membership)
            && let Ok(signer) = invitation.verify_signer(&session.group_id)
            && signer.membership == self.get_stored_group(session.group_id)?.membership
            && self
                .load_membership_history(session.group_id)?
                .is_addition_void(&peer)
        {
            self.send_hello_with_heads(session, hello.heads.clone())?;
        }
        if let Some(answer) = self.answer_handover(session, &peer, &hello, is_behind)? {
            // A removed peer sees only the heads that it named itself.
            self.send_hello_with_heads(session, hello.heads.clone())?;
            session.outgoing.push_back(ControlMessage::Handover(answer));
        }
        if matches!(standing, Standing::Removed(_)) && self.has_requested_secret(session, &hello)? {
            session.are_secrets_needed = true;
            session.outgoing.push_back(ControlMessage::SecretsNeeded);
            if !self.is_file_mirror(session.group_id) {
                self.send_hello_with_heads(session, hello.heads.clone())?;
            } else if let requesters = self.list_requesters(session, &peer, &hello)?
                && !requesters.is_empty()
            {
                (session.outgoing).push_back(ControlMessage::Requesters(requesters.clone()));
                session.requesters = requesters;
            }
        }
        session.peer = Some(peer);
        session.is_peer_primary = certifier == peer;
        session.peer_delegation_number = authority.delegation_number;
        session.peer_certifier = Some((&hello.proof.certificate).into());
        session.unanswered_hello = Some(hello);
        if session.has_sent_hello() && standing == Standing::Unknown
            || is_behind && matches!(standing, Standing::Removed(_))
            || self.is_departure_pending(session.group_id)?
        {
            session.outgoing.push_back(ControlMessage::Undecided);
            return Ok(());
        }
        self.send_authorization_result(session, &peer, None)
    }

    /// Stores a removal from this user's root. After a rollback of its signer, a group may hold the only copy.
    fn import_certifier_removal(
        &mut self,
        session: &ControlSession,
        certificate: DeviceCertificate,
    ) -> Result<()> {
        let certificate = certificate.verify().map_err(create_protocol_error)?;
        if certificate.authority().user_id != self.get_user_id() {
            return Err(create_protocol_error(
                "its certificate is that of another user",
            ));
        }
        self.store
            .insert_device_certificate(&certificate, session.get_origin())?;
        Ok(())
    }

    fn charge_buffer(&self, session: &mut ControlSession, message: &[u8]) -> Result<()> {
        session.buffered_bytes += message.len() + size_of::<Vec<u8>>();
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
        Ok(())
    }
}
