//! Admission of repairs: when channels are evaluated, and how many circuits run at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shardfeed_core::Instant;

use super::budget::{Budget, Charge, compute_charge_bytes};
use super::channel::Channel;
use super::endpoint::WINDOW_BYTES;
use super::limits::MAX_QUEUED_BYTES;
use super::neighbour::Neighbour;
use super::plan::{Capacity, plan_repairs};
use super::port::{CopyState, PortId, RepairOutcome, RepairRole};
use super::wait_queue::WaitQueue;
use super::wire::Digest;
use super::{ChannelId, Router};
use crate::{CircuitId, LinkId};

/// Reports that arrive within this time share one evaluation.
const EVALUATION_DELAY: Duration = Duration::from_millis(100);
/// An evaluation visits every port, so a large channel is evaluated less often.
const EVALUATION_DELAY_PER_PORT: Duration = Duration::from_millis(1);
const MAX_EVALUATION_DELAY: Duration = Duration::from_secs(1);
/// A link runs this many repairs at once, and one more for every `CHANNELS_PER_REPAIR` channels.
const MIN_REPAIRS_PER_LINK: usize = 4;
const CHANNELS_PER_REPAIR: usize = 16;
const MAX_REPAIRS_PER_LINK: usize = 1024;
/// Urgent repairs may exceed twice a link's limit by this many.
const URGENT_REPAIRS_PER_LINK: usize = 16;
const LARGE_URGENT_BYTES: usize = 8 * 1024;
/// A joiner that has received this much can pass it on while the rest arrives. With less than a
/// circuit's window, its response would end at once.
const PARTIAL_COPY_BYTES: usize = WINDOW_BYTES;
/// With this many circuits, a slow repair is more likely queued than stalled, and the links stay
/// full while single channels wait.
const BUSY_CIRCUIT_COUNT: usize = 256;
/// With fewer circuits than this, the node has capacity to spare.
const IDLE_CIRCUIT_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Scheduler {
    evaluations: BTreeSet<(Instant, ChannelId)>,
    awaiting_budget: WaitQueue,
    awaiting_link: BTreeMap<LinkId, WaitQueue>,
    /// Links on which a circuit ended while channels were waiting for them.
    released_links: BTreeSet<LinkId>,
    is_budget_released: bool,
    budget: Budget,
}

impl Scheduler {
    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        if self.is_budget_released || !self.released_links.is_empty() {
            return Some(Instant::ZERO);
        }
        self.evaluations.first().map(|(deadline, _)| *deadline)
    }

    pub(super) fn count_waiting_channels(&self) -> usize {
        self.awaiting_budget.len()
    }

    /// Wakes the channels that wait for `link`.
    pub(super) fn release_link(&mut self, link: LinkId) {
        if self.awaiting_link.contains_key(&link) {
            self.released_links.insert(link);
        }
    }

    /// Evaluates `channel` shortly, after a change of its ports.
    pub(super) fn request_evaluation(
        &mut self,
        now: Instant,
        id: ChannelId,
        channel: &mut Channel,
    ) {
        let port_count = if channel.has_urgent_port() {
            0
        } else {
            channel.ports.len() as u32
        };
        let delay =
            (EVALUATION_DELAY_PER_PORT * port_count).clamp(EVALUATION_DELAY, MAX_EVALUATION_DELAY);
        self.schedule_evaluation(id, channel, now + delay);
    }

    /// Evaluates `channel` at `deadline` at the latest.
    pub(super) fn schedule_evaluation(
        &mut self,
        id: ChannelId,
        channel: &mut Channel,
        deadline: Instant,
    ) {
        if channel
            .evaluation_at
            .is_none_or(|scheduled| deadline < scheduled)
        {
            self.cancel_evaluation(id, channel);
            channel.evaluation_at = Some(deadline);
            self.evaluations.insert((deadline, id));
        }
    }

    pub(super) fn cancel_evaluation(&mut self, id: ChannelId, channel: &mut Channel) {
        if let Some(scheduled) = channel.evaluation_at.take() {
            self.evaluations.remove(&(scheduled, id));
        }
    }
}

/// The ports and the budget that a circuit holds.
pub(super) struct Repair {
    channel: ChannelId,
    /// The ports with their digests at the start. A circuit from the parent has one.
    ports: Vec<(PortId, RepairRole, Digest)>,
    charge: Charge,
    /// Whether the last of `ports` is a joiner that lacked the channel's data at the start.
    is_first_copy: bool,
}

impl Scheduler {
    /// Makes room for an urgent repair once it has carried `byte_count` bytes and proves to be large,
    /// and makes its target a source for other joiners.
    pub(super) fn record_progress(
        &mut self,
        now: Instant,
        channels: &mut BTreeMap<ChannelId, Box<Channel>>,
        repair: &mut Repair,
        byte_count: usize,
    ) {
        if repair.is_first_copy
            && byte_count > PARTIAL_COPY_BYTES
            && let Some(channel) = channels.get_mut(&repair.channel)
            && let Some((target, ..)) = repair.ports.last()
            && let Some(port) = channel.get_port_mut(*target)
            && port.copy_state == CopyState::Missing
        {
            port.copy_state = CopyState::Arriving;
            self.schedule_evaluation(repair.channel, channel, now);
        }
        if matches!(repair.charge, Charge::SmallUrgent) && byte_count > LARGE_URGENT_BYTES {
            repair.charge = Charge::LargeUrgent;
            self.budget.add_charge(repair.charge);
        }
    }
}

struct NodeCapacity<'a> {
    neighbours: &'a BTreeMap<LinkId, Neighbour>,
    channel: ChannelId,
    is_idle: bool,
    is_busy: bool,
}

impl Capacity for NodeCapacity<'_> {
    fn has_link_capacity(&self, link: LinkId, planned_count: u16, is_urgent: bool) -> bool {
        self.neighbours
            .get(&link)
            .is_some_and(|neighbour| has_capacity(neighbour, planned_count.into(), is_urgent))
    }

    fn is_shared(&self, link: LinkId) -> bool {
        self.neighbours
            .get(&link)
            .is_some_and(|neighbour| neighbour.shared_channels.contains(&self.channel))
    }

    fn count_circuits(&self, link: LinkId) -> usize {
        self.neighbours
            .get(&link)
            .map_or(0, |neighbour| neighbour.circuits.len())
    }

    fn is_busy(&self) -> bool {
        self.is_busy
    }

    fn is_idle(&self) -> bool {
        self.is_idle
    }
}

impl Router {
    pub(super) fn run_scheduler(&mut self) {
        self.scheduler.budget.set_link_count(self.neighbours.len());
        while let Some(&(deadline, id)) = self.scheduler.evaluations.first()
            && deadline <= self.now
        {
            self.scheduler.evaluations.pop_first();
            self.evaluate_channel(id, false);
        }
        while let Some(link) = self.scheduler.released_links.pop_first() {
            self.wake_link_waiters(link);
        }
        self.scheduler.is_budget_released = false;
        if !self.scheduler.budget.has_free_batch() {
            return;
        }
        while self.get_free_budget_bytes() > 0
            && let Some(id) = self.scheduler.awaiting_budget.pop()
        {
            self.evaluate_channel(id, true);
        }
    }

    /// Whether a repair runs that a user waits for and that needs much of a link's rate.
    pub fn has_large_urgent_repair(&self) -> bool {
        self.scheduler.budget.has_large_urgent_charge()
    }

    pub(super) fn is_busy(&self) -> bool {
        self.circuits.len() >= BUSY_CIRCUIT_COUNT
    }

    fn wake_link_waiters(&mut self, link: LinkId) {
        let Some(mut waiters) = self.scheduler.awaiting_link.remove(&link) else {
            return;
        };
        // Each channel that moves on to wait for the budget is expected to use the link later.
        let mut promised_count = 0;
        while self.neighbours.get(&link).is_none_or(|neighbour| {
            neighbour.repair_count == 0 || has_capacity(neighbour, promised_count, false)
        }) {
            let Some(id) = waiters.pop() else { return };
            promised_count += usize::from(self.evaluate_channel(id, false));
        }
        let added = self
            .scheduler
            .awaiting_link
            .remove(&link)
            .unwrap_or_default();
        waiters.append(added);
        self.scheduler.awaiting_link.insert(link, waiters);
    }

    fn get_free_budget_bytes(&self) -> usize {
        if !self.circuits.is_empty() && self.outbox.get_bulk_bytes() > MAX_QUEUED_BYTES / 2 {
            return 0;
        }
        self.scheduler.budget.get_free_bytes()
    }

    /// Starts the channel's due repairs and returns whether it now waits for the budget. While other
    /// channels wait, it gets budget only if `has_turn`.
    fn evaluate_channel(&mut self, id: ChannelId, has_turn: bool) -> bool {
        let is_busy = self.is_busy();
        let is_queue_empty = self.scheduler.awaiting_budget.is_empty();
        let free_bytes = if has_turn || is_queue_empty {
            self.get_free_budget_bytes()
        } else {
            0
        };
        let Some(channel) = self.channels.get_mut(&id) else {
            return false;
        };
        self.scheduler.cancel_evaluation(id, channel);
        if !channel.has_mismatch() {
            channel.repair_bytes = 0;
            channel
                .ports
                .iter_mut()
                .for_each(|port| port.failure_count = 0);
            return false;
        }
        if channel.local.is_none()
            && let Some(deadline) = self.meter.get_blocked_until(self.now)
        {
            self.scheduler.schedule_evaluation(id, channel, deadline);
            return false;
        }
        if self.scheduler.awaiting_budget.contains(id) && !channel.has_urgent_port() {
            return true;
        }
        let capacity = NodeCapacity {
            neighbours: &self.neighbours,
            channel: id,
            is_busy,
            is_idle: is_queue_empty && self.circuits.len() < IDLE_CIRCUIT_COUNT,
        };
        let plan = plan_repairs(
            channel,
            self.now,
            free_bytes.div_ceil(compute_charge_bytes(channel.repair_bytes)),
            &capacity,
        );
        if let Some(deadline) = plan.next_evaluation {
            self.scheduler.schedule_evaluation(id, channel, deadline);
        }
        for link in plan.blocking_links {
            self.scheduler
                .awaiting_link
                .entry(link)
                .or_default()
                .push(id, plan.priority);
        }
        if plan.needs_budget {
            self.scheduler.awaiting_budget.push(id, plan.priority);
        }
        for pairing in plan.pairings {
            self.splice_circuit(id, &pairing);
        }
        plan.needs_budget
    }

    /// Reserves `ports` and a share of the budget for a new circuit.
    pub(super) fn begin_repair(
        &mut self,
        id: ChannelId,
        ports: &[(PortId, RepairRole)],
        is_urgent: bool,
    ) -> Option<Repair> {
        let channel = self.channels.get_mut(&id)?;
        let has_phone = ports
            .iter()
            .filter_map(|(port, _)| port.as_link())
            .any(|link| !self.neighbours[&link].is_trusted());
        let charge = match (has_phone, is_urgent) {
            (true, true) => select_urgent_charge(channel, ports),
            (true, false) if ports.len() > 1 => {
                Charge::Bytes(compute_charge_bytes(channel.repair_bytes))
            }
            _ => Charge::Exempt,
        };
        self.scheduler.budget.add_charge(charge);
        for link in ports.iter().filter_map(|(port, _)| port.as_link()) {
            self.neighbours
                .entry(link)
                .and_modify(|neighbour| neighbour.repair_count += 1);
        }
        let is_first_copy = ports
            .last()
            .and_then(|(target, _)| channel.get_port(*target))
            .is_some_and(|port| port.needs_first_copy() && !port.report.is_deferred);
        if is_first_copy
            && let [(source, _), _] = ports
            && let Some(source) = channel.get_port_mut(*source)
        {
            source.serving_since.get_or_insert(self.now);
        }
        let ports = ports
            .iter()
            .map(|&(port, role)| (port, role, channel.begin_repair(port, role)))
            .collect();
        Some(Repair {
            channel: id,
            ports,
            charge,
            is_first_copy,
        })
    }

    /// Takes the time from the start of a circuit to its first record, which arrived on `link`.
    pub(super) fn record_first_round_trip(
        &mut self,
        circuit: CircuitId,
        link: LinkId,
        elapsed: Duration,
    ) {
        let neighbour = &self.neighbours[&link];
        if let Some(repair) = self.circuits[&circuit]
            .repair
            .as_ref()
            .filter(|_| !neighbour.is_trusted())
        {
            self.scheduler.budget.record_queueing_delay(
                repair.charge,
                elapsed.saturating_sub(neighbour.round_trip_time),
            );
            // The link handshake may itself have been delayed by a queue.
            self.get_neighbour_mut(link).round_trip_time = neighbour.round_trip_time.min(elapsed);
            self.scheduler.is_budget_released |= self.scheduler.count_waiting_channels() > 0;
        }
    }

    /// Takes the time for which a circuit was silent before a record arrived on `link`.
    pub(super) fn record_response_time(
        &mut self,
        circuit: CircuitId,
        link: LinkId,
        elapsed: Duration,
    ) {
        let neighbour = &self.neighbours[&link];
        if let Some(repair) = self.circuits[&circuit]
            .repair
            .as_ref()
            .filter(|_| !neighbour.is_trusted())
        {
            self.scheduler.budget.record_response_delay(
                repair.charge,
                elapsed.saturating_sub(neighbour.round_trip_time),
            );
        }
    }

    /// Releases what a circuit reserved, after it carried `byte_count` bytes.
    pub(super) fn end_repair(&mut self, repair: Repair, byte_count: usize, is_finished: bool) {
        self.scheduler.budget.remove_charge(repair.charge);
        self.scheduler.is_budget_released |= self.scheduler.count_waiting_channels() > 0;
        for link in repair.ports.iter().filter_map(|(port, ..)| port.as_link()) {
            self.get_neighbour_mut(link).repair_count -= 1;
            self.scheduler.release_link(link);
        }
        self.counters.repair_count += 1;
        self.counters.failed_repair_count += u64::from(!is_finished);
        let Some(channel) = self.channels.get_mut(&repair.channel) else {
            return;
        };
        if repair.is_first_copy {
            end_first_copy(channel, &repair, is_finished);
        }
        let digests: Vec<_> = repair
            .ports
            .iter()
            .map(|(port, ..)| channel.get_port(*port).map(|port| port.report.digest))
            .collect();
        let is_matched = digests.first() == digests.last();
        let is_declined_merge = repair.ports.iter().any(|(port, role, _)| {
            *role == RepairRole::Merger
                && channel
                    .get_port(*port)
                    .is_some_and(|port| port.report.is_deferred)
        });
        let is_abandoned =
            digests.contains(&None) || (is_finished && is_declined_merge && !is_matched);
        tracing::debug!(channel = repair.channel.0, ports = ?repair.ports, byte_count, is_finished, is_matched, is_urgent = matches!(repair.charge, Charge::SmallUrgent | Charge::LargeUrgent), budget_bytes = self.scheduler.budget.get_limit_bytes(), circuit_count = self.circuits.len(), "repair ended");
        for ((port, role, initial_digest), digest) in repair.ports.into_iter().zip(digests) {
            let outcome = match is_finished {
                _ if is_abandoned => RepairOutcome::Abandoned,
                false => RepairOutcome::Failed,
                true if is_matched || digest != Some(initial_digest) => RepairOutcome::Progressed,
                true => RepairOutcome::Unchanged,
            };
            channel.end_repair(self.now, port, role, outcome);
        }
        if is_finished {
            channel.repair_bytes = u32::try_from(byte_count)
                .unwrap_or(u32::MAX)
                .max(channel.repair_bytes / 4 * 3);
        }
        self.scheduler
            .request_evaluation(self.now, repair.channel, channel);
        self.queue_report(repair.channel);
    }
}

/// Frees the source of `repair` for the next joiner, and records what its target now holds.
fn end_first_copy(channel: &mut Channel, repair: &Repair, is_finished: bool) {
    let mut is_complete = is_finished;
    if let [(source, ..), _] = repair.ports[..]
        && let Some(source) = channel.get_port_mut(source)
    {
        source.serving_since = None;
        is_complete &= !source.needs_first_copy();
    }
    if let Some(&(target, _, initial_digest)) = repair.ports.last()
        && let Some(target) = channel.get_port_mut(target)
        && !target.report.is_deferred
    {
        target.end_copy_arrival();
        if is_complete && target.report.digest != initial_digest {
            target.copy_state = CopyState::Complete;
        }
    }
}

fn select_urgent_charge(channel: &Channel, ports: &[(PortId, RepairRole)]) -> Charge {
    let mut joiners = ports
        .iter()
        .filter_map(|(port, _)| channel.get_port(*port))
        .filter(|port| port.report.is_urgent)
        .peekable();
    if joiners.peek().is_some() && joiners.clone().all(|port| port.report.is_background) {
        Charge::Exempt
    } else if joiners.any(|port| port.is_new) {
        // A joiner's first repair is large, and the others take seconds to make room for it.
        Charge::LargeUrgent
    } else {
        Charge::SmallUrgent
    }
}

fn has_capacity(neighbour: &Neighbour, planned_count: usize, is_urgent: bool) -> bool {
    let limit = (MIN_REPAIRS_PER_LINK + neighbour.aliases.len() / CHANNELS_PER_REPAIR)
        .min(MAX_REPAIRS_PER_LINK);
    neighbour.repair_count + planned_count
        < if is_urgent {
            2 * limit + URGENT_REPAIRS_PER_LINK
        } else {
            limit
        }
}
