//! Checkpoints and online backup.
//!
//! In WAL mode only a checkpoint writes to the database file. A snapshot suspends automatic
//! checkpoints, so another thread can copy that file while the store keeps committing.

mod check;
mod output;
mod pages;
mod retained;
mod snapshot;
#[cfg(not(target_family = "wasm"))]
pub(crate) mod upgrade;

use rusqlite::config::DbConfig;

pub use self::check::{CheckStart, IntegrityCheck};
pub(crate) use self::output::INCOMPLETE_MARKER_NAME;
pub use self::output::{extract_backup, extract_edited_backup};
pub use self::retained::list_damaged_stores;
pub use self::snapshot::Snapshot;
pub(crate) use self::snapshot::SnapshotState;
use crate::disk::{read_available_bytes, remove_disk_reserve};
use crate::wal::Wal;
use crate::{DATABASE_FILE_NAME, Store, StoreError};

const WAL_BYTES_MIN: u64 = 4 << 20;
/// A checkpoint blocks the store for a time proportional to the WAL's size.
const WAL_BYTES_MAX: u64 = 32 << 20;

impl Store {
    /// Whether the next commit may run a checkpoint even without writes.
    pub fn needs_checkpoint(&self) -> bool {
        self.needs_checkpoint
    }

    /// Runs the checkpoint that a deletion or a dropped snapshot left pending. The commit before
    /// it is durable even if this fails.
    pub(crate) fn run_pending_checkpoint(&mut self) {
        if self.needs_checkpoint
            && let Err(error) = self.run_checkpoint()
        {
            tracing::warn!(%error, "cannot checkpoint the WAL");
        }
    }

    fn run_checkpoint(&mut self) -> Result<(), StoreError> {
        if self.has_snapshot() {
            if self.database.read_wal_length()? < self.checkpoint_page_count * self.page_bytes
                || self.checkpoint_during_snapshot()?
                || self.measure_wal_excess()?
                    <= self.get_directory().map_or(u64::MAX, read_available_bytes)
            {
                return Ok(());
            }
            self.cancel_snapshot("the changes since its start would fill the disk");
        }
        self.suspend_checkpoints(false)?;
        self.truncate_wal_with_reserve()
    }

    /// Returns `false` if the snapshot allows no checkpoint. After that or an error, it allows none.
    fn checkpoint_during_snapshot(&self) -> Result<bool, StoreError> {
        let Some(directory) = &self.directory else {
            return Ok(false);
        };
        let mut state = directory.lock_snapshot_state();
        if !std::mem::take(&mut state.can_save_pages) {
            return Ok(false);
        }
        // A rebuild resets `database_file`, and the snapshot keeps reading the replaced file.
        if state.database_file.is_some()
            && let Some(pages) = &mut state.pages
            && !Wal::read_open_file(&directory.path, self.page_bytes)
                .and_then(|wal| pages.save_pages(&wal))
                .map_err(StoreError::from_io(&directory.path))?
        {
            return Ok(false);
        }
        self.truncate_wal()?;
        state.can_save_pages = true;
        Ok(true)
    }

    /// Returns the number of bytes that a checkpoint frees, or 0 if the disk reserve is larger.
    pub(crate) fn measure_wal_excess(&self) -> Result<u64, StoreError> {
        let Some(path) = self
            .get_directory()
            .map(|directory| directory.join(DATABASE_FILE_NAME))
        else {
            return Ok(0);
        };
        let file_bytes = path.metadata().map_err(StoreError::from_io(&path))?.len();
        let page_count: u64 = self
            .database
            .query_value("PRAGMA page_count", [])?
            .unwrap_or(0);
        let excess_bytes = (file_bytes + self.database.read_wal_length()?)
            .saturating_sub(page_count * self.page_bytes);
        Ok(if excess_bytes < self.compute_reserve_size() {
            0
        } else {
            excess_bytes
        })
    }

    /// On a full disk, it spends the reserve if the checkpoint frees enough for a new one.
    fn truncate_wal_with_reserve(&self) -> Result<(), StoreError> {
        match (self.truncate_wal(), self.get_directory()) {
            (Err(StoreError::DiskFull), Some(directory))
                if self.measure_wal_excess()? > 0
                    && remove_disk_reserve(directory).unwrap_or(false) =>
            {
                self.truncate_wal()
            }
            (result, _) => result,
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
