//! Sparse files in a file system, with one directory per area.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use shardfeed_core::BlobId;

use super::{BlobArea, BlobPath, BlobStorage};
use crate::StoreError;
use crate::directory::{LockedDirectory, open_private_file, remove_file, sync_directory};

const ROOT_NAME: &str = "blobs";

/// The files below `blobs/` in a data directory.
pub(crate) struct DirectoryStorage {
    data_directory: PathBuf,
    /// Set if this can outlive the store that holds the lock.
    lock: Option<Weak<LockedDirectory>>,
}

impl DirectoryStorage {
    /// Uses `data_directory`, whose lock the caller must hold.
    pub(crate) fn new(data_directory: &Path) -> Self {
        Self {
            data_directory: data_directory.into(),
            lock: None,
        }
    }

    /// Uses `directory`, and refuses every change once its lock is released.
    pub(crate) fn from_locked(directory: &Arc<LockedDirectory>) -> Self {
        Self {
            lock: Some(Arc::downgrade(directory)),
            ..Self::new(&directory.path)
        }
    }

    /// Keeps the data directory locked during one change.
    fn hold_lock(&self) -> Result<Option<Arc<LockedDirectory>>, StoreError> {
        let lock = self.lock.as_ref().map(|lock| {
            (lock.upgrade()).ok_or_else(|| io::Error::other("the node that opened it has stopped"))
        });
        (lock.transpose()).map_err(StoreError::from_io(&self.data_directory))
    }

    fn get_root_path(&self) -> PathBuf {
        self.data_directory.join(ROOT_NAME)
    }

    fn get_area_path(&self, area: BlobArea) -> PathBuf {
        self.get_root_path().join(get_area_name(area))
    }

    pub(crate) fn format_relative_path((area, blob_id): BlobPath) -> String {
        format!("{ROOT_NAME}/{}/{blob_id}", get_area_name(area))
    }

    /// Returns where a deleted file stays while a snapshot has it. A start deletes it like an interrupted upload.
    pub(crate) fn get_deleted_path(&self, blob_id: BlobId) -> PathBuf {
        self.get_area_path(BlobArea::Upload)
            .join(format!("deleted-{blob_id}"))
    }

    /// Opens the file that was at `path` when the snapshot was taken, and may have moved since.
    pub(crate) fn open_snapshot_file(&self, (area, blob_id): BlobPath) -> io::Result<Option<File>> {
        let paths = [area]
            .into_iter()
            .chain(BlobArea::DURABLE)
            .map(|area| self.get_path((area, blob_id)));
        (paths
            .chain([self.get_deleted_path(blob_id)])
            .map(File::open))
        .find(|result| !matches!(result, Err(error) if error.kind() == io::ErrorKind::NotFound))
        .transpose()
    }

    fn get_path(&self, (area, blob_id): BlobPath) -> PathBuf {
        self.get_area_path(area).join(blob_id.to_string())
    }

    /// Returns the path of the file after creating its directory.
    fn prepare_path(&self, path: BlobPath) -> Result<PathBuf, StoreError> {
        let directory = self.get_area_path(path.0);
        if !directory.is_dir() {
            fs::create_dir_all(&directory).map_err(StoreError::from_io(directory))?;
            sync_directory(&self.get_root_path())?;
            sync_directory(&self.data_directory)?;
        }
        Ok(self.get_path(path))
    }

    fn list_metadata(&self, area: BlobArea) -> io::Result<Vec<(BlobId, fs::Metadata)>> {
        let (directory, mut files) = (self.get_area_path(area), Vec::new());
        if directory.try_exists()? {
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                match (
                    entry.file_name().to_string_lossy().parse(),
                    entry.metadata(),
                ) {
                    (Ok(blob_id), Ok(metadata)) => files.push((blob_id, metadata)),
                    (Ok(_), Err(error)) if error.kind() != io::ErrorKind::NotFound => {
                        return Err(error);
                    }
                    (Err(_), _) if area == BlobArea::Upload => fs::remove_file(entry.path())?,
                    _ => {}
                }
            }
        }
        Ok(files)
    }
}

impl BlobStorage for DirectoryStorage {
    fn read_range(&self, path: BlobPath, range: Range<u64>) -> Option<Vec<u8>> {
        let mut file = File::open(self.get_path(path)).ok()?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.seek(SeekFrom::Start(range.start)).ok()?;
        file.read_exact(&mut bytes).ok().map(|()| bytes)
    }

    fn is_range_missing(&self, path: BlobPath, range: Range<u64>) -> bool {
        match fs::metadata(self.get_path(path)) {
            Ok(metadata) => metadata.is_file() && metadata.len() < range.end,
            // Without the area's directory, its volume may be unmounted.
            Err(error) => {
                error.kind() == io::ErrorKind::NotFound && self.get_area_path(path.0).is_dir()
            }
        }
    }

    fn write_range(&self, path: BlobPath, offset: u64, bytes: &[u8]) -> Result<u64, StoreError> {
        let _lock = self.hold_lock()?;
        let path = self.prepare_path(path)?;
        let mut file = open_private_file(&path)?;
        file.seek(SeekFrom::Start(offset))
            .and_then(|_| file.write_all(bytes))
            .and_then(|()| file.metadata())
            .map(|metadata| get_size_on_disk(&metadata))
            .map_err(StoreError::from_io(path))
    }

    fn persist_file(&self, source: BlobPath, destination: BlobPath) -> Result<(), StoreError> {
        let _lock = self.hold_lock()?;
        let (source_path, path) = (self.get_path(source), self.prepare_path(destination)?);
        let is_replacement = path.exists();
        sync_file(&source_path)
            .and_then(|()| fs::rename(&source_path, &path))
            .map_err(StoreError::from_io(&path))?;
        sync_directory(&self.get_area_path(destination.0)).inspect_err(|_| {
            // After a failure the caller expects both paths to be unchanged.
            drop(match is_replacement {
                true => fs::hard_link(&path, &source_path),
                false => fs::rename(&path, &source_path),
            })
        })
    }

    fn remove_file(&self, path: BlobPath) -> Result<(), StoreError> {
        let directory = self.hold_lock()?;
        if let Some(mut state) = directory
            .as_deref()
            .map(LockedDirectory::lock_snapshot_state)
            && BlobArea::DURABLE.contains(&path.0)
            && state.blob_ids.contains(&path.1)
            && self.prepare_path((BlobArea::Upload, path.1)).is_ok()
            && fs::rename(self.get_path(path), self.get_deleted_path(path.1)).is_ok()
        {
            state.deleted_blob_ids.push(path.1);
        }
        remove_file(&self.get_path(path))
    }

    fn list_files(&self, area: BlobArea) -> Result<Vec<(BlobId, u64)>, StoreError> {
        let files = self.list_metadata(area);
        let mut files = files.map_err(StoreError::from_io(self.get_area_path(area)))?;
        files.sort_by_key(|(_, metadata)| metadata.modified().ok());
        let get_size = |(blob_id, metadata)| (blob_id, get_size_on_disk(&metadata));
        Ok(files.into_iter().map(get_size).collect())
    }
}

fn get_area_name(area: BlobArea) -> &'static str {
    match area {
        BlobArea::Own => "own",
        BlobArea::Replica => "replicas",
        BlobArea::Cache => "cache",
        BlobArea::Partial => "partial",
        BlobArea::Upload => "uploads",
    }
}

/// Linux marks the pages of a failed fsync as clean, so a retry would succeed without writing them.
/// They are therefore written again, while the page cache has them.
fn sync_file(path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    file.sync_all().or_else(|error| {
        let (mut source, mut buffer) = (File::open(path)?, vec![0; 1 << 16]);
        // `io::copy` may ask the file system to share the blocks instead.
        while let length @ 1.. = source.read(&mut buffer)? {
            file.write_all(&buffer[..length])?;
        }
        Err(error)
    })
}

/// Holes do not count, so a peer cannot flush the cache by sending only the end of a large file.
fn get_size_on_disk(metadata: &fs::Metadata) -> u64 {
    #[cfg(unix)]
    return metadata
        .len()
        .min(std::os::unix::fs::MetadataExt::blocks(metadata) * 512);
    #[cfg(not(unix))]
    metadata.len()
}
