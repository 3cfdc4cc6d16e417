//! Starts and crashes a node, and replaces its data directory.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::{Node, NodeConfig};

use super::Worker;
use super::network::{ShapedTransport, list_peers};
use super::runner::NodeRunner;
use crate::corpus::{START_WALL_CLOCK_MS, copy_directory, get_node_directory};
use crate::plan::Role;
use crate::run::timeline::read_unix_ms;

impl NodeRunner {
    fn get_directory(&self) -> PathBuf {
        get_node_directory(&self.worker.config.data_directory, self.index)
    }

    fn get_backup_directory(&self, disk_loss: usize) -> PathBuf {
        self.get_directory()
            .with_extension(format!("backup-{disk_loss}"))
    }

    /// Starts the node. It has no links until [`Self::connect_node`].
    pub(super) async fn open_node(&mut self) -> anyhow::Result<()> {
        let (worker, commits) = (self.worker.clone(), self.commits.clone());
        let identity = match self.identity.take() {
            Some(identity) => identity,
            None => {
                let primary = self.index - worker.plan.topology.get_node(self.index).device;
                let code = worker
                    .clock
                    .run_until_stop(worker.call_node(primary, |app| app.create_link_code()))
                    .await;
                IdentitySource::Link(code.context("the primary device did not run")??)
            }
        };
        let mut config = NodeConfig::new(self.get_directory());
        config.engine.app.is_relay = self.get_role() == Role::Relay;
        config.engine.app.identity = self.identity.insert(identity).clone();
        config.engine.peers = list_peers(&worker, self.index);
        config.transport = Some(Arc::new(ShapedTransport {
            worker: worker.clone(),
            node: self.index,
        }));
        let wall_clock_ms = START_WALL_CLOCK_MS + (worker.clock.read_time_s() * 1000.0) as u64;
        config.wall_clock_offset_ms = wall_clock_ms as i64 - read_unix_ms() as i64;
        if self.is_checked() {
            config.commit_observer = Some(Arc::new(move |changes| {
                commits
                    .lock()
                    .add_changes(changes, worker.clock.read_time_s())
            }));
        }
        self.node = Some(Node::start(config).await.context("cannot start")?);
        Ok(())
    }

    pub(super) async fn connect_node(&mut self) -> anyhow::Result<()> {
        if self.needs_refill {
            self.audit_entries().await?;
            self.needs_refill = false;
            self.unflagged_forks = self.worker.plan.list_expected_forks(self.index);
            self.tracker.start_refill(self.worker.clock.read_time_s());
        }
        self.worker
            .get_slot(self.index)
            .handle
            .send_replace(self.node.clone());
        Ok(())
    }

    /// Stops the node without a flush, then checks that its disk has everything that it had shown.
    pub(super) async fn crash_node(&mut self) -> anyhow::Result<()> {
        self.read_commits().await?;
        self.record_counters().await?;
        self.abort_node().await;
        self.open_node().await?;
        self.read_commits().await?;
        self.audit_entries().await?;
        self.abort_node().await;
        // Hidden entries are read again from the start of their log if a disk loss follows.
        self.commits.lock().rewind_logs();
        Ok(())
    }

    async fn abort_node(&mut self) {
        self.worker.get_slot(self.index).handle.send_replace(None);
        if let Some(node) = self.node.take() {
            node.abort().await;
        }
    }

    pub(super) async fn back_up_directory(&self, disk_loss: usize) -> anyhow::Result<()> {
        let (source, destination) = (self.get_directory(), self.get_backup_directory(disk_loss));
        match &self.node {
            // The node writes nothing while it executes the call.
            Some(node) => {
                node.call(move |_| Ok(copy_directory(&source, &destination)))
                    .await?
            }
            None => copy_directory(&source, &destination),
        }
    }

    pub(super) fn replace_directory(&mut self, disk_loss: usize) -> anyhow::Result<()> {
        let Worker { plan, author, .. } = &*self.worker;
        self.needs_refill = true;
        std::fs::remove_dir_all(self.get_directory())?;
        if plan.faults.get_node(self.index).disk_losses[disk_loss]
            .backup_at_s
            .is_some()
        {
            return Ok(std::fs::rename(
                self.get_backup_directory(disk_loss),
                self.get_directory(),
            )?);
        }
        if self.get_role() == Role::Device {
            self.identity = Some(IdentitySource::Recover(
                author.derive_phrase(plan.topology.get_node(self.index).member),
            ));
        }
        Ok(std::fs::create_dir(self.get_directory())?)
    }
}
