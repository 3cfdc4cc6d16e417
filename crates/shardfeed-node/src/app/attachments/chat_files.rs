//! The space that each chat's files take on this device.

use serde::Serialize;
use shardfeed_core::group::Standing;
use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::BlobArea;

use super::Keeper;
use crate::app::membership::{GroupState, MemberRole};
use crate::{App, Result};

/// The files of one chat on this device.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, utoipa::ToSchema)]
pub struct ChatFileUsage {
    /// The chat.
    #[schema(value_type = String)]
    pub group_id: GroupId,
    /// The number of files.
    pub file_count: u64,
    /// Their size on disk.
    pub file_bytes: u64,
    /// How many of them may be the last copy, or cannot be fetched again.
    pub last_copy_count: u64,
    /// The size of those.
    pub last_copy_bytes: u64,
}

/// One file of a chat.
pub(crate) struct ChatFile {
    pub(crate) blob_id: BlobId,
    byte_count: u64,
    pub(crate) may_be_last_copy: bool,
}

impl ChatFileUsage {
    pub(crate) fn new(group_id: GroupId, files: &[ChatFile]) -> Self {
        let last_copies = files.iter().filter(|file| file.may_be_last_copy);
        Self {
            group_id,
            file_count: files.len() as u64,
            file_bytes: files.iter().map(|file| file.byte_count).sum(),
            last_copy_count: last_copies.clone().count() as u64,
            last_copy_bytes: last_copies.map(|file| file.byte_count).sum(),
        }
    }

    /// Returns a key that sorts the largest chat first.
    pub fn get_sort_key(&self) -> (u64, GroupId) {
        (!self.file_bytes, self.group_id)
    }
}

impl App {
    /// Lists the chats that have files on this device, the largest first.
    pub fn list_chat_file_usage(&mut self) -> Result<Vec<ChatFileUsage>> {
        let mut usages = Vec::new();
        for group in self.list_groups()? {
            let files = self.list_chat_files(group.group_id)?;
            usages.extend((!files.is_empty()).then(|| ChatFileUsage::new(group.group_id, &files)));
        }
        usages.sort_by_key(ChatFileUsage::get_sort_key);
        Ok(usages)
    }

    /// Lists the files of a chat on this device, except uploads that await their message.
    pub(crate) fn list_chat_files(&mut self, group_id: GroupId) -> Result<Vec<ChatFile>> {
        let group = self.get_group(group_id)?;
        if group.is_deleted || group.role == Some(MemberRole::Mirror) {
            return Ok(Vec::new());
        }
        self.run_pending_scan()?;
        let can_fetch = group.state == GroupState::Member && self.require_active_device().is_ok();
        let (blobs, mut files) = (self.store.get_blobs().clone(), Vec::new());
        for merged_id in self.list_merged_groups(group_id) {
            for blob_id in blobs.list_group_files(merged_id) {
                let sizes = BlobArea::READABLE.map(|area| blobs.get_file_bytes((area, blob_id)));
                if !blobs.is_unattached_upload(blob_id) && sizes.iter().any(Option::is_some) {
                    files.push(ChatFile {
                        blob_id,
                        byte_count: sizes.into_iter().flatten().sum(),
                        may_be_last_copy: !can_fetch
                            || !self.has_other_holder(merged_id, blob_id)?,
                    });
                }
            }
        }
        Ok(files)
    }

    /// Whether another node of the group is responsible for `blob_id`: the keeper of this user's file, or
    /// the author of a cached one. The user's other devices do not count, because they report no loss.
    fn has_other_holder(&mut self, group_id: GroupId, blob_id: BlobId) -> Result<bool> {
        let mut references = self.list_blob_references(blob_id)?;
        references.retain(|reference| reference.entry.get_group_id() == Some(group_id));
        // The author may have freed its own copy because this device confirmed one.
        if references.iter().any(|reference| reference.kept_bytes > 0) {
            return Ok(false);
        }
        let user_id = self.get_user_id();
        let is_reliable = |keeper: &Keeper| match keeper {
            Keeper::Mirror(_) => true,
            Keeper::Member(author) => author.membership.user_id != user_id,
            Keeper::Device | Keeper::Relay(_) => false,
        };
        if references.iter().any(|reference| reference.is_own) {
            return Ok(
                (references.iter()).any(|reference| reference.keepers.iter().any(is_reliable))
            );
        }
        let history = self.load_membership_history(group_id)?;
        for reference in references {
            if let Some(log) =
                (self.store).get_log(&reference.entry.topic, &reference.entry.log_id)?
                && let Standing::Active(..) = history.roster.get_user_standing(&log.author)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
