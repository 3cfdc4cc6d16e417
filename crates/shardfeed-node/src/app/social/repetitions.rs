//! Sending envelopes again that an inbox may have evicted.
//!
//! An inbox is bounded and does not know its senders, so it cannot report an eviction. It ignores an
//! envelope that it holds, so a repetition changes nothing unless the envelope was evicted.

use std::time::Duration;

use shardfeed_core::{Hash, Instant, UserId};
use shardfeed_store::Store;

use super::inbox_message::{Notice, compute_receipt, decode_loss};
use crate::Result;

shardfeed_store::define_tables! {
    /// Maps a recipient and a receipt to the time of the first receipt in milliseconds, and the notice.
    const CONFIRMED_NOTICES: Table<(UserId, Hash), (u64, Notice)> =
        ("volatile/confirmed notices", Salvaged, User);
    /// Maps the same key to how many of [`REPETITION_AGES_MS`] had passed at the last receipt.
    const REPEATED_NOTICES: Table<(UserId, Hash), usize> =
        ("volatile/repeated notices", Derived, User);
}

/// Above this, the oldest confirmed notices are deleted.
const MAX_CONFIRMED_NOTICES: usize = 512;
const DAY_MS: u64 = 86_400_000;
/// The ages at which a notice that expects no answer is sent again.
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

/// A notice for which a relay has returned a receipt.
pub(super) struct ConfirmedNotice {
    /// The time of the first receipt.
    confirmed_ms: u64,
    pub(super) notice: Notice,
}

impl ConfirmedNotice {
    /// Lists the stored notices, oldest first.
    pub(super) fn list(store: &Store) -> Result<Vec<Self>> {
        let values = store.list_rows(CONFIRMED_NOTICES)?.into_iter();
        let mut notices = Vec::from_iter(values.map(|(_, (confirmed_ms, notice))| Self {
            confirmed_ms,
            notice,
        }));
        notices.sort_by_key(|confirmed| confirmed.confirmed_ms);
        Ok(notices)
    }

    /// Records `receipt` from the inbox of `recipient`. `pending` is its notice, if the outbox has that.
    pub(super) fn record_receipt(
        store: &mut Store,
        key: &(UserId, Hash),
        pending: Option<Notice>,
        now_ms: u64,
    ) -> Result<()> {
        match (store.get_row(CONFIRMED_NOTICES, key)?, pending) {
            (Some((confirmed_ms, notice)), _) => {
                let confirmed = Self {
                    confirmed_ms,
                    notice,
                };
                if confirmed.is_repetition_due(store, now_ms)? {
                    let age_count = confirmed.count_passed_ages(now_ms);
                    store.put_row(REPEATED_NOTICES, key, &age_count)?;
                }
            }
            (None, Some(notice)) => store.put_row(CONFIRMED_NOTICES, key, &(now_ms, notice))?,
            (None, None) => {}
        }
        Ok(())
    }

    /// Deletes the oldest notices above [`MAX_CONFIRMED_NOTICES`].
    pub(super) fn delete_oldest(store: &mut Store) -> Result<()> {
        for confirmed in Self::list(store)?.iter().rev().skip(MAX_CONFIRMED_NOTICES) {
            let key = confirmed.compute_key();
            store.delete_row(CONFIRMED_NOTICES, &key)?;
            store.delete_row(REPEATED_NOTICES, &key)?;
        }
        Ok(())
    }

    /// A loss notice is never repeated, because its recipient detects an overflow by itself.
    pub(super) fn is_repetition_due(&self, store: &Store, now_ms: u64) -> Result<bool> {
        let age_count = self.count_passed_ages(now_ms);
        Ok(age_count > 0
            && decode_loss(&self.notice.envelope).is_none()
            && store.get_row(REPEATED_NOTICES, &self.compute_key())? < Some(age_count))
    }

    fn count_passed_ages(&self, now_ms: u64) -> usize {
        REPETITION_AGES_MS.partition_point(|age_ms| *age_ms <= now_ms.abs_diff(self.confirmed_ms))
    }

    fn compute_key(&self) -> (UserId, Hash) {
        let receipt = compute_receipt(&self.notice.envelope);
        (self.notice.recipient, receipt)
    }
}
