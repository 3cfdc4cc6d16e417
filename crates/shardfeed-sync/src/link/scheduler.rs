//! All links of a node: their timers, and which of them sends next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use shardfeed_core::Instant;

use super::uplink::{PROBE_BYTES, UplinkWindow};
use super::window::MIN_BACKHAUL_WINDOW_BYTES;
use super::{Link, LinkError, MAX_RECORD_PLAINTEXT_BYTES};
use crate::{LinkId, Priority, TokenBucket};

/// Interactive bytes above this rate wait for their turn like bulk bytes.
const INTERACTIVE_BYTES_PER_SECOND: u64 = 32 * 1024;
const INTERACTIVE_BURST_BYTES: u64 = 2 << 20;
/// Unacknowledged bytes stop counting against the uplink after this time, so that stalled peers
/// cannot hold the shared window.
const IN_FLIGHT_EXPIRY: Duration = Duration::from_millis(1500);
const MAX_TURN_BYTES: usize = 256 * 1024;
/// The share of `Queue::Backlogged`, which holds forwarded data, relative to `Queue::Requesting`.
const BACKLOGGED_WEIGHT: i64 = 6;

/// An output of [`EgressScheduler::poll_event`].
#[derive(Debug, PartialEq)]
pub enum EgressEvent {
    /// Write these bytes to the link's stream.
    Transmit(LinkId, Vec<u8>),
    /// The turn asked for with [`EgressScheduler::request_turn`] has come: queue bulk messages now.
    Turn(LinkId),
    /// The link failed and must be removed.
    Failed(LinkId, LinkError),
}

/// Where a link waits for its turn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Queue {
    /// Relay-to-relay links, which do not count against the uplink.
    Backhaul,
    /// Links with queued bulk messages.
    Backlogged,
    /// Links whose bulk messages are produced when their turn comes.
    Requesting,
}

struct ScheduledLink {
    link: Link,
    is_backhaul: bool,
    is_turn_requested: bool,
    is_waiting: [bool; 3],
    deadline: Instant,
    interactive_tokens: TokenBucket,
    /// Bulk bytes that count against the uplink, the stream offset of their end, and their expiry.
    in_flight_bytes: u64,
    in_flight_end: u64,
    in_flight_expiry: Instant,
    /// The stream offset of the end of the outstanding probe, and its send time.
    probe: Option<(u64, Instant)>,
}

impl ScheduledLink {
    fn write_records(
        &mut self,
        now: Instant,
        lowest_priority: Priority,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        while output.len() < MAX_TURN_BYTES
            && self
                .link
                .write_record(now, lowest_priority, MAX_RECORD_PLAINTEXT_BYTES, output)?
        {}
        Ok(())
    }

    fn select_queue(&self, now: Instant) -> Option<Queue> {
        let is_backlogged = [Priority::Interactive, Priority::CatchUp, Priority::File]
            .iter()
            .any(|priority| self.link.get_queued_bytes(*priority) > 0);
        if !(is_backlogged || self.is_turn_requested)
            || self.link.window.get_lowest_allowed_priority(now) != Some(Priority::File)
        {
            None
        } else if self.is_backhaul {
            Some(Queue::Backhaul)
        } else if is_backlogged {
            Some(Queue::Backlogged)
        } else {
            Some(Queue::Requesting)
        }
    }

    /// Reports acknowledged and expired bytes to `uplink`.
    fn release_in_flight_bytes(&mut self, now: Instant, uplink: &mut UplinkWindow) {
        let window = &self.link.window;
        let unacknowledged_bytes = self.in_flight_end.saturating_sub(window.acknowledged_bytes);
        let remaining_bytes = if now < self.in_flight_expiry {
            self.in_flight_bytes.min(unacknowledged_bytes)
        } else {
            0
        };
        uplink.set_link_bytes(&mut self.in_flight_bytes, remaining_bytes);
        if let Some((_, sent_at)) = self
            .probe
            .take_if(|(end, _)| *end <= window.acknowledged_bytes)
        {
            uplink.record_queueing_delay(
                (window.acknowledged_at - sent_at).saturating_sub(window.round_trip_time),
            );
        }
    }
}

/// Owns a node's links. Urgent messages leave at once; bulk messages take turns within one window
/// for the whole uplink.
pub struct EgressScheduler {
    links: BTreeMap<LinkId, Box<ScheduledLink>>,
    /// Links whose state may have changed since they were last examined.
    modified: BTreeSet<LinkId>,
    deadlines: BTreeSet<(Instant, LinkId)>,
    queues: [VecDeque<LinkId>; 3],
    /// Weighted bytes sent for `Queue::Backlogged` minus bytes sent for `Queue::Requesting`.
    balance_bytes: i64,
    current_turn: Option<(LinkId, Queue)>,
    uplink: UplinkWindow,
    bandwidth_limit: Option<TokenBucket>,
    bandwidth_deadline: Option<Instant>,
}

impl EgressScheduler {
    /// Creates a scheduler. Only control messages can exceed `max_bytes_per_second`.
    pub fn new(max_bytes_per_second: Option<u64>) -> Self {
        Self {
            links: BTreeMap::new(),
            modified: BTreeSet::new(),
            deadlines: BTreeSet::new(),
            queues: Default::default(),
            balance_bytes: 0,
            current_turn: None,
            uplink: UplinkWindow::default(),
            bandwidth_limit: max_bytes_per_second.map(|rate| TokenBucket::new(rate, rate / 10)),
            bandwidth_deadline: None,
        }
    }

    /// Adds a link.
    pub fn insert_link(&mut self, id: LinkId, link: Link) {
        let scheduled = ScheduledLink {
            link,
            is_backhaul: false,
            is_turn_requested: false,
            is_waiting: [false; 3],
            deadline: Instant::ZERO,
            interactive_tokens: TokenBucket::new(
                INTERACTIVE_BYTES_PER_SECOND,
                INTERACTIVE_BURST_BYTES,
            ),
            in_flight_bytes: 0,
            in_flight_end: 0,
            in_flight_expiry: Instant::ZERO,
            probe: None,
        };
        self.links.insert(id, Box::new(scheduled));
        self.modified.insert(id);
    }

    /// Removes a link and drops its queued messages.
    pub fn remove_link(&mut self, id: LinkId) {
        if let Some(mut scheduled) = self.links.remove(&id) {
            self.deadlines.remove(&(scheduled.deadline, id));
            self.uplink
                .set_link_bytes(&mut scheduled.in_flight_bytes, 0);
        }
    }

    /// Returns a link for inspection.
    pub fn get_link(&self, id: LinkId) -> Option<&Link> {
        self.links.get(&id).map(|scheduled| &scheduled.link)
    }

    /// Returns a link to pass it input or messages.
    pub fn get_link_mut(&mut self, id: LinkId) -> Option<&mut Link> {
        self.modify_link(id).map(|scheduled| &mut scheduled.link)
    }

    /// Exempts a link between two relays from the uplink window and the interactive rate limit.
    pub fn mark_backhaul(&mut self, id: LinkId) {
        if let Some(scheduled) = self.modify_link(id) {
            scheduled.is_backhaul = true;
            scheduled.link.window.min_window_bytes = MIN_BACKHAUL_WINDOW_BYTES;
        }
    }

    /// Whether [`mark_backhaul`](Self::mark_backhaul) was called for the link.
    pub fn is_backhaul(&self, id: LinkId) -> bool {
        self.links
            .get(&id)
            .is_some_and(|scheduled| scheduled.is_backhaul)
    }

    /// Asks for one [`EgressEvent::Turn`], so that bulk messages need not wait in memory.
    pub fn request_turn(&mut self, id: LinkId) {
        if let Some(scheduled) = self.modify_link(id) {
            scheduled.is_turn_requested = true;
        }
    }

    /// Returns when [`poll_event`](Self::poll_event) must be called even without new input.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines
            .first()
            .map(|(deadline, _)| *deadline)
            .into_iter()
            .chain(self.bandwidth_deadline)
            .min()
    }

    /// Runs expired timers and returns the next output.
    pub fn poll_event(&mut self, now: Instant) -> Option<EgressEvent> {
        loop {
            let mut output = Vec::new();
            let (id, result) = if let Some((id, queue)) = self.current_turn.take() {
                (id, self.write_bulk(now, id, queue, &mut output))
            } else if let Some(id) = self.modified.pop_first().or_else(|| self.pop_expired(now)) {
                (id, self.write_urgent(now, id, &mut output))
            } else {
                let (id, queue) = self.pop_waiting(now)?;
                let Some(scheduled) = self.modify_link(id) else {
                    continue;
                };
                scheduled.is_waiting[queue as usize] = false;
                let is_turn_requested =
                    queue != Queue::Backlogged && std::mem::take(&mut scheduled.is_turn_requested);
                self.current_turn = Some((id, queue));
                if is_turn_requested {
                    return Some(EgressEvent::Turn(id));
                }
                continue;
            };
            if let Err(error) = result {
                return Some(EgressEvent::Failed(id, error));
            }
            if !output.is_empty() {
                self.modified.insert(id);
                if let Some(limit) = &mut self.bandwidth_limit {
                    limit.consume_tokens(now, output.len() as u64);
                }
                return Some(EgressEvent::Transmit(id, output));
            }
        }
    }

    fn modify_link(&mut self, id: LinkId) -> Option<&mut ScheduledLink> {
        let scheduled = self.links.get_mut(&id)?;
        self.modified.insert(id);
        Some(scheduled)
    }

    fn pop_expired(&mut self, now: Instant) -> Option<LinkId> {
        self.deadlines
            .first()
            .filter(|(deadline, _)| *deadline <= now)?;
        self.deadlines.pop_first().map(|(_, id)| id)
    }

    fn pop_waiting(&mut self, now: Instant) -> Option<(LinkId, Queue)> {
        self.bandwidth_deadline = self
            .bandwidth_limit
            .as_ref()
            .filter(|limit| !limit.has_tokens(now))
            .map(TokenBucket::get_refill_deadline);
        let order: &[Queue] = match (
            self.bandwidth_deadline,
            self.uplink.is_open(),
            self.balance_bytes > 0,
        ) {
            (Some(_), ..) => &[],
            (None, false, _) => &[Queue::Backhaul],
            (None, true, false) => &[Queue::Backhaul, Queue::Backlogged, Queue::Requesting],
            (None, true, true) => &[Queue::Backhaul, Queue::Requesting, Queue::Backlogged],
        };
        order
            .iter()
            .find_map(|queue| Some((self.queues[*queue as usize].pop_front()?, *queue)))
    }

    /// Sends what need not wait for a turn, then updates the link's queue and deadline.
    fn write_urgent(
        &mut self,
        now: Instant,
        id: LinkId,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let Some(scheduled) = self.links.get_mut(&id) else {
            return Ok(());
        };
        scheduled.link.handle_timeout(now)?;
        scheduled.release_in_flight_bytes(now, &mut self.uplink);

        let is_interactive_allowed = (scheduled.is_backhaul
            || scheduled.interactive_tokens.has_tokens(now))
            && self
                .bandwidth_limit
                .as_ref()
                .is_none_or(|limit| limit.has_tokens(now));
        if is_interactive_allowed {
            scheduled.write_records(now, Priority::Interactive, output)?;
            scheduled
                .interactive_tokens
                .consume_tokens(now, output.len() as u64);
        } else {
            scheduled.write_records(now, Priority::Control, output)?;
        }

        let queue = scheduled.select_queue(now);
        let request_queue = (queue == Some(Queue::Backlogged)
            && scheduled.is_turn_requested
            && scheduled.link.get_queued_bytes(Priority::CatchUp) < MAX_TURN_BYTES)
            .then_some(Queue::Requesting);
        for queue in queue.into_iter().chain(request_queue) {
            if !std::mem::replace(&mut scheduled.is_waiting[queue as usize], true) {
                self.queues[queue as usize].push_back(id);
            }
        }

        let mut deadline = scheduled.link.poll_timeout();
        if scheduled.in_flight_bytes > 0 {
            deadline = deadline.min(scheduled.in_flight_expiry);
        }
        self.deadlines.remove(&(scheduled.deadline, id));
        self.deadlines.insert((deadline, id));
        scheduled.deadline = deadline;
        Ok(())
    }

    fn write_bulk(
        &mut self,
        now: Instant,
        id: LinkId,
        queue: Queue,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let Some(scheduled) = self.links.get_mut(&id) else {
            return Ok(());
        };
        if queue == Queue::Backhaul {
            return scheduled.write_records(now, Priority::File, output);
        }
        let start = scheduled.link.window.sent_bytes;
        let can_probe = scheduled.in_flight_end <= scheduled.link.window.acknowledged_bytes
            && scheduled.link.get_queued_bytes(Priority::CatchUp)
                + scheduled.link.get_queued_bytes(Priority::File)
                > 0;
        if can_probe
            && self.uplink.start_probe(now)
            && scheduled
                .link
                .write_record(now, Priority::File, PROBE_BYTES, output)?
        {
            scheduled.probe = Some((scheduled.link.window.sent_bytes, now));
        }
        scheduled.write_records(now, Priority::File, output)?;
        let sent_bytes = scheduled.link.window.sent_bytes - start;
        if sent_bytes > 0 {
            let in_flight_bytes = scheduled.in_flight_bytes + sent_bytes;
            self.uplink
                .set_link_bytes(&mut scheduled.in_flight_bytes, in_flight_bytes);
            scheduled.in_flight_end = start + sent_bytes;
            scheduled.in_flight_expiry = now + IN_FLIGHT_EXPIRY;
            let change = if queue == Queue::Backlogged {
                sent_bytes as i64 / BACKLOGGED_WEIGHT
            } else {
                -(sent_bytes as i64)
            };
            self.balance_bytes = (self.balance_bytes + change)
                .clamp(-(MAX_TURN_BYTES as i64), MAX_TURN_BYTES as i64);
        }
        Ok(())
    }
}
