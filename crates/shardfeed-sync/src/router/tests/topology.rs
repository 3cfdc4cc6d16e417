//! The spanning tree and delivery over changing topologies.

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;

use super::network::{Network, NodeIndex};
use super::seconds;

const GROUP_COUNT: u32 = 4;

/// Returns `None` if the parents form a loop.
fn find_root(network: &Network, node: NodeIndex) -> Option<NodeIndex> {
    let path: Vec<_> = std::iter::successors(Some(node), |node| network.get_parent(*node))
        .take(network.nodes.len() + 1)
        .collect();
    (path.len() <= network.nodes.len()).then(|| path[path.len() - 1])
}

fn has_single_tree(network: &Network) -> bool {
    let root = find_root(network, 0);
    root.is_some() && (1..network.nodes.len()).all(|node| find_root(network, node) == root)
}

fn apply_random_change(network: &mut Network, rng: &mut SeededRng) {
    let [node, other] = [(); 2].map(|()| rng.random_range(0..network.nodes.len()));
    let group = rng.random_range(0..GROUP_COUNT);
    match rng.random_range(0..10) {
        0..4 if node != other => drop(network.connect_nodes(node, other)),
        4..6 => network
            .links
            .keys()
            .copied()
            .choose(rng)
            .into_iter()
            .for_each(|link| network.close_link(link)),
        6 => network
            .list_links(node)
            .into_iter()
            .for_each(|link| network.close_link(link)),
        7 => network.publish_entry(node, group, rng.random()),
        _ => network.add_entries(node, group, &[rng.random()]),
    }
}

#[test]
fn random_topologies_converge_after_churn_and_release_all_state() {
    // With seed 345 the damping of two links ends after 9 and 10 s, and with 3265 that of one after 25 s.
    for seed in (0..super::get_seed_count()).chain([345, 3265]) {
        let (mut network, mut rng) = (Network::new(seed), SeededRng::seed_from_u64(seed));
        for _ in 0..rng.random_range(0..5) {
            let relay = network.add_relay(&[]);
            network
                .unpinned_relays
                .extend(rng.random_bool(0.3).then_some(relay));
        }
        for _ in 0..rng.random_range(3..16) {
            network.add_phone(&[]);
        }
        for _ in 0..80 {
            apply_random_change(&mut network, &mut rng);
            network.run_for(seconds(4).mul_f64(rng.random::<f64>().powi(4)));
        }
        for node in 1..network.nodes.len() {
            network.connect_nodes(node, rng.random_range(0..node));
        }
        // The end of a link's damping, up to 60 s after it opened, moves the tree again.
        let (started_at, mut deadline) = (network.now, network.now + seconds(10));
        while network.now < started_at + seconds(90) {
            network.run_for(seconds(1) / 10);
            let elapsed = network.now - started_at;
            // No damping of these seeds ends around that time.
            let must_be_stable = seed < 100 && elapsed == seconds(10);
            assert!(
                !must_be_stable || has_single_tree(&network),
                "seed {seed}: several roots"
            );
            if has_single_tree(&network) {
                deadline = (network.now + seconds(5)).min(started_at + seconds(65));
            } else {
                assert!(
                    network.now < deadline,
                    "seed {seed}: several roots or a loop after {elapsed:?}"
                );
            }
            assert!(
                elapsed < seconds(30) || (0..GROUP_COUNT).all(|group| network.is_converged(group)),
                "seed {seed}: replicas differ"
            );
        }

        network
            .links
            .clone()
            .into_keys()
            .for_each(|link| network.close_link(link));
        network.run_for(seconds(700));
        for node in &network.nodes {
            let status = node.router.get_status();
            assert_eq!(
                (
                    status.channel_count,
                    status.circuit_count,
                    status.queued_bytes
                ),
                (node.channels.len(), 0, 0),
                "seed {seed}"
            );
            assert_eq!(node.router.poll_timeout(), None, "seed {seed}");
        }
    }
}

#[test]
fn a_message_larger_than_the_window_crosses_a_chain_of_non_members() {
    for seed in 0..5 {
        let mut network = Network::new(seed);
        // A fill would carry the entries without a circuit.
        network.format = crate::router::BatchFormat::Unsupported;
        let first = network.add_member(&[], &Vec::from_iter(0..80_000));
        let last_forwarder = (0..10).fold(first, |previous, _| network.add_phone(&[previous]));
        let last = network.add_member(&[last_forwarder], &Vec::from_iter(40_000..85_000));
        network.run_for(seconds(15));
        assert_eq!(
            [first, last].map(|node| network.count_entries(node)),
            [85_000; 2]
        );
        assert_eq!(network.count_circuits(), 1);
    }
}

#[test]
fn phones_keep_their_relay_when_the_root_dies() {
    for seed in 0..20 {
        let mut network = Network::new(seed);
        for relay in 0..4 {
            network.add_relay(&Vec::from_iter(0..relay));
        }
        // Each phone also has a LAN link to the previous one, which uses another relay.
        let mut phones = Vec::new();
        for index in 0..12 {
            let peers: Vec<_> = [index % 4]
                .into_iter()
                .chain(phones.last().copied())
                .collect();
            phones.push(network.add_member(&peers, &[]));
        }
        network.run_for(seconds(10));
        let root = find_root(&network, 0).unwrap();
        network
            .list_links(root)
            .into_iter()
            .for_each(|link| network.close_link(link));
        network.add_entries(phones[0], 0, &[1]);
        for _ in 0..150 {
            network.run_for(seconds(1) / 10);
            for (index, phone) in phones
                .iter()
                .enumerate()
                .filter(|(index, _)| index % 4 != root)
            {
                assert_eq!(network.get_parent(*phone), Some(index % 4), "seed {seed}");
            }
        }
        assert!(network.is_converged(0));
    }
}

#[test]
fn separated_relays_use_one_bridge_and_one_tunnel_until_they_are_linked() {
    for seed in 0..20 {
        let mut network = Network::new(seed);
        let relays = [network.add_relay(&[]), network.add_relay(&[])];
        for entry in 0..5 {
            let neighbour = network.add_phone(&[relays[0]]);
            network.add_phone(&[relays[1], neighbour]);
            network.add_member(&[relays[entry as usize % 2]], &[entry]);
        }
        let count_phone_parents = |network: &Network| {
            (0..network.nodes.len())
                .filter_map(|node| network.get_parent(node))
                .filter(|parent| !relays.contains(parent))
                .count()
        };
        network.run_for(seconds(20));
        assert!(network.is_converged(0));
        assert_eq!(count_phone_parents(&network), 2, "seed {seed}");
        assert_eq!(
            relays.map(|relay| network.nodes[relay].tunnels.len()),
            [1, 1]
        );

        network.connect_nodes(relays[0], relays[1]);
        network.run_for(seconds(5));
        assert_eq!(count_phone_parents(&network), 0);
        assert_eq!(
            relays.map(|relay| network.nodes[relay].tunnels.len()),
            [0, 0]
        );
    }
}

#[test]
fn groups_cross_every_link_of_a_ring_of_relays() {
    const CHANNEL_COUNT: u32 = 100;
    for seed in 0..5 {
        let mut network = Network::new(seed);
        let relays = [(); 4].map(|()| network.add_relay(&[]));
        let links = relays.map(|relay| network.connect_nodes(relay, (relay + 1) % 4));
        let members = [0, 2].map(|relay| network.add_phone(&[relay]));
        for group in 0..CHANNEL_COUNT {
            members
                .iter()
                .for_each(|member| network.add_entries(*member, group, &[]));
        }
        network.run_for(seconds(10));
        network.sent_bytes.clear();
        for group in 0..CHANNEL_COUNT {
            network.add_entries(members[0], group, &Vec::from_iter(0..2000));
        }
        network.run_for(seconds(10));
        assert!((0..CHANNEL_COUNT).all(|group| network.is_converged(group)));
        let byte_counts = links.map(|link| network.sent_bytes[&link]);
        let total_bytes: usize = byte_counts.iter().sum();
        assert!(
            byte_counts
                .iter()
                .all(|byte_count| *byte_count > total_bytes / 30),
            "seed {seed}: {byte_counts:?}"
        );
    }
}

#[test]
fn a_phone_attaches_at_once_only_to_a_similar_one_and_while_it_dials_no_relay() {
    for (is_similar, is_dialling) in [(true, false), (true, true), (false, false)] {
        let mut network = Network::new(1);
        let relay = network.add_relay(&[]);
        let parent = network.add_member(&[relay], &[]);
        let phone = network.add_member(&[parent], &[]);
        let (link, node) = (network.list_links(phone)[0], &mut network.nodes[phone]);
        node.router.set_dialling_relay(is_dialling);
        node.router
            .set_shared(network.now, link, node.channels[&0], is_similar);
        network.run_for(seconds(1));
        assert_eq!(
            network.get_parent(phone).is_some(),
            is_similar && !is_dialling
        );
        network.run_for(seconds(2));
        assert_eq!(network.get_parent(phone), Some(parent));
    }
}
