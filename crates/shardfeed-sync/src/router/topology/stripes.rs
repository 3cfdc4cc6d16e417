//! One tree for each stripe of private channels, so that their data uses every link between relays.
//!
//! A relay is *striped* if its path to the root has only links whose ends pin each other. The striped
//! relays are connected and include the root, so any tree among them can replace their part of the
//! spanning tree. Each stripe has a random root.

use std::collections::BTreeMap;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::{Instant, SeededRng};

use super::TopologyFrame;
use super::route::EdgeKind;
use super::timeouts::CONVERGENCE_DELAY;
use super::tree::{EdgeUsage, Tree, TreeFrame};
use crate::LinkId;

/// Part of the protocol.
pub(in crate::router) const STRIPE_COUNT: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum StripeFrame {
    /// Whether the sender is striped. It goes only to pinned relays.
    Striped(bool),
    Tree(u8, TreeFrame),
}

struct Stripe {
    tree: Tree,
    /// The parent in use. It differs from the tree's until `attach_at`.
    parent: Option<LinkId>,
    attach_at: Option<Instant>,
}

pub(super) struct Stripes {
    /// Empty on a device.
    stripes: Vec<Stripe>,
    is_striped: bool,
    /// The pinned relays, each with whether it pins this one and is striped.
    neighbours: BTreeMap<LinkId, bool>,
    update_at: Option<Instant>,
    output: Vec<(LinkId, StripeFrame)>,
}

impl Stripes {
    pub(super) fn new(is_relay: bool, rng: &mut SeededRng) -> Self {
        let create_stripe = |_| Stripe {
            tree: Tree::with_root((rng.random::<u64>() >> 1).to_be_bytes(), true),
            parent: None,
            attach_at: None,
        };
        Self {
            stripes: (0..STRIPE_COUNT)
                .filter(|_| is_relay)
                .map(create_stripe)
                .collect(),
            is_striped: is_relay,
            neighbours: BTreeMap::new(),
            update_at: None,
            output: Vec::new(),
        }
    }

    /// Returns the parent of `stripe`, given that of the spanning tree.
    pub(super) fn get_parent(&self, stripe: usize, tree_parent: Option<LinkId>) -> Option<LinkId> {
        if self.is_striped {
            self.stripes[stripe].parent
        } else {
            tree_parent
        }
    }

    pub(super) fn add_backhaul(&mut self, now: Instant, link: LinkId) {
        self.neighbours.insert(link, false);
        self.output
            .push((link, StripeFrame::Striped(self.is_striped)));
        for stripe in &mut self.stripes {
            stripe.tree.add_edge(now, link, EdgeKind::PinnedRelay);
        }
    }

    pub(super) fn remove_link(&mut self, now: Instant, link: LinkId) {
        if self.neighbours.remove(&link).is_some() {
            for stripe in &mut self.stripes {
                stripe.tree.remove_edge(now, link);
                stripe.parent.take_if(|parent| *parent == link);
            }
        }
    }

    pub(super) fn set_stalled(&mut self, now: Instant, link: LinkId, is_stalled: bool) {
        for stripe in &mut self.stripes {
            stripe.tree.set_stalled(now, link, is_stalled);
        }
    }

    pub(super) fn set_usage(&mut self, now: Instant, link: LinkId, usage: EdgeUsage) {
        for stripe in &mut self.stripes {
            stripe.tree.set_usage(now, link, usage);
        }
    }

    pub(super) fn handle_frame(&mut self, now: Instant, link: LinkId, frame: StripeFrame) {
        let Some(is_neighbour_striped) = self.neighbours.get_mut(&link) else {
            return;
        };
        match frame {
            StripeFrame::Striped(is_striped) => {
                (*is_neighbour_striped, self.update_at) = (is_striped, Some(now))
            }
            StripeFrame::Tree(stripe, frame) => {
                if let Some(stripe) = self.stripes.get_mut(usize::from(stripe)) {
                    stripe.tree.handle_frame(now, link, frame);
                }
            }
        }
    }

    pub(super) fn schedule_update(&mut self, now: Instant) {
        self.update_at = Some(now);
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let deadlines =
            (self.stripes.iter()).flat_map(|stripe| [stripe.tree.poll_timeout(), stripe.attach_at]);
        deadlines.flatten().chain(self.update_at).min()
    }

    /// Updates the parents. It must also be called when `tree_parent` or `is_forwarding` has changed.
    pub(super) fn handle_timeout(
        &mut self,
        now: Instant,
        tree_parent: Option<LinkId>,
        is_forwarding: bool,
    ) {
        self.update_at = None;
        let is_striped = is_forwarding
            && !self.stripes.is_empty()
            && tree_parent.is_none_or(|link| self.neighbours.get(&link) == Some(&true));
        if std::mem::replace(&mut self.is_striped, is_striped) != is_striped {
            let frame = StripeFrame::Striped(is_striped);
            self.output
                .extend(self.neighbours.keys().map(|link| (*link, frame)));
            for stripe in &mut self.stripes {
                stripe.tree.set_transit(is_striped);
            }
        }
        for stripe in &mut self.stripes {
            if (stripe.tree.poll_timeout()).is_some_and(|deadline| deadline <= now) {
                stripe.tree.handle_timeout(now);
            }
            let parent = stripe.tree.get_parent();
            let deadline = stripe
                .attach_at
                .take()
                .unwrap_or(now + CONVERGENCE_DELAY / 2);
            if deadline <= now {
                stripe.parent = parent;
            } else if parent != stripe.parent {
                stripe.attach_at = Some(deadline);
            }
        }
    }

    pub(super) fn drain_output(&mut self) -> impl Iterator<Item = (LinkId, TopologyFrame)> {
        let tree_frames = (0..).zip(&mut self.stripes).flat_map(|(stripe, state)| {
            (state.tree.drain_output())
                .map(move |(link, frame)| (link, StripeFrame::Tree(stripe, frame)))
        });
        (self.output.drain(..).chain(tree_frames))
            .map(|(link, frame)| (link, TopologyFrame::Stripe(frame)))
    }
}
