//! Every operation of the OpenAPI document answers as the document says. The harness also
//! validates each response that any other test receives.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use shardfeed_cli::{ClientError, Method};

use crate::harness::{TestNode, assert_documented, get_string, list_operations};

#[test]
fn the_document_is_printed_without_a_running_node() {
    let printed = TestNode::new(&[]).run_json_command(&["openapi"]);
    assert_eq!(printed, TestNode::start(&[]).get("/openapi.json"));
}

/// Returns a node with a peer, a follow, a post, a file and a group of two, and the values of
/// parameters and fields that refer to them.
fn create_fixture(
    relay: &TestNode,
    member: &TestNode,
) -> (TestNode, BTreeMap<&'static str, Value>) {
    let node = TestNode::start_device(&[relay]);
    node.follow_user(member);
    let group_id = node.create_group("growers");
    node.add_member(&group_id, member);
    member.send_message(&group_id, "message");
    node.wait_for_texts(&format!("group_id={group_id}"), &["message"]);
    let post = node.publish_post("post");
    let blob = node.post("/v1/blobs", json!("file"));
    node.put("/v1/community", json!({"name": "growers"}));
    let values = BTreeMap::from([
        ("address", json!(relay.address())),
        ("blob_id", blob["blob_id"].clone()),
        ("content", json!({})),
        ("device_id", json!(node.get_device_id())),
        ("entries", json!([{"purpose": "posts", "content": {}}])),
        ("entry_id", post["entry_id"].clone()),
        ("group_id", json!(group_id)),
        ("log_id", post["log_id"].clone()),
        ("name", json!("name")),
        (
            "output_directory",
            json!(node.data_directory().join("backup")),
        ),
        ("phrase", node.get("/v1/recovery-phrase")["phrase"].clone()),
        ("q", json!("post")),
        ("user_id", json!(member.get_user_id())),
        ("user_ids", json!([member.get_user_id()])),
    ]);
    (node, values)
}

#[test]
fn every_json_operation_satisfies_its_schema() {
    let relay = TestNode::start_relay(&[]);
    let member = TestNode::start_device(&[&relay]);
    let (node, values) = create_fixture(&relay, &member);
    let document = node.get("/openapi.json");
    let mut operations = list_operations(&document);
    operations.retain(|(.., operation)| {
        operation["responses"]["200"]["content"]["application/json"].is_object()
    });
    // Calls that remove parts of the fixture come last.
    operations.sort_by_key(|(method, path, _)| {
        (
            path.ends_with("/leave-and-delete"),
            path.ends_with("/leave"),
            method == Method::DELETE,
            method != Method::GET,
        )
    });
    let mut success_count = 0;
    for (method, template, operation) in &operations {
        let mut path = format!("{template}?");
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            let name = get_string(parameter, "name");
            let value = values.get(&*name).and_then(Value::as_str).unwrap_or("0");
            if parameter["in"] == "path" {
                path = path.replace(&format!("{{{name}}}"), value);
            } else if parameter["required"] == true {
                path += &format!("{name}={value}&");
            }
        }
        let reference = &operation["requestBody"]["content"]["application/json"]["schema"]["$ref"];
        let required = reference
            .as_str()
            .and_then(|reference| document.pointer(&format!("{}/required", &reference[1..])));
        let names = required.and_then(Value::as_array).into_iter().flatten();
        let body: BTreeMap<_, _> = names
            .filter_map(|name| values.get_key_value(name.as_str()?))
            .collect();
        match node.client().send_json(method.clone(), &path, &body) {
            Ok(response) => {
                assert_documented(method, &path, "200", &response);
                success_count += 1;
            }
            Err(ClientError::Api {
                status: 400..500,
                code,
                message,
            }) => {
                // The fixture lacks only rare objects, such as a forked log.
                assert!(
                    method != Method::GET || template.contains('{'),
                    "{path}: {message}"
                );
                let body = json!({"error": {"code": code, "message": message}});
                assert_documented(method, &path, "default", &body);
            }
            Err(error) => panic!("{method} {path}: {error}"),
        }
    }
    assert!(
        success_count * 2 > operations.len(),
        "only {success_count} of {} operations succeeded",
        operations.len()
    );
}
