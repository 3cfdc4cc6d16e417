//! Replies by a stranger whose log exceeds the allowance of a contact.

use super::*;

fn publish_posts(village: &mut Village, node: NodeIndex, post_count: usize) -> Vec<Hash> {
    let content = json!({"text": "x".repeat(1_000)});
    let post = NewEntry::new(Audience::Public(POSTS_PURPOSE.into()), &content);
    let mut entry_ids = Vec::new();
    for posts in vec![post; post_count].chunks(1_000) {
        let published = village.call(node, |app| app.publish_entries(posts));
        entry_ids.extend(published.iter().map(|entry| entry.entry_id));
    }
    village.settle();
    entry_ids
}

fn count_replies(village: &mut Village, node: NodeIndex) -> usize {
    village.list_notifications(node);
    village.settle();
    let notifications = village.list_notifications(node).into_iter();
    notifications.filter(|(kind, _)| *kind == Reply).count()
}

#[test]
fn reply_of_a_long_log_arrives_and_is_deleted_behind_later_posts() {
    for later_post_count in [50, 0] {
        let mut village = Village::new();
        let (author, post_id, [lan]) = village.create_post(["Lan"]);
        let entry_ids = publish_posts(&mut village, lan, 9_000);
        village.network.disconnect(author, village.relay);
        let reply_id = village.reply(lan, post_id, "reply");
        publish_posts(&mut village, lan, later_post_count);
        village.network.connect(author, village.relay);
        assert_eq!(
            count_replies(&mut village, author),
            1,
            "the reply is missing"
        );
        village.network.disconnect(author, village.relay);
        // The author's device never had the other deleted posts.
        for entry_id in entry_ids[7_000..8_000].iter().chain([&reply_id]) {
            village.call(lan, |app| app.delete_entry(*entry_id));
        }
        publish_posts(&mut village, lan, 50);
        village.network.connect(author, village.relay);
        assert_eq!(
            count_replies(&mut village, author),
            0,
            "the deleted reply is listed"
        );
    }
}

#[test]
fn reader_of_a_thread_gets_a_reply_of_a_long_log_behind_later_posts() {
    let mut village = Village::new();
    let (_, post_id, [lan, reader]) = village.create_post(["Lan", "Reader"]);
    publish_posts(&mut village, lan, 9_000);
    village.reply(lan, post_id, "reply");
    publish_posts(&mut village, lan, 50);
    for _ in 0..2 {
        village.list_replies(reader, post_id);
        village.network.run_for(DELIVERY_TIMEOUT / 2);
    }
    assert_eq!(village.list_replies(reader, post_id), ["reply"]);
}

/// Publishes `reply_count` replies to `post_id` in one batch, each followed by `gap_count` posts of
/// `post_bytes`. Returns the ids of the replies and those of the posts.
fn publish_spaced_replies(
    village: &mut Village,
    node: NodeIndex,
    (post_id, author_id): (Hash, UserId),
    (reply_count, gap_count, post_bytes): (usize, usize, usize),
) -> [Vec<Hash>; 2] {
    let reply = json!({"text": "reply", "reply_to": post_id, "reply_to_author": author_id});
    let [reply, post] = [reply, json!({"text": "x".repeat(post_bytes)})]
        .map(|content| NewEntry::new(Audience::Public(POSTS_PURPOSE.into()), &content));
    let batch = vec![[vec![reply], vec![post; gap_count]].concat(); reply_count].concat();
    let published = village.call(node, |app| app.publish_entries(&batch));
    let mut entry_ids = [Vec::new(), Vec::new()];
    for (index, entry) in published.iter().enumerate() {
        entry_ids[usize::from(index % (gap_count + 1) != 0)].push(entry.entry_id);
    }
    entry_ids
}

fn count_stored_replies(village: &mut Village, node: NodeIndex, post_id: Hash) -> usize {
    let query = TimelineQuery {
        reply_to: Some(post_id),
        include_excerpts: true,
        ..TimelineQuery::default()
    };
    let page = PageRequest {
        limit: Some(200),
        after: None,
    };
    let timeline = village.call(node, |app| app.list_timeline(&query, &page));
    timeline.entries.len()
}

#[test]
fn every_reply_of_one_batch_of_a_long_log_arrives() {
    // The runs of the last layout exceed the 256 KiB that a relay may answer about one contact per hour.
    for (layout, timeout_seconds) in [
        ((5, 1, 50_000), 60),
        ((6, 80, 1_000), 60),
        ((12, 80, 1_000), 4_300),
    ] {
        let mut village = Village::new();
        let (author, post_id, [lan]) = village.create_post(["Lan"]);
        let author_id = village.call(author, |app| Ok(app.get_user_id()));
        publish_posts(&mut village, lan, 9_000);
        village.network.disconnect(author, village.relay);
        publish_spaced_replies(&mut village, lan, (post_id, author_id), layout);
        publish_posts(&mut village, lan, 50);
        village.network.connect(author, village.relay);
        village
            .network
            .run_for(Duration::from_secs(timeout_seconds));
        let reply_count = count_stored_replies(&mut village, author, post_id);
        assert_eq!(reply_count, layout.0, "layout {layout:?}");
    }
}

#[test]
fn deletions_between_many_excerpts_do_not_delay_those_of_replies() {
    let mut village = Village::new();
    let (author, post_id, [lan]) = village.create_post(["Lan"]);
    let author_id = village.call(author, |app| Ok(app.get_user_id()));
    publish_posts(&mut village, lan, 9_000);
    village.network.disconnect(author, village.relay);
    let (mut reply_ids, mut gap_ids) = (Vec::new(), Vec::new());
    for _ in 0..70 {
        // A run ends with its batch, so the excerpt of the reply holds none of the posts.
        let target = (post_id, author_id);
        let [replies, _] = publish_spaced_replies(&mut village, lan, target, (1, 0, 0));
        reply_ids.extend(replies);
        gap_ids.extend(publish_posts(&mut village, lan, 100));
    }
    publish_posts(&mut village, lan, 50);
    village.network.connect(author, village.relay);
    village.network.run_for(Duration::from_secs(120));
    assert_eq!(count_stored_replies(&mut village, author, post_id), 70);

    village.network.disconnect(author, village.relay);
    for entry_id in gap_ids.iter().chain(reply_ids.iter().step_by(7)) {
        village.call(lan, |app| app.delete_entry(*entry_id));
    }
    publish_posts(&mut village, lan, 50);
    village.network.connect(author, village.relay);
    village.network.run_for(Duration::from_secs(60));
    assert_eq!(count_stored_replies(&mut village, author, post_id), 60);
}
