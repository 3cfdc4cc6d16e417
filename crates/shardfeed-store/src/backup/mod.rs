//! Checkpoints and online backup.
//!
//! In WAL mode only a checkpoint writes to the database file. A snapshot suspends checkpoints, so
//! another thread can copy that file while the store keeps committing.

#[cfg(not(target_family = "wasm"))]
pub(crate) mod upgrade;

use std::fs::File;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError};

use rusqlite::config::DbConfig;

use crate::directory::{LockedDirectory, replace_file};
use crate::{DATABASE_FILE_NAME, Store, StoreError};

const WAL_BYTES_MIN: u64 = 4 << 20;
/// A checkpoint blocks the store for a time proportional to the WAL's size.
const WAL_BYTES_MAX: u64 = 32 << 20;

/// The committed state of a store at one instant. The WAL grows until it is dropped.
#[derive(Debug)]
pub struct Snapshot {
    directory: Arc<LockedDirectory>,
}

impl Snapshot {
    /// Durably copies the snapshot into `output_directory`, which then works as a data directory,
    /// and returns its size in bytes. An existing store is never overwritten. Those of `host_files` that
    /// exist are copied too, under the given names.
    pub fn write_backup(
        self,
        output_directory: &Path,
        host_files: &[(&str, PathBuf)],
    ) -> Result<u64, StoreError> {
        let output_path = output_directory.join(DATABASE_FILE_NAME);
        if output_path.exists() {
            return Err(StoreError::from_io(output_path)(
                io::ErrorKind::AlreadyExists.into(),
            ));
        }
        let _lock = LockedDirectory::acquire(output_directory)?;
        for (name, path) in host_files.iter().filter(|(_, path)| path.exists()) {
            replace_file(output_directory, name, |output| {
                io::copy(&mut File::open(path)?, output)
            })?;
        }
        replace_file(output_directory, DATABASE_FILE_NAME, |output| {
            let mut slot =
                (self.directory.database_file.lock()).unwrap_or_else(PoisonError::into_inner);
            let input = match &mut *slot {
                Some(file) => file,
                empty => empty.insert(File::open(self.directory.path.join(DATABASE_FILE_NAME))?),
            };
            input.rewind()?;
            io::copy(input, output)
        })
    }
}

impl Store {
    /// Takes a snapshot. While an earlier snapshot exists or the store has uncommitted writes, it
    /// returns `None` and the caller should try again.
    pub fn create_snapshot(&mut self) -> Result<Option<Snapshot>, StoreError> {
        if self.has_snapshot() || self.has_uncommitted_writes() {
            return Ok(None);
        }
        let directory = self
            .directory
            .clone()
            .ok_or_else(|| StoreError::from_io(":memory:")(io::ErrorKind::Unsupported.into()))?;
        self.truncate_wal()?;
        self.suspend_checkpoints(true)?;
        Ok(Some(Snapshot { directory }))
    }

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
            .is_some_and(|directory| Arc::strong_count(directory) > 1)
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
