//! Router messages fed to the hub of a star of four routers.

use std::collections::VecDeque;
use std::time::Duration;

use shardfeed_core::{
    Hash, Instant, LogId, PeerKey, Secret, Selection, Subscription, Topic, UserId,
};
use shardfeed_sync::router::{
    BatchFormat, ChannelId, ChannelSpec, CloseReason, FillOutcome, Router, RouterConfig,
    RouterEvent, StateId, UpdateKind,
};
use shardfeed_sync::{LinkId, Locality, MAX_MESSAGE_BYTES, PeerInfo, Role};

use crate::Seeds;
use crate::fixture::create_rng;
use crate::script::{iter_steps, write_step};

/// The nodes with smaller indexes are the neighbours of the hub.
const HUB: usize = 3;
/// An opcode is the sum of a neighbour's index and one of these operations.
const DELIVER: u8 = 0;
const RECONNECT: u8 = 4;
const ADVANCE_CLOCK: u8 = 8;
const PUBLISH: u8 = 12;
const HEADS: [(LogId, u64); 1] = [(LogId([0; 32]), 1)];
const TICK_DURATION: Duration = Duration::from_millis(250);
/// In the flags, bit `index` makes that node a relay, and this bit gives the hub subscriptions.
const HUB_SUBSCRIBES: u8 = 16;

struct RouterNode {
    router: Router,
    index: usize,
    flags: u8,
    now: Instant,
    /// The current link to each node. A link id modulo 4 is that node's index.
    links: [LinkId; 4],
    channels: Vec<ChannelId>,
}

impl RouterNode {
    fn new(index: usize, flags: u8) -> Self {
        let config = RouterConfig {
            local_key: PeerKey([index as u8; 32]),
            is_relay: flags >> index & 1 != 0,
            repair: Default::default(),
        };
        let mut router = Router::new(config, create_rng(index as u64));
        let selection = if index == 1 {
            Selection::Purposes(["posts".into()].into())
        } else {
            Selection::AllPurposes
        };
        let specs = [
            ChannelSpec::Private(Secret::from_bytes([1; 32])),
            ChannelSpec::Public(Subscription {
                topic: Topic::User(UserId([2; 32])),
                selection,
            }),
        ];
        let channels: Vec<_> = specs
            .into_iter()
            .filter(|_| index != HUB || flags & HUB_SUBSCRIBES != 0)
            .map(|spec| router.subscribe(Instant::ZERO, spec))
            .collect();
        for channel in &channels {
            router.set_state(Instant::ZERO, *channel, StateId::default());
        }
        if let Some(channel) = channels.first() {
            router.set_base(
                Instant::ZERO,
                *channel,
                StateId::default(),
                BatchFormat::Packed,
            );
        }
        Self {
            router,
            index,
            flags,
            now: Instant::ZERO,
            links: [0, 1, 2, 3].map(LinkId),
            channels,
        }
    }

    fn reconnect_link(&mut self, neighbour: usize) {
        let link = &mut self.links[neighbour];
        let saved_state = self.router.handle_link_down(self.now, *link);
        link.0 += 4;
        let peer = PeerInfo {
            key: PeerKey([neighbour as u8; 32]),
            role: if self.index == HUB {
                Role::Responder
            } else {
                Role::Initiator
            },
            handshake_hash: Hash([neighbour.min(self.index) as u8; 32]),
            kind: shardfeed_sync::LinkKind::from_roles(
                self.flags >> self.index & 1 != 0,
                self.flags >> neighbour & 1 != 0,
                neighbour.min(self.index) == 0,
            ),
            locality: Locality::Local,
            is_relay: self.flags >> neighbour & 1 != 0,
            is_pinned: neighbour.min(self.index) == 0,
            round_trip_time: Duration::from_millis(10),
        };
        self.router
            .handle_link_up(self.now, *link, &peer, saved_state.as_deref());
    }

    /// Returns the messages for each neighbour, or `None` if the router rejected `body`.
    fn run_step(&mut self, opcode: u8, body: &[u8]) -> Option<Vec<(usize, Vec<u8>)>> {
        let (neighbour, argument) = (usize::from(opcode % 4), body.first().copied().unwrap_or(0));
        match opcode & 12 {
            DELIVER => self
                .router
                .handle_message(self.now, self.links[neighbour], body)
                .ok()?,
            RECONNECT => self.reconnect_link(neighbour),
            ADVANCE_CLOCK => self.now = self.now + TICK_DURATION * argument.into(),
            _ => {
                if let [private, public] = self.channels[..] {
                    self.router.publish_update(
                        self.now,
                        private,
                        UpdateKind::Live,
                        b"entry",
                        &HEADS,
                    );
                    self.router.request_gap(self.now, private, &HEADS);
                    self.router.multicast(self.now, public, None, b"entry");
                }
                for channel in &self.channels {
                    self.router
                        .open_receipt_circuit(self.now, *channel, argument % 2 == 1);
                    self.router
                        .set_state(self.now, *channel, Hash([argument; 32]).into());
                }
            }
        }
        self.router.handle_timeout(self.now);
        let mut messages = Vec::new();
        loop {
            if let Some(event) = self.router.poll_event() {
                self.handle_event(event);
            } else if let Some(link) = self.router.poll_ready() {
                while let Some((_, message)) = self.router.poll_transmit(link, true) {
                    assert!(message.len() <= MAX_MESSAGE_BYTES);
                    messages.push((link.0 as usize % 4, message));
                }
            } else if self.router.poll_peer_state().is_none() {
                return Some(messages);
            }
        }
    }

    /// Acts as the owner: each end of a circuit sends one message and closes on receiving one.
    fn handle_event(&mut self, event: RouterEvent) {
        let (router, now) = (&mut self.router, self.now);
        match event {
            RouterEvent::CircuitOpened { circuit, .. } => {
                router.send_circuit(now, circuit, b"heads")
            }
            RouterEvent::CircuitMessage { circuit, .. } => {
                router.close_circuit(now, circuit, CloseReason::Finished)
            }
            RouterEvent::Update { channel, update } if update.kind != UpdateKind::Preview => {
                router.acknowledge_update(now, channel, !update.batch.is_empty());
            }
            RouterEvent::Offer { channel, .. } | RouterEvent::FetchEnded { channel, .. } => {
                router.request_fetch(now, channel, 1, &HEADS)
            }
            RouterEvent::SummaryRequested { channel, .. } => {
                router.send_summary(now, channel, StateId::default(), b"summary")
            }
            RouterEvent::FillRequested { channel, request } => {
                router.send_fill_chunk(now, channel, request.id, b"held", &HEADS);
                router.send_fill_chunk(now, channel, request.id, b"missing", &[]);
                router.end_fill(now, channel, request.id, FillOutcome::Complete)
            }
            RouterEvent::PublicInterest {
                subscription,
                is_active,
            } => {
                let channel = router.subscribe(now, ChannelSpec::Public(subscription));
                router.set_state(now, channel, StateId::default());
                if !is_active {
                    router.unsubscribe(now, channel);
                    router.unsubscribe(now, channel);
                }
            }
            _ => {}
        }
    }
}

/// The first byte holds the flags. No circuit or queued byte may outlive the links.
pub(crate) fn run_script(input: &[u8]) -> Option<()> {
    let (flags, script) = input.split_first()?;
    let mut hub = RouterNode::new(HUB, *flags);
    let result =
        iter_steps(script).try_for_each(|(opcode, body)| hub.run_step(opcode, body).map(drop));
    for link in hub.links {
        hub.router.handle_link_down(hub.now, link);
    }
    hub.run_step(ADVANCE_CLOCK, &[u8::MAX]);
    let status = hub.router.get_status();
    assert_eq!(
        (status.circuit_count, status.queued_bytes, status.held_bytes),
        (0, 0, 0)
    );
    result
}

/// Runs the star through attachment, repairs and a reconnection, and records the hub's inputs.
fn record_exchange(flags: u8) -> Seeds {
    let mut nodes = [0, 1, 2, HUB].map(|index| RouterNode::new(index, flags));
    let (mut script, mut prefixes) = (vec![flags], Vec::new());
    for operation in [RECONNECT, PUBLISH, RECONNECT]
        .into_iter()
        .flat_map(|first| {
            [
                first,
                ADVANCE_CLOCK,
                ADVANCE_CLOCK,
                ADVANCE_CLOCK,
                ADVANCE_CLOCK,
                ADVANCE_CLOCK,
            ]
        })
    {
        let mut steps: VecDeque<_> = match operation {
            RECONNECT => (0..HUB)
                .flat_map(|index| {
                    [
                        (HUB, RECONNECT + index as u8, vec![]),
                        (index, RECONNECT + HUB as u8, vec![]),
                    ]
                })
                .collect(),
            PUBLISH => [(1, PUBLISH, vec![1])].into(),
            _ => (0..=HUB)
                .map(|index| (index, ADVANCE_CLOCK, vec![6]))
                .collect(),
        };
        while let Some((index, opcode, body)) = steps.pop_front() {
            if index == HUB {
                write_step(&mut script, opcode, &body);
            }
            let messages = nodes[index]
                .run_step(opcode, &body)
                .expect("an honest neighbour is accepted");
            steps.extend(
                messages
                    .into_iter()
                    .map(|(receiver, message)| (receiver, DELIVER + index as u8, message)),
            );
        }
        prefixes.push(script.clone());
    }
    prefixes
}

pub(crate) fn create_seeds() -> Seeds {
    [
        0,
        HUB_SUBSCRIBES,
        0b0001 | HUB_SUBSCRIBES,
        0b0101,
        0b1000,
        0b1001,
    ]
    .into_iter()
    .flat_map(record_exchange)
    .collect()
}
