//! How much space the files that a node keeps may take.

use shardfeed_core::BlobId;
use shardfeed_store::{BlobArea, MIN_BLOB_BYTES};

use super::Reference;
use crate::{App, Result};

/// The largest file that a node keeps for another user.
pub const MAX_REPLICA_BYTES: u64 = 8 << 20;

impl App {
    /// Returns how much more of its own user's files this device fetches.
    pub(crate) fn get_free_own_bytes(&self) -> u64 {
        self.get_area_limit()
            .saturating_sub(self.store.get_blobs().get_area_bytes(BlobArea::Own))
    }

    /// Whether this node may keep a file of `size` bytes for `reference`.
    pub(crate) fn has_capacity_for_file(&self, reference: &Reference, size: u64) -> Result<bool> {
        if reference.is_own {
            return Ok(size <= self.get_free_own_bytes());
        }
        let replica_bytes = self.store.get_blobs().get_area_bytes(BlobArea::Replica);
        if replica_bytes + size.clamp(MIN_BLOB_BYTES, MAX_REPLICA_BYTES) > self.get_area_limit()
            && self.is_topic_unadmitted(reference.entry.topic)?
        {
            return Ok(false);
        }
        if let Some(group_id) = reference.entry.get_group_id()
            && self.is_file_mirror(group_id)
        {
            return Ok(size <= MAX_REPLICA_BYTES.min(self.get_area_limit())
                && self.has_quota_for_file(group_id, reference, size)?);
        }
        let blobs = self.store.get_blobs();
        let mut free_bytes = if self.config.is_relay {
            self.get_area_limit()
        } else {
            let limit = self.get_area_limit().min(blobs.get_cache_quota());
            limit.saturating_sub(blobs.get_area_bytes(BlobArea::Replica))
        };
        let references = self.list_topic_references(false, Some(reference.entry.topic))?;
        let topic_bytes = references
            .iter()
            .map(|reference| reference.kept_bytes)
            .sum();
        free_bytes = free_bytes.min(
            self.store
                .get_policy()
                .author_bytes_max
                .saturating_sub(topic_bytes),
        );
        let added_bytes = size
            .max(MIN_BLOB_BYTES)
            .saturating_sub(reference.kept_bytes);
        Ok(size <= MAX_REPLICA_BYTES && added_bytes <= free_bytes)
    }

    /// Whether an eighth of the budget and of the space for other users' files is free.
    pub(crate) fn has_free_file_space(&self) -> Result<bool> {
        let replica_bytes = self.store.get_blobs().get_area_bytes(BlobArea::Replica);
        Ok(replica_bytes < self.get_area_limit() / 8 * 7
            && self.store.get_budget_usage()? < self.store.get_policy().store_bytes_max / 8 * 7)
    }

    /// Saves `reference` as kept with a file of `size` bytes, or as not kept.
    pub(crate) fn charge_file(
        &mut self,
        mut reference: Reference,
        size: Option<u64>,
    ) -> Result<()> {
        let kept_bytes = size
            .filter(|_| !reference.is_own)
            .map_or(0, |size| size.max(MIN_BLOB_BYTES));
        let change = kept_bytes.cast_signed() - reference.kept_bytes.cast_signed();
        self.store
            .add_mirrored_file_bytes(&reference.entry.topic, change);
        reference.kept_bytes = kept_bytes;
        self.save_reference(&reference)
    }

    /// Brings other users' files back within their limit, which unfinished transfers count against.
    /// Those of unadmitted users go first, then the least recently used.
    pub(crate) fn evict_replicas(&mut self) -> Result<()> {
        let (blobs, limit) = (self.store.get_blobs().clone(), self.get_area_limit());
        let limit = limit - blobs.get_area_bytes(BlobArea::Partial).min(limit / 2);
        let is_over_limit = || blobs.get_area_bytes(BlobArea::Replica) > limit;
        if is_over_limit() {
            for topic in self.list_unadmitted_topics()? {
                for reference in self.list_topic_references(false, Some(topic))? {
                    if reference.kept_bytes > 0 && is_over_limit() {
                        self.evict_kept_file(reference)?;
                    }
                }
            }
        }
        for blob_id in blobs.evict_files(BlobArea::Replica, limit, &[])? {
            for reference in self.list_blob_references(blob_id)? {
                self.charge_file(reference, None)?;
            }
        }
        Ok(())
    }

    /// Deletes the oldest unfinished transfers beyond a quarter of the budget. `active_ids` stay.
    pub(crate) fn evict_partial_files(&self, active_ids: &[BlobId]) -> Result<()> {
        let blobs = self.store.get_blobs();
        Ok(blobs
            .evict_files(BlobArea::Partial, self.get_area_limit() / 2, active_ids)
            .map(drop)?)
    }

    /// The eviction of entries makes room for files up to half of the budget.
    fn get_area_limit(&self) -> u64 {
        self.store.get_policy().store_bytes_max / 2
    }
}
