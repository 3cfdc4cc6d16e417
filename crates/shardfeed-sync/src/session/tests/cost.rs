//! Bytes on the wire. They are exact for a seed, so the limits do not depend on the machine.

use std::time::Duration;

use shardfeed_core::replica::Replica;
use shardfeed_core::{Hash, Selection, Subscription, Topic};

use super::network::{Network, create_group_topic, create_key};
use super::{create_pair, create_user_topics};
use crate::session::ReplicatorEvent;
use crate::session::pull::queue::STORAGE_BLOCK_TOPICS;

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
fn a_first_connection_names_the_users_that_the_relay_knows_by_short_ids() {
    let topics = create_user_topics(300);
    for (known_count, max_bytes) in [(300, 6_000), (270, 8_000), (0, 30_000)] {
        let mut network = Network::new(1);
        let (relay, device) = (network.add_relay(), network.add_device(&[]));
        for &topic in &topics {
            let selection = Selection::AllPurposes;
            network.subscribe(device, Subscription { topic, selection });
        }
        network.fill_topics(device, &topics, 1, 1);
        network.fill_topics(relay, &topics[..known_count], 1, 1);
        let link = network.open_link(device, relay);
        let byte_count = network.run_seconds(5);
        assert!(byte_count < max_bytes, "{known_count}: {byte_count} bytes");
        network.fill_topics(relay, &topics, 1, 1);
        network.run_seconds(5);
        network.assert_converged(&[device, relay], &topics);

        network.close_session(link);
        network.open_link(device, relay);
        assert!(network.run_seconds(5) <= 48);
    }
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
fn a_relay_pulls_adjacent_topics_of_its_store_together() {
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
    let mut indexes = Vec::from_iter(0..topics.len());
    indexes.sort_by_key(|index| replica.get_topic_position(&topics[*index]).unwrap());
    let mut blocks = Vec::from_iter(
        indexes
            .iter()
            .map(|index| *index as u64 / STORAGE_BLOCK_TOPICS),
    );
    blocks.dedup();
    assert_eq!(
        blocks.len(),
        topics.len().div_ceil(STORAGE_BLOCK_TOPICS as usize)
    );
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
fn a_pull_through_a_relay_waits_for_its_fetch_lease_and_releases_it() {
    let topics = create_user_topics(50);
    let mut network = create_pair(&topics);
    let relay = network.add_relay();
    network.fill_topics(relay, &topics, 3, 2);
    network.nodes[1].grants_fetch_leases = false;
    for (left, right) in [(0, 1), (0, relay), (1, relay)] {
        network.open_link(left, right);
    }
    network.run_seconds(2);
    network.assert_converged(&[relay, 0, 1], &topics);
    assert_eq!(
        network.nodes[1].replicator.get_counters().relay_batch_bytes,
        0
    );
    for node in [0, 1] {
        let request_count = network.count_events(node, |event| {
            matches!(event, ReplicatorEvent::FetchLeaseRequested { .. })
        });
        let release_count = network.count_events(node, |event| {
            matches!(event, ReplicatorEvent::FetchLeaseReleased { .. })
        });
        assert_eq!((request_count, release_count), (topics.len(), topics.len()));
    }
}

#[test]
fn backlog_crosses_idle_relays_without_a_timer() {
    let topics = create_user_topics(3);
    let mut network = create_pair(&topics);
    let [near, far] = [(); 2].map(|()| network.add_relay());
    for (left, right) in [(0, near), (near, far), (1, far)] {
        network.open_link(left, right);
    }
    network.run_seconds(2);
    for topic in &topics {
        // It is too large for a push. Each hop takes an advertisement, a pull and a response.
        network.fill_topics(0, &[*topic], 65, 0);
        network.run_for(3 * Duration::from_millis(50 + 50 + 150));
        network.assert_converged(&[0, 1], &[*topic]);
    }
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
fn a_relay_pulls_followed_topics_first() {
    let topics = create_user_topics(100);
    let mut network = Network::new(1);
    let [source, relay] = [(); 2].map(|()| network.add_relay());
    network.fill_topics(source, &topics, 1, 2);
    network.fill_topics(relay, &topics, 1, 1);
    let device = network.add_device(&topics[..50]);
    network.open_link(device, relay);
    network.run_seconds(1);
    network.open_link(source, relay);
    network.run_seconds(2);
    let replica = &mut network.nodes[relay].replica;
    let mut indexes = Vec::from_iter(0..topics.len());
    indexes.sort_by_key(|index| replica.get_topic_position(&topics[*index]).unwrap());
    assert!(indexes.is_sorted_by_key(|index| *index >= 50));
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

#[test]
fn a_mirror_combines_the_advertisements_of_uploads_above_its_rate() {
    const DEVICE_COUNT: usize = 300;
    let topics = Vec::from_iter((0..30).map(create_group_topic));
    let mut network = Network::new(1);
    let mirror = network.add_relay();
    for &topic in &topics {
        network.subscribe(mirror, topic.into());
    }
    let devices = Vec::from_iter((0..DEVICE_COUNT).map(|_| network.add_device(&topics)));
    for &device in &devices {
        network.open_link(device, mirror);
    }
    network.run_seconds(5);
    // The devices wait for credit.
    for &device in &devices {
        network.nodes[device].grants_fetch_leases = false;
    }
    let first_index = network.messages.len();
    for &topic in &topics {
        // It is too large for a push.
        network.fill_topics(devices[0], &[topic], 65, 1);
        network.run_for(Duration::from_millis(20));
    }
    network.run_seconds(2);
    let message_count = network.messages.len() - first_index;
    assert!(
        message_count < 10 * DEVICE_COUNT,
        "{message_count} messages"
    );
    let is_requested =
        |event: &ReplicatorEvent| matches!(event, ReplicatorEvent::FetchLeaseRequested { .. });
    for &device in &devices[1..] {
        assert_eq!(network.count_events(device, is_requested), topics.len());
    }
}
