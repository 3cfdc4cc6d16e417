//! The spanning tree: a distance-vector protocol toward the node with the lowest [`RootId`].
//!
//! Loops are excluded by Babel's feasibility condition: a node adopts a new parent only if the
//! parent's route is newer or cheaper than any that the node has itself offered. Links are
//! reliable, so nothing is sent periodically, and a new sequence number travels only to the nodes
//! that asked for it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;
use shardfeed_core::crypto::VerifyingKey;

use super::route::{Distance, EdgeKind, RootId, Route, compute_root_id, is_relay_root};
use super::timeouts::{
    ATTACH_DELAY, AVOIDANCE_FACTOR, CONVERGENCE_DELAY, FAILOVER_DELAY, PROBE_INTERVAL,
};
use crate::LinkId;
use crate::router::limits::MAX_TREE_DEPTH;

const MAX_DISTANCE_COUNT: usize = 256;
/// Exceeds the cost of a detour over relays, but not that of transit through a phone.
const STALLED_EDGE_COST: u64 = 32;
/// Exceeds the cost of any path over phones, but not that of a bridge.
const DETOUR_EDGE_COST: u64 = 1 << 20;
/// The rank is shifted by this for the cost of a fallback edge. Two ranks then nearly always differ by
/// more than any path without one.
const FALLBACK_COST_SHIFT: u32 = 43;
/// Exceeds the cost of a path with a few fallback edges.
const CLOSED_EDGE_COST: u64 = 1 << 63;
const MIN_RANK: u64 = 1 << 16;
/// Keeps a lying neighbour from exhausting the root's sequence numbers.
const MAX_SEQUENCE_STEP: u64 = 1 << 24;

/// A message of the spanning tree, of an island's tree or of a stripe's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum TreeFrame {
    Route(Route),
    /// Withdraws the offered route.
    Retract,
    /// Asks for a route to `root` with at least this sequence number.
    SequenceRequest {
        root: RootId,
        sequence: u64,
    },
    /// Follows a failed path probe toward the root: with `true` in the branch that moves, and otherwise in its target.
    Detour(bool),
}

/// What the node's [island](super::island) allows as its parent.
#[derive(Clone, Copy)]
pub(super) enum Constraint {
    Parent(LinkId),
    /// Any neighbour with a route to a lower root.
    RootBelow(RootId),
}

/// When a tree uses the routes that an edge offers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EdgeUsage {
    Normal,
    /// Only without another route. Nodes that can reach each other then all use the same such edge.
    Fallback,
    Suppressed,
}

struct Edge {
    kind: EdgeKind,
    usage: EdgeUsage,
    /// The offer that is kept out of `Tree::offers` while the edge is suppressed.
    suppressed_offer: Option<Route>,
    sent_route: Option<Route>,
    is_stalled: bool,
    /// Whether it counts as a bridge whatever other parents this node could have.
    is_bridge: bool,
    /// Whether the neighbour has ever offered a route without a phone or a stalled link in it.
    has_had_relay: bool,
}

/// The edge of a closed link, whose route this node still offers.
#[derive(Clone, Copy)]
struct ClosedEdge {
    link: LinkId,
    /// When it gets [`CLOSED_EDGE_COST`]; `None` once it has.
    penalty_at: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Candidate {
    link: LinkId,
    /// The route that this node would have.
    route: Route,
    is_bridge: bool,
    is_feasible: bool,
}

pub(super) struct Tree {
    is_relay: bool,
    allows_transit: bool,
    own_route: Route,
    bridge_cost: u64,
    rank: u64,
    is_forwarding: bool,
    route: Route,
    parent: Option<Candidate>,
    constraint: Constraint,
    edges: BTreeMap<LinkId, Edge>,
    closed_edge: Option<ClosedEdge>,
    relay_edges: BTreeSet<(EdgeKind, LinkId)>,
    offers: BTreeMap<LinkId, Route>,
    /// The least distance ever offered for each recent root, and when that root was last used.
    distances: BTreeMap<RootId, (Distance, Instant)>,
    /// The neighbours that wait for a sequence number of the current root.
    requesters: BTreeMap<LinkId, u64>,
    last_forwarded_request: Option<(LinkId, u64, Instant)>,
    last_own_request: Option<(LinkId, u64, Instant)>,
    bridge_deadline: Option<Instant>,
    /// Neighbours that failed a probe, and until when their offers are ignored.
    avoided: BTreeMap<LinkId, Instant>,
    /// The parents that detours avoid, and since when.
    detours: BTreeMap<LinkId, Instant>,
    deadline: Option<Instant>,
    output: Vec<(LinkId, TreeFrame)>,
}

impl Tree {
    pub(super) fn new(key: &VerifyingKey, is_relay: bool) -> Self {
        Self::with_root(compute_root_id(key, is_relay), is_relay)
    }

    pub(super) fn with_root(root: RootId, is_relay: bool) -> Self {
        // Bridge costs differ between nodes by more than any path among relays and their phones, so
        // these all prefer the same bridge. Two bridges cost more than any one.
        let rank = MIN_RANK + u64::from_be_bytes(root) % MIN_RANK;
        let own_route = Route {
            root,
            sequence: 0,
            cost: 0,
            depth: 0,
        };
        Self {
            is_relay,
            allows_transit: true,
            own_route,
            bridge_cost: rank << if is_relay { 14 } else { 32 },
            rank,
            is_forwarding: true,
            route: own_route,
            parent: None,
            constraint: Constraint::RootBelow(root),
            edges: BTreeMap::new(),
            closed_edge: None,
            relay_edges: BTreeSet::new(),
            offers: BTreeMap::new(),
            distances: BTreeMap::new(),
            requesters: BTreeMap::new(),
            last_forwarded_request: None,
            last_own_request: None,
            bridge_deadline: None,
            avoided: BTreeMap::new(),
            detours: BTreeMap::new(),
            deadline: None,
            output: Vec::new(),
        }
    }

    pub(super) fn get_parent(&self) -> Option<LinkId> {
        self.parent.map(|parent| parent.link)
    }

    pub(super) fn get_edge_kind(&self, link: LinkId) -> Option<EdgeKind> {
        self.edges.get(&link).map(|edge| edge.kind)
    }

    /// Takes effect with the next [`handle_timeout`](Self::handle_timeout).
    pub(super) fn set_constraint(&mut self, constraint: Constraint) {
        self.constraint = constraint;
    }

    /// Sets whether this node offers its route to others.
    pub(super) fn set_transit(&mut self, allows_transit: bool) {
        self.allows_transit = allows_transit;
        for link in Vec::from_iter(self.edges.keys().copied()) {
            self.advertise_route(link);
        }
    }

    pub(super) fn drain_output(&mut self) -> impl Iterator<Item = (LinkId, TreeFrame)> {
        self.output.drain(..)
    }

    pub(super) fn get_depth(&self) -> u8 {
        self.route.depth
    }

    pub(super) fn get_root(&self) -> RootId {
        self.route.root
    }

    pub(super) fn has_alternative_parent(&self) -> bool {
        self.offers
            .iter()
            .any(|(link, offer)| offer.root == self.route.root && Some(*link) != self.get_parent())
    }

    /// Returns this node's route and the offer on `link`, if that link could replace the one to the parent.
    pub(super) fn get_routes(&self, link: LinkId) -> Option<[Route; 2]> {
        let parent = self.get_parent().filter(|parent| *parent != link)?;
        let offer = self.offers.get(&link)?;
        let is_usable = |link| !self.edges[&link].is_stalled && self.get_avoidance_cost(link) == 0;
        let is_allowed = self.edges.get(&parent)?.kind != EdgeKind::PinnedRelay
            && !self.detours.contains_key(&link)
            && offer.cost < MIN_RANK << FALLBACK_COST_SHIFT
            && !self.has_fallback_route();
        let routes = [self.route, *offer].map(|route| Route {
            sequence: 0,
            ..route
        });
        (is_allowed && is_usable(parent) && is_usable(link)).then_some(routes)
    }

    pub(super) fn has_detour(&self) -> bool {
        !self.detours.is_empty()
    }

    /// With `is_avoided`, makes this node and its ancestors prefer the route over `link` to their parents.
    /// Otherwise ends that for their present parents. Either stops at a pinned relay.
    pub(super) fn set_detour(&mut self, now: Instant, link: LinkId, is_avoided: bool) {
        if let Some(parent) = self.get_parent().filter(|parent| *parent != link)
            && self.get_edge_kind(parent) != Some(EdgeKind::PinnedRelay)
        {
            if is_avoided {
                self.detours.remove(&link);
                self.detours.entry(parent).or_insert(now);
            } else {
                self.detours.remove(&parent);
            }
            self.deadline = Some(now);
            self.output.push((parent, TreeFrame::Detour(is_avoided)));
        }
    }

    /// Iterates over the similar phones that answer and have had a relay, each with whether it still has one.
    pub(super) fn iter_standby_edges(&self) -> impl Iterator<Item = (LinkId, bool)> {
        let edges = self.edges.iter().filter(|(link, edge)| {
            edge.kind == EdgeKind::SimilarPhone
                && edge.has_had_relay
                && !edge.is_stalled
                && self.get_avoidance_cost(**link) == 0
        });
        edges.map(|(link, _)| (*link, self.offers.get(link).is_some_and(is_relay_route)))
    }

    /// Returns the best route over the links that satisfy `is_allowed`, whether feasible or not.
    pub(super) fn find_best_route(&self, is_allowed: impl Fn(LinkId) -> bool) -> Option<Route> {
        self.offers
            .iter()
            .filter(|(link, _)| is_allowed(**link))
            .map(|(link, offer)| self.evaluate_offer(*link, offer).route)
            .min_by_key(|route| (route.root, route.cost))
    }

    pub(super) fn get_avoidance_cost(&self, link: LinkId) -> u64 {
        // A neighbour that forwards can share its fallback edge with this node, but not the reverse.
        let rank = self.rank + u64::from(!self.is_forwarding) * MIN_RANK;
        (u64::from(self.avoided.contains_key(&link)) << 52)
            + u64::from(self.get_usage(link) != EdgeUsage::Normal) * (rank << FALLBACK_COST_SHIFT)
    }

    /// Sets whether this node forwards for others.
    pub(super) fn set_forwarding(&mut self, now: Instant, is_forwarding: bool) {
        (self.is_forwarding, self.deadline) = (is_forwarding, Some(now));
    }

    pub(super) fn get_usage(&self, link: LinkId) -> EdgeUsage {
        self.edges
            .get(&link)
            .map_or(EdgeUsage::Normal, |edge| edge.usage)
    }

    pub(super) fn set_usage(&mut self, now: Instant, link: LinkId, usage: EdgeUsage) {
        if let Some(edge) = self.edges.get_mut(&link).filter(|edge| edge.usage != usage) {
            edge.usage = usage;
            let offer = edge.suppressed_offer.take().or(self.offers.remove(&link));
            self.handle_offer(now, link, offer);
        }
    }

    /// Whether the path to the root has a fallback edge.
    pub(super) fn has_fallback_route(&self) -> bool {
        self.route.cost >= MIN_RANK << FALLBACK_COST_SHIFT
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let penalty_at = self.closed_edge.and_then(|edge| edge.penalty_at);
        self.deadline.into_iter().chain(penalty_at).min()
    }

    pub(super) fn add_edge(&mut self, now: Instant, link: LinkId, kind: EdgeKind) {
        self.edges.insert(
            link,
            Edge {
                kind,
                usage: EdgeUsage::Normal,
                suppressed_offer: None,
                sent_route: None,
                is_stalled: false,
                is_bridge: false,
                has_had_relay: false,
            },
        );
        if kind <= EdgeKind::Relay {
            self.relay_edges.insert((kind, link));
            self.deadline = Some(now);
        }
        self.advertise_route(link);
    }

    /// Reclassifies the link to a phone.
    pub(super) fn set_similar(&mut self, now: Instant, link: LinkId, is_similar: bool) {
        let kind = if is_similar {
            EdgeKind::SimilarPhone
        } else {
            EdgeKind::Phone
        };
        if let Some(edge) = self
            .edges
            .get_mut(&link)
            .filter(|edge| edge.kind > EdgeKind::Relay && edge.kind != kind)
        {
            edge.kind = kind;
            self.deadline = Some(now);
        }
    }

    pub(super) fn mark_bridge(&mut self, link: LinkId) {
        self.edges
            .entry(link)
            .and_modify(|edge| edge.is_bridge = true);
    }

    pub(super) fn set_stalled(&mut self, now: Instant, link: LinkId, is_stalled: bool) {
        if let Some(edge) = self.edges.get_mut(&link) {
            edge.is_stalled = is_stalled;
            self.deadline = Some(now);
        }
    }

    /// Keeps the route of `link`, which has closed, until [`remove_edge`](Self::remove_edge).
    pub(super) fn hold_edge(&mut self, now: Instant, link: LinkId) {
        self.set_usage(now, link, EdgeUsage::Fallback);
        let penalty_at = Some(now + ATTACH_DELAY);
        self.closed_edge = Some(ClosedEdge { link, penalty_at });
    }

    /// Whether the route of the closed edge has a newer sequence number than `route`, for the same root.
    pub(super) fn is_held_route_newer(&self, route: &Route) -> bool {
        (self
            .closed_edge
            .and_then(|edge| self.offers.get(&edge.link)))
        .is_some_and(|held| held.root == route.root && held.sequence > route.sequence)
    }

    pub(super) fn remove_edge(&mut self, now: Instant, link: LinkId) {
        self.closed_edge.take_if(|edge| edge.link == link);
        let Some(edge) = self.edges.remove(&link) else {
            return;
        };
        self.requesters.remove(&link);
        self.avoided.remove(&link);
        self.detours.remove(&link);
        if self.relay_edges.remove(&(edge.kind, link)) | self.offers.remove(&link).is_some() {
            self.deadline = Some(now);
        }
    }

    /// Prefers any other route to the same root over the one through `link`, until `expiry`.
    pub(super) fn avoid_edge(&mut self, now: Instant, link: LinkId, expiry: Instant) {
        self.avoided.insert(link, expiry);
        self.deadline = Some(now);
    }

    pub(super) fn handle_frame(&mut self, now: Instant, link: LinkId, frame: TreeFrame) {
        match frame {
            TreeFrame::Route(route) => self.handle_offer(now, link, Some(route)),
            TreeFrame::Retract => self.handle_offer(now, link, None),
            TreeFrame::SequenceRequest { root, sequence } => {
                self.handle_sequence_request(now, link, root, sequence)
            }
            TreeFrame::Detour(is_avoided) => self.set_detour(now, link, is_avoided),
        }
    }

    fn handle_offer(&mut self, now: Instant, link: LinkId, offer: Option<Route>) {
        if let Some(edge) = self.edges.get_mut(&link) {
            edge.has_had_relay |= offer.as_ref().is_some_and(is_relay_route);
            if edge.usage == EdgeUsage::Suppressed {
                edge.suppressed_offer = offer;
                return;
            }
        }
        match offer.filter(|offer| offer.root < self.own_route.root && offer.depth < MAX_TREE_DEPTH)
        {
            Some(offer) => self.offers.insert(link, offer),
            None => self.offers.remove(&link),
        };
        self.deadline = Some(now);
    }

    fn handle_sequence_request(&mut self, now: Instant, link: LinkId, root: RootId, sequence: u64) {
        if root != self.route.root {
            return;
        }
        self.requesters.insert(link, sequence);
        self.deadline = Some(now);
        if sequence <= self.route.sequence {
            return;
        }
        match self.get_parent() {
            None => {
                self.own_route.sequence = self
                    .own_route
                    .sequence
                    .max(sequence.min(self.route.sequence.saturating_add(MAX_SEQUENCE_STEP)))
            }
            // This node acts as the root. The real one is asked for a later number when it is reachable.
            Some(parent) if self.closed_edge.is_some_and(|edge| edge.link == parent) => {
                let max_sequence = self.route.sequence.saturating_add(MAX_SEQUENCE_STEP);
                self.offers.entry(parent).and_modify(|offer| {
                    offer.sequence = offer.sequence.max(sequence.min(max_sequence))
                });
            }
            Some(parent) => {
                if register_request(&mut self.last_forwarded_request, now, parent, sequence) {
                    self.output
                        .push((parent, TreeFrame::SequenceRequest { root, sequence }));
                }
            }
        }
    }

    /// Selects the parent and tells the neighbours what changed.
    pub(super) fn handle_timeout(&mut self, now: Instant) {
        self.deadline = None;
        if let Some(edge) = &mut self.closed_edge {
            edge.penalty_at.take_if(|deadline| *deadline <= now);
        }
        self.record_distance(now);
        self.distances
            .retain(|_, (_, used_at)| now - *used_at < FAILOVER_DELAY);
        self.avoided.retain(|_, expiry| now < *expiry);
        self.detours
            .retain(|_, time| now < *time + PROBE_INTERVAL * AVOIDANCE_FACTOR);
        let (previous_route, previous_parent) = (self.route, self.get_parent());
        self.parent = self.select_parent(now);
        self.route = self.parent.map_or(self.own_route, |parent| parent.route);
        self.record_distance(now);

        let route = self.route;
        let answered = self.requesters.extract_if(.., |_, sequence| {
            *sequence <= route.sequence || route.root != previous_route.root
        });
        let mut recipients: Vec<LinkId> = answered.map(|(link, _)| link).collect();
        if !route.is_same_path(&previous_route) || previous_parent != self.get_parent() {
            recipients = self.edges.keys().copied().collect();
        }
        for link in recipients {
            self.advertise_route(link);
        }
    }

    fn select_parent(&mut self, now: Instant) -> Option<Candidate> {
        let root_limit = match self.constraint {
            Constraint::RootBelow(root) => root,
            Constraint::Parent(link) => {
                self.bridge_deadline = None;
                let offer = self.offers.get(&link);
                let route = offer.map_or(self.own_route, |offer| {
                    self.evaluate_offer(link, offer).route
                });
                return Some(Candidate {
                    link,
                    route,
                    is_bridge: false,
                    is_feasible: true,
                });
            }
        };
        let mut candidates: Vec<Candidate> = self
            .offers
            .iter()
            .filter(|(_, offer)| offer.root < root_limit)
            .map(|(link, offer)| self.evaluate_offer(*link, offer))
            .collect();
        candidates.sort_by_key(|candidate| {
            (
                candidate.route.root,
                candidate.route.cost,
                Some(candidate.link) != self.get_parent(),
            )
        });

        let needs_new_bridge = candidates.first().is_some_and(|best| best.is_bridge)
            && !self.parent.is_some_and(|parent| parent.is_bridge);
        self.bridge_deadline =
            needs_new_bridge.then(|| self.bridge_deadline.unwrap_or(now + ATTACH_DELAY));
        self.deadline = self.bridge_deadline.filter(|deadline| now < *deadline);
        let allows_bridge = self.parent.is_some_and(|parent| parent.is_bridge)
            || (needs_new_bridge && self.deadline.is_none());
        candidates.retain(|candidate| allows_bridge || !candidate.is_bridge);

        if let Some(best) = candidates.first().filter(|best| !best.is_feasible) {
            self.request_sequence(now, best);
            // A dishonest root need not answer. Without a route to it, every route is feasible after a while.
            candidates.retain(|candidate| !self.detours.contains_key(&candidate.link));
        }
        candidates
            .into_iter()
            .find(|candidate| candidate.is_feasible)
    }

    fn evaluate_offer(&self, link: LinkId, offer: &Route) -> Candidate {
        let Edge {
            kind,
            is_stalled,
            is_bridge,
            ..
        } = self.edges[&link];
        // A bridge is a worse kind of parent than this node could have.
        let best_kind = if self.is_relay {
            Some(EdgeKind::Relay)
        } else {
            (self.relay_edges.iter())
                .find(|(_, link)| self.get_usage(*link) == EdgeUsage::Normal)
                .map(|(kind, _)| *kind)
        };
        let is_bridge = is_bridge || best_kind.is_some_and(|best_kind| kind > best_kind);
        let is_closed =
            (self.closed_edge).is_some_and(|edge| edge.link == link && edge.penalty_at.is_none());
        let edge_cost = kind as u64
            + u64::from(is_closed) * CLOSED_EDGE_COST
            + u64::from(is_stalled) * STALLED_EDGE_COST
            + u64::from(self.detours.contains_key(&link)) * DETOUR_EDGE_COST
            + u64::from(is_bridge) * self.bridge_cost
            + self.get_avoidance_cost(link);
        let is_current = Some(link) == self.get_parent() && offer.root == self.route.root;
        Candidate {
            link,
            route: Route {
                cost: offer.cost.saturating_add(edge_cost),
                depth: offer.depth + 1,
                ..*offer
            },
            is_bridge,
            // Keeping the parent adds no edge to the tree, so it cannot close a loop.
            is_feasible: is_current
                || self
                    .distances
                    .get(&offer.root)
                    .is_none_or(|(distance, _)| offer.get_distance() < *distance),
        }
    }

    fn request_sequence(&mut self, now: Instant, candidate: &Candidate) {
        let root = candidate.route.root;
        let ((Reverse(sequence), _), _) = self.distances[&root];
        let sequence = sequence.saturating_add(1);
        if register_request(&mut self.last_own_request, now, candidate.link, sequence) {
            self.output.push((
                candidate.link,
                TreeFrame::SequenceRequest { root, sequence },
            ));
        }
        self.deadline = self
            .deadline
            .into_iter()
            .chain([now + CONVERGENCE_DELAY])
            .min();
    }

    fn record_distance(&mut self, now: Instant) {
        if self.distances.len() >= MAX_DISTANCE_COUNT
            && !self.distances.contains_key(&self.route.root)
        {
            self.distances.pop_last();
        }
        let distance = self.route.get_distance();
        let entry = self
            .distances
            .entry(self.route.root)
            .or_insert((distance, now));
        *entry = (entry.0.min(distance), now);
    }

    fn advertise_route(&mut self, link: LinkId) {
        let is_parent = Some(link) == self.get_parent();
        let Some(edge) = self.edges.get_mut(&link) else {
            return;
        };
        let is_outranked = edge.kind <= EdgeKind::Relay && !is_relay_root(self.route.root);
        let route = (self.allows_transit && !is_parent && !is_outranked).then_some(self.route);
        if std::mem::replace(&mut edge.sent_route, route) != route {
            self.output
                .push((link, route.map_or(TreeFrame::Retract, TreeFrame::Route)));
        }
    }
}

/// Whether `route` has only relays in it, and no stalled link.
fn is_relay_route(route: &Route) -> bool {
    is_relay_root(route.root) && route.cost < STALLED_EDGE_COST
}

/// Records a sequence request in `last_request` and returns whether it must be sent.
fn register_request(
    last_request: &mut Option<(LinkId, u64, Instant)>,
    now: Instant,
    link: LinkId,
    sequence: u64,
) -> bool {
    let is_redundant = last_request.is_some_and(|(last_link, last_sequence, sent_at)| {
        last_link == link && last_sequence >= sequence && now - sent_at < CONVERGENCE_DELAY
    });
    if !is_redundant {
        *last_request = Some((link, sequence, now));
    }
    !is_redundant
}
