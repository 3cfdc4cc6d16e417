//! A new device's first page of entries, behind a history that takes minutes.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::json;
use shardfeed_core::{Hash, Topic};
use shardfeed_node::App;
use shardfeed_node::app::feed::{
    Audience, EntryOrder, EntryQuery, NewEntry, PageRequest, TimelineQuery,
};
use shardfeed_node::app::groups::NewGroup;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};
use super::new_device::link_slow_device;

const AUTHOR_COUNT: usize = 30;
const GROUP_COUNT: usize = 20;

fn publish_texts(
    fixture: &mut Fixture,
    node: NodeIndex,
    audience: Audience,
    entry_count: usize,
    text: &str,
) {
    let entries = vec![NewEntry::new(audience, &json!({"text": text})); entry_count];
    fixture.call(node, |app, _| app.publish_entries(&entries));
}

fn count_entries(fixture: &mut Fixture, node: NodeIndex, topics: &[Topic]) -> Vec<u64> {
    let store = fixture.network.get_store(node);
    (topics
        .iter()
        .map(|topic| store.count_topic_entries(topic).unwrap()))
    .collect()
}

#[test]
fn the_newest_entries_of_all_topics_precede_the_history_of_any() {
    let mut fixture = Fixture::new(1);
    let mut sources = Vec::new();
    for _ in 0..AUTHOR_COUNT {
        let author = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        fixture.call_with_user(
            FOUNDER,
            |app, _, user_id| app.follow_user(user_id, None),
            author,
        );
        sources.push((
            author,
            Topic::User(fixture.get_user_id(author)),
            Audience::Public("posts".into()),
        ));
    }
    for _ in 0..GROUP_COUNT {
        let group_id = fixture.call(FOUNDER, |app, _| {
            app.create_group(NewGroup {
                name: "group".into(),
                ..NewGroup::default()
            })
        });
        sources.push((FOUNDER, Topic::Group(group_id), Audience::Group(group_id)));
    }
    for (node, _, audience) in &sources {
        for _ in 0..20 {
            publish_texts(&mut fixture, *node, audience.clone(), 20, &"x".repeat(300));
            fixture.network.run_for(Duration::from_millis(50));
        }
    }
    let mut recent_count = 0;
    for (node, _, audience) in sources.iter().step_by(3) {
        fixture.network.run_for(Duration::from_secs(1));
        publish_texts(&mut fixture, *node, audience.clone(), 1, "recent");
        recent_count += 1;
    }
    let device = link_slow_device(&mut fixture);
    let started_at = fixture.network.get_elapsed_time();
    let query = EntryQuery {
        order: EntryOrder::Newest,
        include_excerpts: true,
        ..EntryQuery::default()
    };
    fixture.wait_for_value(recent_count, |fixture| {
        let list = fixture.call(device, |app, _| {
            app.list_entries(&query, &PageRequest::default())
        });
        (list.entries.iter())
            .filter(|entry| entry.parse_content()["text"] == "recent")
            .count()
    });
    let duration = fixture.network.get_elapsed_time() - started_at;
    assert!(duration < Duration::from_secs(6), "{duration:?}");
    println!("first page after {duration:?}");

    let topics = Vec::from_iter(sources.iter().map(|(_, topic, _)| *topic));
    let expected = count_entries(&mut fixture, FOUNDER, &topics);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_for_value(expected, |fixture| count_entries(fixture, device, &topics));
}

#[test]
fn the_newest_posts_and_every_chat_preview_precede_the_history() {
    let mut fixture = Fixture::new(2);
    let authors = [(); AUTHOR_COUNT].map(|()| {
        let author = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
        let follow_user = |app: &mut App, _, user_id| app.follow_user(user_id, None);
        fixture.call_with_user(FOUNDER, follow_user, author);
        author
    });
    let mut sources = Vec::new();
    for _ in 0..GROUP_COUNT {
        let group = NewGroup {
            name: "group".into(),
            ..NewGroup::default()
        };
        let group_id = fixture.call(FOUNDER, |app, _| app.create_group(group.clone()));
        sources.push((FOUNDER, Audience::Group(group_id)));
    }
    // The newest logs are of other purposes, so they hold neither a post nor a preview.
    for purpose in ["posts", "recipes", "weather"] {
        sources.extend(authors.map(|author| (author, Audience::Public(purpose.into()))));
    }
    for (node, audience) in &sources {
        publish_texts(&mut fixture, *node, audience.clone(), 200, &"x".repeat(300));
        fixture.network.run_for(Duration::from_secs(1));
        publish_texts(&mut fixture, *node, audience.clone(), 1, "recent");
    }
    for author in authors {
        fixture.network.run_for(Duration::from_secs(1));
        let [posts, recipes] = ["posts", "recipes"].map(|name| Audience::Public(name.into()));
        publish_texts(&mut fixture, author, posts, 1, "recent");
        publish_texts(&mut fixture, author, recipes, 1, "recent");
    }
    for author in authors {
        let audience = Audience::Public("weather".into());
        publish_texts(&mut fixture, author, audience, 1, "recent");
    }
    let device = link_slow_device(&mut fixture);
    let started_at = fixture.network.get_elapsed_time();
    let expected = list_shown_ids(&mut fixture, FOUNDER);
    assert_eq!(expected.len(), 20 + GROUP_COUNT);
    fixture.wait_for_value(expected, |fixture| list_shown_ids(fixture, device));
    let duration = fixture.network.get_elapsed_time() - started_at;
    assert!(duration < Duration::from_secs(7), "{duration:?}");
    println!("posts and previews after {duration:?}");
}

/// Lists the ids of the 20 newest posts and of each chat's last message.
fn list_shown_ids(fixture: &mut Fixture, node: NodeIndex) -> BTreeSet<Hash> {
    let query = TimelineQuery {
        include_excerpts: true,
        ..TimelineQuery::default()
    };
    let page = PageRequest {
        limit: Some(20),
        after: None,
    };
    fixture.call(node, |app, _| {
        let posts = app.list_timeline(&query, &page)?.entries.into_iter();
        let previews = (app.list_chats()?.into_iter()).filter_map(|chat| chat.last_message);
        Ok((posts.chain(previews).map(|item| item.entry.entry_id)).collect())
    })
}
