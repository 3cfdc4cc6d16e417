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
        let entry_id = page.after.as_deref().and_then(|after| after.parse().ok());
        let id_cursor = entry_id
            .map(|entry_id| self.resolve_entry_cursor(entry_id))
            .transpose()?;
        let position = match &id_cursor {
            Some(cursor) => cursor.position,
            None => self.resolve_arrival_position(page)?,
        };
        let (limit, omitted_id) = (
            page.get_limit()?,
            id_cursor.as_ref().and_then(|cursor| cursor.omitted_id),
        );
        let mut page = (self.store).list_entries_by_visibility(
            filter,
            position,
            limit + usize::from(omitted_id.is_some()),
        )?;
        let mut last_cursor = page.next.or(page.items.last().map(|item| item.cursor));
        page.items
            .retain(|item| Some(item.entry.hash) != omitted_id);
        if page.items.len() > limit {
            page.items.truncate(limit);
            page.next = page.items.last().map(|item| item.cursor);
            last_cursor = page.next;
        }
        self.record_page_boundaries(&page.items, id_cursor.as_ref())?;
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

    /// Returns the position up to which the client that sent `page` with a `resume` value has read.
    fn resolve_arrival_position(&self, page: &PageRequest) -> Result<u64> {
        let (cursor, start) = match page.decode_cursor::<ArrivalCursor>() {
            Ok(cursor) => cursor.unwrap_or_default(),
            Err(_) => (page.decode_cursor()?.unwrap_or_default(), None),
        };
        Ok(cursor.position.min(self.store.find_shared_position(start)?))
    }
}
