//! A relay's encoded responses to its devices' pulls. After an outage, all followers of a user and all
//! members of a mirrored group request the same entries. It also keeps the heads of topics,
//! with which every pull with a summary is compared.

use std::sync::Arc;

use hashlink::LruCache;
use shardfeed_core::replica::{Head, LogRequest};
use shardfeed_core::{Hash, Topic};

use super::limits::MAX_RESPONSE_CACHE_BYTES;
use super::part::PullPart;

/// The memory of a cached response besides its batches.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Beyond this, a topic's least recently used response is evicted.
const MAX_RESPONSES_PER_TOPIC: usize = 32;

/// What a requester lacks of a topic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Range {
    /// The relay's earlier states of a topic have distinct weights, so the difference identifies the
    /// requester's state whatever its cursor is.
    WeightDifference(u32),
    /// The hash of the requested logs.
    Requests(Hash),
}

impl Range {
    pub(super) fn from_requests(requests: &mut [LogRequest]) -> Self {
        requests.sort_unstable_by_key(|request| request.log_id);
        let mut hasher = blake3::Hasher::new();
        for request in requests {
            let sequence = request
                .remote_sequence
                .map_or(0, |known| u128::from(known) + 1);
            hasher.update(&request.log_id.0);
            hasher.update(&sequence.to_le_bytes());
        }
        Self::Requests(Hash(hasher.finalize().into()))
    }
}

/// What, besides the range, determines the bytes of a response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Variant {
    /// The fingerprint of the shared subscription.
    pub(super) fingerprint: Hash,
    pub(super) is_packed: bool,
    pub(super) has_excerpts: bool,
    pub(super) part: Option<PullPart>,
}

/// The batches of one response, in order.
pub(super) type EncodedBatches = Arc<[Box<[u8]>]>;

struct Response {
    variant: Variant,
    requests: Range,
    /// Set once a cursor pull has led to `requests`.
    alias: Option<Range>,
    batches: EncodedBatches,
}

#[derive(Default)]
struct CachedTopic {
    /// The most recently used one is last.
    responses: Vec<Response>,
    /// With their fingerprint.
    heads: Option<(Hash, Arc<[Head]>)>,
}

impl CachedTopic {
    fn compute_size(&self) -> usize {
        let responses = self.responses.iter();
        let head_bytes = (self.heads.as_ref()).map_or(0, |(_, heads)| size_of_val(&**heads));
        responses.fold(head_bytes, |sum, response| {
            sum + compute_size(&response.batches)
        })
    }
}

pub(super) struct ResponseCache {
    topics: LruCache<Topic, CachedTopic>,
    size_bytes: usize,
}

impl Default for ResponseCache {
    fn default() -> Self {
        Self {
            topics: LruCache::new_unbounded(),
            size_bytes: 0,
        }
    }
}

impl ResponseCache {
    /// Returns the response for `range`, and makes it that of `alias` too.
    pub(super) fn find_response(
        &mut self,
        topic: &Topic,
        variant: Variant,
        range: Range,
        alias: Option<Range>,
    ) -> Option<EncodedBatches> {
        let responses = &mut self.topics.get_mut(topic)?.responses;
        let index = responses.iter().rposition(|response| {
            // The excerpts of a response of one batch would arrive no sooner than the rest.
            let has_excerpts = variant.has_excerpts
                && (response.variant.has_excerpts || response.batches.len() > 1);
            (response.requests == range || response.alias == Some(range))
                && response.variant
                    == Variant {
                        has_excerpts,
                        ..variant
                    }
        })?;
        responses[index..].rotate_left(1);
        let response = responses.last_mut()?;
        response.alias = alias.or(response.alias);
        Some(response.batches.clone())
    }

    pub(super) fn insert_response(
        &mut self,
        topic: Topic,
        variant: Variant,
        (requests, alias): (Range, Option<Range>),
        batches: EncodedBatches,
    ) {
        self.modify_topic(topic, |CachedTopic { responses, .. }| {
            if responses.len() == MAX_RESPONSES_PER_TOPIC {
                responses.remove(0);
            }
            responses.reserve_exact(1);
            responses.push(Response {
                variant,
                requests,
                alias,
                batches,
            });
        });
    }

    pub(super) fn find_heads(&mut self, topic: &Topic, fingerprint: Hash) -> Option<Arc<[Head]>> {
        let (cached_fingerprint, heads) = self.topics.get(topic)?.heads.as_ref()?;
        (*cached_fingerprint == fingerprint).then(|| heads.clone())
    }

    pub(super) fn insert_heads(&mut self, topic: Topic, fingerprint: Hash, heads: Arc<[Head]>) {
        self.modify_topic(topic, |cached| cached.heads = Some((fingerprint, heads)));
    }

    /// Evicts the least recently used topics beyond [`MAX_RESPONSE_CACHE_BYTES`] afterwards.
    fn modify_topic(&mut self, topic: Topic, modify: impl FnOnce(&mut CachedTopic)) {
        let mut cached = self.topics.remove(&topic).unwrap_or_default();
        self.size_bytes -= cached.compute_size();
        modify(&mut cached);
        self.size_bytes += cached.compute_size();
        self.topics.insert(topic, cached);
        while self.size_bytes > MAX_RESPONSE_CACHE_BYTES
            && let Some((_, evicted)) = self.topics.remove_lru()
        {
            self.size_bytes -= evicted.compute_size();
        }
    }

    /// Drops the responses of `topic`, which may hold a deleted entry or be sealed under a replaced key.
    pub(super) fn remove_topic(&mut self, topic: &Topic) {
        if let Some(cached) = self.topics.remove(topic) {
            self.size_bytes -= cached.compute_size();
        }
    }
}

pub(super) fn compute_size(batches: &[Box<[u8]>]) -> usize {
    ENTRY_OVERHEAD_BYTES + batches.iter().map(|batch| batch.len()).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use shardfeed_core::UserId;

    use super::*;

    const VARIANT: Variant = Variant {
        fingerprint: Hash([0; 32]),
        is_packed: false,
        has_excerpts: false,
        part: None,
    };
    const RANGE: Range = Range::WeightDifference(1);

    #[test]
    fn a_full_cache_evicts_the_least_recently_used_topic() {
        let topics = [1, 2, 3].map(|byte| Topic::User(UserId([byte; 32])));
        let batches: EncodedBatches = [vec![0; MAX_RESPONSE_CACHE_BYTES / 3].into()].into();
        let mut cache = ResponseCache::default();
        cache.insert_response(topics[0], VARIANT, (RANGE, None), batches.clone());
        cache.insert_response(topics[1], VARIANT, (RANGE, None), batches.clone());
        cache.find_response(&topics[0], VARIANT, RANGE, None);
        cache.insert_response(topics[2], VARIANT, (RANGE, None), batches);
        assert_eq!(
            topics.map(|topic| cache.find_response(&topic, VARIANT, RANGE, None).is_some()),
            [true, false, true]
        );
        topics.iter().for_each(|topic| cache.remove_topic(topic));
        assert_eq!(cache.size_bytes, 0);
    }

    #[test]
    fn only_a_short_response_without_excerpts_answers_a_pull_with_them() {
        let topic = Topic::User(UserId::default());
        let with_excerpts = Variant {
            has_excerpts: true,
            ..VARIANT
        };
        for (stored, requested, batch_count, is_expected) in [
            (VARIANT, with_excerpts, 1, true),
            (VARIANT, with_excerpts, 2, false),
            (with_excerpts, VARIANT, 1, false),
            (with_excerpts, with_excerpts, 2, true),
        ] {
            let mut cache = ResponseCache::default();
            let batches = vec![Box::default(); batch_count].into();
            cache.insert_response(topic, stored, (RANGE, None), batches);
            let response = cache.find_response(&topic, requested, RANGE, None);
            assert_eq!(response.is_some(), is_expected);
        }
    }
}
