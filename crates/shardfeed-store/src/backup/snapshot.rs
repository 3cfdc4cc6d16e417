//! The database and the files of a store at one instant, as a stream.
//!
//! The stream has, for each file, the length of its name (1 byte), the name, its length (8 bytes,
//! big-endian) and its content. An empty name ends it.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::{self, Cursor, Read, Seek, Take};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use shardfeed_core::BlobId;

use super::extract_backup;
use crate::blobs::DirectoryStorage;
use crate::directory::{LockedDirectory, WAL_FILE_NAME};
use crate::recovery::KEY_COPY_FILE_NAME;
use crate::{BlobPath, DATABASE_FILE_NAME, Store, StoreError};

/// What a store and its files must know of its snapshot.
#[derive(Debug, Default)]
pub(crate) struct SnapshotState {
    /// The descriptor from which snapshots read the database. Closing it would release SQLite's
    /// POSIX lock, so it stays open while a connection exists.
    pub(crate) database_file: Option<Arc<File>>,
    has_snapshot: bool,
    /// Whether the snapshot has yet to read the database, which a checkpoint would change.
    pub(super) needs_database: bool,
    /// The files of the snapshot. Deleting one only renames it.
    pub(crate) blob_ids: BTreeSet<BlobId>,
    /// Those of `blob_ids` that were renamed.
    pub(crate) deleted_blob_ids: Vec<BlobId>,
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

    fn from_file(name: &str, file: impl Into<Arc<File>>) -> io::Result<Self> {
        let mut file = file.into();
        let byte_count = file.metadata()?.len();
        file.rewind()?;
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
/// The WAL grows until the database has been read.
pub struct Snapshot {
    /// The unread part of the header of `current`.
    header: VecDeque<u8>,
    current: BackupFile,
    /// The files that precede `blob_paths`.
    files: VecDeque<BackupFile>,
    blob_paths: Vec<BlobPath>,
    directory: Arc<LockedDirectory>,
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
        let mut files = VecDeque::new();
        match self.truncate_wal() {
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
        files.extend(self.encode_key_copy()?.map(|content| {
            let byte_count = content.len() as u64;
            BackupFile::new(KEY_COPY_FILE_NAME, Cursor::new(content), byte_count)
        }));
        let database = open_database(&directory).map_err(StoreError::from_io(&directory.path))?;
        self.suspend_checkpoints(true)?;
        let blob_paths = self.blobs.list_durable_files();
        let mut state = directory.lock_snapshot_state();
        (state.has_snapshot, state.needs_database) = (true, true);
        state.blob_ids = blob_paths.iter().map(|(_, blob_id)| *blob_id).collect();
        drop(state);
        Ok(Some(Snapshot {
            header: database.encode_header(),
            current: database,
            files,
            blob_paths,
            directory,
        }))
    }
}

fn open_database(directory: &LockedDirectory) -> io::Result<BackupFile> {
    let file = match &mut directory.lock_snapshot_state().database_file {
        Some(file) => file.clone(),
        empty => empty
            .insert(File::open(directory.path.join(DATABASE_FILE_NAME))?.into())
            .clone(),
    };
    BackupFile::from_file(DATABASE_FILE_NAME, file)
}

impl Snapshot {
    /// Adds those of `host_files` that exist, each under the given name.
    pub fn add_host_files(&mut self, host_files: &[(&str, PathBuf)]) -> Result<(), StoreError> {
        for (name, path) in host_files.iter().filter(|(_, path)| path.exists()) {
            let file = File::open(path).and_then(|file| BackupFile::from_file(name, file));
            self.files
                .push_back(file.map_err(StoreError::from_io(path))?);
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
        let mut state = self.directory.lock_snapshot_state();
        state.needs_database = false;
        let storage = DirectoryStorage::new(&self.directory.path);
        while let Some(path) = self.blob_paths.pop() {
            if let Some(file) = storage.open_snapshot_file(path)? {
                return BackupFile::from_file(&DirectoryStorage::format_relative_path(path), file);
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
        (&mut self.header)
            .chain(&mut self.current.content)
            .read(buffer)
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        let mut state = self.directory.lock_snapshot_state();
        let storage = DirectoryStorage::new(&self.directory.path);
        for blob_id in &state.deleted_blob_ids {
            // If this fails, the next start deletes the file.
            std::fs::remove_file(storage.get_deleted_path(*blob_id)).ok();
        }
        *state = SnapshotState {
            database_file: state.database_file.take(),
            ..SnapshotState::default()
        };
    }
}

impl std::fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Snapshot").finish_non_exhaustive()
    }
}
