//! The limit on bulk bytes in flight across all links that share an uplink.
//!
//! Busy connections share an uplink about equally, and an urgent message cannot overtake the bytes
//! that its own connection has in flight. Bulk data therefore moves on as few links at once as keep
//! the uplink full.
//!
//! Two delays steer the window. The time of a *flight*, the bytes of one turn, shows whether a link
//! is slow. *Probes* on idle links show whether the uplink is the cause: a slow access link hardly
//! delays a probe, whereas a congested uplink delays all of them.

use std::time::Duration;

use shardfeed_core::Instant;

use super::pacer::TransferPacer;

/// This many links may always send; their own windows bound their queues.
const MIN_ACTIVE_LINK_COUNT: usize = 6;
/// So may this fraction of all links, in case slow and noisy access links look like congestion.
const LINKS_PER_ACTIVE_LINK: usize = 32;
const MIN_WINDOW_BYTES: u64 = 48 * 1024;
const INITIAL_WINDOW_BYTES: u64 = 96 * 1024;
const MAX_WINDOW_BYTES: u64 = 64 << 20;
/// A flight changes the window by this fraction of its size.
const STEERING_DIVISOR: u64 = 4;
/// The median one-way delay of a flight when the uplink has a queue.
const TARGET_FLIGHT_DELAY: Duration = Duration::from_millis(350);

const PROBE_INTERVAL: Duration = Duration::from_millis(40);
const PROBE_HISTORY_LENGTH: usize = 15;
/// Below this probe delay the uplink has no queue, however slow the flights are.
const MIN_QUEUEING_DELAY: Duration = Duration::from_millis(25);

/// Interactive transfers start pacing only if the uplink had a queue within this time.
const QUEUE_MEMORY: Duration = Duration::from_secs(8);

pub(super) struct UplinkWindow {
    window_bytes: u64,
    in_flight_bytes: u64,
    active_link_count: usize,
    /// When the window last made a link wait.
    limited_at: Option<Instant>,
    next_probe_at: Instant,
    /// The latest probe delays, newest first.
    probe_delays: [Duration; PROBE_HISTORY_LENGTH],
    /// Their median, which ignores losses and busy peers.
    queueing_delay: Duration,
    /// Until when the uplink counts as the bottleneck.
    contended_until: Instant,
    pub(super) pacer: TransferPacer,
}

impl Default for UplinkWindow {
    fn default() -> Self {
        Self {
            window_bytes: INITIAL_WINDOW_BYTES,
            in_flight_bytes: 0,
            active_link_count: 0,
            limited_at: None,
            next_probe_at: Instant::ZERO,
            probe_delays: Default::default(),
            queueing_delay: Duration::ZERO,
            contended_until: Instant::ZERO,
            pacer: TransferPacer::default(),
        }
    }
}

impl UplinkWindow {
    /// Whether one of the node's `link_count` links may start a flight.
    pub(super) fn admit_flight(&mut self, now: Instant, link_count: usize) -> bool {
        if self.pacer.is_pacing(now) {
            // The smaller window bounds the queue if the capacity is overestimated.
            return self.in_flight_bytes < self.window_bytes / 2;
        }
        let is_open = self.active_link_count
            < MIN_ACTIVE_LINK_COUNT.max(link_count / LINKS_PER_ACTIVE_LINK)
            || self.in_flight_bytes < self.window_bytes;
        if !is_open {
            self.limited_at = Some(now);
        }
        is_open
    }

    /// Sets one link's share of the bytes in flight, which the caller keeps in `link_bytes`.
    pub(super) fn set_link_bytes(&mut self, link_bytes: &mut u64, new_bytes: u64) {
        self.in_flight_bytes = self.in_flight_bytes - *link_bytes + new_bytes;
        self.active_link_count =
            self.active_link_count - usize::from(*link_bytes > 0) + usize::from(new_bytes > 0);
        *link_bytes = new_bytes;
    }

    /// Makes room for an interactive transfer.
    pub(super) fn yield_to_transfer(&mut self, now: Instant) {
        if now < self.contended_until || self.pacer.is_pacing(now) {
            // The other half is past the uplink, or its acknowledgement is in transit.
            self.pacer.start_pacing(now, self.in_flight_bytes / 2);
        }
    }

    /// Whether to send a probe now. A window that is mostly unused needs no steering.
    pub(super) fn start_probe(&mut self, now: Instant) -> bool {
        let is_due =
            now >= self.next_probe_at && self.active_link_count >= MIN_ACTIVE_LINK_COUNT - 1;
        if is_due {
            self.next_probe_at = now + PROBE_INTERVAL;
        }
        is_due
    }

    /// Takes the one-way queueing delay of a probe.
    pub(super) fn record_probe(&mut self, delay: Duration) {
        self.probe_delays.rotate_right(1);
        self.probe_delays[0] = delay;
        let mut delays = self.probe_delays;
        self.queueing_delay = *delays.select_nth_unstable(PROBE_HISTORY_LENGTH / 2).1;
    }

    /// Steers the window by a flight that arrived with a one-way `delay`. The window grows
    /// only if it made a link wait meanwhile.
    pub(super) fn record_flight(&mut self, sent_at: Instant, byte_count: u64, delay: Duration) {
        if self.pacer.is_pacing(sent_at) {
            return;
        }
        let is_congested = self.queueing_delay > MIN_QUEUEING_DELAY && delay > TARGET_FLIGHT_DELAY;
        if is_congested
            || self.active_link_count >= MIN_ACTIVE_LINK_COUNT && delay > TARGET_FLIGHT_DELAY
        {
            self.contended_until = sent_at + delay + QUEUE_MEMORY;
        }
        // Without any sign of a queue, the window doubles with each round of flights.
        let is_unloaded =
            self.queueing_delay <= MIN_QUEUEING_DELAY && sent_at >= self.contended_until;
        let step_bytes = if is_unloaded {
            byte_count
        } else {
            byte_count / STEERING_DIVISOR
        };
        if is_congested {
            self.window_bytes = self
                .window_bytes
                .saturating_sub(step_bytes)
                .max(MIN_WINDOW_BYTES);
        } else if self.limited_at >= Some(sent_at) {
            self.window_bytes = (self.window_bytes + step_bytes).min(MAX_WINDOW_BYTES);
        }
    }
}
