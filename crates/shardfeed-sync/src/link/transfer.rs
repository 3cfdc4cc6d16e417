//! Makes backlog yield to interactive transfers, such as joins.
//!
//! A transfer depends on round trips, so it is slow behind a standing queue whatever its share. While
//! one runs, backlog therefore fills only the part of a window that keeps the path busy.

use shardfeed_core::Instant;

use super::TransportConfig;
use crate::Priority;

#[derive(Default)]
pub(super) struct TransferTracker {
    active_until: Instant,
    interactive_bytes_since_backlog: usize,
}

impl TransferTracker {
    /// Takes the interactive bytes of a turn, which is 0 for a turn of backlog.
    pub(super) fn record_turn(
        &mut self,
        now: Instant,
        interactive_bytes: usize,
        config: &TransportConfig,
    ) {
        self.interactive_bytes_since_backlog = match interactive_bytes {
            0 => 0,
            _ => self
                .interactive_bytes_since_backlog
                .saturating_add(interactive_bytes),
        };
        if interactive_bytes >= config.min_transfer_turn_bytes {
            self.active_until = now + config.transfer_duration;
        }
    }

    pub(super) fn is_active(&self, time: Instant) -> bool {
        time < self.active_until
    }

    /// Whether a backlog of `weight` must yield. It need not once the transfers have had their share.
    pub(super) fn holds_back(&self, now: Instant, weight: u16, config: &TransportConfig) -> bool {
        let due_bytes = config.turn_bytes * usize::from(config.get_weight(Priority::Interactive))
            / usize::from(weight.max(1));
        self.is_active(now) && self.interactive_bytes_since_backlog < due_bytes
    }
}
