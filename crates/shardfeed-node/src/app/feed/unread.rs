//! Unread counts of groups.

use serde::Serialize;
use shardfeed_core::{GroupId, Topic};

use super::PageRequest;
use crate::app::Action;
use crate::{App, Event, Result};

/// Unread messages of one group are counted up to this number.
pub const MAX_UNREAD_COUNT: u64 = 999;
/// Maps a group to the arrival position up to which it was read.
const NAMESPACE: &str = "volatile/read_position";

/// A group's unread messages.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct UnreadCount {
    /// The group.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The number of other users' messages that arrived since the group was marked as read, up to 999.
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

impl App {
    /// Lists the groups that have unread messages.
    pub fn list_unread(&self, page: &PageRequest) -> Result<UnreadList> {
        let mut groups = Vec::new();
        for group_id in self.store.list_stored_groups()? {
            let unread_count = self.count_unread(group_id)?;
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
        if self.count_unread(group_id)? > 0 {
            self.store
                .put_value(NAMESPACE, &group_id.0, &self.store.read_cursor().position)?;
            self.advance_read_marks(group_id)?;
            self.push_action(Action::Emit(Event::Group { group_id }));
        }
        Ok(())
    }

    /// Counts by arrival, so an old message that was delayed is unread too.
    fn count_unread(&self, group_id: GroupId) -> Result<u64> {
        let position = self.store.get_value(NAMESPACE, &group_id.0)?.unwrap_or(0);
        let marks = self.load_read_marks(group_id)?;
        Ok(self.store.count_arrivals(
            &Topic::Group(group_id),
            position,
            &self.get_user_id(),
            MAX_UNREAD_COUNT,
            |log| marks.get_sequence(log),
        )?)
    }
}
