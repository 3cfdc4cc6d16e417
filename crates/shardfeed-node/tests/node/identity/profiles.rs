//! Deleting the profiles that a newer one replaces.

use serde_json::{Value, json};
use shardfeed_node::App;
use shardfeed_node::app::feed::{
    Audience, EntryQuery, NewEntry, PROFILE_PURPOSE, PageRequest, ProfileUpdate,
};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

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

fn update_profile(fixture: &mut Fixture, node: NodeIndex, update: Value) {
    let update: ProfileUpdate = serde_json::from_value(update).unwrap();
    fixture.call(node, |app| app.update_profile(&update));
    fixture.run_sync();
}

/// If `nodes` has the primary, this also asserts that no replaced profile remains.
#[track_caller]
fn assert_profile(fixture: &mut Fixture, nodes: &[NodeIndex], name: &str, about: Option<&str>) {
    for &node in nodes.iter().chain(&[FOLLOWER, RELAY]) {
        let author = fixture.author;
        let profile = fixture.call(node, |app| app.get_profile(author));
        assert_eq!(
            (profile.name.as_deref(), profile.about.as_deref()),
            (Some(name), about)
        );
    }
    let filter = shardfeed_store::EntryFilter {
        purpose: Some(PROFILE_PURPOSE.into()),
        ..Default::default()
    };
    let range = shardfeed_store::EntryRange::new(shardfeed_store::Order::NewestFirst, 10);
    let page = fixture.call(RELAY, |app| {
        Ok(app.get_store().list_entries(&filter, range)?)
    });
    // Only the primary deletes the profile from which another device's merge took a field.
    let expected_count = if nodes.contains(&PRIMARY) { 1 } else { 2 };
    assert_eq!(page.items.len(), expected_count);
}

#[test]
fn name_that_is_saved_before_the_first_sync_keeps_the_other_fields() {
    for (is_recovery, is_entry) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fixture = Fixture::new(3);
        publish_profile(
            &mut fixture,
            PRIMARY,
            &json!({"name": "old", "about": "text"}),
        );
        let code = fixture.call(PRIMARY, App::create_link_code);
        let node = match is_recovery {
            true => fixture.start_recovery(),
            false => fixture.start_device(IdentitySource::Link(code)),
        };
        match is_entry {
            true => publish_profile(&mut fixture, node, &json!({"name": "new"})),
            false => update_profile(&mut fixture, node, json!({"name": "new"})),
        }
        fixture.connect_and_sync(node, RELAY);
        assert_profile(&mut fixture, &[PRIMARY, node], "new", Some("text"));
    }
}

#[test]
fn concurrent_edits_of_different_fields_both_apply() {
    for (is_offline_first, about) in [(false, "second"), (true, "second"), (false, ""), (true, "")]
    {
        let mut fixture = Fixture::new(4);
        update_profile(
            &mut fixture,
            PRIMARY,
            json!({"name": "old", "about": "first"}),
        );
        let phone = fixture.pair_device();
        fixture.sync_and_disconnect(&[phone]);
        let mut edits = [
            (PRIMARY, json!({"about": about})),
            (phone, json!({"name": "new"})),
        ];
        if is_offline_first {
            edits.reverse();
        }
        for (node, update) in edits {
            update_profile(&mut fixture, node, update);
        }
        fixture.sync_and_disconnect(&[PRIMARY]);
        fixture.sync_sequentially(&[phone]);
        let about = Some(about).filter(|about| !about.is_empty());
        assert_profile(&mut fixture, &[phone], "new", about);
        fixture.sync_sequentially(&[PRIMARY]);
        assert_profile(&mut fixture, &[PRIMARY], "new", about);
    }
}

/// Returns a phone that has changed the name offline, after the profile had an About text.
fn edit_name_offline(fixture: &mut Fixture) -> NodeIndex {
    publish_profile(fixture, PRIMARY, &json!({"name": "old", "about": "text"}));
    let phone = fixture.pair_device();
    fixture.sync_and_disconnect(&[phone]);
    update_profile(fixture, phone, json!({"name": "new"}));
    phone
}

#[test]
fn merge_by_a_revoked_device_erases_no_profile() {
    let mut fixture = Fixture::new(5);
    let phone = edit_name_offline(&mut fixture);
    update_profile(&mut fixture, PRIMARY, json!({"about": "later"}));
    fixture.sync_and_disconnect(&[PRIMARY]);
    fixture.revoke_device(PRIMARY, phone);
    fixture.sync_sequentially(&[phone, PRIMARY]);
    let (author, follower) = (fixture.author, fixture.network.add_device());
    fixture.call(follower, |app| app.follow_user(author, None));
    fixture.connect_and_sync(follower, RELAY);
    let profile = fixture.call(follower, |app| app.get_profile(author));
    assert_eq!(
        (profile.name.as_deref(), profile.about.as_deref()),
        (Some("old"), Some("later"))
    );
}

#[test]
fn field_that_a_whole_profile_omits_stays_removed_after_a_merge() {
    let mut fixture = Fixture::new(6);
    let phone = edit_name_offline(&mut fixture);
    publish_profile(&mut fixture, PRIMARY, &json!({"name": "whole"}));
    fixture.connect_and_sync(phone, RELAY);
    assert_profile(&mut fixture, &[PRIMARY, phone], "whole", None);
}
