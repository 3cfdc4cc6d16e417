//! The prefix of a revoked device's keyring that a relay held before the revocation was made.
//!
//! Whoever holds that device chooses its timestamps, so they prove nothing. The
//! revoking device therefore tells its relay the age of the revocation, and the relay compares it
//! with the age of each entry. Each end measures a duration, so their clocks need not agree.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{decode_value, encode_value};
use shardfeed_core::replica::TopicChange;
use shardfeed_core::{DeviceId, LogId, Topic, UserId};
use shardfeed_store::{AttributeOwner, LogRow, StoreError};

use super::keyring::is_keyring;
use super::revocation::MAX_INLINE_CUTOFFS;
use crate::app::Action;
use crate::{App, Result};

shardfeed_store::define_tables! {
    /// Maps a device that was revoked on this one to its [`PendingRevocation`].
    const PENDING_REVOCATIONS: Table<DeviceId, PendingRevocation> =
        ("pending keyring prefixes/v1", Copied, User);
}

/// On a relay, starts the name of a keyring log's record that holds a head's sequence and arrival time.
const ARRIVAL_PREFIX: &[u8] = b"keyring arrival";
/// The most queries that one connection starts.
const MAX_QUERY_COUNT: usize = 16;

/// Asks a relay which keyring entries of a device it held `age_ms` ago.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct KeyringQuery {
    user_id: UserId,
    device_id: DeviceId,
    age_ms: u64,
}

/// The answer to a [`KeyringQuery`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct KeyringPrefixes {
    device_id: DeviceId,
    /// The length that each log had. Empty if the relay got all of the keyring later.
    lengths: Vec<(LogId, u64)>,
}

/// A revocation whose device's keyring has not been compared with a relay's answer.
#[derive(Serialize, Deserialize)]
struct PendingRevocation {
    device_id: DeviceId,
    /// This device's wall clock at the revocation.
    revocation_ms: u64,
    /// `None` until a relay has answered.
    lengths: Option<Vec<(LogId, u64)>>,
}

impl App {
    /// On a relay, records when the keyring heads in `change` arrived.
    pub(super) fn record_keyring_arrivals(&mut self, change: &TopicChange) -> Result<()> {
        if !self.config.is_relay || !matches!(change.topic, Topic::User(_)) {
            return Ok(());
        }
        for head in change.heads.iter().map(|change| &change.head) {
            if head.sequence > 0
                && let Some(log) = self.store.get_log(&change.topic, &head.log_id)?
                && is_keyring(&log)
                && let name = [ARRIVAL_PREFIX, &head.sequence.to_be_bytes()].concat()
                && let owner = AttributeOwner::Log(log.key)
                && self.store.get_attribute(owner, &name)?.is_none()
            {
                let value = encode_value(&(head.sequence, self.wall_clock_ms));
                self.store.put_attribute(owner, &name, &value)?;
            }
        }
        Ok(())
    }

    pub(crate) fn answer_keyring_query(&self, query: &KeyringQuery) -> Result<KeyringPrefixes> {
        let (device_id, mut lengths) = (query.device_id, Vec::new());
        let limit_ms = self.wall_clock_ms.saturating_sub(query.age_ms);
        let logs = self.list_device_keyrings(query.user_id, device_id)?;
        for log in logs.iter().take(MAX_INLINE_CUTOFFS) {
            let mut length = 0;
            for (_, value) in
                (self.store).list_records(AttributeOwner::Log(log.key), ARRIVAL_PREFIX)?
            {
                match decode_value::<(u64, u64)>(&value).map_err(StoreError::from)? {
                    (sequence, arrival_ms) if arrival_ms < limit_ms => length = sequence,
                    _ => break,
                }
            }
            lengths.extend((length > 0).then_some((log.head.log_id, length)));
        }
        Ok(KeyringPrefixes { device_id, lengths })
    }

    /// Called when this device revokes `device_id`.
    pub(super) fn start_keyring_query(&mut self, device_id: DeviceId) -> Result<()> {
        let pending = PendingRevocation {
            device_id,
            revocation_ms: self.wall_clock_ms,
            lengths: None,
        };
        self.save_preceding_heads(device_id, self.load_settings()?)?;
        self.push_action(Action::SendKeyringQueries);
        Ok(self
            .store
            .put_row(PENDING_REVOCATIONS, &device_id, &pending)?)
    }

    /// Omits a revocation that has no age because the wall clock was set back.
    pub(crate) fn list_keyring_queries(&self) -> Result<Vec<KeyringQuery>> {
        let revocations = self.store.list_rows(PENDING_REVOCATIONS)?.into_iter();
        let queries = revocations.filter_map(|(_, pending): (_, PendingRevocation)| {
            Some(KeyringQuery {
                user_id: self.get_user_id(),
                device_id: pending.device_id,
                age_ms: self.wall_clock_ms.checked_sub(pending.revocation_ms)?,
            })
        });
        Ok(queries.take(MAX_QUERY_COUNT).collect())
    }

    /// Merges the answer of a relay that the user chose with those of the others.
    pub(crate) fn accept_keyring_prefixes(&mut self, answer: KeyringPrefixes) -> Result<()> {
        if let Some(mut pending) = self.get_pending_revocation(answer.device_id)? {
            let lengths = pending.lengths.get_or_insert_default();
            lengths.extend(answer.lengths);
            lengths.sort_by_key(|&(log_id, length)| (log_id, std::cmp::Reverse(length)));
            lengths.dedup_by_key(|(log_id, _)| *log_id);
            lengths.truncate(MAX_INLINE_CUTOFFS);
            self.store
                .put_row(PENDING_REVOCATIONS, &answer.device_id, &pending)?;
        }
        Ok(())
    }

    /// Returns how many entries of the keyring `log` of `device_id` a relay is known to have held
    /// before the revocation. Further ones may precede it too.
    pub(super) fn find_relayed_length(&self, device_id: DeviceId, log: &LogRow) -> Result<u64> {
        let lengths = (self.get_pending_revocation(device_id)?).and_then(|pending| pending.lengths);
        let found = (lengths.into_iter().flatten()).find(|(id, _)| *id == log.head.log_id);
        Ok(found.map_or(0, |(_, length)| log.head.sequence.min(length)))
    }

    /// Completes the answered queries after a sync, unless that sync lacked a part of their prefixes.
    pub(super) fn finish_keyring_queries(&mut self) -> Result<()> {
        for (name, pending) in self.store.list_rows(PENDING_REVOCATIONS)? {
            let Some(lengths) = pending.lengths else {
                continue;
            };
            let logs = self.list_device_keyrings(self.get_user_id(), pending.device_id)?;
            let is_held = |&(log_id, length): &(LogId, u64)| {
                (logs.iter()).any(|log| log.head.log_id == log_id && log.head.sequence >= length)
            };
            if logs.is_empty()
                || !lengths.iter().all(is_held)
                || self.has_unopened_keyring(pending.device_id)?
            {
                continue;
            }
            self.store.delete_row(PENDING_REVOCATIONS, &name)?;
            for entry in self.read_keyring_settings(true)? {
                let source = &entry.source;
                if (lengths.iter())
                    .any(|(id, length)| *id == source.log_id && source.sequence <= *length)
                {
                    self.save_preceding_heads(pending.device_id, entry.settings)?;
                }
            }
            self.keep_all_preceding_settings()?;
        }
        Ok(())
    }

    fn get_pending_revocation(&self, device_id: DeviceId) -> Result<Option<PendingRevocation>> {
        Ok(self.store.get_row(PENDING_REVOCATIONS, &device_id)?)
    }
}
