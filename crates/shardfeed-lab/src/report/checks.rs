//! The checks that need the records of all hosts.

use super::{Check, HostRecord, Record, RejoinReport, Violations};
use crate::plan::{DELIVERY_DEADLINE_S, Intervals, Plan};

/// A backlog that the links can carry in this time must meet the deadline, whatever others return.
const MAX_SHORT_BACKLOG_S: f64 = DELIVERY_DEADLINE_S / 2.0;

/// Lists the hosts of which `run` has no record.
pub(super) fn list_missing_hosts(run: &HostRecord) -> Vec<usize> {
    let is_missing = |&index: &usize| run.record.hosts.iter().all(|host| host.index != index);
    (0..run.host_count).filter(is_missing).collect()
}

/// Requires every node to be in exactly one record.
pub(super) fn check_coverage(plan: &Plan, record: &Record, violations: &mut Violations) {
    let mut record_counts = vec![0; plan.topology.nodes.len()];
    for node in record
        .processes
        .iter()
        .flat_map(|process| process.nodes.clone())
    {
        record_counts[node as usize] += 1;
    }
    for (node, count) in (0..).zip(record_counts).filter(|(_, count)| *count != 1) {
        violations.add(
            Check::Operation,
            format!(
                "{} is in {count} records, expected 1",
                plan.describe_node(node)
            ),
        );
    }
}

/// Requires connected subscribers to agree on entries that a disk loss or an exclusion put in
/// doubt.
pub(super) fn check_conditional_entries(plan: &Plan, record: &Record, violations: &mut Violations) {
    for (&(entry, _), &node) in record
        .conditional_missing
        .iter()
        .filter(|(key, _)| record.conditional_held.contains(key))
    {
        let message = format!(
            "{} lacks {}, which a connected subscriber shows",
            plan.describe_node(node),
            plan.describe_entry(entry)
        );
        violations.add(Check::Delivery, message);
    }
}

/// Reports late deliveries. For a device whose own rejoin has a long backlog, the deadline counts from
/// the end of that rejoin. A period in `external_faults` interrupts every path.
pub(super) fn check_late_deliveries(
    plan: &Plan,
    record: &Record,
    rejoins: &[RejoinReport],
    external_faults: &Intervals,
    violations: &mut Violations,
) {
    for late in &record.late_deliveries {
        let own_event = (plan.faults.get_node(late.node).rejoin).map(|rejoin| rejoin.event);
        // The series of a rejoin ends with its last awake device.
        let sleeper = (record.catch_ups.iter())
            .find(|device| device.node == late.node && plan.returns_asleep(late.node));
        let sleeper_end_s = sleeper
            .and_then(|device| device.received_at_s)
            .unwrap_or(0.0);
        let backlogs = (rejoins.iter())
            .filter(|rejoin| {
                Some(rejoin.event) == own_event && rejoin.bound_s > MAX_SHORT_BACKLOG_S
            })
            .map(|rejoin| {
                let end_s = (rejoin.series.finished_count.len() as f64).max(sleeper_end_s);
                rejoin.at_s..rejoin.at_s.max(end_s)
            });
        let exemptions: Intervals = backlogs.chain(external_faults.iter()).collect();
        let mut deadline_s = late.path_start_s + DELIVERY_DEADLINE_S;
        for period in exemptions.iter() {
            if period.start < deadline_s {
                deadline_s = deadline_s.max(period.end + DELIVERY_DEADLINE_S);
            }
        }
        if late.arrival_s > deadline_s {
            let (node, entry) = (
                plan.describe_node(late.node),
                plan.describe_entry(late.entry),
            );
            violations.add(
                Check::Delivery,
                format!(
                    "{node} stored {entry} at {:.1} s, due at {deadline_s:.1} s",
                    late.arrival_s
                ),
            );
        }
    }
}
