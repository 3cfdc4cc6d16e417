//! Forks of a revoked device's log that precede its cut-off.
//!
//! The cut-off names one chain by its hash, so the prefix of the log extends to it, and the device
//! cannot withdraw entries by signing others. The fork stays flagged. The branches that contradict
//! the cut-off are *overruled*: a store keeps those that it has, and replicates none.

use std::cmp::Ordering;

use shardfeed_core::LogId;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{Cutoff, Record};

use super::branches::MAX_BRANCHES;
use super::markers::compute_branch_id;
use crate::{AttributeOwner, LogRow, Scope, Store, StoreError};

/// Holds the ids of a log's overruled branches.
const OVERRULED_RECORD: &[u8] = b"overruled";
/// Holds the cut-off of a message log, which only the group's roster names.
const CUTOFF_RECORD: &[u8] = b"cut-off";

impl Store {
    /// Sets the last valid entry of the message `log` of a revoked device, or `None` for any other.
    pub fn set_message_cutoff(
        &mut self,
        log: &mut LogRow,
        head: Option<Head>,
    ) -> Result<(), StoreError> {
        let (owner, cutoff) = (AttributeOwner::Log(log.key), Cutoff::from_heads(head).pop());
        if cutoff.is_none() && log.visible_limit.is_none()
            || self.read_message_cutoff(log)? == cutoff
        {
            return Ok(());
        }
        match cutoff {
            Some(cutoff) => self.put_attribute(owner, CUTOFF_RECORD, &cutoff.to_bytes())?,
            None => _ = self.delete_attribute(owner, CUTOFF_RECORD)?,
        }
        self.limit_branches(log)?;
        self.settle_fork(log)
    }

    pub(in crate::replica) fn read_message_cutoff(
        &self,
        log: &LogRow,
    ) -> Result<Option<Cutoff>, StoreError> {
        let record = self.get_attribute(AttributeOwner::Log(log.key), CUTOFF_RECORD)?;
        Ok(record.map(|bytes| Cutoff::from_bytes(&bytes)).transpose()?)
    }

    /// Lists the branches of `log` that contradict its cut-off.
    pub fn list_overruled_branches(&self, log: &LogRow) -> Result<Vec<LogRow>, StoreError> {
        let Some(bytes) = self.get_attribute(AttributeOwner::Log(log.key), OVERRULED_RECORD)?
        else {
            return Ok(Vec::new());
        };
        let log_ids: Vec<LogId> = decode_value(&bytes)?;
        (log_ids.iter())
            .filter_map(|log_id| self.get_log(&log.topic, log_id).transpose())
            .collect()
    }

    /// Moves the end of the prefix of the forked `log` after its cut-offs or branches have changed.
    pub(super) fn settle_fork(&mut self, log: &mut LogRow) -> Result<(), StoreError> {
        let Some(current) = log.fork_sequence else {
            return Ok(());
        };
        let Some(proven) = self.find_proven_fork(log)? else {
            return Ok(());
        };
        let cutoff = self
            .find_settling_cutoff(log)?
            .filter(|cutoff| cutoff.sequence >= proven);
        let expected = cutoff.map_or(proven, |cutoff| cutoff.sequence + 1);
        // Like those of a bundle, the changes are no writes of this node, and every peer may lack them.
        match (expected.cmp(&current), cutoff) {
            (Ordering::Greater, Some(cutoff)) => {
                self.promote_branch(log, &cutoff, Origin::Bundle)?
            }
            (Ordering::Less, _) if log.head.sequence >= expected => {
                self.truncate_log(log, expected, Origin::Bundle)?
            }
            (Ordering::Less, _) => {}
            _ => return Ok(()),
        }
        self.set_fork_sequence(log, Some(expected))
    }

    /// Appends the entries up to `cutoff` from the branch that holds it to the prefix of `log`.
    fn promote_branch(
        &mut self,
        log: &mut LogRow,
        cutoff: &Cutoff,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let (mut keys, mut overruled) = (Vec::new(), self.list_overruled_branches(log)?);
        for mut branch in self.load_branches(log)? {
            let hash = self.find_entry_hash(&branch, cutoff.sequence)?;
            let Some(hash) = hash.filter(|hash| cutoff.matches_hash(hash)) else {
                // The branch can arrive again under its own id if the revocation becomes void.
                let log_id = compute_branch_id(&branch.head.log_id, &branch.head.hash);
                if overruled.len() >= MAX_BRANCHES
                    || overruled.iter().any(|held| held.head.log_id == log_id)
                {
                    self.delete_log(&branch)?;
                } else {
                    self.set_scope(&mut branch, Scope::Unlisted, origin)?;
                    self.rename_branch(&mut branch, log_id, origin)?;
                    overruled.push(branch);
                }
                continue;
            };
            if log.head.sequence < cutoff.sequence {
                // The entries that the fork removed from the prefix must not raise the order times.
                let sql = "SELECT max(order_ms) FROM entries WHERE log = ?";
                let prefix_ms = self.database.query_value(sql, [log.key.0])?.unwrap_or(0);
                let activity_ms = std::mem::replace(&mut log.activity_ms, prefix_ms);
                self.copy_entries(&branch, log, log.head.sequence + 1..=cutoff.sequence)?;
                log.activity_ms = log.activity_ms.max(activity_ms);
                self.set_head(log, cutoff.sequence, hash, origin)?;
            }
            if branch.head.sequence == cutoff.sequence || branch.scope == Scope::Unlisted {
                self.delete_log(&branch)?;
            } else {
                self.delete_entries(&branch, 1..=cutoff.sequence)?;
                keys.push(branch.key);
            }
        }
        self.save_branch_keys(log, &keys)?;
        for branch in &overruled {
            self.mark_branch_orphans(log, branch, origin)?;
        }
        let log_ids = Vec::from_iter(overruled.iter().map(|branch| branch.head.log_id));
        self.put_attribute(
            AttributeOwner::Log(log.key),
            OVERRULED_RECORD,
            &encode_value(&log_ids),
        )
    }
}
