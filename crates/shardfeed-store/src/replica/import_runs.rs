//! Completing received runs from local state and verifying them together.

use std::collections::BTreeSet;

use shardfeed_core::batch::{BatchRecord, CompactRun, SequenceHint, decode_batch_with_key};
use shardfeed_core::log::{MAX_SEQUENCE, Run, verify_runs};
use shardfeed_core::replica::{Gap, LIVE_PREFIX_LENGTH, Origin, ReplicaError};
use shardfeed_core::{LogId, Topic};

use super::Insertion;
use super::import::{BatchState, ImportError, Importer};
use super::leaves::is_leaf;
use super::parse::ReceivedRun;
use super::verify::VerificationQueue;
use crate::{LogRow, Store, StoreError};

/// The number of logs against which a run with an ambiguous prefix is verified.
const MAX_CANDIDATES: usize = 4;
/// A message holds only a few long runs. Each gets a chunk of its own, so that the pool hashes them.
const ENTRIES_PER_WEIGHT: usize = 4;

/// A run with its log, or the reason to drop it.
type Resolution = Result<(LogRow, Run), Insertion>;

/// Imports `runs`, which has one list for each of `batches`.
pub(super) fn import_runs(
    store: &mut Store,
    batches: &mut [BatchState<'_>],
    runs: Vec<Vec<ReceivedRun>>,
) -> Result<(), ReplicaError> {
    let (mut targets, mut queue) = (Vec::new(), VerificationQueue::new(verify_runs));
    for (batch_index, (batch, runs)) in batches.iter_mut().zip(runs).enumerate() {
        let mut importer = Importer { store, batch };
        for run in runs {
            let is_explicit = matches!(run, ReceivedRun::Explicit(_));
            let is_detached =
                matches!(&run, ReceivedRun::Compact(run) if run.previous_hash.is_some());
            match importer.admit_run(run)? {
                Ok((log, mut run)) => {
                    importer.store.restore_payloads(&log, &mut run)?;
                    let weight = 1 + run.entries.len() / ENTRIES_PER_WEIGHT;
                    queue.push_weighted_item((importer.store.read_leaf_key(&log)?, run), weight);
                    targets.push((batch_index, log, is_explicit, is_detached));
                }
                Err(insertion) => importer.count_insertion(insertion),
            }
        }
    }
    let mut changed_logs = BTreeSet::new();
    for ((batch_index, mut log, is_explicit, is_detached), result) in targets.into_iter().zip(queue)
    {
        let batch = &mut batches[batch_index];
        let insertion = match result {
            Ok(run) => {
                if !changed_logs.insert(log.key) {
                    log = store.get_log_by_key(log.key)?.unwrap_or(log);
                }
                // A bundle of release 0.2.0 may continue a detached run with explicit ones.
                let is_excerpt =
                    is_detached || batch.origin == Origin::Bundle && store.has_excerpt(&log)?;
                store.attach_run(
                    &mut log,
                    &run,
                    is_excerpt,
                    &mut batch.copy_budget,
                    batch.origin,
                )?
            }
            Err(error) if is_explicit => return Err(ImportError::from(error).into()),
            // The sender may be on another branch, or mean a log that this store lacks.
            Err(_) => Insertion::Unlinked,
        };
        Importer { store, batch }.count_insertion(insertion);
    }
    Ok(())
}

/// Lists what the store lacks before each run of `batch`, in each log to which it may belong.
pub(super) fn list_gaps(
    store: &Store,
    topic: &Topic,
    batch: &[u8],
) -> Result<Vec<Gap>, ReplicaError> {
    let records = decode_batch_with_key(batch, store.get_epoch_key(topic));
    let mut gaps = Vec::new();
    for record in records.map_err(ImportError::from)? {
        let (logs, first_sequence) = match record {
            BatchRecord::CompactRun(run) => (
                store.find_logs_by_prefix(topic, &run.log_prefix)?,
                match run.first_sequence {
                    SequenceHint::Exact(sequence) => sequence,
                    SequenceHint::Remainder(_) => 0,
                },
            ),
            BatchRecord::ExplicitRun(run) => (
                Vec::from_iter(store.get_log(topic, &run.log_id)?),
                run.first_sequence,
            ),
            _ => continue,
        };
        let leaves = logs.into_iter().filter(is_leaf).take(MAX_CANDIDATES);
        gaps.extend(leaves.map(|log| Gap {
            log_id: log.head.log_id,
            sequences: log.head.sequence + 1..first_sequence,
        }));
    }
    Ok(gaps)
}

/// See [`Replica::list_live_gaps`](shardfeed_core::replica::Replica::list_live_gaps).
pub(super) fn list_live_gaps(
    store: &Store,
    topic: &Topic,
    batch: &[u8],
) -> Result<Vec<Gap>, ReplicaError> {
    let records = decode_batch_with_key(batch, store.get_epoch_key(topic));
    let mut gaps = Vec::new();
    for record in records.map_err(ImportError::from)? {
        if let BatchRecord::CompactRun(run) = record
            && let SequenceHint::Exact(first_sequence) = run.first_sequence
            && run.log_prefix.len() == LIVE_PREFIX_LENGTH
        {
            let mut log_id = LogId([0; _]);
            log_id.0[..LIVE_PREFIX_LENGTH].copy_from_slice(&run.log_prefix);
            let logs = store.find_logs_by_prefix(topic, &run.log_prefix)?;
            let log = logs.into_iter().find(is_leaf);
            let sequences = log.map_or(0, |log| log.head.sequence + 1)..first_sequence;
            gaps.extend((!sequences.is_empty()).then_some(Gap { log_id, sequences }));
        }
    }
    Ok(gaps)
}

impl Importer<'_, '_> {
    fn admit_run(&mut self, run: ReceivedRun) -> Result<Resolution, StoreError> {
        Ok(match self.resolve_run(run)? {
            Ok((log, run))
                if !self.batch.filter.covers_scope(&log.scope)
                    || !self.store.has_capacity_for_run(&log, &run)
                    || !self.is_leaf_admitted(&log)? =>
            {
                Err(Insertion::Refused)
            }
            resolution => resolution,
        })
    }

    fn resolve_run(&mut self, run: ReceivedRun) -> Result<Resolution, StoreError> {
        match run {
            ReceivedRun::Compact(run) => self.resolve_compact_run(run),
            ReceivedRun::Explicit(run) => Ok(match self.find_leaf(&run.log_id)? {
                Some(log) => Ok((log, run)),
                None => Err(self.classify_unknown_log()?),
            }),
        }
    }

    fn resolve_compact_run(&mut self, run: CompactRun) -> Result<Resolution, StoreError> {
        let topic = &self.batch.topic;
        let mut candidates = match self.store.new_topics.find_leaves(topic, &run.log_prefix) {
            Some(leaves) => leaves,
            None => self.store.find_logs_by_prefix(topic, &run.log_prefix)?,
        };
        candidates.retain(is_leaf);
        if candidates.len() <= 1 {
            return match candidates.pop() {
                Some(log) => self.complete_run(log, run),
                None => self.classify_unknown_log().map(Err),
            };
        }
        // A wrong candidate would fail the verification of the whole batch, so each is tried alone.
        for log in candidates.into_iter().take(MAX_CANDIDATES) {
            match self.complete_run(log, run.clone())? {
                Ok((log, run)) if run.clone().verify(self.store.read_leaf_key(&log)?).is_ok() => {
                    return Ok(Ok((log, run)));
                }
                Err(Insertion::Duplicate) => return Ok(Err(Insertion::Duplicate)),
                _ => {}
            }
        }
        Ok(Err(Insertion::Unlinked))
    }

    /// Fills in the fields of `run` from `log`. A run whose signature is stored is not verified.
    fn complete_run(&self, log: LogRow, run: CompactRun) -> Result<Resolution, StoreError> {
        let head_sequence = run
            .previous_hash
            .map_or(log.head.sequence, |_| MAX_SEQUENCE);
        let Some(first_sequence) = run.first_sequence.resolve_sequence(head_sequence) else {
            return Ok(Err(Insertion::Unlinked));
        };
        let last_sequence = first_sequence + run.entries.len() as u64 - 1;
        if last_sequence <= log.head.sequence {
            let stored = self.store.get_entry(log.key, last_sequence)?;
            if stored.is_some_and(|entry| entry.signature == Some(run.signature.0)) {
                return Ok(Err(Insertion::Duplicate));
            }
        }
        let previous_hash = match run.previous_hash {
            None => self.store.find_entry_hash(&log, first_sequence - 1)?,
            detached => detached,
        };
        let Some(previous_hash) = previous_hash else {
            return Ok(Err(Insertion::Unlinked));
        };
        let run = Run {
            log_id: log.head.log_id,
            first_sequence,
            previous_hash,
            signature: run.signature,
            entries: run.into_signed_entries(&log.author),
        };
        Ok(Ok((log, run)))
    }
}
