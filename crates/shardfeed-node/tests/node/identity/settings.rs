//! Settings and receipts of devices that are not online together.

use shardfeed_node::App;
use shardfeed_node::app::identity::IdentitySource;

use super::fixture::{Fixture, PRIMARY, RELAY};

#[test]
fn settings_reach_a_device_that_is_never_online_with_their_writer() {
    let mut fixture = Fixture::new(1);
    let phone = fixture.pair_device();
    fixture.network.disconnect(PRIMARY, RELAY);
    let followed = fixture.follow_new_user(phone);
    fixture.run_sync();
    fixture.network.stop_node(phone);
    fixture.connect_and_sync(PRIMARY, RELAY);
    let tablet = fixture.pair_device();
    for node in [PRIMARY, tablet] {
        assert_eq!(fixture.list_follows(node), [followed]);
    }
}

#[test]
fn recovered_settings_reach_a_device_that_their_writer_did_not_know() {
    let mut fixture = Fixture::new(2);
    let phone = fixture.pair_device();
    fixture.network.disconnect(phone, RELAY);
    let followed = fixture.follow_new_user(phone);
    let laptop = fixture.pair_device();
    let recovered = fixture.start_recovery();
    fixture.network.stop_node(PRIMARY);
    for (online, offline) in [(laptop, phone), (phone, recovered), (recovered, laptop)] {
        fixture.network.disconnect(online, RELAY);
        fixture.connect_and_sync(offline, RELAY);
    }
    assert_eq!(fixture.list_follows(laptop), [followed]);
}

#[test]
fn settings_of_a_revoked_device_do_not_apply() {
    let mut fixture = Fixture::new(3);
    let stolen = fixture.pair_device();
    fixture.network.disconnect(stolen, RELAY);
    let stolen_id = fixture.get_device_id(stolen);
    fixture.call(PRIMARY, |app| app.revoke_device(stolen_id));
    fixture.follow_new_user(stolen);
    fixture.run_sync();
    let followed = fixture.follow_new_user(PRIMARY);
    let stolen_follows = fixture.list_follows(stolen);
    fixture.connect_and_sync(stolen, RELAY);
    assert_eq!(fixture.list_follows(PRIMARY), [followed]);
    assert_eq!(fixture.list_follows(stolen), stolen_follows);
}

#[test]
fn post_of_an_unlinked_device_is_not_stored_elsewhere() {
    let mut fixture = Fixture::new(4);
    let code = fixture.call(PRIMARY, App::create_link_code);
    fixture.run_sync();
    fixture.network.disconnect(PRIMARY, RELAY);
    let phone = fixture.start_device(IdentitySource::Link(code));
    fixture.publish_post(phone, "early");
    fixture.connect_and_sync(phone, RELAY);
    assert_eq!(
        fixture.list_posts(phone, |post| !post.stored_elsewhere),
        ["early"]
    );
    fixture.connect_and_sync(PRIMARY, RELAY);
    assert_eq!(
        fixture.list_posts(phone, |post| post.stored_elsewhere),
        ["early"]
    );
}
