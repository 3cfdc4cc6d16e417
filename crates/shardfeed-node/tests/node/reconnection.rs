//! The cost of a device's reconnection to its relay when nothing has changed.

use std::time::Duration;

use shardfeed_node::testing::Network;

const MAX_RECONNECTION_BYTES: u64 = 512;
const SETTLING_DURATION: Duration = Duration::from_secs(120);

/// Returns the bytes in both directions, with `relay_count` relays that pin each other.
fn measure_reconnection(relay_count: usize) -> u64 {
    let mut network = Network::new(1);
    let relays = Vec::from_iter((0..relay_count).map(|_| network.add_relay()));
    for &dialler in &relays {
        for &listener in relays.iter().filter(|listener| **listener != dialler) {
            network.connect(dialler, listener);
        }
    }
    let device = network.add_device();
    network.connect(device, relays[0]);
    network.run_for(SETTLING_DURATION);
    let store = network.stop_node(device);
    network.run_for(SETTLING_DURATION);
    network.start_node(device, store).unwrap();
    network.run_for(Duration::from_secs(9));
    assert!(network.get_engine(device).list_peers()[0].synced);
    let traffic = network.get_engine(device).get_traffic();
    traffic.bytes_sent + traffic.bytes_received
}

#[test]
fn an_unchanged_reconnection_stays_within_512_bytes_with_sibling_relays() {
    let byte_counts = [1, 2, 4].map(measure_reconnection);
    assert!(
        (byte_counts.iter()).all(|byte_count| *byte_count <= MAX_RECONNECTION_BYTES),
        "1, 2 and 4 relays take {byte_counts:?} bytes"
    );
}
