//! The handover: a former member or mirror passes on what it holds before it deletes anything.
//!
//! It may hold the only copy of any author's messages, because their authors delete theirs on
//! leaving. It has no data channel, so it keeps the control channel open and offers its logs and
//! files there, until a remaining member or a mirror confirms all of them.

mod files;
mod message;
mod receiver;
mod sender;

use serde::{Deserialize, Serialize};
use shardfeed_core::group::{Author, Role, Roster, Visibility};
use shardfeed_core::{DeviceId, GroupId, LogId, Selection, Topic, UserId};
use shardfeed_store::LogKind;

pub(super) use self::message::HandoverMessage;
use self::receiver::Receiver;
use self::sender::Sender;
use super::GroupState;
use super::control::ControlSession;
use super::control_message::{ControlMessage, create_protocol_error};
use crate::app::identity::DeviceState;
use crate::{App, Reason, Result};

const PROGRESS_NAMESPACE: &str = "handovers/v1";

/// The durable state of a handover. It is deleted when the device becomes a member again.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Progress {
    /// Whether the user left. The messages then stay hidden, also after a new invitation.
    is_purge_requested: bool,
    is_complete: bool,
    /// Whether it is complete because every member has left.
    is_group_empty: bool,
    /// The first device that confirmed everything.
    first_holder: Option<DeviceId>,
}

/// The handover in one control session.
#[derive(Default)]
pub(super) enum Handover {
    #[default]
    None,
    Sending(Box<Sender>),
    Receiving(Receiver),
    /// The peer holds everything up to this position of the group's topic.
    Confirmed(u64),
    /// The peer stated that no member remains.
    GroupEmpty,
    /// Messages that were in flight are ignored.
    Ended,
}

impl Handover {
    pub(super) fn is_in_progress(&self) -> bool {
        matches!(self, Self::Sending(_) | Self::Receiving(_))
    }
}

/// Returns the last sequence of the message log `log_id` that members show.
fn find_shown_limit(roster: &Roster, author: &Author, log_id: &LogId) -> u64 {
    let cut_off = match roster.get_visibility(author, log_id) {
        Visibility::Visible => u64::MAX,
        Visibility::Until(cut_off) => cut_off.sequence,
        Visibility::Hidden => 0,
    };
    let witnessed = roster.get_moderation().get_witnessed_prefixes(log_id);
    let sequences = witnessed.iter().map(|prefix| prefix.sequence);
    sequences.fold(cut_off, u64::max)
}

/// Iterates over the users on `roster` that are neither mirrors nor among `leaver_ids`.
fn iter_remaining_members(roster: &Roster, leaver_ids: &[UserId]) -> impl Iterator<Item = UserId> {
    roster
        .iter_members()
        .filter(|(_, role)| *role != Role::Mirror)
        .map(|(membership, _)| membership.user_id)
        .filter(|user_id| !leaver_ids.contains(user_id))
}

impl App {
    /// Deletes this device's messages and files of a group that the user has left, without waiting
    /// for a member to take them. Those that no other node holds are lost.
    pub fn discard_group(&mut self, group_id: GroupId) -> Result<()> {
        self.get_record(group_id)?;
        let mut group_ids = self.list_merged_groups(group_id);
        group_ids.retain(|group_id| self.is_purge_requested(*group_id).unwrap_or(false));
        if group_ids.is_empty() {
            return Err(Reason::ChatNotEnded.to_error(format!(
                "this user has not left group {group_id}; leave it first"
            )));
        }
        group_ids.into_iter().try_for_each(|group_id| {
            self.update_progress(group_id, |progress| progress.is_complete = true)?;
            self.review_group(group_id)
        })
    }

    /// Whether the membership has ended and no remaining holder has confirmed this device's copy.
    pub(super) fn is_handing_over(&self, group_id: GroupId) -> Result<bool> {
        Ok(!self.get_record(group_id)?.is_active()
            && !self.is_own_devices_group(group_id)
            && !self.read_progress(group_id)?.is_complete
            && !self
                .store
                .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?
                .is_empty())
    }

    /// Whether the group's messages are deleted after the handover. An excluded user keeps them.
    pub(super) fn is_purge_requested(&self, group_id: GroupId) -> Result<bool> {
        let record = self.get_record(group_id)?;
        Ok(match record.state {
            GroupState::Member => false,
            GroupState::Left => true,
            GroupState::Excluded if record.role == Role::Mirror => true,
            _ => self.read_progress(group_id)?.is_purge_requested,
        })
    }

    /// Whether this device keeps the group's messages only to hand them over.
    pub(super) fn awaits_purge(&self, group_id: GroupId) -> bool {
        self.is_purge_requested(group_id).unwrap_or(false)
            && self.is_handing_over(group_id).unwrap_or(false)
    }

    /// Hides the messages of a group that the user left, and deletes them after the handover.
    pub(super) fn review_handover(&mut self, group_id: GroupId) -> Result<()> {
        let topic = Topic::Group(group_id);
        match self.get_record(group_id)?.state {
            GroupState::Member => return self.delete_handover_progress(group_id),
            GroupState::Joining => return Ok(()),
            _ => {}
        }
        let is_purge_requested = self.is_purge_requested(group_id)?;
        let is_last_member = self.is_last_member(group_id)?;
        self.update_progress(group_id, |progress| {
            progress.is_purge_requested = is_purge_requested;
            progress.is_complete |= is_last_member;
        })?;
        // Nobody is left to confirm the departure. An excluded user still sees the marks.
        if is_purge_requested && (is_last_member || self.read_progress(group_id)?.is_group_empty) {
            self.clear_unconfirmed(topic)?;
        }
        // A removed mirror deletes the whole group, with its record.
        let record = self.get_record(group_id)?;
        if !is_purge_requested
            || (record.state, record.role) == (GroupState::Excluded, Role::Mirror)
        {
            return Ok(());
        }
        if !self.is_handing_over(group_id)? {
            return self.purge_unselected(topic, Some(&Selection::Membership));
        }
        for mut log in self.store.list_logs_of_kind(&topic, LogKind::Group)? {
            self.store.set_visible_limit(&mut log, Some(0))?;
        }
        Ok(())
    }

    /// Whether the roster has no other member. Until the departure is appended, another device of
    /// the user may have added one.
    fn is_last_member(&mut self, group_id: GroupId) -> Result<bool> {
        let ledger = self.load_ledger(group_id)?;
        if iter_remaining_members(&ledger.roster, &[self.get_user_id()])
            .next()
            .is_some()
        {
            return Ok(false);
        }
        let mut devices = self.list_devices()?.into_iter();
        Ok(!self.is_departure_pending(group_id)?
            || devices.all(|device| device.is_local || device.state != DeviceState::Live))
    }

    /// Handles a handover message of the session's `peer`.
    pub(super) fn handle_handover_message(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        message: HandoverMessage,
    ) -> Result<()> {
        let has_verdicts = session.has_both_verdicts();
        session.handover = match (std::mem::take(&mut session.handover), message) {
            (Handover::None, HandoverMessage::Ready) => Handover::Sending(Box::default()),
            (Handover::None, HandoverMessage::GroupEmpty) => Handover::GroupEmpty,
            (Handover::Sending(sender), message) => sender.handle_message(message)?,
            (Handover::Ended, _) | (Handover::Receiving(_), HandoverMessage::Cancel) => {
                Handover::Ended
            }
            (Handover::Receiving(mut receiver), message) if has_verdicts => {
                let answer = receiver.handle_message(self, session, peer, message)?;
                let is_last = matches!(answer, Some(HandoverMessage::Receipt { .. }));
                session
                    .outgoing
                    .extend(answer.map(ControlMessage::Handover));
                if is_last {
                    Handover::Ended
                } else {
                    Handover::Receiving(receiver)
                }
            }
            _ => return Err(create_protocol_error("the handover has not started")),
        };
        Ok(())
    }

    /// Queues the sender's next message, if it has one.
    pub(super) fn poll_handover(&mut self, session: &mut ControlSession) -> Result<()> {
        session.handover = match std::mem::take(&mut session.handover) {
            Handover::Sending(mut sender) => {
                let message = sender.poll_message(self, session)?;
                let is_cancelled = matches!(message, Some(HandoverMessage::Cancel));
                session
                    .outgoing
                    .extend(message.map(ControlMessage::Handover));
                if is_cancelled {
                    Handover::Ended
                } else {
                    Handover::Sending(sender)
                }
            }
            other => other,
        };
        Ok(())
    }

    /// Records what the peer of a `session` that has ended confirmed.
    pub(super) fn finish_handover(&mut self, session: &ControlSession) -> Result<()> {
        let group_id = session.group_id;
        if !self.is_handing_over(group_id)? {
            return Ok(());
        }
        let Some((peer, role)) = self.find_current_peer(session)? else {
            return Ok(());
        };
        let position = self.store.read_topic_position(&Topic::Group(group_id))?;
        let mut is_only_device = true;
        for device_id in self.list_joined_devices(group_id, peer.membership.user_id)? {
            let sibling = Author { device_id, ..peer };
            is_only_device &=
                sibling == peer || self.find_recipient_role(group_id, &sibling)?.is_none();
        }
        let has_changed = self.update_progress(group_id, |progress| match session.handover {
            Handover::GroupEmpty => (progress.is_complete, progress.is_group_empty) = (true, true),
            // Another device of its user may already have revoked the peer, which then passes nothing on.
            Handover::Confirmed(confirmed_position) if confirmed_position == position => {
                progress.is_complete = role == Role::Mirror
                    || session.is_peer_primary && is_only_device
                    || *progress.first_holder.get_or_insert(peer.device_id) != peer.device_id;
            }
            _ => {}
        })?;
        if has_changed {
            self.review_group(group_id)?;
        }
        Ok(())
    }

    /// Returns the session's peer and its role, if it is on this device's roster and not barred.
    fn find_current_peer(&mut self, session: &ControlSession) -> Result<Option<(Author, Role)>> {
        let Some(peer) = session.peer else {
            return Ok(None);
        };
        let role = self.find_recipient_role(session.group_id, &peer)?;
        Ok(role.map(|role| (peer, role)))
    }

    pub(super) fn delete_handover_progress(&mut self, group_id: GroupId) -> Result<()> {
        self.update_progress(group_id, |progress| *progress = Progress::default())
            .map(drop)
    }

    fn read_progress(&self, group_id: GroupId) -> Result<Progress> {
        let progress = self.store.get_value(PROGRESS_NAMESPACE, &group_id.0)?;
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
            self.store.delete_value(PROGRESS_NAMESPACE, &group_id.0)?;
        } else {
            self.store
                .put_value(PROGRESS_NAMESPACE, &group_id.0, &progress)?;
        }
        self.emit_group_event(group_id);
        Ok(true)
    }
}
