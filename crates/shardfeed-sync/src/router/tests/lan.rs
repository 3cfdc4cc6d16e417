//! Claims and circuits between members that share a LAN.

use super::network::{Network, NodeIndex};
use super::seconds;
use crate::router::limits::LAN_CLAIM_BURST;

/// Returns a relay and a chain of five phones with relay links, of which 0, 2 and 4 are members.
fn create_chain() -> (Network, NodeIndex, Vec<NodeIndex>) {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let mut phones = vec![network.add_member(&[relay], &[])];
    for index in [0, 2] {
        phones.push(network.add_phone(&[relay, phones[index]]));
        phones.push(network.add_member(&[relay, phones[index + 1]], &[]));
    }
    network.run_for(seconds(5));
    (network, relay, phones)
}

fn start_claim(network: &mut Network, node: NodeIndex, rank: u32) {
    let node = &mut network.nodes[node];
    node.router
        .start_lan_claim(network.now, node.channels[&0], rank);
}

fn finish_fetch(network: &mut Network, node: NodeIndex) {
    network.add_entries(node, 0, &[1, 2, 3]);
    let node = &mut network.nodes[node];
    node.router
        .end_lan_claim(network.now, node.channels[&0], true);
}

fn list_claimed_ranks(network: &Network, phones: &[NodeIndex]) -> Vec<Option<u32>> {
    phones
        .iter()
        .map(|phone| network.nodes[*phone].claimed_rank)
        .collect()
}

#[test]
fn members_get_a_claimed_channel_without_the_relay() {
    let (mut network, relay, phones) = create_chain();
    start_claim(&mut network, phones[0], 7);
    network.run_for(seconds(1));
    assert_eq!(
        list_claimed_ranks(&network, &phones),
        [None, None, Some(7), None, Some(7)]
    );
    finish_fetch(&mut network, phones[0]);
    network.run_for(seconds(5));
    assert_eq!(network.count_entries(phones[4]), 3);
    assert_eq!(list_claimed_ranks(&network, &phones), [None; 5]);
    assert_eq!(network.nodes[relay].router.get_status().forwarded_bytes, 0);
}

#[test]
fn a_phone_that_does_not_forward_stops_claims() {
    let (mut network, _, phones) = create_chain();
    network.nodes[phones[3]]
        .router
        .set_forwarding_limit(Some(0));
    start_claim(&mut network, phones[0], 7);
    network.run_for(seconds(1));
    assert_eq!(
        list_claimed_ranks(&network, &phones),
        [None, None, Some(7), None, None]
    );
}

#[test]
fn a_closed_link_releases_the_claims_behind_it() {
    let (mut network, _, phones) = create_chain();
    start_claim(&mut network, phones[0], 7);
    network.run_for(seconds(1));
    network
        .list_links(phones[0])
        .into_iter()
        .for_each(|link| network.close_link(link));
    network.run_for(seconds(1));
    assert_eq!(list_claimed_ranks(&network, &phones), [None; 5]);
}

#[test]
fn endless_claims_defer_a_channel_for_half_of_the_time() {
    let (mut network, _, phones) = create_chain();
    let deferred_seconds = (0..80).filter(|rank| {
        start_claim(&mut network, phones[0], *rank);
        network.run_for(seconds(1));
        network.nodes[phones[2]].claimed_rank.is_some()
    });
    assert!((38..=40).contains(&deferred_seconds.count()));
}

#[test]
fn a_flood_of_claims_is_dropped_at_the_first_phone() {
    let (mut network, _, phones) = create_chain();
    let claim_count = 2 * LAN_CLAIM_BURST as u32;
    (0..claim_count)
        .rev()
        .for_each(|rank| start_claim(&mut network, phones[0], rank));
    network.run_for(seconds(1));
    // Only the last claim is unreleased, and it was beyond the burst.
    assert_eq!(list_claimed_ranks(&network, &phones), [None; 5]);
}
