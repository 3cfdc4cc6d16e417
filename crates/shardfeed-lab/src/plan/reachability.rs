//! Which nodes share a connected path at which times.

use std::collections::BTreeSet;
use std::ops::Range;

use petgraph::unionfind::UnionFind;

use super::{DELIVERY_DEADLINE_S, Faults, NodeIndex, Role, Topology};

/// The connected components of the network over time. Interruptions are rounded outward to whole
/// seconds, so a reported path always exists.
#[derive(Debug)]
pub struct Reachability {
    /// Consecutive periods from time 0 to infinity, each with the component of every node.
    periods: Vec<(Range<f64>, Vec<NodeIndex>)>,
}

impl Reachability {
    pub(super) fn compute(topology: &Topology, faults: &Faults) -> Self {
        let boundaries: BTreeSet<u32> = faults
            .list_periods()
            .flat_map(|period| [period.start.floor() as u32, period.end.ceil() as u32])
            .chain([0])
            .collect();
        let starts = boundaries.iter().map(|&second| f64::from(second));
        let ends = starts.clone().skip(1).chain([f64::INFINITY]);
        let periods = starts.zip(ends).map(|(start, end)| {
            (
                start..end,
                label_components(topology, faults, &(start..end)),
            )
        });
        Self {
            periods: periods.collect(),
        }
    }

    /// Lists the periods that end after `time_s`, each with whether the nodes are connected in it.
    fn list_states(
        &self,
        left: NodeIndex,
        right: NodeIndex,
        time_s: f64,
    ) -> impl Iterator<Item = (&Range<f64>, bool)> {
        let first = self
            .periods
            .partition_point(|(period, _)| period.end <= time_s);
        self.periods[first..]
            .iter()
            .map(move |(period, labels)| (period, labels[left as usize] == labels[right as usize]))
    }

    /// Whether the nodes are connected at all times from `start_s` to `end_s`.
    pub fn is_connected(
        &self,
        left: NodeIndex,
        right: NodeIndex,
        start_s: f64,
        end_s: f64,
    ) -> bool {
        self.list_states(left, right, start_s)
            .take_while(|(period, _)| period.start <= end_s)
            .all(|(_, is_connected)| is_connected)
    }

    /// Returns a label that is equal for nodes that are connected once every fault has ended.
    pub fn get_final_component(&self, node: NodeIndex) -> NodeIndex {
        self.periods
            .last()
            .map_or(node, |(_, labels)| labels[node as usize])
    }

    /// Returns the earliest time from `time_s` on at which the nodes have a path that lasts for
    /// [`DELIVERY_DEADLINE_S`].
    pub fn find_lasting_path(&self, left: NodeIndex, right: NodeIndex, time_s: f64) -> Option<f64> {
        self.find_path(left, right, time_s, DELIVERY_DEADLINE_S)
    }

    /// The same for a path that lasts for `duration_s`.
    pub fn find_path(
        &self,
        left: NodeIndex,
        right: NodeIndex,
        time_s: f64,
        duration_s: f64,
    ) -> Option<f64> {
        let mut start_s = time_s;
        for (period, is_connected) in self.list_states(left, right, time_s) {
            if !is_connected {
                start_s = period.end;
            } else if period.end - start_s >= duration_s {
                return Some(start_s);
            }
        }
        None
    }
}

fn label_components(topology: &Topology, faults: &Faults, period: &Range<f64>) -> Vec<NodeIndex> {
    let is_available = |node: NodeIndex| {
        topology.get_node(node).role != Role::CorruptPeer
            && !faults
                .get_node(node)
                .list_interruptions()
                .iter()
                .any(|intervals| intervals.overlaps(period))
    };
    let mut components = UnionFind::new(topology.nodes.len());
    for (left, node) in (0..)
        .zip(&topology.nodes)
        .filter(|(left, _)| is_available(*left))
    {
        for &right in node
            .neighbors
            .iter()
            .filter(|&&right| left < right && is_available(right))
        {
            let mut partitions =
                faults.list_partitions(node.valley, topology.get_node(right).valley);
            if !partitions.any(|cut| cut.start < period.end && period.start < cut.end) {
                components.union(left, right);
            }
        }
    }
    // A device whose relay is down fails over to another relay of its valley.
    for device in topology.devices.clone().filter(|&node| is_available(node)) {
        if topology
            .find_relay(device)
            .is_some_and(|relay| !is_available(relay))
        {
            let mut siblings = topology.list_valley_relays(topology.get_node(device).valley);
            if let Some(sibling) = siblings.find(|&relay| is_available(relay)) {
                components.union(device, sibling);
            }
        }
    }
    components.into_labeling()
}
