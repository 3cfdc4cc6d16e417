//! Reading and writing log rows.

use std::ops::ControlFlow;

use rusqlite::Params;
use shardfeed_core::replica::{Head, HeadChange, Origin};
use shardfeed_core::{Hash, LogId, Topic, UserId};

use crate::authors::ROW_OVERHEAD_BYTES;
use crate::database::INTEGER_MAX;
use crate::log_row::{
    SELECT_LOGS, decode_log, decode_log_of_topic, encode_head, get_sole_author, select_log_columns,
};
use crate::transaction::PendingChange;
use crate::{LogKey, LogKind, LogRow, NewLog, Scope, Store, StoreError};

/// The length of the log id prefix in the index `logs_by_id`.
const INDEXED_PREFIX_BYTES: usize = 6;

/// A query for rows of a known topic, which needs fewer joins than [`SELECT_LOGS`].
struct TopicQuery {
    sole_author_sql: &'static str,
    group_sql: &'static str,
}

macro_rules! build_topic_query {
    ($condition:literal) => {
        TopicQuery {
            sole_author_sql: select_log_columns!(" FROM logs WHERE ", $condition),
            group_sql: select_log_columns!(
                ", user_id FROM logs CROSS JOIN authors ON authors.key = +author WHERE ",
                $condition
            ),
        }
    };
}

const ALL_TOPIC_LOGS: TopicQuery =
    build_topic_query!("logs.key > ?1 << 32 AND logs.key < (?1 + 1) << 32 ORDER BY logs.key");

/// A lookup by log id costs about as much as scanning this many rows.
const SCANNED_ROWS_PER_LOOKUP: usize = 3;
/// Fewer lookups are not worth the query for the size of their topic.
const SCAN_LOG_ID_COUNT_MIN: usize = 8;

/// The keys of the last inserted row. The next one usually has the same topic and author.
#[derive(Clone, Copy)]
pub(crate) struct LastInsertion {
    key: LogKey,
    author: UserId,
    author_key: i64,
}

impl Store {
    /// Inserts a row. The caller has checked that the topic has no row with this log id.
    pub(crate) fn insert_log(
        &mut self,
        new_log: NewLog<'_>,
        origin: Origin,
    ) -> Result<LogRow, StoreError> {
        let NewLog {
            topic,
            head,
            kind,
            scope,
            author,
            certificate,
        } = new_log;
        debug_assert!(get_sole_author(&topic).is_none_or(|user_id| user_id == author));
        let LastInsertion {
            key, author_key, ..
        } = self.allocate_keys(&topic, author)?;
        let log = LogRow {
            key,
            topic,
            head,
            kind,
            scope,
            author,
            position: self.allocate_position(),
            activity_ms: 0,
            visible_limit: (kind == LogKind::Group).then_some(0),
            fork_sequence: None,
            author_key,
        };
        let (sequence, hash, checksum) = encode_head(&head);
        self.database.execute(
            "INSERT OR FAIL INTO logs (key, position, created_position, scope, purpose, log_id,
                 sequence, hash, checksum, kind, author, visible_limit, visible_limit_check)
             VALUES (?1, ?2, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ~?11)",
            (
                log.key.0,
                log.position,
                log.scope.to_code(),
                log.scope.as_purpose(),
                head.log_id.0,
                sequence,
                hash,
                checksum,
                kind as u8,
                log.author_key,
                log.visible_limit,
            ),
        )?;
        if !certificate.is_empty() {
            self.write_certificate(&log, certificate, 0)?;
        }
        self.counters.log_count += u64::from(log.is_log());
        self.add_usage(log.author_key, ROW_OVERHEAD_BYTES, 1);
        self.record_head_change(&log, None, origin)?;
        Ok(log)
    }

    fn allocate_keys(
        &mut self,
        topic: &Topic,
        author: UserId,
    ) -> Result<LastInsertion, StoreError> {
        let topic_key = self.intern_topic(topic)?;
        let last_key = match self.last_insertion {
            Some(last) if last.key.0 >> 32 == topic_key => last.key.0,
            _ => self.read_last_log_key(topic_key)?,
        };
        let author_key = match self.last_insertion {
            Some(last) if last.author == author => last.author_key,
            _ => self.intern_author(&author)?,
        };
        Ok(*self.last_insertion.insert(LastInsertion {
            key: LogKey(last_key + 1),
            author,
            author_key,
        }))
    }

    /// Returns the greatest row key of the topic, or the key before its first if it has no rows.
    fn read_last_log_key(&self, topic_key: i64) -> Result<i64, StoreError> {
        let sql = "SELECT max(key) FROM (
            SELECT max(key) AS key FROM logs WHERE key > ?1 << 32 AND key < (?1 + 1) << 32 UNION ALL
            SELECT max(key) FROM removed_logs WHERE key > ?1 << 32 AND key < (?1 + 1) << 32)";
        Ok(self
            .database
            .query_value(sql, [topic_key])?
            .unwrap_or(topic_key << 32))
    }

    /// Moves the head of `log`.
    pub(crate) fn set_head(
        &mut self,
        log: &mut LogRow,
        sequence: u64,
        hash: Hash,
        origin: Origin,
    ) -> Result<(), StoreError> {
        self.new_topics.invalidate_log(log);
        self.topic_revisions.invalidate_log(log.key);
        let previous_sequence = log.head.sequence;
        log.head = Head {
            sequence,
            hash,
            ..log.head
        };
        log.position = self.allocate_position();
        let (sequence, hash, checksum) = encode_head(&log.head);
        self.database.execute(
            "UPDATE OR FAIL logs SET sequence = ?, hash = ?, checksum = ?, position = ?,
                 activity_ms = max(activity_ms, ?) WHERE key = ?",
            (
                sequence,
                hash,
                checksum,
                log.position,
                log.activity_ms,
                log.key.0,
            ),
        )?;
        self.record_head_change(log, Some(previous_sequence), origin)
    }

    pub(crate) fn record_head_change(
        &mut self,
        log: &LogRow,
        previous_sequence: Option<u64>,
        origin: Origin,
    ) -> Result<(), StoreError> {
        if matches!(log.scope, Scope::Unlisted | Scope::Withheld(_)) {
            return Ok(());
        }
        let state = self.update_topic(&log.topic, 0)?;
        state.position = log.position;
        state.latest_activity_ms = None;
        state.fingerprints.invalidate_log(&log.head.log_id);
        let change = HeadChange {
            head: log.head,
            previous_sequence,
        };
        self.changes.push(PendingChange {
            topic: log.topic,
            origin,
            change,
        });
        Ok(())
    }

    /// Changes the selections that cover `log`. Peers see it as a new head.
    pub(crate) fn set_scope(
        &mut self,
        log: &mut LogRow,
        scope: Scope,
        origin: Origin,
    ) -> Result<(), StoreError> {
        self.remove_head(log)?;
        log.scope = scope;
        log.position = self.allocate_position();
        self.counters.log_count += u64::from(log.is_log());
        self.database.execute(
            "UPDATE logs SET scope = ?1, purpose = ?2, position = ?3, created_position = ?3 WHERE key = ?4",
            (log.scope.to_code(), log.scope.as_purpose(), log.position, log.key.0),
        )?;
        self.record_head_change(log, None, origin)
    }

    fn remove_head(&mut self, log: &LogRow) -> Result<(), StoreError> {
        self.new_topics.invalidate_log(log);
        self.topic_revisions.invalidate_log(log.key);
        self.counters.log_count = self.counters.log_count.saturating_sub(log.is_log().into());
        self.update_topic(&log.topic, 0)?
            .fingerprints
            .invalidate_log(&log.head.log_id);
        Ok(())
    }

    /// Sets [`LogRow::visible_limit`].
    pub fn set_visible_limit(
        &mut self,
        log: &mut LogRow,
        visible_limit: Option<u64>,
    ) -> Result<(), StoreError> {
        let visible_limit = visible_limit.filter(|limit| *limit <= INTEGER_MAX);
        if log.visible_limit != visible_limit {
            self.new_topics.invalidate_log(log);
            self.topic_revisions.invalidate_log(log.key);
            let previous_length = log.get_visible_length();
            log.visible_limit = visible_limit;
            self.handle_visibility_change(log, previous_length)?;
            self.database.execute(
                "UPDATE logs SET visible_limit = ?1, visible_limit_check = ~?1 WHERE key = ?2",
                (visible_limit, log.key.0),
            )?;
            self.resume_tombstones(log)?;
        }
        Ok(())
    }

    /// Sets [`LogRow::fork_sequence`].
    pub(crate) fn set_fork_sequence(
        &mut self,
        log: &mut LogRow,
        fork_sequence: Option<u64>,
    ) -> Result<(), StoreError> {
        if fork_sequence.is_some() && fork_sequence != log.fork_sequence {
            self.new_forks.push(log.head.log_id);
        }
        self.new_topics.invalidate_log(log);
        self.topic_revisions.invalidate_log(log.key);
        let previous_length = log.get_visible_length();
        log.fork_sequence = fork_sequence.map(|sequence| sequence.min(INTEGER_MAX));
        self.handle_visibility_change(log, previous_length)?;
        self.database.execute(
            "UPDATE logs SET fork_sequence = ?1, fork_sequence_check = ~?1 WHERE key = ?2",
            (log.fork_sequence, log.key.0),
        )?;
        Ok(())
    }

    /// Returns the logs that were flagged as forked since the last call.
    pub fn take_new_forks(&mut self) -> Vec<LogId> {
        std::mem::take(&mut self.new_forks)
    }

    /// Deletes `log` with its entries, certificate and records.
    pub fn delete_log(&mut self, log: &LogRow) -> Result<(), StoreError> {
        self.delete_entries(log, 0..=u64::MAX)?;
        self.delete_log_row(log)
    }

    /// Deletes `log` with its certificate, records and excerpts, but not its prefix.
    pub(crate) fn delete_log_row(&mut self, log: &LogRow) -> Result<(), StoreError> {
        self.delete_excerpts(log)?;
        self.record_removed_entries(log, 1)?;
        self.record_shrunk_log(log);
        let certificate_bytes = self.get_certificate(log.key)?.len() as i64;
        for sql in [
            "DELETE FROM certificates WHERE log = ?",
            "DELETE FROM records WHERE owner = ?",
            "DELETE FROM logs WHERE key = ?",
        ] {
            self.database.execute(sql, [log.key.0])?;
        }
        self.add_usage(log.author_key, -ROW_OVERHEAD_BYTES - certificate_bytes, -1);
        self.mirrored_groups
            .add_log_bytes(&log.topic, -certificate_bytes);
        self.remove_head(log)
    }

    /// Returns the row of `log_id` in `topic`.
    pub fn get_log(&self, topic: &Topic, log_id: &LogId) -> Result<Option<LogRow>, StoreError> {
        Ok(self.find_logs_by_prefix(topic, &log_id.0)?.pop())
    }

    /// Calls `visit`, in any order, with each of `sorted_ids` that `topic` has: its index and row.
    pub(crate) fn visit_logs_by_id(
        &self,
        topic: &Topic,
        sorted_ids: &[LogId],
        mut visit: impl FnMut(usize, LogRow) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        if sorted_ids.len() >= SCAN_LOG_ID_COUNT_MIN
            && let Some(topic_key) = self.find_topic_key(topic)?
            && let row_count_max = self.read_last_log_key(topic_key)? as u32
            && row_count_max as usize <= sorted_ids.len() * SCANNED_ROWS_PER_LOOKUP
        {
            return self.visit_topic_logs(topic, ALL_TOPIC_LOGS, [topic_key], |log| {
                sorted_ids
                    .binary_search(&log.head.log_id)
                    .map_or(Ok(()), |index| visit(index, log))
            });
        }
        for (index, log_id) in sorted_ids.iter().enumerate() {
            if let Some(log) = self.get_log(topic, log_id)? {
                visit(index, log)?;
            }
        }
        Ok(())
    }

    /// Returns the row with the local `key`.
    pub fn get_log_by_key(&self, key: LogKey) -> Result<Option<LogRow>, StoreError> {
        Ok(self.select_logs("logs.key = ?", [key.0])?.pop())
    }

    /// Lists the rows of `topic` whose log id starts with `prefix`.
    pub fn find_logs_by_prefix(
        &self,
        topic: &Topic,
        prefix: &[u8],
    ) -> Result<Vec<LogRow>, StoreError> {
        let (first, last) = compute_prefix_range(prefix);
        let mut logs = self.select_topic_logs(
            topic,
            build_topic_query!("logs.key >> 32 = ? AND substr(log_id, 1, 6) BETWEEN ? AND ?"),
            (self.find_topic_key(topic)?, first, last),
        )?;
        logs.retain(|log| log.head.log_id.0.starts_with(prefix));
        Ok(logs)
    }

    /// Lists every row of `topic`, in insertion order.
    pub fn list_topic_logs(&self, topic: &Topic) -> Result<Vec<LogRow>, StoreError> {
        self.select_topic_logs(topic, ALL_TOPIC_LOGS, [self.find_topic_key(topic)?])
    }

    /// Lists the rows of `kind` in `topic`, in insertion order.
    pub fn list_logs_of_kind(
        &self,
        topic: &Topic,
        kind: LogKind,
    ) -> Result<Vec<LogRow>, StoreError> {
        self.select_topic_logs(
            topic,
            build_topic_query!(
                "logs.key > ?1 << 32 AND logs.key < (?1 + 1) << 32 AND kind = ?2 ORDER BY logs.key"
            ),
            (self.find_topic_key(topic)?, kind as u8),
        )
    }

    /// Lists the rows of `author` in `topic`, in insertion order.
    pub fn list_author_logs(
        &self,
        topic: &Topic,
        author: &UserId,
    ) -> Result<Vec<LogRow>, StoreError> {
        self.select_topic_logs(topic,
            build_topic_query!("logs.key > ?1 << 32 AND logs.key < (?1 + 1) << 32 AND author = ?2 ORDER BY logs.key"),
            [self.find_topic_key(topic)?, self.find_author_key(author)?],
        )
    }

    /// Returns the number of metafeeds and leaf logs.
    pub fn count_logs(&self) -> u64 {
        self.counters.log_count
    }

    fn select_topic_logs(
        &self,
        topic: &Topic,
        query: TopicQuery,
        parameters: impl Params,
    ) -> Result<Vec<LogRow>, StoreError> {
        let mut logs = Vec::new();
        self.visit_topic_logs(topic, query, parameters, |log| {
            logs.push(log);
            Ok(())
        })?;
        Ok(logs)
    }

    fn visit_topic_logs(
        &self,
        topic: &Topic,
        query: TopicQuery,
        parameters: impl Params,
        mut visit: impl FnMut(LogRow) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let sql = match get_sole_author(topic) {
            Some(_) => query.sole_author_sql,
            None => query.group_sql,
        };
        self.database.visit_rows(sql, parameters, |row| {
            visit(decode_log_of_topic(row, *topic)?).map(ControlFlow::Continue)
        })
    }

    pub(crate) fn select_logs(
        &self,
        condition: &str,
        parameters: impl Params,
    ) -> Result<Vec<LogRow>, StoreError> {
        self.database.query_rows(
            &format!("{SELECT_LOGS} WHERE {condition}"),
            parameters,
            decode_log,
        )
    }
}

/// Returns the first and last key in `logs_by_id` that a log id with `prefix` can have.
pub(crate) fn compute_prefix_range(
    prefix: &[u8],
) -> ([u8; INDEXED_PREFIX_BYTES], [u8; INDEXED_PREFIX_BYTES]) {
    let pad_prefix =
        |padding| std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(padding));
    (pad_prefix(0), pad_prefix(u8::MAX))
}
