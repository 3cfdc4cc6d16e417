//! Exporting a long log from its newest entries backwards.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use shardfeed_core::batch::HistoryStart;
use shardfeed_core::codec::Reader;
use shardfeed_core::log::{EntryKind, MAX_RUN_ENTRIES, PayloadHeader};
use shardfeed_core::replica::{Export, HistoryGap, ReplicaError};

use super::export::{Exporter, Progress};
use super::history::REQUEST_PREFIX_BYTES;
use super::import::ImportError;
use super::tombstones::parse_tombstone;
use crate::entries::decode_entry;
use crate::{EntryRow, LogRow, ScopeFilter, Store, StoreError};

/// The entries of one page of a timeline. A long log starts with this many.
pub(super) const RECENT_ENTRY_COUNT: usize = 20;
/// The payload size at which the first run of a long log ends early.
const RECENT_BYTES_MAX: usize = 16 << 10;
/// A log up to this length is sent in sequence order.
const SHORT_LOG_LENGTH_MAX: u64 = 2 * RECENT_ENTRY_COUNT as u64;

impl Store {
    /// Adds to `export` what the output of [`Store::encode_history_request`] asks for.
    pub(super) fn plan_history(
        &self,
        export: &mut Export,
        request: &[u8],
    ) -> Result<(), ReplicaError> {
        let Some((flags, gaps)) = request.split_first() else {
            return Ok(());
        };
        // An explicit export looks for a fork, which lies at the start of a difference.
        export.history.is_newest_first = flags & 1 == 1 && !export.explicit;
        let (mut reader, mut first_sequences) = (Reader::new(gaps), BTreeMap::new());
        while !reader.is_empty() {
            let prefix = reader
                .read_array::<REQUEST_PREFIX_BYTES>()
                .map_err(ImportError::from)?;
            first_sequences.insert(prefix, reader.read_varint().map_err(ImportError::from)?);
        }
        let filter = ScopeFilter::new(&export.subscription);
        for (prefix, first_sequence) in first_sequences {
            for log in self.find_logs_by_prefix(&export.subscription.topic, &prefix)? {
                if log.has_application_entries()
                    && filter.covers_scope(&log.scope)
                    && (2..=log.head.sequence + 1).contains(&first_sequence)
                {
                    export
                        .history
                        .gaps
                        .push(self.describe_gap(&log, first_sequence - 1)?);
                }
            }
        }
        Ok(())
    }

    fn describe_gap(&self, log: &LogRow, last_sequence: u64) -> Result<HistoryGap, StoreError> {
        Ok(HistoryGap {
            activity_ms: self.read_entry_time(log, last_sequence)?,
            log_id: log.head.log_id,
            last_sequence,
        })
    }

    /// Calls `visit` with the held entries of `log` from `last_sequence` down, until it breaks.
    fn visit_entries_backwards(
        &self,
        log: &LogRow,
        last_sequence: u64,
        mut visit: impl FnMut(EntryRow) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        self.database.visit_rows(
            "SELECT sequence, hash, signature, payload, is_erased, checksum FROM entries
             WHERE log = ? AND sequence BETWEEN ? AND ? ORDER BY sequence DESC",
            (log.key.0, log.first_sequence, last_sequence),
            |row| Ok(visit(decode_entry(row, log.key)?)),
        )
    }

    /// Returns the first of the newest entries of `log` that fill a page.
    fn find_recent_start(&self, log: &LogRow) -> Result<u64, StoreError> {
        let (mut first_sequence, mut payload_bytes) = (log.head.sequence, 0);
        self.visit_entries_backwards(log, log.head.sequence, |row| {
            (first_sequence, payload_bytes) = (row.sequence, payload_bytes + row.payload.len());
            match log.head.sequence - row.sequence + 1 < RECENT_ENTRY_COUNT as u64
                && payload_bytes < RECENT_BYTES_MAX
            {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        })?;
        Ok(first_sequence)
    }

    /// Returns the first sequence and the payload size of the longest run within `target_bytes`
    /// that covers `last_sequence`. It starts after a signature, so that the next run ends on one.
    fn find_older_run(
        &self,
        log: &LogRow,
        last_sequence: u64,
        target_bytes: usize,
    ) -> Result<(u64, usize), StoreError> {
        let (mut run, mut candidate) = (None, (last_sequence + 1, 0));
        let mut is_joinable = true;
        self.visit_entries_backwards(log, last_sequence, |row| {
            if row.sequence == last_sequence {
                is_joinable = row.signature.is_some();
            } else if row.signature.is_some() {
                run = Some(candidate);
                if !is_joinable || parse_tombstone(&row).is_some() {
                    return ControlFlow::Break(());
                }
            }
            candidate = (row.sequence, candidate.1 + row.payload.len());
            let is_too_long = candidate.1 > target_bytes
                || last_sequence - row.sequence >= MAX_RUN_ENTRIES as u64;
            if is_too_long && run.is_some() {
                return ControlFlow::Break(());
            }
            if row.sequence == log.first_sequence {
                run = Some(candidate);
            }
            ControlFlow::Continue(())
        })?;
        Ok(run.unwrap_or(candidate))
    }
}

impl Exporter<'_> {
    /// Writes the next run of the leaf `log` for a receiver whose head is `remote_sequence`.
    pub(super) fn export_leaf(
        &mut self,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<Progress, StoreError> {
        let is_newest_first = self.export.history.is_newest_first && remote_sequence == 0;
        let first_sequence = if is_newest_first
            && log.head.sequence > SHORT_LOG_LENGTH_MAX
            && log.has_application_entries()
            && log.fork_sequence.is_none()
        {
            self.store.find_recent_start(log)?
        } else {
            log.first_sequence
        };
        if first_sequence <= remote_sequence + 1 {
            return self.export_run(log, None, remote_sequence);
        }
        // The receiver would have to hide what it holds, and this store may soon have the rest.
        if remote_sequence > 0 && log.wants_history {
            return Ok(Progress::Complete);
        }
        let target_bytes = self.get_remaining_bytes().max(RECENT_BYTES_MAX);
        let progress = self.export_detached_run(log, first_sequence, target_bytes)?;
        if progress.is_continue() && first_sequence > log.first_sequence {
            self.export_first_annotation(log)?;
        }
        Ok(match progress {
            ControlFlow::Break(()) => Progress::BatchFull(remote_sequence),
            ControlFlow::Continue(sequence) if sequence < log.head.sequence => {
                Progress::Partial(sequence)
            }
            ControlFlow::Continue(_) => Progress::Complete,
        })
    }

    /// Writes the name with which a message log starts, so that its newest messages show it.
    fn export_first_annotation(&mut self, log: &LogRow) -> Result<(), StoreError> {
        let is_annotation = |row: EntryRow| {
            row.signature.is_some()
                && !row.is_erased
                && PayloadHeader::split_payload(&row.payload)
                    .is_ok_and(|(header, _)| header.kind == EntryKind::Annotation)
        };
        if self.store.get_entry(log.key, 1)?.is_some_and(is_annotation)
            && let Some(run) = self.store.read_run(log, None, 1, 0)?
        {
            let prefix_length = self.store.find_unique_prefix_length(log)?;
            self.writer
                .write_detached_run(&run, prefix_length, &log.author);
        }
        Ok(())
    }

    /// Whether the newest gap has newer entries than the next pending log, which must have been
    /// announced and not yet started.
    pub(super) fn is_gap_next(&self) -> Result<bool, StoreError> {
        Ok(
            match (self.export.history.gaps.peek(), self.export.pending.front()) {
                (None, _) => false,
                (Some(_), None) => true,
                (Some(gap), Some(request)) => {
                    request.remote_sequence == Some(0)
                        && (self.find_log(&request.log_id)?).is_some_and(|log| {
                            log.has_application_entries() && log.activity_ms < gap.activity_ms
                        })
                }
            },
        )
    }

    /// Writes the newest entries of `gap`, and queues the rest.
    pub(super) fn export_gap(&mut self, gap: HistoryGap) -> Result<Progress, StoreError> {
        let Some(log) = self.find_log(&gap.log_id)? else {
            return Ok(Progress::Complete);
        };
        if gap.last_sequence < log.first_sequence {
            self.export_history_start(&log);
        } else if gap.last_sequence <= log.head.sequence {
            let (first_sequence, payload_bytes) =
                self.store
                    .find_older_run(&log, gap.last_sequence, self.get_remaining_bytes())?;
            if self
                .export_detached_run(&log, first_sequence, payload_bytes)?
                .is_break()
            {
                return Ok(Progress::BatchFull(gap.last_sequence));
            }
        }
        Ok(Progress::Complete)
    }

    /// Writes the run from `first_sequence` and queues the entries before it. Yields its last
    /// sequence, or breaks if the batch filled up first.
    fn export_detached_run(
        &mut self,
        log: &LogRow,
        first_sequence: u64,
        target_bytes: usize,
    ) -> Result<ControlFlow<(), u64>, StoreError> {
        let Some(run) = self
            .store
            .read_run(log, None, first_sequence, target_bytes)?
        else {
            return Ok(ControlFlow::Continue(log.head.sequence));
        };
        if !self.export_deletion_proofs(log, &run)? {
            return Ok(ControlFlow::Break(()));
        }
        self.written_logs.insert(run.log_id);
        let prefix_length = self.store.find_unique_prefix_length(log)?;
        self.writer
            .write_detached_run(&run, prefix_length, &log.author);
        if first_sequence > log.first_sequence {
            self.new_gap = Some(self.store.describe_gap(log, first_sequence - 1)?);
        } else {
            self.export_history_start(log);
        }
        Ok(ControlFlow::Continue(
            first_sequence + run.entries.len() as u64 - 1,
        ))
    }

    fn export_history_start(&mut self, log: &LogRow) {
        if log.first_sequence > 1 && !log.wants_history {
            self.writer.write_history_start(&HistoryStart {
                log_id: log.head.log_id,
                first_sequence: log.first_sequence,
            });
        }
    }
}
