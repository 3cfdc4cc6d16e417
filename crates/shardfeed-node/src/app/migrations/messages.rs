//! Applies the current rules on deleting and hiding messages to the entries of an earlier release.

use shardfeed_core::Topic;
use shardfeed_core::group::Role;

use super::is_upgrade_pending;
use crate::app::membership::GroupState;
use crate::{App, Result};

impl App {
    /// Deletes the markers with which release 0.4.0 offered the targets of late deletions.
    pub(super) fn migrate_void_deletions(&mut self) -> Result<()> {
        if is_upgrade_pending(&self.store)? {
            self.store.delete_obsolete_markers()?;
        }
        Ok(())
    }

    /// Records which logs lack a key and where this user is hidden. Releases up to 0.4.0 stored only
    /// the visible limits.
    pub(super) fn migrate_visibility_causes(&mut self) -> Result<()> {
        if !is_upgrade_pending(&self.store)? {
            return Ok(());
        }
        for group_id in self.list_active_group_ids() {
            if (self.get_stored_group(group_id)?.require_role(Role::Member)).is_ok()
                && (self.store.list_topic_logs(&Topic::Group(group_id))?.iter())
                    .any(|log| log.visible_limit.is_some())
            {
                let history = self.load_membership_history(group_id)?;
                self.save_posting_right(group_id, &history.roster)?;
                self.update_group_visibility(group_id)?;
            }
        }
        Ok(())
    }

    /// Keeps the request to erase the messages that each departure under an earlier release made.
    pub(in crate::app) fn migrate_left_chats(&mut self) -> Result<()> {
        if !is_upgrade_pending(&self.store)? {
            return Ok(());
        }
        for group_id in self.groups.registry.list_ids() {
            // Damage to a current store can also make the upgrade pending.
            if self.get_stored_group(group_id)?.state != GroupState::Left
                || self.has_departure_record(group_id)?
            {
                continue;
            }
            self.mark_purge_requested(group_id)?;
            let register = self.read_group_register(group_id)?;
            if let Some(erasure) = register.and_then(|register| register.derive_legacy_erasure()) {
                self.merge_register(&erasure)?;
            }
        }
        Ok(())
    }
}
