//! Paging with a condition on decrypted content.

use shardfeed_store::{ContentEntry, EntryCursor, EntryPage, EntryRange, Page, Store, StoreError};

use super::Entry;
use crate::{App, Result};

/// The number of entries that one call examines. It then returns a short page with a cursor.
const SCANNED_ENTRY_COUNT_MAX: usize = 2_500;
/// The payload bytes that one call examines.
const SCANNED_BYTES_MAX: usize = 8 << 20;
/// The fewest entries that are read from the store at a time.
const FETCH_ENTRY_COUNT_MIN: usize = 16;

pub(super) type DecodedPage = Page<(ContentEntry, Entry), EntryCursor>;

impl App {
    /// Fills a page with the readable entries from `fetch_page` that satisfy `is_match`.
    pub(super) fn scan_entries(
        &mut self,
        mut range: EntryRange,
        mut fetch_page: impl FnMut(&mut Store, EntryRange) -> Result<EntryPage, StoreError>,
        is_match: impl Fn(&mut Self, &ContentEntry, &Entry) -> Result<bool>,
    ) -> Result<DecodedPage> {
        let limit = range.limit;
        range.limit = (limit + 1).max(FETCH_ENTRY_COUNT_MIN);
        let (mut items, mut scanned_count, mut scanned_bytes) = (Vec::new(), 0, 0);
        loop {
            let candidates = fetch_page(&mut self.store, range)?;
            // Such a page has used up the store's own limit on work.
            let is_short = candidates.items.len() < range.limit;
            for item in candidates.items {
                scanned_count += 1;
                scanned_bytes += item.entry.payload.len();
                let previous_cursor = range.after.replace(item.cursor);
                if let Some(entry) = self.decode_entry(&item)?
                    && is_match(self, &item, &entry)?
                {
                    if items.len() == limit {
                        return Ok(Page {
                            items,
                            next: previous_cursor,
                        });
                    }
                    items.push((item, entry));
                }
            }
            if candidates.next.is_none()
                || is_short
                || scanned_count >= SCANNED_ENTRY_COUNT_MAX
                || scanned_bytes >= SCANNED_BYTES_MAX
            {
                return Ok(Page {
                    items,
                    next: candidates.next,
                });
            }
            range.limit = scanned_count.min(SCANNED_ENTRY_COUNT_MAX - scanned_count);
        }
    }
}
