//! The timed actions of each node.

use std::collections::VecDeque;
use std::ops::Range;

use super::Worker;
use crate::plan::{Delivery, EntryIndex, MembershipChange, NodeIndex, Plan, Role};
use crate::run::timeline::Stage;

/// A device calls `suspend` this long before it loses its links, or halfway through a shorter wake.
const SUSPEND_LEAD_S: f64 = 1.0;
/// The share of that time for flushing. In the rest, the closes reach the peers.
const FLUSH_SHARE: f64 = 0.75;

/// Something that the lab does to a node.
#[derive(Debug, Clone, Copy)]
pub(super) enum Action {
    /// Copy the data directory for the disk loss with this index.
    BackUp(usize),
    Crash,
    /// Apply the disk loss with this index.
    LoseDisk(usize),
    Start,
    Pause {
        until_s: f64,
    },
    Suspend {
        flush_timeout_s: f64,
    },
    Resume,
    NotifyNetworkChange,
    /// Pin the new key of this replaced relay.
    AcceptKey(NodeIndex),
    /// Move the user's groups to the successor of this relay.
    ReplaceMirror(NodeIndex),
    ForgeEntries,
    Invite(MembershipChange),
    Exclude(MembershipChange),
    Write(EntryIndex),
}

/// Actions with their times, in order.
pub(super) type Steps = VecDeque<(f64, Action)>;

/// Lists the steps of each node of `worker`. Steps with equal times are in the order of [`Action`].
pub(super) fn list_steps(worker: &Worker) -> Vec<Steps> {
    let (plan, nodes) = (&worker.plan, &worker.config.nodes);
    if worker.config.stage == Stage::WarmUp {
        return vec![Steps::new(); nodes.len()];
    }
    let mut steps: Vec<Steps> = nodes
        .clone()
        .map(|node| list_event_steps(plan, node))
        .collect();
    for (index, entry) in plan
        .traffic
        .list_entries()
        .filter(|(_, entry)| entry.delivery != Delivery::Preloaded)
    {
        if let Some(source) = entry.source.filter(|source| nodes.contains(source)) {
            steps[(source - nodes.start) as usize].push_back((entry.time_s, Action::Write(index)));
        }
    }
    for node_steps in &mut steps {
        node_steps
            .make_contiguous()
            .sort_by(|left, right| left.0.total_cmp(&right.0));
    }
    steps
}

fn list_event_steps(plan: &Plan, node: NodeIndex) -> Steps {
    let (planned, faults) = (plan.topology.get_node(node), plan.faults.get_node(node));
    let losses = || faults.disk_losses.iter().enumerate();
    let is_admin = |change: &&MembershipChange| change.admin == node;
    let mut steps = Steps::new();
    steps.extend(
        losses().filter_map(|(index, loss)| Some((loss.backup_at_s?, Action::BackUp(index)))),
    );
    steps.extend(
        faults
            .stopped
            .iter()
            .filter(|period| period.start >= 0.0)
            .map(|period| (period.start, Action::Crash)),
    );
    steps.extend(losses().map(|(index, loss)| (loss.at_s, Action::LoseDisk(index))));
    steps.extend(
        faults
            .stopped
            .iter()
            .map(|period| (period.end, Action::Start)),
    );
    steps.extend(faults.paused.iter().map(|period| {
        (
            faults.stopped.find_gap(period.start),
            Action::Pause {
                until_s: period.end,
            },
        )
    }));
    let mut awake_since_s = 0.0;
    for period in faults.suspended.iter() {
        let lead_s = SUSPEND_LEAD_S.min((period.start - awake_since_s) / 2.0);
        let (at_s, flush_timeout_s) = (period.start - lead_s, lead_s * FLUSH_SHARE);
        if faults.find_running_time(at_s) == at_s {
            steps.push_back((at_s, Action::Suspend { flush_timeout_s }));
        }
        steps.push_back((faults.find_running_time(period.end), Action::Resume));
        awake_since_s = period.end;
    }
    for Range { end, .. } in faults.offline.iter() {
        if faults.suspended.iter().all(|period| period.end != end) {
            steps.push_back((faults.find_running_time(end), Action::NotifyNetworkChange));
        }
    }
    steps.extend(
        planned
            .added_at_s
            .filter(|_| planned.role == Role::CorruptPeer)
            .map(|at_s| (at_s, Action::ForgeEntries)),
    );
    steps.extend(
        plan.operations
            .invitations
            .iter()
            .filter(is_admin)
            .map(|change| (change.at_s, Action::Invite(*change))),
    );
    steps.extend(
        plan.operations
            .exclusions
            .iter()
            .filter(is_admin)
            .map(|change| (change.at_s, Action::Exclude(*change))),
    );
    for (relay, start_s) in plan.iter_replacements() {
        if planned.neighbors.contains(&relay) {
            let at_s = faults.find_running_time(faults.offline.find_gap(start_s));
            steps.push_back((at_s, Action::AcceptKey(relay)));
        }
        if (planned.role, planned.device) == (Role::Device, 0) {
            let at_s = plan.find_confirmation_s(planned.member, relay);
            steps.extend(at_s.map(|at_s| (at_s, Action::ReplaceMirror(relay))));
        }
    }
    steps
}
