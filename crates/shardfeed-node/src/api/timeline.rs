//! Timelines, search, profiles and unread counts.

use std::ops::ControlFlow;

use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_store::ContentEntry;

use crate::app::feed::{
    EntryQuery, PageRequest, Profile, ProfileUpdate, Timeline, TimelineEntry, TimelineQuery,
    UnreadList,
};
use crate::engine::Engine;
use crate::{App, Node, Result};

/// A page of search results ends early once its content reaches this size.
const SEARCH_PAGE_BYTES_MAX: usize = 8 << 20;

impl Node {
    /// Lists posts or group messages, newest first. During a catch-up, the group that was listed last
    /// is fetched before the others.
    pub async fn list_timeline(&self, query: TimelineQuery, page: PageRequest) -> Result<Timeline> {
        if let Some(group_id) = query.group_id {
            let set_viewed = move |engine: &mut Engine| {
                engine.set_viewed_group(group_id);
                Ok(())
            };
            self.call_engine(set_viewed).await?;
        }
        self.call_in_steps((), move |app, ()| {
            Ok(
                match query.reply_to.is_some()
                    || app.prepare_list(&app.create_timeline_filter(&query))?
                {
                    true => ControlFlow::Break(app.list_timeline(&query, &page)?),
                    false => ControlFlow::Continue(()),
                },
            )
        })
        .await
    }

    /// Repeats `run_step` until it breaks, starting from `state`. Other calls and sync run between
    /// the steps.
    pub(super) async fn call_in_steps<State: Send + 'static, T: Send + 'static>(
        &self,
        mut state: State,
        run_step: impl Fn(&mut App, State) -> Result<ControlFlow<T, State>> + Clone + Send + 'static,
    ) -> Result<T> {
        loop {
            let run_step = run_step.clone();
            match self.call(move |app| run_step(app, state)).await? {
                ControlFlow::Break(output) => return Ok(output),
                ControlFlow::Continue(next) => state = next,
            }
        }
    }

    /// Runs `operation` on the entry with `entry_id`.
    async fn call_with_entry<T: Send + 'static>(
        &self,
        entry_id: Hash,
        operation: fn(&mut App, &ContentEntry) -> Result<T>,
    ) -> Result<T> {
        self.call_in_steps(None, move |app, after| {
            Ok(match app.run_lookup_step(entry_id, after)? {
                ControlFlow::Break(item) => ControlFlow::Break(operation(app, &item)?),
                ControlFlow::Continue(next) => ControlFlow::Continue(Some(next)),
            })
        })
        .await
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
        while !self.call(App::prepare_search).await? {}
        loop {
            let (text, query) = (text.clone(), query.clone());
            let Timeline {
                entries: matches,
                next,
                ..
            } = self
                .call(move |app| app.search_entries(&text, &query, &page))
                .await?;
            entries.extend(matches);
            let content_bytes: usize = entries
                .iter()
                .map(|item| item.entry.content.get().len())
                .sum();
            if next.is_none() || entries.len() == limit || content_bytes >= SEARCH_PAGE_BYTES_MAX {
                return Ok(Timeline {
                    entries,
                    next,
                    ..Timeline::default()
                });
            }
            page = PageRequest {
                limit: Some(limit - entries.len()),
                after: next,
            };
        }
    }

    /// Returns one entry.
    pub async fn get_entry(&self, entry_id: Hash) -> Result<TimelineEntry> {
        self.call_with_entry(entry_id, App::describe_entry).await
    }

    /// Deletes one of this user's entries on every honest peer.
    pub async fn delete_entry(&self, entry_id: Hash) -> Result<()> {
        loop {
            match self.try_delete_entry(entry_id).await {
                Err(error) if error.is_disk_full() => {
                    if !self
                        .call(|app| Ok(app.store.shrink_disk_reserve()?))
                        .await?
                    {
                        return Err(error);
                    }
                }
                result => return result,
            }
        }
    }

    async fn try_delete_entry(&self, entry_id: Hash) -> Result<()> {
        match self
            .call_with_entry(entry_id, App::delete_shown_entry)
            .await
        {
            Err(crate::Error::NotFound(_)) => {
                self.call(move |app| app.delete_hidden_entry(entry_id))
                    .await
            }
            result => result,
        }
    }

    /// See [`App::update_profile`](crate::App::update_profile).
    pub async fn update_profile(&self, update: ProfileUpdate) -> Result<Profile> {
        self.call(move |app| app.update_profile(&update)).await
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
