//! Claims between members that share a LAN. No relay is needed to decide them.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use shardfeed_core::{SeededRng, UserId};

use super::credit::{STEADY_BYTES, set_pending_bytes};
use super::network::{Network, NodeIndex};
use super::node::{Behaviour, GroupIndex};
use super::seconds;
use crate::CircuitId;
use crate::router::{ClaimConfig, ClaimRequest, Claimant, DemandClass};

const STEP: Duration = Duration::from_millis(500);

/// Returns a chain of five phones, of which 0, 2 and 4 are members. Each has a relay of its own, so only
/// claims connect them.
fn create_chain(seed: u64) -> (Network, Vec<NodeIndex>) {
    let mut network = Network::new(seed);
    let mut phones = Vec::new();
    for index in 0..5 {
        let relay = network.add_relay(&[]);
        network.nodes[relay].router.set_forwarding_limit(Some(0));
        let peers = Vec::from_iter(phones.last().copied().into_iter().chain([relay]));
        phones.push(match index % 2 {
            0 => network.add_member(&peers, &[]),
            _ => network.add_phone(&peers),
        });
    }
    network.run_for(seconds(10));
    (network, phones)
}

/// Returns the same chain with each phone's relay as its parent. The relays are linked, but drop reports.
fn create_relayed_chain(seed: u64) -> (Network, Vec<NodeIndex>) {
    let (mut network, phones) = create_chain(seed);
    for &phone in &phones {
        network.nodes[phone - 1].router.set_forwarding_limit(None);
        network.probe_responders.insert(phone - 1);
        if phone != phones[0] {
            network.connect_nodes(phone - 1, phones[0] - 1);
        }
    }
    network.run_for(seconds(20));
    assert!((phones.iter()).all(|phone| network.get_parent(*phone) == Some(phone - 1)));
    (network, phones)
}

fn request_claim(network: &mut Network, node: NodeIndex, group: GroupIndex, claimant: Claimant) {
    request_sized_claim(network, node, group, claimant, 4_096);
}

fn request_sized_claim(
    network: &mut Network,
    node: NodeIndex,
    group: GroupIndex,
    claimant: Claimant,
    byte_count: usize,
) {
    let request = ClaimRequest {
        claimant,
        byte_count,
        position: 0,
        user_id: UserId([node as u8; 32]),
    };
    let node = &mut network.nodes[node];
    node.router
        .request_claim(network.now, node.channels[&group], request);
}

fn list_answers(network: &Network, node: NodeIndex) -> Vec<bool> {
    network.nodes[node]
        .claim_answers
        .iter()
        .map(|(_, is_granted)| *is_granted)
        .collect()
}

/// Returns a chain in which phone 0 holds the claim and phone 4 waits.
fn create_waiting_chain(seed: u64, claimant: Claimant) -> (Network, Vec<NodeIndex>) {
    let (mut network, phones) = create_chain(seed);
    for (node, claimant) in [(phones[0], Claimant::Offer), (phones[4], claimant)] {
        request_claim(&mut network, node, 0, claimant);
        network.run_for(STEP);
    }
    assert_eq!(
        [0, 4].map(|index| list_answers(&network, phones[index])),
        [vec![true], vec![]]
    );
    (network, phones)
}

#[test]
fn waiting_and_later_members_get_what_the_holder_fetched() {
    for (seed, entry_count) in (0..10).zip([3, 30].into_iter().cycle()) {
        let (mut network, phones) = create_waiting_chain(seed, Claimant::Offer);
        network.add_entries(phones[0], 0, &Vec::from_iter(0..entry_count));
        network.run_for(STEP);
        request_claim(&mut network, phones[2], 0, Claimant::Offer);
        network.run_for(STEP);
        for index in [2, 4] {
            assert_eq!(network.count_entries(phones[index]), entry_count as usize);
        }
        network.run_for(seconds(60));
        assert!(
            [2, 4]
                .iter()
                .all(|index| list_answers(&network, phones[*index]).is_empty())
        );
    }
}

#[test]
fn concurrent_claims_in_a_random_village_have_one_holder_each() {
    const GROUP_COUNT: GroupIndex = 6;
    for seed in 0..20 {
        let (mut network, mut rng) = (Network::new(seed), SeededRng::seed_from_u64(seed));
        let mut phones = vec![network.add_phone(&[])];
        for _ in 0..20 {
            let mut peers =
                Vec::from_iter((0..2).map(|_| phones[rng.random_range(0..phones.len())]));
            peers.dedup();
            phones.push(network.add_phone(&peers));
        }
        for (phone, group) in phones
            .iter()
            .flat_map(|phone| (0..GROUP_COUNT).map(move |group| (*phone, group)))
        {
            network.add_entries(phone, group, &[]);
        }
        network.run_for(seconds(10));
        for (phone, group) in phones
            .iter()
            .flat_map(|phone| (0..GROUP_COUNT).map(move |group| (*phone, group)))
        {
            request_claim(&mut network, phone, group, Claimant::Offer);
        }
        network.run_for(seconds(2));
        let grant_count: usize = phones
            .iter()
            .map(|phone| list_answers(&network, *phone).len())
            .sum();
        assert_eq!(grant_count, GROUP_COUNT as usize, "seed {seed}");
    }
}

#[test]
fn a_holder_is_found_after_two_trees_have_merged() {
    for seed in 0..10 {
        let (mut network, phones) = create_chain(seed);
        request_claim(&mut network, phones[0], 0, Claimant::Offer);
        network.run_for(STEP);
        network.add_entries(phones[0], 0, &[1]);
        let relay = network.add_relay(&[]);
        network.nodes[relay].router.set_forwarding_limit(Some(0));
        let newcomers = [(); 2].map(|()| network.add_member(&[relay], &[]));
        network.connect_nodes(newcomers[0], newcomers[1]);
        network.connect_nodes(newcomers[0], phones[3]);
        network.run_for(STEP);
        request_claim(&mut network, newcomers[1], 0, Claimant::Offer);
        network.run_for(seconds(1));
        assert_eq!(network.count_entries(newcomers[1]), 1, "seed {seed}");
        assert_eq!(list_answers(&network, newcomers[1]), [false; 0]);
    }
}

#[test]
fn claims_that_expired_during_a_sleep_delay_no_later_claim() {
    for seed in 0..50 {
        let mut network = Network::new(seed);
        let phones = [(); 4].map(|()| network.add_member(&[], &[]));
        for phone in phones {
            request_claim(&mut network, phone, 0, Claimant::Offer);
        }
        network.run_for(ClaimConfig::default().lifetime * 2);
        for (index, phone) in phones.into_iter().enumerate() {
            assert_eq!(network.nodes[phone].claim_answers.drain(..).count(), 1);
            for peer in &phones[..index] {
                network.connect_nodes(phone, *peer);
            }
        }
        network.run_for(STEP);
        for phone in phones {
            request_claim(&mut network, phone, 0, Claimant::Offer);
        }
        network.run_for(STEP);
        let answers = phones.map(|phone| list_answers(&network, phone));
        assert_eq!(answers.concat(), [true], "seed {seed}");
    }
}

#[test]
fn a_holder_that_gives_up_or_leaves_is_replaced_at_once() {
    for (seed, is_leaving) in (0..10).zip([false, true].into_iter().cycle()) {
        let (mut network, phones) = create_waiting_chain(seed, Claimant::Offer);
        if is_leaving {
            network
                .list_links(phones[0])
                .into_iter()
                .for_each(|link| network.close_link(link));
        } else {
            let holder = &mut network.nodes[phones[0]];
            holder
                .router
                .release_claim(network.now, holder.channels[&0], Claimant::Offer);
        }
        network.run_for(seconds(2));
        assert_eq!(list_answers(&network, phones[4]), [true], "seed {seed}");
    }
}

#[test]
fn a_stalling_holder_delays_a_phone_by_one_timeout() {
    let (mut network, phones) = create_waiting_chain(1, Claimant::Offer);
    network.nodes[phones[0]].behaviour = Behaviour::Stalling;
    network.run_for(ClaimConfig::default().timeout);
    assert_eq!(list_answers(&network, phones[4]), [true]);
}

#[test]
fn a_circuit_does_not_wait_long_and_the_next_one_does_not_wait_again() {
    let (mut network, phones) = create_waiting_chain(1, Claimant::Circuit(CircuitId(1)));
    network.run_for(seconds(1));
    assert_eq!(list_answers(&network, phones[4]), [false]);
    network.run_for(ClaimConfig::default().timeout);
    request_claim(&mut network, phones[4], 0, Claimant::Circuit(CircuitId(2)));
    network.run_for(Duration::ZERO);
    assert_eq!(list_answers(&network, phones[4]), [false, true]);
}

#[test]
fn a_phone_that_does_not_forward_passes_no_data() {
    let (mut network, phones) = create_waiting_chain(1, Claimant::Offer);
    network.nodes[phones[3]]
        .router
        .set_forwarding_limit(Some(0));
    network.add_entries(phones[0], 0, &[1]);
    network.run_for(seconds(2));
    assert_eq!(network.count_entries(phones[4]), 0);
    assert_eq!(list_answers(&network, phones[4]), [true]);
}

#[test]
fn a_phone_holds_no_more_claims_than_its_window() {
    let (mut network, phones) = create_chain(1);
    for group in 0..100 {
        network.add_entries(phones[0], group, &[]);
        request_claim(&mut network, phones[0], group, Claimant::Offer);
    }
    network.run_for(seconds(5));
    assert_eq!(
        list_answers(&network, phones[0]).len() * 4_096,
        ClaimConfig::default().initial_window_bytes
    );
}

#[test]
fn a_join_passes_urgent_claims_that_wait_for_credit_and_the_window() {
    let (mut network, phones) = create_relayed_chain(1);
    let (phone, relay) = (phones[0], phones[0] - 1);
    run_metered(&mut network, relay, seconds(2));
    for group in 0..3 {
        let node = &mut network.nodes[phone];
        let channel = node.add_entries(network.now, group, &[]);
        let request = ClaimRequest {
            claimant: Claimant::Offer,
            byte_count: 100_000,
            position: 0,
            user_id: UserId([0; 32]),
        };
        node.router.set_urgent(network.now, channel, group == 2);
        node.router.request_claim(network.now, channel, request);
        node.router.set_claim_class(channel, DemandClass::Urgent);
    }
    run_metered(&mut network, relay, seconds(1));
    let node = &network.nodes[phone];
    assert_eq!(
        node.claim_answers,
        [2, 0].map(|group| (node.channels[&group], true))
    );
}

/// Runs the network while `relay` meters its phone, and grants one request a second.
fn run_metered(network: &mut Network, relay: NodeIndex, duration: Duration) {
    for _ in 0..duration.div_duration_f32(STEP) as u32 {
        set_pending_bytes(network, relay, STEADY_BYTES);
        network.run_for(STEP);
    }
}

/// Runs the network while the relay of `phone` grants nothing.
fn run_without_credit(network: &mut Network, phone: NodeIndex, duration: Duration) {
    set_pending_bytes(network, phone - 1, 1 << 20);
    network.run_for(duration);
}

#[test]
fn a_phone_without_credit_gets_what_a_later_holder_fetches() {
    for seed in 0..10 {
        let (mut network, phones) = create_relayed_chain(seed);
        run_without_credit(&mut network, phones[4], STEP);
        request_claim(&mut network, phones[4], 0, Claimant::Offer);
        run_without_credit(&mut network, phones[4], seconds(30));
        request_claim(&mut network, phones[0], 0, Claimant::Offer);
        network.run_for(STEP);
        assert_eq!(list_answers(&network, phones[0]), [true], "seed {seed}");
        network.add_entries(phones[0], 0, &[1]);
        network.run_for(STEP);
        assert_eq!(network.count_entries(phones[4]), 1, "seed {seed}");
        assert_eq!(list_answers(&network, phones[4]), [false; 0]);
    }
}

#[test]
fn a_phone_without_credit_is_served_after_many_lifetimes() {
    let (mut network, phones) = create_relayed_chain(1);
    let run_all_without_credit = |network: &mut Network, duration| {
        for &phone in &phones {
            set_pending_bytes(network, phone - 1, 1 << 20);
        }
        network.run_for(duration);
    };
    run_all_without_credit(&mut network, STEP);
    request_claim(&mut network, phones[4], 0, Claimant::Offer);
    run_all_without_credit(&mut network, ClaimConfig::default().lifetime * 3);
    request_claim(&mut network, phones[0], 0, Claimant::Offer);
    run_metered(&mut network, phones[0] - 1, seconds(4));
    assert_eq!(list_answers(&network, phones[0]), [true]);
    network.add_entries(phones[0], 0, &[1]);
    network.run_for(STEP);
    assert_eq!(network.count_entries(phones[4]), 1);

    run_all_without_credit(&mut network, ClaimConfig::default().lifetime * 3);
    request_claim(&mut network, phones[2], 0, Claimant::Offer);
    network.run_for(STEP);
    assert_eq!(network.count_entries(phones[2]), 1);
}

#[test]
fn a_phone_without_rounds_still_gets_and_shares_parts() {
    let (mut network, phones) = create_relayed_chain(1);
    let relay_link = network.nodes[phones[4]].router.get_status().parent.unwrap();
    run_without_credit(&mut network, phones[4], STEP);
    request_claim(&mut network, phones[4], 0, Claimant::Link(relay_link));
    for entry in 1..=8 {
        request_claim(&mut network, phones[0], 0, Claimant::Offer);
        run_without_credit(&mut network, phones[4], STEP);
        network.add_entries(phones[0], 0, &[entry]);
        run_without_credit(&mut network, phones[4], STEP);
        assert_eq!(network.count_entries(phones[4]), entry as usize);
    }
    run_metered(&mut network, phones[4] - 1, seconds(3));
    assert_eq!(list_answers(&network, phones[4]), [true]);
    network.add_entries(phones[4], 0, &[9]);
    let holder = &mut network.nodes[phones[4]];
    (holder.router).release_claim(network.now, holder.channels[&0], Claimant::Link(relay_link));
    request_claim(&mut network, phones[0], 0, Claimant::Offer);
    network.run_for(STEP);
    assert_eq!(network.count_entries(phones[0]), 9);
}

#[test]
fn a_phone_without_credit_finds_the_holder_of_a_tree_that_joins_later() {
    for seed in 0..10 {
        let (mut network, phones) = create_relayed_chain(seed);
        run_without_credit(&mut network, phones[4], STEP);
        request_claim(&mut network, phones[4], 0, Claimant::Offer);
        let holder = network.add_member(&[], &[]);
        request_claim(&mut network, holder, 0, Claimant::Offer);
        network.run_for(STEP);
        network.add_entries(holder, 0, &[1]);
        network.connect_nodes(holder, phones[0] - 1);
        network.connect_nodes(holder, phones[1]);
        network.run_for(seconds(4));
        assert_eq!(network.count_entries(phones[4]), 1, "seed {seed}");
        assert_eq!(network.count_circuits(), 0);
    }
}

#[test]
fn a_slow_holder_causes_no_second_fetch_while_the_relay_grants_nothing() {
    for (byte_count, wait_seconds) in [(4_096, 20), (400_000, 55)] {
        let (mut network, phones) = create_relayed_chain(1);
        run_without_credit(&mut network, phones[4], STEP);
        for index in [0, 4] {
            request_sized_claim(&mut network, phones[index], 0, Claimant::Offer, byte_count);
            network.run_for(STEP);
        }
        network.run_for(seconds(wait_seconds));
        network.add_entries(phones[0], 0, &[1]);
        network.run_for(STEP);
        assert_eq!(network.count_entries(phones[4]), 1);
        set_pending_bytes(&mut network, phones[4] - 1, 0);
        network.run_for(seconds(10));
        assert_eq!(list_answers(&network, phones[4]), [false; 0]);
    }
}

#[test]
fn stalling_holders_delay_a_metered_phone_by_at_most_two_timeouts() {
    for (byte_count, max_seconds) in [(4_096, 9), (400_000, 33), (1 << 30, 53)] {
        let (mut network, phones) = create_relayed_chain(1);
        let relay = phones[4] - 1;
        // Phone 2 times out first, and so holds the second generation.
        for index in [0, 2, 4] {
            run_metered(&mut network, relay, STEP);
            request_sized_claim(&mut network, phones[index], 0, Claimant::Offer, byte_count);
        }
        for index in [0, 2] {
            network.nodes[phones[index]].behaviour = Behaviour::Stalling;
        }
        run_metered(&mut network, relay, seconds(max_seconds / 2));
        assert_eq!(list_answers(&network, phones[4]), [false; 0]);
        run_metered(&mut network, relay, seconds(max_seconds.div_ceil(2)));
        assert_eq!(list_answers(&network, phones[4]), [true]);
    }
}

#[test]
fn a_second_copy_yields_to_other_backlogs_until_the_longest_timeout() {
    let (mut network, phones) = create_relayed_chain(1);
    let relay = phones[4] - 1;
    let other = network.add_phone(&[relay]);
    run_metered(&mut network, relay, seconds(5));
    for index in [0, 4] {
        request_claim(&mut network, phones[index], 0, Claimant::Offer);
        run_metered(&mut network, relay, 2 * STEP);
    }
    for group in 1..100 {
        network.add_entries(other, group, &[]);
        request_sized_claim(&mut network, other, group, Claimant::Offer, 16 * 1024);
    }
    for (duration_seconds, expected_answers) in [(12, vec![]), (15, vec![true])] {
        for _ in 0..2 * duration_seconds {
            run_metered(&mut network, relay, STEP);
            let node = &mut network.nodes[other];
            for (channel, _) in node.claim_answers.drain(..) {
                (node.router).release_claim(network.now, channel, Claimant::Offer);
            }
        }
        assert_eq!(list_answers(&network, phones[4]), expected_answers);
    }
}

#[test]
fn one_of_the_waiting_phones_takes_over_from_a_stalling_holder() {
    let (mut network, phones) = create_waiting_chain(1, Claimant::Offer);
    request_claim(&mut network, phones[2], 0, Claimant::Offer);
    network.run_for(ClaimConfig::default().timeout + seconds(1));
    assert_eq!(
        [2, 4].map(|index| list_answers(&network, phones[index])),
        [vec![], vec![true]]
    );
}

#[test]
fn a_suspended_channel_waits_for_no_holder_until_the_suspension_ends() {
    let duration = seconds(60);
    for (delay, expected_answers) in [(duration - seconds(5), vec![true]), (duration, vec![])] {
        let (mut network, phones) = create_chain(1);
        let node = &mut network.nodes[phones[4]];
        node.router.suspend_claims(network.now, node.channels[&0]);
        network.run_for(delay);
        for index in [0, 4] {
            request_claim(&mut network, phones[index], 0, Claimant::Offer);
            network.run_for(STEP);
        }
        assert_eq!(list_answers(&network, phones[4]), expected_answers);
    }
}

#[test]
fn a_suspended_channel_waits_for_its_holder_while_the_relay_meters() {
    let (mut network, phones) = create_relayed_chain(1);
    run_metered(&mut network, phones[4] - 1, STEP);
    let node = &mut network.nodes[phones[4]];
    node.router.suspend_claims(network.now, node.channels[&0]);
    for index in [0, 4] {
        request_claim(&mut network, phones[index], 0, Claimant::Offer);
        run_metered(&mut network, phones[4] - 1, 2 * STEP);
    }
    assert_eq!(list_answers(&network, phones[4]), [false; 0]);
}

#[test]
fn a_remote_direct_link_joins_no_claim_tree() {
    for (is_remote, expected_answers) in [(false, vec![]), (true, vec![true])] {
        let (mut network, phones) = create_chain(0);
        let relay = network.add_relay(&[]);
        network.nodes[relay].router.set_forwarding_limit(Some(0));
        let member = network.add_member(&[relay], &[]);
        network.remote_nodes.extend(is_remote.then_some(member));
        network.connect_nodes(member, phones[4]);
        network.run_for(seconds(10));
        for node in [phones[0], member] {
            request_claim(&mut network, node, 0, Claimant::Offer);
            network.run_for(STEP);
        }
        assert_eq!(list_answers(&network, phones[0]), [true]);
        // In the tree, `member` waits for the holder.
        assert_eq!(list_answers(&network, member), expected_answers);
    }
}

#[test]
fn held_claims_wait_for_the_lan_unless_they_are_urgent() {
    let mut network = Network::new(1);
    let phone = network.add_member(&[], &[]);
    let urgent = network.nodes[phone].add_entries(network.now, 1, &[]);
    (network.nodes[phone].router).hold_claims(network.now + seconds(2));
    for group in 0..2 {
        request_claim(&mut network, phone, group, Claimant::Offer);
    }
    (network.nodes[phone].router).set_claim_class(urgent, DemandClass::Urgent);
    network.run_for(seconds(1));
    assert_eq!(network.nodes[phone].claim_answers, [(urgent, true)]);
    network.run_for(seconds(1));
    assert_eq!(list_answers(&network, phone), [true, true]);
}

/// Returns a chain in which phone 0 holds the claims of `group_count` groups, and phone 4 waits for all.
fn create_queued_chain(group_count: GroupIndex) -> (Network, Vec<NodeIndex>) {
    let (mut network, phones) = create_chain(1);
    for index in [0, 4] {
        for group in 0..group_count {
            network.add_entries(phones[index], group, &[]);
            request_sized_claim(&mut network, phones[index], group, Claimant::Offer, 100);
        }
        network.run_for(STEP);
    }
    assert_eq!(
        list_answers(&network, phones[0]).len(),
        group_count as usize
    );
    (network, phones)
}

#[test]
fn a_reply_that_queues_behind_others_causes_no_second_fetch() {
    let (mut network, phones) = create_queued_chain(12);
    for group in 0..12 {
        network.add_entries(phones[0], group, &[1]);
        network.run_for(seconds(1));
    }
    network.run_for(seconds(30));
    assert_eq!(list_answers(&network, phones[4]), [false; 0]);
}

#[test]
fn a_holder_that_spaces_its_replies_delays_a_phone_by_the_longest_timeout() {
    let (mut network, phones) = create_queued_chain(20);
    for group in 0..13 {
        network.add_entries(phones[0], group, &[1]);
        network.run_for(seconds(2));
    }
    assert_eq!(list_answers(&network, phones[4]), [true; 7]);
}

#[test]
fn replies_to_later_waits_do_not_postpone_a_timeout() {
    let (mut network, phones) = create_waiting_chain(1, Claimant::Offer);
    for group in 1..4 {
        for index in [0, 4] {
            network.add_entries(phones[index], group, &[]);
            request_sized_claim(&mut network, phones[index], group, Claimant::Offer, 100);
            network.run_for(STEP / 2);
        }
        network.add_entries(phones[0], group, &[1]);
        network.run_for(STEP);
    }
    network.run_for(STEP);
    assert_eq!(list_answers(&network, phones[4]), [true]);
}

#[test]
fn the_parts_of_a_forming_lan_fetch_their_small_topics_first() {
    let mut network = Network::new(1);
    let phones = [(); 2].map(|()| {
        let neighbour = network.add_phone(&[]);
        network.add_member(&[neighbour], &[])
    });
    network.run_for(STEP);
    for (phone, own_group) in phones.into_iter().zip(1..) {
        network.add_entries(phone, own_group, &[]);
        request_sized_claim(&mut network, phone, 0, Claimant::Offer, 60_000);
        request_sized_claim(&mut network, phone, own_group, Claimant::Offer, 10_000);
    }
    network.run_for(STEP);
    network.connect_nodes(phones[0], phones[1]);
    network.run_for(STEP);
    for (phone, own_group) in phones.into_iter().zip(1..) {
        network.add_entries(phone, own_group, &[1]);
    }
    network.run_for(seconds(1));
    let holders = phones.into_iter().filter(|phone| {
        let node = &network.nodes[*phone];
        node.claim_answers.contains(&(node.channels[&0], true))
    });
    assert_eq!(holders.count(), 1);
}
