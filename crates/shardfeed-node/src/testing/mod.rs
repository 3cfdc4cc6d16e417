//! Whole nodes on a simulated clock, network and disk. A run is a function of its seed.
//!
//! ```
//! use std::time::Duration;
//! use shardfeed_node::testing::Network;
//!
//! let mut network = Network::new(1);
//! let (relay, phone) = (network.add_relay(), network.add_device());
//! network.connect(phone, relay);
//! network.run_for(Duration::from_secs(5));
//! assert!(network.get_engine(phone).list_peers()[0].connected);
//! ```

mod bundles;
mod faults;
mod files;
mod services;
mod streams;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::SeedableRng;
use shardfeed_core::replica::HeadChange;
use shardfeed_core::{Instant, LogId, SeededRng};
use shardfeed_store::StoreError;

pub use self::files::Download;
pub use self::services::ServiceEnd;
pub use self::streams::PathConditions;
use self::streams::{Delivery, Streams};
pub use crate::api::media::remove_file_metadata;
use crate::app::AppConfig;
use crate::engine::{Clock, Engine, EngineConfig, Input, Output, PeerAddress, PeerSource};
use crate::{App, Event, Result};

const INITIAL_WALL_CLOCK_MS: u64 = 1_800_000_000_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A step takes simulated time, so a timer that is always due cannot stop the clock.
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(1);

/// A node of a [`Network`]. Indexes count from 0 in the order of creation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeIndex(pub usize);

struct SimulatedNode {
    config: EngineConfig,
    /// `None` while the node is down.
    engine: Option<Engine>,
    is_paused: bool,
    /// How long received input may wait for its step.
    input_delay: Duration,
    /// How long an early commit takes.
    store_delay: Duration,
    /// The end of the early commit in progress. Until then the node only forwards.
    busy_until: Option<Instant>,
    wall_clock_origin_ms: u64,
    deadline: Option<Instant>,
    events: Vec<Event>,
    /// The greatest sequence of each log that the node has committed, even if it deleted it since.
    committed_sequences: BTreeMap<LogId, u64>,
}

/// Engines joined by simulated TCP streams. Methods panic if they need a node that is down.
pub struct Network {
    now: Instant,
    rng: SeededRng,
    nodes: Vec<SimulatedNode>,
    addresses: BTreeMap<String, NodeIndex>,
    deadlines: BTreeSet<(Instant, NodeIndex)>,
    streams: Streams,
}

impl Network {
    /// Creates a network without nodes.
    pub fn new(seed: u64) -> Self {
        let mut rng = SeededRng::seed_from_u64(seed);
        let streams = Streams::new(SeededRng::from_rng(&mut rng));
        Self {
            now: Instant::ZERO,
            rng,
            nodes: Vec::new(),
            addresses: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            streams,
        }
    }

    /// Starts the first device of a new user.
    pub fn add_device(&mut self) -> NodeIndex {
        self.add_node(AppConfig::default())
    }

    /// Starts a relay.
    pub fn add_relay(&mut self) -> NodeIndex {
        self.add_node(AppConfig {
            is_relay: true,
            ..AppConfig::default()
        })
    }

    /// Starts a node with an empty store.
    pub fn add_node(&mut self, app: AppConfig) -> NodeIndex {
        let node = NodeIndex(self.nodes.len());
        let config = EngineConfig {
            app,
            ..EngineConfig::default()
        };
        self.nodes.push(SimulatedNode {
            config,
            engine: None,
            is_paused: false,
            input_delay: Duration::ZERO,
            store_delay: Duration::ZERO,
            busy_until: None,
            wall_clock_origin_ms: INITIAL_WALL_CLOCK_MS,
            deadline: None,
            events: Vec::new(),
            committed_sequences: BTreeMap::new(),
        });
        self.addresses.insert(format_address(node), node);
        let store = self.create_store();
        self.start_node(node, store)
            .expect("a node starts with an empty store");
        node
    }

    /// Returns how many writes to streams `node` has sent or been sent.
    pub fn get_write_count(&self, node: NodeIndex) -> u64 {
        self.streams.write_counts.get(&node).copied().unwrap_or(0)
    }

    /// Makes `dialler` dial `listener` from now on, also after restarts.
    pub fn connect(&mut self, dialler: NodeIndex, listener: NodeIndex) {
        let peer = PeerAddress {
            key: None,
            address: format_address(listener),
        };
        self.nodes[dialler.0].config.peers.push(peer.clone());
        self.call_engine(dialler, |engine| {
            engine.add_peer(peer, PeerSource::Configured)
        })
        .expect("the peer can be added");
    }

    /// Reverses [`connect`](Self::connect) and closes the link.
    pub fn disconnect(&mut self, dialler: NodeIndex, listener: NodeIndex) {
        let address = format_address(listener);
        self.nodes[dialler.0]
            .config
            .peers
            .retain(|peer| peer.address != address);
        self.call_engine(dialler, |engine| engine.remove_peer(&address))
            .expect("the nodes were connected");
    }

    /// Runs an application operation on `node` and commits it.
    pub fn call<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> Result<T>,
    ) -> Result<T> {
        self.call_engine(node, |engine| engine.call(operation))
    }

    /// Like [`call`](Self::call), but it handles no pending input unless `operation` writes. Consecutive
    /// queries therefore see one state.
    pub fn run_query<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> Result<T>,
    ) -> Result<T> {
        self.finish_earlier_writes(node);
        let engine = self.prepare_engine(node);
        let result = engine.call(operation);
        if engine.has_uncommitted_writes() {
            self.call(node, |_| result)
        } else {
            result
        }
    }

    /// Like [`call`](Self::call), with access to the whole engine.
    pub fn call_engine<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut Engine) -> Result<T>,
    ) -> Result<T> {
        self.finish_earlier_writes(node);
        let ((result, has_written), commit_result) = self.run_step(node, |engine| {
            (operation(engine), engine.has_uncommitted_writes())
        });
        if has_written {
            commit_result?;
        }
        result
    }

    /// Returns the engine of `node` for inspection.
    pub fn get_engine(&self, node: NodeIndex) -> &Engine {
        self.nodes[node.0].engine.as_ref().expect("the node is up")
    }

    /// Returns the greatest sequence of `log_id` that `node` has ever committed, or 0.
    pub fn get_committed_sequence(&self, node: NodeIndex, log_id: &LogId) -> u64 {
        let sequences = &self.nodes[node.0].committed_sequences;
        sequences.get(log_id).copied().unwrap_or(0)
    }

    /// Returns the events that `node` emitted since the last call.
    pub fn take_events(&mut self, node: NodeIndex) -> Vec<Event> {
        std::mem::take(&mut self.nodes[node.0].events)
    }

    /// Returns the simulated time since the network was created.
    pub fn get_elapsed_time(&self) -> Duration {
        self.now - Instant::ZERO
    }

    /// Returns a hash of every byte sent and its time. Runs with one seed have one hash.
    pub fn get_trace_hash(&self) -> shardfeed_core::Hash {
        self.streams.get_trace_hash()
    }

    /// Advances the clock by `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        loop {
            let timer = self
                .deadlines
                .first()
                .copied()
                .filter(|(deadline, _)| *deadline <= end);
            let limit = timer.map_or(end, |(deadline, _)| deadline);
            if let Some((time, node, delivery)) = self.streams.pop_delivery(limit) {
                self.now = time;
                self.deliver(node, delivery);
            } else if let Some((deadline, node)) = timer {
                self.now = deadline;
                if !self.finish_early_commit(node) {
                    self.start_step(node);
                }
            } else {
                self.now = end;
                return;
            }
        }
    }

    /// Advances the clock until `condition` holds. Returns whether it did within `timeout`.
    #[must_use]
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let deadline = self.now + timeout;
        while !condition(self) {
            if self.now >= deadline {
                return false;
            }
            self.run_for(POLL_INTERVAL);
        }
        true
    }

    fn deliver(&mut self, node: NodeIndex, delivery: Delivery) {
        if self.nodes[node.0].engine.is_none() {
            if let Delivery::Incoming(remote) = delivery {
                self.streams.refuse_stream(self.now, node, remote);
            }
            return;
        }
        let now = self.now;
        let mut forwarder = self.prepare_engine(node).get_forwarder();
        match delivery {
            Delivery::Incoming(remote) => {
                let link = forwarder.accept_link(format!("{}:incoming", format_address(remote.0)));
                self.streams.accept_stream(now, (node, link), remote);
            }
            Delivery::Connected(link) => forwarder.push_input(link, Input::Connected),
            Delivery::Bytes(link, bytes) => forwarder.push_input(
                link,
                Input::Bytes {
                    bytes,
                    received_at: now,
                    permit: None,
                },
            ),
            Delivery::Disconnected(link) => forwarder.push_input(
                link,
                Input::Disconnected(std::io::ErrorKind::ConnectionReset.into()),
            ),
        }
        let simulated = &self.nodes[node.0];
        if simulated.input_delay.is_zero() || simulated.busy_until.is_some() {
            return self.start_step(node);
        }
        let step_at = now + simulated.input_delay;
        self.set_deadline(
            node,
            Some(
                simulated
                    .deadline
                    .map_or(step_at, |deadline| deadline.min(step_at)),
            ),
        );
    }

    /// Runs a step as the tokio driver does, or only a round of forwarding during an early commit.
    fn start_step(&mut self, node: NodeIndex) {
        let _span = self.enter_span(node);
        let (
            now,
            SimulatedNode {
                store_delay,
                busy_until,
                ..
            },
        ) = (self.now, &self.nodes[node.0]);
        let (store_delay, mut busy_until) = (*store_delay, *busy_until);
        let engine = self.prepare_engine(node);
        if busy_until.is_none()
            && let Some((_, mut storer)) = engine.start_step()
            && storer.handle_requests()
        {
            if store_delay.is_zero() {
                storer.import_and_commit();
            } else {
                busy_until = Some(now + store_delay);
            }
        }
        if busy_until.is_none() {
            drop(engine.finish_step());
            return self.drain_outputs(node);
        }
        let mut forwarder = engine.get_forwarder();
        forwarder.run_round(now);
        for (link, bytes) in Vec::from_iter(std::iter::from_fn(|| forwarder.poll_transmit())) {
            self.streams.send_bytes(now, (node, link), bytes);
        }
        self.nodes[node.0].busy_until = busy_until;
        self.drain_outputs(node);
    }

    /// Returns whether an early commit was in progress.
    fn finish_early_commit(&mut self, node: NodeIndex) -> bool {
        let is_busy = self.nodes[node.0].busy_until.take().is_some();
        if is_busy {
            let _span = self.enter_span(node);
            let engine = self.prepare_engine(node);
            engine.split().1.import_and_commit();
            drop(engine.finish_step());
            self.drain_outputs(node);
        }
        is_busy
    }

    /// Commits the writes that a call must not share a transaction with, as a driver does. A store with a
    /// size limit stands for a disk that is nearly full.
    fn finish_earlier_writes(&mut self, node: NodeIndex) {
        self.finish_early_commit(node);
        let _span = self.enter_span(node);
        let engine = self.prepare_engine(node);
        if engine.needs_commit_before_call()
            || engine.needs_commit() && engine.get_store().has_size_limit()
        {
            drop(engine.finish_step());
            self.drain_outputs(node);
        }
    }

    fn enter_span(&self, node: NodeIndex) -> tracing::span::EnteredSpan {
        tracing::error_span!("node", index = node.0, time = ?self.get_elapsed_time()).entered()
    }

    fn read_clock(&self, node: NodeIndex) -> Clock {
        let elapsed_ms = self.get_elapsed_time().as_millis() as u64;
        Clock {
            now: self.now,
            wall_clock_ms: self.nodes[node.0]
                .wall_clock_origin_ms
                .wrapping_add(elapsed_ms),
        }
    }

    fn prepare_engine(&mut self, node: NodeIndex) -> &mut Engine {
        let clock = self.read_clock(node);
        let engine = self.nodes[node.0].engine.as_mut().expect("the node is up");
        engine.set_clock(clock);
        engine
    }

    fn run_step<T>(
        &mut self,
        node: NodeIndex,
        input: impl FnOnce(&mut Engine) -> T,
    ) -> (T, Result<(), StoreError>) {
        self.finish_early_commit(node);
        let _span = self.enter_span(node);
        let engine = self.prepare_engine(node);
        let value = input(engine);
        let result = engine.run_step();
        self.drain_outputs(node);
        (value, result)
    }

    fn drain_outputs(&mut self, node: NodeIndex) {
        let simulated = &mut self.nodes[node.0];
        while let Some(output) = simulated.engine.as_mut().and_then(Engine::poll_output) {
            match output {
                Output::Dial(link, address) => {
                    if let Some(listener) = self.addresses.get(&*address) {
                        self.streams.dial_stream(self.now, (node, link), *listener);
                    }
                }
                Output::Transmit(link, bytes) => {
                    self.streams.send_bytes(self.now, (node, link), bytes)
                }
                Output::Close(link) => self.streams.close_stream(self.now, (node, link)),
                Output::Committed(changes) => {
                    for HeadChange { head, .. } in changes.iter().flat_map(|change| &change.heads) {
                        let sequence = simulated
                            .committed_sequences
                            .entry(head.log_id)
                            .or_default();
                        *sequence = head.sequence.max(*sequence);
                    }
                }
                Output::Event(event) => simulated.events.push(event),
            }
        }
        let deadline = simulated
            .engine
            .as_ref()
            .filter(|_| !simulated.is_paused)
            .and_then(|engine| simulated.busy_until.or(engine.poll_timeout()));
        self.set_deadline(
            node,
            deadline.map(|deadline| deadline.max(self.now + MIN_STEP_INTERVAL)),
        );
    }

    fn set_deadline(&mut self, node: NodeIndex, deadline: Option<Instant>) {
        if let Some(previous) = std::mem::replace(&mut self.nodes[node.0].deadline, deadline) {
            self.deadlines.remove(&(previous, node));
        }
        self.deadlines
            .extend(deadline.map(|deadline| (deadline, node)));
    }
}

/// Returns the address at which `node` listens until it moves.
pub fn format_address(node: NodeIndex) -> String {
    format!("simulated-{}:1", node.0)
}

/// Returns the node's table in `namespace` with the types `K` and `V`, for a test that reads or damages it.
pub fn declare_table<K, V>(namespace: &str) -> shardfeed_store::Table<K, V> {
    let table = (crate::tables::iter_node_tables().find(|table| table.namespace == namespace))
        .unwrap_or_else(|| panic!("no table has the namespace {namespace:?}"));
    shardfeed_store::Table::declare(table.namespace, table.durability, table.owner)
}
