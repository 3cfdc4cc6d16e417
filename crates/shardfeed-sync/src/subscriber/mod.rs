//! This node as a subscriber: it decides what to fetch, and publishes, imports and exports updates.
//!
//! Every backlog that would cross a relay is first claimed on the LAN. A group also has a *base*, the
//! state in which it was last in step with its channel. Any holder exports a *fill* from a summary of it.

mod base;
mod changes;
mod claims;
mod fill;
mod group;
mod leases;
mod meter;
mod parts;
mod unattached;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::replica::{
    ExportedChunk, LogRequest, Origin, Replica, ReplicaError, TopicChange,
};
use shardfeed_core::{Instant, Subscription, Topic, UserId};

use self::changes::{Encoding, MAX_PUBLISHED_BYTES};
use self::group::GroupSubscriber;
use self::leases::FetchLease;
use self::meter::CatchUpMeter;
pub use self::meter::CatchUpProgress;
use self::unattached::UnattachedBatches;
use crate::router::{
    ChannelId, DemandClass, FillOutcome, FillRequest, ReceivedUpdate, Router, StateId, UpdateKind,
};
use crate::session::{Replicator, SessionId, UpdateProgress};
use crate::{CircuitId, LinkId, TokenBucket};

/// A change of more logs than this is not sent live.
const MAX_LIVE_LOG_COUNT: usize = 64;
/// A larger change of a private topic is sent as a backlog.
const MAX_LIVE_BYTES: usize = 32 * 1024;
/// After a backlog update of this size, more are likely to follow, so pulls of its topic wait.
const MIN_LOCKING_BYTES: usize = changes::CHUNK_BYTES * 3 / 4;
/// A forwarder can replay a summary, so the rate of fills is limited.
const FILL_BYTES_PER_SECOND: u64 = 32 * 1024;
const FILL_BURST_BYTES: u64 = 64 << 20;
/// How soon a group's progress is saved if it is out of step, and if it is not.
const PROMPT_SAVE_DELAY: Duration = Duration::from_secs(5);
const IDLE_SAVE_DELAY: Duration = Duration::from_secs(600);

/// The parts of a node that a subscriber drives.
pub struct Context<'a> {
    /// The current time.
    pub now: Instant,
    /// The wall clock in Unix milliseconds. It only orders fetches.
    pub wall_clock_ms: u64,
    /// The node's user.
    pub user_id: UserId,
    /// The node's router.
    pub router: &'a mut Router,
    /// The node's sessions.
    pub replicator: &'a mut Replicator,
    /// The node's store.
    pub store: &'a mut dyn Replica,
}

/// What has reached a node outside its sessions.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriberCounters {
    /// Bytes of the batches in live updates.
    pub multicast_bytes_received: u64,
    /// Bytes of batches that the holders of LAN claims shared with this node.
    pub shared_bytes_received: u64,
    /// Bytes of the batches in backlog updates.
    pub delta_bytes_received: u64,
    /// Records in updates that were already stored.
    pub duplicate_update_record_count: u64,
}

/// Why a channel may need a receipt from another subscriber.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ReceiptCause {
    /// This node has sent entries.
    Sent,
    /// This node has received a backlog.
    Received,
}

/// What must wait for the next commit.
enum Deferred {
    Acknowledge {
        is_stored: bool,
    },
    /// The events of a fetch must not overtake each other, or the imports before them.
    Offer {
        byte_count: usize,
    },
    Grant,
    Delivery {
        stored_bytes: usize,
    },
    FetchEnd {
        remaining_bytes: usize,
    },
    Confirm,
    Pulled,
    Synced,
    Summary {
        is_retry: bool,
    },
    Fill(FillRequest),
    Save,
}

/// All subscriptions of one node.
///
/// The owner passes in the router's events, and after each commit calls [`Self::publish_change`],
/// [`Self::set_state`] and [`Self::handle_commit`] in this order. It then drains [`Self::poll_receipt_request`].
pub struct Subscribers {
    groups: BTreeMap<ChannelId, GroupSubscriber>,
    leases: BTreeMap<(ChannelId, SessionId), FetchLease>,
    /// The leases of public topics that have been requested since there were no leases.
    public_lease_count: usize,
    /// Whether the claims were last planned on credit.
    is_metered: bool,
    deferred: Vec<(ChannelId, Deferred)>,
    receipt_requests: Vec<(ChannelId, ReceiptCause)>,
    unsaved: BTreeSet<ChannelId>,
    save_at: Option<Instant>,
    unattached: UnattachedBatches,
    meter: CatchUpMeter,
    /// The group that the user has opened last.
    viewed_channel: Option<ChannelId>,
    fill_tokens: TokenBucket,
    counters: SubscriberCounters,
}

impl Default for Subscribers {
    fn default() -> Self {
        Self {
            groups: BTreeMap::new(),
            leases: BTreeMap::new(),
            public_lease_count: 0,
            is_metered: false,
            deferred: Vec::new(),
            receipt_requests: Vec::new(),
            unsaved: BTreeSet::new(),
            save_at: None,
            unattached: UnattachedBatches::default(),
            meter: CatchUpMeter::default(),
            viewed_channel: None,
            fill_tokens: TokenBucket::new(FILL_BYTES_PER_SECOND, FILL_BURST_BYTES),
            counters: SubscriberCounters::default(),
        }
    }
}

impl Subscribers {
    /// Returns the totals so far.
    pub fn get_counters(&self) -> SubscriberCounters {
        self.counters
    }

    /// Whether the channel's offer or history has been claimed and not yet confirmed.
    pub fn is_fetching(&self, channel: ChannelId) -> bool {
        self.groups
            .get(&channel)
            .is_some_and(GroupSubscriber::is_fetching)
    }

    /// Returns when [`Self::save_checkpoints`] or [`Self::take_progress_change`] is due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.save_at
            .into_iter()
            .chain(self.meter.poll_timeout())
            .min()
    }

    /// Returns the progress of the current catch-up, unless there is none or it is small.
    pub fn get_progress(&self, now: Instant) -> Option<CatchUpProgress> {
        self.meter.get_progress(now)
    }

    /// Returns whether [`Self::get_progress`] has changed, at most once a second and at its end.
    pub fn take_progress_change(&mut self, now: Instant) -> bool {
        self.meter.take_change(now)
    }

    /// Makes the group of `channel` fetch its backlogs before other topics, as a direct chat does.
    pub fn prioritize_group(&mut self, channel: ChannelId) {
        if let Some(group) = self.groups.get_mut(&channel) {
            group.is_prioritized = true;
        }
    }

    /// Does the same for the group that the user has opened, until they open another.
    pub fn set_viewed_group(&mut self, context: &mut Context<'_>, channel: ChannelId) {
        let previous = self.viewed_channel.replace(channel);
        if let Some(group) = previous.and_then(|previous| self.groups.get_mut(&previous)) {
            group.is_viewed = false;
        }
        if let Some(group) = self.groups.get_mut(&channel) {
            group.is_viewed = true;
            context.router.set_claim_class(channel, DemandClass::Urgent);
        }
    }

    /// Returns a channel for which only a forwarder has vouched.
    pub fn poll_receipt_request(&mut self) -> Option<(ChannelId, ReceiptCause)> {
        self.receipt_requests.pop()
    }

    /// Sets the state of a channel's topic, after subscribing and after every change.
    pub fn set_state(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
        state: StateId,
    ) -> Result<(), ReplicaError> {
        context.router.set_state(context.now, channel, state);
        match (subscription.topic, self.groups.get_mut(&channel)) {
            (_, Some(group)) => {
                if !group.set_state(context, state)? {
                    return Ok(());
                }
                self.unattached
                    .retry_batches(context, channel, subscription);
            }
            (Topic::Group(_), None) => {
                let group = GroupSubscriber::open(context, channel, subscription, state)?;
                let has_writes = group.republish_writes(context);
                self.receipt_requests
                    .extend(has_writes.then_some((channel, ReceiptCause::Sent)));
                self.groups.insert(channel, group);
            }
            (_, None) => return Ok(()),
        }
        self.schedule_save(channel, context.now + IDLE_SAVE_DELAY);
        Ok(())
    }

    /// Saves the progress of a channel that is being replaced, or deletes it with the subscription.
    pub fn remove_channel(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        is_replaced: bool,
    ) {
        self.meter.set_backlog(context.now, channel, 0);
        self.leases.retain(|(other, _), _| *other != channel);
        if let Some(mut group) = self.groups.remove(&channel) {
            self.unattached.remove_channel(channel);
            group.end_fetch(context);
            group.prepare_replacement(context);
            group.save_progress(context, is_replaced);
        }
    }

    /// Asks for everything of a group that this device has just joined.
    pub fn start_join(&mut self, context: &mut Context<'_>, channel: ChannelId) {
        if let Some(group) = self.groups.get_mut(&channel) {
            group.start_join(context);
            self.schedule_save(channel, context.now + PROMPT_SAVE_DELAY);
        }
    }

    /// Saves the progress of the groups that have changed if that is due, or at once with `is_forced`.
    pub fn save_checkpoints(&mut self, context: &mut Context<'_>, is_forced: bool) {
        if self
            .save_at
            .take_if(|deadline| is_forced || *deadline <= context.now)
            .is_some()
        {
            for channel in std::mem::take(&mut self.unsaved) {
                self.groups
                    .get(&channel)
                    .inspect(|group| group.save_progress(context, true));
            }
        }
    }

    /// Sends a committed change to the channel's other subscribers, if it is this node's to send.
    pub fn publish_change(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
        change: &TopicChange,
    ) -> Result<(), ReplicaError> {
        let (now, is_public) = (context.now, change.topic.is_public());
        let is_audit = matches!(change.origin, Origin::Circuit(id) if context.router.is_audit_circuit(channel, CircuitId(id)));
        if !matches!(change.origin, Origin::Local | Origin::Bundle)
            && change.origin != Origin::BACKLOG
            && self.is_fetching(channel)
        {
            self.deferred.push((channel, Deferred::Pulled));
        }
        // Only its author publishes a private entry, unless an audit has found it missing. Each subscriber
        // passes on a public one if it is live.
        let source = match change.origin {
            Origin::Local | Origin::Bundle => None,
            _ if is_audit => None,
            Origin::Multicast(link) if is_public => Some(LinkId(link)),
            Origin::Link(link) if is_public && context.replicator.has_live_entry(&change.topic) => {
                Some(LinkId(link))
            }
            _ if is_public => {
                context.router.record_backlog(now, channel);
                return Ok(());
            }
            _ => return Ok(()),
        };
        if is_public && !context.router.has_multicast_receivers(channel, source) {
            return Ok(());
        }
        if change.origin == Origin::Local {
            self.record_writes(context, channel, change);
        }
        if change.heads.len() > MAX_LIVE_LOG_COUNT && !is_audit {
            return Ok(());
        }
        let encoding = Encoding {
            is_packed: false,
            is_live: !is_public && change.origin == Origin::Local,
            batch_bytes: MAX_LIVE_BYTES,
            max_bytes: if is_public {
                MAX_LIVE_BYTES
            } else {
                MAX_PUBLISHED_BYTES
            },
        };
        let requests = change.heads.iter().map(LogRequest::from).collect();
        let chunks = encoding
            .export_logs(context.store, subscription, requests)?
            .unwrap_or_default();
        let byte_count: usize = chunks.iter().map(|chunk| chunk.batch.len()).sum();
        let is_live = !is_audit && byte_count <= MAX_LIVE_BYTES;
        let kind = if is_live {
            UpdateKind::Live
        } else {
            UpdateKind::Backlog
        };
        for ExportedChunk { batch, heads } in chunks {
            match is_public {
                true => context.router.multicast(now, channel, source, &batch),
                false => context
                    .router
                    .publish_update(now, channel, kind, &batch, &heads),
            }
        }
        Ok(())
    }

    fn record_writes(&mut self, context: &Context<'_>, channel: ChannelId, change: &TopicChange) {
        self.receipt_requests.push((channel, ReceiptCause::Sent));
        if (self.groups.get_mut(&channel)).is_some_and(|group| group.add_writes(change)) {
            self.schedule_save(channel, context.now + PROMPT_SAVE_DELAY);
            // With a parent, the confirmation normally comes before the save is due.
            if context.router.get_status().parent.is_none() {
                self.deferred.push((channel, Deferred::Save));
            }
        }
    }

    /// Handles [`RouterEvent::Update`](crate::router::RouterEvent::Update).
    pub fn import_update(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
        update: &ReceivedUpdate,
    ) {
        let ReceivedUpdate { link, kind, batch } = update;
        let (origin, counter) = match kind {
            UpdateKind::Backlog => (Origin::BACKLOG, &mut self.counters.delta_bytes_received),
            _ => (
                Origin::Multicast(link.map_or(u64::MAX, |link| link.0)),
                &mut self.counters.multicast_bytes_received,
            ),
        };
        *counter += batch.len() as u64;
        // The neighbour may only have forwarded the batch, so a bad one does not close the link.
        let result = (context.replicator)
            .import_batch(context.store, subscription, batch, origin)
            .inspect_err(|error| tracing::warn!(%error, "dropping an update"));
        let is_valid = !batch.is_empty() && result.is_ok();
        let outcome = result.unwrap_or_default();
        tracing::debug!(?link, ?kind, topic = ?subscription.topic, batch_bytes = batch.len(), ?outcome, "imported an update");
        self.counters.duplicate_update_record_count += outcome.duplicate_count as u64;
        let mut group = self.groups.get_mut(&channel);
        let (topic, is_unlinked) = (&subscription.topic, outcome.unlinked_count > 0);
        let is_unattached = group.is_some()
            && (self.unattached).record_batch(context, channel, topic, batch, origin, is_unlinked);
        if *kind != UpdateKind::Preview {
            let is_stored = is_valid
                && outcome.refused_count == 0
                && (!is_unattached
                    || group
                        .as_mut()
                        .is_some_and(|group| !group.admit_loss(context.now)));
            self.deferred
                .push((channel, Deferred::Acknowledge { is_stored }));
        }
        let Some(group) = group else {
            return;
        };
        if *kind == UpdateKind::Backlog {
            group.add_backlog_bytes(batch.len());
            let repeated_bytes = outcome.estimate_repeated_bytes(batch.len());
            context.router.count_repeated_bytes(repeated_bytes);
            if batch.len() >= MIN_LOCKING_BYTES {
                let progress = match outcome.stored_count {
                    0 => UpdateProgress::Ended,
                    _ => UpdateProgress::Stored(batch.len() - repeated_bytes),
                };
                (context.replicator).record_update(context.now, subscription.topic, progress);
            }
        } else {
            if outcome.stored_count > 0 {
                self.unattached
                    .retry_batches(context, channel, subscription);
            }
            self.unattached.request_gaps(context, channel, false);
        }
    }

    /// Handles [`RouterEvent::Offer`](crate::router::RouterEvent::Offer).
    pub fn handle_offer(&mut self, channel: ChannelId, byte_count: usize) {
        self.deferred
            .push((channel, Deferred::Offer { byte_count }));
    }

    /// Handles [`RouterEvent::FetchEnded`](crate::router::RouterEvent::FetchEnded).
    pub fn handle_fetch_end(&mut self, channel: ChannelId, remaining_bytes: usize) {
        self.deferred
            .push((channel, Deferred::FetchEnd { remaining_bytes }));
    }

    /// Handles [`RouterEvent::InStep`](crate::router::RouterEvent::InStep).
    pub fn handle_in_step(&mut self, context: &mut Context<'_>, channel: ChannelId) {
        if let Some(group) = self.groups.get(&channel) {
            self.unattached
                .retry_batches(context, channel, group.get_subscription());
            self.unattached.remove_expired(context.now, channel);
        }
        self.deferred.push((channel, Deferred::Confirm));
    }

    /// Handles the end of a session with a subscriber beyond the LAN.
    pub fn handle_synced(&mut self, channel: ChannelId) {
        self.deferred.push((channel, Deferred::Synced));
    }

    /// Handles [`RouterEvent::SummaryRequested`](crate::router::RouterEvent::SummaryRequested).
    pub fn handle_summary_request(&mut self, channel: ChannelId, is_retry: bool) {
        self.deferred
            .push((channel, Deferred::Summary { is_retry }));
    }

    /// Handles [`RouterEvent::FillRequested`](crate::router::RouterEvent::FillRequested).
    pub fn handle_fill_request(&mut self, channel: ChannelId, request: FillRequest) {
        self.deferred.push((channel, Deferred::Fill(request)));
    }

    /// Publishes the unconfirmed writes again, because the former parent may have lost them.
    pub fn handle_parent_change(&mut self, context: &mut Context<'_>) {
        for (channel, group) in &self.groups {
            if group.republish_writes(context) {
                self.receipt_requests.push((*channel, ReceiptCause::Sent));
            }
        }
    }

    /// Acknowledges and exports what the last commit made durable.
    pub fn handle_commit(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        self.review_claims(context);
        for (channel, deferred) in std::mem::take(&mut self.deferred) {
            match (deferred, self.groups.get_mut(&channel)) {
                (Deferred::Acknowledge { is_stored }, _) => {
                    context.router.acknowledge_update(now, channel, is_stored)
                }
                (Deferred::Fill(request), None) => {
                    (context.router).end_fill(now, channel, request.id, FillOutcome::Refused)
                }
                (_, None) => {}

                (Deferred::Offer { byte_count }, Some(group)) => {
                    group.handle_offer(context, byte_count);
                    self.meter.set_backlog(now, channel, byte_count);
                    self.unattached.request_gaps(context, channel, true);
                }
                (Deferred::Grant, Some(group)) => group.handle_grant(context),
                (Deferred::Delivery { stored_bytes }, Some(group)) => {
                    group.handle_delivery(context, stored_bytes)
                }
                (Deferred::FetchEnd { remaining_bytes }, Some(group)) => {
                    group.handle_fetch_end(context, remaining_bytes);
                    self.meter.set_backlog(now, channel, remaining_bytes);
                    self.unattached.request_gaps(context, channel, true);
                }
                (Deferred::Pulled, Some(group)) => group.update_open_request(context),
                (Deferred::Synced, Some(group)) => group.handle_synced(context),
                (Deferred::Save, Some(group)) => group.save_progress(context, true),
                (Deferred::Summary { is_retry }, Some(group)) => {
                    group.send_summary(context, is_retry)
                }
                (Deferred::Fill(request), Some(group)) => {
                    let (subscription, tokens) = (group.get_subscription(), &mut self.fill_tokens);
                    fill::send_fill(context, channel, subscription, &request, tokens);
                    self.receipt_requests.push((channel, ReceiptCause::Sent));
                }
                (Deferred::Confirm, Some(group)) => {
                    if group.is_fetching() {
                        self.meter.set_backlog(now, channel, 0);
                    }
                    if group.confirm_state(context) {
                        self.receipt_requests
                            .push((channel, ReceiptCause::Received));
                    }
                    self.schedule_save(channel, now + IDLE_SAVE_DELAY);
                }
            }
        }
    }

    fn schedule_save(&mut self, channel: ChannelId, deadline: Instant) {
        self.unsaved.insert(channel);
        self.save_at = self.save_at.into_iter().chain([deadline]).min();
    }
}

/// For work without a caller. A storage failure also fails the next commit.
fn log_failure<T>(operation: &str, result: Result<T, ReplicaError>) -> Option<T> {
    result
        .inspect_err(|error| tracing::error!(%error, "cannot {operation}"))
        .ok()
}
