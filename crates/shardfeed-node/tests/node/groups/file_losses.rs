//! A keeper drops a file that it confirmed. The mark clears, and returns once the file is sent again.

use std::time::Duration;

use rand::SeedableRng;
use shardfeed_core::SeededRng;
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest, TimelineQuery};
use shardfeed_node::app::groups::{GroupState, MirrorPolicy};
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::{NodeIndex, declare_table};
use shardfeed_store::BlobArea;

use super::file_budgets::{attach_photos, set_budget, set_mirror_quota};
use super::file_damage::{has_file, list_sealed_ids, restart_node};
use super::files::{Attachment, PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};
use super::mirror_refills::{copy_store, replace_store};
use crate::refusals::publish_posts;

fn list_marks(fixture: &mut Fixture, author: NodeIndex, files: &[Attachment]) -> Vec<bool> {
    let read_mark = |file| fixture.read_stored_elsewhere(author, file).unwrap();
    files.iter().map(read_mark).collect()
}

/// Asserts that exactly the files on `keeper` are marked, and returns their number.
#[track_caller]
fn count_marked_files(fixture: &mut Fixture, keeper: NodeIndex, files: &[Attachment]) -> usize {
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let is_kept = |file: &Attachment| has_file(fixture, keeper, BlobArea::Replica, file.blob_id);
    let expected = Vec::from_iter(files.iter().map(is_kept));
    assert_eq!(
        list_marks(fixture, FOUNDER, files),
        expected,
        "the marks differ from the keeper's files"
    );
    expected.iter().filter(|is_kept| **is_kept).count()
}

#[test]
fn eviction_of_a_file_clears_its_mark_until_there_is_room() {
    for visibility in [Visibility::Public, Visibility::Group] {
        let fixture = &mut Fixture::new(1);
        let keeper = match visibility {
            Visibility::Public => LEFT_RELAY,
            Visibility::Group => fixture.add_member(LEFT_RELAY),
        };
        fixture.start_partition();
        let files = attach_photos(fixture, FOUNDER, visibility, 0..15);
        set_budget(fixture, keeper, 12 * PHOTO_BYTES as u64);
        assert_eq!(count_marked_files(fixture, keeper, &files), 5);

        let count_sent_bytes =
            |fixture: &Fixture| fixture.network.get_engine(FOUNDER).get_traffic().bytes_sent;
        let previous_bytes = count_sent_bytes(fixture);
        fixture.network.run_for(10 * DELIVERY_TIMEOUT);
        assert!(count_sent_bytes(fixture) - previous_bytes < PHOTO_BYTES as u64 / 2);
        set_budget(fixture, keeper, 1 << 30);
        assert_eq!(count_marked_files(fixture, keeper, &files), 15);
    }
}

#[test]
fn relay_gets_a_file_again_after_a_rollback_or_an_eviction_that_its_author_missed() {
    for is_rollback in [true, false] {
        let fixture = &mut Fixture::new(2);
        fixture.start_partition();
        let snapshot = copy_store(fixture, LEFT_RELAY);
        publish_posts(&mut fixture.network, FOUNDER, 25, 100_000);
        let files = attach_photos(fixture, FOUNDER, Visibility::Public, 0..2);
        assert_eq!(count_marked_files(fixture, LEFT_RELAY, &files), 2);
        if is_rollback {
            replace_store(fixture, LEFT_RELAY, snapshot);
        } else {
            fixture.network.disconnect(FOUNDER, LEFT_RELAY);
            for budget_bytes in [1 << 20, 1 << 30] {
                set_budget(fixture, LEFT_RELAY, budget_bytes);
                fixture.network.run_for(DELIVERY_TIMEOUT);
            }
            fixture.network.connect(FOUNDER, LEFT_RELAY);
        }
        assert_eq!(fixture.get_file_bytes(LEFT_RELAY), 0);
        assert_eq!(count_marked_files(fixture, LEFT_RELAY, &files), 2);
    }
}

#[test]
fn author_learns_that_a_mirror_evicted_its_file_for_those_of_another_member() {
    let fixture = &mut Fixture::new(3);
    set_mirror_quota(fixture, 4 * PHOTO_BYTES);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..2);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    attach_photos(fixture, member, Visibility::Group, 2..4);
    super::mirrors::swap_online_device(fixture, member, FOUNDER);
    fixture.wait_for_value(vec![false, true], |fixture| {
        list_marks(fixture, FOUNDER, &files)
    });
}

#[test]
fn member_keeps_a_file_after_the_mirror_is_restored_without_the_group() {
    let fixture = &mut Fixture::new(4);
    let (mirror, member) = (LEFT_RELAY, fixture.add_member(LEFT_RELAY));
    fixture.network.get_config_mut(mirror).app.mirrors.policy = MirrorPolicy::Manual;
    restart_node(fixture, mirror);
    // Another relay would give the mirror its own record of the join.
    fixture.start_partition();
    let backup = copy_store(fixture, mirror);
    let mirror_id = fixture.get_user_id(mirror);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_mirrors(group_id, &[mirror_id])
    });
    fixture.accept_invitation(mirror);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..1);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.get_file_bytes(member), 0);
    replace_store(fixture, mirror, backup);
    assert_eq!(count_marked_files(fixture, member, &files), 1);
}

#[test]
fn keeper_that_deletes_its_copy_is_replaced() {
    let fixture = &mut Fixture::new(5);
    let member = fixture.add_member(LEFT_RELAY);
    let files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..2);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    (fixture.network)
        .call_engine(member, |engine| engine.delete_file(files[0].blob_id))
        .unwrap();
    super::mirrors::swap_online_device(fixture, member, FOUNDER);
    assert_eq!(count_marked_files(fixture, member, &files), 1);
    fixture.network.connect(member, LEFT_RELAY);
    assert_eq!(count_marked_files(fixture, member, &files), 2);
}

#[test]
fn relay_that_deletes_its_copy_gets_it_again() {
    let fixture = &mut Fixture::new(9);
    let files = attach_photos(fixture, FOUNDER, Visibility::Public, 0..1);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    (fixture.network)
        .call_engine(LEFT_RELAY, |engine| engine.delete_file(files[0].blob_id))
        .unwrap();
    assert_eq!(count_marked_files(fixture, LEFT_RELAY, &files), 1);
}

/// Restarts the left relay without the reference at `index`, in the order of the entries.
fn lose_reference(fixture: &mut Fixture, index: usize) {
    fixture.call(LEFT_RELAY, |app, _| {
        let store = app.get_store();
        let mut rows = store.list_prefixed_rows(
            declare_table::<Vec<u8>, Vec<u8>>("volatile/files/blobs"),
            &[],
        )?;
        rows.sort_by(|left, right| left.1.cmp(&right.1));
        store.delete_row(
            declare_table::<Vec<u8>, Vec<u8>>("volatile/files/blobs"),
            rows[index].0.as_slice(),
        )?;
        assert!(store.delete_row(
            declare_table::<Vec<u8>, ()>("volatile/files/references"),
            &rows[index].1
        )?);
        Ok(())
    });
    restart_node(fixture, LEFT_RELAY);
}

#[test]
fn mirror_that_lost_its_references_gets_them_again() {
    let fixture = &mut Fixture::new(6);
    fixture.add_left_mirror();
    let files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..11);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    // Neither the newest nor the oldest files are affected.
    lose_reference(fixture, 5);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for file in &files {
        fixture.call(FOUNDER, |app, _| app.delete_entry(file.entry_id));
    }
    fixture.wait_until_files_deleted(&[LEFT_RELAY]);
}

#[test]
fn audit_compares_more_files_than_one_request_names() {
    const FILE_COUNT: usize = 16_384 + 16;
    let fixture = &mut Fixture::new(10);
    fixture.add_left_mirror();
    for first_index in (0..FILE_COUNT).step_by(16) {
        let attachments = Vec::from_iter((first_index..first_index + 16).map(|index| {
            let upload = (fixture.network).upload_file(
                FOUNDER,
                Some(fixture.group_id),
                &index.to_le_bytes(),
            );
            serde_json::json!({"blob_id": upload.unwrap()})
        }));
        let content = serde_json::json!({"attachments": attachments});
        fixture.call(FOUNDER, |app, group_id| {
            app.publish_entry(&NewEntry::new(Audience::Group(group_id), &content))
        });
        fixture.network.run_for(Duration::from_millis(50));
    }
    let count_references = |fixture: &mut Fixture| {
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let rows = fixture.network.get_store(LEFT_RELAY).list_prefixed_rows(
            declare_table::<Vec<u8>, Vec<u8>>("volatile/files/blobs"),
            &[],
        );
        rows.unwrap().len()
    };
    assert!((0..10).any(|_| count_references(fixture) == FILE_COUNT));
    lose_reference(fixture, 8);
    assert_eq!(count_references(fixture), FILE_COUNT);
}

#[test]
fn mirrors_exchange_files_while_no_member_is_online() {
    for fault in ["added later", "stopped", "partitioned", "rolled back"] {
        let fixture = &mut Fixture::new(7);
        let author = fixture.add_member(LEFT_RELAY);
        let add_right_mirror = |fixture: &mut Fixture| {
            fixture.call_with_user(FOUNDER, App::add_mirror, RIGHT_RELAY);
            fixture.wait_for_state(RIGHT_RELAY, GroupState::Member);
        };
        fixture.add_left_mirror();
        if fault != "added later" {
            add_right_mirror(fixture);
        }
        let snapshot = copy_store(fixture, RIGHT_RELAY);
        let store = (fault == "stopped").then(|| fixture.network.stop_node(RIGHT_RELAY));
        if fault == "partitioned" {
            fixture.start_partition();
        }
        attach_photos(fixture, author, Visibility::Group, 0..6);
        fixture.wait_for_value(6, |fixture| list_sealed_ids(fixture, LEFT_RELAY).len());
        fixture.network.disconnect(author, LEFT_RELAY);
        if fault == "added later" {
            add_right_mirror(fixture);
        }
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        fixture.network.run_for(10 * DELIVERY_TIMEOUT);
        match (fault, store) {
            (_, Some(store)) => fixture.network.start_node(RIGHT_RELAY, store).unwrap(),
            ("partitioned", _) => fixture.end_partition(),
            ("rolled back", _) => replace_store(fixture, RIGHT_RELAY, snapshot),
            _ => {}
        }
        fixture.wait_for_value((fault, 6), |fixture| {
            (fault, list_sealed_ids(fixture, RIGHT_RELAY).len())
        });
    }
}

#[test]
fn file_that_a_removed_mirror_hands_to_a_member_reaches_the_new_mirror() {
    let fixture = &mut Fixture::new(8);
    let author = fixture.add_member(LEFT_RELAY);
    fixture.call_with_user(FOUNDER, App::add_mirror, RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    attach_photos(fixture, author, Visibility::Group, 0..1);
    fixture.network.disconnect(author, LEFT_RELAY);
    attach_photos(fixture, FOUNDER, Visibility::Group, 1..6);
    fixture.start_partition();
    let mirror_id = fixture.get_user_id(LEFT_RELAY);
    fixture.call(FOUNDER, |app, group_id| {
        app.set_mirrors(group_id, &[mirror_id])
    });
    fixture.end_partition();
    fixture.network.run_for(Duration::from_secs(30));
    fixture.wait_for_value(6, |fixture| list_sealed_ids(fixture, LEFT_RELAY).len());
}

#[test]
fn keeper_that_joins_again_after_a_restore_gets_the_file_again() {
    for is_detected in [false, true] {
        let fixture = &mut Fixture::new(10);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        let keeper = fixture.add_device(FOUNDER, IdentitySource::NewUser);
        let invite_code = fixture.call_with_user(FOUNDER, App::invite_member, keeper);
        let mut backup = copy_store(fixture, keeper);
        let join_group = |fixture: &mut Fixture| {
            fixture.call(keeper, |app, _| app.join_group_by_code(&invite_code));
            fixture.wait_for_state(keeper, GroupState::Member);
        };
        join_group(fixture);
        let files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..1);
        assert_eq!(count_marked_files(fixture, keeper, &files), 1);

        if is_detected {
            backup
                .renew_incarnation(&mut SeededRng::seed_from_u64(1))
                .unwrap();
        }
        replace_store(fixture, keeper, backup);
        join_group(fixture);
        // The keeper leaves before it has synced the messages or announced a new log.
        fixture.network.set_paused(keeper, true);
        assert_eq!(count_marked_files(fixture, keeper, &files), 0);
        fixture.network.set_paused(keeper, false);
        fixture.network.run_for(10 * DELIVERY_TIMEOUT);
        assert_eq!(count_marked_files(fixture, keeper, &files), 1);
    }
}

/// Restores the only keeper, whose only neighbour is `peer`, to before its invitation. Returns the number
/// of files that are marked afterwards, which the keeper must hold.
fn count_marked_files_after_a_restore_through(peer: NodeIndex) -> usize {
    let fixture = &mut Fixture::new(12);
    if peer == FOUNDER {
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    }
    let keeper = fixture.add_device(peer, IdentitySource::NewUser);
    let mut backup = copy_store(fixture, keeper);
    (backup.renew_incarnation(&mut SeededRng::seed_from_u64(1))).unwrap();
    let invite_code = fixture.call_with_user(FOUNDER, App::invite_member, keeper);
    fixture.call(keeper, |app, _| app.join_group_by_code(&invite_code));
    fixture.wait_for_state(keeper, GroupState::Member);
    let files = attach_photos(fixture, FOUNDER, Visibility::Group, 0..1);
    fixture.wait_until_stored(FOUNDER, &files[0]);
    replace_store(fixture, keeper, backup);
    fixture.network.run_for(10 * DELIVERY_TIMEOUT);
    count_marked_files(fixture, keeper, &files)
}

#[test]
fn keeper_that_is_restored_to_before_its_invitation_gets_the_file_again_through_its_relay() {
    assert_eq!(count_marked_files_after_a_restore_through(LEFT_RELAY), 1);
}

#[test]
#[should_panic(expected = "the marks differ from the keeper's files")]
fn keeper_that_is_restored_to_before_its_invitation_loses_its_confirmation_without_a_relay() {
    count_marked_files_after_a_restore_through(FOUNDER);
}

#[test]
fn recovered_device_reports_that_it_lacks_a_file_of_the_revoked_one() {
    let fixture = &mut Fixture::new(11);
    let read_marks = |fixture: &mut Fixture, node| {
        let timeline = fixture.call(node, |app, _| {
            app.list_timeline(&TimelineQuery::default(), &PageRequest::default())
        });
        Vec::from_iter(
            (timeline.entries.iter()).map(|item| (item.stored_elsewhere, item.lacks_file)),
        )
    };
    let size = shardfeed_node::engine::MAX_REPLICA_BYTES as usize + 1;
    fixture.attach_file(FOUNDER, Visibility::Public, size);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(read_marks(fixture, FOUNDER), [(false, false)]);
    let (phrase, device_id) = fixture.call(FOUNDER, |app, _| {
        Ok((app.get_recovery_phrase()?, app.get_device_id()))
    });
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let phone = fixture.add_device(LEFT_RELAY, IdentitySource::Recover(phrase));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(phone, |app, _| app.revoke_device(device_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(read_marks(fixture, phone), [(false, true)]);
}
