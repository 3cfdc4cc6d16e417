//! Runs an [`Engine`](crate::engine::Engine) on tokio. A node has no threads and no global state of its own: it is a few
//! tasks, and its steps run on the runtime's blocking pool.

mod clock;
mod connection;
mod dial;
mod discovery;
mod driver;
mod streams;
mod transport;
mod write_queue;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::replica::TopicChange;
pub use shardfeed_store::DEFAULT_BLOB_CACHE_BYTES;
use shardfeed_sync::BytesByCause;
use tracing::Instrument;

use self::driver::Driver;
pub use self::transport::{BoxedFuture, BoxedStream, Stream, TcpTransport, Transport};
use crate::engine::EngineConfig;
use crate::handle::run_blocking;
use crate::{Error, Node, Result};

/// Receives every commit's changes, on the thread that ran the commit.
pub type CommitObserver = Arc<dyn Fn(&[TopicChange]) + Send + Sync>;

/// Receives the node's totals after every step.
pub type LoadObserver = Arc<dyn Fn(Load) + Send + Sync>;

/// Receives the events of every step, on the thread on which they happen.
pub type StepObserver = Arc<dyn Fn(StepEvent) + Send + Sync>;

/// A point in a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StepEvent {
    /// The step has work and waits for a thread of the blocking pool.
    Queued,
    /// The current thread starts or resumes a part of the step.
    Started(StepPart),
    /// The engine is about to read the clock for its time budget.
    Progressed,
    /// The current thread ends or suspends the part that it started.
    Finished(StepPart),
}

/// A part of a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StepPart {
    /// The calls of the application API.
    Calls,
    /// Everything else on the same thread, without the waits for `Storer`.
    Engine,
    /// A relay's imports and commit, on a second thread.
    Storer,
}

/// The work of a node since its start, and its present state.
#[derive(Debug, Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Load {
    /// What a device has received from its relays, or a relay from its devices.
    pub access_bytes: BytesByCause,
    /// The time for which the thread that forwards was occupied.
    pub forwarder_duration: Duration,
    /// The time for which the store was occupied, on either thread.
    pub storer_duration: Duration,
    /// The established links.
    pub link_count: usize,
    /// The sealed updates and deltas that wait for delivery.
    pub held_bytes: usize,
    /// The circuits that end at or pass through the node.
    pub circuit_count: usize,
}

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
    /// Whether to close connections from global IPv6 addresses outside the local /64. No NAT hides
    /// an IPv6 address, and any peer of a device can test whom its user follows.
    pub rejects_remote_ipv6: bool,
    /// Whether to find peers on the local network by mDNS. It needs `listen_address`.
    pub discovery: bool,
    /// A TCP service that resolves names instead of the system. It reads one line with a host name, writes one
    /// IP address per line, and closes the connection.
    pub resolver_address: Option<std::net::SocketAddr>,
    /// Replaces TCP; `listen_address` is then unused.
    pub transport: Option<Arc<dyn Transport>>,
    /// A further source of incoming streams, under the same limits. Nothing is dialled through it.
    pub extra_listener: Option<Arc<dyn Transport>>,
    /// The size of the store's page cache, if not the default for the node's role.
    pub cache_size_bytes: Option<u64>,
    /// The quota for fetched files. Files uploaded on this device do not count.
    pub blob_cache_bytes: u64,
    /// Unlike events, the observer misses nothing, and the node waits for it.
    pub commit_observer: Option<CommitObserver>,
    /// The node waits for it, too.
    pub load_observer: Option<LoadObserver>,
    /// The node waits for it, too, so it can slow the node down.
    pub step_observer: Option<StepObserver>,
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
            rejects_remote_ipv6: false,
            discovery: false,
            resolver_address: None,
            transport: None,
            extra_listener: None,
            cache_size_bytes: None,
            blob_cache_bytes: DEFAULT_BLOB_CACHE_BYTES,
            commit_observer: None,
            load_observer: None,
            step_observer: None,
            wall_clock_offset_ms: 0,
        }
    }
}

impl Node {
    /// Opens the store, creating a user if it is empty, and starts listening and dialling.
    pub async fn start(mut config: NodeConfig) -> Result<Self> {
        let (transport, listen_address): (Arc<dyn Transport>, _) =
            match (config.transport.take(), &config.listen_address) {
                (Some(transport), _) => (transport, None),
                (None, None) => (
                    Arc::new(TcpTransport::default().with_resolver(config.resolver_address)),
                    None,
                ),
                (None, Some(address)) => {
                    let mut transport =
                        TcpTransport::bind(address)
                            .await
                            .map_err(|source| Error::Io {
                                operation: format!("listen on {address}"),
                                source,
                            })?;
                    transport.rejects_remote_ipv6 = config.rejects_remote_ipv6;
                    if config.engine.app.is_relay {
                        transport.warn_without_bbr();
                    }
                    let listen_address = transport.get_listen_address();
                    (
                        Arc::new(transport.with_resolver(config.resolver_address)),
                        listen_address,
                    )
                }
            };
        let discovery_address = listen_address.filter(|_| config.discovery);
        let open_driver = move || Driver::open(config, transport, listen_address);
        let (driver, node, calls) = run_blocking(open_driver).await.ok_or(Error::Stopped)??;
        tokio::spawn(driver.run(calls, discovery_address).in_current_span());
        Ok(node)
    }
}
