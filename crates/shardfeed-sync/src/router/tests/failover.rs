//! Phones that move between busy relays while they catch up.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use shardfeed_core::SeededRng;

use super::network::{Network, NodeIndex};
use super::node::GroupIndex;
use super::{get_seed_count, seconds};

const GROUP_COUNT: GroupIndex = 12;

fn add_delayed_link(network: &mut Network, rng: &mut SeededRng, ends: [NodeIndex; 2]) {
    let link = network.connect_nodes(ends[0], ends[1]);
    let delay = Duration::from_millis(rng.random_range(0..150));
    network.link_delays.insert(link, delay);
}

fn assert_convergence(network: &mut Network, seed: u64) {
    network.run_for(seconds(50));
    for group in 0..GROUP_COUNT {
        assert!(network.is_converged(group), "seed {seed}, group {group}");
    }
}

fn run_failover(seed: u64) {
    let (mut network, mut rng) = (Network::new(seed), SeededRng::seed_from_u64(seed));
    network.frame_interval = Duration::from_millis(rng.random_range(0..8));
    network.backlog_delay = seconds(3).mul_f64(rng.random::<f64>().powi(2));
    let relays = [(); 4].map(|()| network.add_relay(&[]));
    for (index, relay) in relays.into_iter().enumerate() {
        add_delayed_link(&mut network, &mut rng, [relay, relays[(index + 1) % 4]]);
    }
    let author = network.add_phone(&[relays[3]]);
    let phones = [(); 3].map(|()| network.add_phone(&[]));
    for group in 0..GROUP_COUNT {
        for node in phones.into_iter().chain([author]) {
            network.add_entries(node, group, &[0]);
        }
    }
    if rng.random() {
        add_delayed_link(&mut network, &mut rng, [phones[0], phones[1]]);
        add_delayed_link(&mut network, &mut rng, [phones[1], phones[2]]);
    }
    network.run_for(seconds(10));
    (0..GROUP_COUNT).for_each(|group| network.publish_entry(author, group, 1));
    network.run_for(seconds(1));

    let mut uplinks = [None; 3];
    for step in 0..rng.random_range(4..30) {
        let index = if step < 3 {
            step
        } else {
            rng.random_range(0..10)
        };
        match index {
            0..3 => {
                uplinks[index].inspect(|link| network.close_link(*link));
                let relay = *relays[..2].choose(&mut rng).unwrap();
                uplinks[index] = Some(network.connect_nodes(phones[index], relay));
            }
            3 => {
                let writer = *[author, phones[0]].choose(&mut rng).unwrap();
                network.publish_entry(writer, rng.random_range(0..GROUP_COUNT), rng.random());
            }
            4 => {
                let node = *[author, phones[1]].choose(&mut rng).unwrap();
                network.add_entries(node, rng.random_range(0..GROUP_COUNT), &[rng.random()]);
            }
            // The node detaches from a parent and returns while that parent's frames are in flight.
            5..8 => {
                let (link, ends) = network.links.clone().into_iter().choose(&mut rng).unwrap();
                for is_stalled in [true, false] {
                    let router = &mut network.nodes[ends[0]].router;
                    router.set_link_stalled(network.now, link, is_stalled);
                    network.run_for(Duration::from_millis(rng.random_range(0..300)));
                }
                let router = &mut network.nodes[ends[0]].router;
                router.handle_link_activity(network.now, link);
            }
            _ => {
                let links = network.links.clone().into_iter();
                let backhaul = links.filter(|(_, ends)| relays.contains(&ends[0]));
                let (link, ends) = backhaul.choose(&mut rng).unwrap();
                network.close_link(link);
                add_delayed_link(&mut network, &mut rng, ends);
            }
        }
        network.run_for(seconds(1).mul_f64(rng.random::<f64>().powi(2)));
    }
    assert_convergence(&mut network, seed);

    // Only correct update counts let the forwarders detect a change that no update carries.
    for (entry, node) in (2..).zip([author, phones[2]]) {
        (0..GROUP_COUNT).for_each(|group| network.add_entries(node, group, &[entry]));
        assert_convergence(&mut network, seed);
    }
}

#[test]
fn phones_that_move_between_busy_relays_get_every_entry() {
    (0..get_seed_count()).for_each(run_failover);
}

#[test]
fn a_port_that_replaces_the_last_one_between_two_reports_gets_the_backlog() {
    [127, 1631, 2324].into_iter().for_each(run_failover);
}

#[test]
fn frames_from_before_a_detach_count_for_no_later_declaration() {
    [2202, 3030, 4189].into_iter().for_each(run_failover);
}

#[test]
fn a_relay_whose_update_count_differs_is_still_repaired() {
    for seed in 0..8 {
        let mut network = Network::new(seed);
        let relays = [(); 2].map(|()| network.add_relay(&[]));
        let backhaul = network.connect_nodes(relays[0], relays[1]);
        let members = relays.map(|relay| network.add_member(&[relay], &[0]));
        network.run_for(seconds(10));
        // Only one end counts this update.
        network.silent_links.insert(backhaul);
        network.publish_entry(members[0], 0, 1);
        network.run_for(Duration::from_millis(200));
        network.silent_links.clear();
        network.publish_entry(members[1], 0, 2);
        network.run_for(seconds(55));
        assert!(network.is_converged(0), "seed {seed}");
    }
}

#[test]
fn an_unacknowledged_update_delays_the_repairs_of_a_service_by_under_15_s() {
    let mut network = Network::new(1);
    network.format = crate::router::BatchFormat::Unsupported;
    let relay = network.add_relay(&[]);
    let members = [(); 2].map(|()| network.add_member(&[relay], &[0]));
    network.run_for(seconds(10));
    network.silent_links.extend(network.list_links(members[1]));
    network.publish_entry(members[0], 0, 1);
    network.run_for(Duration::from_millis(200));
    network.silent_links.clear();
    network.run_for(seconds(15));
    assert!(network.is_converged(0));
}
