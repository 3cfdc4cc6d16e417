//! An excluded device and the members agree, although they hold different operations.

use std::time::Duration;

use shardfeed_node::app::groups::{GroupEventKind, GroupState, RemovalKind};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, ErrorKind};

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};
use super::mirror_refills::{copy_store, replace_store};

#[test]
fn demoted_admin_accepts_its_exclusion_by_an_admin_that_it_excluded() {
    let mut fixture = Fixture::new(1);
    let [senior, junior] = [LEFT_RELAY; 2].map(|relay| fixture.add_admin(relay));
    fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[senior]);
    fixture.call_with_user(FOUNDER, App::demote_admin, senior);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.call_with_user(junior, App::exclude_member, senior);
    fixture.call_with_user(senior, App::exclude_member, junior);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.connect(senior, LEFT_RELAY);
    fixture.wait_for_state(senior, GroupState::Excluded);
}

#[test]
fn exclusion_after_many_successive_admins_convinces_its_target() {
    for is_online in [true, false] {
        let mut fixture = Fixture::new(2);
        let excluded = fixture.add_member(LEFT_RELAY);
        fixture.disconnect_nodes(&[excluded][usize::from(is_online)..]);
        let mut admin = FOUNDER;
        for _ in 0..12 {
            let successor = fixture.add_invitee(admin, LEFT_RELAY);
            fixture.call_with_user(admin, App::appoint_admin, successor);
            fixture.call(admin, App::leave_group);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            admin = successor;
        }
        fixture.call_with_user(admin, App::exclude_member, excluded);
        fixture.reconnect_nodes(&[excluded][usize::from(is_online)..]);
        fixture.wait_for_state(excluded, GroupState::Excluded);
    }
}

#[test]
fn excluded_device_restores_an_exclusion_that_its_author_lost() {
    let mut fixture = Fixture::new(3);
    let [member, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[member]);
    let backup = copy_store(&mut fixture, FOUNDER);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.disconnect_nodes(&[excluded]);
    replace_store(&mut fixture, FOUNDER, backup);
    fixture.reconnect_nodes(&[member]);
    fixture.call(FOUNDER, App::leave_group);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.network.connect(excluded, LEFT_RELAY);
    fixture.assert_agreement(&[member]);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    let expected = (fixture.get_user_id(FOUNDER), fixture.get_user_id(excluded));
    let mut events = fixture.call(member, App::list_group_events).into_iter();
    let event = events.find(|event| event.kind == GroupEventKind::Removed);
    assert_eq!(
        event.map(|event| (event.author, event.user_id)),
        Some(expected)
    );
}

#[test]
fn excluded_device_admits_no_newcomer() {
    let mut fixture = Fixture::new(4);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.send_message(excluded, "history");
    let newcomer = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let code = fixture.call_with_user(FOUNDER, App::invite_member, newcomer);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.disconnect_nodes(&[FOUNDER]);
    // The next removal check of `excluded` opens its control channel.
    fixture.network.run_for(DELIVERY_TIMEOUT * 3);
    fixture.call(newcomer, |app, _| app.join_group_by_code(&code));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_state(newcomer, GroupState::Joining);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.assert_agreement(&[FOUNDER, newcomer]);
}

#[test]
fn device_learns_at_once_that_a_restore_lost_its_old_exclusion() {
    let mut fixture = Fixture::new(5);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let backup = copy_store(&mut fixture, FOUNDER);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.network.run_for(DELIVERY_TIMEOUT * 80);
    replace_store(&mut fixture, FOUNDER, backup);
    fixture.assert_agreement(&[FOUNDER, excluded]);
}

#[test]
fn device_learns_without_a_relay_that_a_restore_lost_its_old_exclusion() {
    let mut fixture = Fixture::new(5);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, excluded]);
    fixture.network.connect(excluded, FOUNDER);
    let backup = copy_store(&mut fixture, FOUNDER);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    fixture.network.run_for(DELIVERY_TIMEOUT * 80);
    replace_store(&mut fixture, FOUNDER, backup);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.list_user_ids(FOUNDER).len(), 2);
    assert_eq!(
        fixture.get_view(excluded).unwrap().state,
        GroupState::Member,
        "the listed user's device is still excluded"
    );
}

/// Restores the founder to before an exclusion that is `exclusion_age` old. No relay holds its
/// keyring, and the devices are connected through a third one. Checks the state after `timeout`.
fn check_return_behind_a_forwarder(exclusion_age: Duration, timeout: Duration) {
    let mut fixture = Fixture::new(5);
    let excluded = fixture.add_member(LEFT_RELAY);
    let forwarder = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.disconnect_nodes(&[FOUNDER, excluded, forwarder]);
    fixture.network.connect(excluded, forwarder);
    fixture.network.connect(forwarder, FOUNDER);
    let backup = copy_store(&mut fixture, FOUNDER);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    fixture.network.run_for(exclusion_age);
    replace_store(&mut fixture, FOUNDER, backup);
    fixture.network.run_for(timeout);
    assert_eq!(fixture.list_user_ids(FOUNDER).len(), 2);
    assert_eq!(
        fixture.get_view(excluded).unwrap().state,
        GroupState::Member,
        "the listed user's device is still excluded"
    );
}

#[test]
fn device_behind_a_forwarder_learns_that_a_restore_lost_an_exclusion_of_a_week_ago() {
    let hour = 60 * DELIVERY_TIMEOUT;
    check_return_behind_a_forwarder(7 * 24 * hour, 35 * hour);
}

#[test]
#[should_panic(expected = "the listed user's device is still excluded")]
fn device_behind_a_forwarder_learns_at_once_that_a_restore_lost_its_old_exclusion() {
    check_return_behind_a_forwarder(80 * DELIVERY_TIMEOUT, DELIVERY_TIMEOUT);
}

/// The founder excludes `excluded`, which is offline, and loses its device. Returns the recovered one.
fn recover_after_exclusion(fixture: &mut Fixture, excluded: NodeIndex) -> NodeIndex {
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.disconnect_nodes(&[FOUNDER]);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.wait_for_state(recovered, GroupState::Joining);
    recovered
}

/// Checks that `node` waits and names `member`, and that it joins once its user has decided so.
fn join_through_refused_member(fixture: &mut Fixture, node: NodeIndex, member: NodeIndex) {
    // The backoff for the refused peer grows meanwhile.
    fixture.network.run_for(DELIVERY_TIMEOUT * 30);
    let view = fixture.get_view(node).unwrap();
    assert_eq!(view.state, GroupState::Joining);
    let refused = view.refused_members.iter();
    assert_eq!(
        Vec::from_iter(refused.map(|refused| (refused.user_id, refused.reason))),
        [(fixture.get_user_id(member), RemovalKind::UserRemoved)]
    );
    fixture.call_with_user(node, App::join_through_member, member);
    assert_eq!(fixture.get_view(node).unwrap().refused_members, []);
    fixture.wait_for_state(node, GroupState::Member);
    assert_eq!(fixture.list_user_ids(node), fixture.list_user_ids(member));
}

#[test]
fn joining_through_one_removed_user_leaves_the_others_refused() {
    let mut fixture = Fixture::new(6);
    let [chosen, other] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[chosen, other]);
    fixture.call_with_user(FOUNDER, App::exclude_member, other);
    let recovered = recover_after_exclusion(&mut fixture, chosen);
    let user_id = fixture.get_user_id(chosen);
    let result = fixture.try_call(recovered, |app, id| app.join_through_member(id, user_id));
    assert_eq!(result.unwrap_err().kind(), ErrorKind::NotFound);
    fixture.reconnect_nodes(&[chosen]);
    fixture.disconnect_nodes(&[chosen]);
    let store = fixture.network.stop_node(recovered);
    fixture.network.start_node(recovered, store).unwrap();
    fixture.call_with_user(recovered, App::join_through_member, chosen);
    fixture.reconnect_nodes(&[other]);
    let view = fixture.get_view(recovered).unwrap();
    assert_eq!(view.state, GroupState::Joining);
    assert_eq!(view.refused_members.len(), 1);
    assert_eq!(view.refused_members[0].user_id, fixture.get_user_id(other));
    fixture.reconnect_nodes(&[chosen]);
    fixture.wait_for_state(recovered, GroupState::Member);
}

#[test]
fn exclusion_that_arrives_after_joining_through_its_target_applies() {
    let mut fixture = Fixture::new(6);
    let [excluded, member] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[excluded]);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.assert_agreement(&[FOUNDER, member]);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.disconnect_nodes(&[FOUNDER, member]);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.reconnect_nodes(&[excluded]);
    join_through_refused_member(&mut fixture, recovered, excluded);
    fixture.reconnect_nodes(&[member]);
    fixture.assert_agreement(&[recovered, member]);
    fixture.wait_for_state(excluded, GroupState::Excluded);
}

#[test]
fn recovered_admin_joins_through_the_only_other_holder_that_it_excluded() {
    let mut fixture = Fixture::new(6);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[excluded]);
    let recovered = recover_after_exclusion(&mut fixture, excluded);
    revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.reconnect_nodes(&[excluded]);
    join_through_refused_member(&mut fixture, recovered, excluded);
}

#[test]
fn recovered_admin_tells_the_only_other_holders_of_their_exclusion() {
    for (is_revoked, is_admin) in [(false, false), (true, false), (true, true)] {
        let mut fixture = Fixture::new(6);
        let first = match is_admin {
            true => fixture.add_admin(LEFT_RELAY),
            false => fixture.add_member(LEFT_RELAY),
        };
        let second = fixture.add_member(LEFT_RELAY);
        let tablet = fixture.link_device(second, LEFT_RELAY);
        fixture.send_message(FOUNDER, "history");
        let excluded = [first, second, tablet];
        fixture.disconnect_nodes(&excluded);
        fixture.call_with_user(FOUNDER, App::exclude_member, first);
        let recovered = recover_after_exclusion(&mut fixture, second);
        if is_revoked {
            revoke_device(&mut fixture, recovered, FOUNDER);
        }
        fixture.reconnect_nodes(&excluded);
        fixture.call_with_user(recovered, App::join_through_member, second);
        fixture.wait_for_texts(recovered, &["history"]);
        for node in [first, second] {
            fixture.call_with_user(recovered, App::exclude_member, node);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for _ in 0..2 {
            for node in excluded {
                assert_eq!(
                    fixture.get_view(node).unwrap().state,
                    GroupState::Excluded,
                    "the excluded user is still a member"
                );
                fixture.wait_for_texts(node, &["history"]);
            }
            fixture.network.run_for(DELIVERY_TIMEOUT * 10);
        }
        // The lost device returns, and brings the exclusions themselves.
        if !is_revoked {
            fixture.reconnect_nodes(&[FOUNDER]);
            fixture.assert_agreement(&[FOUNDER, recovered]);
            fixture.wait_for_texts(recovered, &["history"]);
        }
    }
}

/// A second device excludes the offline `target` and is revoked by the founder, which has only its
/// list of removed parties. Returns the founder's recovered device, with `target` online.
fn recover_after_revoked_exclusion(
    fixture: &mut Fixture,
    target: NodeIndex,
    witnesses: &[NodeIndex],
) -> NodeIndex {
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, target]);
    fixture.call_with_user(tablet, App::exclude_member, target);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.disconnect_nodes(&[&[tablet], witnesses].concat());
    fixture.reconnect_nodes(&[FOUNDER]);
    revoke_device(fixture, FOUNDER, tablet);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.disconnect_nodes(&[FOUNDER]);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.reconnect_nodes(&[target]);
    fixture.network.run_for(DELIVERY_TIMEOUT * 3);
    recovered
}

#[test]
fn recovered_device_joins_through_a_member_whose_exclusion_reached_nobody() {
    let mut fixture = Fixture::new(14);
    let member = fixture.add_member(LEFT_RELAY);
    let recovered = recover_after_revoked_exclusion(&mut fixture, member, &[]);
    join_through_refused_member(&mut fixture, recovered, member);
}

#[test]
fn recovered_device_does_not_join_through_a_user_that_a_revoked_device_excluded() {
    let mut fixture = Fixture::new(14);
    let [excluded, member] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let recovered = recover_after_revoked_exclusion(&mut fixture, excluded, &[member]);
    assert_eq!(
        fixture.get_view(recovered).unwrap().state,
        GroupState::Joining
    );
}

#[test]
fn recovered_admin_excludes_nobody_whose_suspension_it_had_lifted() {
    let mut fixture = Fixture::new(12);
    let admin = fixture.add_admin(LEFT_RELAY);
    let [member, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[admin, member, excluded]);
    fixture.call_with_user(admin, App::exclude_member, member);
    fixture.call_with_user(FOUNDER, App::exclude_member, admin);
    fixture.reconnect_nodes(&[admin]);
    fixture.disconnect_nodes(&[admin]);
    assert_eq!(fixture.call(FOUNDER, App::list_undecided_members).len(), 1);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.call_with_user(FOUNDER, App::lift_suspensions, admin);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    fixture.disconnect_nodes(&[FOUNDER]);
    let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.reconnect_nodes(&[member]);
    for node in [member, recovered] {
        assert_eq!(fixture.get_view(node).unwrap().state, GroupState::Member);
    }
}

#[test]
fn retired_device_delivers_its_exclusion_of_the_last_member() {
    for is_retired in [true, false] {
        let mut fixture = Fixture::new(13);
        let member = fixture.add_member(LEFT_RELAY);
        let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
        fixture.disconnect_nodes(&[tablet]);
        fixture.send_message(tablet, "before");
        fixture.call_with_user(tablet, App::exclude_member, member);
        fixture.send_message(tablet, "after");
        let tablet_id = fixture.call(tablet, |app, _| Ok(app.get_device_id()));
        fixture.call(FOUNDER, |app, _| match is_retired {
            true => app.retire_device(tablet_id),
            false => app.revoke_device(tablet_id),
        });
        fixture.call(FOUNDER, App::leave_group);
        fixture.assert_agreement(&[member]);
        fixture.reconnect_nodes(&[tablet]);
        for _ in 0..2 {
            assert_eq!(
                fixture.get_view(member).unwrap().state == GroupState::Excluded,
                is_retired
            );
            assert!(!fixture.list_texts(member).contains("after"));
            fixture.network.run_for(DELIVERY_TIMEOUT * 10);
        }
    }
}

#[test]
fn recovered_admin_waits_for_a_member_that_the_excluded_one_lacks() {
    let mut fixture = Fixture::new(9);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[excluded]);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.send_message(FOUNDER, "history");
    fixture.disconnect_nodes(&[member]);
    let recovered = recover_after_exclusion(&mut fixture, excluded);
    revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.reconnect_nodes(&[excluded]);
    assert_eq!(
        fixture.get_view(recovered).unwrap().state,
        GroupState::Joining
    );
    fixture.reconnect_nodes(&[member]);
    fixture.wait_for_texts(recovered, &["history"]);
}

#[test]
fn recovered_admin_does_not_join_through_an_excluded_member_that_lists_another() {
    let mut fixture = Fixture::new(7);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[excluded]);
    let recovered = recover_after_exclusion(&mut fixture, excluded);
    revoke_device(&mut fixture, recovered, FOUNDER);
    let invitee = fixture.network.add_device();
    fixture.call_with_user(excluded, App::invite_member, invitee);
    fixture.reconnect_nodes(&[excluded]);
    fixture.wait_for_state(recovered, GroupState::Joining);
}

#[test]
fn recovered_admin_joins_although_its_lost_device_is_not_removed() {
    let mut fixture = Fixture::new(8);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[excluded]);
    let recovered = recover_after_exclusion(&mut fixture, excluded);
    fixture.network.stop_node(FOUNDER);
    fixture.reconnect_nodes(&[excluded]);
    join_through_refused_member(&mut fixture, recovered, excluded);
}

#[test]
fn recovered_founder_applies_no_renaming_by_an_admin_that_it_had_excluded() {
    let mut fixture = Fixture::new(6);
    let excluded = fixture.add_admin(LEFT_RELAY);
    fixture.disconnect_nodes(&[excluded]);
    let recovered = recover_after_exclusion(&mut fixture, excluded);
    let update = shardfeed_node::app::groups::GroupUpdate {
        name: Some("Late".into()),
        only_admins_post: None,
    };
    fixture.call(excluded, |app, id| app.update_group(id, &update));
    revoke_device(&mut fixture, recovered, FOUNDER);
    fixture.reconnect_nodes(&[excluded]);
    assert_ne!(fixture.get_view(recovered).unwrap().name, "Late");
}

#[test]
fn recovered_admin_keeps_a_member_that_it_added_after_the_exclusion() {
    for is_addition_relayed in [true, false] {
        let mut fixture = Fixture::new(10);
        let excluded = fixture.add_member(LEFT_RELAY);
        fixture.disconnect_nodes(&[excluded]);
        fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
        let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
        fixture.disconnect_nodes(&[FOUNDER][usize::from(is_addition_relayed)..]);
        let member = fixture.add_invitee(FOUNDER, FOUNDER);
        fixture.send_message(member, "member");
        fixture.disconnect_nodes(&[FOUNDER][usize::from(!is_addition_relayed)..]);
        fixture.network.disconnect(member, FOUNDER);
        let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
        fixture.wait_for_state(recovered, GroupState::Joining);
        revoke_device(&mut fixture, recovered, FOUNDER);
        fixture.reconnect_nodes(&[excluded]);
        fixture.reconnect_nodes(&[member]);
        fixture.assert_agreement(&[recovered, member]);
        fixture.wait_for_texts(recovered, &["member"]);
    }
}

#[test]
fn decline_that_first_reaches_an_excluded_member_stays_in_force() {
    for has_laptop in [false, true] {
        let mut fixture = Fixture::new(11);
        let excluded = fixture.add_member(LEFT_RELAY);
        let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.call_with_user(FOUNDER, App::invite_member, invitee);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let laptop = has_laptop.then(|| fixture.link_device(invitee, LEFT_RELAY));
        fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
        fixture.wait_for_state(excluded, GroupState::Excluded);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        fixture.call(invitee, App::decline_invitation);
        fixture.network.run_for(DELIVERY_TIMEOUT * 3);
        fixture.reconnect_nodes(&[FOUNDER]);
        for node in [invitee].into_iter().chain(laptop) {
            assert_eq!(fixture.get_view(node).unwrap().state, GroupState::Left);
        }
        fixture.assert_agreement(&[FOUNDER]);
    }
}

/// The founder leaves on its tablet. Its offline first device excludes the member, and accepts that
/// member's invitation. Returns the tablet and the member.
fn exclude_inviter_on_stale_device() -> (Fixture, NodeIndex, NodeIndex) {
    let mut fixture = Fixture::new(0);
    let member = fixture.add_member(LEFT_RELAY);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.send_message(member, "history");
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.call(tablet, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::exclude_member, member);
    let code = fixture.call_with_user(member, App::invite_member, FOUNDER);
    fixture.call(FOUNDER, |app, _| app.join_group_by_code(&code));
    (fixture, tablet, member)
}

#[test]
fn devices_agree_after_a_stale_admin_excluded_its_inviter() {
    let (mut fixture, tablet, member) = exclude_inviter_on_stale_device();
    fixture.reconnect_nodes(&[FOUNDER]);
    for _ in 0..3 {
        fixture.network.run_for(DELIVERY_TIMEOUT * 3);
        let states = [FOUNDER, tablet, member].map(|node| fixture.get_view(node).unwrap().state);
        assert_eq!(states, [GroupState::Excluded; 3]);
    }
}

#[test]
#[should_panic(expected = "the device is still joining")]
fn stale_admin_that_excluded_its_inviter_stops_joining_without_its_other_device() {
    let (mut fixture, tablet, _) = exclude_inviter_on_stale_device();
    fixture.disconnect_nodes(&[tablet]);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.network.run_for(DELIVERY_TIMEOUT * 3);
    let state = fixture.get_view(FOUNDER).unwrap().state;
    assert_ne!(state, GroupState::Joining, "the device is still joining");
}

/// A device that is then revoked appoints a member, and a junior admin excludes that member.
/// Returns the member, which still takes itself for the senior admin. The founder is offline.
fn exclude_admin_with_void_appointment() -> (Fixture, NodeIndex) {
    let mut fixture = Fixture::new(1);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let [excluded, junior] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[FOUNDER, junior]);
    fixture.call_with_user(tablet, App::appoint_admin, excluded);
    fixture.disconnect_nodes(&[tablet, excluded]);
    revoke_device(&mut fixture, FOUNDER, tablet);
    fixture.call_with_user(FOUNDER, App::appoint_admin, junior);
    fixture.reconnect_nodes(&[FOUNDER, junior]);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.call_with_user(junior, App::exclude_member, excluded);
    fixture.reconnect_nodes(&[excluded]);
    (fixture, excluded)
}

#[test]
fn senior_admin_convinces_an_excluded_member_whose_appointment_is_void() {
    let (mut fixture, excluded) = exclude_admin_with_void_appointment();
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.network.run_for(DELIVERY_TIMEOUT * 3);
    fixture.wait_for_state(excluded, GroupState::Excluded);
}

#[test]
#[should_panic(expected = "the excluded device shows itself as a member")]
fn junior_admin_convinces_an_excluded_member_whose_appointment_is_void() {
    let (mut fixture, excluded) = exclude_admin_with_void_appointment();
    fixture.network.run_for(DELIVERY_TIMEOUT * 3);
    let state = fixture.get_view(excluded).unwrap().state;
    assert_eq!(
        state,
        GroupState::Excluded,
        "the excluded device shows itself as a member"
    );
}
