//! Shows that each check fails when its promise is broken.

use super::*;
use crate::report::{HostRecord, ProcessRecord, Report, ReportOptions};
use crate::scenario::Scenario;

const DEVICE: NodeIndex = 0;
const TRAFFIC_END_S: f64 = 20.0;

/// Reports a run in which every entry arrives after 3 s, or when `get_arrival_s` says otherwise,
/// and `audit` is then applied to `DEVICE`.
fn build_report(
    get_arrival_s: impl Fn(NodeIndex, &PlannedEntry) -> Option<f64>,
    audit: impl Fn(&mut Tracker, &mut Record),
) -> Report {
    build_report_with_faults(&[], get_arrival_s, audit)
}

fn build_report_with_faults(
    external_faults: &[&str],
    get_arrival_s: impl Fn(NodeIndex, &PlannedEntry) -> Option<f64>,
    audit: impl Fn(&mut Tracker, &mut Record),
) -> Report {
    let scenario = Scenario::parse(include_str!("../../../tests/lab/small.toml"), &[]).unwrap();
    let plan = Arc::new(Plan::generate(scenario).unwrap());
    let nodes = 0..plan.topology.nodes.len() as NodeIndex;
    let mut record = Record::default();
    for node in nodes.clone() {
        let mut tracker = Tracker::new(plan.clone(), node);
        for index in plan.list_subscribed_entries(node) {
            let entry = plan.traffic.get_entry(index);
            let arrival_s = get_arrival_s(node, entry).unwrap_or(entry.time_s.max(0.0) + 3.0);
            if arrival_s.is_finite() {
                tracker.add_arrival(index, arrival_s, &mut record);
                tracker.update_transfers(arrival_s, &mut record);
            }
        }
        if node == DEVICE {
            audit(&mut tracker, &mut record);
        }
        tracker.finish(TRAFFIC_END_S, &mut record);
    }
    record.processes.push(ProcessRecord {
        nodes,
        baseline_rss_bytes: 0,
        peak_rss_bytes: 0,
        cpu_s: 0.0,
    });
    let run = HostRecord {
        scenario: String::new(),
        host_count: 1,
        start_unix_ms: 0,
        set_up_s: 0.0,
        stop_s: 100.0,
        record,
    };
    let options = ReportOptions {
        external_faults: external_faults
            .iter()
            .map(|text| text.parse().unwrap())
            .collect(),
        ..ReportOptions::default()
    };
    Report::build(&plan, &run, &options)
}

fn list_checks(report: &Report) -> Vec<Check> {
    report
        .violations
        .iter()
        .map(|violation| violation.check)
        .collect()
}

#[test]
fn timely_delivery_has_no_violation() {
    let report = build_report(|_, _| None, |_, _| {});
    assert_eq!(list_checks(&report), []);
    assert!((2.0..=3.0).contains(&report.rejoins[0].max_s));
}

#[test]
fn slow_live_deliveries_during_a_catch_up_are_classified() {
    let count_deliveries = |latency_s: f64| {
        let report = build_report(
            |_, entry| {
                Some(match entry.time_s {
                    ..0.0 => 50.0,
                    time_s => time_s + latency_s,
                })
            },
            |_, _| {},
        );
        let delays = report.delayed_deliveries.iter();
        let delayed_count: u64 = delays.map(|delay| delay.latency.count).sum();
        (delayed_count, report.live_during_catch_up.count)
    };
    let (delayed_count, total_count) = count_deliveries(60.0);
    assert!(total_count > 0);
    assert_eq!(delayed_count, total_count);
    assert!(matches!(count_deliveries(4.0), (0, 1..)));
}

#[test]
fn late_or_missing_live_entry_breaks_delivery() {
    for arrival_s in [90.0, f64::INFINITY] {
        let report = build_report(
            |node, entry| (node == DEVICE && entry.time_s > 10.0).then_some(arrival_s),
            |_, _| {},
        );
        assert_eq!(list_checks(&report), [Check::Delivery]);
    }
}

#[test]
fn catch_up_lasts_until_a_peer_has_the_backlog() {
    for (arrival_s, expected) in [(31.0, (30.0, 0)), (f64::INFINITY, (99.0, 1))] {
        let report = build_report(
            |node, entry| (node != DEVICE && entry.source == Some(DEVICE)).then_some(arrival_s),
            |_, _| {},
        );
        let rejoin = &report.rejoins[0];
        assert_eq!(
            (rejoin.upload_p99_s, rejoin.unfinished_count.min(1)),
            expected
        );
    }
}

#[test]
fn vanished_entries_break_durability() {
    let report = build_report(
        |_, _| None,
        |tracker, record| tracker.replace_shown(&[], false, 50.0, record),
    );
    assert_eq!(list_checks(&report)[0], Check::Durability);
}

#[test]
fn entry_of_another_group_breaks_privacy() {
    let report = build_report(
        |_, _| None,
        |tracker, record| {
            let groups = tracker.plan.list_subscribed_groups(DEVICE);
            let is_foreign = |entry: &PlannedEntry| {
                entry
                    .target
                    .as_group()
                    .is_some_and(|group| !groups.contains(&group))
            };
            let entry = tracker
                .plan
                .traffic
                .entries
                .iter()
                .position(is_foreign)
                .unwrap();
            tracker.add_arrival(entry as EntryIndex, 5.0, record);
        },
    );
    assert_eq!(list_checks(&report), [Check::Privacy]);
}

#[test]
fn external_fault_only_restarts_a_deadline_that_it_interrupts() {
    for (windows, is_late) in [
        (&["20..31"][..], false),
        (&["20..29"], true),
        (&["80..85"], true),
        (&["20..29", "80..85"], false),
    ] {
        let report = build_report_with_faults(
            windows,
            |node, entry| {
                (node == DEVICE && (10.0..TRAFFIC_END_S).contains(&entry.time_s)).then_some(90.0)
            },
            |_, _| {},
        );
        assert_eq!(
            list_checks(&report) == [Check::Delivery],
            is_late,
            "{windows:?}"
        );
    }
}

#[test]
fn latency_outside_faults_keeps_deliveries_that_were_slow_before_the_fault() {
    for (slow_from_s, is_counted) in [(28.0, false), (10.0, true)] {
        let report = build_report_with_faults(
            &["30..40"],
            |_, entry| {
                Some(if (slow_from_s..40.0).contains(&entry.time_s) {
                    45.0
                } else {
                    entry.time_s.max(1.0) + 0.5
                })
            },
            |_, _| {},
        );
        let live = report.live_by_time;
        assert_eq!(live.outside_faults_s, 28);
        assert!(report.live.max_s > 5.0 && live.live_series[3].p50_s > 5.0);
        assert_eq!(live.live_outside_faults.max_s > 1.0, is_counted);
        assert_eq!(live.slowest_deliveries.is_empty(), !is_counted);
    }
}
