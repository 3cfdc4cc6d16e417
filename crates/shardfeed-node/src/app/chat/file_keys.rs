//! What the transfer of files needs to know of a group.

use shardfeed_core::blob::BlobSeal;
use shardfeed_core::group::Role;
use shardfeed_core::log::PayloadHeader;
use shardfeed_core::{BlobId, GroupId, Hash, Secret, Topic};
use shardfeed_store::{ContentEntry, LogKind};

use crate::app::attachments::{Keeper, LocalCopy};
use crate::app::membership::GroupState;
use crate::{App, Result};

/// The keys of the current epoch under which a group's file messages travel.
pub(crate) struct FileKeys {
    /// Between members. A mirror lacks it.
    pub(crate) member_key: Option<Secret>,
    /// Between a member and a mirror.
    pub(crate) mirror_key: Secret,
}

impl App {
    /// Fails unless this node is a member or a mirror. Returns `None` while it lacks the epoch.
    pub(crate) fn derive_file_keys(&mut self, group_id: GroupId) -> Result<Option<FileKeys>> {
        self.recompute_outdated_group_state(group_id)?;
        let record = self.get_stored_group(group_id)?;
        record.require_role(Role::Mirror)?;
        Ok(record.get_current_key().map(|key| FileKeys {
            member_key: key.derive_file_key(),
            mirror_key: key.derive_sync_key().derive_secret("mirror file key", &[]),
        }))
    }

    /// Returns the seal between this node's copy of the attachment `blob_id` and the sealed form. A mirror
    /// has none, also if it keeps keys from its time as a member.
    pub(crate) fn derive_blob_seal(
        &self,
        item: &ContentEntry,
        blob_id: BlobId,
    ) -> Option<BlobSeal> {
        match self.is_file_mirror(item.log.get_group_id()?) {
            true => None,
            false => self.derive_plain_file_seal(item, blob_id),
        }
    }

    /// Returns the seal of the attachment `blob_id` of a message that this device can read.
    pub(crate) fn derive_plain_file_seal(
        &self,
        item: &ContentEntry,
        blob_id: BlobId,
    ) -> Option<BlobSeal> {
        let keys = &self.get_stored_group(item.log.get_group_id()?).ok()?.keys;
        let (_, body) = PayloadHeader::split_payload(&item.entry.payload).ok()?;
        let (_, key) = keys
            .iter()
            .find(|(_, key)| key.open_content(&item.log.author, body).is_some())?;
        Some(BlobSeal::new(&key.derive_file_key()?, blob_id))
    }

    /// Opens the attachment `blob_id` of an entry in `group_id`. It may have been uploaded to another
    /// group of the same direct conversation.
    pub(crate) fn open_attachment(&self, blob_id: BlobId, group_id: Option<GroupId>) -> LocalCopy {
        let find_file_group = |group_id| match blob_id.is_in_group(group_id) {
            true => Some(group_id),
            false => (self.list_merged_groups(group_id).into_iter())
                .find(|merged_id| blob_id.is_in_group(*merged_id)),
        };
        let blobs = self.store.get_blobs().clone();
        LocalCopy::new(blobs, blob_id, group_id.and_then(find_file_group))
    }

    /// Returns a value that changes with the group's roster.
    pub(crate) fn get_roster_fingerprint(&self, group_id: GroupId) -> Option<Hash> {
        Some(self.get_stored_group(group_id).ok()?.membership_fingerprint)
    }

    /// Returns the name under which this member confirms a file of the group.
    pub(crate) fn get_own_keeper(&self, group_id: GroupId) -> Keeper {
        self.get_own_author(group_id)
            .map_or(Keeper::Device, Keeper::Member)
    }

    /// A removed keeper deletes its copies, also if it is added again later.
    pub(crate) fn is_keeper_on_roster(
        &mut self,
        group_id: GroupId,
        keeper: Keeper,
    ) -> Result<bool> {
        Ok(match keeper {
            _ if !self.groups.registry.contains(&group_id) => true,
            Keeper::Mirror(user_id) => self.list_mirror_ids(group_id)?.contains(&user_id),
            Keeper::Member(author) => self
                .load_membership_history(group_id)?
                .roster
                .may_hold_keys(&author),
            Keeper::Device | Keeper::Relay(_) => true,
        })
    }

    /// Counts the epochs whose messages this device can read.
    pub(crate) fn count_readable_epochs(&self, group_id: GroupId) -> usize {
        let keys = self
            .get_stored_group(group_id)
            .into_iter()
            .flat_map(|record| record.keys.iter());
        keys.filter(|(_, key)| key.can_read()).count()
    }

    /// Whether this node is a mirror of the group.
    pub(crate) fn is_file_mirror(&self, group_id: GroupId) -> bool {
        self.get_stored_group(group_id)
            .is_ok_and(|record| record.role == Role::Mirror)
    }

    /// Whether the user left the group and its messages are deleted.
    pub(crate) fn is_group_purged(&self, group_id: GroupId) -> Result<bool> {
        Ok(self
            .get_stored_group(group_id)
            .is_ok_and(|record| record.state == GroupState::Left)
            && self
                .store
                .list_logs_of_kind(&Topic::Group(group_id), LogKind::Group)?
                .is_empty())
    }

    /// Lists the groups of this device, in every state.
    pub(crate) fn list_known_group_ids(&self) -> Vec<GroupId> {
        self.groups.registry.list_ids()
    }
}
