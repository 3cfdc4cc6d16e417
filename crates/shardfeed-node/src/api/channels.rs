//! A community's official channels and urgent notices.

use shardfeed_core::Hash;

use crate::app::community::{
    NewOfficialPost, OfficialChannel, OfficialPostList, OfficialPostQuery,
};
use crate::app::feed::{PageRequest, PublishedEntry};
use crate::{Node, Result};

impl Node {
    /// Lists the channel of the whole community, then those of the villages that this user reads.
    pub async fn list_official_channels(&self) -> Result<Vec<OfficialChannel>> {
        self.call(|app| app.list_official_channels()).await
    }

    /// Lists the posts and urgent notices of the channels that this user reads, newest first.
    pub async fn list_official_posts(
        &self,
        query: OfficialPostQuery,
        page: PageRequest,
    ) -> Result<OfficialPostList> {
        self.call(move |app| app.list_official_posts(&query, &page))
            .await
    }

    /// Publishes a post or a warning as an officer or as the office. It works offline.
    pub async fn publish_official_post(&self, post: NewOfficialPost) -> Result<PublishedEntry> {
        self.call(move |app| app.publish_official_post(&post)).await
    }

    /// Publishes the all-clear of the warning `warning_id`.
    pub async fn end_warning(&self, warning_id: Hash, text: String) -> Result<PublishedEntry> {
        self.call(move |app| app.end_warning(warning_id, &text))
            .await
    }

    /// Marks up to 1,000 official posts as read on this device.
    pub async fn mark_official_posts_read(&self, entry_ids: Vec<Hash>) -> Result<()> {
        self.call(move |app| app.mark_official_posts_read(&entry_ids))
            .await
    }
}
