//! Sending envelopes again that an inbox may have evicted.
//!
//! An inbox is bounded and does not know its senders, so it cannot report an eviction. It ignores an
//! envelope that it holds, so a repetition changes nothing unless the envelope was evicted.

use std::time::Duration;

use shardfeed_core::{Hash, Instant, UserId};
use shardfeed_store::Store;

use super::inbox_message::{InboxMessage, compute_receipt, decode_loss};
use crate::Result;

shardfeed_store::define_tables! {
    /// Maps a recipient and a receipt to the time of the first receipt in milliseconds, and the inbox
    /// message.
    const CONFIRMED_INBOX_MESSAGES: Table<(UserId, Hash), (u64, InboxMessage)> =
        ("volatile/confirmed notices", Salvaged, User);
    /// Maps the same key to how many of [`REPETITION_AGES_MS`] had passed at the last receipt.
    const REPEATED_INBOX_MESSAGES: Table<(UserId, Hash), usize> =
        ("volatile/repeated notices", Derived, User);
}

/// Above this, the oldest confirmed inbox messages are deleted.
const MAX_CONFIRMED_INBOX_MESSAGES: usize = 512;
const DAY_MS: u64 = 86_400_000;
/// The ages at which an inbox message that expects no answer is sent again.
const REPETITION_AGES_MS: [u64; 3] = [DAY_MS, 4 * DAY_MS, 16 * DAY_MS];
/// The delay between two repetitions of an unanswered envelope doubles from the first to the second.
const DELAY_MIN: Duration = Duration::from_secs(30);
const DELAY_MAX: Duration = Duration::from_secs(1800);

/// When the unanswered invitations and requests to join are next sent again.
#[derive(Default)]
pub(super) struct RepetitionTimer {
    deadline: Option<Instant>,
    /// The time between the previous repetition and `deadline`. It is zero on a new link.
    delay: Duration,
}

impl RepetitionTimer {
    /// Makes a repetition due at once.
    pub(super) fn handle_relay_connected(&mut self, now: Instant) {
        (self.deadline, self.delay) = (Some(now), Duration::ZERO);
    }

    /// Schedules the next repetition after [`DELAY_MIN`].
    pub(super) fn restart(&mut self, now: Instant) {
        (self.deadline, self.delay) = (Some(now + DELAY_MIN), DELAY_MIN);
    }

    /// Makes a repetition due by `deadline`.
    pub(super) fn expedite(&mut self, deadline: Instant) {
        self.deadline = Some(self.deadline.map_or(deadline, |held| held.min(deadline)));
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    /// If a repetition is due, schedules the next and returns the delay that has elapsed.
    pub(super) fn take_elapsed_delay(&mut self, now: Instant) -> Option<Duration> {
        self.deadline.filter(|deadline| *deadline <= now)?;
        let next_delay = (2 * self.delay).clamp(DELAY_MIN, DELAY_MAX);
        self.deadline = Some(now + next_delay);
        Some(std::mem::replace(&mut self.delay, next_delay))
    }
}

/// An inbox message for which a relay has returned a receipt.
pub(super) struct ConfirmedInboxMessage {
    /// The time of the first receipt.
    confirmed_ms: u64,
    pub(super) inbox_message: InboxMessage,
}

impl ConfirmedInboxMessage {
    /// Lists the stored inbox messages, oldest first.
    pub(super) fn list(store: &Store) -> Result<Vec<Self>> {
        let values = store.list_rows(CONFIRMED_INBOX_MESSAGES)?.into_iter();
        let mut inbox_messages =
            Vec::from_iter(values.map(|(_, (confirmed_ms, inbox_message))| Self {
                confirmed_ms,
                inbox_message,
            }));
        inbox_messages.sort_by_key(|confirmed| confirmed.confirmed_ms);
        Ok(inbox_messages)
    }

    /// Records `receipt` from the inbox of `recipient`. `pending` is its inbox message, if the outbox
    /// has that.
    pub(super) fn record_receipt(
        store: &mut Store,
        key: &(UserId, Hash),
        pending: Option<InboxMessage>,
        now_ms: u64,
    ) -> Result<()> {
        match (store.get_row(CONFIRMED_INBOX_MESSAGES, key)?, pending) {
            (Some((confirmed_ms, inbox_message)), _) => {
                let confirmed = Self {
                    confirmed_ms,
                    inbox_message,
                };
                if confirmed.is_repetition_due(store, now_ms)? {
                    let age_count = confirmed.count_passed_ages(now_ms);
                    store.put_row(REPEATED_INBOX_MESSAGES, key, &age_count)?;
                }
            }
            (None, Some(inbox_message)) => {
                store.put_row(CONFIRMED_INBOX_MESSAGES, key, &(now_ms, inbox_message))?
            }
            (None, None) => {}
        }
        Ok(())
    }

    /// Deletes the oldest inbox messages above [`MAX_CONFIRMED_INBOX_MESSAGES`].
    pub(super) fn delete_oldest(store: &mut Store) -> Result<()> {
        for confirmed in Self::list(store)?
            .iter()
            .rev()
            .skip(MAX_CONFIRMED_INBOX_MESSAGES)
        {
            let key = confirmed.compute_key();
            store.delete_row(CONFIRMED_INBOX_MESSAGES, &key)?;
            store.delete_row(REPEATED_INBOX_MESSAGES, &key)?;
        }
        Ok(())
    }

    /// A loss message is never repeated, because its recipient detects an overflow by itself.
    pub(super) fn is_repetition_due(&self, store: &Store, now_ms: u64) -> Result<bool> {
        let age_count = self.count_passed_ages(now_ms);
        Ok(age_count > 0
            && decode_loss(&self.inbox_message.envelope).is_none()
            && store.get_row(REPEATED_INBOX_MESSAGES, &self.compute_key())? < Some(age_count))
    }

    fn count_passed_ages(&self, now_ms: u64) -> usize {
        REPETITION_AGES_MS.partition_point(|age_ms| *age_ms <= now_ms.abs_diff(self.confirmed_ms))
    }

    fn compute_key(&self) -> (UserId, Hash) {
        let receipt = compute_receipt(&self.inbox_message.envelope);
        (self.inbox_message.recipient, receipt)
    }
}
