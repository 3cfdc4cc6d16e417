//! The updates of a channel that have yet to reach some port, and the digests that they lead to.

use std::collections::VecDeque;

use shardfeed_core::Instant;

use super::PortId;
use super::message::Digest;

/// Counts the changes of a channel at one node. It is never sent.
pub(super) type Version = u64;

/// Further digests are not recorded, which only costs repeated updates.
const MAX_DIGEST_COUNT: usize = 512;
/// The memory of an update beside its bytes.
const UPDATE_OVERHEAD_BYTES: usize = 64;

pub(super) struct HeldUpdate {
    /// `None` for the parent.
    pub(super) source: Option<PortId>,
    pub(super) hop_count: u8,
    pub(super) sealed: Box<[u8]>,
    pub(super) received_at: Instant,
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

    pub(super) fn get_oldest_time(&self) -> Option<Instant> {
        self.updates.front().map(|update| update.received_at)
    }

    /// Iterates over the held updates after `version`, each with the version that it leads to.
    pub(super) fn iter_after(
        &self,
        version: Version,
    ) -> impl Iterator<Item = (Version, &HeldUpdate)> {
        let first = version.clamp(self.start, self.get_version());
        (first + 1..).zip(self.updates.range((first - self.start) as usize..))
    }

    pub(super) fn push_update(&mut self, update: HeldUpdate) {
        self.byte_count += update.sealed.len() + UPDATE_OVERHEAD_BYTES;
        self.updates.push_back(update);
    }

    /// Adds a version for a change that came without an update.
    pub(super) fn push_gap(&mut self, now: Instant) {
        self.push_update(HeldUpdate {
            source: None,
            hop_count: 0,
            sealed: Box::default(),
            received_at: now,
        });
        self.gap = self.get_version();
    }

    /// Drops the oldest updates for as long as `is_obsolete` accepts them with their versions.
    pub(super) fn drop_updates(&mut self, is_obsolete: impl Fn(Version, &HeldUpdate) -> bool) {
        while let Some(update) = self
            .updates
            .pop_front_if(|update| is_obsolete(self.start + 1, update))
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
