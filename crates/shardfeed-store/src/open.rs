//! Opening, locking and configuring a store.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rand::Rng;
use rusqlite::{Connection, backup::Backup};
use shardfeed_core::SeededRng;

use crate::{Store, StoreError, database::Database};

/// The name of the database file in the data directory.
pub const DATABASE_FILE_NAME: &str = "store.sqlite";
const LOCK_FILE_NAME: &str = "store.lock";
const SCHEMA_VERSION: u32 = 1;
/// The default page size of SQLite.
const PAGE_BYTES: u64 = 4096;

/// Exclusive locking keeps the WAL index on the heap, which saves a file descriptor and the lock
/// calls of each transaction.
const PRAGMAS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA auto_vacuum = INCREMENTAL;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA journal_size_limit = 4194304;
    PRAGMA cache_size = -2048;
    PRAGMA secure_delete = ON;
    PRAGMA temp_store = MEMORY;
";

/// A data directory that no other store can open.
pub(crate) struct LockedDirectory {
    pub(crate) path: PathBuf,
    _lock: File,
}

impl LockedDirectory {
    pub(crate) fn acquire(path: &Path) -> Result<Self, StoreError> {
        fs::create_dir_all(path).map_err(StoreError::from_io(path))?;
        let lock = open_private_file(&path.join(LOCK_FILE_NAME))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self {
                path: path.into(),
                _lock: lock,
            }),
            Err(TryLockError::WouldBlock) => Err(StoreError::Locked(path.into())),
            Err(TryLockError::Error(error)) => Err(StoreError::from_io(path)(error)),
        }
    }
}

impl Store {
    /// Opens or creates the store in `directory` and locks it. `rng` supplies a new incarnation if
    /// the database is new, or is a copy of the file that was last opened.
    pub fn open(directory: &Path, rng: &mut SeededRng) -> Result<Self, StoreError> {
        let locked_directory = LockedDirectory::acquire(directory)?;
        let mut store = Self::open_database_file(directory, rng)?;
        store.directory = Some(locked_directory);
        Ok(store)
    }

    pub(crate) fn open_database_file(
        directory: &Path,
        rng: &mut SeededRng,
    ) -> Result<Self, StoreError> {
        let path = directory.join(DATABASE_FILE_NAME);
        let is_new = !path.exists();
        let file_identity =
            read_file_identity(open_private_file(&path)?).map_err(StoreError::from_io(&path))?;
        if is_new {
            sync_directory(directory)?;
            // Best effort: the parent may be unreadable, and then `directory` existed before.
            sync_directory(&directory.join("..")).ok();
        }
        Self::initialize(Connection::open(&path)?, &file_identity, rng.next_u64())
    }

    /// Creates an empty store in memory, for tests and simulation.
    pub fn open_in_memory(rng: &mut SeededRng) -> Result<Self, StoreError> {
        Self::initialize(Connection::open_in_memory()?, &[], rng.next_u64())
    }

    /// Copies a store that has no uncommitted writes into memory. The copy has the same
    /// incarnation, like an undetectable rollback; see [`Store::renew_incarnation`].
    pub fn copy_to_memory(&self) -> Result<Self, StoreError> {
        let mut connection = Connection::open_in_memory()?;
        self.copy_database(&mut connection)?;
        Self::initialize(connection, &[], self.incarnation)
    }

    pub(crate) fn copy_database(&self, destination: &mut Connection) -> Result<(), StoreError> {
        match Backup::new(&self.database.connection, destination)?.step(-1)? {
            rusqlite::backup::StepResult::Done => Ok(()),
            _ => Err(StoreError::UncommittedWrites),
        }
    }

    /// Draws a new incarnation, which invalidates the cursors that peers hold.
    pub fn renew_incarnation(&mut self, rng: &mut SeededRng) -> Result<(), StoreError> {
        self.incarnation = rng.next_u64();
        self.database.execute(
            "UPDATE metadata SET incarnation = ?",
            [self.incarnation.cast_signed()],
        )?;
        Ok(())
    }

    /// Returns the data directory, or `None` for a store in memory.
    pub fn get_directory(&self) -> Option<&Path> {
        self.directory
            .as_ref()
            .map(|directory| directory.path.as_path())
    }

    /// Sets the page cache size. The default is 2 MiB.
    pub fn set_cache_size(&mut self, size_bytes: u64) -> Result<(), StoreError> {
        let size_kib = (size_bytes / 1024).cast_signed();
        Ok(self
            .database
            .connection
            .pragma_update(None::<&str>, "cache_size", -size_kib)?)
    }

    /// Disables fsync and the WAL until the store is reopened, for loading data that can be
    /// generated again. A crash in this mode can damage the database.
    pub fn enable_bulk_load(&mut self) -> Result<(), StoreError> {
        let pragmas = "PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;";
        self.database.connection.execute_batch(pragmas)?;
        self.set_cache_size(64 << 20)
    }

    /// Makes writes that grow the database past `size_bytes` fail with [`StoreError::DiskFull`].
    /// `Some(0)` simulates a disk that is full now.
    pub fn set_size_limit(&mut self, size_bytes: Option<u64>) -> Result<(), StoreError> {
        let page_count =
            (size_bytes.unwrap_or(u64::MAX) / PAGE_BYTES).clamp(1, u64::from(u32::MAX - 1));
        Ok(self
            .database
            .connection
            .pragma_update(None::<&str>, "max_page_count", page_count)?)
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
        Ok(page_count * PAGE_BYTES)
    }

    fn initialize(
        connection: Connection,
        file_identity: &[u8],
        new_incarnation: u64,
    ) -> Result<Self, StoreError> {
        connection.execute_batch(PRAGMAS)?;
        let database = Database::new(connection);
        let identity = (new_incarnation.cast_signed(), file_identity);
        match database
            .query_value("PRAGMA user_version", [])?
            .unwrap_or(0)
        {
            0 => {
                let schema = include_str!("schema.sql");
                database.connection.execute_batch(&format!(
                    "BEGIN; {schema} PRAGMA user_version = {SCHEMA_VERSION};"
                ))?;
                database.execute(
                    "INSERT INTO metadata (incarnation, file_identity) VALUES (?, ?)",
                    identity,
                )?;
            }
            SCHEMA_VERSION => {}
            actual => {
                return Err(StoreError::UnsupportedVersion {
                    actual,
                    supported: SCHEMA_VERSION,
                });
            }
        }
        // A killed process may have left a commit in the WAL that was never synced. Changing
        // open_count forces an fsync before any of that commit can be read and sent.
        database.execute(
            "UPDATE metadata SET open_count = open_count + 1, file_identity = ?2,
                 incarnation = iif(file_identity = ?2, incarnation, ?1)",
            identity,
        )?;
        database.commit()?;
        let mut store = Self {
            database,
            directory: None,
            incarnation: 0,
            wall_clock_ms: 0,
            is_disk_full: false,
            needs_checkpoint: false,
            new_forks: Vec::new(),
            policy: Default::default(),
            owner: None,
            counters: Default::default(),
            changes: Vec::new(),
            reviewed_change_count: 0,
            topics: Default::default(),
            pending_usage: Default::default(),
            peer_states: Default::default(),
            root_states: Default::default(),
        };
        store.reload_state()?;
        Ok(store)
    }
}

/// Opens or creates a file that only its owner can read. SQLite gives the WAL the same mode.
pub(crate) fn open_private_file(path: &Path) -> Result<File, StoreError> {
    let mut options = File::options();
    options.create(true).truncate(false).write(true);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.open(path).map_err(StoreError::from_io(path))
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), StoreError> {
    if cfg!(unix) {
        File::open(path)
            .and_then(|directory| directory.sync_all())
            .map_err(StoreError::from_io(path))?;
    }
    Ok(())
}

/// Returns the file's creation time and inode number, which a copy does not preserve.
fn read_file_identity(file: File) -> io::Result<Vec<u8>> {
    let metadata = file.metadata()?;
    let creation_time = metadata
        .created()
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let mut identity = Vec::new();
    identity.extend(creation_time.unwrap_or_default().as_nanos().to_le_bytes());
    #[cfg(unix)]
    identity.extend(std::os::unix::fs::MetadataExt::ino(&metadata).to_le_bytes());
    Ok(identity)
}
