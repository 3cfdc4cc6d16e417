//! Runs the engine's steps. The worker's script supplies the sockets and the timer.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use js_sys::Promise;
use shardfeed_api::ApiState;
use shardfeed_core::{Instant, SeededRng};
use shardfeed_node::app::AppConfig;
use shardfeed_node::engine::{
    AddressKind, Clock, DialConfig, Engine, EngineConfig, Input, IntroductionId, LinkId, Output,
    Signal,
};
use shardfeed_node::handle::{CallBatch, CallQueue};
use shardfeed_node::{Error, Node};
use shardfeed_store::StoreError;
use tokio::sync::{mpsc, watch};
use wasm_bindgen::prelude::{JsError, wasm_bindgen};
use wasm_bindgen_futures::{JsFuture, future_to_promise, spawn_local};

use crate::exchange::{Exchange, TOKEN, serve_exchange};
use crate::store_files::{mark_damaged, open_store};

const PAGE_CACHE_BYTES: u64 = 8 << 20;
/// Browsers give an origin a share of the free disk, and evict the largest origins first.
const FILE_CACHE_BYTES: u64 = 256 << 20;
const MAX_SLEEP: Duration = Duration::from_secs(60);

#[wasm_bindgen]
extern "C" {
    /// The worker's sockets and timer. `Host` in `types.d.ts` describes the methods.
    #[derive(Clone)]
    pub type Host;

    #[wasm_bindgen(method, js_name = dialLink)]
    fn dial_link(this: &Host, link: u64, address: &str, key: Option<String>);

    #[wasm_bindgen(method, js_name = attachLink)]
    fn attach_link(this: &Host, link: Option<u64>, stream_name: &str);

    #[wasm_bindgen(method, js_name = handleSignal)]
    fn handle_signal(this: &Host, relay_link: u64, id: u32, kind: &str, description: &str);

    #[wasm_bindgen(method, js_name = sendBytes)]
    fn send_bytes(this: &Host, link: u64, bytes: Vec<u8>);

    #[wasm_bindgen(method, js_name = closeLink)]
    fn close_link(this: &Host, link: u64);

    #[wasm_bindgen(method, js_name = resetTimer)]
    fn reset_timer(this: &Host, delay_ms: f64) -> Promise;

    #[wasm_bindgen(method, js_name = yieldTask)]
    fn yield_task(this: &Host) -> Promise;

    #[wasm_bindgen(method, js_name = reportFailure)]
    fn report_failure(this: &Host, message: &str);

    #[wasm_bindgen(method, js_name = readCommitRecord)]
    pub(crate) fn read_commit_record(this: &Host) -> Vec<u8>;

    #[wasm_bindgen(method, js_name = writeCommitRecord)]
    pub(crate) fn write_commit_record(this: &Host, content: &[u8], must_sync: bool);

    #[wasm_bindgen(method, js_name = readFilePrefix)]
    pub(crate) fn read_file_prefix(this: &Host, name: &str, byte_count: usize) -> Vec<u8>;

    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn read_elapsed_ms() -> f64;
}

/// What the worker passes to the next step.
enum HostInput {
    Link(LinkId, Input),
    Signal(IntroductionId, Signal),
    NearbyStream {
        stream_name: String,
        is_initiator: bool,
    },
}

/// A running node.
#[wasm_bindgen]
pub struct Device {
    node: Node,
    router: Router,
    inputs: mpsc::UnboundedSender<HostInput>,
    /// Event streams end when this is dropped.
    _shutdown: watch::Sender<bool>,
}

/// Opens the store in the origin's private file system and dials `relay_address`. No other worker of
/// the origin may do the same until this one has ended.
#[wasm_bindgen(js_name = startDevice)]
pub async fn start_device(host: Host, relay_address: String) -> Result<Device, JsError> {
    crate::console::initialize_logging();
    let mut rng = SeededRng::from_system();
    let mut store = open_store(host.clone(), &mut rng).await?;
    store.set_cache_size(PAGE_CACHE_BYTES)?;
    store.get_blobs().set_cache_quota(FILE_CACHE_BYTES);
    let config = EngineConfig {
        peers: vec![relay_address.parse()?],
        dial: DialConfig {
            address_kind: AddressKind::Web,
            ..DialConfig::default()
        },
        app: AppConfig {
            has_undetectable_restores: true,
            ..AppConfig::default()
        },
        ..EngineConfig::default()
    };
    let mut engine = Engine::open(config, store, rng, read_clock()).inspect_err(|error| {
        if let Error::Store(StoreError::Damaged(_)) = error {
            drop(mark_damaged());
        }
    })?;
    engine.set_stopwatch(Arc::new(read_time));

    let (node, calls) = Node::create_handle(engine.get_peer_key(), None);
    let (inputs, input_receiver) = mpsc::unbounded_channel();
    spawn_local(run_steps(engine, host, calls, input_receiver));
    let (shutdown_sender, shutdown) = watch::channel(false);
    let state = ApiState {
        node: node.clone(),
        peer_address_source: Arc::new(|| None),
        peer_configuration: None,
        host_files: Vec::new(),
        browser_app_url: None,
        shutdown,
    };
    Ok(Device {
        node,
        router: shardfeed_api::create_router(state, TOKEN, Router::new()),
        inputs,
        _shutdown: shutdown_sender,
    })
}

#[wasm_bindgen]
impl Device {
    /// Answers one request of a page.
    #[wasm_bindgen(js_name = serveExchange)]
    pub fn serve_exchange(&self, exchange: Exchange) -> Promise {
        future_to_promise(serve_exchange(self.router.clone(), exchange))
    }

    /// Reports that the socket of `link` has opened.
    #[wasm_bindgen(js_name = handleOpen)]
    pub fn handle_open(&self, link: u64) {
        self.push_input(link, Input::Connected);
    }

    /// Reports bytes from the socket of `link`.
    #[wasm_bindgen(js_name = handleBytes)]
    pub fn handle_bytes(&self, link: u64, bytes: Vec<u8>) {
        self.push_input(
            link,
            Input::Bytes {
                bytes,
                received_at: read_time(),
                permit: None,
            },
        );
    }

    /// Reports that the socket of `link` has closed or could not be opened.
    #[wasm_bindgen(js_name = handleClose)]
    pub fn handle_close(&self, link: u64, reason: String) {
        self.push_input(link, Input::Disconnected(std::io::Error::other(reason)));
    }

    /// Sends an offer or an answer to the relay, unless `description` has no mDNS candidate.
    #[wasm_bindgen(js_name = sendSignal)]
    pub fn send_signal(&self, relay_link: u64, id: u32, is_offer: bool, description: &str) {
        if let Ok(description) = description.parse() {
            let signal = match is_offer {
                true => Signal::Offer(description),
                false => Signal::Answer(description),
            };
            let relay_link = LinkId(relay_link);
            let input = HostInput::Signal(IntroductionId { relay_link, id }, signal);
            drop(self.inputs.send(input));
        }
    }

    /// Starts a link on the open stream `stream_name` to a device on the LAN. `Host.attachLink` follows.
    #[wasm_bindgen(js_name = openNearbyLink)]
    pub fn open_nearby_link(&self, stream_name: String, is_initiator: bool) {
        drop(self.inputs.send(HostInput::NearbyStream {
            stream_name,
            is_initiator,
        }));
    }

    /// Redials disconnected peers at once.
    #[wasm_bindgen(js_name = handleNetworkChange)]
    pub fn handle_network_change(&self) {
        let node = self.node.clone();
        spawn_local(async move { drop(node.notify_network_change().await) });
    }

    /// Saves the state that makes the next catch-up cheap, because the worker may be ended soon.
    #[wasm_bindgen(js_name = saveCheckpoints)]
    pub fn save_checkpoints(&self) {
        let node = self.node.clone();
        let operation = |engine: &mut Engine| {
            engine.save_checkpoints();
            Ok(())
        };
        spawn_local(async move { drop(node.call_engine(operation).await) });
    }

    fn push_input(&self, link: u64, input: Input) {
        drop(self.inputs.send(HostInput::Link(LinkId(link), input)));
    }
}

async fn run_steps(
    mut engine: Engine,
    host: Host,
    mut calls: CallQueue,
    mut inputs: mpsc::UnboundedReceiver<HostInput>,
) {
    let events = calls.get_event_sender();
    loop {
        let delay = engine
            .poll_timeout()
            .map_or(MAX_SLEEP, |deadline| deadline - read_time());
        let (mut batch, mut first_input) = (CallBatch::default(), None);
        if !delay.is_zero() {
            tokio::select! {
                biased;
                first_calls = calls.wait_for_calls() => batch = first_calls,
                input = inputs.recv() => first_input = input,
                _ = JsFuture::from(host.reset_timer(delay.min(MAX_SLEEP).as_secs_f64() * 1000.0)) => {}
            }
        }
        // The messages that are already queued for the worker join this step and share its commit.
        drop(JsFuture::from(host.yield_task()).await);
        calls.collect_calls(&mut batch);
        engine.set_clock(read_clock());
        let Some(replies) = batch.run_calls(&mut engine) else {
            return;
        };
        for input in first_input
            .into_iter()
            .chain(std::iter::from_fn(|| inputs.try_recv().ok()))
        {
            match input {
                HostInput::Link(link, input) => engine.push_input(link, input),
                HostInput::Signal(introduction, signal) => engine.send_signal(introduction, signal),
                HostInput::NearbyStream {
                    stream_name,
                    is_initiator,
                } => {
                    let link = engine.open_nearby_link(is_initiator);
                    host.attach_link(link.map(|link| link.0), &stream_name);
                }
            }
        }
        let result = engine.run_step();
        while let Some(output) = engine.poll_output() {
            match output {
                Output::Dial(link, address) => {
                    let key = engine.find_pinned_key(&address).map(|key| key.to_string());
                    host.dial_link(link.0, &address, key);
                }
                Output::Transmit(link, bytes) => host.send_bytes(link.0, bytes),
                Output::Close(link) => host.close_link(link.0),
                Output::Committed(_) => {}
                Output::Event(event) => drop(events.send(event)),
            }
        }
        while let Some((IntroductionId { relay_link, id }, signal)) = engine.poll_signal() {
            let (kind, description) = match signal {
                Signal::Invite { .. } => ("invite", String::new()),
                Signal::Offer(description) => ("offer", description.to_string()),
                Signal::Answer(description) => ("answer", description.to_string()),
            };
            host.handle_signal(relay_link.0, id, kind, &description);
        }
        let is_last_step = replies.is_shutting_down();
        replies.send_replies(&result);
        if let Err(error @ StoreError::Damaged(_)) = result
            && mark_damaged().is_ok()
        {
            return host.report_failure(&error.to_string());
        }
        if is_last_step {
            return drop(engine.shut_down());
        }
    }
}

fn read_time() -> Instant {
    Instant::ZERO + Duration::from_secs_f64(read_elapsed_ms() / 1000.0)
}

fn read_clock() -> Clock {
    Clock {
        now: read_time(),
        wall_clock_ms: js_sys::Date::now() as u64,
    }
}
