//! Opening, locking and configuring a store.

use std::path::Path;
use std::sync::Arc;

use rand::Rng;
use rusqlite::Connection;
use shardfeed_core::SeededRng;

use crate::directory::{
    LockedDirectory, WAL_FILE_NAME, is_same_inode, open_private_file, read_file_identity,
    sync_directory,
};
use crate::recovery::{DAMAGED_DIRECTORY_NAME, KeyCopyState};
use crate::{DATABASE_FILE_NAME, Store, StoreError, database::Database};

/// A store up to this size is checked in full when it is opened.
pub(crate) const CHECKED_ON_OPEN_BYTES_MAX: u64 = 8 << 20;
pub(crate) const SCHEMA: &str = concat!(
    include_str!("schema.sql"),
    include_str!("indexes.sql"),
    include_str!("additions.sql")
);
pub(crate) const SCHEMA_VERSION: u32 = 4;
/// The page size of a new database. A live entry changes seven pages, and each is written whole.
pub(crate) const PAGE_BYTES: u64 = 2048;
/// A relay commits many entries at once, for which larger pages take fewer system calls.
const RELAY_PAGE_BYTES: u64 = 4096;

const PRAGMAS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA cache_size = -2048;
    PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY;
";

impl Store {
    /// Opens or creates the store in `directory` and locks it. `rng` supplies a new incarnation if
    /// the database is new, or is a copy of the file that was last opened.
    ///
    /// A damaged database is moved to the subdirectory `damaged-N` and rebuilt.
    pub fn open(directory: &Path, rng: &mut SeededRng) -> Result<Self, StoreError> {
        Self::open_or_rebuild(
            Arc::new(LockedDirectory::acquire(directory)?),
            PAGE_BYTES,
            rng,
        )
    }

    /// Like [`Store::open`], but lays out a new database for a relay's large imports.
    pub fn open_for_relay(directory: &Path, rng: &mut SeededRng) -> Result<Self, StoreError> {
        Self::open_or_rebuild(
            Arc::new(LockedDirectory::acquire(directory)?),
            RELAY_PAGE_BYTES,
            rng,
        )
    }

    pub(crate) fn open_database_file(
        directory: &Path,
        page_bytes: u64,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let path = directory.join(DATABASE_FILE_NAME);
        let is_new = !path.exists();
        let file_identity = read_file_identity(open_private_file(&path)?, directory)
            .map_err(StoreError::from_io(&path))?;
        if is_new {
            sync_directory(directory)?;
            // Best effort: the parent may be unreadable, and then `directory` existed before.
            sync_directory(&directory.join("..")).ok();
        }
        // A killed process may have left a commit in the WAL that was never synced. It must be
        // durable before it is read and sent.
        let wal_path = directory.join(WAL_FILE_NAME);
        if wal_path.exists() {
            open_private_file(&wal_path)?
                .sync_all()
                .map_err(StoreError::from_io(wal_path))?;
            sync_directory(directory)?;
        }
        let database = Database::new(
            Connection::open(&path)?,
            Some(directory.join(DAMAGED_DIRECTORY_NAME)),
        );
        Self::initialize(database, page_bytes, &file_identity, rng.next_u64())
    }

    /// Creates an empty store in memory, for tests and simulation.
    pub fn open_in_memory(rng: &mut SeededRng) -> Result<Self, StoreError> {
        Self::initialize(
            Database::new(Connection::open_in_memory()?, None),
            PAGE_BYTES,
            &[],
            rng.next_u64(),
        )
    }

    /// Whether the earlier `incarnation` belongs to this database file and not to a copy of it. A
    /// restore in place or a change of the files' owner renews only the lower 32 bits.
    pub fn is_same_file(&self, incarnation: u64) -> bool {
        self.incarnation >> 32 == incarnation >> 32
    }

    /// Returns the data directory, or `None` for a store in memory.
    pub fn get_directory(&self) -> Option<&Path> {
        self.directory
            .as_ref()
            .map(|directory| directory.path.as_path())
    }

    /// Sets the page cache size. The default is 2 MiB. The WAL grows to half this size, but to at
    /// least 4 MiB, before a checkpoint, which writes a page once however often it changed.
    pub fn set_cache_size(&mut self, size_bytes: u64) -> Result<(), StoreError> {
        let size_kib = (size_bytes / 1024).cast_signed();
        self.database
            .connection
            .pragma_update(None::<&str>, "cache_size", -size_kib)?;
        self.set_wal_size(size_bytes / 2)
    }

    /// Returns the size of the database pages that are in use.
    pub fn get_used_bytes(&self) -> Result<u64, StoreError> {
        let read_count = |sql| {
            self.database
                .query_value::<u64>(sql, [])
                .map(Option::unwrap_or_default)
        };
        let page_count =
            read_count("PRAGMA page_count")?.saturating_sub(read_count("PRAGMA freelist_count")?);
        Ok(page_count * self.page_bytes)
    }

    pub(crate) fn initialize(
        database: Database,
        page_bytes: u64,
        file_identity: &[u8],
        new_incarnation: u64,
    ) -> Result<Self, StoreError> {
        let mut store = Self::from_database(database);
        configure_connection(&store.database, page_bytes)?;
        store.page_bytes = read_page_size(&store.database.connection)?;
        store.set_wal_size(0)?;
        store.migrate_schema()?;
        let identity = (new_incarnation.cast_signed(), file_identity);
        let version = store
            .database
            .query_value("PRAGMA user_version", [])?
            .unwrap_or(0);
        match version {
            0 => {
                let database = &store.database;
                database.connection.execute_batch(&format!(
                    "BEGIN; {SCHEMA} PRAGMA user_version = {SCHEMA_VERSION};"
                ))?;
                database.execute(
                    "INSERT INTO metadata (incarnation, file_identity) VALUES (?, ?)",
                    identity,
                )?;
            }
            SCHEMA_VERSION => {
                store.check_schema()?;
                store.check_position()?;
                store.check_values()?;
                if store.get_used_bytes()? <= CHECKED_ON_OPEN_BYTES_MAX {
                    store.reload_state()?;
                    store.check_integrity()?;
                }
            }
            actual => {
                return Err(StoreError::UnsupportedVersion {
                    actual,
                    supported: SCHEMA_VERSION,
                });
            }
        }
        let database = &store.database;
        let (incarnation, stored_identity): (i64, Vec<u8>) = database
            .query_row(
                "SELECT incarnation, file_identity FROM metadata",
                [],
                |row| Ok(row.try_into()?),
            )?
            .unwrap_or_default();
        let is_same_file = stored_identity == file_identity;
        let renewed_bits = match is_same_file {
            true => 0,
            false if is_same_inode(&stored_identity, file_identity) => u32::MAX.into(),
            false => -1,
        };
        // Changing open_count tests whether the disk is full.
        database.execute(
            "UPDATE metadata SET open_count = open_count + 1, incarnation = ?, file_identity = ?",
            (
                incarnation & !renewed_bits | identity.0 & renewed_bits,
                file_identity,
            ),
        )?;
        match database.commit() {
            Err(StoreError::DiskFull) if is_same_file && version != 0 => {
                database.rollback()?;
                store.is_disk_full = true;
            }
            result => result?,
        }
        store.reload_state()?;
        Ok(store)
    }

    pub(crate) fn from_database(database: Database) -> Self {
        Self {
            database,
            directory: None,
            incarnation: 0,
            new_topics: Default::default(),
            wall_clock: Default::default(),
            is_disk_full: false,
            is_salvage_source: false,
            key_copy: KeyCopyState::Stale,
            needs_checkpoint: false,
            checkpoint_page_count: 0,
            page_bytes: PAGE_BYTES,
            needs_maintenance: true,
            blobs: crate::BlobStore::new(crate::DatabaseStorage::in_memory()),
            shrunk_logs: Default::default(),
            uncommitted_authors: Default::default(),
            may_have_excerpts: false,
            excerpt_topics: Default::default(),
            committed_position: 0,
            new_forks: Vec::new(),
            policy: Default::default(),
            budget: Default::default(),
            owner: None,
            counters: Default::default(),
            changes: Vec::new(),
            reviewed_change_count: 0,
            topics: Default::default(),
            last_insertion: None,
            topic_without_pending_tombstones: None,
            pending_usage: Default::default(),
            peer_states: Default::default(),
            root_states: Default::default(),
            mirrored_groups: Default::default(),
            epoch_keys: Default::default(),
        }
    }
}

fn read_page_size(connection: &Connection) -> Result<u64, StoreError> {
    Ok(connection.query_row("PRAGMA page_size", [], |row| row.get(0))?)
}

fn configure_connection(database: &Database, page_bytes: u64) -> Result<(), StoreError> {
    // Exclusive locking keeps the WAL index on the heap, which saves a file descriptor and the
    // lock calls of each transaction.
    database
        .connection
        .execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    // This pragma writes, and an existing database must be checked first.
    if database.query_value("PRAGMA page_count", [])? == Some(0) {
        database.connection.execute_batch(&format!(
            "PRAGMA page_size = {page_bytes}; PRAGMA auto_vacuum = INCREMENTAL"
        ))?;
    }
    // Otherwise SQLite compiles some cached statements again whenever a parameter is bound.
    database.connection.set_db_config(
        rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG,
        true,
    )?;
    Ok(database.connection.execute_batch(PRAGMAS)?)
}
