//! Deletion proofs whose tombstone entry is not stored.
//!
//! A proof travels ahead of its entry, and every copy of that entry can be lost before it arrives. No
//! log would then spread the deletion, so such an *orphan* has a marker until its entry is stored.

use std::ops::ControlFlow;

use shardfeed_core::LogId;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::log::{Run, RunEntry, Tombstone};
use shardfeed_core::replica::Origin;
use shardfeed_core::tree::Record;

use super::build_empty_head;
use super::markers::{Marker, MarkerOwner};
use super::tombstones::{PENDING_PREFIX, parse_proof, parse_tombstone};
use crate::{AttributeOwner, EntryRow, LogKey, LogRow, Store, StoreError};

/// Starts the names of the topic's records that list the markers of the orphans of `log`. They count as
/// pending tombstones, so a topic without any costs no further query.
fn build_name_prefix(log: &LogRow) -> Vec<u8> {
    let hash = compute_hash("shardfeed v1 orphans of log", &[&log.head.log_id.0]);
    [&[PENDING_PREFIX][..], &hash.0].concat()
}

/// Computes the id of the marker for an orphan of `log` that starts with `tombstone`.
pub(super) fn compute_orphan_id(log: &LogRow, tombstone: &Tombstone) -> LogId {
    let purpose = log.scope.as_purpose().unwrap_or_default();
    let inputs = [&log.author.0[..], &tombstone.to_bytes(), purpose.as_bytes()];
    LogId(compute_hash("shardfeed v1 orphan id", &inputs).0)
}

impl Store {
    /// Adds a marker for the verified `proof` of `log` if it is an orphan, unless its target has one.
    pub(super) fn mark_orphan(
        &mut self,
        log: &LogRow,
        proof: &Run,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let Some(tombstone) = parse_proof(proof) else {
            return Ok(());
        };
        let marker_id = compute_orphan_id(log, &tombstone);
        if self.has_tombstone_entry(log, proof)? || self.get_log(&log.topic, &marker_id)?.is_some()
        {
            return Ok(());
        }
        self.insert_marker(
            MarkerOwner::for_log(log, log.scope.clone()),
            build_empty_head(marker_id),
            &Marker::Orphan(proof.to_bytes()),
            origin,
        )?;
        self.topic_without_pending_tombstones = None;
        let name = [
            &build_name_prefix(log)[..],
            &proof.first_sequence.to_be_bytes(),
            &marker_id.0,
        ]
        .concat();
        self.put_attribute(AttributeOwner::Topic(log.topic), &name, &[])
    }

    /// Lists the orphans of `log`: each marker's key, and the tombstone with the marker's id as its hash.
    pub fn list_orphans(&self, log: &LogRow) -> Result<Vec<(LogKey, EntryRow)>, StoreError> {
        let mut orphans = Vec::new();
        for (name, _) in
            self.list_records(AttributeOwner::Topic(log.topic), &build_name_prefix(log))?
        {
            if let Some(marker_id) = name.last_chunk()
                && let Some(row) = self.get_log(&log.topic, &LogId(*marker_id))?
                && let Marker::Orphan(bytes) = self.read_marker(&row)?
                && let proof = Run::from_bytes(&bytes)?
                && let Some(payload) = proof.entries.first().and_then(RunEntry::payload)
            {
                let entry = EntryRow {
                    sequence: proof.first_sequence,
                    hash: row.head.hash,
                    signature: None,
                    payload: payload.to_vec(),
                    is_erased: false,
                };
                orphans.push((row.key, entry));
            }
        }
        Ok(orphans)
    }

    /// Adds a marker for each tombstone on the overruled `branch` of `log`, which no peer gets.
    pub(super) fn mark_branch_orphans(
        &mut self,
        log: &LogRow,
        branch: &LogRow,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let mut tombstones = Vec::new();
        self.visit_entries(branch.key, 1..=u64::MAX, |entry| {
            tombstones.extend(parse_tombstone(&entry));
            ControlFlow::Continue(())
        })?;
        for tombstone in tombstones {
            let proof = self.read_deletion_proof(log, &tombstone)?;
            if let Some(proof) = proof.filter(|proof| proof.log_id == log.head.log_id) {
                self.mark_orphan(log, &proof, origin)?;
            }
        }
        Ok(())
    }

    /// Deletes the markers of the orphans of `log` whose entries have arrived.
    pub(super) fn delete_resolved_orphans(&mut self, log: &LogRow) -> Result<(), StoreError> {
        if self.topic_without_pending_tombstones == Some(log.topic) {
            return Ok(());
        }
        let (owner, prefix) = (AttributeOwner::Topic(log.topic), build_name_prefix(log));
        for (name, _) in self.list_records(owner, &prefix)? {
            let Some((rest, marker_id)) = name.split_last_chunk() else {
                continue;
            };
            let sequence = rest.last_chunk().copied().map_or(0, u64::from_be_bytes);
            if sequence > log.head.sequence && log.fork_sequence.is_none() {
                break;
            }
            if let Some(row) = self.get_log(&log.topic, &LogId(*marker_id))?
                && let Marker::Orphan(proof) = self.read_marker(&row)?
            {
                if !self.has_tombstone_entry(log, &Run::from_bytes(&proof)?)? {
                    continue;
                }
                self.delete_log(&row)?;
            }
            self.delete_attribute(owner, &name)?;
        }
        Ok(())
    }

    /// Whether the prefix or a branch of `log` has the tombstone that `proof` starts with.
    fn has_tombstone_entry(&self, log: &LogRow, proof: &Run) -> Result<bool, StoreError> {
        for chain in self.list_branches(log)?.iter().chain([log]) {
            if proof.first_sequence <= chain.head.sequence
                && let Some(entry) = self.get_entry(chain.key, proof.first_sequence)?
                && parse_tombstone(&entry) == parse_proof(proof)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
