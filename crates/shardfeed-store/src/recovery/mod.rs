//! Recovery from a damaged database.
//!
//! The read that detects damage creates the directory `damaged`. While it exists, opening the store
//! moves the database into it and builds a new one from what still verifies. The last step renames
//! it to `damaged-N`, so a rebuild that is interrupted starts again.

pub(crate) mod commit_record;
mod damage_report;
pub(crate) mod detached;
mod integrity;
pub(crate) mod own_shards;
mod pages;
mod rebuild;
mod redaction;
mod replaced;
mod rows;
mod salvage;
mod source;
mod unreadable_wal;
pub(crate) mod unsigned;
mod value_backup;
mod version_copy;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use rand::Rng;
use rusqlite::Connection;
use shardfeed_core::SeededRng;

pub(crate) use self::commit_record::{CommitRecord, CommitRecorder, RecordLocation};
pub use self::damage_report::{DamageReport, IncompleteLog};
pub(crate) use self::redaction::Redaction;
pub(crate) use self::source::DamagedEntries;
pub(crate) use self::unreadable_wal::read_wal_past_errors;
pub use self::unsigned::UnsignedEntries;
pub(crate) use self::value_backup::{FILE_NAME as VALUE_BACKUP_FILE_NAME, ValueBackupState};
pub use self::value_backup::{IDENTITY_KEY, IDENTITY_NAMESPACE};
use crate::backup::INCOMPLETE_MARKER_NAME;
use crate::blobs::{BlobStore, DirectoryStorage};
use crate::database::Database;
use crate::directory::{LockedDirectory, restrict_permissions};
use crate::disk::remove_disk_reserve;
use crate::{DATABASE_FILE_NAME, Store, StoreError};

crate::define_tables! {
    const REBUILD_MARK: Table<(), ()> = ("volatile/rebuilt", Derived, User);
}

pub(crate) const DAMAGED_DIRECTORY_NAME: &str = "damaged";

impl Store {
    /// Returns whether the store was rebuilt since the last call. A rebuild empties only the store's
    /// own [derived](crate::Durability::Derived) tables, so the caller must first clear those that it declares.
    pub fn take_rebuild_mark(&mut self) -> Result<bool, StoreError> {
        Ok(self.has_rebuild_mark()? && self.delete_row(REBUILD_MARK, &())?)
    }

    /// Returns the next result of [`Store::take_rebuild_mark`].
    pub fn has_rebuild_mark(&self) -> Result<bool, StoreError> {
        self.has_row(REBUILD_MARK, &())
    }

    /// Closes and reopens the database, which rebuilds it if a read returned
    /// [`StoreError::Damaged`]. It discards uncommitted writes and settings such as the policy.
    /// If it fails, so does every later write. It does nothing to a store in memory.
    pub fn reopen(&mut self, rng: &mut SeededRng) -> Result<(), StoreError> {
        if let Some(directory) = self.directory.clone() {
            let cache_size: i64 = self
                .database
                .query_value("PRAGMA cache_size", [])
                .unwrap_or_default()
                .unwrap_or(2048);
            self.database = Database::new(Connection::open_in_memory()?, None);
            let blobs = self.blobs.clone();
            *self = Self::open_or_rebuild(directory, self.page_bytes, Some(self.incarnation), rng)?;
            self.blobs = blobs;
            self.set_cache_size(cache_size.unsigned_abs() * 1024)?;
        }
        Ok(())
    }

    /// `incarnation` is that of the database file, if it was open until now.
    pub(crate) fn open_or_rebuild(
        directory: Arc<LockedDirectory>,
        page_bytes: u64,
        incarnation: Option<u64>,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        if directory.path.join(INCOMPLETE_MARKER_NAME).exists() {
            return Err(StoreError::IncompleteBackup(directory.path.clone()));
        }
        restrict_permissions(&directory.path);
        let mut result = Self::open_intact(&directory.path, page_bytes, rng);
        if matches!(result, Err(StoreError::DiskFull)) && remove_disk_reserve(&directory.path)? {
            result = Self::open_intact(&directory.path, page_bytes, rng);
        }
        let mut store = match result {
            Err(StoreError::Damaged(reason)) => {
                tracing::error!(reason, "the store is damaged; rebuilding it");
                directory.detach_snapshot_database();
                Self::rebuild(&directory.path, page_bytes, incarnation, rng)?
            }
            result => result?,
        };
        store.blobs = BlobStore::new(DirectoryStorage::from_locked(&directory));
        store.commit_recorder =
            CommitRecorder::from_location(RecordLocation::Directory(directory.path.clone()));
        store.directory = Some(directory);
        Ok(store)
    }

    fn open_intact(
        directory: &Path,
        page_bytes: u64,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        if directory.join(DAMAGED_DIRECTORY_NAME).exists() {
            return Err(StoreError::Damaged(
                "an earlier read failed its check".into(),
            ));
        }
        let file_bytes =
            fs::metadata(directory.join(DATABASE_FILE_NAME)).map_or(0, |metadata| metadata.len());
        let has_value_backup = directory.join(value_backup::FILE_NAME).exists();
        if file_bytes == 0 && has_value_backup {
            return Err(StoreError::Damaged(format!(
                "{DATABASE_FILE_NAME} is missing or empty"
            )));
        }
        version_copy::check_version_copy(directory)?;
        #[cfg(not(target_family = "wasm"))]
        crate::backup::upgrade::back_up_before_migration(directory);
        let store =
            Self::open_database_file(directory, page_bytes, rng.next_u64()).map_err(|error| {
                match &error {
                    // The statements are fixed, so a generic SQL error means a damaged header or schema.
                    StoreError::Database(cause)
                        if matches!(**cause, rusqlite::Error::SqlInputError { .. })
                            || cause.sqlite_error().is_some_and(|failure| {
                                failure.extended_code.get() == rusqlite::ffi::SQLITE_ERROR
                            }) =>
                    {
                        StoreError::Damaged(cause.to_string())
                    }
                    _ => error,
                }
            })?;
        // A node without device keys would create a new user.
        if has_value_backup && !store.has_identity()? {
            return Err(StoreError::Damaged(format!(
                "{DATABASE_FILE_NAME} has no device keys"
            )));
        }
        Ok(store)
    }
}
