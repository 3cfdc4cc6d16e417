//! The branches of a forked leaf log.
//!
//! A branch is a marker row that holds one chain from the fork to a tip, and its id derives from
//! the tip's hash. The longest [`MAX_BRANCHES`] are heads. Extending a chain never lowers its rank,
//! so every store selects the same ones whatever the order of arrival.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::Origin;
use shardfeed_core::{Hash, LogId};

use super::markers::{Marker, MarkerOwner, compute_branch_id};
use super::runs::RunRow;
use super::{Insertion, build_empty_head};
use crate::{AttributeOwner, EntryRow, LogKey, LogRow, Scope, Store, StoreError};

/// The number of branches that are kept and replicated for one forked log.
pub const MAX_BRANCHES: usize = 8;

/// Holds the keys of a log's branch rows, longest branch first.
const BRANCHES_RECORD: &[u8] = b"branches";
const COPY_PAGE_ENTRIES: u64 = 64;
/// An export repeats what a branch shares with another, so no honest batch needs more.
const COPIED_ENTRY_COUNT_MAX: u64 = 32_768;

/// Bounds the entries that one batch copies into new branches. The first copy is free, because
/// earlier batches may have carried its entries.
#[derive(Default)]
pub(super) struct CopyBudget {
    remaining_count: Option<u64>,
}

impl CopyBudget {
    fn try_charge(&mut self, entry_count: u64) -> bool {
        let remaining_count = (self.remaining_count)
            .map_or(Some(COPIED_ENTRY_COUNT_MAX), |count| {
                count.checked_sub(entry_count)
            });
        self.remaining_count = remaining_count.or(self.remaining_count);
        remaining_count.is_some()
    }
}

impl Store {
    /// Lists the branches of a forked leaf log, longest first. [`Store::read_entries`] with the key
    /// of a branch returns its entries from [`LogRow::fork_sequence`] on.
    pub fn list_branches(&self, log: &LogRow) -> Result<Vec<LogRow>, StoreError> {
        let mut branches = self.load_branches(log)?;
        branches.truncate(MAX_BRANCHES);
        Ok(branches)
    }

    /// Lists the stored entries at `sequence` of `log`: at most one, or after a fork one per branch.
    pub fn list_entries_at(
        &self,
        log: &LogRow,
        sequence: u64,
    ) -> Result<Vec<EntryRow>, StoreError> {
        let branches = match log.fork_sequence {
            Some(_) => self.load_all_branches(log)?,
            None => Vec::new(),
        };
        (branches.iter().chain([log]))
            .filter_map(|chain| self.get_entry(chain.key, sequence).transpose())
            .collect()
    }

    /// Also returns the unlisted branch, if there is one.
    pub(super) fn load_branches(&self, log: &LogRow) -> Result<Vec<LogRow>, StoreError> {
        let Some(bytes) = self.get_attribute(AttributeOwner::Log(log.key), BRANCHES_RECORD)? else {
            return Ok(Vec::new());
        };
        let keys: Vec<LogKey> = decode_value(&bytes)?;
        keys.into_iter()
            .filter_map(|key| self.get_log_by_key(key).transpose())
            .collect()
    }

    /// Also returns the overruled branches.
    pub(super) fn load_all_branches(&self, log: &LogRow) -> Result<Vec<LogRow>, StoreError> {
        Ok([self.load_branches(log)?, self.list_overruled_branches(log)?].concat())
    }

    pub(super) fn save_branch_keys(
        &mut self,
        log: &LogRow,
        keys: &[LogKey],
    ) -> Result<(), StoreError> {
        self.put_attribute(
            AttributeOwner::Log(log.key),
            BRANCHES_RECORD,
            &encode_value(&keys),
        )
    }

    /// Gives the unlisted `branch` the id `log_id`.
    pub(super) fn rename_branch(
        &mut self,
        branch: &mut LogRow,
        log_id: LogId,
        origin: Origin,
    ) -> Result<(), StoreError> {
        branch.head.log_id = log_id;
        let sql = "UPDATE logs SET log_id = ? WHERE key = ?";
        self.database.execute(sql, (log_id.0, branch.key.0))?;
        self.set_head(branch, branch.head.sequence, branch.head.hash, origin)
    }

    /// Deletes the branches of `log` with the list of their keys, which other rows may reuse.
    pub(super) fn delete_branches(&mut self, log: &LogRow) -> Result<(), StoreError> {
        for branch in self.load_all_branches(log)? {
            self.delete_log(&branch)?;
        }
        self.delete_attribute(AttributeOwner::Log(log.key), BRANCHES_RECORD)
            .map(drop)
    }

    /// Drops the reference to the unlisted branch of `log`, whose row is about to be deleted.
    pub(super) fn forget_unlisted_branch(&mut self, log: &LogRow) -> Result<(), StoreError> {
        if log.fork_sequence.is_none() {
            return Ok(());
        }
        let keys: Vec<_> = self
            .list_branches(log)?
            .iter()
            .map(|branch| branch.key)
            .collect();
        self.save_branch_keys(log, &keys)
    }

    /// Adds `rows`, which follow the entry with `parent_hash` and start at or after the fork.
    pub(super) fn insert_branch_entries(
        &mut self,
        log: &LogRow,
        parent_hash: Hash,
        rows: &[RunRow<'_>],
        copy_budget: &mut CopyBudget,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let parent_sequence = rows[0].sequence - 1;
        let follows_prefix = parent_sequence == log.head.sequence;
        let mut branches = self.load_branches(log)?;
        let mut parent_index = None;
        for (index, branch) in branches.iter().enumerate() {
            if !follows_prefix
                && self.find_entry_hash(branch, parent_sequence)? != Some(parent_hash)
            {
                continue;
            }
            let new_rows = &rows[self.count_stored_rows(branch, rows)?..];
            match new_rows.first() {
                None => return Ok(Insertion::Duplicate),
                Some(first) if first.sequence > branch.head.sequence => {
                    let mut extended = branches.remove(index);
                    self.set_scope(&mut extended, Scope::Unlisted, origin)?;
                    self.append_entries(&mut extended, new_rows, origin)?;
                    return self.rank_branches(log, branches, extended, origin);
                }
                Some(_) => parent_index = Some(index),
            }
        }
        let shared_count = parent_sequence.saturating_sub(log.head.sequence);
        if !follows_prefix && (parent_index.is_none() || !copy_budget.try_charge(shared_count)) {
            return Ok(Insertion::Unlinked);
        }
        let mut created = self.create_branch(log)?;
        if let Some(index) = parent_index {
            self.copy_entries(
                &branches[index],
                &mut created,
                log.head.sequence + 1..=parent_sequence,
            )?;
        }
        self.append_entries(&mut created, rows, origin)?;
        self.rank_branches(log, branches, created, origin)
    }

    /// Prepends the entries of `log` from `sequence` on to each branch, or makes them the first.
    pub(super) fn copy_suffix_to_branches(
        &mut self,
        log: &LogRow,
        sequence: u64,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let mut branches = self.load_branches(log)?;
        for branch in &mut branches {
            self.copy_entries(log, branch, sequence..=log.head.sequence)?;
        }
        if branches.is_empty() {
            let mut created = self.create_branch(log)?;
            self.copy_entries(log, &mut created, sequence..=log.head.sequence)?;
            self.set_head(&mut created, log.head.sequence, log.head.hash, origin)?;
            self.rank_branches(log, branches, created, origin)?;
        }
        Ok(())
    }

    /// Inserts an empty, unlisted branch of `log`.
    pub(super) fn create_branch(&mut self, log: &LogRow) -> Result<LogRow, StoreError> {
        let log_id = log.head.log_id;
        let head = build_empty_head(compute_branch_id(&log_id, &Hash::default()));
        self.insert_marker(
            MarkerOwner::for_log(log, Scope::Unlisted),
            head,
            &Marker::Branch(log_id),
            Origin::Local,
        )
    }

    pub(super) fn copy_entries(
        &mut self,
        source: &LogRow,
        target: &mut LogRow,
        sequences: RangeInclusive<u64>,
    ) -> Result<(), StoreError> {
        for page_start in sequences.clone().step_by(COPY_PAGE_ENTRIES as usize) {
            let page_end = (page_start + COPY_PAGE_ENTRIES - 1).min(*sequences.end());
            let rows = self.read_entries(source.key, page_start..=page_end)?;
            self.insert_entries(target, &rows)?;
        }
        Ok(())
    }

    /// Names the unlisted row `changed` after its tip and keeps the longest branches. If `changed`
    /// is not among them it stays unlisted, because the next batch may extend it.
    fn rank_branches(
        &mut self,
        log: &LogRow,
        mut branches: Vec<LogRow>,
        mut changed: LogRow,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let (changed_key, tip) = (changed.key, changed.head);
        let log_id = compute_branch_id(&log.head.log_id, &tip.hash);
        self.rename_branch(&mut changed, log_id, origin)?;
        branches.push(changed);
        branches.sort_by_key(|branch| Reverse((branch.head.sequence, branch.head.hash)));
        let mut keys = Vec::new();
        for (index, mut branch) in branches.into_iter().enumerate() {
            if index >= MAX_BRANCHES && branch.key != changed_key {
                self.delete_log(&branch)?;
                continue;
            }
            if index < MAX_BRANCHES && branch.scope != log.scope {
                self.set_scope(&mut branch, log.scope.clone(), origin)?;
            }
            keys.push(branch.key);
        }
        self.save_branch_keys(log, &keys)?;
        Ok(Insertion::Stored)
    }
}
