//! Decides who is admitted on the control channel, and applies what a peer sent there.

use std::collections::BTreeSet;
use std::sync::Arc;

use shardfeed_core::group::{
    Attestation, Author, EpochKey, OperationBody, Role, Standing, Statement,
};
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::tree::{Authority, DeviceStatus};
use shardfeed_core::{DeviceId, GroupId, Topic};

use crate::Result;
use crate::app::chat::NameUpdate;
use crate::app::identity::DeviceState;
use crate::app::membership::{
    GroupState, MembershipHistory, get_membership_subscription, is_device_revoked,
};
use crate::app::settings::RefusedPeers;
use crate::app::{Action, App};

/// The most bytes of membership entries that are kept from a non-member for a void addition.
const MAX_VOID_ADDITION_BYTES: usize = 64 << 10;

/// What a peer sent in a session, up to its authorization result.
pub(in crate::app) struct Transfer {
    pub(in crate::app) origin: Origin,
    /// Entries of membership logs.
    pub(in crate::app) batches: Vec<Vec<u8>>,
    pub(in crate::app) keys: Vec<EpochKey>,
    /// Whether the peer hands over messages, which may need its keys.
    pub(in crate::app) is_handover: bool,
}

impl App {
    /// Records the peer's invitation if the inviter's own operation has not arrived. If the inviter
    /// was removed meanwhile, the record is a void addition on which an admin decides.
    pub(super) fn admit_invitee(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        attestation: Box<Attestation>,
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        if let Statement::Invited(membership, role) = attestation.statement
            && membership == peer.membership
            && membership == history.roster.get_next_membership(&membership.user_id)
            && self.get_stored_group(group_id)?.state == GroupState::Member
            && let Ok(inviter) = attestation.verify_signer(&group_id)
            && let Ok(certificate) = attestation.proof.certificate.clone().verify()
            && let Some(inviter_role) = history.roster.get_role(&inviter.membership)
            && self.get_stored_group(group_id)?.descriptor.allows_addition(
                inviter_role,
                &membership,
                role,
            )
        {
            let has_authority = self.get_peer_standing(group_id, &inviter)?
                == Standing::Active(inviter.membership, inviter_role)
                && !attestation.is_signer_barred(&history.roster)
                && !self.store.is_certificate_void(&certificate)?;
            let body = OperationBody::Attest {
                attestation,
                cut_offs: Vec::new(),
            };
            if has_authority
                || !history.is_unconfirmed(peer)
                    && self
                        .preview_operation(group_id, body.clone())?
                        .has_new_void_addition(&history)
            {
                self.append_operation(group_id, body)?;
                self.recompute_group_state(group_id)?;
            }
        }
        Ok(())
    }

    /// Returns the standing of `peer` on the roster and, if this device holds it, in its user's root.
    pub(in crate::app) fn get_peer_standing(
        &mut self,
        group_id: GroupId,
        peer: &Author,
    ) -> Result<Standing> {
        if self.is_device_removed(&peer.membership.user_id, &peer.device_id)?
            || self.has_missing_removal(group_id, peer.membership.user_id, peer.device_id)?
        {
            return Ok(Standing::Revoked);
        }
        let history = self.load_membership_history(group_id)?;
        Ok(
            match history
                .roster
                .get_device_standing(&peer.membership.user_id, &peer.device_id)
            {
                Standing::Removed(membership)
                    if membership.admission < peer.membership.admission =>
                {
                    Standing::Unknown
                }
                Standing::Active(..)
                    if self.is_reported_removed(group_id, peer, &history)?
                        || self.has_deleted_removal(group_id, peer, &history)?
                        || self.precedes_tombstone(group_id, &history)? =>
                {
                    Standing::Unknown
                }
                standing => standing,
            },
        )
    }

    /// Whether `primary_id`, which signed the certificate of `authority`, replaced every primary that
    /// removed it on the roster. That ends a suspension. Its own operations may void a revocation,
    /// so it then vouches only for itself. A retired primary still vouches for other devices.
    pub(super) fn outranks_revokers(
        &mut self,
        group_id: GroupId,
        primary_id: DeviceId,
        authority: &Authority,
    ) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        let mut revocations = history.roster.iter_revocations(&authority.user_id);
        let is_self_signed = primary_id == authority.device_id;
        let certificate = self.store.certify_device(&authority.user_id, primary_id)?;
        let status = certificate
            .as_ref()
            .and_then(|held| Some(&held.record()?.status));
        let is_removed_in_root = match status {
            Some(DeviceStatus::Retired) => is_self_signed,
            status => status.is_some_and(DeviceStatus::is_removed),
        };
        Ok(revocations.all(|revocation| {
            revocation.device_id != primary_id
                || revocation.is_retirement && !is_self_signed
                || revocation.certifier.delegation < authority.delegation_number
                    && (revocation.is_suspension || is_self_signed)
        }) && !is_removed_in_root)
    }

    /// Returns the role in which keys may be sealed to the writer of a log.
    pub(in crate::app) fn find_recipient_role(
        &mut self,
        group_id: GroupId,
        author: &Author,
    ) -> Result<Option<Role>> {
        let may_hold_keys = self
            .load_membership_history(group_id)?
            .roster
            .may_hold_keys(author);
        Ok(match self.get_peer_standing(group_id, author)? {
            Standing::Active(membership, role)
                if may_hold_keys && membership == author.membership =>
            {
                Some(role)
            }
            _ => None,
        })
    }

    /// Imports the `batches` and `keys` that `peer` sent. From a peer that is on the roster neither
    /// before nor afterwards, only batches that remove a member or name a new void addition are
    /// kept, so that a holder of the control key cannot fill the group with logs.
    ///
    /// Returns the membership history with `batches`, kept or not.
    pub(in crate::app) fn apply_transfer(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        Transfer {
            origin,
            batches,
            keys,
            is_handover,
        }: Transfer,
    ) -> Result<Arc<MembershipHistory>> {
        let read_roster = |app: &mut Self| -> Result<(bool, Arc<MembershipHistory>)> {
            let is_member = matches!(app.get_peer_standing(group_id, peer)?, Standing::Active(..));
            Ok((is_member, app.load_membership_history(group_id)?))
        };
        let (was_member, previous) = read_roster(self)?;
        let (mut is_member, mut history) = (was_member, previous.clone());
        if !batches.is_empty() {
            let subscription = get_membership_subscription(group_id);
            let savepoint = self.store.create_savepoint()?;
            let imported = batches.iter().try_for_each(|batch| {
                self.store
                    .import_batch(&subscription, batch, origin)
                    .map(drop)
            });
            let count_members = |history: &MembershipHistory| history.roster.iter_members().count();
            // A removed admin must not be able to suspend everyone who could lift its suspensions.
            let user_id = self.get_user_id();
            let is_suspended = |history: &MembershipHistory| {
                history
                    .roster
                    .iter_suspensions()
                    .any(|suspension| suspension.membership.user_id == user_id)
            };
            let is_small = batches.iter().map(Vec::len).sum::<usize>() <= MAX_VOID_ADDITION_BYTES;
            // Only the invitees of the lost device can bring a restarted group's history back.
            let is_restarted = self.is_group_restarted(group_id)?;
            // A departed member appends no device removal, so its roster cannot void what such a device adds.
            // One that never joined has nothing to hand over, and no roster without those additions.
            let mut removed_devices = BTreeSet::new();
            if self.get_stored_group(group_id)?.state == GroupState::Left
                && !self.is_departure_adopted(group_id)?
            {
                let devices = self.list_devices()?.into_iter().filter(|device| {
                    matches!(device.state, DeviceState::Revoked | DeviceState::Suspended)
                        && !device.is_local
                });
                removed_devices.extend(devices.map(|device| (user_id, device.device_id)));
            }
            // The last departed member's other device may bring the additions that continue the group.
            let record = self.get_stored_group(group_id)?;
            let is_departed_own_device = record.state == GroupState::Left
                && peer.membership == record.membership
                && (previous.roster.iter_members()).all(|(_, role)| role == Role::Mirror);
            let is_kept = |(is_member, history): &(bool, Arc<MembershipHistory>)| {
                was_member
                    || (*is_member
                        || is_small && history.has_new_void_addition(&previous)
                        || is_handover && history.has_new_uncut_operation(&previous)
                        || is_departed_own_device && count_members(history) > count_members(&previous)
                        // A revoked device can present an earlier certificate. Its handover takes only
                        // other users' operations.
                        || count_members(history) < count_members(&previous)
                            && (is_handover || !is_device_revoked(&history.roster, peer)))
                        && (*is_member || !is_suspended(history))
                        // A revoked device must not act through a party that it has added since.
                        && (*is_member
                            || is_restarted
                            || is_handover && history.has_new_uncut_operation(&previous)
                            || !history.has_new_revoked_restriction(&previous))
                        && !history.has_backdated_departure(&previous)
                        && !history.has_new_addition_by(&previous, &removed_devices)
                        && (is_restarted || !history.has_new_barred_addition(&previous))
            };
            (is_member, history) = match imported
                .map_err(Into::into)
                .and_then(|()| read_roster(self))
            {
                Ok(outcome) if is_kept(&outcome) => outcome,
                result => {
                    self.store.rollback_savepoint(savepoint)?;
                    return result.map(|(_, history)| history);
                }
            };
            self.store.release_savepoint(savepoint)?;
        }
        let is_trusted = is_member
            || was_member && !self.is_reported_removed(group_id, peer, &history)?
            || self.depends_on_departed_inviter(group_id, peer, &history)?;
        if is_trusted {
            self.reconsider_pending_decline(group_id, &history)?;
            self.update_departure_wait(group_id)?;
        }
        let has_new_key = (is_trusted || is_handover) && self.insert_epoch_keys(group_id, keys)?;
        if is_trusted {
            self.append_pending_departure(group_id)?;
        }
        if is_trusted && self.get_stored_group(group_id)?.state == GroupState::Joining {
            self.complete_join(group_id)?;
        } else if has_new_key {
            self.recompute_group_state(group_id)?;
        } else {
            self.recompute_outdated_group_state(group_id)?;
        }
        Ok(history)
    }

    /// Whether this device is joining, `peer` is of the user that invited it and has left, and no
    /// other member has joined, so that nobody else can admit it.
    fn depends_on_departed_inviter(
        &self,
        group_id: GroupId,
        peer: &Author,
        history: &MembershipHistory,
    ) -> Result<bool> {
        let (record, roster) = (self.get_stored_group(group_id)?, &history.roster);
        let inviter = (record.invitation.as_ref()).map(|invitation| invitation.get_signer());
        let mut is_dependent = record.state == GroupState::Joining
            && inviter == Some(peer.membership)
            && history.has_left(peer.membership)
            && !roster.is_device_barred(peer)
            && roster.get_role(&record.membership) >= Some(Role::Member)
            && !roster.is_removed(&record.membership);
        for (member, role) in roster.iter_members() {
            is_dependent = is_dependent
                && (member == record.membership
                    || role == Role::Mirror
                    || !self.has_any_log(group_id, member)?);
        }
        Ok(is_dependent)
    }

    /// Makes this device a member if it now holds its own addition and a key.
    pub(in crate::app) fn complete_join(&mut self, group_id: GroupId) -> Result<()> {
        if self.would_resume_ended_admission(group_id)? {
            return self.recompute_group_state(group_id);
        }
        let history = self.load_membership_history(group_id)?;
        self.update_stored_group(group_id, |record| {
            // The addition to a later admission may be void or lost. If the peer is only behind, the
            // device moves to that admission when the earlier one ends.
            let (roster, membership) = (&history.roster, &record.membership);
            let is_active = matches!(
                roster.get_user_standing(&membership.user_id),
                Standing::Active(..)
            );
            if (is_active || roster.get_role(membership).is_some()) && !record.keys.is_empty() {
                (record.state, record.remover) = (GroupState::Member, None);
            }
        })?;
        self.recompute_group_state(group_id)?;
        if self.get_stored_group(group_id)?.state == GroupState::Member {
            self.delete_refusal_source(group_id)?;
            self.delete_tombstone(group_id)?;
            RefusedPeers::delete(&mut self.store, group_id)?;
            self.record_acceptance(group_id)?;
            self.push_action(Action::PrioritizeTopic(Topic::Group(group_id)));
            self.announce_message_log(group_id)?;
            self.announce_name(group_id, NameUpdate::OnJoin)?;
        }
        Ok(())
    }

    /// Stores those of `keys` that an operation commits to. Returns whether any was new.
    pub(in crate::app) fn insert_epoch_keys(
        &mut self,
        group_id: GroupId,
        keys: Vec<EpochKey>,
    ) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        // A departed member may be the last one that can open a mirror's key package.
        let needs_keys =
            self.get_stored_group(group_id)?.is_active() || self.awaits_receipts(group_id);
        self.update_stored_group(group_id, |record| {
            let mut has_new_key = false;
            for key in keys {
                let epoch_id = key.compute_epoch_id();
                if history.roster.is_known_epoch(&epoch_id) && needs_keys {
                    has_new_key |= record.keys.insert(key);
                    has_new_key |= record
                        .unconfirmed_keys
                        .get(&epoch_id)
                        .is_some_and(|key| record.keys.insert(key.clone()));
                }
            }
            has_new_key
        })
    }
}
