//! A user's devices on one LAN, of which some lose their relay.

use shardfeed_node::app::AppConfig;
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::IdentitySource;

use super::*;

/// Adds a device for each of `relay_indexes` to the author's user, and links all devices to each other.
/// The user follows 20 others, and has a group. Returns the devices, the author first.
fn create_household(valley: &mut Valley, relay_indexes: &[usize]) -> Vec<NodeIndex> {
    let (network, mut devices) = (&mut valley.network, vec![valley.author]);
    for index in relay_indexes {
        let code = (network.call(valley.author, |app| app.create_link_code())).unwrap();
        let device = network.add_node(AppConfig {
            identity: IdentitySource::Link(code),
            ..AppConfig::default()
        });
        network.connect(device, valley.relays[*index]);
        (devices.iter()).for_each(|other| network.connect(device, *other));
        devices.push(device);
        network.run_for(seconds(10));
    }
    for _ in 0..20 {
        let followed = network.add_device();
        follow_user(network, valley.author, followed);
    }
    let group = NewGroup {
        name: "family".into(),
        ..NewGroup::default()
    };
    (network.call(valley.author, |app| app.create_group(group))).unwrap();
    network.run_for(seconds(70));
    devices
}

#[test]
fn a_device_uses_the_relay_of_another_device_until_its_own_returns() {
    for (seed, is_hanging) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut valley = Valley::new(seed, 2);
        create_household(&mut valley, &[1]);
        let [own, sibling] = valley.relays[..] else {
            unreachable!()
        };
        let store = (!is_hanging).then(|| valley.network.stop_node(own));
        valley.network.set_paused(own, is_hanging);
        for _ in 0..18 {
            assert!(valley.is_post_delivered(sibling, seconds(1)), "seed {seed}");
            valley.network.run_for(seconds(1));
            assert_eq!(count_devices(&valley.network, sibling), 1, "seed {seed}");
        }

        valley.network.set_paused(own, false);
        if let Some(store) = store {
            valley.network.start_node(own, store).unwrap();
        }
        valley.network.run_for(seconds(15));
        let device_counts = [own, sibling].map(|relay| count_devices(&valley.network, relay));
        assert_eq!(device_counts, [1, 1], "seed {seed}");
    }
}

#[test]
fn one_of_the_devices_of_a_failed_relay_dials_the_sibling_first() {
    for seed in 0..3 {
        let mut valley = Valley::new(seed, 2);
        create_household(&mut valley, &[0, 0]);
        let sibling = valley.relays[1];
        valley.network.stop_node(valley.relays[0]);
        assert!(valley.is_post_delivered(sibling, seconds(1)), "seed {seed}");
        let device_counts = [15, 30].map(|duration_s| {
            valley.network.run_for(seconds(duration_s));
            count_devices(&valley.network, sibling)
        });
        assert_eq!(device_counts, [1, 3], "seed {seed}");
    }
}

#[test]
fn a_device_dials_the_sibling_when_the_other_device_leaves_or_hangs() {
    for is_hanging in [false, true] {
        let mut valley = Valley::new(1, 2);
        let other_device = create_household(&mut valley, &[1])[1];
        valley.network.stop_node(valley.relays[0]);
        valley.network.run_for(seconds(5));
        match is_hanging {
            true => valley.network.set_paused(other_device, true),
            false => drop(valley.network.stop_node(other_device)),
        }
        let timeout = seconds(if is_hanging { 4 } else { 1 });
        assert!(valley.is_post_delivered(valley.relays[1], timeout));
    }
}

#[test]
fn a_neighbour_outside_one_of_the_groups_does_not_delay_the_sibling() {
    let mut valley = Valley::new(1, 2);
    let network = &mut valley.network;
    let neighbour = network.add_device();
    network.connect(neighbour, valley.relays[1]);
    network.connect(neighbour, valley.author);
    for _ in 0..20 {
        let followed = network.add_device();
        for follower in [valley.author, neighbour] {
            follow_user(network, follower, followed);
        }
    }
    let group = NewGroup {
        name: "family".into(),
        ..NewGroup::default()
    };
    (network.call(valley.author, |app| app.create_group(group))).unwrap();
    network.run_for(seconds(70));
    network.stop_node(valley.relays[0]);
    network.run_for(seconds(1));
    assert_eq!(count_devices(network, valley.relays[1]), 2);
}
