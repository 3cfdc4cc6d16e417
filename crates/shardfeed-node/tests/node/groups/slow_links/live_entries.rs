//! Live entries for a returning reader whose backlog is the last that an overloaded relay serves.

use std::collections::BTreeMap;
use std::time::Duration;

use serde_json::json;
use shardfeed_core::{LogId, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, EntryOrder, EntryQuery, NewEntry, PageRequest};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::Engine;
use shardfeed_node::testing::{NodeIndex, PathConditions};
use shardfeed_store::LogKind;
use shardfeed_sync::link::Protocol;

use super::mass_return::ACCESS_LINK;
use crate::groups::fixture::{
    DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text,
};
use crate::groups::new_device::publish_entries;
use crate::groups::turns::saturate_uplink;

const MAX_LATENCY: Duration = Duration::from_secs(3);
const SLOW_PATH: PathConditions = PathConditions {
    bytes_per_second: 8_000,
    ..ACCESS_LINK
};

/// The reader is offline. It lacks 300 kB of the founder's posts, and 40 kB of their messages.
struct Outage {
    fixture: Fixture,
    author: NodeIndex,
    reader: NodeIndex,
}

impl Outage {
    fn new() -> Self {
        let mut fixture = Fixture::new(1);
        let author = fixture.add_member(RIGHT_RELAY);
        let reader = fixture.add_member(LEFT_RELAY);
        for followed in [FOUNDER, author] {
            let follow_user = |app: &mut App, _, user_id| app.follow_user(user_id, None);
            fixture.call_with_user(reader, follow_user, followed);
            fixture.send_message(followed, "known log");
            publish_entries(&mut fixture, followed, Audience::Public("posts".into()), 1);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(reader, LEFT_RELAY);
        (fixture.network).set_conditions(reader, LEFT_RELAY, ACCESS_LINK);
        publish_entries(&mut fixture, FOUNDER, Audience::Public("posts".into()), 100);
        Self {
            fixture,
            author,
            reader,
        }
    }

    /// Adds the founder's messages, which are then the newest, and overloads the relay.
    fn overload_relay(&mut self) {
        let group = Audience::Group(self.fixture.group_id);
        publish_entries(&mut self.fixture, FOUNDER, group, 40);
        saturate_uplink(&mut self.fixture);
    }

    fn connect_reader(&mut self, duration_s: u64) {
        self.fixture.network.connect(self.reader, LEFT_RELAY);
        (self.fixture.network).run_for(Duration::from_secs(duration_s));
    }

    fn send_message(&mut self, text: &str) {
        self.fixture.send_message(self.author, text);
    }

    fn publish_post(&mut self) {
        let post = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
        (self.fixture).call(self.author, |app, _| app.publish_entry(&post));
    }

    fn slow_down_sources(&mut self) {
        for (source, relay) in [(FOUNDER, LEFT_RELAY), (self.author, RIGHT_RELAY)] {
            (self.fixture.network).set_conditions(source, relay, SLOW_PATH);
        }
    }

    fn set_requests_dropped(&mut self, is_dropped: bool) {
        let set_filter = |engine: &mut Engine| {
            engine.set_message_filter(Some(Box::new(move |protocol, message| {
                Vec::from_iter((protocol != Protocol::Router || !is_dropped).then_some(message))
            })));
            Ok(())
        };
        (self.fixture.network.call_engine(self.reader, set_filter)).unwrap();
    }

    fn list_heads(&mut self, node: NodeIndex, topic: Topic) -> BTreeMap<LogId, u64> {
        let author_id = self.fixture.get_user_id(self.author);
        let logs = (self.fixture.network.get_store(node)).list_author_logs(&topic, &author_id);
        let logs = logs.unwrap().into_iter();
        let leaves = logs.filter(|log| matches!(log.kind, LogKind::Group | LogKind::Public));
        BTreeMap::from_iter(leaves.map(|log| (log.head.log_id, log.head.sequence)))
    }

    /// Asserts that the reader has the author's logs of `topic` after `duration`, and still lacks its backlog.
    #[track_caller]
    fn assert_delivery(&mut self, topic: Topic, duration: Duration) {
        self.fixture.network.run_for(duration);
        let [heads, mut expected_heads] =
            [self.reader, self.author].map(|node| self.list_heads(node, topic));
        // A follower does not get every purpose.
        expected_heads.retain(|log_id, _| !topic.is_public() || heads.contains_key(log_id));
        assert!(!heads.is_empty());
        assert_eq!(heads, expected_heads);
        let [count, total_count] =
            [self.reader, FOUNDER].map(|node| self.fixture.count_ciphertexts(node));
        assert!(2 * count < total_count, "the backlog has arrived too");
    }

    #[track_caller]
    fn assert_message_delivery(&mut self) {
        self.assert_delivery(Topic::Group(self.fixture.group_id), MAX_LATENCY);
    }

    #[track_caller]
    fn assert_post_delivery(&mut self) {
        let author_id = self.fixture.get_user_id(self.author);
        self.assert_delivery(Topic::User(author_id), MAX_LATENCY);
    }

    /// Returns the text of the newest message that the reader shows, and whether it is an excerpt.
    fn read_newest_message(&mut self, include_excerpts: bool) -> (String, bool) {
        let query = EntryQuery {
            group_id: Some(self.fixture.group_id),
            order: EntryOrder::Newest,
            include_excerpts,
            ..EntryQuery::default()
        };
        let list_entries = |app: &mut App, _| app.list_entries(&query, &PageRequest::default());
        let entry = &self.fixture.call(self.reader, list_entries).entries[0];
        (read_text(entry), entry.is_excerpt)
    }
}

#[test]
fn a_message_that_passes_while_the_reader_connects_is_replayed() {
    let mut outage = Outage::new();
    outage.overload_relay();
    outage.send_message("live");
    outage.fixture.network.run_for(Duration::from_secs(1));
    outage.connect_reader(0);
    outage.assert_message_delivery();
}

#[test]
fn a_message_that_passes_before_the_relay_has_declared_the_channel_is_replayed() {
    let mut outage = Outage::new();
    outage.overload_relay();
    outage.fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    outage.fixture.network.run_for(Duration::from_secs(1));
    outage.send_message("live");
    outage.fixture.network.run_for(Duration::from_secs(1));
    outage.connect_reader(0);
    outage.assert_message_delivery();
}

#[test]
fn a_post_that_passes_while_the_reader_connects_is_replayed() {
    let mut outage = Outage::new();
    outage.overload_relay();
    outage.publish_post();
    outage.fixture.network.run_for(Duration::from_secs(1));
    outage.connect_reader(0);
    outage.assert_post_delivery();
}

#[test]
fn what_an_author_writes_while_it_connects_is_replayed() {
    let mut outage = Outage::new();
    outage.overload_relay();
    (outage.fixture.network).disconnect(outage.author, RIGHT_RELAY);
    outage.connect_reader(5);
    outage.send_message("live");
    outage.publish_post();
    outage.fixture.network.connect(outage.author, RIGHT_RELAY);
    outage.assert_message_delivery();
    let author_id = outage.fixture.get_user_id(outage.author);
    outage.assert_delivery(Topic::User(author_id), Duration::ZERO);
}

#[test]
fn a_gap_whose_chunk_reaches_the_relay_after_the_request_is_requested_again() {
    let mut outage = Outage::new();
    outage.send_message("early");
    outage.overload_relay();
    outage.slow_down_sources();
    outage.connect_reader(2);
    outage.send_message("live");
    // The fill takes 6 s, and ends with the early message.
    let topic = Topic::Group(outage.fixture.group_id);
    outage.assert_delivery(topic, Duration::from_secs(5) + MAX_LATENCY);
}

#[test]
fn a_gap_is_found_in_a_fill_that_has_joined_it_with_the_live_entry() {
    let mut outage = Outage::new();
    outage.send_message("early");
    outage.overload_relay();
    outage.send_message("live");
    outage.fixture.network.run_for(Duration::from_secs(1));
    outage.connect_reader(0);
    outage.assert_message_delivery();
}

#[test]
fn a_request_for_a_gap_that_is_lost_with_its_link_is_repeated() {
    let mut outage = Outage::new();
    outage.send_message("early");
    let group = Audience::Group(outage.fixture.group_id);
    publish_entries(&mut outage.fixture, FOUNDER, group, 200);
    outage.overload_relay();
    outage.connect_reader(3);
    let reader = outage.reader;
    outage.set_requests_dropped(true);
    outage.send_message("live");
    outage.fixture.network.run_for(Duration::from_secs(1));
    outage.fixture.network.disconnect(reader, LEFT_RELAY);
    outage.fixture.network.run_for(Duration::from_secs(5));
    outage.set_requests_dropped(false);
    assert_eq!(outage.read_newest_message(true), ("live".into(), true));
    outage.connect_reader(0);
    outage.assert_message_delivery();
}

#[test]
fn a_message_after_a_long_gap_is_shown_as_an_excerpt_until_its_prefix_arrives() {
    let mut outage = Outage::new();
    outage.overload_relay();
    outage.connect_reader(3);
    outage.fixture.send_message(FOUNDER, "live");
    outage.fixture.network.run_for(Duration::from_secs(1));
    assert_eq!(outage.read_newest_message(true), ("live".into(), true));
    let prefix_end = ("known log".into(), false);
    assert_eq!(outage.read_newest_message(false), prefix_end);
    // The relay's uplink needs 75 s for the followers' backlogs.
    outage.fixture.network.run_for(2 * DELIVERY_TIMEOUT);
    assert_eq!(outage.read_newest_message(true), ("live".into(), false));
}

#[test]
fn the_gap_of_an_unknown_log_is_requested_too() {
    let mut outage = Outage::new();
    let create_code = |app: &mut App, _| app.create_link_code();
    let code = outage.fixture.call(outage.author, create_code);
    outage.author = (outage.fixture).add_device(RIGHT_RELAY, IdentitySource::Link(code));
    outage.fixture.network.run_for(DELIVERY_TIMEOUT);
    outage.send_message("early");
    outage.overload_relay();
    outage.connect_reader(3);
    outage.send_message("live");
    outage.assert_message_delivery();
}

#[test]
fn a_gap_is_requested_before_the_backlog_is_offered() {
    let mut outage = Outage::new();
    outage.overload_relay();
    // It is the newest message, so the fill starts with it.
    outage.send_message("early");
    outage.fixture.network.run_for(Duration::from_secs(5));
    outage.slow_down_sources();
    outage.connect_reader(4);
    outage.send_message("live");
    let topic = Topic::Group(outage.fixture.group_id);
    outage.assert_delivery(topic, Duration::from_secs(1));
}

#[test]
fn a_post_after_a_gap_waits_only_for_its_own_log() {
    let mut outage = Outage::new();
    outage.publish_post();
    let other_purpose = Audience::Public("notes".into());
    publish_entries(&mut outage.fixture, outage.author, other_purpose, 100);
    outage.overload_relay();
    outage.connect_reader(3);
    outage.publish_post();
    outage.fixture.network.run_for(MAX_LATENCY);
    let topic = Topic::User(outage.fixture.get_user_id(outage.author));
    let heads = outage.list_heads(outage.reader, topic);
    let entry_count: u64 = heads.values().sum();
    assert!(
        heads.values().any(|sequence| *sequence == 3) && entry_count < 50,
        "{heads:?}"
    );
}
