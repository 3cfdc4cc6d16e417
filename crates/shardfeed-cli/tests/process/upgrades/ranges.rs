//! Logs that release 0.2.0 held from a later sequence than 1.
//!
//! | Name in its archive | State |
//! |---|---|
//! | `writer` | Holds all of its posts and messages |
//! | `evicting` | A follower and group member whose budget evicted the oldest of both |
//! | `gapped` | The writer's second device. It has the first posts, a gap, and the posts of `evicting`. |
//! | `gapped-backup`, `gapped.bundle` | Its backup and its bundle |

use std::path::Path;

use serde_json::{Value, json};

use super::fixture::{Manifest, Release};
use super::generator::{archive_directory, disconnect_node};
use crate::devices::start_linked_device;
use crate::harness::{TestNode, wait_until};

pub(super) const RELEASE_NAME: &str = "shardfeed-0.2.0";
const EARLY_POST_COUNT: usize = 10;
const LARGE_ENTRY_COUNT: usize = 30;

fn list_entries(node: &TestNode, query: &str) -> Vec<Value> {
    node.list_all(&format!("/v1/entries?{query}"), "entries")
}

fn list_entry_ids(node: &TestNode, query: &str) -> Vec<Value> {
    let entries = list_entries(node, query).into_iter();
    entries.map(|entry| entry["entry_id"].clone()).collect()
}

/// Writes the files of the table above to `directory`, and the entry ids that they list to `manifest`.
pub(super) fn write_ranges(directory: &Path, manifest: &mut Manifest) {
    let relay = TestNode::start_relay(&[]);
    let [mut writer, mut evicting] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let mut gapped = start_linked_device(&writer, &relay);
    evicting.follow_user(&writer);
    for index in 0..EARLY_POST_COUNT {
        writer.publish_post(&format!("early {index}"));
    }
    wait_until("the second device has the early posts", || {
        list_entries(&gapped, "purpose=posts").len() == EARLY_POST_COUNT
    });
    disconnect_node(&mut gapped);
    let group_id = writer.create_group("Long");
    writer.add_member(&group_id, &evicting);
    for _ in 0..LARGE_ENTRY_COUNT {
        writer.publish_post(&"p".repeat(20_000));
        writer.send_message(&group_id, &"m".repeat(5_000));
    }
    let entry_count = EARLY_POST_COUNT + 2 * LARGE_ENTRY_COUNT;
    wait_until("the follower has everything", || {
        list_entries(&evicting, "").len() == entry_count
    });
    disconnect_node(&mut evicting);
    evicting.put("/v1/storage", json!({"store_bytes_max": 600_000}));
    wait_until("the follower is within its budget", || {
        evicting.get("/v1/storage")["used_bytes"].as_u64() < Some(600_000)
    });
    gapped.post("/v1/peers", json!({"address": evicting.address()}));
    wait_until("the second device takes the newer range", || {
        list_entry_ids(&gapped, "purpose=posts") == list_entry_ids(&evicting, "purpose=posts")
    });
    disconnect_node(&mut gapped);
    let get_path = |name| directory.join(name).into_os_string().into_string().unwrap();
    gapped.run_json_command(&["backup", &get_path("gapped-backup")]);
    gapped.run_json_command(&["bundle", "export", &get_path("gapped.bundle")]);
    for (name, node) in [
        ("writer", &mut writer),
        ("evicting", &mut evicting),
        ("gapped", &mut gapped),
    ] {
        let responses =
            ["", "purpose=posts"].map(|query| (query.into(), json!(list_entry_ids(node, query))));
        manifest.responses.insert(name.into(), responses.into());
        node.stop();
        archive_directory(node, &directory.join(name));
    }
}

/// Asserts that `node` has `prefix_length` entries in prefixes, and as excerpts those that the
/// release listed for `name` and `query`.
#[track_caller]
fn assert_excerpts(
    release: &Release,
    name: &str,
    query: &str,
    node: &TestNode,
    prefix_length: usize,
) {
    assert_eq!(list_entries(node, query).len(), prefix_length);
    assert_eq!(node.get("/v1/status")["entry_count"], prefix_length);
    let mut excerpts = list_entries(node, &format!("include_excerpts=true&{query}"));
    excerpts.retain(|entry| entry["is_excerpt"] == true);
    assert!(excerpts.len() > 5);
    let entry_ids = Vec::from_iter(excerpts.iter().map(|entry| &entry["entry_id"]));
    assert_eq!(json!(entry_ids), release.manifest.responses[name][query]);
    node.run_json_command(&["storage", "check"]);
}

#[test]
fn partial_logs_become_excerpts_that_join_their_prefixes() {
    let release = Release::extract(RELEASE_NAME);
    let writer = release.start_upgraded_node("writer");
    let expected = list_entry_ids(&writer, "");
    for (directory_name, name, prefix_length) in [
        ("evicting", "evicting", 0),
        ("gapped", "gapped", EARLY_POST_COUNT),
        ("gapped-backup", "gapped", EARLY_POST_COUNT),
    ] {
        let mut node = release.restore_node(directory_name);
        node.restart();
        assert_excerpts(&release, name, "", &node, prefix_length);
        node.put("/v1/storage", json!({"store_bytes_max": 1 << 30}));
        node.post("/v1/peers", json!({"address": writer.address()}));
        wait_until("the prefixes are complete", || {
            list_entry_ids(&node, "") == expected
        });
        assert_eq!(node.get("/v1/status")["entry_count"], expected.len());
        node.run_json_command(&["storage", "check"]);
        assert!(!node.data_directory().join("damaged-1").exists());
    }
}

#[test]
fn bundle_of_a_partial_log_is_imported_as_an_excerpt() {
    let release = Release::extract(RELEASE_NAME);
    let node = TestNode::start(&[]);
    node.follow_user(&release.start_upgraded_node("writer"));
    let path = release.get_path("gapped.bundle");
    node.run_json_command(&["bundle", "import", path.to_str().unwrap()]);
    assert_excerpts(&release, "gapped", "purpose=posts", &node, 0);
}
