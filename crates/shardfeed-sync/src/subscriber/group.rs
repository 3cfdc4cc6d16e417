//! The subscription to one group: its base, and the claims and fetches of its backlog.

use std::time::Duration;

use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::{ReplicaError, TopicChange};
use shardfeed_core::{Instant, Subscription};

use super::base::{Progress, Snapshot};
use super::changes::{Encoding, MAX_PUBLISHED_BYTES};
use super::fill::{BaseSummary, list_held_sequences};
use super::parts::{Backlog, METERED_PART_BYTES, Part, is_outdated};
use super::{Context, log_failure};
use crate::router::{BatchFormat, ChannelId, Claimant, Demand, StateId, UpdateKind};
use crate::session::UpdateProgress;

/// The size of the chunks of this node's own backlog. Every subscriber needs all of them.
const UPLOAD_CHUNK_BYTES: usize = 8 * 1024;
/// The expected size of a history whose size no offer has told.
const JOIN_BYTES: usize = 128 * 1024;

/// The parent answers a first loss with a fill, and a second with circuits. Further updates follow the
/// same gap until that fill arrives, and a gap that remains shows in the digest.
const LOSS_INTERVAL: Duration = Duration::from_secs(60);

/// Whether this node or a neighbour on the LAN fetches the next part.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim {
    Requested,
    Granted,
}

/// The progress through a backlog.
#[derive(Default)]
struct Fetch {
    /// The size of the rest, as the parent last told it.
    remaining_bytes: usize,
    claim: Option<Claim>,
    /// The `max_bytes` of the request that the parent has yet to answer.
    requested_bytes: Option<usize>,
    /// The arrival position at the end of the last part.
    part_position: Option<u64>,
    /// Whether this is the history of a group that the user has joined. Another of their devices may fetch it.
    is_join: bool,
}

pub(super) struct GroupSubscriber {
    channel: ChannelId,
    subscription: Subscription,
    progress: Progress,
    fetch: Option<Fetch>,
    /// The bytes of backlog that have been received since the base.
    backlog_bytes: usize,
    /// Whether the history must come through a circuit, whose session puts the newest logs of all groups first.
    needs_circuit: bool,
    /// When an update that did not attach was last reported as lost.
    lost_at: Option<Instant>,
    pub(super) is_prioritized: bool,
    pub(super) is_viewed: bool,
}

impl GroupSubscriber {
    pub(super) fn open(
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
        state: StateId,
    ) -> Result<Self, ReplicaError> {
        let saved = context
            .store
            .load_topic_state(&subscription.topic)?
            .and_then(|state| decode_value(&state).ok());
        let current = take_snapshot(context, subscription, state)?;
        let subscriber = Self {
            channel,
            subscription: subscription.clone(),
            progress: Progress::resume(saved, current, context.store.get_cursor()),
            fetch: None,
            backlog_bytes: 0,
            needs_circuit: false,
            lost_at: None,
            is_prioritized: false,
            is_viewed: false,
        };
        subscriber.report_base(context);
        Ok(subscriber)
    }

    pub(super) fn get_subscription(&self) -> &Subscription {
        &self.subscription
    }

    pub(super) fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }

    /// Whether the group's backlog precedes that of other topics.
    pub(super) fn is_urgent(&self) -> bool {
        self.is_prioritized || self.is_viewed
    }

    /// Saves the progress with `is_retained`, and otherwise deletes it.
    pub(super) fn save_progress(&self, context: &mut Context<'_>, is_retained: bool) {
        let state = is_retained.then(|| encode_value(&self.progress));
        log_failure(
            "save a group's progress",
            context
                .store
                .save_topic_state(&self.subscription.topic, state.as_deref()),
        );
    }

    /// Lets the channel that replaces this one publish the latest writes again, and start from the current
    /// state. A fill from the old base would repeat what this channel has delivered.
    pub(super) fn prepare_replacement(&mut self, context: &Context<'_>) {
        self.progress.revoke_confirmations(context.now);
        if self.progress.base.state != StateId::default() {
            self.progress.base = self.progress.current;
        }
    }

    /// Returns whether `state` is new.
    pub(super) fn set_state(
        &mut self,
        context: &mut Context<'_>,
        state: StateId,
    ) -> Result<bool, ReplicaError> {
        let is_new = state != self.progress.current.state;
        if is_new {
            self.progress.current = take_snapshot(context, &self.subscription, state)?;
        }
        Ok(is_new)
    }

    /// Returns whether `change` is the first write to one of its logs since the base.
    pub(super) fn add_writes(&mut self, change: &TopicChange) -> bool {
        (change.heads.iter())
            .filter(|head| self.progress.add_write(head))
            .count()
            > 0
    }

    /// Returns whether an update that does not attach is to be reported as lost.
    pub(super) fn admit_loss(&mut self, now: Instant) -> bool {
        let is_due = (self.lost_at).is_none_or(|lost_at| lost_at + LOSS_INTERVAL <= now);
        if is_due {
            self.lost_at = Some(now);
        }
        is_due
    }

    pub(super) fn add_backlog_bytes(&mut self, byte_count: usize) {
        self.backlog_bytes += byte_count;
    }

    pub(super) fn start_join(&mut self, context: &mut Context<'_>) {
        self.end_fetch(context);
        self.progress.base = Snapshot::default();
        self.fetch = Some(Fetch {
            remaining_bytes: JOIN_BYTES,
            is_join: true,
            ..Fetch::default()
        });
        self.needs_circuit = context
            .replicator
            .is_fetching_recent_logs(context.now, context.store);
        (context.replicator).set_urgent(self.subscription.topic, !self.needs_circuit);
        self.report_base(context);
        (context.router).set_demand(context.now, self.channel, Demand::Deferred);
        self.advance_fetch(context);
    }

    /// Ends a join whose history a circuit has brought. The parent confirms no port without fills.
    pub(super) fn handle_synced(&mut self, context: &mut Context<'_>) {
        if std::mem::take(&mut self.needs_circuit) {
            self.progress.base = self.progress.current;
            self.report_base(context);
            self.end_fetch(context);
        }
    }

    /// An offer comes from a relay, which has this node's writes. Publishing them again to its sibling
    /// would repeat them to every subscriber whose fill includes them.
    pub(super) fn handle_offer(&mut self, context: &mut Context<'_>, byte_count: usize) {
        tracing::trace!(channel = ?self.channel, byte_count, "a backlog was offered");
        self.progress.confirm_writes(context.now);
        let fetch = self.fetch.get_or_insert_default();
        fetch.remaining_bytes = byte_count;
        if byte_count > 0 || fetch.is_join {
            self.advance_fetch(context);
        } else if fetch.claim.take().is_some() {
            // The relay has nothing yet, and offers the rest when it has.
            (context.router).release_claim(context.now, self.channel, Claimant::Offer);
        }
    }

    /// Takes the answer to a request after which `remaining_bytes` are left.
    pub(super) fn handle_fetch_end(&mut self, context: &mut Context<'_>, remaining_bytes: usize) {
        let fetch = self.fetch.get_or_insert_default();
        if fetch.requested_bytes.take().is_some_and(|count| count > 0) {
            self.end_part(context);
        }
        self.handle_offer(context, remaining_bytes);
    }

    /// Takes the answer that no neighbour fetches the next part.
    pub(super) fn handle_grant(&mut self, context: &mut Context<'_>) {
        if let Some(fetch) = (self.fetch.as_mut()).filter(|fetch| fetch.claim.is_some()) {
            fetch.claim = Some(Claim::Granted);
            (context.router).set_demand(context.now, self.channel, Demand::OnOffer);
            self.advance_fetch(context);
        }
    }

    /// Takes a neighbour's reply, of which `stored_bytes` were new, and asks the parent what remains.
    pub(super) fn handle_delivery(&mut self, context: &mut Context<'_>, stored_bytes: usize) {
        let Some(fetch) = &self.fetch else {
            return;
        };
        let is_part = self.plan_part(context, fetch).is_delivered(stored_bytes);
        let can_request = fetch.requested_bytes.is_none();
        if is_part && fetch.claim == Some(Claim::Requested) && !fetch.is_join {
            self.end_part(context);
        }
        match can_request {
            true => self.request_fetch(context, 0),
            false => self.update_open_request(context),
        }
    }

    /// Plans the part again if its claim has not been granted.
    pub(super) fn review_claim(&mut self, context: &mut Context<'_>) {
        if (self.fetch.as_ref()).is_some_and(|fetch| fetch.claim == Some(Claim::Requested)) {
            self.advance_fetch(context);
        }
    }

    pub(super) fn needs_newest_entry(&self, context: &Context<'_>) -> bool {
        is_outdated(self.progress.base.activity_ms, context.wall_clock_ms)
    }

    fn plan_part(&self, context: &Context<'_>, fetch: &Fetch) -> Part {
        let backlog = Backlog {
            remaining_bytes: fetch.remaining_bytes,
            is_urgent: fetch.is_join || self.is_urgent(),
            needs_newest_entry: fetch.part_position.is_none() && self.needs_newest_entry(context),
        };
        backlog.plan_part(context.router.is_metered())
    }

    /// Claims the next part, or requests it once the claim is granted. One request is open at a time.
    fn advance_fetch(&mut self, context: &mut Context<'_>) {
        let Some(fetch) = (self.fetch.as_ref()).filter(|fetch| fetch.requested_bytes.is_none())
        else {
            return;
        };
        let part = self.plan_part(context, fetch);
        match fetch.claim {
            Some(Claim::Granted) if self.needs_circuit => {}
            Some(Claim::Granted) => {
                let max_bytes = match part.byte_count {
                    _ if fetch.is_join => u32::MAX as usize,
                    // The first chunk alone
                    _ if part.is_newest_entry => 1,
                    // The backlog may have doubled since its offer.
                    count if count == fetch.remaining_bytes => METERED_PART_BYTES.max(count),
                    count => count,
                };
                self.request_fetch(context, max_bytes);
            }
            None | Some(Claim::Requested) => {
                let position = fetch.part_position.unwrap_or(self.progress.base.position);
                let (claimant, remaining_bytes) = (Claimant::Offer, fetch.remaining_bytes);
                context.claim_part(
                    self.channel,
                    claimant,
                    part,
                    remaining_bytes,
                    Some(position),
                );
                self.fetch.get_or_insert_default().claim = Some(Claim::Requested);
            }
        }
    }

    /// Adds what a session or a neighbour has brought to the open request, whose chunks may be long in coming.
    pub(super) fn update_open_request(&self, context: &mut Context<'_>) {
        if (self.fetch.as_ref()).is_some_and(|fetch| fetch.requested_bytes > Some(0)) {
            self.send_request(context, 0);
        }
    }

    fn request_fetch(&mut self, context: &mut Context<'_>, max_bytes: usize) {
        self.fetch.get_or_insert_default().requested_bytes = Some(max_bytes);
        self.send_request(context, max_bytes);
    }

    fn send_request(&self, context: &mut Context<'_>, max_bytes: usize) {
        tracing::trace!(channel = ?self.channel, max_bytes, "fetching");
        let position = self.progress.base.position;
        let held = list_held_sequences(context.store, &self.subscription, position);
        let held = log_failure("list the entries beyond a base", held).unwrap_or_default();
        (context.router).request_fetch(context.now, self.channel, max_bytes as u32, &held);
    }

    fn end_part(&mut self, context: &mut Context<'_>) {
        let fetch = self.fetch.get_or_insert_default();
        fetch.claim = None;
        fetch.part_position = Some(context.store.get_cursor().position);
        (context.router).release_claim(context.now, self.channel, Claimant::Offer);
    }

    /// Takes the parent's `InStep`, and returns whether it ended a backlog or a join.
    pub(super) fn confirm_state(&mut self, context: &mut Context<'_>) -> bool {
        tracing::trace!(channel = ?self.channel, is_fetching = self.is_fetching(), self.backlog_bytes, "in step");
        let is_joining = self.progress.base.state == StateId::default();
        self.progress.confirm_state(context.now);
        let topic = self.subscription.topic;
        (context.replicator).record_update(context.now, topic, UpdateProgress::Ended);
        self.needs_circuit = false;
        self.report_base(context);
        self.end_fetch(context);
        std::mem::take(&mut self.backlog_bytes) > 0 || is_joining
    }

    pub(super) fn end_fetch(&mut self, context: &mut Context<'_>) {
        (context.replicator).set_urgent(self.subscription.topic, false);
        if self.fetch.take().is_some() {
            (context.router).release_claim(context.now, self.channel, Claimant::Offer);
            (context.router).set_demand(context.now, self.channel, Demand::OnOffer);
        }
    }

    fn report_base(&self, context: &mut Context<'_>) {
        let format = match context.store.has_read_key(&self.subscription.topic) {
            _ if self.needs_circuit => BatchFormat::Unsupported,
            true => BatchFormat::Packed,
            false => BatchFormat::Compact,
        };
        (context.router).set_base(context.now, self.channel, self.progress.base.state, format);
    }

    pub(super) fn send_summary(&self, context: &mut Context<'_>, is_retry: bool) {
        let (base, needs_newest_entry) = (self.progress.base, self.needs_newest_entry(context));
        let result = BaseSummary::read(
            context.store,
            &self.subscription,
            base.position,
            needs_newest_entry,
            is_retry,
        );
        if let Some(summary) = log_failure("describe a base", result) {
            (context.router).send_summary(context.now, self.channel, base.state, &summary.encode());
        }
    }

    /// Publishes the writes that no `InStep` has confirmed, and returns whether there are any.
    pub(super) fn republish_writes(&self, context: &mut Context<'_>) -> bool {
        const ENCODING: Encoding = Encoding {
            is_packed: false,
            is_live: false,
            batch_bytes: UPLOAD_CHUNK_BYTES,
            max_bytes: MAX_PUBLISHED_BYTES,
        };
        let requests = self.progress.list_writes();
        if requests.is_empty() {
            return false;
        }
        let result = ENCODING.export_logs(context.store, &self.subscription, requests);
        let chunks = log_failure("publish a backlog", result).flatten();
        for chunk in chunks.into_iter().flatten() {
            let (now, kind) = (context.now, UpdateKind::Backlog);
            (context.router).publish_update(now, self.channel, kind, &chunk.batch, &chunk.heads);
        }
        true
    }
}

fn take_snapshot(
    context: &mut Context<'_>,
    subscription: &Subscription,
    state: StateId,
) -> Result<Snapshot, ReplicaError> {
    Ok(Snapshot {
        state,
        position: context.store.get_cursor().position,
        activity_ms: context.store.get_latest_activity(&subscription.topic)?,
    })
}
