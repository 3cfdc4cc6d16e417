//! All links of a node: their timers, and which of them sends next.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use shardfeed_core::Instant;

use super::scheduled_link::{MAX_TURN_BYTES, Queue, ScheduledLink};
use super::uplink::UplinkWindow;
use super::window::MIN_BACKHAUL_WINDOW_BYTES;
use super::{Link, LinkError};
use crate::{LinkId, TokenBucket};

/// A node with no more links than this has no uplink window. The links' own windows bound its queue.
const MAX_UNMANAGED_LINK_COUNT: usize = 16;
/// The share of `Queue::Backlogged`, which holds forwarded data, relative to `Queue::Requesting`.
const BACKLOGGED_WEIGHT: i64 = 6;

/// An output of [`EgressScheduler::poll_event`].
#[derive(Debug, PartialEq)]
pub enum EgressEvent {
    /// Write these bytes to the link's stream.
    Transmit(LinkId, Vec<u8>),
    /// The turn asked for with [`EgressScheduler::request_turn`] has come: queue bulk messages now.
    Turn(LinkId),
    /// Whether a backhaul link has stopped answering. It is reported on change.
    Stalled(LinkId, bool),
    /// The link failed and must be removed.
    Failed(LinkId, LinkError),
}

/// Owns a node's links. Urgent messages leave at once; bulk messages take turns within one window
/// for the whole uplink.
pub struct EgressScheduler {
    links: BTreeMap<LinkId, Box<ScheduledLink>>,
    /// Links whose state may have changed since they were last examined.
    modified: VecDeque<LinkId>,
    deadlines: BTreeSet<(Instant, LinkId)>,
    queues: [VecDeque<LinkId>; 3],
    /// Weighted bytes sent for `Queue::Backlogged` minus bytes sent for `Queue::Requesting`.
    balance_bytes: i64,
    current_turn: Option<(LinkId, Queue)>,
    are_turns_paused: bool,
    uplink: UplinkWindow,
    bandwidth_limit: Option<TokenBucket>,
    /// When the links that wait for a rate limit may continue.
    bandwidth_deadline: Option<Instant>,
    pending_event: Option<EgressEvent>,
}

impl EgressScheduler {
    /// Creates a scheduler. Only control messages can exceed `max_bytes_per_second`.
    pub fn new(max_bytes_per_second: Option<u64>) -> Self {
        Self {
            links: BTreeMap::new(),
            modified: VecDeque::new(),
            deadlines: BTreeSet::new(),
            queues: Default::default(),
            balance_bytes: 0,
            current_turn: None,
            are_turns_paused: false,
            uplink: UplinkWindow::default(),
            bandwidth_limit: max_bytes_per_second.map(|rate| TokenBucket::new(rate, rate / 10)),
            bandwidth_deadline: None,
            pending_event: None,
        }
    }

    /// Adds a link.
    pub fn insert_link(&mut self, id: LinkId, link: Link) {
        self.links.insert(id, Box::new(ScheduledLink::new(link)));
        self.modify_link(id);
    }

    /// Removes a link and drops its queued messages.
    pub fn remove_link(&mut self, id: LinkId) {
        if let Some(mut scheduled) = self.links.remove(&id) {
            if let Some(deadline) = scheduled.deadline {
                self.deadlines.remove(&(deadline, id));
            }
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

    /// Like [`request_turn`](Self::request_turn), but waits while [`Link::is_saturated`].
    pub fn request_spare_turn(&mut self, id: LinkId) {
        if let Some(scheduled) = self.modify_link(id) {
            scheduled.is_spare_turn_requested = true;
        }
    }

    /// While set, links other than backhaul get no [`EgressEvent::Turn`]. Queued messages still leave.
    pub fn set_turns_paused(&mut self, is_paused: bool) {
        self.are_turns_paused = is_paused;
    }

    /// Holds back other links' bulk data for a moment if it would slow a large interactive transfer on `id`.
    pub fn prioritize_transfer(&mut self, now: Instant, id: LinkId) {
        if !self.is_backhaul(id) {
            self.uplink.yield_to_transfer(now);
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
            if self.pending_event.is_some() {
                return self.pending_event.take();
            }
            let mut output = Vec::new();
            let is_bulk = self.current_turn.is_some();
            let (id, result) = if let Some((id, queue)) = self.current_turn.take() {
                (id, self.write_bulk(now, id, queue, &mut output))
            } else if let Some(id) = self.modified.pop_front().or_else(|| self.pop_expired(now)) {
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
                if output.len() >= MAX_TURN_BYTES {
                    self.modify_link(id);
                }
                if self.uplink.pacer.is_pacing(now) && !self.is_backhaul(id) {
                    self.uplink
                        .pacer
                        .record_sent(now, output.len() as u64, is_bulk);
                }
                if let Some(limit) = &mut self.bandwidth_limit {
                    limit.consume_tokens(now, output.len() as u64);
                }
                return Some(EgressEvent::Transmit(id, output));
            }
        }
    }

    fn modify_link(&mut self, id: LinkId) -> Option<&mut ScheduledLink> {
        let scheduled = self.links.get_mut(&id)?;
        if !std::mem::replace(&mut scheduled.is_modified, true) {
            self.modified.push_back(id);
        }
        Some(scheduled)
    }

    fn pop_expired(&mut self, now: Instant) -> Option<LinkId> {
        self.deadlines
            .first()
            .filter(|(deadline, _)| *deadline <= now)?;
        let (_, id) = self.deadlines.pop_first()?;
        self.links.get_mut(&id)?.deadline = None;
        Some(id)
    }

    fn has_uplink_window(&self) -> bool {
        self.links.len() > MAX_UNMANAGED_LINK_COUNT
    }

    fn pop_waiting(&mut self, now: Instant) -> Option<(LinkId, Queue)> {
        self.bandwidth_deadline = self
            .bandwidth_limit
            .as_ref()
            .filter(|limit| !limit.has_tokens(now))
            .map(TokenBucket::get_refill_deadline);
        if self.bandwidth_deadline.is_some() {
            return None;
        }
        let order = if self.balance_bytes > 0 {
            [Queue::Backhaul, Queue::Requesting, Queue::Backlogged]
        } else {
            [Queue::Backhaul, Queue::Backlogged, Queue::Requesting]
        };
        let queue = order
            .into_iter()
            .filter(|queue| !(self.are_turns_paused && *queue == Queue::Requesting))
            .find(|queue| !self.queues[*queue as usize].is_empty())?;
        if queue != Queue::Backhaul {
            self.bandwidth_deadline = self.uplink.pacer.get_blocked_until(now);
            if self.bandwidth_deadline.is_some() || !self.uplink.admit_flight(now, self.links.len())
            {
                return None;
            }
        }
        Some((self.queues[queue as usize].pop_front()?, queue))
    }

    /// Sends what need not wait for a turn, then updates the link's queues and deadline.
    fn write_urgent(
        &mut self,
        now: Instant,
        id: LinkId,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let has_uplink_window = self.has_uplink_window();
        let Some(scheduled) = self.links.get_mut(&id) else {
            return Ok(());
        };
        scheduled.is_modified = false;
        scheduled.link.handle_timeout(now)?;
        scheduled.release_in_flight_bytes(now, &mut self.uplink);

        let has_bandwidth = self
            .bandwidth_limit
            .as_ref()
            .is_none_or(|limit| limit.has_tokens(now));
        let was_stalled = scheduled.heartbeat.is_stalled;
        scheduled.write_urgent(now, has_bandwidth, output)?;
        if scheduled.heartbeat.is_stalled != was_stalled {
            self.pending_event = Some(EgressEvent::Stalled(id, !was_stalled));
        }
        if has_uplink_window && !scheduled.is_backhaul {
            scheduled.write_probe(now, &mut self.uplink, output)?;
        }

        if scheduled.is_spare_turn_requested && !scheduled.link.is_saturated(now) {
            scheduled.is_spare_turn_requested = false;
            scheduled.is_turn_requested = true;
        }
        for queue in scheduled.select_queues(now) {
            if !std::mem::replace(&mut scheduled.is_waiting[*queue as usize], true) {
                self.queues[*queue as usize].push_back(id);
            }
        }

        // Nearly every record postpones the deadline. An early timer costs less than moving it each time.
        let deadline = scheduled.poll_timeout();
        if scheduled
            .deadline
            .is_none_or(|previous| deadline < previous)
        {
            if let Some(previous) = scheduled.deadline.replace(deadline) {
                self.deadlines.remove(&(previous, id));
            }
            self.deadlines.insert((deadline, id));
        }
        Ok(())
    }

    fn write_bulk(
        &mut self,
        now: Instant,
        id: LinkId,
        queue: Queue,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let is_counted = self.has_uplink_window() && queue != Queue::Backhaul;
        let Some(scheduled) = self.links.get_mut(&id) else {
            return Ok(());
        };
        scheduled.write_bulk(now, is_counted.then_some(&mut self.uplink), output)?;
        let change = match queue {
            Queue::Backhaul => 0,
            Queue::Backlogged => output.len() as i64 / BACKLOGGED_WEIGHT,
            Queue::Requesting => -(output.len() as i64),
        };
        self.balance_bytes =
            (self.balance_bytes + change).clamp(-(MAX_TURN_BYTES as i64), MAX_TURN_BYTES as i64);
        Ok(())
    }
}
