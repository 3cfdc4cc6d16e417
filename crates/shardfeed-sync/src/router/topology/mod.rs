//! The node's position in the spanning tree.

mod flaps;
mod island;
mod path_probe;
mod probe;
mod route;
mod stripes;
mod timeouts;
mod tree;

use std::collections::BTreeSet;

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use shardfeed_core::crypto::SigningKey;
use shardfeed_core::{Instant, Secret, SeededRng};

use self::flaps::FlapDamper;
#[cfg(test)]
pub(super) use self::island::Exit;
use self::island::Island;
pub(super) use self::island::IslandFrame;
use self::path_probe::PathProbes;
pub(super) use self::probe::Nonce;
use self::probe::{ProbeStep, Prober};
pub(super) use self::route::Route;
use self::route::{EdgeKind, is_relay_root};
pub(super) use self::stripes::STRIPE_COUNT;
use self::stripes::{StripeFrame, Stripes};
use self::timeouts::ATTACH_DELAY;
pub(super) use self::timeouts::FAILOVER_DELAY;
pub(super) use self::tree::TreeFrame;
use self::tree::{EdgeUsage, Tree};
use crate::{LinkId, LinkKind, PeerInfo, TokenBucket};

/// Each change of parent declares every channel again, and a neighbour can cause one.
const SECONDS_PER_ATTACHMENT: u64 = 2;
const ATTACHMENT_BURST: u64 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum TopologyFrame {
    Tree(TreeFrame),
    Island(IslandFrame),
    Stripe(StripeFrame),
    /// Asks the receiver to subscribe to the channel of a path probe, with a key that derives from this one.
    PathProbe([u8; 32]),
    /// The sender accepts declarations without proof.
    AcceptsVouching,
}

/// The parent of the spanning tree, followed by that of each stripe.
pub(super) type Parents = [Option<LinkId>; 1 + STRIPE_COUNT];

/// Chooses the parent. Call [`handle_timeout`](Self::handle_timeout) at
/// [`poll_timeout`](Self::poll_timeout), then follow [`get_parents`](Self::get_parents) and send
/// [`drain_output`](Self::drain_output).
pub(super) struct Topology {
    tree: Tree,
    island: Island,
    stripes: Stripes,
    /// The parent in use. It differs from the tree's until `attach_at`.
    parent: Option<LinkId>,
    attach_at: Option<Instant>,
    attachment_tokens: TokenBucket,
    /// Until when no phone becomes the parent. Through one, a device that has lost its relay would declare
    /// every public topic.
    failover_deadline: Instant,
    is_dialling_relay: bool,
    /// Whether a similar phone replaces the relay, so that no relay is awaited.
    has_standby: bool,
    is_forwarding: bool,
    /// The links whose neighbours have reached their forwarding limits.
    non_forwarding_links: BTreeSet<LinkId>,
    /// The links whose neighbours accept declarations without proof.
    vouching_links: BTreeSet<LinkId>,
    flaps: FlapDamper,
    prober: Prober,
    path_probes: PathProbes,
}

impl super::Router {
    /// Whether a relay is the root of this node's tree.
    pub fn has_relay_route(&self) -> bool {
        is_relay_root(self.topology.tree.get_root()) && !self.topology.is_route_held()
    }

    /// Lists the links to similar phones that have had a relay, each with whether it still has one.
    pub fn list_standby_links(&self) -> Vec<(LinkId, bool)> {
        self.topology.tree.iter_standby_edges().collect()
    }

    /// Says whether such a phone replaces this device's relay. It then becomes the parent at once.
    pub fn set_standby(&mut self, now: Instant, has_standby: bool) {
        if std::mem::replace(&mut self.topology.has_standby, has_standby) != has_standby {
            self.topology.attach_at = self.topology.attach_at.map(|deadline| match has_standby {
                true => now,
                false => deadline,
            });
        }
    }
}

impl Topology {
    pub(super) fn new(is_relay: bool, rng: &mut SeededRng) -> Self {
        let root_key = SigningKey::from_secret(&Secret::generate(rng));
        Self {
            tree: Tree::new(&root_key.verifying_key(), is_relay),
            island: Island::new(&root_key.verifying_key(), is_relay),
            parent: None,
            attach_at: None,
            failover_deadline: Instant::ZERO,
            is_dialling_relay: true,
            has_standby: false,
            is_forwarding: true,
            non_forwarding_links: BTreeSet::new(),
            vouching_links: BTreeSet::new(),
            flaps: FlapDamper::default(),
            attachment_tokens: TokenBucket::new(1, ATTACHMENT_BURST * SECONDS_PER_ATTACHMENT),
            prober: Prober::new(root_key, rng.fork()),
            path_probes: PathProbes::default(),
            stripes: Stripes::new(is_relay, rng),
        }
    }

    pub(super) fn get_parents(&self) -> Parents {
        std::array::from_fn(|index| match index.checked_sub(1) {
            Some(stripe) => self.stripes.get_parent(stripe, self.parent),
            None => self.parent,
        })
    }

    pub(super) fn get_depth(&self) -> u8 {
        self.tree.get_depth()
    }

    /// Whether the neighbour on `link` accepts this node's declarations without proof.
    pub(super) fn accepts_vouching(&self, link: LinkId) -> bool {
        self.vouching_links.contains(&link)
    }

    pub(super) fn add_link(&mut self, now: Instant, link: LinkId, peer: &PeerInfo) {
        let kind = peer.kind;
        self.flaps.add_link(now, link, peer.key);
        self.tree.add_edge(now, link, kind.into());
        self.island.add_edge(now, link, kind.into());
        if kind == LinkKind::Backhaul {
            self.stripes.add_backhaul(now, link);
        }
        self.update_usage(now, link);
    }

    pub(super) fn is_forwarding(&self) -> bool {
        self.is_forwarding
    }

    /// Sets whether this node forwards for others.
    pub(super) fn set_forwarding(&mut self, now: Instant, is_forwarding: bool) {
        self.is_forwarding = is_forwarding;
        self.tree.set_forwarding(now, is_forwarding);
        self.stripes.schedule_update(now);
    }

    /// Sets whether the neighbour on `link` forwards for others.
    pub(super) fn set_neighbour_forwarding(
        &mut self,
        now: Instant,
        link: LinkId,
        is_forwarding: bool,
    ) {
        match is_forwarding {
            true => self.non_forwarding_links.remove(&link),
            false => self.non_forwarding_links.insert(link),
        };
        self.update_usage(now, link);
    }

    fn update_usage(&mut self, now: Instant, link: LinkId) {
        let mut usage = self.flaps.get_usage(now, link);
        if self.non_forwarding_links.contains(&link) {
            usage = usage.max(EdgeUsage::Fallback);
        }
        self.tree.set_usage(now, link, usage);
        self.island.set_usage(now, link, usage);
        self.stripes.set_usage(now, link, usage);
    }

    /// Makes devices that can reach each other attach to the neighbour on `link` by one link at most, so
    /// that it does not come between them.
    pub(super) fn mark_bridge(&mut self, link: LinkId) {
        self.tree.mark_bridge(link);
    }

    pub(super) fn remove_link(&mut self, now: Instant, link: LinkId) {
        if self.parent == Some(link)
            && self.tree.get_edge_kind(link) == Some(EdgeKind::PinnedRelay)
            && self.tree.get_usage(link) == EdgeUsage::Normal
        {
            self.failover_deadline = now + FAILOVER_DELAY;
        }
        let previous_held_link = self.flaps.get_held_link();
        self.flaps
            .remove_link(now, link, self.tree.get_parent() == Some(link));
        self.non_forwarding_links.remove(&link);
        self.vouching_links.remove(&link);
        if self.flaps.get_held_link() == Some(link) {
            self.tree.hold_edge(now, link);
            self.remove_held_edge(now, previous_held_link);
        } else {
            self.tree.remove_edge(now, link);
        }
        self.island.remove_edge(now, link);
        self.stripes.remove_link(now, link);
        if self.parent == Some(link) {
            self.parent = None;
            self.prober.stop_probing();
        }
    }

    fn remove_held_edge(&mut self, now: Instant, link: Option<LinkId>) {
        if let Some(link) = link {
            self.tree.remove_edge(now, link);
        }
    }

    /// Whether the route to the root starts with a closed link. This node then acts as the root.
    fn is_route_held(&self) -> bool {
        (self.flaps.get_held_link()).is_some_and(|link| self.tree.get_parent() == Some(link))
    }

    /// Returns the tree's parent, unless its link is closed.
    fn get_selected_parent(&self) -> Option<LinkId> {
        self.tree.get_parent().filter(|_| !self.is_route_held())
    }

    /// Records that a relay behind `link` opens a tunnel.
    pub(super) fn record_tunnel(&mut self, now: Instant, link: LinkId) {
        self.flaps.record_tunnel(now, link);
    }

    pub(super) fn set_dialling_relay(&mut self, is_dialling: bool) {
        self.is_dialling_relay = is_dialling;
    }

    /// Sets whether the device on `link` replicates most of this node's topics.
    pub(super) fn set_similar(&mut self, now: Instant, link: LinkId, is_similar: bool) {
        self.tree.set_similar(now, link, is_similar);
    }

    /// Prefers other parents to the one on `link` while `is_stalled`.
    pub(super) fn set_stalled(&mut self, now: Instant, link: LinkId, is_stalled: bool) {
        self.tree.set_stalled(now, link, is_stalled);
        self.island.set_stalled(now, link, is_stalled);
        self.stripes.set_stalled(now, link, is_stalled);
    }

    pub(super) fn handle_frame(&mut self, now: Instant, link: LinkId, frame: TopologyFrame) {
        match frame {
            TopologyFrame::Tree(frame) => {
                // A route with an older sequence number is not feasible until the root has answered.
                if matches!(frame, TreeFrame::Route(route) if !self.tree.is_held_route_newer(&route))
                    || frame == TreeFrame::Retract
                {
                    let replaced_link = self.flaps.pop_replaced_link(link);
                    self.remove_held_edge(now, replaced_link);
                }
                self.tree.handle_frame(now, link, frame);
            }
            TopologyFrame::AcceptsVouching => drop(self.vouching_links.insert(link)),
            TopologyFrame::PathProbe(key) => drop(self.path_probes.requests.insert(link, key)),
            TopologyFrame::Stripe(frame) => {
                self.stripes.handle_frame(now, link, frame);
            }
            TopologyFrame::Island(frame) => {
                if let Some(kind) = self.tree.get_edge_kind(link) {
                    self.island.handle_frame(now, link, kind, frame);
                }
            }
        }
    }

    pub(super) fn drain_output(&mut self) -> impl Iterator<Item = (LinkId, TopologyFrame)> {
        let frames = Vec::from_iter(self.tree.drain_output());
        let tree_frames = frames.into_iter().flat_map(|(link, frame)| {
            let is_pinned = self.tree.get_edge_kind(link) == Some(EdgeKind::PinnedRelay);
            let notice = (is_pinned && matches!(frame, TreeFrame::Route(_)))
                .then_some((link, TopologyFrame::AcceptsVouching));
            notice
                .into_iter()
                .chain([(link, TopologyFrame::Tree(frame))])
        });
        // A child must know whether this node is striped before it gets a route.
        (self
            .stripes
            .drain_output()
            .chain(self.island.drain_output()))
        .chain(tree_frames)
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.tree.poll_timeout(),
            self.island.poll_timeout(),
            self.stripes.poll_timeout(),
            self.attach_at,
            self.flaps.poll_timeout(),
            self.prober.poll_timeout(),
            self.path_probes.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Updates the parent. Returns the link and nonce of a circuit to open to the root, if a probe is due.
    pub(super) fn handle_timeout(&mut self, now: Instant) -> Option<(LinkId, Nonce)> {
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|deadline| deadline <= now);
        let expired_link = self.flaps.pop_expired_link(now);
        self.remove_held_edge(now, expired_link);
        while let Some(link) = self.flaps.pop_stable_link(now) {
            self.update_usage(now, link);
        }
        if is_due(self.tree.poll_timeout()) || is_due(self.island.poll_timeout()) {
            let previous_root = self.tree.get_root();
            self.island.handle_timeout(now, &mut self.tree);
            self.tree.handle_timeout(now);
            // The branch may have moved, although this node keeps its parent.
            if self.tree.get_root() != previous_root {
                self.prober.restart_probing(now);
            }
        }
        self.attach_parent(now);
        self.stripes
            .handle_timeout(now, self.get_selected_parent(), self.is_forwarding);
        let parent = self.parent.filter(|_| is_due(self.prober.poll_timeout()))?;
        // A fallback edge drops probes, whichever parent leads to it.
        let has_alternative = !self.tree.has_fallback_route()
            && (self.tree.has_alternative_parent() || self.island.has_alternative_exit());
        match self
            .prober
            .handle_timeout(now, self.tree.get_root(), has_alternative)?
        {
            ProbeStep::Send(nonce) => return Some((parent, nonce)),
            ProbeStep::AvoidParent(expiry) => self.tree.avoid_edge(now, parent, expiry),
        }
        None
    }

    /// Returns the root's answer to a probe.
    pub(super) fn sign_probe(&self, nonce: &Nonce) -> Vec<u8> {
        self.prober.sign_nonce(nonce)
    }

    pub(super) fn handle_probe_answer(&mut self, now: Instant, answer: &[u8]) {
        if self.prober.handle_answer(now, answer) {
            self.schedule_path_probes(now);
        }
    }

    /// The delay is random, so that one node's detour usually precedes the timeouts of the others.
    fn schedule_path_probes(&mut self, now: Instant) {
        self.path_probes.start_at = Some(now + self.prober.draw_delay());
    }

    fn attach_parent(&mut self, now: Instant) {
        let selected = self
            .get_selected_parent()
            .and_then(|link| Some((link, self.tree.get_edge_kind(link)?)));
        let (parent, kind) = selected.unzip();
        if parent == self.parent {
            self.attach_at = None;
            return;
        }
        let is_relay = kind.is_some_and(|kind| kind <= EdgeKind::Relay);
        let is_standby = self.has_standby && kind == Some(EdgeKind::SimilarPhone);
        let deadline = if (is_relay || is_standby)
            && (self.parent.is_none() || self.attachment_tokens.has_tokens(now))
        {
            now
        } else if self.parent.is_none()
            && kind == Some(EdgeKind::SimilarPhone)
            && !self.is_dialling_relay
            && is_relay_root(self.tree.get_root())
        {
            self.failover_deadline
        } else {
            // A parent that keeps changing does not extend the deadline.
            let earliest = if is_relay {
                now
            } else {
                self.failover_deadline
            };
            self.attach_at.unwrap_or(earliest.max(now + ATTACH_DELAY))
        };
        self.attach_at = Some(deadline).filter(|deadline| now < *deadline);
        if self.attach_at.is_some() {
            return;
        }
        if self.parent.is_some() && self.attachment_tokens.has_tokens(now) {
            self.attachment_tokens
                .consume_tokens(now, SECONDS_PER_ATTACHMENT);
        }
        self.parent = parent;
        match kind {
            None | Some(EdgeKind::PinnedRelay) => self.prober.stop_probing(),
            Some(_) if is_standby => self.prober.stop_probing(),
            Some(_) => self.prober.start_probing(now),
        }
    }
}
