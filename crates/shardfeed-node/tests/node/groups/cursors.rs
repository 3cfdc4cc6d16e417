//! The arrival cursor, page snapshots and unread counts when entries become visible late.

use serde_json::json;
use shardfeed_core::Hash;
use shardfeed_node::App;
use shardfeed_node::app::feed::{
    Audience, EntryOrder, EntryQuery, NewEntry, PageRequest, TimelineQuery,
};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, read_text};

/// A client that follows `order=arrival` on one node, two entries at a time.
struct Reader {
    node: NodeIndex,
    after: Option<String>,
}

impl Reader {
    fn read_new_texts(&mut self, fixture: &mut Fixture) -> Vec<String> {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let (query, mut texts) = (
            EntryQuery {
                order: EntryOrder::Arrival,
                group_id: Some(fixture.group_id),
                ..EntryQuery::default()
            },
            Vec::new(),
        );
        loop {
            let page = PageRequest {
                limit: Some(2),
                after: self.after.take(),
            };
            let list = fixture.call(self.node, |app, _| app.list_entries(&query, &page));
            texts.extend(list.entries.iter().map(read_text));
            self.after = list.resume;
            if list.next.is_none() {
                return texts;
            }
        }
    }
}

fn create_fixture() -> (Fixture, Reader) {
    let mut fixture = Fixture::new(1);
    let node = fixture.add_member(LEFT_RELAY);
    (fixture, Reader { node, after: None })
}

fn count_unread(fixture: &mut Fixture, node: NodeIndex) -> u64 {
    fixture.call(node, App::get_chat).unread_count
}

#[test]
fn message_arrives_and_is_unread_when_it_first_becomes_visible() {
    for is_block in [false, true] {
        let (mut fixture, mut reader) = create_fixture();
        let (node, author) = (reader.node, fixture.add_member(LEFT_RELAY));
        let author_id = fixture.get_user_id(author);
        let set_hidden = |fixture: &mut Fixture, is_hidden| {
            match (is_block, is_hidden) {
                (true, true) => fixture.call(node, |app, _| app.block_user(author_id)),
                (true, false) => fixture.call(node, |app, _| app.unblock_user(author_id)),
                (false, _) => fixture.call(FOUNDER, |app, group_id| {
                    app.set_author_hidden(group_id, author_id, is_hidden)
                }),
            }
            fixture.network.run_for(DELIVERY_TIMEOUT);
        };
        fixture.send_message(author, "before");
        assert_eq!(reader.read_new_texts(&mut fixture), ["before"]);
        set_hidden(&mut fixture, true);
        let delayed_texts = ["delayed 1", "delayed 2", "delayed 3"];
        delayed_texts
            .iter()
            .for_each(|text| fixture.send_message(author, text));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.send_message(FOUNDER, "during");
        assert_eq!(reader.read_new_texts(&mut fixture), ["during"]);
        fixture.call(node, App::mark_read);

        set_hidden(&mut fixture, false);
        assert_eq!(count_unread(&mut fixture, node), 3);
        fixture.send_message(author, "after");
        assert_eq!(
            reader.read_new_texts(&mut fixture),
            [&delayed_texts[..], &["after"]].concat()
        );
        reader.after = None;
        assert_eq!(reader.read_new_texts(&mut fixture).len(), 6);
    }
}

#[test]
fn message_that_is_hidden_between_two_polls_arrives_once_when_it_is_shown() {
    for (hiding_kind, polls_while_hidden) in (0..3).flat_map(|kind| [(kind, true), (kind, false)]) {
        let (mut fixture, mut reader) = create_fixture();
        let (node, author) = (reader.node, fixture.add_member(LEFT_RELAY));
        let author_id = fixture.get_user_id(author);
        fixture.send_message(author, "read");
        assert_eq!(reader.read_new_texts(&mut fixture), ["read"]);
        fixture.send_message(author, "hidden");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let entry_id = fixture.list_entries(node)[1].entry_id;
        let set_hidden = |fixture: &mut Fixture, is_hidden| {
            match (hiding_kind, is_hidden) {
                (0, true) => fixture.call(node, |app, _| app.block_user(author_id)),
                (0, false) => fixture.call(node, |app, _| app.unblock_user(author_id)),
                (1, _) => fixture.call(FOUNDER, |app, group_id| {
                    app.set_author_hidden(group_id, author_id, is_hidden)
                }),
                _ => fixture.call(FOUNDER, |app, group_id| {
                    app.set_message_hidden(group_id, entry_id, is_hidden)
                }),
            }
            fixture.network.run_for(DELIVERY_TIMEOUT);
        };
        set_hidden(&mut fixture, true);
        fixture.send_message(FOUNDER, "during");
        let mut texts = Vec::new();
        if polls_while_hidden {
            texts = reader.read_new_texts(&mut fixture);
        }
        set_hidden(&mut fixture, false);
        texts.extend(reader.read_new_texts(&mut fixture));
        for is_hidden in [true, false] {
            set_hidden(&mut fixture, is_hidden);
            texts.extend(reader.read_new_texts(&mut fixture));
        }
        texts.sort();
        assert_eq!(texts, ["during", "hidden"], "kind {hiding_kind}");
    }
}

#[test]
fn message_that_was_hidden_before_its_arrival_arrives_when_it_is_shown() {
    let (mut fixture, mut reader) = create_fixture();
    fixture.send_message(FOUNDER, "read");
    assert_eq!(reader.read_new_texts(&mut fixture), ["read"]);
    let store = fixture.network.stop_node(reader.node);
    fixture.send_message(FOUNDER, "hidden");
    let entries = fixture.list_entries(FOUNDER);
    let set_hidden = |fixture: &mut Fixture, is_hidden| {
        for entry in &entries {
            fixture.call(FOUNDER, |app, group_id| {
                app.set_message_hidden(group_id, entry.entry_id, is_hidden)
            });
        }
    };
    set_hidden(&mut fixture, true);
    fixture.send_message(FOUNDER, "later");
    fixture.network.start_node(reader.node, store).unwrap();
    assert_eq!(reader.read_new_texts(&mut fixture), ["later"]);
    set_hidden(&mut fixture, false);
    assert_eq!(reader.read_new_texts(&mut fixture), ["hidden"]);
}

#[test]
fn id_of_a_deleted_message_stays_a_cursor() {
    let (mut fixture, mut reader) = create_fixture();
    fixture.send_message(FOUNDER, "first");
    fixture.send_message(FOUNDER, "deleted");
    reader.read_new_texts(&mut fixture);
    let entry_id = fixture.list_entries(FOUNDER)[1].entry_id;
    fixture.call(FOUNDER, |app, _| app.delete_entry(entry_id));
    fixture.send_message(FOUNDER, "new");
    reader.after = Some(entry_id.to_string());
    assert_eq!(reader.read_new_texts(&mut fixture), ["new"]);
}

#[test]
fn cursor_returns_to_the_state_to_which_the_store_was_rolled_back() {
    let (mut fixture, mut reader) = create_fixture();
    fixture.send_message(FOUNDER, "in the backup");
    reader.read_new_texts(&mut fixture);
    let backup = fixture
        .network
        .get_store(reader.node)
        .copy_to_memory()
        .unwrap();
    // The restored store fetches none of these, so it assigns their positions to messages.
    let followed = fixture.get_user_id(FOUNDER);
    let posts = vec![NewEntry::new(Audience::Public("posts".into()), &json!({})); 100];
    fixture.call(FOUNDER, |app, _| app.publish_entries(&posts));
    fixture.call(reader.node, |app, _| app.follow_user(followed, None));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.send_message(FOUNDER, "after the backup");
    reader.read_new_texts(&mut fixture);

    fixture.network.stop_node(reader.node);
    fixture.network.start_node(reader.node, backup).unwrap();
    fixture.wait_for_state(reader.node, GroupState::Member);
    fixture.send_message(FOUNDER, "new");
    assert_eq!(
        reader.read_new_texts(&mut fixture),
        ["after the backup", "new"]
    );
}

#[test]
fn later_pages_of_replies_omit_a_new_reply() {
    let mut fixture = Fixture::new(1);
    let publish_post = |fixture: &mut Fixture, content| {
        let post = NewEntry::new(Audience::Public("posts".into()), &content);
        fixture
            .call(FOUNDER, |app, _| app.publish_entry(&post))
            .entry_id
    };
    let post_id = publish_post(&mut fixture, json!({}));
    let query = TimelineQuery {
        reply_to: Some(post_id),
        order: Some(EntryOrder::Oldest),
        ..TimelineQuery::default()
    };
    let reply_ids = [(); 2].map(|()| publish_post(&mut fixture, json!({"reply_to": post_id})));
    let page = PageRequest {
        limit: Some(1),
        after: None,
    };
    let after = fixture
        .call(FOUNDER, |app, _| app.list_timeline(&query, &page))
        .next;
    publish_post(&mut fixture, json!({"reply_to": post_id}));
    let timeline = fixture.call(FOUNDER, |app, _| {
        app.list_timeline(&query, &PageRequest { limit: None, after })
    });
    assert_eq!(
        Vec::from_iter(timeline.entries.iter().map(|item| item.entry.entry_id)),
        reply_ids[1..]
    );
}

#[test]
fn entry_id_cursor_skips_nothing_and_advances_after_a_restore() {
    for (read_count, page_limit) in [(3, 1), (4, 3), (5, 100)] {
        let (mut fixture, Reader { node, .. }) = create_fixture();
        let authors = [FOUNDER, fixture.add_member(LEFT_RELAY)];
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let mut backup = fixture.network.get_store(node).copy_to_memory().unwrap();
        backup
            .renew_incarnation(&mut rand::SeedableRng::seed_from_u64(2))
            .unwrap();
        let expected_texts = Vec::from_iter((0..8).map(|index| format!("message {index}")));
        for (text, author) in expected_texts.iter().zip(authors.iter().cycle()) {
            fixture.send_message(*author, text);
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        let mut entry_id = fixture.list_entries(node)[read_count - 1].entry_id;
        fixture.network.stop_node(node);
        fixture.network.start_node(node, backup).unwrap();
        fixture.network.run_for(DELIVERY_TIMEOUT);

        let query = EntryQuery {
            order: EntryOrder::Arrival,
            group_id: Some(fixture.group_id),
            ..EntryQuery::default()
        };
        let mut texts = Vec::new();
        for _ in 0..=expected_texts.len() {
            let page = PageRequest {
                limit: Some(page_limit),
                after: Some(entry_id.to_string()),
            };
            let entries = fixture
                .call(node, |app, _| app.list_entries(&query, &page))
                .entries;
            texts.extend(entries.iter().map(read_text));
            entry_id = entries.last().map_or(entry_id, |entry| entry.entry_id);
            let store = fixture.network.stop_node(node);
            fixture.network.start_node(node, store).unwrap();
        }
        // The client has the entry of its first cursor, which a rewound page omits.
        let cursor_text = &expected_texts[read_count - 1];
        texts.extend((!texts.contains(cursor_text)).then(|| cursor_text.clone()));
        texts.sort();
        assert_eq!(texts, expected_texts);
    }
}

#[test]
fn client_that_processes_parts_of_pages_reaches_the_end_after_a_restore() {
    for (processed_count, page_limit) in [(1, 100), (2, 100), (5, 100), (3, 4), (7, 10)] {
        let (mut fixture, Reader { node, .. }) = create_fixture();
        let authors = [FOUNDER, fixture.add_member(LEFT_RELAY)];
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let mut backup = fixture.network.get_store(node).copy_to_memory().unwrap();
        backup
            .renew_incarnation(&mut rand::SeedableRng::seed_from_u64(2))
            .unwrap();
        for (index, author) in (0..24).zip(authors.iter().cycle()) {
            fixture.send_message(*author, &index.to_string());
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let query = EntryQuery {
            order: EntryOrder::Arrival,
            group_id: Some(fixture.group_id),
            ..EntryQuery::default()
        };
        let list_ids = |fixture: &mut Fixture, limit, after: Option<&Hash>| {
            let page = PageRequest {
                limit: Some(limit),
                after: after.map(Hash::to_string),
            };
            let list = fixture.call(node, |app, _| app.list_entries(&query, &page));
            Vec::from_iter(list.entries.iter().map(|entry| entry.entry_id))
        };
        let mut processed_ids = list_ids(&mut fixture, 9, None);
        fixture.network.stop_node(node);
        fixture.network.start_node(node, backup).unwrap();
        fixture.network.run_for(DELIVERY_TIMEOUT);

        for poll_count in 0.. {
            let entry_ids = list_ids(&mut fixture, page_limit, processed_ids.last());
            assert_eq!(
                list_ids(&mut fixture, page_limit, processed_ids.last()),
                entry_ids,
                "retry"
            );
            if entry_ids.is_empty() {
                break;
            }
            processed_ids.extend(entry_ids.into_iter().take(processed_count));
            assert!(poll_count < 30, "{processed_count} of {page_limit}");
        }
        processed_ids.sort();
        processed_ids.dedup();
        assert_eq!(processed_ids.len(), 24);
    }
}

#[test]
fn client_that_follows_next_and_keeps_an_entry_id_reaches_the_end_after_a_restore() {
    for (read_count, page_limit) in [(1, 2), (9, 1), (9, 5), (23, 5), (24, 5), (24, 23)] {
        let (mut fixture, Reader { node, .. }) = create_fixture();
        let authors = [FOUNDER, fixture.add_member(LEFT_RELAY)];
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let mut backup = fixture.network.get_store(node).copy_to_memory().unwrap();
        backup
            .renew_incarnation(&mut rand::SeedableRng::seed_from_u64(2))
            .unwrap();
        for (index, author) in (0..24).zip(authors.iter().cycle()) {
            fixture.send_message(*author, &index.to_string());
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let query = EntryQuery {
            order: EntryOrder::Arrival,
            group_id: Some(fixture.group_id),
            ..EntryQuery::default()
        };
        let list_all_ids = |fixture: &mut Fixture, after: Option<&Hash>| {
            let (mut after, mut entry_ids) = (after.map(Hash::to_string), Vec::new());
            loop {
                let limit = Some(page_limit);
                let page = PageRequest { limit, after };
                let list = fixture.call(node, |app, _| app.list_entries(&query, &page));
                entry_ids.extend(list.entries.iter().map(|entry| entry.entry_id));
                after = list.next;
                if after.is_none() {
                    return entry_ids;
                }
            }
        };
        let mut read_ids = list_all_ids(&mut fixture, None);
        read_ids.truncate(read_count);
        fixture.network.stop_node(node);
        fixture.network.start_node(node, backup).unwrap();
        fixture.network.run_for(DELIVERY_TIMEOUT);

        for _ in 0..2 {
            let entry_ids = list_all_ids(&mut fixture, read_ids.last());
            let retried_ids = list_all_ids(&mut fixture, read_ids.last());
            assert_eq!(retried_ids, entry_ids, "retry");
            read_ids.extend(entry_ids);
        }
        assert_eq!(list_all_ids(&mut fixture, read_ids.last()), []);
        read_ids.sort();
        read_ids.dedup();
        assert_eq!(read_ids.len(), 24);
    }
}

/// A client holds the id of the last message before a restore, and misses a new message that the refill
/// stores before that one. Another client reads all pages first, and continues by `resume` or by entry id.
fn assert_second_client_skips_nothing(uses_resume: bool) {
    for author_index in 0..2 {
        let (mut fixture, mut other_client) = create_fixture();
        let (node, authors) = (other_client.node, [FOUNDER, fixture.add_member(LEFT_RELAY)]);
        fixture.send_message(FOUNDER, "in the backup");
        other_client.read_new_texts(&mut fixture);
        let mut backup = fixture.network.get_store(node).copy_to_memory().unwrap();
        backup
            .renew_incarnation(&mut rand::SeedableRng::seed_from_u64(2))
            .unwrap();
        fixture.send_message(authors[author_index], "read");
        other_client.read_new_texts(&mut fixture);
        let entries = fixture.list_entries(node);
        let mut client = Reader {
            node,
            after: Some(entries[1].entry_id.to_string()),
        };
        if !uses_resume {
            other_client.after = Some(entries[0].entry_id.to_string());
        }
        fixture.network.stop_node(node);
        fixture.send_message(authors[1 - author_index], "unread");
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.start_node(node, backup).unwrap();
        other_client.read_new_texts(&mut fixture);
        let texts = client.read_new_texts(&mut fixture);
        assert!(texts.contains(&"unread".into()), "a message is skipped");
    }
}

#[test]
fn client_that_uses_resume_does_not_move_the_entry_id_cursor_of_another() {
    assert_second_client_skips_nothing(true);
}

#[test]
#[should_panic(expected = "a message is skipped")]
fn two_clients_with_entry_id_cursors_skip_nothing_after_a_restore() {
    assert_second_client_skips_nothing(false);
}
