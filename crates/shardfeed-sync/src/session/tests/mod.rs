//! Tests of whole replicators over a model of storage.

mod cost;
mod misbehaviour;
mod model;
mod network;
mod random;
mod refill;
mod replication;

use shardfeed_core::Topic;

fn create_user_topics(count: u32) -> Vec<Topic> {
    (0..count).map(network::create_user_topic).collect()
}

/// Returns a network of two unconnected devices, 0 and 1, that subscribe to `topics`.
fn create_pair(topics: &[Topic]) -> network::Network {
    let mut network = network::Network::new(1);
    network.add_device(topics);
    network.add_device(topics);
    network
}
