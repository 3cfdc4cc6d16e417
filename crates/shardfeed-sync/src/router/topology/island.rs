//! Islands: relays that pin each other, and the phones that pin them.
//!
//! An island has its own tree, built from the routes of pinned relays only, and the spanning tree
//! always contains all of that tree's edges. No other node can therefore come between two nodes of
//! an island, whatever routes it offers.
//!
//! One node of the island holds the *grant*, which allows it a parent outside: the island's *exit*.
//! Every other node has the neighbour toward the holder as its parent. Nodes report the best exit
//! below them toward the island's root, which moves the grant there at a limited rate.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;
use shardfeed_core::crypto::VerifyingKey;

use super::TopologyFrame;
use super::route::{EdgeKind, RootId, Route};
use super::timeouts::CONVERGENCE_DELAY;
use super::tree::{Constraint, EdgeUsage, Tree, TreeFrame};
use crate::{LinkId, TokenBucket};

/// Each move makes the nodes on its path declare their channels again, and a stranger can cause one.
const SECONDS_PER_GRANT: u64 = 15;
const GRANT_BURST: u64 = 4;

/// A route that leads out of the island. Less is better.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::router) struct Exit {
    pub(in crate::router) root: RootId,
    pub(in crate::router) cost: u64,
    pub(in crate::router) needs_grant: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum IslandFrame {
    Tree(TreeFrame),
    /// The best exit in the sender's subtree.
    Exit(Option<Exit>),
    /// Passes the grant toward the best exit.
    Grant,
    /// Takes the grant back.
    Revoke,
}

pub(super) struct Island {
    is_relay: bool,
    tree: Tree,
    child_exits: BTreeMap<LinkId, Exit>,
    sent_exit: Option<Exit>,
    /// Whether the grant is at this node or below it.
    has_grant: bool,
    /// The child that has the grant.
    grantee: Option<LinkId>,
    /// When this node next passes the grant toward the best exit.
    grant_at: Option<Instant>,
    is_modified: bool,
    output: Vec<(LinkId, IslandFrame)>,
    grant_tokens: TokenBucket,
}

impl Island {
    pub(super) fn new(key: &VerifyingKey, is_relay: bool) -> Self {
        Self {
            is_relay,
            tree: Tree::new(key, is_relay),
            child_exits: BTreeMap::new(),
            sent_exit: None,
            has_grant: true,
            grantee: None,
            grant_at: None,
            is_modified: false,
            output: Vec::new(),
            grant_tokens: TokenBucket::new(1, GRANT_BURST * SECONDS_PER_GRANT),
        }
    }

    /// A relay offers its route to every neighbour, because it cannot tell which ones pin it.
    pub(super) fn add_edge(&mut self, now: Instant, link: LinkId, kind: EdgeKind) {
        if self.is_relay || kind == EdgeKind::PinnedRelay {
            self.tree.add_edge(now, link, kind);
        }
    }

    pub(super) fn remove_edge(&mut self, now: Instant, link: LinkId) {
        self.tree.remove_edge(now, link);
        self.is_modified |= self.child_exits.remove(&link).is_some();
    }

    pub(super) fn set_stalled(&mut self, now: Instant, link: LinkId, is_stalled: bool) {
        self.tree.set_stalled(now, link, is_stalled);
    }

    /// The spanning tree contains every edge of the island's tree, so that has no fallback edges.
    pub(super) fn set_usage(&mut self, now: Instant, link: LinkId, usage: EdgeUsage) {
        let usage = match usage {
            EdgeUsage::Normal => EdgeUsage::Normal,
            EdgeUsage::Fallback | EdgeUsage::Suppressed => EdgeUsage::Suppressed,
        };
        self.tree.set_usage(now, link, usage);
    }

    pub(super) fn handle_frame(
        &mut self,
        now: Instant,
        link: LinkId,
        kind: EdgeKind,
        frame: IslandFrame,
    ) {
        let is_parent = self.tree.get_parent() == Some(link);
        match frame {
            IslandFrame::Tree(frame @ (TreeFrame::Route(_) | TreeFrame::Retract))
                if kind == EdgeKind::PinnedRelay =>
            {
                self.tree.handle_frame(now, link, frame)
            }
            IslandFrame::Tree(frame @ TreeFrame::SequenceRequest { .. }) if self.is_relay => {
                self.tree.handle_frame(now, link, frame)
            }
            IslandFrame::Exit(Some(exit)) if self.is_relay => {
                _ = self.child_exits.insert(link, exit)
            }
            IslandFrame::Exit(None) => _ = self.child_exits.remove(&link),
            IslandFrame::Grant if is_parent => (self.has_grant, self.grant_at) = (true, Some(now)),
            IslandFrame::Revoke if is_parent => (self.has_grant, self.grant_at) = (false, None),
            _ => return,
        }
        self.is_modified = true;
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.is_modified.then_some(Instant::ZERO),
            self.tree.poll_timeout(),
            self.grant_at,
        ];
        deadlines.into_iter().flatten().min()
    }

    /// Whether a child other than the grantee has an exit.
    pub(super) fn has_alternative_exit(&self) -> bool {
        self.child_exits
            .keys()
            .any(|link| Some(*link) != self.grantee)
    }

    /// Updates the island's tree and the grant, and constrains the parent in `spanning_tree`.
    pub(super) fn handle_timeout(&mut self, now: Instant, spanning_tree: &mut Tree) {
        self.is_modified = false;
        let previous_parent = self.tree.get_parent();
        self.tree.handle_timeout(now);
        let parent = self.tree.get_parent();
        if parent != previous_parent {
            self.report_exit(previous_parent, None);
            (self.has_grant, self.grant_at) = (parent.is_none(), None);
        }
        if !self.has_grant
            || !self
                .iter_child_exits()
                .any(|(link, _)| Some(link) == self.grantee)
        {
            self.set_grantee(None);
        }
        let best = self.select_exit(spanning_tree);
        if parent.is_none() {
            self.schedule_grant(now, best.is_some_and(|(exit, _)| exit.needs_grant));
        }
        if self.grant_at.take_if(|deadline| *deadline <= now).is_some() {
            self.grant_tokens
                .consume_tokens(now, u64::from(parent.is_none()) * SECONDS_PER_GRANT);
            self.set_grantee(best.and_then(|(_, child)| child));
        }
        self.report_exit(
            parent,
            self.select_exit(spanning_tree).map(|(exit, _)| exit),
        );
        spanning_tree.set_constraint(match if self.has_grant { self.grantee } else { parent } {
            Some(link) => Constraint::Parent(link),
            None => Constraint::RootBelow(self.tree.get_root()),
        });
    }

    pub(super) fn drain_output(&mut self) -> impl Iterator<Item = (LinkId, TopologyFrame)> {
        (self.tree.drain_output())
            .filter(|(_, frame)| {
                self.is_relay || matches!(frame, TreeFrame::SequenceRequest { .. })
            })
            .map(|(link, frame)| (link, IslandFrame::Tree(frame)))
            .chain(self.output.drain(..))
            .map(|(link, frame)| (link, TopologyFrame::Island(frame)))
    }

    /// Runs at the island's root.
    fn schedule_grant(&mut self, now: Instant, is_needed: bool) {
        let scheduled = self
            .grant_at
            .filter(|deadline| now < *deadline || self.grant_tokens.has_tokens(now));
        self.grant_at = is_needed.then(|| scheduled.unwrap_or(now + CONVERGENCE_DELAY));
    }

    fn iter_child_exits(&self) -> impl Iterator<Item = (LinkId, Exit)> {
        self.child_exits
            .iter()
            .filter(|(link, exit)| {
                exit.root < self.tree.get_root() && Some(**link) != self.tree.get_parent()
            })
            .map(|(link, exit)| (*link, *exit))
    }

    /// Returns the best exit, and the child that leads to it unless it is this node's own.
    fn select_exit(&self, spanning_tree: &Tree) -> Option<(Exit, Option<LinkId>)> {
        // An offer on an edge of the island's tree leads to the present holder.
        let is_outside = |link| ![self.tree.get_parent(), self.grantee].contains(&Some(link));
        let own = spanning_tree
            .find_best_route(is_outside)
            .filter(|route| route.root < self.tree.get_root());
        let own = own.map(|Route { root, cost, .. }| {
            (
                Exit {
                    root,
                    cost,
                    needs_grant: false,
                },
                None,
            )
        });
        let children = self.iter_child_exits().map(|(link, exit)| {
            let cost = exit
                .cost
                .saturating_add(spanning_tree.get_avoidance_cost(link));
            (Exit { cost, ..exit }, Some(link))
        });
        own.into_iter()
            .chain(children)
            .map(|(exit, child)| {
                let needs_grant = exit.needs_grant || !self.has_grant || child != self.grantee;
                (
                    Exit {
                        needs_grant,
                        ..exit
                    },
                    child,
                )
            })
            .min()
    }

    fn set_grantee(&mut self, child: Option<LinkId>) {
        let previous =
            std::mem::replace(&mut self.grantee, child).filter(|link| Some(*link) != child);
        self.output
            .extend(previous.map(|link| (link, IslandFrame::Revoke)));
        self.output
            .extend(child.map(|link| (link, IslandFrame::Grant)));
    }

    fn report_exit(&mut self, parent: Option<LinkId>, exit: Option<Exit>) {
        if let Some(link) = parent
            && std::mem::replace(&mut self.sent_exit, exit) != exit
        {
            self.output.push((link, IslandFrame::Exit(exit)));
        }
    }
}
