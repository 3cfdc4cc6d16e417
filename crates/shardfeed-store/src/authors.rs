//! Author rows: integer keys for user ids, and storage accounting.

use std::collections::BTreeMap;

use shardfeed_core::{Topic, UserId};

use crate::{Store, StoreError};

/// What one author's logs occupy, over all topics.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AuthorUsage {
    /// The bytes of payloads and certificates, plus a fixed overhead for each row.
    pub stored_bytes: u64,
    /// The number of log rows.
    pub log_count: u64,
}

#[derive(Default)]
pub(crate) struct AuthorRow {
    /// Includes the changes that are not written yet.
    pub(crate) usage: AuthorUsage,
    pub(crate) is_blocked: bool,
    pub(crate) is_admitted: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct UsageChange {
    stored_bytes: i64,
    log_count: i64,
}

/// Unwritten changes by author key.
pub(crate) type PendingUsage = BTreeMap<i64, UsageChange>;

/// The approximate size of a log or entry row and its index rows, without the payload.
pub(crate) const ROW_OVERHEAD_BYTES: i64 = 160;

impl Store {
    /// Returns what `author`'s logs occupy.
    pub fn get_author_usage(&self, author: &UserId) -> Result<AuthorUsage, StoreError> {
        Ok(self.read_author(author)?.unwrap_or_default().usage)
    }

    /// Returns the part of [`AuthorUsage::stored_bytes`] that is not in a group or an inbox. It reads
    /// the length of each of those rows.
    pub fn measure_public_logs(&self, user_id: UserId) -> Result<u64, StoreError> {
        let (first_key, end_key) = self.find_key_range(Some(Topic::User(user_id)))?;
        let author_key = self.find_author_key(&user_id)?;
        let byte_count = self.database.query_value(
            "SELECT CAST(
                 (SELECT total(?4 + length(payload)) FROM entries WHERE log > ?1 AND log < ?2)
                 + (SELECT total(?4) FROM logs WHERE key > ?1 AND key < ?2)
                 + (SELECT total(length(value)) FROM certificates WHERE log > ?1 AND log < ?2)
                 + (SELECT total(length(name) + length(value)) FROM records WHERE owner IN (?1, ?3))
             AS INTEGER)",
            (first_key, end_key, author_key, ROW_OVERHEAD_BYTES),
        )?;
        Ok(byte_count.unwrap_or(0))
    }

    /// Lists each author who has data here, with the [`AuthorUsage::stored_bytes`].
    pub fn list_author_sizes(&self) -> Result<Vec<(UserId, u64)>, StoreError> {
        let sql = "SELECT key, user_id, stored_bytes FROM authors";
        let mut sizes = self.database.query_rows(sql, [], |row| {
            let change = self.pending_usage.get(&row.get(0)?);
            let added_bytes = change.map_or(0, |change| change.stored_bytes);
            let stored_bytes = row.get::<_, u64>(2)?.saturating_add_signed(added_bytes);
            Ok((UserId(row.get(1)?), stored_bytes))
        })?;
        sizes.retain(|(_, stored_bytes)| *stored_bytes > 0);
        Ok(sizes)
    }

    pub(crate) fn read_author(&self, author: &UserId) -> Result<Option<AuthorRow>, StoreError> {
        let sql = "SELECT key, stored_bytes, log_count, is_blocked, is_admitted FROM authors
                   WHERE user_id = ?";
        self.database.query_row(sql, [author.0], |row| {
            let change = self
                .pending_usage
                .get(&row.get(0)?)
                .copied()
                .unwrap_or_default();
            let usage = AuthorUsage {
                stored_bytes: row
                    .get::<_, u64>(1)?
                    .saturating_add_signed(change.stored_bytes),
                log_count: row
                    .get::<_, u64>(2)?
                    .saturating_add_signed(change.log_count),
            };
            Ok(AuthorRow {
                usage,
                is_blocked: row.get(3)?,
                is_admitted: row.get(4)?,
            })
        })
    }

    /// Returns the latest time up to `max_time_ms` of the last entry in a log of any user but `user_id`, or 0.
    pub fn read_foreign_activity(
        &self,
        user_id: &UserId,
        max_time_ms: u64,
    ) -> Result<u64, StoreError> {
        let sql = "SELECT max(activity_ms) FROM logs NOT INDEXED WHERE author IS NOT ? AND activity_ms <= ?";
        let parameters = (
            self.find_author_key(user_id)?,
            max_time_ms.min(i64::MAX as u64),
        );
        let activity_ms: Option<Option<u64>> = self.database.query_value(sql, parameters)?;
        Ok(activity_ms.flatten().unwrap_or(0))
    }

    pub(crate) fn find_author_key(&self, author: &UserId) -> Result<Option<i64>, StoreError> {
        self.database
            .query_value("SELECT key FROM authors WHERE user_id = ?", [author.0])
    }

    pub(crate) fn intern_author(&mut self, author: &UserId) -> Result<i64, StoreError> {
        if let Some(key) = self.find_author_key(author)? {
            return Ok(key);
        }
        self.database
            .execute("INSERT INTO authors (user_id) VALUES (?)", [author.0])?;
        Ok(self.database.connection.last_insert_rowid())
    }

    pub(crate) fn add_usage(&mut self, author_key: i64, stored_bytes: i64, log_count: i64) {
        let change = self.pending_usage.entry(author_key).or_default();
        change.stored_bytes += stored_bytes;
        change.log_count += log_count;
    }

    pub(crate) fn flush_usage(&mut self) -> Result<(), StoreError> {
        for (author_key, change) in std::mem::take(&mut self.pending_usage) {
            self.database.execute(
                "UPDATE authors SET stored_bytes = max(0, stored_bytes + ?),
                     log_count = max(0, log_count + ?) WHERE key = ?",
                [change.stored_bytes, change.log_count, author_key],
            )?;
        }
        Ok(())
    }
}
