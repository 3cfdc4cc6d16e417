//! While a relay is congested, updates and answers are late. A repair, or a second fetch by a phone
//! that waits for its neighbour, would be just as late and would add to the load. Both are postponed.

use std::time::Duration;

use shardfeed_core::Instant;

use super::wire::Frame;
use super::{RepairConfig, Router};
use crate::{LinkId, LinkKind};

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
        for link in Vec::from_iter(self.neighbours.keys().copied()) {
            self.announce_congestion(link);
        }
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

    pub(super) fn announce_congestion(&mut self, link: LinkId) {
        if self.neighbours[&link].kind == LinkKind::Downlink {
            self.outbox
                .send_control(link, &Frame::Congested(self.is_congested()));
        }
    }
}
