//! Checkpoints and online backup.
//!
//! In WAL mode only a checkpoint writes to the database file. A snapshot suspends checkpoints, so
//! another thread can copy that file while the store keeps committing.

mod output;
mod retained;
mod snapshot;
#[cfg(not(target_family = "wasm"))]
pub(crate) mod upgrade;

use rusqlite::config::DbConfig;

pub(crate) use self::output::INCOMPLETE_MARKER_NAME;
pub use self::output::extract_backup;
pub use self::snapshot::Snapshot;
pub(crate) use self::snapshot::SnapshotState;
use crate::{Store, StoreError};

const WAL_BYTES_MIN: u64 = 4 << 20;
/// A checkpoint blocks the store for a time proportional to the WAL's size.
const WAL_BYTES_MAX: u64 = 32 << 20;

impl Store {
    /// Runs the checkpoint that a deletion or a dropped snapshot left pending. The commit before
    /// it is durable even if this fails.
    pub(crate) fn run_pending_checkpoint(&mut self) {
        if self.needs_checkpoint
            && !self.has_snapshot()
            && let Err(error) = self
                .suspend_checkpoints(false)
                .and_then(|()| self.truncate_wal())
        {
            tracing::warn!(%error, "cannot checkpoint the WAL");
        }
    }

    /// Sets the size of the WAL at which a commit runs a checkpoint, within fixed bounds.
    pub(crate) fn set_wal_size(&mut self, size_bytes: u64) -> Result<(), StoreError> {
        let size_bytes = size_bytes
            .min(self.get_disk_size().unwrap_or(u64::MAX) / 32)
            .clamp(WAL_BYTES_MIN, WAL_BYTES_MAX);
        self.checkpoint_page_count = size_bytes / self.page_bytes;
        // The file keeps its blocks, because syncing an overwrite is cheaper than syncing an append.
        // The commit that triggers a checkpoint ends beyond `size_bytes`.
        let retained_bytes = size_bytes + WAL_BYTES_MIN / 2;
        self.database.connection.pragma_update(
            None::<&str>,
            "journal_size_limit",
            retained_bytes,
        )?;
        let needs_checkpoint = self.needs_checkpoint;
        self.suspend_checkpoints(self.has_snapshot())?;
        self.needs_checkpoint |= needs_checkpoint;
        Ok(())
    }

    fn has_snapshot(&self) -> bool {
        self.directory
            .as_ref()
            .is_some_and(|directory| directory.lock_snapshot_state().needs_database)
    }

    fn truncate_wal(&self) -> Result<(), StoreError> {
        Ok(self
            .database
            .connection
            .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    fn suspend_checkpoints(&mut self, is_suspended: bool) -> Result<(), StoreError> {
        self.needs_checkpoint = is_suspended;
        let connection = &self.database.connection;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, is_suspended)?;
        let page_count = if is_suspended {
            0
        } else {
            self.checkpoint_page_count
        };
        Ok(connection.pragma_update(None::<&str>, "wal_autocheckpoint", page_count)?)
    }
}
