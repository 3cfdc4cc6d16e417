//! Entries, timelines, follows and blocks.

use shardfeed_core::{GroupId, Hash, LogId, UserId};
use shardfeed_node::app::feed::{
    BlockList, Deletion, Entry, EntryList, EntryOrder, EntryQuery, Follow, FollowList, Fork,
    ForkList, ListedUser, NewEntry, PageRequest, Profile, ProfileUpdate, PublishedEntry, Timeline,
    TimelineEntry, TimelineQuery, UnreadCount, UnreadList, UnverifiedHead, UnverifiedHeadList,
};
use shardfeed_node::app::messages::MessageDetails;

use crate::{
    error::Result,
    node::Node,
    scalars::{Count, JsonObject, PurposeSet},
};

#[uniffi::remote(Record)]
struct PageRequest {
    #[uniffi(default = None)]
    limit: Option<Count>,
    #[uniffi(default = None)]
    after: Option<String>,
}

#[uniffi::remote(Record)]
struct NewEntry {
    content: JsonObject,
    #[uniffi(default = None)]
    purpose: Option<String>,
    #[uniffi(default = None)]
    group_id: Option<GroupId>,
}

#[uniffi::remote(Record)]
struct PublishedEntry {
    entry_id: Hash,
    log_id: LogId,
    sequence: u64,
}

#[uniffi::remote(Enum)]
enum EntryOrder {
    Oldest,
    Newest,
    Arrival,
}

#[uniffi::remote(Record)]
struct EntryQuery {
    order: EntryOrder,
    #[uniffi(default = None)]
    author: Option<UserId>,
    #[uniffi(default = None)]
    purpose: Option<String>,
    #[uniffi(default = None)]
    group_id: Option<GroupId>,
    #[uniffi(default = None)]
    log_id: Option<LogId>,
    #[uniffi(default = false)]
    include_excerpts: bool,
}

#[uniffi::remote(Record)]
struct Entry {
    entry_id: Hash,
    author: UserId,
    log_id: LogId,
    sequence: u64,
    timestamp: u64,
    purpose: Option<String>,
    group_id: Option<GroupId>,
    content: JsonObject,
    late: bool,
    is_excerpt: bool,
    resume: Option<String>,
}

#[uniffi::remote(Record)]
struct Deletion {
    entry_id: Hash,
    author: UserId,
    log_id: LogId,
    sequence: u64,
    purpose: Option<String>,
    group_id: Option<GroupId>,
}

#[uniffi::remote(Record)]
struct EntryList {
    entries: Vec<Entry>,
    deletions: Vec<Deletion>,
    next: Option<String>,
    resume: Option<String>,
}

#[uniffi::remote(Record)]
struct TimelineQuery {
    #[uniffi(default = None)]
    author: Option<UserId>,
    #[uniffi(default = None)]
    group_id: Option<GroupId>,
    #[uniffi(default = None)]
    reply_to: Option<Hash>,
    #[uniffi(default = None)]
    order: Option<EntryOrder>,
    #[uniffi(default = None)]
    from: Option<Hash>,
    #[uniffi(default = false)]
    include_excerpts: bool,
    #[uniffi(default = false)]
    only_media: bool,
}

#[uniffi::remote(Record)]
struct TimelineEntry {
    entry: Entry,
    author_name: Option<String>,
    reply_count: Count,
    like_count: Count,
    own_like_id: Option<Hash>,
    stored_elsewhere: bool,
    is_receipt_withdrawn: bool,
    lacks_file: bool,
    forked: bool,
    logical_clock: u64,
    details: MessageDetails,
}

#[uniffi::remote(Record)]
struct Timeline {
    entries: Vec<TimelineEntry>,
    next: Option<String>,
    lacks_history: bool,
}

#[uniffi::remote(Record)]
struct Profile {
    user_id: UserId,
    name: Option<String>,
    about: Option<String>,
}

#[uniffi::remote(Record)]
struct ProfileUpdate {
    #[uniffi(default = None)]
    name: Option<String>,
    #[uniffi(default = None)]
    about: Option<String>,
}

#[uniffi::remote(Record)]
struct Follow {
    user_id: UserId,
    purposes: Option<PurposeSet>,
}

#[uniffi::remote(Record)]
struct FollowList {
    follows: Vec<Follow>,
    next: Option<String>,
}

#[uniffi::remote(Record)]
struct ListedUser {
    user_id: UserId,
}

#[uniffi::remote(Record)]
struct BlockList {
    blocks: Vec<ListedUser>,
    next: Option<String>,
}

#[uniffi::remote(Record)]
struct Fork {
    log_id: LogId,
    author: UserId,
    sequence: u64,
}

#[uniffi::remote(Record)]
struct ForkList {
    forks: Vec<Fork>,
    next: Option<String>,
}

#[uniffi::remote(Record)]
struct UnverifiedHead {
    author: UserId,
    sequence: u64,
}

#[uniffi::remote(Record)]
struct UnverifiedHeadList {
    heads: Vec<UnverifiedHead>,
    next: Option<String>,
}

#[uniffi::remote(Record)]
struct UnreadCount {
    group_id: GroupId,
    unread_count: u64,
}

#[uniffi::remote(Record)]
struct UnreadList {
    groups: Vec<UnreadCount>,
    next: Option<String>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Appends an entry and returns once it is durable.
    async fn publish_entry(&self, entry: NewEntry) -> Result<PublishedEntry> {
        Ok(self.0.publish_entry(entry).await?)
    }

    /// Appends all of `entries` or none.
    async fn publish_entries(&self, entries: Vec<NewEntry>) -> Result<Vec<PublishedEntry>> {
        Ok(self.0.publish_entries(entries).await?)
    }

    /// Deletes one of this user's entries on every peer.
    async fn delete_entry(&self, entry_id: Hash) -> Result<()> {
        Ok(self.0.delete_entry(entry_id).await?)
    }

    /// Returns one entry.
    async fn get_entry(&self, entry_id: Hash) -> Result<TimelineEntry> {
        Ok(self.0.get_entry(entry_id).await?)
    }

    /// Lists the entries that match `query`.
    async fn list_entries(&self, query: EntryQuery, page: PageRequest) -> Result<EntryList> {
        Ok(self.0.list_entries(query, page).await?)
    }

    /// Lists posts or messages, newest first.
    async fn list_timeline(&self, query: TimelineQuery, page: PageRequest) -> Result<Timeline> {
        Ok(self.0.list_timeline(query, page).await?)
    }

    /// Lists the entries that contain every word of `text`.
    async fn search_entries(
        &self,
        text: String,
        query: EntryQuery,
        page: PageRequest,
    ) -> Result<Timeline> {
        Ok(self.0.search_entries(text, query, page).await?)
    }

    /// Lists forked logs.
    async fn list_forks(&self, page: PageRequest) -> Result<ForkList> {
        Ok(self.0.list_forks(page).await?)
    }

    /// Lists the users whose root may have a fork that this device can neither prove nor rule out.
    async fn list_unverified_heads(&self, page: PageRequest) -> Result<UnverifiedHeadList> {
        Ok(self.0.list_unverified_heads(page).await?)
    }

    /// Changes the fields of this user's profile that `update` sets.
    async fn update_profile(&self, update: ProfileUpdate) -> Result<Profile> {
        Ok(self.0.update_profile(update).await?)
    }

    /// Returns a user's newest profile.
    async fn get_profile(&self, user_id: UserId) -> Result<Profile> {
        Ok(self.0.get_profile(user_id).await?)
    }

    /// Replicates the `purposes` of a user, or every public purpose if null.
    async fn follow_user(&self, user_id: UserId, purposes: Option<Vec<String>>) -> Result<()> {
        Ok(self.0.follow_user(user_id, purposes).await?)
    }

    /// Stops replicating a user's logs.
    async fn unfollow_user(&self, user_id: UserId) -> Result<()> {
        Ok(self.0.unfollow_user(user_id).await?)
    }

    /// Lists the followed users.
    async fn list_follows(&self, page: PageRequest) -> Result<FollowList> {
        Ok(self.0.list_follows(page).await?)
    }

    /// Removes a user's public logs and hides their group messages.
    async fn block_user(&self, user_id: UserId) -> Result<()> {
        Ok(self.0.block_user(user_id).await?)
    }

    /// Removes a block.
    async fn unblock_user(&self, user_id: UserId) -> Result<()> {
        Ok(self.0.unblock_user(user_id).await?)
    }

    /// Lists the blocked users.
    async fn list_blocks(&self, page: PageRequest) -> Result<BlockList> {
        Ok(self.0.list_blocks(page).await?)
    }

    /// Lists the groups that have unread messages.
    async fn list_unread(&self, page: PageRequest) -> Result<UnreadList> {
        Ok(self.0.list_unread(page).await?)
    }

    /// Marks a group's messages as read.
    async fn mark_read(&self, group_id: GroupId) -> Result<()> {
        Ok(self.0.mark_read(group_id).await?)
    }
}
