//! The settings that a revoked device writes or reads.

use shardfeed_core::Topic;
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::LateKind;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::LogKind;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[track_caller]
fn assert_late_unfollow_and_departure(fixture: &mut Fixture, node: NodeIndex) {
    let mut kinds = Vec::from_iter(fixture.list_late_entries(node).iter().map(|late| late.kind));
    kinds.sort_by_key(|kind| *kind as u8);
    assert_eq!(kinds, [LateKind::Unfollow, LateKind::Departure]);
}

#[test]
fn mirror_puts_no_late_setting_in_force() {
    let mut fixture = Fixture::new(1);
    fixture.set_default_mirror(PRIMARY);
    let followed = fixture.follow_new_user(PRIMARY);
    let group_id = fixture.create_group(FOLLOWER, &[PRIMARY]);
    fixture.send_message(PRIMARY, group_id, "message");
    let [stolen, tablet] = [(); 2].map(|()| fixture.pair_device());
    fixture.sync_and_disconnect(&[PRIMARY, tablet]);
    fixture.revoke_device(PRIMARY, stolen);
    fixture.call(stolen, |app| app.unfollow_user(followed));
    fixture.call(stolen, |app| app.leave_group(group_id));
    fixture.sync_and_disconnect(&[stolen]);
    fixture.sync_sequentially(&[PRIMARY, tablet]);
    for node in [PRIMARY, tablet] {
        assert_eq!(fixture.list_follows(node), [followed]);
        assert_eq!(fixture.list_messages(node, group_id), ["message"]);
        assert_late_unfollow_and_departure(&mut fixture, node);
    }
}

#[test]
fn keyring_that_is_unread_at_the_revocation_ends_at_the_revocation() {
    for is_thief_first in [false, true] {
        let mut fixture = Fixture::new(2);
        let followed = fixture.follow_new_user(PRIMARY);
        let group_id = fixture.create_group(FOLLOWER, &[PRIMARY]);
        fixture.publish_post(PRIMARY, "post");
        fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
        let recovered = fixture.start_recovery();
        fixture.connect_and_sync(recovered, FOLLOWER);
        fixture.revoke_device(recovered, PRIMARY);
        fixture.run_sync();
        if !is_thief_first {
            fixture.sync_sequentially(&[recovered]);
            fixture.network.set_wall_clock(PRIMARY, 0);
        }
        fixture.call(PRIMARY, |app| app.unfollow_user(followed));
        fixture.call(PRIMARY, |app| app.leave_group(group_id));
        fixture.sync_sequentially(&[PRIMARY, recovered]);
        assert_eq!(fixture.list_follows(recovered), [followed]);
        assert_eq!(
            fixture.get_group_state(recovered, group_id),
            Some(GroupState::Member)
        );
        assert_late_unfollow_and_departure(&mut fixture, recovered);
    }
}

#[test]
fn recovered_device_reads_no_setting_after_its_removal() {
    for is_retirement in [false, true] {
        let mut fixture = Fixture::new(3);
        let [stolen, replacement] = [(); 2].map(|()| fixture.start_recovery());
        for node in [stolen, replacement] {
            fixture.connect_and_sync(node, RELAY);
        }
        let stolen_id = fixture.get_device_id(stolen);
        fixture.call(replacement, |app| match is_retirement {
            true => app.retire_device(stolen_id),
            false => app.revoke_device(stolen_id),
        });
        fixture.follow_new_user(replacement);
        fixture.run_sync();
        let (group_id, author) = (fixture.create_group(FOLLOWER, &[]), fixture.author);
        fixture.call(FOLLOWER, |app| app.invite_member(group_id, author));
        fixture.run_sync();
        assert_eq!(
            fixture.get_group_state(replacement, group_id),
            Some(GroupState::Invited)
        );
        assert_eq!(fixture.list_follows(stolen), []);
        assert_eq!(fixture.get_group_state(stolen, group_id), None);
    }
}

#[test]
fn copy_of_a_recovered_device_reads_no_setting_after_its_revocation() {
    let mut fixture = Fixture::new(3);
    let [stolen, replacement] = [(); 2].map(|()| fixture.start_recovery());
    for node in [stolen, replacement] {
        fixture.connect_and_sync(node, RELAY);
    }
    fixture.sync_and_disconnect(&[stolen]);
    let backup = fixture.create_backup(stolen);
    fixture.replace_store(stolen, backup);
    fixture.revoke_device(replacement, stolen);
    fixture.follow_new_user(replacement);
    fixture.run_sync();

    // The copy gets the public logs that the relay serves, but not the root with its revocation.
    let (topic, copy) = (
        Topic::User(fixture.author),
        fixture.network.get_store(stolen),
    );
    let logs = copy.list_logs_of_kind(&topic, LogKind::Public).unwrap();
    let requests = logs.iter().map(|log| LogRequest {
        log_id: log.head.log_id,
        remote_sequence: Some(log.head.sequence),
    });
    let relay = fixture.network.get_store(RELAY);
    let mut export = (relay.start_export(&topic.into(), requests.collect(), true)).unwrap();
    let batch = relay
        .export_batch(&mut export, usize::MAX)
        .unwrap()
        .unwrap();
    fixture.call(stolen, |app| {
        Ok((app.get_store()).import_batch(&topic.into(), &batch, Origin::Bundle)?)
    });
    fixture.run_sync();
    assert_eq!(
        fixture.list_follows(stolen),
        [],
        "the copy reads a setting from after the revocation"
    );
}

#[test]
fn revocation_reaches_a_group_that_the_device_joined_again() {
    for has_keyring_reached_relay in [true, false] {
        let mut fixture = Fixture::new(4);
        let laptop = fixture.pair_device();
        let inviter = fixture.network.add_device();
        fixture.network.connect(inviter, RELAY);
        let group_id = fixture.create_group(inviter, &[PRIMARY]);
        fixture.call(PRIMARY, |app| app.leave_group(group_id));
        fixture.sync_and_disconnect(&[PRIMARY, laptop, inviter]);
        fixture.network.connect(laptop, inviter);
        fixture.add_member(group_id, inviter, laptop);
        fixture.network.disconnect(laptop, inviter);
        if has_keyring_reached_relay {
            fixture.sync_sequentially(&[laptop]);
        }
        fixture.revoke_device(PRIMARY, laptop);
        fixture.network.connect(inviter, RELAY);
        fixture.sync_sequentially(&[PRIMARY]);
        fixture.sync_and_disconnect(&[inviter]);
        fixture.send_message(inviter, group_id, "later");
        fixture.connect_and_sync(laptop, inviter);
        assert_eq!(fixture.list_messages(laptop, group_id), [""; 0]);
        let is_member = fixture.get_group_state(PRIMARY, group_id) == Some(GroupState::Member);
        assert_eq!(is_member, has_keyring_reached_relay);
    }
}

#[test]
fn device_that_is_linked_after_a_revocation_lists_the_late_settings() {
    for is_linked_first in [false, true] {
        let mut fixture = Fixture::new(5);
        let followed = fixture.follow_new_user(PRIMARY);
        let group_id = fixture.create_group(PRIMARY, &[]);
        let stolen = fixture.pair_device();
        fixture.sync_and_disconnect(&[stolen]);
        fixture.revoke_device(PRIMARY, stolen);
        fixture.call(stolen, |app| app.unfollow_user(followed));
        fixture.call(stolen, |app| app.leave_group(group_id));
        let tablet = is_linked_first.then(|| fixture.pair_device());
        fixture.sync_sequentially(&[stolen]);
        let tablet = tablet.unwrap_or_else(|| fixture.pair_device());
        assert_late_unfollow_and_departure(&mut fixture, tablet);
        fixture.decide_late_entries(tablet, false);
        for node in [PRIMARY, tablet] {
            assert!(fixture.list_late_entries(node).is_empty());
            assert_eq!(fixture.list_follows(node), [followed]);
        }
    }
}

#[test]
fn earlier_revocation_does_not_delay_a_join_without_the_primary() {
    let mut fixture = Fixture::new(6);
    let [phone, lost] = [(); 2].map(|()| fixture.pair_device());
    fixture.revoke_device(PRIMARY, lost);
    fixture.sync_and_disconnect(&[PRIMARY, lost]);
    let (group_id, author) = (fixture.create_group(FOLLOWER, &[]), fixture.author);
    fixture.send_message(FOLLOWER, group_id, "message");
    let code = fixture.call(FOLLOWER, |app| app.invite_member(group_id, author));
    fixture.call(phone, |app| app.join_group_by_code(&code));
    fixture.network.run_for(std::time::Duration::from_secs(8));
    assert_eq!(fixture.list_messages(phone, group_id), ["message"]);
}

/// Returns a device that has recovered from the follower, which lacks the keyring, and revoked the primary.
fn revoke_primary_before_keyring(fixture: &mut Fixture) -> NodeIndex {
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, FOLLOWER);
    fixture.revoke_device(recovered, PRIMARY);
    fixture.run_sync();
    recovered
}

/// The primary's clock is eight hours ahead. It posts before or after it follows a user.
fn assert_recovery_from_fast_clock(is_post_last: bool) {
    const FAST_CLOCK_MS: u64 = 1_800_000_000_000 + 8 * 3_600_000;
    let mut fixture = Fixture::new(7);
    fixture.network.set_wall_clock(PRIMARY, FAST_CLOCK_MS);
    fixture.publish_post(PRIMARY, "first");
    fixture.run_sync();
    let followed = fixture.follow_new_user(PRIMARY);
    if is_post_last {
        fixture.publish_post(PRIMARY, "last");
    }
    let recovered = revoke_primary_before_keyring(&mut fixture);
    fixture.call(PRIMARY, |app| app.unfollow_user(followed));
    fixture.sync_sequentially(&[PRIMARY, recovered]);
    assert_eq!(
        fixture.list_follows(recovered),
        [followed],
        "the follow is not restored"
    );
}

#[test]
fn recovery_restores_the_settings_before_the_last_post_of_a_fast_clock() {
    assert_recovery_from_fast_clock(true);
}

#[test]
fn recovery_restores_the_settings_after_the_last_post_of_a_fast_clock() {
    assert_recovery_from_fast_clock(false);
}

#[test]
fn backdated_setting_before_the_first_keyring_sync_is_late() {
    let mut fixture = Fixture::new(8);
    let followed = fixture.follow_new_user(PRIMARY);
    fixture.publish_post(PRIMARY, "post");
    let recovered = revoke_primary_before_keyring(&mut fixture);
    fixture.network.set_wall_clock(PRIMARY, 0);
    fixture.call(PRIMARY, |app| app.unfollow_user(followed));
    fixture.sync_sequentially(&[PRIMARY, recovered]);
    assert_eq!(
        fixture.list_follows(recovered),
        [followed],
        "the revoked device's unfollow is applied"
    );
}

#[test]
fn revocation_keeps_its_age_across_restarts_with_unequal_clocks() {
    for relay_clock_ms in [1_600_000_000_000, 2_000_000_000_000] {
        let mut fixture = Fixture::new(10);
        fixture.network.set_wall_clock(RELAY, relay_clock_ms);
        fixture.network.set_wall_clock(PRIMARY, 1_900_000_000_000);
        let followed = fixture.follow_new_user(PRIMARY);
        let recovered = revoke_primary_before_keyring(&mut fixture);
        let recovered_store = fixture.network.stop_node(recovered);
        fixture.call(PRIMARY, |app| app.unfollow_user(followed));
        fixture.sync_sequentially(&[PRIMARY]);
        let relay_store = fixture.network.stop_node(RELAY);
        fixture.network.run_for(std::time::Duration::from_hours(1));
        fixture.network.start_node(RELAY, relay_store).unwrap();
        (fixture.network.start_node(recovered, recovered_store)).unwrap();
        fixture.sync_sequentially(&[recovered]);
        assert_eq!(fixture.list_follows(recovered), [followed]);
        let late = fixture.list_late_entries(recovered);
        let kinds = Vec::from_iter(late.iter().map(|late| late.kind));
        assert_eq!(kinds, [LateKind::Unfollow]);
    }
}

#[test]
fn recovery_through_a_relay_that_gets_the_keyring_later_restores_the_settings() {
    let mut fixture = Fixture::new(11);
    let followed = fixture.follow_new_user(PRIMARY);
    let recovered = revoke_primary_before_keyring(&mut fixture);
    let new_relay = fixture.network.add_relay();
    fixture.connect_and_sync(new_relay, RELAY);
    fixture.connect_and_sync(recovered, new_relay);
    assert_eq!(fixture.list_follows(recovered), [followed]);
}

#[test]
fn recovery_restores_an_earlier_setting_that_reaches_the_relay_after_the_revocation() {
    let mut fixture = Fixture::new(14);
    let first = fixture.follow_new_user(PRIMARY);
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    let second = fixture.follow_new_user(PRIMARY);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, FOLLOWER);
    fixture.revoke_device(recovered, PRIMARY);
    fixture.run_sync();
    fixture.sync_sequentially(&[PRIMARY, recovered]);
    let follows = fixture.list_follows(recovered);
    assert!(follows.contains(&first) && follows.contains(&second));
}

#[test]
fn recovery_through_a_relay_that_held_only_an_earlier_prefix_restores_the_settings() {
    let mut fixture = Fixture::new(13);
    let first = fixture.follow_new_user(PRIMARY);
    let lagging_relay = fixture.network.add_relay();
    fixture.connect_and_sync(lagging_relay, RELAY);
    fixture.network.disconnect(lagging_relay, RELAY);
    let second = fixture.follow_new_user(PRIMARY);
    let recovered = revoke_primary_before_keyring(&mut fixture);
    fixture.connect_and_sync(lagging_relay, RELAY);
    fixture.connect_and_sync(recovered, lagging_relay);
    let follows = fixture.list_follows(recovered);
    assert!(follows.contains(&first) && follows.contains(&second));
}

#[test]
fn backdated_setting_on_a_relay_that_gets_the_keyring_later_is_late() {
    let mut fixture = Fixture::new(12);
    let followed = fixture.follow_new_user(PRIMARY);
    let recovered = revoke_primary_before_keyring(&mut fixture);
    fixture.network.set_wall_clock(PRIMARY, 0);
    fixture.call(PRIMARY, |app| app.unfollow_user(followed));
    let new_relay = fixture.network.add_relay();
    for node in [PRIMARY, recovered] {
        fixture.connect_and_sync(node, new_relay);
    }
    assert_eq!(
        fixture.list_follows(recovered),
        [followed],
        "the revoked device's unfollow is applied"
    );
}

#[test]
fn recovery_from_an_outdated_root_reads_the_settings_of_an_unknown_primary() {
    let mut fixture = Fixture::new(9);
    fixture.publish_post(PRIMARY, "post");
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    let lost = fixture.start_recovery();
    fixture.connect_and_sync(lost, RELAY);
    let followed = fixture.follow_new_user(lost);
    fixture.sync_and_disconnect(&[lost]);
    let recovered = fixture.start_recovery();
    for peer in [FOLLOWER, RELAY] {
        fixture.connect_and_sync(recovered, peer);
    }
    assert_eq!(fixture.list_follows(recovered), [followed]);
}

#[test]
fn additions_that_no_relay_held_apply_with_any_clock_and_removals_are_listed() {
    for wall_clock_ms in [0, 2_000_000_000_000] {
        let mut fixture = Fixture::new(15);
        fixture.publish_post(PRIMARY, "post");
        let (first, blocked) = (
            fixture.follow_new_user(PRIMARY),
            fixture.follow_new_user(FOLLOWER),
        );
        let (left_id, relay_id) = (
            fixture.create_group(FOLLOWER, &[PRIMARY]),
            fixture.get_user_id(RELAY),
        );
        let recovered = revoke_primary_before_keyring(&mut fixture);
        fixture.network.set_wall_clock(PRIMARY, wall_clock_ms);
        let second = fixture.follow_new_user(PRIMARY);
        fixture.call(PRIMARY, |app| app.block_user(blocked));
        let created_id = fixture.create_group(PRIMARY, &[]);
        fixture.call(PRIMARY, |app| app.unfollow_user(first));
        fixture.call(PRIMARY, |app| app.leave_group(left_id));
        fixture.call(PRIMARY, |app| app.set_default_mirrors(&[relay_id]));
        fixture.sync_sequentially(&[PRIMARY, recovered]);
        // The review does not depend on the keyring key, which a restart drops.
        fixture.restart_node(recovered);

        let follows = fixture.list_follows(recovered);
        assert!(follows.contains(&first) && follows.contains(&second));
        assert!(fixture.call(recovered, |app| Ok(app.get_store().is_blocked(&blocked)?)));
        for group_id in [left_id, created_id] {
            assert_eq!(
                fixture.get_group_state(recovered, group_id),
                Some(GroupState::Member)
            );
        }
        let mut kinds = Vec::from_iter(
            fixture
                .list_late_entries(recovered)
                .iter()
                .map(|late| late.kind),
        );
        kinds.sort_by_key(|kind| *kind as u8);
        use LateKind::{Block, DefaultMirrors, Departure, Follow, Unfollow};
        assert_eq!(kinds, [Follow, Unfollow, Block, DefaultMirrors, Departure]);
        fixture.decide_late_entries(recovered, false);
        assert_eq!(fixture.list_follows(recovered), [first]);
        assert!(!fixture.call(recovered, |app| Ok(app.get_store().is_blocked(&blocked)?)));
    }
}
