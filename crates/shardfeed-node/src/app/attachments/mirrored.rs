//! The sealed copies on a mirror, and the members' files that replace lost ones.

use shardfeed_core::{BlobId, Topic};
use shardfeed_store::BlobArea;

use super::{Keeper, LocalCopy, MAX_REPLICA_BYTES, Reference};
use crate::app::Action;
use crate::{App, Event, Result};

impl Reference {
    /// On a mirror: whether it once kept the file and no longer does.
    pub(crate) fn is_evicted(&self) -> bool {
        self.kept_bytes == 0 && !self.keepers.is_empty()
    }
}

impl App {
    /// Charges the sealed copy `blob_id` to the quota, if it has become durable on this mirror.
    pub(crate) fn charge_sealed_copy(&mut self, blob_id: BlobId) -> Result<()> {
        let size = self
            .store
            .get_blobs()
            .get_file_bytes((BlobArea::Replica, blob_id));
        for mut reference in self.list_blob_references(blob_id)? {
            let group_id = reference.entry.get_group_id();
            if size.is_some() && group_id.is_some_and(|group_id| self.is_file_mirror(group_id)) {
                reference.keepers = vec![Keeper::Mirror(self.get_user_id())];
                self.charge_file(reference, size)?;
            }
        }
        Ok(())
    }

    /// Returns the arrival position of the entry of `reference`, or 0 if the entry is gone.
    pub(crate) fn find_reference_position(&self, reference: &Reference) -> Result<u64> {
        let entry = reference.entry;
        let position =
            self.store
                .find_entry_position(&entry.topic, &entry.log_id, entry.sequence)?;
        Ok(position.unwrap_or(0))
    }

    /// Deletes the file of `reference`, unless it is also kept for another entry.
    pub(crate) fn evict_kept_file(&mut self, reference: Reference) -> Result<()> {
        let blob_id = reference.blob_id;
        self.charge_file(reference, None)?;
        let references = self.list_blob_references(blob_id)?;
        if references.iter().all(|reference| reference.kept_bytes == 0) {
            self.store
                .get_blobs()
                .remove_files(blob_id, &[BlobArea::Replica])?;
        }
        Ok(())
    }

    /// Whether this device has the whole file of `reference`, and a mirror takes one of its size.
    pub(crate) fn can_supply_file(&self, reference: &Reference) -> bool {
        let (blobs, blob_id) = (self.store.get_blobs(), reference.blob_id);
        let [own_bytes, replica_bytes, cached_bytes] =
            [BlobArea::Own, BlobArea::Replica, BlobArea::Cache]
                .map(|area| blobs.get_file_bytes((area, blob_id)));
        let durable_bytes = own_bytes.or(replica_bytes);
        if durable_bytes.is_some_and(|byte_count| byte_count <= MAX_REPLICA_BYTES) {
            return true;
        }
        let mut copy = LocalCopy::new(blobs.clone(), blob_id, reference.entry.get_group_id());
        // A cached file is sparse, so one with a missing block takes less space than its size.
        copy.has_last_block()
            && copy.get_size() <= Some(MAX_REPLICA_BYTES)
            && (durable_bytes.is_some() || cached_bytes >= copy.get_size())
    }

    /// Discards the confirmations of `keeper` for this user's files in `topic`, or in all topics.
    pub(crate) fn remove_keeper(&mut self, topic: Option<Topic>, keeper: Keeper) -> Result<()> {
        for reference in self.list_topic_references(true, topic)? {
            if reference.keepers.contains(&keeper) {
                self.handle_lost_copy(&reference.encode_key(), keeper)?;
            }
        }
        Ok(())
    }

    /// Records that `keeper` lacks the file of the reference at `key`, and queues its transfer.
    pub(crate) fn handle_lost_copy(&mut self, key: &[u8], keeper: Keeper) -> Result<()> {
        let Some(mut reference) = self.get_reference(key)? else {
            return Ok(());
        };
        if reference
            .keepers
            .extract_if(.., |listed| *listed == keeper)
            .count()
            > 0
        {
            self.save_reference(&reference)?;
            self.push_action(Action::Emit(Event::Stored));
        }
        self.attachments.unreviewed.push(reference);
        Ok(())
    }
}
