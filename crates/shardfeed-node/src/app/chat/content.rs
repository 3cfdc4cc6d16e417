//! Sealing and opening group messages.

use shardfeed_core::group::Role;
use shardfeed_core::tree::LeafSpec;
use shardfeed_core::{GroupId, Secret, UserId};

use crate::app::App;
use crate::app::membership::StoredGroup;
use crate::{Error, Result};

impl App {
    /// Encrypts `content` and returns it with this device's message log in the group. It first
    /// starts an epoch if this device holds no secret that every removed party lacks.
    pub(crate) fn seal_group_content(
        &mut self,
        group_id: GroupId,
        content: &[u8],
    ) -> Result<(LeafSpec, Vec<u8>)> {
        // A removal may have been imported since the last commit.
        self.recompute_outdated_group_state(group_id)?;
        self.confirm_restart(group_id)?;
        self.poll_unverified_mirrors(group_id)?;
        let seal_content = |record: &StoredGroup| -> Result<_> {
            record.require_role(Role::Member)?;
            Ok(record
                .get_current_key()
                .and_then(|key| key.seal_content(&record.membership.user_id, content)))
        };
        let mut body = seal_content(self.get_stored_group(group_id)?)?;
        if body.is_none() {
            self.start_epoch(group_id)?;
            body = seal_content(self.get_stored_group(group_id)?)?;
        }
        let body = body.ok_or_else(|| {
            Error::Forbidden(format!(
                "this user is not on the roster of group {group_id}"
            ))
        })?;
        Ok((self.get_message_log_spec(group_id)?, body))
    }

    /// Decrypts a message by `author`. Returns `None` if no held secret opens it.
    pub(crate) fn open_group_content(
        &self,
        group_id: GroupId,
        author: UserId,
        body: &[u8],
    ) -> Result<Option<Vec<u8>>> {
        Ok(self
            .get_stored_group(group_id)?
            .keys
            .open_content(&author, body))
    }

    /// Returns the key for file transfers, or `None` while a member lacks the current epoch.
    pub(crate) fn derive_file_key(&mut self, group_id: GroupId) -> Result<Option<Secret>> {
        self.recompute_outdated_group_state(group_id)?;
        let record = self.get_stored_group(group_id)?;
        record.require_role(Role::Member)?;
        Ok(record
            .get_current_key()
            .and_then(|key| key.derive_file_key()))
    }

    /// Announces this device's message log, which tells the other members that it has joined.
    pub(in crate::app) fn announce_message_log(&mut self, group_id: GroupId) -> Result<()> {
        self.open_log(&self.get_message_log_spec(group_id)?)
            .map(drop)
    }

    /// After a restore, announces the log of the new generation. It tells the other members that this
    /// device may have lost the files that it kept for them.
    pub(in crate::app) fn announce_restore(&mut self, group_id: GroupId) -> Result<()> {
        if self.is_rolled_back()
            && self.is_device_linked()
            && !self.is_own_devices_group(group_id)
            && self
                .get_stored_group(group_id)?
                .require_role(Role::Member)
                .is_ok()
        {
            self.announce_message_log(group_id)?;
        }
        Ok(())
    }

    /// After [`Self::provision_restore`], makes the announcements that each group's next sync would
    /// cause if the node kept running.
    pub fn provision_restore_announcements(&mut self) -> Result<()> {
        (self.list_active_group_ids().into_iter())
            .try_for_each(|group_id| self.announce_restore(group_id))
    }

    pub(in crate::app) fn get_message_log_spec(&self, group_id: GroupId) -> Result<LeafSpec> {
        let record = self.get_stored_group(group_id)?;
        Ok(
            LeafSpec::for_group(group_id, &record.descriptor.derive_announcement_key())
                .with_instance(record.membership.admission),
        )
    }
}
