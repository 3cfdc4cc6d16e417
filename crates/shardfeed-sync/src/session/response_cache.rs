//! A relay's encoded responses to cursor pulls. After an outage, all followers of a user request
//! the same entries.

use std::sync::Arc;

use hashlink::LruCache;
use shardfeed_core::{Hash, Topic};

use super::limits::MAX_RESPONSE_CACHE_BYTES;

/// The memory of a cached response besides its batches.
const ENTRY_OVERHEAD_BYTES: usize = 192;

/// Identifies a response. The relay's earlier states of a topic have distinct weights, so the
/// difference identifies the requester's state whatever its cursor is.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ResponseKey {
    pub(super) topic: Topic,
    pub(super) fingerprint: Hash,
    pub(super) weight_difference: u32,
}

/// The batches of one response, in order.
pub(super) type EncodedBatches = Arc<[Box<[u8]>]>;

pub(super) struct ResponseCache {
    responses: LruCache<ResponseKey, EncodedBatches>,
    size_bytes: usize,
}

impl Default for ResponseCache {
    fn default() -> Self {
        Self {
            responses: LruCache::new_unbounded(),
            size_bytes: 0,
        }
    }
}

impl ResponseCache {
    pub(super) fn get_response(&mut self, key: &ResponseKey) -> Option<EncodedBatches> {
        self.responses.get(key).cloned()
    }

    /// Evicts the least recently used responses beyond [`MAX_RESPONSE_CACHE_BYTES`].
    pub(super) fn insert_response(&mut self, key: ResponseKey, batches: EncodedBatches) {
        self.size_bytes += compute_size(&batches);
        if let Some(replaced) = self.responses.insert(key, batches) {
            self.size_bytes -= compute_size(&replaced);
        }
        while self.size_bytes > MAX_RESPONSE_CACHE_BYTES
            && let Some((_, evicted)) = self.responses.remove_lru()
        {
            self.size_bytes -= compute_size(&evicted);
        }
    }
}

pub(super) fn compute_size(batches: &[Box<[u8]>]) -> usize {
    ENTRY_OVERHEAD_BYTES + batches.iter().map(|batch| batch.len()).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_cache_evicts_the_least_recently_used_response() {
        let keys = [1, 2, 3].map(|weight_difference| ResponseKey {
            topic: Topic::User(Default::default()),
            fingerprint: Hash::default(),
            weight_difference,
        });
        let batches: EncodedBatches = [vec![0; MAX_RESPONSE_CACHE_BYTES / 3].into()].into();
        let mut cache = ResponseCache::default();
        cache.insert_response(keys[0], batches.clone());
        cache.insert_response(keys[1], batches.clone());
        cache.get_response(&keys[0]);
        cache.insert_response(keys[2], batches);
        assert_eq!(
            keys.map(|key| cache.get_response(&key).is_some()),
            [true, false, true]
        );
    }
}
