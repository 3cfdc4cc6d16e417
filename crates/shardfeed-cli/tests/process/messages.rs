//! The commands and routes for quotes, edits, reactions, polls, announcements and forwarding.

use std::io::Read;

use serde_json::{Value, json};
use shardfeed_cli::Method;

use crate::harness::{TestNode, get_string, wait_until};

pub(crate) fn run_message_command(node: &TestNode, arguments: &[&str]) -> String {
    let output = node.run_text_command(&[&["message"], arguments].concat());
    output.trim_end().to_owned()
}

#[track_caller]
pub(crate) fn wait_for_field(node: &TestNode, path: &str, pointer: &str, expected: Value) {
    wait_until(&format!("{pointer} of {path} is {expected}"), || {
        (node.client().get(path)).is_ok_and(|value| value.pointer(pointer) == Some(&expected))
    });
}

#[test]
fn commands_reach_the_other_member() {
    let relay = TestNode::start_relay(&[]);
    let [admin, member] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let group_id = admin.create_group("growers");
    admin.add_member(&group_id, &member);
    let poll_id = run_message_command(&admin, &["create-poll", &group_id, "When?", "Mon", "=Tue"]);
    let list_id = run_message_command(&admin, &["create-list", &group_id, "Seeds"]);
    let message_id = run_message_command(&admin, &["send", &group_id, "At 8", "--quote", &poll_id]);
    run_message_command(&admin, &["edit", &message_id, "At 9"]);
    run_message_command(&admin, &["pin", &group_id, &message_id]);
    let pin_path = format!("/v1/groups/{group_id}/announcement");
    wait_for_field(
        &member,
        &pin_path,
        "/announcement/message/edited_text",
        json!("At 9"),
    );

    run_message_command(&member, &["vote", &poll_id, "1"]);
    run_message_command(&member, &["sign-up", &list_id, "2 kg"]);
    run_message_command(&member, &["react", &message_id, "👍"]);
    run_message_command(&member, &["confirm", &message_id]);
    wait_for_field(
        &admin,
        &pin_path,
        "/announcement/confirmation_count",
        json!(1),
    );
    let announcement = run_message_command(&admin, &["announcement", &group_id]);
    assert!(
        announcement.ends_with("edited\n    > When?\n    At 9\n    👍 1\nConfirmations: 1"),
        "{announcement}"
    );
    let user_id = member.get_user_id();
    assert_eq!(
        run_message_command(&admin, &["csv", &poll_id]),
        format!(
            "\u{feff}\"number\",\"name\",\"user_id\",\"Mon\",\"'=Tue\"\r\n\"1\",\"\",\"{user_id}\",\"0\",\"1\""
        )
    );
    let responses = admin.run_json_command(&["message", "responses", &list_id]);
    assert_eq!(responses["responses"][0]["note"], "2 kg");
    let error = member.run_failing_command(&["message", "edit", &message_id, "Never"]);
    assert!(error.contains("forbidden"), "{error}");

    run_message_command(&admin, &["recall", &poll_id]);
    wait_for_field(
        &member,
        &pin_path,
        "/announcement/message/quote/state",
        json!("deleted"),
    );
    run_message_command(&admin, &["unpin", &group_id]);
    wait_for_field(&member, &pin_path, "/announcement", Value::Null);
}

#[test]
fn forwarded_file_is_readable_by_a_member_of_only_the_other_group() {
    let relay = TestNode::start_relay(&[]);
    let [author, forwarder, reader] = [(); 3].map(|()| TestNode::start_device(&[&relay]));
    let [source_id, target_id] = ["source", "target"].map(|name| forwarder.create_group(name));
    forwarder.add_member(&source_id, &author);
    forwarder.add_member(&target_id, &reader);
    let blob = author.post(&format!("/v1/blobs?group_id={source_id}"), json!("prices"));
    let content =
        json!({"text": "List", "attachments": [blob], "mentions": [author.get_user_id()]});
    let message = author.post(
        "/v1/entries",
        json!({"group_id": source_id, "content": content}),
    );
    forwarder.wait_for_texts(&format!("group_id={source_id}"), &["List"]);

    let entry_id = get_string(&message, "entry_id");
    let copy_id = run_message_command(&forwarder, &["forward", &entry_id, &target_id]);
    reader.wait_for_texts(&format!("group_id={target_id}"), &["List"]);
    let copy = &reader.get(&format!("/v1/entries/{copy_id}"))["content"];
    assert_eq!(
        (&copy["is_forwarded"], &copy["mentions"]),
        (&json!(true), &Value::Null)
    );
    let blob_id = get_string(&copy["attachments"][0], "blob_id");
    assert_ne!(blob_id, get_string(&blob, "blob_id"));
    let (path, mut bytes) = (format!("/v1/blobs/{blob_id}"), String::new());
    let mut body = reader.client().send(Method::GET, &path, None, ()).unwrap();
    body.read_to_string(&mut bytes).unwrap();
    assert_eq!(bytes.trim(), "\"prices\"");
}

#[test]
fn export_has_quotes_reactions_votes_and_sign_ups() {
    let node = TestNode::start(&[]);
    let group_id = node.create_group("growers");
    let profile = json!({"purpose": "profile", "content": {"name": "<Mei>"}});
    node.post("/v1/entries", profile);
    let poll_id = run_message_command(&node, &["create-poll", &group_id, "When?", "<Mon>", "Tue"]);
    let list_id = run_message_command(&node, &["create-list", &group_id, "Seeds"]);
    let message_id = run_message_command(&node, &["send", &group_id, "At 8", "--quote", &poll_id]);
    run_message_command(&node, &["edit", &message_id, "At 9"]);
    run_message_command(&node, &["react", &message_id, "👍"]);
    run_message_command(&node, &["vote", &poll_id, "0"]);
    run_message_command(&node, &["sign-up", &list_id, "<2 kg"]);

    let path = node.data_directory().join("export.zip");
    node.run_text_command(&["export", path.to_str().unwrap()]);
    let mut archive = zip::ZipArchive::new(std::fs::File::open(path).unwrap()).unwrap();
    let page = archive.by_name(&format!("chat_growers_{}.html", &group_id[..8]));
    let html = std::io::read_to_string(page.unwrap()).unwrap();
    let name = "<bdi>&lt;Mei&gt;</bdi>";
    for expected in [
        format!("<li><bdi>&lt;Mon&gt;</bdi> (1): {name}<li><bdi>Tue</bdi> (0)</ul>"),
        format!("<ol><li>{name}: <bdi>&lt;2 kg</bdi></ol>"),
        format!("<blockquote>{name}: <bdi>When?</bdi></blockquote><p dir=auto>At 9</p>"),
        format!("<li><bdi>👍</bdi> (1): {name}</ul>"),
        "(edited)".into(),
    ] {
        assert!(html.contains(&expected), "{expected} is not in {html}");
    }
}

#[test]
fn commands_set_labels_report_a_message_and_mute_its_author() {
    let relay = TestNode::start_relay(&[]);
    let [admin, member] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let (group_id, user_id) = (admin.create_group("growers"), member.get_user_id());
    admin.add_member(&group_id, &member);
    let path = member.data_directory().join("photo.jpg");
    let [start, comment, image] = [
        &b"\xff\xd8"[..],
        b"\xff\xfe\0\x0827N99E",
        b"\xff\xda\0\x02\x01\xff\xd9",
    ];
    std::fs::write(&path, [start, comment, image].concat()).unwrap();
    member.run_text_command(&["set-photo", path.to_str().unwrap()]);
    member.run_text_command(&["set-nickname", &group_id, "小兰"]);
    admin.run_text_command(&["set-remark", &user_id, "表妹"]);
    let message_id = run_message_command(&member, &["send", &group_id, "loans"]);
    run_message_command(&member, &["report", &message_id, "fraud"]);
    wait_for_field(
        &admin,
        &format!("/v1/chats/{group_id}"),
        "/report_count",
        json!(1),
    );
    let labels = admin.run_json_command(&["labels", &user_id, "--group", &group_id]);
    let photo = data_encoding::BASE64.encode(&[start, image].concat());
    let expected = json!({"user_id": user_id, "remark": "表妹", "nickname": "小兰", "name": null,
        "photo": format!("data:image/jpeg;base64,{photo}"), "is_ambiguous": false});
    assert_eq!(labels["labels"], json!([expected]));
    std::fs::write(&path, "<svg/>").unwrap();
    let error = member.run_failing_command(&["set-photo", path.to_str().unwrap()]);
    assert!(error.contains("JPEG, PNG or WebP"), "{error}");

    let table = run_message_command(&admin, &["reports", &group_id]);
    assert!(
        table.contains("fraud") && table.contains("loans"),
        "{table}"
    );
    let reports = admin.run_json_command(&["message", "reports", &group_id]);
    run_message_command(
        &admin,
        &[
            "close-report",
            &group_id,
            &get_string(&reports["reports"][0], "report_id"),
        ],
    );
    assert_eq!(
        run_message_command(&admin, &["reports", &group_id]),
        "No reports."
    );
    let group_path = format!("/v1/groups/{group_id}");
    run_message_command(&admin, &["mute-member", &group_id, &user_id, "advertising"]);
    wait_for_field(&member, &group_path, "/mute_reason", json!("advertising"));
    let error = member.run_failing_command(&["message", "send", &group_id, "more"]);
    assert!(error.contains("advertising"), "{error}");
    run_message_command(&admin, &["mute-member", &group_id, &user_id, "--undo"]);
    wait_for_field(&member, &group_path, "/can_post", json!(true));
}

#[test]
fn freeing_a_chat_keeps_a_last_copy_unless_it_is_included() {
    let relay = TestNode::start_relay(&[]);
    let [author, keeper] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let group_id = author.create_group("growers");
    author.add_member(&group_id, &keeper);
    let blob = author.post(&format!("/v1/blobs?group_id={group_id}"), json!("prices"));
    let content = json!({"text": "List", "attachments": [blob]});
    let message = author.post(
        "/v1/entries",
        json!({"group_id": group_id, "content": content}),
    );
    wait_for_field(
        &author,
        "/v1/storage/chats",
        "/chats/0/last_copy_count",
        json!(0),
    );
    let free_files = |node: &TestNode, options: &[&str]| {
        node.run_json_command(&[&["storage", "free", &group_id], options].concat())["file_count"]
            .take()
    };
    assert_eq!(free_files(&author, &[]), 1);
    assert_eq!(
        author.run_text_command(&["storage", "chats"]).trim(),
        "No chats."
    );
    assert_eq!(free_files(&keeper, &[]), 0);
    let text = keeper.run_text_command(&["storage", "free", &group_id]);
    assert!(
        text.contains("Kept 1 files") && text.contains("--include-last-copies"),
        "{text}"
    );
    let (path, mut bytes) = (
        format!("/v1/blobs/{}", get_string(&blob, "blob_id")),
        String::new(),
    );
    let mut body = author.client().send(Method::GET, &path, None, ()).unwrap();
    body.read_to_string(&mut bytes).unwrap();
    assert_eq!(bytes.trim(), "\"prices\"");
    assert_eq!(free_files(&keeper, &["--include-last-copies"]), 1);
    let entry = keeper.get(&format!("/v1/entries/{}", get_string(&message, "entry_id")));
    assert_eq!(entry["content"]["text"], "List");
}
