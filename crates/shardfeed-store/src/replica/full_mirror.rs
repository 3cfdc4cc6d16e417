//! What still reaches a mirror that has no room for messages: deletions.
//!
//! A tombstone close to the mirror's head extends the log, so members that hold its target get it.
//! One behind more content travels as a proof, which erases the mirror's copy of the target.

use shardfeed_core::log::Run;

use super::export::{Exporter, Progress};
use super::refusals::may_hold_target;
use super::tombstones::{parse_payload, parse_proof};
use crate::{GroupCapacity, LogKind, LogRow, Store, StoreError};

/// The most content that one run may bring into the reserve ahead of a tombstone.
const MAX_PRECEDING_BYTES: usize = 16 << 10;

fn is_deletion_run(run: &Run) -> bool {
    let payloads = run.entries.iter().filter_map(|entry| entry.payload());
    let (tombstones, others): (Vec<_>, Vec<_>) =
        payloads.partition(|payload| parse_payload(payload).is_some());
    let other_bytes: usize = others.iter().map(|payload| payload.len()).sum();
    other_bytes <= MAX_PRECEDING_BYTES && (others.is_empty() || !tombstones.is_empty())
}

impl Store {
    /// Whether the capacity of the group of `log` allows `run`.
    pub(super) fn has_capacity_for_run(&self, log: &LogRow, run: &Run) -> bool {
        match self.mirrored_groups.get_capacity(&log.topic) {
            _ if log.kind != LogKind::Group => true,
            GroupCapacity::Available => true,
            GroupCapacity::Reserve => is_deletion_run(run),
            GroupCapacity::Exhausted => false,
        }
    }

    /// Whether the capacity of the group of `log` allows the deletion `proof`.
    pub(super) fn has_capacity_for_proof(
        &self,
        log: &LogRow,
        proof: &Run,
    ) -> Result<bool, StoreError> {
        if self.mirrored_groups.get_capacity(&log.topic) != GroupCapacity::Exhausted {
            return Ok(true);
        }
        let Some(tombstone) = parse_proof(proof) else {
            return Ok(false);
        };
        let target = self.get_log(&log.topic, &tombstone.log_id)?;
        Ok(target.is_some_and(|target| {
            target.author == log.author && tombstone.sequence <= target.head.sequence
        }))
    }
}

impl Exporter<'_> {
    /// Writes the deletions in the message log `log` that follow `remote_sequence`.
    pub(super) fn export_deletions(
        &mut self,
        log: &LogRow,
        remote_sequence: Option<u64>,
    ) -> Result<Progress, StoreError> {
        if remote_sequence.is_none() {
            self.export_announcement(log)?;
        }
        let remote_sequence = remote_sequence.unwrap_or(0).min(log.head.sequence);
        let run = self
            .store
            .read_run(log, None, remote_sequence + 1, MAX_PRECEDING_BYTES)?;
        // The proofs go first, because an exhausted reserve refuses the run.
        if !self.export_tombstone_proofs(log, remote_sequence)? {
            return Ok(Progress::BatchFull(remote_sequence));
        }
        match run.filter(is_deletion_run) {
            Some(run) => self.write_run(log, &run, log.head.sequence),
            None => Ok(Progress::Complete),
        }
    }

    /// Writes the proofs of the tombstones in `log` that follow `remote_sequence`, except those whose
    /// target the receiver has refused. Returns `false` if the batch filled up before the last one.
    pub(super) fn export_tombstone_proofs(
        &mut self,
        log: &LogRow,
        remote_sequence: u64,
    ) -> Result<bool, StoreError> {
        for tombstone in self
            .store
            .list_exported_tombstones(self.export, log, remote_sequence)?
        {
            if may_hold_target(self.export, &tombstone)
                && !self.export_deletion_proof(log, &tombstone)?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
