//! Leaving a group, and returning to it.

use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::{GroupState, MemberRole};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

#[test]
fn leaving_on_an_outdated_device_keeps_what_the_other_device_did() {
    let mut fixture = Fixture::new(1);
    let first = fixture.add_member(LEFT_RELAY);
    let tablet = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    let second = fixture.add_member(LEFT_RELAY);
    fixture.send_message(FOUNDER, "phone");
    fixture.call(tablet, App::leave_group);
    fixture.end_partition();
    fixture.assert_agreement(&[first, second]);
    fixture.wait_for_texts(second, &["phone"]);
}

#[test]
fn recovered_founder_that_leaves_before_syncing_keeps_the_roster() {
    let mut fixture = Fixture::new(2);
    let members = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.send_message(FOUNDER, "history");
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.start_partition();
    fixture.network.stop_node(FOUNDER);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_state(recovered, GroupState::Joining);
    fixture.call(recovered, App::leave_group);
    fixture.end_partition();
    fixture.assert_agreement(&members);
    fixture.wait_for_texts(members[0], &["history"]);
    assert_eq!(
        fixture.get_view(members[0]).unwrap().role,
        Some(MemberRole::Admin)
    );
}

#[test]
fn second_departure_with_earlier_cut_offs_is_not_accepted() {
    let mut fixture = Fixture::new(3);
    let first = fixture.add_member(LEFT_RELAY);
    let tablet = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let outdated = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    let second = fixture.add_member(LEFT_RELAY);
    fixture.call_with_user(FOUNDER, App::exclude_member, outdated);
    fixture.call(FOUNDER, App::leave_group);
    fixture.call(tablet, App::leave_group);
    fixture.end_partition();
    fixture.assert_agreement(&[first, second]);
}

#[test]
fn rejoining_does_not_start_a_generation() {
    let mut fixture = Fixture::new(4);
    let member = fixture.add_member(RIGHT_RELAY);
    let publish_post = |fixture: &mut Fixture| {
        let entry = NewEntry::new(Audience::Public("posts".into()), &serde_json::json!({}));
        fixture
            .call(member, |app, _| app.publish_entry(&entry))
            .log_id
    };
    let log_id = publish_post(&mut fixture);
    fixture.send_message(member, "before");
    fixture.wait_for_texts(FOUNDER, &["before"]);
    fixture.call(member, App::leave_and_delete_group);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.call_with_user(FOUNDER, App::invite_member, member);
    fixture.accept_invitation(member);
    fixture.wait_for_texts(member, &["before"]);
    assert_eq!(publish_post(&mut fixture), log_id);
}

#[test]
fn unsent_messages_of_every_device_are_delivered_after_leaving() {
    for leaves_first_elsewhere in [false, true] {
        let mut fixture = Fixture::new(5);
        let phone = fixture.add_member(RIGHT_RELAY);
        let laptop = fixture.link_device(phone, LEFT_RELAY);
        fixture.send_message(phone, "sent");
        fixture.start_partition();
        fixture.send_message(phone, "unsent");
        let departed_member = if leaves_first_elsewhere {
            laptop
        } else {
            phone
        };
        fixture.call(departed_member, App::leave_and_delete_group);
        fixture.wait_for_texts(departed_member, &[]);
        let store = fixture.network.crash_node(phone);
        fixture.network.start_node(phone, store).unwrap();
        fixture.end_partition();
        fixture.assert_agreement(&[FOUNDER]);
        fixture.wait_for_texts(FOUNDER, &["sent", "unsent"]);
        fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(phone));
    }
}

#[test]
fn unsent_exclusion_is_delivered_after_leaving_on_another_device() {
    let mut fixture = Fixture::new(6);
    let [member, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let phone = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    fixture.call_with_user(phone, App::exclude_member, excluded);
    fixture.call(FOUNDER, App::leave_group);
    fixture.assert_agreement(&[member, excluded]);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.network.connect(FOUNDER, RIGHT_RELAY);
    fixture.wait_for_state(phone, GroupState::Left);
    fixture.end_partition();
    fixture.assert_agreement(&[member]);
}

#[test]
fn departure_is_appended_although_a_rollback_lost_it() {
    let mut fixture = Fixture::new(7);
    let phone = fixture.add_member(RIGHT_RELAY);
    let laptop = fixture.link_device(phone, RIGHT_RELAY);
    fixture.start_partition();
    let snapshot = fixture.network.get_store(phone).copy_to_memory().unwrap();
    fixture.call(phone, App::leave_group);
    fixture.wait_for_state(laptop, GroupState::Left);
    fixture.network.stop_node(phone);
    fixture.network.start_node(phone, snapshot).unwrap();
    fixture.end_partition();
    fixture.assert_agreement(&[FOUNDER]);
}

#[test]
fn recovered_device_delivers_a_departure_without_voiding_additions() {
    for (is_retired, is_delivered) in [(true, false), (false, false), (false, true)] {
        let mut fixture = Fixture::new(30);
        let stale = fixture.add_member(LEFT_RELAY);
        fixture.disconnect_nodes(&[stale]);
        let member = fixture.add_member(LEFT_RELAY);
        let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
        let old_id = fixture.call(FOUNDER, |app, _| Ok(app.get_device_id()));
        fixture.disconnect_nodes(&[member][usize::from(is_delivered)..]);
        fixture.call(FOUNDER, App::leave_group);
        fixture.disconnect_nodes(&[FOUNDER, member][..1 + usize::from(is_delivered)]);
        let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
        fixture.wait_for_state(recovered, GroupState::Left);
        fixture.call(recovered, |app, _| match is_retired {
            true => app.retire_device(old_id),
            false => app.revoke_device(old_id),
        });
        fixture.reconnect_nodes(&[stale]);
        let founder_id = fixture.get_user_id(FOUNDER);
        assert!(!fixture.list_user_ids(stale).contains(&founder_id));
        fixture.reconnect_nodes(&[member]);
        fixture.assert_agreement(&[stale, member]);
        fixture.send_message(member, "later");
        fixture.wait_for_texts(stale, &["later"]);
        let view = fixture.get_view(recovered).unwrap();
        assert_eq!((view.state, view.waiting_for), (GroupState::Left, None));
    }
}

#[test]
fn recovered_device_delivers_the_departure_of_a_joining_device() {
    for (is_retired, is_delivered) in [(true, false), (false, false), (false, true)] {
        let mut fixture = Fixture::new(32);
        let phone = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let phrase = fixture.call(phone, |app, _| app.get_recovery_phrase());
        let old_id = fixture.call(phone, |app, _| Ok(app.get_device_id()));
        fixture.disconnect_nodes(&[FOUNDER]);
        let code = fixture.call_with_user(FOUNDER, App::invite_member, phone);
        fixture.call(phone, |app, _| app.join_group_by_code(&code));
        fixture.call(phone, App::leave_group);
        fixture.reconnect_nodes(&[FOUNDER][usize::from(!is_delivered)..]);
        fixture.disconnect_nodes(&[phone]);
        let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
        fixture.wait_for_state(recovered, GroupState::Left);
        fixture.call(recovered, |app, _| match is_retired {
            true => app.retire_device(old_id),
            false => app.revoke_device(old_id),
        });
        fixture.reconnect_nodes(&[FOUNDER][usize::from(is_delivered)..]);
        fixture.assert_agreement(&[FOUNDER]);
        let code = fixture.call_with_user(FOUNDER, App::invite_member, recovered);
        fixture.call(recovered, |app, _| app.join_group_by_code(&code));
        fixture.assert_agreement(&[FOUNDER, recovered]);
    }
}

#[test]
fn recovered_device_repeats_no_departure_that_the_members_have() {
    let mut fixture = Fixture::new(31);
    let member = fixture.add_member(LEFT_RELAY);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.call(FOUNDER, App::leave_group);
    fixture.disconnect_nodes(&[FOUNDER]);
    let event_count = fixture.call(member, App::list_group_events).len();
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_state(recovered, GroupState::Left);
    super::devices::revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.reconnect_nodes(&[]);
    assert_eq!(
        fixture.call(member, App::list_group_events).len(),
        event_count
    );
    assert_eq!(fixture.get_view(recovered).unwrap().waiting_for, None);
    fixture.call_with_user(member, App::invite_member, recovered);
    fixture.accept_invitation(recovered);
    fixture.assert_agreement(&[member, recovered]);
}

/// Returns a user's phone, and its offline tablet, whose decline has reached only the phone.
fn decline_on_offline_tablet(fixture: &mut Fixture) -> [NodeIndex; 2] {
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.wait_for_state(phone, GroupState::Invited);
    let tablet = fixture.link_device(phone, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.call(tablet, App::decline_invitation);
    fixture.wait_for_state(phone, GroupState::Left);
    fixture.disconnect_nodes(&[tablet]);
    fixture.reconnect_nodes(&[FOUNDER]);
    [phone, tablet]
}

#[test]
fn new_code_overrides_the_undelivered_decline_of_an_offline_device() {
    for is_phone_online in [true, false] {
        let mut fixture = Fixture::new(33);
        let [phone, tablet] = decline_on_offline_tablet(&mut fixture);
        let code = fixture.call_with_user(FOUNDER, App::invite_member, phone);
        fixture.call(phone, |app, _| app.join_group_by_code(&code));
        fixture.wait_for_state(phone, GroupState::Member);
        fixture.send_message(phone, "accepted");
        fixture.wait_for_texts(FOUNDER, &["accepted"]);
        fixture.disconnect_nodes(&[phone][usize::from(is_phone_online)..]);
        fixture.reconnect_nodes(&[tablet]);
        fixture.reconnect_nodes(&[phone][usize::from(is_phone_online)..]);
        fixture.assert_agreement(&[FOUNDER, phone, tablet]);
        fixture.wait_for_texts(tablet, &["accepted"]);
    }
}

#[test]
fn code_does_not_override_a_decline_that_arrives_first() {
    let mut fixture = Fixture::new(34);
    let [phone, tablet] = decline_on_offline_tablet(&mut fixture);
    let code = fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.disconnect_nodes(&[phone]);
    fixture.reconnect_nodes(&[tablet]);
    fixture.assert_agreement(&[FOUNDER]);
    let join = |app: &mut App, _| app.join_group_by_code(&code);
    fixture.call(phone, join);
    fixture.reconnect_nodes(&[phone]);
    for node in [phone, tablet] {
        fixture.wait_for_state(node, GroupState::Left);
    }
    assert!(fixture.try_call(phone, join).is_err());
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.accept_invitation(phone);
    fixture.assert_agreement(&[FOUNDER, phone, tablet]);
}

#[test]
fn recovered_device_delivers_the_departure_of_an_admin_that_used_no_rights() {
    for is_retired in [true, false] {
        let mut fixture = Fixture::new(32);
        let member = fixture.add_member(LEFT_RELAY);
        let admin = fixture.add_admin(LEFT_RELAY);
        fixture.call(FOUNDER, App::leave_group);
        fixture.disconnect_nodes(&[FOUNDER, member]);
        let phrase = fixture.call(admin, |app, _| app.get_recovery_phrase());
        let old_id = fixture.call(admin, |app, _| Ok(app.get_device_id()));
        fixture.call(admin, App::leave_group);
        fixture.disconnect_nodes(&[admin]);
        let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
        fixture.wait_for_state(recovered, GroupState::Left);
        fixture.call(recovered, |app, _| match is_retired {
            true => app.retire_device(old_id),
            false => app.revoke_device(old_id),
        });
        fixture.reconnect_nodes(&[member]);
        fixture.assert_agreement(&[member]);
        fixture.wait_for_value(Some(MemberRole::Admin), |fixture| {
            fixture.get_view(member)?.role
        });
    }
}
