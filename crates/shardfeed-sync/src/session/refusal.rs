//! Topics whose data the storage policy refuses.
//!
//! A node names the refused authors in its pulls, so their data is not sent. It also tells its
//! neighbours, which report the refusal to their users and look for another path.

use std::collections::BTreeMap;
use std::ops::Bound;

use shardfeed_core::replica::{ImportOutcome, Origin, RefusalReason, Replica, ReplicaError};
use shardfeed_core::{Subscription, Topic, UserId};

use super::frame::TopicFrame;
use super::limits::{MAX_PENDING_TOPICS, MAX_REFUSED_AUTHORS, MAX_REFUSED_TOPICS, check_limit};
use super::negotiate::is_follow;
use super::node::NodeState;
use super::state::{Session, SharedTopic};
use super::{RefusalCounts, ReplicatorEvent, Result, SessionId};

/// The refusals of this node.
#[derive(Default)]
pub(super) struct LocalRefusals {
    topics: BTreeMap<Topic, Vec<(UserId, RefusalReason)>>,
    /// The topics whose reason changed since [`Self::pop_change`] returned them.
    changes: Vec<Topic>,
    last_checked: Option<Topic>,
    /// Whether every batch is refused, because the disk has no room for it.
    pub(super) is_disk_full: bool,
}

impl LocalRefusals {
    pub(super) fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    pub(super) fn count_topics(&self) -> usize {
        self.topics.len()
    }

    pub(super) fn get_reason(&self, topic: &Topic) -> Option<RefusalReason> {
        self.topics
            .get(topic)?
            .iter()
            .map(|(_, reason)| *reason)
            .min()
    }

    /// Asks the policy about the topic's owner, about `author` and about the authors that it refused
    /// before. Returns those that it refuses.
    pub(super) fn refresh_topic(
        &mut self,
        replica: &mut dyn Replica,
        topic: Topic,
        author: Option<UserId>,
    ) -> Result<Vec<(UserId, RefusalReason)>> {
        let previous_reason = self.get_reason(&topic);
        let known = self.topics.remove(&topic).into_iter().flatten();
        let known = known.filter(|(user_id, _)| *user_id != UserId::default());
        let mut authors: Vec<_> = match topic {
            Topic::User(owner) | Topic::Inbox(owner) => vec![owner],
            _ => known.map(|(user_id, _)| user_id).chain(author).collect(),
        };
        authors.sort_unstable();
        authors.dedup();
        let mut refusals = Vec::new();
        if self.is_disk_full {
            let owner = authors.drain(..).next().filter(|_| topic.is_public());
            refusals.push((owner.unwrap_or_default(), RefusalReason::StoreFull));
        }
        if replica.is_mirror_full(&topic) || self.is_disk_full && matches!(topic, Topic::Group(_)) {
            refusals.push((UserId::default(), RefusalReason::MirrorFull));
        }
        for user_id in authors
            .into_iter()
            .take(MAX_REFUSED_AUTHORS - refusals.len())
        {
            refusals.extend(
                replica
                    .check_author(&topic, &user_id)?
                    .map(|reason| (user_id, reason)),
            );
        }
        if !refusals.is_empty() && self.topics.len() < MAX_REFUSED_TOPICS {
            self.topics.insert(topic, refusals.clone());
        }
        if self.get_reason(&topic) != previous_reason {
            self.changes.push(topic);
        }
        Ok(refusals)
    }

    /// Imports `batches`, or counts each as one refused record while the disk is full.
    pub(super) fn import_batches(
        &self,
        replica: &mut dyn Replica,
        batches: &[(&Subscription, &[u8])],
        origin: Origin,
    ) -> std::result::Result<Vec<ImportOutcome>, ReplicaError> {
        if !self.is_disk_full {
            return replica.import_batches(batches, origin);
        }
        let refuse_batch = |(_, batch): &(_, &[u8])| ImportOutcome {
            refused_count: usize::from(!batch.is_empty()),
            ..ImportOutcome::default()
        };
        Ok(batches.iter().map(refuse_batch).collect())
    }

    /// Returns the next `count` topics of a round over all.
    pub(super) fn list_due_topics(&mut self, count: usize) -> Vec<Topic> {
        let start = self.last_checked.map_or(Bound::Unbounded, Bound::Excluded);
        let later = self.topics.range((start, Bound::Unbounded));
        let topics = later.chain(&self.topics).take(count.min(self.topics.len()));
        let topics: Vec<_> = topics.map(|(topic, _)| *topic).collect();
        self.last_checked = topics.last().copied();
        topics
    }

    pub(super) fn remove_topic(&mut self, topic: Topic) {
        self.changes
            .extend(self.topics.remove(&topic).map(|_| topic));
    }

    pub(super) fn pop_change(&mut self) -> Option<Topic> {
        self.changes.pop()
    }
}

/// The refusals that one end of a session has announced.
#[derive(Default)]
pub(super) struct AnnouncedRefusals {
    reasons: BTreeMap<Topic, RefusalReason>,
    counts: RefusalCounts,
}

impl AnnouncedRefusals {
    pub(super) fn contains_topic(&self, topic: &Topic) -> bool {
        self.reasons.contains_key(topic)
    }

    pub(super) fn get_reason(&self, topic: &Topic) -> Option<RefusalReason> {
        self.reasons.get(topic).copied()
    }

    pub(super) fn count_topics(&self) -> usize {
        self.reasons.len()
    }

    pub(super) fn get_counts(&self) -> &RefusalCounts {
        &self.counts
    }

    /// Returns whether the reason changed.
    pub(super) fn set_reason(&mut self, topic: Topic, reason: Option<RefusalReason>) -> bool {
        let previous = match reason {
            Some(reason) => {
                *self.counts.entry(reason).or_default() += 1;
                self.reasons.insert(topic, reason)
            }
            None => self.reasons.remove(&topic),
        };
        if let Some(count) = previous.and_then(|previous| self.counts.get_mut(&previous)) {
            *count -= 1;
            self.counts.retain(|_, count| *count > 0);
        }
        previous != reason
    }
}

impl Session {
    /// Tells a neighbour if this node's refusal of the topic has changed. After a refusal has ended,
    /// an advertisement makes the neighbour offer its data again.
    pub(super) fn announce_refusal(&mut self, node: &NodeState, shared: &SharedTopic) {
        let topic = shared.subscription.topic;
        let reason = node.refusals.get_reason(&topic);
        if self.peer.is_some() && self.sent_refusals.set_reason(topic, reason) {
            // A device does not reveal whom its user blocks. Of such a user it selects at most the root.
            let announced = reason.filter(|reason| {
                node.config.is_relay
                    || is_follow(&shared.subscription)
                    || *reason != RefusalReason::NotAdmitted
            });
            if announced == reason {
                self.outbox
                    .queue_topic_frame(shared.target, TopicFrame::Refusal(reason));
            }
            if reason.is_none() {
                self.pulls.clear_declined(&topic);
                self.advertisements.queue_topic(shared.target, false);
            }
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        node: &mut NodeState,
        topic: Topic,
        reason: Option<RefusalReason>,
    ) -> Result {
        if reason.is_some() {
            // The ack that follows may be for entries that the peer has evicted since.
            self.advertisements.cancel_receipt(&topic);
        }
        if let SessionId::Link(link) = self.id
            && self.received_refusals.set_reason(topic, reason)
            && node.topics.contains_key(&topic)
        {
            let is_refused = reason.is_some();
            node.events.push_back(ReplicatorEvent::RefusedByPeer {
                link,
                topic,
                is_refused,
            });
        }
        check_limit(
            "refused topics",
            self.received_refusals.count_topics(),
            MAX_PENDING_TOPICS,
        )
    }
}
