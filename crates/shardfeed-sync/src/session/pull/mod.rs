//! Decides whether and when to pull a topic that the peer advertised.
//!
//! Sessions share no permits, so a peer that stalls holds up only its own pulls and, for one check, the
//! topics that they have locked.

pub(super) mod queue;
mod transfer;

use std::collections::BTreeMap;
use std::time::Duration;

use shardfeed_core::replica::Replica;
use shardfeed_core::{Instant, Selection, Topic};

use self::queue::{Phase, PullClass, PullQueue, STORAGE_BLOCK_TOPICS};
use self::transfer::ActivePull;
use super::fragment::PartialBatch;
use super::frame::{Digest, Target, TopicFrame, TopicState};
use super::limits::{MAX_PENDING_TOPICS, WorkBudget, check_limit};
use super::node::NodeState;
use super::part::PullPart;
use super::recency::PullScope;
use super::state::{Session, SessionKind, SharedTopic};
use super::{ReplicatorEvent, Result};

/// Other classes leave this much of the peer's limit on concurrent pulls to interactive ones.
const RESERVED_PULLS: usize = 4;
/// A greater difference in weight comes from a head whose sequence is not a length, such as that of an
/// envelope. It says nothing about the size of the pull.
const MAX_ESTIMATED_ENTRY_COUNT: u32 = 1 << 20;
/// A node that has kept deferring to its peer for this long pulls too.
const MAX_DEFERRAL_DURATION: Duration = Duration::from_secs(2);
/// Two deferrals that are further apart are unrelated.
const MAX_DEFERRAL_INTERVAL: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Pulls {
    queue: PullQueue,
    active: BTreeMap<Topic, ActivePull>,
    /// The sum of the active pulls' expected sizes.
    active_bytes: usize,
    total_count: usize,
    /// Charged for pulls that stored nothing. While it is exhausted, no pull starts.
    budget: WorkBudget,
    /// The local and remote digests at which pulling was found not to help.
    declined: BTreeMap<Topic, (Digest, Digest)>,
    /// The digests at which a short pull ended. Another pull at the same digests is exact.
    attempts: BTreeMap<Topic, (Digest, Digest)>,
    partial_batches: BTreeMap<Topic, PartialBatch>,
    /// When this node first and last let the peer pull a group first, without an agreement in between.
    deferrals: BTreeMap<Topic, (Instant, Instant)>,
}

impl Pulls {
    pub(super) fn count_topics(&self) -> usize {
        self.queue.count_items() + self.declined.len() + self.attempts.len()
    }

    pub(super) fn count_partial_bytes(&self) -> usize {
        self.partial_batches
            .values()
            .map(PartialBatch::get_length)
            .sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns whether the peer may pull `topic` first. In a busy group, both ends can have grown past
    /// every advertisement by the time that it arrives.
    fn defer_to_peer(&mut self, now: Instant, topic: Topic) -> bool {
        if topic.is_public() {
            return true;
        }
        let recent = (self.deferrals.remove(&topic))
            .filter(|(_, last_at)| now < *last_at + MAX_DEFERRAL_INTERVAL);
        let first_at = recent.map_or(now, |(first_at, _)| first_at);
        let may_defer = now < first_at + MAX_DEFERRAL_DURATION;
        self.deferrals
            .extend(may_defer.then_some((topic, (first_at, now))));
        may_defer
    }

    pub(super) fn has_active_pulls(&self) -> bool {
        !self.active.is_empty()
    }

    pub(super) fn contains_target(&self, target: Target) -> bool {
        self.get_phase(target).is_some()
    }

    pub(super) fn is_active(&self, topic: &Topic) -> bool {
        self.active.contains_key(topic)
    }

    /// Whether the pull waits for another session or another device.
    pub(super) fn is_blocked(&self, target: Target) -> bool {
        matches!(
            self.get_phase(target),
            Some(Phase::Blocked | Phase::AwaitingFetchLease)
        )
    }

    pub(super) fn list_targets(&self) -> Vec<Target> {
        self.queue.list_targets()
    }

    pub(super) fn clear_declined(&mut self, topic: &Topic) {
        self.declined.remove(topic);
        self.attempts.remove(topic);
    }

    pub(super) fn clear_attempts(&mut self) {
        self.attempts.clear();
    }

    /// Queues the pull again if it waits for a lock.
    pub(super) fn wake_pull(&mut self, target: Target) {
        if self.get_phase(target) == Some(Phase::Blocked) {
            self.queue.queue_pull(target, 0, 0);
        }
    }

    /// Moves a pull up to `class`. An interactive pull no longer waits for newer topics.
    pub(super) fn promote_pull(&mut self, target: Target, class: PullClass) {
        if let Some(pull) = self
            .queue
            .get_pull_mut(target)
            .filter(|pull| class < pull.class)
        {
            pull.class = class;
            if pull.phase == Phase::Queued
                || (class == PullClass::Interactive && pull.phase == Phase::Blocked)
            {
                self.queue.queue_pull(target, 0, 0);
            }
        }
    }

    fn get_phase(&self, target: Target) -> Option<Phase> {
        self.queue.get_pull(target).map(|pull| pull.phase)
    }

    fn set_phase(&mut self, target: Target, phase: Phase) {
        if let Some(pull) = self.queue.get_pull_mut(target) {
            pull.phase = phase;
        }
    }
}

fn estimate_missing_bytes(node: &NodeState, local: TopicState, remote: TopicState) -> usize {
    match remote.weight.saturating_sub(local.weight) {
        count @ ..=MAX_ESTIMATED_ENTRY_COUNT => count.max(1) as usize * node.tuning.entry_bytes,
        _ => node.tuning.slow_message_bytes,
    }
}

impl Session {
    pub(super) fn handle_advertisement(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        remote: TopicState,
        is_remote_ahead: bool,
    ) -> Result {
        let (target, topic) = (shared.target, shared.subscription.topic);
        self.opening.exclude_topic(target, true);
        // This advertisement may answer a local one, whose ack then proves nothing.
        self.advertisements.cancel_receipt(&topic);
        let is_new = !self.pulls.contains_target(target);
        if is_new {
            check_limit(
                "advertised topics",
                self.pulls.count_topics() + 1,
                MAX_PENDING_TOPICS,
            )?;
            self.pulls
                .queue
                .insert_pull(target, remote, self.classify_pull(node, shared));
        }
        if let Some(pull) = self.pulls.queue.get_pull_mut(target) {
            pull.remote = remote;
            pull.is_remote_ahead |= is_remote_ahead;
        }
        if let Some(active) = self.pulls.active.get_mut(&topic) {
            active.is_advertised_again = true;
        } else if let Some((local, _)) = self.check_pull(node, replica, shared)?
            && is_new
        {
            let storage_index = match self.kind {
                SessionKind::Mesh => replica.get_storage_index(&topic)?,
                _ => None,
            };
            let block = storage_index.map_or(0, |index| index / STORAGE_BLOCK_TOPICS + 1);
            let byte_count =
                estimate_missing_bytes(node, local, remote).min(node.tuning.slow_message_bytes);
            self.pulls
                .queue
                .queue_pull(target, block as u32, byte_count);
        }
        Ok(())
    }

    /// Within a class, pulls follow the advertisements, which a peer sends newest first.
    fn classify_pull(&self, node: &NodeState, shared: &SharedTopic) -> PullClass {
        let topic = &shared.subscription.topic;
        let is_preferred = match self.kind {
            SessionKind::Mesh => !node.index.list_slots(topic).is_empty(),
            _ => shared.subscription.selection == Selection::Complete,
        };
        if (shared.is_interactive() && (is_preferred || self.kind != SessionKind::Mesh))
            || node.partial_batches.contains_key(topic)
            || self.is_urgent(node, topic)
        {
            PullClass::Interactive
        } else if is_preferred {
            PullClass::Preferred
        } else {
            PullClass::Backlog
        }
    }

    /// Whether a join waits for `topic` from a mirror. A circuit gets its priority from the router.
    fn is_urgent(&self, node: &NodeState, topic: &Topic) -> bool {
        self.kind == SessionKind::Uplink && node.urgent_topics.contains(topic)
    }

    /// Accounts for a change from another origin. Returns whether a pull was pending.
    pub(super) fn handle_foreign_change(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result<bool> {
        match self.pulls.get_phase(shared.target) {
            None => return Ok(false),
            Some(Phase::Active) => self.invalidate_active_pull(node, replica, shared)?,
            Some(Phase::AwaitingFetchLease) => {
                self.report_lease_progress(node, replica, shared, false)?
            }
            Some(_) => _ = self.check_pull(node, replica, shared)?,
        }
        Ok(true)
    }

    /// Reports what remains of a pull that waits for its fetch lease, or resolves the pull.
    fn report_lease_progress(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        is_truncated: bool,
    ) -> Result {
        if let Some((local, remote)) = self.check_pull(node, replica, shared)? {
            node.events.push_back(ReplicatorEvent::FetchLeaseAdvanced {
                session: self.id,
                topic: shared.subscription.topic,
                byte_count: estimate_missing_bytes(node, local, remote),
                is_truncated,
            });
        }
        Ok(())
    }

    /// Returns the local and the remote state if the pending pull is still needed; otherwise resolves it.
    fn check_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result<Option<(TopicState, TopicState)>> {
        let topic = shared.subscription.topic;
        let Some(pull) = self.pulls.queue.get_pull(shared.target) else {
            return Ok(None);
        };
        let (local, remote) = (self.read_state(replica, &shared.subscription)?, pull.remote);
        if local.digest == remote.digest {
            self.pulls.deferrals.remove(&topic);
            self.complete_pull(node, replica, shared);
        } else if self.pulls.declined.get(&topic) == Some(&(local.digest, remote.digest)) {
            self.decline_pull(node, shared);
        } else if local.weight > remote.weight
            && !pull.is_remote_ahead
            && self.pulls.defer_to_peer(node.now, topic)
        {
            // The peer pulls first. Its summary then shows whether it also holds something new.
            self.advertisements.queue_topic(shared.target, false);
            if self.peer.is_some() && !self.kind.is_peer_relay() && remote.weight == 0 {
                let activity_ms = replica.get_latest_activity(&topic)?;
                self.advertisements
                    .order_by_activity(shared.target, activity_ms);
            }
            self.remove_pull(node, shared);
        } else {
            // The next check must not defer again.
            if let Some(pull) = self.pulls.queue.get_pull_mut(shared.target) {
                pull.is_remote_ahead |= local.weight > remote.weight;
            }
            return Ok(Some((local, remote)));
        }
        Ok(None)
    }

    /// Starts queued pulls as far as the window and the peer's limit allow.
    pub(super) fn start_pulls(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
    ) -> Result {
        let window_bytes = match self.kind {
            SessionKind::Downlink => node.compute_upload_window(self.id),
            _ => node.tuning.pull_window_bytes,
        };
        while self.outbox.has_capacity() && !self.pulls.budget.is_exhausted(node.now) {
            let free_count = self.get_pull_limit() - self.pulls.active.len();
            let has_capacity =
                free_count > RESERVED_PULLS && self.pulls.active_bytes < window_bytes;
            let is_eligible =
                |class| has_capacity || (class == PullClass::Interactive && free_count > 0);
            let Some(target) = self.pulls.queue.pop_target(is_eligible) else {
                break;
            };
            if let Some(shared) = self.resolve_target(target) {
                self.admit_pull(node, replica, &shared)?;
            }
        }
        Ok(())
    }

    fn admit_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result {
        let (target, topic) = (shared.target, shared.subscription.topic);
        let Some((local, remote)) = self.check_pull(node, replica, shared)? else {
            return Ok(());
        };
        if node.locks.wait_if_locked(&topic, self.id) {
            self.pulls.set_phase(target, Phase::Blocked);
            return Ok(());
        }
        let is_exhausted = self.kind == SessionKind::Circuit
            && self.pulls.total_count >= node.tuning.max_circuit_pull_count;
        // Without any part of a refused topic, not even its revocations are of use.
        if is_exhausted
            || (local.weight == 0
                && topic.is_public()
                && !node
                    .refusals
                    .refresh_topic(replica, topic, None)?
                    .is_empty())
        {
            self.decline_pull(node, shared);
            return Ok(());
        }
        let is_interactive = (self.pulls.queue.get_pull(target))
            .is_some_and(|pull| pull.class == PullClass::Interactive);
        let scope = if node.config.is_relay
            || is_interactive
            || self.is_fast(node)
            || remote.weight <= local.weight
        {
            PullScope::Whole
        } else {
            node.choose_scope(replica, self.id, &shared.subscription)?
        };
        let recency = match scope {
            PullScope::Whole => None,
            PullScope::Limited(limit) => Some(limit),
            PullScope::Held => {
                self.pulls.set_phase(target, Phase::Blocked);
                return Ok(());
            }
        };
        let byte_count = estimate_missing_bytes(node, local, remote);
        let is_shareable = !node.config.is_relay
            && !shared.is_interactive()
            && recency.is_none()
            && !self.is_local()
            && remote.weight > local.weight;
        if let Some(pull) = self.pulls.queue.get_pull_mut(target)
            && is_shareable
            && !pull.has_fetch_lease
        {
            (pull.has_fetch_lease, pull.phase) = (true, Phase::AwaitingFetchLease);
            node.events.push_back(ReplicatorEvent::FetchLeaseRequested {
                session: self.id,
                topic,
                byte_count,
            });
            node.events.extend(
                is_interactive.then_some(ReplicatorEvent::FetchLeaseExpedited {
                    session: self.id,
                    topic,
                }),
            );
            return Ok(());
        }
        if !self.pulls.has_active_pulls() {
            self.progressed_at = node.now;
        }
        node.locks
            .acquire_lock(topic, self.id, node.now + node.tuning.lock_check_interval);
        self.send_first_pull(node, replica, shared, local, remote, recency)
    }

    /// Starts the pull that waits for a fetch lease, or gives it up for what a LAN neighbour fetches.
    pub(super) fn handle_fetch_lease_answer(
        &mut self,
        node: &mut NodeState,
        shared: &SharedTopic,
        is_granted: bool,
        part: Option<PullPart>,
    ) {
        let pull = self.pulls.queue.get_pull_mut(shared.target);
        let Some(pull) = pull.filter(|pull| pull.phase == Phase::AwaitingFetchLease) else {
            return;
        };
        if is_granted {
            pull.part = part;
            self.pulls.queue.queue_pull(shared.target, 0, 0);
        } else {
            node.counters.deferred_circuit_count += 1;
            self.decline_pull(node, shared);
        }
    }

    /// Ends a pull because the local digest equals the peer's latest.
    fn complete_pull(&mut self, node: &mut NodeState, replica: &dyn Replica, shared: &SharedTopic) {
        node.excerpted_topics.remove(&shared.subscription.topic);
        let topic = shared.subscription.topic;
        self.remove_pull(node, shared);
        self.pulls.clear_declined(&topic);
        self.advertisements.remove_topic(shared.target, &topic);
        self.report_synced(node, &shared.subscription, replica.get_cursor().position);
    }

    fn decline_pull(&mut self, node: &mut NodeState, shared: &SharedTopic) {
        tracing::trace!(session = ?self.id, topic = ?shared.subscription.topic, "declining a pull");
        self.remove_pull(node, shared);
        self.announce_refusal(node, shared);
        self.outbox
            .queue_topic_frame(shared.target, TopicFrame::Decline);
    }

    fn requeue_pull(&mut self, node: &mut NodeState, shared: &SharedTopic) {
        self.release_pull(node, shared);
        self.pulls.queue.queue_pull(shared.target, 0, 0);
    }

    pub(super) fn remove_pull(&mut self, node: &mut NodeState, shared: &SharedTopic) {
        self.release_pull(node, shared);
        self.pulls.queue.remove_pull(shared.target);
    }

    /// Releases the pull's part of the window, its lock and its fetch lease.
    fn release_pull(&mut self, node: &mut NodeState, shared: &SharedTopic) {
        let (session, topic) = (self.id, shared.subscription.topic);
        let Some(pull) = self.pulls.queue.get_pull_mut(shared.target) else {
            return;
        };
        if std::mem::take(&mut pull.has_fetch_lease) {
            pull.part = None;
            node.events
                .push_back(ReplicatorEvent::FetchLeaseReleased { session, topic });
        }
        self.deactivate_pull(node, topic);
    }

    fn deactivate_pull(&mut self, node: &mut NodeState, topic: Topic) {
        if let Some(active) = self.pulls.active.remove(&topic) {
            self.pulls.active_bytes -= active.byte_count;
            if let Some(limit) = active.recency {
                node.end_limited_pull(topic, limit);
            }
        }
        if let Some(batch) = self.pulls.partial_batches.remove(&topic) {
            node.partial_batches.insert(topic, batch);
        }
        node.locks.release_lock(topic, self.id);
    }
}
