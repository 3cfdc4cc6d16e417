//! The public types of claims.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::UserId;

use crate::{CircuitId, LinkId};

/// The tuning values of claims.
#[derive(Debug, Clone, Copy)]
pub struct ClaimConfig {
    /// The limit on the expected bytes of a metered phone's unanswered and granted claims. It is small, so
    /// that phones divide the work by the speed of their links.
    pub window_bytes: usize,
    /// The window with a new parent, which may be about to meter, and after a metered fetch that took over
    /// half of `timeout`. Each faster fetch adds its size.
    pub initial_window_bytes: usize,
    /// Without metering, a fast fetch adds this multiple of its size.
    pub unmetered_window_gain: usize,
    /// The limit with a LAN link and an idle relay.
    pub unmetered_window_bytes: usize,
    /// The limit without a LAN link and with an idle relay.
    pub sole_window_bytes: usize,
    /// An urgent claim of up to this size needs neither the window nor credit.
    pub max_unpaced_bytes: usize,
    /// How long a phone waits for a holder, in addition to the transfer at `min_bytes_per_second`.
    pub timeout: Duration,
    /// The rate that is expected of a holder.
    pub min_bytes_per_second: u64,
    /// A larger transfer gets no more time.
    pub max_timed_bytes: usize,
    /// After this many holders, a phone that still lacks data fetches as soon as it has credit.
    pub max_round_count: u8,
    /// How long a holder can be found, apart from the time on credit. A fetch may take half of it.
    pub lifetime: Duration,
}

impl ClaimConfig {
    /// Returns how long a holder may take for `byte_count` bytes.
    pub fn compute_timeout(&self, byte_count: usize) -> Duration {
        let byte_count = byte_count.min(self.max_timed_bytes) as u64;
        self.timeout + Duration::from_millis(byte_count * 1000 / self.min_bytes_per_second.max(1))
    }

    /// Returns how long a phone waits for one holder at most, whatever the size and the LAN's queue.
    pub(super) fn compute_longest_timeout(&self) -> Duration {
        self.compute_timeout(self.max_timed_bytes)
    }
}

impl Default for ClaimConfig {
    fn default() -> Self {
        Self {
            window_bytes: 32 * 1024,
            initial_window_bytes: 8 * 1024,
            unmetered_window_gain: 2,
            unmetered_window_bytes: 64 * 1024,
            sole_window_bytes: 256 * 1024,
            max_unpaced_bytes: 4 * 1024,
            timeout: Duration::from_secs(3),
            min_bytes_per_second: 32 * 1024,
            max_timed_bytes: 700 * 1024,
            max_round_count: 4,
            lifetime: Duration::from_secs(180),
        }
    }
}

/// What would fetch a channel through a relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Claimant {
    /// The session with a relay.
    Link(LinkId),
    /// The session on a circuit. It is refused if it would wait long, because it occupies a repair.
    Circuit(CircuitId),
    /// A forwarder's offer of a backlog.
    Offer,
}

impl Claimant {
    pub(super) fn is_circuit(&self) -> bool {
        matches!(self, Self::Circuit(_))
    }
}

/// The arguments of [`Router::request_claim`](crate::router::Router::request_claim).
#[derive(Debug, Clone, Copy)]
pub struct ClaimRequest {
    /// What waits for the answer.
    pub claimant: Claimant,
    /// The expected size of the fetch.
    pub byte_count: usize,
    /// The local arrival position from which on the others get what this phone stores.
    pub position: u64,
    /// A join is shared only among the devices of this user, so that it never waits for another joiner.
    pub user_id: UserId,
}

/// What a holder has stored since it claimed a channel.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedChanges {
    /// The weight of the holder's copy.
    pub weight: u32,
    /// Empty if they exceed [`MAX_SHARED_BYTES`](super::MAX_SHARED_BYTES).
    pub batches: Vec<Vec<u8>>,
}

/// What a [`RouterEvent::Claim`](crate::router::RouterEvent::Claim) asks of the router's owner.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ClaimEvent {
    /// The claimant may fetch, or else must give up.
    Answered {
        /// The claimant of the request.
        claimant: Claimant,
        /// Whether it may fetch. It then calls [`Router::release_claim`](crate::router::Router::release_claim).
        is_granted: bool,
    },
    /// Whether a holder's changes are on their way, so that a pull from a neighbour would repeat them.
    Awaited(bool),
    /// Other phones wait for the changes after `position`. Call [`Router::share_changes`](crate::router::Router::share_changes).
    Requested {
        /// Names the request.
        token: [u8; 8],
        /// The position of the claim's request.
        position: u64,
    },
    /// A holder's changes arrived, unverified. Import them and call [`Router::finish_delivery`](crate::router::Router::finish_delivery).
    Delivered(SharedChanges),
}
