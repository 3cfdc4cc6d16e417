//! The updates of a channel that have yet to reach some port, and the digests that they lead to.

use std::collections::VecDeque;

use super::PortId;
use super::message::{Chunk, Digest, Label, parse_labels};
use crate::router::limits::MAX_HELD_LABELS;

/// Counts the changes of a channel at one node. It is never sent.
pub(super) type Version = u64;

/// Further digests are not recorded, which only costs repeated updates.
const MAX_DIGEST_COUNT: usize = 4096;
/// A port that lags by more updates than this gets a fill instead.
const MAX_UPDATE_COUNT: usize = 8192;
/// The memory of a chunk beside its bytes, which also bounds the number of chunks.
const CHUNK_OVERHEAD_BYTES: usize = 80;

pub(super) struct HeldChunk {
    /// `None` for the parent.
    pub(super) source: Option<PortId>,
    pub(super) hop_count: u8,
    /// Whether it was exported for a fill, here or at an ancestor.
    pub(super) is_fill: bool,
    /// Whether a later chunk in the log has all of its labels, and more.
    pub(super) is_superseded: bool,
    labels: Box<[u8]>,
    sealed: Box<[u8]>,
}

impl HeldChunk {
    pub(super) fn new(source: Option<PortId>, hop_count: u8, is_fill: bool, chunk: Chunk) -> Self {
        Self {
            source,
            hop_count,
            is_fill,
            is_superseded: false,
            labels: chunk.labels.into(),
            sealed: chunk.sealed.into(),
        }
    }

    pub(super) fn as_chunk(&self) -> Chunk<'_> {
        Chunk {
            labels: &self.labels,
            sealed: &self.sealed,
        }
    }

    pub(super) fn get_labels(&self) -> &[Label] {
        parse_labels(&self.labels)
    }

    pub(super) fn count_sealed_bytes(&self) -> usize {
        self.sealed.len()
    }

    pub(super) fn count_held_bytes(&self) -> usize {
        self.as_chunk().count_bytes() + CHUNK_OVERHEAD_BYTES
    }
}

/// A sorted set of labels, which takes 4 bytes for each.
#[derive(Default)]
pub(super) struct LabelSet(Box<[Label]>);

impl LabelSet {
    pub(super) fn as_slice(&self) -> &[Label] {
        &self.0
    }

    pub(super) fn contains(&self, label: &Label) -> bool {
        self.0.binary_search(label).is_ok()
    }

    /// Whether a subscriber with these labels holds everything in `chunk`.
    pub(super) fn covers_chunk(&self, chunk: &HeldChunk) -> bool {
        let labels = chunk.get_labels();
        !labels.is_empty() && labels.iter().all(|label| self.contains(label))
    }

    pub(super) fn insert_labels<'a>(&mut self, labels: impl IntoIterator<Item = &'a Label>) {
        let mut all_labels = std::mem::take(&mut self.0).into_vec();
        all_labels.extend(labels);
        all_labels.sort();
        all_labels.dedup();
        all_labels.truncate(MAX_HELD_LABELS);
        self.0 = all_labels.into();
    }
}

#[derive(Default)]
pub(super) struct UpdateLog {
    /// The version before the first of `updates`.
    start: Version,
    updates: VecDeque<HeldChunk>,
    /// The last version that no update leads to.
    gap: Version,
    byte_count: usize,
    /// The digests that are known to include a version, ordered by digest.
    digests: Vec<(Digest, Version)>,
}

impl UpdateLog {
    pub(super) fn get_version(&self) -> Version {
        self.start + self.updates.len() as Version
    }

    /// Returns the lowest version from which the held updates lead to the newest.
    pub(super) fn get_floor(&self) -> Version {
        self.start.max(self.gap)
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.byte_count
    }

    pub(super) fn contains_update(&self, sealed: &[u8]) -> bool {
        (self.updates.iter()).any(|update| *update.sealed == *sealed)
    }

    /// Whether a port has sent `update` again after `version`.
    pub(super) fn has_later_copy(&self, version: Version, update: &HeldChunk) -> bool {
        self.iter_after(version)
            .any(|(_, later)| later.source.is_some() && later.sealed == update.sealed)
    }

    /// Iterates over the held updates after `version`, each with the version that it leads to.
    pub(super) fn iter_after(
        &self,
        version: Version,
    ) -> impl Iterator<Item = (Version, &HeldChunk)> {
        let first = version.clamp(self.start, self.get_version());
        (first + 1..).zip(self.updates.range((first - self.start) as usize..))
    }

    pub(super) fn push_update(&mut self, update: HeldChunk) {
        self.byte_count += update.count_held_bytes();
        self.updates.push_back(update);
    }

    /// Marks the updates that a chunk with `labels` is about to repeat. Another relay's fill includes the
    /// uploads that this one has passed on.
    pub(super) fn supersede_updates(&mut self, labels: &[Label]) {
        let mut later = LabelSet::default();
        later.insert_labels(labels);
        for update in self.updates.iter_mut().filter(|update| !update.is_fill) {
            update.is_superseded |=
                update.get_labels().len() < labels.len() && later.covers_chunk(update);
        }
    }

    /// Adds a version for a change that came without an update.
    pub(super) fn push_gap(&mut self) {
        self.push_update(HeldChunk::new(None, 0, false, Chunk::default()));
        self.gap = self.get_version();
    }

    /// Drops the updates up to `version`, and those beyond [`MAX_UPDATE_COUNT`].
    pub(super) fn drop_updates(&mut self, version: Version) {
        while (self.start < version || self.updates.len() > MAX_UPDATE_COUNT)
            && let Some(update) = self.updates.pop_front()
        {
            self.start += 1;
            self.byte_count -= update.count_held_bytes();
        }
        let floor = self.get_floor();
        self.digests.retain(|(_, version)| *version >= floor);
        if self.updates.is_empty() {
            self.updates.shrink_to_fit();
            self.digests.shrink_to(2);
        }
    }

    /// Returns the newest version that a subscriber with `digest` is known to hold.
    pub(super) fn find_version(&self, digest: Digest) -> Option<Version> {
        let version = self.digests[self.find_digest(digest).ok()?].1;
        (version >= self.get_floor()).then_some(version)
    }

    pub(super) fn record_digest(&mut self, digest: Digest, version: Version) {
        match self.find_digest(digest) {
            Ok(index) => self.digests[index].1 = version.max(self.digests[index].1),
            Err(_) if self.digests.len() >= MAX_DIGEST_COUNT => {}
            Err(index) => self.digests.insert(index, (digest, version)),
        }
    }

    fn find_digest(&self, digest: Digest) -> Result<usize, usize> {
        self.digests
            .binary_search_by_key(&u64::from_le_bytes(digest), |(digest, _)| {
                u64::from_le_bytes(*digest)
            })
    }
}
