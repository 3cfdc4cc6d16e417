//! Repairs: circuits for the ports that updates and fills do not bring into step.
//!
//! A forwarder cannot tell which end of a circuit failed. A repair therefore runs in rounds, each
//! with four times as many partners as the last, and never waits for a partner for longer than a
//! timeout. Two honest ports meet within a number of rounds that is logarithmic in the others.

use std::time::Duration;

use rand::RngExt;
use shardfeed_core::Instant;

use super::log::Version;
use super::message::{BatchFormat, Demand, Digest};
use super::port::{Delivery, Port, PortId, PortKind, PortSyncState};
use super::stalls::list_responsive_partners;
use super::{Channel, Declaration, Host};
use crate::LinkId;

const ROUND_GROWTH: u32 = 4;
/// The number of partners that a repair tries per stall timeout once its rounds have stopped growing.
const FULL_ROUND_PARTNERS: u32 = 64;
/// A port that serves this many circuits is avoided for one stall timeout. Repaired ports take over.
const MAX_PARTNER_COUNT: u16 = 2;
/// After this many rounds, the digest of a port is taken to be as valid as any other.
const PERSISTENT_ROUND: u8 = 4;
/// With more ports, a repair may need many rounds to find a working partner, so later ones are shorter.
pub(super) const MAX_SMALL_PORT_COUNT: usize = 8;
/// How often a repair that waits for capacity is reconsidered, and the pause between urgent rounds.
const RECHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A joiner gets a second partner after this time without progress.
const JOIN_STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The pause between other rounds, in which the port reports what the last one brought.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(1500);

/// A circuit of a repair.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::router) struct Pairing {
    /// The port under repair, which starts the handshake. `None` is a subscriber beyond the parent.
    pub(in crate::router) target: Option<PortId>,
    pub(in crate::router) partner: Option<PortId>,
    pub(in crate::router) round: u8,
    /// Which subscriber a forwarder behind either port picks.
    pub(in crate::router) choice: PartnerChoice,
    pub(in crate::router) is_urgent: bool,
}

impl Pairing {
    /// Returns the port that this circuit joins to the local one.
    fn find_local_peer(&self) -> Option<PortId> {
        match (self.target?, self.partner?) {
            (PortId::Local, other) | (other, PortId::Local)
                if self.choice != PartnerChoice::Audit =>
            {
                Some(other)
            }
            _ => None,
        }
    }

    /// Returns the link that shows the repair's progress. The local port has none of its own.
    pub(in crate::router) fn find_metered_link(&self) -> Option<LinkId> {
        (self.target?.as_link()).or_else(|| self.partner?.as_link())
    }
}

/// Which subscriber a forwarder connects a circuit to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(in crate::router) enum PartnerChoice {
    /// One with the digest of the port that the circuit comes from, apart from updates in flight.
    SameDigest,
    /// One that holds the head.
    Head,
    /// Each once per pass, in random order.
    Any,
    /// The same, for an [audit](super::audit). The subscriber publishes what it gains.
    Audit,
    /// One of those that have [stalled](super::stalls) the fewest circuits.
    Responsive,
}

/// The sort key of a partner within one pass over all.
type Position = (u32, u64);

pub(super) struct Repair {
    /// The circuits must bring the port to this version. Updates bring the rest.
    pub(super) version: Option<Version>,
    /// Whether the port had no version, so that any digest with one ends the repair.
    pub(super) is_for_history: bool,
    /// The base of the port when the repair began.
    base: Digest,
    /// The number of rounds that have ended.
    round: u8,
    /// When the current round started, or the last one ended.
    changed_at: Instant,
    /// When the digest of the port last changed.
    pub(super) stored_at: Instant,
    /// The circuits of the current round that are still open.
    circuit_count: u32,
    /// The partner in the current round, if it has only one.
    partner: Option<PortId>,
    /// The next partner in the order that `seed` gives; `None` after all of them. Unlike an index, it
    /// skips nobody when ports come and go.
    next_partner: Option<Position>,
    /// The rounds since all partners were tried.
    retry_count: u8,
    /// Whether the last round omitted circuits through the parent, because its link was busy.
    was_parent_busy: bool,
    /// Ports that were inserted after this time may not have been tried.
    listed_at: Instant,
    seed: u64,
}

impl Repair {
    pub(super) fn is_persistent(&self) -> bool {
        self.round >= PERSISTENT_ROUND
    }

    pub(super) fn retry_partners(&mut self) {
        self.next_partner.get_or_insert_default();
    }

    /// Like [`Self::retry_partners`], also if some partners have yet to be tried.
    pub(super) fn rewind_partners(&mut self) {
        self.next_partner = Some(Position::default());
    }

    /// Returns how many times more partners the round is due than `max_round_circuits`. It is shorter by
    /// that factor, so that the limit on a burst of circuits does not delay the last partner.
    fn compute_speedup(&self, max_round_circuits: u32) -> u32 {
        let due_count = ROUND_GROWTH.saturating_pow(self.round.saturating_sub(1).into());
        (due_count.min(FULL_ROUND_PARTNERS)).div_ceil(max_round_circuits.max(1))
    }

    fn end_round(&mut self, now: Instant) {
        (self.round, self.changed_at, self.circuit_count) = (self.round.saturating_add(1), now, 0);
    }
}

impl Port {
    pub(super) fn start_repair(&mut self, now: Instant, cause: &str) {
        if !self.is_repairing() {
            // The lab counts the events that have the field `repair_cause`.
            tracing::debug!(port = ?self.id, kind = ?self.kind, report = ?self.report, version = self.version, repair_cause = cause, "repairing a port");
            self.fill_position = None;
            self.sync_state = PortSyncState::Repairing(Box::new(Repair {
                version: None,
                is_for_history: self.version.is_none(),
                base: self.report.base,
                round: 0,
                changed_at: now,
                stored_at: now,
                circuit_count: 0,
                partner: None,
                next_partner: Some(Position::default()),
                retry_count: 0,
                was_parent_busy: false,
                listed_at: now,
                seed: 0,
            }));
        }
    }

    pub(super) fn has_open_round(&self) -> bool {
        matches!(&self.sync_state, PortSyncState::Repairing(repair) if repair.round == 0 || repair.circuit_count > 0)
    }

    /// Whether the port's only subscriber is exchanging a public topic with this relay. A further circuit
    /// would carry the same entries over the same link.
    fn is_being_served(&self, host: &impl Host) -> bool {
        self.local_circuit_count > 0 && !self.is_forwarder() && host.is_public_store() && {
            let activity = host.get_activity(self.id);
            activity.is_congested
                || host.get_time() < activity.active_at + host.get_config().max_stall_extension
        }
    }

    /// Returns a pseudo-random sort key.
    pub(super) fn shuffle(&self, seed: u64) -> u64 {
        let mixed = (self.id.as_link().map_or(0, |link| link.0 + 1) ^ seed)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (mixed ^ mixed >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

impl Channel {
    pub(super) fn start_repairs(&mut self, host: &mut impl Host) {
        let (now, config) = (host.get_time(), *host.get_config());
        // Once one port has found every partner busy, the others need not look.
        let mut are_partners_busy = false;
        let hold_deadline = self.get_hold_deadline(host);

        for index in 0..self.ports.len() {
            let port = &mut self.ports[index];
            if port.kind == PortKind::Shared || port.is_silent {
                continue;
            }
            // A forwarder acknowledges once one of its own subscribers has been served.
            let timeout = match port.report.format {
                // It waits for no backlog, and may ignore an update that a member has injected.
                BatchFormat::Unsupported => config.max_stall_extension / 2,
                _ => config.answer_timeout,
            } * (1 + u32::from(port.is_forwarder()));
            let compute_deadline = |host: &_| match port.kind {
                // A relay whose link is busy may be serving a mass return.
                PortKind::Backhaul => {
                    let busy_at = Host::get_activity(host, port.id).uploaded_at;
                    (port.counted_at.max(busy_at) + config.retry_interval)
                        .min(port.counted_at + timeout)
                }
                _ => port.counted_at + timeout,
            };
            if !port.is_acknowledged() && host.has_passed(compute_deadline(host)) {
                port.count_offset = port.report.update_count.wrapping_sub(port.update_count);
                port.start_repair(now, "it does not acknowledge");
            }
            if let Some(deadline) =
                hold_deadline.filter(|_| port.is_repairing() && !port.is_urgent())
            {
                host.schedule_evaluation(deadline);
            } else if self.ports[index].is_being_served(host) {
                host.schedule_evaluation(now + config.stall_timeout);
            } else if self.is_round_due(index, host) {
                let may_wait = !self.ports[index].is_urgent()
                    && !self.stalls.are_frequent(host)
                    && matches!(&self.ports[index].sync_state, PortSyncState::Repairing(repair)
                    if repair.round == 0 && now < repair.changed_at + config.stall_timeout);
                if may_wait && are_partners_busy || !self.start_round(index, may_wait, host) {
                    are_partners_busy |= may_wait;
                    host.schedule_evaluation(
                        now + if may_wait {
                            RECHECK_INTERVAL
                        } else {
                            config.stall_timeout
                        },
                    );
                }
            }
        }
    }

    /// Returns when the port's round counts as stalled, if it has open circuits.
    fn compute_round_deadline(&self, index: usize, host: &impl Host) -> Option<Instant> {
        let (port, config) = (&self.ports[index], host.get_config());
        let repair = match &port.sync_state {
            PortSyncState::Repairing(repair) if repair.circuit_count > 0 => repair,
            _ => return None,
        };
        // The local port has no link whose activity would show progress.
        let partner = repair.partner.filter(|_| port.id == PortId::Local);
        let activity = host.get_activity(partner.unwrap_or(port.id));
        let timeout = match port.report.is_applicant && port.is_urgent() && repair.round == 0 {
            true => JOIN_STALL_TIMEOUT,
            false => config.stall_timeout,
        } + 4 * activity.round_trip_time;
        let speedup = repair.compute_speedup(config.max_round_circuits);
        let repaired_at = match self.is_round_remote(index) {
            true => activity.active_at,
            false => activity.repaired_at,
        };
        let (active_at, max_duration) = match &self.ports[..] {
            // Another round would only repeat the transfer between the same two subscribers.
            [left, right]
                if !left.is_forwarder()
                    && !right.is_forwarder()
                    && host.get_declaration() == Declaration::None =>
            {
                (
                    activity.active_at + config.max_stall_extension,
                    repair.stored_at.max(repair.changed_at) - repair.changed_at
                        + config.retry_interval,
                )
            }
            ports if ports.len() <= MAX_SMALL_PORT_COUNT => {
                (repaired_at, config.max_stall_extension)
            }
            _ => {
                let duration = (host.divide_stall_extension(1 << repair.round.min(2)))
                    .max(timeout.min(config.max_stall_extension));
                (repaired_at, (duration / speedup).max(RECHECK_INTERVAL))
            }
        };
        let deadline = repair.changed_at.max(active_at) + timeout;
        Some(deadline.min(repair.changed_at + max_duration))
    }

    /// Whether the port's round crosses a link between relays, which may be busy although this relay is not.
    fn is_round_remote(&self, index: usize) -> bool {
        let port = &self.ports[index];
        let PortSyncState::Repairing(repair) = &port.sync_state else {
            return false;
        };
        let partner = repair.partner.and_then(|id| self.find_port(id));
        port.kind == PortKind::Backhaul
            || partner.map_or(repair.circuit_count == 1, |index| {
                self.ports[index].kind == PortKind::Backhaul
            })
    }

    /// Ends the port's round if it has stalled, and returns whether the next one may start.
    fn is_round_due(&mut self, index: usize, host: &mut impl Host) -> bool {
        let (now, config) = (host.get_time(), *host.get_config());
        let round_deadline = self.compute_round_deadline(index, host);
        let is_remote = self.is_round_remote(index);
        let is_large = self.ports.len() > MAX_SMALL_PORT_COUNT;
        let port = &mut self.ports[index];
        let awaits_updates = port.version < Some(self.log.get_version()) || !port.is_acknowledged();
        let PortSyncState::Repairing(repair) = &mut port.sync_state else {
            return false;
        };
        let activity = host.get_activity(port.id);
        let speedup = match is_large && repair.next_partner.is_some() {
            true => repair.compute_speedup(config.max_round_circuits),
            false => 1,
        };
        let has_capacity = activity.has_repair_capacity
            || speedup > 1 && !activity.is_congested
            || port.report.demand == Demand::Urgent && repair.round == 0;
        let is_due = if let Some(deadline) = round_deadline {
            // The circuits stay open, in case their paths are merely slow.
            let partner = repair.partner.filter(|_| port.id == PortId::Local);
            let is_congested = host.get_activity(partner.unwrap_or(port.id)).is_congested;
            let is_stalled = host.has_passed(deadline)
                && (!is_congested || host.has_passed(now + config.stall_timeout));
            if is_stalled {
                repair.end_round(now);
                if !is_remote {
                    self.stalls.record_stall(host);
                }
                // Round 1 has one partner too, which suits a first round that has finished.
                if repair.round == 1 && is_large && !is_remote && !host.is_congested() {
                    repair.round += 1;
                }
            }
            is_stalled
        } else {
            let pause = match port.report.demand {
                Demand::Deferred => config.max_stall_extension,
                _ if repair.round == 0 => Duration::ZERO,
                // A circuit may have failed, or an end declined it, for a reason that no report shows.
                _ if repair.next_partner.is_none() && self.last_inserted_at <= repair.listed_at => {
                    (config.stall_timeout * (1 << repair.retry_count.min(8)))
                        .min(config.retry_interval)
                }
                _ if awaits_updates => config.max_stall_extension,
                Demand::Urgent => RECHECK_INTERVAL,
                _ => ROUND_INTERVAL / speedup,
            };
            host.has_passed(repair.changed_at + pause)
        };
        is_due && (has_capacity || host.has_passed(now + RECHECK_INTERVAL))
    }

    /// Pairs the port with its next partners, and returns whether there are any.
    fn start_round(
        &mut self,
        index: usize,
        avoids_busy_partners: bool,
        host: &mut impl Host,
    ) -> bool {
        let (now, random) = (host.get_time(), host.get_rng().random());
        let target = &self.ports[index];
        let PortSyncState::Repairing(repair) = &target.sync_state else {
            return false;
        };
        // The parent is about to learn of the channel, and may lead to a member.
        if repair.round == 0
            && host.get_declaration() == Declaration::Pending
            && now < repair.changed_at + JOIN_STALL_TIMEOUT
            && self.has_only_applicants()
        {
            host.schedule_evaluation(now + RECHECK_INTERVAL);
            return false;
        }
        let Repair {
            round,
            mut next_partner,
            mut listed_at,
            ..
        } = **repair;
        // Further circuits would only take a share of a busy link. They follow once it is idle.
        let is_parent_busy = matches!(host.get_declaration(), Declaration::Declared(link) if host.get_activity(PortId::Link(link)).is_sending);
        if repair.was_parent_busy && !is_parent_busy {
            next_partner.get_or_insert_default();
        }
        // More partners cannot complete it, so it meets only the new ones.
        next_partner.take_if(|_| target.kind == PortKind::Partial);
        let seed = if round == 0 || next_partner.is_none() {
            random
        } else {
            repair.seed
        };
        let has_stalls = self.stalls.are_frequent(host);
        let can_forward = target.id == PortId::Local || host.can_forward();
        let others = self.ports.iter().filter(|port| {
            port.report.digest != target.report.digest
                && port.kind != PortKind::Shared
                && !port.is_silent
                && !port.is_being_served(host)
                && (can_forward || port.id == PortId::Local)
        });
        let has_parent = can_forward && matches!(host.get_declaration(), Declaration::Declared(_));
        let responsive_partners = match repair.is_persistent() {
            true => {
                let is_wide = round % PERSISTENT_ROUND == 0 || next_partner.is_none();
                list_responsive_partners(target, others.clone(), is_wide, random, host)
            }
            false => Vec::new(),
        };
        let partners: Vec<Option<PortId>> = if round == 0
            && has_parent
            && (self.is_parent_ahead(target.id) || self.has_only_applicants())
        {
            vec![None]
        } else if round == 0 {
            let is_free = |port: &&Port| {
                !avoids_busy_partners
                    || port.id == PortId::Local && host.is_public_store()
                    || port.is_reliable()
                        && port.version.is_some()
                        && (port.id == PortId::Local || port.partner_count < MAX_PARTNER_COUNT)
            };
            let best = others.filter(is_free).min_by_key(|port| {
                let is_behind = port.report.digest != self.head.digest;
                (
                    port.kind == PortKind::Partial || port.report.is_applicant,
                    port.id != PortId::Local,
                    has_stalls && !host.get_activity(port.id).has_sent_burst,
                    is_behind,
                    port.kind,
                    port.partner_count,
                    port.shuffle(seed),
                )
            });
            best.map(|port| Some(port.id)).into_iter().collect()
        } else {
            // Each subscriber behind a port gets a chance, at both ends.
            let is_untried = |port: &Port| next_partner.is_none() && port.inserted_at > listed_at;
            let mut candidates: Vec<_> = others
                .clone()
                .flat_map(|port| {
                    let count = (2 << port.report.weight.max(target.report.weight)) - 1;
                    (0..count).map(move |copy| {
                        (!is_untried(port), copy, port.shuffle(seed), Some(port.id))
                    })
                })
                .collect();
            if has_parent && !candidates.is_empty() {
                let copies = if is_parent_busy {
                    0..1
                } else {
                    0..host.get_config().max_round_circuits
                };
                candidates.extend(copies.map(|copy| (true, copy, seed, None)));
            }
            candidates.sort_unstable();
            let (first, count) = match next_partner {
                Some(position) => (
                    candidates.partition_point(|(_, copy, key, _)| (*copy, *key) < position),
                    ROUND_GROWTH.saturating_pow((round - 1).into()) as usize,
                ),
                None => {
                    listed_at = now;
                    let untried = candidates.iter().filter(|(is_tried, ..)| !is_tried);
                    (0, untried.count().max(1))
                }
            };
            // The sessions of a service differ by partner, so a long one must not keep the others waiting.
            let is_service = !host.is_public()
                && (self.ports.iter()).all(|port| port.report.format == BatchFormat::Unsupported);
            let count = count + usize::from(is_service && round == 1 && self.ports.len() > 2);
            let count =
                (count.min(host.get_config().max_round_circuits as usize)).min(candidates.len());
            let rotated = candidates.iter().cycle().skip(first);
            next_partner = next_partner
                .filter(|_| first + count < candidates.len() || round < PERSISTENT_ROUND)
                .map(|position| {
                    let next = rotated.clone().nth(count);
                    next.map_or(position, |(_, copy, key, _)| (*copy, *key))
                });
            let mut partners = Vec::from_iter(rotated.take(count).map(|(.., partner)| *partner));
            if has_stalls {
                let fast_ports = others.filter(|port| {
                    host.get_activity(port.id).has_sent_burst && !partners.contains(&Some(port.id))
                });
                let fast_port = fast_ports.min_by_key(|port| port.shuffle(random));
                partners.extend(fast_port.map(|port| Some(port.id)));
            }
            partners
        };
        let (target, is_urgent) = (Some(target.id), target.is_urgent());
        let choice = match round {
            0 => PartnerChoice::Head,
            _ => PartnerChoice::Any,
        };
        let partners = Vec::from_iter(
            (responsive_partners.into_iter())
                .map(|id| (Some(id), PartnerChoice::Responsive))
                .chain(partners.into_iter().map(|partner| (partner, choice))),
        );
        for &(partner, choice) in &partners {
            tracing::trace!(?target, ?partner, round, "pairing two ports");
            let partner_index = partner.and_then(|id| self.find_port(id));
            let is_urgent =
                is_urgent || partner_index.is_some_and(|index| self.ports[index].is_urgent());
            self.begin_circuit(partner);
            let pairing = Pairing {
                target,
                partner,
                round,
                choice,
                is_urgent,
            };
            if let Some(index) = pairing.find_local_peer().and_then(|id| self.find_port(id)) {
                let count = &mut self.ports[index].local_circuit_count;
                *count = count.saturating_add(1);
            }
            host.splice_circuit(pairing);
        }
        if let PortSyncState::Repairing(repair) = &mut self.ports[index].sync_state
            && !partners.is_empty()
        {
            let circuit_count = partners.len() as u32;
            **repair = Repair {
                round,
                changed_at: now,
                circuit_count,
                partner: partners[0].0.filter(|_| circuit_count == 1),
                next_partner,
                retry_count: (repair.next_partner)
                    .map_or(repair.retry_count.saturating_add(1), |_| 0),
                was_parent_busy: is_parent_busy,
                listed_at,
                seed,
                ..**repair
            };
            host.schedule_evaluation(now + host.get_config().stall_timeout);
        }
        !partners.is_empty()
    }

    /// Repairs a port from the first round, whatever earlier rounds have tried.
    pub(in crate::router) fn restart_repair(&mut self, now: Instant, id: PortId) {
        if let Some(index) = self
            .find_port(id)
            .filter(|index| self.ports[*index].is_repairing())
        {
            self.ports[index].sync_state = PortSyncState::Following;
            self.ports[index].start_repair(now, "its storage limits changed");
        }
    }

    /// Repeats the rounds that wait only for the port at `index`.
    pub(super) fn abandon_partner(&mut self, index: usize) {
        let Port {
            id,
            partner_count: 1..,
            ..
        } = self.ports[index]
        else {
            return;
        };
        for port in &mut self.ports {
            if let PortSyncState::Repairing(repair) = &mut port.sync_state
                && repair.partner == Some(id)
            {
                repair.circuit_count = 0;
            }
        }
    }

    /// Counts a circuit that `partner` serves.
    pub(in crate::router) fn begin_circuit(&mut self, partner: Option<PortId>) {
        if let Some(index) = partner.and_then(|id| self.find_port(id)) {
            let port = &mut self.ports[index];
            port.partner_count = port.partner_count.saturating_add(1);
        }
    }

    pub(in crate::router) fn end_circuit(
        &mut self,
        now: Instant,
        pairing: Pairing,
        is_finished: bool,
    ) {
        if is_finished {
            self.synced_at = Some(now);
        }
        if let Some(index) = pairing.find_local_peer().and_then(|id| self.find_port(id)) {
            let count = &mut self.ports[index].local_circuit_count;
            *count = count.saturating_sub(1);
        }
        if let Some(index) = pairing.partner.and_then(|id| self.find_port(id)) {
            self.ports[index].partner_count = self.ports[index].partner_count.saturating_sub(1);
        }
        if let Some(index) = pairing.target.and_then(|id| self.find_port(id))
            && let port = &mut self.ports[index]
            && let PortSyncState::Repairing(repair) = &mut port.sync_state
            && pairing.choice != PartnerChoice::Audit
            && repair.round == pairing.round
            && repair.circuit_count > 0
        {
            repair.circuit_count -= 1;
            if repair.circuit_count == 0 {
                repair.end_round(now);
                // The port ended the circuit because a neighbour is fetching the same entries.
                repair.round -= u8::from(port.report.demand == Demand::Deferred);
                // The partner may have moved on, so the port's digest need not be a known one.
                if repair.round == 1
                    && repair.is_for_history
                    && is_finished
                    && port.report.format != BatchFormat::Unsupported
                    && port.report.digest != repair.base
                {
                    port.sync_state = PortSyncState::Following;
                }
            }
        }
    }

    /// Whether no subscriber here can admit another.
    fn has_only_applicants(&self) -> bool {
        self.ports.iter().all(|port| port.report.is_applicant)
    }

    /// Whether the parent has sent updates that no port other than `excluded` has stored.
    fn is_parent_ahead(&self, excluded: PortId) -> bool {
        let version = self.parent.get_received_version();
        version > 0
            && !self.ports.iter().any(|port| {
                port.id != excluded
                    && port.is_reliable()
                    && port.acknowledged_version >= Some(version)
            })
    }

    /// Selects the port to which a circuit from `origin` leads. `None` is the parent in both places.
    pub(in crate::router) fn select_port(
        &mut self,
        origin: Option<PortId>,
        choice: PartnerChoice,
        seed: u64,
    ) -> Option<PortId> {
        if matches!(choice, PartnerChoice::Any | PartnerChoice::Audit) {
            let others = self.ports.iter_mut().filter(|port| Some(port.id) != origin);
            // With a fixed order, the rotation at the other end could always meet the same port.
            let port = others.min_by_key(|port| {
                let was_selected = port.selected_pass == Some(self.selection_pass);
                // An audit must not reach a subscriber that is catching up, which would publish its backlog.
                let is_unsuitable = choice == PartnerChoice::Audit
                    && (port.kind == PortKind::Partial
                        || port.kind != PortKind::Shared
                            && (port.is_repairing() || port.version < Some(self.head.version)));
                (
                    port.is_silent,
                    is_unsuitable,
                    was_selected,
                    port.shuffle(seed),
                )
            })?;
            if port.selected_pass == Some(self.selection_pass) {
                self.selection_pass = self.selection_pass.wrapping_add(1);
            }
            port.selected_pass = Some(self.selection_pass);
            return Some(port.id);
        }
        let others = self.ports.iter().filter(|port| Some(port.id) != origin);
        let port = match origin {
            _ if choice == PartnerChoice::Responsive => {
                others.min_by_key(|port| port.rank_responsiveness(seed))
            }
            Some(origin) if choice == PartnerChoice::SameDigest => {
                let origin = &self.ports[self.find_port(origin)?];
                let is_current = |port: &Port| {
                    port.is_reliable()
                        && !port.is_uploading()
                        && port.version == Some(self.log.get_version())
                };
                // While updates are less than a round trip apart, two reports need never be equal.
                let will_be_equal = |port: &Port| {
                    is_current(origin)
                        && is_current(port)
                        && !(origin.is_acknowledged() && port.is_acknowledged())
                };
                let equal = others.filter(|port| {
                    port.report.digest == origin.report.digest || will_be_equal(port)
                });
                equal.min_by_key(|port| {
                    (
                        port.report.digest != origin.report.digest,
                        port.id != PortId::Local,
                        port.is_silent,
                        port.kind,
                        port.shuffle(seed),
                    )
                })
            }
            Some(origin) if self.is_parent_ahead(origin) || self.has_only_applicants() => None,
            _ => others.min_by_key(|port| {
                let is_behind = port.report.digest != self.head.digest;
                (
                    port.kind == PortKind::Partial || port.report.is_applicant,
                    // Among applicants, the circuit is for the one whose user waits.
                    port.report.is_applicant && !port.is_urgent(),
                    port.id != PortId::Local,
                    port.is_silent,
                    is_behind,
                    port.report.demand == Demand::Deferred,
                    port.partner_count,
                    port.shuffle(seed),
                )
            }),
        };
        let selected = port.map(|port| port.id);
        if choice == PartnerChoice::SameDigest
            && let Some(index) = origin.and_then(|origin| self.find_port(origin))
        {
            self.ports[index].lacks_receipt_partner = selected.is_none();
        }
        selected
    }

    /// A subscriber may have returned. `InStep` makes the ports that found no partner for a receipt
    /// try again.
    pub(super) fn repeat_confirmations(&mut self) {
        for port in &mut self.ports {
            if std::mem::take(&mut port.lacks_receipt_partner) && port.delivery == Delivery::Idle {
                port.delivery = Delivery::Unconfirmed;
            }
        }
    }
}
