//! The head of a user's root, which every subscriber holds, and fork detection from it alone.

use shardfeed_core::batch::{MAX_HISTORY_HASHES, RootHistory};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::tree::{
    AncestryProof, DeviceCertificate, ForkProof, MetafeedWitness, Mmr, RootEntry, TreeError,
    Verified, VerifiedRootEntry,
};
use shardfeed_core::{Hash, Topic, UserId};

use super::markers::{Marker, MarkerOwner, compute_root_head_id};
use crate::{LogRow, RecordOwner, Store, StoreError};

/// Holds the head's hash and the hashes of its predecessors.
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
        RootHistory::Complete(hashes) => {
            Mmr::from_iter(hashes.iter().copied()).check_successor(&**entry)
        }
        RootHistory::Ancestor {
            sequence,
            hash,
            path,
        } => path.verify_inclusion(*sequence, *hash, entry).map(drop),
    }
}

/// Returns the proof of a fork if `earlier` contradicts `later` or its verified `history`.
pub(super) fn find_root_conflict(
    earlier: &VerifiedRootEntry,
    later: &VerifiedRootEntry,
    history: Option<&RootHistory>,
) -> Option<ForkProof> {
    let ancestor = match history {
        _ if earlier.sequence == later.sequence => None,
        Some(RootHistory::Complete(hashes)) => {
            let path = AncestryProof::build(hashes, earlier.sequence)?;
            Some((hashes[earlier.sequence as usize - 1], path))
        }
        Some(RootHistory::Ancestor {
            sequence,
            hash,
            path,
        }) if *sequence == earlier.sequence => Some((*hash, path.clone())),
        _ => return None,
    };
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
        self.detect_root_fork(&entry, None, origin)?;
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

    /// Compares `entry`, which commits to `history`, with the head and records a contradiction.
    pub(super) fn detect_root_fork(
        &mut self,
        entry: &VerifiedRootEntry,
        history: Option<&RootHistory>,
        origin: Origin,
    ) -> Result<(), StoreError> {
        let proof = match self.get_root_head(&entry.user_id)? {
            Some(head) if head.sequence <= entry.sequence => {
                find_root_conflict(&head, entry, history)
            }
            Some(_) if self.find_root_hash(&entry.user_id, entry.rank())? == Some(entry.hash()) => {
                None
            }
            Some(head) => {
                let history = self.build_root_history(&head, Some(entry.sequence))?;
                find_root_conflict(entry, &head, history.as_ref())
            }
            None => None,
        };
        proof.map_or(Ok(()), |proof| {
            self.record_root_fork(&entry.user_id, &proof, origin)
                .map(drop)
        })
    }

    /// Keeps the verified `hashes` of the predecessors of `entry` if it is the head.
    pub(super) fn save_root_history(
        &mut self,
        entry: &VerifiedRootEntry,
        hashes: &[Hash],
    ) -> Result<(), StoreError> {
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
            &encode_value(&(entry.hash(), hashes)),
        )
    }

    fn read_saved_history(
        &self,
        head: &VerifiedRootEntry,
    ) -> Result<Option<Vec<Hash>>, StoreError> {
        let Some(bytes) = self.get_record(
            RecordOwner::Topic(Topic::User(head.user_id)),
            HISTORY_RECORD,
        )?
        else {
            return Ok(None);
        };
        let (head_hash, hashes): (Hash, Vec<Hash>) = decode_value(&bytes)?;
        Ok((head_hash == head.hash()).then_some(hashes))
    }

    /// Returns all predecessors of `head` if the root is short, or else the one at `sequence`.
    pub(super) fn build_root_history(
        &self,
        head: &VerifiedRootEntry,
        sequence: Option<u64>,
    ) -> Result<Option<RootHistory>, StoreError> {
        if head.sequence <= MAX_HISTORY_HASHES as u64 + 1 {
            let hashes = match self.read_saved_history(head)? {
                None => self.list_predecessor_hashes(head)?,
                saved => saved,
            };
            return Ok(hashes
                .filter(|hashes| !hashes.is_empty())
                .map(RootHistory::Complete));
        }
        let Some(sequence) = sequence else {
            return Ok(None);
        };
        Ok(self.list_predecessor_hashes(head)?.and_then(|hashes| {
            let path = AncestryProof::build(&hashes, sequence)?;
            Some(RootHistory::Ancestor {
                sequence,
                hash: hashes[sequence as usize - 1],
                path,
            })
        }))
    }
}
