//! Devices in low-power mode and on metered networks.

use std::time::Duration;

use shardfeed_node::Event;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::engine::NetworkMode;
use shardfeed_node::testing::{Network, NodeIndex};

use super::fixture::{FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

const MINUTE: Duration = Duration::from_secs(60);
const NORMAL: NetworkMode = NetworkMode {
    is_low_power: false,
    is_metered: false,
    serves_on_metered: false,
};
const LOW_POWER: NetworkMode = NetworkMode {
    is_low_power: true,
    ..NORMAL
};
const METERED: NetworkMode = NetworkMode {
    is_metered: true,
    ..NORMAL
};

fn set_mode(network: &mut Network, node: NodeIndex, mode: NetworkMode) {
    (network.call_engine(node, |engine| engine.set_network_mode(mode))).unwrap();
}

fn count_links(network: &Network, node: NodeIndex) -> usize {
    network.get_engine(node).get_router_status().link_count
}

/// Counts two packets for each write, because TCP may acknowledge it separately.
fn measure_packets_per_minute(network: &mut Network, node: NodeIndex, minute_count: u32) -> f64 {
    let initial_count = network.get_write_count(node);
    network.run_for(MINUTE * minute_count);
    2.0 * (network.get_write_count(node) - initial_count) as f64 / f64::from(minute_count)
}

fn set_blocked(network: &mut Network, left: NodeIndex, right: NodeIndex, is_blocked: bool) {
    network.set_blocked(left, right, is_blocked);
    network.set_blocked(right, left, is_blocked);
}

/// Returns a phone that is in a group and in a direct conversation, which the fixture selects.
fn create_phone() -> (Fixture, NodeIndex) {
    let mut fixture = Fixture::new(1);
    let phone = fixture.add_member(RIGHT_RELAY);
    fixture.group_id = fixture.call_with_user(
        FOUNDER,
        |app, _, user_id| app.create_direct_group(user_id, None),
        phone,
    );
    fixture.network.run_for(MINUTE);
    if fixture.get_view(phone).unwrap().state != GroupState::Member {
        fixture.accept_invitation(phone);
    }
    fixture.network.run_for(MINUTE * 5);
    (fixture, phone)
}

#[track_caller]
fn assert_delivery(fixture: &mut Fixture, phone: NodeIndex, text: &str, timeout: Duration) {
    fixture.send_message(FOUNDER, text);
    fixture.network.run_for(timeout);
    assert!(
        fixture.list_texts(phone).contains(text),
        "{text} is missing"
    );
}

#[test]
fn an_idle_phone_exchanges_at_most_two_packets_a_minute_and_gets_messages_at_once() {
    let (mut fixture, phone) = create_phone();
    let normal_rate = measure_packets_per_minute(&mut fixture.network, phone, 10);
    set_mode(&mut fixture.network, phone, LOW_POWER);
    let rate = measure_packets_per_minute(&mut fixture.network, phone, 120);
    println!("{normal_rate} packets a minute, and {rate} in low-power mode");
    assert!(normal_rate >= 24.0 && rate <= 2.0, "{normal_rate}, {rate}");
    // The messages arrive at different phases of the probe interval.
    for index in 0..8 {
        assert_delivery(
            &mut fixture,
            phone,
            &index.to_string(),
            Duration::from_secs(2),
        );
        fixture.network.run_for(Duration::from_secs(25 * index));
    }
}

#[test]
fn neighbours_do_not_raise_an_idle_phone_above_two_packets_a_minute() {
    let (mut fixture, phone) = create_phone();
    let network = &mut fixture.network;
    set_mode(network, phone, LOW_POWER);
    for index in 0..6 {
        let neighbour = network.add_device();
        set_mode(network, neighbour, [LOW_POWER, NORMAL][index % 2]);
        network.connect(neighbour, RIGHT_RELAY);
        network.connect(neighbour, phone);
    }
    network.run_for(MINUTE * 5);
    let rate = measure_packets_per_minute(network, phone, 120);
    println!("{rate} packets a minute");
    assert!(rate <= 2.0, "{rate}");
    assert_eq!(count_links(network, phone), 7);
}

#[test]
fn links_survive_changes_of_mode_and_a_late_wake() {
    let (mut fixture, phone) = create_phone();
    let network = &mut fixture.network;
    network.take_events(RIGHT_RELAY);
    for mode in [LOW_POWER, NORMAL, LOW_POWER] {
        set_mode(network, phone, mode);
        network.run_for(Duration::from_secs(170));
    }
    network.set_paused(phone, true);
    network.run_for(MINUTE * 14);
    network.set_paused(phone, false);
    network.run_for(MINUTE);
    assert_eq!(count_links(network, phone), 1);
    assert!(
        !network.take_events(RIGHT_RELAY).contains(&Event::Peers),
        "the link was replaced"
    );
}

#[test]
fn both_ends_close_a_low_power_link_that_failed_silently() {
    let (mut fixture, phone) = create_phone();
    let network = &mut fixture.network;
    set_mode(network, phone, LOW_POWER);
    network.run_for(Duration::from_secs(1));
    let initial_count = count_links(network, RIGHT_RELAY);
    set_blocked(network, phone, RIGHT_RELAY, true);
    network.run_for(Duration::from_secs(190));
    assert_eq!(count_links(network, phone), 0);
    network.run_for(MINUTE * 15);
    assert_eq!(count_links(network, RIGHT_RELAY), initial_count - 1);
    set_blocked(network, phone, RIGHT_RELAY, false);
    assert_delivery(&mut fixture, phone, "after the outage", MINUTE);
}

#[test]
fn a_device_notices_the_loss_of_its_low_power_parent_as_soon_as_of_any_other() {
    let (mut fixture, phone) = create_phone();
    let network = &mut fixture.network;
    set_mode(network, phone, LOW_POWER);
    let child = network.add_device();
    network.connect(child, phone);
    network.run_for(MINUTE * 5);
    assert_eq!(count_links(network, child), 1);
    set_blocked(network, phone, child, true);
    network.run_for(Duration::from_secs(24));
    assert_eq!(count_links(network, child), 0);
}

#[test]
fn a_neighbour_that_returns_replaces_its_dead_link() {
    // Which end closes a duplicate link depends on the order of their keys.
    for returning_index in 0..2 {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        let phones = [(); 2].map(|()| network.add_device());
        let (returning, staying) = (phones[returning_index], phones[1 - returning_index]);
        for phone in phones {
            network.connect(phone, relay);
            set_mode(&mut network, phone, LOW_POWER);
        }
        network.connect(returning, staying);
        network.run_for(MINUTE * 5);
        let store = network.crash_node(returning);
        // This time the other phone dials, and learns the key only from the handshake.
        network.get_config_mut(returning).peers.pop();
        network.start_node(returning, store).unwrap();
        network.connect(staying, returning);
        network.run_for(MINUTE);
        assert_eq!(phones.map(|phone| count_links(&network, phone)), [2, 2]);
    }
}

#[test]
fn a_metered_phone_accepts_no_link_and_forwards_nothing_unless_its_user_allows_it() {
    let mut fixture = Fixture::new(1);
    let phone = fixture.network.add_device();
    fixture.network.connect(phone, LEFT_RELAY);
    let [dialler, listener] = [(); 2].map(|()| fixture.add_member(LEFT_RELAY));
    let network = &mut fixture.network;
    network.disconnect(dialler, LEFT_RELAY);
    network.disconnect(listener, LEFT_RELAY);
    network.connect(dialler, phone);
    network.connect(phone, listener);
    network.run_for(MINUTE);
    assert_eq!(count_links(network, phone), 3);

    let allowed = NetworkMode {
        serves_on_metered: true,
        ..METERED
    };
    for (index, mode) in [METERED, allowed, METERED, NORMAL].into_iter().enumerate() {
        set_mode(&mut fixture.network, phone, mode);
        fixture.network.run_for(MINUTE * 2);
        fixture.send_message(FOUNDER, &index.to_string());
        fixture.network.run_for(MINUTE * 2);
        let expected = index % 2 == 1;
        assert_eq!(
            count_links(&fixture.network, dialler),
            usize::from(expected)
        );
        assert_eq!(count_links(&fixture.network, listener), 1);
        for node in [dialler, listener] {
            let has_text = fixture.list_texts(node).contains(&index.to_string());
            assert_eq!(has_text, expected, "{node:?} in step {index}");
        }
    }
}

#[test]
fn a_relay_refuses_to_save_power_or_data() {
    let mut network = Network::new(1);
    let relay = network.add_relay();
    for mode in [LOW_POWER, METERED] {
        (network.call_engine(relay, |engine| engine.set_network_mode(mode))).unwrap_err();
    }
}
