//! The response to one pull: batches that are already encoded, then those of an export.

use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::replica::{Export, LogRequest, Replica};
use shardfeed_core::{Instant, Topic};

use super::SLOW_PATH_MESSAGE_BYTES;
use crate::session::Result;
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
            && self
                .export
                .as_ref()
                .is_none_or(|export| export.pending.is_empty())
    }

    /// Encoded batches count in equal parts for all that share them.
    pub(super) fn estimate_bytes(&self) -> usize {
        let (batches, _) = &self.encoded;
        let request_count = self
            .export
            .as_ref()
            .map_or(0, |export| export.pending.len());
        compute_size(batches) / Arc::strong_count(batches) + request_count * size_of::<LogRequest>()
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
        self.export.take_if(|export| export.pending.is_empty());
        let is_cacheable = self.export.is_none() && !batches.is_empty();
        self.encoded = (batches.into(), 0);
        Ok(is_cacheable.then(|| self.encoded.0.clone()))
    }

    /// Appends the next `Batch` or `Done` frame, of about `target_bytes` unless it is already encoded.
    pub(super) fn write_next_frame(
        &mut self,
        replica: &mut dyn Replica,
        target_bytes: usize,
        message: &mut Vec<u8>,
    ) -> Result {
        let exported;
        let batch: &[u8] = if let Some(batch) = self.encoded.0.get(self.encoded.1) {
            self.encoded.1 += 1;
            &batch[..]
        } else if let Some(export) = &mut self.export {
            exported = replica
                .export_batch(export, target_bytes)?
                .unwrap_or_default();
            if self.is_extensible && export.pending.is_empty() {
                let position =
                    std::mem::replace(&mut self.planned_at.1, replica.get_cursor().position);
                let changes = replica.list_changed_heads(&export.subscription, position)?;
                let requests = changes.iter().map(LogRequest::from).collect();
                **export = Export {
                    is_packed: export.is_packed,
                    ..replica.start_export(&export.subscription, requests, export.explicit)?
                };
            }
            &exported
        } else {
            &[]
        };
        if self.is_complete() {
            self.create_done_frame(batch).encode(message);
        } else {
            Frame::Topic(self.target, TopicFrame::Batch(batch)).encode(message);
        }
        Ok(())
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
