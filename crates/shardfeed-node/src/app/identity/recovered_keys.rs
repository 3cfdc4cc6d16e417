//! The keys that the recovery phrase yields: the keyring key, and the decryption keys that it opens.
//!
//! None of them ever changes, so a copy of the store that held them would read later settings despite
//! a revocation. They are stored only until the first keyring sync. Afterwards the store keeps just the
//! keys of removed devices, to which nothing new is sealed.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::{DecryptionKey, EncryptionKey};
use shardfeed_core::tree::UserKeys;
use shardfeed_core::{DeviceId, LogId};
use shardfeed_store::{IDENTITY_NAMESPACE, Store};

use crate::Result;

shardfeed_store::define_tables! {
    /// Maps a keyring log that ends with settings which only the phrase opens to the device that wrote it.
    const UNOPENED_LOGS: Table<LogId, DeviceId> = ("unopened keyring logs/v1", Copied, User);
    /// The decryption keys of the user's devices.
    pub(super) const DEVICE_KEYS: Table<(), Vec<DecryptionKey>> =
        (IDENTITY_NAMESPACE, Copied, User, b"recovered device keys v1");
}

/// How long after its first sync a running device waits for keyring entries that its peer lacked.
const KEY_LIFETIME: Duration = Duration::from_hours(24);

/// The stored form of the keyring key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct KeyringAccess {
    key: DecryptionKey,
    remaining_time: Duration,
    /// Whether the device has synced with a peer that replicates keyrings. Followers do not.
    pub(super) has_synced: bool,
    /// The devices whose keyring cut-offs a release up to 0.3.0 deferred.
    pub(super) uncut_device_ids: Vec<DeviceId>,
}

impl From<&UserKeys> for KeyringAccess {
    fn from(user: &UserKeys) -> Self {
        Self {
            key: user.keyring_key().clone(),
            remaining_time: KEY_LIFETIME,
            has_synced: false,
            uncut_device_ids: Vec::new(),
        }
    }
}

/// The recovered keys in memory.
#[derive(Default)]
pub(super) struct RecoveredKeys {
    keyring_key: Option<DecryptionKey>,
    /// The running time until `keyring_key` and the keys of live devices are dropped.
    remaining_time: Duration,
    device_keys: Vec<DecryptionKey>,
}

fn load_device_keys(store: &Store) -> Result<Vec<DecryptionKey>> {
    let keys = store.get_row(DEVICE_KEYS, &())?;
    Ok(keys.unwrap_or_default())
}

impl RecoveredKeys {
    pub(super) fn load(store: &Store, access: Option<&KeyringAccess>) -> Result<Self> {
        Ok(Self {
            keyring_key: access.map(|access| access.key.clone()),
            remaining_time: access.map_or(Duration::ZERO, |access| access.remaining_time),
            device_keys: load_device_keys(store)?,
        })
    }

    pub(super) fn get_keyring_key(&self) -> Option<&DecryptionKey> {
        self.keyring_key.as_ref()
    }

    pub(super) fn get_device_keys(&self) -> &[DecryptionKey] {
        &self.device_keys
    }

    /// Takes the keyring key of `user`. The caller must then import the whole keyring again.
    pub(super) fn unlock(&mut self, store: &mut Store, user: &UserKeys) -> Result<()> {
        (self.keyring_key, self.remaining_time) = (Some(user.keyring_key().clone()), KEY_LIFETIME);
        Ok(store.clear_table(UNOPENED_LOGS.get_info())?)
    }

    pub(super) fn insert_device_key(&mut self, key: DecryptionKey) {
        let mut held_keys = self.device_keys.iter();
        if held_keys.all(|held| held.encryption_key() != key.encryption_key()) {
            self.device_keys.push(key);
        }
    }

    /// Makes the stored device keys those whose public keys pass `is_stored`.
    pub(super) fn save_device_keys(
        &self,
        store: &mut Store,
        is_stored: impl Fn(EncryptionKey) -> bool,
    ) -> Result<()> {
        let mut keys = self.device_keys.clone();
        keys.retain(|key| is_stored(key.encryption_key()));
        let previous_keys = load_device_keys(store)?;
        let public_keys = keys.iter().map(DecryptionKey::encryption_key);
        // Each write to this namespace costs a checkpoint.
        if !public_keys.eq(previous_keys.iter().map(DecryptionKey::encryption_key)) {
            store.put_row(DEVICE_KEYS, &(), &keys)?;
        }
        Ok(())
    }

    /// Counts `elapsed_time`, and drops the keys that are not stored once their lifetime has passed.
    pub(super) fn expire(&mut self, store: &Store, elapsed_time: Duration) -> Result<()> {
        self.remaining_time = self.remaining_time.saturating_sub(elapsed_time);
        if self.keyring_key.is_some() && self.remaining_time.is_zero() {
            *self = Self::load(store, None)?;
        }
        Ok(())
    }

    pub(super) fn erase(&mut self, store: &mut Store) -> Result<()> {
        *self = Self::default();
        self.save_device_keys(store, |_| false)
    }

    /// Records whether the last settings in `log_id` are unopened, and returns whether that changed.
    /// A writer repeats its settings for a device that is new to it, so an opened entry covers earlier ones.
    pub(super) fn set_log_unopened(
        store: &mut Store,
        log_id: LogId,
        writer_id: DeviceId,
        is_unopened: bool,
    ) -> Result<bool> {
        let stored = store.get_row(UNOPENED_LOGS, &log_id)?;
        match (stored.is_some(), is_unopened) {
            (false, true) => store.put_row(UNOPENED_LOGS, &log_id, &writer_id)?,
            (true, false) => _ = store.delete_row(UNOPENED_LOGS, &log_id)?,
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Lists the devices whose last settings only the phrase opens.
    pub(super) fn list_unopened_writers(store: &Store) -> Result<BTreeSet<DeviceId>> {
        let values = store.list_rows(UNOPENED_LOGS)?.into_iter();
        Ok(values.map(|(_, writer_id)| writer_id).collect())
    }
}
