//! Measures the processor time of one relay's sync sessions and store during a rejoin.
//!
//! The relay's neighbours run real sessions over a shared snapshot instead of stores, so thousands
//! fit one process. Links, the router and groups' data are left out, so every LAN claim is granted.

mod network;
mod snapshot;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use rayon::prelude::*;
use shardfeed_core::{GroupId, Hash, Instant, Secret, Selection, Subscription, Topic};
use shardfeed_store::Store;

use self::network::{Endpoint, Network};
use self::snapshot::{Snapshot, SnapshotReplica};
use crate::corpus::{Author, Corpus, Layer, copy_directory, get_node_directory};
use crate::plan::{LinkClass, NodeIndex, Plan, derive_bytes, derive_rng};
use crate::scenario::Scenario;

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
    let mut replicas: Vec<_> = workload
        .list_peers()
        .map(|node| (node, SnapshotReplica::new(&snapshot)))
        .collect();
    let mut now = Instant::ZERO;
    for (phase, has_backlog) in [("first connection", false), ("rejoin", true)] {
        let peers = replicas.into_par_iter().map(|(node, mut replica)| {
            if has_backlog && topology.relays.contains(&node) {
                replica.add_all_backlog();
            }
            (node, (workload.create_endpoint(node), replica))
        });
        let mut network = Network {
            relay: workload.create_endpoint(relay),
            store: open_store(&store_directory)?,
            peers: peers.collect(),
            now,
        };
        let relay_time =
            network.run_until_synced(Duration::from_secs_f64(plan.scenario.run.duration_s))?;
        print_load(phase, &network, now, relay_time);
        if has_backlog {
            workload.check_backlog(&snapshot, &mut network)?;
            println!(
                "device pulls per changed topic: {:.3}",
                workload.compute_pulls_per_topic(&network)
            );
        }
        now = network.now;
        let peers = network.peers.into_iter();
        replicas = peers.map(|(node, (_, replica))| (node, replica)).collect();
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

fn print_load(phase: &str, network: &Network<'_>, started_at: Instant, relay_time: Duration) {
    let relay = &network.relay;
    let counters = relay.replicator.get_counters();
    println!(
        "{phase}: {:.2} CPU-seconds in {:.1} simulated seconds; sent {:.1} MB after a mean of {:.1} s; received {:.1} MB in {} messages; stored {} records and got {} duplicates",
        relay_time.as_secs_f64(),
        (network.now - started_at).as_secs_f64(),
        relay.sent_bytes as f64 / 1e6,
        relay.sent_byte_seconds / relay.sent_bytes as f64
            - (started_at - Instant::ZERO).as_secs_f64(),
        relay.received_bytes as f64 / 1e6,
        relay.received_message_count,
        counters.stored_record_count,
        counters.duplicate_record_count,
    );
}

/// The part of a plan that surrounds one relay: all devices, and the relays next to it.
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
        let follows = plan.topology.devices.clone().map(|device| {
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

    fn list_peers(&self) -> impl Iterator<Item = NodeIndex> {
        let topology = &self.plan.topology;
        let neighbors = topology.get_node(self.relay).neighbors.iter().copied();
        let relays = neighbors.filter(|node| topology.relays.contains(node));
        topology.devices.clone().chain(relays)
    }

    fn create_endpoint(&self, node: NodeIndex) -> Endpoint {
        let (topology, links) = (&self.plan.topology, &self.plan.scenario.links);
        let mut endpoint = Endpoint::new(node, topology.relays.contains(&node));
        for &peer in &topology.get_node(node).neighbors {
            let profile = match topology.get_link_class(node, peer) {
                _ if !topology.devices.contains(&peer) && !topology.relays.contains(&peer) => {
                    continue;
                }
                LinkClass::Lan => links.lan,
                _ if ![node, peer].contains(&self.relay) => continue,
                LinkClass::Access => links.access,
                LinkClass::Backhaul => links.backhaul,
            };
            endpoint.add_link(peer, topology.relays.contains(&peer), profile);
        }
        let replicator = &mut endpoint.replicator;
        for &topic in self.follows.get(&node).into_iter().flatten() {
            let selection = Selection::AllPurposes;
            replicator.subscribe(Instant::ZERO, Subscription { topic, selection }, None);
        }
        for group in self.plan.list_initial_groups(node) {
            let derive_key = |label| Secret::from_bytes(derive_bytes(0, label, &[group]));
            let topic = Topic::Group(GroupId(derive_bytes(0, "group", &[group])));
            replicator.subscribe(Instant::ZERO, topic.into(), Some(derive_key("sync")));
            replicator.set_service(Instant::ZERO, derive_key("control"), Hash::default());
        }
        endpoint
    }

    fn compute_pulls_per_topic(&self, network: &Network<'_>) -> f64 {
        let devices = || self.follows.keys().map(|device| &network.peers[device]);
        let pull_count: u64 = devices()
            .map(|(device, _)| device.replicator.get_counters().pull_count)
            .sum();
        let topic_count: usize = devices()
            .map(|(_, replica)| replica.count_updated_topics())
            .sum();
        pull_count as f64 / topic_count as f64
    }

    fn check_backlog(&self, snapshot: &Snapshot, network: &mut Network<'_>) -> anyhow::Result<()> {
        let stale_count = snapshot.count_stale_topics(&mut network.store)?;
        ensure!(
            stale_count == 0,
            "the relay lacks the backlog of {stale_count} topics"
        );
        // A device without a relay link depends on the router.
        let has_relay = |device| self.plan.topology.find_relay(device) == Some(self.relay);
        for (device, topics) in self
            .follows
            .iter()
            .filter(|(device, _)| has_relay(**device))
        {
            let (_, replica) = &network.peers[device];
            let stale_count = topics
                .iter()
                .filter(|topic| replica.is_stale(topic))
                .count();
            ensure!(
                stale_count == 0,
                "device {device} lacks the backlog of {stale_count} topics"
            );
        }
        Ok(())
    }
}
