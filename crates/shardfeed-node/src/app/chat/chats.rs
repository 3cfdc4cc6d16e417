//! The list of conversations.

use std::ops::ControlFlow;

use serde::Serialize;
use shardfeed_core::log::EntryKind;
use shardfeed_core::replica::HeadChange;
use shardfeed_core::{GroupId, Hash};
use shardfeed_store::{EntryRange, LogRow, Order};

use crate::app::feed::{Content, EntryQuery, TimelineEntry};
use crate::app::membership::{GroupState, GroupView, MemberRole};
use crate::app::messages::get_entry_kind;
use crate::app::settings::ChatSettings;
use crate::{App, Reason, Result};

shardfeed_store::define_tables! {
    /// Maps a group to the time at which another member's message last arrived on this device.
    const CHAT_ARRIVALS: Table<GroupId, u64> = ("volatile/chat arrivals", Salvaged, User);
}

/// The search for a chat's last message examines this many entries, which may be of unknown types.
const PREVIEW_CANDIDATE_COUNT_MAX: usize = 1_000;

/// A group with what a list of conversations shows of it.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Chat {
    /// The group.
    #[serde(flatten)]
    pub group: GroupView,
    /// The newest message that has a text or a file.
    pub last_message: Option<TimelineEntry>,
    /// The time of that message, but not after this device first listed it. Without a message, the
    /// time at which this device learned of the group. It is not before the arrival of an unread message.
    pub last_activity_ms: u64,
    /// The number of unread messages, up to 999.
    pub unread_count: u64,
    /// The unread message that comes first in the chat.
    #[schema(value_type = Option<String>)]
    pub first_unread_entry_id: Option<Hash>,
    /// The number of requests to join that this user can answer.
    pub request_count: usize,
    /// The number of open reports that this user can read as an admin.
    pub report_count: usize,
    /// Whether this is an invitation from a user whom this user does not follow, and has met in no chat.
    pub is_from_stranger: bool,
    /// Whether the user has muted, pinned or archived it.
    #[serde(flatten)]
    pub settings: ChatSettings,
}

impl Chat {
    /// Returns a key that sorts the pinned chats first, and then the most recently active.
    pub fn get_sort_key(&self) -> (bool, u64, GroupId) {
        (
            !self.settings.is_pinned,
            !self.last_activity_ms,
            self.group.group_id,
        )
    }
}

impl App {
    /// Lists groups and invitations: the pinned ones, then the most recently active.
    pub fn list_chats(&mut self) -> Result<Vec<Chat>> {
        let groups = self.list_groups()?.into_iter();
        let mut chats = groups
            .map(|group| self.describe_chat(group))
            .collect::<Result<Vec<_>>>()?;
        chats.sort_by_key(Chat::get_sort_key);
        Ok(chats)
    }

    /// Returns one group or invitation with its last message and unread state.
    pub fn get_chat(&mut self, group_id: GroupId) -> Result<Chat> {
        self.describe_chat(self.get_group(group_id)?)
    }

    fn describe_chat(&mut self, group: GroupView) -> Result<Chat> {
        let group_id = group.group_id;
        let last_message = match group.role {
            Some(MemberRole::Mirror) => None,
            // A query covers the whole conversation, of which the user may keep another part.
            _ if group.is_deleted => None,
            _ => self.find_last_message(group_id)?,
        };
        let (unread_count, first_unread_entry_id) = match group.is_deleted {
            true => (0, None),
            false => self.find_unread(group_id)?,
        };
        let mut last_activity_ms = self.compute_activity_time(group_id, last_message.as_ref())?;
        // A delayed message moves its chat up, where it stays once it is read.
        if let Some(message) = last_message.as_ref().filter(|_| unread_count > 0)
            && let Some(arrival_ms) = self.store.get_row(CHAT_ARRIVALS, &group_id)?
            && (last_activity_ms + 1..=self.wall_clock_ms).contains(&arrival_ms)
            && !self.store.is_disk_full()
        {
            last_activity_ms = arrival_ms;
            self.update_details(group_id, |details| {
                details.activity_override = Some((message.entry.entry_id, arrival_ms))
            })?;
        }
        Ok(Chat {
            last_activity_ms,
            request_count: self.count_join_requests(group_id)?,
            report_count: self.count_reports(group_id)?,
            is_from_stranger: self.find_inviting_stranger(&group)?.is_some(),
            settings: self.load_chat_settings(group_id)?,
            unread_count,
            first_unread_entry_id,
            last_message,
            group,
        })
    }

    fn find_last_message(&mut self, group_id: GroupId) -> Result<Option<TimelineEntry>> {
        let filter = self.create_entry_filter(&EntryQuery {
            group_id: Some(group_id),
            include_excerpts: true,
            ..EntryQuery::default()
        });
        for limit in [1, 32, PREVIEW_CANDIDATE_COUNT_MAX] {
            let range = EntryRange::new(Order::NewestFirst, limit);
            for item in self.store.list_entries(&filter, range)?.items {
                let entry = self.decode_entry(&item)?;
                if entry.is_some_and(|entry| Content::from_entry(&entry).is_message()) {
                    return self.describe_entry(&item).map(Some);
                }
            }
        }
        Ok(None)
    }

    /// Whether `change` added another user's message to `log`, and not only records, names or deletions.
    pub(in crate::app) fn has_received_message(
        &self,
        log: &LogRow,
        change: &HeadChange,
    ) -> Result<bool> {
        let mut has_message = false;
        if log.author != self.get_user_id() {
            let sequences = change.previous_sequence.unwrap_or(0) + 1..=log.head.sequence;
            self.store.visit_entries(log.key, sequences, |entry| {
                has_message = get_entry_kind(&entry) == Some(EntryKind::Content);
                match has_message {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            })?;
        }
        Ok(has_message)
    }

    /// Notes that another member's message has arrived, unless it is part of the first sync.
    pub(in crate::app) fn record_arrival(&mut self, group_id: GroupId) -> Result<()> {
        if self.get_stored_group(group_id)?.has_synced && !self.is_file_mirror(group_id) {
            self.store
                .put_row(CHAT_ARRIVALS, &group_id, &self.wall_clock_ms)?;
        }
        Ok(())
    }

    /// A message from the future must not keep its chat on top, and one from a slow clock must not
    /// move it down.
    fn compute_activity_time(
        &mut self,
        group_id: GroupId,
        last_message: Option<&TimelineEntry>,
    ) -> Result<u64> {
        if let Some(created_ms) = self.groups.sent_requests.get_creation_time(group_id) {
            return Ok(created_ms.min(self.wall_clock_ms));
        }
        let (details, now_ms) = (self.get_details(group_id)?, self.wall_clock_ms);
        let Some(TimelineEntry {
            entry,
            logical_clock,
            ..
        }) = last_message
        else {
            return Ok(details.created_ms.min(now_ms));
        };
        match details.activity_override {
            Some((entry_id, listed_ms)) if entry_id == entry.entry_id && listed_ms <= now_ms => {
                Ok(listed_ms)
            }
            _ if *logical_clock <= now_ms => Ok(*logical_clock),
            _ if entry.timestamp <= now_ms => Ok(entry.timestamp),
            _ if self.store.is_disk_full() => Ok(now_ms),
            _ => {
                self.update_details(group_id, |details| {
                    details.activity_override = Some((entry.entry_id, now_ms))
                })?;
                Ok(now_ms)
            }
        }
    }

    /// Leaves the group like [`Self::leave_group`], and then calls [`Self::delete_chat`].
    pub fn leave_and_delete_group(&mut self, group_id: GroupId) -> Result<()> {
        let is_request = self.groups.sent_requests.contains(group_id);
        self.leave_group(group_id)?;
        if is_request {
            return Ok(());
        }
        self.delete_chat(group_id)
    }

    /// Deletes a conversation that has ended from all of this user's devices. Each hides the messages at
    /// once, and erases them when a remaining member or a mirror holds them; until then it lists the
    /// chat as deleted. A new invitation lists it again, and so does a resumption that this device missed.
    pub fn delete_chat(&mut self, group_id: GroupId) -> Result<()> {
        if self.cancel_join_request(group_id)? && self.get_listed_record(group_id).is_err() {
            return Ok(());
        }
        self.get_listed_record(group_id)?;
        let group_ids = self.list_merged_groups(group_id);
        for &group_id in &group_ids {
            if !self.get_stored_group(group_id)?.has_ended() && !self.has_partner_left(group_id) {
                return Err(Reason::ChatNotEnded.to_error(format!(
                    "group {group_id} has not ended; leave it or decline the invitation first"
                )));
            }
            self.require_decided_deletions(group_id)?;
        }
        for group_id in group_ids {
            match self.get_stored_group(group_id)?.state {
                GroupState::Left if self.is_chat_deletion_pending(group_id)? => {}
                GroupState::Left => self.delete_left_chat(group_id)?,
                GroupState::Member if self.has_other_live_device() => {
                    self.start_chat_deletion(group_id)?
                }
                _ => {
                    self.leave_single_group(group_id)?;
                    // The settings may already hold a later invitation.
                    if self.get_stored_group(group_id)?.state == GroupState::Left {
                        self.delete_left_chat(group_id)?;
                    }
                }
            }
        }
        Ok(())
    }
}
