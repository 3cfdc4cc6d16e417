//! The sealed copies on a mirror, and the members' files that replace lost ones.

use std::collections::BTreeSet;

use shardfeed_core::log::PayloadHeader;
use shardfeed_core::{BlobId, GroupId, Topic, UserId};
use shardfeed_store::BlobArea;

use super::{Keeper, MAX_REPLICA_BYTES, Reference};
use crate::app::Action;
use crate::{App, Event, Result};

impl Reference {
    /// On a mirror or a relay: whether it once kept the file and no longer does.
    pub(crate) fn is_evicted(&self) -> bool {
        self.kept_bytes == 0 && !self.keepers.is_empty()
    }
}

impl App {
    /// Charges the sealed copy `blob_id` to the quota, if it has become durable on this mirror.
    pub(crate) fn charge_sealed_copy(&mut self, blob_id: BlobId) -> Result<()> {
        let (blobs, path) = (self.store.get_blobs(), (BlobArea::Replica, blob_id));
        let Some(size) = blobs.get_file_bytes(path).filter(|_| blobs.is_intact(path)) else {
            return Ok(());
        };
        let keepers = vec![Keeper::Mirror(self.get_user_id())];
        for mut reference in self.list_blob_references(blob_id)? {
            if self.is_mirrored(&reference)
                && (reference.kept_bytes != size || reference.keepers != keepers)
            {
                reference.keepers = keepers.clone();
                self.charge_file(reference, Some(size))?;
            }
        }
        Ok(())
    }

    /// Whether `blob_id` is a sealed copy that this node keeps as a mirror of the group.
    pub(crate) fn is_sealed_copy_kept(&self, group_id: GroupId, blob_id: BlobId) -> Result<bool> {
        let is_kept = |reference: &Reference| {
            reference.entry.topic == Topic::Group(group_id) && self.is_file_kept(reference)
        };
        Ok(
            self.is_file_mirror(group_id)
                && self.list_blob_references(blob_id)?.iter().any(is_kept),
        )
    }

    /// Lists the other mirrors of `topic`, if that is a group whose roster has this node as a mirror.
    pub(crate) fn list_other_mirrors(&self, topic: Topic) -> Vec<UserId> {
        let mut mirror_ids = match topic {
            Topic::Group(group_id) if self.is_file_mirror(group_id) => {
                self.list_mirror_ids(group_id).unwrap_or_default().to_vec()
            }
            _ => Vec::new(),
        };
        let is_listed = mirror_ids.contains(&self.get_user_id());
        mirror_ids.retain(|mirror_id| is_listed && *mirror_id != self.get_user_id());
        mirror_ids
    }

    /// Soon compares this mirror's files of the group with those of the other mirrors.
    pub(crate) fn mark_inventory_changed(&mut self, group_id: GroupId) {
        if !self.list_other_mirrors(Topic::Group(group_id)).is_empty() {
            self.attachments.changed_inventories.insert(group_id);
        }
    }

    pub(crate) fn take_changed_inventories(&mut self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.attachments.changed_inventories)
    }

    /// Whether this node mirrors the group of `reference`, so that its file is a sealed copy.
    pub(super) fn is_mirrored(&self, reference: &Reference) -> bool {
        (reference.entry.get_group_id()).is_some_and(|group_id| self.is_file_mirror(group_id))
    }

    /// Returns the logical clock of the entry of `reference`, or 0 if the entry is gone.
    pub(crate) fn read_reference_clock(&self, reference: &Reference) -> Result<u64> {
        let item = self.get_stored_entry(reference.entry)?;
        let header =
            item.and_then(|item| Some(PayloadHeader::split_payload(&item.entry.payload).ok()?.0));
        Ok(header.map_or(0, |header| header.logical_clock))
    }

    /// Returns the arrival position of the entry of `reference`, or 0 if the entry is gone.
    pub(crate) fn find_reference_position(&self, reference: &Reference) -> Result<u64> {
        let entry = reference.entry;
        let position =
            self.store
                .find_entry_position(&entry.topic, &entry.log_id, entry.sequence)?;
        Ok(position.unwrap_or(0))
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
        let mut copy = self.open_attachment(blob_id, reference.entry.get_group_id());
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
        self.attachments.changed_references.push(reference);
        Ok(())
    }
}
