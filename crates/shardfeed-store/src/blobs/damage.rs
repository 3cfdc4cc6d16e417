//! Which durable files are damaged. Such a file stays until a valid copy replaces it.

use std::collections::BTreeMap;

use shardfeed_core::BlobId;
use shardfeed_core::blob::Block;

use super::{BlobArea, BlobPath, BlobStore};

impl BlobStore {
    /// Records that `block` at `path` is unreadable or invalid, if that is an intact durable file.
    pub fn report_damage(&self, path: BlobPath, block: Block) {
        if BlobArea::DURABLE.contains(&path.0) && self.is_intact(path) {
            self.lock_index().damage_reports.insert(path, block);
        }
    }

    /// Whether [`Self::take_damage_reports`] would return any.
    pub fn has_damage_reports(&self) -> bool {
        self.index.get().is_some() && !self.lock_index().damage_reports.is_empty()
    }

    /// Returns the arguments of [`Self::report_damage`] since the last call.
    pub fn take_damage_reports(&self) -> BTreeMap<BlobPath, Block> {
        std::mem::take(&mut self.lock_index().damage_reports)
    }

    /// Sets whether the file at `path` is damaged. Replacing or removing the file resets it.
    pub fn set_damaged(&self, path: BlobPath, is_damaged: bool) {
        let paths = &mut self.lock_index().damaged_paths;
        match is_damaged {
            true => paths.insert(path),
            false => paths.remove(&path),
        };
    }

    /// Whether there is a file at `path` that is not known to be damaged.
    pub fn is_intact(&self, path: BlobPath) -> bool {
        let index = self.lock_index();
        index.files.contains_key(&path) && !index.damaged_paths.contains(&path)
    }

    /// Whether [`Self::is_intact`] holds for `blob_id` in a durable area.
    pub fn has_durable_copy(&self, blob_id: BlobId) -> bool {
        (BlobArea::DURABLE.into_iter()).any(|area| self.is_intact((area, blob_id)))
    }
}
