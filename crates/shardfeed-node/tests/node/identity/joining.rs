//! Replacing the user of a device.

use serde_json::json;
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, Error, Reason, Result};

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

fn join_author(fixture: &mut Fixture, node: NodeIndex, discard: bool) -> Result<()> {
    let source = IdentitySource::Link(fixture.call(PRIMARY, App::create_link_code));
    fixture
        .network
        .call_engine(node, |engine| engine.join_user(source, discard))?;
    fixture.connect_and_sync(node, RELAY);
    Ok(())
}

#[test]
fn join_erases_the_idempotency_keys_of_the_previous_user() {
    let mut fixture = Fixture::new(1);
    let node = fixture.network.add_device();
    let entry = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
    fixture.call(node, |app| app.publish_entry_once(b"key", &entry));
    join_author(&mut fixture, node, true).unwrap();
    fixture.call(node, |app| app.publish_entry_once(b"key", &entry));
    fixture.run_sync();
    fixture.assert_view(&[node, PRIMARY], &["post"], &[]);
}

#[test]
fn join_erases_the_blocks_of_the_previous_user_only_with_discard() {
    let mut fixture = Fixture::new(2);
    let node = fixture.network.add_device();
    for user_id in [fixture.get_user_id(FOLLOWER), fixture.author] {
        fixture.call(node, |app| app.block_user(user_id));
    }
    let result = join_author(&mut fixture, node, false);
    assert!(
        matches!(result, Err(Error::Refused(Reason::DeviceInUse, _))),
        "{result:?}"
    );
    join_author(&mut fixture, node, true).unwrap();
    assert!(fixture.is_linked(node));
    let page = fixture.call(node, |app| app.list_blocks(&PageRequest::default()));
    assert!(page.blocks.is_empty());
}

#[test]
fn new_link_code_of_the_same_user_needs_no_discard_and_keeps_the_posts() {
    let mut fixture = Fixture::new(3);
    let used_code = fixture.call(PRIMARY, App::create_link_code);
    let [first, node] =
        [(); 2].map(|()| fixture.start_device(IdentitySource::Link(used_code.clone())));
    fixture.connect_and_sync(first, RELAY);
    fixture.publish_post(node, "post");
    fixture.connect_and_sync(node, RELAY);
    assert!(!fixture.is_linked(node));
    fixture.network.disconnect(node, RELAY);

    let foreign = IdentitySource::Link(fixture.call(FOLLOWER, App::create_link_code));
    let result = (fixture.network).call_engine(node, |engine| engine.join_user(foreign, false));
    assert!(
        matches!(result, Err(Error::Refused(Reason::DeviceInUse, _))),
        "{result:?}"
    );
    join_author(&mut fixture, node, false).unwrap();
    assert!(fixture.is_linked(node));
    fixture.assert_view(&[node, PRIMARY, FOLLOWER], &["post"], &[]);
}
