//! The size of the disk, and the space that is set aside on it for deleting data.
//!
//! A deletion goes through the WAL, which a full disk can neither extend nor move into the database.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering;

use crate::directory::{WAL_FILE_NAME, open_private_file, remove_file};
use crate::{Store, StoreError};

const RESERVE_FILE_NAME: &str = "store.reserve";
/// The reserve is created only once the disk has less free space than this.
const LOW_SPACE_BYTES: u64 = 1 << 30;
/// The part of the reserve for the first slices of a deletion. The rest is for a checkpoint.
const DELETION_BYTES: u64 = 8 << 20;
/// The part of [`DELETION_BYTES`] that tombstones may take.
const TOMBSTONE_BYTES_MAX: u64 = 4 << 20;
/// The space that one refused tombstone frees.
const TOMBSTONE_STEP_BYTES: u64 = 512 << 10;
/// With less free space than this, one commit may fill the disk.
const COMMIT_BYTES_MAX: u64 = 64 << 20;
/// A full disk has room again once this much was freed. A kept file is no larger.
const FREED_BYTES_MIN: u64 = 8 << 20;

struct DiskSpace {
    total_bytes: u64,
    available_bytes: u64,
}

impl Store {
    /// Returns the size of the file system that holds the store, if it is known.
    pub fn get_disk_size(&self) -> Option<u64> {
        Some(read_disk_space(self.get_directory()?)?.total_bytes)
    }

    /// Whether the next commit may fail for lack of space.
    pub fn is_disk_nearly_full(&self) -> bool {
        self.is_disk_full()
            || self
                .get_directory()
                .is_some_and(|directory| read_available_bytes(directory) < COMMIT_BYTES_MAX)
    }

    /// Whether a commit or a file failed for lack of space, and none has been freed since.
    pub fn lacks_disk_space(&self) -> bool {
        self.is_disk_full() || self.is_file_refused
    }

    /// Updates [`Store::lacks_disk_space`] and [`Store::is_disk_full`]. It reads the free space only
    /// after a write has failed.
    pub fn refresh_disk_space(&mut self) {
        let has_failed_write = self.blobs.has_failed_write.swap(false, Ordering::Relaxed);
        let Some(directory) = self
            .directory
            .clone()
            .filter(|_| has_failed_write || self.lacks_disk_space())
        else {
            self.full_disk_free_bytes = None;
            return;
        };
        let Some(DiskSpace {
            available_bytes, ..
        }) = read_disk_space(&directory.path)
        else {
            return;
        };
        let least_bytes = available_bytes.min(self.full_disk_free_bytes.unwrap_or(u64::MAX));
        // If a write failed although there was room, a quota or the disk itself is the cause.
        let is_freed =
            least_bytes < COMMIT_BYTES_MAX && available_bytes - least_bytes >= FREED_BYTES_MIN;
        self.is_disk_full &= !is_freed;
        self.is_file_refused =
            (self.is_file_refused || has_failed_write) && available_bytes < FREED_BYTES_MIN;
        let previous = self.full_disk_free_bytes;
        self.full_disk_free_bytes = self.lacks_disk_space().then_some(least_bytes);
        if previous.is_none()
            && available_bytes < FREED_BYTES_MIN
            && let Err(error) = self.free_unbudgeted_space()
        {
            tracing::warn!(%error, "cannot free space on the full disk");
        }
    }

    /// Frees what no budget counts: files that only a snapshot needs, an oversized WAL, or else
    /// upgrade backups.
    fn free_unbudgeted_space(&mut self) -> Result<(), StoreError> {
        if self.measure_snapshot_files() >= FREED_BYTES_MIN {
            self.cancel_snapshot("the files that were deleted since its start fill the disk");
            return Ok(());
        }
        let wal_metadata = self
            .get_directory()
            .and_then(|directory| directory.join(WAL_FILE_NAME).metadata().ok());
        if wal_metadata.is_some_and(|metadata| metadata.len() > self.compute_reserve_size()) {
            self.request_checkpoint();
        }
        if self.get_directory().map(read_available_bytes) < Some(FREED_BYTES_MIN) {
            self.shrink_upgrade_backups()?;
        }
        Ok(())
    }

    /// Frees the reserved space, so that data can be deleted from a full disk.
    pub fn release_disk_reserve(&mut self) -> Result<(), StoreError> {
        if let Some(directory) = self.get_directory() {
            remove_disk_reserve(directory)?;
        }
        self.request_checkpoint();
        Ok(())
    }

    /// Frees a part of the reserve for the commit of a tombstone, and returns whether any was left.
    /// The rest stays for [`Store::release_disk_reserve`], because other writes can take what is freed.
    pub fn shrink_disk_reserve(&self) -> Result<bool, StoreError> {
        let Some(path) = (self.get_directory()).map(|directory| directory.join(RESERVE_FILE_NAME))
        else {
            return Ok(false);
        };
        let full_bytes = self.compute_reserve_size();
        let least_bytes = full_bytes - TOMBSTONE_BYTES_MAX.min(full_bytes / 2);
        let byte_count = read_file_size(&path).saturating_sub(TOMBSTONE_STEP_BYTES);
        if byte_count < least_bytes {
            return Ok(false);
        }
        (open_private_file(&path)?.set_len(byte_count)).map_err(StoreError::from_io(&path))?;
        Ok(true)
    }

    /// Runs a checkpoint, after the next commit if there are uncommitted writes.
    fn request_checkpoint(&mut self) {
        self.needs_checkpoint = true;
        if !self.has_uncommitted_writes() {
            self.run_pending_checkpoint();
        }
    }

    /// Returns the size in bytes of a new reserve.
    pub(crate) fn compute_reserve_size(&self) -> u64 {
        let wal_bytes = self.checkpoint_page_count * self.page_bytes;
        (wal_bytes + DELETION_BYTES).min(self.get_disk_size().unwrap_or(u64::MAX) / 4)
    }

    /// Creates or refills the reserve if space is low, and the reserve takes at most half of it.
    pub(crate) fn ensure_disk_reserve(&self) {
        let Some((directory, space)) = (self.get_directory())
            .and_then(|directory| Some((directory, read_disk_space(directory)?)))
        else {
            return;
        };
        if space.available_bytes < LOW_SPACE_BYTES
            && let reserve_bytes = self.compute_reserve_size()
            && space.available_bytes >= 2 * reserve_bytes
            && let path = directory.join(RESERVE_FILE_NAME)
            && read_file_size(&path) < reserve_bytes
            && let Err(error) = write_zeros(&path, reserve_bytes)
        {
            tracing::warn!(%error, "cannot create {RESERVE_FILE_NAME}");
        }
    }
}

/// Returns 0 for a missing file.
fn read_file_size(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len())
}

/// Returns whether `directory` had a reserve.
pub(crate) fn remove_disk_reserve(directory: &Path) -> Result<bool, StoreError> {
    let path = directory.join(RESERVE_FILE_NAME);
    let has_reserve = path.exists();
    remove_file(&path).map(|()| has_reserve)
}

/// Returns the free space on the disk of `directory`, or `u64::MAX` if it is unknown.
pub(crate) fn read_available_bytes(directory: &Path) -> u64 {
    read_disk_space(directory).map_or(u64::MAX, |space| space.available_bytes)
}

fn write_zeros(path: &Path, byte_count: u64) -> Result<u64, StoreError> {
    let mut zeros = io::Read::take(io::repeat(0), byte_count);
    io::copy(&mut zeros, &mut open_private_file(path)?).map_err(StoreError::from_io(path))
}

#[cfg(not(target_family = "wasm"))]
fn read_disk_space(directory: &Path) -> Option<DiskSpace> {
    let statistics = fs4::statvfs(directory).ok()?;
    (statistics.total_space() > 0).then(|| DiskSpace {
        total_bytes: statistics.total_space(),
        available_bytes: statistics.available_space(),
    })
}

#[cfg(target_family = "wasm")]
fn read_disk_space(_: &Path) -> Option<DiskSpace> {
    None
}
