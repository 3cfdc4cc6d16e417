//! Tells the peer of local changes, and tracks its acknowledgements.
//!
//! A node acknowledges only when it has nothing left to pull from the peer, and after its own
//! advertisements. So an acknowledgement with no pull outstanding means that both ends are equal.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::replica::{Origin, Replica, TopicChange};
use shardfeed_core::{Hash, Selection, Subscription, Topic};

use super::frame::{Claim, Frame, TopicFrame};
use super::limits::MAX_SLOTS;
use super::node::{NodeState, Timer};
use super::serve::{convert_changes, export_single_batch};
use super::state::{Session, SessionKind};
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
    queued: BTreeMap<Topic, bool>,
    /// The topics of `queued` that go first, by the time of their newest entry.
    activity_order: BTreeSet<(Reverse<u64>, Topic)>,
    /// The topics that wait for [`Timer::Advertise`]; `None` if that timer is not set.
    delayed: Option<BTreeSet<Topic>>,
    /// Claims and releases. A release must follow the advertisement of the fetched data.
    claims: BTreeMap<Topic, Option<Claim>>,
    /// For each advertised topic, the ack count that confirms it and the position it described.
    receipts: BTreeMap<Topic, (u64, u64)>,
    acknowledged_count: u64,
    /// How many frames that need an ack have been received.
    pub(super) received_count: u64,
    last_sent_ack: u64,
}

impl Advertisements {
    pub(super) fn queue_topic(&mut self, topic: Topic, is_ahead: bool) {
        *self.queued.entry(topic).or_default() |= is_ahead;
        if let Some(delayed) = &mut self.delayed {
            delayed.remove(&topic);
        }
    }

    /// Moves the queued `topic` ahead of those whose newest entry is older than `activity_ms`.
    pub(super) fn order_by_activity(&mut self, topic: Topic, activity_ms: u64) {
        if self.activity_order.len() < MAX_SLOTS {
            self.activity_order.insert((Reverse(activity_ms), topic));
        }
    }

    /// Removes the next topic to advertise, and returns it with its `is_ahead` flag.
    fn pop_topic(&mut self) -> Option<(Topic, bool)> {
        std::iter::from_fn(|| self.activity_order.pop_first())
            .find_map(|(_, topic)| self.queued.remove_entry(&topic))
            .or_else(|| self.queued.pop_first())
    }

    pub(super) fn queue_claim(&mut self, topic: Topic, claim: Option<Claim>) {
        self.claims.insert(topic, claim);
    }

    pub(super) fn cancel_receipt(&mut self, topic: &Topic) {
        self.receipts.remove(topic);
    }

    pub(super) fn remove_topic(&mut self, topic: &Topic) {
        self.queued.remove(topic);
        self.receipts.remove(topic);
        if let Some(delayed) = &mut self.delayed {
            delayed.remove(topic);
        }
    }

    pub(super) fn are_acknowledged(&self, sent_count: u64) -> bool {
        self.acknowledged_count == sent_count
            && self.queued.is_empty()
            && self.delayed.as_ref().is_none_or(BTreeSet::is_empty)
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
            let export =
                replica.start_export(subscription, convert_changes(&self.change.heads), false)?;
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
    pub(super) fn handle_change(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        committed: &mut CommittedChange<'_>,
    ) -> Result {
        let topic = committed.change.topic;
        let is_relevant =
            committed.change.origin != self.id.into() && !self.opening.is_awaiting_hello();
        let Some(shared) = self.find_topic(node, &topic).filter(|_| is_relevant) else {
            return Ok(());
        };
        self.update_cursor(node);
        // A pending pull ends in an advertisement if the peer lacks anything.
        let was_pending = self.review_pull(node, replica, &shared)?;
        if self.kind == SessionKind::Circuit || (was_pending && !self.pulls.contains_topic(&topic))
        {
            return Ok(());
        }
        if committed.is_live
            && self.outbox.has_capacity()
            && let Some((fingerprint, batch)) = committed.get_push(replica, &shared.subscription)?
        {
            let state = self.convert_fingerprint(fingerprint);
            self.outbox
                .queue_topic_frame(shared.target, TopicFrame::Push { state, batch });
            self.record_advertisement(node, replica, topic);
        } else if !was_pending {
            self.schedule_advertisement(node, topic, committed.is_live);
        }
        Ok(())
    }

    /// Delays the advertisement of public backlog, of which a relay would otherwise handle
    /// thousands of single messages a second.
    fn schedule_advertisement(&mut self, node: &mut NodeState, topic: Topic, is_live: bool) {
        if is_live || !matches!(topic, Topic::User(_)) {
            return self.advertisements.queue_topic(topic, false);
        }
        if let Some(delayed) = &mut self.advertisements.delayed {
            delayed.insert(topic);
            return;
        }
        self.advertisements.queue_topic(topic, false);
        self.start_advertisement_delay(node);
    }

    fn start_advertisement_delay(&mut self, node: &mut NodeState) {
        let interval = match self.kind {
            SessionKind::Downlink => (DOWNLINK_INTERVAL_PER_DEVICE * node.downlink_count)
                .clamp(MIN_DOWNLINK_INTERVAL, MAX_DOWNLINK_INTERVAL),
            SessionKind::Uplink => UPLINK_INTERVAL,
            _ => return,
        };
        self.advertisements.delayed = Some(BTreeSet::new());
        node.set_timer(interval, self.id, Timer::Advertise);
    }

    pub(super) fn release_delayed_advertisements(&mut self, node: &mut NodeState) {
        if let Some(topics) = self
            .advertisements
            .delayed
            .take()
            .filter(|topics| !topics.is_empty())
        {
            topics
                .into_iter()
                .for_each(|topic| self.advertisements.queue_topic(topic, false));
            self.start_advertisement_delay(node);
        }
    }

    /// Queues advertisements, then claims, then the ack. Returns `false` if the outbox filled first.
    pub(super) fn flush_advertisements(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
    ) -> Result<bool> {
        while self.outbox.has_capacity()
            && let Some((topic, is_ahead)) = self.advertisements.pop_topic()
        {
            if let Some(shared) = self.find_topic(node, &topic) {
                let state = self.read_state(replica, &shared.subscription)?;
                self.outbox
                    .queue_topic_frame(shared.target, TopicFrame::Advertise { state, is_ahead });
                self.record_advertisement(node, replica, topic);
            }
        }
        if !self.advertisements.queued.is_empty() {
            return Ok(false);
        }
        for (topic, claim) in std::mem::take(&mut self.advertisements.claims) {
            if let Some(shared) = self.find_topic(node, &topic) {
                self.outbox.queue_topic_frame(
                    shared.target,
                    claim.map_or(TopicFrame::Release, TopicFrame::Claim),
                );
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

    fn record_advertisement(&mut self, node: &NodeState, replica: &dyn Replica, topic: Topic) {
        self.opening.exclude_topic(&topic, false);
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
