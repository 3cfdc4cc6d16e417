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

fn enter_source(fixture: &mut Fixture, node: NodeIndex, source: IdentitySource) -> Result<()> {
    (fixture.network).call_engine(node, |engine| engine.join_user(source, false))
}

#[test]
fn phrase_of_the_same_user_keeps_what_a_device_with_a_used_code_wrote() {
    for is_configured in [false, true] {
        let mut fixture = Fixture::new(4);
        let used_code = fixture.call(PRIMARY, App::create_link_code);
        let [first, node] =
            [(); 2].map(|()| fixture.start_device(IdentitySource::Link(used_code.clone())));
        fixture.connect_and_sync(first, RELAY);
        fixture.publish_post(node, "post");
        let followed = fixture.follow_new_user(node);
        fixture.connect_and_sync(node, RELAY);
        let identity =
            IdentitySource::Recover(fixture.call(PRIMARY, |app| app.get_recovery_phrase()));
        let node = if is_configured {
            let (store, restarted) = (
                fixture.network.stop_node(node),
                fixture.start_device(identity),
            );
            fixture.replace_store(restarted, store);
            fixture.network.connect(restarted, RELAY);
            restarted
        } else {
            enter_source(&mut fixture, node, identity).unwrap();
            node
        };
        fixture.run_sync();
        assert!(fixture.is_linked(node));
        fixture.assert_view(&[node, PRIMARY, FOLLOWER], &["post"], &[]);
        assert_eq!(fixture.list_follows(PRIMARY), [followed]);
    }
}

#[test]
fn recovering_device_keeps_its_posts_with_a_link_code_or_the_phrase() {
    for is_link_code in [false, true] {
        let mut fixture = Fixture::new(5);
        let node = fixture.start_recovery();
        fixture.publish_post(node, "post");
        let followed = fixture.follow_new_user(node);
        let source = match is_link_code {
            true => IdentitySource::Link(fixture.call(PRIMARY, App::create_link_code)),
            false => {
                IdentitySource::Recover(fixture.call(PRIMARY, |app| app.get_recovery_phrase()))
            }
        };
        enter_source(&mut fixture, node, source).unwrap();
        assert!(fixture.call(node, |app| app.list_groups()).is_empty());
        fixture.connect_and_sync(node, RELAY);
        let devices = fixture.call(node, |app| app.list_devices());
        let local = devices.iter().find(|device| device.is_local).unwrap();
        assert_eq!(local.is_primary, !is_link_code);
        fixture.assert_view(&[node, PRIMARY, FOLLOWER], &["post"], &[]);
        assert_eq!(fixture.list_follows(PRIMARY), [followed]);
    }
}

#[test]
fn suspended_device_keeps_its_posts_with_the_phrase() {
    let mut fixture = Fixture::new(6);
    let tablet = fixture.pair_device();
    fixture.sync_and_disconnect(&[tablet]);
    fixture.publish_post(tablet, "post");
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    fixture.revoke_device(recovered, PRIMARY);
    fixture.connect_and_sync(tablet, RELAY);
    let code = IdentitySource::Link(fixture.call(recovered, App::create_link_code));
    let result = enter_source(&mut fixture, tablet, code);
    assert!(
        matches!(result, Err(Error::Refused(Reason::DeviceSuspended, _))),
        "{result:?}"
    );
    let phrase = IdentitySource::Recover(fixture.call(PRIMARY, |app| app.get_recovery_phrase()));
    enter_source(&mut fixture, tablet, phrase).unwrap();
    fixture.run_sync();
    assert!(fixture.is_linked(tablet));
    fixture.assert_view(&[tablet, recovered, FOLLOWER], &["post"], &[]);
}

#[test]
fn recovery_reports_a_missing_account_until_a_peer_supplies_it() {
    let mut fixture = Fixture::new(7);
    fixture.publish_post(PRIMARY, "post");
    fixture.sync_and_disconnect(&[PRIMARY, FOLLOWER]);
    let other_relay = fixture.network.add_relay();
    let [stranded, recovered] = [(); 2].map(|()| fixture.start_recovery());
    fixture.connect_and_sync(stranded, other_relay);
    fixture.connect_and_sync(recovered, FOLLOWER);
    for (node, expected) in [
        (stranded, true),
        (recovered, false),
        (PRIMARY, false),
        (FOLLOWER, false),
    ] {
        assert_eq!(fixture.call(node, App::is_account_missing), expected);
    }
    fixture.connect_and_sync(other_relay, RELAY);
    assert!(!fixture.call(stranded, App::is_account_missing));
}

#[test]
fn phrase_of_no_account_can_be_replaced_by_the_right_one() {
    let mut fixture = Fixture::new(8);
    fixture.publish_post(PRIMARY, "post");
    let stranger = fixture.network.add_device();
    let wrong_phrase = fixture.call(stranger, |app| app.get_recovery_phrase());
    let node = fixture.start_device(IdentitySource::Recover(wrong_phrase));
    fixture.connect_and_sync(node, RELAY);
    assert!(fixture.call(node, App::is_account_missing));
    let phrase = IdentitySource::Recover(fixture.call(PRIMARY, |app| app.get_recovery_phrase()));
    enter_source(&mut fixture, node, phrase).unwrap();
    fixture.run_sync();
    assert!(!fixture.call(node, App::is_account_missing));
    fixture.assert_view(&[node], &["post"], &[]);
}
