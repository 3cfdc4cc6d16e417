//! Bytes on the wire. They are exact for a seed, so the limits do not depend on the machine.

use shardfeed_core::replica::Replica;
use shardfeed_core::{Hash, Topic};

use super::network::{Network, create_group_topic, create_key};
use super::{create_pair, create_user_topics};
use crate::session::ReplicatorEvent;
use crate::session::pull::order::POPULAR_FOLLOWER_COUNT;

/// Returns two synced, disconnected devices with 300 follows and 40 groups, and the bytes that
/// their first connection took.
fn create_known_peers() -> (Network, Vec<Topic>, usize) {
    let mut topics = create_user_topics(300);
    topics.extend((0..40).map(create_group_topic));
    let mut network = create_pair(&topics);
    for node in [0, 1] {
        network.fill_topics(node, &topics, 10, 1);
        for index in 100..140 {
            network.nodes[node].replicator.set_service(
                network.now,
                create_key(index),
                Hash([index; 32]),
            );
        }
    }
    let link = network.open_link(0, 1);
    let byte_count = network.run_seconds(1);
    network.close_session(link);
    (network, topics, byte_count)
}

#[test]
fn an_unchanged_known_peer_costs_a_constant_number_of_bytes() {
    let (mut network, _, stranger_bytes) = create_known_peers();
    assert!(stranger_bytes < 12_000, "{stranger_bytes} bytes");
    let link = network.open_link(1, 0);
    let known_bytes = network.run_seconds(3_600);
    assert!(network.is_synced(link));
    assert!(known_bytes <= 48, "{known_bytes} bytes");
}

#[test]
fn a_known_peer_pulls_from_the_cursor() {
    let (mut network, topics, _) = create_known_peers();
    network.fill_topics(0, &topics[..100], 1, 1);
    network.open_link(0, 1);
    let overhead_bytes = network.run_seconds(1);
    network.assert_converged(&[0, 1], &topics);
    assert!(overhead_bytes <= 100 * 18, "{overhead_bytes} bytes");
}

#[test]
fn a_relay_pulls_topics_in_the_order_of_its_store() {
    let mut topics = create_user_topics(200);
    topics.sort();
    let mut network = Network::new(1);
    let [sender, receiver] = [(); 2].map(|()| network.add_relay());
    network.fill_topics(sender, &topics, 1, 2);
    network.fill_topics(receiver, &topics, 1, 1);
    network.open_link(sender, receiver);
    network.run_seconds(2);
    network.assert_converged(&[sender, receiver], &topics);
    let replica = &mut network.nodes[receiver].replica;
    assert!(topics.is_sorted_by_key(|topic| replica.get_topic_position(topic).unwrap()));
}

#[test]
fn data_offered_by_five_peers_is_fetched_once() {
    let topics = create_user_topics(100);
    let mut network = Network::new(1);
    let receiver = network.add_device(&topics);
    for _ in 0..5 {
        let sender = network.add_device(&topics);
        network.fill_topics(sender, &topics, 5, 20);
        network.open_link(receiver, sender);
    }
    network.run_seconds(2);
    network.assert_converged(&[receiver, 1], &topics);
    assert_eq!(
        network.nodes[receiver]
            .replicator
            .get_counters()
            .duplicate_record_count,
        0
    );
}

#[test]
fn a_lan_fetches_each_topic_from_the_relay_once() {
    let topics = create_user_topics(200);
    let mut network = Network::new(1);
    let relay = network.add_relay();
    network.fill_topics(relay, &topics, 3, 2);
    let devices = [(); 6].map(|()| network.add_device(&topics));
    for (index, device) in devices.iter().enumerate() {
        network.open_link(*device, devices[(index + 1) % devices.len()]);
        network.open_link(*device, relay);
    }
    network.run_seconds(5);
    network.assert_converged(&[0, 1, 2, 3, 4, 5, 6], &topics);
    let counters = devices.map(|device| network.nodes[device].replicator.get_counters());
    let single_copy_bytes = counters[0].relay_batch_bytes + counters[0].lan_batch_bytes;
    assert_eq!(
        counters
            .iter()
            .map(|counters| counters.relay_batch_bytes)
            .sum::<u64>(),
        single_copy_bytes
    );
    assert!(
        counters
            .iter()
            .all(|counters| counters.relay_batch_bytes > 0 && counters.duplicate_record_count == 0)
    );
    assert_eq!(network.run_seconds(60), 0);
}

#[test]
fn simultaneous_circuits_to_lan_neighbours_carry_one_copy() {
    let topic = create_group_topic(1);
    let mut network = create_pair(&[topic]);
    let provider = network.add_device(&[topic]);
    network.fill_topics(provider, &[topic], 20, 10);
    network.open_link(0, 1);
    network.run_seconds(1);
    network.open_circuit(0, provider, topic);
    network.open_circuit(1, provider, topic);
    network.run_seconds(2);
    network.assert_converged(&[0, 1, provider], &[topic]);
    for node in [0, 1] {
        let started_count = network.count_events(node, |event| {
            matches!(event, ReplicatorEvent::ClaimStarted { .. })
        });
        let ended_count = network.count_events(node, |event| {
            matches!(event, ReplicatorEvent::ClaimEnded { .. })
        });
        assert_eq!(
            (started_count, ended_count),
            (1, 1),
            "claims of node {node}"
        );
    }
    assert!([0, 1].iter().any(|node| {
        network.nodes[*node]
            .replicator
            .get_counters()
            .circuit_batch_bytes
            == 0
    }));
}

#[test]
fn a_neighbour_that_subscribes_during_a_fetch_waits_for_it() {
    let topic = create_group_topic(1);
    let mut network = Network::new(1);
    let [first, provider] = [(); 2].map(|()| network.add_device(&[topic]));
    let second = network.add_device(&[]);
    network.fill_topics(provider, &[topic], 20, 10);
    network.nodes[provider].sends_batches = false;
    network.open_link(first, second);
    network.run_seconds(1);
    network.open_circuit(first, provider, topic);
    network.run_seconds(1);
    network.subscribe(second, topic.into());
    network.open_circuit(second, provider, topic);
    network.run_seconds(2);
    assert_eq!(
        network.nodes[second]
            .replicator
            .get_counters()
            .deferred_circuit_count,
        1
    );
}

#[test]
fn a_slow_response_is_cancelled_once_another_peer_has_delivered() {
    let topics = create_user_topics(1);
    let mut network = Network::new(1);
    let relay = network.add_relay();
    let [slow, fast] = [(); 2].map(|()| network.add_device(&topics));
    network.nodes[slow].sends_batches = false;
    let links = [slow, fast].map(|device| {
        network.fill_topics(device, &topics, 5, 100);
        let link = network.open_link(device, relay);
        network.run_seconds(1);
        link
    });
    network.run_seconds(12);
    network.assert_converged(&[relay, fast], &topics);

    network.nodes[slow].sends_batches = true;
    // An empty message makes the session ready, as a drained transport does.
    network.deliver_message(slow, links[0], &[]).unwrap();
    network.run_seconds(2);
    assert!(network.is_synced(links[0]));
    assert_eq!(network.nodes[slow].replica.exported_bytes, 0);
}

#[test]
fn a_relay_pulls_the_most_followed_topics_first() {
    let topics = create_user_topics(100);
    let mut network = Network::new(1);
    let [source, relay] = [(); 2].map(|()| network.add_relay());
    network.fill_topics(source, &topics, 1, 2);
    network.fill_topics(relay, &topics, 1, 1);
    for index in 0..POPULAR_FOLLOWER_COUNT {
        let device = network.add_device(&topics[..if index == 0 { 50 } else { 5 }]);
        network.open_link(device, relay);
    }
    network.run_seconds(1);
    network.open_link(source, relay);
    network.run_seconds(2);
    let replica = &mut network.nodes[relay].replica;
    let mut indexes = Vec::from_iter(0..topics.len());
    indexes.sort_by_key(|index| replica.get_topic_position(&topics[*index]).unwrap());
    assert!(indexes.is_sorted_by_key(|index| (*index >= 5, *index >= 50)));
    network.assert_converged(&[source, relay], &topics);
}

#[test]
fn a_relay_encodes_a_backlog_once_for_all_followers() {
    let topics = create_user_topics(1);
    let mut network = Network::new(1);
    let relay = network.add_relay();
    let devices = [(); 3].map(|()| network.add_device(&topics));
    let reconnect_device = |network: &mut Network, device| {
        let link = network.open_link(device, relay);
        network.run_seconds(2);
        network.close_session(link);
        network.assert_converged(&[relay, device], &topics);
        network.nodes[relay].replica.exported_bytes
    };
    network.fill_topics(relay, &topics, 2, 1);
    for device in devices {
        reconnect_device(&mut network, device);
    }
    // Both outages have the same weight, and several batches.
    for _ in 0..2 {
        network.fill_topics(relay, &topics, 2, 60);
        let has_exported = devices.map(|device| reconnect_device(&mut network, device) > 0);
        assert_eq!(has_exported, [true, false, false]);
    }
}
