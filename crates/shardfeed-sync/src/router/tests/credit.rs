//! Claims behind a relay whose uplink is overloaded.

use std::time::Duration;

use shardfeed_core::UserId;
use shardfeed_core::codec::encode_value;

use super::network::{Network, NodeIndex};
use super::node::GroupIndex;
use super::seconds;
use crate::CircuitId;
use crate::link::UplinkLoad;
use crate::router::credit::CreditSignal;
use crate::router::wire::Frame;
use crate::router::{ClaimRequest, Claimant, DemandClass};

const CLAIM_BYTES: usize = 16 * 1024;
const STEP: Duration = Duration::from_millis(50);

/// With this load, a relay meters and has capacity for one grant of [`CLAIM_BYTES`] a second.
pub(super) const STEADY_BYTES: u64 = 10 * 1024;

/// Sets the load of `relay`, after a moment of twice as much.
pub(super) fn set_pending_bytes(network: &mut Network, relay: NodeIndex, pending_bytes: u64) {
    for pending_bytes in [2 * pending_bytes, pending_bytes] {
        let load = UplinkLoad {
            window_bytes: 8 * 1024,
            pending_bytes,
            session_bytes: 0,
        };
        (network.nodes[relay].router).set_uplink_load(network.now, load);
    }
}

/// Runs `network` for `duration` while `relay` is congested.
pub(super) fn run_congested(network: &mut Network, relay: NodeIndex, duration: Duration) {
    for _ in 0..duration.as_secs() {
        set_pending_bytes(network, relay, u64::from(u32::MAX));
        network.run_for(seconds(1));
    }
}

/// Returns a relay that grants nothing, and `phone_count` phones with links to it.
fn create_overloaded_relay(phone_count: usize) -> (Network, NodeIndex, Vec<NodeIndex>) {
    let mut network = Network::new(1);
    let relay = network.add_relay(&[]);
    let phones = Vec::from_iter((0..phone_count).map(|_| network.add_phone(&[relay])));
    network.run_for(seconds(5));
    set_pending_bytes(&mut network, relay, u64::from(u32::MAX));
    network.run_for(2 * STEP);
    (network, relay, phones)
}

/// Claims `claim_count` groups that only `phone` subscribes to.
fn claim_groups(network: &mut Network, phone: NodeIndex, claim_count: u32, class: DemandClass) {
    let node = &mut network.nodes[phone];
    for _ in 0..claim_count {
        let group = (1000 * phone + node.channels.len()) as GroupIndex;
        let channel = node.add_entries(network.now, group, &[]);
        let request = ClaimRequest {
            claimant: Claimant::Offer,
            byte_count: CLAIM_BYTES,
            position: 0,
            user_id: UserId([0; 32]),
        };
        node.router.request_claim(network.now, channel, request);
        node.router.set_claim_class(channel, class);
    }
}

/// Runs the network with `pending_bytes` at `relay`, ends each fetch at once, and returns the phones in
/// the order of their fetches.
fn list_fetches(
    network: &mut Network,
    relay: NodeIndex,
    pending_bytes: u64,
    duration: Duration,
) -> Vec<NodeIndex> {
    let (mut fetches, end) = (Vec::new(), network.now + duration);
    while network.now < end {
        set_pending_bytes(network, relay, pending_bytes);
        network.run_for(STEP);
        for (index, node) in network.nodes.iter_mut().enumerate() {
            for (channel, _) in node.claim_answers.drain(..) {
                (node.router).release_claim(network.now, channel, Claimant::Offer);
                fetches.push(index);
            }
        }
    }
    fetches
}

#[test]
fn an_idle_relay_costs_a_fetch_no_round_trip() {
    let (mut network, relay, phones) = create_overloaded_relay(1);
    list_fetches(&mut network, relay, 0, seconds(3));
    claim_groups(&mut network, phones[0], 1, DemandClass::Backlog);
    network.run_for(Duration::ZERO);
    assert_eq!(network.nodes[phones[0]].claim_answers.len(), 1);
}

#[test]
fn an_overloaded_relay_serves_the_earliest_class_and_then_the_smallest_backlog() {
    let (mut network, relay, phones) = create_overloaded_relay(3);
    claim_groups(&mut network, phones[0], 5, DemandClass::Backlog);
    claim_groups(&mut network, phones[0], 1, DemandClass::Urgent);
    claim_groups(&mut network, phones[1], 3, DemandClass::Backlog);
    claim_groups(&mut network, phones[2], 1, DemandClass::Backlog);
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(5)),
        [0; 0]
    );
    assert_eq!(
        list_fetches(&mut network, relay, STEADY_BYTES, seconds(12)),
        [0, 2, 1, 1, 1, 0, 0, 0, 0, 0].map(|index| phones[index])
    );
}

#[test]
fn a_phone_behind_another_needs_and_gets_credit() {
    let (mut network, relay, phones) = create_overloaded_relay(1);
    let child = network.add_phone(&[phones[0]]);
    let grandchild = network.add_phone(&[child]);
    list_fetches(&mut network, relay, 1 << 20, seconds(10));
    for (phone, claim_count) in [(phones[0], 4), (child, 2), (grandchild, 1)] {
        claim_groups(&mut network, phone, claim_count, DemandClass::Backlog);
    }
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(5)),
        [0; 0]
    );
    assert_eq!(
        list_fetches(&mut network, relay, STEADY_BYTES, seconds(12)),
        [
            grandchild, child, child, phones[0], phones[0], phones[0], phones[0]
        ]
    );
}

#[test]
fn claims_that_wait_for_credit_move_to_an_idle_sibling() {
    let (mut network, relay, phones) = create_overloaded_relay(1);
    claim_groups(&mut network, phones[0], 4, DemandClass::Backlog);
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(5)),
        [0; 0]
    );
    let sibling = network.add_relay(&[relay]);
    network.close_link(network.list_links(phones[0])[0]);
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(2)),
        [0; 0]
    );
    network.connect_nodes(phones[0], sibling);
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(1)).len(),
        4
    );
}

#[test]
fn a_parent_that_grants_nothing_does_not_delay_a_pull_from_another_link() {
    let (mut network, relay, phones) = create_overloaded_relay(2);
    let link = network.connect_nodes(phones[0], phones[1]);
    claim_groups(&mut network, phones[0], 1, DemandClass::Backlog);
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(5)),
        [0; 0]
    );
    let node = &mut network.nodes[phones[0]];
    let request = ClaimRequest {
        claimant: Claimant::Link(link),
        byte_count: CLAIM_BYTES,
        position: 0,
        user_id: UserId([0; 32]),
    };
    let channel = *node.channels.values().next().unwrap();
    node.router.request_claim(network.now, channel, request);
    assert!(!list_fetches(&mut network, relay, 1 << 20, seconds(1)).is_empty());
}

#[test]
fn false_requests_take_no_more_than_an_honest_backlog_gets() {
    let (mut network, relay, phones) = create_overloaded_relay(2);
    let link = network.list_links(phones[1])[0];
    // The encoding of an urgent request for 16 KiB, with a total of one byte.
    let request = shardfeed_core::codec::decode_value(&[0, 0x80, 0x80, 1, 1, 0]).unwrap();
    let frame = encode_value(&Frame::Credit(CreditSignal::Request(Some(request))));
    claim_groups(&mut network, phones[0], 16, DemandClass::Backlog);
    let mut fetch_count = 0;
    // The relay makes 34 grants in this time.
    for _ in 0..680 {
        let router = &mut network.nodes[relay].router;
        router.handle_message(network.now, link, &frame).unwrap();
        fetch_count += list_fetches(&mut network, relay, STEADY_BYTES, STEP).len();
    }
    assert_eq!(fetch_count, 16);
}

#[test]
fn unused_credit_expires() {
    let (mut network, relay, phones) = create_overloaded_relay(1);
    let (phone, link) = (phones[0], network.list_links(phones[0])[0]);
    let consume_byte = |network: &mut Network| {
        let router = &mut network.nodes[phone].router;
        router.consume_credit(network.now, link, DemandClass::File, 1)
    };
    assert!(!consume_byte(&mut network));
    (network.nodes[phone].router).set_file_demand(link, DemandClass::File, 1000);
    list_fetches(&mut network, relay, STEADY_BYTES, seconds(1));
    assert!(consume_byte(&mut network));
    list_fetches(&mut network, relay, 1 << 20, seconds(2));
    assert!(!consume_byte(&mut network));
}

#[test]
fn a_circuit_with_a_large_backlog_is_declined_until_its_credit_has_come() {
    let (mut network, relay, phones) = create_overloaded_relay(1);
    let channel = network.nodes[phones[0]].add_entries(network.now, 0, &[]);
    let open_circuit = |network: &mut Network, byte_count| {
        let (node, claimant) = (
            &mut network.nodes[phones[0]],
            Claimant::Circuit(CircuitId(0)),
        );
        let request = ClaimRequest {
            claimant,
            byte_count,
            position: 0,
            user_id: UserId([0; 32]),
        };
        node.router.request_claim(network.now, channel, request);
        network.run_for(STEP);
        let node = &mut network.nodes[phones[0]];
        node.router.release_claim(network.now, channel, claimant);
        node.claim_answers.pop().map(|(_, is_granted)| is_granted)
    };
    assert_eq!(open_circuit(&mut network, 1000), Some(true));
    for _ in 0..2 {
        assert_eq!(open_circuit(&mut network, CLAIM_BYTES), Some(false));
        list_fetches(&mut network, relay, 1 << 20, seconds(10));
    }
    list_fetches(&mut network, relay, STEADY_BYTES, seconds(1));
    list_fetches(&mut network, relay, 1 << 20, seconds(5));
    assert_eq!(open_circuit(&mut network, CLAIM_BYTES), Some(true));
    assert_eq!(open_circuit(&mut network, CLAIM_BYTES), Some(false));
}

#[test]
fn a_backlog_that_is_fetched_in_parts_is_ordered_by_its_whole_size() {
    let (mut network, relay, phones) = create_overloaded_relay(2);
    claim_groups(&mut network, phones[0], 1, DemandClass::Newest);
    let node = &mut network.nodes[phones[0]];
    (node.router).set_later_bytes(*node.channels.values().next().unwrap(), 1 << 20);
    claim_groups(&mut network, phones[1], 3, DemandClass::Backlog);
    list_fetches(&mut network, relay, 1 << 20, seconds(1));
    assert_eq!(
        list_fetches(&mut network, relay, STEADY_BYTES, seconds(6)),
        [1, 1, 1, 0].map(|index| phones[index])
    );
}

#[test]
fn a_short_absence_precedes_smaller_backlogs_for_a_limited_credit() {
    let (mut network, relay, phones) = create_overloaded_relay(2);
    network.nodes[phones[0]].router.set_absence_short(true);
    claim_groups(&mut network, phones[0], 64, DemandClass::Backlog);
    claim_groups(&mut network, phones[1], 8, DemandClass::Backlog);
    let mut fetches = list_fetches(&mut network, relay, 1 << 20, STEP * 2);
    fetches.extend(list_fetches(&mut network, relay, STEADY_BYTES, seconds(90)));
    let count_fetches = |count: usize, index: usize| {
        (fetches[..count]
            .iter()
            .filter(|phone| **phone == phones[index]))
        .count()
    };
    // Every 16th grant goes to the oldest request.
    assert_eq!([count_fetches(34, 0), count_fetches(40, 1)], [32, 8]);
}

#[test]
fn a_short_absence_gets_credit_while_other_fetches_exhaust_the_budget() {
    let (mut network, relay, phones) = create_overloaded_relay(2);
    network.nodes[phones[0]].router.set_absence_short(true);
    for phone in &phones {
        claim_groups(&mut network, *phone, 3, DemandClass::Backlog);
    }
    let fetches = list_fetches(&mut network, relay, 1 << 20, seconds(5));
    assert_eq!(fetches, [phones[0]; 3]);
}

#[test]
fn phones_that_lose_their_relay_together_wait_for_the_credit_of_the_next() {
    let (mut network, relay, phones) = create_overloaded_relay(2);
    network.connect_nodes(phones[0], phones[1]);
    let child = network.add_phone(&[phones[0]]);
    list_fetches(&mut network, relay, 1 << 20, seconds(10));
    for phone in [phones[0], phones[1], child] {
        claim_groups(&mut network, phone, 2, DemandClass::Backlog);
    }
    for link in network.list_links(relay) {
        network.close_link(link);
    }
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(6)),
        [0; 0]
    );
    // Without any relay the hold ends, 8 s after the last phone has left its parent.
    assert_eq!(
        list_fetches(&mut network, relay, 1 << 20, seconds(6)).len(),
        6
    );
}
