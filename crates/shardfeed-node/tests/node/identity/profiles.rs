//! Deleting the profiles that a newer one replaces.

use serde_json::{Value, json};
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, EntryQuery, NewEntry, PROFILE_PURPOSE, PageRequest};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{Fixture, PRIMARY, RELAY};

fn publish_profile(fixture: &mut Fixture, node: NodeIndex, content: &Value) {
    let entry = NewEntry::new(Audience::Public(PROFILE_PURPOSE.into()), content);
    fixture.call(node, |app| app.publish_entry(&entry));
    fixture.run_sync();
}

fn list_relay_profiles(fixture: &mut Fixture) -> Vec<Value> {
    let query = EntryQuery {
        purpose: Some(PROFILE_PURPOSE.into()),
        ..EntryQuery::default()
    };
    let page = fixture.call(RELAY, |app| {
        app.list_entries(&query, &PageRequest::default())
    });
    page.entries
        .iter()
        .map(|entry| entry.parse_content())
        .collect()
}

#[test]
fn profile_without_a_name_is_deleted() {
    let mut fixture = Fixture::new(1);
    publish_profile(&mut fixture, PRIMARY, &json!({"phone": "000"}));
    publish_profile(&mut fixture, PRIMARY, &json!({"name": "new"}));
    assert_eq!(list_relay_profiles(&mut fixture), [json!({"name": "new"})]);
}

#[test]
fn profile_that_is_published_offline_deletes_the_earlier_one_after_a_sync() {
    let mut fixture = Fixture::new(2);
    let linked = fixture.pair_device();
    fixture.sync_and_disconnect(&[linked]);
    publish_profile(&mut fixture, PRIMARY, &json!({"name": "first"}));
    let code = fixture.call(PRIMARY, App::create_link_code);
    let pairing = fixture.start_device(IdentitySource::Link(code));
    for node in [linked, pairing, fixture.start_recovery()] {
        let content = json!({"name": format!("device {}", node.0)});
        publish_profile(&mut fixture, node, &content);
        fixture.connect_and_sync(node, RELAY);
        assert_eq!(list_relay_profiles(&mut fixture), [content]);
    }
}
