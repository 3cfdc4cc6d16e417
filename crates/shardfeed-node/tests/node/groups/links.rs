//! Asking to join through a group link.

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, WaitingFor};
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
    add_requester(&mut fixture, "Old link", &code);
    let code = fixture.call(FOUNDER, App::create_group_link);
    add_requester(&mut fixture, "New link", &code);
    assert_eq!(list_requesters(&mut fixture), ["New link"]);

    fixture.call(dismissed, App::leave_group);
    assert_eq!(fixture.get_view(dismissed), None);
    let refusal = fixture.try_call(dismissed, |app, _| {
        app.join_group_by_code(&code[..code.len() - 3])
    });
    assert!(refusal.unwrap_err().to_string().contains("truncated"));
}
