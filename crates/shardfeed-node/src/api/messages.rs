//! Edits, reactions, votes, announcements, forwarding, reports, the labels of users and the files of chats.

use std::collections::BTreeMap;

use shardfeed_core::{BlobId, GroupId, Hash, UserId};

use crate::app::feed::{Audience, NewEntry, PublishedEntry};
use crate::app::groups::ChatFileUsage;
use crate::app::messages::{Announcement, MemberResponse, Report, UserLabel};
use crate::{App, BlobLocation, Node, Result};

impl Node {
    /// Replaces the text of one of this user's messages for every member, and marks it as edited.
    pub async fn edit_message(&self, entry_id: Hash, text: String) -> Result<()> {
        self.call(move |app| app.edit_message(entry_id, &text))
            .await
    }

    /// Deletes one of this user's messages, and leaves a `recalled` event in its position.
    pub async fn recall_message(&self, entry_id: Hash) -> Result<()> {
        match self.call(move |app| app.recall_message(entry_id)).await {
            Err(error) if error.is_disk_full() => self.delete_entry(entry_id).await,
            result => result,
        }
    }

    /// Sets this user's reaction to a message, or withdraws it with `None`.
    pub async fn set_reaction(&self, entry_id: Hash, emoji: Option<String>) -> Result<()> {
        self.call(move |app| app.set_reaction(entry_id, emoji.as_deref()))
            .await
    }

    /// Replaces this user's vote in a poll. Empty `option_indexes` withdraw it.
    pub async fn set_vote(&self, entry_id: Hash, option_indexes: Vec<u32>) -> Result<()> {
        self.call(move |app| app.set_vote(entry_id, &option_indexes))
            .await
    }

    /// Adds or changes this user's row in a sign-up list, or withdraws it with `None`.
    pub async fn set_sign_up(&self, entry_id: Hash, note: Option<String>) -> Result<()> {
        self.call(move |app| app.set_sign_up(entry_id, note.as_deref()))
            .await
    }

    /// Tells the members that this user has read the present text of a message.
    pub async fn confirm_message(&self, entry_id: Hash) -> Result<()> {
        self.call(move |app| app.confirm_message(entry_id)).await
    }

    /// Lists the users who have reacted to, voted in, signed up for or confirmed a message.
    pub async fn list_responses(&self, entry_id: Hash) -> Result<Vec<MemberResponse>> {
        self.call(move |app| app.list_responses(entry_id)).await
    }

    /// Returns the votes, the sign-ups or else the confirmations of a message as CSV.
    pub async fn export_responses(&self, entry_id: Hash) -> Result<String> {
        self.call(move |app| app.export_responses(entry_id)).await
    }

    /// Pins the message `entry_id` as the group's announcement, or unpins it with `None`.
    pub async fn set_announcement(&self, group_id: GroupId, entry_id: Option<Hash>) -> Result<()> {
        self.call(move |app| app.set_announcement(group_id, entry_id))
            .await
    }

    /// Returns the group's announcement, unless its message is deleted, hidden or not on this device yet.
    pub async fn get_announcement(&self, group_id: GroupId) -> Result<Option<Announcement>> {
        self.call(move |app| app.get_announcement(group_id)).await
    }

    /// Reports a message to the admins of its group. Only they can read which one, and `reason`.
    pub async fn report_message(&self, entry_id: Hash, reason: String) -> Result<()> {
        self.call(move |app| app.report_message(entry_id, &reason))
            .await
    }

    /// Lists the group's open reports, newest first. Only admins may.
    pub async fn list_reports(&self, group_id: GroupId) -> Result<Vec<Report>> {
        self.call(move |app| app.list_reports(group_id)).await
    }

    /// Marks a report as handled, for all admins.
    pub async fn close_report(&self, group_id: GroupId, report_id: Hash) -> Result<()> {
        self.call(move |app| app.close_report(group_id, report_id))
            .await
    }

    /// Stops the messages and edits of the member `user_id`, who is shown `reason`. `None` ends that.
    pub async fn set_member_muted(
        &self,
        group_id: GroupId,
        user_id: UserId,
        reason: Option<String>,
    ) -> Result<()> {
        self.call(move |app| app.set_member_muted(group_id, user_id, reason.as_deref()))
            .await
    }

    /// Sets this user's name in one group, or returns to that of the profile with `None`.
    pub async fn set_nickname(&self, group_id: GroupId, nickname: Option<String>) -> Result<()> {
        self.call(move |app| app.set_nickname(group_id, nickname.as_deref()))
            .await
    }

    /// Sets the name under which this user's devices show `user_id`, or removes it with `None`.
    pub async fn set_remark(&self, user_id: UserId, remark: Option<String>) -> Result<()> {
        self.call(move |app| app.set_remark(user_id, remark.as_deref()))
            .await
    }

    /// Sets this user's public photo, or removes it with `None`. It is a JPEG, PNG or WebP file of at
    /// most 4,096 bytes once its metadata is removed.
    pub async fn set_profile_photo(&self, bytes: Option<Vec<u8>>) -> Result<()> {
        let bytes = bytes.map(super::media::remove_photo_metadata).transpose()?;
        self.call(move |app| app.set_profile_photo(bytes)).await
    }

    /// Returns the remark, nickname, name and photo of each of `user_ids`, and whether another user's
    /// name looks the same.
    pub async fn list_user_labels(
        &self,
        user_ids: Vec<UserId>,
        group_id: Option<GroupId>,
    ) -> Result<Vec<UserLabel>> {
        self.call(move |app| app.list_user_labels(&user_ids, group_id))
            .await
    }

    /// Lists the chats that have files on this device, the largest first.
    pub async fn list_chat_file_usage(&self) -> Result<Vec<ChatFileUsage>> {
        self.call(App::list_chat_file_usage).await
    }

    /// Deletes a chat's files from this device only, and returns what was deleted. The files that may be
    /// the last copy stay unless `include_last_copies` is true.
    pub async fn free_chat_files(
        &self,
        group_id: GroupId,
        include_last_copies: bool,
    ) -> Result<ChatFileUsage> {
        self.call_engine(move |engine| {
            let mut files = engine.call(|app| app.list_chat_files(group_id))?;
            files.retain(|file| include_last_copies || !file.may_be_last_copy);
            (files.iter()).try_for_each(|file| engine.delete_file(file.blob_id))?;
            Ok(ChatFileUsage::new(group_id, &files))
        })
        .await
    }

    /// Declines every invitation from a stranger, blocks the inviters, and returns their number.
    pub async fn block_inviting_strangers(&self) -> Result<usize> {
        self.call(|app| app.block_inviting_strangers()).await
    }

    /// Sends the present text and the files of a message to the chat `group_id`, as this user's message.
    /// Each file is stored again for that group, after it is fetched if this device lacks it.
    pub async fn forward_message(
        &self,
        entry_id: Hash,
        group_id: GroupId,
    ) -> Result<PublishedEntry> {
        let (source_id, mut content) = self
            .call(move |app| {
                app.require_posting_right(group_id)?;
                app.build_forwarded_content(entry_id)
            })
            .await?;
        let mut copies = BTreeMap::<BlobId, BlobId>::new();
        let attachments = content
            .get_mut("attachments")
            .and_then(|value| value.as_array_mut());
        for attachment in attachments.into_iter().flatten() {
            let Some(blob_id) = attachment["blob_id"]
                .as_str()
                .and_then(|id| id.parse().ok())
            else {
                continue;
            };
            let copy_id = match copies.get(&blob_id) {
                Some(copy_id) => *copy_id,
                None => self.copy_blob(blob_id, source_id, group_id).await?,
            };
            copies.insert(blob_id, copy_id);
            attachment["blob_id"] = copy_id.to_string().into();
        }
        self.publish_entry(NewEntry::new(Audience::Group(group_id), &content))
            .await
    }

    async fn copy_blob(
        &self,
        blob_id: BlobId,
        source_id: GroupId,
        group_id: GroupId,
    ) -> Result<BlobId> {
        // A message must not make its forwarder disclose a private file of a third group.
        let is_foreign = move |app: &mut App| {
            let mut group_ids = app.list_known_group_ids().into_iter();
            let source_ids = app.list_merged_groups(source_id);
            Ok(group_ids.any(|id| blob_id.is_in_group(id) && !source_ids.contains(&id)))
        };
        if self.call(is_foreign).await? {
            return Err(crate::Error::Forbidden(format!(
                "file {blob_id} belongs to another group than the message"
            )));
        }
        let mut reader = self.open_blob(blob_id, BlobLocation::default()).await?;
        let mut writer = self.create_blob(Some(group_id)).await?;
        // The attachment states the size of these bytes.
        writer.keep_metadata();
        while let Some(chunk) = reader.read_chunk().await? {
            writer.write_bytes(&chunk).await?;
        }
        writer.finish().await
    }
}
