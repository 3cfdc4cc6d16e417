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
