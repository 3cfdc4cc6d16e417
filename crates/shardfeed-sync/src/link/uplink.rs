//! The limit on bytes in flight across all links that share an uplink.
//!
//! Busy connections share an uplink about equally, and an urgent message cannot overtake the bytes
//! that its own connection has in flight. Data therefore moves on as few links at once as keep the
//! uplink full, and the scheduler decides on which.
//!
//! Two delays steer the window. That of a *turn* shows whether a link is slow. *Probes* on idle links
//! show whether the uplink is the cause: a slow access link hardly delays a probe, whereas a congested
//! uplink delays all of them.

use std::time::Duration;

use shardfeed_core::Instant;

use super::TransportConfig;
use super::transfer::TransferTracker;
use super::window::SendWindow;
use crate::Priority;

/// The median of this many probes ignores losses and busy peers.
const PROBE_HISTORY_LENGTH: usize = 9;

/// For this time after a queue, the window grows by at most [`STEADY_GAIN`] in one round of turns.
const QUEUE_MEMORY: Duration = Duration::from_secs(4);
const STEADY_GAIN: f64 = 0.25;
/// For this time after transfers begin, the window does not grow beyond its earlier size. Endless ones
/// therefore cannot keep the uplink from filling.
const TRANSFER_HOLD: Duration = Duration::from_secs(4);

/// How busy a node's uplink is.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct UplinkLoad {
    /// The bytes in flight that keep the uplink full.
    pub window_bytes: u64,
    /// The bytes in flight, and an estimate of those that wait for the uplink.
    pub pending_bytes: u64,
    /// The part of `pending_bytes` that waits in sessions. It does not hold up the router's turns.
    pub session_bytes: u64,
}

/// Sent bytes whose acknowledgement is timed.
struct TimedRange {
    /// The stream offset of their end.
    end: u64,
    byte_count: u64,
    sent_at: Instant,
}

/// One link's part in the window.
#[derive(Default)]
pub(super) struct LinkShare {
    in_flight_bytes: u64,
    /// The stream offset of the end of those bytes, and when they stop counting.
    end: u64,
    expiry: Instant,
    turn: Option<TimedRange>,
    probe: Option<TimedRange>,
}

impl LinkShare {
    pub(super) fn is_idle(&self, stream: &SendWindow) -> bool {
        self.probe.is_none() && self.end <= stream.get_acknowledged_bytes()
    }

    /// Times the request for an acknowledgement that `stream` has just sent.
    pub(super) fn record_probe(&mut self, now: Instant, stream: &SendWindow) {
        self.probe = Some(TimedRange {
            end: stream.get_sent_bytes(),
            byte_count: 0,
            sent_at: now,
        });
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        (self.in_flight_bytes > 0).then_some(self.expiry)
    }
}

pub(super) struct UplinkWindow {
    window_bytes: u64,
    min_window_bytes: u64,
    /// What the bandwidth limit passes in half a second, or one turn. No queue builds up behind the limit,
    /// so `window_bytes` does not shrink to it.
    limited_window_bytes: u64,
    in_flight_bytes: u64,
    /// When the window was last full.
    limited_at: Option<Instant>,
    next_probe_at: Instant,
    /// The latest probe delays, newest first.
    probe_delays: [Duration; PROBE_HISTORY_LENGTH],
    /// Until when the probes show that the uplink has no queue.
    no_queue_until: Instant,
    /// Until when a queue counts as recent.
    queue_seen_until: Instant,
    transfers: TransferTracker,
    /// The window when the latest transfers began.
    window_before_transfer_bytes: u64,
    held_until: Instant,
}

impl UplinkWindow {
    pub(super) fn new(config: &TransportConfig, max_bytes_per_second: Option<u64>) -> Self {
        Self {
            window_bytes: config.initial_uplink_window_bytes,
            min_window_bytes: config.min_uplink_window_bytes,
            limited_window_bytes: max_bytes_per_second
                .map_or(u64::MAX, |rate| (rate / 2).max(config.turn_bytes as u64)),
            in_flight_bytes: 0,
            limited_at: None,
            next_probe_at: Instant::ZERO,
            probe_delays: Default::default(),
            no_queue_until: Instant::ZERO,
            queue_seen_until: Instant::ZERO,
            transfers: TransferTracker::default(),
            window_before_transfer_bytes: 0,
            held_until: Instant::ZERO,
        }
    }

    pub(super) fn set_link_count(&mut self, link_count: usize, config: &TransportConfig) {
        self.min_window_bytes = config
            .min_uplink_window_bytes
            .max(link_count as u64 * config.min_uplink_window_bytes_per_link);
    }

    pub(super) fn get_load(&self, waiting_bytes: u64, session_bytes: u64) -> UplinkLoad {
        UplinkLoad {
            window_bytes: (self.window_bytes.max(self.min_window_bytes))
                .min(self.limited_window_bytes),
            pending_bytes: self.in_flight_bytes + waiting_bytes,
            session_bytes,
        }
    }

    /// Whether interactive messages may start a turn.
    pub(super) fn is_open(&self) -> bool {
        self.in_flight_bytes < self.window_bytes.max(self.min_window_bytes)
    }

    pub(super) fn is_open_for_backlog(&self, now: Instant, config: &TransportConfig) -> bool {
        let is_held_back =
            self.transfers
                .holds_back(now, config.get_weight(Priority::CatchUp), config);
        let percent = if is_held_back {
            config.transfer_uplink_percent
        } else {
            100
        };
        self.in_flight_bytes * 100 < self.window_bytes.max(self.min_window_bytes) * percent
    }

    /// Takes the interactive bytes of a turn, which is 0 for a turn of backlog.
    pub(super) fn record_interactive_bytes(
        &mut self,
        now: Instant,
        byte_count: usize,
        config: &TransportConfig,
    ) {
        if !self.transfers.is_active(now) {
            self.window_before_transfer_bytes = self.window_bytes;
            self.held_until = now + TRANSFER_HOLD;
        }
        if now < self.queue_seen_until || self.transfers.is_active(now) {
            self.transfers.record_turn(now, byte_count, config);
        }
    }

    /// Counts the last `byte_count` bytes of `stream`, which end with a request for an acknowledgement.
    pub(super) fn record_turn(
        &mut self,
        now: Instant,
        share: &mut LinkShare,
        stream: &SendWindow,
        byte_count: u64,
        config: &TransportConfig,
    ) {
        self.in_flight_bytes += byte_count;
        share.in_flight_bytes += byte_count;
        (share.end, share.expiry) = (stream.get_sent_bytes(), now + config.in_flight_expiry);
        let turn = share.turn.get_or_insert(TimedRange {
            end: share.end,
            byte_count: 0,
            sent_at: now,
        });
        turn.byte_count += byte_count;
        if !self.is_open_for_backlog(now, config) {
            self.limited_at = Some(now);
        }
    }

    /// Returns when the next probe is due. A window that is mostly unused needs no steering. The load counts
    /// against `limited_window_bytes`, and the bytes in flight on slow links leave it only after probes.
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let window_bytes = self.window_bytes.min(self.limited_window_bytes);
        (self.in_flight_bytes >= window_bytes / 2).then_some(self.next_probe_at)
    }

    /// Whether to send a probe now.
    pub(super) fn start_probe(&mut self, now: Instant, config: &TransportConfig) -> bool {
        let is_due = self.poll_timeout().is_some_and(|deadline| deadline <= now);
        if is_due {
            self.next_probe_at = now + config.probe_interval;
        }
        is_due
    }

    pub(super) fn remove_share(&mut self, share: &LinkShare) {
        self.in_flight_bytes -= share.in_flight_bytes;
    }

    /// Releases the link's acknowledged and expired bytes, and steers the window by their delays.
    pub(super) fn release_bytes(
        &mut self,
        now: Instant,
        share: &mut LinkShare,
        stream: &mut SendWindow,
        config: &TransportConfig,
    ) {
        let acknowledged_bytes = stream.get_acknowledged_bytes();
        if let Some(probe) = share.probe.take_if(|probe| probe.end <= acknowledged_bytes) {
            self.probe_delays.rotate_right(1);
            self.probe_delays[0] = stream.measure_delay(probe.sent_at);
            let late_count = self
                .probe_delays
                .iter()
                .filter(|delay| **delay > config.max_probe_delay)
                .count();
            self.no_queue_until = if late_count > PROBE_HISTORY_LENGTH / 2 {
                now
            } else {
                now + config.in_flight_expiry
            };
        }
        let has_queue = now >= self.no_queue_until;
        // Bytes that are late because of the uplink's queue are still in it.
        if has_queue && now >= share.expiry {
            share.expiry = now + config.in_flight_expiry;
        }
        let remaining_bytes = if now < share.expiry {
            share
                .in_flight_bytes
                .min(share.end.saturating_sub(acknowledged_bytes))
        } else {
            0
        };
        self.in_flight_bytes -=
            std::mem::replace(&mut share.in_flight_bytes, remaining_bytes) - remaining_bytes;
        if let Some(turn) = share.turn.take_if(|turn| turn.end <= acknowledged_bytes) {
            let (delay, round_trip_time) = (
                stream.measure_delay(turn.sent_at),
                stream.get_round_trip_time(),
            );
            // In one round of turns, the window moves to the size that gives the target delay. It
            // doubles while there is no sign of a queue.
            let ratio = (round_trip_time + config.target_turn_delay)
                .div_duration_f64(round_trip_time + delay);
            // Without probes during the turn, the window was mostly unused and its delay is the link's own.
            let has_queue = has_queue && self.next_probe_at > turn.sent_at;
            if has_queue && ratio < 1.0 {
                self.queue_seen_until = now + QUEUE_MEMORY;
            }
            let max_gain = if now < self.held_until
                && self.transfers.is_active(turn.sent_at)
                && self.window_bytes >= self.window_before_transfer_bytes
            {
                0.0
            } else if now < self.queue_seen_until {
                STEADY_GAIN
            } else {
                1.0
            };
            let gain = if has_queue {
                max_gain.min(ratio - 1.0)
            } else {
                max_gain
            };
            if gain < 0.0 || self.limited_at >= Some(turn.sent_at) {
                let change_bytes = (turn.byte_count as f64 * gain) as i64;
                self.window_bytes = self
                    .window_bytes
                    .saturating_add_signed(change_bytes)
                    .min(config.max_window_bytes)
                    .max(self.min_window_bytes);
                tracing::trace!(target: "shardfeed_uplink", window_bytes = self.window_bytes, self.in_flight_bytes, ?delay, has_queue, "window steered");
            }
        }
    }
}
