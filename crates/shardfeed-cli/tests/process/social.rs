//! Notifications, threads, the search for people and resumable lists, through the command line.

use serde_json::{Value, json};

use crate::harness::{TestNode, get_string, wait_until};

fn list_field(items: &Value, pointer: &str) -> Vec<Value> {
    let items = items.as_array().unwrap().iter();
    items
        .map(|item| item.pointer(pointer).unwrap().clone())
        .collect()
}

#[test]
fn a_new_member_finds_follows_and_answers_a_neighbour() {
    let relay = TestNode::start_relay(&[]);
    let [author, member] = [(); 2].map(|()| TestNode::start_device(&[&relay]));
    author.post(
        "/v1/entries",
        json!({"purpose": "profile", "content": {"name": "阿梅"}}),
    );
    let post_id = get_string(&author.publish_post("post"), "entry_id");
    relay.wait_for_texts("purpose=posts", &["post"]);
    member.wait_for_sync(1);
    let people = member.run_json_command(&["people", "梅"]);
    assert_eq!(people["includes_relay"], true);
    let user_id = get_string(&people["people"][0], "user_id");
    let (start, end) = user_id.split_at(20);
    member.run_text_command(&[
        "follow",
        &format!("http://127.0.0.1:7656/#/users/{start} {end}。"),
    ]);
    member.wait_for_texts("purpose=posts", &["post"]);
    let list_notifications =
        || author.run_json_command(&["notifications"])["notifications"].clone();
    wait_until("the follow arrives", || {
        list_notifications()[0]["kind"] == "follow"
    });

    author.run_text_command(&["notifications", "--mark-read"]);
    let content = json!({"text": "reply", "reply_to": post_id}).to_string();
    let reply_id = member.run_text_command(&["post", "--content", &content]);
    wait_until("the reply arrives", || {
        list_notifications()[0]["entry_id"] == reply_id
    });
    assert_eq!(
        list_field(&list_notifications(), "/is_unread"),
        [true, false]
    );
    let first_page = author.get("/v1/notifications?limit=1");
    let last_page = author.get(&format!(
        "/v1/notifications?after={}",
        get_string(&first_page, "next")
    ));
    assert_eq!(list_field(&last_page["notifications"], "/kind"), ["follow"]);
    let thread = author.run_json_command(&["thread", &reply_id]);
    assert_eq!(list_field(&thread["ancestors"], "/entry_id"), [post_id]);
    assert!(
        author
            .run_failing_command(&["follow", &user_id])
            .contains("own user")
    );
}

#[test]
fn a_timeline_starts_at_any_entry_in_either_direction() {
    let node = TestNode::start(&[]);
    let entry_ids =
        ["0", "1", "2", "3"].map(|text| get_string(&node.publish_post(text), "entry_id"));
    for (order, expected) in [("newest", vec!["2", "1", "0"]), ("oldest", vec!["2", "3"])] {
        for filter in [String::new(), format!("&author={}", node.get_user_id())] {
            let page = node.get(&format!(
                "/v1/timeline?from={}&order={order}{filter}",
                entry_ids[2]
            ));
            assert_eq!(list_field(&page["entries"], "/content/text"), expected);
        }
    }
}

#[test]
fn a_bot_resumes_with_what_arrived_since_even_if_it_is_older() {
    let mut bot = TestNode::start(&[]);
    let writer = TestNode::start_device(&[&bot]);
    let group_id = bot.create_group("growers");
    bot.add_member(&group_id, &writer);
    bot.kill();
    writer.send_message(&group_id, "delayed");
    writer.pause();
    bot.restart();
    let last_id = get_string(&bot.send_message(&group_id, "seen"), "entry_id");
    let path = format!("/v1/entries?group_id={group_id}&order=arrival");
    let resume = get_string(&bot.get(&path), "resume");
    writer.resume();
    bot.wait_for_texts(&format!("group_id={group_id}"), &["delayed", "seen"]);
    for after in [last_id, resume] {
        let page = bot.get(&format!("{path}&after={after}"));
        assert_eq!(list_field(&page["entries"], "/content/text"), ["delayed"]);
        let empty_page = bot.get(&format!("{path}&after={}", get_string(&page, "resume")));
        assert_eq!(
            (&empty_page["entries"], &empty_page["resume"]),
            (&json!([]), &page["resume"])
        );
    }
}

#[test]
fn a_bot_resumes_within_a_page_and_learns_of_a_deletion() {
    let bot = TestNode::start(&[]);
    let writer = TestNode::start_device(&[&bot]);
    let group_id = bot.create_group("growers");
    bot.add_member(&group_id, &writer);
    let entry_id = get_string(&writer.send_message(&group_id, "deleted"), "entry_id");
    writer.send_message(&group_id, "kept");
    let filter = format!("group_id={group_id}");
    bot.wait_for_texts(&filter, &["deleted", "kept"]);
    let path = format!("/v1/entries?{filter}&order=arrival");
    let resume = get_string(&bot.get(&path)["entries"][0], "resume");
    writer.delete(&format!("/v1/entries/{entry_id}"));
    bot.wait_for_texts(&filter, &["kept"]);
    for after in [&resume, &entry_id] {
        let page = bot.get(&format!("{path}&after={after}"));
        assert_eq!(list_field(&page["entries"], "/content/text"), ["kept"]);
        assert_eq!(
            list_field(&page["deletions"], "/entry_id"),
            [entry_id.as_str()]
        );
    }
    let output = bot.run_text_command(&["entries", "--order", "arrival", "--after", &resume]);
    assert!(
        output.contains(&format!("Deleted: entry {entry_id}")),
        "{output}"
    );
}
