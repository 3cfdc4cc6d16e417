//! Delivery of posts in networks in which some relays refuse them.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;
use shardfeed_node::testing::{Network, NodeIndex};

use crate::refusals::{count_author_bytes, follow_user, publish_posts, set_limits};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);
const POST_BYTES: u64 = 20_000;

fn refuse_posts(network: &mut Network, relay: NodeIndex, is_quota: bool) {
    set_limits(network, relay, |limits| match is_quota {
        true => limits.author_bytes_max = Some(1),
        false => limits.admitted_only = Some(true),
    });
}

/// Publishes two posts of each author in `follows`, one after the other. Returns the pairs of follower and
/// author between which the first undelivered post is missing.
fn list_undelivered_follows(
    network: &mut Network,
    follows: &[(NodeIndex, NodeIndex)],
) -> Vec<(NodeIndex, NodeIndex)> {
    for &(follower, author) in follows {
        follow_user(network, follower, author);
    }
    let mut undelivered = Vec::new();
    for post_count in 1..=2 {
        for author in std::collections::BTreeSet::from_iter(follows.iter().map(|pair| pair.1)) {
            publish_posts(network, author, 1, POST_BYTES as usize);
        }
        undelivered = follows.to_vec();
        let is_delivered = network.run_until(DELIVERY_TIMEOUT, |network| {
            undelivered.retain(|&(follower, author)| {
                count_author_bytes(network, follower, author) < post_count * POST_BYTES
            });
            undelivered.is_empty()
        });
        if !is_delivered {
            break;
        }
        network.run_for(Duration::from_secs(20));
    }
    undelivered
}

/// The root of the forwarding tree depends on the seed.
#[test]
fn posts_cross_another_relay_if_the_added_one_refuses_them() {
    for seed in 0..8 {
        let mut network = Network::new(seed);
        let [added_relay, other_relay] = [(); 2].map(|()| network.add_relay());
        let [phone, neighbour] = [(); 2].map(|()| network.add_device());
        refuse_posts(&mut network, added_relay, seed % 2 == 0);
        network.connect(phone, added_relay);
        network.connect(neighbour, other_relay);
        network.connect(other_relay, phone);
        let follows = [(phone, neighbour), (neighbour, phone)];
        let undelivered = list_undelivered_follows(&mut network, &follows);
        assert_eq!(undelivered, [], "seed {seed}");
    }
}

/// Returns a description of the random network of `seed` if a post is not delivered in it.
fn find_delivery_failure(seed: u64) -> Option<String> {
    let (mut network, mut rng) = (Network::new(seed), SeededRng::seed_from_u64(seed));
    let relays = Vec::from_iter((0..rng.random_range(1..5)).map(|_| network.add_relay()));
    let phones = Vec::from_iter((0..rng.random_range(2..5)).map(|_| network.add_device()));
    let refusals = Vec::from_iter(relays.iter().filter_map(|&relay| {
        let is_quota = rng.random_bool(0.5);
        rng.random_bool(0.5).then_some((relay, is_quota))
    }));
    for &(relay, is_quota) in &refusals {
        refuse_posts(&mut network, relay, is_quota);
    }
    let mut nodes = [&relays[..], &phones].concat();
    rand::seq::SliceRandom::shuffle(&mut nodes[..], &mut rng);
    let mut links = Vec::new();
    for index in 1..nodes.len() {
        for _ in 0..1 + u8::from(rng.random_bool(0.2)) {
            let pair = (nodes[index], nodes[rng.random_range(0..index)]);
            links.push(match rng.random_bool(0.5) {
                true => pair,
                false => (pair.1, pair.0),
            });
        }
    }
    for &(dialler, listener) in &links {
        network.connect(dialler, listener);
    }
    let mut follows = vec![(phones[0], phones[1])];
    for &follower in &phones[1..] {
        let authors = (phones.iter()).filter(|author| **author != follower && rng.random_bool(0.3));
        follows.extend(authors.map(|&author| (follower, author)));
    }
    let undelivered = list_undelivered_follows(&mut network, &follows);
    (!undelivered.is_empty()).then(|| {
        format!(
            "seed {seed}: relays {relays:?}, refusals {refusals:?}, links {links:?}, follows {follows:?}, undelivered {undelivered:?}"
        )
    })
}

/// `SHARDFEED_REFUSAL_SEEDS`, such as `100..2000`, sets the seeds.
#[test]
fn posts_cross_random_networks_with_refusing_relays() {
    let seeds = std::env::var("SHARDFEED_REFUSAL_SEEDS").unwrap_or("0..100".into());
    let (start, end) = seeds.split_once("..").unwrap();
    let seeds = start.parse().unwrap()..end.parse().unwrap();
    let failures = Vec::from_iter(seeds.filter_map(find_delivery_failure));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
