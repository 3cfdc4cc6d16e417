//! Entries in time order.
//!
//! A page is a merge of sorted sources. A filter with an author or a log merges those logs and needs
//! no index. Any other merges feeds of the `timeline` table, which lists each entry once: in its
//! group's feed, or in one of 256 feeds that its purpose selects.

use std::collections::{BinaryHeap, HashMap, VecDeque};
use std::ops::ControlFlow;

use shardfeed_core::{LogId, Topic};

use super::{
    EntryCursor, EntryFilter, EntryPage, EntryRange, LogCache, Order, PageBuilder,
    UNINDEXED_POSITION_COUNT_MAX,
};
use crate::database::INTEGER_MAX;
use crate::{LogKey, LogRow, Store, StoreError};

/// The number of entries that are sorted in memory at a time when a query updates the index.
const SORT_ENTRY_COUNT_MAX: usize = 32_768;
/// The entries of an author with more logs than this are read from the feeds.
const MERGED_LOG_COUNT_MAX: usize = 512;
/// The most keys that are read from one source at a time.
const FETCH_COUNT_MAX: usize = 256;
/// The feeds of purposes lie below this value, so that they take one byte.
const FIRST_GROUP_FEED: i64 = 128;

/// The `order_ms`, `rank` and `position` of an entry.
pub(super) type SortKey = (u64, u64, u64);

/// What the removal of a log's entries from the counts and indexes needs of its row.
pub(crate) struct IndexedLog {
    pub(crate) key: LogKey,
    pub(crate) topic: Topic,
    pub(crate) author_key: i64,
    pub(crate) feed: i64,
    /// The rank of sequence 0.
    pub(crate) rank: u64,
    /// The last sequence that the counts cover.
    pub(crate) head_sequence: u64,
}

impl From<&LogRow> for IndexedLog {
    fn from(log: &LogRow) -> Self {
        Self {
            key: log.key,
            topic: log.topic,
            author_key: log.author_key,
            feed: (log.scope.as_purpose())
                .map_or(FIRST_GROUP_FEED + (log.key.0 >> 32), compute_purpose_feed),
            rank: compute_rank(&log.head.log_id, 0),
            head_sequence: log.head.sequence,
        }
    }
}

/// A collision only lengthens a scan, because every row is checked against the filter.
fn compute_purpose_feed(purpose: &str) -> i64 {
    blake3::hash(purpose.as_bytes()).as_bytes()[0]
        .cast_signed()
        .into()
}

/// Returns 31 bits of `log_id`, followed by the low 32 bits of `sequence`.
pub(super) fn compute_rank(log_id: &LogId, sequence: u64) -> u64 {
    let [a, b, c, d, ..] = log_id.0;
    replace_sequence(
        u64::from(u32::from_be_bytes([a, b, c, d]) >> 1) << 32,
        sequence,
    )
}

fn replace_sequence(rank: u64, sequence: u64) -> u64 {
    rank >> 32 << 32 | u64::from(sequence as u32)
}

/// Where the next keys of a [`Source`] start.
enum Continuation {
    /// In `feed`, beyond the key `after`.
    Feed {
        feed: i64,
        after: SortKey,
    },
    /// In `log`, within the half-open range `sequences`.
    Log {
        log: IndexedLog,
        sequences: (u64, u64),
    },
    End,
}

/// Sort keys in the order of a query.
struct Source {
    keys: VecDeque<SortKey>,
    /// It doubles with each fetch, because most sources contribute few entries to a page.
    fetch_count: usize,
    continuation: Continuation,
}

impl From<Continuation> for Source {
    fn from(continuation: Continuation) -> Self {
        Self {
            keys: VecDeque::new(),
            fetch_count: 2,
            continuation,
        }
    }
}

impl Order {
    /// Returns a value that is greater for the `key` that comes first. It is its own inverse.
    fn to_priority(self, key: SortKey) -> SortKey {
        match self {
            Self::OldestFirst => (!key.0, !key.1, !key.2),
            Self::NewestFirst => key,
        }
    }
}

impl Store {
    /// Lists the visible entries that match `filter` by order time, each log's in sequence order.
    /// It first completes the timeline index if [`Store::needs_timeline_update`].
    pub fn list_entries(
        &mut self,
        filter: &EntryFilter,
        range: EntryRange,
    ) -> Result<EntryPage, StoreError> {
        if range.after.is_none() {
            self.correct_order_times()?;
        }
        let start = range.get_start();
        let after = (start.order_ms, start.rank, start.position);
        let sources = match self.list_merged_logs(filter)? {
            Some(logs) => (logs.iter())
                .map(|log| {
                    self.open_log_source(log, filter, range.order, range.after.map(|_| after))
                })
                .collect::<Result<_, _>>()?,
            None => self.open_feed_sources(filter, range.order, after)?,
        };
        let snapshot_position = match filter.log_id {
            Some(_) => INTEGER_MAX,
            None => self.get_snapshot_position(range),
        };
        self.merge_sources(sources, filter, range, snapshot_position)
    }

    /// Returns the greatest [`Store::read_visible_position`] that a page of `range` in time order may have.
    ///
    /// A late entry can sort before the cursor while its successors sort after it. Ascending pages
    /// therefore omit all that became visible after the first page, or they would show a gap.
    pub fn get_snapshot_position(&self, range: EntryRange) -> u64 {
        let position = range
            .after
            .map_or(INTEGER_MAX, |cursor| cursor.snapshot_position);
        position.min(match range.order {
            Order::OldestFirst => self.counters.position,
            Order::NewestFirst => INTEGER_MAX,
        })
    }

    /// Whether a list with `filter` has to wait for [`Store::update_timeline`].
    pub fn needs_timeline_update(&self, filter: &EntryFilter) -> Result<bool, StoreError> {
        Ok(self.has_long_timeline_backlog() && self.list_merged_logs(filter)?.is_none())
    }

    /// A short unindexed tail is sorted for each query instead, so that a read does not write.
    fn has_long_timeline_backlog(&self) -> bool {
        self.get_timeline_backlog() > UNINDEXED_POSITION_COUNT_MAX && !self.is_disk_full()
    }

    /// Lists the logs that match `filter`, or returns `None` if there may be too many to merge.
    fn list_merged_logs(&self, filter: &EntryFilter) -> Result<Option<Vec<LogRow>>, StoreError> {
        let mut logs = match (&filter.log_id, &filter.author) {
            (Some(log_id), _) => Vec::from_iter(self.find_filtered_log(filter, log_id)?),
            (None, Some(author)) => {
                let topic = (filter.get_sole_group_id().map(Topic::Group))
                    .or(filter.purpose.as_ref().map(|_| Topic::User(*author)));
                let (first_key, end_key) = self.find_key_range(topic)?;
                self.select_logs(
                    "author = ?1 AND logs.key > ?2 AND logs.key < ?3 AND kind IN (3, 4)
                         AND (logs.sequence > 0 OR EXISTS (SELECT 1 FROM excerpts WHERE log = logs.key))
                         AND (?4 IS NULL OR purpose = ?4) LIMIT +?5",
                    (
                        self.find_author_key(author)?,
                        first_key,
                        end_key,
                        &filter.purpose,
                        MERGED_LOG_COUNT_MAX + 1,
                    ),
                )?
            }
            (None, None) => return Ok(None),
        };
        let is_mergeable = logs.len() <= MERGED_LOG_COUNT_MAX;
        logs.retain(|log| filter.matches_log(log));
        Ok(is_mergeable.then_some(logs))
    }

    /// Keys increase along a log, so a binary search finds the first one beyond `after`.
    fn open_log_source(
        &self,
        log: &LogRow,
        filter: &EntryFilter,
        order: Order,
        after: Option<SortKey>,
    ) -> Result<Source, StoreError> {
        let mut sequences = (1, log.get_last_listed_sequence(filter.include_excerpts) + 1);
        let log = IndexedLog::from(log);
        if let Some(after) = after {
            let (mut low, mut high) = sequences;
            while low < high {
                let middle = low.midpoint(high);
                match self.read_log_keys(&log, (middle, high), Order::OldestFirst, 1)?[..] {
                    [(sequence, key)]
                        if key < after || (key == after && order == Order::OldestFirst) =>
                    {
                        low = sequence + 1
                    }
                    _ => high = middle,
                }
            }
            match order {
                Order::OldestFirst => sequences.0 = low,
                Order::NewestFirst => sequences.1 = low,
            }
        }
        Ok(Continuation::Log { log, sequences }.into())
    }

    /// Lists up to `limit` application entries in the half-open range `sequences`, each as its
    /// sequence and key.
    pub(super) fn read_log_keys(
        &self,
        log: &IndexedLog,
        sequences: (u64, u64),
        order: Order,
        limit: usize,
    ) -> Result<Vec<(u64, SortKey)>, StoreError> {
        let sql = format!(
            "SELECT sequence, order_ms, position FROM entries
             WHERE log = ? AND sequence >= ? AND sequence < ? ORDER BY sequence {}",
            order.to_sql().1
        );
        let (mut keys, mut prefix) = (
            Vec::new(),
            sequences.0..sequences.1.min(log.head_sequence + 1),
        );
        let report_gap = || self.database.report_damage("a log lacks entries");
        self.database
            .visit_rows(&sql, (log.key.0, sequences.0, sequences.1), |row| {
                let (sequence, order_ms, position): (_, Option<u64>, _) = row.try_into()?;
                let expected = match order {
                    _ if sequence > log.head_sequence => Some(sequence),
                    Order::OldestFirst => prefix.next(),
                    Order::NewestFirst => prefix.next_back(),
                };
                if expected != Some(sequence) {
                    return Err(report_gap());
                }
                keys.extend(order_ms.map(|order_ms| {
                    (
                        sequence,
                        (order_ms, replace_sequence(log.rank, sequence), position),
                    )
                }));
                Ok(match keys.len() < limit {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                })
            })?;
        match keys.len() == limit || prefix.is_empty() {
            true => Ok(keys),
            false => Err(report_gap()),
        }
    }

    /// Opens the feeds that `filter` can match, and the entries that the index lacks.
    fn open_feed_sources(
        &mut self,
        filter: &EntryFilter,
        order: Order,
        after: SortKey,
    ) -> Result<Vec<Source>, StoreError> {
        if self.has_long_timeline_backlog() {
            self.update_timeline_for_query()?;
        }
        let mut feeds = Vec::new();
        for group_id in filter.iter_group_ids() {
            feeds.extend(
                self.find_topic_key(&Topic::Group(group_id))?
                    .map(|topic_key| FIRST_GROUP_FEED + topic_key),
            );
        }
        let is_unfiltered = filter.group_id.is_none() && filter.purpose.is_none();
        match (filter.group_id, &filter.purpose) {
            (Some(_), _) if feeds.is_empty() => return Ok(Vec::new()),
            (Some(_), _) => {}
            (None, Some(purpose)) => feeds.push(compute_purpose_feed(purpose)),
            (None, None) => feeds = self.list_feeds()?,
        }
        let mut keys: Vec<_> = (self
            .list_timeline_rows(self.counters.timeline_position, usize::MAX)?
            .0)
            .into_iter()
            .filter(|(row_feed, key)| {
                (is_unfiltered || feeds.contains(row_feed))
                    && order.to_priority(*key) < order.to_priority(after)
            })
            .map(|(_, key)| key)
            .collect();
        keys.sort_unstable_by_key(|key| std::cmp::Reverse(order.to_priority(*key)));
        let unindexed = Source {
            keys: keys.into(),
            ..Continuation::End.into()
        };
        let indexed = feeds
            .into_iter()
            .map(|feed| Continuation::Feed { feed, after }.into());
        Ok(indexed.chain([unindexed]).collect())
    }

    fn list_feeds(&self) -> Result<Vec<i64>, StoreError> {
        let (sql, mut feeds) = ("SELECT min(feed) FROM timeline WHERE feed > ?", Vec::new());
        while let Some(feed) = self
            .database
            .query_value(sql, [feeds.last().unwrap_or(&i64::MIN)])?
        {
            feeds.push(feed);
        }
        Ok(feeds)
    }

    fn pop_key(&self, source: &mut Source, order: Order) -> Result<Option<SortKey>, StoreError> {
        if let Some(key) = source.keys.pop_front() {
            return Ok(Some(key));
        }
        let (comparison, direction) = order.to_sql();
        match &mut source.continuation {
            Continuation::Feed { feed, after } => {
                let sql = format!(
                    "SELECT order_ms, rank, position FROM timeline
                     WHERE feed = ? AND (order_ms, rank, position) {comparison} (?, ?, ?)
                     ORDER BY order_ms {direction}, rank {direction}, position {direction} LIMIT +?"
                );
                let parameters = (*feed, after.0, after.1, after.2, source.fetch_count);
                source.keys = (self
                    .database
                    .query_rows(&sql, parameters, |row| Ok(row.try_into()?))?)
                .into();
                *after = source.keys.back().copied().unwrap_or(*after);
            }
            Continuation::Log { log, sequences } => {
                for (sequence, key) in
                    self.read_log_keys(log, *sequences, order, source.fetch_count)?
                {
                    source.keys.push_back(key);
                    match order {
                        Order::OldestFirst => sequences.0 = sequence + 1,
                        Order::NewestFirst => sequences.1 = sequence,
                    }
                }
            }
            Continuation::End => {}
        }
        if source.keys.len() < source.fetch_count {
            source.continuation = Continuation::End;
        }
        source.fetch_count = FETCH_COUNT_MAX.min(source.fetch_count * 2);
        Ok(source.keys.pop_front())
    }

    fn merge_sources(
        &self,
        mut sources: Vec<Source>,
        filter: &EntryFilter,
        EntryRange { order, limit, .. }: EntryRange,
        snapshot_position: u64,
    ) -> Result<EntryPage, StoreError> {
        let (mut builder, mut cache) = (PageBuilder::new(limit), LogCache::default());
        let mut heap = BinaryHeap::with_capacity(sources.len());
        for (index, source) in sources.iter_mut().enumerate() {
            heap.extend(
                self.pop_key(source, order)?
                    .map(|key| (order.to_priority(key), index)),
            );
        }
        let sql = "SELECT 1 FROM delayed_entries WHERE position > ?";
        let has_later_entries = self.database.query_value(sql, [snapshot_position])? == Some(true);
        let mut last_sequences = HashMap::new();
        while let Some((priority, index)) = heap.pop() {
            let key = order.to_priority(priority);
            if key.2 <= snapshot_position
                && let Some(mut item) = self.read_shown_entry(&mut cache, filter, key.2)?
                && (!has_later_entries || self.read_visible_position(&item)? <= snapshot_position)
            {
                let EntryCursor {
                    order_ms,
                    rank,
                    position,
                    ..
                } = item.cursor;
                if (order_ms, rank, position) != key {
                    return Err(self
                        .database
                        .report_damage("a timeline row differs from its entry"));
                }
                let sequence = item.entry.sequence;
                if let Some(last) = last_sequences.insert(item.log.key, sequence) {
                    self.check_skipped_entries(
                        &item.log,
                        last.min(sequence) + 1..last.max(sequence),
                    )?;
                }
                item.cursor.snapshot_position = snapshot_position;
                if builder.push_item(item).is_break() {
                    break;
                }
            }
            let next = self.pop_key(&mut sources[index], order)?;
            heap.extend(next.map(|key| (order.to_priority(key), index)));
        }
        Ok(builder.page)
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

    /// Returns the number of arrival positions that the timeline index does not cover yet.
    pub fn get_timeline_backlog(&self) -> u64 {
        self.counters
            .position
            .saturating_sub(self.counters.timeline_position)
    }

    /// Computes the feed and key of up to `limit` entries that arrived after `position`. Also
    /// returns the last position that the result covers.
    fn list_timeline_rows(
        &self,
        position: u64,
        limit: usize,
    ) -> Result<(Vec<(i64, SortKey)>, u64), StoreError> {
        let entries: Vec<(i64, u64, u64, u64)> = self.database.query_rows(
            "SELECT log, sequence, order_ms, position FROM entries
             WHERE position > ? AND order_ms IS NOT NULL ORDER BY position LIMIT +?",
            (position, INTEGER_MAX.min(limit as u64)),
            |row| Ok(row.try_into()?),
        )?;
        let (mut rows, mut cache) = (Vec::with_capacity(entries.len()), LogCache::default());
        for run in entries.chunk_by(|left, right| left.0 == right.0) {
            if let Some((log, _)) = self.load_log(&mut cache, LogKey(run[0].0))? {
                let log = IndexedLog::from(log);
                rows.extend(run.iter().map(|&(_, sequence, order_ms, position)| {
                    (
                        log.feed,
                        (order_ms, replace_sequence(log.rank, sequence), position),
                    )
                }));
            }
        }
        let last = entries.last().filter(|_| entries.len() == limit);
        Ok((rows, last.map_or(self.counters.position, |entry| entry.3)))
    }

    /// Adds up to `limit` entries to the timeline index, in one sorted pass.
    pub fn update_timeline(&mut self, limit: usize) -> Result<(), StoreError> {
        let (mut rows, position) =
            self.list_timeline_rows(self.counters.timeline_position, limit)?;
        rows.sort_unstable();
        for (feed, (order_ms, rank, position)) in rows {
            let sql = "INSERT OR IGNORE INTO timeline VALUES (?, ?, ?, ?)";
            self.database
                .execute(sql, (feed, order_ms, rank, position))?;
        }
        self.counters.timeline_position = position;
        Ok(())
    }

    pub(crate) fn remove_from_timeline(
        &self,
        log: &IndexedLog,
        order_ms: u64,
        sequence: u64,
        position: u64,
    ) -> Result<(), StoreError> {
        if position <= self.counters.timeline_position {
            self.database.execute(
                "DELETE FROM timeline WHERE feed = ? AND order_ms = ? AND rank = ? AND position = ?",
                (log.feed, order_ms, replace_sequence(log.rank, sequence), position),
            )?;
        }
        Ok(())
    }

    /// Changes the order time of the entry at `position` from `previous_ms` to `order_ms`.
    pub(super) fn move_entry(
        &self,
        log: &IndexedLog,
        sequence: u64,
        position: u64,
        previous_ms: u64,
        order_ms: u64,
    ) -> Result<(), StoreError> {
        self.topic_revisions.invalidate_log(log.key);
        self.database.execute(
            "UPDATE entries SET order_ms = ? WHERE position = ?",
            (order_ms, position),
        )?;
        self.database.execute(
            "UPDATE timeline SET order_ms = ? WHERE feed = ? AND order_ms = ? AND rank = ? AND position = ?",
            (order_ms, log.feed, previous_ms, replace_sequence(log.rank, sequence), position),
        )?;
        Ok(())
    }

    /// Checks that `feed` has `key`, if the timeline covers its entry.
    pub(super) fn check_timeline_row(&self, feed: i64, key: SortKey) -> Result<(), StoreError> {
        let sql =
            "SELECT 1 FROM timeline WHERE feed = ? AND order_ms = ? AND rank = ? AND position = ?";
        if key.2 <= self.counters.timeline_position
            && self
                .database
                .query_value(sql, (feed, key.0, key.1, key.2))?
                != Some(true)
        {
            return Err(self.database.report_damage("the timeline lacks an entry"));
        }
        Ok(())
    }

    /// Checks that the timeline has the row of every entry that it covers, and no other.
    pub(crate) fn check_timeline(&self) -> Result<(), StoreError> {
        let mut position = 0;
        while position < self.counters.timeline_position.min(self.counters.position) {
            let rows;
            (rows, position) = self.list_timeline_rows(position, SORT_ENTRY_COUNT_MAX)?;
            for (feed, key) in rows {
                self.check_timeline_row(feed, key)?;
            }
        }
        self.check_rows(
            "SELECT 1 FROM timeline LEFT JOIN entries USING (position)
             WHERE entries.order_ms IS NOT timeline.order_ms",
            |_| Err::<(), _>(StoreError::Damaged("a timeline row has no entry".into())),
        )
    }
}
