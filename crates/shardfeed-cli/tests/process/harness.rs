//! Runs `shardfeed` processes on loopback and drives them through the HTTP API and the CLI.

use std::{
    fs,
    io::Write,
    net::{SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::{Command, ExitStatus, Output},
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use shardfeed_cli::{Client, ClientError, LinkState, NodeProcess, Proxy, SpawnError, poll_until};
use tempfile::TempDir;

/// The path of the binary under test.
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_shardfeed");

/// Twice the 60 s delivery guarantee, to allow for a loaded machine.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Polls `condition`, and panics with `description` after [`WAIT_TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let result = poll_until(WAIT_TIMEOUT, || condition().then_some(()));
    assert!(
        result.is_some(),
        "timed out after {WAIT_TIMEOUT:?} waiting until {description}"
    );
}

/// Returns the string field `key` of `value`.
#[track_caller]
pub fn get_string(value: &Value, key: &str) -> String {
    match value[key].as_str() {
        Some(text) => text.to_owned(),
        None => panic!("no string field {key:?} in {value}"),
    }
}

/// Asserts that the API refused a call with `expected_status`, and returns the error message.
#[track_caller]
pub fn assert_refused(result: Result<Value, ClientError>, expected_status: u16) -> String {
    match result {
        Err(ClientError::Api {
            status,
            message,
            code,
        }) if status == expected_status && code != "unknown" => message,
        other => panic!("expected a JSON error with status {expected_status}, got {other:?}"),
    }
}

/// Recursively copies `source` to `destination`.
pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap() {
        let entry = entry.unwrap();
        let target = destination.join(entry.file_name());
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

/// A node process with a temporary data directory. Its log is printed if the test fails.
pub struct TestNode {
    process: Option<NodeProcess>,
    /// Holds the node's address across restarts, so that no other test can bind it.
    listener: Proxy,
    arguments: Vec<String>,
    directory: TempDir,
}

impl TestNode {
    /// Creates a stopped node that will run with `arguments`.
    pub fn new(arguments: &[&str]) -> Self {
        let listener = Proxy::start(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        listener.set_state(LinkState::Disconnected);
        let directory = TempDir::with_prefix("shardfeed-test-").unwrap();
        let mut node = Self {
            process: None,
            listener,
            arguments: Vec::new(),
            directory,
        };
        node.set_arguments(arguments);
        node
    }

    /// Starts a node with additional `arguments` to `shardfeed run`.
    pub fn start(arguments: &[&str]) -> Self {
        let mut node = Self::new(arguments);
        node.restart();
        node
    }

    /// Starts the first device of a new user, which dials `peers`.
    pub fn start_device(peers: &[&Self]) -> Self {
        Self::start_with_peers(&[], peers)
    }

    /// Starts a relay that dials `peers`.
    pub fn start_relay(peers: &[&Self]) -> Self {
        Self::start_with_peers(&["--relay"], peers)
    }

    /// Starts a node with additional `arguments`, which dials `peers`.
    pub fn start_with_peers(arguments: &[&str], peers: &[&Self]) -> Self {
        let peers: Vec<_> = peers
            .iter()
            .map(|peer| format!("--peer={}", peer.address()))
            .collect();
        let peers: Vec<_> = peers.iter().map(String::as_str).collect();
        Self::start(&[arguments, &peers].concat())
    }

    /// Replaces the arguments for later restarts.
    pub fn set_arguments(&mut self, arguments: &[&str]) {
        self.arguments = arguments.iter().map(ToString::to_string).collect();
    }

    /// Kills the process if it runs, then starts it with the same directory and address.
    #[track_caller]
    pub fn restart(&mut self) {
        if let Err(error) = self.try_restart() {
            panic!("{error}");
        }
    }

    /// Like [`Self::restart`], but returns start-up errors.
    pub fn try_restart(&mut self) -> Result<(), SpawnError> {
        self.kill();
        let defaults = [
            "--no-discovery",
            "--listen=127.0.0.1:0",
            "--api=127.0.0.1:0",
        ];
        let arguments = defaults
            .into_iter()
            .chain(self.arguments.iter().map(String::as_str));
        let process = NodeProcess::spawn(
            EXECUTABLE.as_ref(),
            &self.data_directory(),
            arguments,
            &self.log_path(),
        )?;
        self.listener
            .set_target(process.client().endpoint().listen.parse().unwrap());
        self.listener.set_state(LinkState::Connected);
        self.process = Some(process);
        Ok(())
    }

    /// Ends the process with SIGKILL.
    pub fn kill(&mut self) {
        self.listener.set_state(LinkState::Disconnected);
        self.process = None;
    }

    /// Ends the process with SIGTERM and returns its exit status.
    pub fn stop(&mut self) -> ExitStatus {
        self.send_signal(Signal::TERM);
        let process = self.process.as_mut().unwrap();
        let status = poll_until(WAIT_TIMEOUT, || process.try_wait().unwrap());
        self.kill();
        status.expect("the node did not exit after SIGTERM")
    }

    /// Suspends the process with SIGSTOP.
    pub fn pause(&self) {
        self.send_signal(Signal::STOP);
    }

    /// Resumes the process with SIGCONT.
    pub fn resume(&self) {
        self.send_signal(Signal::CONT);
    }

    fn send_signal(&self, signal: Signal) {
        let pid = Pid::from_raw(self.process().id().try_into().unwrap()).unwrap();
        kill_process(pid, signal).unwrap();
    }

    /// Returns the running process.
    pub fn process(&self) -> &NodeProcess {
        self.process.as_ref().expect("the node is stopped")
    }

    /// Returns the address for `--peer`. It does not change on restart.
    pub fn address(&self) -> String {
        self.listener.address().to_string()
    }

    /// Starts a proxy to this node, to inject faults into the links that dial the proxy.
    pub fn start_proxy(&self) -> Proxy {
        Proxy::start(self.listener.address()).unwrap()
    }

    /// Returns the value of `--data-dir`.
    pub fn data_directory(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    fn log_path(&self) -> PathBuf {
        self.directory.path().join("node.log")
    }

    /// Returns the output of every run of this node.
    pub fn read_log(&self) -> String {
        fs::read_to_string(self.log_path()).unwrap_or_default()
    }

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
        self.client().get(path).expect(path)
    }

    /// Sends a POST request that must succeed.
    #[track_caller]
    pub fn post(&self, path: &str, body: Value) -> Value {
        self.client().post(path, &body).expect(path)
    }

    /// Sends a PUT request that must succeed.
    #[track_caller]
    pub fn put(&self, path: &str, body: Value) -> Value {
        self.client().put(path, &body).expect(path)
    }

    /// Sends a DELETE request that must succeed.
    #[track_caller]
    pub fn delete(&self, path: &str) -> Value {
        self.client().delete(path).expect(path)
    }

    /// Returns the items under `key` from every page of a list.
    #[track_caller]
    pub fn list_all(&self, path: &str, key: &str) -> Vec<Value> {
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

    /// Runs a subcommand against this node.
    pub fn run_command(&self, arguments: &[&str]) -> Output {
        Command::new(EXECUTABLE)
            .arg("--data-dir")
            .arg(self.data_directory())
            .args(arguments)
            .output()
            .unwrap()
    }

    /// Runs a subcommand that must succeed, and returns its output without the final newline.
    #[track_caller]
    pub fn run_text_command(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        assert!(output.status.success(), "{arguments:?}: {output:?}");
        String::from_utf8(output.stdout)
            .unwrap()
            .trim_end()
            .to_owned()
    }

    /// Runs a subcommand that must succeed with `--json`, and parses its output.
    #[track_caller]
    pub fn run_json_command(&self, arguments: &[&str]) -> Value {
        self.run_text_command(&[&["--json"], arguments].concat())
            .parse()
            .unwrap()
    }

    /// Runs a subcommand that must exit with code 1, and returns its standard error.
    #[track_caller]
    pub fn run_failing_command(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        assert_eq!(output.status.code(), Some(1), "{arguments:?}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        if thread::panicking() {
            let log = self.read_log();
            let lines: Vec<_> = log.lines().collect();
            let tail = lines[lines.len().saturating_sub(60)..].join("\n");
            eprintln!(
                "--- log of node {} {:?} ---\n{tail}",
                self.address(),
                self.arguments
            );
        }
        self.kill();
    }
}
