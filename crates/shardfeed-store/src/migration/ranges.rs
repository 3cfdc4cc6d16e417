//! Turns the ranges of schema version 2 into prefixes and excerpts.
//!
//! There a head could lie at the end of any range of its log. A record of the log held the hash
//! before each range that did not start at sequence 1.

use shardfeed_core::Hash;
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::Record;

use crate::{AttributeOwner, LogKey, LogKind, LogRow, Store, StoreError};

/// It is followed by the first sequence of the range, in big-endian order.
const ANCHOR_PREFIX: &[u8] = b"anchor";

impl Store {
    /// Lists the logs whose head is not the end of a prefix. It needs the columns of version 2.
    pub(super) fn list_partial_logs(&self) -> Result<Vec<LogKey>, StoreError> {
        let sql = "SELECT key FROM logs WHERE first_sequence IS NOT NULL";
        self.database
            .query_rows(sql, [], |row| Ok(LogKey(row.get(0)?)))
    }

    /// Moves the head of `log` back to its prefix. All later entries become excerpts.
    pub(super) fn convert_ranges(&mut self, log: &mut LogRow) -> Result<(), StoreError> {
        let (owner, mut gap_end) = (AttributeOwner::Log(log.key), log.head.sequence + 1);
        for (name, previous_hash) in self.list_records(owner, ANCHOR_PREFIX)? {
            let first_sequence = name.last_chunk().copied().map_or(0, u64::from_be_bytes);
            if self.get_entry(log.key, first_sequence)?.is_some() {
                self.insert_excerpt_start(log, first_sequence, Hash::from_bytes(&previous_hash)?)?;
                gap_end = gap_end.min(first_sequence);
            }
            self.delete_attribute(owner, &name)?;
        }
        let totals = self.database.query_row(
            "SELECT ifnull(max(sequence) FILTER (WHERE sequence < ?2), 0),
                 ifnull(max(order_ms) FILTER (WHERE sequence < ?2), 0),
                 count(order_ms) FILTER (WHERE sequence >= ?2) FROM entries WHERE log = ?1",
            (log.key.0, gap_end),
            |row| Ok(<(u64, u64, i64)>::try_from(row)?),
        )?;
        let (sequence, activity_ms, excerpt_entry_count) = totals.unwrap_or_default();
        self.update_topic(&log.topic, -excerpt_entry_count)?;
        log.activity_ms = activity_ms;
        let sql = "UPDATE logs SET activity_ms = ? WHERE key = ?";
        self.database.execute(sql, (activity_ms, log.key.0))?;
        let hash =
            (self.get_entry(log.key, sequence)?).map_or(Hash(log.head.log_id.0), |row| row.hash);
        self.set_head(log, sequence, hash, Origin::Bundle)?;
        // Entries that fill the gap are within a cut-off only if they reach the entry that it names.
        if log.kind == LogKind::Public {
            self.set_visible_limit(log, log.visible_limit.map(|limit| limit.min(sequence)))?;
        }
        // Version 2 kept no pending tombstone for a target below the head.
        self.reapply_deletion_proofs(log, sequence + 1..=u64::MAX)
    }
}
