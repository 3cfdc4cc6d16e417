//! Batches that arrived before the entries that they follow. They are imported again when those arrive.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::replica::{Head, Origin};
use shardfeed_core::{Instant, LogId, Subscription};

use super::Context;
use crate::router::ChannelId;

/// The oldest batches are dropped beyond these totals of all channels.
const MAX_BYTES: usize = 1 << 20;
const MAX_BATCH_COUNT: usize = 512;
/// A channel that is in step keeps a batch for this long, in case a repair fills its gap.
const REPAIR_DURATION: Duration = Duration::from_secs(60);
/// The chunk that follows a head ends within this many entries, unless they share one signature.
const GAP_SEQUENCE_COUNT: u64 = 24;
/// A batch with more logs is a chunk that has answered a request for a gap.
const MAX_LIVE_HEAD_COUNT: usize = 2;
/// A longer gap waits for the group's fetch, which is shared on the LAN and needs credit.
const MAX_GAP_REQUEST_COUNT: u8 = 3;

struct UnattachedBatch {
    channel: ChannelId,
    batch: Vec<u8>,
    origin: Origin,
    arrived_at: Instant,
    /// The local heads of its logs at the last attempt.
    heads: Vec<Head>,
    /// Whether the chunks that follow `heads` have been requested.
    is_gap_requested: bool,
    gap_request_count: u8,
}

impl UnattachedBatch {
    /// Asks the parent for the chunks that follow the local heads, if the batch is live.
    fn request_gap(&mut self, context: &mut Context<'_>) {
        if self.origin != Origin::BACKLOG
            && (1..=MAX_LIVE_HEAD_COUNT).contains(&self.heads.len())
            && self.gap_request_count < MAX_GAP_REQUEST_COUNT
        {
            self.gap_request_count += 1;
            let missing = Vec::from_iter(self.heads.iter().flat_map(list_next_sequences));
            (context.router).request_gap(context.now, self.channel, &missing);
        }
    }
}

fn list_next_sequences(head: &Head) -> impl Iterator<Item = (LogId, u64)> {
    (1..=GAP_SEQUENCE_COUNT).map(|offset| (head.log_id, head.sequence.saturating_add(offset)))
}

#[derive(Default)]
pub(super) struct UnattachedBatches {
    /// In order of arrival.
    batches: VecDeque<UnattachedBatch>,
    byte_count: usize,
}

impl UnattachedBatches {
    /// Keeps `batch`, and returns whether this node knows one of its logs.
    pub(super) fn insert_batch(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
        batch: &[u8],
        origin: Origin,
    ) -> bool {
        let Ok(heads) = context.store.list_gaps(&subscription.topic, batch) else {
            return false;
        };
        let is_log_known = !heads.is_empty();
        let unattached = UnattachedBatch {
            channel,
            batch: batch.to_vec(),
            origin,
            arrived_at: context.now,
            heads,
            is_gap_requested: false,
            gap_request_count: 0,
        };
        self.byte_count += batch.len();
        self.batches.push_back(unattached);
        while (self.byte_count > MAX_BYTES || self.batches.len() > MAX_BATCH_COUNT)
            && let Some(oldest) = self.batches.pop_front()
        {
            self.byte_count -= oldest.batch.len();
        }
        is_log_known
    }

    /// Imports the batches of `channel` whose logs have changed since their last attempt.
    pub(super) fn retry_batches(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
    ) {
        let list_gaps = |context: &mut Context<'_>, batch: &[u8]| {
            (context.store.list_gaps(&subscription.topic, batch)).unwrap_or_default()
        };
        self.retain_batches(channel, |unattached| {
            let UnattachedBatch { batch, origin, .. } = &*unattached;
            if list_gaps(context, batch) == unattached.heads {
                return true;
            }
            let result =
                (context.replicator).import_batch(context.store, subscription, batch, *origin);
            let is_unattached = result.is_ok_and(|outcome| outcome.unlinked_count > 0);
            if is_unattached {
                unattached.heads = list_gaps(context, batch);
                unattached.is_gap_requested = false;
            }
            is_unattached
        });
    }

    /// Requests each gap of `channel` once. The parent must have offered its backlog.
    pub(super) fn request_gaps(&mut self, context: &mut Context<'_>, channel: ChannelId) {
        let mut seen_heads = BTreeSet::new();
        for unattached in (self.batches.iter_mut()).filter(|batch| batch.channel == channel) {
            let is_first = seen_heads.insert(unattached.heads.first().copied());
            if !std::mem::replace(&mut unattached.is_gap_requested, true) && is_first {
                unattached.request_gap(context);
            }
        }
    }

    /// Drops the old batches of a `channel` that is in step.
    pub(super) fn remove_expired(&mut self, now: Instant, channel: ChannelId) {
        self.retain_batches(channel, |batch| now < batch.arrived_at + REPAIR_DURATION);
    }

    pub(super) fn remove_channel(&mut self, channel: ChannelId) {
        self.retain_batches(channel, |_| false);
    }

    fn retain_batches(
        &mut self,
        channel: ChannelId,
        mut is_kept: impl FnMut(&mut UnattachedBatch) -> bool,
    ) {
        self.batches.retain_mut(|unattached| {
            let is_kept = unattached.channel != channel || is_kept(unattached);
            self.byte_count -= if is_kept { 0 } else { unattached.batch.len() };
            is_kept
        });
    }
}
