//! Carrying data in files between nodes that have no link.

use std::fs;

use serde_json::{Value, json};
use shardfeed_core::Hash;

use crate::devices::start_linked_device;
use crate::harness::{TestNode, encode_text, get_string, wait_until};
use crate::rebuilds::find_bytes;

/// Exports a bundle into the node's temporary directory. Returns its path and id.
fn export_bundle(node: &TestNode, name: &str, options: &[&str]) -> (String, String) {
    let path = node
        .data_directory()
        .with_file_name(name)
        .to_str()
        .unwrap()
        .to_owned();
    let response = node.run_json_command(&[&["bundle", "export", &path], options].concat());
    (path, get_string(&response, "bundle_id"))
}

fn import_bundle(node: &TestNode, path: &str) -> Value {
    node.run_json_command(&["bundle", "import", path])
}

/// Returns a member of the group that has joined over a link and then lost it.
fn start_offline_member(admin: &TestNode, group_id: &str) -> TestNode {
    let mut member = TestNode::start_device(&[admin]);
    admin.add_member(group_id, &member);
    member.send_message(group_id, "joined");
    admin.wait_for_texts(&format!("author={}", member.get_user_id()), &["joined"]);
    member.stop();
    member.set_arguments(&[]);
    member.restart();
    member
}

#[test]
fn bundle_delivers_posts_and_messages_and_hides_the_group_from_a_carrier() {
    let author = TestNode::start(&[]);
    let group_id = author.create_group("Irrigation");
    let member = start_offline_member(&author, &group_id);
    member.follow_user(&author);
    author.publish_post("public text");
    let message = author.send_message(&group_id, "private text");
    let (path, _) = export_bundle(&author, "all.bundle", &[]);

    let bytes = fs::read(&path).unwrap();
    let contains = |needle: &[u8]| bytes.windows(needle.len()).any(|window| window == needle);
    assert!(contains(&encode_text("public text")) && !contains(&encode_text("private text")));
    assert!(!contains(b"private text") && !contains(b"Irrigation"));
    for id in [
        group_id.clone(),
        member.get_user_id(),
        get_string(&message, "log_id"),
    ] {
        assert!(
            !contains(&id.parse::<Hash>().unwrap().0[..8]),
            "the bundle shows {id}"
        );
    }
    let carrier = TestNode::start_relay(&[]);
    assert_ne!(import_bundle(&carrier, &path)["sealed_bytes"], 0);
    assert_eq!(carrier.list_texts(""), ["public text"]);

    assert_eq!(import_bundle(&member, &path)["unlinked_count"], 0);
    assert_eq!(member.list_texts("purpose=posts"), ["public text"]);
    assert_eq!(
        member.list_texts(&format!("group_id={group_id}")),
        ["joined", "private text"]
    );
    assert_eq!(import_bundle(&member, &path)["stored_count"], 0);
}

#[test]
fn bundle_passes_new_epochs_to_members_but_not_to_an_excluded_one() {
    let admin = TestNode::start(&[]);
    let group_id = admin.create_group("Irrigation");
    let [member, first, second] = [(); 3].map(|()| start_offline_member(&admin, &group_id));
    for (excluded, text) in [(&first, "second epoch"), (&second, "third epoch")] {
        admin.delete(&format!(
            "/v1/groups/{group_id}/members/{}",
            excluded.get_user_id()
        ));
        admin.send_message(&group_id, text);
    }
    let (path, _) = export_bundle(&admin, "group.bundle", &["--group", &group_id]);
    let query = format!("author={}", admin.get_user_id());
    assert_eq!(import_bundle(&second, &path)["stored_count"], 0);
    assert!(second.list_texts(&query).is_empty());
    import_bundle(&member, &path);
    assert_eq!(member.list_texts(&query), ["second epoch", "third epoch"]);

    member.send_message(&group_id, "reply");
    import_bundle(&admin, &export_bundle(&member, "reply.bundle", &[]).0);
    assert_eq!(
        admin.list_texts(&format!("author={}", member.get_user_id())),
        ["joined", "reply"]
    );
}

#[test]
fn incremental_bundle_needs_its_predecessor() {
    let (author, follower) = (TestNode::start(&[]), TestNode::start(&[]));
    follower.follow_user(&author);
    let entries = vec![json!({"purpose": "posts", "content": {"text": "x".repeat(1000)}}); 800];
    author.post("/v1/entries/batch", json!({"entries": entries}));
    let (first_path, first_id) = export_bundle(&author, "first.bundle", &[]);
    author.publish_post("later");
    let (second_path, _) = export_bundle(&author, "second.bundle", &["--after", &first_id]);
    assert!(fs::metadata(&second_path).unwrap().len() < 1000);
    assert_eq!(import_bundle(&follower, &second_path)["unlinked_count"], 1);
    import_bundle(&follower, &first_path);
    import_bundle(&follower, &second_path);
    assert_eq!(follower.list_texts(""), author.list_texts(""));
}

#[test]
fn damaged_bundle_is_refused_with_its_cause() {
    let (author, follower) = (TestNode::start(&[]), TestNode::start(&[]));
    follower.follow_user(&author);
    author.publish_post("original");
    let (path, _) = export_bundle(&author, "all.bundle", &[]);
    assert!(
        author
            .run_failing_command(&["bundle", "export", &path])
            .contains("already exists")
    );
    let bytes = fs::read(&path).unwrap();
    let text_index = find_bytes(&bytes, &encode_text("original")).unwrap();
    let alter_byte =
        |index: usize| [&bytes[..index], &[bytes[index] ^ 2], &bytes[index + 1..]].concat();
    for (input, cause) in [
        (Vec::new(), "not a Shardfeed bundle"),
        (alter_byte(16), "format version 3"),
        (alter_byte(52), "above the limit"),
        (alter_byte(text_index), "checksum does not match"),
        (bytes[..text_index].to_vec(), "truncated"),
    ] {
        fs::write(&path, input).unwrap();
        let message = follower.run_failing_command(&["bundle", "import", &path]);
        assert!(
            message.contains(cause),
            "{message:?} does not name {cause:?}"
        );
    }
    assert!(follower.list_texts("").is_empty());
}

#[test]
fn bundle_brings_the_logs_of_members_whom_its_own_operations_add() {
    let founder = TestNode::start(&[]);
    let group_id = founder.create_group("Irrigation");
    let reader = start_offline_member(&founder, &group_id);
    let newcomer = start_offline_member(&founder, &group_id);
    let summary = import_bundle(&reader, &export_bundle(&founder, "all.bundle", &[]).0);
    assert_eq!(
        [&summary["refused_count"], &summary["unlinked_count"]],
        [0, 0]
    );
    let query = format!("author={}", newcomer.get_user_id());
    assert_eq!(reader.list_texts(&query), ["joined"]);
}

#[test]
fn export_names_the_departure_of_an_inviter_with_another_device_and_takes_force() {
    let admin = TestNode::start(&[]);
    let group_id = admin.create_group("Irrigation");
    let member = start_offline_member(&admin, &group_id);
    let mut tablet = start_linked_device(&admin, &admin);
    wait_until("the tablet has joined", || {
        tablet.get("/v1/groups")["groups"][0]["state"] == "member"
    });
    tablet.stop();
    admin.run_json_command(&["group", "leave", &group_id]);
    for (name, options, omitted_ids, member_count) in [
        ("plain.bundle", &[][..], json!([group_id]), 2),
        ("forced.bundle", &["--force"], json!([]), 1),
    ] {
        let path = admin.data_directory().with_file_name(name);
        let path = path.to_str().unwrap();
        let response = admin.run_json_command(&[&["bundle", "export", path], options].concat());
        assert_eq!(response["omitted_departures"], omitted_ids);
        import_bundle(&member, path);
        let view = member.get(&format!("/v1/groups/{group_id}"));
        assert_eq!(view["member_count"], member_count);
    }
}
