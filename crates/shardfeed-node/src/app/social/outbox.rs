//! The inbox messages that no relay has confirmed yet.
//!
//! An inbox message is handed to a relay in one message. Only without one does the device replicate the
//! recipient's inbox, which costs the download of up to 256 envelopes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::{Hash, Instant, UserId};
use shardfeed_store::Store;

use super::inbox_message::{InboxMessage, compute_receipt};
use crate::Result;

shardfeed_store::define_tables! {
    const INBOX_MESSAGE_OUTBOX: Table<UserId, (UserId, Pending)> = ("notice outbox/v1", Copied, User);
}

/// Each recipient may cost a subscription. Above this, the oldest is dropped.
const MAX_RECIPIENTS: usize = 512;
const MAX_ENVELOPES_PER_RECIPIENT: usize = 64;
/// A message to a relay ends with the inbox message that reaches this count or size.
pub(super) const MAX_BATCH_COUNT: usize = 32;
const BATCH_BYTES: usize = 8 << 10;
/// How often evicted envelopes are inserted again. It ends a competition for a full inbox.
const MAX_REPEATS: u32 = 8;
/// How long a relay has to confirm an inbox message.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default, Serialize, Deserialize)]
struct Pending {
    /// Orders the recipients by their last inbox message.
    sequence: u64,
    envelopes: Vec<Vec<u8>>,
    /// Whether a follow message waits for the recipient's device keys or for this device's link.
    has_unsealed_follow: bool,
    repeat_count: u32,
    /// When the device starts to replicate the inbox. It is `None` from then on.
    #[serde(skip)]
    replication_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Outbox {
    by_recipient: BTreeMap<UserId, Pending>,
    /// The inbox messages that were not sent over the current link to a relay.
    unsent: VecDeque<InboxMessage>,
    /// Until when the last message waits for its receipts.
    receipt_deadline: Option<Instant>,
}

impl Outbox {
    pub(super) fn load(store: &Store, now: Instant) -> Result<Self> {
        let values = store.list_rows(INBOX_MESSAGE_OUTBOX)?;
        let mut outbox = Self {
            by_recipient: values.into_iter().map(|(_, value)| value).collect(),
            ..Self::default()
        };
        outbox.set_replication_time(now + RECEIPT_TIMEOUT);
        Ok(outbox)
    }

    pub(super) fn list_recipients(&self) -> Vec<UserId> {
        self.by_recipient.keys().copied().collect()
    }

    pub(super) fn has_envelopes(&self) -> bool {
        (self.by_recipient.values()).any(|pending| !pending.envelopes.is_empty())
    }

    pub(super) fn replicates_inbox(&self, recipient: &UserId) -> bool {
        let pending = self.by_recipient.get(recipient);
        pending.is_some_and(|pending| {
            !pending.envelopes.is_empty() && pending.replication_time.is_none()
        })
    }

    /// Whether an inbox message waits for a relay's receipt, or for the start of its inbox's replication.
    pub(super) fn awaits_receipt(&self) -> bool {
        self.poll_timeout().is_some()
    }

    /// Returns the pending inbox message to `recipient` that `receipt` confirms.
    pub(super) fn find_inbox_message(
        &self,
        recipient: UserId,
        receipt: &Hash,
    ) -> Option<InboxMessage> {
        let mut envelopes = self.by_recipient.get(&recipient)?.envelopes.iter();
        let envelope = envelopes
            .find(|envelope| compute_receipt(envelope) == *receipt)?
            .clone();
        Some(InboxMessage {
            recipient,
            envelope,
        })
    }

    pub(super) fn has_unsealed_follow(&self, recipient: &UserId) -> bool {
        let pending = self.by_recipient.get(recipient);
        pending.is_some_and(|pending| pending.has_unsealed_follow)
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

    /// Adds `inbox_message`, and returns the recipient whose inbox messages were dropped to make room.
    pub(super) fn insert(
        &mut self,
        store: &mut Store,
        inbox_message: InboxMessage,
        now: Instant,
    ) -> Result<Option<UserId>> {
        let sequences = self.by_recipient.values().map(|pending| pending.sequence);
        let sequence = sequences.max().unwrap_or(0) + 1;
        self.update_pending(store, inbox_message.recipient, |pending| {
            pending
                .envelopes
                .retain(|other| *other != inbox_message.envelope);
            pending.envelopes.truncate(MAX_ENVELOPES_PER_RECIPIENT - 1);
            pending.envelopes.insert(0, inbox_message.envelope.clone());
            (pending.sequence, pending.repeat_count) = (sequence, 0);
            pending
                .replication_time
                .get_or_insert(now + RECEIPT_TIMEOUT);
        })?;
        self.unsent.push_back(inbox_message);
        let mut waiting = Vec::from_iter(&self.by_recipient);
        waiting.retain(|(_, pending)| !pending.envelopes.is_empty());
        let oldest = waiting.iter().min_by_key(|(_, pending)| pending.sequence);
        let dropped = oldest
            .filter(|_| waiting.len() > MAX_RECIPIENTS)
            .map(|(recipient, _)| **recipient);
        if let Some(recipient) = dropped {
            self.update_pending(store, recipient, |pending| pending.envelopes.clear())?;
        }
        Ok(dropped)
    }

    /// Sends the confirmed `inbox_message` once more, if a relay is connected.
    pub(super) fn queue_repetition(&mut self, inbox_message: InboxMessage) {
        self.unsent.push_back(inbox_message);
    }

    /// Sends every inbox message again, and stops replicating inboxes meanwhile.
    pub(super) fn handle_relay_connected(&mut self, now: Instant) {
        self.unsent.clear();
        for (&recipient, pending) in &self.by_recipient {
            let envelopes = pending.envelopes.iter().rev().cloned();
            self.unsent.extend(envelopes.map(|envelope| InboxMessage {
                recipient,
                envelope,
            }));
        }
        self.receipt_deadline = None;
        self.set_replication_time(now + RECEIPT_TIMEOUT);
    }

    pub(super) fn has_batch(&self, now: Instant) -> bool {
        !self.unsent.is_empty() && self.receipt_deadline.is_none_or(|deadline| deadline <= now)
    }

    pub(super) fn take_batch(&mut self, now: Instant) -> Vec<InboxMessage> {
        let (mut batch, mut byte_count) = (Vec::new(), 0);
        while batch.len() < MAX_BATCH_COUNT
            && byte_count < BATCH_BYTES
            && let Some(inbox_message) = self.unsent.pop_front()
        {
            byte_count += inbox_message.envelope.len();
            batch.push(inbox_message);
        }
        self.receipt_deadline = Some(now + RECEIPT_TIMEOUT);
        batch
    }

    /// No relay is connected, so waiting for a receipt is useless.
    pub(super) fn abandon_batches(&mut self, now: Instant) {
        for inbox_message in std::mem::take(&mut self.unsent) {
            if let Some(pending) = self.by_recipient.get_mut(&inbox_message.recipient) {
                pending.replication_time = Some(now);
            }
        }
    }

    /// Drops the inbox messages that a relay holds, and returns their recipients. A neighbour's copy would
    /// not do: it may be another sender, which stops replicating the inbox too.
    pub(super) fn accept_receipts(
        &mut self,
        store: &mut Store,
        receipts: &[(UserId, Hash)],
        now: Instant,
    ) -> Result<Vec<UserId>> {
        self.receipt_deadline = None;
        for (recipient, receipt) in receipts {
            self.update_pending(store, *recipient, |pending| {
                pending
                    .envelopes
                    .retain(|envelope| compute_receipt(envelope) != *receipt);
            })?;
        }
        // A relay that answers gets time for the inbox messages that have not had their turn.
        for inbox_message in &self.unsent {
            if let Some(pending) = self.by_recipient.get_mut(&inbox_message.recipient) {
                pending.replication_time =
                    pending.replication_time.and(Some(now + RECEIPT_TIMEOUT));
            }
        }
        Ok(receipts.iter().map(|(recipient, _)| *recipient).collect())
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.by_recipient
            .values()
            .filter_map(|pending| pending.replication_time)
            .min()
    }

    /// Adds the unconfirmed envelopes to the local copies of their inboxes, and returns the recipients.
    pub(super) fn start_due_replication(
        &mut self,
        store: &mut Store,
        now: Instant,
    ) -> Result<Vec<UserId>> {
        let mut recipients = Vec::new();
        for (recipient, pending) in &mut self.by_recipient {
            if pending
                .replication_time
                .take_if(|time| *time <= now)
                .is_some()
            {
                for envelope in pending.envelopes.iter().rev() {
                    store.insert_envelope(recipient, envelope)?;
                }
                recipients.push(*recipient);
            }
        }
        Ok(recipients)
    }

    /// Inserts again the envelopes that the replicated inbox of `recipient` has evicted.
    pub(super) fn repeat_evicted(&mut self, store: &mut Store, recipient: UserId) -> Result<()> {
        if !self.replicates_inbox(&recipient) {
            return Ok(());
        }
        let (pending, stored) = (
            &self.by_recipient[&recipient],
            store.list_envelopes(&recipient)?,
        );
        let mut evicted = pending.envelopes.clone();
        evicted.retain(|envelope| stored.iter().all(|(_, other)| other != envelope));
        if evicted.is_empty() || pending.repeat_count >= MAX_REPEATS {
            return Ok(());
        }
        for envelope in &evicted {
            store.insert_envelope(&recipient, envelope)?;
        }
        self.update_pending(store, recipient, |pending| pending.repeat_count += 1)
    }

    fn set_replication_time(&mut self, time: Instant) {
        for pending in self.by_recipient.values_mut() {
            pending.replication_time = (!pending.envelopes.is_empty()).then_some(time);
        }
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
            pending.replication_time = None;
            if !pending.has_unsealed_follow {
                return Ok(store
                    .delete_row(INBOX_MESSAGE_OUTBOX, &recipient)
                    .map(drop)?);
            }
        }
        let row = (recipient, pending);
        store.put_row(INBOX_MESSAGE_OUTBOX, &recipient, &row)?;
        self.by_recipient.insert(recipient, row.1);
        Ok(())
    }
}
