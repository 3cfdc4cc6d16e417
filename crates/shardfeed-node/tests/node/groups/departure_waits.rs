//! How long a departure or a decline waits for the user's other devices.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::groups::{GroupState, MemberRole};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

/// Returns the phone and the laptop of an invited user that has never used a relay. Both dial the founder.
fn invite_user_without_relay(fixture: &mut Fixture) -> [NodeIndex; 2] {
    fixture.disconnect_nodes(&[FOUNDER]);
    let phone = fixture.add_device(FOUNDER, IdentitySource::NewUser);
    let code = fixture.call(phone, |app, _| app.create_link_code());
    let laptop = fixture.network.add_node(AppConfig {
        identity: IdentitySource::Link(code),
        ..AppConfig::default()
    });
    fixture.network.connect(laptop, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    for node in [phone, laptop] {
        fixture.wait_for_state(node, GroupState::Invited);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    [phone, laptop]
}

/// Like [`invite_user_without_relay`], and the user is the only admin.
fn appoint_user_without_relay(fixture: &mut Fixture) -> [NodeIndex; 2] {
    let [phone, laptop] = invite_user_without_relay(fixture);
    fixture.accept_invitation(phone);
    fixture.wait_for_state(laptop, GroupState::Member);
    fixture.call_with_user(FOUNDER, App::appoint_admin, phone);
    fixture.call_with_user(FOUNDER, App::demote_admin, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    [phone, laptop]
}

#[test]
fn admin_without_a_relay_leaves_while_its_other_device_is_off() {
    let mut fixture = Fixture::new(1);
    let [phone, laptop] = appoint_user_without_relay(&mut fixture);
    let store = fixture.network.stop_node(laptop);
    fixture.call(phone, App::leave_group);
    fixture.assert_agreement(&[FOUNDER]);
    assert_eq!(
        fixture.get_view(FOUNDER).unwrap().role,
        Some(MemberRole::Admin)
    );
    fixture.network.start_node(laptop, store).unwrap();
    fixture.wait_for_state(laptop, GroupState::Left);
}

#[test]
fn admin_without_a_relay_waits_for_a_device_that_has_used_its_rights() {
    let mut fixture = Fixture::new(2);
    let [phone, laptop] = appoint_user_without_relay(&mut fixture);
    let first = fixture.add_invitee(laptop, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(laptop, FOUNDER);
    let second = fixture.add_invitee(laptop, laptop);
    fixture.call(phone, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT * 5);
    fixture.network.connect(laptop, FOUNDER);
    fixture.assert_agreement(&[FOUNDER, first, second]);
}

#[test]
fn user_without_a_relay_declines_while_its_other_device_is_off() {
    let mut fixture = Fixture::new(3);
    let [phone, laptop] = invite_user_without_relay(&mut fixture);
    fixture.network.stop_node(laptop);
    fixture.call(phone, App::decline_invitation);
    fixture.assert_agreement(&[FOUNDER]);
    let code = fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.call(phone, |app, _| app.join_group_by_code(&code));
    fixture.assert_agreement(&[FOUNDER, phone]);
}

#[test]
fn decline_without_a_relay_yields_to_an_acceptance_that_a_member_holds() {
    let mut fixture = Fixture::new(4);
    let [phone, laptop] = invite_user_without_relay(&mut fixture);
    fixture.network.disconnect(phone, FOUNDER);
    fixture.accept_invitation(laptop);
    fixture.send_message(laptop, "accepted");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let store = fixture.network.stop_node(laptop);
    fixture.call(phone, App::decline_invitation);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.connect(phone, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT * 2);
    fixture.network.start_node(laptop, store).unwrap();
    fixture.assert_agreement(&[FOUNDER, phone, laptop]);
    fixture.wait_for_texts(laptop, &["accepted"]);
}

#[test]
fn invite_code_cancels_a_decline_that_waits_for_the_relay() {
    let mut fixture = Fixture::new(5);
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.wait_for_state(phone, GroupState::Invited);
    let laptop = fixture.link_device(phone, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, phone, laptop]);
    fixture.network.connect(phone, FOUNDER);
    fixture.call(phone, App::decline_invitation);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let code = fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.call(phone, |app, _| app.join_group_by_code(&code));
    fixture.reconnect_nodes(&[phone, laptop]);
    fixture.assert_agreement(&[FOUNDER, phone, laptop]);
}

/// Returns the founder's laptop, which has left, and the member that it dials. Neither reaches the relay.
fn leave_without_reaching_relay(fixture: &mut Fixture) -> [NodeIndex; 2] {
    let member = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, laptop, member]);
    fixture.network.connect(laptop, member);
    fixture.call(laptop, App::leave_group);
    [laptop, member]
}

#[test]
fn change_of_the_wall_clock_does_not_end_the_wait() {
    let mut fixture = Fixture::new(6);
    let [laptop, member] = leave_without_reaching_relay(&mut fixture);
    fixture.network.set_wall_clock(laptop, 4_000_000_000_000);
    fixture.network.run_for(Duration::from_mins(5));
    assert_eq!(fixture.list_user_ids(member).len(), 2);
}

#[test]
#[should_panic(expected = "the member lacks the departure")]
fn admin_delivers_its_departure_while_its_relay_and_other_device_are_unreachable() {
    let mut fixture = Fixture::new(7);
    let [_, member] = leave_without_reaching_relay(&mut fixture);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let member_count = fixture.list_user_ids(member).len();
    assert_eq!(member_count, 1, "the member lacks the departure");
}
