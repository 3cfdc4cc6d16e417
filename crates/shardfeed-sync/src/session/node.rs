//! The state that all sessions of a node share.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use hashlink::{LinkedHashMap, LruCache};
use shardfeed_core::replica::{Head, Replica, ReplicaError};
use shardfeed_core::{Hash, Instant, Secret, SeededRng, Selection, Subscription, Topic};

use super::fragment::PartialBatch;
use super::index::{KnownUsers, TopicIndex};
use super::limits::MAX_PARTIAL_BATCHES;
use super::locks::TopicLocks;
use super::negotiate::Binding;
use super::prefetch::Prefetches;
use super::recency::FirstFetch;
use super::refusal::LocalRefusals;
use super::replay::RecentChanges;
use super::response_cache::ResponseCache;
use super::state::SessionKind;
use super::table::Tag;
use super::{ReplicatorConfig, ReplicatorEvent, SessionConfig, SessionId, SyncCounters};
use crate::BytesByCause;

#[derive(PartialEq)]
pub(super) struct LocalTopic {
    pub(super) subscription: Arc<Subscription>,
    pub(super) key: Option<Secret>,
    /// Whether a device proposes it to its relays too.
    pub(super) includes_relays: bool,
}

/// Identifies a service inside this node. It is never sent.
pub(super) type ServiceId = Hash;

pub(super) struct LocalService {
    pub(super) key: Secret,
    pub(super) digest: Hash,
    /// Until when a circuit in progress postpones comparisons on LAN links.
    pub(super) busy_until: Option<Instant>,
}

pub(super) struct NodeState {
    pub(super) config: ReplicatorConfig,
    pub(super) tuning: SessionConfig,
    pub(super) rng: SeededRng,
    pub(super) now: Instant,
    pub(super) topics: BTreeMap<Topic, LocalTopic>,
    pub(super) services: BTreeMap<ServiceId, LocalService>,
    /// On a relay, its private topics and services by the tags with which devices offer them.
    pub(super) relay_tags: HashMap<Tag, (Secret, Binding)>,
    pub(super) index: TopicIndex,
    pub(super) known_users: KnownUsers,
    /// On a relay, the topics that have just got their first subscribing device.
    pub(super) newly_followed_topics: Vec<Topic>,
    pub(super) locks: TopicLocks,
    /// On a relay, the devices that recently delivered new records, by the time of the last.
    uploaders: LinkedHashMap<SessionId, Instant>,
    /// The sessions whose advertisements of backlog wait for the pacer.
    pub(super) delayed_sessions: VecDeque<SessionId>,
    pub(super) first_fetch: Option<FirstFetch>,
    pub(super) first_fetch_allowed_at: Instant,
    pub(super) response_cache: ResponseCache,
    cached_row_count: usize,
    pub(super) refusals: LocalRefusals,
    /// The incomplete topics whose excerpts were requested by a pull that made progress.
    pub(super) excerpted_topics: BTreeSet<Topic>,
    /// The groups that the user has just joined.
    pub(super) urgent_topics: BTreeSet<Topic>,
    /// The fragments of interrupted pulls.
    pub(super) partial_batches: LruCache<Topic, PartialBatch>,
    pub(super) prefetches: Prefetches,
    /// The arrival position up to which sessions have been told of changes.
    pub(super) committed_position: u64,
    /// The topics that received a live entry since the last commit.
    pub(super) live_topics: BTreeSet<Topic>,
    /// On a device, only its own writes.
    pub(super) recent_changes: RecentChanges,
    pub(super) events: VecDeque<ReplicatorEvent>,
    pub(super) counters: SyncCounters,
    pub(super) access_bytes: BytesByCause,
}

impl NodeState {
    pub(super) fn new(config: ReplicatorConfig, tuning: SessionConfig, rng: SeededRng) -> Self {
        Self {
            config,
            tuning,
            rng,
            now: Instant::ZERO,
            topics: BTreeMap::new(),
            services: BTreeMap::new(),
            relay_tags: HashMap::new(),
            index: TopicIndex::default(),
            known_users: KnownUsers::default(),
            newly_followed_topics: Vec::new(),
            locks: TopicLocks::default(),
            uploaders: LinkedHashMap::new(),
            delayed_sessions: VecDeque::new(),
            first_fetch: None,
            first_fetch_allowed_at: Instant::ZERO,
            response_cache: ResponseCache::default(),
            cached_row_count: 0,
            refusals: LocalRefusals::default(),
            excerpted_topics: BTreeSet::new(),
            urgent_topics: BTreeSet::new(),
            partial_batches: LruCache::new(MAX_PARTIAL_BATCHES),
            prefetches: Prefetches::default(),
            committed_position: 0,
            live_topics: BTreeSet::new(),
            recent_changes: RecentChanges::default(),
            events: VecDeque::new(),
            counters: SyncCounters::default(),
            access_bytes: BytesByCause::default(),
        }
    }

    /// Records that a pull of `session` stored `stored_bytes`.
    pub(super) fn record_progress(
        &mut self,
        session: SessionId,
        kind: SessionKind,
        stored_bytes: u64,
    ) {
        self.locks.record_progress(session, stored_bytes);
        if kind == SessionKind::Downlink {
            self.uploaders.insert(session, self.now);
        }
    }

    /// Returns the expected bytes that a relay may have requested from a device. An empty relay is offered
    /// every topic by thousands of them, which would fill its input queues. A stalled one takes no share.
    pub(super) fn compute_upload_window(&mut self, session: SessionId) -> usize {
        let tuning = &self.tuning;
        while (self.uploaders.front())
            .is_some_and(|(_, time)| self.now - *time >= tuning.upload_activity_timeout)
        {
            self.uploaders.pop_front();
        }
        let share_bytes = (self.uploaders.get(&session))
            .map_or(0, |_| tuning.upload_window_bytes / self.uploaders.len());
        share_bytes
            .min(tuning.pull_window_bytes)
            .max(tuning.slow_message_bytes)
    }

    /// Lists the heads of `subscription`. A relay reads them once for all of its devices.
    pub(super) fn list_heads(
        &mut self,
        replica: &mut dyn Replica,
        kind: SessionKind,
        subscription: &Subscription,
    ) -> Result<Arc<[Head]>, ReplicaError> {
        if kind != SessionKind::Downlink {
            return Ok(replica.list_heads(subscription)?.into());
        }
        let (topic, fingerprint) = (subscription.topic, replica.get_fingerprint(subscription)?);
        if let Some(heads) = self.response_cache.find_heads(&topic, fingerprint) {
            self.cached_row_count = self.cached_row_count.wrapping_add(heads.len());
            return Ok(heads);
        }
        let heads: Arc<[Head]> = replica.list_heads(subscription)?.into();
        (self.response_cache).insert_heads(topic, fingerprint, heads.clone());
        Ok(heads)
    }

    /// Returns a wrapping count of the rows read so far, from the replica or from the cache.
    pub(super) fn count_read_rows(&self, replica: &dyn Replica) -> usize {
        (replica.get_read_row_count()).wrapping_add(self.cached_row_count)
    }

    /// Whether this node replicates `topic` without subscribing to it.
    pub(super) fn is_implicit_topic(&self, topic: &Topic) -> bool {
        self.config.is_relay && topic.is_public()
    }

    /// Whether `shared` includes all of the local subscription to its topic.
    pub(super) fn is_covered_by(&self, shared: &Subscription) -> bool {
        self.topics.get(&shared.topic).is_some_and(|local| {
            let selection = &local.subscription.selection;
            *selection == shared.selection || selection.intersect(&shared.selection) == *selection
        })
    }

    /// Reports that both ends of `session` held the same part `shared`, and the peer's receipt
    /// for `stored_position`.
    pub(super) fn report_synced(
        &mut self,
        session: SessionId,
        shared: &Subscription,
        stored_position: Option<u64>,
    ) {
        let topic = shared.topic;
        let is_covered = self.is_covered_by(shared);
        if is_covered {
            self.events
                .push_back(ReplicatorEvent::TopicSynced { session, topic });
        }
        if let Some(position) = stored_position
            && !self.is_implicit_topic(&topic)
            && (is_covered || shared.selection == Selection::AllPurposes)
        {
            self.events
                .push_back(ReplicatorEvent::PeerStored { topic, position });
        }
    }
}
