//! Tunnels: circuits that carry a whole link session between relays that only phones connect.
//!
//! A relay replicates every public topic, so it cannot name the channels that it needs. A relay
//! whose parent is a phone therefore keeps one circuit open to the next relay toward the root.

use std::time::Duration;

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Instant, PeerKey};

use super::Router;
use super::circuit::{Purpose, Side};
use super::wire::{Destination, OpenRequest};
use crate::{CircuitId, LinkId, PeerInfo, Role};

const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const ASSUMED_ROUND_TRIP_TIME: Duration = Duration::from_millis(500);
/// The most tunnels that one child may hold open.
const MAX_TUNNELS_PER_LINK: usize = 8;

/// The state of this relay's own tunnel toward the root.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tunnel {
    Unneeded,
    OpensAt(Instant),
    Open(CircuitId),
}

impl Tunnel {
    pub(super) fn poll_timeout(self) -> Option<Instant> {
        match self {
            Self::OpensAt(deadline) => Some(deadline),
            Self::Unneeded | Self::Open(_) => None,
        }
    }
}

/// Describes the far end of a tunnel. Its `claimed_key` is not authenticated, so it is hashed into
/// a name that no real peer has.
pub(super) fn describe_tunnel_peer(
    claimed_key: &[u8],
    role: Role,
    handshake_hash: Hash,
) -> PeerInfo {
    let mut key = PeerKey(compute_hash("tunnel peer", &[claimed_key]).0);
    // Sessions break ties by comparing keys, so both ends must see the same order.
    key.0[..16].fill(if role == Role::Initiator { u8::MAX } else { 0 });
    PeerInfo {
        key,
        role,
        handshake_hash,
        kind: crate::LinkKind::Mesh,
        locality: crate::Locality::Remote,
        is_relay: true,
        is_pinned: false,
        round_trip_time: ASSUMED_ROUND_TRIP_TIME,
    }
}

impl Router {
    /// Resets the tunnels that ran over the previous uplink, and plans this node's own.
    pub(super) fn reroute_tunnels(&mut self) {
        self.run_circuits(|circuits, io| circuits.reset_outgoing_tunnels(io));
        let is_needed = self.config.is_relay
            && self
                .get_uplink_link()
                .is_some_and(|link| !self.neighbours[&link].is_relay());
        self.tunnel = if is_needed {
            Tunnel::OpensAt(self.now)
        } else {
            Tunnel::Unneeded
        };
    }

    pub(super) fn open_tunnel(&mut self) {
        let circuit = self.get_uplink_link().and_then(|link| {
            self.reset_tunnel_requests(link);
            self.open_local_circuit(link, Purpose::Tunnel, Destination::NearestRelay)
        });
        self.tunnel = circuit.map_or(Tunnel::Unneeded, Tunnel::Open);
    }

    /// Returns the next side of a tunnel that arrives on `link`.
    pub(super) fn extend_tunnel(&mut self, link: LinkId, request: OpenRequest) -> Option<Side> {
        let tunnel_count = self.circuits.get_link(link).tunnel_count;
        if tunnel_count >= MAX_TUNNELS_PER_LINK {
            return None;
        }
        self.add_relay_link(link, tunnel_count + 1);
        if self.config.is_relay {
            return self.create_local_side(Purpose::Tunnel, false);
        }
        self.topology.record_tunnel(self.now, link);
        self.extend_to_parent(link, request)
    }

    pub(super) fn handle_tunnel_removed(&mut self, id: CircuitId) {
        if self.tunnel == Tunnel::Open(id) {
            self.tunnel = Tunnel::OpensAt(self.now + RETRY_INTERVAL);
        }
    }
}
