//! Freeing space, relay limits, backups and damaged stores.

use std::fs;

use serde_json::json;

use crate::harness::{TestNode, assert_refused, encode_text, wait_until};
use crate::rebuilds::find_bytes;

const DATABASE_FILE_NAME: &str = "store.sqlite";

/// Publishes `entry_count` entries of 100 kB under the purpose `archive`.
fn publish_large_entries(node: &TestNode, entry_count: usize) {
    let entry = json!({"purpose": "archive", "content": {"text": " ".repeat(100_000)}});
    node.post(
        "/v1/entries/batch",
        json!({"entries": vec![entry; entry_count]}),
    );
}

fn wait_for_entry_count(node: &TestNode, entry_count: usize) {
    wait_until(&format!("entry_count is {entry_count}"), || {
        node.get("/v1/status")["entry_count"] == entry_count
    });
}

/// Applies `damage` to the database of a stopped node and returns the result.
fn damage_database(node: &TestNode, damage: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let path = node.data_directory().join(DATABASE_FILE_NAME);
    let mut content = fs::read(&path).unwrap();
    damage(&mut content);
    fs::write(path, &content).unwrap();
    content
}

fn flip_bit_in_bytes(content: &mut [u8], bytes: &[u8]) {
    content[find_bytes(content, bytes).unwrap()] ^= 1;
}

#[test]
fn unfollowing_frees_the_space_and_following_again_refills() {
    let author = TestNode::start_device(&[]);
    let follower = TestNode::start_device(&[&author]);
    publish_large_entries(&author, 30);
    let get_file_bytes = || {
        fs::metadata(follower.data_directory().join(DATABASE_FILE_NAME))
            .unwrap()
            .len()
    };
    for _ in 0..2 {
        follower.follow_user(&author);
        wait_for_entry_count(&follower, 30);
        follower.delete(&format!("/v1/follows/{}", author.get_user_id()));
        wait_for_entry_count(&follower, 0);
        wait_until("the file has shrunk", || get_file_bytes() < 500_000);
    }
}

#[test]
fn relay_stores_only_admitted_and_unblocked_users() {
    let relay = TestNode::start_relay(&[]);
    relay.run_json_command(&["storage", "limit", "--admitted-only"]);
    let [stranger, member] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    stranger.publish_post("stranger");
    member.publish_post("member");
    relay.run_json_command(&["storage", "admit", &member.get_user_id()]);
    relay.wait_for_texts("purpose=posts", &["member"]);
    assert_eq!(
        stranger.get("/v1/timeline")["entries"][0]["stored_elsewhere"],
        false
    );

    relay.run_json_command(&["block", &member.get_user_id()]);
    relay.run_json_command(&["storage", "limit", "--admitted-only", "false"]);
    relay.wait_for_texts("purpose=posts", &["stranger"]);
}

#[test]
fn author_quota_does_not_affect_other_authors() {
    let relay = TestNode::start_relay(&[]);
    relay.run_json_command(&["storage", "limit", "--author-bytes-max", "300 kB"]);
    let [heavy, light] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    publish_large_entries(&heavy, 50);
    wait_until("the relay reaches the quota", || {
        relay.get("/v1/status")["entry_count"].as_u64() >= Some(3)
    });
    light.publish_post("short");
    relay.wait_for_texts("purpose=posts", &["short"]);
    assert!(relay.get("/v1/storage")["used_bytes"].as_u64().unwrap() < 2_000_000);
}

#[test]
fn online_backup_restores_and_catches_up_without_a_fork() {
    let relay = TestNode::start_relay(&[]);
    let mut node = TestNode::start_device(&[&relay]);
    node.publish_post("before backup");
    let backup = tempfile::tempdir().unwrap();
    node.run_json_command(&["backup", backup.path().to_str().unwrap()]);
    assert_refused(
        node.client()
            .post("/v1/backups", &json!({"output_directory": backup.path()})),
        409,
    );
    node.publish_post("after backup");
    relay.wait_for_texts("purpose=posts", &["before backup", "after backup"]);

    node.kill();
    fs::remove_dir_all(node.data_directory()).unwrap();
    crate::harness::copy_directory(backup.path(), &node.data_directory());
    node.restart();
    node.publish_post("restored");
    for holder in [&node, &relay] {
        holder.wait_for_texts(
            &format!("author={}", node.get_user_id()),
            &["before backup", "after backup", "restored"],
        );
        assert_eq!(holder.get("/v1/forks")["forks"], json!([]));
    }
}

#[test]
fn backup_keeps_the_database_locked() {
    let node = TestNode::start_device(&[]);
    for _ in 0..2 {
        let backup = tempfile::tempdir().unwrap();
        node.run_json_command(&["backup", backup.path().to_str().unwrap()]);
        let connection =
            rusqlite::Connection::open(node.data_directory().join(DATABASE_FILE_NAME)).unwrap();
        connection.busy_timeout(std::time::Duration::ZERO).unwrap();
        let error = connection
            .execute_batch("SELECT count(*) FROM sqlite_schema")
            .unwrap_err();
        assert_eq!(
            error.sqlite_error_code(),
            Some(rusqlite::ErrorCode::DatabaseBusy)
        );
    }
}

#[test]
fn changing_file_attributes_keeps_the_peer_key() {
    let mut node = TestNode::start_device(&[]);
    let get_peer_key = |node: &TestNode| {
        let address = crate::harness::get_string(&node.get("/v1/status"), "peer_address");
        address.split_once('@').unwrap().0.to_owned()
    };
    let expected = get_peer_key(&node);
    node.stop();
    for file in fs::read_dir(node.data_directory()).unwrap() {
        let path = file.unwrap().path();
        fs::set_permissions(&path, fs::metadata(&path).unwrap().permissions()).unwrap();
    }
    node.restart();
    assert_eq!(get_peer_key(&node), expected);
}

#[test]
fn deleted_text_leaves_no_postings() {
    let mut node = TestNode::start_device(&[]);
    let text: String = ('一'..).take(1_000).collect();
    let entry_id = crate::harness::get_string(&node.publish_post(&text), "entry_id");
    let filler = json!({"purpose": "posts", "content": {}});
    node.post("/v1/entries/batch", json!({"entries": vec![filler; 600]}));
    let count_postings = |node: &mut TestNode| {
        assert!(node.get("/v1/search?q=一丁")["next"].is_null());
        node.stop();
        let connection =
            rusqlite::Connection::open(node.data_directory().join(DATABASE_FILE_NAME)).unwrap();
        let sql = "SELECT sum(posting_count) - 3 * 600 FROM term_chunks";
        let posting_count: i64 = connection.query_row(sql, [], |row| row.get(0)).unwrap();
        drop(connection);
        node.restart();
        posting_count
    };
    assert!(count_postings(&mut node) > 500);
    node.delete(&format!("/v1/entries/{entry_id}"));
    wait_until("only the postings of the other entries remain", || {
        count_postings(&mut node) < 50
    });
}

#[test]
fn damaged_store_is_kept_aside_and_refilled() {
    let relay = TestNode::start_relay(&[]);
    let mut node = TestNode::start_device(&[&relay]);
    let member = TestNode::start_device(&[&relay]);
    let (user_id, group_id) = (node.get_user_id(), node.create_group("growers"));
    node.add_member(&group_id, &member);
    node.publish_post("original post");
    node.send_message(&group_id, "message");
    let group_query = format!("group_id={group_id}");
    member.wait_for_texts(&group_query, &["message"]);
    relay.wait_for_texts("purpose=posts", &["original post"]);
    let damages: [fn(&mut Vec<u8>); 9] = [
        // The schema format number in the file header.
        |content| content[47] = 99,
        // Its write version.
        |content| content[18] ^= 1,
        // The lowest and the sign bit of its schema version.
        |content| content[63] ^= 1,
        |content| content[60] ^= 0x80,
        |content| flip_bit_in_bytes(content, b"is_blocked INTEGER"),
        |content| flip_bit_in_bytes(content, &encode_text("original post")),
        |content| content.truncate(content.len() / 2),
        |content| content.fill(0xa5),
        Vec::clear,
    ];
    for (number, damage) in (1..).zip(damages) {
        node.stop();
        let sql = "SELECT total(length(payload)) + (SELECT total(length(value)) FROM postings) FROM entries";
        let redactable_bytes: f64 =
            rusqlite::Connection::open(node.data_directory().join(DATABASE_FILE_NAME))
                .and_then(|connection| connection.query_row(sql, [], |row| row.get(0)))
                .unwrap();
        let damaged_content = damage_database(&node, damage);
        node.restart();
        assert_eq!(node.get_user_id(), user_id);
        node.wait_for_texts("purpose=posts", &["original post"]);
        node.wait_for_texts(&group_query, &["message"]);
        let kept_path = node
            .data_directory()
            .join(format!("damaged-{number}/{DATABASE_FILE_NAME}"));
        // Only recovered payloads and the search index may differ, which the node overwrites with zeros.
        let kept_content = fs::read(kept_path).unwrap();
        assert_eq!(kept_content.len(), damaged_content.len());
        let changed_bytes = Vec::from_iter(
            (kept_content.iter().zip(&damaged_content)).filter(|(kept, damaged)| kept != damaged),
        );
        assert!(changed_bytes.iter().all(|(kept, _)| **kept == 0));
        assert!(changed_bytes.len() <= redactable_bytes as usize);
    }
    node.publish_post("later post");
    relay.wait_for_texts("purpose=posts", &["original post", "later post"]);
}

#[test]
fn damage_found_by_a_read_is_not_served_and_intact_entries_are_salvaged() {
    let mut node = TestNode::start_device(&[]);
    // Above the size that is checked in full at start-up.
    publish_large_entries(&node, 100);
    let group_id = node.create_group("notes");
    node.send_message(&group_id, "unsent message");
    node.publish_post("intact post");
    node.publish_post("damaged post");
    node.stop();
    damage_database(&node, |content| {
        flip_bit_in_bytes(content, &encode_text("damaged post"))
    });
    node.restart();
    // Background indexing may find the damage first.
    if let result @ Err(_) = node.client().get("/v1/entries?purpose=posts") {
        assert!(assert_refused(result, 500).contains("damaged"));
    }
    assert_eq!(node.list_texts("purpose=posts"), ["intact post"]);
    assert_eq!(
        node.list_texts(&format!("group_id={group_id}")),
        ["unsent message"]
    );
    wait_for_entry_count(&node, 102);
    node.run_json_command(&["storage", "check"]);
}

#[test]
fn node_without_readable_keys_does_not_become_a_new_user() {
    let mut node = TestNode::start_device(&[]);
    node.stop();
    damage_database(&node, |content| content.fill(0xa5));
    fs::write(node.data_directory().join("store.keys"), "damaged").unwrap();
    for _ in 0..2 {
        assert!(node.try_restart().is_err());
    }
    assert!(node.read_log().contains("readable device keys"));
}

#[cfg(target_os = "linux")]
#[test]
fn failed_write_is_reported_and_the_node_recovers() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};

    let mut node = TestNode::start_device(&[]);
    let set_file_size_limit = |current| {
        let process_id = Pid::from_raw(node.process().id().cast_signed());
        prlimit(
            process_id,
            Resource::Fsize,
            Rlimit {
                current,
                maximum: None,
            },
        )
        .unwrap();
    };
    node.publish_post("before");
    set_file_size_limit(Some(0));
    let entry = json!({"purpose": "posts", "content": {"text": "refused"}});
    assert!(
        assert_refused(node.client().post("/v1/entries", &entry), 507).contains("disk is full")
    );
    assert_eq!(node.list_texts("purpose=posts"), ["before"]);
    assert_eq!(node.get("/v1/storage")["disk_full"], true);
    match node.client().get("/v1/search?q=before") {
        Ok(page) => assert_eq!(page["entries"][0]["content"]["text"], "before"),
        error => drop(assert_refused(error, 507)),
    }

    set_file_size_limit(None);
    node.publish_post("after");
    node.kill();
    node.restart();
    assert_eq!(node.list_texts("purpose=posts"), ["before", "after"]);
}
