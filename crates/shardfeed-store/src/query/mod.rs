//! Paged queries over logs and visible application entries.
//!
//! The indexes behind them are derived from `entries` after the fact, in arrival order, so that
//! an import writes only one index.

mod log_list;
mod terms;
mod timeline;

use std::ops::ControlFlow;

use rusqlite::Params;
use shardfeed_core::{GroupId, LogId, Topic, UserId};

pub use self::log_list::LogFilter;
use crate::database::INTEGER_MAX;
use crate::entries::decode_entry;
use crate::{EntryRow, LogKey, LogRow, Store, StoreError};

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
    /// The log.
    pub log_id: Option<LogId>,
    /// A group whose entries are left out.
    pub excluded_group_id: Option<GroupId>,
}

impl EntryFilter {
    fn matches_log(&self, log: &LogRow) -> bool {
        self.author.is_none_or(|author| author == log.author)
            && self
                .purpose
                .as_deref()
                .is_none_or(|purpose| log.scope.as_purpose() == Some(purpose))
            && self
                .group_id
                .is_none_or(|group_id| log.topic == Topic::Group(group_id))
            && self.log_id.is_none_or(|log_id| log_id == log.head.log_id)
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
    /// The position in the arrival order.
    pub position: u64,
    /// The sequence in the log.
    pub sequence: u64,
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
            sequence: get_field(|cursor| cursor.sequence),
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

/// The columns that [`Store::select_entries`] reads.
const SELECT_ENTRIES: &str = "
    SELECT sequence, hash, signature, payload, is_erased, checksum, log, entries.order_ms,
        entries.position";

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

    /// Counts, up to `limit`, the visible entries of `topic` that arrived after `position` and
    /// were not written by `reader`.
    pub fn count_arrivals(
        &self,
        topic: &Topic,
        position: u64,
        reader: &UserId,
        limit: u64,
    ) -> Result<u64, StoreError> {
        let changed_logs = self.select_logs(
            "logs.key > ?1 << 32 AND logs.key < (?1 + 1) << 32 AND logs.position > ?2",
            (self.find_topic_key(topic)?, position),
        )?;
        let mut entry_count = 0;
        for log in changed_logs.iter().filter(|log| log.author != *reader) {
            self.database.visit_rows(
                "SELECT position, order_ms IS NOT NULL FROM entries
                 WHERE log = ? AND sequence <= ? ORDER BY sequence DESC",
                (
                    log.key.0,
                    self.compute_shown_length(&EntryFilter::default(), log)?
                        .min(INTEGER_MAX),
                ),
                |row| {
                    if entry_count >= limit || row.get::<_, u64>(0)? <= position {
                        return Ok(ControlFlow::Break(()));
                    }
                    entry_count += row.get::<_, u64>(1)?;
                    Ok(ControlFlow::Continue(()))
                },
            )?;
        }
        Ok(entry_count)
    }

    /// Returns how many entries of `log` a query with `filter` may show.
    fn compute_shown_length(&self, filter: &EntryFilter, log: &LogRow) -> Result<u64, StoreError> {
        let is_shown = filter.matches_log(log) && !self.is_blocked(&log.author)?;
        Ok(if is_shown {
            log.get_visible_length()
        } else {
            0
        })
    }

    /// Collects a page from the rows of `source`, keeping of each log the prefix that
    /// `compute_length` returns and that had arrived at `snapshot_position`.
    fn select_entries(
        &self,
        source: &str,
        parameters: impl Params,
        limit: usize,
        snapshot_position: u64,
        compute_length: impl Fn(&LogRow) -> Result<u64, StoreError>,
    ) -> Result<EntryPage, StoreError> {
        let mut page = EntryPage {
            items: Vec::new(),
            next: None,
        };
        let mut payload_bytes = 0;
        let mut current_log: Option<(LogRow, u64)> = None;
        self.database
            .visit_rows(&format!("{SELECT_ENTRIES} {source}"), parameters, |row| {
                let log_key = LogKey(row.get(6)?);
                let (log, length) = match current_log.take().filter(|(log, _)| log.key == log_key) {
                    Some(unchanged) => current_log.insert(unchanged),
                    None => {
                        let log = self.get_entry_log(log_key)?;
                        let length = compute_length(&log)?;
                        current_log.insert((log, length))
                    }
                };
                let cursor = EntryCursor {
                    order_ms: row.get(7)?,
                    position: row.get(8)?,
                    sequence: row.get(0)?,
                    snapshot_position,
                };
                if cursor.sequence > *length || cursor.position > snapshot_position {
                    return Ok(ControlFlow::Continue(()));
                }
                if page.items.len() >= limit || payload_bytes >= PAGE_PAYLOAD_BYTES_MAX {
                    page.next = page.items.last().map(|item| item.cursor);
                    return Ok(ControlFlow::Break(()));
                }
                let entry = decode_entry(row, log_key)?;
                payload_bytes += entry.payload.len();
                page.items.push(ContentEntry {
                    log: log.clone(),
                    entry,
                    cursor,
                });
                Ok(ControlFlow::Continue(()))
            })?;
        Ok(page)
    }

    fn get_entry_log(&self, key: LogKey) -> Result<LogRow, StoreError> {
        self.get_log_by_key(key)?
            .ok_or_else(|| StoreError::Damaged("an entry has no log row".into()))
    }

    /// Removes an entry from both indexes.
    pub(crate) fn unindex_entry(
        &self,
        log: &LogRow,
        order_ms: u64,
        position: u64,
    ) -> Result<(), StoreError> {
        self.remove_from_timeline(log, order_ms, position)?;
        self.remove_terms(position)
    }
}
