//! A relay tells its devices when it is congested. They then wait for a neighbour's slow fetch instead
//! of repeating it, which would only add to the load.

use std::time::Duration;

use shardfeed_core::Instant;

use super::wire::Frame;
use super::{RepairConfig, Router};
use crate::{LinkId, LinkKind};

/// A relay is congested if this many links wait for its uplink or its processor.
const MIN_WAITING_LINK_COUNT: usize = 64;
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(10);
/// How long a device believes an announcement. It covers a change of relays.
pub(super) const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(20);

impl Router {
    /// Takes the number of links that wait for this node's uplink or processor.
    pub fn set_waiting_link_count(&mut self, now: Instant, link_count: usize) {
        self.now = now;
        if link_count >= MIN_WAITING_LINK_COUNT && self.congested_until <= now {
            self.congested_until = now + ANNOUNCEMENT_INTERVAL;
            for link in Vec::from_iter(self.neighbours.keys().copied()) {
                self.announce_congestion(link);
            }
        }
    }

    pub(super) fn is_congested(&self) -> bool {
        self.now < self.congested_until
    }

    /// Under congestion, updates and answers are late, and a repair would only add to the load.
    pub(super) fn get_repair_config(&self) -> RepairConfig {
        let mut config = self.config.repair;
        if self.is_congested() {
            config.divergence_timeout = config.congested_timeout;
            config.stall_timeout = config.congested_timeout;
        }
        config
    }

    pub(super) fn announce_congestion(&mut self, link: LinkId) {
        if self.is_congested() && self.neighbours[&link].kind == LinkKind::Downlink {
            self.outbox.send_control(link, &Frame::Congested);
        }
    }
}
