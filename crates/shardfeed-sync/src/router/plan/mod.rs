//! Decides which ports of a channel to pair next.
//!
//! Repairs run in two stages. *Gathering* merges the digests that are not known to be behind,
//! pairwise and in parallel, until one is left. *Spreading* then repairs every other port from a
//! port that has this digest, and each repaired port becomes a source. With `n` subscribers of
//! which `k` bring new data, that takes about `n + k log k` circuits and `log n + log k` rounds.

mod first_copy;
mod gather;

use std::cmp::Reverse;
use std::time::Duration;

use shardfeed_core::Instant;

use super::budget::{MIN_CHARGE_BYTES, compute_charge_bytes};
use super::channel::{Channel, MAX_POSTPONEMENT};
use super::port::{Port, PortId, RepairRole};
use crate::LinkId;

/// How long a deferred port may differ before it is repaired with spare capacity.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(20);
/// The pause after a repair that it declined.
const DEFERRED_RETRY_INTERVAL: Duration = Duration::from_secs(3);
/// How long it may differ before it competes with the other ports.
const MAX_DEFERRAL: Duration = Duration::from_secs(300);
/// How long spreading waits for gathering on a busy node.
const MAX_BUSY_GATHERING: Duration = Duration::from_secs(90);
/// A busy node spreads a channel with many ports only this long after it last advanced. Other
/// relays gather at the same time, and each of their additions would cost another repair per port.
const BUSY_SETTLE_TIME: Duration = Duration::from_secs(8);
const MIN_SETTLING_PORT_COUNT: usize = 16;
/// How often a repair that depends on the node's load is reconsidered.
const LOAD_RECHECK_INTERVAL: Duration = Duration::from_secs(4);
/// A busy node spreads a small change to one in this many ports at once. Each repair may serve a
/// whole LAN, and concurrent ones to the same LAN are wasted.
const PORTS_PER_CONCURRENT_TARGET: usize = 128;
/// How long an urgent port's retries go before later arrivals and background joiners. Ports that
/// never finish would otherwise take every turn.
const ARRIVAL_PRIORITY_TIMEOUT: Duration = Duration::from_secs(10);
/// How many repairs of one channel a phone serves at once.
const MAX_REPAIRS_PER_SOURCE: u16 = 3;

/// The bytes that a circuit could carry in the time of its round trips.
const ROUND_TRIP_BYTES: u64 = 32 * 1024;

const FIBONACCI_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// The state of the node that a plan depends on.
pub(super) trait Capacity {
    /// Whether `link` can take another repair after the `planned_count` of this plan.
    fn has_link_capacity(&self, link: LinkId, planned_count: u16, is_urgent: bool) -> bool;
    /// Returns the number of circuits on `link`.
    fn count_circuits(&self, link: LinkId) -> usize;

    /// Whether the direct session on `link` covers the channel.
    fn is_shared(&self, link: LinkId) -> bool;
    /// Whether so few repairs are running that deferred ports may be served.
    fn is_idle(&self) -> bool;
    /// Whether so many are running that saving circuits matters more than one channel's latency.
    fn is_busy(&self) -> bool;
}

/// A repair to start. The second port, which is expected to be behind, starts the handshake, so
/// that the answer already carries the other's advertisement.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Pairing {
    pub(super) ports: [(PortId, RepairRole); 2],
    pub(super) is_urgent: bool,
    /// Whether the last repair of either port failed.
    pub(super) is_retry: bool,
}

/// Orders the channels that wait for capacity; greater is served first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RepairPriority {
    /// The subscribers that wait for a merge or for a repair to or from another relay, which each
    /// enable many more repairs.
    dependent_count: u64,
    /// The length of the chain of repairs that is left.
    chain_bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Plan {
    pub(super) pairings: Vec<Pairing>,
    /// When more repairs become due.
    pub(super) next_evaluation: Option<Instant>,
    /// The links whose lack of capacity prevents a repair.
    pub(super) blocking_links: Vec<LinkId>,
    /// Whether a repair is due but exceeds the node's budget.
    pub(super) needs_budget: bool,
    pub(super) priority: RepairPriority,
}

/// Plans the repairs of `channel` that can start at `now`: all urgent ones and `budget` others.
pub(super) fn plan_repairs(
    channel: &Channel,
    now: Instant,
    budget: usize,
    capacity: &dyn Capacity,
) -> Plan {
    let mut planner = Planner {
        channel,
        now,
        budget,
        capacity,
        planned_counts: vec![0; channel.ports.len()],
        shuffle_seed: u64::from_le_bytes(channel.reference) ^ (now - Instant::ZERO).as_secs(),
        plan: Plan::default(),
    };
    // A subscriber syncs with each child itself, so it has nothing to gather.
    let is_gathering = channel.local.is_none() && planner.plan_merges();
    planner.plan_spreading(is_gathering);
    planner.plan
}

struct Planner<'a> {
    channel: &'a Channel,
    now: Instant,
    budget: usize,
    capacity: &'a dyn Capacity,
    /// The repairs that this plan adds to each port.
    planned_counts: Vec<u16>,
    shuffle_seed: u64,
    plan: Plan,
}

impl Planner<'_> {
    fn plan_spreading(&mut self, is_gathering: bool) {
        let channel = self.channel;
        let (mut sources, mut targets): (Vec<usize>, Vec<usize>) = (0..channel.ports.len())
            .partition(|index| channel.ports[*index].report.digest == channel.reference);
        let running_count = targets
            .iter()
            .filter(|index| channel.ports[**index].repair_count > 0)
            .count();
        self.plan.priority = self.compute_priority(&sources, &targets, is_gathering);
        let max_start_count = if self.capacity.is_busy() {
            self.compute_busy_target_limit()
                .saturating_sub(running_count)
        } else {
            usize::MAX
        };
        if max_start_count == 0 && !channel.has_urgent_port() {
            self.has_passed(self.now + LOAD_RECHECK_INTERVAL);
            return;
        }
        targets.retain(|index| self.is_target_due(*index, is_gathering));
        if targets.is_empty() {
            return;
        }
        targets.sort_by_cached_key(|index| {
            let Port {
                report,
                mismatch_since,
                due_at,
                ..
            } = channel.ports[*index];
            let is_foreground = report.is_urgent && !report.is_deferred && !report.is_background;
            let priority_expiry = mismatch_since + ARRIVAL_PRIORITY_TIMEOUT;
            (
                Reverse(is_foreground && due_at <= priority_expiry),
                Reverse((report.is_urgent, report.weight)),
                report.is_urgent.then_some(due_at.max(priority_expiry)),
                self.shuffle_index(*index),
            )
        });

        // Waiting for a nearby source is cheaper than a second crossing of a backhaul link.
        let best_tier = sources.iter().map(|index| self.rank_source(*index).0).min();
        sources.retain(|index| Some(self.rank_source(*index).0) == best_tier);
        sources.sort_by_cached_key(|index| self.rank_source(*index));
        if channel.ports[targets[0]].report.is_urgent {
            sources.sort_by_cached_key(|index| {
                (
                    channel.ports[*index].repair_count,
                    self.count_circuits(*index),
                )
            });
        }

        for target in targets {
            let port = &channel.ports[target];
            let is_urgent = port.report.is_urgent
                || self
                    .get_local_port()
                    .is_some_and(|local| local.report.is_urgent);
            if !is_urgent && self.plan.pairings.len() >= max_start_count {
                self.has_passed(self.now + LOAD_RECHECK_INTERVAL);
                return;
            }
            let lacks_source = sources.is_empty() && port.failure_count == 0;
            if lacks_source
                || self.planned_counts[target] > 0
                || !self.check_link_capacity(target, is_urgent)
            {
                continue;
            }
            let source = if channel.local.is_some() {
                Some(0)
            } else if let Some(holders) = self.list_copy_holders(port) {
                self.select_copy_source(holders)
            } else if port.failure_count > 0 {
                self.select_alternative_source(target, is_urgent)
            } else {
                self.take_source(&mut sources, is_urgent)
            };
            if let Some(source) = source
                && !self.add_pairing(
                    [(source, RepairRole::Source), (target, RepairRole::Target)],
                    is_urgent,
                )
            {
                return;
            }
        }
    }

    fn count_circuits(&self, index: usize) -> usize {
        let link = self.channel.ports[index].id.as_link();
        link.map_or(0, |link| self.capacity.count_circuits(link))
    }

    /// Returns how many ports of a busy node may be targets at once.
    fn compute_busy_target_limit(&self) -> usize {
        (1 + self.channel.ports.len() / PORTS_PER_CONCURRENT_TARGET)
            * compute_charge_bytes(self.channel.repair_bytes / 4)
            / MIN_CHARGE_BYTES
    }

    fn compute_priority(
        &self,
        sources: &[usize],
        targets: &[usize],
        is_gathering: bool,
    ) -> RepairPriority {
        let targets = targets.iter().map(|index| &self.channel.ports[*index]);
        let is_first_copy = (sources.iter()).all(|index| self.channel.ports[*index].is_backhaul);
        let has_dependents =
            is_gathering || is_first_copy || targets.clone().any(|port| port.is_backhaul);
        let round_count = targets.len().div_ceil(self.compute_busy_target_limit()) as u64;
        RepairPriority {
            dependent_count: u64::from(has_dependents) * self.channel.count_subscribers(),
            chain_bytes: round_count * (u64::from(self.channel.repair_bytes) + ROUND_TRIP_BYTES),
        }
    }

    fn get_local_port(&self) -> Option<&Port> {
        self.channel.get_port(PortId::Local)
    }

    fn is_target_due(&mut self, index: usize, is_gathering: bool) -> bool {
        let port = &self.channel.ports[index];
        let local_port = self.get_local_port();
        let is_handled_elsewhere = match local_port {
            Some(_) => port
                .id
                .as_link()
                .is_some_and(|link| self.capacity.is_shared(link)),
            None => port.is_mergeable(),
        };
        if is_handled_elsewhere || port.repair_count > 0 {
            return false;
        }
        let postponement_limit = port.mismatch_since + MAX_POSTPONEMENT;
        let earliest = match local_port {
            _ if port.report.is_urgent && port.report.is_deferred => {
                port.due_at + DEFERRED_RETRY_INTERVAL
            }
            _ if port.report.is_urgent => port.due_at,
            _ if port.report.is_deferred => {
                (port.mismatch_since + DEFERRAL_TIMEOUT).max(port.due_at + DEFERRED_RETRY_INTERVAL)
            }
            // One child at a time brings the local copy up to date.
            Some(local) if local.is_behind && local.repair_count > 0 && !port.is_behind => {
                postponement_limit
            }
            Some(_) => port.due_at,
            None if is_gathering => postponement_limit,
            None => self.channel.settled_at.min(postponement_limit),
        };
        if !self.has_passed(earliest.max(port.due_at)) {
            return false;
        }
        let must_yield = port.report.is_deferred
            && !port.report.is_urgent
            && !self.capacity.is_idle()
            && self.now - port.mismatch_since < MAX_DEFERRAL;
        let is_settling = self.channel.local.is_none()
            && self.channel.ports.len() >= MIN_SETTLING_PORT_COUNT
            && self.now - self.channel.advanced_at < BUSY_SETTLE_TIME;
        let awaits_gathering = (is_gathering || is_settling)
            && !port.report.is_urgent
            && !port.is_backhaul
            && self.capacity.is_busy()
            && self.now - port.mismatch_since < MAX_BUSY_GATHERING;
        !(must_yield || awaits_gathering) || self.has_passed(self.now + LOAD_RECHECK_INTERVAL)
    }

    /// Takes the next usable source in rotation.
    fn take_source(&mut self, sources: &mut Vec<usize>, is_urgent: bool) -> Option<usize> {
        while let Some(&source) = sources.first() {
            if self.can_serve(source, is_urgent) {
                sources.rotate_left(1);
                return Some(source);
            }
            sources.remove(0);
        }
        None
    }

    /// Replaces a partner that did not help, whatever the digests suggest.
    fn select_alternative_source(&mut self, target: usize, is_urgent: bool) -> Option<usize> {
        let ports = &self.channel.ports;
        let mut differing: Vec<usize> = (0..ports.len())
            .filter(|index| ports[*index].report.digest != ports[target].report.digest)
            .collect();
        let offset =
            (target + usize::from(ports[target].failure_count)).checked_rem(differing.len())?;
        differing.rotate_left(offset);
        // A port that fails more often than the target is the likelier cause.
        differing.sort_by_key(|index| ports[*index].failure_count > ports[target].failure_count);
        // Two joiners that serve each other in turn advance their counts in step with the rotation,
        // and would never meet a member. The parity of the set bits is aperiodic.
        if ports[target].failure_count.count_ones().is_multiple_of(2) {
            differing.sort_by_key(|index| ports[*index].failure_count);
        }
        differing
            .into_iter()
            .find(|source| self.can_serve(*source, is_urgent))
    }

    fn can_serve(&mut self, source: usize, is_urgent: bool) -> bool {
        let port = &self.channel.ports[source];
        let limit = if port.is_backhaul {
            1
        } else {
            MAX_REPAIRS_PER_SOURCE
        } + u16::from(is_urgent);
        port.repair_count + self.planned_counts[source] < limit
            && self.check_link_capacity(source, is_urgent)
    }

    /// Returns a source's tier and its load within the tier; less is better.
    fn rank_source(&self, index: usize) -> ((bool, bool), u16, u64) {
        let port = &self.channel.ports[index];
        (
            (port.failure_count > 0, port.is_backhaul),
            port.repair_count,
            self.shuffle_index(index),
        )
    }

    /// Returns a pseudo-random sort key. Links that came up together are often LAN neighbours, which
    /// one repair serves together.
    fn shuffle_index(&self, index: usize) -> u64 {
        (index as u64 ^ self.shuffle_seed).wrapping_mul(FIBONACCI_MULTIPLIER)
    }

    /// Whether `deadline` has passed. If not, the channel is evaluated again then.
    fn has_passed(&mut self, deadline: Instant) -> bool {
        if self.now < deadline {
            self.plan.next_evaluation = self
                .plan
                .next_evaluation
                .into_iter()
                .chain([deadline])
                .min();
        }
        self.now >= deadline
    }

    /// Whether the port's link can take a repair. If not, the channel waits for that link.
    fn check_link_capacity(&mut self, index: usize, is_urgent: bool) -> bool {
        let blocking_link = self.channel.ports[index].id.as_link().filter(|link| {
            !self
                .capacity
                .has_link_capacity(*link, self.planned_counts[index], is_urgent)
        });
        self.plan.blocking_links.extend(blocking_link);
        blocking_link.is_none()
    }

    /// Adds a pairing, or returns false if the budget is exhausted.
    fn add_pairing(&mut self, ends: [(usize, RepairRole); 2], is_urgent: bool) -> bool {
        if self.budget == 0 && !is_urgent {
            self.plan.needs_budget = true;
            return false;
        }
        self.budget = self.budget.saturating_sub(1);
        let ports = ends.map(|(index, role)| {
            self.planned_counts[index] += 1;
            (self.channel.ports[index].id, role)
        });
        let is_retry = ends
            .iter()
            .any(|(index, _)| self.channel.ports[*index].failure_count > 0);
        self.plan.pairings.push(Pairing {
            ports,
            is_urgent,
            is_retry,
        });
        true
    }
}
