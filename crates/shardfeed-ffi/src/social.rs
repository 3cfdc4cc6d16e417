//! Notifications, threads, the search for people and the readable export.

use shardfeed_core::{Hash, UserId};
use shardfeed_node::Error;
use shardfeed_node::app::feed::{PageRequest, Profile, TimelineEntry};
use shardfeed_node::app::social::{
    Notification, NotificationKind, NotificationList, PeopleList, Person, PostThread,
};

use crate::{error::Result, node::Node, output_file::OutputFile};

#[uniffi::remote(Enum)]
enum NotificationKind {
    Reply,
    Like,
    Follow,
}

#[uniffi::remote(Record)]
struct Notification {
    kind: NotificationKind,
    user_id: UserId,
    name: Option<String>,
    entry_id: Option<Hash>,
    entry: Option<TimelineEntry>,
    timestamp: u64,
    is_unread: bool,
}

#[uniffi::remote(Record)]
struct NotificationList {
    notifications: Vec<Notification>,
    next: Option<String>,
}

#[uniffi::remote(Record)]
struct PostThread {
    ancestors: Vec<TimelineEntry>,
    entry: Option<TimelineEntry>,
    replies: Vec<TimelineEntry>,
    is_truncated: bool,
}

#[uniffi::remote(Record)]
struct Person {
    profile: Profile,
    is_followed: bool,
    shares_group: bool,
}

#[uniffi::remote(Record)]
struct PeopleList {
    people: Vec<Person>,
    includes_relay: bool,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Lists replies, likes and follows by other users, newest first.
    async fn list_notifications(&self, page: PageRequest) -> Result<NotificationList> {
        Ok(self.0.list_notifications(page).await?)
    }

    /// Marks every notification as read on all of this user's devices.
    async fn mark_notifications_read(&self) -> Result<()> {
        Ok(self.0.mark_notifications_read().await?)
    }

    /// Returns the thread around a post, and starts to fetch the rest of it.
    async fn get_thread(&self, entry_id: Hash) -> Result<PostThread> {
        Ok(self.0.get_thread(entry_id).await?)
    }

    /// Replicates a user's profile and posts without a follow.
    async fn fetch_user(&self, user_id: UserId) -> Result<()> {
        Ok(self.0.fetch_user(user_id).await?)
    }

    /// Searches fellow group members and public profiles. The connected relays learn `text`.
    async fn search_people(&self, text: String) -> Result<PeopleList> {
        Ok(self.0.search_people(text).await?)
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Writes this user's posts, chats and files to a new ZIP archive at `path`, readable in any
    /// browser. Times are shown `utc_offset_minutes` ahead of UTC.
    async fn export_archive(&self, path: String, utc_offset_minutes: i16) -> Result<()> {
        let convert_error = |source| Error::Io {
            operation: format!("write {path}"),
            source,
        };
        let mut export = self.0.start_export(utc_offset_minutes).await?;
        let mut file = OutputFile::create(&path).map_err(convert_error)?;
        while let Some(chunk) = export.read_chunk().await? {
            file.write_chunk(&chunk).await.map_err(convert_error)?;
        }
        Ok(file.commit().await.map_err(convert_error)?)
    }
}
