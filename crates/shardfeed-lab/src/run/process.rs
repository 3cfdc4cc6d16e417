//! Worker processes, and the JSON lines on their standard input and output.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shardfeed_core::codec::decode_value;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::watch;

use super::timeline::{Progress, Stage, Timeline};
use crate::plan::NodeIndex;
use crate::report::Record;

/// The first input line of a worker.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct WorkerConfig {
    /// The scenario as TOML.
    pub(crate) scenario: String,
    pub(crate) stage: Stage,
    pub(crate) nodes: Range<NodeIndex>,
    pub(crate) data_directory: PathBuf,
    pub(crate) listen_address: SocketAddr,
    /// Whether the host can be restarted with `--resume`.
    pub(crate) is_resumable: bool,
    /// Whether the run began before this process.
    pub(crate) is_resumed: bool,
}

impl WorkerConfig {
    /// Returns the file to which the worker writes its [`Record`] before it exits.
    pub(crate) fn get_record_path(&self) -> PathBuf {
        self.data_directory
            .join(format!("process-{}.record", self.nodes.start))
    }
}

/// Reads the first input line of this process.
pub(crate) fn read_config_line<T: DeserializeOwned>() -> anyhow::Result<T> {
    let line = std::io::stdin().lines().next();
    Ok(serde_json::from_str(&line.context(
        "expected a configuration on standard input",
    )??)?)
}

/// A further input line. The worker exits when its input ends.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum WorkerInput {
    /// The first node and the address of every process of the run, sorted by node.
    Addresses(Vec<(NodeIndex, SocketAddr)>),
    Timeline(Timeline),
}

/// An output line.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct WorkerStatus {
    pub(crate) port: u16,
    pub(crate) progress: Progress,
}

/// A running worker. Dropping it kills the process.
#[derive(Debug)]
pub(super) struct WorkerProcess {
    pub(super) config: WorkerConfig,
    child: Child,
    input: ChildStdin,
    status: watch::Receiver<WorkerStatus>,
}

impl WorkerProcess {
    pub(super) async fn spawn(config: WorkerConfig) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .arg("worker")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true);
        let mut child = command.spawn().context("cannot start a worker process")?;
        let input = child.stdin.take().expect("stdin is piped");
        let mut lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        let (status_sender, status) = watch::channel(WorkerStatus::default());
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                if let Ok(status) = serde_json::from_str(&line) {
                    status_sender.send_replace(status);
                }
            }
        });
        let mut process = Self {
            config: config.clone(),
            child,
            input,
            status,
        };
        process.send_line(&config).await?;
        Ok(process)
    }

    pub(super) async fn send_line(&mut self, value: &impl Serialize) -> anyhow::Result<()> {
        let line = serde_json::to_string(value)? + "\n";
        self.input
            .write_all(line.as_bytes())
            .await
            .with_context(|| {
                format!(
                    "cannot write to the process of nodes {:?}",
                    self.config.nodes
                )
            })
    }

    /// Returns the last reported status. Fails if the process has exited.
    pub(super) fn read_status(&mut self) -> anyhow::Result<WorkerStatus> {
        if let Some(exit_status) = self.child.try_wait()? {
            bail!(
                "the process of nodes {:?} ended early: {exit_status}",
                self.config.nodes
            );
        }
        Ok(*self.status.borrow())
    }

    /// Waits for the process to exit and returns its record.
    pub(super) async fn collect_record(mut self) -> anyhow::Result<Record> {
        let exit_status = self.child.wait().await?;
        ensure!(
            exit_status.success(),
            "the process of nodes {:?} failed: {exit_status}",
            self.config.nodes
        );
        Ok(decode_value(&std::fs::read(
            self.config.get_record_path(),
        )?)?)
    }
}
