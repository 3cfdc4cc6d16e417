//! The arrival cursor, page snapshots and unread counts when entries become visible late.

mod resets;

use serde_json::json;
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
        fixture.disconnect_nodes(&[author]);
        set_hidden(&mut fixture, true);
        let delayed_texts = ["delayed 1", "delayed 2", "delayed 3"];
        delayed_texts
            .iter()
            .for_each(|text| fixture.send_message(author, text));
        fixture.reconnect_nodes(&[author]);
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
