//! The list of requests to join follows the roster, in whatever order both arrive.

use std::time::Duration;

use shardfeed_core::GroupId;
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{NodeIndex, declare_table};
use shardfeed_node::{App, Event};
use shardfeed_store::MAX_INBOX_ENVELOPES;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

fn send_request(fixture: &mut Fixture, requester: NodeIndex, code: &str) {
    fixture.call(requester, |app, _| app.join_group_by_code(code));
    fixture.network.run_for(DELIVERY_TIMEOUT);
}

fn count_requests(fixture: &mut Fixture, admin: NodeIndex) -> usize {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(admin, App::list_join_requests).len()
}

#[test]
fn admin_that_gets_a_request_before_the_roster_lists_it_only_if_it_is_open() {
    for is_link_reset in [false, true] {
        let mut fixture = Fixture::new(1);
        let code = fixture.call(FOUNDER, App::create_group_link);
        let admin = fixture.add_admin(LEFT_RELAY);
        fixture.disconnect_nodes(&[admin]);
        let requester = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        if is_link_reset {
            fixture.call(FOUNDER, App::reset_group_links);
        } else {
            send_request(&mut fixture, requester, &code);
            fixture.call_with_user(FOUNDER, App::invite_member, requester);
            fixture.wait_for_state(requester, GroupState::Member);
            fixture.call(requester, App::leave_group);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        send_request(&mut fixture, requester, &code);
        fixture.disconnect_nodes(&[FOUNDER, requester]);
        fixture.reconnect_nodes(&[admin]);
        fixture.reconnect_nodes(&[FOUNDER]);
        for node in [FOUNDER, admin] {
            assert_eq!(
                count_requests(&mut fixture, node),
                usize::from(!is_link_reset)
            );
        }
    }
}

#[test]
fn repeated_request_is_not_listed_after_its_answer() {
    for is_granted in [true, false] {
        let mut fixture = Fixture::new(2);
        let code = fixture.call(FOUNDER, App::create_group_link);
        let requester = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        for _ in 0..3 {
            send_request(&mut fixture, requester, &code);
        }
        assert_eq!(count_requests(&mut fixture, FOUNDER), 1);
        if is_granted {
            fixture.call_with_user(FOUNDER, App::invite_member, requester);
            fixture.wait_for_state(requester, GroupState::Member);
            fixture.call_with_user(FOUNDER, App::exclude_member, requester);
        } else {
            fixture.call_with_user(FOUNDER, App::dismiss_join_request, requester);
        }
        fixture.call(FOUNDER, App::create_group_link);
        for admin in [FOUNDER, fixture.add_admin(LEFT_RELAY)] {
            assert_eq!(count_requests(&mut fixture, admin), 0);
        }
    }
}

#[test]
fn request_that_a_member_granted_is_not_listed_by_a_later_admin() {
    let mut fixture = Fixture::new(3);
    let code = fixture.call(FOUNDER, App::create_group_link);
    let member = fixture.add_member(LEFT_RELAY);
    let requester = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    send_request(&mut fixture, requester, &code);
    fixture.call_with_user(member, App::invite_member, requester);
    fixture.assert_agreement(&[FOUNDER, member, requester]);
    fixture.call_with_user(FOUNDER, App::exclude_member, requester);
    let admin = fixture.add_admin(LEFT_RELAY);
    assert_eq!(count_requests(&mut fixture, admin), 0);
}

#[test]
fn block_that_changes_the_listed_requests_emits_a_group_event() {
    let mut fixture = Fixture::new(4);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let code = fixture.call(FOUNDER, App::create_group_link);
    let requester = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    send_request(&mut fixture, requester, &code);
    let (user_id, group_id) = (fixture.get_user_id(requester), fixture.group_id);
    for (set_block, expected_count) in [
        (App::block_user as fn(&mut App, _) -> _, 0),
        (App::unblock_user, 1),
    ] {
        for node in [FOUNDER, tablet] {
            fixture.network.take_events(node);
        }
        fixture.call(FOUNDER, |app, _| set_block(app, user_id));
        for node in [FOUNDER, tablet] {
            assert_eq!(count_requests(&mut fixture, node), expected_count);
            let events = fixture.network.take_events(node);
            assert!(events.contains(&Event::Group { group_id }), "{events:?}");
        }
    }
}

#[test]
fn requests_that_the_inbox_evicted_reach_the_admin() {
    const REQUESTER_COUNT: usize = 300;
    let mut fixture = Fixture::new(5);
    let code = fixture.call(FOUNDER, App::create_group_link);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.disconnect_nodes(&[FOUNDER]);
    let requesters = [(); REQUESTER_COUNT].map(|()| {
        let requester = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.call(requester, |app, _| app.join_group_by_code(&code));
        fixture.network.run_for(Duration::from_secs(3));
        (requester, fixture.network.stop_node(requester))
    });
    fixture.reconnect_nodes(&[FOUNDER]);
    assert_eq!(count_requests(&mut fixture, FOUNDER), MAX_INBOX_ENVELOPES);
    for (requester, store) in requesters {
        fixture.network.start_node(requester, store).unwrap();
        fixture.network.run_for(Duration::from_secs(3));
        fixture.network.stop_node(requester);
    }
    assert_eq!(count_requests(&mut fixture, FOUNDER), REQUESTER_COUNT);
}

#[test]
fn request_above_the_limit_is_listed_once_another_is_answered() {
    const REQUEST_COUNT_MAX: usize = 1000;
    let mut fixture = Fixture::new(6);
    let code = fixture.call(FOUNDER, App::create_group_link);
    for _ in 0..=REQUEST_COUNT_MAX {
        let requester = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.call(requester, |app, _| app.join_group_by_code(&code));
        fixture.network.run_for(Duration::from_secs(3));
        fixture.network.stop_node(requester);
    }
    let requesters = fixture.call(FOUNDER, App::list_join_requests);
    assert_eq!(requesters.len(), REQUEST_COUNT_MAX);
    fixture.call(FOUNDER, |app, group_id| {
        app.dismiss_join_request(group_id, requesters[0].user_id)
    });
    assert_eq!(count_requests(&mut fixture, FOUNDER), REQUEST_COUNT_MAX);
}

#[test]
fn request_of_release_0_4_is_sealed_again_with_its_nonce() {
    for is_declined in [false, true] {
        let mut fixture = Fixture::new(7);
        let code = fixture.call(FOUNDER, App::create_group_link);
        let requester = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        send_request(&mut fixture, requester, &code);
        fixture.call(requester, |app, group_id| {
            Ok((app.get_store()).delete_row(
                declare_table::<GroupId, Vec<u8>>("sent join envelopes/v1"),
                &group_id,
            )?)
        });
        let user_id = fixture.get_user_id(requester);
        let store = fixture.network.stop_node(requester);
        if is_declined {
            fixture.call(FOUNDER, |app, id| app.dismiss_join_request(id, user_id));
        }
        fixture.network.start_node(requester, store).unwrap();
        assert_eq!(
            count_requests(&mut fixture, FOUNDER),
            usize::from(!is_declined)
        );
        let envelopes = fixture.call(FOUNDER, |app, _| {
            let user_id = app.get_user_id();
            Ok(app.get_store().list_envelopes(&user_id)?)
        });
        assert_eq!(envelopes.len(), 2);
    }
}
