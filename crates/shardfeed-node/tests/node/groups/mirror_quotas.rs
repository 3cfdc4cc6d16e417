//! A mirror at its quota. Each test runs with the members' own relay as the mirror, and with another.

use std::time::Duration;

use shardfeed_core::Topic;
use shardfeed_core::replica::Replica;
use shardfeed_node::App;
use shardfeed_node::app::feed::StorageLimits;
use shardfeed_node::app::groups::{GroupState, MirrorState, WaitingFor};
use shardfeed_node::testing::NodeIndex;

use super::files::{PHOTO_BYTES, Visibility};
use super::fixture::{DELIVERY_TIMEOUT, FOUNDER, Fixture, LEFT_RELAY, RIGHT_RELAY, read_text};
use super::mirrors::{create_mirrored_group, swap_online_device, wait_for_mirror_state};

const QUOTA_BYTES: usize = 500_000;

fn create_fixture(seed: u64, mirror: NodeIndex) -> Fixture {
    let mut fixture = Fixture::new(seed);
    let config = fixture.network.get_config_mut(mirror);
    config.app.mirrors.quota_bytes = QUOTA_BYTES as u64;
    let store = fixture.network.stop_node(mirror);
    fixture.network.start_node(mirror, store).unwrap();
    create_mirrored_group(&mut fixture, &[mirror]);
    wait_for_mirror_state(&mut fixture, mirror, MirrorState::Active);
    fixture
}

fn run_with_each_mirror(seed: u64, test: impl Fn(&mut Fixture, NodeIndex)) {
    for mirror in [LEFT_RELAY, RIGHT_RELAY] {
        test(&mut create_fixture(seed, mirror), mirror);
    }
}

/// Writes messages whose last one the mirror refuses.
fn exceed_quota(fixture: &mut Fixture, author: NodeIndex, mirror: NodeIndex) {
    for _ in 0..6 {
        fixture.send_message(author, &"x".repeat(QUOTA_BYTES / 5));
        fixture.network.run_for(Duration::from_secs(3));
    }
    wait_for_mirror_state(fixture, mirror, MirrorState::Full);
}

fn delete_messages(fixture: &mut Fixture, author: NodeIndex, text_prefix: &str) {
    for entry in fixture.list_entries(author) {
        if read_text(&entry).starts_with(text_prefix) {
            fixture.call(author, |app, _| app.delete_entry(entry.entry_id));
        }
    }
}

#[track_caller]
fn wait_for_short_texts(fixture: &mut Fixture, node: NodeIndex, sorted_texts: &[&str]) {
    fixture.wait_for_value(sorted_texts.join(","), |fixture| {
        let texts = fixture.list_texts(node).into_iter();
        Vec::from_iter(texts.filter(|text| text.len() < 100)).join(",")
    });
}

#[test]
fn a_new_file_at_the_quota_is_accepted_without_a_list_of_the_kept_files() {
    let fixture = &mut create_fixture(9, LEFT_RELAY);
    let mut count_read_rows = |sizes: std::ops::Range<usize>| {
        let initial_count = fixture.network.get_store(LEFT_RELAY).get_read_row_count();
        for size in sizes {
            let file = fixture.attach_file(FOUNDER, Visibility::Group, size);
            fixture.wait_until_stored(FOUNDER, &file);
        }
        fixture.network.get_store(LEFT_RELAY).get_read_row_count() - initial_count
    };
    // The quota holds 28 files, and every second one after those causes an eviction. That needs one list
    // of 150 rows. A second list for the acceptance would raise the mean from 177 rows to 254.
    count_read_rows(0..30);
    let row_count = count_read_rows(30..46) / 16;
    assert!(row_count < 215, "{row_count} rows per file");
}

#[test]
fn full_mirror_forwards_between_online_members_and_serves_what_it_holds() {
    run_with_each_mirror(1, |fixture, mirror| {
        let [near, far, absent] =
            [LEFT_RELAY, RIGHT_RELAY, LEFT_RELAY].map(|relay| fixture.add_member(relay));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        fixture.network.disconnect(absent, LEFT_RELAY);
        fixture.send_message(FOUNDER, "stored");
        exceed_quota(fixture, FOUNDER, mirror);
        let (members, stored_count) = ([FOUNDER, near, far], fixture.count_ciphertexts(mirror));
        let count_circuits =
            |fixture: &Fixture| fixture.network.get_engine(near).get_traffic().circuit_count;
        let previous_circuit_count = count_circuits(fixture);
        for index in 0..30 {
            let text = index.to_string();
            fixture.send_message(members[index % 3], &text);
            fixture.wait_for_value([true; 3], |fixture| {
                members.map(|member| fixture.list_texts(member).contains(&text))
            });
            fixture.network.run_for(Duration::from_secs(index as u64));
        }
        // Members that took the mirror's digest for the group's would repair each other without end.
        assert!(count_circuits(fixture) - previous_circuit_count < 90);
        assert_eq!(fixture.count_ciphertexts(mirror), stored_count);
        assert_eq!(fixture.get_view(FOUNDER).unwrap().waiting_for, None);
        let neighbour = if mirror == LEFT_RELAY { near } else { far };
        let [at_member, at_mirror] =
            [neighbour, mirror].map(|node| fixture.network.get_engine(node).list_peers());
        assert!(
            at_member
                .iter()
                .any(|peer| peer.refused_by_peer.mirror_full == 1 && !peer.synced)
        );
        assert!(
            at_mirror
                .iter()
                .any(|peer| peer.refused_from_peer.mirror_full == 1)
        );

        fixture.network.disconnect(near, LEFT_RELAY);
        fixture.network.disconnect(far, RIGHT_RELAY);
        swap_online_device(fixture, FOUNDER, absent);
        wait_for_short_texts(fixture, absent, &["history", "stored"]);
    });
}

#[test]
fn full_mirror_passes_on_deletions_and_exclusions() {
    run_with_each_mirror(2, |fixture, mirror| {
        let [reader, excluded] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        fixture.wait_for_texts(reader, &["history"]);
        fixture.network.disconnect(reader, LEFT_RELAY);
        for text in ["kept", "unread"] {
            fixture.send_message(FOUNDER, text);
        }
        exceed_quota(fixture, excluded, mirror);
        fixture.network.disconnect(excluded, LEFT_RELAY);
        fixture.send_message(FOUNDER, "short");
        delete_messages(fixture, FOUNDER, "history");
        // The next tombstone follows a message that the mirror refuses.
        fixture.send_message(FOUNDER, &"y".repeat(50_000));
        delete_messages(fixture, FOUNDER, "unread");
        fixture.call_with_user(FOUNDER, App::exclude_member, excluded);
        swap_online_device(fixture, FOUNDER, reader);
        wait_for_short_texts(fixture, reader, &["kept", "short"]);
        swap_online_device(fixture, reader, excluded);
        fixture.wait_for_state(excluded, GroupState::Excluded);
    });
}

#[test]
fn refused_messages_and_groups_are_stored_once_there_is_room() {
    for removes_mirror in [false, true] {
        run_with_each_mirror(3, |fixture, mirror| {
            let waiting_id = fixture.group_id;
            create_mirrored_group(fixture, &[mirror]);
            let large_id = fixture.group_id;
            exceed_quota(fixture, FOUNDER, mirror);
            create_mirrored_group(fixture, &[mirror]);
            wait_for_mirror_state(fixture, mirror, MirrorState::Full);
            let refused_id = std::mem::replace(&mut fixture.group_id, waiting_id);
            fixture.send_message(FOUNDER, "refused");
            fixture.network.run_for(Duration::from_secs(20));
            assert_eq!(
                fixture.get_view(FOUNDER).unwrap().waiting_for,
                Some(WaitingFor::Delivery)
            );

            fixture.group_id = large_id;
            if removes_mirror {
                fixture.call(FOUNDER, |app, group_id| app.set_mirrors(group_id, &[]));
            } else {
                delete_messages(fixture, FOUNDER, "x");
            }
            for (group_id, message_count) in [(waiting_id, 2), (refused_id, 1)] {
                fixture.group_id = group_id;
                fixture.wait_for_value((message_count, None), |fixture| {
                    (
                        fixture.count_ciphertexts(mirror),
                        fixture.get_view(FOUNDER).unwrap().waiting_for,
                    )
                });
            }
        });
    }
}

#[test]
fn counted_size_equals_a_new_measurement() {
    run_with_each_mirror(4, |fixture, mirror| {
        let member = fixture.add_member(LEFT_RELAY);
        exceed_quota(fixture, FOUNDER, mirror);
        delete_messages(fixture, FOUNDER, "x");
        fixture.call_with_user(FOUNDER, App::exclude_member, member);
        fixture.network.run_for(DELIVERY_TIMEOUT);
        let (group_id, mut store) = (fixture.group_id, fixture.network.crash_node(mirror));
        let counted = store.list_group_sizes().unwrap()[&group_id];
        assert_eq!(counted, store.insert_mirrored_group(group_id, 0).unwrap());
        assert_eq!(
            store.count_topic_entries(&Topic::Group(group_id)).unwrap(),
            1
        );
    });
}

#[test]
fn oldest_attachments_make_room_and_return_when_there_is_some() {
    run_with_each_mirror(5, |fixture, mirror| {
        let files = [0, 1, 2, 3].map(|index| {
            let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES + index);
            fixture.wait_until_stored(FOUNDER, &file);
            file
        });
        let list_marks = |fixture: &mut Fixture| {
            files
                .each_ref()
                .map(|file| fixture.read_stored_elsewhere(FOUNDER, file) == Some(true))
        };
        fixture.wait_for_value([false, false, true, true], list_marks);
        let count_sent_bytes =
            |fixture: &Fixture| fixture.network.get_engine(FOUNDER).get_traffic().bytes_sent;
        let previous_bytes = count_sent_bytes(fixture);
        fixture.network.run_for(10 * DELIVERY_TIMEOUT);
        assert!(count_sent_bytes(fixture) - previous_bytes < PHOTO_BYTES as u64 / 2);

        fixture.send_message(FOUNDER, &"x".repeat(100_000));
        fixture.network.run_for(DELIVERY_TIMEOUT);
        wait_for_mirror_state(fixture, mirror, MirrorState::Active);
        fixture.wait_for_value([false, false, false, true], list_marks);
        assert_eq!(fixture.count_ciphertexts(mirror), 6);

        fixture.call(FOUNDER, |app, _| app.delete_entry(files[3].entry_id));
        fixture.wait_for_value([false, false, true, false], list_marks);
        fixture.call(FOUNDER, |app, group_id| app.set_mirrors(group_id, &[]));
        fixture.wait_until_files_deleted(&[mirror]);
        assert_eq!(list_marks(fixture), [false; 4]);
    });
}

#[test]
fn unfinished_upload_evicts_nothing() {
    run_with_each_mirror(6, |fixture, mirror| {
        let [uploader, reader] = [LEFT_RELAY; 2].map(|relay| fixture.add_member(relay));
        fixture.network.disconnect(reader, LEFT_RELAY);
        let file = fixture.attach_file(FOUNDER, Visibility::Group, PHOTO_BYTES);
        fixture.wait_until_stored(FOUNDER, &file);
        let previous_bytes = fixture.get_file_bytes(mirror);
        fixture.limit_link(uploader, 64);
        fixture.attach_file(uploader, Visibility::Group, 2 * PHOTO_BYTES);
        fixture.wait_for_value(true, |fixture| {
            fixture.get_file_bytes(mirror) > previous_bytes
        });
        fixture.network.disconnect(uploader, LEFT_RELAY);
        swap_online_device(fixture, FOUNDER, reader);
        fixture.assert_readable(reader, &file);
    });
}

#[test]
fn mirror_is_full_while_its_store_is() {
    run_with_each_mirror(7, |fixture, mirror| {
        let set_budget = |fixture: &mut Fixture, store_bytes_max| {
            let limits = StorageLimits {
                store_bytes_max: Some(store_bytes_max),
                ..StorageLimits::default()
            };
            fixture.call(mirror, |app, _| app.set_storage_limits(limits));
        };
        let used_bytes = fixture
            .network
            .get_store(mirror)
            .get_budget_usage()
            .unwrap();
        set_budget(fixture, used_bytes + 150_000);
        exceed_quota(fixture, FOUNDER, mirror);
        assert!(fixture.count_ciphertexts(mirror) < 5);
        set_budget(fixture, 1 << 30);
        fixture.wait_for_value(true, |fixture| fixture.count_ciphertexts(mirror) >= 6);
    });
}

#[test]
fn unadmitted_sponsors_share_a_tenth_of_the_budget() {
    let mut fixture = Fixture::new(7);
    create_mirrored_group(&mut fixture, &[LEFT_RELAY]);
    let limits = StorageLimits {
        store_bytes_max: Some(1_500_000),
        ..StorageLimits::default()
    };
    let [founder_id, other_id] = [FOUNDER, RIGHT_RELAY].map(|node| fixture.get_user_id(node));
    fixture.call(LEFT_RELAY, |app, _| app.set_storage_limits(limits));
    fixture.call(LEFT_RELAY, |app, _| app.set_admitted(&[other_id], true));
    for _ in 0..8 {
        fixture.network.run_for(Duration::from_secs(10));
        fixture.send_message(FOUNDER, &"x".repeat(50_000));
    }
    wait_for_mirror_state(&mut fixture, LEFT_RELAY, MirrorState::Full);
    assert!(fixture.count_ciphertexts(LEFT_RELAY) < 5);
    fixture.call(LEFT_RELAY, |app, _| app.set_admitted(&[founder_id], true));
    fixture.wait_for_value(true, |fixture| fixture.count_ciphertexts(LEFT_RELAY) >= 8);
}
