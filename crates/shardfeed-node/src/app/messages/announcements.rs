//! The pinned announcement of a group, its confirmations, and the authority of admins.

use serde::Serialize;
use shardfeed_core::group::{AdminAction, Change, Membership, Role};
use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::ContentEntry;

use super::commands::Message;
use super::record::{CHAT_SUBJECT, Record, RecordKind, RecordValue};
use super::record_index::StoredRecord;
use crate::app::feed::{Content, TimelineEntry};
use crate::{App, Error, Result};

/// The message that an admin has pinned.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Announcement {
    /// The message.
    pub message: TimelineEntry,
    /// The admin.
    #[schema(value_type = String)]
    pub pinned_by: UserId,
    /// The number of users who have confirmed its present text.
    pub confirmation_count: usize,
    /// Whether this user is one of them.
    pub is_confirmed: bool,
}

impl App {
    /// Whether `author` is an admin, or was demoted at a logical clock of at least `clock`.
    fn was_admin_at(&mut self, group_id: GroupId, author: Membership, clock: u64) -> Result<bool> {
        let history = self.load_membership_history(group_id)?;
        let roster = &history.roster;
        if roster.get_role(&author) == Some(Role::Admin) {
            return Ok(true);
        }
        Ok(roster.was_admin(&author)
            && roster.iter_valid_operations(&history.graph).any(|operation| {
                matches!(operation.change, Change::Administer(AdminAction::Demote(target)) if target == author)
                    && operation.source.header.logical_clock >= clock
            }))
    }

    /// Whether `item`, whose content is `content`, is an admin's mention of all members.
    pub(in crate::app) fn is_everyone_mentioned(
        &mut self,
        item: &ContentEntry,
        content: &Content,
    ) -> Result<bool> {
        let Some(group_id) = item
            .log
            .get_group_id()
            .filter(|_| content.mentions_everyone())
        else {
            return Ok(false);
        };
        let author = self.get_log_author(&item.log)?.membership;
        Ok(self.get_stored_group(group_id)?.get_partner().is_none()
            && self.was_admin_at(group_id, author, item.cursor.order_ms)?)
    }

    /// The version of a pin is also its position relative to a demotion, so a former admin cannot write
    /// one that takes precedence over a later pin.
    fn find_pin(&mut self, group_id: GroupId) -> Result<Option<StoredRecord>> {
        let records = self.get_chat_records(group_id);
        let mut pins = records.list_records(&self.store, RecordKind::Pin, Some(CHAT_SUBJECT))?;
        pins.sort_unstable_by_key(StoredRecord::get_precedence);
        while let Some(pin) = pins.pop() {
            if self.was_admin_at(pin.group_id, pin.author, pin.record.version)? {
                return Ok(Some(pin));
            }
        }
        Ok(None)
    }

    /// Pins the message `entry_id` as the group's announcement, or unpins it with `None`.
    pub fn set_announcement(&mut self, group_id: GroupId, entry_id: Option<Hash>) -> Result<()> {
        self.require_group_admin(group_id)?;
        if let Some(entry_id) = entry_id
            && self.find_message(entry_id)?.group_id != group_id
        {
            return Err(Error::NotFound(format!(
                "entry {entry_id} is not a message of group {group_id}"
            )));
        }
        let previous_version = self.find_pin(group_id)?.map_or(0, |pin| pin.record.version);
        // A demotion follows every message that its author knows, whatever the wall clocks are.
        let version = (previous_version.saturating_add(1)).max(self.read_latest_clock(group_id)?);
        let record = Record {
            subject: CHAT_SUBJECT,
            version,
            value: RecordValue::Pin(entry_id),
        };
        self.append_record(group_id, &record)
    }

    /// Returns the group's announcement, unless its message is deleted, hidden or not on this device yet.
    pub fn get_announcement(&mut self, group_id: GroupId) -> Result<Option<Announcement>> {
        if self.get_group(group_id)?.direct_user_id.is_some() {
            return Ok(None);
        }
        let Some(pin) = self.find_pin(group_id)? else {
            return Ok(None);
        };
        let message = match pin.record.value {
            RecordValue::Pin(Some(entry_id)) => match self.find_message(entry_id) {
                Ok(message) if message.group_id == group_id => message,
                Ok(_) | Err(Error::NotFound(_)) => return Ok(None),
                Err(error) => return Err(error),
            },
            _ => return Ok(None),
        };
        let user_ids = self.list_confirming_users(&message)?;
        Ok(Some(Announcement {
            message: self.describe_entry(&message.item)?,
            pinned_by: pin.author.user_id,
            confirmation_count: user_ids.len(),
            is_confirmed: user_ids.contains(&self.get_user_id()),
        }))
    }

    /// Tells the members that this user has read the present text of a message. An edit resets that.
    pub fn confirm_message(&mut self, entry_id: Hash) -> Result<()> {
        let message = self.find_message(entry_id)?;
        let value = self.create_confirmation(&message)?;
        self.set_register(message.group_id, entry_id, value)
    }

    fn create_confirmation(&mut self, message: &Message) -> Result<RecordValue> {
        let edit = self.find_edit(&message.item, &message.content)?;
        Ok(RecordValue::Confirmation(
            edit.map_or(0, |edit| edit.version),
        ))
    }

    pub(super) fn list_confirming_users(&mut self, message: &Message) -> Result<Vec<UserId>> {
        let (expected, kind) = (self.create_confirmation(message)?, RecordKind::Confirmation);
        let records = self.get_chat_records(message.group_id);
        let mut confirmations =
            records.load_user_records(&self.store, kind, message.entry.entry_id)?;
        confirmations.retain(|_, record| record.value == expected);
        Ok(confirmations.into_keys().collect())
    }
}
