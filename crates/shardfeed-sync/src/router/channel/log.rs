//! The updates of a channel that have yet to reach some port, and the digests that they lead to.

use std::collections::VecDeque;

use super::PortId;
use super::message::{ChunkId, Digest};

/// Counts the changes of a channel at one node. It is never sent.
pub(super) type Version = u64;

/// Further digests are not recorded, which only costs repeated updates.
const MAX_DIGEST_COUNT: usize = 2 * MAX_UPDATE_COUNT;
/// A port that lags by more updates than this gets a delta instead.
const MAX_UPDATE_COUNT: usize = 2048;
/// The memory of an update beside its bytes.
const UPDATE_OVERHEAD_BYTES: usize = 64;

pub(super) struct HeldUpdate {
    /// `None` for the parent.
    pub(super) source: Option<PortId>,
    pub(super) hop_count: u8,
    pub(super) id: ChunkId,
    pub(super) sealed: Box<[u8]>,
}

#[derive(Default)]
pub(super) struct UpdateLog {
    /// The version before the first of `updates`.
    start: Version,
    updates: VecDeque<HeldUpdate>,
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
        let id = ChunkId::from_sealed(sealed);
        (self.updates.iter()).any(|update| update.id == id && *update.sealed == *sealed)
    }

    /// Whether a port has sent `update` again after `version`.
    pub(super) fn has_later_copy(&self, version: Version, update: &HeldUpdate) -> bool {
        self.iter_after(version).any(|(_, later)| {
            later.id == update.id && later.source.is_some() && later.sealed == update.sealed
        })
    }

    /// Iterates over the held updates after `version`, each with the version that it leads to.
    pub(super) fn iter_after(
        &self,
        version: Version,
    ) -> impl Iterator<Item = (Version, &HeldUpdate)> {
        let first = version.clamp(self.start, self.get_version());
        (first + 1..).zip(self.updates.range((first - self.start) as usize..))
    }

    pub(super) fn push_update(&mut self, source: Option<PortId>, hop_count: u8, sealed: &[u8]) {
        self.byte_count += sealed.len() + UPDATE_OVERHEAD_BYTES;
        self.updates.push_back(HeldUpdate {
            source,
            hop_count,
            id: ChunkId::from_sealed(sealed),
            sealed: sealed.into(),
        });
    }

    /// Adds a version for a change that came without an update.
    pub(super) fn push_gap(&mut self) {
        self.push_update(None, 0, &[]);
        self.gap = self.get_version();
    }

    /// Drops the updates up to `version`, and those beyond [`MAX_UPDATE_COUNT`].
    pub(super) fn drop_updates(&mut self, version: Version) {
        while (self.start < version || self.updates.len() > MAX_UPDATE_COUNT)
            && let Some(update) = self.updates.pop_front()
        {
            self.start += 1;
            self.byte_count -= update.sealed.len() + UPDATE_OVERHEAD_BYTES;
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
