//! How a member and a mirror name files in an audit, and the mirror's answer about them.

use std::collections::BTreeSet;

use rand::RngExt;
use shardfeed_core::{BlobId, GroupId, Topic, UserId};

use crate::app::attachments::{EntryAddress, Reference, compute_tag};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a mirrored group to a random number that changes whenever one of its files is damaged.
    const DAMAGE_IDS: Table<GroupId, u64> = ("volatile/mirror damage ids", Salvaged, User);
}

/// The first bytes of the id of a file's sealed copy, and those of a hash of the entry that names it.
pub(in crate::app::mirrors) type FileTag = ([u8; 5], [u8; 3]);

pub(super) fn compute_file_tag(sealed_id: BlobId, entry: &EntryAddress) -> FileTag {
    (
        std::array::from_fn(|index| sealed_id.0[index]),
        compute_tag(&(entry.log_id, entry.sequence)),
    )
}

/// Returns a digest of the entries of `references` that does not depend on their order.
pub(super) fn compute_file_digest<'a>(references: impl Iterator<Item = &'a Reference>) -> u64 {
    references
        .map(|Reference { entry, .. }| {
            u64::from_le_bytes(compute_tag(&(entry.log_id, entry.sequence)))
        })
        .fold(0, u64::wrapping_add)
}

impl App {
    /// Whether this node keeps the file of `reference` for that entry, and knows of no damage to it.
    pub(crate) fn is_file_kept(&self, reference: &Reference) -> bool {
        reference.kept_bytes > 0 && self.store.get_blobs().has_durable_copy(reference.blob_id)
    }

    /// Returns the indexes of the `file_tags` that this mirror does not keep.
    pub(super) fn find_missing_files(
        &self,
        group_id: GroupId,
        file_tags: &[FileTag],
    ) -> Result<Vec<u16>> {
        let mut kept_tags = BTreeSet::new();
        for prefix in BTreeSet::from_iter(file_tags.iter().map(|(prefix, _)| prefix)) {
            for reference in self.list_references_by_id_prefix(prefix)? {
                if reference.entry.topic == Topic::Group(group_id) && self.is_file_kept(&reference)
                {
                    kept_tags.insert(compute_file_tag(reference.blob_id, &reference.entry));
                }
            }
        }
        let missing = (0..)
            .zip(file_tags)
            .filter(|(_, tag)| !kept_tags.contains(*tag));
        Ok(missing.map(|(index, _)| index).collect())
    }

    /// Returns the [`compute_file_digest`] of what this mirror keeps for `author`, plus the group's
    /// damage id.
    pub(super) fn compute_author_digest(&self, group_id: GroupId, author: UserId) -> Result<u64> {
        let (topic, mut references) = (Topic::Group(group_id), Vec::new());
        if self.groups.mirrors.quotas.has_files(group_id) {
            for log in self.store.list_author_logs(&topic, &author)? {
                references.extend(self.list_references(&(false, topic, log.head.log_id))?);
            }
        }
        let kept = references
            .iter()
            .filter(|reference| self.is_file_kept(reference));
        let damage_id = self.store.get_row(DAMAGE_IDS, &group_id)?;
        Ok(compute_file_digest(kept).wrapping_add(damage_id.unwrap_or(0)))
    }

    /// Makes every member and mirror compare all of the group's files that it could supply.
    pub(in crate::app) fn announce_mirror_damage(&mut self, group_id: GroupId) -> Result<()> {
        self.renew_start_id()?;
        self.mark_inventory_changed(group_id);
        let damage_id: u64 = self.rng.random();
        Ok(self.store.put_row(DAMAGE_IDS, &group_id, &damage_id)?)
    }

    pub(in crate::app::mirrors) fn forget_mirror_damage(
        &mut self,
        group_id: GroupId,
    ) -> Result<()> {
        Ok(self.store.delete_row(DAMAGE_IDS, &group_id).map(drop)?)
    }
}
