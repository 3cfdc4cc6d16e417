//! What a router keeps for each link.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Instant};

use super::ChannelId;
use super::channel::PortKind;
use super::circuit::LinkCircuits;
use super::limits::{
    MAX_CIRCUITS_PER_LINK, MAX_CIRCUITS_PER_UNTRUSTED_PARENT, OPENS_PER_SECOND,
    SEARCHED_LABELS_PER_SECOND, UPDATE_BURST_BYTES, UPDATE_BYTES_PER_SECOND,
};
use super::progress::ProgressMeter;
use super::resume::SavedTables;
use super::silence::Responsiveness;
use super::wire::Alias;
use crate::CircuitId;
use crate::{LinkKind, PeerInfo, TokenBucket};

pub(super) struct Neighbour {
    pub(super) kind: LinkKind,
    /// Whether it claims to be a relay, but the user of this device has chosen another.
    pub(super) is_unchosen_relay: bool,
    /// The round-trip time without queueing.
    pub(super) round_trip_time: Duration,
    pub(super) connected_at: Instant,
    /// Names this link in proofs of possession.
    pub(super) binding: Hash,
    /// The hash of a declaration whose proof was verified ahead of its message.
    pub(super) verified_declaration: Option<Hash>,
    /// The channels that the neighbour declared as a child.
    pub(super) aliases: BTreeMap<Alias, ChannelId>,
    /// Where this node's aliases continue when the neighbour becomes its parent again. Frames with
    /// earlier ones may still be in flight.
    pub(super) next_uplink_alias: Alias,
    /// How much of the per-link channel limit `aliases` uses.
    pub(super) channel_charge: usize,
    pub(super) has_exceeded_channel_limit: bool,
    /// The number of tags for which a proof was requested and not yet received.
    pub(super) expected_proof_count: usize,
    /// The local subscriptions that the direct session on this link covers.
    pub(super) shared_channels: BTreeSet<ChannelId>,
    /// The direct circuits that this node opened. Some may have ended.
    pub(super) direct_circuits: Vec<CircuitId>,
    /// The channels whose direct circuit waits for one of `direct_circuits` to end.
    pub(super) queued_direct_channels: BTreeSet<ChannelId>,
    /// When the neighbour last sent part of a delta.
    pub(super) active_at: Instant,
    /// Counts the router messages from the neighbour.
    pub(super) upload_meter: ProgressMeter,
    pub(super) responsiveness: Responsiveness,

    pub(super) update_tokens: TokenBucket,
    /// Limits the rate at which the neighbour opens circuits as a child.
    pub(super) open_tokens: TokenBucket,
    /// Limits the labels that are searched for what the neighbour lacks. Channels share the neighbours immutably.
    search_tokens: RefCell<TokenBucket>,
    pub(super) saved: SavedTables,
}

impl Neighbour {
    pub(super) fn new(now: Instant, peer: &PeerInfo, saved: SavedTables) -> Self {
        Self {
            kind: peer.kind,
            is_unchosen_relay: peer.is_relay && peer.kind == LinkKind::Direct,
            binding: compute_hash("link binding", &[&peer.handshake_hash.0]),
            responsiveness: Responsiveness::new(peer.round_trip_time),
            round_trip_time: peer.round_trip_time,
            connected_at: now,
            verified_declaration: None,
            aliases: BTreeMap::new(),
            next_uplink_alias: 0,
            channel_charge: 0,
            has_exceeded_channel_limit: false,
            expected_proof_count: 0,
            shared_channels: BTreeSet::new(),
            direct_circuits: Vec::new(),
            queued_direct_channels: BTreeSet::new(),
            active_at: now,
            upload_meter: ProgressMeter::default(),
            open_tokens: TokenBucket::new(OPENS_PER_SECOND, 2 * MAX_CIRCUITS_PER_LINK as u64),
            update_tokens: TokenBucket::new(UPDATE_BYTES_PER_SECOND, UPDATE_BURST_BYTES),
            search_tokens: TokenBucket::new(SEARCHED_LABELS_PER_SECOND, SEARCHED_LABELS_PER_SECOND)
                .into(),
            saved,
        }
    }

    /// Whether the neighbour may open another circuit; if so, counts it against the rate limit.
    pub(super) fn admit_circuit(
        &mut self,
        now: Instant,
        circuits: &LinkCircuits,
        is_parent: bool,
        max_uplink_circuits: usize,
    ) -> bool {
        if self.is_trusted() {
            return circuits.count_circuits() < max_uplink_circuits;
        }
        if is_parent {
            return circuits.count_circuits() < MAX_CIRCUITS_PER_UNTRUSTED_PARENT;
        }
        let is_admitted =
            circuits.accepted_count < MAX_CIRCUITS_PER_LINK && self.open_tokens.has_tokens(now);
        self.open_tokens.consume_tokens(now, is_admitted.into());
        is_admitted
    }

    pub(super) fn get_next_search_time(&self) -> Instant {
        self.search_tokens.borrow().get_refill_deadline()
    }

    pub(super) fn charge_search(&self, now: Instant, label_count: usize) {
        if !self.is_trusted() {
            (self.search_tokens.borrow_mut()).consume_tokens(now, label_count as u64);
        }
    }

    pub(super) fn get_port_kind(&self, channel: ChannelId, is_refused: bool) -> PortKind {
        match self.kind {
            _ if !is_refused && self.shared_channels.contains(&channel) => PortKind::Shared,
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
