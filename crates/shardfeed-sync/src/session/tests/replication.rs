//! What reaches whom.

use std::time::Duration;

use shardfeed_core::replica::{Origin, Replica};
use shardfeed_core::{Hash, Selection, Subscription, Topic, UserId};

use super::network::{Network, create_group_topic, create_key, create_user_topic};
use super::{create_pair, create_user_topics};
use crate::Locality;
use crate::session::ReplicatorEvent;

#[test]
fn strangers_exchange_backlogs_in_both_directions() {
    let topics = [create_user_topic(0), create_group_topic(1)];
    let mut network = create_pair(&topics);
    network.fill_topics(0, &topics, 40, 30);
    network.nodes[1].replica.append_entries(topics[0], 99, 2);
    network.nodes[1].replica.append_entries(topics[1], 3, 31);
    let link = network.open_link(0, 1);
    while !network
        .nodes
        .iter()
        .any(|node| node.replicator.is_synced(link))
    {
        network.run_for(Duration::from_millis(1));
    }
    network.assert_converged(&[0, 1], &topics);
    assert_eq!(
        network.nodes[0].replica.get_sequence(topics[0], 99),
        Some(2)
    );
    assert_eq!(
        network.nodes[0].replica.get_sequence(topics[1], 3),
        Some(31)
    );
}

#[test]
fn peers_exchange_only_the_purposes_that_both_select() {
    let topic = create_user_topic(0);
    let mut network = create_pair(&[]);
    for (node, purposes) in [(0, ["0", "1"]), (1, ["1", "2"])] {
        network.subscribe(
            node,
            Subscription {
                topic,
                selection: Selection::Purposes(purposes.map(String::from).into()),
            },
        );
    }
    network.fill_topics(0, &[topic], 3, 1);
    let link = network.open_link(0, 1);
    network.run_seconds(1);
    assert!(network.is_synced(link));
    assert_eq!(
        [0, 1, 2].map(|log| network.nodes[1].replica.get_sequence(topic, log)),
        [None, Some(1), None]
    );
    let is_covering = |event: &ReplicatorEvent| {
        matches!(
            event,
            ReplicatorEvent::Shared {
                is_shared: true,
                ..
            } | ReplicatorEvent::TopicSynced { .. }
        )
    };
    assert_eq!(network.count_events(1, is_covering), 0);
}

#[test]
fn a_group_reaches_only_holders_of_its_current_key() {
    let topic = create_group_topic(7);
    let mut network = create_pair(&[topic]);
    let relay = network.add_relay();
    network.fill_topics(0, &[topic], 1, 1);
    network.open_link(0, 1);
    network.open_link(0, relay);
    network.run_seconds(1);

    network.nodes[0]
        .replicator
        .subscribe(network.now, topic.into(), Some(create_key(8)));
    network.fill_topics(0, &[topic], 1, 1);
    network.run_seconds(60);
    assert_eq!(
        [1, relay].map(|node| network.nodes[node].replica.get_sequence(topic, 0)),
        [Some(1), None]
    );
    assert!(
        !network
            .messages
            .concat()
            .windows(32)
            .any(|window| window == [7; 32]),
        "the group id was sent"
    );

    network.nodes[1]
        .replicator
        .subscribe(network.now, topic.into(), Some(create_key(8)));
    network.run_seconds(1);
    assert_eq!(network.nodes[1].replica.get_sequence(topic, 0), Some(2));
}

#[test]
fn the_number_of_groups_is_padded() {
    let byte_counts = [1, 20, 32].map(|group_count| {
        let mut network = Network::new(1);
        let device =
            network.add_device(&(0..group_count).map(create_group_topic).collect::<Vec<_>>());
        let relay = network.add_relay();
        network.open_link(device, relay);
        network.run_seconds(1)
    });
    assert_eq!(byte_counts, [byte_counts[0]; 3]);
}

#[test]
fn a_live_entry_crosses_relays_without_a_round_trip() {
    let topic = create_user_topic(0);
    let mut network = create_pair(&[topic]);
    let path = [0, network.add_relay(), network.add_relay(), 1];
    for hop in path.windows(2) {
        network.open_link(hop[0], hop[1]);
    }
    network.run_seconds(1);
    network.fill_topics(0, &[topic], 1, 1);
    network.run_for(Duration::from_millis(150));
    assert_eq!(network.nodes[1].replica.get_sequence(topic, 0), Some(1));
}

#[test]
fn an_inbox_overtakes_the_backlog() {
    let topics = create_user_topics(200);
    let inbox = Topic::Inbox(UserId([1; 32]));
    let mut network = Network::new(1);
    let (device, relay) = (network.add_device(&topics), network.add_relay());
    network.nodes[relay].sends_batches = false;
    network.fill_topics(relay, &topics, 1, 1);
    network.fill_topics(relay, &[inbox], 1, 1);
    network.open_link(device, relay);
    network.run_seconds(1);
    network.subscribe(device, inbox.into());
    network.run_seconds(1);
    assert_eq!(
        network.nodes[device].replica.get_sequence(inbox, 0),
        Some(1)
    );
}

#[test]
fn relays_exchange_every_public_topic() {
    let topics = create_user_topics(3_000);
    let mut network = Network::new(1);
    let relays = [network.add_relay(), network.add_relay()];
    network.fill_topics(0, &topics[..2_000], 1, 1);
    network.fill_topics(1, &topics[900..], 1, 1);
    let link = network.open_link(0, 1);
    network.run_seconds(5);
    assert!(network.is_synced(link));
    network.assert_converged(&relays, &topics);
}

#[test]
fn the_audit_refills_a_peer_that_was_rolled_back() {
    for rolled_back in [0, 1] {
        let topics = create_user_topics(20);
        let mut network = create_pair(&topics);
        let link = network.open_link(0, 1);
        network.run_seconds(1);
        let backup = network.nodes[rolled_back].replica.clone();
        network.fill_topics(0, &topics[..3], 2, 2);
        network.run_seconds(1);
        network.close_session(link);
        network.nodes[rolled_back].replica = backup;
        network.open_link(0, 1);
        network.run_seconds(1);
        assert_eq!(
            network.nodes[rolled_back]
                .replica
                .get_sequence(topics[2], 1),
            Some(2)
        );
    }
}

#[test]
fn forks_are_resolved_by_an_exact_pull() {
    for lengths in [[3, 3], [3, 5], [5, 3]] {
        let topic = create_user_topic(0);
        let mut network = create_pair(&[topic]);
        for (node, length) in lengths.into_iter().enumerate() {
            network.fill_topics(node, &[topic], 100, 1);
            network.nodes[node]
                .replica
                .set_head(topic, 100, node as u8, length, Origin::Local);
        }
        let link = network.open_link(0, 1);
        network.run_seconds(1);
        network.assert_converged(&[0, 1], &[topic]);
        assert!(network.is_synced(link));
    }
}

#[test]
fn a_circuit_syncs_both_ways_and_finishes_at_both_ends() {
    for entry_counts in [[0, 0], [0, 500], [500, 0], [3, 500], [4, 4]] {
        let topic = create_group_topic(1);
        let mut network = create_pair(&[topic]);
        for (node, entry_count) in entry_counts.into_iter().enumerate() {
            network.fill_topics(node, &[topic], 50, 1);
            network.nodes[node]
                .replica
                .append_entries(topic, node as u32, entry_count);
        }
        network.open_circuit(0, 1, topic);
        network.run_seconds(2);
        network.assert_converged(&[0, 1], &[topic]);
        for node in [0, 1] {
            assert_eq!(
                network.count_events(node, |event| matches!(
                    event,
                    ReplicatorEvent::CircuitFinished(_)
                )),
                1
            );
            assert!(
                network.count_events(node, |event| matches!(
                    event,
                    ReplicatorEvent::TopicSynced { .. }
                )) > 0
            );
        }
    }
}

#[test]
fn a_circuit_passes_on_backlog_that_arrives_during_its_response() {
    // Only a joiner, which lacks many logs, gets the backlog without a second pull.
    for (log_count, expected_pull_count) in [(5, 2), (50, 1)] {
        let topic = create_group_topic(1);
        let mut network = create_pair(&[topic]);
        let joiner = network.add_device(&[topic]);
        network.fill_topics(0, &[topic], 2 * log_count, 1);
        network.fill_topics(1, &[topic], log_count, 1);
        network.nodes[1].sends_batches = false;
        network.open_circuit(joiner, 1, topic);
        network.run_seconds(1);
        // The response resumes with the commit of the backlog.
        network.nodes[1].sends_batches = true;
        network.open_circuit(1, 0, topic);
        network.run_seconds(3);
        network.assert_converged(&[0, 1, joiner], &[topic]);
        let counters = network.nodes[joiner].replicator.get_counters();
        assert_eq!(counters.pull_count, expected_pull_count);
    }
}

#[test]
fn peer_stored_is_reported_only_for_stored_entries() {
    for refuses_imports in [false, true] {
        let topic = create_user_topic(0);
        let mut network = create_pair(&[topic]);
        network.nodes[1].replica.refuses_imports = refuses_imports;
        network.fill_topics(0, &[topic], 1, 1);
        network.open_link(0, 1);
        for _ in 0..2 {
            network.run_seconds(1);
            let expected = network.nodes[0].replica.get_cursor().position;
            let report_count = network.count_events(0, |event| matches!(event, ReplicatorEvent::PeerStored { position, .. } if *position == expected));
            assert_eq!(report_count > 0, !refuses_imports);
            assert_eq!(
                network.run_seconds(60),
                0,
                "the session did not become idle"
            );
            network.fill_topics(0, &[topic], 1, 1);
        }
    }
}

#[test]
fn refused_entries_are_pulled_again_on_request() {
    let topics = create_user_topics(2);
    let mut network = create_pair(&topics);
    network.nodes[1].replica.refuses_imports = true;
    network.fill_topics(0, &topics, 1, 1);
    network.open_link(0, 1);
    network.run_seconds(1);
    network.nodes[1].replica.refuses_imports = false;
    let node = &mut network.nodes[1];
    node.replicator
        .retry_refused(network.now, &mut node.replica);
    network.run_seconds(1);
    network.assert_converged(&[0, 1], &topics);
}

#[test]
fn one_end_reports_a_service_mismatch_until_the_digests_match() {
    let mut network = create_pair(&[]);
    let set_digest = |network: &mut Network, node: usize, digest: u8| {
        network.nodes[node]
            .replicator
            .set_service(network.now, create_key(1), Hash([digest; 32]))
    };
    let count_mismatches = |network: &mut Network, seconds: u64| {
        network
            .nodes
            .iter_mut()
            .for_each(|node| node.events.clear());
        network.run_seconds(seconds);
        let counts = [0, 1].map(|node| {
            network.count_events(node, |event| {
                matches!(event, ReplicatorEvent::ServiceMismatch { .. })
            })
        });
        assert!(counts.contains(&0), "both ends reported a mismatch");
        counts[0] + counts[1]
    };
    set_digest(&mut network, 0, 1);
    set_digest(&mut network, 1, 1);
    let link = network.open_link(0, 1);
    assert_eq!(count_mismatches(&mut network, 1), 0);
    for node in [0, 1] {
        set_digest(&mut network, node, 2 + node as u8);
        assert_eq!(count_mismatches(&mut network, 1), 1);
        assert!(
            count_mismatches(&mut network, 15) > 0,
            "the mismatch was not retried"
        );
        set_digest(&mut network, 1 - node, 2 + node as u8);
        assert_eq!(count_mismatches(&mut network, 60), 0);
    }
    network.close_session(link);
    set_digest(&mut network, 0, 9);
    network.open_link(1, 0);
    assert_eq!(count_mismatches(&mut network, 1), 1);
}

#[test]
fn empty_device_pulls_recently_active_topics_first() {
    let topics = create_user_topics(300);
    let mut network = Network::new(1);
    let (relay, device) = (network.add_relay(), network.add_device(&topics));
    network.fill_topics(relay, &topics, 1, 3);
    network.open_link(device, relay);
    network.run_seconds(30);
    network.assert_converged(&[relay, device], &topics);
    let replica = &mut network.nodes[device].replica;
    let arrival_positions: Vec<_> = topics
        .iter()
        .rev()
        .map(|topic| replica.get_topic_position(topic).unwrap())
        .collect();
    assert!(arrival_positions.is_sorted(), "{arrival_positions:?}");
}

#[test]
fn a_follow_that_replaces_another_invalidates_the_cached_tags() {
    let topics = create_user_topics(2);
    let mut network = create_pair(&topics[..1]);
    network.fill_topics(0, &topics, 1, 1);
    network.open_link(0, 1);
    network.run_seconds(1);
    for node in [0, 1] {
        network.nodes[node]
            .replicator
            .unsubscribe(network.now, &topics[0]);
        network.subscribe(node, topics[1].into());
    }
    network.run_seconds(1);
    network.assert_converged(&[0, 1], &topics[1..]);
}

/// A node with a full disk may drop the event, and relies on this when it reopens its links.
#[test]
fn a_reconnection_reports_unchanged_topics_as_synced_again() {
    let topics = [create_user_topic(0), create_group_topic(1)];
    let mut network = create_pair(&topics);
    network.fill_topics(0, &topics, 2, 3);
    for connection_index in 0..3 {
        network.nodes[1].events.clear();
        let link = network.open_link(1, 0);
        network.run_seconds(100);
        for expected in topics {
            let event_count = network.count_events(1, |event| {
                matches!(event, ReplicatorEvent::TopicSynced { topic, .. } if *topic == expected)
            });
            assert_ne!(event_count, 0, "connection {connection_index}");
        }
        network.close_session(link);
    }
}

#[test]
fn a_pull_on_a_direct_link_needs_a_fetch_lease_only_if_the_link_is_remote() {
    for (locality, expected_count) in [(Locality::Local, 0), (Locality::Remote, 1)] {
        let topics = create_user_topics(1);
        let mut network = create_pair(&topics);
        network.fill_topics(0, &topics, 3, 20);
        network.link_locality = locality;
        network.open_link(0, 1);
        network.run_seconds(2);
        network.assert_converged(&[0, 1], &topics);
        let request_count = network.count_events(1, |event| {
            matches!(event, ReplicatorEvent::FetchLeaseRequested { .. })
        });
        assert_eq!(request_count, expected_count, "{locality:?}");
    }
}
