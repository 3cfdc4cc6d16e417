//! Tells the peer of local changes, and tracks its acknowledgements.
//!
//! A node acknowledges only when it has nothing left to pull from the peer, and after its own
//! advertisements. So an acknowledgement with no pull outstanding means that both ends are equal.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::replica::{LogRequest, Origin, RefusalReason, Replica, TopicChange};
use shardfeed_core::{Hash, Selection, Subscription, Topic};

use super::frame::{Frame, Target, TopicFrame};
use super::limits::MAX_SLOTS;
use super::node::NodeState;
use super::serve::export_single_batch;
use super::state::{Session, SessionKind, SharedTopic};
use super::target_map::TargetMap;
use super::{Result, SessionError};

#[derive(Default)]
pub(super) struct Advertisements {
    /// The topics to advertise, each with its `is_ahead` flag.
    queued: TargetMap<bool>,
    /// The topics of `queued` that go first: by the time of their newest entry toward a device, and by
    /// the position of their last change toward a relay.
    activity_order: BTreeSet<(Reverse<u64>, Target)>,
    /// Whether the peer may be an empty relay, so that `queued` must be ordered before it is sent.
    pub(super) needs_ordering: bool,
    /// The topics of backlog that wait for the pacer.
    delayed: TargetMap<()>,
    /// The live changes from before the binding of their topics.
    replays: Vec<(Target, TopicChange)>,
    /// For each advertised topic, the ack count that confirms it and the position it described.
    receipts: BTreeMap<Topic, (u64, u64)>,
    acknowledged_count: u64,
    /// How many frames that need an ack have been received.
    pub(super) received_count: u64,
    last_sent_ack: u64,
}

impl Advertisements {
    pub(super) fn queue_topic(&mut self, target: Target, is_ahead: bool) {
        self.queued
            .insert(target, is_ahead || self.queued.get(target) == Some(&true));
        self.delayed.remove(target);
    }

    /// Queues the delayed topics, and returns whether there were any.
    pub(super) fn release_delayed_topics(&mut self) -> bool {
        let delayed = std::mem::take(&mut self.delayed);
        delayed
            .iter()
            .for_each(|(target, ())| self.queue_topic(target, false));
        !delayed.is_empty()
    }

    /// Moves the queued `target` ahead of those with a lower `activity`.
    pub(super) fn order_by_activity(&mut self, target: Target, activity: u64) {
        self.activity_order.insert((Reverse(activity), target));
        if self.activity_order.len() > MAX_SLOTS {
            self.activity_order.pop_last();
        }
    }

    /// Removes the next topic to advertise, and returns it with its `is_ahead` flag.
    fn pop_topic(&mut self) -> Option<(Target, bool)> {
        std::iter::from_fn(|| self.activity_order.pop_first())
            .find_map(|(_, target)| Some((target, self.queued.remove(target)?)))
            .or_else(|| self.queued.pop_first())
    }

    pub(super) fn cancel_receipt(&mut self, topic: &Topic) {
        self.receipts.remove(topic);
    }

    pub(super) fn remove_topic(&mut self, target: Target, topic: &Topic) {
        self.queued.remove(target);
        self.receipts.remove(topic);
        self.delayed.remove(target);
    }

    pub(super) fn are_acknowledged(&self, sent_count: u64) -> bool {
        self.acknowledged_count == sent_count && self.queued.is_empty() && self.delayed.is_empty()
    }
}

/// A committed change, with its push encoded once per selection.
pub(super) struct CommittedChange<'a> {
    change: &'a TopicChange,
    /// Whether the change is a new write rather than backlog.
    pub(super) is_live: bool,
    pushes: BTreeMap<Selection, Option<(Hash, Vec<u8>)>>,
}

impl<'a> CommittedChange<'a> {
    pub(super) fn new(change: &'a TopicChange, was_pushed: bool) -> Self {
        let is_live = match change.origin {
            Origin::Local | Origin::Bundle | Origin::Multicast(_) => true,
            Origin::Link(_) => was_pushed,
            Origin::Circuit(_) => false,
        };
        Self {
            change,
            is_live,
            pushes: BTreeMap::new(),
        }
    }

    /// Returns the fingerprint and the batch, or `None` if the change does not fit one push.
    fn get_push(
        &mut self,
        replica: &mut dyn Replica,
        subscription: &Subscription,
    ) -> Result<Option<&(Hash, Vec<u8>)>> {
        if !self.pushes.contains_key(&subscription.selection) {
            let requests = self.change.heads.iter().map(LogRequest::from).collect();
            let export = replica.start_export(subscription, requests, false)?;
            let batch = export_single_batch(replica, export)?;
            let fingerprint = replica.get_fingerprint(subscription)?;
            self.pushes.insert(
                subscription.selection.clone(),
                batch.map(|batch| (fingerprint, batch)),
            );
        }
        Ok(self.pushes[&subscription.selection].as_ref())
    }
}

impl Session {
    /// Pushes or advertises a change of the topic `target`. Returns whether there may be output.
    pub(super) fn handle_change(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        target: Target,
        committed: &mut CommittedChange<'_>,
    ) -> Result<bool> {
        let topic = committed.change.topic;
        if committed.change.origin == self.id.into() || self.opening.is_awaiting_hello() {
            return Ok(false);
        }
        self.update_cursor(node);
        if self.kind == SessionKind::Downlink && !committed.is_live {
            (self.responses).expedite_root_change(replica, committed.change)?;
        }
        // A relay would otherwise handle thousands of single messages a second.
        // It has usually sent what a device gets from its LAN, unless the device's user wrote that.
        let is_hearsay = self.kind == SessionKind::Uplink
            && matches!(committed.change.origin, Origin::Link(_))
            && (node.topics.get(&topic))
                .is_some_and(|local| local.subscription.selection != Selection::Complete);
        if (!committed.is_live || is_hearsay)
            && matches!(
                (self.kind, topic),
                (SessionKind::Uplink, Topic::User(_))
                    | (SessionKind::Downlink, Topic::User(_) | Topic::Group(_))
            )
            && !self.pulls.contains_target(target)
        {
            if self.advertisements.delayed.is_empty() {
                node.delayed_sessions.push_back(self.id);
            }
            self.advertisements.delayed.insert(target, ());
            return Ok(false);
        }
        let Some(shared) = self.resolve_target(target) else {
            return Ok(false);
        };
        let is_extended =
            self.responses
                .extend_transfer(replica, committed.change, committed.is_live)?;
        // A pending pull ends in an advertisement if the peer lacks anything. A blocked one may
        // wait for the very transfer whose entries the peer needs.
        let was_pending = self.handle_foreign_change(node, replica, &shared)?;
        if !committed.is_live {
            self.cancel_part(&shared);
        }
        let is_circuit = self.kind == SessionKind::Circuit;
        let is_offered =
            !is_circuit || is_extended || (self.is_circuit_source && !committed.is_live);
        if !is_offered || (was_pending && !self.pulls.contains_target(target)) {
            return Ok(true);
        }
        let is_pushed = committed.is_live
            && !is_circuit
            && self.push_change(node, replica, &shared, committed)?;
        if !is_pushed && (!was_pending || self.pulls.is_blocked(target)) {
            self.advertisements.queue_topic(target, false);
        }
        Ok(true)
    }

    /// Returns `false` if the change is too large, or the peer could not take it soon.
    fn push_change(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        committed: &mut CommittedChange<'_>,
    ) -> Result<bool> {
        if committed.change.heads.len() <= node.tuning.max_push_log_count
            && self.outbox.has_live_capacity()
            && !self
                .received_refusals
                .contains_topic(&committed.change.topic)
            && let Some((fingerprint, batch)) = committed.get_push(replica, &shared.subscription)?
        {
            let state = self.convert_fingerprint(fingerprint);
            self.outbox
                .queue_topic_frame(shared.target, TopicFrame::Push { state, batch });
            self.record_advertisement(node, replica, shared);
            return Ok(true);
        }
        Ok(false)
    }

    /// Queues a push of what `topic`, which has just been bound to `target`, has missed on an access link.
    pub(super) fn queue_replay(&mut self, node: &NodeState, target: Target, topic: Topic) {
        let heads = (node.recent_changes).list_missed_heads(node.now, self.opened_at, &topic);
        if self.kind.is_access() && !heads.is_empty() {
            let change = TopicChange {
                topic,
                origin: Origin::Local,
                heads,
            };
            self.advertisements.replays.push((target, change));
        }
    }

    /// An empty relay pulls in the order of the advertisements, and the latest changes are the ones
    /// that its other peers lack.
    fn order_by_position(&mut self, replica: &mut dyn Replica) -> Result {
        let queued = self.advertisements.queued.iter();
        for target in Vec::from_iter(queued.map(|(target, _)| target)) {
            if let Some(shared) = self.resolve_target(target) {
                let position = replica.get_topic_position(&shared.subscription.topic)?;
                self.advertisements.order_by_activity(target, position);
            }
        }
        Ok(())
    }

    /// Queues advertisements, then the ack. Returns `false` if the outbox filled first.
    pub(super) fn flush_advertisements(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
    ) -> Result<bool> {
        for (target, change) in std::mem::take(&mut self.advertisements.replays) {
            if let Some(shared) = self.resolve_target(target)
                && Some(replica.get_topic_position(&change.topic)?) > self.cursor
            {
                let mut committed = CommittedChange::new(&change, true);
                self.push_change(node, replica, &shared, &mut committed)?;
            }
        }
        if std::mem::take(&mut self.advertisements.needs_ordering) {
            self.order_by_position(replica)?;
        }
        while self.outbox.has_capacity()
            && let Some((target, is_ahead)) = self.advertisements.pop_topic()
        {
            if let Some(shared) = self.resolve_target(target) {
                let state = self.read_state(replica, &shared.subscription)?;
                self.outbox
                    .queue_topic_frame(shared.target, TopicFrame::Advertise { state, is_ahead });
                self.record_advertisement(node, replica, &shared);
            }
        }
        if !self.advertisements.queued.is_empty() {
            return Ok(false);
        }
        let count = self.advertisements.received_count;
        if self.pulls.is_empty()
            && std::mem::replace(&mut self.advertisements.last_sent_ack, count) != count
        {
            self.outbox.queue_frame(&Frame::Ack { count });
        }
        Ok(true)
    }

    fn record_advertisement(
        &mut self,
        node: &NodeState,
        replica: &dyn Replica,
        shared: &SharedTopic,
    ) {
        let topic = shared.subscription.topic;
        self.opening.exclude_topic(shared.target, false);
        if !node.is_implicit_topic(&topic) {
            let receipt = (
                self.outbox.get_ackable_count(),
                replica.get_cursor().position,
            );
            self.advertisements.receipts.insert(topic, receipt);
        }
    }

    /// Reports that both ends held the same part `shared` at `position`. A full peer gives no
    /// receipt for a public topic, because it may evict that without announcing another refusal.
    pub(super) fn report_synced(&self, node: &mut NodeState, shared: &Subscription, position: u64) {
        let may_evict = shared.topic.is_public()
            && self.received_refusals.get_reason(&shared.topic) == Some(RefusalReason::StoreFull);
        node.report_synced(self.id, shared, (!may_evict).then_some(position));
    }

    pub(super) fn handle_ack(&mut self, node: &mut NodeState, count: u64) -> Result {
        if !(self.advertisements.acknowledged_count..=self.outbox.get_ackable_count())
            .contains(&count)
        {
            return Err(SessionError::ProtocolViolation("Ack count is out of range"));
        }
        self.advertisements.acknowledged_count = count;
        let confirmed: Vec<_> = self
            .advertisements
            .receipts
            .extract_if(.., |_, (ack_count, _)| *ack_count <= count)
            .collect();
        for (topic, (_, position)) in confirmed {
            if let Some(shared) = self.find_topic(node, &topic)
                && !self.pulls.contains_target(shared.target)
            {
                self.report_synced(node, &shared.subscription, position);
            }
        }
        Ok(())
    }
}
