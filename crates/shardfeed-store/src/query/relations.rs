//! References from one entry to another, indexed by their target.

use std::ops::ControlFlow;

use shardfeed_core::{Hash, UserId};

use super::{ContentEntry, EntryFilter, LogCache, SELECT_ENTRIES, decode_content};
use crate::{LogKey, Store, StoreError};

/// A property by which entries are listed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Relation {
    /// The entry replies to the entry with this id.
    Reply(Hash),
    /// The entry is a like of the entry with this id.
    Like(Hash),
    /// The entry could not be decrypted when it was indexed.
    Sealed,
}

impl Relation {
    /// Returns 62 bits of the target's id, followed by the kind.
    fn to_column(self) -> i64 {
        let (kind, Hash([a, b, c, d, e, f, g, h, ..])) = match self {
            Self::Sealed => return 0,
            Self::Reply(entry_id) => (1, entry_id),
            Self::Like(entry_id) => (2, entry_id),
        };
        i64::from_be_bytes([a, b, c, d, e, f, g, h]) & !3 | kind
    }
}

/// A visible entry that has a [`Relation`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RelatedEntry {
    /// Its log.
    pub log: LogKey,
    /// Its sequence in the log.
    pub sequence: u64,
    /// The user who wrote it.
    pub author: UserId,
}

impl Store {
    /// Lists up to `limit` visible, indexed entries that have `relation` and match `filter`.
    pub fn list_related_entries(
        &self,
        relation: Relation,
        filter: &EntryFilter,
        cache: &mut LogCache,
        limit: usize,
    ) -> Result<Vec<RelatedEntry>, StoreError> {
        let (mut entries, mut start) = (Vec::new(), Some((0, 0)));
        // The rest of a hidden log is skipped with a new query, so it costs one row.
        while let Some((log_key, sequence)) = start.take() {
            self.database.visit_rows(
                "SELECT log, sequence FROM relations WHERE target = ? AND (log, sequence) >= (?, ?)
                 ORDER BY log, sequence",
                (relation.to_column(), log_key, sequence),
                |row| {
                    let (key, sequence) = (LogKey(row.get(0)?), row.get(1)?);
                    if let Some(log) = self.load_shown_log(cache, filter, key, sequence)? {
                        entries.push(RelatedEntry {
                            log: key,
                            sequence,
                            author: log.author,
                        });
                        return Ok(match entries.len() < limit {
                            true => ControlFlow::Continue(()),
                            false => ControlFlow::Break(()),
                        });
                    }
                    start = Some((key.0 + 1, 0));
                    Ok(ControlFlow::Break(()))
                },
            )?;
        }
        Ok(entries)
    }

    /// Returns the entry at `sequence` of the log with `key` if it is visible and matches `filter`.
    pub fn read_content_entry(
        &self,
        key: LogKey,
        sequence: u64,
        filter: &EntryFilter,
        cache: &mut LogCache,
    ) -> Result<Option<ContentEntry>, StoreError> {
        let Some(log) = self.load_shown_log(cache, filter, key, sequence)? else {
            return Ok(None);
        };
        let sql =
            format!("{SELECT_ENTRIES} WHERE log = ? AND sequence = ? AND order_ms IS NOT NULL");
        self.database
            .query_row(&sql, (key.0, sequence), |row| decode_content(row, log))
    }

    pub(super) fn insert_relations(
        &mut self,
        item: &ContentEntry,
        relations: &[Relation],
    ) -> Result<(), StoreError> {
        for relation in relations {
            self.counters.relation_count += self.database.execute(
                "INSERT OR IGNORE INTO relations VALUES (?, ?, ?)",
                (item.log.key.0, item.entry.sequence, relation.to_column()),
            )? as u64;
        }
        Ok(())
    }

    /// Removes the relations of the entries in `range`: a log's key, and a first and last sequence.
    pub(crate) fn remove_relations(&mut self, range: (i64, u64, u64)) -> Result<(), StoreError> {
        let sql = "DELETE FROM relations WHERE log = ? AND sequence BETWEEN ? AND ?";
        let row_count = self.database.execute(sql, range)? as u64;
        self.counters.relation_count = self.counters.relation_count.saturating_sub(row_count);
        Ok(())
    }
}
