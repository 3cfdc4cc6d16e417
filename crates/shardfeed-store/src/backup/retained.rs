//! The earlier databases that a data directory retains: `upgrade-backup-N` and `damaged-N`. A secret
//! that the store erases must not stay in them.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use serde::{Serialize, de::DeserializeOwned};
use shardfeed_core::codec::{decode_value, encode_value};

use crate::blobs::DirectoryStorage;
use crate::directory::WAL_FILE_NAME;
use crate::recovery::DAMAGED_DIRECTORY_NAME;
use crate::wal::{Wal, WalState};
use crate::{
    BlobArea, BlobStorage, DATABASE_FILE_NAME, IDENTITY_KEY, IDENTITY_NAMESPACE, LOCK_FILE_NAME,
    Store, StoreError,
};

/// The name of the backup from before a migration, without its store version.
pub(super) const UPGRADE_BACKUP_PREFIX: &str = "upgrade-backup-";
const CHUNK_BYTES: u64 = 1 << 20;

impl Store {
    /// Lists the readable values at [`IDENTITY_KEY`] in the retained databases.
    pub fn list_retained_identities<T: DeserializeOwned>(&self) -> Result<Vec<T>, StoreError> {
        let identities = self.map_retained_directories(|directory| {
            let store = Self::open_damaged(&directory.join(DATABASE_FILE_NAME))?;
            let value = store.get_encoded_value(IDENTITY_NAMESPACE, IDENTITY_KEY);
            Ok(value
                .unwrap_or_default()
                .and_then(|bytes| decode_value(&bytes).ok()))
        })?;
        Ok(identities.into_iter().flatten().collect())
    }

    /// Durably replaces `Some(secret)` by `None` in those values. Where a database is too damaged
    /// for that, it overwrites the bytes of `secret`.
    pub fn erase_retained_secret(&self, secret: &impl Serialize) -> Result<(), StoreError> {
        let erase_secret =
            |directory: &Path| match remove_field(directory, &encode_value(&Some(secret))) {
                Err(StoreError::Damaged(_) | StoreError::Database(_)) => {
                    for path in [DATABASE_FILE_NAME, WAL_FILE_NAME].map(|name| directory.join(name))
                    {
                        overwrite_bytes(&path, &encode_value(secret))
                            .map_err(StoreError::from_io(path))?;
                    }
                    Ok(())
                }
                result => result,
            };
        self.map_retained_directories(erase_secret).map(drop)
    }

    /// It preserves the modification time of each directory, by which an upgrade backup expires.
    fn map_retained_directories<T>(
        &self,
        operation: impl Fn(&Path) -> Result<T, StoreError>,
    ) -> Result<Vec<T>, StoreError> {
        let results = self
            .list_retained_directories()?
            .into_iter()
            .map(|directory| {
                let modified_at = fs::metadata(&directory).and_then(|metadata| metadata.modified());
                let result = operation(&directory);
                modified_at
                    .and_then(|time| File::open(directory)?.set_modified(time))
                    .ok();
                result
            });
        results.collect()
    }

    /// Returns the size in bytes of the disk without the `damaged-N` directories, if it is known.
    pub fn measure_usable_disk_size(&self) -> Option<u64> {
        let damaged_stores = list_damaged_stores(self.get_directory()?).unwrap_or_default();
        let damaged_bytes = damaged_stores
            .iter()
            .map(|(_, byte_count)| byte_count)
            .sum();
        Some(self.get_disk_size()?.saturating_sub(damaged_bytes))
    }

    /// Deletes the retained databases with their files.
    pub fn delete_retained_stores(&self) -> Result<(), StoreError> {
        (self.list_retained_directories()?.into_iter())
            .try_for_each(|path| fs::remove_dir_all(&path).map_err(StoreError::from_io(path)))
    }

    /// Makes room on a full disk. No budget counts an upgrade backup, so it gives up the files that the
    /// store has evicted since. If it has none and fills the disk together with the store, it is deleted.
    pub(crate) fn shrink_upgrade_backups(&self) -> Result<(), StoreError> {
        for directory in self.list_retained_directories()? {
            if !is_upgrade_backup(&directory) {
                continue;
            }
            let storage = DirectoryStorage::new(&directory);
            let mut evicted_files = storage.list_files(BlobArea::Replica)?;
            evicted_files
                .retain(|(blob_id, _)| !self.blobs.contains((BlobArea::Replica, *blob_id)));
            for (blob_id, _) in &evicted_files {
                storage.remove_file((BlobArea::Replica, *blob_id))?;
            }
            let backup_bytes = fs::metadata(directory.join(DATABASE_FILE_NAME))
                .map_or(0, |metadata| metadata.len());
            let disk_bytes = self.get_disk_size().unwrap_or(u64::MAX);
            if evicted_files.is_empty()
                && backup_bytes > disk_bytes / 10
                && self.get_budget_usage()? + backup_bytes > disk_bytes / 4 * 3
            {
                tracing::warn!(
                    ?directory,
                    "deleting the backup from before the upgrade, because the disk is full"
                );
                fs::remove_dir_all(&directory).map_err(StoreError::from_io(directory))?;
            }
        }
        Ok(())
    }

    fn list_retained_directories(&self) -> Result<Vec<PathBuf>, StoreError> {
        self.get_directory()
            .map_or(Ok(Vec::new()), list_retained_directories)
    }
}

/// Lists each `damaged-N` in `data_directory` with the size of its database in bytes.
pub fn list_damaged_stores(data_directory: &Path) -> Result<Vec<(PathBuf, u64)>, StoreError> {
    let directories = list_retained_directories(data_directory)?.into_iter();
    let stores = directories
        .filter(|directory| !is_upgrade_backup(directory))
        .map(|directory| {
            let sizes = [DATABASE_FILE_NAME, WAL_FILE_NAME].map(|name| {
                fs::metadata(directory.join(name)).map_or(0, |metadata| metadata.len())
            });
            (directory, sizes.iter().sum())
        });
    Ok(stores.collect())
}

pub(super) fn is_upgrade_backup(directory: &Path) -> bool {
    directory
        .file_name()
        .is_some_and(|name| name.to_string_lossy().starts_with(UPGRADE_BACKUP_PREFIX))
}

/// A directory in which a node has run has a lock file, and belongs to that node.
pub(super) fn list_retained_directories(directory: &Path) -> Result<Vec<PathBuf>, StoreError> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .map_err(StoreError::from_io(directory))?;
    paths.retain(|path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let number = (name.strip_prefix(UPGRADE_BACKUP_PREFIX))
            .or_else(|| name.strip_prefix(DAMAGED_DIRECTORY_NAME)?.strip_prefix('-'));
        number.is_some_and(|text| text.parse::<u32>().is_ok())
            && !path.join(LOCK_FILE_NAME).exists()
    });
    Ok(paths)
}

/// Replaces the encoded optional `field` by `None` in the identity of the database in `directory`.
fn remove_field(directory: &Path, field: &[u8]) -> Result<(), StoreError> {
    let wal = Wal::read_file(directory).map_err(StoreError::from_io(directory))?;
    let mut store = Store::open_damaged(&directory.join(DATABASE_FILE_NAME))?;
    let value = store.get_encoded_value(IDENTITY_NAMESPACE, IDENTITY_KEY)?;
    let Some(mut value) = value.filter(|_| wal.state == WalState::Intact) else {
        return Err(StoreError::Damaged(
            "the last version of the identity is not readable".into(),
        ));
    };
    if let Some(index) = value
        .windows(field.len())
        .position(|window| window == field)
    {
        value.splice(index..index + field.len(), encode_value(&None::<()>));
        store
            .database
            .connection
            .execute_batch("PRAGMA secure_delete = ON")?;
        store.put_encoded_value(IDENTITY_NAMESPACE, IDENTITY_KEY, &value)?;
        store.database.commit()?;
    }
    store.truncate_wal()
}

/// Overwrites each occurrence of `bytes` in the file at `path`, if that exists, with zeros.
fn overwrite_bytes(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if !path.exists() {
        return Ok(());
    }
    let mut file = &File::options().read(true).write(true).open(path)?;
    for start in (0..file.metadata()?.len()).step_by(CHUNK_BYTES as usize) {
        let mut chunk = Vec::new();
        file.seek(SeekFrom::Start(start))?;
        file.take(CHUNK_BYTES + bytes.len() as u64)
            .read_to_end(&mut chunk)?;
        for (offset, _) in (start..)
            .zip(chunk.windows(bytes.len()))
            .filter(|(_, window)| *window == bytes)
        {
            file.seek(SeekFrom::Start(offset))?;
            file.write_all(&vec![0; bytes.len()])?;
        }
    }
    file.sync_all()
}
