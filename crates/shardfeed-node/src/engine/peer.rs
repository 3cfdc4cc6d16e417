//! One address that a node dials: its key pin, and when to dial it next.

use std::time::Duration;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use shardfeed_core::{Instant, PeerKey, SeededRng};
use shardfeed_sync::LinkId;

use super::failover::standby::SiblingDeferral;
use super::relay_info::{RelayAddress, RelayInfo};
use super::{AddressKind, PeerErrorCode, UpgradeSide};

/// The first and the longest delay between dials of the address that a connected relay has left.
const MIN_PROBE_DELAY: Duration = Duration::from_secs(5);
const MAX_PROBE_DELAY: Duration = Duration::from_secs(300);

/// A relay whose link ends within this time after a return from its sibling is flapping.
const STABLE_LINK_LIFETIME: Duration = Duration::from_secs(60);
/// Each such return doubles the failback delay, this many times at most.
const MAX_FAILBACK_DOUBLING_COUNT: u32 = 4;

/// A device's returns to its own relay from a sibling.
#[derive(Default)]
pub(super) struct Failback {
    /// Whether the relay has named a time for the next dial, which then does not wait again.
    pub(super) is_granted: bool,
    /// Whether the present link replaced one to a sibling.
    pub(super) has_returned: bool,
    failed_return_count: u32,
}

impl Failback {
    /// Called when a dial fails, or when a link ends after `lifetime`.
    pub(super) fn record_link_end(&mut self, lifetime: Option<Duration>) {
        self.is_granted = false;
        let has_returned = std::mem::take(&mut self.has_returned);
        self.failed_return_count = match lifetime {
            Some(lifetime) if lifetime >= STABLE_LINK_LIFETIME => 0,
            Some(_) if has_returned => self.failed_return_count.saturating_add(1),
            _ => self.failed_return_count,
        };
    }

    /// Returns the longest time for which the device stays with a sibling before it dials its relay.
    pub(super) fn compute_delay(&self, config: &DialConfig) -> Duration {
        config.failback_delay * (1 << self.failed_return_count.min(MAX_FAILBACK_DOUBLING_COUNT))
    }
}

/// When a node dials, and when it tries another relay.
#[derive(Debug, Clone, Copy)]
pub struct DialConfig {
    /// The kind of port that the host can dial.
    pub address_kind: AddressKind,
    /// The first delay after a failure. It doubles with each further one.
    pub min_redial_delay: Duration,
    /// The delay stays below this, or below a twelfth of the outage so far if that is more.
    pub short_outage_redial_delay: Duration,
    /// The delay never exceeds this.
    pub max_redial_delay: Duration,
    /// The limit on opening a stream.
    pub dial_timeout: Duration,
    /// A sibling is dialled too if a relay has not accepted the stream after this time.
    pub connect_failover_delay: Duration,
    /// The same if it has accepted the stream but not completed the handshake.
    pub handshake_failover_delay: Duration,
    /// A device that has failed over dials its own relay again within this time, unless that relay flaps.
    pub failback_delay: Duration,
}

impl Default for DialConfig {
    fn default() -> Self {
        Self {
            address_kind: AddressKind::Tcp,
            min_redial_delay: Duration::from_millis(250),
            short_outage_redial_delay: Duration::from_secs(2),
            max_redial_delay: Duration::from_secs(8),
            dial_timeout: Duration::from_secs(10),
            connect_failover_delay: Duration::from_millis(1500),
            handshake_failover_delay: Duration::from_secs(3),
            failback_delay: Duration::from_secs(20),
        }
    }
}

/// How a node learned a peer's address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PeerSource {
    /// From the node's configuration.
    Configured,
    /// Added while the node ran, and dialled again after a restart.
    Saved,
    /// Found on the local network. Its key is never trusted as pinned.
    Discovered,
    /// Named by a configured or saved relay, and dialled while that relay cannot be reached.
    Failover,
}

impl PeerSource {
    pub(super) fn is_chosen_by_user(self) -> bool {
        matches!(self, Self::Configured | Self::Saved)
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PeerRecord {
    pub(super) pinned_key: Option<PeerKey>,
    pub(super) is_key_required: bool,
    pub(super) is_saved: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DialState {
    /// The next dial starts at this time.
    Waiting(Instant),
    /// The link's dial started at this time, and its handshake is not complete.
    Dialling(LinkId, Instant),
    Established(LinkId),
    /// The peer is connected by another link. Closing that one schedules the next dial.
    Redundant,
    /// The peer, a relay, is connected at its moved address. Its first address is dialled again at this
    /// time, or when that link closes.
    Moved(Instant),
}

pub(super) struct Peer {
    pub(super) record: PeerRecord,
    pub(super) source: PeerSource,
    /// What the peer, a relay, last said about itself under the pinned key.
    pub(super) relay_info: Option<RelayInfo>,
    /// The address at which the peer, a relay that has moved, last answered.
    pub(super) moved_address: Option<RelayAddress>,
    /// The key that the address presented last.
    pub(super) current_key: Option<PeerKey>,
    pub(super) state: DialState,
    /// Whether a dial failed or was slow, or the link stalled, since the peer last answered.
    pub(super) is_failing: bool,
    /// Whether the address answered, and its link was closed in favour of another to the same node.
    pub(super) is_duplicate: bool,
    /// Set if the peer sent another wire version since it last completed a handshake.
    pub(super) must_upgrade: Option<UpgradeSide>,
    pub(super) last_error: Option<(PeerErrorCode, String)>,
    /// Bytes sent and received on links that have closed.
    pub(super) closed_link_bytes: (u64, u64),
    pub(super) failback: Failback,
    /// Set while the peer is a relay that fails, and this device has no other.
    pub(super) deferral: Option<SiblingDeferral>,
    redial_delay: Duration,
    probe_delay: Duration,
    outage_started_at: Instant,
}

impl Peer {
    pub(super) fn new(now: Instant, record: PeerRecord, source: PeerSource) -> Self {
        Self {
            record,
            source,
            relay_info: None,
            moved_address: None,
            current_key: None,
            state: DialState::Waiting(now),
            is_failing: false,
            is_duplicate: false,
            must_upgrade: None,
            last_error: None,
            closed_link_bytes: (0, 0),
            failback: Failback::default(),
            deferral: None,
            redial_delay: Duration::ZERO,
            probe_delay: MIN_PROBE_DELAY,
            outage_started_at: now,
        }
    }

    /// Returns a peer with the same settings that has not been dialled.
    pub(super) fn copy_settings(&self, now: Instant) -> Self {
        Self {
            relay_info: self.relay_info.clone(),
            moved_address: self.moved_address.clone(),
            ..Self::new(now, self.record.clone(), self.source)
        }
    }

    /// Returns the outgoing link, from the dial onward.
    pub(super) fn get_link(&self) -> Option<LinkId> {
        match self.state {
            DialState::Dialling(link, _) | DialState::Established(link) => Some(link),
            DialState::Waiting(_) | DialState::Redundant | DialState::Moved(_) => None,
        }
    }

    /// Returns the key by which another link to the same node is recognized.
    pub(super) fn get_key(&self) -> Option<PeerKey> {
        self.current_key.or(self.record.pinned_key)
    }

    pub(super) fn has_key_changed(&self) -> bool {
        self.record
            .pinned_key
            .zip(self.current_key)
            .is_some_and(|(pinned, current)| pinned != current)
    }

    /// Whether every dial has failed for at least `duration`.
    pub(super) fn has_failed_for(&self, now: Instant, duration: Duration) -> bool {
        self.last_error.is_some() && now - self.outage_started_at >= duration
    }

    /// Whether the peer is not dialled because of a link to `key`.
    pub(super) fn relies_on_link_to(&self, key: Option<PeerKey>) -> bool {
        match self.state {
            DialState::Redundant => self.get_key() == key,
            DialState::Moved(_) => self.record.pinned_key == key,
            _ => false,
        }
    }

    /// Schedules a dial of the address that the relay has left. A node that answers there while the
    /// relay answers elsewhere is not its replacement.
    pub(super) fn schedule_probe(&mut self, now: Instant) {
        self.state = DialState::Moved(now + self.probe_delay);
        self.probe_delay = (self.probe_delay * 2).min(MAX_PROBE_DELAY);
    }

    /// Makes a dial that waits due.
    pub(super) fn advance_dial(&mut self, now: Instant) {
        if let DialState::Waiting(deadline) = &mut self.state {
            *deadline = now;
        }
    }

    /// Dials at once and without backoff.
    pub(super) fn reset_backoff(&mut self, now: Instant) {
        (self.redial_delay, self.outage_started_at, self.is_failing) = (Duration::ZERO, now, false);
        self.state = DialState::Waiting(now);
    }

    /// Schedules the dial after a failed one, or after a link that lasted for `link_lifetime`. The delay
    /// doubles until a link outlives it, and is random so that devices spread out.
    pub(super) fn schedule_redial(
        &mut self,
        now: Instant,
        link_lifetime: Option<Duration>,
        config: &DialConfig,
        rng: &mut SeededRng,
    ) {
        let start = match self.state {
            DialState::Dialling(_, started_at) => started_at,
            _ => now,
        };
        if link_lifetime.is_some_and(|lifetime| lifetime > self.redial_delay) {
            self.reset_backoff(now);
        } else {
            self.is_failing = true;
        }
        let max_delay = config
            .short_outage_redial_delay
            .max((now - self.outage_started_at) / 12)
            .min(config.max_redial_delay);
        self.redial_delay = (self.redial_delay * 2)
            .max(config.min_redial_delay)
            .min(max_delay);
        self.state =
            DialState::Waiting(start + self.redial_delay.mul_f64(rng.random_range(0.25..1.0)));
    }
}
