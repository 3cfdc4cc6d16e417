//! Removals of a device in groups that the primary does not know, and suspensions.

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::app::identity::{DeviceState, IdentitySource};
use shardfeed_node::testing::NodeIndex;

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

/// Makes the fixture's group a new one of `inviter` and `invitee`.
fn replace_group(fixture: &mut Fixture, inviter: NodeIndex, invitee: NodeIndex) {
    let group = NewGroup {
        name: "Harvest".into(),
        ..NewGroup::default()
    };
    fixture.group_id = fixture.call(inviter, |app, _| app.create_group(group));
    let code = fixture.call_with_user(inviter, App::invite_member, invitee);
    fixture.call(invitee, |app, _| app.join_group_by_code(&code));
    fixture.wait_for_state(invitee, GroupState::Member);
}

/// Asserts that `removed` gets no new message over a direct link to `member`.
#[track_caller]
fn assert_no_access(fixture: &mut Fixture, removed: NodeIndex, member: NodeIndex) {
    let ciphertext_count = fixture.count_ciphertexts(removed);
    fixture.network.disconnect(member, LEFT_RELAY);
    fixture.network.connect(removed, member);
    fixture.send_message(member, "after");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(removed), ciphertext_count);
}

#[test]
fn revocation_reaches_a_group_that_only_the_keyring_names() {
    for (seed, is_primary_synced) in [(1, true), (2, false)] {
        let mut fixture = Fixture::new(seed);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        let [inviter, member] =
            [(); 2].map(|()| fixture.add_device(LEFT_RELAY, IdentitySource::NewUser));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        replace_group(&mut fixture, inviter, phone);
        fixture.call_with_user(inviter, App::invite_member, member);
        fixture.accept_invitation(member);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.stop_node(inviter);
        fixture.network.disconnect(phone, LEFT_RELAY);
        if is_primary_synced {
            fixture.network.connect(FOUNDER, LEFT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        revoke_device(&mut fixture, FOUNDER, phone);
        if !is_primary_synced {
            fixture.network.connect(FOUNDER, LEFT_RELAY);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_no_access(&mut fixture, phone, member);
    }
}

#[test]
fn revocation_reaches_a_group_that_no_relay_heard_of() {
    for (seed, is_phone_inviter) in [(3, true), (4, false)] {
        let mut fixture = Fixture::new(seed);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        fixture.network.disconnect(phone, LEFT_RELAY);
        let member = fixture.add_device(phone, IdentitySource::NewUser);
        if is_phone_inviter {
            replace_group(&mut fixture, phone, member);
        } else {
            replace_group(&mut fixture, member, phone);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(member, phone);
        revoke_device(&mut fixture, FOUNDER, phone);
        fixture.network.connect(member, LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_view(FOUNDER), None);
        assert_no_access(&mut fixture, phone, member);
    }
}

#[test]
fn suspended_device_reads_nothing_until_it_is_confirmed() {
    let mut fixture = Fixture::new(5);
    let member = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.send_message(laptop, "before");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    for node in [FOUNDER, laptop] {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_texts(recovered, &["before"]);
    revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.assert_agreement(&[recovered, member]);
    assert_no_access(&mut fixture, laptop, member);

    fixture.network.connect(member, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(laptop), 1);
    let laptop_id = fixture.call(laptop, |app, _| Ok(app.get_device_id()));
    fixture.call(recovered, |app, _| app.confirm_device(laptop_id));
    fixture.assert_agreement(&[recovered, member, laptop]);
    fixture.send_message(laptop, "confirmed");
    for node in [recovered, member, laptop] {
        fixture.wait_for_texts(node, &["before", "after", "confirmed"]);
    }
}

/// Replaces the founder's device by a recovered one, which suspends the offline `phone`. Returns
/// the recovered device.
fn suspend_by_recovery(fixture: &mut Fixture, phone: NodeIndex) -> NodeIndex {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    for node in [FOUNDER, phone] {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_state(recovered, GroupState::Member);
    revoke_device(fixture, recovered, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    recovered
}

/// Confirms `phone` while `member` is offline, then stops `primary` and connects the other two.
fn confirm_and_stop(
    fixture: &mut Fixture,
    primary: NodeIndex,
    phone: NodeIndex,
    member: NodeIndex,
) {
    fixture.network.disconnect(member, LEFT_RELAY);
    let phone_id = fixture.call(phone, |app, _| Ok(app.get_device_id()));
    fixture.call(primary, |app, _| app.confirm_device(phone_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(primary);
    for node in [phone, member] {
        fixture.network.connect(node, LEFT_RELAY);
    }
}

#[test]
fn confirmed_device_gets_messages_or_its_notice_without_the_primary() {
    for (is_excluded, sees_suspension) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut fixture = Fixture::new(6);
        let admin = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        replace_group(&mut fixture, admin, FOUNDER);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        let recovered = suspend_by_recovery(&mut fixture, phone);
        if sees_suspension {
            fixture.network.connect(phone, LEFT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        if is_excluded {
            fixture.call_with_user(admin, App::exclude_member, recovered);
            fixture.wait_for_state(recovered, GroupState::Excluded);
        }
        confirm_and_stop(&mut fixture, recovered, phone, admin);
        fixture.send_message(admin, "after");
        if is_excluded {
            fixture.wait_for_state(phone, GroupState::Excluded);
            assert_eq!(fixture.count_ciphertexts(phone), 0);
        } else {
            fixture.wait_for_texts(phone, &["after"]);
        }
    }
}

#[test]
fn recovered_device_opens_an_invitation_to_a_device_without_settings() {
    let mut fixture = Fixture::new(7);
    let lost = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let phrase = fixture.call(lost, |app, _| app.get_recovery_phrase());
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(lost, LEFT_RELAY);
    fixture.call_with_user(FOUNDER, App::invite_member, lost);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(FOUNDER);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_state(recovered, GroupState::Invited);
}

#[test]
fn former_primary_is_listed_as_replaced_until_the_user_decides() {
    let mut fixture = Fixture::new(7);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let [founder_id, tablet_id] =
        [FOUNDER, tablet].map(|node| fixture.call(node, |app, _| Ok(app.get_device_id())));
    let list_replaced_ids = |fixture: &mut Fixture, node| {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let devices = fixture.call(node, |app, _| app.list_devices()).into_iter();
        Vec::from_iter(devices.filter_map(|device| device.is_replaced.then_some(device.device_id)))
    };
    assert_eq!(list_replaced_ids(&mut fixture, FOUNDER), []);
    fixture.call(tablet, |app, _| app.claim_primary(&phrase));
    assert_eq!(list_replaced_ids(&mut fixture, tablet), [founder_id]);
    fixture.call(tablet, |app, _| app.confirm_device(founder_id));
    assert_eq!(list_replaced_ids(&mut fixture, tablet), []);
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    assert_eq!(list_replaced_ids(&mut fixture, phone), [tablet_id]);
    fixture.send_message(FOUNDER, "message");
    fixture.wait_for_texts(phone, &["message"]);
    let timestamp = fixture.list_entries(phone)[0].timestamp;
    for device in fixture.call(phone, |app, _| app.list_devices_with_activity()) {
        let is_recent = device.last_active >= Some(timestamp);
        assert_eq!(is_recent, device.device_id == founder_id, "{device:?}");
    }
    revoke_device(&mut fixture, phone, tablet);
    assert_eq!(list_replaced_ids(&mut fixture, phone), []);
}

#[test]
fn retirement_that_is_copied_from_a_group_does_not_outlast_the_revocation_of_its_signer() {
    let mut fixture = Fixture::new(8);
    let member = fixture.add_member(LEFT_RELAY);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let [founder_id, tablet_id] =
        [FOUNDER, tablet].map(|node| fixture.call(node, |app, _| Ok(app.get_device_id())));
    // The retirement reaches the member, and not the relay's copy of the root.
    fixture.disconnect_nodes(&[FOUNDER, tablet, member]);
    fixture.network.connect(FOUNDER, member);
    fixture.call(FOUNDER, |app, _| app.retire_device(tablet_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(FOUNDER);
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    let read_tablet_state = |fixture: &mut Fixture| {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let mut devices = fixture.call(phone, |app, _| app.list_devices()).into_iter();
        devices
            .find(|device| device.device_id == tablet_id)
            .unwrap()
            .state
    };
    assert_eq!(read_tablet_state(&mut fixture), DeviceState::Live);
    fixture.reconnect_nodes(&[member]);
    assert_eq!(read_tablet_state(&mut fixture), DeviceState::Retired);
    fixture.call(phone, |app, _| app.revoke_device(founder_id));
    assert_eq!(read_tablet_state(&mut fixture), DeviceState::Revoked);
}
