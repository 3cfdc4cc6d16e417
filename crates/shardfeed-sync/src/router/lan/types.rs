//! The public types of claims.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardfeed_core::UserId;

use crate::{CircuitId, LinkId};

/// The tuning values of claims.
#[derive(Debug, Clone, Copy)]
pub struct ClaimConfig {
    /// The bounds of the expected bytes of a phone's unanswered and granted claims.
    pub min_window_bytes: usize,
    /// The first window. It is small, because the first claims of a returning village precede its tree.
    pub initial_window_bytes: usize,
    /// See `min_window_bytes`.
    pub max_window_bytes: usize,
    /// The window grows after a faster fetch and shrinks after a slower one.
    pub target_fetch_duration: Duration,
    /// How long a claim without an answer stays in the window, and how long a circuit waits for a claim.
    pub answer_timeout: Duration,
    /// The bounds of the time for which a phone waits for other holders.
    pub min_wait: Duration,
    /// See `min_wait`. The wait continues while the phone's own fetches occupy its link.
    pub max_wait: Duration,
    /// The wait grows in proportion if the phone's own fetches take longer than this.
    pub idle_fetch_duration: Duration,
    /// How long a granted claim stays in the window.
    pub window_timeout: Duration,
    /// The rate that is expected of a holder.
    pub min_bytes_per_second: u64,
    /// How long a phone with a congested relay waits after the last delivery from the holder's direction.
    pub congested_wait: Duration,
    /// The rate that is expected of a holder while the relay is congested.
    pub congested_bytes_per_second: u64,
    /// After this many holders, a phone that still lacks data fetches for itself.
    pub max_round_count: usize,
    /// How long a holder can be found. A fetch may take half of it.
    pub lifetime: Duration,
    /// How long a phone waits for no holder after a group's key has changed.
    pub suspension_duration: Duration,
}

impl Default for ClaimConfig {
    fn default() -> Self {
        Self {
            min_window_bytes: 4 * 1024,
            initial_window_bytes: 8 * 1024,
            max_window_bytes: 64 * 1024,
            target_fetch_duration: Duration::from_millis(1_500),
            answer_timeout: Duration::from_secs(1),
            min_wait: Duration::from_secs(3),
            max_wait: Duration::from_secs(30),
            idle_fetch_duration: Duration::from_millis(400),
            window_timeout: Duration::from_secs(15),
            min_bytes_per_second: 32 * 1024,
            congested_wait: Duration::from_secs(20),
            congested_bytes_per_second: 8 * 1024,
            max_round_count: 4,
            lifetime: Duration::from_secs(180),
            suspension_duration: Duration::from_secs(60),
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
