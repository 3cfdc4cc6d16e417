//! A relay without siblings that moves more than once, or is replaced after a move.

use std::time::Duration;

use shardfeed_node::engine::{PeerAddress, PeerSource, PeerStatus};
use shardfeed_node::testing::{Network, NodeIndex, format_address};

const RELAY: NodeIndex = NodeIndex(0);
const DEVICE: NodeIndex = NodeIndex(1);
const REDIAL_TIMEOUT: Duration = Duration::from_secs(30);

fn restart_relay(network: &mut Network, listen_address: Option<&str>, public_address: &str) {
    let store = network.stop_node(RELAY);
    if let Some(address) = listen_address {
        network.move_node(RELAY, address);
    }
    network.get_config_mut(RELAY).relay_info.public_addresses = vec![public_address.into()];
    network.start_node(RELAY, store).unwrap();
    network.run_for(REDIAL_TIMEOUT);
}

fn create_moved_relay() -> Network {
    let mut network = Network::new(1);
    assert_eq!([network.add_relay(), network.add_device()], [RELAY, DEVICE]);
    network.connect(DEVICE, RELAY);
    network.run_for(REDIAL_TIMEOUT);
    restart_relay(&mut network, None, "second:1");
    restart_relay(&mut network, Some("second:1"), "second:1");
    network
}

#[track_caller]
fn get_sole_peer(network: &Network) -> PeerStatus {
    let [peer] = network.get_engine(DEVICE).list_peers().try_into().unwrap();
    peer
}

#[track_caller]
fn assert_synced_across_restart(network: &mut Network) {
    assert!(get_sole_peer(network).synced, "before the restart");
    let store = network.stop_node(DEVICE);
    network.start_node(DEVICE, store).unwrap();
    network.run_for(REDIAL_TIMEOUT);
    assert!(get_sole_peer(network).synced, "after the restart");
}

#[test]
fn a_device_keeps_the_current_address_while_a_second_move_is_announced() {
    let mut network = create_moved_relay();
    restart_relay(&mut network, None, "third:1");
    assert_synced_across_restart(&mut network);
    restart_relay(&mut network, Some("third:1"), "third:1");
    assert_synced_across_restart(&mut network);
}

#[test]
fn a_device_reports_and_accepts_the_new_key_of_a_moved_relay() {
    let mut network = create_moved_relay();
    network.stop_node(RELAY);
    let store = network.create_store();
    network.start_node(RELAY, store).unwrap();
    network.run_for(REDIAL_TIMEOUT);
    let PeerStatus {
        key,
        key_changed,
        address,
        ..
    } = get_sole_peer(&network);
    assert!(key_changed);
    assert_eq!(key, Some(network.get_engine(RELAY).get_peer_key()));
    network
        .call_engine(DEVICE, |engine| {
            engine.add_peer(PeerAddress { key, address }, PeerSource::Saved)
        })
        .unwrap();
    network.run_for(REDIAL_TIMEOUT);
    assert_synced_across_restart(&mut network);
}

#[test]
fn a_stopped_relay_is_not_replaced_by_the_node_at_an_address_that_it_only_announced() {
    let mut network = Network::new(1);
    assert_eq!([network.add_relay(), network.add_device()], [RELAY, DEVICE]);
    let other_address = format_address(network.add_relay());
    network.connect(DEVICE, RELAY);
    restart_relay(&mut network, None, &other_address);
    network.stop_node(RELAY);
    network.run_for(REDIAL_TIMEOUT);
    let peer = get_sole_peer(&network);
    assert!(!peer.connected && !peer.key_changed, "{peer:?}");
}

#[test]
fn the_node_at_the_first_address_of_a_moved_relay_is_not_reported_as_its_new_key() {
    let mut network = create_moved_relay();
    let expected_key = Some(network.get_engine(RELAY).get_peer_key());
    let other_relay = network.add_relay();
    network.move_node(other_relay, &format_address(RELAY));
    assert_synced_across_restart(&mut network);
    for is_running in [true, false] {
        let peer = get_sole_peer(&network);
        let actual = (peer.connected, peer.key, peer.key_changed);
        assert_eq!(actual, (is_running, expected_key, false));
        if is_running {
            network.stop_node(RELAY);
            network.run_for(REDIAL_TIMEOUT);
        }
    }
}

#[test]
fn a_device_that_stays_connected_recognizes_an_unrelated_node_at_the_first_address() {
    for is_key_required in [false, true] {
        let mut network = Network::new(1);
        assert_eq!([network.add_relay(), network.add_device()], [RELAY, DEVICE]);
        let expected_key = Some(network.get_engine(RELAY).get_peer_key());
        let address = PeerAddress {
            key: expected_key.filter(|_| is_key_required),
            address: format_address(RELAY),
        };
        network
            .call_engine(DEVICE, |engine| engine.add_peer(address, PeerSource::Saved))
            .unwrap();
        restart_relay(&mut network, None, "second:1");
        restart_relay(&mut network, Some("second:1"), "second:1");
        network.run_for(Duration::from_secs(3600));
        let other_relay = network.add_relay();
        network.move_node(other_relay, &format_address(RELAY));
        for _ in 0..320 {
            network.run_for(Duration::from_secs(1));
            let peer = get_sole_peer(&network);
            assert!(peer.connected && !peer.key_changed, "{peer:?}");
        }
        let store = network.stop_node(RELAY);
        network.run_for(REDIAL_TIMEOUT);
        let peer = get_sole_peer(&network);
        let actual = (peer.connected, peer.key, peer.key_changed);
        assert_eq!(actual, (false, expected_key, false));
        network.start_node(RELAY, store).unwrap();
        network.run_for(REDIAL_TIMEOUT);
        assert_synced_across_restart(&mut network);
    }
}

#[test]
fn a_device_finds_a_relay_that_returns_to_its_first_address() {
    let mut network = create_moved_relay();
    network.run_for(Duration::from_secs(3600));
    let first_address = format_address(RELAY);
    restart_relay(&mut network, Some(&first_address), &first_address);
    assert_synced_across_restart(&mut network);
}
