//! The least catch-up time that any protocol needs for a `rejoin` event.
//!
//! Each set of links that data must cross is one resource. A transfer on it is released when its
//! author and a receiver have returned, and its catch-up time counts from the receiver's return.
//! Serving the earliest receiver first minimizes the longest such time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet};

use petgraph::unionfind::UnionFind;
use rayon::prelude::*;

use super::{EntryIndex, Intervals, LinkClass, NodeIndex, Plan};

/// The length of the signature of a run.
pub const SIGNATURE_BYTES: u64 = 64;
/// The resolution of release and return times.
const TICK_S: f64 = 0.01;

/// The bytes that must cross a resource, by release tick and by the tick of the receiver's return.
#[derive(Debug, Default)]
struct Transfers(BTreeMap<(u32, u32), u64>);

/// The rate of a resource in bytes per second, from each time on.
#[derive(Debug)]
struct Capacity(Vec<(f64, f64)>);

/// What a set of devices exchanges with the rest of the network.
#[derive(Debug, Default)]
struct Demand {
    /// The entries that a returning device lacks, each with the earliest such return.
    lacked: HashMap<EntryIndex, f64>,
    /// The entries after the history that a node of the set holds or writes.
    held: HashSet<EntryIndex>,
}

impl Plan {
    /// Returns the least catch-up time of each device of the `rejoin` event with index `event`.
    pub fn compute_catch_up_bounds(&self, event: usize) -> Vec<f64> {
        let is_returning = |node: NodeIndex| {
            let rejoin = self.faults.get_node(node).rejoin;
            rejoin.is_some_and(|rejoin| rejoin.event == event)
        };
        let mut bounds = Vec::new();
        for (valley, components) in self.list_lan_components() {
            if !components.iter().flatten().any(|&node| is_returning(node)) {
                continue;
            }
            let demands: Vec<Demand> = (components.par_iter())
                .map(|devices| self.compute_demand(devices, is_returning))
                .collect();
            let (mut uplink, mut device_bounds) = (Transfers::default(), Vec::new());
            for (devices, demand) in components.iter().zip(&demands) {
                let transfers = self.list_transfers(demand, |_| false);
                let access_s = transfers.compute_least_time(&self.get_access_capacity(devices));
                let returning = devices.iter().filter(|&&node| is_returning(node));
                device_bounds.extend(returning.map(|_| access_s));
                for (ticks, bytes) in transfers.0 {
                    *uplink.0.entry(ticks).or_default() += bytes;
                }
            }
            let shared_s = uplink
                .compute_least_time(&self.get_uplink_capacity(valley))
                .max(self.compute_backhaul_time(valley, demands));
            bounds.extend(device_bounds.iter().map(|time_s| time_s.max(shared_s)));
        }
        bounds
    }

    /// Lists the sets of devices that LAN links connect, by valley.
    fn list_lan_components(&self) -> BTreeMap<u32, Vec<Vec<NodeIndex>>> {
        let devices = &self.topology.devices;
        let mut sets = UnionFind::new(devices.len());
        for node in devices.clone() {
            let neighbors = self.topology.get_node(node).neighbors.iter();
            for &neighbor in neighbors.filter(|neighbor| devices.contains(neighbor)) {
                sets.union(node, neighbor);
            }
        }
        let mut components = BTreeMap::<_, Vec<_>>::new();
        for node in devices.clone() {
            components.entry(sets.find(node)).or_default().push(node);
        }
        let mut valleys = BTreeMap::<_, Vec<_>>::new();
        for (node, component) in components {
            let valley = self.topology.get_node(node).valley;
            valleys.entry(valley).or_default().push(component);
        }
        valleys
    }

    fn compute_demand(
        &self,
        nodes: &[NodeIndex],
        is_returning: impl Fn(NodeIndex) -> bool,
    ) -> Demand {
        let mut demand = Demand::default();
        for &node in nodes {
            for index in self.list_subscribed_entries(node) {
                let entry = self.traffic.get_entry(index);
                if entry.time_s < self.history_end_s {
                    continue;
                }
                if entry.source == Some(node) || self.is_held_initially(node, entry) {
                    demand.held.insert(index);
                } else if is_returning(node) && self.is_in_catch_up(node, entry) {
                    demand.add_lacked_entry(index, self.get_return_time_s(node));
                }
            }
        }
        demand
    }

    fn get_return_time_s(&self, node: NodeIndex) -> f64 {
        let rejoin = self.faults.get_node(node).rejoin;
        rejoin.map_or(0.0, |rejoin| rejoin.at_s)
    }

    /// Lists one copy of each lacked entry and one signature per log. An entry that the set holds
    /// only has to wait for its author. One that satisfies `is_prefetched` need not wait for its
    /// receiver.
    fn list_transfers(
        &self,
        demand: &Demand,
        is_prefetched: impl Fn(EntryIndex) -> bool,
    ) -> Transfers {
        let mut lacked: Vec<_> = demand.lacked.iter().collect();
        lacked.sort_unstable_by_key(|&(index, _)| index);
        let (mut transfers, mut signed_logs) = (Transfers::default(), HashSet::new());
        for (&index, &return_s) in lacked {
            let entry = self.traffic.get_entry(index);
            let source_s = entry.source.map(|source| self.get_return_time_s(source));
            let mut release_s = entry.time_s.max(source_s.unwrap_or(0.0));
            if !is_prefetched(index) {
                release_s = release_s.max(return_s);
            }
            let ticks = ((release_s / TICK_S) as u32, (return_s / TICK_S) as u32);
            let bytes = transfers.0.entry(ticks).or_default();
            if !demand.held.contains(&index) {
                let is_new_run = signed_logs.insert((entry.author, entry.device, entry.target));
                *bytes += u64::from(entry.content_bytes) + SIGNATURE_BYTES * u64::from(is_new_run);
            }
        }
        transfers
    }

    /// Returns the time for one copy per valley. Its relays fetch public entries from time 0 on.
    fn compute_backhaul_time(&self, valley: u32, components: Vec<Demand>) -> f64 {
        let relays: Vec<NodeIndex> = self.topology.list_valley_relays(valley).collect();
        let is_local = |node: NodeIndex| self.topology.get_node(node).valley == valley;
        let stand_ins = self.topology.stand_ins.clone();
        let sources: Vec<NodeIndex> = (stand_ins.filter(|&node| is_local(node)))
            .chain(relays.iter().copied())
            .collect();
        let mut demand = self.compute_demand(&sources, |_| false);
        for component in components {
            demand.held.extend(component.held);
            for (index, return_s) in component.lacked {
                demand.add_lacked_entry(index, return_s);
            }
        }
        let links = relays.iter().flat_map(|&relay| {
            let neighbors = self.topology.get_node(relay).neighbors.iter();
            neighbors
                .filter(move |&&other| {
                    self.topology.get_link_class(relay, other) == LinkClass::Backhaul
                        && !is_local(other)
                })
                .map(move |&other| self.list_downtime(&[relay, other]))
        });
        let capacity = Capacity::new(self.scenario.links.backhaul.kbit_s, links.collect());
        let is_public = |index| self.traffic.get_entry(index).target.as_group().is_none();
        self.list_transfers(&demand, is_public)
            .compute_least_time(&capacity)
    }

    fn get_access_capacity(&self, devices: &[NodeIndex]) -> Capacity {
        let links = (devices.iter())
            .filter(|&&node| self.topology.find_relay(node).is_some())
            .map(|&node| self.list_downtime(&[node]));
        Capacity::new(self.scenario.links.access.kbit_s, links.collect())
    }

    fn get_uplink_capacity(&self, valley: u32) -> Capacity {
        let relays = self.topology.list_valley_relays(valley);
        let links = relays.map(|relay| self.list_downtime(&[relay]));
        Capacity::new(self.scenario.links.relay_uplink_kbit_s, links.collect())
    }

    /// Returns the periods in which one of `nodes` exchanges no data.
    fn list_downtime(&self, nodes: &[NodeIndex]) -> Intervals {
        (nodes.iter())
            .flat_map(|&node| self.faults.get_node(node).list_interruptions())
            .flat_map(Intervals::iter)
            .collect()
    }
}

impl Demand {
    fn add_lacked_entry(&mut self, index: EntryIndex, return_s: f64) {
        let earliest_s = self.lacked.entry(index).or_insert(return_s);
        *earliest_s = earliest_s.min(return_s);
    }
}

impl Capacity {
    /// Sums links of `kbit_s` that are down in their element of `downtimes`. Without a rate or
    /// without links, the resource limits nothing.
    fn new(kbit_s: Option<f64>, downtimes: Vec<Intervals>) -> Self {
        let Some(kbit_s) = kbit_s.filter(|_| !downtimes.is_empty()) else {
            return Self(vec![(0.0, f64::MAX)]);
        };
        let periods = downtimes.iter().flat_map(Intervals::iter);
        let mut times: Vec<f64> = periods
            .flat_map(|period| [period.start.max(0.0), period.end])
            .chain([0.0])
            .collect();
        times.sort_by(f64::total_cmp);
        let steps = times.into_iter().map(|time_s| {
            let links = downtimes.iter();
            let up_count = links.filter(|down| down.find_gap(time_s) == time_s).count();
            (time_s, kbit_s * 125.0 * up_count as f64)
        });
        Self(steps.collect())
    }

    /// Returns the rate at `time_s` and the time at which it changes.
    fn get_rate(&self, time_s: f64) -> (f64, f64) {
        let next = self.0.partition_point(|&(start_s, _)| start_s <= time_s);
        let end_s = self.0.get(next).map_or(f64::INFINITY, |step| step.0);
        (self.0[next - 1].1, end_s)
    }
}

impl Transfers {
    /// Returns the longest time from a receiver's return to the end of its transfers.
    fn compute_least_time(&self, capacity: &Capacity) -> f64 {
        let to_seconds = |tick: u32| f64::from(tick) * TICK_S;
        let (mut pending, mut released) = (self.0.iter().peekable(), BinaryHeap::new());
        let (mut now_s, mut longest_s) = (0.0, 0.0_f64);
        loop {
            while let Some((&(_, return_tick), &bytes)) =
                pending.next_if(|((release, _), _)| to_seconds(*release) <= now_s)
            {
                released.push(Reverse((return_tick, bytes)));
            }
            let next_release = pending.peek().map(|((release, _), _)| to_seconds(*release));
            let Some(Reverse((return_tick, bytes))) = released.pop() else {
                match next_release {
                    Some(release_s) => now_s = release_s,
                    None => return longest_s,
                }
                continue;
            };
            let (rate, rate_end_s) = capacity.get_rate(now_s);
            let preempt_s = next_release.map_or(rate_end_s, |time_s| time_s.min(rate_end_s));
            let available_bytes = (preempt_s - now_s) * rate;
            if bytes as f64 > available_bytes {
                released.push(Reverse((return_tick, bytes - available_bytes as u64)));
                now_s = preempt_s;
                continue;
            }
            if bytes > 0 {
                now_s += bytes as f64 / rate;
            }
            longest_s = longest_s.max(now_s - to_seconds(return_tick));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Scenario;

    fn compute_time(transfers: &[((u32, u32), u64)], downtime: Intervals) -> f64 {
        Transfers(transfers.iter().copied().collect())
            .compute_least_time(&Capacity::new(Some(8.0), vec![downtime]))
    }

    #[test]
    fn late_author_preempts_the_transfer_of_a_later_receiver() {
        // The receiver of time 0 waits until 3 s for 1,000 bytes; the other one finishes at 4.5 s.
        let transfers = [((300, 0), 1000), ((100, 100), 2500)];
        assert_eq!(compute_time(&transfers, Intervals::default()), 4.0);
    }

    #[test]
    fn downtime_of_a_link_extends_the_bound() {
        let downtime = std::iter::once(1.0..11.0).collect();
        assert_eq!(compute_time(&[((0, 0), 3000)], downtime), 13.0);
    }

    #[test]
    fn uplink_carries_one_copy_per_lan_component() {
        let compute_bound = |lan_peers: &str| {
            let overrides = [lan_peers, "links.relay_uplink_kbit_s=8"].map(String::from);
            let scenario = Scenario::parse(include_str!("../../tests/lab/small.toml"), &overrides);
            let plan = Plan::generate(scenario.unwrap()).unwrap();
            let entries = plan.topology.devices.clone().flat_map(|node| {
                let (plan, indexes) = (&plan, plan.list_subscribed_entries(node).into_iter());
                let entries = indexes.map(|index| plan.traffic.get_entry(index));
                entries.filter(move |entry| plan.is_in_catch_up(node, entry))
            });
            let (count, bytes) = entries.fold((0.0, 0.0), |(count, bytes), entry| {
                (count + 1.0, bytes + f64::from(entry.content_bytes))
            });
            let bound_s = plan.compute_catch_up_bounds(0)[0];
            (bound_s, bytes / 1000.0, (bytes + 64.0 * count) / 1000.0)
        };
        let (bound_s, content_s, signed_s) = compute_bound("topology.lan_peers=0");
        assert!(content_s < bound_s && bound_s < signed_s, "{bound_s}");
        assert!(compute_bound("topology.lan_peers=4").0 < content_s / 2.0);
    }
}
