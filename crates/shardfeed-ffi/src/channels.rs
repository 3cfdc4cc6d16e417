//! A community's official channels and urgent notices.

use shardfeed_core::{Hash, UserId};
use shardfeed_node::app::community::{
    NewOfficialPost, OfficialChannel, OfficialPost, OfficialPostKind, OfficialPostList,
    OfficialPostQuery,
};
use shardfeed_node::app::feed::{PageRequest, PublishedEntry};

use crate::{error::Result, node::Node};

#[uniffi::remote(Enum)]
enum OfficialPostKind {
    Post,
    Warning,
    ExpiredWarning,
    EndedWarning,
    AllClear,
}

#[uniffi::remote(Record)]
struct OfficialPost {
    entry_id: Hash,
    kind: OfficialPostKind,
    village_id: Option<u32>,
    author: UserId,
    author_name: String,
    author_title: Option<String>,
    text: String,
    issued_at: u64,
    expires_at: Option<u64>,
    ended_at: Option<u64>,
    warning_id: Option<Hash>,
    is_forked: bool,
    is_read: bool,
}

#[uniffi::remote(Record)]
struct OfficialPostList {
    posts: Vec<OfficialPost>,
    next: Option<String>,
}

#[uniffi::remote(Record)]
struct OfficialChannel {
    village_id: Option<u32>,
    name: String,
    can_post: bool,
    unread_count: u64,
    last_post: Option<OfficialPost>,
}

#[uniffi::remote(Record)]
struct NewOfficialPost {
    text: String,
    #[uniffi(default = None)]
    village_id: Option<u32>,
    #[uniffi(default = false)]
    is_urgent: bool,
    #[uniffi(default = None)]
    valid_minutes: Option<u32>,
}

#[uniffi::remote(Record)]
struct OfficialPostQuery {
    #[uniffi(default = None)]
    village_id: Option<u32>,
    #[uniffi(default = false)]
    is_community_wide: bool,
    #[uniffi(default = false)]
    is_urgent: bool,
    #[uniffi(default = false)]
    is_unread: bool,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Lists the channel of the whole community, then those of the villages that this user reads.
    async fn list_official_channels(&self) -> Result<Vec<OfficialChannel>> {
        Ok(self.0.list_official_channels().await?)
    }

    /// Lists the posts and urgent notices of the channels that this user reads, newest first.
    async fn list_official_posts(
        &self,
        query: OfficialPostQuery,
        page: PageRequest,
    ) -> Result<OfficialPostList> {
        Ok(self.0.list_official_posts(query, page).await?)
    }

    /// Publishes a post or a warning as an officer or as the office. It works offline.
    async fn publish_official_post(&self, post: NewOfficialPost) -> Result<PublishedEntry> {
        Ok(self.0.publish_official_post(post).await?)
    }

    /// Publishes the all-clear of the warning `warning_id`.
    async fn end_warning(&self, warning_id: Hash, text: String) -> Result<PublishedEntry> {
        Ok(self.0.end_warning(warning_id, text).await?)
    }

    /// Marks up to 1,000 official posts as read on this device.
    async fn mark_official_posts_read(&self, entry_ids: Vec<Hash>) -> Result<()> {
        Ok(self.0.mark_official_posts_read(entry_ids).await?)
    }
}
