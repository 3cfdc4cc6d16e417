//! Verified access to this node's copy of one file.

use std::sync::Arc;

use shardfeed_core::blob::{BlobSeal, BlobVerifier, Block, InvalidBlock};
use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::{BlobArea, BlobPath, BlobStore, StoreError};

pub(crate) struct LocalCopy {
    store: Arc<BlobStore>,
    blob_id: BlobId,
    verifier: BlobVerifier,
    /// Whether the copy is being completed in [`BlobArea::Partial`], as opposed to cached.
    is_retained: bool,
    /// The first write to `Partial` that failed.
    write_error: Option<StoreError>,
}

impl LocalCopy {
    /// A private file verifies only if `group_id` is its group, so no other route can obtain it.
    pub(crate) fn new(store: Arc<BlobStore>, blob_id: BlobId, group_id: Option<GroupId>) -> Self {
        let group_id = group_id.filter(|group_id| blob_id.is_in_group(*group_id));
        Self {
            store,
            blob_id,
            verifier: BlobVerifier::new(blob_id, group_id),
            is_retained: false,
            write_error: None,
        }
    }

    /// Opens a mirror's sealed copy.
    pub(crate) fn for_alias(store: Arc<BlobStore>, alias: BlobId, group_id: GroupId) -> Self {
        Self::for_sealed_id(store, BlobId::for_sealed_copy(group_id, alias))
    }

    /// Opens the sealed copy that a mirror stores as `blob_id`.
    pub(crate) fn for_sealed_id(store: Arc<BlobStore>, blob_id: BlobId) -> Self {
        Self {
            verifier: BlobVerifier::for_sealed_copy(blob_id),
            ..Self::new(store, blob_id, None)
        }
    }

    /// Collects every block that is read or inserted from now on, for [`Self::persist`].
    pub(crate) fn into_retained(self) -> Self {
        Self {
            is_retained: true,
            ..self
        }
    }

    pub(crate) fn get_blob_id(&self) -> BlobId {
        self.blob_id
    }

    /// Returns the size of the file once its header is verified.
    pub(crate) fn get_size(&self) -> Option<u64> {
        self.verifier.size()
    }

    /// Returns the size of the file if this node has a complete, durable copy.
    pub(crate) fn read_durable_size(&mut self) -> Option<u64> {
        let mut areas = [BlobArea::Own, BlobArea::Replica].into_iter();
        areas.find_map(|area| self.read_from_area(area, Block::Header))?;
        self.get_size()
    }

    /// Whether this node has the file's last block. Transfers run forward, so it then very likely
    /// has all of them.
    pub(crate) fn has_last_block(&mut self) -> bool {
        (self.get_size().is_some() || self.read_block(Block::Header).is_ok())
            && self
                .verifier
                .find_last_block()
                .is_some_and(|block| self.read_block(block).is_ok())
    }

    /// Returns `block`, or else the highest of it and its ancestors that is missing or damaged.
    pub(crate) fn read_block(&mut self, block: Block) -> Result<Vec<u8>, Block> {
        self.load_ancestors(block)?;
        self.read_single_block(block).ok_or(block)
    }

    /// Verifies the ancestors of `block` from disk. The error is the highest one that is missing.
    pub(crate) fn load_ancestors(&mut self, block: Block) -> Result<(), Block> {
        while let Some(ancestor) = self.verifier.find_unverified_ancestor(block) {
            self.read_single_block(ancestor).ok_or(ancestor)?;
        }
        Ok(())
    }

    /// Seals or unseals the bytes of `block`.
    pub(crate) fn apply_seal(&self, seal: &BlobSeal, block: Block, bytes: &mut [u8]) {
        if let Some(range) = self.verifier.locate_block(block) {
            seal.apply_keystream(range.start, bytes);
        }
    }

    /// Verifies a block from a peer and stores it. A file that fits neither the cache nor the disk
    /// is streamed without being cached.
    pub(crate) fn insert_block(&mut self, block: Block, bytes: &[u8]) -> Result<(), InvalidBlock> {
        let offset = self.verifier.verify_block(block, bytes)?.start;
        if self.is_retained {
            self.retain_bytes(offset, bytes);
        } else if self.get_size() < Some(self.store.get_cache_quota())
            && let Err(error) =
                self.store
                    .write_range(self.get_path(BlobArea::Cache), offset, bytes)
        {
            tracing::debug!(%error, "cannot cache a block");
        }
        Ok(())
    }

    /// Fails if a block of a retained copy could not be written.
    pub(crate) fn check_writes(&self) -> Result<(), StoreError> {
        self.write_error.clone().map_or(Ok(()), Err)
    }

    /// Makes a retained copy durable in `area`, after all of its blocks were read or inserted.
    pub(crate) fn persist(&mut self, area: BlobArea) -> Result<(), StoreError> {
        // A concurrent transfer has moved the shared partial file, so the present one has holes.
        if self.read_from_area(area, Block::Header).is_some() {
            return (self.store.remove_files(self.blob_id, &[BlobArea::Partial])).map(drop);
        }
        self.check_writes()?;
        self.store
            .persist_file(self.get_path(BlobArea::Partial), self.get_path(area))
    }

    fn get_path(&self, area: BlobArea) -> BlobPath {
        (area, self.blob_id)
    }

    fn read_single_block(&mut self, block: Block) -> Option<Vec<u8>> {
        let (area, bytes) = (BlobArea::READABLE.into_iter().rev())
            .find_map(|area| Some((area, self.read_from_area(area, block)?)))?;
        if self.is_retained && area != BlobArea::Partial {
            self.retain_bytes(self.verifier.locate_block(block)?.start, &bytes);
        }
        Some(bytes)
    }

    fn read_from_area(&mut self, area: BlobArea, block: Block) -> Option<Vec<u8>> {
        let range = self.verifier.locate_block(block)?;
        let bytes = self.store.read_range(self.get_path(area), range)?;
        self.verifier
            .verify_block(block, &bytes)
            .is_ok()
            .then_some(bytes)
    }

    fn retain_bytes(&mut self, offset: u64, bytes: &[u8]) {
        if let Err(error) = self
            .store
            .write_range(self.get_path(BlobArea::Partial), offset, bytes)
        {
            self.write_error.get_or_insert(error);
        }
    }
}
