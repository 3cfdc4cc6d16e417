//! The phases of a run: load with faults, delivery checks and restarts.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use shardfeed_cli::{Direction, LinkState, MAX_PAGE_SIZE};
use shardfeed_core::{SeededRng, Topic};
use shardfeed_store::{BlobArea, Store};

use super::calls::RecordingClient;
use super::files::File;
use super::layout::{GROUPS, Group, MIRROR, NODES, Node, REMOVED_NODES};
use super::network::Network;
use super::record::{History, Record};
use super::setup::Manifest;
use super::workload::Workload;
use crate::corpus::copy_directory;

const ACTIVE_FAULT_COUNT_MAX: usize = 5;
const FAULT_INTERVAL_MS_MAX: u64 = 800;
/// The files that each node fetches in one check.
const FETCHED_FILE_COUNT_MAX: usize = 3;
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
    /// A kill that is followed by a backup.
    Backup(Node),
    /// A kill that is followed by the restore of the last backup.
    Restore(Node),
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
    /// Whether faults include restores. A restore may destroy the only other copy of an entry that
    /// is stored elsewhere, so delivery must complete before [`Self::verify_restart`].
    pub restores_backups: bool,
    /// Whether the load includes membership and device changes.
    pub changes_membership: bool,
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
        if self.changes_membership {
            self.complete_changes()?;
        }
        self.check_delivery()?;
        self.fetch_files()?;
        for group in GROUPS {
            for &node in group.list_members() {
                self.create_client(node)?.read_chat(group)?;
            }
        }
        self.history.lock_checker().ensure_valid()
    }

    /// Runs load and faults for `duration`, then kills every node with calls in progress.
    pub(super) fn run_until_crash(&mut self, duration: Duration) -> Result<()> {
        self.run_load(duration, |driver, _| driver.network.kill_nodes(&NODES))
    }

    /// Starts every node without links and checks what is on its own disk, then checks delivery.
    pub(super) fn verify_restart(&mut self) -> Result<()> {
        for node in NODES {
            if !self.network.paths.is_browser(node) {
                self.record_stored_logs(node)?;
            }
            self.restart_isolated(node)?;
        }
        self.history.append_record(Record::Isolated)?;
        self.history.lock_checker().ensure_valid()?;
        for ends in self.network.list_links() {
            self.network.set_link_state(ends, LinkState::Connected);
        }
        self.fetch_sealed_files()?;
        for node in NODES {
            self.network.attach_node(node);
        }
        self.check_delivery()?;
        self.fetch_files()
    }

    /// Lets each remaining node fetch some of the others' files. All nodes must be connected.
    fn fetch_files(&mut self) -> Result<()> {
        for node in NODES
            .into_iter()
            .filter(|node| !REMOVED_NODES.contains(node))
        {
            let files = self.history.lock_checker().list_fetchable_files(node);
            for file in files.sample(&mut self.rng, FETCHED_FILE_COUNT_MAX) {
                let is_fetched = self.fetch_file(node, file)?;
                ensure!(is_fetched, "P4: {node:?} cannot fetch {file:?}");
            }
        }
        Ok(())
    }

    /// Fetches the files that only the mirror can have confirmed, while their uploader has no links.
    fn fetch_sealed_files(&mut self) -> Result<()> {
        let mut files = self.history.lock_checker().list_sealed_files();
        self.network.attach_node(MIRROR);
        self.network.attach_node(Node::Forwarder);
        for reader in [Node::LinkedDevice, Node::RemoteMember] {
            self.network.attach_node(reader);
            for file in files.extract_if(.., |file| file.node != reader) {
                ensure!(
                    self.fetch_file(reader, &file)?,
                    "P1: {file:?} was marked as stored elsewhere, but no other node holds it"
                );
            }
            self.network.detach_node(reader);
        }
        Ok(())
    }

    /// Returns whether `node` has served `file` within `delivery_timeout`.
    fn fetch_file(&self, node: Node, file: &File) -> Result<bool> {
        let start = Instant::now();
        while !self.create_client(node)?.read_file(file)? {
            if start.elapsed() >= self.delivery_timeout {
                return Ok(false);
            }
            thread::sleep(DELIVERY_POLL_INTERVAL);
        }
        let blob_id = file.blob_id.clone();
        (self.history).append_record(Record::Fetched { node, blob_id })?;
        Ok(true)
    }

    /// Reads a copy of the store of `node`, because the API shows neither a late entry nor one that
    /// the node cannot decrypt.
    fn record_stored_logs(&mut self, node: Node) -> Result<()> {
        let parent = tempfile::tempdir()?;
        let directory = parent.path().join("copy");
        copy_directory(&self.network.paths.get_node_directory(node), &directory)?;
        let (store, mut logs) = (Store::open(&directory, &mut self.rng)?, Vec::new());
        for topic in [
            Topic::Group(self.manifest.groups[&Group::Large].group_id.parse()?),
            Topic::User(self.manifest.user_ids[&Node::Admin].parse()?),
        ] {
            let rows = store.list_topic_logs(&topic)?.into_iter();
            logs.extend(rows.map(|row| (row.head.log_id.to_string(), row.head.sequence)));
        }
        let blobs = store.get_blobs();
        let files = BlobArea::DURABLE.map(|area| blobs.list_area_files(area));
        let blob_ids = Vec::from_iter(files.iter().flatten().map(ToString::to_string));
        (self.history).append_record(Record::DurableFiles { node, blob_ids })?;
        self.history.append_record(Record::Stored { node, logs })
    }

    /// `finish` receives the active faults, and must leave no node paused.
    fn run_load(
        &mut self,
        duration: Duration,
        finish: impl FnOnce(&mut Self, Vec<Fault>) -> Result<()>,
    ) -> Result<()> {
        let (start, nodes) = (Instant::now(), NODES.into_iter());
        let change_times = (nodes.filter(|_| self.changes_membership)).map(|node| {
            (
                node,
                start + duration.mul_f64(self.rng.random_range(0.0..0.7)),
            )
        });
        let workload = &Workload {
            clients: self.network.clients.clone(),
            manifest: self.manifest,
            history: self.history,
            change_times: change_times.collect(),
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
        let (lasting_faults, mut faults) = (self.disconnect_removed_nodes(), Vec::new());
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
        faults.extend(lasting_faults);
        Ok(faults)
    }

    /// Disconnects about half of the nodes that this load removes, so that they hold unsent messages.
    fn disconnect_removed_nodes(&mut self) -> Vec<Fault> {
        let nodes = REMOVED_NODES.into_iter();
        let nodes = Vec::from_iter(nodes.filter(|_| self.changes_membership && self.rng.random()));
        let mut links = self.network.list_links();
        links.retain(|(dialler, target)| nodes.contains(dialler) || nodes.contains(target));
        for &ends in &links {
            self.network.set_link_state(ends, LinkState::Disconnected);
        }
        self.fault_count += links.len();
        tracing::info!(?nodes, "disconnecting");
        Vec::from_iter((links.into_iter()).map(|ends| Fault::Link(ends, LinkState::Disconnected)))
    }

    fn inject_fault(&mut self) -> Result<Fault> {
        let links = self.network.list_links();
        let node = NODES[self.rng.random_range(0..NODES.len())];
        // A browser has no backups.
        let may_restore = self.restores_backups && !self.network.paths.is_browser(node);
        let fault = match self.rng.random_range(0..10) {
            0 if may_restore => Fault::Backup(node),
            1 if may_restore => Fault::Restore(node),
            0..4 => Fault::Kill(node),
            4 | 5 => Fault::Pause(node),
            _ => Fault::Link(
                links[self.rng.random_range(0..links.len())],
                LINK_FAULTS[self.rng.random_range(0..LINK_FAULTS.len())],
            ),
        };
        tracing::info!(?fault, "injecting");
        self.fault_count += 1;
        match fault {
            Fault::Kill(node) => self.network.kill_nodes(&[node])?,
            Fault::Backup(node) => {
                self.network.kill_nodes(&[node])?;
                self.network.paths.save_backup(node)?;
            }
            Fault::Restore(node) => {
                self.network.kill_nodes(&[node])?;
                self.network.paths.restore_backup(node)?;
                let _guard = self.history.lock_calls(node);
                self.history.append_record(Record::Restored { node })?;
            }
            Fault::Pause(node) => self.network.pause_node(node)?,
            Fault::Link(ends, state) => self.network.set_link_state(ends, state),
        }
        Ok(fault)
    }

    fn heal_fault(&mut self, fault: Fault) -> Result<()> {
        tracing::info!(?fault, "healing");
        match fault {
            Fault::Kill(node) | Fault::Backup(node) | Fault::Restore(node) | Fault::Pause(node) => {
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
        self.network.start_isolated_node(node)?;
        self.list_entries(node)?;
        // An upload that the node acknowledges meanwhile would be missing from the record.
        let guard = self.history.lock_calls(node);
        self.create_client(node)?.read_own_files()?;
        drop(guard);
        self.network.end_isolation(node)
    }

    pub(super) fn create_client(&self, node: Node) -> Result<RecordingClient<'_>> {
        Ok(RecordingClient {
            node,
            client: self.network.get_client(node)?,
            manifest: self.manifest,
            history: self.history,
        })
    }

    fn list_entries(&self, node: Node) -> Result<()> {
        self.create_client(node)?
            .list_entries(MAX_PAGE_SIZE)
            .with_context(|| format!("cannot list the entries of {node:?}"))
    }

    /// Polls each component until its nodes agree or `delivery_timeout` expires.
    fn check_delivery(&self) -> Result<()> {
        let start = Instant::now();
        for nodes in self.network.list_components() {
            loop {
                let is_expired = start.elapsed() >= self.delivery_timeout;
                if nodes.len() == NODES.len() {
                    self.create_client(Node::Admin)?.keep_late_messages()?;
                }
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
