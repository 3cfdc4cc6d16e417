//! Where entries were in the arrival order before a purge, an eviction or a fork removed them.
//!
//! Such an entry gets a new position if it is stored again, while a client may still have its id as a cursor.

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, LogId};

use crate::{LogKey, LogRow, Store, StoreError};

crate::define_tables! {
    /// Maps the result of [`Store::compute_removal_key`] to a [`RemovedEntries`].
    const REMOVED_ENTRIES: Table<Vec<u8>, RemovedEntries> =
        ("volatile/removed entries", Derived, User);
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct RemovedEntries {
    last_sequence: u64,
    /// Each removed entry had a greater position.
    start_position: u64,
    /// The store's position at the first removal.
    end_position: u64,
}

/// The length of a key on a device.
const KEY_BYTES: usize = 8;
/// Strangers can make a relay evict any number of logs, so its logs share 65,536 keys. A collision
/// can only refuse an entry id as a cursor, and repeat entries.
const RELAY_KEY_BYTES: usize = 2;

impl Store {
    /// The key does not reveal a log that the user has removed.
    fn compute_removal_key(&self, log_id: &LogId) -> Vec<u8> {
        let key_bytes = self.link_id_salt.map_or(KEY_BYTES, |_| RELAY_KEY_BYTES);
        compute_hash("shardfeed v1 removed log", &[&log_id.0]).0[..key_bytes].to_vec()
    }

    /// Called before the entries of `log` from `first_sequence` on are removed.
    pub(crate) fn record_removed_entries(
        &mut self,
        log: &LogRow,
        first_sequence: u64,
    ) -> Result<(), StoreError> {
        if !log.has_application_entries() || first_sequence > log.head.sequence {
            return Ok(());
        }
        let Some(position) = self.find_arrival_position(log.key, first_sequence.max(1))? else {
            return Ok(());
        };
        let key = self.compute_removal_key(&log.head.log_id);
        let earlier = self.get_row(REMOVED_ENTRIES, &key)?;
        let removed = RemovedEntries {
            last_sequence: earlier
                .map_or(0, |earlier| earlier.last_sequence)
                .max(log.head.sequence),
            start_position: earlier
                .map_or(u64::MAX, |earlier| earlier.start_position)
                .min(position - 1),
            end_position: earlier.map_or(self.counters.position, |earlier| earlier.end_position),
        };
        self.put_row(REMOVED_ENTRIES, &key, &removed)
    }

    /// If the entry at the visible `position` was removed and stored again, returns a position that
    /// precedes its earlier one.
    pub fn find_earlier_position(&self, position: u64) -> Result<Option<u64>, StoreError> {
        let sql = "SELECT log, sequence FROM entries WHERE position = ?1
                   UNION ALL SELECT log, sequence FROM delayed_entries WHERE position = ?1";
        let address = self.database.query_row(sql, [position], |row| {
            Ok((LogKey(row.get(0)?), row.get::<_, u64>(1)?))
        })?;
        if let Some((key, sequence)) = address
            && let Some(log) = self.get_log_by_key(key)?
            && let Some(removed) =
                self.get_row(REMOVED_ENTRIES, &self.compute_removal_key(&log.head.log_id))?
            && sequence <= removed.last_sequence
            && position > removed.end_position
        {
            return Ok(Some(removed.start_position));
        }
        Ok(None)
    }

    /// If a fork has moved the entry with `entry_id` to a branch, returns a position that precedes its earlier one.
    pub fn find_branch_position(&self, entry_id: &Hash) -> Result<Option<u64>, StoreError> {
        let sql = "SELECT 1 FROM entries WHERE log = ? AND hash = ?";
        for log in self.select_logs("fork_sequence IS NOT NULL", [])? {
            for branch in self.list_branches(&log)? {
                if self.database.query_value(sql, (branch.key.0, entry_id.0))? == Some(true) {
                    let removed =
                        self.get_row(REMOVED_ENTRIES, &self.compute_removal_key(&log.head.log_id))?;
                    return Ok(match removed {
                        Some(removed) => Some(removed.start_position),
                        None => self
                            .find_arrival_position(log.key, log.head.sequence)?
                            .or(Some(0)),
                    });
                }
            }
        }
        Ok(None)
    }
}
