//! Relays that refuse data, and links that drop before a batch has arrived.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::UserId;
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE, StorageLimits};
use shardfeed_node::engine::PeerStatus;
use shardfeed_node::testing::{Network, NodeIndex, PathConditions};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn publish_posts(
    network: &mut Network,
    node: NodeIndex,
    post_count: usize,
    text_bytes: usize,
) {
    let content = json!({"text": "a".repeat(text_bytes)});
    let posts = vec![NewEntry::new(Audience::Public(POSTS_PURPOSE.into()), &content); post_count];
    network
        .call(node, |app| app.publish_entries(&posts))
        .unwrap();
}

pub(crate) fn get_user_id(network: &mut Network, node: NodeIndex) -> UserId {
    network.call(node, |app| Ok(app.get_user_id())).unwrap()
}

pub(crate) fn follow_user(network: &mut Network, follower: NodeIndex, author: NodeIndex) {
    let author_id = get_user_id(network, author);
    network
        .call(follower, |app| app.follow_user(author_id, None))
        .unwrap();
}

pub(crate) fn set_limits(
    network: &mut Network,
    node: NodeIndex,
    update: impl FnOnce(&mut StorageLimits),
) {
    let mut limits = StorageLimits::default();
    update(&mut limits);
    network
        .call(node, |app| app.set_storage_limits(limits))
        .unwrap();
}

pub(crate) fn count_author_bytes(network: &mut Network, node: NodeIndex, author: NodeIndex) -> u64 {
    let author_id = get_user_id(network, author);
    network
        .get_store(node)
        .get_author_usage(&author_id)
        .unwrap()
        .stored_bytes
}

#[track_caller]
pub(crate) fn wait_for_bytes(
    network: &mut Network,
    node: NodeIndex,
    author: NodeIndex,
    byte_count: u64,
) {
    let has_bytes = |network: &mut Network| count_author_bytes(network, node, author) >= byte_count;
    assert!(network.run_until(DELIVERY_TIMEOUT, has_bytes));
}

pub(crate) fn get_first_peer(network: &Network, node: NodeIndex) -> PeerStatus {
    network.get_engine(node).list_peers().remove(0)
}

/// The root of the forwarding tree depends on the seed.
#[test]
fn posts_pass_a_relay_that_does_not_admit_their_author() {
    for seed in 0..12 {
        let mut network = Network::new(seed);
        let [private_relay, open_relay] = [(); 2].map(|()| network.add_relay());
        let [author, follower, forwarder] = [(); 3].map(|()| network.add_device());
        set_limits(&mut network, private_relay, |limits| {
            limits.admitted_only = Some(true)
        });
        let (author_relay, follower_relay) = match seed % 3 {
            0 => (private_relay, open_relay),
            1 => (open_relay, private_relay),
            _ => (private_relay, private_relay),
        };
        for (dialler, listener) in [
            (private_relay, open_relay),
            (open_relay, private_relay),
            (author, author_relay),
            (follower, follower_relay),
            (forwarder, follower_relay),
            (author, forwarder),
        ] {
            network.connect(dialler, listener);
        }
        follow_user(&mut network, follower, author);
        for post_count in 1..=2 {
            network.run_for(Duration::from_secs(10));
            publish_posts(&mut network, author, 1, 20_000);
            wait_for_bytes(&mut network, follower, author, post_count * 20_000);
        }
        assert_eq!(count_author_bytes(&mut network, private_relay, author), 0);
    }
}

#[test]
fn refused_data_is_not_downloaded_and_arrives_once_the_limit_is_lifted() {
    let refusals: [fn(&mut StorageLimits); 2] = [
        |limits| limits.admitted_only = Some(true),
        |limits| limits.author_bytes_max = Some(1),
    ];
    for (refuse, has_earlier_post) in refusals
        .into_iter()
        .flat_map(|refuse| [(refuse, false), (refuse, true)])
    {
        let mut network = Network::new(1);
        let [relay, neighbour] = [(); 2].map(|()| network.add_relay());
        let author = network.add_device();
        network.connect(author, neighbour);
        if has_earlier_post {
            network.connect(relay, neighbour);
            publish_posts(&mut network, author, 1, 1_000);
            wait_for_bytes(&mut network, relay, author, 1_000);
            network.disconnect(relay, neighbour);
        }
        set_limits(&mut network, relay, refuse);
        publish_posts(&mut network, author, 400, 5_000);
        network.run_for(Duration::from_secs(10));
        // The first connection may fill the quota.
        for connection_index in 0..3 {
            let initial_bytes = network.get_engine(relay).get_traffic().bytes_received;
            network.connect(relay, neighbour);
            network.run_for(Duration::from_secs(10));
            publish_posts(&mut network, author, 1, 10_000);
            network.run_for(Duration::from_secs(10));
            let byte_count = network.get_engine(relay).get_traffic().bytes_received - initial_bytes;
            assert!(
                connection_index == 0 || byte_count < 5_000,
                "{byte_count} bytes"
            );
            if connection_index < 2 {
                network.disconnect(relay, neighbour);
            }
        }
        set_limits(&mut network, relay, |limits| {
            (limits.admitted_only, limits.author_bytes_max) = (Some(false), Some(1 << 30));
        });
        wait_for_bytes(&mut network, relay, author, 2_030_000);
    }
}

#[test]
fn both_ends_report_a_refusal_until_it_ends() {
    let mut network = Network::new(1);
    let (relay, author) = (network.add_relay(), network.add_device());
    network.connect(author, relay);
    publish_posts(&mut network, author, 1, 1_000);
    wait_for_bytes(&mut network, relay, author, 1_000);
    for (author_bytes_max, expected_count) in [(1, 1), (1 << 30, 0)] {
        set_limits(&mut network, relay, |limits| {
            limits.author_bytes_max = Some(author_bytes_max)
        });
        publish_posts(&mut network, author, 1, 1_000);
        network.run_for(Duration::from_secs(5));
        let [at_author, at_relay] = [author, relay].map(|node| get_first_peer(&network, node));
        assert_eq!(at_author.refused_by_peer.author_quota, expected_count);
        assert_eq!(at_relay.refused_from_peer, at_author.refused_by_peer);
        assert_eq!(
            [at_author.synced, at_relay.synced],
            [expected_count == 0; 2]
        );
    }
}

#[test]
fn a_slow_link_that_keeps_dropping_delivers_runs_longer_than_a_connection() {
    for (author_count, post_count, text_bytes) in [(1, 500, 200), (3, 1, 60_000)] {
        let mut network = Network::new(1);
        let (relay, reader) = (network.add_relay(), network.add_device());
        let authors = Vec::from_iter((0..author_count).map(|_| network.add_device()));
        for &author in &authors {
            publish_posts(&mut network, author, post_count, text_bytes);
            network.connect(author, relay);
            follow_user(&mut network, reader, author);
        }
        network.run_for(Duration::from_secs(10));
        let conditions = PathConditions {
            delay: Duration::from_millis(300),
            jitter: Duration::ZERO,
            bytes_per_second: 8_000,
        };
        network.set_conditions(reader, relay, conditions);
        // A connection carries about 20 kB.
        for _ in 0..20 {
            network.connect(reader, relay);
            network.run_for(Duration::from_secs(6));
            network.disconnect(reader, relay);
            network.run_for(Duration::from_secs(10));
        }
        for author in authors {
            assert!(
                count_author_bytes(&mut network, reader, author)
                    >= (post_count * text_bytes) as u64
            );
        }
    }
}

#[test]
fn a_prefetch_of_another_batch_does_not_stop_a_link_that_keeps_dropping() {
    let mut network = Network::new(1);
    let [first_relay, second_relay] = [(); 2].map(|()| network.add_relay());
    let author = network.add_device();
    for (dialler, listener, bytes_per_second) in [
        (second_relay, first_relay, 125_000),
        (author, first_relay, 8_000),
        (author, second_relay, 3_000),
    ] {
        let conditions = PathConditions {
            delay: Duration::from_millis(300),
            jitter: Duration::ZERO,
            bytes_per_second,
        };
        network.set_conditions(dialler, listener, conditions);
    }
    network.connect(second_relay, first_relay);
    let run_connection = |network: &mut Network, relay, duration_s| {
        network.connect(author, relay);
        network.run_for(Duration::from_secs(duration_s));
        network.disconnect(author, relay);
        network.run_for(Duration::from_secs(10));
    };
    publish_posts(&mut network, author, 1, 60_000);
    run_connection(&mut network, first_relay, 5);
    let byte_count = network
        .get_engine(second_relay)
        .get_traffic()
        .bytes_received;
    assert!(byte_count > 16_000, "{byte_count} bytes were prefetched");
    assert!(count_author_bytes(&mut network, second_relay, author) < 60_000);
    // The batch now starts with another run.
    let like = json!({"text": "b".repeat(60_000)});
    let entry = NewEntry::new(Audience::Public("likes".into()), &like);
    publish_posts(&mut network, author, 1, 100);
    network
        .call(author, |app| app.publish_entry(&entry))
        .unwrap();
    // A connection carries under 16 KiB, which is too little to replace the prefetch.
    for _ in 0..30 {
        run_connection(&mut network, second_relay, 5);
    }
    assert!(count_author_bytes(&mut network, second_relay, author) >= 120_000);
}
