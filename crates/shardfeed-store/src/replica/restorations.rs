//! Restoring the messages that a void deletion erased.
//!
//! A store that holds the target of a void deletion has a marker for it. A store that erased the target
//! lacks that head, so it pulls the payload, which the author's signature covers, and puts it back in place.

use std::collections::BTreeSet;

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::Origin;
use shardfeed_core::{GroupId, LogId};

use super::export::{Exporter, Progress};
use super::markers::{Marker, MarkerOwner};
use super::runs::RunRow;
use super::tombstones::parse_tombstone;
use super::{Insertion, build_empty_head};
use crate::{EntryRow, LogKind, LogRow, RecordOwner, Store, StoreError};

/// Starts the name of a log's record of the sequence that a void deletion names.
const VOID_PREFIX: &[u8] = b"void deletion";

fn build_record_name(sequence: u64) -> Vec<u8> {
    [VOID_PREFIX, &sequence.to_be_bytes()].concat()
}

fn compute_restoration_id(log: &LogRow, sequence: u64) -> LogId {
    let inputs = [&log.head.log_id.0[..], &sequence.to_be_bytes()];
    LogId(compute_hash("shardfeed v1 restoration id", &inputs).0)
}

impl Store {
    /// Lists the sequences of the last [`Self::set_void_deletions`] that no tombstone has erased since.
    pub fn list_void_deletions(&self, log: &LogRow) -> Result<BTreeSet<u64>, StoreError> {
        let records = self.list_records(RecordOwner::Log(log.key), VOID_PREFIX)?;
        Ok((records.iter())
            .filter_map(|(name, _)| name.last_chunk().copied().map(u64::from_be_bytes))
            .collect())
    }

    /// Sets the `sequences` of the message `log` that only void deletions name. The store offers those
    /// entries to its peers, and takes those that it has erased.
    pub fn set_void_deletions(
        &mut self,
        log: &LogRow,
        sequences: &BTreeSet<u64>,
    ) -> Result<(), StoreError> {
        let previous = self.list_void_deletions(log)?;
        for &sequence in previous.difference(sequences) {
            self.clear_void_deletion(log, sequence)?;
        }
        for &sequence in sequences {
            if !previous.contains(&sequence) {
                self.put_record(RecordOwner::Log(log.key), &build_record_name(sequence), &[])?;
            }
            let is_held = sequence <= log.head.sequence
                && (self.get_entry(log.key, sequence)?)
                    .is_some_and(|entry| !entry.is_erased && parse_tombstone(&entry).is_none());
            self.set_restoration_marker(log, sequence, is_held)?;
        }
        Ok(())
    }

    /// Lists the groups in which a message log has a cut-off. It scans all logs.
    pub fn list_groups_with_cut_offs(&self) -> Result<BTreeSet<GroupId>, StoreError> {
        let mut group_ids = BTreeSet::new();
        for log in self.select_logs(
            "kind = ? AND visible_limit IS NOT NULL",
            [LogKind::Group as u8],
        )? {
            group_ids.extend(self.get_late_cut_off(&log)?.and(log.get_group_id()));
        }
        Ok(group_ids)
    }

    /// Whether `row` is the marker of a message that a void deletion names.
    pub fn is_restoration_marker(&self, row: &LogRow) -> Result<bool, StoreError> {
        Ok(
            row.kind == LogKind::Marker
                && matches!(self.read_marker(row)?, Marker::Restoration(..)),
        )
    }

    /// Stops offering and taking the entry at `sequence` of `log`.
    pub(super) fn clear_void_deletion(
        &mut self,
        log: &LogRow,
        sequence: u64,
    ) -> Result<(), StoreError> {
        if log.kind == LogKind::Group
            && self.delete_record(RecordOwner::Log(log.key), &build_record_name(sequence))?
        {
            self.set_restoration_marker(log, sequence, false)?;
        }
        Ok(())
    }

    fn set_restoration_marker(
        &mut self,
        log: &LogRow,
        sequence: u64,
        is_held: bool,
    ) -> Result<(), StoreError> {
        let marker_id = compute_restoration_id(log, sequence);
        match (self.get_log(&log.topic, &marker_id)?, is_held) {
            (Some(row), false) => self.delete_log(&row),
            // Like a head of a bundle, it is no write of this node, and every peer may lack it.
            (None, true) => self
                .insert_marker(
                    MarkerOwner::for_log(log, log.scope.clone()),
                    build_empty_head(marker_id),
                    &Marker::Restoration(log.head.log_id, sequence),
                    Origin::Bundle,
                )
                .map(drop),
            _ => Ok(()),
        }
    }

    /// Restores the payloads that void deletions erased from `rows`, whose hashes the prefix of `log` holds.
    pub(super) fn restore_void_deletions(
        &mut self,
        log: &mut LogRow,
        rows: &[RunRow<'_>],
    ) -> Result<Insertion, StoreError> {
        if log.kind != LogKind::Group || rows.is_empty() {
            return Ok(Insertion::Duplicate);
        }
        let (sequences, mut is_changed) = (self.list_void_deletions(log)?, false);
        for row in rows {
            if !row.is_erased
                && sequences.contains(&row.sequence)
                && let Some(stored) = self.get_entry(log.key, row.sequence)?
                && stored.is_erased
            {
                let (payload, is_erased) = (row.payload.to_vec(), false);
                let entry = EntryRow {
                    payload,
                    is_erased,
                    ..stored
                };
                self.replace_entry(log, entry)?;
                self.set_restoration_marker(log, row.sequence, true)?;
                is_changed = true;
            }
        }
        Ok(Insertion::from_changed(is_changed))
    }

    /// The row gets a new arrival position, so that indexes and clients' cursors cover it.
    fn replace_entry(&mut self, log: &mut LogRow, entry: EntryRow) -> Result<(), StoreError> {
        let sequence = entry.sequence;
        self.delete_entries(log, sequence..=sequence)?;
        // Later entries must not raise its order time.
        let sql = "SELECT max(order_ms) FROM entries WHERE log = ? AND sequence < ?";
        let prefix_ms = self.database.query_value(sql, (log.key.0, sequence))?;
        let activity_ms = std::mem::replace(&mut log.activity_ms, prefix_ms.unwrap_or(0));
        self.insert_entries(log, &[entry])?;
        log.activity_ms = log.activity_ms.max(activity_ms);
        self.new_topics.invalidate_log(log);
        let sql = "UPDATE logs SET activity_ms = ? WHERE key = ?";
        (self.database.execute(sql, (log.activity_ms, log.key.0))).map(drop)
    }
}

impl Exporter<'_> {
    /// Writes the run that starts with the entry at `sequence` of the log `log_id`.
    pub(super) fn export_restoration(
        &mut self,
        log_id: &LogId,
        sequence: u64,
    ) -> Result<Progress, StoreError> {
        if let Some(log) = self.find_log(log_id)?
            && let Some(run) = self.store.read_run(&log, None, sequence, 0)?
        {
            // This makes the run explicit. The receiver drops a compact run whose signature it holds.
            self.written_logs.insert(*log_id);
            return self.write_run(&log, &run, sequence);
        }
        Ok(Progress::Complete)
    }
}
