//! Handovers by devices whose roster lacks a member.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupEventKind, GroupState};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

/// The founder invites a user and leaves. Returns that user's device, which is disconnected.
fn replace_founder(fixture: &mut Fixture) -> NodeIndex {
    let newcomer = fixture.add_member(LEFT_RELAY);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(newcomer, LEFT_RELAY);
    newcomer
}

#[test]
fn device_that_left_on_a_setting_delivers_to_a_member_that_its_empty_roster_lacks() {
    let mut fixture = Fixture::new(1);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let author = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    fixture.call(author, App::leave_and_delete_group);
    fixture.assert_agreement(&[laptop]);
    fixture.network.stop_node(author);
    fixture.send_message(laptop, "last");
    let newcomer = replace_founder(&mut fixture);
    fixture.end_partition();
    fixture.wait_for_state(laptop, GroupState::Left);
    fixture.assert_handing_over(laptop);
    fixture.network.connect(newcomer, LEFT_RELAY);
    fixture.wait_for_texts(newcomer, &["last"]);
    fixture.wait_until_purged(laptop);
}

#[test]
fn departed_members_do_not_report_a_group_as_empty_without_every_departure() {
    let mut fixture = Fixture::new(2);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let author = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    fixture.send_message(author, "last");
    fixture.wait_for_texts(laptop, &["last"]);
    fixture.network.disconnect(author, RIGHT_RELAY);
    fixture.call(author, App::leave_and_delete_group);
    let newcomer = replace_founder(&mut fixture);
    fixture.end_partition();
    fixture.wait_for_state(laptop, GroupState::Left);
    fixture.network.stop_node(FOUNDER);
    fixture.network.connect(author, RIGHT_RELAY);
    for node in [author, laptop] {
        fixture.assert_handing_over(node);
    }
    fixture.network.connect(newcomer, LEFT_RELAY);
    fixture.wait_for_texts(newcomer, &["last"]);
    for node in [author, laptop] {
        fixture.wait_until_purged(node);
    }
}

#[test]
fn only_the_mirror_purges_unasked_after_the_last_member_deletes_the_chat() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed);
        let siblings = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.link_device(FOUNDER, relay));
        if seed % 2 == 0 {
            fixture.add_left_mirror();
        }
        fixture.send_message(FOUNDER, "note");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        fixture.wait_until_purged(LEFT_RELAY);
        for node in [FOUNDER].into_iter().chain(siblings) {
            fixture.assert_erased_only_on_request(node);
        }
    }
}

#[test]
fn last_member_keeps_its_messages_for_the_invitee_of_a_stale_device() {
    for is_inviting in [true, false] {
        let mut fixture = Fixture::new(4);
        let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
        let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.start_partition();
        fixture.send_message(FOUNDER, "last");
        fixture.wait_for_texts(tablet, &["last"]);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let newcomer = is_inviting.then(|| fixture.add_invitee(laptop, RIGHT_RELAY));
        fixture.end_partition();
        if let Some(newcomer) = newcomer {
            fixture.wait_for_texts(newcomer, &["last"]);
        }
        if is_inviting {
            fixture.wait_until_purged(laptop);
        }
        for node in [FOUNDER, tablet] {
            match is_inviting {
                true => fixture.wait_until_purged(node),
                false => fixture.assert_erased_only_on_request(node),
            }
        }
    }
}

#[test]
fn last_member_erases_only_on_request_although_its_absent_device_is_retired() {
    let mut fixture = Fixture::new(5);
    let [tablet, laptop] = [LEFT_RELAY; 2].map(|relay| fixture.link_device(FOUNDER, relay));
    fixture.send_message(FOUNDER, "last");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let device_id = fixture.call(laptop, |app, _| Ok(app.get_device_id()));
    fixture.network.stop_node(laptop);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.assert_handing_over(FOUNDER);
    fixture.call(FOUNDER, |app, _| app.retire_device(device_id));
    for node in [FOUNDER, tablet] {
        fixture.assert_erased_only_on_request(node);
    }
}

#[test]
fn last_member_of_a_mirrored_group_keeps_its_messages_for_the_invitee_of_a_stale_device() {
    let mut fixture = Fixture::new(6);
    fixture.link_device(FOUNDER, LEFT_RELAY);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.add_left_mirror();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.start_partition();
    fixture.send_message(FOUNDER, "last");
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let newcomer = fixture.add_invitee(laptop, RIGHT_RELAY);
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(
        fixture.list_texts(newcomer).contains("last"),
        "the invitee lacks the message"
    );
}

#[test]
fn last_members_devices_serve_an_invitee_without_having_been_online_together() {
    // The seed decides whether a sibling or the invitee answers a device's removal check first.
    for (seed, is_inviting) in (0..20).map(|seed| (seed, true)).chain([(7, false)]) {
        println!("seed {seed}");
        let mut fixture = Fixture::new(seed);
        let [tablet, laptop] = [LEFT_RELAY; 2].map(|relay| fixture.link_device(FOUNDER, relay));
        fixture.add_left_mirror();
        fixture.disconnect_nodes(&[laptop]);
        fixture.send_message(tablet, "last");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        fixture.disconnect_nodes(&[FOUNDER, tablet]);
        let newcomer = fixture.network.add_device();
        if is_inviting {
            fixture.network.connect(newcomer, laptop);
            let invite_code = fixture.call_with_user(laptop, App::invite_member, newcomer);
            fixture.call(newcomer, |app, _| app.join_group_by_code(&invite_code));
            fixture.wait_for_state(newcomer, GroupState::Member);
            fixture.network.disconnect(newcomer, laptop);
        }
        for node in [laptop, FOUNDER, tablet] {
            fixture.reconnect_nodes(&[node]);
            fixture.disconnect_nodes(&[node]);
        }
        if is_inviting {
            fixture.reconnect_nodes(&[newcomer, laptop, FOUNDER, tablet]);
            fixture.wait_for_texts(newcomer, &["last"]);
        }
        fixture.wait_until_purged(LEFT_RELAY);
        for node in [FOUNDER, tablet] {
            match is_inviting {
                true => fixture.wait_until_purged(node),
                false => fixture.assert_erased_only_on_request(node),
            }
        }
    }
}

#[test]
fn stale_device_hands_over_to_a_member_that_has_left_and_returned() {
    let mut fixture = Fixture::new(8);
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_nodes(&[tablet]);
    fixture.send_message(tablet, "offline");
    fixture.call(member, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::invite_member, member);
    fixture.accept_invitation(member);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.disconnect_nodes(&[FOUNDER]);
    fixture.reconnect_nodes(&[tablet]);
    fixture.wait_for_texts(member, &["offline"]);
    fixture.wait_until_purged(tablet);
}

#[test]
fn invitee_of_a_departed_member_awaits_no_history_after_the_handover() {
    let mut fixture = Fixture::new(9);
    let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.send_message(FOUNDER, "first");
    let invite_code = fixture.call_with_user(FOUNDER, App::invite_member, invitee);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.call(invitee, |app, _| app.join_group_by_code(&invite_code));
    fixture.wait_for_texts(invitee, &["first"]);
    fixture.wait_for_value(None, |fixture| {
        fixture.get_view(invitee).unwrap().waiting_for
    });
}

/// Another user's message is only on the mirror, or on that user's device, when the last member leaves.
/// Neither can tell the invitation from one that the last member signs afterwards for a second account.
fn check_invitee_is_told_of_the_end(has_mirror: bool) {
    let mut fixture = Fixture::new(8);
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let author = fixture.add_member(LEFT_RELAY);
    if has_mirror {
        fixture.add_left_mirror();
    }
    let count_ends = |fixture: &mut Fixture, node| {
        let events = fixture.call(node, App::list_group_events).into_iter();
        (events.filter(|event| event.kind == GroupEventKind::Ended)).count()
    };
    fixture.start_partition();
    fixture.disconnect_founder();
    fixture.send_message(author, "last");
    fixture.call(author, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.reconnect_nodes(&[FOUNDER]);
    let newcomer = fixture.add_invitee(laptop, RIGHT_RELAY);
    assert_eq!(count_ends(&mut fixture, newcomer), 0);
    fixture.end_partition();
    // A departed member of an empty group looks for members only at its removal checks.
    for duration in [DELIVERY_TIMEOUT, Duration::from_hours(2) - DELIVERY_TIMEOUT] {
        fixture.network.run_for(duration);
        let state = fixture.get_view(newcomer).unwrap().state;
        assert_eq!(state, GroupState::Member);
    }
    let end_count = count_ends(&mut fixture, newcomer);
    assert_eq!(end_count, 1, "the invitee is not told of the end");
    assert!(fixture.list_texts(newcomer).is_empty());
}

#[test]
fn invitee_of_a_stale_device_is_told_that_a_mirrored_group_had_ended() {
    check_invitee_is_told_of_the_end(true);
}

#[test]
fn invitee_of_a_stale_device_is_told_that_a_group_without_a_mirror_had_ended() {
    check_invitee_is_told_of_the_end(false);
}

#[test]
fn invitee_joins_after_the_last_members_devices_took_turns_at_the_mirror() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed);
        let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
        let member = fixture.add_member(LEFT_RELAY);
        let invitee = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.add_left_mirror();
        fixture.send_message(FOUNDER, "history");
        fixture.wait_for_texts(tablet, &["history"]);
        fixture.call(member, App::leave_and_delete_group);
        fixture.network.run_for(Duration::from_secs(4));
        fixture.network.disconnect(tablet, LEFT_RELAY);
        let invite_code = fixture.call_with_user(tablet, App::invite_member, invitee);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        for (offline, online) in [(FOUNDER, tablet), (tablet, FOUNDER)].repeat(2) {
            fixture.network.run_for(Duration::from_secs(8));
            fixture.network.disconnect(offline, LEFT_RELAY);
            fixture.network.connect(online, LEFT_RELAY);
        }
        fixture.network.run_for(Duration::from_secs(8));
        // The invitee first reaches the device that did not invite it.
        let have_devices_met = seed % 2 == 0;
        if have_devices_met {
            fixture.reconnect_nodes(&[tablet]);
            fixture.network.disconnect(tablet, LEFT_RELAY);
        }
        fixture.call(invitee, |app, _| app.join_group_by_code(&invite_code));
        fixture.network.run_for(Duration::from_secs(5));
        if !have_devices_met {
            fixture.network.connect(tablet, LEFT_RELAY);
        }
        fixture.wait_for_value((seed, GroupState::Member), |fixture| {
            (seed, fixture.get_view(invitee).unwrap().state)
        });
        fixture.network.connect(tablet, LEFT_RELAY);
        fixture.wait_for_texts(invitee, &["history"]);
        for node in [FOUNDER, tablet] {
            fixture.wait_until_purged(node);
        }
    }
}
