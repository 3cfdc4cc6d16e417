//! Replicators joined in memory, on a simulated clock.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::{Rng, RngExt, SeedableRng};
use shardfeed_core::replica::Replica;
use shardfeed_core::{
    GroupId, Hash, Instant, PeerKey, Secret, SeededRng, Subscription, Topic, UserId,
};

use super::model::ModelReplica;
use crate::session::{
    Replicator, ReplicatorConfig, ReplicatorEvent, SessionConfig, SessionError, SessionId,
};
use crate::{CircuitId, LinkId, Locality, MAX_MESSAGE_BYTES, PeerInfo, Priority, Role};

const LAN_DELAY: Duration = Duration::from_millis(5);
const RELAY_DELAY: Duration = Duration::from_millis(50);

pub(super) fn create_user_topic(index: u32) -> Topic {
    Topic::User(UserId(blake3::hash(&index.to_be_bytes()).into()))
}

pub(super) fn create_group_topic(index: u8) -> Topic {
    Topic::Group(GroupId([index; 32]))
}

pub(super) fn create_key(index: u8) -> Secret {
    Secret::from_bytes([!index; 32])
}

pub(super) struct Node {
    pub(super) replicator: Replicator,
    pub(super) replica: ModelReplica,
    pub(super) events: Vec<ReplicatorEvent>,
    /// When false, the node answers everything except that it never sends a pull's batches.
    pub(super) sends_batches: bool,
    /// When false, fetch leases stay unanswered, as if another device held them.
    pub(super) grants_fetch_leases: bool,
    config: ReplicatorConfig,
}

struct Connection {
    ends: [usize; 2],
    delay: Duration,
}

pub(super) struct Network {
    pub(super) nodes: Vec<Node>,
    pub(super) now: Instant,
    pub(super) rng: SeededRng,
    /// Every message sent so far.
    pub(super) messages: Vec<Vec<u8>>,
    /// The locality of new links.
    pub(super) link_locality: Locality,
    connections: BTreeMap<SessionId, Connection>,
    /// Keyed by arrival time and index in `messages`; the value is the receiver.
    in_flight: BTreeMap<(Instant, usize), (usize, SessionId)>,
}

impl Network {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            nodes: Vec::new(),
            now: Instant::ZERO,
            rng: SeededRng::seed_from_u64(seed),
            messages: Vec::new(),
            link_locality: Locality::Local,
            connections: BTreeMap::new(),
            in_flight: BTreeMap::new(),
        }
    }

    /// Adds a device that subscribes to all of each of `topics`.
    pub(super) fn add_device(&mut self, topics: &[Topic]) -> usize {
        let node = self.add_node(false);
        topics
            .iter()
            .for_each(|topic| self.subscribe(node, (*topic).into()));
        node
    }

    pub(super) fn add_relay(&mut self) -> usize {
        self.add_node(true)
    }

    fn add_node(&mut self, is_relay: bool) -> usize {
        let config = ReplicatorConfig {
            local_key: PeerKey(self.rng.random()),
            is_relay,
        };
        let replicator = Replicator::new(
            config.clone(),
            SessionConfig::default(),
            SeededRng::seed_from_u64(self.rng.next_u64()),
        );
        self.nodes.push(Node {
            replicator,
            replica: ModelReplica::default(),
            events: Vec::new(),
            sends_batches: true,
            grants_fetch_leases: true,
            config,
        });
        self.nodes.len() - 1
    }

    /// Subscribes with the key that has the index of the group.
    pub(super) fn subscribe(&mut self, node: usize, subscription: Subscription) {
        let key = match subscription.topic {
            Topic::Group(group_id) => Some(create_key(group_id.0[0])),
            _ => None,
        };
        self.nodes[node]
            .replicator
            .subscribe(self.now, subscription, key);
    }

    /// Appends `entry_count` entries to each of the first `log_count` logs of each topic.
    pub(super) fn fill_topics(
        &mut self,
        node: usize,
        topics: &[Topic],
        log_count: u32,
        entry_count: u64,
    ) {
        for topic in topics {
            (0..log_count).for_each(|log_index| {
                self.nodes[node]
                    .replica
                    .append_entries(*topic, log_index, entry_count)
            });
        }
    }

    pub(super) fn open_link(&mut self, left: usize, right: usize) -> SessionId {
        self.run_for(Duration::ZERO);
        let link = LinkId(self.connections.len() as u64);
        let has_relay = self.nodes[left].config.is_relay || self.nodes[right].config.is_relay;
        let delay = if has_relay { RELAY_DELAY } else { LAN_DELAY };
        let handshake_hash = Hash(self.rng.random());
        for (local, remote, role) in [
            (left, right, Role::Initiator),
            (right, left, Role::Responder),
        ] {
            let ReplicatorConfig {
                local_key: key,
                is_relay,
            } = self.nodes[remote].config;
            let peer = PeerInfo {
                key,
                role,
                handshake_hash,
                kind: crate::LinkKind::from_roles(
                    self.nodes[local].config.is_relay,
                    is_relay,
                    false,
                ),
                is_relay,
                locality: self.link_locality,
                is_pinned: false,
                round_trip_time: delay * 2,
            };
            let node = &mut self.nodes[local];
            node.replicator
                .open_link_session(self.now, &mut node.replica, link, &peer);
        }
        self.connections.insert(
            SessionId::Link(link),
            Connection {
                ends: [left, right],
                delay,
            },
        );
        SessionId::Link(link)
    }

    pub(super) fn open_circuit(&mut self, left: usize, right: usize, topic: Topic) {
        self.run_for(Duration::ZERO);
        let circuit = CircuitId(self.connections.len() as u64);
        let handshake_hash = Hash(self.rng.random());
        for (node, role) in [(left, Role::Initiator), (right, Role::Responder)] {
            self.nodes[node].replicator.open_circuit_session(
                self.now,
                circuit,
                topic.into(),
                role,
                handshake_hash,
            );
        }
        self.connections.insert(
            SessionId::Circuit(circuit),
            Connection {
                ends: [left, right],
                delay: RELAY_DELAY * 2,
            },
        );
    }

    /// Sets the one-way delay of an idle session.
    pub(super) fn set_delay(&mut self, session: SessionId, delay: Duration) {
        self.connections.get_mut(&session).unwrap().delay = delay;
    }

    pub(super) fn close_session(&mut self, session: SessionId) {
        for end in self.connections[&session].ends {
            let node = &mut self.nodes[end];
            node.replicator
                .close_session(self.now, &mut node.replica, session);
        }
    }

    pub(super) fn deliver_message(
        &mut self,
        receiver: usize,
        session: SessionId,
        message: &[u8],
    ) -> Result<(), SessionError> {
        let node = &mut self.nodes[receiver];
        node.replicator
            .handle_message(self.now, &mut node.replica, session, message)
    }

    /// Runs for `seconds` and returns the bytes sent in that time that were not batches.
    pub(super) fn run_seconds(&mut self, seconds: u64) -> usize {
        let first_message = self.messages.len();
        self.nodes
            .iter_mut()
            .for_each(|node| node.replica.exported_bytes = 0);
        self.run_for(Duration::from_secs(seconds));
        let sent_bytes: usize = self.messages[first_message..].iter().map(Vec::len).sum();
        sent_bytes.saturating_sub(
            self.nodes
                .iter()
                .map(|node| node.replica.exported_bytes)
                .sum(),
        )
    }

    pub(super) fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            (0..self.nodes.len()).for_each(|node| self.run_step(node));
            let timeouts = self
                .nodes
                .iter()
                .filter_map(|node| node.replicator.poll_timeout());
            let next = timeouts
                .chain(self.in_flight.keys().next().map(|(arrival, _)| *arrival))
                .min();
            let Some(next) = next.filter(|next| *next <= end) else {
                break;
            };
            self.now = next;
            while let Some(entry) = self
                .in_flight
                .first_entry()
                .filter(|entry| entry.key().0 <= next)
            {
                let ((_, index), (receiver, session)) = entry.remove_entry();
                self.deliver_message(receiver, session, &self.messages[index].clone())
                    .expect("an honest peer's message is valid");
            }
        }
        self.now = end;
    }

    fn run_step(&mut self, index: usize) {
        let Node {
            replicator,
            replica,
            events,
            sends_batches,
            grants_fetch_leases,
            ..
        } = &mut self.nodes[index];
        replicator.handle_timeout(self.now, replica);
        let changes = replica.commit_changes();
        if !changes.is_empty() {
            replicator.handle_commit(self.now, replica, &changes);
        }
        while let Some(session) = replicator.poll_ready() {
            let Connection { ends, delay } = self.connections[&session];
            while let Some((priority, message)) =
                replicator.poll_transmit(self.now, replica, session, *sends_batches)
            {
                assert!(
                    message.len() <= MAX_MESSAGE_BYTES,
                    "message of {} bytes",
                    message.len()
                );
                // On a link, urgent messages overtake backlog.
                let is_overtaken =
                    priority == Priority::CatchUp && matches!(session, SessionId::Link(_));
                let arrival = self.now + if is_overtaken { delay * 3 } else { delay };
                self.in_flight.insert(
                    (arrival, self.messages.len()),
                    (ends[0] + ends[1] - index, session),
                );
                self.messages.push(message);
            }
        }
        let mut is_answered = false;
        while let Some(event) = replicator.poll_event() {
            if let ReplicatorEvent::FetchLeaseRequested { session, topic, .. } = &event
                && *grants_fetch_leases
            {
                replicator.handle_fetch_lease_answer(self.now, *session, topic, true);
                is_answered = true;
            }
            events.push(event);
        }
        if is_answered {
            self.run_step(index);
        }
    }

    pub(super) fn is_synced(&self, session: SessionId) -> bool {
        self.connections[&session]
            .ends
            .iter()
            .all(|end| self.nodes[*end].replicator.is_synced(session))
    }

    pub(super) fn count_events(
        &self,
        node: usize,
        predicate: impl Fn(&ReplicatorEvent) -> bool,
    ) -> usize {
        self.nodes[node]
            .events
            .iter()
            .filter(|event| predicate(event))
            .count()
    }

    #[track_caller]
    pub(super) fn assert_converged(&mut self, nodes: &[usize], topics: &[Topic]) {
        for topic in topics {
            let mut list_heads = |node: usize| {
                self.nodes[node]
                    .replica
                    .list_heads(&(*topic).into())
                    .unwrap()
            };
            let expected = list_heads(nodes[0]);
            for node in nodes {
                assert!(
                    list_heads(*node) == expected,
                    "nodes {} and {node} differ in {topic:?}",
                    nodes[0]
                );
            }
        }
    }
}
