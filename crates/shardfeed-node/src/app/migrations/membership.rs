//! Applies the current rules on removals and epochs to the groups of an earlier release.

use std::collections::BTreeSet;

use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Set once [`App::migrate_unsafe_epochs`] has covered every group.
    const EPOCH_MIGRATION: Table<(), ()> = ("epoch migration/v2", Copied, User);
    /// Set once [`KNOWN_REMOVALS`] covers every group.
    const KNOWN_REMOVAL_MIGRATION: Table<(), ()> = ("known removals/v1", Copied, User, b"");
}

impl App {
    /// Ends each current epoch that was safe only under the rules of an earlier release. It runs before
    /// any link is up, and on a full disk it writes nothing.
    pub(super) fn migrate_unsafe_epochs(&mut self) -> Result<()> {
        if self.store.has_row(EPOCH_MIGRATION, &())? {
            return Ok(());
        }
        let is_disk_full = self.store.is_disk_nearly_full();
        for group_id in self.groups.registry.list_ids() {
            let mut record = self.get_stored_group(group_id)?.clone();
            let previous_epoch = record.current_epoch;
            if previous_epoch.is_none() || !self.is_group_state_outdated(group_id)? {
                continue;
            }
            record.summarize_roster(&*self.load_membership_history(group_id)?, &BTreeSet::new());
            if record.current_epoch == previous_epoch {
                // A relay has too many groups to keep every membership history in memory.
                self.groups.registry.set_cached_history(group_id, None);
            } else if is_disk_full {
                self.groups.registry.clear_current_epoch(group_id)?;
                self.update_group_channels(group_id)?;
            } else {
                self.recompute_group_state(group_id)?;
            }
        }
        if !is_disk_full {
            self.store.put_row(EPOCH_MIGRATION, &(), &())?;
        }
        Ok(())
    }

    /// Saves the removals of the groups that release 0.3.0 recomputed last. A relay has too many groups
    /// for that.
    pub(super) fn migrate_known_removals(&mut self) -> Result<()> {
        if self.config.is_relay
            || self.store.is_disk_full()
            || self.store.has_row(KNOWN_REMOVAL_MIGRATION, &())?
        {
            return Ok(());
        }
        for group_id in self.list_joined_group_ids() {
            let history = self.load_membership_history(group_id)?;
            self.update_known_removals(group_id, &history)?;
        }
        Ok(self.store.put_row(KNOWN_REMOVAL_MIGRATION, &(), &())?)
    }
}
