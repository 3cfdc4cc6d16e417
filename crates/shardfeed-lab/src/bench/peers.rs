//! Runs the Node.js drivers of Secure Scuttlebutt and Hypercore, which check their own results.

use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::first_sync::WORKLOADS;
use super::table::{System, Table};
use super::{BenchArguments, join, reconnect};

/// Returns the number at the JSON `pointer`.
pub(super) fn read_number(report: &Value, pointer: &str) -> Result<f64> {
    report
        .pointer(pointer)
        .and_then(Value::as_f64)
        .with_context(|| format!("the report has no number at {pointer}"))
}

fn sum_wire_bytes(connection: &Value) -> Result<f64> {
    Ok(read_number(connection, "/bytes_to_receiver")?
        + read_number(connection, "/bytes_to_sender")?)
}

fn run_driver(arguments: &BenchArguments, command_line: &str) -> Result<Value> {
    let output = Command::new("node")
        .args(command_line.split(' '))
        .current_dir(&arguments.peers_directory)
        .stderr(Stdio::inherit())
        .output()
        .context("cannot run Node.js; install it, or pass --no-peers")?;
    ensure!(
        output.status.success(),
        "`node {command_line}` failed: {}",
        String::from_utf8_lossy(&output.stdout)
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}

pub(super) fn measure_first_sync(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    for workload in &WORKLOADS {
        let (log_count, entries_per_log) = (
            arguments.scale_count(workload.log_count),
            workload.entries_per_log,
        );
        for (system, script) in [(System::Ssb, "ssb.js"), (System::Hypercore, "hypercore.js")] {
            let report = run_driver(
                arguments,
                &format!(
                    "{script} --logs {log_count} --entries-per-log {entries_per_log} --changed none"
                ),
            )?;
            for (metric, pointer) in [
                (workload.rate, "/entries_per_second"),
                (workload.memory, "/receiver_peak_rss_mib"),
            ] {
                table.add_system_sample(
                    system,
                    metric,
                    read_number(&report["initial_sync"], pointer)?,
                );
            }
        }
    }
    Ok(())
}

pub(super) fn measure_reconnect(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let [log_count, changed_count] = [reconnect::LOG_COUNT, reconnect::CHANGED_LOG_COUNT]
        .map(|count| arguments.scale_count(count));
    let known = (reconnect::KNOWN, reconnect::KNOWN_OVERHEAD);
    let stranger = (reconnect::STRANGER, reconnect::STRANGER_OVERHEAD);
    for (system, script, metrics) in [
        (
            System::Ssb,
            "ssb.js --remote-clock cached",
            [known].as_slice(),
        ),
        (System::Ssb, "ssb.js --remote-clock none", &[stranger]),
        // Hypercore keeps no state about a peer.
        (System::Hypercore, "hypercore.js", &[known, stranger]),
    ] {
        let report = run_driver(
            arguments,
            &format!("{script} --logs {log_count} --changed 0,{changed_count}"),
        )?;
        let unchanged_bytes = sum_wire_bytes(&report["reconnects"][0])?;
        let overhead = reconnect::compute_overhead(
            sum_wire_bytes(&report["reconnects"][1])?,
            unchanged_bytes,
            changed_count,
        );
        for (unchanged_metric, overhead_metric) in metrics {
            table.add_system_sample(system, *unchanged_metric, unchanged_bytes);
            table.add_system_sample(system, *overhead_metric, overhead);
        }
    }
    Ok(())
}

pub(super) fn measure_join(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let member_count = arguments.scale_count(join::MEMBER_COUNT);
    let report = run_driver(
        arguments,
        &format!("ssb-group.js --members {member_count} --setup-timeout-seconds 1800"),
    )?;
    table.add_system_sample(
        System::Ssb,
        join::JOIN_TIME,
        read_number(&report, "/total_seconds")?,
    );
    table.add_system_sample(
        System::Ssb,
        join::JOIN_BYTES,
        sum_wire_bytes(&report)? / 1000.0,
    );
    Ok(())
}
