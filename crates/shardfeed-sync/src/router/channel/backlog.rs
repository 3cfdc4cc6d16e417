//! Postpones repairs while a large backlog passes as updates. Their circuits would carry the same entries
//! over the same links.

use std::time::Duration;

use shardfeed_core::Instant;

use super::delivery::TURN_BYTES;
use super::message::{Update, UpdateKind};

/// A backlog has passed after this time without a large update.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Any subscriber can send a backlog, so repairs wait at most this long in each [`HOLD_INTERVAL`].
const MAX_HOLD_DURATION: Duration = Duration::from_secs(20);
const HOLD_INTERVAL: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct BacklogHold {
    /// When the current interval began, and when its last large update arrived.
    times: Option<(Instant, Instant)>,
}

impl BacklogHold {
    pub(super) fn record_update(&mut self, now: Instant, update: &Update<'_>) {
        if update.kind == UpdateKind::Backlog && update.sealed.len() >= TURN_BYTES / 2 {
            let started_at = (self.times.map(|(started_at, _)| started_at))
                .filter(|started_at| now < *started_at + HOLD_INTERVAL);
            self.times = Some((started_at.unwrap_or(now), now));
        }
    }

    /// Returns until when repairs wait, if that is after `now`.
    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let (started_at, updated_at) = self.times?;
        Some((updated_at + IDLE_TIMEOUT).min(started_at + MAX_HOLD_DURATION))
            .filter(|deadline| now < *deadline)
    }
}
