//! The files of a handover.

use serde_json::json;
use shardfeed_core::blob::{BLOCK_BYTES, BlobHasher, FANOUT};
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::app::groups::{GroupState, NewGroup};
use shardfeed_node::{App, BlobLocation};
use shardfeed_store::BlobArea;

use crate::groups::file_damage::{flip_bit, list_sealed_ids};
use crate::groups::files::{PHOTO_BYTES, Visibility};
use crate::groups::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

#[test]
fn departed_member_delivers_a_file_with_two_levels_of_hashes() {
    let mut fixture = Fixture::new(1);
    let departed_member = fixture.add_member(LEFT_RELAY);
    let size = FANOUT as usize * BLOCK_BYTES + 1;
    let file = fixture.attach_file(departed_member, Visibility::Group, size);
    fixture.call(departed_member, App::leave_and_delete_group);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_until_files_deleted(&[departed_member]);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn file_of_two_messages_outlives_the_deletion_of_the_first() {
    for has_mirror in [false, true] {
        let mut fixture = Fixture::new(2);
        let departed_member = fixture.add_member(RIGHT_RELAY);
        let first = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
        if has_mirror {
            fixture.add_left_mirror();
            fixture.disconnect_founder();
        }
        fixture.start_partition();
        let second = fixture.attach_file(departed_member, Visibility::Group, PHOTO_BYTES);
        fixture.call(departed_member, App::leave_and_delete_group);
        fixture.end_partition();
        fixture.wait_until_files_deleted(&[departed_member]);
        fixture.network.connect(FOUNDER, LEFT_RELAY);
        fixture.call(FOUNDER, |app, _| app.delete_entry(first.entry_id));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.assert_readable(FOUNDER, &second);
    }
}

#[test]
fn departed_member_delivers_a_cached_file() {
    let mut fixture = Fixture::new(3);
    let [author, keeper, reader] = [RIGHT_RELAY; 3].map(|relay| fixture.add_member(relay));
    fixture.start_partition();
    fixture.network.disconnect(reader, RIGHT_RELAY);
    let file = fixture.attach_file(author, Visibility::Group, PHOTO_BYTES);
    fixture.wait_until_stored(author, &file);
    fixture.network.connect(reader, RIGHT_RELAY);
    fixture.assert_readable(reader, &file);
    for node in [author, keeper] {
        fixture.network.stop_node(node);
    }
    fixture.call(reader, App::leave_and_delete_group);
    fixture.end_partition();
    fixture.wait_until_files_deleted(&[reader]);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn damaged_copy_is_no_reason_for_a_receipt() {
    for (keeper, damage) in [(FOUNDER, 1), (LEFT_RELAY, 0), (LEFT_RELAY, 1)] {
        let mut fixture = Fixture::new(4);
        let departed_member = fixture.add_member(LEFT_RELAY);
        if keeper == LEFT_RELAY {
            fixture.add_left_mirror();
            fixture.disconnect_founder();
        }
        let file = fixture.attach_file(departed_member, Visibility::Group, PHOTO_BYTES);
        fixture.wait_until_stored(departed_member, &file);
        let blobs = fixture.network.get_store(keeper).get_blobs();
        for blob_id in blobs.list_group_files(fixture.group_id) {
            let path = (BlobArea::Replica, blob_id);
            let offset = BlobHasher::DATA_OFFSET + BLOCK_BYTES as u64;
            blobs
                .write_range(path, offset, &[damage; BLOCK_BYTES])
                .unwrap();
        }
        fixture.call(departed_member, App::leave_and_delete_group);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.connect(FOUNDER, LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.wait_until_files_deleted(&[departed_member]);
        fixture.assert_readable(FOUNDER, &file);
    }
}

#[test]
fn departed_member_delivers_a_file_that_was_uploaded_to_the_other_group_of_a_direct_chat() {
    let mut fixture = Fixture::new(5);
    let departed_member = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    let group_ids =
        [(FOUNDER, departed_member), (departed_member, FOUNDER)].map(|(node, partner)| {
            let user_id = fixture.get_user_id(partner);
            fixture.call(node, |app, _| app.create_direct_group(user_id, None))
        });
    fixture.end_partition();
    fixture.start_partition();
    let uploads = [0, 1].map(|index| {
        let content = vec![index as u8; PHOTO_BYTES];
        let upload =
            (fixture.network).upload_file(departed_member, Some(group_ids[index]), &content);
        let blob_id = upload.unwrap();
        let entry = NewEntry::new(
            Audience::Group(group_ids[1 - index]),
            &json!({"text": "photo", "attachments": [{"blob_id": blob_id}]}),
        );
        fixture.call(departed_member, |app, _| app.publish_entry(&entry));
        (blob_id, content)
    });
    fixture.call(departed_member, |app, _| {
        app.leave_and_delete_group(group_ids[0])
    });
    fixture.end_partition();
    fixture.wait_until_files_deleted(&[departed_member]);
    for (blob_id, content) in uploads {
        let download = (fixture.network).start_download(FOUNDER, blob_id, BlobLocation::default());
        assert!(fixture.network.finish_download(download.unwrap()).unwrap() == content);
    }
}

#[test]
fn failed_call_during_an_upload_changes_nothing() {
    let mut fixture = Fixture::new(6);
    let author = fixture.add_member(LEFT_RELAY);
    fixture.limit_link(author, 128);
    fixture.attach_file(author, Visibility::Group, 10 * PHOTO_BYTES);
    fixture.wait_for_texts(FOUNDER, &["photo"]);
    fixture.call_with_user(FOUNDER, App::exclude_member, author);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let result = fixture.try_call(author, |app, group_id| {
        app.leave_and_delete_group(group_id)?;
        app.delete_entry(Default::default())
    });
    assert!(result.is_err());
    assert_eq!(
        fixture.get_view(author).unwrap().state,
        GroupState::Excluded
    );
}

#[test]
fn mirror_gives_no_receipt_for_files_that_evict_each_other() {
    let mut fixture = Fixture::new(7);
    let config = fixture.network.get_config_mut(LEFT_RELAY);
    config.app.mirrors.quota_bytes = 3 * PHOTO_BYTES as u64;
    let store = fixture.network.stop_node(LEFT_RELAY);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    let departed_member = fixture.add_member(RIGHT_RELAY);
    fixture.add_left_mirror();
    fixture.disconnect_founder();
    fixture.start_partition();
    let files = [0, 1, 2, 3]
        .map(|index| fixture.attach_file(departed_member, Visibility::Group, PHOTO_BYTES + index));
    fixture.call(departed_member, App::leave_and_delete_group);
    fixture.end_partition();
    fixture.assert_handing_over(departed_member);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.wait_until_files_deleted(&[departed_member]);
    for file in files {
        fixture.assert_readable(FOUNDER, &file);
    }
}

#[test]
fn attachment_of_another_group_does_not_block_a_handover() {
    let mut fixture = Fixture::new(8);
    let departed_member = fixture.add_member(LEFT_RELAY);
    let other_group_id = fixture.call(departed_member, |app, _| {
        app.create_group(NewGroup {
            name: "Notes".into(),
            ..NewGroup::default()
        })
    });
    let upload = (fixture.network).upload_file(departed_member, Some(other_group_id), b"content");
    fixture.publish_reference(departed_member, Visibility::Group, upload.unwrap());
    fixture.call(departed_member, App::leave_and_delete_group);
    fixture.wait_until_purged(departed_member);
    fixture.wait_for_texts(FOUNDER, &["photo"]);
}

#[test]
fn corrupt_only_copy_does_not_block_a_handover() {
    for is_mirror in [false, true] {
        let mut fixture = Fixture::new(9);
        let author = fixture.add_member(LEFT_RELAY);
        if is_mirror {
            fixture.add_left_mirror();
        }
        fixture.disconnect_founder();
        let [corrupt, intact] = [0, 1]
            .map(|index| fixture.attach_file(author, Visibility::Group, PHOTO_BYTES << index));
        if !is_mirror {
            flip_bit(&mut fixture, author, BlobArea::Own, corrupt.blob_id);
        }
        fixture.call(author, App::leave_and_delete_group);
        let sender = if is_mirror {
            fixture.wait_until_files_deleted(&[author]);
            let sealed_ids = list_sealed_ids(&mut fixture, LEFT_RELAY).into_iter();
            let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs();
            let sealed_id =
                sealed_ids.min_by_key(|id| blobs.get_file_bytes((BlobArea::Replica, *id)));
            flip_bit(
                &mut fixture,
                LEFT_RELAY,
                BlobArea::Replica,
                sealed_id.unwrap(),
            );
            fixture.call_with_user(FOUNDER, App::exclude_member, LEFT_RELAY);
            LEFT_RELAY
        } else {
            author
        };
        fixture.reconnect_nodes(&[FOUNDER]);
        fixture.wait_until_purged(sender);
        assert_eq!(fixture.list_entries(FOUNDER).len(), 2);
        fixture.assert_readable(FOUNDER, &intact);
    }
}

#[test]
fn corrupt_copy_repairs_another_block_of_the_receiver() {
    let mut fixture = Fixture::new(10);
    let departed_member = fixture.add_member(LEFT_RELAY);
    let file = fixture.attach_file(departed_member, Visibility::Group, PHOTO_BYTES);
    fixture.wait_until_stored(departed_member, &file);
    let blobs = fixture.network.get_store(FOUNDER).get_blobs();
    let offset = BlobHasher::DATA_OFFSET + BLOCK_BYTES as u64;
    (blobs.write_range((BlobArea::Replica, file.blob_id), offset, &[1; BLOCK_BYTES])).unwrap();
    flip_bit(&mut fixture, departed_member, BlobArea::Own, file.blob_id);
    fixture.call(departed_member, App::leave_and_delete_group);
    fixture.wait_until_files_deleted(&[departed_member]);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn only_copy_with_missing_bytes_does_not_block_a_handover() {
    let mut fixture = Fixture::new(11);
    let author = fixture.add_member(LEFT_RELAY);
    fixture.disconnect_founder();
    let [truncated, intact] =
        [0, 1].map(|index| fixture.attach_file(author, Visibility::Group, PHOTO_BYTES << index));
    let blobs = fixture.network.get_store(author).get_blobs();
    let offset = BlobHasher::DATA_OFFSET + BLOCK_BYTES as u64;
    // The storage of a simulated node replaces the whole extent.
    (blobs.write_range((BlobArea::Own, truncated.blob_id), offset, &[1])).unwrap();
    fixture.call(author, App::leave_and_delete_group);
    fixture.reconnect_nodes(&[FOUNDER]);
    fixture.wait_until_purged(author);
    assert_eq!(fixture.list_entries(FOUNDER).len(), 2);
    fixture.assert_readable(FOUNDER, &intact);
}
