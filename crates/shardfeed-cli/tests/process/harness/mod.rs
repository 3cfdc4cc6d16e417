//! Runs `shardfeed` processes on loopback and drives them through the HTTP API and the CLI.

mod api;
mod commands;
mod schema;

use std::{
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitStatus,
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use shardfeed_cli::{ClientError, LinkState, NodeProcess, Proxy, SpawnError, poll_until};
use tempfile::TempDir;

pub use self::schema::{assert_documented, list_operations};

/// The path of the binary under test. `SHARDFEED_TEST_EXECUTABLE` overrides it at compile time.
pub const EXECUTABLE: &str = match option_env!("SHARDFEED_TEST_EXECUTABLE") {
    Some(path) => path,
    None => env!("CARGO_BIN_EXE_shardfeed"),
};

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

/// Returns the bytes that a post with `text` has in a store, and that a message has before it is sealed.
pub fn encode_text(text: &str) -> Vec<u8> {
    let content = serde_json::json!({"text": text}).to_string().into_bytes();
    shardfeed_compression::compress_content(&content).unwrap_or(content)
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
    /// The further environment variables of later starts.
    pub environment: Vec<(&'static str, &'static str)>,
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
            environment: Vec::new(),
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
        let mut command = std::process::Command::new(EXECUTABLE);
        command.envs(self.environment.iter().copied());
        let process = NodeProcess::spawn_command(
            command,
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
