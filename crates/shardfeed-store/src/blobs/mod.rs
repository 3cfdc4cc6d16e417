//! Files. They are outside the database, so they never lengthen its transactions.
//!
//! Readers verify every block, so an incomplete file needs no fsync and no record of which blocks
//! it has.

mod damage;
mod database_storage;
mod directory_storage;
mod transfer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use shardfeed_core::blob::{BlobHasher, Block};
use shardfeed_core::{BlobId, GroupId};

pub use self::database_storage::DatabaseStorage;
pub(crate) use self::directory_storage::DirectoryStorage;
pub use self::transfer::BlobTransfer;
use self::transfer::Reservation;
use crate::{Store, StoreError};

/// The default limit on the size of [`BlobArea::Cache`].
pub const DEFAULT_BLOB_CACHE_BYTES: u64 = 2 << 30;
/// The least that a file counts against a quota, which bounds the number of files.
pub const MIN_BLOB_BYTES: u64 = 16 * 1024;

/// Why a file is on this device.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlobArea {
    /// A complete, durable file of this device's user.
    Own,
    /// A complete, durable file that another user asked this node to keep.
    Replica,
    /// Blocks that were read or forwarded. The least recently used file is evicted first.
    Cache,
    /// An unfinished download into `Own` or `Replica`.
    Partial,
    /// An unfinished upload, under a temporary id.
    Upload,
}

impl BlobArea {
    /// The areas that hold blocks under the file's id.
    pub const READABLE: [Self; 4] = [Self::Own, Self::Replica, Self::Cache, Self::Partial];
    /// The areas of complete files that are synced to disk.
    pub const DURABLE: [Self; 2] = [Self::Own, Self::Replica];
}

/// The name of a file in a [`BlobStorage`].
pub type BlobPath = (BlobArea, BlobId);

/// Where a host keeps sparse files. Every method blocks.
pub trait BlobStorage: Send + Sync {
    /// Reads `range`, which lies within the bytes of one write or of none. Bytes that were never
    /// written yield `None` or zeros.
    fn read_range(&self, path: BlobPath, range: Range<u64>) -> Option<Vec<u8>>;

    /// Whether bytes of `range` are certainly absent from the file. It is `false` after a read error.
    fn is_range_missing(&self, _path: BlobPath, _range: Range<u64>) -> bool {
        false
    }

    /// Writes `bytes`, creating the file if needed, and returns the space that the file uses.
    fn write_range(&self, path: BlobPath, offset: u64, bytes: &[u8]) -> Result<u64, StoreError>;

    /// Durably replaces `destination` by `source`.
    fn persist_file(&self, source: BlobPath, destination: BlobPath) -> Result<(), StoreError>;

    /// Removes a file if it exists.
    fn remove_file(&self, path: BlobPath) -> Result<(), StoreError>;

    /// Lists the files of `area` and the space that each uses, the least recently written first.
    fn list_files(&self, area: BlobArea) -> Result<Vec<(BlobId, u64)>, StoreError>;

    /// Frees any space that is set aside for deletions. The next write or removal takes it again.
    fn release_reserve(&self) {}
}

/// The files of one node.
pub struct BlobStore {
    storage: Box<dyn BlobStorage>,
    /// Loaded on first use.
    index: OnceLock<Mutex<Index>>,
    cache_quota_bytes: Mutex<u64>,
    /// The space for all files. The cache gets what the other areas leave of it.
    budget_bytes: Mutex<u64>,
    /// Set by a write that found the disk full, until the store has noticed it.
    pub(crate) has_failed_write: AtomicBool,
}

#[derive(Default)]
struct Index {
    /// The areas whose listing failed. Each use of the index repeats it.
    unlisted_areas: Vec<BlobArea>,
    /// The sequence number of each file's last use, and its size.
    files: BTreeMap<BlobPath, (u64, u64)>,
    by_last_use: BTreeMap<(BlobArea, u64), BlobId>,
    area_bytes: BTreeMap<BlobArea, u64>,
    last_sequence: u64,
    /// Uploads that no entry has named yet.
    unattached_uploads: BTreeSet<BlobId>,
    /// The blocks of durable files that a reader could not read or verify.
    damage_reports: BTreeMap<BlobPath, Block>,
    damaged_paths: BTreeSet<BlobPath>,
    /// Keyed by the sequence number of each [`BlobTransfer`].
    reservations: BTreeMap<u64, Reservation>,
}

/// An upload in progress. Dropping it deletes its temporary file.
pub struct BlobUpload {
    store: Arc<BlobStore>,
    path: BlobPath,
    offset: u64,
    hasher: BlobHasher,
}

impl Store {
    /// Returns the files of this store.
    pub fn get_blobs(&self) -> &Arc<BlobStore> {
        &self.blobs
    }
}

impl BlobStore {
    pub(crate) fn release_reserve(&self) {
        self.storage.release_reserve();
    }

    /// Opens the files in `storage`, which nothing else may use.
    pub fn new(storage: impl BlobStorage + 'static) -> Arc<Self> {
        Arc::new(Self {
            storage: Box::new(storage),
            index: OnceLock::new(),
            cache_quota_bytes: Mutex::new(DEFAULT_BLOB_CACHE_BYTES),
            budget_bytes: Mutex::new(u64::MAX),
            has_failed_write: AtomicBool::new(false),
        })
    }

    /// Returns the limit on the size of the cache.
    pub fn get_cache_quota(&self) -> u64 {
        *lock_mutex(&self.cache_quota_bytes)
    }

    /// Sets the limit on the size of the cache, which the next write to it enforces.
    pub fn set_cache_quota(&self, quota_bytes: u64) {
        *lock_mutex(&self.cache_quota_bytes) = quota_bytes;
    }

    /// Sets the space for all files, and evicts the cached files that exceed it.
    pub fn set_budget(&self, budget_bytes: u64) -> Result<(), StoreError> {
        *lock_mutex(&self.budget_bytes) = budget_bytes;
        self.evict_cache(self.get_cache_budget())
    }

    fn get_cache_budget(&self) -> u64 {
        let index = self.lock_index();
        let other_bytes =
            index.area_bytes.values().sum::<u64>() - index.get_area_bytes(BlobArea::Cache);
        lock_mutex(&self.budget_bytes).saturating_sub(other_bytes)
    }

    /// Returns the space that the files of `area` use.
    pub fn get_area_bytes(&self, area: BlobArea) -> u64 {
        self.lock_index().get_area_bytes(area)
    }

    /// Returns the space that all files use.
    pub fn get_used_bytes(&self) -> u64 {
        self.lock_index().area_bytes.values().sum()
    }

    /// Whether there is a file at `path`.
    pub fn contains(&self, path: BlobPath) -> bool {
        self.lock_index().files.contains_key(&path)
    }

    /// Returns the least recently used file of `area`.
    pub fn find_least_recently_used(&self, area: BlobArea) -> Option<BlobId> {
        let index = self.lock_index();
        let mut files = index.by_last_use.range((area, 0)..=(area, u64::MAX));
        files.next().map(|(_, blob_id)| *blob_id)
    }

    /// Returns the space that the file at `path` uses.
    pub fn get_file_bytes(&self, path: BlobPath) -> Option<u64> {
        self.lock_index().files.get(&path).map(|(_, size)| *size)
    }

    /// Starts an upload.
    pub fn start_upload(self: &Arc<Self>) -> BlobUpload {
        let mut index = self.lock_index();
        index.last_sequence += 1;
        let mut temporary_id = BlobId([0; 32]);
        temporary_id.0[..8].copy_from_slice(&index.last_sequence.to_be_bytes());
        BlobUpload {
            store: self.clone(),
            path: (BlobArea::Upload, temporary_id),
            offset: BlobHasher::DATA_OFFSET,
            hasher: BlobHasher::default(),
        }
    }

    /// Reads unverified bytes of one block, or returns `None` if they are not readable.
    pub fn read_range(&self, path: BlobPath, range: Range<u64>) -> Option<Vec<u8>> {
        let mut index = self.lock_index();
        let &(_, size) = index.files.get(&path)?;
        if range.start == 0 {
            index.record_use(path, size);
        }
        drop(index);
        self.storage.read_range(path, range)
    }

    /// See [`BlobStorage::is_range_missing`].
    pub fn is_range_missing(&self, path: BlobPath, range: Range<u64>) -> bool {
        self.storage.is_range_missing(path, range)
    }

    /// Writes bytes of a file's stored form. A write to the cache then enforces its quota.
    pub fn write_range(&self, path: BlobPath, offset: u64, bytes: &[u8]) -> Result<(), StoreError> {
        // The file is indexed first, so that it can be removed after a failed write.
        let mut index = self.lock_index();
        if !index.files.contains_key(&path) {
            index.record_use(path, 0);
        }
        drop(index);
        let size = self
            .storage
            .write_range(path, offset, bytes)
            .inspect_err(|error| {
                self.has_failed_write
                    .fetch_or(matches!(error, StoreError::DiskFull), Ordering::Relaxed);
            })?;
        self.lock_index().record_use(path, size);
        if path.0 == BlobArea::Cache {
            self.evict_cache(self.get_cache_quota().min(self.get_cache_budget()))?;
        }
        Ok(())
    }

    /// Evicts the least recently used files until the cache uses at most `cache_bytes_max`.
    pub fn evict_cache(&self, cache_bytes_max: u64) -> Result<(), StoreError> {
        self.evict_files(BlobArea::Cache, cache_bytes_max, &[])
            .map(drop)
    }

    /// Evicts the least recently used files until `area` uses at most `area_bytes_max`, and returns
    /// their ids. It evicts none of `excluded_ids`.
    pub fn evict_files(
        &self,
        area: BlobArea,
        area_bytes_max: u64,
        excluded_ids: &[BlobId],
    ) -> Result<Vec<BlobId>, StoreError> {
        let mut evicted_ids = Vec::new();
        loop {
            let index = self.lock_index();
            let mut files = index.by_last_use.range((area, 0)..=(area, u64::MAX));
            let oldest = files.find(|(_, blob_id)| !excluded_ids.contains(blob_id));
            let is_over_quota = index.get_area_bytes(area) > area_bytes_max;
            let Some((_, &blob_id)) = oldest.filter(|_| is_over_quota) else {
                return Ok(evicted_ids);
            };
            drop(index);
            self.remove_files(blob_id, &[area])?;
            evicted_ids.push(blob_id);
        }
    }

    /// Durably moves the complete file at `source` to `destination`, and drops its cached copy.
    pub fn persist_file(&self, source: BlobPath, destination: BlobPath) -> Result<(), StoreError> {
        self.storage.persist_file(source, destination)?;
        let mut index = self.lock_index();
        let size = index.remove_file(source).unwrap_or_default();
        index.record_use(destination, size);
        index.damaged_paths.remove(&destination);
        if index.damaged_paths.remove(&source) {
            index.damaged_paths.insert(destination);
        }
        drop(index);
        self.remove_files(destination.1, &[BlobArea::Cache])
            .map(drop)
    }

    /// Deletes the copies of a file in `areas` and returns whether there was any.
    pub fn remove_files(&self, blob_id: BlobId, areas: &[BlobArea]) -> Result<bool, StoreError> {
        let mut is_removed = false;
        for path in areas.iter().map(|area| (*area, blob_id)) {
            if self.contains(path) {
                self.storage.remove_file(path)?;
                let mut index = self.lock_index();
                index.damaged_paths.remove(&path);
                is_removed |= index.remove_file(path).is_some();
            }
        }
        Ok(is_removed)
    }

    pub(crate) fn list_durable_files(&self) -> Vec<BlobPath> {
        let index = self.lock_index();
        index
            .files
            .keys()
            .filter(|(area, _)| BlobArea::DURABLE.contains(area))
            .copied()
            .collect()
    }

    /// Lists the files of `area`.
    pub fn list_area_files(&self, area: BlobArea) -> Vec<BlobId> {
        let index = self.lock_index();
        let files = index.by_last_use.range((area, 0)..=(area, u64::MAX));
        files.map(|(_, blob_id)| *blob_id).collect()
    }

    /// Lists the private files of `group_id` in all areas.
    pub fn list_group_files(&self, group_id: GroupId) -> BTreeSet<BlobId> {
        let index = self.lock_index();
        let blob_ids = index.files.keys().map(|(_, blob_id)| *blob_id);
        blob_ids
            .filter(|blob_id| blob_id.is_in_group(group_id))
            .collect()
    }

    /// Sets whether `blob_id` was uploaded after the last entry that named it.
    pub fn set_unattached(&self, blob_id: BlobId, is_unattached: bool) {
        let uploads = &mut self.lock_index().unattached_uploads;
        match is_unattached {
            true => uploads.insert(blob_id),
            false => uploads.remove(&blob_id),
        };
    }

    /// Whether `blob_id` was uploaded again after the last entry that named it.
    pub fn is_unattached_upload(&self, blob_id: BlobId) -> bool {
        self.lock_index().unattached_uploads.contains(&blob_id)
    }

    /// Fails while an area cannot be listed. Its files count as missing until then.
    pub fn require_complete_index(&self) -> Result<(), StoreError> {
        self.list_missing_areas(&mut self.lock_index())
    }

    fn lock_index(&self) -> MutexGuard<'_, Index> {
        let mut index = lock_mutex(self.index.get_or_init(|| Mutex::new(self.load_index())));
        drop(self.list_missing_areas(&mut index));
        index
    }

    /// Also deletes interrupted uploads.
    fn load_index(&self) -> Index {
        let mut last_sequence = 0;
        for (blob_id, _) in self
            .storage
            .list_files(BlobArea::Upload)
            .unwrap_or_default()
        {
            // A new upload under the same temporary id would keep the bytes beyond its own.
            if self
                .storage
                .remove_file((BlobArea::Upload, blob_id))
                .is_err()
            {
                last_sequence = u64::from_be_bytes(blob_id.0.as_chunks().0[0]).max(last_sequence);
            }
        }
        let mut index = Index {
            unlisted_areas: BlobArea::READABLE.into(),
            last_sequence,
            ..Index::default()
        };
        if let Err(error) = self.list_missing_areas(&mut index) {
            tracing::error!(%error, "cannot list files");
        }
        index
    }

    fn list_missing_areas(&self, index: &mut Index) -> Result<(), StoreError> {
        let mut result = Ok(());
        for area in std::mem::take(&mut index.unlisted_areas) {
            match self.storage.list_files(area) {
                Ok(files) => (files.into_iter())
                    .for_each(|(blob_id, size)| index.record_use((area, blob_id), size)),
                Err(error) => {
                    index.unlisted_areas.push(area);
                    result = Err(error);
                }
            }
        }
        result
    }
}

impl std::fmt::Debug for BlobStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("BlobStore").finish_non_exhaustive()
    }
}

impl BlobUpload {
    /// Adds the next bytes, under the same condition as [`BlobHasher::append_blocks`].
    pub fn append_blocks(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        self.hasher.append_blocks(bytes);
        for block in bytes.chunks(shardfeed_core::blob::BLOCK_BYTES) {
            self.store.write_range(self.path, self.offset, block)?;
            self.offset += block.len() as u64;
        }
        Ok(())
    }

    /// Returns the store that holds the upload.
    pub fn get_store(&self) -> &Arc<BlobStore> {
        &self.store
    }

    /// Returns the number of bytes added.
    pub fn get_size(&self) -> u64 {
        self.offset - BlobHasher::DATA_OFFSET
    }

    /// Reads the added block at `index`, or returns `None` if it is not readable.
    pub fn read_block(&self, index: u64) -> Option<Vec<u8>> {
        let block_bytes = shardfeed_core::blob::BLOCK_BYTES as u64;
        let start = Some(BlobHasher::DATA_OFFSET + index * block_bytes)
            .filter(|start| *start < self.offset)?;
        self.store
            .read_range(self.path, start..self.offset.min(start + block_bytes))
    }

    /// Makes the upload durable as a public file, or as a private file of `group_id`.
    pub fn finish(self, group_id: Option<GroupId>) -> Result<BlobId, StoreError> {
        Ok(self.persist_upload(group_id)?.0)
    }

    /// Like [`Self::finish`], and also returns whether the user's files lacked an equal one.
    pub fn persist_upload(
        mut self,
        group_id: Option<GroupId>,
    ) -> Result<(BlobId, bool), StoreError> {
        let blob = std::mem::take(&mut self.hasher).finish(group_id);
        self.store
            .write_range(self.path, self.offset, &blob.trailer)?;
        self.store.write_range(self.path, 0, &blob.header)?;
        let is_new = !self.store.contains((BlobArea::Own, blob.blob_id));
        self.store.set_unattached(blob.blob_id, true);
        self.store
            .persist_file(self.path, (BlobArea::Own, blob.blob_id))?;
        Ok((blob.blob_id, is_new))
    }
}

impl Drop for BlobUpload {
    fn drop(&mut self) {
        drop(self.store.remove_files(self.path.1, &[BlobArea::Upload]));
    }
}

impl Index {
    fn get_area_bytes(&self, area: BlobArea) -> u64 {
        self.area_bytes.get(&area).copied().unwrap_or(0)
    }

    fn record_use(&mut self, path: BlobPath, size: u64) {
        self.remove_file(path);
        let size = size.max(MIN_BLOB_BYTES);
        self.last_sequence += 1;
        self.files.insert(path, (self.last_sequence, size));
        self.by_last_use
            .insert((path.0, self.last_sequence), path.1);
        *self.area_bytes.entry(path.0).or_default() += size;
    }

    /// Returns the size of the file.
    fn remove_file(&mut self, path: BlobPath) -> Option<u64> {
        let (sequence, size) = self.files.remove(&path)?;
        self.by_last_use.remove(&(path.0, sequence));
        *self.area_bytes.entry(path.0).or_default() -= size;
        Some(size)
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A storage in which every removal fails.
    struct UnremovableStorage(Arc<DatabaseStorage>);

    impl BlobStorage for UnremovableStorage {
        fn read_range(&self, path: BlobPath, range: Range<u64>) -> Option<Vec<u8>> {
            self.0.read_range(path, range)
        }

        fn write_range(
            &self,
            path: BlobPath,
            offset: u64,
            bytes: &[u8],
        ) -> Result<u64, StoreError> {
            self.0.write_range(path, offset, bytes)
        }

        fn persist_file(&self, source: BlobPath, destination: BlobPath) -> Result<(), StoreError> {
            self.0.persist_file(source, destination)
        }

        fn remove_file(&self, _: BlobPath) -> Result<(), StoreError> {
            Err(StoreError::DiskFull)
        }

        fn list_files(&self, area: BlobArea) -> Result<Vec<(BlobId, u64)>, StoreError> {
            self.0.list_files(area)
        }
    }

    #[test]
    fn an_upload_does_not_reuse_the_file_of_an_earlier_start() {
        let storage = Arc::new(DatabaseStorage::in_memory());
        let open_store = || BlobStore::new(UnremovableStorage(storage.clone()));
        open_store()
            .start_upload()
            .append_blocks(&vec![1; 1 << 20])
            .unwrap();
        let store = open_store();
        let mut upload = store.start_upload();
        upload.append_blocks(b"small").unwrap();
        let path = (BlobArea::Own, upload.finish(None).unwrap());
        assert_eq!(store.get_file_bytes(path), Some(MIN_BLOB_BYTES));
    }
}
