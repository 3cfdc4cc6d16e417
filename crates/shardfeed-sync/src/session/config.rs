//! The tuning values of sessions. Two ends need not agree on any of them.

use std::time::Duration;

/// The defaults suit access links of about 1 Mbit/s and a relay with thousands of them.
#[derive(Debug, Clone)]
pub struct SessionConfig {
    /// How many messages that advertise backlog a relay sends to its devices per second, and in one burst.
    /// Below this rate nothing is delayed; above it, each message covers more topics.
    pub relay_advertisement_rate: (u64, u64),
    /// The same for a device that passes backlog from the LAN on to its relay.
    pub device_advertisement_rate: (u64, u64),
    /// A live change of more logs than this is advertised instead of pushed.
    pub max_push_log_count: usize,
    /// The expected size of an entry on the wire. An advertisement gives only a number of entries.
    pub entry_bytes: usize,
    /// The expected bytes of one session's open pulls. A pull counts as one slow message at most.
    pub pull_window_bytes: usize,
    /// The same for all devices that are delivering to a relay, together. Any other device has one slow message.
    pub upload_window_bytes: usize,
    /// How long a device counts as delivering after its last new record.
    pub upload_activity_timeout: Duration,
    /// The number of pulls after which a circuit whose topic keeps changing ends.
    pub max_circuit_pull_count: usize,
    /// How often a session must show progress to keep the locks that others wait for.
    pub lock_check_interval: Duration,
    /// How long pulls of a topic wait after a large backlog update for the next one.
    pub update_idle_timeout: Duration,
    /// For this many checks any new record counts as progress, because a congested relay is slow.
    pub lenient_check_count: u32,
    /// During those checks, so do this many bytes of an incomplete batch.
    pub min_fragment_bytes: u64,
    /// The new bytes per check that count as progress afterwards.
    pub min_check_bytes: u64,
    /// The size of a session's first message of batches. It then doubles, so a link that soon drops delivers
    /// something. A batch is not started in less space, because each one repeats a signature.
    pub first_message_bytes: usize,
    /// The size of messages on a slow path, where small ones let the receiver show entries early.
    pub slow_message_bytes: usize,
    /// The size of messages on a fast link, where large ones make verification and commits cheaper.
    pub fast_message_bytes: usize,
    /// A link with at most this round-trip time is fast.
    pub fast_round_trip_time: Duration,
    /// On a link with at most this round-trip time, long logs go in sequence order, which is cheaper
    /// to store than excerpts; see journal/excerpts.md.
    pub in_order_round_trip_time: Duration,
    /// How long a new device holds back older logs for groups that it has not heard from.
    pub first_fetch_idle_timeout: Duration,
    /// How long it holds them back in all.
    pub first_fetch_timeout: Duration,
    /// How often stalls, services, refusals and the saved state are checked.
    pub maintenance_interval: Duration,
    /// How long a link's open pulls may go without a response.
    pub link_stall_timeout: Duration,
    /// How long a circuit may go without progress.
    pub circuit_stall_timeout: Duration,
    /// How often a changed cursor is saved. A stale one costs only extra advertisements.
    pub cursor_save_interval: Duration,
    /// The first and the longest delay before the digests of a service that stay different are compared again.
    pub service_retry_interval: (Duration, Duration),
}

impl Default for SessionConfig {
    fn default() -> Self {
        Self {
            relay_advertisement_rate: (2_000, 512),
            device_advertisement_rate: (2, 4),
            max_push_log_count: 64,
            entry_bytes: 300,
            pull_window_bytes: 1 << 20,
            upload_window_bytes: 4 << 20,
            upload_activity_timeout: Duration::from_secs(5),
            max_circuit_pull_count: 6,
            lock_check_interval: Duration::from_secs(5),
            update_idle_timeout: Duration::from_secs(2),
            lenient_check_count: 3,
            min_fragment_bytes: 16 * 1024,
            min_check_bytes: 128 * 1024,
            first_message_bytes: 4 * 1024,
            slow_message_bytes: 16 * 1024,
            fast_message_bytes: 96 * 1024,
            fast_round_trip_time: Duration::from_millis(25),
            in_order_round_trip_time: Duration::from_millis(8),
            first_fetch_idle_timeout: Duration::from_secs(4),
            first_fetch_timeout: Duration::from_secs(20),
            maintenance_interval: Duration::from_secs(5),
            link_stall_timeout: Duration::from_secs(120),
            circuit_stall_timeout: Duration::from_secs(60),
            cursor_save_interval: Duration::from_secs(600),
            service_retry_interval: (Duration::from_secs(4), Duration::from_secs(600)),
        }
    }
}
