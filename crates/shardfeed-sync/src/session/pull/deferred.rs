//! Limits a relay's pulls from devices of users that it lacks entirely.
//!
//! An empty relay is offered every topic by thousands of devices at once. Pulling them all would fill
//! its input queues, which also carry forwarded traffic, and lock the topics against other relays.
//! So these advertisements wait in a compact form, and sessions take turns at a few permits.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardfeed_core::replica::Replica;
use shardfeed_core::{Instant, Selection, Topic};

use super::order::RECENT_ORDER;
use crate::session::frame::{Target, TopicState};
use crate::session::node::NodeState;
use crate::session::state::{Session, SharedTopic};
use crate::session::table::SlotId;
use crate::session::{Result, SessionId};

/// The number of permits of one relay.
pub(in crate::session) const MAX_PULL_PERMITS: usize = 64;
/// A slower pull continues without its permit, so stalled devices cannot hold all of them.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(3);

/// The permits of all sessions.
#[derive(Default)]
pub(in crate::session) struct PullPermits {
    /// Ordered by expiry.
    granted: VecDeque<(Instant, SessionId, Topic)>,
    /// The sessions with deferred advertisements, in the order of their turns.
    waiters: VecDeque<SessionId>,
}

impl PullPermits {
    /// Returns the session whose turn it is, if a permit is available.
    pub(in crate::session) fn pop_waiter(&mut self, now: Instant) -> Option<SessionId> {
        self.waiters.front()?;
        self.granted.pop_front_if(|(expiry, ..)| *expiry <= now);
        self.waiters
            .pop_front_if(|_| self.granted.len() < MAX_PULL_PERMITS)
    }

    pub(in crate::session) fn poll_timeout(&self) -> Option<Instant> {
        self.waiters.front()?;
        self.granted.front().map(|(expiry, ..)| *expiry)
    }

    pub(super) fn release_permit(&mut self, session: SessionId, topic: Topic) {
        self.granted
            .retain(|(_, holder, held_topic)| *holder != session || *held_topic != topic);
    }
}

/// The advertisements of one session that wait for a permit.
#[derive(Default)]
pub(super) struct DeferredPulls {
    states: BTreeMap<SlotId, TopicState>,
    /// May include slots that have left `states`.
    queue: VecDeque<SlotId>,
    /// Whether the session is in [`PullPermits::waiters`].
    is_waiting: bool,
}

impl DeferredPulls {
    pub(super) fn count_slots(&self) -> usize {
        self.queue.len()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.states.is_empty()
    }

    pub(super) fn remove_target(&mut self, target: Target) -> Option<TopicState> {
        let Target::Slot(slot) = target else {
            return None;
        };
        let state = self.states.remove(&slot)?;
        if self.states.is_empty() {
            (self.states, self.queue) = Default::default();
        }
        Some(state)
    }
}

impl Session {
    /// A device advertises its most recently changed topics first. Its own topic, and one that it
    /// advertises again, go ahead of those.
    pub(super) fn defer_pull(
        &mut self,
        node: &mut NodeState,
        slot: SlotId,
        selection: &Selection,
        remote: TopicState,
    ) {
        let deferred = &mut self.pulls.deferred;
        if deferred.states.insert(slot, remote).is_some() || *selection == Selection::Complete {
            deferred.queue.push_front(slot);
        } else {
            deferred.queue.push_back(slot);
        }
        if !std::mem::replace(&mut deferred.is_waiting, true) {
            node.pull_permits.waiters.push_back(self.id);
        }
    }

    /// Uses the turn that [`PullPermits::pop_waiter`] gave this session.
    pub(in crate::session) fn queue_deferred_pull(&mut self, node: &mut NodeState) {
        while let Some(target) = self.pulls.deferred.queue.pop_front().map(Target::Slot) {
            if let Some((shared, remote)) = self.take_deferred_pull(target) {
                let topic = shared.subscription.topic;
                self.pulls.insert_pull(topic, remote, RECENT_ORDER);
                let permit = (node.now + PERMIT_TIMEOUT, self.id, topic);
                node.pull_permits.granted.push_back(permit);
                break;
            }
        }
        self.pulls.deferred.is_waiting = !self.pulls.deferred.is_empty();
        if self.pulls.deferred.is_waiting {
            node.pull_permits.waiters.push_back(self.id);
        }
    }

    /// Accounts for a change of `target` from another origin. Returns `true` if that completed a
    /// deferred pull. If the states still differ, the pull is queued and needs no permit.
    pub(in crate::session) fn review_deferred_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        target: Target,
    ) -> Result<bool> {
        let Some((shared, remote)) = self.take_deferred_pull(target) else {
            return Ok(false);
        };
        let is_equal = self.read_state(replica, &shared.subscription)?.digest == remote.digest;
        if is_equal {
            self.complete_pull(node, replica, &shared);
        } else {
            let topic = shared.subscription.topic;
            self.pulls.insert_pull(topic, remote, RECENT_ORDER);
        }
        Ok(is_equal)
    }

    pub(in crate::session) fn take_deferred_pull(
        &mut self,
        target: Target,
    ) -> Option<(SharedTopic, TopicState)> {
        let remote = self.pulls.deferred.remove_target(target)?;
        Some((self.resolve_target(target)?, remote))
    }
}
