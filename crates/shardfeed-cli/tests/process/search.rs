//! The completeness of searches, and the counts of replies and likes.

use serde_json::{Value, json};
use shardfeed_cli::append_query;

use crate::harness::{TestNode, get_string, wait_until};

fn count_results(node: &TestNode, text: &str) -> usize {
    let path = append_query("/v1/search", [("q", Some(text.to_owned()))]);
    node.client().list_all(&path, "entries").unwrap().len()
}

fn publish_copies(node: &TestNode, entry: Value, count: usize) {
    node.post("/v1/entries/batch", json!({"entries": vec![entry; count]}));
}

/// Makes the term index cover the first 2,000 entries. Each query indexes a slice of a long backlog.
fn index_entries(node: &TestNode) {
    for _ in 0..4 {
        publish_copies(node, json!({"purpose": "filler", "content": {}}), 600);
        node.get("/v1/timeline");
    }
}

#[test]
fn messages_that_were_hidden_during_indexing_are_found_and_counted_once_shown() {
    let node = TestNode::start_device(&[]);
    let group_id = node.create_group("Harvest");
    let question_id = get_string(&node.send_message(&group_id, "question"), "entry_id");
    let reply =
        json!({"group_id": group_id, "content": {"text": "oolong", "reply_to": question_id}});
    let paths = Vec::from_iter((0..40).map(|_| {
        let entry_id = get_string(&node.post("/v1/entries", reply.clone()), "entry_id");
        format!("/v1/groups/{group_id}/hidden/entries/{entry_id}")
    }));
    for path in &paths {
        node.put(path, json!({}));
    }
    index_entries(&node);
    let assert_counts = |expected: usize| {
        assert_eq!(count_results(&node, "oolong"), expected);
        let question = node.get(&format!("/v1/entries/{question_id}"));
        assert_eq!(question["reply_count"], expected);
    };
    assert_counts(0);
    node.delete(&paths[20]);
    assert_counts(1);
    node.put(&paths[20], json!({}));
    assert_counts(0);
}

#[test]
fn repeated_likes_do_not_displace_those_of_other_users() {
    let author = TestNode::start_device(&[]);
    let reader = TestNode::start_device(&[&author]);
    let post_id = get_string(&author.publish_post("post"), "entry_id");
    let like = json!({"purpose": "likes", "content": {"target": post_id, "text": "like"}});
    publish_copies(&author, like.clone(), 999);
    author.follow_user(&reader);
    reader.post("/v1/entries", like);
    author.wait_for_texts(&format!("author={}", reader.get_user_id()), &["like"]);
    index_entries(&author);
    let post = author.get(&format!("/v1/entries/{post_id}"));
    assert_eq!(post["like_count"], 2);
    assert!(post["own_like_id"].is_string());
}

#[test]
fn deleting_a_like_withdraws_the_equal_ones() {
    let node = TestNode::start_device(&[]);
    let post_id = get_string(&node.publish_post("post"), "entry_id");
    let like = json!({"purpose": "likes", "content": {"target": post_id}});
    let likes = [(); 2].map(|()| node.post("/v1/entries", like.clone()));
    node.run_text_command(&["delete", &get_string(&likes[0], "entry_id")]);
    assert_eq!(node.get(&format!("/v1/entries/{post_id}"))["like_count"], 0);
}

#[test]
fn text_is_found_under_any_member_name() {
    let node = TestNode::start_device(&[]);
    let names = ["preview", "target", "author_name", "media_type", "reply_to"];
    for name in names {
        publish_copies(
            &node,
            json!({"purpose": "library", "content": {name: "oolong"}}),
            1,
        );
    }
    assert_eq!(count_results(&node, "oolong"), names.len());
    index_entries(&node);
    assert_eq!(count_results(&node, "oolong"), names.len());
}

#[test]
fn capitals_without_a_simple_lower_case_form_are_folded() {
    let node = TestNode::start_device(&[]);
    node.publish_post("İstanbul izmir STRAẞE");
    index_entries(&node);
    assert_eq!(count_results(&node, "istanbul İZMİR straße"), 1);
}

#[test]
fn a_person_is_found_by_the_end_of_a_long_description() {
    let relay = TestNode::start_relay(&[]);
    let [author, reader] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    let content = json!({"name": "Lan", "about": "tea ".repeat(70) + "beekeeper"});
    author.post(
        "/v1/entries",
        json!({"purpose": "profile", "content": content}),
    );
    let is_found = |text| reader.get(&format!("/v1/people?q={text}"))["people"][0]["name"] == "Lan";
    wait_until("the relay has the profile", || is_found("lan"));
    assert!(is_found("beekeeper"));
}
