//! Removals by a device with a stale view.

use shardfeed_node::App;
use shardfeed_node::app::groups::{GroupState, UndecidedKind};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::devices::revoke_device;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

#[track_caller]
fn assert_undecided(
    fixture: &mut Fixture,
    node: NodeIndex,
    expected: &[(NodeIndex, UndecidedKind)],
) {
    let expected: Vec<_> = expected
        .iter()
        .map(|(node, kind)| (fixture.get_user_id(*node), *kind))
        .collect();
    let undecided = fixture.call(node, App::list_undecided_members);
    let actual: Vec<_> = undecided
        .iter()
        .map(|member| (member.user_id, member.kind))
        .collect();
    assert_eq!(actual, expected);
    assert_eq!(
        fixture.get_view(node).unwrap().undecided_count,
        expected.len()
    );
}

#[test]
fn exclusion_outlasts_a_stale_revocation_or_departure_of_its_author() {
    for is_departure in [false, true] {
        let mut fixture = Fixture::new(1);
        let [member, excluded] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
        let phone = fixture.link_device(FOUNDER, RIGHT_RELAY);
        fixture.start_partition();
        fixture.network.disconnect(excluded, RIGHT_RELAY);
        fixture.call_with_user(phone, App::exclude_member, excluded);
        fixture.assert_agreement(&[phone, member]);
        fixture.send_message(member, "secret");
        fixture.network.disconnect(phone, RIGHT_RELAY);

        fixture.network.connect(excluded, LEFT_RELAY);
        let members = if is_departure {
            fixture.call(FOUNDER, App::leave_and_delete_group);
            vec![member]
        } else {
            revoke_device(&mut fixture, FOUNDER, phone);
            vec![member, FOUNDER]
        };
        fixture.end_partition();
        fixture.assert_agreement(&members);
        fixture.network.run_for(DELIVERY_TIMEOUT * 10);
        fixture.wait_for_state(excluded, GroupState::Excluded);
        assert_eq!(fixture.count_ciphertexts(excluded), 0);
        assert_undecided(
            &mut fixture,
            member,
            &[(excluded, UndecidedKind::Suspended)],
        );
    }
}

#[test]
fn suspended_member_is_not_readmitted_by_a_stale_admin() {
    let mut fixture = Fixture::new(2);
    let excluded = fixture.add_member(RIGHT_RELAY);
    let phone = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    fixture.call_with_user(phone, App::exclude_member, excluded);
    fixture.wait_for_state(excluded, GroupState::Excluded);
    fixture.network.disconnect(phone, RIGHT_RELAY);
    revoke_device(&mut fixture, FOUNDER, phone);
    fixture.send_message(FOUNDER, "secret");
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT * 10);
    assert_eq!(
        fixture.get_view(excluded).unwrap().state,
        GroupState::Excluded
    );
    assert_eq!(fixture.count_ciphertexts(excluded), 0);
}

#[test]
fn stale_exclusion_keeps_accepted_messages_and_admits_no_later_ones() {
    let mut fixture = Fixture::new(3);
    let [author, member] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.send_message(author, "in time");
    fixture.start_partition();
    fixture.send_message(author, "read");
    fixture.wait_for_texts(member, &["in time", "read"]);
    fixture.network.disconnect(author, RIGHT_RELAY);
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.end_partition();
    fixture.assert_agreement(&[FOUNDER, member]);
    fixture.send_message(author, "unseen");
    fixture.network.connect(author, RIGHT_RELAY);
    fixture.wait_for_state(author, GroupState::Excluded);

    let newcomer = fixture.add_member(LEFT_RELAY);
    for node in [member, FOUNDER, newcomer] {
        fixture.wait_for_texts(node, &["in time", "read"]);
        assert_eq!(fixture.list_late_texts(node), ["read"]);
    }
}

#[test]
fn witness_is_written_after_a_restart() {
    let mut fixture = Fixture::new(4);
    let [author, member] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.start_partition();
    fixture.send_message(author, "read");
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.end_partition();
    while fixture.list_late_texts(member).is_empty() {
        fixture.network.run_for(std::time::Duration::from_millis(1));
    }
    let store = fixture.network.crash_node(member);
    fixture.network.start_node(member, store).unwrap();
    fixture.wait_for_texts(FOUNDER, &["read"]);
}

#[test]
fn mirror_witnesses_what_only_it_had_stored() {
    let mut fixture = Fixture::new(5);
    let invite_code = fixture.call_with_user(FOUNDER, App::add_mirror, RIGHT_RELAY);
    fixture.call(RIGHT_RELAY, |app, _| app.join_group_by_code(&invite_code));
    fixture.wait_for_state(RIGHT_RELAY, GroupState::Member);
    let author = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    fixture.send_message(author, "stored");
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.end_partition();
    fixture.wait_for_texts(FOUNDER, &["stored"]);
}

/// The mirror may have got the roster only from the author, so the message may need a decision.
#[test]
fn message_that_only_a_new_mirror_had_stored_is_shown_or_listed() {
    let mut fixture = Fixture::new(5);
    let author = fixture.add_member(RIGHT_RELAY);
    let invite_code = fixture.call_with_user(FOUNDER, App::add_mirror, RIGHT_RELAY);
    fixture.call(RIGHT_RELAY, |app, _| app.join_group_by_code(&invite_code));
    fixture.start_partition();
    fixture.send_message(author, "stored");
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(FOUNDER, |app, group_id| {
        let late = app.list_late_messages(group_id, &Default::default())?;
        let entry_ids = Vec::from_iter(late.entries.iter().map(|late| late.entry.entry_id));
        app.keep_late_messages(group_id, &entry_ids)
    });
    fixture.wait_for_texts(FOUNDER, &["stored"]);
}

#[test]
fn invitee_of_a_revoked_device_waits_for_confirmation() {
    let mut fixture = Fixture::new(6);
    let member = fixture.add_member(RIGHT_RELAY);
    let phone = fixture.link_device(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    let newcomer = fixture.add_invitee(phone, RIGHT_RELAY);
    fixture.send_message(newcomer, "hello");
    fixture.wait_for_texts(member, &["hello"]);
    fixture.network.disconnect(phone, RIGHT_RELAY);
    revoke_device(&mut fixture, FOUNDER, phone);
    fixture.end_partition();
    fixture.assert_agreement(&[FOUNDER, member]);
    assert_eq!(fixture.list_late_texts(FOUNDER), ["hello"]);
    assert_undecided(
        &mut fixture,
        FOUNDER,
        &[(newcomer, UndecidedKind::Unconfirmed)],
    );
    assert!(fixture.get_view(newcomer).unwrap().awaits_confirmation);

    fixture.call_with_user(FOUNDER, App::invite_member, newcomer);
    fixture.assert_agreement(&[FOUNDER, member, newcomer]);
    assert_undecided(&mut fixture, member, &[]);
    fixture.wait_for_texts(member, &["hello"]);
    assert_eq!(fixture.list_late_texts(member), [""; 0]);
}

#[test]
fn only_an_admin_hides_messages_and_can_show_them_again() {
    let mut fixture = Fixture::new(7);
    let [spammer, member] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    for text in ["first", "second"] {
        fixture.send_message(spammer, text);
    }
    fixture.wait_for_texts(FOUNDER, &["first", "second"]);
    let (entry_id, user_id) = (
        fixture.list_entries(FOUNDER)[0].entry_id,
        fixture.get_user_id(spammer),
    );
    assert!(
        fixture
            .try_call(member, |app, id| app.set_author_hidden(id, user_id, true))
            .is_err()
    );
    fixture.call(FOUNDER, |app, id| {
        app.set_message_hidden(id, entry_id, true)
    });
    fixture.wait_for_texts(member, &["second"]);
    fixture.call(FOUNDER, |app, id| app.set_author_hidden(id, user_id, true));
    fixture.send_message(spammer, "third");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_texts(member, &[]);
    fixture.call(FOUNDER, |app, id| app.set_author_hidden(id, user_id, false));
    fixture.call(FOUNDER, |app, id| {
        app.set_message_hidden(id, entry_id, false)
    });
    fixture.wait_for_texts(member, &["first", "second", "third"]);
}

#[test]
fn excluded_phone_with_its_own_epoch_gets_its_notice_and_forwards() {
    let mut fixture = Fixture::new(8);
    let excluded = fixture.add_member(RIGHT_RELAY);
    let member = fixture.add_member(excluded);
    let spare = fixture.link_device(excluded, excluded);
    fixture.start_partition();
    fixture.network.disconnect(spare, excluded);
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    fixture.send_message(FOUNDER, "after");
    revoke_device(&mut fixture, excluded, spare);
    fixture.end_partition();
    fixture.wait_for_state(excluded, GroupState::Excluded);
    fixture.wait_for_texts(member, &["after"]);
    assert_eq!(fixture.count_ciphertexts(excluded), 0);
}

#[test]
fn void_addition_is_listed_whoever_reports_it() {
    for (has_joined, is_inviter_first) in [(true, false), (false, true), (false, false)] {
        let mut fixture = Fixture::new(9);
        let admin = fixture.add_admin(LEFT_RELAY);
        let phone = fixture.link_device(admin, RIGHT_RELAY);
        fixture.start_partition();
        fixture.call(admin, App::leave_and_delete_group);
        let newcomer = fixture.add_device(RIGHT_RELAY, IdentitySource::NewUser);
        let code = fixture.call_with_user(phone, App::invite_member, newcomer);
        if !has_joined {
            fixture.network.disconnect(phone, RIGHT_RELAY);
        }
        fixture.call(newcomer, |app, _| app.join_group_by_code(&code));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.stop_node(RIGHT_RELAY);

        let reporter = if is_inviter_first { phone } else { newcomer };
        fixture.network.connect(reporter, LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let expected = [(newcomer, UndecidedKind::Unconfirmed)];
        assert_undecided(&mut fixture, FOUNDER, &expected);

        fixture.network.connect(newcomer, LEFT_RELAY);
        fixture.call_with_user(FOUNDER, App::invite_member, newcomer);
        fixture.assert_agreement(&[FOUNDER, newcomer]);
    }
}

#[test]
fn deletion_by_a_hidden_author_erases_its_file() {
    for is_offline in [true, false] {
        let mut fixture = Fixture::new(1);
        let author = fixture.add_member(LEFT_RELAY);
        fixture.add_left_mirror();
        let file = fixture.attach_file(author, super::files::Visibility::Group, 1_000);
        fixture.wait_until_stored(author, &file);
        fixture.assert_readable(FOUNDER, &file);
        if is_offline {
            fixture.network.disconnect(author, LEFT_RELAY);
        }
        let user_id = fixture.get_user_id(author);
        fixture.call(FOUNDER, |app, group_id| {
            app.set_author_hidden(group_id, user_id, true)
        });
        fixture.call(author, |app, _| app.delete_entry(file.entry_id));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.connect(author, LEFT_RELAY);
        fixture.wait_until_files_deleted(&[FOUNDER, LEFT_RELAY]);
    }
}
