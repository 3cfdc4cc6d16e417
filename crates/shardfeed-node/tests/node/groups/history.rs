//! Joining a group with a long history.

use std::time::Duration;

use serde_json::json;
use shardfeed_node::App;
use shardfeed_node::app::feed::{
    Audience, NewEntry, PageRequest, StorageLimits, Timeline, TimelineQuery,
};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::chats::set_name;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, read_text};
use super::new_device::SLOW_PATH;
use super::settings::restrict_posting;

/// Makes `author` write the messages `0..message_count`, each of 200 bytes.
fn write_history(fixture: &mut Fixture, author: NodeIndex, message_count: usize) {
    for start in (0..message_count).step_by(500) {
        fixture.call(author, |app, group_id| {
            let create_entry = |index| {
                NewEntry::new(
                    Audience::Group(group_id),
                    &json!({"text": format!("{index:<200}")}),
                )
            };
            app.publish_entries(&Vec::from_iter((start..start + 500).map(create_entry)))
        });
        fixture.network.run_for(Duration::from_millis(100));
    }
}

fn read_page(
    fixture: &mut Fixture,
    node: NodeIndex,
    limit: usize,
    after: Option<String>,
) -> Timeline {
    fixture.call(node, |app, group_id| {
        let query = TimelineQuery {
            group_id: Some(group_id),
            include_excerpts: true,
            ..TimelineQuery::default()
        };
        app.list_timeline(
            &query,
            &PageRequest {
                limit: Some(limit),
                after,
            },
        )
    })
}

/// Returns the time until the newest message on `node` starts with `text`.
fn measure_delay(fixture: &mut Fixture, node: NodeIndex, text: &str) -> Duration {
    let start = fixture.network.get_elapsed_time();
    while !(read_page(fixture, node, 1, None).entries.iter())
        .any(|item| read_text(&item.entry).starts_with(text))
    {
        assert!(fixture.network.get_elapsed_time() - start < DELIVERY_TIMEOUT);
        fixture.network.run_for(Duration::from_millis(100));
    }
    fixture.network.get_elapsed_time() - start
}

/// Pages back to the oldest message, and returns its index after checking that none is missing.
fn scroll_back(fixture: &mut Fixture, node: NodeIndex, message_count: usize) -> (usize, bool) {
    let (mut expected, mut after) = (message_count, None);
    loop {
        let page = read_page(fixture, node, 1_000, after);
        for item in &page.entries {
            expected -= 1;
            assert_eq!(read_text(&item.entry).trim(), expected.to_string());
        }
        after = page.next;
        if after.is_none() {
            return (expected, page.lacks_history);
        }
    }
}

fn add_slow_joiner(fixture: &mut Fixture) -> NodeIndex {
    let joiner = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture.call_with_user(FOUNDER, App::invite_member, joiner);
    fixture
        .network
        .set_conditions(joiner, LEFT_RELAY, SLOW_PATH);
    fixture
        .network
        .set_conditions(LEFT_RELAY, joiner, SLOW_PATH);
    fixture.accept_invitation(joiner);
    joiner
}

#[test]
fn joiner_gets_the_newest_and_live_messages_before_the_history() {
    let mut fixture = Fixture::new(1);
    write_history(&mut fixture, FOUNDER, 10_000);
    let joiner = add_slow_joiner(&mut fixture);
    assert!(measure_delay(&mut fixture, joiner, "9999") < Duration::from_secs(3));
    fixture.send_message(FOUNDER, "10000");
    assert!(measure_delay(&mut fixture, joiner, "10000") < Duration::from_secs(3));
    let page = read_page(&mut fixture, joiner, 50, None);
    assert!(page.lacks_history && page.entries[0].entry.is_excerpt);
    assert!(fixture.count_ciphertexts(joiner) < 5_000);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(scroll_back(&mut fixture, joiner, 10_001), (0, false));
}

#[test]
fn excerpt_that_was_read_stays_read_and_precedes_a_reply_from_a_slow_clock() {
    let mut fixture = Fixture::new(1);
    write_history(&mut fixture, FOUNDER, 5_000);
    let joiner = add_slow_joiner(&mut fixture);
    measure_delay(&mut fixture, joiner, "4999");
    assert!(
        read_page(&mut fixture, joiner, 1, None).entries[0]
            .entry
            .is_excerpt
    );
    fixture.call(joiner, App::mark_read);
    fixture.network.set_wall_clock(joiner, 0);
    fixture.send_message(joiner, "5000");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(scroll_back(&mut fixture, joiner, 5_001), (0, false));
    let unread = fixture.call(joiner, |app, _| app.list_unread(&PageRequest::default()));
    assert_eq!(unread.groups, []);
}

#[test]
fn moderation_and_exclusion_hide_an_excerpt() {
    let actions: [fn(&mut Fixture, NodeIndex); 3] = [
        |fixture, member| fixture.call_with_user(FOUNDER, App::exclude_member, member),
        |fixture, _| restrict_posting(fixture, true),
        |fixture, member| {
            let user_id = fixture.get_user_id(member);
            fixture.call(FOUNDER, |app, group_id| {
                app.set_author_hidden(group_id, user_id, true)
            })
        },
    ];
    for action in actions {
        let mut fixture = Fixture::new(1);
        let member = fixture.add_member(LEFT_RELAY);
        write_history(&mut fixture, member, 10_000);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let joiner = add_slow_joiner(&mut fixture);
        measure_delay(&mut fixture, joiner, "9999");
        action(&mut fixture, member);
        fixture.wait_for_value(false, |fixture| {
            let page = read_page(fixture, joiner, 1, None);
            page.entries.iter().any(|item| item.entry.is_excerpt)
        });
        assert!(fixture.count_ciphertexts(joiner) < 10_000);
    }
}

#[test]
fn joiner_learns_the_first_name_at_once_and_a_later_one_with_the_history() {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    let entry = NewEntry::new(
        Audience::Group(fixture.group_id),
        &json!({"text": "x".repeat(1_000)}),
    );
    for name in ["first", "second"] {
        set_name(&mut fixture, member, name);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.call(member, |app, _| {
            app.publish_entries(&vec![entry.clone(); 1_000])
        });
    }
    let joiner = add_slow_joiner(&mut fixture);
    measure_delay(&mut fixture, joiner, "x");
    for expected in ["first", "second"] {
        let page = read_page(&mut fixture, joiner, 1, None);
        assert_eq!(page.entries[0].author_name.as_deref(), Some(expected));
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
}

#[test]
fn a_budget_evicts_no_message() {
    let mut fixture = Fixture::new(1);
    let member = fixture.add_member(LEFT_RELAY);
    let limits = StorageLimits {
        store_bytes_max: Some(200_000),
        ..StorageLimits::default()
    };
    fixture.call(member, |app, _| app.set_storage_limits(limits));
    write_history(&mut fixture, FOUNDER, 2_000);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.count_ciphertexts(member), 2_000);
}
