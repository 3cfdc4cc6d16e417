//! When a node hands a group over, and when it may delete its copy.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use shardfeed_core::blob::Block;
use shardfeed_core::group::{Author, Membership, Role};
use shardfeed_core::tree::LeafSpec;
use shardfeed_core::{BlobId, DeviceId, GroupId, Selection, Topic};
use shardfeed_store::LogKind;

use super::message::Receipt;
use super::{Confirmation, GroupValue, Handover};
use crate::app::Action;
use crate::app::attachments::Keeper;
use crate::app::control::ControlSession;
use crate::app::identity::DeviceState;
use crate::app::membership::GroupState;
use crate::{App, Event, Reason, Result};

shardfeed_store::define_tables! {
    const HANDOVERS: Table<GroupId, Progress> = ("handovers/v1", Copied, User);
}

/// A topic's record of whether the last receipt omitted late entries or their files.
const DECLINED_RECORD: GroupValue<bool> = GroupValue::new(b"handover declined");
/// A topic's record of whether the last receipt was [`Receipt::AwaitingDecision`].
const UNDECIDED_RECORD: GroupValue<bool> = GroupValue::new(b"handover undecided");
/// A topic's record of whether its kept files are a mirror's sealed copies.
const SEALED_FILES_RECORD: GroupValue<bool> = GroupValue::new(b"handover sealed files");
/// A topic's record of the membership whose departure started the present handover.
const DEPARTURE_RECORD: GroupValue<Option<Membership>> = GroupValue::new(b"handover departure");
/// A topic's record of the arrival positions of a departed member's writes that no other node has confirmed.
const UNDELIVERED_RECORD: GroupValue<Option<RangeInclusive<u64>>> =
    GroupValue::new(b"handover undelivered");

/// A topic's record of the sessions of the present removal check whose peer could take no offer.
const OFFER_SESSIONS_RECORD: GroupValue<u8> = GroupValue::new(b"handover offer sessions");
/// A removal check ends after this many of those, because no member may be reachable.
const MAX_OFFER_SESSIONS: u8 = 16;

/// Names a topic's [`FailedUploads`].
pub(super) const FAILED_UPLOADS_RECORD: GroupValue<FailedUploads> =
    GroupValue::new(b"handover failed uploads");

/// Maps a receiver and a file's sealed id to the damaged block at which the last upload stopped.
pub(super) type FailedUploads = BTreeMap<(DeviceId, BlobId), Block>;

/// The durable state of a handover. It is deleted when the device becomes a member again.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// Whether the user deleted the chat, or this mirror left. The messages then stay hidden, also after a new invitation.
    is_purge_requested: bool,
    pub(super) is_complete: bool,
    /// Whether no member is known to remain.
    pub(super) is_group_empty: bool,
    /// The first device that confirmed everything.
    first_holder: Option<DeviceId>,
}

impl App {
    /// Deletes this device's messages and files of a group that the user has left, without waiting
    /// for a member to take them. Those that no other node holds are lost.
    pub fn discard_group(&mut self, group_id: GroupId) -> Result<()> {
        self.get_stored_group(group_id)?;
        let mut group_ids = self.list_merged_groups(group_id);
        // A part of the conversation that the user keeps is not erased with a deleted one.
        if group_ids
            .iter()
            .any(|group_id| self.awaits_purge(*group_id))
        {
            group_ids.retain(|group_id| self.awaits_purge(*group_id));
        }
        group_ids.retain(|&group_id| {
            self.is_purge_requested(group_id).unwrap_or(false)
                || (self.get_stored_group(group_id))
                    .is_ok_and(|record| record.state == GroupState::Left)
        });
        if group_ids.is_empty() {
            return Err(Reason::ChatNotEnded.to_error(format!(
                "this user has not left group {group_id}; leave it first"
            )));
        }
        group_ids.into_iter().try_for_each(|group_id| {
            self.emit_entries_event(Topic::Group(group_id));
            self.emit_group_event(group_id);
            self.write_group_value(group_id, &UNDECIDED_RECORD, &false)?;
            self.update_progress(group_id, |progress| {
                (progress.is_purge_requested, progress.is_complete) = (true, true)
            })?;
            self.recompute_group_state(group_id)
        })
    }

    /// Whether this device has no data channel, and a copy that other nodes have yet to confirm.
    pub(in crate::app) fn is_handing_over(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        if record.is_active() && !self.is_local_device_removed() {
            return self.is_repeating_handover(group_id);
        }
        let progress = self.read_progress(group_id)?;
        // A member may have witnessed the declined entries since, and lack their files. The receiver
        // of a removed device or of a departed member may have been rolled back or revoked.
        let is_offered_again = record.is_checking_removal
            && (!progress.is_purge_requested || self.awaits_decision(group_id)?)
            && (self.is_local_device_removed()
                || record.state == GroupState::Left && record.role != Role::Mirror
                || self.read_group_value(group_id, &DECLINED_RECORD)?);
        // A retired device may hold the only copy of the operations.
        let has_operations = record.state == GroupState::Member
            && self.get_local_device_state() == Some(DeviceState::Retired);
        Ok(!self.is_own_devices_group(group_id)
            && (!progress.is_complete || is_offered_again)
            && (has_operations
                || !self
                    .store
                    .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?
                    .is_empty()))
    }

    /// Whether this device was retired or revoked, has completed the handover, and keeps its copy.
    pub(in crate::app) fn is_removed_holder(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.is_local_device_removed()
            && matches!(
                self.get_stored_group(group_id)?.state,
                GroupState::Member | GroupState::Excluded
            )
            && !self.is_purge_requested(group_id)?
            && self.read_progress(group_id)?.is_complete)
    }

    /// Whether the user has left, and this device holds messages.
    pub(in crate::app) fn is_departed_holder(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(record.state == GroupState::Left
            && record.role != Role::Mirror
            && !self.is_group_purged(group_id)?)
    }

    /// Whether this departed member has all receipts, and offers its logs only in case that their
    /// holders are lost.
    pub(super) fn is_repeating_offer(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_stored_group(group_id)?.state == GroupState::Left
            && self.read_progress(group_id)?.is_complete
            && !self.read_group_value(group_id, &DECLINED_RECORD)?)
    }

    /// Whether the group's messages are deleted after the handover. A user keeps them until it deletes the chat.
    pub(in crate::app) fn is_purge_requested(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(match record.state {
            GroupState::Member => false,
            GroupState::Left | GroupState::Excluded if record.role == Role::Mirror => true,
            _ => self.read_progress(group_id)?.is_purge_requested,
        })
    }

    /// Whether this device keeps the group's messages only to hand them over.
    pub(in crate::app) fn awaits_purge(&self, group_id: GroupId) -> bool {
        self.is_purge_requested(group_id).unwrap_or(false)
            && (self.is_handing_over(group_id).unwrap_or(false)
                || self.awaits_decision(group_id).unwrap_or(false))
    }

    /// Whether this device may hold the only copy of late messages or files, which the members take once
    /// they are kept. Nobody could erase a mirror's copy if no decision followed, so a mirror does not wait.
    fn awaits_decision(&self, group_id: GroupId) -> Result<bool> {
        Ok(!self.is_file_mirror(group_id) && self.read_group_value(group_id, &UNDECIDED_RECORD)?)
    }

    /// Whether the user has left or deleted the chat, and the handover lacks receipts.
    pub(in crate::app) fn awaits_receipts(&self, group_id: GroupId) -> bool {
        self.awaits_purge(group_id)
            || self.is_departed_holder(group_id).unwrap_or(false)
                && (self.read_progress(group_id)).is_ok_and(|progress| !progress.is_complete)
    }

    /// Like [`Self::awaits_receipts`], but a chat that the user keeps waits for nothing if no member is known.
    pub(in crate::app) fn awaits_receiver(&self, group_id: GroupId) -> bool {
        self.awaits_receipts(group_id)
            && (self.read_progress(group_id))
                .is_ok_and(|progress| progress.is_purge_requested || !progress.is_group_empty)
    }

    /// Whether a handover has started for the departure from the present membership. Releases up to
    /// 0.4.0 did not record that.
    pub(in crate::app) fn has_departure_record(&self, group_id: GroupId) -> Result<bool> {
        let membership = self.get_stored_group(group_id)?.membership;
        Ok(Some(membership) == self.read_group_value(group_id, &DEPARTURE_RECORD)?)
    }

    /// Requests the purge without discarding earlier receipts.
    pub(in crate::app) fn mark_purge_requested(&mut self, group_id: GroupId) -> Result<()> {
        self.update_progress(group_id, |progress| progress.is_purge_requested = true)
            .map(drop)
    }

    /// Stops asking for a receipt of this departed member's writes. Those that have none keep their
    /// mark until the handover gets one.
    pub(in crate::app) fn end_receipt_requests(&mut self, group_id: GroupId) -> Result<()> {
        let (topic, progress) = (Topic::Group(group_id), self.read_progress(group_id)?);
        if let Some(positions) = self.get_unconfirmed_positions(&topic)
            && !progress.is_purge_requested
            && !progress.is_complete
            && progress.first_holder.is_none()
        {
            let earlier: Option<RangeInclusive<u64>> =
                self.read_group_value(group_id, &UNDELIVERED_RECORD)?;
            let first = *earlier.as_ref().unwrap_or(&positions).start();
            self.write_group_value(
                group_id,
                &UNDELIVERED_RECORD,
                &Some(first..=*positions.end()),
            )?;
        }
        self.clear_unconfirmed(topic)
    }

    /// Whether [`Self::end_receipt_requests`] has kept the mark of the entry at `position` of `topic`.
    pub(crate) fn is_undelivered(&self, topic: Topic, position: u64) -> bool {
        matches!(topic, Topic::Group(group_id)
            if self.get_stored_group(group_id).is_ok_and(|record| record.state != GroupState::Member)
                && (self.read_group_value(group_id, &UNDELIVERED_RECORD))
                    .is_ok_and(|positions| positions.is_some_and(|range| range.contains(&position))))
    }

    /// Whether `topic` is a group in which no member is known to remain. Its mirrors delete it, and
    /// its former members may, so no receipt holds.
    pub(crate) fn is_empty_group(&self, topic: Topic) -> Result<bool> {
        Ok(match topic {
            Topic::Group(group_id) => {
                (self.get_stored_group(group_id))
                    .is_ok_and(|record| record.state != GroupState::Member)
                    && self.read_progress(group_id)?.is_group_empty
            }
            _ => false,
        })
    }

    /// Whether this retired or revoked device has writes that no receiver of its handover has confirmed.
    pub(in crate::app) fn has_undelivered_writes(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.has_unconfirmed_writes(&Topic::Group(group_id))
            && (self.is_handing_over(group_id)? || self.is_removed_holder(group_id)?))
    }

    /// Starts the handover of a group that the user left. If the user has deleted the chat, it hides the
    /// messages, and deletes them after the handover.
    pub(in crate::app) fn advance_handover(&mut self, group_id: GroupId) -> Result<()> {
        let topic = Topic::Group(group_id);
        self.save_invitee_count(group_id)?;
        self.convert_files_for_role(group_id)?;
        let record = self.get_stored_group(group_id)?;
        let (state, role, membership) = (record.state, record.role, record.membership);
        let is_direct = record.get_partner().is_some();
        match state {
            GroupState::Member if !self.is_local_device_removed() => {
                return self.delete_handover_progress(group_id);
            }
            GroupState::Member | GroupState::Joining => return Ok(()),
            _ => {}
        }
        let was_purge_requested = self.read_progress(group_id)?.is_purge_requested;
        let is_purge_requested =
            self.apply_chat_retention(group_id)? || self.is_purge_requested(group_id)?;
        let is_new_departure = state == GroupState::Left
            && !was_purge_requested
            && !self.has_departure_record(group_id)?;
        if is_new_departure {
            self.write_group_value(group_id, &DEPARTURE_RECORD, &Some(membership))?;
            self.start_departure_report(group_id)?;
        }
        let is_new_request = is_purge_requested && !was_purge_requested;
        if is_new_request {
            self.emit_entries_event(topic);
        }
        let is_last_member = self.is_last_member(group_id)?;
        let is_group_empty = is_last_member || self.has_empty_report(group_id)?;
        let needs_no_receipt = match role {
            Role::Mirror => is_group_empty,
            // Only the partner could take the messages of a direct conversation.
            _ => is_purge_requested && is_direct && is_last_member,
        };
        if needs_no_receipt {
            self.write_group_value(group_id, &UNDECIDED_RECORD, &false)?;
        }
        self.update_progress(group_id, |progress| {
            // The receipts from the time in which this device kept its copy may be outdated.
            if is_new_request || is_new_departure {
                (progress.is_complete, progress.first_holder) = (false, None);
            }
            progress.is_purge_requested = is_purge_requested;
            progress.is_group_empty = is_group_empty;
            progress.is_complete |= needs_no_receipt;
        })?;
        // Nobody is left to confirm the departure.
        if is_group_empty && (is_purge_requested || state == GroupState::Left) {
            self.end_receipt_requests(group_id)?;
        }
        // A removed mirror deletes the whole group, with its record.
        if !is_purge_requested || (state, role) == (GroupState::Excluded, Role::Mirror) {
            return Ok(());
        }
        if !self.is_handing_over(group_id)? && !self.awaits_decision(group_id)? {
            return self.purge_unselected(topic, Some(&Selection::Membership));
        }
        for mut log in self.store.list_logs_of_kind(&topic, LogKind::Group)? {
            self.store.set_visible_limit(&mut log, Some(0))?;
        }
        Ok(())
    }

    /// Converts the kept files of a party whose role has changed without a handover.
    fn convert_files_for_role(&mut self, group_id: GroupId) -> Result<()> {
        let is_mirror = self.is_file_mirror(group_id);
        if is_mirror != self.read_group_value(group_id, &SEALED_FILES_RECORD)?
            && self.convert_group_files(group_id)?
        {
            self.write_group_value(group_id, &SEALED_FILES_RECORD, &is_mirror)?;
        }
        Ok(())
    }

    /// Whether the membership has ended and the user keeps the messages. It can still delete its own on the members.
    pub(crate) fn can_hand_over_deletion(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_stored_group(group_id)?.has_ended() && !self.is_purge_requested(group_id)?)
    }

    /// Returns the log for a tombstone in the group. After the membership, it starts a handover for it.
    pub(crate) fn prepare_group_deletion(&mut self, group_id: GroupId) -> Result<LeafSpec> {
        if !self.can_hand_over_deletion(group_id)? {
            return Ok(self.seal_group_content(group_id, &[])?.0);
        }
        self.update_progress(group_id, |progress| {
            (progress.is_complete, progress.first_holder) = (false, None)
        })?;
        self.recompute_group_state(group_id)?;
        self.get_message_log_spec(group_id)
    }

    /// Makes a handover that is offered again outlast the removal check that started it.
    pub(super) fn mark_handover_started(&mut self, group_id: GroupId) -> Result<()> {
        if self.is_removed_holder(group_id)? {
            return Ok(());
        }
        self.update_progress(group_id, |progress| progress.is_complete = false)
            .map(drop)
    }

    /// Counts a `session` of a removal check that has ended. Returns whether the check asks further peers,
    /// because this device has messages or revocations for the members, which the peer did not take.
    pub(in crate::app) fn count_offer_session(&mut self, session: &ControlSession) -> Result<bool> {
        let group_id = session.group_id;
        let was_listening = self.groups.listening_group_ids.contains(&group_id);
        if !self.get_stored_group(group_id)?.is_checking_removal && !was_listening {
            return Ok(false);
        }
        let roster = &self.load_membership_history(group_id)?.roster;
        let is_peer_removed = (session.peer).is_some_and(|peer| {
            roster.is_removed(&peer.membership) || roster.is_device_barred(&peer)
        });
        let is_inconclusive = match session.handover {
            Handover::GroupEmpty { .. } => false,
            _ if !session.is_peer_member || is_peer_removed => {
                self.is_handing_over(group_id)?
                    || !self.certify_uncopied_revocations(group_id)?.is_empty()
            }
            // A member postpones handovers during its first sync.
            Handover::None => self.is_handing_over(group_id)?,
            // A party that was added after the removal may be unknown here, and then takes no kept file.
            Handover::Ended if self.find_current_peer(session)?.is_none() => {
                self.is_handing_over(group_id)?
                    && self.read_group_value(group_id, &DECLINED_RECORD)?
            }
            _ => false,
        };
        let previous_count = self.read_group_value(group_id, &OFFER_SESSIONS_RECORD)?;
        let count = match is_inconclusive {
            true => (previous_count + 1) % MAX_OFFER_SESSIONS,
            false => 0,
        };
        self.write_group_value(group_id, &OFFER_SESSIONS_RECORD, &count)?;
        // Another former member may only have answered before the invitee of a stale device.
        if matches!(session.handover, Handover::GroupEmpty { .. }) {
            self.groups.listening_group_ids.insert(group_id);
        } else if count == 0 && self.groups.listening_group_ids.remove(&group_id) {
            self.update_group_channels(group_id)?;
        }
        Ok(count > 0)
    }

    /// Drops the sessions after a rollback. Finishing one would store or purge on stale state.
    pub(crate) fn discard_control_sessions(&mut self) {
        self.groups.control_sessions.clear();
    }

    /// Records the `confirmation` of the session's `peer`, which has `role`.
    pub(super) fn record_holder(
        &mut self,
        session: &ControlSession,
        (peer, role): (Author, Role),
        confirmation: &Confirmation,
    ) -> Result<()> {
        let (group_id, peer_id) = (session.group_id, peer.membership.user_id);
        let is_sufficient = if role == Role::Mirror {
            // A group with several mirrors must survive the loss of one.
            let mut mirror_ids = self.list_mirror_ids(group_id)?.iter();
            mirror_ids.all(|mirror_id| [peer_id, self.get_user_id()].contains(mirror_id))
        } else {
            // Another device of its user may have revoked the peer, which may never connect again.
            let other_devices = self.list_other_devices(group_id, &peer)?;
            session.is_peer_primary
                && (other_devices.iter())
                    .all(|other_device| session.has_removal_proof(other_device))
        };
        let is_declined = confirmation.receipt != Receipt::Complete;
        if !is_declined {
            self.write_group_value(group_id, &UNDELIVERED_RECORD, &None)?;
        }
        if !self.is_purge_requested(group_id)? {
            self.mark_writes_stored(group_id, (peer, role), confirmation)?;
        }
        self.write_group_value(group_id, &DECLINED_RECORD, &is_declined)?;
        let is_undecided = confirmation.receipt == Receipt::AwaitingDecision;
        let is_decided = self.awaits_decision(group_id)? && !is_undecided;
        self.write_group_value(group_id, &UNDECIDED_RECORD, &is_undecided)?;
        let has_changed = self.update_progress(group_id, |progress| {
            // The earlier holder lacks what has been kept since.
            progress.first_holder.take_if(|_| is_decided);
            progress.is_complete |= is_sufficient
                || *progress.first_holder.get_or_insert(peer.device_id) != peer.device_id;
        })?;
        if has_changed || is_decided {
            self.push_action(Action::Emit(Event::Stored));
            self.recompute_group_state(group_id)?;
        }
        Ok(())
    }

    /// Sets `stored_elsewhere` for this user's entries and files that `confirmation` of `peer` covers.
    fn mark_writes_stored(
        &mut self,
        group_id: GroupId,
        (peer, role): (Author, Role),
        confirmation: &Confirmation,
    ) -> Result<()> {
        let keeper = match role {
            Role::Mirror => Keeper::Mirror(peer.membership.user_id),
            _ => Keeper::Member(peer),
        };
        for key in &confirmation.reference_keys {
            self.add_keeper(key, keeper)?;
        }
        self.save_stored_prefixes(Topic::Group(group_id), &confirmation.accepted_sequences)?;
        // A departed member's unconfirmed writes include its departure, which only a removal proof confirms.
        if confirmation.receipt == Receipt::Complete
            && (self.get_stored_group(group_id)?.state != GroupState::Left
                || self.is_local_device_removed())
        {
            self.handle_peer_stored(Topic::Group(group_id), confirmation.topic_position)?;
        }
        Ok(())
    }

    pub(in crate::app) fn delete_handover_progress(&mut self, group_id: GroupId) -> Result<()> {
        self.delete_empty_report(group_id)?;
        self.write_group_value(group_id, &DEPARTURE_RECORD, &None)?;
        self.write_group_value(group_id, &UNDECIDED_RECORD, &false)?;
        self.write_group_value(group_id, &UNDELIVERED_RECORD, &None)?;
        self.write_group_value(group_id, &FAILED_UPLOADS_RECORD, &FailedUploads::new())?;
        self.update_progress(group_id, |progress| *progress = Progress::default())
            .map(drop)
    }

    pub(super) fn read_progress(&self, group_id: GroupId) -> Result<Progress> {
        let progress = self.store.get_row(HANDOVERS, &group_id)?;
        Ok(progress.unwrap_or_default())
    }

    /// Applies `update`, and returns whether the progress changed.
    fn update_progress(
        &mut self,
        group_id: GroupId,
        update: impl FnOnce(&mut Progress),
    ) -> Result<bool> {
        let previous = self.read_progress(group_id)?;
        let mut progress = previous;
        update(&mut progress);
        if progress == previous {
            return Ok(false);
        }
        if progress == Progress::default() {
            self.store.delete_row(HANDOVERS, &group_id)?;
        } else {
            self.store.put_row(HANDOVERS, &group_id, &progress)?;
        }
        self.emit_group_event(group_id);
        Ok(true)
    }
}
