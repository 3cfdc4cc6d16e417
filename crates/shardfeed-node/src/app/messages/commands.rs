//! The operations that set this user's registers for a message.

use shardfeed_core::{GroupId, Hash};
use shardfeed_store::ContentEntry;

use super::record::{
    MAX_EMOJI_BYTES, MAX_NOTE_BYTES, Record, RecordKind, RecordValue, SignUpRow, is_emoji,
};
use crate::app::chat::{GroupEvent, GroupEventKind};
use crate::app::feed::{Content, Entry};
use crate::{App, Error, Reason, Result};

/// Only this many of a chat's newest recalls are listed.
const LISTED_RECALL_COUNT_MAX: usize = 300;

/// A message that this device shows.
pub(super) struct Message {
    pub(super) group_id: GroupId,
    pub(super) item: ContentEntry,
    pub(super) entry: Entry,
    pub(super) content: Content,
}

impl App {
    pub(super) fn find_message(&mut self, entry_id: Hash) -> Result<Message> {
        let item = self.find_entry(entry_id)?;
        match (item.log.get_group_id(), self.decode_entry(&item)?) {
            (Some(group_id), Some(entry)) => Ok(Message {
                group_id,
                item,
                content: Content::from_entry(&entry),
                entry,
            }),
            _ => Err(Error::NotFound(format!(
                "entry {entry_id} is not a message that this device shows"
            ))),
        }
    }

    fn find_own_record(
        &self,
        group_id: GroupId,
        kind: RecordKind,
        subject: Hash,
    ) -> Result<Option<Record>> {
        let records = self.get_chat_records(group_id);
        Ok((records.load_user_records(&self.store, kind, subject)?).remove(&self.get_user_id()))
    }

    /// Sets this user's register for `subject` to `value`. A repetition writes nothing.
    pub(super) fn set_register(
        &mut self,
        group_id: GroupId,
        subject: Hash,
        value: RecordValue,
    ) -> Result<()> {
        let previous = self.find_own_record(group_id, value.get_kind(), subject)?;
        if previous
            .as_ref()
            .is_some_and(|record| record.value == value)
        {
            return Ok(());
        }
        // The wall clock only selects among concurrent records.
        let version = previous.map_or(1, |record| record.version.saturating_add(1));
        let record = Record {
            subject,
            version: version.max(self.wall_clock_ms),
            value,
        };
        self.append_record(group_id, &record)
    }

    /// Sets this user's reaction to a message, or withdraws it with `None`.
    pub fn set_reaction(&mut self, entry_id: Hash, emoji: Option<&str>) -> Result<()> {
        if let Some(emoji) = emoji.filter(|emoji| !is_emoji(emoji)) {
            return Err(Error::InvalidArgument(format!(
                "emoji must have at most {MAX_EMOJI_BYTES} bytes and no letter or space, got {emoji:.40?}"
            )));
        }
        let group_id = self.find_message(entry_id)?.group_id;
        let value = RecordValue::Reaction(emoji.map(str::to_owned));
        self.set_register(group_id, entry_id, value)
    }

    /// Replaces this user's vote in a poll. Empty `option_indexes` withdraw it.
    pub fn set_vote(&mut self, entry_id: Hash, option_indexes: &[u32]) -> Result<()> {
        let message = self.find_message(entry_id)?;
        let poll = (message.content.get_poll())
            .ok_or_else(|| Error::InvalidArgument(format!("entry {entry_id} is not a poll")))?;
        let selection = (option_indexes.iter())
            .try_fold(0, |bits, &index| Some(bits | 1_u32.checked_shl(index)?))
            .filter(|bits| poll.is_valid_selection(*bits))
            .ok_or_else(|| {
                Error::InvalidArgument(format!(
                    "option_indexes must be below {}, and one at most unless the poll allows several",
                    poll.options.len()
                ))
            })?;
        self.set_register(message.group_id, entry_id, RecordValue::Vote(selection))
    }

    /// Adds or changes this user's row in a sign-up list, or withdraws it with `None`. A note may be empty.
    pub fn set_sign_up(&mut self, entry_id: Hash, note: Option<&str>) -> Result<()> {
        let Message {
            group_id, content, ..
        } = self.find_message(entry_id)?;
        if !content.is_sign_up_list() {
            return Err(Error::InvalidArgument(format!(
                "entry {entry_id} is not a sign-up list"
            )));
        }
        if let Some(note) = note.filter(|note| note.len() > MAX_NOTE_BYTES) {
            return Err(Reason::ContentTooLarge.to_error(format!(
                "note is {} bytes, above the limit of {MAX_NOTE_BYTES}",
                note.len()
            )));
        }
        let rows = (self.get_chat_records(group_id)).list_sign_ups(&self.store, entry_id)?;
        let rank = match rows.iter().find(|(id, _)| *id == self.get_user_id()) {
            Some((_, own_row)) => own_row.rank,
            None => (rows.last().map_or(0, |(_, row)| row.rank.saturating_add(1)))
                .max(self.wall_clock_ms),
        };
        let row = note.map(|note| SignUpRow {
            rank,
            note: note.into(),
        });
        self.set_register(group_id, entry_id, RecordValue::SignUp(row))
    }

    /// Deletes one of this user's messages like [`Self::delete_entry`], and leaves a `recalled` event in
    /// its position. The event is omitted if this user can no longer write to the chat, or the disk is full.
    pub fn recall_message(&mut self, entry_id: Hash) -> Result<()> {
        let message = self.find_message(entry_id)?;
        self.delete_shown_entry(&message.item)?;
        let group = self.get_group(self.list_merged_groups(message.group_id)[0])?;
        if !group.can_post || self.store.is_disk_nearly_full() {
            return Ok(());
        }
        let value = RecordValue::Recall {
            logical_clock: (message.item.cursor.order_ms).min(shardfeed_core::log::MAX_CLOCK),
            timestamp: message.entry.timestamp,
        };
        self.set_register(message.group_id, entry_id, value)
    }

    /// Lists the recalls whose author's message is erased on this device.
    pub(in crate::app) fn list_recall_events(&self, group_id: GroupId) -> Result<Vec<GroupEvent>> {
        let records = self.get_chat_records(group_id);
        let mut recalls = records.list_records(&self.store, RecordKind::Recall, None)?;
        recalls.sort_unstable_by_key(|stored| std::cmp::Reverse(stored.get_precedence()));
        let (mut events, mut listed_ids) = (Vec::new(), std::collections::BTreeSet::new());
        for stored in recalls.into_iter().take(LISTED_RECALL_COUNT_MAX) {
            let (user_id, entry_id) = (stored.author.user_id, stored.record.subject);
            if let RecordValue::Recall {
                logical_clock,
                timestamp,
            } = stored.record.value
                && let Some(log) = self.store.find_erased_entry_log(&entry_id)?
                && log.author == user_id
                && log.get_group_id().is_some_and(|id| records.0.contains(&id))
                && !self.store.is_blocked(&user_id)?
                && listed_ids.insert(entry_id)
            {
                events.push(GroupEvent {
                    kind: GroupEventKind::Recalled,
                    user_id,
                    author: user_id,
                    name: None,
                    previous_name: None,
                    timestamp,
                    logical_clock,
                });
            }
        }
        Ok(events)
    }

    /// Returns the content that forwards a message: its present text and its attachments, whose files
    /// still belong to the group that is returned too.
    pub(crate) fn build_forwarded_content(
        &mut self,
        entry_id: Hash,
    ) -> Result<(GroupId, serde_json::Value)> {
        let mut message = self.find_message(entry_id)?;
        if !message.content.is_message() {
            return Err(Error::InvalidArgument(format!(
                "entry {entry_id} has neither a text nor a file"
            )));
        }
        self.apply_edit(&message.item, &mut message.content)?;
        Ok((message.group_id, message.content.to_forwarded()))
    }
}
