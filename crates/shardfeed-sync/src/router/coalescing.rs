//! Delays offers and confirmations while many devices wait for credit, so that several share a record.
//!
//! Such a frame has about 5 bytes, and a record adds 20. Any other frame for the link ends the delay.

use std::time::Duration;

use hashlink::LinkedHashMap;
use shardfeed_core::Instant;

use super::Router;
use crate::{LinkId, LinkKind};

/// It is below [`REPLY_DELAY`](crate::link::REPLY_DELAY), so the frames also replace an empty record.
const COALESCING_DELAY: Duration = Duration::from_secs(1);

/// When each link with delayed frames becomes ready, in ascending order.
#[derive(Default)]
pub(super) struct FlushDeadlines(LinkedHashMap<LinkId, Instant>);

impl FlushDeadlines {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.0.front().map(|(_, deadline)| *deadline)
    }
}

impl Router {
    /// Delays the links that have gained only delayable frames, or marks them as ready.
    pub(super) fn flush_delayable_frames(&mut self) {
        let is_overloaded = self.count_credit_requests() >= self.config.repair.congested_link_count;
        let FlushDeadlines(deadlines) = &mut self.flush_deadlines;
        while let Some(link) = self.outbox.poll_delayable() {
            let kind = self.neighbours.get(&link).map(|neighbour| neighbour.kind);
            if !is_overloaded || kind != Some(LinkKind::Downlink) {
                self.outbox.mark_ready(link);
            } else if !deadlines.contains_key(&link) {
                deadlines.insert(link, self.now + COALESCING_DELAY);
            }
        }
        while (deadlines.front()).is_some_and(|(_, deadline)| *deadline <= self.now)
            && let Some((link, _)) = deadlines.pop_front()
        {
            self.outbox.mark_ready(link);
        }
    }
}
