//! The keyring of a device that is revoked before that keyring has arrived.
//!
//! The revocation's cut-offs would discard the settings that a recovery needs. The entries that
//! a relay held before the revocation therefore stay valid, and the first sync with a holder of the
//! keyring extends the cut-offs to them. So do further ones whose timestamps precede the revocation.

use std::ops::ControlFlow;

use shardfeed_core::log::PayloadHeader;
use shardfeed_core::replica::Head;
use shardfeed_core::{DeviceId, Topic, UserId};
use shardfeed_store::{LogKind, LogRow};

use super::DeviceState;
use super::keyring::is_keyring;
use super::revocation::MAX_INLINE_CUTOFFS;
use crate::{App, Result};

/// Maps a device whose cut-offs await that sync to its id and the wall clock of its revocation.
const NAMESPACE: &str = "deferred keyring cut-offs/v1";

impl App {
    /// Called when this device revokes `device_id`.
    pub(super) fn defer_keyring_cutoff(&mut self, device_id: DeviceId) -> Result<()> {
        if self.is_keyring_incomplete()
            || self.identity.record.keyring_access.is_some()
                && self
                    .list_device_keyrings(self.get_user_id(), device_id)?
                    .is_empty()
        {
            self.save_deferred_cutoff(device_id)?;
        }
        Ok(())
    }

    pub(super) fn save_deferred_cutoff(&mut self, device_id: DeviceId) -> Result<()> {
        // The revoked device's clock may be ahead of this one's.
        let latest_ms = self.read_latest_timestamp(device_id)?;
        let value = (
            device_id,
            self.wall_clock_ms.max(latest_ms.saturating_add(1)),
        );
        Ok(self.store.put_value(NAMESPACE, &device_id.0, &value)?)
    }

    /// Returns the greatest timestamp among the last valid entries of the public logs of `device_id`.
    fn read_latest_timestamp(&self, device_id: DeviceId) -> Result<u64> {
        let (topic, mut latest_ms) = (Topic::User(self.get_user_id()), 0);
        for log in self.store.list_logs_of_kind(&topic, LogKind::Public)? {
            if let Some(entry) = self.store.get_entry(log.key, log.get_visible_length())?
                && let Ok((header, _)) = PayloadHeader::split_payload(&entry.payload)
                && self.store.describe_leaf(&log)?.shard.device_id == device_id
            {
                latest_ms = header.timestamp_ms.max(latest_ms);
            }
        }
        Ok(latest_ms)
    }

    /// Returns the number of entries of the keyring `log` that apply on this device.
    pub(super) fn count_valid_keyring_entries(&self, log: &LogRow) -> Result<u64> {
        let mut valid_count = log.get_visible_length();
        if valid_count < log.head.sequence
            && let writer_id = self.store.describe_leaf(log)?.shard.device_id
            && let Some((_, revocation_ms)) = self
                .store
                .get_value::<(DeviceId, u64)>(NAMESPACE, &writer_id.0)?
        {
            valid_count = valid_count.max(self.find_relayed_length(writer_id, log)?);
            if valid_count == log.head.sequence {
                return Ok(valid_count);
            }
            let sequences = valid_count + 1..=log.head.sequence;
            self.store.visit_entries(log.key, sequences, |entry| {
                let payload = PayloadHeader::split_payload(&entry.payload);
                if !payload.is_ok_and(|(header, _)| header.timestamp_ms < revocation_ms) {
                    return ControlFlow::Break(());
                }
                valid_count = entry.sequence;
                ControlFlow::Continue(())
            })?;
        }
        Ok(valid_count)
    }

    /// Fixes the cut-offs of the keyrings that a completed sync has supplied.
    pub(super) fn append_keyring_cutoffs(&mut self) -> Result<()> {
        for (name, (device_id, _)) in self.store.list_values::<(DeviceId, u64)>(NAMESPACE, &[])? {
            let logs = self.list_device_keyrings(self.get_user_id(), device_id)?;
            let mut heads = Vec::new();
            if logs.is_empty() {
                continue;
            }
            self.import_keyring()?;
            for log in logs.iter().take(MAX_INLINE_CUTOFFS) {
                let sequence = self.count_valid_keyring_entries(log)?;
                if sequence > log.get_visible_length()
                    && let Some(entry) = self.store.get_entry(log.key, sequence)?
                {
                    heads.push(Head {
                        sequence,
                        hash: entry.hash,
                        ..log.head
                    });
                }
            }
            self.store.delete_value(NAMESPACE, &name)?;
            // Without the extension, other devices get these settings from this device's repetition.
            if !heads.is_empty()
                && self
                    .require_primary()
                    .and(self.require_current_root())
                    .is_ok()
                && self.get_device_state(device_id).ok() == Some(DeviceState::Revoked)
            {
                self.extend_cutoffs(device_id, heads)?;
            }
        }
        Ok(())
    }

    /// Lists the keyring logs of `device_id` that have entries.
    pub(super) fn list_device_keyrings(
        &self,
        user_id: UserId,
        device_id: DeviceId,
    ) -> Result<Vec<LogRow>> {
        let mut logs = Vec::new();
        for log in (self.store).list_logs_of_kind(&Topic::User(user_id), LogKind::Public)? {
            if is_keyring(&log)
                && log.head.sequence > 0
                && self.store.describe_leaf(&log)?.shard.device_id == device_id
            {
                logs.push(log);
            }
        }
        Ok(logs)
    }
}
