//! Tells a link that has failed silently from one that is slow.
//!
//! A receiver of data sends something within [`REPLY_DELAY`], even if only part of a record has
//! arrived or its input waits in a queue. Silence therefore means that the path or the peer is down.

use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::Instant;

use super::{IDLE_TIMEOUT, KEEPALIVE_INTERVAL, LinkError, REPLY_DELAY, TransportConfig};

/// A reply may take this many round trips, which covers two retransmissions.
const ROUND_TRIPS_PER_REPLY: u32 = 5;

/// How late the probe of a low-power peer may be, because a sleeping phone delays its apps' alarms.
const LATE_PROBE_ALLOWANCE: Duration = Duration::from_secs(900);
/// A node tests a low-power link that it depends on after this silence, and so finds it dead within [`IDLE_TIMEOUT`].
const UPSTREAM_PROBE_DELAY: Duration = Duration::from_secs(15);

/// How one end tests an idle link.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ProbePolicy {
    /// If set, neither end sends keepalives, and this end requests an acknowledgement after this silence.
    /// It must be whole seconds, from 2 s to [`MAX_PROBE_INTERVAL`](super::MAX_PROBE_INTERVAL).
    pub interval: Option<Duration>,
    /// Whether this node gets its data through the peer.
    pub is_upstream: bool,
}

/// While it exists, the link's input waits in a queue of this node, so the peer's silence means nothing.
pub struct BacklogGuard {
    _reference: Arc<()>,
}

/// A record that must be sent even without a message.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Signal {
    Keepalive,
    AcknowledgementRequest,
}

#[derive(Clone, Copy)]
enum Expectation {
    Nothing,
    /// Data was sent at this time, and nothing has arrived since.
    Reply(Instant),
    /// The reply was found overdue at this time.
    Stalled(Instant),
}

pub(super) struct Liveness {
    sent_at: Instant,
    received_at: Instant,
    expectation: Expectation,
    /// It doubles whenever a stalled link answers after all.
    stall_timeout: Duration,
    /// When to reply if nothing has been sent since data last arrived.
    reply_at: Option<Instant>,
    needs_reply: bool,
    /// Whether part of a record has arrived. It may turn out to hold no data.
    is_record_partial: bool,
    has_heartbeat: bool,
    pub(super) policy: ProbePolicy,
    /// The value of `policy.interval` that was last sent to the peer.
    announced_interval: Option<Duration>,
    pub(super) peer_interval: Option<Duration>,
    backlog: Arc<()>,
}

impl Liveness {
    pub(super) fn new(now: Instant, round_trip_time: Duration, config: &TransportConfig) -> Self {
        Self {
            sent_at: now,
            received_at: now,
            expectation: Expectation::Nothing,
            stall_timeout: config
                .stall_timeout
                .max(REPLY_DELAY + round_trip_time * ROUND_TRIPS_PER_REPLY),
            reply_at: None,
            needs_reply: false,
            is_record_partial: false,
            has_heartbeat: false,
            policy: ProbePolicy::default(),
            announced_interval: None,
            peer_interval: None,
            backlog: Arc::new(()),
        }
    }

    pub(super) fn is_stalled(&self) -> bool {
        matches!(self.expectation, Expectation::Stalled(_))
    }

    pub(super) fn set_heartbeat(&mut self, has_heartbeat: bool) {
        self.has_heartbeat = has_heartbeat;
    }

    pub(super) fn is_low_power(&self) -> bool {
        self.announced_interval.is_some() || self.peer_interval.is_some()
    }

    pub(super) fn needs_announcement(&self) -> bool {
        self.policy.interval != self.announced_interval
    }

    /// Returns the interval to announce. The silence so far was allowed, so the idle timeout restarts.
    pub(super) fn record_announcement(&mut self, now: Instant) -> Option<Duration> {
        if self.is_low_power() {
            self.received_at = now;
        }
        self.announced_interval = self.policy.interval;
        self.announced_interval
    }

    pub(super) fn create_guard(&self) -> BacklogGuard {
        BacklogGuard {
            _reference: self.backlog.clone(),
        }
    }

    pub(super) fn record_sent(&mut self, now: Instant, expects_reply: bool) {
        (self.sent_at, self.needs_reply) = (now, false);
        if expects_reply && matches!(self.expectation, Expectation::Nothing) {
            self.expectation = Expectation::Reply(now);
        }
    }

    pub(super) fn record_received(&mut self, now: Instant, is_record_partial: bool) {
        if self.is_stalled() {
            self.stall_timeout = (self.stall_timeout * 2).min(IDLE_TIMEOUT);
        }
        (self.received_at, self.expectation) = (now.max(self.received_at), Expectation::Nothing);
        self.is_record_partial = is_record_partial;
        if is_record_partial {
            self.reply_at.get_or_insert(now + REPLY_DELAY);
        }
    }

    pub(super) fn record_data_received(&mut self, now: Instant) {
        self.needs_reply = true;
        self.reply_at.get_or_insert(now + REPLY_DELAY);
    }

    pub(super) fn poll_timeout(&self, config: &TransportConfig) -> Instant {
        let deadlines = [
            self.get_expectation_deadline(config),
            self.reply_at,
            self.get_keepalive_deadline(),
        ];
        deadlines
            .into_iter()
            .flatten()
            .fold(self.get_idle_deadline(), Instant::min)
    }

    /// The caller must send the returned signal at once.
    pub(super) fn handle_timeout(
        &mut self,
        now: Instant,
        config: &TransportConfig,
    ) -> Result<Option<Signal>, LinkError> {
        let is_reply_due = self.reply_at.take_if(|deadline| *deadline <= now).is_some();
        let is_keepalive_due = is_reply_due && (self.needs_reply || self.is_record_partial)
            || self
                .get_keepalive_deadline()
                .is_some_and(|deadline| deadline <= now);
        if Arc::strong_count(&self.backlog) > 1 {
            self.record_received(now, self.is_record_partial);
            self.reply_at.get_or_insert(now + REPLY_DELAY);
            return Ok((is_reply_due || is_keepalive_due).then_some(Signal::Keepalive));
        }
        if now >= self.get_idle_deadline() {
            return Err(LinkError::IdleTimeout);
        }
        if self
            .get_expectation_deadline(config)
            .is_some_and(|deadline| deadline <= now)
        {
            match self.expectation {
                Expectation::Nothing => return Ok(Some(Signal::AcknowledgementRequest)),
                // The grace period starts now, because this node may itself have been paused.
                Expectation::Reply(_) => self.expectation = Expectation::Stalled(now),
                Expectation::Stalled(_) => {
                    return Err(LinkError::Unanswered(now - self.received_at));
                }
            }
        }
        Ok(is_keepalive_due.then_some(Signal::Keepalive))
    }

    fn get_keepalive_deadline(&self) -> Option<Instant> {
        (!self.is_low_power()).then(|| self.sent_at + KEEPALIVE_INTERVAL)
    }

    fn get_idle_deadline(&self) -> Instant {
        let intervals = self
            .announced_interval
            .into_iter()
            .chain(self.peer_interval);
        self.received_at
            + (intervals.min()).map_or(IDLE_TIMEOUT, |interval| interval + LATE_PROBE_ALLOWANCE)
    }

    /// Returns the silence after which this end requests an acknowledgement.
    fn get_probe_delay(&self, config: &TransportConfig) -> Option<Duration> {
        let depends_on_low_power_peer = self.policy.is_upstream && self.peer_interval.is_some();
        (self.has_heartbeat.then_some(config.heartbeat_interval))
            .or(self.announced_interval)
            .or(depends_on_low_power_peer.then_some(UPSTREAM_PROBE_DELAY))
    }

    fn get_expectation_deadline(&self, config: &TransportConfig) -> Option<Instant> {
        match self.expectation {
            Expectation::Nothing => Some(self.received_at + self.get_probe_delay(config)?),
            Expectation::Reply(sent_at) => Some(sent_at + self.stall_timeout),
            Expectation::Stalled(since) => {
                Some(since + self.stall_timeout * config.stall_grace_factor)
            }
        }
    }
}
