//! What a newcomer, an invitee and a new device can do before the others have answered.

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::open_direct_group;
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

fn create_group(fixture: &mut Fixture, node: NodeIndex, has_no_mirror: bool) {
    let group = NewGroup {
        name: "Tea".into(),
        mirror_ids: has_no_mirror.then(Vec::new),
        ..NewGroup::default()
    };
    fixture.group_id = fixture.call(node, |app, _| app.create_group(group));
}

#[test]
fn history_from_before_the_invitation_is_read_on_each_device() {
    let mut fixture = Fixture::new(1);
    fixture.send_message(FOUNDER, "history");
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, phone);
    fixture.send_message(FOUNDER, "welcome");
    fixture.accept_invitation(phone);
    let laptop = fixture.link_device(phone, LEFT_RELAY);
    for node in [phone, laptop] {
        fixture.wait_for_texts(node, &["history", "welcome"]);
        let welcome_id = fixture.list_entries(node)[1].entry_id;
        let chat = fixture.call(node, App::get_chat);
        assert_eq!(
            (chat.unread_count, chat.first_unread_entry_id),
            (1, Some(welcome_id))
        );
    }
}

#[test]
fn invitee_of_a_direct_chat_without_a_mirror_writes_and_adds_one() {
    let mut fixture = Fixture::new(2);
    let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    open_direct_group(&mut fixture, FOUNDER, invitee);
    fixture.send_message(FOUNDER, "question");
    fixture.wait_for_state(invitee, GroupState::Invited);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.call(invitee, App::join_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);

    let group_id = open_direct_group(&mut fixture, invitee, FOUNDER);
    assert_eq!(open_direct_group(&mut fixture, invitee, FOUNDER), group_id);
    fixture.send_message(invitee, "greeting");
    fixture.call_with_user(invitee, App::add_mirror, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(invitee, LEFT_RELAY);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_for_texts(FOUNDER, &["question", "greeting"]);
    fixture.network.connect(invitee, LEFT_RELAY);
    fixture.wait_for_texts(invitee, &["question", "greeting"]);
    for node in [FOUNDER, invitee] {
        assert_eq!(super::list_direct_groups(&mut fixture, node).len(), 1);
    }
}

#[test]
fn group_that_is_created_before_linking_ends_gets_the_default_mirror() {
    let mut fixture = Fixture::new(3);
    let mirror_id = fixture.get_user_id(LEFT_RELAY);
    fixture.call(FOUNDER, |app, _| app.set_default_mirrors(&[mirror_id]));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let code = fixture.call(FOUNDER, |app, _| app.create_link_code());
    let laptop = fixture.add_device(LEFT_RELAY, IdentitySource::Link(code));
    create_group(&mut fixture, laptop, true);
    let unmirrored_id = fixture.group_id;
    create_group(&mut fixture, laptop, false);
    assert_eq!(fixture.get_view(laptop).unwrap().mirror_ids, []);

    fixture.wait_for_state(LEFT_RELAY, GroupState::Member);
    assert_eq!(fixture.get_view(laptop).unwrap().mirror_ids, [mirror_id]);
    fixture.group_id = unmirrored_id;
    assert_eq!(fixture.get_view(laptop).unwrap().mirror_ids, []);
}

#[test]
fn default_that_another_device_chooses_later_leaves_a_group_unmirrored() {
    let mut fixture = Fixture::new(4);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let mirror_id = fixture.get_user_id(LEFT_RELAY);
    fixture.call(laptop, |app, _| app.set_default_mirrors(&[mirror_id]));
    fixture.wait_for_value(vec![mirror_id], |fixture| {
        let default = fixture.call(FOUNDER, |app, _| app.get_default_mirrors());
        default.mirror_ids
    });
    assert_eq!(fixture.get_view(FOUNDER).unwrap().mirror_ids, []);
}
