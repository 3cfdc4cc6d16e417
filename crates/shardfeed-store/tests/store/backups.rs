//! Snapshots with files, and interrupted backups.

use std::io::Read;
use std::path::Path;

use shardfeed_core::BlobId;
use shardfeed_store::{
    BlobArea, CheckStart, Durability, Store, StoreError, Table, TableOwner, extract_backup,
};
use tempfile::tempdir;

use crate::fixtures::create_rng;

fn upload_file(store: &Store, content: &[u8]) -> BlobId {
    let mut upload = store.get_blobs().start_upload();
    upload.append_blocks(content).unwrap();
    upload.finish(None).unwrap()
}

fn has_file(directory: &Path, blob_id: BlobId) -> bool {
    let store = Store::open(directory, &mut create_rng(2)).unwrap();
    store.get_blobs().contains((BlobArea::Own, blob_id))
}

const TEST_TABLE: Table<Vec<u8>, Vec<u8>> =
    Table::declare("volatile/test", Durability::Derived, TableOwner::User);

#[test]
fn a_check_runs_beside_commits_and_finds_damage_on_the_disk() {
    let directory = tempfile::TempDir::with_prefix("a ?#% b").unwrap();
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let write_rows = |store: &mut Store, byte: u8| {
        for key in 0..40 {
            (store.put_row(TEST_TABLE, &[key][..], &vec![byte; 200_000])).unwrap();
            store.commit().unwrap();
        }
    };
    let start_check = |store: &mut Store| loop {
        match store.start_integrity_check().unwrap() {
            CheckStart::Started(check) => return check,
            CheckStart::Pending => drop(store.commit().unwrap()),
            CheckStart::Unavailable => panic!("the store has a file and no backup"),
        }
    };
    write_rows(&mut store, 1);
    let check = start_check(&mut store);
    let path = directory.path().join(shardfeed_store::DATABASE_FILE_NAME);
    let content = std::fs::read(&path).unwrap();
    // These exceed the size of the WAL at which a commit runs a checkpoint.
    write_rows(&mut store, 2);
    assert!(std::fs::read(&path).unwrap() == content);
    check.run().unwrap().unwrap();

    let check = start_check(&mut store);
    let mut content = std::fs::read(&path).unwrap();
    let offset = (content.windows(1000)).position(|bytes| bytes == [2; 1000]);
    content[offset.unwrap() + 500] = 3;
    std::fs::write(&path, content).unwrap();
    let error = check.run().unwrap().unwrap_err();
    store.report_check_failure(&error);
    assert!(matches!(store.commit(), Err(StoreError::Damaged(_))));
}

#[test]
fn backup_has_exactly_the_files_of_its_snapshot() {
    let (directory, output_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let deleted_id = upload_file(&store, b"deleted");
    let snapshot = store.create_snapshot().unwrap().unwrap();
    store
        .get_blobs()
        .remove_files(deleted_id, &[BlobArea::Own])
        .unwrap();
    let later_id = upload_file(&store, b"later");
    snapshot.write_backup(output_directory.path(), &[]).unwrap();

    assert_eq!(
        [deleted_id, later_id].map(|blob_id| has_file(output_directory.path(), blob_id)),
        [true, false]
    );
    assert_eq!(
        directory
            .path()
            .join("blobs/uploads")
            .read_dir()
            .unwrap()
            .count(),
        0
    );
    drop(store);
    assert!(!has_file(directory.path(), deleted_id));
}

#[test]
fn backup_is_refused_beside_any_file_of_a_store() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    for name in ["store.sqlite", "store.sqlite-wal", "store.keys"] {
        let output_directory = tempdir().unwrap();
        std::fs::write(output_directory.path().join(name), "").unwrap();
        let snapshot = store.create_snapshot().unwrap().unwrap();
        let error = extract_backup(snapshot, output_directory.path()).unwrap_err();
        assert!(error.to_string().contains(name), "{error}");
    }
}

#[test]
fn interrupted_backup_does_not_open_and_can_be_repeated() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let deleted_id = upload_file(&store, &[1; 1_000]);
    let mut bytes = Vec::new();
    store
        .create_snapshot()
        .unwrap()
        .unwrap()
        .read_to_end(&mut bytes)
        .unwrap();
    store
        .get_blobs()
        .remove_files(deleted_id, &[BlobArea::Own])
        .unwrap();
    let kept_id = upload_file(&store, b"kept");

    for length in [0, 1_000, bytes.len() - 500, bytes.len() - 1] {
        let output_directory = tempdir().unwrap();
        let path = output_directory.path();
        extract_backup(&bytes[..length], path).unwrap_err();
        assert!(matches!(
            Store::open(path, &mut create_rng(2)),
            Err(StoreError::IncompleteBackup(_))
        ));
        extract_backup(store.create_snapshot().unwrap().unwrap(), path).unwrap();
        assert_eq!(
            [deleted_id, kept_id].map(|blob_id| has_file(path, blob_id)),
            [false, true]
        );
    }
}

#[test]
fn checkpoints_during_a_backup_bound_the_wal_and_preserve_the_snapshot() {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let read_file_size = |name| directory.path().join(name).metadata().unwrap().len();
    let write_values = |store: &mut Store, byte: u8| {
        for key in 0..10 {
            store
                .put_row(TEST_TABLE, &[key], &vec![byte; 1 << 20])
                .unwrap();
            store.commit().unwrap();
        }
    };
    write_values(&mut store, 1);
    let (mut expected_bytes, mut bytes) = (Vec::new(), Vec::new());
    store
        .create_snapshot()
        .unwrap()
        .unwrap()
        .read_to_end(&mut expected_bytes)
        .unwrap();

    let mut snapshot = store.create_snapshot().unwrap().unwrap();
    for byte in 2..5 {
        // Each read ends within a page.
        snapshot
            .by_ref()
            .take(1_000_003)
            .read_to_end(&mut bytes)
            .unwrap();
        write_values(&mut store, byte);
        assert!(read_file_size("store.sqlite-wal") < 8 << 20);
    }
    for key in 0..10 {
        store.delete_row(TEST_TABLE, &[key]).unwrap();
    }
    while store.needs_maintenance() {
        store.run_maintenance().unwrap();
    }
    store.commit().unwrap();
    for byte in 0..6_u8 {
        store
            .put_row(TEST_TABLE, &[], &vec![byte; 1 << 20])
            .unwrap();
        store.commit().unwrap();
    }
    assert!(read_file_size("store.sqlite") < 4 << 20);
    snapshot.read_to_end(&mut bytes).unwrap();
    assert!(bytes == expected_bytes);
}

#[test]
fn cancelled_snapshot_fails_and_does_not_affect_the_next_one() {
    let (directory, output_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let mut store = Store::open(directory.path(), &mut create_rng(1)).unwrap();
    let blob_id = upload_file(&store, b"kept");
    let cancelled_snapshot = store.create_snapshot().unwrap().unwrap();
    store.cancel_snapshot("test");
    let snapshot = store.create_snapshot().unwrap().unwrap();
    extract_backup(cancelled_snapshot, output_directory.path()).unwrap_err();
    extract_backup(snapshot, output_directory.path()).unwrap();
    assert!(has_file(output_directory.path(), blob_id));
}
