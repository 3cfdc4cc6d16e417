//! Sparse files in an SQLite database of their own, for hosts without a file system.

mod reserve;
mod salvage;

use std::ops::Range;
use std::sync::Mutex;

use rusqlite::{Connection, OptionalExtension};
use shardfeed_core::BlobId;
use shardfeed_core::blob::BLOCK_BYTES;

use self::reserve::Reserve;
use super::{BlobArea, BlobPath, BlobStorage, lock_mutex};
use crate::StoreError;

const IN_MEMORY_PATH: &str = ":memory:";
const PAGE_BYTES: usize = 16384;
/// The most by which one checkpoint extends the database file.
const CHECKPOINT_INTERVAL_BYTES: usize = 2 << 20;
/// The number of extents that one transaction deletes. As many move through the WAL into the gap.
const SLICE_EXTENT_COUNT: usize = (1 << 20) / BLOCK_BYTES;
/// The `area` of a removed file whose extents are still to be deleted.
const REMOVED_AREA: u8 = u8::MAX;

/// A commit does not flush, which would cost tens of milliseconds for every block of a file.
/// `auto_vacuum` overwrites or truncates every freed page, so `secure_delete` need not.
const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA wal_autocheckpoint = 0;
    PRAGMA synchronous = NORMAL;
    PRAGMA secure_delete = FAST;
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

/// Files in a database, which is opened on first use.
pub struct DatabaseStorage {
    path: String,
    database: Mutex<Option<FileDatabase>>,
}

struct FileDatabase {
    connection: Connection,
    reserve: Reserve,
    /// The bytes written since the last checkpoint.
    wal_bytes: usize,
    may_have_removed_files: bool,
}

impl DatabaseStorage {
    /// Uses the database at `path` in SQLite's default file system.
    pub fn new(path: &str) -> Self {
        Self {
            path: path.into(),
            database: Mutex::new(None),
        }
    }

    /// Creates an empty storage in memory, for tests and simulation.
    pub fn in_memory() -> Self {
        Self::new(IN_MEMORY_PATH)
    }

    /// Runs `operation`, and once more after a rebuild if it finds the database damaged.
    fn access_database<T>(
        &self,
        operation: impl Fn(&mut FileDatabase) -> rusqlite::Result<T>,
    ) -> Result<T, StoreError> {
        let mut slot = lock_mutex(&self.database);
        let run_operation = |slot: &mut Option<FileDatabase>| {
            let database = match slot {
                Some(database) => database,
                None => {
                    salvage::restore_files(&self.path)?;
                    slot.insert(FileDatabase::open(&self.path)?)
                }
            };
            Ok(operation(database)?)
        };
        match run_operation(&mut slot) {
            Err(StoreError::Damaged(reason)) if self.path != IN_MEMORY_PATH => {
                tracing::error!(reason, "the database of files is damaged; rebuilding it");
                *slot = None;
                salvage::save_files(&self.path)?;
                run_operation(&mut slot)
            }
            result => result,
        }
    }

    fn run_query<T>(
        &self,
        query: impl Fn(&Connection) -> rusqlite::Result<T>,
    ) -> Result<T, StoreError> {
        self.access_database(|database| query(&database.connection))
    }
}

impl FileDatabase {
    /// Succeeds on a full disk if the database at `path` exists.
    fn open(path: &str) -> rusqlite::Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
        // The pragma `auto_vacuum` writes.
        if connection.query_row("PRAGMA page_count", [], |row| row.get::<_, u64>(0))? == 0 {
            connection.execute_batch(&format!(
                "PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = FULL"
            ))?;
        }
        connection.execute_batch(SCHEMA)?;
        let mut database = Self {
            connection,
            reserve: Reserve::new((path != IN_MEMORY_PATH).then(|| format!("{path}.reserve"))),
            wal_bytes: CHECKPOINT_INTERVAL_BYTES,
            may_have_removed_files: true,
        };
        database.free_removed_files();
        Ok(database)
    }

    fn run_transaction<T>(
        &mut self,
        operation: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        let transaction = self.connection.transaction()?;
        let output = operation(&transaction)?;
        transaction.commit()?;
        Ok(output)
    }

    /// Like [`Self::run_transaction`], but repeats a failed `operation` with the reserved space.
    fn run_with_reserve<T>(
        &mut self,
        operation: impl Fn(&Connection) -> rusqlite::Result<T>,
    ) -> rusqlite::Result<T> {
        self.run_transaction(&operation).or_else(|_| {
            self.reserve.release_space()?;
            drop(self.truncate_wal());
            self.run_transaction(&operation)
        })
    }

    /// Changes the paths of files. The commit makes `operation` and all earlier writes durable.
    fn rename_files(
        &mut self,
        operation: impl Fn(&Connection) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        self.connection.execute_batch("PRAGMA synchronous = FULL")?;
        let result = self.run_with_reserve(operation);
        drop(self.connection.execute_batch("PRAGMA synchronous = NORMAL"));
        self.may_have_removed_files = true;
        self.free_removed_files();
        result
    }

    /// After a failure, the next write or start continues.
    fn free_removed_files(&mut self) {
        if self.may_have_removed_files {
            match self.delete_removed_extents() {
                Ok(()) => self.may_have_removed_files = false,
                Err(error) => tracing::warn!(%error, "cannot free the space of removed files"),
            }
            drop(self.reserve.allocate_space());
        }
    }

    /// Deletes the newest extents first: those at the end of the database need no pages to move.
    fn delete_removed_extents(&mut self) -> rusqlite::Result<()> {
        let delete_slice = |connection: &Connection| {
            let sql = "DELETE FROM extents WHERE rowid IN (
                           SELECT rowid FROM extents WHERE file = (SELECT max(key) FROM files WHERE area = ?)
                           ORDER BY start DESC LIMIT ?)";
            let extent_count = connection.execute(sql, (REMOVED_AREA, SLICE_EXTENT_COUNT))?;
            let sql = "DELETE FROM files WHERE area = ? AND NOT EXISTS (SELECT 1 FROM extents WHERE file = key)";
            Ok(extent_count + connection.execute(sql, [REMOVED_AREA])?)
        };
        while self.run_with_reserve(delete_slice)? > 0 {
            // The database may fit only after further slices.
            drop(self.truncate_wal());
        }
        self.truncate_wal()
    }

    /// Moves all commits into the database file, which erases deleted bytes from the WAL.
    fn truncate_wal(&mut self) -> rusqlite::Result<()> {
        (self.connection).query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))?;
        self.wal_bytes = 0;
        Ok(())
    }

    /// Fails unless a file could still be removed after a write of `byte_count` bytes.
    fn prepare_write(&mut self, byte_count: usize) -> rusqlite::Result<()> {
        self.free_removed_files();
        self.reserve.allocate_space()?;
        if self.wal_bytes >= CHECKPOINT_INTERVAL_BYTES {
            self.truncate_wal()?;
        }
        self.wal_bytes += byte_count.max(PAGE_BYTES);
        Ok(())
    }
}

fn mark_removed(connection: &Connection, path: BlobPath) -> rusqlite::Result<()> {
    let (area, blob_id) = encode_path(path);
    let sql = "UPDATE files SET area = ?, blob_id = key WHERE area = ? AND blob_id = ?";
    connection
        .execute(sql, (REMOVED_AREA, area, blob_id))
        .map(drop)
}

fn encode_path((area, blob_id): BlobPath) -> (u8, [u8; 32]) {
    (area as u8, blob_id.0)
}

impl DatabaseStorage {
    /// Returns `None` if no extent holds all of `range`.
    fn read_extent(
        &self,
        path: BlobPath,
        range: Range<u64>,
    ) -> Result<Option<Vec<u8>>, StoreError> {
        let (area, blob_id) = encode_path(path);
        let length = range.end - range.start;
        let sql = "SELECT substr(bytes, ?3 - start + 1, ?4) FROM extents
                   WHERE file = (SELECT key FROM files WHERE area = ?1 AND blob_id = ?2) AND start <= ?3
                   ORDER BY start DESC LIMIT 1";
        let bytes: Option<Vec<u8>> = self.run_query(|connection| {
            let parameters = (area, blob_id, range.start, length);
            connection
                .prepare_cached(sql)?
                .query_row(parameters, |row| row.get(0))
                .optional()
        })?;
        Ok(bytes.filter(|bytes| bytes.len() as u64 == length))
    }
}

impl BlobStorage for DatabaseStorage {
    fn read_range(&self, path: BlobPath, range: Range<u64>) -> Option<Vec<u8>> {
        self.read_extent(path, range).ok()?
    }

    fn is_range_missing(&self, path: BlobPath, range: Range<u64>) -> bool {
        matches!(self.read_extent(path, range), Ok(None))
    }

    fn write_range(&self, path: BlobPath, offset: u64, bytes: &[u8]) -> Result<u64, StoreError> {
        let (area, blob_id) = encode_path(path);
        let write_extent = |connection: &Connection| {
            let sql = "INSERT INTO files (area, blob_id, size) VALUES (?1, ?2, ?4) ON CONFLICT DO UPDATE
                       SET size = size + ?4
                           - ifnull((SELECT length(bytes) FROM extents WHERE file = key AND start = ?3), 0)
                       RETURNING key, size";
            let parameters = (area, blob_id, offset, bytes.len());
            let (key, size): (i64, u64) = connection
                .prepare_cached(sql)?
                .query_row(parameters, |row| row.try_into())?;
            let mut statement =
                connection.prepare_cached("REPLACE INTO extents VALUES (?, ?, ?)")?;
            statement.execute((key, offset, bytes)).map(|_| size)
        };
        self.access_database(|database| {
            database.prepare_write(bytes.len())?;
            database.run_transaction(write_extent)
        })
    }

    fn persist_file(&self, source: BlobPath, destination: BlobPath) -> Result<(), StoreError> {
        let replace_file = |connection: &Connection| {
            mark_removed(connection, destination)?;
            let (source, destination) = (encode_path(source), encode_path(destination));
            let sql = "UPDATE files SET area = ?, blob_id = ? WHERE area = ? AND blob_id = ? RETURNING key";
            let parameters = (destination.0, destination.1, source.0, source.1);
            connection.query_row(sql, parameters, |_| Ok(()))
        };
        self.access_database(|database| database.rename_files(replace_file))
    }

    fn remove_file(&self, path: BlobPath) -> Result<(), StoreError> {
        self.access_database(|database| {
            database.rename_files(|connection| mark_removed(connection, path))
        })
    }

    fn release_reserve(&self) {
        if let Err(error) = self.access_database(|database| database.reserve.release_space()) {
            tracing::warn!(%error, "cannot release the reserve");
        }
    }

    fn list_files(&self, area: BlobArea) -> Result<Vec<(BlobId, u64)>, StoreError> {
        if self.path == IN_MEMORY_PATH && lock_mutex(&self.database).is_none() {
            return Ok(Vec::new());
        }
        self.run_query(|connection| {
            let sql = "SELECT blob_id, size FROM files WHERE area = ? ORDER BY key";
            let mut statement = connection.prepare(sql)?;
            statement
                .query_map([area as u8], |row| Ok((BlobId(row.get(0)?), row.get(1)?)))?
                .collect()
        })
    }
}
