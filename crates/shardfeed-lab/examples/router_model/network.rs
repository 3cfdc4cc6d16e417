//! Routers and the shaped links between them.

use std::collections::BTreeMap;
use std::time::Duration;

use nix::time::ClockId;
use shardfeed_core::{Hash, Instant, PeerKey};
use shardfeed_lab::plan::{LinkClass, NodeIndex, Plan, derive_bytes, derive_rng};
use shardfeed_sync::router::{Router, RouterConfig};
use shardfeed_sync::{LinkId, LinkKind, PeerInfo, Role};

use crate::session::Member;
use crate::{ALLOCATOR, Event, Model};

const SEGMENT_BYTES: usize = 1460;
/// A link record's length, frame header and authentication tag.
const MESSAGE_OVERHEAD_BYTES: usize = 20;

pub(crate) struct Node {
    pub(crate) router: Router,
    pub(crate) member: Member,
    /// The processor time that a relay has spent in its router.
    pub(crate) busy_time: Duration,
    pub(crate) peak_heap_bytes: isize,
    /// The messages sent and received.
    pub(crate) message_count: usize,
    is_relay: bool,
    heap_bytes: isize,
    timeout: Option<Instant>,
    /// When a relay's shared uplink is next idle: outbound, then inbound.
    uplink_idle_at: [Instant; 2],
}

impl Node {
    pub(crate) fn new(plan: &Plan, node: NodeIndex) -> Self {
        let config = RouterConfig {
            local_key: derive_key(plan, node),
            is_relay: plan.topology.relays.contains(&node),
        };
        Self {
            router: Router::new(config, derive_rng(plan.scenario.seed, "router", &[node])),
            member: Member::new(plan, node),
            busy_time: Duration::ZERO,
            peak_heap_bytes: 0,
            message_count: 0,
            is_relay: config.is_relay,
            heap_bytes: 0,
            timeout: None,
            uplink_idle_at: [Instant::ZERO; 2],
        }
    }

    /// Only relays are timed, because each reading is a system call.
    fn read_cpu_time(&self) -> Duration {
        let read_clock = || {
            ClockId::CLOCK_THREAD_CPUTIME_ID
                .now()
                .expect("the clock exists")
                .into()
        };
        self.is_relay.then(read_clock).unwrap_or_default()
    }

    /// Runs `operation` and counts its allocations and its time, less that of reading the clock.
    fn call_router<T>(&mut self, operation: impl FnOnce(&mut Router) -> T) -> T {
        let calibrated_at = self.read_cpu_time();
        let (started_at, initial_bytes) = (self.read_cpu_time(), ALLOCATOR.allocated());
        let result = operation(&mut self.router);
        self.busy_time +=
            (self.read_cpu_time() - started_at).saturating_sub(started_at - calibrated_at);
        self.heap_bytes += ALLOCATOR.allocated() as isize - initial_bytes as isize;
        self.peak_heap_bytes = self.peak_heap_bytes.max(self.heap_bytes);
        result
    }

    /// The same for an operation that passes a buffer's ownership to the caller.
    fn take_buffer(
        &mut self,
        operation: impl FnOnce(&mut Router) -> Option<Vec<u8>>,
    ) -> Option<Vec<u8>> {
        self.call_router(operation)
            .inspect(|buffer| self.heap_bytes -= buffer.capacity() as isize)
    }
}

/// One direction of a link.
pub(crate) struct Pipe {
    pub(crate) sender: NodeIndex,
    pub(crate) class: LinkClass,
    pub(crate) sent_bytes: usize,
    kbit_s: Option<f64>,
    round_trip_time: Duration,
    is_sending: bool,
    /// The message being sent, and how many of its bytes are left.
    current: Option<(Vec<u8>, usize)>,
    saved_state: Option<Vec<u8>>,
}

pub(crate) fn create_pipes(plan: &Plan) -> Vec<Pipe> {
    let (topology, profiles) = (&plan.topology, &plan.scenario.links);
    let mut links = BTreeMap::new();
    for relay in topology.relays.clone() {
        for &other in &topology.get_node(relay).neighbors {
            links.insert(
                [other.min(relay), other.max(relay)],
                topology.get_link_class(relay, other),
            );
        }
    }
    let create_pair = |(ends, class): ([NodeIndex; 2], LinkClass)| {
        let profile = if class == LinkClass::Backhaul {
            profiles.backhaul
        } else {
            profiles.access
        };
        ends.map(|sender| Pipe {
            sender,
            class,
            sent_bytes: 0,
            kbit_s: profile
                .kbit_s
                .filter(|_| !topology.stand_ins.contains(&ends[0])),
            round_trip_time: Duration::from_secs_f64(profile.rtt_ms / 1e3),
            is_sending: false,
            current: None,
            saved_state: None,
        })
    };
    links.into_iter().flat_map(create_pair).collect()
}

impl Model<'_> {
    pub(crate) fn connect_pipe(&mut self, index: usize) {
        let (pipe, remote) = (&self.pipes[index], self.pipes[index ^ 1].sender);
        let peer = PeerInfo {
            key: derive_key(self.plan, remote),
            role: [Role::Initiator, Role::Responder][index % 2],
            handshake_hash: Hash(derive_bytes(0, "handshake", &[index as u32 / 2])),
            kind: LinkKind::from_roles(
                self.plan.topology.relays.contains(&pipe.sender),
                self.plan.topology.relays.contains(&remote),
                true,
            ),
            is_relay: self.plan.topology.relays.contains(&remote),
            is_pinned: true,
            round_trip_time: pipe.round_trip_time,
        };
        self.nodes[pipe.sender as usize].call_router(|router| {
            router.handle_link_up(
                self.now,
                get_link(index),
                &peer,
                pipe.saved_state.as_deref(),
            )
        });
    }

    pub(crate) fn disconnect_pipe(&mut self, index: usize) {
        let node = self.pipes[index].sender;
        self.pipes[index].saved_state = self.nodes[node as usize]
            .take_buffer(|router| router.handle_link_down(self.now, get_link(index)));
        self.schedule_event(self.now, node, Event::Timeout);
    }

    pub(crate) fn receive_message(&mut self, pipe: usize, message: &[u8]) {
        let node = &mut self.nodes[self.pipes[pipe ^ 1].sender as usize];
        node.message_count += 1;
        node.call_router(|router| router.handle_message(self.now, get_link(pipe), message))
            .expect("every node follows the protocol");
    }

    /// A pipe has one segment at a time in the uplink's queue, so busy pipes share it equally.
    pub(crate) fn send_segment(&mut self, index: usize) {
        let receiver = self.pipes[index ^ 1].sender;
        let pipe = &mut self.pipes[index];
        let (sender, node) = (pipe.sender, &mut self.nodes[pipe.sender as usize]);
        let current = pipe.current.take().or_else(|| {
            let message =
                node.take_buffer(|router| Some(router.poll_transmit(get_link(index), true)?.1))?;
            node.message_count += 1;
            let byte_count = message.len() + MESSAGE_OVERHEAD_BYTES;
            Some((message, byte_count))
        });
        pipe.is_sending = current.is_some();
        let Some((message, remaining_bytes)) = current else {
            return;
        };
        let byte_count = remaining_bytes.min(SEGMENT_BYTES);
        let compute_duration = |kbit_s: Option<f64>| {
            kbit_s.map_or(Duration::ZERO, |rate| {
                Duration::from_secs_f64(byte_count as f64 / (rate * 125.0))
            })
        };
        let mut sent_at = self.now + compute_duration(pipe.kbit_s);
        if pipe.class == LinkClass::Access {
            let relay = &mut self.nodes[sender.max(receiver) as usize];
            let idle_at = &mut relay.uplink_idle_at[usize::from(sender < receiver)];
            *idle_at = self.now.max(*idle_at)
                + compute_duration(self.plan.scenario.links.relay_uplink_kbit_s);
            sent_at = sent_at.max(*idle_at);
        }
        pipe.sent_bytes += byte_count;
        if byte_count < remaining_bytes {
            pipe.current = Some((message, remaining_bytes - byte_count));
        } else {
            let arrival = sent_at + pipe.round_trip_time / 2;
            self.schedule_event(arrival, receiver, Event::Receive(index, message));
        }
        self.schedule_event(sent_at, sender, Event::PipeIdle(index));
    }

    /// Runs the node's router until nothing is due.
    pub(crate) fn run_node(&mut self, index: NodeIndex) {
        loop {
            let node = &mut self.nodes[index as usize];
            if let Some(event) = node.router.poll_event() {
                self.handle_router_event(index, event);
                continue;
            }
            let (link, timeout) = node.call_router(|router| {
                if router
                    .poll_timeout()
                    .is_some_and(|deadline| deadline <= self.now)
                {
                    router.handle_timeout(self.now);
                }
                while router.poll_peer_state().is_some() {}
                (router.poll_ready(), router.poll_timeout())
            });
            match (link, timeout) {
                (Some(LinkId(link)), _) => {
                    let first = link as usize * 2;
                    let pipe = first + usize::from(self.pipes[first].sender != index);
                    if !self.pipes[pipe].is_sending {
                        self.send_segment(pipe);
                    }
                }
                (None, Some(deadline)) if deadline <= self.now => {}
                (None, Some(deadline))
                    if node
                        .timeout
                        .is_none_or(|set| set <= self.now || deadline < set) =>
                {
                    node.timeout = timeout;
                    return self.schedule_event(deadline, index, Event::Timeout);
                }
                (None, _) => return,
            }
        }
    }
}

fn get_link(pipe: usize) -> LinkId {
    LinkId(pipe as u64 / 2)
}

fn derive_key(plan: &Plan, node: NodeIndex) -> PeerKey {
    PeerKey(derive_bytes(plan.scenario.seed, "peer key", &[node]))
}
