//! The order in which a new device fetches history over a slow link.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{Topic, UserId};
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::{Engine, MessageFilter};
use shardfeed_node::testing::{NodeIndex, PathConditions};
use shardfeed_store::LogKind;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

pub(super) const SLOW_PATH: PathConditions = PathConditions {
    delay: Duration::from_millis(50),
    jitter: Duration::from_millis(1),
    bytes_per_second: 125_000,
};

/// Publishes entries of about 1 kB one at a time, so that the relay stores each with a signature.
pub(super) fn publish_entries(
    fixture: &mut Fixture,
    node: NodeIndex,
    audience: Audience,
    entry_count: u64,
) {
    let entry = NewEntry::new(audience, &json!({"text": "x".repeat(1_000)}));
    for _ in 0..entry_count {
        fixture.call(node, |app, _| app.publish_entry(&entry));
        fixture.network.run_for(Duration::from_millis(20));
    }
}

fn add_followed_author(fixture: &mut Fixture) -> NodeIndex {
    let author = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let follow_user = |app: &mut App, _, user_id| app.follow_user(user_id, None);
    fixture.call_with_user(FOUNDER, follow_user, author);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    author
}

pub(super) fn link_slow_device(fixture: &mut Fixture) -> NodeIndex {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let code = fixture.call(FOUNDER, |app, _| app.create_link_code());
    let device = fixture.add_device(LEFT_RELAY, IdentitySource::Link(code));
    for node in [FOUNDER, device] {
        fixture.network.set_conditions(node, LEFT_RELAY, SLOW_PATH);
    }
    device
}

fn set_founder_filter(fixture: &mut Fixture, filter: Option<MessageFilter>) {
    let set_filter = |engine: &mut Engine| {
        engine.set_message_filter(filter);
        Ok(())
    };
    fixture.network.call_engine(FOUNDER, set_filter).unwrap();
}

fn count_entries(fixture: &mut Fixture, node: NodeIndex, topic: Topic) -> u64 {
    fixture
        .network
        .get_store(node)
        .count_topic_entries(&topic)
        .unwrap()
}

#[test]
fn the_newest_log_precedes_older_logs_of_other_users() {
    let mut fixture = Fixture::new(1);
    let [older, newer] = [(); 2].map(|()| {
        let author = add_followed_author(&mut fixture);
        publish_entries(&mut fixture, author, Audience::Public("posts".into()), 300);
        Topic::User(fixture.get_user_id(author))
    });
    let device = link_slow_device(&mut fixture);
    fixture.wait_for_value(300, |fixture| count_entries(fixture, device, newer));
    let older_count = count_entries(&mut fixture, device, older);
    assert!(older_count < 50, "{older_count} older entries");
    fixture.wait_for_value(300, |fixture| count_entries(fixture, device, older));
}

#[test]
fn a_new_device_reads_its_group_without_repair_delays() {
    let mut fixture = Fixture::new(1);
    fixture.send_message(FOUNDER, "recent");
    let device = link_slow_device(&mut fixture);
    fixture.network.run_for(Duration::from_millis(4_500));
    assert_eq!(fixture.count_ciphertexts(device), 1);
}

#[test]
fn a_group_does_not_wait_for_the_own_public_history() {
    let mut fixture = Fixture::new(1);
    publish_entries(
        &mut fixture,
        FOUNDER,
        Audience::Public("posts".into()),
        4_000,
    );
    fixture.send_message(FOUNDER, "recent");
    let own_topic = Topic::User(fixture.get_user_id(FOUNDER));
    let device = link_slow_device(&mut fixture);
    fixture.wait_for_value(1, |fixture| fixture.count_ciphertexts(device));
    let own_count = count_entries(&mut fixture, device, own_topic);
    assert!(own_count < 1_000, "{own_count} own entries");
}

#[test]
fn a_link_with_a_large_keyring_entry_does_not_wait_for_the_own_public_history() {
    let mut fixture = Fixture::new(1);
    for index in 0..1_000_u32 {
        let user_id = UserId(compute_hash("followed user", &[&index.to_le_bytes()]).0);
        fixture.call(FOUNDER, |app, _| app.follow_user(user_id, None));
    }
    let audience = Audience::Public("posts".into());
    publish_entries(&mut fixture, FOUNDER, audience, 2_000);
    let own_topic = Topic::User(fixture.get_user_id(FOUNDER));
    let device = link_slow_device(&mut fixture);
    fixture.wait_for_value(true, |fixture| {
        fixture.call(device, |app, _| Ok(app.is_device_linked()))
    });
    let own_count = count_entries(&mut fixture, device, own_topic);
    assert!(own_count < 1_000, "{own_count} own entries");
}

#[test]
fn older_public_logs_yield_to_a_group() {
    let mut fixture = Fixture::new(1);
    let author = add_followed_author(&mut fixture);
    publish_entries(
        &mut fixture,
        author,
        Audience::Public("posts".into()),
        2_000,
    );
    for index in 0..20 {
        publish_entries(&mut fixture, author, Audience::Public(index.to_string()), 5);
    }
    let (public, group_id) = (Topic::User(fixture.get_user_id(author)), fixture.group_id);
    publish_entries(&mut fixture, FOUNDER, Audience::Group(group_id), 900);
    let device = link_slow_device(&mut fixture);
    fixture.wait_for_value(true, |fixture| fixture.count_ciphertexts(device) > 0);
    let initial_count = count_entries(&mut fixture, device, public);
    fixture.wait_for_value(900, |fixture| fixture.count_ciphertexts(device));
    let public_count = count_entries(&mut fixture, device, public) - initial_count;
    assert!(public_count < 300, "{public_count} public entries");
    fixture.wait_for_value(2_100, |fixture| count_entries(fixture, device, public));
}

#[test]
fn a_lost_multicast_does_not_wait_for_all_history() {
    let mut fixture = Fixture::new(1);
    let (member, audience) = (
        fixture.add_member(LEFT_RELAY),
        Audience::Group(fixture.group_id),
    );
    publish_entries(&mut fixture, member, audience.clone(), 4_000);
    publish_entries(&mut fixture, FOUNDER, audience, 1);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.stop_node(member);
    let device = link_slow_device(&mut fixture);
    fixture.wait_for_value(true, |fixture| fixture.count_ciphertexts(device) > 0);
    set_founder_filter(&mut fixture, Some(Box::new(|_, _| Vec::new())));
    fixture.send_message(FOUNDER, "live");
    set_founder_filter(&mut fixture, None);
    fixture.network.run_for(Duration::from_secs(25));
    assert!(fixture.count_ciphertexts(device) < 4_000);
    let (topic, user_id) = (Topic::Group(fixture.group_id), fixture.get_user_id(FOUNDER));
    let logs = fixture
        .network
        .get_store(device)
        .list_author_logs(&topic, &user_id)
        .unwrap();
    let message_logs = logs.iter().filter(|log| log.kind == LogKind::Group);
    assert_eq!(message_logs.map(|log| log.head.sequence).sum::<u64>(), 2);
}

#[test]
fn following_a_user_does_not_pause_the_fetch_of_their_posts() {
    let mut fixture = Fixture::new(1);
    let author = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    publish_entries(
        &mut fixture,
        author,
        Audience::Public("posts".into()),
        2_400,
    );
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let user_id = fixture.call(author, |app, _| Ok(app.get_user_id()));
    let reader = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    fixture
        .network
        .set_conditions(reader, LEFT_RELAY, SLOW_PATH);
    fixture.call(reader, |app, _| app.fetch_user(user_id));
    fixture.network.run_for(Duration::from_secs(3));
    fixture.call(reader, |app, _| app.follow_user(user_id, None));
    let counts = [(); 4].map(|()| {
        fixture.network.run_for(Duration::from_secs(3));
        count_entries(&mut fixture, reader, Topic::User(user_id))
    });
    assert!(
        counts.is_sorted_by(|earlier, later| earlier < later),
        "{counts:?}"
    );
}
