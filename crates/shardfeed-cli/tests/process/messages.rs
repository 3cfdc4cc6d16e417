//! The commands and routes for quotes, edits, reactions, polls, announcements and forwarding.

use std::io::Read;

use serde_json::{Value, json};
use shardfeed_cli::Method;

use crate::harness::{TestNode, get_string, wait_until};

fn run_message_command(node: &TestNode, arguments: &[&str]) -> String {
    let output = node.run_text_command(&[&["message"], arguments].concat());
    output.trim_end().to_owned()
}

#[track_caller]
fn wait_for_field(node: &TestNode, path: &str, pointer: &str, expected: Value) {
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
