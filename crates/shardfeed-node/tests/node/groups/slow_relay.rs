//! A relay whose store is busy.

use std::time::Duration;

use rand::SeedableRng;
use serde_json::json;
use shardfeed_core::SeededRng;
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest, TimelineQuery};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::declare_table;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirrors::create_mirrored_group;

#[test]
fn a_group_message_passes_a_post_that_waits_for_the_store() {
    let store_delay = Duration::from_secs(10);
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let initial_count = fixture.network.get_store(LEFT_RELAY).count_entries();

    fixture.network.set_store_delay(LEFT_RELAY, store_delay);
    let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "stored"}));
    fixture.call(FOUNDER, |app, _| app.publish_entry(&post));
    fixture.send_message(FOUNDER, "forwarded");
    fixture.network.run_for(Duration::from_secs(1));
    assert!(fixture.list_texts(member).contains("forwarded"));
    assert_eq!(
        fixture.network.get_store(LEFT_RELAY).count_entries(),
        initial_count
    );

    fixture.network.run_for(store_delay);
    assert_eq!(
        fixture.network.get_store(LEFT_RELAY).count_entries(),
        initial_count + 1
    );
}

#[test]
fn a_mirror_forwards_during_its_commit_and_confirms_only_after_it() {
    let store_delay = Duration::from_secs(10);
    let fixture = &mut Fixture::new(3);
    create_mirrored_group(fixture, &[RIGHT_RELAY]);
    let mirrored_group_id = fixture.group_id;
    create_mirrored_group(fixture, &[]);
    let member = fixture.add_member(RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let unmirrored_group_id = std::mem::replace(&mut fixture.group_id, mirrored_group_id);
    let is_confirmed = |fixture: &mut Fixture| {
        let query = TimelineQuery {
            group_id: Some(mirrored_group_id),
            ..TimelineQuery::default()
        };
        let page = PageRequest::default();
        let timeline = fixture.call(FOUNDER, |app, _| app.list_timeline(&query, &page));
        (timeline.entries.iter()).all(|entry| entry.stored_elsewhere)
    };
    assert!(is_confirmed(fixture));

    fixture.network.set_store_delay(RIGHT_RELAY, store_delay);
    fixture.send_message(FOUNDER, "stored");
    fixture.network.run_for(Duration::from_secs(1));
    let relay = fixture.network.get_engine(RIGHT_RELAY);
    assert!(relay.has_uncommitted_writes());
    fixture.group_id = unmirrored_group_id;
    fixture.send_message(FOUNDER, "forwarded");
    fixture.network.run_for(Duration::from_secs(1));
    assert!(fixture.list_texts(member).contains("forwarded"));
    fixture
        .network
        .run_for(store_delay - Duration::from_secs(3));
    assert!(!is_confirmed(fixture));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(is_confirmed(fixture));
}

#[test]
fn a_pull_waits_for_no_commit() {
    let fixture = &mut Fixture::new(4);
    let follower = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(follower, |app, _, id| app.follow_user(id, None), FOUNDER);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(follower, LEFT_RELAY);
    let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "stored"}));
    fixture.call(FOUNDER, |app, _| app.publish_entry(&post));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let initial_count = fixture.network.get_store(follower).count_entries();

    (fixture.network).set_store_delay(LEFT_RELAY, Duration::from_secs(10));
    fixture.network.connect(follower, LEFT_RELAY);
    fixture.network.run_for(Duration::from_secs(2));
    assert!(fixture.network.get_store(follower).count_entries() > initial_count);
}

#[test]
fn only_authors_audit_a_restored_mirror_at_once_through_a_congested_relay() {
    let fixture = &mut Fixture::new(2);
    create_mirrored_group(fixture, &[RIGHT_RELAY]);
    let reader = fixture.add_member(LEFT_RELAY);
    let posters = [LEFT_RELAY; 70].map(|relay| fixture.add_device(relay, IdentitySource::NewUser));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let interval = Duration::from_secs(2);
    fixture.network.set_store_delay(LEFT_RELAY, interval);
    let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "load"}));
    // Returns whether the founder and the reader have opened a service circuit meanwhile.
    let run_under_load = |fixture: &mut Fixture, duration_s: u64| {
        let count_circuits = |fixture: &Fixture, node| {
            let traffic = fixture.network.get_engine(node).get_traffic();
            traffic.service_circuit_count
        };
        let initial_counts = [FOUNDER, reader].map(|node| (node, count_circuits(fixture, node)));
        for _ in 0..duration_s / interval.as_secs() {
            for poster in posters {
                fixture.call(poster, |app, _| app.publish_entry(&post));
            }
            fixture.network.run_for(interval);
        }
        initial_counts.map(|(node, count)| count_circuits(fixture, node) > count)
    };
    run_under_load(fixture, 10);
    let mut store = fixture.network.stop_node(RIGHT_RELAY);
    (store.renew_incarnation(&mut SeededRng::seed_from_u64(1))).unwrap();
    store.commit().unwrap();
    fixture.network.start_node(RIGHT_RELAY, store).unwrap();
    assert_eq!(run_under_load(fixture, 40), [false, false]);
    fixture.send_message(FOUNDER, "needs the mirror");
    assert_eq!(run_under_load(fixture, 20), [true, false]);
    assert!(run_under_load(fixture, 150)[1]);
}

#[test]
fn a_read_does_not_fail_with_the_deferred_commit_of_an_import_on_a_full_disk() {
    let mut fixture = Fixture::new(6);
    let store = fixture.network.get_store(RIGHT_RELAY);
    // Like an import whose commit the relay has left to its next step. The disk has room again by then.
    store.set_size_limit(Some(0)).unwrap();
    let table = declare_table::<(), Vec<u8>>("volatile/disk probe");
    store.put_row(table, &(), &vec![0; 1 << 20]).unwrap_err();
    store.set_size_limit(None).unwrap();
    assert!(store.has_failed_statement() && !store.is_disk_nearly_full());
    fixture.call(RIGHT_RELAY, |app, _| app.list_groups());
}
