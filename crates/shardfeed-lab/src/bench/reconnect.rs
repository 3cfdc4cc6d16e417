//! The bytes that phones with 300 follows, 20,000 logs and 40 groups exchange when they meet.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use shardfeed_node::app::feed::Audience;
use shardfeed_node::testing::NodeIndex;

use super::BenchArguments;
use super::dataset::{Authors, CONTENT_BYTES, FOLLOW_COUNT, SetUpNetwork, generate_entry};
use super::loopback::LoopbackNode;
use super::table::Target::AtMost;
use super::table::{Metric, Table};

pub(super) const LOG_COUNT: usize = 20_000;
pub(super) const CHANGED_LOG_COUNT: usize = 1_000;
const GROUP_COUNT: usize = 40;
const SETTLING_TIME: Duration = Duration::from_secs(120);

pub(super) const KNOWN: Metric = Metric::new(
    "known peer, 20,000 logs, nothing changed",
    "B",
    AtMost(512.0),
);
const RESTARTED: Metric = Metric::new("known peer after either side restarts", "B", AtMost(512.0));
pub(super) const STRANGER: Metric = Metric::new(
    "stranger, 20,000 logs, nothing changed",
    "B",
    AtMost(20_000.0),
);
pub(super) const KNOWN_OVERHEAD: Metric =
    Metric::new("overhead per changed log, known peer", "B", AtMost(100.0));
pub(super) const STRANGER_OVERHEAD: Metric =
    Metric::new("overhead per changed log, stranger", "B", AtMost(170.0));
const IDLE: Metric = Metric::new(
    "idle device with a relay link (simulated clock)",
    "kB/h",
    AtMost(40.0),
);

/// Returns the bytes per changed log beyond its content and the cost of an unchanged connection.
pub(super) fn compute_overhead(
    changed_bytes: f64,
    unchanged_bytes: f64,
    changed_log_count: usize,
) -> f64 {
    (changed_bytes - unchanged_bytes) / changed_log_count as f64 - CONTENT_BYTES as f64
}

/// Makes the devices in `directories` members of the same groups. All of them connect only to the
/// first. Returns the first's idle traffic in bytes per hour.
fn form_groups(directories: &[PathBuf], authors: &mut Authors, group_count: usize) -> Result<u64> {
    let mut set_up = SetUpNetwork::new();
    let nodes = directories
        .iter()
        .map(|directory| set_up.add_stored_device(directory))
        .collect::<Result<Vec<_>>>()?;
    let (admin, members) = (nodes[0], &nodes[1..]);
    members
        .iter()
        .for_each(|member| set_up.network.connect(*member, admin));
    for _ in 0..group_count {
        let group_id = set_up.create_group(admin)?;
        members
            .iter()
            .try_for_each(|member| set_up.add_member(admin, group_id, *member))?;
        let entry = generate_entry(Audience::Group(group_id));
        set_up
            .network
            .call(admin, |app| authors.expected.publish_entries(app, &[entry]))?;
    }
    set_up.network.run_for(SETTLING_TIME);
    members
        .iter()
        .for_each(|member| set_up.network.disconnect(*member, admin));
    let idle_bytes = measure_idle_hour(&mut set_up, admin)?;
    set_up.shut_down().map(|()| idle_bytes)
}

fn measure_idle_hour(set_up: &mut SetUpNetwork, device: NodeIndex) -> Result<u64> {
    let network = &mut set_up.network;
    let relay = network.add_relay();
    network.connect(device, relay);
    let [before, after] = [SETTLING_TIME, Duration::from_secs(3600)].map(|duration| {
        network.run_for(duration);
        let traffic = network.get_engine(device).get_traffic();
        traffic.bytes_sent + traffic.bytes_received
    });
    ensure!(
        network
            .get_engine(device)
            .list_peers()
            .iter()
            .any(|peer| peer.synced),
        "the idle device lost its relay"
    );
    network.disconnect(device, relay);
    Ok(after - before)
}

fn measure_connection(
    receiver: &mut LoopbackNode,
    sender: &LoopbackNode,
    authors: &Authors,
) -> Result<f64> {
    receiver.connect_peer(sender)?;
    receiver.wait_for_entries(authors.expected.count_entries())?;
    let wire_bytes = receiver.count_bytes_until_idle()?;
    receiver.disconnect_peers()?;
    authors.expected.check_node(receiver)?;
    Ok(wire_bytes)
}

pub(super) fn measure_reconnect(arguments: &BenchArguments, table: &mut Table) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let directories = ["known", "sender", "first-stranger", "second-stranger"]
        .map(|name| directory.path().join(name));
    let mut authors = Authors::create(arguments.scale_count(FOLLOW_COUNT))?;
    authors.append_entries(arguments.scale_count(LOG_COUNT), 1)?;
    for directory in &directories {
        authors.add_follower(directory)?;
        authors.update_follower(directory)?;
    }
    let idle_bytes = form_groups(
        &directories,
        &mut authors,
        arguments.scale_count(GROUP_COUNT),
    )?;

    let (mut known, mut sender) = (
        LoopbackNode::start(&directories[0])?,
        LoopbackNode::start(&directories[1])?,
    );
    measure_connection(&mut known, &sender, &authors)?;
    let known_bytes = measure_connection(&mut known, &sender, &authors)?;
    table.add_sample(KNOWN, known_bytes);
    known = LoopbackNode::start(&known.stop()?)?;
    let receiver_restart_bytes = measure_connection(&mut known, &sender, &authors)?;
    sender = LoopbackNode::start(&sender.stop()?)?;
    table.add_sample(
        RESTARTED,
        measure_connection(&mut known, &sender, &authors)?.max(receiver_restart_bytes),
    );
    let stranger_bytes = measure_connection(
        &mut LoopbackNode::start(&directories[2])?,
        &sender,
        &authors,
    )?;
    table.add_sample(STRANGER, stranger_bytes);

    let changed_log_count = arguments.scale_count(CHANGED_LOG_COUNT);
    authors.append_entries(changed_log_count, 1)?;
    authors.update_follower(&sender.stop()?)?;
    let (sender, stranger) = (
        LoopbackNode::start(&directories[1])?,
        LoopbackNode::start(&directories[3])?,
    );
    for (metric, mut receiver, unchanged_bytes) in [
        (KNOWN_OVERHEAD, known, known_bytes),
        (STRANGER_OVERHEAD, stranger, stranger_bytes),
    ] {
        let changed_bytes = measure_connection(&mut receiver, &sender, &authors)?;
        table.add_sample(
            metric,
            compute_overhead(changed_bytes, unchanged_bytes, changed_log_count),
        );
    }
    table.add_sample(IDLE, idle_bytes as f64 / 1000.0);
    Ok(())
}
