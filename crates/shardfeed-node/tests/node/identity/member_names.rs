//! The name that a user's devices write to groups.

use serde_json::json;
use shardfeed_core::Hash;
use shardfeed_node::app::feed::{Audience, NewEntry, PROFILE_PURPOSE};
use shardfeed_node::testing::NodeIndex;

use super::fixture::{Fixture, PRIMARY, RELAY};

fn publish_name(fixture: &mut Fixture, name: &str) -> Hash {
    let entry = NewEntry::new(
        Audience::Public(PROFILE_PURPOSE.into()),
        &json!({"name": name}),
    );
    let published = fixture.call(PRIMARY, |app| app.publish_entry(&entry));
    fixture.run_sync();
    published.entry_id
}

fn get_author_name(fixture: &mut Fixture, node: NodeIndex) -> Option<String> {
    let author = fixture.author;
    fixture.call(node, |app| app.get_profile(author)).name
}

#[test]
fn removed_name_leaves_old_groups_and_reaches_no_new_one() {
    for is_deleted in [true, false] {
        let mut fixture = Fixture::new(1);
        let [member, stranger] = [(); 2].map(|()| fixture.network.add_device());
        for node in [member, stranger] {
            fixture.network.connect(node, RELAY);
        }
        fixture.create_group(member, &[PRIMARY]);
        let entry_id = publish_name(&mut fixture, "name");
        assert_eq!(
            get_author_name(&mut fixture, member).as_deref(),
            Some("name")
        );
        match is_deleted {
            true => fixture.call(PRIMARY, |app| app.delete_entry(entry_id)),
            false => _ = publish_name(&mut fixture, ""),
        }
        fixture.create_group(stranger, &[PRIMARY]);
        for node in [PRIMARY, member, stranger] {
            assert_eq!(get_author_name(&mut fixture, node), None, "{node:?}");
        }
    }
}

#[test]
fn device_with_an_outdated_profile_does_not_revert_the_name() {
    for name in [Some("new"), None] {
        let mut fixture = Fixture::new(2);
        let (laptop, member) = (fixture.pair_device(), fixture.network.add_device());
        fixture.network.connect(member, RELAY);
        publish_name(&mut fixture, "old");
        let group_id = fixture.create_group(member, &[PRIMARY]);
        fixture.sync_and_disconnect(&[laptop]);
        publish_name(&mut fixture, name.unwrap_or_default());
        fixture.sync_and_disconnect(&[member]);
        fixture.connect_and_sync(laptop, member);
        fixture.send_message(laptop, group_id, "message");
        fixture.run_sync();
        assert_eq!(fixture.list_messages(member, group_id), ["message"]);
        assert_eq!(get_author_name(&mut fixture, member).as_deref(), name);
    }
}
