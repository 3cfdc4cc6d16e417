//! Forwarding: the spanning tree, channels, circuits and multicast.
#![allow(unused_variables)]

mod types;

use shardfeed_core::{Hash, Instant, SeededRng};

use crate::{CircuitId, LinkId, PeerInfo, Priority};
pub use types::{ChannelId, ChannelSpec, CloseReason, RouterConfig, RouterError, RouterEvent};

/// The largest multicast message. Larger updates spread through repairs.
pub const MAX_MULTICAST_BYTES: usize = 32 * 1024;

/// Connects subscribers through nodes that do not hold their topic.
pub struct Router {}

impl Router {
    /// Creates a router without links.
    pub fn new(config: RouterConfig, rng: SeededRng) -> Self {
        Self {}
    }
    /// Adds a link. `saved_state` is the last state returned for this peer.
    pub fn handle_link_up(
        &mut self,
        now: Instant,
        link: LinkId,
        peer: &PeerInfo,
        saved_state: Option<&[u8]>,
    ) {
    }
    /// Removes a link and returns the state to save for its peer.
    pub fn handle_link_down(&mut self, now: Instant, link: LinkId) -> Option<Vec<u8>> {
        None
    }
    /// Returns a live link's changed state, which the owner saves so that it survives a crash.
    pub fn poll_peer_state(&mut self) -> Option<(LinkId, Vec<u8>)> {
        None
    }
    /// Handles a router message from a neighbour.
    pub fn handle_message(
        &mut self,
        now: Instant,
        link: LinkId,
        bytes: &[u8],
    ) -> Result<(), RouterError> {
        Ok(())
    }
    /// Subscribes to a channel. Calls are counted: an equal `spec` returns the same id, which
    /// stays valid until as many `unsubscribe` calls.
    pub fn subscribe(&mut self, now: Instant, spec: ChannelSpec) -> ChannelId {
        ChannelId(0)
    }
    /// Reverses one `subscribe` call.
    pub fn unsubscribe(&mut self, now: Instant, channel: ChannelId) {}
    /// Sets the fingerprint of the local copy. Call it after `subscribe` and after every change.
    pub fn set_fingerprint(&mut self, now: Instant, channel: ChannelId, fingerprint: Hash) {}
    /// Postpones repairs of this node while a direct session fetches the channel's topic.
    pub fn set_deferred(&mut self, now: Instant, channel: ChannelId, is_deferred: bool) {}
    /// Records whether the direct session on `link` covers the channel.
    pub fn set_shared(&mut self, now: Instant, link: LinkId, channel: ChannelId, is_shared: bool) {}
    /// Makes this node's repairs of the channel immediate and interactive.
    pub fn set_urgent(&mut self, now: Instant, channel: ChannelId, is_urgent: bool) {}
    /// Sends `bytes` to the other subscribers, best effort. Call it before `set_fingerprint`.
    pub fn multicast(&mut self, now: Instant, channel: ChannelId, bytes: &[u8]) {}
    /// Opens a circuit to the neighbour on `link`, which also subscribes to the channel.
    pub fn open_direct_circuit(&mut self, now: Instant, link: LinkId, channel: ChannelId) {}
    /// Queues a message of at most `MAX_MESSAGE_BYTES`, also if the circuit is not writable.
    pub fn send_circuit(&mut self, now: Instant, circuit: CircuitId, bytes: &[u8]) {}
    /// Whether the circuit has room for bulk data.
    pub fn is_circuit_writable(&self, circuit: CircuitId) -> bool {
        false
    }
    /// Closes a circuit. No further event names it.
    pub fn close_circuit(&mut self, now: Instant, circuit: CircuitId, reason: CloseReason) {}
    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, now: Instant) {}
    /// Returns when `handle_timeout` is next needed. It may be in the past.
    pub fn poll_timeout(&self) -> Option<Instant> {
        None
    }
    /// Returns a link that has gained something to transmit.
    pub fn poll_ready(&mut self) -> Option<LinkId> {
        None
    }
    /// Returns the next message for `link`. Catch-up traffic is held back unless `bulk_allowed`;
    /// poll again when the link drains.
    pub fn poll_transmit(
        &mut self,
        link: LinkId,
        bulk_allowed: bool,
    ) -> Option<(Priority, Vec<u8>)> {
        None
    }
    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<RouterEvent> {
        None
    }
}
