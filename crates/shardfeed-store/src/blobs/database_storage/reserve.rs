//! Space that is set aside for deletions, which go through the WAL and so fail on a full disk.

use rusqlite::Connection;
use rusqlite::config::DbConfig;

/// Covers a checkpoint of the WAL and one slice of a deletion.
const RESERVE_BYTES: usize = 2 * super::CHECKPOINT_INTERVAL_BYTES;

/// A database of zeros. It has no journal, so that shrinking it needs no space.
pub(super) struct Reserve {
    /// `None` for a storage in memory.
    path: Option<String>,
    is_allocated: bool,
}

impl Reserve {
    pub(super) fn new(path: Option<String>) -> Self {
        Self {
            path,
            is_allocated: false,
        }
    }

    /// Takes the whole reserve, or else none of it.
    pub(super) fn allocate_space(&mut self) -> rusqlite::Result<()> {
        if !self.is_allocated {
            // A kill during an earlier call may have left an invalid database.
            self.write_zeros()
                .or_else(|_| self.release_space().and_then(|()| self.write_zeros()))
                .inspect_err(|_| drop(self.release_space()))?;
            self.is_allocated = true;
        }
        Ok(())
    }

    pub(super) fn release_space(&mut self) -> rusqlite::Result<()> {
        self.is_allocated = false;
        let Some(path) = &self.path else {
            return Ok(());
        };
        let connection = Connection::open(path)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, true)?;
        connection.execute_batch("PRAGMA journal_mode = OFF; PRAGMA temp_store = MEMORY; VACUUM")
    }

    fn write_zeros(&self) -> rusqlite::Result<()> {
        let Some(path) = &self.path else {
            return Ok(());
        };
        Connection::open(path)?.execute_batch(&format!(
            "PRAGMA journal_mode = OFF;
             CREATE TABLE IF NOT EXISTS reserve AS SELECT zeroblob({RESERVE_BYTES}) AS bytes"
        ))
    }
}
