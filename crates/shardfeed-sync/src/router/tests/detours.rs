//! Circuit data on backhaul links outside the tree.

use shardfeed_core::codec::encode_value;

use super::network::{Network, NodeIndex};
use super::seconds;
use crate::LinkId;
use crate::router::wire::Frame;

const RELAY_COUNT: NodeIndex = 5;
const GROUP_COUNT: u32 = 1200;

/// Returns a ring of relays with two members, of which one has just gained a backlog in every group,
/// and the ring's link outside the tree.
fn create_ring(seed: u64, unpinned_relays: &[NodeIndex]) -> (Network, LinkId) {
    let mut network = Network::new(seed);
    network.unpinned_relays.extend(unpinned_relays);
    (0..RELAY_COUNT).for_each(|_| _ = network.add_relay(&[]));
    let mut links: Vec<_> = (0..RELAY_COUNT)
        .map(|relay| network.connect_nodes(relay, (relay + 1) % RELAY_COUNT))
        .collect();
    let members = [0, 2].map(|relay| network.add_phone(&[relay]));
    for group in 0..GROUP_COUNT {
        members
            .iter()
            .for_each(|member| network.add_entries(*member, group, &[]));
    }
    network.run_for(seconds(10));
    for group in 0..GROUP_COUNT {
        // Some backlogs exceed the circuit window.
        let entry_count = if group % 200 == 100 { 40_000 } else { 400 };
        network.add_entries(members[0], group, &Vec::from_iter(0..entry_count));
    }
    links.retain(|link| {
        network
            .nodes
            .iter()
            .all(|node| node.router.get_status().parent != Some(*link))
    });
    network.sent_bytes.clear();
    (network, links[0])
}

fn sum_status(network: &Network, get_field: impl Fn(crate::router::RouterStatus) -> u64) -> u64 {
    network
        .nodes
        .iter()
        .map(|node| get_field(node.router.get_status()))
        .sum()
}

fn assert_converged(network: &Network) {
    assert!((0..GROUP_COUNT).all(|group| network.is_converged(group)));
}

#[test]
fn a_backlog_also_crosses_the_link_outside_the_tree() {
    for seed in 0..3 {
        let (mut network, spare_link) = create_ring(seed, &[]);
        network.run_for(seconds(30));
        assert_converged(&network);
        let detoured_bytes = sum_status(&network, |status| status.detoured_bytes) as usize;
        assert!(detoured_bytes > 1_000_000, "seed {seed}: {detoured_bytes}");
        assert!(
            network.sent_bytes[&spare_link] > detoured_bytes / 5,
            "seed {seed}"
        );
        assert_eq!(sum_status(&network, |status| status.failed_repair_count), 0);
    }
}

#[test]
fn records_lost_on_a_detour_are_repaired() {
    for (seed, is_silent) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut network, spare_link) = create_ring(seed, &[]);
        network.run_for(seconds(5));
        if is_silent {
            network.silent_links.insert(spare_link);
        } else {
            network.close_link(spare_link);
        }
        network.run_for(seconds(55));
        assert_converged(&network);
        network.run_for(seconds(60));
        assert_eq!(
            sum_status(
                &network,
                |status| (status.circuit_count + status.queued_bytes) as u64
            ),
            0
        );
    }
}

#[test]
fn only_pinned_relays_take_part_in_detours() {
    let (mut network, spare_link) = create_ring(0, &Vec::from_iter(0..RELAY_COUNT));
    let beacon = encode_value(&Frame::Beacon {
        id: [1; 8],
        hop_count: 0,
    });
    for relay in 0..RELAY_COUNT {
        for link in network.list_links(relay) {
            network.nodes[relay]
                .router
                .handle_message(network.now, link, &beacon)
                .unwrap();
        }
    }
    network.run_for(seconds(60));
    assert_converged(&network);
    assert_eq!(network.sent_bytes.get(&spare_link), None);
}
