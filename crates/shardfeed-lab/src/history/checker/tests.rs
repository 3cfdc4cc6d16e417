use super::super::layout::{Group, MIRROR, Node::*};
use super::super::record::Receipt;
use super::*;

fn create_entry(digest: &str, sequence: u64) -> Record {
    let receipt = Receipt {
        entry_id: digest.into(),
        log_id: "log".into(),
        sequence,
    };
    Record::Entry(Entry {
        receipt,
        digest: digest.into(),
    })
}

fn create_submission(digests: &[&str]) -> Record {
    let writes = digests
        .iter()
        .map(|&digest| (digest.into(), Feed::Group(Group::Large)))
        .collect();
    Record::Submitted {
        node: Admin,
        writes,
    }
}

fn create_list(node: Node, entries: &[EntryIndex]) -> Record {
    Record::Listed {
        node,
        start_index: usize::MAX,
        entries: entries.to_vec(),
    }
}

/// Checks `records` after a prefix in which the admin submitted entry 0, then entries 1 and 2 as a
/// batch, and only entry 0 was acknowledged.
fn check_records(records: &[Record]) -> Result<()> {
    let prefix = [
        create_submission(&["a"]),
        create_submission(&["b", "c"]),
        create_entry("a", 1),
        create_entry("b", 2),
        create_entry("c", 3),
        Record::Acknowledged {
            node: Admin,
            entries: vec![0],
        },
    ];
    let mut checker = Checker::default();
    for record in prefix.iter().chain(records) {
        checker.check_record(record.clone());
    }
    checker.ensure_valid()
}

#[track_caller]
fn assert_violation(records: &[Record], expected: &str) {
    let message = check_records(records).unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn unacknowledged_and_concurrent_writes_may_be_absent() {
    check_records(&[
        Record::Listed {
            node: Admin,
            start_index: 5,
            entries: vec![],
        },
        create_list(Admin, &[0]),
        create_list(Member, &[0]),
        create_list(WestRelay, &[]),
        Record::Connected {
            nodes: vec![Admin, Member, WestRelay],
            duration_ms: 0,
        },
    ])
    .unwrap();
}

#[test]
fn durability_violations_are_reported() {
    assert_violation(&[create_list(Admin, &[])], "P1: Admin lost entry 1");
    assert_violation(
        &[create_list(Member, &[0]), create_list(Member, &[])],
        "P1: Member lost entry 1",
    );
    assert_violation(&[create_list(Admin, &[0, 1])], "only part of the batch");
    let timeline = Record::Timeline {
        node: Admin,
        entries: vec![0],
        stored_elsewhere: vec![0],
    };
    assert_violation(
        &[timeline, create_list(Admin, &[0]), Record::Isolated],
        "no other node holds it",
    );
    let refusal = Record::Refused {
        node: Admin,
        digests: vec!["d".into()],
        message: String::new(),
    };
    assert_violation(
        &[create_submission(&["d"]), refusal, create_entry("d", 4)],
        "P1: the refused write",
    );
}

#[test]
fn prefix_violations_are_reported() {
    assert_violation(&[create_list(Member, &[0, 2])], "expected sequence 2");
    assert_violation(&[create_list(Member, &[1, 0])], "expected sequence 1");
    assert_violation(&[create_list(Member, &[1, 2])], "expected sequence 1");
    assert_violation(&[create_entry("unknown", 4)], "no client wrote");
    assert_violation(&[create_entry("a", 4)], "repeats an earlier write");
    assert_violation(
        &[create_submission(&["d"]), create_entry("d", 3)],
        "two different values",
    );
}

#[test]
fn a_group_entry_on_a_non_member_is_reported() {
    assert_violation(&[create_list(Excluded, &[0])], "P3: Excluded shows");
}

#[test]
fn an_undelivered_entry_is_reported() {
    let connected = Record::Connected {
        nodes: vec![Admin, Member],
        duration_ms: 0,
    };
    assert_violation(
        &[
            create_list(Admin, &[0]),
            create_list(Member, &[]),
            connected,
        ],
        "P4: Member lacks entry 1",
    );
}

#[test]
fn a_restored_node_may_lack_what_it_acknowledged() {
    check_records(&[Record::Restored { node: Admin }, create_list(Admin, &[])]).unwrap();
    assert_violation(
        &[Record::Restored { node: Member }, create_list(Admin, &[])],
        "P1: Admin lost entry 1",
    );
}

#[test]
fn the_guest_may_show_only_messages_from_before_its_exclusion() {
    let list_records = |entries| {
        [
            Record::Standing {
                node: Admin,
                removed: vec![Guest],
            },
            create_submission(&["d"]),
            create_entry("d", 4),
            create_list(Guest, entries),
        ]
    };
    check_records(&list_records(&[0, 1, 2])).unwrap();
    assert_violation(&list_records(&[0, 1, 2, 3]), "P3: Guest shows entry 4");
}

#[test]
fn the_mirror_counts_as_a_holder_and_may_show_no_message() {
    let list_records = |length| {
        [
            Record::Timeline {
                node: Admin,
                entries: vec![1],
                stored_elsewhere: vec![1],
            },
            Record::Stored {
                node: MIRROR,
                logs: vec![("log".into(), length)],
            },
            Record::Isolated,
        ]
    };
    check_records(&list_records(2)).unwrap();
    assert_violation(&list_records(1), "no other node holds it");
    assert_violation(&[create_list(MIRROR, &[0])], "P3: EastRelay shows");
}

#[test]
fn a_removed_node_that_returns_is_reported() {
    let records = [vec![Guest], vec![]].map(|removed| Record::Standing {
        node: Member,
        removed,
    });
    assert_violation(&records, "P3: Member lists the removed Guest again");
}

#[test]
fn a_chat_has_one_causal_order() {
    let create_chat = |node, entries: &[EntryIndex]| Record::Chat {
        node,
        group: Group::Large,
        entries: entries.to_vec(),
    };
    let reply = [
        create_submission(&["d"]),
        create_entry("d", 4),
        create_chat(Member, &[3, 0]),
    ];
    assert_violation(&reply, "which its author had seen");
    let chats = [create_chat(Admin, &[0, 1, 2]), create_chat(Member, &[2, 1])];
    assert_violation(&chats, "in another order than Admin");
}

fn create_attachment() -> Record {
    let file = crate::history::files::File {
        blob_id: "blob".into(),
        name: "name".into(),
        size: 16,
        node: Admin,
    };
    let digest = "a".into();
    Record::Attached { digest, file }
}

#[test]
fn an_acknowledged_entry_keeps_its_file_until_a_restore() {
    let create_read = |blob_ids| Record::OwnFiles {
        node: Admin,
        blob_ids,
    };
    check_records(&[create_attachment(), create_read(vec!["blob".into()])]).unwrap();
    let restore = Record::Restored { node: Admin };
    check_records(&[create_attachment(), restore, create_read(vec![])]).unwrap();
    let records = [create_attachment(), create_read(vec![])];
    assert_violation(&records, "P1: Admin lost its attachment");
}

#[test]
fn a_marked_file_without_a_copy_on_another_node_is_requested_from_the_mirror() {
    for (holder, expected_count) in [(Member, 0), (Admin, 1)] {
        let mut checker = Checker::default();
        for record in [
            create_submission(&["a"]),
            create_attachment(),
            create_entry("a", 1),
            Record::Timeline {
                node: Admin,
                entries: vec![0],
                stored_elsewhere: vec![0],
            },
            Record::DurableFiles {
                node: holder,
                blob_ids: vec!["blob".into()],
            },
        ] {
            checker.check_record(record);
        }
        assert_eq!(checker.list_sealed_files().len(), expected_count);
    }
}
