//! The subcommands, against nodes that sync through a relay.

use std::fs;

use crate::harness::{TestNode, wait_until};

#[test]
fn post_reaches_a_follower_through_a_relay() {
    let relay = TestNode::start_relay(&[]);
    let mut author = TestNode::start_device(&[&relay]);
    let author_id = author.get_user_id();
    let entry_id = author.run_text_command(&["post", "桥通了"]);
    author.run_text_command(&["post", "--purpose=prices", "not followed"]);
    relay.wait_for_texts("", &["桥通了", "not followed"]);
    author.kill();

    let follower = TestNode::start(&[]);
    follower.run_text_command(&[
        "follow",
        &format!(" {} ", author_id.to_uppercase()),
        "--purpose=posts",
    ]);
    follower.run_text_command(&["peer", "add", &relay.address()]);
    follower.wait_for_sync(1);
    follower.wait_for_texts("", &["桥通了"]);
    assert!(
        follower
            .run_text_command(&["entries"])
            .ends_with(&format!("{entry_id}\n    桥通了"))
    );
    assert!(
        follower
            .run_text_command(&["follows"])
            .ends_with(&format!("{author_id}  posts"))
    );
    assert!(
        follower
            .run_text_command(&["status"])
            .contains(&relay.address())
    );
    assert_eq!(follower.run_text_command(&["forks"]), "No forks.");

    follower.run_text_command(&["peer", "remove", &relay.address()]);
    assert_eq!(follower.run_text_command(&["peer", "list"]), "No peers.");
}

#[test]
fn group_is_created_joined_and_administered() {
    let relay = TestNode::start_relay(&[]);
    let [admin, member] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let member_id = member.get_user_id();
    let group_id = admin.run_text_command(&["group", "create", "茶农"]);
    admin.run_text_command(&["group", "invite", &group_id, &member_id]);
    wait_until("the invitation is listed", || {
        member
            .run_text_command(&["group", "list"])
            .contains("invited")
    });
    assert_eq!(
        member.run_text_command(&["group", "join", &group_id]),
        group_id
    );
    member.wait_for_group_state(&group_id, "member");
    member.run_text_command(&["post", "--group", &group_id, "hello"]);
    admin.wait_for_texts(&format!("group_id={group_id}"), &["hello"]);
    assert!(relay.list_texts("").is_empty());

    assert!(
        member
            .run_failing_command(&["group", "exclude", &group_id, &admin.get_user_id()])
            .contains("forbidden")
    );
    assert!(
        admin
            .run_text_command(&["group", "members", &group_id])
            .contains(&member_id)
    );
    admin.run_text_command(&["group", "exclude", &group_id, &member_id]);
    member.wait_for_group_state(&group_id, "excluded");
}

#[test]
fn batch_file_accepts_a_byte_order_mark_and_crlf() {
    let node = TestNode::start(&[]);
    let path = node.data_directory().with_file_name("batch.jsonl");
    let line = r#"{"purpose": "posts", "content": {"text": "a"}}"#;
    fs::write(&path, format!("\u{feff}{line}\r\n\r\n{line}")).unwrap();
    node.run_text_command(&["post-batch", path.to_str().unwrap()]);
    assert_eq!(node.list_texts(""), ["a", "a"]);
    assert!(
        node.run_text_command(&["entries", "--limit=1"])
            .contains("Next page: --after ")
    );
}

#[test]
fn batch_file_may_be_one_array_and_a_nested_array_names_the_cause() {
    let node = TestNode::start(&[]);
    let path = node.data_directory().with_file_name("batch.json");
    let entry = r#"{"purpose": "posts", "content": {"text": "a"}}"#;
    fs::write(&path, format!("[\n  {entry},\n  {entry}\n]\n")).unwrap();
    node.run_text_command(&["post-batch", path.to_str().unwrap()]);
    fs::write(&path, format!("{entry}\n[{entry}]")).unwrap();
    let output = node.run_command(&["post-batch", path.to_str().unwrap()]);
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.contains("entry 2 of") && message.contains("not a JSON object"));
    assert_eq!(node.list_texts(""), ["a", "a"]);
}
