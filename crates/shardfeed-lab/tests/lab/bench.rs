//! The benchmark command, on workloads small enough to check only that it works.

use std::process::Command;

use serde_json::Value;

/// It needs the `shardfeed` binary, which `cargo test --workspace` builds.
#[test]
fn loopback_cases_verify_their_results_and_report_every_metric() {
    let report_file = tempfile::NamedTempFile::new().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_shardfeed-lab"))
        .args([
            "bench",
            "first-sync,reconnect,join,five-peers,restart",
            "--no-peers",
            "--runs=1",
            "--size-divisor=200",
            "--report",
        ])
        .arg(report_file.path())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let report: Value = serde_json::from_reader(&report_file).unwrap();
    let (rows, table) = (
        report["rows"].as_array().unwrap(),
        String::from_utf8(output.stdout).unwrap(),
    );
    assert!(rows.len() >= 14, "{table}");
    for row in rows {
        assert!(
            row["samples"]["shardfeed"][0].as_f64().unwrap() > 0.0,
            "{row}"
        );
        assert!(table.contains(row["name"].as_str().unwrap()));
    }
}
