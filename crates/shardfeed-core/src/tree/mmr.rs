//! The Merkle mountain range over a metafeed's entry hashes.
//!
//! Peaks are folded from right to left, which gives the tree shape of RFC 6962. The left siblings
//! on the path of a leaf are then the peaks of the range before that leaf, so one path proves both
//! that an entry is included and that it commits to the same prefix.

use super::record::{read_list, write_list};
use super::{MAX_METAFEED_ENTRIES, MetafeedEntry, Record, TreeError, Verified};
use crate::Hash;
use crate::codec::{DecodeError, Reader, write_varint};
use crate::crypto::compute_hash;

const MAX_PATH_LENGTH: usize = MAX_METAFEED_ENTRIES.ilog2() as usize;

fn hash_children(left: &Hash, right: &Hash) -> Hash {
    compute_hash("shardfeed v1 history node", &[&left.0, &right.0])
}

/// Folds `peaks`, given from right to left, into a root. The empty range has the zero hash.
fn fold_peaks(peaks: impl Iterator<Item = Hash>) -> Hash {
    peaks
        .reduce(|right, left| hash_children(&left, &right))
        .unwrap_or_default()
}

/// The peaks of a range: enough to append and to compute the root.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Mmr {
    pub(super) leaf_count: u64,
    pub(super) peaks: Vec<Hash>,
}

impl Mmr {
    /// Returns the number of hashes appended.
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Appends the hash of the next entry.
    pub fn push(&mut self, mut hash: Hash) {
        let kept_count = self.peaks.len() - self.leaf_count.trailing_ones() as usize;
        for peak in self.peaks.drain(kept_count..).rev() {
            hash = hash_children(&peak, &hash);
        }
        self.peaks.push(hash);
        self.leaf_count += 1;
    }

    /// Computes the `history_root` of the next entry.
    pub fn compute_root(&self) -> Hash {
        fold_peaks(self.peaks.iter().rev().copied())
    }

    /// Checks that `entry` directly follows the entries in this range.
    pub fn check_successor(&self, entry: &impl MetafeedEntry) -> Result<(), TreeError> {
        let (expected, actual) = (self.leaf_count + 1, entry.sequence());
        if actual != expected {
            return Err(TreeError::UnexpectedSequence { expected, actual });
        }
        if entry.history_root() != self.compute_root() {
            return Err(TreeError::HistoryMismatch(actual));
        }
        Ok(())
    }
}

impl Extend<Hash> for Mmr {
    fn extend<I: IntoIterator<Item = Hash>>(&mut self, hashes: I) {
        hashes.into_iter().for_each(|hash| self.push(hash));
    }
}

impl FromIterator<Hash> for Mmr {
    fn from_iter<I: IntoIterator<Item = Hash>>(hashes: I) -> Self {
        let mut range = Self::default();
        range.extend(hashes);
        range
    }
}

impl Record for Mmr {
    fn encode(&self, output: &mut Vec<u8>) {
        write_varint(output, self.leaf_count);
        self.peaks.iter().for_each(|peak| peak.encode(output));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let leaf_count = reader.read_count("leaf count", MAX_METAFEED_ENTRIES)? as u64;
        let peaks = (0..leaf_count.count_ones())
            .map(|_| Hash::decode(reader))
            .collect::<Result<_, _>>()?;
        Ok(Self { leaf_count, peaks })
    }
}

/// The Merkle path from an entry's hash to the `history_root` of a later entry.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AncestryProof {
    /// Ordered from the leaf upward.
    siblings: Vec<Hash>,
}

impl AncestryProof {
    /// Builds the path of the entry at `sequence`. `history` holds the hashes of all entries before
    /// the descendant. Returns `None` if `sequence` is outside it.
    pub fn build(history: &[Hash], sequence: u64) -> Option<Self> {
        let index = usize::try_from(sequence)
            .ok()?
            .checked_sub(1)
            .filter(|index| *index < history.len())?;
        Some(Self::build_after(Mmr::default(), history, index))
    }

    /// Builds the path of `hashes[index]` in the history that consists of `range`, then `hashes`.
    pub(super) fn build_after(mut range: Mmr, hashes: &[Hash], index: usize) -> Self {
        range.extend(hashes[..index].iter().copied());
        let mut later = &hashes[index + 1..];
        let mut siblings = Vec::new();
        for level in 0..MAX_PATH_LENGTH {
            if range.leaf_count >> level & 1 == 1 {
                siblings.extend(range.peaks.pop());
            } else if !later.is_empty() {
                let (subtree, rest) = later.split_at(later.len().min(1 << level));
                siblings.push(Mmr::from_iter(subtree.iter().copied()).compute_root());
                later = rest;
            }
        }
        Self { siblings }
    }

    /// Checks that `ancestor` and `descendant` lie on one chain.
    pub fn verify<T: MetafeedEntry>(
        &self,
        ancestor: &Verified<T>,
        descendant: &Verified<T>,
    ) -> Result<(), TreeError> {
        if ancestor.compute_log_id() != descendant.compute_log_id() {
            return Err(TreeError::WrongMetafeed);
        }
        let prefix_root =
            self.verify_inclusion(ancestor.sequence(), ancestor.hash(), descendant)?;
        if prefix_root != ancestor.history_root() {
            return Err(TreeError::HistoryMismatch(ancestor.sequence()));
        }
        Ok(())
    }

    /// Checks that the history of `descendant` has `hash` at `sequence`, and returns the root of
    /// the range before that position.
    pub fn verify_inclusion<T: MetafeedEntry>(
        &self,
        sequence: u64,
        mut hash: Hash,
        descendant: &Verified<T>,
    ) -> Result<Hash, TreeError> {
        const INVALID: TreeError = TreeError::InvalidProof("ancestry");
        if !(1..descendant.sequence()).contains(&sequence) {
            return Err(INVALID);
        }
        let (mut index, mut last_index) = (sequence - 1, descendant.sequence() - 2);
        let mut siblings = self.siblings.iter();
        let mut prefix_peaks = Vec::new();
        while last_index > 0 {
            if index % 2 == 1 {
                let left = siblings.next().ok_or(INVALID)?;
                prefix_peaks.push(*left);
                hash = hash_children(left, &hash);
            } else if index < last_index {
                hash = hash_children(&hash, siblings.next().ok_or(INVALID)?);
            }
            index /= 2;
            last_index /= 2;
        }
        if siblings.next().is_some() || hash != descendant.history_root() {
            return Err(INVALID);
        }
        Ok(fold_peaks(prefix_peaks.into_iter()))
    }
}

impl Record for AncestryProof {
    fn encode(&self, output: &mut Vec<u8>) {
        write_list(output, &self.siblings);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        read_list(reader, "ancestry path length", MAX_PATH_LENGTH).map(|siblings| Self { siblings })
    }
}
