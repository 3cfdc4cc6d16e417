//! Ports: the subscribers of one channel on this node or behind one child link.

use shardfeed_core::Instant;

use super::log::{LabelSet, Version};
use super::message::{BatchFormat, Demand, Report};
use super::repair::Repair;
use crate::LinkId;
use crate::router::wire::Alias;

/// Where subscribers are: on this node, or behind a child link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::router) enum PortId {
    Local,
    Link(LinkId),
}

impl PortId {
    /// Returns a number with the order of the ids.
    pub(super) fn get_key(self) -> u64 {
        self.as_link().map_or(0, |link| link.0 + 1)
    }

    pub(in crate::router) fn as_link(self) -> Option<LinkId> {
        match self {
            Self::Local => None,
            Self::Link(link) => Some(link),
        }
    }
}

/// What is behind a port.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::router) enum PortKind {
    Device,
    /// A pinned relay, which is trusted to answer eventually.
    Backhaul,
    /// This node while it refuses a part of the channel, as a full mirror does.
    Partial,
    /// A neighbour whose link session with this node covers the channel.
    Shared,
}

/// How far the updates that a port lacks have come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Delivery {
    /// Nothing has been sent or offered since the port was last told that it is in step.
    Idle,
    /// They wait for the link's turn.
    Queued { is_urgent: bool },
    /// They wait for the port's `Fetch`.
    Offered,
    /// Everything that was held has been sent, or the offer has lapsed.
    Unconfirmed,
}

/// How a port's digest compares with the channel's head.
pub(super) enum PortSyncState {
    /// It is equal, or updates and fills are expected to make it so.
    Following,
    /// It has differed at the same version since this time.
    Diverged(Instant),
    /// The same, after it had been equal. Replicas only grow, so it holds more.
    Ahead(Instant),
    Repairing(Box<Repair>),
}

/// A port that has been given everything and still differs gets one fill before any circuit. Unlike a
/// circuit, a fill waits for credit, is shared on the LAN, and serves all ports with that base.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Refill {
    /// It has had none since it last had the head.
    Unused,
    /// Its digest says nothing about its version until the fill has been sent.
    Pending,
    Sent,
    /// Its digest has changed since.
    Stored,
}

pub(super) struct Port {
    pub(super) id: PortId,
    pub(super) alias: Alias,
    pub(super) kind: PortKind,
    pub(super) report: Report,
    /// The port has been given every update up to this version. Without one it needs a fill.
    pub(super) version: Option<Version>,
    /// The version that its digest included when it had last counted every update.
    pub(super) acknowledged_version: Option<Version>,
    /// The updates in both directions, modulo 2^16.
    pub(super) update_count: u16,
    /// By how much the reported count differed when the wait for it timed out. The port may also catch up.
    pub(super) count_offset: u16,
    /// When the oldest unacknowledged update passed, or the port last acknowledged one or sent backlog.
    pub(super) counted_at: Instant,
    /// Whether a backlog is unacknowledged, which a live update could overtake.
    pub(super) has_backlog_in_flight: bool,
    /// Whether the port's version is that of its base, so that a fill would repeat nothing.
    pub(super) is_at_base: bool,
    /// Whether its base includes something that the source of its fill lacked.
    pub(super) is_base_ahead: bool,
    /// The fills that it has been given since its digest last changed.
    pub(super) fill_count: u8,
    pub(super) refill: Refill,
    /// Whether its fill came from the parent, and so replaces the chunks of fills that are in the log.
    pub(super) has_parent_fill: bool,
    /// Whether it has let a request for a summary or a fill time out.
    pub(super) has_stalled: bool,
    /// The circuits that have waited in vain for its next record.
    pub(super) stalled_circuit_count: u16,
    /// Whether its link has left a request unanswered.
    pub(super) is_silent: bool,
    pub(super) delivery: Delivery,
    /// The id of the fill that the port is receiving, and the index of its next chunk.
    pub(super) fill_position: Option<(u8, u32)>,
    /// The bytes that remain of an unanswered `Fetch`.
    pub(super) fetch_bytes: Option<u32>,
    /// What the port has said that it holds since it was last in step.
    pub(super) held_labels: LabelSet,
    /// Whether `held_labels` have been dropped, and it has yet to be told.
    pub(super) has_dropped_labels: bool,
    /// Whether it has been sent chunks since it last named labels.
    pub(super) has_unnamed_chunks: bool,
    /// The circuits in which the port serves another one.
    pub(super) partner_count: u16,
    /// The open circuits of repairs between the port and this node.
    pub(super) local_circuit_count: u16,
    /// The channel's last `selection_pass` in which a circuit led to the port.
    pub(super) selected_pass: Option<u16>,
    /// Whether its last receipt circuit found no partner here.
    pub(super) lacks_receipt_partner: bool,
    pub(super) inserted_at: Instant,
    /// When it was last sent an offer or a chunk of a backlog, or last sent a `Fetch`.
    pub(super) delivery_at: Instant,
    pub(super) sync_state: PortSyncState,
}

impl Port {
    pub(super) fn new(
        now: Instant,
        id: PortId,
        alias: Alias,
        kind: PortKind,
        report: Report,
    ) -> Self {
        Self {
            id,
            alias,
            kind,
            report,
            version: None,
            acknowledged_version: None,
            update_count: 0,
            count_offset: 0,
            counted_at: now,
            has_backlog_in_flight: false,
            is_at_base: false,
            is_base_ahead: false,
            fill_count: 0,
            refill: Refill::Unused,
            has_parent_fill: false,
            has_stalled: false,
            stalled_circuit_count: 0,
            is_silent: false,
            // A relay waits for an answer even if it is in step.
            delivery: match report.demand {
                Demand::Ready => Delivery::Unconfirmed,
                _ => Delivery::Idle,
            },
            fill_position: None,
            fetch_bytes: None,
            held_labels: LabelSet::default(),
            has_dropped_labels: false,
            has_unnamed_chunks: false,
            partner_count: 0,
            local_circuit_count: 0,
            selected_pass: None,
            lacks_receipt_partner: false,
            inserted_at: now,
            delivery_at: now,
            sync_state: PortSyncState::Following,
        }
    }

    /// Whether the port's digest reflects every update that has passed in either direction.
    pub(super) fn is_acknowledged(&self) -> bool {
        [0, self.count_offset].contains(&self.report.update_count.wrapping_sub(self.update_count))
    }

    /// Whether the port's report is provisional, because it has a backlog left to send.
    pub(super) fn is_uploading(&self) -> bool {
        let difference = self.report.update_count.wrapping_sub(self.update_count) as i16;
        difference.unsigned_abs() > Report::PROVISIONAL_COUNT_BIT / 2 && !self.is_acknowledged()
    }

    pub(super) fn is_urgent(&self) -> bool {
        self.report.demand == Demand::Urgent
    }

    /// Whether its change is urgent, and no update can bring it to the other ports.
    pub(super) fn has_urgent_change(&self) -> bool {
        self.is_urgent() && self.report.format == BatchFormat::Unsupported
    }

    pub(super) fn is_repairing(&self) -> bool {
        matches!(self.sync_state, PortSyncState::Repairing(_))
    }

    /// Whether the port answers, and its digest says what the updates up to its version lead to.
    pub(super) fn is_reliable(&self) -> bool {
        self.kind != PortKind::Shared && !self.is_repairing() && !self.is_silent
    }

    /// Whether the port has subscribers of its own to serve.
    pub(super) fn is_forwarder(&self) -> bool {
        self.kind == PortKind::Backhaul || self.report.weight > 0
    }

    /// Whether its own summary has shown that it is ahead. Under congestion, a device may only have got
    /// by another path what is queued for this node.
    pub(super) fn is_known_ahead(&self, is_congested: bool) -> bool {
        self.is_base_ahead && (!is_congested || self.kind == PortKind::Backhaul)
    }

    /// Whether it is a pinned relay with entries that no update has brought here yet.
    pub(super) fn is_relay_ahead(&self) -> bool {
        self.kind == PortKind::Backhaul
            && (self.is_base_ahead || matches!(self.sync_state, PortSyncState::Ahead(_)))
    }

    /// Under congestion a port differs for as long as its backlog takes, so it gets fills while they help.
    pub(super) fn can_refill(&self, is_congested: bool) -> bool {
        (self.refill == Refill::Unused || is_congested && self.refill == Refill::Stored)
            && self.version.is_some()
            && self.report.format != BatchFormat::Unsupported
            && !self.is_repairing()
    }

    /// Starts a fill for what the port lacks unexpectedly, or a repair without `can_refill`.
    pub(super) fn start_refill(&mut self, now: Instant, can_refill: bool, cause: &str) {
        if !can_refill {
            return self.start_repair(now, cause);
        }
        tracing::debug!(port = ?self.id, cause, "refilling a port");
        (self.version, self.acknowledged_version) = (None, None);
        (self.refill, self.sync_state) = (Refill::Pending, PortSyncState::Following);
        self.counted_at = now;
    }

    pub(super) fn count_update(&mut self, now: Instant) {
        if self.is_acknowledged() {
            self.counted_at = now;
        }
        self.update_count = self.update_count.wrapping_add(1);
    }
}
