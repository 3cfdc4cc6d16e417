//! The task that owns the engine. Everything that arrives during one step forms the next step's
//! batch, so the busier the node, the more writes share an fsync.

use std::collections::{BinaryHeap, HashMap};
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rand::SeedableRng;
use shardfeed_core::{Instant, PeerKey, SeededRng};
use shardfeed_store::{BlobStore, Store, StoreError};
use shardfeed_sync::LinkId;
use tokio::sync::{broadcast, mpsc, oneshot};

use super::blobs::BlobService;
use super::connection::{Connection, Input, InputSender, accept_streams, dial_stream};
use super::discovery::Discovery;
use super::fair_queue::FairQueue;
use super::{CommitObserver, NodeConfig, REQUEST_QUEUE_LENGTH, Transport};
use crate::engine::{Clock, Engine, Output};
use crate::{Error, Event, Result};

/// Input that a step has not reached after this time waits for the next one, so that a flood delays
/// neither calls nor transmission.
const MAX_INPUT_DURATION: Duration = Duration::from_millis(200);
/// A node with this many connections mostly forwards. Its steps are shorter, because every forwarded
/// message waits for one, and spaced, so that each one serves many links.
const BUSY_CONNECTION_COUNT: usize = 256;
const BUSY_MAX_INPUT_DURATION: Duration = Duration::from_millis(40);
const BUSY_STEP_INTERVAL: Duration = Duration::from_millis(8);
/// The most bytes that wait for all streams together. The stream with the most is closed first.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
const UNWRITTEN_CHECK_INTERVAL_BYTES: usize = 1 << 20;
const RELAY_CACHE_SIZE_BYTES: u64 = 64 << 20;
const MAX_SLEEP: Duration = Duration::from_secs(3600);

/// Delivers a call's result, given the result of the commit that covered it.
type Reply = Box<dyn FnOnce(Result<(), StoreError>) + Send>;

pub(super) enum Request {
    Call(Box<dyn FnOnce(&mut Engine) -> Reply + Send>),
    ShutDown,
    Abort,
}

struct SystemClock {
    origin: tokio::time::Instant,
    wall_clock_offset_ms: i64,
}

impl SystemClock {
    fn read_clock(&self) -> Clock {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Clock {
            now: Instant::ZERO + self.origin.elapsed(),
            wall_clock_ms: (since_epoch.as_millis() as u64)
                .saturating_add_signed(self.wall_clock_offset_ms),
        }
    }
}

pub(super) struct Driver {
    engine: Engine,
    clock: SystemClock,
    transport: Arc<dyn Transport>,
    connections: HashMap<LinkId, Connection>,
    input_sender: InputSender,
    input_receiver: mpsc::UnboundedReceiver<Input>,
    step_started_at: tokio::time::Instant,
    backlog: FairQueue<Input>,
    /// The output since [`MAX_UNWRITTEN_BYTES`] was last checked.
    unchecked_output_bytes: usize,
    events: broadcast::Sender<Event>,
    commit_observer: Option<CommitObserver>,
    pub(super) blobs: Arc<BlobService>,
}

impl Driver {
    pub(super) fn open(
        config: NodeConfig,
        transport: Arc<dyn Transport>,
        events: broadcast::Sender<Event>,
        requests: mpsc::WeakSender<Request>,
    ) -> Result<Box<Self>> {
        let mut rng = SeededRng::from_rng(&mut rand::rng());
        let mut store = Store::open(&config.data_directory, &mut rng)?;
        if let Some(size_bytes) =
            config
                .cache_size_bytes
                .or(config.engine.app.is_relay.then_some(RELAY_CACHE_SIZE_BYTES))
        {
            store.set_cache_size(size_bytes)?;
        }
        let clock = SystemClock {
            origin: tokio::time::Instant::now(),
            wall_clock_offset_ms: config.wall_clock_offset_ms,
        };
        let blob_store = BlobStore::open(&config.data_directory, config.blob_cache_bytes);
        let blobs = BlobService::new(blob_store, config.engine.app.is_relay, requests);
        let engine = Engine::open(config.engine, store, rng, clock.read_clock())?;
        let (input_sender, input_receiver) = InputSender::create_channel();
        Ok(Box::new(Self {
            engine,
            clock,
            transport,
            connections: HashMap::new(),
            input_sender,
            input_receiver,
            backlog: FairQueue::new(),
            step_started_at: tokio::time::Instant::now(),
            unchecked_output_bytes: 0,
            events,
            commit_observer: config.commit_observer,
            blobs,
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
        let listener = accept_streams(self.transport.clone(), self.input_sender.clone());
        let input_sender = self.input_sender.clone();
        let blobs = self.blobs.clone();
        let browser = async {
            if let Some(discovery) = discovery {
                discovery.report_peers(input_sender).await;
            }
        };
        let steps = async {
            let (mut driver, mut inputs, mut requests) = (self, Vec::new(), Vec::new());
            while let Some(Some(next)) =
                run_blocking(move || driver.run_step(inputs, requests).then_some(driver)).await
            {
                driver = next;
                (inputs, requests) = driver.wait_for_work(&mut request_receiver).await;
            }
        };
        tokio::select! {
            _ = async { tokio::join!(listener, browser) } => {}
            () = steps => {}
        }
        blobs.close_routes();
    }

    async fn wait_for_work(
        &mut self,
        request_receiver: &mut mpsc::Receiver<Request>,
    ) -> (Vec<Input>, Vec<Request>) {
        let is_early = self.step_started_at.elapsed() < BUSY_STEP_INTERVAL;
        if is_early && self.is_busy() {
            tokio::time::sleep_until(self.step_started_at + BUSY_STEP_INTERVAL).await;
        }
        let delay = self
            .engine
            .poll_timeout()
            .map_or(MAX_SLEEP, |deadline| deadline - self.clock.read_clock().now);
        let (mut inputs, mut requests) = (Vec::new(), Vec::new());

        tokio::select! {
            () = ready(()), if !self.backlog.is_empty() => {}
            input = self.input_receiver.recv() => inputs.extend(input),
            request = request_receiver.recv() => requests.push(request.unwrap_or(Request::ShutDown)),
            () = tokio::time::sleep(delay) => {}
        }
        let input_count = self.input_receiver.len();
        inputs.extend(std::iter::from_fn(|| self.input_receiver.try_recv().ok()).take(input_count));
        requests.extend(
            std::iter::from_fn(|| request_receiver.try_recv().ok()).take(REQUEST_QUEUE_LENGTH),
        );
        (inputs, requests)
    }

    fn is_busy(&self) -> bool {
        self.connections.len() >= BUSY_CONNECTION_COUNT
    }

    /// Returns whether the node keeps running.
    fn run_step(&mut self, inputs: Vec<Input>, requests: Vec<Request>) -> bool {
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
        self.handle_inputs(inputs);
        self.engine.set_clock(self.clock.read_clock());
        let result = if is_running {
            self.engine.run_step()
        } else {
            self.engine.shut_down()
        };
        while let Some(output) = self.engine.poll_output() {
            self.handle_output(output);
        }
        for reply in replies {
            reply(result.clone());
        }
        is_running
    }

    fn handle_inputs(&mut self, inputs: Vec<Input>) {
        for input in inputs {
            match input {
                Input::Bytes { link, .. } | Input::Disconnected(link, _) => {
                    let is_backhaul = self.engine.is_backhaul(link);
                    if is_backhaul && let Some(connection) = self.connections.get(&link) {
                        connection.mark_backhaul();
                    }
                    self.backlog
                        .push_item(link, input.count_bytes(), input, is_backhaul)
                }
                _ => self.handle_input(input),
            }
        }
        let max_duration = if self.is_busy() {
            BUSY_MAX_INPUT_DURATION
        } else {
            MAX_INPUT_DURATION
        };
        // Backhaul comes first, but must not starve the other links until they time out.
        let started_at = std::time::Instant::now();
        self.handle_backlog(true, max_duration);
        let backhaul_duration = started_at.elapsed();
        self.handle_backlog(
            false,
            max_duration
                .saturating_sub(backhaul_duration)
                .max(backhaul_duration / 2),
        );
    }

    fn handle_backlog(&mut self, is_backhaul: bool, max_duration: Duration) {
        let started_at = std::time::Instant::now();
        while let Some(input) = self.backlog.pop_item(is_backhaul) {
            self.handle_input(input);
            if started_at.elapsed() >= max_duration {
                break;
            }
        }
    }

    fn transmit_bytes(&mut self, link: LinkId, bytes: Vec<u8>) {
        self.unchecked_output_bytes += bytes.len();
        if let Some(connection) = self.connections.get(&link)
            && let Err(reason) = connection.write_queue.push_bytes(bytes)
        {
            self.engine.reject_link(link, &reason);
        }
        if self.unchecked_output_bytes >= UNWRITTEN_CHECK_INTERVAL_BYTES {
            self.unchecked_output_bytes = 0;
            self.enforce_unwritten_limit();
        }
    }

    fn enforce_unwritten_limit(&mut self) {
        let mut sizes: BinaryHeap<_> = self
            .connections
            .iter()
            .map(|(link, connection)| (connection.write_queue.get_unwritten_bytes(), *link))
            .collect();
        let mut total_bytes: usize = sizes.iter().map(|(byte_count, _)| byte_count).sum();
        while total_bytes > MAX_UNWRITTEN_BYTES
            && let Some((byte_count, link)) = sizes.pop()
        {
            total_bytes -= byte_count;
            self.connections.remove(&link);
            self.engine.reject_link(
                link,
                &format_args!("over the limit of {MAX_UNWRITTEN_BYTES} unread bytes for all links"),
            );
        }
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::Accepted(stream, address) => {
                let link = self.engine.accept_link(address);
                self.connections.insert(
                    link,
                    Connection::spawn(link, ready(Ok(stream)), self.input_sender.clone()),
                );
            }
            Input::Discovered(addresses) => self.engine.set_discovered_peers(addresses),
            Input::Connected(link) => self.engine.handle_connected(link),
            Input::Bytes {
                link,
                bytes,
                received_at,
                ..
            } => self.engine.handle_delayed_bytes(
                link,
                &bytes,
                Instant::ZERO + (received_at - self.clock.origin),
            ),
            Input::Disconnected(link, error) => self.engine.handle_disconnected(link, &error),
        }
    }

    fn handle_output(&mut self, output: Output) {
        match output {
            Output::Dial(link, address) => {
                let stream = dial_stream(
                    self.transport.clone(),
                    link,
                    address,
                    self.input_sender.clone(),
                );
                self.connections.insert(
                    link,
                    Connection::spawn(link, stream, self.input_sender.clone()),
                );
            }
            Output::Transmit(link, bytes) => self.transmit_bytes(link, bytes),
            Output::Close(link) => drop(self.connections.remove(&link)),
            Output::Committed(changes) => {
                if let Some(observer) = &self.commit_observer {
                    observer(&changes);
                }
            }
            Output::Event(event) => {
                match &event {
                    Event::Group { group_id } => self.blobs.handle_group_change(*group_id),
                    Event::AttachmentsDeleted { author, blob_ids } => {
                        self.blobs.handle_deletion(*author, blob_ids.clone())
                    }
                    Event::Entries {
                        author: Some(author),
                        ..
                    } if self.engine.is_access_relay(*author) => {
                        self.blobs.schedule_prefetch(*author)
                    }
                    _ => {}
                }
                drop(self.events.send(event));
            }
            Output::Route(route, event) => self.blobs.handle_route_event(route, event),
        }
    }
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
pub(super) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let span = tracing::Span::current();
    match tokio::task::spawn_blocking(move || span.in_scope(work)).await {
        Ok(value) => Some(value),
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => None,
    }
}
