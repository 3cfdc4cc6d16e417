//! The stored messages beyond a cut-off that no member has accepted, and the decisions on them.
//!
//! An honest message that raced with a removal cannot be told from a backdated one. Its user decides on
//! that of a revoked device, and an admin on that of a removed member. The user that remains in a direct
//! conversation is its admin.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use shardfeed_core::group::{AdminAction, Author, CutOff, Membership, OperationBody, Role};
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::{GroupId, Hash, LogId, Topic, UserId};
use shardfeed_store::{LogKey, LogKind, LogRow};

use super::is_barred_witness;
use crate::app::membership::{MAX_CUT_OFFS, is_device_revoked};
use crate::app::settings::LateSource;
use crate::{App, Error, Reason, Result};

/// What an entry occupies in the store apart from its payload.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A message that awaits a decision.
pub(crate) struct LateMessage {
    pub(crate) entry_id: Hash,
    pub(crate) group_id: GroupId,
    pub(crate) log_key: LogKey,
    pub(crate) membership: Membership,
    pub(crate) source: LateSource,
}

impl LateMessage {
    /// Returns the key that sorts each log's messages by sequence.
    pub(crate) fn get_position(&self) -> (LogKey, u64) {
        (self.log_key, self.source.sequence)
    }
}

/// Returns the longest prefix of each log that one of the messages `(entry_id, source)` ends.
fn collect_prefixes(messages: impl IntoIterator<Item = (Hash, LateSource)>) -> Vec<CutOff> {
    let mut prefixes = BTreeMap::<_, CutOff>::new();
    for (hash, source) in messages {
        let prefix = CutOff {
            log_id: source.log_id,
            sequence: source.sequence,
            hash,
        };
        if (prefixes.get(&prefix.log_id)).is_none_or(|held| held.sequence < prefix.sequence) {
            prefixes.insert(prefix.log_id, prefix);
        }
    }
    prefixes.into_values().collect()
}

/// Whether `log` is a message log with stored entries that this device does not show.
fn has_hidden_entries(log: &LogRow) -> bool {
    log.kind == LogKind::Group && log.get_visible_length() < log.head.sequence
}

impl App {
    /// Lists the undecided messages of the user's devices that a revocation has cut off.
    pub(crate) fn list_own_late_messages(&mut self, group_id: GroupId) -> Result<Vec<LateMessage>> {
        // The messages of this group are settings, which have their own review.
        if self.is_own_devices_group(group_id) {
            return Ok(Vec::new());
        }
        let (topic, mut messages) = (Topic::Group(group_id), Vec::new());
        let logs = self.store.list_author_logs(&topic, &self.get_user_id())?;
        for log in logs.iter().filter(|log| has_hidden_entries(log)) {
            let (author, history) = (
                self.get_log_author(log)?,
                self.load_membership_history(group_id)?,
            );
            if history.roster.has_revocation_cut_offs(&author)
                && !history.roster.is_excluded(&author.membership)
            {
                self.push_late_messages(group_id, (author, log), usize::MAX, &mut messages)?;
            }
        }
        Ok(messages)
    }

    /// Fails while a message of one of the user's revoked devices in the group awaits a decision. After a
    /// departure, the user could not keep it.
    pub(in crate::app) fn require_decided_messages(&mut self, group_id: GroupId) -> Result<()> {
        if self.require_active_device().is_err()
            || !self.list_reviewable_group_ids().contains(&group_id)
        {
            return Ok(());
        }
        match self.list_own_late_messages(group_id)?.first() {
            Some(message) => Err(Reason::LateMessageUndecided.to_error(format!(
                "a revoked device wrote a message in group {group_id}; keep or delete the late entry {} first",
                message.entry_id
            ))),
            None => Ok(()),
        }
    }

    /// Fails unless this device can decide on the messages of the group's removed members.
    fn require_late_message_admin(&self, group_id: GroupId) -> Result<()> {
        let record = self.get_listed_record(group_id)?;
        self.require_active_device()?;
        record.require_role(Role::Admin)
    }

    /// Lists the groups of the conversation `group_id` that pass [`Self::require_late_message_admin`].
    fn list_administered_groups(&self, group_id: GroupId) -> Vec<GroupId> {
        let mut group_ids = self.list_merged_groups(group_id);
        group_ids.retain(|id| self.require_late_message_admin(*id).is_ok());
        group_ids
    }

    /// Like [`Self::require_late_message_admin`], for any group of the conversation `group_id`.
    fn require_conversation_admin(&self, group_id: GroupId) -> Result<()> {
        match self.list_administered_groups(group_id).is_empty() {
            true => self.require_late_message_admin(group_id),
            false => Ok(()),
        }
    }

    /// Lists the undecided messages of removed members. Fails unless this user is an admin.
    pub(crate) fn list_admins_late_messages(
        &mut self,
        group_id: GroupId,
    ) -> Result<Vec<LateMessage>> {
        self.require_conversation_admin(group_id)?;
        self.list_removed_members_messages(group_id, usize::MAX)
    }

    /// Lists up to `limit_per_log` undecided messages of each log of a removed member, in the groups of the
    /// conversation `group_id` whose admin this user is.
    pub(in crate::app) fn list_removed_members_messages(
        &mut self,
        group_id: GroupId,
        limit_per_log: usize,
    ) -> Result<Vec<LateMessage>> {
        let mut messages = Vec::new();
        for group_id in self.list_administered_groups(group_id) {
            self.push_removed_members_messages(group_id, limit_per_log, &mut messages)?;
        }
        messages.sort_by_key(LateMessage::get_position);
        Ok(messages)
    }

    fn push_removed_members_messages(
        &mut self,
        group_id: GroupId,
        limit_per_log: usize,
        messages: &mut Vec<LateMessage>,
    ) -> Result<()> {
        let (topic, history) = (
            Topic::Group(group_id),
            self.load_membership_history(group_id)?,
        );
        let mut logs = self.store.list_logs_of_kind(&topic, LogKind::Group)?;
        // A user that was excluded and invited again shows its own messages before the decision.
        logs.retain(|log| has_hidden_entries(log) || log.author == self.get_user_id());
        for log in &logs {
            let (author, roster) = (self.get_log_author(log)?, &history.roster);
            // A user that has left and returned decides on its own messages.
            let is_authors_decision = !roster.is_excluded(&author.membership)
                && roster.iter_active_memberships(&log.author).next().is_some();
            if roster.is_removed(&author.membership)
                && !is_authors_decision
                && !roster.get_moderation().is_dismissed(&author.membership)
                && !self.is_author_hidden(log)?
            {
                self.push_late_messages(group_id, (author, log), limit_per_log, messages)?;
            }
        }
        Ok(())
    }

    /// Adds to `messages` up to `limit` messages of `log` that this device has not accepted for the members.
    fn push_late_messages(
        &mut self,
        group_id: GroupId,
        (author, log): (Author, &LogRow),
        limit: usize,
        messages: &mut Vec<LateMessage>,
    ) -> Result<()> {
        let (own, history) = (
            self.get_stored_group(group_id)?.membership,
            self.load_membership_history(group_id)?,
        );
        let decided_sequence = match is_barred_witness(&history.roster, &own, &author.membership) {
            true => self
                .find_agreed_sequence(group_id, log)?
                .min(log.head.sequence),
            false => self.find_accepted_sequence(group_id, log)?,
        };
        let sequences = decided_sequence + 1..=log.head.sequence;
        let start_count = messages.len();
        Ok(self.store.visit_entries(log.key, sequences, |entry| {
            if !entry.is_erased
                && let Ok((header, _)) = PayloadHeader::split_payload(&entry.payload)
                && header.kind == EntryKind::Content
            {
                messages.push(LateMessage {
                    entry_id: entry.hash,
                    group_id,
                    log_key: log.key,
                    membership: author.membership,
                    source: LateSource {
                        device_id: author.device_id,
                        log_id: log.head.log_id,
                        sequence: entry.sequence,
                        timestamp_ms: header.timestamp_ms,
                    },
                });
            }
            match messages.len() - start_count < limit {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        })?)
    }

    /// Returns the size of the stored entries of `membership` that this device has not accepted.
    pub(in crate::app) fn count_unaccepted_bytes(
        &mut self,
        group_id: GroupId,
        membership: Membership,
    ) -> Result<usize> {
        let (topic, mut byte_count) = (Topic::Group(group_id), 0);
        for log in self.store.list_author_logs(&topic, &membership.user_id)? {
            if log.kind == LogKind::Group && self.get_log_author(&log)?.membership == membership {
                let sequences =
                    self.find_accepted_sequence(group_id, &log)? + 1..=log.head.sequence;
                self.store.visit_entries(log.key, sequences, |entry| {
                    byte_count += entry.payload.len() + ENTRY_OVERHEAD_BYTES;
                    ControlFlow::Continue(())
                })?;
            }
        }
        Ok(byte_count)
    }

    /// Whether a user can still keep the messages of `log` that no member has accepted.
    pub(in crate::app) fn is_open_to_decision(
        &mut self,
        group_id: GroupId,
        log: &LogRow,
    ) -> Result<bool> {
        let author = self.get_log_author(log)?;
        let roster = &self.load_membership_history(group_id)?.roster;
        Ok(
            (roster.is_removed(&author.membership) || is_device_revoked(roster, &author))
                && !roster.get_moderation().is_dismissed(&author.membership)
                && !self.is_author_hidden(log)?,
        )
    }

    /// Asks the removed devices that wrote `log_ids` to repeat their handover, whose result has changed.
    /// They hold the files of late messages, and would otherwise offer them up to 34 hours later.
    pub(super) fn request_late_data(
        &mut self,
        group_id: GroupId,
        log_ids: impl IntoIterator<Item = LogId>,
    ) -> Result<()> {
        let (history, mut authors) = (self.load_membership_history(group_id)?, Vec::new());
        for log_id in log_ids {
            if let Some(log) = self.store.get_log(&Topic::Group(group_id), &log_id)? {
                authors.push(self.get_log_author(&log)?);
            }
        }
        authors.retain(|author| !history.roster.may_hold_keys(author));
        self.send_check_requests(group_id, authors)
    }

    /// Makes every member show the user's `messages`, and those before them in their logs.
    pub(crate) fn keep_own_messages(
        &mut self,
        group_id: GroupId,
        messages: Vec<(Hash, LateSource)>,
    ) -> Result<()> {
        let entry_ids = BTreeSet::from_iter(messages.iter().map(|(entry_id, _)| *entry_id));
        for prefixes in collect_prefixes(messages).chunks(MAX_CUT_OFFS) {
            self.append_operation(group_id, OperationBody::KeepOwnMessages(prefixes.to_vec()))?;
            self.request_late_data(group_id, prefixes.iter().map(|prefix| prefix.log_id))?;
        }
        self.recompute_group_state(group_id)?;
        let mut undecided = self.list_own_late_messages(group_id)?.into_iter();
        match undecided.find(|message| entry_ids.contains(&message.entry_id)) {
            Some(message) => Err(Reason::OnlyAdminsPost.to_error(format!(
                "message {} was written while only admins may post in group {group_id}",
                message.entry_id
            ))),
            None => Ok(()),
        }
    }

    /// Makes every member show the `entry_ids` from [`Self::list_late_messages`], and the messages
    /// before them in their logs.
    pub fn keep_late_messages(&mut self, group_id: GroupId, entry_ids: &[Hash]) -> Result<()> {
        let mut missing_ids = BTreeSet::from_iter(entry_ids);
        let mut messages = self.list_admins_late_messages(group_id)?;
        messages.retain(|message| missing_ids.remove(&message.entry_id));
        if let Some(entry_id) = missing_ids.first() {
            return Err(Error::NotFound(format!(
                "entry {entry_id} is not a late message of group {group_id}"
            )));
        }
        for group_id in BTreeSet::from_iter(messages.iter().map(|message| message.group_id)) {
            let messages = (messages.iter())
                .filter(|message| message.group_id == group_id)
                .map(|message| (message.entry_id, message.source));
            for prefixes in collect_prefixes(messages).chunks(MAX_CUT_OFFS) {
                self.administer_group(group_id, AdminAction::KeepMessages(prefixes.to_vec()))?;
                self.request_late_data(group_id, prefixes.iter().map(|prefix| prefix.log_id))?;
            }
        }
        Ok(())
    }

    /// Leaves the late messages of the removed `user_id` hidden, and lists neither them nor further ones.
    pub fn dismiss_late_messages(&mut self, group_id: GroupId, user_id: UserId) -> Result<()> {
        self.require_conversation_admin(group_id)?;
        let mut log_ids_by_membership = BTreeMap::<_, Vec<_>>::new();
        for message in self.list_removed_members_messages(group_id, 1)? {
            if message.membership.user_id == user_id {
                let key = (message.group_id, message.membership);
                (log_ids_by_membership.entry(key).or_default()).push(message.source.log_id);
            }
        }
        for ((group_id, membership), log_ids) in log_ids_by_membership {
            self.administer_group(group_id, AdminAction::DismissMessages(membership))?;
            self.request_late_data(group_id, log_ids)?;
        }
        Ok(())
    }
}
