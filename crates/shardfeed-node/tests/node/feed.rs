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
