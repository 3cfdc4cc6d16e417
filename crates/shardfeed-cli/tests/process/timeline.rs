//! Search, timelines, deletion and blocks.

use std::fs;

use serde_json::{Value, json};
use shardfeed_cli::append_query;

use crate::harness::{TestNode, assert_refused, encode_text, get_string, wait_until};
use crate::rebuilds::find_bytes;

fn publish_entry(node: &TestNode, purpose: &str, content: Value) -> String {
    get_string(
        &node.post(
            "/v1/entries",
            json!({"purpose": purpose, "content": content}),
        ),
        "entry_id",
    )
}

fn list_texts(node: &TestNode, path: &str) -> Vec<String> {
    node.list_all(path, "entries")
        .iter()
        .map(|entry| get_string(&entry["content"], "text"))
        .collect()
}

fn search_texts(node: &TestNode, query: &str) -> Vec<String> {
    list_texts(
        node,
        &append_query("/v1/search", [("q", Some(query.to_owned()))]),
    )
}

fn is_on_disk(node: &TestNode, text: &str) -> bool {
    fs::read_dir(node.data_directory()).unwrap().any(|file| {
        let content = fs::read(file.unwrap().path()).unwrap_or_default();
        (find_bytes(&content, text.as_bytes()).or(find_bytes(&content, &encode_text(text))))
            .is_some()
    })
}

#[test]
fn search_matches_substrings_and_treats_the_query_as_text() {
    let node = TestNode::start_device(&[]);
    let texts = [
        "明天上午在茶园开会",
        "Ｗｉ－Ｆｉ is DOWN",
        "100% \"sure\" OR not_",
        "abcx xbcd 园茶",
    ];
    for text in texts {
        node.publish_post(text);
    }
    for (query, indexes) in [
        ("茶", &[0, 3][..]),
        ("茶园开", &[0]),
        ("　开会　明天", &[0]),
        ("wi-fi ｄｏｗｎ", &[1]),
        ("%", &[2]),
        ("\"", &[2]),
        ("OR", &[2]),
        ("abcd", &[]),
        ("s*", &[]),
        ("text", &[]),
    ] {
        let expected: Vec<_> = indexes.iter().map(|&index| texts[index]).collect();
        assert_eq!(search_texts(&node, query), expected, "query {query:?}");
    }
    let first = node.run_json_command(&["search", "茶", "--limit", "1"]);
    let second = node.run_json_command(&[
        "search",
        "茶",
        "--limit",
        "1",
        "--after",
        &get_string(&first, "next"),
    ]);
    assert_eq!(
        (&second["entries"][0]["content"]["text"], &second["next"]),
        (&json!(texts[3]), &Value::Null)
    );
    assert_refused(node.client().get("/v1/search?q=%20"), 400);
    assert_refused(node.client().get("/v1/search?q=a&after=xyz"), 400);
}

#[test]
fn timeline_shows_names_reactions_and_delivery() {
    let author = TestNode::start_device(&[]);
    publish_entry(&author, "profile", json!({"name": "茶农"}));
    let post_id = publish_entry(&author, "posts", json!({"text": "harvest"}));
    let get_post = |node: &TestNode| node.get("/v1/timeline")["entries"][0].clone();
    assert_eq!(get_post(&author)["stored_elsewhere"], false);

    let reader = TestNode::start_device(&[&author]);
    reader.follow_user(&author);
    author.follow_user(&reader);
    publish_entry(
        &reader,
        "posts",
        json!({"text": "when?", "reply_to": post_id}),
    );
    let like_id = publish_entry(&reader, "likes", json!({"target": post_id}));
    for node in [&author, &reader] {
        wait_until("the post has its name, reactions and receipt", || {
            let post = get_post(node);
            post["author_name"] == "茶农"
                && post["like_count"] == 1
                && post["reply_count"] == 1
                && post["stored_elsewhere"] == true
        });
    }
    assert_eq!(get_post(&reader)["own_like_id"], like_id);
    assert_eq!(list_texts(&author, "/v1/timeline"), ["harvest"]);
    assert_eq!(
        list_texts(&author, &format!("/v1/timeline?reply_to={post_id}")),
        ["when?"]
    );
    reader.run_json_command(&["delete", &like_id]);
    wait_until("the like is withdrawn", || {
        get_post(&author)["like_count"] == 0
    });
}

#[test]
fn deletion_erases_the_payload_everywhere_and_keeps_the_chain() {
    const DELETED_TEXT: &str = "posted-by-mistake";
    let relay = TestNode::start_relay(&[]);
    let [author, follower, late_follower] = [(); 3].map(|()| TestNode::start_device(&[&relay]));
    follower.follow_user(&author);
    let [_, deleted, _] = ["before", DELETED_TEXT, "after"].map(|text| author.publish_post(text));
    follower.wait_for_texts("purpose=posts", &["before", DELETED_TEXT, "after"]);
    assert!(is_on_disk(&relay, DELETED_TEXT));
    let path = format!("/v1/entries/{}", get_string(&deleted, "entry_id"));
    assert_refused(follower.client().delete(&path), 403);

    author.delete(&path);
    for node in [&author, &relay, &follower] {
        node.wait_for_texts("purpose=posts", &["before", "after"]);
        assert!(search_texts(node, "mistake").is_empty());
        assert!(!is_on_disk(node, DELETED_TEXT));
    }
    late_follower.follow_user(&author);
    late_follower.wait_for_texts("purpose=posts", &["before", "after"]);
    assert_refused(author.client().delete(&path), 404);
}

#[test]
fn group_messages_are_searched_counted_and_hidden_by_a_block() {
    let writer = TestNode::start_device(&[]);
    let reader = TestNode::start_device(&[&writer]);
    let group_id = writer.create_group("growers");
    writer.add_member(&group_id, &reader);
    writer.send_message(&group_id, "今晚开会");
    let query = format!("group_id={group_id}");
    reader.wait_for_texts(&query, &["今晚开会"]);
    assert_eq!(search_texts(&reader, "开会"), ["今晚开会"]);
    assert_eq!(writer.get("/v1/unread")["groups"], json!([]));
    assert_eq!(
        reader.get("/v1/unread")["groups"],
        json!([{"group_id": group_id, "unread_count": 1}])
    );
    reader.run_json_command(&["mark-read", &group_id]);
    assert_eq!(reader.get("/v1/unread")["groups"], json!([]));

    reader.run_json_command(&["block", &writer.get_user_id()]);
    assert!(reader.list_texts(&query).is_empty() && search_texts(&reader, "开会").is_empty());
    reader.run_json_command(&["unblock", &writer.get_user_id()]);
    assert_eq!(reader.list_texts(&query), ["今晚开会"]);
}

#[test]
fn closed_log_continues_in_its_successor() {
    let mut author = TestNode::start_device(&[]);
    let follower = TestNode::start_device(&[&author]);
    follower.follow_user(&author);
    let deleted = author.publish_post("deleted");
    let log_id = get_string(&author.publish_post("before"), "log_id");
    let closed = author.run_json_command(&["close-log", &log_id]);
    assert!(
        author
            .run_failing_command(&["close-log", &log_id])
            .contains("is closed")
    );
    author.restart();
    let receipt = author.publish_post("after");
    assert_eq!(
        (&receipt["log_id"], &receipt["sequence"]),
        (&closed["successor_log_id"], &json!(1))
    );
    author.delete(&format!("/v1/entries/{}", get_string(&deleted, "entry_id")));
    follower.wait_for_texts("purpose=posts", &["before", "after"]);
    for log in follower.list_all("/v1/logs", "logs") {
        assert_eq!(log["closed"], log["log_id"] == log_id);
    }
    assert!(
        follower
            .run_failing_command(&["close-log", &log_id])
            .contains("not a public log of this user")
    );
}

#[test]
fn search_and_lookup_cover_entries_that_are_not_indexed() {
    // A relay indexes only one slice per query.
    let node = TestNode::start_relay(&[]);
    let mut expected_ids = Vec::new();
    for _ in 0..7 {
        expected_ids.push(get_string(&node.publish_post("春茶 ＴＥＡ"), "entry_id"));
        let entries = vec![json!({"purpose": "posts", "content": {"text": "other"}}); 1_000];
        node.post("/v1/entries/batch", json!({"entries": entries}));
    }
    node.delete(&format!("/v1/entries/{}", expected_ids.pop().unwrap()));
    for order in ["oldest", "newest"] {
        let page = node.get(&format!("/v1/search?q=tea&order={order}"));
        let entries = page["entries"].as_array().unwrap().iter();
        assert_eq!(
            Vec::from_iter(entries.map(|entry| get_string(entry, "entry_id"))),
            expected_ids
        );
        assert!(page["next"].is_null());
        expected_ids.reverse();
    }
}

#[test]
fn a_block_hides_invitations_until_another_user_repeats_them() {
    let relay = TestNode::start_relay(&[]);
    let [spammer, friend, invitee] = [(); 3].map(|()| TestNode::start_device(&[&relay]));
    let spam_id = spammer.create_group("spam");
    let request = json!({"name": "growers", "members_can_invite": true});
    let group_id = get_string(&spammer.post("/v1/groups", request), "group_id");
    spammer.add_member(&group_id, &friend);
    for id in [&spam_id, &group_id] {
        spammer.invite_user(id, &invitee);
        invitee.wait_for_group_state(id, "invited");
    }
    invitee.put(&format!("/v1/blocks/{}", spammer.get_user_id()), json!({}));
    assert_eq!(invitee.get("/v1/groups")["groups"], json!([]));

    friend.invite_user(&group_id, &invitee);
    invitee.wait_for_group_state(&group_id, "invited");
    assert_eq!(invitee.list_all("/v1/groups", "groups").len(), 1);
}
