//! Evicts the files that this node keeps for other users.

use shardfeed_core::BlobId;
use shardfeed_store::BlobArea;

use crate::{App, Result};

impl App {
    /// Brings other users' files back within their limit. On a relay, unfinished transfers count
    /// against it.
    pub(crate) fn evict_replicas(&mut self) -> Result<()> {
        let (blobs, mut limit) = (self.store.get_blobs(), self.get_replica_limit());
        if self.config.is_relay {
            limit -= blobs.get_area_bytes(BlobArea::Partial).min(limit / 2);
        }
        let excess_bytes = blobs
            .get_area_bytes(BlobArea::Replica)
            .saturating_sub(limit);
        self.evict_kept_files(excess_bytes).map(drop)
    }

    /// Frees `excess_bytes` of other users' files: those of unadmitted users first, then the least
    /// recently used. Returns whether it freed any.
    pub(crate) fn evict_kept_files(&mut self, excess_bytes: u64) -> Result<bool> {
        let blobs = self.store.get_blobs().clone();
        let initial_bytes = blobs.get_area_bytes(BlobArea::Replica);
        let limit = initial_bytes.saturating_sub(excess_bytes);
        self.evict_unadmitted_files(excess_bytes)?;
        while blobs.get_area_bytes(BlobArea::Replica) > limit
            && let Some(blob_id) = blobs.find_least_recently_used(BlobArea::Replica)
        {
            self.evict_kept_file(blob_id)?;
        }
        Ok(limit < initial_bytes)
    }

    /// Frees up to `excess_bytes` of the files that are kept only for unadmitted users. Returns
    /// whether it freed any.
    pub(crate) fn evict_unadmitted_files(&mut self, excess_bytes: u64) -> Result<bool> {
        let blobs = self.store.get_blobs().clone();
        let initial_bytes = blobs.get_area_bytes(BlobArea::Replica);
        let limit = initial_bytes.saturating_sub(excess_bytes);
        if limit == initial_bytes {
            return Ok(false);
        }
        for topic in self.list_unadmitted_topics()? {
            for reference in self.list_topic_references(false, Some(topic))? {
                if reference.kept_bytes > 0
                    && blobs.contains((BlobArea::Replica, reference.blob_id))
                    && !self.is_kept_for_admitted_user(reference.blob_id)?
                {
                    self.evict_kept_file(reference.blob_id)?;
                    if blobs.get_area_bytes(BlobArea::Replica) <= limit {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(blobs.get_area_bytes(BlobArea::Replica) < initial_bytes)
    }

    /// Removes `blob_id` from the files that are kept for other users, and tells their authors.
    pub(crate) fn evict_kept_file(&mut self, blob_id: BlobId) -> Result<()> {
        self.scan_own_entries()?;
        let references = self.list_blob_references(blob_id)?;
        if references
            .iter()
            .any(|reference| reference.is_own && !self.is_mirrored(reference))
        {
            return self.adopt_kept_file(blob_id);
        }
        for mut reference in references
            .into_iter()
            .filter(|reference| reference.kept_bytes > 0)
        {
            self.record_file_loss(&reference)?;
            if self.config.is_relay && reference.keepers.is_empty() {
                reference.keepers = vec![self.get_local_keeper(reference.entry.topic)];
            }
            self.charge_file(reference, None)?;
        }
        let blobs = self.store.get_blobs();
        Ok(blobs
            .remove_files(blob_id, &[BlobArea::Replica])
            .map(drop)?)
    }

    /// Deletes the oldest interrupted transfers until all unfinished ones take at most `limit_bytes`
    /// and a quarter of the budget.
    pub(crate) fn evict_partial_files(&self, limit_bytes: u64) -> Result<()> {
        let (blobs, limit_bytes) = (
            self.store.get_blobs(),
            limit_bytes.min(self.get_area_limit() / 2),
        );
        if blobs.get_area_bytes(BlobArea::Partial) > limit_bytes {
            blobs.evict_files(BlobArea::Partial, limit_bytes, &blobs.list_transfer_ids())?;
        }
        Ok(())
    }

    fn is_kept_for_admitted_user(&self, blob_id: BlobId) -> Result<bool> {
        for reference in self.list_blob_references(blob_id)? {
            if reference.kept_bytes > 0 && !self.is_topic_unadmitted(reference.entry.topic)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
