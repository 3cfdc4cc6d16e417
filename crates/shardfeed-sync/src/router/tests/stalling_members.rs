//! Repairs between two honest members among others that stall.

use shardfeed_core::codec::encode_value;

use super::network::Network;
use super::node::{Behaviour, GroupIndex};
use super::seconds;

/// Asserts that two honest members on different relays have each other's entry 60 s after they connect. Each
/// stalling member reports the digest of the honest one on its relay.
fn assert_repair(seed: u64, stalling_count: u32, is_congested: bool) {
    assert_repair_beside(Behaviour::Stalling, seed, stalling_count, is_congested);
}

/// Like [`assert_repair`], where the other members have `behaviour`.
fn assert_repair_beside(behaviour: Behaviour, seed: u64, stalling_count: u32, is_congested: bool) {
    let mut network = Network::new(seed);
    let first_relay = network.add_relay(&[]);
    let relays = [first_relay, network.add_relay(&[first_relay])];
    let add_member =
        |network: &mut Network, entry: u32| network.add_member(&[relays[entry as usize]], &[entry]);
    for index in 0..stalling_count {
        let member = add_member(&mut network, index % 2);
        network.nodes[member].behaviour = behaviour;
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
fn members_of_two_relays_converge_beside_48_that_stall() {
    (0..24).for_each(|seed| assert_repair(seed, 48, false));
}

#[test]
fn members_of_two_relays_converge_beside_96_that_stall() {
    (0..4).for_each(|seed| assert_repair(seed, 96, false));
}

#[test]
fn members_of_two_congested_relays_converge_beside_48_that_stall() {
    (0..8).for_each(|seed| assert_repair(seed, 48, true));
}

#[test]
fn members_of_two_congested_relays_converge_beside_3_that_stall() {
    (0..24).for_each(|seed| assert_repair(seed, 3, true));
}

#[test]
#[should_panic(expected = "the honest members did not converge")]
fn members_of_two_relays_converge_beside_96_that_store_nothing() {
    (0..24).for_each(|seed| assert_repair_beside(Behaviour::Declining, seed, 96, false));
}

/// Returns the seconds until two honest members have each other's entries in `group_count` groups, or `None`
/// after 10 minutes. The only source of their fills sends one chunk per fill and second, and never ends one.
fn measure_repair_beside_endless_fills(group_count: GroupIndex, is_congested: bool) -> Option<u64> {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let add_member = |network: &mut Network, entry: u32| {
        let member = network.add_phone(&[relay]);
        (0..group_count).for_each(|group| network.add_entries(member, group, &[0, entry]));
        member
    };
    let source = add_member(&mut network, 1);
    network.run_for(seconds(5));
    if is_congested {
        (network.nodes[relay].router).set_waiting_link_count(network.now, 1000);
    }
    network.nodes[source].behaviour = Behaviour::Stalling;
    network.nodes[source].router.config.repair.stall_timeout = seconds(3600);
    let members = [2, 3].map(|entry| add_member(&mut network, entry));
    (1..=600).find(|_| {
        let (node, batch) = (&mut network.nodes[source], encode_value(&vec![0_u32]));
        for &channel in node.channels.values() {
            for id in 1..=2 {
                (node.router).send_fill_chunk(network.now, channel, id, &batch, &[]);
            }
        }
        network.run_for(seconds(1));
        let has_both_entries = |member: usize, group| {
            let entries = network.nodes[member].get_entries(group).unwrap();
            entries.contains(&2) && entries.contains(&3)
        };
        (members.iter())
            .all(|&member| (0..group_count).all(|group| has_both_entries(member, group)))
    })
}

#[test]
fn members_converge_beside_a_source_that_never_ends_the_fills_of_one_group() {
    let duration_s = measure_repair_beside_endless_fills(1, false);
    assert!(matches!(duration_s, Some(..=60)), "{duration_s:?} s");
}

#[test]
fn members_converge_beside_a_source_that_never_ends_the_fills_of_8_groups() {
    let duration_s = measure_repair_beside_endless_fills(8, false);
    assert!(matches!(duration_s, Some(..=60)), "{duration_s:?} s");
}

#[test]
fn members_of_a_congested_relay_converge_beside_a_source_that_never_ends_its_fills() {
    let duration_s = measure_repair_beside_endless_fills(8, true);
    assert!(matches!(duration_s, Some(..=60)), "{duration_s:?} s");
}

#[test]
fn a_joiner_leaves_a_stalled_source_while_other_fills_keep_the_relay_busy() {
    const BUSY_GROUPS: std::ops::Range<GroupIndex> = 1..17;
    for seed in 0..6 {
        let mut network = Network::new(seed);
        let relay = network.add_relay(&[]);
        let [stalling_member, _] = [(); 2].map(|()| network.add_member(&[relay], &[0, 1]));
        let [uploader, reader] = [(); 2].map(|()| network.add_phone(&[relay]));
        BUSY_GROUPS.for_each(|group| network.add_entries(uploader, group, &[0, 1]));
        network.run_for(seconds(5));
        for node in [stalling_member, uploader] {
            network.nodes[node].behaviour = Behaviour::Stalling;
            network.nodes[node].router.config.repair.stall_timeout = seconds(3600);
        }
        (network.nodes[relay].router).set_waiting_link_count(network.now, 1000);
        BUSY_GROUPS.for_each(|group| network.add_entries(reader, group, &[0]));
        let joiner = network.add_member(&[relay], &[]);
        let node = &mut network.nodes[joiner];
        (node.router).set_urgent(network.now, node.channels[&0], true);
        for _ in 0..15 {
            let (node, batch) = (&mut network.nodes[uploader], encode_value(&vec![0_u32]));
            for &channel in node.channels.values() {
                (node.router).send_fill_chunk(network.now, channel, 1, &batch, &[]);
            }
            network.run_for(seconds(1));
        }
        assert_eq!(network.count_entries(joiner), 2, "seed {seed}");
    }
}
