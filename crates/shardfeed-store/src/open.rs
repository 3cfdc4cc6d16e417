//! Opening, locking and configuring a store.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use rand::Rng;
use rusqlite::Connection;
use shardfeed_core::SeededRng;

use crate::directory::{
    LockedDirectory, is_same_inode, open_private_file, read_file_identity, sync_directory,
};
use crate::recovery::ValueBackupState;
use crate::starts::Start;
use crate::wal::check_wal;
use crate::{DATABASE_FILE_NAME, Store, StoreError, database::Database};

/// A store up to this size is checked in full when it is opened.
pub(crate) const CHECKED_ON_OPEN_BYTES_MAX: u64 = 8 << 20;
pub(crate) const SCHEMA: &str = concat!(
    include_str!("schema.sql"),
    include_str!("indexes.sql"),
    include_str!("additions.sql")
);
pub(crate) const SCHEMA_VERSION: u32 = 5;
/// The page size of a new database. A live entry changes seven pages, and each is written whole.
pub(crate) const PAGE_BYTES: u64 = 2048;
/// A relay commits many entries at once, for which larger pages take fewer system calls.
pub(crate) const RELAY_PAGE_BYTES: u64 = 4096;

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
            None,
            rng,
        )
    }

    /// Like [`Store::open`], but lays out a new database for a relay's large imports.
    pub fn open_for_relay(directory: &Path, rng: &mut SeededRng) -> Result<Self, StoreError> {
        Self::open_or_rebuild(
            Arc::new(LockedDirectory::acquire(directory)?),
            RELAY_PAGE_BYTES,
            None,
            rng,
        )
    }

    pub(crate) fn open_database_file(
        directory: &Path,
        page_bytes: u64,
        new_incarnation: u64,
    ) -> Result<Self, StoreError> {
        check_wal(directory)?;
        let path = directory.join(DATABASE_FILE_NAME);
        let is_new = !path.exists();
        check_write_version(&path)?;
        let file_identity = read_file_identity(open_private_file(&path)?, directory)
            .map_err(StoreError::from_io(&path))?;
        if is_new {
            sync_directory(directory)?;
            // Best effort: the parent may be unreadable, and then `directory` existed before.
            sync_directory(&directory.join("..")).ok();
        }
        let database = Database::new(Connection::open(&path)?, Some(directory.into()));
        Self::initialize(database, page_bytes, &file_identity, new_incarnation)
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
        Ok(self.database.count_used_pages()? * self.page_bytes)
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
            .map_or(0, i32::cast_unsigned);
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
        store.reload_state()?;
        let (incarnation, stored_identity) = store.read_stored_identity()?;
        // Peers may have the entries of those commits, so the store counts as restored.
        let has_lost_commits = store.has_lost_commits(incarnation)?;
        if has_lost_commits {
            tracing::warn!(
                "the store lacks confirmed commits: its write-ahead log was truncated or deleted, or its files were restored"
            );
        }
        store.pending_start = Some(Start {
            id: new_incarnation,
            incarnation: match stored_identity == file_identity && !has_lost_commits {
                true => incarnation,
                false if is_same_inode(&stored_identity, file_identity) => {
                    renew_lower_bits(incarnation, new_incarnation)
                }
                false => new_incarnation,
            },
            file_identity: file_identity.into(),
        });
        store.database.begin_transaction()?;
        match store.commit() {
            Err(StoreError::DiskFull) if version != 0 => {}
            result => _ = result?,
        }
        store.reload_state()?;
        Ok(store)
    }

    /// Returns the incarnation and the file identity of the last start.
    pub(crate) fn read_stored_identity(&self) -> Result<(u64, Vec<u8>), StoreError> {
        let identity = self.database.query_row(
            "SELECT incarnation, file_identity FROM metadata",
            [],
            |row| Ok((row.get::<_, i64>(0)?.cast_unsigned(), row.get(1)?)),
        )?;
        Ok(identity.unwrap_or_default())
    }

    pub(crate) fn from_database(database: Database) -> Self {
        Self {
            database,
            directory: None,
            incarnation: 0,
            new_topics: Default::default(),
            wall_clock: Default::default(),
            is_disk_full: false,
            is_file_refused: false,
            full_disk_free_bytes: None,
            damaged_entries: None,
            is_salvaging: false,
            redaction: Default::default(),
            pending_start: None,
            savepoint_row_count: 0,
            is_hosted: false,
            value_backup: ValueBackupState::Stale,
            commit_recorder: Default::default(),
            needs_checkpoint: false,
            checkpoint_page_count: 0,
            page_bytes: PAGE_BYTES,
            needs_maintenance: true,
            blobs: crate::BlobStore::new(crate::DatabaseStorage::in_memory()),
            shrunk_logs: Default::default(),
            erased_entries: Vec::new(),
            link_id_salt: None,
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
            handled_change_count: 0,
            shown_entries: Default::default(),
            topics: Default::default(),
            topic_revisions: Default::default(),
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

/// Returns the next incarnation of the same file; see [`Store::is_same_file`].
pub(crate) fn renew_lower_bits(incarnation: u64, random_bits: u64) -> u64 {
    incarnation >> 32 << 32 | u64::from(random_bits as u32)
}

/// SQLite opens a database read-only if the write version in its header is above 2.
fn check_write_version(path: &Path) -> Result<(), StoreError> {
    let mut header = [0; 19];
    match (
        File::open(path).and_then(|mut file| file.read_exact(&mut header)),
        header,
    ) {
        (Ok(()), [.., version @ 3..=u8::MAX]) => Err(StoreError::Damaged(format!(
            "{DATABASE_FILE_NAME} has the write version {version}"
        ))),
        _ => Ok(()),
    }
}

pub(crate) fn read_page_size(connection: &Connection) -> Result<u64, StoreError> {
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
