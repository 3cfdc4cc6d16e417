//! Asking to join through a group link.

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, RefusalReason, WaitingFor};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::chats::set_name;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

fn add_requester(fixture: &mut Fixture, name: &str, code: &str) -> NodeIndex {
    let node = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    set_name(fixture, node, name);
    fixture.call(node, |app, _| app.join_group_by_code(code));
    node
}

fn list_requesters(fixture: &mut Fixture) -> Vec<String> {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let requesters = fixture.call(FOUNDER, App::list_join_requests).into_iter();
    requesters.filter_map(|requester| requester.name).collect()
}

#[track_caller]
fn wait_for_refusal(fixture: &mut Fixture, node: NodeIndex, expected: RefusalReason) {
    fixture.wait_for_value(Some(expected), |fixture| fixture.get_view(node)?.refusal);
    assert_eq!(fixture.get_view(node).unwrap().waiting_for, None);
}

#[track_caller]
fn wait_for_request_count(fixture: &mut Fixture, node: NodeIndex, expected: usize) {
    fixture.wait_for_value(expected, |fixture| {
        fixture.call(node, App::get_chat).request_count
    });
}

#[test]
fn stranger_asks_while_the_issuer_is_offline_and_joins_once_invited() {
    let mut fixture = Fixture::new(1);
    fixture.send_message(FOUNDER, "history");
    let code = fixture.call(FOUNDER, App::create_group_link);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let requester = add_requester(&mut fixture, "茶农", &format!(" {}。", code.to_uppercase()));
    let store = fixture.network.crash_node(requester);
    fixture.network.start_node(requester, store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT * 2);
    let group = fixture
        .call(requester, |app, _| app.list_chats())
        .remove(0)
        .group;
    assert_eq!(
        (group.name.as_str(), group.waiting_for),
        ("Irrigation", Some(WaitingFor::Approval))
    );

    fixture.network.connect(FOUNDER, LEFT_RELAY);
    assert_eq!(list_requesters(&mut fixture), ["茶农"]);
    assert_eq!(fixture.count_logs(requester), 0);
    fixture.call_with_user(FOUNDER, App::invite_member, requester);
    fixture.wait_for_state(requester, GroupState::Member);
    fixture.wait_for_texts(requester, &["history"]);
    fixture.call_with_user(FOUNDER, App::exclude_member, requester);
    assert_eq!(list_requesters(&mut fixture), [""; 0]);
    fixture.call(requester, |app, _| app.join_group_by_code(&code));
    assert_eq!(list_requesters(&mut fixture), ["茶农"]);
}

#[test]
fn dismissed_request_and_reset_link_are_not_listed() {
    let mut fixture = Fixture::new(2);
    let code = fixture.call(FOUNDER, App::create_group_link);
    let dismissed = add_requester(&mut fixture, "Dismissed", &code);
    assert_eq!(list_requesters(&mut fixture), ["Dismissed"]);
    fixture.call_with_user(FOUNDER, App::dismiss_join_request, dismissed);
    fixture.call(FOUNDER, App::reset_group_links);
    let outdated = add_requester(&mut fixture, "Old link", &code);
    let code = fixture.call(FOUNDER, App::create_group_link);
    add_requester(&mut fixture, "New link", &code);
    assert_eq!(list_requesters(&mut fixture), ["New link"]);

    wait_for_refusal(&mut fixture, dismissed, RefusalReason::Declined);
    wait_for_refusal(&mut fixture, outdated, RefusalReason::LinkInvalid);
    fixture.call(outdated, App::delete_chat);
    assert_eq!(fixture.get_view(outdated), None);
    fixture.call(dismissed, App::leave_group);
    assert_eq!(fixture.get_view(dismissed), None);
    let refusal = fixture.try_call(dismissed, |app, _| {
        app.join_group_by_code(&code[..code.len() - 3])
    });
    assert!(refusal.unwrap_err().to_string().contains("truncated"));
}

#[test]
fn every_admin_answers_requests_while_the_issuer_is_offline() {
    let mut fixture = Fixture::new(3);
    let code = fixture.call(FOUNDER, App::create_group_link);
    let (admin, member) = (
        fixture.add_admin(LEFT_RELAY),
        fixture.add_member(RIGHT_RELAY),
    );
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let store = fixture.network.crash_node(admin);
    fixture.network.start_node(admin, store).unwrap();
    let [declined, departed, waiting] =
        ["A", "B", "C"].map(|name| add_requester(&mut fixture, name, &code));
    wait_for_request_count(&mut fixture, admin, 3);
    wait_for_request_count(&mut fixture, member, 0);
    fixture.call_with_user(admin, App::dismiss_join_request, declined);
    fixture.call_with_user(admin, App::invite_member, departed);
    wait_for_refusal(&mut fixture, declined, RefusalReason::Declined);
    fixture.wait_for_state(departed, GroupState::Member);
    fixture.call(departed, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);

    fixture.call_with_user(admin, App::appoint_admin, member);
    wait_for_request_count(&mut fixture, member, 1);
    fixture.call_with_user(member, App::invite_member, waiting);
    fixture.wait_for_state(waiting, GroupState::Member);
    fixture.call(declined, |app, _| app.join_group_by_code(&code));
    wait_for_request_count(&mut fixture, member, 1);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    assert_eq!(list_requesters(&mut fixture), ["A"]);
}

#[test]
fn link_of_an_excluded_admin_is_refused_by_another() {
    let mut fixture = Fixture::new(4);
    let admin = fixture.add_admin(RIGHT_RELAY);
    let code = fixture.call(admin, App::create_group_link);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(admin, RIGHT_RELAY);
    fixture.call_with_user(FOUNDER, App::exclude_member, admin);
    let requester = add_requester(&mut fixture, "Late", &code);
    wait_for_refusal(&mut fixture, requester, RefusalReason::LinkInvalid);
    assert_eq!(list_requesters(&mut fixture), [""; 0]);
}

#[test]
fn link_without_a_request_key_reaches_its_issuer() {
    let mut fixture = Fixture::new(5);
    let member = fixture.add_member(LEFT_RELAY);
    let code = fixture.call(member, App::create_group_link);
    let requester = add_requester(&mut fixture, "Friend", &code);
    wait_for_request_count(&mut fixture, member, 1);
    fixture.call_with_user(member, App::dismiss_join_request, requester);
    wait_for_refusal(&mut fixture, requester, RefusalReason::Declined);
}

#[test]
fn one_call_admits_all_requesters_and_nobody_else() {
    const REQUESTER_COUNT: usize = 12;
    let mut fixture = Fixture::new(6);
    let code = fixture.call(FOUNDER, App::create_group_link);
    let nodes = [(); REQUESTER_COUNT].map(|()| add_requester(&mut fixture, "New", &code));
    wait_for_request_count(&mut fixture, FOUNDER, REQUESTER_COUNT);
    let stranger = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let user_ids = Vec::from_iter(
        nodes
            .iter()
            .chain([&stranger])
            .map(|node| fixture.get_user_id(*node)),
    );
    let admitted_ids = fixture.call(FOUNDER, |app, group_id| {
        app.admit_requesters(group_id, &user_ids)
    });
    assert_eq!(admitted_ids.len(), REQUESTER_COUNT);
    for node in nodes {
        fixture.wait_for_state(node, GroupState::Member);
    }
    assert_eq!(fixture.get_view(stranger), None);
}

#[test]
fn link_sends_a_request_when_the_held_invitation_was_withdrawn() {
    for is_offline in [false, true] {
        let mut fixture = Fixture::new(1);
        let code = fixture.call(FOUNDER, App::create_group_link);
        let requester = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
        fixture.call_with_user(FOUNDER, App::invite_member, requester);
        fixture.wait_for_state(requester, GroupState::Invited);
        if is_offline {
            fixture.network.disconnect(requester, RIGHT_RELAY);
        }
        fixture.call_with_user(FOUNDER, App::exclude_member, requester);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(requester, |app, _| app.join_group_by_code(&code));
        if is_offline {
            let store = fixture.network.crash_node(requester);
            fixture.network.start_node(requester, store).unwrap();
            fixture.network.connect(requester, RIGHT_RELAY);
        }
        wait_for_request_count(&mut fixture, FOUNDER, 1);
        fixture.call_with_user(FOUNDER, App::invite_member, requester);
        fixture.wait_for_state(requester, GroupState::Member);

        fixture.call_with_user(FOUNDER, App::exclude_member, requester);
        fixture.wait_for_state(requester, GroupState::Excluded);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert!(fixture.call(FOUNDER, App::list_join_requests).is_empty());
    }
}
