//! The deletions of application entries, in the order in which this store learned of them.

use std::ops::ControlFlow;

use shardfeed_core::Hash;

use super::{EntryFilter, LogCache, Page};
use crate::{LogKey, LogRow, Store, StoreError};

/// The number of deletions that one page examines.
const SCANNED_DELETION_COUNT_MAX: usize = 8_192;

/// An application entry that is stored without its payload.
#[derive(Debug, Clone)]
pub struct DeletedEntry {
    /// Its log.
    pub log: LogRow,
    /// Its sequence.
    pub sequence: u64,
    /// Its hash.
    pub entry_id: Hash,
    /// The arrival position of the deletion.
    pub position: u64,
}

impl Store {
    /// Records that the entry of `log` at `sequence` was erased, or arrived erased, at `position`.
    pub(crate) fn record_deletion(
        &mut self,
        log: &LogRow,
        sequence: u64,
        position: u64,
    ) -> Result<(), StoreError> {
        if log.has_application_entries() {
            let sql = "REPLACE INTO deleted_entries VALUES (?, ?, ?)";
            self.database
                .execute(sql, (log.key.0, sequence, position))?;
        }
        Ok(())
    }

    /// Lists the committed deletions that match `filter`, after `position` and up to `last_position`. They
    /// include those of hidden entries. A page with a `next` position may be short or empty.
    pub fn list_deletions(
        &self,
        filter: &EntryFilter,
        position: u64,
        last_position: u64,
        limit: usize,
    ) -> Result<Page<DeletedEntry, u64>, StoreError> {
        let (mut items, mut next, mut scanned_count) = (Vec::new(), None, 0);
        let mut cache = LogCache::default();
        self.database.visit_rows(
            "SELECT log, sequence, hash, deleted_entries.position
             FROM deleted_entries CROSS JOIN entries USING (log, sequence)
             WHERE deleted_entries.position > ? AND deleted_entries.position <= ? AND is_erased
             ORDER BY deleted_entries.position",
            (position, last_position.min(self.committed_position)),
            |row| {
                let (key, sequence, hash, position) = row.try_into()?;
                if let Some((log, _)) = self.load_log(&mut cache, LogKey(key))?
                    && filter.matches_log(log)
                {
                    items.push(DeletedEntry {
                        log: log.clone(),
                        sequence,
                        entry_id: Hash(hash),
                        position,
                    });
                }
                scanned_count += 1;
                if items.len() < limit && scanned_count < SCANNED_DELETION_COUNT_MAX {
                    return Ok(ControlFlow::Continue(()));
                }
                next = Some(position);
                Ok(ControlFlow::Break(()))
            },
        )?;
        Ok(Page { items, next })
    }
}
