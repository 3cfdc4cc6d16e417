//! The work that a deletion leaves behind, in slices short enough to run between other calls.

use crate::query::IndexedLog;
use crate::topics::decode_topic;
use crate::{LogKey, LogRow, Store, StoreError};

/// The number of entries that one slice deletes.
pub(crate) const SLICE_ENTRY_COUNT: u64 = 1_024;
/// The size of the free pages that one slice returns to the file system.
const SLICE_FREE_BYTES: u64 = 1 << 20;

impl Store {
    /// Whether [`Store::run_maintenance`] may have work. It is true after opening.
    pub fn needs_maintenance(&self) -> bool {
        self.needs_maintenance && !self.is_disk_full()
    }

    /// Runs one slice of the first task that has work: deleting the entries of removed logs,
    /// eviction, removing deleted entries from the term index, or shrinking the file. The commit after the
    /// last slice empties the WAL.
    pub fn run_maintenance(&mut self) -> Result<(), StoreError> {
        let has_worked = self.delete_removed_entries()?
            || self.evict_slice()?
            || self.clean_stale_chunk()?
            || self.release_free_pages()?;
        self.needs_checkpoint |= !has_worked;
        self.needs_maintenance = has_worked;
        Ok(())
    }

    /// Deletes the row of `log` now, and leaves its entries to [`Store::run_maintenance`].
    pub(crate) fn delete_log_in_slices(&mut self, log: &LogRow) -> Result<(), StoreError> {
        let IndexedLog {
            key,
            author_key,
            feed,
            rank,
            ..
        } = log.into();
        let sql = "INSERT INTO removed_logs VALUES (?, ?, ?, ?)";
        self.database
            .execute(sql, (key.0, author_key, feed, rank))?;
        self.delete_log_row(log)
    }

    pub(crate) fn is_log_removed(&self, key: LogKey) -> Result<bool, StoreError> {
        let sql = "SELECT 1 FROM removed_logs WHERE key = ?";
        Ok(self.database.query_value(sql, [key.0])? == Some(true))
    }

    /// Returns `false` if no log is removed.
    fn delete_removed_entries(&mut self) -> Result<bool, StoreError> {
        let mut remaining_count = SLICE_ENTRY_COUNT;
        while remaining_count > 0
            && let Some(log) = self.find_removed_log()?
        {
            let last_sequence = self.database.query_value(
                "SELECT sequence FROM entries WHERE log = ? ORDER BY sequence LIMIT 1 OFFSET ?",
                (log.key.0, remaining_count - 1),
            )?;
            let row_count = self.delete_entry_rows(&log, 0..=last_sequence.unwrap_or(u64::MAX))?;
            if last_sequence.is_none() {
                self.database
                    .execute("DELETE FROM removed_logs WHERE key = ?", [log.key.0])?;
            }
            remaining_count = remaining_count.saturating_sub(row_count as u64 + 1);
        }
        Ok(remaining_count < SLICE_ENTRY_COUNT)
    }

    fn find_removed_log(&self) -> Result<Option<IndexedLog>, StoreError> {
        let sql = "SELECT removed_logs.key, topic, author, feed, rank
                   FROM removed_logs CROSS JOIN topics ON topics.key = removed_logs.key >> 32";
        self.database.query_row(sql, [], |row| {
            Ok(IndexedLog {
                key: LogKey(row.get(0)?),
                topic: decode_topic(row, 1)?,
                author_key: row.get(2)?,
                feed: row.get(3)?,
                rank: row.get(4)?,
            })
        })
    }

    /// Returns `false` if the file has no free page.
    fn release_free_pages(&mut self) -> Result<bool, StoreError> {
        if self.database.query_value("PRAGMA freelist_count", [])? == Some(0) {
            return Ok(false);
        }
        self.database.begin_transaction()?;
        let sql = format!(
            "PRAGMA incremental_vacuum({})",
            SLICE_FREE_BYTES / self.page_bytes
        );
        self.database.query_rows(&sql, [], |_| Ok(()))?;
        Ok(true)
    }
}
