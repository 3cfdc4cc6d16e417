//! A root that answers probes and drops all other traffic, beside an honest path.

use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;

use super::network::{Network, NodeIndex};
use super::{get_seed_count, seconds};

const RING_SIZE: NodeIndex = 6;

/// Returns whether the two neighbours of the root converge within 60 s in a ring of six phones. The root
/// offers a route of `claimed_depth`.
fn is_converged_beside_root(seed: u64, claimed_depth: u8) -> bool {
    let create_ring = |network: &mut Network| {
        let phones = [(); RING_SIZE].map(|()| network.add_phone(&[]));
        for phone in phones {
            network.connect_nodes(phone, (phone + 1) % RING_SIZE);
        }
    };
    // The seed determines the root ids.
    let mut reference = Network::new(seed);
    create_ring(&mut reference);
    reference.run_for(seconds(10));
    let root = (0..RING_SIZE)
        .find(|node| reference.get_parent(*node).is_none())
        .unwrap();

    let mut network = Network::new(seed);
    network.probe_responders.insert(root);
    network.claimed_depths.insert(root, claimed_depth);
    create_ring(&mut network);
    for offset in [1, RING_SIZE - 1] {
        network.add_entries((root + offset) % RING_SIZE, 0, &[offset as u32]);
    }
    network.run_for(seconds(60));
    network.is_converged(0)
}

#[test]
fn a_dishonest_root_does_not_block_an_honest_path() {
    let cases = (0..5).flat_map(|seed| [0, 1].map(|claimed_depth| (seed, claimed_depth)));
    let failures =
        Vec::from_iter(cases.filter(|(seed, depth)| !is_converged_beside_root(*seed, *depth)));
    assert!(
        failures.is_empty(),
        "the members did not converge with these seeds and depths: {failures:?}"
    );
}

/// Returns 12 phones in a ring with 6 random chords, and their root.
fn create_mesh(seed: u64) -> (Network, NodeIndex) {
    let (mut network, mut rng) = (Network::new(seed), SeededRng::seed_from_u64(seed));
    let phones = [(); 12].map(|()| network.add_phone(&[]));
    for phone in phones {
        network.connect_nodes(phone, (phone + 1) % 12);
        if phone % 2 == 0 {
            network.connect_nodes(phone, (phone + rng.random_range(1..6) * 2 + 1) % 12);
        }
    }
    network.run_for(seconds(5));
    let root = phones
        .into_iter()
        .find(|phone| network.get_parent(*phone).is_none());
    (network, root.unwrap())
}

/// Checks that the other 11 phones converge within `timeout_s`. Half of the roots ignore sequence requests.
fn assert_mesh_convergence(timeout_s: u64) {
    for seed in 0..get_seed_count() {
        let (mut network, root) = create_mesh(seed);
        network.probe_responders.insert(root);
        (network.sequence_ignorers).extend((seed % 2 == 0).then_some(root));
        for phone in (0..12).filter(|phone| *phone != root) {
            network.add_entries(phone, 0, &[phone as u32]);
        }
        network.run_for(seconds(timeout_s));
        assert!(network.is_converged(0), "seed {seed} did not converge");
    }
}

#[test]
fn all_branches_of_a_dishonest_root_converge() {
    assert_mesh_convergence(120);
}

#[test]
#[should_panic(expected = "did not converge")]
fn several_branches_of_a_dishonest_root_take_over_60_s() {
    assert_mesh_convergence(60);
}

#[test]
fn path_probes_in_an_honest_network_change_no_parent_and_leave_no_channel() {
    for seed in 0..get_seed_count() {
        let (mut network, _) = create_mesh(seed);
        let list_parents =
            |network: &Network| Vec::from_iter((0..12).map(|node| network.get_parent(node)));
        let parents = list_parents(&network);
        for _ in 0..100 {
            network.run_for(seconds(1));
            assert_eq!(list_parents(&network), parents, "seed {seed}");
        }
        assert!((network.nodes.iter()).all(|node| node.router.get_status().channel_count == 0));
    }
}
