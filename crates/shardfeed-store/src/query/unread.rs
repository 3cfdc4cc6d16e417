//! Unread messages.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use shardfeed_core::{Hash, Topic, UserId};

use super::EntryCursor;
use super::timeline::compute_rank;
use crate::database::INTEGER_MAX;
use crate::{LogRow, Order, Store, StoreError};

/// What a user has read of a topic. It covers a prefix of each log.
#[derive(Debug)]
pub struct ReadState<GetSequence> {
    /// Every entry that became visible up to this position is read.
    pub position: u64,
    /// Every entry that sorts before this time is read.
    pub history_end_ms: u64,
    /// Returns the sequence up to which a log is read.
    pub get_sequence: GetSequence,
}

/// The unread entries of a topic.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct UnreadEntries {
    /// Their number, up to the limit of the query.
    pub count: u64,
    /// The sort keys and id of the one that sorts first.
    pub first: Option<(EntryCursor, Hash)>,
}

impl Store {
    /// Finds the visible entries of `topic` that `read` does not cover, without `hidden_ids` and
    /// those that `reader` wrote. It counts up to `limit`.
    pub fn find_unread_entries(
        &self,
        topic: &Topic,
        read: &ReadState<impl Fn(&LogRow) -> u64>,
        reader: &UserId,
        hidden_ids: &BTreeSet<Hash>,
        limit: u64,
    ) -> Result<UnreadEntries, StoreError> {
        let changed_logs = self.select_logs(
            "logs.key > ?1 << 32 AND logs.key < (?1 + 1) << 32 AND (logs.position > ?2 OR ?2 <
                 (SELECT position FROM delayed_entries WHERE log = logs.key ORDER BY delayed_entries.sequence DESC))",
            (self.find_topic_key(topic)?, read.position),
        )?;
        let is_read = |cursor: &EntryCursor| {
            cursor.position <= read.position || cursor.order_ms < read.history_end_ms
        };
        let mut unread = UnreadEntries::default();
        for log in changed_logs.iter().filter(|log| log.author != *reader) {
            let (read_sequence, mut first) = ((read.get_sequence)(log), None);
            if read_sequence >= log.get_visible_length() || self.is_blocked(&log.author)? {
                continue;
            }
            self.visit_cursors(
                log,
                read_sequence,
                Order::NewestFirst,
                |cursor, entry_id| {
                    if unread.count >= limit || is_read(&cursor) {
                        return ControlFlow::Break(());
                    }
                    if !hidden_ids.contains(&entry_id) {
                        unread.count += 1;
                        first = Some((cursor, entry_id));
                    }
                    ControlFlow::Continue(())
                },
            )?;
            if unread.count >= limit {
                self.visit_cursors(
                    log,
                    read_sequence,
                    Order::OldestFirst,
                    |cursor, entry_id| {
                        if is_read(&cursor) || hidden_ids.contains(&entry_id) {
                            return ControlFlow::Continue(());
                        }
                        first = Some((cursor, entry_id));
                        ControlFlow::Break(())
                    },
                )?;
            }
            if let Some((cursor, entry_id)) =
                first.filter(|first| unread.first.is_none_or(|earliest| *first < earliest))
            {
                unread.first = first;
                // A client opens the chat at that entry. The low bits of a rank are the sequence.
                self.record_shown_entry(entry_id, log.key, (cursor.rank as u32).into());
            }
        }
        Ok(unread)
    }

    /// Returns the sequence of the last visible entry of `log`, excerpts included, that sorts up to
    /// `cursor`, or 0. Without a `cursor` every entry qualifies. So does one that was visible before a
    /// block or a limit hid it, because [`ReadState::position`] covers it too.
    pub fn find_sequence_through(
        &self,
        log: &LogRow,
        cursor: Option<EntryCursor>,
    ) -> Result<u64, StoreError> {
        let listed_sequence = match self.is_blocked(&log.author)? {
            true => 0,
            false => log.get_last_listed_sequence(true),
        };
        let sql = "SELECT sequence FROM entries WHERE log = ? AND sequence <= ? AND (order_ms, ? + sequence) <= (?, ?)
                   ORDER BY sequence DESC LIMIT 1";
        let (order_ms, rank) =
            cursor.map_or((INTEGER_MAX, 0), |cursor| (cursor.order_ms, cursor.rank));
        let first_rank = compute_rank(&log.head.log_id, 0);
        let parameters = (
            log.key.0,
            listed_sequence.max(self.read_shown_length(log.key)?),
            first_rank,
            order_ms,
            rank,
        );
        Ok(self.database.query_value(sql, parameters)?.unwrap_or(0))
    }

    /// Returns the last sequence of `log` that a [`ReadState::position`] of `position` covers, or 0.
    pub fn find_sequence_at_position(
        &self,
        log: &LogRow,
        position: u64,
    ) -> Result<u64, StoreError> {
        let sql = "SELECT sequence FROM entries LEFT JOIN delayed_entries USING (log, sequence)
                   WHERE log = ? AND sequence <= ? AND order_ms IS NOT NULL
                       AND ifnull(delayed_entries.position, entries.position) <= ? ORDER BY sequence DESC";
        let parameters = (log.key.0, self.find_sequence_through(log, None)?, position);
        Ok(self.database.query_value(sql, parameters)?.unwrap_or(0))
    }

    /// Calls `visit` with the sort keys and id of each visible application entry of `log`
    /// after `after_sequence`.
    fn visit_cursors(
        &self,
        log: &LogRow,
        after_sequence: u64,
        order: Order,
        mut visit: impl FnMut(EntryCursor, Hash) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        let sql = format!(
            "SELECT sequence, order_ms, ifnull(delayed_entries.position, entries.position), hash
             FROM entries LEFT JOIN delayed_entries USING (log, sequence)
             WHERE log = ? AND sequence BETWEEN ? AND ? AND order_ms IS NOT NULL ORDER BY sequence {}",
            order.to_sql().1
        );
        let parameters = (
            log.key.0,
            after_sequence.min(INTEGER_MAX - 1) + 1,
            log.get_visible_length().min(INTEGER_MAX),
        );
        self.database.visit_rows(&sql, parameters, |row| {
            let (sequence, order_ms, position, hash) = row.try_into()?;
            let rank = compute_rank(&log.head.log_id, sequence);
            Ok(visit(
                EntryCursor {
                    order_ms,
                    rank,
                    position,
                    snapshot_position: INTEGER_MAX,
                },
                Hash(hash),
            ))
        })
    }
}
