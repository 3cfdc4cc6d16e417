//! The deletions in public logs of which a peer keeps a prefix without replicating them.

use serde::{Deserialize, Serialize};
use shardfeed_core::batch::BatchWriter;
use shardfeed_core::log::Tombstone;
use shardfeed_core::{LogId, Topic, UserId};

use super::tombstones::parse_proof;
use crate::{LogKind, LogRow, Store, StoreError};

/// The most logs of one user that are compared.
const MAX_COUNTED_LOGS: usize = 32;

/// The number of deletion proofs that a store holds for a prefix of a log.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct DeletionCount {
    log_id: LogId,
    sequence: u64,
    proof_count: usize,
}

impl Store {
    /// Counts the deletions in each stored public log of `user_id`.
    pub fn count_deletions(&self, user_id: UserId) -> Result<Vec<DeletionCount>, StoreError> {
        let mut logs = self.list_logs_of_kind(&Topic::User(user_id), LogKind::Public)?;
        logs.truncate(MAX_COUNTED_LOGS);
        let log_ids = Vec::from_iter(logs.iter().map(|log| log.head.log_id));
        let counts = logs.iter().map(|log| {
            // An excerpt lies beyond the head.
            let sql = "SELECT coalesce(max(sequence), 0) FROM entries WHERE log = ?";
            let stored_sequence = self.database.query_value(sql, [log.key.0])?;
            let sequence = log.head.sequence.max(stored_sequence.unwrap_or(0));
            Ok(DeletionCount {
                log_id: log.head.log_id,
                sequence,
                proof_count: self.list_prefix_tombstones(log, sequence, &log_ids)?.len(),
            })
        });
        counts.collect()
    }

    /// Returns a batch of about `target_bytes` with the proofs for the logs whose `counts` differ from
    /// this store's. Each log's proofs start at `offset`, so that repeated calls return all of them.
    pub fn export_deletions(
        &self,
        user_id: UserId,
        counts: &[DeletionCount],
        offset: usize,
        target_bytes: usize,
    ) -> Result<Vec<u8>, StoreError> {
        let counts = &counts[..counts.len().min(MAX_COUNTED_LOGS)];
        let log_ids = Vec::from_iter(counts.iter().map(|count| count.log_id));
        let mut writer = BatchWriter::default();
        for count in counts {
            let log = self.get_log(&Topic::User(user_id), &count.log_id)?;
            let Some(log) = log.filter(|log| log.kind == LogKind::Public) else {
                continue;
            };
            let mut tombstones = self.list_prefix_tombstones(&log, count.sequence, &log_ids)?;
            let proof_count = tombstones.len();
            if proof_count <= count.proof_count {
                continue;
            }
            tombstones.rotate_left(offset % proof_count);
            for tombstone in &tombstones {
                if writer.len() < target_bytes
                    && let Some(proof) = self.read_deletion_proof(&log, tombstone)?
                {
                    writer.write_tombstone(&proof);
                }
            }
        }
        Ok(writer.into_bytes())
    }

    /// Lists the tombstones in the logs `log_ids` that name an entry of `log` up to `sequence`.
    fn list_prefix_tombstones(
        &self,
        log: &LogRow,
        sequence: u64,
        log_ids: &[LogId],
    ) -> Result<Vec<Tombstone>, StoreError> {
        Ok((self.list_proof_starts(log)?.iter())
            .filter(|start| log_ids.contains(&start.run.log_id))
            .filter_map(|start| parse_proof(&start.run))
            .filter(|tombstone| tombstone.sequence <= sequence)
            .collect())
    }
}
