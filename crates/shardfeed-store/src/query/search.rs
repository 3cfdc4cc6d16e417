//! Candidates for a search, and the lookup of an entry by its id.

use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::Hash;

use super::postings::Term;
use super::terms::{build_id_condition, list_conditions};
use super::{
    ContentEntry, EntryCursor, EntryFilter, EntryPage, EntryRange, LogCache, Order, PageBuilder,
    SELECT_ENTRIES,
};
use crate::{Store, StoreError};

/// The number of rows after which a page of candidates ends, however short it is.
const READ_ROW_COUNT_MAX: usize = 8_192;

/// The number of unindexed arrival positions that one step of a lookup by id scans.
const LOOKUP_POSITION_COUNT: u64 = 65_536;

/// One call's walk through the arrival order.
struct Scan<'a> {
    filter: &'a EntryFilter,
    /// The id of the only entry to list.
    entry_id: Option<Hash>,
    order: Order,
    builder: PageBuilder,
    cache: LogCache,
    /// The last position that was examined.
    position: u64,
    /// The value of the store's row count at the start, unless the scan is unbounded.
    initial_row_count: Option<usize>,
}

impl Scan<'_> {
    fn is_ahead(&self, position: u64) -> bool {
        match self.order {
            Order::OldestFirst => position > self.position,
            Order::NewestFirst => position < self.position,
        }
    }

    /// Passes `position`, which holds `item` if that is shown. Breaks when the page ends.
    fn advance_position(
        &mut self,
        store: &Store,
        position: u64,
        item: Option<ContentEntry>,
    ) -> ControlFlow<()> {
        item.filter(|item| {
            self.entry_id
                .is_none_or(|entry_id| entry_id == item.entry.hash)
        })
        .map_or(ControlFlow::Continue(()), |item| {
            self.builder.push_item(item)
        })?;
        if self.entry_id.is_some() && !self.builder.page.items.is_empty() {
            return ControlFlow::Break(());
        }
        if self.is_ahead(position) {
            self.position = position;
        }
        let row_count = store.database.read_row_count.get();
        if (self.initial_row_count)
            .is_none_or(|initial| row_count.wrapping_sub(initial) < READ_ROW_COUNT_MAX)
        {
            return ControlFlow::Continue(());
        }
        self.builder.page.next = Some(EntryCursor {
            position: self.position,
            ..EntryCursor::default()
        });
        ControlFlow::Break(())
    }
}

impl Store {
    /// Lists, in arrival order, the visible entries that match `filter` and may contain all of the
    /// normalized `words`. Those that are not indexed yet are all candidates. One call reads a
    /// bounded number of rows, so a page that is not the last may be short or empty.
    pub fn list_search_candidates(
        &self,
        words: &[String],
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<EntryPage, StoreError> {
        let mut filter = filter.clone();
        if let Some(log_id) = &filter.log_id {
            let Some(log) = self.find_filtered_log(&filter, log_id)? else {
                return Ok(PageBuilder::new(0).page);
            };
            filter.author = filter.author.or(Some(log.author));
            filter.purpose = filter.purpose.or(log.scope.as_purpose().map(str::to_owned));
            filter.group_id = filter.group_id.or(log.get_group_id());
        }
        let conditions = list_conditions(words, &filter);
        let mut scan = create_scan(&filter, range);
        scan.initial_row_count = Some(self.database.read_row_count.get());
        let is_ascending = range.order == Order::OldestFirst;
        for is_indexed in [is_ascending, !is_ascending] {
            match is_indexed {
                true => self.scan_index(&mut scan, &conditions)?,
                false => self.scan_unindexed_entries(&mut scan, 0)?,
            }
            if scan.builder.page.next.is_some() {
                break;
            }
        }
        Ok(scan.builder.page)
    }

    /// Looks for the visible entry with `entry_id` that matches `filter`: in the index, and in a
    /// bounded number of the entries that it lacks. While the result has a `next`, pass that as
    /// `after` to look further.
    pub fn find_entry(
        &self,
        entry_id: &Hash,
        filter: &EntryFilter,
        after: Option<EntryCursor>,
    ) -> Result<EntryPage, StoreError> {
        let mut scan = create_scan(filter, EntryRange::new(Order::NewestFirst, 1));
        if let Some(item) = self.find_shown_entry(entry_id, filter)? {
            scan.builder.page.items.push(item);
            return Ok(scan.builder.page);
        }
        scan.entry_id = Some(*entry_id);
        scan.position = after.map_or(self.counters.position + 1, |cursor| cursor.position);
        let position = scan.position.saturating_sub(LOOKUP_POSITION_COUNT);
        self.scan_unindexed_entries(&mut scan, position)?;
        if scan.builder.page.items.is_empty() {
            scan.position = self.counters.position + 1;
            self.scan_index(&mut scan, &[build_id_condition(entry_id)])?;
        }
        if scan.builder.page.items.is_empty() && position > self.counters.search_position {
            scan.builder.page.next = Some(EntryCursor {
                position: position + 1,
                ..EntryCursor::default()
            });
        }
        Ok(scan.builder.page)
    }

    fn scan_index(
        &self,
        scan: &mut Scan<'_>,
        conditions: &[RangeInclusive<Term>],
    ) -> Result<(), StoreError> {
        let is_ascending = scan.order == Order::OldestFirst;
        let mut next_chunk = self.find_chunk(scan.position)?.unwrap_or(0);
        while let Some(first_position) =
            self.find_chunk_with_shard(*conditions[0].start(), next_chunk, is_ascending)?
        {
            let mut positions = self.intersect_terms(first_position, conditions)?;
            positions.retain(|position| scan.is_ahead(*position));
            if !is_ascending {
                positions.reverse();
            }
            for position in positions {
                let item = self.read_shown_entry(&mut scan.cache, scan.filter, position)?;
                if scan.advance_position(self, position, item).is_break() {
                    return Ok(());
                }
            }
            // No candidate remains between the scan's position and the start of this chunk.
            if scan.advance_position(self, first_position, None).is_break() {
                break;
            }
            next_chunk = if is_ascending {
                first_position + 1
            } else {
                first_position - 1
            };
        }
        Ok(())
    }

    /// Leaves out the entries up to `skipped_position`.
    fn scan_unindexed_entries(
        &self,
        scan: &mut Scan<'_>,
        skipped_position: u64,
    ) -> Result<(), StoreError> {
        let indexed_position = self.counters.search_position.max(skipped_position);
        let (lower_bound, upper_bound) = match scan.order {
            Order::OldestFirst => (
                indexed_position.max(scan.position),
                self.counters.position + 1,
            ),
            Order::NewestFirst => (indexed_position, scan.position),
        };
        let sql = format!(
            "{SELECT_ENTRIES} WHERE position > ?1 AND position < ?2 AND order_ms IS NOT NULL
                 AND (?3 IS NULL OR hash = ?3) ORDER BY position {}",
            scan.order.to_sql().1
        );
        let parameters = (lower_bound, upper_bound, scan.entry_id.map(|hash| hash.0));
        self.database.visit_rows(&sql, parameters, |row| {
            let item = self.decode_shown_entry(&mut scan.cache, scan.filter, row)?;
            Ok(scan.advance_position(self, row.get(8)?, item))
        })
    }
}

fn create_scan(filter: &EntryFilter, range: EntryRange) -> Scan<'_> {
    Scan {
        filter,
        entry_id: None,
        order: range.order,
        builder: PageBuilder::new(range.limit),
        cache: LogCache::default(),
        position: range.get_start().position,
        initial_row_count: None,
    }
}
