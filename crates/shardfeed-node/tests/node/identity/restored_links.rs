//! Pairing and recovery after the restore of a backup.

use shardfeed_node::App;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::{DeviceState, IdentitySource};

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn restored_recovery_does_not_overrule_a_revocation() {
    // An undetected rollback relies on the certificate that the first peer supplies.
    for is_detected in [true, false] {
        let mut fixture = Fixture::new(1);
        let [phone, laptop] = [(); 2].map(|()| fixture.start_recovery());
        let backup = match is_detected {
            true => fixture.create_backup(phone),
            false => fixture.copy_store(phone),
        };
        fixture.sync_sequentially(&[phone]);
        fixture.connect_and_sync(laptop, RELAY);
        fixture.revoke_device(laptop, phone);
        fixture.sync_and_disconnect(&[FOLLOWER]);
        fixture.network.get_config_mut(phone).app.identity = IdentitySource::NewUser;
        fixture.replace_store(phone, backup);
        let first_peer = if is_detected {
            fixture.network.add_device()
        } else {
            FOLLOWER
        };
        fixture.connect_and_sync(phone, first_peer);
        fixture.connect_and_sync(phone, RELAY);
        let phone_id = fixture.get_device_id(phone);
        for node in [laptop, phone] {
            assert_eq!(
                fixture.get_device_state(node, phone_id),
                Some(DeviceState::Revoked)
            );
        }
        fixture.link_keys(laptop, 1).unwrap();
    }
}

#[test]
fn restored_recovery_continues_when_the_phrase_is_entered_again() {
    let mut fixture = Fixture::new(2);
    let phone = fixture.start_recovery();
    let backup = fixture.create_backup(phone);
    let source = std::mem::take(&mut fixture.network.get_config_mut(phone).app.identity);
    fixture.replace_store(phone, backup);
    fixture.connect_and_sync(phone, RELAY);
    assert!(!fixture.is_linked(phone));
    fixture.network.get_config_mut(phone).app.identity = source;
    let store = fixture.network.stop_node(phone);
    fixture.network.start_node(phone, store).unwrap();
    fixture.run_sync();
    assert!(fixture.is_linked(phone));
}

#[test]
fn linked_device_gets_the_account_keys_after_both_sides_lost_the_pairing() {
    let mut fixture = Fixture::new(3);
    let group_id = fixture.create_group(PRIMARY, &[]);
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    fixture.network.connect(PRIMARY, FOLLOWER);
    let primary_backup = fixture.create_backup(PRIMARY);
    let code = fixture.call(PRIMARY, App::create_link_code);
    let device = fixture.start_device(IdentitySource::Link(code));
    let device_backup = fixture.create_backup(device);
    fixture.publish_post(device, "post");
    fixture.connect_and_sync(device, FOLLOWER);
    fixture.replace_store(device, device_backup);
    fixture.replace_store(PRIMARY, primary_backup);
    fixture.connect_and_sync(device, PRIMARY);
    assert!(fixture.is_linked(device));
    assert_eq!(
        fixture.get_group_state(device, group_id),
        Some(GroupState::Member)
    );
}

#[test]
fn restored_primary_with_a_current_backup_links_without_delay() {
    let mut fixture = Fixture::new(4);
    let (tablet, forwarder) = (fixture.pair_device(), fixture.network.add_device());
    fixture.sync_and_disconnect(&[PRIMARY, tablet]);
    for node in [PRIMARY, tablet] {
        fixture.connect_and_sync(node, forwarder);
    }
    let backup = fixture.create_backup(PRIMARY);
    fixture.replace_store(PRIMARY, backup);
    let code = fixture.call(PRIMARY, App::create_link_code);
    let device = fixture.start_device(IdentitySource::Link(code));
    fixture.network.connect(device, tablet);
    fixture.network.run_for(std::time::Duration::from_secs(30));
    assert!(fixture.is_linked(device));
}

#[test]
fn restored_primary_signs_again_the_root_entries_that_no_peer_holds() {
    for laptop_count in [1, 3] {
        let mut fixture = Fixture::new(5);
        let laptops = Vec::from_iter((0..laptop_count).map(|_| fixture.pair_device()));
        for &node in laptops.iter().chain(&[PRIMARY]) {
            fixture.publish_post(node, "post");
        }
        let phone = fixture.start_recovery();
        fixture.connect_and_sync(phone, RELAY);
        fixture.sync_and_disconnect(&[&laptops[..], &[PRIMARY, phone, FOLLOWER]].concat());
        let backup = fixture.create_backup(phone);
        // It appends a revocation and the suspensions, of which a follower stores only the last.
        fixture.revoke_device(phone, PRIMARY);
        fixture.connect_and_sync(phone, FOLLOWER);
        fixture.replace_store(phone, backup);
        (0..3).for_each(|_| fixture.run_sync());

        for laptop in laptops {
            let laptop_id = fixture.get_device_id(laptop);
            assert_eq!(
                fixture.get_device_state(phone, laptop_id),
                Some(DeviceState::Suspended)
            );
            fixture.call(phone, |app| app.confirm_device(laptop_id));
        }
        fixture.connect_and_sync(phone, RELAY);
        for node in [phone, FOLLOWER, RELAY] {
            let page = fixture.call(node, |app| app.list_forks(&Default::default()));
            assert_eq!(page.forks.len(), 0);
        }
    }
}
