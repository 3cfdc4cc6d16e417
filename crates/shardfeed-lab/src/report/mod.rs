//! Joins the records of all hosts into one check and one report.

mod activity;
mod breakdown;
mod causes;
mod checks;
mod copies;
mod delays;
mod fault_window;
mod files;
mod histogram;
mod html;
mod live;
mod notices;
mod output;
mod record;
mod rejoin;
mod replacement;
mod resources;
mod scaling;
mod stages;
mod tables;
mod wakes;

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::Serialize;

pub use self::activity::{Activities, Activity, DeviceActivity, RelayActivityReport};
pub use self::breakdown::{
    Breakdown, HostCatchUpReport, PhaseReport, SlowDeviceReport, TailReport,
};
pub use self::copies::{ComponentClassReport, CopiesReport};
pub use self::delays::{
    DelayClass, DelayReport, DelayedDelivery, EndpointState, MAX_PROMPT_LATENCY_S, TopicClass,
};
pub use self::fault_window::FaultWindow;
pub use self::files::{FilesReport, HeldFiles};
pub use self::histogram::Histogram;
use self::histogram::{compute_percentile, round_seconds};
pub use self::live::{EndpointReport, LiveRecord, LiveReport, SlowDeliveryReport};
pub use self::notices::{NoticeRecord, NoticeReport};
pub(crate) use self::output::write_file;
pub use self::output::{MergeArguments, merge_records, publish_report};
pub use self::record::*;
pub use self::rejoin::{RejoinReport, RejoinSeries};
pub use self::replacement::{ReplacementRecord, ReplacementReport};
pub use self::resources::{BackhaulReport, HostReport, HostUsage, Phase, RelayRecord, RelayReport};
pub use self::scaling::{ScalingArguments, plot_scaling};
pub use self::stages::{StageReport, StagesReport};
pub use self::wakes::{WakeRecord, WakeReport};
use crate::plan::{ContentKind, ContentSizes, Intervals, LinkClass, Plan, Role};
use crate::scenario::Scenario;

/// The options shared by the commands that write a report.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct ReportOptions {
    /// Write the report to this JSON file.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Write the report, with plots, to this HTML file.
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
    /// Write all live deliveries that took more than 2 s to this JSON file.
    #[arg(long, value_name = "FILE")]
    pub slow_deliveries: Option<PathBuf>,
    /// Declare a fault that the scenario does not list, in seconds of the run or, after @, in Unix
    /// time. The delivery deadline restarts at its end. May be repeated.
    #[arg(long = "external-fault", value_name = "[@]START..END")]
    pub external_faults: Vec<FaultWindow>,
    /// Do not fail on any late delivery, for runs with faults whose times are unknown.
    #[arg(long)]
    pub allow_late_delivery: bool,
}

/// The result of a run.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The indexes of the hosts without a record. If there is one, the run is invalid.
    pub missing_hosts: Vec<usize>,
    /// The periods declared with `--external-fault`, in seconds of the run.
    pub external_faults: Vec<[f64; 2]>,
    /// Whether `--allow-late-delivery` skipped the check of the delivery deadline.
    pub allows_late_delivery: bool,
    /// The first few violations of each check.
    pub violations: Vec<Violation>,
    /// All violations, listed or not.
    pub violation_count: usize,
    /// One element per `rejoin` event.
    pub rejoins: Vec<RejoinReport>,
    /// What the rejoining devices received from relays, beside the bytes of the bound.
    pub copies: CopiesReport,
    /// The entries of a text corpus, by kind. All other byte counts and bounds use `stored_bytes`.
    pub contents: BTreeMap<ContentKind, ContentSizes>,
    /// The wakes of `sleep` events.
    pub wakes: WakeReport,
    /// The outcome of a `replace_relay` event.
    pub replacement: ReplacementReport,
    /// The warnings of `notice` events.
    pub notices: NoticeReport,
    /// Completed joins.
    pub invites: InviteReport,
    /// Deliveries to caught-up devices with an uninterrupted path to the source.
    pub live: LatencyReport,
    /// The part of `live` that crossed between valleys.
    pub live_across_valleys: LatencyReport,
    /// All other deliveries of live entries to devices.
    pub live_during_recovery: LatencyReport,
    /// Deliveries over an existing path, whose receiver or author was catching up at the write.
    pub live_during_catch_up: LatencyReport,
    /// Those of them that took more than 5 s, by their circumstances.
    pub delayed_deliveries: Vec<DelayReport>,
    /// Live latency outside the faults and over time.
    #[serde(flatten)]
    pub live_by_time: LiveReport,
    /// Fetches of attached files.
    pub blob_fetches: LatencyReport,
    /// Fetches that had not finished when the run stopped. No promise covers them.
    pub unfinished_blob_count: u64,
    /// The traffic of the `[files]` table.
    pub files: FilesReport,
    /// Devices added by `new_device` events.
    pub new_devices: RefillReport,
    /// Nodes that were wiped or restored.
    pub refills: RefillReport,
    /// The largest peak resident set of a relay process.
    pub relay_peak_rss_bytes: u64,
    /// The largest resident set of a relay process before its node started.
    pub relay_baseline_rss_bytes: u64,
    /// The largest CPU time of a relay process.
    pub relay_cpu_s: f64,
    /// The largest CPU time of a worker that shapes and checks a relay.
    pub relay_worker_cpu_s: f64,
    /// Bytes that all relays received from other relays.
    pub backhaul_bytes: u64,
    /// The growth of the device processes' resident sets to their peak, per device.
    pub device_rss_bytes: u64,
    /// The CPU time of the device processes, per device.
    pub device_cpu_s: f64,
    /// Bytes received on all links over the whole run, per device.
    pub device_wire_bytes: u64,
    /// Sums of the nodes' own traffic counters, by role.
    pub counters: RoleCounts,
    /// The warnings that the nodes logged, which include every rejected link, by role and reason.
    pub warnings: RoleCounts,
    /// The repairs that the nodes started, by role and cause.
    pub repairs: RoleCounts,
    /// The number of running devices.
    pub device_count: usize,
    /// The number of relays.
    pub relay_count: usize,
    /// Entries, summed over nodes, that the final audit compared with the generator.
    pub checked_entry_count: u64,
    /// The seconds from the start of the command to time 0.
    pub set_up_s: f64,
    /// How long the nodes were connected in the warm-up. At `run.max_warm_up_s` they were not quiet.
    pub warm_up_s: Option<f64>,
    /// The seconds from time 0 to the audit.
    pub run_s: f64,
    /// One element per relay.
    pub relays: Vec<RelayReport>,
    /// One element per direction of each link between relays.
    pub backhaul_links: Vec<BackhaulReport>,
    /// One element per host.
    pub hosts: Vec<HostReport>,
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
    /// The distribution of `first_message_p99_s`.
    pub first_message: LatencyReport,
    /// The distribution of `all_announcements_p99_s`.
    pub all_announcements: LatencyReport,
    /// The five joins that took longest to all announcements.
    pub slowest: Vec<JoinRecord>,
}

/// A latency distribution.
#[derive(Debug, Clone, Serialize)]
pub struct LatencyReport {
    /// The number of samples.
    pub count: u64,
    /// The median.
    pub p50_s: f64,
    /// The 90th percentile.
    pub p90_s: f64,
    /// The 99th percentile.
    pub p99_s: f64,
    /// The maximum.
    pub max_s: f64,
}

impl From<&Histogram> for LatencyReport {
    fn from(histogram: &Histogram) -> Self {
        let [p50_s, p90_s, p99_s, max_s] =
            [50, 90, 99, 100].map(|percentile| histogram.compute_percentile(percentile));
        Self {
            count: histogram.count_samples(),
            p50_s,
            p90_s,
            p99_s,
            max_s,
        }
    }
}

impl FromIterator<f64> for LatencyReport {
    fn from_iter<T: IntoIterator<Item = f64>>(samples: T) -> Self {
        let samples = Vec::from_iter(samples);
        let [p50_s, p90_s, p99_s, max_s] =
            [50, 90, 99, 100].map(|rank| compute_percentile(samples.iter().copied(), rank));
        Self {
            count: samples.len() as u64,
            p50_s,
            p90_s,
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
    /// Those whose history the access link cannot carry within the run. Only their newest entries
    /// are required, and they are not in `all_entries_p99_s`.
    pub partial_count: usize,
    /// From the node's start until it showed one of its newest entries.
    pub first_recent_entry_p99_s: f64,
    /// The content of the logs of the node's newest entries.
    pub recent_log_p99_bytes: f64,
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
        first_recent_entry_p99_s: compute_percentile(
            refills().map(|refill| refill.first_recent_entry_s),
            99,
        ),
        recent_log_p99_bytes: compute_percentile(
            refills().map(|refill| refill.recent_log_bytes as f64),
            99,
        ),
        recent_entries_p99_s: compute_percentile(
            refills().map(|refill| refill.recent_entries_s),
            99,
        ),
        all_entries_p99_s: compute_percentile(
            refills().filter_map(|refill| refill.all_entries_s),
            99,
        ),
        partial_count: refills()
            .filter(|refill| refill.all_entries_s.is_none())
            .count(),
    }
}

impl Report {
    /// Runs the checks that span hosts on `run`, which covers all of them, and summarizes it.
    pub fn build(plan: &Plan, run: &HostRecord, options: &ReportOptions) -> Self {
        let windows = options.external_faults.iter();
        let external_faults: Intervals = windows
            .map(|window| window.to_run_period(run.start_unix_ms))
            .collect();
        let record = &run.record;
        let mut violations = record.violations.clone();
        let rejoins: Vec<RejoinReport> = (plan.compute_catch_up_bounds().into_iter())
            .map(|(event, bounds)| {
                rejoin::summarize_rejoin(plan, event, &bounds, record, run.stop_s, &mut violations)
            })
            .collect();
        let replacement = record.replacement.summarize(&mut violations);
        checks::check_coverage(plan, record, &mut violations);
        checks::check_conditional_entries(plan, record, &mut violations);
        if !options.allow_late_delivery {
            checks::check_late_deliveries(
                plan,
                record,
                &rejoins,
                &external_faults,
                &mut violations,
            );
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
        let mut slowest_joins = record.joins.clone();
        slowest_joins.sort_by(|left, right| {
            (right.all_announcements_s).total_cmp(&left.all_announcements_s)
        });
        slowest_joins.truncate(5);
        let relays = resources::summarize_relays(plan, record);
        let find_max_bytes =
            |get_bytes: fn(&RelayReport) -> u64| relays.iter().map(get_bytes).max().unwrap_or(0);
        Self {
            missing_hosts: checks::list_missing_hosts(run),
            external_faults: external_faults
                .iter()
                .map(|period| [period.start, period.end].map(round_seconds))
                .collect(),
            allows_late_delivery: options.allow_late_delivery,
            name: plan.scenario.name.clone(),
            violation_count: violations.listed.len() + violations.omitted_count,
            violations: violations.listed,
            rejoins,
            copies: copies::summarize_copies(plan, record),
            contents: plan.get_content_sizes(),
            wakes: wakes::summarize_wakes(plan, &record.wakes, run.stop_s),
            replacement,
            notices: record.notices.summarize(),
            invites: InviteReport {
                count: record.joins.len(),
                invitation_p99_s: compute_join_p99(|join| join.invitation_s),
                first_message_p99_s: compute_join_p99(|join| join.first_message_s),
                all_announcements_p99_s: compute_join_p99(|join| join.all_announcements_s),
                first_message: record
                    .joins
                    .iter()
                    .map(|join| join.first_message_s)
                    .collect(),
                all_announcements: record
                    .joins
                    .iter()
                    .map(|join| join.all_announcements_s)
                    .collect(),
                slowest: slowest_joins,
            },
            live: (&record.live).into(),
            live_across_valleys: (&record.live_across_valleys).into(),
            live_during_recovery: (&record.live_during_recovery).into(),
            live_during_catch_up: (&rejoin::merge_catch_up_latencies(plan, record)).into(),
            delayed_deliveries: delays::summarize_delays(plan, record),
            live_by_time: live::summarize_live(
                plan,
                &record.live_by_time,
                &external_faults,
                run.stop_s,
            ),
            files: files::summarize_files(plan, record),
            blob_fetches: (&record.blob_fetches).into(),
            unfinished_blob_count: record.unfinished_blob_count,
            new_devices: summarize_refills(plan, record, true),
            refills: summarize_refills(plan, record, false),
            relay_peak_rss_bytes: find_max_bytes(|relay| relay.peak_rss_bytes),
            relay_baseline_rss_bytes: find_max_bytes(|relay| relay.baseline_rss_bytes),
            relay_cpu_s: compute_percentile(relays.iter().map(|relay| relay.cpu_s), 100),
            relay_worker_cpu_s: compute_percentile(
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
            warnings: record.warnings.clone(),
            repairs: record.repairs.clone(),
            device_count,
            relay_count: plan.topology.relays.len(),
            checked_entry_count: record.checked_entry_count,
            set_up_s: round_seconds(run.set_up_s),
            warm_up_s: (record.hosts.iter().filter_map(|host| host.warm_up_s)).reduce(f64::max),
            run_s: round_seconds(run.stop_s),
            relays,
            backhaul_links: resources::summarize_backhaul(plan, record),
            hosts: resources::summarize_hosts(record),
            scenario: plan.scenario.clone(),
        }
    }
}
