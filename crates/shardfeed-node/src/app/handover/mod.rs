//! The handover: a former member, mirror or device passes on what it holds before it deletes anything.
//!
//! It may hold the only copy of any author's messages, because their authors may have deleted theirs
//! after leaving. It has no data channel, so it keeps the control channel open and offers its logs and
//! files there, until a remaining member or a mirror confirms all of them.

mod annotations;
mod empty_groups;
mod files;
mod group_value;
mod keys;
mod logs;
mod message;
pub(crate) mod progress;
mod receiver;
mod removed_devices;
mod repetition;
mod revocation_reports;
mod sender;

use std::collections::{BTreeMap, BTreeSet};

use shardfeed_core::group::{Author, Membership, Role, Roster, Standing};
use shardfeed_core::{GroupId, LogId, Topic, UserId};

use self::group_value::GroupValue;
pub(super) use self::message::HandoverMessage;
use self::message::Receipt;
pub(super) use self::receiver::FirstSyncDeadlines;
use self::receiver::Receiver;
pub(super) use self::sender::RetryDeadlines;
use self::sender::Sender;
use super::control::ControlSession;
use crate::app::control::{ControlMessage, Hello, create_protocol_error};
use crate::app::identity::DeviceState;
use crate::{App, Result};

/// Names a topic's record of the membership whose history came from a former member.
const HISTORY_RECORD: GroupValue<Option<Membership>> = GroupValue::new(b"handover history");

/// The handover in one control session.
#[derive(Default)]
pub(super) enum Handover {
    #[default]
    None,
    Sending(Box<Sender>),
    Receiving(Box<Receiver>),
    Confirmed(Confirmation),
    /// The peer stated that no member remains.
    GroupEmpty {
        is_sender_listed: bool,
    },
    /// Messages that were in flight are ignored.
    Ended,
}

/// A positive receipt, and the manifest that it answers.
pub(super) struct Confirmation {
    receipt: Receipt,
    /// The position of the group's topic when its logs were listed.
    topic_position: u64,
    /// The keys of the references to the files of this user's entries that `receipt` covers.
    reference_keys: Vec<Vec<u8>>,
    /// If `receipt` omits late entries, the last sequence that it covers of this user's logs.
    accepted_sequences: BTreeMap<LogId, u64>,
}

impl Handover {
    pub(super) fn is_in_progress(&self) -> bool {
        matches!(self, Self::Sending(_) | Self::Receiving(_))
    }
}

/// Iterates over the users on `roster` that are neither mirrors nor among `departed_member_ids`.
fn iter_remaining_members(
    roster: &Roster,
    departed_member_ids: &[UserId],
) -> impl Iterator<Item = UserId> {
    roster
        .iter_members()
        .filter(|(_, role)| *role != Role::Mirror)
        .map(|(membership, _)| membership.user_id)
        .filter(|user_id| !departed_member_ids.contains(user_id))
}

impl App {
    /// Handles a handover message of the session's `peer`.
    pub(super) fn handle_handover_message(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        message: HandoverMessage,
    ) -> Result<()> {
        let has_authorization_results = session.has_both_results();
        session.handover = match (std::mem::take(&mut session.handover), message) {
            (Handover::None, HandoverMessage::Ready) => Handover::Sending(Box::default()),
            (Handover::None, HandoverMessage::GroupEmpty { is_sender_listed }) => {
                Handover::GroupEmpty { is_sender_listed }
            }
            // Two mirrors hand over to each other. Each session has a random direction.
            (Handover::Receiving(receiver), HandoverMessage::Ready) if session.is_peer_member => {
                let is_reversed = session.handshake_hash.0[0].is_multiple_of(2);
                match (self.get_device_id() < peer.device_id) == is_reversed {
                    true => Handover::Sending(Box::default()),
                    false => Handover::Receiving(receiver),
                }
            }
            (Handover::Sending(sender), message) => {
                sender.handle_message(self, session, peer, message)?
            }
            (Handover::Ended, _) | (Handover::Receiving(_), HandoverMessage::Cancel) => {
                Handover::Ended
            }
            (Handover::Receiving(mut receiver), message) if has_authorization_results => {
                let answer = receiver.handle_message(self, session, peer, message)?;
                let is_last = matches!(answer, Some(HandoverMessage::Receipt(..)));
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
        self.advance_departure_report(session)?;
        if let Some(peer) = session.peer
            && self.awaits_first_sync(group_id)
            && !session.is_peer_member
            && !session.owes_empty_report
            && self
                .load_membership_history(group_id)?
                .has_left(peer.membership)
        {
            self.finish_sync_with_departed_member(group_id, &peer)?;
        }
        if !self.is_handing_over(group_id)? {
            return Ok(());
        }
        // Two former members would otherwise open one session after another.
        if !session.is_peer_member && self.is_last_member(group_id)? {
            return self.record_empty_group(group_id);
        }
        let Some((peer, role)) = self.find_current_peer(session)? else {
            return Ok(());
        };
        if self.is_receiver_unattested(session, &peer)? {
            return Ok(());
        }
        let position = self.store.read_topic_position(&Topic::Group(group_id))?;
        match session.handover {
            Handover::Confirmed(ref confirmation) if confirmation.topic_position != position => {
                Ok(())
            }
            Handover::Confirmed(..) if self.is_repeating_handover(group_id)? => {
                self.finish_repetition(group_id, peer.membership.user_id)
            }
            Handover::Confirmed(ref confirmation) => {
                self.record_holder(session, (peer, role), confirmation)
            }
            Handover::GroupEmpty { is_sender_listed }
                if !is_sender_listed || self.holds_own_departure(group_id)? =>
            {
                self.record_empty_group(group_id)
            }
            _ => Ok(()),
        }
    }

    /// Called when this device holds all that the former member or removed device `peer` has. That is the history if no other
    /// device has a data channel. It is no first sync, after which a revocation would name cut-offs.
    fn finish_sync_with_departed_member(&mut self, group_id: GroupId, peer: &Author) -> Result<()> {
        if !self.awaits_first_sync(group_id)
            || self
                .get_stored_group(group_id)?
                .require_role(Role::Member)
                .is_err()
        {
            return Ok(());
        }
        let (own, history) = (
            self.get_own_author(group_id)?,
            self.load_membership_history(group_id)?,
        );
        let user_id = own.membership.user_id;
        let mut is_alone = (user_id != peer.membership.user_id
            || self.is_device_removed(&user_id, &peer.device_id)?)
            && self.list_other_devices(group_id, &own)?.is_empty();
        for (membership, _) in history.roster.iter_members() {
            is_alone = is_alone
                && ([own.membership, peer.membership].contains(&membership)
                    || !self.has_any_log(group_id, membership)?);
        }
        if is_alone {
            self.write_group_value(group_id, &HISTORY_RECORD, &Some(own.membership))?;
            self.emit_group_event(group_id);
        }
        Ok(())
    }

    /// Whether a former member has supplied the history of the present membership.
    pub(super) fn has_handed_over_history(&self, group_id: GroupId) -> Result<bool> {
        let membership = self.get_stored_group(group_id)?.membership;
        Ok(Some(membership) == self.read_group_value(group_id, &HISTORY_RECORD)?)
    }

    /// Whether only a key shows that `peer` is a party. Its operations may have put it on the roster
    /// since its hello.
    fn is_receiver_unattested(&mut self, session: &ControlSession, peer: &Author) -> Result<bool> {
        Ok(session.is_peer_unattested
            && self.get_peer_standing(session.group_id, peer)? == Standing::Unknown)
    }

    /// Returns the session's peer and its role, if it is a member or a mirror and not barred.
    fn find_current_peer(&mut self, session: &ControlSession) -> Result<Option<(Author, Role)>> {
        let Some(peer) = (session.peer).filter(|_| session.peer_state == DeviceState::Live) else {
            return Ok(None);
        };
        let roster = &self.load_membership_history(session.group_id)?.roster;
        let is_confirmed_by_hello = roster.is_device_unconfirmed(&peer)
            && (session.peer_certifier).is_some_and(|certifier| {
                roster.is_certifier_trusted(peer.membership.user_id, certifier)
            });
        let role = match self.get_peer_standing(session.group_id, &peer)? {
            Standing::Unknown => session.peer_invited_role,
            // The operation that confirms the peer's device reaches no former member.
            Standing::Active(membership, role)
                if membership == peer.membership && is_confirmed_by_hello =>
            {
                Some(role)
            }
            // The peer has left and returned since this roster stopped growing.
            Standing::Active(membership, _) if membership < peer.membership => {
                self.find_recipient_role(session.group_id, &Author { membership, ..peer })?
            }
            _ => self.find_recipient_role(session.group_id, &peer)?,
        };
        Ok(role.map(|role| (peer, role)))
    }

    /// Like `get_peer_standing`, and also counts what the hello of the session's `peer` proved.
    pub(super) fn get_session_standing(
        &mut self,
        session: &ControlSession,
        peer: &Author,
    ) -> Result<Standing> {
        let standing = self.get_peer_standing(session.group_id, peer)?;
        Ok(match (standing, session.peer_invited_role) {
            _ if session.peer_state != DeviceState::Live => Standing::Revoked,
            (Standing::Unknown, Some(role)) => Standing::Active(peer.membership, role),
            _ => standing,
        })
    }

    /// Gives `peer` a role if it joined after the roster of this former member stopped growing.
    pub(super) fn identify_newer_party(
        &mut self,
        session: &mut ControlSession,
        peer: &Author,
        hello: &Hello,
    ) -> Result<()> {
        let group_id = session.group_id;
        if !hello.is_member
            || self.get_stored_group(group_id)?.is_active() && !self.is_local_device_removed()
            || self.get_peer_standing(group_id, peer)? != Standing::Unknown
        {
            return Ok(());
        }
        let history = self.load_membership_history(group_id)?;
        if history.roster.is_removed(&peer.membership) || history.is_addition_void(peer) {
            return Ok(());
        }
        session.peer_invited_role = self.find_invited_role(group_id, peer, hello)?;
        // A mirror that joined by a request has no invitation. No party that this device knows to be
        // removed holds a safe epoch's sync key, which already gives access to all ciphertext.
        if session.peer_invited_role.is_none()
            && self.is_handing_over(group_id)?
            && (self.get_stored_group(group_id)?.uncopied_revocations.iter())
                .all(|(_, device_id)| *device_id == self.get_device_id())
            && (history.roster.get_safe_epochs().iter())
                .any(|id| session.proven_epochs.contains(id))
        {
            (session.peer_invited_role, session.is_peer_unattested) = (Some(Role::Mirror), true);
        }
        Ok(())
    }

    /// Returns the role in which a member on this device's roster invited `peer`.
    fn find_invited_role(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        hello: &Hello,
    ) -> Result<Option<Role>> {
        let history = self.load_membership_history(group_id)?;
        if let Some(invitation) = &hello.invitation
            && let Some((inviter, role)) = history.verify_invitation(group_id, peer, invitation)
            // Any member may have become an admin since.
            && match self.get_peer_standing(group_id, &inviter)? {
                Standing::Active(_, role) => role >= Role::Member,
                // The invitees of the last member's stale device continue the group.
                Standing::Removed(left) => {
                    left == inviter.membership && self.is_last_departed_member(group_id, left)?
                }
                _ => false,
            }
        {
            return Ok(Some(role));
        }
        Ok(None)
    }

    /// Lists the other devices of the user of `author` that have a log in the group and are not barred.
    fn list_other_devices(&mut self, group_id: GroupId, author: &Author) -> Result<Vec<Author>> {
        let (user_id, history) = (
            author.membership.user_id,
            self.load_membership_history(group_id)?,
        );
        let mut other_devices = Vec::new();
        for device_id in BTreeSet::from_iter(self.list_joined_devices(group_id, user_id)?) {
            let other_device = Author {
                device_id,
                ..*author
            };
            if other_device != *author
                && !history.roster.is_device_barred(&other_device)
                && !self.is_device_removed(&user_id, &device_id)?
            {
                other_devices.push(other_device);
            }
        }
        Ok(other_devices)
    }
}
