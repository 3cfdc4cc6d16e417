//! Types shared by the link, the session and the router.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::{Hash, PeerKey};

/// The largest message on a link or circuit.
pub const MAX_MESSAGE_BYTES: usize = 256 * 1024;

/// How long a node keeps what it has passed on, for neighbours that join late. It covers the wait of a new
/// link's declarations, and the spread of the members' arrivals after a change of key.
pub(crate) const RETENTION_PERIOD: Duration = Duration::from_secs(20);
/// About how long a device takes to notice a closed link and to complete its next handshake with a busy relay.
pub(crate) const CONNECT_DURATION: Duration = Duration::from_secs(4);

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
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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

/// What a neighbour is to this node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkKind {
    /// Neither end uses the other as a relay, whatever it claims to be. Both ends see this kind.
    Direct,
    /// This node is a device, and the peer is a relay that its user chose.
    Uplink,
    /// This node is a relay, and the peer is a device for which the link is an [`Uplink`](Self::Uplink).
    Downlink,
    /// This node is a relay, and the peer claims to be one but is not pinned.
    Mesh,
    /// This node is a relay, and the peer is a relay that it pins. The peer may see [`Mesh`](Self::Mesh).
    Backhaul,
}

impl LinkKind {
    /// Returns the kind of a link between two nodes that accept each other's role.
    pub fn from_roles(is_local_relay: bool, is_peer_relay: bool, is_pinned: bool) -> Self {
        match (is_local_relay, is_peer_relay) {
            (false, false) => Self::Direct,
            (false, true) => Self::Uplink,
            (true, false) => Self::Downlink,
            (true, true) if is_pinned => Self::Backhaul,
            (true, true) => Self::Mesh,
        }
    }

    /// Whether the peer acts as a relay on this link.
    pub fn is_peer_relay(self) -> bool {
        matches!(self, Self::Uplink | Self::Mesh | Self::Backhaul)
    }

    /// Whether the link joins a device and its relay.
    pub fn is_access(self) -> bool {
        matches!(self, Self::Uplink | Self::Downlink)
    }

    /// Whether the peer is a relay that this node's user or operator chose.
    pub fn is_trusted(self) -> bool {
        matches!(self, Self::Uplink | Self::Backhaul)
    }
}

/// Whether a link stays within a local network. Both ends see the same value.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Locality {
    /// The link's bytes use no backhaul, so they are cheap.
    Local,
    /// The link may cross the internet.
    Remote,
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
    /// What the neighbour is to this node.
    pub kind: LinkKind,
    /// Whether the link stays within a local network.
    pub locality: Locality,
    /// Whether the neighbour claims to be a relay.
    pub is_relay: bool,
    /// Whether `key` is pinned for one of this node's configured peers.
    pub is_pinned: bool,
    /// The round-trip time of the handshake.
    pub round_trip_time: Duration,
}
