//! The deletions of a former member, which reach its user's other devices as settings.
//!
//! Those devices have no data channel and receive no handover. A setting carries the signed proof, so
//! that the rules for the deleting device apply to it as they do on the members.

use shardfeed_core::log::{EntryKind, Tombstone};
use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::tree::{LeafSpec, Record};
use shardfeed_core::{GroupId, Topic};
use shardfeed_store::LogKind;

use super::register::Setting;
use crate::{App, Result};

impl App {
    /// Appends `tombstone` to the log `spec`. `group_id` is `None` for a public entry.
    pub(crate) fn append_deletion(
        &mut self,
        spec: &LeafSpec,
        group_id: Option<GroupId>,
        tombstone: &Tombstone,
    ) -> Result<()> {
        self.append_entries(spec, EntryKind::Tombstone, &[tombstone.to_bytes()])?;
        // A deletion must need no free space.
        if let Some(group_id) = group_id
            && self.can_hand_over_deletion(group_id)?
            && !self.store.is_disk_full()
            && let Some(batch) = self.store.export_tombstone_batch(group_id, tombstone)?
            && let Some(entry_id) = tombstone.entry_hash
        {
            self.share_setting(Setting::MessageDeletion(group_id, entry_id, batch))?;
        }
        Ok(())
    }

    /// Imports the `batch` of a [`Setting::MessageDeletion`], if this device holds messages of the group.
    pub(super) fn import_shared_deletion(&mut self, group_id: GroupId, batch: &[u8]) -> Result<()> {
        let topic = Topic::Group(group_id);
        if !self.groups.registry.contains(&group_id)
            || (self.store.list_logs_of_kind(&topic, LogKind::Group)?).is_empty()
        {
            return Ok(());
        }
        if let Err(error) = (self.store).import_batch(&topic.into(), batch, Origin::BACKLOG) {
            tracing::warn!(%group_id, %error, "dropping another device's deletion");
        }
        self.recompute_group_state(group_id)
    }
}
