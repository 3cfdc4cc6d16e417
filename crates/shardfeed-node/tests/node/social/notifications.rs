//! Notifications do not depend on the order of arrival, on the device or on a client's reads.

use shardfeed_node::Event;

use super::*;

fn link_device(village: &mut Village, primary: NodeIndex) -> NodeIndex {
    let identity = IdentitySource::Link(village.call(primary, App::create_link_code));
    let node = village.network.add_node(AppConfig {
        identity,
        ..AppConfig::default()
    });
    village.network.connect(node, village.relay);
    village.settle();
    node
}

#[test]
fn reactions_that_arrive_before_their_post_are_listed() {
    let mut village = Village::new();
    let (phone, _, [friend]) = village.create_post(["Lan"]);
    let (neighbour, friend_id) = (village.add_user("Bo"), village.get_user_id(friend));
    for node in [phone, neighbour] {
        village.call(node, |app| app.follow_user(friend_id, None));
    }
    let laptop = link_device(&mut village, phone);
    village.network.disconnect(laptop, village.relay);
    let post_id = village.publish(phone, POSTS_PURPOSE, json!({"text": "second"}));
    village.reply(friend, post_id, "reply");
    village.publish(friend, LIKES_PURPOSE, json!({"target": post_id}));
    village.settle();
    village.network.disconnect(neighbour, village.relay);
    village.network.connect(laptop, neighbour);
    village.settle();
    assert_eq!(village.list_notifications(laptop).len(), 1);
    village.network.connect(laptop, village.relay);
    village.settle();
    assert_eq!(village.list_notifications(laptop).len(), 3);
}

#[test]
fn follow_reaches_a_device_to_which_its_message_was_not_sealed() {
    let mut village = Village::new();
    let [phone, follower] = ["Mei", "Lan"].map(|name| village.add_user(name));
    let user_id = village.get_user_id(phone);
    village.call(follower, |app| app.fetch_user(user_id));
    village.settle();
    village.network.disconnect(follower, village.relay);
    village.call(follower, |app| app.follow_user(user_id, None));
    let laptop = link_device(&mut village, phone);
    village.network.connect(follower, village.relay);
    village.settle();
    assert_eq!(village.list_notifications(laptop), [(Follow, "Lan".into())]);
}

#[test]
fn reply_emits_an_event_without_a_read() {
    let mut village = Village::new();
    let (author, post_id, [reader]) = village.create_post(["Lan"]);
    village.network.take_events(author);
    village.reply(reader, post_id, "reply");
    village.settle();
    assert!((village.network.take_events(author)).contains(&Event::Notifications));
}

#[test]
fn pages_list_each_notification_once_although_they_are_marked_as_read_meanwhile() {
    let mut village = Village::new();
    let (author, post_id, [reader]) = village.create_post(["Lan"]);
    for index in 0..4 {
        village.reply(reader, post_id, &index.to_string());
    }
    village.settle();
    let list_page = |village: &mut Village, limit, after| {
        village.call(author, |app| {
            app.list_notifications(&PageRequest { limit, after })
        })
    };
    let first = list_page(&mut village, Some(2), None);
    village.call(author, App::mark_notifications_read);
    assert_eq!(
        list_page(&mut village, None, first.next)
            .notifications
            .len(),
        3
    );
}

#[test]
fn changes_without_a_new_entry_emit_their_events() {
    let mut village = Village::new();
    let (author, _, [reader]) = village.create_post(["Lan"]);
    let author_id = village.get_user_id(author);
    let blob_id = village.network.upload_file(author, None, b"file").unwrap();
    let entry_id = village.publish(
        author,
        POSTS_PURPOSE,
        json!({"attachments": [{"blob_id": blob_id}]}),
    );
    village.settle();
    let mut missing_events = Vec::new();
    let mut expect_event = |expected: Event, change: &dyn Fn(&mut Village)| {
        village.network.take_events(reader);
        change(&mut village);
        village.settle();
        if !village.network.take_events(reader).contains(&expected) {
            missing_events.push(expected);
        }
    };
    let deletion = Event::AttachmentsDeleted {
        author: author_id,
        blob_ids: vec![blob_id],
    };
    expect_event(deletion, &|village| {
        village.call(author, |app| app.delete_entry(entry_id))
    });
    let build_entries_event = |author| Event::Entries {
        author,
        group_id: None,
    };
    expect_event(build_entries_event(Some(author_id)), &|village| {
        village.call(reader, |app| app.unfollow_user(author_id))
    });
    expect_event(build_entries_event(None), &|village| {
        village.call(reader, |app| app.block_user(author_id))
    });
    expect_event(Event::Peers, &|village| {
        let peer = village.network.add_device();
        village.network.stop_node(peer);
        village.network.connect(reader, peer);
    });
    assert_eq!(missing_events, []);
}

#[test]
fn block_and_unblock_emit_a_notifications_event_on_each_device() {
    let mut village = Village::new();
    let (phone, post_id, [friend]) = village.create_post(["Lan"]);
    let (laptop, friend_id) = (
        link_device(&mut village, phone),
        village.get_user_id(friend),
    );
    village.reply(friend, post_id, "reply");
    village.settle();
    for operation in [App::block_user, App::unblock_user] {
        for node in [phone, laptop] {
            village.network.take_events(node);
        }
        village.call(phone, |app| operation(app, friend_id));
        village.settle();
        for node in [phone, laptop] {
            assert!((village.network.take_events(node)).contains(&Event::Notifications));
        }
    }
}

#[test]
fn new_device_lists_no_evicted_notification_as_unread() {
    let list_states = |village: &mut Village, node| {
        let page = PageRequest {
            limit: Some(1000),
            after: None,
        };
        let list = village.call(node, |app| app.list_notifications(&page));
        Vec::from_iter((list.notifications.iter()).map(|item| (item.entry_id, item.is_unread)))
    };
    // Two rounds evict read notifications, and one round evicts unread ones.
    for (round_count, is_recovery) in [(1, false), (2, false), (1, true), (2, true)] {
        let mut village = Village::new();
        let (phone, post_id, [friend]) = village.create_post(["Lan"]);
        if is_recovery {
            let relay_id = village.get_user_id(village.relay);
            village.call(phone, |app| app.set_default_mirrors(&[relay_id]));
            village.settle();
        }
        for _ in 0..round_count {
            for index in 0..230 / round_count {
                village.reply(friend, post_id, &index.to_string());
            }
            village.settle();
            list_states(&mut village, phone);
            village.call(phone, App::mark_notifications_read);
        }
        village.reply(friend, post_id, "unread");
        village.settle();
        let expected = list_states(&mut village, phone);
        assert_eq!(
            expected.iter().filter(|(_, is_unread)| *is_unread).count(),
            1
        );
        let node = if is_recovery {
            let phrase = village.call(phone, |app| app.get_recovery_phrase());
            village.network.crash_node(phone);
            let node = village.network.add_node(AppConfig {
                identity: IdentitySource::Recover(phrase),
                ..AppConfig::default()
            });
            village.network.connect(node, village.relay);
            village.settle();
            node
        } else {
            link_device(&mut village, phone)
        };
        let actual = list_states(&mut village, node);
        assert!(
            actual == expected,
            "{round_count} {is_recovery}: {actual:?}"
        );
    }
}

#[test]
fn like_that_arrives_before_its_post_emits_an_event_without_a_read() {
    let mut village = Village::new();
    let (phone, _, [friend]) = village.create_post(["Lan"]);
    let (neighbour, friend_id) = (village.add_user("Bo"), village.get_user_id(friend));
    for node in [phone, neighbour] {
        village.call(node, |app| app.follow_user(friend_id, None));
    }
    let laptop = link_device(&mut village, phone);
    village.network.disconnect(laptop, village.relay);
    let post_id = village.publish(phone, POSTS_PURPOSE, json!({"text": "second"}));
    village.publish(friend, LIKES_PURPOSE, json!({"target": post_id}));
    village.settle();
    village.network.disconnect(neighbour, village.relay);
    village.network.connect(laptop, neighbour);
    village.settle();
    village.network.take_events(laptop);
    village.network.connect(laptop, village.relay);
    village.settle();
    assert!((village.network.take_events(laptop)).contains(&Event::Notifications));
    assert_eq!(village.list_notifications(laptop)[0], (Like, "Lan".into()));
}

#[test]
fn like_in_a_long_backlog_emits_an_event_without_a_read() {
    let mut village = Village::new();
    let (author, post_id, [friend]) = village.create_post(["Lan"]);
    let friend_id = village.get_user_id(friend);
    village.call(author, |app| app.follow_user(friend_id, None));
    let post = NewEntry::new(Audience::Public(POSTS_PURPOSE.into()), &json!({}));
    village.call(friend, |app| app.publish_entries(&vec![post; 1000]));
    village.settle();
    village.network.take_events(author);
    village.publish(friend, LIKES_PURPOSE, json!({"target": post_id}));
    village.settle();
    assert!((village.network.take_events(author)).contains(&Event::Notifications));
    assert_eq!(village.list_notifications(author)[0], (Like, "Lan".into()));
}
