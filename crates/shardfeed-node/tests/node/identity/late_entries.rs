//! Public entries that a revocation from an outdated view does not cover.

use shardfeed_core::Hash;
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest, StorageLimits};
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{Error, Reason};

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

/// A phone writes "a", then "b" and "c" while the primary is offline, and "d" after its revocation.
fn revoke_from_outdated_primary(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    let phone = fixture.pair_device();
    fixture.publish_post(phone, "a");
    fixture.run_sync();
    fixture.network.disconnect(PRIMARY, RELAY);
    for text in ["b", "c"] {
        fixture.publish_post(phone, text);
    }
    fixture.run_sync();
    fixture.network.disconnect(phone, RELAY);
    let phone_id = fixture.get_device_id(phone);
    fixture.call(PRIMARY, |app| app.revoke_device(phone_id));
    fixture.connect_and_sync(PRIMARY, RELAY);
    fixture.publish_post(phone, "d");
    fixture.connect_and_sync(phone, RELAY);
    fixture
}

/// Reads one entry per page.
fn list_late_ids(fixture: &mut Fixture) -> Vec<Hash> {
    let (mut entry_ids, mut after) = (Vec::new(), None);
    loop {
        let page = fixture.call(PRIMARY, |app| {
            app.list_late_entries(&PageRequest {
                limit: Some(1),
                after,
            })
        });
        entry_ids.extend(page.entries.iter().map(|late| late.entry.entry_id));
        after = page.next;
        if after.is_none() {
            return entry_ids;
        }
    }
}

fn add_follower(fixture: &mut Fixture) -> NodeIndex {
    let (node, author) = (fixture.network.add_device(), fixture.author);
    fixture.call(node, |app| app.follow_user(author, Some(&["posts".into()])));
    fixture.connect_and_sync(node, RELAY);
    node
}

#[test]
fn shown_posts_stay_as_late_and_no_other_is_shown() {
    let mut fixture = revoke_from_outdated_primary(1);
    let new_follower = add_follower(&mut fixture);
    fixture.assert_view(&[FOLLOWER, RELAY], &["a", "b", "c"], &[]);
    fixture.assert_view(&[PRIMARY, new_follower], &["a"], &[]);
    assert_eq!(
        fixture.list_posts(FOLLOWER, |post| post.entry.late),
        ["b", "c"]
    );
    assert_eq!(list_late_ids(&mut fixture).len(), 3);
}

#[test]
fn review_applies_to_every_follower() {
    let mut fixture = revoke_from_outdated_primary(2);
    let earlier_follower = add_follower(&mut fixture);
    let entry_ids = list_late_ids(&mut fixture);
    fixture.call(PRIMARY, |app| app.keep_late_entries(&entry_ids[..1]));
    fixture.run_sync();
    fixture.assert_view(&[PRIMARY, earlier_follower], &["a", "b"], &[]);
    assert_eq!(fixture.list_posts(FOLLOWER, |post| post.entry.late), ["c"]);
    let result = fixture
        .network
        .call(PRIMARY, |app| app.delete_late_entries(&entry_ids));
    assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");

    fixture.call(PRIMARY, |app| app.delete_late_entries(&entry_ids[1..]));
    let later_follower = add_follower(&mut fixture);
    fixture.assert_view(
        &[PRIMARY, RELAY, FOLLOWER, earlier_follower, later_follower],
        &["a", "b"],
        &[],
    );
    assert_eq!(list_late_ids(&mut fixture), []);
}

#[test]
fn revoked_device_cannot_use_up_the_quota_of_its_user() {
    let mut fixture = Fixture::new(3);
    let stolen = fixture.pair_device();
    fixture.call(RELAY, |app| {
        app.set_storage_limits(StorageLimits {
            author_bytes_max: Some(100_000),
            ..StorageLimits::default()
        })
    });
    let flood = |fixture: &mut Fixture| {
        for _ in 0..30 {
            fixture
                .publish_text(stolen, "flood", &"x".repeat(10_000))
                .unwrap();
            fixture.network.run_for(std::time::Duration::from_secs(1));
        }
    };
    flood(&mut fixture);
    fixture.publish_post(PRIMARY, "a");
    fixture.run_sync();
    assert!(fixture.list_posts(RELAY, |_| true).is_empty());

    fixture.network.disconnect(stolen, RELAY);
    let stolen_id = fixture.get_device_id(stolen);
    fixture.call(PRIMARY, |app| app.revoke_device(stolen_id));
    fixture.run_sync();
    flood(&mut fixture);
    fixture.connect_and_sync(stolen, RELAY);
    fixture.publish_post(PRIMARY, "b");
    fixture.run_sync();
    assert_eq!(fixture.list_posts(FOLLOWER, |_| true), ["a", "b"]);
}

#[test]
fn deletion_of_a_suspended_device_is_ignored_only_after_its_revocation() {
    let mut fixture = Fixture::new(4);
    let tablet = fixture.pair_device();
    let content = serde_json::json!({"text": "a"});
    let post = NewEntry::new(Audience::Public("posts".into()), &content);
    let entry = fixture.call(tablet, |app| app.publish_entry(&post));
    fixture.run_sync();
    let recovered = fixture.start_recovery();
    fixture.connect_and_sync(recovered, RELAY);
    for node in [PRIMARY, tablet] {
        fixture.network.disconnect(node, RELAY);
    }
    fixture.call(tablet, |app| app.delete_entry(entry.entry_id));
    fixture.revoke_device(recovered, PRIMARY);
    fixture.run_sync();
    fixture.connect_and_sync(tablet, RELAY);
    let late_entries = fixture.list_late_entries(recovered);
    let entry_ids = Vec::from_iter(late_entries.iter().map(|late| late.entry.entry_id));
    assert_eq!(entry_ids.len(), 1);
    let result = (fixture.network).call(recovered, |app| app.ignore_late_deletions(&entry_ids));
    assert!(matches!(
        result,
        Err(Error::Refused(Reason::SuspensionUndecided, _))
    ));
    assert_eq!(fixture.list_late_entries(recovered).len(), 1);

    fixture.revoke_device(recovered, tablet);
    fixture.call(recovered, |app| app.ignore_late_deletions(&entry_ids));
    fixture.run_sync();
    assert!(fixture.list_late_entries(recovered).is_empty());
    for node in [recovered, FOLLOWER] {
        assert_eq!(fixture.list_posts(node, |_| true), ["a"]);
    }
}
