//! The checks that need the records of all hosts.

use std::collections::BTreeMap;

use super::resources::convert_to_bytes_per_second;
use super::{Check, HostRecord, Record, RejoinReport, Violations};
use crate::plan::{DELIVERY_DEADLINE_S, Intervals, NodeIndex, Plan};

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

/// Returns, for each device that returns asleep, the end of the sleep plus the time that its access link needs
/// for the contents of its backlog.
fn list_sleeper_ends(plan: &Plan, record: &Record) -> BTreeMap<NodeIndex, f64> {
    let sleep_end_s = (plan.scenario.find_sleep_period()).map_or(0.0, |period| period.end);
    let rate = convert_to_bytes_per_second(plan.scenario.links.access.kbit_s);
    let sleepers = (record.catch_ups.iter()).filter(|device| plan.returns_asleep(device.node));
    BTreeMap::from_iter(sleepers.map(|device| {
        let transfer_s = rate.map_or(0.0, |rate| device.useful_bytes as f64 / rate);
        (device.node, sleep_end_s + transfer_s)
    }))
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
    let sleeper_ends = list_sleeper_ends(plan, record);
    for late in &record.late_deliveries {
        let own_event = (plan.faults.get_node(late.node).rejoin).map(|rejoin| rejoin.event);
        // The series of a rejoin ends with its last awake device.
        let sleeper_end_s = sleeper_ends.get(&late.node).copied().unwrap_or(0.0);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::rejoin::summarize_rejoin;
    use crate::report::{CatchUpRecord, LateDelivery};
    use crate::scenario::Scenario;

    #[test]
    fn sleeper_is_late_a_minute_after_its_link_could_have_carried_its_backlog() {
        // The sleep ends at 300 s, and 100 kB take 100 s.
        let text = "name = 'test'; seed = 1; population.members = 4; run.duration_s = 900; \
            links.access.kbit_s = 8; events = [{ at_s = 0, kind = 'rejoin', devices = 4, outage_hours = 1 }, \
            { at_s = 0, kind = 'sleep', share = 1, awake_s = 10, asleep_s = 90, duration_s = 300 }]";
        let scenario = Scenario::parse(&text.replace("; ", "\n"), &[]).unwrap();
        let plan = Plan::generate(scenario).unwrap();
        for (arrival_s, expected_count) in [(459.0, 0), (461.0, 1)] {
            let mut record = Record::default();
            record.catch_ups.push(CatchUpRecord {
                node: 0,
                received_at_s: Some(arrival_s),
                public_received_at_s: None,
                groups_received_at_s: None,
                direct_chats_received_at_s: None,
                newest_entries_shown_at_s: None,
                entry_count: 1,
                useful_bytes: 100_000,
            });
            record.late_deliveries.push(LateDelivery {
                node: 0,
                entry: 0,
                path_start_s: 300.0,
                arrival_s,
            });
            let mut violations = Violations::default();
            let rejoin = RejoinReport {
                bound_s: 100.0,
                ..summarize_rejoin(&plan, 0, &[], &record, 900.0, &mut violations)
            };
            let faults = Intervals::default();
            check_late_deliveries(&plan, &record, &[rejoin], &faults, &mut violations);
            assert_eq!(violations.listed.len(), expected_count);
        }
    }
}
