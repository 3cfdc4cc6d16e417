//! The user's intact entries whose signature was on a later, damaged entry. No import accepts them,
//! so a rebuild leaves them for their device to sign again.

use std::ops::ControlFlow;

use serde::{Deserialize, Serialize};
use shardfeed_core::{Hash, LogId, Topic};

use crate::{LogRow, Store, StoreError};

crate::define_tables! {
    const UNSIGNED_ENTRIES: Table<LogId, UnsignedEntries> =
        ("volatile/unsigned entries", Derived, User);
}

/// The entries that follow the salvaged head of a leaf log.
#[derive(Debug, Serialize, Deserialize)]
pub struct UnsignedEntries {
    /// The log's topic.
    pub topic: Topic,
    /// The log.
    pub log_id: LogId,
    /// The payloads, in order.
    pub payloads: Vec<Vec<u8>>,
    /// The hash that the last of them must get.
    pub last_hash: Hash,
}

impl Store {
    /// Returns and deletes what the last rebuild left to be signed.
    pub fn take_unsigned_entries(&mut self) -> Result<Vec<UnsignedEntries>, StoreError> {
        (self.list_rows(UNSIGNED_ENTRIES)?.into_iter())
            .map(|(key, entries)| self.delete_row(UNSIGNED_ENTRIES, &key).map(|_| entries))
            .collect()
    }

    /// Saves the entries of `log` in the damaged `source` that follow the head in this store.
    pub(super) fn save_unsigned_entries(
        &mut self,
        source: &Store,
        log: &LogRow,
    ) -> Result<(), StoreError> {
        let Some(LogRow { head, topic, .. }) = self.get_log(&log.topic, &log.head.log_id)? else {
            return Ok(());
        };
        let mut entries = UnsignedEntries {
            topic,
            log_id: head.log_id,
            payloads: Vec::new(),
            last_hash: head.hash,
        };
        source.visit_entries(log.key, head.sequence + 1..=log.head.sequence, |entry| {
            if entry.is_erased || entry.signature.is_some() {
                return ControlFlow::Break(());
            }
            entries.last_hash = entry.hash;
            entries.payloads.push(entry.payload);
            ControlFlow::Continue(())
        })?;
        match entries.payloads.is_empty() {
            true => Ok(()),
            false => self.put_row(UNSIGNED_ENTRIES, &head.log_id, &entries),
        }
    }
}
