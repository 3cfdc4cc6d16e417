//! Recovery from a damaged database.
//!
//! The read that detects damage creates the directory `damaged`. While it exists, opening the store
//! moves the database into it and builds a new one from what still verifies. The last step renames
//! it to `damaged-N`, so a rebuild that is interrupted starts again.

mod integrity;
mod key_copy;
mod salvage;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use rusqlite::{Connection, config::DbConfig};
use shardfeed_core::SeededRng;

pub(crate) use self::key_copy::KeyCopyState;
pub use self::key_copy::{IDENTITY_NAMESPACE, VOLATILE_NAMESPACE_PREFIX};
use crate::blobs::{BlobStore, DirectoryStorage};
use crate::database::Database;
use crate::directory::{LockedDirectory, WAL_FILE_NAME, remove_file, sync_directory};
use crate::migration::emulate_current_schema;
use crate::{DATABASE_FILE_NAME, Store, StoreError};

pub(crate) const DAMAGED_DIRECTORY_NAME: &str = "damaged";
const REBUILD_NAMESPACE: &str = "volatile/rebuilt";

impl Store {
    /// Returns whether the store was rebuilt since the last call, which lost its volatile values.
    pub fn take_rebuild_mark(&mut self) -> Result<bool, StoreError> {
        Ok(self.get_value::<()>(REBUILD_NAMESPACE, &[])?.is_some()
            && self.delete_value(REBUILD_NAMESPACE, &[])?)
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
            *self = Self::open_or_rebuild(directory, self.page_bytes, rng)?;
            self.blobs = blobs;
            self.set_cache_size(cache_size.unsigned_abs() * 1024)?;
        }
        Ok(())
    }

    pub(crate) fn open_or_rebuild(
        directory: Arc<LockedDirectory>,
        page_bytes: u64,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let mut store = match Self::open_intact(&directory.path, page_bytes, rng) {
            Err(StoreError::Damaged(reason)) => {
                tracing::error!(reason, "the store is damaged; rebuilding it");
                // The rebuilt database is another file.
                if let Ok(mut file) = directory.database_file.lock() {
                    *file = None;
                }
                Self::rebuild(&directory.path, page_bytes, rng)?
            }
            result => result?,
        };
        store.blobs = BlobStore::new(DirectoryStorage::from_locked(&directory));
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
        if file_bytes == 0 && directory.join(key_copy::FILE_NAME).exists() {
            return Err(StoreError::Damaged(format!(
                "{DATABASE_FILE_NAME} is missing or empty"
            )));
        }
        #[cfg(not(target_family = "wasm"))]
        crate::backup::upgrade::back_up_before_migration(directory);
        Self::open_database_file(directory, page_bytes, rng).map_err(|error| match &error {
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
        })
    }

    fn rebuild(directory: &Path, page_bytes: u64, rng: &mut SeededRng) -> Result<Self, StoreError> {
        let damaged_directory = directory.join(DAMAGED_DIRECTORY_NAME);
        move_database(directory, &damaged_directory)?;
        let mut damaged = Self::open_damaged(&damaged_directory.join(DATABASE_FILE_NAME))?;
        let values = damaged.salvage_values(directory)?;
        let mut store = Self::open_database_file(directory, page_bytes, rng)?;
        for ((namespace, key), value) in values {
            store.put_encoded_value(&namespace, &key, &value)?;
        }
        store.salvage_data(&mut damaged)?;
        store.put_value(REBUILD_NAMESPACE, &[], &())?;
        store.commit()?;
        drop(damaged);

        let mut numbered_paths = (1..=u32::MAX)
            .map(|number| directory.join(format!("{DAMAGED_DIRECTORY_NAME}-{number}")));
        let final_path = numbered_paths
            .find(|path| !path.exists())
            .unwrap_or_default();
        fs::rename(&damaged_directory, &final_path).map_err(StoreError::from_io(&final_path))?;
        sync_directory(directory)?;
        tracing::warn!(
            damaged_store = %final_path.display(),
            salvaged_entry_count = store.count_entries(),
            "rebuilt the store; the rest will be fetched from peers"
        );
        Ok(store)
    }

    /// Opens `path` so that nothing modifies it. Any read may fail.
    fn open_damaged(path: &Path) -> Result<Self, StoreError> {
        // SQLite would delete the WAL of an empty database file.
        let is_empty = fs::metadata(path).map_or(true, |metadata| metadata.len() == 0);
        let connection = if is_empty {
            Connection::open_in_memory()?
        } else {
            Connection::open(path)?
        };
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        // writable_schema makes SQLite accept a truncated file and unreadable schema rows.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, true)?;
        connection
            .execute_batch("PRAGMA locking_mode = EXCLUSIVE")
            .ok();
        emulate_current_schema(&connection).ok();
        connection.execute_batch("PRAGMA query_only = ON").ok();
        Ok(Self {
            is_salvage_source: true,
            ..Self::from_database(Database::new(connection, None))
        })
    }
}

/// Moves the database into `damaged_directory`. If it is already there, the files in `directory`
/// are those of an interrupted rebuild and are removed.
fn move_database(directory: &Path, damaged_directory: &Path) -> Result<(), StoreError> {
    fs::create_dir_all(damaged_directory).map_err(StoreError::from_io(damaged_directory))?;
    let is_moved = damaged_directory.join(DATABASE_FILE_NAME).exists();
    for file_name in [WAL_FILE_NAME, DATABASE_FILE_NAME] {
        let path = directory.join(file_name);
        if is_moved {
            remove_file(&path)?;
        } else if path.exists() {
            fs::rename(&path, damaged_directory.join(file_name))
                .map_err(StoreError::from_io(path))?;
        }
    }
    sync_directory(damaged_directory)?;
    sync_directory(directory)
}
