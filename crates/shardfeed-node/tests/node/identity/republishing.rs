//! A device that cannot detect its restore, and publishes again what the fork has hidden.

use serde_json::{Value, json};
use shardfeed_core::Hash;
use shardfeed_node::App;
use shardfeed_node::app::AppConfig;
use shardfeed_node::app::feed::{Audience, Entry, EntryQuery, NewEntry, PageRequest};
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

fn publish_content(
    fixture: &mut Fixture,
    node: NodeIndex,
    audience: &Audience,
    content: Value,
) -> Hash {
    let entry = NewEntry::new(audience.clone(), &content);
    fixture.call(node, |app| app.publish_entry(&entry)).entry_id
}

/// Lists the texts and entries of the author on `node`, ordered by text.
fn list_texts(fixture: &mut Fixture, node: NodeIndex, audience: &Audience) -> Vec<(String, Entry)> {
    let mut query = EntryQuery {
        author: Some(fixture.author),
        ..EntryQuery::default()
    };
    match audience {
        Audience::Public(purpose) => query.purpose = Some(purpose.clone()),
        Audience::Group(group_id) => query.group_id = Some(*group_id),
    }
    let list = fixture.call(node, |app| {
        app.list_entries(&query, &PageRequest::default())
    });
    let mut texts = Vec::from_iter(list.entries.into_iter().map(|entry| {
        let text = entry.parse_content()["text"].as_str().unwrap().to_owned();
        (text, entry)
    }));
    texts.sort_by(|left, right| left.0.cmp(&right.0));
    texts
}

#[test]
fn entries_of_both_branches_are_listed_once_and_deleted_ones_never() {
    for is_public in [true, false] {
        let mut fixture = Fixture::new(1);
        let code = fixture.call(PRIMARY, App::create_link_code);
        let device = fixture.network.add_node(AppConfig {
            identity: IdentitySource::Link(code),
            republishes_branches: true,
            ..AppConfig::default()
        });
        fixture.connect_and_sync(device, RELAY);
        let (audience, reader) = match is_public {
            true => (Audience::Public("posts".into()), FOLLOWER),
            false => {
                let group = NewGroup {
                    name: "group".into(),
                    ..NewGroup::default()
                };
                let group_id = fixture.call(PRIMARY, |app| app.create_group(group));
                (Audience::Group(group_id), PRIMARY)
            }
        };
        fixture.run_sync();
        let publish_text = |fixture: &mut Fixture, text: &str| {
            publish_content(fixture, device, &audience, json!({"text": text}))
        };
        let assert_texts = |fixture: &mut Fixture, expected: &[&str]| {
            fixture.run_sync();
            for node in [device, reader] {
                let texts = list_texts(fixture, node, &audience);
                let texts = Vec::from_iter(texts.iter().map(|(text, _)| text));
                assert_eq!(texts, expected, "{node:?}, {audience:?}");
            }
        };
        publish_text(&mut fixture, "a");
        let deleted_ids = ["x", "y"].map(|text| publish_text(&mut fixture, text));
        fixture.run_sync();
        let [first_copy, second_copy] = [(); 2].map(|()| fixture.copy_store(device));
        let parent_id = publish_text(&mut fixture, "b");
        let reply = json!({"text": "c", "reply_to": parent_id});
        publish_content(&mut fixture, device, &audience, reply);
        fixture.call(device, |app| app.delete_entry(deleted_ids[0]));
        assert_texts(&mut fixture, &["a", "b", "c", "y"]);
        let timestamp = list_texts(&mut fixture, reader, &audience)[1].1.timestamp;

        fixture.network.disconnect(device, RELAY);
        fixture.replace_store(device, first_copy);
        let [.., draft_id] = ["d", "d", "z"].map(|text| publish_text(&mut fixture, text));
        for entry_id in [draft_id, deleted_ids[1]] {
            fixture.call(device, |app| app.delete_entry(entry_id));
        }
        fixture.network.connect(device, RELAY);
        assert_texts(&mut fixture, &["a", "b", "c", "d", "d"]);
        let texts = list_texts(&mut fixture, reader, &audience);
        assert_eq!(texts[1].1.timestamp, timestamp);
        assert_eq!(
            texts[2].1.parse_content()["reply_to"],
            json!(texts[1].1.entry_id)
        );
        let forks = fixture.call(reader, |app| app.list_forks(&PageRequest::default()));
        assert_eq!(forks.forks.len(), 1);

        fixture.call(PRIMARY, |app| app.delete_entry(texts[2].1.entry_id));
        assert_texts(&mut fixture, &["a", "b", "d", "d"]);
        fixture.replace_store(device, second_copy);
        assert_texts(&mut fixture, &["a", "b", "d", "d"]);
    }
}
