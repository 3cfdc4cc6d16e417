//! Fetches in parts, and labels.

use super::seconds;
use super::{count_fills, create_valley};
use crate::router::tests::credit::run_congested;
use crate::router::tests::network::{Network, NodeIndex};
use crate::router::tests::node::{Behaviour, ENTRIES_PER_CHUNK};

pub(super) const ENTRY_COUNT: u32 = 20 * ENTRIES_PER_CHUNK as u32;

/// Adds a member with `entries` that fetches only when the test does.
pub(super) fn add_idle_member(
    network: &mut Network,
    relay: NodeIndex,
    entries: &[u32],
) -> NodeIndex {
    let member = network.add_member(&[relay], entries);
    network.nodes[member].dropped_offer_count = usize::MAX;
    member
}

pub(super) fn run_fetch(network: &mut Network, member: NodeIndex, max_bytes: u32) {
    let node = &mut network.nodes[member];
    node.request_fetch(network.now, node.channels[&0], max_bytes);
    network.run_for(seconds(1));
}

pub(super) fn assert_exact_delivery(network: &Network, member: NodeIndex, missing_count: u32) {
    assert!(network.is_converged(0));
    assert_eq!(
        (
            network.nodes[member].received_entry_count,
            network.count_circuits()
        ),
        (missing_count as usize, 0)
    );
}

#[test]
fn a_fetch_ends_after_its_size_and_the_next_one_continues() {
    for has_forwarder in [false, true] {
        let (mut network, relay, _) = create_valley(1, ENTRY_COUNT);
        let parent = if has_forwarder {
            network.add_phone(&[relay])
        } else {
            relay
        };
        let member = add_idle_member(&mut network, parent, &[0]);
        network.run_for(seconds(5));
        for (max_bytes, chunk_count) in [(0, 0), (1, 1), (2500, 4)] {
            let offer_count = network.nodes[member].offer_count;
            run_fetch(&mut network, member, max_bytes);
            assert_eq!(
                network.count_entries(member),
                1 + chunk_count * ENTRIES_PER_CHUNK
            );
            assert!(network.nodes[member].offer_count > offer_count);
        }
        run_fetch(&mut network, member, u32::MAX);
        assert_exact_delivery(&network, member, ENTRY_COUNT);
    }
}

#[test]
fn a_fetch_resumes_at_another_relay() {
    let (mut network, relay, _) = create_valley(1, ENTRY_COUNT);
    let sibling = network.add_relay(&[0]);
    let member = add_idle_member(&mut network, relay, &[0]);
    network.run_for(seconds(5));
    run_fetch(&mut network, member, 10_000);
    assert!((2000..8000).contains(&network.count_entries(member)));
    for link in network.list_links(relay) {
        network.close_link(link);
    }
    network.nodes[member].dropped_offer_count = 0;
    network.connect_nodes(member, sibling);
    network.run_for(seconds(3));
    assert_exact_delivery(&network, member, ENTRY_COUNT);
}

#[test]
fn entries_from_elsewhere_are_left_out_of_a_fetch() {
    let (mut network, relay, _) = create_valley(1, ENTRY_COUNT);
    let member = add_idle_member(&mut network, relay, &[0]);
    network.run_for(seconds(5));
    network.add_entries(member, 0, &Vec::from_iter(1001..=7000));
    run_fetch(&mut network, member, u32::MAX);
    network.run_for(seconds(5));
    assert_exact_delivery(&network, member, ENTRY_COUNT - 6000);
}

#[test]
fn a_short_backlog_neither_waits_for_nor_repeats_a_long_one() {
    for seed in 0..8 {
        let (mut network, relay, _) = create_valley(seed, ENTRY_COUNT);
        let long_member = add_idle_member(&mut network, relay, &[0]);
        network.run_for(seconds(5));
        let member = network.add_member(&[relay], &Vec::from_iter(0..=ENTRY_COUNT - 100));
        network.run_for(seconds(1));
        assert_eq!(
            network.count_entries(member),
            ENTRY_COUNT as usize + 1,
            "seed {seed}"
        );
        assert_eq!(network.count_entries(long_member), 1);
        run_fetch(&mut network, long_member, u32::MAX);
        assert_exact_delivery(&network, member, 100);
    }
}

#[test]
fn a_summary_that_cannot_be_decoded_is_replaced() {
    let (mut network, relay, _) = create_valley(1, ENTRY_COUNT);
    let member = network.add_member(&[relay], &[0]);
    network.nodes[member].has_short_summary = true;
    network.run_for(seconds(2));
    assert_exact_delivery(&network, member, ENTRY_COUNT);
}

#[test]
fn a_gap_is_fetched_ahead_of_the_backlog() {
    let (mut network, relay, _) = create_valley(1, ENTRY_COUNT);
    let forwarder = network.add_phone(&[relay]);
    let member = add_idle_member(&mut network, forwarder, &[0]);
    network.run_for(seconds(5));
    network.nodes[member].request_gap(network.now, 7777);
    network.run_for(seconds(1) / 2);
    assert!(
        network.nodes[member]
            .get_entries(0)
            .unwrap()
            .contains(&7777)
    );
    assert_eq!(network.count_entries(member), 1 + ENTRIES_PER_CHUNK);
    run_fetch(&mut network, member, u32::MAX);
    assert_exact_delivery(&network, member, ENTRY_COUNT);
}

#[test]
fn a_gap_beyond_the_searched_labels_waits_for_the_fetch() {
    const LARGE_COUNT: u32 = 40_000;
    let (mut network, relay, _) = create_valley(1, LARGE_COUNT);
    let member = add_idle_member(&mut network, relay, &[0]);
    network.run_for(seconds(5));
    for (entry, is_expected) in [(30_000, true), (39_000, false)] {
        network.nodes[member].request_gap(network.now, entry);
        network.run_for(seconds(1) / 2);
        let entries = network.nodes[member].get_entries(0).unwrap();
        assert_eq!(entries.contains(&entry), is_expected, "entry {entry}");
    }
    run_fetch(&mut network, member, u32::MAX);
    assert_exact_delivery(&network, member, LARGE_COUNT);
}

#[test]
fn a_live_entry_that_passes_while_a_device_connects_does_not_wait_for_its_backlog() {
    let (mut network, relay, author) = create_valley(1, ENTRY_COUNT);
    add_idle_member(&mut network, relay, &[0]);
    network.run_for(seconds(5));
    let [earlier_entry, live_entry] = [ENTRY_COUNT + 1, ENTRY_COUNT + 2];
    run_congested(&mut network, relay, seconds(1));
    network.publish_entry(author, 0, earlier_entry);
    run_congested(&mut network, relay, seconds(5));

    let member = network.add_member(&[], &[0]);
    network.nodes[member].dropped_offer_count = usize::MAX;
    let link = network.connect_nodes(member, relay);
    network.link_delays.insert(link, seconds(1));
    network.publish_entry(author, 0, live_entry);
    run_congested(&mut network, relay, seconds(10));
    let node = &network.nodes[member];
    assert_eq!(node.get_entries(0), Some(&[0, live_entry].into()));
    assert_eq!(node.received_entry_count, 1);
}

#[test]
fn an_entry_without_an_update_does_not_restart_the_fills() {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let entries = Vec::from_iter(0..=ENTRY_COUNT);
    let holders = [(); 2].map(|()| network.add_member(&[relay], &entries));
    network.run_for(seconds(5));
    let member = add_idle_member(&mut network, relay, &[0]);
    network.run_for(seconds(5));
    network.add_entries(holders[0], 0, &[ENTRY_COUNT + 1]);
    network.run_for(seconds(5));
    run_fetch(&mut network, member, u32::MAX);
    assert_exact_delivery(&network, member, ENTRY_COUNT + 1);
    assert_eq!(count_fills(&network), 2);
}

#[test]
fn a_port_that_loses_an_update_gets_a_fill_and_no_circuit() {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let members = [(); 3].map(|()| network.add_member(&[relay], &[0]));
    for entry in 1..4 {
        network.run_for(seconds(5));
        network.nodes[members[1]].behaviour = Behaviour::Declining;
        network.publish_entry(members[0], 0, entry);
        network.run_for(seconds(1));
        network.nodes[members[1]].behaviour = Behaviour::Honest;
        network.run_for(seconds(2));
        assert_exact_delivery(&network, members[1], 2 * entry);
    }
}

#[test]
fn a_congested_relay_takes_the_backlog_of_a_relay_that_connects_later_at_once() {
    for seed in 0..8 {
        let mut network = Network::new(seed);
        let relays = [(); 2].map(|()| network.add_relay(&[]));
        let members = [(); 2].map(|()| network.add_member(&[relays[0]], &[0]));
        network.add_member(&[relays[1]], &Vec::from_iter(0..=ENTRY_COUNT));
        (network.nodes[relays[0]].router).set_waiting_link_count(network.now, 1000);
        network.run_for(seconds(5));
        network.connect_nodes(relays[0], relays[1]);
        network.run_for(seconds(5));
        assert_exact_delivery(&network, members[0], ENTRY_COUNT);
    }
}

#[test]
fn an_update_that_nobody_can_store_is_sent_a_bounded_number_of_times() {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    network.add_entries(relay, 0, &[0]);
    // The session with the relay covers the channel, so the sender is no source.
    let sender = network.add_member(&[relay], &[0]);
    let (link, node) = (network.list_links(sender)[0], &mut network.nodes[relay]);
    (node.router).set_shared(network.now, link, node.channels[&0], true);
    network.run_for(seconds(5));
    let node = &mut network.nodes[sender];
    let kind = crate::router::UpdateKind::Backlog;
    (node.router).publish_update(network.now, node.channels[&0], kind, &[0xff; 50], &[]);
    network.run_for(seconds(60));
    assert_eq!(network.nodes[relay].invalid_update_count, 1);
    network.publish_entry(sender, 0, 1);
    network.run_for(seconds(5));
    assert_eq!(network.count_entries(relay), 2);
}

#[test]
fn false_labels_short_fills_and_false_summaries_cost_only_time() {
    let behaviours = [
        Behaviour::Mislabelling,
        Behaviour::Truncating,
        Behaviour::Overstating,
    ];
    let mut circuit_counts = [0; 3];
    for (seed, behaviour) in (0..18).zip(behaviours.into_iter().cycle()) {
        let (mut network, relay, _) = create_valley(seed, 5000);
        let entries = match behaviour {
            Behaviour::Overstating => vec![0],
            _ => Vec::from_iter(0..=5000),
        };
        let members = [&entries[..], &entries, &[0], &[0]].into_iter().enumerate();
        let mut honest_members = Vec::new();
        for (index, entries) in members {
            let member = network.add_member(&[relay], entries);
            match index {
                0 | 1 => network.nodes[member].behaviour = behaviour,
                _ => honest_members.push(member),
            }
            // The false summary describes the base for the members that connect with it.
            if behaviour != Behaviour::Overstating {
                network.run_for(seconds(2));
            }
        }
        network.run_for(seconds(50));
        for member in honest_members {
            assert_eq!(network.count_entries(member), 5001, "seed {seed}");
        }
        circuit_counts[seed as usize % 3] += network.count_circuits();
    }
    assert!(!circuit_counts.contains(&0), "a lie never had an effect");
}
