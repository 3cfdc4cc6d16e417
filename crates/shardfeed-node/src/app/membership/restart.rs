//! Restarting a group whose only copy was lost with a device or by a restore.
//!
//! The founder is on the roster without any operation, so a recovered device can start the group
//! again from its descriptor. That forgets every addition and exclusion, and is therefore done only
//! if the user's settings state that nobody was ever added and, in a direct conversation, that the
//! partner never answered.

use std::time::Duration;

use shardfeed_core::GroupId;
use shardfeed_core::group::{AdminAction, Author, Change, GroupKind, Role};

use super::GroupState;
use super::history::MembershipHistory;
use crate::app::chat::PartnerState;
use crate::app::control::ControlSession;
use crate::app::identity::DeviceState;
use crate::app::settings::Setting;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// The groups that this device restarted.
    const RESTARTED_GROUPS: Table<GroupId, ()> = ("restarted groups/v1", Copied, User);
    /// The groups that this device knows only from its own earlier settings.
    const LOST_GROUPS: Table<GroupId, ()> = ("lost groups/v1", Copied, User);
}

/// How long a recovered device waits for a former primary that is still online to admit it.
const RESTART_DELAY: Duration = Duration::from_secs(10);

impl MembershipHistory {
    /// Whether any operation, valid or void, adds a user.
    pub(super) fn has_addition(&self) -> bool {
        let mut changes = self.graph.iter().map(|operation| &operation.change);
        changes.any(|change| matches!(change, Change::Add { .. } | Change::Admit { .. }))
    }
}

impl App {
    /// Whether this device has synced a group that its user founded and never added anyone to.
    pub(in crate::app) fn holds_unshared_group(&mut self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(record.state == GroupState::Member
            && record.has_synced
            && match record.descriptor.kind {
                GroupKind::AdminsInvite | GroupKind::MembersInvite => record.member_count == 1,
                GroupKind::Direct(_) => {
                    record.member_count == 2
                        && self.get_details(group_id)?.partner_state == PartnerState::Invited
                }
                _ => false,
            }
            && !self.has_shared_history(group_id)?)
    }

    /// Whether an empty roster would forget anything about another user of the group.
    pub(in crate::app) fn has_shared_history(&mut self, group_id: GroupId) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        let GroupKind::Direct(partner_id) = self.get_stored_group(group_id)?.descriptor.kind else {
            return Ok(history.has_addition());
        };
        let mut changes = history.graph.iter().map(|operation| &operation.change);
        Ok(history.has_addition()
            || changes.any(|change| change.get_removed_user() == Some(partner_id))
            || !self.list_joined_devices(group_id, partner_id)?.is_empty())
    }

    /// Called with the `group_ids` in settings that this device wrote. A restore lost the unknown ones.
    pub(in crate::app) fn mark_lost_groups(&mut self, group_ids: &[GroupId]) -> Result<()> {
        for group_id in group_ids {
            if !self.groups.registry.contains(group_id) {
                self.store.put_row(LOST_GROUPS, group_id, &())?;
            }
        }
        Ok(())
    }

    /// Whether this device is the primary, and the keyring of one that is no longer live marks the
    /// direct conversation as unshared. Its roster has no addition of a member that a restart could
    /// void, so it need not wait for the other live devices as a group does.
    fn is_chat_of_removed_device(&self, group_id: GroupId) -> Result<bool> {
        let device_ids = self.list_inactive_device_ids();
        if device_ids.is_empty()
            || !self.is_primary()
            || self.get_stored_group(group_id)?.get_partner().is_none()
        {
            return Ok(false);
        }
        let mut entries = self.read_keyring_settings(false)?;
        entries.extend(self.read_keyring_settings(true)?);
        Ok((entries.iter())
            .filter(|entry| device_ids.contains(&entry.source.device_id))
            .flat_map(|entry| &entry.settings.0)
            .any(|register| matches!(register.setting, Setting::UnsharedGroup(id, true) if id == group_id)))
    }

    fn is_group_lost(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.store.has_row(LOST_GROUPS, &group_id)?)
    }

    /// Whether this device restarted the group. It then shares no epoch with a former primary that
    /// comes back, and has to identify itself first.
    pub(in crate::app) fn is_group_restarted(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.store.has_row(RESTARTED_GROUPS, &group_id)?)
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
                    .is_some_and(|enroller_id| enroller_id != own_id)
        });
        let is_lost = self.is_group_lost(group_id)?;
        let needs_sync = (is_lost || !self.is_successor_primary()) && !self.has_synced_keyring();
        if has_other_holder && !is_lost || needs_sync || self.is_keyring_incomplete() {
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
        self.store.put_row(RESTARTED_GROUPS, &group_id, &())?;
        self.update_stored_group(group_id, |record| {
            record.state = GroupState::Member;
            record.uncopied_revocations.extend(removals);
        })?;
        self.start_epoch(group_id)?;
        self.restore_group_properties(group_id)?;
        if let GroupKind::Direct(partner_id) = self.get_stored_group(group_id)?.descriptor.kind {
            self.offer_invitation(group_id, partner_id.into(), Role::Member)?;
        }
        self.announce_message_log(group_id)
    }

    /// Copies the name and the posting restriction of an unshared group to the user's settings,
    /// because a restart has no membership log.
    pub(in crate::app) fn share_group_properties(&mut self, group_id: GroupId) -> Result<()> {
        if !self.is_marked_unshared(group_id)? {
            return Ok(());
        }
        let initial = (
            self.get_stored_group(group_id)?.descriptor.name.clone(),
            false,
        );
        let shared = self.read_group_properties(group_id)?.unwrap_or(initial);
        let group = self.get_group(group_id)?;
        match (group.name, group.only_admins_post) {
            current if current == shared => Ok(()),
            (name, is_restricted) => {
                self.share_setting(Setting::GroupProperties(group_id, name, is_restricted))
            }
        }
    }

    pub(in crate::app) fn read_group_properties(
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
    pub(in crate::app) fn restore_group_properties(&mut self, group_id: GroupId) -> Result<()> {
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
            && let Some(key) = self.get_stored_group(group_id)?.get_current_key()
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
    /// In a direct conversation that can be the partner, so the cut-offs wait for the first sync or
    /// [`Self::confirm_restarted_chat`].
    pub(in crate::app) fn confirm_restart(&mut self, group_id: GroupId) -> Result<()> {
        let record = self.get_stored_group(group_id)?;
        if !record.has_synced
            && record.get_partner().is_none()
            && self.is_group_restarted(group_id)?
        {
            self.mark_group_synced(group_id)?;
        }
        Ok(())
    }

    /// Names the cut-offs in a restarted direct conversation when the user's revoked device `peer` offers
    /// its messages, because the partner may never answer. Unlike a group, it has no invitee to lose.
    pub(in crate::app) fn confirm_restarted_chat(
        &mut self,
        session: &ControlSession,
        peer: &Author,
    ) -> Result<()> {
        let record = self.get_stored_group(session.group_id)?;
        if session.peer_state == DeviceState::Revoked
            && peer.membership == record.membership
            && record.state == GroupState::Member
            && !record.has_synced
            && record.get_partner().is_some()
            && self.is_group_restarted(session.group_id)?
        {
            self.mark_group_synced(session.group_id)?;
        }
        Ok(())
    }

    fn is_restart_candidate(&self, group_id: GroupId) -> Result<bool> {
        Ok(
            self.get_stored_group(group_id)?.state == GroupState::Joining
                && self.is_device_linked()
                && self.is_marked_unshared(group_id)?
                && (self.is_successor_primary()
                    || !self.has_other_live_device()
                    || self.is_group_lost(group_id)?
                    || self.is_chat_of_removed_device(group_id)?),
        )
    }
}
