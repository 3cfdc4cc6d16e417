//! Node processes that talk through byte-counting TCP proxies on the loopback interface.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use shardfeed_cli::{Client, NodeProcess, Proxy};

const POLL_INTERVAL: Duration = Duration::from_millis(2);
pub(super) const TIMEOUT: Duration = Duration::from_secs(180);
/// Bytes are counted until none has passed for this long, as in the peer drivers.
const IDLE_WINDOW: Duration = Duration::from_secs(1);

/// Runs `operation` on a thread whose child processes are confined to `core_count` cores.
pub(super) fn run_on_cores(
    core_count: NonZeroUsize,
    operation: impl FnOnce() -> Result<()> + Send,
) -> Result<()> {
    // The pool must exist before the restriction, which its threads would inherit.
    rayon::current_num_threads();
    thread::scope(|scope| {
        scope
            .spawn(|| restrict_cores(core_count.get()).and_then(|()| operation()))
            .join()
    })
    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

#[cfg(target_os = "linux")]
fn restrict_cores(core_count: usize) -> Result<()> {
    use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};

    let current_thread = nix::unistd::Pid::from_raw(0);
    let (allowed, mut selected) = (sched_getaffinity(current_thread)?, CpuSet::new());
    for core in (0..CpuSet::count())
        .filter(|core| allowed.is_set(*core) == Ok(true))
        .take(core_count)
    {
        selected.set(core)?;
    }
    Ok(sched_setaffinity(current_thread, &selected)?)
}

#[cfg(not(target_os = "linux"))]
fn restrict_cores(_core_count: usize) -> Result<()> {
    Ok(())
}

/// A `shardfeed run` process. Dropping it kills the process.
pub(super) struct LoopbackNode {
    process: NodeProcess,
    directory: PathBuf,
    is_relay: bool,
    proxies: Vec<Proxy>,
}

impl LoopbackNode {
    pub(super) fn start(directory: &Path) -> Result<Self> {
        Self::spawn_process(directory, false)
    }

    pub(super) fn start_relay(directory: &Path) -> Result<Self> {
        Self::spawn_process(directory, true)
    }

    fn spawn_process(directory: &Path, is_relay: bool) -> Result<Self> {
        let executable = std::env::current_exe()?
            .with_file_name(format!("shardfeed{}", std::env::consts::EXE_SUFFIX));
        let arguments = [
            "--no-discovery",
            "--listen=127.0.0.1:0",
            "--api=127.0.0.1:0",
        ];
        let process = NodeProcess::spawn(
            &executable,
            directory,
            arguments.into_iter().chain(is_relay.then_some("--relay")),
            &directory.with_extension("log"),
        )
        .with_context(|| format!("cannot start {}", executable.display()))?;
        Ok(Self {
            process,
            directory: directory.to_owned(),
            is_relay,
            proxies: Vec::new(),
        })
    }

    pub(super) fn get_client(&self) -> &Client {
        self.process.client()
    }

    /// Shuts the node down cleanly and returns its directory.
    pub(super) fn stop(mut self) -> Result<PathBuf> {
        self.disconnect_peers()?;
        self.process.stop()?;
        Ok(self.directory)
    }

    /// Kills the process and starts another, which holds only what was committed.
    pub(super) fn kill_and_restart(self) -> Result<Self> {
        let (directory, is_relay) = (self.directory.clone(), self.is_relay);
        drop(self);
        Self::spawn_process(&directory, is_relay)
    }

    pub(super) fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.get_client().endpoint().listen.parse()?)
    }

    pub(super) fn connect_peer(&mut self, peer: &Self) -> Result<()> {
        self.connect_address(peer.get_address()?)
    }

    pub(super) fn connect_address(&mut self, address: SocketAddr) -> Result<()> {
        let proxy = Proxy::start(address)?;
        self.get_client()
            .post("/v1/peers", &json!({"address": proxy.address()}))?;
        self.proxies.push(proxy);
        Ok(())
    }

    pub(super) fn disconnect_peers(&mut self) -> Result<()> {
        for proxy in std::mem::take(&mut self.proxies) {
            self.get_client()
                .delete(&format!("/v1/peers/{}", proxy.address()))?;
        }
        Ok(())
    }

    /// The API answers only after a commit, so the entries are durable when this returns.
    pub(super) fn wait_for_entries(&self, entry_count: usize) -> Result<()> {
        self.wait_for_status(|status| status["entry_count"] == entry_count)
            .with_context(|| format!("expected {entry_count} entries"))
    }

    /// Returns the TCP payload of both directions of the links that this node dialled.
    pub(super) fn count_bytes(&self) -> u64 {
        self.proxies.iter().map(Proxy::byte_count).sum()
    }

    /// Waits until the peers are synced and idle. Returns the TCP payload of both directions.
    pub(super) fn count_bytes_until_idle(&self) -> Result<f64> {
        self.wait_for_status(|status| {
            let peers = status["peers"].as_array().into_iter().flatten();
            peers.filter(|peer| peer["synced"] == true).count() >= self.proxies.len()
        })?;
        let start = Instant::now();
        // The window starts at the last byte. Whole windows in a row would reach the choice of a parent,
        // 2 s after the link came up, whenever the session's last message follows the status.
        let (mut byte_count, mut changed_at) = (self.count_bytes(), start);
        loop {
            thread::sleep(POLL_INTERVAL);
            let previous_count = std::mem::replace(&mut byte_count, self.count_bytes());
            if byte_count != previous_count {
                changed_at = Instant::now();
            } else if changed_at.elapsed() >= IDLE_WINDOW {
                return Ok(byte_count as f64);
            }
            ensure!(
                start.elapsed() < TIMEOUT,
                "the link was not idle within {TIMEOUT:?}"
            );
        }
    }

    /// Returns the peak resident set in MiB, where the operating system reports it.
    pub(super) fn read_peak_rss(&self) -> Option<f64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.id())).ok()?;
        let line = status
            .lines()
            .find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(line.split_whitespace().next()?.parse::<f64>().ok()? / 1024.0)
    }

    fn wait_for_status(&self, condition: impl Fn(&Value) -> bool) -> Result<()> {
        let start = Instant::now();
        loop {
            let status = self.get_client().get("/v1/status")?;
            if condition(&status) {
                return Ok(());
            }
            ensure!(
                start.elapsed() < TIMEOUT,
                "timed out after {TIMEOUT:?} with status {status}"
            );
            thread::sleep(POLL_INTERVAL);
        }
    }
}
