//! Prints and writes a report, and the `merge` command.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};

use super::tables::Tables;
use super::{
    HostRecord, InviteReport, LatencyReport, RefillReport, RejoinReport, Report, ReportOptions,
    WakeReport, html,
};
use crate::plan::Plan;
use crate::scenario::Scenario;

impl Report {
    /// Returns why the run is invalid, if it is.
    pub(super) fn describe_invalidity(&self) -> Option<String> {
        let hosts = &self.missing_hosts;
        (!hosts.is_empty()).then(|| {
            format!(
                "the run is invalid: the records of hosts {hosts:?} are missing, so its figures \
                 and violations do not describe the product"
            )
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(message) = self.describe_invalidity() {
            writeln!(formatter, "{message}")?;
        }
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
            bound_s,
            public_p99_s,
            groups_p99_s,
            upload_p99_s,
            relay_bytes,
            upstream_bytes,
            ..
        } in &self.rejoins
        {
            writeln!(
                formatter,
                "rejoin: {device_count} devices, {unfinished_count} unfinished, p50 {p50_s:.1} \
                 s, p99 {p99_s:.1} s, max {max_s:.1} s, bound {bound_s:.1} s, relay floor \
                 {relay_floor_s:.1} s\n  p99 of public topics {public_p99_s:.1} s, groups \
                 {groups_p99_s:.1} s, upload {upload_p99_s:.1} s; {:.1} MB from relays, {:.1} MB \
                 to relays",
                *relay_bytes as f64 / 1e6,
                *upstream_bytes as f64 / 1e6,
            )?;
        }
        if let WakeReport {
            count: count @ 1..,
            p50_s,
            p99_s,
            missed_count,
            direct_missed_count,
            overhead_bytes,
            undelivered_share,
            undelivered_direct_share,
            ..
        } = self.wakes
        {
            writeln!(
                formatter,
                "wakes: {count}, {missed_count} missed, {direct_missed_count} in direct chats, p50 {p50_s:.2} s, p99 {p99_s:.2} s, \
                 {overhead_bytes} bytes of overhead each; undelivered: {:.1}% of available \
                 messages, {:.1}% in direct chats",
                100.0 * undelivered_share,
                100.0 * undelivered_direct_share,
            )?;
        }
        if let super::ReplacementReport {
            group_count: group_count @ 1..,
            receipts,
            log_count,
            incomplete_log_count,
        } = &self.replacement
        {
            writeln!(
                formatter,
                "replacement: {group_count} groups, {} receipts, p50 {:.1} s, p99 {:.1} s, max \
                 {:.1} s; {incomplete_log_count} of {log_count} logs incomplete on the new mirror",
                receipts.count, receipts.p50_s, receipts.p99_s, receipts.max_s,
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
        if self.new_devices.count > 0 {
            let RefillReport {
                count,
                recent_entries_p99_s,
                ..
            } = self.new_devices;
            writeln!(
                formatter,
                "new devices: {count}, 20 newest entries p99 {recent_entries_p99_s:.1} s"
            )?;
        }
        let outside_faults = &self.live_by_time.live_outside_faults;
        for (name, latency) in [
            ("live", &self.live),
            ("live outside faults", outside_faults),
            ("live during catch-up", &self.live_during_catch_up),
        ] {
            let LatencyReport {
                count,
                p50_s,
                p99_s,
                ..
            } = latency;
            writeln!(
                formatter,
                "{name}: {count} deliveries, p50 {p50_s:.2} s, p99 {p99_s:.2} s"
            )?;
        }
        if self.relay_count > 0 {
            let (rss_mib, cpu_s) = (self.relay_peak_rss_bytes >> 20, self.relay_cpu_s);
            writeln!(
                formatter,
                "relays: at most {rss_mib} MiB and {cpu_s:.1} CPU-seconds"
            )?;
        }
        if let Some(warm_up_s) = self.warm_up_s {
            let outcome = match warm_up_s < self.scenario.run.max_warm_up_s {
                true => "was quiet",
                false => "was not quiet at run.max_warm_up_s,",
            };
            writeln!(
                formatter,
                "set-up: {:.0} s; the warm-up {outcome} after {warm_up_s:.1} s",
                self.set_up_s
            )?;
        }
        let saturated_hosts = self.hosts.iter().filter(|host| host.saturated_s > 0);
        if let Some(host) = saturated_hosts.max_by_key(|host| host.saturated_s) {
            writeln!(
                formatter,
                "busiest host: {}, saturated for {} of {:.0} s",
                host.index, host.saturated_s, self.run_s
            )?;
        }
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
    let report = Report::build(plan, run, options);
    println!("{}{report}", Tables(&report));
    if let Some(path) = &options.html {
        write_file(path, html::render_page(&report)?.as_bytes())?;
    }
    if let Some(path) = &options.report {
        write_json(path, &report)?;
    }
    if let Some(path) = &options.slow_deliveries {
        write_json(path, &report.live_by_time.slow_deliveries)?;
    }
    if let Some(message) = report.describe_invalidity() {
        bail!(message);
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

fn write_json(path: &Path, value: &impl serde::Serialize) -> anyhow::Result<()> {
    write_file(
        path,
        (serde_json::to_string_pretty(value)? + "\n").as_bytes(),
    )
}

/// Writes `bytes` to `path`, creating its parent directories.
pub(crate) fn write_file(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    path.parent()
        .map_or(Ok(()), std::fs::create_dir_all)
        .and_then(|()| std::fs::write(path, bytes))
        .with_context(|| format!("cannot write {}", path.display()))
}
