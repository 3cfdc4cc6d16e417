//! File transfer between real processes.

use std::{fs, io::Read};

use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use shardfeed_cli::{Method, read_json};
use shardfeed_core::SeededRng;

use crate::harness::{TestNode, assert_refused, get_string, wait_until};

const MIB: usize = 1 << 20;

fn generate_content(size: usize) -> Vec<u8> {
    let mut content = vec![0; size];
    SeededRng::seed_from_u64(size as u64).fill_bytes(&mut content);
    content
}

pub(crate) fn upload_blob(node: &TestNode, query: &str, content: &[u8]) -> String {
    let response = node
        .client()
        .send(Method::POST, &format!("/v1/blobs?{query}"), None, content);
    get_string(&response.and_then(read_json).unwrap(), "blob_id")
}

/// Retries while links come up. `target` is an id with an optional query string.
#[track_caller]
pub(crate) fn open_blob(node: &TestNode, target: &str) -> impl Read + use<> {
    let mut response = None;
    wait_until("a holder answers", || {
        response = node
            .client()
            .send(Method::GET, &format!("/v1/blobs/{target}"), None, ())
            .ok();
        response.is_some()
    });
    response.unwrap()
}

#[track_caller]
pub(crate) fn assert_content(mut reader: impl Read, expected: &[u8]) {
    let mut actual = Vec::new();
    reader.read_to_end(&mut actual).unwrap();
    assert!(
        actual == expected,
        "{} bytes differ from the {} expected",
        actual.len(),
        expected.len()
    );
}

fn is_cached(node: &TestNode, blob_id: &str) -> bool {
    ["blobs/cache", "blobs/replicas", "blobs/partial"]
        .iter()
        .any(|area| node.data_directory().join(area).join(blob_id).exists())
}

fn get_metric(node: &TestNode, name: &str) -> usize {
    node.run_json_command(&["metrics"])[format!("shardfeed_{name}")]
        .as_u64()
        .unwrap() as usize
}

/// Sends a request without a body, with one more `header`, and returns the whole response.
fn send_raw_request(node: &TestNode, method_and_path: &str, header: &str) -> String {
    std::io::read_to_string(node.start_raw_request(method_and_path, header)).unwrap()
}

#[test]
fn public_files_cross_relays_and_phones_and_only_relays_cache_them() {
    let east = TestNode::start_relay(&[]);
    let west = TestNode::start_relay(&[&east]);
    let forwarder = TestNode::start_device(&[&east]);
    let mut author = TestNode::start_device(&[&forwarder]);
    let mut reader = TestNode::start_device(&[&west]);
    let files = [0, 1, 32 * 1024, 33 * MIB + 1]
        .map(generate_content)
        .map(|content| (upload_blob(&author, "", &content), content));
    for (blob_id, content) in &files {
        assert!(
            !is_cached(&east, blob_id),
            "a file moved before it was requested"
        );
        assert_content(open_blob(&reader, blob_id), content);
    }
    assert!(!forwarder.data_directory().join("blobs").exists());

    author.kill();
    reader.kill();
    let later_reader = TestNode::start_device(&[&west]);
    for (blob_id, content) in &files {
        assert_content(open_blob(&later_reader, blob_id), content);
    }
}

#[test]
fn a_query_with_an_author_skips_unrelated_devices() {
    let relay = TestNode::start_relay(&[]);
    let [author, reader] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let unrelated = TestNode::start_with_peers(&["--log-filter=shardfeed_wire=trace"], &[&relay]);
    relay.wait_for_sync(3);
    // A directed query that is slow to be answered is followed by a broadcast, so one of many suffices.
    let is_visible = |size, query: &str| {
        let blob_id = upload_blob(&author, "", &generate_content(size));
        assert_content(
            open_blob(&reader, &format!("{blob_id}?{query}")),
            &generate_content(size),
        );
        unrelated.get_user_id();
        unrelated.read_log().contains(&blob_id)
    };
    assert!((1..10).any(|size| is_visible(size, "")));
    assert!((10..20).any(|size| !is_visible(size, &format!("author={}", author.get_user_id()))));
}

#[test]
fn a_group_file_reaches_members_only() {
    let relay = TestNode::start(&["--relay", "--log-filter=shardfeed_wire=trace"]);
    let [admin, member, excluded] = [(); 3].map(|()| TestNode::start_device(&[&relay]));
    let group_id = admin.create_group("Files");
    admin.add_member(&group_id, &member);
    admin.add_member(&group_id, &excluded);
    admin.delete(&format!(
        "/v1/groups/{group_id}/members/{}",
        excluded.get_user_id()
    ));

    let content = generate_content(100_000);
    let blob_id = upload_blob(&admin, &format!("group_id={group_id}"), &content);
    assert_content(open_blob(&member, &blob_id), &content);
    let wire_log = relay.read_log();
    assert!(
        wire_log.len() > 2 * content.len(),
        "the relay did not log the transfer"
    );
    for secret in [
        &blob_id,
        &group_id,
        &data_encoding::HEXLOWER.encode(&content[..16]),
    ] {
        assert!(!wire_log.contains(secret));
    }

    let path = format!("/v1/blobs/{blob_id}");
    assert!(
        excluded
            .client()
            .send(Method::GET, &path, None, ())
            .is_err()
    );
    assert_refused(relay.client().get(&path), 404);
    assert!(!is_cached(&relay, &blob_id) && !is_cached(&excluded, &blob_id));

    assert!(is_cached(&member, &blob_id));
    member.run_json_command(&["group", "leave", "--delete", &group_id]);
    wait_until("deleting the chat evicts the file", || {
        !is_cached(&member, &blob_id)
    });
}

#[test]
fn a_download_survives_a_restart_and_the_loss_of_its_holder() {
    let content = generate_content(8 * MIB);
    let mut slow_holder = TestNode::start(&["--max-upload-kbit-s=16000"]);
    let other_holder = TestNode::start(&[]);
    let blob_id = upload_blob(&slow_holder, "", &content);
    assert_eq!(upload_blob(&other_holder, "", &content), blob_id);
    let mut reader = TestNode::start_device(&[&slow_holder]);
    assert_content(
        open_blob(&reader, &blob_id).take(3 * MIB as u64),
        &content[..3 * MIB],
    );

    reader.restart();
    let mut response = open_blob(&reader, &blob_id);
    assert_content((&mut response).take(4 * MIB as u64), &content[..4 * MIB]);
    slow_holder.kill();
    reader.post("/v1/peers", json!({"address": other_holder.address()}));
    assert_content(response, &content[4 * MIB..]);
    assert!(get_metric(&reader, "received_bytes_total") < 6 * MIB);
}

#[test]
fn a_metered_phone_stops_forwarding_at_its_limit() {
    let phone = TestNode::start(&["--max-forward-mib-per-hour=1"]);
    let [author, reader] = [(); 2].map(|()| TestNode::start_device(&[&phone]));
    let content = generate_content(8 * MIB);
    let mut response = open_blob(&reader, &upload_blob(&author, "", &content));
    assert_content((&mut response).take(MIB as u64 / 2), &content[..MIB / 2]);

    reader.post("/v1/peers", json!({"address": author.address()}));
    assert_content(response, &content[MIB / 2..]);
    assert!(get_metric(&phone, "sent_bytes_total") < MIB * 5 / 4);
}

#[test]
fn a_damaged_block_is_fetched_again() {
    let content = generate_content(200_000);
    let holder = TestNode::start(&[]);
    let node = TestNode::start_device(&[&holder]);
    upload_blob(&holder, "", &content);
    let blob_id = upload_blob(&node, "", &content);
    let path = node.data_directory().join("blobs/own").join(&blob_id);
    let mut stored = fs::read(&path).unwrap();
    stored[100_000] ^= 1;
    fs::write(path, stored).unwrap();
    assert_content(open_blob(&node, &blob_id), &content);
}

#[test]
fn the_quota_evicts_the_least_recently_used_fetched_file() {
    let author = TestNode::start(&[]);
    let reader = TestNode::start_with_peers(&["--file-cache-mib=1"], &[&author]);
    let own_content = generate_content(3 * MIB);
    let own_id = upload_blob(&reader, "", &own_content);
    let contents = [400_000, 400_001, 400_002, 2 * MIB].map(generate_content);
    let blob_ids = contents
        .each_ref()
        .map(|content| upload_blob(&author, "", content));
    for index in [0, 1, 0, 2, 3] {
        assert_content(open_blob(&reader, &blob_ids[index]), &contents[index]);
    }
    assert_eq!(
        blob_ids.map(|blob_id| is_cached(&reader, &blob_id)),
        [true, false, true, false]
    );
    assert!(get_metric(&reader, "file_cache_bytes") <= MIB);
    assert_content(open_blob(&reader, &own_id), &own_content);
}

#[test]
fn ranges_are_served_and_invalid_uploads_are_refused() {
    let node = TestNode::start(&[]);
    let content = format!("{}abcd{}", "x".repeat(32_766), "y".repeat(9));
    let request = format!(
        "GET /v1/blobs/{}",
        upload_blob(&node, "", content.as_bytes())
    );
    let response = send_raw_request(&node, &request, "Range: bytes=32766-32769");
    assert!(
        response.starts_with("HTTP/1.1 206") && response.ends_with("\r\n\r\nabcd"),
        "{response}"
    );
    assert!(send_raw_request(&node, &request, "Range: bytes=40000-").starts_with("HTTP/1.1 416"));
    assert!(
        send_raw_request(&node, "POST /v1/blobs", "Content-Length: 1073741825")
            .starts_with("HTTP/1.1 413")
    );
    assert_refused(
        node.client().post("/v1/blobs?group=misspelt", &json!({})),
        400,
    );
    assert_refused(
        node.client().post(
            &format!("/v1/blobs?group_id={}", "ab".repeat(32)),
            &json!({}),
        ),
        404,
    );
}

#[test]
fn an_uploaded_photo_loses_its_metadata_by_default() {
    let node = TestNode::start(&[]);
    let image = [b"\xff\xda\0\x02", &vec![7; 2 * MIB][..], b"\xff\xd9"].concat();
    let photo = [b"\xff\xd8\xff\xfe\0\x09Wuyang!", &image[..]].concat();
    let stripped = [b"\xff\xd8", &image[..]].concat();
    for (query, expected) in [("", &stripped), ("keep_metadata=true", &photo)] {
        assert_content(
            open_blob(&node, &upload_blob(&node, query, &photo)),
            expected,
        );
    }
}

#[test]
fn an_uploaded_video_loses_its_location() {
    let node = TestNode::start(&[]);
    let encode_box = |box_type: &[u8], content: &[u8]| {
        [&(content.len() as u32 + 8).to_be_bytes(), box_type, content].concat()
    };
    // The location spans two blocks and two buffers.
    let media = encode_box(b"mdat", &generate_content(2 * MIB - 30));
    let [video, expected] = [
        encode_box(b"udta", b"+27.1234+100.5000/"),
        encode_box(b"free", &[0; 18]),
    ]
    .map(|child| [media.clone(), encode_box(b"moov", &child)].concat());
    assert_content(open_blob(&node, &upload_blob(&node, "", &video)), &expected);
}

#[test]
fn a_file_that_cannot_be_cleaned_needs_keep_metadata() {
    let node = TestNode::start(&[]);
    let photo = [b"II*\0", &generate_content(8 * MIB)[..]].concat();
    let result = node
        .client()
        .send(Method::POST, "/v1/blobs", None, &photo[..]);
    assert!(assert_refused(result.map(|_| json!({})), 400).contains("TIFF"));
    assert_content(
        open_blob(&node, &upload_blob(&node, "keep_metadata=true", &photo)),
        &photo,
    );
}

#[test]
fn subcommands_add_get_and_delete_a_file() {
    let node = TestNode::start(&[]);
    let [input, output] = ["照片.jpg", "copy.jpg"].map(|name| {
        node.data_directory()
            .with_file_name(name)
            .display()
            .to_string()
    });
    fs::write(&input, generate_content(70_000)).unwrap();
    let blob_id = node.run_text_command(&["blob", "add", &input]);
    node.run_text_command(&["blob", "get", &blob_id, &output]);
    assert_eq!(fs::read(&output).unwrap(), fs::read(&input).unwrap());
    assert!(
        node.run_failing_command(&["blob", "get", &blob_id, &output])
            .contains("already exists")
    );

    let mut restored = TestNode::new(&[]);
    node.run_text_command(&["backup", restored.data_directory().to_str().unwrap()]);
    node.run_text_command(&["blob", "delete", &blob_id]);
    assert!(
        node.run_failing_command(&["blob", "delete", &blob_id])
            .contains("not on this device")
    );
    restored.restart();
    assert_content(open_blob(&restored, &blob_id), &generate_content(70_000));
}

/// Returns the path of the new entry. `audience` has its `purpose` or `group_id`.
fn publish_attachments(node: &TestNode, mut audience: Value, blob_ids: &[&String]) -> String {
    let attachments = Vec::from_iter(blob_ids.iter().map(|blob_id| json!({"blob_id": blob_id})));
    audience["content"] = json!({"text": "files", "attachments": attachments});
    format!(
        "/v1/entries/{}",
        get_string(&node.post("/v1/entries", audience), "entry_id")
    )
}

#[test]
fn the_authors_relay_keeps_small_files_and_evicts_deleted_ones() {
    let east = TestNode::start_relay(&[]);
    let west = TestNode::start_relay(&[&east]);
    let mut author = TestNode::start_device(&[]);
    let picture = generate_content(MIB);
    let [small_id, large_id] =
        [&picture, &generate_content(9 * MIB)].map(|content| upload_blob(&author, "", content));
    let entry_path = publish_attachments(
        &author,
        json!({"purpose": "posts"}),
        &[&large_id, &small_id],
    );
    author.post("/v1/peers", json!({"address": east.address()}));
    let cached_path = east.data_directory().join("blobs/replicas").join(&small_id);
    let stored_form = fs::read(author.data_directory().join("blobs/own").join(&small_id)).ok();
    wait_until("the relay holds the picture", || {
        fs::read(&cached_path).ok() == stored_form
    });
    author.kill();
    assert!(!is_cached(&east, &large_id));
    assert!(!is_cached(&west, &small_id));
    assert_content(open_blob(&west, &small_id), &picture);

    west.wait_for_texts("purpose=posts", &["files"]);
    author.restart();
    author.delete(&entry_path);
    wait_until("the relays evict the picture", || {
        !is_cached(&east, &small_id) && !is_cached(&west, &small_id)
    });
}

#[test]
fn deleting_an_entry_keeps_uploads_that_are_in_use() {
    let author = TestNode::start_device(&[]);
    let member = TestNode::start_device(&[&author]);
    let group_id = author.create_group("Files");
    author.add_member(&group_id, &member);
    let (query, audience) = (
        format!("group_id={group_id}"),
        json!({"group_id": group_id}),
    );
    let [unposted, shared, single] =
        [1, 2, 3].map(|size| upload_blob(&author, &query, &generate_content(size)));
    assert_eq!(upload_blob(&member, &query, &generate_content(1)), unposted);
    let foreign_path = publish_attachments(&member, audience.clone(), &[&unposted]);
    author.wait_for_texts(&query, &["files"]);
    member.delete(&foreign_path);
    author.wait_for_texts(&query, &[]);

    publish_attachments(&author, audience.clone(), &[&shared]);
    let entry_path = publish_attachments(&author, audience, &[&shared, &single]);
    member.wait_for_texts(&query, &["files", "files"]);
    assert_content(open_blob(&member, &single), &generate_content(3));
    author.delete(&entry_path);
    let is_kept = |blob_id| {
        author
            .data_directory()
            .join("blobs/own")
            .join(blob_id)
            .exists()
    };
    wait_until("the unused file is deleted", || {
        !is_kept(&single) && !is_cached(&member, &single)
    });
    assert!(is_kept(&shared) && is_kept(&unposted));
}

#[test]
fn prefetch_settings_are_changed_singly_and_survive_a_restart() {
    let mut node = TestNode::start(&[]);
    node.run_json_command(&["blob", "prefetch", "--wifi-only", "--network", "mobile"]);
    node.run_json_command(&["blob", "prefetch", "--daily-bytes-max", "5MB"]);
    node.restart();
    assert_eq!(
        node.get("/v1/prefetch"),
        json!({"wifi_only": true, "daily_bytes_max": 5_000_000, "network": "mobile",
            "daily_bytes_used": 0, "pending_file_count": 0})
    );
}
