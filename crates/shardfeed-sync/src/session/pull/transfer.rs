//! Runs one pull: cursor, then short summary, then exact summary, until the digests match.

use std::borrow::Cow;
use std::collections::BTreeSet;

use shardfeed_core::batch::is_root_check;
use shardfeed_core::codec::Reader;
use shardfeed_core::replica::{ImportOutcome, Replica};
use shardfeed_core::{Selection, Topic};

use super::queue::{PendingPull, Phase, PullClass};
use super::{Pulls, estimate_missing_bytes};
use crate::reconcile::{Precision, Requester};
use crate::session::fragment::PartialBatch;
use crate::session::frame::{
    Digest, Frame, PullBasis, PullOptions, PullRequest, TopicFrame, TopicState,
};
use crate::session::limits::{MAX_PARTIAL_BATCHES, check_limit};
use crate::session::node::NodeState;
use crate::session::part::PullPart;
use crate::session::recency::{LogTime, RecencyLimit};
use crate::session::state::{Session, SessionKind, SharedTopic};
use crate::session::{Result, SessionError};

#[derive(Default)]
pub(super) struct ActivePull {
    /// What the pull counts against the window.
    pub(super) byte_count: usize,
    pub(super) recency: Option<RecencyLimit>,
    part: Option<PullPart>,
    /// The size of the response so far.
    received_bytes: usize,
    has_stored_records: bool,
    is_exact: bool,
    include_excerpts: bool,
    /// `None` while the pull rests on the cursor.
    requester: Option<Requester>,
    /// The advertised digest that the pull answers.
    expected_digest: Digest,
    missing_entry_count: usize,
    /// The heads read for the summary; 0 once the pull has stored a record.
    unproductive_head_count: usize,
    has_unlinked_records: bool,
    has_refused_records: bool,
    /// Whether refused records arrived although the pull named refusals.
    has_unrequested_records: bool,
    /// The number of refused authors that the pull named.
    omitted_author_count: usize,
    /// Whether another origin changed the topic during the pull.
    is_local_changed: bool,
    /// Whether the peer advertised the topic during the pull.
    pub(super) is_advertised_again: bool,
    is_cancelled: bool,
}

impl Pulls {
    fn get_active(&mut self, shared: &SharedTopic) -> Result<(&mut ActivePull, &mut PendingPull)> {
        (self.active.get_mut(&shared.subscription.topic))
            .zip(self.queue.get_pull_mut(shared.target))
            .ok_or(SessionError::ProtocolViolation("response without a pull"))
    }
}

fn get_response_batch<'a>(frame: &TopicFrame<'a>) -> Option<&'a [u8]> {
    match frame {
        TopicFrame::Batch(batch) | TopicFrame::Done { batch, .. } => Some(batch),
        _ => None,
    }
}

impl Session {
    pub(super) fn send_first_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        local: TopicState,
        remote: TopicState,
        recency: Option<RecencyLimit>,
    ) -> Result {
        let topic = shared.subscription.topic;
        tracing::trace!(session = ?self.id, ?topic, local.weight, remote.weight, "starting a pull");
        let weight_difference = remote.weight.saturating_sub(local.weight);
        let byte_count =
            estimate_missing_bytes(node, local, remote).min(node.tuning.slow_message_bytes);
        self.pulls.active_bytes += byte_count;
        self.pulls.active.insert(
            topic,
            ActivePull {
                byte_count,
                recency,
                expected_digest: remote.digest,
                missing_entry_count: weight_difference as usize,
                ..ActivePull::default()
            },
        );
        let (active, pull) = self.pulls.get_active(shared)?;
        (pull.phase, pull.is_remote_ahead) = (Phase::Active, false);
        active.part = pull.part.take();
        self.pulls.total_count += 1;
        node.counters.pull_count += 1;
        if recency.is_some() {
            return self.send_summary(node, replica, shared);
        }
        if self.pulls.attempts.remove(&topic) == Some((local.digest, remote.digest)) {
            return self.send_exact_pull(node, replica, shared);
        }
        if let Some(cursor) = self.cursor
            && weight_difference > 0
            && local.weight > 0
            && replica.get_topic_position(&topic)? <= cursor
        {
            return self.send_pull(
                node,
                replica,
                shared,
                PullBasis::Cursor { weight_difference },
            );
        }
        self.send_summary(node, replica, shared)
    }

    fn send_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        basis: PullBasis,
    ) -> Result {
        let topic = shared.subscription.topic;
        let refusals = node.refusals.refresh_topic(replica, topic, None)?;
        // A longer prefetch may be of another batch, and would discard the progress of each pull.
        if let Some(batch) =
            (node.partial_batches.remove(&topic)).or_else(|| node.prefetches.find_prefix(&topic))
        {
            self.pulls.partial_batches.insert(topic, batch);
        }
        let prefix =
            (self.pulls.partial_batches.get_mut(&topic)).and_then(PartialBatch::offer_prefix);
        let is_distant = (self.peer.as_ref())
            .is_none_or(|peer| peer.round_trip_time > node.tuning.in_order_round_trip_time);
        let is_urgent = self.is_urgent(node, &topic);
        let (active, pull) = self.pulls.get_active(shared)?;
        active.has_refused_records |= !refusals.is_empty();
        active.omitted_author_count = refusals.len();
        let is_interactive = pull.class == PullClass::Interactive;
        // A subscription to some purposes may end before the prefix is complete.
        let is_prefix_delayed = matches!(shared.subscription.selection, Selection::Purposes(_))
            || is_distant && (is_interactive || matches!(basis, PullBasis::Summary(_)));
        // A link that fails often must not carry the same excerpts and nothing else.
        let is_repeated =
            node.excerpted_topics.contains(&topic) && (prefix.is_some() || !is_interactive);
        // The next part would repeat the excerpts, which is worth it only for a topic that shows nothing yet.
        let is_repeated = is_repeated
            || active.part.is_some() && active.missing_entry_count < pull.remote.weight as usize;
        active.include_excerpts = active.recency.is_some()
            || is_prefix_delayed && !is_repeated && !active.is_exact && !node.config.is_relay;
        let request = PullRequest {
            include_excerpts: active.include_excerpts,
            digest_hint: active.expected_digest as u8,
            has_read_key: replica.has_read_key(&topic),
            options: PullOptions {
                refusals,
                prefix,
                recency: active.recency,
                is_interactive,
                is_urgent,
                part: active.part,
            },
            basis,
        };
        self.outbox
            .queue_topic_frame(shared.target, TopicFrame::Pull(request));
        Ok(())
    }

    fn send_exact_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result {
        node.counters.exact_pull_count += 1;
        let (active, pull) = self.pulls.get_active(shared)?;
        pull.is_remote_ahead = false;
        *active = ActivePull {
            byte_count: active.byte_count,
            is_exact: true,
            expected_digest: pull.remote.digest,
            ..ActivePull::default()
        };
        self.send_summary(node, replica, shared)
    }

    pub(super) fn invalidate_active_pull(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result {
        self.pulls.get_active(shared)?.0.is_local_changed = true;
        self.cancel_if_satisfied(replica, shared)?;
        // The hops of a circuit would still deliver what they have queued.
        if self.pulls.get_active(shared)?.0.is_cancelled {
            (node.locks).record_repetition(shared.subscription.topic, self.id);
        }
        Ok(())
    }

    /// Cancels the response to a part, because another origin has stored backlog. Both start with the
    /// newest logs, so the rest would repeat it. The next part leaves it out.
    pub(in crate::session) fn cancel_part(&mut self, shared: &SharedTopic) {
        if let Some(active) = self.pulls.active.get_mut(&shared.subscription.topic)
            && active.part.is_some()
            && !std::mem::replace(&mut active.is_cancelled, true)
        {
            self.outbox.queue_frame(&Frame::Cancel(shared.target));
        }
    }

    /// Cancels the response once the topic has the weight that the peer advertised.
    fn cancel_if_satisfied(&mut self, replica: &mut dyn Replica, shared: &SharedTopic) -> Result {
        let local = self.read_state(replica, &shared.subscription)?;
        let (active, pull) = self.pulls.get_active(shared)?;
        // A pull that did not start for a difference in weight runs to its end, so pulls terminate.
        if active.missing_entry_count > 0
            && local.weight >= pull.remote.weight
            && !std::mem::replace(&mut active.is_cancelled, true)
        {
            self.outbox.queue_frame(&Frame::Cancel(shared.target));
        }
        Ok(())
    }

    /// Ends a pull that another session has overtaken. Only a reset drops what the hops of a circuit have
    /// queued, so a circuit fails unless it also serves the peer.
    pub(in crate::session) fn abandon_pull(&mut self, shared: &SharedTopic) -> Result {
        let Some(active) = self.pulls.active.get_mut(&shared.subscription.topic) else {
            return Ok(());
        };
        if self.kind == SessionKind::Circuit && self.responses.is_empty() {
            return Err(SessionError::Overtaken);
        }
        if !std::mem::replace(&mut active.is_cancelled, true) {
            self.outbox.queue_frame(&Frame::Cancel(shared.target));
        }
        Ok(())
    }

    pub(in crate::session) fn handle_retry(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result {
        node.counters.summary_retry_count += 1;
        self.progressed_at = node.now;
        self.send_summary(node, replica, shared)
    }

    fn send_summary(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
    ) -> Result {
        let (active, _) = self.pulls.get_active(shared)?;
        let requester = match &mut active.requester {
            Some(requester) => requester,
            absent => {
                let heads = node.list_heads(replica, self.kind, &shared.subscription)?;
                active.unproductive_head_count = heads.len();
                absent.insert(Requester::new(
                    &heads,
                    &self.salt,
                    if active.is_exact {
                        Precision::Exact
                    } else {
                        Precision::Short
                    },
                    active.missing_entry_count,
                ))
            }
        };
        let summary = requester
            .create_summary()
            .ok_or(SessionError::ProtocolViolation(
                "Retry after a complete list of heads",
            ))?;
        self.send_pull(node, replica, shared, PullBasis::Summary(summary))
    }

    pub(in crate::session) fn handle_times(
        &mut self,
        node: &mut NodeState,
        shared: &SharedTopic,
        times: &[LogTime],
    ) -> Result {
        let (active, _) = self.pulls.get_active(shared)?;
        if let Some(fetch) = node
            .first_fetch
            .as_mut()
            .filter(|_| active.recency.is_some())
        {
            fetch.record_times(shared.subscription.topic, times);
        }
        Ok(())
    }

    pub(in crate::session) fn handle_fragment(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        offset: usize,
        bytes: &[u8],
    ) -> Result {
        self.pulls.get_active(shared)?;
        self.progressed_at = node.now;
        (node.locks).record_fragment(&shared.subscription.topic, self.id, bytes.len());
        let (batches, topic) = (&mut self.pulls.partial_batches, shared.subscription.topic);
        let batch = batches.entry(topic).or_default();
        batch.add_fragment(offset, bytes)?;
        if node.config.is_relay {
            (node.prefetches).record_fragments(
                node.now,
                replica,
                self.id,
                topic,
                batch.get_bytes(),
            )?;
        }
        check_limit("incomplete batches", batches.len(), 2 * MAX_PARTIAL_BATCHES)
    }

    /// Handles the `first` response frame together with those for other topics that follow it in
    /// `reader`, so that the signatures of small batches are verified in one pass.
    pub(in crate::session) fn handle_responses<'a>(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        first: (SharedTopic, TopicFrame<'a>),
        reader: &mut Reader<'a>,
    ) -> Result {
        let mut topics = BTreeSet::from([first.0.subscription.topic]);
        let following = std::iter::from_fn(|| self.read_response(reader, &mut topics));
        let responses: Vec<_> = std::iter::once(first)
            .chain(following)
            .take(self.get_pull_limit())
            .collect();
        let mut joined_batches = Vec::with_capacity(responses.len());
        for (shared, frame) in &responses {
            self.pulls.get_active(shared)?;
            let batch = get_response_batch(frame).unwrap_or_default();
            let partial = self
                .pulls
                .partial_batches
                .remove(&shared.subscription.topic);
            let joined = partial.and_then(|partial| partial.complete_batch(batch));
            joined_batches.push(joined.map_or(Cow::Borrowed(batch), Cow::Owned));
        }
        let batches: Vec<_> = (responses.iter().zip(&joined_batches))
            .map(|((shared, _), batch)| (&*shared.subscription, &**batch))
            .collect();
        self.progressed_at = node.now;
        let outcomes = (node.refusals).import_batches(replica, &batches, self.id.into())?;
        for (((shared, frame), (_, batch)), outcome) in responses.iter().zip(batches).zip(outcomes)
        {
            self.count_import(node, shared, batch, outcome);
            self.record_pull_progress(node, replica, shared, batch, outcome)?;
            if let TopicFrame::Done {
                is_requester_ahead,
                digest,
                ..
            } = *frame
            {
                self.handle_done(node, replica, shared, is_requester_ahead, digest)?;
            } else if outcome.stored_count == 0 {
                if outcome.duplicate_count > 0 && self.pulls.get_active(shared)?.0.is_local_changed
                {
                    (node.locks).record_repetition(shared.subscription.topic, self.id);
                }
                // The prefix may have reached an excerpt from an earlier pull.
                self.cancel_if_satisfied(replica, shared)?;
            }
        }
        Ok(())
    }

    /// Consumes the next frame of `reader` if it is a response for a topic that is not in `topics`.
    fn read_response<'a>(
        &self,
        reader: &mut Reader<'a>,
        topics: &mut BTreeSet<Topic>,
    ) -> Option<(SharedTopic, TopicFrame<'a>)> {
        let mut lookahead = reader.clone();
        let Frame::Topic(target, frame) = Frame::decode(&mut lookahead).ok()? else {
            return None;
        };
        get_response_batch(&frame)?;
        let shared = self
            .resolve_target(target)
            .filter(|shared| topics.insert(shared.subscription.topic))?;
        *reader = lookahead;
        Some((shared, frame))
    }

    fn record_pull_progress(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        batch: &[u8],
        outcome: ImportOutcome,
    ) -> Result {
        let (active, pull) = self.pulls.get_active(shared)?;
        active.received_bytes += batch.len();
        active.has_stored_records |= outcome.stored_count > 0;
        active.has_unlinked_records |= outcome.unlinked_count > 0;
        active.has_refused_records |= outcome.refused_count > 0;
        active.has_unrequested_records |=
            outcome.refused_count > 0 && active.omitted_author_count > 0;
        // An author or the whole group is newly refused. The next pull names that refusal.
        if outcome.refused_count > 0
            && (node.refusals.refresh_topic(
                replica,
                shared.subscription.topic,
                outcome.refused_author,
            )?)
            .len()
                > active.omitted_author_count
            && !std::mem::replace(&mut active.is_cancelled, true)
        {
            self.outbox.queue_frame(&Frame::Cancel(shared.target));
        }
        if outcome.stored_count > 0 {
            active.unproductive_head_count = 0;
            if active.include_excerpts && active.recency.is_none() {
                node.excerpted_topics.insert(shared.subscription.topic);
            }
            // Only the new share of the batch counts, so repeating old records is not progress.
            let record_count = outcome.stored_count
                + outcome.duplicate_count
                + outcome.unlinked_count
                + outcome.refused_count;
            let stored_bytes =
                batch.len() as u64 * outcome.stored_count as u64 / record_count as u64;
            node.record_progress(self.id, self.kind, stored_bytes);
            node.extend_first_fetch(&shared.subscription);
            if pull.class == PullClass::Interactive {
                node.live_topics.insert(shared.subscription.topic);
            }
        }
        Ok(())
    }

    pub(in crate::session) fn handle_push(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        remote: TopicState,
        batch: &[u8],
    ) -> Result {
        let topic = shared.subscription.topic;
        let mut is_unlinked = false;
        if is_root_check(batch) {
            self.handle_root_check(node, replica, shared, batch)?;
        // Most copies of a flooded entry arrive after the first; they need no decoding.
        } else if self.read_state(replica, &shared.subscription)? != remote {
            let batches = [(&*shared.subscription, batch)];
            let outcome = (node.refusals).import_batches(replica, &batches, self.id.into())?[0];
            self.count_import(node, shared, batch, outcome);
            if outcome.stored_count > 0 {
                node.live_topics.insert(topic);
            }
            is_unlinked = outcome.unlinked_count > 0;
            // The batch may delete a stored entry. A pull that names the refusal gets the proof.
            if outcome.refused_count > 0
                && (node
                    .refusals
                    .refresh_topic(replica, topic, outcome.refused_author)?
                    .is_empty()
                    || node.refusals.is_disk_full)
                && !self.pulls.contains_target(shared.target)
            {
                let local = self.read_state(replica, &shared.subscription)?;
                self.pulls
                    .declined
                    .insert(topic, (local.digest, remote.digest));
            }
        }
        self.handle_advertisement(node, replica, shared, remote, false)?;
        if is_unlinked {
            node.events
                .push_back(crate::session::ReplicatorEvent::FetchLeaseExpedited {
                    session: self.id,
                    topic,
                });
            self.pulls
                .promote_pull(shared.target, PullClass::Interactive);
        }
        Ok(())
    }

    fn count_import(
        &self,
        node: &mut NodeState,
        shared: &SharedTopic,
        batch: &[u8],
        outcome: ImportOutcome,
    ) {
        tracing::debug!(session = ?self.id, kind = ?self.kind, topic = ?shared.subscription.topic, batch_bytes = batch.len(), ?outcome, "imported a batch");
        if self.kind.is_access() && self.pulls.is_active(&shared.subscription.topic) {
            let byte_count = outcome.estimate_repeated_bytes(batch.len());
            node.access_bytes
                .mark_repeated(crate::ByteCause::Pulls, byte_count);
        }
        let counters = &mut node.counters;
        match self.kind {
            SessionKind::Direct | SessionKind::Downlink => {
                counters.lan_batch_bytes += batch.len() as u64
            }
            SessionKind::Uplink | SessionKind::Mesh => {
                counters.relay_batch_bytes += batch.len() as u64
            }
            SessionKind::Circuit if self.is_lan_circuit => {
                counters.lan_batch_bytes += batch.len() as u64
            }
            SessionKind::Circuit => {
                counters.circuit_batch_bytes += batch.len() as u64;
                counters.circuit_record_count += outcome.stored_count as u64;
            }
        }
        counters.stored_record_count += outcome.stored_count as u64;
        counters.duplicate_record_count += outcome.duplicate_count as u64;
    }

    pub(in crate::session) fn handle_done(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        is_local_ahead: bool,
        digest: Option<Digest>,
    ) -> Result {
        let topic = shared.subscription.topic;
        let local_digest = self.read_state(replica, &shared.subscription)?.digest;
        let (active, pull) = self.pulls.get_active(shared)?;
        let latest_digest = pull.remote.digest;
        if !shared.is_interactive() && pull.class == PullClass::Interactive {
            pull.class = PullClass::Preferred;
        }
        let ActivePull {
            is_exact,
            expected_digest,
            unproductive_head_count,
            has_unlinked_records,
            has_refused_records,
            has_unrequested_records,
            omitted_author_count,
            is_local_changed,
            is_advertised_again,
            is_cancelled,
            recency,
            part,
            received_bytes,
            has_stored_records,
            ..
        } = *active;
        self.pulls
            .budget
            .charge_request(node.now, unproductive_head_count);
        let served_digest = digest.unwrap_or(expected_digest);
        // A peer that evicts a topic and refills it returns to the expected digest.
        let is_remote_changed = latest_digest != expected_digest
            || is_advertised_again && latest_digest != served_digest;
        let remote_digest = if is_remote_changed {
            latest_digest
        } else {
            served_digest
        };
        if local_digest == remote_digest {
            self.complete_pull(node, replica, shared);
            return Ok(());
        }
        // The response omits an author that the policy has admitted since the request.
        let is_refusal_outdated = omitted_author_count > 0
            && node.refusals.refresh_topic(replica, topic, None)?.len() < omitted_author_count;
        let part = part.filter(|_| !has_unlinked_records && !has_refused_records);
        let is_continued = part.is_some() && is_local_changed;
        if is_cancelled && !is_continued || recency.is_some() || is_refusal_outdated {
            self.requeue_pull(node, shared);
            return Ok(());
        }
        // A part without effect is treated like a whole response, so pulls terminate.
        if let Some(part) = part
            && (has_stored_records || is_local_changed || part.max_log_count.is_some())
        {
            if is_local_ahead {
                self.advertisements.queue_topic(shared.target, true);
            }
            self.deactivate_pull(node, topic);
            (self.pulls).set_phase(shared.target, Phase::AwaitingFetchLease);
            let is_truncated = received_bytes >= part.max_bytes as usize;
            return self.report_lease_progress(node, replica, shared, is_truncated);
        }

        let is_explained = local_digest == served_digest
            || is_local_ahead
            || is_local_changed
            || is_remote_changed
            || has_refused_records;
        // A refusal keeps the digests apart, so they cannot show that the peer misread a short summary.
        // The records or the lead that result from it do, and the deletions of the refused author may be missing.
        let may_be_misread = has_refused_records
            && !node.refusals.is_disk_full
            && (has_unrequested_records || is_local_ahead);
        if !is_exact && (has_unlinked_records || !is_explained || may_be_misread) {
            return self.send_exact_pull(node, replica, shared);
        }
        // After an exact pull, a difference can only be data that the peer lacks, such as the
        // proof of a fork that this pull revealed.
        let is_ahead = is_local_ahead || is_exact;
        if is_ahead || is_local_changed {
            self.advertisements.queue_topic(shared.target, is_ahead);
        }
        if is_remote_changed {
            self.requeue_pull(node, shared);
            return Ok(());
        }
        let is_final = is_exact || has_refused_records;
        let history = if is_final {
            &mut self.pulls.declined
        } else {
            &mut self.pulls.attempts
        };
        history.insert(topic, (local_digest, remote_digest));
        if has_unlinked_records || has_refused_records {
            self.decline_pull(node, shared);
        } else {
            self.remove_pull(node, shared);
        }
        Ok(())
    }
}
