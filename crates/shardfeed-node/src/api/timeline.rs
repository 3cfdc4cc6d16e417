//! Timelines, search, profiles and unread counts.

use shardfeed_core::{GroupId, Hash, UserId};

use crate::app::feed::{
    EntryQuery, PageRequest, Profile, Timeline, TimelineEntry, TimelineQuery, UnreadList,
};
use crate::{Node, Result};

/// A page of search results ends early once its content reaches this size.
const SEARCH_PAGE_BYTES_MAX: usize = 8 << 20;

impl Node {
    /// Lists posts or group messages, newest first.
    pub async fn list_timeline(&self, query: TimelineQuery, page: PageRequest) -> Result<Timeline> {
        self.call(move |app| app.list_timeline(&query, &page)).await
    }

    /// Lists the entries that contain every word of `text`. Other calls and sync run between the
    /// steps of a long scan.
    pub async fn search_entries(
        &self,
        text: String,
        query: EntryQuery,
        mut page: PageRequest,
    ) -> Result<Timeline> {
        let (limit, mut entries) = (page.get_limit()?, Vec::<TimelineEntry>::new());
        loop {
            let (text, query) = (text.clone(), query.clone());
            let Timeline {
                entries: matches,
                next,
            } = self
                .call(move |app| app.search_entries(&text, &query, &page))
                .await?;
            entries.extend(matches);
            let content_bytes: usize = entries
                .iter()
                .map(|item| item.entry.content.get().len())
                .sum();
            if next.is_none() || entries.len() == limit || content_bytes >= SEARCH_PAGE_BYTES_MAX {
                return Ok(Timeline { entries, next });
            }
            page = PageRequest {
                limit: Some(limit - entries.len()),
                after: next,
            };
        }
    }

    /// Returns one entry.
    pub async fn get_entry(&self, entry_id: Hash) -> Result<TimelineEntry> {
        self.call(move |app| app.get_entry(entry_id)).await
    }

    /// Deletes one of this user's entries on every honest peer.
    pub async fn delete_entry(&self, entry_id: Hash) -> Result<()> {
        self.call(move |app| app.delete_entry(entry_id)).await
    }

    /// Returns a user's newest profile.
    pub async fn get_profile(&self, user_id: UserId) -> Result<Profile> {
        self.call(move |app| app.get_profile(user_id)).await
    }

    /// Lists the groups that have unread messages.
    pub async fn list_unread(&self, page: PageRequest) -> Result<UnreadList> {
        self.call(move |app| app.list_unread(&page)).await
    }

    /// Marks every stored message of a group as read.
    pub async fn mark_read(&self, group_id: GroupId) -> Result<()> {
        self.call(move |app| app.mark_read(group_id)).await
    }
}
