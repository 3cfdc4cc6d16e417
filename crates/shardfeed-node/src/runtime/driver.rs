//! The task that owns the engine. Everything that arrives during one step forms the next step's
//! batch, so the busier the node, the more writes share an fsync.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use shardfeed_core::SeededRng;
use shardfeed_store::{Store, StoreError};
use tokio::sync::{broadcast, watch};

use super::clock::SystemClock;
use super::connection::{accept_streams, dial_stream};
use super::discovery::run_discovery;
use super::streams::Streams;
use super::{
    CommitObserver, Load, LoadObserver, NodeConfig, StepEvent, StepObserver, StepPart, Transport,
};
use crate::engine::{Engine, Forwarder, NetworkMode, Output, Storer};
use crate::handle::{CallBatch, CallQueue, run_blocking};
use crate::{Error, Event, Node, Result};

/// A node with this many connections spaces its steps, so that each one serves many links.
const BUSY_CONNECTION_COUNT: usize = 256;
/// The time between such steps, and between rounds of forwarding while a relay stores.
const BUSY_STEP_INTERVAL: Duration = Duration::from_millis(8);
const RELAY_CACHE_SIZE_BYTES: u64 = 64 << 20;
const MAX_SLEEP: Duration = Duration::from_secs(3600);

pub(super) struct Driver {
    engine: Engine,
    clock: SystemClock,
    transport: Arc<dyn Transport>,
    extra_listener: Option<Arc<dyn Transport>>,
    streams: Streams,
    step_started_at: tokio::time::Instant,
    events: broadcast::Sender<Event>,
    network_mode: watch::Sender<NetworkMode>,
    commit_observer: Option<CommitObserver>,
    load: Load,
    load_observer: Option<LoadObserver>,
    observe_step: StepObserver,
}

impl Driver {
    pub(super) fn open(
        config: NodeConfig,
        transport: Arc<dyn Transport>,
        listen_address: Option<SocketAddr>,
    ) -> Result<(Box<Self>, Node, CallQueue)> {
        let clock = SystemClock::new(config.wall_clock_offset_ms);
        let mut engine = match open_engine(&config, open_store(&config)?, clock) {
            // Loading the application state found the damage, and opening the store rebuilds it.
            Err(Error::Store(StoreError::Damaged(_))) => {
                open_engine(&config, open_store(&config)?, clock)?
            }
            result => result?,
        };
        let observe_step = config.step_observer.unwrap_or_else(|| Arc::new(drop));
        let observe_progress = observe_step.clone();
        engine.set_stopwatch(Arc::new(move || {
            observe_progress(StepEvent::Progressed);
            clock.read_time()
        }));
        let (node, calls) = Node::create_handle(engine.get_peer_key(), listen_address);
        let driver = Box::new(Self {
            engine,
            clock,
            transport,
            streams: Streams::new(clock),
            step_started_at: tokio::time::Instant::now(),
            extra_listener: config.extra_listener,
            events: calls.get_event_sender(),
            network_mode: watch::Sender::new(config.engine.network_mode),
            commit_observer: config.commit_observer,
            load: Load::default(),
            load_observer: config.load_observer,
            observe_step,
        });
        Ok((driver, node, calls))
    }

    /// Runs until the node stops. `calls` closes after the store and the listener.
    pub(super) async fn run(
        self: Box<Self>,
        mut calls: CallQueue,
        discovery_address: Option<SocketAddr>,
    ) {
        let listener = accept_streams(self.transport.clone(), self.streams.input_sender.clone());
        let extra_listener = self
            .extra_listener
            .clone()
            .map(|transport| accept_streams(transport, self.streams.input_sender.clone()));
        let extra_listener = async {
            if let Some(listener) = extra_listener {
                drop(listener.await);
            }
        };
        let input_sender = self.streams.input_sender.clone();
        let (network_mode, clock) = (self.network_mode.subscribe(), self.clock);
        let browser = async {
            if let Some(address) = discovery_address {
                run_discovery(address, network_mode, clock, input_sender).await;
            }
        };
        let steps = async {
            let (mut driver, mut batch) = (self, CallBatch::default());
            while let Some(Some(next)) =
                run_blocking(move || driver.run_step(batch).then_some(driver)).await
            {
                driver = next;
                batch = driver.wait_for_work(&mut calls).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(listener, extra_listener, browser) } => {}
            () = steps => {}
        }
    }

    async fn wait_for_work(&mut self, calls: &mut CallQueue) -> CallBatch {
        let is_early = self.step_started_at.elapsed() < BUSY_STEP_INTERVAL;
        if is_early && self.streams.count_connections() >= BUSY_CONNECTION_COUNT {
            tokio::time::sleep_until(self.step_started_at + BUSY_STEP_INTERVAL).await;
        }
        let deadline = self
            .engine
            .poll_timeout()
            .unwrap_or(self.clock.read_time() + MAX_SLEEP);
        let mut batch = CallBatch::default();
        tokio::select! {
            () = self.streams.wait_for_input() => {}
            first_calls = calls.wait_for_calls() => batch = first_calls,
            () = self.clock.sleep_until(deadline) => {}
        }
        calls.collect_calls(&mut batch);
        (self.observe_step)(StepEvent::Queued);
        batch
    }

    /// Returns whether the node keeps running.
    fn run_step(&mut self, batch: CallBatch) -> bool {
        self.engine.set_clock(self.clock.read_clock());
        self.step_started_at = tokio::time::Instant::now();
        (self.observe_step)(StepEvent::Started(StepPart::Calls));
        let Some(replies) = batch.run_calls(&mut self.engine) else {
            return false;
        };
        (self.observe_step)(StepEvent::Finished(StepPart::Calls));
        (self.observe_step)(StepEvent::Started(StepPart::Engine));
        let is_running = !replies.is_shutting_down();
        self.streams.collect_input(&mut self.engine.get_forwarder());
        if let Some(peers) = self.streams.discovered.take() {
            let addresses = peers.select_addresses(|address| self.engine.is_peer_failing(address));
            self.engine.set_discovered_peers(addresses);
        }
        let idle_duration =
            self.engine
                .start_step()
                .map_or(Duration::ZERO, |(forwarder, storer)| {
                    store_while_forwarding(
                        forwarder,
                        storer,
                        &mut self.streams,
                        self.clock,
                        &self.observe_step,
                    )
                });
        self.engine.set_clock(self.clock.read_clock());
        let mut result = self.engine.finish_step();
        if !is_running {
            result = result.and(self.engine.shut_down());
        }
        while let Some(output) = self.engine.poll_output() {
            self.handle_output(output);
        }
        self.streams.flush_output();
        let mode = self.engine.get_network_mode();
        (self.network_mode).send_if_modified(|previous| std::mem::replace(previous, mode) != mode);
        replies.send_replies(&result);
        (self.observe_step)(StepEvent::Finished(StepPart::Engine));
        if let Some(observer) = &self.load_observer {
            let duration = self.step_started_at.elapsed();
            self.load.access_bytes = self.engine.get_access_bytes();
            let status = self.engine.get_router_status();
            self.load.link_count = status.link_count;
            self.load.held_bytes = status.held_bytes;
            self.load.circuit_count = status.circuit_count;
            self.load.storer_duration += duration;
            self.load.forwarder_duration += duration.saturating_sub(idle_duration);
            observer(self.load);
        }
        is_running && self.engine.check_store_open().is_ok()
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Dial(link, address) => {
                let stream = dial_stream(
                    self.transport.clone(),
                    link,
                    address,
                    self.streams.input_sender.clone(),
                );
                self.streams.open_connection(link, stream);
            }
            Output::Transmit(link, bytes) => {
                self.streams
                    .transmit_bytes(&mut self.engine.get_forwarder(), link, bytes);
            }
            Output::Close(link) => self.streams.close_connection(link),
            Output::Committed(changes) => {
                if let Some(observer) = &self.commit_observer {
                    observer(&changes);
                }
            }
            Output::Event(event) => drop(self.events.send(event)),
        }
    }
}

fn open_store(config: &NodeConfig) -> Result<Store> {
    let (is_relay, rng) = (config.engine.app.is_relay, &mut SeededRng::from_system());
    let mut store = match is_relay {
        true => Store::open_for_relay(&config.data_directory, rng)?,
        false => Store::open(&config.data_directory, rng)?,
    };
    if let Some(size_bytes) = config
        .cache_size_bytes
        .or(is_relay.then_some(RELAY_CACHE_SIZE_BYTES))
    {
        store.set_cache_size(size_bytes)?;
    }
    store.get_blobs().set_cache_quota(config.blob_cache_bytes);
    Ok(store)
}

fn open_engine(config: &NodeConfig, store: Store, clock: SystemClock) -> Result<Engine> {
    Engine::open(
        config.engine.clone(),
        store,
        SeededRng::from_system(),
        clock.read_clock(),
    )
}

/// Imports and commits on a scoped thread, so that forwarded traffic never waits for the disk.
/// Returns how long this thread was idle.
fn store_while_forwarding(
    mut forwarder: Forwarder<'_>,
    storer: Storer<'_>,
    streams: &mut Streams,
    clock: SystemClock,
    observe_step: &StepObserver,
) -> Duration {
    let (span, mut idle_duration) = (tracing::Span::current(), Duration::ZERO);
    std::thread::scope(|scope| {
        let (running, completion) = std::sync::mpsc::channel::<()>();
        scope.spawn(move || {
            let _guards = (running, span.enter());
            observe_step(StepEvent::Started(StepPart::Storer));
            storer.run();
            observe_step(StepEvent::Finished(StepPart::Storer));
        });
        loop {
            forwarder.run_round(clock.read_time());
            while let Some((link, bytes)) = forwarder.poll_transmit() {
                streams.transmit_bytes(&mut forwarder, link, bytes);
            }
            streams.flush_output();
            observe_step(StepEvent::Finished(StepPart::Engine));
            let idle_at = clock.read_time();
            let result = completion.recv_timeout(BUSY_STEP_INTERVAL);
            idle_duration += clock.read_time() - idle_at;
            observe_step(StepEvent::Started(StepPart::Engine));
            if result != Err(RecvTimeoutError::Timeout) {
                return idle_duration;
            }
            streams.collect_input(&mut forwarder);
        }
    })
}
