//! The limit on links.

use std::time::Duration;

use shardfeed_node::engine::MAX_DEVICE_LINKS;
use shardfeed_node::testing::Network;

#[test]
fn one_host_cannot_take_every_link() {
    let mut network = Network::new(1);
    let (listener, dialler) = (network.add_device(), network.add_device());
    network.connect(dialler, listener);
    // The listener has accepted the connection, and its handshake is the oldest one.
    network.run_for(Duration::from_millis(9));
    let result = network.call_engine(listener, |engine| {
        for port in 0..MAX_DEVICE_LINKS + 9 {
            engine.accept_link(format!("flooder:{port}"));
        }
        Ok(engine.get_traffic().rejected_link_count)
    });
    assert_eq!(result.unwrap(), 10);
    network.run_for(Duration::from_millis(40));
    assert_eq!(network.get_engine(listener).list_peers().len(), 1);
}
