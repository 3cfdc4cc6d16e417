//! Unread counts of groups. They are local to a device.

use serde::Serialize;
use shardfeed_core::{GroupId, Topic};

use crate::app::Action;
#[allow(unused_imports)]
use crate::app::feed::pending::Pending as _;
use crate::{App, Event, Result};

/// Unread messages of one group are counted up to this number.
pub const MAX_UNREAD_COUNT: u64 = 999;
/// Maps a group to the arrival position up to which it was read.
const NAMESPACE: &str = "volatile/read_position";

/// A group's unread messages.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct UnreadCount {
    /// The number of other users' messages that arrived since the group was marked as read, up to 999.
    pub unread_count: u64,
}

impl App {
    /// Counts by arrival, so an old message that was delayed is unread too.
    pub fn count_unread(&mut self, group_id: GroupId) -> Result<UnreadCount> {
        let position = self.store.get_value(NAMESPACE, &group_id.0)?.unwrap_or(0);
        let unread_count = self.store.count_arrivals(
            &Topic::Group(group_id),
            position,
            &self.get_user_id(),
            MAX_UNREAD_COUNT,
        )?;
        Ok(UnreadCount { unread_count })
    }

    /// Marks every stored message of the group as read.
    pub fn mark_read(&mut self, group_id: GroupId) -> Result<()> {
        if self.count_unread(group_id)?.unread_count > 0 {
            self.store
                .put_value(NAMESPACE, &group_id.0, &self.store.read_cursor().position)?;
            self.push_action(Action::Emit(Event::Group { group_id }));
        }
        Ok(())
    }
}
