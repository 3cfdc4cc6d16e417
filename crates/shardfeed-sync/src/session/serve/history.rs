//! The order in which a relay sends the users that a device fetches for the first time.
//!
//! An entry is shown only after the whole prefix of its log, so the unit of order is the log. The
//! one with the newest entry goes first, whichever of the open transfers it belongs to.

use std::time::Duration;

use shardfeed_core::Instant;

/// One page of a timeline has entries of at most this many logs.
const RECENT_LOG_COUNT: usize = 20;
/// How long older logs yield to circuits, which carry the recent entries of the device's groups.
/// The relay cannot tell when those have arrived.
const MAX_YIELD_DURATION: Duration = Duration::from_secs(30);

/// How far a session is with its first fetches.
#[derive(Default)]
pub(super) struct HistoryProgress {
    sent_log_count: usize,
    /// Set once the recent logs have been sent.
    yield_deadline: Option<Instant>,
}

impl HistoryProgress {
    pub(super) fn record_sent_log(&mut self, now: Instant) {
        self.sent_log_count += 1;
        if self.sent_log_count == RECENT_LOG_COUNT {
            self.yield_deadline = Some(now + MAX_YIELD_DURATION);
        }
    }

    pub(super) fn is_sending_recent_logs(&self) -> bool {
        self.yield_deadline.is_none()
    }

    pub(super) fn is_yielding(&self, now: Instant) -> bool {
        self.yield_deadline.is_some_and(|deadline| now < deadline)
    }
}
