//! The ids of the generated voice notes and photos, and the copies that keepers hold at time 0.

use shardfeed_core::BlobId;
use shardfeed_core::blob::BlobHasher;
use shardfeed_node::App;

use super::{Author, Corpus};
use crate::plan::{Delivery, EntryIndex, NodeIndex, Role};

impl Author {
    /// Lists the ids of the attachments of `entry`.
    pub(crate) fn list_file_ids(&self, entry: EntryIndex) -> Vec<BlobId> {
        let parts = self.plan.list_file_parts(entry);
        if parts.is_empty() {
            return Vec::new();
        }
        if let Some(blob_ids) = self.file_ids.lock().get(&entry) {
            return blob_ids.clone();
        }
        let group = self.plan.traffic.get_entry(entry).target.as_group();
        let blob_ids = Vec::from_iter(parts.into_iter().map(|part| {
            let mut hasher = BlobHasher::default();
            hasher.append_blocks(&self.plan.generate_file(entry, part));
            hasher
                .finish(group.map(|group| self.get_group(group).id))
                .blob_id
        }));
        self.file_ids.lock().insert(entry, blob_ids.clone());
        blob_ids
    }

    /// Generates the content of `entry` if it is a voice note or a photo.
    pub(crate) fn generate_file_content(&self, entry: EntryIndex) -> Option<String> {
        let blob_ids = self.list_file_ids(entry);
        (!blob_ids.is_empty()).then(|| self.plan.generate_file_content(entry, &blob_ids))
    }
}

impl Corpus {
    /// Gives `node` the files of the preloaded entries that it mirrors or is the source of, and its read groups.
    pub(super) fn provision_files(&self, node: NodeIndex, app: &mut App) -> anyhow::Result<()> {
        let (author, plan) = (&self.author, &self.author.plan);
        if plan.scenario.files.share == 0.0 {
            return Ok(());
        }
        let planned_node = plan.topology.get_node(node);
        for group in plan.list_initial_groups(node) {
            if planned_node.role == Role::Device && plan.is_group_read(planned_node.member, group) {
                app.provision_chat_read(author.get_group(group).id)?;
            }
        }
        let synced_until_s = plan.faults.get_node(node).synced_until_s;
        for (entry, planned) in plan.traffic.list_entries() {
            if planned.delivery != Delivery::Preloaded || planned.time_s >= synced_until_s {
                continue;
            }
            let parts = plan.list_file_parts(entry);
            let group = planned.target.as_group().filter(|_| !parts.is_empty());
            let mirror = (group.and_then(|group| plan.find_mirror(group)))
                .filter(|&mirror| planned.time_s < plan.faults.get_node(mirror).synced_until_s);
            if parts.is_empty() || mirror.or(planned.source) != Some(node) {
                continue;
            }
            let file_key = (group.filter(|_| mirror.is_some()))
                .and_then(|group| author.get_group(group).epoch_key.derive_file_key());
            let address = self.get_tree(planned.author)?.logs.iter().find_map(|log| {
                let (_, run) = log.runs.iter().find(|(index, _)| *index == Some(entry))?;
                Some((log.leaf.topic(), run.head().log_id, run.head().sequence))
            });
            // A relay's store omits the public logs that no running node replicates.
            for (address, part) in address.into_iter().cycle().zip(parts) {
                app.provision_file(address, &plan.generate_file(entry, part), file_key.as_ref())?;
            }
        }
        Ok(())
    }
}
