//! Many readers of one file: how often it crosses each link, and how long they wait.

use std::time::Duration;

use shardfeed_node::app::groups::GroupState;
use shardfeed_node::testing::{Download, NodeIndex, PathConditions};
use shardfeed_node::{App, engine::Engine};
use shardfeed_sync::link::Protocol;

use super::files::{Attachment, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY};

const PHOTO_BYTES: usize = 100_000;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Fixture {
    pub(super) fn set_rate(&mut self, left: NodeIndex, right: NodeIndex, kbit_per_second: u64) {
        let conditions = PathConditions {
            delay: Duration::from_millis(50),
            bytes_per_second: kbit_per_second * 125,
            ..PathConditions::default()
        };
        self.network.set_conditions(left, right, conditions);
    }

    pub(super) fn get_sent_bytes(&self, node: NodeIndex) -> u64 {
        self.network.get_engine(node).get_traffic().bytes_sent
    }

    /// Adds members on links of 1 Mbit/s, which also follow the founder.
    fn add_readers(&mut self, relay: NodeIndex, reader_count: usize) -> Vec<NodeIndex> {
        let author_id = self.get_user_id(FOUNDER);
        let readers = Vec::from_iter((0..reader_count).map(|_| self.add_member(relay)));
        for reader in &readers {
            self.call(*reader, |app, _| app.follow_user(author_id, None));
            self.set_rate(*reader, relay, 1_000);
        }
        self.network.run_for(DELIVERY_TIMEOUT);
        readers
    }

    fn attach_photos(&mut self, visibility: Visibility, photo_count: usize) -> Vec<Attachment> {
        let sizes = PHOTO_BYTES..PHOTO_BYTES + photo_count;
        Vec::from_iter(sizes.map(|size| self.attach_file(FOUNDER, visibility, size)))
    }

    /// Each reader opens `files` one at a time, as soon as it shows their entries. No read may fail.
    /// Returns the time until the last one has all of them.
    fn download_concurrently(&mut self, readers: &[NodeIndex], files: &[Attachment]) -> Duration {
        let started_at = self.network.get_elapsed_time();
        let mut states = Vec::from_iter(readers.iter().map(|node| (*node, files, None)));
        while !states.is_empty() {
            states.retain_mut(|(node, files, download): &mut (_, _, Option<Download>)| {
                let file: &Attachment = &files[0];
                if download.is_none() && self.read_stored_elsewhere(*node, file).is_some() {
                    *download = Some(self.start_download(*node, file));
                }
                if let Some(complete) =
                    download.take_if(|download| self.network.poll_download(download).unwrap())
                {
                    assert!(complete.content == file.content);
                    *files = &files[1..];
                }
                !files.is_empty()
            });
            self.network.run_for(POLL_INTERVAL);
            assert!(self.network.get_elapsed_time() - started_at < 10 * DELIVERY_TIMEOUT);
        }
        self.network.get_elapsed_time() - started_at
    }
}

/// Returns the copies of each photo that the author uploads, and the seconds until all readers have all photos.
fn measure_crowd(
    mut fixture: Fixture,
    visibility: Visibility,
    (reader_count, photo_count, author_kbit_per_second): (usize, usize, u64),
) -> (f64, f64) {
    let readers = fixture.add_readers(LEFT_RELAY, reader_count);
    fixture.set_rate(FOUNDER, LEFT_RELAY, author_kbit_per_second);
    let initial_bytes = fixture.get_sent_bytes(FOUNDER);
    let photos = fixture.attach_photos(visibility, photo_count);
    let duration_s = (fixture.download_concurrently(&readers, &photos)).as_secs_f64();
    for photo in &photos {
        fixture.wait_until_stored(FOUNDER, photo);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let sent_bytes = fixture.get_sent_bytes(FOUNDER) - initial_bytes;
    let copy_count = sent_bytes as f64 / (photo_count * PHOTO_BYTES) as f64;
    println!("{copy_count:.2} uploads, {duration_s:.1} s");
    (copy_count, duration_s)
}

fn create_mirrored_fixture(mirror: NodeIndex) -> Fixture {
    let mut fixture = Fixture::new(1);
    fixture.call_with_user(FOUNDER, App::add_mirror, mirror);
    fixture.wait_for_state(mirror, GroupState::Member);
    fixture
}

#[test]
fn the_author_uploads_once_to_a_mirror_and_40_readers() {
    for mirror in [LEFT_RELAY, RIGHT_RELAY] {
        let fixture = create_mirrored_fixture(mirror);
        let (copy_count, duration_s) = measure_crowd(fixture, Visibility::Group, (40, 3, 1_000));
        assert!(copy_count <= 1.2 && duration_s <= 15.0);
    }
}

#[test]
#[ignore = "a measurement whose 150 joins take a minute"]
fn one_photo_reaches_150_readers_within_5_s() {
    let fixture = create_mirrored_fixture(LEFT_RELAY);
    let (copy_count, duration_s) = measure_crowd(fixture, Visibility::Group, (150, 1, 1_000));
    assert!(copy_count <= 1.2 && duration_s <= 5.0);
}

#[test]
fn three_photos_from_a_slow_author_reach_30_readers_within_25_s() {
    let fixture = create_mirrored_fixture(LEFT_RELAY);
    let (copy_count, duration_s) = measure_crowd(fixture, Visibility::Group, (30, 3, 128));
    assert!(copy_count <= 1.2 && duration_s <= 25.0);
}

#[test]
fn the_author_uploads_once_without_a_mirror() {
    for visibility in [Visibility::Group, Visibility::Public] {
        let (copy_count, duration_s) = measure_crowd(Fixture::new(2), visibility, (12, 3, 1_000));
        assert!(copy_count <= 1.2 && duration_s <= 15.0);
    }
}

#[test]
fn phones_on_a_lan_fetch_each_photo_once() {
    for visibility in [Visibility::Group, Visibility::Public] {
        let mut fixture = create_mirrored_fixture(LEFT_RELAY);
        let phones = fixture.add_readers(RIGHT_RELAY, 8);
        for (index, phone) in phones.iter().enumerate() {
            fixture.network.connect(*phone, phones[(index + 1) % 8]);
        }
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let count_copies = |fixture: &Fixture| {
            let traffic = |node| fixture.network.get_engine(node).get_traffic();
            let access_bytes = (phones.iter())
                .map(|phone| traffic(*phone).access_file_bytes_received)
                .sum();
            [access_bytes, fixture.get_sent_bytes(LEFT_RELAY)]
                .map(|byte_count: u64| byte_count as f64 / (6 * PHOTO_BYTES) as f64)
        };
        let initial_counts = count_copies(&fixture);
        let photos = fixture.attach_photos(visibility, 6);
        for photo in &photos {
            fixture.wait_until_stored(FOUNDER, photo);
        }
        let duration = fixture.download_concurrently(&phones, &photos);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let [uplink_count, backhaul_count] =
            [0, 1].map(|index| count_copies(&fixture)[index] - initial_counts[index]);
        println!("uplink {uplink_count:.2}, backhaul {backhaul_count:.2}, {duration:?}");
        assert!(uplink_count <= 1.3 && backhaul_count <= 1.2);
    }
}

#[test]
fn the_queued_blocks_of_a_cancelled_download_are_not_sent() {
    let mut fixture = create_mirrored_fixture(LEFT_RELAY);
    let reader = fixture.add_readers(LEFT_RELAY, 1)[0];
    let file = fixture.attach_file(FOUNDER, Visibility::Group, 8_000_000);
    fixture.wait_until_stored(FOUNDER, &file);
    // The fast link widens the window, whose blocks then wait for the slow one.
    fixture.set_rate(reader, LEFT_RELAY, 100_000);
    let mut download = fixture.start_download(reader, &file);
    while download.content.len() < 3_000_000 {
        fixture.network.poll_download(&mut download).unwrap();
        fixture.network.run_for(Duration::from_millis(1));
    }
    fixture.set_rate(reader, LEFT_RELAY, 1_000);
    fixture.network.run_for(Duration::from_secs(3));
    drop(download);
    fixture.call(reader, |_, _| Ok(()));
    fixture.network.run_for(Duration::from_millis(200));
    let initial_bytes = fixture.get_sent_bytes(LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let sent_bytes = fixture.get_sent_bytes(LEFT_RELAY) - initial_bytes;
    assert!(sent_bytes < 40_000, "{sent_bytes} bytes");
}

#[test]
fn readers_resume_from_a_member_after_the_author_has_left() {
    let mut fixture = Fixture::new(3);
    let readers = fixture.add_readers(LEFT_RELAY, 4);
    let file = fixture.attach_file(FOUNDER, Visibility::Group, 2_000_000);
    fixture.wait_until_stored(FOUNDER, &file);
    fixture.network.run_for(5 * DELIVERY_TIMEOUT);
    let (keepers, others): (Vec<_>, Vec<_>) =
        (readers.into_iter()).partition(|reader| fixture.get_file_bytes(*reader) > 0);
    let mut downloads = Vec::from_iter(
        others
            .iter()
            .map(|node| fixture.start_download(*node, &file)),
    );
    while downloads[0].content.len() < 1_000_000 {
        for download in &mut downloads {
            fixture.network.poll_download(download).unwrap();
        }
        fixture.network.run_for(POLL_INTERVAL);
    }
    let initial_bytes = fixture.get_sent_bytes(keepers[0]);
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    for download in downloads {
        assert!(fixture.network.finish_download(download).unwrap() == file.content);
    }
    let sent_bytes = fixture.get_sent_bytes(keepers[0]) - initial_bytes;
    assert!(
        (500_000..1_200_000).contains(&sent_bytes),
        "{sent_bytes} bytes"
    );
    assert_eq!(fixture.get_file_bytes(LEFT_RELAY), 0);
}

#[test]
fn an_unreachable_mirror_does_not_block_readers() {
    let mut fixture = create_mirrored_fixture(RIGHT_RELAY);
    let readers = fixture.add_readers(LEFT_RELAY, 6);
    fixture.start_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let initial_bytes = fixture.get_sent_bytes(FOUNDER);
    let photos = fixture.attach_photos(Visibility::Group, 1);
    assert!(fixture.download_concurrently(&readers, &photos) < Duration::from_secs(5));
    assert!(fixture.get_sent_bytes(FOUNDER) - initial_bytes < 120_000);
}

#[test]
fn a_mirror_serves_no_merged_block_to_an_excluded_member() {
    let mut fixture = create_mirrored_fixture(LEFT_RELAY);
    let [reader, excluded] = fixture.add_readers(LEFT_RELAY, 2)[..] else {
        panic!("expected 2 readers");
    };
    // No mirror keeps a file of this size, so its blocks are only in the relay's memory.
    let file = fixture.attach_file(FOUNDER, Visibility::Group, 9_000_000);
    fixture.set_rate(reader, LEFT_RELAY, 100_000);
    fixture.assert_readable(reader, &file);
    fixture.set_rate(excluded, LEFT_RELAY, 1_000);
    let mut download = fixture.start_download(excluded, &file);
    fixture.wait_for_value(true, |fixture| {
        !fixture.network.poll_download(&mut download).unwrap() && !download.content.is_empty()
    });
    // The member does not learn of its exclusion, and the author's route to the relay stays open.
    let discard_all_but_files =
        |protocol, message| Vec::from_iter((protocol == Protocol::File).then_some(message));
    let set_filter = |engine: &mut Engine| {
        engine.set_message_filter(Some(Box::new(discard_all_but_files)));
        Ok(())
    };
    fixture.network.call_engine(excluded, set_filter).unwrap();
    fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
    assert!(fixture.network.finish_download(download).is_err());
    assert!(fixture.get_file_bytes(excluded) < 1 << 20);
}
