//! Two direct conversations of one pair of users behave as one.

use shardfeed_core::GroupId;
use shardfeed_node::app::groups::{GroupState, MirrorChange, WaitingFor};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, Event};

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

impl Fixture {
    /// Starts or resumes the conversation of `node` with `partner`, and selects it.
    pub(super) fn open_chat(&mut self, node: NodeIndex, partner: NodeIndex) -> GroupId {
        let user_id = self.get_user_id(partner);
        self.group_id = self.call(node, |app, _| app.create_direct_group(user_id, None));
        self.group_id
    }
}

/// Returns the founder's partner and the two groups, each with the message of its creator.
fn create_duplicate_chats(
    fixture: &mut Fixture,
    mirrors: [&[NodeIndex]; 2],
) -> (NodeIndex, [GroupId; 2]) {
    let partner = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
    fixture.start_partition();
    let nodes = [FOUNDER, partner];
    let group_ids = [0, 1].map(|index| {
        let group_id = fixture.open_chat(nodes[index], nodes[1 - index]);
        fixture.choose_mirrors(nodes[index], mirrors[index]);
        fixture.send_message(nodes[index], ["first", "second"][index]);
        group_id
    });
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    (partner, group_ids)
}

#[test]
fn mirrors_of_both_duplicate_chats_are_listed_and_removed() {
    for index in 0..2 {
        let mut fixture = Fixture::new(1);
        let (_, group_ids) = create_duplicate_chats(&mut fixture, [&[LEFT_RELAY], &[RIGHT_RELAY]]);
        fixture.group_id = group_ids[index];
        assert_eq!(fixture.get_view(FOUNDER).unwrap().mirror_count, 2);
        assert_eq!(fixture.call(FOUNDER, App::list_members).len(), 4);
        fixture.call_with_user(FOUNDER, App::exclude_member, LEFT_RELAY);
        assert_eq!(fixture.get_view(FOUNDER).unwrap().mirror_count, 1);
        fixture.choose_mirrors(FOUNDER, &[]);
        for (group_id, mirror) in group_ids.into_iter().zip([LEFT_RELAY, RIGHT_RELAY]) {
            fixture.group_id = group_id;
            fixture.wait_for_value(None, |fixture| fixture.get_view(mirror));
        }
    }
}

#[test]
fn partner_that_returns_gets_both_duplicate_chats() {
    for uses_group_id in [false, true] {
        let mut fixture = Fixture::new(2);
        let (partner, group_ids) = create_duplicate_chats(&mut fixture, [&[], &[]]);
        fixture.call(partner, App::leave_and_delete_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if uses_group_id {
            fixture.call_with_user(FOUNDER, App::invite_member, partner);
        } else {
            fixture.open_chat(FOUNDER, partner);
        }
        fixture.accept_invitation(partner);
        for (group_id, text) in group_ids.into_iter().zip(["third", "fourth"]) {
            fixture.group_id = group_id;
            fixture.send_message(FOUNDER, text);
        }
        fixture.wait_for_texts(partner, &["first", "second", "third", "fourth"]);
    }
}

#[test]
fn message_to_an_earlier_group_reaches_a_partner_that_started_another() {
    let mut fixture = Fixture::new(3);
    let (partner, group_ids) = create_duplicate_chats(&mut fixture, [&[], &[]]);
    fixture.call(partner, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.open_chat(partner, FOUNDER);
    fixture.accept_invitation(FOUNDER);
    fixture.group_id = group_ids[0];
    fixture.send_message(FOUNDER, "third");
    fixture.wait_for_texts(partner, &["first", "second", "third"]);
}

#[test]
fn restarted_chat_delivers_only_after_a_write_that_follows_the_departure() {
    for has_offline_write in [true, false] {
        let mut fixture = Fixture::new(20);
        let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let first_id = fixture.open_chat(FOUNDER, partner);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
        fixture.accept_invitation(partner);
        fixture.send_message(partner, "earlier");
        fixture.disconnect_nodes(&[partner]);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let second_id = fixture.open_chat(FOUNDER, partner);
        if has_offline_write {
            fixture.group_id = first_id;
            fixture.send_message(partner, "offline");
        }
        fixture.reconnect_nodes(&[partner]);
        fixture.group_id = second_id;
        fixture.call(partner, App::join_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let texts = fixture.list_texts(FOUNDER);
        assert_eq!(texts.contains("offline"), has_offline_write);
        assert_eq!(texts.contains("earlier"), has_offline_write);
    }
}

#[test]
fn restarted_chat_delivers_a_message_that_the_departed_member_lacked_whatever_the_clocks() {
    for (is_departed_member_offline, is_departed_member_ahead) in
        [(false, true), (true, true), (true, false)]
    {
        let mut fixture = Fixture::new(22);
        let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let first_id = fixture.open_chat(FOUNDER, partner);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
        fixture.accept_invitation(partner);
        let offline_node = if is_departed_member_offline {
            FOUNDER
        } else {
            partner
        };
        fixture.disconnect_nodes(&[offline_node]);
        if is_departed_member_ahead {
            fixture.network.set_wall_clock(FOUNDER, 4_000_000_000_000);
        }
        fixture.call(FOUNDER, App::leave_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let second_id = fixture.open_chat(FOUNDER, partner);
        fixture.group_id = first_id;
        fixture.send_message(partner, "unseen");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.reconnect_nodes(&[offline_node]);
        fixture.group_id = second_id;
        fixture.call(partner, App::join_group);
        fixture.wait_for_texts(FOUNDER, &["unseen"]);

        fixture.call(FOUNDER, App::leave_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_view(FOUNDER).unwrap().state, GroupState::Left);
    }
}

#[test]
fn chat_of_a_device_that_a_stale_primary_revokes_reaches_the_partner() {
    for has_mirror in [false, true] {
        let mut fixture = Fixture::new(21);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        let partner = fixture.network.add_device();
        fixture.disconnect_nodes(&[FOUNDER]);
        let group_id = fixture.open_chat(phone, partner);
        fixture.choose_mirrors(phone, &[LEFT_RELAY][usize::from(!has_mirror)..]);
        fixture.send_message(phone, "first");
        fixture.disconnect_nodes(&[phone]);
        revoke_device(&mut fixture, FOUNDER, phone);
        fixture.reconnect_nodes(&[FOUNDER]);
        assert_eq!(fixture.open_chat(FOUNDER, partner), group_id);
        fixture.wait_for_state(FOUNDER, GroupState::Member);
        fixture.send_message(FOUNDER, "second");
        fixture.network.connect(partner, LEFT_RELAY);
        fixture.accept_invitation(partner);
        fixture.wait_for_value(true, |fixture| {
            fixture.list_texts(partner).contains("second")
        });
    }
}

#[test]
fn every_id_of_a_direct_chat_gets_its_events() {
    for is_deleted in [false, true] {
        let mut fixture = Fixture::new(1);
        let (partner, group_ids) = create_duplicate_chats(&mut fixture, [&[], &[]]);
        if is_deleted {
            for node in [FOUNDER, partner] {
                fixture.call(node, App::leave_group);
                fixture.network.run_for(DELIVERY_TIMEOUT);
                fixture.call(node, App::delete_chat);
            }
            assert!(!group_ids.contains(&fixture.open_chat(partner, FOUNDER)));
            fixture.accept_invitation(FOUNDER);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        fixture.network.take_events(FOUNDER);
        fixture.send_message(partner, "new");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(partner, App::leave_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(FOUNDER, App::mark_read);
        let events = fixture.network.take_events(FOUNDER);
        for group_id in group_ids {
            fixture.group_id = group_id;
            assert!(fixture.list_texts(FOUNDER).contains("new"));
            assert!(events.contains(&Event::Entries {
                author: None,
                group_id: Some(group_id)
            }));
            assert!(events.contains(&Event::Group { group_id }));
        }
    }
}

#[test]
fn messages_of_a_chat_that_its_founder_left_reach_the_invited_partner() {
    for (has_mirror, is_offline) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fixture = Fixture::new(23);
        let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.disconnect_nodes(&[partner, FOUNDER][..=usize::from(is_offline)]);
        fixture.open_chat(FOUNDER, partner);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY][usize::from(!has_mirror)..]);
        fixture.send_message(FOUNDER, "first");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.reconnect_nodes(&[partner, FOUNDER][..=usize::from(is_offline)]);
        fixture.accept_invitation(partner);
        fixture.wait_for_texts(partner, &["first"]);
        fixture.wait_for_value(0, |fixture| fixture.count_ciphertexts(FOUNDER));
    }
}

#[test]
fn mirror_that_an_offline_device_removed_from_a_deleted_chat_erases_it() {
    for is_sequential in [false, true] {
        let mut fixture = Fixture::new(24);
        let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
        let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.open_chat(FOUNDER, partner);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
        fixture.accept_invitation(partner);
        fixture.send_message(partner, "first");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(partner, App::leave_group);
        fixture.disconnect_nodes(&[tablet, partner]);
        fixture.choose_mirrors(tablet, &[]);
        fixture.call(FOUNDER, App::delete_chat);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if is_sequential {
            fixture.disconnect_nodes(&[FOUNDER]);
            for node in [tablet, FOUNDER, tablet] {
                fixture.reconnect_nodes(&[node]);
                fixture.disconnect_nodes(&[node]);
            }
        }
        fixture.reconnect_nodes(&[tablet, FOUNDER][..=usize::from(is_sequential)]);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for node in [FOUNDER, tablet, LEFT_RELAY] {
            fixture.wait_for_value((node, 0), |fixture| (node, fixture.count_ciphertexts(node)));
        }
    }
}

#[test]
fn device_that_leaves_and_restarts_a_chat_offline_delivers_both_groups() {
    let mut fixture = Fixture::new(25);
    let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.disconnect_nodes(&[FOUNDER]);
    let group_ids = ["first", "second"].map(|text| {
        let group_id = fixture.open_chat(FOUNDER, partner);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
        fixture.send_message(FOUNDER, text);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        group_id
    });
    fixture.reconnect_nodes(&[FOUNDER]);
    for group_id in group_ids {
        fixture.group_id = group_id;
        fixture.call(partner, App::join_group);
    }
    fixture.wait_for_texts(partner, &["first", "second"]);
    fixture.wait_for_value(None, |fixture| fixture.get_view(FOUNDER));
}

#[test]
fn left_conversation_awaits_the_delivery_of_each_group() {
    let mut fixture = Fixture::new(26);
    let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let group_ids = [true, false].map(|is_online| {
        let group_id = fixture.open_chat(FOUNDER, partner);
        fixture.accept_invitation(partner);
        fixture.disconnect_nodes(&[FOUNDER][usize::from(is_online)..]);
        fixture.send_message(FOUNDER, "message");
        fixture.call(FOUNDER, App::leave_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        group_id
    });
    for expected in [Some(WaitingFor::Delivery), None] {
        for group_id in group_ids {
            fixture.group_id = group_id;
            assert_eq!(fixture.get_view(FOUNDER).unwrap().waiting_for, expected);
        }
        if expected.is_some() {
            fixture.reconnect_nodes(&[FOUNDER]);
        }
    }
}

#[test]
fn message_to_a_duplicate_chat_without_a_mirror_reaches_the_listed_one() {
    let mut fixture = Fixture::new(27);
    let (partner, group_ids) = create_duplicate_chats(&mut fixture, [&[LEFT_RELAY], &[]]);
    fixture.group_id = group_ids[1];
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.send_message(partner, "third");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(partner, RIGHT_RELAY);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.wait_for_texts(FOUNDER, &["first", "second", "third"]);
}

#[test]
fn mirror_that_is_copied_during_its_removal_is_removed_by_either_user() {
    for has_copier_left in [false, true] {
        let mut fixture = Fixture::new(30);
        let partner = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
        fixture.start_partition();
        let mirrored_id = fixture.open_chat(FOUNDER, partner);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
        let other_id = fixture.open_chat(partner, FOUNDER);
        fixture.end_partition();
        fixture.group_id = mirrored_id;
        let has_copy = |fixture: &mut Fixture| {
            fixture.call(FOUNDER, |app, _| {
                Ok(app
                    .get_group(other_id)
                    .is_ok_and(|view| view.state == GroupState::Member))
            })
        };
        while !has_copy(&mut fixture) {
            assert!(fixture.network.get_elapsed_time() < 5 * DELIVERY_TIMEOUT);
            fixture.network.run_for(std::time::Duration::from_millis(1));
        }
        fixture.network.disconnect(partner, RIGHT_RELAY);
        fixture.choose_mirrors(partner, &[]);
        if has_copier_left {
            fixture.call(FOUNDER, App::leave_and_delete_group);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.connect(partner, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        for group_id in [mirrored_id, other_id] {
            fixture.group_id = group_id;
            assert_eq!(fixture.get_view(partner).unwrap().mirror_ids, []);
            fixture.wait_for_value(None, |fixture| fixture.get_view(LEFT_RELAY));
        }
    }
}

#[test]
fn replacing_the_mirror_of_one_duplicate_chat_keeps_that_of_the_other() {
    let mut fixture = Fixture::new(28);
    let (_, group_ids) = create_duplicate_chats(&mut fixture, [&[LEFT_RELAY], &[RIGHT_RELAY]]);
    let new_relay = fixture.network.add_relay();
    let [old_user_id, other_user_id, new_user_id] =
        [LEFT_RELAY, RIGHT_RELAY, new_relay].map(|node| fixture.get_user_id(node));
    let change = MirrorChange::Replace {
        old_user_id,
        new_user_id,
    };
    fixture.call(FOUNDER, |app, _| change.apply_to_group(app, group_ids[0]));
    let mut expected_ids = [other_user_id, new_user_id];
    expected_ids.sort();
    assert_eq!(fixture.get_view(FOUNDER).unwrap().mirror_ids, expected_ids);
}

#[test]
fn both_users_list_the_mirrors_in_use_after_a_decline() {
    for mirrors in [&[][..], &[RIGHT_RELAY]] {
        let mut fixture = Fixture::new(29);
        let partner = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
        let declined_id = fixture.open_chat(FOUNDER, partner);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
        fixture.wait_for_state(partner, GroupState::Invited);
        fixture.call(partner, App::leave_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_view(FOUNDER).unwrap().mirror_count, 1);
        let accepted_id = fixture.open_chat(partner, FOUNDER);
        fixture.choose_mirrors(partner, mirrors);
        fixture.accept_invitation(FOUNDER);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let expected_ids = Vec::from_iter(mirrors.iter().map(|node| fixture.get_user_id(*node)));
        for group_id in [accepted_id, declined_id] {
            fixture.group_id = group_id;
            for node in [FOUNDER, partner] {
                assert_eq!(fixture.get_view(node).unwrap().mirror_ids, expected_ids);
                assert_eq!(fixture.list_user_ids(node).len(), 2 + mirrors.len());
            }
        }
        fixture.send_message(FOUNDER, "first");
        fixture.wait_for_texts(partner, &["first"]);
        for node in [FOUNDER, partner] {
            assert_eq!(
                fixture.get_view(node).unwrap().mirror_count,
                1 + mirrors.len()
            );
        }
    }
}

#[test]
fn phone_that_starts_and_leaves_a_chat_twice_around_a_recovery_ends_its_handover() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        let partner = fixture.network.add_device();
        let phrase = fixture.call(FOUNDER, |app, _| app.get_recovery_phrase());
        let (partner_id, relay_id) = (
            fixture.get_user_id(partner),
            fixture.get_user_id(LEFT_RELAY),
        );
        let start_chat = |fixture: &mut Fixture, text| {
            fixture.group_id = fixture.call(phone, |app, _| {
                app.create_direct_group(partner_id, Some(&[relay_id]))
            });
            fixture.send_message(phone, text);
            fixture.group_id
        };
        fixture.disconnect_nodes(&[phone]);
        let first_id = start_chat(&mut fixture, "first");
        fixture.call(phone, App::leave_and_delete_group);
        let recovered = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
        fixture.network.connect(phone, partner);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let second_id = start_chat(&mut fixture, "second");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.reconnect_nodes(&[phone]);
        fixture.disconnect_nodes(&[recovered]);
        fixture.call(phone, App::leave_and_delete_group);
        fixture
            .network
            .run_for(DELIVERY_TIMEOUT * (seed as u32 % 2));
        fixture.reconnect_nodes(&[recovered, partner]);
        for group_id in [first_id, second_id] {
            fixture.group_id = group_id;
            fixture.call(partner, App::join_group);
        }
        fixture.wait_for_texts(partner, &["first", "second"]);
        for node in [phone, recovered, FOUNDER] {
            fixture.wait_for_value((seed, node, None), |fixture| {
                (
                    seed,
                    node,
                    fixture.get_view(node).and_then(|view| view.waiting_for),
                )
            });
        }
    }
}

#[test]
fn offline_write_does_not_restore_a_mirror_that_the_partner_removed() {
    for (is_replaced, is_added_again) in [(false, false), (true, false), (false, true)] {
        let mut fixture = Fixture::new(30);
        let (partner, group_ids) = create_duplicate_chats(&mut fixture, [&[LEFT_RELAY], &[]]);
        fixture.network.disconnect(partner, RIGHT_RELAY);
        let mut mirrors = Vec::from_iter(is_replaced.then_some(RIGHT_RELAY));
        fixture.choose_mirrors(FOUNDER, &mirrors);
        if is_added_again {
            mirrors.push(LEFT_RELAY);
            fixture.choose_mirrors(FOUNDER, &mirrors);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.group_id = group_ids[1];
        fixture.send_message(partner, "third");
        let store = fixture.network.stop_node(partner);
        fixture.network.start_node(partner, store).unwrap();
        fixture.network.connect(partner, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.send_message(partner, "fourth");
        fixture.wait_for_texts(FOUNDER, &["first", "second", "third", "fourth"]);
        let expected_ids = Vec::from_iter(mirrors.iter().map(|node| fixture.get_user_id(*node)));
        for node in [FOUNDER, partner] {
            assert_eq!(fixture.get_view(node).unwrap().mirror_ids, expected_ids);
        }
        fixture.wait_for_value(is_added_again, |fixture| {
            fixture.count_ciphertexts(LEFT_RELAY) > 0
        });
    }
}

#[test]
fn message_of_a_stale_device_reaches_a_partner_that_restarted_the_chat_without_a_mirror() {
    let mut fixture = Fixture::new(32);
    let (partner, group_ids) = create_duplicate_chats(&mut fixture, [&[LEFT_RELAY], &[]]);
    fixture.network.disconnect(partner, RIGHT_RELAY);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let restarted_id = fixture.open_chat(FOUNDER, partner);
    fixture.group_id = group_ids[1];
    fixture.send_message(partner, "third");
    fixture.network.connect(partner, RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.group_id = restarted_id;
    fixture.call(partner, App::join_group);
    fixture.wait_for_value(true, |fixture| {
        fixture.list_texts(FOUNDER).contains("third")
    });
}

#[test]
fn deleted_chat_stays_listed_beside_a_new_one_until_it_is_erased() {
    for is_new_chat_left in [false, true] {
        let mut fixture = Fixture::new(40);
        let partner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let old_id = fixture.open_chat(partner, FOUNDER);
        fixture.accept_invitation(FOUNDER);
        fixture.send_message(FOUNDER, "old");
        fixture.wait_for_texts(partner, &["old"]);
        for node in [FOUNDER, partner] {
            fixture.call(node, App::leave_group);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        fixture.call(FOUNDER, App::delete_chat);
        let new_id = fixture.open_chat(partner, FOUNDER);
        fixture.accept_invitation(FOUNDER);
        fixture.send_message(partner, "new");
        fixture.wait_for_texts(FOUNDER, &["new"]);
        if is_new_chat_left {
            fixture.call(FOUNDER, App::leave_group);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let list_direct_chats = |fixture: &mut Fixture| {
            let mut chats = fixture.call(FOUNDER, |app, _| app.list_chats());
            chats.retain(|chat| chat.group.direct_user_id.is_some());
            chats.sort_by_key(|chat| chat.group.is_deleted);
            chats
        };
        let chats = list_direct_chats(&mut fixture);
        let listed = chats.iter().map(|chat| &chat.group);
        assert_eq!(
            Vec::from_iter(listed.map(|view| (view.group_id, view.is_deleted, view.waiting_for))),
            [
                (new_id, false, None),
                (old_id, true, Some(WaitingFor::Delivery))
            ]
        );
        assert!(chats[0].last_message.is_some() && chats[1].last_message.is_none());
        assert_eq!(chats[1].unread_count, 0);
        fixture.group_id = old_id;
        assert_ne!(fixture.count_ciphertexts(FOUNDER), 0);
        fixture.call(FOUNDER, App::discard_group);
        assert_eq!(fixture.count_ciphertexts(FOUNDER), 0);
        assert_eq!(list_direct_chats(&mut fixture).len(), 1);
        fixture.group_id = new_id;
        fixture.wait_for_texts(FOUNDER, &["new"]);
    }
}
