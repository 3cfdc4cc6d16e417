//! Keeps the sessions and the caller informed of what the storage policy refuses.

use shardfeed_core::replica::{ImportOutcome, Origin, RefusalReason, Replica, ReplicaError};
use shardfeed_core::{Instant, Subscription, Topic};

use super::Replicator;
use crate::LinkId;
use crate::session::limits::MAX_REFUSED_TOPICS;
use crate::session::{RefusalCounts, ReplicatorEvent, SessionId};

/// A refusal also ends without a change of the policy, when space is freed.
const TOPICS_PER_CHECK: usize = 4_096;

impl Replicator {
    /// Pulls again what the replica refused. Call it after a quota or block list was relaxed.
    pub fn retry_refused(&mut self, now: Instant, replica: &mut dyn Replica) {
        self.node.now = now;
        self.recheck_refusals(replica, usize::MAX);
    }

    /// While `is_disk_full`, this node refuses every topic, so that the router forwards it. Call
    /// [`Self::retry_refused`] afterwards.
    pub fn set_disk_full(&mut self, is_disk_full: bool) {
        self.node.refusals.is_disk_full = is_disk_full;
    }

    /// Imports a `batch` that came without a session, unless the disk is full.
    pub(crate) fn import_batch(
        &self,
        replica: &mut dyn Replica,
        subscription: &Subscription,
        batch: &[u8],
        origin: Origin,
    ) -> Result<ImportOutcome, ReplicaError> {
        Ok((self.node.refusals).import_batches(replica, &[(subscription, batch)], origin)?[0])
    }

    /// Asks the replica whether it refuses `topic`, and tells the neighbours of a change.
    pub fn recheck_refusal(&mut self, now: Instant, replica: &mut dyn Replica, topic: Topic) {
        self.node.now = now;
        self.refresh_refusal(replica, topic);
        self.announce_refusals();
    }

    fn refresh_refusal(&mut self, replica: &mut dyn Replica, topic: Topic) {
        if let Err(error) = self.node.refusals.refresh_topic(replica, topic, None) {
            tracing::warn!(%error, "cannot review a refused topic");
        }
    }

    /// Whether this node, or the neighbour on `link` if that is given, refuses data of `topic`.
    pub fn is_refused(&self, link: Option<LinkId>, topic: &Topic) -> bool {
        let session = link.and_then(|link| self.sessions.get(&SessionId::Link(link)));
        self.node.refusals.get_reason(topic).is_some()
            || session.is_some_and(|session| session.received_refusals.contains_topic(topic))
    }

    /// Returns the topics that the neighbour on `link` refuses, and then those that this node refuses from it.
    pub fn count_refusals(&self, link: LinkId) -> (RefusalCounts, RefusalCounts) {
        self.sessions
            .get(&SessionId::Link(link))
            .map_or_else(Default::default, |session| {
                (
                    session.received_refusals.get_counts().clone(),
                    session.sent_refusals.get_counts().clone(),
                )
            })
    }

    pub(super) fn recheck_due_refusals(&mut self, replica: &mut dyn Replica) {
        let now = self.node.now;
        if self
            .refusal_check_at
            .take_if(|check_at| *check_at <= now)
            .is_some()
        {
            self.recheck_refusals(replica, TOPICS_PER_CHECK);
        }
    }

    fn recheck_refusals(&mut self, replica: &mut dyn Replica, topic_count: usize) {
        for topic in self.node.refusals.list_due_topics(topic_count) {
            let is_announced =
                |(id, _): &(SessionId, _)| self.sessions[id].sent_refusals.contains_topic(&topic);
            // A follower that connects later must learn that this node does not store the topic.
            let is_evicted = topic.is_public()
                && self.node.refusals.get_reason(&topic) == Some(RefusalReason::StoreFull);
            // A relay forwards the topic, and may have heard of it only over a circuit.
            let is_forwarded = topic.is_public()
                && self.node.config.is_relay
                && self.node.refusals.count_topics() < MAX_REFUSED_TOPICS / 2;
            if !is_evicted
                && !is_forwarded
                && !self.node.topics.contains_key(&topic)
                && !self.list_sessions(topic).iter().any(is_announced)
            {
                self.node.refusals.remove_topic(topic);
            } else {
                self.refresh_refusal(replica, topic);
            }
        }
        self.announce_refusals();
    }

    /// Another relay hears of a refusal only when it offers the topic.
    pub(super) fn announce_refusals(&mut self) {
        while let Some(topic) = self.node.refusals.pop_change() {
            let is_refused = self.node.refusals.get_reason(&topic).is_some();
            self.node
                .events
                .push_back(ReplicatorEvent::Refused { topic, is_refused });
            // A relay that never heard of an eviction would not offer the topic again.
            if !is_refused && topic.is_public() {
                self.advertise_topic(topic);
            }
            for (id, target) in self.list_sessions(topic) {
                if let Some(session) = self.sessions.get_mut(&id)
                    && (target.is_slot() || session.sent_refusals.contains_topic(&topic))
                    && let Some(shared) = session.resolve_target(target)
                {
                    session.announce_refusal(&self.node, &shared);
                    self.ready.insert(id);
                }
            }
        }
        if !self.node.refusals.is_empty() {
            self.refusal_check_at
                .get_or_insert(self.node.now + self.node.tuning.maintenance_interval);
        }
    }
}
