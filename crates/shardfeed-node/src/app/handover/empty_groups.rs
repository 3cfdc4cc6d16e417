//! Detects that no member remains.
//!
//! A mirror then deletes the group. A device only stops offering its copy between removal checks,
//! because a stale device of the last departed member may have added someone.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::encode_value;
use shardfeed_core::group::{Author, Membership, Role, VerifiedOperation};
use shardfeed_core::{GroupId, Hash, Topic, UserId};
use shardfeed_store::LogKind;

use super::message::HandoverMessage;
use super::{GroupValue, iter_remaining_members};
use crate::app::control::ControlSession;
use crate::app::identity::DeviceState;
use crate::app::membership::{GroupState, MembershipHistory};
use crate::{App, Result};

/// Names a topic's record of the other members on the roster when a session last showed that none remains.
const EMPTY_REPORT_RECORD: GroupValue<Option<BTreeSet<UserId>>> =
    GroupValue::new(b"handover empty report");
/// Names a topic's record of the users on this member's roster that said that they have left, and refused it.
const REFUSING_LEAVERS_RECORD: GroupValue<BTreeSet<Membership>> =
    GroupValue::new(b"handover refusing leavers");
/// Names a topic's [`DepartureReport`].
const REPORT_RECORD: GroupValue<DepartureReport> = GroupValue::new(b"handover departure report");
/// The device that reported its user's departure follows it in the name of a topic's record.
const REPORTER_RECORD_PREFIX: GroupValue<bool> = GroupValue::new(b"handover departure reporter");
/// Names a topic's record of the most memberships that its operations have ever added.
const INVITEE_COUNT_RECORD: GroupValue<usize> = GroupValue::new(b"handover invitee count");
/// The most sessions in which a former member tries to reach the mirrors, which may be gone.
const MAX_REPORT_SESSIONS: u8 = 16;
/// A mirror awaits the reports of this many last departures. In a larger group, the sessions of a
/// report may all be with members.
const AWAITED_DEPARTURE_COUNT: usize = 2;

/// The mirrors that have yet to hear from this device that it applied its user's departure.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct DepartureReport {
    mirror_ids: BTreeSet<UserId>,
    session_count: u8,
}

fn build_reporter_name(reporter: &Author) -> GroupValue<bool> {
    let key = encode_value(&(reporter.membership, reporter.device_id));
    REPORTER_RECORD_PREFIX.with_suffix(&key)
}

/// Collects the memberships that any operation of `history` adds, valid or void.
fn collect_invitees(history: &MembershipHistory) -> BTreeSet<Membership> {
    let operations = history.graph.iter();
    (operations
        .flat_map(|operation| operation.change.get_invitees())
        .copied())
    .collect()
}

impl App {
    /// Called at each recomputation, so that [`Self::has_lost_addition`] detects a later loss.
    pub(super) fn save_invitee_count(&mut self, group_id: GroupId) -> Result<()> {
        let count = collect_invitees(&*self.load_membership_history(group_id)?).len();
        if count > self.read_group_value(group_id, &INVITEE_COUNT_RECORD)? {
            self.write_group_value(group_id, &INVITEE_COUNT_RECORD, &count)?;
        }
        Ok(())
    }

    /// Whether damage to the store has destroyed an addition, so that the roster may lack a member.
    fn has_lost_addition(&mut self, group_id: GroupId) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        let invitees = collect_invitees(&history);
        if invitees.len() < self.read_group_value(group_id, &INVITEE_COUNT_RECORD)? {
            return Ok(true);
        }
        // An earlier build saved no count, but a member that has joined has a message log.
        for log in (self.store).list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)? {
            let membership = self.get_log_author(&log)?.membership;
            if log.author != self.get_user_id()
                && !invitees.contains(&membership)
                && history.roster.get_role(&membership).is_none()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the roster has no other member, and this device holds its user's departure or applies a
    /// deletion of the conversation. A device that resumed that conversation keeps its own copy.
    pub(super) fn is_last_member(&mut self, group_id: GroupId) -> Result<bool> {
        Ok(self.list_other_member_ids(group_id)?.is_empty()
            && !self.has_lost_addition(group_id)?
            && (self.holds_own_departure(group_id)?
                || self.is_chat_deletion_pending(group_id)?
                || self.has_left_deleted_chat(group_id)?))
    }

    /// Whether `membership` is this user's, and its departure has left the group without members.
    pub(super) fn is_last_departed_member(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        let is_own =
            |operation: &VerifiedOperation| operation.source.author.membership == membership;
        let frontier = history.roster.get_frontier();
        Ok(membership == self.get_stored_group(group_id)?.membership
            && iter_remaining_members(&history.roster, &[]).count() == 0
            && history.iter_departures().last().is_some_and(is_own)
            && (history.iter_departures())
                .all(|departure| is_own(departure) || !frontier.contains(&departure.source.id)))
    }

    /// Records that a session showed no remaining member.
    pub(super) fn record_empty_group(&mut self, group_id: GroupId) -> Result<()> {
        let member_ids = Some(self.list_other_member_ids(group_id)?);
        self.write_group_value(group_id, &EMPTY_REPORT_RECORD, &member_ids)?;
        self.recompute_group_state(group_id)
    }

    pub(super) fn delete_empty_report(&mut self, group_id: GroupId) -> Result<()> {
        self.write_group_value(group_id, &EMPTY_REPORT_RECORD, &None)
    }

    /// Whether [`Self::record_empty_group`] was called, and the roster has gained no member since.
    pub(super) fn has_empty_report(&mut self, group_id: GroupId) -> Result<bool> {
        let reported: Option<BTreeSet<UserId>> =
            self.read_group_value(group_id, &EMPTY_REPORT_RECORD)?;
        Ok(match reported {
            Some(member_ids) => self.list_other_member_ids(group_id)?.is_subset(&member_ids),
            None => false,
        })
    }

    /// Whether the handover opens the control channel only for removal checks.
    pub(in crate::app) fn is_handover_paused(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.read_progress(group_id)?.is_group_empty
            && self.is_departed_holder(group_id)?
            && (self.read_group_value(group_id, &EMPTY_REPORT_RECORD)?).is_some())
    }

    fn list_other_member_ids(&mut self, group_id: GroupId) -> Result<BTreeSet<UserId>> {
        let history = self.load_membership_history(group_id)?;
        Ok(iter_remaining_members(&history.roster, &[self.get_user_id()]).collect())
    }

    /// Whether this device holds the end of its user's membership, or is the only one to append it.
    /// A setting or a removal proof does not bring the operations that precede it.
    pub(super) fn holds_own_departure(&mut self, group_id: GroupId) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        if (history.roster).is_removed(&self.get_stored_group(group_id)?.membership) {
            return Ok(true);
        }
        let mut devices = self.list_devices()?.into_iter();
        Ok(self.is_departure_pending(group_id)?
            && !self.is_departure_deferred(group_id)?
            && devices.all(|device| device.is_local || device.state != DeviceState::Live))
    }

    /// Returns `GroupEmpty` if no user remains in `history` except that of the sender `peer`.
    /// `history` includes all of the sender's operations.
    pub(super) fn report_empty_group(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        history: &MembershipHistory,
    ) -> Result<Option<HandoverMessage>> {
        let group_id = session.group_id;
        let state = self.get_stored_group(group_id)?.state;
        let departed_member_ids = match state {
            GroupState::Left if self.holds_own_departure(group_id)? => vec![self.get_user_id()],
            GroupState::Left | GroupState::Member => Vec::new(),
            _ => return Ok(None),
        };
        // The sender's user continues the group with its invitees, whose additions are void for others.
        let user_id = peer.membership.user_id;
        if user_id != self.get_user_id()
            && (history.roster.iter_void_additions()).any(|addition| addition.author == user_id)
            && (history.roster)
                .compute_fallback(&self.get_stored_group(group_id)?.descriptor, &history.graph)
                .is_some_and(|fallback| iter_remaining_members(&fallback, &[]).count() > 0)
        {
            return Ok(None);
        }
        let member_ids = Vec::from_iter(iter_remaining_members(
            &history.roster,
            &departed_member_ids,
        ));
        let is_empty = member_ids.is_empty() || self.read_progress(group_id)?.is_group_empty;
        session.owes_empty_report &= !is_empty;
        // The user of a removed device remains a member.
        let is_sender_last =
            member_ids == [peer.membership.user_id] && session.peer_state == DeviceState::Live;
        Ok(
            (is_empty || is_sender_last).then_some(HandoverMessage::GroupEmpty {
                is_sender_listed: !is_empty,
            }),
        )
    }

    /// Records whether the peer of a `session` that has ended has left and refuses this member. It passes
    /// its departure on to no one whose invitation followed the inviter's.
    pub(in crate::app) fn record_refusing_leaver(
        &mut self,
        session: &ControlSession,
    ) -> Result<()> {
        let group_id = session.group_id;
        let Some(peer) = session.peer else {
            return Ok(());
        };
        let previous = self.read_group_value(group_id, &REFUSING_LEAVERS_RECORD)?;
        let mut leavers = previous.clone();
        if session.peer_refusal.is_none() {
            leavers.remove(&peer.membership);
        } else if session.has_peer_left
            && self.get_stored_group(group_id)?.state == GroupState::Member
            && (self.load_membership_history(group_id)?.roster).may_hold_keys(&peer)
        {
            leavers.insert(peer.membership);
        }
        if leavers != previous && !self.store.is_disk_full() {
            self.write_group_value(group_id, &REFUSING_LEAVERS_RECORD, &leavers)?;
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    /// Returns the last held departure before which the group had ended: it left no member, or only
    /// this user, its invitees and those of [`Self::record_refusing_leaver`].
    pub(in crate::app) fn find_final_departure(
        &self,
        group_id: GroupId,
        history: &MembershipHistory,
    ) -> Result<Option<Hash>> {
        let (leavers, own) = (
            self.read_group_value(group_id, &REFUSING_LEAVERS_RECORD)?,
            self.get_stored_group(group_id)?.membership,
        );
        if history.final_departure_id.is_some() || leavers.is_empty() {
            return Ok(history.final_departure_id);
        }
        let list_inviters = |member| history.graph.list_inviters(member, |_| true).into_iter();
        let has_ended = history.roster.iter_members().all(|(member, role)| {
            role == Role::Mirror
                || member == own
                || leavers.contains(&member)
                || list_inviters(member).any(|inviter| inviter.membership == own)
        });
        let inviters = BTreeSet::from_iter(list_inviters(own).map(|inviter| inviter.membership));
        let departure = (history.iter_departures())
            .filter(|departure| inviters.contains(&departure.source.author.membership))
            .last();
        Ok((departure.filter(|_| has_ended)).map(|departure| departure.source.id))
    }

    /// Whether the user has left, and this device would repeat a departure that becomes void.
    pub(in crate::app) fn is_departure_final(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_stored_group(group_id)?;
        Ok(record.state == GroupState::Left
            && self.is_device_linked()
            && !self.is_chat_deletion_pending(group_id)?
            && (self.is_primary() || self.is_departure_shared(group_id, record.membership)?))
    }

    /// Starts to tell the mirrors of the departure, if the user has several devices in the group.
    pub(super) fn start_departure_report(&mut self, group_id: GroupId) -> Result<()> {
        let device_ids = self.list_joined_devices(group_id, self.get_user_id())?;
        if device_ids.iter().all(|id| *id == self.get_device_id()) {
            return Ok(());
        }
        let report = DepartureReport {
            mirror_ids: self.list_mirror_ids(group_id)?.iter().copied().collect(),
            session_count: 0,
        };
        self.write_group_value(group_id, &REPORT_RECORD, &report)
    }

    /// Whether the control channel stays open for [`Self::start_departure_report`].
    pub(in crate::app) fn is_reporting_departure(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_stored_group(group_id)?.state == GroupState::Left
            && !self.is_chat_deletion_pending(group_id)?
            && DepartureReport::default() != self.read_group_value(group_id, &REPORT_RECORD)?)
    }

    /// Counts a `session` that has ended against the report.
    pub(super) fn advance_departure_report(&mut self, session: &ControlSession) -> Result<()> {
        let group_id = session.group_id;
        if !self.is_reporting_departure(group_id)? {
            return Ok(());
        }
        let mut report: DepartureReport = self.read_group_value(group_id, &REPORT_RECORD)?;
        if let Some(peer) = session.peer.filter(|_| session.has_reported_departure) {
            report.mirror_ids.remove(&peer.membership.user_id);
        }
        report.session_count += 1;
        if report.mirror_ids.is_empty() || report.session_count >= MAX_REPORT_SESSIONS {
            report = DepartureReport::default();
        }
        self.write_group_value(group_id, &REPORT_RECORD, &report)?;
        self.update_group_channels(group_id)
    }

    /// Records on a mirror that `reporter` has applied the departure of its user.
    pub(super) fn record_departure_report(
        &mut self,
        group_id: GroupId,
        reporter: &Author,
    ) -> Result<()> {
        let history = self.load_membership_history(group_id)?;
        if self.is_file_mirror(group_id)
            && history.roster.get_role(&reporter.membership).is_some()
            && (self.list_joined_devices(group_id, reporter.membership.user_id)?)
                .contains(&reporter.device_id)
        {
            self.write_group_value(group_id, &build_reporter_name(reporter), &true)?;
            self.mark_hosted_group_changed(group_id);
        }
        Ok(())
    }

    /// Whether one of the last departed members has other devices and none of them has reported the
    /// departure. They may have revoked the device that signed it. It also holds while an addition is
    /// lost.
    pub(in crate::app) fn has_voidable_departure(&mut self, group_id: GroupId) -> Result<bool> {
        if self.has_lost_addition(group_id)? {
            return Ok(true);
        }
        let history = self.load_membership_history(group_id)?;
        let departed_members = (history.roster.iter_valid_operations(&history.graph).rev())
            .filter(|operation| operation.is_departure())
            .map(|operation| operation.source.author);
        for departed_member in departed_members.take(AWAITED_DEPARTURE_COUNT) {
            let (other_devices, mut is_reported) =
                (self.list_other_devices(group_id, &departed_member)?, false);
            for other_device in &other_devices {
                is_reported |=
                    self.read_group_value(group_id, &build_reporter_name(other_device))?;
            }
            if !other_devices.is_empty() && !is_reported {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
