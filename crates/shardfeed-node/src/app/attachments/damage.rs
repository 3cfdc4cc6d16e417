//! Finds the durable files that are damaged or missing, so that they are fetched again.

use std::time::Duration;

use shardfeed_core::blob::Block;
use shardfeed_core::{BlobId, GroupId, Instant};
use shardfeed_store::{BlobArea, BlobPath};

use super::{LocalCopy, Reference};
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps the id of a damaged file to that id and an invalid block, which each start reads again.
    const DAMAGED_FILES: Table<BlobId, (BlobId, Block)> =
        ("volatile/files/damaged", Salvaged, User);
}

/// The check after a start reads this many references at each interval.
const CHECK_REFERENCE_COUNT: usize = 1_024;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The delay of that check after a start, and while the disk is full.
const CHECK_DELAY: Duration = Duration::from_secs(2);

/// The progress of the comparison of all references with the files on disk.
#[derive(Default)]
pub(super) struct ReferenceCheck {
    pub(super) due_at: Option<Instant>,
    last_key: Vec<u8>,
    last_group_id: Option<GroupId>,
}

impl App {
    pub(super) fn start_file_checks(&mut self) -> Result<()> {
        self.attachments.check.due_at = Some(self.now + CHECK_DELAY);
        for (_, (blob_id, block)) in self.store.list_rows(DAMAGED_FILES)? {
            for area in BlobArea::DURABLE {
                self.store.get_blobs().report_damage((area, blob_id), block);
            }
        }
        Ok(())
    }

    pub(super) fn run_file_checks(&mut self) -> Result<()> {
        if self.store.get_blobs().has_damage_reports() {
            for (path, block) in self.store.get_blobs().take_damage_reports() {
                self.verify_damage_report(path, block)?;
            }
        }
        let (now, check) = (self.now, &mut self.attachments.check);
        if check.due_at.is_none_or(|due_at| due_at > now) {
            return Ok(());
        }
        check.due_at = Some(now + CHECK_DELAY);
        match self.store.is_disk_full() {
            true => Ok(()),
            false => self.check_next_references(),
        }
    }

    /// Opens `blob_id` under the group that its `references` name. Returns `None` without any.
    fn open_referenced_copy(&self, blob_id: BlobId, references: &[Reference]) -> Option<LocalCopy> {
        let blobs = self.store.get_blobs().clone();
        let mut group_ids =
            (references.iter()).filter_map(|reference| reference.entry.get_group_id());
        Some(
            match group_ids.find(|group_id| blob_id.is_in_group(*group_id)) {
                Some(group_id) if self.is_file_mirror(group_id) => {
                    LocalCopy::for_sealed_id(blobs, blob_id)
                }
                Some(group_id) => self.open_attachment(blob_id, Some(group_id)),
                None if references.is_empty() => return None,
                None => LocalCopy::new(blobs, blob_id, self.find_known_group(blob_id)),
            },
        )
    }

    /// Opens those of `blob_ids` that an entry attaches.
    pub(crate) fn open_attached_files(&self, blob_ids: &[BlobId]) -> Result<Vec<LocalCopy>> {
        let mut copies = Vec::new();
        for &blob_id in blob_ids {
            copies.extend(self.open_referenced_copy(blob_id, &self.list_blob_references(blob_id)?));
        }
        Ok(copies)
    }

    /// Reads `block` again, because its reader may have named the wrong group.
    fn verify_damage_report(&mut self, (area, blob_id): BlobPath, block: Block) -> Result<()> {
        let (blobs, references) = (
            self.store.get_blobs().clone(),
            self.list_blob_references(blob_id)?,
        );
        let Some(mut copy) = self.open_referenced_copy(blob_id, &references) else {
            return Ok(());
        };
        if !blobs.is_intact((area, blob_id)) || copy.verify_block(area, block) {
            return Ok(());
        }
        tracing::warn!(%blob_id, ?area, ?block, "a file is damaged or missing, and is requested again");
        blobs.set_damaged((area, blob_id), true);
        self.queue_own_references(blob_id)?;
        if self.store.is_disk_full() {
            return Ok(());
        }
        self.store
            .put_row(DAMAGED_FILES, &blob_id, &(blob_id, block))?;
        let mut kept = references
            .iter()
            .filter(|reference| reference.kept_bytes > 0);
        kept.try_for_each(|reference| self.request_replacement(reference))
    }

    /// Returns the invalid block that was last found in the durable copy of `blob_id`.
    pub(crate) fn get_damaged_block(&self, blob_id: BlobId) -> Result<Option<Block>> {
        let record: Option<(BlobId, Block)> = self.store.get_row(DAMAGED_FILES, &blob_id)?;
        Ok(record.map(|(_, block)| block))
    }

    /// Returns the group of this device to which the private file `blob_id` belongs.
    pub(crate) fn find_known_group(&self, blob_id: BlobId) -> Option<GroupId> {
        (self.list_known_group_ids().into_iter()).find(|group_id| blob_id.is_in_group(*group_id))
    }

    fn request_replacement(&mut self, reference: &Reference) -> Result<()> {
        if let Some(group_id) = reference.entry.get_group_id()
            && self.is_file_mirror(group_id)
        {
            self.announce_mirror_damage(group_id)?;
        }
        self.record_file_loss(reference)
    }

    fn check_next_references(&mut self) -> Result<()> {
        let blobs = self.store.get_blobs().clone();
        let references =
            self.list_references_after(&self.attachments.check.last_key, CHECK_REFERENCE_COUNT)?;
        let Some(last) = references.last() else {
            self.attachments.check = ReferenceCheck::default();
            return self
                .forget_repaired_files()
                .and(self.forget_released_files());
        };
        let check = &mut self.attachments.check;
        (check.last_key, check.due_at) = (last.encode_key(), Some(self.now + CHECK_INTERVAL));
        let transfer_ids = blobs.list_transfer_ids();
        for mut reference in references {
            let (blob_id, is_mirrored) = (reference.blob_id, self.is_mirrored(&reference));
            if let Some(group_id) = reference.entry.get_group_id().filter(|_| is_mirrored)
                && self.attachments.check.last_group_id.replace(group_id) != Some(group_id)
            {
                self.recount_group_files(group_id)?;
            }
            if reference.kept_bytes > 0
                && !BlobArea::DURABLE
                    .iter()
                    .any(|area| blobs.contains((*area, blob_id)))
                && !transfer_ids.contains(&blob_id)
            {
                self.request_replacement(&reference)?;
                // It was not evicted, so it may return in place of an older file.
                reference.keepers.retain(|_| !is_mirrored);
                self.charge_file(reference, None)?;
            }
        }
        Ok(())
    }

    fn forget_repaired_files(&mut self) -> Result<()> {
        let blobs = self.store.get_blobs().clone();
        for (key, (blob_id, _)) in self.store.list_rows(DAMAGED_FILES)? {
            let paths = BlobArea::DURABLE.map(|area| (area, blob_id));
            if paths
                .iter()
                .all(|path| blobs.contains(*path) == blobs.is_intact(*path))
            {
                self.store.delete_row(DAMAGED_FILES, &key)?;
            }
        }
        Ok(())
    }
}
