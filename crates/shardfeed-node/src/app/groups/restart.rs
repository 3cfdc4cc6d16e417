//! Restarting a group whose only copy was on a lost device.
//!
//! The founder is on the roster without any operation, so a recovered device can start the group
//! again from its descriptor. That forgets every addition and exclusion, and is therefore done only
//! if the user's settings state that nobody was ever added.

use std::time::Duration;

use shardfeed_core::GroupId;
use shardfeed_core::group::{AdminAction, Change, GroupKind};

use super::GroupState;
use super::ledger::Ledger;
use super::register::Setting;
use crate::app::identity::DeviceState;
use crate::{App, Result};

/// The groups that this device restarted.
const RESTARTED_NAMESPACE: &str = "restarted groups/v1";
/// How long a recovered device waits for a former primary that is still online to admit it.
const RESTART_DELAY: Duration = Duration::from_secs(10);

impl Ledger {
    /// Whether any operation, valid or void, adds a user.
    pub(super) fn has_addition(&self) -> bool {
        let mut changes = self.graph.iter().map(|operation| &operation.change);
        changes.any(|change| matches!(change, Change::Add { .. } | Change::Admit { .. }))
    }
}

impl App {
    /// Whether this device has synced a group that its user founded and never added anyone to.
    pub(super) fn holds_unshared_group(&mut self, group_id: GroupId) -> Result<bool> {
        let record = self.get_record(group_id)?;
        Ok(record.state == GroupState::Member
            && record.has_synced
            && record.member_count == 1
            && matches!(
                record.descriptor.kind,
                GroupKind::AdminsInvite | GroupKind::MembersInvite
            )
            && !self.load_ledger(group_id)?.has_addition())
    }

    /// Whether this device restarted the group. It then shares no epoch with a former primary that
    /// comes back, and has to identify itself first.
    pub(super) fn is_group_restarted(&self, group_id: GroupId) -> Result<bool> {
        let value = self.store.get_value::<()>(RESTARTED_NAMESPACE, &group_id.0);
        Ok(value?.is_some())
    }

    /// Sets the time of [`Self::restart_group`], if no other user can admit this device.
    pub(super) fn schedule_restart(&mut self, group_id: GroupId) -> Result<()> {
        if self.is_restart_candidate(group_id)? {
            self.set_group_deadline(group_id, RESTART_DELAY);
        }
        Ok(())
    }

    /// Starts the group again without its history. While the keyring is incomplete, or a device
    /// that a former primary linked may hold the group, it tries again later.
    pub(super) fn restart_group(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_restart_candidate(group_id)? {
            return Ok(());
        }
        let (user_id, own_id) = (self.get_user_id(), self.get_device_id());
        let devices = self.list_devices()?;
        let has_other_holder = devices.iter().any(|device| {
            device.state <= DeviceState::Suspended
                && !device.is_local
                && device
                    .linked_by
                    .is_some_and(|linker_id| linker_id != own_id)
        });
        if has_other_holder || self.is_keyring_incomplete() {
            return self.schedule_restart(group_id);
        }
        // The new roster must bar the removed devices, which may hold the earlier operations.
        let mut removals = Vec::new();
        for device in devices {
            if device.state != DeviceState::Live && self.may_hold_secrets(device.device_id)? {
                removals.push((user_id, device.device_id));
            }
        }
        tracing::info!(%group_id, "restarting a group that no other device holds");
        self.store
            .put_value(RESTARTED_NAMESPACE, &group_id.0, &())?;
        self.update_record(group_id, |record| {
            record.state = GroupState::Member;
            record.uncopied_revocations.extend(removals);
        })?;
        self.start_epoch(group_id)?;
        self.restore_group_properties(group_id)?;
        self.announce_message_log(group_id)
    }

    /// Copies the name and the posting restriction of an unshared group to the user's settings,
    /// because a restart has no membership log.
    pub(super) fn share_group_properties(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_marked_unshared(group_id)? {
            return Ok(());
        }
        let initial = (self.get_record(group_id)?.descriptor.name.clone(), false);
        let shared = self.read_group_properties(group_id)?.unwrap_or(initial);
        let group = self.get_group(group_id)?;
        match (group.name, group.only_admins_post) {
            current if current == shared => Ok(()),
            (name, is_restricted) => {
                self.share_setting(Setting::GroupProperties(group_id, name, is_restricted))
            }
        }
    }

    pub(super) fn read_group_properties(
        &self,
        group_id: GroupId,
    ) -> Result<Option<(String, bool)>> {
        let register =
            self.read_register(&Setting::GroupProperties(group_id, String::new(), false))?;
        Ok(match register.map(|register| register.setting) {
            Some(Setting::GroupProperties(_, name, is_restricted)) => Some((name, is_restricted)),
            _ => None,
        })
    }

    /// Gives a group that this device restarted the properties in the user's settings.
    pub(super) fn restore_group_properties(&mut self, group_id: GroupId) -> Result<()> {
        let is_restarted = self.is_group_restarted(group_id)?
            && self.is_marked_unshared(group_id)?
            && self.require_group_admin(group_id).is_ok();
        let Some((name, is_restricted)) = self
            .read_group_properties(group_id)?
            .filter(|_| is_restarted)
        else {
            return Ok(());
        };
        let group = self.get_group(group_id)?;
        // `seal_group_content` would call `confirm_restart`.
        if name != group.name
            && let Some(key) = self.get_record(group_id)?.get_current_key()
            && let Some(sealed_name) = key.seal_content(&self.get_user_id(), name.as_bytes())
        {
            self.administer_group(group_id, AdminAction::Rename(sealed_name))?;
        }
        if is_restricted != group.only_admins_post {
            self.administer_group(group_id, AdminAction::RestrictPosting(is_restricted))?;
        }
        Ok(())
    }

    /// Names the revoked devices' cut-offs before the first message or invitation in a restarted
    /// group. Until then, a member whose addition never reached the keyring can bring the history.
    pub(super) fn confirm_restart(&mut self, group_id: GroupId) -> Result<()> {
        if !self.get_record(group_id)?.has_synced && self.is_group_restarted(group_id)? {
            self.mark_group_synced(group_id)?;
        }
        Ok(())
    }

    fn is_restart_candidate(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_record(group_id)?.state == GroupState::Joining
            && self.is_successor_primary()
            && self.is_marked_unshared(group_id)?)
    }
}
