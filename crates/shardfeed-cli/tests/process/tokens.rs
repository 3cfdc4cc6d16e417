//! A limited token opens its own calls and no other.

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};
use shardfeed_cli::{Client, ClientError, Endpoint, Method};

use crate::harness::{TestNode, assert_refused, get_string, list_operations};

fn create_client(node: &TestNode, arguments: &[&str]) -> Client {
    let response = node.run_json_command(&[&["token", "create"], arguments].concat());
    Client::new(Endpoint {
        token: get_string(&response, "token"),
        ..node.client().endpoint().clone()
    })
}

/// Lists the operations that `client` is not refused with 403, when every id is `group_id`.
fn list_open_operations(node: &TestNode, client: &Client, group_id: &str) -> Vec<String> {
    let mut names = Vec::new();
    for (method, template, _) in list_operations(&node.get("/openapi.json")) {
        let segments = template.split('/').map(|part| {
            if part.starts_with('{') {
                group_id
            } else {
                part
            }
        });
        let path = format!("{}?group_id={group_id}", Vec::from_iter(segments).join("/"));
        let body = json!({"group_id": group_id, "content": {"text": "bot"}}).to_string();
        if !matches!(
            client.send(method.clone(), &path, None, body),
            Err(ClientError::Api { status: 403, .. })
        ) {
            names.push(format!("{method} {template}"));
        }
    }
    names.sort();
    names
}

#[test]
fn tokens_open_only_the_metrics_or_one_group_until_they_are_deleted() {
    let mut node = TestNode::start(&[]);
    let [own_id, other_id] = ["own", "other"].map(|name| node.create_group(name));
    let metrics = create_client(&node, &["prometheus"]);
    let bot = create_client(&node, &["机器人", "--group", &own_id]);
    let secret_id = get_string(&node.send_message(&other_id, "secret"), "entry_id");
    let start = bot
        .get(&format!("/v1/entries?group_id={own_id}&order=arrival"))
        .unwrap();
    assert_eq!(
        list_open_operations(&node, &metrics, &own_id),
        ["GET /metrics"]
    );
    assert_eq!(
        list_open_operations(&node, &bot, &other_id),
        ["GET /v1/events"]
    );
    assert_eq!(
        list_open_operations(&node, &bot, &own_id),
        [
            "GET /v1/entries",
            "GET /v1/events",
            "GET /v1/groups/{group_id}",
            "GET /v1/groups/{group_id}/members",
            "GET /v1/timeline",
            "POST /v1/entries",
        ]
    );
    assert_refused(bot.get("/v1/entries"), 403);
    assert_refused(
        bot.get(&format!(
            "/v1/entries?group_id={own_id}&group_id={other_id}"
        )),
        403,
    );
    assert_refused(bot.post("/v1/entries", &json!([own_id, null, {}])), 403);
    assert_refused(
        bot.post("/v1/entries", &json!({"purpose": "posts", "content": {}})),
        403,
    );

    // A reference to another group's message resolves to nothing.
    let events = BufReader::new(bot.send(Method::GET, "/v1/events", None, ()).unwrap());
    node.send_message(&other_id, "another secret");
    let content = json!({"text": "quote", "quote": secret_id, "reply_to": secret_id});
    bot.post(
        "/v1/entries",
        &json!({"group_id": own_id, "content": content}),
    )
    .unwrap();
    let timeline = bot.get(&format!("/v1/timeline?group_id={own_id}")).unwrap();
    assert!(!timeline.to_string().contains("secret"), "{timeline}");
    let mut events = events
        .lines()
        .filter_map(|line| line.unwrap().strip_prefix("data:")?.parse::<Value>().ok());
    assert_eq!(events.nth(1).unwrap()["group_id"], *own_id);
    node.delete(&format!("/v1/entries/{secret_id}"));
    let resume = get_string(&start, "resume");
    let page = bot
        .get(&format!(
            "/v1/entries?group_id={own_id}&order=arrival&after={resume}"
        ))
        .unwrap();
    assert_eq!(page["deletions"], json!([]));

    node.run_text_command(&["token", "delete", "机器人"]);
    assert_refused(bot.get(&format!("/v1/groups/{own_id}")), 401);
    node.restart();
    assert!(
        node.run_text_command(&["token", "list"])
            .contains("prometheus")
    );
}

#[test]
fn a_group_token_reads_no_private_remark() {
    let node = TestNode::start(&[]);
    let group_id = node.create_group("own");
    let user_id = TestNode::start(&[]).get_user_id();
    let path = format!("/v1/groups/{group_id}/members");
    node.post(&path, json!({"user_id": user_id}));
    let remark_path = format!("/v1/remarks/{user_id}");
    (node.client().put(&remark_path, &json!({"name": "debtor"}))).unwrap();
    assert!(node.get(&path).to_string().contains("debtor"));
    let bot = create_client(&node, &["bot", "--group", &group_id]);
    let members = bot.get(&path).unwrap().to_string();
    assert!(members.contains(&user_id) && !members.contains("debtor"));
}
