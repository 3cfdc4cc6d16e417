//! Completing the runs of a batch from local state and verifying them together.

use std::collections::BTreeSet;

use shardfeed_core::batch::CompactRun;
use shardfeed_core::log::{Run, verify_runs};
use shardfeed_core::replica::ReplicaError;

use super::Insertion;
use super::import::{ImportError, Importer};
use super::leaves::is_leaf;
use super::verify::verify_and_consume;
use crate::{LogRow, StoreError};

/// The number of logs against which a run with an ambiguous prefix is verified.
const MAX_CANDIDATES: usize = 4;

pub(super) enum ReceivedRun {
    Explicit(Run),
    Compact(CompactRun),
}

/// A run with its log, or the reason to drop it.
type Resolution = Result<(LogRow, Run), Insertion>;

impl Importer<'_> {
    pub(super) fn import_runs(&mut self, runs: Vec<ReceivedRun>) -> Result<(), ReplicaError> {
        let (mut targets, mut unverified) = (Vec::new(), Vec::new());
        for run in runs {
            let is_explicit = matches!(run, ReceivedRun::Explicit(_));
            match self.resolve_run(run)? {
                Ok((log, run))
                    if self.filter.covers_scope(&log.scope)
                        && self.is_admitted(log.author, false)? =>
                {
                    unverified.push((self.store.read_leaf_key(&log)?, run));
                    targets.push((log, is_explicit));
                }
                Ok(_) => self.count_insertion(Insertion::Refused),
                Err(insertion) => self.count_insertion(insertion),
            }
        }
        let (mut targets, mut changed_logs) = (targets.into_iter(), BTreeSet::new());
        verify_and_consume(unverified, verify_runs, |results| {
            for (result, (mut log, is_explicit)) in results.into_iter().zip(&mut targets) {
                let insertion = match result {
                    Ok(run) => {
                        if !changed_logs.insert(log.key) {
                            log = self.store.get_log_by_key(log.key)?.unwrap_or(log);
                        }
                        self.store.attach_run(&mut log, &run, self.origin)?
                    }
                    Err(error) if is_explicit => return Err(ImportError::from(error).into()),
                    // The sender may be on another branch, or mean a log that this store lacks.
                    Err(_) => Insertion::Unlinked,
                };
                self.count_insertion(insertion);
            }
            Ok(())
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
        let mut candidates = self
            .store
            .find_logs_by_prefix(&self.topic, &run.log_prefix)?;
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
        let Some(first_sequence) = run.first_sequence.resolve_sequence(log.head.sequence) else {
            return Ok(Err(Insertion::Unlinked));
        };
        let last_sequence = first_sequence + run.entries.len() as u64 - 1;
        if last_sequence <= log.head.sequence {
            let stored = self.store.get_entry(log.key, last_sequence)?;
            if stored.is_some_and(|entry| entry.signature == Some(run.signature.0)) {
                return Ok(Err(Insertion::Duplicate));
            }
        }
        let Some(previous_hash) = self.store.find_entry_hash(&log, first_sequence - 1)? else {
            return Ok(Err(Insertion::Unlinked));
        };
        let run = Run {
            log_id: log.head.log_id,
            first_sequence,
            previous_hash,
            entries: run.entries,
            signature: run.signature,
        };
        Ok(Ok((log, run)))
    }
}
