//! The head of a user's root, which every subscriber holds, and fork detection from it alone.

use shardfeed_core::batch::RootHistory;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{
    AncestryProof, DeviceCertificate, ForkProof, MetafeedWitness, RECENT_ENTRY_COUNT,
    RecentHistory, RootEntry, TreeError, Verified, VerifiedRootEntry,
};
use shardfeed_core::{Hash, Topic, UserId};

use super::markers::{Marker, MarkerOwner, compute_root_head_id};
use crate::{LogRow, RecordOwner, Store, StoreError};

/// Holds the head's hash and its [`RecentHistory`].
const HISTORY_RECORD: &[u8] = b"history";

/// Splits a [`RootEntry::rank`] into the delegation number and the sequence.
pub(super) fn split_rank(rank: u64) -> (u32, u64) {
    ((rank >> 32) as u32, rank & u64::from(u32::MAX))
}

/// Checks that `entry` commits to `history`.
pub(super) fn verify_history(
    entry: &VerifiedRootEntry,
    history: &RootHistory,
) -> Result<(), TreeError> {
    match history {
        RootHistory::Recent(recent) => recent.verify(&**entry),
        RootHistory::Ancestor {
            sequence,
            hash,
            path,
        } => path.verify_inclusion(*sequence, *hash, entry).map(drop),
    }
}

/// Returns the hash and path at `sequence`, if the verified `history` of `entry` has them.
pub(super) fn find_ancestor(
    entry: &RootEntry,
    history: &RootHistory,
    sequence: u64,
) -> Option<(Hash, AncestryProof)> {
    match history {
        RootHistory::Recent(recent) => recent.prove_ancestor(entry, sequence),
        RootHistory::Ancestor {
            sequence: proven_sequence,
            hash,
            path,
        } => (*proven_sequence == sequence).then(|| (*hash, path.clone())),
    }
}

/// Returns the proof of a fork if `earlier` contradicts `later`, or the `ancestor` that `later` has
/// at the same sequence.
pub(super) fn find_root_conflict(
    earlier: &VerifiedRootEntry,
    later: &VerifiedRootEntry,
    ancestor: Option<(Hash, AncestryProof)>,
) -> Option<ForkProof> {
    if ancestor.is_none() && earlier.sequence != later.sequence {
        return None;
    }
    let later_hash = ancestor.as_ref().map_or(later.hash(), |(hash, _)| *hash);
    (earlier.delegation == later.delegation && earlier.hash() != later_hash).then(|| {
        let witness = MetafeedWitness {
            entry: RootEntry::clone(later),
            ancestor,
        };
        ForkProof::Root(
            earlier.sequence,
            Box::new([RootEntry::clone(earlier).into(), witness]),
        )
    })
}

impl Store {
    /// Returns the root entry of greatest rank that is known for `user_id`.
    pub fn get_root_head(&self, user_id: &UserId) -> Result<Option<VerifiedRootEntry>, StoreError> {
        let certificate = self.read_head_certificate(user_id)?;
        Ok(certificate.map(|certificate| Verified::from_trusted(certificate.root_entry)))
    }

    fn get_root_head_row(&self, user_id: &UserId) -> Result<Option<LogRow>, StoreError> {
        self.get_log(&Topic::User(*user_id), &compute_root_head_id(user_id))
    }

    pub(super) fn read_head_certificate(
        &self,
        user_id: &UserId,
    ) -> Result<Option<DeviceCertificate>, StoreError> {
        let Some(row) = self.get_root_head_row(user_id)? else {
            return Ok(None);
        };
        match self.read_marker(&row)? {
            Marker::RootHead(certificate) => Ok(Some(*certificate)),
            _ => Err(StoreError::Damaged(format!(
                "the root head of {user_id} has no entry"
            ))),
        }
    }

    /// Returns the greatest known delegation number of `user_id`.
    pub(super) fn get_delegation_number(&self, user_id: &UserId) -> Result<u32, StoreError> {
        Ok(self
            .get_root_head_row(user_id)?
            .map_or(0, |row| split_rank(row.head.sequence).0))
    }

    /// Makes the root entry of the verified `certificate` the head if it outranks the current one.
    /// Returns whether it did.
    pub(super) fn advance_root_head(
        &mut self,
        certificate: DeviceCertificate,
        origin: Origin,
    ) -> Result<bool, StoreError> {
        let entry = Verified::from_trusted(certificate.root_entry.clone());
        let user_id = entry.user_id;
        let previous_number = self.get_delegation_number(&user_id)?;
        self.detect_root_fork(&entry, origin)?;
        let head = Head {
            log_id: compute_root_head_id(&user_id),
            sequence: entry.rank(),
            hash: entry.hash(),
        };
        let marker = Marker::RootHead(Box::new(certificate));
        let is_advanced =
            self.advance_marker(MarkerOwner::for_user(user_id), head, &marker, origin)?;
        if entry.delegation.number > previous_number {
            self.refresh_all_devices(&user_id, origin)?;
        }
        Ok(is_advanced)
    }

    /// Compares `entry` with what the store knows of its sequence, and records a contradiction.
    pub(super) fn detect_root_fork(
        &mut self,
        entry: &VerifiedRootEntry,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let head = self.get_root_head(&entry.user_id)?;
        let Some(head) = head.filter(|head| head.rank() >= entry.rank() && head != entry) else {
            return Ok(());
        };
        let root = self.get_root_row(&entry.user_id)?;
        let stored = self.read_root_entry(root.as_ref(), entry.sequence)?;
        let recent = self.read_saved_history(&head)?;
        let ancestor = recent.and_then(|recent| recent.prove_ancestor(&*head, entry.sequence));
        let proof = find_root_conflict(entry, &head, ancestor)
            .or_else(|| find_root_conflict(&stored?, entry, None));
        self.record_root_conflict(proof, origin)
    }

    /// Records a result of [`find_root_conflict`].
    pub(super) fn record_root_conflict(
        &mut self,
        proof: Option<ForkProof>,
        origin: Origin,
    ) -> Result<(), StoreError> {
        if let Some(proof @ ForkProof::Root(_, witnesses)) = &proof {
            self.record_root_fork(&witnesses[0].entry.user_id, proof, origin)?;
        }
        Ok(())
    }

    /// Keeps the recent history among the verified `histories` of `entry` if it is the head.
    pub(super) fn save_root_history(
        &mut self,
        entry: &VerifiedRootEntry,
        histories: &[RootHistory],
    ) -> Result<(), StoreError> {
        let Some(RootHistory::Recent(recent)) = histories.first() else {
            return Ok(());
        };
        let head_hash = self
            .get_root_head_row(&entry.user_id)?
            .map(|row| row.head.hash);
        if head_hash != Some(entry.hash()) || self.read_saved_history(entry)?.is_some() {
            return Ok(());
        }
        let owner = RecordOwner::Topic(Topic::User(entry.user_id));
        self.put_record(
            owner,
            HISTORY_RECORD,
            &encode_value(&(entry.hash(), recent)),
        )
    }

    fn read_saved_history(
        &self,
        head: &VerifiedRootEntry,
    ) -> Result<Option<RecentHistory>, StoreError> {
        let Some(bytes) = self.get_record(
            RecordOwner::Topic(Topic::User(head.user_id)),
            HISTORY_RECORD,
        )?
        else {
            return Ok(None);
        };
        let (head_hash, recent): (Hash, RecentHistory) = decode_value(&bytes)?;
        Ok((head_hash == head.hash()).then_some(recent))
    }

    /// Returns the recent history of `head`, and then its ancestor at `sequence` if that is older,
    /// as far as the store knows them.
    pub(super) fn build_root_histories(
        &self,
        head: &VerifiedRootEntry,
        sequence: Option<u64>,
    ) -> Result<Vec<RootHistory>, StoreError> {
        if head.sequence == 1 {
            return Ok(Vec::new());
        }
        let old_sequence =
            sequence.filter(|sequence| sequence + RECENT_ENTRY_COUNT < head.sequence);
        let saved = self.read_saved_history(head)?;
        let hashes = match (&saved, old_sequence) {
            (Some(_), None) => None,
            _ => self.list_predecessor_hashes(head)?,
        };
        let recent = saved.or_else(|| hashes.as_deref().map(RecentHistory::from_hashes));
        let ancestor = hashes.zip(old_sequence).and_then(|(hashes, sequence)| {
            let path = AncestryProof::build(&hashes, sequence)?;
            Some(RootHistory::Ancestor {
                sequence,
                hash: hashes[sequence as usize - 1],
                path,
            })
        });
        Ok(recent
            .map(RootHistory::Recent)
            .into_iter()
            .chain(ancestor)
            .collect())
    }
}
