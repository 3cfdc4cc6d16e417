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
use crate::{AttributeOwner, LogRow, Store, StoreError};

/// Holds a head's sequence and hash, and its [`RecentHistory`].
const HISTORY_RECORD: &[u8] = b"hashes";
/// Earlier releases wrote the head's hash and its [`RecentHistory`] under this name.
const LEGACY_HISTORY_RECORD: &[u8] = b"history";
/// A follower that is at most this many entries behind gets the hash of each entry that it skips.
const MAX_SENT_HASH_COUNT: u64 = 256;
/// The number of predecessors whose hashes a follower keeps.
const MAX_SAVED_HASH_COUNT: u64 = 1024;

type HistoryRecord = ((u64, Hash), RecentHistory);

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
        RootHistory::Older(_) => Err(TreeError::HistoryMismatch(entry.sequence)),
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
        RootHistory::Older(_) => None,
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

    /// Keeps the recent history among the verified `histories` of `entry` if it is the head, and
    /// the saved hashes that lead to it.
    pub(super) fn save_root_history(
        &mut self,
        entry: &VerifiedRootEntry,
        histories: &[RootHistory],
    ) -> Result<(), StoreError> {
        let Some(RootHistory::Recent(received)) = histories.first() else {
            return Ok(());
        };
        let head_hash = self
            .get_root_head_row(&entry.user_id)?
            .map(|row| row.head.hash);
        if head_hash != Some(entry.hash()) {
            return Ok(());
        }
        let saved = self.read_history_record(&entry.user_id)?;
        let joined = (saved.as_ref())
            .and_then(|(head, earlier)| received.prepend_history(&**entry, earlier, *head));
        let history = joined.as_ref().unwrap_or(received);
        let record = (history.truncate_history(&**entry, MAX_SAVED_HASH_COUNT))
            .map(|history| ((entry.sequence, entry.hash()), history));
        if let Some(record) = record.filter(|record| Some(record) != saved.as_ref()) {
            let owner = AttributeOwner::Topic(Topic::User(entry.user_id));
            if saved.is_none() {
                self.delete_attribute(owner, LEGACY_HISTORY_RECORD)?;
            }
            self.put_attribute(owner, HISTORY_RECORD, &encode_value(&record))?;
        }
        Ok(())
    }

    fn read_history_record(&self, user_id: &UserId) -> Result<Option<HistoryRecord>, StoreError> {
        let bytes =
            self.get_attribute(AttributeOwner::Topic(Topic::User(*user_id)), HISTORY_RECORD)?;
        Ok(bytes.map(|bytes| decode_value(&bytes)).transpose()?)
    }

    fn read_saved_history(
        &self,
        head: &VerifiedRootEntry,
    ) -> Result<Option<RecentHistory>, StoreError> {
        let owner = AttributeOwner::Topic(Topic::User(head.user_id));
        let (head_hash, recent) = match self.read_history_record(&head.user_id)? {
            Some(((_, head_hash), recent)) => (head_hash, recent),
            None => match self.get_attribute(owner, LEGACY_HISTORY_RECORD)? {
                Some(bytes) => decode_value(&bytes)?,
                None => return Ok(None),
            },
        };
        Ok((head_hash == head.hash()).then_some(recent))
    }

    /// Returns a history of `head` that reaches back to `sequence`, or else the longest known one.
    fn load_root_history(
        &self,
        head: &VerifiedRootEntry,
        sequence: u64,
    ) -> Result<Option<RecentHistory>, StoreError> {
        let saved = self.read_saved_history(head)?;
        if saved.is_some() && sequence + RECENT_ENTRY_COUNT >= head.sequence {
            return Ok(saved);
        }
        let hashes = self.list_predecessor_hashes(head)?;
        Ok(hashes.map(RecentHistory).or(saved))
    }

    /// Returns the predecessor of `head` at `sequence`, if the store knows its path.
    pub(super) fn prove_root_ancestor(
        &self,
        head: &VerifiedRootEntry,
        sequence: u64,
    ) -> Result<Option<RootHistory>, StoreError> {
        let history = self.load_root_history(head, sequence)?;
        Ok(history.and_then(|history| build_ancestor(head, &history, sequence)))
    }

    /// Returns what links `head` to a receiver's head at `sequence`, as far as the store knows it:
    /// the hashes of the entries in between or else the recent ones, and the path to an old head.
    pub(super) fn build_root_histories(
        &self,
        head: &VerifiedRootEntry,
        sequence: Option<u64>,
    ) -> Result<Vec<RootHistory>, StoreError> {
        if head.sequence == 1 {
            return Ok(Vec::new());
        }
        let hash_count = Some(head.sequence.saturating_sub(sequence.unwrap_or(1)))
            .filter(|count| *count <= MAX_SENT_HASH_COUNT)
            .unwrap_or(0);
        let first_sequence = sequence.unwrap_or(head.sequence - hash_count);
        let Some(history) = self.load_root_history(head, first_sequence)? else {
            return Ok(Vec::new());
        };
        let ancestor = sequence
            .filter(|sequence| sequence + RECENT_ENTRY_COUNT < head.sequence)
            .and_then(|sequence| build_ancestor(head, &history, sequence));
        let extended = history.truncate_history(&**head, hash_count);
        let recent = (extended.as_ref())
            .and_then(|extended| extended.truncate_history(&**head, RECENT_ENTRY_COUNT));
        let older = extended
            .filter(|extended| Some(extended) != recent.as_ref())
            .map(|extended| RootHistory::Older(extended.get_older_hashes().to_vec()));
        Ok([older, recent.map(RootHistory::Recent), ancestor]
            .into_iter()
            .flatten()
            .collect())
    }
}

fn build_ancestor(head: &RootEntry, history: &RecentHistory, sequence: u64) -> Option<RootHistory> {
    let (hash, path) = history.prove_ancestor(head, sequence)?;
    Some(RootHistory::Ancestor {
        sequence,
        hash,
        path,
    })
}
