//! Deletion: erasing the payloads that tombstones name, and keeping the proofs.
//!
//! A tombstone acts only on a log of the same author and the same purpose or group, so every
//! holder of the target can verify it. Its proof is stored under a name that covers those fields.
//! It erases the target once both are stored and the tombstone is within its log's visible limit
//! and, in a group, within its cut-off.

use std::ops::{ControlFlow, RangeInclusive};

use shardfeed_core::LogId;
use shardfeed_core::community::is_permanent_purpose;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::log::{EntryKind, PayloadDigest, PayloadHeader, Run, Tombstone, VerifiedRun};
use shardfeed_core::tree::Record;

use super::Insertion;
use super::deletion_proofs::ProofStart;
use super::runs::RunRow;
use crate::{AttributeOwner, EntryRow, LogKind, LogRow, Store, StoreError};

/// A topic's record of a tombstone whose target is not in the prefix of its log.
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

fn is_erasable(log: &LogRow) -> bool {
    log.kind != LogKind::Membership && !log.scope.as_purpose().is_some_and(is_permanent_purpose)
}

/// `log` is the log of the tombstone or of its target. Both give the same result exactly if the
/// tombstone may act on the target.
pub(super) fn build_name_prefix(prefix: u8, log: &LogRow, target_id: &LogId) -> Vec<u8> {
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

pub(super) fn build_name(prefix: u8, log: &LogRow, tombstone: &Tombstone) -> Vec<u8> {
    let mut name = build_name_prefix(prefix, log, &tombstone.log_id);
    name.extend(tombstone.sequence.to_be_bytes());
    name.extend(tombstone.entry_hash.iter().flat_map(|hash| hash.0));
    name
}

impl Store {
    /// Handles the `rows` of `run` that were just stored in `log`, as tombstones and as targets.
    pub(super) fn process_tombstones(
        &mut self,
        log: &LogRow,
        run: &VerifiedRun,
        rows: &[RunRow<'_>],
    ) -> Result<(), StoreError> {
        let tombstone_rows = rows.iter().filter(|row| parse_tombstone(row).is_some());
        self.insert_deletion_proofs(
            log,
            run,
            &Vec::from_iter(tombstone_rows.map(|row| row.sequence)),
        )?;
        let owner = AttributeOwner::Topic(log.topic);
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
            let tombstone = Tombstone::from_bytes(&bytes)?;
            if tombstone.sequence > log.head.sequence.max(run.head().sequence) {
                break;
            }
            if tombstone.sequence >= run.first_sequence && self.erase_content(log, &tombstone)? {
                self.delete_attribute(owner, &name)?;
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
        for ProofStart { run, .. } in self.list_proof_starts(log)? {
            if let Some(tombstone) = parse_proof(&run)
                && sequences.contains(&tombstone.sequence)
                && let Some(proof_log) = self.get_log(&log.topic, &run.log_id)?
            {
                self.apply_or_suspend_tombstone(&proof_log, run.first_sequence, &tombstone)?;
            }
        }
        Ok(())
    }

    /// Builds the proof of each tombstone in the prefix of `log` from its entries.
    pub(crate) fn derive_deletion_proofs(&self, log: &LogRow) -> Result<Vec<Run>, StoreError> {
        let (mut sequences, mut last_sequence) = (Vec::new(), 0);
        // In a damaged store, each visit ends at the next damaged entry.
        loop {
            let previous_sequence = last_sequence;
            self.visit_entries(
                log.key,
                previous_sequence + 1..=log.head.sequence,
                |entry| {
                    last_sequence = entry.sequence;
                    sequences.extend(parse_tombstone(&entry).map(|_| entry.sequence));
                    ControlFlow::Continue(())
                },
            )?;
            if last_sequence == previous_sequence || last_sequence >= log.head.sequence {
                break;
            }
        }
        (sequences.into_iter())
            .filter_map(|sequence| self.read_run(log, None, sequence, 0).transpose())
            .collect()
    }

    /// Stores the proofs of the tombstones at the ascending `sequences` of `run`, and applies them.
    pub(super) fn insert_deletion_proofs(
        &mut self,
        log: &LogRow,
        run: &VerifiedRun,
        sequences: &[u64],
    ) -> Result<Insertion, StoreError> {
        let mut has_new_proof = false;
        for &sequence in sequences {
            let start = ProofStart::new(run, sequence);
            let Some(tombstone) = parse_proof(&start.run).filter(|_| is_erasable(log)) else {
                return Ok(Insertion::Refused);
            };
            if self.save_proof_start(log, &tombstone, &start)? && !has_new_proof {
                has_new_proof = true;
                self.save_proof_digests(log.topic, run, sequence)?;
            }
            self.apply_or_suspend_tombstone(log, sequence, &tombstone)?;
        }
        Ok(Insertion::from_changed(has_new_proof))
    }

    fn apply_or_suspend_tombstone(
        &mut self,
        log: &LogRow,
        sequence: u64,
        tombstone: &Tombstone,
    ) -> Result<(), StoreError> {
        if self.is_tombstone_in_force(log, sequence)? {
            return self.apply_tombstone(log, sequence, tombstone);
        }
        let name = [SUSPENDED_PREFIX, &sequence.to_be_bytes()].concat();
        self.put_attribute(AttributeOwner::Log(log.key), &name, &tombstone.to_bytes())
    }

    /// A member's witness extends the visible limit, but must not let a revoked device erase messages.
    fn is_tombstone_in_force(&self, log: &LogRow, sequence: u64) -> Result<bool, StoreError> {
        Ok(!self.is_salvaging
            && log.visible_limit.is_none_or(|limit| sequence <= limit)
            && !(log.kind == LogKind::Group && self.is_late(log, sequence)?))
    }

    /// Applies the tombstones of `log` that a new visible limit covers.
    pub(crate) fn resume_tombstones(&mut self, log: &LogRow) -> Result<(), StoreError> {
        for (name, sequence, tombstone) in self.list_suspended_tombstones(log)? {
            if self.is_tombstone_in_force(log, sequence)? {
                self.apply_tombstone(log, sequence, &tombstone)?;
                self.delete_attribute(AttributeOwner::Log(log.key), &name)?;
            }
        }
        Ok(())
    }

    /// Applies every tombstone of `log` whose proof is stored, whatever its visible limit is.
    pub fn apply_late_tombstones(&mut self, log: &LogRow) -> Result<(), StoreError> {
        for (name, _, tombstone) in self.list_suspended_tombstones(log)? {
            self.erase_target(log, &tombstone)?;
            self.delete_attribute(AttributeOwner::Log(log.key), &name)?;
        }
        Ok(())
    }

    /// Lists the suspended tombstones of `log`, each with the name of its record and its own sequence.
    fn list_suspended_tombstones(
        &self,
        log: &LogRow,
    ) -> Result<Vec<(Vec<u8>, u64, Tombstone)>, StoreError> {
        let mut tombstones = Vec::new();
        for (name, bytes) in self.list_records(AttributeOwner::Log(log.key), SUSPENDED_PREFIX)? {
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
            Some(target) if self.erase_content(&target, tombstone)? => Ok(()),
            _ => {
                self.topic_without_pending_tombstones = None;
                self.put_attribute(
                    AttributeOwner::Topic(log.topic),
                    &name,
                    &tombstone.to_bytes(),
                )
            }
        }
    }

    /// Replaces the payload that `tombstone` names with its digest, unless it is itself a tombstone.
    /// Returns whether the entry is in the prefix of `log`. Any other can arrive again: the prefix
    /// replaces an excerpt, and a new branch can start like a stored one.
    fn erase_content(&mut self, log: &LogRow, tombstone: &Tombstone) -> Result<bool, StoreError> {
        let branches = match tombstone.entry_hash.and(log.fork_sequence) {
            Some(_) => self.load_all_branches(log)?,
            None => Vec::new(),
        };
        let mut is_stored = false;
        for chain in branches.iter().chain([log]) {
            let entry = self.get_entry(chain.key, tombstone.sequence)?;
            let Some(entry) = entry.filter(|entry| tombstone.matches_hash(&entry.hash)) else {
                continue;
            };
            is_stored = true;
            let digest = PayloadDigest::from_payload(&entry.payload).to_bytes();
            if parse_tombstone(&entry).is_none()
                && self.erase_payload(chain, entry.sequence, &digest)?
            {
                self.record_shrunk_log(log);
            }
        }
        Ok(is_stored && tombstone.sequence <= log.head.sequence)
    }
}
