//! [`Node`], the handle through which an application calls an engine, and the driver's end of it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::PeerKey;
use shardfeed_store::StoreError;
use tokio::sync::{broadcast, mpsc, oneshot};

use crate::engine::{
    Engine, FLUSH_POLL_INTERVAL, NetworkMode, PeerAddress, PeerSource, PeerStatus, TrafficCounters,
};
use crate::{App, Error, Event, Result};

const REQUEST_QUEUE_LENGTH: usize = 1024;
const EVENT_QUEUE_LENGTH: usize = 512;

/// Delivers a call's result, given the result of the commit that covered it.
type Reply = Box<dyn FnOnce(Result<(), StoreError>) + Send>;

type Call = Box<dyn FnOnce(&mut Engine) -> Reply + Send>;

pub(crate) enum Request {
    Call(Call),
    ShutDown,
    Abort,
}

/// The calls that wait for a driver's next step. The node counts as stopped once this is dropped.
pub struct CallQueue {
    receiver: mpsc::Receiver<Request>,
    events: broadcast::Sender<Event>,
}

/// The calls of one step.
#[derive(Default)]
pub struct CallBatch(pub(crate) Vec<Request>);

/// The results of calls that wrote, which must not be used before the commit.
#[must_use]
pub struct PendingReplies {
    replies: Vec<Reply>,
    is_shutting_down: bool,
}

impl CallQueue {
    /// Waits for a call. It can be cancelled without losing one.
    pub async fn wait_for_calls(&mut self) -> CallBatch {
        CallBatch(vec![
            self.receiver.recv().await.unwrap_or(Request::ShutDown),
        ])
    }

    /// Adds the calls that have arrived to `batch`.
    pub fn collect_calls(&mut self, batch: &mut CallBatch) {
        let requests = std::iter::from_fn(|| self.receiver.try_recv().ok());
        batch.0.extend(requests.take(REQUEST_QUEUE_LENGTH));
    }

    /// Returns the sender of the events that [`Node::subscribe_events`] yields.
    pub fn get_event_sender(&self) -> broadcast::Sender<Event> {
        self.events.clone()
    }
}

impl CallBatch {
    /// Runs the calls before a step. Returns `None` if the node must stop at once, as in a crash.
    pub fn run_calls(self, engine: &mut Engine) -> Option<PendingReplies> {
        let mut pending = PendingReplies {
            replies: Vec::new(),
            is_shutting_down: false,
        };
        for request in self.0 {
            match request {
                Request::Call(call) => pending.run_call(engine, call),
                Request::ShutDown => pending.is_shutting_down = true,
                Request::Abort => return None,
            }
        }
        Some(pending)
    }
}

impl PendingReplies {
    fn run_call(&mut self, engine: &mut Engine, call: Call) {
        if engine.needs_commit_before_call() {
            let result = engine.finish_step();
            self.replies
                .drain(..)
                .for_each(|reply| reply(result.clone()));
        }
        // On a full disk, each reload repeats the writes that no commit has saved. A read need not
        // wait for those, but must not return an uncommitted entry or an earlier call's write.
        let reloaded_row_count = (engine.get_store().is_disk_full()
            && self.replies.is_empty()
            && engine.reload_if_stale().is_ok()
            && !engine.get_store().has_uncommitted_arrivals())
        .then(|| engine.get_store().count_operation_rows());
        let previous_row_count = engine.get_store().count_operation_rows();
        let reply = call(engine);
        if engine.has_uncommitted_writes()
            && engine.get_store().count_operation_rows() != previous_row_count
        {
            engine.get_store().mark_local_write();
        }
        // A query of durable state does not depend on the commit.
        if engine.has_uncommitted_writes()
            && reloaded_row_count != Some(engine.get_store().count_operation_rows())
        {
            self.replies.push(reply)
        } else {
            reply(Ok(()))
        }
    }

    /// Whether this step is the last, and must end with [`Engine::shut_down`].
    pub fn is_shutting_down(&self) -> bool {
        self.is_shutting_down
    }

    /// Answers the calls, given the result of the step's commit.
    pub fn send_replies(self, commit_result: &Result<(), StoreError>) {
        self.replies
            .into_iter()
            .for_each(|reply| reply(commit_result.clone()));
    }
}

/// A handle to a running node. The node shuts down when its last handle is dropped.
#[derive(Debug, Clone)]
pub struct Node {
    requests: mpsc::Sender<Request>,
    events: Arc<broadcast::Receiver<Event>>,
    listen_address: Option<SocketAddr>,
    peer_key: PeerKey,
}

/// A handle that does not keep its node running.
pub(crate) struct WeakNode(mpsc::WeakSender<Request>);

impl WeakNode {
    pub(crate) async fn call_engine<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        submit_call(&self.0.upgrade().ok_or(Error::Stopped)?, operation).await
    }
}

impl Node {
    /// Creates the handle of an engine with `peer_key`, for a host that brings its own driver.
    pub fn create_handle(
        peer_key: PeerKey,
        listen_address: Option<SocketAddr>,
    ) -> (Self, CallQueue) {
        let (requests, receiver) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let (events, event_receiver) = broadcast::channel(EVENT_QUEUE_LENGTH);
        let node = Self {
            requests,
            events: Arc::new(event_receiver),
            listen_address,
            peer_key,
        };
        (node, CallQueue { receiver, events })
    }

    /// Runs `operation` on the application, all or nothing, and returns once its writes are durable.
    pub async fn call<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut App) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.call_engine(|engine| engine.call(operation)).await
    }

    /// Like [`call`](Self::call), with access to the whole engine.
    pub async fn call_engine<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        submit_call(&self.requests, operation).await
    }

    pub(crate) fn downgrade(&self) -> WeakNode {
        WeakNode(self.requests.downgrade())
    }

    /// Returns a stream of future events. A receiver that lags should query the state again.
    pub fn subscribe_events(&self) -> broadcast::Receiver<Event> {
        self.events.resubscribe()
    }

    /// Returns the TCP address on which the node accepts peers.
    pub fn get_listen_address(&self) -> Option<SocketAddr> {
        self.listen_address
    }

    /// Returns the key that peers can pin, as in `KEY@host:port`.
    pub fn get_peer_key(&self) -> PeerKey {
        self.peer_key
    }

    /// Lists the dialled peers, then the incoming connections.
    pub async fn list_peers(&self) -> Result<Vec<PeerStatus>> {
        self.call_engine(|engine| Ok(engine.list_peers())).await
    }

    /// Dials `address` from now on, also after a restart, and resets its pin.
    pub async fn add_peer(&self, address: PeerAddress) -> Result<()> {
        self.call_engine(|engine| engine.add_peer(address, PeerSource::Saved))
            .await
    }

    /// Stops dialling `address` and deletes its pin.
    pub async fn remove_peer(&self, address: PeerAddress) -> Result<()> {
        self.call_engine(move |engine| engine.remove_peer(&address.address))
            .await
    }

    /// Redials disconnected peers at once. Call it when the device regains a network.
    pub async fn notify_network_change(&self) -> Result<()> {
        self.call_engine(|engine| {
            engine.handle_network_change();
            Ok(())
        })
        .await
    }

    /// Sends what is unsent for at most `flush_timeout`, closes all links, and returns once the state
    /// for a cheap reconnection is durable. Call it before the host stops the app. Local calls keep
    /// working, but the node has no links until [`resume`](Self::resume).
    pub async fn suspend(&self, flush_timeout: Duration) -> Result<()> {
        self.call_engine(move |engine| {
            engine.suspend(flush_timeout);
            Ok(())
        })
        .await?;
        while self.call_engine(|engine| Ok(engine.is_flushing())).await? {
            sleep(FLUSH_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Ends or cancels [`suspend`](Self::suspend), and dials all peers at once.
    pub async fn resume(&self) -> Result<()> {
        self.call_engine(|engine| {
            engine.resume();
            Ok(())
        })
        .await
    }

    /// Limits the bytes forwarded for other nodes, until the next start. Call it when the device
    /// moves to or from a metered network. `None` removes the limit.
    pub async fn set_forwarding_limit(&self, bytes_per_hour: Option<u64>) -> Result<()> {
        self.call_engine(move |engine| {
            engine.set_forwarding_limit(bytes_per_hour);
            Ok(())
        })
        .await
    }

    /// Returns how the node saves power and mobile data.
    pub async fn get_network_mode(&self) -> Result<NetworkMode> {
        self.call_engine(|engine| Ok(engine.get_network_mode()))
            .await
    }

    /// Sets how the node saves power and mobile data, until the next start. Call it when the app moves
    /// to or from the background, and when the device joins or leaves a Wi-Fi network.
    pub async fn set_network_mode(&self, mode: NetworkMode) -> Result<()> {
        self.call_engine(move |engine| engine.set_network_mode(mode))
            .await
    }

    /// Returns the traffic totals.
    pub async fn get_traffic(&self) -> Result<TrafficCounters> {
        self.call_engine(|engine| Ok(engine.get_traffic())).await
    }

    /// Closes all links, saves per-peer state, and releases the data directory and the listener.
    pub async fn shut_down(&self) {
        self.stop(Request::ShutDown).await;
    }

    /// Stops without saving anything further, as a crash does.
    pub async fn abort(&self) {
        self.stop(Request::Abort).await;
    }

    /// Returns once the node has stopped, for any reason.
    pub async fn wait_until_stopped(&self) {
        self.requests.closed().await;
    }

    async fn stop(&self, request: Request) {
        if self.requests.send(request).await.is_ok() {
            self.wait_until_stopped().await;
        }
    }
}

/// Runs `operation` in the engine's next step and returns once its writes are durable.
async fn submit_call<T: Send + 'static>(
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
#[cfg(not(target_family = "wasm"))]
pub async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let span = tracing::Span::current();
    match tokio::task::spawn_blocking(move || span.in_scope(work)).await {
        Ok(value) => Some(value),
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => None,
    }
}

/// Runs `work` at once, because the host has one thread.
#[cfg(target_family = "wasm")]
pub async fn run_blocking<T>(work: impl FnOnce() -> T) -> Option<T> {
    Some(work())
}

/// Waits on the host's timer.
pub(crate) async fn sleep(duration: Duration) {
    #[cfg(not(target_family = "wasm"))]
    tokio::time::sleep(duration).await;
    #[cfg(target_family = "wasm")]
    futures_timer::Delay::new(duration).await;
}
