//! Deletions and settings beyond a cut-off, in every order of arrival.

use serde_json::json;
use shardfeed_core::Hash;
use shardfeed_node::app::feed::{Audience, EntryQuery, NewEntry, PageRequest};
use shardfeed_node::app::identity::{IdentitySource, LateKind};
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{App, Error, Reason};

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

/// The nodes that get the phone's operation before its revocation.
#[derive(Debug, Clone, Copy, PartialEq)]
enum EarlyReceivers {
    Nobody,
    Relay,
    RelayAndObserver,
}

/// Iterates over every order of arrival, each with both decisions.
fn iter_cases() -> impl Iterator<Item = (EarlyReceivers, bool)> {
    use EarlyReceivers::*;
    let orders = [Nobody, Relay, RelayAndObserver].into_iter();
    orders.flat_map(|receivers| [(receivers, true), (receivers, false)])
}

/// Runs `operation` on `phone` while the offline primary revokes it, then delivers both everywhere.
/// `observer` is never online with another device of the user.
fn race_with_revocation(
    fixture: &mut Fixture,
    (phone, observer): (NodeIndex, NodeIndex),
    receivers: EarlyReceivers,
    operation: impl FnOnce(&mut Fixture),
) {
    fixture.run_sync();
    for node in [PRIMARY, phone, observer] {
        fixture.network.disconnect(node, RELAY);
    }
    operation(fixture);
    let phone_id = fixture.get_device_id(phone);
    fixture.call(PRIMARY, |app| app.revoke_device(phone_id));
    let order = match receivers {
        EarlyReceivers::Nobody => [PRIMARY, phone, observer],
        EarlyReceivers::Relay => [phone, PRIMARY, observer],
        EarlyReceivers::RelayAndObserver => [phone, observer, PRIMARY],
    };
    sync_in_turn(fixture, &order);
    sync_in_turn(fixture, &[observer, PRIMARY]);
}

fn sync_in_turn(fixture: &mut Fixture, nodes: &[NodeIndex]) {
    for &node in nodes {
        fixture.connect_and_sync(node, RELAY);
        fixture.network.disconnect(node, RELAY);
    }
}

fn list_late(fixture: &mut Fixture, node: NodeIndex) -> (Vec<LateKind>, Vec<Hash>) {
    let page = fixture.call(node, |app| app.list_late_entries(&PageRequest::default()));
    page.entries
        .iter()
        .map(|late| (late.kind, late.entry.entry_id))
        .unzip()
}

/// Keeps or undoes the only late entry, which must be of `kind`, and delivers the decision.
#[track_caller]
fn decide_entry(fixture: &mut Fixture, observer: NodeIndex, kind: LateKind, is_kept: bool) {
    let (kinds, entry_ids) = list_late(fixture, PRIMARY);
    assert_eq!(kinds, [kind]);
    let decide = if is_kept {
        App::keep_late_entries
    } else {
        App::delete_late_entries
    };
    fixture.call(PRIMARY, |app| decide(app, &entry_ids));
    sync_in_turn(fixture, &[PRIMARY, observer]);
    for node in [PRIMARY, observer] {
        assert_eq!(list_late(fixture, node).0, []);
    }
}

fn publish_first_post(fixture: &mut Fixture) -> Hash {
    fixture.publish_post(PRIMARY, "post");
    let page = fixture.call(PRIMARY, |app| {
        app.list_entries(&EntryQuery::default(), &PageRequest::default())
    });
    page.entries[0].entry_id
}

#[test]
fn all_peers_agree_after_the_review_of_a_late_deletion() {
    for (receivers, is_kept) in iter_cases() {
        let mut fixture = Fixture::new(1);
        let entry_id = publish_first_post(&mut fixture);
        let phone = fixture.pair_device();
        race_with_revocation(&mut fixture, (phone, FOLLOWER), receivers, |fixture| {
            fixture.call(phone, |app| app.delete_entry(entry_id))
        });
        decide_entry(&mut fixture, FOLLOWER, LateKind::Deletion, is_kept);
        let expected: &[&str] = if is_kept { &[] } else { &["post"] };
        fixture.assert_view(&[PRIMARY, RELAY, FOLLOWER], expected, &[]);
    }
}

#[test]
fn keeping_a_post_applies_no_undecided_deletion() {
    let mut fixture = Fixture::new(2);
    let entry_id = publish_first_post(&mut fixture);
    let phone = fixture.pair_device();
    race_with_revocation(
        &mut fixture,
        (phone, FOLLOWER),
        EarlyReceivers::Nobody,
        |fixture| {
            fixture.call(phone, |app| app.delete_entry(entry_id));
            fixture.publish_post(phone, "second");
        },
    );
    let (_, entry_ids) = list_late(&mut fixture, PRIMARY);
    let result = fixture
        .network
        .call(PRIMARY, |app| app.keep_late_entries(&entry_ids[1..]));
    assert!(
        matches!(
            result,
            Err(Error::Refused(Reason::LateDeletionUndecided, _))
        ),
        "{result:?}"
    );
    fixture.call(PRIMARY, |app| app.delete_late_entries(&entry_ids[..1]));
    fixture.call(PRIMARY, |app| app.keep_late_entries(&entry_ids[1..]));
    sync_in_turn(&mut fixture, &[PRIMARY, FOLLOWER]);
    fixture.assert_view(&[PRIMARY, RELAY, FOLLOWER], &["post", "second"], &[]);
}

#[test]
fn devices_agree_on_a_late_setting_before_and_after_its_review() {
    for (receivers, is_kept) in iter_cases() {
        let mut fixture = Fixture::new(3);
        let [phone, tablet] = [(); 2].map(|()| fixture.pair_device());
        let followed = fixture.follow_new_user(phone);
        race_with_revocation(&mut fixture, (phone, tablet), receivers, |fixture| {
            fixture.call(phone, |app| app.unfollow_user(followed))
        });
        let assert_unfollowed = |fixture: &mut Fixture, expected: bool| {
            for node in [PRIMARY, tablet] {
                assert_eq!(
                    fixture.list_follows(node).is_empty(),
                    expected,
                    "{node:?} {receivers:?}"
                );
            }
        };
        assert_unfollowed(&mut fixture, receivers == EarlyReceivers::RelayAndObserver);
        assert_eq!(
            list_late(&mut fixture, tablet),
            list_late(&mut fixture, PRIMARY)
        );
        decide_entry(&mut fixture, tablet, LateKind::Unfollow, is_kept);
        assert_unfollowed(&mut fixture, is_kept);
    }
}

#[test]
fn unlinked_device_erases_nothing_that_it_must_serve() {
    let mut fixture = Fixture::new(4);
    fixture.network.disconnect(FOLLOWER, RELAY);
    let entry_id = publish_first_post(&mut fixture);
    let code = fixture.call(PRIMARY, App::create_link_code);
    sync_in_turn(&mut fixture, &[PRIMARY]);
    let phone = fixture.start_device(IdentitySource::Link(code));
    fixture.connect_and_sync(phone, RELAY);
    let result = fixture
        .network
        .call(phone, |app| app.delete_entry(entry_id));
    assert!(
        matches!(result, Err(Error::Refused(Reason::NotSynced, _))),
        "{result:?}"
    );
    fixture.connect_and_sync(FOLLOWER, phone);
    fixture.assert_view(&[FOLLOWER], &["post"], &[]);
}

#[test]
fn ignored_deletion_leaves_the_post_with_its_like_and_reply() {
    let mut fixture = Fixture::new(9);
    let [phone, tablet] = [(); 2].map(|()| fixture.pair_device());
    let publish = |fixture: &mut Fixture, node, purpose: &str, content| {
        let entry = NewEntry::new(Audience::Public(purpose.into()), &content);
        let entry_id = fixture.call(node, |app| app.publish_entry(&entry)).entry_id;
        fixture.run_sync();
        entry_id
    };
    let post_id = publish(&mut fixture, PRIMARY, "posts", json!({"text": "post"}));
    publish(
        &mut fixture,
        FOLLOWER,
        "posts",
        json!({"text": "reply", "reply_to": post_id}),
    );
    publish(&mut fixture, FOLLOWER, "likes", json!({"target": post_id}));
    race_with_revocation(
        &mut fixture,
        (phone, FOLLOWER),
        EarlyReceivers::Nobody,
        |fixture| {
            fixture.call(phone, |app| app.delete_entry(post_id));
            fixture.publish_post(phone, "later");
        },
    );
    for node in [PRIMARY, FOLLOWER] {
        fixture.connect_and_sync(node, RELAY);
    }
    let (kinds, entry_ids) = list_late(&mut fixture, tablet);
    assert_eq!(kinds, [LateKind::Deletion, LateKind::Entry]);
    let result = (fixture.network).call(tablet, |app| app.ignore_late_deletions(&entry_ids));
    assert!(
        matches!(result, Err(Error::InvalidArgument(_))),
        "{result:?}"
    );
    fixture.call(tablet, |app| app.ignore_late_deletions(&entry_ids[..1]));
    fixture.run_sync();
    assert_eq!(list_late(&mut fixture, PRIMARY).0, [LateKind::Entry]);

    // Keeping the post that follows the deletion does not apply it.
    fixture.decide_late_entries(PRIMARY, true);
    for node in [PRIMARY, tablet, FOLLOWER] {
        let post = fixture.call(node, |app| app.get_entry(post_id));
        assert_eq!((post.like_count, post.reply_count), (1, 1), "{node:?}");
        assert_eq!(fixture.list_posts(node, |_| true), ["later", "post"]);
        assert!(fixture.list_late_entries(node).is_empty());
    }
}
