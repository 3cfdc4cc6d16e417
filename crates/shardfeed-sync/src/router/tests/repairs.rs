//! The cost and order of repairs over circuits.

use std::time::Duration;

use shardfeed_core::codec::encode_value;

use super::credit::run_congested;
use super::network::{Network, NodeIndex};
use super::node::{Behaviour, FIRST_PUBLIC_INDEX, GroupIndex};
use super::seconds;
use crate::router::BatchFormat;
use crate::router::limits::MAX_DIRECT_CIRCUITS_PER_LINK;

fn create_star(member_count: usize) -> (Network, NodeIndex, Vec<NodeIndex>) {
    let mut network = Network::new(1);
    network.format = BatchFormat::Unsupported;
    let relay = network.add_relay(&[]);
    let members = (0..member_count)
        .map(|_| network.add_member(&[relay], &[]))
        .collect();
    network.run_for(seconds(5));
    (network, relay, members)
}

#[test]
fn equal_replicas_cost_no_circuit_and_no_idle_traffic() {
    let (mut network, ..) = create_star(10);
    network.sent_bytes.clear();
    network.run_for(seconds(3600));
    assert_eq!((network.count_circuits(), network.sent_bytes.len()), (0, 0));
}

#[test]
fn concurrent_updates_are_fast_and_cause_no_circuit() {
    let (mut network, relay, mut members) = create_star(5);
    let other_relay = network.add_relay(&[relay]);
    members.extend((0..5).map(|_| network.add_member(&[other_relay], &[])));
    network.run_for(seconds(5));
    for round in 0..60 {
        network.publish_entry(members[round % 10], 0, round as u32 * 2);
        network.publish_entry(members[(round + 5) % 10], 0, round as u32 * 2 + 1);
        network.run_for(seconds(1) / 5);
        assert!(network.is_converged(0));
        network.run_for(seconds(round as u64 % 3));
    }
    network.run_for(seconds(60));
    assert_eq!(network.count_circuits(), 0);
}

#[test]
fn a_receipt_costs_one_circuit_to_the_nearest_subscriber() {
    let (mut network, relay, members) = create_star(5);
    let other_relay = network.add_relay(&[relay]);
    let author = network.add_member(&[other_relay], &[]);
    network.run_for(seconds(5));
    network.publish_entry(author, 0, 1);
    network.run_for(seconds(1));
    let node = &mut network.nodes[author];
    node.router
        .open_receipt_circuit(network.now, node.channels[&0], false);
    network.run_for(seconds(10));
    let answer_count: usize = members
        .iter()
        .map(|member| network.nodes[*member].opened_circuit_count)
        .sum();
    assert_eq!(
        (network.nodes[author].opened_circuit_count, answer_count),
        (1, 1)
    );
}

#[test]
fn a_receipt_circuit_passes_a_nearer_subscriber_that_has_fallen_asleep() {
    for is_author_remote in [false, true] {
        let (mut network, relay, members) = create_star(1);
        let other_relay = network.add_relay(&[relay]);
        let mut members = [members[0], network.add_member(&[other_relay], &[])];
        members.rotate_left(usize::from(is_author_remote));
        let [author, holder] = members;
        let sleeper =
            network.add_member(&[[relay, other_relay][usize::from(is_author_remote)]], &[]);
        network.run_for(seconds(5));
        network.publish_entry(author, 0, 1);
        network.run_for(seconds(1));
        network.silent_links.extend(network.list_links(sleeper));
        // The first circuit shows the relay that the link is silent.
        for _ in 0..2 {
            let node = &mut network.nodes[author];
            (node.router).open_receipt_circuit(network.now, node.channels[&0], false);
            network.run_for(seconds(2));
        }
        assert_ne!(network.nodes[holder].opened_circuit_count, 0);
    }
}

#[test]
fn an_urgent_subscriber_is_repaired_without_delay() {
    let (mut network, relay, members) = create_star(3);
    network.publish_entry(members[0], 0, 1);
    network.run_for(seconds(5));
    let joiner = network.add_member(&[relay], &[]);
    let node = &mut network.nodes[joiner];
    node.router.set_urgent(network.now, node.channels[&0], true);
    network.run_for(seconds(1) / 2);
    assert_eq!(network.count_entries(joiner), 1);
}

fn add_joiners(network: &mut Network, relay: NodeIndex, joiner_count: usize) -> Vec<NodeIndex> {
    let add_joiner = |_| {
        let joiner = network.add_member(&[relay], &[]);
        let node = &mut network.nodes[joiner];
        node.router.set_urgent(network.now, node.channels[&0], true);
        joiner
    };
    (0..joiner_count).map(add_joiner).collect()
}

#[test]
fn joiners_prefer_a_member_to_new_subscribers_with_unique_digests() {
    let (mut network, relay, members) = create_star(2);
    network.publish_entry(members[0], 0, 1);
    network.run_for(seconds(5));
    // These stand for the other devices of the joining users.
    for entry in 100..120 {
        let device = network.add_member(&[relay], &[entry]);
        network.nodes[device].behaviour = Behaviour::Declining;
    }
    network.run_for(seconds(1) / 2);
    let joiners = add_joiners(&mut network, relay, 6);
    network.run_for(seconds(2));
    for joiner in joiners {
        assert!(network.nodes[joiner].get_entries(0).unwrap().contains(&1));
    }
}

#[test]
fn a_stalled_joiner_occupies_the_only_source_for_a_limited_time() {
    let (mut network, relay, members) = create_star(1);
    network.publish_entry(members[0], 0, 1);
    network.run_for(seconds(5));
    let stalled = add_joiners(&mut network, relay, 1)[0];
    network.nodes[stalled].behaviour = Behaviour::Stalling;
    network.run_for(seconds(1));
    let joiner = add_joiners(&mut network, relay, 1)[0];
    network.run_for(seconds(5));
    assert_eq!(network.count_entries(joiner), 1);
}

#[test]
fn the_source_timeout_applies_to_joiners_of_the_same_plan() {
    let (mut network, relay, members) = create_star(1);
    network.publish_entry(members[0], 0, 1);
    network.run_for(seconds(5));
    let [leaver, _, joiner] =
        [Behaviour::Stalling, Behaviour::Stalling, Behaviour::Honest].map(|behaviour| {
            let node = add_joiners(&mut network, relay, 1)[0];
            network.nodes[node].behaviour = behaviour;
            network.run_for(seconds(1));
            node
        });
    // This frees the source while both other joiners wait.
    network.close_link(network.list_links(leaver)[0]);
    network.run_for(seconds(6));
    assert_eq!(network.count_entries(joiner), 1);
}

#[test]
fn any_number_of_failing_joiners_delays_another_by_a_bounded_time() {
    for behaviour in [Behaviour::Stalling, Behaviour::Lying, Behaviour::Declining] {
        for failing_count in [10, 100] {
            let (mut network, relay, members) = create_star(1);
            network.publish_entry(members[0], 0, 1);
            network.run_for(seconds(5));
            for node in add_joiners(&mut network, relay, failing_count) {
                network.nodes[node].behaviour = behaviour;
            }
            network.run_for(seconds(1));
            let joiner = network.add_member(&[relay], &[]);
            network.run_for(seconds(30));
            assert_eq!(
                network.count_entries(joiner),
                1,
                "{failing_count} failing joiners"
            );
        }
    }
}

#[test]
fn a_change_spreads_to_many_ports_in_few_rounds() {
    let (mut network, _, members) = create_star(200);
    network.add_entries(members[7], 0, &[1]);
    network.run_for(seconds(6));
    assert!(network.is_converged(0));
    assert!(
        network.count_circuits() < 220,
        "{} circuits",
        network.count_circuits()
    );
}

#[test]
fn a_deferred_subscriber_is_repaired_after_the_timeout() {
    let (mut network, _, members) = create_star(2);
    let node = &mut network.nodes[members[1]];
    node.router
        .set_deferred(network.now, node.channels[&0], true);
    network.add_entries(members[0], 0, &[1]);
    network.run_for(seconds(15));
    assert_eq!(network.count_circuits(), 0);
    network.run_for(seconds(10));
    assert!(network.is_converged(0));
}

#[test]
fn a_deferred_subscriber_that_gains_nothing_is_retried_every_few_seconds() {
    let (mut network, _, members) = create_star(2);
    let node = &mut network.nodes[members[1]];
    node.behaviour = Behaviour::Declining;
    node.router
        .set_deferred(network.now, node.channels[&0], true);
    network.add_entries(members[0], 0, &[1]);
    network.run_for(seconds(50));
    assert!(
        (2..=10).contains(&network.count_circuits()),
        "{} circuits",
        network.count_circuits()
    );
}

/// Returns a star whose second member has declined every circuit for `duration`, and that member.
fn create_declining_member(duration: Duration) -> (Network, NodeIndex) {
    let mut network = Network::new(1);
    network.format = BatchFormat::Unsupported;
    let relay = network.add_relay(&[]);
    let member = network.add_member(&[relay], &[]);
    network.nodes[member].behaviour = Behaviour::Declining;
    network.run_for(seconds(1));
    // The later port is the target of the repair, so `member` is only its partner.
    network.add_member(&[relay], &[1]);
    network.run_for(duration);
    (network, member)
}

#[test]
fn the_end_of_a_partners_deferral_repeats_a_repair_that_has_tried_every_port() {
    let (mut network, member) = create_declining_member(seconds(80));
    for is_deferred in [true, false] {
        assert_eq!(network.count_entries(member), 0);
        let node = &mut network.nodes[member];
        node.router
            .set_deferred(network.now, node.channels[&0], is_deferred);
        if !is_deferred {
            node.behaviour = Behaviour::Honest;
        }
        network.run_for(seconds(2));
    }
    assert_eq!(network.count_entries(member), 1);
}

#[test]
fn a_repair_that_has_tried_every_port_is_repeated_at_doubling_intervals() {
    let (mut network, member) = create_declining_member(seconds(12));
    network.nodes[member].behaviour = Behaviour::Honest;
    network.run_for(seconds(10));
    assert_eq!(network.count_entries(member), 1);
    let circuit_count = create_declining_member(seconds(600)).0.count_circuits();
    assert!(circuit_count < 25, "{circuit_count} circuits");
}

#[test]
fn a_member_is_repaired_behind_40_that_stall_whatever_the_limits_on_circuits() {
    for max_circuit_count in [2, 64] {
        let (mut network, relay, members) = create_star(41);
        let config = &mut network.nodes[relay].router.config.repair;
        config.max_round_circuits = max_circuit_count;
        config.max_link_repairs = max_circuit_count as usize;
        network.publish_entry(members[0], 0, 1);
        network.run_for(seconds(5));
        for &member in &members[1..] {
            network.nodes[member].behaviour = Behaviour::Stalling;
        }
        let returning =
            Vec::from_iter((0..8).map(|entry| network.add_member(&[relay], &[100 + entry])));
        network.run_for(seconds(30));
        for member in returning {
            let entries = network.nodes[member].get_entries(0).unwrap();
            assert!(
                entries.contains(&1),
                "max_circuit_count is {max_circuit_count}"
            );
        }
    }
}

#[test]
fn changed_reports_are_saved_later_than_changed_aliases() {
    let (mut network, relay, members) = create_star(1);
    let count_saves = |network: &mut Network, duration| {
        network.run_for(duration);
        std::iter::from_fn(|| network.nodes[relay].router.poll_peer_state()).count()
    };
    assert_eq!(count_saves(&mut network, seconds(1)), 1);
    for entry in 0..50 {
        network.add_entries(members[0], 0, &[entry]);
        assert_eq!(count_saves(&mut network, seconds(1)), 0);
    }
    assert_eq!(count_saves(&mut network, seconds(15)), 1);
    network.add_entries(members[0], 1, &[]);
    assert_eq!(count_saves(&mut network, seconds(40)), 1);
}

#[test]
fn a_channel_shared_on_a_link_is_left_to_its_session() {
    let mut network = Network::new(1);
    let first = network.add_member(&[], &[1]);
    network.add_member(&[first], &[2]);
    let link = network.list_links(first)[0];
    for is_shared in [true, false] {
        for node in &mut network.nodes {
            node.router
                .set_shared(network.now, link, node.channels[&0], is_shared);
        }
        network.run_for(seconds(60));
        assert_eq!(network.is_converged(0), !is_shared);
    }
}

#[test]
fn a_direct_circuit_opens_only_between_holders_of_the_key() {
    let mut network = Network::new(1);
    let opener = network.add_member(&[], &[1]);
    let member = network.add_member(&[opener], &[]);
    let outsider = network.add_phone(&[opener]);
    for link in network.list_links(opener) {
        let node = &mut network.nodes[opener];
        node.router
            .open_direct_circuit(network.now, link, node.channels[&0]);
    }
    network.run_for(seconds(1));
    assert_eq!(
        (
            network.count_entries(member),
            network.nodes[outsider].opened_circuit_count
        ),
        (1, 0)
    );
    assert_eq!(network.nodes[opener].router.get_status().circuit_count, 0);
}

#[test]
fn direct_circuits_above_the_limit_are_queued() {
    let mut network = Network::new(1);
    let [opener, member] = [(); 2].map(|()| network.add_phone(&[]));
    let link = network.connect_nodes(member, opener);
    let groups = (0..).take(3 * MAX_DIRECT_CIRCUITS_PER_LINK);
    for group in groups.clone() {
        network.add_entries(member, group, &[]);
        network.add_entries(opener, group, &[1]);
        let node = &mut network.nodes[opener];
        node.router
            .open_direct_circuit(network.now, link, node.channels[&group]);
    }
    assert_eq!(
        network.nodes[opener].router.get_status().circuit_count,
        MAX_DIRECT_CIRCUITS_PER_LINK
    );
    network.run_for(seconds(1));
    assert!(groups.into_iter().all(|group| network.is_converged(group)));
}

#[test]
fn a_known_child_resumes_its_interest_table() {
    let (mut network, relay, members) = create_star(2);
    for (member, group) in members
        .iter()
        .flat_map(|member| (0..80).map(|group| (*member, group)))
    {
        network.add_entries(member, group, &[]);
    }
    network.run_for(seconds(5));
    let mut reconnect = |changed_groups: &[u32]| {
        network.close_link(network.list_links(members[0])[0]);
        changed_groups
            .iter()
            .for_each(|group| network.add_entries(members[0], *group, &[1]));
        network.run_for(seconds(1));
        let link = network.connect_nodes(members[0], relay);
        network.run_for(seconds(10));
        assert!((0..80).all(|group| network.is_converged(group)));
        network.sent_bytes[&link]
    };
    assert_eq!(reconnect(&[]), 48);
    assert!(reconnect(&[7, 80]) < 700);
}

#[test]
fn the_forwarding_limit_stops_transit_but_not_the_phones_own_channels() {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let author = network.add_member(&[relay], &[1]);
    let metered = network.add_phone(&[relay]);
    let leaf = network.add_member(&[metered], &[]);
    network.nodes[metered].router.set_forwarding_limit(Some(0));
    network.add_entries(author, 1, &[1]);
    network.add_entries(metered, 1, &[]);
    network.run_for(seconds(20));
    network.publish_entry(author, 0, 2);
    network.run_for(seconds(20));
    assert!(network.is_converged(1));
    assert_eq!(
        (
            network.count_entries(leaf),
            network.nodes[metered].router.get_status().forwarded_bytes
        ),
        (0, 0)
    );

    network.nodes[metered]
        .router
        .set_forwarding_limit(Some(1 << 20));
    network.run_for(seconds(20));
    assert_eq!(network.count_entries(leaf), 2);
}

#[test]
fn a_repair_waits_for_a_multicast_unless_the_change_was_a_backlog() {
    for is_backlog in [false, true] {
        let mut network = Network::new(1);
        network.format = BatchFormat::Unsupported;
        let relay = network.add_relay(&[]);
        network.add_entries(relay, 0, &[]);
        network.add_member(&[relay], &[]);
        network.run_for(seconds(10));
        network.add_entries(relay, 0, &[1]);
        if is_backlog {
            let node = &mut network.nodes[relay];
            node.router.record_backlog(network.now, node.channels[&0]);
        }
        network.run_for(seconds(1));
        assert_eq!(network.is_converged(0), is_backlog);
    }
}

#[test]
fn a_congested_relay_opens_no_circuit_for_a_change_that_arrives_by_another_path() {
    let (mut network, relay, members) = create_star(60);
    run_congested(&mut network, relay, seconds(1));
    network.add_entries(members[0], 0, &[1]);
    run_congested(&mut network, relay, seconds(4));
    for member in &members {
        network.add_entries(*member, 0, &[1]);
    }
    run_congested(&mut network, relay, seconds(30));
    assert_eq!(network.count_circuits(), 0);
}

#[test]
fn a_congested_relay_staggers_the_circuits_for_a_change_unless_it_is_urgent() {
    for is_urgent in [false, true] {
        let (mut network, relay, members) = create_star(60);
        run_congested(&mut network, relay, seconds(1));
        network.add_entries(members[0], 0, &[1]);
        let node = &mut network.nodes[members[0]];
        (node.router).set_urgent(network.now, node.channels[&0], is_urgent);
        run_congested(&mut network, relay, seconds(7));
        let circuit_count = network.count_circuits();
        assert_eq!(network.is_converged(0), is_urgent);
        assert!(is_urgent || circuit_count < 20, "{circuit_count} circuits");
        run_congested(&mut network, relay, seconds(16));
        assert!(network.is_converged(0));
    }
}

#[test]
fn a_joiner_does_not_wait_for_the_held_fills_of_other_bases() {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    network.add_member(&[relay], &Vec::from_iter(0..100));
    network.run_for(seconds(5));
    (network.nodes[relay].router).set_waiting_link_count(network.now, 1000);
    network.run_for(seconds(2));
    for entry_count in 1..=70 {
        let member = network.add_member(&[relay], &Vec::from_iter(0..entry_count));
        network.nodes[member].dropped_offer_count = usize::MAX;
    }
    network.run_for(seconds(5));
    let joiner = network.add_member(&[relay], &[]);
    let node = &mut network.nodes[joiner];
    (node.router).set_urgent(network.now, node.channels[&0], true);
    network.run_for(seconds(3));
    assert_eq!(network.count_entries(joiner), 100);
}

/// Returns the seconds until a repair has brought a public entry from a follower without a relay link to
/// the relay, while `fill_count` endless fills arrive there.
fn measure_public_repair(fill_count: GroupIndex) -> u32 {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let [uploader, reader, forwarder] = [(); 3].map(|()| network.add_phone(&[relay]));
    let follower = network.add_phone(&[forwarder]);
    (1..=fill_count).for_each(|group| network.add_entries(uploader, group, &[0, 1]));
    for node in [relay, follower] {
        network.add_entries(node, FIRST_PUBLIC_INDEX, &[0]);
    }
    network.run_for(seconds(20));
    network.nodes[uploader].behaviour = Behaviour::Stalling;
    network.nodes[uploader].router.config.repair.stall_timeout = seconds(3600);
    (1..=fill_count).for_each(|group| network.add_entries(reader, group, &[0]));
    let run_second = |network: &mut Network| {
        let (node, batch) = (&mut network.nodes[uploader], encode_value(&vec![0_u32]));
        for &channel in node.channels.values() {
            (node.router).send_fill_chunk(network.now, channel, 1, &batch, &[]);
        }
        network.run_for(seconds(1));
    };
    (0..2).for_each(|_| run_second(&mut network));
    network.add_entries(follower, FIRST_PUBLIC_INDEX, &[1]);
    let duration_s = (1..60).find(|_| {
        run_second(&mut network);
        network.is_converged(FIRST_PUBLIC_INDEX)
    });
    duration_s.expect("the public topic did not converge")
}

#[test]
fn fills_that_keep_a_relay_busy_do_not_delay_a_public_repair() {
    assert_eq!(measure_public_repair(16), measure_public_repair(1));
}
