//! The inviter's side of an invitation: offering it to the invitee's inbox.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::MAX_ENVELOPE_BYTES;
use shardfeed_core::crypto::EncryptionKey;
use shardfeed_core::group::{
    Change, Envelope, Invitation, MAX_ENVELOPE_RECIPIENTS, Membership, Role, Standing, Statement,
};
use shardfeed_core::{DeviceId, GroupId, Hash, LogId, UserId};

use crate::Result;
use crate::app::App;
use crate::app::membership::{GroupState, MembershipHistory};
use crate::app::social::InboxInterest;

shardfeed_store::define_tables! {
    const PENDING_INVITATIONS: Table<(UserId, GroupId), PendingInvitation> = ("group offers/v1", Copied, User);
    const REINSTATEMENTS: Table<Hash, ()> = ("group reinstatements/v1", Copied, User);
}

/// The most epoch secrets in one envelope. The invitee requests any others.
const MAX_ENVELOPE_KEYS: usize = 64;

/// How often in a row one pending invitation is inserted again after a full inbox evicted it. The bound
/// pauses the competition between more inviters than an inbox holds.
const MAX_INVITATION_REPEATS: u32 = 8;

/// An invitation whose invitee has not been seen in the group.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::app) struct PendingInvitation {
    membership: Membership,
    invitation: Invitation,
    /// The invitee's devices for which an envelope was sealed.
    sealed_devices: Vec<DeviceId>,
    envelopes: Vec<(LogId, Vec<u8>)>,
    repeat_count: u32,
}

impl App {
    pub(in crate::app) fn start_pending_invitations(&mut self) -> Result<()> {
        for (_, pending_invitation) in self.store.list_rows(PENDING_INVITATIONS)? {
            let user_id = pending_invitation.membership.user_id;
            self.groups.pending_invitations.insert(
                (
                    user_id,
                    pending_invitation.invitation.descriptor.compute_group_id(),
                ),
                pending_invitation,
            );
            self.update_invitee_subscriptions(user_id);
        }
        Ok(())
    }

    /// Signs an invitation and keeps it in the invitee's inbox until the invitee appears in the group.
    pub(in crate::app) fn offer_invitation(
        &mut self,
        group_id: GroupId,
        membership: Membership,
        role: Role,
    ) -> Result<Invitation> {
        self.offer_statement(
            group_id,
            Statement::Invited(membership, role),
            membership,
            role,
        )
    }

    /// Like [`Self::offer_invitation`], with a `statement` that names `membership` in `role`.
    pub(in crate::app) fn offer_statement(
        &mut self,
        group_id: GroupId,
        statement: Statement,
        membership: Membership,
        role: Role,
    ) -> Result<Invitation> {
        let attestation = self.sign_statement(group_id, statement)?;
        if role != Role::Mirror {
            self.record_own_invitation(group_id)?;
        }
        let descriptor = &self.get_stored_group(group_id)?.descriptor;
        let invitation = Invitation {
            descriptor: if role == Role::Mirror {
                descriptor.to_mirror_form()
            } else {
                descriptor.clone()
            },
            attestation,
            preview: self.build_preview(group_id, role)?,
            removed_parties: self.collect_removed_parties(group_id)?,
        };
        self.save_pending_invitation(
            group_id,
            PendingInvitation {
                membership,
                invitation: invitation.clone(),
                sealed_devices: Vec::new(),
                envelopes: Vec::new(),
                repeat_count: 0,
            },
        )?;
        self.set_root_watch(group_id, membership.user_id, role != Role::Mirror)?;
        self.update_invitee_subscriptions(membership.user_id);
        self.seal_pending_invitations(membership.user_id)?;
        Ok(invitation)
    }

    fn save_pending_invitation(
        &mut self,
        group_id: GroupId,
        pending_invitation: PendingInvitation,
    ) -> Result<()> {
        let user_id = pending_invitation.membership.user_id;
        self.store.put_row(
            PENDING_INVITATIONS,
            &(user_id, group_id),
            &pending_invitation,
        )?;
        self.groups
            .pending_invitations
            .insert((user_id, group_id), pending_invitation);
        Ok(())
    }

    pub(super) fn withdraw_pending_invitation(
        &mut self,
        user_id: UserId,
        group_id: GroupId,
    ) -> Result<()> {
        if self
            .groups
            .pending_invitations
            .remove(&(user_id, group_id))
            .is_some()
        {
            self.store
                .delete_row(PENDING_INVITATIONS, &(user_id, group_id))?;
            self.update_invitee_subscriptions(user_id);
        }
        Ok(())
    }

    /// Withdraws the pending invitation to `membership`, one of whose logs has changed.
    pub(in crate::app) fn acknowledge_offer(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<()> {
        match self
            .groups
            .pending_invitations
            .get(&(membership.user_id, group_id))
        {
            Some(pending_invitation) if pending_invitation.membership == membership => {
                self.withdraw_pending_invitation(membership.user_id, group_id)
            }
            _ => Ok(()),
        }
    }

    pub(in crate::app) fn list_pending_invitations(
        &self,
        user_id: UserId,
    ) -> Vec<(GroupId, PendingInvitation)> {
        let range = (user_id, GroupId([0; 32]))..=(user_id, GroupId([u8::MAX; 32]));
        self.groups
            .pending_invitations
            .range(range)
            .map(|((_, group_id), pending_invitation)| (*group_id, pending_invitation.clone()))
            .collect()
    }

    pub(in crate::app) fn update_root_interest(&mut self, user_id: UserId) {
        let is_interested = !self.list_pending_invitations(user_id).is_empty()
            || self.groups.root_watches.contains_user(user_id)
            || self.groups.sent_requests.needs_root(user_id);
        self.set_root_interest(user_id, is_interested);
    }

    /// Lists the users whom this device invited to the group and who have not appeared in it.
    pub(in crate::app) fn list_invitee_ids(&self, group_id: GroupId) -> Vec<UserId> {
        let pending_invitations = self
            .groups
            .pending_invitations
            .keys()
            .filter(|pending_invitation| pending_invitation.1 == group_id);
        pending_invitations.map(|(user_id, _)| *user_id).collect()
    }

    /// Lists the devices of `user_id` to which the invitation to the group was sealed.
    pub(in crate::app) fn list_offered_devices(
        &self,
        group_id: GroupId,
        user_id: UserId,
    ) -> &[DeviceId] {
        let pending_invitation = self.groups.pending_invitations.get(&(user_id, group_id));
        pending_invitation.map_or(&[], |pending_invitation| &pending_invitation.sealed_devices)
    }

    pub(super) fn update_invitee_subscriptions(&mut self, user_id: UserId) {
        let has_pending_invitation = !self.list_pending_invitations(user_id).is_empty();
        self.update_root_interest(user_id);
        let is_watched = self
            .groups
            .invite_url_watches
            .list_issuers()
            .contains(&user_id);
        let interest = (is_watched.then_some(InboxInterest::Read))
            .or(has_pending_invitation.then_some(InboxInterest::Write));
        self.set_inbox_interest(user_id, interest);
    }

    /// Lists the invitee and the id of each envelope of the pending invitations.
    pub(in crate::app) fn list_pending_envelope_ids(&self) -> Vec<(UserId, LogId)> {
        let pending_invitations = self.groups.pending_invitations.iter();
        Vec::from_iter(pending_invitations.flat_map(|((user_id, _), pending)| {
            (pending.envelopes.iter()).map(|(envelope_id, _)| (*user_id, *envelope_id))
        }))
    }

    /// Returns the bytes of the envelope `envelope_id`, if its invitation to `user_id` is pending.
    pub(in crate::app) fn find_pending_envelope(
        &self,
        user_id: UserId,
        envelope_id: LogId,
    ) -> Option<&[u8]> {
        let range = (user_id, GroupId([0; 32]))..=(user_id, GroupId([u8::MAX; 32]));
        (self.groups.pending_invitations.range(range))
            .flat_map(|(_, pending_invitation)| &pending_invitation.envelopes)
            .find_map(|(id, sealed)| (*id == envelope_id).then_some(&sealed[..]))
    }

    /// Seals each pending invitation for `user_id` to those of the user's known live devices that lack it.
    pub(in crate::app) fn seal_pending_invitations(&mut self, user_id: UserId) -> Result<()> {
        for (group_id, pending_invitation) in self.list_pending_invitations(user_id) {
            let mut devices = self.store.list_recipient_devices(&user_id)?;
            devices.retain(|device| {
                !pending_invitation
                    .sealed_devices
                    .contains(&device.device_id)
            });
            devices.truncate(MAX_ENVELOPE_RECIPIENTS - pending_invitation.sealed_devices.len());
            if devices.is_empty() {
                continue;
            }
            self.recompute_outdated_group_state(group_id)?;
            if let Some(mut pending_invitation) = self
                .groups
                .pending_invitations
                .get(&(user_id, group_id))
                .cloned()
            {
                (pending_invitation.sealed_devices)
                    .extend(devices.iter().map(|device| device.device_id));
                let keys = devices.iter().map(|device| device.encryption_key);
                self.seal_pending_invitation(group_id, pending_invitation, keys.collect())?;
            }
        }
        Ok(())
    }

    /// Replaces the envelopes of the group's pending invitations that name other mirrors than those
    /// that serve it.
    pub(in crate::app) fn update_invitation_mirrors(&mut self, group_id: GroupId) -> Result<()> {
        let invitee_ids = self.list_invitee_ids(group_id);
        if invitee_ids.is_empty() || self.get_stored_group(group_id)?.state != GroupState::Member {
            return Ok(());
        }
        let (mirror_ids, history) = (
            self.list_serving_mirrors(group_id)?,
            self.load_membership_history(group_id)?,
        );
        for user_id in invitee_ids {
            let pending_invitation = &self.groups.pending_invitations[&(user_id, group_id)];
            if pending_invitation.invitation.preview.mirror_ids == mirror_ids
                || history.roster.get_role(&pending_invitation.membership) < Some(Role::Member)
                || history.roster.is_removed(&pending_invitation.membership)
            {
                continue;
            }
            let mut devices = self.store.list_recipient_devices(&user_id)?;
            devices.retain(|device| {
                pending_invitation
                    .sealed_devices
                    .contains(&device.device_id)
            });
            if !devices.is_empty() {
                let pending_invitation = PendingInvitation {
                    envelopes: Vec::new(),
                    ..pending_invitation.clone()
                };
                let keys = devices.iter().map(|device| device.encryption_key);
                self.seal_pending_invitation(group_id, pending_invitation, keys.collect())?;
            }
        }
        Ok(())
    }

    /// Adds an envelope for `recipient_keys` to `pending_invitation` and to its invitee's inbox.
    fn seal_pending_invitation(
        &mut self,
        group_id: GroupId,
        mut pending_invitation: PendingInvitation,
        recipient_keys: Vec<EncryptionKey>,
    ) -> Result<()> {
        let user_id = pending_invitation.membership.user_id;
        let role = self
            .load_membership_history(group_id)?
            .roster
            .get_role(&pending_invitation.membership);
        let role = role.unwrap_or(Role::Mirror);
        pending_invitation.invitation.preview = self.build_preview(group_id, role)?;
        pending_invitation.invitation.removed_parties = self.collect_removed_parties(group_id)?;
        // Only with a mirror can the invitee join without meeting a holder of the secrets.
        let record = self.get_stored_group(group_id)?;
        let key_count = if record.mirror_count > 0 && role >= Role::Member {
            MAX_ENVELOPE_KEYS
        } else {
            0
        };
        let keys = record
            .get_current_key()
            .into_iter()
            .chain(record.keys.iter().map(|(_, key)| key));
        let envelope = Envelope {
            invitation: pending_invitation.invitation.clone(),
            keys: keys.take(key_count).cloned().collect(),
        };
        let sealed = envelope.seal(&user_id, recipient_keys.into_iter(), &mut self.rng);
        if sealed.len() <= MAX_ENVELOPE_BYTES {
            let envelope_id = self.store.insert_envelope(&user_id, &sealed)?;
            pending_invitation.envelopes.push((envelope_id, sealed));
            self.upload_invitation(user_id, envelope_id);
            self.restart_repetition_timer();
        } else {
            tracing::warn!(%user_id, "the invitation is too large for an inbox");
        }
        self.save_pending_invitation(group_id, pending_invitation)
    }

    pub(super) fn repeat_evicted_invitations(&mut self, user_id: UserId) -> Result<()> {
        for (group_id, mut pending_invitation) in self.list_pending_invitations(user_id) {
            let previous_count = pending_invitation.repeat_count;
            for (envelope_id, sealed) in &pending_invitation.envelopes {
                if pending_invitation.repeat_count < MAX_INVITATION_REPEATS
                    && self.store.get_envelope(&user_id, envelope_id)?.is_none()
                {
                    self.store.insert_envelope(&user_id, sealed)?;
                    // An inbox that is full up to its ceiling takes nothing until that is raised.
                    let stored = self.store.get_envelope(&user_id, envelope_id)?;
                    pending_invitation.repeat_count += u32::from(stored.is_some());
                }
            }
            if pending_invitation.repeat_count > previous_count {
                self.save_pending_invitation(group_id, pending_invitation)?;
            }
        }
        Ok(())
    }

    /// Allows each pending invitation that has reached [`MAX_INVITATION_REPEATS`] one more repetition.
    pub(super) fn resume_exhausted_invitations(&mut self) -> Result<()> {
        let mut user_ids = BTreeSet::new();
        for ((user_id, _), pending_invitation) in &mut self.groups.pending_invitations {
            if pending_invitation.repeat_count >= MAX_INVITATION_REPEATS {
                pending_invitation.repeat_count = MAX_INVITATION_REPEATS - 1;
                user_ids.insert(*user_id);
            }
        }
        (user_ids.into_iter()).try_for_each(|user_id| self.repeat_evicted_invitations(user_id))
    }

    /// Withdraws the pending invitations to invitees that are not on the roster, and all pending
    /// invitations once this user is removed. A departed member keeps them during its handover, because its
    /// invitees may be the only receivers.
    pub(in crate::app) fn withdraw_obsolete_invitations(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let is_active = record.is_active()
            || record.state == GroupState::Left && self.is_handing_over(group_id)?;
        let pending_invitations = self.groups.pending_invitations.iter().filter(
            |((_, offer_group_id), pending_invitation)| {
                *offer_group_id == group_id
                    && (!is_active
                        || history.roster.is_removed(&pending_invitation.membership)
                        || history
                            .roster
                            .get_role(&pending_invitation.membership)
                            .is_none())
            },
        );
        let user_ids: Vec<_> = pending_invitations
            .map(|((user_id, _), _)| *user_id)
            .collect();
        for user_id in user_ids {
            self.withdraw_pending_invitation(user_id, group_id)?;
        }
        self.update_invitation_mirrors(group_id)
    }

    /// Invites the refusing mirror `mirror_id` once per void addition of its membership. It has deleted
    /// the group, and returns in that admission only by an invitation.
    pub(in crate::app) fn reinstate_mirror(
        &mut self,
        group_id: GroupId,
        mirror_id: UserId,
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        let Standing::Active(membership, Role::Mirror) =
            history.roster.get_user_standing(&mirror_id)
        else {
            return Ok(());
        };
        if self
            .get_stored_group(group_id)?
            .require_role(Role::Admin)
            .is_err()
            || !self.is_device_linked()
        {
            return Ok(());
        }
        let valid_operations = history.roster.iter_valid_operations(&history.graph);
        let valid_ids = BTreeSet::from_iter(valid_operations.map(|operation| operation.source.id));
        for operation in history.graph.iter() {
            let id = operation.source.id;
            if operation.change.get_invitees().contains(&membership)
                && !valid_ids.contains(&id)
                && !self.store.has_row(REINSTATEMENTS, &id)?
            {
                self.store.put_row(REINSTATEMENTS, &id, &())?;
                self.offer_invitation(group_id, membership, Role::Mirror)?;
            }
        }
        Ok(())
    }

    /// Invites again the members whose exclusion proved void. They may have accepted its removal proof and
    /// closed the control channel, so only their inbox reaches them.
    pub(in crate::app) fn reinstate_members(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        if self.get_stored_group(group_id)?.role != Role::Admin {
            return Ok(());
        }
        for operation in history.graph.iter() {
            if let Change::Remove { membership, .. } = operation.change
                && membership.user_id != self.get_user_id()
                && let Standing::Active(active, role) =
                    history.roster.get_user_standing(&membership.user_id)
                && active == membership
                && !self.store.has_row(REINSTATEMENTS, &operation.source.id)?
            {
                self.store
                    .put_row(REINSTATEMENTS, &operation.source.id, &())?;
                self.offer_invitation(group_id, membership, role.min(Role::Member))?;
            }
        }
        Ok(())
    }
}
