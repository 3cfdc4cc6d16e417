//! Linking, revoking and recovering devices.

use std::{fs, io::Write, process::Command};

use rustix::pty;
use serde_json::{Value, json};
use shardfeed_core::codec::encode_value;
use shardfeed_core::tree::{DeviceKeys, RecoveryPhrase};
use shardfeed_core::{Hash, Secret};
use tempfile::NamedTempFile;

use crate::harness::{EXECUTABLE, TestNode, assert_refused, get_string, wait_until};

pub(crate) fn start_linked_device(primary: &TestNode, peer: &TestNode) -> TestNode {
    let code = get_string(&primary.run_json_command(&["device", "link-code"]), "code");
    TestNode::start_with_peers(&["--link", &code], &[peer])
}

/// Builds the body of `POST /v1/devices` for the device with secret bytes `seed`.
pub(crate) fn build_link_body(seed: u8) -> Value {
    let keys = DeviceKeys::from_secret(Secret::from_bytes([seed; 32]));
    json!({"name": "", "signing_key": keys.device_id(), "encryption_key": Hash(keys.derive_encryption_key().0)})
}

fn save_phrase(node: &TestNode) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, node.run_command(&["recovery-phrase"]).stdout).unwrap();
    file
}

fn wait_for_follow(node: &TestNode, followed: &TestNode) {
    let user_id = followed.get_user_id();
    wait_until("the follow is listed", || {
        node.get("/v1/follows")["follows"][0]["user_id"] == user_id
    });
}

#[test]
fn three_devices_share_settings_and_write_offline_without_a_fork() {
    let mut relay = TestNode::start_relay(&[]);
    let [first, friend] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    friend.follow_user(&first);
    let [second, third] = [(); 2].map(|()| start_linked_device(&first, &relay));
    second.follow_user(&friend);
    let group_id = friend.create_group("Harvest");
    friend.add_member(&group_id, &first);
    let (devices, texts) = ([&first, &second, &third], ["first", "second", "third"]);
    for device in devices {
        wait_for_follow(device, &friend);
        device.wait_for_group_state(&group_id, "member");
    }
    relay.kill();
    for (device, text) in devices.iter().zip(texts) {
        device.publish_post(text);
        device.send_message(&group_id, text);
    }
    relay.restart();
    for node in devices.into_iter().chain([&friend]) {
        node.wait_for_texts("purpose=posts", &texts);
        node.wait_for_texts(&format!("group_id={group_id}"), &texts);
        assert_eq!(node.get("/v1/forks")["forks"], json!([]));
    }
}

#[test]
fn recovery_restores_everything_and_shuts_out_the_stolen_primary() {
    let relay = TestNode::start_relay(&[]);
    let [mut stolen, follower, member] = [(); 3].map(|()| TestNode::start_device(&[&relay]));
    follower.follow_user(&stolen);
    stolen.follow_user(&follower);
    let group_id = member.create_group("Harvest");
    let messages = format!("group_id={group_id}");
    member.add_member(&group_id, &stolen);
    stolen.send_message(&group_id, "before");
    stolen.publish_post("before");
    member.wait_for_texts(&messages, &["before"]);
    follower.wait_for_texts("purpose=posts", &["before"]);
    let (phrase_file, stolen_id) = (save_phrase(&stolen), stolen.get_device_id());
    stolen.set_arguments(&[]);
    stolen.restart();
    stolen.publish_post("hidden");
    stolen.send_message(&group_id, "hidden");

    let recovered = TestNode::start(&["--recover-file", phrase_file.path().to_str().unwrap()]);
    recovered.publish_post("before the first sync");
    recovered.post("/v1/peers", json!({"address": relay.address()}));
    recovered.wait_for_texts("purpose=posts", &["before", "before the first sync"]);
    wait_for_follow(&recovered, &follower);
    recovered.wait_for_group_state(&group_id, "member");
    recovered.wait_for_texts(&messages, &["before"]);
    recovered.run_json_command(&["device", "revoke", &stolen_id]);
    recovered.send_message(&group_id, "after");
    member.wait_for_texts(&messages, &["before", "after"]);
    member.send_message(&group_id, "reply");

    for peer in [&relay, &member, &follower] {
        stolen.post("/v1/peers", json!({"address": peer.address()}));
    }
    stolen.wait_for_sync(3);
    recovered.publish_post("after");
    follower.wait_for_texts(
        "purpose=posts",
        &["before", "before the first sync", "after"],
    );
    member.wait_for_texts(&messages, &["before", "after", "reply"]);
    assert!(
        stolen
            .list_texts(&messages)
            .iter()
            .all(|text| ["before", "hidden"].contains(&text.as_str()))
    );
    assert_eq!(follower.get("/v1/forks")["forks"], json!([]));
}

/// Runs a subcommand that must succeed on a pseudoterminal that has `input` queued.
fn run_on_terminal(node: &TestNode, arguments: &[&str], input: &str) {
    let mut controller = fs::File::from(pty::openpt(pty::OpenptFlags::RDWR).unwrap());
    pty::grantpt(&controller).unwrap();
    pty::unlockpt(&controller).unwrap();
    let path = pty::ptsname(&controller, Vec::new()).unwrap();
    let flags = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NOCTTY;
    let terminal = rustix::fs::open(path, flags, rustix::fs::Mode::empty()).unwrap();
    controller.write_all(input.as_bytes()).unwrap();
    let mut command = Command::new(EXECUTABLE);
    command
        .arg("--data-dir")
        .arg(node.data_directory())
        .args(arguments);
    command
        .stdin(terminal.try_clone().unwrap())
        .stderr(terminal);
    assert!(command.output().unwrap().status.success());
}

#[test]
fn devices_linked_by_a_revoked_primary_are_reported_until_reviewed() {
    let stolen = TestNode::start(&[]);
    let stolen_id = stolen.get_device_id();
    let mut linked_ids = [1, 2, 3].map(|seed| {
        get_string(
            &stolen.post("/v1/devices", build_link_body(seed)),
            "device_id",
        )
    });
    linked_ids.sort();
    let owner = start_linked_device(&stolen, &stolen);
    let phrase = stolen.get("/v1/recovery-phrase");
    wait_until("the owner's device is the primary", || {
        owner.client().post("/v1/devices/primary", &phrase).is_ok()
    });

    let response = owner.delete(&format!("/v1/devices/{stolen_id}"));
    assert_eq!(
        response,
        json!({"device_ids": [stolen_id], "unreviewed_device_ids": linked_ids})
    );
    owner.run_json_command(&["device", "confirm", &linked_ids[0]]);
    let revoke_arguments = ["device", "revoke", &stolen_id];
    let doctor = owner.run_command(&["doctor"]);
    assert!(!doctor.status.success());
    for output in [doctor.stdout, owner.run_command(&revoke_arguments).stderr] {
        let output = String::from_utf8(output).unwrap();
        assert_eq!(
            linked_ids
                .each_ref()
                .map(|device_id| output.contains(device_id)),
            [false, true, true]
        );
    }

    run_on_terminal(&owner, &revoke_arguments, "\nrevoke\nconfirm\n");
    let devices = owner.list_all("/v1/devices", "devices");
    assert!(devices.iter().all(|device| device["needs_review"] == false));
    let states = linked_ids.map(|device_id| {
        let device = devices
            .iter()
            .find(|device| device["device_id"] == device_id);
        get_string(device.unwrap(), "state")
    });
    assert_eq!(states, ["live", "revoked", "live"]);
}

#[test]
fn commands_rename_retire_and_move_the_primary() {
    let first = TestNode::start(&[]);
    let second = start_linked_device(&first, &first);
    let first_id = first.get_device_id();
    first.run_json_command(&["device", "rename", &first_id.to_uppercase(), " 旧手机 "]);
    let wait_for_field = |node: &TestNode, key: &str, value: &str| {
        wait_until(&format!("the first device has {key} {value}"), || {
            let list = node.run_json_command(&["device", "list"]);
            list["devices"]
                .as_array()
                .unwrap()
                .iter()
                .any(|device| device["device_id"] == first_id && device[key] == value)
        });
    };
    wait_for_field(&second, "name", "旧手机");
    assert_refused(
        second.client().post("/v1/devices/link-codes", &json!({})),
        403,
    );
    second.run_json_command(&[
        "device",
        "claim-primary",
        "--recover-file",
        save_phrase(&first).path().to_str().unwrap(),
    ]);
    let devices = second.list_all("/v1/devices", "devices");
    for device in devices {
        assert_eq!(device["is_replaced"], device["device_id"] == first_id);
    }
    let retirement = second.run_json_command(&["device", "retire", &first_id]);
    assert_eq!(retirement["state"], "retired");
    wait_for_field(&first, "state", "retired");
}

#[test]
fn invalid_device_calls_name_the_cause() {
    let node = TestNode::start(&[]);
    let body = build_link_body(1);
    let [signing_key, encryption_key] =
        ["signing_key", "encryption_key"].map(|key| get_string(&body, key));
    let reply = node.run_json_command(&[
        "device",
        "add",
        "Kiosk",
        "--signing-key",
        &signing_key,
        "--encryption-key",
        &encryption_key,
    ]);
    assert_eq!(reply["device_id"], signing_key);
    assert_refused(node.client().post("/v1/devices", &body), 409);
    for (key, value, status) in [
        ("signing_key", "0".repeat(64), 400),
        ("signing_key", "xyz".into(), 400),
        ("encryption_key", "0".repeat(64), 400),
        ("name", "名".repeat(101), 413),
    ] {
        let mut body = build_link_body(2);
        body[key] = value.into();
        assert!(assert_refused(node.client().post("/v1/devices", &body), status).contains(key));
    }
    assert_refused(
        node.client()
            .delete(&format!("/v1/devices/{}", node.get_device_id())),
        409,
    );
    assert_refused(
        node.client()
            .delete(&format!("/v1/devices/{encryption_key}")),
        404,
    );
}

#[test]
fn directory_of_another_user_refuses_a_link_code() {
    let [issuer, mut node] = [(); 2].map(|()| TestNode::start(&[]));
    let code = get_string(&issuer.post("/v1/devices/link-codes", json!({})), "code");
    for (code, cause) in [(&code[..], "belongs to user"), (&code[..40], "checksum")] {
        node.set_arguments(&["--link", code]);
        assert!(node.try_restart().is_err());
        assert!(node.read_log().contains(cause));
    }
}

#[test]
fn confirmation_erases_the_phrase_from_every_file() {
    let mut node = TestNode::start(&[]);
    let phrase: RecoveryPhrase = get_string(&node.get("/v1/recovery-phrase"), "phrase")
        .parse()
        .unwrap();
    let (entropy, directory) = (encode_value(&phrase), node.data_directory());
    let is_on_disk = || {
        fs::read_dir(&directory)
            .unwrap()
            .filter_map(|file| fs::read(file.unwrap().path()).ok())
            .any(|bytes| bytes.windows(entropy.len()).any(|window| window == entropy))
    };
    assert!(is_on_disk());
    node.run_json_command(&["recovery-phrase", "--confirm"]);
    assert!(!is_on_disk());
    node.restart();
    assert_refused(node.client().get("/v1/recovery-phrase"), 404);
    node.post("/v1/devices", build_link_body(1));
}

#[test]
fn running_device_joins_a_user_only_while_it_is_unused() {
    let relay = TestNode::start_relay(&[]);
    let [primary, follower] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    follower.follow_user(&primary);
    primary.send_message(&primary.create_group("group"), "message");
    let (phrase, code) = (
        save_phrase(&primary),
        primary.run_text_command(&["device", "link-code"]),
    );
    for option in [
        ["--link", &code],
        ["--recover-file", phrase.path().to_str().unwrap()],
    ] {
        let arguments = [["device", "join"], option].concat();
        for node in [&follower, &relay] {
            assert!(
                node.run_failing_command(&arguments)
                    .contains("empty data directory")
            );
        }
        let mut device = TestNode::start_device(&[&relay]);
        device.wait_for_sync(1);
        device.run_json_command(&arguments);
        device.wait_for_texts("", &["message"]);
        device.kill();
        device.restart();
        assert_eq!(device.get_user_id(), primary.get_user_id());
        assert_eq!(device.list_all("/v1/groups", "groups").len(), 1);
    }
}
