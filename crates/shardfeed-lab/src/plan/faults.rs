//! The outages and faults of each node.

use std::ops::Range;

use rand::RngExt;
use rand::seq::SliceRandom;
use shardfeed_core::SeededRng;

use super::random::{derive_rng, round_share};
use super::{Intervals, NodeIndex, Topology};
use crate::scenario::{Event, EventKind, FaultTarget, Scenario, ScenarioError};

/// The shortest time for which a crash, wipe or restore stops a node.
const MIN_DOWNTIME_S: f64 = 0.5;

/// A device's part in a `rejoin` event.
#[derive(Debug, Clone, Copy)]
pub struct Rejoin {
    /// The event's index in the scenario.
    pub event: usize,
    /// When the device's links return.
    pub at_s: f64,
}

/// The loss of a node's data directory.
#[derive(Debug, Clone, Copy)]
pub struct DiskLoss {
    /// When it happens.
    pub at_s: f64,
    /// When the copy that replaces the directory is taken; `None` for a wipe.
    pub backup_at_s: Option<f64>,
}

/// Everything that interrupts one node.
#[derive(Debug, Clone, Default)]
pub struct NodeFaults {
    /// At time 0 the node holds what others had published before this time, which is not positive.
    pub synced_until_s: f64,
    /// Set if the node starts offline.
    pub rejoin: Option<Rejoin>,
    /// Whether the device is in a `mass_restore` event.
    pub is_restored: bool,
    /// The node runs without links.
    pub offline: Intervals,
    /// In a `sleep` event, the periods in which the node is online between two offline ones.
    pub wakes: Option<Vec<Range<f64>>>,
    /// The offline periods that the node announces by calling `suspend`.
    pub suspended: Intervals,
    /// The node's process is paused.
    pub paused: Intervals,
    /// The node does not run.
    pub stopped: Intervals,
    /// Wipes and restores. Each lies in a `stopped` interval.
    pub disk_losses: Vec<DiskLoss>,
    /// When a relay fails for good. From then on, the node is its successor with another identity.
    pub replaced_at_s: Option<f64>,
}

impl NodeFaults {
    /// Makes the node offline in `period` except for wakes, of which the first starts `phase_s`
    /// into it. A wake that would outlast `period` does not happen.
    fn add_sleep(
        &mut self,
        period: &Range<f64>,
        phase_s: f64,
        awake_s: f64,
        asleep_s: f64,
        is_silent: bool,
    ) {
        let mut add_offline_period = |period: Range<f64>| {
            if !is_silent {
                self.suspended.insert(period.clone());
            }
            self.offline.insert(period);
        };
        let (mut asleep_since_s, mut wake_s) = (period.start, period.start + phase_s);
        let wakes = self.wakes.get_or_insert_default();
        while wake_s + awake_s < period.end {
            add_offline_period(asleep_since_s..wake_s);
            wakes.push(wake_s..wake_s + awake_s);
            asleep_since_s = wake_s + awake_s;
            wake_s = asleep_since_s + asleep_s;
        }
        add_offline_period(asleep_since_s..period.end);
    }

    /// Returns the earliest time from `time_s` on at which the node executes calls.
    pub fn find_running_time(&self, mut time_s: f64) -> f64 {
        loop {
            let later_s = self.paused.find_gap(self.stopped.find_gap(time_s));
            if later_s == time_s {
                return time_s;
            }
            time_s = later_s;
        }
    }

    /// Whether the node restarts without any data at some time.
    pub fn is_wiped(&self) -> bool {
        self.disk_losses
            .iter()
            .any(|loss| loss.backup_at_s.is_none())
    }

    /// Returns the sets of intervals in which the node exchanges no data.
    pub fn list_interruptions(&self) -> [&Intervals; 3] {
        [&self.offline, &self.paused, &self.stopped]
    }
}

/// The faults of a whole run. All of them end by `run.duration_s`.
#[derive(Debug)]
pub struct Faults {
    nodes: Vec<NodeFaults>,
    partitions: Vec<(Vec<u32>, Range<f64>)>,
}

impl Faults {
    pub(super) fn generate(
        scenario: &Scenario,
        topology: &Topology,
    ) -> Result<Self, ScenarioError> {
        let is_replacement = |event: &&Event| matches!(event.kind, EventKind::ReplaceRelay { .. });
        if scenario.events.iter().filter(is_replacement).count() > 1 {
            return Err(ScenarioError::Value(
                "events has more than one replace_relay".into(),
            ));
        }
        let mut faults = Self {
            nodes: vec![NodeFaults::default(); topology.nodes.len()],
            partitions: Vec::new(),
        };
        for (node, planned) in faults.nodes.iter_mut().zip(&topology.nodes) {
            node.stopped = planned
                .added_at_s
                .map(|at_s| f64::NEG_INFINITY..at_s)
                .into_iter()
                .collect();
        }
        for (index, event) in scenario.events.iter().enumerate() {
            let rng = &mut derive_rng(scenario.seed, "fault", &[index as u32]);
            let period = event.at_s..event.get_end_s().min(scenario.run.duration_s);
            match &event.kind {
                &EventKind::Rejoin {
                    devices,
                    outage_hours,
                    ..
                } => {
                    for node in faults.select_rejoining_devices(topology, index, devices)? {
                        let at_s = rng.random_range(period.start..=period.end);
                        let node = &mut faults.nodes[node as usize];
                        node.synced_until_s = -outage_hours * 3600.0;
                        node.rejoin = Some(Rejoin { event: index, at_s });
                        node.offline.insert(f64::NEG_INFINITY..at_s);
                    }
                }
                &EventKind::Sleep {
                    share,
                    awake_s,
                    asleep_s,
                    silent,
                    ..
                } => {
                    let mut members = topology.list_running_members();
                    members.shuffle(rng);
                    for &member in &members[..round_share(share, members.len())] {
                        let phase_s = rng.random_range(0.0..awake_s + asleep_s);
                        for node in topology.get_member_nodes(member) {
                            let node = &mut faults.nodes[node as usize];
                            node.add_sleep(&period, phase_s, awake_s, asleep_s, silent);
                        }
                    }
                }
                EventKind::Partition { valleys, .. } => {
                    faults.partitions.push((valleys.clone(), period))
                }
                _ => {
                    for node in select_fault_nodes(event, topology, rng) {
                        add_node_fault(
                            &mut faults.nodes[node as usize],
                            event,
                            period.clone(),
                            rng,
                        );
                    }
                }
            }
        }
        faults.mark_stale_relays(topology);
        for (index, event) in scenario.events.iter().enumerate() {
            if let EventKind::MassRestore { devices } = event.kind {
                let rng = &mut derive_rng(scenario.seed, "fault", &[index as u32]);
                faults.mark_restored_devices(topology, index, devices, rng)?;
            }
        }
        Ok(faults)
    }

    /// Returns the faults of `node`.
    pub fn get_node(&self, node: NodeIndex) -> &NodeFaults {
        &self.nodes[node as usize]
    }

    /// Returns the start of the longest outage. Every subscriber holds all earlier entries.
    pub fn get_history_end_s(&self) -> f64 {
        self.nodes
            .iter()
            .map(|node| node.synced_until_s)
            .fold(0.0, f64::min)
    }

    /// Lists the periods in which a partition separates the two valleys.
    pub fn list_partitions(
        &self,
        left_valley: u32,
        right_valley: u32,
    ) -> impl Iterator<Item = Range<f64>> {
        self.partitions
            .iter()
            .filter(move |(valleys, _)| {
                valleys.contains(&left_valley) != valleys.contains(&right_valley)
            })
            .map(|(_, period)| period.clone())
    }

    /// Lists every period in which a node or link is interrupted.
    pub(super) fn list_periods(&self) -> impl Iterator<Item = Range<f64>> {
        let interruptions = self
            .nodes
            .iter()
            .flat_map(NodeFaults::list_interruptions)
            .flat_map(Intervals::iter);
        interruptions.chain(self.partitions.iter().map(|(_, period)| period.clone()))
    }

    fn select_rejoining_devices(
        &self,
        topology: &Topology,
        event: usize,
        count: u32,
    ) -> Result<Vec<NodeIndex>, ScenarioError> {
        let is_free = |&node: &NodeIndex| {
            self.get_node(node).rejoin.is_none() && topology.get_node(node).added_at_s.is_none()
        };
        let devices: Vec<NodeIndex> = topology
            .devices
            .clone()
            .filter(is_free)
            .take(count as usize)
            .collect();
        if devices.len() < count as usize {
            return Err(ScenarioError::Value(format!(
                "events.{event}.devices is {count}, but only {} running devices are in no \
                 earlier rejoin",
                devices.len()
            )));
        }
        Ok(devices)
    }

    /// Draws the `count` devices of a `mass_restore` event. Those of the longest outage come last,
    /// so that the announcements compete with the long backlogs instead of being part of them.
    fn mark_restored_devices(
        &mut self,
        topology: &Topology,
        event: usize,
        count: u32,
        rng: &mut SeededRng,
    ) -> Result<(), ScenarioError> {
        let mut devices = Vec::from_iter(topology.devices.clone().filter(|&node| {
            !self.get_node(node).is_restored && topology.get_node(node).added_at_s.is_none()
        }));
        devices.shuffle(rng);
        let history_end_s = self.get_history_end_s();
        devices.sort_by_key(|&node| self.get_node(node).synced_until_s == history_end_s);
        let selected = devices.get(..count as usize).ok_or_else(|| {
            ScenarioError::Value(format!(
                "events.{event}.devices is {count}, but only {} running devices can be restored",
                devices.len()
            ))
        })?;
        for &node in selected {
            self.nodes[node as usize].is_restored = true;
        }
        Ok(())
    }

    /// Makes the relays of a valley with a rejoin lack the entries of its shortest outage.
    fn mark_stale_relays(&mut self, topology: &Topology) {
        for relay in topology.relays.clone() {
            let valley = topology.get_node(relay).valley;
            let outage_starts = self
                .nodes
                .iter()
                .zip(&topology.nodes)
                .filter(|(faults, node)| node.valley == valley && faults.rejoin.is_some())
                .map(|(faults, _)| faults.synced_until_s);
            self.nodes[relay as usize].synced_until_s =
                outage_starts.reduce(f64::max).unwrap_or(0.0);
        }
    }
}

/// Draws the nodes that `event` interrupts. Relays that serve running devices are drawn first.
fn select_fault_nodes(event: &Event, topology: &Topology, rng: &mut SeededRng) -> Vec<NodeIndex> {
    let (target, share) = match event.kind {
        EventKind::Pause { target, share, .. }
        | EventKind::Crash { target, share, .. }
        | EventKind::Wipe { target, share } => (target, share),
        EventKind::ReplaceRelay { share, .. } => (FaultTarget::Relays, share),
        EventKind::RestoreBackup { share, .. } | EventKind::Flap { share, .. } => {
            (FaultTarget::Devices, share)
        }
        _ => return Vec::new(),
    };
    let candidates = match target {
        FaultTarget::Devices => topology.devices.clone(),
        FaultTarget::Relays => topology.relays.clone(),
    };
    let mut nodes: Vec<NodeIndex> = candidates
        .filter(|&node| topology.get_node(node).added_at_s.is_none())
        .collect();
    nodes.shuffle(rng);
    if target == FaultTarget::Relays {
        nodes.sort_by_key(|&relay| {
            !topology
                .get_node(relay)
                .neighbors
                .iter()
                .any(|node| topology.devices.contains(node))
        });
    }
    nodes.truncate(round_share(share, nodes.len()));
    nodes
}

fn add_node_fault(node: &mut NodeFaults, event: &Event, period: Range<f64>, rng: &mut SeededRng) {
    let at_s = period.start;
    if matches!(event.kind, EventKind::ReplaceRelay { .. }) {
        node.replaced_at_s = Some(at_s);
    }
    match event.kind {
        EventKind::Pause { .. } => return node.paused.insert(period),
        EventKind::Flap { up_s, down_s, .. } => {
            let mut start_s = at_s + rng.random_range(0.0..=up_s.min((period.end - at_s) / 2.0));
            while start_s < period.end {
                node.offline
                    .insert(start_s..period.end.min(start_s + down_s));
                start_s += down_s + up_s;
            }
            return;
        }
        EventKind::Wipe { .. } | EventKind::ReplaceRelay { .. } => {
            node.disk_losses.push(DiskLoss {
                at_s,
                backup_at_s: None,
            })
        }
        EventKind::RestoreBackup { age_s, .. } => {
            node.disk_losses.push(DiskLoss {
                at_s,
                backup_at_s: Some((at_s - age_s).max(0.0)),
            });
        }
        _ => {}
    }
    node.stopped
        .insert(at_s..period.end.max(at_s + MIN_DOWNTIME_S));
}
