//! Answers the peer's pulls. Batches are encoded only when the transport can take them.

mod history;
mod transfer;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::replica::{Export, Head, HeadChange, LogRequest, Replica};
use shardfeed_core::tree::compute_root_id;
use shardfeed_core::{Instant, Selection, Topic};

use self::history::HistoryProgress;
use self::transfer::Transfer;
use super::frame::{PullBasis, PullRequest, Target, TopicFrame};
use super::limits::{
    MAX_BUFFERED_SYMBOLS, MAX_CONCURRENT_PULLS, MAX_CONCURRENT_RELAY_PULLS, check_limit,
};
use super::node::NodeState;
use super::response_cache::ResponseKey;
use super::state::{Session, SessionKind, SharedTopic};
use super::{Result, SessionError};
use crate::reconcile::{Precision, Responder, Summary};

/// On a slow path, small messages let the receiver store and show entries early.
const SLOW_PATH_MESSAGE_BYTES: usize = 16 * 1024;
/// On a fast link, large batches make signature verification and commits cheaper.
const FAST_LINK_MESSAGE_BYTES: usize = 96 * 1024;
const FAST_LINK_ROUND_TRIP_TIME: Duration = Duration::from_millis(25);
/// A batch is not started in less space than this, because each one repeats a signature. It is also the
/// size of a session's first message, which then doubles, so that a link that soon drops delivers something.
const MIN_BATCH_BYTES: usize = 4 * 1024;

/// What a rejected cursor pull is charged, in heads; the replica does not report its real cost.
const CURSOR_PULL_COST: usize = 64;

/// A peer that lacks fewer logs than this is taken to be a member that catches up.
const MIN_JOIN_LOG_COUNT: usize = 32;

/// The largest batch that is sent at interactive priority.
const MAX_INTERACTIVE_BATCH_BYTES: usize = 16 * 1024;

#[derive(Default)]
pub(super) struct Responses {
    /// The pulls that wait for a longer summary.
    undecoded: BTreeMap<Topic, Responder>,
    /// Served round-robin, so a long backlog does not delay other topics' recent entries.
    transfers: VecDeque<Transfer>,
    history: HistoryProgress,
    /// The number of messages of batches so far.
    message_count: u32,
}

impl Responses {
    /// Whether only older logs of first fetches are left, and other bulk data should go first.
    pub(super) fn is_yielding(&self, now: Instant) -> bool {
        let is_first_fetch = |transfer: &Transfer| transfer.activity_ms.is_some();
        self.history.is_yielding(now) && self.transfers.iter().all(is_first_fetch)
    }

    /// All first fetches share one turn per round. It goes to the one whose next log is newest.
    fn pop_transfer(&mut self) -> Option<Transfer> {
        let first = self.transfers.front()?;
        if first.activity_ms.is_none() || first.unsent.is_some() {
            return self.transfers.pop_front();
        }
        // The sort is stable, so the other transfers move to the front in their order.
        let transfers = self.transfers.make_contiguous();
        transfers.sort_by_key(|transfer| transfer.activity_ms);
        self.transfers.pop_back()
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
        let Some(transfer) = self
            .transfers
            .iter_mut()
            .find(|transfer| transfer.target == target)
        else {
            return 0;
        };
        transfer.encoded = (Arc::new([]), 0);
        (transfer.export, transfer.unsent) = (None, None);
        std::mem::take(&mut transfer.read_row_count)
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
            history,
            options,
            basis,
        } = request;
        let topic = shared.subscription.topic;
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
        let mut transfer = Transfer {
            target: shared.target,
            topic,
            encoded: (Arc::new([]), 0),
            export: None,
            prefix: options.prefix,
            unsent: None,
            read_row_count: 0,
            is_requester_ahead: false,
            digest: (is_exact || digest as u8 != digest_hint).then_some(digest),
            activity_ms: None,
            planned_at: (node.now, replica.get_cursor().position),
            is_extensible: false,
        };
        let cache_key = match basis {
            PullBasis::Cursor { weight_difference }
                if self.kind == SessionKind::Downlink
                    && topic.is_public()
                    && options.refusals.is_empty()
                    && !shared.is_interactive() =>
            {
                Some(ResponseKey {
                    topic,
                    fingerprint,
                    weight_difference,
                })
            }
            _ => None,
        };
        if let Some(batches) = cache_key.and_then(|key| node.response_cache.get_response(&key)) {
            transfer.encoded = (batches, 0);
            self.responses.transfers.push_back(transfer);
            return Ok(());
        }

        let initial_row_count = replica.get_read_row_count();
        let Some((requests, is_requester_ahead)) =
            self.plan_response(node, replica, shared, responder, basis)?
        else {
            self.outbox
                .queue_topic_frame(shared.target, TopicFrame::Retry);
            return Ok(());
        };
        transfer.is_requester_ahead = is_requester_ahead;
        let mut export = replica.start_export(&shared.subscription, requests, is_exact)?;
        export.is_packed = has_read_key;
        if !options.refusals.is_empty() {
            self.request_budget
                .charge_request(node.now, export.pending.len());
            replica.omit_refused(&mut export, &options.refusals)?;
        }
        replica.add_history(&mut export, &history)?;
        if export.is_complete() {
            self.outbox.queue_frame(&transfer.create_done_frame(&[]));
        } else if shared.is_interactive()
            && self.outbox.has_capacity()
            && let Some(batch) = export_single_batch(replica, export.clone())?
        {
            self.outbox.queue_frame(&transfer.create_done_frame(&batch));
        } else {
            if cache_key.is_none() && options.prefix.is_none() && self.is_first_fetch(&export) {
                transfer.activity_ms =
                    Some(replica.get_latest_activity(&topic)?).filter(|time_ms| *time_ms > 0);
            }
            self.is_circuit_source = self.kind == SessionKind::Circuit;
            transfer.is_extensible = self.is_join(&export) && options.refusals.is_empty();
            transfer.export = Some(Box::new(export));
            if let Some(key) = cache_key
                && let Some(batches) = transfer.encode_batches(replica)?
            {
                node.response_cache.insert_response(key, batches);
            }
            transfer.read_row_count = replica.get_read_row_count().wrapping_sub(initial_row_count);
            self.responses.transfers.push_back(transfer);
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

    /// Whether a device lacks all requested logs of a user whom it follows.
    fn is_first_fetch(&self, export: &Export) -> bool {
        self.kind == SessionKind::Downlink
            && matches!(export.subscription.topic, Topic::User(_))
            && export.subscription.selection != Selection::Complete
            && export
                .pending
                .iter()
                .all(|request| request.remote_sequence.is_none())
    }

    /// Returns what to send and whether the requester is ahead, or `None` if `basis` is not sufficient.
    fn plan_response(
        &mut self,
        node: &NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        responder: Responder,
        basis: PullBasis,
    ) -> Result<Option<(Vec<LogRequest>, bool)>> {
        let mut head_count = CURSOR_PULL_COST;
        let plan = match basis {
            PullBasis::Cursor { weight_difference } => self
                .plan_from_cursor(replica, shared, weight_difference)?
                .map(|requests| (requests, false)),
            PullBasis::Summary(summary) => {
                let heads = replica.list_heads(&shared.subscription)?;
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

    /// Returns what to send and whether the requester is ahead, or `None` if more symbols are needed.
    fn plan_from_summary(
        &mut self,
        replica: &mut dyn Replica,
        topic: Topic,
        heads: &[Head],
        mut responder: Responder,
        summary: Summary,
    ) -> Result<Option<(Vec<LogRequest>, bool)>> {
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
        Ok(Some((requests, difference.is_requester_ahead())))
    }

    /// Encodes the next batches of the open transfers as one message.
    pub(super) fn create_response_message(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
    ) -> Result<Option<Vec<u8>>> {
        let is_fast = self
            .peer
            .as_ref()
            .is_some_and(|peer| peer.round_trip_time <= FAST_LINK_ROUND_TRIP_TIME);
        let target_bytes = if is_fast {
            FAST_LINK_MESSAGE_BYTES
        } else {
            SLOW_PATH_MESSAGE_BYTES
        };
        let target_bytes = target_bytes.min(MIN_BATCH_BYTES << self.responses.message_count.min(8));
        let mut message = Vec::new();
        while message.len() + MIN_BATCH_BYTES.min(target_bytes / 4) <= target_bytes
            && let Some(mut transfer) = self.responses.pop_transfer()
        {
            transfer.add_live_entries(now, replica)?;
            let history = &mut self.responses.history;
            let batch_bytes = match transfer.activity_ms {
                // A large batch would continue with the older logs of its topic.
                Some(_) if history.is_sending_recent_logs() && !is_fast => MIN_BATCH_BYTES,
                _ => target_bytes - message.len(),
            };
            transfer.write_next_frame(replica, batch_bytes, target_bytes, &mut message)?;
            if transfer.activity_ms.is_some() && transfer.update_activity(replica)? && !is_fast {
                history.record_sent_log(now);
            }
            if transfer.unsent.is_some() {
                self.responses.transfers.push_front(transfer);
            } else if !transfer.is_complete() {
                self.responses.transfers.push_back(transfer);
            }
        }
        self.responses.message_count =
            (self.responses.message_count).saturating_add((!message.is_empty()).into());
        if self.responses.transfers.is_empty() {
            self.responses.transfers.shrink_to_fit();
            self.responses.history = HistoryProgress::default();
        }
        Ok((!message.is_empty()).then_some(message))
    }
}
