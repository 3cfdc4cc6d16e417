//! The notices that this device has not yet handed to a relay.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::{Instant, UserId};
use shardfeed_store::Store;

use crate::Result;

const NAMESPACE: &str = "notice outbox/v1";
/// Each recipient costs a subscription. Above this, the oldest is dropped.
const MAX_RECIPIENTS: usize = 512;
const MAX_ENVELOPES_PER_RECIPIENT: usize = 64;
/// How often evicted envelopes are inserted again. It ends a competition for a full inbox.
const MAX_REPEATS: u32 = 8;
/// A recipient stays subscribed this long after a relay's sync, which may predate the last envelope.
const LINGER_DURATION: Duration = Duration::from_secs(30);

#[derive(Default, Serialize, Deserialize)]
struct Pending {
    /// Orders the recipients by their last notice.
    sequence: u64,
    envelopes: Vec<Vec<u8>>,
    /// Whether a follow notice waits for the recipient's device keys or for this device's link.
    has_unsealed_follow: bool,
    repeat_count: u32,
    #[serde(skip)]
    release_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Outbox {
    by_recipient: BTreeMap<UserId, Pending>,
}

impl Outbox {
    pub(super) fn load(store: &Store) -> Result<Self> {
        let values = store.list_values(NAMESPACE, &[])?;
        Ok(Self {
            by_recipient: values.into_iter().map(|(_, value)| value).collect(),
        })
    }

    pub(super) fn list_recipients(&self) -> Vec<UserId> {
        self.by_recipient.keys().copied().collect()
    }

    pub(super) fn has_envelopes(&self, recipient: &UserId) -> bool {
        let pending = self.by_recipient.get(recipient);
        pending.is_some_and(|pending| !pending.envelopes.is_empty())
    }

    pub(super) fn has_unsealed_follow(&self, recipient: &UserId) -> bool {
        let pending = self.by_recipient.get(recipient);
        pending.is_some_and(|pending| pending.has_unsealed_follow)
    }

    /// Adds `envelope` to the local copy of the inbox of `recipient`, and keeps it there.
    pub(super) fn insert_envelope(
        &mut self,
        store: &mut Store,
        recipient: UserId,
        envelope: Vec<u8>,
    ) -> Result<()> {
        store.insert_envelope(&recipient, &envelope)?;
        let sequences = self.by_recipient.values().map(|pending| pending.sequence);
        let sequence = sequences.max().unwrap_or(0) + 1;
        self.update_pending(store, recipient, |pending| {
            pending.envelopes.retain(|other| *other != envelope);
            pending.envelopes.truncate(MAX_ENVELOPES_PER_RECIPIENT - 1);
            pending.envelopes.insert(0, envelope);
            (pending.sequence, pending.repeat_count, pending.release_time) = (sequence, 0, None);
        })
    }

    pub(super) fn set_unsealed_follow(
        &mut self,
        store: &mut Store,
        recipient: UserId,
        is_pending: bool,
    ) -> Result<()> {
        self.update_pending(store, recipient, |pending| {
            pending.has_unsealed_follow = is_pending
        })
    }

    /// Inserts again the envelopes that the inbox of `recipient` has evicted.
    pub(super) fn repeat_evicted(&mut self, store: &mut Store, recipient: UserId) -> Result<()> {
        let Some(pending) = self.by_recipient.get(&recipient) else {
            return Ok(());
        };
        let stored = store.list_envelopes(&recipient)?;
        let mut evicted = pending.envelopes.clone();
        evicted.retain(|envelope| stored.iter().all(|(_, other)| other != envelope));
        if evicted.is_empty() || pending.repeat_count >= MAX_REPEATS {
            return Ok(());
        }
        for envelope in &evicted {
            store.insert_envelope(&recipient, envelope)?;
        }
        self.update_pending(store, recipient, |pending| {
            pending.repeat_count += 1;
            pending.release_time = None;
        })
    }

    /// A relay holds the inbox of `recipient`. A neighbour would not do: it may be another sender,
    /// which drops its subscription too.
    pub(super) fn handle_relay_synced(&mut self, recipient: &UserId, now: Instant) {
        if let Some(pending) = self.by_recipient.get_mut(recipient) {
            pending.release_time.get_or_insert(now + LINGER_DURATION);
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.by_recipient
            .values()
            .filter_map(|pending| pending.release_time)
            .min()
    }

    /// Drops the envelopes that are delivered or above the limit, and returns their recipients.
    pub(super) fn release_envelopes(
        &mut self,
        store: &mut Store,
        now: Instant,
    ) -> Result<Vec<UserId>> {
        let mut recipients = self.list_recipients();
        recipients.retain(|recipient| self.has_envelopes(recipient));
        recipients.sort_by_key(|recipient| self.by_recipient[recipient].sequence);
        let excess_count = recipients.len().saturating_sub(MAX_RECIPIENTS);
        let mut released = Vec::new();
        for (index, recipient) in recipients.into_iter().enumerate() {
            let release_time = self.by_recipient[&recipient].release_time;
            if index < excess_count || release_time.is_some_and(|time| time <= now) {
                self.update_pending(store, recipient, |pending| {
                    pending.envelopes.clear();
                })?;
                released.push(recipient);
            }
        }
        Ok(released)
    }

    fn update_pending(
        &mut self,
        store: &mut Store,
        recipient: UserId,
        update: impl FnOnce(&mut Pending),
    ) -> Result<()> {
        let mut pending = self.by_recipient.remove(&recipient).unwrap_or_default();
        update(&mut pending);
        if pending.envelopes.is_empty() {
            pending.release_time = None;
            if !pending.has_unsealed_follow {
                return Ok(store.delete_value(NAMESPACE, &recipient.0).map(drop)?);
            }
        }
        store.put_value(NAMESPACE, &recipient.0, &(recipient, &pending))?;
        self.by_recipient.insert(recipient, pending);
        Ok(())
    }
}
