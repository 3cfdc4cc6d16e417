//! The subscription to one group: its base, its demand and its claim.

use shardfeed_core::Subscription;
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::{ReplicaError, TopicChange, get_fingerprint_weight};

use super::changes::Encoding;
use super::{Checkpoints, Context, log_failure};
use crate::TokenBucket;
use crate::router::{
    ChannelId, ChunkId, Claimant, DeltaFormat, DeltaQuery, Demand, MAX_DELTA_BYTES, SharedChanges,
    StateId, UpdateKind,
};
use crate::session::UpdateProgress;

/// The size of a backlog's batches. A link that fails often still completes some.
const PART_BYTES: usize = 8 * 1024;
const BACKLOG_ENCODING: Encoding = Encoding {
    is_packed: false,
    batch_bytes: PART_BYTES,
    max_bytes: MAX_DELTA_BYTES,
};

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

pub(super) struct GroupSubscriber {
    channel: ChannelId,
    subscription: Subscription,
    checkpoints: Checkpoints,
    fetch: Fetch,
    /// What a LAN neighbour has shared, until this node has stored as much.
    awaited_changes: Option<Box<SharedChanges>>,
    /// That neighbour's base. It is reported instead of this node's, which is older.
    adopted_base: Option<StateId>,
    /// Whether a live update waits for the entries before it.
    is_expedited: bool,
    /// The bytes of backlog that have been stored since the base.
    backlog_bytes: usize,
    /// Whether the parent has changed during a backlog since then.
    was_interrupted: bool,
    /// Whether the history must come through a circuit, whose session puts the newest logs of all groups first.
    needs_circuit: bool,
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
        let subscriber = Self {
            channel,
            subscription: subscription.clone(),
            checkpoints: Checkpoints::resume(saved, state, context.store.get_cursor()),
            fetch: Fetch::Idle,
            awaited_changes: None,
            adopted_base: None,
            is_expedited: false,
            backlog_bytes: 0,
            was_interrupted: false,
            needs_circuit: false,
        };
        subscriber.report_base(context);
        Ok(subscriber)
    }

    pub(super) fn get_checkpoints(&self) -> &Checkpoints {
        &self.checkpoints
    }

    /// Returns the base if it has moved since `position`, and other subscribers have had that state.
    /// Only the current `state` describes what a session has fetched, because that has no chunks.
    pub(super) fn get_shared_base(&self, position: u64, state: StateId) -> Option<StateId> {
        let is_pulled = self.checkpoints.list_chunks(position).is_empty();
        let has_moved =
            !self.was_interrupted && self.checkpoints.find_base_position() > Some(position);
        self.adopted_base
            .or(has_moved.then(|| self.checkpoints.get_base()))
            .or(is_pulled.then_some(state))
    }

    pub(super) fn is_fetching(&self) -> bool {
        self.fetch != Fetch::Idle
    }

    /// Saves the checkpoints with `is_retained`, and otherwise deletes them.
    pub(super) fn save_checkpoints(&self, context: &mut Context<'_>, is_retained: bool) {
        let state = is_retained.then(|| encode_value(&self.checkpoints));
        log_failure(
            "save checkpoints",
            context
                .store
                .save_topic_state(&self.subscription.topic, state.as_deref()),
        );
    }

    /// Lets the channel that replaces this one publish the latest writes again.
    pub(super) fn revoke_confirmations(&mut self, context: &Context<'_>) {
        self.checkpoints.revoke_confirmations(context.now);
    }

    /// Returns whether `state` is new.
    pub(super) fn add_state(&mut self, context: &Context<'_>, state: StateId) -> bool {
        self.checkpoints
            .add_state(state, context.store.get_cursor())
    }

    /// Returns whether `change` is the first write to one of its logs since the base.
    pub(super) fn add_writes(&mut self, change: &TopicChange) -> bool {
        (change.heads.iter())
            .filter(|head| self.checkpoints.add_write(head))
            .count()
            > 0
    }

    pub(super) fn add_chunks(&mut self, context: &Context<'_>, chunks: &[ChunkId]) {
        self.checkpoints
            .add_chunks(chunks, context.store.get_cursor().position);
    }

    pub(super) fn add_backlog_bytes(&mut self, byte_count: usize) {
        self.backlog_bytes += byte_count;
    }

    pub(super) fn start_join(&mut self, context: &mut Context<'_>) {
        self.checkpoints.set_base(StateId::default());
        self.fetch = Fetch::ClaimingJoin;
        self.needs_circuit = context
            .replicator
            .is_fetching_recent_logs(context.now, context.store);
        (context.replicator).set_urgent(self.subscription.topic, !self.needs_circuit);
        self.report_base(context);
        self.report_demand(context);
        self.request_claim(context, MAX_DELTA_BYTES / 4);
    }

    /// An offer comes from a relay, which has this node's writes. Publishing them again to its sibling
    /// would repeat them to every subscriber whose delta includes them.
    pub(super) fn handle_offer(&mut self, context: &mut Context<'_>, byte_count: usize) {
        self.checkpoints.confirm_writes(context.now);
        self.claim_backlog(context, byte_count);
    }

    fn claim_backlog(&mut self, context: &mut Context<'_>, byte_count: usize) {
        if matches!(self.fetch, Fetch::Idle | Fetch::Claiming) {
            self.fetch = Fetch::Claiming;
            self.request_claim(context, byte_count);
        }
    }

    /// Fetches the backlog before that of other channels, because a preview did not attach.
    pub(super) fn expedite_fetch(&mut self, context: &mut Context<'_>) {
        self.is_expedited = true;
        match self.fetch {
            Fetch::Idle => self.claim_backlog(context, PART_BYTES),
            _ => context.router.expedite_claim(self.channel),
        }
    }

    fn request_claim(&self, context: &mut Context<'_>, byte_count: usize) {
        context.request_claim(
            self.channel,
            Claimant::Offer,
            byte_count,
            self.checkpoints.find_base_position(),
        );
        if self.is_expedited {
            context.router.expedite_claim(self.channel);
        }
    }

    /// Takes the answer that no neighbour fetches the offer, and returns whether it was awaited.
    pub(super) fn accept_offer(&mut self) -> bool {
        let is_claiming = matches!(self.fetch, Fetch::Claiming | Fetch::ClaimingJoin);
        if is_claiming {
            self.fetch = Fetch::Demanded;
        }
        is_claiming
    }

    pub(super) fn await_changes(&mut self, changes: SharedChanges) {
        self.awaited_changes = Some(Box::new(SharedChanges {
            batches: Vec::new(),
            ..changes
        }));
    }

    /// Takes the base and the chunks of a neighbour's changes if they are stored, and returns whether it did.
    pub(super) fn adopt_changes(
        &mut self,
        context: &mut Context<'_>,
    ) -> Result<bool, ReplicaError> {
        if self.awaited_changes.is_none() {
            return Ok(false);
        }
        let weight = get_fingerprint_weight(&context.store.get_fingerprint(&self.subscription)?);
        let Some(changes) = self
            .awaited_changes
            .take_if(|changes| changes.weight <= weight)
        else {
            return Ok(false);
        };
        self.add_chunks(context, &changes.chunks);
        self.adopted_base = changes.base.or(self.adopted_base);
        self.report_base(context);
        Ok(true)
    }

    /// Tells the parent what this node has, and whether to send the rest.
    pub(super) fn report_chunks(&self, context: &mut Context<'_>) {
        self.report_demand(context);
        context.router.report_chunks(
            context.now,
            self.channel,
            self.checkpoints.list_unconfirmed_chunks(),
        );
    }

    /// Takes the parent's `InStep`, and returns whether it ended a backlog or a join.
    pub(super) fn confirm_state(&mut self, context: &mut Context<'_>) -> bool {
        let is_joining = self.checkpoints.get_base() == StateId::default();
        self.checkpoints.confirm_state(context.now);
        let topic = self.subscription.topic;
        (context.replicator).record_update(context.now, topic, UpdateProgress::Ended);
        (self.awaited_changes, self.adopted_base) = (None, None);
        (self.needs_circuit, self.was_interrupted) = (false, false);
        self.report_base(context);
        self.end_fetch(context);
        std::mem::take(&mut self.backlog_bytes) > 0 || is_joining
    }

    /// A claim stays, because the neighbours that wait for it are losing their relay too.
    pub(super) fn handle_parent_change(&mut self, context: &mut Context<'_>) {
        if std::mem::take(&mut self.backlog_bytes) >= PART_BYTES / 2
            && std::mem::replace(&mut self.was_interrupted, true)
        {
            // Each delta from the base may repeat the stored part; a circuit resumes after it.
            self.checkpoints.set_base(self.checkpoints.get_state());
            self.adopted_base = None;
            self.report_base(context);
        }
    }

    pub(super) fn end_fetch(&mut self, context: &mut Context<'_>) {
        self.is_expedited = false;
        (context.replicator).set_urgent(self.subscription.topic, false);
        if std::mem::replace(&mut self.fetch, Fetch::Idle) != Fetch::Idle {
            context
                .router
                .release_claim(context.now, self.channel, Claimant::Offer);
            self.report_demand(context);
        }
    }

    fn report_demand(&self, context: &mut Context<'_>) {
        let demand = match self.fetch {
            Fetch::Idle | Fetch::Claiming => Demand::OnOffer,
            Fetch::ClaimingJoin => Demand::Deferred,
            Fetch::Demanded => Demand::Ready,
        };
        context.router.set_demand(context.now, self.channel, demand);
    }

    fn report_base(&self, context: &mut Context<'_>) {
        let format = match context.store.has_read_key(&self.subscription.topic) {
            _ if self.needs_circuit => DeltaFormat::Unsupported,
            true => DeltaFormat::Packed,
            false => DeltaFormat::Compact,
        };
        context.router.set_base(
            context.now,
            self.channel,
            self.adopted_base.unwrap_or(self.checkpoints.get_base()),
            format,
        );
    }

    /// Publishes the writes that no `InStep` has confirmed, and returns whether there are any.
    pub(super) fn republish_writes(&self, context: &mut Context<'_>) -> bool {
        let requests = self.checkpoints.list_writes();
        if requests.is_empty() {
            return false;
        }
        let result = BACKLOG_ENCODING.export_logs(context.store, &self.subscription, requests);
        for batch in log_failure("publish a backlog", result)
            .flatten()
            .into_iter()
            .flatten()
        {
            context
                .router
                .publish_update(context.now, self.channel, UpdateKind::Backlog, &batch);
        }
        true
    }

    /// Refuses `query` if its base is unknown, its delta is too large, or `byte_tokens` are exhausted.
    pub(super) fn send_delta(
        &self,
        context: &mut Context<'_>,
        query: DeltaQuery,
        byte_tokens: &mut TokenBucket,
    ) {
        let is_base = |state| context.router.is_delta_base(self.channel, query, state);
        let position = self
            .checkpoints
            .find_position(is_base)
            .filter(|_| byte_tokens.has_tokens(context.now));
        let Some(position) = position else {
            return context
                .router
                .send_delta(context.now, self.channel, query, None, &[]);
        };
        let encoding = Encoding {
            is_packed: query.format == DeltaFormat::Packed,
            ..BACKLOG_ENCODING
        };
        let result = encoding.export_changes(context.store, &self.subscription, position);
        let batches = log_failure("export a delta", result).flatten();
        let byte_count = (batches.as_ref()).map_or(MAX_DELTA_BYTES, |batches| {
            batches.iter().map(Vec::len).sum()
        });
        byte_tokens.consume_tokens(context.now, byte_count.max(PART_BYTES) as u64);
        let chunks = self.checkpoints.list_chunks(position);
        context.router.send_delta(
            context.now,
            self.channel,
            query,
            batches.as_deref(),
            &chunks,
        );
    }
}
