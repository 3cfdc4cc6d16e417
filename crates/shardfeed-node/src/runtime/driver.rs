//! The task that owns the engine. Everything that arrives during one step forms the next step's
//! batch, so the busier the node, the more writes share an fsync.

use std::sync::Arc;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use shardfeed_core::{PeerKey, SeededRng};
use shardfeed_store::{Store, StoreError};
use tokio::sync::{broadcast, mpsc, oneshot};

use super::clock::SystemClock;
use super::connection::{accept_streams, dial_stream};
use super::discovery::Discovery;
use super::streams::Streams;
use super::{CommitObserver, NodeConfig, REQUEST_QUEUE_LENGTH, Transport};
use crate::engine::{Engine, Forwarder, Output, Storer};
use crate::{Error, Event, Result};

/// A node with this many connections spaces its steps, so that each one serves many links.
const BUSY_CONNECTION_COUNT: usize = 256;
/// The time between such steps, and between rounds of forwarding while a relay stores.
const BUSY_STEP_INTERVAL: Duration = Duration::from_millis(8);
const RELAY_CACHE_SIZE_BYTES: u64 = 64 << 20;
const MAX_SLEEP: Duration = Duration::from_secs(3600);

/// Delivers a call's result, given the result of the commit that covered it.
type Reply = Box<dyn FnOnce(Result<(), StoreError>) + Send>;

pub(super) enum Request {
    Call(Box<dyn FnOnce(&mut Engine) -> Reply + Send>),
    ShutDown,
    Abort,
}

pub(super) struct Driver {
    engine: Engine,
    clock: SystemClock,
    transport: Arc<dyn Transport>,
    streams: Streams,
    step_started_at: tokio::time::Instant,
    events: broadcast::Sender<Event>,
    commit_observer: Option<CommitObserver>,
}

impl Driver {
    pub(super) fn open(
        config: NodeConfig,
        transport: Arc<dyn Transport>,
        events: broadcast::Sender<Event>,
    ) -> Result<Box<Self>> {
        let is_relay = config.engine.app.is_relay;
        let mut rng = SeededRng::from_system();
        let mut store = Store::open(&config.data_directory, &mut rng)?;
        if let Some(size_bytes) = config
            .cache_size_bytes
            .or(is_relay.then_some(RELAY_CACHE_SIZE_BYTES))
        {
            store.set_cache_size(size_bytes)?;
        }
        let clock = SystemClock::new(config.wall_clock_offset_ms);
        store.get_blobs().set_cache_quota(config.blob_cache_bytes);
        let mut engine = Engine::open(config.engine, store, rng, clock.read_clock())?;
        engine.set_stopwatch(Arc::new(move || clock.read_time()));
        Ok(Box::new(Self {
            engine,
            clock,
            transport,
            streams: Streams::new(clock),
            step_started_at: tokio::time::Instant::now(),
            events,
            commit_observer: config.commit_observer,
        }))
    }

    pub(super) fn get_peer_key(&self) -> PeerKey {
        self.engine.get_peer_key()
    }

    /// Runs until the node stops. `request_receiver` closes after the store and the listener.
    pub(super) async fn run(
        self: Box<Self>,
        mut request_receiver: mpsc::Receiver<Request>,
        discovery: Option<Discovery>,
    ) {
        let listener = accept_streams(self.transport.clone(), self.streams.input_sender.clone());
        let input_sender = self.streams.input_sender.clone();
        let browser = async {
            if let Some(discovery) = discovery {
                discovery.report_peers(input_sender).await;
            }
        };
        let steps = async {
            let (mut driver, mut requests) = (self, Vec::new());
            while let Some(Some(next)) =
                run_blocking(move || driver.run_step(requests).then_some(driver)).await
            {
                driver = next;
                requests = driver.wait_for_work(&mut request_receiver).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(listener, browser) } => {}
            () = steps => {}
        }
    }

    async fn wait_for_work(
        &mut self,
        request_receiver: &mut mpsc::Receiver<Request>,
    ) -> Vec<Request> {
        let is_early = self.step_started_at.elapsed() < BUSY_STEP_INTERVAL;
        if is_early && self.streams.count_connections() >= BUSY_CONNECTION_COUNT {
            tokio::time::sleep_until(self.step_started_at + BUSY_STEP_INTERVAL).await;
        }
        let deadline = self
            .engine
            .poll_timeout()
            .unwrap_or(self.clock.read_time() + MAX_SLEEP);
        let mut requests = Vec::new();
        tokio::select! {
            () = self.streams.wait_for_input() => {}
            request = request_receiver.recv() => requests.push(request.unwrap_or(Request::ShutDown)),
            () = self.clock.sleep_until(deadline) => {}
        }
        requests.extend(
            std::iter::from_fn(|| request_receiver.try_recv().ok()).take(REQUEST_QUEUE_LENGTH),
        );
        requests
    }

    /// Returns whether the node keeps running.
    fn run_step(&mut self, requests: Vec<Request>) -> bool {
        self.engine.set_clock(self.clock.read_clock());
        self.step_started_at = tokio::time::Instant::now();
        let (mut replies, mut is_running) = (Vec::new(), true);
        for request in requests {
            match request {
                Request::Call(call) => {
                    let reply = call(&mut self.engine);
                    // A query of durable state does not depend on the commit.
                    if self.engine.has_uncommitted_writes() {
                        replies.push(reply)
                    } else {
                        reply(Ok(()))
                    }
                }
                Request::ShutDown => is_running = false,
                Request::Abort => return false,
            }
        }
        self.streams.collect_input(&mut self.engine.get_forwarder());
        if let Some(addresses) = self.streams.discovered.take() {
            self.engine.set_discovered_peers(addresses);
        }
        if let Some((forwarder, storer)) = self.engine.start_step() {
            store_while_forwarding(forwarder, storer, &mut self.streams, self.clock);
        }
        self.engine.set_clock(self.clock.read_clock());
        let mut result = self.engine.finish_step();
        if !is_running {
            result = result.and(self.engine.shut_down());
        }
        while let Some(output) = self.engine.poll_output() {
            self.handle_output(output);
        }
        for reply in replies {
            reply(result.clone());
        }
        is_running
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

/// Imports and commits on a scoped thread, so that forwarded traffic never waits for the disk.
fn store_while_forwarding(
    mut forwarder: Forwarder<'_>,
    storer: Storer<'_>,
    streams: &mut Streams,
    clock: SystemClock,
) {
    let span = tracing::Span::current();
    std::thread::scope(|scope| {
        let (running, completion) = std::sync::mpsc::channel::<()>();
        scope.spawn(move || {
            let _guards = (running, span.enter());
            storer.store_and_commit();
        });
        loop {
            forwarder.run_round(clock.read_time());
            while let Some((link, bytes)) = forwarder.poll_transmit() {
                streams.transmit_bytes(&mut forwarder, link, bytes);
            }
            if completion.recv_timeout(BUSY_STEP_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                return;
            }
            streams.collect_input(&mut forwarder);
        }
    });
}

/// Runs `operation` in the engine's next step and returns once its writes are durable.
pub(super) async fn submit_call<T: Send + 'static>(
    requests: &mpsc::Sender<Request>,
    operation: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
) -> Result<T> {
    let (reply, reply_receiver) = oneshot::channel();
    let request = Request::Call(Box::new(move |engine| {
        let result = operation(engine);
        Box::new(move |commit_result| {
            drop(reply.send(result.and_then(|value| Ok(commit_result.map(|()| value)?))))
        })
    }));
    requests.send(request).await.map_err(|_| Error::Stopped)?;
    reply_receiver.await.map_err(|_| Error::Stopped)?
}

/// Runs `work` on the blocking pool. Returns `None` if the runtime is shutting down.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let span = tracing::Span::current();
    match tokio::task::spawn_blocking(move || span.in_scope(work)).await {
        Ok(value) => Some(value),
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => None,
    }
}
