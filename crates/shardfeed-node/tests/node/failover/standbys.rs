//! A user's devices on one LAN, of which some lose their relay.

use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::{PROFILE_PURPOSE, PageRequest};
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

/// Returns a valley whose author has a standby, and a user named "Lan" on the second relay.
fn create_valley_with_stranger() -> (Valley, NodeIndex) {
    let mut valley = Valley::new(1, 2);
    let network = &mut valley.network;
    let stranger = network.add_device();
    network.connect(stranger, valley.relays[1]);
    let audience = Audience::Public(PROFILE_PURPOSE.into());
    let profile = NewEntry::new(audience, &json!({"name": "Lan"}));
    (network.call(stranger, |app| app.publish_entry(&profile))).unwrap();
    create_household(&mut valley, &[1]);
    (valley, stranger)
}

fn start_search(valley: &mut Valley) -> Option<u64> {
    (valley.network)
        .call_engine(valley.author, |engine| engine.query_directory("Lan"))
        .unwrap()
}

#[test]
fn a_search_for_people_reaches_the_sibling_beside_a_standby() {
    for (is_hanging, delay_s) in [(false, 0), (false, 5), (true, 0), (true, 15)] {
        let (mut valley, _) = create_valley_with_stranger();
        match is_hanging {
            true => valley.network.set_paused(valley.relays[0], true),
            false => drop(valley.network.stop_node(valley.relays[0])),
        }
        valley.network.run_for(seconds(delay_s));
        let case = format!("is_hanging {is_hanging}, delay_s {delay_s}");
        assert!(start_search(&mut valley).is_some(), "{case}");
        let network = &mut valley.network;
        network.run_for(seconds(if is_hanging { 4 } else { 1 }));
        let list = (network.call(valley.author, |app| app.search_people("Lan"))).unwrap();
        assert!(list.includes_relay && list.people.len() == 1, "{case}");
    }
}

#[test]
fn a_search_for_people_waits_for_no_relay_once_the_sibling_is_unreachable() {
    let (mut valley, _) = create_valley_with_stranger();
    for relay in valley.relays.clone() {
        valley.network.stop_node(relay);
    }
    valley.network.run_for(seconds(10));
    assert_eq!(start_search(&mut valley), None);
}

#[test]
fn a_follow_and_an_invitation_arrive_beside_a_standby() {
    let (mut valley, stranger) = create_valley_with_stranger();
    let (network, author) = (&mut valley.network, valley.author);
    network.stop_node(valley.relays[0]);
    network.run_for(seconds(2));
    follow_user(network, author, stranger);
    let stranger_id = get_user_id(network, stranger);
    let group_id = network.call(author, |app| {
        let group_id = app.list_groups()?[0].group_id;
        app.invite_member(group_id, stranger_id).map(|_| group_id)
    });
    network.run_for(seconds(3));
    assert!(count_author_bytes(network, author, stranger) > 0);
    let list = network.call(stranger, |app| {
        app.list_notifications(&PageRequest::default())
    });
    assert_eq!(list.unwrap().notifications.len(), 1);
    (network.call(stranger, |app| app.get_group(group_id.unwrap()))).unwrap();
}
