//! What a router keeps for each link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Instant};

use super::ChannelId;
use super::channel::PortKind;
use super::limits::{
    MAX_CIRCUITS_PER_LINK, MAX_CIRCUITS_PER_UNTRUSTED_PARENT, MAX_CIRCUITS_PER_UPLINK,
    OPENS_PER_SECOND, UPDATE_BURST_BYTES, UPDATE_BYTES_PER_SECOND,
};
use super::resume::SavedTables;
use super::wire::{Alias, CircuitNumber};
use crate::{CircuitId, LinkKind, PeerInfo, Role, TokenBucket};

pub(super) struct Neighbour {
    pub(super) kind: LinkKind,
    /// Whether it claims to be a relay, but the user of this device has chosen another.
    pub(super) is_unchosen_relay: bool,
    /// The round-trip time without queueing.
    pub(super) round_trip_time: Duration,
    /// Names this link in proofs of possession.
    pub(super) binding: Hash,
    /// The channels that the neighbour declared as a child.
    pub(super) aliases: BTreeMap<Alias, ChannelId>,
    /// How much of the per-link channel limit `aliases` uses.
    pub(super) channel_charge: usize,
    pub(super) has_exceeded_channel_limit: bool,
    /// The number of tags for which a proof was requested and not yet received.
    pub(super) expected_proof_count: usize,
    /// The local subscriptions that the direct session on this link covers.
    pub(super) shared_channels: BTreeSet<ChannelId>,
    pub(super) circuits: BTreeMap<CircuitNumber, CircuitId>,
    /// How many of `circuits` end at this node.
    pub(super) local_circuit_count: usize,
    /// The direct circuits that this node opened.
    pub(super) direct_circuits: BTreeSet<CircuitId>,
    /// The channels whose direct circuit waits for one of `direct_circuits` to end.
    pub(super) queued_direct_channels: BTreeSet<ChannelId>,
    /// How many of `circuits` repair a port of this link.
    pub(super) repair_count: usize,
    pub(super) connected_at: Instant,
    /// When the neighbour last sent part of a delta, or a circuit's record crossed the link.
    pub(super) active_at: Instant,
    pub(super) next_circuit_number: CircuitNumber,
    pub(super) update_tokens: TokenBucket,
    /// Limits the rate at which the neighbour opens circuits as a child.
    pub(super) open_tokens: TokenBucket,
    pub(super) saved: SavedTables,
}

impl Neighbour {
    pub(super) fn new(now: Instant, peer: &PeerInfo, saved: SavedTables) -> Self {
        Self {
            kind: peer.kind,
            is_unchosen_relay: peer.is_relay && peer.kind == LinkKind::Lan,
            binding: compute_hash("link binding", &[&peer.handshake_hash.0]),
            round_trip_time: peer.round_trip_time,
            aliases: BTreeMap::new(),
            channel_charge: 0,
            has_exceeded_channel_limit: false,
            expected_proof_count: 0,
            shared_channels: BTreeSet::new(),
            circuits: BTreeMap::new(),
            local_circuit_count: 0,
            direct_circuits: BTreeSet::new(),
            queued_direct_channels: BTreeSet::new(),
            repair_count: 0,
            connected_at: now,
            active_at: now,
            open_tokens: TokenBucket::new(OPENS_PER_SECOND, 2 * MAX_CIRCUITS_PER_LINK as u64),
            next_circuit_number: CircuitNumber::from(peer.role == Role::Responder),
            update_tokens: TokenBucket::new(UPDATE_BYTES_PER_SECOND, UPDATE_BURST_BYTES),
            saved,
        }
    }

    /// Whether the neighbour may open another circuit; if so, counts it against the rate limit.
    pub(super) fn admit_circuit(&mut self, now: Instant, is_parent: bool) -> bool {
        if self.is_trusted() {
            return self.circuits.len() < MAX_CIRCUITS_PER_UPLINK;
        }
        if is_parent {
            return self.circuits.len() < MAX_CIRCUITS_PER_UNTRUSTED_PARENT;
        }
        let parity = self.next_circuit_number % 2;
        let opened_count = self
            .circuits
            .keys()
            .filter(|number| *number % 2 != parity)
            .count();
        let is_admitted = opened_count < MAX_CIRCUITS_PER_LINK && self.open_tokens.has_tokens(now);
        self.open_tokens.consume_tokens(now, is_admitted.into());
        is_admitted
    }

    pub(super) fn get_port_kind(&self, channel: ChannelId) -> PortKind {
        match self.kind {
            _ if self.shared_channels.contains(&channel) => PortKind::Shared,
            LinkKind::Backhaul => PortKind::Backhaul,
            _ => PortKind::Device,
        }
    }

    pub(super) fn is_relay(&self) -> bool {
        self.kind.is_peer_relay()
    }

    /// Whether the neighbour may vouch for its subtree.
    pub(super) fn is_trusted(&self) -> bool {
        self.kind.is_trusted()
    }
}
