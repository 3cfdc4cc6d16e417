//! The list of entries in the order in which they became visible, and its cursor.

use shardfeed_store::{EntryCursor, EntryFilter, StartRecord};

use super::arrival_resets::EntryIdCursor;
use super::paging::encode_cursor;
use super::{EntryList, PageRequest};
use crate::{App, Result};

/// Only the position of the [`EntryCursor`] counts. Release 0.3.0 issued that without a start.
type ArrivalCursor = (EntryCursor, Option<StartRecord>);

/// The `next` of a page after an entry id. The following pages count as read by that id's client.
type EntryIdContinuation = (ArrivalCursor, EntryIdCursor);

/// The fewest entries that are read from the store after a read that left the page empty.
const RETRY_FETCH_COUNT_MIN: usize = 256;

impl App {
    pub(super) fn list_arrived_entries(
        &mut self,
        filter: &EntryFilter,
        page: &PageRequest,
    ) -> Result<EntryList> {
        let (position, id_cursor) = self.resolve_arrival_cursor(page)?;
        let uses_resume = page.after.is_some() && id_cursor.is_none();
        let (limit, omitted_id) = (
            page.get_limit()?,
            id_cursor.as_ref().and_then(|cursor| cursor.omitted_id),
        );
        let (mut items, mut entries) = (Vec::new(), Vec::new());
        let (mut end_position, mut has_next) = (position, true);
        let mut fetch_count = limit + usize::from(omitted_id.is_some());
        // A client that continues by entry id cannot pass an empty page.
        while has_next && entries.is_empty() {
            let page =
                (self.store).list_entries_by_visibility(filter, end_position, fetch_count)?;
            let mut page_end = page.next;
            has_next = page.next.is_some();
            for item in page.items {
                if entries.len() == limit {
                    (page_end, has_next) = (None, true);
                    break;
                }
                end_position = item.cursor.position;
                if Some(item.entry.hash) != omitted_id
                    && let Some(entry) = self.decode_entry(&item)?
                {
                    entries.push(entry);
                    items.push(item);
                }
            }
            end_position = page_end.map_or(end_position, |cursor| cursor.position);
            fetch_count = fetch_count.max(RETRY_FETCH_COUNT_MIN);
            if uses_resume {
                break;
            }
        }
        // A failed write would fail the read.
        if !self.store.is_disk_nearly_full() {
            let read_ids = items.iter().map(|item| item.entry.hash).chain(omitted_id);
            (self.store).record_passed_entries(
                filter,
                position,
                end_position,
                &read_ids.collect(),
            )?;
        }
        // The pages of a client that uses `resume` must not change what an id means to another.
        if !uses_resume {
            self.record_page_boundaries(&items, id_cursor.as_ref())?;
        }
        let cursor = EntryCursor {
            position: end_position,
            ..EntryCursor::default()
        };
        let resume: ArrivalCursor = (cursor, self.store.read_last_start()?);
        Ok(EntryList {
            entries,
            next: has_next.then(|| match id_cursor {
                Some(id_cursor) => encode_cursor((resume, id_cursor)),
                None => encode_cursor(resume),
            }),
            resume: Some(encode_cursor(resume)),
        })
    }

    /// Returns the position up to which the client that sent `page` has read, and the meaning of the entry
    /// id from which it started, if any.
    fn resolve_arrival_cursor(
        &mut self,
        page: &PageRequest,
    ) -> Result<(u64, Option<EntryIdCursor>)> {
        if let Some(entry_id) = page.after.as_deref().and_then(|after| after.parse().ok()) {
            let (position, id_cursor) = self.resolve_entry_cursor(entry_id)?;
            return Ok((position, Some(id_cursor)));
        }
        let ((cursor, start), id_cursor) =
            if let Ok(Some((cursor, id_cursor))) = page.decode_cursor::<EntryIdContinuation>() {
                (cursor, Some(id_cursor))
            } else if let Ok(cursor) = page.decode_cursor::<ArrivalCursor>() {
                (cursor.unwrap_or_default(), None)
            } else {
                ((page.decode_cursor()?.unwrap_or_default(), None), None)
            };
        let position = cursor.position.min(self.store.find_shared_position(start)?);
        Ok((position, id_cursor))
    }
}
