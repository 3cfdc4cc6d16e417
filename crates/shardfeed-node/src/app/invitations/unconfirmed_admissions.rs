//! Admissions that only an invitation names.
//!
//! An invitee cannot check the signer's authority, and anyone who has seen an invite code can sign
//! one for any admission. Another signer's invitation can therefore take the user back to an earlier
//! admission. The group's register counts these resets in the high bits of its version.

use shardfeed_core::GroupId;
use shardfeed_core::codec::encode_value;
use shardfeed_core::group::{Attestation, Role, Standing, Statement};

use crate::app::membership::{GroupState, StoredGroup};
use crate::app::settings::{
    GROUP_SETTING_TAG, REGISTERS, Register, Setting, SharedGroup, compute_progress,
};
use crate::{App, Result};

/// Exceeds every result of [`compute_progress`].
const RESET_VERSION_STEP: u64 = 1 << 35;

impl StoredGroup {
    /// Whether the held invitation and `other` are signed by different users.
    pub(in crate::app) fn has_other_inviter(&self, other: Option<&Attestation>) -> bool {
        (self.invitation.as_deref().zip(other))
            .is_some_and(|(held, other)| held.get_signer().user_id != other.get_signer().user_id)
    }
}

impl App {
    pub(in crate::app) fn read_group_register(
        &self,
        group_id: GroupId,
    ) -> Result<Option<Register>> {
        let key = encode_value(&(GROUP_SETTING_TAG, group_id.0));
        Ok(self.store.get_row(REGISTERS, &key)?)
    }

    /// Returns the version of the group's register without its progress.
    pub(in crate::app) fn read_reset_version(&self, group_id: GroupId) -> Result<u64> {
        let register = self.read_group_register(group_id)?;
        Ok(register.map_or(0, |register| {
            register.version - register.version % RESET_VERSION_STEP
        }))
    }

    /// Takes the user's devices back to the invitation `group` if an unconfirmed admission hides it.
    /// Unless the user entered it as a code, it replaces only an invitation that the user declined
    /// on this device, or whose signer is blocked.
    pub(super) fn replace_unconfirmed_admission(
        &mut self,
        group: &SharedGroup,
        is_entered: bool,
    ) -> Result<()> {
        let group_id = group.descriptor.compute_group_id();
        if !self.is_past_unconfirmed(group)? || self.require_active_device().is_err() {
            return Ok(());
        }
        let is_dismissed = self.is_departure_pending(group_id)?
            || self.get_stored_group(group_id)?.state == GroupState::Invited
                && !self.is_listed(group_id)?;
        let (history, record) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?,
        );
        let is_earlier = group.membership < record.membership;
        let is_from_admin = record.invitation.as_ref().is_some_and(|held| {
            matches!(
                history.roster.get_user_standing(&held.get_signer().user_id),
                Standing::Active(_, Role::Admin)
            )
        });
        let has_other_inviter = record.has_other_inviter(group.invitation.as_deref())
            || record.invitation.is_none() && is_earlier;
        if has_other_inviter && (is_entered || is_earlier && is_dismissed && !is_from_admin) {
            let version = (self.read_reset_version(group_id)?).saturating_add(
                RESET_VERSION_STEP + compute_progress(group.membership, group.state),
            );
            let setting = Setting::Group(Box::new(group.clone()));
            self.publish_registers(vec![Register { version, setting }])?;
            self.reset_admission(group)?;
        }
        Ok(())
    }

    /// Whether `register`, which is not merged yet, resets a group's admission.
    pub(in crate::app) fn is_admission_reset(&self, register: &Register) -> Result<bool> {
        Ok(match &register.setting {
            Setting::Group(group) if register.version >= RESET_VERSION_STEP => {
                register.version - RESET_VERSION_STEP
                    >= self.read_reset_version(group.descriptor.compute_group_id())?
            }
            _ => false,
        })
    }

    /// Moves this device back to the stage of `group`, if the roster confirms no later one.
    pub(in crate::app) fn reset_admission(&mut self, group: &SharedGroup) -> Result<()> {
        if !self.is_past_unconfirmed(group)? {
            return Ok(());
        }
        let group_id = group.descriptor.compute_group_id();
        self.update_stored_group(group_id, |record| {
            if record.descriptor.is_mirror_form() {
                record.descriptor = group.descriptor.clone();
            }
            (record.state, record.membership, record.role) =
                (group.state, group.membership, group.role);
            record.invitation = group.invitation.clone();
            (record.remover, record.is_checking_removal) = (None, false);
        })?;
        self.recompute_group_state(group_id)
    }

    /// Whether this device is past the stage of `group` although no held operation shows that.
    fn is_past_unconfirmed(&mut self, group: &SharedGroup) -> Result<bool> {
        let group_id = group.descriptor.compute_group_id();
        if !self.get_stored_group(group_id).is_ok_and(|record| {
            record.state != GroupState::Member
                && (record.membership > group.membership
                    || record.membership == group.membership
                        && record.state == GroupState::Left
                        && group.state != GroupState::Left)
        }) {
            return Ok(false);
        }
        let (history, record) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?,
        );
        Ok(history.roster.get_role(&record.membership).is_none()
            && !history.roster.is_removed(&group.membership))
    }

    /// Whether an envelope with `group` may replace the invitation to the same admission, and
    /// reopen that admission. The accepted invitation may be the only proof of the addition.
    pub(super) fn may_replace_invitation(&mut self, group: &SharedGroup) -> Result<bool> {
        let group_id = group.descriptor.compute_group_id();
        let Some(invitation) =
            (group.invitation.as_deref()).filter(|_| self.groups.registry.contains(&group_id))
        else {
            return Ok(false);
        };
        let (history, record) = (
            self.load_membership_history(group_id)?,
            self.get_stored_group(group_id)?,
        );
        Ok(matches!(invitation.statement, Statement::Invited(..))
            && (record.state != GroupState::Joining
                || !record.has_other_inviter(Some(invitation))
                || history.roster.get_role(&invitation.get_signer()).is_some()))
    }
}

#[cfg(test)]
mod tests;
