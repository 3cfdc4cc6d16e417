//! The time scales of the topology. A round trip to the root takes less than the first two.

use std::time::Duration;

/// A change of routes has reached every relay after this time. An unanswered request is then repeated.
pub(super) const CONVERGENCE_DELAY: Duration = Duration::from_secs(1);
/// How long a node waits for a better parent. LAN links come up before relay links, relays agree on a new
/// root, and a peer that reconnects promptly does so within this time.
pub(super) const ATTACH_DELAY: Duration = Duration::from_secs(2);
/// A lost relay or root has been replaced after this time, and routes that derive from it are gone.
pub(in crate::router) const FAILOVER_DELAY: Duration = Duration::from_secs(8);
/// How long a probe may take, and a closed link to return.
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(15);
/// A link that closes sooner has flapped.
pub(super) const STABLE_LIFETIME: Duration = Duration::from_secs(60);
/// The mean time between probes.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(600);
/// A parent is avoided for this many intervals after a probe has failed.
pub(super) const AVOIDANCE_FACTOR: u32 = 3;
