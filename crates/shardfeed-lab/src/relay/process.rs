//! A worker's handle to its relay's process.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::{Arc, mpsc};

use anyhow::{Context, anyhow};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use shardfeed_core::{LogId, Topic, UserId};

use super::protocol::{Notification, Output, RelayConfig, Reply, Request, write_line};
use crate::node_view::{EntryPage, LogRange, LogTail, NodeView};

/// A running relay. Its process exits when the last handle is dropped.
#[derive(Debug, Clone)]
pub(crate) struct RelayProcess {
    process_id: Pid,
    pipes: Arc<Mutex<Pipes>>,
}

#[derive(Debug)]
struct Pipes {
    child: Child,
    requests: ChildStdin,
    replies: mpsc::Receiver<Reply>,
}

impl RelayProcess {
    /// Starts the `relay` subcommand of the current executable. `handle_notification` is called
    /// before any later reply is returned.
    pub(crate) fn spawn(
        config: &RelayConfig,
        mut handle_notification: impl FnMut(Notification) + Send + 'static,
    ) -> anyhow::Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .arg("relay")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // The kernel sends SIGHUP to a stopped process whose own group loses its parent.
            .process_group(0)
            .spawn()
            .context("cannot start a relay process")?;
        let mut requests = child.stdin.take().expect("stdin is piped");
        let lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        let (reply_sender, replies) = mpsc::channel();
        std::thread::spawn(move || {
            for output in lines.map_while(|line| serde_json::from_str(&line.ok()?).ok()) {
                match output {
                    Output::Reply(reply) => drop(reply_sender.send(reply)),
                    Output::Notification(notification) => handle_notification(notification),
                }
            }
        });
        write_line(&mut requests, config)?;
        Ok(Self {
            process_id: Pid::from_raw(child.id() as i32),
            pipes: Arc::new(Mutex::new(Pipes {
                child,
                requests,
                replies,
            })),
        })
    }

    fn send_blocking<T: DeserializeOwned>(&self, request: &Request) -> anyhow::Result<T> {
        let mut pipes = self.pipes.lock();
        write_line(&mut pipes.requests, request).context("cannot write to the relay process")?;
        let reply = pipes.replies.recv().context("the relay process ended")?;
        Ok(serde_json::from_str(
            reply.map_err(|message| anyhow!(message))?.get(),
        )?)
    }

    /// Returns the reply to `request`.
    pub(crate) async fn send_request<T: DeserializeOwned + Send + 'static>(
        &self,
        request: Request,
    ) -> anyhow::Result<T> {
        let process = self.clone();
        tokio::task::spawn_blocking(move || process.send_blocking(&request)).await?
    }

    /// Suspends the process until `deadline`.
    pub(crate) async fn pause_until(&self, deadline: tokio::time::Instant) -> anyhow::Result<()> {
        kill(self.process_id, Signal::SIGSTOP)?;
        tokio::time::sleep_until(deadline).await;
        Ok(kill(self.process_id, Signal::SIGCONT)?)
    }

    /// Kills the process, and waits for its exit and its last notification.
    pub(crate) async fn kill(self) -> anyhow::Result<()> {
        tokio::task::spawn_blocking(move || {
            let mut pipes = self.pipes.lock();
            pipes.child.kill()?;
            pipes.child.wait()?;
            pipes.replies.iter().for_each(drop);
            Ok(())
        })
        .await?
    }
}

impl NodeView for RelayProcess {
    fn read_log_tails(&mut self, ranges: &[LogRange]) -> anyhow::Result<Vec<LogTail>> {
        self.send_blocking(&Request::ReadLogTails(ranges.into()))
    }

    fn read_entry_page(&mut self, after: Option<String>) -> anyhow::Result<EntryPage> {
        self.send_blocking(&Request::ReadEntryPage(after))
    }

    fn list_forked_logs(&mut self) -> anyhow::Result<Vec<(UserId, LogId)>> {
        self.send_blocking(&Request::ListForkedLogs)
    }

    fn list_foreign_topics(&mut self, allowed: &[Topic]) -> anyhow::Result<Vec<Topic>> {
        self.send_blocking(&Request::ListForeignTopics(allowed.into()))
    }
}
