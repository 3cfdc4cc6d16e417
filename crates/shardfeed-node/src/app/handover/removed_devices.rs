//! The handover of a retired or revoked device, which may have confirmed the only copy of something.
//!
//! It identifies itself with the certificate of its removal, and receives nothing.

use std::collections::BTreeSet;

use shardfeed_core::group::{Author, Change, Role};
use shardfeed_core::replica::{LogRequest, Replica};
use shardfeed_core::tree::{AuthorityProof, DeviceCertificate};
use shardfeed_core::{GroupId, Hash, Topic, UserId};
use shardfeed_store::LogKind;

use super::revocation_reports::is_revocation;
use super::{GroupValue, Handover};
use crate::app::control::{
    BATCH_TARGET_BYTES, ControlSession, Hello, Transfer, covers_operation, create_protocol_error,
};
use crate::app::identity::DeviceState;
use crate::app::membership::{GroupState, get_membership_subscription, has_final_revocation};
use crate::app::mirrors::MAX_NAMED_RECIPIENTS;
use crate::{App, Result};

/// Names a topic's record of the users whose exclusion by this revoked device no member has shown.
const UNDELIVERED_EXCLUSIONS_RECORD: GroupValue<Option<BTreeSet<UserId>>> =
    GroupValue::new(b"handover undelivered exclusions");

impl ControlSession {
    /// Whether the peer has sent a certificate that shows the device of `author` as removed.
    pub(super) fn has_removal_proof(&self, author: &Author) -> bool {
        let certificates = self.named_recipients.iter();
        certificates
            .filter(|certificate| certificate.proof.device_id() == author.device_id)
            .filter_map(|certificate| certificate.clone().verify().ok())
            .any(|certificate| {
                certificate.authority().user_id == author.membership.user_id
                    && certificate.is_removed()
            })
    }
}

impl App {
    /// Certifies the removed devices of this primary's user that have a log in the group. The
    /// roster of a former member may still list them, so that it would wait for their receipts.
    pub(in crate::app) fn certify_removed_own_devices(
        &mut self,
        group_id: GroupId,
    ) -> Result<Vec<DeviceCertificate>> {
        let (user_id, mut certificates) = (self.get_user_id(), Vec::new());
        if !self.is_primary() || self.get_stored_group(group_id)?.state != GroupState::Member {
            return Ok(certificates);
        }
        for device_id in BTreeSet::from_iter(self.list_joined_devices(group_id, user_id)?) {
            if certificates.len() < MAX_NAMED_RECIPIENTS
                && let Some(certificate) = self.store.certify_device(&user_id, device_id)?
                && certificate.is_removed()
            {
                certificates.push((&certificate).into());
            }
        }
        Ok(certificates)
    }

    /// Whether this device was retired or revoked.
    pub(in crate::app) fn is_local_device_removed(&self) -> bool {
        self.get_local_device_state() >= Some(DeviceState::Retired)
    }

    /// On a revoked device, records which of its exclusions the member that sent `hello` lacks. No member
    /// takes them any more, so the user has to repeat them on another device.
    pub(super) fn record_undelivered_exclusions(
        &mut self,
        session: &ControlSession,
        hello: &Hello,
    ) -> Result<()> {
        if self.get_local_device_state() != Some(DeviceState::Revoked)
            || !hello.is_member
            || self.store.is_disk_full()
        {
            return Ok(());
        }
        let (group_id, mut user_ids) = (session.group_id, BTreeSet::new());
        let previous: Option<BTreeSet<UserId>> =
            self.read_group_value(group_id, &UNDELIVERED_EXCLUSIONS_RECORD)?;
        for operation in self.load_membership_history(group_id)?.graph.iter() {
            if let Change::Remove { membership, .. } = operation.change
                && operation.source.author.device_id == self.get_device_id()
                && membership.user_id != self.get_user_id()
                && !covers_operation(session, hello, operation)
                && (previous.as_ref()).is_none_or(|held| held.contains(&membership.user_id))
            {
                user_ids.insert(membership.user_id);
            }
        }
        self.write_group_value(group_id, &UNDELIVERED_EXCLUSIONS_RECORD, &Some(user_ids))?;
        self.update_undecided_count(group_id)
    }

    /// Returns the users of [`Self::record_undelivered_exclusions`].
    pub(in crate::app) fn list_undelivered_exclusions(
        &self,
        group_id: GroupId,
    ) -> Result<BTreeSet<UserId>> {
        if !self.is_local_device_removed() {
            return Ok(BTreeSet::new());
        }
        let user_ids: Option<_> =
            self.read_group_value(group_id, &UNDELIVERED_EXCLUSIONS_RECORD)?;
        Ok(user_ids.unwrap_or_default())
    }

    /// Signs the `challenge` of a hello, as a live or as a removed device.
    pub(in crate::app) fn prove_identity(&mut self, challenge: &Hash) -> Result<AuthorityProof> {
        let (user_id, device_id) = (self.get_user_id(), self.get_device_id());
        if self.is_local_device_removed()
            && let Some(certificate) = self.store.certify_device(&user_id, device_id)?
        {
            let certificate = DeviceCertificate::from(&certificate);
            let keys = self.get_device_keys();
            return Ok(AuthorityProof::new(certificate, keys, challenge));
        }
        self.prove_authority(challenge)
    }

    /// Returns the state that the certificate in `hello` shows for `peer`, unless a retirement has
    /// become a revocation. Fails for a device that is neither live nor handing over.
    pub(in crate::app) fn find_peer_state(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        hello: &Hello,
    ) -> Result<DeviceState> {
        let record = hello.proof.certificate.proof.record();
        let state = match record.map(|record| DeviceState::from(&record.status)) {
            Some(DeviceState::Live) => return Ok(DeviceState::Live),
            Some(state) if state >= DeviceState::Retired && hello.is_handing_over => state,
            _ => {
                return Err(create_protocol_error(format_args!(
                    "device {} is not live",
                    peer.device_id
                )));
            }
        };
        let (user_id, history) = (
            peer.membership.user_id,
            self.load_membership_history(group_id)?,
        );
        // The primary that suspended the device, or a later one, has decided on it in that certificate.
        let delegation = hello.proof.certificate.root_entry.delegation.number;
        if history.roster.iter_revocations(&user_id).any(|revocation| {
            revocation.device_id == peer.device_id
                && !revocation.is_retirement
                && (!revocation.is_suspension || revocation.certifier.delegation > delegation)
        }) {
            return Ok(DeviceState::Revoked);
        }
        let certificate = self.store.certify_device(&user_id, peer.device_id)?;
        let record = certificate.as_ref().and_then(|stored| stored.record());
        Ok(record.map_or(state, |record| state.max((&record.status).into())))
    }

    /// Names the deferred cut-offs if the revoked `peer` is this primary's, because its messages are stored
    /// only beyond cut-offs and no first sync may ever come. While the roster has other parties, a recovered
    /// primary keeps waiting: it lacks all that the user wrote, which cut-offs would make late.
    pub(super) fn end_wait_for_first_sync(
        &mut self,
        group_id: GroupId,
        peer: &Author,
    ) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let has_other_parties = record.member_count != 1;
        if (record.state, record.has_synced) != (GroupState::Member, false)
            || peer.membership != record.membership
            || !self.is_primary()
            || !self.is_device_removed(&peer.membership.user_id, &peer.device_id)?
        {
            Ok(())
        } else if !has_other_parties {
            self.mark_group_synced(group_id)
        } else if self.is_successor_primary() || self.is_first_sync_running(group_id) {
            Ok(())
        } else {
            self.append_cut_offs_now(group_id)
        }
    }

    /// Whether the revocation of the session's `peer` has arrived since its hello. The session would
    /// still trust it, so the peer has to start another.
    pub(super) fn is_revoked_since_hello(
        &mut self,
        session: &ControlSession,
        peer: &Author,
    ) -> Result<bool> {
        if session.peer_state == DeviceState::Revoked {
            return Ok(false);
        }
        let (user_id, history) = (
            peer.membership.user_id,
            self.load_membership_history(session.group_id)?,
        );
        let certificate = self.store.certify_device(&user_id, peer.device_id)?;
        let record = certificate.as_ref().and_then(|stored| stored.record());
        Ok(
            record.is_some_and(|record| DeviceState::from(&record.status) == DeviceState::Revoked)
                || has_final_revocation(&history.roster, peer),
        )
    }

    /// Copies the revocation of the sender `peer` into the group if its user is no member and so cannot.
    /// Every member would otherwise apply its deletions. `presented` is the certificate in its hello.
    /// Returns whether this device may take the sender's entries.
    pub(super) fn copy_sender_revocation(
        &mut self,
        session: &ControlSession,
        peer: &Author,
        presented: &DeviceCertificate,
    ) -> Result<bool> {
        if session.peer_state != DeviceState::Revoked {
            return Ok(true);
        }
        let (group_id, user_id) = (session.group_id, peer.membership.user_id);
        let history = self.load_membership_history(group_id)?;
        if has_final_revocation(&history.roster, peer)
            || !history.roster.is_removed(&peer.membership) && !history.is_addition_void(peer)
        {
            return Ok(true);
        }
        let stored = self.store.certify_device(&user_id, peer.device_id)?;
        let mut certificates =
            (stored.iter().map(DeviceCertificate::from)).chain([presented.clone()]);
        // Without a certificate, the roster's suspension is what shows the sender as revoked.
        (certificates.find(is_revocation)).map_or(Ok(true), |proof| {
            self.copy_revocation(group_id, peer, proof)
        })
    }

    /// Like `apply_transfer`, for a `peer` that was retired or revoked.
    pub(in crate::app) fn apply_removed_device_transfer(
        &mut self,
        session: &ControlSession,
        peer: &Author,
        mut transfer: Transfer,
    ) -> Result<()> {
        let (group_id, keys) = (session.group_id, transfer.keys.clone());
        // No other node may hold a group that the retired device created.
        let is_admission = session.peer_state == DeviceState::Retired
            && peer.membership.user_id == self.get_user_id()
            && self.is_device_linked()
            && self.is_joining(group_id)
            && self.is_device_removed(&peer.membership.user_id, &peer.device_id)?;
        if !is_admission && !matches!(session.handover, Handover::Receiving(_))
            || self.is_revoked_since_hello(session, peer)?
        {
            return Ok(());
        }
        transfer.is_handover = true;
        let mut offered_history = None;
        if session.peer_state == DeviceState::Revoked {
            let savepoint = self.store.create_savepoint()?;
            let result = (self.select_third_party_batches(group_id, peer, &transfer))
                .and_then(|batches| Ok((batches, Some(self.load_membership_history(group_id)?))));
            self.store.rollback_savepoint(savepoint)?;
            (transfer.batches, offered_history) = result?;
        }
        let history = self.apply_transfer(group_id, peer, transfer)?;
        if is_admission {
            self.bar_devices(
                &[group_id],
                &Vec::from_iter(self.list_inactive_device_ids()),
            )?;
            return self.complete_join(group_id);
        }
        self.adopt_epochs(group_id, &offered_history.unwrap_or(history), keys)
    }

    /// Imports the batches of `transfer`, and exports what they add to the membership logs of the
    /// known users other than that of `peer`. The caller rolls the import back.
    fn select_third_party_batches(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        transfer: &Transfer,
    ) -> Result<Vec<Vec<u8>>> {
        let subscription = get_membership_subscription(group_id);
        let (history, position) = (
            self.load_membership_history(group_id)?,
            self.store.read_cursor().position,
        );
        for batch in &transfer.batches {
            (self.store).import_batch(&subscription, batch, transfer.origin)?;
        }
        let (mut requests, mut batches) = (Vec::new(), Vec::new());
        for change in self.store.list_changed_heads(&subscription, position)? {
            let log_id = change.head.log_id;
            if let Some(log) = self.store.get_log(&Topic::Group(group_id), &log_id)?
                && log.kind == LogKind::Membership
                && log.author != peer.membership.user_id
                && (history.roster).get_role(&self.get_log_author(&log)?.membership)
                    >= Some(Role::Mirror)
            {
                requests.push(LogRequest {
                    log_id,
                    remote_sequence: None,
                });
            }
        }
        let mut export = self.store.start_export(&subscription, requests, true)?;
        while let Some(batch) = self.store.export_batch(&mut export, BATCH_TARGET_BYTES)? {
            batches.push(batch);
        }
        Ok(batches)
    }
}
