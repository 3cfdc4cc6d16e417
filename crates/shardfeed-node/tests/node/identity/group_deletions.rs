//! Deletions of group messages by a revoked device.

use shardfeed_core::Topic;
use shardfeed_core::replica::{LogRequest, Origin, Replica};
use shardfeed_node::app::identity::LateKind;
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

#[test]
fn departure_undoes_the_undecided_deletions_of_a_revoked_device() {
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
