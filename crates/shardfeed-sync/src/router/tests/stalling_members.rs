//! Repairs between two honest members among others that stall.

use super::network::Network;
use super::node::Behaviour;
use super::seconds;

/// Asserts that two honest members on different relays have each other's entry 60 s after they connect. Each
/// stalling member reports the digest of the honest one on its relay.
fn assert_repair(seed: u64, stalling_count: u32, is_congested: bool) {
    let mut network = Network::new(seed);
    let first_relay = network.add_relay(&[]);
    let relays = [first_relay, network.add_relay(&[first_relay])];
    let add_member =
        |network: &mut Network, entry: u32| network.add_member(&[relays[entry as usize]], &[entry]);
    for index in 0..stalling_count {
        let member = add_member(&mut network, index % 2);
        network.nodes[member].behaviour = Behaviour::Stalling;
    }
    for relay in relays.into_iter().filter(|_| is_congested) {
        (network.nodes[relay].router).set_waiting_link_count(network.now, 1000);
    }
    network.run_for(seconds(5 + seed * 7 % 60));
    let members = [0, 1].map(|entry| add_member(&mut network, entry));
    network.run_for(seconds(60));
    assert_eq!(
        members.map(|member| network.count_entries(member)),
        [2, 2],
        "the honest members did not converge with seed {seed}"
    );
}

#[test]
fn members_of_two_relays_converge_beside_12_that_stall() {
    [2, 10, 18]
        .into_iter()
        .for_each(|seed| assert_repair(seed, 12, false));
}

#[test]
#[should_panic(expected = "the honest members did not converge")]
fn stalling_members_delay_repair() {
    (0..24).for_each(|seed| assert_repair(seed, 48, false));
}

#[test]
fn members_of_two_congested_relays_converge_beside_3_that_stall() {
    (0..24).for_each(|seed| assert_repair(seed, 3, true));
}
