//! Notifications, threads and the search for people.

use std::time::Duration;

use shardfeed_core::{Hash, UserId};

use crate::app::feed::PageRequest;
use crate::app::social::{NotificationList, PeopleList, PostThread};
use crate::engine::Engine;
use crate::{Node, Result};

const ANSWER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A search waits for a relay for this many intervals, which is 8 s.
const MAX_ANSWER_POLL_COUNT: u32 = 160;

impl Node {
    /// Lists replies, likes and follows by other users, newest first.
    pub async fn list_notifications(&self, page: PageRequest) -> Result<NotificationList> {
        self.call(move |app| app.list_notifications(&page)).await
    }

    /// Marks every notification as read on all of this user's devices.
    pub async fn mark_notifications_read(&self) -> Result<()> {
        self.call(|app| app.mark_notifications_read()).await
    }

    /// Returns the thread around a post, and starts to fetch the rest of it.
    pub async fn get_thread(&self, entry_id: Hash) -> Result<PostThread> {
        self.call(move |app| app.get_thread(entry_id)).await
    }

    /// Replicates a user's profile and posts without a follow.
    pub async fn fetch_user(&self, user_id: UserId) -> Result<()> {
        self.call(move |app| app.fetch_user(user_id)).await
    }

    /// Searches fellow group members and public profiles. It sends `text` to the reachable relays
    /// and waits up to 8 s for an answer.
    pub async fn search_people(&self, text: String) -> Result<PeopleList> {
        let start_search = || {
            let text = text.clone();
            self.call_engine(move |engine| engine.query_directory(&text))
        };
        let mut search_id = start_search().await?;
        while !self.call(|app| app.update_directory_index()).await? {}
        for _ in 0..MAX_ANSWER_POLL_COUNT {
            let Some(id) = search_id else { break };
            let read_state = move |engine: &mut Engine| {
                let has_answer = engine.call(|app| Ok(app.has_directory_answer(id)))?;
                Ok((has_answer, engine.can_query_directory()))
            };
            match self.call_engine(read_state).await? {
                (Some(true), _) | (_, false) => break,
                (Some(false), true) => {}
                (None, true) => search_id = start_search().await?,
            }
            crate::handle::sleep(ANSWER_POLL_INTERVAL).await;
        }
        self.call(move |app| app.finish_people_search(&text, search_id))
            .await
    }
}
