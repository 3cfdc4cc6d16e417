//! The invitee's side of an invitation.

use std::cmp::Ordering;

use shardfeed_core::group::{
    Envelope, EpochKey, GroupLink, Invitation, InviteCodeError, JoinRefusal, Role,
};
use shardfeed_core::replica::HeadChange;
use shardfeed_core::{GroupId, UserId};

use crate::app::membership::GroupState;
use crate::app::settings::SharedGroup;
use crate::app::{Action, App, Service};
use crate::{Error, Event, Reason, Result};

shardfeed_store::define_tables! {
    /// The groups for which the inbox holds an invitation that arrived before the end of the present admission.
    const DEFERRED_INVITATIONS: Table<GroupId, ()> = ("deferred invitations/v1", Copied, User);
    /// Set once an invitation has arrived that may be for an earlier device whose key this one lacks.
    const UNOPENED_INVITATIONS: Table<(), ()> = ("unopened invitations/v1", Copied, User);
}

/// Envelopes for further groups are ignored while this many invitations are unanswered.
pub(in crate::app) const MAX_UNANSWERED_INVITATIONS: usize = 1000;

impl App {
    /// Accepts an invitation that arrived in the inbox. The state becomes `member` once this device
    /// reaches any member or mirror.
    pub fn join_group(&mut self, group_id: GroupId) -> Result<()> {
        match self.get_listed_record(group_id)?.state {
            GroupState::Member => return Ok(()),
            GroupState::Left | GroupState::Excluded => {
                return Err(Error::Forbidden(format!(
                    "this user's membership of group {group_id} has ended; joining needs a new invitation"
                )));
            }
            GroupState::Invited | GroupState::Joining => {}
        }
        self.update_stored_group(group_id, |record| record.state = GroupState::Joining)?;
        self.bar_revoked_devices(group_id)?;
        self.share_group(group_id)?;
        self.recompute_group_state(group_id)?;
        self.push_action(Action::PrioritizeService(Service::GroupControl(group_id)));
        Ok(())
    }

    /// Accepts the invitation in `invite_code`, which must have been issued to this user. For the
    /// code of a group link, it asks for an invitation.
    pub fn join_group_by_code(&mut self, invite_code: &str) -> Result<GroupId> {
        let invitation = match GroupLink::parse_code(invite_code) {
            Ok(link) => return self.request_invitation(link),
            Err(InviteCodeError::WrongPrefix) => Invitation::parse_code(invite_code),
            Err(error) => Err(error),
        };
        let invitation = invitation.map_err(|error| Reason::InvalidCode.to_error(error))?;
        let group_id = invitation.descriptor.compute_group_id();
        let preview = invitation.preview.clone();
        let removed_parties = invitation.removed_parties.clone();
        let inviter_id = invitation.attestation.get_signer().user_id;
        let group = self.verify_invitation(invitation)?;
        if !self
            .get_stored_group(group_id)
            .is_ok_and(|record| record.is_active())
        {
            self.require_unblocked(inviter_id)?;
        }
        self.replace_unconfirmed_admission(&group, true)?;
        if (self.get_stored_group(group_id))
            .is_ok_and(|record| record.membership == group.membership)
        {
            self.withdraw_pending_decline(group_id)?;
        }
        if self
            .get_stored_group(group_id)
            .is_ok_and(|record| record.invitation != group.invitation)
        {
            self.reopen_membership(group_id, &group)?;
        }
        self.advance_membership(group.clone())?;
        // The removal proof that ends the present admission may arrive later.
        if self.get_stored_group(group_id)?.membership < group.membership {
            self.accept_later_admission(group)?;
        }
        self.share_removed_parties(group_id, removed_parties)?;
        self.apply_preview(group_id, preview)?;
        self.join_group(group_id)?;
        Ok(group_id)
    }

    /// Handles a new invitation to a membership that this device considers ended. An exclusion may
    /// have proved void, and a departure may have reached only a member that was itself removed.
    fn reopen_membership(&mut self, group_id: GroupId, group: &SharedGroup) -> Result<()> {
        let holds_departure = self
            .load_membership_history(group_id)?
            .has_left(group.membership)
            || self.is_departure_pending(group_id)?;
        self.update_stored_group(group_id, |record| {
            if record.membership == group.membership && record.state != GroupState::Member {
                record.invitation = group.invitation.clone();
                match record.state {
                    GroupState::Excluded => {
                        (record.state, record.is_checking_removal) = (GroupState::Joining, false)
                    }
                    GroupState::Left => {
                        record.is_checking_removal = holds_departure || record.remover.is_some()
                    }
                    _ => {}
                }
            }
        })
    }

    /// Makes the control channel urgent if this device still lacks the group's keys. It has no
    /// effect before the device is linked.
    pub(in crate::app) fn prioritize_pending_join(&mut self, group_id: GroupId) -> Result<()> {
        if self.get_stored_group(group_id)?.state == GroupState::Joining {
            self.push_action(Action::PrioritizeService(Service::GroupControl(group_id)));
        }
        Ok(())
    }

    fn verify_invitation(&self, invitation: Invitation) -> Result<SharedGroup> {
        let (membership, role) = invitation
            .verify_invitee()
            .ok_or_else(|| Error::InvalidArgument("invite_code has an invalid signature".into()))?;
        if membership.user_id != self.get_user_id() {
            return Err(Error::Forbidden(format!(
                "invite_code was issued to user {}, not to this user",
                membership.user_id
            )));
        }
        let descriptor = match role {
            Role::Mirror => invitation.descriptor.to_mirror_form(),
            _ => invitation.descriptor,
        };
        // The group id of a mirror's form authenticates nothing, so it must match what is known.
        if self
            .get_stored_group(descriptor.compute_group_id())
            .is_ok_and(|record| record.descriptor.to_mirror_form() != descriptor.to_mirror_form())
        {
            return Err(Error::InvalidArgument(
                "invite_code contradicts a known group".into(),
            ));
        }
        Ok(SharedGroup {
            descriptor,
            membership,
            state: GroupState::Invited,
            role,
            invitation: Some(Box::new(invitation.attestation)),
        })
    }

    /// Opens the envelopes that arrived for this user. Those for other devices do not open.
    pub(in crate::app) fn handle_inbox_heads(
        &mut self,
        user_id: UserId,
        heads: &[HeadChange],
    ) -> Result<()> {
        let is_own = user_id == self.get_user_id();
        if is_own
            || self
                .groups
                .invite_url_watches
                .list_issuers()
                .contains(&user_id)
        {
            // A later envelope has a greater priority, and replaces the preview of an earlier one.
            let mut heads = Vec::from_iter(heads);
            heads.sort_by_key(|change| change.head.sequence);
            for change in heads {
                match self.store.get_envelope(&user_id, &change.head.log_id)? {
                    Some(sealed) if is_own => {
                        self.open_envelope(&sealed)?;
                        self.record_unopened_invitation(&sealed)?;
                    }
                    Some(sealed) => self.open_join_request(user_id, &sealed)?,
                    None => {}
                }
            }
        }
        self.repeat_evicted_invitations(user_id)
    }

    /// Records `sealed` if only the recovery phrase can open it here.
    fn record_unopened_invitation(&mut self, sealed: &[u8]) -> Result<()> {
        let user_id = self.get_user_id();
        if !self.can_unlock_device_keys()
            || !Envelope::has_invitation_tag(sealed)
            || (self.list_decryption_keys()?.iter())
                .any(|key| Envelope::open(&user_id, key, sealed).is_some())
        {
            return Ok(());
        }
        self.push_action(Action::Emit(Event::Devices));
        Ok(self.store.put_row(UNOPENED_INVITATIONS, &(), &())?)
    }

    /// Whether an invitation arrived that none of this device's keys opened.
    pub(crate) fn has_unopened_invitation(&self) -> Result<bool> {
        Ok(self.store.has_row(UNOPENED_INVITATIONS, &())?)
    }

    pub(crate) fn clear_unopened_invitations(&mut self) -> Result<()> {
        self.store.delete_row(UNOPENED_INVITATIONS, &())?;
        Ok(())
    }

    /// Opens the stored envelopes again, after a recovery yielded the key of another device.
    pub(crate) fn reopen_own_envelopes(&mut self) -> Result<()> {
        let envelopes = self.store.list_envelopes(&self.get_user_id())?;
        envelopes
            .iter()
            .try_for_each(|(_, sealed)| self.open_envelope(sealed))
    }

    /// Handles the invitations by `user_id` that arrived during a block.
    pub(crate) fn resume_invitations(&mut self, user_id: UserId) -> Result<()> {
        self.reopen_invitations(|invitation| invitation.attestation.get_signer().user_id == user_id)
    }

    /// Handles the invitations that preceded the end of the present admission, once another device
    /// has ended it. Returns whether the admission changed.
    pub(in crate::app) fn handle_deferred_invitations(
        &mut self,
        group_id: GroupId,
    ) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        let (state, membership, remover) = (record.state, record.membership, record.remover);
        if !record.has_ended()
            || record.role == Role::Mirror
            || self.require_active_device().is_err()
            || !self.store.has_row(DEFERRED_INVITATIONS, &group_id)?
        {
            return Ok(false);
        }
        // A former member's invitation must not cancel a departure that this device has to deliver.
        let departed_member = (self
            .load_membership_history(group_id)?
            .find_departed_member(membership))
        .or(remover);
        if state == GroupState::Left
            && departed_member
                .is_none_or(|departed_member| departed_member.device_id == self.get_device_id())
        {
            return Ok(false);
        }
        self.delete_deferred_invitations(group_id)?;
        self.reopen_invitations(|invitation| invitation.descriptor.compute_group_id() == group_id)?;
        Ok(self.get_stored_group(group_id)?.membership != membership)
    }

    pub(in crate::app) fn delete_deferred_invitations(&mut self, group_id: GroupId) -> Result<()> {
        self.store.delete_row(DEFERRED_INVITATIONS, &group_id)?;
        Ok(())
    }

    /// Receives again each stored invitation to a new admission that `is_selected`.
    fn reopen_invitations(&mut self, is_selected: impl Fn(&Invitation) -> bool) -> Result<()> {
        let (own_id, keys) = (self.get_user_id(), self.list_decryption_keys()?);
        for (_, sealed) in self.store.list_envelopes(&own_id)? {
            // An invitation to a known admission would reopen it after an exclusion.
            if let Some(envelope) = keys
                .iter()
                .find_map(|key| Envelope::open(&own_id, key, &sealed))
                && is_selected(&envelope.invitation)
                && let Some((membership, _)) = envelope.invitation.verify_invitee()
                && !(self.get_stored_group(envelope.invitation.descriptor.compute_group_id()))
                    .is_ok_and(|record| record.membership >= membership)
            {
                self.receive_envelope(envelope)?;
            }
        }
        Ok(())
    }

    fn open_envelope(&mut self, sealed: &[u8]) -> Result<()> {
        let (user_id, keys) = (self.get_user_id(), self.list_decryption_keys()?);
        self.open_join_request(user_id, sealed)?;
        self.open_check_request(&keys, sealed)?;
        self.open_community_envelope(sealed)?;
        if let Some(refusal) = keys
            .iter()
            .find_map(|key| JoinRefusal::open(&user_id, key, sealed))
        {
            return self.receive_join_refusal(refusal);
        }
        let envelope = keys
            .iter()
            .find_map(|key| Envelope::open(&user_id, key, sealed));
        envelope.map_or(Ok(()), |envelope| self.receive_envelope(envelope))
    }

    pub(in crate::app) fn receive_envelope(
        &mut self,
        Envelope { invitation, keys }: Envelope,
    ) -> Result<()> {
        let group_id = invitation.descriptor.compute_group_id();
        let mut unanswered_count = 0;
        for (id, record) in self.groups.registry.iter() {
            unanswered_count +=
                usize::from(record.state == GroupState::Invited && self.is_listed(id)?);
        }
        if self
            .store
            .is_blocked(&invitation.attestation.get_signer().user_id)?
            || unanswered_count >= MAX_UNANSWERED_INVITATIONS
                && !self.groups.registry.contains(&group_id)
        {
            return Ok(());
        }
        let preview = invitation.preview.clone();
        let removed_parties = invitation.removed_parties.clone();
        let Ok(group) = self.verify_invitation(invitation) else {
            return Ok(());
        };
        self.replace_unconfirmed_admission(&group, false)?;
        if self.may_replace_invitation(&group)? {
            self.reopen_membership(group_id, &group)?;
        }
        let membership = group.membership;
        let has_advanced = self.advance_membership(group)?;
        match self.get_stored_group(group_id)?.membership.cmp(&membership) {
            Ordering::Less => self.store.put_row(DEFERRED_INVITATIONS, &group_id, &())?,
            Ordering::Equal => self.share_removed_parties(group_id, removed_parties)?,
            Ordering::Greater => {}
        }
        if has_advanced && self.require_active_device().is_ok() {
            // The inviter may not have known all of this user's devices.
            self.share_group(group_id)?;
        }
        self.apply_preview(group_id, preview)?;
        self.insert_unconfirmed_keys(group_id, keys)
    }

    /// Stores secrets that are used once a member or mirror has supplied their sync keys.
    pub(crate) fn insert_unconfirmed_keys(
        &mut self,
        group_id: GroupId,
        keys: Vec<EpochKey>,
    ) -> Result<()> {
        if self.get_stored_group(group_id).is_err() {
            return Ok(());
        }
        self.update_stored_group(group_id, |record| {
            for key in keys {
                let is_confirmed = record.keys.get(&key.compute_epoch_id()).is_some();
                if is_confirmed {
                    record.keys.insert(key)
                } else {
                    record.unconfirmed_keys.insert(key)
                };
            }
        })?;
        self.recompute_group_state(group_id)
    }
}
