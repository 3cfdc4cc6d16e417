//! Fault injection, bulk loading and unverified writes, for tests, benchmarks and the lab.

use rand::Rng;
use rusqlite::{Connection, backup::Backup};
use shardfeed_core::SeededRng;
use shardfeed_core::replica::Origin;

use crate::database::Database;
pub use crate::log_row::NewLog;
use crate::{EntryRow, LogRow, Store, StoreError};

/// SQLite's default and greatest `max_page_count`.
const MAX_PAGE_COUNT: u32 = u32::MAX - 1;

/// Writes rows without the verification that every other insertion requires.
pub trait UnverifiedWrites {
    /// Inserts a row. The topic must have no row with this log id.
    fn insert_log(&mut self, new_log: NewLog<'_>, origin: Origin) -> Result<LogRow, StoreError>;

    /// Inserts `entries` and moves the head of `log` to the last one.
    fn append_entries(
        &mut self,
        log: &mut LogRow,
        entries: &[EntryRow<impl AsRef<[u8]>>],
        origin: Origin,
    ) -> Result<(), StoreError>;

    /// Replaces the payload at `sequence` with `remainder`, and returns whether there was one.
    fn erase_payload(
        &mut self,
        log: &LogRow,
        sequence: u64,
        remainder: &[u8],
    ) -> Result<bool, StoreError>;

    /// Sets [`LogRow::fork_sequence`].
    fn set_fork_sequence(
        &mut self,
        log: &mut LogRow,
        fork_sequence: Option<u64>,
    ) -> Result<(), StoreError>;
}

impl UnverifiedWrites for Store {
    fn insert_log(&mut self, new_log: NewLog<'_>, origin: Origin) -> Result<LogRow, StoreError> {
        Store::insert_log(self, new_log, origin)
    }

    fn append_entries(
        &mut self,
        log: &mut LogRow,
        entries: &[EntryRow<impl AsRef<[u8]>>],
        origin: Origin,
    ) -> Result<(), StoreError> {
        Store::append_entries(self, log, entries, origin)
    }

    fn erase_payload(
        &mut self,
        log: &LogRow,
        sequence: u64,
        remainder: &[u8],
    ) -> Result<bool, StoreError> {
        Store::erase_payload(self, log, sequence, remainder)
    }

    fn set_fork_sequence(
        &mut self,
        log: &mut LogRow,
        fork_sequence: Option<u64>,
    ) -> Result<(), StoreError> {
        Store::set_fork_sequence(self, log, fork_sequence)
    }
}

impl Store {
    /// Copies a store that has no uncommitted writes into memory. The copy has the same
    /// incarnation, like an undetectable rollback; see [`Store::renew_incarnation`].
    pub fn copy_to_memory(&self) -> Result<Self, StoreError> {
        let mut connection = Connection::open_in_memory()?;
        connection.pragma_update(None::<&str>, "page_size", self.page_bytes)?;
        self.copy_database(&mut connection)?;
        Self::initialize(
            Database::new(connection, None),
            self.page_bytes,
            &[],
            self.incarnation,
        )
    }

    fn copy_database(&self, destination: &mut Connection) -> Result<(), StoreError> {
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

    /// Disables fsync and the WAL until the store is reopened, for loading data that can be
    /// generated again. A crash in this mode can damage the database.
    pub fn enable_bulk_load(&mut self) -> Result<(), StoreError> {
        let pragmas = "PRAGMA synchronous = OFF; PRAGMA journal_mode = MEMORY;";
        self.database.connection.execute_batch(pragmas)?;
        self.set_cache_size(64 << 20)
    }

    /// Makes each commit of a write fail with [`StoreError::DiskFull`] after its statements have
    /// succeeded, as on a disk without room for the WAL.
    pub fn set_wal_full(&mut self, is_full: bool) {
        self.database.is_wal_full = is_full;
    }

    /// Whether [`Store::set_size_limit`] has set a limit.
    pub fn has_size_limit(&self) -> bool {
        let connection = &self.database.connection;
        (connection.pragma_query_value(None::<&str>, "max_page_count", |row| row.get::<_, i64>(0)))
            .is_ok_and(|page_count| page_count < i64::from(MAX_PAGE_COUNT))
    }

    /// Makes writes that grow the database past `size_bytes` fail with [`StoreError::DiskFull`].
    /// `Some(0)` simulates a disk that is full now.
    pub fn set_size_limit(&mut self, size_bytes: Option<u64>) -> Result<(), StoreError> {
        let page_count =
            (size_bytes.unwrap_or(u64::MAX) / self.page_bytes).clamp(1, u64::from(MAX_PAGE_COUNT));
        Ok(self
            .database
            .connection
            .pragma_update(None::<&str>, "max_page_count", page_count)?)
    }
}
