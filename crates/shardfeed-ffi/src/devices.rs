//! The user's devices and recovery phrase.

use shardfeed_core::{DeviceId, Hash, tree::RecoveryPhrase};
use shardfeed_node::app::feed::{Entry, LateEntry, LateEntryList, PageRequest};
use shardfeed_node::app::identity::{DeviceState, DeviceView, LateKind, LinkCode};

use crate::{error::Result, node::Node};

#[uniffi::remote(Enum)]
enum DeviceState {
    Live,
    Suspended,
    Retired,
    Revoked,
}

#[uniffi::remote(Record)]
struct DeviceView {
    device_id: DeviceId,
    name: Option<String>,
    state: DeviceState,
    is_primary: bool,
    is_local: bool,
    linked_by: Option<DeviceId>,
    needs_review: bool,
    is_replaced: bool,
    last_active: Option<u64>,
}

#[uniffi::remote(Enum)]
enum LateKind {
    Entry,
    Deletion,
    Follow,
    Unfollow,
    Block,
    Unblock,
    DeviceName,
    DefaultMirrors,
    Departure,
    GroupName,
    PostingRestriction,
}

#[uniffi::remote(Record)]
struct LateEntry {
    entry: Entry,
    device_id: DeviceId,
    kind: LateKind,
    #[uniffi(default = None)]
    edited_text: Option<String>,
}

#[uniffi::remote(Record)]
struct LateEntryList {
    entries: Vec<LateEntry>,
    next: Option<String>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Lists the user's devices.
    async fn list_devices(&self) -> Result<Vec<DeviceView>> {
        Ok(self.0.list_devices().await?)
    }

    /// Returns a single-use value for a new device's `NodeOptions.link_code`.
    async fn create_link_code(&self) -> Result<LinkCode> {
        Ok(self.0.create_link_code().await?)
    }

    /// Sets the name of a device.
    async fn rename_device(&self, device_id: DeviceId, name: String) -> Result<()> {
        Ok(self.0.rename_device(device_id, name).await?)
    }

    /// Takes a trusted device out of use. A suspended one is revoked instead.
    async fn retire_device(&self, device_id: DeviceId) -> Result<()> {
        Ok(self.0.retire_device(device_id).await?)
    }

    /// Revokes a lost or stolen device. Afterwards, ask the user to revoke or confirm each device
    /// that is listed with `needs_review`. Returns it and the retired devices that are revoked with it.
    async fn revoke_device(&self, device_id: DeviceId) -> Result<Vec<DeviceId>> {
        Ok(self.0.revoke_device_with_links(device_id, false).await?)
    }

    /// Records that the user still has a suspended or replaced device, and ends its suspension.
    async fn confirm_device(&self, device_id: DeviceId) -> Result<()> {
        Ok(self.0.confirm_device(device_id).await?)
    }

    /// Lists the entries, messages, deletions and settings that revoked or suspended devices wrote beyond their cut-offs.
    async fn list_late_entries(&self, page: PageRequest) -> Result<LateEntryList> {
        Ok(self.0.list_late_entries(page).await?)
    }

    /// Gives late entries effect on every peer, and with an entry those before it in its log.
    async fn keep_late_entries(&self, entry_ids: Vec<Hash>) -> Result<()> {
        Ok(self.0.keep_late_entries(entry_ids).await?)
    }

    /// Undoes late entries on every peer.
    async fn delete_late_entries(&self, entry_ids: Vec<Hash>) -> Result<()> {
        Ok(self.0.delete_late_entries(entry_ids).await?)
    }

    /// Leaves the targets of late deletions as they are, with their replies and likes.
    async fn ignore_late_deletions(&self, entry_ids: Vec<Hash>) -> Result<()> {
        Ok(self.0.ignore_late_deletions(entry_ids).await?)
    }

    /// Makes this device the primary.
    async fn claim_primary(&self, phrase: RecoveryPhrase) -> Result<()> {
        Ok(self.0.claim_primary(phrase).await?)
    }

    /// Opens what only the recovery phrase opens. Call it when the status has `needs_recovery_phrase`.
    async fn unlock_keyring(&self, phrase: RecoveryPhrase) -> Result<()> {
        Ok(self.0.unlock_keyring(phrase).await?)
    }

    /// Returns the recovery phrase until its backup is confirmed.
    async fn get_recovery_phrase(&self) -> Result<RecoveryPhrase> {
        Ok(self.0.get_recovery_phrase().await?)
    }

    /// Returns the same phrase as Chinese characters. Either form recovers the user.
    async fn get_chinese_recovery_phrase(&self) -> Result<String> {
        Ok(self.0.get_recovery_phrase().await?.to_chinese_words())
    }

    /// Erases the recovery phrase from this device.
    async fn confirm_recovery_phrase(&self) -> Result<()> {
        Ok(self.0.confirm_recovery_phrase().await?)
    }
}
