//! Catching up through updates and fills.

mod fetches;
mod memory;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;

use super::network::{Network, NodeIndex};
use super::node::Behaviour;
use super::seconds;

/// Returns two relays in a row, and a member behind the first that has been online throughout and
/// has gained `entry_count` entries since the state `[0]`.
fn create_valley(seed: u64, entry_count: u32) -> (Network, NodeIndex, NodeIndex) {
    let mut network = Network::new(seed);
    let remote_relay = network.add_relay(&[]);
    let remote_member = network.add_member(&[remote_relay], &[0]);
    let relay = network.add_relay(&[remote_relay]);
    network.run_for(seconds(5));
    network.add_entries(remote_member, 0, &Vec::from_iter(1..=entry_count));
    network.run_for(seconds(5));
    (network, relay, remote_member)
}

fn count_fills(network: &Network) -> usize {
    network
        .nodes
        .iter()
        .map(|node| node.exported_fill_count)
        .sum()
}

fn count_held_bytes(network: &Network) -> usize {
    network
        .nodes
        .iter()
        .map(|node| node.router.get_status().held_bytes)
        .sum()
}

fn set_deferred(network: &mut Network, member: NodeIndex, is_deferred: bool) {
    let node = &mut network.nodes[member];
    node.router
        .set_deferred(network.now, node.channels[&0], is_deferred);
}

#[test]
fn a_neighbour_cannot_have_its_backlog_searched_without_limit() {
    const HELD_COUNT: u32 = 30_000;
    let (mut network, relay, _) = create_valley(1, 2 * HELD_COUNT);
    let member = network.add_member(&[relay], &[0]);
    network.nodes[member].dropped_offer_count = usize::MAX;
    network.run_for(seconds(5));
    network.add_entries(member, 0, &Vec::from_iter(1..=HELD_COUNT));
    let channel = network.nodes[member].channels[&0];
    network.nodes[member].request_fetch(network.now, channel, 0);
    network.run_for(seconds(5));

    let initial_count = network.nodes[member].offer_count;
    for _ in 0..1000 {
        (network.nodes[member].router).request_fetch(network.now, channel, 0, &[]);
        network.run_for(Duration::from_millis(2));
    }
    // The burst and two seconds of tokens cover 105 searches.
    let search_count = network.nodes[member].offer_count - initial_count;
    assert!((50..=110).contains(&search_count), "{search_count}");
    network.nodes[member].request_fetch(network.now, channel, u32::MAX);
    network.run_for(seconds(5));
    assert!(network.is_converged(0));
}

#[test]
fn one_upload_serves_every_port_with_the_same_base() {
    for seed in 0..6 {
        let (mut network, relay, _) = create_valley(seed, 5000);
        let members: Vec<_> = (0..100)
            .map(|_| network.add_member(&[relay], &[0]))
            .collect();
        network.run_for(seconds(2));
        assert!(network.is_converged(0), "seed {seed}");
        assert_eq!(
            (count_fills(&network), network.count_circuits()),
            (1, 0),
            "seed {seed}"
        );
        assert!(
            members
                .iter()
                .all(|member| network.nodes[*member].received_entry_count == 5000)
        );
        assert_eq!(count_held_bytes(&network), 0);
    }
}

#[test]
fn a_mass_rejoin_with_backlogs_needs_no_circuit_and_no_timer() {
    for seed in 0..6 {
        let (mut network, relay, _) = create_valley(seed, 10);
        for index in 0..200 {
            let member = network.add_member(&[], &[0]);
            if index % 25 == 0 {
                network.publish_entry(member, 0, 1000 + index);
            }
            network.connect_nodes(member, relay);
            network.run_for(seconds(1) / 40);
        }
        network.run_for(seconds(1) / 2);
        assert!(network.is_converged(0), "seed {seed}");
        assert_eq!(
            (network.count_entries(1), network.count_circuits()),
            (19, 0),
            "seed {seed}"
        );
    }
}

#[test]
fn a_backlog_behind_a_phone_reaches_a_relay_that_the_phone_finds_later() {
    let (mut network, relay, remote_member) = create_valley(1, 10);
    let forwarder = network.add_phone(&[]);
    let author = network.add_member(&[forwarder], &[0]);
    network.run_for(seconds(5));
    network.publish_entry(author, 0, 1000);
    network.run_for(seconds(5));
    network.connect_nodes(forwarder, relay);
    network.run_for(seconds(2));
    assert!(network.is_converged(0));
    assert_eq!(
        (
            network.count_entries(remote_member),
            network.count_circuits()
        ),
        (12, 0)
    );
}

#[test]
fn a_base_that_no_source_has_had_costs_one_fill_and_no_circuit() {
    for seed in 0..6 {
        let (mut network, relay, _) = create_valley(seed, 0);
        let source = network.add_member(&[relay], &[0, 1, 2]);
        network.run_for(seconds(10));
        let (fill_count, circuit_count) = (count_fills(&network), network.count_circuits());
        (0..50).for_each(|_| _ = network.add_member(&[relay], &[0, 1]));
        network.run_for(seconds(2));
        assert!(
            network.is_converged(0) && network.count_entries(source) == 3,
            "seed {seed}"
        );
        assert_eq!(
            (count_fills(&network), network.count_circuits()),
            (fill_count + 1, circuit_count),
            "seed {seed}"
        );
    }
}

#[test]
fn a_port_waits_for_no_timer_when_the_only_source_at_its_relay_leaves() {
    for (seed, delay_ms) in (0..6).flat_map(|seed| (0..20).map(move |index| (seed, 10 * index))) {
        let (mut network, relay, remote_member) = create_valley(seed, 10);
        let source = network.add_member(&[relay], &[0]);
        network.run_for(seconds(10));
        let member = network.add_member(&[relay], &[0]);
        network.run_for(seconds(delay_ms) / 1000);
        network.close_link(network.list_links(source)[0]);
        network.run_for(seconds(1));
        assert_eq!(
            network.count_entries(member),
            network.count_entries(remote_member),
            "seed {seed}, delay_ms {delay_ms}"
        );
    }
}

#[test]
fn entries_that_came_without_an_update_spread_as_fills() {
    let (mut network, relay, _) = create_valley(1, 0);
    let members: Vec<_> = (0..50)
        .map(|_| network.add_member(&[relay], &[0]))
        .collect();
    network.run_for(seconds(5));
    network.add_entries(members[3], 0, &[1]);
    network.run_for(seconds(5));
    assert!(network.is_converged(0));
    assert_eq!(network.count_circuits(), 0);
}

#[test]
fn a_port_that_was_served_elsewhere_is_sent_nothing() {
    let (mut network, relay, _) = create_valley(1, 5000);
    let member = network.add_member(&[relay], &[0]);
    set_deferred(&mut network, member, true);
    network.add_member(&[relay], &[0]);
    network.run_for(seconds(2));
    network.add_entries(member, 0, &Vec::from_iter(1..=5000));
    set_deferred(&mut network, member, false);
    network.run_for(seconds(30));
    assert_eq!(
        (
            network.nodes[member].received_entry_count,
            network.count_circuits()
        ),
        (0, 0)
    );
}

#[test]
fn an_upload_that_the_fill_of_another_relay_includes_is_sent_once() {
    for seed in 0..10 {
        let (mut network, relay, remote_member) = create_valley(seed, 10);
        network.add_entries(remote_member, 0, &[1000]);
        let [author, member] = [(); 2].map(|()| network.add_member(&[], &[0]));
        network.publish_entry(author, 0, 1000);
        set_deferred(&mut network, member, true);
        network.run_for(seconds(5));
        for node in [member, author] {
            network.connect_nodes(node, relay);
        }
        network.run_for(seconds(2));
        set_deferred(&mut network, member, false);
        network.run_for(seconds(2));
        assert!(network.is_converged(0), "seed {seed}");
        assert_eq!(
            network.nodes[member].received_entry_count, 11,
            "seed {seed}"
        );
    }
}

#[test]
fn a_forwarder_holds_an_update_while_a_connected_subscriber_lacks_it() {
    for is_leaving in [false, true] {
        let (mut network, relay, remote_member) = create_valley(1, 0);
        let member = network.add_member(&[relay], &[0]);
        network.add_member(&[relay], &[0]);
        network.run_for(seconds(5));
        set_deferred(&mut network, member, true);
        let link = network.list_links(remote_member)[0];
        network.close_link(link);
        network.publish_entry(remote_member, 0, 1);
        network.connect_nodes(remote_member, 0);
        network.run_for(seconds(300));
        assert!(count_held_bytes(&network) > 0);
        match is_leaving {
            true => network.close_link(network.list_links(member)[0]),
            false => set_deferred(&mut network, member, false),
        }
        network.run_for(seconds(1));
        assert_eq!(network.is_converged(0), !is_leaving);
        assert_eq!(
            (count_held_bytes(&network), network.count_circuits()),
            (0, 0)
        );
    }
}

#[test]
fn a_source_that_refuses_is_replaced() {
    for seed in 0..10 {
        let mut network = Network::new(seed);
        let relay = network.add_relay(&[]);
        let sources = [(); 3].map(|()| network.add_member(&[relay], &[]));
        for entry in 0..2 {
            network.run_for(seconds(5));
            network.publish_entry(sources[0], 0, entry);
        }
        network.run_for(seconds(5));
        for source in &sources[1..] {
            network.nodes[*source].behaviour = Behaviour::Refusing;
        }
        (0..20).for_each(|_| _ = network.add_member(&[relay], &[0]));
        network.run_for(seconds(2));
        assert!(network.is_converged(0), "seed {seed}");
        assert_eq!(network.count_circuits(), 0, "seed {seed}");
    }
}

#[test]
fn a_forwarder_tries_its_other_sources_before_it_refuses() {
    for seed in 0..20 {
        let (mut network, relay, remote_member) = create_valley(seed, 0);
        let others = [(); 2].map(|()| network.add_member(&[0], &[0]));
        network.run_for(seconds(5));
        for entry in 1..3 {
            network.publish_entry(remote_member, 0, entry);
            network.run_for(seconds(5));
        }
        for other in others {
            network.nodes[other].behaviour = Behaviour::Refusing;
        }
        network.add_member(&[relay], &[0, 1]);
        network.run_for(seconds(2));
        assert!(network.is_converged(0), "seed {seed}");
        assert_eq!(network.count_circuits(), 0, "seed {seed}");
    }
}

#[test]
fn a_late_answer_of_a_forwarders_only_source_costs_no_circuit() {
    for seed in 0..6 {
        let mut network = Network::new(seed);
        let relay = network.add_relay(&[]);
        let forwarder = network.add_phone(&[relay]);
        let source = network.add_member(&[forwarder], &[0]);
        network.run_for(seconds(5));
        network.publish_entry(source, 0, 1);
        network.run_for(seconds(5));
        let link = network.list_links(source)[0];
        network.link_delays.insert(link, seconds(1) / 2);
        network.add_member(&[relay], &[0]);
        network.run_for(seconds(2));
        assert!(network.is_converged(0), "seed {seed}");
        assert_eq!(network.count_circuits(), 0, "seed {seed}");
    }
}

#[test]
fn nobody_waits_for_the_stall_timeout_of_a_sleeping_phone() {
    for (seed, is_base_known) in (0..10).zip([true, false].into_iter().cycle()) {
        let mut network = Network::new(seed);
        let relay = network.add_relay(&[]);
        let members = [(); 4].map(|()| network.add_member(&[relay], &[0]));
        network.run_for(seconds(5));
        network.publish_entry(members[0], 0, 1);
        network.run_for(seconds(5));
        for member in &members[1..] {
            network.silent_links.extend(network.list_links(*member));
        }
        let entries: &[u32] = if is_base_known { &[0] } else { &[1] };
        let member = network.add_member(&[relay], entries);
        network.run_for(seconds(3));
        assert_eq!(network.count_entries(member), 2, "seed {seed}");
    }
}

#[test]
fn an_offer_that_was_dropped_is_repeated() {
    let (mut network, relay, _) = create_valley(1, 2000);
    let member = network.add_member(&[relay], &[0]);
    network.nodes[member].dropped_offer_count = 1;
    for is_converged in [false, true] {
        network.run_for(seconds(10));
        assert_eq!(network.is_converged(0), is_converged);
    }
    assert_eq!(network.count_circuits(), 0);
}

#[test]
fn two_honest_members_meet_whatever_the_others_do() {
    for seed in 0..12 {
        let rng = &mut SeededRng::seed_from_u64(seed);
        let mut network = Network::new(seed);
        let first_relay = network.add_relay(&[]);
        let relays = [first_relay, network.add_relay(&[first_relay])];
        let behaviour =
            [Behaviour::Stalling, Behaviour::Lying, Behaviour::Declining][seed as usize % 3];
        for _ in 0..rng.random_range(1..60) {
            // Each copies the digest of one honest member, so that digests do not set them apart.
            let faulty =
                network.add_member(&[relays[rng.random_range(0..2)]], &[rng.random_range(0..2)]);
            network.nodes[faulty].behaviour = behaviour;
        }
        network.run_for(seconds(rng.random_range(0..100)));
        let honest =
            [0, 1].map(|entry| network.add_member(&[relays[rng.random_range(0..2)]], &[entry]));
        network.run_for(seconds(60));
        assert_eq!(
            honest.map(|member| network.count_entries(member)),
            [2, 2],
            "seed {seed}"
        );
    }
}

#[test]
fn a_phone_fetches_for_a_neighbour_whose_session_covers_the_channel() {
    let (mut network, relay, _) = create_valley(1, 2000);
    let parent = network.add_member(&[relay], &[0]);
    network.nodes[parent].dropped_offer_count = usize::MAX;
    let holder = network.add_member(&[parent], &[0]);
    let (link, node) = (network.list_links(holder)[0], &mut network.nodes[parent]);
    node.router
        .set_shared(network.now, link, node.channels[&0], true);
    network.run_for(seconds(5));
    assert_eq!(network.count_entries(parent), 1);
    let node = &mut network.nodes[holder];
    node.request_fetch(network.now, node.channels[&0], u32::MAX);
    network.run_for(seconds(1));
    assert_eq!(network.count_entries(parent), 2001);
}

#[test]
fn ports_that_leave_at_once_do_not_queue_fills_at_the_source() {
    let (mut network, relay, _) = create_valley(0, 100);
    network.backlog_delay = seconds(3);
    for _ in 0..10 {
        let member = network.add_member(&[relay], &[0]);
        network.run_for(Duration::from_millis(200));
        network.close_link(network.list_links(member)[0]);
    }
    network.run_for(seconds(1));
    assert_eq!(count_fills(&network), 1);
}
