//! The deletions in public logs of which a peer keeps a prefix and excerpts without replicating them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::BatchWriter;
use shardfeed_core::log::Tombstone;
use shardfeed_core::{LogId, Topic, UserId};

use super::tombstones::parse_proof;
use crate::{LogKind, LogRow, Store, StoreError};

/// The most logs of one user that are compared.
const MAX_COUNTED_LOGS: usize = 32;
/// The most excerpts of one user in a page of counts.
const MAX_COUNTED_EXCERPTS: usize = 64;

/// The number of deletion proofs that a store holds for a range of a log.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DeletionCount {
    log_id: LogId,
    first_sequence: u64,
    last_sequence: u64,
    proof_count: usize,
}

impl Store {
    /// Counts the deletions in the excerpts on the page `page_index`, and then in the prefix, of each
    /// stored public log of `user_id`. Also returns whether a further page exists.
    pub fn count_deletions(
        &self,
        user_id: UserId,
        page_index: usize,
    ) -> Result<(Vec<DeletionCount>, bool), StoreError> {
        let mut logs = self.list_logs_of_kind(&Topic::User(user_id), LogKind::Public)?;
        logs.truncate(MAX_COUNTED_LOGS);
        let log_ids = Vec::from_iter(logs.iter().map(|log| log.head.log_id));
        let page = page_index * MAX_COUNTED_EXCERPTS..(page_index + 1) * MAX_COUNTED_EXCERPTS;
        let (mut counts, mut excerpt_count) = (Vec::new(), 0);
        for log in &logs {
            let tombstones = self.list_proof_tombstones(log, &log_ids)?;
            let mut ranges = self.list_excerpt_ranges(log)?;
            ranges.retain(|_| {
                excerpt_count += 1;
                page.contains(&(excerpt_count - 1))
            });
            for range in ranges.into_iter().chain([1..=log.head.sequence]) {
                let sequences = tombstones.iter().map(|tombstone| tombstone.sequence);
                counts.push(DeletionCount {
                    log_id: log.head.log_id,
                    first_sequence: *range.start(),
                    last_sequence: *range.end(),
                    proof_count: sequences
                        .filter(|sequence| range.contains(sequence))
                        .count(),
                });
            }
        }
        Ok((counts, excerpt_count > page.end))
    }

    /// Returns a batch of about `target_bytes` with the proofs for the ranges whose `counts` differ from
    /// this store's. Each range's proofs start at `offset`, so that repeated calls return all of them.
    pub fn export_deletions(
        &self,
        user_id: UserId,
        counts: &[DeletionCount],
        offset: usize,
        target_bytes: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let counts = &counts[..counts.len().min(MAX_COUNTED_LOGS + MAX_COUNTED_EXCERPTS)];
        let counts_by_log = counts.chunk_by(|left, right| left.log_id == right.log_id);
        let counts_by_log = Vec::from_iter(counts_by_log.take(MAX_COUNTED_LOGS));
        let log_ids = Vec::from_iter(counts_by_log.iter().map(|ranges| ranges[0].log_id));
        let mut writer = BatchWriter::default();
        for (log_id, ranges) in log_ids.iter().zip(counts_by_log) {
            let log = self.get_log(&Topic::User(user_id), log_id)?;
            let Some(log) = log.filter(|log| log.kind == LogKind::Public) else {
                continue;
            };
            let log_tombstones = self.list_proof_tombstones(&log, &log_ids)?;
            for count in ranges {
                let mut tombstones = Vec::from_iter(&log_tombstones);
                tombstones.retain(|tombstone| {
                    (count.first_sequence..=count.last_sequence).contains(&tombstone.sequence)
                });
                let proof_count = tombstones.len();
                if proof_count <= count.proof_count {
                    continue;
                }
                tombstones.rotate_left(offset % proof_count);
                for tombstone in tombstones {
                    if writer.len() < target_bytes
                        && let Some(proof) = self.read_deletion_proof(&log, tombstone)?
                    {
                        writer.write_tombstone(&proof);
                    }
                }
            }
        }
        Ok(writer.into_bytes())
    }

    /// Lists the sequences of each excerpt of `log`, the last one first.
    fn list_excerpt_ranges(&self, log: &LogRow) -> Result<Vec<RangeInclusive<u64>>, StoreError> {
        let sql = "SELECT first_sequence FROM excerpts WHERE log = ? ORDER BY first_sequence DESC";
        let starts: Vec<u64> =
            (self.database).query_rows(sql, [log.key.0], |row| Ok(row.get(0)?))?;
        let (mut ranges, mut end) = (Vec::new(), i64::MAX as u64);
        for start in starts {
            let sql = "SELECT sequence FROM entries WHERE log = ? AND sequence < ? ORDER BY sequence DESC";
            let last = self.database.query_value(sql, (log.key.0, end))?;
            ranges.extend(last.map(|last| start..=last));
            end = start;
        }
        Ok(ranges)
    }

    /// Lists the tombstones in the logs `log_ids` that name an entry of `log`.
    fn list_proof_tombstones(
        &self,
        log: &LogRow,
        log_ids: &[LogId],
    ) -> Result<Vec<Tombstone>, StoreError> {
        Ok((self.list_proof_starts(log)?.iter())
            .filter(|start| log_ids.contains(&start.run.log_id))
            .filter_map(|start| parse_proof(&start.run))
            .collect())
    }
}
