//! Path probes, which expose a node that answers or forwards probes and drops what its branches send each other.
//!
//! The two ends of a link outside the tree subscribe to a new private channel with different digests. If no
//! circuit joins them, the deeper end makes its whole branch reach the root over that link.

use std::collections::BTreeMap;

use rand::RngExt;
use shardfeed_core::{Hash, Instant, Secret};

use super::timeouts::PEER_TIMEOUT;
use super::{Route, TopologyFrame, TreeFrame};
use crate::LinkId;
use crate::router::wire::Frame;
use crate::router::{ChannelId, ChannelSpec, CloseReason, Router, RouterEvent};

/// A probe may take this many times as long behind a relay that meters.
const METERED_TIMEOUT_FACTOR: u32 = 4;

struct PathProbe {
    channel: ChannelId,
    deadline: Instant,
    /// At the end that started it: its own route and the neighbour's at that time.
    routes: Option<[Route; 2]>,
}

#[derive(Default)]
pub(super) struct PathProbes {
    pub(super) start_at: Option<Instant>,
    /// The keys of the neighbours' probes that have yet to be subscribed to.
    pub(super) requests: BTreeMap<LinkId, [u8; 32]>,
    /// By link, and by whether this node has started it.
    by_link: BTreeMap<(LinkId, bool), PathProbe>,
}

impl PathProbes {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = self.by_link.values().map(|probe| probe.deadline);
        let request_deadline = self.requests.first_key_value().map(|_| Instant::ZERO);
        deadlines.chain(self.start_at).chain(request_deadline).min()
    }
}

impl Router {
    /// Ends the probe that `event` confirms, and returns whether there is one.
    pub(in crate::router) fn confirm_path(&mut self, event: &RouterEvent) -> bool {
        let &RouterEvent::CircuitOpened {
            circuit, channel, ..
        } = event
        else {
            return false;
        };
        let mut probes = self.topology.path_probes.by_link.values_mut();
        let Some(probe) = probes.find(|probe| probe.channel == channel) else {
            return false;
        };
        (probe.deadline, probe.routes) = (self.now, None);
        self.close_circuit(self.now, circuit, CloseReason::Finished);
        true
    }

    /// Ends, answers and starts the path probes that are due.
    pub(in crate::router) fn run_path_probes(&mut self) {
        let (now, probes) = (self.now, &mut self.topology.path_probes);
        let requests = std::mem::take(&mut probes.requests);
        let is_due = probes.start_at.take_if(|time| *time <= now).is_some();
        let ended = (probes.by_link).extract_if(.., |(link, is_own), probe| {
            probe.deadline <= now || !is_own && requests.contains_key(link)
        });
        for ((link, _), probe) in Vec::from_iter(ended) {
            self.unsubscribe(now, probe.channel);
            let Some(routes) = probe.routes else {
                continue;
            };
            // Otherwise the tree has changed, perhaps after another node's probe.
            if self.topology.tree.get_routes(link) == Some(routes) {
                tracing::warn!(
                    link = link.0,
                    "the tree does not reach a neighbour; moving this branch to it"
                );
                self.topology.tree.set_detour(now, link, true);
                (self.outbox).send_control(
                    link,
                    &Frame::Topology(TopologyFrame::Tree(TreeFrame::Detour(false))),
                );
            }
            self.topology.schedule_path_probes(now);
        }
        for (link, key) in requests {
            self.start_path_probe(link, key, None);
        }
        for link in Vec::from_iter(self.neighbours.keys().copied().filter(|_| is_due)) {
            let is_deeper = |[own, other]: &[Route; 2]| {
                own.root == other.root
                    && (own.cost >= other.cost || self.topology.tree.has_detour())
            };
            let routes = self.topology.tree.get_routes(link).filter(is_deeper);
            let key = routes.map(|_| self.rng.random());
            if let Some(key) = key.filter(|key| self.start_path_probe(link, *key, routes)) {
                let frame = Frame::Topology(TopologyFrame::PathProbe(key));
                self.outbox.send_control(link, &frame);
            }
        }
    }

    /// Returns `false` if `link` has a probe already.
    fn start_path_probe(
        &mut self,
        link: LinkId,
        key: [u8; 32],
        routes: Option<[Route; 2]>,
    ) -> bool {
        if self
            .topology
            .path_probes
            .by_link
            .contains_key(&(link, routes.is_some()))
        {
            return false;
        }
        let now = self.now;
        // A neighbour chooses `key`, which must not name another of this node's channels.
        let key = Secret::from_bytes(key).compute_mac("path probe", &[]);
        let channel = self.subscribe(now, ChannelSpec::Private(Secret::from_bytes(key.0)));
        let state = Hash(self.rng.random()).into();
        self.set_state(now, channel, state);
        self.set_urgent(now, channel, true);
        let timeout = match routes.is_none() || self.is_metered() {
            true => PEER_TIMEOUT * METERED_TIMEOUT_FACTOR,
            false => PEER_TIMEOUT,
        };
        let probe = PathProbe {
            channel,
            deadline: now + timeout,
            routes,
        };
        self.topology
            .path_probes
            .by_link
            .insert((link, routes.is_some()), probe);
        true
    }
}
