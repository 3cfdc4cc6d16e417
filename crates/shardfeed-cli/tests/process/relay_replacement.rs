//! Relays that are replaced, restored or upgraded.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

use serde_json::json;
use shardfeed_sync::link::WIRE_VERSION;

use crate::harness::{TestNode, assert_refused, get_string, wait_until};
use crate::relay_operation::wait_for_finding;

/// Starts a device that requires the key of `relay`, and waits until it knows the relay's user id.
fn start_member(relay: &TestNode) -> TestNode {
    let peer_address = get_string(&relay.get("/v1/status"), "peer_address");
    let (key, _) = peer_address.split_once('@').unwrap();
    let member = TestNode::start(&[]);
    member.run_text_command(&["peer", "add", &format!("{key}@{}", relay.address())]);
    wait_until("the relay is suggested", || {
        member.get("/v1/mirrors")["suggested"] != json!([])
    });
    member
}

#[test]
fn doctor_leads_an_admin_through_the_replacement_of_a_mirror() {
    let mut relay = TestNode::start_relay(&[]);
    let (admin, old_user_id) = (start_member(&relay), relay.get_user_id());
    let group_ids = [(); 40].map(|()| admin.create_group("group"));
    assert!(wait_for_finding(&admin, "mirror_not_chosen"));
    admin.run_text_command(&["mirror", "allow"]);
    assert_eq!(
        admin.run_json_command(&["mirror", "apply-default"])["group_count"],
        40
    );
    relay.kill();
    for group_id in &group_ids {
        admin.send_message(group_id, "hello");
    }
    admin.send_message(&group_ids[7], &"x".repeat(100_000));
    fs::remove_dir_all(relay.data_directory()).unwrap();
    relay.restart();

    assert!(!wait_for_finding(&admin, "key_changed"));
    admin.run_text_command(&["peer", "add", &relay.address()]);
    assert!(!wait_for_finding(&admin, "mirror_replaced"));
    assert_eq!(
        admin.run_json_command(&["mirror", "replace", &old_user_id.to_uppercase()]),
        json!({"is_default_changed": true, "group_count": 40, "failures": []})
    );
    wait_until("the new mirror confirms every message", || {
        let groups = admin.list_all("/v1/groups", "groups");
        groups.iter().all(|group| group["waiting_for"].is_null())
    });
    assert!(wait_for_finding(&admin, "peer_synced"));

    let largest = relay.run_json_command(&["mirror", "hosted", "--limit=1"])["groups"][0].take();
    assert_eq!(
        [&largest["group_id"], &largest["requester_id"]],
        [&group_ids[7], &admin.get_user_id()]
    );
    assert!(largest["size_bytes"].as_u64() > Some(100_000));
    let metrics = relay.run_json_command(&["metrics"]);
    // The group of the admin's own devices has the default mirror too.
    assert_eq!(metrics["shardfeed_mirror_groups"], 41);
    assert_eq!(metrics["shardfeed_mirror_requesters"], 1);
    assert_eq!(
        metrics[format!(
            "shardfeed_build_info{{version={:?}}}",
            env!("CARGO_PKG_VERSION")
        )],
        1
    );
}

#[test]
fn replacement_refuses_invalid_ids_and_reports_the_groups_that_it_cannot_change() {
    let relay = TestNode::start_relay(&[]);
    let (admin, desktop) = (start_member(&relay), TestNode::start(&[]));
    assert_refused(
        admin.client().post("/v1/mirrors/apply-default", &json!({})),
        409,
    );
    admin.run_text_command(&["mirror", "allow"]);
    let [changed_id, conflicting_id] = [(); 2].map(|()| admin.create_group("group"));
    admin.invite_user(&conflicting_id, &desktop);
    let replace_mirror = |new_user_id: String| {
        let request = json!({"old_user_id": relay.get_user_id(), "new_user_id": new_user_id});
        admin.client().post("/v1/mirrors/replace", &request)
    };
    for new_user_id in [relay.get_user_id(), admin.get_user_id(), "中继站".into()] {
        assert_refused(replace_mirror(new_user_id), 400);
    }
    let report = replace_mirror(desktop.get_user_id()).unwrap();
    assert_eq!(report["failures"][0]["group_id"], conflicting_id);
    for (group_id, mirror) in [(changed_id, &desktop), (conflicting_id, &relay)] {
        assert_eq!(
            admin.get(&format!("/v1/groups/{group_id}"))["mirror_ids"],
            json!([mirror.get_user_id()])
        );
    }
}

#[test]
fn backup_restores_the_settings_the_token_and_the_key_of_a_relay() {
    let (mut relay, mut restored) = (TestNode::new(&[]), TestNode::new(&[]));
    relay.run_json_command(&[
        "relay",
        "setup",
        "--mirror-quota-mib=7",
        "--public-address",
        &relay.address(),
    ]);
    relay.restart();
    relay.run_text_command(&["backup", restored.data_directory().to_str().unwrap()]);
    restored.restart();
    let [expected, actual] = [&relay, &restored].map(|node| {
        let (status, hosted) = (node.get("/v1/status"), node.get("/v1/mirrors/hosted"));
        json!([
            node.client().endpoint().token,
            status["user_id"],
            status["peer_address"],
            hosted["totals"]["quota_bytes"]
        ])
    });
    assert_eq!(actual, expected);
}

#[test]
fn doctor_names_the_side_that_must_upgrade_at_both_ends() {
    for (wire_version, code) in [
        (WIRE_VERSION - 1, "peer_must_upgrade"),
        (WIRE_VERSION + 1, "node_must_upgrade"),
    ] {
        let relay = TestNode::start_relay(&[]);
        let (mut stream, mut reply) = (TcpStream::connect(relay.address()).unwrap(), [0]);
        stream.write_all(&[wire_version; 33]).unwrap();
        stream.read_exact(&mut reply).unwrap();
        assert_eq!(reply, [WIRE_VERSION]);
        drop(stream);
        assert!(wait_for_finding(&relay, code));

        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let device = TestNode::start(&["--peer", &listener.local_addr().unwrap().to_string()]);
        let (mut stream, _) = listener.accept().unwrap();
        stream.write_all(&[wire_version]).unwrap();
        drop(io::copy(&mut stream, &mut io::sink()));
        assert!(!wait_for_finding(&device, code));
    }
}

#[test]
fn another_protocol_that_starts_with_a_small_number_is_no_other_release() {
    let relay = TestNode::start_relay(&[]);
    let proxy_header = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\x7f\0\0\x01\x7f\0\0\x01\0\x01\0\x02";
    let socks_request = b"\x04\x01\0\x50\x7f\0\0\x01\0";
    for bytes in [&proxy_header[..], socks_request, &[WIRE_VERSION + 1; 33]] {
        let mut stream = TcpStream::connect(relay.address()).unwrap();
        stream.write_all(bytes).unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        drop(io::copy(&mut stream, &mut io::sink()));
        let expected = json!({"older_count": 0, "newer_count": u8::from(bytes.len() == 33)});
        // The socket can close before the status shows the host.
        wait_until(&format!("incompatible_hosts is {expected}"), || {
            relay.get("/v1/status")["incompatible_hosts"] == expected
        });
    }
}
