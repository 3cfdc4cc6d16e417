//! Batches that arrived before the entries that they follow. They are imported again when those arrive.
//!
//! A live entry is shown at once as an excerpt if its log is known. Its predecessors are requested by their
//! labels when it arrives, and again with each offer, which shows that the parent has got more of the backlog.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardfeed_core::replica::{Gap, Origin};
use shardfeed_core::{Instant, Subscription, Topic};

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
    /// While it has unlinked records, its gaps at the last attempt.
    gaps: Option<Vec<Gap>>,
    /// The gaps before its live entries that are worth a request.
    live_gaps: Vec<Gap>,
    is_requested: bool,
}

impl UnattachedBatch {
    fn is_pending(&self) -> bool {
        self.gaps.is_some() || !self.live_gaps.is_empty()
    }

    /// Sets `live_gaps`, and returns whether there is any, including long ones.
    fn update_live_gaps(&mut self, context: &mut Context<'_>, topic: &Topic) -> bool {
        let gaps = (context.store.list_live_gaps(topic, &self.batch)).unwrap_or_default();
        let has_gap = !gaps.is_empty();
        self.live_gaps = Vec::from_iter(gaps.into_iter().filter_map(|mut gap| {
            // The first chunk of an unknown log has its announcement, which the excerpt needs.
            if gap.sequences.start == 0 {
                gap.sequences.end = gap.sequences.end.min(MAX_GAP_LENGTH);
            }
            (gap.sequences.end - gap.sequences.start <= MAX_GAP_LENGTH).then_some(gap)
        }));
        has_gap
    }

    /// Imports the batch again if one of its logs has changed so that it may attach.
    fn retry_import(&mut self, context: &mut Context<'_>, subscription: &Subscription) {
        let is_live = !self.live_gaps.is_empty();
        if let Some(previous_gaps) = self.gaps.take() {
            let gaps = context.store.list_gaps(&subscription.topic, &self.batch);
            let gaps = gaps.unwrap_or_default();
            let may_attach = gaps != previous_gaps
                && (is_live || gaps.iter().any(|gap| gap.sequences.is_empty()));
            let is_unlinked = !may_attach
                || (context.replicator)
                    .import_batch(context.store, subscription, &self.batch, self.origin)
                    .is_ok_and(|outcome| outcome.unlinked_count > 0);
            self.gaps = is_unlinked.then_some(gaps);
        }
        if is_live {
            self.update_live_gaps(context, &subscription.topic);
        }
    }
}

#[derive(Default)]
pub(super) struct UnattachedBatches {
    /// In order of arrival.
    batches: VecDeque<UnattachedBatch>,
    byte_count: usize,
}

impl UnattachedBatches {
    /// Takes a `batch` that has been imported, and returns whether any of it lies beyond the heads.
    pub(super) fn record_batch(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        topic: &Topic,
        batch: &[u8],
        origin: Origin,
        is_unlinked: bool,
    ) -> bool {
        if !is_unlinked && origin == Origin::BACKLOG {
            return false;
        }
        let mut unattached = UnattachedBatch {
            channel,
            batch: batch.to_vec(),
            origin,
            arrived_at: context.now,
            gaps: (is_unlinked.then(|| context.store.list_gaps(topic, batch).ok())).flatten(),
            live_gaps: Vec::new(),
            is_requested: false,
        };
        let has_gap = origin != Origin::BACKLOG && unattached.update_live_gaps(context, topic);
        if unattached.is_pending() {
            self.byte_count += batch.len();
            self.batches.push_back(unattached);
        }
        while (self.byte_count > MAX_BYTES || self.batches.len() > MAX_BATCH_COUNT)
            && let Some(oldest) = self.batches.pop_front()
        {
            self.byte_count -= oldest.batch.len();
        }
        is_unlinked || has_gap
    }

    /// Imports the batches of `channel` whose logs have changed since their last attempt.
    pub(super) fn retry_batches(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        subscription: &Subscription,
    ) {
        self.retain_batches(channel, |unattached| {
            unattached.retry_import(context, subscription);
            unattached.is_pending()
        });
    }

    /// Requests the gaps before the live entries of `channel`: the new ones, or all with `is_repeated`. A
    /// request includes the live entry, because a fill that is exported later joins it with its predecessors.
    pub(super) fn request_gaps(
        &mut self,
        context: &mut Context<'_>,
        channel: ChannelId,
        is_repeated: bool,
    ) {
        // By log, the first sequence that no earlier batch has covered.
        let mut next_sequences = BTreeMap::new();
        for unattached in (self.batches.iter_mut()).filter(|batch| batch.channel == channel) {
            let is_due = !std::mem::replace(&mut unattached.is_requested, true) || is_repeated;
            for Gap { log_id, sequences } in &unattached.live_gaps {
                let next_sequence = next_sequences.entry(*log_id).or_insert(0);
                let sequences = sequences.start.max(*next_sequence)..=sequences.end;
                if !sequences.is_empty() {
                    *next_sequence = sequences.end() + 1;
                    if is_due {
                        let missing = Vec::from_iter(sequences.map(|sequence| (*log_id, sequence)));
                        context.router.request_gap(context.now, channel, &missing);
                    }
                }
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
