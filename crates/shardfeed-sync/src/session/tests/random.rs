//! Random writes, forks, subscription changes, disconnections and rollbacks, then convergence.

use std::time::Duration;

use rand::RngExt;
use shardfeed_core::replica::Origin;
use shardfeed_core::{Selection, Subscription, Topic};

use super::network::{Network, create_group_topic, create_user_topic};
use crate::session::{ReplicatorEvent, SessionId};

const SEED_COUNT: u64 = 300;
const DEVICE_COUNT: usize = 4;
/// Devices 0 to 3 form a ring with a chord; 4 and 5 are relays.
const EDGES: [(usize, usize); 9] = [
    (0, 1),
    (1, 2),
    (2, 3),
    (3, 0),
    (0, 2),
    (0, 4),
    (1, 4),
    (2, 5),
    (4, 5),
];

#[test]
fn replicas_converge_and_become_idle_after_random_faults() {
    for seed in 0..SEED_COUNT {
        let result = std::panic::catch_unwind(|| run_seed(seed));
        assert!(result.is_ok(), "seed {seed} failed");
    }
}

fn run_seed(seed: u64) {
    let topics = [
        create_user_topic(0),
        create_user_topic(1),
        create_group_topic(2),
    ];
    let mut network = Network::new(seed);
    let devices = [(); DEVICE_COUNT].map(|()| network.add_device(&topics));
    let relays = [network.add_relay(), network.add_relay()];
    let mut links = EDGES.map(|(left, right)| network.open_link(left, right));
    let mut backup = None;
    for step in 0..80 {
        apply_random_event(&mut network, &topics, &mut links);
        let delay_ms = network.rng.random_range(0..60);
        network.run_for(Duration::from_millis(delay_ms));
        let node = seed as usize % network.nodes.len();
        if step == 30 {
            backup = Some(network.nodes[node].replica.clone());
        } else if let Some(backup) = backup.take_if(|_| step == 70) {
            links.iter().for_each(|link| network.close_session(*link));
            network.nodes[node].replica = backup;
            links = EDGES.map(|(left, right)| network.open_link(left, right));
        }
    }
    for device in devices {
        topics
            .iter()
            .for_each(|topic| network.subscribe(device, (*topic).into()));
    }
    // Less than a check interval: honest nodes never have to wait for a timeout.
    network.run_seconds(4);
    network.assert_converged(&devices, &topics);
    network.assert_converged(&[0, relays[0], relays[1]], &topics[..2]);
    assert!(
        links.iter().all(|link| network.is_synced(*link)),
        "a link is not synced"
    );
    assert_eq!(network.run_seconds(200), 0);
    let is_link_failure = |event: &ReplicatorEvent| {
        matches!(
            event,
            ReplicatorEvent::SessionFailed {
                session: SessionId::Link(_),
                ..
            }
        )
    };
    assert!((0..network.nodes.len()).all(|node| network.count_events(node, is_link_failure) == 0));
}

fn apply_random_event(network: &mut Network, topics: &[Topic], links: &mut [SessionId]) {
    let device = network.rng.random_range(0..DEVICE_COUNT);
    let topic = topics[network.rng.random_range(0..topics.len())];
    let (log_index, count) = (
        network.rng.random_range(0..30),
        network.rng.random_range(1..4),
    );
    let node = &mut network.nodes[device];
    match network.rng.random_range(0..16) {
        0 => node.replicator.unsubscribe(network.now, &topic),
        1 => network.subscribe(
            device,
            Subscription {
                topic,
                selection: Selection::Purposes([log_index.to_string()].into()),
            },
        ),
        2..=4 => network.subscribe(device, topic.into()),
        5 => node.replica.append_entries(topic, log_index, 100 * count),
        6 if node.replica.get_sequence(topic, 99).is_none() => {
            node.replica
                .set_head(topic, 99, device as u8, count, Origin::Local)
        }
        7 | 8 => {
            let edge = network.rng.random_range(0..EDGES.len());
            network.close_session(links[edge]);
            links[edge] = network.open_link(EDGES[edge].1, EDGES[edge].0);
        }
        9 => network.open_circuit(1, 3, topic),
        _ => node.replica.append_entries(topic, log_index, count),
    }
}
