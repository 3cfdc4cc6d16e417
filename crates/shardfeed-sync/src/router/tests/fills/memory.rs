//! A relay whose memory is smaller than the backlogs that pass it.

use super::fetches::{ENTRY_COUNT, add_idle_member, assert_exact_delivery, run_fetch};
use super::{count_fills, count_held_bytes, create_valley, seconds};
use crate::link::UplinkLoad;
use crate::router::tests::credit::run_congested;
use crate::router::tests::network::{Network, NodeIndex};
use crate::router::tests::node::GroupIndex;

const GROUP_COUNT: GroupIndex = 100;
/// About the size of all groups' backlogs.
const BACKLOG_BYTES: usize = GROUP_COUNT as usize * 2 * ENTRY_COUNT as usize;

/// Returns a relay with `max_held_bytes` of memory and a holder of all groups.
fn create_groups(max_held_bytes: usize) -> (Network, NodeIndex) {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    network.nodes[relay].limit_held_bytes(max_held_bytes);
    let holder = network.add_phone(&[relay]);
    for group in 0..GROUP_COUNT {
        network.add_entries(holder, group, &Vec::from_iter(0..=ENTRY_COUNT));
    }
    network.run_for(seconds(5));
    (network, relay)
}

fn add_returning_member(
    network: &mut Network,
    relay: NodeIndex,
    groups: impl Iterator<Item = GroupIndex>,
) -> NodeIndex {
    let member = network.add_phone(&[relay]);
    groups.for_each(|group| network.add_entries(member, group, &[0]));
    member
}

#[test]
fn less_memory_at_a_relay_adds_no_bytes() {
    let count_sent_bytes = |max_held_bytes| {
        let (mut network, relay) = create_groups(max_held_bytes);
        for _ in 0..3 {
            let member = add_returning_member(&mut network, relay, 0..GROUP_COUNT);
            network.nodes[member].fetch_bytes = 4096;
        }
        network.run_for(seconds(120));
        assert!((0..GROUP_COUNT).all(|group| network.is_converged(group)));
        assert_eq!(
            (network.count_circuits(), count_held_bytes(&network)),
            (0, 0)
        );
        network.sent_bytes.values().sum::<usize>()
    };
    let initial_bytes = count_sent_bytes(8 * BACKLOG_BYTES);
    for divisor in [1, 2, 8] {
        let byte_count = count_sent_bytes(BACKLOG_BYTES / divisor);
        assert!(
            byte_count < initial_bytes * 11 / 10,
            "{byte_count} bytes against {initial_bytes}"
        );
    }
}

#[test]
fn a_port_that_does_not_fetch_pins_no_memory() {
    let (mut network, relay) = create_groups(BACKLOG_BYTES);
    let idle_member = add_returning_member(&mut network, relay, 0..10);
    network.nodes[idle_member].dropped_offer_count = usize::MAX;
    network.run_for(seconds(2));
    let member = add_returning_member(&mut network, relay, 10..GROUP_COUNT);
    network.run_for(seconds(30));
    assert!((10..GROUP_COUNT).all(|group| network.is_converged(group)));
    assert_eq!(network.nodes[member].opened_circuit_count, 0);
}

#[test]
fn a_short_backlog_does_not_wait_for_the_memory_that_long_ones_occupy() {
    let (mut network, relay) = create_groups(BACKLOG_BYTES / 2);
    let long_member = add_returning_member(&mut network, relay, 0..GROUP_COUNT);
    network.nodes[long_member].dropped_offer_count = usize::MAX;
    network.run_for(seconds(2));
    let held_bytes = count_held_bytes(&network);
    assert!(held_bytes >= BACKLOG_BYTES / 4, "held_bytes {held_bytes}");

    let short_member = network.add_phone(&[relay]);
    for group in 0..GROUP_COUNT {
        network.add_entries(short_member, group, &Vec::from_iter(0..=ENTRY_COUNT - 10));
    }
    network.run_for(seconds(2));
    assert_eq!(
        (
            network.nodes[short_member].received_entry_count,
            network.count_circuits()
        ),
        (10 * GROUP_COUNT as usize, 0)
    );
}

#[test]
fn the_labels_of_many_ports_do_not_evict_their_fill() {
    let (mut network, relay, _) = create_valley(1, ENTRY_COUNT);
    // The fill has 60 kB, and the labels of each member grow to 40 kB.
    network.nodes[relay].limit_held_bytes(250_000);
    let members = [(); 20].map(|()| add_idle_member(&mut network, relay, &[0]));
    network.run_for(seconds(2));
    for _ in 0..5 {
        for member in members {
            run_fetch(&mut network, member, 4096);
        }
    }
    for member in members {
        assert_exact_delivery(&network, member, ENTRY_COUNT);
    }
    assert_eq!(count_fills(&network), 1);
}

fn end_congestion(network: &mut Network, relay: NodeIndex) {
    let load = UplinkLoad {
        window_bytes: 8 * 1024,
        ..UplinkLoad::default()
    };
    (network.nodes[relay].router).set_uplink_load(network.now, load);
}

/// Adds a member of all groups that takes no offer, and congests `relay` for 30 s.
fn add_waiting_member(network: &mut Network, relay: NodeIndex) -> NodeIndex {
    let member = add_returning_member(network, relay, 0..GROUP_COUNT);
    network.nodes[member].dropped_offer_count = usize::MAX;
    run_congested(network, relay, seconds(30));
    member
}

/// Returns a relay with `max_held_bytes` of memory. The holder of all groups is at another relay.
fn create_distant_groups(max_held_bytes: usize) -> (Network, NodeIndex) {
    let (mut network, distant_relay) = create_groups(8 * BACKLOG_BYTES);
    let relay = network.add_relay(&[distant_relay]);
    network.nodes[relay].limit_held_bytes(max_held_bytes);
    network.run_for(seconds(20));
    run_congested(&mut network, relay, seconds(3));
    (network, relay)
}

#[test]
fn a_congested_relay_ends_a_fetch_whose_fill_waits_for_memory() {
    let (mut network, relay) = create_groups(BACKLOG_BYTES / 2);
    let member = add_waiting_member(&mut network, relay);
    let node = &mut network.nodes[member];
    let offer_count = node.offer_count;
    node.request_fetch(network.now, node.channels[&(GROUP_COUNT - 1)], 4096);
    run_congested(&mut network, relay, seconds(10));
    let node = &network.nodes[member];
    assert_eq!(
        (node.offer_count, node.received_entry_count),
        (offer_count + 1, 0)
    );
}

#[test]
fn a_pause_of_the_metering_drops_no_fill_and_starts_no_repair() {
    let (mut network, relay) = create_groups(BACKLOG_BYTES / 2);
    add_waiting_member(&mut network, relay);
    let fill_count = count_fills(&network);
    end_congestion(&mut network, relay);
    network.run_for(seconds(3));
    assert!(!network.nodes[relay].router.is_metered());
    assert_eq!(
        (count_fills(&network), network.count_circuits()),
        (fill_count, 0)
    );
}

#[test]
fn a_relay_whose_fill_from_its_parent_waits_for_memory_confirms_no_device() {
    let (mut network, relay) = create_distant_groups(BACKLOG_BYTES / 2);
    let member = add_waiting_member(&mut network, relay);
    for group in 0..GROUP_COUNT {
        network.publish_entry(member, group, ENTRY_COUNT + 1);
    }
    run_congested(&mut network, relay, seconds(5));
    assert_eq!(network.nodes[member].confirmation_count, 0);
}

#[test]
fn evicted_backlogs_wait_for_memory_again_and_take_no_circuit() {
    let (mut network, relay) = create_distant_groups(2 * BACKLOG_BYTES);
    let member = add_waiting_member(&mut network, relay);
    network.nodes[relay].limit_held_bytes(BACKLOG_BYTES / 4);
    run_congested(&mut network, relay, seconds(30));
    network.nodes[member].dropped_offer_count = 0;
    end_congestion(&mut network, relay);
    network.run_for(seconds(60));
    assert!((0..GROUP_COUNT).all(|group| network.is_converged(group)));
    assert_eq!(network.count_circuits(), 0);
}

#[test]
fn a_short_backlog_from_another_relay_does_not_wait_for_the_memory_that_long_ones_occupy() {
    const LONG_GROUP_COUNT: GroupIndex = 60;
    let (mut network, relay) = create_distant_groups(BACKLOG_BYTES / 2);
    let long_member = add_returning_member(&mut network, relay, 0..LONG_GROUP_COUNT);
    network.nodes[long_member].dropped_offer_count = usize::MAX;
    // For its first 16 s, a channel offers nothing before its parent's answer.
    run_congested(&mut network, relay, seconds(20));

    let short_member = network.add_phone(&[relay]);
    for group in 0..GROUP_COUNT {
        network.add_entries(short_member, group, &Vec::from_iter(0..=ENTRY_COUNT - 10));
    }
    run_congested(&mut network, relay, seconds(10));
    let node = &network.nodes[short_member];
    let is_complete =
        |group: &GroupIndex| node.get_entries(*group).unwrap().len() > ENTRY_COUNT as usize;
    let incomplete_groups = Vec::from_iter((0..GROUP_COUNT).filter(|group| !is_complete(group)));
    assert_eq!((incomplete_groups, network.count_circuits()), (vec![], 0));
}
