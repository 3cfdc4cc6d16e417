//! Recording a proven fork.

use shardfeed_core::log::MAX_SEQUENCE;
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{ForkProof, compute_root_id};
use shardfeed_core::{Topic, UserId};

use super::markers::{Marker, MarkerOwner, compute_fork_id};
use super::{Insertion, build_empty_head};
use crate::{LogKey, LogKind, LogRow, Scope, Store, StoreError};

impl Store {
    /// Flags `log` with the verified `proof` unless an earlier fork is known. A shard or a leaf log
    /// is cut back to the common prefix, or to a later cut-off; a root keeps following its best head.
    pub(super) fn record_fork(
        &mut self,
        log: &mut LogRow,
        proof: &ForkProof,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let sequence = proof.sequence();
        let marker_id = compute_fork_id(&log.head.log_id);
        let cutoff = self.find_settling_cutoff(log)?;
        let prefix_end = cutoff.map_or(sequence, |cutoff| sequence.max(cutoff.sequence + 1));
        // An excerpt with another predecessor flags a log without a proof.
        if let Some(known) = log.fork_sequence
            && let Some(proven) = self.find_proven_fork(log)?
            && known.min(proven) <= sequence
        {
            return Ok(Insertion::Duplicate);
        }
        self.delete_excerpts(log)?;
        if log.kind != LogKind::Root && log.head.sequence >= prefix_end {
            self.truncate_log(log, prefix_end, origin)?;
        }
        self.set_fork_sequence(log, Some(prefix_end))?;
        let scope = if log.kind == LogKind::Root {
            Scope::Always
        } else {
            log.scope.clone()
        };
        // An earlier fork supersedes a later one, so it gets the greater marker sequence.
        let head = Head {
            sequence: MAX_SEQUENCE + 1 - sequence,
            ..build_empty_head(marker_id)
        };
        self.advance_marker(
            MarkerOwner::for_log(log, scope),
            head,
            &Marker::Fork(proof.clone()),
            origin,
        )?;
        if log.kind == LogKind::Root {
            self.refresh_all_devices(&log.author, origin)?;
        }
        tracing::warn!(log_id = %log.head.log_id, author = %log.author, sequence, "log has forked");
        Ok(Insertion::Stored)
    }

    /// Returns the sequence of the stored proof of a fork of `log`.
    pub(super) fn find_proven_fork(&self, log: &LogRow) -> Result<Option<u64>, StoreError> {
        let marker = self.get_log(&log.topic, &compute_fork_id(&log.head.log_id))?;
        Ok(marker.map(|marker| MAX_SEQUENCE + 1 - marker.head.sequence))
    }

    /// Flags the root of `user_id`. A follower gets an empty root row to carry the flag.
    pub(super) fn record_root_fork(
        &mut self,
        user_id: &UserId,
        proof: &ForkProof,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        self.delete_displaced_heads(*user_id)?;
        let mut root = self
            .get_root_row(user_id)?
            .map_or_else(|| self.create_root_row(user_id, origin), Ok)?;
        self.record_fork(&mut root, proof, origin)
    }

    /// Flags each root whose fork proof is stored. Up to store version 3, narrowing a follow deleted
    /// the flag and kept the marker, so no peer sends the proof again.
    pub(crate) fn restore_root_fork_flags(&mut self) -> Result<(), StoreError> {
        // The hash of a fork marker equals its id.
        let sql = "SELECT key FROM logs WHERE kind = ?1 AND hash IS NULL";
        let keys = (self.database)
            .query_rows(sql, [LogKind::Marker as u8], |row| Ok(LogKey(row.get(0)?)))?;
        for key in keys {
            if let Some(marker) = self.get_log_by_key(key)?
                && let Topic::User(user_id) = marker.topic
                && marker.head.log_id == compute_fork_id(&compute_root_id(&user_id))
                && (self.get_root_row(&user_id)?).is_none_or(|root| root.fork_sequence.is_none())
                && let Marker::Fork(proof) = self.read_marker(&marker)?
            {
                self.record_root_fork(&user_id, &proof, Origin::Local)?;
            }
        }
        Ok(())
    }

    /// Removes the entries from `sequence` on. Those of a leaf log move to its branches; those of a
    /// shard remain as the certificates of the logs that they announced.
    pub(super) fn truncate_log(
        &mut self,
        log: &mut LogRow,
        sequence: u64,
        origin: Origin,
    ) -> Result<(), StoreError> {
        if log.kind != LogKind::Shard {
            self.copy_suffix_to_branches(log, sequence, origin)?;
        }
        let last_hash = self
            .find_entry_hash(log, sequence - 1)?
            .filter(|_| sequence > 1);
        let hash = last_hash.unwrap_or(build_empty_head(log.head.log_id).hash);
        self.delete_entries(log, sequence..=u64::MAX)?;
        self.set_head(log, sequence - 1, hash, origin)?;
        if log.kind == LogKind::Shard {
            self.rebuild_shard_history(log)?;
        }
        Ok(())
    }
}
