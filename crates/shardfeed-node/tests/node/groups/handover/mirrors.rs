//! Handovers to mirrors, and the deletion of a group without members.

use std::time::Duration;

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, WaitingFor};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{NodeIndex, PathConditions};

use crate::groups::devices::revoke_device;
use crate::groups::files::{PHOTO_BYTES, Visibility};
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

#[test]
fn handover_reaches_a_second_mirror_while_no_member_is_online() {
    for is_departed_member_online in [true, false] {
        let mut fixture = Fixture::new(1);
        let departed_member = fixture.add_member(LEFT_RELAY);
        fixture.add_left_mirror();
        fixture.call_with_user(FOUNDER, App::add_mirror, RIGHT_RELAY);
        fixture.disconnect_founder();
        fixture.start_partition();
        let file = fixture.attach_file(departed_member, Visibility::Group, PHOTO_BYTES);
        fixture.call(departed_member, App::leave_and_delete_group);
        fixture.assert_handing_over(departed_member);
        if !is_departed_member_online {
            fixture.network.disconnect(departed_member, LEFT_RELAY);
        }
        fixture.end_partition();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(
            fixture.count_ciphertexts(departed_member) == 0,
            is_departed_member_online
        );
        fixture.network.stop_node(LEFT_RELAY);
        fixture.network.connect(FOUNDER, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.assert_readable(FOUNDER, &file);
    }
}

#[test]
fn departed_member_seals_a_key_again_that_only_it_can_open() {
    let mut fixture = Fixture::new(2);
    let [departed_member, author] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    let successor = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.add_left_mirror();
    fixture.disconnect_founder();
    fixture.network.disconnect(successor, LEFT_RELAY);
    fixture.call(departed_member, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(author, "last");
    fixture.call(author, App::leave_and_delete_group);
    fixture.wait_until_purged(author);
    fixture.network.stop_node(author);
    let invite_code = fixture.call_with_user(FOUNDER, App::invite_member, successor);
    fixture.call(FOUNDER, App::leave_and_delete_group);
    fixture.network.stop_node(departed_member);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_for_value(None, |fixture| fixture.get_view(FOUNDER));
    fixture.network.stop_node(FOUNDER);
    fixture.network.connect(successor, LEFT_RELAY);
    fixture.call(successor, |app, _| app.join_group_by_code(&invite_code));
    fixture.wait_for_texts(successor, &["last"]);
}

#[test]
fn mirror_keeps_an_emptied_group_while_a_revocation_can_void_the_departure() {
    let mut fixture = Fixture::new(3);
    let stolen = fixture.link_device(FOUNDER, LEFT_RELAY);
    let author = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    fixture.disconnect_founder();
    fixture.send_message(author, "last");
    revoke_device(&mut fixture, FOUNDER, stolen);
    for node in [author, stolen] {
        fixture.call(node, App::leave_and_delete_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.stop_node(node);
    }
    let store = fixture.network.stop_node(LEFT_RELAY);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    fixture.network.run_for(10 * DELIVERY_TIMEOUT);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_for_texts(FOUNDER, &["last"]);
}

#[test]
fn former_member_supplies_a_key_that_no_member_can_open() {
    for seed in 0..4 {
        let mut fixture = Fixture::new(seed);
        let [departed_member, author] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        fixture.add_left_mirror();
        fixture.disconnect_founder();
        fixture.call(departed_member, App::leave_and_delete_group);
        fixture.start_partition();
        fixture.send_message(author, "last");
        fixture.call(author, App::leave_and_delete_group);
        fixture.wait_until_purged(author);
        fixture.network.connect(FOUNDER, RIGHT_RELAY);
        let successor = fixture.add_member(RIGHT_RELAY);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        fixture.wait_for_value(false, |fixture| {
            let founder_id = fixture.get_user_id(FOUNDER);
            fixture.list_user_ids(successor).contains(&founder_id)
        });
        fixture.end_partition();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.wait_for_texts(successor, &["last"]);
    }
}

#[test]
fn former_member_supplies_a_key_through_a_mirror_to_a_newcomer_that_its_roster_lacks() {
    for (seed, generation_count) in [(0, 1), (1, 1), (2, 2), (3, 2)] {
        let mut fixture = Fixture::new(seed);
        let [departed_member, author] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        fixture.add_left_mirror();
        fixture.disconnect_founder();
        fixture.call(departed_member, App::leave_and_delete_group);
        fixture.start_partition();
        fixture.send_message(author, "last");
        fixture.call(author, App::leave_and_delete_group);
        fixture.wait_until_purged(author);
        fixture.network.stop_node(departed_member);
        fixture.network.disconnect(author, LEFT_RELAY);
        fixture.network.connect(FOUNDER, RIGHT_RELAY);
        let mut member = FOUNDER;
        for _ in 0..generation_count {
            let successor = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
            let invite_code = fixture.call_with_user(member, App::invite_member, successor);
            fixture.call(successor, |app, _| app.join_group_by_code(&invite_code));
            fixture.wait_for_state(successor, GroupState::Member);
            fixture.call(member, App::leave_and_delete_group);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.network.stop_node(member);
            fixture.network.connect(successor, LEFT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.network.disconnect(successor, LEFT_RELAY);
            member = successor;
        }
        assert!(!fixture.list_texts(member).contains("last"));
        let store = fixture.network.stop_node(member);
        fixture.network.start_node(member, store).unwrap();
        let waiting_for = fixture.get_view(member).unwrap().waiting_for;
        assert_eq!(waiting_for, Some(WaitingFor::Key));
        fixture.network.connect(author, LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.stop_node(author);
        let store = fixture.network.stop_node(LEFT_RELAY);
        fixture.network.start_node(LEFT_RELAY, store).unwrap();
        fixture.network.connect(member, LEFT_RELAY);
        fixture.wait_for_texts(member, &["last"]);
        assert_eq!(fixture.get_view(member).unwrap().waiting_for, None);
    }
}

/// Hands the message "last" over to a mirror, and replaces the only member `generation_count` times.
/// Returns the message's author, which is offline, and the last member.
fn replace_members_after_handover(
    generation_count: u64,
    is_late: bool,
) -> (Fixture, NodeIndex, NodeIndex) {
    let mut fixture = Fixture::new(generation_count);
    let [departed_member, author] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.add_left_mirror();
    fixture.disconnect_founder();
    fixture.call(departed_member, App::leave_and_delete_group);
    fixture.start_partition();
    fixture.send_message(author, "last");
    fixture.call(author, App::leave_and_delete_group);
    fixture.wait_until_purged(author);
    fixture.network.stop_node(departed_member);
    if is_late {
        fixture.network.run_for(8 * 24 * 60 * DELIVERY_TIMEOUT);
    }
    fixture.network.disconnect(author, LEFT_RELAY);
    fixture.network.connect(FOUNDER, RIGHT_RELAY);
    let mut member = FOUNDER;
    for _ in 0..generation_count {
        let successor = fixture.add_invitee(member, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(member, App::leave_and_delete_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.stop_node(member);
        member = successor;
    }
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    (fixture, author, member)
}

#[test]
#[should_panic(expected = "the newcomer lacks the message's key")]
fn newcomer_reads_a_handed_over_message_while_no_former_member_is_online() {
    let (mut fixture, _, member) = replace_members_after_handover(2, false);
    let texts = fixture.list_texts(member);
    assert!(
        texts.contains("last"),
        "the newcomer lacks the message's key"
    );
}

#[test]
fn former_member_supplies_a_key_after_its_last_check_and_any_number_of_inviters() {
    for (generation_count, is_late) in [(2, false), (6, false), (1, true)] {
        let (mut fixture, author, member) =
            replace_members_after_handover(generation_count, is_late);
        assert!(!fixture.list_texts(member).contains("last"));
        let waiting_for = fixture.get_view(member).unwrap().waiting_for;
        assert_eq!(waiting_for, Some(WaitingFor::Key));
        fixture.network.disconnect(member, RIGHT_RELAY);
        fixture.network.connect(author, RIGHT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.stop_node(author);
        fixture.network.connect(member, RIGHT_RELAY);
        fixture.wait_for_texts(member, &["last"]);
    }
}

#[test]
fn replaced_mirror_uploads_a_file_once_over_a_slow_link() {
    for seed in 0..8 {
        let mut fixture = Fixture::new(seed);
        let author = fixture.add_member(RIGHT_RELAY);
        fixture.choose_mirrors(FOUNDER, &[RIGHT_RELAY]);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.attach_file(author, Visibility::Group, 1_000_000);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.stop_node(author);
        // The file takes 16 s, and a mirror deletes a group 20 s after its handover.
        let conditions = PathConditions {
            delay: Duration::from_millis(20),
            jitter: Duration::ZERO,
            bytes_per_second: 62_500,
        };
        (fixture.network).set_conditions(LEFT_RELAY, RIGHT_RELAY, conditions);
        fixture.choose_mirrors(FOUNDER, &[LEFT_RELAY]);
        let count_sent_bytes = |fixture: &Fixture| {
            fixture
                .network
                .get_engine(RIGHT_RELAY)
                .get_traffic()
                .bytes_sent
        };
        let initial_bytes = count_sent_bytes(&fixture);
        fixture.wait_for_value(false, |fixture| fixture.get_view(RIGHT_RELAY).is_some());
        let sent_bytes = count_sent_bytes(&fixture) - initial_bytes;
        assert!(sent_bytes < 1_600_000, "seed {seed}: {sent_bytes} bytes");
    }
}

#[test]
fn mirror_gets_the_file_of_a_departed_member_that_was_hidden_when_it_joined() {
    let mut fixture = Fixture::new(9);
    let [author, reader] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[reader]);
    let file = fixture.attach_file(author, Visibility::Group, PHOTO_BYTES);
    fixture.call(author, App::leave_and_delete_group);
    fixture.wait_until_purged(author);
    let author_id = fixture.get_user_id(author);
    for is_hidden in [true, false] {
        fixture.call(FOUNDER, |app, group_id| {
            app.set_author_hidden(group_id, author_id, is_hidden)
        });
        if is_hidden {
            fixture.add_left_mirror();
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
    fixture.disconnect_founder();
    fixture.reconnect_nodes(&[reader]);
    fixture.assert_readable(reader, &file);
}

#[test]
fn party_that_changes_between_mirror_and_member_keeps_serving_its_files() {
    for (is_mirror, size) in [
        (true, PHOTO_BYTES),
        (false, PHOTO_BYTES),
        (true, 5),
        (false, 3 << 20),
    ] {
        let mut fixture = Fixture::new(10);
        let author = fixture.add_member(LEFT_RELAY);
        let server = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let get_addition = |is_mirror| {
            if is_mirror {
                App::add_mirror
            } else {
                App::invite_member
            }
        };
        fixture.call_with_user(FOUNDER, get_addition(is_mirror), server);
        fixture.accept_invitation(server);
        fixture.disconnect_founder();
        let file = fixture.attach_file(author, Visibility::Group, size);
        fixture.call(author, App::leave_and_delete_group);
        fixture.wait_until_purged(author);
        fixture.call_with_user(FOUNDER, App::exclude_member, server);
        fixture.call_with_user(FOUNDER, get_addition(!is_mirror), server);
        fixture.reconnect_nodes(&[FOUNDER]);
        fixture.assert_readable(FOUNDER, &file);
        assert!(fixture.get_file_bytes(server) < (size + 65_536) as u64);
    }
}

#[test]
fn mirror_that_was_a_member_takes_the_file_of_a_departed_member_unchanged() {
    let mut fixture = Fixture::new(12);
    let [author, server] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_nodes(&[author]);
    let file = fixture.attach_file(author, Visibility::Group, PHOTO_BYTES);
    fixture.call(author, App::leave_and_delete_group);
    fixture.call_with_user(FOUNDER, App::exclude_member, server);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call_with_user(FOUNDER, App::add_mirror, server);
    fixture.accept_invitation(server);
    fixture.disconnect_founder();
    fixture.reconnect_nodes(&[author]);
    fixture.wait_until_files_deleted(&[author]);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn member_that_becomes_a_mirror_serves_the_files_of_its_own_messages() {
    for is_mirror_removed in [false, true] {
        let mut fixture = Fixture::new(11);
        let author = fixture.add_member(LEFT_RELAY);
        fixture.disconnect_founder();
        let file = fixture.attach_file(author, Visibility::Group, PHOTO_BYTES);
        fixture.call_with_user(FOUNDER, App::exclude_member, author);
        fixture.call_with_user(FOUNDER, App::add_mirror, author);
        fixture.reconnect_nodes(&[FOUNDER]);
        fixture.call(FOUNDER, |app, group_id| {
            let late = app
                .list_late_messages(group_id, &Default::default())?
                .entries;
            app.keep_late_messages(group_id, &[late[0].entry.entry_id])
        });
        fixture.network.run_for(DELIVERY_TIMEOUT);
        if is_mirror_removed {
            fixture.call_with_user(FOUNDER, App::exclude_member, author);
            fixture.wait_until_purged(author);
            fixture.network.stop_node(author);
        }
        fixture.assert_readable(FOUNDER, &file);
        if !is_mirror_removed {
            fixture.disconnect_founder();
            fixture.call_with_user(FOUNDER, App::exclude_member, author);
            fixture.call_with_user(FOUNDER, App::invite_member, author);
            fixture.reconnect_nodes(&[FOUNDER]);
            fixture.call(author, App::join_group);
            fixture.wait_for_texts(author, &["photo"]);
            fixture.disconnect_founder();
            fixture.assert_readable(author, &file);
            assert!(fixture.get_file_bytes(author) < PHOTO_BYTES as u64 + 65_536);
        }
    }
}
