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
        self.data_directory.join("blobs")
    }

    fn get_area_path(&self, area: BlobArea) -> PathBuf {
        self.get_root_path().join(match area {
            BlobArea::Own => "own",
            BlobArea::Replica => "replicas",
            BlobArea::Cache => "cache",
            BlobArea::Partial => "partial",
            BlobArea::Upload => "uploads",
        })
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
        sync_file(&source_path)
            .and_then(|()| fs::rename(source_path, &path))
            .map_err(StoreError::from_io(path))?;
        sync_directory(&self.get_area_path(destination.0))
    }

    fn remove_file(&self, path: BlobPath) -> Result<(), StoreError> {
        let _lock = self.hold_lock()?;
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

/// Durably copies the files that cannot be evicted from `data_directory` to `output_directory`,
/// and returns their size. The node may keep running.
pub fn copy_durable_blobs(
    data_directory: &Path,
    output_directory: &Path,
) -> Result<u64, StoreError> {
    let [source, destination] = [data_directory, output_directory].map(DirectoryStorage::new);
    let mut byte_count = 0;
    for area in [BlobArea::Own, BlobArea::Replica] {
        let files = source.list_files(area)?;
        for (blob_id, _) in &files {
            let path = destination.prepare_path((area, *blob_id))?;
            match fs::copy(source.get_path((area, *blob_id)), &path) {
                // The file was deleted after it was listed.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => {
                    let result = result.and_then(|size| sync_file(&path).map(|()| size));
                    byte_count += result.map_err(StoreError::from_io(path))?;
                }
            }
        }
        if !files.is_empty() {
            sync_directory(&destination.get_area_path(area))?;
        }
    }
    Ok(byte_count)
}

fn sync_file(path: &Path) -> io::Result<()> {
    File::options().write(true).open(path)?.sync_all()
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
