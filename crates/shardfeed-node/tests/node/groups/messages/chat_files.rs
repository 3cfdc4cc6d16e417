//! The pictures and videos of a chat, and which of its files may be the last copy.

use shardfeed_node::app::feed::{PageRequest, TimelineQuery};

use super::super::files::{PHOTO_BYTES, Visibility};
use super::*;

/// Returns the numbers of files and of possible last copies.
fn count_files(fixture: &mut Fixture, node: NodeIndex) -> (u64, u64) {
    let usage = fixture
        .call(node, |app, _| app.list_chat_file_usage())
        .pop();
    usage.map_or((0, 0), |usage| (usage.file_count, usage.last_copy_count))
}

#[test]
fn file_is_a_last_copy_unless_another_users_node_is_responsible_for_it() {
    let mut fixture = Fixture::new(1);
    let laptop = fixture.link_device(FOUNDER, LEFT_RELAY);
    let keeper = fixture.add_member(RIGHT_RELAY);
    fixture.start_partition();
    let attachment = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
    let group_id = Some(fixture.group_id);
    (fixture
        .network
        .upload_file(FOUNDER, group_id, b"file of a draft"))
    .unwrap();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for node in [FOUNDER, laptop] {
        assert_eq!(count_files(&mut fixture, node), (1, 1));
    }
    let usage = fixture
        .call(FOUNDER, |app, _| app.list_chat_file_usage())
        .remove(0);
    assert!((PHOTO_BYTES..PHOTO_BYTES + 8_192).contains(&(usage.file_bytes as usize)));
    fixture.end_partition();
    fixture.network.run_for(DELIVERY_TIMEOUT);
    let other = fixture.attach_file(keeper, Visibility::Group, PHOTO_BYTES + 1);
    fixture.network.run_for(DELIVERY_TIMEOUT);

    let reader = fixture.add_member(RIGHT_RELAY);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    for file in [&attachment, &other] {
        let download = (fixture.network).start_download(reader, file.blob_id, Default::default());
        assert_eq!(
            fixture.network.finish_download(download.unwrap()).unwrap(),
            file.content
        );
    }
    assert_eq!(count_files(&mut fixture, reader), (2, 0));
    fixture.call_with_user(FOUNDER, App::exclude_member, keeper);
    fixture.network.run_for(DELIVERY_TIMEOUT);
    assert_eq!(count_files(&mut fixture, reader), (2, 1));
    fixture.call(reader, App::leave_group);
    assert_eq!(count_files(&mut fixture, reader), (2, 2));
}

#[test]
fn media_timeline_lists_pictures_and_videos_across_many_texts() {
    let mut fixture = Fixture::new(2);
    let blob_id = (fixture
        .network
        .upload_file(FOUNDER, Some(fixture.group_id), b"file"))
    .unwrap();
    let mut ids = Vec::new();
    for media_type in ["image/jpeg", "audio/mp4", "video/mp4"] {
        let content = json!({"attachments": [{"blob_id": blob_id, "media_type": media_type}]});
        ids.push(publish_content(&mut fixture, FOUNDER, content));
        let text = NewEntry::new(
            Audience::Group(fixture.group_id),
            &json!({"text": "image/png"}),
        );
        fixture.call(FOUNDER, |app, _| app.publish_entries(&vec![text; 1_000]));
    }
    let query = TimelineQuery {
        group_id: Some(fixture.group_id),
        only_media: true,
        ..TimelineQuery::default()
    };
    let (mut page, mut listed_ids) = (PageRequest::default(), Vec::new());
    loop {
        let timeline = fixture.call(FOUNDER, |app, _| app.list_timeline(&query, &page));
        listed_ids.extend(timeline.entries.iter().map(|item| item.entry.entry_id));
        page.after = timeline.next;
        if page.after.is_none() {
            break;
        }
    }
    assert_eq!(listed_ids, [ids[2], ids[0]]);
}
