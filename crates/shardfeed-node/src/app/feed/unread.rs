//! Unread counts of groups.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use shardfeed_core::{GroupId, Hash, Topic, UserId};
use shardfeed_store::{ContentEntry, EntryCursor, ReadState, Store, UnreadEntries};

use super::PageRequest;
use super::read_marks::ReadMarks;
use crate::app::Action;
use crate::app::chat::read_history_end;
use crate::{App, Error, Event, Result};

shardfeed_store::define_tables! {
    /// Maps a group to the arrival position up to which it was read.
    const READ_POSITIONS: Table<GroupId, u64> = ("volatile/read_position", Derived, User);
    /// Set once the read marks cover those positions.
    const READ_POSITION_MIGRATION: Table<(), ()> =
        ("volatile/migrated read positions", Derived, User);
}

/// Unread messages of one group are counted up to this number.
pub const MAX_UNREAD_COUNT: u64 = 999;

/// A group's unread messages.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct UnreadCount {
    /// The group.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The number of other users' messages that arrived since the group was marked as read, up to 999.
    /// The history from before this user was added to a group is not counted.
    pub unread_count: u64,
}

/// A page of unread counts.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct UnreadList {
    /// The groups with at least one unread message, ordered by id.
    pub groups: Vec<UnreadCount>,
    /// The `after` value of the next page, or null on the last.
    pub next: Option<String>,
}

/// Everything that a group's unread messages depend on.
#[derive(PartialEq)]
struct UnreadQuery {
    group_id: GroupId,
    revision: u64,
    reader: UserId,
    position: u64,
    history_end_ms: u64,
    marks: ReadMarks,
    hidden_ids: BTreeSet<Hash>,
}

impl UnreadQuery {
    fn find_entries(&self, store: &Store) -> Result<UnreadEntries> {
        let read = ReadState {
            position: self.position,
            history_end_ms: self.history_end_ms,
            get_sequence: |log: &_| self.marks.get_sequence(log),
        };
        let (topic, limit) = (Topic::Group(self.group_id), MAX_UNREAD_COUNT);
        Ok(store.find_unread_entries(&topic, &read, &self.reader, &self.hidden_ids, limit)?)
    }
}

/// Each group's last query with its result. A client lists all chats after every event, and a query
/// reads every log of its group.
#[derive(Default)]
pub(super) struct UnreadCache(RefCell<BTreeMap<GroupId, (UnreadQuery, UnreadEntries)>>);

impl UnreadCache {
    fn find_entries(&self, store: &Store, query: UnreadQuery) -> Result<UnreadEntries> {
        let mut results = self.0.borrow_mut();
        if let Some((cached_query, unread)) = results.get(&query.group_id)
            && *cached_query == query
        {
            debug_assert!((query.find_entries(store).ok()).is_none_or(|found| found == *unread));
            return Ok(*unread);
        }
        let unread = query.find_entries(store)?;
        results.insert(query.group_id, (query, unread));
        Ok(unread)
    }
}

impl App {
    /// Lists the groups that have unread messages.
    pub fn list_unread(&self, page: &PageRequest) -> Result<UnreadList> {
        let mut groups = Vec::new();
        let stored_ids = self.store.list_stored_groups()?.into_iter();
        for group_id in
            BTreeSet::from_iter(stored_ids.map(|group_id| self.list_merged_groups(group_id)[0]))
        {
            let (unread_count, _) = self.find_unread(group_id)?;
            groups.extend((unread_count > 0).then_some(UnreadCount {
                group_id,
                unread_count,
            }));
        }
        let next = page.retain_page(&mut groups, |group| group.group_id)?;
        Ok(UnreadList { groups, next })
    }

    /// Marks every stored message of the group as read, on all of the user's devices.
    pub fn mark_read(&mut self, group_id: GroupId) -> Result<()> {
        self.mark_messages(group_id, None)
    }

    /// Like [`Self::mark_read`], for the messages up to and including `entry_id`.
    pub fn mark_read_through(&mut self, group_id: GroupId, entry_id: Hash) -> Result<()> {
        let item = self.find_entry(entry_id)?;
        if !item
            .log
            .get_group_id()
            .is_some_and(|id| self.list_merged_groups(group_id).contains(&id))
        {
            return Err(Error::NotFound(format!(
                "entry {entry_id} is not a message of group {group_id}"
            )));
        }
        self.mark_messages(group_id, Some(item.cursor))
    }

    /// Derives read marks from the positions once. Release 0.1.0 had only those, and a rebuild drops them.
    pub(crate) fn migrate_read_positions(&mut self) -> Result<()> {
        if self.store.is_disk_full() || self.store.has_row(READ_POSITION_MIGRATION, &())? {
            return Ok(());
        }
        let positions = self.store.list_rows(READ_POSITIONS)?;
        for (group_id, position) in &positions {
            self.derive_read_marks(*group_id, *position)?;
        }
        if !positions.is_empty() {
            self.store.put_row(READ_POSITION_MIGRATION, &(), &())?;
        }
        Ok(())
    }

    fn mark_messages(&mut self, group_id: GroupId, through: Option<EntryCursor>) -> Result<()> {
        // Excerpts are not counted, but must not become unread when their prefix arrives.
        let has_excerpts = (self.store.read_excerpt_activity(&Topic::Group(group_id))?).is_some();
        if self.find_unread(group_id)?.0 == 0 {
            if has_excerpts {
                self.advance_read_marks(group_id, through)?;
            }
            return Ok(());
        }
        for group_id in self.list_merged_groups(group_id) {
            if through.is_none() {
                self.store.put_row(
                    READ_POSITIONS,
                    &group_id,
                    &self.store.read_cursor().position,
                )?;
            }
            self.advance_read_marks(group_id, through)?;
            self.push_action(Action::Emit(Event::Group { group_id }));
        }
        Ok(())
    }

    /// Whether the visible `item` is a message that [`Self::find_unread`] counts.
    pub(in crate::app) fn is_unread(&self, item: &ContentEntry) -> Result<bool> {
        let Some(group_id) = item.log.get_group_id() else {
            return Ok(false);
        };
        Ok(item.log.author != self.get_user_id()
            && (self.get_hidden_entries(group_id))
                .is_some_and(|ids| !ids.contains(&item.entry.hash))
            && !self.get_details(group_id)?.is_deleted
            && item.cursor.order_ms >= read_history_end(&self.store, group_id)?
            && self.store.read_visible_position(item)?
                > self.store.get_row(READ_POSITIONS, &group_id)?.unwrap_or(0)
            && item.entry.sequence > self.load_read_marks(group_id)?.get_sequence(&item.log))
    }

    /// Returns the number of unread messages and the one that comes first in the chat. It goes by
    /// arrival, so an old message that was delayed is unread too.
    pub(crate) fn find_unread(&self, group_id: GroupId) -> Result<(u64, Option<Hash>)> {
        let (mut count, mut first) = (0, None);
        for group_id in self.list_merged_groups(group_id) {
            if let Some(hidden_ids) = self.get_hidden_entries(group_id) {
                let query = UnreadQuery {
                    group_id,
                    revision: self.store.read_topic_revision(&Topic::Group(group_id))?,
                    reader: self.get_user_id(),
                    position: self.store.get_row(READ_POSITIONS, &group_id)?.unwrap_or(0),
                    history_end_ms: read_history_end(&self.store, group_id)?,
                    marks: self.load_read_marks(group_id)?,
                    hidden_ids: hidden_ids.clone(),
                };
                let unread = self.feed.unread.find_entries(&self.store, query)?;
                count += unread.count;
                first = first.into_iter().chain(unread.first).min();
            }
        }
        Ok((
            count.min(MAX_UNREAD_COUNT),
            first.map(|(_, entry_id)| entry_id),
        ))
    }
}
