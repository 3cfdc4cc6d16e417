//! Whole scenario runs.

use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use serde_json::Value;

const SCENARIO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lab/small.toml");

fn spawn_lab(directory: &Path, arguments: &str) -> Child {
    let arguments = arguments
        .split_whitespace()
        .map(|argument| argument.replace("SCENARIO", SCENARIO));
    Command::new(env!("CARGO_BIN_EXE_shardfeed-lab"))
        .args(arguments)
        .current_dir(directory)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

fn run_lab(directory: &Path, arguments: &str) -> Output {
    spawn_lab(directory, arguments).wait_with_output().unwrap()
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap()
}

fn assert_complete_run(output: &Output, report: &Value) {
    assert!(output.status.success(), "{output:?}");
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    assert_eq!(report["invites"]["count"], 1);
    let rejoin = &report["rejoins"][0];
    assert_eq!(rejoin["device_count"], 12);
    assert_eq!(rejoin["unfinished_count"], 0);
    assert!(rejoin["useful_bytes"].as_u64() > Some(100_000));
    assert!(rejoin["wire_bytes"].as_u64() > rejoin["useful_bytes"].as_u64());
    assert!(report["checked_entry_count"].as_u64() > rejoin["entry_count"].as_u64());
    assert!(report["live"]["count"].as_u64() > Some(0));
}

#[test]
fn run_checks_every_entry_and_writes_both_reports() {
    let directory = tempfile::tempdir().unwrap();
    let output = run_lab(
        directory.path(),
        "run SCENARIO --report report.json --html report.html",
    );
    assert_complete_run(&output, &read_report(directory.path()));
    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(page.contains("<h1>&lt;small&gt;</h1>"));
    assert_eq!(page.matches("<svg").count(), 2);
}

#[test]
fn unfinished_devices_fail_the_run_and_stay_in_the_percentiles() {
    let directory = tempfile::tempdir().unwrap();
    // The handshakes alone outlast the run.
    let output = run_lab(
        directory.path(),
        "run SCENARIO --report report.json --set run.duration_s=2 --set links.access.rtt_ms=600",
    );
    assert!(!output.status.success());
    let report = read_report(directory.path());
    assert_eq!(report["rejoins"][0]["unfinished_count"], 12);
    assert!(report["rejoins"][0]["p50_s"].as_f64() > Some(1.0));
}

#[test]
fn hosts_merge_into_one_report_that_requires_every_record() {
    let directory = tempfile::tempdir().unwrap();
    // Ports below the ephemeral range, in a block that no other run of this test has reserved.
    let reservation = (12_000..16_000)
        .step_by(40)
        .find_map(|port| UdpSocket::bind(("127.0.0.1", port)).ok())
        .unwrap();
    let first_port = reservation.local_addr().unwrap().port();
    let hosts = [10, 20, 30]
        .map(|offset| format!("127.0.0.1:{}", first_port + offset))
        .join(",");
    let children = [0, 1, 2].map(|index| {
        spawn_lab(
            directory.path(),
            &format!(
                "run SCENARIO --hosts {hosts} --index {index} --relay-hosts 1 --record {index}"
            ),
        )
    });
    for output in children.map(|child| child.wait_with_output().unwrap()) {
        assert!(output.status.success(), "{output:?}");
    }
    let output = run_lab(directory.path(), "merge 0 1 2 --report report.json");
    assert_complete_run(&output, &read_report(directory.path()));

    let output = run_lab(directory.path(), "merge 0 2");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("is in 0 records"));
}

#[test]
fn data_directory_with_files_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("notes.txt"), "text").unwrap();
    let output = run_lab(directory.path(), "run SCENARIO --data-dir .");
    assert!(String::from_utf8_lossy(&output.stderr).contains("is not empty"));
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}
