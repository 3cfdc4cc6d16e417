//! Removals that a device knows only from a refusal, and that the members have lost since.
//!
//! A wiped or restored disk can hold the only copy of a removal. No operation then shows that it is
//! void, and a member that accepts the device may just be behind. Only the signer can tell the two
//! apart. To any other member, an excluded device passes on a record of its removal proof.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::{DecryptionKey, EncryptionKey};
use shardfeed_core::group::{
    Attestation, Author, CutOff, MAX_ENVELOPE_RECIPIENTS, Membership, OperationBody, RemovalProof,
    RemovedParties, Role, Standing, Statement, open_envelope, seal_envelope,
};
use shardfeed_core::{GroupId, UserId};

use crate::app::membership::{GroupState, MAX_CUT_OFFS};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a group to the attestation in the removal proof that excluded this user.
    const EXCLUSION_PROOFS: Table<GroupId, Attestation> = ("exclusion notices/v1", Copied, User);
    /// Maps a group to the cut-offs in that removal proof, and the heads of the user's logs when it arrived.
    const REMOVAL_PROOF_HEADS: Table<GroupId, Vec<CutOff>> = ("exclusion notice heads/v1", Copied, User);
    const REFUSAL_SOURCES: Table<GroupId, RefusalSource> = ("refusal sources/v1", Copied, User);
}

/// Starts an envelope that holds a group id, and asks a former member to check its removal.
const CHECK_REQUEST_TAG: u8 = 0x42;
/// A removal check ends without a decision after this many authorization results by peers that may be behind.
const MAX_INCONCLUSIVE_AUTHORIZATION_RESULTS: u32 = 32;

/// The links to neighbours that come up within this time share one check of each exclusion.
const NEIGHBOUR_CHECK_DELAY: Duration = Duration::from_secs(10);

/// A device, and the number of the delegation under which it was certified.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Signer {
    pub(super) author: Author,
    pub(super) delegation_number: u32,
}

/// Who signed the refusal that ended the membership.
#[derive(Serialize, Deserialize)]
struct RefusalSource {
    membership: Membership,
    /// The `remover` that the refusal put into the group's record.
    remover: Author,
    signer: Signer,
    inconclusive_count: u32,
}

impl App {
    /// Records that the refusal which named `remover` rests on the word of `signer`.
    pub(super) fn save_refusal_source(
        &mut self,
        group_id: GroupId,
        remover: Author,
        signer: Signer,
    ) -> Result<()> {
        let source = RefusalSource {
            membership: self.get_stored_group(group_id)?.membership,
            remover,
            signer,
            inconclusive_count: 0,
        };
        Ok(self.store.put_row(REFUSAL_SOURCES, &group_id, &source)?)
    }

    pub(in crate::app) fn delete_refusal_source(&mut self, group_id: GroupId) -> Result<()> {
        self.store.delete_row(REFUSAL_SOURCES, &group_id)?;
        self.store.delete_row(EXCLUSION_PROOFS, &group_id)?;
        self.store.delete_row(REMOVAL_PROOF_HEADS, &group_id)?;
        Ok(())
    }

    pub(super) fn save_exclusion_proof(
        &mut self,
        group_id: GroupId,
        removal_proof: &RemovalProof,
    ) -> Result<()> {
        let mut heads =
            self.list_own_cut_offs(group_id, self.get_stored_group(group_id)?.membership)?;
        heads.extend(removal_proof.iter_cut_offs());
        self.store.put_row(REMOVAL_PROOF_HEADS, &group_id, &heads)?;
        Ok(self
            .store
            .put_row(EXCLUSION_PROOFS, &group_id, removal_proof.get_removal())?)
    }

    /// Lists the cut-offs for a record of the exclusion of `membership`. They also cover the messages
    /// that this device has purged since the removal proof, or never held.
    fn list_record_cut_offs(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<Vec<CutOff>> {
        let mut cut_offs = self.list_own_cut_offs(group_id, membership)?;
        let heads: Option<Vec<CutOff>> = self.store.get_row(REMOVAL_PROOF_HEADS, &group_id)?;
        // The cut-offs in a removal proof are unsigned, so they do not apply to operations.
        let membership_log_ids = self
            .load_membership_history(group_id)?
            .graph
            .collect_log_ids();
        for head in heads.into_iter().flatten() {
            match cut_offs.iter_mut().find(|held| held.log_id == head.log_id) {
                _ if membership_log_ids.contains(&head.log_id) => {}
                Some(held) if held.sequence < head.sequence => *held = head,
                Some(_) => {}
                None => cut_offs.push(head),
            }
        }
        cut_offs.truncate(MAX_CUT_OFFS);
        Ok(cut_offs)
    }

    /// Appends the removal proof that excluded this user, if no held operation decides the matter. Returns
    /// whether it did. The caller recomputes the group afterwards.
    pub(super) fn record_own_exclusion(&mut self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        let state = record.state;
        if !matches!(state, GroupState::Excluded | GroupState::Joining)
            || record.role == Role::Mirror
            || !self.is_device_linked()
        {
            return Ok(false);
        }
        let (Some(source), Some(attestation)) = (
            self.find_unconfirmed_source(group_id)?,
            self.store.get_row(EXCLUSION_PROOFS, &group_id)?,
        ) else {
            return Ok(false);
        };
        if attestation.statement != Statement::Removed(source.membership)
            // The proof of a departure is no exclusion, and a second departure can void operations.
            || source.remover.membership == source.membership
            || state == GroupState::Joining && !self.would_resume_ended_admission(group_id)?
            || self
                .load_membership_history(group_id)?
                .has_removal_of(source.membership)
            || self.get_details(group_id)?.is_invitation_void
        {
            return Ok(false);
        }
        let cut_offs = self.list_record_cut_offs(group_id, source.membership)?;
        self.append_admission_operation(
            group_id,
            source.membership.admission,
            OperationBody::Attest {
                attestation: Box::new(attestation),
                cut_offs,
            },
        )?;
        Ok(true)
    }

    /// Handles the `parties` that this device saved before a rollback. Those whose removal it has
    /// lost may not check it again for days, so it asks them to.
    pub(in crate::app) fn request_removal_checks(
        &mut self,
        group_id: GroupId,
        parties: &RemovedParties,
    ) -> Result<()> {
        if !self
            .get_stored_group(group_id)
            .is_ok_and(|record| record.state == GroupState::Member)
        {
            return Ok(());
        }
        let (history, mut authors) = (
            self.load_membership_history(group_id)?,
            self.list_log_authors(group_id)?,
        );
        authors
            .retain(|author| parties.is_removal_missing(author, &history.roster, &history.graph));
        let is_named = |user_id: &_| {
            authors
                .iter()
                .any(|author| author.membership.user_id == *user_id)
        };
        for (user_id, key, _) in self.list_key_recipients(group_id, is_named)? {
            self.send_check_request(group_id, user_id, [key].into())?;
        }
        Ok(())
    }

    /// Asks the devices of `authors` to check their removal, and so to repeat their handover.
    pub(in crate::app) fn send_check_requests(
        &mut self,
        group_id: GroupId,
        authors: impl IntoIterator<Item = Author>,
    ) -> Result<()> {
        let mut keys_by_user = BTreeMap::<_, BTreeSet<_>>::new();
        for author in authors {
            let user_id = author.membership.user_id;
            let certificate = (self.store).read_member_certificate(&user_id, &author.device_id)?;
            if let Some(device) = certificate.as_ref().and_then(|held| held.proof.record()) {
                (keys_by_user.entry(user_id).or_default()).insert(device.encryption_key);
            }
        }
        (keys_by_user.into_iter())
            .try_for_each(|(user_id, keys)| self.send_check_request(group_id, user_id, keys))
    }

    /// Asks the devices with `keys` of the former member `user_id` to check their removal.
    fn send_check_request(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        keys: BTreeSet<EncryptionKey>,
    ) -> Result<()> {
        let keys = keys.into_iter().take(MAX_ENVELOPE_RECIPIENTS);
        let envelope = seal_envelope(
            CHECK_REQUEST_TAG,
            &user_id,
            keys,
            &group_id.0,
            &mut self.rng,
        );
        self.send_inbox_message(user_id, envelope)
    }

    /// Starts a removal check if `sealed` is from [`Self::send_check_request`] and one of `keys` opens it.
    pub(in crate::app) fn open_check_request(
        &mut self,
        keys: &[DecryptionKey],
        sealed: &[u8],
    ) -> Result<()> {
        let user_id = self.get_user_id();
        if let Some(plaintext) =
            (keys.iter()).find_map(|key| open_envelope(CHECK_REQUEST_TAG, &user_id, key, sealed))
            && let Ok(group_id) = plaintext[..].try_into().map(GroupId)
            && self.get_stored_group(group_id).is_ok_and(|record| {
                record.state == GroupState::Excluded
                    || record.state == GroupState::Left && !record.keys.is_empty()
                    || record.state == GroupState::Member && self.is_local_device_removed()
            })
            // Each of these cases opens the channel when its wait ends.
            && !self.is_departure_deferred(group_id)?
            && !self.is_chat_deletion_pending(group_id)?
        {
            // The peer that answers may lack what caused the request, so the next check follows soon.
            self.update_stored_group(group_id, |record| record.removal_check_count = 0)?;
            self.start_removal_check(group_id)?;
        }
        Ok(())
    }

    /// Called for a new link to a neighbour. It may be a restored admin that has lost an exclusion, and
    /// has no relay from which to learn that.
    pub(in crate::app) fn schedule_exclusion_checks(&mut self) {
        if self.groups.exclusion_check_deadline.is_none() && !self.list_idle_exclusions().is_empty()
        {
            self.groups.exclusion_check_deadline = Some(self.now + NEIGHBOUR_CHECK_DELAY);
            self.set_groups_timer();
        }
    }

    /// Starts the checks of [`Self::schedule_exclusion_checks`] if they are due. They do not count
    /// against the periodic ones.
    pub(in crate::app) fn start_exclusion_checks(&mut self) -> Result<()> {
        let now = self.now;
        let deadline = &mut self.groups.exclusion_check_deadline;
        if deadline.take_if(|deadline| *deadline <= now).is_none() {
            return Ok(());
        }
        for group_id in self.list_idle_exclusions() {
            self.update_stored_group(group_id, |record| record.is_checking_removal = true)?;
            self.update_group_channels(group_id)?;
        }
        Ok(())
    }

    /// Lists the groups from which a refusal has excluded this device, and in which no check is running.
    fn list_idle_exclusions(&self) -> Vec<GroupId> {
        // A relay has too many groups and links for this.
        if self.config.is_relay {
            return Vec::new();
        }
        let records = self.groups.registry.iter().filter(|(_, record)| {
            record.state == GroupState::Excluded
                && record.remover.is_some()
                && !record.is_checking_removal
        });
        records.map(|(group_id, _)| group_id).collect()
    }

    /// Returns the source of the refusal that is in force, unless this device holds the removal itself.
    fn find_unconfirmed_source(&mut self, group_id: GroupId) -> Result<Option<RefusalSource>> {
        let (history, record) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?,
        );
        let source: Option<RefusalSource> = self.store.get_row(REFUSAL_SOURCES, &group_id)?;
        Ok(source.filter(|source| {
            let is_in_force = match record.state {
                GroupState::Joining => record.membership > source.membership,
                _ => {
                    (record.membership, record.remover) == (source.membership, Some(source.remover))
                }
            };
            is_in_force && !history.has_original_removal_of(source.membership)
        }))
    }

    /// Whether an acceptance by `peer` shows that the removal is lost: `peer` signed it, or replaced
    /// the signer in a recovery.
    pub(super) fn is_removal_lost(&mut self, group_id: GroupId, peer: Signer) -> Result<bool> {
        let Some(RefusalSource {
            signer, membership, ..
        }) = self.find_unconfirmed_source(group_id)?
        else {
            return Ok(false);
        };
        let roster = &self.load_membership_history(group_id)?.roster;
        // A recovery certifies the user's other devices again, but only the primary replaced the signer.
        let is_own_replacement = signer.author.membership == membership && self.is_primary();
        let is_signer = peer.author == signer.author
            || !is_own_replacement
                && peer.author.membership == signer.author.membership
                && peer.delegation_number > signer.delegation_number;
        Ok(is_signer && roster.may_hold_keys(&peer.author) && !roster.is_removed(&membership))
    }

    /// Whether the roster has removed the device that signed the refusal, or its user. That device can
    /// no longer accept this one, and no member may ever take the removal from it.
    pub(super) fn is_refusal_signer_removed(&mut self, group_id: GroupId) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        let source = self.find_unconfirmed_source(group_id)?;
        Ok(source.is_some_and(|RefusalSource { signer, .. }| {
            history.roster.is_device_barred(&signer.author)
                || history.roster.is_removed(&signer.author.membership)
        }))
    }

    /// Whether joining would move this device back to an admission whose end its roster merely lacks.
    pub(super) fn would_resume_ended_admission(&mut self, group_id: GroupId) -> Result<bool> {
        let standing = self
            .load_membership_history(group_id)?
            .roster
            .get_user_standing(&self.get_user_id());
        Ok(self.find_unconfirmed_source(group_id)?.is_some_and(
            |source| matches!(standing, Standing::Active(active, _) if active == source.membership),
        ))
    }

    /// Counts an authorization result that decided nothing, and returns whether the check asks further peers.
    pub(super) fn count_inconclusive_authorization_result(
        &mut self,
        group_id: GroupId,
    ) -> Result<bool> {
        let Some(mut source) = self.find_unconfirmed_source(group_id)? else {
            return Ok(false);
        };
        source.inconclusive_count =
            (source.inconclusive_count + 1) % MAX_INCONCLUSIVE_AUTHORIZATION_RESULTS;
        self.store.put_row(REFUSAL_SOURCES, &group_id, &source)?;
        Ok(source.inconclusive_count > 0)
    }
}
