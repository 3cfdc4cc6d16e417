//! One channel at one node: its ports, their digests, and which of them are known to be behind.
//!
//! Digests are opaque, but replicas only grow. When a port moves from one digest to another, every
//! port that still has the old one is therefore behind.

use std::collections::BTreeSet;
use std::time::Duration;

use shardfeed_core::{Instant, Selection};

use super::keys::{ChannelKey, ChannelName};
use super::port::{CopyState, Port, PortId, RepairOutcome, RepairRole};
use super::wire::{Alias, Digest, Report};
use crate::LinkId;

/// How long digests may differ after a multicast frame before a repair starts.
const MULTICAST_GRACE: Duration = Duration::from_secs(4);
/// The same without multicast. It covers direct sessions and the batching of reports.
const DEFAULT_GRACE: Duration = Duration::from_millis(1200);
/// The longest that a mismatch is tolerated for any reason other than lack of capacity.
pub(super) const MAX_POSTPONEMENT: Duration = Duration::from_secs(12);
/// How long after the last new subscriber a forwarder expects more, and with them new data.
const ARRIVAL_SETTLE_TIME: Duration = Duration::from_secs(2);
/// The pause between a repair and the next one of the same port.
const REPAIR_INTERVAL: Duration = Duration::from_millis(250);
/// The longest backoff while the failure count is low or the channel's digests keep changing.
const MAX_ACTIVE_BACKOFF: Duration = Duration::from_secs(8);
/// After this many failures in a row the mismatch is taken to be permanent, as with a local block.
const PERSISTENT_FAILURE_COUNT: u8 = 10;
const PERSISTENT_FAILURE_BACKOFF: Duration = Duration::from_secs(40);

/// Sums over the ports' reports, so that a report takes constant time in a large channel.
#[derive(Default)]
struct ReportTotals {
    subscriber_count: i64,
    deferred_count: i32,
    urgent_count: i32,
}

impl ReportTotals {
    /// Adds `report` if `sign` is 1 and removes it if `sign` is -1.
    fn count_report(&mut self, report: Report, sign: i32) {
        self.subscriber_count += i64::from(sign) << report.weight;
        self.deferred_count += sign * i32::from(report.is_deferred);
        self.urgent_count += sign * i32::from(report.is_urgent);
    }
}

/// This node's own subscription.
pub(super) struct LocalSubscription {
    pub(super) key: ChannelKey,
    pub(super) reference_count: usize,
}

pub(super) struct Channel {
    pub(super) name: ChannelName,
    pub(super) local: Option<Box<LocalSubscription>>,
    /// Ordered by id.
    pub(super) ports: Vec<Port>,
    totals: ReportTotals,
    /// The number of aliases that children hold for this channel.
    pub(super) alias_count: u32,
    /// The most advanced digest known. It is reported to the parent and spread to the other ports.
    pub(super) reference: Digest,
    /// The index of the port that last determined `reference`. It is only a hint.
    reference_index: u32,
    /// Whether a port may be waiting for [`PERSISTENT_FAILURE_BACKOFF`].
    has_persistent_failure: bool,
    pub(super) created_at: Instant,
    /// Until when repairs of ports that are merely behind wait for more data to appear.
    pub(super) settled_at: Instant,
    /// When a port last gained data that no other port is known to hold, except by multicast.
    pub(super) advanced_at: Instant,
    /// Until when a multicast frame may be in flight.
    multicast_until: Instant,
    /// The expected size of the next repair; 0 if unknown.
    pub(super) repair_bytes: u32,
    /// Counts the retried circuits from the parent.
    retry_count: u16,
    pub(super) evaluation_at: Option<Instant>,
    /// The selections solicited from each child, or by the parent (`None`).
    pub(super) solicitations: BTreeSet<(Option<LinkId>, Selection)>,
}

impl Channel {
    pub(super) fn new(now: Instant, name: ChannelName) -> Self {
        Self {
            name,
            local: None,
            ports: Vec::new(),
            totals: ReportTotals::default(),
            alias_count: 0,
            reference_index: 0,
            has_persistent_failure: false,
            reference: Digest::default(),
            created_at: now,
            settled_at: now,
            advanced_at: now,
            multicast_until: now,
            repair_bytes: 0,
            retry_count: 0,
            evaluation_at: None,
            solicitations: BTreeSet::new(),
        }
    }

    pub(super) fn get_key(&self) -> Option<&ChannelKey> {
        self.local.as_ref().map(|local| &local.key)
    }

    fn find_port(&self, id: PortId) -> Result<usize, usize> {
        self.ports.binary_search_by_key(&id, |port| port.id)
    }

    pub(super) fn get_port(&self, id: PortId) -> Option<&Port> {
        self.find_port(id).ok().map(|index| &self.ports[index])
    }

    pub(super) fn get_port_mut(&mut self, id: PortId) -> Option<&mut Port> {
        self.find_port(id).ok().map(|index| &mut self.ports[index])
    }

    /// Iterates over the child links that have subscribers, with their aliases.
    pub(super) fn iter_links(&self) -> impl Iterator<Item = (LinkId, Alias)> {
        self.ports
            .iter()
            .filter_map(|port| Some((port.id.as_link()?, port.alias)))
    }

    pub(super) fn has_mismatch(&self) -> bool {
        self.ports
            .iter()
            .any(|port| port.report.digest != self.reference)
    }

    /// Returns the number of subscribers that the ports report.
    pub(super) fn count_subscribers(&self) -> u64 {
        self.totals.subscriber_count.unsigned_abs()
    }

    pub(super) fn has_urgent_port(&self) -> bool {
        self.totals.urgent_count > 0
    }

    /// Whether two ports that are not urgent agree. A joining device's digest is unique, so those are
    /// members, and they can serve a joiner without any other repair.
    pub(super) fn has_established_members(&self) -> bool {
        let mut digests = BTreeSet::new();
        self.ports
            .iter()
            .filter(|port| !port.report.is_urgent && port.failure_count == 0)
            .any(|port| !digests.insert(port.report.digest))
    }

    /// Returns what to tell the parent, or `None` without subscribers.
    pub(super) fn summarize_ports(&self) -> Option<Report> {
        let first = self.ports.first()?;
        if first.id == PortId::Local {
            // A joiner's parent may be the same user's device, which is joining too.
            return Some(Report {
                is_urgent: self.has_urgent_port(),
                is_background: first.report.is_background && self.ports.len() == 1,
                ..first.report
            });
        }
        Some(Report {
            digest: self.reference,
            weight: self.count_subscribers().ilog2().min(31) as u8,
            is_deferred: self.totals.deferred_count as usize == self.ports.len(),
            is_urgent: self.has_urgent_port() && !self.has_established_members(),
            is_background: false,
        })
    }

    /// Selects the port that a circuit from the parent leads to.
    pub(super) fn select_representative(&mut self, is_retry: bool) -> Option<&Port> {
        if is_retry && self.local.is_none() {
            self.retry_count = self.retry_count.wrapping_add(1);
            return self
                .ports
                .get(usize::from(self.retry_count).checked_rem(self.ports.len())?);
        }

        self.ports.iter().min_by_key(|port| {
            (
                port.id != PortId::Local,
                port.report.digest != self.reference,
                port.failure_count,
                port.report.is_deferred,
                port.repair_count,
            )
        })
    }

    pub(super) fn record_multicast(&mut self, now: Instant) {
        self.multicast_until = now + MULTICAST_GRACE;
    }

    pub(super) fn set_report(&mut self, now: Instant, id: PortId, alias: Alias, report: Report) {
        self.totals.count_report(report, 1);
        match self.find_port(id) {
            Ok(index) => {
                self.totals.count_report(self.ports[index].report, -1);
                if self.ports[index].report.digest != report.digest {
                    self.change_digest(now, index, report.digest);
                }
                let port = &mut self.ports[index];
                if report.is_urgent && !port.report.is_urgent && port.failure_count == 0 {
                    port.due_at = now;
                }
                if port.report.is_deferred && !report.is_deferred {
                    port.end_copy_arrival();
                }
                (port.alias, port.report) = (alias, report);
            }
            Err(index) => {
                let port = Port {
                    id,
                    alias,
                    report,
                    is_behind: self.is_digest_behind(report.digest).unwrap_or(false),
                    is_merging: false,
                    is_new: true,
                    copy_state: CopyState::Missing,
                    serving_since: None,
                    is_backhaul: false,
                    repair_count: 0,
                    failure_count: 0,
                    mismatch_since: now,
                    due_at: if report.is_urgent {
                        now
                    } else {
                        now + DEFAULT_GRACE
                    },
                };
                // Ports are most of a relay's routing state, so doubling would waste too much.
                if self.ports.len() == self.ports.capacity() {
                    self.ports.reserve_exact(1 + self.ports.len() / 4);
                }
                self.ports.insert(index, port);
                self.reference_index += u32::from(index as u32 <= self.reference_index);
                self.settled_at = now + ARRIVAL_SETTLE_TIME;
            }
        }
        if self.has_urgent_port() {
            self.mark_complete_copies(report.digest);
        }
        self.update_reference();
    }

    /// Marks all ports that have `digest` as complete if one of them is.
    fn mark_complete_copies(&mut self, digest: Digest) {
        let is_complete = |port: &Port| port.report.digest == digest && !port.needs_first_copy();
        if self.ports.iter().any(is_complete) {
            for port in self
                .ports
                .iter_mut()
                .filter(|port| port.report.digest == digest)
            {
                port.copy_state = CopyState::Complete;
            }
        }
    }

    pub(super) fn remove_port(&mut self, id: PortId) {
        if let Ok(index) = self.find_port(id) {
            self.totals
                .count_report(self.ports.remove(index).report, -1);
            self.update_reference();
        }
    }

    /// Marks a port as taking part in a repair and returns its digest.
    pub(super) fn begin_repair(&mut self, id: PortId, role: RepairRole) -> Digest {
        let Some(port) = self.get_port_mut(id) else {
            return Digest::default();
        };
        port.repair_count = port.repair_count.saturating_add(1);
        port.is_merging |= role == RepairRole::Merger;
        port.is_new = false;
        port.report.digest
    }

    /// Reverses [`Self::begin_repair`].
    pub(super) fn end_repair(
        &mut self,
        now: Instant,
        id: PortId,
        role: RepairRole,
        outcome: RepairOutcome,
    ) {
        let Some(port) = self.get_port_mut(id) else {
            return;
        };
        port.repair_count = port.repair_count.saturating_sub(1);
        port.is_merging &= role != RepairRole::Merger;
        match outcome {
            RepairOutcome::Progressed => port.failure_count = 0,
            RepairOutcome::Abandoned => {}
            RepairOutcome::Unchanged if role == RepairRole::Source || port.report.is_deferred => {}
            RepairOutcome::Unchanged | RepairOutcome::Failed => {
                port.failure_count = port
                    .failure_count
                    .checked_add(1)
                    .unwrap_or(PERSISTENT_FAILURE_COUNT)
            }
        }
        port.due_at = now
            + match port.failure_count {
                count @ ..PERSISTENT_FAILURE_COUNT => {
                    (REPAIR_INTERVAL * (1 << count)).min(MAX_ACTIVE_BACKOFF)
                }
                _ => PERSISTENT_FAILURE_BACKOFF,
            };
        let digest = port.report.digest;
        self.has_persistent_failure |= port.failure_count >= PERSISTENT_FAILURE_COUNT;
        if role == RepairRole::Merger && outcome == RepairOutcome::Progressed {
            self.reference = digest;
        }
        self.update_reference();
    }

    /// Whether the ports that have `digest` are behind; `None` if no port has it.
    fn is_digest_behind(&self, digest: Digest) -> Option<bool> {
        if digest == self.reference && self.is_reference_mergeable() {
            return Some(false);
        }
        let mut ports = self
            .ports
            .iter()
            .filter(|port| port.report.digest == digest);
        // A merging port is not marked as behind, because its digest is about to change.
        let first = ports.clone().next()?;
        Some(
            ports
                .find(|port| !port.is_merging)
                .unwrap_or(first)
                .is_behind,
        )
    }

    /// Whether the port that determined the reference is unchanged, so that no link can outrank it.
    fn is_reference_mergeable(&self) -> bool {
        self.ports
            .get(self.reference_index as usize)
            .is_some_and(|port| port.report.digest == self.reference && port.is_mergeable())
    }

    fn change_digest(&mut self, now: Instant, index: usize, digest: Digest) {
        let is_multicast_recent = now < self.multicast_until;
        let grace = if is_multicast_recent {
            MULTICAST_GRACE
        } else {
            DEFAULT_GRACE
        };
        let known_state = self.is_digest_behind(digest);
        let port = &mut self.ports[index];
        let previous_digest = std::mem::replace(&mut port.report.digest, digest);
        if port.report.is_deferred {
            // A LAN neighbour passes on what it fetches.
            port.copy_state = port.copy_state.max(CopyState::Arriving);
        }
        let was_behind = port.is_behind;
        if was_behind {
            // A change that no repair, LAN claim or multicast frame explains may be new data.
            port.is_behind = known_state
                .unwrap_or(port.repair_count > 0 || port.report.is_deferred || is_multicast_recent);
        } else if previous_digest == self.reference {
            self.reference = digest;
            port.mismatch_since = now;
        }
        if port.repair_count == 0 && !port.report.is_urgent {
            port.due_at = port
                .due_at
                .max((now + grace).min(port.mismatch_since + MAX_POSTPONEMENT));
        }
        if std::mem::take(&mut self.has_persistent_failure) {
            for port in &mut self.ports {
                port.due_at = port.due_at.min(now + MAX_ACTIVE_BACKOFF);
            }
        }
        if was_behind {
            return;
        }
        if known_state.is_none() && !is_multicast_recent {
            self.advanced_at = now;
        }
        for port in &mut self.ports {
            if port.report.digest == digest {
                port.is_behind = false;
            } else if port.report.digest == previous_digest && !port.is_behind && !port.is_merging {
                port.is_behind = true;
                port.mismatch_since = now;
                if is_multicast_recent || !port.report.is_urgent {
                    port.due_at = port.due_at.max(now + grace);
                }
            }
        }
    }

    fn update_reference(&mut self) {
        if self.local.is_none() && self.is_reference_mergeable() {
            return;
        }
        if self
            .ports
            .iter()
            .all(|port| port.is_behind || port.failure_count > 0)
        {
            // The ports that claimed to be ahead are gone or do not deliver.
            self.ports
                .iter_mut()
                .for_each(|port| port.is_behind = false);
        }
        let best = self.ports.iter().zip(0..).min_by_key(|(port, _)| {
            let Report {
                digest,
                is_urgent,
                is_deferred,
                ..
            } = port.report;
            (
                port.id != PortId::Local,
                port.is_behind,
                is_urgent,
                port.needs_first_copy(),
                port.failure_count > 0,
                is_deferred,
                digest != self.reference,
            )
        });
        if let Some((port, index)) = best {
            (self.reference, self.reference_index) = (port.report.digest, index);
        }
    }
}
