//! Tuning values of the router. None of them is part of the wire format.

use std::time::Duration;

/// When a forwarder shares fills and splices circuits. The defaults suit access links of about
/// 1 Mbit/s with round trips of up to a second.
#[derive(Debug, Clone, Copy)]
pub struct RepairConfig {
    /// How long a digest may differ without a known cause. It covers updates that are in flight.
    pub divergence_timeout: Duration,
    /// How long a fill's source or a repair's partner may make no progress.
    pub stall_timeout: Duration,
    /// How long progress on other channels of the same link may extend `stall_timeout`.
    pub max_stall_extension: Duration,
    /// The longest pause between the repairs of a port that has been paired with every other one. The
    /// pauses double from `stall_timeout`.
    pub retry_interval: Duration,
    /// How long a device may leave an update unacknowledged, and a pinned relay a fill unfinished.
    pub answer_timeout: Duration,
    /// The limit on sealed chunks in memory. Above half of it, further fills wait.
    pub max_held_bytes: usize,
    /// A relay that is not congested sends a backlog of up to this size without an offer, which saves a round trip.
    pub max_unoffered_bytes: usize,
    /// With this many updates for this many ports, a forwarder requests them as one fill.
    pub merge_threshold: usize,
    /// The most circuits of one round of a repair.
    pub max_round_circuits: u32,
    /// The most circuits in which a neighbour is the target. A pinned relay gets 16 times as many.
    pub max_link_repairs: usize,
    /// The most circuits on a link to a pinned relay, which acts for many nodes. Further ones are reset.
    pub max_uplink_circuits: usize,
    /// A relay is congested if this many links wait for its uplink or its processor.
    pub congested_link_count: usize,
    /// The least time between two messages with reports to the parent.
    pub report_interval: Duration,
}

impl Default for RepairConfig {
    fn default() -> Self {
        Self {
            divergence_timeout: Duration::from_millis(1500),
            stall_timeout: Duration::from_secs(4),

            max_stall_extension: Duration::from_secs(16),
            retry_interval: Duration::from_secs(40),
            answer_timeout: Duration::from_secs(60),
            max_held_bytes: 384 << 20,
            max_unoffered_bytes: 2048,
            merge_threshold: 4,
            max_round_circuits: 64,
            max_link_repairs: 128,
            max_uplink_circuits: 8192,
            congested_link_count: 64,
            report_interval: Duration::from_millis(50),
        }
    }
}
