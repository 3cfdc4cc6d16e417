//! The asynchronous application API, as methods of [`Node`].
//!
//! Each method runs one [`App`](crate::App) operation and returns once its writes are durable. No
//! method waits for a peer. [`Node::call`] reaches every other operation, and runs several in one
//! transaction.

mod alerts;
mod blobs;
mod channels;
mod community;
mod devices;
mod export;
mod feed;
mod groups;
pub(crate) mod media;
mod messages;
mod mirrors;
mod relays;
mod social;
mod speech;
mod storage;
mod timeline;
mod upload;

use serde::Serialize;
use shardfeed_core::{DeviceId, UserId};

pub use self::blobs::BlobReader;
pub use self::export::ReadableExport;
pub use self::mirrors::{MirrorChangeFailure, MirrorChangeReport};
pub use self::speech::{MAX_SPEECH_BYTES, encode_speech};
pub use self::storage::{BackupStream, write_backup};
pub use self::upload::{BlobWriter, StoredBlob};
use crate::app::identity::DeviceState;
use crate::engine::{CatchUp, IncompatibleHosts, PeerAddress, PeerSource, PeerStatus};
use crate::{Error, Node, Result};

/// A node's identity, size and peers.
#[derive(Debug, Clone, Serialize, utoipa::ToSchema)]
pub struct Status {
    /// The user of this device.
    #[schema(value_type = String)]
    pub user_id: UserId,
    /// This device.
    #[schema(value_type = String)]
    pub device_id: DeviceId,
    /// Whether the user's root lists this device. It is false until linking or recovery completes,
    /// and after retirement or revocation.
    pub is_linked: bool,
    /// Whether this device waits for the user to confirm it on the primary device.
    pub is_suspended: bool,
    /// Whether this device was given a recovery phrase and waits for a peer that has the account.
    pub is_recovering: bool,
    /// Whether this device was recovered and no peer has supplied the account. The phrase may be wrong,
    /// or the user's relay is not added. It ends when the account arrives or the user sets a name.
    pub is_account_missing: bool,
    /// Whether settings or groups of an earlier device have arrived that only the recovery phrase opens.
    pub needs_recovery_phrase: bool,
    /// Whether this device was retired or revoked.
    pub is_removed: bool,
    /// Whether the node is a relay.
    pub is_relay: bool,
    /// The number of application entries.
    pub entry_count: u64,
    /// The number of logs.
    pub log_count: u64,
    /// The size of the store, with files.
    pub store_bytes: u64,
    /// Whether the last write failed for lack of disk space.
    pub disk_full: bool,
    /// The release that this node runs.
    pub version: String,
    /// The nodes that dial this one with an incompatible release.
    pub incompatible_hosts: IncompatibleHosts,
    /// Set while this node fetches a backlog of 64 KiB or more.
    pub catch_up: Option<CatchUp>,
    /// The dialled peers, then the incoming connections.
    pub peers: Vec<PeerStatus>,
}

impl Node {
    /// Dials a peer of the host's configuration with a new pin, without saving it in the store.
    pub async fn reset_configured_peer(&self, peer: PeerAddress) -> Result<()> {
        self.call_engine(move |engine| match engine.remove_peer(&peer.address) {
            Ok(()) | Err(Error::NotFound(_)) => engine.add_peer(peer, PeerSource::Configured),
            Err(error) => Err(error),
        })
        .await
    }

    /// Returns the node's identity, size and peers at one instant.
    pub async fn get_status(&self) -> Result<Status> {
        self.call_engine(|engine| {
            let peers = engine.list_peers();
            let incompatible_hosts = engine.count_incompatible_hosts();
            let catch_up = engine.get_catch_up();
            engine.call(|app| {
                let storage = app.get_storage_status()?;
                let is_suspended = app.get_local_device_state() == Some(DeviceState::Suspended);
                Ok(Status {
                    user_id: app.get_user_id(),
                    device_id: app.get_device_id(),
                    is_linked: app.is_device_linked() || is_suspended,
                    is_suspended,
                    is_recovering: app.is_recovering(),
                    is_account_missing: app.is_account_missing()?,
                    needs_recovery_phrase: app.needs_recovery_phrase()?,
                    is_removed: app.get_local_device_state() >= Some(DeviceState::Retired),
                    is_relay: app.config.is_relay,
                    entry_count: app.count_entries()?,
                    log_count: app.store.count_logs(),
                    store_bytes: storage.used_bytes,
                    disk_full: storage.disk_full,
                    version: env!("CARGO_PKG_VERSION").into(),
                    incompatible_hosts,
                    catch_up,
                    peers,
                })
            })
        })
        .await
    }
}
