//! Exporting the newest entries of a long log ahead of the rest.

use std::ops::ControlFlow;

use shardfeed_core::batch::BatchWriter;
use shardfeed_core::log::{EntryKind, PayloadHeader, Run};
use shardfeed_core::replica::{ExcerptMode, ExportedChunk};
use shardfeed_core::{LogId, Topic, UserId};

use super::export::{Exporter, Progress};
use crate::{EntryRow, LogKind, LogRow, Store, StoreError};

/// The most entries in an excerpt: one page of a timeline.
const EXCERPT_ENTRY_COUNT_MAX: u64 = 20;
/// The largest payload size of an excerpt that has more than one entry.
const EXCERPT_BYTES_MAX: usize = 16 << 10;

impl Store {
    /// Returns a batch with an excerpt that starts at `sequence` of the public log `log_id`, unless that
    /// entry is missing or deleted.
    pub fn export_public_entry(
        &self,
        author: UserId,
        log_id: &LogId,
        sequence: u64,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let log = self.get_log(&Topic::User(author), log_id)?;
        let Some(log) = log.filter(|log| {
            log.kind == LogKind::Public
                && log.has_application_entries()
                && log.fork_sequence.is_none()
                && (1..=log.head.sequence).contains(&sequence)
        }) else {
            return Ok(None);
        };
        if (self.get_entry(log.key, sequence)?).is_none_or(|entry| entry.is_erased) {
            return Ok(None);
        }
        let Some(run) = self.read_run(&log, None, sequence, 0)? else {
            return Ok(None);
        };
        let mut writer = BatchWriter::default();
        writer.write_detached_run(&run, self.find_unique_prefix_length(&log)?, &author);
        Ok(Some(writer.into_bytes()))
    }

    /// Returns the first sequence of the excerpt of `log` for a receiver at `remote_sequence`, or
    /// `None` if the receiver lacks no more than twice an excerpt and can take that at once.
    fn select_excerpt(
        &self,
        log: &LogRow,
        remote_sequence: u64,
        since_ms: u64,
    ) -> Result<Option<u64>, StoreError> {
        let (mut first_sequence, mut payload_bytes, mut is_long) = (log.head.sequence, 0, false);
        self.database.visit_rows(
            "SELECT sequence, length(payload), order_ms FROM entries
             WHERE log = ? AND sequence > ? AND sequence <= ? ORDER BY sequence DESC",
            (log.key.0, remote_sequence, log.head.sequence),
            |row| {
                let sequence: u64 = row.get(0)?;
                let entry_count = log.head.sequence - sequence + 1;
                payload_bytes += row.get::<_, usize>(1)?;
                let is_old = row
                    .get::<_, Option<u64>>(2)?
                    .is_some_and(|order_ms| order_ms < since_ms);
                if !is_old
                    && entry_count <= EXCERPT_ENTRY_COUNT_MAX
                    && payload_bytes <= EXCERPT_BYTES_MAX
                {
                    first_sequence = sequence;
                }
                is_long = entry_count > 2 * EXCERPT_ENTRY_COUNT_MAX
                    || payload_bytes > 2 * EXCERPT_BYTES_MAX
                    || is_old && remote_sequence == 0;
                Ok(match is_long {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                })
            },
        )?;
        Ok(is_long.then_some(first_sequence))
    }

    /// Returns the first sequence of `log` from `sequence` on whose entry has a signature.
    fn find_signed_sequence(&self, log: &LogRow, sequence: u64) -> Result<u64, StoreError> {
        let sql = "SELECT sequence FROM entries WHERE log = ? AND sequence BETWEEN ? AND ?
                   AND signature IS NOT NULL ORDER BY sequence";
        let parameters = (log.key.0, sequence, log.head.sequence);
        Ok((self.database.query_value(sql, parameters)?).unwrap_or(log.head.sequence))
    }
}

impl Exporter<'_> {
    /// Writes the next entries of the leaf `log`. The newest logs go first, as excerpts if they are
    /// long, so that the receiver has something to read. A group's other announcements precede its
    /// history.
    pub(super) fn export_leaf(
        &mut self,
        log: &LogRow,
        remote_sequence: Option<u64>,
    ) -> Result<Progress, StoreError> {
        let is_new_group_log = log.kind == LogKind::Group && remote_sequence.is_none();
        let remote_sequence = remote_sequence.unwrap_or(0);
        if log.head.sequence.saturating_sub(remote_sequence) <= 1
            || !log.has_application_entries()
            || log.fork_sequence.is_some()
        {
            return self.export_run(log, None, remote_sequence);
        }
        let excerpts = &mut self.export.excerpts;
        let is_enabled = excerpts.mode != ExcerptMode::Disabled;
        if excerpts.recent_log_count == 0 && is_new_group_log {
            return Ok(Progress::Postponed(0));
        }
        if excerpts.recent_log_count > 0 && (is_enabled || is_new_group_log) {
            excerpts.recent_log_count -= 1;
            if is_enabled && let Some(progress) = self.export_excerpt(log, remote_sequence)? {
                return Ok(progress);
            }
        }
        Ok(match self.export_prefix(log, remote_sequence)? {
            Progress::Partial(sequence) if is_new_group_log && !is_enabled => {
                Progress::Postponed(sequence)
            }
            progress => progress,
        })
    }

    /// See [`Replica::export_newest_entry`](shardfeed_core::replica::Replica::export_newest_entry).
    pub(super) fn export_newest_entry(mut self) -> Result<Option<ExportedChunk>, StoreError> {
        while let Some(request) = self.export.pending.pop_front() {
            let Some(log) = (self.find_log(&request.log_id)?).filter(|log| {
                log.kind == LogKind::Group
                    && log.has_application_entries()
                    && log.fork_sequence.is_none()
                    && log.head.sequence > request.remote_sequence.unwrap_or(0)
            }) else {
                continue;
            };
            let run = self.store.read_run(&log, None, log.head.sequence, 0)?;
            let Some(run) = run.filter(|run| run.entries[0].payload().is_some()) else {
                continue;
            };
            if request.remote_sequence.is_none() {
                self.export_announcement(&log)?;
            }
            let prefix_length = self.store.find_unique_prefix_length(&log)?;
            (self.writer).write_detached_run(&run, prefix_length, &log.author);
            return Ok(Some(ExportedChunk {
                batch: self.writer.into_bytes(),
                heads: vec![(log.head.log_id, log.head.sequence)],
            }));
        }
        Ok(None)
    }

    /// Writes the run after `remote_sequence`, and skips the excerpt that the receiver has.
    fn export_prefix(
        &mut self,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<Progress, StoreError> {
        let sent = self.export.excerpts.sent.get(&log.head.log_id);
        let Some((&first, &last)) = sent
            .map(|sequences| (sequences.start(), sequences.end()))
            .filter(|(_, last)| remote_sequence < **last)
        else {
            return self.export_run(log, None, remote_sequence);
        };
        if remote_sequence + 1 >= first {
            return Ok(Progress::Partial(last));
        }
        // A stored run may be far larger than the batch, and would delay the excerpts in it.
        if self.has_excerpt {
            return Ok(Progress::BatchFull(remote_sequence));
        }
        let mut prefix = log.clone();
        prefix.head.sequence = self.store.find_signed_sequence(log, first - 1)?;
        Ok(match self.export_run(&prefix, None, remote_sequence)? {
            Progress::Complete if last < log.head.sequence => {
                Progress::Partial(last.max(prefix.head.sequence))
            }
            progress => progress,
        })
    }

    /// Writes the newest entries of `log` that this export has not sent, if the log is long.
    fn export_excerpt(
        &mut self,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<Option<Progress>, StoreError> {
        let since_ms = self.export.excerpts.since_ms;
        let Some(start) = self.store.select_excerpt(log, remote_sequence, since_ms)? else {
            return Ok(None);
        };
        let (first, mut last) = (self.export.excerpts.sent.get(&log.head.log_id))
            .filter(|sent| sent.end() + 1 >= start)
            .map_or((start, start - 1), |sent| sent.clone().into_inner());
        let mut runs = Vec::new();
        while last < log.head.sequence
            && let Some(run) = self.store.read_run(log, None, last + 1, usize::MAX)?
        {
            if !self.export_deletion_proofs(log, &run)? {
                return Ok(Some(Progress::BatchFull(remote_sequence)));
            }
            last += run.entries.len() as u64;
            runs.push(run);
        }
        if runs.is_empty() {
            return Ok(None);
        }
        let annotation = match remote_sequence {
            0 => self.read_first_annotation(log)?,
            _ => None,
        };
        if !self.has_capacity_for_runs(runs.iter().chain(&annotation)) {
            return Ok(Some(Progress::BatchFull(remote_sequence)));
        }
        self.has_excerpt = true;
        self.written_logs.insert(log.head.log_id);
        let prefix_length = self.store.find_unique_prefix_length(log)?;
        if let Some(run) = &annotation {
            self.writer
                .write_packed_run(run, prefix_length, &log.author);
        }
        for run in &runs {
            self.writer
                .write_detached_run(run, prefix_length, &log.author);
        }
        Ok(Some(Progress::Excerpt {
            remote_sequence: remote_sequence + u64::from(annotation.is_some()),
            sequences: first..=last,
        }))
    }

    /// Reads the name with which a message log starts, so that its excerpt shows it.
    fn read_first_annotation(&self, log: &LogRow) -> Result<Option<Run>, StoreError> {
        let is_annotation = |row: EntryRow| {
            row.signature.is_some()
                && !row.is_erased
                && row.payload.len() <= EXCERPT_BYTES_MAX
                && PayloadHeader::split_payload(&row.payload)
                    .is_ok_and(|(header, _)| header.kind == EntryKind::Annotation)
        };
        match self.store.get_entry(log.key, 1)?.is_some_and(is_annotation) {
            true => self.store.read_run(log, None, 1, 0),
            false => Ok(None),
        }
    }
}
