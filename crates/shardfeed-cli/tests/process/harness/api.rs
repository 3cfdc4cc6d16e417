//! Calls to a test node's HTTP API.

use std::{io::Write, net::TcpStream};

use serde_json::{Value, json};
use shardfeed_cli::{Client, ClientError, Method, poll_until};

use super::{TestNode, WAIT_TIMEOUT, assert_documented, get_string, wait_until};

#[track_caller]
fn validate_response(method: Method, path: &str, result: Result<Value, ClientError>) -> Value {
    let response = result.expect(path);
    assert_documented(&method, path, "200", &response);
    response
}

impl TestNode {
    /// Returns the API client, for calls that may fail.
    pub fn client(&self) -> &Client {
        self.process().client()
    }

    /// Sends the head of an authorized request, with one more `header`, on a new connection.
    pub fn start_raw_request(&self, method_and_path: &str, header: &str) -> TcpStream {
        let endpoint = self.client().endpoint();
        let mut stream = TcpStream::connect(endpoint.url.trim_start_matches("http://")).unwrap();
        let headers = format!(
            "Host: localhost\r\nConnection: close\r\nAuthorization: Bearer {}",
            endpoint.token
        );
        write!(
            stream,
            "{method_and_path} HTTP/1.1\r\n{headers}\r\n{header}\r\n\r\n"
        )
        .unwrap();
        stream
    }

    /// Sends a GET request that must succeed.
    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        validate_response(Method::GET, path, self.client().get(path))
    }

    /// Sends a POST request that must succeed.
    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Value {
        validate_response(Method::POST, path, self.client().post(path, &body))
    }

    /// Sends a PUT request that must succeed.
    #[track_caller]
    pub fn put(&self, path: &str, body: Value) -> Value {
        validate_response(Method::PUT, path, self.client().put(path, &body))
    }

    /// Sends a DELETE request that must succeed.
    #[track_caller]
    pub fn delete(&self, path: &str) -> Value {
        validate_response(Method::DELETE, path, self.client().delete(path))
    }

    /// Returns the items under `key` from every page of a list.
    #[track_caller]
    pub fn list_all(&self, path: &str, key: &str) -> Vec<Value> {
        // `get` validates the first page against its schema.
        self.get(path);
        self.client().list_all(path, key).expect(path)
    }

    /// Returns the node's user id.
    pub fn get_user_id(&self) -> String {
        get_string(&self.get("/v1/status"), "user_id")
    }

    /// Returns the node's device id.
    pub fn get_device_id(&self) -> String {
        get_string(&self.get("/v1/status"), "device_id")
    }

    /// Follows every public purpose of the user of `author`.
    pub fn follow_user(&self, author: &Self) {
        self.put(&format!("/v1/follows/{}", author.get_user_id()), json!({}));
    }

    /// Publishes a public post.
    #[track_caller]
    pub fn publish_post(&self, text: &str) -> Value {
        self.post(
            "/v1/entries",
            json!({"purpose": "posts", "content": {"text": text}}),
        )
    }

    /// Publishes a group message.
    #[track_caller]
    pub fn send_message(&self, group_id: &str, text: &str) -> Value {
        self.post(
            "/v1/entries",
            json!({"group_id": group_id, "content": {"text": text}}),
        )
    }

    /// Creates a group and returns its id.
    pub fn create_group(&self, name: &str) -> String {
        get_string(&self.post("/v1/groups", json!({"name": name})), "group_id")
    }

    /// Invites the user of `invitee` and returns the invite code.
    pub fn invite_user(&self, group_id: &str, invitee: &Self) -> String {
        let body = json!({"user_id": invitee.get_user_id()});
        get_string(
            &self.post(&format!("/v1/groups/{group_id}/members"), body),
            "invite_code",
        )
    }

    /// Invites `invitee`, joins by code and waits until it is a member.
    pub fn add_member(&self, group_id: &str, invitee: &Self) {
        invitee.post(
            "/v1/groups/join",
            json!({"invite_code": self.invite_user(group_id, invitee)}),
        );
        invitee.wait_for_group_state(group_id, "member");
    }

    /// Waits until the node lists `group_id` in `state`.
    #[track_caller]
    pub fn wait_for_group_state(&self, group_id: &str, state: &str) {
        wait_until(&format!("the state of group {group_id} is {state}"), || {
            let groups = self.list_all("/v1/groups", "groups");
            groups
                .iter()
                .any(|group| group["group_id"] == group_id && group["state"] == state)
        });
    }

    /// Returns `content.text` of the entries that match `query`, such as `purpose=posts`.
    pub fn list_texts(&self, query: &str) -> Vec<String> {
        let entries = self.list_all(&format!("/v1/entries?{query}"), "entries");
        entries
            .iter()
            .filter_map(|entry| entry["content"]["text"].as_str().map(str::to_owned))
            .collect()
    }

    /// Waits until the entries that match `query` have exactly the `expected` texts, in any order.
    #[track_caller]
    pub fn wait_for_texts(&self, query: &str, expected: &[&str]) {
        let mut expected = expected.to_vec();
        expected.sort_unstable();
        let mut actual = Vec::new();
        poll_until(WAIT_TIMEOUT, || {
            actual = self.list_texts(query);
            actual.sort_unstable();
            (actual == expected).then_some(())
        });
        assert_eq!(
            actual, expected,
            "entries matching {query:?} after {WAIT_TIMEOUT:?}"
        );
    }

    /// Waits until at least `peer_count` peers are connected and synced.
    #[track_caller]
    pub fn wait_for_sync(&self, peer_count: usize) {
        wait_until(&format!("{peer_count} peers are synced"), || {
            let status = self.get("/v1/status");
            let peers = status["peers"].as_array().unwrap().iter();
            peers.filter(|peer| peer["synced"] == true).count() >= peer_count
        });
    }
}
