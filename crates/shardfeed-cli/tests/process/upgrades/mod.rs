//! Data directories, backups and bundles that earlier releases wrote.

mod backups;
mod community;
mod fixture;
mod generator;
mod phrases;
mod ranges;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::json;

use self::fixture::{
    BUNDLE_FILE_NAME, GROUP_FILE_CONTENT, PUBLIC_FILE_CONTENT, Release, write_file_identity,
};
use crate::blobs::{assert_content, open_blob};
use crate::harness::{TestNode, wait_until};

/// The posts that every subscriber in an archive holds.
const SYNCED_POSTS: [&str; 3] = [
    "first post 你好",
    "revoked device's post",
    "post with a file",
];
/// The messages that every member in an archive holds. The last follows the exclusion.
const SYNCED_MESSAGES: [&str; 4] = ["by tablet", "by member", "by excluded", "new epoch"];
/// Only the directory `founder` and the bundle hold this post.
const UNSENT_POST: &str = "unsent post";
/// Only the directory `founder` and the bundle hold this message.
const UNSENT_MESSAGE: &str = "unsent message";
const DIRECTORY_NAMES: [&str; 6] = [
    "relay", "founder", "tablet", "member", "excluded", "invitee",
];

fn connect_nodes(relay: &TestNode, nodes: &[&TestNode]) {
    for node in nodes {
        node.post("/v1/peers", json!({"address": relay.address()}));
    }
}

fn start_recovered_node(release: &Release, relay: &TestNode) -> TestNode {
    let node = TestNode::start_device(&[relay]);
    node.post(
        "/v1/devices/join",
        json!({"phrase": release.manifest.phrase}),
    );
    node
}

/// Waits until `node` lists the synced entries of `release`, and also `posts` and `messages`.
#[track_caller]
fn wait_for_entries(release: &Release, node: &TestNode, posts: &[&str], messages: &[&str]) {
    node.wait_for_texts("purpose=posts", &[&SYNCED_POSTS, posts].concat());
    let query = format!("group_id={}", release.manifest.group_id);
    node.wait_for_texts(&query, &[&SYNCED_MESSAGES, messages].concat());
}

#[test]
fn data_directories_open_unchanged_and_keep_syncing() {
    for release in Release::extract_all() {
        let manifest = &release.manifest;
        let [relay, founder, tablet, member, excluded, invitee] = DIRECTORY_NAMES.map(|name| {
            let node = release.start_upgraded_node(name);
            release.assert_responses(name, &node);
            node
        });
        for node in [&founder, &member, &relay] {
            assert_content(
                open_blob(node, &manifest.public_blob_id),
                PUBLIC_FILE_CONTENT,
            );
        }

        // A new writer generation would start new logs at sequence 1.
        assert_ne!(founder.publish_post("upgraded")["sequence"], 1);
        assert_eq!(
            member.send_message(&manifest.group_id, "reply")["sequence"],
            2
        );
        connect_nodes(&relay, &[&invitee]);
        invitee.wait_for_group_state(&manifest.group_id, "invited");
        invitee.post("/v1/groups/join", json!({"group_id": manifest.group_id}));
        invitee.follow_user(&founder);
        connect_nodes(&relay, &[&founder, &tablet, &member, &excluded]);
        for node in [&founder, &tablet, &member, &invitee] {
            wait_for_entries(
                &release,
                node,
                &[UNSENT_POST, "upgraded"],
                &[UNSENT_MESSAGE, "reply"],
            );
        }
        assert_content(
            open_blob(&member, &manifest.group_blob_id),
            GROUP_FILE_CONTENT,
        );
        excluded.wait_for_sync(1);
        excluded.wait_for_texts("", &SYNCED_MESSAGES[..3]);
        assert_eq!(founder.get("/v1/forks")["forks"], json!([]));
    }
}

#[test]
fn migration_continues_after_a_kill_in_each_step() {
    for release in ["shardfeed-0.1.0", "shardfeed-0.1.0-wire-2"].map(Release::extract) {
        let mut node = release.restore_node("member");
        let directory = node.data_directory();
        // The old indexes of a large store, so that each deletion takes several transactions.
        let padding = "
            CREATE TEMP VIEW numbers AS WITH RECURSIVE series(number) AS
                (SELECT 1000000 UNION ALL SELECT number + 1 FROM series LIMIT 700000) SELECT * FROM series;
            INSERT INTO entry_terms_docsize (id) SELECT number FROM numbers;
            INSERT INTO timeline SELECT 0, 0, number, number % 127 FROM numbers";
        let connection = rusqlite::Connection::open(directory.join("store.sqlite")).unwrap();
        connection.execute_batch(padding).unwrap();
        drop(connection);
        write_file_identity(&directory);
        for step in ["step 2 of 4", "step 4 of 4"] {
            let mut child = Command::new(env!("CARGO_BIN_EXE_shardfeed"))
                .args([
                    "run",
                    "--exit-on-stdin-close",
                    "--no-discovery",
                    "--listen=127.0.0.1:0",
                    "--api=127.0.0.1:0",
                    "--data-dir",
                ])
                .arg(&directory)
                .stdin(Stdio::piped())
                .stderr(Stdio::piped())
                .spawn()
                .unwrap();
            let mut lines = BufReader::new(child.stderr.take().unwrap())
                .lines()
                .map(Result::unwrap);
            let line = lines.find(|line| line.contains(step) || line.contains("node ready"));
            child.kill().unwrap();
            child.wait().unwrap();
            assert!(line.unwrap().contains(step));
        }
        node.restart();
        release.assert_responses("member", &node);
        wait_until("the old indexes are gone from the file", || {
            std::fs::metadata(directory.join("store.sqlite"))
                .unwrap()
                .len()
                < 1_000_000
        });
    }
}

#[test]
fn damaged_store_of_a_release_is_salvaged() {
    for release in Release::extract_all() {
        let mut node = release.restore_node("member");
        let connection =
            rusqlite::Connection::open(node.data_directory().join("store.sqlite")).unwrap();
        connection
            .execute_batch("UPDATE metadata SET position = 0")
            .unwrap();
        drop(connection);
        node.restart();
        assert!(node.data_directory().join("damaged-1").exists());
        wait_for_entries(&release, &node, &[], &[]);
    }
}

#[test]
fn backup_restores_and_catches_up() {
    for release in Release::extract_all() {
        let mut restored = release.restore_node("backup");
        restored.restart();
        release.assert_responses("backup", &restored);
        restored.publish_post("restored");
        let [relay, founder] = ["relay", "founder"].map(|name| release.start_upgraded_node(name));
        connect_nodes(&relay, &[&restored, &founder]);
        for node in [&restored, &founder] {
            wait_for_entries(
                &release,
                node,
                &[UNSENT_POST, "restored"],
                &[UNSENT_MESSAGE],
            );
        }
    }
}

#[test]
fn bundle_is_imported() {
    for release in Release::extract_all() {
        let member = release.start_upgraded_node("member");
        let path = release.get_path(BUNDLE_FILE_NAME);
        member.run_json_command(&["bundle", "import", path.to_str().unwrap()]);
        wait_for_entries(&release, &member, &[UNSENT_POST], &[UNSENT_MESSAGE]);
    }
}

#[test]
fn phrase_recovers_follows_and_groups_from_the_keyring() {
    for release in Release::extract_all() {
        let [relay, member] = ["relay", "member"].map(|name| release.start_upgraded_node(name));
        connect_nodes(&relay, &[&member]);
        let recovered = start_recovered_node(&release, &relay);
        recovered.wait_for_group_state(&release.manifest.group_id, "member");
        wait_for_entries(&release, &recovered, &[], &[]);
        let follows = recovered.list_all("/v1/follows", "follows");
        assert_eq!(follows[0]["user_id"], member.get_user_id());
    }
}

#[test]
fn one_member_group_is_recoverable_once_its_upgraded_device_has_synced() {
    for release in Release::extract_all() {
        let [relay, mut founder] =
            ["relay", "founder"].map(|name| release.start_upgraded_node(name));
        let founder_id = founder.get_device_id();
        connect_nodes(&relay, &[&founder]);
        founder.wait_for_sync(1);
        founder.publish_post("last");
        wait_until("the relay has the last post", || {
            relay.list_texts("").contains(&"last".to_owned())
        });
        founder.kill();
        let recovered = start_recovered_node(&release, &relay);
        wait_until("the recovery completes", || {
            recovered.get("/v1/status")["is_linked"] == true
        });
        recovered.delete(&format!("/v1/devices/{founder_id}?include_linked=true"));
        recovered.wait_for_group_state(&release.manifest.unshared_group_id, "member");
    }
}
