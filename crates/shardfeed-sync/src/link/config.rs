//! The tuning values of links. None of them is part of the wire format.

use std::time::Duration;

use crate::Priority;

/// Tuned for access links of 0.06 to 10 Mbit/s and a relay uplink of 2 to 100 Mbit/s.
#[derive(Debug, Clone)]
pub struct TransportConfig {
    /// The unit of every share.
    pub quantum_bytes: u32,
    /// The shares of a saturated link, by [`Priority`].
    pub priority_weights: [u16; 4],
    /// The share of a saturated uplink for the backlog that the router forwards.
    pub router_weight: u16,
    /// The same for the backlog that sessions read from the store.
    pub session_weight: u16,
    /// The same for the further turns of a backlog that did not fit one. It is the largest, so that a few
    /// transfers run at the speed of their links, and no LAN waits for one that has a thousandth of the uplink.
    pub continuation_weight: u16,
    /// How many bytes of backlog the router or a session produces in one turn.
    pub turn_bytes: usize,
    /// Messages that add up to no more than this fit one packet, and do not wait for the uplink.
    pub max_unscheduled_bytes: usize,

    /// A link may have this many bytes in flight beyond what it recently delivered. Its part for backlog must reach
    /// [`ACKNOWLEDGEMENT_THRESHOLD_BYTES`](super::ACKNOWLEDGEMENT_THRESHOLD_BYTES).
    pub min_link_window_bytes: u64,
    /// The same between relays. A busy relay acknowledges late, which looks like congestion.
    pub min_backhaul_window_bytes: u64,
    /// The largest window of a link, and of the uplink.
    pub max_window_bytes: u64,
    /// The time from a record's arrival to its acknowledgement that a link's window covers.
    pub processing_allowance: Duration,

    /// A node with no more links than this has no uplink window; the links' windows bound its queue.
    pub max_unmanaged_link_count: usize,
    /// The uplink window before any measurement.
    pub initial_uplink_window_bytes: u64,
    /// The smallest uplink window.
    pub min_uplink_window_bytes: u64,
    /// The same for each link, in case slow and noisy access links look like congestion.
    pub min_uplink_window_bytes_per_link: u64,
    /// The one-way delay of a turn toward which the uplink window is steered.
    pub target_turn_delay: Duration,
    /// Below this median delay of probes the uplink has no queue, however slow the turns are.
    pub max_probe_delay: Duration,
    /// The time between two probes of a busy uplink.
    pub probe_interval: Duration,
    /// An interactive turn of this size is part of a transfer, such as a join.
    pub min_transfer_turn_bytes: usize,
    /// For this time after such a turn, backlog may fill only part of a window.
    pub transfer_duration: Duration,
    /// That part of the uplink's window. It covers about one round trip.
    pub transfer_uplink_percent: u64,
    /// That part of the link's window.
    pub transfer_link_percent: u64,
    /// Unacknowledged bytes stop counting after this time, so that stalled peers cannot hold the uplink.
    pub in_flight_expiry: Duration,

    /// The least time that data must stay unanswered for its link to count as stalled.
    pub stall_timeout: Duration,
    /// A stalled link is closed after this multiple of its stall timeout.
    pub stall_grace_factor: u32,
    /// A link with a heartbeat requests an acknowledgement after this time without input.
    pub heartbeat_interval: Duration,
}

impl TransportConfig {
    pub(super) fn get_weight(&self, priority: Priority) -> u16 {
        self.priority_weights[priority as usize]
    }
}

impl Default for TransportConfig {
    fn default() -> Self {
        Self {
            quantum_bytes: 1024,
            priority_weights: [32, 32, 16, 2],
            router_weight: 3,
            continuation_weight: 32,
            session_weight: 3,
            turn_bytes: 12 * 1024,
            max_unscheduled_bytes: 1024,
            min_link_window_bytes: 16 * 1024,
            min_backhaul_window_bytes: 128 * 1024,
            max_window_bytes: 32 << 20,
            processing_allowance: Duration::from_millis(100),
            max_unmanaged_link_count: 16,
            initial_uplink_window_bytes: 512 * 1024,
            min_uplink_window_bytes: 48 * 1024,
            min_uplink_window_bytes_per_link: 256,
            target_turn_delay: Duration::from_millis(300),
            max_probe_delay: Duration::from_millis(35),
            probe_interval: Duration::from_millis(25),
            min_transfer_turn_bytes: 6 * 1024,
            transfer_duration: Duration::from_millis(700),
            transfer_uplink_percent: 55,
            transfer_link_percent: 30,
            in_flight_expiry: Duration::from_millis(1500),
            stall_timeout: Duration::from_secs(3),
            stall_grace_factor: 2,
            heartbeat_interval: Duration::from_millis(1500),
        }
    }
}
