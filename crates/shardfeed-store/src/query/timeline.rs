//! Entries in time order.
//!
//! The `timeline` table lists each entry in four feeds: with and without its author, and with and
//! without its purpose or group. Every filter is therefore one range scan.

use std::collections::{HashMap, hash_map::Entry};

use shardfeed_core::codec::encode_value;
use shardfeed_core::{GroupId, LogId, Topic, UserId};

use super::{EntryFilter, EntryPage, EntryRange, Order};
use crate::{LogKey, LogRow, Store, StoreError};

/// The number of entries that are sorted in memory at a time when a query updates the index.
const SORT_ENTRY_COUNT_MAX: usize = 32_768;
/// The longest unindexed tail that a query sorts without updating the index.
const UNINDEXED_POSITION_COUNT_MAX: u64 = 256;

impl Store {
    /// Finds `log_id` in the topic that `filter` implies, and only then searches all topics.
    fn find_filtered_log(
        &self,
        filter: &EntryFilter,
        log_id: &LogId,
    ) -> Result<Option<LogRow>, StoreError> {
        let topic = filter
            .group_id
            .map(Topic::Group)
            .or(filter.author.map(Topic::User));
        match topic.map_or(Ok(None), |topic| self.get_log(&topic, log_id))? {
            Some(log) => Ok(Some(log).filter(LogRow::is_log)),
            None if filter.group_id.is_some() => Ok(None),
            None => self.find_log(log_id),
        }
    }

    /// Lists the visible entries that match `filter` by order time, each log's in sequence order.
    pub fn list_entries(
        &mut self,
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<EntryPage, StoreError> {
        let (comparison, direction) = range.order.to_sql();
        let start = range.get_start();
        if let Some(log_id) = &filter.log_id {
            let source = format!(
                "FROM entries WHERE log = ? AND sequence {comparison} ? AND order_ms IS NOT NULL
                 ORDER BY sequence {direction}"
            );
            let parameters = (
                self.find_filtered_log(filter, log_id)?.map(|log| log.key.0),
                start.sequence,
            );
            return self.select_entries(&source, parameters, range.limit, u64::MAX, |log| {
                self.compute_shown_length(filter, log)
            });
        }
        // A short unindexed tail is sorted for each query instead, so that a read does not write.
        if self.get_timeline_backlog() > UNINDEXED_POSITION_COUNT_MAX && !self.is_disk_full() {
            self.update_timeline_for_query()?;
        }
        let compute_length = |log: &LogRow| self.compute_shown_length(filter, log);
        let feed = compute_feed_key(filter.author, filter.purpose.as_deref(), filter.group_id);
        let indexed = format!(
            "FROM timeline CROSS JOIN entries USING (position)
             WHERE feed = ? AND (timeline.order_ms, timeline.position) {comparison} (?, ?)
             ORDER BY timeline.order_ms {direction}, timeline.position {direction}"
        );
        let unindexed = format!(
            "FROM (SELECT position FROM entries
                   WHERE position > ? AND (order_ms, position) {comparison} (?, ?)
                   ORDER BY order_ms {direction}, position {direction} LIMIT -1)
             CROSS JOIN entries USING (position)"
        );
        // A late entry can sort before the cursor while its successors sort after it. Ascending
        // pages therefore omit all that arrived after the first page, or they would show a gap.
        let snapshot_position = match (range.order, range.after) {
            (Order::OldestFirst, None) => self.counters.position,
            _ => start.snapshot_position,
        };
        let indexed_position = self.counters.timeline_position;
        Ok(merge_pages(
            self.select_entries(
                &indexed,
                (feed, start.order_ms, start.position),
                range.limit,
                snapshot_position,
                compute_length,
            )?,
            self.select_entries(
                &unindexed,
                (indexed_position, start.order_ms, start.position),
                range.limit,
                snapshot_position,
                compute_length,
            )?,
            range,
        ))
    }

    /// Indexes the whole backlog. If no other write is pending, it commits at once, so that a full
    /// disk fails only the index update and not the query.
    fn update_timeline_for_query(&mut self) -> Result<(), StoreError> {
        let has_other_writes = self.has_uncommitted_writes();
        let mut result = Ok(());
        while result.is_ok() && self.get_timeline_backlog() > 0 {
            result = self.update_timeline(SORT_ENTRY_COUNT_MAX);
        }
        match result {
            Ok(()) | Err(StoreError::DiskFull) if !has_other_writes => self.commit_index_updates(),
            result => result,
        }
    }

    /// Commits a transaction that holds only index updates. A full disk discards them and is
    /// reported by [`Store::is_disk_full`] instead of an error.
    pub fn commit_index_updates(&mut self) -> Result<(), StoreError> {
        match self.commit() {
            Ok(_) | Err(StoreError::DiskFull) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the number of arrival positions that the timeline index does not cover yet.
    pub fn get_timeline_backlog(&self) -> u64 {
        self.counters
            .position
            .saturating_sub(self.counters.timeline_position)
    }

    /// Adds up to `limit` entries to the timeline index, in one sorted pass.
    pub fn update_timeline(&mut self, limit: usize) -> Result<(), StoreError> {
        let entries: Vec<(i64, u64, u64)> = self.database.query_rows(
            "SELECT log, order_ms, position FROM entries
             WHERE position > ? AND order_ms IS NOT NULL ORDER BY position LIMIT +?",
            (self.counters.timeline_position, limit),
            |row| Ok(row.try_into()?),
        )?;
        let mut log_feeds = HashMap::new();
        let mut rows = Vec::with_capacity(entries.len() * 4);
        for &(log_key, order_ms, position) in &entries {
            let feeds = match log_feeds.entry(log_key) {
                Entry::Occupied(occupied) => *occupied.get(),
                Entry::Vacant(vacant) => {
                    *vacant.insert(compute_log_feeds(&self.get_entry_log(LogKey(log_key))?))
                }
            };
            rows.extend(feeds.map(|feed| (feed, order_ms, position)));
        }
        rows.sort_unstable();
        for row in rows {
            self.database.execute(
                "INSERT OR IGNORE INTO timeline VALUES (?1, ?2, ?3, (?1 + ?2 % 127 + ?3) % 127)",
                row,
            )?;
        }
        self.counters.timeline_position = match entries.last() {
            Some(&(_, _, position)) if entries.len() == limit => position,
            _ => self.counters.position,
        };
        Ok(())
    }

    pub(super) fn remove_from_timeline(
        &self,
        log: &LogRow,
        order_ms: u64,
        position: u64,
    ) -> Result<(), StoreError> {
        if position <= self.counters.timeline_position {
            for feed in compute_log_feeds(log) {
                let sql = "DELETE FROM timeline WHERE feed = ? AND order_ms = ? AND position = ?";
                self.database.execute(sql, (feed, order_ms, position))?;
            }
        }
        Ok(())
    }
}

/// Merges two pages of one range. The result ends where the first incomplete page ends.
fn merge_pages(mut page: EntryPage, other: EntryPage, range: EntryRange) -> EntryPage {
    let page_ends = [page.next, other.next];
    page.items.extend(other.items);
    page.items.sort_by_key(|item| item.cursor);
    if range.order == Order::NewestFirst {
        page.items.reverse();
    }
    let end_index = page
        .items
        .iter()
        .position(|item| page_ends.contains(&Some(item.cursor)));
    let has_more = end_index.is_some() || page.items.len() > range.limit;
    page.items.truncate(
        end_index
            .map_or(usize::MAX, |index| index + 1)
            .min(range.limit),
    );
    page.next = page
        .items
        .last()
        .filter(|_| has_more)
        .map(|item| item.cursor);
    page
}

fn compute_log_feeds(log: &LogRow) -> [i32; 4] {
    let purpose = log.scope.as_purpose();
    let group_id = log.get_group_id();
    [
        compute_feed_key(None, None, None),
        compute_feed_key(None, purpose, group_id),
        compute_feed_key(Some(log.author), None, None),
        compute_feed_key(Some(log.author), purpose, group_id),
    ]
}

/// A collision only lengthens a scan, because every row is checked against the filter.
fn compute_feed_key(
    author: Option<UserId>,
    purpose: Option<&str>,
    group_id: Option<GroupId>,
) -> i32 {
    let [first, second, third, fourth, ..] =
        *blake3::hash(&encode_value(&(author, purpose, group_id))).as_bytes();
    i32::from_le_bytes([first, second, third, fourth])
}
