//! The state that all sessions of a node share.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hashlink::LruCache;
use shardfeed_core::{Hash, Instant, Secret, SeededRng, Selection, Subscription, Topic};

use super::fetch::FetchCoordinator;
use super::fragment::PartialBatch;
use super::index::TopicIndex;
use super::limits::MAX_PARTIAL_BATCHES;
use super::pull::deferred::PullPermits;
use super::refusal::LocalRefusals;
use super::response_cache::ResponseCache;
use super::{ReplicatorConfig, ReplicatorEvent, SessionId, SyncCounters};
use crate::LinkId;

#[derive(PartialEq)]
pub(super) struct LocalTopic {
    pub(super) subscription: Arc<Subscription>,
    pub(super) key: Option<Secret>,
}

/// Identifies a service inside this node. It is never sent.
pub(super) type ServiceId = Hash;

pub(super) struct LocalService {
    pub(super) key: Secret,
    pub(super) digest: Hash,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Timer {
    /// Concurrent claims of the topic have had time to arrive.
    Claim(Topic),
    /// Delayed advertisements are due.
    Advertise,
    /// Detects stalls, retries services and saves the peer state.
    Maintenance,
}

pub(super) struct NodeState {
    pub(super) config: ReplicatorConfig,
    pub(super) rng: SeededRng,
    pub(super) now: Instant,
    pub(super) topics: BTreeMap<Topic, LocalTopic>,
    pub(super) services: BTreeMap<ServiceId, LocalService>,
    pub(super) index: TopicIndex,
    /// The links on which neither end is a relay.
    pub(super) lan_links: BTreeSet<LinkId>,
    /// On a relay, the topics whose number of subscribing devices has just raised their priority.
    pub(super) newly_followed_topics: Vec<(Topic, usize)>,
    /// On a relay, the number of sessions with devices.
    pub(super) downlink_count: u32,
    pub(super) fetches: FetchCoordinator,
    pub(super) pull_permits: PullPermits,
    pub(super) response_cache: ResponseCache,
    pub(super) refusals: LocalRefusals,
    /// The fragments of interrupted pulls.
    pub(super) partial_batches: LruCache<Topic, PartialBatch>,
    /// The arrival position up to which sessions have been told of changes.
    pub(super) committed_position: u64,
    /// The arrival position when the first link opened.
    pub(super) initial_position: Option<u64>,
    /// The topics that received a push since the last commit.
    pub(super) pushed_topics: BTreeSet<Topic>,
    pub(super) timers: BTreeSet<(Instant, SessionId, Timer)>,
    pub(super) events: VecDeque<ReplicatorEvent>,
    pub(super) counters: SyncCounters,
}

impl NodeState {
    pub(super) fn new(config: ReplicatorConfig, rng: SeededRng) -> Self {
        Self {
            config,
            rng,
            now: Instant::ZERO,
            topics: BTreeMap::new(),
            services: BTreeMap::new(),
            index: TopicIndex::default(),
            lan_links: BTreeSet::new(),
            newly_followed_topics: Vec::new(),
            downlink_count: 0,
            fetches: FetchCoordinator::default(),
            pull_permits: PullPermits::default(),
            response_cache: ResponseCache::default(),
            refusals: LocalRefusals::default(),
            partial_batches: LruCache::new(MAX_PARTIAL_BATCHES),
            committed_position: 0,
            initial_position: None,
            pushed_topics: BTreeSet::new(),
            timers: BTreeSet::new(),
            events: VecDeque::new(),
            counters: SyncCounters::default(),
        }
    }

    pub(super) fn set_timer(&mut self, delay: Duration, session: SessionId, timer: Timer) {
        self.timers.insert((self.now + delay, session, timer));
    }

    /// Whether this node replicates `topic` without subscribing to it.
    pub(super) fn is_implicit_topic(&self, topic: &Topic) -> bool {
        self.config.is_relay && topic.is_public()
    }

    pub(super) fn has_lan_subscriber(&self, topic: &Topic) -> bool {
        self.index
            .list_slots(topic)
            .iter()
            .any(|(link, _)| self.lan_links.contains(link))
    }

    /// Whether `shared` includes all of the local subscription to its topic.
    pub(super) fn is_covered_by(&self, shared: &Subscription) -> bool {
        self.topics.get(&shared.topic).is_some_and(|local| {
            let selection = &local.subscription.selection;
            *selection == shared.selection || selection.intersect(&shared.selection) == *selection
        })
    }

    /// Reports that both ends of `session` held the same part `shared` at `position`.
    pub(super) fn report_synced(
        &mut self,
        session: SessionId,
        shared: &Subscription,
        position: u64,
    ) {
        let topic = shared.topic;
        let is_covered = self.is_covered_by(shared);
        if is_covered {
            self.events
                .push_back(ReplicatorEvent::TopicSynced { session, topic });
        }
        if !self.is_implicit_topic(&topic)
            && (is_covered || shared.selection == Selection::AllPurposes)
        {
            self.events
                .push_back(ReplicatorEvent::PeerStored { topic, position });
        }
    }
}
