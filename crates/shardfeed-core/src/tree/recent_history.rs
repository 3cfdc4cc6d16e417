//! The end of a metafeed's history, which suffices to prove its recent ancestors.

use super::{AncestryProof, MAX_METAFEED_ENTRIES, MetafeedEntry, Mmr, TreeError};
use crate::Hash;

/// The number of predecessors whose hashes a [`RecentHistory`] lists.
pub const RECENT_ENTRY_COUNT: u64 = 32;
/// The largest number of hashes in a [`RecentHistory`].
pub const MAX_HISTORY_HASHES: usize =
    RECENT_ENTRY_COUNT as usize + MAX_METAFEED_ENTRIES.ilog2() as usize;

/// The predecessors of one entry: the peaks of the range of all but the last
/// [`RECENT_ENTRY_COUNT`], then the hashes of those.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct RecentHistory(pub Vec<Hash>);

impl RecentHistory {
    /// Summarises the `hashes` of all predecessors of an entry.
    pub fn from_hashes(hashes: &[Hash]) -> Self {
        let (older, recent) =
            hashes.split_at(hashes.len().saturating_sub(RECENT_ENTRY_COUNT as usize));
        Self([&Mmr::from_iter(older.iter().copied()).peaks, recent].concat())
    }

    /// Checks that `entry` commits to this history.
    pub fn verify(&self, entry: &impl MetafeedEntry) -> Result<(), TreeError> {
        let (mut range, recent) = self
            .split_range(entry)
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
        let (range, recent) = self.split_range(entry)?;
        let index = usize::try_from(sequence.checked_sub(range.leaf_count + 1)?).ok()?;
        Some((
            *recent.get(index)?,
            AncestryProof::build_after(range, recent, index),
        ))
    }

    fn split_range(&self, entry: &impl MetafeedEntry) -> Option<(Mmr, &[Hash])> {
        let leaf_count = entry.sequence().saturating_sub(RECENT_ENTRY_COUNT + 1);
        let (peaks, recent) = self.0.split_at_checked(leaf_count.count_ones() as usize)?;
        let peaks = peaks.to_vec();
        Some((Mmr { leaf_count, peaks }, recent))
    }
}
