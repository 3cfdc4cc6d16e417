//! Decides whether and when to pull a topic that the peer advertised.

pub(super) mod deferred;
pub(super) mod order;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use shardfeed_core::Topic;
use shardfeed_core::replica::Replica;

use self::deferred::DeferredPulls;
use self::order::{INTERACTIVE_ORDER, LIVE_ORDER, order_by_followers};
use self::transfer::ActivePull;
use super::fetch::Admission;
use super::fragment::PartialBatch;
use super::frame::{Digest, Target, TopicFrame, TopicState};
use super::limits::{MAX_PENDING_TOPICS, WorkBudget, check_limit};
use super::node::{NodeState, Timer};
use super::state::{Session, SessionKind, SharedTopic};
use super::{ReplicatorEvent, Result};

/// How long a claim travels over the LAN before its pull starts.
const CLAIM_DELAY: Duration = Duration::from_millis(40);
/// The same for a claim that also crosses devices that do not hold the topic.
const DISTANT_CLAIM_DELAY: Duration = Duration::from_millis(120);
/// Fewer missing entries are not worth a flood of the whole LAN.
const MIN_DISTANT_CLAIM_WEIGHT: u32 = 4;
/// Concurrent claimed pulls from a relay. Few are claimed at once, so neighbours take the rest.
const MAX_CLAIMED_PULLS: usize = 8;
/// Ends a circuit whose topic keeps changing.
const MAX_CIRCUIT_PULLS: usize = 6;
/// Backlog leaves this much of the peer's limit on concurrent pulls to interactive ones.
const RESERVED_PULLS: usize = 4;
/// Concurrent pulls of a refill from one relay. Its pushes wait for the store behind the responses.
pub(super) const MAX_REFILL_PULLS: usize = 128;

enum Phase {
    /// Waits for its turn in this session.
    Queued,
    /// Waits for another session or a LAN neighbour.
    Blocked,
    /// Holds the lock and waits for [`Timer::Claim`].
    Claiming,
    Active(Box<ActivePull>),
}

/// A topic in which the peer may hold something that this node lacks.
struct PendingPull {
    /// The peer's latest advertisement.
    remote: TopicState,
    /// Whether the peer is known to hold something new, whatever the weights say.
    is_remote_ahead: bool,
    /// Lower values are pulled first.
    order: u32,
    /// Whether the peer has released its claim, which takes effect once its data is here.
    is_claim_released: bool,
    /// See [`Session::is_refill`].
    is_refill: bool,
    phase: Phase,
}

#[derive(Default)]
pub(super) struct Pulls {
    pending: BTreeMap<Topic, PendingPull>,
    queue: BTreeSet<(u32, Topic)>,
    /// Disjoint from `pending`.
    deferred: DeferredPulls,
    /// Pulls that are claiming or active.
    started_count: usize,
    total_count: usize,
    /// Charged for pulls that stored nothing. While it is exhausted, no pull starts.
    budget: WorkBudget,
    /// The local and remote digests at which pulling was found not to help.
    declined: BTreeMap<Topic, (Digest, Digest)>,
    /// The digests at which a short pull ended. Another pull at the same digests is exact.
    attempts: BTreeMap<Topic, (Digest, Digest)>,
    partial_batches: BTreeMap<Topic, PartialBatch>,
}

impl Pulls {
    pub(super) fn count_topics(&self) -> usize {
        self.pending.len() + self.deferred.count_slots() + self.declined.len() + self.attempts.len()
    }

    pub(super) fn count_partial_bytes(&self) -> usize {
        self.partial_batches
            .values()
            .map(PartialBatch::get_length)
            .sum()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.deferred.is_empty()
    }

    pub(super) fn has_started_pulls(&self) -> bool {
        self.started_count > 0
    }

    pub(super) fn contains_topic(&self, topic: &Topic) -> bool {
        self.pending.contains_key(topic)
    }

    pub(super) fn is_active(&self, topic: &Topic) -> bool {
        matches!(self.get_phase(topic), Some(Phase::Active(_)))
    }

    pub(super) fn is_blocked(&self, topic: &Topic) -> bool {
        matches!(self.get_phase(topic), Some(Phase::Blocked))
    }

    pub(super) fn list_topics(&self) -> Vec<Topic> {
        self.pending.keys().copied().collect()
    }

    pub(super) fn clear_declined(&mut self, topic: &Topic) {
        self.declined.remove(topic);
        self.attempts.remove(topic);
    }

    pub(super) fn clear_attempts(&mut self) {
        self.attempts.clear();
    }

    /// Queues the topic's pull again if it is blocked.
    pub(super) fn wake_topic(&mut self, topic: Topic) {
        if matches!(self.get_phase(&topic), Some(Phase::Blocked)) {
            self.set_phase(topic, Phase::Queued);
        }
    }

    /// Moves a relay's queued pull of the topic ahead of those with fewer followers.
    pub(super) fn prioritize_topic(&mut self, topic: Topic, follower_count: usize) {
        self.reorder_pull(topic, |pull| {
            order_by_followers(pull.order, follower_count, pull.is_refill)
        });
    }

    fn mark_live(&mut self, topic: Topic) {
        self.reorder_pull(topic, |_| LIVE_ORDER);
    }

    /// Never moves the pull backward.
    fn reorder_pull(&mut self, topic: Topic, compute_order: impl FnOnce(&PendingPull) -> u32) {
        if let Some(pull) = self.pending.get_mut(&topic) {
            let was_queued = self.queue.remove(&(pull.order, topic));
            pull.order = pull.order.min(compute_order(pull));
            if was_queued {
                self.queue.insert((pull.order, topic));
            }
        }
    }

    /// Queues a pull of `topic` unless one is pending.
    fn insert_pull(&mut self, topic: Topic, remote: TopicState, order: u32) -> &mut PendingPull {
        self.pending.entry(topic).or_insert_with(|| {
            self.queue.insert((order, topic));
            PendingPull {
                remote,
                is_remote_ahead: false,
                order,
                is_claim_released: false,
                is_refill: false,
                phase: Phase::Queued,
            }
        })
    }

    fn get_phase(&self, topic: &Topic) -> Option<&Phase> {
        self.pending.get(topic).map(|pull| &pull.phase)
    }

    /// Keeps `queue` and `started_count` consistent with the phases.
    fn set_phase(&mut self, topic: Topic, phase: Phase) {
        let Some(pull) = self.pending.get_mut(&topic) else {
            return;
        };
        match std::mem::replace(&mut pull.phase, phase) {
            Phase::Queued => _ = self.queue.remove(&(pull.order, topic)),
            Phase::Blocked => {}
            Phase::Claiming | Phase::Active(_) => self.started_count -= 1,
        }
        match pull.phase {
            Phase::Queued => _ = self.queue.insert((pull.order, topic)),
            Phase::Blocked => {}
            Phase::Claiming | Phase::Active(_) => self.started_count += 1,
        }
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
        let topic = shared.subscription.topic;
        self.opening.exclude_topic(shared.target, true);
        // This advertisement may answer a local one, whose ack then proves nothing.
        self.advertisements.cancel_receipt(&topic);
        if let Some(pull) = self.pulls.pending.get_mut(&topic) {
            let has_grown = pull.is_refill && remote.weight > pull.remote.weight;
            pull.remote = remote;
            pull.is_remote_ahead |= is_remote_ahead;
            if has_grown {
                self.pulls.mark_live(topic);
            }
            if self.pulls.is_active(&topic) {
                return Ok(());
            }
        } else {
            let local = self.read_state(replica, &shared.subscription)?;
            if local.digest == remote.digest {
                self.complete_pull(node, replica, shared);
                return Ok(());
            }
            let topic_count = self.pulls.count_topics() + 1;
            check_limit("advertised topics", topic_count, MAX_PENDING_TOPICS)?;
            let is_missing_user =
                local.weight == 0 && matches!(topic, Topic::User(_)) && !shared.is_interactive();
            if is_missing_user
                && let (SessionKind::Downlink, Target::Slot(slot)) = (self.kind, shared.target)
            {
                self.defer_pull(node, slot, &shared.subscription.selection, remote);
                return Ok(());
            }
            let is_refill = self.is_refill(node, replica, &topic, local)?;
            let order = self.choose_order(node, replica, shared, local, remote, is_refill)?;
            self.pulls.deferred.remove_target(shared.target);
            let pull = self.pulls.insert_pull(topic, remote, order);
            pull.is_remote_ahead = is_remote_ahead;
            pull.is_refill = is_refill;
        }
        self.check_pull(node, replica, shared).map(drop)
    }

    /// Moves the pull that a push has left pending or deferred ahead of the backlog.
    fn prioritize_pushed_topic(&mut self, shared: &SharedTopic) {
        let topic = shared.subscription.topic;
        match self.pulls.deferred.remove_target(shared.target) {
            Some(remote) => _ = self.pulls.insert_pull(topic, remote, LIVE_ORDER),
            None => self.pulls.mark_live(topic),
        }
    }

    /// Accounts for a change from another origin. Returns whether a pull was pending.
    pub(super) fn review_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result<bool> {
        match self.pulls.get_phase(&shared.subscription.topic) {
            None => return Ok(false),
            Some(Phase::Active(_)) => self.review_active_pull(replica, shared)?,
            Some(_) => _ = self.check_pull(node, replica, shared)?,
        }
        Ok(true)
    }

    /// Returns the local state if the pending pull is still needed; otherwise resolves it.
    fn check_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result<Option<TopicState>> {
        let topic = shared.subscription.topic;
        let Some(pull) = self.pulls.pending.get(&topic) else {
            return Ok(None);
        };
        let (local, remote) = (self.read_state(replica, &shared.subscription)?, pull.remote);
        if local.digest == remote.digest {
            self.complete_pull(node, replica, shared);
        } else if self.pulls.declined.get(&topic) == Some(&(local.digest, remote.digest)) {
            self.decline_pull(node, shared);
        } else if local.weight > remote.weight && !pull.is_remote_ahead {
            // The peer pulls first. Its summary then shows whether it also holds something new.
            self.advertisements.queue_topic(shared.target, false);
            if self.kind == SessionKind::Downlink && remote.weight == 0 {
                let activity_ms = replica.get_latest_activity(&topic)?;
                self.advertisements
                    .order_by_activity(shared.target, activity_ms);
            }
            self.remove_pull(node, topic);
        } else {
            return Ok(Some(local));
        }
        Ok(None)
    }

    /// Starts queued pulls as far as the concurrency limit allows.
    pub(super) fn start_pulls(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
    ) -> Result {
        while self.outbox.has_capacity()
            && !self.pulls.budget.is_exhausted(node.now)
            && let Some(&(order, topic)) = self.pulls.queue.first()
        {
            let is_interactive = order == INTERACTIVE_ORDER;
            let needs_claim =
                !is_interactive && self.is_remote(node) && node.has_lan_subscriber(&topic);
            let limit = if needs_claim {
                MAX_CLAIMED_PULLS
            } else if is_interactive {
                self.get_pull_limit()
            } else if order != LIVE_ORDER && self.pulls.pending[&topic].is_refill {
                MAX_REFILL_PULLS
            } else {
                self.get_pull_limit() - RESERVED_PULLS
            };
            if self.pulls.started_count >= limit {
                break;
            }
            match self.find_topic(node, &topic) {
                Some(shared) => self.admit_pull(node, replica, &shared, needs_claim)?,
                None => self.remove_pull(node, topic),
            }
        }
        Ok(())
    }

    /// Whether this is a device's session whose data may cross a relay.
    fn is_remote(&self, node: &NodeState) -> bool {
        !node.config.is_relay && self.kind != SessionKind::Lan && !self.is_lan_circuit
    }

    fn admit_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        needs_claim: bool,
    ) -> Result {
        let topic = shared.subscription.topic;
        let Some(local) = self.check_pull(node, replica, shared)? else {
            return Ok(());
        };
        // Without any part of a refused topic, not even its revocations are of use.
        if local.weight == 0
            && topic.is_public()
            && !node
                .refusals
                .refresh_topic(replica, topic, None)?
                .is_empty()
        {
            self.decline_pull(node, shared);
            return Ok(());
        }
        let is_circuit = self.kind == SessionKind::Circuit;
        if is_circuit && self.pulls.total_count >= MAX_CIRCUIT_PULLS {
            self.decline_pull(node, shared);
            return Ok(());
        }
        match node
            .fetches
            .acquire_lock(node.now, topic, self.id, self.is_remote(node))
        {
            // An idle circuit would occupy one of the relay's repair slots.
            Admission::Claimed if is_circuit => {
                tracing::debug!(?topic, "declining a circuit because of a claim");
                node.counters.deferred_circuit_count += 1;
                self.decline_pull(node, shared);
            }
            Admission::Claimed | Admission::Locked => {
                self.pulls.set_phase(topic, Phase::Blocked);
                node.pull_permits.release_permit(self.id, topic);
            }
            Admission::Granted => {
                if !self.pulls.has_started_pulls() {
                    self.progressed_at = node.now;
                }
                if !self.claim_topic(node, topic, local, needs_claim) {
                    self.send_first_pull(node, replica, shared, local)?;
                }
            }
        }
        Ok(())
    }

    /// Claims the locked `topic` if other devices on the LAN may need it, and returns whether it did.
    fn claim_topic(
        &mut self,
        node: &mut NodeState,
        topic: Topic,
        local: TopicState,
        is_needed_by_neighbour: bool,
    ) -> bool {
        let missing_weight = self.pulls.pending[&topic]
            .remote
            .weight
            .saturating_sub(local.weight);
        let is_distant = self.is_remote(node)
            && !node.lan_links.is_empty()
            && matches!(topic, Topic::Group(_))
            && missing_weight >= MIN_DISTANT_CLAIM_WEIGHT;
        let rank = node.rng.next_u32();
        if !(is_needed_by_neighbour || is_distant)
            || !node.fetches.start_claim(topic, self.id, rank)
        {
            return false;
        }
        if is_distant {
            node.events
                .push_back(ReplicatorEvent::ClaimStarted { topic, rank });
        }
        tracing::debug!(?topic, rank, is_distant, "claiming a topic");
        self.pulls.set_phase(topic, Phase::Claiming);
        let delay = if is_distant {
            DISTANT_CLAIM_DELAY
        } else {
            CLAIM_DELAY
        };
        node.set_timer(delay, self.id, Timer::Claim(topic));
        true
    }

    pub(super) fn handle_claim_timer(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        topic: Topic,
    ) -> Result {
        if matches!(self.pulls.get_phase(&topic), Some(Phase::Claiming))
            && let Some(shared) = self.find_topic(node, &topic)
            && let Some(local) = self.check_pull(node, replica, &shared)?
        {
            if node.fetches.confirm_claim(topic) {
                return self.send_first_pull(node, replica, &shared, local);
            }
            self.requeue_pull(node, topic);
        }
        Ok(())
    }

    pub(super) fn handle_release(&mut self, node: &mut NodeState, topic: Topic) {
        match self.pulls.pending.get_mut(&topic) {
            Some(pull) => pull.is_claim_released = true,
            None => node.fetches.release_claim(topic, self.id),
        }
    }

    fn requeue_pull(&mut self, node: &mut NodeState, topic: Topic) {
        self.pulls.set_phase(topic, Phase::Queued);
        node.fetches.release_lock(topic, self.id);
    }

    /// Ends a pull because the local digest equals the peer's latest.
    fn complete_pull(&mut self, node: &mut NodeState, replica: &dyn Replica, shared: &SharedTopic) {
        let topic = shared.subscription.topic;
        self.remove_pull(node, topic);
        self.pulls.deferred.remove_target(shared.target);
        self.pulls.clear_declined(&topic);
        self.advertisements.remove_topic(shared.target, &topic);
        node.report_synced(self.id, &shared.subscription, replica.get_cursor().position);
    }

    fn decline_pull(&mut self, node: &mut NodeState, shared: &SharedTopic) {
        self.remove_pull(node, shared.subscription.topic);
        self.announce_refusal(node, shared);
        self.outbox
            .queue_topic_frame(shared.target, TopicFrame::Decline);
    }

    pub(super) fn remove_pull(&mut self, node: &mut NodeState, topic: Topic) {
        if let Some(batch) = self.pulls.partial_batches.remove(&topic) {
            node.partial_batches.insert(topic, batch);
        }
        self.pulls.set_phase(topic, Phase::Blocked);
        if let Some(pull) = self.pulls.pending.remove(&topic) {
            node.fetches.release_lock(topic, self.id);
            node.pull_permits.release_permit(self.id, topic);
            if pull.is_claim_released {
                node.fetches.release_claim(topic, self.id);
            }
        }
    }
}
