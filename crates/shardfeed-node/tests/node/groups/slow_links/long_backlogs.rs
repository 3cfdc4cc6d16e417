//! A member that returns to backlogs which its link needs minutes for.

use std::time::Duration;

use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use shardfeed_core::{GroupId, SeededRng, Topic};
use shardfeed_node::app::feed::PageRequest;
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::engine::Engine;
use shardfeed_node::testing::{NodeIndex, PathConditions};
use shardfeed_node::{App, Event};

use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use crate::groups::mirror_refills::{copy_store, replace_store};

const SLOW_PATH: PathConditions = PathConditions {
    delay: Duration::from_millis(50),
    jitter: Duration::ZERO,
    bytes_per_second: 16_000,
};
const MESSAGE_BYTES: usize = 1_000;

fn send_random_messages(fixture: &mut Fixture, author: NodeIndex, message_count: u64) {
    let mut rng = SeededRng::seed_from_u64(message_count);
    for _ in 0..message_count {
        fixture.send_message(author, &Alphanumeric.sample_string(&mut rng, MESSAGE_BYTES));
        fixture.network.run_for(Duration::from_millis(20));
    }
}

/// Makes another group of the founder and `member` the fixture's.
fn add_group(fixture: &mut Fixture, member: NodeIndex) -> GroupId {
    let group = NewGroup {
        name: "Harvest".into(),
        mirror_ids: Some(Vec::new()),
        ..NewGroup::default()
    };
    fixture.group_id = fixture.call(FOUNDER, |app, _| app.create_group(group));
    fixture.call_with_user(FOUNDER, App::invite_member, member);
    fixture.accept_invitation(member);
    fixture.group_id
}

fn start_outage(fixture: &mut Fixture, member: NodeIndex) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(member, RIGHT_RELAY);
    (fixture.network).set_conditions(member, RIGHT_RELAY, SLOW_PATH);
}

fn end_outage(fixture: &mut Fixture, member: NodeIndex) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.connect(member, RIGHT_RELAY);
}

fn get_received_bytes(fixture: &Fixture, node: NodeIndex) -> u64 {
    fixture
        .network
        .get_engine(node)
        .get_traffic()
        .bytes_received
}

#[test]
fn a_live_message_waits_only_for_the_gap_in_its_own_log() {
    let mut fixture = Fixture::new(1);
    let (author, reader) = (
        fixture.add_member(LEFT_RELAY),
        fixture.add_member(RIGHT_RELAY),
    );
    for node in [FOUNDER, author] {
        fixture.send_message(node, "known log");
    }
    start_outage(&mut fixture, reader);
    // It is the oldest message, so a fill has it last.
    fixture.send_message(author, "early");
    send_random_messages(&mut fixture, FOUNDER, 600);
    end_outage(&mut fixture, reader);
    fixture.network.run_for(Duration::from_secs(5));

    fixture.send_message(author, "live");
    fixture.network.run_for(Duration::from_secs(4));
    let author_id = fixture.get_user_id(author);
    let topic = Topic::Group(fixture.group_id);
    let [own_logs, logs] = [author, reader].map(|node| {
        let logs = (fixture.network.get_store(node)).list_author_logs(&topic, &author_id);
        Vec::from_iter(logs.unwrap().into_iter().map(|log| log.head))
    });
    assert_eq!(logs, own_logs);
    assert!(fixture.count_ciphertexts(reader) < 200);
}

#[test]
fn short_wakes_keep_what_they_fetch_and_each_brings_the_direct_chat() {
    const MESSAGE_COUNT: u64 = 800;
    let mut fixture = Fixture::new(1);
    let reader = fixture.add_member(RIGHT_RELAY);
    let group_ids = [fixture.group_id, add_group(&mut fixture, reader)];
    let reader_id = fixture.get_user_id(reader);
    let create_chat = |app: &mut App, _| app.create_direct_group(reader_id, Some(&[]));
    let direct_id = fixture.call(FOUNDER, create_chat);
    fixture.group_id = direct_id;
    fixture.accept_invitation(reader);
    start_outage(&mut fixture, reader);
    for group_id in group_ids {
        fixture.group_id = group_id;
        send_random_messages(&mut fixture, FOUNDER, MESSAGE_COUNT);
    }
    end_outage(&mut fixture, reader);

    // The backlog occupies the link for 110 s.
    let mut received_bytes = 0;
    for _ in 0..5 {
        // A pause saves the base, so the next wake names what it holds beyond that.
        let save_bases = |engine: &mut Engine| {
            engine.save_checkpoints();
            Ok(())
        };
        fixture.network.call_engine(reader, save_bases).unwrap();
        let store = fixture.network.crash_node(reader);
        fixture.group_id = direct_id;
        send_random_messages(&mut fixture, FOUNDER, 5);
        fixture.network.run_for(Duration::from_secs(870));
        fixture.network.start_node(reader, store).unwrap();
        fixture.network.run_for(Duration::from_secs(4));
        let [expected_count, count] = [FOUNDER, reader].map(|node| fixture.count_ciphertexts(node));
        assert_eq!(count, expected_count);
        fixture.network.run_for(Duration::from_secs(26));
        received_bytes += get_received_bytes(&fixture, reader);
    }
    for group_id in group_ids {
        fixture.group_id = group_id;
        let [expected_count, count] = [FOUNDER, reader].map(|node| fixture.count_ciphertexts(node));
        assert_eq!(count, expected_count);
    }
    let content_bytes = 2 * MESSAGE_COUNT * MESSAGE_BYTES as u64;
    assert!(
        received_bytes < content_bytes * 5 / 4,
        "{received_bytes} bytes"
    );
}

#[test]
fn a_catch_up_reports_its_progress_and_puts_the_open_chat_first() {
    let mut fixture = Fixture::new(1);
    let reader = fixture.add_member(RIGHT_RELAY);
    let mut group_ids = vec![fixture.group_id];
    group_ids.extend((0..3).map(|_| add_group(&mut fixture, reader)));
    start_outage(&mut fixture, reader);
    for &group_id in &group_ids {
        fixture.group_id = group_id;
        send_random_messages(&mut fixture, FOUNDER, 300);
    }
    let get_catch_up = |fixture: &Fixture| fixture.network.get_engine(reader).get_catch_up();
    assert_eq!(get_catch_up(&fixture), None);
    end_outage(&mut fixture, reader);
    let viewed_id = group_ids[2];
    let result = fixture.network.call_engine(reader, |engine| {
        engine.set_viewed_group(viewed_id);
        Ok(())
    });
    result.unwrap();

    // Each group occupies the link for 20 s, and the open one shares it with one other at a time.
    fixture.network.run_for(Duration::from_secs(55));
    let mut catch_up = get_catch_up(&fixture).unwrap();
    group_ids.retain(|group_id| *group_id != viewed_id);
    group_ids.sort();
    catch_up.incomplete_group_ids.sort();
    assert_eq!(catch_up.incomplete_group_ids, group_ids);
    assert!(
        (15..60).contains(&catch_up.remaining_s.unwrap()),
        "{catch_up:?}"
    );
    fixture.network.take_events(reader);
    fixture.wait_for_value(None, |fixture| get_catch_up(fixture));
    assert!(fixture.network.take_events(reader).contains(&Event::Peers));
    for group_id in group_ids {
        fixture.group_id = group_id;
        let [expected_count, count] = [FOUNDER, reader].map(|node| fixture.count_ciphertexts(node));
        assert_eq!(count, expected_count);
    }
}

/// The reader names the label of its branch, so its fetch skips the other one.
#[test]
fn a_fork_whose_branches_share_a_label_is_flagged() {
    let mut fixture = Fixture::new(1);
    let (author, reader) = (
        fixture.add_member(LEFT_RELAY),
        fixture.add_member(RIGHT_RELAY),
    );
    fixture.send_message(author, "shared");
    start_outage(&mut fixture, reader);
    fixture.network.disconnect(author, LEFT_RELAY);
    let snapshot = copy_store(&mut fixture, author);
    fixture.send_message(author, &"a".repeat(4_000));
    fixture.network.connect(author, reader);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(author, reader);
    replace_store(&mut fixture, author, snapshot);
    fixture.send_message(author, &"b".repeat(4_000));
    fixture.network.connect(author, LEFT_RELAY);
    send_random_messages(&mut fixture, FOUNDER, 50);

    end_outage(&mut fixture, reader);
    for node in [reader, FOUNDER, author] {
        fixture.wait_for_value(1, |fixture| {
            let page = fixture.call(node, |app, _| app.list_forks(&PageRequest::default()));
            page.forks.len()
        });
    }
}
