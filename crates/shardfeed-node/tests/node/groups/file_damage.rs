//! A durable copy of a file is damaged or disappears.

use std::time::Duration;

use shardfeed_core::BlobId;
use shardfeed_core::blob::{BLOCK_BYTES, BlobHasher};
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::BlobArea;

use super::files::{PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};

pub(super) fn restart_node(fixture: &mut Fixture, node: NodeIndex) {
    let store = fixture.network.stop_node(node);
    fixture.network.start_node(node, store).unwrap();
}

pub(super) fn has_file(
    fixture: &mut Fixture,
    node: NodeIndex,
    area: BlobArea,
    blob_id: BlobId,
) -> bool {
    let blobs = fixture.network.get_store(node).get_blobs();
    blobs.contains((area, blob_id))
}

pub(super) fn list_sealed_ids(fixture: &mut Fixture, mirror: NodeIndex) -> Vec<BlobId> {
    let blobs = fixture.network.get_store(mirror).get_blobs();
    let blob_ids = blobs.list_group_files(fixture.group_id).into_iter();
    Vec::from_iter(blob_ids.filter(|blob_id| blobs.contains((BlobArea::Replica, *blob_id))))
}

pub(super) fn flip_bit(fixture: &mut Fixture, node: NodeIndex, area: BlobArea, blob_id: BlobId) {
    let blobs = fixture.network.get_store(node).get_blobs();
    let offset = BlobHasher::DATA_OFFSET + 3 * BLOCK_BYTES as u64;
    let range = offset..offset + BLOCK_BYTES as u64;
    let mut bytes = blobs.read_range((area, blob_id), range).unwrap();
    bytes[100] ^= 1;
    blobs.write_range((area, blob_id), offset, &bytes).unwrap();
}

pub(super) fn remove_file(fixture: &mut Fixture, node: NodeIndex, blob_id: BlobId) {
    let blobs = fixture.network.get_store(node).get_blobs();
    assert!(blobs.remove_files(blob_id, &BlobArea::READABLE).unwrap());
}

#[test]
fn damaged_own_file_is_repaired_after_a_read() {
    let fixture = &mut Fixture::new(1);
    let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &file);
    flip_bit(fixture, FOUNDER, BlobArea::Own, file.blob_id);
    fixture.assert_readable(FOUNDER, &file);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let blobs = fixture.network.get_store(FOUNDER).get_blobs();
    let areas = [BlobArea::Cache, BlobArea::Partial];
    blobs.remove_files(file.blob_id, &areas).unwrap();
    fixture.assert_readable(FOUNDER, &file);
}

#[test]
fn damaged_copy_on_a_relay_or_mirror_is_bypassed_and_replaced() {
    for visibility in [Visibility::Group, Visibility::Public] {
        let fixture = &mut Fixture::new(2);
        let readers = [(); 2].map(|()| match visibility {
            Visibility::Group => fixture.add_member(LEFT_RELAY),
            Visibility::Public => fixture.add_follower(LEFT_RELAY),
        });
        fixture.add_left_mirror();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let file = fixture.attach_file(FOUNDER, visibility, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        let sealed_id = list_sealed_ids(fixture, LEFT_RELAY).pop();
        let blob_id = sealed_id.unwrap_or(file.blob_id);
        flip_bit(fixture, LEFT_RELAY, BlobArea::Replica, blob_id);
        let started_at = fixture.network.get_elapsed_time();
        fixture.assert_readable(readers[0], &file);
        assert!(fixture.network.get_elapsed_time() - started_at < Duration::from_secs(5));

        fixture.network.run_for(DELIVERY_TIMEOUT);
        for node in [FOUNDER, readers[0]] {
            fixture.network.disconnect(node, LEFT_RELAY);
        }
        let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs();
        blobs.evict_cache(0).unwrap();
        fixture.assert_readable(readers[1], &file);
    }
}

#[test]
fn mirror_repairs_each_part_of_a_sealed_copy() {
    let header = 0..BlobHasher::DATA_OFFSET;
    let data = header.end..header.end + BLOCK_BYTES as u64;
    let hashes_offset = header.end + PHOTO_BYTES as u64;
    let hashes = hashes_offset..hashes_offset + 32 * PHOTO_BYTES.div_ceil(BLOCK_BYTES) as u64;
    let checksum = hashes.end..hashes.end + 8;
    // The version, three bytes of the size, and the top hash.
    let header_bytes = [0, 1, 2, 3, 20].map(|index| (header.clone(), index));
    for (range, index) in header_bytes
        .into_iter()
        .chain([(data, 9), (hashes, 20), (checksum, 2)])
    {
        let fixture = &mut Fixture::new(2);
        let readers = [(); 2].map(|()| fixture.add_member(LEFT_RELAY));
        fixture.add_left_mirror();
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        let path = (BlobArea::Replica, list_sealed_ids(fixture, LEFT_RELAY)[0]);
        let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs().clone();
        let original = blobs.read_range(path, range.clone()).unwrap();
        let mut damaged = original.clone();
        damaged[index] ^= 4;
        blobs.write_range(path, range.start, &damaged).unwrap();
        fixture.assert_readable(readers[0], &file);

        fixture.network.run_for(DELIVERY_TIMEOUT);
        let repaired = blobs.read_range(path, range.clone());
        assert!(repaired == Some(original), "byte {index} of {range:?}");
        for node in [FOUNDER, readers[0]] {
            fixture.network.disconnect(node, LEFT_RELAY);
        }
        fixture.assert_readable(readers[1], &file);
    }
}

#[test]
fn missing_own_file_is_fetched_again_unless_the_user_deleted_it() {
    for visibility in [Visibility::Public, Visibility::Group] {
        let fixture = &mut Fixture::new(3);
        fixture.add_left_mirror();
        let [missing, deleted] = [0, 1].map(|index| {
            let file = fixture.attach_file(FOUNDER, visibility, PHOTO_BYTES + index);
            fixture.wait_until_stored(FOUNDER, &file);
            file.blob_id
        });
        remove_file(fixture, FOUNDER, missing);
        (fixture.network)
            .call_engine(FOUNDER, |engine| engine.delete_file(deleted))
            .unwrap();
        restart_node(fixture, FOUNDER);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(
            [missing, deleted].map(|blob_id| has_file(fixture, FOUNDER, BlobArea::Own, blob_id)),
            [true, false]
        );
    }
}

#[test]
fn any_member_replaces_an_old_file_that_a_mirror_lacks_at_its_start() {
    let fixture = &mut Fixture::new(4);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    let mut oldest_id = None;
    for index in 0..10 {
        let file = fixture.attach_file(FOUNDER, Visibility::Group, 20_000 + index);
        fixture.wait_for_value(index + 1, |fixture| {
            list_sealed_ids(fixture, LEFT_RELAY).len()
        });
        oldest_id.get_or_insert(list_sealed_ids(fixture, LEFT_RELAY)[0]);
        fixture.assert_readable(member, &file);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    remove_file(fixture, LEFT_RELAY, oldest_id.unwrap());
    restart_node(fixture, LEFT_RELAY);
    fixture.wait_for_value(10, |fixture| list_sealed_ids(fixture, LEFT_RELAY).len());
}

#[test]
fn damaged_file_is_not_copied_while_no_node_has_the_damaged_block() {
    let fixture = &mut Fixture::new(7);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
    flip_bit(fixture, FOUNDER, BlobArea::Own, file.blob_id);
    assert!(fixture.download_file(FOUNDER, &file).is_err());
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let blobs = fixture.network.get_store(FOUNDER).get_blobs();
    let range = BlobHasher::DATA_OFFSET..BlobHasher::DATA_OFFSET + BLOCK_BYTES as u64;
    let [own_block, partial_block] = [BlobArea::Own, BlobArea::Partial]
        .map(|area| blobs.read_range((area, file.blob_id), range.clone()));
    assert!(own_block.is_some() && own_block != partial_block);
}

#[test]
fn mirror_replaces_a_short_block_that_was_never_written() {
    let fixture = &mut Fixture::new(10);
    let reader = fixture.add_member(LEFT_RELAY);
    fixture.add_left_mirror();
    let file = fixture.attach_file(FOUNDER, Visibility::Group, 5);
    fixture.wait_until_stored(FOUNDER, &file);
    let path = (BlobArea::Replica, list_sealed_ids(fixture, LEFT_RELAY)[0]);
    let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs();
    // The block is followed by the checksums of the header and of itself.
    for (offset, length) in [(0, 5), (5 + 8, 8)] {
        let offset = BlobHasher::DATA_OFFSET + offset;
        blobs.write_range(path, offset, &vec![0; length]).unwrap();
    }
    fixture.assert_readable(reader, &file);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs();
    let range = BlobHasher::DATA_OFFSET..BlobHasher::DATA_OFFSET + 5;
    assert_ne!(blobs.read_range(path, range).unwrap(), [0; 5]);
}
