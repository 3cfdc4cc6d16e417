//! Departures of users with several devices, and the succession of admins.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, MemberRole, UndecidedKind};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirror_refills::{copy_store, replace_store};

#[track_caller]
fn wait_for_role(fixture: &mut Fixture, node: NodeIndex, role: MemberRole) {
    fixture.wait_for_value(Some(role), |fixture| fixture.get_view(node)?.role);
}

/// Returns the founder's laptop and a member, which are offline, and an admin and a member that
/// the founder's phone has added since.
fn create_stale_laptop(fixture: &mut Fixture) -> [NodeIndex; 4] {
    let stale = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.disconnect_nodes(&[stale, laptop]);
    let admin = fixture.add_admin(LEFT_RELAY);
    [laptop, stale, admin, fixture.add_member(LEFT_RELAY)]
}

#[test]
fn departure_through_a_stale_member_keeps_the_operations_of_other_devices() {
    for is_excluded in [false, true] {
        let mut fixture = Fixture::new(1);
        let [laptop, stale, admin, member] = create_stale_laptop(&mut fixture);
        if is_excluded {
            fixture.call_with_user(FOUNDER, App::exclude_member, stale);
        }
        fixture.disconnect_nodes(&[FOUNDER, admin, member]);
        fixture.call(laptop, App::leave_group);
        fixture.reconnect_nodes(&[stale, laptop]);
        assert_eq!(fixture.list_user_ids(stale).len(), 1);
        fixture.reconnect_nodes(&[FOUNDER, admin, member]);
        fixture.assert_agreement(&[stale, admin, member][usize::from(is_excluded)..]);
        wait_for_role(&mut fixture, admin, MemberRole::Admin);
    }
}

#[test]
fn excluded_successor_does_not_take_over() {
    let mut fixture = Fixture::new(2);
    let [laptop, excluded, admin, member] = create_stale_laptop(&mut fixture);
    fixture.call_with_user(admin, App::exclude_member, excluded);
    fixture.send_message(admin, "members only");
    fixture.disconnect_nodes(&[FOUNDER, admin, member]);
    fixture.call(laptop, App::leave_group);
    fixture.reconnect_nodes(&[excluded, laptop]);
    fixture.reconnect_nodes(&[FOUNDER, admin, member]);
    fixture.assert_agreement(&[admin, member]);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    fixture.wait_for_texts(excluded, &[]);
}

#[test]
fn departure_waits_for_the_settings_of_other_devices() {
    let mut fixture = Fixture::new(3);
    let [laptop, stale, admin, member] = create_stale_laptop(&mut fixture);
    fixture.disconnect_nodes(&[FOUNDER, admin, member]);
    fixture.network.connect(laptop, stale);
    fixture.call(laptop, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT * 5);
    fixture.reconnect_nodes(&[laptop]);
    assert_eq!(fixture.list_user_ids(stale).len(), 1);
    fixture.reconnect_nodes(&[stale, admin, member]);
    fixture.assert_agreement(&[stale, admin, member]);
}

#[test]
fn departure_without_a_relay_or_another_device_is_appended_after_a_day() {
    let mut fixture = Fixture::new(4);
    let member = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, laptop, member]);
    fixture.network.connect(laptop, member);
    fixture.call(laptop, App::leave_group);
    fixture.network.run_for(Duration::from_hours(12));
    let store = fixture.network.stop_node(laptop);
    fixture.network.start_node(laptop, store).unwrap();
    fixture.network.run_for(Duration::from_hours(12));
    fixture.assert_agreement(&[member]);
}

#[test]
fn unannounced_operations_that_would_empty_the_roster_stay_valid() {
    let mut fixture = Fixture::new(5);
    let excluded = fixture.add_member(RIGHT_RELAY);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    let members = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.call(laptop, App::leave_group);
    fixture.end_partition();
    fixture.assert_agreement(&members);
    wait_for_role(&mut fixture, members[0], MemberRole::Admin);
    fixture.send_message(members[1], "members only");
    let newcomer = fixture.add_invitee(members[0], RIGHT_RELAY);
    fixture.wait_for_texts(newcomer, &["members only"]);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    fixture.wait_for_texts(excluded, &[]);
}

#[test]
fn demotion_on_a_stale_device_keeps_the_announced_operations() {
    let mut fixture = Fixture::new(6);
    let successor = fixture.add_admin(LEFT_RELAY);
    let [laptop, stale, admin, member] = create_stale_laptop(&mut fixture);
    fixture.disconnect_nodes(&[FOUNDER, successor, admin, member]);
    // The relay drops the updates that it holds in memory.
    let store = fixture.network.stop_node(LEFT_RELAY);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    fixture.reconnect_nodes(&[laptop, stale]);
    assert_eq!(fixture.list_user_ids(laptop).len(), 3);
    fixture.call_with_user(laptop, App::demote_admin, FOUNDER);
    fixture.reconnect_nodes(&[FOUNDER, successor, admin, member]);
    fixture.assert_agreement(&[FOUNDER, successor, stale, admin, member]);
}

#[test]
fn another_device_delivers_a_departure() {
    let mut fixture = Fixture::new(7);
    let member = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.disconnect_nodes(&[member]);
    fixture.call(laptop, App::leave_group);
    fixture.disconnect_nodes(&[laptop]);
    fixture.network.connect(member, LEFT_RELAY);
    fixture.assert_agreement(&[member]);
    wait_for_role(&mut fixture, member, MemberRole::Admin);
}

#[test]
fn device_that_missed_a_departure_accepts_no_later_invitation() {
    let mut fixture = Fixture::new(8);
    let phone = fixture.add_member(LEFT_RELAY);
    let laptop = fixture.link_device(phone, LEFT_RELAY);
    fixture.disconnect_nodes(&[laptop]);
    fixture.call(phone, App::leave_group);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.network.connect(laptop, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.get_view(laptop).unwrap().state, GroupState::Invited);
    fixture.reconnect_nodes(&[FOUNDER, laptop]);
    fixture.wait_for_state(phone, GroupState::Invited);
    fixture.accept_invitation(laptop);
    fixture.assert_agreement(&[FOUNDER, phone, laptop]);
}

#[test]
fn member_that_has_joined_succeeds_the_last_admins() {
    let resignations: [fn(&mut Fixture, NodeIndex); 2] = [
        |fixture, node| fixture.call(node, App::leave_group),
        |fixture, node| fixture.call_with_user(node, App::demote_admin, node),
    ];
    for (resign_role, is_admin) in [(0, true), (0, false), (1, true)] {
        let mut fixture = Fixture::new(9);
        let invitee = fixture.network.add_device();
        fixture.call_with_user(FOUNDER, App::invite_member, invitee);
        let [second, successor, excluded] = [LEFT_RELAY; 3].map(|relay| fixture.add_member(relay));
        if is_admin {
            fixture.call_with_user(FOUNDER, App::appoint_admin, second);
        }
        fixture.disconnect_nodes(&[second, successor]);
        fixture.start_partition();
        for node in [second, successor] {
            fixture.network.connect(node, RIGHT_RELAY);
        }
        for node in [FOUNDER, second] {
            resignations[resign_role](&mut fixture, node);
        }
        fixture.end_partition();
        wait_for_role(&mut fixture, successor, MemberRole::Admin);
        fixture.call_with_user(successor, App::exclude_member, excluded);
        fixture.wait_for_state(excluded, GroupState::Excluded);
    }
}

#[test]
fn decline_on_a_stale_device_yields_to_an_acceptance() {
    for is_accepted in [true, false] {
        let mut fixture = Fixture::new(10);
        let phone = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.call_with_user(FOUNDER, App::invite_member, phone);
        fixture.wait_for_state(phone, GroupState::Invited);
        let laptop = fixture.link_device(phone, LEFT_RELAY);
        fixture.disconnect_nodes(&[laptop]);
        if is_accepted {
            fixture.accept_invitation(phone);
            fixture.send_message(phone, "accepted");
        }
        fixture.call(laptop, App::decline_invitation);
        fixture.reconnect_nodes(&[laptop]);
        if is_accepted {
            fixture.assert_agreement(&[FOUNDER, phone, laptop]);
            fixture.wait_for_texts(laptop, &["accepted"]);
        } else {
            fixture.assert_agreement(&[FOUNDER]);
            fixture.wait_for_state(phone, GroupState::Left);
        }
    }
}

#[test]
fn deletion_on_a_stale_device_yields_to_a_resumed_chat() {
    for (is_resumed, is_online) in [(true, false), (false, false), (false, true)] {
        let mut fixture = Fixture::new(11);
        let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
        let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let partner_id = fixture.get_user_id(partner);
        let open_chat = |app: &mut App, _| app.create_direct_group(partner_id, None);
        fixture.group_id = fixture.call(FOUNDER, open_chat);
        fixture.accept_invitation(partner);
        fixture.wait_for_state(laptop, GroupState::Member);
        fixture.send_message(laptop, "earlier");
        fixture.call(partner, App::leave_group);
        fixture.disconnect_nodes(&[laptop][usize::from(is_online)..]);
        if is_resumed {
            fixture.call(FOUNDER, open_chat);
            fixture.send_message(FOUNDER, "resumed");
        }
        fixture.call(laptop, App::delete_chat);
        assert_eq!(fixture.get_view(laptop), None);
        fixture.reconnect_nodes(&[laptop][usize::from(is_online)..]);
        if is_resumed {
            fixture.accept_invitation(partner);
            fixture.assert_agreement(&[FOUNDER, laptop, partner]);
            fixture.send_message(laptop, "later");
            for node in [FOUNDER, laptop, partner] {
                fixture.wait_for_texts(node, &["earlier", "resumed", "later"]);
            }
        } else {
            fixture.wait_for_value(None, |fixture| fixture.get_view(FOUNDER));
            assert_eq!(fixture.get_view(laptop), None);
        }
    }
}

#[test]
fn stale_member_does_not_succeed_an_appointed_admin() {
    let mut fixture = Fixture::new(12);
    let admin = fixture.add_admin(LEFT_RELAY);
    let stale = fixture.add_member(LEFT_RELAY);
    fixture.send_message(stale, "first");
    fixture.disconnect_nodes(&[stale]);
    let successor = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, successor);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(admin, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.accept_invitation(successor);
    fixture.send_message(successor, "second");
    fixture.wait_for_texts(FOUNDER, &["first", "second"]);
    fixture.call_with_user(FOUNDER, App::appoint_admin, successor);
    fixture.call_with_user(FOUNDER, App::demote_admin, FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.reconnect_nodes(&[stale]);
    wait_for_role(&mut fixture, stale, MemberRole::Member);
}

#[test]
fn member_succeeds_an_invitee_whose_appointer_is_no_admin() {
    for remove_admin in [App::demote_admin, App::exclude_member] {
        let mut fixture = Fixture::new(14);
        let member = fixture.add_member(LEFT_RELAY);
        let admin = fixture.add_admin(LEFT_RELAY);
        let invitee = fixture.network.add_device();
        fixture.call_with_user(admin, App::invite_member, invitee);
        fixture.call_with_user(admin, App::appoint_admin, invitee);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call_with_user(FOUNDER, remove_admin, admin);
        fixture.call(FOUNDER, App::leave_group);
        wait_for_role(&mut fixture, member, MemberRole::Admin);
    }
}

#[test]
fn post_from_a_departed_members_restored_store_is_late_and_an_admin_can_hide_its_author() {
    for is_restore_detected in [false, true] {
        let mut fixture = Fixture::new(13);
        let [departed_member, member] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        fixture.send_message(departed_member, "before");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let mut store = copy_store(&mut fixture, departed_member);
        if is_restore_detected {
            let mut rng = rand::SeedableRng::seed_from_u64(1);
            store.renew_incarnation(&mut rng).unwrap();
        }
        fixture.call(departed_member, App::leave_group);
        fixture.assert_agreement(&[FOUNDER, member]);
        fixture.disconnect_nodes(&[departed_member]);
        replace_store(&mut fixture, departed_member, store);
        fixture.send_message(departed_member, "after");
        fixture.reconnect_nodes(&[departed_member]);
        let newcomer = fixture.add_member(LEFT_RELAY);
        for node in [FOUNDER, member, newcomer] {
            fixture.wait_for_texts(node, &["before", "after"]);
            assert_eq!(fixture.list_late_texts(node), ["after"]);
        }
        let departed_member_id = fixture.get_user_id(departed_member);
        fixture.call(FOUNDER, |app, group_id| {
            app.set_author_hidden(group_id, departed_member_id, true)
        });
        for node in [FOUNDER, member, newcomer] {
            fixture.wait_for_texts(node, &[]);
        }
    }
}

#[test]
fn admin_admits_all_invitees_that_a_stale_departure_left_unconfirmed() {
    let mut fixture = Fixture::new(18);
    let admin = fixture.add_admin(RIGHT_RELAY);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    let invitees = [LEFT_RELAY; 3].map(|relay| fixture.add_member(relay));
    fixture.call(laptop, App::leave_group);
    fixture.assert_agreement(&[admin]);
    fixture.end_partition();
    let list_undecided = |fixture: &mut Fixture| {
        let members = fixture.call(admin, App::list_undecided_members);
        Vec::from_iter(members.iter().map(|member| (member.user_id, member.kind)))
    };
    let mut user_ids = invitees.map(|node| fixture.get_user_id(node));
    let (blocked_id, stranger_id) = (user_ids[2], fixture.get_user_id(laptop));
    user_ids.sort();
    let unconfirmed = user_ids.map(|user_id| (user_id, UndecidedKind::Unconfirmed));
    fixture.wait_for_value(unconfirmed.to_vec(), list_undecided);

    fixture.call(admin, |app, _| app.block_user(blocked_id));
    let admitted_ids = fixture.call(admin, |app, group_id| {
        app.admit_unconfirmed_members(group_id, &[&user_ids[..], &[stranger_id]].concat())
    });
    let expected_ids = user_ids.into_iter().filter(|id| *id != blocked_id);
    assert_eq!(admitted_ids, Vec::from_iter(expected_ids));
    assert_eq!(
        list_undecided(&mut fixture),
        [(blocked_id, UndecidedKind::Unconfirmed)]
    );
    fixture.send_message(admin, "welcome");
    for &node in &invitees[..2] {
        fixture.wait_for_texts(node, &["welcome"]);
    }
    assert!(fixture.list_texts(invitees[2]).is_empty());
}

#[test]
fn unsent_message_of_a_copy_is_shown_after_its_original_leaves() {
    let mut fixture = Fixture::new(17);
    let original = fixture.add_member(LEFT_RELAY);
    fixture.send_message(original, "sent");
    let mut store = copy_store(&mut fixture, original);
    let mut rng = rand::SeedableRng::seed_from_u64(1);
    store.renew_incarnation(&mut rng).unwrap();
    let copy = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.disconnect_nodes(&[copy]);
    replace_store(&mut fixture, copy, store);
    fixture.send_message(copy, "unsent");
    fixture.call(original, App::leave_group);
    fixture.disconnect_nodes(&[original]);
    fixture.assert_agreement(&[FOUNDER]);
    fixture.reconnect_nodes(&[copy]);
    fixture.wait_for_state(copy, GroupState::Left);
    fixture.wait_for_texts(FOUNDER, &["sent", "unsent"]);
}
