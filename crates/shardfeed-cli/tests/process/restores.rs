//! Copied, restored, rolled-back and wiped data directories.

use std::fs;

use serde_json::json;
use shardfeed_core::tree::ShardIndex;
use tempfile::TempDir;

use crate::devices::build_link_body;
use crate::harness::{TestNode, copy_directory, get_string, wait_until};

pub(crate) fn take_backup(node: &mut TestNode) -> TempDir {
    let backup = TempDir::new().unwrap();
    node.stop();
    copy_directory(&node.data_directory(), backup.path());
    node.restart();
    backup
}

/// Overwrites all files but the lock file in place. The node cannot detect it, as after a rollback
/// of the whole file system.
pub(crate) fn roll_back_directory(node: &mut TestNode, backup: &TempDir) {
    drop(fs::remove_file(backup.path().join("store.lock")));
    node.stop();
    copy_directory(backup.path(), &node.data_directory());
    node.restart();
}

/// Starts a relay, an author and a follower that has the author's post "common".
fn start_network() -> [TestNode; 3] {
    let relay = TestNode::start_relay(&[]);
    let [author, follower] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    follower.follow_user(&author);
    author.publish_post("common");
    follower.wait_for_texts("purpose=posts", &["common"]);
    [relay, author, follower]
}

/// Writes `branch_count` branches from one backup, and checks that a log of `kind` is flagged
/// everywhere and that the author's next post arrives. Returns the author.
fn assert_fork_is_survived(
    kind: &str,
    branch_count: u8,
    write_branch: impl Fn(&TestNode, u8),
) -> TestNode {
    let [mut relay, mut author, follower] = start_network();
    let (backup, user_id) = (take_backup(&mut author), author.get_user_id());
    for branch in 0..branch_count {
        relay.stop();
        roll_back_directory(&mut author, &backup);
        write_branch(&author, branch);
        relay.restart();
        relay.wait_for_sync(2);
    }
    for node in [&author, &relay, &follower] {
        wait_until(&format!("a {kind} log is flagged"), || {
            node.list_all("/v1/logs", "logs")
                .iter()
                .any(|log| log["kind"] == kind && log["forked"] == true)
        });
        assert_eq!(node.get("/v1/forks")["forks"][0]["author"], user_id);
    }
    author.publish_post("continued");
    follower.wait_for_texts(
        &format!("author={user_id}&purpose=posts"),
        &["common", "continued"],
    );
    author.wait_for_sync(1);
    author
}

#[test]
fn three_way_fork_of_equal_length_is_flagged() {
    let author = assert_fork_is_survived("public", 3, |author, branch| {
        drop(author.publish_post(&format!("branch {branch}")))
    });
    let log_id = get_string(&author.get("/v1/forks")["forks"][0], "log_id");
    wait_until("all three branches are readable", || {
        let output = author.run_text_command(&["branches", &log_id]);
        (0..3).all(|branch| output.contains(&format!("    branch {branch}")))
    });
    let path = format!("/v1/forks/{log_id}/entries?limit=2");
    let next = get_string(&author.get(&path), "next");
    let last_page = author.get(&format!("{path}&after={next}"));
    assert_eq!(last_page["entries"][0]["branch"], 2);
    assert!(last_page["next"].is_null());
}

#[test]
fn shard_fork_is_flagged() {
    assert_fork_is_survived("shard", 2, |author, branch| {
        let user_id = author.get_user_id().parse().unwrap();
        let purpose = (0..)
            .map(|index| format!("branch-{branch}-{index}"))
            .find(|purpose| {
                ShardIndex::for_purpose(&user_id, purpose)
                    == ShardIndex::for_purpose(&user_id, "posts")
            });
        author.post("/v1/entries", json!({"purpose": purpose, "content": {}}));
    });
}

#[test]
fn root_fork_is_flagged_and_settled() {
    let author = assert_fork_is_survived("root", 2, |author, branch| {
        drop(author.post("/v1/devices", build_link_body(branch)))
    });
    assert_eq!(author.list_all("/v1/devices", "devices").len(), 3);
}

#[test]
fn restored_copy_runs_beside_the_original_without_a_fork() {
    let [relay, mut author, follower] = start_network();
    let backup = take_backup(&mut author);
    author.publish_post("after the backup");
    let mut copy = TestNode::new(&[]);
    copy_directory(backup.path(), &copy.data_directory());
    copy.restart();
    copy.publish_post("copy");
    copy.post("/v1/peers", json!({"address": relay.address()}));
    author.publish_post("original");
    for node in [&copy, &author, &follower] {
        node.wait_for_texts(
            "purpose=posts",
            &["common", "after the backup", "copy", "original"],
        );
        assert_eq!(node.get("/v1/forks")["forks"], json!([]));
    }
}

#[test]
fn wiped_relay_and_rolled_back_follower_refill_without_a_new_write() {
    let [mut relay, author, mut follower] = start_network();
    let backup = take_backup(&mut follower);
    author.publish_post("later");
    follower.wait_for_texts("purpose=posts", &["common", "later"]);
    relay.kill();
    fs::remove_dir_all(relay.data_directory()).unwrap();
    roll_back_directory(&mut follower, &backup);
    assert_eq!(follower.list_texts("purpose=posts"), ["common"]);
    relay.restart();
    follower.wait_for_texts("purpose=posts", &["common", "later"]);
}

#[test]
fn backup_copied_over_the_data_directory_does_not_fork() {
    let [mut relay, mut author, follower] = start_network();
    let backup = take_backup(&mut author);
    author.publish_post("later");
    follower.wait_for_texts("purpose=posts", &["common", "later"]);
    relay.stop();
    author.stop();
    copy_directory(backup.path(), &author.data_directory());
    author.restart();
    author.publish_post("restored");
    relay.restart();
    for node in [&author, &follower] {
        node.wait_for_texts("purpose=posts", &["common", "later", "restored"]);
    }
}
