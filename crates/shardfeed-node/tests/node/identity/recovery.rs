//! Recovery by phrase.

use shardfeed_node::app::identity::DeviceState;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn stolen_primary_cannot_undo_the_recovery_with_a_longer_root() {
    let mut fixture = Fixture::new(1);
    let secondary = fixture.pair_device();
    fixture.publish_post(PRIMARY, "a");
    fixture.publish_post(secondary, "b");
    fixture.run_sync();
    fixture.network.disconnect(PRIMARY, RELAY);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    let [stolen_id, secondary_id] = [PRIMARY, secondary].map(|node| fixture.get_device_id(node));
    fixture.call(recovered, |app| {
        app.revoke_device(stolen_id)
            .and_then(|()| app.confirm_device(secondary_id))
    });
    fixture.run_sync();

    fixture.call(PRIMARY, |app| app.revoke_device(secondary_id));
    let added_ids: Vec<_> = (0..10)
        .map(|seed| fixture.link_keys(PRIMARY, seed).unwrap())
        .collect();
    fixture.publish_post(PRIMARY, "hidden");
    fixture.publish_post(secondary, "c");
    fixture.network.connect(PRIMARY, FOLLOWER);
    fixture.connect_and_sync(PRIMARY, RELAY);
    fixture.assert_view(
        &[recovered, secondary, FOLLOWER, RELAY],
        &["a", "b", "c"],
        &[],
    );
    assert_eq!(
        fixture.get_device_state(recovered, secondary_id),
        Some(DeviceState::Live)
    );
    // A link that arrives after its signer's revocation is listed as suspended, and others are unknown.
    for added_id in added_ids {
        let state = fixture.get_device_state(recovered, added_id);
        assert!(
            matches!(state, None | Some(DeviceState::Suspended)),
            "{state:?}"
        );
        assert_eq!(fixture.get_device_state(secondary, added_id), state);
    }
    assert!(!fixture.is_linked(PRIMARY));
}

#[test]
fn recovery_from_a_follower_keeps_every_device_status() {
    let mut fixture = Fixture::new(2);
    let [secondary, revoked] = [(); 2].map(|()| fixture.pair_device());
    for (node, text) in [(PRIMARY, "a"), (secondary, "b"), (revoked, "c")] {
        fixture.publish_post(node, text);
    }
    fixture.run_sync();
    let revoked_id = fixture.get_device_id(revoked);
    fixture.call(PRIMARY, |app| {
        app.retire_device(revoked_id)
            .and_then(|()| app.revoke_device(revoked_id))
    });
    fixture.network.disconnect(revoked, RELAY);
    fixture.publish_post(revoked, "hidden");
    let followed = fixture.follow_new_user(PRIMARY);
    fixture.run_sync();
    fixture.connect_and_sync(revoked, RELAY);
    let (recovered, lost_id) = (fixture.start_recovery(), fixture.get_device_id(PRIMARY));
    fixture.network.stop_node(PRIMARY);
    fixture.network.disconnect(FOLLOWER, RELAY);

    fixture.publish_post(recovered, "d");
    fixture.connect_and_sync(recovered, FOLLOWER);
    fixture.assert_view(&[recovered, FOLLOWER], &["a", "b", "c", "d"], &[]);
    fixture.call(recovered, |app| app.revoke_device(lost_id));
    fixture.connect_and_sync(recovered, RELAY);
    fixture.assert_view(&[recovered, secondary, RELAY], &["a", "b", "c", "d"], &[]);
    let recovered_id = fixture.get_device_id(recovered);
    assert_eq!(
        fixture.get_device_state(secondary, recovered_id),
        Some(DeviceState::Live)
    );
    assert_eq!(fixture.list_follows(recovered), [followed]);
}

#[test]
fn recovery_through_an_empty_relay_joins_the_old_root_later() {
    let mut fixture = Fixture::new(3);
    let secondary = fixture.pair_device();
    fixture.publish_post(secondary, "before");
    let [unfollowed, followed] = [(); 2].map(|()| fixture.follow_new_user(PRIMARY));
    fixture.call(PRIMARY, |app| app.unfollow_user(unfollowed));
    fixture.run_sync();
    let (recovered, empty_relay) = (fixture.start_recovery(), fixture.network.add_relay());
    fixture.network.stop_node(PRIMARY);
    fixture.publish_post(recovered, "early");
    fixture.run_sync();
    assert!(!fixture.is_linked(recovered));
    fixture.connect_and_sync(recovered, empty_relay);
    fixture.assert_view(&[empty_relay], &["early"], &[]);

    fixture.connect_and_sync(empty_relay, RELAY);
    fixture.assert_view(&[recovered, secondary, FOLLOWER], &["before", "early"], &[]);
    assert_eq!(fixture.call(secondary, |app| app.list_devices()).len(), 3);
    assert_eq!(fixture.list_follows(recovered), [followed]);
}

#[test]
fn concurrent_recoveries_end_with_one_primary_and_both_devices() {
    for clock_difference_ms in [0, 600_000] {
        let mut fixture = Fixture::new(4);
        let other_relay = fixture.network.add_relay();
        fixture.connect_and_sync(other_relay, RELAY);
        fixture.network.disconnect(other_relay, RELAY);
        let nodes = [(); 2].map(|()| fixture.start_recovery());
        fixture.network.stop_node(PRIMARY);
        for (index, (relay, text)) in [(RELAY, "a"), (other_relay, "b")].into_iter().enumerate() {
            fixture
                .network
                .set_wall_clock(nodes[index], index as u64 * clock_difference_ms);
            fixture.publish_post(nodes[index], text);
            fixture.network.connect(nodes[index], relay);
        }
        fixture.run_sync();
        fixture.connect_and_sync(other_relay, RELAY);
        assert_eq!(nodes.map(|node| fixture.is_linked(node)), [true; 2]);
        fixture.assert_view(&[nodes[0], nodes[1], FOLLOWER], &["a", "b"], &[]);
        assert_ne!(
            fixture.link_keys(nodes[0], 1).is_ok(),
            fixture.link_keys(nodes[1], 1).is_ok()
        );
    }
}

#[test]
fn revoking_the_lost_phone_suspends_the_laptop_until_it_is_confirmed() {
    // In the second case the laptop's link arrives only after the revocation of its linker.
    for (seed, is_link_known) in [(5, true), (6, false)] {
        let mut fixture = Fixture::new(seed);
        let first_peer = fixture.network.add_relay();
        if !is_link_known {
            fixture.connect_and_sync(first_peer, RELAY);
            fixture.network.disconnect(first_peer, RELAY);
        }
        let laptop = fixture.pair_device();
        fixture.publish_post(laptop, "a");
        fixture.run_sync();
        let [phone_id, laptop_id] = [PRIMARY, laptop].map(|node| fixture.get_device_id(node));
        let recovered = fixture.start_recovery();
        fixture.network.stop_node(PRIMARY);
        fixture.network.disconnect(laptop, RELAY);
        fixture.connect_and_sync(recovered, first_peer);
        if is_link_known {
            fixture.connect_and_sync(first_peer, RELAY);
        }
        let revoked_ids = fixture.call(recovered, |app| {
            app.revoke_device_with_links(phone_id, false)
        });
        assert_eq!(revoked_ids, [phone_id]);
        fixture.connect_and_sync(recovered, RELAY);
        fixture.publish_post(laptop, "b");
        let followed = fixture.follow_new_user(recovered);
        fixture.connect_and_sync(laptop, RELAY);
        assert_eq!(
            fixture.get_device_state(laptop, laptop_id),
            Some(DeviceState::Suspended)
        );
        assert_eq!(fixture.list_follows(laptop), []);
        fixture.assert_view(&[FOLLOWER], &["a"], &[]);

        fixture.call(recovered, |app| app.confirm_device(laptop_id));
        fixture.run_sync();
        fixture.publish_post(laptop, "c");
        fixture.run_sync();
        fixture.assert_view(&[recovered, laptop, FOLLOWER], &["a", "b", "c"], &[]);
        assert_eq!(fixture.list_follows(laptop), [followed]);
    }
}
