//! The HTTP API of a single node.

use std::{
    collections::BTreeSet,
    io::{self, BufRead, BufReader},
};

use serde_json::{Value, json};
use shardfeed_cli::{Client, ClientError, Endpoint, Method, read_json};

use crate::harness::{TestNode, assert_refused, get_string, list_operations, wait_until};

fn create_batch(entry_count: usize) -> Value {
    let entries = (0..entry_count)
        .map(|index| json!({"purpose": "posts", "content": {"text": index.to_string()}}));
    json!({"entries": entries.collect::<Value>()})
}

fn post_text(node: &TestNode, path: &str, body: &str) -> Result<Value, ClientError> {
    node.client()
        .send(Method::POST, path, None, body)
        .and_then(read_json)
}

#[test]
fn every_operation_requires_the_token() {
    let node = TestNode::start(&[]);
    let document = node.get("/openapi.json");
    let endpoint = node.client().endpoint();
    for token in ["", "incorrect", &endpoint.token[1..]] {
        let client = Client::new(Endpoint {
            token: token.to_owned(),
            ..endpoint.clone()
        });
        assert_refused(client.get("/openapi.json"), 401);
        for (method, path, _) in list_operations(&document) {
            assert_refused(
                client
                    .send(method, &path.replace(['{', '}'], ""), None, ())
                    .and_then(read_json),
                401,
            );
        }
    }
}

#[test]
fn openapi_document_is_consistent() {
    let document = TestNode::start(&[]).get("/openapi.json");
    let mut operation_ids = BTreeSet::new();
    for (method, path, operation) in list_operations(&document) {
        assert!(
            operation_ids.insert(get_string(operation, "operationId")),
            "{method} {path} repeats an operationId"
        );
        let parameters = operation["parameters"].as_array().into_iter().flatten();
        let parameter_count = parameters
            .filter(|parameter| parameter["in"] == "path")
            .count();
        assert_eq!(
            parameter_count,
            path.matches('{').count(),
            "path parameters of {method} {path}"
        );
    }
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(
            document["components"]["schemas"][name].is_object(),
            "schema {name} is undefined"
        );
    }
}

#[test]
fn invalid_bodies_are_refused_with_their_cause() {
    let node = TestNode::start(&[]);
    let nested = format!(
        r#"{{"purpose":"posts","content":{{"a":{}{}}}}}"#,
        "[".repeat(20_000),
        "]".repeat(20_000)
    );
    let oversized =
        json!({"purpose": "posts", "content": {"text": "a".repeat(1 << 20)}}).to_string();
    for (body, status, cause) in [
        ("[]", 400, "JSON object"),
        (r#"{"purpose":"posts""#, 400, "EOF"),
        (r#"{"purpose":"posts"}"#, 400, "content"),
        (r#"{"content":{}}"#, 400, "purpose"),
        (r#"{"purpose":7,"content":{}}"#, 400, "purpose"),
        (
            r#"{"purpose":"posts","content":"text"}"#,
            400,
            "JSON object",
        ),
        (r#"{"purpose":"posts","content":{}} {}"#, 400, "trailing"),
        (
            r#"{"purpose":"posts","groupId":"a","content":{}}"#,
            400,
            "groupId",
        ),
        (r#"{"group_id":"abc","content":{}}"#, 400, "group_id"),
        (&nested, 413, "nested"),
        (&oversized, 413, "limit"),
        (&" ".repeat((32 << 20) + 1), 413, "request body"),
    ] {
        let message = assert_refused(post_text(&node, "/v1/entries", body), status);
        assert!(
            message.contains(cause),
            "{message:?} does not contain {cause:?}"
        );
    }
    assert_eq!(node.get("/v1/status")["entry_count"], 0);
}

#[test]
fn invalid_paths_and_queries_are_refused_with_their_cause() {
    let node = TestNode::start(&[]);
    for (path, status, cause) in [
        ("/v1/entries?limit=0", 400, "limit"),
        ("/v1/entries?limit=1001", 400, "limit"),
        ("/v1/entries?limit=many", 400, "limit"),
        ("/v1/entries?after=%FF", 400, "after"),
        ("/v1/entries?author=mei", 400, "author"),
        ("/v1/groups/abc/members", 400, "group_id"),
        ("/v1/entry", 404, "/v1/entry"),
        ("/v1/groups/join", 405, "GET"),
    ] {
        let message = assert_refused(node.client().get(path), status);
        assert!(
            message.contains(cause),
            "{message:?} does not contain {cause:?}"
        );
    }
}

#[test]
fn requests_beyond_the_concurrency_limit_are_refused() {
    let node = TestNode::start(&[]);
    // Each request stays in progress because its body never arrives.
    let start_request = |_| node.start_raw_request("POST /v1/entries", "Content-Length: 1");
    let mut streams: Vec<_> = (0..512).map(start_request).collect();
    wait_until("a request is refused", || {
        streams.push(start_request(0));
        matches!(
            node.client().get("/v1/status"),
            Err(ClientError::Api { status: 429, .. })
        )
    });
    drop(streams);
    wait_until("requests are accepted again", || {
        node.client().get("/v1/status").is_ok()
    });
}

#[test]
fn batch_is_stored_completely_or_not_at_all() {
    let node = TestNode::start(&[]);
    let mut batch = create_batch(3);
    batch["entries"][2]["content"] = json!("not an object");
    assert_refused(node.client().post("/v1/entries/batch", &batch), 400);
    assert_refused(
        node.client().post("/v1/entries/batch", &create_batch(1001)),
        413,
    );
    assert!(node.list_texts("purpose=posts").is_empty());

    node.post("/v1/entries/batch", create_batch(1000));
    node.publish_post("1000");
    let expected: Vec<_> = (0..=1000).map(|index| index.to_string()).collect();
    assert_eq!(node.list_texts("purpose=posts"), expected);
}

#[test]
fn next_is_null_on_a_full_last_page() {
    let node = TestNode::start(&[]);
    node.post("/v1/entries/batch", create_batch(4));
    let next = get_string(&node.get("/v1/entries?limit=2"), "next");
    let page = node.get(&format!("/v1/entries?limit=2&after={next}"));
    assert_eq!(page["entries"][1]["content"]["text"], "3");
    assert_eq!(page.get("next"), Some(&Value::Null));
}

#[test]
fn event_stream_reports_entries_and_ends_on_shutdown() {
    let mut node = TestNode::start(&[]);
    let stream = node
        .client()
        .send(Method::GET, "/v1/events", None, ())
        .unwrap();
    let mut events = BufReader::new(stream)
        .lines()
        .filter_map(|line| line.unwrap().strip_prefix("data: ")?.parse::<Value>().ok());
    assert_eq!(events.next().unwrap()["type"], "reset");
    node.publish_post("hello");
    let event = events.find(|event| event["type"] == "entries").unwrap();
    assert_eq!(event["author"], node.get_user_id());
    assert!(node.stop().success());
    events.for_each(drop);
    assert!(!node.read_log().contains("aborting"));
}

#[test]
fn content_is_returned_byte_for_byte() {
    let node = TestNode::start(&[]);
    let content = r#"{"z":12345678901234567890123,"a":"茶\u0000"}"#;
    node.run_json_command(&["post", "--content", content]);
    let response = node
        .client()
        .send(Method::GET, "/v1/entries", None, ())
        .unwrap();
    assert!(io::read_to_string(response).unwrap().contains(content));
}
