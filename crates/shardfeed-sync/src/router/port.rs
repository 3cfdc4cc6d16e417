//! Ports: the subscribers of one channel on this node or behind one child link.

use shardfeed_core::Instant;

use super::wire::{Alias, Report};
use crate::LinkId;

/// Where subscribers are: on this node, or behind a child link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PortId {
    Local,
    Link(LinkId),
}

impl PortId {
    pub(super) fn as_link(self) -> Option<LinkId> {
        match self {
            Self::Local => None,
            Self::Link(link) => Some(link),
        }
    }
}

/// What a port is expected to do in a repair.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RepairRole {
    /// It only gives.
    Source,
    /// It only receives.
    Target,
    /// It gives and receives, and ends ahead of the ports that had its digest.
    Merger,
}

/// How much of the channel's data a joiner is known to hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CopyState {
    Missing,
    Arriving,
    Complete,
}

pub(super) struct Port {
    pub(super) id: PortId,
    pub(super) alias: Alias,
    pub(super) report: Report,
    /// Whether another port is known to hold more.
    pub(super) is_behind: bool,
    pub(super) is_merging: bool,
    /// Whether the port has yet to take part in a repair.
    pub(super) is_new: bool,
    /// Has a meaning only while the port is urgent.
    pub(super) copy_state: CopyState,
    /// When the port began to send a joiner its first copy, until that repair ends.
    pub(super) serving_since: Option<Instant>,
    /// Whether the link leads to another relay.
    pub(super) is_backhaul: bool,
    pub(super) repair_count: u16,
    /// Consecutive repairs that failed or changed nothing.
    pub(super) failure_count: u8,
    /// When the port's current mismatch began.
    pub(super) mismatch_since: Instant,
    /// The earliest time for a repair of this port.
    pub(super) due_at: Instant,
}

impl Port {
    pub(super) fn needs_first_copy(&self) -> bool {
        self.report.is_urgent && self.copy_state != CopyState::Complete
    }

    /// What has arrived may be as little as one announcement, so the port stops being a source.
    pub(super) fn end_copy_arrival(&mut self) {
        if self.copy_state == CopyState::Arriving {
            self.copy_state = CopyState::Missing;
        }
    }

    /// Whether the port takes part in gathering. All others are repaired by spreading.
    pub(super) fn is_mergeable(&self) -> bool {
        !self.is_behind
            && self.failure_count == 0
            && !self.report.is_deferred
            && !self.report.is_urgent
    }
}

/// How a repair ended for one of its ports.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RepairOutcome {
    /// The port's digest changed or equals its partner's.
    Progressed,
    Unchanged,
    /// The partner left the channel, or a LAN claim interrupted the merge.
    Abandoned,
    Failed,
}
