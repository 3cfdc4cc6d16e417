//! Tells the peer of local changes, and tracks its acknowledgements.
//!
//! A node acknowledges only when it has nothing left to pull from the peer, and after its own
//! advertisements. So an acknowledgement with no pull outstanding means that both ends are equal.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::replica::{LogRequest, Origin, Replica, TopicChange};
use shardfeed_core::{Hash, Selection, Subscription, Topic};

use super::frame::{Claim, Frame, Target, TopicFrame};
use super::limits::MAX_SLOTS;
use super::node::{NodeState, Timer};
use super::serve::export_single_batch;
use super::state::{Session, SessionKind, SharedTopic};
use super::target_map::TargetMap;
use super::{Result, SessionError};

/// A larger live change is advertised instead of pushed.
const MAX_PUSH_HEADS: usize = 64;
/// While a relay itself catches up, it sends each device one message of advertisements per interval.
const MIN_DOWNLINK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_DOWNLINK_INTERVAL: Duration = Duration::from_secs(5);
/// Limits those messages to about 1,000 a second over all devices.
const DOWNLINK_INTERVAL_PER_DEVICE: Duration = Duration::from_millis(1);
/// The interval of a device that gets backlog from the LAN, which its relay may still lack.
const UPLINK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Advertisements {
    /// The topics to advertise, each with its `is_ahead` flag.
    queued: TargetMap<bool>,
    /// The topics of `queued` that go first: by the time of their newest entry toward a device, and by
    /// the position of their last change toward a relay.
    activity_order: BTreeSet<(Reverse<u64>, Target)>,
    /// Whether the peer may be an empty relay, so that `queued` must be ordered before it is sent.
    pub(super) needs_ordering: bool,
    /// The topics that wait for [`Timer::Advertise`]; `None` if that timer is not set.
    delayed: Option<TargetMap<()>>,
    /// A release must follow the advertisement of the fetched data, and precede the next claim.
    releases: BTreeSet<Topic>,
    claims: BTreeMap<Topic, Claim>,
    /// For each advertised topic, the ack count that confirms it and the position it described.
    receipts: BTreeMap<Topic, (u64, u64)>,
    acknowledged_count: u64,
    /// How many frames that need an ack have been received.
    pub(super) received_count: u64,
    last_sent_ack: u64,
}

impl Advertisements {
    pub(super) fn queue_topic(&mut self, target: Target, is_ahead: bool) {
        *self.queued.get_or_insert_default(target) |= is_ahead;
        if let Some(delayed) = &mut self.delayed {
            delayed.remove(target);
        }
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

    pub(super) fn queue_claim(&mut self, topic: Topic, claim: Claim) {
        self.claims.insert(topic, claim);
    }

    pub(super) fn queue_release(&mut self, topic: Topic) {
        self.claims.remove(&topic);
        self.releases.insert(topic);
    }

    pub(super) fn cancel_receipt(&mut self, topic: &Topic) {
        self.receipts.remove(topic);
    }

    pub(super) fn remove_topic(&mut self, target: Target, topic: &Topic) {
        self.queued.remove(target);
        self.receipts.remove(topic);
        if let Some(delayed) = &mut self.delayed {
            delayed.remove(target);
        }
    }

    pub(super) fn are_acknowledged(&self, sent_count: u64) -> bool {
        self.acknowledged_count == sent_count
            && self.queued.is_empty()
            && self.delayed.as_ref().is_none_or(TargetMap::is_empty)
    }
}

/// A committed change, with its push encoded once per selection.
pub(super) struct CommittedChange<'a> {
    change: &'a TopicChange,
    /// Whether the change is a new write rather than backlog.
    is_live: bool,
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
        if self.change.heads.len() > MAX_PUSH_HEADS {
            return Ok(None);
        }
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
        if self.review_deferred_pull(node, replica, target)? {
            return Ok(self.pulls.is_empty());
        }
        let is_public_backlog = !committed.is_live && matches!(topic, Topic::User(_));
        if is_public_backlog
            && self.kind != SessionKind::Circuit
            && !self.pulls.contains_topic(&topic)
        {
            return Ok(self.advertise_backlog(node, target));
        }
        let Some(shared) = self.resolve_target(target) else {
            return Ok(false);
        };
        // A pending pull ends in an advertisement if the peer lacks anything. A blocked one may
        // wait for the very transfer whose entries the peer needs.
        let was_pending = self.review_pull(node, replica, &shared)?;
        let is_offered =
            self.kind != SessionKind::Circuit || (self.is_circuit_source && !committed.is_live);
        if !is_offered || (was_pending && !self.pulls.contains_topic(&topic)) {
            return Ok(true);
        }
        if committed.is_live
            && self.outbox.has_capacity()
            && !self.received_refusals.contains_topic(&topic)
            && let Some((fingerprint, batch)) = committed.get_push(replica, &shared.subscription)?
        {
            let state = self.convert_fingerprint(fingerprint);
            self.outbox
                .queue_topic_frame(target, TopicFrame::Push { state, batch });
            self.record_advertisement(node, replica, &shared);
        } else if !was_pending || self.pulls.is_blocked(&topic) {
            self.advertisements.queue_topic(target, false);
            if committed.is_live && self.kind == SessionKind::Mesh {
                self.advertisements
                    .order_by_activity(target, replica.get_cursor().position);
            }
        }
        Ok(true)
    }

    /// Returns `false` if it delays the advertisement. A relay would otherwise handle thousands of
    /// single messages a second.
    fn advertise_backlog(&mut self, node: &mut NodeState, target: Target) -> bool {
        if let Some(delayed) = &mut self.advertisements.delayed {
            delayed.get_or_insert_default(target);
            return false;
        }
        self.advertisements.queue_topic(target, false);
        self.start_advertisement_delay(node);
        true
    }

    fn start_advertisement_delay(&mut self, node: &mut NodeState) {
        let interval = match self.kind {
            SessionKind::Downlink => (DOWNLINK_INTERVAL_PER_DEVICE * node.downlink_count)
                .clamp(MIN_DOWNLINK_INTERVAL, MAX_DOWNLINK_INTERVAL),
            SessionKind::Uplink => UPLINK_INTERVAL,
            _ => return,
        };
        self.advertisements.delayed = Some(TargetMap::default());
        node.set_timer(interval, self.id, Timer::Advertise);
    }

    pub(super) fn release_delayed_advertisements(&mut self, node: &mut NodeState) {
        if let Some(topics) = self
            .advertisements
            .delayed
            .take()
            .filter(|topics| !topics.is_empty())
        {
            for (target, ()) in topics.iter() {
                self.advertisements.queue_topic(target, false);
            }
            self.start_advertisement_delay(node);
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

    /// Queues advertisements, then claims, then the ack. Returns `false` if the outbox filled first.
    pub(super) fn flush_advertisements(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
    ) -> Result<bool> {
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
        let releases = std::mem::take(&mut self.advertisements.releases).into_iter();
        let claims = std::mem::take(&mut self.advertisements.claims).into_iter();
        let frames = (releases.map(|topic| (topic, TopicFrame::Release)))
            .chain(claims.map(|(topic, claim)| (topic, TopicFrame::Claim(claim))));
        for (topic, frame) in frames {
            if let Some(shared) = self.find_topic(node, &topic) {
                self.outbox.queue_topic_frame(shared.target, frame);
            }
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
            if !self.pulls.contains_topic(&topic)
                && let Some(shared) = self.find_topic(node, &topic)
            {
                node.report_synced(self.id, &shared.subscription, position);
            }
        }
        Ok(())
    }
}
