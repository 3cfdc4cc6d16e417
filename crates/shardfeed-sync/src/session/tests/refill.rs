//! A relay that starts empty among peers that hold the data.

use std::time::Duration;

use shardfeed_core::{Selection, Subscription, Topic};

use super::create_user_topics;
use super::network::Network;
use crate::session::SessionConfig;

const EMPTY_RELAY: usize = 0;
const SOURCE: usize = 1;

/// Returns an empty relay and an unconnected source with one entry in each of the sorted topics.
fn create_network(is_source_relay: bool) -> (Network, Vec<Topic>) {
    let mut topics = create_user_topics(4_000);
    topics.sort();
    let mut network = Network::new(1);
    network.add_relay();
    if is_source_relay {
        network.add_relay();
        network.fill_topics(SOURCE, &topics, 1, 1);
    } else {
        add_follower(&mut network, &topics);
    }
    (network, topics)
}

fn add_follower(network: &mut Network, topics: &[Topic]) -> usize {
    let device = network.add_device(&[]);
    for &topic in topics {
        let selection = Selection::AllPurposes;
        network.subscribe(device, Subscription { topic, selection });
    }
    network.fill_topics(device, topics, 1, 1);
    device
}

/// Connects one device per 400 `topics`. The devices never send a batch.
fn connect_stalled_devices(network: &mut Network, topics: &[Topic]) {
    for followed in topics.chunks(400) {
        let device = add_follower(network, followed);
        network.nodes[device].sends_batches = false;
        network.open_link(device, EMPTY_RELAY);
    }
    network.run_seconds(1);
}

fn count_pulls(network: &Network) -> usize {
    network.nodes[EMPTY_RELAY]
        .replicator
        .get_counters()
        .pull_count as usize
}

#[track_caller]
fn assert_second_entries(network: &Network, node: usize, topics: &[Topic]) {
    for topic in topics {
        assert_eq!(network.nodes[node].replica.get_sequence(*topic, 0), Some(2));
    }
}

#[test]
fn pulls_from_a_source_that_delivers_nothing_are_limited_in_bytes() {
    let tuning = SessionConfig::default();
    for (is_source_relay, window_bytes) in [
        (false, tuning.slow_message_bytes),
        (true, tuning.pull_window_bytes),
    ] {
        let (mut network, topics) = create_network(is_source_relay);
        network.fill_topics(SOURCE, &topics, 1, 18);
        network.nodes[SOURCE].sends_batches = false;
        network.open_link(SOURCE, EMPTY_RELAY);
        network.run_seconds(30);
        assert_eq!(
            count_pulls(&network),
            window_bytes.div_ceil(20 * tuning.entry_bytes)
        );
    }
}

/// The others offer the honest device's topics first, and further ones of their own.
#[test]
fn an_honest_device_uploads_within_a_bound_whatever_number_of_others_stall_crawl_or_flood() {
    const HONEST_TOPIC_COUNT: usize = 120;
    let tuning = SessionConfig::default();
    let bound =
        tuning.lock_check_interval * (tuning.lenient_check_count + 1) + Duration::from_secs(5);
    for (other_count, behaviour) in [3, 30, 300]
        .into_iter()
        .flat_map(|count| ["stall", "crawl", "flood"].map(|name| (count, name)))
    {
        let topics = create_user_topics((HONEST_TOPIC_COUNT + 60 * other_count) as u32);
        let (honest_topics, other_topics) = topics.split_at(HONEST_TOPIC_COUNT);
        let mut network = Network::new(1);
        network.add_relay();
        let mut others = Vec::new();
        for (index, own_topics) in other_topics.chunks(60).enumerate() {
            let followed = [own_topics, &honest_topics[index % 6 * 20..][..20]].concat();
            let other = add_follower(&mut network, &followed);
            network.nodes[other].sends_batches = behaviour == "flood";
            let link = network.open_link(other, EMPTY_RELAY);
            if behaviour == "crawl" {
                network.set_delay(link, tuning.lock_check_interval / 5);
                network.nodes[other].sends_batches = true;
            }
            others.push((other, own_topics));
        }
        network.run_seconds(5);
        let honest = add_follower(&mut network, honest_topics);
        network.fill_topics(honest, honest_topics, 1, 1);
        network.open_link(honest, EMPTY_RELAY);
        for _ in 0..bound.as_secs() {
            for (other, own_topics) in others.iter().filter(|_| behaviour == "flood") {
                network.fill_topics(*other, &own_topics[..1], 70, 1);
            }
            network.run_seconds(1);
        }
        assert_second_entries(&network, EMPTY_RELAY, honest_topics);
    }
}

/// Connects a follower of `topics` and requires the relay to hold them after 60 s.
#[track_caller]
fn assert_upload_completes(network: &mut Network, topics: &[Topic]) {
    let device = add_follower(network, topics);
    network.open_link(device, EMPTY_RELAY);
    network.run_seconds(60);
    let replica = &network.nodes[EMPTY_RELAY].replica;
    let is_stored = |topic: &&Topic| replica.get_sequence(**topic, 0).is_some();
    assert_eq!(topics.iter().filter(is_stored).count(), topics.len());
}

#[test]
fn stalled_devices_do_not_set_the_upload_rate_of_others() {
    for stalled_count in [10, 200] {
        let topics = create_user_topics(300 + 400 * stalled_count);
        let mut network = Network::new(1);
        network.add_relay();
        connect_stalled_devices(&mut network, &topics[300..]);
        assert_upload_completes(&mut network, &topics[..300]);
    }
}

#[test]
fn pulls_that_wait_for_stalled_followers_do_not_occupy_the_window() {
    let topics = create_user_topics(300);
    let mut network = Network::new(1);
    network.add_relay();
    for _ in 0..100 {
        let stalled = add_follower(&mut network, &topics);
        network.nodes[stalled].sends_batches = false;
        network.open_link(stalled, EMPTY_RELAY);
    }
    network.run_seconds(1);
    assert_upload_completes(&mut network, &topics);
}

#[test]
fn recent_topics_of_a_stalled_device_do_not_starve_backlog() {
    let topics = create_user_topics(8_000);
    let mut network = Network::new(1);
    network.add_relay();
    // A complete selection marks a topic as the device's own user.
    let stalled = network.add_device(&topics[300..]);
    network.fill_topics(stalled, &topics[300..], 1, 1);
    network.nodes[stalled].sends_batches = false;
    network.open_link(stalled, EMPTY_RELAY);
    network.run_seconds(1);
    assert_upload_completes(&mut network, &topics[..300]);
}

#[test]
fn a_device_uploads_its_own_user_and_latest_change_before_the_backlog_of_others() {
    let (mut network, topics) = create_network(true);
    connect_stalled_devices(&mut network, &topics[20..]);
    let device = add_follower(&mut network, &topics[..20]);
    let (own, changed) = (topics[0], topics[10]);
    network.subscribe(device, own.into());
    network.fill_topics(device, &[changed], 1, 1);
    network.open_link(device, EMPTY_RELAY);
    network.run_seconds(1);
    network.assert_converged(&[device, EMPTY_RELAY], &[own, changed]);
}

#[test]
fn the_latest_changes_are_pulled_first() {
    for is_source_relay in [false, true] {
        let (mut network, topics) = create_network(is_source_relay);
        network.fill_topics(SOURCE, &topics[2_000..2_010], 1, 1);
        let link = network.open_link(SOURCE, EMPTY_RELAY);
        network.run_for(Duration::from_millis(500));
        assert_second_entries(&network, EMPTY_RELAY, &topics[2_000..2_010]);
        network.run_seconds(20);
        assert!(network.is_synced(link));
        network.assert_converged(&[SOURCE, EMPTY_RELAY], &topics);
    }
}

#[test]
fn a_topic_with_a_live_entry_overtakes_the_refill() {
    for is_source_relay in [false, true] {
        let (mut network, topics) = create_network(is_source_relay);
        network.open_link(SOURCE, EMPTY_RELAY);
        network.run_for(Duration::from_millis(300));
        network.fill_topics(SOURCE, &topics[..10], 1, 1);
        network.run_for(Duration::from_millis(500));
        assert_second_entries(&network, EMPTY_RELAY, &topics[..10]);
    }
}

#[test]
fn an_outdated_follower_does_not_wait_for_popular_topics() {
    let (mut network, topics) = create_network(true);
    let (changed, popular) = topics.split_at(10);
    let follower = add_follower(&mut network, changed);
    network.open_link(follower, EMPTY_RELAY);
    network.run_seconds(1);
    for _ in 0..16 {
        let device = network.add_device(popular);
        network.open_link(device, EMPTY_RELAY);
    }
    network.fill_topics(SOURCE, changed, 1, 1);
    network.open_link(SOURCE, EMPTY_RELAY);
    network.run_for(Duration::from_millis(1_400));
    assert_second_entries(&network, follower, changed);
}
