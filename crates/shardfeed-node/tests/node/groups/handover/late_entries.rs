//! Handovers of logs that have a cut-off.

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use shardfeed_core::{SeededRng, Topic};
use shardfeed_node::App;
use shardfeed_node::app::groups::GroupState;
use shardfeed_store::LogKind;

use crate::groups::files::{PHOTO_BYTES, Visibility};
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use crate::groups::settings::restrict_posting;

#[test]
fn log_of_an_excluded_author_arrives_although_a_deletion_proof_precedes_its_tombstone() {
    for is_sender_excluded in [false, true] {
        let mut fixture = Fixture::new(1);
        let [author, member] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
        fixture.start_partition();
        let mut rng = SeededRng::seed_from_u64(1);
        for _ in 0..10 {
            fixture.send_message(author, &Alphanumeric.sample_string(&mut rng, 12_000));
        }
        let entry_id = fixture.list_entries(author)[0].entry_id;
        fixture.call(author, |app, _| app.delete_entry(entry_id));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call_with_user(FOUNDER, App::exclude_member, author);
        fixture.wait_for_state(author, GroupState::Excluded);
        fixture.call(FOUNDER, App::leave_group);
        if is_sender_excluded {
            fixture.call(FOUNDER, App::discard_group);
            fixture.call(author, App::delete_chat);
        }
        let store = fixture.network.stop_node(author);
        fixture.end_partition();
        fixture.assert_agreement(&[member]);
        if is_sender_excluded {
            fixture.network.start_node(author, store).unwrap();
        }
        fixture.wait_for_value(9, |fixture| fixture.list_entries(member).len());
    }
}

#[test]
fn receiver_witnesses_what_a_leaver_accepted_before_an_exclusion() {
    let mut fixture = Fixture::new(2);
    let member = fixture.add_member(LEFT_RELAY);
    let [author, holder] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.start_partition();
    let file = fixture.attach_file(author, Visibility::Group, PHOTO_BYTES);
    fixture.call(author, App::leave_group);
    fixture.wait_until_purged(author);
    fixture.call(holder, App::leave_group);
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.end_partition();
    fixture.wait_until_purged(holder);
    for node in [FOUNDER, member] {
        fixture.wait_for_texts(node, &["photo"]);
        assert_eq!(fixture.list_late_texts(node), ["photo"]);
    }
    fixture.assert_agreement(&[FOUNDER, member]);
    fixture.assert_readable(member, &file);
}

#[test]
fn receiver_witnesses_a_leavers_messages_beyond_a_restriction() {
    let mut fixture = Fixture::new(3);
    let leaver = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    restrict_posting(&mut fixture, true);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(leaver, "late");
    fixture.call(leaver, App::leave_group);
    fixture.end_partition();
    fixture.wait_until_purged(leaver);
    assert_eq!(fixture.list_late_texts(FOUNDER), ["late"]);
}

#[test]
fn leaver_offers_a_log_that_is_cut_at_zero_before_its_witness() {
    let mut fixture = Fixture::new(4);
    let holder = fixture.add_member(RIGHT_RELAY);
    let author = fixture.add_device(RIGHT_RELAY, Default::default());
    fixture.call_with_user(FOUNDER, App::invite_member, author);
    fixture.start_partition();
    fixture.accept_invitation(author);
    fixture.send_message(author, "late");
    fixture.wait_for_texts(holder, &["late"]);
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.network.stop_node(author);
    fixture.end_partition();
    while fixture.list_user_ids(holder).len() > 2 {
        (fixture.network).run_for(std::time::Duration::from_millis(1));
    }
    fixture.call(holder, App::leave_group);
    fixture.wait_until_purged(holder);
    assert_eq!(fixture.list_late_texts(FOUNDER), ["late"]);
}

#[test]
fn excluded_author_delivers_its_photo_after_a_later_witness() {
    let mut fixture = Fixture::new(5);
    let [author, member] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.disconnect_founder();
    fixture.limit_link(author, 256);
    let file = fixture.attach_file(author, Visibility::Group, 2 * PHOTO_BYTES);
    fixture.wait_for_texts(member, &["photo"]);
    let store = fixture.network.stop_node(member);
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_for_state(author, GroupState::Excluded);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.start_node(member, store).unwrap();
    fixture.wait_for_texts(FOUNDER, &["photo"]);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn leaver_delivers_the_branches_of_an_excluded_author() {
    let mut fixture = Fixture::new(6);
    let [author, member] = [LEFT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    fixture.send_message(author, "prefix");
    fixture.start_partition();
    let backup = fixture.network.get_store(author).copy_to_memory().unwrap();
    fixture.send_message(author, "first branch");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(author);
    fixture.network.start_node(author, backup).unwrap();
    fixture.send_message(author, "second branch");
    let count_branches = |fixture: &mut Fixture, node| -> usize {
        let (topic, store) = (
            Topic::Group(fixture.group_id),
            fixture.network.get_store(node),
        );
        let logs = store.list_logs_of_kind(&topic, LogKind::Group).unwrap();
        (logs
            .iter()
            .map(|log| store.list_branches(log).unwrap().len()))
        .sum()
    };
    fixture.wait_for_value(2, |fixture| count_branches(fixture, FOUNDER));
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.network.stop_node(author);
    fixture.call(FOUNDER, App::leave_group);
    fixture.end_partition();
    fixture.wait_until_purged(FOUNDER);
    assert_eq!(count_branches(&mut fixture, member), 2);
}

#[test]
#[should_panic(expected = "no member has the late message")]
fn late_message_that_only_excluded_members_accepted_reaches_the_members() {
    let mut fixture = Fixture::new(7);
    let [author, holder] = [RIGHT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.start_partition();
    fixture.send_message(author, "late");
    fixture.wait_for_texts(holder, &["late"]);
    for node in [author, holder] {
        fixture.call_with_user(FOUNDER, App::exclude_member, node);
    }
    fixture.end_partition();
    fixture.wait_for_state(holder, GroupState::Excluded);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_texts(holder, &["late"]);
    assert!(
        fixture.list_texts(FOUNDER).contains("late"),
        "no member has the late message"
    );
}
