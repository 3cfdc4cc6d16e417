//! Changing a device's user, and exporting a user's data.

use std::{collections::BTreeMap, fs::File, io};

use serde_json::json;

use crate::harness::{TestNode, assert_refused, get_string, wait_until};

#[test]
fn a_device_joins_after_a_name_a_used_code_and_a_wrong_phrase() {
    let primary = TestNode::start(&[]);
    primary.publish_post("original");
    // A new code of the same account would keep what the device writes, without `discard`.
    let other_user = TestNode::start_device(&[&primary]);
    other_user.publish_post("other account");
    let used_code = other_user.post("/v1/devices/link-codes", json!({}));
    let tablet =
        TestNode::start_with_peers(&["--link", &get_string(&used_code, "code")], &[&other_user]);
    tablet.wait_for_texts("purpose=posts", &["other account"]);
    let wrong_phrase = TestNode::start(&[]).get("/v1/recovery-phrase?chinese=true");

    let mut node = TestNode::start_device(&[&primary]);
    node.post(
        "/v1/entries",
        json!({"purpose": "profile", "content": {"name": "typed first"}}),
    );
    node.post("/v1/devices/join", wrong_phrase);
    wait_until("the empty account opens", || {
        node.get("/v1/status")["is_linked"] == true
    });
    node.post("/v1/devices/join", used_code);
    let group_id = node.create_group("mistake");
    node.send_message(&group_id, "discarded");
    node.publish_post("discarded");
    let blob = node.post("/v1/blobs", json!("discarded"));

    let mut request = primary.post("/v1/devices/link-codes", json!({}));
    assert_refused(node.client().post("/v1/devices/join", &request), 409);
    assert_eq!(
        node.list_texts("purpose=posts").last().unwrap(),
        "discarded"
    );
    request["discard"] = json!(true);
    node.post("/v1/devices/join", request);
    wait_until("the device is linked", || {
        node.get("/v1/status")["is_linked"] == true
    });
    node.restart();
    let blob_path = format!("/v1/blobs/{}", get_string(&blob, "blob_id"));
    assert_refused(node.client().delete(&blob_path), 404);
    node.publish_post("linked");
    for device in [&primary, &node] {
        device.wait_for_texts("", &["original", "linked"]);
        assert_eq!(device.get("/v1/groups")["groups"], json!([]));
        assert_eq!(device.get("/v1/forks")["forks"], json!([]));
    }
}

#[test]
fn a_primary_refuses_its_own_link_code_and_phrase() {
    let primary = TestNode::start(&[]);
    let device_id = primary.get_device_id();
    let code = primary.post("/v1/devices/link-codes", json!({}));
    for mut request in [code, primary.get("/v1/recovery-phrase")] {
        for discard in [false, true] {
            request["discard"] = json!(discard);
            assert_refused(primary.client().post("/v1/devices/join", &request), 409);
        }
    }
    assert_eq!(primary.get_device_id(), device_id);
    assert_eq!(primary.get("/v1/status")["is_linked"], true);
}

#[test]
fn an_export_holds_posts_chats_and_files_as_plain_pages() {
    let node = TestNode::start(&[]);
    let member = TestNode::start_device(&[&node]);
    let group_id = node.create_group("茶农/<b>");
    node.add_member(&group_id, &member);
    member.send_message(&group_id, "<script>你好</script>");
    node.wait_for_texts(&format!("group_id={group_id}"), &["<script>你好</script>"]);
    let blob = node.post(&format!("/v1/blobs?group_id={group_id}"), json!("content"));
    let attachments = json!([{"blob_id": blob["blob_id"], "name": "../\"a\".txt"}]);
    node.post(
        "/v1/entries",
        json!({"group_id": group_id, "content": {"attachments": attachments}}),
    );
    let blob = member.post(&format!("/v1/blobs?group_id={group_id}"), json!("received"));
    let attachments = json!([{"blob_id": blob["blob_id"], "name": "b.txt"}]);
    member.post(
        "/v1/entries",
        json!({"group_id": group_id, "content": {"text": "file", "attachments": attachments}}),
    );
    wait_until("the attachment's message arrives", || {
        node.list_all(&format!("/v1/entries?group_id={group_id}"), "entries")
            .len()
            == 3
    });
    let copy_path = node.data_directory().join("copy");
    node.run_text_command(&[
        "blob",
        "get",
        blob["blob_id"].as_str().unwrap(),
        copy_path.to_str().unwrap(),
    ]);
    let posts = (0..150)
        .map(|index| json!({"purpose": "posts", "content": {"text": format!("post {index}.")}}));
    node.post(
        "/v1/entries/batch",
        json!({"entries": Vec::from_iter(posts)}),
    );

    let path = node.data_directory().join("export.zip");
    node.run_text_command(&["export", path.to_str().unwrap()]);
    let mut archive = zip::ZipArchive::new(File::open(path).unwrap()).unwrap();
    let files = BTreeMap::from_iter((0..archive.len()).map(|index| {
        let file = archive.by_index(index).unwrap();
        (
            file.enclosed_name().unwrap().display().to_string(),
            io::read_to_string(file).unwrap(),
        )
    }));
    let chat_name = format!("chat_茶农__b__{}.html", &group_id[..8]);
    assert_eq!(
        Vec::from_iter(files.keys()),
        [
            &chat_name,
            "files/1-..__a_.txt",
            "files/2-b.txt",
            "posts.html"
        ]
    );
    assert_eq!(files["files/2-b.txt"], "\"received\"");
    assert_eq!(files["files/1-..__a_.txt"], "\"content\"");
    assert!(files[&chat_name].contains("&lt;script&gt;你好"));
    assert!(files[&chat_name].contains("href=\"files/1-..__a_.txt\""));
    assert!(
        files["posts.html"].find("post 0.").unwrap()
            < files["posts.html"].find("post 149.").unwrap()
    );
}

#[test]
fn update_profile_changes_only_the_given_fields() {
    let node = TestNode::start(&[]);
    node.run_json_command(&["update-profile", "--name", "Mei", "--about", "Grows tea"]);
    let profile = node.run_json_command(&["update-profile", "--name", "阿梅"]);
    assert_eq!([&profile["name"], &profile["about"]], ["阿梅", "Grows tea"]);
    let profile = node.run_json_command(&["update-profile", "--about", ""]);
    assert_eq!(
        [&profile["name"], &profile["about"]],
        [&json!("阿梅"), &json!(null)]
    );
}
