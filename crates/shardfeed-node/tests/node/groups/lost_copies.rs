//! A node that confirmed a post or an attachment no longer holds it.

use std::time::Duration;

use rand::SeedableRng;
use shardfeed_core::SeededRng;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::Store;

use super::devices::revoke_device;
use super::files::{PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

fn create_backup(fixture: &mut Fixture, node: NodeIndex) -> Store {
    let mut backup = fixture.network.get_store(node).copy_to_memory().unwrap();
    backup
        .renew_incarnation(&mut SeededRng::seed_from_u64(1))
        .unwrap();
    backup
}

/// Adds a follower of the founder. The two have a link to each other and none to a relay.
fn add_isolated_follower(fixture: &mut Fixture) -> NodeIndex {
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.add_follower(FOUNDER)
}

#[test]
fn unfollow_by_the_only_holder_clears_stored_elsewhere() {
    let mut fixture = Fixture::new(4);
    let (follower, author) = (
        add_isolated_follower(&mut fixture),
        fixture.get_user_id(FOUNDER),
    );
    let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &file);
    fixture.network.disconnect(follower, FOUNDER);
    fixture.call(follower, |app, _| app.unfollow_user(author));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.connect(follower, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(false));

    fixture.call(follower, |app, _| app.follow_user(author, None));
    fixture.wait_until_stored(FOUNDER, &file);
    assert!(fixture.get_file_bytes(follower) >= PHOTO_BYTES as u64);
}

#[test]
fn restored_phone_gets_the_file_that_it_kept_again() {
    for visibility in [Visibility::Public, Visibility::Group] {
        let mut fixture = Fixture::new(5);
        let keeper = match visibility {
            Visibility::Public => add_isolated_follower(&mut fixture),
            Visibility::Group => fixture.add_member(LEFT_RELAY),
        };
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let backup = create_backup(&mut fixture, keeper);
        let file = fixture.attach_file(FOUNDER, visibility, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        fixture.network.stop_node(keeper);
        fixture.network.start_node(keeper, backup).unwrap();
        assert_eq!(fixture.get_file_bytes(keeper), 0);

        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
        assert!(fixture.get_file_bytes(keeper) >= PHOTO_BYTES as u64);
    }
}

#[test]
fn author_uploads_its_files_again_to_a_restored_relay() {
    let mut fixture = Fixture::new(1);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let backup = create_backup(&mut fixture, LEFT_RELAY);
    let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &file);
    let store = fixture.network.stop_node(FOUNDER);
    fixture.network.stop_node(LEFT_RELAY);
    fixture.network.start_node(LEFT_RELAY, backup).unwrap();
    fixture.network.start_node(FOUNDER, store).unwrap();

    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let follower = fixture.add_follower(RIGHT_RELAY);
    fixture.assert_readable(follower, &file);
}

#[test]
fn block_on_the_relay_clears_stored_elsewhere_until_it_ends() {
    for is_author_online in [true, false] {
        let mut fixture = Fixture::new(2);
        fixture.start_partition();
        let author = fixture.get_user_id(FOUNDER);
        let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if !is_author_online {
            fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        }
        fixture.call(LEFT_RELAY, |app, _| app.block_user(author));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if !is_author_online {
            fixture.network.connect(FOUNDER, LEFT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(false));

        fixture.call(LEFT_RELAY, |app, _| app.unblock_user(author));
        fixture.wait_until_stored(FOUNDER, &file);
        assert!(fixture.get_file_bytes(LEFT_RELAY) >= PHOTO_BYTES as u64);
    }
}

#[test]
fn file_that_only_a_revoked_device_kept_goes_to_a_member() {
    let mut fixture = Fixture::new(3);
    let member = fixture.add_member(RIGHT_RELAY);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.start_partition();
    let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    let received = fixture.attach_file(tablet, Visibility::Group, PHOTO_BYTES + 1);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(tablet, LEFT_RELAY);
    revoke_device(&mut fixture, FOUNDER, tablet);
    fixture.end_partition();

    fixture.wait_until_stored(FOUNDER, &file);
    fixture.wait_until_stored(FOUNDER, &received);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.assert_readable(member, &file);
    fixture.assert_readable(member, &received);
}

#[test]
fn mark_follows_a_phone_that_has_lost_its_file_without_a_notice() {
    for fault in [
        "rollback",
        "restore from before the follow",
        "revocation",
        "absence",
    ] {
        let mut fixture = Fixture::new(6);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        let primary = fixture.add_member(FOUNDER);
        let keeper = fixture.link_device(primary, FOUNDER);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(primary, FOUNDER);
        let (mut backup, author) = (
            create_backup(&mut fixture, keeper),
            fixture.get_user_id(FOUNDER),
        );
        fixture.call(keeper, |app, _| app.follow_user(author, None));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if fault == "rollback" {
            backup = fixture.network.get_store(keeper).copy_to_memory().unwrap();
        }
        let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        fixture.network.run_for(DELIVERY_TIMEOUT * 10);
        if fault == "revocation" {
            revoke_device(&mut fixture, primary, keeper);
        }
        fixture.network.stop_node(keeper);
        match fault {
            "revocation" | "absence" => fixture.network.connect(primary, FOUNDER),
            _ => fixture.network.start_node(keeper, backup).unwrap(),
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let is_held = match fault {
            "rollback" => fixture.get_file_bytes(keeper) >= PHOTO_BYTES as u64,
            _ => fault == "absence",
        };
        assert_eq!(
            fixture.read_stored_elsewhere(FOUNDER, &file),
            Some(is_held),
            "{fault}"
        );
        assert!(is_held || fault != "rollback");
    }
}

#[test]
fn mark_clears_when_a_keeper_returns_behind_forwarders_without_its_follow() {
    for fault in ["restore", "rollback", "restart of the author", "absence"] {
        for (seed, offline_minutes) in [(6, 5), (7, 20), (8, 70)] {
            let mut fixture = Fixture::new(seed);
            fixture.network.disconnect(FOUNDER, LEFT_RELAY);
            let [near, far, keeper] = [(); 3].map(|()| fixture.network.add_device());
            for (first, second) in [(near, FOUNDER), (far, near), (keeper, far)] {
                fixture.network.connect(first, second);
            }
            fixture.network.run_for(DELIVERY_TIMEOUT);
            let backup = match fault {
                "rollback" => fixture.network.get_store(keeper).copy_to_memory().unwrap(),
                _ => create_backup(&mut fixture, keeper),
            };
            let author = fixture.get_user_id(FOUNDER);
            fixture.call(keeper, |app, _| app.follow_user(author, None));
            let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
            fixture.wait_until_stored(FOUNDER, &file);
            let store = fixture.network.stop_node(keeper);
            if fault == "restart of the author" {
                let store = fixture.network.stop_node(FOUNDER);
                fixture.network.start_node(FOUNDER, store).unwrap();
            }
            (fixture.network).run_for(Duration::from_secs(60 * offline_minutes));
            assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));

            let is_held = fault == "absence";
            let store = if is_held { store } else { backup };
            fixture.network.start_node(keeper, store).unwrap();
            fixture.network.run_for(DELIVERY_TIMEOUT);
            assert_eq!(fixture.get_file_bytes(keeper) > 0, is_held);
            assert_eq!(
                fixture.read_stored_elsewhere(FOUNDER, &file),
                Some(is_held),
                "{fault} after {offline_minutes} minutes"
            );
        }
    }
}

#[test]
fn restart_keeps_the_confirmation_of_an_offline_device() {
    for is_own_device in [true, false] {
        let mut fixture = Fixture::new(6);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        let keeper = match is_own_device {
            true => fixture.link_device(FOUNDER, FOUNDER),
            false => fixture.add_follower(FOUNDER),
        };
        let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        fixture.network.stop_node(keeper);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let store = fixture.network.stop_node(FOUNDER);
        fixture.network.start_node(FOUNDER, store).unwrap();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
    }
}

#[test]
fn group_file_returns_to_a_member_whose_phone_was_rolled_back() {
    for fault in ["rollback", "rollback and restart of the author", "absence"] {
        let mut fixture = Fixture::new(6);
        let keeper = fixture.add_member(LEFT_RELAY);
        let earlier_file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &earlier_file);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let snapshot = fixture.network.get_store(keeper).copy_to_memory().unwrap();
        let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES + 1);
        fixture.wait_until_stored(FOUNDER, &file);
        if fault == "rollback and restart of the author" {
            let store = fixture.network.stop_node(FOUNDER);
            fixture.network.start_node(FOUNDER, store).unwrap();
        }
        fixture.network.run_for(DELIVERY_TIMEOUT * 10);
        fixture.network.stop_node(keeper);
        if fault != "absence" {
            fixture.network.start_node(keeper, snapshot).unwrap();
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
        if fault != "absence" {
            assert!(
                fixture.get_file_bytes(keeper) > 2 * PHOTO_BYTES as u64,
                "{fault}"
            );
            fixture.network.disconnect(FOUNDER, LEFT_RELAY);
            fixture.assert_readable(keeper, &earlier_file);
            fixture.assert_readable(keeper, &file);
        }
    }
}

#[test]
fn file_returns_to_a_member_that_was_rolled_back_while_unreachable() {
    for fault in ["partition", "offline author", "offline keeper"] {
        let mut fixture = Fixture::new(6);
        let keeper = fixture.add_member(RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let snapshot = fixture.network.get_store(keeper).copy_to_memory().unwrap();
        let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        fixture.network.run_for(DELIVERY_TIMEOUT * 70);
        let (first, second) = match fault {
            "partition" => (LEFT_RELAY, RIGHT_RELAY),
            "offline author" => (FOUNDER, LEFT_RELAY),
            _ => (keeper, RIGHT_RELAY),
        };
        for is_blocked in [true, false] {
            fixture.network.set_blocked(first, second, is_blocked);
            fixture.network.set_blocked(second, first, is_blocked);
            if is_blocked {
                fixture.network.stop_node(keeper);
                let store = snapshot.copy_to_memory().unwrap();
                fixture.network.start_node(keeper, store).unwrap();
                fixture.network.run_for(DELIVERY_TIMEOUT * 20);
            }
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let byte_count = fixture.get_file_bytes(keeper);
        assert!(byte_count >= PHOTO_BYTES as u64, "{fault}");
    }
}

#[test]
fn a_kept_file_adds_under_2_kb_per_idle_hour() {
    let measure_idle_bytes = |fixture: &mut Fixture| {
        let count_bytes = |fixture: &Fixture| {
            let traffic = fixture.network.get_engine(FOUNDER).get_traffic();
            traffic.bytes_received + traffic.bytes_sent
        };
        fixture.network.run_for(DELIVERY_TIMEOUT * 10);
        let initial_bytes = count_bytes(fixture);
        fixture.network.run_for(DELIVERY_TIMEOUT * 120);
        (count_bytes(fixture) - initial_bytes) / 2
    };
    for visibility in [Visibility::Group, Visibility::Public] {
        let mut fixture = Fixture::new(6);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        let forwarder = fixture.network.add_device();
        fixture.network.connect(forwarder, FOUNDER);
        let (keeper, author) = (fixture.add_member(forwarder), fixture.get_user_id(FOUNDER));
        fixture.call(keeper, |app, _| app.follow_user(author, None));
        let baseline_bytes = measure_idle_bytes(&mut fixture);
        let file = fixture.attach_file(FOUNDER, visibility, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        let byte_count = measure_idle_bytes(&mut fixture);
        assert!(
            byte_count < baseline_bytes + 2_000,
            "{byte_count} bytes per hour, and {baseline_bytes} without the file"
        );
    }
}
