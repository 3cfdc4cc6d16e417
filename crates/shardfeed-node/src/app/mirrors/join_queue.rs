//! Limits how many groups a mirror joins and fetches at a time.
//!
//! With thousands of transfers open, each outlasts its timeouts and is started again, and everything
//! that the relay forwards waits behind them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardfeed_core::group::GroupDescriptor;
use shardfeed_core::{GroupId, Instant, UserId};

/// The limit on the total weight of one lane's running joins.
const MAX_RUNNING_WEIGHT: usize = 128;
/// A group with at least this many members is large, and weighs 1 for each multiple.
const MEMBERS_PER_WEIGHT: usize = 64;
const MAX_JOIN_WEIGHT: usize = 32;
/// The large joins of one user at a time. More would fill the uplink of that user's phone, on which
/// the other members wait for the same keys.
const MAX_LARGE_JOINS_PER_USER: usize = 2;
/// After this long, a join goes on without counting against the limit.
const JOIN_TIMEOUT: Duration = Duration::from_secs(20);
/// Further requests for one lane are dropped. Members repeat them.
const MAX_WAITING_JOINS: usize = 65_536;

/// What a member has stated about a group.
pub(super) struct Join {
    pub(super) descriptor: GroupDescriptor,
    /// The admission of the mirror's membership.
    pub(super) admission: u32,
    pub(super) member_count: usize,
}

struct RunningJoin {
    user_id: UserId,
    weight: usize,
    deadline: Instant,
}

#[derive(Default)]
struct Lane {
    running: BTreeMap<GroupId, RunningJoin>,
    waiting: BTreeMap<(UserId, GroupId), Join>,
    /// The users in `waiting`, in the order of their turns.
    user_ids: VecDeque<UserId>,
}

/// One lane for small groups and one for large ones, so that a direct chat waits for no long transfer.
#[derive(Default)]
pub(super) struct JoinQueue([Lane; 2]);

pub(super) fn is_large(member_count: usize) -> bool {
    member_count >= MEMBERS_PER_WEIGHT
}

impl JoinQueue {
    /// Returns `join` if it may start now, and otherwise queues it. A user without a running join of a
    /// small group gets one beyond the limit, so stalled joins delay no other user's chat.
    pub(super) fn admit_join(&mut self, user_id: UserId, join: Join) -> Option<Join> {
        let lane = &mut self.0[usize::from(is_large(join.member_count))];
        let key = (user_id, join.descriptor.compute_group_id());
        let may_start = match is_large(join.member_count) {
            true => lane.has_capacity() && lane.count_running(user_id) < MAX_LARGE_JOINS_PER_USER,
            false => {
                lane.has_capacity() && lane.waiting.is_empty() || lane.count_running(user_id) == 0
            }
        };
        if may_start {
            return Some(join);
        }
        if lane.waiting.len() < MAX_WAITING_JOINS {
            if lane.find_waiting(user_id).is_none() {
                lane.user_ids.push_back(user_id);
            }
            lane.waiting.insert(key, join);
        }
        None
    }

    pub(super) fn start_join(
        &mut self,
        now: Instant,
        user_id: UserId,
        group_id: GroupId,
        member_count: usize,
    ) {
        let join = RunningJoin {
            user_id,
            weight: (member_count / MEMBERS_PER_WEIGHT).clamp(1, MAX_JOIN_WEIGHT),
            deadline: now + JOIN_TIMEOUT,
        };
        let lane = &mut self.0[usize::from(is_large(member_count))];
        lane.running.insert(group_id, join);
    }

    /// Returns whether that may let a waiting join start.
    pub(super) fn finish_join(&mut self, group_id: GroupId) -> bool {
        let mut lanes = self.0.iter_mut();
        lanes.any(|lane| lane.running.remove(&group_id).is_some() && !lane.waiting.is_empty())
    }

    /// Returns the next waiting join, if it may start.
    pub(super) fn pop_join(&mut self, now: Instant) -> Option<(UserId, Join)> {
        let [small, large] = &mut self.0;
        (small.pop_join(now, usize::MAX)).or_else(|| large.pop_join(now, MAX_LARGE_JOINS_PER_USER))
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let running = self.0.iter().flat_map(|lane| lane.running.values());
        running.map(|join| join.deadline).min()
    }
}

impl Lane {
    fn has_capacity(&self) -> bool {
        self.running.values().map(|join| join.weight).sum::<usize>() < MAX_RUNNING_WEIGHT
    }

    fn count_running(&self, user_id: UserId) -> usize {
        let joins = self.running.values();
        joins.filter(|join| join.user_id == user_id).count()
    }

    fn pop_join(&mut self, now: Instant, max_user_count: usize) -> Option<(UserId, Join)> {
        self.running.retain(|_, join| join.deadline > now);
        if !self.has_capacity() {
            return None;
        }
        let index =
            (self.user_ids.iter()).position(|id| self.count_running(*id) < max_user_count)?;
        let user_id = self.user_ids.remove(index)?;
        let join = self.waiting.remove(&self.find_waiting(user_id)?)?;
        self.user_ids
            .extend(self.find_waiting(user_id).map(|_| user_id));
        Some((user_id, join))
    }

    fn find_waiting(&self, user_id: UserId) -> Option<(UserId, GroupId)> {
        let (key, _) = self.waiting.range((user_id, GroupId([0; 32]))..).next()?;
        (key.0 == user_id).then_some(*key)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use shardfeed_core::SeededRng;
    use shardfeed_core::group::GroupKind;

    use super::*;

    /// Returns the group's id if its join starts at once.
    fn request_join(
        queue: &mut JoinQueue,
        rng: &mut SeededRng,
        user: u8,
        member_count: usize,
    ) -> Option<GroupId> {
        let user_id = UserId([user; 32]);
        let join = Join {
            descriptor: GroupDescriptor::generate(
                user_id,
                GroupKind::AdminsInvite,
                String::new(),
                rng,
            ),
            admission: 0,
            member_count,
        };
        let group_id = queue
            .admit_join(user_id, join)?
            .descriptor
            .compute_group_id();
        queue.start_join(Instant::ZERO, user_id, group_id, member_count);
        Some(group_id)
    }

    #[test]
    fn large_groups_take_turns_by_size_and_delay_no_small_one() {
        let (mut queue, rng) = (JoinQueue::default(), &mut SeededRng::seed_from_u64(1));
        let first_ids = [(); 3].map(|()| request_join(&mut queue, rng, 0, 1_024));
        assert_eq!(first_ids.map(|id| id.is_some()), [true, true, false]);
        let other_ids =
            Vec::from_iter((1..20).filter_map(|user| request_join(&mut queue, rng, user, 1_024)));
        assert_eq!(other_ids.len(), 6);
        assert!(request_join(&mut queue, rng, 0, 2).is_some());
        assert!(queue.pop_join(Instant::ZERO).is_none());
        assert!(queue.finish_join(other_ids[0]));
        let (user_id, _) = queue.pop_join(Instant::ZERO).unwrap();
        assert_eq!(user_id, UserId([7; 32]));
    }
}
