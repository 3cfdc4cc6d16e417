//! Files on disk. They are outside the database, so they never lengthen its transactions.
//!
//! `own/` holds this device's uploads, durably. `cache/` holds fetched files, possibly with holes,
//! within a quota. Readers verify every block, so the cache needs no fsync and no record of which
//! blocks it has.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, OnceLock, PoisonError},
    time::SystemTime,
};

use shardfeed_core::{BlobId, GroupId, blob::BlobHasher};
use tempfile::NamedTempFile;

use crate::StoreError;

const ROOT_DIRECTORY: &str = "blobs";
const UPLOAD_DIRECTORY: &str = "uploads";
/// The least that a file counts against the quota, which bounds the number of files.
const MIN_CACHED_FILE_BYTES: u64 = 16 * 1024;

/// Where a file is kept.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlobArea {
    /// Uploaded on this device, and never evicted.
    Own,
    /// Fetched from a peer.
    Cache,
}

/// The files of one data directory. Every method blocks.
#[derive(Debug)]
pub struct BlobStore {
    directory: PathBuf,
    quota_bytes: u64,
    cache_index: OnceLock<Mutex<CacheIndex>>,
}

#[derive(Debug, Default)]
struct CacheIndex {
    /// The sequence number of each file's last use, and its size on disk.
    files: BTreeMap<BlobId, (u64, u64)>,
    by_last_use: BTreeSet<(u64, BlobId)>,
    total_bytes: u64,
}

/// An upload in progress. Dropping it deletes its temporary file.
pub struct BlobUpload {
    file: NamedTempFile,
    hasher: BlobHasher,
}

impl BlobStore {
    /// Opens the store and deletes interrupted uploads. The caller must hold the directory's lock.
    pub fn open(data_directory: &Path, quota_bytes: u64) -> Self {
        let directory = data_directory.join(ROOT_DIRECTORY);
        drop(fs::remove_dir_all(directory.join(UPLOAD_DIRECTORY)));
        Self {
            directory,
            quota_bytes,
            cache_index: OnceLock::new(),
        }
    }

    /// Returns the limit on the size of the cache.
    pub fn quota_bytes(&self) -> u64 {
        self.quota_bytes
    }

    /// Returns the size of the cache on disk.
    pub fn get_cache_bytes(&self) -> u64 {
        self.lock_cache_index().total_bytes
    }

    /// Starts an upload.
    pub fn start_upload(&self) -> Result<BlobUpload, StoreError> {
        let directory = self.directory.join(UPLOAD_DIRECTORY);
        let create_file = || {
            fs::create_dir_all(&directory)?;
            let mut file = NamedTempFile::new_in(&directory)?;
            file.seek(SeekFrom::Start(BlobHasher::DATA_OFFSET))?;
            Ok(BlobUpload {
                file,
                hasher: BlobHasher::default(),
            })
        };
        create_file().map_err(StoreError::from_io(&directory))
    }

    /// Makes an upload durable as a public file, or as a private file of `group_id`.
    pub fn finish_upload(
        &self,
        upload: BlobUpload,
        group_id: Option<GroupId>,
    ) -> Result<BlobId, StoreError> {
        let BlobUpload { mut file, hasher } = upload;
        let blob = hasher.finish(group_id);
        let path = self.get_path(BlobArea::Own, blob.blob_id);
        let save_file = || {
            file.write_all(&blob.trailer)?;
            file.rewind()?;
            file.write_all(&blob.header)?;
            file.as_file().sync_all()?;
            fs::create_dir_all(self.get_area_path(BlobArea::Own))?;
            file.persist(&path)?;
            self.sync_own_directory()
        };
        save_file().map_err(StoreError::from_io(&path))?;
        Ok(blob.blob_id)
    }

    /// Reads unverified bytes of a file's stored form, or returns `None` if they are not readable.
    pub fn read_range(
        &self,
        area: BlobArea,
        blob_id: BlobId,
        range: Range<u64>,
    ) -> Option<Vec<u8>> {
        let mut file = File::open(self.get_path(area, blob_id)).ok()?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        file.seek(SeekFrom::Start(range.start))
            .and_then(|_| file.read_exact(&mut bytes))
            .ok()?;
        if area == BlobArea::Cache && range.start == 0 {
            let mut index = self.lock_cache_index();
            if let Some(&(_, size)) = index.files.get(&blob_id) {
                index.record_use(blob_id, size);
            }
        }
        Some(bytes)
    }

    /// Writes verified bytes to the cache, then evicts the least recently used files over the quota.
    pub fn write_cached_range(
        &self,
        blob_id: BlobId,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), StoreError> {
        let path = self.get_path(BlobArea::Cache, blob_id);
        let write_file = || {
            fs::create_dir_all(self.get_area_path(BlobArea::Cache))?;
            let mut file = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path)?;
            file.seek(SeekFrom::Start(offset))?;
            file.write_all(bytes)?;
            file.metadata()
        };
        let mut index = self.lock_cache_index();
        index.record_use(
            blob_id,
            get_size_on_disk(&write_file().map_err(StoreError::from_io(&path))?),
        );
        while index.total_bytes > self.quota_bytes
            && let Some(&(_, oldest)) = index.by_last_use.first()
        {
            self.remove_file(BlobArea::Cache, oldest)?;
            index.remove_file(oldest);
        }
        Ok(())
    }

    /// Deletes this device's copies of a file and returns whether there was any.
    pub fn delete_blob(&self, blob_id: BlobId) -> Result<bool, StoreError> {
        Ok(self.evict_blob(blob_id)? | self.remove_file(BlobArea::Own, blob_id)?)
    }

    /// Deletes the fetched copy of a file and returns whether there was one.
    pub fn evict_blob(&self, blob_id: BlobId) -> Result<bool, StoreError> {
        let mut index = self.lock_cache_index();
        index.remove_file(blob_id);
        self.remove_file(BlobArea::Cache, blob_id)
    }

    /// Whether an upload of the file finished on this device at or after `time`.
    pub fn is_uploaded_since(&self, blob_id: BlobId, time: SystemTime) -> bool {
        fs::metadata(self.get_path(BlobArea::Own, blob_id))
            .and_then(|metadata| metadata.modified())
            .is_ok_and(|modified_at| modified_at >= time)
    }

    /// Deletes the fetched files of a group.
    pub fn evict_group(&self, group_id: GroupId) -> Result<(), StoreError> {
        let mut index = self.lock_cache_index();
        let blob_ids: Vec<_> = index
            .files
            .keys()
            .copied()
            .filter(|blob_id| blob_id.is_in_group(group_id))
            .collect();
        for blob_id in blob_ids {
            self.remove_file(BlobArea::Cache, blob_id)?;
            index.remove_file(blob_id);
        }
        Ok(())
    }

    /// Durably copies this device's uploads into another data directory and returns their size.
    pub fn copy_own_blobs(&self, data_directory: &Path) -> Result<u64, StoreError> {
        let destination = Self::open(data_directory, 0);
        let copy_files = || {
            fs::create_dir_all(destination.get_area_path(BlobArea::Own))?;
            let mut byte_count = 0;
            for (blob_id, _) in self.list_files(BlobArea::Own)? {
                let path = destination.get_path(BlobArea::Own, blob_id);
                byte_count += fs::copy(self.get_path(BlobArea::Own, blob_id), &path)?;
                File::options().write(true).open(path)?.sync_all()?;
            }
            destination.sync_own_directory().map(|()| byte_count)
        };
        copy_files().map_err(StoreError::from_io(data_directory))
    }

    fn get_area_path(&self, area: BlobArea) -> PathBuf {
        self.directory.join(match area {
            BlobArea::Own => "own",
            BlobArea::Cache => "cache",
        })
    }

    fn get_path(&self, area: BlobArea, blob_id: BlobId) -> PathBuf {
        self.get_area_path(area).join(blob_id.to_string())
    }

    /// Syncs `own`, `blobs` and the data directory, any of which may have a new entry.
    fn sync_own_directory(&self) -> io::Result<()> {
        let directory = std::path::absolute(self.get_area_path(BlobArea::Own))?;
        directory
            .ancestors()
            .take(3)
            .try_for_each(|path| File::open(path)?.sync_all())
    }

    fn remove_file(&self, area: BlobArea, blob_id: BlobId) -> Result<bool, StoreError> {
        let path = self.get_path(area, blob_id);
        match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            result => result.map(|()| true).map_err(StoreError::from_io(path)),
        }
    }

    fn list_files(&self, area: BlobArea) -> io::Result<Vec<(BlobId, fs::Metadata)>> {
        let (directory, mut files) = (self.get_area_path(area), Vec::new());
        if directory.try_exists()? {
            for entry in fs::read_dir(directory)? {
                let entry = entry?;
                if let Ok(blob_id) = entry.file_name().to_string_lossy().parse() {
                    files.push((blob_id, entry.metadata()?));
                }
            }
        }
        Ok(files)
    }

    /// The index is loaded on first use, in the order in which the files were written.
    fn lock_cache_index(&self) -> MutexGuard<'_, CacheIndex> {
        let load_index = || {
            let mut files = self.list_files(BlobArea::Cache).unwrap_or_default();
            files.sort_by_key(|(_, metadata)| metadata.modified().ok());
            let mut index = CacheIndex::default();
            for (blob_id, metadata) in files {
                index.record_use(blob_id, get_size_on_disk(&metadata));
            }
            Mutex::new(index)
        };
        self.cache_index
            .get_or_init(load_index)
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

impl BlobUpload {
    /// Adds the next bytes, under the same condition as [`BlobHasher::append_blocks`].
    pub fn append_blocks(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.hasher.append_blocks(bytes);
        self.file
            .write_all(bytes)
            .map_err(StoreError::from_io(self.file.path()))
    }
}

impl CacheIndex {
    fn record_use(&mut self, blob_id: BlobId, size: u64) {
        self.remove_file(blob_id);
        let sequence = self
            .by_last_use
            .last()
            .map_or(0, |(sequence, _)| sequence + 1);
        self.files.insert(blob_id, (sequence, size));
        self.by_last_use.insert((sequence, blob_id));
        self.total_bytes += size;
    }

    fn remove_file(&mut self, blob_id: BlobId) {
        if let Some((sequence, size)) = self.files.remove(&blob_id) {
            self.by_last_use.remove(&(sequence, blob_id));
            self.total_bytes -= size;
        }
    }
}

/// Holes do not count, so a peer cannot flush the cache by sending only the end of a large file.
fn get_size_on_disk(metadata: &fs::Metadata) -> u64 {
    #[cfg(unix)]
    let size = metadata
        .len()
        .min(std::os::unix::fs::MetadataExt::blocks(metadata) * 512);
    #[cfg(not(unix))]
    let size = metadata.len();
    size.max(MIN_CACHED_FILE_BYTES)
}
