//! What a relay still takes from an author whose data it refuses.

use shardfeed_node::App;
use shardfeed_node::app::feed::{EntryQuery, PageRequest, StorageLimits};
use shardfeed_node::testing::NodeIndex;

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
        for is_new_device in [false, true] {
            let fixture = &mut Fixture::new(1);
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
        let leaver = fixture.add_device(LEFT_RELAY, Default::default());
        if is_refused_before_join {
            publish_posts(&mut fixture.network, leaver, 4, 100_000);
        }
        let invite = fixture.call_with_user(FOUNDER, App::invite_member, leaver);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(leaver, |app, _| app.join_group_by_code(&invite));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(reader, LEFT_RELAY);
        fixture.send_message(leaver, "deleted");
        fixture.wait_for_texts(FOUNDER, &["deleted"]);
        publish_posts(&mut fixture.network, leaver, 4, 100_000);
        fixture.network.run_for(DELIVERY_TIMEOUT);

        let entry_id = fixture.list_entries(leaver)[0].entry_id;
        fixture.call(leaver, |app, _| app.delete_entry(entry_id));
        fixture.call(leaver, App::leave_group);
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
