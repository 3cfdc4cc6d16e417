//! Removals of a device in groups that the primary does not know, and suspensions.

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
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
