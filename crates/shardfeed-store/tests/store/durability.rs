use std::fs;

use shardfeed_core::PeerKey;
use shardfeed_core::replica::Replica;
use shardfeed_core::replica::{HeadChange, PeerStateKind};
use shardfeed_store::testing::UnverifiedWrites;
use shardfeed_store::{DATABASE_FILE_NAME, Durability, Store, StoreError, Table, TableOwner};
use tempfile::tempdir;

use crate::fixtures::*;
use crate::queries::index_texts;

fn declare_table<V>(namespace: &'static str) -> Table<Vec<u8>, V> {
    Table::declare(namespace, Durability::Copied, TableOwner::User)
}

#[test]
fn reopening_keeps_exactly_the_committed_writes() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    append_entry(&mut store, &mut log, 1);
    let changes = store.commit().unwrap();
    assert_eq!(
        changes[0].heads,
        [HeadChange {
            head: log.head,
            previous_sequence: None
        }]
    );
    let (committed_log, cursor) = (log.clone(), store.read_cursor());
    append_entry(&mut store, &mut log, 2);
    drop(store);

    let store = Store::open(directory.path(), &mut create_rng(2)).unwrap();
    assert_eq!(store.list_topic_logs(&TOPIC).unwrap(), [committed_log]);
    assert_eq!(
        (
            store.read_cursor(),
            store.count_entries(),
            store.count_logs()
        ),
        (cursor, 1, 1)
    );
}

#[test]
fn second_open_is_refused() {
    let directory = tempdir().unwrap();
    let _store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    assert!(matches!(
        Store::open(directory.path(), &mut create_rng(1)),
        Err(StoreError::Locked(_))
    ));
}

#[test]
fn copied_file_gets_a_new_incarnation() {
    let (original, copy) = (tempdir().unwrap(), tempdir().unwrap());
    let cursor = Store::open(original.path(), &mut create_rng(1))
        .unwrap()
        .read_cursor();
    fs::copy(
        original.path().join(DATABASE_FILE_NAME),
        copy.path().join(DATABASE_FILE_NAME),
    )
    .unwrap();
    let store = Store::open(copy.path(), &mut create_rng(2)).unwrap();
    assert_ne!(store.read_cursor().incarnation, cursor.incarnation);
}

#[test]
fn newer_schema_is_refused() {
    let directory = tempdir().unwrap();
    let connection = rusqlite::Connection::open(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    connection
        .execute_batch("PRAGMA user_version = 99")
        .unwrap();
    let result = Store::open(directory.path(), &mut create_rng(1));
    assert!(matches!(
        result,
        Err(StoreError::UnsupportedVersion { actual: 99, .. })
    ));
}

#[test]
fn version_that_a_newer_release_or_another_program_wrote_is_refused() {
    // The low byte of the version's copy, and of the version of SQLite that wrote the header.
    for offset in [71, 99] {
        let directory = tempdir().unwrap();
        drop(Store::open(directory.path(), &mut create_rng(1)).unwrap());
        let path = directory.path().join(DATABASE_FILE_NAME);
        let mut content = fs::read(&path).unwrap();
        content[63] += 1;
        content[offset] += 1;
        fs::write(&path, &content).unwrap();
        let result = Store::open(directory.path(), &mut create_rng(2));
        assert!(matches!(result, Err(StoreError::UnsupportedVersion { .. })));
        assert!(fs::read(path).unwrap() == content);
    }
}

#[test]
fn full_disk_fails_the_whole_commit_and_recovers() {
    let mut store = create_store();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    store.commit().unwrap();
    let fingerprint = store.read_fingerprint(&TOPIC.into()).unwrap();
    store.set_size_limit(Some(0)).unwrap();
    let mut lost_log = log.clone();
    append_entry(&mut store, &mut lost_log, 1);
    assert!(matches!(
        try_append(&mut store, &mut lost_log, 2, &[0; 50_000]),
        Err(StoreError::DiskFull)
    ));
    assert!(store.put_row(declare_table("test"), b"key", &1).is_err());
    assert!(matches!(store.commit(), Err(StoreError::DiskFull)));
    assert!(store.is_disk_full());
    assert_eq!(store.read_fingerprint(&TOPIC.into()).unwrap(), fingerprint);

    store.set_size_limit(None).unwrap();
    try_append(&mut store, &mut log, 3, &[0; 50_000]).unwrap();
    assert_eq!(store.commit().unwrap()[0].heads[0].head.sequence, 1);
    assert_eq!((store.count_entries(), store.is_disk_full()), (1, false));
}

#[test]
fn failed_operation_undoes_only_its_own_writes() {
    for earlier_log_count in 0..2 {
        let mut store = create_store();
        let expected: Vec<_> = (0..earlier_log_count)
            .map(|index| insert_log(&mut store, index, AUTHOR, "posts").head)
            .collect();
        let result: Result<(), _> = store.run_atomically(|store| {
            insert_log(store, 9, AUTHOR, "likes");
            Err(StoreError::UncommittedWrites)
        });
        assert!(result.is_err());
        let changes = store.commit().unwrap();
        assert!(
            changes
                .iter()
                .flat_map(|change| &change.heads)
                .map(|change| &change.head)
                .eq(&expected)
        );
        assert_eq!(store.list_heads(&TOPIC.into()).unwrap(), expected);
        assert_eq!(
            store.get_author_usage(&AUTHOR).unwrap().log_count,
            earlier_log_count
        );
    }
}

#[test]
fn reads_and_peer_state_start_no_durable_transaction() {
    let mut store = create_store();
    let peer = PeerKey([5; 32]);
    store
        .run_atomically(|store| store.read_fingerprint(&TOPIC.into()))
        .unwrap();
    store
        .save_peer_state(&peer, PeerStateKind::Session, b"cursor")
        .unwrap();
    assert!(!store.has_uncommitted_writes());
    store.commit().unwrap();
    let mut copy = store.copy_to_memory().unwrap();
    assert_eq!(
        copy.load_peer_state(&peer, PeerStateKind::Session)
            .unwrap()
            .unwrap(),
        b"cursor"
    );
    assert_eq!(
        copy.load_peer_state(&peer, PeerStateKind::Router).unwrap(),
        None
    );
}

#[test]
fn values_are_listed_by_namespace_and_prefix() {
    let mut store = create_store();
    for (namespace, key, value) in [
        ("a", "x2", 2),
        ("a", "x1", 1),
        ("a", "y", 3),
        ("b", "x3", 4),
    ] {
        store
            .put_row(declare_table(namespace), key.as_bytes(), &value)
            .unwrap();
    }
    assert_eq!(
        store
            .list_prefixed_rows(declare_table::<i32>("a"), b"x")
            .unwrap(),
        [(b"x1".to_vec(), 1), (b"x2".to_vec(), 2)]
    );
    assert!(store.delete_row(declare_table::<i32>("a"), b"x1").unwrap());
    assert_eq!(
        store
            .list_prefixed_rows(declare_table::<i32>("a"), b"")
            .unwrap()
            .len(),
        2
    );
}

#[test]
fn backup_holds_the_snapshot_whatever_is_committed_later() {
    let (directory, output_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let mut log = insert_log(&mut store, 0, AUTHOR, "posts");
    append_entry(&mut store, &mut log, 1);
    assert!(store.create_snapshot().unwrap().is_none());
    store.commit().unwrap();
    let snapshot = store.create_snapshot().unwrap().unwrap();
    // A long WAL, an erasure and closing would each cause a checkpoint.
    try_append(&mut store, &mut log, 2, &vec![0; 5 << 20]).unwrap();
    store.erase_payload(&log, 1, &[]).unwrap();
    try_append(&mut store, &mut log, 3, &[]).unwrap();
    store.commit().unwrap();
    drop(store);

    snapshot.write_backup(output_directory.path(), &[]).unwrap();
    let backup = Store::open(output_directory.path(), &mut create_rng(2)).unwrap();
    assert_eq!(backup.count_entries(), 1);
}

#[test]
fn changed_unsigned_column_or_missing_row_is_detected() {
    for statement in [
        "UPDATE timeline SET position = position + 4096",
        "UPDATE logs SET visible_limit = 3",
        "UPDATE logs SET visible_limit = NULL",
        "UPDATE logs SET fork_sequence = 1",
        "UPDATE metadata SET position = 1",
        "UPDATE key_values SET namespace = 'other'",
        "UPDATE timeline SET feed = 0",
        "DELETE FROM timeline",
        "DELETE FROM postings",
        "DELETE FROM term_chunks",
        "DELETE FROM relations",
        "DELETE FROM entries",
        "DELETE FROM logs",
        "DELETE FROM certificates",
        "DELETE FROM authors",
    ] {
        let directory = tempdir().unwrap();
        let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
        let mut log = insert_group_log(&mut store, 0, AUTHOR);
        append_entry(&mut store, &mut log, 1);
        store.update_timeline(1).unwrap();
        index_texts(&mut store, |_| "text".into());
        store
            .put_row(declare_table("settings"), b"key", &1)
            .unwrap();
        store.set_visible_limit(&mut log, Some(2)).unwrap();
        store.commit().unwrap();
        store.check_integrity().unwrap();
        drop(store);
        rusqlite::Connection::open(directory.path().join(DATABASE_FILE_NAME))
            .unwrap()
            .execute_batch(statement)
            .unwrap();
        let result = Store::open(directory.path(), &mut create_rng(2));
        assert!(matches!(result, Err(StoreError::Damaged(_))), "{statement}");
    }
}

#[test]
fn start_detects_that_the_wal_lacks_a_local_write_without_an_entry() {
    for is_cut in [false, true] {
        let directory = tempdir().unwrap();
        let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
        let incarnation = store.read_cursor().incarnation;
        let paths =
            [DATABASE_FILE_NAME, "store.sqlite-wal"].map(|name| directory.path().join(name));
        let contents = [1_u8, 2].map(|value| {
            store
                .put_row(declare_table("settings"), b"key", &value)
                .unwrap();
            store.mark_local_write();
            store.commit().unwrap();
            paths.each_ref().map(|path| fs::read(path).unwrap())
        });
        drop(store);
        for (path, content) in paths.iter().zip(&contents[usize::from(!is_cut)]) {
            fs::write(path, content).unwrap();
        }
        let store = Store::open(directory.path(), &mut create_rng(2)).unwrap();
        assert_eq!(store.read_cursor().incarnation != incarnation, is_cut);
    }
}
