//! Passes the fragments of a user's long batch on to other relays while they arrive.
//!
//! A relay serves a batch only once it is verified, so the transfer times of a chain of slow links would add
//! up. Prefetched bytes are only the prefix that the receiver names in its next pull. The responder compares
//! that with its verified batch, so wrong bytes are replaced and never imported.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::Replica;
use shardfeed_core::{Hash, Instant, Topic, UserId};

use super::fragment::PartialBatch;
use super::frame::{Digest, Frame, Target, TopicFrame};
use super::limits::MAX_PARTIAL_BATCHES;
use super::node::NodeState;
use super::state::{Session, SessionKind};
use super::{Result, SessionId};
use crate::MAX_MESSAGE_BYTES;

/// The slot whose `Fragment` frames hold a [`PrefetchMessage`]. It is never bound, so a peer without
/// prefetching ignores them.
pub(super) const PREFETCH_TARGET: Target = Target::Slot(u32::MAX);
/// A batch is offered once this much of it has arrived.
const MIN_OFFER_BYTES: usize = 16 * 1024;
const CHUNK_BYTES: usize = 8 * 1024;
/// Bounds how far unverified bytes travel.
const MAX_HOP_COUNT: u8 = 16;
/// A prefetch that has not grown for this long may be replaced.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
enum PrefetchMessage {
    /// The sender is receiving a batch that follows its state `digest`.
    Offer {
        digest: Digest,
        hop_count: u8,
    },
    Request,
    Chunk {
        offset: usize,
        bytes: Vec<u8>,
    },
}

/// The unverified start of a batch.
struct Prefetch {
    source: SessionId,
    /// The local fingerprint of the topic before the batch.
    fingerprint: Hash,
    /// 0 if the bytes come from a pull.
    hop_count: u8,
    bytes: Vec<u8>,
    updated_at: Instant,
    /// The next offset of each session that requested the bytes.
    offsets: BTreeMap<SessionId, usize>,
}

/// The prefetches of a relay, at most [`MAX_PARTIAL_BATCHES`].
#[derive(Default)]
pub(super) struct Prefetches {
    by_user: BTreeMap<UserId, Prefetch>,
    /// The users whose prefetch has grown since the sessions were last told.
    pub(super) extended_users: Vec<UserId>,
}

impl Prefetches {
    /// Returns the prefetch of `user_id`. It creates an empty one if there is none and the limit allows that.
    fn get_or_create(
        &mut self,
        now: Instant,
        user_id: UserId,
        source: SessionId,
        fingerprint: Hash,
        hop_count: u8,
    ) -> Option<&mut Prefetch> {
        (self.by_user).retain(|_, prefetch| now < prefetch.updated_at + IDLE_TIMEOUT);
        let has_capacity =
            self.by_user.len() < MAX_PARTIAL_BATCHES || self.by_user.contains_key(&user_id);
        has_capacity.then(|| {
            self.by_user.entry(user_id).or_insert(Prefetch {
                source,
                fingerprint,
                hop_count,
                bytes: Vec::new(),
                updated_at: now,
                offsets: BTreeMap::new(),
            })
        })
    }

    /// Records `bytes`, the fragments that a pull of `source` has received so far.
    pub(super) fn record_fragments(
        &mut self,
        now: Instant,
        replica: &mut dyn Replica,
        source: SessionId,
        topic: Topic,
        bytes: &[u8],
    ) -> Result {
        if let Topic::User(user_id) = topic
            && bytes.len() >= MIN_OFFER_BYTES
            && let fingerprint = replica.get_fingerprint(&topic.into())?
            && let Some(prefetch) = self.get_or_create(now, user_id, source, fingerprint, 0)
        {
            (prefetch.source, prefetch.hop_count) = (source, 0);
            (prefetch.bytes, prefetch.updated_at) = (bytes.to_vec(), now);
            self.extended_users.push(user_id);
        }
        Ok(())
    }

    /// Returns what another relay has sent of the next batch of `topic`.
    pub(super) fn find_prefix(&self, topic: &Topic) -> Option<PartialBatch> {
        let Topic::User(user_id) = topic else {
            return None;
        };
        (self.by_user.get(user_id))
            .filter(|prefetch| prefetch.hop_count > 0 && !prefetch.bytes.is_empty())
            .map(|prefetch| PartialBatch::from_bytes(prefetch.bytes.clone()))
    }

    /// Called when `topic` has changed.
    pub(super) fn remove_topic(&mut self, topic: &Topic) {
        if let Topic::User(user_id) = topic {
            self.by_user.remove(user_id);
        }
    }

    pub(super) fn remove_session(&mut self, session: SessionId) {
        for prefetch in self.by_user.values_mut() {
            prefetch.offsets.remove(&session);
        }
    }

    pub(super) fn has_chunk(&self, session: SessionId) -> bool {
        self.by_user.values().any(|prefetch| {
            (prefetch.offsets.get(&session)).is_some_and(|offset| *offset < prefetch.bytes.len())
        })
    }

    /// Returns the next chunk that `session` has requested, as a session message.
    pub(super) fn create_chunk_message(&mut self, session: SessionId) -> Option<Vec<u8>> {
        self.by_user.iter_mut().find_map(|(user_id, prefetch)| {
            let next_offset = prefetch.offsets.get_mut(&session)?;
            let offset = *next_offset;
            let chunk = prefetch.bytes.get(offset..)?.chunks(CHUNK_BYTES).next()?;
            *next_offset += chunk.len();
            let bytes = chunk.to_vec();
            let payload = encode_value(&(user_id, PrefetchMessage::Chunk { offset, bytes }));
            let mut message = Vec::new();
            create_frame(&payload).encode(&mut message);
            Some(message)
        })
    }
}

fn create_frame(bytes: &[u8]) -> Frame<'_> {
    Frame::Topic(PREFETCH_TARGET, TopicFrame::Fragment { offset: 0, bytes })
}

impl Session {
    fn queue_prefetch_message(&mut self, user_id: UserId, message: PrefetchMessage) {
        (self.outbox).queue_frame(&create_frame(&encode_value(&(user_id, message))));
    }

    /// Offers the prefetch of `user_id` to a relay on a slow link that has not requested it. Each
    /// extension repeats the offer, because the peer may have been behind.
    pub(super) fn offer_prefetch(&mut self, node: &NodeState, user_id: UserId) {
        if let Some(prefetch) = node.prefetches.by_user.get(&user_id)
            && prefetch.source != self.id
            && prefetch.hop_count < MAX_HOP_COUNT
            && !prefetch.offsets.contains_key(&self.id)
            && !self.is_fast(node)
            && !self.opening.is_awaiting_hello()
            && self.outbox.has_capacity()
            && !self.received_refusals.contains_topic(&Topic::User(user_id))
        {
            let digest = self.convert_fingerprint(&prefetch.fingerprint).digest;
            let hop_count = prefetch.hop_count;
            self.queue_prefetch_message(user_id, PrefetchMessage::Offer { digest, hop_count });
        }
    }

    /// Handles the `payload` of a frame for [`PREFETCH_TARGET`]. An unknown message is ignored.
    pub(super) fn handle_prefetch_message(
        &mut self,
        node: &mut NodeState,
        replica: &mut dyn Replica,
        payload: &[u8],
    ) -> Result {
        let (SessionKind::Mesh, Ok((user_id, message))) = (self.kind, decode_value(payload)) else {
            return Ok(());
        };
        let prefetches = &mut node.prefetches;
        match message {
            PrefetchMessage::Offer { digest, hop_count } => {
                self.request_budget.charge_request(node.now, 0);
                let fingerprint = replica.get_fingerprint(&Topic::User(user_id).into())?;
                let is_pending = (prefetches.by_user.get(&user_id))
                    .is_some_and(|prefetch| node.now < prefetch.updated_at + IDLE_TIMEOUT);
                if !is_pending
                    && hop_count < MAX_HOP_COUNT
                    && self.convert_fingerprint(&fingerprint).digest == digest
                    && prefetches
                        .get_or_create(node.now, user_id, self.id, fingerprint, hop_count + 1)
                        .is_some()
                {
                    self.queue_prefetch_message(user_id, PrefetchMessage::Request);
                }
            }
            PrefetchMessage::Request => {
                if let Some(prefetch) = prefetches.by_user.get_mut(&user_id) {
                    prefetch.offsets.entry(self.id).or_insert(0);
                }
            }
            PrefetchMessage::Chunk { offset, bytes } => {
                if let Some(prefetch) = prefetches.by_user.get_mut(&user_id)
                    && prefetch.source == self.id
                    && prefetch.hop_count > 0
                    && offset == prefetch.bytes.len()
                    && (1..=MAX_MESSAGE_BYTES - offset).contains(&bytes.len())
                {
                    prefetch.bytes.extend(bytes);
                    prefetch.updated_at = node.now;
                    prefetches.extended_users.push(user_id);
                }
            }
        }
        Ok(())
    }
}
