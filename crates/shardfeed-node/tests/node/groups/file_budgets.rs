//! Which files fit a budget or a quota, and which are evicted.

use std::time::Duration;

use shardfeed_node::testing::NodeIndex;
use shardfeed_store::BlobArea;

use super::file_damage::{has_file, list_sealed_ids, restart_node};
use super::files::{Attachment, PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use crate::refusals::{count_author_bytes, publish_posts, set_limits, wait_for_bytes};

const BUDGET_BYTES: u64 = 20 * PHOTO_BYTES as u64;

pub(super) fn set_budget(fixture: &mut Fixture, node: NodeIndex, budget_bytes: u64) {
    set_limits(&mut fixture.network, node, |limits| {
        limits.store_bytes_max = Some(budget_bytes)
    });
}

pub(super) fn set_mirror_quota(fixture: &mut Fixture, quota_bytes: usize) {
    let config = fixture.network.get_config_mut(LEFT_RELAY);
    config.app.mirrors.quota_bytes = quota_bytes as u64;
    restart_node(fixture, LEFT_RELAY);
}

/// Publishes a distinct photo for each of `indexes`, 3 s apart.
pub(super) fn attach_photos(
    fixture: &mut Fixture,
    node: NodeIndex,
    visibility: Visibility,
    indexes: std::ops::Range<usize>,
) -> Vec<Attachment> {
    Vec::from_iter(indexes.map(|index| {
        let file = fixture.attach_file(node, visibility, PHOTO_BYTES + index);
        fixture.network.run_for(Duration::from_secs(3));
        file
    }))
}

#[track_caller]
fn assert_within_budget(fixture: &mut Fixture, node: NodeIndex) {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let used_bytes = fixture.network.get_store(node).get_budget_usage().unwrap();
    assert!(used_bytes <= BUDGET_BYTES, "used_bytes is {used_bytes}");
}

#[test]
fn mirror_charges_a_file_once_until_its_last_message_is_deleted() {
    let fixture = &mut Fixture::new(1);
    fixture.add_left_mirror();
    let files = [(); 5].map(|()| fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES));
    for file in &files {
        fixture.wait_until_stored(FOUNDER, file);
    }
    for file in files.iter().map(Some).chain([None]) {
        let sizes = fixture.network.get_store(LEFT_RELAY).list_group_sizes();
        let charged_bytes = sizes.unwrap()[&fixture.group_id].file_bytes;
        assert_eq!(charged_bytes, fixture.get_file_bytes(LEFT_RELAY));
        assert_eq!(charged_bytes > 0, file.is_some());
        if let Some(file) = file {
            fixture.call(FOUNDER, |app, _| app.delete_entry(file.entry_id));
            fixture.network.run_for(Duration::from_secs(10));
        }
    }
}

#[test]
fn kept_file_that_an_own_message_names_is_not_evicted() {
    let fixture = &mut Fixture::new(2);
    let member = fixture.add_member(LEFT_RELAY);
    let files = attach_photos(fixture, member, Visibility::Group, 0..1);
    fixture.publish_reference(FOUNDER, Visibility::Group, files[0].blob_id);
    fixture.network.disconnect(member, LEFT_RELAY);
    set_budget(fixture, FOUNDER, PHOTO_BYTES as u64);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.assert_readable(FOUNDER, &files[0]);
}

#[test]
fn mirrored_files_of_an_unadmitted_user_displace_no_post_of_an_admitted_one() {
    let fixture = &mut Fixture::new(3);
    let member = fixture.add_device(LEFT_RELAY, Default::default());
    let member_id = fixture.get_user_id(member);
    set_budget(fixture, LEFT_RELAY, BUDGET_BYTES);
    fixture.call(LEFT_RELAY, |app, _| app.set_admitted(&[member_id], true));
    fixture.add_left_mirror();
    for (post_count, indexes) in [(40, 0..12), (20, 12..13)] {
        publish_posts(&mut fixture.network, member, post_count, 50_000);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        attach_photos(fixture, FOUNDER, Visibility::Group, indexes);
        assert_within_budget(fixture, LEFT_RELAY);
        assert!(!list_sealed_ids(fixture, LEFT_RELAY).is_empty());
    }
    assert!(count_author_bytes(&mut fixture.network, LEFT_RELAY, member) > 3_000_000);
}

#[test]
fn relay_evicts_all_but_the_newest_files_before_the_posts_of_a_member() {
    for is_admitted in [true, false] {
        let fixture = &mut Fixture::new(11);
        let author = fixture.add_device(LEFT_RELAY, Default::default());
        set_budget(fixture, LEFT_RELAY, BUDGET_BYTES);
        let user_ids = [author, FOUNDER].map(|node| fixture.get_user_id(node));
        if is_admitted {
            fixture.call(LEFT_RELAY, |app, _| app.set_admitted(&user_ids, true));
        } else {
            crate::refusals::follow_user(&mut fixture.network, FOUNDER, author);
        }
        fixture.add_left_mirror();
        let files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..8);
        fixture.wait_for_value(8, |fixture| list_sealed_ids(fixture, LEFT_RELAY).len());
        let post_count = BUDGET_BYTES as usize / 3 * 2 / 50_000;
        publish_posts(&mut fixture.network, author, post_count, 50_000);
        assert_within_budget(fixture, LEFT_RELAY);
        let stored_bytes = count_author_bytes(&mut fixture.network, LEFT_RELAY, author);
        assert!(stored_bytes > post_count as u64 * 50_000, "{stored_bytes}");
        assert!((2..8).contains(&list_sealed_ids(fixture, LEFT_RELAY).len()));

        publish_posts(&mut fixture.network, author, post_count, 50_000);
        assert_within_budget(fixture, LEFT_RELAY);
        assert!(count_author_bytes(&mut fixture.network, LEFT_RELAY, author) < 50_000);
        let reader = fixture.add_member(LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        fixture.assert_readable(reader, &files[7]);
    }
}

#[test]
fn kept_files_take_only_the_space_that_own_files_leave() {
    for are_own_files_first in [true, false] {
        let fixture = &mut Fixture::new(4);
        let phone = fixture.add_member(LEFT_RELAY);
        crate::refusals::follow_user(&mut fixture.network, phone, FOUNDER);
        publish_posts(&mut fixture.network, FOUNDER, 1, 20_000);
        set_budget(fixture, phone, BUDGET_BYTES);
        for is_own in [are_own_files_first, !are_own_files_first] {
            match is_own {
                true => attach_photos(fixture, phone, Visibility::Public, 0..15),
                false => attach_photos(fixture, FOUNDER, Visibility::Group, 20..32),
            };
        }
        assert_within_budget(fixture, phone);
        let store = fixture.network.get_store(phone);
        assert!(store.get_blobs().get_area_bytes(BlobArea::Replica) > 0);
        assert_eq!(store.get_eviction_horizon(), None);
        wait_for_bytes(&mut fixture.network, phone, FOUNDER, 20_000);
    }
}

#[test]
fn concurrent_fetches_of_own_files_stop_at_half_of_the_budget() {
    let fixture = &mut Fixture::new(5);
    let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
    set_budget(fixture, phone, BUDGET_BYTES);
    fixture.network.disconnect(phone, LEFT_RELAY);
    let files = [0, 1, 2, 3]
        .map(|index| fixture.attach_file(FOUNDER, Visibility::Public, 7 * PHOTO_BYTES + index));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.connect(phone, LEFT_RELAY);
    assert_within_budget(fixture, phone);
    let fetched =
        (files.iter()).filter(|file| has_file(fixture, phone, BlobArea::Own, file.blob_id));
    assert_eq!(fetched.count(), 1);
}

#[test]
fn lower_cache_quota_evicts_cached_files_without_a_new_download() {
    let fixture = &mut Fixture::new(8);
    let follower = fixture.add_follower(LEFT_RELAY);
    let files = attach_photos(fixture, FOUNDER, Visibility::Public, 0..1);
    fixture.assert_readable(follower, &files[0]);
    fixture
        .network
        .get_store(follower)
        .get_blobs()
        .set_cache_quota(0);
    restart_node(fixture, follower);
    fixture.wait_until_files_deleted(&[follower]);
}

#[test]
fn relay_keeps_a_forwarded_file_only_while_a_stored_entry_names_it() {
    for (admitted_only, is_restarted) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        let fixture = &mut Fixture::new(9);
        set_limits(&mut fixture.network, RIGHT_RELAY, |limits| {
            limits.admitted_only = Some(admitted_only)
        });
        let follower = fixture.add_follower(RIGHT_RELAY);
        let files = attach_photos(fixture, FOUNDER, Visibility::Public, 0..1);
        fixture.assert_readable(follower, &files[0]);
        if is_restarted {
            restart_node(fixture, RIGHT_RELAY);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_file_bytes(RIGHT_RELAY) == 0, admitted_only);
    }
}

#[test]
fn mirror_that_joins_late_evicts_the_oldest_files() {
    let fixture = &mut Fixture::new(6);
    set_mirror_quota(fixture, 8 * PHOTO_BYTES);
    let [member, reader] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.network.disconnect(reader, LEFT_RELAY);
    let mut files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..3);
    files.extend(attach_photos(fixture, member, Visibility::Group, 3..6));
    fixture.add_left_mirror();
    fixture.wait_for_value(6, |fixture| list_sealed_ids(fixture, LEFT_RELAY).len());
    files.extend(attach_photos(fixture, FOUNDER, Visibility::Group, 6..10));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, member] {
        fixture.network.disconnect(node, LEFT_RELAY);
    }
    fixture.network.connect(reader, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for (index, file) in files.iter().enumerate() {
        let is_kept = fixture.download_file(reader, file).is_ok();
        assert_eq!(is_kept, index >= 3, "file {index}");
    }
}

#[test]
fn mirror_that_declines_a_large_file_gets_earlier_small_ones() {
    let fixture = &mut Fixture::new(7);
    set_mirror_quota(fixture, 12 * PHOTO_BYTES);
    attach_photos(fixture, FOUNDER, Visibility::Group, 0..10);
    fixture.attach_file(FOUNDER, Visibility::Group, 13 * PHOTO_BYTES);
    fixture.add_left_mirror();
    fixture.wait_for_value(10, |fixture| list_sealed_ids(fixture, LEFT_RELAY).len());
}

#[test]
fn full_mirror_takes_a_file_that_was_sent_offline_with_an_earlier_clock() {
    let fixture = &mut Fixture::new(10);
    set_mirror_quota(fixture, 8 * PHOTO_BYTES);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(member, LEFT_RELAY);
    let files = attach_photos(fixture, member, Visibility::Group, 0..1);
    attach_photos(fixture, FOUNDER, Visibility::Group, 1..10);
    for (offline, online) in [(FOUNDER, member), (member, FOUNDER)] {
        fixture.network.disconnect(offline, LEFT_RELAY);
        fixture.network.connect(online, LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
    }
    fixture.assert_readable(FOUNDER, &files[0]);
}

/// Limits the mirror to 8 photos. A member then hands `photo_count` photos over to it and erases them.
fn hand_over_photos(fixture: &mut Fixture, photo_count: usize) -> Vec<Attachment> {
    set_mirror_quota(fixture, 8 * PHOTO_BYTES);
    let author = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    fixture.disconnect_founder();
    let files = Vec::from_iter(
        (0..photo_count)
            .map(|index| fixture.attach_file(author, Visibility::Group, PHOTO_BYTES + index)),
    );
    fixture.call(author, shardfeed_node::App::leave_and_delete_group);
    fixture.wait_until_purged(author);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    files
}

/// Whether the founder can read a handed-over file after `photo_count` newer photos.
fn is_handed_over_file_readable(photo_count: usize) -> bool {
    let fixture = &mut Fixture::new(12);
    let files = hand_over_photos(fixture, 1);
    attach_photos(fixture, FOUNDER, Visibility::Group, 1..photo_count + 1);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.download_file(FOUNDER, &files[0]).is_ok()
}

#[test]
fn mirror_at_its_quota_keeps_the_last_copy_of_a_handed_over_file() {
    assert!(is_handed_over_file_readable(2));
    assert!(
        is_handed_over_file_readable(12),
        "the mirror evicted the last copy"
    );
}

#[test]
fn handed_over_files_leave_half_of_the_quota_to_new_files_after_a_restart() {
    let fixture = &mut Fixture::new(12);
    let handed_over_files = hand_over_photos(fixture, 6);
    restart_node(fixture, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let new_files = attach_photos(fixture, FOUNDER, Visibility::Group, 6..18);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert!(fixture.get_file_bytes(LEFT_RELAY) <= 8 * PHOTO_BYTES as u64);
    for file in &new_files[9..] {
        fixture.wait_until_stored(FOUNDER, file);
    }
    for (index, file) in handed_over_files.iter().enumerate() {
        let is_kept = fixture.download_file(FOUNDER, file).is_ok();
        assert_eq!(is_kept, index >= 3, "file {index}");
    }
}

#[test]
#[should_panic(expected = "the mirror evicted the last copy")]
fn mirror_at_its_budget_keeps_the_last_copy_of_a_handed_over_file() {
    let fixture = &mut Fixture::new(12);
    let files = hand_over_photos(fixture, 1);
    set_mirror_quota(fixture, 100 * PHOTO_BYTES);
    set_budget(fixture, LEFT_RELAY, BUDGET_BYTES);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    attach_photos(fixture, FOUNDER, Visibility::Group, 1..15);
    assert_within_budget(fixture, LEFT_RELAY);
    assert!(
        fixture.download_file(FOUNDER, &files[0]).is_ok(),
        "the mirror evicted the last copy"
    );
}
