//! Groups and public topics of phones that move between relays and neighbours over links that flap.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;

use super::network::{Network, NodeIndex};
use super::node::{FIRST_PUBLIC_INDEX, GroupIndex};
use super::{get_seed_count, seconds};

const RELAY_COUNT: NodeIndex = 3;
const NODE_COUNT: NodeIndex = 10;
const DELIVERY_TIMEOUT_SECONDS: u64 = 60;

fn iter_groups() -> impl Iterator<Item = GroupIndex> {
    (0..4).chain(FIRST_PUBLIC_INDEX..FIRST_PUBLIC_INDEX + 4)
}

fn add_delayed_link(network: &mut Network, rng: &mut SeededRng, ends: [NodeIndex; 2]) {
    let link = network.connect_nodes(ends[0], ends[1]);
    let delay = Duration::from_millis(rng.random_range(0..150));
    network.link_delays.insert(link, delay);
}

/// Links `phone` to a random relay or to an earlier phone.
fn attach_phone(network: &mut Network, rng: &mut SeededRng, phone: NodeIndex) {
    let peer = rng.random_range(0..phone);
    if !network.links.values().any(|ends| *ends == [phone, peer]) {
        add_delayed_link(network, rng, [phone, peer]);
    }
}

/// Runs the network for `duration`. Then the ends of each link to a relay exchange the public topics to
/// which both subscribe, as their link session does.
fn run_with_sessions(network: &mut Network, duration: Duration) {
    network.run_for(duration);
    let relay_links = network.links.values().filter(|ends| ends[1] < RELAY_COUNT);
    for ends in Vec::from_iter(relay_links.copied()) {
        for group in iter_groups().filter(|group| *group >= FIRST_PUBLIC_INDEX) {
            if let [Some(left), Some(right)] = ends.map(|end| network.nodes[end].get_entries(group))
                && left != right
            {
                let entries = Vec::from_iter(left.union(right).copied());
                for end in ends {
                    network.add_entries(end, group, &entries);
                }
            }
        }
    }
}

fn apply_random_change(network: &mut Network, rng: &mut SeededRng) {
    let phone = rng.random_range(RELAY_COUNT..NODE_COUNT);
    let group = iter_groups().choose(rng).unwrap();
    let is_subscribed = network.nodes[phone].get_entries(group).is_some();
    let (link, ends) = network.links.clone().into_iter().choose(rng).unwrap();
    match rng.random_range(0..10) {
        0..3 => {
            for (link, ends) in network.links.clone() {
                if ends[0] == phone {
                    network.close_link(link);
                }
            }
            run_with_sessions(network, seconds(2).mul_f64(rng.random::<f64>().powi(3)));
            (0..rng.random_range(1..3)).for_each(|_| attach_phone(network, rng, phone));
        }
        3..5 => {
            let mut link = link;
            let period = *[100, 1_000, 5_000].choose(rng).unwrap();
            for _ in 0..rng.random_range(1..5) {
                network.close_link(link);
                run_with_sessions(network, Duration::from_millis(rng.random_range(0..period)));
                link = network.connect_nodes(ends[0], ends[1]);
                run_with_sessions(network, Duration::from_millis(rng.random_range(0..period)));
            }
        }
        5 => {
            for is_stalled in [true, false] {
                (network.nodes[ends[0]].router).set_link_stalled(network.now, link, is_stalled);
                network.run_for(Duration::from_millis(rng.random_range(0..300)));
            }
            (network.nodes[ends[0]].router).handle_link_activity(network.now, link);
        }
        6..8 if is_subscribed => network.publish_entry(phone, group, rng.random()),
        _ => network.add_entries(phone, group, &[rng.random()]),
    }
}

/// Returns the groups that differ after the delivery timeout.
fn list_diverged_groups(network: &mut Network) -> Vec<GroupIndex> {
    (0..DELIVERY_TIMEOUT_SECONDS).for_each(|_| run_with_sessions(network, seconds(1)));
    Vec::from_iter(iter_groups().filter(|group| !network.is_converged(*group)))
}

fn run_flapping(seed: u64) -> Result<(), String> {
    let (mut network, mut rng) = (Network::new(seed), SeededRng::seed_from_u64(seed));
    network.frame_interval = Duration::from_millis(rng.random_range(0..8));
    network.backlog_delay = seconds(3).mul_f64(rng.random::<f64>().powi(2));
    for relay in 0..RELAY_COUNT {
        network.add_relay(&Vec::from_iter(0..relay));
        for group in iter_groups().filter(|group| *group >= FIRST_PUBLIC_INDEX) {
            network.add_entries(relay, group, &[]);
        }
    }
    for phone in RELAY_COUNT..NODE_COUNT {
        network.add_phone(&[]);
        attach_phone(&mut network, &mut rng, phone);
        for group in iter_groups().filter(|_| rng.random_bool(0.4)) {
            network.add_entries(phone, group, &[]);
        }
    }
    for _ in 0..rng.random_range(5..60) {
        apply_random_change(&mut network, &mut rng);
        run_with_sessions(
            &mut network,
            seconds(3).mul_f64(rng.random::<f64>().powi(3)),
        );
    }
    // Only correct update counts let the forwarders detect a later change that no update carries.
    for round in 0..3 {
        let groups = list_diverged_groups(&mut network);
        if !groups.is_empty() {
            return Err(format!("seed {seed}, round {round}: {groups:?} differ"));
        }
        for group in iter_groups() {
            let subscribers = (RELAY_COUNT..NODE_COUNT)
                .filter(|phone| network.nodes[*phone].get_entries(group).is_some());
            if let Some(phone) = subscribers.choose(&mut rng) {
                network.add_entries(phone, group, &[round]);
            }
        }
    }
    Ok(())
}

#[test]
fn phones_that_move_over_flapping_links_get_every_group_and_public_topic() {
    let errors = Vec::from_iter((0..get_seed_count()).filter_map(|seed| run_flapping(seed).err()));
    assert!(errors.is_empty(), "{errors:#?}");
}
