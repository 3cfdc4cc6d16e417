//! The database and the files of a store at one instant, as a stream.
//!
//! The stream has, for each file, the length of its name (1 byte), the name, its length (8 bytes,
//! big-endian) and its content. An empty name ends it.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, Cursor, Read, Seek, SeekFrom, Take};
use std::path::{Path, PathBuf};
use std::sync::{Arc, MutexGuard};

use shardfeed_core::BlobId;

use super::extract_backup;
use super::pages::SnapshotPages;
use crate::blobs::DirectoryStorage;
use crate::directory::{LockedDirectory, WAL_FILE_NAME};
use crate::recovery::VALUE_BACKUP_FILE_NAME;
use crate::{BlobPath, DATABASE_FILE_NAME, Store, StoreError};

const SECTOR_BYTES: u64 = 4096;

/// What a store and its files must know of its snapshot.
#[derive(Debug, Default)]
pub(crate) struct SnapshotState {
    /// The descriptor from which snapshots read the database. Closing it would release SQLite's
    /// POSIX lock, so it stays open while a connection exists.
    pub(crate) database_file: Option<Arc<File>>,
    /// The number of snapshots that were dropped or cancelled.
    generation: u64,
    pub(super) has_snapshot: bool,
    /// Whether it belongs to an [`IntegrityCheck`](super::IntegrityCheck) instead of a backup.
    pub(super) is_check: bool,
    /// The number of reads from the snapshot.
    read_count: u64,
    pub(super) pages: Option<SnapshotPages>,
    /// Whether a checkpoint may run after [`SnapshotPages::save_pages`].
    pub(super) can_save_pages: bool,
    /// Whether the snapshot has yet to read the database, which a checkpoint would change.
    pub(super) needs_database: bool,
    /// The files of the snapshot. Deleting one only renames it.
    pub(crate) blob_ids: BTreeSet<BlobId>,
    /// Those of `blob_ids` that were renamed.
    pub(crate) deleted_blob_ids: Vec<BlobId>,
}

impl SnapshotState {
    /// Ends the snapshot of the store in `directory`, and deletes the files that only it needed.
    fn release_snapshot(&mut self, directory: &Path) {
        let storage = DirectoryStorage::new(directory);
        for blob_id in &self.deleted_blob_ids {
            // If this fails, the next start deletes the file.
            std::fs::remove_file(storage.get_deleted_path(*blob_id)).ok();
        }
        *self = Self {
            database_file: self.database_file.take(),
            generation: self.generation + 1,
            ..Self::default()
        };
    }
}

impl LockedDirectory {
    /// Called before a rebuild, which replaces the database file and later overwrites the payloads in
    /// the damaged one. It cancels a snapshot that has yet to read that file.
    pub(crate) fn detach_snapshot_database(&self) {
        let mut state = self.lock_snapshot_state();
        state.database_file = None;
        if state.needs_database {
            tracing::warn!(
                reason = "the store is damaged and is rebuilt",
                "cancelled a backup"
            );
            state.release_snapshot(&self.path);
        }
    }
}

/// One snapshot's access to the [`SnapshotState`]. Reading it yields the database file.
#[derive(Clone)]
pub(super) struct SnapshotHandle {
    pub(super) directory: Arc<LockedDirectory>,
    generation: u64,
}

impl SnapshotHandle {
    /// Keeps the database file of `directory` unchanged, with the further state that `initialize` sets.
    pub(super) fn start_snapshot(
        directory: &Arc<LockedDirectory>,
        initialize: impl FnOnce(&mut SnapshotState),
    ) -> Self {
        let mut state = directory.lock_snapshot_state();
        (state.has_snapshot, state.needs_database) = (true, true);
        initialize(&mut state);
        Self {
            directory: directory.clone(),
            generation: state.generation,
        }
    }

    pub(super) fn release_snapshot(&self) {
        if let Ok(mut state) = self.lock_state() {
            state.release_snapshot(&self.directory.path);
        }
    }

    pub(super) fn lock_state(&self) -> io::Result<MutexGuard<'_, SnapshotState>> {
        Some(self.directory.lock_snapshot_state())
            .filter(|state| state.generation == self.generation)
            .ok_or_else(|| {
                io::Error::other("the node cancelled the backup; its log has the reason")
            })
    }
}

impl Read for SnapshotHandle {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        (self.lock_state()?.pages.as_mut()).map_or(Ok(0), |pages| pages.read(buffer))
    }
}

/// Reads a file that is known to be damaged. An unreadable sector yields zeros.
struct DamagedFileReader {
    file: File,
    offset: u64,
}

impl Read for DamagedFileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (buffer.len()).min((SECTOR_BYTES - self.offset % SECTOR_BYTES) as usize);
        let buffer = &mut buffer[..length];
        self.file.seek(SeekFrom::Start(self.offset))?;
        let byte_count = self.file.read(buffer).unwrap_or_else(|_| {
            buffer.fill(0);
            length
        });
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

struct BackupFile {
    name: String,
    content: Take<Box<dyn Read + Send>>,
}

impl BackupFile {
    fn new(name: &str, content: impl Read + Send + 'static, byte_count: u64) -> Self {
        let content: Box<dyn Read + Send> = Box::new(content);
        Self {
            name: name.into(),
            content: content.take(byte_count),
        }
    }

    fn from_file(name: &str, file: File) -> io::Result<Self> {
        let byte_count = file.metadata()?.len();
        Ok(Self::new(name, file, byte_count))
    }

    fn encode_header(&self) -> VecDeque<u8> {
        let length = self.content.limit().to_be_bytes();
        [&[self.name.len() as u8], self.name.as_bytes(), &length]
            .concat()
            .into()
    }
}

/// The committed state of a store at one instant. Reading it yields the input of [`extract_backup`].
/// Reads fail after [`Store::cancel_snapshot`].
pub struct Snapshot {
    /// The unread part of the header of `current`.
    header: VecDeque<u8>,
    current: BackupFile,
    /// The files that precede `blob_paths`.
    files: VecDeque<BackupFile>,
    blob_paths: Vec<BlobPath>,
    /// Those of `blob_paths` that are known to be damaged. A read error in any other fails the backup.
    damaged_paths: BTreeSet<BlobPath>,
    handle: SnapshotHandle,
}

impl Store {
    /// Takes a snapshot, which needs no free space. While an earlier snapshot exists or the store has
    /// uncommitted writes, it returns `None` and the caller should try again.
    pub fn create_snapshot(&mut self) -> Result<Option<Snapshot>, StoreError> {
        let directory = self
            .directory
            .clone()
            .ok_or_else(|| StoreError::from_io(":memory:")(io::ErrorKind::Unsupported.into()))?;
        if directory.lock_snapshot_state().has_snapshot || self.has_uncommitted_writes() {
            return Ok(None);
        }
        self.blobs.require_complete_index()?;
        let mut files = VecDeque::new();
        match self.truncate_wal_with_reserve() {
            Err(StoreError::DiskFull) => {
                let path = directory.path.join(WAL_FILE_NAME);
                let file = File::open(&path).map_err(StoreError::from_io(path))?;
                files.push_back(BackupFile::new(
                    WAL_FILE_NAME,
                    file,
                    self.database.read_wal_length()?,
                ));
            }
            result => result?,
        }
        let includes_wal = !files.is_empty();
        files.extend(self.encode_value_backup()?.map(|content| {
            let byte_count = content.len() as u64;
            BackupFile::new(VALUE_BACKUP_FILE_NAME, Cursor::new(content), byte_count)
        }));
        let pages = open_database(&directory).map_err(StoreError::from_io(&directory.path))?;
        let database_bytes = pages.unread_range.end;
        self.suspend_checkpoints(true)?;
        let blob_paths = self.blobs.list_durable_files();
        let damaged_paths = blob_paths
            .iter()
            .filter(|path| !self.blobs.is_intact(**path));
        let damaged_paths = damaged_paths.copied().collect();
        let handle = SnapshotHandle::start_snapshot(&directory, |state| {
            state.blob_ids = blob_paths.iter().map(|(_, blob_id)| *blob_id).collect();
            (state.pages, state.can_save_pages) = (Some(pages), !includes_wal);
        });
        let database = BackupFile::new(DATABASE_FILE_NAME, handle.clone(), database_bytes);
        Ok(Some(Snapshot {
            header: database.encode_header(),
            current: database,
            files,
            blob_paths,
            damaged_paths,
            handle,
        }))
    }

    /// Returns a value that changes whenever the snapshot is read or replaced, or `None` without one.
    pub fn get_snapshot_progress(&self) -> Option<(u64, u64)> {
        let mut state = self.directory.as_ref()?.lock_snapshot_state();
        // A check waits for no client, so it never stalls.
        state.read_count += u64::from(state.is_check);
        state
            .has_snapshot
            .then_some((state.generation, state.read_count))
    }

    /// Frees what the snapshot retains, if there is one, and logs `reason`.
    pub fn cancel_snapshot(&self, reason: &str) {
        if let Some(directory) = &self.directory
            && let mut state = directory.lock_snapshot_state()
            && state.has_snapshot
        {
            tracing::warn!(reason, "cancelled a backup");
            state.release_snapshot(&directory.path);
        }
    }

    /// Returns the size in bytes of the deleted files that the snapshot retains.
    pub(crate) fn measure_snapshot_files(&self) -> u64 {
        self.directory.as_ref().map_or(0, |directory| {
            let storage = DirectoryStorage::new(&directory.path);
            (directory.lock_snapshot_state().deleted_blob_ids.iter())
                .filter_map(|blob_id| storage.get_deleted_path(*blob_id).metadata().ok())
                .map(|metadata| metadata.len())
                .sum()
        })
    }
}

fn open_database(directory: &LockedDirectory) -> io::Result<SnapshotPages> {
    let file = match &mut directory.lock_snapshot_state().database_file {
        Some(file) => file.clone(),
        empty => empty
            .insert(File::open(directory.path.join(DATABASE_FILE_NAME))?.into())
            .clone(),
    };
    SnapshotPages::new(file)
}

impl Snapshot {
    /// Adds those of `host_files` that exist, each under the given name.
    pub fn add_host_files(&mut self, host_files: &[(&str, PathBuf)]) -> Result<(), StoreError> {
        for (name, path) in host_files.iter().filter(|(_, path)| path.exists()) {
            // The backup overwrites `path` if that is in its output directory.
            let content = std::fs::read(path).map_err(StoreError::from_io(path))?;
            let byte_count = content.len() as u64;
            self.files
                .push_back(BackupFile::new(name, Cursor::new(content), byte_count));
        }
        Ok(())
    }

    /// Adds `host_files`, and passes the snapshot to [`extract_backup`].
    pub fn write_backup(
        mut self,
        output_directory: &Path,
        host_files: &[(&str, PathBuf)],
    ) -> Result<u64, StoreError> {
        self.add_host_files(host_files)?;
        extract_backup(self, output_directory)
    }

    /// After the last file, it returns the one with the empty name.
    fn open_next_file(&mut self) -> io::Result<BackupFile> {
        if let Some(file) = self.files.pop_front() {
            return Ok(file);
        }
        // The lock keeps a file from being renamed while it is looked for.
        let mut state = self.handle.lock_state()?;
        state.needs_database = false;
        let storage = DirectoryStorage::new(&self.handle.directory.path);
        while let Some(path) = self.blob_paths.pop() {
            if let Some(file) = storage.open_snapshot_file(path)? {
                let name = DirectoryStorage::format_relative_path(path);
                if !self.damaged_paths.contains(&path) {
                    return BackupFile::from_file(&name, file);
                }
                let byte_count = file.metadata()?.len();
                return Ok(BackupFile::new(
                    &name,
                    DamagedFileReader { file, offset: 0 },
                    byte_count,
                ));
            }
        }
        Ok(BackupFile::new("", io::empty(), 0))
    }
}

impl Read for Snapshot {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.header.is_empty() && self.current.content.limit() == 0 {
            if self.current.name.is_empty() {
                return Ok(0);
            }
            self.current = self.open_next_file()?;
            self.header = self.current.encode_header();
        }
        let byte_count = (&mut self.header)
            .chain(&mut self.current.content)
            .read(buffer)?;
        self.handle.lock_state()?.read_count += 1;
        Ok(byte_count)
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.handle.release_snapshot();
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Snapshot").finish_non_exhaustive()
    }
}
