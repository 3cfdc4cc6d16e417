//! Edits. Their text is stored only in the log, and is erased with the message.

use std::ops::ControlFlow;

use shardfeed_core::group::Role;
use shardfeed_core::{GroupId, Hash, LogId, Topic};
use shardfeed_store::{ContentEntry, EntryCursor, Store};

use super::indexing::list_annotations;
use super::record::{Record, RecordKind, RecordValue};
use super::record_index::StoredRecord;
use crate::app::feed::{Content, MAX_CONTENT_BYTES};
use crate::{App, Error, Reason, Result};

shardfeed_store::define_tables! {
    /// Has this user's deleted messages of which an edit arrived after the deletion.
    const ORPHANED_EDITS: Table<(GroupId, Hash), ()> = ("volatile/records/orphans", Derived, User);
    /// Has the messages with an edit whose words the search index may lack.
    const UNSEARCHABLE_EDITS: Table<Hash, ()> = ("volatile/records/unsearchable", Derived, User);
}

/// The edit of a message that applies.
pub(in crate::app) struct Edit {
    pub(in crate::app) version: u64,
    pub(in crate::app) text: String,
    /// The log and the sequence of its entry.
    pub(super) position: (LogId, u64),
}

/// Called for each edit of this user that is indexed.
pub(super) fn mark_if_orphaned(store: &mut Store, group_id: GroupId, entry_id: Hash) -> Result<()> {
    if store.find_erased_entry_log(&entry_id)?.is_some() {
        store.put_row(ORPHANED_EDITS, &(group_id, entry_id), &())?;
    }
    Ok(())
}

/// Called for each edit that is indexed.
pub(super) fn mark_unsearchable(store: &mut Store, entry_id: Hash) -> Result<()> {
    Ok(store.put_row(UNSEARCHABLE_EDITS, &entry_id, &())?)
}

/// Removes and returns up to `limit` ids of the messages that were edited since the last call.
pub(in crate::app) fn take_edited_ids(store: &mut Store, limit: usize) -> Result<Vec<Hash>> {
    let mut entry_ids = Vec::new();
    store.visit_rows_from(UNSEARCHABLE_EDITS, &Hash([0; 32]), |entry_id, ()| {
        entry_ids.push(entry_id);
        Ok(match entry_ids.len() < limit {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        })
    })?;
    for entry_id in &entry_ids {
        store.delete_row(UNSEARCHABLE_EDITS, entry_id)?;
    }
    Ok(entry_ids)
}

/// The question of a poll and the title of a list are fixed, because members have answered them.
fn is_editable(content: &Content) -> bool {
    content.is_message() && content.get_poll().is_none() && !content.is_sign_up_list()
}

impl App {
    /// Replaces the text of one of this user's messages for every member, and marks it as edited.
    pub fn edit_message(&mut self, entry_id: Hash, text: &str) -> Result<()> {
        let message = self.find_message(entry_id)?;
        if message.entry.author != self.get_user_id() {
            return Err(Error::Forbidden(format!(
                "entry {entry_id} was written by another user"
            )));
        }
        if !is_editable(&message.content) {
            return Err(Error::InvalidArgument(format!(
                "entry {entry_id} is a poll, a sign-up list or of an unknown type, and cannot be edited"
            )));
        }
        if text.trim().is_empty() {
            return Err(Error::InvalidArgument("text must not be empty".into()));
        }
        if text.len() > MAX_CONTENT_BYTES {
            return Err(Reason::ContentTooLarge.to_error(format!(
                "text is {} bytes, above the limit of {MAX_CONTENT_BYTES}",
                text.len()
            )));
        }
        self.require_posting_right(self.list_merged_groups(message.group_id)[0])?;
        self.set_register(message.group_id, entry_id, RecordValue::Edit(text.into()))
    }

    /// Returns the edit that applies to the entry `item`, whose content is `content`.
    pub(super) fn find_edit(
        &mut self,
        item: &ContentEntry,
        content: &Content,
    ) -> Result<Option<Edit>> {
        let edits = self.list_authors_edits(item)?;
        for stored in edits.iter().rev().filter(|_| is_editable(content)) {
            if !self.is_after_posting_deadline(stored)?
                && let Some(edit) = self.open_edit(stored)?
            {
                return Ok(Some(edit));
            }
        }
        Ok(None)
    }

    /// Like [`Self::find_edit`]. It decrypts `item` only if that has an edit.
    pub(in crate::app) fn find_entry_edit(&mut self, item: &ContentEntry) -> Result<Option<Edit>> {
        if !self.list_authors_edits(item)?.is_empty()
            && let Some(plaintext) = self.read_plaintext(item)?
        {
            return self.find_edit(item, &Content::parse(&plaintext.content));
        }
        Ok(None)
    }

    /// Replaces the text in `content`, which is that of `item`, with the text of its edit.
    pub(in crate::app) fn apply_edit(
        &mut self,
        item: &ContentEntry,
        content: &mut Content,
    ) -> Result<()> {
        if let Some(edit) = self.find_edit(item, content)? {
            content.set_text(edit.text);
        }
        Ok(())
    }

    /// Lists the texts of the edits of `item` that apply, or would without a concurrent one.
    pub(in crate::app) fn list_edit_texts(&self, item: &ContentEntry) -> Result<Vec<String>> {
        (self.list_authors_edits(item)?.iter())
            .filter_map(|stored| self.open_edit(stored).transpose())
            .map(|edit| Ok(edit?.text))
            .collect()
    }

    /// Lists each log's last edit of `item` by its author, in ascending precedence.
    fn list_authors_edits(&self, item: &ContentEntry) -> Result<Vec<StoredRecord>> {
        let Some(group_id) = item.log.get_group_id() else {
            return Ok(Vec::new());
        };
        let records = self.get_chat_records(group_id);
        let mut edits =
            records.list_records(&self.store, RecordKind::Edit, Some(item.entry.hash))?;
        edits.retain(|stored| stored.author.user_id == item.log.author);
        edits.sort_unstable_by_key(StoredRecord::get_precedence);
        Ok(edits)
    }

    /// Returns `None` if the entry is erased.
    fn open_edit(&self, stored: &StoredRecord) -> Result<Option<Edit>> {
        Ok(match self.open_record(stored)? {
            Some((
                _,
                Record {
                    version,
                    value: RecordValue::Edit(text),
                    ..
                },
            )) => Some(Edit {
                version,
                text,
                position: (stored.log_id, stored.sequence),
            }),
            _ => None,
        })
    }

    /// A member who may not post must not do so by editing an earlier message.
    fn is_after_posting_deadline(&mut self, stored: &StoredRecord) -> Result<bool> {
        if !self.has_posting_deadlines(stored.group_id)? {
            return Ok(false);
        }
        let roster = &self.load_membership_history(stored.group_id)?.roster;
        let moderation = roster.get_moderation();
        let is_restricted = (moderation.get_posting_deadline(&stored.author))
            .is_some_and(|deadline| stored.logical_clock > deadline);
        let is_muted = (moderation.get_mute(&stored.author.user_id)).is_some_and(|mute| {
            (mute.get_cut_off(&stored.log_id)).is_none_or(|head| stored.sequence > head.sequence)
        });
        Ok(roster.get_role(&stored.author) == Some(Role::Member) && (is_restricted || is_muted))
    }

    /// Lists the entries with this user's edits of `entry_id`. The index has only each log's last one.
    fn list_own_edits(&self, group_id: GroupId, entry_id: Hash) -> Result<Vec<ContentEntry>> {
        let (records, mut items) = (self.get_chat_records(group_id), Vec::new());
        for stored in records.list_records(&self.store, RecordKind::Edit, Some(entry_id))? {
            let log = (self.store).get_log(&Topic::Group(stored.group_id), &stored.log_id)?;
            let Some(log) = log.filter(|log| log.author == self.get_user_id()) else {
                continue;
            };
            for entry in list_annotations(&self.store, &log, 1..=stored.sequence)? {
                if let Some((_, plaintext)) = self.open_annotation(stored.group_id, &log, &entry)?
                    && let Some(record) = Record::decode(&plaintext)
                    && (record.subject, record.value.get_kind()) == (entry_id, RecordKind::Edit)
                {
                    let (log, cursor) = (log.clone(), EntryCursor::default());
                    items.push(ContentEntry { log, entry, cursor });
                }
            }
        }
        Ok(items)
    }

    /// Gives `copy_id`, which repeats this user's message `entry_id`, the edit of that message.
    pub(in crate::app) fn copy_edit(&mut self, entry_id: Hash, copy_id: Hash) -> Result<()> {
        let message = match self.find_message(entry_id) {
            Err(Error::NotFound(_)) => return Ok(()),
            result => result?,
        };
        match self.find_edit(&message.item, &message.content)? {
            Some(edit) => {
                self.set_register(message.group_id, copy_id, RecordValue::Edit(edit.text))
            }
            None => Ok(()),
        }
    }

    /// Erases this user's edits of the message `entry_id` on every honest peer.
    pub(in crate::app) fn erase_edits(&mut self, group_id: GroupId, entry_id: Hash) -> Result<()> {
        let edits = self.list_own_edits(group_id, entry_id)?;
        (edits.iter()).try_for_each(|item| self.append_tombstone(item))
    }

    /// Erases the edits that another device of this user wrote while their message was being deleted.
    pub(in crate::app) fn erase_orphaned_edits(&mut self, group_id: GroupId) -> Result<()> {
        for (key, ()) in self.store.list_prefixed_rows(ORPHANED_EDITS, &group_id)? {
            if self.is_device_linked()
                && self.require_active_device().is_ok()
                && (self.get_stored_group(group_id)?.require_role(Role::Member)).is_ok()
            {
                self.store.delete_row(ORPHANED_EDITS, &key)?;
                self.erase_edits(group_id, key.1)?;
            }
        }
        Ok(())
    }
}
