//! A revocation by a device that has not synced the group reverts none of its settings.

use shardfeed_node::App;
use shardfeed_node::app::feed::{LateEntry, PageRequest};
use shardfeed_node::app::groups::{GroupEventKind, GroupState, RefusalReason};
use shardfeed_node::app::identity::{IdentitySource, LateKind};
use shardfeed_node::testing::NodeIndex;

use super::devices::revoke_device;
use super::files::Visibility;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirrors::create_mirrored_group;
use super::settings::{rename_group, restrict_posting};

#[track_caller]
fn assert_link_invalid(fixture: &mut Fixture, code: &str) {
    let stranger = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call(stranger, |app, _| app.join_group_by_code(code));
    fixture.wait_for_value(Some(RefusalReason::LinkInvalid), |fixture| {
        fixture.get_view(stranger)?.refusal
    });
}

/// A phone resets the links, renames the group and restricts posting, and a stale device revokes it.
/// The phone reaches the relay if `is_relayed`, and otherwise only a member. Returns that member and
/// the code of the earlier link.
fn revoke_phone_after_settings(is_relayed: bool) -> (Fixture, NodeIndex, String) {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
    let code = fixture.call(FOUNDER, App::create_group_link);
    fixture.disconnect_nodes(&[FOUNDER]);
    if !is_relayed {
        fixture.disconnect_nodes(&[phone, member]);
        fixture.network.connect(phone, member);
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
    fixture.call(phone, App::reset_group_links);
    rename_group(&mut fixture, phone, "Announcements");
    let update = shardfeed_node::app::groups::GroupUpdate {
        name: None,
        only_admins_post: Some(true),
    };
    fixture.call(phone, |app, group_id| app.update_group(group_id, &update));
    if is_relayed {
        fixture.disconnect_nodes(&[phone]);
    } else {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(phone, member);
        fixture.reconnect_nodes(&[member]);
    }
    revoke_device(&mut fixture, FOUNDER, phone);
    fixture.reconnect_nodes(&[FOUNDER]);
    (fixture, member, code)
}

/// Lists the kinds of the events about reverted settings, and checks that they name only the founder.
fn list_reverted_kinds(fixture: &mut Fixture, node: NodeIndex) -> Vec<GroupEventKind> {
    let founder_id = fixture.call(FOUNDER, |app, _| Ok(app.get_user_id()));
    let mut events = fixture.call(node, App::list_group_events);
    events.retain(|event| event.kind >= GroupEventKind::RenamingReverted);
    assert!((events.iter()).all(|event| event.user_id == founder_id && event.name.is_none()));
    events.iter().map(|event| event.kind).collect()
}

#[test]
fn settings_by_a_lost_device_outlast_its_revocation() {
    let (mut fixture, member, _) = revoke_phone_after_settings(true);
    let view = fixture.get_view(member).unwrap();
    assert_eq!(
        (&*view.name, view.only_admins_post),
        ("Announcements", true)
    );
    assert_eq!(list_reverted_kinds(&mut fixture, member), []);
}

#[test]
fn settings_that_reached_no_relay_are_reverted_with_a_notice_and_listed() {
    let (mut fixture, member, _) = revoke_phone_after_settings(false);
    for node in [FOUNDER, member] {
        let view = fixture.get_view(node).unwrap();
        assert!(view.name != "Announcements" && !view.only_admins_post);
        assert_eq!(
            list_reverted_kinds(&mut fixture, node),
            [
                GroupEventKind::RenamingReverted,
                GroupEventKind::RestrictionReverted
            ]
        );
    }
    let late = list_late_entries(&mut fixture, FOUNDER);
    assert_eq!(
        Vec::from_iter(late.iter().map(|late| late.kind)),
        [LateKind::GroupName, LateKind::PostingRestriction]
    );
}

#[test]
fn revocation_keeps_only_the_last_name_that_precedes_it() {
    for is_renamed_by_owner in [false, true] {
        let mut fixture = Fixture::new(4);
        let member = fixture.add_member(LEFT_RELAY);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        fixture.disconnect_nodes(&[FOUNDER]);
        rename_group(&mut fixture, phone, "Earlier");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        revoke_device(&mut fixture, FOUNDER, phone);
        if is_renamed_by_owner {
            rename_group(&mut fixture, FOUNDER, "Owner");
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.set_wall_clock(phone, 0);
        rename_group(&mut fixture, phone, "Thief");
        fixture.disconnect_nodes(&[phone]);
        fixture.reconnect_nodes(&[FOUNDER]);
        let expected_name = ["Earlier", "Owner"][usize::from(is_renamed_by_owner)];
        for node in [FOUNDER, member] {
            assert_eq!(fixture.get_view(node).unwrap().name, expected_name);
        }
    }
}

#[test]
fn revocation_keeps_an_announced_name_whose_holder_is_offline() {
    let mut fixture = Fixture::new(5);
    let member = fixture.add_member(LEFT_RELAY);
    let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER]);
    rename_group(&mut fixture, phone, "Earlier");
    fixture.disconnect_nodes(&[phone, member]);
    // The relay drops the updates that it holds in memory.
    let store = fixture.network.stop_node(LEFT_RELAY);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    fixture.reconnect_nodes(&[FOUNDER]);
    revoke_device(&mut fixture, FOUNDER, phone);
    fixture.reconnect_nodes(&[member]);
    assert_eq!(fixture.get_view(member).unwrap().name, "Earlier");
}

fn list_late_entries(fixture: &mut Fixture, node: NodeIndex) -> Vec<LateEntry> {
    let page = PageRequest::default();
    let mut list = fixture.call(node, |app, _| app.list_late_entries(&page));
    list.entries.sort_by_key(|late| late.kind as u8);
    list.entries
}

#[test]
fn settings_by_a_lost_device_await_the_decision_of_its_user() {
    for is_kept in [false, true] {
        let (mut fixture, member, _) = revoke_phone_after_settings(false);
        let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
        let previous_name = fixture.get_view(member).unwrap().name;
        let late = list_late_entries(&mut fixture, tablet);
        assert_eq!(
            Vec::from_iter(late.iter().map(|late| late.kind)),
            [LateKind::GroupName, LateKind::PostingRestriction]
        );
        assert_eq!(late[0].entry.parse_content()["name"], "Announcements");
        let entry_ids = Vec::from_iter(late.iter().map(|late| late.entry.entry_id));
        fixture.call(tablet, |app, _| match is_kept {
            true => app.keep_late_entries(&entry_ids),
            false => app.delete_late_entries(&entry_ids),
        });
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let expected_name = if is_kept {
            "Announcements"
        } else {
            &previous_name
        };
        for node in [FOUNDER, tablet, member] {
            let view = fixture.get_view(node).unwrap();
            assert_eq!(
                (&*view.name, view.only_admins_post),
                (expected_name, is_kept)
            );
            assert!(list_late_entries(&mut fixture, node).is_empty());
            assert_eq!(list_reverted_kinds(&mut fixture, node), []);
        }
    }
}

#[test]
fn link_reset_by_a_lost_device_outlasts_its_revocation() {
    let (mut fixture, member, code) = revoke_phone_after_settings(true);
    assert_link_invalid(&mut fixture, &code);

    // Later operations of the user's live device apply, and leave the reset in force.
    for is_restricted in [true, false] {
        restrict_posting(&mut fixture, is_restricted);
        fixture.wait_for_value(is_restricted, |fixture| {
            fixture.get_view(member).unwrap().only_admins_post
        });
    }
    fixture.call_with_user(FOUNDER, App::lift_suspensions, FOUNDER);
    assert_link_invalid(&mut fixture, &code);
}

#[test]
fn revocation_by_a_later_primary_cuts_no_live_device() {
    let mut fixture = Fixture::new(2);
    let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
    let primary = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.call(primary, |app, _| app.claim_primary(&phrase));
    fixture.reconnect_nodes(&[]);
    let [tablet, lost]: [NodeIndex; 2] = [(); 2].map(|()| fixture.link_device(primary, LEFT_RELAY));
    fixture.disconnect_nodes(&[tablet, lost]);
    create_mirrored_group(&mut fixture, &[]);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, primary]);
    fixture.reconnect_nodes(&[tablet]);
    fixture.wait_for_state(tablet, GroupState::Member);
    fixture.send_message(tablet, "from the tablet");
    fixture.disconnect_nodes(&[tablet]);
    revoke_device(&mut fixture, primary, lost);
    fixture.reconnect_nodes(&[primary]);
    assert_eq!(fixture.list_late_texts(member), [""; 0]);
}

#[test]
fn invitee_of_a_device_that_is_revoked_without_cut_offs_gets_no_key() {
    let mut fixture = Fixture::new(3);
    let primary = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, primary);
    fixture.wait_for_state(primary, GroupState::Invited);
    let stolen = fixture.link_device(primary, LEFT_RELAY);
    fixture.disconnect_nodes(&[primary]);
    fixture.accept_invitation(stolen);
    fixture.disconnect_nodes(&[FOUNDER, stolen]);
    revoke_device(&mut fixture, primary, stolen);
    fixture.reconnect_nodes(&[primary]);
    fixture.disconnect_nodes(&[primary]);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.send_message(FOUNDER, "members only");

    let accomplice = fixture.add_device(stolen, IdentitySource::NewUser);
    let code = fixture.call_with_user(stolen, App::invite_member, accomplice);
    fixture.call(accomplice, |app, _| app.join_group_by_code(&code));
    fixture.wait_for_state(accomplice, GroupState::Member);
    fixture.network.disconnect(accomplice, stolen);
    fixture.reconnect_nodes(&[accomplice]);
    fixture.wait_for_texts(accomplice, &[]);
}

#[test]
fn revoked_device_overrides_no_group_setting() {
    for is_clock_set_back in [false, true] {
        let mut fixture = Fixture::new(1);
        let member = fixture.add_member(LEFT_RELAY);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        fixture.disconnect_nodes(&[phone, member]);
        revoke_device(&mut fixture, FOUNDER, phone);
        if is_clock_set_back {
            rename_group(&mut fixture, FOUNDER, "Owner");
            restrict_posting(&mut fixture, true);
            restrict_posting(&mut fixture, false);
            fixture.network.set_wall_clock(phone, 0);
        }
        let expected = (fixture.get_view(FOUNDER).unwrap().name, false);
        fixture.network.connect(phone, member);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for index in 0..9 {
            let update = shardfeed_node::app::groups::GroupUpdate {
                name: Some(format!("Thief {index}")),
                only_admins_post: Some(index == 8),
            };
            fixture.call(phone, |app, group_id| app.update_group(group_id, &update));
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_view(member).unwrap().name, "Thief 8");
        fixture.reconnect_nodes(&[member]);
        for node in [FOUNDER, member] {
            let view = fixture.get_view(node).unwrap();
            assert_eq!((view.name, view.only_admins_post), expected);
        }
    }
}

#[test]
fn mirror_neither_restores_nor_erases_a_message_after_the_exclusion_of_its_author() {
    for is_mirror_holder in [false, true] {
        let mut fixture = Fixture::new(2);
        fixture.add_left_mirror();
        let [author, member] = [(); 2].map(|()| fixture.add_member(LEFT_RELAY));
        let phone = fixture.link_device(author, LEFT_RELAY);
        let file = fixture.attach_file(author, Visibility::Group, 10_000);
        fixture.wait_until_stored(author, &file);
        fixture.assert_readable(FOUNDER, &file);
        fixture.disconnect_nodes(&[FOUNDER, author, member, phone]);
        revoke_device(&mut fixture, author, phone);
        fixture.call(phone, |app, _| app.delete_entry(file.entry_id));
        fixture.network.connect(phone, member);
        fixture.wait_for_texts(member, &[]);
        fixture.network.stop_node(phone);
        let order = match is_mirror_holder {
            true => [author, member],
            false => [member, author],
        };
        for node in order {
            fixture.reconnect_nodes(&[node]);
            fixture.disconnect_nodes(&[node]);
        }
        fixture.reconnect_nodes(&[FOUNDER]);
        fixture.call_with_user(FOUNDER, App::exclude_member, author);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.disconnect_nodes(&[FOUNDER]);

        fixture.reconnect_nodes(&[member]);
        fixture.reconnect_nodes(&[FOUNDER]);
        assert!(fixture.list_texts(member).is_empty());
        assert_eq!(fixture.list_texts(FOUNDER), ["photo".to_owned()].into());
        fixture.assert_readable(FOUNDER, &file);
    }
}

#[test]
fn party_that_a_revoked_device_added_delivers_none_of_its_restrictions() {
    for (is_mirror, is_exclusion) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut fixture = Fixture::new(40);
        let member = fixture.add_member(LEFT_RELAY);
        fixture.send_message(member, "hello");
        let stolen = fixture.link_device(FOUNDER, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.start_partition();
        revoke_device(&mut fixture, FOUNDER, stolen);
        fixture.network.run_for(DELIVERY_TIMEOUT);

        let member_id = fixture.get_user_id(member);
        fixture.call(stolen, |app, id| match is_exclusion {
            true => app.exclude_member(id, member_id),
            false => app.set_author_hidden(id, member_id, true),
        });
        if is_mirror {
            let mirror_id = fixture.get_user_id(RIGHT_RELAY);
            fixture.call(stolen, |app, id| app.set_mirrors(id, &[mirror_id]));
            fixture.wait_for_state(RIGHT_RELAY, GroupState::Member);
        } else {
            fixture.add_invitee(stolen, RIGHT_RELAY);
        }
        fixture.end_partition();
        fixture.network.run_for(2 * DELIVERY_TIMEOUT);
        let view = fixture.get_view(member).unwrap();
        assert_eq!(
            (view.state, view.can_post),
            (GroupState::Member, true),
            "is_mirror {is_mirror}, is_exclusion {is_exclusion}"
        );
        assert_eq!(fixture.list_user_ids(FOUNDER).len(), 2);
        fixture.wait_for_texts(FOUNDER, &["hello"]);
    }
}

#[test]
fn admin_that_a_revoked_device_appointed_delivers_no_exclusion() {
    for (is_listed_first, has_left) in [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut fixture = Fixture::new(41);
        let member = fixture.add_member(LEFT_RELAY);
        let stolen = fixture.link_device(FOUNDER, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.start_partition();
        revoke_device(&mut fixture, FOUNDER, stolen);
        fixture.network.run_for(DELIVERY_TIMEOUT);

        let appointee = fixture.add_invitee(stolen, RIGHT_RELAY);
        fixture.call_with_user(stolen, App::appoint_admin, appointee);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if is_listed_first {
            // The members get the appointment while the appointee's other device is offline.
            let tablet = fixture.link_device(appointee, RIGHT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.network.disconnect(appointee, RIGHT_RELAY);
            fixture.end_partition();
            fixture.wait_for_state(tablet, GroupState::Excluded);
            fixture.network.stop_node(tablet);
        }
        fixture.call_with_user(appointee, App::exclude_member, member);
        if has_left {
            fixture.call(appointee, App::leave_group);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        match is_listed_first {
            true => fixture.network.connect(appointee, RIGHT_RELAY),
            false => fixture.end_partition(),
        }
        fixture.network.run_for(2 * DELIVERY_TIMEOUT);
        assert_eq!(
            (
                fixture.get_view(member).unwrap().state,
                fixture.list_user_ids(FOUNDER).len()
            ),
            (GroupState::Member, 2),
            "is_listed_first {is_listed_first}, has_left {has_left}"
        );
    }
}

#[test]
fn invitee_returns_if_only_a_revoked_device_holds_the_exclusion_of_its_inviter() {
    let mut fixture = Fixture::new(47);
    let inviter = fixture.add_member(LEFT_RELAY);
    let stolen = fixture.link_device(FOUNDER, LEFT_RELAY);
    fixture.disconnect_nodes(&[FOUNDER, stolen]);
    let invitee = fixture.add_invitee(inviter, LEFT_RELAY);
    fixture.disconnect_nodes(&[inviter]);
    fixture.call_with_user(stolen, App::exclude_member, inviter);
    revoke_device(&mut fixture, FOUNDER, stolen);
    fixture.network.connect(stolen, LEFT_RELAY);
    fixture.wait_for_state(invitee, GroupState::Excluded);
    fixture.network.stop_node(stolen);

    fixture.reconnect_nodes(&[FOUNDER, inviter]);
    fixture.assert_agreement(&[FOUNDER, inviter, invitee]);
}
