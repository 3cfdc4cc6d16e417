//! The size of each group that this node mirrors, and what more it accepts of it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::{GroupId, LogId, Topic};

use crate::authors::ROW_OVERHEAD_BYTES;
use crate::{AttributeOwner, Store, StoreError};

crate::define_tables! {
    /// Maps a group id to its [`GroupSize`].
    const GROUP_SIZES: Table<GroupId, GroupSize> =
        ("volatile/mirrored group sizes", Derived, Machine);
}

/// The bytes that a mirror holds of a group.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupSize {
    /// Entries, certificates, deletion proofs and key packages.
    pub log_bytes: u64,
    /// Attachments.
    pub file_bytes: u64,
}

/// Which entries of a group's message logs are imported. Membership logs always are.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum GroupCapacity {
    /// All.
    #[default]
    Available,
    /// Deletions, with the short messages that precede them.
    Reserve,
    /// None. A deletion proof still erases a stored message.
    Exhausted,
}

#[derive(Default)]
pub(crate) struct MirroredGroups {
    capacities: BTreeMap<GroupId, GroupCapacity>,
    /// The unwritten changes of `log_bytes` and `file_bytes`.
    unflushed: BTreeMap<GroupId, (i64, i64)>,
    resized_ids: BTreeSet<GroupId>,
}

impl MirroredGroups {
    pub(crate) fn get_capacity(&self, topic: &Topic) -> GroupCapacity {
        self.find_group(topic)
            .map_or_else(Default::default, |group_id| self.capacities[&group_id])
    }

    /// Does nothing unless `topic` is a mirrored group.
    pub(crate) fn add_log_bytes(&mut self, topic: &Topic, byte_count: i64) {
        if let Some((log_bytes, _)) = self.get_change_mut(topic) {
            *log_bytes += byte_count;
        }
    }

    pub(crate) fn discard_changes(&mut self) {
        self.unflushed.clear();
    }

    fn get_change_mut(&mut self, topic: &Topic) -> Option<&mut (i64, i64)> {
        let group_id = self.find_group(topic)?;
        self.resized_ids.insert(group_id);
        Some(self.unflushed.entry(group_id).or_default())
    }

    fn find_group(&self, topic: &Topic) -> Option<GroupId> {
        match topic {
            Topic::Group(group_id) if self.capacities.contains_key(group_id) => Some(*group_id),
            _ => None,
        }
    }
}

impl Store {
    /// Sets what imports accept of a mirrored group, and counts the changes of its size, until the
    /// store is reopened.
    pub fn set_group_capacity(&mut self, group_id: GroupId, capacity: GroupCapacity) {
        self.mirrored_groups.capacities.insert(group_id, capacity);
    }

    /// Measures a group that this node starts to mirror, whose attachments take `file_bytes`.
    pub fn insert_mirrored_group(
        &mut self,
        group_id: GroupId,
        file_bytes: u64,
    ) -> Result<GroupSize, StoreError> {
        let (first_key, end_key) = self.find_key_range(Some(Topic::Group(group_id)))?;
        let log_bytes = self.database.query_value(
            "SELECT CAST(
                 (SELECT total(?3 + length(payload)) FROM entries WHERE log > ?1 AND log < ?2)
                 + (SELECT total(length(value)) FROM certificates WHERE log > ?1 AND log < ?2)
                 + (SELECT total(length(value)) FROM records WHERE owner = ?1) AS INTEGER)",
            [first_key, end_key, ROW_OVERHEAD_BYTES],
        )?;
        let size = GroupSize {
            log_bytes: log_bytes.unwrap_or(0),
            file_bytes,
        };
        self.mirrored_groups.unflushed.remove(&group_id);
        self.put_row(GROUP_SIZES, &group_id, &size)?;
        Ok(size)
    }

    /// Forgets the size and the capacity of a group that this node no longer mirrors.
    pub fn remove_mirrored_group(&mut self, group_id: GroupId) -> Result<(), StoreError> {
        self.mirrored_groups.capacities.remove(&group_id);
        self.mirrored_groups.unflushed.remove(&group_id);
        self.mirrored_groups.resized_ids.remove(&group_id);
        self.delete_row(GROUP_SIZES, &group_id).map(drop)
    }

    /// Adds `byte_count`, which is negative for a deletion, to the `file_bytes` of a mirrored group.
    pub fn add_mirrored_file_bytes(&mut self, topic: &Topic, byte_count: i64) {
        if let Some((_, file_bytes)) = self.mirrored_groups.get_change_mut(topic) {
            *file_bytes += byte_count;
        }
    }

    /// Returns the size of every mirrored group.
    pub fn list_group_sizes(&mut self) -> Result<BTreeMap<GroupId, GroupSize>, StoreError> {
        self.flush_group_sizes()?;
        Ok(self.list_rows(GROUP_SIZES)?.into_iter().collect())
    }

    /// Returns the mirrored groups whose size has changed since the last call.
    pub fn take_resized_groups(&mut self) -> Result<Vec<(GroupId, GroupSize)>, StoreError> {
        let group_ids = std::mem::take(&mut self.mirrored_groups.resized_ids).into_iter();
        group_ids
            .map(|group_id| Ok((group_id, self.read_group_size(group_id)?)))
            .collect()
    }

    /// Returns the position of an entry in the order of arrival, by which attachments are evicted.
    pub fn find_entry_position(
        &self,
        topic: &Topic,
        log_id: &LogId,
        sequence: u64,
    ) -> Result<Option<u64>, StoreError> {
        let log_key = self.get_log(topic, log_id)?.map(|log| log.key.0);
        let sql = "SELECT position FROM entries WHERE log = ? AND sequence = ?";
        self.database
            .query_value(sql, (log_key, sequence.cast_signed()))
    }

    /// Called before the record `name` of `owner` is replaced by one of `byte_count` bytes.
    pub(crate) fn count_record_change(
        &mut self,
        owner: AttributeOwner,
        name: &[u8],
        byte_count: usize,
    ) -> Result<(), StoreError> {
        if let AttributeOwner::Topic(topic) = owner
            && self.mirrored_groups.find_group(&topic).is_some()
        {
            let previous_bytes = self
                .get_attribute(owner, name)?
                .map_or(0, |value| value.len());
            self.mirrored_groups
                .add_log_bytes(&topic, byte_count as i64 - previous_bytes as i64);
        }
        Ok(())
    }

    /// Writes the changed sizes of mirrored groups to the current transaction.
    pub fn flush_group_sizes(&mut self) -> Result<(), StoreError> {
        while let Some((&group_id, _)) = self.mirrored_groups.unflushed.first_key_value() {
            let size = self.read_group_size(group_id)?;
            self.mirrored_groups.unflushed.remove(&group_id);
            self.put_row(GROUP_SIZES, &group_id, &size)?;
        }
        Ok(())
    }

    /// Returns the size of the mirrored group `group_id`.
    pub fn read_group_size(&self, group_id: GroupId) -> Result<GroupSize, StoreError> {
        let saved: GroupSize = self.get_row(GROUP_SIZES, &group_id)?.unwrap_or_default();
        let change = self.mirrored_groups.unflushed.get(&group_id);
        let (log_bytes, file_bytes) = change.copied().unwrap_or_default();
        Ok(GroupSize {
            log_bytes: saved.log_bytes.saturating_add_signed(log_bytes),
            file_bytes: saved.file_bytes.saturating_add_signed(file_bytes),
        })
    }
}
