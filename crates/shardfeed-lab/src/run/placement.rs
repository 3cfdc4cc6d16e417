//! The assignment of nodes to processes and of processes to hosts.

use std::ops::Range;

use anyhow::ensure;

use crate::plan::{NodeIndex, Plan, Topology};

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
    plan: &Plan,
    host_count: usize,
    relay_host_count: usize,
) -> anyhow::Result<Vec<Placement>> {
    ensure!(
        relay_host_count < host_count,
        "--relay-hosts is {relay_host_count}, expected less than the {host_count} hosts"
    );
    let device_host_count = host_count - relay_host_count;
    let (topology, mut assignments) = (&plan.topology, Vec::new());
    // Rejoins take the first devices. They use the most CPU time, so each host gets an equal share.
    let last_rejoining = topology
        .devices
        .clone()
        .rfind(|&node| plan.starts_behind(node));
    let rejoin_end = last_rejoining.map_or(0, |node| {
        topology
            .get_member_nodes(topology.get_node(node).member)
            .end
    });
    for class in [
        0..rejoin_end,
        rejoin_end..topology.devices.end,
        topology.devices.end..topology.relays.start,
    ] {
        for (host, nodes) in split_nodes(topology, class, device_host_count).enumerate() {
            let process_count = nodes.len().div_ceil(MAX_DEVICES_PER_PROCESS);
            assignments
                .extend(split_nodes(topology, nodes, process_count).map(|nodes| (host, nodes)));
        }
    }
    let first_relay_host = if relay_host_count == 0 {
        0
    } else {
        device_host_count
    };
    let mut relay_hosts = (first_relay_host..host_count).rev();
    let (busy_relays, other_relays): (Vec<_>, Vec<_>) = topology
        .relays
        .clone()
        .map(|relay| relay..relay + 1)
        .partition(|nodes| plan.starts_behind(nodes.start));
    let dedicated_count = count_dedicated_hosts(busy_relays.len(), relay_host_count);
    let mut relays = busy_relays.into_iter().chain(other_relays);
    assignments.extend(
        relay_hosts
            .by_ref()
            .take(dedicated_count)
            .zip(relays.by_ref()),
    );
    assignments.extend(relay_hosts.cycle().zip(relays));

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

/// Returns how many hosts run one relay alone: one for each of the `busy_relay_count` relays of
/// rejoining valleys, if that leaves half of `relay_host_count` for the other relays.
pub(super) fn count_dedicated_hosts(busy_relay_count: usize, relay_host_count: usize) -> usize {
    if 2 * busy_relay_count <= relay_host_count {
        busy_relay_count
    } else {
        0
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn rejoining_devices_are_spread_and_their_relays_run_alone() {
        let overrides = [
            "population.members=2200",
            "population.groups=30",
            "events.0.devices=290",
            "events.1.count=1",
        ];
        let text = include_str!("../../../../scenarios/cooperative.toml");
        let plan =
            Plan::generate(Scenario::parse(text, &overrides.map(String::from)).unwrap()).unwrap();
        let mut hosts = vec![Vec::new(); 14];
        for placement in place_nodes(&plan, hosts.len(), 4).unwrap() {
            hosts[placement.host].extend(placement.nodes);
        }
        for nodes in &hosts[..10] {
            let rejoining_count = nodes
                .iter()
                .filter(|&&node| plan.starts_behind(node))
                .count();
            assert!((24..=34).contains(&rejoining_count), "{rejoining_count}");
        }
        let first_relay = plan.topology.relays.start;
        assert_eq!(hosts[12..], [[first_relay + 1], [first_relay]]);
        let mut nodes = hosts.concat();
        nodes.sort_unstable();
        assert!(nodes.into_iter().eq(0..plan.topology.relays.end));
    }
}
