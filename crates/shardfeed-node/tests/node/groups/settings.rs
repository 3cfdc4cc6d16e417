//! Renaming, restricted posting and demotion.

use serde_json::json;
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::{GroupState, GroupUpdate, MemberRole};
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

pub(super) fn rename_group(fixture: &mut Fixture, node: NodeIndex, name: &str) {
    let update = GroupUpdate {
        name: Some(name.into()),
        ..GroupUpdate::default()
    };
    fixture.call(node, |app, group_id| app.update_group(group_id, &update));
}

pub(super) fn restrict_posting(fixture: &mut Fixture, is_restricted: bool) {
    let update = GroupUpdate {
        only_admins_post: Some(is_restricted),
        ..GroupUpdate::default()
    };
    fixture.call(FOUNDER, |app, group_id| app.update_group(group_id, &update));
}

#[test]
fn concurrent_renamings_converge_and_stay_hidden_from_a_mirror() {
    let mut fixture = Fixture::new(1);
    let admin = fixture.add_admin(RIGHT_RELAY);
    let invite_code = fixture.call_with_user(FOUNDER, App::add_mirror, LEFT_RELAY);
    fixture.call(LEFT_RELAY, |app, _| app.join_group_by_code(&invite_code));
    fixture.start_partition();
    rename_group(&mut fixture, FOUNDER, " 东渠 ");
    rename_group(&mut fixture, admin, "西渠");
    fixture.end_partition();
    let newcomer = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);

    fixture.wait_for_state(LEFT_RELAY, GroupState::Member);
    let [name, names @ .., mirror_name] =
        [FOUNDER, admin, newcomer, LEFT_RELAY].map(|node| fixture.get_view(node).unwrap().name);
    assert!(["东渠", "西渠"].contains(&name.as_str()), "{name}");
    assert_eq!(names, [name.as_str(); 2]);
    assert!(!mirror_name.contains('渠'));
    let update = GroupUpdate::default();
    assert!(
        fixture
            .try_call(newcomer, |app, id| app.update_group(id, &update))
            .is_err()
    );
}

#[test]
fn restricted_posting_keeps_what_was_read_and_shows_no_later_message() {
    let mut fixture = Fixture::new(2);
    let [author, reader] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.send_message(author, "before");
    fixture.start_partition();
    restrict_posting(&mut fixture, true);
    fixture.send_message(FOUNDER, "notice");
    fixture.send_message(author, "read");
    fixture.wait_for_texts(reader, &["before", "read"]);
    fixture.end_partition();
    for node in [FOUNDER, reader] {
        fixture.wait_for_texts(node, &["before", "notice", "read"]);
    }
    assert!(!fixture.get_view(author).unwrap().can_post);
    let entry = NewEntry::new(
        Audience::Group(fixture.group_id),
        &json!({"text": "refused"}),
    );
    let refusal = fixture.try_call(author, |app, _| app.publish_entry(&entry));
    assert!(
        refusal
            .unwrap_err()
            .to_string()
            .starts_with("only admins may post")
    );

    restrict_posting(&mut fixture, false);
    fixture.wait_for_value(true, |fixture| fixture.get_view(author).unwrap().can_post);
    fixture.send_message(author, "after");
    fixture.wait_for_texts(reader, &["before", "notice", "read", "after"]);
}

#[test]
fn demotion_keeps_the_member_and_the_group_keeps_an_admin() {
    let mut fixture = Fixture::new(3);
    let admin = fixture.add_admin(RIGHT_RELAY);
    let founder_id = fixture.get_user_id(FOUNDER);
    assert!(
        fixture
            .try_call(admin, |app, id| app.demote_admin(id, founder_id))
            .is_err()
    );
    fixture.call_with_user(FOUNDER, App::demote_admin, admin);
    fixture.assert_agreement(&[FOUNDER, admin]);
    assert_eq!(
        fixture.get_view(admin).unwrap().role,
        Some(MemberRole::Member)
    );
    assert!(
        fixture
            .try_call(FOUNDER, |app, id| app.demote_admin(id, founder_id))
            .is_err()
    );
}

#[test]
fn mirror_added_during_a_demotion_waits_for_confirmation() {
    let mut fixture = Fixture::new(4);
    let admin = fixture.add_admin(RIGHT_RELAY);
    fixture.start_partition();
    fixture.call_with_user(FOUNDER, App::demote_admin, admin);
    fixture.call_with_user(admin, App::add_mirror, RIGHT_RELAY);
    fixture.wait_for_state(RIGHT_RELAY, GroupState::Member);
    fixture.end_partition();
    fixture.assert_agreement(&[FOUNDER, admin]);
    assert_eq!(fixture.get_view(FOUNDER).unwrap().undecided_count, 1);
    assert_ne!(
        fixture.get_view(RIGHT_RELAY).map(|view| view.state),
        Some(GroupState::Member)
    );
}

#[test]
fn poster_writes_in_a_restricted_group_without_being_an_admin() {
    let mut fixture = Fixture::new(7);
    let (bot, reader) = (
        fixture.add_member(LEFT_RELAY),
        fixture.add_member(RIGHT_RELAY),
    );
    let update = GroupUpdate {
        name: None,
        only_admins_post: Some(true),
    };
    fixture.call(FOUNDER, |app, group_id| app.update_group(group_id, &update));
    let bot_id = fixture.get_user_id(bot);
    assert!(
        fixture
            .try_call(bot, |app, group_id| app.set_poster(group_id, bot_id, true))
            .is_err()
    );
    for is_poster in [true, false] {
        fixture.call(FOUNDER, |app, group_id| {
            app.set_poster(group_id, bot_id, is_poster)
        });
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(
            [bot, reader].map(|node| fixture.get_view(node).unwrap().can_post),
            [is_poster, false]
        );
        if is_poster {
            fixture.send_message(bot, "frost tonight");
        }
        fixture.wait_for_texts(reader, &["frost tonight"]);
        fixture.wait_for_texts(FOUNDER, &["frost tonight"]);
        assert_eq!(fixture.list_late_texts(reader), [""; 0]);
    }
}

#[test]
fn name_changes_after_a_message_that_raced_with_a_restriction() {
    let mut fixture = Fixture::new(2);
    let author = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    restrict_posting(&mut fixture, true);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(author, "late");
    fixture.end_partition();
    fixture.wait_for_texts(FOUNDER, &["late"]);
    let author_id = fixture.get_user_id(author);
    for name in ["first", "second"] {
        let profile = NewEntry::new(Audience::Public("profile".into()), &json!({"name": name}));
        fixture.call(author, |app, _| app.publish_entry(&profile));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let members = fixture.call(FOUNDER, App::list_members);
        let member = members.iter().find(|member| member.user_id == author_id);
        assert_eq!(member.unwrap().name.as_deref(), Some(name));
    }
}
