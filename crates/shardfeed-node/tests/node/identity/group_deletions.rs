//! Deletions of group messages by a revoked device.

use shardfeed_core::log::Tombstone;
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{GroupId, Hash, Topic};
use shardfeed_node::app::feed::{EntryQuery, PageRequest};
use shardfeed_node::app::identity::LateKind;
use shardfeed_node::testing::NodeIndex;
use shardfeed_store::LogKind;

use super::fixture::{FOLLOWER, Fixture, PRIMARY, RELAY};

#[test]
fn late_deletion_in_a_group_awaits_the_decision_of_its_user() {
    for (is_kept, is_written_on_phone) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        let mut fixture = Fixture::new(1);
        let (phone, member) = (fixture.pair_device(), fixture.network.add_device());
        fixture.network.connect(member, RELAY);
        let group_id = fixture.create_group(PRIMARY, &[FOLLOWER, member]);
        let writer = if is_written_on_phone { phone } else { PRIMARY };
        let entry_id = fixture.send_message(writer, group_id, "message");
        fixture.sync_and_disconnect(&[PRIMARY, member]);
        fixture.revoke_device(PRIMARY, phone);
        fixture.call(phone, |app| app.delete_entry(entry_id));
        fixture.send_message(phone, group_id, "late");
        fixture.sync_and_disconnect(&[phone]);
        assert_eq!(fixture.list_messages(FOLLOWER, group_id), ["late"]);

        for node in [PRIMARY, member] {
            fixture.connect_and_sync(node, RELAY);
            assert_eq!(fixture.list_messages(node, group_id), ["late", "message"]);
        }
        let [late] = &fixture.list_late_entries(PRIMARY)[..] else {
            panic!("expected exactly one late entry");
        };
        assert_eq!(
            (late.kind, late.entry.group_id),
            (LateKind::Deletion, Some(group_id))
        );
        assert_eq!(late.entry.parse_content()["text"], "message");
        fixture.decide_late_entries(PRIMARY, is_kept);
        assert!(fixture.list_late_entries(PRIMARY).is_empty());
        let expected: &[&str] = if is_kept {
            &["late"]
        } else {
            &["late", "message"]
        };
        for node in [PRIMARY, FOLLOWER, member] {
            assert_eq!(fixture.list_messages(node, group_id), expected, "{node:?}");
        }
    }
}

#[test]
fn late_deletion_in_a_log_that_arrives_after_the_revocation_erases_nothing() {
    let mut fixture = Fixture::new(2);
    let phone = fixture.pair_device();
    let group_id = fixture.create_group(PRIMARY, &[FOLLOWER]);
    let entry_id = fixture.send_message(PRIMARY, group_id, "message");
    fixture.sync_and_disconnect(&[PRIMARY]);
    fixture.revoke_device(PRIMARY, phone);
    // A restored device writes new logs.
    let backup = fixture.create_backup(phone);
    fixture.replace_store(phone, backup);
    fixture.call(phone, |app| app.delete_entry(entry_id));
    fixture.sync_and_disconnect(&[phone]);
    assert_eq!(fixture.list_messages(FOLLOWER, group_id), [""; 0]);
    // The announcement and the tombstone arrive in one transaction.
    let (topic, source) = (Topic::Group(group_id), fixture.network.get_store(FOLLOWER));
    let logs = source.list_logs_of_kind(&topic, LogKind::Group).unwrap();
    let requests = logs.iter().map(|log| LogRequest {
        log_id: log.head.log_id,
        remote_sequence: None,
    });
    let mut export = source
        .start_export(&topic.into(), requests.collect(), true)
        .unwrap();
    let batch = source
        .export_batch(&mut export, usize::MAX)
        .unwrap()
        .unwrap();
    fixture.call(PRIMARY, |app| {
        Ok(app
            .get_store()
            .import_batch(&topic.into(), &batch, Origin::Bundle)?)
    });
    fixture.connect_and_sync(PRIMARY, RELAY);
    assert_eq!(fixture.list_messages(PRIMARY, group_id), ["message"]);
    assert_eq!(fixture.list_late_entries(PRIMARY).len(), 1);

    // A deletion in the new log of a live device applies at once.
    fixture.sync_and_disconnect(&[FOLLOWER]);
    let laptop = fixture.pair_device();
    fixture.sync_and_disconnect(&[laptop]);
    let backup = fixture.create_backup(laptop);
    fixture.replace_store(laptop, backup);
    fixture.call(laptop, |app| app.delete_entry(entry_id));
    fixture.connect_and_sync(laptop, RELAY);
    assert_eq!(fixture.list_messages(PRIMARY, group_id), [""; 0]);
}

/// A revoked phone deletes "first", which `FOLLOWER` erases. The admin does so too unless
/// `is_admin_holder`. Returns the admin, the group and the id of that message.
fn delete_on_revoked_phone(
    fixture: &mut Fixture,
    is_admin_holder: bool,
) -> (NodeIndex, GroupId, Hash) {
    let (phone, admin) = (fixture.pair_device(), fixture.network.add_device());
    fixture.network.connect(admin, RELAY);
    let group_id = fixture.create_group(admin, &[FOLLOWER, PRIMARY]);
    let entry_id = fixture.send_message(PRIMARY, group_id, "first");
    fixture.run_sync();
    fixture.send_message(admin, group_id, "second");
    fixture.run_sync();
    fixture.send_message(PRIMARY, group_id, "third");
    fixture.sync_and_disconnect(&[PRIMARY]);
    if is_admin_holder {
        fixture.sync_and_disconnect(&[admin]);
    }
    fixture.revoke_device(PRIMARY, phone);
    fixture.call(phone, |app| app.delete_entry(entry_id));
    fixture.sync_and_disconnect(&[phone]);
    fixture.connect_and_sync(PRIMARY, RELAY);
    if is_admin_holder {
        fixture.connect_and_sync(admin, RELAY);
    }
    assert_eq!(
        list_ordered_messages(fixture, FOLLOWER, group_id),
        WITHOUT_FIRST
    );
    (admin, group_id, entry_id)
}

const ALL_MESSAGES: [&str; 3] = ["first", "second", "third"];
const WITHOUT_FIRST: [&str; 2] = ["second", "third"];

/// Lists the texts of the group's messages, in the order of the chat.
fn list_ordered_messages(fixture: &mut Fixture, node: NodeIndex, group_id: GroupId) -> Vec<String> {
    let query = EntryQuery {
        group_id: Some(group_id),
        ..EntryQuery::default()
    };
    let page = fixture.call(node, |app| {
        app.list_entries(&query, &PageRequest::default())
    });
    let contents = page.entries.iter().map(|entry| entry.parse_content());
    Vec::from_iter(contents.map(|content| content["text"].as_str().unwrap().to_owned()))
}

fn count_message_logs(fixture: &mut Fixture, node: NodeIndex, group_id: GroupId) -> usize {
    let store = fixture.network.get_store(node);
    let logs = store.list_logs_of_kind(&Topic::Group(group_id), LogKind::Group);
    logs.unwrap().len()
}

#[test]
fn removal_of_the_user_restores_the_target_of_a_late_deletion_in_place() {
    for is_exclusion in [false, true] {
        let mut fixture = Fixture::new(3);
        let (admin, group_id, entry_id) = delete_on_revoked_phone(&mut fixture, true);
        let author = fixture.author;
        match is_exclusion {
            true => fixture.call(admin, |app| app.exclude_member(group_id, author)),
            false => fixture.call(PRIMARY, |app| app.leave_group(group_id)),
        }
        fixture.run_sync();
        let newcomer = fixture.network.add_device();
        fixture.network.connect(newcomer, RELAY);
        fixture.add_member(group_id, admin, newcomer);
        for node in [admin, FOLLOWER, newcomer] {
            assert_eq!(
                list_ordered_messages(&mut fixture, node, group_id),
                ALL_MESSAGES
            );
            fixture.call(node, |app| app.get_entry(entry_id));
        }

        // The user can decide again after a new admission.
        fixture.add_member(group_id, admin, PRIMARY);
        assert_eq!(fixture.list_late_entries(PRIMARY).len(), 1);
        fixture.decide_late_entries(PRIMARY, true);
        for node in [admin, FOLLOWER, newcomer, PRIMARY] {
            assert_eq!(
                list_ordered_messages(&mut fixture, node, group_id),
                WITHOUT_FIRST
            );
        }
    }
}

#[test]
fn upgraded_member_restores_a_message_that_it_erased_at_the_exclusion() {
    let mut fixture = Fixture::new(5);
    let (admin, group_id, entry_id) = delete_on_revoked_phone(&mut fixture, true);
    let author = fixture.author;
    fixture.call(admin, |app| app.exclude_member(group_id, author));
    fixture.run_sync();
    let entry = fixture.call(FOLLOWER, |app| app.get_entry(entry_id)).entry;

    // This leaves the state of release 0.4.0.
    let mut store = fixture.network.stop_node(FOLLOWER);
    let log = store.get_log(&Topic::Group(group_id), &entry.log_id);
    let tombstone = Tombstone {
        log_id: entry.log_id,
        sequence: entry.sequence,
        entry_hash: Some(entry_id),
    };
    store
        .erase_target(&log.unwrap().unwrap(), &tombstone)
        .unwrap();
    (store.delete_value("volatile/reviewed void deletions", &[])).unwrap();
    store.commit().unwrap();
    fixture.network.start_node(FOLLOWER, store).unwrap();
    fixture.connect_and_sync(FOLLOWER, RELAY);
    assert_eq!(
        list_ordered_messages(&mut fixture, FOLLOWER, group_id),
        ALL_MESSAGES
    );
}

#[test]
fn leaver_retains_the_last_copy_of_a_late_deletion_until_the_user_decides() {
    for is_kept in [false, true] {
        let mut fixture = Fixture::new(4);
        let (admin, group_id, _) = delete_on_revoked_phone(&mut fixture, false);
        fixture.call(PRIMARY, |app| app.leave_group(group_id));
        fixture.run_sync();
        for node in [admin, FOLLOWER] {
            assert_eq!(
                list_ordered_messages(&mut fixture, node, group_id),
                WITHOUT_FIRST
            );
        }
        let store = fixture.network.stop_node(PRIMARY);
        fixture.network.start_node(PRIMARY, store).unwrap();
        fixture.connect_and_sync(PRIMARY, RELAY);
        let late = fixture.list_late_entries(PRIMARY);
        assert_eq!(late[0].entry.parse_content()["text"], "first");

        fixture.decide_late_entries(PRIMARY, is_kept);
        let expected = &ALL_MESSAGES[usize::from(is_kept)..];
        for node in [admin, FOLLOWER] {
            assert_eq!(
                list_ordered_messages(&mut fixture, node, group_id),
                expected
            );
        }
        assert!(fixture.list_late_entries(PRIMARY).is_empty());
        assert_eq!(count_message_logs(&mut fixture, PRIMARY, group_id), 0);
    }
}

#[test]
fn leaver_that_is_invited_again_hands_over_an_undone_deletion() {
    let mut fixture = Fixture::new(5);
    let (admin, group_id, _) = delete_on_revoked_phone(&mut fixture, false);
    let author = fixture.author;
    fixture.call(PRIMARY, |app| app.leave_group(group_id));
    fixture.run_sync();
    fixture.call(admin, |app| app.invite_member(group_id, author));
    fixture.run_sync();
    fixture.decide_late_entries(PRIMARY, false);
    fixture.run_sync();
    for node in [admin, FOLLOWER] {
        assert_eq!(
            list_ordered_messages(&mut fixture, node, group_id),
            ALL_MESSAGES
        );
    }
}

#[test]
fn leaver_retains_the_target_of_a_late_deletion_that_it_has_not_received() {
    let mut fixture = Fixture::new(6);
    let (phone, admin) = (fixture.pair_device(), fixture.network.add_device());
    fixture.network.connect(admin, RELAY);
    let group_id = fixture.create_group(admin, &[PRIMARY]);
    let entry_id = fixture.send_message(PRIMARY, group_id, "first");
    fixture.sync_and_disconnect(&[PRIMARY]);
    fixture.revoke_device(PRIMARY, phone);
    fixture.call(phone, |app| app.delete_entry(entry_id));
    fixture.sync_and_disconnect(&[phone]);
    fixture.call(PRIMARY, |app| app.leave_group(group_id));
    fixture.connect_and_sync(PRIMARY, RELAY);
    fixture.run_sync();
    assert_eq!(
        list_ordered_messages(&mut fixture, admin, group_id),
        [""; 0]
    );
    assert_ne!(count_message_logs(&mut fixture, PRIMARY, group_id), 0);

    fixture.add_member(group_id, admin, PRIMARY);
    assert_eq!(fixture.list_late_entries(PRIMARY).len(), 1);
    fixture.decide_late_entries(PRIMARY, false);
    assert_eq!(
        list_ordered_messages(&mut fixture, admin, group_id),
        ["first"]
    );
}

#[test]
fn leaver_decides_on_a_late_deletion_that_it_has_not_received() {
    for is_kept in [false, true] {
        let mut fixture = Fixture::new(7);
        let (phone, admin) = (fixture.pair_device(), fixture.network.add_device());
        let tablet = fixture.pair_device();
        fixture.network.connect(admin, RELAY);
        let group_id = fixture.create_group(admin, &[PRIMARY]);
        let entry_id = fixture.send_message(PRIMARY, group_id, "first");
        let phone_id = fixture.call(phone, |app| Ok(app.get_device_id()));
        fixture.sync_and_disconnect(&[PRIMARY, tablet]);
        for device in [tablet, phone] {
            fixture.revoke_device(PRIMARY, device);
        }
        fixture.call(phone, |app| app.delete_entry(entry_id));
        fixture.sync_and_disconnect(&[phone]);
        fixture.call(PRIMARY, |app| app.leave_group(group_id));
        fixture.connect_and_sync(PRIMARY, RELAY);
        fixture.run_sync();
        let late_entries = fixture.list_late_entries(PRIMARY);
        let device_ids = Vec::from_iter(late_entries.iter().map(|late| late.device_id));
        assert_eq!(device_ids, [phone_id]);
        assert_eq!(late_entries[0].entry.parse_content()["text"], "first");

        fixture.decide_late_entries(PRIMARY, is_kept);
        fixture.run_sync();
        assert_eq!(
            list_ordered_messages(&mut fixture, admin, group_id),
            ["first"][usize::from(is_kept)..]
        );
        assert_eq!(count_message_logs(&mut fixture, PRIMARY, group_id), 0);
        assert!(fixture.list_late_entries(PRIMARY).is_empty());
    }
}

#[test]
fn departure_does_not_restore_a_message_that_the_revoked_device_wrote_and_deleted() {
    let mut fixture = Fixture::new(3);
    let (phone, admin) = (fixture.pair_device(), fixture.network.add_device());
    fixture.network.connect(admin, RELAY);
    let group_id = fixture.create_group(admin, &[FOLLOWER, PRIMARY]);
    let entry_id = fixture.send_message(PRIMARY, group_id, "message");
    fixture.sync_and_disconnect(&[PRIMARY, admin]);
    fixture.revoke_device(PRIMARY, phone);
    let forged_id = fixture.send_message(phone, group_id, "forged");
    for entry_id in [entry_id, forged_id] {
        fixture.call(phone, |app| app.delete_entry(entry_id));
    }
    fixture.sync_and_disconnect(&[phone]);
    for node in [PRIMARY, admin] {
        fixture.connect_and_sync(node, RELAY);
    }
    fixture.call(PRIMARY, |app| app.leave_group(group_id));
    fixture.run_sync();
    for node in [admin, FOLLOWER] {
        assert_eq!(fixture.list_messages(node, group_id), ["message"]);
    }
}
