//! Leaving a group.
//!
//! A departure voids the user's operations beyond its cut-offs, and this device may lack those of
//! the user's other devices. It is therefore appended in the control session that delivers it,
//! after the peer's membership logs and the user's settings have arrived, or for a bundle.

use shardfeed_core::group::{Author, Membership, Role, Standing, Statement};
use shardfeed_core::{DeviceId, GroupId, Topic, UserId};

use super::GroupState;
use crate::app::control::{AuthorizationResult, ControlSession};
use crate::app::identity::DeviceState;
use crate::{App, Error, Result};

shardfeed_store::define_tables! {
    /// Maps a group and a device to the admission that the device shared as left.
    const DEPARTURE_SHARERS: Table<(GroupId, DeviceId), (DeviceId, u32)> =
        ("departure sharers/v1", Copied, User);
}

impl App {
    /// Declines an invitation, which removes this user from the group's roster. An earlier direct
    /// conversation with the inviter stays, and so do the messages from an earlier membership.
    pub fn decline_invitation(&mut self, group_id: GroupId) -> Result<()> {
        if self.get_group(group_id)?.state == GroupState::Member {
            return Err(Error::Conflict(format!(
                "the invitation to group {group_id} was accepted; leave the group instead"
            )));
        }
        self.leave_merged_groups(group_id, |state| {
            matches!(state, GroupState::Invited | GroupState::Joining)
        })
    }

    /// Leaves the group on all of this user's devices. Each keeps the chat read-only, and passes on what
    /// the remaining members lack. It also cancels a request to join.
    /// It fails while a late message or deletion in the group awaits the user's decision.
    pub fn leave_group(&mut self, group_id: GroupId) -> Result<()> {
        for group_id in self.list_merged_groups(group_id) {
            self.require_decided_deletions(group_id)?;
            self.require_decided_messages(group_id)?;
        }
        self.leave_merged_groups(group_id, |_| true)
    }

    /// Leaves those groups of the conversation `group_id` whose state `is_selected`.
    fn leave_merged_groups(
        &mut self,
        group_id: GroupId,
        is_selected: fn(GroupState) -> bool,
    ) -> Result<()> {
        if self.cancel_join_request(group_id)? {
            return Ok(());
        }
        self.get_listed_record(group_id)?;
        let mut joined_ids = Vec::new();
        for group_id in self.list_merged_groups(group_id) {
            let state = self.get_stored_group(group_id)?.state;
            if is_selected(state) {
                self.leave_single_group(group_id)?;
                joined_ids.extend((state == GroupState::Member).then_some(group_id));
            }
        }
        // The user may delete the chat before the departure is appended.
        (joined_ids.into_iter()).try_for_each(|group_id| self.record_departure_state(group_id))
    }

    /// Completes the departures that release 0.2.0 postponed.
    pub(in crate::app) fn finish_postponed_departures(&mut self) -> Result<()> {
        for group_id in self.groups.registry.list_ids() {
            if self.get_details(group_id)?.has_postponed_departure
                && self.require_active_device().is_ok()
            {
                self.update_details(group_id, |details| details.has_postponed_departure = false)?;
                self.leave_single_group(group_id)?;
                self.mark_purge_requested(group_id)?;
                self.recompute_group_state(group_id)?;
            }
        }
        Ok(())
    }

    pub(in crate::app) fn leave_single_group(&mut self, group_id: GroupId) -> Result<()> {
        let state = self.get_stored_group(group_id)?.state;
        if state != GroupState::Left {
            // A departure from an earlier admission would not replace that one in the user's settings.
            if let Some(group) = self.read_later_admission(group_id)? {
                self.update_stored_group(group_id, |record| {
                    (record.membership, record.invitation) = (group.membership, group.invitation)
                })?;
            }
            self.withdraw_chat_deletion(group_id)?;
            self.start_departure_wait(group_id)?;
            self.mark_departure_pending(group_id)?;
            // A decline needs no report, and an acceptance can withdraw it.
            if state != GroupState::Invited || !self.get_stored_group(group_id)?.keys.is_empty() {
                self.publish_device_departure(group_id)?;
            }
        } else if self.is_departure_unverified(group_id)? {
            self.mark_departure_pending(group_id)?;
        }
        if state == GroupState::Invited {
            self.share_decline(group_id)?;
        } else if !self.is_declined(group_id)? {
            self.share_group(group_id)?;
        }
        self.recompute_group_state(group_id)
    }

    /// Records that `writer_id` shared the departure from `membership`. That device may never reach a
    /// member. If it is this one before a rollback, the pending departure may have been lost.
    pub(in crate::app) fn handle_shared_departure(
        &mut self,
        group_id: GroupId,
        membership: Membership,
        writer_id: DeviceId,
    ) -> Result<()> {
        let expected = (GroupState::Left, membership, None);
        if !self
            .get_stored_group(group_id)
            .is_ok_and(|record| (record.state, record.membership, record.remover) == expected)
        {
            return Ok(());
        }
        let is_own = writer_id == self.get_device_id();
        if !is_own || self.is_rolled_back() {
            let (name, value) = ((group_id, writer_id), (writer_id, membership.admission));
            self.store.put_row(DEPARTURE_SHARERS, &name, &value)?;
        }
        let may_append = if is_own {
            self.is_rolled_back()
        } else {
            !self.get_stored_group(group_id)?.keys.is_empty()
                && !self
                    .load_membership_history(group_id)?
                    .roster
                    .is_removed(&membership)
        };
        if may_append {
            self.mark_departure_pending(group_id)?;
            self.recompute_group_state(group_id)?;
        }
        self.adopt_departure(group_id)
    }

    /// Makes the primary, which never joined, append a departure that a removed device shared. No
    /// member accepts that device any more, so it may never have delivered it.
    pub(super) fn adopt_departure(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_primary() {
            return Ok(());
        }
        let mut is_adopted = false;
        for device_id in self.list_removed_sharer_ids(group_id)? {
            // Without that device's heads, the cut-offs from a stale member would void its additions.
            is_adopted |=
                self.is_declined(group_id)? || self.has_device_departure(group_id, device_id)?;
        }
        if is_adopted {
            self.mark_departure_pending(group_id)?;
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }

    /// Whether only removed devices shared the departure, and this device has not adopted it. Releases
    /// up to 0.3.0 announced no heads with it, so it is appended only if the user leaves again.
    pub(super) fn is_departure_unverified(&self, group_id: GroupId) -> Result<bool> {
        let removed_ids = self.list_removed_sharer_ids(group_id)?;
        Ok(!removed_ids.is_empty()
            && self.is_primary()
            && removed_ids == self.list_sharer_ids(group_id)?)
    }

    /// Lists the removed devices among [`Self::list_sharer_ids`], if this device has never joined and
    /// knows of the departure only from the settings.
    fn list_removed_sharer_ids(&self, group_id: GroupId) -> Result<Vec<DeviceId>> {
        let record = self.get_stored_group(group_id)?;
        if (record.state, record.remover) != (GroupState::Left, None)
            || !record.keys.is_empty()
            || record.role == Role::Mirror
        {
            return Ok(Vec::new());
        }
        let (inactive_ids, mut device_ids) = (
            self.list_inactive_device_ids(),
            self.list_sharer_ids(group_id)?,
        );
        device_ids.retain(|device_id| inactive_ids.contains(device_id));
        Ok(device_ids)
    }

    /// Whether this device has never joined the group, and knows of the departure from another one.
    pub(in crate::app) fn is_departure_adopted(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_stored_group(group_id)?.keys.is_empty()
            && !self.list_sharer_ids(group_id)?.is_empty())
    }

    /// Appends the pending departures from the groups that `is_exported` to a bundle, which may be
    /// their only way to a member. One that [may void additions](Self::may_void_additions) needs `force`.
    pub(crate) fn append_exported_departures(
        &mut self,
        is_exported: impl Fn(GroupId) -> bool,
        force: bool,
    ) -> Result<()> {
        for group_id in self.list_omitted_departures(is_exported)? {
            if force || !self.may_void_additions(group_id)? {
                self.append_departure(group_id)?;
                self.recompute_group_state(group_id)?;
            }
        }
        Ok(())
    }

    /// Lists the groups that `is_exported` and whose departure this device has yet to append.
    pub(crate) fn list_omitted_departures(
        &mut self,
        is_exported: impl Fn(GroupId) -> bool,
    ) -> Result<Vec<GroupId>> {
        let mut group_ids = Vec::new();
        for group_id in self.groups.registry.list_ids() {
            if self.is_device_linked()
                && self.can_export_topic(&Topic::Group(group_id))
                && self.is_departure_pending(group_id)?
                && !self.get_stored_group(group_id)?.keys.is_empty()
                && (self.list_merged_groups(group_id).into_iter()).any(&is_exported)
            {
                group_ids.push(group_id);
            }
        }
        Ok(group_ids)
    }

    /// Whether the user may invite, and this device may lack some of its operations: it was restored
    /// once, or [has another device of its user](Self::has_uncut_own_device). No member's operations
    /// precede an export.
    fn may_void_additions(&mut self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        let may_invite = record.role == Role::Admin
            || (record.descriptor).allows_addition(
                record.role,
                &UserId::default().into(),
                Role::Member,
            )
            || !(self.list_announced_heads(group_id, record.membership)?).is_empty();
        Ok(may_invite
            && (!self.is_only_generation(&self.list_inactive_device_ids())?
                || self.has_uncut_own_device(group_id)?))
    }

    /// Whether the user has another device whose valid operations this one may lack. A revocation's
    /// cut-offs already void those that this device did not hold.
    fn has_uncut_own_device(&mut self, group_id: GroupId) -> Result<bool> {
        let (own, history) = (
            self.get_own_author(group_id)?,
            self.load_membership_history(group_id)?,
        );
        Ok(self.list_devices()?.iter().any(|device| {
            let device_id = device.device_id;
            !device.is_local
                && (device.state != DeviceState::Revoked
                    || !(history.roster).has_revocation_cut_offs(&Author { device_id, ..own }))
        }))
    }

    /// Whether the departure waits for the user's settings, or came from them and waits until the
    /// first removal check for its removal proof. A second departure can void operations.
    pub(in crate::app) fn is_departure_deferred(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(self.get_departure_delay(group_id)?.is_some()
            || record.state == GroupState::Left
                && record.removal_check_count == 0
                && !self.list_sharer_ids(group_id)?.is_empty())
    }

    /// Lists the devices whose settings brought the departure from the present admission.
    pub(in crate::app) fn list_sharer_ids(&self, group_id: GroupId) -> Result<Vec<DeviceId>> {
        let admission = self.get_stored_group(group_id)?.membership.admission;
        let sharers = self
            .store
            .list_prefixed_rows(DEPARTURE_SHARERS, &group_id)?;
        let sharers = sharers
            .into_iter()
            .filter(|(_, sharer)| sharer.1 == admission);
        Ok(sharers.map(|(_, (device_id, _))| device_id).collect())
    }

    /// Called when the user withdraws the departure that [`Self::list_sharer_ids`] describes.
    pub(in crate::app) fn delete_sharer_ids(&mut self, group_id: GroupId) -> Result<()> {
        for device_id in self.list_sharer_ids(group_id)? {
            self.store
                .delete_row(DEPARTURE_SHARERS, &(group_id, device_id))?;
        }
        Ok(())
    }

    /// Whether this device left only on the word of other devices, all of which are live. A revocation
    /// of any other device then cannot void the departure.
    pub(in crate::app) fn has_live_departed_members(&self, group_id: GroupId) -> Result<bool> {
        let (record, inactive_ids) = (
            self.get_stored_group(group_id)?,
            self.list_inactive_device_ids(),
        );
        let departed_member_ids = match record.remover {
            Some(remover) if remover.device_id == self.get_device_id() => return Ok(false),
            Some(remover) => vec![remover.device_id],
            None => self.list_sharer_ids(group_id)?,
        };
        Ok(!departed_member_ids.is_empty()
            && departed_member_ids
                .iter()
                .all(|id| !inactive_ids.contains(id)))
    }

    /// Makes this device append the departure, unless a member answers with its removal proof.
    pub(in crate::app) fn mark_departure_pending(&mut self, group_id: GroupId) -> Result<()> {
        self.save_pending_invitees(group_id)?;
        let author = self.get_own_author(group_id)?;
        self.update_stored_group(group_id, |record| {
            record.state = GroupState::Left;
            record.remover = Some(author);
            record.removal_check_count = 0;
            record.is_checking_removal = true;
        })
    }

    /// Whether the user left on this device and no held operation ends the membership.
    pub(in crate::app) fn is_departure_pending(&mut self, group_id: GroupId) -> Result<bool> {
        let author = self.get_own_author(group_id)?;
        let record = self.get_stored_group(group_id)?;
        Ok(record.state == GroupState::Left
            && record.remover == Some(author)
            && !self
                .load_membership_history(group_id)?
                .roster
                .is_removed(&author.membership))
    }

    /// Whether the user has left and no member has confirmed this device's last operations.
    pub(super) fn is_departure_unconfirmed(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_stored_group(group_id)?.state == GroupState::Left
            && self.has_unconfirmed_writes(&Topic::Group(group_id)))
    }

    /// Records that another user's device ended `session` with the proof of the departure.
    pub(in crate::app) fn confirm_departure(&mut self, session: &ControlSession) -> Result<()> {
        let group_id = session.group_id;
        if !matches!(session.peer_refusal, Some(AuthorizationResult::Removed(_)))
            || !self.is_departure_unconfirmed(group_id)?
        {
            return Ok(());
        }
        // Only a member that lacks no operation answers anonymously.
        if let Some(peer) = session.peer
            && (peer.membership.user_id == self.get_user_id()
                || !matches!(
                    self.get_peer_standing(group_id, &peer)?,
                    Standing::Active(..)
                ))
        {
            return Ok(());
        }
        self.end_receipt_requests(group_id)?;
        self.update_group_channels(group_id)
    }

    /// Appends the departure, if one is pending and this device has the authority.
    pub(in crate::app) fn append_pending_departure(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_departure_pending(group_id)? || self.is_departure_deferred(group_id)? {
            return Ok(());
        }
        self.append_departure(group_id)
    }

    fn append_departure(&mut self, group_id: GroupId) -> Result<()> {
        self.confirm_own_device(group_id)?;
        let (author, history) = (
            self.get_own_author(group_id)?,
            self.load_membership_history(group_id)?,
        );
        if history.roster.is_device_barred(&author) {
            return Ok(());
        }
        self.appoint_successor(group_id)?;
        if (self.list_departure_states(group_id, author.membership)?).is_empty() {
            self.record_departure_state(group_id)?;
        }
        let current = author.membership;
        // A lifting would restore a suspended admission.
        let older = history
            .roster
            .iter_memberships(&current.user_id)
            .filter(|membership| {
                *membership < current
                    && (!history.roster.is_removed(membership)
                        || history.roster.is_suspended(membership))
            });
        let invitees = self.take_pending_invitees(group_id)?;
        self.repeat_appointments(group_id, &invitees)?;
        for membership in older.chain([current]) {
            self.update_stored_group(group_id, |record| record.membership = membership)?;
            let cut_offs = self.list_own_cut_offs(group_id, membership)?;
            self.append_resignation(
                group_id,
                Statement::Removed(membership),
                cut_offs,
                invitees.clone(),
            )?;
        }
        if self.is_declined(group_id)? && self.require_active_device().is_ok() {
            self.share_group(group_id)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::NewGroup;
    use super::GroupState;
    use crate::testing::Network;

    #[test]
    fn departure_that_an_earlier_release_postponed_takes_effect_at_the_start() {
        let mut network = Network::new(1);
        let node = network.add_device();
        let result = network.call(node, |app| {
            let group_id = app.create_group(NewGroup {
                name: "Market".into(),
                ..NewGroup::default()
            })?;
            app.update_details(group_id, |details| details.has_postponed_departure = true)?;
            Ok(group_id)
        });
        let store = network.stop_node(node);
        network.start_node(node, store).unwrap();
        let view = network.call(node, |app| app.get_group(result?)).unwrap();
        assert_eq!(view.state, GroupState::Left);
    }
}
