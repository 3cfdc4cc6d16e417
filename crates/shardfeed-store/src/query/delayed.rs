//! The order in which clients get entries: that of their first visibility.
//!
//! An entry that is visible from its commit on has its arrival position. One that a visible limit, a
//! block or an admin hid until later is *delayed*: it gets a new position in `delayed_entries`. Sync and
//! receipts keep using the arrival position.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::{Hash, UserId};

use super::{
    ContentEntry, EntryCursor, EntryFilter, EntryPage, EntryRange, LogCache, Order, PageBuilder,
};
use crate::database::INTEGER_MAX;
use crate::{AttributeOwner, LogKey, LogRow, Store, StoreError};

crate::define_tables! {
    /// Maps the id of an entry that an admin hid to the last position before that.
    const HIDDEN_ENTRIES: Table<Hash, u64> = ("volatile/hidden entries", Derived, User);
}

/// A log's record of the longest prefix that was visible before a part of it was hidden.
const SHOWN_LENGTH_RECORD: &[u8] = b"shown length";
/// A log's record of the sequences within that prefix that a cursor passed while they were hidden.
const PASSED_RECORD: &[u8] = b"passed sequences";
/// The number of delayed entries that one page examines.
const SCANNED_ENTRY_COUNT_MAX: usize = 8_192;
/// The smallest page in which [`Store::record_passed_entries`] reads.
const PASSED_PAGE_LIMIT_MIN: usize = 32;

impl Store {
    /// Lists the committed entries that match `filter` and became visible after `position`, in that
    /// order. Their cursors have that position. A page that is not the last may be short or empty.
    pub fn list_entries_by_visibility(
        &self,
        filter: &EntryFilter,
        position: u64,
        limit: usize,
    ) -> Result<EntryPage, StoreError> {
        let range = EntryRange {
            after: Some(build_cursor(position)),
            ..EntryRange::new(Order::OldestFirst, limit)
        };
        let stored = self.list_search_candidates(&[], filter, range)?;
        let stored_end = stored.next.map_or(INTEGER_MAX, |cursor| cursor.position);
        let EntryPage { mut items, next } =
            self.list_delayed_entries(filter, position, stored_end, limit)?;
        let end = next.map_or(stored_end, |cursor| cursor.position);
        for item in stored.items {
            if self.read_visible_position(&item)? == item.cursor.position {
                items.push(item);
            }
        }
        items.retain(|item| item.cursor.position <= end.min(self.committed_position));
        items.sort_by_key(|item| item.cursor.position);
        let mut builder = PageBuilder::new(limit);
        builder.page.next = (end < self.committed_position).then(|| build_cursor(end));
        let _ = items
            .into_iter()
            .try_for_each(|item| builder.push_item(item));
        Ok(builder.page)
    }

    /// Records that a client's cursor moved from `position` to `end_position` and that it has `read_ids`.
    /// The other entries there are hidden, and are delayed when they are shown again.
    pub fn record_passed_entries(
        &mut self,
        filter: &EntryFilter,
        mut position: u64,
        end_position: u64,
        read_ids: &BTreeSet<Hash>,
    ) -> Result<(), StoreError> {
        let filter = EntryFilter {
            include_hidden: true,
            ..filter.clone()
        };
        while position < end_position {
            let limit = (read_ids.len() + 1).max(PASSED_PAGE_LIMIT_MIN);
            let page = self.list_entries_by_visibility(&filter, position, limit)?;
            for item in page.items {
                if item.cursor.position <= end_position && !read_ids.contains(&item.entry.hash) {
                    self.record_unread_entry(&item)?;
                }
            }
            position = page.next.map_or(end_position, |cursor| cursor.position);
        }
        Ok(())
    }

    /// Makes the hidden `item` count as never visible.
    fn record_unread_entry(&mut self, item: &ContentEntry) -> Result<(), StoreError> {
        let (entry, position) = (&item.entry, item.cursor.position);
        if self.get_row(HIDDEN_ENTRIES, &entry.hash)? >= Some(position) {
            self.put_row(HIDDEN_ENTRIES, &entry.hash, &(position - 1))?;
        }
        let (log, shown_length) = (item.log.key, self.read_shown_length(item.log.key)?);
        if shown_length < entry.sequence {
            return Ok(());
        }
        // A delayed entry can follow its successors, which the client may have read.
        let earlier_successor: Option<u64> = self.database.query_value(
            "SELECT sequence FROM entries LEFT JOIN delayed_entries USING (log, sequence)
             WHERE log = ? AND sequence > ? AND sequence <= ? AND order_ms IS NOT NULL
                 AND ifnull(delayed_entries.position, entries.position) < ?",
            (log.0, entry.sequence, shown_length, position),
        )?;
        if earlier_successor.is_none() {
            return self.write_shown_length(log, entry.sequence - 1);
        }
        let mut sequences = self.read_passed_sequences(log)?;
        sequences.insert(entry.sequence);
        self.put_attribute(
            AttributeOwner::Log(log),
            PASSED_RECORD,
            &encode_value(&sequences),
        )
    }

    fn read_passed_sequences(&self, log: LogKey) -> Result<BTreeSet<u64>, StoreError> {
        let record = self.get_attribute(AttributeOwner::Log(log), PASSED_RECORD)?;
        Ok(record.map_or(Ok(BTreeSet::new()), |bytes| decode_value(&bytes))?)
    }

    fn list_delayed_entries(
        &self,
        filter: &EntryFilter,
        position: u64,
        last_position: u64,
        limit: usize,
    ) -> Result<EntryPage, StoreError> {
        let (mut builder, mut cache, mut scanned_count) =
            (PageBuilder::new(limit), LogCache::default(), 0);
        self.database.visit_rows(
            "SELECT log, sequence, position FROM delayed_entries WHERE position > ? AND position <= ? ORDER BY position",
            (position.min(INTEGER_MAX), last_position),
            |row| {
                let (key, sequence, position) = row.try_into()?;
                if let Some(mut item) = self.read_content_entry(LogKey(key), sequence, filter, &mut cache)? {
                    item.cursor.position = position;
                    if builder.push_item(item).is_break() {
                        return Ok(ControlFlow::Break(()));
                    }
                }
                scanned_count += 1;
                if scanned_count < SCANNED_ENTRY_COUNT_MAX {
                    return Ok(ControlFlow::Continue(()));
                }
                builder.page.next = Some(build_cursor(position));
                Ok(ControlFlow::Break(()))
            },
        )?;
        Ok(builder.page)
    }

    /// Returns the position at which `item` became visible.
    pub fn read_visible_position(&self, item: &ContentEntry) -> Result<u64, StoreError> {
        let sql = "SELECT position FROM delayed_entries WHERE log = ? AND sequence = ?";
        let position = self
            .database
            .query_value(sql, (item.log.key.0, item.entry.sequence))?;
        Ok(position.unwrap_or(item.cursor.position))
    }

    /// Like [`Store::read_visible_position`] for the entry with `entry_id`, which may be hidden or
    /// deleted by now. Returns `None` if its log is not stored.
    pub fn find_visible_position(&self, entry_id: &Hash) -> Result<Option<u64>, StoreError> {
        let sql = "SELECT ifnull(delayed_entries.position, entries.position)
                   FROM entries LEFT JOIN delayed_entries USING (log, sequence)
                   WHERE is_erased AND substr(hash, 1, 8) = substr(?1, 1, 8) AND +hash = ?1";
        if let Some(position) = self.database.query_value(sql, [entry_id.0])? {
            return Ok(Some(position));
        }
        (self.find_stored_entry(entry_id)?)
            .map(|item| self.read_visible_position(&item))
            .transpose()
    }

    /// Records that an admin hid the entry with `entry_id`, which may not be stored yet, or that this no longer holds.
    pub fn set_entry_hidden(&mut self, entry_id: &Hash, is_hidden: bool) -> Result<(), StoreError> {
        if is_hidden {
            let position = self.committed_position;
            return self.put_row(HIDDEN_ENTRIES, entry_id, &position);
        }
        if let Some(position) = self.get_row(HIDDEN_ENTRIES, entry_id)?
            && let Some(item) = self.find_stored_entry(entry_id)?
            && self.read_visible_position(&item)? > position
        {
            self.delay_entry(item.log.key, item.entry.sequence)?;
        }
        self.delete_row(HIDDEN_ENTRIES, entry_id).map(drop)
    }

    fn find_stored_entry(&self, entry_id: &Hash) -> Result<Option<ContentEntry>, StoreError> {
        let (filter, mut after) = (
            EntryFilter {
                include_hidden: true,
                ..EntryFilter::default()
            },
            None,
        );
        loop {
            let EntryPage { mut items, next } = self.find_entry(entry_id, &filter, after)?;
            if !items.is_empty() || next.is_none() {
                return Ok(items.pop());
            }
            after = next;
        }
    }

    /// Called after [`LogRow::get_visible_length`] of `log` changed from `previous_length`, other than by an append.
    pub(crate) fn handle_visibility_change(
        &mut self,
        log: &LogRow,
        previous_length: u64,
    ) -> Result<(), StoreError> {
        let length = log.get_visible_length();
        if length == previous_length
            || !log.has_application_entries()
            || self.is_blocked(&log.author)?
        {
            Ok(())
        } else if length < previous_length {
            self.record_shown_length(log.key, length, previous_length, self.committed_position)
        } else {
            self.delay_entries(log.key, previous_length, length)
        }
    }

    /// Called after `author` was added to the block list or removed from it.
    pub(crate) fn handle_block_change(
        &mut self,
        author: &UserId,
        is_blocked: bool,
    ) -> Result<(), StoreError> {
        if is_blocked {
            return self.record_block_position(author, self.committed_position);
        }
        (self.list_application_logs(author)?.iter())
            .try_for_each(|log| self.delay_entries(log.key, 0, log.get_visible_length()))
    }

    /// Records that clients may have read the entries of the blocked `author` up to `position`.
    pub fn record_block_position(
        &mut self,
        author: &UserId,
        position: u64,
    ) -> Result<(), StoreError> {
        (self.list_application_logs(author)?.iter()).try_for_each(|log| {
            self.record_shown_length(log.key, 0, log.get_visible_length(), position)
        })
    }

    /// Returns the last position from before store version 4, if `log` has an entry up to it and no
    /// record of what was shown.
    pub fn find_unrecorded_history(&self, log: &LogRow) -> Result<Option<u64>, StoreError> {
        let sql = "SELECT starts.position FROM starts, entries WHERE log = ? AND sequence = 1
                       AND starts.key = (SELECT min(key) FROM starts) AND entries.position <= starts.position";
        match self.database.query_value(sql, [log.key.0])? {
            Some(position) if self.read_shown_length(log.key)? == 0 => Ok(Some(position)),
            _ => Ok(None),
        }
    }

    /// Returns the arrival position of the entry of `log` at `sequence`.
    pub fn find_arrival_position(
        &self,
        log: LogKey,
        sequence: u64,
    ) -> Result<Option<u64>, StoreError> {
        let sql = "SELECT position FROM entries WHERE log = ? AND sequence = ?";
        self.database.query_value(sql, (log.0, sequence))
    }

    /// Records that clients may have read the entries of the hidden `log` up to `position`.
    pub fn record_hiding_position(
        &mut self,
        log: &LogRow,
        position: u64,
    ) -> Result<(), StoreError> {
        self.record_shown_length(log.key, 0, log.head.sequence, position)
    }

    fn list_application_logs(&self, author: &UserId) -> Result<Vec<LogRow>, StoreError> {
        let mut logs = self.select_logs("author = ?", [self.find_author_key(author)?])?;
        logs.retain(LogRow::has_application_entries);
        Ok(logs)
    }

    /// Records the last entry beyond `length`, up to `previous_length`, that was visible at `position`.
    fn record_shown_length(
        &mut self,
        log: LogKey,
        length: u64,
        previous_length: u64,
        position: u64,
    ) -> Result<(), StoreError> {
        let sequence: Option<u64> = self.database.query_value(
            "SELECT sequence FROM entries LEFT JOIN delayed_entries USING (log, sequence)
             WHERE log = ? AND sequence > ? AND sequence <= ?
                 AND ifnull(delayed_entries.position, entries.position) <= ? ORDER BY sequence DESC",
            (log.0, length.max(self.read_shown_length(log)?), previous_length, position),
        )?;
        sequence.map_or(Ok(()), |sequence| self.write_shown_length(log, sequence))
    }

    fn write_shown_length(&mut self, log: LogKey, length: u64) -> Result<(), StoreError> {
        self.put_attribute(
            AttributeOwner::Log(log),
            SHOWN_LENGTH_RECORD,
            &encode_value(&length),
        )
    }

    pub(super) fn read_shown_length(&self, log: LogKey) -> Result<u64, StoreError> {
        let record = self.get_attribute(AttributeOwner::Log(log), SHOWN_LENGTH_RECORD)?;
        Ok(record.map_or(Ok(0), |bytes| decode_value(&bytes))?)
    }

    /// Gives new positions to the entries beyond `previous_length`, up to `length`, that were never
    /// visible. If none of them is committed, no client has passed their arrival positions.
    fn delay_entries(
        &mut self,
        log: LogKey,
        previous_length: u64,
        length: u64,
    ) -> Result<(), StoreError> {
        let mut passed_sequences = self.read_passed_sequences(log)?;
        if !passed_sequences.is_empty() {
            let hidden_sequences = passed_sequences.split_off(&length.saturating_add(1));
            for sequence in passed_sequences.split_off(&(previous_length + 1)) {
                self.delay_entry(log, sequence)?;
            }
            self.put_attribute(
                AttributeOwner::Log(log),
                PASSED_RECORD,
                &encode_value(&hidden_sequences),
            )?;
        }
        let sql = "SELECT position, sequence FROM entries
                   WHERE log = ? AND sequence > ? AND sequence <= ? AND order_ms IS NOT NULL ORDER BY sequence";
        let parameters = (
            log.0,
            previous_length.max(self.read_shown_length(log)?),
            length,
        );
        let first_position = self.database.query_value::<u64>(sql, parameters)?;
        if first_position.is_some_and(|position| position <= self.committed_position) {
            for sequence in self
                .database
                .query_rows(sql, parameters, |row| Ok(row.get(1)?))?
            {
                self.delay_entry(log, sequence)?;
            }
        }
        Ok(())
    }

    fn delay_entry(&mut self, log: LogKey, sequence: u64) -> Result<(), StoreError> {
        self.topic_revisions.invalidate_log(log);
        let parameters = (log.0, sequence, self.allocate_position());
        self.database
            .execute("REPLACE INTO delayed_entries VALUES (?, ?, ?)", parameters)
            .map(drop)
    }
}

fn build_cursor(position: u64) -> EntryCursor {
    EntryCursor {
        position,
        ..EntryCursor::default()
    }
}
