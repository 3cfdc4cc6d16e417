//! Validation of responses against the OpenAPI document.

use std::sync::LazyLock;

use boon::{Compiler, Draft, SchemaIndex, Schemas};
use serde_json::Value;
use shardfeed_cli::Method;

const DOCUMENT_URL: &str = "urn:shardfeed:openapi";

/// The JSON response of one operation with one status.
struct Response {
    method: Method,
    path_template: String,
    /// A status code, or `default` for errors.
    status: String,
    schema: SchemaIndex,
}

static RESPONSES: LazyLock<(Schemas, Vec<Response>)> = LazyLock::new(|| {
    let document = serde_json::to_value(shardfeed_api::create_document()).unwrap();
    let (mut schemas, mut responses) = (Schemas::new(), Vec::new());
    let mut compiler = Compiler::new();
    compiler.set_default_draft(Draft::V2020_12);
    compiler
        .add_resource(DOCUMENT_URL, document.clone())
        .unwrap();
    for (method, path, operation) in list_operations(&document) {
        for (status, response) in operation["responses"].as_object().unwrap() {
            if let Some(reference) =
                response["content"]["application/json"]["schema"]["$ref"].as_str()
            {
                let location = format!("{DOCUMENT_URL}{reference}");
                responses.push(Response {
                    method: method.clone(),
                    path_template: path.clone(),
                    status: status.clone(),
                    schema: compiler.compile(&location, &mut schemas).unwrap(),
                });
            }
        }
    }
    // A literal segment takes precedence over a parameter, as in the router.
    responses.sort_by_key(|response| response.path_template.matches('{').count());
    (schemas, responses)
});

/// Returns the method, path and definition of every operation.
pub fn list_operations(document: &Value) -> Vec<(Method, &String, &Value)> {
    let mut operations = Vec::new();
    for (path, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            operations.push((method.to_uppercase().parse().unwrap(), path, operation));
        }
    }
    assert!(operations.len() > 20);
    operations
}

fn matches_template(path: &str, template: &str) -> bool {
    let segments = path.split('?').next().unwrap().split('/');
    segments.clone().count() == template.split('/').count()
        && segments
            .zip(template.split('/'))
            .all(|(segment, expected)| segment == expected || expected.starts_with('{'))
}

/// Asserts that `body` satisfies the schema of its operation and `status`.
#[track_caller]
pub fn assert_documented(method: &Method, path: &str, status: &str, body: &Value) {
    // An earlier release has another schema.
    if path == "/openapi.json" || std::env::var_os("SHARDFEED_TEST_RELEASE_NAME").is_some() {
        return;
    }
    let (schemas, responses) = &*RESPONSES;
    let response = responses.iter().find(|response| {
        response.method == method
            && response.status == status
            && matches_template(path, &response.path_template)
    });
    let Some(response) = response else {
        panic!("{method} {path} has no JSON schema for status {status}");
    };
    if let Err(error) = schemas.validate(body, response.schema) {
        panic!("{method} {path} violates its schema: {error:#}\n{body}");
    }
}
