//! Relay set-up, metrics and `shardfeed doctor`.

use std::fs;

use serde_json::Value;
use tokio::net::TcpSocket;

use crate::harness::{TestNode, get_string, wait_until};

/// Waits until doctor reports `code`, and returns whether that run succeeded.
#[track_caller]
pub(crate) fn wait_for_finding(node: &TestNode, code: &str) -> bool {
    let mut is_success = false;
    wait_until(&format!("doctor reports {code}"), || {
        let output = node.run_command(&["doctor", "--json"]);
        is_success = output.status.success();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        report["findings"]
            .as_array()
            .unwrap()
            .iter()
            .any(|finding| finding["code"] == code)
    });
    is_success
}

#[test]
fn setup_prints_an_address_through_which_members_sync() {
    let mut relay = TestNode::new(&[]);
    let setup = relay.run_json_command(&["relay", "setup", "--public-address", &relay.address()]);
    let unit = fs::read_to_string(get_string(&setup, "unit_path")).unwrap();
    assert!(
        unit.contains(&format!("run --data-dir {:?}", relay.data_directory())),
        "{unit}"
    );

    relay.restart();
    assert_eq!(
        relay.run_json_command(&["address"])["address"],
        setup["address"]
    );
    let member = TestNode::start(&["--peer", &get_string(&setup, "address")]);
    member.publish_post("hello");
    relay.wait_for_texts("purpose=posts", &["hello"]);

    let metrics = relay.run_json_command(&["metrics"]);
    assert_eq!(metrics["shardfeed_entries"], 1);
    assert_eq!(metrics["shardfeed_peers_connected"], 1);
    assert!(metrics["shardfeed_received_bytes_total"].as_u64().unwrap() > 0);
}

#[test]
fn repeated_setup_keeps_keys_settings_and_comments() {
    let relay = TestNode::new(&[]);
    let first = relay.run_json_command(&["relay", "setup", "--public-address", &relay.address()]);
    let path = get_string(&first, "config_path");
    let config = format!(
        "{}# For the log collector\nlog_format = 'json'\n",
        fs::read_to_string(&path).unwrap()
    );
    fs::write(&path, &config).unwrap();
    assert_eq!(
        relay.run_json_command(&["relay", "setup", "--max-upload-kbit-s=800"]),
        first
    );
    assert_eq!(
        fs::read_to_string(&path).unwrap(),
        format!("{config}max_upload_kbit_s = 800\n")
    );
}

#[test]
fn doctor_reports_a_stopped_node_and_missing_peers() {
    let mut node = TestNode::start(&[]);
    assert!(wait_for_finding(&node, "no_peers"));
    node.kill();
    assert!(!wait_for_finding(&node, "not_running"));
}

#[test]
fn doctor_distinguishes_a_closed_port_from_an_incorrect_key() {
    // A socket that is bound but not listening reserves the port and refuses connections.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let node = TestNode::start(&["--peer", &socket.local_addr().unwrap().to_string()]);
    assert!(!wait_for_finding(&node, "connection_refused"));

    let relay = TestNode::start_relay(&[]);
    let node = TestNode::start(&[
        "--peer",
        &format!("{}@{}", "ab".repeat(32), relay.address()),
    ]);
    assert!(!wait_for_finding(&node, "handshake_failure"));
}

#[test]
fn doctor_reports_a_reinstalled_relay_until_its_key_is_accepted() {
    let mut relay = TestNode::start_relay(&[]);
    let node = TestNode::start_device(&[&relay]);
    assert!(wait_for_finding(&node, "peer_synced"));
    relay.kill();
    fs::remove_dir_all(relay.data_directory()).unwrap();
    relay.restart();
    wait_for_finding(&node, "key_changed");
    node.run_text_command(&["peer", "add", &relay.address()]);
    assert!(wait_for_finding(&node, "peer_synced"));
}

fn list_dialled_addresses(node: &TestNode) -> Vec<String> {
    let mut peers = node.list_all("/v1/peers", "peers");
    peers.retain(|peer| !peer["source"].is_null());
    peers
        .iter()
        .map(|peer| get_string(peer, "address"))
        .collect()
}

#[test]
fn peers_of_repeated_setups_accumulate_and_removals_survive_a_restart() {
    let neighbours = [(); 3].map(|()| TestNode::new(&[]));
    let mut addresses = neighbours.each_ref().map(TestNode::address);
    addresses.sort();
    let mut relay = TestNode::new(&[]);
    relay.run_json_command(&["relay", "setup", "--peer", &addresses[0]]);
    relay.run_json_command(&["relay", "setup", "--peer", &addresses[1]]);
    relay.restart();
    let repeated = format!("--peer={}。", addresses[0]);
    relay.run_json_command(&["relay", "setup", "--peer", &addresses[2], &repeated]);
    relay.restart();
    assert_eq!(list_dialled_addresses(&relay), addresses);

    relay.run_text_command(&["peer", "remove", &addresses[0]]);
    relay.restart();
    assert_eq!(list_dialled_addresses(&relay), addresses[1..]);
}

#[test]
fn accepting_the_new_key_of_a_configured_peer_updates_the_file() {
    let neighbour = TestNode::start_relay(&[]);
    let mut relay = TestNode::new(&[]);
    let stale_peer = format!("{}@{}", "ab".repeat(32), neighbour.address());
    let setup = relay.run_json_command(&["relay", "setup", "--peer", &stale_peer]);
    relay.restart();
    relay.run_text_command(&["peer", "add", &neighbour.address()]);
    relay.restart();
    relay.wait_for_sync(1);

    fs::write(get_string(&setup, "config_path"), "relay = true").unwrap();
    relay.restart();
    assert_eq!(list_dialled_addresses(&relay), [""; 0]);
}

/// Like the systemd unit, a mount namespace makes the output directory read-only for the node alone.
#[cfg(target_os = "linux")]
#[test]
fn backup_reaches_a_directory_that_the_node_cannot_write() {
    use std::process::Command;

    use crate::harness::EXECUTABLE;

    let (relay, mut restored) = (TestNode::new(&[]), TestNode::new(&[]));
    let output_directory = restored.data_directory();
    let parent = output_directory.parent().unwrap();
    let wrapper = parent.join("sandbox");
    let mount = format!("mount --bind -o ro {parent:?} {parent:?}");
    let script = format!(
        "#!/bin/sh\nexec unshare -rm sh -c '{mount} && exec \"$0\" \"$@\"' {EXECUTABLE:?} \"$@\"\n"
    );
    // Another test's child can inherit a writable descriptor, which makes `exec` fail with ETXTBSY.
    let source = parent.join("sandbox.sh");
    fs::write(&source, script).unwrap();
    let status = Command::new("install").args([&source, &wrapper]).status();
    assert!(status.unwrap().success());
    let process = shardfeed_cli::NodeProcess::spawn(
        &wrapper,
        &relay.data_directory(),
        [
            "--no-discovery",
            "--listen=127.0.0.1:0",
            "--api=127.0.0.1:0",
        ],
        &parent.join("sandbox.log"),
    )
    .unwrap();
    let request = serde_json::json!({"output_directory": output_directory});
    crate::harness::assert_refused(process.client().post("/v1/backups", &request), 400);

    relay.run_text_command(&["post", "before backup"]);
    let arguments = ["backup", output_directory.to_str().unwrap()];
    relay.run_text_command(&arguments);
    assert!(
        relay
            .run_failing_command(&arguments)
            .contains("already exists")
    );
    let mut names = fs::read_dir(relay.data_directory()).unwrap();
    assert!(!names.any(|entry| {
        entry
            .unwrap()
            .file_name()
            .to_string_lossy()
            .starts_with("backup")
    }));
    restored.restart();
    assert_eq!(restored.list_texts("purpose=posts"), ["before backup"]);
}

#[test]
fn a_device_without_its_relay_is_told_how_to_add_the_one_that_dialled_it() {
    let stopped_relay = TestNode::new(&[]);
    let member = TestNode::start(&["--peer", &stopped_relay.address()]);
    member.publish_post("hello");
    let mut relay = TestNode::new(&["--peer", &member.address()]);
    let setup = relay.run_json_command(&["relay", "setup", "--public-address", &relay.address()]);
    relay.restart();

    wait_for_finding(&member, "relay_not_added");
    let address = get_string(&setup, "address");
    let status = String::from_utf8(member.run_command(&["status"]).stdout).unwrap();
    assert!(
        status.contains(&format!("`shardfeed peer add {address}`")),
        "{status}"
    );
    member.run_json_command(&["peer", "add", &address]);
    relay.wait_for_texts("purpose=posts", &["hello"]);
}

#[test]
fn doctor_reports_a_web_url_without_the_app() {
    let relay = TestNode::start_relay(&[]);
    let config = "relay = true\nweb_url = \"https://localhost\"\n";
    fs::write(relay.data_directory().join("config.toml"), config).unwrap();
    assert!(!wait_for_finding(&relay, "browser_app_missing"));
}
