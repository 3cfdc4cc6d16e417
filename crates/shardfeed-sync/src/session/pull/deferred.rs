//! Limits a relay's pulls from devices of users that it lacks entirely.
//!
//! An empty relay is offered every topic by thousands of devices at once. Pulling them all would fill
//! its input queues, which also carry forwarded traffic, and lock the topics against other relays.
//! So these advertisements wait in a compact form, and sessions take turns at a few permits.

use std::collections::btree_map::Entry;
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
/// [`Urgency::Backlog`] goes first while it holds fewer permits than this, so it cannot starve.
const MIN_BACKLOG_PERMITS: usize = 32;
/// It gets further permits only while fewer than this many are in use in total.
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

struct Permit {
    expiry: Instant,
    session: SessionId,
    topic: Topic,
}

/// The permits of one [`Urgency`].
#[derive(Default)]
struct PermitPool {
    /// Ordered by expiry.
    granted: VecDeque<Permit>,
    /// The pulls that got a permit and have not ended, also after it has expired.
    open_pulls: BTreeMap<SessionId, Vec<Topic>>,
    /// The sessions with deferred advertisements, in the order of their turns.
    waiters: VecDeque<SessionId>,
}

impl PermitPool {
    fn remove_expired_permits(&mut self, now: Instant) {
        let is_expired = |permit: &mut Permit| permit.expiry <= now;
        while self.granted.pop_front_if(is_expired).is_some() {}
    }

    /// Removes the first waiter with the fewest open pulls. With plain turns, all permits would
    /// accumulate at the slowest sessions.
    fn pop_waiter(&mut self) -> Option<SessionId> {
        let mut best = (usize::MAX, 0);
        for (index, waiter) in self.waiters.iter().enumerate() {
            best = best.min((self.open_pulls.get(waiter).map_or(0, Vec::len), index));
            if best.0 == 0 {
                break;
            }
        }
        self.waiters.remove(best.1)
    }
}

/// The permits of all sessions, indexed by [`Urgency`].
#[derive(Default)]
pub(in crate::session) struct PullPermits {
    pools: [PermitPool; 2],
}

impl PullPermits {
    /// Returns the session whose turn it is, if a permit is available.
    pub(in crate::session) fn pop_waiter(&mut self, now: Instant) -> Option<(SessionId, Urgency)> {
        let [recent, backlog] = &mut self.pools;
        recent.remove_expired_permits(now);
        backlog.remove_expired_permits(now);
        let granted_count = recent.granted.len() + backlog.granted.len();
        let is_reserved =
            !backlog.waiters.is_empty() && backlog.granted.len() < MIN_BACKLOG_PERMITS;
        let (urgency, limit) = if is_reserved {
            (Urgency::Backlog, MAX_PULL_PERMITS)
        } else if recent.waiters.is_empty() {
            (Urgency::Backlog, MAX_BACKLOG_PERMITS)
        } else {
            (Urgency::Recent, MAX_PULL_PERMITS)
        };
        if granted_count >= limit {
            return None;
        }
        Some((self.pools[urgency as usize].pop_waiter()?, urgency))
    }

    pub(in crate::session) fn poll_timeout(&self) -> Option<Instant> {
        self.pools.iter().find_map(|pool| pool.waiters.front())?;
        let oldest = self.pools.iter().filter_map(|pool| pool.granted.front());
        oldest.map(|permit| permit.expiry).min()
    }

    pub(super) fn release_permit(&mut self, session: SessionId, topic: Topic) {
        for pool in &mut self.pools {
            pool.granted
                .retain(|permit| permit.session != session || permit.topic != topic);
            if let Entry::Occupied(mut topics) = pool.open_pulls.entry(session) {
                topics.get_mut().retain(|open_topic| *open_topic != topic);
                if topics.get().is_empty() {
                    topics.remove();
                }
            }
        }
    }
}

/// The advertisements of one session that wait for a permit.
#[derive(Default)]
pub(super) struct DeferredPulls {
    states: BTreeMap<SlotId, TopicState>,
    /// One per [`Urgency`]. They may include slots that have left `states`.
    queues: [VecDeque<SlotId>; 2],
    /// Whether the session is in [`PermitPool::waiters`] of each [`Urgency`].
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
            node.pull_permits.pools[index].waiters.push_back(self.id);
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
                let pool = &mut node.pull_permits.pools[index];
                pool.open_pulls.entry(self.id).or_default().push(topic);
                pool.granted.push_back(Permit {
                    expiry: node.now + PERMIT_TIMEOUT,
                    session: self.id,
                    topic,
                });
                break;
            }
        }
        let deferred = &mut self.pulls.deferred;
        deferred.is_waiting[index] = !deferred.queues[index].is_empty();
        if deferred.is_waiting[index] {
            node.pull_permits.pools[index].waiters.push_back(self.id);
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
