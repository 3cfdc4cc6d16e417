//! Batches that arrived before the entries that they follow. They are imported again when those arrive.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::replica::{Gap, Origin};
use shardfeed_core::{Instant, Subscription};

use super::Context;
use crate::router::ChannelId;

/// The oldest batches are dropped beyond these totals of all channels.
const MAX_BYTES: usize = 1 << 20;
const MAX_BATCH_COUNT: usize = 512;
/// A channel that is in step keeps a batch for this long, in case a repair fills its gap.
const REPAIR_DURATION: Duration = Duration::from_secs(60);
/// A longer gap waits for the group's fetch, which is shared on the LAN and needs credit.
const MAX_GAP_LENGTH: u64 = 24;

struct UnattachedBatch {
    channel: ChannelId,
    batch: Vec<u8>,
    origin: Origin,
    arrived_at: Instant,
    /// As they were at the last attempt.
    gaps: Vec<Gap>,
    is_gap_requested: bool,
}

impl UnattachedBatch {
    /// Returns the gap before a live entry, if it is short. A batch with more runs has answered such a request.
    fn find_short_gap(&self) -> Option<&Gap> {
        let [gap] = &self.gaps[..] else {
            return None;
        };
        let length = gap.sequences.end.saturating_sub(gap.sequences.start);
        (self.origin != Origin::BACKLOG && (1..=MAX_GAP_LENGTH).contains(&length)).then_some(gap)
    }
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
        let Ok(gaps) = context.store.list_gaps(&subscription.topic, batch) else {
            return false;
        };
        let is_log_known = !gaps.is_empty();
        let unattached = UnattachedBatch {
            channel,
            batch: batch.to_vec(),
            origin,
            arrived_at: context.now,
            gaps,
            is_gap_requested: false,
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
        self.retain_batches(channel, |unattached| {
            let (batch, origin) = (&unattached.batch, &unattached.origin);
            let gaps = (context.store.list_gaps(&subscription.topic, batch)).unwrap_or_default();
            let may_attach =
                gaps != unattached.gaps && gaps.iter().any(|gap| gap.sequences.is_empty());
            unattached.gaps = gaps;
            !may_attach
                || (context.replicator)
                    .import_batch(context.store, subscription, batch, *origin)
                    .is_ok_and(|outcome| outcome.unlinked_count > 0)
        });
    }

    /// Requests each short gap of `channel` once. The parent must have offered its backlog.
    pub(super) fn request_gaps(&mut self, context: &mut Context<'_>, channel: ChannelId) {
        let mut seen_logs = BTreeSet::new();
        for unattached in (self.batches.iter_mut()).filter(|batch| batch.channel == channel) {
            if let Some(Gap { log_id, sequences }) = unattached.find_short_gap().cloned()
                && seen_logs.insert(log_id)
                && !std::mem::replace(&mut unattached.is_gap_requested, true)
            {
                let missing = Vec::from_iter(sequences.map(|sequence| (log_id, sequence)));
                context.router.request_gap(context.now, channel, &missing);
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
