//! A chat states why its user cannot write or read, and each change of that raises an event.

use serde_json::json;
use shardfeed_core::GroupId;
use shardfeed_node::app::feed::{Audience, NewEntry, PROFILE_PURPOSE};
use shardfeed_node::app::groups::{GroupEventKind, GroupState, WaitingFor};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{NodeIndex, declare_table};
use shardfeed_node::{App, Event, Reason};

use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

/// Writes a message on `node`, and returns the reason of its refusal.
fn find_write_refusal(fixture: &mut Fixture, node: NodeIndex, text: &str) -> Option<Reason> {
    let result = fixture.try_call(node, |app, group_id| {
        app.publish_entry(&NewEntry::new(
            Audience::Group(group_id),
            &json!({"text": text}),
        ))
    });
    result.err().map(|error| error.reason().unwrap())
}

/// Discards the events of `node`, and returns whether one was a `group` event of the fixture's group.
fn take_group_event(fixture: &mut Fixture, node: NodeIndex) -> bool {
    let group_id = fixture.group_id;
    (fixture.network.take_events(node)).contains(&Event::Group { group_id })
}

#[test]
fn every_device_of_a_hidden_member_is_told() {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    let tablet = fixture.link_device(member, LEFT_RELAY);
    let user_id = fixture.get_user_id(member);
    for is_hidden in [true, false] {
        for node in [member, tablet] {
            take_group_event(&mut fixture, node);
        }
        fixture.call(FOUNDER, |app, group_id| {
            app.set_author_hidden(group_id, user_id, is_hidden)
        });
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert!(!fixture.get_view(FOUNDER).unwrap().is_hidden);
        for (node, text) in [(member, "phone"), (tablet, "tablet")] {
            assert!(take_group_event(&mut fixture, node));
            let store = fixture.network.stop_node(node);
            fixture.network.start_node(node, store).unwrap();
            let view = fixture.get_view(node).unwrap();
            assert_eq!((view.is_hidden, view.can_post), (is_hidden, !is_hidden));
            assert_eq!(
                find_write_refusal(&mut fixture, node, text),
                is_hidden.then_some(Reason::AuthorHidden)
            );
        }
    }
    fixture.wait_for_texts(FOUNDER, &["phone", "tablet"]);
}

#[test]
fn only_the_author_of_a_hidden_message_is_told() {
    let mut fixture = Fixture::new(2);
    let [author, reader] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.send_message(author, "first");
    fixture.wait_for_texts(FOUNDER, &["first"]);
    let entry_id = fixture.list_entries(FOUNDER)[0].entry_id;
    for is_hidden in [true, false] {
        fixture.call(FOUNDER, |app, group_id| {
            app.set_message_hidden(group_id, entry_id, is_hidden)
        });
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for (node, is_expected) in [(author, is_hidden), (reader, false)] {
            let events = fixture.call(node, App::list_group_events);
            assert_eq!(events[0].kind == GroupEventKind::MessageHidden, is_expected);
        }
    }
}

#[test]
fn chat_with_a_blocked_partner_states_the_block_and_takes_no_message() {
    let mut fixture = Fixture::new(3);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.open_chat(FOUNDER, partner);
    fixture.accept_invitation(partner);
    fixture.wait_for_state(tablet, GroupState::Member);
    let partner_id = fixture.get_user_id(partner);
    for (is_blocked, reply) in [(true, "during"), (false, "after")] {
        fixture.send_message(partner, reply);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for node in [FOUNDER, tablet] {
            take_group_event(&mut fixture, node);
        }
        fixture.call(FOUNDER, |app, _| match is_blocked {
            true => app.block_user(partner_id),
            false => app.unblock_user(partner_id),
        });
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for (node, text) in [(FOUNDER, "phone"), (tablet, "tablet")] {
            assert!(take_group_event(&mut fixture, node));
            let view = fixture.get_view(node).unwrap();
            assert_eq!(
                (view.is_partner_blocked, view.can_post),
                (is_blocked, !is_blocked)
            );
            assert_eq!(
                find_write_refusal(&mut fixture, node, text),
                is_blocked.then_some(Reason::UserBlocked)
            );
        }
        assert!(fixture.get_view(partner).unwrap().can_post);
    }
    for node in [FOUNDER, partner] {
        fixture.wait_for_texts(node, &["during", "after", "phone", "tablet"]);
    }
}

#[test]
fn start_and_end_of_a_delivery_raise_group_events() {
    let mut fixture = Fixture::new(4);
    fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    take_group_event(&mut fixture, FOUNDER);
    fixture.send_message(FOUNDER, "first");
    for expected in [Some(WaitingFor::Delivery), None] {
        assert_eq!(fixture.get_view(FOUNDER).unwrap().waiting_for, expected);
        assert!(take_group_event(&mut fixture, FOUNDER), "{expected:?}");
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
}

#[test]
fn name_that_arrives_outside_the_group_raises_a_group_event() {
    for is_followed in [true, false] {
        let mut fixture = Fixture::new(5);
        let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let (group_id, invitee_id) = (fixture.group_id, fixture.get_user_id(invitee));
        fixture.call_with_user(FOUNDER, App::invite_member, invitee);
        if is_followed {
            fixture.call(FOUNDER, |app, _| app.follow_user(invitee_id, None));
        } else {
            fixture.open_chat(FOUNDER, invitee);
            fixture.accept_invitation(invitee);
            fixture.group_id = group_id;
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let get_name = |fixture: &mut Fixture| {
            let mut members = fixture.call(FOUNDER, App::list_members).into_iter();
            members.find(|member| member.user_id == invitee_id)?.name
        };
        assert_eq!(get_name(&mut fixture), None);
        for (purpose, name) in [
            (PROFILE_PURPOSE, "Lan"),
            ("posts", "Lan"),
            (PROFILE_PURPOSE, "Mei"),
        ] {
            take_group_event(&mut fixture, FOUNDER);
            let entry = NewEntry::new(Audience::Public(purpose.into()), &json!({"name": name}));
            fixture.call(invitee, |app, _| app.publish_entry(&entry));
            fixture.network.run_for(DELIVERY_TIMEOUT);
            assert_eq!(
                take_group_event(&mut fixture, FOUNDER),
                purpose == PROFILE_PURPOSE
            );
            assert_eq!(get_name(&mut fixture).as_deref(), Some(name));
        }
    }
}

#[test]
fn member_that_was_hidden_before_the_upgrade_is_told() {
    let mut fixture = Fixture::new(6);
    let member = fixture.add_member(LEFT_RELAY);
    let user_id = fixture.get_user_id(member);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_author_hidden(group_id, user_id, true)
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(member, |app, group_id| {
        (app.get_store()).delete_row(
            declare_table::<GroupId, ()>("group hidden users/v1"),
            &group_id,
        )?;
        Ok((app.get_store())
            .delete_row(declare_table::<(), u32>("storage/migrated version"), &())?)
    });
    let store = fixture.network.stop_node(member);
    fixture.network.start_node(member, store).unwrap();
    assert!(fixture.get_view(member).unwrap().is_hidden);
}

#[test]
fn message_that_was_confirmed_differs_from_an_unsent_one_after_the_mirror_stops() {
    let mut fixture = Fixture::new(7);
    let reader = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    fixture.send_message(FOUNDER, "read");
    fixture.wait_for_texts(reader, &["read"]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.disconnect_nodes(&[reader]);
    fixture.call(LEFT_RELAY, App::leave_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(FOUNDER, "unsent");
    let list_states = |fixture: &mut Fixture| {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        Vec::from_iter(fixture.list_entries(FOUNDER).iter().map(|entry| {
            let entry = fixture.call(FOUNDER, |app, _| app.get_entry(entry.entry_id));
            (entry.stored_elsewhere, entry.is_receipt_withdrawn)
        }))
    };
    assert_eq!(list_states(&mut fixture), [(false, true), (false, false)]);
    fixture.reconnect_nodes(&[reader]);
    assert_eq!(list_states(&mut fixture), [(true, false); 2]);
    let mirror_id = fixture.get_user_id(LEFT_RELAY);
    assert_eq!(
        fixture.call(reader, App::list_departed_mirrors),
        [mirror_id]
    );
}

#[test]
fn invitation_names_only_the_mirrors_that_serve_the_group() {
    for (is_refused, is_invited_first, is_online) in
        (0..8).map(|case| (case & 1 > 0, case & 2 > 0, case & 4 > 0))
    {
        let mut fixture = Fixture::new(8);
        let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let [founder_id, mirror_id] = [FOUNDER, RIGHT_RELAY].map(|node| fixture.get_user_id(node));
        if is_refused {
            fixture.call(RIGHT_RELAY, |app, _| app.block_user(founder_id));
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.disconnect_nodes(&[invitee][usize::from(is_online)..]);
        fixture.start_partition();
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY, RIGHT_RELAY]);
        if is_invited_first {
            fixture.call_with_user(FOUNDER, App::invite_member, invitee);
        }
        fixture.end_partition();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if !is_refused {
            fixture.call(RIGHT_RELAY, App::leave_group);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if !is_invited_first {
            fixture.call_with_user(FOUNDER, App::invite_member, invitee);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.reconnect_nodes(&[invitee][usize::from(is_online)..]);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let expected_ids = [fixture.get_user_id(LEFT_RELAY)];
        assert_eq!(fixture.get_view(invitee).unwrap().mirror_ids, expected_ids);
        assert_eq!(
            fixture.call(FOUNDER, App::list_departed_mirrors),
            [mirror_id]
        );
    }
}
