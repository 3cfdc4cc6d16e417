//! Edits, reactions, votes, announcements, forwarding, reports, the labels of users and the files of chats.

use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::app::feed::{PublishedEntry, TimelineEntry};
use shardfeed_node::app::groups::ChatFileUsage;
use shardfeed_node::app::messages::{
    Announcement, MemberResponse, MessageDetails, Poll, PollOption, Quote, QuoteState, Reaction,
    Report, SignUp, UserLabel,
};

use crate::{error::Result, node::Node, scalars::Count};

#[uniffi::remote(Record)]
struct MessageDetails {
    edited_text: Option<String>,
    quote: Option<Quote>,
    mentions_everyone: bool,
    reactions: Vec<Reaction>,
    poll: Option<Poll>,
    sign_up: Option<SignUp>,
}

#[uniffi::remote(Enum)]
enum QuoteState {
    Shown,
    Deleted,
    Hidden,
    Missing,
}

#[uniffi::remote(Record)]
struct Quote {
    entry_id: Hash,
    state: QuoteState,
    author: Option<UserId>,
    author_name: Option<String>,
    text: Option<String>,
    media_type: Option<String>,
}

#[uniffi::remote(Record)]
struct Reaction {
    emoji: String,
    user_count: Count,
    is_own: bool,
}

#[uniffi::remote(Record)]
struct Poll {
    options: Vec<PollOption>,
    is_multiple_choice: bool,
    voter_count: Count,
}

#[uniffi::remote(Record)]
struct PollOption {
    text: String,
    vote_count: Count,
    is_own: bool,
}

#[uniffi::remote(Record)]
struct SignUp {
    row_count: Count,
    own_note: Option<String>,
}

#[uniffi::remote(Record)]
struct MemberResponse {
    user_id: UserId,
    name: Option<String>,
    emoji: Option<String>,
    option_indexes: Vec<u32>,
    row_number: Option<u32>,
    note: Option<String>,
    is_confirmed: bool,
}

#[uniffi::remote(Record)]
struct Announcement {
    message: TimelineEntry,
    pinned_by: UserId,
    confirmation_count: Count,
    is_confirmed: bool,
}

#[uniffi::remote(Record)]
struct Report {
    report_id: Hash,
    reporter: UserId,
    reporter_name: Option<String>,
    reason: String,
    timestamp: u64,
    message: Quote,
    is_edited: bool,
}

#[uniffi::remote(Record)]
struct UserLabel {
    user_id: UserId,
    remark: Option<String>,
    nickname: Option<String>,
    name: Option<String>,
    photo: Option<String>,
    is_ambiguous: bool,
}

#[uniffi::remote(Record)]
struct ChatFileUsage {
    group_id: GroupId,
    file_count: u64,
    file_bytes: u64,
    last_copy_count: u64,
    last_copy_bytes: u64,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Replaces the text of one of this user's messages for every member, and marks it as edited.
    async fn edit_message(&self, entry_id: Hash, text: String) -> Result<()> {
        Ok(self.0.edit_message(entry_id, text).await?)
    }

    /// Deletes one of this user's messages, and leaves a `recalled` event in its position.
    async fn recall_message(&self, entry_id: Hash) -> Result<()> {
        Ok(self.0.recall_message(entry_id).await?)
    }

    /// Sends the present text and the files of a message to the chat `group_id`, as this user's message.
    async fn forward_message(&self, entry_id: Hash, group_id: GroupId) -> Result<PublishedEntry> {
        Ok(self.0.forward_message(entry_id, group_id).await?)
    }

    /// Sets this user's reaction to a message, or withdraws it with null.
    async fn set_reaction(&self, entry_id: Hash, emoji: Option<String>) -> Result<()> {
        Ok(self.0.set_reaction(entry_id, emoji).await?)
    }

    /// Replaces this user's vote in a poll. Empty `option_indexes` withdraw it.
    async fn set_vote(&self, entry_id: Hash, option_indexes: Vec<u32>) -> Result<()> {
        Ok(self.0.set_vote(entry_id, option_indexes).await?)
    }

    /// Adds or changes this user's row in a sign-up list, or withdraws it with null.
    async fn set_sign_up(&self, entry_id: Hash, note: Option<String>) -> Result<()> {
        Ok(self.0.set_sign_up(entry_id, note).await?)
    }

    /// Tells the members that this user has read the present text of a message.
    async fn confirm_message(&self, entry_id: Hash) -> Result<()> {
        Ok(self.0.confirm_message(entry_id).await?)
    }

    /// Lists the users who have reacted to, voted in, signed up for or confirmed a message.
    async fn list_responses(&self, entry_id: Hash) -> Result<Vec<MemberResponse>> {
        Ok(self.0.list_responses(entry_id).await?)
    }

    /// Returns the votes, the sign-ups or else the confirmations of a message as CSV.
    async fn export_responses(&self, entry_id: Hash) -> Result<String> {
        Ok(self.0.export_responses(entry_id).await?)
    }

    /// Pins the message `entry_id` as the group's announcement, or unpins it with null.
    async fn set_announcement(&self, group_id: GroupId, entry_id: Option<Hash>) -> Result<()> {
        Ok(self.0.set_announcement(group_id, entry_id).await?)
    }

    /// Returns the group's announcement, unless its message is deleted, hidden or not on this device yet.
    async fn get_announcement(&self, group_id: GroupId) -> Result<Option<Announcement>> {
        Ok(self.0.get_announcement(group_id).await?)
    }

    /// Reports a message to the admins of its group. Only they can read which one, and `reason`.
    async fn report_message(&self, entry_id: Hash, reason: String) -> Result<()> {
        Ok(self.0.report_message(entry_id, reason).await?)
    }

    /// Lists the group's open reports, newest first. Only admins may.
    async fn list_reports(&self, group_id: GroupId) -> Result<Vec<Report>> {
        Ok(self.0.list_reports(group_id).await?)
    }

    /// Marks a report as handled, for all admins.
    async fn close_report(&self, group_id: GroupId, report_id: Hash) -> Result<()> {
        Ok(self.0.close_report(group_id, report_id).await?)
    }

    /// Stops the messages and edits of the member `user_id`, who is shown `reason`. Null ends that.
    async fn set_member_muted(
        &self,
        group_id: GroupId,
        user_id: UserId,
        reason: Option<String>,
    ) -> Result<()> {
        Ok(self.0.set_member_muted(group_id, user_id, reason).await?)
    }

    /// Sets this user's name in one group, or returns to that of the profile with null.
    async fn set_nickname(&self, group_id: GroupId, nickname: Option<String>) -> Result<()> {
        Ok(self.0.set_nickname(group_id, nickname).await?)
    }

    /// Sets the name under which this user's devices show `user_id`, or removes it with null.
    async fn set_remark(&self, user_id: UserId, remark: Option<String>) -> Result<()> {
        Ok(self.0.set_remark(user_id, remark).await?)
    }

    /// Sets this user's public photo to a JPEG, PNG or WebP file of at most 4,096 bytes, or removes it with null.
    async fn set_profile_photo(&self, bytes: Option<Vec<u8>>) -> Result<()> {
        Ok(self.0.set_profile_photo(bytes).await?)
    }

    /// Returns the remark, nickname, name and photo of each of `user_ids`, and whether its name is ambiguous.
    #[uniffi::method(default(group_id = None))]
    async fn list_user_labels(
        &self,
        user_ids: Vec<UserId>,
        group_id: Option<GroupId>,
    ) -> Result<Vec<UserLabel>> {
        Ok(self.0.list_user_labels(user_ids, group_id).await?)
    }

    /// Lists the chats that have files on this device, the largest first.
    async fn list_chat_file_usage(&self) -> Result<Vec<ChatFileUsage>> {
        Ok(self.0.list_chat_file_usage().await?)
    }

    /// Deletes a chat's files from this device only, and returns what was deleted.
    #[uniffi::method(default(include_last_copies = false))]
    async fn free_chat_files(
        &self,
        group_id: GroupId,
        include_last_copies: bool,
    ) -> Result<ChatFileUsage> {
        Ok(self
            .0
            .free_chat_files(group_id, include_last_copies)
            .await?)
    }

    /// Declines every invitation from a stranger, blocks the inviters, and returns their number.
    async fn block_inviting_strangers(&self) -> Result<Count> {
        Ok(self.0.block_inviting_strangers().await?)
    }
}
