//! The response to one pull: batches that are already encoded, then those of an export.

use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::replica::{Export, LogRequest, Replica};
use shardfeed_core::{Instant, Topic};

use super::{MIN_BATCH_BYTES, SLOW_PATH_MESSAGE_BYTES};
use crate::session::Result;
use crate::session::fragment::BatchPrefix;
use crate::session::frame::{Digest, Frame, Target, TopicFrame};
use crate::session::response_cache::{EncodedBatches, compute_size};

/// A response of more batches is not cached.
const MAX_CACHED_BATCHES: usize = 16;
/// How often a long transfer looks for new entries in the logs that it has no request for.
const REPLANNING_INTERVAL: Duration = Duration::from_secs(20);
/// More changed logs than this are a backlog, which the next pull fetches.
const MAX_REPLANNED_LOGS: usize = 64;

pub(super) struct Transfer {
    pub(super) target: Target,
    pub(super) topic: Topic,
    /// The batches that are already encoded, and how many of them have been sent.
    pub(super) encoded: (EncodedBatches, usize),
    /// What follows `encoded`.
    pub(super) export: Option<Box<Export>>,
    /// What the requester holds of the first batch.
    pub(super) prefix: Option<BatchPrefix>,
    /// A batch that is being sent in fragments, and the offset of the next one.
    pub(super) unsent: Option<(Vec<u8>, usize)>,
    /// The rows that were read to plan the response.
    pub(super) read_row_count: usize,
    pub(super) is_requester_ahead: bool,
    pub(super) digest: Option<Digest>,
    /// For a first fetch, the time of the newest entry of the next log.
    pub(super) activity_ms: Option<u64>,
    /// When `export` was last compared with the topic, and the arrival position at that time.
    pub(super) planned_at: (Instant, u64),
    /// Whether the logs that change after `planned_at` follow `export`.
    pub(super) is_extensible: bool,
}

impl Transfer {
    pub(super) fn is_complete(&self) -> bool {
        let (batches, sent_count) = &self.encoded;
        *sent_count == batches.len()
            && self.unsent.is_none()
            && self
                .export
                .as_ref()
                .is_none_or(|export| export.is_complete())
    }

    /// Encoded batches count in equal parts for all that share them.
    pub(super) fn estimate_bytes(&self) -> usize {
        let (batches, _) = &self.encoded;
        let request_count = self
            .export
            .as_ref()
            .map_or(0, |export| export.pending.len());
        self.unsent.as_ref().map_or(0, |(batch, _)| batch.len())
            + compute_size(batches) / Arc::strong_count(batches)
            + request_count * size_of::<LogRequest>()
    }

    /// Encodes up to [`MAX_CACHED_BATCHES`] ahead of their transmission. Returns them if they are
    /// the whole response.
    pub(super) fn encode_batches(
        &mut self,
        replica: &mut dyn Replica,
    ) -> Result<Option<EncodedBatches>> {
        let mut batches = Vec::new();
        while batches.len() < MAX_CACHED_BATCHES
            && let Some(export) = &mut self.export
            && let Some(batch) = replica.export_batch(export, SLOW_PATH_MESSAGE_BYTES)?
        {
            batches.push(batch.into());
        }
        self.export.take_if(|export| export.is_complete());
        let is_cacheable = self.export.is_none() && !batches.is_empty();
        self.encoded = (batches.into(), 0);
        Ok(is_cacheable.then(|| self.encoded.0.clone()))
    }

    /// Appends the next frame. A new batch has about `batch_bytes`. It is split into fragments of
    /// `message_bytes` if it exceeds one and a half times that.
    pub(super) fn write_next_frame(
        &mut self,
        replica: &mut dyn Replica,
        batch_bytes: usize,
        message_bytes: usize,
        message: &mut Vec<u8>,
    ) -> Result {
        let (batch, offset, is_resumed) = match self.unsent.take() {
            Some((batch, offset)) => (batch, offset, false),
            None => {
                let prefix = self.prefix.take();
                // A fixed size makes every attempt encode the same batch.
                let batch_bytes = prefix.map_or(batch_bytes, |_| MIN_BATCH_BYTES);
                let batch = self.take_batch(replica, batch_bytes)?;
                let offset = prefix.and_then(|prefix| prefix.match_batch(&batch));
                (batch, offset.unwrap_or(0), offset.is_some())
            }
        };
        let rest = &batch[offset..];
        let is_long = rest.len() > message_bytes * 3 / 2;
        if is_long || is_resumed {
            let bytes = &rest[..if is_long { message_bytes } else { 0 }];
            Frame::Topic(self.target, TopicFrame::Fragment { offset, bytes }).encode(message);
            let offset = offset + bytes.len();
            self.unsent = Some((batch, offset));
        } else if self.is_complete() {
            self.create_done_frame(rest).encode(message);
        } else {
            Frame::Topic(self.target, TopicFrame::Batch(rest)).encode(message);
        }
        Ok(())
    }

    fn take_batch(&mut self, replica: &mut dyn Replica, target_bytes: usize) -> Result<Vec<u8>> {
        if let Some(batch) = self.encoded.0.get(self.encoded.1) {
            self.encoded.1 += 1;
            return Ok(batch.to_vec());
        }
        let Some(export) = &mut self.export else {
            return Ok(Vec::new());
        };
        let batch = replica.export_batch(export, target_bytes)?;
        if self.is_extensible && export.pending.is_empty() {
            let position = std::mem::replace(&mut self.planned_at.1, replica.get_cursor().position);
            let changes = replica.list_changed_heads(&export.subscription, position)?;
            let requests = changes.iter().map(LogRequest::from).collect();
            **export = Export {
                is_packed: export.is_packed,
                history: std::mem::take(&mut export.history),
                ..replica.start_export(&export.subscription, requests, export.explicit)?
            };
        }
        Ok(batch.unwrap_or_default())
    }

    /// Puts live entries ahead of a long export. One whose multicast was lost, or overtook the last
    /// batch of its log, would otherwise wait for the end of the transfer.
    pub(super) fn add_live_entries(&mut self, now: Instant, replica: &mut dyn Replica) -> Result {
        let (planned_at, position) = self.planned_at;
        let is_due = now - planned_at >= REPLANNING_INTERVAL;
        let Some(export) = self.export.as_mut().filter(|_| is_due) else {
            return Ok(());
        };
        self.planned_at = (now, replica.get_cursor().position);
        let changes = replica.list_changed_heads(&export.subscription, position)?;
        if changes.len() > MAX_REPLANNED_LOGS {
            self.is_extensible = false;
            return Ok(());
        }
        let mut requests: Vec<_> = changes.iter().map(LogRequest::from).collect();
        requests.retain(|request| {
            export
                .pending
                .iter()
                .all(|pending| pending.log_id != request.log_id)
        });
        let live = replica.start_export(&export.subscription, requests, export.explicit)?;
        for request in live.pending.into_iter().rev() {
            export.pending.push_front(request);
        }
        Ok(())
    }

    /// Updates `activity_ms` of a first fetch, and returns whether the last batch completed a log.
    pub(super) fn update_activity(&mut self, replica: &mut dyn Replica) -> Result<bool> {
        let Some(request) = self
            .export
            .as_ref()
            .and_then(|export| export.pending.front())
        else {
            return Ok(true);
        };
        // A metafeed has no activity, and keeps that of the logs that wait for it.
        let activity_ms = replica.get_log_activity(&self.topic, &request.log_id)?;
        Ok(activity_ms > 0 && self.activity_ms.replace(activity_ms) != Some(activity_ms))
    }

    pub(super) fn create_done_frame<'a>(&self, batch: &'a [u8]) -> Frame<'a> {
        Frame::Topic(
            self.target,
            TopicFrame::Done {
                is_requester_ahead: self.is_requester_ahead,
                digest: self.digest,
                batch,
            },
        )
    }
}
