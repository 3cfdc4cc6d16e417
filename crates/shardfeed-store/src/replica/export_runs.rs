//! Exporting the entries of leaf logs.

use std::borrow::Cow;

use shardfeed_core::codec::DecodeError;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::log::{Run, RunEntry, Tombstone};
use shardfeed_core::replica::LIVE_PREFIX_LENGTH;
use shardfeed_core::tree::Record;

use super::deletion_proofs::list_required_tombstones;
use super::export::{Exporter, Progress};
use crate::{LogKind, LogRow, Store, StoreError};

/// Identifies the proof of `tombstone` among the records that a receiver holds.
pub(super) fn compute_proof_key(log: &LogRow, tombstone: &Tombstone) -> shardfeed_core::Hash {
    compute_hash(
        "shardfeed v1 exported deletion",
        &[&log.author.0, &tombstone.to_bytes()],
    )
}

impl Exporter<'_> {
    /// Writes the run of `log`, or of its `branch`, that follows `remote_sequence`.
    pub(super) fn export_run(
        &mut self,
        log: &LogRow,
        branch: Option<&LogRow>,
        remote_sequence: u64,
    ) -> Result<Progress, StoreError> {
        let head_sequence = branch.unwrap_or(log).head.sequence;
        if remote_sequence >= head_sequence {
            return Ok(Progress::Complete);
        }
        // A branch keeps all of its signatures, because another branch may share only its start.
        let target_bytes = if branch.is_some() {
            0
        } else {
            self.get_remaining_bytes()
        };
        let Some(run) = self
            .store
            .read_run(log, branch, remote_sequence + 1, target_bytes)?
        else {
            return Ok(Progress::Complete);
        };
        self.write_run(log, &run, head_sequence)
    }

    /// Writes `run`, which is a part of the entries of `log` up to `head_sequence`.
    pub(super) fn write_run(
        &mut self,
        log: &LogRow,
        run: &Run,
        head_sequence: u64,
    ) -> Result<Progress, StoreError> {
        let remote_sequence = run.first_sequence - 1;
        if !self.export_deletion_proofs(log, run)? || !self.has_capacity_for_runs([run]) {
            return Ok(Progress::BatchFull(remote_sequence));
        }
        // The run's signature may lie inside an excerpt, whose payloads the receiver has.
        let mut run = Cow::Borrowed(run);
        if let Some(sent) = self.export.excerpts.sent.get(&run.log_id)
            && log.fork_sequence.is_none()
        {
            for (sequence, entry) in (run.first_sequence..).zip(&mut run.to_mut().entries) {
                if sent.contains(&sequence) {
                    *entry = RunEntry::Deleted(entry.compute_digest());
                }
            }
        }
        let run = &*run;
        // The receiver completes compact runs from the state that it had before the batch.
        let follows_run_in_batch = !self.written_logs.insert(run.log_id);
        if self.export.explicit || follows_run_in_batch || log.fork_sequence.is_some() {
            self.writer.write_explicit_run(run);
        } else if self.export.excerpts.is_live {
            match log.has_application_entries() && run.first_sequence > 1 {
                true => (self.writer).write_detached_run(run, LIVE_PREFIX_LENGTH, &log.author),
                false => (self.writer).write_numbered_run(run, LIVE_PREFIX_LENGTH, &log.author),
            }
        } else {
            let prefix_length = self.store.find_unique_prefix_length(log)?;
            // A pushed entry shows its receiver the gap before it, and a repeated chunk is known as such.
            let is_alone = self.export.pending.len() == 1 && self.writer.is_empty();
            if log.kind == LogKind::Group && (is_alone || run.first_sequence < head_sequence) {
                (self.writer).write_numbered_run(run, prefix_length, &log.author);
            } else {
                (self.writer).write_packed_run(run, prefix_length, &log.author);
            }
        }
        Ok(match remote_sequence + run.entries.len() as u64 {
            last_sequence if last_sequence < head_sequence => Progress::Partial(last_sequence),
            _ => Progress::Complete,
        })
    }

    /// Writes the proofs for the deleted entries of `run`. Returns `false` if the batch filled up
    /// before the last one.
    pub(super) fn export_deletion_proofs(
        &mut self,
        log: &LogRow,
        run: &Run,
    ) -> Result<bool, StoreError> {
        if run.entries.iter().all(|entry| entry.payload().is_some()) {
            return Ok(true);
        }
        let hashes = run
            .compute_hashes()
            .or(Err(DecodeError::Invalid("stored run")))?;
        for tombstone in list_required_tombstones(run, &hashes) {
            if !self.export_deletion_proof(log, &tombstone)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes the proof of `tombstone` at most once per export. Returns `false` if the batch is full.
    pub(super) fn export_deletion_proof(
        &mut self,
        log: &LogRow,
        tombstone: &Tombstone,
    ) -> Result<bool, StoreError> {
        let key = compute_proof_key(log, tombstone);
        if self.export.known_certificates.contains(&key) {
            return Ok(true);
        }
        if self.get_remaining_bytes() == 0 {
            return Ok(false);
        }
        if let Some(proof) = self.store.read_deletion_proof(log, tombstone)? {
            // A receiver that refuses a log takes its announcement only in one batch with a proof.
            let is_unannounced = self.export.refused_logs.get(&proof.log_id) == Some(&0);
            if let Some(other_log) = self
                .find_log(&proof.log_id)?
                .filter(|other| other.key != log.key || is_unannounced)
            {
                self.export_announcement(&other_log)?;
            }
            if !self.has_capacity_for_runs([&proof]) {
                return Ok(false);
            }
            self.writer.write_tombstone(&proof);
        }
        self.mark_known(key);
        Ok(true)
    }
}

impl Store {
    /// Returns the number of leading bytes that distinguish the id of `log` from its two
    /// neighbours in the topic's index.
    pub(super) fn find_unique_prefix_length(&self, log: &LogRow) -> Result<usize, StoreError> {
        let log_id = &log.head.log_id.0;
        let neighbours = self.database.query_row(
            "SELECT
                 (SELECT substr(log_id, 1, 6) FROM logs WHERE key >> 32 = ?1 >> 32
                  AND substr(log_id, 1, 6) < ?2 ORDER BY substr(log_id, 1, 6) DESC LIMIT 1),
                 (SELECT substr(log_id, 1, 6) FROM logs WHERE key >> 32 = ?1 >> 32
                  AND substr(log_id, 1, 6) >= ?2 AND key != ?1 ORDER BY substr(log_id, 1, 6) LIMIT 1)",
            (log.key.0, &log_id[..6]),
            |row| Ok([row.get::<_, Option<[u8; 6]>>(0)?, row.get(1)?]),
        )?;
        let count_shared_bytes = |prefix: [u8; 6]| {
            prefix
                .iter()
                .zip(log_id)
                .take_while(|(left, right)| left == right)
                .count()
        };
        Ok(neighbours
            .into_iter()
            .flatten()
            .flatten()
            .map(count_shared_bytes)
            .max()
            .unwrap_or(0)
            + 1)
    }
}
