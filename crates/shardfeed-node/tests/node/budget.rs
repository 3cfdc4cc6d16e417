//! Nodes whose `store_bytes_max` is smaller than the data that they are offered.

use std::time::Duration;

use shardfeed_core::Topic;
use shardfeed_node::app::feed::*;
use shardfeed_node::testing::{Network, NodeIndex};

use crate::refusals::{
    count_author_bytes, follow_user, get_first_peer, get_user_id, publish_posts, set_limits,
    wait_for_bytes,
};

const BUDGET_BYTES: u64 = 2_000_000;
const POST_BYTES: u64 = 50_000;
const SYNC_DURATION: Duration = Duration::from_secs(20);

fn set_budget(network: &mut Network, node: NodeIndex, budget_bytes: u64) {
    set_limits(network, node, |limits| {
        limits.store_bytes_max = Some(budget_bytes)
    });
    network.run_for(SYNC_DURATION);
}

fn create_network(seed: u64) -> (Network, NodeIndex) {
    let mut network = Network::new(seed);
    let relay = network.add_relay();
    set_budget(&mut network, relay, BUDGET_BYTES);
    (network, relay)
}

fn publish_bytes(network: &mut Network, author: NodeIndex, byte_count: u64) {
    publish_posts(
        network,
        author,
        (byte_count / POST_BYTES) as usize,
        POST_BYTES as usize,
    );
    network.run_for(SYNC_DURATION);
}

fn add_author(network: &mut Network, peer: NodeIndex, byte_count: u64) -> NodeIndex {
    let author = network.add_device();
    network.connect(author, peer);
    publish_bytes(network, author, byte_count);
    author
}

fn add_follower(network: &mut Network, peer: NodeIndex, author: NodeIndex) -> NodeIndex {
    let follower = network.add_device();
    network.connect(follower, peer);
    follow_user(network, follower, author);
    follower
}

fn list_timeline(network: &mut Network, node: NodeIndex) -> Vec<TimelineEntry> {
    let timeline = network.call(node, |app| {
        app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
    });
    timeline.unwrap().entries
}

fn admit_user(network: &mut Network, relay: NodeIndex, node: NodeIndex) {
    let user_id = get_user_id(network, node);
    network
        .call(relay, |app| app.set_admitted(&[user_id], true))
        .unwrap();
}

/// Also checks that `node` is within its budget, and has only the root of each evicted author.
#[track_caller]
fn assert_evicted(network: &mut Network, node: NodeIndex, expected: &[NodeIndex]) {
    let mut topics = Vec::from_iter(
        expected
            .iter()
            .map(|author| Topic::User(get_user_id(network, *author))),
    );
    topics.sort();
    let store = network.get_store(node);
    let evicted = store.list_evicted_topics().unwrap();
    assert_eq!(
        Vec::from_iter(evicted.iter().map(|evicted| evicted.topic)),
        topics
    );
    assert_eq!(store.get_eviction_horizon().is_none(), expected.is_empty());
    assert!(store.get_budget_usage().unwrap() <= store.get_policy().store_bytes_max);
    for author in expected {
        assert!((1..5_000).contains(&count_author_bytes(network, node, *author)));
    }
}

#[test]
fn unadmitted_authors_are_evicted_first_then_unfollowed_ones_and_the_largest_first() {
    let (mut network, relay) = create_network(1);
    set_budget(&mut network, relay, u64::MAX);
    let sizes = [700_000, 500_000, 800_000, 900_000, 1_000_000];
    let authors = sizes.map(|byte_count| add_author(&mut network, relay, byte_count));
    for index in [3, 4] {
        admit_user(&mut network, relay, authors[index]);
    }
    for index in [2, 4] {
        let follower = add_follower(&mut network, relay, authors[index]);
        wait_for_bytes(&mut network, follower, authors[index], sizes[index]);
        network.disconnect(follower, relay);
    }
    for evicted_count in 1..=authors.len() {
        let used_bytes = network.get_store(relay).get_budget_usage().unwrap();
        set_budget(&mut network, relay, used_bytes - 100_000);
        assert_evicted(&mut network, relay, &authors[..evicted_count]);
    }
    set_budget(&mut network, relay, 3_000_000);
    assert_evicted(&mut network, relay, &authors[..3]);
    set_budget(&mut network, relay, 6_000_000);
    assert_evicted(&mut network, relay, &[]);
    for (author, byte_count) in authors.into_iter().zip(sizes) {
        wait_for_bytes(&mut network, relay, author, byte_count);
    }
}

#[test]
fn a_relay_remembers_a_follow_across_a_crash_until_it_expires() {
    const DAY_MS: u64 = 24 * 3_600_000;
    const START_MS: u64 = 20_000 * DAY_MS;
    for (stopped_day_count, is_remembered) in [(0, true), (59, true), (91, false)] {
        let (mut network, relay) = create_network(1);
        network.set_wall_clock(relay, START_MS);
        let [followed, unfollowed] =
            [700_000, 500_000].map(|byte_count| add_author(&mut network, relay, byte_count));
        let follower = add_follower(&mut network, relay, followed);
        network.run_for(4 * SYNC_DURATION);
        network.disconnect(follower, relay);
        let store = network.crash_node(relay);
        network.set_wall_clock(relay, START_MS + stopped_day_count * DAY_MS);
        network.start_node(relay, store).unwrap();
        let used_bytes = network.get_store(relay).get_budget_usage().unwrap();
        set_budget(&mut network, relay, used_bytes - 100_000);
        let expected = if is_remembered { unfollowed } else { followed };
        assert_evicted(&mut network, relay, &[expected]);
    }
}

#[test]
fn a_relay_forwards_an_evicted_author_also_after_a_restart() {
    for seed in 0..4 {
        let (mut network, relay) = create_network(seed);
        let small_author = add_author(&mut network, relay, POST_BYTES);
        let large_author = add_author(&mut network, relay, 3_000_000);
        if seed % 2 == 1 {
            let store = network.stop_node(relay);
            network.start_node(relay, store).unwrap();
            network.run_for(SYNC_DURATION);
        }
        let initial_bytes = network.get_engine(relay).get_traffic().bytes_received;
        network.run_for(10 * SYNC_DURATION);
        assert!(
            network.get_engine(relay).get_traffic().bytes_received < initial_bytes + POST_BYTES
        );
        assert_eq!(
            get_first_peer(&network, large_author)
                .refused_by_peer
                .store_full,
            1
        );
        assert!(get_first_peer(&network, small_author).synced);

        let follower = add_follower(&mut network, relay, large_author);
        wait_for_bytes(&mut network, follower, large_author, 3_000_000);
        publish_bytes(&mut network, large_author, 100_000);
        wait_for_bytes(&mut network, follower, large_author, 3_100_000);
        assert_evicted(&mut network, relay, &[large_author]);
    }
}

#[test]
fn a_device_forwards_an_author_whom_it_follows_and_has_evicted() {
    for seed in 0..6 {
        let mut network = Network::new(seed);
        let phone = network.add_device();
        set_budget(&mut network, phone, BUDGET_BYTES);
        let author = add_author(&mut network, phone, 3_000_000);
        follow_user(&mut network, phone, author);
        if seed % 2 == 1 {
            network.run_for(SYNC_DURATION);
        }
        let follower = add_follower(&mut network, phone, author);
        wait_for_bytes(&mut network, follower, author, 3_000_000);
        publish_bytes(&mut network, author, 100_000);
        wait_for_bytes(&mut network, follower, author, 3_100_000);
        assert_evicted(&mut network, phone, &[author]);
        set_budget(&mut network, phone, 3 * BUDGET_BYTES);
        wait_for_bytes(&mut network, phone, author, 3_100_000);
    }
}

#[test]
fn an_evicted_author_returns_after_an_admission_or_when_space_is_freed() {
    let (mut network, relay) = create_network(1);
    let member = add_author(&mut network, relay, 1_100_000);
    let stranger = add_author(&mut network, relay, 900_000);
    assert_evicted(&mut network, relay, &[member]);
    admit_user(&mut network, relay, member);
    network.run_for(SYNC_DURATION);
    assert_evicted(&mut network, relay, &[stranger]);
    wait_for_bytes(&mut network, relay, member, 1_100_000);

    let member_id = get_user_id(&mut network, member);
    network
        .call(relay, |app| app.block_user(member_id))
        .unwrap();
    wait_for_bytes(&mut network, relay, stranger, 900_000);
}

#[test]
fn an_author_is_not_evicted_for_one_who_does_not_fit_anyway() {
    let (mut network, relay) = create_network(1);
    let stranger = add_author(&mut network, relay, POST_BYTES);
    network.disconnect(stranger, relay);
    let member = add_author(&mut network, relay, 1_500_000);
    admit_user(&mut network, relay, member);
    set_budget(&mut network, relay, BUDGET_BYTES / 2);
    assert_evicted(&mut network, relay, &[member]);
    assert!(count_author_bytes(&mut network, relay, stranger) > POST_BYTES);
}

#[test]
fn stored_elsewhere_ends_with_an_eviction_and_returns_with_the_posts_and_files() {
    let (mut network, relay) = create_network(20);
    let author = add_author(&mut network, relay, 0);
    let blob_id = network.upload_file(author, None, b"photo").unwrap();
    let content = serde_json::json!({"attachments": [{"blob_id": blob_id}]});
    let entry = NewEntry::new(Audience::Public("posts".into()), &content);
    network
        .call(author, |app| app.publish_entry(&entry))
        .unwrap();
    let count_marks = |network: &mut Network| {
        let entries = list_timeline(network, author);
        entries
            .iter()
            .filter(|entry| entry.stored_elsewhere)
            .count()
    };
    publish_bytes(&mut network, author, BUDGET_BYTES / 2);
    assert_eq!(count_marks(&mut network), 21);
    for _ in 0..25 {
        publish_bytes(&mut network, author, POST_BYTES);
    }
    assert_evicted(&mut network, relay, &[author]);
    assert_eq!(count_marks(&mut network), 0);
    set_budget(&mut network, relay, 10 * BUDGET_BYTES);
    network.run_for(2 * SYNC_DURATION);
    assert_eq!(count_marks(&mut network), 46);
    assert_ne!(network.get_store(relay).get_blobs().get_used_bytes(), 0);
}

#[test]
fn own_entries_are_never_evicted() {
    let mut network = Network::new(1);
    let author = network.add_device();
    publish_bytes(&mut network, author, 500_000);
    set_budget(&mut network, author, 1);
    assert!(count_author_bytes(&mut network, author, author) > 500_000);
}

#[test]
fn an_eviction_clears_stored_elsewhere_until_the_author_is_stored_again() {
    let count_confirmed = |network: &mut Network, author| {
        let timeline = network.call(author, |app| {
            app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
        });
        let entries = timeline.unwrap().entries;
        entries
            .iter()
            .filter(|entry| entry.stored_elsewhere)
            .count()
    };
    for (is_relay, is_online) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut network = Network::new(1);
        let holder = if is_relay {
            network.add_relay()
        } else {
            network.add_device()
        };
        let author = add_author(&mut network, holder, 10 * POST_BYTES);
        follow_user(&mut network, holder, author);
        set_budget(&mut network, holder, 15 * POST_BYTES);
        assert_eq!(count_confirmed(&mut network, author), 10);
        if !is_online {
            network.disconnect(author, holder);
            set_budget(&mut network, holder, 8 * POST_BYTES);
            network.connect(author, holder);
        }
        // One of these is stored, evicted and acknowledged in the same step.
        for _ in 0..6 {
            publish_bytes(&mut network, author, POST_BYTES);
        }
        assert_eq!(
            count_confirmed(&mut network, author),
            0,
            "{is_relay}, {is_online}"
        );
        set_budget(&mut network, holder, BUDGET_BYTES);
        assert_eq!(
            count_confirmed(&mut network, author),
            16,
            "{is_relay}, {is_online}"
        );
    }
}

#[test]
fn a_restored_author_is_fetched_from_a_relay_that_never_heard_of_the_eviction() {
    let (mut network, relay) = create_network(1);
    let neighbour = network.add_relay();
    network.connect(relay, neighbour);
    let author = add_author(&mut network, neighbour, 1_000_000);
    set_budget(&mut network, relay, 500_000);
    assert_evicted(&mut network, relay, &[author]);
    set_budget(&mut network, relay, BUDGET_BYTES);
    wait_for_bytes(&mut network, relay, author, 1_000_000);
}

#[test]
fn a_follower_keeps_what_its_relay_evicts() {
    let (mut network, relay) = create_network(1);
    let author = add_author(&mut network, relay, 10 * POST_BYTES);
    let follower = add_follower(&mut network, relay, author);
    wait_for_bytes(&mut network, follower, author, 10 * POST_BYTES);
    network.disconnect(follower, relay);
    publish_bytes(&mut network, author, 3_000_000);
    network.disconnect(author, relay);
    network.connect(follower, relay);
    network.run_for(SYNC_DURATION);
    assert_eq!(list_timeline(&mut network, follower).len(), 10);
    assert!(!get_first_peer(&network, follower).synced);
}

#[test]
fn entry_id_cursor_on_a_relay_skips_nothing_after_an_eviction() {
    for is_reversed in [false, true] {
        let (mut network, relay) = create_network(1);
        let author = add_author(&mut network, relay, 500_000);
        let publish_entry = |network: &mut Network, purpose: &str| {
            let entry = NewEntry::new(Audience::Public(purpose.into()), &serde_json::json!({}));
            let entry = network.call(author, |app| app.publish_entry(&entry));
            network.run_for(SYNC_DURATION);
            entry.unwrap().entry_id
        };
        let list_ids = |network: &mut Network, after: Option<String>| {
            let query = EntryQuery {
                order: EntryOrder::Arrival,
                ..EntryQuery::default()
            };
            let mut list_entries = |after| {
                let page = PageRequest { limit: None, after };
                network.call(relay, |app| app.list_entries(&query, &page))
            };
            let error = list_entries(after).unwrap_err();
            let list = list_entries(Some(error.get_resume().unwrap().into()));
            Vec::from_iter(list.unwrap().entries.iter().map(|entry| entry.entry_id))
        };
        let purposes = ["first", "second"];
        let [cursor_id, unread_id] = [is_reversed, !is_reversed].map(|index| {
            for purpose in purposes {
                publish_entry(&mut network, purpose);
            }
            publish_entry(&mut network, purposes[usize::from(index)])
        });
        set_budget(&mut network, relay, 400_000);
        assert_evicted(&mut network, relay, &[author]);
        set_budget(&mut network, relay, BUDGET_BYTES);
        wait_for_bytes(&mut network, relay, author, 500_000);
        assert!(list_ids(&mut network, Some(cursor_id.to_string())).contains(&unread_id));
    }
}
