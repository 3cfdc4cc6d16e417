//! Types shared by the link, the session and the router.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::{Hash, PeerKey};

/// The largest message on a link or circuit.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;

/// A connection to a neighbour. A node never reuses an id while it runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// A circuit that ends at this node. A node never reuses an id while it runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CircuitId(pub u64);

/// Which end of a link or circuit this node is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Sends the first handshake message.
    Initiator,
    /// Answers the first handshake message.
    Responder,
}

/// Transmission classes, most urgent first. Order is preserved only within a class.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Priority {
    /// Small protocol messages.
    Control,
    /// Live entries and joins.
    Interactive,
    /// Backlog.
    CatchUp,
    /// File bodies.
    File,
}

/// What the handshake established about a neighbour.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PeerInfo {
    /// The neighbour's authenticated static key.
    pub key: PeerKey,
    /// This node's role on the link.
    pub role: Role,
    /// Unique to this connection and equal at both ends.
    pub handshake_hash: Hash,
    /// Whether the neighbour claims to be a relay.
    pub is_relay: bool,
    /// Whether `key` is pinned for one of this node's configured peers.
    pub is_pinned: bool,
    /// The round-trip time of the handshake.
    pub round_trip_time: Duration,
}
