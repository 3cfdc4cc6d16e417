//! Restored, rolled-back and wiped stores.

use rand::SeedableRng;
use shardfeed_core::SeededRng;
use shardfeed_core::replica::{ExcerptMode, LogRequest, Origin, Replica};
use shardfeed_core::tree::ShardIndex;
use shardfeed_node::app::feed::LogKind;
use shardfeed_node::engine::{Engine, PeerSource};
use shardfeed_node::testing::format_address;
use shardfeed_node::{Error, Event};
use shardfeed_store::{EntryFilter, EntryRange, Order};

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

/// Publishes "a", takes a snapshot, publishes and spreads "b", and returns the snapshot.
fn publish_around_snapshot(fixture: &mut Fixture) -> shardfeed_store::Store {
    fixture.publish_post(PRIMARY, "a");
    let snapshot = fixture.copy_store(PRIMARY);
    fixture.publish_post(PRIMARY, "b");
    fixture.run_sync();
    snapshot
}

#[test]
fn detected_restore_forks_neither_the_logs_nor_the_root() {
    let mut fixture = Fixture::new(1);
    let mut snapshot = publish_around_snapshot(&mut fixture);
    fixture.link_keys(PRIMARY, 1).unwrap();
    fixture.run_sync();
    snapshot
        .renew_incarnation(&mut SeededRng::seed_from_u64(1))
        .unwrap();
    snapshot.commit().unwrap();
    fixture.replace_store(PRIMARY, snapshot);
    fixture.publish_post(PRIMARY, "c");
    assert!(matches!(
        fixture.link_keys(PRIMARY, 2),
        Err(Error::Refused(shardfeed_node::Reason::NotSynced, _))
    ));
    fixture.run_sync();
    fixture.link_keys(PRIMARY, 2).unwrap();
    fixture.run_sync();
    fixture.assert_view(&[PRIMARY, FOLLOWER], &["a", "b", "c"], &[]);
}

#[test]
fn own_log_with_an_excerpt_is_not_extended() {
    let mut fixture = Fixture::new(1);
    let mut snapshot = publish_around_snapshot(&mut fixture);
    let texts = Vec::from_iter((0..50).map(|index| format!("c{index:02}")));
    for text in &texts {
        fixture.publish_post(PRIMARY, text);
    }
    fixture.run_sync();
    let page = snapshot.list_entries(
        &EntryFilter::default(),
        EntryRange::new(Order::NewestFirst, 1),
    );
    let log = page.unwrap().items.remove(0).log;
    let request = LogRequest {
        log_id: log.head.log_id,
        remote_sequence: Some(1),
    };
    let (subscription, relay) = (log.topic.into(), fixture.network.get_store(RELAY));
    let mut export = relay
        .start_export(&subscription, vec![request], false)
        .unwrap();
    export.excerpts.add_logs(1, ExcerptMode::WithoutPrefix);
    let batch = relay
        .export_batch(&mut export, usize::MAX)
        .unwrap()
        .unwrap();
    snapshot
        .import_batch(&subscription, &batch, Origin::Bundle)
        .unwrap();
    snapshot.commit().unwrap();
    assert!(snapshot.has_excerpt(&log).unwrap());

    fixture.replace_store(PRIMARY, snapshot);
    fixture.publish_post(PRIMARY, "d");
    fixture.run_sync();
    let expected = ["a", "b"]
        .into_iter()
        .chain(texts.iter().map(String::as_str))
        .chain(["d"]);
    fixture.assert_view(&[PRIMARY, FOLLOWER], &Vec::from_iter(expected), &[]);
}

#[test]
fn own_entry_from_a_peer_protects_the_other_logs() {
    let mut fixture = Fixture::new(2);
    fixture.publish_text(PRIMARY, "notes", "note 1").unwrap();
    let snapshot = publish_around_snapshot(&mut fixture);
    for node in [PRIMARY, FOLLOWER] {
        fixture.network.disconnect(node, RELAY);
    }
    fixture.publish_text(PRIMARY, "notes", "note 2").unwrap();
    fixture.connect_and_sync(FOLLOWER, PRIMARY);
    fixture.network.disconnect(FOLLOWER, PRIMARY);

    fixture.replace_store(PRIMARY, snapshot);
    fixture.connect_and_sync(PRIMARY, RELAY);
    fixture.publish_text(PRIMARY, "notes", "note 3").unwrap();
    fixture.connect_and_sync(FOLLOWER, RELAY);
    fixture.assert_view(
        &[PRIMARY, FOLLOWER],
        &["a", "b", "note 1", "note 2", "note 3"],
        &[],
    );
}

#[test]
fn leaf_forks_of_any_shape_are_flagged_and_the_author_continues() {
    let shapes: [&[&[&str]]; 3] = [&[&["x"]], &[&["x", "y", "z"]], &[&["x"], &["y"]]];
    for branches in shapes {
        let mut fixture = Fixture::new(3);
        let snapshot = publish_around_snapshot(&mut fixture);
        for branch in branches {
            fixture.replace_store(PRIMARY, snapshot.copy_to_memory().unwrap());
            branch
                .iter()
                .for_each(|text| fixture.publish_post(PRIMARY, text));
            fixture.run_sync();
        }
        assert!(
            fixture
                .network
                .take_events(PRIMARY)
                .iter()
                .any(|event| matches!(event, Event::Fork { .. }))
        );
        fixture.publish_post(PRIMARY, "continued");
        fixture.run_sync();
        fixture.assert_view(
            &[PRIMARY, RELAY, FOLLOWER],
            &["a", "continued"],
            &[LogKind::Public],
        );
    }
}

#[test]
fn shard_fork_is_flagged_and_loses_no_entry() {
    let mut fixture = Fixture::new(4);
    let user_id = fixture.call(PRIMARY, |app| Ok(app.get_user_id()));
    let purposes = (0..)
        .map(|index| format!("purpose-{index}"))
        .filter(|purpose| u8::from(ShardIndex::for_purpose(&user_id, purpose)) == 0);
    let mut snapshot = Some(fixture.copy_store(PRIMARY));
    for (purpose, text) in purposes.zip(["a", "b", "continued"]) {
        fixture.publish_text(PRIMARY, &purpose, text).unwrap();
        fixture.run_sync();
        if let Some(snapshot) = snapshot.take() {
            fixture.replace_store(PRIMARY, snapshot);
        }
    }
    fixture.assert_view(
        &[PRIMARY, RELAY, FOLLOWER],
        &["a", "b", "continued"],
        &[LogKind::Shard],
    );
}

#[test]
fn wiped_or_rolled_back_node_refills_whichever_side_dials() {
    for (node, is_wiped) in [
        (RELAY, true),
        (RELAY, false),
        (FOLLOWER, false),
        (PRIMARY, false),
    ] {
        for relay_dials in [false, true] {
            let mut fixture = Fixture::new(5);
            for device in [PRIMARY, FOLLOWER].into_iter().filter(|_| relay_dials) {
                fixture.network.disconnect(device, RELAY);
                fixture.network.connect(RELAY, device);
            }
            fixture.publish_post(PRIMARY, "a");
            fixture.run_sync();
            let store = if is_wiped {
                fixture.network.create_store()
            } else {
                fixture.copy_store(node)
            };
            fixture.publish_post(PRIMARY, "b");
            fixture.run_sync();
            fixture.replace_store(node, store);
            fixture.run_sync();
            // A wiped relay has a new key, which a device that dials it must accept.
            if is_wiped && !relay_dials {
                fixture.assert_view(&[node], &[], &[]);
                let address = format_address(RELAY).parse().unwrap();
                let accept_key = |engine: &mut Engine| engine.add_peer(address, PeerSource::Saved);
                fixture.network.call_engine(PRIMARY, accept_key).unwrap();
                fixture.run_sync();
            }
            fixture.assert_view(&[node], &["a", "b"], &[]);
        }
    }
}

#[test]
fn restored_primary_links_devices_if_no_reachable_peer_holds_its_root() {
    let mut fixture = Fixture::new(9);
    fixture.network.disconnect(PRIMARY, RELAY);
    let mut backup = fixture.copy_store(PRIMARY);
    backup
        .renew_incarnation(&mut SeededRng::seed_from_u64(1))
        .unwrap();
    fixture.replace_store(PRIMARY, backup);
    (0..3).for_each(|_| fixture.run_sync());
    assert!(fixture.link_keys(PRIMARY, 1).is_err());
    let stranger = fixture.network.add_device();
    fixture.network.connect(PRIMARY, stranger);
    (0..3).for_each(|_| fixture.run_sync());
    fixture.link_keys(PRIMARY, 1).unwrap();
}

#[test]
fn restored_device_keeps_its_receipts_when_another_device_writes() {
    use shardfeed_node::app::feed::{PageRequest, TimelineQuery};

    for is_writer_a_copy in [false, true] {
        let mut fixture = Fixture::new(20);
        let group_id = fixture.create_group(PRIMARY, &[FOLLOWER]);
        fixture.send_message(PRIMARY, group_id, "first");
        let laptop = fixture.pair_device();
        let backup = fixture.create_backup(PRIMARY);
        let restored = [PRIMARY, laptop][usize::from(is_writer_a_copy)];
        let writer = [laptop, PRIMARY][usize::from(is_writer_a_copy)];
        fixture.replace_store(restored, backup);
        fixture.run_sync();
        for message_count in 2..8 {
            fixture.send_message(writer, group_id, "next");
            let timeout_s = if is_writer_a_copy { 30 } else { 1 };
            (fixture.network).run_for(std::time::Duration::from_secs(timeout_s));
            let query = TimelineQuery {
                group_id: Some(group_id),
                ..TimelineQuery::default()
            };
            let timeline = fixture.call(restored, |app| {
                app.list_timeline(&query, &PageRequest::default())
            });
            let marked = timeline.entries.iter().filter(|item| item.stored_elsewhere);
            assert_eq!(marked.count(), message_count);
        }
    }
}
