//! Joins the records of all hosts into one check and one report.

mod checks;
mod histogram;
mod html;
mod record;
mod rejoin;
mod scaling;

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;

pub use self::histogram::Histogram;
use self::histogram::{compute_percentile, round_seconds};
pub use self::record::*;
pub use self::rejoin::{RejoinReport, RejoinSeries};
pub use self::scaling::{ScalingArguments, plot_scaling};
use crate::plan::{LinkClass, Plan, Role};
use crate::scenario::{EventKind, Scenario};

/// The options shared by the commands that write a report.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct ReportOptions {
    /// Write the report to this JSON file.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write the report, with plots, to this HTML file.
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Do not fail on late deliveries, for runs with faults that the scenario does not list.
    #[arg(long)]
    pub allow_late_delivery: bool,
}

/// The result of a run.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The first few violations of each check.
    pub violations: Vec<Violation>,
    /// All violations, listed or not.
    pub violation_count: usize,
    /// One element per `rejoin` event.
    pub rejoins: Vec<RejoinReport>,
    /// Completed joins.
    pub invites: InviteReport,
    /// Deliveries to caught-up devices with an uninterrupted path to the source.
    pub live: LatencyReport,
    /// The part of `live` that crossed between valleys.
    pub live_across_valleys: LatencyReport,
    /// All other deliveries of live entries to devices.
    pub live_during_recovery: LatencyReport,
    /// Fetches of attached files.
    pub blob_fetches: LatencyReport,
    /// Fetches that had not finished when the run stopped. No promise covers them.
    pub unfinished_blob_count: u64,
    /// Devices added by `new_device` events.
    pub new_devices: RefillReport,
    /// Nodes that were wiped or restored.
    pub refills: RefillReport,
    /// The largest peak resident set of a relay process, the lab's own data included.
    pub relay_peak_rss_bytes: u64,
    /// The largest resident set of a relay process before its node started.
    pub relay_baseline_rss_bytes: u64,
    /// The largest CPU time of a relay process.
    pub relay_cpu_s: f64,
    /// Bytes that all relays received from other relays.
    pub backhaul_bytes: u64,
    /// The growth of the device processes' resident sets to their peak, per device.
    pub device_rss_bytes: u64,
    /// The CPU time of the device processes, per device.
    pub device_cpu_s: f64,
    /// Bytes received on all links over the whole run, per device.
    pub device_wire_bytes: u64,
    /// Sums of the nodes' own traffic counters, by role.
    pub counters: BTreeMap<Role, BTreeMap<String, u64>>,
    /// The number of running devices.
    pub device_count: usize,
    /// The number of relays.
    pub relay_count: usize,
    /// Entries, summed over nodes, that the final audit compared with the generator.
    pub checked_entry_count: u64,
    /// The seconds from the start of the command to time 0.
    pub set_up_s: f64,
    /// The seconds from time 0 to the audit.
    pub run_s: f64,
    /// The scenario, with defaults and overrides applied.
    pub scenario: Scenario,
}

/// The joins of all `invite` events.
#[derive(Debug, Clone, Serialize)]
pub struct InviteReport {
    /// The number of completed joins.
    pub count: usize,
    /// From the invitation to its arrival at the invitee.
    pub invitation_p99_s: f64,
    /// From the join call to the first readable message.
    pub first_message_p99_s: f64,
    /// From the join call until the invitee lists a log of every member.
    pub all_announcements_p99_s: f64,
}

/// A latency distribution.
#[derive(Debug, Clone, Serialize)]
pub struct LatencyReport {
    /// The number of samples.
    pub count: u64,
    /// The median.
    pub p50_s: f64,
    /// The 99th percentile.
    pub p99_s: f64,
    /// The maximum.
    pub max_s: f64,
}

impl From<&Histogram> for LatencyReport {
    fn from(histogram: &Histogram) -> Self {
        let [p50_s, p99_s, max_s] =
            [50, 99, 100].map(|percentile| histogram.compute_percentile(percentile));
        Self {
            count: histogram.count_samples(),
            p50_s,
            p99_s,
            max_s,
        }
    }
}

/// Nodes that started with an empty or old disk.
#[derive(Debug, Clone, Serialize)]
pub struct RefillReport {
    /// The number of completed refills.
    pub count: usize,
    /// From the node's start until it showed its newest entries.
    pub recent_entries_p99_s: f64,
    /// From the node's start until it showed all earlier entries.
    pub all_entries_p99_s: f64,
}

fn summarize_refills(plan: &Plan, record: &Record, is_new: bool) -> RefillReport {
    let refills = || {
        record
            .refills
            .iter()
            .filter(|refill| plan.topology.get_node(refill.node).added_at_s.is_some() == is_new)
    };
    RefillReport {
        count: refills().count(),
        recent_entries_p99_s: compute_percentile(
            refills().map(|refill| refill.recent_entries_s),
            99,
        ),
        all_entries_p99_s: compute_percentile(refills().map(|refill| refill.all_entries_s), 99),
    }
}

impl Report {
    /// Runs the checks that span hosts on `run`, which covers all of them, and summarizes it.
    pub fn build(plan: &Plan, run: &HostRecord, allow_late_delivery: bool) -> Self {
        let record = &run.record;
        let mut violations = record.violations.clone();
        let rejoins: Vec<RejoinReport> = (plan.scenario.events.iter().enumerate())
            .filter(|(_, event)| matches!(event.kind, EventKind::Rejoin { .. }))
            .map(|(event, _)| {
                rejoin::summarize_rejoin(plan, event, record, run.stop_s, &mut violations)
            })
            .collect();
        checks::check_coverage(plan, record, &mut violations);
        checks::check_conditional_entries(plan, record, &mut violations);
        if !allow_late_delivery {
            checks::check_late_deliveries(plan, record, &rejoins, &mut violations);
        }
        let list_processes = |role| {
            record
                .processes
                .iter()
                .filter(move |process| plan.topology.get_node(process.nodes.start).role == role)
        };
        let device_count = plan.topology.devices.len();
        let divisor = device_count.max(1) as u64;
        let device_growth = list_processes(Role::Device).map(|process| {
            process
                .peak_rss_bytes
                .saturating_sub(process.baseline_rss_bytes)
        });
        let device_bytes = record.sum_received_bytes(|receiver, _| {
            matches!(receiver, Receiver::Rejoin(_) | Receiver::Device)
        });
        let compute_join_p99 = |get_duration: fn(&JoinRecord) -> f64| {
            compute_percentile(record.joins.iter().map(get_duration), 99)
        };
        Self {
            name: plan.scenario.name.clone(),
            violation_count: violations.listed.len() + violations.omitted_count,
            violations: violations.listed,
            rejoins,
            invites: InviteReport {
                count: record.joins.len(),
                invitation_p99_s: compute_join_p99(|join| join.invitation_s),
                first_message_p99_s: compute_join_p99(|join| join.first_message_s),
                all_announcements_p99_s: compute_join_p99(|join| join.all_announcements_s),
            },
            live: (&record.live).into(),
            live_across_valleys: (&record.live_across_valleys).into(),
            live_during_recovery: (&record.live_during_recovery).into(),
            blob_fetches: (&record.blob_fetches).into(),
            unfinished_blob_count: record.unfinished_blob_count,
            new_devices: summarize_refills(plan, record, true),
            refills: summarize_refills(plan, record, false),
            relay_peak_rss_bytes: list_processes(Role::Relay)
                .map(|process| process.peak_rss_bytes)
                .max()
                .unwrap_or(0),
            relay_baseline_rss_bytes: list_processes(Role::Relay)
                .map(|process| process.baseline_rss_bytes)
                .max()
                .unwrap_or(0),
            relay_cpu_s: compute_percentile(
                list_processes(Role::Relay).map(|process| process.cpu_s),
                100,
            ),
            backhaul_bytes: record
                .sum_received_bytes(|_, class| class == LinkClass::Backhaul)
                .iter()
                .sum(),
            device_rss_bytes: device_growth.sum::<u64>() / divisor,
            device_cpu_s: round_seconds(
                list_processes(Role::Device)
                    .map(|process| process.cpu_s)
                    .sum::<f64>()
                    / divisor as f64,
            ),
            device_wire_bytes: device_bytes.iter().sum::<u64>() / divisor,
            counters: record.counters.clone(),
            device_count,
            relay_count: plan.topology.relays.len(),
            checked_entry_count: record.checked_entry_count,
            set_up_s: round_seconds(run.set_up_s),
            run_s: round_seconds(run.stop_s),
            scenario: plan.scenario.clone(),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for violation in &self.violations {
            writeln!(formatter, "{violation}")?;
        }
        for RejoinReport {
            device_count,
            unfinished_count,
            p50_s,
            p99_s,
            max_s,
            relay_floor_s,
            ..
        } in &self.rejoins
        {
            writeln!(
                formatter,
                "rejoin: {device_count} devices, {unfinished_count} unfinished, p50 {p50_s:.1} \
                 s, p99 {p99_s:.1} s, max {max_s:.1} s, relay floor {relay_floor_s:.1} s"
            )?;
        }
        if let InviteReport {
            count: count @ 1..,
            first_message_p99_s,
            all_announcements_p99_s,
            ..
        } = self.invites
        {
            writeln!(
                formatter,
                "invites: {count} joins, first message p99 {first_message_p99_s:.2} s, all \
                 announcements p99 {all_announcements_p99_s:.2} s"
            )?;
        }
        let LatencyReport {
            count,
            p50_s,
            p99_s,
            ..
        } = self.live;
        writeln!(
            formatter,
            "live: {count} deliveries, p50 {p50_s:.2} s, p99 {p99_s:.2} s"
        )?;
        write!(
            formatter,
            "{}: {} entries checked, {} violations",
            self.name, self.checked_entry_count, self.violation_count
        )
    }
}

/// Builds the report of `run`, writes the files that `options` names and prints a summary. Fails if
/// there is a violation.
pub fn publish_report(
    plan: &Plan,
    run: &HostRecord,
    options: &ReportOptions,
) -> anyhow::Result<()> {
    let report = Report::build(plan, run, options.allow_late_delivery);
    println!("{report}");
    if let Some(path) = &options.html {
        write_file(path, html::render_page(&report)?.as_bytes())?;
    }
    if let Some(path) = &options.report {
        write_file(
            path,
            (serde_json::to_string_pretty(&report)? + "\n").as_bytes(),
        )?;
    }
    ensure!(
        report.violation_count == 0,
        "the run has {} violations",
        report.violation_count
    );
    Ok(())
}

/// The arguments of `shardfeed-lab merge`.
#[derive(Debug, clap::Args)]
pub struct MergeArguments {
    /// The files that the hosts wrote with --record.
    #[arg(required = true)]
    pub records: Vec<PathBuf>,
    /// Where the report goes.
    #[command(flatten)]
    pub output: ReportOptions,
}

/// Joins the records of one multi-host run and publishes its report.
pub fn merge_records(arguments: &MergeArguments) -> anyhow::Result<()> {
    let (first_path, other_paths) = arguments
        .records
        .split_first()
        .context("no record was given")?;
    let mut run = HostRecord::read_file(first_path)?;
    for path in other_paths {
        let host = HostRecord::read_file(path)?;
        ensure!(
            (&host.scenario, host.start_unix_ms) == (&run.scenario, run.start_unix_ms),
            "{} and {} are records of different runs",
            first_path.display(),
            path.display()
        );
        run.set_up_s = run.set_up_s.max(host.set_up_s);
        run.stop_s = run.stop_s.max(host.stop_s);
        run.record.merge(host.record);
    }
    publish_report(
        &Plan::generate(Scenario::parse(&run.scenario, &[])?)?,
        &run,
        &arguments.output,
    )
}

/// Writes `bytes` to `path`, creating its parent directories.
pub(crate) fn write_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    path.parent()
        .map_or(Ok(()), std::fs::create_dir_all)
        .and_then(|()| std::fs::write(path, bytes))
        .with_context(|| format!("cannot write {}", path.display()))
}
