//! A device whose host cannot detect a restore, such as a browser, forks no log.

use std::collections::BTreeSet;

use shardfeed_core::LogId;
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest};
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, Error, Reason};

use super::file_damage::restart_node;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirror_refills::{copy_store, replace_store};

/// Returns a fixture whose founder runs on such a host, and another member.
fn create_fixture(seed: u64) -> (Fixture, NodeIndex) {
    let mut fixture = Fixture::new(seed);
    let config = fixture.network.get_config_mut(FOUNDER);
    config.app.has_undetectable_restores = true;
    let member = fixture.add_member(LEFT_RELAY);
    (fixture, member)
}

/// Publishes `text` as a post and as a message of the founder, and returns their logs.
fn publish_text(fixture: &mut Fixture, text: &str) -> [LogId; 2] {
    [
        Audience::Public("posts".into()),
        Audience::Group(fixture.group_id),
    ]
    .map(|audience| {
        let entry = NewEntry::new(audience, &serde_json::json!({"text": text}));
        (fixture.call(FOUNDER, |app, _| app.publish_entry(&entry))).log_id
    })
}

fn restart_offline(fixture: &mut Fixture) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    restart_node(fixture, FOUNDER);
}

#[test]
fn restored_copy_that_writes_offline_forks_no_log() {
    let (mut fixture, member) = create_fixture(1);
    let fixture = &mut fixture;
    publish_text(fixture, "first");
    let backup = copy_store(fixture, FOUNDER);
    publish_text(fixture, "second");
    restart_offline(fixture);
    replace_store(fixture, FOUNDER, backup);
    let log_ids = publish_text(fixture, "third");
    assert_eq!(publish_text(fixture, "fourth"), log_ids);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    for node in [FOUNDER, member] {
        fixture.wait_for_texts(node, &["first", "second", "third", "fourth"]);
    }
    for node in [FOUNDER, member, LEFT_RELAY] {
        let list = fixture.call(node, |app, _| app.list_forks(&PageRequest::default()));
        assert!(list.forks.is_empty());
    }
}

#[test]
fn device_that_syncs_before_it_writes_continues_its_logs() {
    for (has_mirror, has_sibling) in [(false, false), (true, false), (true, true)] {
        let (mut fixture, member) = create_fixture(2);
        let fixture = &mut fixture;
        if has_mirror {
            fixture.add_left_mirror();
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.network.disconnect(member, LEFT_RELAY);
        }
        if has_sibling {
            fixture.link_device(FOUNDER, LEFT_RELAY);
        }
        let member_id = fixture.get_user_id(member);
        let mut log_ids = BTreeSet::from([publish_text(fixture, "first")]);
        for _ in 0..3 {
            restart_offline(fixture);
            fixture.network.connect(FOUNDER, LEFT_RELAY);
            fixture.network.run_for(std::time::Duration::from_secs(3));
            fixture.call(FOUNDER, |app, _| app.follow_user(member_id, None));
            fixture.call(FOUNDER, |app, _| app.unfollow_user(member_id));
            log_ids.insert(publish_text(fixture, "later"));
        }
        assert_eq!(log_ids.len(), 1, "{has_mirror} {has_sibling}");
    }
}

#[test]
fn read_mark_waits_for_the_sync_instead_of_starting_a_generation() {
    let (mut fixture, member) = create_fixture(3);
    let fixture = &mut fixture;
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let log_ids = publish_text(fixture, "first");
    fixture.send_message(member, "unread");
    restart_offline(fixture);
    let count_unread_chats = |fixture: &mut Fixture| {
        let list = fixture.call(tablet, |app, _| app.list_unread(&PageRequest::default()));
        list.groups.len()
    };
    assert_eq!(count_unread_chats(fixture), 1);
    fixture.call(FOUNDER, App::mark_read);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_for_value(0, count_unread_chats);
    assert_eq!(publish_text(fixture, "second"), log_ids);
}

#[test]
fn primary_writes_its_root_only_after_a_sync() {
    let (mut fixture, _) = create_fixture(4);
    let fixture = &mut fixture;
    let tablet = fixture.link_device(FOUNDER, LEFT_RELAY);
    let device_id = fixture.call(tablet, |app, _| Ok(app.get_device_id()));
    restart_offline(fixture);
    let result = fixture.try_call(FOUNDER, |app, _| app.revoke_device(device_id));
    assert!(matches!(result, Err(Error::Refused(Reason::NotSynced, _))));
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(FOUNDER, |app, _| app.revoke_device(device_id));
}

#[test]
#[should_panic(expected = "the restored copy forked a log")]
fn restored_copy_that_syncs_with_an_outdated_relay_forks_no_log() {
    let (mut fixture, _) = create_fixture(1);
    let fixture = &mut fixture;
    publish_text(fixture, "first");
    fixture.network.connect(FOUNDER, RIGHT_RELAY);
    fixture.start_partition();
    fixture.network.disconnect(FOUNDER, RIGHT_RELAY);
    let backup = copy_store(fixture, FOUNDER);
    publish_text(fixture, "second");
    restart_offline(fixture);
    replace_store(fixture, FOUNDER, backup);
    fixture.network.connect(FOUNDER, RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let post = NewEntry::new(
        Audience::Public("posts".into()),
        &serde_json::json!({"text": "third"}),
    );
    fixture.call(FOUNDER, |app, _| app.publish_entry(&post));
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let list = fixture.call(LEFT_RELAY, |app, _| app.list_forks(&PageRequest::default()));
    assert!(list.forks.is_empty(), "the restored copy forked a log");
}
