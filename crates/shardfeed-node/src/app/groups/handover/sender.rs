//! The former member's side of a handover.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::replica::{Export, LogRequest, Replica};
use shardfeed_core::{GroupId, Instant, Topic};
use shardfeed_store::{LogKind, LogRow, Scope};

use super::files::{FileUpload, SealedFile};
use super::message::{Gap, GapStart, HandoverMessage, Item, OfferedFile};
use super::{Handover, find_shown_limit};
use crate::app::groups::control::ControlSession;
use crate::app::groups::control_message::{BlindedHead, blind_id, create_protocol_error};
use crate::app::groups::control_verdict::BATCH_TARGET_BYTES;
use crate::{App, Result};

/// The most logs in one offer.
pub(super) const MAX_OFFERED_LOGS: usize = 1024;
/// The most files in one offer. The receiver reads its partial copy of each.
pub(super) const MAX_OFFERED_FILES: usize = 16;
/// A second receiver gets an offer only after the first has taken nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

enum Source {
    Log(LogRow),
    File(OfferedFile),
}

enum Upload {
    Log(Export),
    File(Box<FileUpload>),
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Starting,
    AwaitingRequest,
    Uploading,
    AwaitingReceipt,
}

#[derive(Default)]
pub(in crate::app::groups) struct Sender {
    stage: Stage,
    /// The position of the group's topic when its logs were listed.
    topic_position: u64,
    unoffered_logs: Vec<LogRow>,
    unoffered_files: Vec<OfferedFile>,
    offered: Vec<Source>,
    gaps: VecDeque<Gap>,
    /// The upload in progress, and the index of its item.
    upload: Option<(usize, Upload)>,
    last_sent_at: Option<Instant>,
}

impl Sender {
    /// Handles a message of the receiver, and returns the state that follows.
    pub(super) fn handle_message(
        mut self: Box<Self>,
        message: HandoverMessage,
    ) -> Result<Handover> {
        match message {
            HandoverMessage::Request(gaps)
                if self.stage == Stage::AwaitingRequest && gaps.len() <= self.offered.len() =>
            {
                (self.gaps, self.stage) = (gaps.into(), Stage::Uploading);
                Ok(Handover::Sending(self))
            }
            HandoverMessage::Receipt { is_complete: false } => Ok(Handover::Ended),
            HandoverMessage::Receipt { .. } if self.stage == Stage::AwaitingReceipt => {
                Ok(Handover::Confirmed(self.topic_position))
            }
            _ => Err(create_protocol_error("it answers no offer")),
        }
    }

    /// Returns the next message, or `None` while the receiver owes an answer.
    pub(super) fn poll_message(
        &mut self,
        app: &mut App,
        session: &ControlSession,
    ) -> Result<Option<HandoverMessage>> {
        if matches!(self.stage, Stage::AwaitingRequest | Stage::AwaitingReceipt) {
            return Ok(None);
        }
        let peer = app.find_current_peer(session)?;
        if peer.is_none_or(|(peer, _)| peer.membership.user_id == app.get_user_id()) {
            return Ok(Some(HandoverMessage::Cancel));
        }
        if self.stage == Stage::Starting {
            if !app.is_handing_over(session.group_id)? || has_other_upload(app, session.group_id) {
                return Ok(Some(HandoverMessage::Cancel));
            }
            self.list_sources(app, session.group_id)?;
        }
        self.last_sent_at = Some(app.now);
        match self.read_next_part(app, session)? {
            Some(message) => Ok(Some(message)),
            None => self.build_next_offer(app, session).map(Some),
        }
    }

    fn list_sources(&mut self, app: &mut App, group_id: GroupId) -> Result<()> {
        let (topic, ledger) = (Topic::Group(group_id), app.load_ledger(group_id)?);
        self.topic_position = app.store.read_topic_position(&topic)?;
        for log in app.store.list_topic_logs(&topic)? {
            let is_offered = match log.kind {
                LogKind::Group => {
                    let author = app.get_log_author(&log)?;
                    find_shown_limit(&ledger.roster, &author, &log.head.log_id) > 0
                }
                kind => kind == LogKind::Marker && log.scope == Scope::Complete,
            };
            self.unoffered_logs.extend(is_offered.then_some(log));
        }
        // The user's own messages are the most likely to have no other copy.
        let user_id = app.get_user_id();
        self.unoffered_logs
            .sort_by_key(|log| (log.kind, log.author != user_id));
        self.unoffered_files = app.list_handover_files(group_id)?;
        Ok(())
    }

    /// Offers the next logs or, after all logs, the next files.
    fn build_next_offer(
        &mut self,
        app: &mut App,
        session: &ControlSession,
    ) -> Result<HandoverMessage> {
        let (logs, files) = (&mut self.unoffered_logs, &mut self.unoffered_files);
        self.offered = if logs.is_empty() {
            let page = files.drain(..files.len().min(MAX_OFFERED_FILES));
            page.map(Source::File).collect()
        } else {
            let page = logs.drain(..logs.len().min(MAX_OFFERED_LOGS));
            page.map(Source::Log).collect()
        };
        if self.offered.is_empty() {
            self.stage = Stage::AwaitingReceipt;
            let ledger = app.load_ledger(session.group_id)?;
            let epoch_ids = app
                .list_available_epochs(session.group_id)?
                .into_iter()
                .filter(|epoch_id| ledger.roster.is_known_epoch(epoch_id))
                .map(|epoch_id| blind_id(&session.handshake_hash, &epoch_id.0));
            return Ok(HandoverMessage::Finish(epoch_ids.collect()));
        }
        self.stage = Stage::AwaitingRequest;
        let blind_head = |log: &LogRow| BlindedHead::new(&session.handshake_hash, &log.head);
        let items = self.offered.iter().map(|source| match source {
            Source::Log(log) if log.kind == LogKind::Marker => Item::Marker(blind_head(log)),
            Source::Log(log) => Item::Log(blind_head(log)),
            Source::File(file) => Item::File(*file),
        });
        Ok(HandoverMessage::Offer(items.collect()))
    }

    /// Returns the next batch or block, or `None` once every gap is filled.
    fn read_next_part(
        &mut self,
        app: &mut App,
        session: &ControlSession,
    ) -> Result<Option<HandoverMessage>> {
        loop {
            let message = match &mut self.upload {
                Some((index, Upload::Log(export))) => app
                    .store
                    .export_batch(export, BATCH_TARGET_BYTES)?
                    .map(|batch| HandoverMessage::Entries(*index, batch)),
                Some((index, Upload::File(upload))) => upload
                    .read_next_block()
                    .map(|(block, bytes)| HandoverMessage::Block(*index, block, bytes)),
                None => None,
            };
            if message.is_some() {
                return Ok(message);
            }
            self.upload = None;
            let Some(gap) = self.gaps.pop_front() else {
                return Ok(None);
            };
            let upload = self.start_upload(app, session, &gap)?;
            self.upload = upload.map(|upload| (gap.item_index, upload));
        }
    }

    fn start_upload(
        &self,
        app: &mut App,
        session: &ControlSession,
        gap: &Gap,
    ) -> Result<Option<Upload>> {
        let (log, remote_sequence) = match (self.offered.get(gap.item_index), &gap.start) {
            (Some(Source::File(file)), GapStart::Offset(offset)) => {
                let file = SealedFile::open(app, session.group_id, file)?;
                return Ok(file.map(|file| Upload::File(Box::new(file.start_upload(*offset)))));
            }
            (Some(Source::Log(log)), GapStart::FirstEntry) => (log, None),
            (Some(Source::Log(log)), GapStart::AfterEntry(sequence, remote_hash)) => {
                let hash = app
                    .store
                    .get_head_hash(&log.topic, &log.head.log_id, *sequence)?
                    .map(|hash| blind_id(&session.handshake_hash, &hash.0));
                (log, (hash == Some(*remote_hash)).then_some(*sequence))
            }
            _ => {
                return Err(create_protocol_error(format_args!(
                    "the gap of item_index {} does not match the offer",
                    gap.item_index
                )));
            }
        };
        let request = LogRequest {
            log_id: log.head.log_id,
            remote_sequence,
        };
        let export = app
            .store
            .start_export(&log.topic.into(), vec![request], true)?;
        Ok(Some(Upload::Log(export)))
    }
}

/// Whether another session of the group makes progress, so that this one would repeat its data.
fn has_other_upload(app: &App, group_id: GroupId) -> bool {
    app.groups.control_sessions.values().any(|other| {
        other.group_id == group_id
            && matches!(&other.handover, Handover::Sending(sender)
                if sender.last_sent_at.is_some_and(|sent_at| app.now < sent_at + STALL_TIMEOUT))
    })
}
