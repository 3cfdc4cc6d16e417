//! The list of entries in the order in which they became visible, and its cursor.

use shardfeed_store::{EntryCursor, EntryFilter, StartRecord};

use super::paging::encode_cursor;
use super::{EntryList, PageRequest};
use crate::{App, Result};

/// Only the position of the [`EntryCursor`] counts. Release 0.3.0 issued that without a start.
type ArrivalCursor = (EntryCursor, Option<StartRecord>);

impl App {
    pub(super) fn list_arrived_entries(
        &mut self,
        filter: &EntryFilter,
        page: &PageRequest,
    ) -> Result<EntryList> {
        let position = self.resolve_arrival_position(page)?;
        let page = self
            .store
            .list_entries_by_visibility(filter, position, page.get_limit()?)?;
        self.record_page_boundaries(&page.items)?;
        let last_cursor = page.next.or(page.items.last().map(|item| item.cursor));
        let cursor = EntryCursor {
            position: last_cursor.map_or(position, |cursor| cursor.position),
            ..EntryCursor::default()
        };
        let resume = encode_cursor((cursor, self.store.read_last_start()?));
        Ok(EntryList {
            entries: self.decode_entries(&page.items)?,
            next: page.next.map(|_| resume.clone()),
            resume: Some(resume),
        })
    }

    /// Returns the position up to which the client that sent `page` has read.
    fn resolve_arrival_position(&self, page: &PageRequest) -> Result<u64> {
        if let Some(entry_id) = page.after.as_deref().and_then(|after| after.parse().ok()) {
            return self.resolve_entry_cursor(entry_id);
        }
        let (cursor, start) = match page.decode_cursor::<ArrivalCursor>() {
            Ok(cursor) => cursor.unwrap_or_default(),
            Err(_) => (page.decode_cursor()?.unwrap_or_default(), None),
        };
        Ok(cursor.position.min(self.store.find_shared_position(start)?))
    }
}
