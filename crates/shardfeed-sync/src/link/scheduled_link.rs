//! One link with the state that the scheduler keeps for it.

use std::time::Duration;

use shardfeed_core::Instant;

use super::heartbeat::Heartbeat;
use super::uplink::UplinkWindow;
use super::{Link, LinkError};
use crate::{Priority, TokenBucket};

pub(super) const MAX_TURN_BYTES: usize = 256 * 1024;
/// Interactive bytes above this rate wait for their turn like bulk bytes.
const INTERACTIVE_BYTES_PER_SECOND: u64 = 32 * 1024;
const INTERACTIVE_BURST_BYTES: u64 = 2 << 20;
/// Catch-up messages that add up to no more than this need no turn. They are requests and replies
/// on which a circuit's next round trip depends.
const MAX_UNSCHEDULED_BULK_BYTES: usize = 512;
/// Unacknowledged bytes stop counting against the uplink after this time, so that stalled peers
/// cannot hold the shared window.
const IN_FLIGHT_EXPIRY: Duration = Duration::from_millis(1500);

/// Where a link waits for its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Queue {
    /// Relay-to-relay links, which do not count against the uplink.
    Backhaul,
    /// Links with queued bulk messages.
    Backlogged,
    /// Links whose bulk messages are produced when their turn comes.
    Requesting,
}

/// Sent bytes whose acknowledgement is timed.
struct TimedRange {
    /// The stream offset of their end.
    end: u64,
    byte_count: u64,
    sent_at: Instant,
}

pub(super) struct ScheduledLink {
    pub(super) link: Link,
    pub(super) is_backhaul: bool,
    pub(super) is_turn_requested: bool,
    /// Whether a turn is requested for when the link is not saturated.
    pub(super) is_spare_turn_requested: bool,
    /// Whether the link is in the scheduler's list of links to examine.
    pub(super) is_modified: bool,
    /// Whether it is in each [`Queue`].
    pub(super) is_waiting: [bool; 3],
    /// The link's entry in the scheduler's timers. It may be earlier than necessary.
    pub(super) deadline: Option<Instant>,
    interactive_tokens: TokenBucket,
    /// Used only on backhaul links.
    pub(super) heartbeat: Heartbeat,
    /// Bulk bytes that count against the uplink, the stream offset of their end, and their expiry.
    pub(super) in_flight_bytes: u64,
    in_flight_end: u64,
    in_flight_expiry: Instant,
    /// The acknowledged bytes that the uplink has been told of.
    reported_bytes: u64,
    flight: Option<TimedRange>,
    probe: Option<TimedRange>,
    is_calibrated: bool,
}

impl ScheduledLink {
    pub(super) fn new(link: Link) -> Self {
        Self {
            link,
            is_backhaul: false,
            is_turn_requested: false,
            is_spare_turn_requested: false,
            is_modified: false,
            is_waiting: [false; 3],
            deadline: None,
            interactive_tokens: TokenBucket::new(
                INTERACTIVE_BYTES_PER_SECOND,
                INTERACTIVE_BURST_BYTES,
            ),
            heartbeat: Heartbeat::default(),
            in_flight_bytes: 0,
            in_flight_end: 0,
            in_flight_expiry: Instant::ZERO,
            reported_bytes: 0,
            flight: None,
            probe: None,
            is_calibrated: false,
        }
    }

    /// Writes the messages that need no turn; only control messages unless `has_bandwidth`.
    pub(super) fn write_urgent(
        &mut self,
        now: Instant,
        has_bandwidth: bool,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        if self.is_backhaul {
            self.heartbeat.check_link(now, &mut self.link, output)?;
        }
        if !has_bandwidth || !(self.is_backhaul || self.interactive_tokens.has_tokens(now)) {
            return self.write_records(now, Priority::Control, false, output);
        }
        let lowest_priority = match self.link.get_queued_bytes(Priority::CatchUp) {
            1..=MAX_UNSCHEDULED_BULK_BYTES => Priority::CatchUp,
            _ => Priority::Interactive,
        };
        self.write_records(now, lowest_priority, false, output)?;
        self.interactive_tokens
            .consume_tokens(now, output.len() as u64);
        Ok(())
    }

    /// Writes one turn's messages. They count against `uplink`, if any.
    pub(super) fn write_bulk(
        &mut self,
        now: Instant,
        uplink: Option<&mut UplinkWindow>,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let start = self.link.window.sent_bytes;
        self.write_records(now, Priority::File, uplink.is_some(), output)?;
        let end = self.link.window.sent_bytes;
        if let Some(uplink) = uplink.filter(|_| end > start) {
            let in_flight_bytes = self.in_flight_bytes + end - start;
            uplink.set_link_bytes(&mut self.in_flight_bytes, in_flight_bytes);
            self.in_flight_end = end;
            self.in_flight_expiry = now + IN_FLIGHT_EXPIRY;
            self.flight.get_or_insert(TimedRange {
                end,
                byte_count: end - start,
                sent_at: now,
            });
        }
        Ok(())
    }

    /// Writes a probe if `uplink` needs one and no bulk bytes would delay it.
    pub(super) fn write_probe(
        &mut self,
        now: Instant,
        uplink: &mut UplinkWindow,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        // Delays are measured against the fastest sample, so the first one precedes any bulk.
        if self.link.is_established() && !std::mem::replace(&mut self.is_calibrated, true) {
            return self.link.write_acknowledgement_request(now, output);
        }
        let is_idle = (1..=self.link.window.acknowledged_bytes).contains(&self.in_flight_end);
        if is_idle && self.probe.is_none() && uplink.start_probe(now) {
            self.link.write_acknowledgement_request(now, output)?;
            self.probe = Some(TimedRange {
                end: self.link.window.sent_bytes,
                byte_count: 0,
                sent_at: now,
            });
        }
        Ok(())
    }

    fn write_records(
        &mut self,
        now: Instant,
        lowest_priority: Priority,
        requests_acknowledgement: bool,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        while output.len() < MAX_TURN_BYTES
            && self
                .link
                .write_record(now, lowest_priority, requests_acknowledgement, output)?
        {}
        Ok(())
    }

    /// Returns the queues in which the link should wait.
    pub(super) fn select_queues(&self, now: Instant) -> &'static [Queue] {
        let is_backlogged = [Priority::Interactive, Priority::CatchUp, Priority::File]
            .iter()
            .any(|priority| self.link.get_queued_bytes(*priority) > 0);
        if !(is_backlogged || self.is_turn_requested)
            || self.link.window.get_lowest_allowed_priority(now) != Some(Priority::File)
        {
            &[]
        } else if self.is_backhaul {
            &[Queue::Backhaul]
        } else if !is_backlogged {
            &[Queue::Requesting]
        } else if self.is_turn_requested
            && self.link.get_queued_bytes(Priority::CatchUp) < MAX_TURN_BYTES
        {
            &[Queue::Backlogged, Queue::Requesting]
        } else {
            &[Queue::Backlogged]
        }
    }

    /// Reports acknowledged and expired bytes, and their delays, to `uplink`.
    pub(super) fn release_in_flight_bytes(&mut self, now: Instant, uplink: &mut UplinkWindow) {
        let window = &mut self.link.window;
        let acknowledged_bytes = window.acknowledged_bytes;
        let reported_bytes = std::mem::replace(&mut self.reported_bytes, acknowledged_bytes);
        if !self.is_backhaul {
            uplink
                .pacer
                .record_delivered(now, acknowledged_bytes - reported_bytes);
        }
        let unacknowledged_bytes = self.in_flight_end.saturating_sub(acknowledged_bytes);
        let remaining_bytes = if now < self.in_flight_expiry {
            self.in_flight_bytes.min(unacknowledged_bytes)
        } else {
            0
        };
        uplink.set_link_bytes(&mut self.in_flight_bytes, remaining_bytes);
        let is_acknowledged = |range: &mut TimedRange| range.end <= acknowledged_bytes;
        if let Some(probe) = self.probe.take_if(is_acknowledged) {
            uplink.record_probe(window.measure_delay(probe.sent_at));
        }
        if let Some(flight) = self.flight.take_if(is_acknowledged) {
            uplink.record_flight(
                flight.sent_at,
                flight.byte_count,
                window.measure_delay(flight.sent_at),
            );
        }
    }

    /// Returns when the link must be examined even without input.
    pub(super) fn poll_timeout(&self) -> Instant {
        let expiry = (self.in_flight_bytes > 0).then_some(self.in_flight_expiry);
        let heartbeat = self.heartbeat.poll_timeout().filter(|_| self.is_backhaul);
        expiry
            .into_iter()
            .chain(heartbeat)
            .fold(self.link.poll_timeout(), Instant::min)
    }
}
