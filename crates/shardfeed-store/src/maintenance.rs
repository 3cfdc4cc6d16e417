//! The work that a deletion leaves behind, in slices short enough to run between other calls.

use std::ops::ControlFlow;

use crate::query::IndexedLog;
use crate::topics::decode_topic;
use crate::{LogKey, LogRow, Store, StoreError};

/// The number of entries that one slice deletes.
pub(crate) const SLICE_ENTRY_COUNT: u64 = 1_024;
/// The payload size at which a slice ends early. Deleted pages are overwritten through the WAL.
const SLICE_PAYLOAD_BYTES: u64 = 2 << 20;
/// The size of the free pages that one slice returns to the file system.
const SLICE_FREE_BYTES: u64 = 1 << 20;

impl Store {
    /// Whether [`Store::run_maintenance`] may have work. It is true after opening.
    pub fn needs_maintenance(&self) -> bool {
        self.needs_maintenance && !self.is_disk_full()
    }

    /// Runs one slice of [`Store::free_deleted_data`], or else of shrinking the file, or else of
    /// overwriting recovered entries in damaged databases. The commit after the last slice empties the WAL.
    pub fn run_maintenance(&mut self) -> Result<(), StoreError> {
        let has_worked = self.free_deleted_data()? || self.release_free_pages()?;
        let is_redacting = !has_worked && self.redact_damaged_databases()?;
        self.needs_checkpoint |= !has_worked && !is_redacting;
        self.needs_maintenance = has_worked || is_redacting;
        Ok(())
    }

    /// Runs one slice of deleting the entries of removed logs, or else of removing deleted entries
    /// from the term index. Returns `false` if there was nothing to do.
    pub fn free_deleted_data(&mut self) -> Result<bool, StoreError> {
        Ok(self.delete_removed_entries()? || self.clean_stale_chunk()?)
    }

    /// Returns the number of entries and heads that were written since the last commit.
    pub fn count_uncommitted_arrivals(&self) -> u64 {
        self.counters
            .position
            .saturating_sub(self.committed_position)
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
        let (mut remaining_count, mut remaining_bytes) = (SLICE_ENTRY_COUNT, SLICE_PAYLOAD_BYTES);
        while remaining_count > 0
            && remaining_bytes > 0
            && let Some(log) = self.find_removed_log()?
        {
            let mut last_sequence = None;
            let sql =
                "SELECT sequence, length(payload) FROM entries WHERE log = ? ORDER BY sequence";
            self.database.visit_rows(sql, [log.key.0], |row| {
                remaining_count -= 1;
                remaining_bytes = remaining_bytes.saturating_sub(row.get(1)?);
                if remaining_count > 0 && remaining_bytes > 0 {
                    return Ok(ControlFlow::Continue(()));
                }
                last_sequence = Some(row.get(0)?);
                Ok(ControlFlow::Break(()))
            })?;
            self.delete_entry_rows(&log, 0..=last_sequence.unwrap_or(u64::MAX))?;
            if last_sequence.is_none() {
                self.database
                    .execute("DELETE FROM removed_logs WHERE key = ?", [log.key.0])?;
            }
            remaining_count = remaining_count.saturating_sub(1);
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
                head_sequence: u64::MAX,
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
