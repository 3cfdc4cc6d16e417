//! Delivery through nodes that neither follow the author nor belong to the group.

use serde_json::json;
use shardfeed_cli::{Direction, LinkState};

use crate::harness::{TestNode, wait_until};

/// Two members of a group. The reader follows the writer. Neither dials anyone.
struct Pair {
    writer: TestNode,
    reader: TestNode,
    group_id: String,
    texts: Vec<String>,
}

impl Pair {
    fn start() -> Self {
        let (writer, reader) = (TestNode::start_device(&[]), TestNode::start_device(&[]));
        let group_id = writer.create_group("irrigation");
        reader.follow_user(&writer);
        reader.post(
            "/v1/groups/join",
            json!({"invite_code": writer.invite_user(&group_id, &reader)}),
        );
        Self {
            writer,
            reader,
            group_id,
            texts: Vec::new(),
        }
    }

    /// Publishes a post and a group message and waits until the reader shows both.
    #[track_caller]
    fn assert_delivery(&mut self) {
        let text = format!("entry {}", self.texts.len());
        self.writer.publish_post(&text);
        self.writer.send_message(&self.group_id, &text);
        self.texts.push(text);
        let expected: Vec<&str> = self.texts.iter().map(String::as_str).collect();
        self.reader.wait_for_texts("purpose=posts", &expected);
        self.reader
            .wait_for_texts(&format!("group_id={}", self.group_id), &expected);
    }
}

/// Starts `length` phones that connect `first` to `last`.
fn start_chain(first: &TestNode, last: &TestNode, length: usize) -> Vec<TestNode> {
    let mut chain: Vec<TestNode> = Vec::new();
    for index in 1..=length {
        let peers: Vec<_> = [chain.last().unwrap_or(first)]
            .into_iter()
            .chain((index == length).then_some(last))
            .collect();
        chain.push(TestNode::start_device(&peers));
    }
    chain
}

#[track_caller]
fn assert_stores_nothing_foreign(forwarder: &TestNode) {
    let user_id = forwarder.get_user_id();
    let logs = forwarder.list_all("/v1/logs", "logs");
    assert!(logs.iter().all(|log| log["author"] == user_id), "{logs:?}");
    assert!(forwarder.list_all("/v1/entries", "entries").is_empty());
}

#[test]
fn entries_cross_ten_phones_while_the_author_is_offline() {
    let (mut author, reader) = (TestNode::start_device(&[]), TestNode::start_device(&[]));
    let holder = TestNode::start_device(&[&author]);
    let group_id = author.create_group("irrigation");
    let group_query = format!("group_id={group_id}");
    author.add_member(&group_id, &holder);
    let invite_code = author.invite_user(&group_id, &reader);
    // The two selections overlap, and neither contains the other.
    let follow_path = format!("/v1/follows/{}", author.get_user_id());
    holder.put(&follow_path, json!({"purposes": ["posts", "likes"]}));
    reader.put(&follow_path, json!({"purposes": ["posts", "profile"]}));
    author.publish_post("public");
    author.send_message(&group_id, "private");
    holder.wait_for_texts("purpose=posts", &["public"]);
    holder.wait_for_texts(&group_query, &["private"]);
    author.kill();

    reader.post("/v1/groups/join", json!({"invite_code": invite_code}));
    let chain = start_chain(&holder, &reader, 10);
    reader.wait_for_texts("purpose=posts", &["public"]);
    reader.wait_for_texts(&group_query, &["private"]);
    reader.send_message(&group_id, "reply");
    holder.wait_for_texts(&group_query, &["private", "reply"]);
    chain.iter().for_each(assert_stores_nothing_foreign);
}

#[test]
fn a_ring_survives_the_loss_of_either_half() {
    let mut pair = Pair::start();
    let mut halves = [(); 2].map(|()| start_chain(&pair.writer, &pair.reader, 2));
    pair.assert_delivery();
    for half in &mut halves {
        half[0].kill();
        pair.assert_delivery();
        half[0].restart();
    }
    halves
        .iter()
        .flatten()
        .for_each(assert_stores_nothing_foreign);
}

#[test]
fn a_phone_bridges_two_relays() {
    let mut pair = Pair::start();
    let relays = [&pair.writer, &pair.reader].map(|device| TestNode::start_relay(&[device]));
    let bridge = TestNode::start_device(&[&relays[0], &relays[1]]);
    pair.assert_delivery();
    assert_stores_nothing_foreign(&bridge);

    // The far relay serves the post by itself, and holds no group entry.
    drop(bridge);
    let latecomer = TestNode::start_device(&[&relays[1]]);
    latecomer.follow_user(&pair.writer);
    latecomer.wait_for_texts("purpose=posts", &["entry 0"]);
    for relay in &relays {
        assert!(
            relay
                .list_all("/v1/logs", "logs")
                .iter()
                .all(|log| log["group_id"].is_null())
        );
    }
}

#[test]
fn phones_take_over_from_a_dead_root() {
    let mut pair = Pair::start();
    let mut root = TestNode::start_relay(&[&pair.writer, &pair.reader]);
    let _chain = start_chain(&pair.writer, &pair.reader, 2);
    pair.assert_delivery();
    root.kill();
    pair.assert_delivery();
}

#[test]
fn phones_take_over_from_a_paused_parent() {
    let mut pair = Pair::start();
    let parent = TestNode::start_relay(&[&pair.writer, &pair.reader]);
    let chain = start_chain(&pair.writer, &pair.reader, 2);
    pair.assert_delivery();
    parent.pause();
    pair.assert_delivery();
    parent.resume();
    drop(chain);
    pair.assert_delivery();
}

#[test]
fn delivery_continues_after_a_one_way_cut_in_either_direction() {
    std::thread::scope(|scope| {
        for direction in [Direction::ToTarget, Direction::FromTarget] {
            scope.spawn(move || {
                let mut pair = Pair::start();
                let proxy = pair.reader.start_proxy();
                let _relay = TestNode::start_with_peers(
                    &["--relay", &format!("--peer={}", proxy.address())],
                    &[&pair.writer],
                );
                let _chain = start_chain(&pair.writer, &pair.reader, 1);
                pair.assert_delivery();
                proxy.set_state(LinkState::StalledOneWay(direction));
                pair.assert_delivery();
            });
        }
    });
}

#[test]
fn the_author_of_a_multicast_message_learns_that_it_is_stored_elsewhere() {
    let mut pair = Pair::start();
    let _relay = TestNode::start_relay(&[&pair.writer, &pair.reader]);
    for _ in 0..3 {
        pair.assert_delivery();
        wait_until("the newest message is stored elsewhere", || {
            pair.writer
                .get(&format!("/v1/timeline?group_id={}", pair.group_id))["entries"][0]["stored_elsewhere"]
                == true
        });
    }
}
