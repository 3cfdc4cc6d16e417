//! Fingerprints: collision-resistant hashes of a subscription's heads.
//!
//! A small set is hashed as one sorted list. A large set is split into 256 buckets by the first
//! byte of the log id, so a change rehashes one bucket. Results are cached until a head changes.

use std::collections::BTreeSet;

use shardfeed_core::codec::encode_value;
use shardfeed_core::replica::{build_fingerprint, compute_weight, get_fingerprint_weight};
use shardfeed_core::{Hash, LogId, Selection, Subscription, Topic};

use crate::heads::FingerprintHead;
use crate::log_row::serialize_head;
use crate::{Store, StoreError};

/// The largest set that is hashed as one list. Part of the protocol.
const FLAT_HEAD_COUNT_MAX: usize = 256;
/// The number of selections of one topic whose fingerprints are cached.
const CACHED_SELECTION_COUNT_MAX: usize = 6;
/// Above this many stale buckets, one scan of the topic is cheaper than an index scan per bucket.
const STALE_BUCKET_COUNT_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct FingerprintCache {
    /// Least recently computed first.
    fingerprints: Vec<CachedFingerprint>,
}

struct CachedFingerprint {
    selection_id: Hash,
    hash: Hash,
    buckets: Option<Box<Buckets>>,
}

struct Buckets {
    hashes: [[u8; 32]; 256],
    head_counts: [usize; 256],
    stale: BTreeSet<u8>,
}

impl FingerprintCache {
    pub(crate) fn invalidate_log(&mut self, log_id: &LogId) {
        self.fingerprints.retain_mut(|fingerprint| {
            fingerprint.buckets.as_mut().is_some_and(|buckets| {
                buckets.stale.insert(log_id.0[0]);
                buckets.stale.len() <= STALE_BUCKET_COUNT_MAX
            })
        });
    }

    /// Returns the fingerprint if no head has changed since it was computed.
    fn find_current(&self, selection_id: &Hash) -> Option<Hash> {
        let cached = self
            .fingerprints
            .iter()
            .find(|cached| cached.selection_id == *selection_id)?;
        let is_current = cached
            .buckets
            .as_ref()
            .is_none_or(|buckets| buckets.stale.is_empty());
        is_current.then_some(cached.hash)
    }

    fn take(&mut self, selection_id: &Hash) -> Option<CachedFingerprint> {
        let index = self
            .fingerprints
            .iter()
            .position(|cached| cached.selection_id == *selection_id)?;
        Some(self.fingerprints.remove(index))
    }

    fn insert(&mut self, fingerprint: CachedFingerprint) {
        self.take(&fingerprint.selection_id);
        if self.fingerprints.len() == CACHED_SELECTION_COUNT_MAX {
            self.fingerprints.remove(0);
        }
        self.fingerprints.reserve_exact(1);
        self.fingerprints.push(fingerprint);
    }
}

impl Buckets {
    fn new(sorted_heads: &[FingerprintHead]) -> Self {
        let mut buckets = Self {
            hashes: [[0; 32]; 256],
            head_counts: [0; 256],
            stale: BTreeSet::new(),
        };
        for heads in
            sorted_heads.chunk_by(|left, right| left.head.log_id.0[0] == right.head.log_id.0[0])
        {
            buckets.set_heads(heads[0].head.log_id.0[0], heads);
        }
        buckets
    }

    fn set_heads(&mut self, bucket: u8, sorted_heads: &[FingerprintHead]) {
        self.hashes[usize::from(bucket)] = hash_heads(sorted_heads).0;
        self.head_counts[usize::from(bucket)] = sorted_heads.len();
    }

    fn compute_root(&self) -> Hash {
        let weight = self
            .hashes
            .iter()
            .map(|hash| get_fingerprint_weight(&Hash(*hash)))
            .fold(0, u32::wrapping_add);
        let hash = blake3::keyed_hash(
            b"shardfeed v1 fingerprint buckets",
            self.hashes.as_flattened(),
        )
        .into();
        build_fingerprint(Hash(hash), weight)
    }
}

impl Store {
    /// Returns the hash of the subscription's heads; all zeros if it has none.
    pub fn read_fingerprint(&mut self, subscription: &Subscription) -> Result<Hash, StoreError> {
        let Some(state) = self.load_topic(&subscription.topic)? else {
            return Ok(Hash::default());
        };
        let selection_id = compute_selection_id(&subscription.selection);
        if let Some(hash) = state.fingerprints.find_current(&selection_id) {
            return Ok(hash);
        }
        let refreshed = match state.fingerprints.take(&selection_id) {
            Some(cached) => self.refresh_buckets(subscription, cached)?,
            None => None,
        };
        let fingerprint = match refreshed {
            Some(fingerprint) => fingerprint,
            None => compute_fingerprint(selection_id, &self.scan_heads(subscription)?),
        };
        let hash = fingerprint.hash;
        if let Some(state) = self.load_topic(&subscription.topic)? {
            state.fingerprints.insert(fingerprint);
        }
        Ok(hash)
    }

    /// Lists the subscription's heads. The scan of a whole user also caches the fingerprint that
    /// followers compare, because a relay needs both.
    fn scan_heads(
        &mut self,
        subscription: &Subscription,
    ) -> Result<Vec<FingerprintHead>, StoreError> {
        let follower = Subscription {
            topic: subscription.topic,
            selection: Selection::AllPurposes,
        };
        let heads = self.read_heads_with_coverage(subscription, &follower)?;
        if let (Topic::User(_), Selection::Complete) = (subscription.topic, &subscription.selection)
            && heads.len() <= FLAT_HEAD_COUNT_MAX
            && let Some(state) = self.load_topic(&subscription.topic)?
        {
            let covered = heads.iter().filter(|(_, is_covered)| *is_covered);
            state.fingerprints.insert(compute_fingerprint(
                compute_selection_id(&follower.selection),
                &Vec::from_iter(covered.map(|(head, _)| *head)),
            ));
        }
        Ok(heads.into_iter().map(|(head, _)| head).collect())
    }

    /// Rehashes stale buckets. Returns `None` if the set has become too small for buckets.
    fn refresh_buckets(
        &self,
        subscription: &Subscription,
        mut cached: CachedFingerprint,
    ) -> Result<Option<CachedFingerprint>, StoreError> {
        if let Some(buckets) = cached
            .buckets
            .as_mut()
            .filter(|buckets| !buckets.stale.is_empty())
        {
            for bucket in std::mem::take(&mut buckets.stale) {
                buckets.set_heads(bucket, &self.read_bucket_heads(subscription, bucket)?);
            }
            if buckets.head_counts.iter().sum::<usize>() <= FLAT_HEAD_COUNT_MAX {
                return Ok(None);
            }
            cached.hash = buckets.compute_root();
        }
        Ok(Some(cached))
    }
}

/// Returns a fixed-size cache key, because a peer chooses the size of a purpose list.
fn compute_selection_id(selection: &Selection) -> Hash {
    match selection {
        Selection::Complete => Hash([0; 32]),
        Selection::AllPurposes => Hash([1; 32]),
        _ => Hash(blake3::hash(&encode_value(selection)).into()),
    }
}

fn compute_fingerprint(selection_id: Hash, sorted_heads: &[FingerprintHead]) -> CachedFingerprint {
    let buckets =
        (sorted_heads.len() > FLAT_HEAD_COUNT_MAX).then(|| Box::new(Buckets::new(sorted_heads)));
    let hash = buckets.as_ref().map_or_else(
        || hash_heads(sorted_heads),
        |buckets| buckets.compute_root(),
    );
    CachedFingerprint {
        selection_id,
        hash,
        buckets,
    }
}

fn hash_heads(sorted_heads: &[FingerprintHead]) -> Hash {
    if sorted_heads.is_empty() {
        return Hash::default();
    }
    let serialized: Vec<_> = sorted_heads
        .iter()
        .map(|item| serialize_head(&item.head))
        .collect();
    let hash = blake3::keyed_hash(
        b"shardfeed v1 fingerprint of list",
        serialized.as_flattened(),
    )
    .into();
    let sequences = sorted_heads
        .iter()
        .map(FingerprintHead::get_weighted_sequence);
    build_fingerprint(Hash(hash), compute_weight(sequences))
}
