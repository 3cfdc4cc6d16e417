//! An invitation reaches its invitee whatever becomes of the device that issued it.

use shardfeed_node::App;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

fn set_blocked(fixture: &mut Fixture, node: NodeIndex, target: NodeIndex, is_blocked: bool) {
    let user_id = fixture.get_user_id(target);
    let operation = if is_blocked {
        App::block_user
    } else {
        App::unblock_user
    };
    fixture.call(node, |app, _| operation(app, user_id));
}

#[test]
fn another_device_of_the_inviter_sends_the_invitation() {
    for is_direct in [true, false] {
        let mut fixture = Fixture::new(1);
        let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
        let invitee = fixture.network.add_device();
        if is_direct {
            fixture.open_chat(laptop, invitee);
        } else {
            fixture.call_with_user(laptop, App::invite_member, invitee);
        }
        fixture.send_message(laptop, "first");
        fixture.disconnect_nodes(&[laptop]);
        fixture.network.connect(invitee, RIGHT_RELAY);
        fixture.accept_invitation(invitee);
        fixture.wait_for_texts(invitee, &["first"]);
    }
}

#[test]
fn admin_sends_the_invitation_of_an_inviter_that_left() {
    let mut fixture = Fixture::new(2);
    let inviter = fixture.add_admin(LEFT_RELAY);
    let invitee = fixture.network.add_device();
    fixture.call_with_user(inviter, App::invite_member, invitee);
    fixture.call(inviter, App::leave_group);
    fixture.disconnect_nodes(&[inviter]);
    fixture.network.connect(invitee, RIGHT_RELAY);
    fixture.accept_invitation(invitee);
}

#[test]
fn invitee_of_an_offline_inviter_joins_through_a_link() {
    let mut fixture = Fixture::new(3);
    let inviter = fixture.add_admin(LEFT_RELAY);
    let invitee = fixture.network.add_device();
    fixture.call_with_user(inviter, App::invite_member, invitee);
    fixture.disconnect_nodes(&[inviter]);
    let code = fixture.call(FOUNDER, App::create_group_link);
    fixture.network.connect(invitee, RIGHT_RELAY);
    fixture.call(invitee, |app, _| app.join_group_by_code(&code));
    fixture.wait_for_state(invitee, GroupState::Member);
}

#[test]
fn invitation_during_a_block_arrives_after_it() {
    let mut fixture = Fixture::new(4);
    let sender = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    set_blocked(&mut fixture, FOUNDER, sender, true);
    fixture.open_chat(sender, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.get_view(FOUNDER), None);
    set_blocked(&mut fixture, FOUNDER, sender, false);
    fixture.accept_invitation(FOUNDER);
}

#[test]
fn invitation_to_or_from_a_blocked_user_is_refused_with_the_reason() {
    let mut fixture = Fixture::new(7);
    let [blocker, blocked] = [(); 2].map(|()| fixture.network.add_device());
    set_blocked(&mut fixture, blocker, FOUNDER, true);
    set_blocked(&mut fixture, FOUNDER, blocked, true);
    let code = fixture.call_with_user(FOUNDER, App::invite_member, blocker);
    let blocked_id = fixture.get_user_id(blocked);
    for error in [
        fixture
            .try_call(blocker, |app, _| app.join_group_by_code(&code))
            .unwrap_err(),
        fixture
            .try_call(FOUNDER, |app, group_id| {
                app.invite_member(group_id, blocked_id)
            })
            .unwrap_err(),
    ] {
        assert!(error.to_string().contains("is blocked"), "{error}");
    }
    assert!(!fixture.list_user_ids(FOUNDER).contains(&blocked_id));
}

#[test]
fn unblocking_does_not_reopen_an_ended_membership() {
    let mut fixture = Fixture::new(5);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.disconnect_nodes(&[FOUNDER]);
    for is_blocked in [true, false] {
        set_blocked(&mut fixture, excluded, FOUNDER, is_blocked);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_state(excluded, GroupState::Excluded);
}

#[test]
fn accepted_invitation_to_a_deleted_chat_is_listed() {
    let mut fixture = Fixture::new(6);
    let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.wait_for_state(invitee, GroupState::Invited);
    fixture.call(invitee, App::decline_invitation);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.call(invitee, App::delete_chat);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.call(invitee, App::join_group);
    fixture.wait_for_state(invitee, GroupState::Joining);
}

#[test]
fn epoch_after_a_departure_is_sealed_to_a_pending_invitee() {
    let mut fixture = Fixture::new(8);
    fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
    let [author, departed_member] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.disconnect_nodes(&[FOUNDER, invitee]);
    fixture.call(departed_member, App::leave_group);
    fixture.wait_for_value(4, |fixture| fixture.list_user_ids(LEFT_RELAY).len());
    fixture.wait_for_value(3, |fixture| fixture.get_view(author).unwrap().member_count);
    fixture.send_message(author, "after the departure");
    fixture.wait_for_value(None, |fixture| {
        fixture.get_view(author).unwrap().waiting_for
    });
    fixture.network.stop_node(author);
    fixture.network.connect(invitee, LEFT_RELAY);
    fixture.accept_invitation(invitee);
    fixture.wait_for_texts(invitee, &["after the departure"]);
}
