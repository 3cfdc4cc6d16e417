//! What a router keeps for each link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Instant};

use super::ChannelId;
use super::limits::{
    MAX_CIRCUITS_PER_LINK, MAX_CIRCUITS_PER_UNTRUSTED_PARENT, MAX_CIRCUITS_PER_UPLINK,
    MULTICAST_BURST_BYTES, MULTICAST_BYTES_PER_SECOND, OPENS_PER_SECOND,
};
use super::resume::SavedTables;
use super::wire::{Alias, CircuitNumber};
use crate::{CircuitId, LinkKind, PeerInfo, Role, TokenBucket};

pub(super) struct Neighbour {
    pub(super) kind: LinkKind,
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
    /// The running repairs that involve subscribers behind this child.
    pub(super) repair_count: usize,
    pub(super) next_circuit_number: CircuitNumber,
    pub(super) multicast_tokens: TokenBucket,
    /// Limits the rate at which the neighbour opens circuits as a child.
    pub(super) open_tokens: TokenBucket,
    pub(super) saved: SavedTables,
}

impl Neighbour {
    pub(super) fn new(peer: &PeerInfo, saved: SavedTables) -> Self {
        Self {
            kind: peer.kind,
            binding: compute_hash("link binding", &[&peer.handshake_hash.0]),
            round_trip_time: peer.round_trip_time,
            aliases: BTreeMap::new(),
            channel_charge: 0,
            has_exceeded_channel_limit: false,
            expected_proof_count: 0,
            shared_channels: BTreeSet::new(),
            circuits: BTreeMap::new(),
            local_circuit_count: 0,
            repair_count: 0,
            open_tokens: TokenBucket::new(OPENS_PER_SECOND, 2 * MAX_CIRCUITS_PER_LINK as u64),
            next_circuit_number: CircuitNumber::from(peer.role == Role::Responder),
            multicast_tokens: TokenBucket::new(MULTICAST_BYTES_PER_SECOND, MULTICAST_BURST_BYTES),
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
        let is_admitted = self.circuits.len() < self.repair_count + MAX_CIRCUITS_PER_LINK
            && self.open_tokens.has_tokens(now);
        self.open_tokens.consume_tokens(now, is_admitted.into());
        is_admitted
    }

    pub(super) fn is_relay(&self) -> bool {
        self.kind.is_peer_relay()
    }

    /// Whether the neighbour may vouch for its subtree.
    pub(super) fn is_trusted(&self) -> bool {
        self.kind.is_trusted()
    }
}
