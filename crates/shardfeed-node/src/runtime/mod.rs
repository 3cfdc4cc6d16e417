//! Runs an [`Engine`] on tokio. A node has no threads and no global state of its own: it is a few
//! tasks, and its steps run on the runtime's blocking pool.

mod clock;
mod connection;
mod dial;
mod discovery;
mod driver;
mod streams;
mod transport;
mod write_queue;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use shardfeed_core::PeerKey;
use shardfeed_core::replica::TopicChange;
pub use shardfeed_store::DEFAULT_BLOB_CACHE_BYTES;
use tokio::sync::{broadcast, mpsc};
use tracing::Instrument;

use self::discovery::Discovery;
pub(crate) use self::driver::run_blocking;
use self::driver::{Driver, Request};
pub use self::transport::{BoxedFuture, BoxedStream, Stream, TcpTransport, Transport};
use crate::engine::{Engine, EngineConfig, PeerAddress, PeerSource, PeerStatus, TrafficCounters};
use crate::{App, Error, Event, Result};

const REQUEST_QUEUE_LENGTH: usize = 1024;
const EVENT_QUEUE_LENGTH: usize = 512;

/// Receives every commit's changes, on the thread that ran the commit.
pub type CommitObserver = Arc<dyn Fn(&[TopicChange]) + Send + Sync>;

/// The settings of a [`Node`].
#[derive(Clone)]
#[non_exhaustive]
pub struct NodeConfig {
    /// The directory of the store. It is created if missing.
    pub data_directory: PathBuf,
    /// The role, identity, peers and bandwidth limit.
    pub engine: EngineConfig,
    /// The TCP address on which to accept peers. Port 0 picks a free port.
    pub listen_address: Option<String>,
    /// Whether to find peers on the local network by mDNS. It needs `listen_address`.
    pub discovery: bool,
    /// Replaces TCP; `listen_address` is then unused.
    pub transport: Option<Arc<dyn Transport>>,
    /// The size of the store's page cache, if not the default for the node's role.
    pub cache_size_bytes: Option<u64>,
    /// The quota for fetched files. Files uploaded on this device do not count.
    pub blob_cache_bytes: u64,
    /// Unlike events, the observer misses nothing, and the node waits for it.
    pub commit_observer: Option<CommitObserver>,
    /// Added to the system time in timestamps.
    pub wall_clock_offset_ms: i64,
}

impl NodeConfig {
    /// Returns the settings of a device that neither listens nor dials.
    pub fn new(data_directory: impl Into<PathBuf>) -> Self {
        Self {
            data_directory: data_directory.into(),
            engine: EngineConfig::default(),
            listen_address: None,
            discovery: false,
            transport: None,
            cache_size_bytes: None,
            blob_cache_bytes: DEFAULT_BLOB_CACHE_BYTES,
            commit_observer: None,
            wall_clock_offset_ms: 0,
        }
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
        driver::submit_call(&self.0.upgrade().ok_or(Error::Stopped)?, operation).await
    }
}

impl Node {
    /// Opens the store, creating a user if it is empty, and starts listening and dialling.
    pub async fn start(mut config: NodeConfig) -> Result<Self> {
        let (transport, listen_address): (Arc<dyn Transport>, _) =
            match (config.transport.take(), &config.listen_address) {
                (Some(transport), _) => (transport, None),
                (None, None) => (Arc::new(TcpTransport::default()), None),
                (None, Some(address)) => {
                    let transport =
                        TcpTransport::bind(address)
                            .await
                            .map_err(|source| Error::Io {
                                operation: format!("listen on {address}"),
                                source,
                            })?;
                    if config.engine.app.is_relay {
                        transport.warn_without_bbr();
                    }
                    let listen_address = transport.get_listen_address();
                    (Arc::new(transport), listen_address)
                }
            };
        let discovery_address = listen_address.filter(|_| config.discovery);
        let (requests, request_receiver) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let (event_sender, events) = broadcast::channel(EVENT_QUEUE_LENGTH);
        let driver = driver::run_blocking(move || Driver::open(config, transport, event_sender))
            .await
            .ok_or(Error::Stopped)??;
        let peer_key = driver.get_peer_key();
        let discovery = discovery_address.and_then(|address| {
            Discovery::start(address)
                .inspect_err(|error| tracing::warn!(%error, "cannot start mDNS discovery"))
                .ok()
        });
        tokio::spawn(driver.run(request_receiver, discovery).in_current_span());
        Ok(Self {
            requests,
            events: Arc::new(events),
            listen_address,
            peer_key,
        })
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
        driver::submit_call(&self.requests, operation).await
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

    /// Limits the bytes forwarded for other nodes, until the next start. Call it when the device
    /// moves to or from a metered network. `None` removes the limit.
    pub async fn set_forwarding_limit(&self, bytes_per_hour: Option<u64>) -> Result<()> {
        self.call_engine(move |engine| {
            engine.set_forwarding_limit(bytes_per_hour);
            Ok(())
        })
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
