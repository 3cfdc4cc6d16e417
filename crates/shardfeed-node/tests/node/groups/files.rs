//! Attachments: who keeps them, when they are deleted, and transfers on bad links.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use serde_json::json;
use shardfeed_core::blob::BlobHasher;
use shardfeed_core::{BlobId, Hash, SeededRng};
use shardfeed_node::app::feed::{Audience, NewEntry, PageRequest, StorageLimits, TimelineQuery};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::engine::MAX_REPLICA_BYTES;
use shardfeed_node::testing::{Download, NodeIndex, PathConditions};
use shardfeed_node::{App, BlobLocation, Result};
use shardfeed_store::BlobArea;

use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

pub(super) const PHOTO_BYTES: usize = 200_000;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Visibility {
    Public,
    Group,
}

pub(super) struct Attachment {
    visibility: Visibility,
    pub(super) entry_id: Hash,
    pub(super) blob_id: BlobId,
    pub(super) content: Vec<u8>,
}

impl Fixture {
    /// Files of equal `size` are equal.
    pub(super) fn attach_file(
        &mut self,
        node: NodeIndex,
        visibility: Visibility,
        size: usize,
    ) -> Attachment {
        let mut content = vec![0; size];
        SeededRng::seed_from_u64(size as u64).fill_bytes(&mut content);
        let group_id = (visibility == Visibility::Group).then_some(self.group_id);
        let blob_id = self.network.upload_file(node, group_id, &content).unwrap();
        let entry_id = self.publish_reference(node, visibility, blob_id);
        Attachment {
            visibility,
            entry_id,
            blob_id,
            content,
        }
    }

    pub(super) fn publish_reference(
        &mut self,
        node: NodeIndex,
        visibility: Visibility,
        blob_id: BlobId,
    ) -> Hash {
        let audience = match visibility {
            Visibility::Public => Audience::Public("posts".into()),
            Visibility::Group => Audience::Group(self.group_id),
        };
        let entry = NewEntry::new(
            audience,
            &json!({"text": "photo", "attachments": [{"blob_id": blob_id}]}),
        );
        self.call(node, |app, _| app.publish_entry(&entry)).entry_id
    }

    pub(super) fn add_follower(&mut self, relay: NodeIndex) -> NodeIndex {
        let (node, author) = (
            self.add_device(relay, IdentitySource::NewUser),
            self.get_user_id(FOUNDER),
        );
        self.call(node, |app, _| app.follow_user(author, None));
        node
    }

    pub(super) fn add_left_mirror(&mut self) {
        self.call_with_user(FOUNDER, App::add_mirror, LEFT_RELAY);
        self.wait_for_state(LEFT_RELAY, GroupState::Member);
    }

    /// Returns `None` if `node` does not show the entry.
    pub(super) fn read_stored_elsewhere(
        &mut self,
        node: NodeIndex,
        file: &Attachment,
    ) -> Option<bool> {
        let timeline = self.call(node, |app, group_id| {
            let group_id = (file.visibility == Visibility::Group).then_some(group_id);
            app.list_timeline(
                &TimelineQuery {
                    group_id,
                    ..TimelineQuery::default()
                },
                &PageRequest::default(),
            )
        });
        let entry = timeline
            .entries
            .iter()
            .find(|entry| entry.entry.entry_id == file.entry_id);
        entry.map(|entry| entry.stored_elsewhere)
    }

    #[track_caller]
    pub(super) fn wait_until_stored(&mut self, node: NodeIndex, file: &Attachment) {
        self.wait_for_value(Some(true), |fixture| {
            fixture.read_stored_elsewhere(node, file)
        });
    }

    pub(super) fn start_download(&mut self, node: NodeIndex, file: &Attachment) -> Download {
        let location = BlobLocation {
            author: Some(self.get_user_id(FOUNDER)),
            group_id: None,
        };
        self.network
            .start_download(node, file.blob_id, location)
            .unwrap()
    }

    pub(super) fn download_file(&mut self, node: NodeIndex, file: &Attachment) -> Result<Vec<u8>> {
        let download = self.start_download(node, file);
        self.network.finish_download(download)
    }

    #[track_caller]
    pub(super) fn assert_readable(&mut self, node: NodeIndex, file: &Attachment) {
        self.wait_for_value(true, |fixture| {
            fixture.read_stored_elsewhere(node, file).is_some()
        });
        assert!(self.download_file(node, file).unwrap() == file.content);
    }

    pub(super) fn get_file_bytes(&mut self, node: NodeIndex) -> u64 {
        self.network.get_store(node).get_blobs().get_used_bytes()
    }

    #[track_caller]
    pub(super) fn wait_until_files_deleted(&mut self, nodes: &[NodeIndex]) {
        for node in nodes {
            self.wait_for_value(0, |fixture| fixture.get_file_bytes(*node));
        }
    }

    pub(super) fn limit_link(&mut self, node: NodeIndex, kbit_per_second: u64) {
        let conditions = PathConditions {
            delay: Duration::from_millis(300),
            bytes_per_second: kbit_per_second * 125,
            ..PathConditions::default()
        };
        self.network.set_conditions(node, LEFT_RELAY, conditions);
    }
}

#[test]
fn the_relay_keeps_every_file_of_a_backlog_and_only_then_confirms_it() {
    let mut fixture = Fixture::new(1);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let files = Vec::from_iter(
        (0..40).map(|index| fixture.attach_file(FOUNDER, Visibility::Public, index * 3_000)),
    );
    let store = fixture.network.crash_node(FOUNDER);
    fixture.network.start_node(FOUNDER, store).unwrap();
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    for file in &files {
        fixture.wait_until_stored(FOUNDER, file);
        let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs();
        assert!(blobs.contains((BlobArea::Replica, file.blob_id)));
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        fixture.get_file_bytes(RIGHT_RELAY),
        fixture.get_file_bytes(LEFT_RELAY)
    );
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture
        .network
        .get_store(LEFT_RELAY)
        .get_blobs()
        .evict_cache(0)
        .unwrap();
    let follower = fixture.add_follower(RIGHT_RELAY);
    files
        .iter()
        .for_each(|file| fixture.assert_readable(follower, file));
    let used_bytes = fixture
        .call(follower, |app, _| app.get_storage_status())
        .used_bytes;
    assert!(used_bytes > files.iter().map(|file| file.content.len() as u64).sum());
}

#[test]
fn a_file_that_nobody_keeps_is_not_stored_elsewhere_and_is_refused_quickly() {
    let mut fixture = Fixture::new(2);
    let limits = StorageLimits {
        author_bytes_max: Some(300_000),
        ..StorageLimits::default()
    };
    for relay in [LEFT_RELAY, RIGHT_RELAY] {
        fixture.call(relay, |app, _| app.set_storage_limits(limits));
    }
    let sizes = [MAX_REPLICA_BYTES as usize + 1, 2 * PHOTO_BYTES];
    let files = sizes.map(|size| fixture.attach_file(FOUNDER, Visibility::Public, size));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let follower = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let mut interrupted = fixture.start_download(follower, &files[0]);
    fixture.wait_for_value(true, |fixture| {
        !fixture.network.poll_download(&mut interrupted).unwrap() && !interrupted.content.is_empty()
    });
    drop(interrupted);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    for file in &files {
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, file), Some(false));
        let mut download = fixture.start_download(follower, file);
        let is_refused = fixture
            .network
            .run_until(Duration::from_secs(8), |network| {
                network.poll_download(&mut download).is_err()
            });
        assert!(is_refused && download.content.is_empty());
    }
}

#[test]
fn files_of_an_unadmitted_user_displace_none_of_an_admitted_one() {
    let mut fixture = Fixture::new(13);
    let stranger = fixture.add_device(LEFT_RELAY, Default::default());
    let limits = StorageLimits {
        store_bytes_max: Some(5 * PHOTO_BYTES as u64),
        ..StorageLimits::default()
    };
    let founder_id = fixture.get_user_id(FOUNDER);
    fixture.call(LEFT_RELAY, |app, _| app.set_storage_limits(limits));
    fixture.call(LEFT_RELAY, |app, _| app.set_admitted(&[founder_id], true));
    let mut size = PHOTO_BYTES;
    let files = [FOUNDER, stranger, stranger, FOUNDER].map(|author| {
        size += 1;
        let file = fixture.attach_file(author, Visibility::Public, size);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        file
    });
    let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs();
    assert_eq!(
        files.map(|file| blobs.contains((BlobArea::Replica, file.blob_id))),
        [true, false, false, true]
    );
}

#[test]
fn a_relay_at_its_budget_keeps_the_newest_files() {
    let mut fixture = Fixture::new(13);
    let limits = StorageLimits {
        store_bytes_max: Some(4_000_000),
        author_bytes_max: Some(3_000_000),
        ..StorageLimits::default()
    };
    fixture.call(LEFT_RELAY, |app, _| app.set_storage_limits(limits));
    for index in 0..20 {
        let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES + index);
        fixture.wait_until_stored(FOUNDER, &file);
        let blobs = fixture.network.get_store(LEFT_RELAY).get_blobs();
        assert!(
            blobs.contains((BlobArea::Replica, file.blob_id))
                && blobs.get_used_bytes() <= 2_000_000
        );
    }
}

#[test]
fn a_public_file_outlives_its_author_and_its_relay() {
    for is_sibling_late in [false, true] {
        let mut fixture = Fixture::new(3);
        let third_relay = fixture.network.add_relay();
        fixture.network.connect(RIGHT_RELAY, third_relay);
        if is_sibling_late {
            fixture.start_partition();
        }
        let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        if is_sibling_late {
            let store = fixture.network.crash_node(LEFT_RELAY);
            fixture.network.start_node(LEFT_RELAY, store).unwrap();
            fixture.end_partition();
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        assert_eq!(fixture.get_file_bytes(third_relay), 0);
        fixture.network.crash_node(LEFT_RELAY);
        let follower = fixture.add_follower(third_relay);
        fixture.assert_readable(follower, &file);
    }
}

#[test]
fn a_new_relay_gets_the_files_of_the_old_one() {
    let mut fixture = Fixture::new(3);
    let file = fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &file);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.network.crash_node(LEFT_RELAY);
    fixture.network.connect(FOUNDER, RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, RIGHT_RELAY);
    let follower = fixture.add_follower(RIGHT_RELAY);
    fixture.assert_readable(follower, &file);
}

#[test]
fn a_new_device_fetches_all_files_of_its_user() {
    let mut fixture = Fixture::new(4);
    let large_size = MAX_REPLICA_BYTES as usize + 1;
    let files = [
        (Visibility::Public, PHOTO_BYTES),
        (Visibility::Public, large_size),
        (Visibility::Group, large_size),
    ]
    .map(|(visibility, size)| fixture.attach_file(FOUNDER, visibility, size));
    let laptop = fixture.link_device(FOUNDER, RIGHT_RELAY);
    for file in &files {
        fixture.wait_until_stored(FOUNDER, file);
        fixture.wait_until_stored(laptop, file);
    }
    fixture.network.disconnect(laptop, RIGHT_RELAY);
    files
        .iter()
        .for_each(|file| fixture.assert_readable(laptop, file));

    fixture.network.connect(laptop, RIGHT_RELAY);
    for file in &files {
        fixture.call(laptop, |app, _| app.delete_entry(file.entry_id));
    }
    fixture.wait_until_files_deleted(&[FOUNDER, laptop, LEFT_RELAY, RIGHT_RELAY]);
}

#[test]
fn a_mirror_holds_attachments_sealed_for_members_that_are_never_online_together() {
    let mut fixture = Fixture::new(5);
    let [member, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
    fixture.network.disconnect(member, LEFT_RELAY);
    let earlier = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &earlier);
    fixture.add_left_mirror();
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    let later = fixture.attach_file(FOUNDER, Visibility::Group, MAX_REPLICA_BYTES as usize);
    fixture.wait_until_stored(FOUNDER, &later);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    assert!(fixture.download_file(excluded, &later).is_err());
    fixture.network.disconnect(excluded, LEFT_RELAY);

    let store = fixture.network.crash_node(LEFT_RELAY);
    let sealed_ids = store.get_blobs().list_group_files(fixture.group_id);
    assert_eq!(sealed_ids.len(), 2);
    for (sealed_id, file) in sealed_ids
        .iter()
        .flat_map(|id| [(id, &earlier), (id, &later)])
    {
        let range = BlobHasher::DATA_OFFSET..BlobHasher::DATA_OFFSET + 16;
        let bytes = store
            .get_blobs()
            .read_range((BlobArea::Replica, *sealed_id), range)
            .unwrap();
        assert!(*sealed_id != file.blob_id && bytes != file.content[..16]);
    }
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    fixture.network.connect(member, LEFT_RELAY);
    fixture.assert_readable(member, &earlier);
    fixture.assert_readable(member, &later);

    fixture.network.connect(FOUNDER, LEFT_RELAY);
    for file in [&earlier, &later] {
        fixture.call(FOUNDER, |app, _| app.delete_entry(file.entry_id));
    }
    fixture.wait_until_files_deleted(&[FOUNDER, member, LEFT_RELAY]);
}

#[test]
fn an_upload_to_a_mirror_resumes_across_short_visits() {
    let mut fixture = Fixture::new(6);
    fixture.add_left_mirror();
    let member = fixture.add_member(LEFT_RELAY);
    fixture.network.disconnect(member, LEFT_RELAY);
    fixture.limit_link(FOUNDER, 256);
    // One visit carries a quarter of the file.
    let file = fixture.attach_file(FOUNDER, Visibility::Group, 2_500_000);
    let is_stored = (0..8).any(|_| {
        fixture.network.run_for(Duration::from_secs(20));
        fixture.network.disconnect(FOUNDER, LEFT_RELAY);
        fixture.network.run_for(Duration::from_secs(600));
        fixture.network.connect(FOUNDER, LEFT_RELAY);
        fixture.read_stored_elsewhere(FOUNDER, &file) == Some(true)
    });
    assert!(is_stored);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    fixture.network.connect(member, LEFT_RELAY);
    fixture.assert_readable(member, &file);
}

#[test]
fn without_a_mirror_one_member_keeps_an_attachment() {
    let mut fixture = Fixture::new(7);
    let members = [LEFT_RELAY, RIGHT_RELAY, RIGHT_RELAY].map(|relay| fixture.add_member(relay));
    let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    fixture.wait_until_stored(FOUNDER, &file);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    assert_eq!(
        members
            .iter()
            .filter(|member| fixture.get_file_bytes(**member) > 0)
            .count(),
        1
    );
    members
        .iter()
        .for_each(|member| fixture.assert_readable(*member, &file));
    assert_eq!(
        fixture.get_file_bytes(LEFT_RELAY) + fixture.get_file_bytes(RIGHT_RELAY),
        0
    );
}

#[test]
fn an_exclusion_ends_a_running_transfer() {
    let mut fixture = Fixture::new(8);
    let member = fixture.add_member(LEFT_RELAY);
    fixture.limit_link(member, 1_000);
    let file = fixture.attach_file(FOUNDER, Visibility::Group, MAX_REPLICA_BYTES as usize + 1);
    let mut download = fixture.start_download(member, &file);
    fixture.wait_for_value(true, |fixture| {
        !fixture.network.poll_download(&mut download).unwrap() && !download.content.is_empty()
    });
    fixture.call_with_user(FOUNDER, App::exclude_member, member);
    assert!(fixture.network.finish_download(download).is_err());
    assert!(fixture.get_file_bytes(member) < 1 << 20);
}

#[test]
fn deleting_a_chat_unfollowing_and_blocking_delete_the_files() {
    let mut fixture = Fixture::new(9);
    let member = fixture.add_member(LEFT_RELAY);
    let group_files = [(FOUNDER, 1), (member, 2)]
        .map(|(node, size)| fixture.attach_file(node, Visibility::Group, size));
    group_files
        .iter()
        .for_each(|file| fixture.assert_readable(member, file));
    fixture
        .network
        .upload_file(member, Some(fixture.group_id), b"never posted")
        .unwrap();
    fixture.call(member, App::leave_and_delete_group);
    fixture.wait_until_files_deleted(&[member]);

    let (file, author) = (
        fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES),
        fixture.get_user_id(FOUNDER),
    );
    for end_follow in [App::unfollow_user, App::block_user] {
        let follower = fixture.add_follower(RIGHT_RELAY);
        fixture.assert_readable(follower, &file);
        fixture.call(follower, |app, _| end_follow(app, author));
        // The power fails between the commit and the deletion.
        let store = fixture.network.crash_node(follower);
        assert!(store.get_blobs().get_used_bytes() > 0);
        fixture.network.start_node(follower, store).unwrap();
        fixture.wait_until_files_deleted(&[follower]);
    }
    fixture.call(LEFT_RELAY, |app, _| app.block_user(author));
    fixture.wait_until_files_deleted(&[LEFT_RELAY]);
}

#[test]
fn a_file_stays_until_its_last_entry_is_deleted() {
    let mut fixture = Fixture::new(10);
    let [first, second] =
        [(); 2].map(|()| fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES));
    fixture.wait_until_stored(FOUNDER, &second);
    let stranger = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let content = json!({"attachments": [{"blob_id": first.blob_id}]}).to_string();
    let audience = Audience::Public("posts".into());
    let published = fixture.call(stranger, |app, _| app.publish_bytes(&audience, &[content]));
    let foreign_id = published[0].entry_id;
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(stranger, |app, _| app.delete_entry(foreign_id));
    fixture.call(FOUNDER, |app, _| app.delete_entry(first.entry_id));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, LEFT_RELAY] {
        assert!(fixture.get_file_bytes(node) >= PHOTO_BYTES as u64);
    }
    fixture.call(FOUNDER, |app, _| app.delete_entry(second.entry_id));
    fixture.wait_until_files_deleted(&[FOUNDER, LEFT_RELAY, stranger]);
}

#[test]
fn parallel_downloads_share_a_slow_link_without_waste() {
    for (file_count, kbit_per_second) in [(6, 64), (40, 64), (6, 16)] {
        let mut fixture = Fixture::new(11);
        let files =
            Vec::from_iter((0..file_count).map(|index| {
                fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES + index)
            }));
        let follower = fixture.add_follower(LEFT_RELAY);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.limit_link(follower, kbit_per_second);
        let started_at = fixture.network.get_elapsed_time();
        let mut downloads = Vec::from_iter(
            files
                .iter()
                .map(|file| fixture.start_download(follower, file)),
        );
        for download in &mut downloads {
            assert!(!fixture.network.poll_download(download).unwrap());
        }
        for (download, file) in downloads.into_iter().zip(&files) {
            assert!(fixture.network.finish_download(download).unwrap() == file.content);
        }
        let floor_s = (file_count * PHOTO_BYTES) as f64 / (kbit_per_second * 125) as f64;
        let elapsed_s = (fixture.network.get_elapsed_time() - started_at).as_secs_f64();
        assert!(
            elapsed_s < floor_s * 1.15,
            "{elapsed_s} s for a floor of {floor_s} s"
        );
    }
}

#[test]
fn a_post_overtakes_queued_file_blocks() {
    let mut fixture = Fixture::new(12);
    let files = [0, 1, 2, 3]
        .map(|index| fixture.attach_file(FOUNDER, Visibility::Public, PHOTO_BYTES + index));
    let follower = fixture.add_follower(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.limit_link(follower, 64);
    let mut downloads = files
        .each_ref()
        .map(|file| fixture.start_download(follower, file));
    for download in &mut downloads {
        fixture.network.poll_download(download).unwrap();
    }
    fixture.network.run_for(Duration::from_secs(40));
    // At least three blocks, or 12 s, are queued at the relay.
    let post = fixture.attach_file(FOUNDER, Visibility::Public, 0);
    fixture.network.run_for(Duration::from_secs(5));
    assert!(fixture.read_stored_elsewhere(follower, &post).is_some());
}

/// With an input delay, the member handles the message and the offer of its file in one step.
#[test]
fn attachment_sent_offline_is_delivered_after_leaving() {
    for input_delay_ms in [0, 5, 100] {
        let mut fixture = Fixture::new(1);
        let member = fixture.add_member(RIGHT_RELAY);
        fixture
            .network
            .set_input_delay(member, Duration::from_millis(input_delay_ms));
        fixture.start_partition();
        let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
        fixture.call(FOUNDER, App::leave_and_delete_group);
        assert_eq!(fixture.get_view(FOUNDER).unwrap().state, GroupState::Left);
        assert_eq!(fixture.read_stored_elsewhere(FOUNDER, &file), None);
        let store = fixture.network.crash_node(FOUNDER);
        fixture.network.start_node(FOUNDER, store).unwrap();
        fixture.end_partition();
        fixture.assert_agreement(&[member]);
        fixture.wait_until_files_deleted(&[FOUNDER]);
        fixture.assert_readable(member, &file);
    }
}
