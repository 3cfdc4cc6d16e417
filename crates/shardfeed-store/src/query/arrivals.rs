//! Application entries in the order of their arrival, for indexes that the application derives.

use std::ops::ControlFlow;

use shardfeed_core::UserId;

use super::{ContentEntry, LogCache, PageBuilder, SELECT_ENTRIES, decode_content};
use crate::{LogKey, LogRow, Store, StoreError};

/// The most arrival positions that one call examines, and the most entries that it returns.
const SCANNED_POSITION_COUNT: u64 = 16_384;
const ENTRY_COUNT_MAX: usize = 1_024;
/// Bounds the payloads that wait for [`Store::take_erased_entries`].
const ERASED_ENTRY_COUNT_MAX: usize = 256;

impl Store {
    /// Returns the arrival position of the last write.
    pub fn get_last_position(&self) -> u64 {
        self.counters.position
    }

    /// Returns the logs that may have lost application entries since the last call, by a tombstone
    /// or a deletion. The log itself may be gone.
    pub fn take_shrunk_logs(&mut self) -> Vec<LogRow> {
        std::mem::take(&mut self.shrunk_logs)
            .into_values()
            .collect()
    }

    /// Returns the first entries that were erased since the last call, with their payloads. A rollback
    /// may have restored them.
    pub fn take_erased_entries(&mut self) -> Vec<ContentEntry> {
        std::mem::take(&mut self.erased_entries)
    }

    pub(crate) fn record_erased_entry(&mut self, log: &LogRow, entry: &crate::EntryRow) {
        self.record_shrunk_log(log);
        if self.erased_entries.len() < ERASED_ENTRY_COUNT_MAX {
            self.erased_entries.push(ContentEntry {
                log: log.clone(),
                entry: entry.clone(),
                cursor: Default::default(),
            });
        }
    }

    pub(crate) fn record_shrunk_log(&mut self, log: &LogRow) {
        let key = (log.topic, log.head.log_id);
        self.shrunk_logs.entry(key).or_insert_with(|| log.clone());
    }

    /// Lists entries that arrived after `position`, hidden ones included, of `author` or of anyone.
    /// Also returns the position up to which the list is complete.
    pub fn list_arrivals(
        &self,
        position: u64,
        author: Option<UserId>,
    ) -> Result<(Vec<ContentEntry>, u64), StoreError> {
        if position >= self.committed_position
            && author.is_some_and(|author| !self.uncommitted_authors.contains(&author))
        {
            return Ok((Vec::new(), self.counters.position));
        }
        let end = self
            .counters
            .position
            .min(position + SCANNED_POSITION_COUNT);
        // An `IN` subquery would read all logs of `author`, and a mirror has one in every group.
        let sql = format!(
            "{SELECT_ENTRIES} WHERE position > ?1 AND position <= ?2 AND order_ms IS NOT NULL
                AND (?3 IS NULL OR (SELECT author FROM logs WHERE key = log)
                    = (SELECT key FROM authors WHERE user_id = ?3))
                ORDER BY position"
        );
        let (mut builder, mut cache) = (PageBuilder::new(ENTRY_COUNT_MAX), LogCache::default());
        self.database.visit_rows(
            &sql,
            (position, end, author.map(|author| author.0)),
            |row| match self.load_log(&mut cache, LogKey(row.get(6)?))? {
                Some((log, _)) => Ok(builder.push_item(decode_content(row, log)?)),
                None => Ok(ControlFlow::Continue(())),
            },
        )?;
        let page = builder.page;
        Ok((page.items, page.next.map_or(end, |cursor| cursor.position)))
    }
}
