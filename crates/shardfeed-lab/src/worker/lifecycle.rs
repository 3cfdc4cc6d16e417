//! Starts and crashes a node, and replaces its data directory.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::runtime::Load;
use shardfeed_node::runtime::Transport;
use shardfeed_node::{Node, NodeConfig};
use tokio_util::task::AbortOnDropHandle;

use super::Worker;
use super::commit_log::{CommitLog, read_commit_log};
use super::crash_audit::CrashAudit;
use super::network::{ShapedTransport, classify_receiver, format_node_address, list_peers};
use super::runner::NodeRunner;
use super::running_node::RunningNode;
use crate::corpus::{START_WALL_CLOCK_MS, copy_directory, get_node_directory};
use crate::node_view::list_appended_ranges;
use crate::plan::{NodeIndex, Role};
use crate::relay::{
    LoopbackListener, Notification, RelayConfig, RelayProcess, Request, proxy_connections,
};
use crate::report::{Check, Direction};
use crate::run::timeline::{Stage, read_unix_ms};
use crate::scenario::RelaySettings;
use crate::step_meter::StepMeter;

/// Records what `node` received on access links between the totals `earlier` and `load`.
fn record_causes(worker: &Worker, node: NodeIndex, load: Load, earlier: Load) {
    if load.access_bytes == earlier.access_bytes {
        return;
    }
    let uplink = match worker.plan.topology.relays.contains(&node) {
        true => Some((node, Direction::Inbound)),
        false => {
            (worker.get_slot(node).last_relay.lock()).map(|relay| (relay, Direction::Outbound))
        }
    };
    let list_changes = || load.access_bytes.iter_changes(earlier.access_bytes);
    let (time_s, mut record) = (worker.clock.read_time_s(), worker.record.lock());
    let receiver = classify_receiver(&worker.plan, node);
    record.causes.add_changes(receiver, time_s, list_changes());
    if let Some(uplink) = uplink {
        (record.uplink_causes).add_changes(uplink, time_s, list_changes());
    }
}

impl NodeRunner {
    pub(super) fn get_directory(&self) -> PathBuf {
        get_node_directory(&self.worker.config.data_directory, self.index)
    }

    fn get_backup_directory(&self, disk_loss: usize) -> PathBuf {
        self.get_directory()
            .with_extension(format!("backup-{disk_loss}"))
    }

    /// Starts the node. It has no links until [`Self::connect_node`].
    pub(super) async fn open_node(&mut self) -> anyhow::Result<()> {
        let node = match self.get_role() {
            Role::Relay => self.start_relay().await,
            _ => self.start_local_node().await.map(RunningNode::Local),
        };
        self.node = Some(node.context("cannot start")?);
        Ok(())
    }

    fn create_transport(&self) -> Arc<dyn Transport> {
        Arc::new(ShapedTransport {
            worker: self.worker.clone(),
            node: self.index,
        })
    }

    fn compute_wall_clock_offset_ms(&self) -> i64 {
        let wall_clock_ms = START_WALL_CLOCK_MS + (self.worker.clock.read_time_s() * 1000.0) as u64;
        wall_clock_ms as i64 - read_unix_ms() as i64
    }

    async fn start_local_node(&mut self) -> anyhow::Result<Node> {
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
        config.engine.app.identity = self.identity.insert(identity).clone();
        config.engine.app.is_compression_disabled = !worker.plan.scenario.content.is_compressed();
        config.engine.peers = list_peers(&worker, self.index);
        config.transport = Some(self.create_transport());
        config.wall_clock_offset_ms = self.compute_wall_clock_offset_ms();
        let (observed_worker, node) = (worker.clone(), self.index);
        let previous_load = Mutex::new(Load::default());
        let meter = StepMeter::new(1.0);
        if worker.plan.faults.get_node(node).rejoin.is_some() {
            config.step_observer = Some(meter.create_observer());
        }
        let has_relay = worker.plan.topology.find_relay(node).is_some();
        config.load_observer = Some(Arc::new(move |load| {
            let earlier = std::mem::replace(&mut *previous_load.lock(), load);
            record_causes(&observed_worker, node, load, earlier);
            let is_linked = match has_relay {
                true => load.access_bytes != earlier.access_bytes,
                false => load.link_count > 0,
            };
            let times = meter.take_times().engine;
            observed_worker.record_activity(node, |activity, time_s| {
                activity.add_step(time_s, times, is_linked);
                activity.add_causes(load.access_bytes.iter_changes(earlier.access_bytes));
            });
        }));
        if self.is_checked() {
            config.commit_observer = Some(Arc::new(move |changes| {
                commits
                    .lock()
                    .add_ranges(list_appended_ranges(changes), worker.clock.read_time_s())
            }));
        }
        Ok(Node::start(config).await?)
    }

    fn create_relay_config(&self, proxy_address: SocketAddr) -> RelayConfig {
        let plan = &self.worker.plan;
        let peers = list_peers(&self.worker, self.index).into_iter();
        let valley_relays = Vec::from_iter(
            plan.topology
                .list_valley_relays(plan.topology.get_node(self.index).valley),
        );
        let siblings = valley_relays
            .into_iter()
            .filter(|relay| *relay != self.index)
            .map(|relay| {
                (
                    self.worker
                        .author
                        .derive_identity(relay)
                        .device
                        .derive_peer_key(),
                    format_node_address(relay),
                )
            });
        RelayConfig {
            siblings: siblings.collect(),
            node: self.index,
            seed: plan.get_identity_seed(self.index, self.worker.clock.read_time_s()),
            member: plan.topology.get_node(self.index).member,
            data_directory: self.get_directory(),
            peers: peers.map(|peer| (peer.key, peer.address)).collect(),
            wall_clock_offset_ms: self.compute_wall_clock_offset_ms(),
            proxy_address,
            settings: self.select_relay_settings(),
        }
    }

    async fn start_relay(&self) -> anyhow::Result<RunningNode> {
        let listener = LoopbackListener::bind().await?;
        let config = self.create_relay_config(listener.get_address());
        let process = RelayProcess::spawn(&config, self.create_notification_handler()?)?;
        let relay_address = process.send_request(Request::GetListenAddress).await?;
        let proxy = proxy_connections(listener, relay_address, self.create_transport());
        Ok(RunningNode::Relay {
            process,
            _proxy: AbortOnDropHandle::new(tokio::spawn(proxy)),
        })
    }

    /// The warm-up has the product's limits, and only the relays of running devices are slowed.
    fn select_relay_settings(&self) -> RelaySettings {
        let Worker { config, plan, .. } = &*self.worker;
        if config.stage == Stage::WarmUp {
            return RelaySettings::default();
        }
        let mut neighbors = plan.topology.get_node(self.index).neighbors.iter();
        let has_devices = neighbors.any(|node| plan.topology.devices.contains(node));
        RelaySettings {
            slowdown: plan.scenario.relay.slowdown.filter(|_| has_devices),
            ..plan.scenario.relay
        }
    }

    fn create_notification_handler(&self) -> anyhow::Result<impl FnMut(Notification) + use<>> {
        let (worker, commits, node) = (self.worker.clone(), self.commits.clone(), self.index);
        let is_successor = worker
            .plan
            .get_identity_seed(node, worker.clock.read_time_s())
            != worker.plan.scenario.seed;
        let has_commit_log = worker.config.is_resumable && self.is_checked();
        let mut commit_log = has_commit_log
            .then(|| CommitLog::open(&self.get_directory()))
            .transpose()?;
        let (mut previous_cpu_ms, mut previous_load) = (0, Load::default());
        Ok(move |notification| {
            let log_result = match notification {
                Notification::Commit { unix_ms, ranges } => {
                    let time_s = worker.clock.convert_unix_ms(unix_ms).max(0.0);
                    if is_successor {
                        worker
                            .record
                            .lock()
                            .replacement
                            .add_mirrored_ranges(&ranges);
                    }
                    commits.lock().add_ranges(ranges.iter().copied(), time_s);
                    commit_log
                        .as_mut()
                        .map(|log| log.append_commit(time_s, &ranges))
                }
                Notification::Sample(_) if worker.clock.is_stopped() => None,
                Notification::Sample(sample) => {
                    let (usage, load) = (sample.usage, sample.load);
                    let earlier = std::mem::replace(&mut previous_load, load);
                    record_causes(&worker, node, load, earlier);
                    let cpu_ms =
                        usage.cpu_ms - std::mem::replace(&mut previous_cpu_ms, usage.cpu_ms);
                    let (time_s, mut record) = (worker.clock.read_time_s(), worker.record.lock());
                    let relay = record.relays.entry(node).or_default();
                    relay.add_sample(time_s, &sample, cpu_ms);
                    relay.add_load(time_s, load, earlier);
                    record
                        .warnings
                        .add_counts(Role::Relay, sample.warning_counts);
                    record.repairs.add_counts(Role::Relay, sample.repair_counts);
                    drop(record);
                    commit_log.as_ref().map(CommitLog::sync_data)
                }
            };
            if let Some(Err(error)) = log_result {
                worker.add_violation(
                    Check::Operation,
                    node,
                    format_args!("cannot write its commit log: {error}"),
                );
            }
        })
    }

    /// Reads the commits that the node reported before its host stopped. Without them the disk is
    /// a new one.
    pub(super) fn restore_commits(&mut self) {
        let commits = read_commit_log(&self.get_directory());
        self.needs_refill = commits.is_none();
        for (time_s, ranges) in commits.into_iter().flatten() {
            self.commits.lock().add_ranges(ranges, time_s);
        }
    }

    /// Checks that a node that restarted on its disk, and has no link yet, shows everything that
    /// it had committed.
    pub(super) async fn audit_restart(&mut self) -> anyhow::Result<()> {
        self.read_commits().await?;
        if self.get_role() == Role::Relay {
            let commits = self.commits.clone();
            self.call_auditor(move |auditor| {
                auditor.check_relay_commits(&commits.lock());
                Ok(())
            })
            .await?;
        }
        self.audit_entries().await.map(drop)
    }

    pub(super) async fn connect_node(&mut self) -> anyhow::Result<()> {
        if self.needs_refill {
            self.audit_entries().await?;
            self.needs_refill = false;
            self.unflagged_forks = self.worker.plan.list_expected_forks(self.index);
            self.tracker.start_refill(self.worker.clock.read_time_s());
        }
        self.publish_node_state();
        Ok(())
    }

    /// Tells the worker's other tasks whether the node runs.
    fn publish_node_state(&self) {
        let slot = self.worker.get_slot(self.index);
        slot.handle
            .send_replace(self.get_local_node().ok().cloned());
        slot.is_running.send_replace(self.node.is_some());
    }

    /// Stops the node without a flush, then checks that its disk has everything that it had shown.
    pub(super) async fn crash_node(&mut self) -> anyhow::Result<()> {
        let is_relay = self.get_role() == Role::Relay;
        if !is_relay {
            self.read_commits().await?;
        }
        self.record_counters().await?;
        self.abort_node().await?;
        // The arrival times of a relay's commits can be read only while it has that disk.
        if is_relay && (self.worker.plan.faults.get_node(self.index).disk_losses).is_empty() {
            return self.start_crash_audit().await;
        }
        self.open_node().await?;
        self.audit_restart().await?;
        self.abort_node().await?;
        // Hidden entries are read again from the start of their log if a disk loss follows.
        self.commits.lock().rewind_logs();
        Ok(())
    }

    async fn start_crash_audit(&self) -> anyhow::Result<()> {
        let source = self.get_directory();
        let directory = source.with_extension(format!("crash-{}", read_unix_ms()));
        let audit = CrashAudit {
            worker: self.worker.clone(),
            node: self.index,
            commits: self.commits.lock().clone(),
            shown: self.tracker.list_durable_entries(),
        };
        let (listener, copy) = (LoopbackListener::bind().await?, directory.clone());
        tokio::task::spawn_blocking(move || copy_directory(&source, &copy)).await??;
        let config = RelayConfig {
            data_directory: directory,
            settings: RelaySettings::default(),
            ..self.create_relay_config(listener.get_address())
        };
        self.worker.crash_audits.lock().spawn(async move {
            // Nothing accepts its connections, so it cannot fetch a lost entry again.
            let _listener = listener;
            audit.check_copy(config).await
        });
        Ok(())
    }

    async fn abort_node(&mut self) -> anyhow::Result<()> {
        let node = self.node.take().context("the node is not running")?;
        self.publish_node_state();
        node.abort().await
    }

    pub(super) async fn back_up_directory(&self, disk_loss: usize) -> anyhow::Result<()> {
        let (source, destination) = (self.get_directory(), self.get_backup_directory(disk_loss));
        match &self.node {
            // The node writes nothing while it executes the call.
            Some(node) => {
                node.get_local()?
                    .call(move |_| Ok(copy_directory(&source, &destination)))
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
        if plan.faults.get_node(self.index).replaced_at_s
            == Some(plan.faults.get_node(self.index).disk_losses[disk_loss].at_s)
        {
            return author.create_successor_store(self.index, &self.get_directory());
        }
        if self.get_role() == Role::Device {
            self.identity = Some(IdentitySource::Recover(
                author.derive_phrase(plan.topology.get_node(self.index).member),
            ));
        }
        Ok(std::fs::create_dir(self.get_directory())?)
    }
}
