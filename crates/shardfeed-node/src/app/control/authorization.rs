//! What a control session gives a peer that has proved its identity.

use std::collections::BTreeMap;

use shardfeed_core::group::{
    AdminAction, Author, Change, EpochKey, Membership, Operation, OperationBody, OperationGraph,
    RemovalProof, Role, Roster, Standing, Statement, VerifiedOperation,
};
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::replica::{LogRequest, Replica};
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{DeviceId, GroupId, Topic, UserId};

use super::message::{AuthorizationResult, ControlMessage, Hello, blind_id};
use super::session::ControlSession;
use crate::app::membership::{GroupState, MembershipHistory, get_membership_subscription};
use crate::{App, Result};

pub(in crate::app) const BATCH_TARGET_BYTES: usize = 32 * 1024;

/// Lists who invited `peer`, directly or through users that `history` does not know. `additions` may
/// hold operations that `history` lacks.
fn list_inviters(
    group_id: GroupId,
    history: &MembershipHistory,
    additions: &OperationGraph,
    peer: &Author,
    hello: &Hello,
) -> Vec<Author> {
    let inviter = hello
        .invitation
        .as_ref()
        .filter(|invitation| matches!(invitation.statement, Statement::Invited(invitee, _) if invitee.user_id == peer.membership.user_id))
        .and_then(|invitation| invitation.verify_signer(&group_id).ok());
    let inviters = additions.list_inviters(peer.membership, |inviter| {
        history.roster.get_role(inviter).is_none()
    });
    inviter.into_iter().chain(inviters).collect()
}

/// Whether some part of `graph` can overrule an exclusion of `target_id` by `remover_id`: it has a removal
/// of the remover that is by the target, or whose suspensions were lifted. Void operations count too.
fn may_be_overruled(graph: &OperationGraph, remover_id: UserId, target_id: UserId) -> bool {
    let removes_remover =
        |operation: &VerifiedOperation| operation.change.get_removed_user() == Some(remover_id);
    graph.iter().any(|operation| match &operation.change {
        Change::Administer(AdminAction::LiftSuspensions(ids)) => ids
            .iter()
            .filter_map(|id| graph.get(id))
            .any(removes_remover),
        // Any member may copy a revocation, which overrules nothing.
        Change::RevokeDevice(revocation) if revocation.cut_offs.is_none() => false,
        _ => removes_remover(operation) && operation.source.author.membership.user_id == target_id,
    })
}

/// Whether the heads in `hello` include the sequence of `operation`.
pub(in crate::app) fn covers_operation(
    session: &ControlSession,
    hello: &Hello,
    operation: &VerifiedOperation,
) -> bool {
    let log_id = blind_id(&session.handshake_hash, &operation.source.log_id.0);
    let mut heads = hello.heads.iter();
    heads.any(|head| head.log_id == log_id && head.sequence >= operation.source.sequence)
}

impl App {
    /// Proves the removal of `peer`, or of one of the `inviters` with which its addition became void.
    /// Of an inviter's removals it prefers one that the peer lacks, which `is_missing` reports.
    fn build_refusal(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
        merged_graph: &OperationGraph,
        peer: &Author,
        inviters: &[Author],
        is_missing: impl Fn(&VerifiedOperation) -> bool,
    ) -> Result<AuthorizationResult> {
        for author in [peer].into_iter().chain(inviters) {
            if let Some(removal_proof) =
                RemovalProof::build(&history.roster, &history.graph, author.membership)
            {
                let removal_proof = match author == peer {
                    true => self
                        .strengthen_removal_proof(
                            group_id,
                            history,
                            merged_graph,
                            peer.membership,
                            removal_proof.with_departure_cut_offs(&history.graph),
                        )?
                        .with_exclusion_cut_offs(&history.roster, &history.graph, peer.membership),
                    false => RemovalProof::build_filtered(
                        &history.roster,
                        &history.graph,
                        author.membership,
                        &is_missing,
                    )
                    .unwrap_or(removal_proof),
                };
                return Ok(AuthorizationResult::Removed(Box::new(removal_proof)));
            }
        }
        let device_ids = Vec::from_iter(inviters.iter().map(|inviter| inviter.device_id));
        let proof = self.find_revocation_proof(group_id, history, &device_ids)?;
        Ok(proof.map_or(
            AuthorizationResult::Refused,
            AuthorizationResult::InviterRevoked,
        ))
    }

    /// Returns the certificate in the first valid operation that bars one of `device_ids`.
    pub(super) fn find_revocation_proof(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
        device_ids: &[DeviceId],
    ) -> Result<Option<Box<DeviceCertificate>>> {
        for operation in history.roster.iter_valid_operations(&history.graph) {
            if let Change::RevokeDevice(revocation) = &operation.change
                && device_ids.contains(&revocation.device_id)
                && let Some(log) = self
                    .store
                    .get_log(&Topic::Group(group_id), &operation.source.log_id)?
                && let Some(entry) = self.store.get_entry(log.key, operation.source.sequence)?
                && let Ok((_, body)) = PayloadHeader::split_payload(&entry.payload)
                && let Ok(OperationBody::RevokeDevice { proof, .. }) =
                    Operation::decode(body).map(|operation| operation.body)
            {
                return Ok(Some(proof));
            }
        }
        Ok(None)
    }

    /// Signs the exclusion of `target` again if this user is senior to `target`, and `target` may refuse
    /// the removal proof: it may hold `merged_graph` only in part and take the remover for overruled, or take
    /// itself for senior to it. A removal proof proves no void appointment, and no demotion by release 0.2.0.
    fn strengthen_removal_proof(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
        merged_graph: &OperationGraph,
        target: Membership,
        removal_proof: RemovalProof,
    ) -> Result<RemovalProof> {
        let (roster, remover, record) = (
            &history.roster,
            removal_proof.get_removal().get_signer(),
            self.get_stored_group(group_id)?,
        );
        let may_be_senior = if roster.was_admin(&target) {
            !roster.was_senior(&remover, &target)
        } else {
            let mut changes = history.graph.iter().map(|operation| &operation.change);
            changes.any(|change| matches!(change, Change::Appoint(admin) if *admin == target))
        };
        let is_senior = |other| roster.was_senior(&record.membership, other);
        if remover == target
            || record.require_role(Role::Admin).is_err()
            || !is_senior(&target)
            || !(may_be_senior && is_senior(&remover)
                || removal_proof.is_truncated()
                || may_be_overruled(merged_graph, remover.user_id, target.user_id)
                || (removal_proof.verify_remover(&group_id, roster, &history.graph, target))
                    .is_none())
        {
            return Ok(removal_proof);
        }
        let removal = self.sign_statement(group_id, Statement::Removed(target))?;
        Ok(RemovalProof::from_removal(
            roster,
            &history.graph,
            target,
            removal,
        ))
    }

    /// Queues what `peer` may get, unless this side has already answered. `merged_history` includes
    /// the operations that the peer sent.
    pub(super) fn send_authorization_result(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        merged_history: Option<&MembershipHistory>,
    ) -> Result<()> {
        let Some(hello) = session.unanswered_hello.take() else {
            return Ok(());
        };
        if self.get_session_standing(session, peer)? != Standing::Revoked {
            self.copy_reported_revocations(session.group_id, peer, &hello.revocations)?;
        }
        let history = self.load_membership_history(session.group_id)?;
        let standing = self.get_session_standing(session, peer)?;
        tracing::debug!(group_id = ?session.group_id, device_id = ?self.get_device_id(), ?peer, ?standing, "answering a control session");
        let additions = &merged_history.unwrap_or(&history).graph;
        let authorization_result = match standing {
            Standing::Revoked => AuthorizationResult::Refused,
            Standing::Active(_, role) => {
                // A joiner would otherwise take this device's user for a member.
                if hello.epochs.is_empty() {
                    self.record_own_exclusion(session.group_id)?;
                }
                self.start_first_sync_timeout(session.group_id, &hello)?;
                self.queue_membership_entries(session, &hello)?;
                self.queue_key_packages(session, &hello, (peer, role))?;
                AuthorizationResult::Accepted(self.list_missing_keys(
                    session,
                    &hello,
                    &history.roster,
                    role,
                )?)
            }
            // This device may never reach a member, so the user's other ones get the departure.
            Standing::Removed(left)
                if left.user_id == self.get_user_id()
                    && session.has_sent_hello()
                    && history.iter_departures().any(|departure| {
                        departure.source.author.membership == left
                            && !covers_operation(session, &hello, departure)
                    }) =>
            {
                self.queue_membership_entries(session, &hello)?;
                AuthorizationResult::Accepted(Vec::new())
            }
            // A refusal may not convince a member, and no other device may hold the exclusion.
            Standing::Unknown
                if session.has_sent_hello()
                    && self.is_inviter_exclusion_missing(session, &hello, peer, &history)? =>
            {
                self.queue_membership_entries(session, &hello)?;
                AuthorizationResult::Accepted(Vec::new())
            }
            // Another member or the revocation's cut-offs may yet show that the addition is valid.
            Standing::Unknown
                if merged_history
                    .is_some_and(|merged| merged.has_new_barred_addition(&history)) =>
            {
                AuthorizationResult::Refused
            }
            // No admin is left to confirm the peer, which continues with the users that only it accepts.
            _ if (merged_history.unwrap_or(&history).roster)
                .compute_fallback(
                    &self.get_stored_group(session.group_id)?.descriptor,
                    additions,
                )
                .is_some_and(|fallback| fallback.may_hold_keys(peer)) =>
            {
                AuthorizationResult::Refused
            }
            _ => {
                let inviters = list_inviters(session.group_id, &history, additions, peer, &hello);
                let is_missing =
                    |operation: &VerifiedOperation| !covers_operation(session, &hello, operation);
                match self.build_refusal(
                    session.group_id,
                    &history,
                    additions,
                    peer,
                    &inviters,
                    is_missing,
                )? {
                    AuthorizationResult::Refused
                        if merged_history.unwrap_or(&history).is_addition_void(peer) =>
                    {
                        AuthorizationResult::Unconfirmed
                    }
                    refusal => refusal,
                }
            }
        };
        session.has_refusal |= !matches!(authorization_result, AuthorizationResult::Accepted(_));
        session
            .outgoing
            .push_back(ControlMessage::AuthorizationResult(authorization_result));
        Ok(())
    }

    /// Whether `peer` is another device of this user that is a member in its own view, in an admission
    /// that is void on `history`, and lacks this device's valid exclusion of an inviter.
    fn is_inviter_exclusion_missing(
        &self,
        session: &ControlSession,
        hello: &Hello,
        peer: &Author,
        history: &MembershipHistory,
    ) -> Result<bool> {
        let (record, MembershipHistory { roster, graph, .. }) =
            (self.get_stored_group(session.group_id)?, history);
        if !hello.is_member
            || record.state != GroupState::Joining
            || record.membership != peer.membership
            || !matches!(
                roster.get_device_standing(&peer.membership.user_id, &peer.device_id),
                Standing::Removed(_)
            )
            || roster.is_device_barred(peer)
            || !history.is_addition_void(peer)
            || self.is_reported_removed(session.group_id, peer, history)?
        {
            return Ok(false);
        }
        let inviters = graph.list_inviters(peer.membership, |_| true);
        Ok(roster.iter_valid_operations(graph).any(|operation| {
            operation.source.author.device_id == self.get_device_id()
                && matches!(&operation.change, Change::Remove { membership, .. }
                    if inviters.iter().any(|inviter| inviter.membership == *membership))
                && !covers_operation(session, hello, operation)
        }))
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

    fn queue_key_packages(
        &mut self,
        session: &mut ControlSession,
        hello: &Hello,
        peer: (&Author, Role),
    ) -> Result<()> {
        let remote_epochs: BTreeMap<_, _> = hello.epochs.iter().copied().collect();
        let certificates = session.named_recipients.clone();
        // A mirror names the recipients only if the session's proofs showed a key that it lacks.
        let record = self.get_stored_group(session.group_id)?;
        let has_later_epoch = record.keys.iter().any(|(epoch_id, _)| {
            !session.opening_epochs.contains(epoch_id)
                && !remote_epochs.contains_key(&blind_id(&session.handshake_hash, &epoch_id.0))
        });
        if has_later_epoch
            && certificates.is_empty()
            && (record.role != Role::Mirror && peer.1 == Role::Mirror)
            && self.awaits_first_sync(session.group_id)
        {
            return Err(crate::Error::Forbidden(
                "an epoch started during the session, so the mirror named no recipients for it"
                    .into(),
            ));
        }
        let mut packages =
            self.list_key_packages(session.group_id, peer, certificates, |epoch_id| {
                remote_epochs.get(&blind_id(&session.handshake_hash, &epoch_id.0)) == Some(&true)
            })?;
        if self.get_stored_group(session.group_id)?.role == Role::Mirror && peer.1 != Role::Mirror {
            packages.extend(self.record_missing_secrets(session, peer.0, hello)?);
        }
        session
            .outgoing
            .extend(packages.into_iter().map(ControlMessage::KeyPackage));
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
            .get_stored_group(session.group_id)?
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
