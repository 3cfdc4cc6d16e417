//! A node on a file system with no free space. `scripts/test-full-disk` mounts one.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;
use std::time::Duration;

use serde_json::json;

use crate::harness::{TestNode, assert_refused, wait_until};

/// Keeps the test from filling a large file system that was named by mistake.
const DISK_BYTES_MAX: u64 = 64 << 20;

fn fill_disk(path: &Path) {
    let mut file = File::options()
        .create(true)
        .append(true)
        .open(path)
        .unwrap();
    let error = io::copy(&mut io::repeat(1).take(DISK_BYTES_MAX), &mut file).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
}

#[test]
#[ignore = "needs a small file system at SHARDFEED_SMALL_DISK"]
fn a_node_on_a_full_disk_starts_serves_and_recovers() {
    let disk = tempfile::tempdir_in(std::env::var("SHARDFEED_SMALL_DISK").unwrap()).unwrap();
    let filler_path = disk.path().join("filler");
    let mut node = TestNode::new(&[]);
    std::os::unix::fs::symlink(disk.path(), node.data_directory()).unwrap();
    node.restart();
    let member = TestNode::start_device(&[&node]);
    let group_id = node.create_group("growers");
    let group_query = format!("group_id={group_id}");
    node.add_member(&group_id, &member);
    node.send_message(&group_id, "before");
    // More entries than a list can sort without writing to the timeline index.
    let post = json!({"purpose": "posts", "content": {"text": "post"}});
    node.post("/v1/entries/batch", json!({"entries": vec![&post; 500]}));
    let mut posts = vec!["post"; 500];
    fill_disk(&filler_path);
    assert_eq!(node.list_all("/v1/timeline", "entries").len(), posts.len());
    assert_eq!(node.list_texts("purpose=posts"), posts);

    let restarts: [fn(&mut TestNode); 3] = [TestNode::kill, |node| _ = node.stop(), TestNode::kill];
    for end_process in restarts {
        end_process(&mut node);
        fill_disk(&filler_path);
        node.restart();
        assert_eq!(node.list_texts("purpose=posts"), posts);
        assert_eq!(
            node.get("/v1/timeline")["entries"][0]["content"],
            post["content"]
        );
        fill_disk(&filler_path);
        // Writes succeed while they fit into blocks that the write-ahead log already has.
        let refusal = loop {
            match node.client().post("/v1/entries", &post) {
                Ok(_) => posts.push("post"),
                refusal => break refusal,
            }
        };
        assert!(assert_refused(refusal, 507).contains("disk is full"));
        assert_eq!(node.list_texts(&group_query), ["before"]);
    }

    let follower = TestNode::start_device(&[&node]);
    follower.follow_user(&node);
    follower.wait_for_texts("purpose=posts", &posts);
    member.send_message(&group_id, "during");
    wait_until("the node refuses the message", || {
        member.get("/v1/peers")["peers"][0]["refused_by_peer"]["store_full"].as_u64() > Some(0)
    });
    for _ in 0..50 {
        let timeline = member.get(&format!("/v1/timeline?{group_query}"));
        assert_eq!(timeline["entries"][0]["stored_elsewhere"], false);
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(node.list_texts(&group_query), ["before"]);

    fs::remove_file(filler_path).unwrap();
    node.send_message(&group_id, "after");
    for holder in [&node, &member] {
        holder.wait_for_texts(&group_query, &["before", "during", "after"]);
    }
    node.restart();
    assert_eq!(node.list_texts("purpose=posts"), posts);
    assert_eq!(node.get("/v1/forks")["forks"], json!([]));
}

#[test]
#[ignore = "needs a file system of 16 MiB at SHARDFEED_SMALL_DISK"]
fn a_relay_budget_follows_the_disk_and_can_be_lowered_when_that_is_full() {
    let disk = tempfile::tempdir_in(std::env::var("SHARDFEED_SMALL_DISK").unwrap()).unwrap();
    let mut relay = TestNode::new(&["--relay"]);
    std::os::unix::fs::symlink(disk.path(), relay.data_directory()).unwrap();
    relay.restart();
    assert_eq!(relay.get("/v1/storage")["store_bytes_max"], 12 << 20);
    relay.put("/v1/storage", json!({"store_bytes_max": 1 << 30}));
    let [author, member] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let entry = json!({"purpose": "archive", "content": {"text": " ".repeat(10_000)}});
    for _ in 0..20 {
        author.post("/v1/entries/batch", json!({"entries": vec![&entry; 100]}));
    }
    wait_until("the disk is full", || {
        relay.get("/v1/storage")["disk_full"] == true
    });
    fill_disk(&disk.path().join("filler"));

    relay.put("/v1/storage", json!({"store_bytes_max": 2 << 20}));
    member.publish_post("after");
    relay.wait_for_texts("purpose=posts", &["after"]);
    wait_until("the relay evicts the author", || {
        relay.get("/v1/storage")["used_bytes"].as_u64() <= Some(2 << 20)
    });
}
