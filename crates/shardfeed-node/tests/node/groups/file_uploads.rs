//! An upload to a keeper is delayed by no unrelated transfer.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::BlobId;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{Error, Reason};

use super::file_budgets::set_mirror_quota;
use super::file_damage::restart_node;
use super::files::{PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

#[test]
fn new_file_is_uploaded_while_many_older_ones_have_no_holder_or_no_keeper() {
    for has_older_files in [false, true] {
        let fixture = &mut Fixture::new(1);
        set_mirror_quota(fixture, 300_000);
        let phone = fixture.link_device(FOUNDER, LEFT_RELAY);
        fixture.add_left_mirror();
        fixture.network.disconnect(phone, LEFT_RELAY);
        for size in 0..150 {
            fixture.attach_file(FOUNDER, Visibility::Group, size);
        }
        super::mirrors::swap_online_device(fixture, FOUNDER, phone);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(phone, LEFT_RELAY);

        let author = if has_older_files { FOUNDER } else { phone };
        let file = fixture.attach_file(author, Visibility::Public, PHOTO_BYTES);
        restart_node(fixture, author);
        fixture.network.connect(author, LEFT_RELAY);
        fixture.network.run_for(Duration::from_secs(10));
        assert_eq!(fixture.read_stored_elsewhere(author, &file), Some(true));
    }
}

#[test]
fn slow_or_abandoned_uploads_of_one_member_delay_none_of_another() {
    for is_paused in [true, false] {
        let fixture = &mut Fixture::new(2);
        let member = fixture.add_member(LEFT_RELAY);
        fixture.add_left_mirror();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.limit_link(member, 256);
        for index in 0..4 {
            fixture.attach_file(member, Visibility::Group, 5 * PHOTO_BYTES + index);
        }
        fixture.network.run_for(Duration::from_secs(10));
        fixture.network.set_paused(member, is_paused);
        let file = fixture.attach_file(FOUNDER, Visibility::Group, 5_000);
        fixture.network.run_for(Duration::from_secs(5));
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
    }
}

#[test]
fn suspension_waits_until_an_attachment_is_stored_elsewhere() {
    for visibility in [Visibility::Public, Visibility::Group] {
        let fixture = &mut Fixture::new(3);
        fixture.add_member(LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.limit_link(FOUNDER, 800);
        let file = fixture.attach_file(FOUNDER, visibility, PHOTO_BYTES);
        let suspend = |engine: &mut shardfeed_node::engine::Engine| {
            engine.suspend(DELIVERY_TIMEOUT);
            Ok(())
        };
        fixture.network.call_engine(FOUNDER, suspend).unwrap();
        assert!(fixture.network.run_until(DELIVERY_TIMEOUT / 3, |network| {
            !network.get_engine(FOUNDER).is_flushing()
        }));
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
    }
}

#[test]
fn repeated_send_leaves_no_copy_of_a_deleted_file() {
    for is_deleted_first in [false, true] {
        let fixture = &mut Fixture::new(5);
        for is_deleted in [is_deleted_first, !is_deleted_first] {
            let blob_id = fixture.network.upload_file(FOUNDER, None, b"file").unwrap();
            let content = json!({"attachments": [{"blob_id": blob_id}]});
            let entry = NewEntry::new(Audience::Public("posts".into()), &content);
            let published = fixture.call(FOUNDER, |app, _| app.publish_entry_once(b"key", &entry));
            if is_deleted {
                fixture.call(FOUNDER, |app, _| app.delete_entry(published.entry_id));
            }
            fixture.network.run_for(DELIVERY_TIMEOUT);
        }
        fixture.wait_until_files_deleted(&[FOUNDER, LEFT_RELAY]);
    }
}

fn assert_publication_refused(fixture: &mut Fixture, node: NodeIndex, blob_id: BlobId) {
    let contents = [json!({}), json!({"attachments": [{"blob_id": blob_id}]})];
    let entries = contents.map(|content| NewEntry::new(Audience::Public("posts".into()), &content));
    let entry_count = fixture.network.get_store(node).count_entries();
    let result = (fixture.network).call(node, |app| app.publish_entries(&entries));
    assert!(matches!(
        result,
        Err(Error::Refused(Reason::UnknownFile, _))
    ));
    assert_eq!(fixture.network.get_store(node).count_entries(), entry_count);
}

#[test]
fn file_of_a_stored_entry_can_be_attached_without_a_download_until_that_entry_is_deleted() {
    for is_deleted in [false, true] {
        let fixture = &mut Fixture::new(5);
        let follower = fixture.add_follower(LEFT_RELAY);
        let mut file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_file_bytes(follower), 0);
        if is_deleted {
            fixture.call(FOUNDER, |app, _| app.delete_entry(file.entry_id));
            fixture.network.run_for(DELIVERY_TIMEOUT);
            assert_publication_refused(fixture, follower, file.blob_id);
        } else {
            file.entry_id = fixture.publish_reference(follower, Visibility::Public, file.blob_id);
            fixture.assert_readable(follower, &file);
        }
    }
}

#[test]
fn second_entry_with_an_equal_upload_is_confirmed_only_with_its_file() {
    for is_deleted_first in [true, false] {
        let fixture = &mut Fixture::new(5);
        let follower = fixture.add_follower(LEFT_RELAY);
        let [blob_id, _] =
            [(); 2].map(|()| fixture.network.upload_file(FOUNDER, None, b"file").unwrap());
        let first_id = fixture.publish_reference(FOUNDER, Visibility::Public, blob_id);
        if is_deleted_first {
            fixture.call(FOUNDER, |app, _| app.delete_entry(first_id));
            fixture.network.run_for(DELIVERY_TIMEOUT * 70);
            assert_publication_refused(fixture, FOUNDER, blob_id);
            fixture.network.upload_file(FOUNDER, None, b"file").unwrap();
        }
        let second_id = fixture.publish_reference(FOUNDER, Visibility::Public, blob_id);
        if !is_deleted_first {
            fixture.call(FOUNDER, |app, _| app.delete_entry(first_id));
        }
        fixture.network.run_for(DELIVERY_TIMEOUT * 70);
        for node in [FOUNDER, LEFT_RELAY] {
            assert!(fixture.get_file_bytes(node) > 0, "{node:?} lacks the file");
        }
        fixture.call(FOUNDER, |app, _| app.delete_entry(second_id));
        fixture.wait_until_files_deleted(&[FOUNDER, LEFT_RELAY, follower]);
    }
}

#[test]
fn deleted_file_of_a_retried_upload_is_removed_at_once() {
    let fixture = &mut Fixture::new(5);
    let follower = fixture.add_follower(LEFT_RELAY);
    let earlier = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
    fixture.call(FOUNDER, |app, _| app.delete_entry(earlier.entry_id));
    fixture.wait_until_files_deleted(&[FOUNDER]);
    (fixture.network.upload_file(FOUNDER, None, &earlier.content)).unwrap();
    let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &file);
    fixture.call(FOUNDER, |app, _| app.delete_entry(file.entry_id));
    fixture.wait_until_files_deleted(&[FOUNDER, LEFT_RELAY]);
    assert!(fixture.download_file(follower, &file).is_err());
}

#[test]
fn file_that_a_device_fetched_has_no_keeper() {
    let fixture = &mut Fixture::new(4);
    let member = fixture.add_member(LEFT_RELAY);
    let size = shardfeed_node::engine::MAX_REPLICA_BYTES as usize + 1;
    let mut file = fixture.attach_file(FOUNDER, Visibility::Group, size);
    fixture.assert_readable(member, &file);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let first_id = file.entry_id;
    file.entry_id = fixture.publish_reference(member, Visibility::Group, file.blob_id);
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.wait_until_stored(member, &file);
    fixture.call(FOUNDER, |app, _| app.delete_entry(first_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(member, LEFT_RELAY);
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn files_without_a_keeper_delay_no_retry_in_another_topic() {
    let fixture = &mut Fixture::new(6);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(member, LEFT_RELAY);
    crate::refusals::set_limits(&mut fixture.network, LEFT_RELAY, |limits| {
        limits.author_bytes_max = Some(1)
    });
    for size in 1..=150 {
        fixture.attach_file(FOUNDER, Visibility::Public, size);
    }
    let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.network.run_for(Duration::from_secs(25));
    fixture.network.connect(member, LEFT_RELAY);
    fixture.network.run_for(Duration::from_secs(45));
    assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), Some(true));
}

#[test]
fn suspension_waits_only_briefly_for_a_file_that_had_no_keeper_on_an_earlier_link() {
    let fixture = &mut Fixture::new(7);
    let size = shardfeed_node::engine::MAX_REPLICA_BYTES as usize + 1;
    fixture.attach_file(FOUNDER, Visibility::Public, size);
    fixture.network.run_for(Duration::from_secs(120));
    fixture
        .network
        .connect(FOUNDER, super::fixture::RIGHT_RELAY);
    fixture.network.run_for(Duration::from_secs(1));
    let suspend = |engine: &mut shardfeed_node::engine::Engine| {
        engine.suspend(DELIVERY_TIMEOUT);
        Ok(())
    };
    fixture.network.call_engine(FOUNDER, suspend).unwrap();
    fixture.network.run_for(Duration::from_secs(5));
    assert!(!fixture.network.get_engine(FOUNDER).is_flushing());
}
