//! Peers that cannot link to this node because they run another wire version.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::Instant;
use shardfeed_sync::link::WIRE_VERSION;

use super::{Engine, MAX_RELAY_LINKS};

/// A host is counted for this long after its last refused connection.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(600);

/// The end of a link that runs the older release.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, utoipa::ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum UpgradeSide {
    /// The peer runs the older release.
    Peer,
    /// This node runs the older release.
    ThisNode,
}

impl UpgradeSide {
    pub(super) fn from_peer_version(wire_version: u8) -> Self {
        if wire_version < WIRE_VERSION {
            Self::Peer
        } else {
            Self::ThisNode
        }
    }
}

/// The hosts that dialled this node with another wire version in the last 10 minutes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct IncompatibleHosts {
    /// The number of IP addresses with an older release.
    pub older_count: u64,
    /// The number of IP addresses with a newer release.
    pub newer_count: u64,
}

/// When each host was last refused.
#[derive(Default)]
pub(super) struct RefusedHosts(BTreeMap<(UpgradeSide, String), Instant>);

impl RefusedHosts {
    /// Logs a host once, although it redials every few seconds.
    pub(super) fn insert_host(&mut self, now: Instant, host: &str, wire_version: u8) {
        let must_upgrade = UpgradeSide::from_peer_version(wire_version);
        let key = (must_upgrade, host.to_owned());
        if self
            .0
            .get(&key)
            .is_none_or(|time| now - *time >= REFUSAL_LIFETIME)
        {
            self.0.retain(|_, time| now - *time < REFUSAL_LIFETIME);
            if self.0.len() >= MAX_RELAY_LINKS {
                return;
            }
            tracing::warn!(
                host,
                ?must_upgrade,
                "refused a peer with wire version {wire_version}, expected {WIRE_VERSION}"
            );
        }
        self.0.insert(key, now);
    }
}

impl Engine {
    /// Counts the hosts that this node recently refused because of their wire version.
    pub fn count_incompatible_hosts(&self) -> IncompatibleHosts {
        let [older_count, newer_count] = [UpgradeSide::Peer, UpgradeSide::ThisNode].map(|side| {
            let hosts = self.refused_hosts.0.iter();
            hosts
                .filter(|(key, time)| key.0 == side && self.app.now - **time < REFUSAL_LIFETIME)
                .count() as u64
        });
        IncompatibleHosts {
            older_count,
            newer_count,
        }
    }
}
