//! Backlogs that a slow path carries within the delivery timeout only if they cross it once.

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;
use shardfeed_core::SeededRng;
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE};
use shardfeed_node::testing::{Network, NodeIndex, PathConditions};

use super::fixture::DELIVERY_TIMEOUT;
use super::paths::{SETTLING_DURATION, connect_pairs, create_group};
use crate::refusals::{count_author_bytes, follow_user};

const SLOW_PATH: PathConditions = PathConditions {
    delay: Duration::from_millis(150),
    jitter: Duration::ZERO,
    bytes_per_second: 8_000,
};

/// Publishes `entry_count` entries of `text_bytes` random characters, each in its own commit.
fn publish_random_texts(
    network: &mut Network,
    node: NodeIndex,
    audience: &Audience,
    entry_count: usize,
    text_bytes: usize,
) {
    let mut rng = SeededRng::seed_from_u64(node.0 as u64);
    for _ in 0..entry_count {
        let content = json!({"text": Alphanumeric.sample_string(&mut rng, text_bytes)});
        let entry = NewEntry::new(audience.clone(), &content);
        network.call(node, |app| app.publish_entry(&entry)).unwrap();
    }
}

#[test]
fn offline_writes_cross_a_slow_link_once() {
    let mut network = Network::new(1);
    let relay = network.add_relay();
    let members = [(); 5].map(|()| network.add_device());
    connect_pairs(&mut network, &members.map(|member| (member, relay)));
    let (mut fixture, author) = (create_group(network, &members, &[]), members[4]);
    let (network, audience) = (&mut fixture.network, Audience::Group(fixture.group_id));
    network.disconnect(author, relay);
    network.set_conditions(author, relay, SLOW_PATH);
    publish_random_texts(network, author, &audience, 150, 1_000);
    network.run_for(SETTLING_DURATION);
    let initial_bytes = network.get_engine(author).get_traffic().bytes_sent;
    network.connect(author, relay);
    network.run_for(DELIVERY_TIMEOUT);
    let byte_count = network.get_engine(author).get_traffic().bytes_sent - initial_bytes;
    assert!(byte_count < 220_000, "{byte_count} bytes");
    for member in members {
        assert_eq!(fixture.count_ciphertexts(member), 150);
    }
}

#[test]
fn a_large_message_crosses_six_slow_links() {
    for seed in 0..6 {
        let mut network = Network::new(seed);
        let phones = [(); 7].map(|()| network.add_device());
        for pair in phones.windows(2) {
            network.connect(pair[0], pair[1]);
            network.set_conditions(pair[0], pair[1], SLOW_PATH);
        }
        let mut fixture = create_group(network, &[phones[0], phones[6]], &[]);
        let audience = Audience::Group(fixture.group_id);
        publish_random_texts(&mut fixture.network, phones[0], &audience, 1, 120_000);
        fixture.wait_for_value((seed, 1), |fixture| {
            (seed, fixture.count_ciphertexts(phones[6]))
        });
    }
}

#[test]
fn forwarded_follows_cross_a_slow_link_once() {
    let mut network = Network::new(1);
    let relay = network.add_relay();
    let [neighbour, reader] = [(); 2].map(|()| network.add_device());
    let authors = [(); 28].map(|()| network.add_device());
    let audience = Audience::Public(POSTS_PURPOSE.into());
    for author in authors {
        publish_random_texts(&mut network, author, &audience, 80, 400);
        network.connect(author, relay);
        follow_user(&mut network, reader, author);
    }
    let conditions = PathConditions {
        delay: Duration::from_millis(100),
        bytes_per_second: 32_000,
        ..SLOW_PATH
    };
    network.set_conditions(neighbour, relay, conditions);
    network.connect(neighbour, relay);
    network.run_for(SETTLING_DURATION);
    network.connect(reader, neighbour);
    network.run_for(DELIVERY_TIMEOUT);
    let byte_count = network.get_engine(reader).get_traffic().bytes_received;
    assert!(byte_count < 1_400_000, "{byte_count} bytes");
    for author in authors {
        assert!(count_author_bytes(&mut network, reader, author) >= 80 * 400);
    }
}
