//! Settings for a device to which their first keyring entry was not sealed.

use shardfeed_core::replica::Origin;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn setting_reaches_a_device_that_its_writer_did_not_know() {
    for is_primary_online in [true, false] {
        let mut fixture = Fixture::new(1);
        let laptop = fixture.pair_device();
        fixture.sync_and_disconnect(&[laptop]);
        let tablet = fixture.pair_device();
        fixture.sync_and_disconnect(&[tablet]);
        if !is_primary_online {
            fixture.sync_and_disconnect(&[PRIMARY]);
        }
        let followed = fixture.follow_new_user(laptop);
        fixture.sync_sequentially(&[laptop]);
        fixture.network.stop_node(PRIMARY);
        fixture.sync_sequentially(&[tablet]);
        assert_eq!(
            fixture.list_follows(tablet),
            [followed],
            "is_primary_online: {is_primary_online}"
        );
    }
}

#[test]
fn settings_from_before_a_recovery_reach_an_offline_device() {
    for first_peer in [RELAY, FOLLOWER] {
        let mut fixture = Fixture::new(2);
        fixture.sync_and_disconnect(&[FOLLOWER]);
        let laptop = fixture.pair_device();
        fixture.sync_and_disconnect(&[laptop, PRIMARY]);
        let recovered = fixture.start_recovery();
        let followed = fixture.follow_new_user(recovered);
        fixture.connect_and_sync(recovered, first_peer);
        fixture.network.disconnect(recovered, first_peer);
        fixture.sync_sequentially(&[recovered, laptop]);
        assert_eq!(fixture.list_follows(laptop), [followed], "{first_peer:?}");
    }
}

#[test]
fn long_root_does_not_reduce_the_keyring_recipients() {
    let mut fixture = Fixture::new(3);
    let devices = [(); 5].map(|()| fixture.pair_device());
    for seed in 0..32 {
        let device_id = fixture.link_keys(PRIMARY, seed).unwrap();
        fixture.call(PRIMARY, |app| app.retire_device(device_id));
    }
    fixture.sync_and_disconnect(&devices);
    let followed = fixture.follow_new_user(PRIMARY);
    fixture.sync_and_disconnect(&[PRIMARY]);
    fixture.sync_sequentially(&devices);
    for node in devices {
        assert_eq!(fixture.list_follows(node), [followed], "{node:?}");
    }
}

#[test]
fn recovering_device_that_holds_a_revocation_accepts_settings() {
    let mut fixture = Fixture::new(4);
    let [second, third] = [(); 2].map(|()| fixture.start_recovery());
    fixture.sync_and_disconnect(&[PRIMARY]);
    fixture.connect_and_sync(second, RELAY);
    fixture.revoke_device(second, PRIMARY);
    let (author, revoked_id) = (fixture.author, fixture.get_device_id(PRIMARY));
    let certificate = fixture.call(second, |app| {
        Ok(app.get_store().certify_device(&author, revoked_id)?)
    });
    fixture.call(third, |app| {
        Ok(app
            .get_store()
            .insert_device_certificate(&certificate.unwrap(), Origin::Bundle)?)
    });
    let followed = fixture.follow_new_user(third);
    fixture.connect_and_sync(third, RELAY);
    assert_eq!(fixture.list_follows(second), [followed]);
}
