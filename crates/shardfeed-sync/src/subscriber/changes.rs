//! Exports what a replica has stored after a position: a delta, or the reply to a claim.

use shardfeed_core::Subscription;
use shardfeed_core::replica::{LogRequest, Replica, ReplicaError};

use crate::router::MAX_UPDATE_BYTES;

/// No entry is smaller, so changes with too many entries are refused before they are exported.
const MIN_ENTRY_BYTES: u64 = 64;

pub(super) type Batches = Vec<Vec<u8>>;

/// How to encode entries.
#[derive(Clone, Copy)]
pub(super) struct Encoding {
    /// Whether the receivers hold the read key, if this node does.
    pub(super) is_packed: bool,
    pub(super) batch_bytes: usize,
    pub(super) max_bytes: usize,
}

impl Encoding {
    /// Returns `None` if `requests` exceed `max_bytes`, or if a batch does not fit an update.
    pub(super) fn export_logs(
        self,
        replica: &mut dyn Replica,
        subscription: &Subscription,
        requests: Vec<LogRequest>,
    ) -> Result<Option<Batches>, ReplicaError> {
        let mut export = replica.start_export(subscription, requests, false)?;
        export.is_packed = self.is_packed && replica.has_read_key(&subscription.topic);
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while let Some(batch) = replica.export_batch(&mut export, self.batch_bytes)? {
            byte_count += batch.len();
            if byte_count > self.max_bytes || batch.len() > MAX_UPDATE_BYTES {
                return Ok(None);
            }
            batches.push(batch);
        }
        Ok(Some(batches))
    }

    /// Like [`Self::export_logs`], for everything that arrived after `position`.
    pub(super) fn export_changes(
        self,
        replica: &mut dyn Replica,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Option<Batches>, ReplicaError> {
        let changes = replica.list_changed_heads(subscription, position)?;
        // The sequences of a user's other heads are ranks, not lengths.
        let entry_counts =
            (changes.iter().filter(|_| !subscription.topic.is_public())).map(|change| {
                (change.head.sequence).saturating_sub(change.previous_sequence.unwrap_or(0))
            });
        if entry_counts.fold(0, u64::saturating_add) > self.max_bytes as u64 / MIN_ENTRY_BYTES {
            return Ok(None);
        }
        self.export_logs(
            replica,
            subscription,
            changes.iter().map(LogRequest::from).collect(),
        )
    }
}
