//! Disconnects a device before its host stops it, so that no peer waits for a silent link.

use std::time::Duration;

use shardfeed_core::Instant;
use shardfeed_sync::LinkId;

use super::Engine;

/// The longest time for which [`Engine::suspend`] keeps the links open.
pub const MAX_FLUSH_TIMEOUT: Duration = Duration::from_secs(60);
/// No input reports that the send queues have drained.
pub(crate) const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Lifecycle {
    #[default]
    Running,
    /// The links close when nothing is unsent, or at this deadline.
    Flushing(Instant),
    Paused,
}

impl Lifecycle {
    pub(super) fn poll_timeout(self, now: Instant) -> Option<Instant> {
        match self {
            Self::Flushing(deadline) => Some(deadline.min(now + FLUSH_POLL_INTERVAL)),
            Self::Running | Self::Paused => None,
        }
    }
}

impl Engine {
    /// Closes all links once peers have stored this device's entries, files, invitations, inbox messages and
    /// departures and nothing is queued, or after `flush_timeout`. The node then neither dials nor accepts
    /// until [`resume`](Self::resume).
    pub fn suspend(&mut self, flush_timeout: Duration) {
        let deadline = self.app.now + flush_timeout.min(MAX_FLUSH_TIMEOUT);
        match &mut self.lifecycle {
            Lifecycle::Running => {
                self.lifecycle = Lifecycle::Flushing(deadline);
                self.receipts.expedite_attempts(self.app.now);
            }
            Lifecycle::Flushing(earlier) => *earlier = deadline.min(*earlier),
            Lifecycle::Paused => {}
        }
    }

    /// Ends or cancels a pause, and dials all peers at once.
    pub fn resume(&mut self) {
        self.lifecycle = Lifecycle::Running;
        self.handle_network_change();
    }

    /// Whether [`suspend`](Self::suspend) was called, and [`resume`](Self::resume) was not since.
    pub fn is_sync_suspended(&self) -> bool {
        self.lifecycle != Lifecycle::Running
    }

    /// Whether [`suspend`](Self::suspend) has yet to close the links.
    pub fn is_flushing(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Flushing(_))
    }

    /// Saves the groups' checkpoints with the next step, for a host that can be stopped without warning.
    pub fn save_checkpoints(&mut self) {
        self.run_subscribers(|subscribers, context| subscribers.save_checkpoints(context, true));
    }

    /// Closes every link, and saves the state that makes the next connection cheap.
    pub(super) fn close_all_links(&mut self, reason: &str) {
        for link in self.connections.list_links() {
            self.close_link(link, &reason);
        }
        self.dispatch_events();
        self.save_checkpoints();
    }

    pub(super) fn advance_lifecycle(&mut self) {
        let must_close = match self.lifecycle {
            Lifecycle::Running => false,
            Lifecycle::Flushing(deadline) => deadline <= self.app.now || self.is_flushed(),
            Lifecycle::Paused => !self.connections.by_link.is_empty(),
        };
        if must_close {
            self.lifecycle = Lifecycle::Paused;
            self.close_all_links("the node is suspended");
        }
    }

    /// Whether a change that is no entry or file has yet to reach a peer. An uncommitted write may cause one.
    fn has_pending_deliveries(&mut self) -> bool {
        self.needs_commit()
            || self.app.has_unconfirmed_inbox_messages()
            || (self.channels.unsynced_topics.iter())
                .any(|topic| self.app.is_needed_for_envelope(topic))
            || self.app.has_undelivered_departure().unwrap_or(true)
    }

    fn is_flushed(&mut self) -> bool {
        let is_unconfirmed = self.has_pending_deliveries()
            || self.app.has_any_unconfirmed_writes()
            || self.has_unconfirmed_files();
        let links = &self.connections.by_link;
        let has_unsent_data = |&link: &LinkId| {
            self.router.has_backlog(link)
                || self.replicator.has_backlog(link)
                || (self.links.get_link(link)).is_some_and(|state| state.get_buffered_bytes() > 0)
        };
        let has_peers = !(links.is_empty() && self.peers.is_empty());
        !(has_peers && is_unconfirmed || links.keys().any(has_unsent_data))
    }
}
