//! One channel at one node: its ports, and what each of them has been given.
//!
//! Sealed *updates* from any port or from the parent form a short log, in which each port has a
//! version. A port from before the log first gets a *fill*, which any subscriber can export from a sealed
//! summary of that port's base, and which serves all ports with that base. Both consist of *chunks*, and a
//! port is not sent those whose *labels* it names. Nothing of this is trusted: ports report their digests,
//! and one that still differs from the channel's *head* is repaired over circuits.

mod audit;
mod backlog;
mod delivery;
mod fetch;
mod fill;
mod head;
mod log;
mod memory;
mod message;
mod parent;
mod port;
mod repair;
mod replay;
mod stalls;
mod summary;

use std::time::Duration;

use shardfeed_core::{Instant, SeededRng};

use self::audit::Auditor;
use self::backlog::BacklogHold;
use self::fill::Fills;
use self::log::{UpdateLog, Version};
pub use self::message::{BatchFormat, Demand, FillOutcome, UpdateKind};
pub(super) use self::message::{
    ChildMessage, Chunk, Digest, FillMessage, Label, ParentMessage, Report, Update,
};
use self::parent::Parent;
use self::port::{Delivery, Port, PortSyncState, Refill};
pub(super) use self::port::{PortId, PortKind};
pub(super) use self::repair::{Pairing, PartnerChoice};
use self::replay::RecentUpdates;
use self::stalls::Stalls;
use super::RepairConfig;
use super::fill_budget::{OpenFills, SizeClass};
use super::outbox::Class;
use super::wire::Alias;
use crate::{LinkId, Priority};

/// Whether the parent takes part in a channel.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Declaration {
    /// This node is the root, or does not declare the channel.
    None,
    Pending,
    Declared(LinkId),
}

/// What a link has done across all channels.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct LinkActivity {
    pub(super) round_trip_time: Duration,
    pub(super) connected_at: Instant,
    /// When it last carried part of a fill or a circuit's record.
    pub(super) active_at: Instant,
    /// When it last made progress at a useful rate: as a source, and as the target of repairs.
    pub(super) uploaded_at: Instant,
    pub(super) repaired_at: Instant,
    /// Whether it is sending at a useful rate, unless it is backhaul, which nearly always does.
    pub(super) is_sending: bool,
    /// Whether it has ever sent faster than a link that is too slow to be a source.
    pub(super) has_sent_burst: bool,
    /// Whether a backlog or records of circuits wait for it at this node.
    pub(super) is_congested: bool,
    /// Whether it may be the target of another repair.
    pub(super) has_repair_capacity: bool,
}

/// The node around a channel.
pub(super) trait Host {
    fn get_time(&self) -> Instant;
    fn get_config(&self) -> &RepairConfig;
    fn get_rng(&mut self) -> &mut SeededRng;
    fn is_relay(&self) -> bool;
    fn is_public(&self) -> bool;
    /// Whether the channel is public, and this node is a relay that does not refuse its topic.
    fn is_public_store(&self) -> bool;
    /// Whether this node or its relay is congested.
    fn is_congested(&self) -> bool;
    fn get_declaration(&self) -> Declaration;
    /// Whether this node is a relay, and its parent is one that it has pinned.
    fn has_backhaul_parent(&self) -> bool;
    fn get_activity(&self, port: PortId) -> LinkActivity;
    /// Whether memory would allow no further fill without a size limit.
    fn is_memory_short(&self) -> bool;
    /// Whether three quarters of the memory are in use.
    fn is_memory_nearly_full(&self) -> bool;
    /// Whether memory allows a further fill. If not, the channel is evaluated again at its turn.
    fn admit_fill(&mut self, class: SizeClass) -> bool;
    /// Returns when a channel that waited for memory last got its turn.
    fn get_admission_time(&self) -> Instant;
    /// Returns when this node was last congested.
    fn get_congestion_time(&self) -> Instant;
    /// Whether many fills are arriving, so that each may wait for the others.
    fn is_inbound_busy(&self) -> bool;
    fn record_fill_chunk(&mut self);
    fn record_fill_size(&mut self, byte_count: usize);
    /// Whether the forwarding limit allows traffic between two links.
    fn can_forward(&self) -> bool;
    /// Whether the forwarding limit allows `byte_count` more bytes; if so, counts them.
    fn admit_forwarded_bytes(&mut self, byte_count: usize) -> bool;
    /// Whether the link of `port` may cause a search of its backlog. If not, the channel is evaluated again when it may.
    fn admit_search(&mut self, port: PortId) -> bool;
    fn charge_search(&self, port: PortId, label_count: usize);
    /// Whether a live update to `link` would leave soon.
    fn has_live_capacity(&self, link: LinkId) -> bool;
    fn send_to_port(
        &mut self,
        port: PortId,
        alias: Alias,
        priority: Priority,
        message: ParentMessage<'_>,
    );
    fn send_to_parent(&mut self, priority: Priority, message: ChildMessage<'_>);
    /// Requests a call of [`Channel::deliver_backlog`] at the link's turn.
    fn request_turn(&mut self, link: LinkId, class: Class);
    /// Requests a circuit, and a call of [`Channel::end_circuit`] after it.
    fn splice_circuit(&mut self, pairing: Pairing);
    /// Requests a call of [`Channel::evaluate`] no later than `deadline`, which must be in the future.
    fn schedule_evaluation(&mut self, deadline: Instant);

    /// Divides `max_stall_extension` by `divisor`, unless an earlier repair would add to congestion.
    fn divide_stall_extension(&self, divisor: u32) -> Duration {
        self.get_config().max_stall_extension / if self.is_congested() { 1 } else { divisor }
    }

    /// Whether `deadline` has passed. If not, the channel is evaluated again then.
    fn has_passed(&mut self, deadline: Instant) -> bool {
        let has_passed = deadline <= self.get_time();
        if !has_passed {
            self.schedule_evaluation(deadline);
        }
        has_passed
    }
}

/// The digest that the updates up to a version lead to.
#[derive(Debug, Clone, Copy, Default)]
struct Head {
    digest: Digest,
    version: Version,
}

/// The replication state of one channel. After each change, the owner calls [`Self::evaluate`].
#[derive(Default)]
pub(super) struct Channel {
    /// Ordered by id.
    ports: Vec<Port>,
    /// The [`PortId::get_key`] of each port. A search in `ports` would miss the cache at every step.
    port_keys: Vec<u64>,
    /// Whether a port has been inserted since the last evaluation.
    has_new_port: bool,
    last_inserted_at: Instant,
    /// The number of the current pass over the ports, for circuits that ask for any subscriber.
    selection_pass: u16,
    /// The bytes in the log when the open offers were made.
    offered_bytes: usize,
    head: Head,
    /// When a backlog last arrived, or was last sent to a port.
    backlog_at: Instant,
    /// The sum over the ports.
    held_label_count: usize,
    log: UpdateLog,
    recent_updates: RecentUpdates,
    fills: Fills,
    parent: Parent,
    /// When a port last got entries from a circuit or its LAN, which explains a change of its digest.
    synced_at: Option<Instant>,
    stalls: Stalls,
    backlog_hold: BacklogHold,
    auditor: Auditor,
}

impl Channel {
    pub(super) fn count_ports(&self) -> usize {
        self.ports.len()
    }

    /// Counts the fills whose chunks are about to take memory.
    pub(super) fn count_open_fills(&self) -> OpenFills {
        let mut open_fills = self.fills.count_open_fills();
        if let Some(reservation) = self.parent.reservation {
            open_fills.add_fill(reservation.max_bytes);
        }
        open_fills
    }

    /// Iterates over the child links that have subscribers, with their aliases.
    pub(super) fn iter_links(&self) -> impl Iterator<Item = (LinkId, Alias)> {
        self.ports
            .iter()
            .filter_map(|port| Some((port.id.as_link()?, port.alias)))
    }

    pub(super) fn get_report(&self, id: PortId) -> Option<Report> {
        Some(self.ports[self.find_port(id)?].report)
    }

    pub(super) fn get_alias(&self, id: PortId) -> Option<Alias> {
        Some(self.ports[self.find_port(id)?].alias)
    }

    fn find_port(&self, id: PortId) -> Option<usize> {
        self.port_keys.binary_search(&id.get_key()).ok()
    }

    /// Adds a port, unless it exists.
    pub(super) fn insert_port(
        &mut self,
        now: Instant,
        id: PortId,
        alias: Alias,
        kind: PortKind,
        report: Report,
    ) {
        if let Err(index) = self.port_keys.binary_search(&id.get_key()) {
            tracing::trace!(port = ?id, ?kind, ?report, "adding a port");
            // Ports are most of a relay's routing state, so doubling would waste too much.
            if self.ports.len() == self.ports.capacity() {
                self.ports.reserve_exact(1 + self.ports.len() / 4);
            }
            self.ports
                .insert(index, Port::new(now, id, alias, kind, report));
            self.port_keys.insert(index, id.get_key());
            (self.last_inserted_at, self.has_new_port) = (now, true);
            self.recent_updates.record_port(id);
            if self.ports.len() == 1 {
                self.select_founder(now);
            }
        }
    }

    pub(super) fn set_port_kind(&mut self, id: PortId, kind: PortKind) {
        if let Some(index) = self.find_port(id) {
            self.ports[index].kind = kind;
        }
    }

    pub(super) fn is_silent(&self, id: PortId) -> bool {
        (self.find_port(id)).is_some_and(|index| self.ports[index].is_silent)
    }

    pub(super) fn set_silent(&mut self, id: PortId, is_silent: bool) {
        if let Some(index) = self.find_port(id) {
            self.ports[index].is_silent = is_silent;
            if is_silent {
                self.abandon_partner(index);
            }
        }
    }

    /// Records that this node's digest has changed by entries that it does not send on as an update.
    pub(super) fn record_backlog(&mut self, now: Instant) {
        self.synced_at = Some(now);
    }

    pub(super) fn remove_port(&mut self, id: PortId) {
        if let Some(index) = self.find_port(id) {
            self.abandon_partner(index);
            self.clear_held_labels(index);
            self.ports.remove(index);
            self.port_keys.remove(index);
            self.fills.remove_peer(Some(id));
            if id == PortId::Local {
                // Its key may have changed because of an exclusion.
                (self.backlog_hold.has_left, self.recent_updates) =
                    (true, RecentUpdates::default());
            }
        }
        if self.ports.is_empty() {
            *self = Self::default();
        }
    }

    pub(super) fn handle_child_message(
        &mut self,
        id: PortId,
        message: ChildMessage<'_>,
        host: &mut impl Host,
    ) {
        let (now, Some(index)) = (host.get_time(), self.find_port(id)) else {
            return;
        };

        match message {
            ChildMessage::Report(report) => self.handle_report(index, report, host),
            ChildMessage::Update(update) => {
                if update.kind != UpdateKind::Preview {
                    self.ports[index].count_update(now);
                }
                if update.kind == UpdateKind::Backlog {
                    self.ports[index].counted_at = now;
                }
                self.backlog_hold.record_update(now, &update);
                self.forward_update(Some(id), update, false, host);
                self.record_acknowledgement(index);
            }
            ChildMessage::Fetch {
                max_bytes,
                held_labels,
            } => self.handle_fetch(index, max_bytes, held_labels, host),
            ChildMessage::FetchGap(labels) => self.handle_gap_fetch(index, labels, host),
            ChildMessage::Summary {
                base,
                max_bytes,
                sealed,
            } => self.handle_summary(index, base, max_bytes, sealed, host),
            ChildMessage::Fill(message) => self.handle_fill_message(Some(id), message, host),
            ChildMessage::Replay(replay) => self.forward_replay(Some(id), replay, host),
        }
    }

    fn handle_report(&mut self, index: usize, report: Report, host: &impl Host) {
        let (now, port) = (host.get_time(), &self.ports[index]);
        // Under congestion, a live update overtakes a backlog that another relay has yet to send. The
        // subscriber keeps it, and a gap that remains shows in the digest.
        let is_loss = port.report.loss_parity != report.loss_parity
            && !(host.is_congested()
                && port.kind == PortKind::Device
                && report.format != BatchFormat::Unsupported);
        let has_source = is_loss && self.has_refill_source(now);
        let port = &mut self.ports[index];
        tracing::trace!(port = ?port.id, ?report, "a port reported");
        let previous = std::mem::replace(&mut port.report, report);
        if previous.update_count != report.update_count {
            port.counted_at = now;
        }
        // A port that catches up after its timeout was only slow.
        if previous.update_count != report.update_count && report.update_count == port.update_count
        {
            port.count_offset = 0;
        }
        // The offer may have overtaken a backlog and its `InStep`.
        if port.delivery == Delivery::Offered
            && (previous.base, previous.update_count) != (report.base, report.update_count)
        {
            port.delivery = Delivery::Unconfirmed;
        }
        if previous.digest != report.digest {
            self.auditor.record_digest(port.id, report.digest);
            port.fill_count = 0;
            if port.refill == Refill::Sent {
                port.refill = Refill::Stored;
            }
            let was_at_head = previous.digest == self.head.digest
                && port.version == Some(self.head.version)
                && port.acknowledged_version == port.version
                && previous.update_count == report.update_count;
            match &mut port.sync_state {
                // The partners that have been tried lack what the port has gained without an update.
                PortSyncState::Repairing(repair)
                    if previous.update_count == report.update_count =>
                {
                    repair.stored_at = now;
                    repair.retry_partners()
                }
                PortSyncState::Repairing(_) => {}
                sync_state if was_at_head => *sync_state = PortSyncState::Ahead(now),
                _ => {}
            }
        }
        let mut has_declined =
            previous.demand == Demand::Deferred && report.demand != previous.demand;
        if is_loss {
            let can_refill = has_source && port.can_refill(host.is_congested());
            port.start_refill(now, can_refill, "it lost an update");
            // Without updates, a loss means that earlier circuits were refused. Any ancestor may
            // have spliced them.
            if report.format == BatchFormat::Unsupported {
                has_declined = true;
                self.parent.report_loss();
            }
        }
        // The port counts as new, because it took nothing from its circuits as target or as partner.
        if has_declined {
            if let PortSyncState::Repairing(repair) = &mut port.sync_state {
                repair.rewind_partners();
            }
            (port.inserted_at, self.last_inserted_at) = (now, now);
        }
        self.record_acknowledgement(index);
    }

    /// Whether a port that loses its version leaves a source, and is not sent a retained backlog again.
    fn has_refill_source(&self, now: Instant) -> bool {
        let is_source = |port: &&Port| port.is_reliable() && port.acknowledged_version.is_some();
        self.ports.iter().filter(is_source).nth(1).is_some() && !self.may_retain_backlog(now)
    }

    fn record_acknowledgement(&mut self, index: usize) {
        let port = &mut self.ports[index];
        if port.is_acknowledged() {
            port.has_backlog_in_flight = false;
            port.acknowledged_version = port.version;
            if let Some(version) = port.version.filter(|_| port.is_reliable()) {
                self.log.record_digest(port.report.digest, version);
            }
        }
    }

    /// Starts whatever the ports need, and drops the data that none of them needs any more.
    pub(super) fn evaluate(&mut self, host: &mut impl Host) {
        if std::mem::take(&mut self.has_new_port) {
            self.repeat_confirmations();
        }
        self.parent.review_wait(host);
        self.release_idle_data(host);
        self.update_head(host);
        self.replay_recent_updates(host);
        self.review_audit();
        self.update_summary_query(host);
        self.update_fills(host);
        self.start_repairs(host);
        self.start_deliveries(host);
        self.end_idle_fetches(host);
        self.release_held_labels(host);
        self.update_parent(host);
        match self.get_retention_deadline(host) {
            Some(deadline) => host.schedule_evaluation(deadline),
            None => self.drop_delivered_updates(host.get_declaration()),
        }
    }

    /// Returns the newest version that both the parent and a port have.
    fn get_stored_version(&self, declaration: Declaration) -> Version {
        match declaration {
            Declaration::None => self.head.version,
            _ => self.head.version.min(self.parent.get_version()),
        }
    }

    fn drop_delivered_updates(&mut self, declaration: Declaration) {
        let ports = self
            .ports
            .iter()
            .filter(|port| port.kind != PortKind::Shared);
        let needed_version = (ports.filter_map(|port| port.version))
            .chain(self.fills.get_oldest_version())
            .fold(self.get_stored_version(declaration), Version::min);
        self.log.drop_updates(needed_version);
    }
}
