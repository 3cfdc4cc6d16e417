//! Lets one session at a time pull a topic, so that each entry is fetched about once.
//!
//! A lock is not trusted. At each check its holder must have delivered new data; otherwise the lock is
//! ignored until the next check. Less is expected while other sessions fill a device's link, because a
//! second pull would then only fetch a second copy.
//!
//! An ignored lock starts a race. If its pulls share a slow link, each slows the others, so the next
//! check ends all but the fastest, which then counts as a new holder. A race starts with few pulls: the
//! holder's response may only wait in this node's own queue, which every further one lengthens.

use std::collections::{BTreeMap, BTreeSet};

use hashlink::LinkedHashMap;
use shardfeed_core::{Instant, Topic};

use super::{SessionConfig, SessionId};
use crate::CircuitId;

/// Stands for the router's backlog updates, which hold a lock like a pull.
const UPDATE_HOLDER: SessionId = SessionId::Circuit(CircuitId(u64::MAX - 1));

/// Each check that ignores a lock multiplies its limit on concurrent pulls by this factor.
const RACE_GROWTH_FACTOR: usize = 4;

/// What the router's backlog updates have brought of one topic.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UpdateProgress {
    /// This many unverified bytes of an incomplete batch.
    Fragment(usize),
    /// This many bytes of new entries.
    Stored(usize),
    /// The backlog is complete, or its last batch had nothing to store.
    Ended,
}

/// What a holder has delivered in the current interval.
struct Provider {
    /// Its stored bytes at the start of the interval.
    initial_bytes: u64,
    /// The bytes of incomplete batches, which are unverified.
    fragment_bytes: u64,
    /// When it has held the lock for one interval.
    check_at: Instant,
}

struct Lock {
    holders: Vec<SessionId>,
    /// A woken session stays here until it gets the lock or gives up, which keeps the checks running
    /// while a peer repeatedly releases and retakes the lock.
    waiters: BTreeSet<SessionId>,
    /// The holders, and those that have released the lock in this interval.
    providers: BTreeMap<SessionId, Provider>,
    /// Whether a session has taken the lock over after its release. The first gets a whole interval.
    was_taken_over: bool,
    check_at: Instant,
    check_count: u32,
    /// The consecutive checks without any new data.
    idle_check_count: u32,
    /// The stored bytes of all sessions at the start of the interval.
    total_bytes: u64,
    is_ignored: bool,
    /// The limit on `holders` while the lock is ignored.
    max_race_size: usize,
}

impl Lock {
    fn is_full(&self) -> bool {
        self.holders.len()
            >= if self.is_ignored {
                self.max_race_size
            } else {
                1
            }
    }

    /// Lists the holders that have pulled for half an interval or more, have stored nothing, and are not the fastest.
    /// One that has received nothing is listed only if another has stored `min_winner_bytes`, behind which it may be queued.
    fn list_losers(
        &self,
        new_bytes: &BTreeMap<SessionId, u64>,
        joined_by: Instant,
        min_winner_bytes: u64,
    ) -> Vec<SessionId> {
        // The first holder has the most of its batch, so it wins unless another is twice as fast.
        let winner = self.providers.iter().max_by_key(|(session, provider)| {
            let is_first = self.holders.first() == Some(session);
            // Any forwarder can replay the fragments of updates, so they end no pull.
            let fragment_bytes = provider.fragment_bytes * u64::from(**session != UPDATE_HOLDER);
            (new_bytes[session], fragment_bytes << u8::from(is_first))
        });
        let is_winner_fast = new_bytes.values().any(|bytes| *bytes >= min_winner_bytes);
        let losers = self.providers.iter().filter(|(session, provider)| {
            winner.is_some_and(|(winner, _)| winner != *session)
                && **session != UPDATE_HOLDER
                && self.holders.contains(session)
                && new_bytes[session] == 0
                && (provider.fragment_bytes > 0 || is_winner_fast)
                && provider.check_at <= joined_by
        });
        losers.map(|(session, _)| *session).collect()
    }
}

#[derive(Default)]
pub(super) struct TopicLocks {
    locks: BTreeMap<Topic, Lock>,
    checks: BTreeSet<(Instant, Topic)>,
    stored_bytes: BTreeMap<SessionId, u64>,
    total_bytes: u64,
    wakeups: Vec<(SessionId, Topic)>,
    losers: Vec<(SessionId, Topic)>,
    /// When [`UPDATE_HOLDER`] releases each of its locks, in that order.
    update_deadlines: LinkedHashMap<Topic, Instant>,
}

impl TopicLocks {
    /// Returns `true`, and wakes `session` later, if another session has locked `topic`.
    pub(super) fn wait_if_locked(&mut self, topic: &Topic, session: SessionId) -> bool {
        let lock = (self.locks.get_mut(topic)).filter(|lock| lock.is_full());
        lock.map(|lock| lock.waiters.insert(session)).is_some()
    }

    /// `check_at` applies if the topic has no lock yet.
    pub(super) fn acquire_lock(&mut self, topic: Topic, session: SessionId, check_at: Instant) {
        let lock = self.locks.entry(topic).or_insert_with(|| {
            self.checks.insert((check_at, topic));
            Lock {
                holders: Vec::new(),
                waiters: BTreeSet::new(),
                providers: BTreeMap::new(),
                was_taken_over: false,
                check_at,
                check_count: 0,
                idle_check_count: 0,
                total_bytes: self.total_bytes,
                is_ignored: false,
                max_race_size: 1,
            }
        });
        lock.waiters.remove(&session);
        if lock.holders.is_empty() && !lock.providers.contains_key(&session) {
            let is_takeover = !std::mem::take(&mut lock.providers).is_empty();
            if is_takeover && !std::mem::replace(&mut lock.was_taken_over, true) {
                self.checks.remove(&(lock.check_at, topic));
                self.checks.insert((check_at, topic));
                (lock.check_at, lock.is_ignored) = (check_at, false);
            }
        }
        lock.holders.push(session);
        let stored_bytes = self.stored_bytes.get(&session).copied().unwrap_or(0);
        lock.providers.entry(session).or_insert(Provider {
            initial_bytes: stored_bytes,
            fragment_bytes: 0,
            check_at,
        });
    }

    /// Ends the session's lock or wait.
    pub(super) fn release_lock(&mut self, topic: Topic, session: SessionId) {
        let Some(lock) = self.locks.get_mut(&topic) else {
            return;
        };
        lock.waiters.remove(&session);
        if lock
            .holders
            .extract_if(.., |holder| *holder == session)
            .count()
            > 0
        {
            self.wakeups
                .extend(lock.waiters.iter().map(|waiter| (*waiter, topic)));
        }
        if lock.holders.is_empty() && lock.waiters.is_empty() {
            self.checks.remove(&(lock.check_at, topic));
            self.locks.remove(&topic);
        }
    }

    /// Locks `topic` for backlog updates until `update_idle_timeout` has passed without another call.
    pub(super) fn record_update(
        &mut self,
        now: Instant,
        topic: Topic,
        progress: UpdateProgress,
        config: &SessionConfig,
    ) {
        if progress == UpdateProgress::Ended {
            return self.release_update_lock(topic);
        }
        let deadline = now + config.update_idle_timeout;
        if self.update_deadlines.insert(topic, deadline).is_none() {
            self.acquire_lock(topic, UPDATE_HOLDER, now + config.lock_check_interval);
        }
        match progress {
            UpdateProgress::Fragment(count) => self.record_fragment(&topic, UPDATE_HOLDER, count),
            UpdateProgress::Stored(count) => self.record_progress(UPDATE_HOLDER, count as u64),
            UpdateProgress::Ended => {}
        }
    }

    fn release_update_lock(&mut self, topic: Topic) {
        if self.update_deadlines.remove(&topic).is_some() {
            self.release_lock(topic, UPDATE_HOLDER);
        }
    }

    /// Ends the race for `session`, whose pull only repeats stored entries, if it has a competitor.
    pub(super) fn record_repetition(&mut self, topic: Topic, session: SessionId) {
        if let Some(lock) = (self.locks.get_mut(&topic)).filter(|lock| lock.holders.len() > 1) {
            lock.is_ignored = false;
            self.losers.push((session, topic));
        }
    }

    /// Returns the sessions whose pull of a topic is to end, because another is faster.
    pub(super) fn take_losers(&mut self) -> Vec<(SessionId, Topic)> {
        std::mem::take(&mut self.losers)
    }

    pub(super) fn record_progress(&mut self, session: SessionId, stored_bytes: u64) {
        *self.stored_bytes.entry(session).or_default() += stored_bytes;
        self.total_bytes += stored_bytes;
    }

    pub(super) fn record_fragment(&mut self, topic: &Topic, session: SessionId, byte_count: usize) {
        if let Some(provider) =
            (self.locks.get_mut(topic)).and_then(|lock| lock.providers.get_mut(&session))
        {
            provider.fragment_bytes += byte_count as u64;
        }
    }

    /// Drops the progress record of a session whose locks have been released.
    pub(super) fn remove_session(&mut self, session: SessionId) {
        self.stored_bytes.remove(&session);
    }

    /// Returns the sessions whose blocked pull of a topic may try again.
    pub(super) fn take_wakeups(&mut self) -> Vec<(SessionId, Topic)> {
        std::mem::take(&mut self.wakeups)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let check_at = self.checks.first().map(|(check_at, _)| *check_at);
        let release_at = self.update_deadlines.front().map(|(_, deadline)| *deadline);
        check_at.into_iter().chain(release_at).min()
    }

    pub(super) fn handle_timeout(&mut self, now: Instant, config: &SessionConfig, is_relay: bool) {
        while let Some((&topic, &deadline)) = self.update_deadlines.front()
            && deadline <= now
        {
            self.release_update_lock(topic);
        }
        while (self.checks.first()).is_some_and(|(check_at, _)| *check_at <= now)
            && let Some((_, topic)) = self.checks.pop_first()
            && let Some(lock) = self.locks.get_mut(&topic)
        {
            let new_bytes =
                BTreeMap::from_iter(lock.providers.iter_mut().map(|(session, provider)| {
                    let stored_bytes = self.stored_bytes.get(session).copied().unwrap_or(0);
                    let initial_bytes =
                        std::mem::replace(&mut provider.initial_bytes, stored_bytes);
                    (*session, stored_bytes.saturating_sub(initial_bytes))
                }));
            let losers = lock.list_losers(
                &new_bytes,
                now + config.lock_check_interval / 2,
                config.min_check_bytes / 2,
            );
            let (new_bytes, mut fragment_bytes) = (new_bytes.values().sum::<u64>(), 0);
            lock.providers.retain(|session, provider| {
                fragment_bytes += std::mem::take(&mut provider.fragment_bytes);
                lock.holders.contains(session)
            });
            // One batch can take several intervals on a slow path, and a second pull would double that.
            let is_receiving = fragment_bytes >= config.min_fragment_bytes;
            if !losers.is_empty() && (is_receiving || new_bytes > 0) {
                lock.check_count = 0;
                (self.losers).extend(losers.into_iter().map(|session| (session, topic)));
            }
            let is_lenient = lock.check_count < config.lenient_check_count;
            lock.is_ignored = match is_lenient {
                true => new_bytes == 0 && !is_receiving,
                false => new_bytes < config.min_check_bytes,
            };
            let total_bytes =
                self.total_bytes - std::mem::replace(&mut lock.total_bytes, self.total_bytes);
            // A mirror that fills thousands of groups is the bottleneck of their pulls, like a device's link.
            let is_link_busy = (!is_relay || matches!(topic, Topic::Group(_)))
                && total_bytes >= config.min_check_bytes / 2;
            lock.idle_check_count = if new_bytes == 0 {
                lock.idle_check_count.saturating_add(1)
            } else {
                0
            };
            lock.is_ignored &= !is_link_busy || lock.idle_check_count > config.lenient_check_count;
            lock.check_count = lock.check_count.saturating_add(1);
            lock.check_at = now + config.lock_check_interval;
            self.checks.insert((lock.check_at, topic));
            if lock.is_ignored {
                lock.max_race_size = lock.max_race_size.saturating_mul(RACE_GROWTH_FACTOR);
                self.wakeups
                    .extend(lock.waiters.iter().map(|waiter| (*waiter, topic)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shardfeed_core::{GroupId, UserId};

    use super::*;
    use crate::CircuitId;

    /// Returns the number of checks after which a waiting session is woken, if that is at most 20.
    fn count_checks(holder_bytes: u64, other_bytes: u64, is_relay: bool) -> Option<u32> {
        let topic = Topic::User(UserId([1; 32]));
        count_topic_checks(topic, holder_bytes, other_bytes, is_relay)
    }

    fn count_topic_checks(
        topic: Topic,
        holder_bytes: u64,
        other_bytes: u64,
        is_relay: bool,
    ) -> Option<u32> {
        let config = SessionConfig::default();
        let [holder, waiter, other] = [0, 1, 2].map(|id| SessionId::Circuit(CircuitId(id)));
        let mut locks = TopicLocks::default();
        locks.acquire_lock(topic, holder, Instant::ZERO + config.lock_check_interval);
        assert!(locks.wait_if_locked(&topic, waiter));
        (1..=20).find(|check| {
            locks.record_progress(holder, holder_bytes);
            locks.record_progress(other, other_bytes);
            locks.handle_timeout(
                Instant::ZERO + config.lock_check_interval * *check,
                &config,
                is_relay,
            );
            !locks.take_wakeups().is_empty()
        })
    }

    #[test]
    fn a_lock_applies_while_its_first_batch_arrives_or_any_holder_delivers() {
        let (config, topic) = (SessionConfig::default(), Topic::User(UserId([1; 32])));
        let [fetch_lease, first, second, waiter] =
            [0, 1, 2, 3].map(|id| SessionId::Circuit(CircuitId(id)));
        let at_seconds = |seconds| Instant::ZERO + std::time::Duration::from_secs(seconds);
        let mut locks = TopicLocks::default();
        let is_locked_at = |locks: &mut TopicLocks, seconds| {
            locks.handle_timeout(at_seconds(seconds), &config, false);
            locks.wait_if_locked(&topic, waiter)
        };
        locks.acquire_lock(topic, fetch_lease, at_seconds(5));
        assert!(is_locked_at(&mut locks, 4));
        locks.release_lock(topic, fetch_lease);
        locks.acquire_lock(topic, first, at_seconds(9));
        assert!(is_locked_at(&mut locks, 8));
        locks.record_fragment(&topic, first, 20_000);
        assert!(is_locked_at(&mut locks, 9));
        assert!(!is_locked_at(&mut locks, 14));
        locks.acquire_lock(topic, second, at_seconds(19));
        locks.record_progress(first, 60_000);
        assert!(is_locked_at(&mut locks, 19));
        // Fragments are unverified, so they count only in the lenient checks.
        locks.record_fragment(&topic, first, 200_000);
        assert!(!is_locked_at(&mut locks, 24));
        assert_eq!(locks.take_losers(), []);
        // Two pulls share the link. The second ends, and the first counts as a new holder.
        locks.record_fragment(&topic, first, 20_000);
        locks.record_fragment(&topic, second, 30_000);
        assert!(is_locked_at(&mut locks, 29));
        assert_eq!(locks.take_losers(), [(second, topic)]);
        locks.record_fragment(&topic, first, 20_000);
        locks.record_fragment(&topic, second, 50_000);
        assert!(is_locked_at(&mut locks, 34));
        assert_eq!(locks.take_losers(), [(first, topic)]);
    }

    #[test]
    fn a_late_holder_starts_a_race_of_few_pulls_that_grows_with_each_check() {
        let (config, topic) = (SessionConfig::default(), Topic::User(UserId([1; 32])));
        let mut waiting = Vec::from_iter((0..1000).map(|id| SessionId::Circuit(CircuitId(id))));
        let mut locks = TopicLocks::default();
        let pull_counts = [0, 1, 2, 3, 4, 5].map(|check| {
            let now = Instant::ZERO + config.lock_check_interval * check;
            locks.handle_timeout(now, &config, true);
            waiting.retain(|session| {
                let is_blocked = locks.wait_if_locked(&topic, *session);
                if !is_blocked {
                    locks.acquire_lock(topic, *session, now + config.lock_check_interval);
                }
                is_blocked
            });
            1000 - waiting.len()
        });
        assert_eq!(pull_counts, [1, 4, 16, 64, 256, 1000]);
    }

    #[test]
    fn a_holder_that_stores_much_ends_the_pulls_that_have_received_nothing() {
        let (config, topic) = (SessionConfig::default(), Topic::User(UserId([1; 32])));
        let [winner, queued] = [0, 1].map(|id| SessionId::Circuit(CircuitId(id)));
        let check_at = Instant::ZERO + config.lock_check_interval;
        let mut locks = TopicLocks::default();
        locks.acquire_lock(topic, queued, check_at);
        locks.acquire_lock(topic, winner, check_at);
        locks.record_progress(winner, config.min_check_bytes / 2);
        locks.handle_timeout(check_at, &config, false);
        assert_eq!(locks.take_losers(), [(queued, topic)]);
    }

    #[test]
    fn updates_lock_a_topic_until_they_are_idle_and_replayed_fragments_end_no_pull() {
        let (config, topic) = (SessionConfig::default(), Topic::Group(GroupId([1; 32])));
        let (session, mut locks) = (SessionId::Circuit(CircuitId(0)), TopicLocks::default());
        let at_seconds = |seconds| Instant::ZERO + std::time::Duration::from_secs(seconds);
        let fragment = UpdateProgress::Fragment(8_000);
        locks.record_update(at_seconds(0), topic, fragment, &config);
        assert!(locks.wait_if_locked(&topic, session));
        assert_eq!(locks.poll_timeout(), Some(at_seconds(2)));
        locks.handle_timeout(at_seconds(2), &config, false);
        assert_eq!(locks.take_wakeups(), [(session, topic)]);
        locks.acquire_lock(topic, session, at_seconds(7));
        for seconds in 3..60 {
            locks.record_update(at_seconds(seconds), topic, fragment, &config);
            locks.record_fragment(&topic, session, 1_000);
            locks.handle_timeout(at_seconds(seconds), &config, false);
        }
        assert_eq!(locks.take_losers(), []);
        assert!(!locks.wait_if_locked(&topic, SessionId::Circuit(CircuitId(1))));
    }

    #[test]
    fn a_slow_holder_keeps_its_lock_only_while_the_link_of_a_device_is_busy() {
        assert_eq!(count_checks(10_000, 500_000, false), None);
        assert_eq!(count_checks(10_000, 500_000, true), Some(4));
        assert_eq!(count_checks(10_000, 0, false), Some(4));
        assert_eq!(count_checks(0, 500_000, false), Some(4));
        assert_eq!(count_checks(0, 0, false), Some(1));
    }

    #[test]
    fn a_slow_holder_keeps_the_lock_of_a_group_while_the_mirror_is_busy() {
        let topic = Topic::Group(GroupId([1; 32]));
        assert_eq!(count_topic_checks(topic, 10_000, 500_000, true), None);
        assert_eq!(count_topic_checks(topic, 10_000, 0, true), Some(4));
        assert_eq!(count_topic_checks(topic, 0, 500_000, true), Some(4));
    }
}
