//! Writes the archive of a release; see `scripts/make-release-fixture`.
//!
//! | Data directory | State |
//! |---|---|
//! | `founder` | Author, group admin and primary device. It was killed, so its WAL remains. |
//! | `backup` | The founder's backup, taken before its last entries |
//! | `tablet` | The founder's second device |
//! | `member` | A member and follower that lacks the founder's last entries |
//! | `excluded` | An excluded member |
//! | `invitee` | A user whose invitation waits on the relay |
//! | `relay` | The relay of all the others |

use std::{fs, path::Path};

use serde_json::json;
use tempfile::TempDir;

use super::fixture::{
    BUNDLE_FILE_NAME, GROUP_FILE_CONTENT, MANIFEST_FILE_NAME, Manifest, PUBLIC_FILE_CONTENT,
    get_archive_directory, read_responses, run_tar,
};
use super::{SYNCED_MESSAGES, SYNCED_POSTS, UNSENT_MESSAGE, UNSENT_POST, community, ranges};
use crate::blobs::{assert_content, open_blob, upload_blob};
use crate::devices::start_linked_device;
use crate::harness::{TestNode, copy_directory, get_string, wait_until};
use crate::restores::{roll_back_directory, take_backup};

/// Restarts `node` without peers.
pub(super) fn disconnect_node(node: &mut TestNode) {
    node.stop();
    node.set_arguments(&[]);
    node.restart();
}

/// Copies the data directory of the stopped `node` to `destination`.
pub(super) fn archive_directory(node: &TestNode, destination: &Path) {
    copy_directory(&node.data_directory(), destination);
    for file_name in ["api.json", "api.json.spare", "api-token"] {
        drop(fs::remove_file(destination.join(file_name)));
    }
}

/// Makes `follower` and `relay` hold a forked log of another user.
fn write_fork(relay: &TestNode, follower: &TestNode) {
    let mut author = TestNode::start(&[]);
    let publish_note = |author: &TestNode, text: &str| {
        author.post(
            "/v1/entries",
            json!({"purpose": "notes", "content": {"text": text}}),
        );
    };
    let path = format!("/v1/follows/{}", author.get_user_id());
    follower.put(&path, json!({"purposes": ["notes"]}));
    publish_note(&author, "common");
    let backup = take_backup(&mut author);
    publish_note(&author, "first branch");
    author.post("/v1/peers", json!({"address": relay.address()}));
    follower.wait_for_texts("purpose=notes", &["common", "first branch"]);
    roll_back_directory(&mut author, &backup);
    publish_note(&author, "second branch");
    author.post("/v1/peers", json!({"address": relay.address()}));
    follower.wait_for_texts("purpose=notes", &["common"]);
}

/// Writes [`SYNCED_POSTS`], one of them on a device that is then revoked, and a deleted post.
fn write_posts(founder: &TestNode, relay: &TestNode, blob_id: &str) {
    let [first_text, revoked_text, attachment_text] = SYNCED_POSTS;
    founder.publish_post(first_text);
    let revoked = start_linked_device(founder, relay);
    revoked.publish_post(revoked_text);
    let deleted_id = get_string(&founder.publish_post("deleted"), "entry_id");
    for node in [founder, relay] {
        node.wait_for_texts("purpose=posts", &[first_text, revoked_text, "deleted"]);
    }
    founder.delete(&format!("/v1/devices/{}", revoked.get_device_id()));
    founder.delete(&format!("/v1/entries/{deleted_id}"));
    let attachment = json!({
        "blob_id": blob_id, "name": "map", "media_type": "image/png", "size": PUBLIC_FILE_CONTENT.len()
    });
    let content = json!({"text": attachment_text, "attachments": [attachment]});
    founder.post(
        "/v1/entries",
        json!({"purpose": "posts", "content": content}),
    );
}

#[test]
#[ignore = "writes to tests/releases; run by scripts/make-release-fixture"]
fn write_release_archive() {
    let mut relay = TestNode::start_relay(&[]);
    let [mut founder, mut member, mut excluded, mut invitee] =
        [(); 4].map(|()| TestNode::start_device(&[&relay]));
    let mut tablet = start_linked_device(&founder, &relay);
    let release_name = std::env::var("SHARDFEED_TEST_RELEASE_NAME").unwrap();
    let group_id = founder.create_group("灌溉 Irrigation");
    let unshared_group_id = founder.create_group("Notes");
    let group_query = format!("group_id={group_id}");
    let mut manifest = Manifest {
        group_id: group_id.clone(),
        unshared_group_id,
        public_blob_id: upload_blob(&founder, "", PUBLIC_FILE_CONTENT),
        group_blob_id: upload_blob(&founder, &group_query, GROUP_FILE_CONTENT),
        phrase: get_string(&founder.get("/v1/recovery-phrase"), "phrase"),
        ..Manifest::default()
    };
    relay.run_json_command(&["storage", "limit", "--author-bytes-max", "200MiB"]);
    relay.run_json_command(&["storage", "admit", &founder.get_user_id()]);
    excluded.run_json_command(&["block", &invitee.get_user_id()]);
    founder.run_json_command(&["device", "rename", &founder.get_device_id(), "Phone"]);
    member.follow_user(&founder);
    founder.follow_user(&member);
    invitee.wait_for_sync(1);
    disconnect_node(&mut invitee);

    founder.add_member(&group_id, &member);
    founder.add_member(&group_id, &excluded);
    tablet.wait_for_group_state(&group_id, "member");
    let (last_message, earlier_messages) = SYNCED_MESSAGES.split_last().unwrap();
    for (node, text) in [&tablet, &member, &excluded].iter().zip(earlier_messages) {
        node.send_message(&group_id, text);
    }
    for node in [&founder, &excluded] {
        node.wait_for_texts(&group_query, earlier_messages);
    }
    founder.delete(&format!(
        "/v1/groups/{group_id}/members/{}",
        excluded.get_user_id()
    ));
    excluded.wait_for_group_state(&group_id, "excluded");
    founder.invite_user(&group_id, &invitee);
    write_posts(&founder, &relay, &manifest.public_blob_id);
    write_fork(&relay, &member);
    founder.send_message(&group_id, last_message);
    for node in [&tablet, &member] {
        node.wait_for_texts(&group_query, &SYNCED_MESSAGES);
        node.wait_for_texts("purpose=posts", &SYNCED_POSTS);
    }
    assert_content(
        open_blob(&member, &manifest.public_blob_id),
        PUBLIC_FILE_CONTENT,
    );
    for node in [&founder, &tablet, &member, &excluded] {
        node.wait_for_sync(1);
    }

    let output_directory = TempDir::new().unwrap();
    let get_path = |name: &str| output_directory.path().join(name);
    let mut record_responses = |name: &str, node: &TestNode| {
        let mut responses = read_responses(node, &group_id);
        if name == "backup" {
            // A backup omits the phrase.
            responses.remove("/v1/recovery-phrase");
        }
        manifest.responses.insert(name.to_owned(), responses);
    };
    for node in [&mut founder, &mut tablet, &mut member, &mut excluded] {
        disconnect_node(node);
    }
    wait_until("the relay has no links", || {
        relay.get("/v1/status")["peers"] == json!([])
    });
    record_responses("backup", &founder);
    founder.run_json_command(&["backup", get_path("backup").to_str().unwrap()]);
    founder.publish_post(UNSENT_POST);
    founder.send_message(&group_id, UNSENT_MESSAGE);
    founder.run_json_command(&[
        "bundle",
        "export",
        get_path(BUNDLE_FILE_NAME).to_str().unwrap(),
    ]);
    for (name, node) in [
        ("founder", &mut founder),
        ("tablet", &mut tablet),
        ("member", &mut member),
        ("excluded", &mut excluded),
        ("invitee", &mut invitee),
        ("relay", &mut relay),
    ] {
        record_responses(name, node);
        if name == "founder" {
            node.kill();
        } else {
            node.stop();
        }
        archive_directory(node, &get_path(name));
    }
    if release_name == ranges::RELEASE_NAME {
        ranges::write_ranges(output_directory.path(), &mut manifest);
    }
    if release_name == community::RELEASE_NAME {
        community::write_community(output_directory.path(), &mut manifest);
    }
    fs::write(get_path(MANIFEST_FILE_NAME), json!(manifest).to_string()).unwrap();
    let archive_path = get_archive_directory().join(format!("{release_name}.tar.gz"));
    assert!(!archive_path.exists(), "{archive_path:?} already exists");
    run_tar("-czf", &archive_path, output_directory.path());
}
