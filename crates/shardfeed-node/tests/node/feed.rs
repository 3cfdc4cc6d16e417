//! Limits of the feed operations, and wrong clocks.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::{GroupId, UserId};
use shardfeed_node::Error;
use shardfeed_node::app::feed::*;
use shardfeed_node::testing::Network;

fn create_post(text: &str) -> NewEntry {
    NewEntry::new(
        Audience::Public(POSTS_PURPOSE.into()),
        &json!({"text": text}),
    )
}

#[test]
fn batch_that_fails_after_its_first_write_stores_nothing() {
    let mut network = Network::new(1);
    let node = network.add_device();
    let unknown_group = NewEntry::new(Audience::Group(GroupId([9; 32])), &json!({}));
    let result = network.call(node, |app| {
        app.publish_entries(&[create_post("lost"), unknown_group])
    });
    assert!(matches!(result, Err(Error::NotFound(_))));
    let published = network
        .call(node, |app| app.publish_entry(&create_post("kept")))
        .unwrap();
    assert_eq!(
        (
            published.sequence,
            network.call(node, |app| app.count_entries()).unwrap()
        ),
        (1, 1)
    );
}

#[test]
fn counts_above_their_limits_are_refused() {
    let mut network = Network::new(1);
    let node = network.add_device();
    let create_user_id = |index: usize| UserId(blake3::hash(&index.to_le_bytes()).into());
    network
        .call(node, |app| {
            app.provision_follows((1..=MAX_FOLLOW_COUNT).map(create_user_id))
        })
        .unwrap();
    let batch = vec![create_post("text"); MAX_BATCH_ENTRY_COUNT + 1];
    let purposes: Vec<_> = (0..=MAX_FOLLOW_PURPOSE_COUNT)
        .map(|index| index.to_string())
        .collect();
    let query = "茶".repeat(MAX_SEARCH_CHARACTERS + 1);
    for result in [
        network.call(node, |app| app.publish_entries(&batch).map(drop)),
        network.call(node, |app| app.follow_user(create_user_id(0), None)),
        network.call(node, |app| {
            app.follow_user(create_user_id(1), Some(&purposes))
        }),
        network.call(node, |app| {
            app.search_entries(&query, &EntryQuery::default(), &PageRequest::default())
                .map(drop)
        }),
    ] {
        assert!(matches!(result, Err(Error::LimitExceeded(_))), "{result:?}");
    }
}

#[test]
fn many_logs_fetched_over_a_link_reach_a_follower_behind_a_forwarder() {
    const LOG_COUNT: u64 = 1_000;
    let mut network = Network::new(1);
    let [author, follower, forwarder, distant] = [(); 4].map(|()| network.add_device());
    let entries: Vec<_> = (0..LOG_COUNT)
        .map(|index| NewEntry::new(Audience::Public(index.to_string()), &json!({})))
        .collect();
    network
        .call(author, |app| app.publish_entries(&entries))
        .unwrap();
    let author_id = network.call(author, |app| Ok(app.get_user_id())).unwrap();
    for node in [follower, distant] {
        network
            .call(node, |app| app.follow_user(author_id, None))
            .unwrap();
        network.connect(node, forwarder);
    }
    network.run_for(Duration::from_secs(30));
    network.connect(follower, author);
    let timeout = Duration::from_secs(60);
    assert!(network.run_until(
        timeout,
        |network| network.get_store(follower).count_entries() > 0
    ));
    // The unfinished transfer must not keep the follower's digest from the router.
    network.set_paused(author, true);
    network.run_for(Duration::from_secs(15));
    let fetched_count = network.get_store(follower).count_entries();
    assert!(fetched_count < LOG_COUNT);
    assert_eq!(network.get_store(distant).count_entries(), fetched_count);
}

#[test]
fn post_dated_in_the_future_does_not_stay_on_top() {
    let mut network = Network::new(1);
    let (author, reader) = (network.add_device(), network.add_device());
    network.connect(reader, author);
    network.set_wall_clock(author, 4_000_000_000_000);
    let author_id = network.call(author, |app| Ok(app.get_user_id())).unwrap();
    network
        .call(reader, |app| app.follow_user(author_id, None))
        .unwrap();
    for (node, text) in [(author, "future"), (reader, "later")] {
        network
            .call(node, |app| app.publish_entry(&create_post(text)))
            .unwrap();
        network.run_for(Duration::from_secs(60));
    }
    let timeline = network
        .call(reader, |app| {
            app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
        })
        .unwrap();
    let texts: Vec<_> = timeline
        .entries
        .iter()
        .map(|item| item.entry.parse_content()["text"].take())
        .collect();
    assert_eq!(texts, ["later", "future"]);
}

#[test]
fn reaction_counts_saturate_and_keep_the_own_like() {
    let mut network = Network::new(1);
    let (author, reader) = (network.add_device(), network.add_device());
    network.connect(reader, author);
    let reader_id = network.call(reader, |app| Ok(app.get_user_id())).unwrap();
    let post = network
        .call(author, |app| app.publish_entry(&create_post("text")))
        .unwrap();
    let [reply, like] =
        [(POSTS_PURPOSE, "reply_to"), (LIKES_PURPOSE, "target")].map(|(purpose, field)| {
            NewEntry::new(
                Audience::Public(purpose.into()),
                &json!({field: post.entry_id}),
            )
        });
    let own_like = network
        .call(author, |app| app.publish_entry(&like))
        .unwrap();
    for entry in [reply, like] {
        network
            .call(reader, |app| {
                app.publish_entries(&vec![entry; MAX_REACTION_COUNT + 1])
            })
            .unwrap();
    }
    network
        .call(author, |app| app.follow_user(reader_id, None))
        .unwrap();
    network.run_for(Duration::from_secs(60));
    let item = network
        .call(author, |app| {
            while !app.update_search_index()? {}
            app.get_entry(post.entry_id)
        })
        .unwrap();
    assert_eq!(
        (item.reply_count, item.own_like_id),
        (MAX_REACTION_COUNT, Some(own_like.entry_id))
    );
}

#[test]
fn counts_catch_up_after_a_first_timeline_request() {
    let mut network = Network::new(1);
    let node = network.add_device();
    let post = network
        .call(node, |app| app.publish_entry(&create_post("text")))
        .unwrap();
    let like = NewEntry::new(
        Audience::Public(LIKES_PURPOSE.into()),
        &json!({"target": post.entry_id}),
    );
    let filler = vec![create_post("filler"); 1_000];
    for entries in [&filler, &filler, &vec![like], &filler] {
        network
            .call(node, |app| app.publish_entries(entries))
            .unwrap();
    }
    let like_counts = [(); 2].map(|()| {
        network.run_for(Duration::from_secs(5));
        network
            .call(node, |app| app.get_entry(post.entry_id))
            .unwrap()
            .like_count
    });
    assert_eq!(like_counts, [0, 1]);
}

#[test]
fn pages_end_at_8_mib_and_continue_without_a_gap() {
    let mut network = Network::new(1);
    let node = network.add_device();
    let posts = vec![create_post(&" ".repeat(100_000)); 100];
    network
        .call(node, |app| app.publish_entries(&posts))
        .unwrap();
    let mut request = PageRequest::default();
    let page_lengths = [(); 2].map(|()| {
        let page = network
            .call(node, |app| {
                app.list_entries(&EntryQuery::default(), &request)
            })
            .unwrap();
        request.after = page.next;
        page.entries.len()
    });
    assert_eq!((page_lengths, request.after), ([84, 16], None));
}

#[test]
fn search_page_ends_after_2500_candidates() {
    let mut network = Network::new(1);
    let node = network.add_device();
    // Each has every n-gram of the query without matching it.
    let candidates = vec![create_post("abc bcd"); 500];
    for _ in 0..5 {
        network
            .call(node, |app| app.publish_entries(&candidates))
            .unwrap();
    }
    network
        .call(node, |app| app.publish_entry(&create_post("abcd")))
        .unwrap();
    let mut request = PageRequest::default();
    let page_lengths = [(); 2].map(|()| {
        let page = network
            .call(node, |app| {
                app.search_entries("abcd", &EntryQuery::default(), &request)
            })
            .unwrap();
        request.after = page.next;
        page.entries.len()
    });
    assert_eq!((page_lengths, request.after), ([0, 1], None));
}
