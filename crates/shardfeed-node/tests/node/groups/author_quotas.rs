//! What a relay still takes from an author whose data it refuses.

use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, EntryQuery, NewEntry, PageRequest, StorageLimits};
use shardfeed_node::testing::NodeIndex;

use super::files::Visibility;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirrors::swap_online_device;
use crate::refusals::{count_author_bytes, publish_posts, set_limits};

fn list_post_ids(fixture: &mut Fixture, node: NodeIndex) -> Vec<shardfeed_core::Hash> {
    let list = fixture.call(node, |app, _| {
        app.list_entries(&EntryQuery::default(), &PageRequest::default())
    });
    list.entries.iter().map(|entry| entry.entry_id).collect()
}

#[test]
fn no_limit_refuses_the_deletion_of_a_stored_post() {
    let refusals: [fn(&mut StorageLimits); 3] = [
        |limits| limits.author_bytes_max = Some(1),
        |limits| limits.author_log_count_max = Some(1),
        |limits| limits.admitted_only = Some(true),
    ];
    for (index, refuse) in refusals.into_iter().enumerate() {
        // With seed 31, the founder misreads the relay's short summary.
        for (is_new_device, seed) in [(false, 1), (true, 1), (true, 31)] {
            let fixture = &mut Fixture::new(seed);
            let follower = fixture.add_follower(RIGHT_RELAY);
            publish_posts(&mut fixture.network, FOUNDER, 3, 10_000);
            fixture.wait_for_value(3, |fixture| list_post_ids(fixture, follower).len());
            let post_ids = list_post_ids(fixture, follower);
            fixture.network.disconnect(follower, RIGHT_RELAY);
            for relay in [LEFT_RELAY, RIGHT_RELAY] {
                set_limits(&mut fixture.network, relay, refuse);
            }
            let mut device = FOUNDER;
            if is_new_device {
                device = fixture.link_device(FOUNDER, FOUNDER);
                fixture.network.run_for(DELIVERY_TIMEOUT);
            }
            publish_posts(&mut fixture.network, device, 1, 100_000);
            for post_id in &post_ids[1..] {
                fixture.call(device, |app, _| app.delete_entry(*post_id));
            }
            fixture.network.run_for(DELIVERY_TIMEOUT);
            fixture.network.disconnect(FOUNDER, LEFT_RELAY);
            fixture.network.connect(follower, RIGHT_RELAY);
            fixture.network.run_for(DELIVERY_TIMEOUT);
            for node in [LEFT_RELAY, RIGHT_RELAY, follower] {
                let mut actual = list_post_ids(fixture, node);
                actual.retain(|post_id| post_ids.contains(post_id));
                assert_eq!(
                    actual,
                    post_ids[..1],
                    "{node:?}, refusal {index}, is_new_device {is_new_device}"
                );
            }
            let stored_bytes = count_author_bytes(&mut fixture.network, LEFT_RELAY, FOUNDER);
            assert_eq!(stored_bytes > 100_000, index == 1);
        }
    }
}

#[test]
fn mirror_takes_the_deletion_and_the_departure_of_a_member_at_its_quota() {
    for is_refused_before_join in [false, true] {
        let fixture = &mut Fixture::new(2);
        set_limits(&mut fixture.network, LEFT_RELAY, |limits| {
            limits.author_bytes_max = Some(300_000)
        });
        let reader = fixture.add_member(LEFT_RELAY);
        fixture.add_left_mirror();
        let departed_member = fixture.add_device(LEFT_RELAY, Default::default());
        if is_refused_before_join {
            publish_posts(&mut fixture.network, departed_member, 4, 100_000);
        }
        let invite = fixture.call_with_user(FOUNDER, App::invite_member, departed_member);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(departed_member, |app, _| app.join_group_by_code(&invite));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(reader, LEFT_RELAY);
        fixture.send_message(departed_member, "deleted");
        fixture.wait_for_texts(FOUNDER, &["deleted"]);
        publish_posts(&mut fixture.network, departed_member, 4, 100_000);
        fixture.network.run_for(DELIVERY_TIMEOUT);

        let entry_id = fixture.list_entries(departed_member)[0].entry_id;
        fixture.call(departed_member, |app, _| app.delete_entry(entry_id));
        fixture.call(departed_member, App::leave_group);
        fixture.wait_for_value(3, |fixture| fixture.list_user_ids(LEFT_RELAY).len());
        fixture.send_message(FOUNDER, "later");
        swap_online_device(fixture, FOUNDER, reader);
        fixture.wait_for_texts(reader, &["later"]);
    }
}

#[test]
fn evicted_author_is_stored_again_after_deleting_its_posts() {
    let fixture = &mut Fixture::new(3);
    let follower = fixture.add_follower(RIGHT_RELAY);
    publish_posts(&mut fixture.network, FOUNDER, 25, 100_000);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let nodes = [LEFT_RELAY, RIGHT_RELAY, follower];
    for node in nodes {
        super::file_budgets::set_budget(fixture, node, 2 << 20);
    }
    fixture.network.run_for(30 * DELIVERY_TIMEOUT);
    assert_eq!(nodes.map(|node| list_post_ids(fixture, node).len()), [0; 3]);
    for post_id in &list_post_ids(fixture, FOUNDER)[1..] {
        fixture.call(FOUNDER, |app, _| app.delete_entry(*post_id));
    }
    fixture.wait_for_value([1; 3], |fixture| {
        nodes.map(|node| list_post_ids(fixture, node).len())
    });
}

#[test]
fn deletion_applies_if_it_is_the_first_refused_write() {
    let fixture = &mut Fixture::new(4);
    let relays = [LEFT_RELAY, RIGHT_RELAY];
    publish_posts(&mut fixture.network, FOUNDER, 2, 100);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for relay in relays {
        set_limits(&mut fixture.network, relay, |limits| {
            limits.author_bytes_max = Some(1)
        });
    }
    let post_id = list_post_ids(fixture, FOUNDER)[0];
    fixture.call(FOUNDER, |app, _| app.delete_entry(post_id));
    fixture.network.run_for(std::time::Duration::from_secs(5));
    assert_eq!(
        relays.map(|node| list_post_ids(fixture, node).len()),
        [1; 2]
    );
}

#[test]
fn profile_stays_while_its_replacement_is_refused_and_not_deleted() {
    let fixture = &mut Fixture::new(5);
    let user_id = fixture.get_user_id(FOUNDER);
    let publish_profile = |fixture: &mut Fixture, name: &str| {
        let entry = NewEntry::new(
            Audience::Public("profile".into()),
            &serde_json::json!({"name": name}),
        );
        fixture
            .call(FOUNDER, |app, _| app.publish_entry(&entry))
            .entry_id
    };
    let sync_relay_name = |fixture: &mut Fixture| {
        super::file_damage::restart_node(fixture, FOUNDER);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture
            .call(LEFT_RELAY, |app, _| app.get_profile(user_id))
            .name
    };
    publish_profile(fixture, "first");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    set_limits(&mut fixture.network, LEFT_RELAY, |limits| {
        limits.author_bytes_max = Some(1)
    });
    let [_, entry_id] = ["second", "third"].map(|name| {
        let entry_id = publish_profile(fixture, name);
        assert_eq!(sync_relay_name(fixture).as_deref(), Some("first"));
        entry_id
    });
    fixture.call(FOUNDER, |app, _| app.delete_entry(entry_id));
    assert_eq!(sync_relay_name(fixture), None);
}

#[test]
fn author_that_was_evicted_with_files_is_restored_only_after_their_deletion() {
    let fixture = &mut Fixture::new(6);
    fixture.start_partition();
    for _ in 0..5 {
        let writer = fixture.add_device(LEFT_RELAY, Default::default());
        publish_posts(&mut fixture.network, writer, 14, 100_000);
    }
    publish_posts(&mut fixture.network, FOUNDER, 1, 100);
    let file = fixture.attach_file(FOUNDER, Visibility::Public, 4 << 20);
    fixture.wait_until_stored(FOUNDER, &file);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let count_sent_bytes =
        |fixture: &Fixture| fixture.network.get_engine(FOUNDER).get_traffic().bytes_sent;
    let initial_bytes = count_sent_bytes(fixture);
    super::file_budgets::set_budget(fixture, LEFT_RELAY, 10 << 20);
    fixture.network.run_for(5 * DELIVERY_TIMEOUT);
    let sent_bytes = count_sent_bytes(fixture) - initial_bytes;
    assert!(sent_bytes < 100_000, "sent_bytes is {sent_bytes}");
    let topic = shardfeed_core::Topic::User(fixture.get_user_id(FOUNDER));
    let is_evicted = |fixture: &mut Fixture| {
        fixture
            .network
            .get_store(LEFT_RELAY)
            .is_evicted(&topic)
            .unwrap()
    };
    assert!(is_evicted(fixture));
    fixture.call(FOUNDER, |app, _| app.delete_entry(file.entry_id));
    fixture.wait_for_value(false, is_evicted);
}

#[test]
fn refused_write_repeats_no_deletion_proof() {
    let fixture = &mut Fixture::new(7);
    fixture.start_partition();
    let posts = vec![
        NewEntry::new(
            Audience::Public("posts".into()),
            &serde_json::json!({"text": "post"})
        );
        200
    ];
    let published = fixture.call(FOUNDER, |app, _| app.publish_entries(&posts));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    set_limits(&mut fixture.network, LEFT_RELAY, |limits| {
        limits.author_bytes_max = Some(1)
    });
    for post in &published[2..] {
        fixture.call(FOUNDER, |app, _| app.delete_entry(post.entry_id));
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let count_link_bytes = |fixture: &Fixture| {
        let traffic = fixture.network.get_engine(FOUNDER).get_traffic();
        traffic.bytes_sent + traffic.bytes_received
    };
    let initial_bytes = count_link_bytes(fixture);
    publish_posts(&mut fixture.network, FOUNDER, 1, 100);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(FOUNDER, |app, _| app.delete_entry(published[1].entry_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(list_post_ids(fixture, LEFT_RELAY), [published[0].entry_id]);
    let link_bytes = count_link_bytes(fixture) - initial_bytes;
    assert!(link_bytes < 15_000, "link_bytes is {link_bytes}");
}
