//! All links of a node: their timers, and which of them sends next.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use hashlink::DefaultHashBuilder;
use shardfeed_core::Instant;

use super::frame::PRIORITIES;
use super::transfer::TransferTracker;
use super::uplink::{LinkShare, UplinkLoad, UplinkWindow};
use super::{Link, LinkError, TransportConfig};
use crate::{LinkId, Priority, Scheduler, TokenBucket};

/// Under a bandwidth limit, the backlog for other relays gets this many times the share of that for devices.
const LIMITED_BACKHAUL_FACTOR: u16 = 2;

/// What produces backlog on demand, so that it need not wait in a link's memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Producer {
    /// The router.
    Router,
    /// The link's sync session.
    Session,
}

/// Only the oldest links are probed. A delay counts from the link's fastest sample, and a link that came up
/// in a rush, or is seldom probed, has no fast one.
const PROBED_LINK_COUNT: usize = 64;
const PRODUCERS: [Producer; 2] = [Producer::Router, Producer::Session];

/// An output of [`EgressScheduler::poll_event`].
#[derive(Debug, PartialEq)]
pub enum EgressEvent {
    /// Write these bytes to the link's stream.
    Transmit(LinkId, Vec<u8>),
    /// A requested turn has come. Queue backlog, and report it to [`EgressScheduler::charge_turn`].
    Turn(LinkId, Producer),
    /// Whether the link has stopped answering. It is reported on change.
    Stalled(LinkId, bool),
    /// The link failed and must be removed.
    Failed(LinkId, LinkError),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Work {
    Send(Priority),
    Produce(Producer),
    /// A further turn of the router, whose last one was full.
    Continue,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Class {
    work: Work,
    /// Links between relays do not share the uplink.
    is_backhaul: bool,
}

struct ScheduledLink {
    link: Link,
    is_backhaul: bool,
    /// By [`Producer`].
    is_turn_requested: [bool; 2],
    /// Whether the router filled its last turn.
    is_continuing: bool,
    /// The router's bytes minus the session's, each divided by its weight, while both have backlog.
    producer_balance: i64,
    /// Whether the link is in the list of links to examine.
    is_modified: bool,
    is_stall_reported: bool,
    has_baseline_delay: bool,
    /// The link's entry in the timers. It may be earlier than necessary.
    deadline: Option<Instant>,
    share: LinkShare,
    transfers: TransferTracker,
}

impl ScheduledLink {
    fn classify_turn(&self, producer: Producer) -> Class {
        let work = match producer {
            Producer::Router if self.is_continuing => Work::Continue,
            _ => Work::Produce(producer),
        };
        Class {
            work,
            is_backhaul: self.is_backhaul,
        }
    }
}

/// Owns a node's links and shares its uplink among them, by class of work and then by link.
pub struct EgressScheduler {
    config: Arc<TransportConfig>,
    /// This node allocates the ids, so their hash need not resist chosen keys.
    links: HashMap<LinkId, Box<ScheduledLink>, DefaultHashBuilder>,
    /// Links whose state may have changed since they were last examined.
    modified: VecDeque<LinkId>,
    deadlines: BTreeSet<(Instant, LinkId)>,
    scheduler: Scheduler<Class, LinkId>,
    are_sessions_paused: bool,
    uplink: UplinkWindow,
    /// The links that share the uplink, and some that were removed.
    probe_order: VecDeque<LinkId>,
    bandwidth_limit: Option<TokenBucket>,
    /// When the links that wait for the bandwidth limit may continue.
    bandwidth_deadline: Option<Instant>,
}

impl EgressScheduler {
    /// Creates a scheduler without links. Only handshakes and acknowledgements can exceed `max_bytes_per_second`.
    pub fn new(config: Arc<TransportConfig>, max_bytes_per_second: Option<u64>) -> Self {
        let sending =
            PRIORITIES.map(|priority| (Work::Send(priority), config.get_weight(priority)));
        let producing = [
            (Work::Produce(Producer::Router), config.router_weight),
            (Work::Produce(Producer::Session), config.session_weight),
            (Work::Continue, config.continuation_weight),
        ];
        let weights = sending
            .into_iter()
            .chain(producing)
            .flat_map(|(work, weight)| {
                // Under one limit for all links, another relay's devices wait for what its link carries.
                let factor = match (work, max_bytes_per_second) {
                    (Work::Produce(_) | Work::Send(Priority::CatchUp), Some(_)) => {
                        LIMITED_BACKHAUL_FACTOR
                    }
                    _ => 1,
                };
                [(true, weight * factor), (false, weight)]
                    .map(|(is_backhaul, weight)| (Class { work, is_backhaul }, weight))
            });
        Self {
            links: HashMap::default(),
            modified: VecDeque::new(),
            deadlines: BTreeSet::new(),
            scheduler: Scheduler::new(config.quantum_bytes, weights),
            are_sessions_paused: false,
            uplink: UplinkWindow::new(&config, max_bytes_per_second),
            probe_order: VecDeque::new(),
            bandwidth_limit: max_bytes_per_second.map(|rate| TokenBucket::new(rate, rate / 10)),
            bandwidth_deadline: None,
            config,
        }
    }

    /// Returns the tuning values, which each new [`Link`] shares.
    pub fn get_config(&self) -> &Arc<TransportConfig> {
        &self.config
    }

    /// Adds a link.
    pub fn insert_link(&mut self, id: LinkId, link: Link) {
        let scheduled = ScheduledLink {
            link,
            is_backhaul: false,
            is_turn_requested: [false; 2],
            is_continuing: false,
            producer_balance: 0,
            is_modified: false,
            is_stall_reported: false,
            has_baseline_delay: false,
            deadline: None,
            share: LinkShare::default(),
            transfers: TransferTracker::default(),
        };
        self.links.insert(id, Box::new(scheduled));
        self.uplink.set_link_count(self.links.len(), &self.config);
        self.modify_link(id);
    }

    /// Removes a link and drops its queued messages.
    pub fn remove_link(&mut self, id: LinkId) {
        if let Some(scheduled) = self.links.remove(&id) {
            if let Some(deadline) = scheduled.deadline {
                self.deadlines.remove(&(deadline, id));
            }
            self.scheduler.remove_peer(id);
            if self.probe_order.len() > 2 * self.links.len() {
                self.probe_order.retain(|id| self.links.contains_key(id));
            }
            self.uplink.remove_share(&scheduled.share);
            self.uplink.set_link_count(self.links.len(), &self.config);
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

    /// Returns the links among `ids` in the order of their ids, to pass them input at the same time.
    pub fn list_links_mut(&mut self, ids: &BTreeSet<LinkId>) -> Vec<(LinkId, &mut Link)> {
        ids.iter().for_each(|id| _ = self.modify_link(*id));
        let modified = (self.links.iter_mut()).filter(|(id, _)| ids.contains(id));
        let mut links = Vec::from_iter(modified.map(|(id, scheduled)| (*id, &mut scheduled.link)));
        links.sort_unstable_by_key(|(id, _)| *id);
        links
    }

    /// Exempts a link between two relays from the uplink window, and gives it a heartbeat.
    pub fn mark_backhaul(&mut self, id: LinkId) {
        let min_window_bytes = self.config.min_backhaul_window_bytes;
        if let Some(scheduled) = self.modify_link(id) {
            scheduled.is_backhaul = true;
            scheduled.link.window.set_min_bytes(min_window_bytes);
            scheduled.link.set_heartbeat(true);
        }
    }

    /// Whether [`mark_backhaul`](Self::mark_backhaul) was called for the link.
    pub fn is_backhaul(&self, id: LinkId) -> bool {
        self.links
            .get(&id)
            .is_some_and(|scheduled| scheduled.is_backhaul)
    }

    /// Asks for one [`EgressEvent::Turn`]. It comes when the link can send at once.
    pub fn request_turn(&mut self, id: LinkId, producer: Producer) {
        if let Some(scheduled) = self.modify_link(id) {
            scheduled.is_turn_requested[producer as usize] = true;
        }
    }

    /// Charges the bytes that `producer` queued in its turn.
    pub fn charge_turn(&mut self, id: LinkId, producer: Producer, byte_count: usize) {
        if let Some(scheduled) = self.links.get_mut(&id) {
            let change = match producer {
                Producer::Router => byte_count as i64 / i64::from(self.config.router_weight.max(1)),
                Producer::Session => {
                    -(byte_count as i64) / i64::from(self.config.session_weight.max(1))
                }
            };
            let limit = self.config.turn_bytes as i64;
            let is_contended = scheduled.is_turn_requested[1 - producer as usize];
            scheduled.producer_balance = if is_contended {
                (scheduled.producer_balance + change).clamp(-limit, limit)
            } else {
                0
            };
            let class = scheduled.classify_turn(producer);
            if producer == Producer::Router {
                scheduled.is_continuing = byte_count >= self.config.turn_bytes;
            }
            self.scheduler.charge(class, id, byte_count);
        }
    }

    /// Counts the turns of backlog that wait for the uplink.
    pub fn count_waiting_turns(&self) -> usize {
        let works = PRODUCERS
            .map(Work::Produce)
            .into_iter()
            .chain([Work::Continue]);
        works
            .map(|work| {
                self.scheduler.count_items(Class {
                    work,
                    is_backhaul: false,
                })
            })
            .sum()
    }

    /// Returns the load of the uplink. A waiting turn counts as a full one.
    pub fn get_uplink_load(&self) -> UplinkLoad {
        let waiting_bytes = self.count_waiting_turns() * self.config.turn_bytes;
        let session_turn_count = self.scheduler.count_items(Class {
            work: Work::Produce(Producer::Session),
            is_backhaul: false,
        });
        let session_bytes = session_turn_count * self.config.turn_bytes;
        (self.uplink).get_load(waiting_bytes as u64, session_bytes as u64)
    }

    /// While set, sessions get no turn except on backhaul links.
    pub fn set_sessions_paused(&mut self, is_paused: bool) {
        self.are_sessions_paused = is_paused;
    }

    /// Returns when [`poll_event`](Self::poll_event) must be called even without new input.
    pub fn poll_timeout(&self) -> Option<Instant> {
        let link_deadline = self.deadlines.first().map(|(deadline, _)| *deadline);
        [
            link_deadline,
            self.bandwidth_deadline,
            self.uplink.poll_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Runs expired timers and returns the next output.
    pub fn poll_event(&mut self, now: Instant) -> Option<EgressEvent> {
        loop {
            let mut output = Vec::new();
            let (id, result) =
                if let Some(id) = self.modified.pop_front().or_else(|| self.pop_expired(now)) {
                    (id, self.examine_link(now, id, &mut output))
                } else if let Some(id) = self.select_probed_link(now) {
                    (id, self.write_probe(now, id, &mut output))
                } else {
                    let (class, id) = self.pop_work(now)?;
                    let scheduled = self.modify_link(id)?;
                    let mut start_turn = |producer: Producer| {
                        scheduled.is_turn_requested[producer as usize] = false;
                        Some(EgressEvent::Turn(id, producer))
                    };
                    match class.work {
                        Work::Produce(producer) => return start_turn(producer),
                        Work::Continue => return start_turn(Producer::Router),
                        Work::Send(priority) => {
                            let result = self.write_turn(now, id, priority, &mut output);
                            self.scheduler.charge(class, id, output.len());
                            (id, result)
                        }
                    }
                };
            if let Err(error) = result {
                return Some(EgressEvent::Failed(id, error));
            }
            if !output.is_empty() {
                if let Some(limit) = &mut self.bandwidth_limit {
                    limit.consume_tokens(now, output.len() as u64);
                }
                self.modify_link(id);
                return Some(EgressEvent::Transmit(id, output));
            }
            if let Some(scheduled) = self.links.get_mut(&id)
                && scheduled.link.is_stalled() != scheduled.is_stall_reported
            {
                scheduled.is_stall_reported ^= true;
                return Some(EgressEvent::Stalled(id, scheduled.is_stall_reported));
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

    /// Returns an idle link if a probe is due.
    fn select_probed_link(&mut self, now: Instant) -> Option<LinkId> {
        if !self.uplink.start_probe(now, &self.config) {
            return None;
        }
        let is_idle = |id| {
            (self.links.get(id)).is_some_and(|scheduled| {
                !scheduled.is_backhaul
                    && !scheduled.link.is_low_power()
                    && scheduled.share.is_idle(&scheduled.link.window)
            })
        };
        let index = self.probe_order.iter().position(is_idle)?;
        let id = self.probe_order.remove(index)?;
        let last_index = (index + PROBED_LINK_COUNT - 1).min(self.probe_order.len());
        self.probe_order.insert(last_index, id);
        Some(id)
    }

    fn write_probe(
        &mut self,
        now: Instant,
        id: LinkId,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        if let Some(ScheduledLink { link, share, .. }) = self.modify_link(id) {
            link.request_acknowledgement();
            link.write_record(now, None, output)?;
            share.record_probe(now, &link.window);
        }
        Ok(())
    }

    fn has_uplink_window(&self) -> bool {
        self.links.len() > self.config.max_unmanaged_link_count
    }

    fn has_bandwidth(&self, now: Instant) -> bool {
        self.bandwidth_limit
            .as_ref()
            .is_none_or(|limit| limit.has_tokens(now))
    }

    fn pop_work(&mut self, now: Instant) -> Option<(Class, LinkId)> {
        self.bandwidth_deadline = None;
        if !self.has_bandwidth(now) {
            self.bandwidth_deadline = self
                .bandwidth_limit
                .as_ref()
                .map(TokenBucket::get_refill_deadline);
            return None;
        }
        let (is_open, is_open_for_backlog) = (
            self.uplink.is_open(),
            self.uplink.is_open_for_backlog(now, &self.config),
        );
        let (class, id, ()) = self.scheduler.pop_where(|class| match class.work {
            _ if class.is_backhaul => true,
            Work::Send(Priority::Control | Priority::Interactive) => is_open,
            Work::Produce(Producer::Session) if self.are_sessions_paused => false,
            _ => is_open_for_backlog,
        })?;
        Some((class, id))
    }

    /// Runs the link's timers, sends what need not wait for a turn, and queues the link for the rest.
    fn examine_link(
        &mut self,
        now: Instant,
        id: LinkId,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let (has_uplink_window, has_bandwidth) =
            (self.has_uplink_window(), self.has_bandwidth(now));
        let Some(scheduled) = self.links.get_mut(&id).map(Box::as_mut) else {
            return Ok(());
        };
        let turn_classes = PRODUCERS.map(|producer| scheduled.classify_turn(producer));
        let ScheduledLink {
            link,
            share,
            is_backhaul,
            ..
        } = scheduled;
        scheduled.is_modified = false;
        link.handle_timeout(now)?;
        self.uplink
            .release_bytes(now, share, &mut link.window, &self.config);

        // Delays are measured against the fastest sample, so the first one precedes any backlog.
        if has_uplink_window
            && !*is_backhaul
            && link.is_established()
            && !scheduled.has_baseline_delay
        {
            scheduled.has_baseline_delay = true;
            self.probe_order.push_back(id);
            link.request_acknowledgement();
        }
        let unscheduled_priority = link
            .lanes
            .find_lowest_priority_within(self.config.max_unscheduled_bytes);
        link.write_record(now, unscheduled_priority.filter(|_| has_bandwidth), output)?;

        if link.is_established() && link.window.is_open(now, &self.config) {
            let sending = PRIORITIES
                .into_iter()
                .filter(|priority| link.get_queued_bytes(*priority) > 0);
            let is_held_back = !*is_backhaul
                && scheduled
                    .transfers
                    .holds_back(now, self.config.session_weight, &self.config);
            let backlog_percent = if is_held_back {
                self.config.transfer_link_percent
            } else {
                100
            };
            let has_capacity = link.get_queued_bytes(Priority::CatchUp)
                <= self.config.max_unscheduled_bytes
                && link.window.is_below(backlog_percent, now, &self.config);
            // Where the link is the bottleneck, the producer that has had more than its share waits for
            // the other. It does not if that one would queue behind other links.
            let behind = PRODUCERS[usize::from(scheduled.producer_balance > 0)];
            let behind_class = turn_classes[behind as usize];
            let is_behind_next = scheduled.producer_balance != 0
                && scheduled.is_turn_requested[behind as usize]
                && self.scheduler.count_items(behind_class)
                    <= usize::from(self.scheduler.contains(behind_class, id));
            let producing = PRODUCERS.into_iter().filter(|producer| {
                has_capacity
                    && scheduled.is_turn_requested[*producer as usize]
                    && (*producer == behind || !is_behind_next)
            });
            for work in sending
                .map(Work::Send)
                .chain(producing.map(|producer| turn_classes[producer as usize].work))
            {
                self.scheduler.activate(
                    Class {
                        work,
                        is_backhaul: *is_backhaul,
                    },
                    id,
                );
            }
        }

        // Nearly every record postpones the deadline. An early timer costs less than moving it each time.
        let deadline = share
            .poll_timeout()
            .into_iter()
            .fold(link.poll_timeout(), Instant::min);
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

    /// Writes one record if messages of `priority` still wait. The link's own shares decide what it holds.
    fn write_turn(
        &mut self,
        now: Instant,
        id: LinkId,
        priority: Priority,
        output: &mut Vec<u8>,
    ) -> Result<(), LinkError> {
        let has_uplink_window = self.has_uplink_window();
        let Some(scheduled) = self.links.get_mut(&id).map(Box::as_mut) else {
            return Ok(());
        };
        let link = &mut scheduled.link;
        if link.get_queued_bytes(priority) == 0 || !link.window.is_open(now, &self.config) {
            return Ok(());
        }
        let is_counted = has_uplink_window && !scheduled.is_backhaul;
        if is_counted {
            link.request_acknowledgement();
        }
        let interactive_bytes = link.get_queued_bytes(Priority::Interactive);
        let start = link.window.get_sent_bytes();
        link.write_record(now, Some(Priority::File), output)?;
        let interactive_bytes = interactive_bytes - link.get_queued_bytes(Priority::Interactive);
        scheduled
            .transfers
            .record_turn(now, interactive_bytes, &self.config);
        if is_counted {
            self.uplink
                .record_interactive_bytes(now, interactive_bytes, &self.config);
            let byte_count = link.window.get_sent_bytes() - start;
            self.uplink.record_turn(
                now,
                &mut scheduled.share,
                &link.window,
                byte_count,
                &self.config,
            );
        }
        Ok(())
    }
}
