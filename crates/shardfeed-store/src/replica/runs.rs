//! Attaching verified runs to leaf logs, and reading them back.

use std::borrow::Cow;
use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::crypto::Signature;
use shardfeed_core::log::{
    MAX_RUN_BYTES, MAX_RUN_ENTRIES, PayloadDigest, Run, RunEntry, VerifiedRun,
};
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::{ForkProof, LeafWitness, Record};
use shardfeed_core::{Hash, Topic};

use super::Insertion;
use super::branches::CopyBudget;
use super::leaves::is_leaf;
use super::tombstones::parse_tombstone;
use crate::{EntryRow, LogKey, LogKind, LogRow, Store, StoreError};

/// An entry row that borrows its payload from a run.
pub(super) type RunRow<'a> = EntryRow<Cow<'a, [u8]>>;

fn build_rows(run: &VerifiedRun) -> Vec<RunRow<'_>> {
    let last_sequence = run.head().sequence;
    (run.first_sequence..)
        .zip(run.entries.iter().zip(run.hashes()))
        .map(|(sequence, (entry, hash))| EntryRow {
            sequence,
            hash: *hash,
            signature: (sequence == last_sequence).then_some(run.signature.0),
            payload: match entry {
                RunEntry::Payload(payload) => Cow::Borrowed(payload.as_slice()),
                RunEntry::Deleted(digest) => Cow::Owned(digest.to_bytes()),
            },
            is_erased: entry.payload().is_none(),
        })
        .collect()
}

fn into_run_entry(row: EntryRow) -> Result<RunEntry, StoreError> {
    Ok(if row.is_erased {
        RunEntry::Deleted(PayloadDigest::from_bytes(&row.payload)?)
    } else {
        RunEntry::Payload(row.payload)
    })
}

/// Returns `None` unless `rows` form a run from `first_sequence`.
pub(crate) fn build_run(
    log: &LogRow,
    first_sequence: u64,
    previous_hash: Hash,
    rows: Vec<EntryRow>,
) -> Result<Option<Run>, StoreError> {
    let payload_bytes: usize = rows
        .iter()
        .filter(|row| !row.is_erased)
        .map(|row| row.payload.len())
        .sum();
    let is_within_limits = rows.len() <= MAX_RUN_ENTRIES && payload_bytes <= MAX_RUN_BYTES;
    let is_gapless =
        (rows.iter().zip(first_sequence..)).all(|(row, expected)| row.sequence == expected);
    let Some(signature) = rows
        .last()
        .and_then(|row| row.signature)
        .filter(|_| is_within_limits && is_gapless)
    else {
        return Ok(None);
    };
    Ok(Some(Run {
        log_id: log.head.log_id,
        first_sequence,
        previous_hash,
        entries: rows
            .into_iter()
            .map(into_run_entry)
            .collect::<Result<_, _>>()?,
        signature: Signature(signature),
    }))
}

impl Store {
    /// Adds `run` to its log in `topic`, applies its tombstones and records a fork that it proves.
    pub fn insert_run(
        &mut self,
        topic: &Topic,
        run: &VerifiedRun,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        match self.get_log(topic, &run.log_id)?.filter(is_leaf) {
            Some(mut log) => {
                self.attach_run(&mut log, run, false, &mut CopyBudget::default(), origin)
            }
            None => Ok(Insertion::Unlinked),
        }
    }

    /// With `is_excerpt`, a `run` that the prefix of `log` does not reach is stored as an excerpt.
    pub(super) fn attach_run(
        &mut self,
        log: &mut LogRow,
        run: &VerifiedRun,
        is_excerpt: bool,
        copy_budget: &mut CopyBudget,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        if !self.are_deletions_proven(log, run)? {
            return Ok(Insertion::Unlinked);
        }
        let rows = build_rows(run);
        let insertion = if log
            .fork_sequence
            .is_some_and(|sequence| run.first_sequence > sequence)
        {
            let insertion =
                self.insert_branch_entries(log, run.previous_hash, &rows, copy_budget, origin)?;
            // Nodes that got a branch before the fork's proof have applied its deletions.
            self.process_tombstones(log, run, &rows)?;
            insertion
        } else if is_excerpt && run.first_sequence > log.head.sequence + 1 {
            self.insert_excerpt(log, run, &rows, origin)?
        } else if self.find_entry_hash(log, run.first_sequence - 1)? == Some(run.previous_hash) {
            self.merge_rows(log, run, &rows, origin)?
        } else {
            Insertion::Unlinked
        };
        if insertion == Insertion::Stored {
            self.delete_resolved_orphans(log)?;
            if log.kind == LogKind::Group {
                self.settle_fork(log)?;
            }
        }
        if insertion == Insertion::Stored
            && log.kind == LogKind::Public
            && log.visible_limit.is_some()
        {
            let device_id = self.describe_leaf(log)?.shard.device_id;
            if let Some(status) = self.resolve_device_status(&log.author, device_id, origin)? {
                self.apply_cutoff(log, &status)?;
            }
            // A device whose linker is revoked writes until it learns of its suspension.
            if origin == Origin::Local && !self.is_salvaging && log.visible_limit.is_some() {
                self.set_visible_limit(log, Some(log.head.sequence))?;
            }
        }
        Ok(insertion)
    }

    /// Merges the `rows` of a `run` whose predecessor is in the common prefix of `log`.
    fn merge_rows(
        &mut self,
        log: &mut LogRow,
        run: &VerifiedRun,
        rows: &[RunRow<'_>],
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let new_rows = &rows[self.count_stored_rows(log, rows)?..];
        let Some(first_new) = new_rows.first() else {
            return Ok(Insertion::Duplicate);
        };
        if first_new.sequence <= log.head.sequence {
            let Some(proof) = self.build_fork_proof(log, run, first_new.sequence)? else {
                return Ok(Insertion::Refused);
            };
            let insertion = self.record_fork(log, &proof, origin)?;
            // The prefix ends at a cut-off, which `run` contradicts.
            if first_new.sequence <= log.head.sequence {
                return Ok(insertion);
            }
        } else if self.record_excerpt_conflict(log, run, origin)? {
            // Also if its stored signatures gave no proof.
            self.delete_excerpts(log)?;
        }
        let fork_sequence = log.fork_sequence.unwrap_or(u64::MAX);
        let (prefix_rows, branch_rows) =
            new_rows.split_at(new_rows.partition_point(|row| row.sequence < fork_sequence));
        self.extend_prefix(log, prefix_rows, origin)?;
        let insertion = match branch_rows {
            [] => Insertion::Stored,
            _ => self.insert_branch_entries(
                log,
                log.head.hash,
                branch_rows,
                &mut CopyBudget::default(),
                origin,
            )?,
        };
        self.process_tombstones(log, run, new_rows)?;
        Ok(insertion)
    }

    /// Counts the leading `rows` that `log` holds.
    pub(super) fn count_stored_rows(
        &self,
        log: &LogRow,
        rows: &[RunRow<'_>],
    ) -> Result<usize, StoreError> {
        let mut stored_count = 0;
        if let Some(first) = rows
            .first()
            .filter(|first| first.sequence <= log.head.sequence)
        {
            self.visit_entries(log.key, first.sequence..=log.head.sequence, |stored| {
                if rows
                    .get(stored_count)
                    .is_none_or(|row| row.hash != stored.hash)
                {
                    return ControlFlow::Break(());
                }
                stored_count += 1;
                ControlFlow::Continue(())
            })?;
        }
        Ok(stored_count)
    }

    pub(super) fn build_fork_proof(
        &self,
        log: &LogRow,
        run: &VerifiedRun,
        sequence: u64,
    ) -> Result<Option<ForkProof>, StoreError> {
        let stored_run = match self.find_previous_hash(log, sequence)? {
            Some(previous_hash) if sequence > log.head.sequence => {
                let rows = self.read_signed_rows(log.key, sequence..=u64::MAX, 0)?;
                build_run(log, sequence, previous_hash, rows)?
            }
            _ => self.read_run(log, None, sequence, 0)?,
        };
        let stored_witness = stored_run.map(|stored| LeafWitness {
            previous_hash: stored.previous_hash,
            digests: stored
                .entries
                .iter()
                .map(RunEntry::compute_digest)
                .collect(),
            signature: stored.signature,
        });
        let witnesses = stored_witness.zip(LeafWitness::from_run(run, sequence));
        Ok(witnesses
            .map(|witnesses| ForkProof::Leaf(run.log_id, sequence, Box::new(witnesses.into()))))
    }

    /// Reads a run of `log`, or of its `branch`, from `first_sequence`. It joins stored runs under
    /// their last signature while the payloads fit `target_bytes`.
    pub(super) fn read_run(
        &self,
        log: &LogRow,
        branch: Option<&LogRow>,
        first_sequence: u64,
        target_bytes: usize,
    ) -> Result<Option<Run>, StoreError> {
        let predecessor_log = branch
            .filter(|_| Some(first_sequence) > log.fork_sequence)
            .unwrap_or(log);
        let Some(previous_hash) = self.find_entry_hash(predecessor_log, first_sequence - 1)? else {
            return Ok(None);
        };
        let chain = branch.unwrap_or(log);
        let mut rows = self.read_signed_rows(
            chain.key,
            first_sequence..=chain.head.sequence,
            target_bytes,
        )?;
        if rows.last().is_some_and(|row| row.signature.is_none()) {
            // The common prefix of a forked log ends inside a run, and any branch completes it.
            let mut continuations = Vec::new();
            for branch in self.list_branches(log)? {
                continuations.push(self.read_signed_rows(
                    branch.key,
                    log.head.sequence + 1..=branch.head.sequence,
                    0,
                )?);
            }
            rows.extend(
                continuations
                    .into_iter()
                    .min_by_key(Vec::len)
                    .unwrap_or_default(),
            );
        }
        build_run(log, first_sequence, previous_hash, rows)
    }

    /// Reads up to the last signature within `target_bytes`, but at least up to the first one.
    /// A tombstone keeps its own signature, so that its proof stays short.
    fn read_signed_rows(
        &self,
        log: LogKey,
        sequences: RangeInclusive<u64>,
        target_bytes: usize,
    ) -> Result<Vec<EntryRow>, StoreError> {
        let (mut rows, mut signed_count, mut payload_bytes) = (Vec::new(), 0, 0);
        self.visit_entries(log, sequences, |row| {
            payload_bytes += row.payload.len();
            if signed_count > 0 && (payload_bytes > target_bytes || rows.len() >= MAX_RUN_ENTRIES) {
                return ControlFlow::Break(());
            }
            let is_signed = row.signature.is_some();
            let ends_run = is_signed && parse_tombstone(&row).is_some();
            rows.push(row);
            if is_signed {
                signed_count = rows.len();
            }
            if ends_run {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })?;
        if signed_count > 0 {
            rows.truncate(signed_count);
        }
        Ok(rows)
    }
}
