//! While a relay is congested, updates and answers are late. A repair would be just as late and would add
//! to the load, so it is postponed.

use std::time::Duration;

use shardfeed_core::Instant;

use super::{RepairConfig, Router};

/// How long the count must stay on the other side of `congested_link_count` for the state to change.
const CHANGE_DELAY: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct Congestion {
    is_active: bool,
    change_at: Option<Instant>,
}

impl Congestion {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.change_at
    }
}

impl Router {
    /// Takes the number of links that wait for this node's uplink or processor.
    pub fn set_waiting_link_count(&mut self, now: Instant, link_count: usize) {
        let link_count = link_count + 4 * self.count_credit_requests();
        let Congestion {
            is_active,
            change_at,
        } = &mut self.congestion;
        *change_at = ((link_count >= self.config.repair.congested_link_count) != *is_active)
            .then(|| change_at.unwrap_or(now + CHANGE_DELAY));
    }

    pub(super) fn update_congestion(&mut self) {
        if !self.is_due(self.congestion.change_at) {
            return;
        }
        self.congestion = Congestion {
            is_active: !self.is_congested(),
            change_at: None,
        };
        if !self.is_congested() {
            self.channels.advance_evaluations(self.now);
        }
    }

    pub(super) fn is_congested(&self) -> bool {
        self.congestion.is_active
    }

    pub(super) fn get_repair_config(&self) -> RepairConfig {
        let mut config = self.config.repair;
        if self.is_congested() {
            config.divergence_timeout += config.congestion_extension;
            config.max_unoffered_bytes = 0;
            config.stall_timeout += config.congestion_extension;
            config.max_stall_extension += config.congestion_extension;
        }
        config
    }
}
