//! The process that runs a range of a scenario's nodes and checks what they store.

mod actions;
mod audit;
mod blob;
mod clock;
mod commit_log;
mod crash_audit;
mod join;
mod lifecycle;
mod mirror_audit;
mod network;
mod notices;
mod replacement;
mod runner;
mod running_node;
mod steps;
mod tracker;

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use shardfeed_core::codec::encode_value;
use shardfeed_node::{App, Error, Node};
use tokio::net::TcpSocket;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tracing::Instrument;

use self::clock::RunClock;
use self::network::Network;
use self::runner::NodeRunner;
use crate::corpus::{Author, Injections};
use crate::plan::{NodeIndex, Plan};
use crate::report::{Check, DeviceActivity, ProcessRecord, Record};
use crate::resource_usage::{ProcessUsage, read_process_usage};
use crate::run::process::{WorkerConfig, WorkerInput, WorkerStatus, read_config_line};
use crate::run::timeline::{Progress, Stage};
use crate::scenario::Scenario;
use crate::warnings::{take_repair_counts, take_warning_counts};

const STATUS_INTERVAL: Duration = Duration::from_millis(200);
const LISTEN_BACKLOG: u32 = 4096;
/// Threads that move bytes. Nodes execute on the blocking pool. A single node gets two, because
/// further threads mostly add wake-ups.
const MAX_IO_THREADS: usize = 4;
/// Blocking threads beyond the number of cores, so that nodes run while others wait for fsync.
const EXTRA_NODE_THREADS: usize = 56;

/// What the nodes of one process share.
struct Worker {
    config: WorkerConfig,
    plan: Arc<Plan>,
    author: Author,
    injections: Injections,
    community: Option<notices::Community>,
    clock: RunClock,
    network: Network,
    record: Mutex<Record>,
    slots: Vec<NodeSlot>,
    crash_audits: Mutex<JoinSet<()>>,
}

/// The state of one node that other tasks read.
#[derive(Default)]
struct NodeSlot {
    /// Whether the node runs and may use its links.
    is_running: watch::Sender<bool>,
    /// Set while `is_running` holds, unless the node is a relay.
    handle: watch::Sender<Option<Node>>,
    progress: Mutex<Progress>,
    /// The relay from which the node last received bytes on an access link.
    last_relay: Mutex<Option<NodeIndex>>,
    activity: Mutex<DeviceActivity>,
}

impl Worker {
    fn get_slot(&self, node: NodeIndex) -> &NodeSlot {
        &self.slots[(node - self.config.nodes.start) as usize]
    }

    async fn wait_until_running(&self, node: NodeIndex) {
        let mut receiver = self.get_slot(node).is_running.subscribe();
        receiver.wait_for(|is_running| *is_running).await.ok();
    }

    /// Waits until `node`, which is no relay, runs and returns its handle.
    async fn wait_for_node(&self, node: NodeIndex) -> Node {
        let mut receiver = self.get_slot(node).handle.subscribe();
        let handle = receiver
            .wait_for(Option::is_some)
            .await
            .ok()
            .and_then(|handle| handle.clone());
        handle.expect("the worker owns the sender")
    }

    /// Calls `operation` on `node`, again after its restart if it stops meanwhile.
    async fn call_node<T: Send + 'static>(
        &self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        loop {
            match self.wait_for_node(node).await.call(operation.clone()).await {
                Err(Error::Stopped) if self.get_slot(node).handle.borrow().is_none() => {}
                result => return result,
            }
        }
    }

    /// Calls `update` with the current time, if `node` has rejoined and some catch-up is not over.
    fn record_activity(&self, node: NodeIndex, update: impl FnOnce(&mut DeviceActivity, f64)) {
        let (rejoin, time_s) = (
            self.plan.faults.get_node(node).rejoin,
            self.clock.read_time_s(),
        );
        if rejoin.is_some_and(|rejoin| rejoin.at_s <= time_s) && !self.clock.is_catch_up_over() {
            update(&mut self.get_slot(node).activity.lock(), time_s);
        }
    }

    fn add_violation(&self, check: Check, node: NodeIndex, message: impl std::fmt::Display) {
        self.record.lock().violations.add(
            check,
            format!("{} {message}", self.plan.describe_node(node)),
        );
    }
}

/// Runs the nodes named on standard input until the stage stops. Only `shardfeed-lab run` starts
/// it.
pub fn run_worker() -> anyhow::Result<()> {
    let config: WorkerConfig = read_config_line()?;
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    if let Err(error) = setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    // The allocator hands the freed memory of a finished thread to later threads.
    let plan = std::thread::scope(|scope| scope.spawn(|| generate_plan(&config)).join());
    let plan = Arc::new(plan.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
    let paused_count = config
        .nodes
        .clone()
        .filter(|&node| plan.faults.get_node(node).paused.find_next(0.0).is_some())
        .count();
    let runtime = build_node_runtime(config.nodes.len(), paused_count)?;
    let author = Author::new(plan.clone());
    let worker = Arc::new(Worker {
        injections: match config.stage {
            Stage::WarmUp => Injections::default(),
            Stage::Measurement => author.sign_injections(&config.nodes)?,
        },
        community: notices::Community::create(&plan, &author)?,
        author,
        clock: RunClock::default(),
        network: Network::new(&plan, &config),
        record: Mutex::default(),
        crash_audits: Mutex::default(),
        slots: config.nodes.clone().map(|_| NodeSlot::default()).collect(),
        config,
        plan,
    });
    let input_worker = worker.clone();
    std::thread::spawn(move || read_inputs(&input_worker));
    runtime.block_on(run_nodes(&worker))?;
    runtime.shutdown_background();
    crate::report::write_file(
        &worker.config.get_record_path(),
        &encode_value(&*worker.record.lock()),
    )
}

fn generate_plan(config: &WorkerConfig) -> anyhow::Result<Plan> {
    Ok(Plan::generate(Scenario::parse(&config.scenario, &[])?)?)
}

/// Builds the runtime of `node_count` nodes. Each of `paused_count` nodes occupies a thread.
pub(crate) fn build_node_runtime(
    node_count: usize,
    paused_count: usize,
) -> std::io::Result<tokio::runtime::Runtime> {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(core_count.min(MAX_IO_THREADS).min(node_count + 1))
        .max_blocking_threads(core_count.min(node_count) + EXTRA_NODE_THREADS + paused_count)
        .enable_all()
        .build()
}

/// Applies input lines, and ends the process when the input ends because its parent is gone.
fn read_inputs(worker: &Worker) {
    for input in std::io::stdin()
        .lines()
        .map_while(|line| serde_json::from_str(&line.ok()?).ok())
    {
        match input {
            WorkerInput::Addresses(addresses) => worker.network.set_addresses(addresses),
            WorkerInput::Timeline(timeline) => worker.clock.set_timeline(timeline),
        }
    }
    std::process::exit(1);
}

async fn run_nodes(worker: &Arc<Worker>) -> anyhow::Result<()> {
    let address = worker.config.listen_address;
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()?
    } else {
        TcpSocket::new_v6()?
    };
    socket.set_reuseaddr(true)?;
    socket
        .bind(address)
        .with_context(|| format!("cannot listen on {address}"))?;
    let port = socket.local_addr()?.port();
    tokio::spawn(network::accept_connections(
        worker.clone(),
        socket.listen(LISTEN_BACKLOG)?,
    ));

    let runners: Vec<NodeRunner> = worker
        .config
        .nodes
        .clone()
        .zip(steps::list_steps(worker))
        .map(|(node, steps)| NodeRunner::new(worker.clone(), node, steps))
        .collect();
    let baseline = read_process_usage()?;
    let mut tasks = JoinSet::new();
    for (node, runner) in worker.config.nodes.clone().zip(runners) {
        tasks.spawn(
            runner
                .run()
                .instrument(tracing::error_span!("node", index = node)),
        );
    }
    while !worker.clock.is_stopped() {
        let progress = worker.slots.iter().map(|slot| *slot.progress.lock()).sum();
        writeln!(
            std::io::stdout(),
            "{}",
            serde_json::to_string(&WorkerStatus { port, progress })?
        )?;
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
    record_usage(worker, baseline)?;
    let audits: JoinSet<()> = tasks
        .join_all()
        .await
        .into_iter()
        .map(NodeRunner::finish)
        .collect();
    audits.join_all().await;
    let crash_audits = std::mem::take(&mut *worker.crash_audits.lock());
    crash_audits.join_all().await;
    Ok(())
}

/// Records the counts and activities of this process, and the resources that it has used since `baseline`.
fn record_usage(worker: &Worker, baseline: ProcessUsage) -> anyhow::Result<()> {
    let (usage, nodes) = (read_process_usage()?, worker.config.nodes.clone());
    let mut record = worker.record.lock();
    let role = worker.plan.topology.get_node(nodes.start).role;
    record.warnings.add_counts(role, take_warning_counts());
    record.repairs.add_counts(role, take_repair_counts());
    let activities = (nodes.clone().zip(&worker.slots))
        .filter(|(node, _)| worker.plan.faults.get_node(*node).rejoin.is_some())
        .map(|(node, slot)| {
            (
                node,
                std::mem::take(&mut *slot.activity.lock()).merge_seconds(),
            )
        });
    record.activities.extend(activities);
    record.processes.push(ProcessRecord {
        nodes,
        baseline_rss_bytes: baseline.rss_bytes,
        peak_rss_bytes: usage.peak_rss_bytes,
        cpu_s: (usage.cpu_ms - baseline.cpu_ms) as f64 / 1000.0,
    });
    Ok(())
}
