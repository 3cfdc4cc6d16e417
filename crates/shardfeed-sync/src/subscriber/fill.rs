//! Fills: a subscriber describes its base, and any holder exports what that base lacks.

use shardfeed_core::codec::{DecodeError, Reader};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::replica::{ExportedChunk, Head, Replica, ReplicaError};
use shardfeed_core::{Hash, LogId, Subscription};

use super::changes::CHUNK_BYTES;
use super::{Context, log_failure};
use crate::TokenBucket;
use crate::reconcile::{Precision, Requester, Responder, Summary};
use crate::router::{
    BatchFormat, ChannelId, FillOutcome, FillRequest, MAX_FILL_BYTES, MAX_UPDATE_BYTES,
};

/// What a fill costs at least, because its holder reads every head.
const MIN_CHARGED_BYTES: usize = 8 * 1024;

/// A longer history takes a circuit, whose session sends its newest and live entries first, as excerpts.
const MAX_HISTORY_BYTES: usize = 512 * 1024;

/// The heads of a base. Forwarders pass it on sealed.
pub(super) struct BaseSummary {
    /// Varies the truncated log ids, so that two of them do not collide in every summary.
    nonce: [u8; 2],
    /// Whether the fill starts with an excerpt of its newest entry.
    needs_newest_entry: bool,
    heads: Summary,
}

impl BaseSummary {
    /// Describes the heads that `replica` had at `position`. With `is_retry`, any holder can decode them.
    pub(super) fn read(
        replica: &mut dyn Replica,
        subscription: &Subscription,
        position: u64,
        needs_newest_entry: bool,
        is_retry: bool,
    ) -> Result<Self, ReplicaError> {
        let mut heads = Vec::new();
        if position > 0 {
            let mut changes = replica.list_changed_heads(subscription, position)?;
            changes.sort_unstable_by_key(|change| change.head.log_id);
            let roll_back = |head: Head| {
                let index = changes.binary_search_by_key(&head.log_id, |change| change.head.log_id);
                let sequence = index.map_or(Some(head.sequence), |index| {
                    changes[index].previous_sequence
                })?;
                Some(Head { sequence, ..head })
            };
            let current = replica.list_heads(subscription)?;
            heads.extend(current.into_iter().filter_map(roll_back));
        }
        let nonce = (position as u16).to_le_bytes();
        let requester = Requester::new(&heads, &derive_salt(nonce), Precision::Short, 0);
        Ok(Self {
            nonce,
            needs_newest_entry,
            heads: requester.into_single_summary(is_retry),
        })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let mut output = self.nonce.to_vec();
        output.push(self.needs_newest_entry.into());
        self.heads.encode(&mut output);
        output
    }

    fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        Ok(Self {
            nonce: reader.read_array()?,
            needs_newest_entry: reader.read_u8()? != 0,
            heads: Summary::decode(&mut reader)?,
        })
    }
}

fn derive_salt(nonce: [u8; 2]) -> Hash {
    compute_hash("shardfeed v1 fill salt", &[&nonce])
}

/// Lists each sequence that `replica` has stored after `position`, and 0 for each new log.
pub(super) fn list_held_sequences(
    replica: &mut dyn Replica,
    subscription: &Subscription,
    position: u64,
) -> Result<Vec<(LogId, u64)>, ReplicaError> {
    /// The sequence of a marker is a rank, which may be any number.
    const MAX_SEQUENCE_COUNT: u64 = 1 << 16;
    let mut held = Vec::new();
    for change in replica.list_changed_heads(subscription, position)? {
        let Head {
            log_id, sequence, ..
        } = change.head;
        let first = change.previous_sequence.map_or(0, |previous| previous + 1);
        let is_rank = sequence.saturating_sub(first) > MAX_SEQUENCE_COUNT;
        let first = if is_rank { sequence } else { first };
        held.extend((first..=sequence).map(|sequence| (log_id, sequence)));
    }
    Ok(held)
}

/// Answers `request`. It is refused while `byte_tokens` are exhausted.
pub(super) fn send_fill(
    context: &mut Context<'_>,
    channel: ChannelId,
    subscription: &Subscription,
    request: &FillRequest,
    byte_tokens: &mut TokenBucket,
) {
    let (now, mut chunks, mut outcome) = (context.now, Vec::new(), FillOutcome::Refused);
    if byte_tokens.has_tokens(now) {
        let result = export_fill(context.store, subscription, request, &mut chunks);
        outcome = log_failure("export a fill", result).unwrap_or(outcome);
        let byte_count: usize = chunks.iter().map(|chunk| chunk.batch.len()).sum();
        byte_tokens.consume_tokens(now, byte_count.max(MIN_CHARGED_BYTES) as u64);
    }
    if matches!(outcome, FillOutcome::Refused | FillOutcome::TooLarge) {
        chunks.clear();
    }
    for chunk in chunks {
        (context.router).send_fill_chunk(now, channel, request.id, &chunk.batch, &chunk.heads);
    }
    context.router.end_fill(now, channel, request.id, outcome);
}

fn export_fill(
    replica: &mut dyn Replica,
    subscription: &Subscription,
    request: &FillRequest,
    chunks: &mut Vec<ExportedChunk>,
) -> Result<FillOutcome, ReplicaError> {
    let topic = &subscription.topic;
    let Ok(summary) = BaseSummary::decode(&request.summary) else {
        return Ok(FillOutcome::Refused);
    };
    let (heads, salt) = (
        replica.list_heads(subscription)?,
        derive_salt(summary.nonce),
    );
    let Some(difference) = Responder::new(None).handle_summary(summary.heads, &heads, &salt) else {
        return Ok(FillOutcome::Undecodable);
    };
    let requests = difference
        .list_requests(|log_id, sequence| replica.get_head_hash(topic, log_id, sequence))?;
    let is_history = requests.len() == heads.len()
        && (requests.iter()).all(|request| request.remote_sequence.is_none());
    let max_bytes = match is_history {
        true => MAX_HISTORY_BYTES,
        false => MAX_FILL_BYTES,
    };
    let mut export = replica.start_export(subscription, requests, false)?;
    export.is_packed = request.format == BatchFormat::Packed && replica.has_read_key(topic);
    let mut newest_entry = None;
    if summary.needs_newest_entry {
        newest_entry = replica.export_newest_entry(&export)?;
    }
    let mut byte_count = 0;
    while let Some(chunk) = replica.export_chunk(&mut export, CHUNK_BYTES)? {
        byte_count += chunk.batch.len();
        if byte_count > max_bytes || chunk.batch.len() > MAX_UPDATE_BYTES {
            return Ok(FillOutcome::Refused);
        }
        if (request.max_bytes).is_some_and(|max_bytes| byte_count > max_bytes as usize) {
            return Ok(FillOutcome::TooLarge);
        }
        // A fill of one chunk needs no excerpt.
        chunks.extend(newest_entry.take().filter(|_| !export.is_complete()));
        chunks.push(chunk);
    }
    Ok(match difference.is_requester_ahead() {
        true => FillOutcome::RequesterAhead,
        false => FillOutcome::Complete,
    })
}
