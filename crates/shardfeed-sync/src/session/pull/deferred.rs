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
pub(in crate::session) const MAX_PULL_PERMITS: usize = 256;
/// [`Urgency::Backlog`] gets a permit only while fewer than this many are in use.
const MAX_BACKLOG_PERMITS: usize = 64;
/// A slower pull continues without its permit, so stalled devices cannot hold all of them.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A device advertises its latest changes first. This many have [`Urgency::Recent`].
const RECENT_TOPIC_COUNT: usize = 4;

/// How likely it is that only the device holds the advertised entries.
#[derive(Clone, Copy)]
pub(in crate::session) enum Urgency {
    /// The device's own user, one of its latest changes, or a topic that it advertised again.
    Recent,
    Backlog,
}

/// The permits of all sessions.
#[derive(Default)]
pub(in crate::session) struct PullPermits {
    /// Ordered by expiry.
    granted: VecDeque<(Instant, SessionId, Topic)>,
    /// For each [`Urgency`], the sessions with deferred advertisements, in the order of their turns.
    waiters: [VecDeque<SessionId>; 2],
}

impl PullPermits {
    /// Returns the session whose turn it is, if a permit is available.
    pub(in crate::session) fn pop_waiter(&mut self, now: Instant) -> Option<(SessionId, Urgency)> {
        let (urgency, limit) = match self.waiters.each_ref().map(VecDeque::is_empty) {
            [true, true] => return None,
            [true, false] => (Urgency::Backlog, MAX_BACKLOG_PERMITS),
            [false, _] => (Urgency::Recent, MAX_PULL_PERMITS),
        };
        while self
            .granted
            .pop_front_if(|(expiry, ..)| *expiry <= now)
            .is_some()
        {}
        let session =
            self.waiters[urgency as usize].pop_front_if(|_| self.granted.len() < limit)?;
        Some((session, urgency))
    }

    pub(in crate::session) fn poll_timeout(&self) -> Option<Instant> {
        self.waiters.iter().find_map(VecDeque::front)?;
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
    /// One per [`Urgency`]. They may include slots that have left `states`.
    queues: [VecDeque<SlotId>; 2],
    /// Whether the session is in each queue of [`PullPermits::waiters`].
    is_waiting: [bool; 2],
}

impl DeferredPulls {
    pub(super) fn count_slots(&self) -> usize {
        self.queues.iter().map(VecDeque::len).sum()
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
            (self.states, self.queues) = Default::default();
        }
        Some(state)
    }
}

impl Session {
    pub(super) fn defer_pull(
        &mut self,
        node: &mut NodeState,
        slot: SlotId,
        selection: &Selection,
        remote: TopicState,
    ) {
        let deferred = &mut self.pulls.deferred;
        let is_recent = deferred.states.insert(slot, remote).is_some()
            || deferred.states.len() <= RECENT_TOPIC_COUNT
            || *selection == Selection::Complete;
        let index = if is_recent {
            Urgency::Recent
        } else {
            Urgency::Backlog
        } as usize;
        if *selection == Selection::Complete {
            deferred.queues[index].push_front(slot);
        } else {
            deferred.queues[index].push_back(slot);
        }
        if !std::mem::replace(&mut deferred.is_waiting[index], true) {
            node.pull_permits.waiters[index].push_back(self.id);
        }
    }

    /// Uses the turn that [`PullPermits::pop_waiter`] gave this session.
    pub(in crate::session) fn queue_deferred_pull(
        &mut self,
        node: &mut NodeState,
        urgency: Urgency,
    ) {
        let index = urgency as usize;
        while let Some(slot) = self.pulls.deferred.queues[index].pop_front() {
            if let Some((shared, remote)) = self.take_deferred_pull(Target::Slot(slot)) {
                let topic = shared.subscription.topic;
                self.pulls.insert_pull(topic, remote, RECENT_ORDER);
                let permit = (node.now + PERMIT_TIMEOUT, self.id, topic);
                node.pull_permits.granted.push_back(permit);
                break;
            }
        }
        let deferred = &mut self.pulls.deferred;
        deferred.is_waiting[index] = !deferred.queues[index].is_empty();
        if deferred.is_waiting[index] {
            node.pull_permits.waiters[index].push_back(self.id);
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
