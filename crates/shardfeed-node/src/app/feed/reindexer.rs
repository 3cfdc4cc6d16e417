//! Indexes entries again whose key or edit arrived after them, or whose terms follow earlier rules.

use shardfeed_store::{EntryFilter, LogCache, LogKey, Relation};

use super::terms::{extract_terms, has_outdated_text};
use crate::app::messages::edits::take_edited_ids;
use crate::{App, Result};

/// The number of entries that one slice examines.
const EXAMINED_ENTRY_COUNT: usize = 512;
/// The number of sealed or edited entries that one slice indexes. Each may rewrite another chunk of the index.
const SEALED_SLICE_ENTRY_COUNT: usize = 16;

/// The log and sequence of the next sealed entry to examine, or `None` if no held key opens any.
pub(super) struct SealedCursor(Option<(LogKey, u64)>);

impl Default for SealedCursor {
    fn default() -> Self {
        Self(Some((LogKey(0), 0)))
    }
}

impl App {
    /// Examines all sealed entries again, because a key may open some of them.
    pub(crate) fn reset_sealed_cursor(&mut self) {
        self.feed.sealed_cursor = SealedCursor::default();
    }

    /// Runs one slice, and returns whether the terms of all indexed entries are current.
    pub(super) fn reindex_entries(&mut self) -> Result<bool> {
        Ok(self.reindex_sealed_entries()?
            && self.reindex_edited_entries()?
            && self.reindex_outdated_entries()?)
    }

    /// An entry that is not indexed yet, or has not arrived, gets the terms of its edits with its own.
    fn reindex_edited_entries(&mut self) -> Result<bool> {
        let entry_ids = take_edited_ids(&mut self.store, SEALED_SLICE_ENTRY_COUNT)?;
        let filter = EntryFilter {
            include_excerpts: true,
            include_hidden: true,
            ..EntryFilter::default()
        };
        let indexed_position = self.store.get_last_position() - self.store.get_term_backlog();
        for entry_id in &entry_ids {
            let mut items = self.store.find_entry(entry_id, &filter, None)?.items;
            items.retain(|item| {
                item.cursor.position <= indexed_position && item.log.get_group_id().is_some()
            });
            if !items.is_empty() {
                self.index_slice(items)?;
            }
        }
        Ok(entry_ids.len() < SEALED_SLICE_ENTRY_COUNT)
    }

    fn reindex_sealed_entries(&mut self) -> Result<bool> {
        let Some(start) = self.feed.sealed_cursor.0 else {
            return Ok(true);
        };
        let filter = EntryFilter {
            include_hidden: true,
            ..EntryFilter::default()
        };
        let cache = &mut LogCache::default();
        let page = self.store.list_related_entries_from(
            Relation::Sealed,
            &filter,
            cache,
            start,
            EXAMINED_ENTRY_COUNT,
        )?;
        let (mut items, mut next) = (Vec::new(), start);
        for sealed in &page {
            next = (sealed.log, sealed.sequence + 1);
            let Some(item) =
                (self.store).read_content_entry(sealed.log, sealed.sequence, &filter, cache)?
            else {
                continue;
            };
            if (item.log.get_group_id()).is_some_and(|group_id| self.is_file_mirror(group_id)) {
                next = (LogKey(sealed.log.0 + 1), 0);
            } else if self.read_indexed_content(&item)?.is_some() {
                items.push(item);
                if items.len() == SEALED_SLICE_ENTRY_COUNT {
                    break;
                }
            }
        }
        if items.is_empty() {
            self.feed.sealed_cursor.0 = (page.len() == EXAMINED_ENTRY_COUNT).then_some(next);
            return Ok(self.feed.sealed_cursor.0.is_none());
        }
        // The cursor stays, because the slice may end before the last of `items`.
        items.sort_by_key(|item| item.cursor.position);
        self.index_slice(items).map(|()| false)
    }

    fn reindex_outdated_entries(&mut self) -> Result<bool> {
        let items = self.store.take_outdated_entries(EXAMINED_ENTRY_COUNT)?;
        let (is_complete, mut entries) = (items.is_empty(), Vec::new());
        for item in items {
            if let Some(content) = self.read_indexed_content(&item)?.filter(has_outdated_text) {
                entries.push((item, extract_terms(&content)));
            }
        }
        if !entries.is_empty() {
            self.store.index_entries(&entries)?;
        }
        Ok(is_complete)
    }
}
