//! The node's life cycle, peers and events.

use shardfeed_core::{BlobId, DeviceId, GroupId, LogId, PeerKey, UserId, tree::RecoveryPhrase};
use shardfeed_node::{
    Event, NodeConfig,
    api::Status,
    app::identity::{IdentitySource, LinkCode},
    engine::{
        AdmissionRefusal, CatchUp, IncompatibleHosts, NetworkMode, PeerAddress, PeerErrorCode,
        PeerSource, PeerStatus, RefusedTopics, UpgradeSide,
    },
};

use crate::error::{Result, ShardfeedError};

/// A running device.
#[derive(uniffi::Object)]
pub(crate) struct Node(pub(crate) shardfeed_node::Node);

/// The settings of a node.
#[derive(uniffi::Record)]
struct NodeOptions {
    /// The directory of the store. It holds private keys.
    data_directory: String,
    /// The `HOST:PORT` on which to accept peers.
    #[uniffi(default = None)]
    listen_address: Option<String>,
    /// Whether to find peers by mDNS. It needs `listen_address`.
    #[uniffi(default = false)]
    discovery: bool,
    /// Makes an empty directory a new device of an existing user.
    #[uniffi(default = None)]
    link_code: Option<LinkCode>,
    /// The alternative to `link_code` when the primary device is lost.
    #[uniffi(default = None)]
    recovery_phrase: Option<RecoveryPhrase>,
    /// The quota for fetched files; 2 GiB by default.
    #[uniffi(default = None)]
    blob_cache_bytes: Option<u64>,
}

#[uniffi::remote(Record)]
struct Status {
    user_id: UserId,
    device_id: DeviceId,
    is_linked: bool,
    is_suspended: bool,
    is_recovering: bool,
    is_account_missing: bool,
    needs_recovery_phrase: bool,
    is_removed: bool,
    is_relay: bool,
    entry_count: u64,
    log_count: u64,
    store_bytes: u64,
    disk_full: bool,
    version: String,
    incompatible_hosts: IncompatibleHosts,
    catch_up: Option<CatchUp>,
    peers: Vec<PeerStatus>,
}

#[uniffi::remote(Record)]
struct NetworkMode {
    is_low_power: bool,
    is_metered: bool,
    serves_on_metered: bool,
}

#[uniffi::remote(Record)]
struct CatchUp {
    fetched_bytes: u64,
    remaining_bytes: u64,
    remaining_s: Option<u64>,
    incomplete_group_ids: Vec<shardfeed_core::GroupId>,
}

#[uniffi::remote(Record)]
struct IncompatibleHosts {
    older_count: u64,
    newer_count: u64,
}

#[uniffi::remote(Enum)]
enum UpgradeSide {
    Peer,
    ThisNode,
}

#[uniffi::remote(Record)]
struct PeerStatus {
    address: String,
    connected: bool,
    synced: bool,
    bytes_sent: u64,
    bytes_received: u64,
    key: Option<PeerKey>,
    key_changed: bool,
    is_relay: bool,
    suggested_relay: Option<String>,
    unreachable_relay_count: u32,
    user_id: Option<UserId>,
    source: Option<PeerSource>,
    round_trip_ms: Option<u64>,
    last_error: Option<String>,
    last_error_code: Option<PeerErrorCode>,
    version: Option<String>,
    must_upgrade: Option<UpgradeSide>,
    refused_by_peer: RefusedTopics,
    refused_from_peer: RefusedTopics,
    admission_refusal: Option<AdmissionRefusal>,
}

#[uniffi::remote(Enum)]
enum AdmissionRefusal {
    NotMember,
    WaitingForCommunity,
    WaitingForApproval,
    Withdrawn,
    DeviceRemoved,
}

#[uniffi::remote(Record)]
struct RefusedTopics {
    store_full: u64,
    author_quota: u64,
    not_admitted: u64,
    mirror_full: u64,
}

#[uniffi::remote(Enum)]
enum PeerErrorCode {
    DnsFailure,
    ConnectionRefused,
    Unreachable,
    IncompatibleVersion,
    KeyMismatch,
    HandshakeFailure,
    OwnAddress,
    ConnectionLost,
}

#[uniffi::remote(Enum)]
enum PeerSource {
    Configured,
    Saved,
    Discovered,
    Failover,
}

#[uniffi::remote(Enum)]
enum Event {
    Entries {
        author: Option<UserId>,
        group_id: Option<GroupId>,
    },
    Group {
        group_id: GroupId,
    },
    Fork {
        log_id: LogId,
    },
    AttachmentsDeleted {
        author: UserId,
        blob_ids: Vec<BlobId>,
    },
    Devices,
    Follows,
    Notifications,
    Stored,
    Peers,
    Prefetch,
    Alerts,
    Community,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Opens the store, creating a user if it is empty, and starts syncing.
    #[uniffi::constructor]
    async fn start(options: NodeOptions) -> Result<Self> {
        let mut config = NodeConfig::new(options.data_directory);
        config.listen_address = options.listen_address;
        config.discovery = options.discovery;
        config.blob_cache_bytes = options.blob_cache_bytes.unwrap_or(config.blob_cache_bytes);
        config.engine.app.identity = match (options.link_code, options.recovery_phrase) {
            (None, None) => IdentitySource::NewUser,
            (Some(code), None) => IdentitySource::Link(code),
            (None, Some(phrase)) => IdentitySource::Recover(phrase),
            (Some(_), Some(_)) => {
                return Err(ShardfeedError::from_invalid_argument(
                    "link_code and recovery_phrase are both set",
                ));
            }
        };
        Ok(Self(shardfeed_node::Node::start(config).await?))
    }

    /// Closes all links and releases the data directory.
    async fn shut_down(&self) {
        self.0.shut_down().await;
    }

    /// Returns `KEY@HOST:PORT` of the listener, if there is one.
    fn get_peer_address(&self) -> Option<PeerAddress> {
        Some(PeerAddress {
            key: Some(self.0.get_peer_key()),
            address: self.0.get_listen_address()?.to_string(),
        })
    }

    /// Returns the node's identity, size and peers.
    async fn get_status(&self) -> Result<Status> {
        Ok(self.0.get_status().await?)
    }

    /// Dials `HOST:PORT` or `KEY@HOST:PORT` from now on, also after a restart.
    async fn add_peer(&self, address: PeerAddress) -> Result<()> {
        Ok(self.0.add_peer(address).await?)
    }

    /// Stops dialling `address`.
    async fn remove_peer(&self, address: PeerAddress) -> Result<()> {
        Ok(self.0.remove_peer(address).await?)
    }

    /// Limits what this device forwards for others, for a metered network. Null removes the limit.
    async fn set_forwarding_limit(&self, bytes_per_hour: Option<u64>) -> Result<()> {
        Ok(self.0.set_forwarding_limit(bytes_per_hour).await?)
    }

    /// Returns how the node saves power and mobile data.
    async fn get_network_mode(&self) -> Result<NetworkMode> {
        Ok(self.0.get_network_mode().await?)
    }

    /// Sets how the node saves power and mobile data, until the next start.
    async fn set_network_mode(&self, mode: NetworkMode) -> Result<()> {
        Ok(self.0.set_network_mode(mode).await?)
    }

    /// Redials disconnected peers at once. Call it when the device regains a network.
    async fn notify_network_change(&self) -> Result<()> {
        Ok(self.0.notify_network_change().await?)
    }

    /// Sends what is unsent for at most `flush_timeout_ms`, up to a minute, and closes all links.
    /// Call it before the system stops the app. Local calls keep working.
    async fn suspend_sync(&self, flush_timeout_ms: u64) -> Result<()> {
        let flush_timeout = std::time::Duration::from_millis(flush_timeout_ms);
        Ok(self.0.suspend(flush_timeout).await?)
    }

    /// Ends or cancels `suspend_sync`, and dials all peers at once.
    async fn resume_sync(&self) -> Result<()> {
        Ok(self.0.resume().await?)
    }
}
