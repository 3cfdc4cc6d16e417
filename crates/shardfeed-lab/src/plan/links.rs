//! Generates the LAN, access and backhaul links of a topology.

use rand::RngExt;
use rand::seq::{SliceRandom, index};
use shardfeed_core::SeededRng;

use super::random::{derive_rng, round_share};
use super::{NodeIndex, PlannedNode, Population, Topology};
use crate::scenario::Scenario;

/// Rounds of random pairing that fill the remaining degree of LAN and backhaul nodes.
const PAIRING_ROUNDS_PER_LINK: u32 = 8;

impl Topology {
    pub(super) fn add_link(&mut self, left: NodeIndex, right: NodeIndex) {
        if left != right && !self.get_node(left).neighbors.contains(&right) {
            self.nodes[left as usize].neighbors.push(right);
            self.nodes[right as usize].neighbors.push(left);
        }
    }

    /// Whether `node` has fewer than `degree` links to nodes of its own role.
    fn is_below_degree(&self, node: NodeIndex, degree: u32) -> bool {
        let PlannedNode {
            role, neighbors, ..
        } = self.get_node(node);
        neighbors
            .iter()
            .filter(|&&neighbor| self.get_node(neighbor).role == *role)
            .count()
            < degree as usize
    }

    /// Links each of `nodes` to the one `distance` further on a ring, up to `degree`.
    fn add_ring_links(&mut self, nodes: &[NodeIndex], distance: usize, degree: u32) {
        for (&left, &right) in nodes.iter().zip(nodes.iter().cycle().skip(distance)) {
            if self.is_below_degree(left, degree) && self.is_below_degree(right, degree) {
                self.add_link(left, right);
            }
        }
    }

    fn add_random_links(&mut self, nodes: &[NodeIndex], degree: u32, rng: &mut SeededRng) {
        let mut open_nodes = nodes.to_vec();
        for _ in 0..degree * PAIRING_ROUNDS_PER_LINK {
            open_nodes.retain(|&node| self.is_below_degree(node, degree));
            open_nodes.shuffle(rng);
            for pair in open_nodes.chunks_exact(2) {
                self.add_link(pair[0], pair[1]);
            }
        }
    }

    /// Returns whether each device may have LAN links.
    pub(super) fn select_lan_devices(&self, scenario: &Scenario) -> Vec<bool> {
        let count = round_share(scenario.topology.lan_share, self.devices.len());
        let mut has_lan = Vec::from_iter((0..self.devices.len()).map(|index| index < count));
        has_lan.shuffle(&mut derive_rng(scenario.seed, "lan devices", &[]));
        has_lan
    }

    pub(super) fn add_lan_links(
        &mut self,
        degree: u32,
        has_lan: &[bool],
        population: &Population,
        rng: &mut SeededRng,
    ) {
        let members = self.list_running_members();
        for village in members
            .chunk_by(|&left, &right| population.get_village(left) == population.get_village(right))
        {
            let mut village_nodes = Vec::new();
            for &member in village {
                let nodes = self.get_member_nodes(member);
                let nodes = Vec::from_iter(nodes.filter(|&node| has_lan[node as usize]));
                for distance in 1..=nodes.len() / 2 {
                    self.add_ring_links(&nodes, distance, degree);
                }
                village_nodes.extend(nodes);
            }
            self.add_random_links(&village_nodes, degree, rng);
        }
    }

    /// Connects the relays in a ring, unless `degree` is 0, and adds random chords.
    pub(super) fn add_backhaul_links(&mut self, degree: u32, rng: &mut SeededRng) {
        let relays: Vec<NodeIndex> = self.relays.clone().collect();
        if degree > 0 {
            self.add_ring_links(&relays, 1, 2);
        }
        self.add_random_links(&relays, degree, rng);
    }

    pub(super) fn add_access_links(
        &mut self,
        scenario: &Scenario,
        has_lan: &[bool],
        rng: &mut SeededRng,
    ) {
        let relays_per_valley = scenario.topology.relays_per_valley;
        let link_count = round_share(scenario.topology.relay_access, self.devices.len());
        let (lan_devices, mut devices): (Vec<_>, Vec<_>) =
            (0..self.devices.len()).partition(|&device| has_lan[device]);
        devices.shuffle(rng);
        devices.truncate(link_count);
        let drawn = index::sample(rng, lan_devices.len(), link_count - devices.len());
        devices.extend(drawn.iter().map(|index| lan_devices[index]));
        devices.sort_unstable();
        for (device, offset) in devices.into_iter().zip((0..relays_per_valley).cycle()) {
            let offset = match scenario.topology.one_relay_per_member {
                true => self.nodes[device].member % relays_per_valley,
                false => offset,
            };
            let first_relay = self.relays.start + self.nodes[device].valley * relays_per_valley;
            self.add_link(device as NodeIndex, first_relay + offset);
        }
    }

    /// Links each corrupt peer to a device, which is its first neighbor, and to that device's
    /// relay.
    pub(super) fn link_corrupt_peers(&mut self, rng: &mut SeededRng) {
        for node in self.stand_ins.end..self.relays.start {
            let device = rng.random_range(self.devices.clone());
            self.nodes[node as usize].valley = self.get_node(device).valley;
            self.add_link(node, device);
            if let Some(relay) = self.find_relay(device) {
                self.add_link(node, relay);
            }
        }
    }
}
