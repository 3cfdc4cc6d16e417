//! Muting, pinning and archiving a chat.

use shardfeed_node::App;
use shardfeed_node::app::groups::{ChatSettings, ChatSettingsUpdate, GroupState, NewGroup};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

pub(super) fn set_muted(fixture: &mut Fixture, node: NodeIndex, is_muted: bool) {
    let update = ChatSettingsUpdate {
        is_muted: Some(is_muted),
        ..ChatSettingsUpdate::default()
    };
    fixture.call(node, |app, group_id| {
        app.update_chat_settings(group_id, update)
    });
}

fn pin_chat(fixture: &mut Fixture, node: NodeIndex) {
    let update = ChatSettingsUpdate {
        is_pinned: Some(true),
        ..ChatSettingsUpdate::default()
    };
    fixture.call(node, |app, group_id| {
        app.update_chat_settings(group_id, update)
    });
}

fn get_settings(fixture: &mut Fixture, node: NodeIndex) -> ChatSettings {
    fixture.call(node, App::get_chat).settings
}

#[test]
fn concurrent_changes_converge_and_stay_with_the_own_devices() {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(RIGHT_RELAY);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    set_muted(&mut fixture, FOUNDER, false);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    pin_chat(&mut fixture, FOUNDER);
    set_muted(&mut fixture, laptop, true);
    fixture.end_partition();
    let expected = ChatSettings {
        is_muted: true,
        is_pinned: true,
        is_archived: false,
    };
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    for node in [FOUNDER, laptop, tablet] {
        fixture.wait_for_value(expected, |fixture| get_settings(fixture, node));
    }
    assert_eq!(get_settings(&mut fixture, member), ChatSettings::default());
}

#[test]
fn device_with_an_unset_clock_reverses_a_change_that_it_knows() {
    let mut fixture = Fixture::new(2);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    set_muted(&mut fixture, FOUNDER, true);
    fixture.wait_for_value(true, |fixture| get_settings(fixture, laptop).is_muted);
    fixture.network.set_wall_clock(laptop, 0);
    set_muted(&mut fixture, laptop, false);
    fixture.wait_for_value(false, |fixture| get_settings(fixture, FOUNDER).is_muted);
}

#[test]
fn pinned_chat_precedes_a_more_recent_one() {
    let mut fixture = Fixture::new(3);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let group = NewGroup {
        name: "Harvest".into(),
        members_can_invite: true,
        mirror_ids: None,
    };
    let recent_id = fixture.call(FOUNDER, |app, _| app.create_group(group));
    let get_first_id = |fixture: &mut Fixture| {
        fixture.call(FOUNDER, |app, _| app.list_chats())[0]
            .group
            .group_id
    };
    assert_eq!(get_first_id(&mut fixture), recent_id);
    pin_chat(&mut fixture, FOUNDER);
    assert_eq!(get_first_id(&mut fixture), fixture.group_id);
}

#[test]
fn mute_covers_both_groups_of_a_conversation_that_both_users_started() {
    let mut fixture = Fixture::new(4);
    let partner = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    fixture.start_partition();
    let group_ids = [(FOUNDER, partner), (partner, FOUNDER)].map(|(node, target)| {
        let group_id =
            fixture.call_with_user(node, |app, _, id| app.create_direct_group(id, None), target);
        fixture.group_id = group_id;
        set_muted(&mut fixture, node, true);
        group_id
    });
    fixture.end_partition();
    for group_id in group_ids {
        fixture.group_id = group_id;
        for node in [FOUNDER, partner] {
            fixture.wait_for_state(node, GroupState::Member);
            assert!(get_settings(&mut fixture, node).is_muted);
        }
    }
}

#[test]
fn revoked_device_cannot_mute_a_chat() {
    let mut fixture = Fixture::new(5);
    let stolen = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let stolen_id = fixture.call(stolen, |app, _| Ok(app.get_device_id()));
    fixture.start_partition();
    fixture.call(FOUNDER, |app, _| app.revoke_device(stolen_id));
    set_muted(&mut fixture, stolen, true);
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(!get_settings(&mut fixture, FOUNDER).is_muted);
}
