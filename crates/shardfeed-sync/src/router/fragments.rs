//! Fragments of large sealed batches. Each hop receives an update whole before it forwards it, so the
//! times of slow hops would add up.
//!
//! A forwarder sees each fragment as a chunk with the batch's labels. A subscriber leaves one update
//! unacknowledged while it reassembles a batch, because its digest does not include the fragments yet.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;
use shardfeed_core::codec::{decode_value, encode_value};

use super::keys::ChannelKey;
use super::{ChannelId, Router};

const FRAGMENT_BYTES: usize = 8 * 1024;
/// A sealed batch of at most this size is sent whole.
const MAX_WHOLE_BYTES: usize = 2 * FRAGMENT_BYTES;
/// Without a further fragment for this time, all are acknowledged, so that digests are compared again.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(8);
/// They are dropped after this further time. A congested relay can pause a backlog for minutes.
const RETENTION_TIMEOUT: Duration = Duration::from_secs(300);
/// The memory for the fragments of all channels. Further ones are dropped, and their batches need a repair.
const MAX_HELD_BYTES: usize = 32 << 20;

/// The start of a sealed batch.
type BatchId = [u8; 4];

#[derive(Serialize, Deserialize)]
pub(super) struct Fragment {
    batch_id: BatchId,
    index: u8,
    count: u8,
    bytes: Vec<u8>,
}

impl Fragment {
    pub(super) fn open(key: &ChannelKey, sealed: &[u8]) -> Option<Self> {
        let fragment: Self = decode_value(&key.open_fragment(sealed)?).ok()?;
        (fragment.index < fragment.count && fragment.bytes.len() <= FRAGMENT_BYTES)
            .then_some(fragment)
    }
}

/// Returns the sealed fragments of the batch `sealed`, or that batch itself if it is small.
pub(super) fn split_batch(key: &ChannelKey, sealed: Vec<u8>) -> Vec<Vec<u8>> {
    if sealed.len() <= MAX_WHOLE_BYTES {
        return vec![sealed];
    }
    let batch_id = sealed.first_chunk().copied().unwrap_or_default();
    let slices = sealed.chunks(FRAGMENT_BYTES);
    let count = slices.len() as u8;
    let fragments = (0..).zip(slices).map(|(index, bytes)| Fragment {
        batch_id,
        index,
        count,
        bytes: bytes.to_vec(),
    });
    fragments
        .map(|fragment| key.seal_fragment(&encode_value(&fragment)))
        .collect()
}

type BatchKey = (ChannelId, BatchId);

#[derive(Default)]
struct PartialBatch {
    /// The bytes of each fragment, by index.
    fragments: BTreeMap<u8, Vec<u8>>,
    has_unacknowledged_update: bool,
    deadline: Instant,
}

/// What one fragment has led to.
pub(super) struct Reassembly {
    /// The updates to acknowledge at once.
    pub(super) acknowledged_count: u16,
    /// The sealed batch, if it is complete. It counts as one more update.
    pub(super) batch: Option<Vec<u8>>,
}

#[derive(Default)]
pub(super) struct Reassembler {
    batches: BTreeMap<BatchKey, PartialBatch>,
    deadlines: BTreeSet<(Instant, BatchKey)>,
    fragment_count: usize,
}

impl Reassembler {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    pub(super) fn add_fragment(
        &mut self,
        now: Instant,
        channel: ChannelId,
        fragment: Fragment,
    ) -> Reassembly {
        let key = (channel, fragment.batch_id);
        let has_capacity = self.fragment_count < MAX_HELD_BYTES / FRAGMENT_BYTES;
        let mut batch = self.remove_batch(key).unwrap_or_default();
        batch
            .fragments
            .extend(has_capacity.then_some((fragment.index, fragment.bytes)));
        let mut acknowledged_count = u16::from(batch.has_unacknowledged_update);
        if batch.fragments.len() == usize::from(fragment.count) {
            return Reassembly {
                acknowledged_count,
                batch: Some(Vec::from_iter(batch.fragments.into_values()).concat()),
            };
        }
        batch.has_unacknowledged_update = has_capacity && fragment.index + 1 < fragment.count;
        acknowledged_count += u16::from(!batch.has_unacknowledged_update);
        if has_capacity {
            self.insert_batch(now, key, batch);
        }
        Reassembly {
            acknowledged_count,
            batch: None,
        }
    }

    pub(super) fn remove_channel(&mut self, channel: ChannelId) {
        let later = self.batches.range((channel, BatchId::default())..);
        for key in Vec::from_iter(
            later
                .map(|(key, _)| *key)
                .take_while(|key| key.0 == channel),
        ) {
            self.remove_batch(key);
        }
    }

    fn insert_batch(&mut self, now: Instant, key: BatchKey, mut batch: PartialBatch) {
        batch.deadline = now
            + match batch.has_unacknowledged_update {
                true => ACKNOWLEDGEMENT_TIMEOUT,
                false => RETENTION_TIMEOUT,
            };
        self.deadlines.insert((batch.deadline, key));
        self.fragment_count += batch.fragments.len();
        self.batches.insert(key, batch);
    }

    fn remove_batch(&mut self, key: BatchKey) -> Option<PartialBatch> {
        let batch = self.batches.remove(&key)?;
        self.deadlines.remove(&(batch.deadline, key));
        self.fragment_count -= batch.fragments.len();
        Some(batch)
    }
}

impl Router {
    pub(super) fn expire_fragments(&mut self) {
        while let Some(&(deadline, key)) = self.reassembler.deadlines.first()
            && deadline <= self.now
            && let Some(mut batch) = self.reassembler.remove_batch(key)
        {
            if std::mem::take(&mut batch.has_unacknowledged_update) {
                self.acknowledge_update(self.now, key.0, true);
                self.reassembler.insert_batch(self.now, key, batch);
            }
        }
    }
}
