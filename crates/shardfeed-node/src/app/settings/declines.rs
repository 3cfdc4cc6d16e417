//! A declined invitation in the user's settings.
//!
//! The declining device may have missed an acceptance on another one. Until the departure is
//! appended, the register therefore has the state `Left` with the version of `Invited`. It wins
//! over the invitation by its encoding, and loses to an acceptance.

use shardfeed_core::GroupId;
use shardfeed_core::group::{OperationBody, Role};
use shardfeed_core::tree::DeviceCertificate;

use super::register::{Register, Setting, SharedGroup};
use super::shared_state::compute_progress;
use crate::app::membership::{GroupState, MembershipHistory};
use crate::{App, Result};

impl App {
    /// Tells the user's other devices that this one has just declined the invitation.
    pub(in crate::app) fn share_decline(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let group = SharedGroup {
            descriptor: record.descriptor.clone(),
            membership: record.membership,
            state: GroupState::Left,
            role: record.role,
            invitation: record.invitation.clone(),
        };
        let version = self.compute_decline_version(group_id, &group)?;
        self.publish_registers(vec![Register {
            version,
            setting: Setting::Group(Box::new(group)),
        }])
    }

    /// Whether the group's register is from [`Self::share_decline`].
    pub(in crate::app) fn is_declined(&self, group_id: GroupId) -> Result<bool> {
        Ok(match self.read_group_register(group_id)? {
            Some(Register {
                version,
                setting: Setting::Group(group),
            }) => {
                group.state == GroupState::Left
                    && version == self.compute_decline_version(group_id, &group)?
            }
            _ => false,
        })
    }

    /// Takes back a decline that no member has got, if `register`, which is not merged yet, accepts
    /// that invitation.
    pub(super) fn cancel_decline(&mut self, register: &Register) -> Result<()> {
        if let Setting::Group(group) = &register.setting
            && group.state == GroupState::Joining
            && let group_id = group.descriptor.compute_group_id()
            && (self.get_stored_group(group_id)).is_ok_and(|record| {
                (record.state, record.membership) == (GroupState::Left, group.membership)
            })
            && self.is_declined(group_id)?
            && register.version > self.compute_decline_version(group_id, group)?
            && !self
                .load_membership_history(group_id)?
                .roster
                .is_removed(&group.membership)
        {
            self.update_stored_group(group_id, |record| record.state = GroupState::Invited)?;
        }
        Ok(())
    }

    /// Makes the invitation open again if the user has declined it, and this device knows of no
    /// appended departure. An acceptance then counts as concurrent with another device's decline.
    pub(in crate::app) fn withdraw_pending_decline(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        let membership = record.membership;
        let is_shared_decline = (record.state, record.remover) == (GroupState::Left, None)
            && self.is_declined(group_id)?
            && !self
                .load_membership_history(group_id)?
                .roster
                .is_removed(&membership);
        if is_shared_decline || self.is_decline_pending(group_id)? {
            self.delete_sharer_ids(group_id)?;
            self.update_stored_group(group_id, |record| {
                (record.state, record.remover) = (GroupState::Invited, None);
                record.is_checking_removal = false;
            })?;
        }
        Ok(())
    }

    /// Joins instead of declining if `history` shows that another live device has accepted.
    pub(in crate::app) fn reconsider_pending_decline(
        &mut self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<()> {
        if self.is_decline_pending(group_id)?
            && self.has_live_operation(group_id, history)?
            && self.require_active_device().is_ok()
        {
            self.withdraw_pending_decline(group_id)?;
            self.update_stored_group(group_id, |record| record.state = GroupState::Joining)?;
            self.share_group(group_id)?;
        }
        Ok(())
    }

    /// Called after a join. Only the membership logs can show the acceptance to a device of this user
    /// that has no relay, and declines while this one is off.
    pub(in crate::app) fn record_acceptance(&mut self, group_id: GroupId) -> Result<()> {
        let (history, user_id) = (self.load_membership_history(group_id)?, self.get_user_id());
        let record = self.get_stored_group(group_id)?;
        if record.role != Role::Mirror
            && record.membership != record.descriptor.founder.into()
            && self.has_other_live_device()
            && !self.has_live_operation(group_id, &history)?
            && self.require_active_device().is_ok()
            && let Some(certificate) = self.store.certify_device(&user_id, self.get_device_id())?
        {
            let proof = Box::new(DeviceCertificate::from(&certificate));
            self.append_operation(group_id, OperationBody::ConfirmDevice(proof))?;
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }

    fn is_decline_pending(&mut self, group_id: GroupId) -> Result<bool> {
        Ok(self.is_departure_pending(group_id)? && self.is_declined(group_id)?)
    }

    /// Whether `history` has an operation that a live device wrote in this user's present membership.
    fn has_live_operation(&self, group_id: GroupId, history: &MembershipHistory) -> Result<bool> {
        let (membership, inactive_ids) = (
            self.get_stored_group(group_id)?.membership,
            self.list_inactive_device_ids(),
        );
        let mut authors = history
            .graph
            .iter()
            .map(|operation| operation.source.author);
        Ok(authors.any(|author| {
            author.membership == membership && !inactive_ids.contains(&author.device_id)
        }))
    }

    fn compute_decline_version(&self, group_id: GroupId, group: &SharedGroup) -> Result<u64> {
        Ok(self.read_reset_version(group_id)?
            + compute_progress(group.membership, GroupState::Invited))
    }
}
