//! The store's background work: deletion, eviction, and requests for history that it lacks.

use std::time::Duration;

use shardfeed_store::{EntryCursor, EntryFilter, EntryRange, FetchOrder, Order};

use super::indexer::SLICE_INTERVAL;
use crate::app::Timer;
use crate::{App, Result};

/// The first delay before history that a source lacked is requested again. It then grows fourfold.
const RETRY_DELAY_MIN: Duration = Duration::from_secs(15);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(6 * 3_600);
/// How long a repeated request goes on to further peers after one that lacks the history.
const RETRY_DURATION: Duration = Duration::from_secs(20);

impl App {
    /// Does the storage work that must precede a commit, and schedules the rest.
    pub(crate) fn prepare_storage_commit(&mut self) -> Result<()> {
        // A relay has no reader to serve first, and settings apply only once all are there.
        self.store.set_fetch_order(FetchOrder {
            is_newest_first: !self.config.is_relay,
            ordered_group_id: self.get_own_devices_group_id(),
        });
        self.review_older_messages()?;
        let is_evicting = self.enforce_budget()?;
        if (is_evicting || self.store.needs_maintenance()) && !self.has_timer(Timer::Storage) {
            self.set_timer(Timer::Storage, SLICE_INTERVAL);
        }
        if self.store.is_retrying_history() {
            if !self.has_timer(Timer::HistoryRetryEnd) {
                self.set_timer(Timer::HistoryRetryEnd, RETRY_DURATION);
            }
        } else if self.store.has_unavailable_history() && !self.has_timer(Timer::History) {
            let delay =
                RETRY_DELAY_MIN.saturating_mul(4_u32.saturating_pow(self.feed.history_retry_count));
            self.set_timer(Timer::History, delay.min(RETRY_DELAY_MAX));
        }
        Ok(())
    }

    /// Runs one slice. The commit that follows schedules the next.
    pub(crate) fn handle_storage_timeout(&mut self) -> Result<()> {
        Ok(self.store.run_maintenance()?)
    }

    pub(crate) fn handle_history_timeout(&mut self) -> Result<()> {
        let has_requests = !self.store.is_disk_full() && self.store.retry_history()?;
        self.feed.history_retry_count += u32::from(has_requests);
        Ok(())
    }

    /// Asks soon for the history that no source had, because a new neighbour may hold it.
    pub(crate) fn handle_new_neighbour(&mut self) {
        if self.feed.history_retry_count > 1 && self.store.has_unavailable_history() {
            self.feed.history_retry_count = 1;
            self.set_timer(Timer::History, RETRY_DELAY_MIN);
        }
    }

    /// Requests the entries that a newest-first page with the cursor `next` may lack, and returns
    /// whether there may be any.
    pub(super) fn request_history(
        &mut self,
        filter: &EntryFilter,
        range: EntryRange,
        next: Option<EntryCursor>,
    ) -> Result<bool> {
        let since_ms = next.map_or(0, |cursor| cursor.order_ms + 1);
        Ok(range.order == Order::NewestFirst && self.store.request_history(filter, since_ms)?)
    }
}
