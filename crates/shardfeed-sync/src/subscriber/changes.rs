//! Exports what a subscriber publishes, and the reply to a claim.

use shardfeed_core::Subscription;
use shardfeed_core::replica::{ExportedChunk, LogRequest, Replica, ReplicaError};

use crate::router::MAX_UPDATE_BYTES;

/// No entry is smaller, so changes with too many entries are refused before they are exported.
const MIN_ENTRY_BYTES: u64 = 64;

/// The size of a backlog's chunks. One that has anything new for a subscriber is sent whole.
pub(super) const CHUNK_BYTES: usize = 2 * 1024;
/// Larger writes are left to fills and repairs.
pub(super) const MAX_PUBLISHED_BYTES: usize = 512 * 1024;

/// How to encode entries.
#[derive(Clone, Copy)]
pub(super) struct Encoding {
    /// Whether the receivers hold the read key, if this node does.
    pub(super) is_packed: bool,
    /// Whether the runs are [live runs](shardfeed_core::replica::ExcerptPlan::is_live).
    pub(super) is_live: bool,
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
    ) -> Result<Option<Vec<ExportedChunk>>, ReplicaError> {
        let mut export = replica.start_export(subscription, requests, false)?;
        export.is_packed = self.is_packed && replica.has_read_key(&subscription.topic);
        export.excerpts.is_live = self.is_live;
        let (mut chunks, mut byte_count) = (Vec::new(), 0);
        while let Some(chunk) = replica.export_chunk(&mut export, self.batch_bytes)? {
            byte_count += chunk.batch.len();
            if byte_count > self.max_bytes || chunk.batch.len() > MAX_UPDATE_BYTES {
                return Ok(None);
            }
            chunks.push(chunk);
        }
        Ok(Some(chunks))
    }

    /// Like [`Self::export_logs`], for everything that arrived after `position`.
    pub(super) fn export_changes(
        self,
        replica: &mut dyn Replica,
        subscription: &Subscription,
        position: u64,
    ) -> Result<Option<Vec<ExportedChunk>>, ReplicaError> {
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
