//! The keyring: a public log of the user's settings that only the recovery phrase opens.
//!
//! Relays store it, so a user who loses their only device gets their follows and groups back.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::DeviceId;
use shardfeed_core::codec::{Reader, write_bytes};
use shardfeed_core::crypto::DecryptionKey;
use shardfeed_core::log::{EntryKind, PayloadHeader};
use shardfeed_core::replica::{Origin, TopicChange};
use shardfeed_core::tree::{KEYRING_PURPOSE, LeafSpec, UserKeys};
use shardfeed_store::{EntryRow, LogKind, LogRow, Scope};

use crate::{App, Error, Result};

const SEAL_CONTEXT: &[u8] = b"shardfeed v1 keyring";
/// A follow and a group membership both pad to this size, so a relay cannot tell them apart.
const PADDED_BYTES_MIN: usize = 256;
/// How long a recovered device waits for keyring entries that its first peers lacked.
const KEY_LIFETIME: Duration = Duration::from_hours(24);
/// Maps each keyring log to the last sequence imported from it.
const PROGRESS_NAMESPACE: &str = "keyring progress/v1";

/// The means of a recovered device to read the keyring. It expires, so that the device cannot read
/// later entries if it is stolen in turn.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct KeyringAccess {
    key: DecryptionKey,
    remaining_time: Duration,
    /// Whether the device has synced with a peer that replicates keyrings. Followers do not.
    has_synced: bool,
    /// The devices revoked before that. Their cut-offs could not name their keyring logs.
    uncut_device_ids: Vec<DeviceId>,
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

fn open_entry(key: &DecryptionKey, entry: &EntryRow) -> Option<Vec<u8>> {
    let (_, sealed) = PayloadHeader::split_payload(&entry.payload).ok()?;
    let padded = key.open(SEAL_CONTEXT, sealed).ok()?;
    Reader::new(&padded)
        .read_bytes("keyring entry", padded.len())
        .ok()
        .map(Vec::from)
}

impl App {
    /// Appends `settings`, an input of [`Self::import_shared_state`], to this device's keyring log.
    pub(crate) fn append_keyring(&mut self, settings: &[u8]) -> Result<()> {
        let Some(account) = self.identity.record.get_account() else {
            return Ok(());
        };
        let mut padded = Vec::new();
        write_bytes(&mut padded, settings);
        padded.resize(padded.len().max(PADDED_BYTES_MIN).next_power_of_two(), 0);
        let sealed = account
            .keyring_key
            .seal(SEAL_CONTEXT, &padded, &mut self.rng)
            .map_err(|error| Error::Conflict(format!("cannot seal to the keyring key: {error}")))?;
        self.append_entries(
            &LeafSpec::for_purpose(KEYRING_PURPOSE),
            EntryKind::Content,
            &[sealed],
        )
        .map(drop)
    }

    /// Imports the keyring entries that became visible with `change` of the user's topic.
    pub(super) fn review_keyring(&mut self, change: &TopicChange) -> Result<()> {
        let access = self.identity.record.keyring_access.as_ref();
        let Some(access) = access.filter(|_| change.origin != Origin::Local).cloned() else {
            return Ok(());
        };
        for log in self
            .store
            .list_logs_of_kind(&change.topic, LogKind::Public)?
        {
            // The keyring is the only public log with this scope.
            if log.scope == Scope::Complete {
                self.import_keyring_log(&log, &access)?;
            }
        }
        Ok(())
    }

    /// Whether this device was recovered and has not yet synced with a peer that holds keyrings.
    pub(crate) fn is_keyring_incomplete(&self) -> bool {
        let access = self.identity.record.keyring_access.as_ref();
        access.is_some_and(|access| !access.has_synced)
    }

    pub(super) fn handle_keyring_synced(&mut self) -> Result<()> {
        match &mut self.identity.record.keyring_access {
            Some(access) if !access.has_synced => access.has_synced = true,
            _ => return Ok(()),
        }
        self.save_identity()
    }

    /// Keeps the keyring of `device_id` readable if it is revoked before that keyring has arrived.
    pub(super) fn preserve_unread_keyring(&mut self, device_id: DeviceId) -> Result<()> {
        match &mut self.identity.record.keyring_access {
            Some(access) if !access.has_synced => access.uncut_device_ids.push(device_id),
            _ => return Ok(()),
        }
        self.save_identity()
    }

    pub(super) fn expire_keyring_key(&mut self, elapsed_time: Duration) {
        self.identity.record.keyring_access.take_if(|access| {
            access.remaining_time = access.remaining_time.saturating_sub(elapsed_time);
            access.remaining_time.is_zero()
        });
    }

    fn import_keyring_log(&mut self, log: &LogRow, access: &KeyringAccess) -> Result<()> {
        let name = &log.head.log_id.0;
        let imported_count: u64 = self.store.get_value(PROGRESS_NAMESPACE, name)?.unwrap_or(0);
        let is_uncut = access
            .uncut_device_ids
            .contains(&self.store.describe_leaf(log)?.shard.device_id);
        let visible_count = if is_uncut {
            log.head.sequence
        } else {
            log.get_visible_length()
        };
        if visible_count <= imported_count {
            return Ok(());
        }
        for sequence in imported_count + 1..=visible_count {
            match self
                .store
                .get_entry(log.key, sequence)?
                .and_then(|entry| open_entry(&access.key, &entry))
            {
                Some(settings) => self.import_shared_state(&settings)?,
                None => {
                    tracing::warn!(log_id = %log.head.log_id, sequence, "skipping an unreadable keyring entry")
                }
            }
        }
        if is_uncut {
            // No other device, and no later recovery, reads past the cut-off.
            self.publish_stored_settings()?;
        }
        Ok(self
            .store
            .put_value(PROGRESS_NAMESPACE, name, &visible_count)?)
    }
}
