//! The end of a metafeed's history, which suffices to prove its recent ancestors.

use super::{AncestryProof, MAX_METAFEED_ENTRIES, MetafeedEntry, Mmr, TreeError};
use crate::Hash;

/// The least number of predecessors whose hashes a [`RecentHistory`] lists, if there are as many.
pub const RECENT_ENTRY_COUNT: u64 = 32;
/// The largest number of hashes in a [`RecentHistory`] of [`RECENT_ENTRY_COUNT`] predecessors.
pub const MAX_HISTORY_HASHES: usize =
    RECENT_ENTRY_COUNT as usize + MAX_METAFEED_ENTRIES.ilog2() as usize;

/// The predecessors of one entry: the peaks of a range of the first ones, then the hashes of the
/// others. The number of hashes and the entry's sequence determine where the range ends.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RecentHistory(pub Vec<Hash>);

impl RecentHistory {
    /// Summarises the `hashes` of all predecessors of an entry.
    pub fn from_hashes(hashes: &[Hash]) -> Self {
        Self::from_range(Mmr::default(), hashes, RECENT_ENTRY_COUNT)
    }

    /// Lists the last `entry_count` of `hashes`, which follow `range`, and adds the others to it.
    fn from_range(mut range: Mmr, hashes: &[Hash], entry_count: u64) -> Self {
        let (older, recent) = hashes.split_at(hashes.len().saturating_sub(entry_count as usize));
        range.extend(older.iter().copied());
        Self([&range.peaks, recent].concat())
    }

    /// Returns this history of `entry` with at most `entry_count` listed predecessors.
    pub fn truncate_history(&self, entry: &impl MetafeedEntry, entry_count: u64) -> Option<Self> {
        let (range, recent) = self.split_range(entry.sequence())?;
        let entry_count = entry_count.max(RECENT_ENTRY_COUNT);
        Some(Self::from_range(range, recent, entry_count))
    }

    /// Returns this history of `entry`, extended by the history `earlier` of the entry with
    /// `earlier_sequence` and `earlier_hash`. Returns `None` unless the two adjoin on one chain.
    pub fn prepend_history(
        &self,
        entry: &impl MetafeedEntry,
        earlier: &Self,
        (earlier_sequence, earlier_hash): (u64, Hash),
    ) -> Option<Self> {
        let (range, recent) = self.split_range(entry.sequence())?;
        let (earlier_range, earlier_recent) = earlier.split_range(earlier_sequence)?;
        let added_count = range.leaf_count.checked_sub(earlier_range.leaf_count)?;
        let earlier_hashes = [earlier_recent, &[earlier_hash]].concat();
        let added = earlier_hashes.get(..added_count as usize)?;
        let joined = Self([&earlier_range.peaks, added, recent].concat());
        joined.verify(entry).is_ok().then_some(joined)
    }

    /// Returns the hashes before the last [`RECENT_ENTRY_COUNT`].
    pub fn get_older_hashes(&self) -> &[Hash] {
        &self.0[..self.0.len().saturating_sub(RECENT_ENTRY_COUNT as usize)]
    }

    /// Replaces the result of [`Self::get_older_hashes`] by that of a longer history.
    pub fn replace_older_hashes(&mut self, hashes: Vec<Hash>) {
        self.0.splice(..self.get_older_hashes().len(), hashes);
    }

    /// Checks that `entry` commits to this history.
    pub fn verify(&self, entry: &impl MetafeedEntry) -> Result<(), TreeError> {
        let (mut range, recent) = self
            .split_range(entry.sequence())
            .ok_or(TreeError::HistoryMismatch(entry.sequence()))?;
        range.extend(recent.iter().copied());
        range.check_successor(entry)
    }

    /// Returns the hash and path of the recent predecessor of `entry` at `sequence`.
    pub fn prove_ancestor(
        &self,
        entry: &impl MetafeedEntry,
        sequence: u64,
    ) -> Option<(Hash, AncestryProof)> {
        let (range, recent) = self.split_range(entry.sequence())?;
        let index = usize::try_from(sequence.checked_sub(range.leaf_count + 1)?).ok()?;
        Some((
            *recent.get(index)?,
            AncestryProof::build_after(range, recent, index),
        ))
    }

    /// Splits this history of the entry at `sequence`. Two ranges give the same number of hashes
    /// only if the longer one ends with a peak of one leaf, which the shorter one lists.
    fn split_range(&self, sequence: u64) -> Option<(Mmr, &[Hash])> {
        let omitted_count = sequence.checked_sub(self.0.len() as u64 + 1)?;
        let leaf_count = (omitted_count..=sequence.saturating_sub(RECENT_ENTRY_COUNT + 1))
            .take(u64::BITS as usize)
            .find(|count| count - u64::from(count.count_ones()) == omitted_count)?;
        let (peaks, recent) = self.0.split_at_checked(leaf_count.count_ones() as usize)?;
        let peaks = peaks.to_vec();
        Some((Mmr { leaf_count, peaks }, recent))
    }
}
