//! The user's devices and recovery phrase.

use shardfeed_core::{DeviceId, Hash, crypto::EncryptionKey, tree::RecoveryPhrase};

use crate::{
    Node, Result,
    app::feed::{LateEntryList, PageRequest},
    app::identity::{DeviceView, IdentitySource, LinkCode},
};

impl Node {
    /// Lists every device that was ever linked, ordered by id.
    pub async fn list_devices(&self) -> Result<Vec<DeviceView>> {
        self.call(|app| app.list_devices_with_activity()).await
    }

    /// Issues a single-use code for a new device. Only the primary device can.
    pub async fn create_link_code(&self) -> Result<LinkCode> {
        self.call(|app| app.create_link_code()).await
    }

    /// Links a device by its public keys. Only the primary device can.
    pub async fn link_device(
        &self,
        name: String,
        device_id: DeviceId,
        encryption_key: EncryptionKey,
    ) -> Result<()> {
        self.call(move |app| app.link_device(&name, device_id, encryption_key))
            .await
    }

    /// Sets the name of a device, or removes it if `name` is empty.
    pub async fn rename_device(&self, device_id: DeviceId, name: String) -> Result<()> {
        self.call(move |app| app.rename_device(device_id, &name))
            .await
    }

    /// Takes a trusted device out of use. Its entries stay visible. A suspended one is revoked instead.
    pub async fn retire_device(&self, device_id: DeviceId) -> Result<()> {
        self.call(move |app| app.retire_device(device_id)).await
    }

    /// Shuts out a lost or stolen device. No further entry of it is shown.
    pub async fn revoke_device(&self, device_id: DeviceId) -> Result<()> {
        self.call(move |app| app.revoke_device(device_id)).await
    }

    /// See [`App::revoke_device_with_links`](crate::App::revoke_device_with_links).
    pub async fn revoke_device_with_links(
        &self,
        device_id: DeviceId,
        include_linked: bool,
    ) -> Result<Vec<DeviceId>> {
        self.call(move |app| app.revoke_device_with_links(device_id, include_linked))
            .await
    }

    /// Records that the user still has a suspended or replaced device, and ends its suspension.
    pub async fn confirm_device(&self, device_id: DeviceId) -> Result<()> {
        self.call(move |app| app.confirm_device(device_id)).await
    }

    /// See [`App::list_late_entries`](crate::App::list_late_entries).
    pub async fn list_late_entries(&self, page: PageRequest) -> Result<LateEntryList> {
        self.call(move |app| app.list_late_entries(&page)).await
    }

    /// See [`App::keep_late_entries`](crate::App::keep_late_entries).
    pub async fn keep_late_entries(&self, entry_ids: Vec<Hash>) -> Result<()> {
        self.call(move |app| app.keep_late_entries(&entry_ids))
            .await
    }

    /// See [`App::delete_late_entries`](crate::App::delete_late_entries).
    pub async fn delete_late_entries(&self, entry_ids: Vec<Hash>) -> Result<()> {
        self.call(move |app| app.delete_late_entries(&entry_ids))
            .await
    }

    /// See [`App::ignore_late_deletions`](crate::App::ignore_late_deletions).
    pub async fn ignore_late_deletions(&self, entry_ids: Vec<Hash>) -> Result<()> {
        self.call(move |app| app.ignore_late_deletions(&entry_ids))
            .await
    }

    /// Links or recovers a running device that has stored at most a profile, and discards its unused user.
    pub async fn join_user(&self, source: IdentitySource) -> Result<()> {
        self.call_engine(|engine| engine.join_user(source, false))
            .await
    }

    /// Like [`Self::join_user`], but first erases whatever this device holds of its current user.
    pub async fn replace_user(&self, source: IdentitySource) -> Result<()> {
        self.call_engine(|engine| engine.join_user(source, true))
            .await?;
        // The files are deleted only after that commit. The join stands even if this wait fails.
        while let Ok(true) = self.call(|app| Ok(app.is_deleting_user_files())).await {}
        Ok(())
    }

    /// Makes this device the primary.
    pub async fn claim_primary(&self, phrase: RecoveryPhrase) -> Result<()> {
        self.call(move |app| app.claim_primary(&phrase)).await
    }

    /// See [`App::unlock_keyring`](crate::App::unlock_keyring).
    pub async fn unlock_keyring(&self, phrase: RecoveryPhrase) -> Result<()> {
        self.call(move |app| app.unlock_keyring(&phrase)).await
    }

    /// Returns the recovery phrase, until its backup is confirmed.
    pub async fn get_recovery_phrase(&self) -> Result<RecoveryPhrase> {
        self.call(|app| app.get_recovery_phrase()).await
    }

    /// Erases the recovery phrase from this device.
    pub async fn confirm_recovery_phrase(&self) -> Result<()> {
        self.call(|app| app.confirm_recovery_phrase()).await
    }
}
