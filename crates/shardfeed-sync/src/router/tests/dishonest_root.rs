//! A root that answers probes and drops all other traffic, beside an honest path.

use super::network::{Network, NodeIndex};
use super::seconds;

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
#[should_panic(expected = "the members did not converge")]
fn dishonest_root_blocks_path() {
    let cases = (0..5).flat_map(|seed| [0, 1].map(|claimed_depth| (seed, claimed_depth)));
    let failures =
        Vec::from_iter(cases.filter(|(seed, depth)| !is_converged_beside_root(*seed, *depth)));
    assert!(
        failures.is_empty(),
        "the members did not converge with these seeds and depths: {failures:?}"
    );
}
