//! A large backlog that passes as updates. Circuits and fills would carry the same entries over the same
//! links, so they wait for it. A small channel also retains it for ports that arrive late, as its members
//! do after a change of key: without its start, they could store none of the rest.

use std::time::Duration;

use shardfeed_core::Instant;

use super::delivery::TURN_BYTES;
use super::message::{Update, UpdateKind};
use super::repair::MAX_SMALL_PORT_COUNT;
use super::{Channel, Host, PortId};
use crate::types::RETENTION_PERIOD;

/// A backlog has passed after this time without a large update.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Any subscriber can send a backlog, so repairs wait for at most one [`RETENTION_PERIOD`] in this many.
const PERIODS_PER_HOLD: u32 = 6;

#[derive(Default)]
pub(super) struct BacklogHold {
    /// Whether this node has left the channel.
    pub(super) has_left: bool,
    /// When the current interval began, and when its last large update arrived.
    times: Option<(Instant, Instant)>,
}

impl BacklogHold {
    pub(super) fn record_update(&mut self, now: Instant, update: &Update<'_>) {
        if update.kind == UpdateKind::Backlog && update.chunk.sealed.len() >= TURN_BYTES / 2 {
            let started_at = (self.times.map(|(started_at, _)| started_at))
                .filter(|started_at| now < *started_at + PERIODS_PER_HOLD * RETENTION_PERIOD);
            self.times = Some((started_at.unwrap_or(now), now));
        }
    }

    fn get_retention_deadline(&self, now: Instant) -> Option<Instant> {
        let (started_at, updated_at) = self.times?;
        Some(updated_at.min(started_at + RETENTION_PERIOD) + RETENTION_PERIOD)
            .filter(|deadline| now < *deadline && !self.has_left)
    }

    /// Returns until when circuits wait, if that is after `now`.
    fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let (started_at, updated_at) = self.times?;
        Some((updated_at + IDLE_TIMEOUT).min(started_at + RETENTION_PERIOD))
            .filter(|deadline| now < *deadline)
    }
}

impl Channel {
    /// Many ports need all of their time to find a working partner, and seldom share one backlog.
    fn may_wait_for_backlog(&self, host: &impl Host) -> bool {
        self.ports.len() <= MAX_SMALL_PORT_COUNT && !host.is_congested()
    }

    pub(super) fn may_retain_backlog(&self, now: Instant) -> bool {
        self.ports.len() <= MAX_SMALL_PORT_COUNT
            && self.backlog_hold.get_retention_deadline(now).is_some()
    }

    /// Returns until when repairs and fills wait for a backlog, if they do.
    pub(super) fn get_hold_deadline(&self, host: &impl Host) -> Option<Instant> {
        (self.backlog_hold.get_deadline(host.get_time()))
            .filter(|_| self.may_wait_for_backlog(host))
    }

    /// Returns until when delivered updates stay in the log, if they do.
    pub(super) fn get_retention_deadline(&self, host: &impl Host) -> Option<Instant> {
        (self.backlog_hold.get_retention_deadline(host.get_time()))
            .filter(|_| self.may_wait_for_backlog(host) && !host.is_memory_short())
    }

    /// Returns whether a receipt circuit from `origin` must wait for a backlog, and records that for the next
    /// `InStep`. Its ends would differ by that backlog, and transfer it at interactive priority.
    pub(in crate::router) fn postpone_receipt(&mut self, now: Instant, origin: PortId) -> bool {
        let is_passing = self.backlog_hold.get_deadline(now).is_some();
        if let Some(index) = self.find_port(origin).filter(|_| is_passing) {
            self.ports[index].lacks_receipt_partner = true;
        }
        is_passing
    }
}
