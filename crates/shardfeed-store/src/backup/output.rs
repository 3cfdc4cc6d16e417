//! Writing a snapshot into a directory, which is marked as incomplete until every file is durable.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, BufReader, Read, Write};
use std::path::{Component, Path, PathBuf};

use crate::blobs::DirectoryStorage;
use crate::directory::{
    LockedDirectory, WAL_FILE_NAME, open_private_file, remove_file, replace_file, sync_directory,
};
use crate::recovery::VALUE_BACKUP_FILE_NAME;
use crate::{BlobArea, BlobStorage, DATABASE_FILE_NAME, Store, StoreError};

/// No store opens in a directory with this file.
pub(crate) const INCOMPLETE_MARKER_NAME: &str = "backup.incomplete";
const PARTIAL_DATABASE_NAME: &str = "store.sqlite.partial";
const BUFFER_BYTES: usize = 1 << 20;

/// Durably writes what a [`Snapshot`](super::Snapshot) yields into `output_directory`, which then works
/// as a data directory, and returns its size in bytes. It replaces an incomplete backup, but never a store.
pub fn extract_backup(snapshot: impl Read, output_directory: &Path) -> Result<u64, StoreError> {
    extract_files(snapshot, output_directory, || Ok(()))
}

/// Like [`extract_backup`], and lets `edit_values` change the key-value table of the copy before that is
/// complete. No file of the backup keeps a replaced value.
pub fn extract_edited_backup(
    snapshot: impl Read,
    output_directory: &Path,
    edit_values: impl FnOnce(&mut Store) -> Result<(), StoreError>,
) -> Result<u64, StoreError> {
    extract_files(snapshot, output_directory, || {
        let mut store = Store::open_damaged(&output_directory.join(DATABASE_FILE_NAME))?;
        (store.database.connection)
            .execute_batch("PRAGMA secure_delete = ON; PRAGMA synchronous = FULL")?;
        edit_values(&mut store)?;
        store.database.commit()?;
        store.truncate_wal()?;
        let value_backup = store.encode_value_backup()?;
        drop(store);
        remove_file(&output_directory.join(WAL_FILE_NAME))?;
        value_backup.map_or(Ok(()), |content| {
            replace_file(output_directory, VALUE_BACKUP_FILE_NAME, |file| {
                file.write_all(&content)
            })
        })
    })
}

/// Calls `finish_files` once all files have their names, while the backup is still marked as incomplete.
fn extract_files(
    snapshot: impl Read,
    output_directory: &Path,
    finish_files: impl FnOnce() -> Result<(), StoreError>,
) -> Result<u64, StoreError> {
    let marker_path = output_directory.join(INCOMPLETE_MARKER_NAME);
    check_no_store(output_directory)?;
    let _lock = LockedDirectory::acquire(output_directory)?;
    check_no_store(output_directory)?;
    if marker_path.exists() {
        remove_incomplete_backup(output_directory)?;
    }
    open_private_file(&marker_path)?;
    sync_directory(output_directory)?;
    let mut created_paths = Vec::new();
    let reader = BufReader::with_capacity(BUFFER_BYTES, snapshot);
    let database_path = output_directory.join(DATABASE_FILE_NAME);
    let result = write_files(reader, output_directory, &mut created_paths).and_then(|byte_count| {
        fs::rename(output_directory.join(PARTIAL_DATABASE_NAME), &database_path)
            .map_err(StoreError::from_io(&database_path))?;
        created_paths.push(database_path);
        finish_files().map(|()| byte_count)
    });
    let byte_count = result.inspect_err(|_| {
        // The output may share its disk with the node. The next backup removes what remains.
        for path in &created_paths {
            remove_file(path).ok();
        }
    })?;
    sync_directory(output_directory)?;
    remove_file(&marker_path)?;
    sync_directory(output_directory).map(|()| byte_count)
}

fn check_no_store(directory: &Path) -> Result<(), StoreError> {
    let paths = [DATABASE_FILE_NAME, WAL_FILE_NAME, VALUE_BACKUP_FILE_NAME]
        .map(|name| directory.join(name));
    match paths.into_iter().find(|path| path.exists()) {
        Some(path) if !directory.join(INCOMPLETE_MARKER_NAME).exists() => {
            Err(StoreError::from_io(path)(
                io::ErrorKind::AlreadyExists.into(),
            ))
        }
        _ => Ok(()),
    }
}

/// Removes the files that the next snapshot may not have.
fn remove_incomplete_backup(directory: &Path) -> Result<(), StoreError> {
    let storage = DirectoryStorage::new(directory);
    for area in BlobArea::DURABLE {
        for (blob_id, _) in storage.list_files(area)? {
            storage.remove_file((area, blob_id))?;
        }
    }
    remove_file(&directory.join(PARTIAL_DATABASE_NAME))?;
    remove_file(&directory.join(WAL_FILE_NAME))
}

/// Adds each file that did not exist to `created_paths`.
fn write_files(
    mut snapshot: impl Read,
    directory: &Path,
    created_paths: &mut Vec<PathBuf>,
) -> Result<u64, StoreError> {
    let (mut total_bytes, mut directories) = (0, BTreeSet::new());
    while let Some((name, byte_count)) =
        read_header(&mut snapshot).map_err(StoreError::from_io(directory))?
    {
        let path = directory.join(if name == DATABASE_FILE_NAME {
            PARTIAL_DATABASE_NAME
        } else {
            &name
        });
        for parent in Path::new(&name)
            .ancestors()
            .skip(1)
            .map(|parent| directory.join(parent))
        {
            if directories.insert(parent.clone()) {
                fs::create_dir_all(&parent).map_err(StoreError::from_io(parent))?;
            }
        }
        if !path.exists() {
            created_paths.push(path.clone());
        }
        let mut file = open_private_file(&path)?;
        let mut copy_content = || {
            file.set_len(0)?;
            if io::copy(&mut snapshot.by_ref().take(byte_count), &mut file)? < byte_count {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            file.sync_all()
        };
        copy_content().map_err(StoreError::from_io(path))?;
        total_bytes += byte_count;
    }
    directories
        .iter()
        .try_for_each(|directory| sync_directory(directory))?;
    Ok(total_bytes)
}

/// Returns the name and the length of the next file, or `None` after the last.
fn read_header(snapshot: &mut impl Read) -> io::Result<Option<(String, u64)>> {
    let (mut name_length, mut length) = ([0], [0; 8]);
    snapshot.read_exact(&mut name_length)?;
    let name = io::read_to_string(snapshot.take(name_length[0].into()))?;
    snapshot.read_exact(&mut length)?;
    if !Path::new(&name)
        .components()
        .all(|component| matches!(component, Component::Normal(_)))
    {
        return Err(io::Error::other(format!(
            "file name {name:?} leaves the directory"
        )));
    }
    Ok((!name.is_empty()).then_some((name, u64::from_be_bytes(length))))
}
