//! A store on a host without a file system, such as a browser.

use std::io::Read;

use rand::Rng;
use rusqlite::{Connection, ErrorCode, config::DbConfig};
use shardfeed_core::SeededRng;
use shardfeed_core::replica::Cursor;

use crate::database::Database;
use crate::directory::WAL_FILE_NAME;
use crate::open::renew_lower_bits;
use crate::starts::Start;
use crate::wal::{Wal, WalState};
use crate::{BlobStore, DATABASE_FILE_NAME, DatabaseStorage, Store, StoreError};

const BLOB_DATABASE_NAME: &str = "blobs.sqlite";
const KEY_COPY_DATABASE_NAME: &str = "keys.sqlite";

impl Store {
    /// The version to which opening migrates a store. Releases with a lower one refuse it.
    pub const SCHEMA_VERSION: u32 = crate::open::SCHEMA_VERSION;

    /// The database in which a hosted store keeps the copy of its keys.
    pub const KEY_COPY_DATABASE_NAME: &str = KEY_COPY_DATABASE_NAME;

    /// Checks the WAL of a hosted store before SQLite reads it. It fails with
    /// [`StoreError::Damaged`] if SQLite would drop several commits. An interrupted commit is invalid
    /// too, so [`Store::check_last_commit`] decides about the last one.
    pub fn check_hosted_wal(wal_file: impl Read) -> Result<(), StoreError> {
        let wal = Wal::from_reader(wal_file, || crate::open::PAGE_BYTES as usize)
            .map_err(StoreError::from_io(WAL_FILE_NAME))?;
        match wal.state {
            WalState::Damaged => Err(StoreError::Damaged(format!(
                "{WAL_FILE_NAME} has commits after an invalid frame"
            ))),
            WalState::Intact | WalState::InvalidLastCommit => Ok(()),
        }
    }

    /// Draws a new incarnation if the store lacks the commit that ended at `confirmed`, whose
    /// entries peers may have. The host keeps that cursor outside the database.
    pub fn check_last_commit(
        &mut self,
        confirmed: Cursor,
        rng: &mut SeededRng,
    ) -> Result<(), StoreError> {
        if confirmed.incarnation == self.incarnation
            && confirmed.position <= self.committed_position
        {
            return Ok(());
        }
        let file_identity = match self.pending_start.take() {
            Some(start) => start.file_identity,
            None => self.read_stored_identity()?.1,
        };
        let id = rng.next_u64();
        self.pending_start = Some(Start {
            id,
            incarnation: renew_lower_bits(self.incarnation, id),
            file_identity,
        });
        self.database.begin_transaction()?;
        match self.commit() {
            Ok(_) | Err(StoreError::DiskFull) => self.reload_state(),
            Err(error) => Err(error),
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
    /// [`Store::rebuild_hosted`]. A changed `file_identity` marks the store as a restored copy.
    /// `read_wal_header` returns the first 32 bytes of the WAL, which SQLite has open.
    pub fn open_hosted(
        file_identity: &[u8],
        read_wal_header: fn() -> Vec<u8>,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let mut database = Database::new(Connection::open(DATABASE_FILE_NAME)?, None);
        database.read_wal_header = Some(read_wal_header);
        let mut store = Self::initialize(
            database,
            crate::open::PAGE_BYTES,
            file_identity,
            rng.next_u64(),
        )?;
        // Opening has committed, which also synced whatever a killed host left in the WAL.
        store.blobs = BlobStore::new(DatabaseStorage::new(BLOB_DATABASE_NAME));
        store.is_hosted = true;
        Ok(store)
    }
}

/// Returns the content of a hosted store's key copy, if it is readable.
pub(crate) fn read_hosted_key_copy() -> Option<Vec<u8>> {
    let connection = Connection::open(KEY_COPY_DATABASE_NAME).ok()?;
    (connection.query_row("SELECT content FROM key_copy", [], |row| row.get(0))).ok()
}

/// Atomically replaces a hosted store's key copy with `content`, and overwrites the previous bytes.
pub(crate) fn write_hosted_key_copy(content: &[u8]) -> Result<(), StoreError> {
    let connection = Connection::open(KEY_COPY_DATABASE_NAME)?;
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
