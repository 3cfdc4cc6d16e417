//! The full check of a store, on a second connection while the first keeps committing.

use std::fmt::Write;
use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use super::snapshot::SnapshotHandle;
use crate::database::Database;
use crate::{DATABASE_FILE_NAME, Store, StoreError};

/// A longer WAL is left to the checkpoint of the next commit, which a relay runs on another thread.
const WAL_BYTES_MAX: u64 = 1 << 20;
const CACHE_SIZE_KIB: i64 = 16 * 1024;

/// The result of [`Store::start_integrity_check`].
#[derive(Debug)]
pub enum CheckStart {
    /// The store is ready after its next commit.
    Pending,
    /// The store has no file that can be read beside it, because it is in memory, its disk is full or a
    /// backup is running. Use [`Store::check_integrity`].
    Unavailable,
    /// Run the check on another thread.
    Started(IntegrityCheck),
}

/// The database file of a store, which no checkpoint changes until this is dropped.
pub struct IntegrityCheck(SnapshotHandle);

impl Store {
    /// Prepares the equivalent of [`Store::check_integrity`] for the committed state.
    pub fn start_integrity_check(&mut self) -> Result<CheckStart, StoreError> {
        let Some(directory) = self
            .directory
            .clone()
            .filter(|_| !self.is_disk_nearly_full())
        else {
            return Ok(CheckStart::Unavailable);
        };
        let state = directory.lock_snapshot_state();
        let (has_snapshot, is_check) = (state.has_snapshot, state.is_check);
        drop(state);
        if has_snapshot && !is_check {
            return Ok(CheckStart::Unavailable);
        }
        if has_snapshot || self.has_uncommitted_writes() {
            return Ok(CheckStart::Pending);
        }
        if self.database.read_wal_length()? > WAL_BYTES_MAX {
            // If that checkpoint fails, the one below reports why.
            if !std::mem::replace(&mut self.needs_checkpoint, true) {
                return Ok(CheckStart::Pending);
            }
        }
        if self.truncate_wal().is_err() {
            return Ok(CheckStart::Unavailable);
        }
        self.suspend_checkpoints(true)?;
        let handle = SnapshotHandle::start_snapshot(&directory, |state| state.is_check = true);
        Ok(CheckStart::Started(IntegrityCheck(handle)))
    }

    /// Records the error of an [`IntegrityCheck`] like that of a statement, so that the next commit
    /// fails and a damaged store is rebuilt.
    pub fn report_check_failure(&self, error: &StoreError) {
        self.database.record_failure(error);
    }
}

impl IntegrityCheck {
    /// Reads the whole database. Returns `None` if the store has cancelled the check, to rebuild itself
    /// or because its WAL would fill the disk.
    pub fn run(self) -> Option<Result<(), StoreError>> {
        let result = check_file(&self.0.directory.path.join(DATABASE_FILE_NAME));
        self.0.lock_state().is_ok().then_some(result)
    }
}

impl Drop for IntegrityCheck {
    fn drop(&mut self) {
        self.0.release_snapshot();
    }
}

impl std::fmt::Debug for IntegrityCheck {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("IntegrityCheck")).finish_non_exhaustive()
    }
}

/// An immutable connection takes no lock and ignores the WAL. SQLite keeps its descriptor open for
/// as long as the store's connection holds a POSIX lock on the file.
fn check_file(path: &Path) -> Result<(), StoreError> {
    let mut uri = String::from("file:");
    for byte in path.as_os_str().as_encoded_bytes() {
        write!(uri, "%{byte:02x}").ok();
    }
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags(uri + "?immutable=1", flags)?;
    connection.pragma_update(None::<&str>, "cache_size", -CACHE_SIZE_KIB)?;
    connection.pragma_update(None::<&str>, "temp_store", "MEMORY")?;
    let mut store = Store::from_database(Database::new(connection, None));
    store.reload_state()?;
    store.check_integrity()
}
