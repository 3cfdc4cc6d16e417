//! What the rebuild of a damaged store keeps.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use rusqlite::Connection;
use serde_json::json;
use shardfeed_cli::poll_until;

use crate::blobs::upload_blob;
use crate::harness::{TestNode, copy_directory, encode_text, get_string, wait_until};

const DATABASE_FILE_NAME: &str = "store.sqlite";
const WAL_FILE_NAME: &str = "store.sqlite-wal";

fn modify_file(node: &TestNode, name: &str, modify: impl FnOnce(&mut Vec<u8>)) {
    let path = node.data_directory().join(name);
    let mut content = fs::read(&path).unwrap();
    modify(&mut content);
    fs::write(path, content).unwrap();
}

pub(crate) fn find_bytes(content: &[u8], bytes: &[u8]) -> Option<usize> {
    content
        .windows(bytes.len())
        .position(|window| window == bytes)
}

fn damage_post(node: &TestNode, name: &str, text: &str) {
    damage_bytes(node, name, &encode_text(text));
}

fn damage_bytes(node: &TestNode, name: &str, bytes: &[u8]) {
    modify_file(node, name, |content| {
        let index = find_bytes(content, bytes).unwrap();
        content[index] ^= 1;
    });
}

fn open_database(node: &TestNode) -> Connection {
    Connection::open(node.data_directory().join(DATABASE_FILE_NAME)).unwrap()
}

/// Overwrites the root page of the table or index `name` with zeros.
pub(crate) fn clear_root_page(node: &TestNode, name: &str) {
    let sql = "SELECT ifnull((SELECT rootpage FROM sqlite_schema WHERE name = ?), 1), page_size FROM pragma_page_size";
    let (page_number, page_bytes): (usize, usize) = open_database(node)
        .query_row(sql, [name], |row| row.try_into())
        .unwrap();
    assert_eq!(page_number == 1, name == "sqlite_schema");
    modify_file(node, DATABASE_FILE_NAME, |content| {
        content[(page_number - 1) * page_bytes..][..page_bytes].fill(0)
    });
}

#[track_caller]
fn start_with_rebuild(node: &mut TestNode) {
    node.restart();
    assert!(node.data_directory().join("damaged-1").exists());
}

/// Restarts `node` with damage that affects no entry and no value.
pub(crate) fn rebuild_store(node: &mut TestNode) {
    node.stop();
    clear_root_page(node, "peer_states");
    start_with_rebuild(node);
}

fn copy_node(original: &TestNode) -> TestNode {
    let node = TestNode::new(&[]);
    copy_directory(&original.data_directory(), &node.data_directory());
    node
}

#[test]
fn unsent_entries_survive_damage_to_any_redundant_page() {
    // The longer texts must reach overflow pages.
    let mut original = TestNode::start(&["--no-compression"]);
    let group_id = original.create_group("notes");
    let texts = Vec::from_iter((1..=30).map(|index| format!("{index:02}").repeat(index * 100)));
    for text in &texts {
        original.publish_post(text);
        original.send_message(&group_id, text);
    }
    original.stop();
    for name in [
        "logs_by_id",
        "entries_by_log",
        "sqlite_autoindex_topics_1",
        "sqlite_autoindex_authors_1",
        "topics",
        "logs",
        "authors",
        "entries",
        "metadata",
        "sqlite_schema",
    ] {
        let mut node = copy_node(&original);
        clear_root_page(&node, name);
        start_with_rebuild(&mut node);
        for query in ["purpose=posts", &format!("group_id={group_id}")] {
            assert!(node.list_texts(query) == texts, "{name}: {query}");
        }
    }
}

#[test]
fn damaged_columns_of_a_log_are_found_and_restored() {
    let mut original = TestNode::start(&[]);
    original.publish_post("unsent");
    original.stop();
    for assignment in [
        "purpose = 'qosts'",
        "purpose = CAST(x'f0' AS TEXT)",
        "scope = 1",
        "kind = 5",
        "checksum = 0",
    ] {
        let mut node = copy_node(&original);
        let sql = format!("UPDATE logs SET {assignment} WHERE purpose = 'posts'");
        assert_eq!(open_database(&node).execute(&sql, []).unwrap(), 1);
        start_with_rebuild(&mut node);
        assert_eq!(node.list_texts("purpose=posts"), ["unsent"], "{assignment}");
    }
}

#[test]
fn damaged_certificates_of_leaf_logs_are_derived_from_the_shards() {
    let mut node = TestNode::start(&[]);
    node.publish_post("post");
    node.send_message(&node.create_group("notes"), "message");
    node.stop();
    let sql = "UPDATE certificates SET checksum = checksum + 1 WHERE log IN (SELECT key FROM logs WHERE kind IN (2, 3, 4))";
    open_database(&node).execute_batch(sql).unwrap();
    start_with_rebuild(&mut node);
    assert_eq!(node.list_texts("").len(), 2);
}

#[test]
fn unsent_entries_survive_damage_to_the_certificates_of_their_logs_and_shards() {
    let mut original = TestNode::start(&[]);
    let group_id = original.create_group("notes");
    original.publish_post("before the restore");
    original.stop();
    // The copy writes to the shards of a second generation.
    let mut original = copy_node(&original);
    original.restart();
    original.publish_post("post");
    original.send_message(&group_id, "message");
    original.stop();
    for sql in [
        "UPDATE certificates SET checksum = checksum + 1 WHERE log IN (SELECT key FROM logs WHERE kind BETWEEN 1 AND 4)",
        "DELETE FROM certificates",
        "DELETE FROM certificates; UPDATE logs SET checksum = 0 WHERE kind = 1",
    ] {
        let mut node = copy_node(&original);
        open_database(&node).execute_batch(sql).unwrap();
        start_with_rebuild(&mut node);
        let mut texts = node.list_texts("");
        texts.sort();
        assert_eq!(texts, ["before the restore", "message", "post"], "{sql}");
    }
}

#[test]
fn entries_before_the_damaged_end_of_a_batch_are_signed_again() {
    let mut node = TestNode::start(&[]);
    let mut follower = TestNode::start_device(&[&node]);
    follower.follow_user(&node);
    let texts = ["first", "second", "signed entry"];
    let entries = texts.map(|text| json!({"purpose": "posts", "content": {"text": text}}));
    node.post("/v1/entries/batch", json!({"entries": entries}));
    follower.wait_for_texts("purpose=posts", &texts);
    follower.stop();
    node.stop();
    damage_post(&node, DATABASE_FILE_NAME, texts[2]);
    start_with_rebuild(&mut node);
    assert_eq!(node.list_texts("purpose=posts"), texts[..2]);
    follower.restart();
    node.wait_for_texts("purpose=posts", &texts);
}

#[test]
fn entries_from_before_the_link_survive_and_spread() {
    let mut primary = TestNode::start(&[]);
    let code = get_string(&primary.run_json_command(&["device", "link-code"]), "code");
    primary.stop();
    let mut node = TestNode::start_with_peers(&["--link", &code], &[&primary]);
    node.delete(&format!(
        "/v1/entries/{}",
        get_string(&node.publish_post("deleted"), "entry_id")
    ));
    node.publish_post("withheld");
    rebuild_store(&mut node);
    assert_eq!(node.list_texts("purpose=posts"), ["withheld"]);
    node.stop();
    open_database(&node)
        .execute_batch("DELETE FROM certificates")
        .unwrap();
    node.restart();
    assert_eq!(node.list_texts("purpose=posts"), ["withheld"]);
    primary.restart();
    primary.wait_for_texts("purpose=posts", &["withheld"]);
}

#[test]
fn exclusion_outlasts_damage_to_its_operation() {
    for is_admin_damaged in [true, false] {
        let relay = TestNode::start_relay(&[]);
        let [mut admin, mut member, mut excluded] =
            [(); 3].map(|()| TestNode::start_device(&[&relay]));
        let (group_id, excluded_id) = (admin.create_group("growers"), excluded.get_user_id());
        let group_query = format!("group_id={group_id}");
        admin.add_member(&group_id, &member);
        admin.add_member(&group_id, &excluded);
        excluded.stop();
        admin.delete(&format!("/v1/groups/{group_id}/members/{excluded_id}"));
        admin.send_message(&group_id, "before");
        member.wait_for_texts(&group_query, &["before"]);
        admin.stop();
        member.stop();
        let (mut damaged, mut other) = if is_admin_damaged {
            (admin, member)
        } else {
            (member, admin)
        };
        let sql = "UPDATE entries SET checksum = checksum + 1 WHERE position = (SELECT max(position) FROM entries
                   WHERE instr(payload, unhex(?)) AND log IN (SELECT key FROM logs WHERE kind = 2))";
        assert_eq!(
            open_database(&damaged)
                .execute(sql, [&excluded_id])
                .unwrap(),
            1
        );
        start_with_rebuild(&mut damaged);
        damaged.send_message(&group_id, "after");
        excluded.restart();
        let has_message = || (!excluded.list_texts(&group_query).is_empty()).then_some(());
        assert_eq!(poll_until(Duration::from_secs(10), has_message), None);
        other.restart();
        other.wait_for_texts(&group_query, &["before", "after"]);
        excluded.wait_for_group_state(&group_id, "excluded");
    }
}

#[test]
fn values_after_a_damaged_one_survive_without_the_value_backup() {
    let mut node = TestNode::start(&[]);
    node.follow_user(&TestNode::start(&[]));
    let (user_id, group_id) = (node.get_user_id(), node.create_group("notes"));
    node.send_message(&group_id, "message");
    node.stop();
    fs::remove_file(node.data_directory().join("store.keys")).unwrap();
    let sql = "UPDATE key_values SET checksum = checksum + 1 WHERE namespace = 'follows'";
    assert_eq!(open_database(&node).execute(sql, []).unwrap(), 1);
    start_with_rebuild(&mut node);
    assert_eq!(node.get_user_id(), user_id);
    assert_eq!(node.list_texts(""), ["message"]);
}

#[test]
fn database_without_keys_gets_them_from_the_value_backup() {
    let mut node = TestNode::start(&[]);
    let user_id = node.get_user_id();
    node.stop();
    open_database(&node)
        .execute_batch("DELETE FROM key_values")
        .unwrap();
    node.restart();
    assert_eq!(node.get_user_id(), user_id);
}

#[test]
fn user_lists_survive_damage_to_their_table() {
    let mut relay = TestNode::start_relay(&[]);
    let [blocked_id, admitted_id] = [(); 2].map(|()| TestNode::start(&[]).get_user_id());
    relay.run_json_command(&["block", &blocked_id]);
    relay.run_json_command(&["storage", "admit", &admitted_id]);
    relay.stop();
    clear_root_page(&relay, "authors");
    start_with_rebuild(&mut relay);
    assert_eq!(
        relay.get("/v1/blocks")["blocks"],
        json!([{"user_id": blocked_id}])
    );
    assert_eq!(
        relay.get("/v1/admissions")["admissions"],
        json!([{"user_id": admitted_id}])
    );
}

#[test]
fn setting_of_an_idle_node_reaches_the_value_backup() {
    let mut relay = TestNode::start_relay(&[]);
    let stopped_peers = [(); 2].map(|()| TestNode::new(&[]));
    // The update that follows the start may cover the first.
    for address in stopped_peers.iter().map(TestNode::address) {
        relay.post("/v1/peers", json!({"address": address}));
        wait_until("store.keys has the peer", || {
            let content = fs::read(relay.data_directory().join("store.keys")).unwrap();
            find_bytes(&content, address.as_bytes()).is_some()
        });
    }
    relay.kill();
    clear_root_page(&relay, "key_values");
    start_with_rebuild(&mut relay);
    assert_eq!(relay.list_all("/v1/peers", "peers").len(), 2);
}

#[test]
fn mirror_keeps_key_packages_and_file_references() {
    let mut mirror = TestNode::start_relay(&[]);
    let [mut admin, mut member] = [(); 2].map(|()| TestNode::start_device(&[&mirror]));
    let group_id = admin.create_group("growers");
    let group_query = format!("group_id={group_id}");
    admin.add_member(&group_id, &member);
    admin.put(
        &format!("/v1/groups/{group_id}/mirrors"),
        json!({"mirror_ids": [mirror.get_user_id()]}),
    );
    mirror.wait_for_group_state(&group_id, "member");
    member.kill();
    let content = json!({"attachments": [{"blob_id": upload_blob(&admin, &group_query, b"file")}]});
    let entry = admin.post(
        "/v1/entries",
        json!({"group_id": group_id, "content": content}),
    );
    wait_until("the mirror confirms the message", || {
        admin.get(&format!("/v1/timeline?{group_query}"))["entries"][0]["stored_elsewhere"] == true
    });
    admin.stop();
    mirror.stop();
    let count_packages = |mirror: &TestNode| -> u64 {
        let sql =
            "SELECT count(*) FROM records WHERE instr(name, CAST('key packages' AS BLOB)) = 1";
        open_database(mirror)
            .query_row(sql, [], |row| row.get(0))
            .unwrap()
    };
    let expected_count = count_packages(&mirror);
    assert!(expected_count > 0);
    mirror.restart();
    rebuild_store(&mut mirror);
    mirror.stop();
    assert_eq!(count_packages(&mirror), expected_count);

    admin.restart();
    admin.delete(&format!("/v1/entries/{}", get_string(&entry, "entry_id")));
    let file_directory = mirror.data_directory().join("blobs/replicas");
    let count_files = || fs::read_dir(&file_directory).unwrap().count();
    assert_eq!(count_files(), 1);
    mirror.restart();
    wait_until("the mirror deletes the file", || count_files() == 0);
}

fn publish_post_once(node: &TestNode, text: &str) {
    let body = json!({"purpose": "posts", "content": {"text": text}}).to_string();
    let headers = format!("Idempotency-Key: key\r\nContent-Length: {}", body.len());
    let (mut stream, mut response) = (
        node.start_raw_request("POST /v1/entries", &headers),
        String::new(),
    );
    stream.write_all(body.as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}

#[test]
fn retry_publishes_only_the_entry_that_a_rebuild_lost() {
    let mut node = TestNode::start(&[]);
    let texts = ["intact post", "lost post"];
    texts.iter().for_each(|text| publish_post_once(&node, text));
    node.stop();
    damage_post(&node, DATABASE_FILE_NAME, "lost post");
    start_with_rebuild(&mut node);
    texts
        .repeat(2)
        .iter()
        .for_each(|text| publish_post_once(&node, text));
    assert_eq!(node.list_texts("purpose=posts"), texts);
}

#[test]
fn read_marks_and_the_peer_key_survive() {
    let mut node = TestNode::start(&[]);
    let member = TestNode::start_device(&[&node]);
    let group_id = node.create_group("growers");
    node.add_member(&group_id, &member);
    member.send_message(&group_id, "message");
    node.wait_for_texts(&format!("group_id={group_id}"), &["message"]);
    node.delete(&format!("/v1/unread/{group_id}"));
    let get_peer_key = |node: &TestNode| {
        let address = get_string(&node.get("/v1/status"), "peer_address");
        address.split_once('@').unwrap().0.to_owned()
    };
    let expected_key = get_peer_key(&node);
    rebuild_store(&mut node);
    assert_eq!(
        (get_peer_key(&node), &node.get("/v1/unread")["groups"]),
        (expected_key, &json!([]))
    );
}

#[test]
fn damaged_wal_neither_forks_the_log_nor_drops_later_commits() {
    let damages: [fn(&TestNode); 3] = [
        // The checksum of the first frame, the last commit, and a salt in the header.
        |node| modify_file(node, WAL_FILE_NAME, |content| content[50] ^= 1),
        |node| damage_post(node, WAL_FILE_NAME, "post 3"),
        |node| modify_file(node, WAL_FILE_NAME, |content| content[17] ^= 1),
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let mut relay = TestNode::start_relay(&[]);
        let mut author = TestNode::start_device(&[&relay]);
        let texts = ["post 1", "post 2", "post 3", "post 4"];
        relay.stop();
        for text in &texts[..3] {
            author.publish_post(text);
        }
        // Receiving the relay's confirmation would add a commit.
        author.kill();
        let mut sender = copy_node(&author);
        relay.restart();
        sender.set_arguments(&["--peer", &relay.address()]);
        sender.restart();
        relay.wait_for_texts("purpose=posts", &texts[..3]);
        relay.stop();

        damage(&author);
        author.restart();
        if index != 1 {
            assert_eq!(author.list_texts("purpose=posts"), texts[..3]);
        }
        assert_eq!(author.publish_post(texts[3])["sequence"], 1);
        relay.restart();
        for node in [&relay, &author] {
            node.wait_for_texts("purpose=posts", &texts);
        }
    }
}

#[test]
fn start_makes_an_existing_data_directory_private() {
    let mut node = TestNode::start(&[]);
    node.stop();
    let paths = [
        node.data_directory(),
        node.data_directory().join(DATABASE_FILE_NAME),
    ];
    for (path, mode) in paths.iter().zip([0o755, 0o644]) {
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    }
    node.restart();
    assert_eq!(
        paths.map(|path| fs::metadata(path).unwrap().permissions().mode() & 0o777),
        [0o700, 0o600]
    );
}

#[test]
fn check_and_backup_report_a_damaged_file_and_start_its_repair() {
    for is_backup in [false, true] {
        let mut relay = TestNode::start_relay(&[]);
        let node = TestNode::start_device(&[&relay]);
        let file_content = [&[0; 100_000][..], b"damaged block"].concat();
        let blob_id = upload_blob(&node, "", &file_content);
        let content = json!({"attachments": [{"blob_id": blob_id}]});
        node.post(
            "/v1/entries",
            json!({"purpose": "posts", "content": content}),
        );
        wait_until("the relay confirms the file", || {
            node.get("/v1/timeline")["entries"][0]["stored_elsewhere"] == true
        });
        relay.run_json_command(&["storage", "check"]);
        relay.stop();
        let name = format!("blobs/own/{blob_id}");
        let expected_bytes = fs::read(node.data_directory().join(&name)).unwrap();
        damage_bytes(&node, &name, b"damaged block");
        if is_backup {
            let directory = tempfile::tempdir().unwrap();
            let report = node.run_json_command(&["backup", directory.path().to_str().unwrap()]);
            assert_eq!(report["damaged_file_count"], 1);
        } else {
            let error = node
                .client()
                .post("/v1/storage/check", &json!({}))
                .unwrap_err();
            assert!(error.to_string().contains(&blob_id), "{error}");
        }
        relay.restart();
        wait_until("the file is repaired", || {
            fs::read(node.data_directory().join(&name)).unwrap() == expected_bytes
        });
        node.run_json_command(&["storage", "check"]);
        assert!(!node.data_directory().join("damaged-1").exists());
    }
}

#[test]
fn damaged_database_keeps_only_the_entries_that_were_not_recovered() {
    for is_killed in [false, true] {
        // Any part of the long text shows in the files, on whichever page it lies.
        let mut node = TestNode::start(&["--no-compression"]);
        let mut follower = TestNode::start_device(&[&node]);
        follower.follow_user(&node);
        let long_text = "salvaged ".repeat(5_000);
        let texts = [
            "salvaged",
            &long_text,
            "flipped, then refetched",
            "refetched",
        ];
        let entries = texts.map(|text| node.publish_post(text));
        follower.wait_for_texts("purpose=posts", &texts);
        follower.stop();
        node.stop();
        damage_bytes(&node, DATABASE_FILE_NAME, b"flipped");
        if is_killed {
            // Leaves copies of the pages in the WAL.
            let connection = open_database(&node);
            let option = rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
            connection.set_db_config(option, true).unwrap();
            let sql = "UPDATE entries SET order_ms = order_ms + 1";
            for _ in 0..2 {
                connection.execute_batch(sql).unwrap();
            }
        }
        start_with_rebuild(&mut node);
        let directory = node.data_directory().join("damaged-1");
        let has_text = |text: &str| {
            [DATABASE_FILE_NAME, WAL_FILE_NAME].iter().any(|name| {
                let content = fs::read(directory.join(name)).unwrap_or_default();
                find_bytes(&content, text.as_bytes()).is_some()
            })
        };
        let delete_post = |index: usize| {
            node.delete(&format!(
                "/v1/entries/{}",
                get_string(&entries[index], "entry_id")
            ));
        };
        (0..2).for_each(delete_post);
        wait_until("the deleted posts are overwritten", || {
            !has_text("salvaged")
        });
        assert!(has_text(", then refetched") && has_text("\"refetched"));

        follower.restart();
        node.wait_for_texts("purpose=posts", &texts[2..]);
        (2..4).for_each(delete_post);
        wait_until("the refetched posts are overwritten", || {
            !has_text("refetched")
        });
    }
}

#[test]
fn entries_after_a_deleted_one_survive_the_loss_of_its_proof() {
    let mut original = TestNode::start(&[]);
    let group_id = original.create_group("notes");
    for entry in [
        original.publish_post("deleted"),
        original.send_message(&group_id, "deleted"),
    ] {
        original.delete(&format!("/v1/entries/{}", get_string(&entry, "entry_id")));
    }
    original.publish_post("post");
    original.send_message(&group_id, "message");
    original.stop();
    for condition in ["substr(name, 1, 1) = x'74'", "true"] {
        let mut node = copy_node(&original);
        let sql = format!("UPDATE records SET checksum = checksum + 1 WHERE {condition}");
        open_database(&node).execute_batch(&sql).unwrap();
        start_with_rebuild(&mut node);
        let mut texts = node.list_texts("");
        texts.sort();
        assert_eq!(texts, ["message", "post"], "{condition}");
    }
}

#[test]
fn rebuild_leaves_the_deletions_of_a_revoked_device_undecided() {
    let mut primary = TestNode::start(&[]);
    let group_id = primary.create_group("notes");
    let code = get_string(&primary.run_json_command(&["device", "link-code"]), "code");
    let mut phone = TestNode::start_with_peers(&["--link", &code], &[&primary]);
    phone.wait_for_group_state(&group_id, "member");
    let entries = [
        phone.publish_post("post"),
        phone.send_message(&group_id, "message"),
    ];
    let expected_texts = [
        ("purpose=posts".to_owned(), "post"),
        (format!("group_id={group_id}"), "message"),
    ];
    for (query, text) in &expected_texts {
        primary.wait_for_texts(query, &[text]);
    }
    let device_id = phone.get_device_id();
    phone.stop();
    primary.delete(&format!("/v1/devices/{device_id}"));
    primary.stop();
    phone.restart();
    for entry in &entries {
        phone.delete(&format!("/v1/entries/{}", get_string(entry, "entry_id")));
    }
    primary.restart();
    let list_late_entries = |node: &TestNode| node.list_all("/v1/late-entries", "entries");
    wait_until("a deletion is late", || {
        !list_late_entries(&primary).is_empty()
    });
    phone.stop();
    let expected_count = list_late_entries(&primary).len();
    rebuild_store(&mut primary);
    for (query, text) in &expected_texts {
        assert_eq!(primary.list_texts(query), [*text]);
    }
    assert_eq!(list_late_entries(&primary).len(), expected_count);
}

#[test]
fn backup_into_the_directory_of_the_config_file_keeps_that_file() {
    let directory = tempfile::tempdir().unwrap();
    let (path, expected_text) = (
        directory.path().join("config.toml"),
        "file_cache_mib = 64\n",
    );
    fs::write(&path, expected_text).unwrap();
    let node = TestNode::start(&["--config", path.to_str().unwrap()]);
    let expected_text = [expected_text, &"# comment\n".repeat(200_000)].concat();
    fs::write(&path, &expected_text).unwrap();
    node.run_json_command(&["backup", directory.path().to_str().unwrap()]);
    assert!(fs::read_to_string(path).unwrap() == expected_text);
}

fn list_findings(node: &TestNode, code: &str) -> Vec<String> {
    let output = node.run_command(&["doctor", "--json"]);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let findings = report["findings"].as_array().unwrap().iter();
    (findings.filter(|finding| finding["code"] == code))
        .map(|finding| format!("{} {}", finding["message"], finding["advice"]))
        .collect()
}

#[test]
fn doctor_names_a_log_with_a_destroyed_certificate_until_a_peer_refills_it() {
    let mut member = TestNode::start(&[]);
    let mut author = TestNode::start_device(&[&member]);
    let group_id = author.create_group("growers");
    author.add_member(&group_id, &member);
    let entry = author.post(
        "/v1/entries",
        json!({"group_id": group_id, "content": {"text": "message"}}),
    );
    let (log_id, group_query) = (get_string(&entry, "log_id"), format!("group_id={group_id}"));
    member.wait_for_texts(&group_query, &["message"]);
    author.stop();
    member.stop();
    let sql = "UPDATE certificates SET value = zeroblob(length(value))
               WHERE log = (SELECT key FROM logs WHERE log_id = ?)";
    let log_id_bytes = log_id.parse::<shardfeed_core::LogId>().unwrap().0;
    assert_eq!(open_database(&member).execute(sql, [log_id_bytes]), Ok(1));
    start_with_rebuild(&mut member);
    let findings = list_findings(&member, "incomplete_log");
    assert_eq!(findings.len(), 1);
    assert!(findings[0].contains(&log_id) && findings[0].contains(&group_id));

    let damaged_directory = member.data_directory().join("damaged-1");
    let restart_after_15_days = |member: &mut TestNode| {
        member.stop();
        let modified_at = std::time::SystemTime::now() - Duration::from_hours(15 * 24);
        let directory = fs::File::open(&damaged_directory).unwrap();
        directory.set_modified(modified_at).unwrap();
        member.restart();
    };
    restart_after_15_days(&mut member);
    assert!(damaged_directory.exists());

    author.restart();
    member.wait_for_texts(&group_query, &["message"]);
    wait_until("doctor reports the refill", || {
        list_findings(&member, "damaged_store")[0].contains("deletes it after 14 days")
    });
    assert!(list_findings(&member, "incomplete_log").is_empty());
    member.restart();
    assert!(damaged_directory.exists());
    restart_after_15_days(&mut member);
    assert!(!damaged_directory.exists());
}

#[test]
fn removal_from_a_list_survives_damage_to_any_frame_of_its_commit() {
    for (resource, has_record) in [
        ("follows", true),
        ("blocks", true),
        ("admissions", true),
        ("follows", false),
        ("blocks", false),
    ] {
        let mut original = TestNode::start(&[]);
        let user_id = TestNode::start(&[]).get_user_id();
        let path = format!("/v1/{resource}/{user_id}");
        match resource {
            "admissions" => original.post("/v1/admissions", json!({"user_ids": [user_id]})),
            _ => original.put(&path, json!({})),
        };
        original.stop();
        original.restart();
        let read_wal_size = |node: &TestNode| {
            let metadata = fs::metadata(node.data_directory().join(WAL_FILE_NAME));
            metadata.unwrap().len() as usize
        };
        original.publish_post("before");
        let start_offset = read_wal_size(&original);
        original.delete(&path);
        let end_offset = read_wal_size(&original);
        original.publish_post("after");
        original.kill();
        assert!(start_offset < end_offset);
        for frame_offset in (start_offset..end_offset).step_by(24 + 2048) {
            let mut node = copy_node(&original);
            modify_file(&node, WAL_FILE_NAME, |content| {
                content[frame_offset + 24..][..2048].fill(0)
            });
            if !has_record {
                fs::remove_file(node.data_directory().join("store.commit")).unwrap();
            }
            start_with_rebuild(&mut node);
            assert_eq!(
                node.get(&format!("/v1/{resource}"))[resource],
                json!([]),
                "{resource}, has_record {has_record}, frame_offset {frame_offset}"
            );
        }
    }
}

/// Deletes a token in the last commit, and damages that commit.
fn assert_token_stays_deleted(has_record: bool) {
    let mut node = TestNode::start(&[]);
    node.post("/v1/tokens", json!({"name": "bot"}));
    node.stop();
    let directory = node.data_directory();
    let value_backup = fs::read(directory.join("store.keys")).unwrap();
    node.restart();
    node.publish_post("before");
    let start_offset = fs::metadata(directory.join(WAL_FILE_NAME)).unwrap().len() as usize;
    node.delete("/v1/tokens/bot");
    node.kill();
    modify_file(&node, WAL_FILE_NAME, |content| {
        for frame in content[start_offset..].chunks_mut(24 + 2048) {
            frame[24..].fill(0);
        }
    });
    if !has_record {
        // The node may have rewritten this file before the kill.
        fs::write(directory.join("store.keys"), value_backup).unwrap();
        fs::remove_file(directory.join("store.commit")).unwrap();
    }
    start_with_rebuild(&mut node);
    let tokens = node.get("/v1/tokens")["tokens"].take();
    assert_eq!(tokens, json!([]), "the deleted token is back");
}

#[test]
fn deletion_of_a_token_survives_damage_to_its_commit() {
    assert_token_stays_deleted(true);
}

#[test]
#[should_panic(expected = "the deleted token is back")]
fn deletion_of_a_token_survives_damage_and_the_loss_of_the_commit_record() {
    assert_token_stays_deleted(false);
}
