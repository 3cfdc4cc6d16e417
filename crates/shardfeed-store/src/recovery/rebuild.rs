//! Replacing a damaged database. The keys and settings are committed first.

use std::fs::{self, File};
use std::io::{Read, Seek};
use std::path::Path;

use rand::Rng;
use rusqlite::{Connection, config::DbConfig};
use shardfeed_core::SeededRng;

use super::commit_record::{CommitRecord, FILE_NAME as COMMIT_RECORD_FILE_NAME};
use super::pages::PageReader;
use super::source::DamagedDatabase;
use super::value_backup::{ValueFilter, Values, find_owner, salvage_values};
use super::{
    CommitRecorder, DAMAGED_DIRECTORY_NAME, REBUILD_MARK, RecordLocation, read_wal_past_errors,
};
use crate::database::Database;
use crate::directory::{
    WAL_FILE_NAME, is_same_inode, open_private_file, read_file_identity, remove_file,
    sync_directory,
};
use crate::disk::remove_disk_reserve;
use crate::open::{PAGE_BYTES, renew_lower_bits};
use crate::wal::{Wal, WalState};
use crate::{DATABASE_FILE_NAME, HostFiles, Store, StoreError, UserList};

impl Store {
    /// `incarnation` is that of the damaged file, if the caller knows it.
    pub(super) fn rebuild(
        directory: &Path,
        page_bytes: u64,
        incarnation: Option<u64>,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let damaged_directory = directory.join(DAMAGED_DIRECTORY_NAME);
        remove_disk_reserve(directory)?;
        move_database(directory, &damaged_directory)?;
        let store = Self::create_from_damaged(directory, page_bytes, incarnation, rng).map_err(
            |error| {
                move_database(directory, &damaged_directory).ok();
                match error {
                    StoreError::DiskFull => StoreError::Damaged(format!(
                        "the disk has no room to salvage this user's logs and the groups from {}; \
                     free some space and start the node again",
                        damaged_directory.display()
                    )),
                    error => error,
                }
            },
        )?;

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

    fn create_from_damaged(
        directory: &Path,
        page_bytes: u64,
        incarnation: Option<u64>,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let damaged_directory = directory.join(DAMAGED_DIRECTORY_NAME);
        let wal = read_wal_past_errors(directory, &damaged_directory)?;
        let record = CommitRecord::read_file(&damaged_directory).unwrap_or_default();
        let pages = PageReader::open(&damaged_directory, &wal)
            .map_err(StoreError::from_io(&damaged_directory))?;
        let mut damaged =
            DamagedDatabase::scan_pages(pages, ValueFilter::new(Some(directory), &wal, &record))?;
        let previous = Self::open_damaged(&damaged_directory.join(DATABASE_FILE_NAME))?;
        let are_values_complete = wal.state != WalState::Damaged && previous.has_intact_values();
        let values = salvage_values(
            std::mem::take(&mut damaged.values),
            &damaged.complete_ranges,
            &record,
            are_values_complete,
            Some(directory),
        )?;
        // The new file replaces the damaged one, so it is no copy that needs another peer key.
        let incarnation = match incarnation.or_else(|| previous.read_own_incarnation(directory)) {
            Some(incarnation) => renew_lower_bits(incarnation, rng.next_u64()),
            None => rng.next_u64(),
        };
        let has_list_copies = matches!(
            previous.database.query_value("PRAGMA user_version", []),
            Ok(Some(4_u32..))
        );
        drop(previous);

        let mut store = Self::open_database_file(directory, page_bytes, incarnation)?;
        // The flags have no checksum.
        damaged
            .listed_users
            .retain(|_| !(has_list_copies && are_values_complete));
        store.fill_from_damaged(damaged, values, Some(directory))?;
        Ok(store)
    }

    /// Creates the store of [`Store::open_hosted`], which must not exist, from what still verifies in
    /// the damaged `database_file` and its `wal_file`.
    pub fn rebuild_hosted<F: Read + Seek + Send + 'static>(
        database_file: Option<F>,
        mut wal_file: Option<F>,
        host: HostFiles,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let record = CommitRecord::read_hosted(host);
        let wal = (wal_file.as_mut())
            .map(|file| Wal::from_reader(file, || PAGE_BYTES as usize, record.as_ref()))
            .transpose()
            .map_err(StoreError::from_io(WAL_FILE_NAME))?
            .unwrap_or_default();
        let record = record.unwrap_or_default();
        let pages = PageReader::from_files(database_file, wal_file, &wal)
            .map_err(StoreError::from_io(DATABASE_FILE_NAME))?;
        let mut damaged =
            DamagedDatabase::scan_pages(pages, ValueFilter::new(None, &wal, &record))?;
        let values = std::mem::take(&mut damaged.values);
        let values = salvage_values(values, &damaged.complete_ranges, &record, false, None)?;
        // A rebuild that is interrupted needs the same record again.
        let mut store = Self::open_unrecorded(host, rng)?;
        store.fill_from_damaged(damaged, values, None)?;
        store.commit_recorder = CommitRecorder::from_location(RecordLocation::Host(host));
        Ok(store)
    }

    /// Copies `values` and the data of `damaged` into this new store. A hosted one has no `directory`.
    fn fill_from_damaged(
        &mut self,
        mut damaged: DamagedDatabase,
        values: Values,
        directory: Option<&Path>,
    ) -> Result<(), StoreError> {
        let owner = find_owner(&values);
        for ((namespace, key), value) in values {
            self.put_encoded_value(&namespace, &key, &value)?;
        }
        let mut listed_users = std::mem::take(&mut damaged.listed_users);
        for list in UserList::ALL {
            listed_users.extend(
                self.list_copied_users(list)?
                    .into_iter()
                    .map(|user_id| (list, user_id)),
            );
        }
        for (list, user_id) in listed_users {
            self.set_listed(list, &user_id, true)?;
        }
        self.put_row(REBUILD_MARK, &(), &())?;
        self.commit()?;
        if let Some(directory) = directory {
            self.write_value_backup(directory)?;
        }
        self.salvage_data(&mut damaged, owner, directory)?;
        damaged
            .pages
            .check_failed_reads()
            .map_err(StoreError::from_io(DAMAGED_DIRECTORY_NAME))
    }

    /// Opens `path` so that closing it does not modify it. Any read may fail.
    pub(crate) fn open_damaged(path: &Path) -> Result<Self, StoreError> {
        // SQLite would delete the WAL of an empty database file.
        let is_empty = fs::metadata(path).map_or(true, |metadata| metadata.len() == 0);
        let connection = match (!is_empty).then(|| Connection::open(path).map_err(StoreError::from))
        {
            None | Some(Err(StoreError::Damaged(_))) => Connection::open_in_memory()?,
            Some(result) => result?,
        };
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        // writable_schema makes SQLite accept a truncated file and unreadable schema rows.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, true)?;
        connection
            .execute_batch("PRAGMA locking_mode = EXCLUSIVE")
            .ok();
        Ok(Self::from_database(Database::new(connection, None)))
    }

    fn has_intact_values(&self) -> bool {
        let report = self
            .database
            .query_value::<String>("PRAGMA integrity_check(key_values)", []);
        matches!(report, Ok(Some(text)) if text == "ok") && self.check_values().is_ok()
    }

    /// Returns the incarnation of this damaged store, unless it was copied into `directory`.
    fn read_own_incarnation(&self, directory: &Path) -> Option<u64> {
        let (incarnation, stored_identity) = self.read_stored_identity().ok()?;
        let file = File::open(
            directory
                .join(DAMAGED_DIRECTORY_NAME)
                .join(DATABASE_FILE_NAME),
        )
        .ok()?;
        is_same_inode(&stored_identity, &read_file_identity(file, directory).ok()?)
            .then_some(incarnation)
    }
}

/// Moves the database into `damaged_directory`. If it is already there, the files in `directory`
/// are those of an interrupted rebuild and are removed.
fn move_database(directory: &Path, damaged_directory: &Path) -> Result<(), StoreError> {
    fs::create_dir_all(damaged_directory).map_err(StoreError::from_io(damaged_directory))?;
    let moved_path = damaged_directory.join(DATABASE_FILE_NAME);
    let is_moved = moved_path.exists();
    for file_name in [COMMIT_RECORD_FILE_NAME, WAL_FILE_NAME, DATABASE_FILE_NAME] {
        let path = directory.join(file_name);
        if is_moved {
            remove_file(&path)?;
        } else if path.exists() {
            fs::rename(&path, damaged_directory.join(file_name))
                .map_err(StoreError::from_io(path))?;
        }
    }
    if !moved_path.exists() {
        open_private_file(&moved_path)?;
    }
    sync_directory(damaged_directory)?;
    sync_directory(directory)
}
