//! Compressed content: what peers store, and what they show.

use serde_json::value::RawValue;
use shardfeed_core::Topic;
use shardfeed_core::log::PayloadHeader;
use shardfeed_node::app::feed::{
    Audience, Entry, EntryQuery, NewEntry, POSTS_PURPOSE, PageRequest,
};
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text};
use super::mirrors::create_mirrored_group;

/// The first two compress. The last is 10 bytes of noise under a key of noise.
const CONTENTS: [&str; 3] = [
    r#"{"text":"河里的水又涨了，老桥那边不要走了，从上面那条路过来"}"#,
    "{ \"price\": 1.10,\n  \"text\": \"The road to town is closed until Friday \\u4f60\", \"a\": 12345678901234567890123 }",
    r#"{"q~Z":"|Xj`Q^z%Kv"}"#,
];

fn list_posts(fixture: &mut Fixture, node: NodeIndex) -> Vec<Entry> {
    let query = EntryQuery {
        purpose: Some(POSTS_PURPOSE.into()),
        ..EntryQuery::default()
    };
    (fixture.call(node, |app, _| {
        app.list_entries(&query, &PageRequest::default())
    }))
    .entries
}

/// Returns whether each of `entries` is compressed in the store of `node`, and its body's length.
fn list_bodies(fixture: &mut Fixture, node: NodeIndex, entries: &[Entry]) -> Vec<(bool, usize)> {
    let read_body = |entry: &Entry| {
        fixture.call(node, |app, _| {
            let topic = (entry.group_id).map_or(Topic::User(entry.author), Topic::Group);
            let log = app.get_store().get_log(&topic, &entry.log_id)?.unwrap();
            let row = app.get_store().get_entry(log.key, entry.sequence)?.unwrap();
            let (header, body) = PayloadHeader::split_payload(&row.payload).unwrap();
            Ok((header.is_compressed, body.len()))
        })
    };
    entries.iter().map(read_body).collect()
}

#[test]
fn relays_store_the_compressed_form_and_readers_get_the_bytes_of_the_author() {
    const SEAL_BYTES: usize = 18;
    let mut fixture = Fixture::new(1);
    create_mirrored_group(&mut fixture, &[RIGHT_RELAY]);
    let member = fixture.add_member(RIGHT_RELAY);
    fixture.call(FOUNDER, |app, group_id| {
        let audiences = [
            (Some(POSTS_PURPOSE.to_owned()), None),
            (None, Some(group_id)),
        ];
        let entries = audiences.iter().flat_map(|(purpose, group_id)| {
            CONTENTS.map(|content| NewEntry {
                purpose: purpose.clone(),
                group_id: *group_id,
                content: RawValue::from_string(content.to_owned()).unwrap(),
            })
        });
        app.publish_entries(&Vec::from_iter(entries))
    });
    fixture.network.run_for(std::time::Duration::from_secs(10));
    // The group starts with one message.
    let (posts, messages) = (
        list_posts(&mut fixture, LEFT_RELAY),
        fixture.list_entries(member).split_off(1),
    );
    for (entries, relay, seal_bytes) in
        [(posts, LEFT_RELAY, 0), (messages, RIGHT_RELAY, SEAL_BYTES)]
    {
        assert_eq!(
            Vec::from_iter(entries.iter().map(|entry| entry.content.get())),
            CONTENTS
        );
        let bodies = list_bodies(&mut fixture, relay, &entries);
        assert!(bodies[0].0 && bodies[0].1 - seal_bytes < CONTENTS[0].len() * 45 / 100);
        assert!(bodies[1].0 && (bodies[1].1 - seal_bytes).is_multiple_of(8));
        assert_eq!(bodies[2], (false, CONTENTS[2].len() + seal_bytes));
    }
    let found = fixture.call(member, |app, _| {
        app.search_entries("老桥", &EntryQuery::default(), &PageRequest::default())
    });
    assert_eq!(found.entries[0].entry.content.get(), CONTENTS[0]);
}

/// Returns the bytes that a member receives while it catches up on 90 messages and 90 posts.
fn measure_catch_up_bytes(is_mirrored: bool, is_compression_disabled: bool) -> u64 {
    const ENTRY_COUNT: usize = 90;
    const TEXT: &str = "你们家的稻子割完了没有？我下午过来帮忙。河里的水又涨了，老桥那边不要走了。\
        Has anyone seen two brown goats near the school? The road to town is closed until Friday.";
    let mut fixture = Fixture::new(2);
    let store = fixture.network.stop_node(FOUNDER);
    let config = &mut fixture.network.get_config_mut(FOUNDER).app;
    config.is_compression_disabled = is_compression_disabled;
    fixture.network.start_node(FOUNDER, store).unwrap();
    if is_mirrored {
        create_mirrored_group(&mut fixture, &[RIGHT_RELAY]);
    }
    let member = fixture.add_member(RIGHT_RELAY);
    let founder_id = fixture.get_user_id(FOUNDER);
    fixture.call(member, |app, _| app.follow_user(founder_id, None));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let initial_count = fixture.list_entries(member).len();

    fixture.network.disconnect(member, RIGHT_RELAY);
    fixture.call(FOUNDER, |app, group_id| {
        let audiences = [
            Audience::Public(POSTS_PURPOSE.into()),
            Audience::Group(group_id),
        ];
        let entries = audiences.map(|audience| {
            vec![NewEntry::new(audience, &serde_json::json!({"text": TEXT})); ENTRY_COUNT]
        });
        app.publish_entries(&entries.concat())
    });
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let count_received_bytes = |fixture: &Fixture| {
        let traffic = fixture.network.get_engine(member).get_traffic();
        traffic.bytes_received
    };
    let initial_bytes = count_received_bytes(&fixture);
    fixture.network.connect(member, RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let message_count = fixture.list_entries(member).len();
    assert_eq!(message_count, initial_count + ENTRY_COUNT);
    assert_eq!(read_text(&list_posts(&mut fixture, member)[0]), TEXT);
    count_received_bytes(&fixture) - initial_bytes
}

#[test]
fn compression_saves_bytes_in_a_catch_up() {
    for is_mirrored in [false, true] {
        let [compressed, uncompressed] =
            [false, true].map(|is_disabled| measure_catch_up_bytes(is_mirrored, is_disabled));
        assert!(
            compressed * 10 < uncompressed * 8,
            "{compressed} bytes against {uncompressed}; is_mirrored is {is_mirrored}"
        );
    }
}
