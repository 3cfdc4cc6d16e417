//! A declined invitation in the user's settings.
//!
//! The declining device may have missed an acceptance on another one. Until the departure is
//! appended, the register therefore has the state `Left` with the version of `Invited`. It wins
//! over the invitation by its encoding, and loses to an acceptance.

use shardfeed_core::GroupId;

use super::GroupState;
use super::register::{Register, Setting, SharedGroup};
use super::shared_state::compute_progress;
use crate::{App, Result};

impl App {
    /// Tells the user's other devices that this one has just declined the invitation.
    pub(super) fn share_decline(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_record(group_id)?;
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
    pub(super) fn is_declined(&self, group_id: GroupId) -> Result<bool> {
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
            && (self.get_record(group_id)).is_ok_and(|record| {
                (record.state, record.membership) == (GroupState::Left, group.membership)
            })
            && self.is_declined(group_id)?
            && register.version > self.compute_decline_version(group_id, group)?
            && !self
                .load_ledger(group_id)?
                .roster
                .is_removed(&group.membership)
        {
            self.update_record(group_id, |record| record.state = GroupState::Invited)?;
        }
        Ok(())
    }

    fn compute_decline_version(&self, group_id: GroupId, group: &SharedGroup) -> Result<u64> {
        Ok(self.read_reset_version(group_id)?
            + compute_progress(group.membership, GroupState::Invited))
    }
}
