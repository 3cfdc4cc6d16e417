//! Deletion: erasing the payloads that tombstones name, and keeping the proofs.
//!
//! A tombstone acts only on a log of the same author and the same purpose or group, so every
//! holder of the target can verify it. Its proof is stored under a name that covers those fields.
//! It erases the target once both are stored and the tombstone is within its log's visible limit.

use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::LogId;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::log::{
    EntryKind, PayloadDigest, PayloadHeader, Run, RunEntry, Tombstone, VerifiedRun,
};
use shardfeed_core::tree::{LeafWitness, Record};

use super::Insertion;
use super::runs::RunRow;
use crate::{EntryRow, LogKind, LogRow, RecordOwner, Store, StoreError};

/// A topic's record of a tombstone's proof.
const PROOF_PREFIX: u8 = b't';
/// A topic's record of a tombstone whose target has not arrived.
pub(super) const PENDING_PREFIX: u8 = b'p';
/// A log's record of a tombstone beyond its visible limit.
const SUSPENDED_PREFIX: &[u8] = b"suspended";

pub(super) fn parse_tombstone(row: &EntryRow<impl AsRef<[u8]>>) -> Option<Tombstone> {
    parse_payload(row.payload.as_ref()).filter(|_| !row.is_erased)
}

pub(super) fn parse_payload(payload: &[u8]) -> Option<Tombstone> {
    let (header, body) = PayloadHeader::split_payload(payload).ok()?;
    (header.kind == EntryKind::Tombstone).then(|| Tombstone::from_bytes(body).ok())?
}

/// Returns the tombstone that `proof` starts with.
pub(super) fn parse_proof(proof: &Run) -> Option<Tombstone> {
    parse_payload(proof.entries.first()?.payload()?)
}

/// `log` is the log of the tombstone or of its target. Both give the same result exactly if the
/// tombstone may act on the target.
fn build_name_prefix(prefix: u8, log: &LogRow, target_id: &LogId) -> Vec<u8> {
    let purpose = log.scope.as_purpose().unwrap_or_default();
    let hash = compute_hash(
        "shardfeed v1 tombstone",
        &[
            &log.author.0,
            &target_id.0,
            &[log.kind as u8],
            purpose.as_bytes(),
        ],
    );
    [&[prefix][..], &hash.0].concat()
}

fn build_name(prefix: u8, log: &LogRow, tombstone: &Tombstone) -> Vec<u8> {
    let mut name = build_name_prefix(prefix, log, &tombstone.log_id);
    name.extend(tombstone.sequence.to_be_bytes());
    name
}

/// Cuts `run` down to the tombstone in `row` and the digests up to the signature.
fn extract_proof(run: &VerifiedRun, row: &RunRow<'_>) -> Option<Run> {
    let witness = LeafWitness::from_run(run, row.sequence)?;
    let mut entries: Vec<_> = witness.digests.into_iter().map(RunEntry::Deleted).collect();
    entries[0] = RunEntry::Payload(row.payload.to_vec());
    Some(Run {
        log_id: run.log_id,
        first_sequence: row.sequence,
        previous_hash: witness.previous_hash,
        entries,
        signature: run.signature,
    })
}

impl Store {
    /// Returns the proof that the author of `log` deleted the entry that `tombstone` names.
    pub(super) fn read_deletion_proof(
        &self,
        log: &LogRow,
        tombstone: &Tombstone,
    ) -> Result<Option<Run>, StoreError> {
        let name = build_name(PROOF_PREFIX, log, tombstone);
        let record = self.get_record(RecordOwner::Topic(log.topic), &name)?;
        Ok(record.map(|bytes| Run::from_bytes(&bytes)).transpose()?)
    }

    /// Whether each entry of `run` that lacks its payload has a stored proof.
    pub(super) fn are_deletions_proven(&self, log: &LogRow, run: &Run) -> Result<bool, StoreError> {
        for (sequence, entry) in (run.first_sequence..).zip(&run.entries) {
            let tombstone = Tombstone {
                log_id: log.head.log_id,
                sequence,
            };
            if entry.payload().is_none() && self.read_deletion_proof(log, &tombstone)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Handles the `rows` of `run` that were just stored in `log`, as tombstones and as targets.
    pub(super) fn process_tombstones(
        &mut self,
        log: &LogRow,
        run: &VerifiedRun,
        rows: &[RunRow<'_>],
    ) -> Result<(), StoreError> {
        let tombstone_rows = rows.iter().filter(|row| parse_tombstone(row).is_some());
        for proof in tombstone_rows.filter_map(|row| extract_proof(run, row)) {
            self.insert_deletion_proof(log, &proof)?;
        }
        let owner = RecordOwner::Topic(log.topic);
        if self.topic_without_pending_tombstones == Some(log.topic)
            || !self.has_record_with_prefix(owner, &[PENDING_PREFIX])?
        {
            self.topic_without_pending_tombstones = Some(log.topic);
            return Ok(());
        }
        for (name, bytes) in self.list_records(
            owner,
            &build_name_prefix(PENDING_PREFIX, log, &log.head.log_id),
        )? {
            let sequence = Tombstone::from_bytes(&bytes)?.sequence;
            if sequence > log.head.sequence.max(run.head().sequence) {
                break;
            }
            self.erase_content(log, sequence)?;
            // The prefix may bring the payload of an excerpt's entry again.
            if sequence <= log.head.sequence {
                self.delete_record(owner, &name)?;
            }
        }
        Ok(())
    }

    /// Applies the stored proofs again that name `sequences` of `log`, whose entries were absent then.
    pub(crate) fn reapply_deletion_proofs(
        &mut self,
        log: &LogRow,
        sequences: RangeInclusive<u64>,
    ) -> Result<(), StoreError> {
        let prefix = build_name_prefix(PROOF_PREFIX, log, &log.head.log_id);
        for (_, bytes) in self.list_records(RecordOwner::Topic(log.topic), &prefix)? {
            let proof = Run::from_bytes(&bytes)?;
            if parse_proof(&proof).is_some_and(|tombstone| sequences.contains(&tombstone.sequence))
                && let Some(proof_log) = self.get_log(&log.topic, &proof.log_id)?
            {
                self.insert_deletion_proof(&proof_log, &proof)?;
            }
        }
        Ok(())
    }

    /// Stores and applies a verified `proof` that starts with a tombstone of `log`.
    pub(super) fn insert_deletion_proof(
        &mut self,
        log: &LogRow,
        proof: &Run,
    ) -> Result<Insertion, StoreError> {
        let Some(tombstone) = parse_proof(proof).filter(|_| log.kind != LogKind::Membership) else {
            return Ok(Insertion::Refused);
        };
        let (owner, name) = (
            RecordOwner::Topic(log.topic),
            build_name(PROOF_PREFIX, log, &tombstone),
        );
        let is_new = self.get_record(owner, &name)?.is_none();
        if is_new {
            self.put_record(owner, &name, &proof.to_bytes())?;
        }
        if log
            .visible_limit
            .is_some_and(|limit| proof.first_sequence > limit)
        {
            let name = [SUSPENDED_PREFIX, &proof.first_sequence.to_be_bytes()].concat();
            self.put_record(RecordOwner::Log(log.key), &name, &tombstone.to_bytes())?;
        } else {
            self.apply_tombstone(log, proof.first_sequence, &tombstone)?;
        }
        Ok(Insertion::from_changed(is_new))
    }

    /// Applies the tombstones of `log` that a new visible limit covers.
    pub(crate) fn resume_tombstones(&mut self, log: &LogRow) -> Result<(), StoreError> {
        for (name, sequence, tombstone) in self.list_suspended_tombstones(log)? {
            if log.visible_limit.is_none_or(|limit| sequence <= limit) {
                self.apply_tombstone(log, sequence, &tombstone)?;
                self.delete_record(RecordOwner::Log(log.key), &name)?;
            }
        }
        Ok(())
    }

    /// Applies every tombstone of `log` whose proof is stored, whatever its visible limit is.
    pub fn apply_late_tombstones(&mut self, log: &LogRow) -> Result<(), StoreError> {
        for (name, _, tombstone) in self.list_suspended_tombstones(log)? {
            self.erase_target(log, &tombstone)?;
            self.delete_record(RecordOwner::Log(log.key), &name)?;
        }
        Ok(())
    }

    /// Extends the prefix of `log` of `prefix_length` entries to each stored tombstone that has
    /// already erased a shown entry, and returns the new length.
    pub fn include_applied_tombstones(
        &self,
        log: &LogRow,
        mut prefix_length: u64,
    ) -> Result<u64, StoreError> {
        if prefix_length >= log.head.sequence {
            return Ok(prefix_length);
        }
        let mut tombstones = Vec::new();
        self.visit_entries(log.key, prefix_length + 1..=log.head.sequence, |entry| {
            tombstones.extend(parse_tombstone(&entry).map(|target| (entry.sequence, target)));
            ControlFlow::Continue(())
        })?;
        for (sequence, tombstone) in tombstones {
            let Some(target) = self.get_log(&log.topic, &tombstone.log_id)? else {
                continue;
            };
            let shown_length = match target.key == log.key {
                true => prefix_length,
                false => target.get_visible_length(),
            };
            // A repetition of an earlier deletion has erased nothing.
            if tombstone.sequence <= shown_length
                && let Some(proof) = self.read_deletion_proof(log, &tombstone)?
                && (proof.log_id, proof.first_sequence) == (log.head.log_id, sequence)
                && let Some(entry) = self.get_entry(target.key, tombstone.sequence)?
                && entry.is_erased
            {
                prefix_length = sequence;
            }
        }
        Ok(prefix_length)
    }

    /// Lists the suspended tombstones of `log`, each with the name of its record and its own sequence.
    fn list_suspended_tombstones(
        &self,
        log: &LogRow,
    ) -> Result<Vec<(Vec<u8>, u64, Tombstone)>, StoreError> {
        let mut tombstones = Vec::new();
        for (name, bytes) in self.list_records(RecordOwner::Log(log.key), SUSPENDED_PREFIX)? {
            if let Some(sequence) = name.last_chunk().copied().map(u64::from_be_bytes) {
                tombstones.push((name, sequence, Tombstone::from_bytes(&bytes)?));
            }
        }
        Ok(tombstones)
    }

    /// Applies the `tombstone` that was signed for `sequence` of `log`.
    fn apply_tombstone(
        &mut self,
        log: &LogRow,
        sequence: u64,
        tombstone: &Tombstone,
    ) -> Result<(), StoreError> {
        // A removed device can sign another entry for a sequence that its cut-off covers.
        if log.visible_limit.is_some() && self.get_late_cut_off(log)?.is_some() {
            let entry = self.get_entry(log.key, sequence)?;
            if entry.as_ref().and_then(parse_tombstone) != Some(*tombstone) {
                return Ok(());
            }
        }
        self.erase_target(log, tombstone)
    }

    /// Erases the target of a `tombstone` of `log`, now or when it arrives.
    fn erase_target(&mut self, log: &LogRow, tombstone: &Tombstone) -> Result<(), StoreError> {
        let name = build_name(PENDING_PREFIX, log, tombstone);
        match self.get_log(&log.topic, &tombstone.log_id)? {
            Some(target) if build_name(PENDING_PREFIX, &target, tombstone) != name => Ok(()),
            Some(target) if target.head.sequence >= tombstone.sequence => {
                self.erase_content(&target, tombstone.sequence)
            }
            target => {
                if let Some(target) = target {
                    self.erase_content(&target, tombstone.sequence)?;
                }
                self.topic_without_pending_tombstones = None;
                self.put_record(RecordOwner::Topic(log.topic), &name, &tombstone.to_bytes())
            }
        }
    }

    /// Replaces the payload at `sequence` with its digest, unless it is itself a tombstone.
    fn erase_content(&mut self, log: &LogRow, sequence: u64) -> Result<(), StoreError> {
        if let Some(entry) = self.get_entry(log.key, sequence)?
            && parse_tombstone(&entry).is_none()
        {
            self.erase_payload(
                log,
                sequence,
                &PayloadDigest::from_payload(&entry.payload).to_bytes(),
            )?;
        }
        Ok(())
    }
}
