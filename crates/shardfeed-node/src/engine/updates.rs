//! This node as a subscriber: it publishes and imports updates, answers offers and exports deltas.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::replica::{LogRequest, Origin, Replica, ReplicaError, TopicChange};
use shardfeed_core::{Instant, Subscription, Topic};
use shardfeed_store::StoreError;
use shardfeed_sync::router::{
    ChannelId, Claimant, DeltaFormat, DeltaQuery, Demand, MAX_DELTA_BYTES, MAX_UPDATE_BYTES,
    StateId, UpdateKind,
};
use shardfeed_sync::{LinkId, TokenBucket};

use super::channels::Content;
use super::checkpoints::Checkpoints;
use super::{Engine, log_failure};

/// A change of more logs than this is not sent live.
const MAX_LIVE_LOG_COUNT: usize = 64;
/// A larger change of a private topic is sent as a backlog.
const MAX_LIVE_BYTES: usize = 32 * 1024;
/// The size of a backlog's batches. A link that fails often still completes some.
const PART_BYTES: usize = 8 * 1024;
/// No entry is smaller, so a delta with more entries is refused before it is exported.
const MIN_ENTRY_BYTES: u64 = 64;
/// A forwarder needs no key to request deltas, so their rate is limited.
const DELTA_BYTES_PER_SECOND: u64 = 32 * 1024;
const DELTA_BURST_BYTES: u64 = 64 << 20;
/// How soon checkpoints are saved if the group is out of step, and if it is not.
const PROMPT_SAVE_DELAY: Duration = Duration::from_secs(5);
const IDLE_SAVE_DELAY: Duration = Duration::from_secs(600);

/// How far this node is with a relay's offer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fetch {
    /// There is no offer.
    Idle,
    /// A neighbour on the LAN may fetch it.
    Claiming,
    /// Another device of the user may fetch the history of a group that they have joined.
    ClaimingJoin,
    Demanded,
}

struct Subscriber {
    topic: Topic,
    checkpoints: Checkpoints,
    fetch: Fetch,
    /// Whether a live update waits for the entries before it.
    is_urgent: bool,
    /// The bytes of backlog that have been stored since the base.
    backlog_bytes: usize,
    /// Whether the history must come through a circuit, whose session puts the newest logs of all groups first.
    needs_circuit: bool,
}

/// What must wait for the next commit.
enum Deferred {
    Acknowledge { is_stored: bool },
    Confirm,
    Export(DeltaQuery),
    Save,
}

/// The state of the subscriptions to groups.
pub(super) struct Subscribers {
    by_channel: BTreeMap<ChannelId, Subscriber>,
    deferred: Vec<(ChannelId, Deferred)>,
    unsaved: BTreeSet<ChannelId>,
    save_at: Option<Instant>,
    delta_tokens: TokenBucket,
}

impl Default for Subscribers {
    fn default() -> Self {
        Self {
            by_channel: BTreeMap::new(),
            deferred: Vec::new(),
            unsaved: BTreeSet::new(),
            save_at: None,

            delta_tokens: TokenBucket::new(DELTA_BYTES_PER_SECOND, DELTA_BURST_BYTES),
        }
    }
}

impl Subscribers {
    /// Whether the channel's offer or history has been claimed and not yet confirmed.
    pub(super) fn is_fetching(&self, channel: ChannelId) -> bool {
        (self.by_channel.get(&channel)).is_some_and(|subscriber| subscriber.fetch != Fetch::Idle)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.save_at
    }

    fn schedule_save(&mut self, channel: ChannelId, deadline: Instant) {
        self.unsaved.insert(channel);
        self.save_at = self.save_at.into_iter().chain([deadline]).min();
    }
}

impl Engine {
    /// Gives the router the state of a channel's topic.
    pub(super) fn set_channel_state(
        &mut self,
        channel: ChannelId,
        topic: Topic,
        state: StateId,
    ) -> Result<(), StoreError> {
        let (now, store) = (self.app.now, &self.app.store);
        self.router.set_state(now, channel, state);
        let Topic::Group(_) = topic else {
            return Ok(());
        };
        let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel) else {
            let checkpoints = Checkpoints::load(store, &topic, state)?;
            let subscriber = Subscriber {
                topic,
                checkpoints,
                fetch: Fetch::Idle,
                is_urgent: false,
                backlog_bytes: 0,
                needs_circuit: false,
            };
            self.subscribers.by_channel.insert(channel, subscriber);
            self.subscribers
                .schedule_save(channel, now + IDLE_SAVE_DELAY);
            self.report_base(channel);
            self.republish_writes(channel);
            return Ok(());
        };
        if subscriber.checkpoints.add_state(state, store.read_cursor()) {
            // The relay repeats its offer if the new state still lacks something.
            if subscriber.fetch == Fetch::Claiming {
                subscriber.fetch = Fetch::Idle;
                self.router.release_claim(now, channel, Claimant::Offer);
            }
            self.subscribers
                .schedule_save(channel, now + IDLE_SAVE_DELAY);
        }
        Ok(())
    }

    /// Saves the checkpoints of a channel that is being replaced, or deletes them with the subscription.
    pub(super) fn remove_subscriber(&mut self, channel: ChannelId, is_replaced: bool) {
        self.end_fetch(channel);
        if let Some(Subscriber {
            topic, checkpoints, ..
        }) = self.subscribers.by_channel.remove(&channel)
        {
            let result = match is_replaced {
                true => checkpoints.save(&mut self.app.store, &topic),
                false => Checkpoints::delete(&mut self.app.store, &topic),
            };
            log_failure("update a group's checkpoints", result);
        }
    }

    /// Asks for everything of a group that this device has just joined.
    pub(super) fn start_join(&mut self, channel: ChannelId) {
        if let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel) {
            subscriber.checkpoints.set_base(StateId::default());
            subscriber.fetch = Fetch::ClaimingJoin;
            subscriber.needs_circuit = self
                .replicator
                .is_fetching_recent_logs(self.app.now, &mut self.app.store);
            let topic = subscriber.topic;
            self.subscribers
                .schedule_save(channel, self.app.now + PROMPT_SAVE_DELAY);
            self.report_base(channel);
            self.report_demand(channel);
            self.request_claim(topic, Claimant::Offer, MAX_DELTA_BYTES / 4);
        }
    }

    /// Saves the checkpoints that have changed if that is due, or at once with `is_forced`.
    pub(super) fn save_checkpoints(&mut self, is_forced: bool) {
        let is_due = |deadline: &mut Instant| is_forced || *deadline <= self.app.now;
        if self.subscribers.save_at.take_if(is_due).is_some() {
            while let Some(&channel) = self.subscribers.unsaved.first() {
                self.save_subscriber(channel);
            }
        }
    }

    fn save_subscriber(&mut self, channel: ChannelId) {
        self.subscribers.unsaved.remove(&channel);
        if let Some(Subscriber {
            topic, checkpoints, ..
        }) = self.subscribers.by_channel.get(&channel)
        {
            log_failure(
                "save checkpoints",
                checkpoints.save(&mut self.app.store, topic),
            );
        }
    }

    /// Sends a committed change to the channel's other subscribers, if it is this node's to send.
    pub(super) fn publish_change(
        &mut self,
        channel: ChannelId,
        change: &TopicChange,
    ) -> Result<(), ReplicaError> {
        let (now, is_public) = (self.app.now, change.topic.is_public());
        // Only its author publishes a private entry. Each subscriber passes on a public one.
        let source = match change.origin {
            Origin::Local | Origin::Bundle => None,
            Origin::Link(link) | Origin::Multicast(link) if is_public => Some(LinkId(link)),
            _ => return Ok(()),
        };
        if is_public && !self.router.has_multicast_receivers(channel, source) {
            return Ok(());
        }
        if change.origin == Origin::Local {
            self.receipts.request_receipt(now, channel);
            self.record_writes(channel, change);
        }
        let Some(Content::Topic(subscription)) = self
            .channels
            .get_content(channel)
            .filter(|_| change.heads.len() <= MAX_LIVE_LOG_COUNT)
        else {
            return Ok(());
        };
        let requests = change.heads.iter().map(LogRequest::from).collect();
        let max_bytes = if is_public {
            MAX_LIVE_BYTES
        } else {
            MAX_DELTA_BYTES
        };
        let batches = export_batches(
            &mut self.app.store,
            subscription,
            requests,
            false,
            MAX_LIVE_BYTES,
            max_bytes,
        )?
        .unwrap_or_default();
        let is_live = batches.iter().map(Vec::len).sum::<usize>() <= MAX_LIVE_BYTES;
        for batch in batches {
            match (is_public, is_live) {
                (true, _) => self.router.multicast(now, channel, source, &batch),
                (false, true) => self
                    .router
                    .publish_update(now, channel, UpdateKind::Live, &batch),
                (false, false) => {
                    self.router
                        .publish_update(now, channel, UpdateKind::Backlog, &batch)
                }
            }
        }
        Ok(())
    }

    fn record_writes(&mut self, channel: ChannelId, change: &TopicChange) {
        let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel) else {
            return;
        };
        let new_log_count = (change.heads.iter())
            .filter(|head| subscriber.checkpoints.add_write(head))
            .count();
        if new_log_count > 0 {
            self.subscribers
                .schedule_save(channel, self.app.now + PROMPT_SAVE_DELAY);
            // With a parent, the confirmation normally comes before the save is due.
            if self.router.get_status().parent.is_none() {
                self.subscribers.deferred.push((channel, Deferred::Save));
            }
        }
    }

    pub(super) fn import_update(
        &mut self,
        channel: ChannelId,
        link: Option<LinkId>,
        kind: UpdateKind,
        batch: &[u8],
    ) {
        let Some(Content::Topic(subscription)) = self.channels.get_content(channel) else {
            return;
        };
        tracing::trace!(target: "shardfeed_wire", bytes = %data_encoding::HEXLOWER.encode_display(batch), "update received");
        let (origin, counter) = match kind {
            UpdateKind::Backlog => (Origin::BACKLOG, &mut self.traffic.delta_bytes_received),
            _ => (
                Origin::Multicast(link.map_or(u64::MAX, |link| link.0)),
                &mut self.traffic.multicast_bytes_received,
            ),
        };
        *counter += batch.len() as u64;
        // The neighbour may only have forwarded the batch, so a bad one does not close the link.
        let outcome = (self.app.store.import_batch(subscription, batch, origin))
            .inspect_err(|error| tracing::warn!(%error, "dropping an update"));
        let is_stored = outcome
            .as_ref()
            .is_ok_and(|outcome| outcome.unlinked_count + outcome.refused_count == 0)
            && !batch.is_empty();
        if let (Ok(outcome), UpdateKind::Backlog) = (&outcome, kind) {
            self.router
                .count_repeated_bytes(outcome.estimate_repeated_bytes(batch.len()));
        }
        self.traffic.duplicate_update_record_count +=
            outcome.map_or(0, |outcome| outcome.duplicate_count as u64);
        if kind != UpdateKind::Preview {
            self.subscribers
                .deferred
                .push((channel, Deferred::Acknowledge { is_stored }));
        }
        if let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel) {
            subscriber.backlog_bytes += if kind == UpdateKind::Backlog {
                batch.len()
            } else {
                0
            };
            if kind == UpdateKind::Preview
                && !is_stored
                && !std::mem::replace(&mut subscriber.is_urgent, true)
            {
                self.handle_offer(channel, PART_BYTES);
                self.router.expedite_claim(channel);
                self.report_demand(channel);
            }
        }
    }

    pub(super) fn handle_offer(&mut self, channel: ChannelId, byte_count: usize) {
        if let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel)
            && subscriber.fetch == Fetch::Idle
        {
            subscriber.fetch = Fetch::Claiming;
            let (topic, is_urgent) = (subscriber.topic, subscriber.is_urgent);
            self.request_claim(topic, Claimant::Offer, byte_count);
            if is_urgent {
                self.router.expedite_claim(channel);
            }
        }
    }

    /// Demands what was offered, because no neighbour on the LAN fetches it.
    pub(super) fn accept_offer(&mut self, topic: &Topic) {
        if let Some(&channel) = self.channels.subscribed.get(topic)
            && let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel)
            && matches!(subscriber.fetch, Fetch::Claiming | Fetch::ClaimingJoin)
        {
            subscriber.fetch = Fetch::Demanded;
            self.report_demand(channel);
        }
    }

    pub(super) fn handle_in_step(&mut self, channel: ChannelId) {
        self.subscribers.deferred.push((channel, Deferred::Confirm));
    }

    pub(super) fn handle_delta_request(&mut self, channel: ChannelId, query: DeltaQuery) {
        self.subscribers
            .deferred
            .push((channel, Deferred::Export(query)));
    }

    /// Starts afresh with the channels, which may have lost what was in flight.
    pub(super) fn handle_parent_change(&mut self) {
        for channel in Vec::from_iter(self.subscribers.by_channel.keys().copied()) {
            self.end_fetch(channel);
            if let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel)
                && subscriber.backlog_bytes >= PART_BYTES / 2
            {
                subscriber.backlog_bytes = 0;
                // A delta from the base would repeat the stored part; a circuit resumes after it.
                subscriber
                    .checkpoints
                    .set_base(subscriber.checkpoints.get_state());
                self.report_base(channel);
            }
            self.republish_writes(channel);
        }
    }

    /// Acknowledges and exports what the last commit made durable.
    pub(super) fn finish_updates(&mut self) {
        let now = self.app.now;
        for (channel, deferred) in std::mem::take(&mut self.subscribers.deferred) {
            match deferred {
                Deferred::Acknowledge { is_stored } => {
                    self.router.acknowledge_update(now, channel, is_stored)
                }
                Deferred::Confirm => self.confirm_channel(channel),
                Deferred::Save => self.save_subscriber(channel),
                Deferred::Export(query) => {
                    let batches = self.export_delta(channel, query);
                    let batches = batches
                        .inspect_err(|error| tracing::error!(%error, "cannot export a delta"));
                    self.router
                        .send_delta(now, channel, query, batches.ok().flatten().as_deref());
                    self.receipts.request_receipt(now, channel);
                }
            }
        }
    }

    fn confirm_channel(&mut self, channel: ChannelId) {
        if let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel) {
            let is_joining = subscriber.checkpoints.get_base() == StateId::default();
            subscriber.checkpoints.confirm_state();
            subscriber.needs_circuit = false;
            if std::mem::take(&mut subscriber.backlog_bytes) > 0 || is_joining {
                self.receipts.request_sync_proof(self.app.now, channel);
            }
            self.subscribers
                .schedule_save(channel, self.app.now + IDLE_SAVE_DELAY);
            self.report_base(channel);
            self.end_fetch(channel);
        }
    }

    fn end_fetch(&mut self, channel: ChannelId) {
        if let Some(subscriber) = self.subscribers.by_channel.get_mut(&channel)
            && (subscriber.fetch != Fetch::Idle || subscriber.is_urgent)
        {
            (subscriber.fetch, subscriber.is_urgent) = (Fetch::Idle, false);
            self.router
                .release_claim(self.app.now, channel, Claimant::Offer);
            self.report_demand(channel);
        }
    }

    fn report_demand(&mut self, channel: ChannelId) {
        let subscriber = &self.subscribers.by_channel[&channel];
        let demand = match subscriber.fetch {
            Fetch::Idle | Fetch::Claiming => Demand::OnOffer,
            Fetch::ClaimingJoin => Demand::Deferred,
            Fetch::Demanded if subscriber.is_urgent => Demand::Urgent,
            Fetch::Demanded => Demand::Ready,
        };
        self.router.set_demand(self.app.now, channel, demand);
    }

    fn report_base(&mut self, channel: ChannelId) {
        let Subscriber {
            topic,
            checkpoints,
            needs_circuit,
            ..
        } = &self.subscribers.by_channel[&channel];
        let format = match self.app.store.has_read_key(topic) {
            _ if *needs_circuit => DeltaFormat::Unsupported,
            true => DeltaFormat::Packed,
            false => DeltaFormat::Compact,
        };
        self.router
            .set_base(self.app.now, channel, checkpoints.get_base(), format);
    }

    fn republish_writes(&mut self, channel: ChannelId) {
        let requests = self.subscribers.by_channel[&channel]
            .checkpoints
            .list_writes();
        let Some(Content::Topic(subscription)) = self
            .channels
            .get_content(channel)
            .filter(|_| !requests.is_empty())
        else {
            return;
        };
        let result = export_batches(
            &mut self.app.store,
            subscription,
            requests,
            false,
            PART_BYTES,
            MAX_DELTA_BYTES,
        );
        let result = result.map(|batches| {
            for batch in batches.into_iter().flatten() {
                self.router
                    .publish_update(self.app.now, channel, UpdateKind::Backlog, &batch);
            }
        });
        log_failure("publish a backlog", result);
        self.receipts.request_receipt(self.app.now, channel);
    }

    /// Returns `None` if the base is unknown or the delta is too large.
    fn export_delta(
        &mut self,
        channel: ChannelId,
        query: DeltaQuery,
    ) -> Result<Option<Vec<Vec<u8>>>, ReplicaError> {
        let (now, store, subscribers) = (self.app.now, &mut self.app.store, &mut self.subscribers);
        let is_base = |state| self.router.is_delta_base(channel, query, state);
        let position = (subscribers.by_channel.get(&channel))
            .filter(|_| subscribers.delta_tokens.has_tokens(now))
            .and_then(|subscriber| subscriber.checkpoints.find_position(is_base));
        let (Some(position), Some(Content::Topic(subscription))) =
            (position, self.channels.get_content(channel))
        else {
            return Ok(None);
        };
        let changes = store.list_changed_heads(subscription, position)?;
        let entry_counts = (changes.iter()).map(|change| {
            change
                .head
                .sequence
                .saturating_sub(change.previous_sequence.unwrap_or(0))
        });
        if entry_counts.fold(0, u64::saturating_add) > MAX_DELTA_BYTES as u64 / MIN_ENTRY_BYTES {
            return Ok(None);
        }
        let requests = changes.iter().map(LogRequest::from).collect();
        let is_packed = query.format == DeltaFormat::Packed;
        let batches = export_batches(
            store,
            subscription,
            requests,
            is_packed,
            PART_BYTES,
            MAX_DELTA_BYTES,
        )?;
        let byte_count = batches.as_ref().map_or(MAX_DELTA_BYTES, |batches| {
            batches.iter().map(Vec::len).sum()
        });
        subscribers
            .delta_tokens
            .consume_tokens(now, byte_count.max(PART_BYTES) as u64);
        Ok(batches)
    }
}

/// Encodes `requests` in batches of about `target_bytes`. Returns `None` if they exceed `max_bytes`
/// in all, or if one does not fit an update.
pub(super) fn export_batches(
    replica: &mut dyn Replica,
    subscription: &Subscription,
    requests: Vec<LogRequest>,
    is_packed: bool,
    target_bytes: usize,
    max_bytes: usize,
) -> Result<Option<Vec<Vec<u8>>>, ReplicaError> {
    let mut export = replica.start_export(subscription, requests, false)?;
    export.is_packed = is_packed && replica.has_read_key(&subscription.topic);
    let (mut batches, mut byte_count) = (Vec::new(), 0);
    while let Some(batch) = replica.export_batch(&mut export, target_bytes)? {
        byte_count += batch.len();
        if byte_count > max_bytes || batch.len() > MAX_UPDATE_BYTES {
            return Ok(None);
        }
        batches.push(batch);
    }
    Ok(Some(batches))
}
