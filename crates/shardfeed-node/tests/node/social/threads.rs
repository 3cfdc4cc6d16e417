//! Threads with deleted, missing and large posts.

use super::*;

#[test]
fn answers_to_a_deleted_reply_stay_in_the_thread() {
    let mut village = Village::new();
    let (author, post_id, [replier, reader]) = village.create_post(["Lan", "Bo"]);
    let question_id = village.reply(replier, post_id, "question");
    village.settle();
    village.reply(author, question_id, "answer");
    village.call(replier, |app| app.delete_entry(question_id));
    village.settle();
    // The reader never holds the payload of the question.
    village.list_replies(reader, post_id);
    village.settle();
    for node in [author, replier, reader] {
        assert_eq!(village.list_replies(node, post_id), ["answer"]);
    }
}

#[test]
fn answers_to_a_blocked_reply_stay_in_the_thread_after_a_rebuild() {
    let mut village = Village::new();
    let (author, post_id, [replier]) = village.create_post(["Lan"]);
    let question_id = village.reply(replier, post_id, "question");
    village.settle();
    let answer_id = village.reply(author, question_id, "answer");
    let replier_id = village.get_user_id(replier);
    village.call(author, |app| app.block_user(replier_id));
    village.settle();
    village.network.restart_node_after_rebuild(author).unwrap();
    village.settle();
    let ancestors = (village.call(author, |app| app.get_thread(answer_id))).ancestors;
    let ancestor_texts = Vec::from_iter(ancestors.iter().map(get_text));
    assert_eq!(
        [ancestor_texts, village.list_replies(author, post_id)],
        [["post"], ["answer"]]
    );
}

#[test]
fn reply_reaches_a_thread_whose_first_post_its_author_lacked() {
    let mut village = Village::new();
    let (author, post_id, []) = village.create_post([]);
    let (mut parent_id, mut parent_author) = (post_id, village.get_user_id(author));
    let texts = ["1", "2", "3", "4"];
    for text in texts {
        let node = village.add_user(text);
        village.call(node, |app| app.follow_user(parent_author, None));
        village.settle();
        let content =
            json!({"text": text, "reply_to": parent_id, "reply_to_author": parent_author});
        parent_id = village.publish(node, POSTS_PURPOSE, content);
        parent_author = village.get_user_id(node);
        let store = village.network.crash_node(node);
        village.network.start_node(node, store).unwrap();
    }
    village.settle();
    assert_eq!(village.list_replies(author, post_id), texts);
}

#[test]
fn listing_nested_replies_takes_linear_time() {
    let mut village = Village::new();
    let (author, post_id, []) = village.create_post([]);
    let mut parent_id = post_id;
    for index in 0..60 {
        let readings = vec![json!({"t": 1}); 4_000];
        let content =
            json!({"text": index.to_string(), "reply_to": parent_id, "readings": readings});
        parent_id = village.publish(author, POSTS_PURPOSE, content);
    }
    while !village.call(author, App::update_search_index) {}
    let mut measure_call = |operation: &dyn Fn(&mut App) -> shardfeed_node::Result<usize>| {
        let durations = (0..5).map(|_| {
            let start = std::time::Instant::now();
            assert_eq!(village.call(author, operation), 60);
            start.elapsed()
        });
        durations.min().unwrap()
    };
    // Listing the ancestors parses each entry once.
    let linear_duration = measure_call(&|app| Ok(app.get_thread(parent_id)?.ancestors.len()));
    let duration = measure_call(&|app| Ok(app.get_thread(post_id)?.replies.len()));
    assert!(
        duration < 4 * linear_duration,
        "{duration:?} against {linear_duration:?}"
    );
}

#[test]
fn deletion_reaches_a_contact_that_is_not_subscribed() {
    let mut village = Village::new();
    let (author, post_id, []) = village.create_post([]);
    let (reader, author_id) = (village.add_user("Lan"), village.get_user_id(author));
    village.call(reader, |app| app.fetch_user(author_id));
    for _ in 0..25 {
        village.publish(author, POSTS_PURPOSE, json!({"text": "x".repeat(100_000)}));
        village.network.run_for(Duration::from_secs(1));
    }
    village.call(reader, |app| app.get_entry(post_id));
    village.call(author, |app| app.delete_entry(post_id));
    village.settle();
    assert!(village.call(reader, |app| Ok(app.get_entry(post_id).is_err())));
}

#[test]
fn reply_below_a_deleted_reply_reaches_the_thread() {
    let mut village = Village::new();
    let (author, post_id, [asker, answerer, replier]) = village.create_post(["Lan", "Bo", "Mei"]);
    let question_id = village.reply(asker, post_id, "question");
    village.list_replies(answerer, post_id);
    village.settle();
    let asker_id = village.get_user_id(asker);
    let content = json!({"text": "answer", "reply_to": question_id, "reply_to_author": asker_id});
    let answer_id = village.publish(answerer, POSTS_PURPOSE, content);
    village.call(asker, |app| app.delete_entry(question_id));
    village.settle();
    village.list_replies(replier, post_id);
    village.settle();
    village.reply(replier, answer_id, "follow-up");
    village.settle();
    assert_eq!(
        village.list_replies(author, post_id),
        ["answer", "follow-up"]
    );
    let thread = village.call(replier, |app| app.get_thread(answer_id));
    assert_eq!(thread.ancestors.len(), 1);
}

#[test]
fn count_and_ancestors_continue_across_consecutive_deleted_replies() {
    let mut village = Village::new();
    let (author, post_id, repliers) = village.create_post(["Lan", "Bo", "Mei"]);
    let mut entry_ids = vec![post_id];
    for (index, node) in repliers.into_iter().enumerate() {
        village.list_replies(node, post_id);
        village.settle();
        entry_ids.push(village.reply(node, entry_ids[index], &index.to_string()));
        village.settle();
    }
    for index in 0..2 {
        village.call(repliers[index], |app| {
            app.delete_entry(entry_ids[index + 1])
        });
    }
    village.settle();
    for node in [author, repliers[2]] {
        assert_eq!(village.list_replies(node, post_id), ["2"]);
        for (entry_id, is_stored) in [(entry_ids[3], true), (entry_ids[2], false)] {
            let thread = village.call(node, |app| app.get_thread(entry_id));
            let ancestors = thread.ancestors.iter();
            let actual =
                Vec::from_iter(ancestors.map(|item| (item.entry.entry_id, item.reply_count)));
            assert_eq!(
                (actual, thread.entry.is_some()),
                (vec![(post_id, 1)], is_stored)
            );
        }
    }
}

#[test]
fn unindexed_reactions_are_listed_on_a_full_disk() {
    let mut village = Village::new();
    let (author, post_id, [friend]) = village.create_post(["Lan"]);
    village.network.disconnect(author, village.relay);
    let reply_id = village.reply(friend, post_id, "reply");
    village.reply(friend, reply_id, "nested");
    village.publish(friend, LIKES_PURPOSE, json!({"target": post_id}));
    let content = json!({"text": "a later post with several indexed words"});
    let posts = vec![NewEntry::new(Audience::Public(POSTS_PURPOSE.into()), &content); 500];
    for _ in 0..4 {
        village.call(friend, |app| app.publish_entries(&posts));
    }
    let friend_id = village.get_user_id(friend);
    village.call(author, |app| app.follow_user(friend_id, None));
    village.settle();
    village.network.connect(author, village.relay);
    // The disk fills before the idle node finds the reactions and indexes them.
    village.network.run_for(Duration::from_millis(1500));
    assert!(village.network.get_store(author).get_term_backlog() > 2_000);

    for size_limit in [Some(0), Some(0), None] {
        let store = village.network.get_store(author);
        store.set_size_limit(size_limit).unwrap();
        if size_limit.is_none() {
            // A store in memory learns of free space only from a commit.
            village.publish(author, POSTS_PURPOSE, json!({"text": "second"}));
        }
        // A read meets the full disk before the background scan does.
        village.list_replies(author, post_id);
        village.settle();
        assert_eq!(village.list_replies(author, post_id), ["reply", "nested"]);
        village.settle();
        let post = village.call(author, |app| app.get_entry(post_id));
        assert_eq!((post.reply_count, post.like_count), (1, 1));
        let mut notifications = village.list_notifications(author);
        notifications.sort();
        assert_eq!(
            notifications,
            [Reply, Like, Follow].map(|kind| (kind, "Lan".into()))
        );
        let backlog = village.network.get_store(author).get_term_backlog();
        assert_eq!(backlog > 2_000, size_limit.is_some());
    }
}

#[test]
fn reply_below_more_than_64_posts_reaches_the_thread() {
    let mut village = Village::new();
    let (author, post_id, []) = village.create_post([]);
    let (mut parent_id, author_id) = (post_id, village.get_user_id(author));
    let [replier, stranger] = ["Lan", "Bo"].map(|name| village.add_user(name));
    for index in 0..70 {
        let content =
            json!({"text": index.to_string(), "reply_to": parent_id, "reply_to_author": author_id});
        parent_id = village.publish(replier, POSTS_PURPOSE, content);
    }
    for user_id in [author_id, village.get_user_id(replier)] {
        village.call(stranger, |app| app.follow_user(user_id, None));
    }
    village.settle();
    let reply_id = village.reply(stranger, parent_id, "deep");
    village.settle();
    village.list_replies(author, post_id);
    village.settle();
    let replies = village.list_replies(author, post_id);
    assert_eq!(replies.last().map(String::as_str), Some("deep"));
    let thread = village.call(author, |app| app.get_thread(reply_id));
    assert_eq!(thread.ancestors.len(), 63);
}
