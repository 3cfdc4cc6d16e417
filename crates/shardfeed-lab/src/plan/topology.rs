//! The nodes that run and the links between them.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::seq::{SliceRandom, index};
use serde::{Deserialize, Serialize};
use shardfeed_core::SeededRng;

use super::random::derive_rng;
use super::{GroupIndex, MemberIndex, NodeIndex, Population};
use crate::scenario::{EventKind, Scenario, ScenarioError};

/// The number of stand-ins that hold a group with members who do not run.
const STAND_INS_PER_GROUP: usize = 2;

/// What a node is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A device of a running member.
    Device,
    /// An additional group member that holds the entries of members who do not run.
    StandIn,
    /// A peer that alters the data it serves. Nothing is expected of it.
    CorruptPeer,
    /// A relay.
    Relay,
}

/// The class of a link, which selects its profile.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LinkClass {
    /// Between a relay and another kind of node.
    Access,
    /// Between devices.
    Lan,
    /// Between relays.
    Backhaul,
}

/// One node.
#[derive(Debug, Clone)]
pub struct PlannedNode {
    /// What the node is.
    pub role: Role,
    /// Its user. Nodes other than devices have indexes above the population's.
    pub member: MemberIndex,
    /// Its index among the member's devices.
    pub device: u32,
    /// Its side in a partition.
    pub valley: u32,
    /// The time of the event that adds the node.
    pub added_at_s: Option<f64>,
    /// The nodes to which it has a link.
    pub neighbors: Vec<NodeIndex>,
}

impl PlannedNode {
    /// Whether a `new_device` event adds the node, which then starts without data.
    pub fn is_new_device(&self) -> bool {
        self.role == Role::Device && self.added_at_s.is_some()
    }
}

/// All nodes, ordered by member: devices, stand-ins, corrupt peers, relays.
#[derive(Debug, Default)]
pub struct Topology {
    /// The nodes.
    pub nodes: Vec<PlannedNode>,
    /// The indexes of devices.
    pub devices: Range<NodeIndex>,
    /// The indexes of stand-ins.
    pub stand_ins: Range<NodeIndex>,
    /// The indexes of relays.
    pub relays: Range<NodeIndex>,
    group_stand_ins: Vec<Vec<NodeIndex>>,
    /// The nodes of each member, up to the last member who runs.
    member_nodes: Vec<Range<NodeIndex>>,
}

impl Topology {
    pub(super) fn generate(
        scenario: &Scenario,
        population: &mut Population,
    ) -> Result<Self, ScenarioError> {
        let rng = &mut derive_rng(scenario.seed, "topology", &[]);
        let mut topology = Self::default();
        topology.add_devices(scenario, population, rng)?;
        population.add_direct_chats(&topology.list_running_members());
        let relay_valleys: Vec<u32> = (0..scenario.count_relay_valleys())
            .flat_map(|valley| {
                std::iter::repeat_n(valley, scenario.topology.relays_per_valley as usize)
            })
            .collect();
        let stand_in_relays = topology.select_stand_in_relays(scenario, population, &relay_valleys);
        let stand_in_valleys = stand_in_relays
            .iter()
            .map(|&offset| relay_valleys[offset as usize]);
        topology.stand_ins = topology.add_nodes(population, Role::StandIn, stand_in_valleys);
        topology.add_corrupt_peers(scenario, population);
        topology.relays = topology.add_nodes(population, Role::Relay, relay_valleys);

        for (stand_in, offset) in topology.stand_ins.clone().zip(stand_in_relays) {
            topology.add_link(stand_in, topology.relays.start + offset);
        }
        let has_lan = topology.select_lan_devices(scenario);
        topology.add_lan_links(scenario.topology.lan_peers, &has_lan, population, rng);
        topology.add_backhaul_links(
            scenario.topology.relay_degree,
            &mut derive_rng(scenario.seed, "backhaul", &[]),
        );
        topology.add_access_links(scenario, &has_lan, rng);
        topology.link_corrupt_peers(rng);
        topology.assign_stand_ins(population, &mut derive_rng(scenario.seed, "stand-ins", &[]));
        Ok(topology)
    }

    /// Returns the node with index `node`.
    pub fn get_node(&self, node: NodeIndex) -> &PlannedNode {
        &self.nodes[node as usize]
    }

    /// Returns the nodes of `member`; the range is empty if the member does not run.
    pub fn get_member_nodes(&self, member: MemberIndex) -> Range<NodeIndex> {
        self.member_nodes
            .get(member as usize)
            .cloned()
            .unwrap_or_default()
    }

    /// Appends `node`, whose member is the last one so far or a later one.
    fn push_node(&mut self, node: PlannedNode) {
        let index = self.nodes.len() as NodeIndex;
        self.member_nodes
            .resize(node.member as usize + 1, index..index);
        self.member_nodes[node.member as usize].end += 1;
        self.nodes.push(node);
    }

    /// Whether the devices of `member` run as nodes.
    pub fn is_running(&self, member: MemberIndex) -> bool {
        !self.get_member_nodes(member).is_empty()
    }

    /// Lists the running members of the population, sorted.
    pub fn list_running_members(&self) -> Vec<MemberIndex> {
        let devices = self.devices.clone().map(|node| self.get_node(node));
        devices
            .filter(|node| node.device == 0)
            .map(|node| node.member)
            .collect()
    }

    /// Returns the stand-ins that are members of `group`.
    pub fn get_group_stand_ins(&self, group: GroupIndex) -> &[NodeIndex] {
        &self.group_stand_ins[group as usize]
    }

    /// Returns the class of a link between `left` and `right`.
    pub fn get_link_class(&self, left: NodeIndex, right: NodeIndex) -> LinkClass {
        match (self.relays.contains(&left), self.relays.contains(&right)) {
            (true, true) => LinkClass::Backhaul,
            (false, false) => LinkClass::Lan,
            _ => LinkClass::Access,
        }
    }

    /// Returns the relay to which `node` has an access link.
    pub fn find_relay(&self, node: NodeIndex) -> Option<NodeIndex> {
        self.get_node(node)
            .neighbors
            .iter()
            .copied()
            .find(|neighbor| self.relays.contains(neighbor))
    }

    /// Lists the relays of `valley`.
    pub fn list_valley_relays(&self, valley: u32) -> impl Iterator<Item = NodeIndex> {
        let relays = self.relays.clone();
        relays.filter(move |&relay| self.get_node(relay).valley == valley)
    }

    /// Whether the nodes can connect: they are neighbors, or a device with an access link and
    /// any relay of its valley.
    pub fn can_connect(&self, left: NodeIndex, right: NodeIndex) -> bool {
        let (device, relay) = (left.min(right), left.max(right));
        self.get_node(device).neighbors.contains(&relay)
            || (self.devices.contains(&device)
                && self.relays.contains(&relay)
                && self.find_relay(device).is_some()
                && self.get_node(device).valley == self.get_node(relay).valley)
    }

    fn add_devices(
        &mut self,
        scenario: &Scenario,
        population: &Population,
        rng: &mut SeededRng,
    ) -> Result<(), ScenarioError> {
        let mut members = select_running_members(scenario, population)?;
        if members.is_empty() {
            return Err(ScenarioError::Value(
                "online.devices and online.valleys select no device".into(),
            ));
        }
        let mut devices: Vec<(MemberIndex, Option<f64>)> = members
            .iter()
            .flat_map(|&member| (0..population.count_devices(member)).map(move |_| (member, None)))
            .collect();
        members.shuffle(rng);
        let mut owners = members.into_iter().cycle();
        for event in &scenario.events {
            if let EventKind::NewDevice { count } = event.kind {
                devices.extend(
                    owners
                        .by_ref()
                        .take(count as usize)
                        .map(|member| (member, Some(event.at_s))),
                );
            }
        }
        devices.sort_by_key(|(member, _)| *member);
        for member_devices in devices.chunk_by(|left, right| left.0 == right.0) {
            for (device, &(member, added_at_s)) in (0..).zip(member_devices) {
                self.push_node(PlannedNode {
                    role: Role::Device,
                    member,
                    device,
                    valley: population.get_valley(member),
                    added_at_s,
                    neighbors: Vec::new(),
                });
            }
        }
        self.devices = 0..self.nodes.len() as NodeIndex;
        Ok(())
    }

    /// Adds one single-device user for each element of `valleys`.
    fn add_nodes(
        &mut self,
        population: &Population,
        role: Role,
        valleys: impl IntoIterator<Item = u32>,
    ) -> Range<NodeIndex> {
        let start = self.nodes.len() as NodeIndex;
        let members = population.count_members() + start - self.devices.end..;
        for (member, valley) in members.zip(valleys) {
            self.push_node(PlannedNode {
                role,
                member,
                device: 0,
                valley,
                added_at_s: None,
                neighbors: Vec::new(),
            });
        }
        start..self.nodes.len() as NodeIndex
    }

    fn add_corrupt_peers(&mut self, scenario: &Scenario, population: &Population) {
        for event in &scenario.events {
            if let EventKind::CorruptPeer { count } = event.kind {
                for node in self.add_nodes(population, Role::CorruptPeer, (0..count).map(|_| 0)) {
                    self.nodes[node as usize].added_at_s = Some(event.at_s);
                }
            }
        }
    }

    fn needs_stand_in(&self, population: &Population, group: GroupIndex) -> bool {
        let members = population.get_group_members(group);
        members.iter().any(|&member| self.is_running(member))
            && !members.iter().all(|&member| self.is_running(member))
    }

    /// Returns the offsets of the relays in valleys without devices, or of all if there are none.
    fn select_stand_in_relays(
        &self,
        scenario: &Scenario,
        population: &Population,
        relay_valleys: &[u32],
    ) -> Vec<u32> {
        if !(0..scenario.population.groups).any(|group| self.needs_stand_in(population, group)) {
            return Vec::new();
        }
        let device_valleys: BTreeSet<u32> = self.nodes.iter().map(|node| node.valley).collect();
        let (near, far): (Vec<u32>, Vec<u32>) = (0..relay_valleys.len() as u32)
            .partition(|&offset| device_valleys.contains(&relay_valleys[offset as usize]));
        if far.is_empty() { near } else { far }
    }

    fn assign_stand_ins(&mut self, population: &Population, rng: &mut SeededRng) {
        let available_count = self.stand_ins.len();
        self.group_stand_ins = (0..population.count_groups())
            .map(|group| {
                if available_count == 0 || !self.needs_stand_in(population, group) {
                    return Vec::new();
                }
                let offsets = index::sample(
                    rng,
                    available_count,
                    STAND_INS_PER_GROUP.min(available_count),
                );
                offsets
                    .iter()
                    .map(|offset| self.stand_ins.start + offset as u32)
                    .collect()
            })
            .collect();
    }
}

/// Takes whole members from the online valleys in turn until they have `online.devices` devices.
fn select_running_members(
    scenario: &Scenario,
    population: &Population,
) -> Result<Vec<MemberIndex>, ScenarioError> {
    let online_valleys = scenario.online.valleys.as_ref();
    let mut candidates: Vec<MemberIndex> = (0..population.count_members())
        .filter(|&member| {
            online_valleys.is_none_or(|valleys| valleys.contains(&population.get_valley(member)))
        })
        .collect();
    let Some(device_count) = scenario.online.devices else {
        return Ok(candidates);
    };
    candidates.sort_by_key(|&member| {
        member
            - population
                .get_valley_members(population.get_valley(member))
                .start
    });
    let mut remaining_count = device_count;
    let (mut selected, skipped): (Vec<_>, Vec<_>) = candidates.into_iter().partition(|&member| {
        let rest = remaining_count.checked_sub(population.count_devices(member));
        rest.inspect(|&rest| remaining_count = rest).is_some()
    });
    if remaining_count > 0 {
        selected.push(*skipped.first().ok_or_else(|| {
            ScenarioError::Value(format!(
                "online.devices is {device_count}, but the online valleys have {} devices",
                device_count - remaining_count
            ))
        })?);
    }
    Ok(selected)
}
