//! Sparse files in an SQLite database of their own, for hosts without a file system.

use std::ops::Range;
use std::sync::Mutex;

use rusqlite::{Connection, OptionalExtension};
use shardfeed_core::BlobId;

use super::{BlobArea, BlobPath, BlobStorage, lock_mutex};
use crate::StoreError;

/// A commit does not flush, which would cost tens of milliseconds for every block of a file.
const SCHEMA: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA page_size = 16384;
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA secure_delete = ON;
    PRAGMA foreign_keys = ON;
    CREATE TABLE IF NOT EXISTS files (
        key INTEGER PRIMARY KEY,
        area INTEGER NOT NULL,
        blob_id BLOB NOT NULL,
        size INTEGER NOT NULL,
        UNIQUE (area, blob_id)
    );
    CREATE TABLE IF NOT EXISTS extents (
        file INTEGER NOT NULL REFERENCES files ON DELETE CASCADE,
        start INTEGER NOT NULL,
        bytes BLOB NOT NULL,
        UNIQUE (file, start)
    );
";
const DELETE_FILE: &str = "DELETE FROM files WHERE area = ? AND blob_id = ?";

/// Files in a database, which is opened on first use.
pub struct DatabaseStorage {
    path: String,
    connection: Mutex<Option<Connection>>,
}

impl DatabaseStorage {
    /// Uses the database at `path` in SQLite's default file system.
    pub fn new(path: &str) -> Self {
        Self {
            path: path.into(),
            connection: Mutex::new(None),
        }
    }

    /// Creates an empty storage in memory, for tests and simulation.
    pub fn in_memory() -> Self {
        Self::new(":memory:")
    }

    fn run_transaction<T>(
        &self,
        operation: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, StoreError> {
        let mut slot = lock_mutex(&self.connection);
        let connection = match &mut *slot {
            Some(connection) => connection,
            None => {
                let connection = Connection::open(&self.path)?;
                connection.execute_batch(SCHEMA)?;
                slot.insert(connection)
            }
        };
        let transaction = connection.transaction()?;
        let output = operation(&transaction)?;
        transaction.commit()?;
        Ok(output)
    }

    /// Makes every commit durable, and erases deleted bytes from the write-ahead log.
    fn flush_commits(&self) -> Result<(), StoreError> {
        if let Some(connection) = &*lock_mutex(&self.connection) {
            connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?;
        }
        Ok(())
    }
}

fn encode_path((area, blob_id): BlobPath) -> (u8, [u8; 32]) {
    (area as u8, blob_id.0)
}

impl BlobStorage for DatabaseStorage {
    fn read_range(&self, path: BlobPath, range: Range<u64>) -> Option<Vec<u8>> {
        let (area, blob_id) = encode_path(path);
        let length = range.end - range.start;
        let sql = "SELECT substr(bytes, ?3 - start + 1, ?4) FROM extents
                   WHERE file = (SELECT key FROM files WHERE area = ?1 AND blob_id = ?2) AND start <= ?3
                   ORDER BY start DESC LIMIT 1";
        let bytes: Option<Vec<u8>> = self
            .run_transaction(|connection| {
                let parameters = (area, blob_id, range.start, length);
                connection
                    .prepare_cached(sql)?
                    .query_row(parameters, |row| row.get(0))
                    .optional()
            })
            .ok()?;
        bytes.filter(|bytes| bytes.len() as u64 == length)
    }

    fn write_range(&self, path: BlobPath, offset: u64, bytes: &[u8]) -> Result<u64, StoreError> {
        let (area, blob_id) = encode_path(path);
        self.run_transaction(|connection| {
            let sql = "INSERT INTO files (area, blob_id, size) VALUES (?1, ?2, ?4) ON CONFLICT DO UPDATE
                       SET size = size + ?4
                           - ifnull((SELECT length(bytes) FROM extents WHERE file = key AND start = ?3), 0)
                       RETURNING key, size";
            let parameters = (area, blob_id, offset, bytes.len());
            let (key, size): (i64, u64) =
                connection.prepare_cached(sql)?.query_row(parameters, |row| row.try_into())?;
            let mut statement = connection.prepare_cached("REPLACE INTO extents VALUES (?, ?, ?)")?;
            statement.execute((key, offset, bytes)).map(|_| size)
        })
    }

    fn persist_file(&self, source: BlobPath, destination: BlobPath) -> Result<(), StoreError> {
        let (source, destination) = (encode_path(source), encode_path(destination));
        self.run_transaction(|connection| {
            connection.execute(DELETE_FILE, destination)?;
            let sql = "UPDATE files SET area = ?, blob_id = ? WHERE area = ? AND blob_id = ? RETURNING key";
            let parameters = (destination.0, destination.1, source.0, source.1);
            connection.query_row(sql, parameters, |_| Ok(()))
        })?;
        self.flush_commits()
    }

    fn remove_file(&self, path: BlobPath) -> Result<(), StoreError> {
        self.run_transaction(|connection| {
            connection.execute(DELETE_FILE, encode_path(path)).map(drop)
        })?;
        self.flush_commits()
    }

    fn list_files(&self, area: BlobArea) -> Result<Vec<(BlobId, u64)>, StoreError> {
        if self.path == ":memory:" && lock_mutex(&self.connection).is_none() {
            return Ok(Vec::new());
        }
        self.run_transaction(|connection| {
            let sql = "SELECT blob_id, size FROM files WHERE area = ? ORDER BY key";
            let mut statement = connection.prepare(sql)?;
            statement
                .query_map([area as u8], |row| Ok((BlobId(row.get(0)?), row.get(1)?)))?
                .collect()
        })
    }
}
