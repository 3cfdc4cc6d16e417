//! An inverted index from terms to entries, on SQLite FTS5.
//!
//! The caller extracts the terms, because only it can decrypt group content. A term consists of
//! lower-case ASCII letters, ASCII digits and non-ASCII characters.

use shardfeed_core::Hash;

use super::{ContentEntry, EntryFilter, EntryPage, EntryRange, Order};
use crate::database::INTEGER_MAX;
use crate::{Store, StoreError};

/// About ten times the pages that a slice adds, because each is merged once per level of the index.
const MERGED_PAGE_COUNT: u32 = 64;

impl Store {
    /// Returns the number of arrival positions that the term index does not cover yet.
    pub fn get_term_backlog(&self) -> u64 {
        self.counters
            .position
            .saturating_sub(self.counters.search_position)
    }

    /// Lists the next entries for the term index in arrival order, hidden ones included. Pass a
    /// prefix of them to [`Store::set_entry_terms`]. An empty result clears the backlog.
    pub fn list_unindexed_entries(
        &mut self,
        limit: usize,
    ) -> Result<Vec<ContentEntry>, StoreError> {
        let source = "FROM entries WHERE position > ? AND order_ms IS NOT NULL ORDER BY position";
        let page = self.select_entries(
            source,
            [self.counters.search_position],
            limit,
            u64::MAX,
            |_| Ok(u64::MAX),
        )?;
        if page.items.is_empty() {
            self.counters.search_position = self.counters.position;
        }
        Ok(page.items)
    }

    /// Replaces the terms of the entry at `position`. `terms` is separated by spaces.
    pub fn set_entry_terms(&mut self, position: u64, terms: &str) -> Result<(), StoreError> {
        self.remove_terms(position)?;
        self.database.execute(
            "INSERT OR FAIL INTO entry_terms (rowid, terms) VALUES (?, ?)",
            (position, terms),
        )?;
        self.counters.search_position = self.counters.search_position.max(position);
        Ok(())
    }

    /// Merges a bounded part of the term index. Call it after each slice of insertions.
    pub fn merge_term_segments(&mut self) -> Result<(), StoreError> {
        // Automatic merging accumulates work, and then writes hundreds of pages in one commit.
        let sql = "INSERT INTO entry_terms (entry_terms, rank) VALUES (?, ?)";
        let automerge_sql = "SELECT v FROM entry_terms_config WHERE k = 'automerge'";
        if self.database.query_value(automerge_sql, [])? != Some(0) {
            self.database.execute(sql, ("automerge", 0))?;
        }
        self.database
            .execute(sql, ("merge", MERGED_PAGE_COUNT))
            .map(drop)
    }

    /// Lists the visible, indexed entries that match `filter` and have all of `terms`, in arrival
    /// order. No entry matches an empty `terms`.
    pub fn find_entries_by_terms(
        &self,
        terms: &[String],
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<EntryPage, StoreError> {
        let (comparison, direction) = range.order.to_sql();
        let source = format!(
            "FROM entry_terms CROSS JOIN entries ON entries.position = entry_terms.rowid
             WHERE entry_terms MATCH ? AND entry_terms.rowid {comparison} ?
             ORDER BY entry_terms.rowid {direction}"
        );
        let escaped_terms: Vec<_> = terms
            .iter()
            .map(|term| term.replace(is_term_separator, ""))
            .collect();
        let parameters = (
            format!("\"{}\"", escaped_terms.join("\" \"")),
            range.get_start().position,
        );
        self.select_entries(&source, parameters, range.limit, u64::MAX, |log| {
            self.compute_shown_length(filter, log)
        })
    }

    /// Like [`Self::find_entries_by_terms`], but also lists every entry that is not indexed yet.
    /// A page that is not the last may be short.
    pub fn list_search_candidates(
        &self,
        terms: &[String],
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<EntryPage, StoreError> {
        let read_page = |is_indexed| {
            if is_indexed {
                self.find_entries_by_terms(terms, filter, range)
            } else {
                self.find_unindexed_entries(None, filter, range)
            }
        };
        let is_ascending = range.order == Order::OldestFirst;
        let mut page = read_page(is_ascending)?;
        match page.items.last() {
            Some(last) => page.next = Some(last.cursor),
            None => page = read_page(!is_ascending)?,
        }
        Ok(page)
    }

    /// Scans the visible entries that the term index does not cover, for `entry_id` if it is set.
    pub fn find_unindexed_entries(
        &self,
        entry_id: Option<Hash>,
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<EntryPage, StoreError> {
        let (indexed_position, start) = (self.counters.search_position, range.get_start().position);
        let (lower_bound, upper_bound) = match range.order {
            Order::OldestFirst => (indexed_position.max(start), INTEGER_MAX),
            Order::NewestFirst => (indexed_position, start),
        };
        let source = format!(
            "FROM entries WHERE position > ?1 AND position < ?2 AND order_ms IS NOT NULL
                 AND (?3 IS NULL OR hash = ?3) ORDER BY position {}",
            range.order.to_sql().1
        );
        let parameters = (lower_bound, upper_bound, entry_id.map(|hash| hash.0));
        self.select_entries(&source, parameters, range.limit, u64::MAX, |log| {
            self.compute_shown_length(filter, log)
        })
    }

    pub(super) fn remove_terms(&self, position: u64) -> Result<(), StoreError> {
        if position <= self.counters.search_position {
            self.database
                .execute("DELETE FROM entry_terms WHERE rowid = ?", [position])?;
        }
        Ok(())
    }
}

fn is_term_separator(character: char) -> bool {
    character.is_ascii() && !character.is_ascii_alphanumeric()
}
