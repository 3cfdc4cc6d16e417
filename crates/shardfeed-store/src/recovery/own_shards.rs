//! Derives the certificate of one of the user's shards again, if it is damaged.
//!
//! Only that certificate has the shard's device and generation, without which none of its entries and
//! logs verifies. The key-value table, and with it the value backup, therefore has a second copy of them.

use shardfeed_core::codec::Reader;
use shardfeed_core::tree::{MetafeedEntry, Record, ShardDescriptor, ShardEntry, ShardIndex};
use shardfeed_core::{DeviceId, Topic, UserId};

use crate::{EntryRow, LogKind, Store, StoreError};

crate::define_tables! {
    /// Maps a device id and a generation to the encoded descriptor of one shard with those.
    const OWN_SHARDS: Table<(DeviceId, u64), Vec<u8>> = ("own shards/v1", Copied, User);
}

impl Store {
    /// Saves the second copy for each stored shard of `user_id` that has none.
    pub fn copy_shard_descriptors(&mut self, user_id: UserId) -> Result<(), StoreError> {
        for topic in [Topic::User(user_id), Topic::PrivateShards(user_id)] {
            for log in self.list_logs_of_kind(&topic, LogKind::Shard)? {
                self.copy_shard_descriptor(&self.describe_shard(&log)?)?;
            }
        }
        Ok(())
    }

    pub(crate) fn copy_shard_descriptor(
        &mut self,
        shard: &ShardDescriptor,
    ) -> Result<(), StoreError> {
        let key = (shard.device_id, shard.generation);
        if !self.has_row(OWN_SHARDS, &key)? {
            self.put_row(OWN_SHARDS, &key, &shard.to_bytes())?;
        }
        Ok(())
    }

    /// Returns the user's shard in `topic` to which `entry` belongs. The hash of an entry covers its shard.
    pub(super) fn find_own_shard(
        &self,
        topic: Topic,
        entry: &EntryRow,
    ) -> Result<Option<ShardDescriptor>, StoreError> {
        for (_, bytes) in self.list_rows(OWN_SHARDS)? {
            let copy = ShardDescriptor::from_bytes(&bytes)?;
            let mut shards = (0..=u8::MAX)
                .map_while(|index| ShardIndex::try_from(index).ok())
                .map(|index| ShardDescriptor { index, ..copy })
                .filter(|shard| shard.topic() == topic);
            if let Some(shard) = shards.find(|shard| {
                ShardEntry::decode_body(&mut Reader::new(&entry.payload), *shard)
                    .is_ok_and(|decoded| decoded.compute_hash() == entry.hash)
            }) {
                return Ok(Some(shard));
            }
        }
        Ok(None)
    }
}
