//! The response to one pull: batches that are already encoded, then those of an export.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use shardfeed_core::replica::{ExcerptMode, Export, HeadChange, LogRequest, Replica};
use shardfeed_core::{Selection, Topic};

use crate::session::Result;
use crate::session::frame::{Digest, Frame, PullOptions, Target, TopicFrame};
use crate::session::response_cache::{EncodedBatches, compute_size};
use crate::session::state::SharedTopic;

/// A response of more batches is not cached.
const MAX_CACHED_BATCHES: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ResponseClass {
    /// The next batch holds a live entry, or what one waits for, or a new device's first page.
    Live,
    Backlog,
    /// A topic that a device fetches for the first time, or the entries before an excerpt.
    History,
}

pub(super) struct Transfer {
    pub(super) target: Target,
    pub(super) topic: Topic,
    /// `is_interactive` and `prefix` apply to the next batch only. `part` has the bytes that remain of it.
    pub(super) options: PullOptions,
    /// The batches that are already encoded, and how many of them have been sent.
    pub(super) encoded: (EncodedBatches, usize),
    /// What follows `encoded`.
    export: Option<Box<Export>>,
    /// A batch that is being sent in fragments, and the offset of the next one.
    unsent: Option<(Vec<u8>, usize)>,
    /// The rows that were read to plan the response.
    pub(super) read_row_count: usize,
    pub(super) is_requester_ahead: bool,
    digest: Option<Digest>,
    /// For history, the priority of the next batch, from the time of its log's newest entry.
    pub(super) activity_ms: Option<u64>,
    /// Whether backlog that arrives during the transfer follows `export`.
    pub(super) is_extensible: bool,
}

impl Transfer {
    pub(super) fn new(shared: &SharedTopic, digest: Option<Digest>, options: PullOptions) -> Self {
        Self {
            target: shared.target,
            topic: shared.subscription.topic,
            options,
            encoded: (Arc::new([]), 0),
            export: None,
            unsent: None,
            read_row_count: 0,
            is_requester_ahead: false,
            digest,
            activity_ms: None,
            is_extensible: false,
        }
    }

    pub(super) fn start_export(
        &mut self,
        replica: &mut dyn Replica,
        export: Export,
        is_first_fetch: bool,
    ) -> Result {
        self.export = Some(Box::new(export));
        if is_first_fetch {
            self.activity_ms = Some(replica.get_latest_activity(&self.topic)?);
        }
        self.update_activity(replica)
    }

    pub(super) fn get_class(&self) -> ResponseClass {
        match self.activity_ms {
            _ if self.options.is_interactive || self.options.recency.is_some() => {
                ResponseClass::Live
            }
            Some(_) => ResponseClass::History,
            None => ResponseClass::Backlog,
        }
    }

    /// Whether this exports everything of a user, which only that user's devices and relays subscribe to.
    pub(super) fn is_whole_user(&self) -> bool {
        matches!(self.topic, Topic::User(_))
            && (self.export.as_ref())
                .is_some_and(|export| export.subscription.selection == Selection::Complete)
    }

    pub(super) fn is_in_batch(&self) -> bool {
        self.unsent.is_some()
    }

    pub(super) fn is_resumed(&self) -> bool {
        self.options.prefix.is_some()
    }

    /// Leaves only the `Done`. Returns the number of rows that were read to plan the response.
    pub(super) fn cancel_batches(&mut self) -> usize {
        (self.encoded, self.export, self.unsent) = Default::default();
        std::mem::take(&mut self.read_row_count)
    }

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
        batch_bytes: usize,
    ) -> Result<Option<EncodedBatches>> {
        let mut batches = Vec::new();
        while batches.len() < MAX_CACHED_BATCHES
            && let Some(batch) = self.export_batch(replica, batch_bytes)?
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
                let prefix = self.options.prefix.take();
                self.options.is_interactive = false;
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
        let batch = self.export_batch(replica, target_bytes)?;
        self.update_activity(replica)?;
        Ok(batch.unwrap_or_default())
    }

    /// Encodes the next batch of the export, and ends the export with the last batch of a part.
    fn export_batch(
        &mut self,
        replica: &mut dyn Replica,
        target_bytes: usize,
    ) -> Result<Option<Vec<u8>>> {
        let Some(export) = &mut self.export else {
            return Ok(None);
        };
        let Some(part) = &mut self.options.part else {
            return Ok(replica.export_batch(export, target_bytes)?);
        };
        let batch = replica.export_batch(export, target_bytes.min(part.max_bytes as usize))?;
        let byte_count = batch.as_ref().map_or(0, Vec::len);
        part.max_bytes = part.max_bytes.saturating_sub(byte_count as u32);
        self.export.take_if(|_| part.max_bytes == 0);
        Ok(batch)
    }

    /// Puts the logs of live `changes` ahead of the export, so that they do not wait for its end, and
    /// backlog behind an extensible one. Returns whether it did either.
    pub(super) fn add_change(
        &mut self,
        replica: &mut dyn Replica,
        changes: &[HeadChange],
        is_live: bool,
    ) -> Result<bool> {
        let Some(export) = self
            .export
            .as_mut()
            .filter(|_| is_live || self.is_extensible)
        else {
            return Ok(false);
        };
        let mut requests: BTreeMap<_, _> = (changes.iter().rev())
            .map(|change| (change.head.log_id, LogRequest::from(change)))
            .collect();
        // A pending request knows how much of its log the receiver has.
        export
            .pending
            .retain(|pending| match requests.remove(&pending.log_id) {
                Some(_) if is_live => requests.insert(pending.log_id, *pending).is_some(),
                _ => true,
            });
        let mut added = replica.start_export(
            &export.subscription,
            requests.into_values().collect(),
            export.explicit,
        )?;
        if !self.options.refusals.is_empty() {
            replica.omit_refused(&mut added, &self.options.refusals)?;
        }
        if is_live {
            // The new entries would otherwise follow the history of their logs.
            export
                .excerpts
                .add_logs(added.pending.len(), ExcerptMode::BeforePrefix);
            export.pending =
                VecDeque::from_iter(added.pending.into_iter().chain(export.pending.drain(..)));
            self.options.is_interactive = true;
        } else {
            export.pending.extend(added.pending);
        }
        Ok(true)
    }

    fn update_activity(&mut self, replica: &mut dyn Replica) -> Result {
        let Some(export) = &self.export else {
            return Ok(());
        };
        let next_activity_ms = match export.pending.front() {
            // The entries before an excerpt follow the newest ones of all topics, still by recency.
            Some(request) if export.excerpts.sent.contains_key(&request.log_id) => {
                replica.get_log_activity(&self.topic, &request.log_id)? / 2
            }
            Some(request) if self.activity_ms.is_some() => {
                replica.get_log_activity(&self.topic, &request.log_id)?
            }
            _ => 0,
        };
        // A metafeed has no activity, and keeps that of the logs that wait for it.
        if next_activity_ms > 0 {
            self.activity_ms = Some(next_activity_ms);
        }
        Ok(())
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
