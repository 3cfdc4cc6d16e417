//! Measures the processor time of one relay's engine during a rejoin.
//!
//! The relay's neighbours run real links, sessions and routers over a shared snapshot instead of stores,
//! so thousands fit one process. They declare their groups, but those have no backlog. There is no LAN,
//! so every device pulls all of its follows from the relay.

mod network;
mod peer;
mod snapshot;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use shardfeed_core::{GroupId, Instant, Secret, Selection, Subscription, Topic};
use shardfeed_node::engine::{Clock, Engine, EngineConfig};
use shardfeed_store::Store;

use self::network::{Load, Neighbour, Network, format_address, read_thread_time};
use self::peer::{Peer, PeerStorage};
use self::snapshot::{Snapshot, SnapshotReplica};
use crate::corpus::{
    Author, Corpus, Layer, START_WALL_CLOCK_MS, copy_directory, get_node_directory,
};
use crate::plan::{NodeIndex, Plan, derive_bytes, derive_rng};
use crate::scenario::Scenario;

/// The cores of a relay box.
const CORE_COUNT: usize = 4;
/// The devices dial this long after the relay's start, when its first steps are over.
const START_DURATION: Duration = Duration::from_secs(2);
/// The page cache of a relay with default settings.
const CACHE_SIZE_BYTES: u64 = 64 << 20;

/// The arguments of `shardfeed-lab relay-load`.
#[derive(Debug, clap::Args)]
pub struct RelayLoadArguments {
    /// A scenario with a rejoin and at least two valleys.
    scenario: PathBuf,
    /// Override a scenario value.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Keep the generated stores here. Later runs of the same scenario reuse them.
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// How many devices dial per second.
    #[arg(long, default_value = "2000")]
    dial_rate: std::num::NonZeroU32,
}

/// Prints the relay's load when its neighbours first meet it, and when they return with a backlog.
pub fn measure_relay_load(arguments: &RelayLoadArguments) -> anyhow::Result<()> {
    let scenario = Scenario::load(&arguments.scenario, &arguments.overrides)?;
    let plan = Arc::new(Plan::generate(scenario)?);
    let topology = &plan.topology;
    let relay = (topology.devices.clone())
        .find_map(|device| topology.find_relay(device))
        .context("no device has a relay")?;
    let source = (topology.relays.clone())
        .find(|other| topology.get_node(*other).valley != topology.get_node(relay).valley)
        .context("the scenario needs relays in two valleys")?;
    let [before, after] = generate_stores(&plan, [relay, source], &arguments.data_directory)?;
    let snapshot = Snapshot::read_stores(&mut open_store(&before)?, &mut open_store(&after)?)?;
    let working_directory = tempfile::tempdir_in(&arguments.data_directory)?;
    let store_directory = working_directory.path().join("relay");
    copy_directory(&before, &store_directory)?;

    let workload = Workload::new(plan.clone(), relay);
    let pool = (rayon::ThreadPoolBuilder::new()
        .num_threads(CORE_COUNT)
        .thread_name(|_| "relay-core".into()))
    .build()?;
    let mut storages = Vec::from_iter(workload.list_peers().map(|node| {
        let storage = PeerStorage {
            replica: SnapshotReplica::new(&snapshot),
            router_state: None,
        };
        (node, storage)
    }));
    let mut now = Instant::ZERO;
    for (phase, has_backlog) in [("first connection", false), ("rejoin", true)] {
        let spacing = Duration::from_secs(1) / arguments.dial_rate.get();
        let neighbours =
            storages
                .into_par_iter()
                .enumerate()
                .map(|(index, (node, mut storage))| {
                    if has_backlog && topology.relays.contains(&node) {
                        storage.replica.add_all_backlog();
                    }
                    workload.create_neighbour(
                        node,
                        storage,
                        now + START_DURATION + spacing * index as u32,
                    )
                });
        let mut network = Network {
            engine: workload.open_engine(&store_directory, now)?,
            pool: &pool,
            slowdown: plan.scenario.relay.slowdown.unwrap_or(1.0),
            uplink_kbit_s: plan.scenario.links.relay_uplink_kbit_s,
            neighbours: neighbours.collect(),
            now,
        };
        let load =
            network.run_until_synced(Duration::from_secs_f64(plan.scenario.run.duration_s))?;
        print_load(phase, &network, now + START_DURATION, &load);
        network.engine.shut_down()?;
        now = network.now;
        let neighbours = network.neighbours.into_par_iter();
        storages = (neighbours.map(|neighbour| (neighbour.node, neighbour.peer.disconnect(now))))
            .collect();
        if has_backlog {
            workload.check_backlog(&snapshot, &mut network.engine.into_store()?, &storages)?;
        }
    }
    Ok(())
}

/// Returns the directories of the stores of `relays`, which it creates unless they exist.
fn generate_stores(
    plan: &Arc<Plan>,
    relays: [NodeIndex; 2],
    data_directory: &Path,
) -> anyhow::Result<[PathBuf; 2]> {
    let directory = data_directory.join("relays");
    if !directory.exists() {
        std::fs::create_dir_all(data_directory)?;
        let partial_directory = tempfile::tempdir_in(data_directory)?;
        let corpus = Corpus::new(plan.clone(), relays.into(), Default::default());
        corpus.load_stores(partial_directory.path(), Layer::History)?;
        corpus.load_stores(partial_directory.path(), Layer::Backlog)?;
        std::fs::rename(partial_directory.keep(), &directory)?;
    }
    Ok(relays.map(|relay| get_node_directory(&directory, relay)))
}

fn open_store(directory: &Path) -> anyhow::Result<Store> {
    let mut store = Store::open_for_relay(directory, &mut derive_rng(0, "store", &[]))?;
    store.set_cache_size(CACHE_SIZE_BYTES)?;
    Ok(store)
}

fn print_load(phase: &str, network: &Network<'_>, dialled_at: Instant, load: &Load) {
    let peers = network.neighbours.iter().map(|neighbour| &neighbour.peer);
    let devices = Vec::from_iter(peers.filter(|peer| !peer.is_relay));
    let mut admissions = Vec::from_iter(devices.iter().filter_map(|device| device.admitted_at));
    admissions.sort_unstable();
    let compute_admission_s = |percent: usize| {
        let admitted_at = admissions.get(admissions.len().saturating_sub(1) * percent / 100);
        admitted_at.map_or(0.0, |admitted_at| (*admitted_at - dialled_at).as_secs_f64())
    };
    let compute_share_ms = |time: Duration| time.as_secs_f64() * 1e3 / devices.len() as f64;
    let (traffic, counters) = (
        network.engine.get_traffic(),
        network.engine.get_traffic().sync,
    );
    println!(
        "{phase}: {} devices synced in {:.1} simulated seconds; stored {} records and got {} duplicates",
        devices.len(),
        (network.now - dialled_at).as_secs_f64(),
        counters.stored_record_count,
        counters.duplicate_record_count,
    );
    println!(
        "  per device: {:.2} ms on the engine's thread, {:.2} ms on the storer's; {} reads, {} writes, {} kB sent",
        compute_share_ms(load.serial_time),
        compute_share_ms(load.storer_time),
        load.read_count / devices.len() as u64,
        load.write_count / devices.len() as u64,
        traffic.bytes_sent / devices.len() as u64 / 1000,
    );
    println!(
        "  admitted: half after {:.2} s, 99% after {:.2} s",
        compute_admission_s(50),
        compute_admission_s(99),
    );
    let seconds = (load.uplink_bytes.iter()).skip(START_DURATION.as_secs() as usize);
    let rates = Vec::from_iter(seconds.map(|byte_count| (byte_count / 125_000).to_string()));
    println!("  Mbit/s to devices in each second: {}", rates.join(" "));
}

/// The part of a plan that surrounds one relay: its devices, and the relays next to it.
struct Workload {
    plan: Arc<Plan>,
    relay: NodeIndex,
    follows: BTreeMap<NodeIndex, Vec<Topic>>,
}

impl Workload {
    fn new(plan: Arc<Plan>, relay: NodeIndex) -> Self {
        let author = Author::new(plan.clone());
        let topics: Vec<_> = (0..plan.population.count_members())
            .into_par_iter()
            .map(|member| Topic::User(author.get_user_id(member)))
            .collect();
        let devices = (plan.topology.devices.clone())
            .filter(|device| plan.topology.find_relay(*device) == Some(relay));
        let follows = devices.map(|device| {
            let members = plan.list_subscribed_members(device).into_iter();
            let followed = members.map(|member| topics[member as usize]);
            (device, followed.collect())
        });
        Self {
            follows: follows.collect(),
            plan,
            relay,
        }
    }

    fn list_relays(&self) -> impl Iterator<Item = NodeIndex> {
        let topology = &self.plan.topology;
        let neighbors = topology.get_node(self.relay).neighbors.iter().copied();
        neighbors.filter(|node| topology.relays.contains(node))
    }

    fn list_peers(&self) -> impl Iterator<Item = NodeIndex> {
        self.follows.keys().copied().chain(self.list_relays())
    }

    fn open_engine(&self, directory: &Path, now: Instant) -> anyhow::Result<Engine> {
        let mut config = EngineConfig::default();
        config.app.is_relay = true;
        for node in self.list_relays() {
            config.peers.push(format_address(node).parse()?);
        }
        let clock = Clock {
            now,
            wall_clock_ms: START_WALL_CLOCK_MS,
        };
        let rng = derive_rng((now - Instant::ZERO).as_millis() as u64, "relay", &[]);
        let mut engine = Engine::open(config, open_store(directory)?, rng, clock)?;
        engine.set_stopwatch(Arc::new(|| {
            Instant::ZERO + read_thread_time().unwrap_or_default()
        }));
        Ok(engine)
    }

    fn create_neighbour<'a>(
        &self,
        node: NodeIndex,
        storage: PeerStorage<'a>,
        dials_at: Instant,
    ) -> Neighbour<'a> {
        let (is_relay, links) = (
            self.plan.topology.relays.contains(&node),
            &self.plan.scenario.links,
        );
        let mut peer = Peer::new(node, is_relay, storage);
        for &topic in self.follows.get(&node).into_iter().flatten() {
            let selection = Selection::AllPurposes;
            peer.follow_user(Subscription { topic, selection });
        }
        for group in self.plan.list_initial_groups(node) {
            let derive_key = |label| Secret::from_bytes(derive_bytes(0, label, &[group]));
            let topic = Topic::Group(GroupId(derive_bytes(0, "group", &[group])));
            peer.join_group(topic, derive_key("sync"), derive_key("control"));
        }
        let profile = if is_relay {
            links.backhaul
        } else {
            links.access
        };
        Neighbour::new(node, peer, profile, dials_at)
    }

    fn check_backlog(
        &self,
        snapshot: &Snapshot,
        store: &mut Store,
        storages: &[(NodeIndex, PeerStorage<'_>)],
    ) -> anyhow::Result<()> {
        let stale_count = snapshot.count_stale_topics(store)?;
        ensure!(
            stale_count == 0,
            "the relay lacks the backlog of {stale_count} topics"
        );
        for (node, storage) in storages {
            let topics = self.follows.get(node).into_iter().flatten();
            let stale_count = topics
                .filter(|topic| storage.replica.is_stale(topic))
                .count();
            ensure!(
                stale_count == 0,
                "device {node} lacks the backlog of {stale_count} topics"
            );
        }
        Ok(())
    }
}
