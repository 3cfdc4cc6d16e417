//! Finds missing rows while logs are read. A row that damage removed has no checksum that could fail.

use std::ops::Range;

use super::{IndexedLog, Order};
use crate::{LogKey, LogKind, LogRow, Store, StoreError};

impl Store {
    /// Fails if `log` must have the entry at `sequence`, which a read did not find.
    pub(crate) fn check_missing_entry(&self, log: LogKey, sequence: u64) -> Result<(), StoreError> {
        match self.get_log_by_key(log)? {
            Some(log)
                if log.kind <= LogKind::Group && (1..=log.head.sequence).contains(&sequence) =>
            {
                Err(self.database.report_damage("a log lacks entries"))
            }
            _ => Ok(()),
        }
    }

    /// Checks that the entries of `log` in `sequences`, which a list skipped, are stored and indexed.
    pub(super) fn check_skipped_entries(
        &self,
        log: &LogRow,
        sequences: Range<u64>,
    ) -> Result<(), StoreError> {
        if sequences.is_empty() {
            return Ok(());
        }
        let log = IndexedLog::from(log);
        let keys = self.read_log_keys(
            &log,
            (sequences.start, sequences.end),
            Order::OldestFirst,
            1,
        )?;
        keys.into_iter()
            .try_for_each(|(_, key)| self.check_timeline_row(log.feed, key))
    }
}
