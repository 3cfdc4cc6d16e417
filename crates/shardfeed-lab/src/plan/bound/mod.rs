//! The least catch-up time that any protocol needs for a `rejoin` event.
//!
//! Each set of links that data must cross is one resource. A transfer on it is released when its
//! author and a receiver have returned, and its catch-up time counts from the receiver's return.

mod bytes;
mod schedule;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};

use petgraph::unionfind::UnionFind;
use rayon::prelude::*;

pub use self::bytes::{BoundBytes, ComponentDemand};
use self::schedule::{Capacity, Transfers, Window};
use super::{EntryIndex, GroupIndex, Intervals, LinkClass, NodeIndex, Plan};
use crate::scenario::EventKind;

/// The length of the signature of a run.
pub const SIGNATURE_BYTES: u64 = 64;
/// What no receiver of an announcement can derive: the log's key and a signature.
const ANNOUNCEMENT_BYTES: u64 = 32 + SIGNATURE_BYTES;

/// The least catch-up times of one device.
#[derive(Debug, Clone, Copy)]
pub struct CatchUpBound {
    /// The device.
    pub node: NodeIndex,
    /// If only the access links of its LAN component were a limit.
    pub own_s: f64,
    /// With the uplinks and the backhaul, if its event had them to itself.
    pub separate_s: f64,
    /// The same if every event with a smaller bound meets its own joint bound, and the
    /// announcements of restored devices are delivered too.
    pub joint_s: f64,
}

/// The `rejoin` events that share the resources.
#[derive(Debug, Default)]
struct Competition {
    /// By the index of the event.
    events: BTreeMap<usize, Competitor>,
    /// The restored devices of each group.
    announcers: HashMap<GroupIndex, Vec<NodeIndex>>,
    /// Whether devices that return asleep have a demand. They can wait, so it delays no other.
    includes_sleepers: bool,
}

#[derive(Debug, Clone, Copy, Default)]
struct Competitor {
    /// The time in which its devices must finish; `None` for the event whose bound is sought.
    limit_s: Option<f64>,
    /// Its devices need no announcement of a device that returns later.
    horizon_s: f64,
}

/// What a set of nodes exchanges with the rest of the network.
#[derive(Debug, Default)]
struct Demand {
    nodes: HashSet<NodeIndex>,
    /// The entries that a returning device lacks.
    lacked: HashMap<EntryIndex, Window>,
    /// The entries after the history that a node of the set holds or writes.
    held: HashSet<EntryIndex>,
    /// The groups with announcements that a returning device is in, by the device's event.
    groups: BTreeMap<GroupIndex, BTreeMap<usize, Window>>,
}

impl Plan {
    /// Returns the least catch-up times of the devices of each `rejoin` event, by its index.
    pub fn compute_catch_up_bounds(&self) -> BTreeMap<usize, Vec<CatchUpBound>> {
        let find_max = |bounds: &[CatchUpBound]| {
            let times = bounds.iter().map(|bound| bound.joint_s);
            times.fold(0.0, f64::max)
        };
        let mut events: Vec<_> = (self.scenario.events.iter().enumerate())
            .filter(|(_, event)| matches!(event.kind, EventKind::Rejoin { .. }))
            .map(|(event, _)| {
                let alone = Competition {
                    events: [(event, Competitor::default())].into(),
                    ..Competition::default()
                };
                (event, self.compute_event_bounds(event, &alone))
            })
            .collect();
        events.sort_by(|(_, left), (_, right)| find_max(left).total_cmp(&find_max(right)));
        let mut competition = Competition {
            announcers: self.list_announcers(),
            ..Competition::default()
        };
        for (event, bounds) in &mut events {
            let mut competitor = Competitor {
                limit_s: None,
                horizon_s: self.scenario.events[*event].get_end_s() + find_max(bounds),
            };
            competition.events.insert(*event, competitor);
            if competition.events.len() > 1 || !competition.announcers.is_empty() {
                let joint = self.compute_event_bounds(*event, &competition);
                for (bound, joint) in bounds.iter_mut().zip(joint) {
                    bound.joint_s = bound.separate_s.max(joint.joint_s);
                }
            }
            competitor.limit_s = Some(find_max(bounds));
            competition.events.insert(*event, competitor);
        }
        events.into_iter().collect()
    }

    fn list_announcers(&self) -> HashMap<GroupIndex, Vec<NodeIndex>> {
        let mut announcers = HashMap::<_, Vec<_>>::new();
        for node in self.topology.devices.clone() {
            if self.faults.get_node(node).is_restored && self.has_relay_path(node) {
                for group in self.list_initial_groups(node) {
                    announcers.entry(group).or_default().push(node);
                }
            }
        }
        announcers
    }

    /// Returns the bounds of the devices of `event` in `competition`, as both `separate_s` and `joint_s`.
    fn compute_event_bounds(&self, event: usize, competition: &Competition) -> Vec<CatchUpBound> {
        let is_returning = |node: NodeIndex| {
            let rejoin = self.faults.get_node(node).rejoin;
            rejoin.is_some_and(|rejoin| rejoin.event == event) && !self.returns_asleep(node)
        };
        let mut bounds = Vec::new();
        for (valley, components) in self.list_lan_components() {
            if !components.iter().flatten().any(|&node| is_returning(node)) {
                continue;
            }
            let evaluations: Vec<(Demand, Transfers, f64)> = (components.par_iter())
                .map(|devices| {
                    let demand = self.compute_demand(devices, competition);
                    let transfers = self.list_transfers(&demand, competition, |_| false);
                    let own_s = transfers.compute_least_time(&self.get_access_capacity(devices));
                    (demand, transfers, own_s)
                })
                .collect();
            let (mut uplink, mut total, mut own_times) =
                (Transfers::default(), Demand::default(), Vec::new());
            for (devices, (demand, transfers, own_s)) in components.iter().zip(evaluations) {
                let returning = devices.iter().filter(|&&node| is_returning(node));
                own_times.extend(returning.map(|&node| (node, own_s)));
                uplink.merge(transfers);
                total.merge(demand);
            }
            let shared_s = uplink
                .compute_least_time(&self.get_uplink_capacity(valley))
                .max(self.compute_backhaul_time(valley, total, competition));
            bounds.extend(own_times.into_iter().map(|(node, own_s)| CatchUpBound {
                node,
                own_s,
                separate_s: own_s.max(shared_s),
                joint_s: own_s.max(shared_s),
            }));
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

    fn compute_demand(&self, nodes: &[NodeIndex], competition: &Competition) -> Demand {
        let mut demand = Demand::default();
        demand.nodes.extend(nodes);
        for &node in nodes {
            let is_counted = competition.includes_sleepers || !self.returns_asleep(node);
            let rejoin = self.faults.get_node(node).rejoin.filter(|_| is_counted);
            let receiver = rejoin.and_then(|rejoin| {
                let limit_s = competition.events.get(&rejoin.event)?.limit_s;
                Some((rejoin.event, Window::new(rejoin.at_s, limit_s)))
            });
            for index in self.list_subscribed_entries(node) {
                let entry = self.traffic.get_entry(index);
                if entry.time_s < self.history_end_s {
                    continue;
                }
                if entry.source == Some(node) || self.is_held_initially(node, entry) {
                    demand.held.insert(index);
                } else if let Some((_, window)) = receiver
                    && self.is_in_catch_up(node, entry)
                {
                    demand.add_lacked_entry(index, window);
                }
            }
            if let Some((event, window)) = receiver.filter(|_| self.has_relay_path(node)) {
                for group in self.list_initial_groups(node) {
                    if competition.announcers.contains_key(&group) {
                        demand.add_group(group, event, window);
                    }
                }
            }
        }
        demand
    }

    fn get_return_time_s(&self, node: NodeIndex) -> f64 {
        let rejoin = self.faults.get_node(node).rejoin;
        rejoin.map_or(0.0, |rejoin| rejoin.at_s)
    }

    /// Lists one copy of each lacked entry and announcement, and one signature per log. What the
    /// set holds only has to wait for its author. An entry that satisfies `is_prefetched` need not
    /// wait for its receiver.
    fn list_transfers(
        &self,
        demand: &Demand,
        competition: &Competition,
        is_prefetched: impl Fn(EntryIndex) -> bool,
    ) -> Transfers {
        let mut lacked: Vec<_> = demand.lacked.iter().collect();
        lacked.sort_unstable_by_key(|&(index, _)| index);
        let (mut transfers, mut signed_logs) = (Transfers::default(), HashSet::new());
        for (&index, window) in lacked {
            let entry = self.traffic.get_entry(index);
            let source_s = entry.source.map(|source| self.get_return_time_s(source));
            let available_s = entry.time_s.max(source_s.unwrap_or(0.0));
            let byte_count = if demand.held.contains(&index) {
                0
            } else {
                let is_new_run = signed_logs.insert((entry.author, entry.device, entry.target));
                u64::from(entry.content_bytes) + SIGNATURE_BYTES * u64::from(is_new_run)
            };
            transfers.add_bytes(
                window.delay_release(available_s, is_prefetched(index)),
                byte_count,
            );
        }
        for (group, windows) in &demand.groups {
            for &announcer in &competition.announcers[group] {
                let available_s = self.get_return_time_s(announcer);
                let window = (windows.iter())
                    .filter(|(event, _)| available_s <= competition.events[event].horizon_s)
                    .map(|(_, window)| *window)
                    .reduce(Window::merge);
                if let Some(window) = window.filter(|_| !demand.nodes.contains(&announcer)) {
                    transfers
                        .add_bytes(window.delay_release(available_s, false), ANNOUNCEMENT_BYTES);
                }
            }
        }
        transfers
    }

    /// Returns the time for one copy per valley. Its relays fetch public entries from time 0 on.
    fn compute_backhaul_time(
        &self,
        valley: u32,
        mut demand: Demand,
        competition: &Competition,
    ) -> f64 {
        let relays: Vec<NodeIndex> = self.topology.list_valley_relays(valley).collect();
        let is_local = |node: NodeIndex| self.topology.get_node(node).valley == valley;
        let stand_ins = self.topology.stand_ins.clone();
        let sources: Vec<NodeIndex> = (stand_ins.filter(|&node| is_local(node)))
            .chain(relays.iter().copied())
            .collect();
        demand.merge(self.compute_demand(&sources, competition));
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
        self.list_transfers(&demand, competition, is_public)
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
    fn add_lacked_entry(&mut self, index: EntryIndex, window: Window) {
        let merged = self.lacked.entry(index).or_insert(window);
        *merged = merged.merge(window);
    }

    fn add_group(&mut self, group: GroupIndex, event: usize, window: Window) {
        let windows = self.groups.entry(group).or_default();
        let merged = windows.entry(event).or_insert(window);
        *merged = merged.merge(window);
    }

    fn merge(&mut self, other: Self) {
        self.nodes.extend(other.nodes);
        self.held.extend(other.held);
        for (index, window) in other.lacked {
            self.add_lacked_entry(index, window);
        }
        for (group, windows) in other.groups {
            for (event, window) in windows {
                self.add_group(group, event, window);
            }
        }
    }
}
