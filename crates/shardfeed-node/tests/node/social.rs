//! Replies, likes and follows between users who do not follow each other, and the directory.

mod likes;
mod lost_inbox_messages;
mod notifications;
mod positions;
mod threads;

use std::time::Duration;

use serde_json::{Value, json};
use shardfeed_core::{Hash, UserId};
use shardfeed_node::App;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::*;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::app::social::NotificationKind::{self, Follow, Like, Reply};
use shardfeed_node::testing::{Network, NodeIndex};

const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// One relay and its devices.
struct Village {
    network: Network,
    relay: NodeIndex,
}

impl Village {
    fn new() -> Self {
        let mut network = Network::new(1);
        let relay = network.add_relay();
        Self { network, relay }
    }

    fn call<T>(
        &mut self,
        node: NodeIndex,
        operation: impl FnOnce(&mut App) -> shardfeed_node::Result<T>,
    ) -> T {
        self.network.call(node, operation).unwrap()
    }

    fn add_user(&mut self, name: &str) -> NodeIndex {
        let node = self.network.add_device();
        self.network.connect(node, self.relay);
        self.publish(node, PROFILE_PURPOSE, json!({"name": name}));
        node
    }

    fn get_user_id(&mut self, node: NodeIndex) -> UserId {
        self.call(node, |app| Ok(app.get_user_id()))
    }

    fn publish(&mut self, node: NodeIndex, purpose: &str, content: Value) -> Hash {
        let entry = NewEntry::new(Audience::Public(purpose.into()), &content);
        self.call(node, |app| app.publish_entry(&entry)).entry_id
    }

    fn reply(&mut self, node: NodeIndex, parent_id: Hash, text: &str) -> Hash {
        self.publish(
            node,
            POSTS_PURPOSE,
            json!({"text": text, "reply_to": parent_id}),
        )
    }

    /// Returns an author with one post, which has reached the new `followers`.
    fn create_post<const COUNT: usize>(
        &mut self,
        followers: [&str; COUNT],
    ) -> (NodeIndex, Hash, [NodeIndex; COUNT]) {
        let author = self.add_user("Mei");
        let author_id = self.get_user_id(author);
        let post_id = self.publish(author, POSTS_PURPOSE, json!({"text": "post"}));
        let followers = followers.map(|name| self.add_user(name));
        for follower in followers {
            self.call(follower, |app| app.follow_user(author_id, None));
        }
        self.settle();
        (author, post_id, followers)
    }

    fn settle(&mut self) {
        self.network.run_for(DELIVERY_TIMEOUT);
    }

    fn list_notifications(&mut self, node: NodeIndex) -> Vec<(NotificationKind, String)> {
        let list = self.call(node, |app| app.list_notifications(&PageRequest::default()));
        let notifications = list.notifications.into_iter();
        notifications
            .map(|item| (item.kind, item.name.unwrap_or_default()))
            .collect()
    }

    fn list_replies(&mut self, node: NodeIndex, post_id: Hash) -> Vec<String> {
        let replies = self.call(node, |app| app.get_thread(post_id)).replies;
        replies.iter().map(get_text).collect()
    }

    fn search_names(&mut self, node: NodeIndex, text: &str) -> Vec<String> {
        self.network
            .call_engine(node, |engine| engine.query_directory(text))
            .unwrap();
        self.network.run_for(Duration::from_secs(2));
        let people = self.call(node, |app| app.search_people(text)).people;
        people
            .into_iter()
            .filter_map(|person| person.profile.name)
            .collect()
    }
}

fn get_text(item: &TimelineEntry) -> String {
    item.entry.parse_content()["text"]
        .as_str()
        .unwrap()
        .to_owned()
}

#[test]
fn reactions_reach_an_author_who_is_never_online_with_the_sender() {
    let mut village = Village::new();
    let (author, post_id, [lan]) = village.create_post(["Lan"]);
    village.network.disconnect(author, village.relay);
    village.network.set_wall_clock(lan, 0);
    village.publish(lan, POSTS_PURPOSE, json!({"text": "unrelated"}));
    let reply_id = village.reply(lan, post_id, "reply");
    let like_id = village.publish(lan, LIKES_PURPOSE, json!({"target": post_id}));
    village.settle();
    village.network.disconnect(lan, village.relay);
    village.network.connect(author, village.relay);
    village.settle();

    let mut notifications = village.list_notifications(author);
    assert_eq!(notifications.pop(), Some((Follow, "Lan".into())));
    notifications.sort();
    assert_eq!(notifications, [(Reply, "Lan".into()), (Like, "Lan".into())]);
    let home = village.call(author, |app| {
        app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
    });
    let [post] = &home.entries[..] else {
        panic!("the home timeline lists a user who is not followed: {home:?}");
    };
    assert_eq!((post.reply_count, post.like_count), (1, 1));

    village.network.connect(lan, village.relay);
    for entry_id in [reply_id, like_id] {
        village.call(lan, |app| app.delete_entry(entry_id));
    }
    village.settle();
    assert_eq!(village.list_notifications(author), [(Follow, "Lan".into())]);
}

#[test]
fn inbox_messages_survive_a_restart_and_a_neighbour_that_sends_one_too() {
    let mut village = Village::new();
    let (author, post_id, senders) = village.create_post(["Lan", "Bo"]);
    village.network.connect(senders[0], senders[1]);
    for sender in senders {
        village.network.disconnect(sender, village.relay);
    }
    village.reply(senders[0], post_id, "first");
    village.settle();
    village.reply(senders[1], post_id, "second");
    village.settle();
    for sender in senders {
        let store = village.network.crash_node(sender);
        village.network.start_node(sender, store).unwrap();
        village.network.connect(sender, village.relay);
    }
    village.settle();
    assert_eq!(village.list_replies(author, post_id), ["first", "second"]);
}

#[test]
fn a_reader_gets_the_whole_thread_while_its_author_is_offline() {
    let mut village = Village::new();
    let (author, post_id, [lan, bo, reader]) = village.create_post(["Lan", "Bo", "Yu"]);
    village.network.disconnect(author, village.relay);
    let reply_id = village.reply(lan, post_id, "first");
    village.list_replies(bo, post_id);
    village.settle();
    village.reply(bo, post_id, "second");
    village.reply(bo, reply_id, "nested");
    village.settle();

    assert!(village.list_replies(reader, post_id).is_empty());
    village.settle();
    assert_eq!(
        village.list_replies(reader, post_id),
        ["first", "nested", "second"]
    );
    assert_eq!(village.list_notifications(lan), [(Reply, "Bo".into())]);
}

#[test]
fn a_reply_leads_to_a_post_whose_author_is_not_followed() {
    let mut village = Village::new();
    let (author, post_id, [lan]) = village.create_post(["Lan"]);
    let content = json!({"text": "reply", "reply_to": post_id, "reply_to_author": village.get_user_id(author)});
    let reply_id = village.publish(lan, POSTS_PURPOSE, content);
    let (reader, lan_id) = (village.add_user("Yu"), village.get_user_id(lan));
    village.call(reader, |app| app.follow_user(lan_id, None));
    village.settle();
    village.list_replies(reader, reply_id);
    village.settle();
    let thread = village.call(reader, |app| app.get_thread(reply_id));
    assert_eq!(
        Vec::from_iter(thread.ancestors.iter().map(get_text)),
        ["post"]
    );
}

#[test]
fn a_block_removes_replies_and_notifications_and_keeps_the_name() {
    let mut village = Village::new();
    let (author, post_id, [spammer]) = village.create_post(["Spam\u{202e}\n  mer"]);
    village.reply(spammer, post_id, "before");
    village.settle();
    assert_eq!(village.list_notifications(author).len(), 2);
    let spammer_id = village.get_user_id(spammer);
    village.call(author, |app| app.block_user(spammer_id));
    village.network.set_wall_clock(spammer, 0);
    village.reply(spammer, post_id, "after");
    village.settle();
    assert!(village.list_notifications(author).is_empty());
    assert!(village.list_replies(author, post_id).is_empty());
    let name = village.call(author, |app| app.get_profile(spammer_id)).name;
    assert_eq!(name.as_deref(), Some("Spam mer"));
}

#[test]
fn each_reply_by_a_stranger_whose_history_exceeds_the_allowance_arrives_as_an_excerpt() {
    let mut village = Village::new();
    let (author, post_id, [lan]) = village.create_post(["Lan"]);
    let post = NewEntry::new(
        Audience::Public(POSTS_PURPOSE.into()),
        &json!({"text": "x".repeat(1_000)}),
    );
    let texts = ["first", "second", "third"];
    for (post_count, text) in [6_000, 0, 100].into_iter().zip(texts) {
        for posts in vec![post.clone(); post_count].chunks(1_000) {
            village.call(lan, |app| app.publish_entries(posts));
        }
        village.settle();
        village.reply(lan, post_id, text);
        village.settle();
    }
    let replies = village.call(author, |app| app.get_thread(post_id)).replies;
    assert!(replies.iter().all(|reply| reply.entry.is_excerpt));
    village.settle();
    assert_eq!(village.list_replies(author, post_id), texts);
    let query = TimelineQuery {
        reply_to: Some(post_id),
        ..TimelineQuery::default()
    };
    let timeline = village.call(author, |app| {
        app.list_timeline(&query, &PageRequest::default())
    });
    assert!(timeline.entries.is_empty());
}

#[test]
fn a_flood_costs_a_bounded_download_and_leaves_room_for_others() {
    let mut village = Village::new();
    let (author, post_id, [spammer, lan]) = village.create_post(["Spammer", "Lan"]);
    for index in 0..400_u32 {
        let mut noise = vec![0; 50_000];
        blake3::Hasher::new()
            .update(&index.to_le_bytes())
            .finalize_xof()
            .fill(&mut noise);
        village.reply(spammer, post_id, &data_encoding::HEXLOWER.encode(&noise));
        village.network.run_for(Duration::from_millis(200));
    }
    village.reply(lan, post_id, "honest");
    village.settle();
    let received_bytes = village
        .network
        .get_engine(author)
        .get_traffic()
        .bytes_received;
    assert!(
        received_bytes < 4 << 20,
        "the author received {received_bytes} of 40 MB"
    );
    // The first request starts the indexing of the backlog.
    village.list_notifications(author);
    village.settle();
    assert_eq!(village.list_notifications(author)[0], (Reply, "Lan".into()));
}

#[test]
fn a_reply_arrives_after_an_inbox_was_filled_with_junk() {
    let mut village = Village::new();
    let (author, post_id, [lan]) = village.create_post(["Lan"]);
    village.network.disconnect(author, village.relay);
    let author_id = village.get_user_id(author);
    village.call(village.relay, |app| {
        for index in 0..300_u32 {
            // A well-formed hint for a user that does not exist.
            let hint = [
                &[0x80][..],
                blake3::hash(&index.to_le_bytes()).as_bytes(),
                &[0, 0],
            ]
            .concat();
            app.get_store().insert_envelope(&author_id, &hint)?;
        }
        Ok(())
    });
    village.network.set_wall_clock(lan, 0);
    village.reply(lan, post_id, "honest");
    village.settle();
    village.network.connect(author, village.relay);
    village.settle();
    assert_eq!(village.list_replies(author, post_id), ["honest"]);
}

#[test]
fn the_relay_finds_profiles_that_the_device_does_not_hold() {
    let mut village = Village::new();
    let [seeker, mei, lan] = ["Yu", "阿梅 Mei", "Lan"].map(|name| village.add_user(name));
    village.settle();
    assert_eq!(village.search_names(seeker, " ＭＥＩ 梅"), ["阿梅 Mei"]);
    assert_eq!(village.search_names(seeker, "").len(), 2);

    village.publish(
        lan,
        PROFILE_PURPOSE,
        json!({"name": "Lanlan", "about": "Mei's sister"}),
    );
    let mei_id = village.get_user_id(mei);
    village.call(seeker, |app| app.block_user(mei_id));
    village.settle();
    assert_eq!(village.search_names(seeker, "mei"), ["Lanlan"]);

    village.network.disconnect(seeker, village.relay);
    assert!(village.search_names(seeker, "lan").is_empty());
    assert!(
        !village
            .call(seeker, |app| app.search_people("lan"))
            .includes_relay
    );
}

#[test]
fn a_follow_downloads_nothing_of_the_recipients_inbox() {
    let mut village = Village::new();
    let (author, _, _) = village.create_post(["Earlier"; 100]);
    let (follower, author_id) = (village.add_user("Lan"), village.get_user_id(author));
    village.settle();
    let count_bytes = |village: &Village| {
        village
            .network
            .get_engine(follower)
            .get_traffic()
            .bytes_received
    };
    let initial_bytes = count_bytes(&village);
    village.call(follower, |app| app.follow_user(author_id, None));
    village.settle();
    assert_eq!(
        village.list_notifications(author)[0],
        (Follow, "Lan".into())
    );
    let received_bytes = count_bytes(&village) - initial_bytes;
    assert!(
        received_bytes < 5_000,
        "the follow cost {received_bytes} bytes"
    );
}

#[test]
fn a_reply_reaches_a_neighbour_whom_the_relay_refuses() {
    let mut village = Village::new();
    let (author, post_id, [lan]) = village.create_post(["Lan"]);
    let author_id = village.get_user_id(author);
    village.call(village.relay, |app| app.block_user(author_id));
    village.network.disconnect(author, village.relay);
    village.network.connect(author, lan);
    village.reply(lan, post_id, "reply");
    village.settle();
    assert_eq!(village.list_notifications(author)[0], (Reply, "Lan".into()));
}

#[test]
fn removed_profile_text_is_neither_listed_nor_found() {
    let mut village = Village::new();
    let (author, _, [follower]) = village.create_post(["Lin"]);
    let author_id = village.get_user_id(author);
    let profiles = EntryQuery {
        author: Some(author_id),
        purpose: Some(PROFILE_PURPOSE.into()),
        ..EntryQuery::default()
    };
    let page = PageRequest::default();
    // `publish_bytes` deletes no earlier profile, like release 0.2.0.
    village.call(author, |app| {
        let contents = [r#"{"about":"phone 13800"}"#, r#"{"about":"tea"}"#];
        app.publish_bytes(&Audience::Public(PROFILE_PURPOSE.into()), &contents)
    });
    village.settle();
    for (text, expected_count) in [("13800", 0), ("tea", 1)] {
        let found = village.call(follower, |app| {
            app.search_entries(text, &EntryQuery::default(), &page)
        });
        assert_eq!(found.entries.len(), expected_count);
    }

    let profile_id = village.publish(author, PROFILE_PURPOSE, json!({"name": "Mei"}));
    village.settle();
    for node in [author, follower, village.relay] {
        let entries = village
            .call(node, |app| app.list_entries(&profiles, &page))
            .entries;
        assert_eq!(
            Vec::from_iter(entries.iter().map(|entry| entry.entry_id)),
            [profile_id]
        );
    }
}

#[test]
fn replies_outlast_an_unfollow_and_return_after_an_unblock() {
    for (is_followed, is_blocked) in [(true, false), (true, true), (false, true)] {
        let mut village = Village::new();
        let (author, post_id, [lan]) = village.create_post(["Lan"]);
        let lan_id = village.get_user_id(lan);
        if is_followed {
            village.call(author, |app| app.follow_user(lan_id, None));
        }
        village.reply(lan, post_id, "first");
        village.settle();
        if is_blocked {
            village.call(author, |app| app.block_user(lan_id));
            village.settle();
            assert!(village.list_replies(author, post_id).is_empty());
            village.call(author, |app| app.unblock_user(lan_id));
            village.settle();
        } else {
            village.call(author, |app| app.unfollow_user(lan_id));
        }
        assert_eq!(village.list_replies(author, post_id), ["first"]);

        village.publish(lan, POSTS_PURPOSE, json!({"text": "unrelated"}));
        village.reply(lan, post_id, "second");
        village.settle();
        assert_eq!(village.list_replies(author, post_id), ["first", "second"]);
        let home = village.call(author, |app| {
            app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
        });
        assert!(
            home.entries
                .iter()
                .all(|item| get_text(item) != "unrelated")
        );
    }
}

#[test]
fn linked_and_recovered_devices_list_the_same_notifications() {
    let add_device = |village: &mut Village, identity| {
        let node = village.network.add_node(AppConfig {
            identity,
            ..AppConfig::default()
        });
        village.network.connect(node, village.relay);
        village.settle();
        node
    };
    let link_device = |village: &mut Village, primary| {
        let code = village.call(primary, App::create_link_code);
        add_device(village, IdentitySource::Link(code))
    };
    let list_states = |village: &mut Village, node| {
        let list = village.call(node, |app| app.list_notifications(&PageRequest::default()));
        Vec::from_iter(
            list.notifications
                .into_iter()
                .map(|item| (item.kind, item.is_unread, item.name, item.timestamp)),
        )
    };
    let mut village = Village::new();
    let (phone, post_id, [lan]) = village.create_post(["Lan"]);
    let relay_id = village.get_user_id(village.relay);
    village.call(phone, |app| app.set_default_mirrors(&[relay_id]));
    let laptop = link_device(&mut village, phone);
    village.publish(lan, LIKES_PURPOSE, json!({"target": post_id}));
    village.reply(lan, post_id, "reply");
    village.settle();
    assert_eq!(list_states(&mut village, phone).len(), 3);
    village.call(phone, App::mark_notifications_read);
    let tablet = link_device(&mut village, phone);
    let expected = list_states(&mut village, phone);
    for node in [laptop, tablet] {
        assert_eq!(list_states(&mut village, node), expected);
        village.network.crash_node(node);
    }
    let phrase = village.call(phone, |app| app.get_recovery_phrase());
    village.network.crash_node(phone);
    let recovered = add_device(&mut village, IdentitySource::Recover(phrase));
    assert_eq!(list_states(&mut village, recovered), expected);
}

#[test]
fn idempotency_key_publishes_an_entry_once_across_a_restart() {
    let mut village = Village::new();
    let node = village.add_user("Mei");
    let mut publish_text = |key: &str, text: &str| {
        let store = village.network.crash_node(node);
        village.network.start_node(node, store).unwrap();
        let entry = NewEntry::new(
            Audience::Public(POSTS_PURPOSE.into()),
            &json!({"text": text}),
        );
        village
            .call(node, |app| app.publish_entry_once(key.as_bytes(), &entry))
            .sequence
    };
    let calls = [("a", "text"), ("b", "text"), ("a", "text"), ("a", "edited")];
    assert_eq!(
        calls.map(|(key, text)| publish_text(key, text)),
        [1, 2, 1, 3]
    );
}
