//! A short run of the history checker.

use std::process::Command;

use serde_json::Value;

const LAB_EXECUTABLE: &str = env!("CARGO_BIN_EXE_shardfeed-lab");

#[test]
fn real_processes_keep_the_promises_under_faults() {
    let directory = tempfile::tempdir().unwrap();
    let executable = directory.path().join("shardfeed");
    std::os::unix::fs::symlink(LAB_EXECUTABLE, &executable).unwrap();
    let output = Command::new(LAB_EXECUTABLE)
        .args([
            "check-history",
            "--rounds=1",
            "--round-duration-s=6",
            "--executable",
        ])
        .arg(executable)
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    for pointer in [
        "/fault_count",
        "/history/acknowledged_count",
        "/secrecy/fragment_count",
    ] {
        assert!(
            summary.pointer(pointer).and_then(Value::as_u64) > Some(0),
            "{pointer} in {summary}"
        );
    }
}
