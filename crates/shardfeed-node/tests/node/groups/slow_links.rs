//! Backlogs that a slow path carries within the delivery timeout only if they cross it once.

mod live_entries;
mod long_backlogs;
mod mass_return;
mod priorities;
mod short_returns;

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;
use shardfeed_core::SeededRng;
use shardfeed_node::app::feed::{Audience, NewEntry, POSTS_PURPOSE};
use shardfeed_node::testing::{Network, NodeIndex, PathConditions};

use super::fixture::{DELIVERY_TIMEOUT, Fixture};
use super::paths::{SETTLING_DURATION, connect_pairs, create_group};
use crate::refusals::{count_author_bytes, follow_user, publish_posts, wait_for_bytes};

const SLOW_PATH: PathConditions = PathConditions {
    delay: Duration::from_millis(150),
    jitter: Duration::ZERO,
    bytes_per_second: 8_000,
};

/// Creates `entry_count` entries of `text_bytes` random characters.
fn create_entries(audience: Audience, entry_count: usize, text_bytes: usize) -> Vec<NewEntry> {
    let mut rng = SeededRng::seed_from_u64(1);
    let texts = (0..entry_count).map(|_| Alphanumeric.sample_string(&mut rng, text_bytes));
    texts
        .map(|text| NewEntry::new(audience.clone(), &json!({"text": text})))
        .collect()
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
    for entry in create_entries(audience, 150, 1_000) {
        network
            .call(author, |app| app.publish_entry(&entry))
            .unwrap();
    }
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
        let entries = create_entries(audience, 1, 120_000);
        fixture.call(phones[0], |app, _| app.publish_entries(&entries));
        fixture.wait_for_value((seed, 1), |fixture| {
            (seed, fixture.count_ciphertexts(phones[6]))
        });
    }
}

/// Returns a network with an author, `relay_count` relays and a follower on a chain of slow links, and those nodes.
fn create_relay_chain(relay_count: usize) -> (Network, Vec<NodeIndex>) {
    let mut network = Network::new(1);
    let (author, reader) = (network.add_device(), network.add_device());
    let relays = Vec::from_iter((0..relay_count).map(|_| network.add_relay()));
    let nodes = [&[author], &relays[..], &[reader]].concat();
    for pair in nodes.windows(2) {
        network.set_conditions(pair[0], pair[1], SLOW_PATH);
        match pair[0] == author {
            true => network.connect(author, pair[1]),
            false => network.connect(pair[1], pair[0]),
        }
    }
    follow_user(&mut network, reader, author);
    network.run_for(DELIVERY_TIMEOUT);
    (network, nodes)
}

fn publish_large_post(network: &mut Network, author: NodeIndex) {
    let posts = create_entries(Audience::Public(POSTS_PURPOSE.into()), 1, 120_000);
    (network.call(author, |app| app.publish_entries(&posts))).unwrap();
}

/// The first post also creates its log. Each link carries a post about once.
#[test]
fn large_posts_cross_four_relays_on_slow_links() {
    let (mut network, nodes) = create_relay_chain(4);
    let (author, reader) = (nodes[0], nodes[5]);
    for post_count in 1..=3 {
        publish_large_post(&mut network, author);
        wait_for_bytes(&mut network, reader, author, post_count * 120_000);
    }
    for node in nodes {
        let byte_count = network.get_engine(node).get_traffic().bytes_received;
        assert!(byte_count < 3 * 160_000, "{byte_count} bytes");
    }
}

#[test]
fn a_ring_of_relays_stores_and_circulates_nothing_of_an_interrupted_post() {
    let (mut network, nodes) = create_relay_chain(4);
    let (author, relays, reader) = (nodes[0], &nodes[1..5], nodes[5]);
    network.set_conditions(relays[0], relays[3], SLOW_PATH);
    network.connect(relays[0], relays[3]);
    network.run_for(SETTLING_DURATION);
    let list_byte_counts = |network: &Network| {
        let engines = relays.iter().map(|relay| network.get_engine(*relay));
        Vec::from_iter(engines.map(|engine| engine.get_traffic().bytes_received))
    };
    let initial_counts = list_byte_counts(&network);
    publish_large_post(&mut network, author);
    network.run_for(Duration::from_secs(4));
    // The bytes that the author has already written still arrive.
    network.disconnect(author, relays[0]);
    network.run_for(3 * DELIVERY_TIMEOUT);
    let final_counts = list_byte_counts(&network);
    for (index, &relay) in relays.iter().enumerate() {
        assert!(
            (30_000..120_000).contains(&(final_counts[index] - initial_counts[index])),
            "{initial_counts:?} bytes before, {final_counts:?} after"
        );
        assert!(count_author_bytes(&mut network, relay, author) < 10_000);
    }
    network.set_conditions(author, relays[1], SLOW_PATH);
    network.connect(author, relays[1]);
    wait_for_bytes(&mut network, reader, author, 120_000);
}

#[test]
fn forwarded_follows_cross_a_slow_link_once() {
    let mut network = Network::new(1);
    let relay = network.add_relay();
    let pairs = [(); 4].map(|()| (network.add_device(), network.add_device()));
    let authors = [(); 28].map(|()| network.add_device());
    let posts = create_entries(Audience::Public(POSTS_PURPOSE.into()), 80, 400);
    for author in authors {
        network
            .call(author, |app| app.publish_entries(&posts))
            .unwrap();
        network.connect(author, relay);
        for (reader, _) in pairs {
            follow_user(&mut network, reader, author);
        }
    }
    let conditions = PathConditions {
        delay: Duration::from_millis(100),
        bytes_per_second: 32_000,
        ..SLOW_PATH
    };
    for (_, neighbour) in pairs {
        network.set_conditions(neighbour, relay, conditions);
        network.connect(neighbour, relay);
    }
    network.run_for(SETTLING_DURATION);
    connect_pairs(&mut network, &pairs);
    network.run_for(DELIVERY_TIMEOUT);
    for (reader, _) in pairs {
        let byte_count = network.get_engine(reader).get_traffic().bytes_received;
        assert!(byte_count < 1_400_000, "{byte_count} bytes");
        for author in authors {
            assert!(count_author_bytes(&mut network, reader, author) >= 80 * 400);
        }
    }
}

/// Gives the second of `member_count` members `entry_count` messages of 1 kB that only it can pass on,
/// and starts its slow link. Returns the hub and the members.
fn start_slow_delta(
    add_hub: fn(&mut Network) -> NodeIndex,
    member_count: usize,
    entry_count: usize,
    bytes_per_second: u64,
) -> (Fixture, NodeIndex, Vec<NodeIndex>) {
    let mut network = Network::new(1);
    let hub = add_hub(&mut network);
    let members = Vec::from_iter((0..member_count).map(|_| network.add_device()));
    members
        .iter()
        .for_each(|member| network.connect(*member, hub));
    let (mut fixture, author, source) =
        (create_group(network, &members, &[]), members[0], members[1]);
    let (network, audience) = (&mut fixture.network, Audience::Group(fixture.group_id));
    network.disconnect(author, hub);
    network.disconnect(source, hub);
    for entry in create_entries(audience, entry_count, 1_000) {
        network
            .call(author, |app| app.publish_entry(&entry))
            .unwrap();
    }
    network.connect(author, source);
    network.run_for(Duration::from_millis(1500));
    network.stop_node(author);
    network.set_conditions(
        source,
        hub,
        PathConditions {
            bytes_per_second,
            ..SLOW_PATH
        },
    );
    network.connect(source, hub);
    (fixture, hub, members)
}

/// The second delta outlasts its timeout, and a repair takes over.
#[test]
fn a_delta_crosses_a_slow_link_once() {
    for (member_count, entry_count, bytes_per_second) in [(6, 300, 8_000), (3, 440, 5_000)] {
        let (mut fixture, _, members) = start_slow_delta(
            Network::add_relay,
            member_count,
            entry_count,
            bytes_per_second,
        );
        let count_bytes =
            |network: &Network| network.get_engine(members[1]).get_traffic().bytes_sent;
        let initial_bytes = count_bytes(&fixture.network);
        fixture.network.run_for(3 * DELIVERY_TIMEOUT);
        let bytes_per_entry = (count_bytes(&fixture.network) - initial_bytes) / entry_count as u64;
        assert!(
            bytes_per_entry < 1_300,
            "{bytes_per_entry} bytes for each of {entry_count} entries"
        );
        for &member in &members[1..] {
            assert_eq!(fixture.count_ciphertexts(member), entry_count as u64);
        }
    }
}

#[test]
fn a_post_passes_a_backlog_on_a_slow_link() {
    let (mut fixture, hub, members) = start_slow_delta(Network::add_device, 3, 440, 8_000);
    let (network, source) = (&mut fixture.network, members[1]);
    follow_user(network, hub, source);
    network.run_for(SETTLING_DURATION);
    for _ in 0..4 {
        let initial_bytes = count_author_bytes(network, hub, source);
        publish_posts(network, source, 1, 10);
        let is_stored =
            |network: &mut Network| count_author_bytes(network, hub, source) > initial_bytes;
        assert!(network.run_until(Duration::from_secs(3), is_stored));
    }
}
