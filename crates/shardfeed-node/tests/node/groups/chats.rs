//! Names, events, direct conversations and the list of chats.

mod conditions;
mod first_use;

use serde_json::json;
use shardfeed_core::GroupId;
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry, PROFILE_PURPOSE};
use shardfeed_node::app::groups::{GroupEventKind, GroupState, GroupView, NewGroup, PartnerState};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text};
use super::settings::{rename_group, restrict_posting};

pub(super) fn set_name(fixture: &mut Fixture, node: NodeIndex, name: &str) {
    let entry = NewEntry::new(
        Audience::Public(PROFILE_PURPOSE.into()),
        &json!({"name": name}),
    );
    fixture.call(node, |app, _| app.publish_entry(&entry));
}

/// Lists the names of the members, each with whether it is only invited.
fn list_names(fixture: &mut Fixture, node: NodeIndex) -> Vec<(String, bool)> {
    let members = fixture.call(node, App::list_members).into_iter();
    let mut names: Vec<_> = members
        .map(|member| (member.name.unwrap_or_default(), member.is_invited))
        .collect();
    names.sort();
    names
}

/// Starts or resumes the conversation of `node` with `partner`, and selects it.
fn open_direct_group(fixture: &mut Fixture, node: NodeIndex, partner: NodeIndex) -> GroupId {
    fixture.group_id = fixture.call_with_user(
        node,
        |app, _, user_id| app.create_direct_group(user_id, None),
        partner,
    );
    fixture.group_id
}

fn list_direct_groups(fixture: &mut Fixture, node: NodeIndex) -> Vec<GroupView> {
    let mut groups = fixture.call(node, |app, _| app.list_groups());
    groups.retain(|group| group.direct_user_id.is_some());
    groups
}

#[test]
fn members_that_follow_nobody_see_each_others_names() {
    let mut fixture = Fixture::new(1);
    set_name(&mut fixture, FOUNDER, "Founder");
    let [member, invitee] =
        [RIGHT_RELAY; 2].map(|relay| fixture.add_device(relay, IdentitySource::NewUser));
    set_name(&mut fixture, member, "茶农");
    for node in [member, invitee] {
        fixture.call_with_user(FOUNDER, App::invite_member, node);
    }
    fixture.accept_invitation(member);
    for name in ["茶农", "果农"] {
        set_name(&mut fixture, member, name);
        let expected = [("", true), ("Founder", false), (name, false)]
            .map(|(name, is_invited)| (name.to_owned(), is_invited));
        for node in [FOUNDER, member] {
            fixture.wait_for_value(expected.to_vec(), |fixture| list_names(fixture, node));
            assert_eq!(fixture.list_entries(node).len(), 0);
        }
    }
    // One annotation by the founder and two by the member.
    assert_eq!(fixture.count_ciphertexts(FOUNDER), 3);
}

#[test]
fn events_are_positioned_among_the_messages() {
    let mut fixture = Fixture::new(2);
    let [departed_member, decliner] =
        [RIGHT_RELAY; 2].map(|relay| fixture.add_device(relay, IdentitySource::NewUser));
    set_name(&mut fixture, departed_member, "Leaver");
    for node in [departed_member, decliner] {
        fixture.call_with_user(FOUNDER, App::invite_member, node);
    }
    fixture.send_message(FOUNDER, "before the join");
    fixture.accept_invitation(departed_member);
    let excluded = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    rename_group(&mut fixture, FOUNDER, "Harvest");
    for (node, operation) in [
        (departed_member, App::leave_group as fn(&mut App, _) -> _),
        (decliner, App::decline_invitation),
    ] {
        fixture.call(node, operation);
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);

    let events = fixture.call(FOUNDER, App::list_group_events);
    let expected = [
        (GroupEventKind::Removed, excluded),
        (GroupEventKind::Declined, decliner),
        (GroupEventKind::Left, departed_member),
        (GroupEventKind::Renamed, FOUNDER),
    ]
    .map(|(kind, node)| (kind, fixture.get_user_id(node)));
    let actual: Vec<_> = events
        .iter()
        .map(|event| (event.kind, event.user_id))
        .collect();
    assert_eq!(actual[..4], expected);
    assert_eq!(events[3].name.as_deref(), Some("Harvest"));
    let message = fixture.call(FOUNDER, App::get_chat).last_message.unwrap();
    assert_eq!(events.len(), 6);
    for event in &events[4..] {
        assert_eq!(event.kind, GroupEventKind::Joined);
        assert!(event.logical_clock > message.logical_clock);
    }
}

#[test]
fn two_users_who_write_first_without_contact_get_one_chat() {
    let mut fixture = Fixture::new(3);
    let partner = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    fixture.start_partition();
    let group_ids =
        [(FOUNDER, partner, "1"), (partner, FOUNDER, "2")].map(|(node, other, text)| {
            let group_id = open_direct_group(&mut fixture, node, other);
            fixture.send_message(node, text);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            group_id
        });
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let listed_id = open_direct_group(&mut fixture, partner, FOUNDER);
    fixture.send_message(partner, "3");
    fixture.network.run_for(DELIVERY_TIMEOUT);

    for (node, unread_count) in [(FOUNDER, 2), (partner, 1)] {
        let groups = list_direct_groups(&mut fixture, node);
        let states: Vec<_> = groups
            .iter()
            .map(|group| (group.group_id, group.state, group.partner_state))
            .collect();
        assert_eq!(
            states,
            [(listed_id, GroupState::Member, Some(PartnerState::Member))]
        );
        for group_id in group_ids {
            fixture.group_id = group_id;
            assert_eq!(
                fixture
                    .list_entries(node)
                    .iter()
                    .map(read_text)
                    .collect::<Vec<_>>(),
                ["1", "2", "3"]
            );
        }
        let unread = fixture
            .call(node, |app, _| app.list_unread(&Default::default()))
            .groups;
        assert_eq!(
            unread
                .iter()
                .map(|group| (group.group_id, group.unread_count))
                .collect::<Vec<_>>(),
            [(listed_id, unread_count)]
        );
    }
    fixture.call(partner, App::leave_group);
    fixture.wait_for_value(Some(PartnerState::Left), |fixture| {
        list_direct_groups(fixture, FOUNDER)[0].partner_state
    });
}

#[test]
fn sender_learns_of_a_decline_and_both_delete_the_chat() {
    let mut fixture = Fixture::new(4);
    let partner = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    let get_partner_state = |fixture: &mut Fixture| fixture.get_view(FOUNDER)?.partner_state;
    open_direct_group(&mut fixture, FOUNDER, partner);
    fixture.send_message(FOUNDER, "hello");
    fixture.wait_for_state(partner, GroupState::Invited);
    assert_eq!(get_partner_state(&mut fixture), Some(PartnerState::Invited));
    assert!(fixture.try_call(FOUNDER, App::delete_chat).is_err());
    fixture.call(partner, App::decline_invitation);
    fixture.call(partner, App::delete_chat);
    fixture.wait_for_value(Some(PartnerState::Left), get_partner_state);
    fixture.call(FOUNDER, App::delete_chat);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, partner] {
        assert_eq!(list_direct_groups(&mut fixture, node), []);
        assert_eq!(fixture.count_ciphertexts(node), 0);
    }

    open_direct_group(&mut fixture, partner, FOUNDER);
    fixture.send_message(partner, "again");
    fixture.accept_invitation(FOUNDER);
    fixture.wait_for_texts(FOUNDER, &["again"]);
}

#[test]
fn chats_are_sorted_by_last_message_under_a_wrong_clock() {
    let mut fixture = Fixture::new(5);
    let member = fixture.add_member(RIGHT_RELAY);
    let group_id = fixture.group_id;
    let direct_id = open_direct_group(&mut fixture, FOUNDER, member);
    fixture.network.set_wall_clock(member, 4_000_000_000_000);
    for (node, written_id, other_id) in [
        (member, group_id, direct_id),
        (FOUNDER, direct_id, group_id),
    ] {
        fixture.group_id = written_id;
        fixture.send_message(node, "text");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let chats = fixture.call(FOUNDER, |app, _| app.list_chats());
        assert_eq!(
            chats
                .iter()
                .map(|chat| chat.group.group_id)
                .collect::<Vec<_>>(),
            [written_id, other_id]
        );
        assert_eq!(
            read_text(&chats[0].last_message.as_ref().unwrap().entry),
            "text"
        );
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
}

#[test]
fn first_unread_message_follows_partial_reading_and_finds_a_delayed_one() {
    let mut fixture = Fixture::new(6);
    let [near, far] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    fixture.start_partition();
    for (node, text) in [(far, "delayed"), (near, "1"), (near, "2"), (near, "3")] {
        fixture.send_message(node, text);
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
    let get_unread = |fixture: &mut Fixture| {
        let chat = fixture.call(FOUNDER, App::get_chat);
        let first = chat
            .first_unread_entry_id
            .map(|entry_id| fixture.call(FOUNDER, |app, _| app.get_entry(entry_id)));
        (
            chat.unread_count,
            first.map(|item| read_text(&item.entry)).unwrap_or_default(),
        )
    };
    assert_eq!(get_unread(&mut fixture), (3, "1".into()));
    let entry_id = fixture.list_entries(FOUNDER)[1].entry_id;
    fixture.call(FOUNDER, |app, group_id| {
        app.mark_read_through(group_id, entry_id)
    });
    assert_eq!(get_unread(&mut fixture), (1, "3".into()));
    fixture.end_partition();
    fixture.wait_for_value((2, "delayed".into()), get_unread);
    fixture.call(FOUNDER, App::mark_read);
    assert_eq!(get_unread(&mut fixture), (0, String::new()));
}

#[test]
fn departure_is_shown_as_a_decline_on_no_device() {
    let mut fixture = Fixture::new(21);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.call(member, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let newcomer = fixture.add_member(RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, member, newcomer] {
        let events = fixture.call(node, App::list_group_events);
        assert!(
            events
                .iter()
                .all(|event| event.kind != GroupEventKind::Declined),
            "{events:?}"
        );
    }
}

#[test]
fn delayed_message_moves_its_chat_to_the_top() {
    let mut fixture = Fixture::new(22);
    let member = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    fixture.send_message(member, "delayed");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let group = NewGroup {
        name: "Newer".into(),
        ..NewGroup::default()
    };
    fixture.call(FOUNDER, |app, _| app.create_group(group));
    fixture.end_partition();
    fixture.wait_for_texts(FOUNDER, &["delayed"]);
    for unread_count in [1, 0] {
        let chat = fixture.call(FOUNDER, |app, _| app.list_chats()).remove(0);
        assert_eq!(
            (chat.group.group_id, chat.unread_count),
            (fixture.group_id, unread_count)
        );
        fixture.call(FOUNDER, App::mark_read);
    }
}

#[test]
fn recovery_keeps_read_messages_read() {
    for has_mirror in [true, false] {
        let mut fixture = Fixture::new(23);
        let mirror_ids = Vec::from_iter(has_mirror.then(|| fixture.get_user_id(LEFT_RELAY)));
        fixture.call(FOUNDER, |app, _| app.set_default_mirrors(&mirror_ids));
        let member = fixture.add_member(LEFT_RELAY);
        for (author, text) in [
            (member, "question"),
            (FOUNDER, "reply"),
            (member, "thanks"),
            (member, "unread"),
        ] {
            fixture.call(FOUNDER, App::mark_read);
            fixture.send_message(author, text);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
        fixture.network.crash_node(FOUNDER);
        let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
        fixture.network.run_for(DELIVERY_TIMEOUT * 2);
        // Without a mirror, only the user's reply shows how far the chat was read.
        let expected = if has_mirror { 1 } else { 2 };
        assert_eq!(
            fixture.call(recovered, App::get_chat).unread_count,
            expected
        );
    }
}

#[test]
fn member_whose_annotations_are_not_shown_writes_its_name_once() {
    for is_hidden in [true, false] {
        let mut fixture = Fixture::new(1);
        fixture.add_left_mirror();
        let mut member = fixture.add_member(LEFT_RELAY);
        let user_id = fixture.get_user_id(member);
        if is_hidden {
            set_name(&mut fixture, member, "Lin");
            fixture.call(FOUNDER, |app, id| app.set_author_hidden(id, user_id, true));
            member = fixture.link_device(member, LEFT_RELAY);
        } else {
            fixture.disconnect_nodes(&[member]);
            restrict_posting(&mut fixture, true);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.send_message(member, "late");
            fixture.reconnect_nodes(&[member]);
            set_name(&mut fixture, member, "Lin");
        }
        fixture.network.run_for(DELIVERY_TIMEOUT / 6);
        let entry_count = fixture.count_ciphertexts(FOUNDER);
        fixture.network.run_for(DELIVERY_TIMEOUT / 2);
        assert_eq!(fixture.count_ciphertexts(FOUNDER), entry_count);
        assert_eq!(fixture.get_view(member).unwrap().waiting_for, None);

        for name in ["Mei", "Lin"] {
            set_name(&mut fixture, member, name);
            fixture.network.run_for(DELIVERY_TIMEOUT / 60);
        }
        fixture.call(FOUNDER, |app, id| app.set_author_hidden(id, user_id, false));
        restrict_posting(&mut fixture, false);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let members = fixture.call(FOUNDER, App::list_members);
        let view = members.iter().find(|view| view.user_id == user_id);
        assert_eq!(view.unwrap().name.as_deref(), Some("Lin"));
    }
}
