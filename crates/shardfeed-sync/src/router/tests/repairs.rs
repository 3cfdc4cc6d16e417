//! The cost and order of repairs.

use shardfeed_core::Instant;

use super::network::{Network, NodeIndex};
use super::node::Behaviour;
use super::seconds;

fn create_star(member_count: usize) -> (Network, NodeIndex, Vec<NodeIndex>) {
    let mut network = Network::new(1);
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
fn concurrent_multicast_is_fast_and_causes_no_circuit() {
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
fn a_mass_rejoin_gathers_first_and_crosses_the_backhaul_rarely() {
    for seed in 0..6 {
        let mut network = Network::new(seed);
        let remote_relay = network.add_relay(&[]);
        let remote_member = network.add_member(&[remote_relay], &[1000]);
        let relay = network.add_relay(&[remote_relay]);
        network.run_for(seconds(5));
        for index in 0..200 {
            network.add_member(
                &[relay],
                &Vec::from_iter((index % 25 == 0).then_some(index)),
            );
            network.run_for(seconds(1) / 40);
        }
        network.run_for(seconds(20));
        assert!(network.is_converged(0));
        assert!(
            network.count_circuits() <= 240,
            "seed {seed}: {} circuits",
            network.count_circuits()
        );
        let crossing_count = network.nodes[remote_member].opened_circuit_count;
        assert!(
            crossing_count <= 5,
            "seed {seed}: {crossing_count} crossings"
        );
    }
}

#[test]
fn a_receipt_costs_one_circuit_to_the_nearest_subscriber() {
    let (mut network, relay, members) = create_star(5);
    let other_relay = network.add_relay(&[relay]);
    let author = network.add_member(&[other_relay], &[]);
    network.run_for(seconds(5));
    for entry in 0..3 {
        network.publish_entry(author, 0, entry);
        let node = &mut network.nodes[author];
        node.router.request_receipt(network.now, node.channels[&0]);
    }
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

/// Returns whether all `members` have `circuit_count` circuits each at some time in the next 0.5 s.
fn wait_until_all_serve(
    network: &mut Network,
    members: &[NodeIndex],
    circuit_count: usize,
) -> bool {
    (0..100).any(|_| {
        network.run_for(seconds(1) / 200);
        members
            .iter()
            .all(|member| network.nodes[*member].router.get_status().circuit_count == circuit_count)
    })
}

#[test]
fn concurrent_joiners_get_different_sources_even_if_only_one_is_current() {
    let (mut network, relay, members) = create_star(3);
    members
        .iter()
        .for_each(|member| network.add_entries(*member, 0, &[1]));
    network.run_for(seconds(5));
    network.add_entries(members[0], 0, &[2]);
    network.run_for(seconds(1) / 2);
    add_joiners(&mut network, relay, members.len());
    assert!(wait_until_all_serve(&mut network, &members, 1));
    assert!(network.nodes[relay].router.has_large_urgent_repair());
    network.run_for(seconds(15));
    assert!(network.is_converged(0));
    assert!(!network.nodes[relay].router.has_large_urgent_repair());
}

#[test]
fn concurrent_joiners_are_spread_evenly_over_unmerged_members() {
    let (mut network, relay, _) = create_star(0);
    let members = [1, 2, 3].map(|entry| network.add_member(&[relay], &[entry]));
    network.run_for(seconds(1) / 2);
    add_joiners(&mut network, relay, 2 * members.len());
    assert!(wait_until_all_serve(&mut network, &members, 1));
    assert_eq!(
        network.nodes[relay].router.get_status().circuit_count,
        members.len()
    );
    network.run_for(seconds(15));
    assert!(network.is_converged(0));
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
fn joiners_that_never_finish_do_not_starve_a_later_one() {
    for behaviour in [Behaviour::Stalling, Behaviour::Lying] {
        let (mut network, relay) = create_star_with_failing_joiners(behaviour);
        network.run_for(seconds(1));
        let joiner = add_joiners(&mut network, relay, 1)[0];
        network.run_for(seconds(60));
        assert_eq!(network.count_entries(joiner), 1);
    }
}

/// Returns a relay with one member that holds an entry, and ten joiners with `behaviour`.
fn create_star_with_failing_joiners(behaviour: Behaviour) -> (Network, NodeIndex) {
    let (mut network, relay, members) = create_star(1);
    network.publish_entry(members[0], 0, 1);
    network.run_for(seconds(5));
    for node in add_joiners(&mut network, relay, 10) {
        network.nodes[node].behaviour = behaviour;
    }
    (network, relay)
}

#[test]
fn joiners_that_never_finish_do_not_starve_a_background_joiner() {
    for behaviour in [Behaviour::Stalling, Behaviour::Lying] {
        let (mut network, relay) = create_star_with_failing_joiners(behaviour);
        network.run_for(seconds(15));
        let joiner = add_joiners(&mut network, relay, 1)[0];
        let node = &mut network.nodes[joiner];
        node.router.mark_background(network.now, node.channels[&0]);
        network.run_for(seconds(60));
        assert_eq!(network.count_entries(joiner), 1);
    }
}

#[test]
fn other_repairs_yield_to_a_background_joiner_only_if_it_has_a_lan_link() {
    for has_lan_link in [false, true] {
        let (mut network, relay, members) = create_star(3);
        network.publish_entry(members[0], 0, 1);
        network.run_for(seconds(5));
        let peers = [relay, members[1]];
        let joiner = network.add_member(&peers[..1 + usize::from(has_lan_link)], &[]);
        let node = &mut network.nodes[joiner];
        node.router.set_urgent(network.now, node.channels[&0], true);
        node.router.mark_background(network.now, node.channels[&0]);
        let mut has_yielded = false;
        for _ in 0..100 {
            network.run_for(seconds(1) / 200);
            has_yielded |= network.nodes[relay].router.has_large_urgent_repair();
        }
        assert_eq!(network.count_entries(joiner), 1);
        assert_eq!(has_yielded, has_lan_link);
    }
}

#[test]
fn urgency_outlasts_the_first_sync_and_then_expires() {
    let (mut network, _, members) = create_star(2);
    let node = &mut network.nodes[members[1]];
    for is_urgent in [true, false] {
        node.router
            .set_urgent(network.now, node.channels[&0], is_urgent);
    }
    for (entry, is_urgent) in [(1, true), (2, false)] {
        network.run_for(seconds(15));
        network.add_entries(members[0], 0, &[entry]);
        network.run_for(seconds(1));
        assert_eq!(network.is_converged(0), is_urgent);
    }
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
fn a_loaded_backhaul_first_repairs_the_channel_with_most_subscribers() {
    const GROUP_COUNT: u32 = 300;
    for seed in 0..4 {
        let mut network = Network::new(seed);
        let remote_relay = network.add_relay(&[]);
        let relay = network.add_relay(&[remote_relay]);
        let [author, reader] = [remote_relay, relay].map(|relay| network.add_phone(&[relay]));
        for group in (0..GROUP_COUNT).rev() {
            network.add_entries(author, group, &[]);
            network.add_entries(reader, group, &[]);
        }
        network.run_for(seconds(5));
        (0..8).for_each(|_| _ = network.add_member(&[relay], &[]));
        network.run_for(seconds(5));
        (0..GROUP_COUNT).for_each(|group| network.add_entries(author, group, &[1]));
        while network.count_entries(reader) == 0 {
            assert!(network.now < Instant::ZERO + seconds(70), "seed {seed}");
            network.run_for(seconds(1) / 4);
        }
        let waiting_count = (0..GROUP_COUNT)
            .filter(|group| !network.is_converged(*group))
            .count();
        assert!(
            waiting_count > GROUP_COUNT as usize / 2,
            "seed {seed}: {waiting_count} channels waited"
        );
    }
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
    assert!(reconnect(&[7, 80]) < 1300);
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
