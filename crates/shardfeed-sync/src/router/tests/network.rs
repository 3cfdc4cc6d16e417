//! Links between routers, on a simulated clock. Lower priorities have longer delays.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::codec::encode_value;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Hash, Instant};

use super::node::{GroupIndex, Node};
use crate::router::BatchFormat;
use crate::router::topology::{TopologyFrame, TreeFrame};
use crate::router::wire::Frame;
use crate::{LinkId, LinkKind, Locality, PeerInfo, Priority, Role};

const DELAY_PER_PRIORITY: Duration = Duration::from_millis(25);

pub(super) type NodeIndex = usize;

#[derive(Default)]
pub(super) struct Network {
    seed: u64,
    pub(super) now: Instant,
    pub(super) nodes: Vec<Node>,
    /// Both ends use the same link id.
    pub(super) links: BTreeMap<LinkId, [NodeIndex; 2]>,
    /// Nodes that take part in the tree but ignore all channel traffic.
    pub(super) black_holes: BTreeSet<NodeIndex>,
    /// Nodes that take part in the tree and answer probes, but ignore reports and updates.
    pub(super) probe_responders: BTreeSet<NodeIndex>,
    /// Nodes that answer no sequence request.
    pub(super) sequence_ignorers: BTreeSet<NodeIndex>,
    /// The depth that a node puts in the routes that it offers, in place of its own.
    pub(super) claimed_depths: BTreeMap<NodeIndex, u8>,
    /// Links that lose every message and stay open.
    pub(super) silent_links: BTreeSet<LinkId>,
    /// What links take in addition to their usual delay.
    pub(super) link_delays: BTreeMap<LinkId, Duration>,
    /// The time between two control frames of a link, as at a busy receiver.
    pub(super) frame_interval: Duration,
    /// The additional delay of catch-up messages.
    pub(super) backlog_delay: Duration,
    pub(super) unpinned_relays: BTreeSet<NodeIndex>,
    /// Nodes whose new links are [`Locality::Remote`].
    pub(super) remote_nodes: BTreeSet<NodeIndex>,
    /// What the channels of new nodes import.
    pub(super) format: BatchFormat,
    pub(super) sent_bytes: BTreeMap<LinkId, usize>,
    saved_states: BTreeMap<[NodeIndex; 2], Vec<u8>>,
    in_flight: BTreeMap<(Instant, u64), (LinkId, NodeIndex, Vec<u8>)>,
    /// When the last control frame arrives, by link and receiver.
    control_arrivals: BTreeMap<(LinkId, NodeIndex), Instant>,
    counter: u64,
}

impl Network {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            seed,
            format: BatchFormat::Packed,
            ..Self::default()
        }
    }

    pub(super) fn add_relay(&mut self, peers: &[NodeIndex]) -> NodeIndex {
        self.add_node(true, peers)
    }

    pub(super) fn add_phone(&mut self, peers: &[NodeIndex]) -> NodeIndex {
        self.add_node(false, peers)
    }

    /// Adds a phone that holds `entries` of group 0.
    pub(super) fn add_member(&mut self, peers: &[NodeIndex], entries: &[u32]) -> NodeIndex {
        let node = self.add_phone(peers);
        self.add_entries(node, 0, entries);
        node
    }

    fn add_node(&mut self, is_relay: bool, peers: &[NodeIndex]) -> NodeIndex {
        let node = self.nodes.len();
        self.nodes
            .push(Node::new(self.seed << 32 | node as u64, is_relay));
        self.nodes[node].format = self.format;
        for peer in peers {
            self.connect_nodes(node, *peer);
        }
        node
    }

    pub(super) fn connect_nodes(&mut self, dialler: NodeIndex, listener: NodeIndex) -> LinkId {
        self.counter += 1;
        let link = LinkId(self.counter);
        self.links.insert(link, [dialler, listener]);
        for (local, remote, role) in [
            (dialler, listener, Role::Initiator),
            (listener, dialler, Role::Responder),
        ] {
            let config = self.nodes[remote].config;
            let is_local_relay = self.nodes[local].config.is_relay;
            let is_pinned = |node| !self.unpinned_relays.contains(&node);
            let kind =
                if is_local_relay != config.is_relay && !(is_pinned(local) && is_pinned(remote)) {
                    LinkKind::Direct
                } else {
                    LinkKind::from_roles(is_local_relay, config.is_relay, is_pinned(remote))
                };
            let peer = PeerInfo {
                key: config.local_key,
                role,
                handshake_hash: compute_handshake_hash(link),
                kind,
                locality: match [local, remote]
                    .iter()
                    .any(|node| self.remote_nodes.contains(node))
                {
                    true => Locality::Remote,
                    false => Locality::Local,
                },
                is_relay: config.is_relay,
                is_pinned: !self.unpinned_relays.contains(&remote),
                round_trip_time: DELAY_PER_PRIORITY * 2,
            };
            let saved_state = self.saved_states.get(&[local, remote]).map(Vec::as_slice);
            self.nodes[local]
                .router
                .handle_link_up(self.now, link, &peer, saved_state);
        }
        link
    }

    pub(super) fn close_link(&mut self, link: LinkId) {
        let [first, second] = self.links.remove(&link).unwrap();
        for ends in [[first, second], [second, first]] {
            let state = self.nodes[ends[0]].router.handle_link_down(self.now, link);
            self.saved_states.extend(state.map(|state| (ends, state)));
        }
    }

    pub(super) fn list_links(&self, node: NodeIndex) -> Vec<LinkId> {
        self.links
            .iter()
            .filter(|(_, ends)| ends.contains(&node))
            .map(|(link, _)| *link)
            .collect()
    }

    pub(super) fn get_peer(&self, node: NodeIndex, link: LinkId) -> NodeIndex {
        self.links[&link].iter().sum::<usize>() - node
    }

    pub(super) fn get_parent(&self, node: NodeIndex) -> Option<NodeIndex> {
        self.nodes[node]
            .router
            .get_status()
            .parent
            .map(|link| self.get_peer(node, link))
    }

    pub(super) fn add_entries(&mut self, node: NodeIndex, group: GroupIndex, entries: &[u32]) {
        self.nodes[node].add_entries(self.now, group, entries);
    }

    pub(super) fn publish_entry(&mut self, node: NodeIndex, group: GroupIndex, entry: u32) {
        self.nodes[node].publish_entry(self.now, group, entry);
    }

    /// Counts the circuits that completed their handshake.
    pub(super) fn count_circuits(&self) -> usize {
        self.nodes
            .iter()
            .map(|node| node.opened_circuit_count)
            .sum::<usize>()
            / 2
    }

    pub(super) fn count_entries(&self, node: NodeIndex) -> usize {
        self.nodes[node].get_entries(0).map_or(0, BTreeSet::len)
    }

    /// Whether all subscribers of `group` hold the same entries.
    pub(super) fn is_converged(&self, group: GroupIndex) -> bool {
        self.nodes
            .iter()
            .filter_map(|node| node.get_entries(group))
            .collect::<BTreeSet<_>>()
            .len()
            <= 1
    }

    pub(super) fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        let mut timers: BTreeSet<_> = (0..self.nodes.len())
            .filter_map(|node| Some((self.run_node(node)?, node)))
            .collect();
        loop {
            let timer = timers.first().map(|(deadline, _)| (*deadline, true));
            let delivery = self
                .in_flight
                .first_key_value()
                .map(|((time, _), _)| (*time, false));
            let Some((time, is_timer)) = timer
                .into_iter()
                .chain(delivery)
                .min()
                .filter(|(time, _)| *time <= end)
            else {
                break;
            };
            self.now = self.now.max(time);
            let node = if is_timer {
                timers.pop_first().unwrap().1
            } else {
                self.deliver_message()
            };
            timers.extend(self.run_node(node).map(|deadline| (deadline, node)));
        }
        self.now = end;
    }

    fn deliver_message(&mut self) -> NodeIndex {
        let (_, (link, node, message)) = self.in_flight.pop_first().unwrap();
        let mut remaining = &message[..];
        while !remaining.is_empty() && !self.silent_links.contains(&link) {
            let (mut frame, rest) = Frame::decode(remaining).unwrap();
            let mut bytes = Cow::from(&remaining[..remaining.len() - rest.len()]);
            if let Frame::Topology(TopologyFrame::Tree(TreeFrame::Route(route))) = &mut frame
                && let Some(ends) = self.links.get(&link)
                && let Some(depth) = self.claimed_depths.get(&(ends[0] + ends[1] - node))
            {
                route.depth = *depth;
                bytes = encode_value(&frame).into();
            }
            if !self.is_ignored(node, &frame) {
                self.nodes[node]
                    .router
                    .handle_message(self.now, link, &bytes)
                    .unwrap();
            }
            remaining = rest;
        }
        node
    }

    fn is_ignored(&self, node: NodeIndex, frame: &Frame<'_>) -> bool {
        match frame {
            Frame::Topology(TopologyFrame::Tree(TreeFrame::SequenceRequest { .. })) => {
                self.sequence_ignorers.contains(&node)
            }
            Frame::Topology(_) => false,
            _ if self.black_holes.contains(&node) => true,
            Frame::Up { .. } => self.probe_responders.contains(&node),
            _ => false,
        }
    }

    /// Runs `node` until nothing is due, and returns its next deadline.
    fn run_node(&mut self, node: NodeIndex) -> Option<Instant> {
        for _ in 0..100 {
            self.nodes[node].dispatch_events(self.now);
            self.transmit_messages(node);
            let has_events = self.nodes[node].dispatch_events(self.now);
            match self.nodes[node].router.poll_timeout() {
                Some(deadline) if deadline <= self.now => {
                    self.nodes[node].router.handle_timeout(self.now)
                }
                deadline if !has_events => return deadline,
                _ => {}
            }
        }
        panic!("a timer of node {node} is always due (seed {})", self.seed);
    }

    fn transmit_messages(&mut self, node: NodeIndex) {
        while let Some(link) = self.nodes[node].router.poll_ready() {
            while let Some((priority, message)) = self.nodes[node].router.poll_transmit(link, true)
            {
                self.send_message(link, self.get_peer(node, link), priority, &message);
            }
        }
    }

    fn send_message(
        &mut self,
        link: LinkId,
        receiver: NodeIndex,
        priority: Priority,
        mut message: &[u8],
    ) {
        *self.sent_bytes.entry(link).or_default() += message.len();
        let delay = self.link_delays.get(&link).copied().unwrap_or_default()
            + self.backlog_delay * u32::from(priority == Priority::CatchUp);
        let control_arrival = self.control_arrivals.entry((link, receiver)).or_default();
        let mut arrival =
            (self.now + delay + DELAY_PER_PRIORITY * (1 + priority as u32)).max(*control_arrival);
        while !message.is_empty() {
            let mut length = message.len();
            if priority == Priority::Control && !self.frame_interval.is_zero() {
                length -= Frame::decode(message).unwrap().1.len();
                arrival = arrival + self.frame_interval;
                *control_arrival = arrival;
            }
            self.counter += 1;
            let bytes = message.split_off(..length).unwrap().to_vec();
            self.in_flight
                .insert((arrival, self.counter), (link, receiver, bytes));
        }
    }
}

fn compute_handshake_hash(link: LinkId) -> Hash {
    compute_hash("test link", &[&link.0.to_le_bytes()])
}
