//! The former member's side of a handover.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shardfeed_core::blob::Block;
use shardfeed_core::group::{Author, Role};
use shardfeed_core::replica::{Export, LogRequest, Replica};
use shardfeed_core::{BlobId, DeviceId, GroupId, Instant, LogId, Topic};
use shardfeed_store::{LogKind, LogRow, Scope};

use super::files::{FileUpload, SealedFile};
use super::logs::{find_gap, index_logs};
use super::message::{
    Gap, GapStart, HandoverMessage, ManifestFile, ManifestItem, ManifestLog, Receipt,
};
use super::progress::{FAILED_UPLOADS_RECORD, FailedUploads};
use super::{Confirmation, Handover};
use crate::app::control::{
    BATCH_TARGET_BYTES, BlindedHead, ControlMessage, ControlSession, blind_id,
    create_protocol_error,
};
use crate::{App, Result};

/// The most logs in one manifest.
pub(super) const MAX_MANIFEST_LOGS: usize = 1024;
/// The most files in one manifest. The receiver reads its partial copy of each.
pub(super) const MAX_MANIFEST_FILES: usize = 16;
/// A second receiver gets a manifest only after the first has taken nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A manifest ends with the file that reaches this size, because the receiver verifies it in one step.
const MANIFEST_TARGET_FILE_BYTES: u64 = 16 << 20;
/// A receiver verifies every offered file, so a handover to it is repeated at most at this rate.
const RETRY_BYTES_PER_SECOND: u64 = 1 << 20;

/// When each receiver that has sent a receipt may get the next manifest.
pub(in crate::app) type RetryDeadlines = BTreeMap<(GroupId, DeviceId), Instant>;

enum Source {
    Log(LogRow),
    File(ManifestFile),
}

enum Upload {
    Log(Box<Export>),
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
pub(in crate::app) struct Sender {
    stage: Stage,
    /// The position of the group's topic when its logs were listed.
    topic_position: u64,
    /// Each with its accepted sequence.
    unoffered_logs: Vec<(LogRow, u64)>,
    /// Maps the longest branch of each forked log to that log and its accepted branch sequence.
    accepted_branches: BTreeMap<LogId, (LogId, u64)>,
    unoffered_files: Vec<ManifestFile>,
    offered: Vec<Source>,
    gaps: VecDeque<Gap>,
    /// The upload in progress, and the index of its item.
    upload: Option<(usize, Upload)>,
    last_sent_at: Option<Instant>,
    /// Whether the receiver's receipt would not count.
    is_receiver_unattested: bool,
    offered_file_bytes: u64,
    /// The offered files of this user's entries, each with the key of its reference.
    own_files: Vec<(ManifestFile, Vec<u8>)>,
    /// Whether the files are offered only if the receiver lacks an entry, because it verifies each one.
    omits_files: bool,
    has_sealed_keys: bool,
}

impl Sender {
    /// Handles a message of the receiver `peer`, and returns the state that follows.
    pub(super) fn handle_message(
        mut self: Box<Self>,
        app: &mut App,
        session: &mut ControlSession,
        peer: &Author,
        message: HandoverMessage,
    ) -> Result<Handover> {
        match message {
            HandoverMessage::Request(gaps)
                if self.stage == Stage::AwaitingRequest && gaps.len() <= self.offered.len() =>
            {
                if !gaps.is_empty() && std::mem::take(&mut self.omits_files) {
                    app.mark_handover_started(session.group_id)?;
                    self.unoffered_files = app.list_handover_files(session.group_id)?;
                }
                (self.gaps, self.stage) = (gaps.into(), Stage::Uploading);
                Ok(Handover::Sending(self))
            }
            HandoverMessage::RequestKeys(certificates)
                if self.stage == Stage::AwaitingReceipt && !self.has_sealed_keys =>
            {
                let mirror = (peer, Role::Mirror);
                let packages =
                    app.list_key_packages(session.group_id, mirror, certificates, |_| false)?;
                let messages = packages.into_iter().map(HandoverMessage::KeyPackage);
                session
                    .outgoing
                    .extend(messages.map(ControlMessage::Handover));
                (self.has_sealed_keys, self.stage) = (true, Stage::Uploading);
                Ok(Handover::Sending(self))
            }
            HandoverMessage::Receipt(receipt, accepted_heads)
                if self.stage == Stage::AwaitingReceipt || receipt == Receipt::Incomplete =>
            {
                let delay = Duration::from_secs(self.offered_file_bytes / RETRY_BYTES_PER_SECOND);
                let (now, deadlines) = (app.now, &mut app.groups.handover_retry_deadlines);
                deadlines.insert((session.group_id, peer.device_id), now + delay);
                deadlines.retain(|_, deadline| *deadline > now);
                Ok(match receipt {
                    Receipt::Incomplete => Handover::Ended,
                    // The user may have deleted the chat since, which needs a receipt for the files too.
                    _ if self.omits_files => Handover::Ended,
                    _ => {
                        let sequences = resolve_heads(app, session, &accepted_heads)?;
                        Handover::Confirmed(self.into_confirmation(receipt, sequences))
                    }
                })
            }
            _ => Err(create_protocol_error("it answers no offer")),
        }
    }

    fn into_confirmation(
        self,
        receipt: Receipt,
        accepted_sequences: BTreeMap<LogId, u64>,
    ) -> Confirmation {
        let files = self.own_files.into_iter().filter(|(file, _)| {
            receipt == Receipt::Complete
                || accepted_sequences.get(&file.log_id) >= Some(&file.sequence)
        });
        Confirmation {
            receipt,
            topic_position: self.topic_position,
            reference_keys: files.map(|(_, key)| key).collect(),
            accepted_sequences,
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
        let Some(receiver) = find_receiver(app, session)? else {
            return Ok(Some(HandoverMessage::Cancel));
        };
        self.is_receiver_unattested = app.is_receiver_unattested(session, &receiver)?;
        // A receiver whose receipt counts takes precedence, because it ends the handover.
        if self.is_receiver_unattested && has_other_upload(app, session.group_id, false) {
            return Ok(Some(HandoverMessage::Cancel));
        }
        if self.stage == Stage::Starting {
            let deadlines = &app.groups.handover_retry_deadlines;
            if deadlines.get(&(session.group_id, receiver.device_id)) > Some(&app.now)
                || !app.is_handing_over(session.group_id)?
                || has_other_upload(app, session.group_id, self.is_receiver_unattested)
            {
                return Ok(Some(HandoverMessage::Cancel));
            }
            self.omits_files = app.is_repeating_offer(session.group_id)?;
            self.list_logs(app, session.group_id)?;
            if !self.omits_files {
                app.mark_handover_started(session.group_id)?;
                self.unoffered_files = app.list_handover_files(session.group_id)?;
            }
        }
        self.last_sent_at = Some(app.now);
        match self.read_next_part(app, session, receiver.device_id)? {
            Some(message) => Ok(Some(message)),
            None => (self.build_next_manifest(app, session, receiver.device_id)).map(Some),
        }
    }

    fn list_logs(&mut self, app: &mut App, group_id: GroupId) -> Result<()> {
        let topic = Topic::Group(group_id);
        self.topic_position = app.store.read_topic_position(&topic)?;
        for log in app.store.list_topic_logs(&topic)? {
            if log.kind == LogKind::Group
                && let Some(longest) = app.store.list_branches(&log)?.first()
            {
                let sequence = app.find_accepted_branch_sequence(group_id, &log)?;
                (self.accepted_branches).insert(longest.head.log_id, (log.head.log_id, sequence));
            }
            let accepted_sequence = match log.kind {
                LogKind::Group => app.find_accepted_sequence(group_id, &log)?,
                _ => 0,
            };
            if accepted_sequence > 0 || log.kind == LogKind::Marker && log.scope == Scope::Complete
            {
                self.unoffered_logs.push((log, accepted_sequence));
            }
        }
        // The user's own messages are the most likely to have no other copy. A fork proof has the
        // greatest sequence, and must precede its branches.
        let user_id = app.get_user_id();
        self.unoffered_logs
            .sort_by_key(|(log, _)| (log.kind, log.author != user_id, Reverse(log.head.sequence)));
        Ok(())
    }

    /// Offers the next logs or, after all logs, the next files.
    fn build_next_manifest(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        receiver_id: DeviceId,
    ) -> Result<HandoverMessage> {
        let mut items = Vec::new();
        self.offered.clear();
        let log_count = self.unoffered_logs.len().min(MAX_MANIFEST_LOGS);
        for (log, accepted_sequence) in self.unoffered_logs.drain(..log_count) {
            items.push(ManifestItem::Log(ManifestLog {
                head: BlindedHead::new(&session.handshake_hash, &log.head),
                accepted_sequence,
                accepted_branch: (self.accepted_branches.get(&log.head.log_id))
                    .map(|(id, sequence)| (blind_id(&session.handshake_hash, &id.0), *sequence)),
            }));
            self.offered.push(Source::Log(log));
        }
        let end_bytes = self.offered_file_bytes + MANIFEST_TARGET_FILE_BYTES;
        let failed: FailedUploads =
            app.read_group_value(session.group_id, &FAILED_UPLOADS_RECORD)?;
        while log_count == 0
            && items.len() < MAX_MANIFEST_FILES
            && self.offered_file_bytes < end_bytes
            && let Some(mut file) = self.unoffered_files.pop()
        {
            if let Ok(mut copy) = SealedFile::open(app, session.group_id, &file)?
                && let Some(size) = copy.find_offered_size(app)
                // The receiver has had every block before the corrupt one, and can never confirm the file.
                && !(failed.get(&(receiver_id, file.sealed_id)))
                    .is_some_and(|block| copy.is_block_corrupt(*block))
            {
                file.size = size;
                self.offered_file_bytes += size;
                if copy.is_own() {
                    self.own_files.push((file, copy.encode_reference_key()));
                }
                items.push(ManifestItem::File(file));
                self.offered.push(Source::File(file));
            }
        }
        if self.offered.is_empty() {
            self.stage = Stage::AwaitingReceipt;
            let history = app.load_membership_history(session.group_id)?;
            let epoch_ids = app
                .list_available_epochs(session.group_id)?
                .into_iter()
                .filter(|epoch_id| history.roster.is_known_epoch(epoch_id))
                .map(|epoch_id| blind_id(&session.handshake_hash, &epoch_id.0));
            return Ok(HandoverMessage::Finish(epoch_ids.collect()));
        }
        self.stage = Stage::AwaitingRequest;
        Ok(HandoverMessage::Manifest(items))
    }

    /// Returns the next batch or block, or `None` once every gap is filled.
    fn read_next_part(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        receiver_id: DeviceId,
    ) -> Result<Option<HandoverMessage>> {
        loop {
            let message = match &mut self.upload {
                Some((index, Upload::Log(export))) => app
                    .store
                    .export_batch(export, BATCH_TARGET_BYTES)?
                    .map(|batch| HandoverMessage::Entries(*index, batch)),
                Some((index, Upload::File(upload))) => match upload.read_next_block() {
                    Ok(part) => {
                        part.map(|(block, bytes)| HandoverMessage::Block(*index, block, bytes))
                    }
                    Err(block) => {
                        if let Source::File(file) = &self.offered[*index] {
                            let key = (receiver_id, file.sealed_id);
                            record_failed_upload(app, session.group_id, key, block)?;
                        }
                        None
                    }
                },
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
                return Ok(file
                    .ok()
                    .map(|file| Upload::File(Box::new(file.start_upload(*offset)))));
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
        Ok(Some(Upload::Log(export.into())))
    }
}

/// Maps each log to the sequence of the one of `heads` that names a stored entry of it.
fn resolve_heads(
    app: &mut App,
    session: &ControlSession,
    heads: &[BlindedHead],
) -> Result<BTreeMap<LogId, u64>> {
    let (logs, mut sequences) = (index_logs(app, session)?, BTreeMap::new());
    for head in heads.iter().take(MAX_MANIFEST_LOGS) {
        if let Some(log) = logs.get(&head.log_id)
            && log.fork_sequence.is_none()
            && find_gap(app, session, &logs, head)?.is_none()
        {
            sequences.insert(log.head.log_id, head.sequence);
        }
    }
    Ok(sequences)
}

/// Records `block` unless the disk is full, which must not stop the upload of other files.
fn record_failed_upload(
    app: &mut App,
    group_id: GroupId,
    key: (DeviceId, BlobId),
    block: Block,
) -> Result<()> {
    if app.store.is_disk_full() {
        return Ok(());
    }
    let mut failed: FailedUploads = app.read_group_value(group_id, &FAILED_UPLOADS_RECORD)?;
    failed.insert(key, block);
    app.write_group_value(group_id, &FAILED_UPLOADS_RECORD, &failed)
}

/// Returns the session's peer if its copy would outlast this device's.
fn find_receiver(app: &mut App, session: &ControlSession) -> Result<Option<Author>> {
    let Some((peer, _)) = app.find_current_peer(session)? else {
        return Ok(None);
    };
    let (group_id, user_id) = (session.group_id, peer.membership.user_id);
    let is_receiver = if app.is_local_device_removed() {
        true
    } else if app.get_stored_group(group_id)?.is_active() {
        app.is_repeating_handover(group_id)?
            && app.list_pending_mirrors(group_id)?.contains(&user_id)
    } else {
        user_id != app.get_user_id()
    };
    Ok(is_receiver.then_some(peer))
}

/// Whether another session of the group makes progress, so that this one would repeat its data.
fn has_other_upload(app: &App, group_id: GroupId, includes_unattested: bool) -> bool {
    app.groups.control_sessions.values().any(|other| {
        other.group_id == group_id
            && matches!(&other.handover, Handover::Sending(sender)
                if (includes_unattested || !sender.is_receiver_unattested)
                    && sender.last_sent_at.is_some_and(|sent_at| app.now < sent_at + STALL_TIMEOUT))
    })
}
