//! A member's or a mirror's side of a handover.
//!
//! The receipt is the worst result of checking each offered item against the store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::group::{Author, Role, Standing};
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{GroupId, Instant, Topic};

use super::Handover;
use super::files::SealedFile;
use super::keys::{certify_readers, has_keys};
use super::logs::{Import, LogImporter, find_gap, index_logs};
use super::message::{
    Gap, GapStart, HandoverMessage, ManifestFile, ManifestItem, ManifestLog, Receipt,
};
use super::sender::{MAX_MANIFEST_FILES, MAX_MANIFEST_LOGS};
use crate::app::control::{
    BlindedId, ControlMessage, ControlSession, Hello, covers_operation, create_protocol_error,
};
use crate::app::identity::DeviceState;
use crate::app::membership::{GroupState, MembershipHistory};
use crate::{App, Result};

/// How long a member that has reached another one postpones handovers for its first sync.
const FIRST_SYNC_TIMEOUT: Duration = Duration::from_secs(30);

/// When each group that awaits its first sync stops postponing handovers.
pub(in crate::app) type FirstSyncDeadlines = BTreeMap<GroupId, Instant>;

/// An item of the last manifest.
enum Download {
    /// With the outcome of its batches so far.
    Log(ManifestLog, Option<Import>),
    File(Box<SealedFile>),
    /// A file that needs no transfer, or is not taken.
    Checked(Receipt),
}

pub(in crate::app) struct Receiver {
    importer: LogImporter,
    sender_certificate: DeviceCertificate,
    downloads: Vec<Download>,
    /// The result for the items of the earlier manifests.
    receipt: Receipt,
    /// The keys of the references whose files `receipt` covers.
    reference_keys: BTreeSet<Vec<u8>>,
    has_requested_keys: bool,
}

impl App {
    /// Handles the parts of the `hello` of `peer` that concern a handover, and returns the answer.
    /// `is_behind` tells that the peer holds operations, and so perhaps members, unknown here.
    pub(in crate::app) fn answer_handover(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        hello: &Hello,
        is_behind: bool,
    ) -> Result<Option<HandoverMessage>> {
        let group_id = session.group_id;
        if hello.has_left {
            self.record_departure_report(group_id, peer)?;
        }
        self.record_undelivered_exclusions(session, hello)?;
        self.confirm_restarted_chat(session, peer)?;
        if hello.is_handing_over && session.peer_state == DeviceState::Revoked {
            self.end_wait_for_first_sync(group_id, peer)?;
        }
        session.owes_empty_report = hello.is_handing_over;
        if !self.is_handover_allowed(session, peer, hello)? {
            return Ok(None);
        }
        let history = self.load_membership_history(group_id)?;
        // Another device of this user that holds the departure takes the report as this device's only.
        let own = self.get_stored_group(group_id)?.membership;
        let is_departed_own_device = peer.membership == own
            && (history.iter_departures()).any(|departure| {
                departure.source.author.membership == own
                    && covers_operation(session, hello, departure)
            });
        if (!is_behind || is_departed_own_device)
            && let Some(report) = self.report_empty_group(session, peer, &history)?
        {
            return Ok(Some(report));
        }
        let is_own_user_leaving = peer.membership.user_id == self.get_user_id()
            && session.peer_state == DeviceState::Live;
        if self.get_stored_group(group_id)?.state != GroupState::Member || is_own_user_leaving {
            session.awaits_sender_operations = is_behind;
            return Ok(None);
        }
        // The sender would upload the history that the first sync is transferring.
        if self.is_first_sync_running(group_id) {
            return Ok(None);
        }
        session.handover = Handover::Receiving(Box::new(Receiver {
            importer: LogImporter::new(self, session, peer)?,
            sender_certificate: hello.proof.certificate.clone(),
            downloads: Vec::new(),
            receipt: Receipt::Complete,
            reference_keys: BTreeSet::new(),
            has_requested_keys: false,
        }));
        Ok(Some(HandoverMessage::Ready))
    }

    /// Whether this device awaits its first sync, and [`FIRST_SYNC_TIMEOUT`] has started and not expired.
    pub(super) fn is_first_sync_running(&self, group_id: GroupId) -> bool {
        self.awaits_first_sync(group_id)
            && self.groups.first_sync_deadlines.get(&group_id) > Some(&self.now)
    }

    /// Starts [`FIRST_SYNC_TIMEOUT`], once per group, if this member has not synced and the accepted
    /// sender of `hello` has a data channel.
    pub(in crate::app) fn start_first_sync_timeout(
        &mut self,
        group_id: GroupId,
        hello: &Hello,
    ) -> Result<()> {
        if hello.is_member
            && !hello.is_handing_over
            && self.awaits_first_sync(group_id)
            && self.get_stored_group(group_id)?.role != Role::Mirror
        {
            let deadline = self.now + FIRST_SYNC_TIMEOUT;
            (self.groups.first_sync_deadlines.entry(group_id)).or_insert(deadline);
        }
        Ok(())
    }

    /// Answers a sender whose operations were unknown at its hello. `history` includes them, although
    /// a former member may never store them.
    pub(in crate::app) fn answer_postponed_handover(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        history: &MembershipHistory,
    ) -> Result<()> {
        if session.awaits_sender_operations && session.unanswered_hello.is_some() {
            let report = self.report_empty_group(session, peer, history)?;
            session
                .outgoing
                .extend(report.map(ControlMessage::Handover));
        }
        Ok(())
    }

    /// Whether `peer` is a device of the founder that hands over. After a restart it shares no epoch
    /// with any member. A revoked or unconfirmed device waits for the cut-offs, which a restart
    /// defers and which would otherwise include what it hands over.
    pub(in crate::app) fn may_precede_restart(
        &mut self,
        session: &ControlSession,
        peer: &Author,
        hello: &Hello,
    ) -> Result<bool> {
        if !hello.is_handing_over
            || peer.membership
                != self
                    .get_stored_group(session.group_id)?
                    .descriptor
                    .founder
                    .into()
        {
            return Ok(false);
        }
        let roster = &self.load_membership_history(session.group_id)?.roster;
        Ok(roster.has_revocation_cut_offs(peer)
            || session.peer_state != DeviceState::Revoked && !roster.is_device_unconfirmed(peer))
    }

    fn is_handover_allowed(
        &mut self,
        session: &ControlSession,
        peer: &Author,
        hello: &Hello,
    ) -> Result<bool> {
        if !hello.is_handing_over
            || session.shares_epoch != Some(true)
                && !self.may_precede_restart(session, peer, hello)?
            || !self.is_device_linked()
        {
            return Ok(false);
        }
        let standing = self.get_session_standing(session, peer)?;
        Ok(if hello.is_member {
            self.is_file_mirror(session.group_id)
                && matches!(standing, Standing::Active(_, Role::Mirror))
        } else {
            standing != Standing::Revoked || session.peer_state != DeviceState::Live
        })
    }
}

impl Receiver {
    /// Handles a message of the sender `peer`, and returns the answer.
    pub(super) fn handle_message(
        &mut self,
        app: &mut App,
        session: &mut ControlSession,
        peer: &Author,
        message: HandoverMessage,
    ) -> Result<Option<HandoverMessage>> {
        const REFUSAL: HandoverMessage = HandoverMessage::Receipt(Receipt::Incomplete, Vec::new());
        if app.get_stored_group(session.group_id)?.state != GroupState::Member
            || !app.is_device_linked()
            || app.is_revoked_since_hello(session, peer)?
            || !app.copy_sender_revocation(session, peer, &self.sender_certificate)?
        {
            return Ok(Some(REFUSAL));
        }
        match message {
            HandoverMessage::Manifest(items) => {
                let has_logs = items
                    .iter()
                    .any(|item| matches!(item, ManifestItem::Log(_)));
                self.finish_downloads(app, session, has_logs)?;
                let gaps = self.start_downloads(app, session, items)?;
                return Ok(Some(HandoverMessage::Request(gaps)));
            }
            HandoverMessage::Entries(index, batch) => match self.downloads.get_mut(index) {
                // The batch follows one that was rolled back.
                Some(Download::Log(_, import)) if *import > Some(Import::Partial) => {}
                Some(Download::Log(offered, import)) => {
                    let outcome = self.importer.import_batch(app, session, offered, &batch)?;
                    *import = Some(outcome).max(*import);
                    return Ok((outcome == Import::Refused).then_some(REFUSAL));
                }
                _ => return Err(create_protocol_error("the entries were not requested")),
            },
            HandoverMessage::Block(index, block, bytes) => match self.downloads.get_mut(index) {
                Some(Download::File(file)) => file.insert_block(block, bytes),
                _ => return Err(create_protocol_error("the block was not requested")),
            },
            HandoverMessage::KeyPackage(package) if self.has_requested_keys => {
                app.store_key_packages(session.group_id, vec![package])?;
            }
            HandoverMessage::Finish(epoch_ids) => {
                return self.answer_finish(app, session, peer, &epoch_ids).map(Some);
            }
            _ => return Err(create_protocol_error("the receiver does not expect it")),
        }
        Ok(None)
    }

    fn answer_finish(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        peer: &Author,
        epoch_ids: &[BlindedId],
    ) -> Result<HandoverMessage> {
        self.finish_downloads(app, session, false)?;
        if !app.are_files_kept(&self.reference_keys)? {
            self.receipt = Receipt::Incomplete;
        }
        if !has_keys(app, session, peer, epoch_ids)? {
            if app.is_file_mirror(session.group_id)
                && app.accepts_handover_packages(session, peer)?
                && !std::mem::replace(&mut self.has_requested_keys, true)
            {
                return certify_readers(app, session, peer).map(HandoverMessage::RequestKeys);
            }
            self.receipt = Receipt::Incomplete;
        }
        if self.receipt != Receipt::Incomplete {
            let sender_id = peer.membership.user_id;
            app.mark_handed_over_files(session.group_id, sender_id, &self.reference_keys)?;
        }
        // The receipts of a removed device were reset when its removal arrived.
        if self.receipt != Receipt::Incomplete
            && !(app.load_membership_history(session.group_id)?.roster).is_device_barred(peer)
        {
            // The sender may now delete its copy, before its departure arrives here.
            app.reset_receipts(Topic::Group(session.group_id))?;
        }
        if !session.is_peer_member {
            app.start_repetition(session.group_id)?;
            // Another user's removed device does not speak for that user's other ones.
            if self.receipt != Receipt::Incomplete
                && (session.peer_state == DeviceState::Live
                    || peer.membership.user_id == app.get_user_id())
            {
                app.finish_sync_with_departed_member(session.group_id, peer)?;
            }
        }
        tracing::debug!(group_id = ?session.group_id, device_id = ?app.get_device_id(), ?peer, receipt = ?self.receipt, "answering a handover");
        let accepted_heads = match self.receipt {
            Receipt::WithoutLateEntries | Receipt::AwaitingDecision => {
                std::mem::take(&mut self.importer.accepted_heads)
            }
            _ => Vec::new(),
        };
        Ok(HandoverMessage::Receipt(self.receipt, accepted_heads))
    }

    fn start_downloads(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        items: Vec<ManifestItem>,
    ) -> Result<Vec<Gap>> {
        let files = items
            .iter()
            .filter(|item| matches!(item, ManifestItem::File(_)));
        if items.len() > MAX_MANIFEST_LOGS || files.count() > MAX_MANIFEST_FILES {
            return Err(create_protocol_error(format_args!(
                "an offer exceeds {MAX_MANIFEST_LOGS} logs or {MAX_MANIFEST_FILES} files"
            )));
        }
        let (logs, mut gaps) = (index_logs(app, session)?, Vec::new());
        for (item_index, item) in items.into_iter().enumerate() {
            let (start, download) = match item {
                ManifestItem::Log(log) => (
                    find_gap(app, session, &logs, &log.head)?,
                    Download::Log(log, None),
                ),
                ManifestItem::File(file) => self.start_file_download(app, session, &file)?,
            };
            gaps.extend(start.map(|start| Gap { item_index, start }));
            self.downloads.push(download);
        }
        Ok(gaps)
    }

    fn start_file_download(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        offered: &ManifestFile,
    ) -> Result<(Option<GapStart>, Download)> {
        let mut file = match SealedFile::open(app, session.group_id, offered)? {
            Ok(file) => file,
            Err(receipt) => return Ok((None, Download::Checked(receipt))),
        };
        if file.reference_durable_copy(app)? {
            self.reference_keys.insert(file.encode_reference_key());
            return Ok((None, Download::Checked(Receipt::Complete)));
        }
        if !file.has_capacity(app)? {
            return Ok((None, Download::Checked(Receipt::Incomplete)));
        }
        let mut file = Box::new(file.into_download());
        let is_requested = self.downloads.iter().any(|download| {
            matches!(download, Download::File(other) if other.get_blob_id() == file.get_blob_id())
        });
        let start = (!is_requested).then(|| GapStart::Offset(file.count_held_bytes()));
        Ok((start, Download::File(file)))
    }

    /// Checks the items of the last manifest, and makes its files durable.
    fn finish_downloads(
        &mut self,
        app: &mut App,
        session: &ControlSession,
        has_more_logs: bool,
    ) -> Result<()> {
        let logs = index_logs(app, session)?;
        for download in std::mem::take(&mut self.downloads) {
            self.receipt = self.receipt.max(match download {
                Download::Log(offered, import) => {
                    (self.importer).check_log(app, session, &logs, (&offered, import))?
                }
                Download::File(mut file) => {
                    let receipt = file.persist_copy(app)?;
                    if receipt == Receipt::Complete {
                        self.reference_keys.insert(file.encode_reference_key());
                    }
                    receipt
                }
                Download::Checked(receipt) => receipt,
            });
        }
        // A sender gets one witness, so that waits until every log has arrived.
        if !has_more_logs && self.receipt != Receipt::Incomplete {
            self.receipt = (self.receipt).max(self.importer.append_witness(app, session)?);
        }
        Ok(())
    }
}
