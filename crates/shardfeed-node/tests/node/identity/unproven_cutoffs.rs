//! Posts of a removed device that no valid cut-off covers.

use shardfeed_core::replica::Origin;
use shardfeed_node::app::identity::DeviceState;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn entries_before_a_lost_cutoff_entry_can_be_kept() {
    let mut fixture = Fixture::new(1);
    fixture.network.disconnect(FOLLOWER, RELAY);
    let laptop = fixture.pair_device();
    fixture.publish_post(laptop, "stored");
    let followed = fixture.follow_new_user(laptop);
    fixture.sync_and_disconnect(&[PRIMARY, laptop]);
    fixture.publish_post(laptop, "lost");
    fixture.follow_new_user(laptop);
    fixture.connect_and_sync(laptop, PRIMARY);
    fixture.revoke_device(PRIMARY, laptop);
    // The relay gets the revocation and no other entry.
    let author = fixture.author;
    let head = fixture.call(PRIMARY, |app| Ok(app.get_store().get_root_head(&author)?));
    fixture.call(RELAY, |app| {
        Ok(app
            .get_store()
            .insert_root_entry(&head.unwrap(), Origin::Bundle)?)
    });

    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    fixture.decide_late_entries(recovered, true);
    assert!(fixture.list_late_entries(recovered).is_empty());
    assert_eq!(fixture.list_follows(recovered), [followed]);
    fixture.connect_and_sync(FOLLOWER, RELAY);
    fixture.assert_view(&[recovered, FOLLOWER], &["stored"], &[]);
}

#[test]
fn device_whose_link_and_removal_are_void_is_suspended() {
    let mut fixture = Fixture::new(2);
    fixture.publish_post(PRIMARY, "phone");
    fixture.sync_and_disconnect(&[FOLLOWER]);
    let laptop = fixture.pair_device();
    let laptop_id = fixture.get_device_id(laptop);
    fixture.publish_post(laptop, "laptop");
    fixture.run_sync();
    fixture.call(PRIMARY, |app| app.retire_device(laptop_id));
    fixture.sync_and_disconnect(&[PRIMARY, laptop]);
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, FOLLOWER);
    fixture.revoke_device(recovered, PRIMARY);
    fixture.connect_and_sync(recovered, RELAY);
    assert_eq!(
        fixture.get_device_state(recovered, laptop_id),
        Some(DeviceState::Suspended)
    );
    fixture.revoke_device(recovered, laptop);
    fixture.decide_late_entries(recovered, true);
    fixture.assert_view(&[recovered, FOLLOWER], &["laptop", "phone"], &[]);
}
