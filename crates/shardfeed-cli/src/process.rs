//! `shardfeed run` as a child process, used by the demo and the tests.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus, Stdio},
    thread,
    time::{Duration, Instant},
};

use crate::{Client, Endpoint};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// A node process did not become ready.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum SpawnError {
    /// The process or its log file could not be created.
    #[error("cannot spawn the node process")]
    Io(#[from] io::Error),
    /// The process exited before it wrote `api.json`.
    #[error("the node exited during start-up with {status}:\n{log}")]
    Exited {
        /// The exit status.
        status: ExitStatus,
        /// The contents of the log file.
        log: String,
    },
    /// The process did not write `api.json` in time.
    #[error("the node was not ready within {START_TIMEOUT:?}; its log is {log_path:?}")]
    Timeout {
        /// The log file.
        log_path: PathBuf,
    },
}

/// A child process that is killed on drop.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        // Both calls fail only if the process has already been reaped.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A running node process. Dropping it kills the process.
pub struct NodeProcess {
    child: ChildGuard,
    client: Client,
}

impl NodeProcess {
    /// Runs `executable run --data-dir DATA_DIRECTORY ARGUMENTS`, appends its output to `log_path`
    /// and waits until it is ready.
    pub fn spawn(
        executable: &Path,
        data_directory: &Path,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
        log_path: &Path,
    ) -> Result<Self, SpawnError> {
        Self::spawn_command(
            Command::new(executable),
            data_directory,
            arguments,
            log_path,
        )
    }

    /// Like [`Self::spawn`], with the executable and the environment of `command`.
    pub fn spawn_command(
        mut command: Command,
        data_directory: &Path,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
        log_path: &Path,
    ) -> Result<Self, SpawnError> {
        Endpoint::withdraw_file(data_directory)?;
        let log = File::options().create(true).append(true).open(log_path)?;
        // The pipe closes when this process ends for any reason, so no node is orphaned.
        let child = command
            .args(["run", "--exit-on-stdin-close", "--data-dir"])
            .arg(data_directory)
            .args(arguments)
            .stdin(Stdio::piped())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        let mut child = ChildGuard(child);
        let endpoint = poll_until(START_TIMEOUT, || match child.0.try_wait() {
            Ok(None) => Endpoint::read(data_directory).ok().map(Ok),
            Ok(Some(status)) => {
                let log = fs::read_to_string(log_path).unwrap_or_default();
                Some(Err(SpawnError::Exited { status, log }))
            }
            Err(error) => Some(Err(error.into())),
        })
        .ok_or_else(|| SpawnError::Timeout {
            log_path: log_path.to_owned(),
        })??;
        Ok(Self {
            child,
            client: Client::new(endpoint),
        })
    }

    /// Returns a client for the node's API.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Returns the process id.
    pub fn id(&self) -> u32 {
        self.child.0.id()
    }

    /// Returns the exit status if the process has exited.
    pub fn try_wait(&mut self) -> io::Result<Option<ExitStatus>> {
        self.child.0.try_wait()
    }

    /// Shuts the node down cleanly and returns its exit status.
    pub fn stop(mut self) -> io::Result<ExitStatus> {
        drop(self.child.0.stdin.take());
        self.child.0.wait()
    }
}

/// Calls `poll` until it returns a value, or returns `None` after `timeout`.
pub fn poll_until<T>(timeout: Duration, mut poll: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + timeout;
    loop {
        let value = poll();
        if value.is_some() || Instant::now() >= deadline {
            return value;
        }
        thread::sleep(POLL_INTERVAL);
    }
}
