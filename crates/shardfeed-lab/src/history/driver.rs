//! The phases of a run: load with faults, delivery checks and restarts.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::{RngExt, SeedableRng};
use shardfeed_cli::{Direction, LinkState, MAX_PAGE_SIZE};
use shardfeed_core::SeededRng;

use super::calls::RecordingClient;
use super::layout::{NODES, Node};
use super::network::Network;
use super::record::{History, Record};
use super::setup::Manifest;
use super::workload::Workload;

const ACTIVE_FAULT_COUNT_MAX: usize = 5;
const FAULT_INTERVAL_MS_MAX: u64 = 800;
const DELIVERY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const LINK_FAULTS: [LinkState; 4] = [
    LinkState::Disconnected,
    LinkState::Stalled,
    LinkState::StalledOneWay(Direction::ToTarget),
    LinkState::StalledOneWay(Direction::FromTarget),
];

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill(Node),
    Pause(Node),
    Link((Node, Node), LinkState),
}

/// Controls the network and records what its nodes hold.
pub(super) struct Driver<'a> {
    pub network: Network,
    pub manifest: &'a Manifest,
    pub history: &'a History,
    pub rng: SeededRng,
    pub delivery_timeout: Duration,
    pub fault_count: usize,
}

impl Driver<'_> {
    /// Runs load and faults for `duration`, then checks delivery twice: within each component
    /// that the remaining faults leave, and after healing them.
    pub(super) fn run_round(&mut self, duration: Duration) -> Result<()> {
        self.run_load(duration, |driver, faults| {
            driver.check_delivery()?;
            faults
                .into_iter()
                .try_for_each(|fault| driver.heal_fault(fault))
        })?;
        self.check_delivery()
    }

    /// Runs load and faults for `duration`, then kills every node with calls in progress.
    pub(super) fn run_until_crash(&mut self, duration: Duration) -> Result<()> {
        self.run_load(duration, |driver, _| driver.network.kill_nodes(&NODES))
    }

    /// Starts every node without links and checks what is on its own disk, then checks delivery.
    pub(super) fn verify_restart(&mut self) -> Result<()> {
        for node in NODES {
            self.restart_isolated(node)?;
        }
        self.history.append_record(Record::Isolated)?;
        self.history.lock_checker().ensure_valid()?;
        for ends in self.network.list_links() {
            self.network.set_link_state(ends, LinkState::Connected);
        }
        for node in NODES {
            self.network.attach_node(node);
        }
        self.check_delivery()
    }

    /// `finish` receives the active faults, and must leave no node paused.
    fn run_load(
        &mut self,
        duration: Duration,
        finish: impl FnOnce(&mut Self, Vec<Fault>) -> Result<()>,
    ) -> Result<()> {
        let workload = &Workload {
            clients: self.network.clients.clone(),
            manifest: self.manifest,
            history: self.history,
            is_stopped: false.into(),
        };
        thread::scope(|scope| {
            let clients = NODES.map(|node| {
                let rng = SeededRng::from_rng(&mut self.rng);
                scope.spawn(move || workload.run_client(node, rng))
            });
            let faults = self.inject_faults(duration);
            workload.is_stopped.store(true, Ordering::Relaxed);
            let result = faults.and_then(|faults| finish(self, faults));
            // After a failure, a client may still be blocked on a paused node.
            NODES
                .into_iter()
                .try_for_each(|node| self.network.resume_node(node))?;
            result?;
            clients.into_iter().try_for_each(|client| {
                client
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
        })
    }

    /// Injects and heals random faults for `duration`, and returns those that remain.
    fn inject_faults(&mut self, duration: Duration) -> Result<Vec<Fault>> {
        let start = Instant::now();
        let mut faults = Vec::new();
        while start.elapsed() < duration {
            let index = self.rng.random_range(0..ACTIVE_FAULT_COUNT_MAX);
            if index < faults.len() {
                self.heal_fault(faults.swap_remove(index))?;
            } else {
                faults.push(self.inject_fault()?);
            }
            thread::sleep(Duration::from_millis(
                self.rng.random_range(0..FAULT_INTERVAL_MS_MAX),
            ));
            self.history.lock_checker().ensure_valid()?;
        }
        Ok(faults)
    }

    fn inject_fault(&mut self) -> Result<Fault> {
        let links = self.network.list_links();
        let node = NODES[self.rng.random_range(0..NODES.len())];
        let fault = match self.rng.random_range(0..5) {
            0 | 1 => Fault::Kill(node),
            2 => Fault::Pause(node),
            _ => Fault::Link(
                links[self.rng.random_range(0..links.len())],
                LINK_FAULTS[self.rng.random_range(0..LINK_FAULTS.len())],
            ),
        };
        tracing::info!(?fault, "injecting");
        self.fault_count += 1;
        match fault {
            Fault::Kill(node) => self.network.kill_nodes(&[node])?,
            Fault::Pause(node) => self.network.pause_node(node)?,
            Fault::Link(ends, state) => self.network.set_link_state(ends, state),
        }
        Ok(fault)
    }

    fn heal_fault(&mut self, fault: Fault) -> Result<()> {
        tracing::info!(?fault, "healing");
        match fault {
            Fault::Kill(node) | Fault::Pause(node) => {
                self.network.resume_node(node)?;
                if !self.network.has_process(node) {
                    self.restart_isolated(node)?;
                    self.network.attach_node(node);
                }
            }
            Fault::Link(ends, _) => self.network.set_link_state(ends, LinkState::Connected),
        }
        Ok(())
    }

    /// Lists the entries of `node` before any peer can replace what it lost.
    fn restart_isolated(&mut self, node: Node) -> Result<()> {
        self.network.start_node(node, &[])?;
        self.list_entries(node)
    }

    fn list_entries(&self, node: Node) -> Result<()> {
        let client = RecordingClient {
            node,
            client: self.network.get_client(node)?,
            manifest: self.manifest,
            history: self.history,
        };
        client
            .list_entries(MAX_PAGE_SIZE)
            .with_context(|| format!("cannot list the entries of {node:?}"))
    }

    /// Polls each component until its nodes agree or `delivery_timeout` expires.
    fn check_delivery(&self) -> Result<()> {
        let start = Instant::now();
        for nodes in self.network.list_components() {
            loop {
                let is_expired = start.elapsed() >= self.delivery_timeout;
                nodes.iter().try_for_each(|&node| self.list_entries(node))?;
                if self
                    .history
                    .record_delivery(&nodes, start.elapsed(), is_expired)?
                {
                    tracing::info!(?nodes, duration = ?start.elapsed(), "checked delivery");
                    break;
                }
                thread::sleep(
                    DELIVERY_POLL_INTERVAL
                        .max(start.elapsed() / 10)
                        .min(self.delivery_timeout.saturating_sub(start.elapsed())),
                );
            }
        }
        self.history.lock_checker().ensure_valid()
    }
}
