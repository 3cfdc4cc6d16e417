//! A spanning tree of the links between phones. Its root decides between concurrent claims.
//!
//! The root has the lowest random id. After it leaves, depths grow until they pass [`MAX_DEPTH`]. A claim
//! that circles meanwhile times out, so the tree needs no protection against loops.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;

use crate::{LinkId, TokenBucket};

const MAX_DEPTH: u8 = 32;
/// Changes of a route multiply in every cycle of the LAN unless their rate is limited.
const ROUTE_CHANGES_PER_SECOND: u64 = 20;
const ROUTE_CHANGE_BURST: u64 = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::router) struct LanRoute {
    root_id: u64,
    depth: u8,
}

#[derive(Default)]
struct Edge {
    received: Option<LanRoute>,
    sent: Option<LanRoute>,
}

pub(super) struct LanTree {
    local_id: u64,
    edges: BTreeMap<LinkId, Edge>,
    parent: Option<LinkId>,
    change_tokens: TokenBucket,
    /// When the routes that the rate limit holds back are sent.
    update_at: Option<Instant>,
}

impl LanTree {
    pub(super) fn new(local_id: u64) -> Self {
        Self {
            local_id,
            edges: BTreeMap::new(),
            parent: None,
            change_tokens: TokenBucket::new(ROUTE_CHANGES_PER_SECOND, ROUTE_CHANGE_BURST),
            update_at: None,
        }
    }

    /// Returns when [`Self::update_routes`] must be called again.
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.update_at
    }

    pub(super) fn is_empty(&self) -> bool {
        self.edges.is_empty()
    }

    pub(super) fn get_parent(&self) -> Option<LinkId> {
        self.parent
    }

    /// Adds the link if it is new. Returns whether the neighbour has ceased to be a child.
    pub(super) fn set_route(&mut self, link: LinkId, route: Option<LanRoute>) -> bool {
        let received = &mut self.edges.entry(link).or_default().received;
        std::mem::replace(received, route).is_none() && route.is_some()
    }

    pub(super) fn remove_link(&mut self, link: LinkId) {
        self.edges.remove(&link);
    }

    /// Chooses the parent and returns the routes to send. The parent gets none, nor does any neighbour of
    /// a phone without `is_forwarding` that is not the root.
    pub(super) fn update_routes(
        &mut self,
        now: Instant,
        is_forwarding: bool,
    ) -> Vec<(LinkId, Option<LanRoute>)> {
        let best = (self.edges.iter())
            .filter_map(|(link, edge)| Some((edge.received?, Some(*link) != self.parent, *link)))
            .filter(|(route, ..)| route.root_id < self.local_id && route.depth < MAX_DEPTH)
            .min();
        self.parent = best.map(|(.., link)| link);
        let tokens = &mut self.change_tokens;
        self.update_at = (!tokens.has_tokens(now)).then(|| tokens.get_refill_deadline());
        if self.update_at.is_some() {
            return Vec::new();
        }
        let route = match best {
            Some((route, ..)) => is_forwarding.then_some(LanRoute {
                depth: route.depth + 1,
                ..route
            }),
            None => Some(LanRoute {
                root_id: self.local_id,
                depth: 0,
            }),
        };
        let changes = self.edges.iter_mut().filter_map(|(link, edge)| {
            let route = route.filter(|_| Some(*link) != self.parent);
            (std::mem::replace(&mut edge.sent, route) != route).then_some((*link, route))
        });
        let changes = Vec::from_iter(changes);
        tokens.consume_tokens(now, (!changes.is_empty()).into());
        changes
    }
}
