//! Limits how many groups a mirror joins at a time.
//!
//! With thousands of control sessions open, each outlasts the router's timeouts and is started
//! again, and hardly any finishes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardfeed_core::group::GroupDescriptor;
use shardfeed_core::{GroupId, Instant, UserId};

/// A user without a running join gets one beyond this, so stalled joins delay no other user.
const MAX_RUNNING_JOINS: usize = 128;
/// After this long, a join goes on without counting against the limit.
const JOIN_TIMEOUT: Duration = Duration::from_secs(20);
/// Further requests are dropped. Members repeat them.
const MAX_WAITING_JOINS: usize = 65_536;

/// A group's descriptor, and the admission of the mirror's membership.
pub(super) type Join = (GroupDescriptor, u32);

#[derive(Default)]
pub(super) struct JoinQueue {
    /// The user who asked for each running join, and when it stops counting.
    running: BTreeMap<GroupId, (UserId, Instant)>,
    waiting: BTreeMap<(UserId, GroupId), Join>,
    /// The users in `waiting`, in the order of their turns.
    user_ids: VecDeque<UserId>,
}

impl JoinQueue {
    /// Returns `join` if it may start now, and otherwise queues it.
    pub(super) fn admit_join(&mut self, user_id: UserId, join: Join) -> Option<Join> {
        let has_waiting = self.find_waiting(user_id).is_some();
        let has_capacity = self.running.len() < MAX_RUNNING_JOINS && self.waiting.is_empty();
        if has_capacity
            || self
                .running
                .values()
                .all(|(running_id, _)| *running_id != user_id)
        {
            return Some(join);
        }
        if self.waiting.len() < MAX_WAITING_JOINS {
            self.user_ids.extend((!has_waiting).then_some(user_id));
            self.waiting
                .insert((user_id, join.0.compute_group_id()), join);
        }
        None
    }

    pub(super) fn start_join(&mut self, now: Instant, user_id: UserId, group_id: GroupId) {
        self.running.insert(group_id, (user_id, now + JOIN_TIMEOUT));
    }

    /// Returns whether that lets a waiting join start.
    pub(super) fn finish_join(&mut self, group_id: GroupId) -> bool {
        self.running.remove(&group_id).is_some() && !self.waiting.is_empty()
    }

    /// Returns the next waiting join, if it may start.
    pub(super) fn pop_join(&mut self, now: Instant) -> Option<(UserId, Join)> {
        self.running.retain(|_, (_, deadline)| *deadline > now);
        if self.running.len() >= MAX_RUNNING_JOINS {
            return None;
        }
        let user_id = self.user_ids.pop_front()?;
        let join = self.waiting.remove(&self.find_waiting(user_id)?)?;
        self.user_ids
            .extend(self.find_waiting(user_id).map(|_| user_id));
        Some((user_id, join))
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.running.values().map(|(_, deadline)| *deadline).min()
    }

    fn find_waiting(&self, user_id: UserId) -> Option<(UserId, GroupId)> {
        let (key, _) = self.waiting.range((user_id, GroupId([0; 32]))..).next()?;
        (key.0 == user_id).then_some(*key)
    }
}
