//! The cases that are scenario runs. A run checks every entry and fails on any violation.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::peers::read_number;
use super::table::Target::{self, AtMost};
use super::table::{Metric, Table};

// Both are symbolic links into scenarios/, which `cargo package` replaces by the files.
const REJOIN_SCENARIO: &str = include_str!("valley-rejoin-1k.toml");
const HISTORY_SCENARIO: &str = include_str!("year-of-history.toml");
const RELAY_CRASH_EVENT: &str = "
[[events]]
at_s = 50
kind = 'crash'
target = 'relays'
share = 0.01
duration_s = 20
";
const P99_POINTER: &str = "/rejoins/0/p99_s";
const ONE_MBIT_BYTES: f64 = 125_000.0;
const MIB: f64 = (1 << 20) as f64;

const REJOIN_TIME: Metric = Metric::new("valley-rejoin-1k, p99", "s", Target::None);
const REJOIN_RATIO: Metric = Metric::new("valley-rejoin-1k, p99", "x floor", AtMost(0.5));
const NO_LAN_RATIO: Metric =
    Metric::new("valley-rejoin-1k without LAN, p99", "x floor", AtMost(1.5));
const CRASH_DELAY: Metric = Metric::new(
    "valley-rejoin-1k, p99 added by a relay down for 20 s",
    "s",
    AtMost(30.0),
);
const WIRE_RATIO: Metric = Metric::new(
    "valley-rejoin-1k, bytes received",
    "x payload",
    Target::None,
);
const CRASH_WIRE_RATIO: Metric = Metric::new(
    "valley-rejoin-1k with a relay down, bytes received",
    "x payload",
    Target::None,
);
const JOIN_DURING_REJOIN: Metric = Metric::new(
    "join during the rejoin, all announcements, p99",
    "s",
    AtMost(10.0),
);
const LIVE_LATENCY: Metric = Metric::new("live delivery across valleys, p99", "s", AtMost(1.5));
const RELAY_MEMORY: Metric = Metric::new("valley-rejoin-1k, relay memory", "MiB", AtMost(512.0));
const DEVICE_MEMORY: Metric = Metric::new("valley-rejoin-1k, device memory", "MiB", AtMost(16.0));
const FIRST_MESSAGE: Metric = Metric::new(
    "join through a relay, a year of history, first message",
    "s",
    AtMost(2.0),
);
const ALL_ANNOUNCEMENTS: Metric = Metric::new(
    "join through a relay, a year of history, all announcements",
    "s",
    AtMost(4.0),
);
const NEW_PHONE: Metric = Metric::new(
    "new phone, a year of history, recent entries",
    "s",
    AtMost(10.0),
);
const NEW_PHONE_FLOOR: Metric = Metric::new(
    "new phone, content of the recent entries' logs at 1 Mbit/s",
    "s",
    Target::None,
);
const NEW_PHONE_FIRST_ENTRY: Metric = Metric::new(
    "new phone, a year of history, first recent entry",
    "s",
    Target::None,
);

fn run_scenario(scenario: &str, overrides: &[&str]) -> Result<Value> {
    let directory = tempfile::tempdir()?;
    let [scenario_path, report_path] =
        ["scenario.toml", "report.json"].map(|name| directory.path().join(name));
    std::fs::write(&scenario_path, scenario)?;
    let status = Command::new(std::env::current_exe()?)
        .arg("run")
        .arg(scenario_path)
        .arg("--report")
        .arg(&report_path)
        .args(
            overrides
                .iter()
                .flat_map(|assignment| ["--set", assignment]),
        )
        .stdout(std::io::stderr())
        .status()?;
    ensure!(status.success(), "the scenario run failed with {status}");
    Ok(serde_json::from_slice(&std::fs::read(report_path)?)?)
}

fn compute_floor_ratio(report: &Value) -> Result<f64> {
    Ok(read_number(report, P99_POINTER)? / read_number(report, "/rejoins/0/relay_floor_s")?)
}

fn compute_wire_ratio(report: &Value) -> Result<f64> {
    Ok(read_number(report, "/rejoins/0/wire_bytes")?
        / read_number(report, "/rejoins/0/useful_bytes")?)
}

/// Returns a percentile of the report's `section`, which must have samples.
fn read_percentile(report: &Value, section: &str, name: &str) -> Result<f64> {
    ensure!(
        read_number(&report[section], "/count")? > 0.0,
        "the report has no samples of {section}"
    );
    read_number(&report[section], &format!("/{name}"))
}

pub(super) fn measure_rejoin(table: &mut Table) -> Result<()> {
    let report = run_scenario(REJOIN_SCENARIO, &[])?;
    table.add_sample(REJOIN_TIME, read_number(&report, P99_POINTER)?);
    table.add_sample(REJOIN_RATIO, compute_floor_ratio(&report)?);
    table.add_sample(WIRE_RATIO, compute_wire_ratio(&report)?);
    table.add_sample(
        RELAY_MEMORY,
        read_number(&report, "/relay_peak_rss_bytes")? / MIB,
    );
    table.add_sample(
        DEVICE_MEMORY,
        read_number(&report, "/device_rss_bytes")? / MIB,
    );
    table.add_sample(
        JOIN_DURING_REJOIN,
        read_percentile(&report, "invites", "all_announcements_p99_s")?,
    );
    table.add_sample(
        LIVE_LATENCY,
        read_percentile(&report, "live_across_valleys", "p99_s")?,
    );
    Ok(())
}

pub(super) fn measure_rejoin_without_lan(table: &mut Table) -> Result<()> {
    let report = run_scenario(
        REJOIN_SCENARIO,
        &["topology.lan_peers=0", "topology.relay_access=1"],
    )?;
    table.add_sample(NO_LAN_RATIO, compute_floor_ratio(&report)?);
    Ok(())
}

pub(super) fn measure_relay_crash(table: &mut Table) -> Result<()> {
    if table.find_median(REJOIN_TIME).is_none() {
        measure_rejoin(table)?;
    }
    let reference_s = table
        .find_median(REJOIN_TIME)
        .context("the rejoin without a crash was not measured")?;
    let report = run_scenario(&[REJOIN_SCENARIO, RELAY_CRASH_EVENT].concat(), &[])?;
    table.add_sample(
        CRASH_DELAY,
        read_number(&report, P99_POINTER)? - reference_s,
    );
    table.add_sample(CRASH_WIRE_RATIO, compute_wire_ratio(&report)?);
    Ok(())
}

pub(super) fn measure_history(table: &mut Table) -> Result<()> {
    let report = run_scenario(HISTORY_SCENARIO, &[])?;
    table.add_sample(
        FIRST_MESSAGE,
        read_percentile(&report, "invites", "first_message_p99_s")?,
    );
    table.add_sample(
        ALL_ANNOUNCEMENTS,
        read_percentile(&report, "invites", "all_announcements_p99_s")?,
    );
    table.add_sample(
        NEW_PHONE,
        read_percentile(&report, "new_devices", "recent_entries_p99_s")?,
    );
    table.add_sample(
        NEW_PHONE_FLOOR,
        read_percentile(&report, "new_devices", "recent_log_p99_bytes")? / ONE_MBIT_BYTES,
    );
    table.add_sample(
        NEW_PHONE_FIRST_ENTRY,
        read_percentile(&report, "new_devices", "first_recent_entry_p99_s")?,
    );
    Ok(())
}
