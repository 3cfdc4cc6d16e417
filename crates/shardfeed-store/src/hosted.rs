//! A store on a host without a file system, such as a browser.

use std::io::Read;

use rand::Rng;
use rusqlite::{Connection, ErrorCode, config::DbConfig};
use shardfeed_core::SeededRng;

use crate::database::Database;
use crate::directory::WAL_FILE_NAME;
use crate::open::PAGE_BYTES;
use crate::recovery::{CommitRecord, CommitRecorder, RecordLocation};
use crate::wal::{Wal, WalState};
use crate::{BlobStore, DATABASE_FILE_NAME, DatabaseStorage, Store, StoreError};

const BLOB_DATABASE_NAME: &str = "blobs.sqlite";
const VALUE_BACKUP_DATABASE_NAME: &str = "keys.sqlite";

/// A host's access to the bytes that SQLite does not read or write for the store.
#[derive(Clone, Copy)]
pub struct HostFiles {
    /// Returns the first 32 bytes of the WAL, which SQLite has open, or fewer if that is unreadable.
    pub read_wal_header: fn() -> Vec<u8>,
    /// Returns the content of the commit record's file, or no bytes.
    pub read_commit_record: fn() -> Vec<u8>,
    /// Overwrites the start of that file, and syncs it if the flag is set. A failure is ignored.
    pub write_commit_record: fn(&[u8], bool),
}

impl Store {
    /// The version to which opening migrates a store. Releases with a lower one refuse it.
    pub const SCHEMA_VERSION: u32 = crate::open::SCHEMA_VERSION;

    /// The database in which a hosted store keeps the copy of its keys.
    pub const VALUE_BACKUP_DATABASE_NAME: &str = VALUE_BACKUP_DATABASE_NAME;

    /// Checks the WAL of a hosted store before SQLite reads it. It fails with
    /// [`StoreError::Damaged`] if SQLite would drop a commit that was confirmed.
    pub fn check_hosted_wal(wal_file: impl Read, host: HostFiles) -> Result<(), StoreError> {
        let record = CommitRecord::read_hosted(host);
        let wal = Wal::from_reader(wal_file, || PAGE_BYTES as usize, record.as_ref())
            .map_err(StoreError::from_io(WAL_FILE_NAME))?;
        match wal.state {
            WalState::Damaged => Err(StoreError::Damaged(format!(
                "{WAL_FILE_NAME} has an invalid or missing frame in a completed commit"
            ))),
            WalState::Intact | WalState::InvalidLastCommit => Ok(()),
        }
    }

    /// Frees a hosted store's reserve if its disk is full, so that a tombstone can be committed.
    pub fn prepare_deletion(&mut self) {
        if self.is_hosted && self.is_disk_full() {
            self.blobs.release_reserve();
        }
    }

    /// Opens or creates the store in the default virtual file system that the host has registered
    /// with SQLite. The host must keep every other store out of it, and replace a damaged one with
    /// [`Store::rebuild_hosted`]. A restored copy is not detected.
    pub fn open_hosted(host: HostFiles, rng: &mut SeededRng) -> Result<Self, StoreError> {
        let mut store = Self::open_unrecorded(host, rng)?;
        store.commit_recorder = CommitRecorder::from_location(RecordLocation::Host(host));
        Ok(store)
    }

    /// Like [`Store::open_hosted`], but no commit writes the commit record.
    pub(crate) fn open_unrecorded(
        host: HostFiles,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let mut database = Database::new(Connection::open(DATABASE_FILE_NAME)?, None);
        database.host = Some(host);
        let mut store = Self::initialize(database, PAGE_BYTES, &[], rng.next_u64())?;
        // Opening has committed, which also synced whatever a killed host left in the WAL.
        store.blobs = BlobStore::new(DatabaseStorage::new(BLOB_DATABASE_NAME));
        store.is_hosted = true;
        Ok(store)
    }
}

/// Returns the content of a hosted store's value backup, if it is readable.
pub(crate) fn read_hosted_value_backup() -> Option<Vec<u8>> {
    let connection = Connection::open(VALUE_BACKUP_DATABASE_NAME).ok()?;
    (connection.query_row("SELECT content FROM key_copy", [], |row| row.get(0))).ok()
}

/// Atomically replaces a hosted store's value backup with `content`, and overwrites the previous bytes.
pub(crate) fn write_hosted_value_backup(content: &[u8]) -> Result<(), StoreError> {
    let connection = Connection::open(VALUE_BACKUP_DATABASE_NAME)?;
    let replace_content = || {
        connection.execute_batch("PRAGMA secure_delete = ON; PRAGMA synchronous = FULL")?;
        let transaction = connection.unchecked_transaction()?;
        transaction
            .execute_batch("DROP TABLE IF EXISTS key_copy; CREATE TABLE key_copy (content BLOB)")?;
        transaction.execute("INSERT INTO key_copy VALUES (?)", [content])?;
        transaction.commit()
    };
    match replace_content() {
        Err(error)
            if matches!(
                error.sqlite_error_code(),
                Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase)
            ) =>
        {
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, true)?;
            connection.execute_batch("VACUUM")?;
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, false)?;
            Ok(replace_content()?)
        }
        result => Ok(result?),
    }
}
