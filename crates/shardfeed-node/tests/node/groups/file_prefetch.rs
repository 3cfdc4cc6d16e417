//! Which files a device fetches before they are opened.

use std::time::Duration;

use serde_json::json;
use shardfeed_core::BlobId;
use shardfeed_node::App;
use shardfeed_node::app::feed::{Audience, NetworkKind, NewEntry, PrefetchSettings};
use shardfeed_node::app::groups::GroupState;
use shardfeed_node::app::identity::IdentitySource;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::BlobArea;

use super::files::Visibility;
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY};
use super::new_device::publish_entries;
use super::turns::saturate_uplink;

const DAY: Duration = Duration::from_secs(86_400);
const VOICE: (&str, usize) = ("audio/mpeg", 15_000);
const PREVIEW: (&str, usize) = ("image/jpeg", 3_000);
const PHOTO: (&str, usize) = ("image/jpeg", 100_000);

/// Returns a mirrored group, and a member that has read it.
fn create_fixture() -> (Fixture, NodeIndex) {
    let mut fixture = Fixture::new(1);
    fixture.add_left_mirror();
    let reader = add_reader(&mut fixture);
    (fixture, reader)
}

fn add_reader(fixture: &mut Fixture) -> NodeIndex {
    let reader = fixture.add_member(LEFT_RELAY);
    fixture.send_message(FOUNDER, "greeting");
    fixture.network.run_for(DELIVERY_TIMEOUT);
    fixture.call(reader, App::mark_read);
    reader
}

fn send_file(fixture: &mut Fixture, (media_type, size): (&str, usize)) -> BlobId {
    send_declared_file(fixture, media_type, size, size)
}

fn send_declared_file(
    fixture: &mut Fixture,
    media_type: &str,
    size: usize,
    declared_size: usize,
) -> BlobId {
    let mut content = fixture
        .network
        .get_elapsed_time()
        .as_nanos()
        .to_le_bytes()
        .to_vec();
    content.resize(size, 1);
    let group_id = fixture.group_id;
    let blob_id = fixture
        .network
        .upload_file(FOUNDER, Some(group_id), &content)
        .unwrap();
    let attachment = json!({"blob_id": blob_id, "media_type": media_type, "size": declared_size});
    let entry = NewEntry::new(
        Audience::Group(group_id),
        &json!({"attachments": [attachment]}),
    );
    fixture.call(FOUNDER, |app, _| app.publish_entry(&entry));
    fixture.network.run_for(Duration::from_secs(5));
    blob_id
}

/// Whether `node` has more than the header of the file.
fn is_cached(fixture: &mut Fixture, node: NodeIndex, blob_id: BlobId) -> bool {
    let blobs = fixture.network.get_store(node).get_blobs();
    blobs.read_range((BlobArea::Cache, blob_id), 1_000..1_001) == Some(vec![1])
}

fn change_settings(fixture: &mut Fixture, node: NodeIndex, settings: PrefetchSettings) {
    fixture.call(node, |app, _| app.set_prefetch_settings(settings));
    fixture.network.run_for(Duration::from_secs(5));
}

#[test]
fn voice_notes_and_previews_are_prefetched_only_in_a_chat_that_was_read_recently() {
    let (mut fixture, reader) = create_fixture();
    let other = fixture.add_member(LEFT_RELAY);
    let files = [
        VOICE,
        PREVIEW,
        PHOTO,
        ("application/pdf", 2_000),
        ("audio/mpeg", 1_000_001),
    ];
    let blob_ids = files.map(|file| send_file(&mut fixture, file));
    fixture.network.run_for(10 * DELIVERY_TIMEOUT);
    assert_eq!(
        blob_ids.map(|blob_id| is_cached(&mut fixture, reader, blob_id)),
        [true, true, false, false, false]
    );
    assert_eq!(fixture.get_file_bytes(other), 0);

    fixture.network.set_wall_clock(reader, 4_000_000_000_000);
    let blob_id = send_file(&mut fixture, VOICE);
    assert!(!is_cached(&mut fixture, reader, blob_id));
}

#[test]
fn a_direct_chat_is_prefetched_before_it_is_read() {
    let (mut fixture, reader) = create_fixture();
    let reader_id = fixture.get_user_id(reader);
    fixture.group_id = fixture.call(FOUNDER, |app, _| app.create_direct_group(reader_id, None));
    fixture.accept_invitation(reader);
    fixture.add_left_mirror();
    fixture.wait_for_state(reader, GroupState::Member);
    let blob_id = send_file(&mut fixture, VOICE);
    assert!(is_cached(&mut fixture, reader, blob_id));
}

#[test]
fn wifi_only_postpones_a_file_across_a_restart() {
    let (mut fixture, reader) = create_fixture();
    let mut settings = PrefetchSettings {
        wifi_only: Some(true),
        network: Some(NetworkKind::Mobile),
        daily_bytes_max: None,
    };
    change_settings(&mut fixture, reader, settings);
    let blob_id = send_file(&mut fixture, VOICE);
    let store = fixture.network.crash_node(reader);
    fixture.network.start_node(reader, store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(fixture.get_file_bytes(reader), 0);
    settings.network = Some(NetworkKind::Wifi);
    change_settings(&mut fixture, reader, settings);
    assert!(is_cached(&mut fixture, reader, blob_id));
}

#[test]
fn the_daily_limit_takes_the_newest_files_and_survives_a_restart() {
    let (mut fixture, reader) = create_fixture();
    let settings = PrefetchSettings {
        daily_bytes_max: Some(40_000),
        ..PrefetchSettings::default()
    };
    change_settings(&mut fixture, reader, settings);
    fixture.network.disconnect(reader, LEFT_RELAY);
    let blob_ids = [VOICE; 3].map(|file| send_file(&mut fixture, file));
    fixture.network.connect(reader, LEFT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let store = fixture.network.crash_node(reader);
    fixture.network.start_node(reader, store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(
        blob_ids.map(|blob_id| is_cached(&mut fixture, reader, blob_id)),
        [false, true, true]
    );
    fixture.network.run_for(DAY);
    assert!(is_cached(&mut fixture, reader, blob_ids[0]));
}

#[test]
fn a_file_that_is_larger_than_its_entry_says_is_not_prefetched() {
    let (mut fixture, reader) = create_fixture();
    let blob_id = send_declared_file(&mut fixture, "audio/mpeg", 500_000, 1_000);
    let status = fixture.call(reader, |app, _| Ok(app.get_prefetch_status()));
    assert!(!is_cached(&mut fixture, reader, blob_id));
    assert!(status.pending_file_count == 0 && status.daily_bytes_used < 200);
}

#[test]
fn a_full_picture_is_prefetched_from_a_phone_on_the_lan_that_has_opened_it() {
    let (mut fixture, reader) = create_fixture();
    let neighbour = add_reader(&mut fixture);
    fixture.network.connect(reader, neighbour);
    let [opened_id, other_id] = [PHOTO; 2].map(|file| send_file(&mut fixture, file));
    let download = fixture
        .network
        .start_download(neighbour, opened_id, Default::default());
    fixture.network.finish_download(download.unwrap()).unwrap();
    fixture.network.run_for(30 * DELIVERY_TIMEOUT);
    assert_eq!(
        [opened_id, other_id].map(|blob_id| is_cached(&mut fixture, reader, blob_id)),
        [true, false]
    );
    let traffic = fixture.network.get_engine(reader).get_traffic();
    assert_eq!(traffic.access_file_bytes_received, 0);
}

#[test]
fn phones_on_a_lan_prefetch_each_voice_note_once() {
    const FILE_BYTES: usize = 100_000;
    let mut fixture = Fixture::new(1);
    fixture.add_left_mirror();
    let phones = [(); 8].map(|()| add_reader(&mut fixture));
    for (index, phone) in phones.iter().enumerate() {
        fixture.set_rate(*phone, LEFT_RELAY, 1_000);
        fixture.network.connect(*phone, phones[(index + 1) % 8]);
    }
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let blob_ids = [(VOICE.0, FILE_BYTES); 6].map(|file| send_file(&mut fixture, file));
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let mut access_bytes = 0;
    for phone in phones {
        let cached = blob_ids.map(|blob_id| is_cached(&mut fixture, phone, blob_id));
        assert_eq!(cached, [true; 6]);
        let traffic = fixture.network.get_engine(phone).get_traffic();
        access_bytes += traffic.access_file_bytes_received;
    }
    let copy_count = access_bytes as f64 / (blob_ids.len() * FILE_BYTES) as f64;
    println!("{copy_count:.2} copies");
    assert!(copy_count <= 1.3);
}

#[test]
fn an_unavailable_file_is_retried_until_its_message_is_deleted() {
    let (mut fixture, reader) = create_fixture();
    fixture.network.disconnect(FOUNDER, LEFT_RELAY);
    let blob_id = send_file(&mut fixture, VOICE);
    (fixture
        .network
        .call_engine(FOUNDER, |engine| engine.delete_file(blob_id)))
    .unwrap();
    fixture.network.connect(FOUNDER, LEFT_RELAY);
    fixture.network.run_for(Duration::from_secs(15));
    let count_query_bytes = |fixture: &mut Fixture, duration| {
        let get_bytes = |fixture: &Fixture| {
            fixture
                .network
                .get_engine(LEFT_RELAY)
                .get_traffic()
                .access_file_bytes_received
        };
        let initial_bytes = get_bytes(fixture);
        fixture.network.run_for(duration);
        get_bytes(fixture) - initial_bytes
    };
    assert!(count_query_bytes(&mut fixture, DELIVERY_TIMEOUT) > 0);
    let entry_id = fixture
        .list_entries(reader)
        .into_iter()
        .find(|entry| entry.parse_content()["attachments"].is_array())
        .unwrap()
        .entry_id;
    fixture.call(FOUNDER, |app, _| app.delete_entry(entry_id));
    fixture.network.run_for(Duration::from_secs(10));
    assert_eq!(count_query_bytes(&mut fixture, 60 * DELIVERY_TIMEOUT), 0);
}

#[test]
fn during_a_catch_up_an_opened_photo_precedes_text_and_prefetched_files_follow_it() {
    let (mut fixture, opener) = create_fixture();
    let readers = [(); 8].map(|()| add_reader(&mut fixture));
    let photo = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO.1);
    fixture.wait_until_stored(FOUNDER, &photo);
    let set_limit = |fixture: &mut Fixture, node, byte_count| {
        let settings = PrefetchSettings {
            daily_bytes_max: Some(byte_count),
            ..PrefetchSettings::default()
        };
        fixture.call(node, |app, _| app.set_prefetch_settings(settings));
    };
    for node in readers.into_iter().chain([opener]) {
        set_limit(&mut fixture, node, 0);
    }
    let blob_ids = [VOICE; 20].map(|file| send_file(&mut fixture, file));
    saturate_uplink(&mut fixture);
    for reader in readers {
        set_limit(&mut fixture, reader, 1_000_000);
    }
    let (started_at, initial_bytes) = (
        fixture.network.get_elapsed_time(),
        fixture.get_sent_bytes(LEFT_RELAY),
    );
    fixture.assert_readable(opener, &photo);
    let duration = fixture.network.get_elapsed_time() - started_at;
    fixture
        .network
        .run_for(Duration::from_secs(25).saturating_sub(duration));
    let file_bytes: u64 = readers
        .map(|reader| {
            fixture
                .network
                .get_engine(reader)
                .get_traffic()
                .access_file_bytes_received
        })
        .iter()
        .sum();
    let sent_bytes = fixture.get_sent_bytes(LEFT_RELAY) - initial_bytes;
    println!("opened after {duration:?}; {file_bytes} of {sent_bytes} bytes were prefetched");
    assert!(duration < Duration::from_secs(5));
    assert!(sent_bytes > 2_300_000 && file_bytes < sent_bytes / 10);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for (reader, blob_id) in readers
        .into_iter()
        .flat_map(|reader| blob_ids.map(|id| (reader, id)))
    {
        assert!(is_cached(&mut fixture, reader, blob_id));
    }
}

#[test]
#[should_panic(expected = "prefetched files took")]
fn prefetched_files_follow_the_backlog_of_a_single_device() {
    let (mut fixture, reader) = create_fixture();
    let follower = fixture.add_device(LEFT_RELAY, IdentitySource::NewUser);
    let create_settings = |byte_count| PrefetchSettings {
        daily_bytes_max: Some(byte_count),
        ..PrefetchSettings::default()
    };
    change_settings(&mut fixture, reader, create_settings(0));
    for _ in 0..20 {
        send_file(&mut fixture, ("audio/mpeg", 100_000));
    }
    publish_entries(
        &mut fixture,
        FOUNDER,
        Audience::Public("posts".into()),
        2000,
    );
    let store = fixture.network.stop_node(LEFT_RELAY);
    let config = fixture.network.get_config_mut(LEFT_RELAY);
    config.max_upload_bytes_per_second = Some(100_000);
    fixture.network.start_node(LEFT_RELAY, store).unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);

    let initial_bytes = fixture.get_sent_bytes(LEFT_RELAY);
    let follow_user = |app: &mut App, _, user_id| app.follow_user(user_id, None);
    fixture.call_with_user(follower, follow_user, FOUNDER);
    change_settings(&mut fixture, reader, create_settings(10_000_000));
    fixture.network.run_for(Duration::from_secs(5));
    assert!(fixture.network.get_store(follower).count_entries() < 2000);
    let traffic = fixture.network.get_engine(reader).get_traffic();
    let file_bytes = traffic.access_file_bytes_received;
    let sent_bytes = fixture.get_sent_bytes(LEFT_RELAY) - initial_bytes;
    assert!(
        file_bytes < sent_bytes / 10,
        "prefetched files took {file_bytes} of {sent_bytes} bytes"
    );
}
