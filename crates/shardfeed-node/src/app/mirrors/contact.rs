//! When a device asks one mirror about each of its groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::{GroupId, Instant};

use super::audit::AuditProgress;
use super::start_history::StartId;
use super::{KeyPackage, MirrorState};

/// A mirror that has not answered for this long is unreachable.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// For this long, an answer is shown without asking again.
const ANSWER_LIFETIME: Duration = Duration::from_secs(15);
/// The same while the mirror is being filled.
const PENDING_ANSWER_LIFETIME: Duration = Duration::from_secs(1);
/// The delay after an answer that leaves something to do. It grows by half with each such answer.
const RETRY_DELAY_MIN: Duration = Duration::from_secs(2);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(6 * 3600);
/// The least delay for a group that waits in the mirror's join queue, per group of this device. It
/// limits repeated requests to about 2 kB/s.
const QUEUED_DELAY_PER_GROUP: Duration = Duration::from_millis(60);
const QUEUED_DELAY_MAX: Duration = Duration::from_secs(60);
/// An audit reads every file's reference on both nodes. Repeating it no sooner than after this time
/// for each file keeps the audits during an upload from taking quadratic time.
const AUDIT_DELAY_PER_FILE: Duration = Duration::from_millis(1);

/// The wait for a circuit to the mirror before another is opened. It doubles with each attempt.
const CONNECT_TIMEOUT_MIN: Duration = Duration::from_secs(2);
const CONNECT_TIMEOUT_MAX: Duration = Duration::from_secs(30);
/// The wait for the answer to a request that has been sent.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

/// How long an audit that nobody waits for follows this device's catch-up, and the relay's overload.
const MAX_CATCH_UP_DELAY: Duration = Duration::from_secs(16);
const MAX_CONGESTION_DELAY: Duration = Duration::from_secs(180);

/// What keeps a device from an audit that nobody waits for.
#[derive(Clone, Copy)]
pub(super) enum AuditObstacle {
    /// The device has no link.
    Offline,
    /// The audit moves to the given time.
    CatchingUp(Instant),
    /// The same, because its relay is overloaded.
    Congestion(Instant),
}

/// Why a circuit to the mirror is opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Attempt {
    First,
    /// The earlier circuits may only be slow.
    Retry,
    /// The earlier circuits have failed, and are closed.
    Replacement,
}

/// One group on the mirror.
struct MirroredGroup {
    state: MirrorState,
    /// The mirror's start id to which `state` applies.
    start_id: Option<StartId>,
    answered_at: Option<Instant>,
    due_at: Option<Instant>,
    retry_delay: Duration,
    /// Goes with the next request.
    key_package: Option<KeyPackage>,
    audit_progress: AuditProgress,
    /// The number of files that the last audit covered.
    file_count: usize,
}

#[derive(Default)]
pub(super) struct Contact {
    groups: BTreeMap<GroupId, MirroredGroup>,
    schedule: BTreeSet<(Instant, GroupId)>,
    unanswered_ids: BTreeSet<GroupId>,
    answer_deadline: Option<Instant>,
    is_unreachable: bool,
    replied_at: Option<Instant>,
    /// When to open another circuit, while a request is unanswered.
    reconnect_at: Option<Instant>,
    connect_timeout: Duration,
    /// When to ask about any one group, to learn the start id.
    poll_at: Option<Instant>,
    /// When an answer or a hint last gave the start id.
    heard_at: Option<Instant>,
    /// When to ask about the groups for which [`Self::awaits_audit`] holds.
    audit_at: Option<Instant>,
    /// Whether that audit also learns the start id.
    is_poll_deferred: bool,
    /// When it was first due, if it has been moved.
    postponed_since: Option<Instant>,
}

impl Contact {
    /// `verified_start_id` is that of the last answer in which the mirror lacked nothing.
    pub(super) fn insert_group(&mut self, group_id: GroupId, verified_start_id: Option<StartId>) {
        self.cancel_scheduled(group_id);
        let group = MirroredGroup {
            state: verified_start_id.map_or(MirrorState::Pending, |_| MirrorState::Active),
            start_id: verified_start_id,
            answered_at: None,
            due_at: None,
            retry_delay: RETRY_DELAY_MIN,
            key_package: None,
            audit_progress: AuditProgress::default(),
            file_count: 0,
        };
        self.groups.insert(group_id, group);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub(super) fn contains_group(&self, group_id: GroupId) -> bool {
        self.groups.contains_key(&group_id)
    }

    pub(super) fn remove_group(&mut self, group_id: GroupId) {
        self.cancel_scheduled(group_id);
        self.unanswered_ids.remove(&group_id);
        self.groups.remove(&group_id);
    }

    pub(super) fn get_state(&self, group_id: GroupId) -> MirrorState {
        match self.groups.get(&group_id) {
            _ if self.is_unreachable => MirrorState::Unreachable,
            group => group.map_or(MirrorState::Pending, |group| group.state),
        }
    }

    pub(super) fn has_recent_answer(&self, now: Instant, group_id: GroupId) -> bool {
        let answered_at = self
            .groups
            .get(&group_id)
            .and_then(|group| group.answered_at);
        let lifetime = match self.get_state(group_id) {
            MirrorState::Pending => PENDING_ANSWER_LIFETIME,
            _ => ANSWER_LIFETIME,
        };
        answered_at.is_some_and(|answered_at| now < answered_at + lifetime)
    }

    pub(super) fn has_replied_within(&self, now: Instant, max_age: Duration) -> bool {
        !self.is_unreachable
            && self
                .replied_at
                .is_some_and(|replied_at| now - replied_at < max_age)
    }

    pub(super) fn get_unanswered_ids(&self) -> &BTreeSet<GroupId> {
        &self.unanswered_ids
    }

    /// Asks about the group no later than `due_at`.
    pub(super) fn schedule_request(&mut self, group_id: GroupId, due_at: Instant) {
        let due_at = self
            .cancel_scheduled(group_id)
            .map_or(due_at, |scheduled| scheduled.min(due_at));
        if let Some(group) = self.groups.get_mut(&group_id) {
            group.due_at = Some(due_at);
            self.schedule.insert((due_at, group_id));
        }
    }

    /// Sets the package for the group's next request, and returns the previous one.
    pub(super) fn replace_key_package(
        &mut self,
        group_id: GroupId,
        package: Option<KeyPackage>,
    ) -> Option<KeyPackage> {
        std::mem::replace(&mut self.groups.get_mut(&group_id)?.key_package, package)
    }

    pub(super) fn get_audit_progress(&self, group_id: GroupId) -> AuditProgress {
        (self.groups.get(&group_id)).map_or_else(Default::default, |group| group.audit_progress)
    }

    pub(super) fn set_audit_progress(&mut self, group_id: GroupId, progress: AuditProgress) {
        if let Some(group) = self.groups.get_mut(&group_id) {
            group.audit_progress = progress;
        }
    }

    pub(super) fn set_file_count(&mut self, group_id: GroupId, file_count: usize) {
        if let Some(group) = self.groups.get_mut(&group_id) {
            group.file_count = file_count;
        }
    }

    /// Returns the least delay before an audit that repeats the last one.
    pub(super) fn compute_audit_delay(&self, group_id: GroupId) -> Duration {
        let file_count = self
            .groups
            .get(&group_id)
            .map_or(0, |group| group.file_count);
        AUDIT_DELAY_PER_FILE * file_count as u32
    }

    /// Returns the group's retry delay, and increases it.
    pub(super) fn take_retry_delay(&mut self, group_id: GroupId) -> Duration {
        self.groups
            .get_mut(&group_id)
            .map_or(RETRY_DELAY_MIN, |group| {
                let next_delay = RETRY_DELAY_MAX.min(group.retry_delay * 3 / 2);
                std::mem::replace(&mut group.retry_delay, next_delay)
            })
    }

    /// Returns the least delay before a request for a group that the mirror has yet to join.
    pub(super) fn compute_queued_delay(&self) -> Duration {
        QUEUED_DELAY_MAX.min(QUEUED_DELAY_PER_GROUP * self.groups.len() as u32)
    }

    /// Resets the retry delay of a pending or refused group. Returns whether its retry is scheduled.
    pub(super) fn reset_retry_delay(&mut self, group_id: GroupId) -> bool {
        self.groups
            .get_mut(&group_id)
            .filter(|group| matches!(group.state, MirrorState::Pending | MirrorState::Refused))
            .is_some_and(|group| {
                group.retry_delay = RETRY_DELAY_MIN;
                group.due_at.is_some()
            })
    }

    /// Learns the start id at `poll_at`, unless a hint comes first.
    pub(super) fn schedule_poll(&mut self, poll_at: Instant) {
        self.poll_at.get_or_insert(poll_at);
    }

    /// The same with the priority of an audit, and only if the start id is then at least `max_age` old.
    pub(super) fn schedule_deferred_poll(&mut self, poll_at: Instant, max_age: Duration) {
        if (self.heard_at).is_none_or(|heard_at| heard_at + max_age <= poll_at) {
            self.is_poll_deferred = true;
            self.audit_at.get_or_insert(poll_at);
        }
    }

    /// Whether the mirror has not been asked about the group since its start, and no request is planned.
    pub(super) fn awaits_audit(&self, group_id: GroupId) -> bool {
        !self.unanswered_ids.contains(&group_id)
            && (self.groups.get(&group_id))
                .is_some_and(|group| group.start_id.is_none() && group.due_at.is_none())
    }

    /// Asks at `due_at` about the groups for which [`Self::awaits_audit`] holds, if there are any.
    pub(super) fn schedule_audit(&mut self, due_at: Instant) {
        if self.postponed_since.is_none()
            && (self.groups.keys()).any(|group_id| self.awaits_audit(*group_id))
        {
            self.audit_at = self.audit_at.into_iter().chain([due_at]).min();
        }
    }

    /// Moves an audit that is due. Without a link it waits for [`Self::schedule_audit`].
    pub(super) fn postpone_audit(&mut self, now: Instant, obstacle: AuditObstacle) {
        if self.audit_at.is_none_or(|due_at| now < due_at) {
            return;
        }
        let (retry_at, max_delay) = match obstacle {
            AuditObstacle::Offline => return (self.audit_at, self.postponed_since) = (None, None),
            AuditObstacle::CatchingUp(retry_at) => (retry_at, MAX_CATCH_UP_DELAY),
            AuditObstacle::Congestion(retry_at) => (retry_at, MAX_CONGESTION_DELAY),
        };
        if now < *self.postponed_since.get_or_insert(now) + max_delay {
            self.audit_at = Some(retry_at);
        }
    }

    /// Whether the state of a group dates from another start of the mirror than `start_id`.
    pub(super) fn has_other_start_id(&self, start_id: StartId) -> bool {
        self.iter_outdated_groups(start_id).next().is_some()
    }

    fn iter_outdated_groups(&self, start_id: StartId) -> impl Iterator<Item = GroupId> {
        (self.groups.iter())
            .filter(move |(_, group)| group.start_id.is_some_and(|known| known != start_id))
            .map(|(group_id, _)| *group_id)
    }

    /// Returns the groups whose state dates from another start of the mirror.
    pub(super) fn handle_start_id(&mut self, now: Instant, start_id: StartId) -> Vec<GroupId> {
        (self.heard_at, self.poll_at, self.is_poll_deferred) = (Some(now), None, false);
        self.iter_outdated_groups(start_id).collect()
    }

    /// Records that the state of the group also applies to `start_id`.
    pub(super) fn set_start_id(&mut self, group_id: GroupId, start_id: StartId) {
        if let Some(group) = self.groups.get_mut(&group_id) {
            group.start_id = Some(start_id);
        }
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Instant,
        group_id: GroupId,
        start_id: StartId,
        state: MirrorState,
        has_progressed: bool,
    ) {
        self.unanswered_ids.remove(&group_id);
        if let Some(group) = self.groups.get_mut(&group_id) {
            (group.state, group.start_id, group.answered_at) = (state, Some(start_id), Some(now));
            if has_progressed {
                group.retry_delay = RETRY_DELAY_MIN;
            }
        }
    }

    /// Called when the mirror has sent a message, and whether a request follows.
    pub(super) fn handle_reply(&mut self, now: Instant, expects_answer: bool) {
        (self.is_unreachable, self.replied_at) = (false, Some(now));
        self.answer_deadline = expects_answer.then(|| now + ANSWER_TIMEOUT);
        self.reconnect_at = expects_answer.then(|| now + TRANSFER_TIMEOUT);
        self.connect_timeout = CONNECT_TIMEOUT_MAX;
    }

    /// Called when a path to the mirror may have appeared, or its circuit has failed.
    pub(super) fn expedite_reconnect(&mut self, due_at: Instant) {
        if let Some(reconnect_at) = &mut self.reconnect_at {
            (*reconnect_at, self.connect_timeout) = (due_at.min(*reconnect_at), Duration::ZERO);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let due_at = self.schedule.first().map(|(due_at, _)| *due_at);
        [
            due_at,
            self.poll_at,
            self.audit_at,
            self.answer_deadline,
            self.reconnect_at,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Moves the due groups to the unanswered ones. Returns the circuit to open, if any.
    pub(super) fn start_due_requests(&mut self, now: Instant) -> Option<Attempt> {
        while let Some(&(_, group_id)) = self.schedule.first().filter(|(due_at, _)| *due_at <= now)
        {
            self.cancel_scheduled(group_id);
            self.unanswered_ids.insert(group_id);
        }
        if self.poll_at.take_if(|poll_at| *poll_at <= now).is_some() {
            self.unanswered_ids.extend(self.groups.keys().next());
        }
        if self.audit_at.take_if(|audit_at| *audit_at <= now).is_some() {
            self.postponed_since = None;
            let mut group_ids = Vec::from_iter(self.groups.keys().copied());
            group_ids.retain(|group_id| self.awaits_audit(*group_id));
            if std::mem::take(&mut self.is_poll_deferred) && group_ids.is_empty() {
                group_ids.extend(self.groups.keys().next());
            }
            self.unanswered_ids.extend(group_ids);
        }
        let attempt = match self.reconnect_at {
            None if self.unanswered_ids.is_empty() => return None,
            None => {
                (self.answer_deadline, self.connect_timeout) =
                    (Some(now + ANSWER_TIMEOUT), Duration::ZERO);
                Attempt::First
            }
            Some(reconnect_at) if now < reconnect_at => return None,
            Some(_) if self.connect_timeout < CONNECT_TIMEOUT_MAX => Attempt::Retry,
            Some(_) => Attempt::Replacement,
        };
        self.connect_timeout =
            (2 * self.connect_timeout).clamp(CONNECT_TIMEOUT_MIN, CONNECT_TIMEOUT_MAX);
        self.reconnect_at = Some(now + self.connect_timeout);
        Some(attempt)
    }

    /// Returns whether the mirror has just become unreachable.
    pub(super) fn expire_requests(&mut self, now: Instant) -> bool {
        let has_expired = self
            .answer_deadline
            .take_if(|deadline| *deadline <= now)
            .is_some();
        self.is_unreachable |= has_expired;
        has_expired
    }

    fn cancel_scheduled(&mut self, group_id: GroupId) -> Option<Instant> {
        let due_at = self.groups.get_mut(&group_id)?.due_at.take()?;
        self.schedule.remove(&(due_at, group_id));
        Some(due_at)
    }
}
