//! Paged queries over logs and visible application entries.
//!
//! The indexes behind them are derived from `entries` after the fact, in arrival order, so that
//! an import writes only one index.

mod arrivals;
pub(crate) mod delayed;
mod deletions;
mod gaps;
mod log_list;
mod postings;
mod relations;
pub(crate) mod removed;
mod revisions;
mod search;
mod shown;
pub(crate) mod terms;
mod timeline;
mod unread;
pub(crate) mod wrong_clocks;

use std::collections::hash_map::{Entry, HashMap};
use std::ops::ControlFlow;

use rusqlite::Row;
use shardfeed_core::{GroupId, LogId, Topic, UserId};

pub use self::deletions::DeletedEntry;
pub use self::log_list::LogFilter;
pub use self::relations::{RelatedEntry, Relation};
pub(crate) use self::revisions::TopicRevisions;
pub(crate) use self::shown::ShownEntries;
pub use self::terms::EntryTerms;
pub(crate) use self::timeline::IndexedLog;
pub use self::unread::{ReadState, UnreadEntries};
pub(crate) use self::wrong_clocks::WallClock;
use crate::database::INTEGER_MAX;
use crate::entries::decode_entry;
use crate::{EntryRow, LogKey, LogRow, Store, StoreError};

/// The longest backlog of an index that queries read directly. Indexing a shorter one would write
/// many pages per entry.
pub const UNINDEXED_POSITION_COUNT_MAX: u64 = 512;
/// A page ends early once its payloads reach this size.
const PAGE_PAYLOAD_BYTES_MAX: usize = 8 << 20;

/// Conditions on application entries. An entry must satisfy all that are set.
#[derive(Debug, Clone, Default)]
pub struct EntryFilter {
    /// The author.
    pub author: Option<UserId>,
    /// The purpose of a public log.
    pub purpose: Option<String>,
    /// The group.
    pub group_id: Option<GroupId>,
    /// Further groups that satisfy `group_id`.
    pub merged_group_ids: Vec<GroupId>,
    /// The log.
    pub log_id: Option<LogId>,
    /// The users whose entries are left out.
    pub excluded_authors: std::collections::BTreeSet<UserId>,
    /// A group whose entries are left out.
    pub excluded_group_id: Option<GroupId>,
    /// Whether the entries of excerpts match too.
    pub include_excerpts: bool,
    /// Whether [`Store::find_entry`] also finds the entries that a block or a limit hides.
    pub include_hidden: bool,
}

impl EntryFilter {
    fn iter_group_ids(&self) -> impl Iterator<Item = GroupId> {
        self.group_id.iter().chain(&self.merged_group_ids).copied()
    }

    /// Returns the group of all matching entries, if there is only one.
    fn get_sole_group_id(&self) -> Option<GroupId> {
        self.group_id.filter(|_| self.merged_group_ids.is_empty())
    }

    /// Whether the entries of `log` satisfy the conditions.
    pub(crate) fn matches_log(&self, log: &LogRow) -> bool {
        self.author.is_none_or(|author| author == log.author)
            && self
                .purpose
                .as_deref()
                .is_none_or(|purpose| log.scope.as_purpose() == Some(purpose))
            && (self.group_id.is_none()
                || self
                    .iter_group_ids()
                    .any(|group_id| log.topic == Topic::Group(group_id)))
            && self.log_id.is_none_or(|log_id| log_id == log.head.log_id)
            && !self.excluded_authors.contains(&log.author)
            && self.excluded_group_id.map(Topic::Group) != Some(log.topic)
    }
}

/// The direction of an entry query.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Order {
    /// Ascending.
    #[default]
    OldestFirst,
    /// Descending.
    NewestFirst,
}

impl Order {
    /// Returns the comparison with the cursor, and the sort direction.
    fn to_sql(self) -> (&'static str, &'static str) {
        match self {
            Self::OldestFirst => (">", "ASC"),
            Self::NewestFirst => ("<", "DESC"),
        }
    }
}

/// An entry's sort keys. It stays valid as a cursor after the entry is deleted.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct EntryCursor {
    /// The author's time, but not after the arrival and not before the log's previous entry.
    pub order_ms: u64,
    /// Orders the entries of one `order_ms` alike on every device: by log id, then by sequence.
    pub rank: u64,
    /// The position in the arrival order.
    pub position: u64,
    /// The last arrival position that later pages include.
    pub snapshot_position: u64,
}

/// The part of an entry query's result to return.
#[derive(Debug, Clone, Copy)]
pub struct EntryRange {
    /// The direction.
    pub order: Order,
    /// The `next` of the previous page.
    pub after: Option<EntryCursor>,
    /// The maximum number of entries; at least 1.
    pub limit: usize,
}

impl EntryRange {
    /// Returns the range of the first page.
    pub fn new(order: Order, limit: usize) -> Self {
        Self {
            order,
            after: None,
            limit,
        }
    }

    /// Returns the exclusive bound, clamped to SQLite's integers.
    fn get_start(&self) -> EntryCursor {
        let default = if self.order == Order::OldestFirst {
            0
        } else {
            INTEGER_MAX
        };
        let get_field =
            |field: fn(EntryCursor) -> u64| self.after.map_or(default, field).min(INTEGER_MAX);
        EntryCursor {
            order_ms: get_field(|cursor| cursor.order_ms),
            position: get_field(|cursor| cursor.position),
            rank: get_field(|cursor| cursor.rank),
            snapshot_position: get_field(|cursor| cursor.snapshot_position),
        }
    }
}

/// Part of a query's result.
#[derive(Debug, Clone)]
pub struct Page<Item, Cursor> {
    /// The results.
    pub items: Vec<Item>,
    /// Where the next page starts, or `None` if this is the last.
    pub next: Option<Cursor>,
}

/// A page of entries.
pub type EntryPage = Page<ContentEntry, EntryCursor>;

/// An entry with application content, and its log.
#[derive(Debug, Clone)]
pub struct ContentEntry {
    /// The log.
    pub log: LogRow,
    /// The entry.
    pub entry: EntryRow,
    /// The sort keys.
    pub cursor: EntryCursor,
}

impl ContentEntry {
    /// Whether the entry lies beyond the stored prefix of its log.
    pub fn is_excerpt(&self) -> bool {
        self.entry.sequence > self.log.head.sequence && self.log.fork_sequence.is_none()
    }
}

/// The columns that [`decode_content`] reads.
const SELECT_ENTRIES: &str = "
    SELECT sequence, hash, signature, payload, is_erased, checksum, log, order_ms, position
    FROM entries";

/// The logs that one query has read, each with whether its author is blocked. It must not outlive
/// a write to the store.
#[derive(Debug, Default)]
pub struct LogCache(HashMap<LogKey, Option<(LogRow, bool)>>);

/// Collects a page within the limits on its length and size.
struct PageBuilder {
    page: EntryPage,
    limit: usize,
    payload_bytes: usize,
}

impl PageBuilder {
    fn new(limit: usize) -> Self {
        Self {
            page: Page {
                items: Vec::new(),
                next: None,
            },
            limit,
            payload_bytes: 0,
        }
    }

    /// Appends `item`, or breaks and sets the page's `next` if the page is full.
    fn push_item(&mut self, item: ContentEntry) -> ControlFlow<()> {
        if self.page.items.len() >= self.limit || self.payload_bytes >= PAGE_PAYLOAD_BYTES_MAX {
            self.page.next = self.page.items.last().map(|item| item.cursor);
            return ControlFlow::Break(());
        }
        self.payload_bytes += item.entry.payload.len();
        self.page.items.push(item);
        ControlFlow::Continue(())
    }
}

/// Decodes a row of [`SELECT_ENTRIES`] that belongs to `log`.
fn decode_content(row: &Row<'_>, log: &LogRow) -> Result<ContentEntry, StoreError> {
    let entry = decode_entry(row, log.key)?;
    Ok(ContentEntry {
        cursor: EntryCursor {
            order_ms: row.get(7)?,
            rank: timeline::compute_rank(&log.head.log_id, entry.sequence),
            position: row.get(8)?,
            snapshot_position: INTEGER_MAX,
        },
        log: log.clone(),
        entry,
    })
}

impl Store {
    /// Returns the number of stored entries with application content, shown or not.
    pub fn count_entries(&self) -> u64 {
        self.counters.entry_count
    }

    /// Returns the greatest order time of the entries in `topic`, or 0 if it has none.
    pub fn read_latest_activity(&self, topic: &Topic) -> Result<u64, StoreError> {
        let sql = "SELECT max(activity_ms) FROM logs WHERE key > ?1 << 32 AND key < (?1 + 1) << 32";
        Ok(self
            .database
            .query_value(sql, [self.find_topic_key(topic)?])?
            .unwrap_or(0))
    }

    fn has_entry_rows(&self, key: LogKey) -> Result<bool, StoreError> {
        let sql = "SELECT 1 FROM entries WHERE log = ? LIMIT 1";
        Ok(self.database.query_value(sql, [key.0])? == Some(true))
    }

    /// Returns the log with `key` and whether its author is blocked, or `None` if it was removed.
    fn load_log<'a>(
        &self,
        cache: &'a mut LogCache,
        key: LogKey,
    ) -> Result<Option<&'a (LogRow, bool)>, StoreError> {
        let vacant = match cache.0.entry(key) {
            Entry::Occupied(occupied) => return Ok(occupied.into_mut().as_ref()),
            Entry::Vacant(vacant) => vacant,
        };
        let state = match self.get_log_by_key(key)? {
            Some(log) => Some(
                self.is_blocked(&log.author)
                    .map(|is_blocked| (log, is_blocked))?,
            ),
            // A caller's reference, such as an alert's, can outlive the deletion of the last entry.
            None if self.is_log_removed(key)? || !self.has_entry_rows(key)? => None,
            None => return Err(StoreError::Damaged("an entry has no log row".into())),
        };
        Ok(vacant.insert(state).as_ref())
    }

    /// Returns the log with `key` if a query with `filter` shows its entry at `sequence`.
    fn load_shown_log<'a>(
        &self,
        cache: &'a mut LogCache,
        filter: &EntryFilter,
        key: LogKey,
        sequence: u64,
    ) -> Result<Option<&'a LogRow>, StoreError> {
        let state = self.load_log(cache, key)?.filter(|(log, is_blocked)| {
            let is_shown =
                !is_blocked && sequence <= log.get_last_listed_sequence(filter.include_excerpts);
            (is_shown || filter.include_hidden) && filter.matches_log(log)
        });
        Ok(state.map(|(log, _)| log))
    }

    /// Decodes a row of [`SELECT_ENTRIES`] if a query with `filter` shows it.
    fn decode_shown_entry(
        &self,
        cache: &mut LogCache,
        filter: &EntryFilter,
        row: &Row<'_>,
    ) -> Result<Option<ContentEntry>, StoreError> {
        self.load_shown_log(cache, filter, LogKey(row.get(6)?), row.get(0)?)?
            .map(|log| decode_content(row, log))
            .transpose()
    }

    /// Returns the entry at the arrival `position` if a query with `filter` shows it.
    fn read_shown_entry(
        &self,
        cache: &mut LogCache,
        filter: &EntryFilter,
        position: u64,
    ) -> Result<Option<ContentEntry>, StoreError> {
        let sql = format!("{SELECT_ENTRIES} WHERE position = ? AND order_ms IS NOT NULL");
        let decode = |row: &Row<'_>| self.decode_shown_entry(cache, filter, row);
        Ok(self.database.query_row(&sql, [position], decode)?.flatten())
    }

    /// Finds `log_id` in the topic that `filter` implies, and only then searches all topics.
    fn find_filtered_log(
        &self,
        filter: &EntryFilter,
        log_id: &LogId,
    ) -> Result<Option<LogRow>, StoreError> {
        let topic = filter
            .get_sole_group_id()
            .map(Topic::Group)
            .or(filter.author.map(Topic::User));
        match topic.map_or(Ok(None), |topic| self.get_log(&topic, log_id))? {
            Some(log) => Ok(Some(log).filter(LogRow::is_log)),
            None if filter.get_sole_group_id().is_some() => Ok(None),
            None => self.find_log(log_id),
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
}
