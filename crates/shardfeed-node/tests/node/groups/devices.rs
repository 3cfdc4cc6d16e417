//! Groups across the devices of one user.

use std::time::Duration;

use shardfeed_core::Secret;
use shardfeed_core::tree::DeviceKeys;
use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

pub(super) fn revoke_device(fixture: &mut Fixture, primary: NodeIndex, target: NodeIndex) {
    let device_id = fixture.call(target, |app, _| Ok(app.get_device_id()));
    fixture.call(primary, |app, _| app.revoke_device(device_id));
}

#[test]
fn joining_and_leaving_apply_to_every_device() {
    let mut fixture = Fixture::new(1);
    let first = fixture.add_member(LEFT_RELAY);
    let second = fixture.link_device(first, RIGHT_RELAY);
    fixture.send_message(second, "second device");
    fixture.assert_agreement(&[FOUNDER, first, second]);
    fixture.call(first, App::leave_group);
    fixture.wait_for_state(second, GroupState::Left);
    fixture.wait_for_texts(second, &["second device"]);
    fixture.call(first, App::delete_chat);
    fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(second));
    assert_eq!(fixture.get_view(second), None);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.wait_for_texts(FOUNDER, &["second device"]);
}

#[test]
fn an_established_device_joins_together_with_the_requesting_device() {
    let mut fixture = Fixture::new(1);
    let requester = fixture.add_member(LEFT_RELAY);
    let established = fixture.link_device(requester, LEFT_RELAY);
    let group = NewGroup {
        name: "Harvest".into(),
        members_can_invite: true,
        mirror_ids: None,
    };
    fixture.group_id = fixture.call(FOUNDER, |app, _| app.create_group(group));
    for _ in 0..2 {
        fixture.add_member(LEFT_RELAY);
    }
    fixture.call_with_user(FOUNDER, App::invite_member, requester);
    fixture.network.run_for(DELIVERY_TIMEOUT);

    fixture.call(requester, App::join_group);
    fixture.network.run_for(Duration::from_millis(1_200));
    let states = [requester, established].map(|node| fixture.get_view(node).unwrap().state);
    assert_eq!(states, [GroupState::Member; 2]);
}

#[test]
fn revoked_device_gets_nothing_from_a_member_that_does_not_follow_its_user() {
    let mut fixture = Fixture::new(2);
    let member = fixture.add_member(RIGHT_RELAY);
    let stolen = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.send_message(stolen, "before");
    fixture.start_partition();
    revoke_device(&mut fixture, FOUNDER, stolen);
    fixture.send_message(stolen, "by the thief");
    fixture.wait_for_texts(member, &["before", "by the thief"]);
    fixture.end_partition();

    fixture.assert_agreement(&[FOUNDER, member]);
    fixture.send_message(member, "after");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [member, FOUNDER] {
        fixture.wait_for_texts(node, &["before", "by the thief", "after"]);
        assert_eq!(fixture.list_late_texts(node), ["by the thief"]);
    }
    assert_eq!(fixture.count_ciphertexts(stolen), 2);
}

#[test]
fn follower_rekeys_when_only_the_root_shows_the_revocation() {
    let mut fixture = Fixture::new(3);
    let follower = fixture.add_member(RIGHT_RELAY);
    fixture.call_with_user(
        follower,
        |app, _, user_id| app.follow_user(user_id, None),
        FOUNDER,
    );
    let stolen = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let first_epoch = fixture.assert_agreement(&[FOUNDER, follower, stolen]);
    fixture.start_partition();
    fixture.network.disconnect(stolen, RIGHT_RELAY);
    revoke_device(&mut fixture, FOUNDER, stolen);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(FOUNDER);
    fixture.end_partition();

    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(follower, "after");
    assert_ne!(
        fixture.get_view(follower).unwrap().epoch_id,
        Some(first_epoch)
    );
    fixture.network.connect(stolen, follower);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(stolen), 0);
}

#[test]
fn recovered_device_revokes_the_stolen_primary_before_it_reaches_a_member() {
    let mut fixture = Fixture::new(4);
    let member = fixture.add_member(RIGHT_RELAY);
    fixture.send_message(FOUNDER, "before");
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.start_partition();
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.send_message(FOUNDER, "by the thief");

    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.end_partition();
    fixture.assert_agreement(&[recovered, member]);
    fixture.send_message(member, "after");

    // The thief links a device that no revocation names.
    let accomplice_code = fixture.call(FOUNDER, |app, _| app.create_link_code());
    let accomplice = fixture.add_device(FOUNDER, IdentitySource::Link(accomplice_code));
    fixture.wait_for_state(accomplice, GroupState::Member);
    for node in [FOUNDER, accomplice] {
        fixture.network.connect(node, member);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.count_ciphertexts(node), 2);
    }
    fixture.wait_for_texts(recovered, &["before", "after"]);
    fixture.wait_for_texts(member, &["before", "after"]);
}

#[test]
fn device_joins_groups_when_its_link_entry_arrives_after_the_root_head() {
    for (seed, peer) in [(1, FOUNDER), (2, LEFT_RELAY), (3, RIGHT_RELAY)] {
        let mut fixture = Fixture::new(seed);
        fixture.call(FOUNDER, |app, _| {
            (0..1000_u32).try_for_each(|index| {
                let keys = DeviceKeys::from_secret(
                    Secret::from_bytes([0; 32]).derive_secret("device", &index.to_le_bytes()),
                );
                app.link_device("unused", keys.device_id(), keys.derive_encryption_key())
            })
        });
        let node = fixture.link_device(FOUNDER, peer);
        fixture.assert_agreement(&[FOUNDER, node]);
    }
}

#[test]
fn revoking_a_stolen_primary_bars_a_device_that_it_linked_and_that_joined() {
    let mut fixture = Fixture::new(5);
    let member = fixture.add_member(RIGHT_RELAY);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.network.run_for(DELIVERY_TIMEOUT);

    // The thief's device joins out of the relays' reach, so the recovered root does not list it.
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.network.disconnect(member, RIGHT_RELAY);
    fixture.network.connect(FOUNDER, member);
    let accomplice = fixture.link_device(FOUNDER, FOUNDER);
    fixture.send_message(accomplice, "before");
    fixture.wait_for_texts(member, &["before"]);
    fixture.network.disconnect(FOUNDER, member);
    fixture.network.connect(member, RIGHT_RELAY);

    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_texts(recovered, &["before"]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(tablet, LEFT_RELAY);
    revoke_device(&mut fixture, recovered, FOUNDER);
    let tablet_id = fixture.call(tablet, |app, _| Ok(app.get_device_id()));
    fixture.call(recovered, |app, _| app.confirm_device(tablet_id));
    fixture.assert_agreement(&[recovered, member]);
    let group_id = fixture.group_id;
    assert_eq!(
        [tablet, accomplice, FOUNDER].map(|node| fixture
            .network
            .can_open_bundle_key(member, node, group_id)
            .unwrap()),
        [true, false, false]
    );

    let invitee = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let invite_code = fixture.call_with_user(accomplice, App::invite_member, invitee);
    fixture.call(invitee, |app, _| app.join_group_by_code(&invite_code));
    fixture.send_message(tablet, "tablet");
    fixture.network.connect(tablet, LEFT_RELAY);
    let laptop = fixture.link_device(recovered, LEFT_RELAY);
    fixture.send_message(laptop, "laptop");
    fixture.assert_agreement(&[recovered, tablet, laptop, member]);
    fixture.wait_for_texts(member, &["before", "tablet", "laptop"]);
    assert_eq!(fixture.count_logs(invitee), 0);
}

#[test]
fn device_revoked_while_its_user_was_invited_cannot_join_later() {
    let mut fixture = Fixture::new(6);
    let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.send_message(FOUNDER, "history");
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.wait_for_state(invitee, GroupState::Invited);
    let member = fixture.add_member(RIGHT_RELAY);
    let stolen = fixture.link_device(invitee, LEFT_RELAY);
    fixture.network.disconnect(stolen, LEFT_RELAY);
    revoke_device(&mut fixture, invitee, stolen);
    fixture.accept_invitation(invitee);
    fixture.assert_agreement(&[FOUNDER, member, invitee]);

    fixture.network.disconnect(member, RIGHT_RELAY);
    fixture.network.connect(stolen, member);
    fixture.call(stolen, App::join_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_logs(stolen), 0);
}

#[test]
fn retired_device_opens_an_invitation_without_publishing_it() {
    let mut fixture = Fixture::new(40);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    let update = shardfeed_node::app::groups::GroupUpdate {
        name: Some("Renamed".into()),
        only_admins_post: None,
    };
    fixture.call(FOUNDER, |app, id| app.update_group(id, &update));
    let phone = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let code = fixture.call(phone, |app, _| app.create_link_code());
    let tablet = fixture.add_device(RIGHT_RELAY, IdentitySource::Link(code));
    fixture.start_partition();
    let tablet_id = fixture.call(tablet, |app, _| Ok(app.get_device_id()));
    fixture.call(phone, |app, _| app.retire_device(tablet_id));
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.end_partition();
    fixture.wait_for_state(tablet, GroupState::Invited);
    assert_eq!(fixture.get_view(tablet).unwrap().name, "Renamed");
}
