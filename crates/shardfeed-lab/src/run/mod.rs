//! `shardfeed-lab run`: prepares this host's stores, starts its worker processes and collects
//! their records.

mod host_meter;
mod hosts;
mod placement;
pub(crate) mod process;
pub(crate) mod timeline;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use shardfeed_core::Hash;
use tokio_util::sync::CancellationToken;

use self::host_meter::HostMeter;
pub use self::hosts::HostOptions;
use self::hosts::{Exchange, Hosts};
use self::placement::{Placement, count_dedicated_hosts, place_nodes};
use self::process::{WorkerConfig, WorkerInput, WorkerProcess};
use self::timeline::{Progress, Stage, StageRules, Timeline, read_unix_ms};
use crate::corpus::{Corpus, Layer};
use crate::plan::{NodeIndex, Plan};
use crate::progress_bar::ProgressBar;
use crate::report::{HostRecord, Phase, Record, ReportOptions, publish_report};
use crate::scenario::Scenario;
use crate::warnings::take_warning_counts;

/// The interval at which progress is collected, on one host and on several.
const LOCAL_TICK: Duration = Duration::from_millis(100);
const MULTI_HOST_TICK: Duration = Duration::from_millis(250);
/// Ticks from the decision to start until time 0.
const NOTICE_TICKS: u32 = 10;
/// Above this many public logs on the relays of one host, about 7 GB, idle logs are left out.
const MAX_RELAY_LOGS_PER_HOST: usize = 5_000_000;
/// How long a host whose nodes are ready waits for the others.
const START_TIMEOUT: Duration = Duration::from_secs(3600);

/// The arguments of `shardfeed-lab run`.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The scenario file.
    pub scenario: PathBuf,
    /// Override a scenario value, as in topology.lan_peers=0 or events.0.outage_hours=72.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub overrides: Vec<String>,
    /// Keep the nodes' stores in this empty directory instead of a temporary one.
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
    /// Do not stop early before this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub min_duration_s: u32,
    /// Skip the warm-up, so that all peers meet as strangers.
    #[arg(long)]
    pub no_warm_up: bool,
    /// Write this host's measurements to this file, for the merge command.
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// Where the report goes.
    #[command(flatten)]
    pub output: ReportOptions,
    /// The other hosts of the run.
    #[command(flatten)]
    pub host: HostOptions,
}

/// Runs this host's part of a scenario. Worker processes are started from the current executable,
/// whose `worker` subcommand must call [`run_worker`](crate::worker::run_worker), and whose `relay`
/// subcommand must call [`run_relay`](crate::relay::run_relay).
pub fn run_scenario(arguments: &RunArguments) -> anyhow::Result<()> {
    let command_start_ms = read_unix_ms();
    let plan = Arc::new(generate_plan(arguments)?);
    let temporary_directory = tempfile::Builder::new()
        .prefix("shardfeed-lab-")
        .tempdir()?;
    let data_directory = arguments
        .data_directory
        .as_deref()
        .unwrap_or(temporary_directory.path());
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let run = async {
            HostRun::prepare(plan.clone(), arguments, data_directory, command_start_ms)
                .await?
                .execute(command_start_ms)
                .await
        };
        tokio::select! {
            result = run => result,
            _ = wait_for_termination() => bail!("interrupted"),
        }
    });
    // Waits for an interrupted load, so that nothing writes while the directory is deleted.
    drop(runtime);
    let run = result?;
    if let Some(path) = &arguments.record {
        run.write_file(path)?;
    }
    if arguments.host.hosts.is_empty() {
        return publish_report(&plan, &run, &arguments.output);
    }
    match run.record.violations.listed.first() {
        Some(violation) => bail!("this host has violations, such as: {}", violation.message),
        None => Ok(()),
    }
}

fn generate_plan(arguments: &RunArguments) -> anyhow::Result<Plan> {
    let mut scenario = Scenario::load(&arguments.scenario, &arguments.overrides)?;
    let HostOptions {
        hosts, relay_hosts, ..
    } = &arguments.host;
    let relay_host_count = if *relay_hosts > 0 {
        *relay_hosts
    } else {
        hosts.len().max(1)
    };
    let population = &scenario.population;
    let relay_count =
        (scenario.count_relay_valleys() * scenario.topology.relays_per_valley) as usize;
    let dedicated_count =
        count_dedicated_hosts(scenario.topology.relays_per_valley as usize, *relay_hosts);
    let log_count = (relay_count - dedicated_count)
        .div_ceil(relay_host_count - dedicated_count)
        .max(dedicated_count.min(1))
        * population.members as usize
        * population.public_logs_per_member as usize;
    scenario
        .history
        .omit_idle_logs
        .get_or_insert(log_count > MAX_RELAY_LOGS_PER_HOST);
    Ok(Plan::generate(scenario)?)
}

async fn wait_for_termination() -> std::io::Result<()> {
    let mut terminate = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate())?;
    tokio::select! {
        result = tokio::signal::ctrl_c() => result,
        _ = terminate.recv() => Ok(()),
    }
}

struct HostRun<'a> {
    plan: Arc<Plan>,
    scenario: String,
    arguments: &'a RunArguments,
    data_directory: &'a Path,
    hosts: Hosts,
    placements: Vec<Placement>,
    exchange: Arc<Exchange>,
    meter: HostMeter,
}

impl<'a> HostRun<'a> {
    async fn prepare(
        plan: Arc<Plan>,
        arguments: &'a RunArguments,
        data_directory: &'a Path,
        command_start_ms: u64,
    ) -> anyhow::Result<Self> {
        let hosts = Hosts::resolve(&arguments.host)?;
        let placements = place_nodes(&plan, hosts.count_hosts(), arguments.host.relay_hosts)?;
        let scenario = toml::to_string(&plan.scenario)?;
        let run_id =
            blake3::hash(format!("{scenario}{placements:?}{}", arguments.no_warm_up).as_bytes());
        let exchange = Exchange::start(&hosts, Hash(run_id.into())).await?;
        let run = Self {
            meter: HostMeter::new(hosts.index, command_start_ms),
            plan,
            scenario,
            arguments,
            data_directory,
            hosts,
            placements,
            exchange,
        };
        let mut files = std::fs::create_dir_all(data_directory)
            .and_then(|()| data_directory.read_dir())
            .with_context(|| format!("cannot use --data-dir {}", data_directory.display()))?;
        if arguments.host.resume {
            ensure!(
                run.is_resumable(),
                "--resume needs a host that runs only relays; see --relay-hosts"
            );
        } else {
            ensure!(
                files.next().is_none(),
                "--data-dir {} is not empty",
                data_directory.display()
            );
        }
        Ok(run)
    }

    fn list_local_placements(&self) -> impl Iterator<Item = &Placement> {
        self.placements
            .iter()
            .filter(|placement| placement.host == self.hosts.index)
    }

    fn list_local_nodes(&self) -> Vec<NodeIndex> {
        self.list_local_placements()
            .flat_map(|placement| placement.nodes.clone())
            .collect()
    }

    fn is_resumable(&self) -> bool {
        let mut nodes = self.list_local_nodes().into_iter();
        self.hosts.index != 0 && nodes.all(|node| self.plan.topology.relays.contains(&node))
    }

    fn get_tick(&self) -> Duration {
        if self.hosts.count_hosts() > 1 {
            MULTI_HOST_TICK
        } else {
            LOCAL_TICK
        }
    }

    async fn execute(mut self, command_start_ms: u64) -> anyhow::Result<HostRecord> {
        if !self.arguments.host.resume {
            self.prepare_stores().await?;
        }
        let (timeline, mut record) = self.run_stage(Stage::Measurement).await?;
        self.meter.finish_phase(Phase::Audit);
        let audit_duration = Duration::from_secs_f64(self.meter.usage.phases_s[&Phase::Audit]);
        self.meter.usage.nodes = self.list_local_nodes().into_iter().collect();
        record.hosts.push(self.meter.usage);
        if self.hosts.index == 0 && self.hosts.count_hosts() > 1 {
            // Other hosts learn the stop time from replies to their progress.
            tokio::time::sleep((MULTI_HOST_TICK * NOTICE_TICKS).saturating_sub(audit_duration))
                .await;
        }
        Ok(HostRecord {
            scenario: self.scenario,
            host_count: self.hosts.count_hosts(),
            start_unix_ms: timeline.start_unix_ms.unwrap_or_default(),
            set_up_s: -timeline
                .compute_elapsed_s(command_start_ms)
                .unwrap_or_default(),
            stop_s: timeline.stop_s.unwrap_or_default(),
            record,
        })
    }

    /// Loads the history, lets the nodes meet their peers, and then loads the backlog.
    async fn prepare_stores(&mut self) -> anyhow::Result<()> {
        let (plan, nodes) = (self.plan.clone(), self.list_local_nodes());
        let cancellation = CancellationToken::new();
        let _guard = cancellation.clone().drop_guard();
        let corpus = Corpus::new(plan, nodes, cancellation);
        let corpus = self.load_layer(corpus, Layer::History).await?;
        self.meter.finish_phase(Phase::History);
        if !self.arguments.no_warm_up {
            let (timeline, record) = self.run_stage(Stage::WarmUp).await?;
            self.meter.usage.warm_up_s = timeline.stop_s;
            if let Some(violation) = record.violations.listed.first() {
                bail!("the warm-up failed: {}", violation.message);
            }
            self.meter.finish_phase(Phase::WarmUp);
        }
        self.load_layer(corpus, Layer::Backlog).await?;
        self.meter.finish_phase(Phase::Backlog);
        Ok(())
    }

    async fn load_layer(&self, corpus: Corpus, layer: Layer) -> anyhow::Result<Corpus> {
        let data_directory = self.data_directory.to_owned();
        tokio::task::spawn_blocking(move || {
            take_warning_counts();
            corpus.load_stores(&data_directory, layer)?;
            corpus.check_warnings(layer, &take_warning_counts())?;
            Ok(corpus)
        })
        .await?
    }

    async fn run_stage(&mut self, stage: Stage) -> anyhow::Result<(Timeline, Record)> {
        let mut workers = Vec::new();
        for placement in self.list_local_placements() {
            workers.push(
                WorkerProcess::spawn(WorkerConfig {
                    scenario: self.scenario.clone(),
                    stage,
                    nodes: placement.nodes.clone(),
                    data_directory: self.data_directory.to_owned(),
                    listen_address: self
                        .hosts
                        .get_listen_address(self.hosts.get_process_address(placement)),
                    is_resumable: self.is_resumable(),
                    is_resumed: self.arguments.host.resume,
                })
                .await?,
            );
        }
        let timeline = self.follow_timeline(stage, &mut workers).await?;
        if stage == Stage::Measurement {
            self.meter.finish_phase(Phase::Measurement);
        }
        let mut record = Record::default();
        for worker in workers {
            record.merge(worker.collect_record().await?);
        }
        Ok((timeline, record))
    }

    /// Passes progress from `workers` to the exchange, and the timeline back, until the stage
    /// stops.
    async fn follow_timeline(
        &mut self,
        stage: Stage,
        workers: &mut [WorkerProcess],
    ) -> anyhow::Result<Timeline> {
        let notice_s = (self.get_tick() * NOTICE_TICKS).as_secs_f64();
        let rules = StageRules::new(
            &self.plan.scenario,
            self.plan.topology.nodes.len() as u32,
            notice_s,
            self.arguments.min_duration_s.into(),
        );
        let known_node_count = if self.hosts.index == 0 {
            self.plan.topology.nodes.len()
        } else {
            self.list_local_nodes().len()
        };
        let bar = ProgressBar::start(
            if stage == Stage::WarmUp {
                "warming up"
            } else {
                "running"
            },
            known_node_count,
        );
        let (mut previous, stage_start) = (Timeline::default(), tokio::time::Instant::now());
        while previous.stop_s.is_none() {
            tokio::time::sleep(self.get_tick()).await;
            let local = workers
                .iter_mut()
                .map(|worker| Ok(worker.read_status()?.progress))
                .sum::<anyhow::Result<Progress>>()?;
            let (timeline, total) = self.exchange.update_timeline(stage, &rules, local).await;
            let Some(now_s) = timeline.compute_elapsed_s(read_unix_ms()) else {
                ensure!(
                    stage_start.elapsed() < START_TIMEOUT,
                    "not all hosts were ready within {START_TIMEOUT:?}"
                );
                bar.set_state(total.ready_count.into(), "nodes started".into());
                continue;
            };
            if stage == Stage::Measurement {
                self.meter.sample_cpu(now_s);
                if let (None, Some(start_ms)) = (previous.start_unix_ms, timeline.start_unix_ms) {
                    println!("time 0 is Unix time {:.3}", start_ms as f64 / 1000.0);
                }
            }
            bar.set_state(
                total.idle_count.into(),
                format!(
                    "nodes caught up at {now_s:.0} s, {} entries missing",
                    total.missing_entry_count
                ),
            );
            if previous.start_unix_ms.is_none() {
                let addresses = self.list_addresses(workers)?;
                broadcast_input(workers, &addresses).await?;
            }
            if std::mem::replace(&mut previous, timeline) != timeline {
                broadcast_input(workers, &WorkerInput::Timeline(timeline)).await?;
            }
        }
        Ok(previous)
    }

    fn list_addresses(&self, workers: &mut [WorkerProcess]) -> anyhow::Result<WorkerInput> {
        let mut addresses = Vec::new();
        for placement in &self.placements {
            let mut address = self.hosts.get_process_address(placement);
            if address.port() == 0 {
                address.set_port(
                    workers[usize::from(placement.local_index)]
                        .read_status()?
                        .port,
                );
            }
            addresses.push((placement.nodes.start, address));
        }
        addresses.sort_unstable();
        Ok(WorkerInput::Addresses(addresses))
    }
}

async fn broadcast_input(workers: &mut [WorkerProcess], input: &WorkerInput) -> anyhow::Result<()> {
    for worker in workers {
        worker.send_line(input).await?;
    }
    Ok(())
}
