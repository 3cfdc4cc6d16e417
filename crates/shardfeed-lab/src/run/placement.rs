//! The assignment of nodes to processes and of processes to hosts.

use std::ops::Range;

use anyhow::ensure;

use crate::plan::{NodeIndex, Topology};

/// Keeps a process's sockets and store files well below common descriptor limits.
const MAX_DEVICES_PER_PROCESS: usize = 250;

/// One worker process.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Placement {
    pub(super) nodes: Range<NodeIndex>,
    pub(super) host: usize,
    /// The index of the process among those of its host.
    pub(super) local_index: u16,
}

/// Places every node. Each relay gets a process, and a member's devices share one. The last
/// `relay_host_count` hosts run only relays; if that is 0, relays are spread over all hosts.
pub(super) fn place_nodes(
    topology: &Topology,
    host_count: usize,
    relay_host_count: usize,
) -> anyhow::Result<Vec<Placement>> {
    ensure!(
        relay_host_count < host_count,
        "--relay-hosts is {relay_host_count}, expected less than the {host_count} hosts"
    );
    let device_host_count = host_count - relay_host_count;
    let mut assignments = Vec::new();
    for (host, devices) in
        split_nodes(topology, topology.devices.clone(), device_host_count).enumerate()
    {
        let process_count = devices.len().div_ceil(MAX_DEVICES_PER_PROCESS);
        assignments
            .extend(split_nodes(topology, devices, process_count).map(|nodes| (host, nodes)));
    }
    assignments.extend(
        split_nodes(
            topology,
            topology.devices.end..topology.relays.start,
            device_host_count,
        )
        .enumerate(),
    );
    let first_relay_host = if relay_host_count == 0 {
        0
    } else {
        device_host_count
    };
    let relay_hosts = (first_relay_host..host_count).rev().cycle();
    assignments.extend(relay_hosts.zip(topology.relays.clone().map(|relay| relay..relay + 1)));

    let mut process_counts = vec![0; host_count];
    let placements = assignments
        .into_iter()
        .filter(|(_, nodes)| !nodes.is_empty())
        .map(|(host, nodes)| {
            process_counts[host] += 1;
            Placement {
                nodes,
                host,
                local_index: process_counts[host] - 1,
            }
        });
    Ok(placements.collect())
}

/// Splits `nodes` at member boundaries into `part_count` ranges of nearly equal length.
fn split_nodes(
    topology: &Topology,
    nodes: Range<NodeIndex>,
    part_count: usize,
) -> impl Iterator<Item = Range<NodeIndex>> {
    let find_start = move |part: usize| {
        let node = nodes.start + (nodes.len() * part / part_count) as NodeIndex;
        if node == nodes.end {
            node
        } else {
            node - topology.get_node(node).device
        }
    };
    (0..part_count).map(move |part| find_start(part)..find_start(part + 1))
}
