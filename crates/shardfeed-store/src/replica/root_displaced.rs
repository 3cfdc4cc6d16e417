//! Root heads that were replaced without a proof that the new head descends from them.
//!
//! Such a head may be the only evidence of a fork, and two followers cannot compare heads that are
//! far apart. It is kept as a marker, which replicates to the holders of the whole root.

use shardfeed_core::batch::RootHistory;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{RootEntry, Verified, VerifiedRootEntry};
use shardfeed_core::{LogId, Topic};

use super::Insertion;
use super::markers::{Marker, MarkerOwner};
use super::root_head::{find_ancestor, find_root_conflict};
use crate::{Store, StoreError};

fn compute_displaced_head_id(entry: &RootEntry) -> LogId {
    let parts = [&entry.user_id.0[..], &entry.rank().to_le_bytes()];
    LogId(compute_hash("shardfeed v1 displaced head id", &parts).0)
}

impl Store {
    /// Compares the received `entry`, which commits to `histories`, with the head. It records a
    /// contradiction, and keeps the head if `entry` is about to replace it undecided.
    pub(super) fn compare_root_head(
        &mut self,
        entry: &VerifiedRootEntry,
        histories: &[RootHistory],
        origin: Origin,
    ) -> Result<(), StoreError> {
        let head = self.get_root_head(&entry.user_id)?;
        let Some(head) = head
            .filter(|head| head.delegation == entry.delegation && head.sequence < entry.sequence)
        else {
            return Ok(());
        };
        let mut ancestors = histories.iter();
        match ancestors.find_map(|history| find_ancestor(entry, history, head.sequence)) {
            // The whole chain keeps this head, and is compared with any competing chain.
            None if self.find_root_hash(&head.user_id, head.rank())? == Some(head.hash()) => Ok(()),
            None => self.insert_displaced_head(&head, origin).map(drop),
            ancestor => {
                self.record_root_conflict(find_root_conflict(&head, entry, ancestor), origin)
            }
        }
    }

    /// Stores the marker of the displaced head `entry`, and records a fork that it proves.
    pub(super) fn insert_displaced_head(
        &mut self,
        entry: &VerifiedRootEntry,
        origin: Origin,
    ) -> Result<Insertion, StoreError> {
        let user_id = entry.user_id;
        if self
            .get_root_head(&user_id)?
            .is_none_or(|head| head.rank() < entry.rank())
        {
            return Ok(Insertion::Unlinked);
        }
        self.detect_root_fork(entry, origin)?;
        let head = Head {
            log_id: compute_displaced_head_id(entry),
            sequence: 1,
            hash: entry.hash(),
        };
        if let Some(row) = self.get_log(&Topic::User(user_id), &head.log_id)?
            && let Marker::DisplacedHead(stored) = self.read_marker(&row)?
        {
            let stored = Verified::from_trusted(*stored);
            self.record_root_conflict(find_root_conflict(&stored, entry, None), origin)?;
        }
        let marker = Marker::DisplacedHead(Box::new(RootEntry::clone(entry)));
        self.advance_marker(MarkerOwner::for_user(user_id), head, &marker, origin)
            .map(Insertion::from_changed)
    }
}
