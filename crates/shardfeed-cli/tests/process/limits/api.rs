//! Limits of the HTTP API, and a relay's storage limits.

use std::io::Read;

use serde_json::json;
use shardfeed_cli::{Method, read_json};

use super::*;
use crate::harness::{assert_refused, wait_until};

#[test]
fn oversized_and_deeply_nested_entries_are_refused() {
    let node = start_capped_node(&[], MEMORY_CAP_BYTES);
    let nest_arrays = |depth| "[".repeat(depth) + &"]".repeat(depth);
    for (value, cause) in [
        (nest_arrays(64), "nested"),
        (nest_arrays(50_000), "nested"),
        (nest_arrays(15 << 20), "limit"),
        (format!("[{}0]", "0,".repeat(15 << 20)), "limit"),
    ] {
        let body = format!(r#"{{"purpose":"posts","content":{{"value":{value}}}}}"#);
        let result = node.client().send(Method::POST, "/v1/entries", None, body);
        let message = assert_refused(result.and_then(read_json), 413);
        assert!(message.contains(cause), "{message}");
    }
    assert_still_syncs(&node);
}

#[test]
fn bodies_that_expand_when_parsed_are_refused_within_the_memory_cap() {
    let node = start_capped_node(&[], MEMORY_CAP_BYTES);
    let follow_path = format!("/v1/follows/{}", "1".repeat(64));
    let fill = |prefix: &str, element: &str, suffix: &str| {
        [prefix, &element.repeat((31 << 20) / element.len()), suffix].concat()
    };
    let requests = [
        (
            Method::PUT,
            &*follow_path,
            fill(r#"{"purposes":["#, r#""a","#, r#""a"]}"#),
            "purposes",
        ),
        (
            Method::POST,
            "/v1/devices/primary",
            fill(r#"{"phrase":""#, "a ", r#""}"#),
            "phrase",
        ),
        (
            Method::POST,
            "/v1/groups",
            fill(r#"{""#, "\u{7f}", r#"":0}"#),
            "string",
        ),
        (
            Method::POST,
            "/v1/entries/batch",
            fill(r#"{"entries":["#, r#"{"content":0},"#, r#"{"content":0}]}"#),
            "entries",
        ),
    ];
    std::thread::scope(|scope| {
        for (method, path, body, cause) in requests {
            let client = node.client();
            scope.spawn(move || {
                let result = client.send(method, path, None, body).and_then(read_json);
                let message = assert_refused(result, 413);
                assert!(message.contains(cause), "{message}");
            });
        }
    });
    assert_still_syncs(&node);
}

#[test]
fn large_request_bodies_count_against_the_concurrency_limit() {
    let node = start_capped_node(&[], MEMORY_CAP_BYTES);
    let headers = "Expect: 100-continue\r\nContent-Length: 33554432";
    let responses = [(); 8].map(|()| {
        let (mut stream, mut status) =
            (node.start_raw_request("POST /v1/entries", headers), [0; 12]);
        stream.read_exact(&mut status).unwrap();
        (stream, status)
    });
    assert_eq!(&responses[6].1, b"HTTP/1.1 100");
    assert_eq!(&responses[7].1, b"HTTP/1.1 429");
    assert_still_syncs(&node);
}

#[test]
fn relay_has_quotas_by_default() {
    let limits = start_capped_relay().get("/v1/storage");
    assert_eq!(limits["author_bytes_max"], 1 << 30);
    assert_eq!(limits["author_log_count_max"], 100_000);
}

fn wait_for_sync_or_refusal(node: &TestNode) {
    wait_until("the relay has stored or refused every entry", || {
        let peer = &node.get("/v1/status")["peers"][0];
        let refused = &peer["refused_by_peer"];
        peer["synced"] == true || refused["store_full"] == 1 || refused["author_quota"] == 1
    });
}

#[test]
fn logs_per_user_are_limited() {
    let relay = start_capped_relay();
    relay.run_json_command(&["storage", "limit", "--author-log-count-max", "20"]);
    let author = TestNode::start_device(&[&relay]);
    for index in 0..30 {
        author.post(
            "/v1/entries",
            json!({"purpose": format!("purpose-{index}"), "content": {}}),
        );
        wait_for_sync_or_refusal(&author);
    }
    let logs = relay.list_all(&format!("/v1/logs?author={}", author.get_user_id()), "logs");
    // The last batch may hold a shard and a leaf.
    assert!(
        (15..=21).contains(&logs.len()),
        "the relay stores {} logs",
        logs.len()
    );
    assert_still_syncs(&relay);
}

#[test]
fn free_identities_do_not_displace_the_entries_of_admitted_users() {
    let relay = start_capped_relay();
    relay.run_json_command(&["storage", "limit", "--store-bytes-max", "4 MB"]);
    let member = TestNode::start_device(&[&relay]);
    relay.run_json_command(&["storage", "admit", &member.get_user_id()]);
    let texts = ["first", "second", "after the flood"];
    for text in &texts[..2] {
        member.publish_post(text);
    }
    member.wait_for_sync(1);
    let entry = json!({"purpose": "archive", "content": {"text": " ".repeat(100_000)}});
    for _ in 0..4 {
        let stranger = TestNode::start_device(&[&relay]);
        stranger.post("/v1/entries/batch", json!({"entries": vec![&entry; 100]}));
        wait_until("the relay evicts the stranger", || {
            stranger.get("/v1/status")["peers"][0]["refused_by_peer"]["store_full"] == 1
                && relay.get("/v1/storage")["used_bytes"].as_u64() < Some(1_000_000)
        });
    }
    let findings = relay.run_command(&["doctor"]).stdout;
    assert!(String::from_utf8_lossy(&findings).contains("not stored here"));
    member.publish_post(texts[2]);
    relay.wait_for_texts("purpose=posts", &texts);
}
