//! Answers the peer's pulls. Batches are encoded only when the transport can take them.

mod transfer;

use std::collections::{BTreeMap, VecDeque};

use shardfeed_core::Topic;
use shardfeed_core::replica::{
    ExcerptMode, Export, Head, HeadChange, LogRequest, RECENT_LOG_COUNT, Replica, TopicChange,
};
use shardfeed_core::tree::compute_root_id;

use self::transfer::{ResponseClass, Transfer};
use super::frame::{PullBasis, PullOptions, PullRequest, Target, TopicFrame};
use super::limits::{
    MAX_BUFFERED_SYMBOLS, MAX_CONCURRENT_PULLS, MAX_CONCURRENT_RELAY_PULLS, check_limit,
};
use super::node::NodeState;
use super::recency::{MAX_LIMITED_LOG_COUNT, has_timeline_entries};
use super::response_cache::{EncodedBatches, Range, Variant};
use super::state::{Session, SessionKind, SharedTopic};
use super::{Result, SessionError};
use crate::Scheduler;
use crate::reconcile::{Difference, Precision, Responder, Summary};

const QUANTUM_BYTES: u32 = 4 * 1024;
/// What a rejected cursor pull is charged, in heads; the replica does not report its real cost.
const CURSOR_PULL_COST: usize = 64;

/// A peer that lacks fewer logs than this is taken to be a member that catches up.
const MIN_JOIN_LOG_COUNT: usize = 32;

/// The largest batch that is sent at interactive priority.
const MAX_INTERACTIVE_BATCH_BYTES: usize = 16 * 1024;

pub(super) struct Responses {
    /// The pulls that wait for a longer summary.
    undecoded: BTreeMap<Topic, Responder>,
    /// In the order of their turns within each class.
    transfers: VecDeque<Transfer>,
    classes: Scheduler<ResponseClass, ()>,
    /// The number of messages of batches so far.
    message_count: usize,
}

impl Default for Responses {
    fn default() -> Self {
        let weights = [
            (ResponseClass::Live, 16),
            (ResponseClass::Backlog, 4),
            (ResponseClass::History, 1),
        ];
        Self {
            undecoded: BTreeMap::new(),
            transfers: VecDeque::new(),
            classes: Scheduler::new(QUANTUM_BYTES, weights),
            message_count: 0,
        }
    }
}

impl Responses {
    fn push_transfer(&mut self, transfer: Transfer) {
        self.classes.activate(transfer.get_class(), ());
        match transfer.is_in_batch() {
            true => self.transfers.push_front(transfer),
            false => self.transfers.push_back(transfer),
        }
    }

    fn push_cached(
        &mut self,
        node: &mut NodeState,
        mut transfer: Transfer,
        batches: EncodedBatches,
    ) {
        node.counters.cached_response_count += 1;
        transfer.encoded = (batches, 0);
        self.push_transfer(transfer);
    }

    pub(super) fn has_urgent_transfer(&self) -> bool {
        self.find_urgent_transfer().is_some()
    }

    fn find_urgent_transfer(&self) -> Option<usize> {
        (self.transfers.iter()).position(|transfer| transfer.options.is_urgent)
    }

    /// Within one priority, the fragments of one batch follow each other. Of all history, the newest goes first.
    fn pop_transfer(&mut self, is_urgent: bool) -> Option<Transfer> {
        if is_urgent {
            return self.transfers.remove(self.find_urgent_transfer()?);
        }
        if self.transfers.front()?.is_in_batch() {
            return self.transfers.pop_front();
        }
        loop {
            let (class, (), ()) = self.classes.pop()?;
            let mut candidates = (self.transfers.iter().enumerate())
                .filter(|(_, transfer)| transfer.get_class() == class);
            let selected = match class {
                ResponseClass::History => candidates
                    .rev()
                    .max_by_key(|(_, transfer)| transfer.activity_ms),
                _ => candidates.next(),
            };
            if let Some((index, _)) = selected {
                self.classes.activate(class, ());
                return self.transfers.remove(index);
            }
        }
    }

    /// Adds `change` to the open transfer of its topic, and returns whether it did.
    pub(super) fn extend_transfer(
        &mut self,
        replica: &mut dyn Replica,
        change: &TopicChange,
        is_live: bool,
    ) -> Result<bool> {
        let Some(transfer) = self
            .transfers
            .iter_mut()
            .find(|transfer| transfer.topic == change.topic)
        else {
            return Ok(false);
        };
        let is_extended = transfer.add_change(replica, &change.heads, is_live)?;
        self.classes.activate(transfer.get_class(), ());
        Ok(is_extended)
    }

    /// Puts `change` ahead of an open transfer of a device's own user, if it includes that user's root.
    /// A new device opens its groups only once it has its link, which comes with a large keyring entry.
    pub(super) fn expedite_root_change(
        &mut self,
        replica: &mut dyn Replica,
        change: &TopicChange,
    ) -> Result {
        if let Topic::User(user_id) = change.topic
            && (self.transfers.iter())
                .any(|transfer| transfer.topic == change.topic && transfer.is_whole_user())
            && let root_id = compute_root_id(&user_id)
            && change.heads.iter().any(|head| head.head.log_id == root_id)
        {
            self.extend_transfer(replica, change, true)?;
        }
        Ok(())
    }

    fn count_symbols(&self) -> usize {
        self.undecoded
            .values()
            .map(Responder::get_symbol_count)
            .sum()
    }

    /// A symbol has about the size of a request.
    pub(super) fn estimate_bytes(&self) -> usize {
        let transfer_bytes: usize = self.transfers.iter().map(Transfer::estimate_bytes).sum();
        transfer_bytes + self.count_symbols() * size_of::<LogRequest>()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.undecoded.is_empty() && self.transfers.is_empty()
    }

    /// Leaves only the transfer's `Done`, which must not overtake the batches that were sent.
    /// Returns the number of rows that were read to plan it.
    pub(super) fn cancel_transfer(&mut self, target: Target) -> usize {
        let transfer = self
            .transfers
            .iter_mut()
            .find(|transfer| transfer.target == target);
        transfer.map_or(0, Transfer::cancel_batches)
    }

    pub(super) fn remove_topic(&mut self, topic: &Topic) {
        self.undecoded.remove(topic);
        self.transfers.retain(|transfer| transfer.topic != *topic);
    }
}

/// Encodes all of `export` as one batch, or returns `None` if it is empty or too large to overtake backlog.
pub(super) fn export_single_batch(
    replica: &mut dyn Replica,
    mut export: Export,
) -> Result<Option<Vec<u8>>> {
    let batch = replica.export_batch(&mut export, MAX_INTERACTIVE_BATCH_BYTES)?;
    Ok(batch.filter(|batch| export.is_complete() && batch.len() <= MAX_INTERACTIVE_BATCH_BYTES))
}

fn create_responder(topic: &Topic) -> Responder {
    Responder::new(match topic {
        Topic::User(user_id) => Some(compute_root_id(user_id)),
        _ => None,
    })
}

fn compute_weight_increase(changes: &[HeadChange]) -> u32 {
    let increases = changes.iter().map(|change| {
        change
            .head
            .sequence
            .wrapping_sub(change.previous_sequence.unwrap_or(u64::MAX)) as u32
    });
    increases.fold(0, u32::wrapping_add)
}

impl Session {
    pub(super) fn get_pull_limit(&self) -> usize {
        match self.kind {
            SessionKind::Mesh => MAX_CONCURRENT_RELAY_PULLS,
            _ => MAX_CONCURRENT_PULLS,
        }
    }

    pub(super) fn handle_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        request: PullRequest,
    ) -> Result {
        let PullRequest {
            digest_hint,
            has_read_key,
            include_excerpts,
            mut options,
            basis,
        } = request;
        let topic = shared.subscription.topic;
        // Only a link limits the urgent messages that it queues.
        options.is_urgent &= self.kind == SessionKind::Downlink && !topic.is_public();
        if self
            .responses
            .transfers
            .iter()
            .any(|transfer| transfer.topic == topic)
        {
            return Err(SessionError::ProtocolViolation(
                "second pull of a topic before the first ended",
            ));
        }
        let responder = self
            .responses
            .undecoded
            .remove(&topic)
            .unwrap_or_else(|| create_responder(&topic));
        let pull_count = self.responses.transfers.len() + self.responses.undecoded.len() + 1;
        check_limit("concurrent pulls", pull_count, self.get_pull_limit())?;

        let is_exact = matches!(&basis, PullBasis::Summary(summary) if summary.get_precision() == Precision::Exact);
        let fingerprint = replica.get_fingerprint(&shared.subscription)?;
        let digest = self.convert_fingerprint(&fingerprint).digest;
        let digest = (is_exact || digest as u8 != digest_hint).then_some(digest);
        let is_interactive = options.is_interactive || shared.is_interactive();
        let (has_refusals, part) = (!options.refusals.is_empty(), options.part);
        let mut transfer = Transfer::new(shared, digest, options);
        let is_cacheable = self.kind == SessionKind::Downlink
            && transfer.options
                == PullOptions {
                    part,
                    ..PullOptions::default()
                }
            && !is_interactive
            && !is_exact;
        let variant = Variant {
            fingerprint,
            is_packed: has_read_key && replica.has_read_key(&topic),
            has_excerpts: include_excerpts,
            part,
        };
        let cursor_range = match basis {
            PullBasis::Cursor { weight_difference } if is_cacheable => {
                Some(Range::WeightDifference(weight_difference))
            }
            _ => None,
        };
        let cache = &mut node.response_cache;
        if let Some(batches) =
            cursor_range.and_then(|range| cache.find_response(&topic, variant, range, None))
        {
            self.responses.push_cached(node, transfer, batches);
            return Ok(());
        }

        let initial_row_count = node.count_read_rows(replica);
        let Some((mut requests, mut difference)) =
            self.plan_response(node, replica, shared, responder, basis)?
        else {
            self.outbox
                .queue_topic_frame(shared.target, TopicFrame::Retry);
            return Ok(());
        };
        let range = is_cacheable.then(|| Range::from_requests(&mut requests));
        let cache = &mut node.response_cache;
        if let Some(batches) =
            range.and_then(|range| cache.find_response(&topic, variant, range, cursor_range))
        {
            transfer.is_requester_ahead =
                difference.is_some_and(|difference| difference.is_requester_ahead());
            transfer.read_row_count = node
                .count_read_rows(replica)
                .wrapping_sub(initial_row_count);
            self.responses.push_cached(node, transfer, batches);
            return Ok(());
        }
        let mut export = replica.start_export(&shared.subscription, requests, is_exact)?;
        export.is_packed = has_read_key;
        if has_refusals {
            self.request_budget
                .charge_request(node.now, export.pending.len());
            replica.omit_refused(&mut export, &transfer.options.refusals)?;
            if let Some(difference) = &mut difference {
                replica.omit_known_proofs(&mut export, &mut |head| {
                    difference.take_unknown_head(head)
                })?;
            }
        }
        transfer.is_requester_ahead =
            difference.is_some_and(|difference| difference.is_requester_ahead());
        if include_excerpts {
            let (log_count, mode) = match transfer.options.recency {
                Some(_) => (MAX_LIMITED_LOG_COUNT, ExcerptMode::WithoutPrefix),
                None => (RECENT_LOG_COUNT, ExcerptMode::BeforePrefix),
            };
            export.excerpts.add_logs(log_count, mode);
        }
        if let Some(limit) = transfer.options.recency {
            self.request_budget
                .charge_request(node.now, export.pending.len());
            let times = limit.apply_to(replica, &mut export)?;
            if limit.is_survey {
                self.outbox
                    .queue_topic_frame(shared.target, TopicFrame::Times(times));
            }
        }
        if let Some(part) = part {
            // The plan covers every log, and the requester may repeat it for each of them.
            self.request_budget
                .charge_request(node.now, export.pending.len());
            part.apply_to(replica, &mut export)?;
        }
        if export.is_complete() {
            self.outbox.queue_frame(&transfer.create_done_frame(&[]));
        } else if is_interactive
            && self.outbox.has_live_capacity()
            && let Some(batch) = export_single_batch(replica, export.clone())?
        {
            self.outbox.queue_frame(&transfer.create_done_frame(&batch));
        } else {
            let is_first_fetch = cursor_range.is_none() && self.is_first_fetch(&export);
            self.is_circuit_source = self.kind == SessionKind::Circuit;
            transfer.is_extensible =
                transfer.options.recency.is_none() && part.is_none() && self.is_join(&export);
            transfer.start_export(replica, export, is_first_fetch)?;
            if let Some(range) = range.filter(|_| !is_first_fetch)
                && let Some(batches) =
                    transfer.encode_batches(replica, node.tuning.slow_message_bytes)?
            {
                (node.response_cache).insert_response(
                    topic,
                    variant,
                    (range, cursor_range),
                    batches,
                );
            }
            transfer.read_row_count = node
                .count_read_rows(replica)
                .wrapping_sub(initial_row_count);
            self.responses.push_transfer(transfer);
        }
        Ok(())
    }

    /// Whether a circuit's peer lacks so many logs that it will also lack those that arrive here next.
    fn is_join(&self, export: &Export) -> bool {
        let new_logs = export
            .pending
            .iter()
            .filter(|request| request.remote_sequence.is_none());
        self.kind == SessionKind::Circuit
            && new_logs.count() >= MIN_JOIN_LOG_COUNT.max(export.pending.len() / 2)
    }

    /// Whether a neighbouring device lacks all requested logs of a user whom it follows, or of a group.
    fn is_first_fetch(&self, export: &Export) -> bool {
        matches!(self.kind, SessionKind::Downlink | SessionKind::Direct)
            && has_timeline_entries(&export.subscription)
            && (export.pending.iter()).all(|request| request.remote_sequence.is_none())
    }

    /// Returns what to send and the difference that a summary shows, or `None` if `basis` is not sufficient.
    fn plan_response(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        responder: Responder,
        basis: PullBasis,
    ) -> Result<Option<(Vec<LogRequest>, Option<Difference>)>> {
        let mut head_count = CURSOR_PULL_COST;
        let plan = match basis {
            PullBasis::Cursor { weight_difference } => self
                .plan_from_cursor(replica, shared, weight_difference)?
                .map(|requests| (requests, None)),
            PullBasis::Summary(summary) => {
                let heads = node.list_heads(replica, self.kind, &shared.subscription)?;
                head_count = heads.len();
                self.plan_from_summary(
                    replica,
                    shared.subscription.topic,
                    &heads,
                    responder,
                    summary,
                )?
            }
        };
        if plan
            .as_ref()
            .is_none_or(|(requests, _)| requests.is_empty())
        {
            self.request_budget.charge_request(node.now, head_count);
        }
        Ok(plan)
    }

    /// Returns the changes since the cursor if their weight is exactly what the requester lacks.
    fn plan_from_cursor(
        &self,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        weight_difference: u32,
    ) -> Result<Option<Vec<LogRequest>>> {
        let Some(cursor) = self.cursor else {
            return Ok(None);
        };
        let changes = replica.list_changed_heads(&shared.subscription, cursor)?;
        Ok((compute_weight_increase(&changes) == weight_difference)
            .then(|| changes.iter().map(LogRequest::from).collect()))
    }

    /// Returns what to send and the difference that a summary shows, or `None` if more symbols are needed.
    fn plan_from_summary(
        &mut self,
        replica: &mut dyn Replica,
        topic: Topic,
        heads: &[Head],
        mut responder: Responder,
        summary: Summary,
    ) -> Result<Option<(Vec<LogRequest>, Option<Difference>)>> {
        let Some(difference) = responder.handle_summary(summary, heads, &self.salt) else {
            self.responses.undecoded.insert(topic, responder);
            let symbol_count = self.responses.count_symbols();
            check_limit(
                "buffered reconciliation symbols",
                symbol_count,
                MAX_BUFFERED_SYMBOLS,
            )?;
            return Ok(None);
        };
        let requests = difference
            .list_requests(|log_id, sequence| replica.get_head_hash(&topic, log_id, sequence))?;
        Ok(Some((requests, Some(difference))))
    }

    /// Encodes the next batches of the open transfers, or only of the urgent ones, as one message.
    pub(super) fn create_response_message(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
        is_urgent: bool,
    ) -> Result<Option<Vec<u8>>> {
        let is_fast = self.is_fast(node);
        let (tuning, responses) = (&node.tuning, &mut self.responses);
        let max_bytes = if is_fast {
            tuning.fast_message_bytes
        } else {
            tuning.slow_message_bytes
        };
        let target_bytes =
            max_bytes.min(tuning.first_message_bytes << responses.message_count.min(8));
        let mut message = Vec::new();
        while message.len() + tuning.first_message_bytes.min(target_bytes / 4) <= target_bytes
            && let Some(mut transfer) = responses.pop_transfer(is_urgent)
        {
            let (class, offset) = (transfer.get_class(), message.len());
            // A large batch would continue with older logs. A fixed size makes every attempt at a
            // fragmented batch encode the same bytes.
            let is_recent = transfer.options.recency.is_some()
                || (class == ResponseClass::History
                    && !is_fast
                    && responses.message_count < RECENT_LOG_COUNT);
            let batch_bytes = if is_recent || transfer.is_resumed() {
                tuning.first_message_bytes
            } else {
                target_bytes - offset
            };
            transfer.write_next_frame(replica, batch_bytes, target_bytes, &mut message)?;
            responses.classes.charge(class, (), message.len() - offset);
            if !transfer.is_complete() {
                responses.push_transfer(transfer);
            }
        }
        if responses.transfers.is_empty() {
            responses.transfers.shrink_to_fit();
        }
        responses.message_count = responses
            .message_count
            .saturating_add((!message.is_empty()).into());
        Ok((!message.is_empty()).then_some(message))
    }
}
