//! How much space the files that a node keeps may take.

use shardfeed_core::BlobId;
use shardfeed_store::{BlobArea, MIN_BLOB_BYTES};

use super::Reference;
use crate::{App, Result};

/// The largest file that a node keeps for another user.
pub const MAX_REPLICA_BYTES: u64 = 8 << 20;

impl App {
    /// Returns the usage to which eviction reduces the store.
    pub(crate) fn get_budget_target(&self) -> u64 {
        let budget_bytes = self.store.get_policy().store_bytes_max;
        budget_bytes - budget_bytes / 20
    }

    /// Whether this device fetches its own user's file `blob_id` of `size` bytes.
    pub(crate) fn has_capacity_for_own_file(&self, blob_id: BlobId, size: u64) -> bool {
        let [own_bytes, replica_bytes] =
            BlobArea::DURABLE.map(|area| self.get_allocated_bytes(area, Some(blob_id)));
        let limit =
            (self.get_area_limit()).min(self.get_budget_target().saturating_sub(replica_bytes));
        own_bytes + size <= limit || self.store.get_blobs().contains((BlobArea::Own, blob_id))
    }

    /// Whether this node may keep a file of `size` bytes for `reference`. Only on a mirror does it
    /// apply [`MAX_REPLICA_BYTES`], which a handover to a member may exceed.
    pub(crate) fn has_capacity_for_file(&self, reference: &Reference, size: u64) -> Result<bool> {
        let (blobs, blob_id, topic) = (
            self.store.get_blobs(),
            reference.blob_id,
            reference.entry.topic,
        );
        // The replacement of a damaged copy takes no more space.
        if blobs.get_file_bytes((BlobArea::Replica, blob_id)) >= Some(size) {
            return Ok(true);
        }
        if reference.is_own {
            return Ok(size <= shardfeed_core::blob::MAX_BLOB_BYTES
                && self.has_capacity_for_own_file(blob_id, size));
        }
        let size = size.max(MIN_BLOB_BYTES);
        let needs_eviction = size > self.get_free_replica_bytes(Some(blob_id))?;
        if size > self.get_replica_limit() || needs_eviction && self.is_topic_unadmitted(topic)? {
            return Ok(false);
        }
        if let Some(group_id) = reference.entry.get_group_id()
            && self.is_file_mirror(group_id)
        {
            return Ok(
                size <= MAX_REPLICA_BYTES && self.has_quota_for_file(group_id, reference, size)?
            );
        }
        let has_space = if !self.config.is_relay {
            let replica_bytes = self.get_allocated_bytes(BlobArea::Replica, Some(blob_id));
            !needs_eviction && replica_bytes + size <= blobs.get_cache_quota()
        } else if reference.is_evicted() {
            // Authors would otherwise take turns to evict each other's files.
            size <= self.get_spare_file_bytes()?
        } else {
            !needs_eviction || self.is_newer_than_next_eviction(reference)?
        };
        if !has_space {
            return Ok(false);
        }
        let topic_bytes: u64 = self.measure_kept_files(Some(topic))?.values().sum();
        let free_bytes = (self.store.get_policy().author_bytes_max).saturating_sub(topic_bytes);
        Ok(size.saturating_sub(reference.kept_bytes) <= free_bytes)
    }

    /// Returns the room for files that this node has evicted. It is 0 unless an eighth of the budget
    /// and of the space for other users' files is free.
    pub(crate) fn get_spare_file_bytes(&self) -> Result<u64> {
        let blobs = self.store.get_blobs();
        let used_bytes =
            (self.store.get_budget_usage()?).saturating_sub(blobs.get_area_bytes(BlobArea::Cache));
        if blobs.get_area_bytes(BlobArea::Replica) >= self.get_replica_limit() / 8 * 7
            || used_bytes >= self.store.get_policy().store_bytes_max / 8 * 7
        {
            return Ok(0);
        }
        let free_bytes = self.get_free_replica_bytes(None)?;
        Ok(free_bytes.saturating_sub(blobs.get_area_bytes(BlobArea::Partial)))
    }

    /// Saves `reference` as kept with a file of `size` bytes, or as not kept. A mirrored group is
    /// charged once for a file, however many of its entries name it.
    pub(crate) fn charge_file(
        &mut self,
        mut reference: Reference,
        size: Option<u64>,
    ) -> Result<()> {
        let kept_bytes = size.map_or(0, |size| size.max(MIN_BLOB_BYTES));
        let previous_bytes = std::mem::replace(&mut reference.kept_bytes, kept_bytes);
        if let Some(group_id) = reference.entry.get_group_id()
            && previous_bytes == 0
            && kept_bytes > 0
        {
            self.mark_inventory_changed(group_id);
            self.request_full_audits(group_id)?;
        }
        if self.is_mirrored(&reference) && kept_bytes != previous_bytes {
            let shared_bytes =
                self.find_shared_charge(&reference, kept_bytes.max(previous_bytes))?;
            let [charge, previous_charge] = [kept_bytes, previous_bytes]
                .map(|byte_count| byte_count.max(shared_bytes).cast_signed());
            self.store
                .add_mirrored_file_bytes(&reference.entry.topic, charge - previous_charge);
        }
        self.save_reference(&reference)
    }

    /// Returns the space for other users' files: half of the budget, or what this user's files leave.
    pub(crate) fn get_replica_limit(&self) -> u64 {
        let own_bytes = self.store.get_blobs().get_area_bytes(BlobArea::Own);
        (self.get_area_limit()).min(self.get_budget_target().saturating_sub(own_bytes))
    }

    /// Returns the space in which another user's file `blob_id` causes no eviction.
    fn get_free_replica_bytes(&self, blob_id: Option<BlobId>) -> Result<u64> {
        let [own_bytes, replica_bytes] =
            BlobArea::DURABLE.map(|area| self.get_allocated_bytes(area, blob_id));
        let other_bytes = own_bytes + self.store.get_used_bytes()?;
        let limit =
            (self.get_area_limit()).min(self.get_budget_target().saturating_sub(other_bytes));
        Ok(limit.saturating_sub(replica_bytes))
    }

    /// Returns the size of `area` once the transfers of all files but `excluded_id` have ended.
    fn get_allocated_bytes(&self, area: BlobArea, excluded_id: Option<BlobId>) -> u64 {
        let blobs = self.store.get_blobs();
        blobs.get_area_bytes(area) + blobs.get_reserved_bytes(area, excluded_id)
    }

    /// Whether the entry of `reference` arrived after the first one that names the least recently
    /// used of the kept files.
    fn is_newer_than_next_eviction(&self, reference: &Reference) -> Result<bool> {
        let blobs = self.store.get_blobs();
        let Some(blob_id) = blobs.find_least_recently_used(BlobArea::Replica) else {
            return Ok(true);
        };
        Ok(match self.list_blob_references(blob_id)?.first() {
            Some(other) => {
                self.find_reference_position(other)? <= self.find_reference_position(reference)?
            }
            None => true,
        })
    }

    /// On a relay or a mirror, the eviction of entries makes room for files up to half of the budget.
    pub(super) fn get_area_limit(&self) -> u64 {
        self.store.get_policy().store_bytes_max / 2
    }
}
