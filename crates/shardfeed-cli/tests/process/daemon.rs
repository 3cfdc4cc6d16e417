//! Start-up, configuration and shutdown of `shardfeed run`, and the demo.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use serde_json::Value;
use shardfeed_cli::Endpoint;

use crate::harness::{EXECUTABLE, TestNode};

#[test]
fn credentials_are_private() {
    let node = TestNode::start(&[]);
    for (name, expected_mode) in [("", 0o700), ("api.json", 0o600), ("api-token", 0o600)] {
        let mode = fs::metadata(node.data_directory().join(name))
            .unwrap()
            .permissions()
            .mode();
        assert_eq!(mode & 0o777, expected_mode, "mode of {name:?}");
    }
    assert!(!node.read_log().contains(&node.client().endpoint().token));
}

#[test]
fn identity_token_and_entries_survive_sigkill() {
    let mut node = TestNode::start(&[]);
    let read_identity = |node: &TestNode| {
        (
            node.get_user_id(),
            node.get_device_id(),
            node.client().endpoint().token.clone(),
        )
    };
    let identity = read_identity(&node);
    node.publish_post("before");
    node.restart();
    assert_eq!(read_identity(&node), identity);
    node.publish_post("after");
    assert_eq!(node.list_texts("purpose=posts"), ["before", "after"]);
}

#[test]
fn second_process_is_refused_and_leaves_the_first_usable() {
    let node = TestNode::start(&[]);
    let message = node.run_failing_command(&[
        "run",
        "--no-discovery",
        "--listen=127.0.0.1:0",
        "--api=127.0.0.1:0",
    ]);
    assert!(message.contains("in use by another process"), "{message}");
    assert_eq!(
        node.run_json_command(&["status"])["user_id"],
        node.get_user_id()
    );
}

#[test]
fn sigterm_shuts_down_cleanly_with_json_logs() {
    let mut node = TestNode::start(&["--log-format=json", "--log-filter=info"]);
    assert!(node.stop().success());
    assert!(!Endpoint::get_path(&node.data_directory()).exists());
    let records: Vec<Value> = node
        .read_log()
        .lines()
        .map(|line| line.parse().unwrap())
        .collect();
    assert_eq!(records.last().unwrap()["message"], "node stopped");
    assert!(
        node.run_failing_command(&["status"])
            .contains("no running node")
    );
}

#[test]
fn invalid_configuration_is_refused_before_a_user_is_created() {
    for (config, cause) in [
        ("pears = []", "pears"),
        ("max_upload_kbit_s = 0", "max_upload_kbit_s"),
        ("peers = ['127.0.0.1']", "HOST:PORT"),
        ("public_address = '127.0.0.1'", "public_address"),
    ] {
        let mut node = TestNode::new(&[]);
        fs::create_dir(node.data_directory()).unwrap();
        fs::write(node.data_directory().join("config.toml"), config).unwrap();
        let message = node.try_restart().unwrap_err().to_string();
        assert!(message.contains(cause), "{message}");
        assert_eq!(fs::read_dir(node.data_directory()).unwrap().count(), 1);
    }
}

#[test]
fn demo_delivers_across_a_partition_and_removes_its_data() {
    let directory = tempfile::tempdir().unwrap();
    let output = Command::new(EXECUTABLE)
        .args(["demo", "--exit"])
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.success() && text.contains("Lan has the message"),
        "{text}"
    );
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[cfg(target_os = "linux")]
#[test]
fn only_a_relay_keeps_transparent_huge_pages() {
    let are_huge_pages_enabled = |process_id: u32| {
        let status = fs::read_to_string(format!("/proc/{process_id}/status")).unwrap();
        status.contains("THP_enabled:\t1")
    };
    let (device, relay) = (TestNode::start_device(&[]), TestNode::start_relay(&[]));
    assert!(!are_huge_pages_enabled(device.process().id()));
    assert_eq!(
        are_huge_pages_enabled(relay.process().id()),
        are_huge_pages_enabled(std::process::id())
    );
}
