//! Which pushes a mirror hands to its host. Nothing is posted.

use std::time::Duration;

use serde_json::json;
use shardfeed_node::App;
use shardfeed_node::app::alerts::PushSubscription;
use shardfeed_node::testing::NodeIndex;

use super::alerts::publish_content;
use super::chat_settings::set_muted;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

const ORIGIN: &str = "https://push.test";

fn restart_node(fixture: &mut Fixture, node: NodeIndex) {
    let store = fixture.network.stop_node(node);
    fixture.network.start_node(node, store).unwrap();
}

fn subscribe_device(fixture: &mut Fixture, node: NodeIndex, origin: Option<&str>) {
    let subscription = origin.map(|origin| PushSubscription {
        endpoint: format!("{origin}/device"),
        private_key: "A".repeat(43),
        public_key: "A".repeat(87),
    });
    fixture.call(node, |app, _| app.set_push_subscription(subscription));
}

fn count_covered_chats(fixture: &mut Fixture, node: NodeIndex) -> u64 {
    fixture
        .call(node, |app, _| app.get_push_status())
        .covered_chat_count
}

/// Returns a group that the left relay mirrors, and a member that has subscribed through the other relay.
fn create_fixture(seed: u64) -> (Fixture, NodeIndex) {
    let mut fixture = Fixture::new(seed);
    fixture.network.get_config_mut(LEFT_RELAY).app.push_origins = vec![ORIGIN.into()];
    restart_node(&mut fixture, LEFT_RELAY);
    let phone = fixture.add_member(RIGHT_RELAY);
    fixture.call_with_user(FOUNDER, App::add_mirror, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    subscribe_device(&mut fixture, phone, Some(ORIGIN));
    fixture.wait_for_value(1, |fixture| count_covered_chats(fixture, phone));
    (fixture, phone)
}

/// Answers each push within `duration_s` with `status`, and returns their number.
fn answer_pushes(fixture: &mut Fixture, duration_s: u32, status: Option<u16>) -> usize {
    let mut push_count = 0;
    for _ in 0..duration_s {
        fixture.network.run_for(Duration::from_secs(1));
        for request in fixture.call(LEFT_RELAY, |app, _| app.take_due_pushes(8)) {
            assert_eq!(request.subscription.parse_origin(), Some(ORIGIN));
            fixture.call(LEFT_RELAY, |app, _| app.finish_push(&request, status));
            push_count += 1;
        }
    }
    push_count
}

fn count_pushes(fixture: &mut Fixture) -> usize {
    answer_pushes(fixture, 150, Some(201))
}

fn count_message_pushes(fixture: &mut Fixture) -> usize {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(FOUNDER, "message");
    count_pushes(fixture)
}

#[test]
fn first_message_is_pushed_at_once_and_the_rest_of_a_minute_together() {
    let (mut fixture, phone) = create_fixture(1);
    fixture.network.stop_node(phone);
    restart_node(&mut fixture, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let counts = [0; 5].map(|_| {
        fixture.send_message(FOUNDER, "message");
        answer_pushes(&mut fixture, 3, Some(201))
    });
    assert_eq!((counts, count_pushes(&mut fixture)), ([1, 0, 0, 0, 0], 1));
}

#[test]
fn own_and_control_entries_are_not_pushed() {
    let (mut fixture, phone) = create_fixture(2);
    let entry_id = publish_content(&mut fixture, FOUNDER, json!({"text": "message"}));
    assert_eq!(count_pushes(&mut fixture), 1);
    let laptop = fixture.link_device(phone, RIGHT_RELAY);
    fixture.send_message(laptop, "own");
    fixture.call(FOUNDER, |app, _| app.delete_entry(entry_id));
    super::chats::set_name(&mut fixture, FOUNDER, "Mei");
    fixture.add_member(LEFT_RELAY);
    assert_eq!(count_pushes(&mut fixture), 0);
}

#[test]
fn mute_on_another_device_stops_the_pushes_until_it_is_reversed() {
    let (mut fixture, phone) = create_fixture(3);
    let laptop = fixture.link_device(phone, RIGHT_RELAY);
    for (is_muted, expected) in [(true, 0), (false, 1)] {
        set_muted(&mut fixture, laptop, is_muted);
        assert_eq!(count_message_pushes(&mut fixture), expected);
    }
}

#[test]
fn cancellation_made_offline_reaches_the_mirror_after_a_restart() {
    let (mut fixture, phone) = create_fixture(4);
    fixture.network.disconnect(phone, RIGHT_RELAY);
    subscribe_device(&mut fixture, phone, None);
    restart_node(&mut fixture, phone);
    fixture.network.connect(phone, RIGHT_RELAY);
    assert_eq!(count_message_pushes(&mut fixture), 0);
}

#[test]
fn unlisted_service_is_refused_and_the_device_knows() {
    let (mut fixture, phone) = create_fixture(5);
    subscribe_device(&mut fixture, phone, Some("https://other.test"));
    assert_eq!(count_message_pushes(&mut fixture), 0);
    let status = fixture.call(phone, |app, _| app.get_push_status());
    assert_eq!((status.chat_count, status.covered_chat_count), (1, 0));
}

#[test]
fn device_registers_again_when_its_mirror_restarts_with_other_push_origins() {
    let (mut fixture, phone) = create_fixture(8);
    for (origins, expected_count) in [(vec![], 0), (vec![ORIGIN.to_owned()], 1)] {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.get_config_mut(LEFT_RELAY).app.push_origins = origins;
        restart_node(&mut fixture, LEFT_RELAY);
        fixture.wait_for_value(expected_count, |fixture| {
            count_covered_chats(fixture, phone)
        });
    }
    assert_eq!(count_message_pushes(&mut fixture), 1);
}

#[test]
fn excluded_member_and_revoked_device_get_no_push() {
    let (mut fixture, phone) = create_fixture(6);
    let stolen = fixture.link_device(FOUNDER, RIGHT_RELAY);
    let (writer, stolen_id) = (
        fixture.add_member(LEFT_RELAY),
        fixture.call(stolen, |app, _| Ok(app.get_device_id())),
    );
    subscribe_device(&mut fixture, stolen, Some(ORIGIN));
    fixture.wait_for_value(1, |fixture| count_covered_chats(fixture, stolen));
    let user_id = fixture.get_user_id(phone);
    for node in [phone, stolen] {
        fixture.network.stop_node(node);
    }
    fixture.send_message(writer, "before");
    assert_eq!(count_pushes(&mut fixture), 2);
    fixture.call(FOUNDER, |app, group_id| {
        app.exclude_member(group_id, user_id)
    });
    fixture.call(FOUNDER, |app, _| app.revoke_device(stolen_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(writer, "after");
    assert_eq!(count_pushes(&mut fixture), 0);
}

#[test]
fn failed_push_is_tried_five_times_and_an_expired_subscription_is_deleted() {
    let (mut fixture, _) = create_fixture(7);
    fixture.send_message(FOUNDER, "first");
    assert_eq!(answer_pushes(&mut fixture, 600, None), 5);
    fixture.send_message(FOUNDER, "second");
    assert_eq!(answer_pushes(&mut fixture, 150, Some(410)), 1);
    assert_eq!(count_message_pushes(&mut fixture), 0);
}
