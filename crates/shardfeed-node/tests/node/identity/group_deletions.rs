//! Deletions of group messages by a revoked device.

use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_core::{GroupId, Hash, Topic};
use shardfeed_node::app::feed::{EntryQuery, PageRequest};
use shardfeed_node::app::identity::LateKind;
use shardfeed_node::testing::NodeIndex;
use shardfeed_node::{Error, Reason};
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

/// Ignores every late entry that `node` lists.
fn ignore_late_deletions(fixture: &mut Fixture, node: NodeIndex) {
    let entries = fixture.list_late_entries(node);
    let entry_ids = Vec::from_iter(entries.iter().map(|late| late.entry.entry_id));
    fixture.call(node, |app| app.ignore_late_deletions(&entry_ids));
    fixture.run_sync();
}

#[test]
fn user_leaves_only_after_a_decision_on_its_late_deletion() {
    for is_admin_holder in [false, true] {
        for is_kept in [None, Some(false), Some(true)] {
            let mut fixture = Fixture::new(4);
            let (admin, group_id, _) = delete_on_revoked_phone(&mut fixture, is_admin_holder);
            let result = fixture
                .network
                .call(PRIMARY, |app| app.leave_group(group_id));
            assert!(
                matches!(
                    result,
                    Err(Error::Refused(Reason::LateDeletionUndecided, _))
                ),
                "{result:?}"
            );
            assert_eq!(
                list_ordered_messages(&mut fixture, PRIMARY, group_id),
                ALL_MESSAGES
            );

            match is_kept {
                Some(is_kept) => fixture.decide_late_entries(PRIMARY, is_kept),
                None => ignore_late_deletions(&mut fixture, PRIMARY),
            }
            fixture.call(PRIMARY, |app| app.leave_group(group_id));
            fixture.run_sync();
            for node in [admin, FOLLOWER] {
                let expected: &[&str] = match is_kept {
                    Some(false) => &["second", "third", "first"],
                    None if node == admin && is_admin_holder => &ALL_MESSAGES,
                    _ => &WITHOUT_FIRST,
                };
                assert_eq!(
                    list_ordered_messages(&mut fixture, node, group_id),
                    expected
                );
            }
            assert!(fixture.list_late_entries(PRIMARY).is_empty());
        }
    }
}

#[test]
fn exclusion_neither_restores_nor_erases_the_target_of_a_late_deletion() {
    for is_invited_again in [false, true] {
        let mut fixture = Fixture::new(3);
        let (admin, group_id, _) = delete_on_revoked_phone(&mut fixture, true);
        let author = fixture.author;
        fixture.call(admin, |app| app.exclude_member(group_id, author));
        fixture.run_sync();
        for node in [admin, FOLLOWER] {
            fixture.restart_node(node);
        }
        fixture.run_sync();
        for node in [admin, PRIMARY] {
            assert_eq!(
                list_ordered_messages(&mut fixture, node, group_id),
                ALL_MESSAGES
            );
        }
        assert_eq!(
            list_ordered_messages(&mut fixture, FOLLOWER, group_id),
            WITHOUT_FIRST
        );

        if is_invited_again {
            fixture.add_member(group_id, admin, PRIMARY);
        }
        assert_eq!(fixture.list_late_entries(PRIMARY).len(), 1);
        fixture.decide_late_entries(PRIMARY, true);
        assert!(fixture.list_late_entries(PRIMARY).is_empty());
        for node in [admin, FOLLOWER, PRIMARY] {
            assert_eq!(
                list_ordered_messages(&mut fixture, node, group_id),
                WITHOUT_FIRST,
                "{node:?}"
            );
        }
    }
}

#[test]
fn excluded_user_deletes_its_own_message_on_the_members() {
    let mut fixture = Fixture::new(5);
    let admin = fixture.network.add_device();
    fixture.network.connect(admin, RELAY);
    let (group_id, author) = (
        fixture.create_group(admin, &[FOLLOWER, PRIMARY]),
        fixture.author,
    );
    let [entry_id, _] =
        ["first", "second"].map(|text| fixture.send_message(PRIMARY, group_id, text));
    fixture.run_sync();
    fixture.call(admin, |app| app.exclude_member(group_id, author));
    fixture.sync_and_disconnect(&[PRIMARY]);
    fixture.call(PRIMARY, |app| app.delete_entry(entry_id));
    fixture.restart_node(PRIMARY);
    fixture.connect_and_sync(PRIMARY, RELAY);
    for node in [admin, FOLLOWER, PRIMARY] {
        assert_eq!(
            fixture.list_messages(node, group_id),
            ["second"],
            "{node:?}"
        );
    }
}

#[test]
fn departure_before_the_late_deletion_arrives_restores_nothing() {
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
    assert_eq!(fixture.list_messages(admin, group_id), [""; 0]);
    assert_eq!(fixture.list_messages(PRIMARY, group_id), ["first"]);

    fixture.add_member(group_id, admin, PRIMARY);
    assert_eq!(fixture.list_late_entries(PRIMARY).len(), 1);
    assert_eq!(fixture.list_messages(admin, group_id), [""; 0]);
    fixture.decide_late_entries(PRIMARY, false);
    for node in [admin, PRIMARY] {
        assert_eq!(fixture.list_messages(node, group_id), ["first"]);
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
    ignore_late_deletions(&mut fixture, PRIMARY);
    fixture.call(PRIMARY, |app| app.leave_group(group_id));
    fixture.run_sync();
    assert_eq!(fixture.list_messages(FOLLOWER, group_id), [""; 0]);
    assert_eq!(fixture.list_messages(admin, group_id), ["message"]);
}
