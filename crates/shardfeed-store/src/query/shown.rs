//! The locations of recently shown entries.
//!
//! A lookup by id reads one row of each chunk of the term index, and a client names only entries
//! that it has just listed. A location is a hint: the lookup checks the entry that it finds there.

use std::cell::RefCell;
use std::collections::BTreeMap;

use shardfeed_core::Hash;

use super::{ContentEntry, EntryFilter, LogCache};
use crate::{LogKey, Store, StoreError};

/// The number of locations after which those of the previous generation are dropped.
const GENERATION_ENTRY_COUNT: usize = 2_048;

/// The current and the previous generation of logs and sequences, by entry id.
#[derive(Default)]
pub(crate) struct ShownEntries(RefCell<[BTreeMap<Hash, (LogKey, u64)>; 2]>);

impl Store {
    /// Makes [`Store::find_entry`] look for `entry_id` at `sequence` of `log` first.
    pub fn record_shown_entry(&self, entry_id: Hash, log: LogKey, sequence: u64) {
        let [current, previous] = &mut *self.shown_entries.0.borrow_mut();
        if current.len() == GENERATION_ENTRY_COUNT {
            *previous = std::mem::take(current);
        }
        current.insert(entry_id, (log, sequence));
    }

    /// Returns the entry with `entry_id` if it is still at its recorded location and matches `filter`.
    pub(super) fn find_shown_entry(
        &self,
        entry_id: &Hash,
        filter: &EntryFilter,
    ) -> Result<Option<ContentEntry>, StoreError> {
        let generations = self.shown_entries.0.borrow();
        let Some(&(log, sequence)) = generations.iter().find_map(|shown| shown.get(entry_id))
        else {
            return Ok(None);
        };
        let item = self.read_content_entry(log, sequence, filter, &mut LogCache::default())?;
        Ok(item.filter(|item| item.entry.hash == *entry_id))
    }
}
