//! Delivers the messages and operations that a device had not sent when its user left.
//!
//! A leaver has no data channel. It keeps its own message log, without showing it, and keeps the
//! control channel open until a device of another member holds all that it wrote.

use shardfeed_core::group::{Author, Standing, Visibility};
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{GroupId, Selection, Topic};
use shardfeed_store::{LogKind, LogRow};

use super::GroupState;
use super::control::{ControlSession, MAX_SESSION_BUFFER_BYTES};
use super::control_message::{BlindedId, ControlMessage, blind_id};
use super::control_verdict::BATCH_TARGET_BYTES;
use crate::{App, Error, Result};

impl App {
    /// Discards the receipts of a party that was removed, and renews them in the next epoch.
    pub(super) fn review_receipts(
        &mut self,
        group_id: GroupId,
        ledger: &super::ledger::Ledger,
        previous_epoch: Option<shardfeed_core::group::EpochId>,
    ) -> Result<()> {
        let record = self.get_record(group_id)?;
        if record
            .require_role(shardfeed_core::group::Role::Member)
            .is_err()
        {
            return Ok(());
        }
        if record.current_epoch != previous_epoch {
            self.renew_receipt(Topic::Group(group_id));
        }
        self.reset_receipts_after_removal(group_id, ledger.roster.get_removal_digest())
    }

    /// Counts the users on the roster, mirrors included.
    pub(crate) fn count_group_members(&self, group_id: GroupId) -> usize {
        self.get_record(group_id)
            .map_or(0, |record| record.member_count)
    }

    /// Deletes the messages of a group that the user left, except this device's unsent ones.
    pub(super) fn purge_messages(&mut self, group_id: GroupId) -> Result<()> {
        let topic = Topic::Group(group_id);
        if !self.has_other_member(group_id)? {
            self.clear_unconfirmed(topic)?;
        }
        if self.has_unconfirmed_writes(&topic)
            && let Some(mut unsent) = self.find_unsent_log(group_id)?
        {
            for log in self.store.list_logs_of_kind(&topic, LogKind::Group)? {
                if log.key != unsent.key {
                    self.store.delete_log(&log)?;
                }
            }
            return Ok(self.store.set_visible_limit(&mut unsent, Some(0))?);
        }
        self.purge_unselected(topic, Some(&Selection::Membership))
    }

    pub(super) fn has_other_member(&mut self, group_id: GroupId) -> Result<bool> {
        let (ledger, user_id) = (self.load_ledger(group_id)?, self.get_user_id());
        Ok(ledger
            .roster
            .iter_members()
            .any(|(membership, _)| membership.user_id != user_id))
    }

    /// Whether the user has left and no member has confirmed all that this device wrote.
    pub(super) fn is_handing_over(&self, group_id: GroupId) -> Result<bool> {
        Ok(self.get_record(group_id)?.state == GroupState::Left
            && self.has_unconfirmed_writes(&Topic::Group(group_id)))
    }

    /// Returns this device's message log if the user has left and it awaits delivery.
    pub(super) fn find_unsent_log(&self, group_id: GroupId) -> Result<Option<LogRow>> {
        if self.get_record(group_id)?.state != GroupState::Left {
            return Ok(None);
        }
        let log = self.find_message_log(group_id, &self.get_own_author(group_id)?)?;
        Ok(log.filter(|log| log.head.sequence > 0))
    }

    /// Returns the newest message log of `author`, which has several only after a restore.
    fn find_message_log(&self, group_id: GroupId, author: &Author) -> Result<Option<LogRow>> {
        let mut logs = self
            .store
            .list_author_logs(&Topic::Group(group_id), &author.membership.user_id)?;
        logs.sort_by_key(|log| log.position);
        while let Some(log) = logs.pop() {
            if log.kind == LogKind::Group && self.get_log_author(&log)? == *author {
                return Ok(Some(log));
            }
        }
        Ok(None)
    }

    /// Returns the [`ControlMessage::MessageRequest`], if any, for a leaver that offers the log with
    /// the blinded id `offer`. `u64::MAX` declines the offer.
    pub(super) fn answer_handover(
        &mut self,
        session: &ControlSession,
        peer: &Author,
        offer: BlindedId,
    ) -> Result<Option<Option<u64>>> {
        let group_id = session.group_id;
        if self.get_record(group_id)?.state != GroupState::Member
            || peer.membership.user_id == self.get_user_id()
        {
            return Ok(None);
        }
        let logs = self
            .store
            .list_author_logs(&Topic::Group(group_id), &peer.membership.user_id)?;
        let log = logs
            .iter()
            .find(|log| blind_id(&session.handshake_hash, &log.head.log_id.0) == offer);
        let roster = &self.load_ledger(group_id)?.roster;
        let is_accepted = match self.get_peer_standing(group_id, peer)? {
            Standing::Active(..) => true,
            Standing::Unknown => return Ok(None),
            Standing::Revoked => false,
            Standing::Removed(_) => {
                roster.get_visibility(peer, &Default::default()) == Visibility::Visible
            }
        };
        let held_sequence = match log {
            Some(log) if is_accepted && log.fork_sequence.is_none() => Some(log.head.sequence),
            None if is_accepted => None,
            _ => Some(u64::MAX),
        };
        Ok(Some(held_sequence))
    }

    /// Queues the unsent messages after `held_sequence`, as far as the peer buffers them. Returns
    /// whether the peer needs none.
    pub(super) fn queue_unsent_messages(
        &mut self,
        session: &mut ControlSession,
        held_sequence: Option<u64>,
    ) -> Result<bool> {
        let unsent = self.find_unsent_log(session.group_id)?;
        let Some(log) = unsent.filter(|log| Some(log.head.sequence) > held_sequence) else {
            return Ok(true);
        };
        let request = LogRequest {
            log_id: log.head.log_id,
            remote_sequence: held_sequence,
        };
        let mut export = self
            .store
            .start_export(&log.topic.into(), vec![request], true)?;
        let mut queued_bytes = 0;
        while queued_bytes < MAX_SESSION_BUFFER_BYTES / 2
            && let Some(batch) = self.store.export_batch(&mut export, BATCH_TARGET_BYTES)?
        {
            queued_bytes += batch.len();
            session.outgoing.push_back(ControlMessage::Messages(batch));
        }
        Ok(false)
    }

    /// Imports a leaver's `batches`, which may change only logs of its own user.
    pub(super) fn import_handover(
        &mut self,
        group_id: GroupId,
        peer: &Author,
        origin: Origin,
        batches: &[Vec<u8>],
    ) -> Result<()> {
        let topic = Topic::Group(group_id);
        let previous_position = self.store.read_cursor().position;
        self.store.run_atomically(|store| {
            for batch in batches {
                store.import_batch(&topic.into(), batch, origin)?;
            }
            let is_foreign = |log: &LogRow| {
                log.position > previous_position
                    && (log.author != peer.membership.user_id || log.kind == LogKind::Membership)
            };
            match store.list_topic_logs(&topic)?.into_iter().find(is_foreign) {
                Some(log) => Err(Error::Forbidden(format!(
                    "a leaver's messages change log {}, which is not its message log",
                    log.head.log_id
                ))),
                None => Ok(()),
            }
        })
    }

    /// Deletes the messages that `session` has shown another member to hold, and ends the handover
    /// once such a member has answered with the notice of the departure.
    pub(super) fn review_handover(
        &mut self,
        session: &ControlSession,
        has_notice: bool,
    ) -> Result<()> {
        let (group_id, topic) = (session.group_id, Topic::Group(session.group_id));
        if !self.is_handing_over(group_id)? {
            return Ok(());
        }
        if session.is_handover_complete {
            self.purge_unselected(topic, Some(&Selection::Membership))?;
        }
        // Only a member that lacks no operation answers anonymously.
        let is_member = match session.peer {
            Some(peer) => {
                matches!(
                    self.get_peer_standing(group_id, &peer)?,
                    Standing::Active(..)
                ) && peer.membership.user_id != self.get_user_id()
            }
            None => true,
        };
        if has_notice && is_member && self.find_unsent_log(group_id)?.is_none() {
            self.clear_unconfirmed(topic)?;
        }
        self.update_group_channels(group_id)
    }
}
