//! Timelines, search, profiles and unread counts.

use shardfeed_core::{GroupId, Hash, UserId};

use crate::app::feed::{
    EntryQuery, PageRequest, Profile, Timeline, TimelineEntry, TimelineQuery, UnreadList,
};
use crate::{Node, Result};

impl Node {
    /// Lists posts or group messages, newest first.
    pub async fn list_timeline(&self, query: TimelineQuery, page: PageRequest) -> Result<Timeline> {
        self.call(move |app| app.list_timeline(&query, &page)).await
    }

    /// Lists the entries that contain every word of `text`. After a large catch-up it first waits
    /// for the search index.
    pub async fn search_entries(
        &self,
        text: String,
        query: EntryQuery,
        page: PageRequest,
    ) -> Result<Timeline> {
        self.complete_search_index().await?;
        self.call(move |app| app.search_entries(&text, &query, &page))
            .await
    }

    /// Returns one entry.
    pub async fn get_entry(&self, entry_id: Hash) -> Result<TimelineEntry> {
        self.complete_search_index().await?;
        self.call(move |app| app.get_entry(entry_id)).await
    }

    /// Deletes one of this user's entries on every honest peer.
    pub async fn delete_entry(&self, entry_id: Hash) -> Result<()> {
        self.complete_search_index().await?;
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

    /// Indexes every entry that has arrived so far. Other calls and sync run between the slices.
    async fn complete_search_index(&self) -> Result<()> {
        let mut end_position = None;
        loop {
            let slice = self.call(|app| {
                app.update_search_index()?;
                Ok((
                    app.store.read_cursor().position,
                    app.store.get_term_backlog(),
                ))
            });
            let (position, backlog) = slice.await?;
            if position - backlog >= position.min(*end_position.get_or_insert(position)) {
                return Ok(());
            }
        }
    }
}
