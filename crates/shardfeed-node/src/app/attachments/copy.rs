//! Verified access to this node's copy of one file.

use std::sync::Arc;

use shardfeed_core::blob::{BLOCK_BYTES, BlobSeal, BlobVerifier, Block, InvalidBlock};
use shardfeed_core::crypto::compute_hash;
use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::{BlobArea, BlobPath, BlobStore, BlobTransfer, StoreError};

/// A mirror cannot verify a sealed block, so it stores this for each, after the stored form. It is
/// missing or zero for a block that a release up to 0.3.0 wrote.
type Checksum = [u8; 8];

fn compute_checksum(bytes: &[u8]) -> Checksum {
    let hash = compute_hash("shardfeed v1 sealed block", &[bytes]);
    std::array::from_fn(|index| hash.0[index])
}

pub(crate) struct LocalCopy {
    store: Arc<BlobStore>,
    blob_id: BlobId,
    verifier: BlobVerifier,
    is_sealed: bool,
    /// Set if the copy is being completed in [`BlobArea::Partial`], as opposed to cached.
    transfer: Option<BlobTransfer>,
    /// The first write to `Partial` that failed.
    write_error: Option<StoreError>,
    damaged_block: Option<Block>,
}

impl LocalCopy {
    /// A private file verifies only if `group_id` is its group, so no other route can obtain it.
    pub(crate) fn new(store: Arc<BlobStore>, blob_id: BlobId, group_id: Option<GroupId>) -> Self {
        let group_id = group_id.filter(|group_id| blob_id.is_in_group(*group_id));
        Self {
            store,
            blob_id,
            verifier: BlobVerifier::new(blob_id, group_id),
            is_sealed: false,
            transfer: None,
            write_error: None,
            damaged_block: None,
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
            is_sealed: true,
            ..Self::new(store, blob_id, None)
        }
    }

    /// Collects every block that is read or inserted from now on, for [`Self::persist`].
    pub(crate) fn into_retained(self) -> Self {
        Self {
            transfer: Some(self.store.start_transfer(self.blob_id)),
            ..self
        }
    }

    /// Reserves `size` bytes in `area` until this retained copy is dropped.
    pub(crate) fn reserve_space(&self, area: BlobArea, size: u64) {
        if let Some(transfer) = &self.transfer {
            transfer.reserve_space(area, size);
        }
    }

    /// Sets the block that a download fetches before it reads the rest of this copy.
    pub(crate) fn set_damaged_block(&mut self, block: Option<Block>) {
        self.damaged_block = block;
    }

    /// Returns the damaged block or its highest invalid ancestor, unless some area has a valid one.
    pub(crate) fn find_unrepaired_block(&mut self) -> Option<Block> {
        self.get_size()?;
        self.read_block(self.damaged_block?).err()
    }

    pub(crate) fn get_blob_id(&self) -> BlobId {
        self.blob_id
    }

    /// Returns the size of the file once its header is verified.
    pub(crate) fn get_size(&self) -> Option<u64> {
        self.verifier.size()
    }

    /// Returns the size of the file if this node has a durable copy that is not known to be damaged.
    pub(crate) fn read_durable_size(&mut self) -> Option<u64> {
        BlobArea::DURABLE.into_iter().find(|area| {
            self.store.is_intact(self.get_path(*area)) && self.verify_block(*area, Block::Header)
        })?;
        self.get_size()
    }

    /// Like [`Self::read_durable_size`], but it reads and verifies every block.
    pub(crate) fn verify_durable_size(&mut self) -> Option<u64> {
        (BlobArea::DURABLE.into_iter()).find(|area| self.verify_file(*area))?;
        self.get_size()
    }

    /// Reads every block of the durable copies, and returns whether one of them is damaged.
    pub(crate) fn has_damaged_copy(&mut self) -> bool {
        let mut is_damaged = false;
        for area in BlobArea::DURABLE {
            // The file may be deleted or moved during the read.
            is_damaged |= !self.verify_file(area) && self.store.contains(self.get_path(area));
        }
        is_damaged
    }

    /// Whether no area has a valid `block`, although its ancestors are valid and each durable copy
    /// returns bytes for it or lacks them. A read error may be temporary, so it does not count.
    pub(crate) fn is_block_corrupt(&mut self, block: Block) -> bool {
        self.read_block(block) == Err(block)
            && self.verifier.locate_block(block).is_some_and(|range| {
                let paths = BlobArea::DURABLE.map(|area| self.get_path(area));
                let mut paths =
                    (paths.into_iter().filter(|path| self.store.contains(*path))).peekable();
                paths.peek().is_some()
                    && paths.all(|path| {
                        self.store.read_range(path, range.clone()).is_some()
                            || self.store.is_range_missing(path, range.clone())
                    })
            })
    }

    /// Whether `block` and its ancestors are valid in `area`.
    pub(super) fn verify_block(&mut self, area: BlobArea, block: Block) -> bool {
        while let Some(ancestor) = self.verifier.find_unverified_ancestor(block) {
            if self.read_from_area(area, ancestor).is_none() {
                return false;
            }
        }
        self.read_from_area(area, block).is_some()
    }

    fn verify_file(&mut self, area: BlobArea) -> bool {
        // Verifying the header discards the ancestors that came from other areas.
        let is_valid = self.verify_block(area, Block::Header)
            && (0..self.get_size().unwrap_or(0))
                .step_by(BLOCK_BYTES)
                .all(|offset| self.verify_block(area, Block::at_offset(offset)));
        if is_valid {
            self.store.set_damaged(self.get_path(area), false);
        }
        is_valid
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
        if self.transfer.is_some() {
            self.retain_block(block, offset, bytes);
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
        self.reserve_space(BlobArea::Partial, 0);
        if self.verify_file(area) {
            return (self.store.remove_files(self.blob_id, &[BlobArea::Partial])).map(drop);
        }
        self.check_writes()?;
        // A concurrent transfer has moved the shared partial file, so the present one has holes. No reader
        // verifies a sealed copy before the mirror confirms it.
        let is_complete = match self.is_sealed {
            true => self.verify_file(BlobArea::Partial),
            false => self.verify_block(BlobArea::Partial, Block::Header),
        };
        if !is_complete {
            return Err(StoreError::Io {
                path: format!("blobs/partial/{}", self.blob_id).into(),
                source: Arc::new(std::io::ErrorKind::NotFound.into()),
            });
        }
        self.store
            .persist_file(self.get_path(BlobArea::Partial), self.get_path(area))
    }

    fn get_path(&self, area: BlobArea) -> BlobPath {
        (area, self.blob_id)
    }

    fn read_single_block(&mut self, block: Block) -> Option<Vec<u8>> {
        let (area, bytes) = (BlobArea::READABLE.into_iter().rev())
            .find_map(|area| Some((area, self.read_from_area(area, block)?)))?;
        if self.transfer.is_some() && area != BlobArea::Partial {
            self.retain_block(block, self.verifier.locate_block(block)?.start, &bytes);
        }
        Some(bytes)
    }

    fn read_from_area(&mut self, area: BlobArea, block: Block) -> Option<Vec<u8>> {
        let (path, range) = (self.get_path(area), self.verifier.locate_block(block)?);
        // The verifier keeps what it accepts, and such a block is not read or requested again.
        let bytes = self.store.read_range(path, range).filter(|bytes| {
            (!self.is_sealed || self.is_sealed_block_intact(path, block, bytes))
                && self.verifier.verify_block(block, bytes).is_ok()
        });
        if bytes.is_none() {
            self.store.report_damage(path, block);
        }
        bytes
    }

    fn is_sealed_block_intact(&self, path: BlobPath, block: Block, bytes: &[u8]) -> bool {
        if block != Block::Header {
            return self.matches_checksum(path, block, bytes);
        }
        let mut candidate = Self::for_sealed_id(self.store.clone(), self.blob_id);
        let Some(length) = (candidate.verifier.verify_block(block, bytes).ok())
            .and(candidate.verifier.get_stored_length())
        else {
            return false;
        };
        // A wrong size hides all checksums, so a file without them must end with its stored form.
        let read_byte = |offset: u64| self.store.read_range(path, offset..offset + 1);
        candidate.matches_checksum(path, block, bytes)
            && (candidate.read_checksum(path, block).is_some()
                || read_byte(length - 1).is_some()
                    && read_byte(length).is_none_or(|bytes| bytes == [0]))
    }

    /// Without a checksum, only a durable block of an earlier release counts. A hole reads as zeros, which
    /// the verifier cannot tell from fewer than eight bytes of ciphertext.
    fn matches_checksum(&self, path: BlobPath, block: Block, bytes: &[u8]) -> bool {
        match self.read_checksum(path, block) {
            Some(expected) => expected == compute_checksum(bytes),
            None => path.0 != BlobArea::Partial && bytes.iter().any(|byte| *byte != 0),
        }
    }

    /// Returns the offset of the [`Checksum`] of `block`, if this copy is sealed.
    fn locate_checksum(&self, block: Block) -> Option<u64> {
        let stored_length = (self.verifier.get_stored_length()).filter(|_| self.is_sealed)?;
        // Each level may end with a short block.
        let level = match block {
            Block::Header => 0,
            Block::Node { level, .. } => u64::from(level),
        };
        let offset = self.verifier.locate_block(block)?.start;
        let index = offset.div_ceil(BLOCK_BYTES as u64) + level;
        Some(stored_length + index * size_of::<Checksum>() as u64)
    }

    fn read_checksum(&self, path: BlobPath, block: Block) -> Option<Checksum> {
        let offset = self.locate_checksum(block)?;
        let range = offset..offset + size_of::<Checksum>() as u64;
        let checksum = self.store.read_range(path, range)?.try_into().ok();
        checksum.filter(|checksum| *checksum != Checksum::default())
    }

    fn retain_block(&mut self, block: Block, offset: u64, bytes: &[u8]) {
        let path = self.get_path(BlobArea::Partial);
        let mut result = self.store.write_range(path, offset, bytes);
        if let Some(offset) = self.locate_checksum(block) {
            result = result.and((self.store).write_range(path, offset, &compute_checksum(bytes)));
        }
        if let Err(error) = result {
            self.write_error.get_or_insert(error);
        }
    }
}
