//! Routes to a tree's root, and their costs.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::{VerifyingKey, compute_hash};

use crate::LinkKind;
use crate::router::wire::truncate_hash;

/// A candidate root. The first bit is 0 for a relay, so relays sort first.
pub(super) type RootId = [u8; 8];

pub(super) fn compute_root_id(key: &VerifyingKey, is_relay: bool) -> RootId {
    let mut root: RootId = truncate_hash(compute_hash("tree root id", &[&key.0]));
    root[0] = root[0] & 0x7f | u8::from(!is_relay) << 7;
    root
}

pub(super) fn is_relay_root(root: RootId) -> bool {
    root[0] < 0x80
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) struct Route {
    pub(in crate::router) root: RootId,
    pub(in crate::router) sequence: u64,
    pub(in crate::router) cost: u64,
    pub(in crate::router) depth: u8,
}

/// Orders the routes to one root: newer is less, then cheaper is less.
pub(super) type Distance = (Reverse<u64>, u64);

impl Route {
    pub(super) fn get_distance(&self) -> Distance {
        (Reverse(self.sequence), self.cost)
    }

    pub(super) fn is_same_path(&self, other: &Self) -> bool {
        (self.root, self.cost, self.depth) == (other.root, other.cost, other.depth)
    }
}

/// The kinds of neighbour, with the cost of transit through each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EdgeKind {
    PinnedRelay = 2,
    Relay = 3,
    /// A phone that replicates most of this node's topics, such as the same user's other device.
    SimilarPhone = 192,
    Phone = 256,
}

impl From<LinkKind> for EdgeKind {
    fn from(kind: LinkKind) -> Self {
        match kind {
            LinkKind::Uplink | LinkKind::Backhaul => Self::PinnedRelay,
            LinkKind::Mesh => Self::Relay,
            LinkKind::Direct | LinkKind::Downlink => Self::Phone,
        }
    }
}
