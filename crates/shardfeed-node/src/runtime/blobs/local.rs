//! Verified access to this device's copy of one file.

use std::sync::Arc;

use shardfeed_core::{
    BlobId, GroupId,
    blob::{BlobVerifier, Block, InvalidBlock},
};
use shardfeed_store::BlobArea;

use super::BlobService;

pub(super) struct LocalBlob {
    service: Arc<BlobService>,
    pub(super) blob_id: BlobId,
    pub(super) verifier: BlobVerifier,
    /// The area that had the last block comes first.
    areas: [BlobArea; 2],
}

impl LocalBlob {
    pub(super) fn new(
        service: Arc<BlobService>,
        blob_id: BlobId,
        group_id: Option<GroupId>,
    ) -> Self {
        Self {
            service,
            blob_id,
            verifier: BlobVerifier::new(blob_id, group_id),
            areas: [BlobArea::Own, BlobArea::Cache],
        }
    }

    /// Returns `block` if this device has an intact copy of it and of its ancestors.
    pub(super) async fn read_block(&mut self, block: Block) -> Option<Vec<u8>> {
        match self.find_missing_ancestor(block).await {
            Some(_) => None,
            None => self.read_single_block(block).await,
        }
    }

    /// Verifies the ancestors of `block` from disk, and returns the highest one that is missing.
    pub(super) async fn find_missing_ancestor(&mut self, block: Block) -> Option<Block> {
        loop {
            let ancestor = self.verifier.find_unverified_ancestor(block)?;
            if self.read_single_block(ancestor).await.is_none() {
                return Some(ancestor);
            }
        }
    }

    /// Verifies a block from a peer and caches it. A file that does not fit the quota or the disk
    /// is streamed without being cached.
    pub(super) async fn insert_block(
        &mut self,
        block: Block,
        bytes: &[u8],
    ) -> Result<(), InvalidBlock> {
        let offset = self.verifier.verify_block(block, bytes)?.start;
        if self.verifier.size() < Some(self.service.store.quota_bytes()) {
            let (blob_id, bytes) = (self.blob_id, bytes.to_vec());
            if let Ok(Err(error)) = self
                .service
                .call_store(move |store| store.write_cached_range(blob_id, offset, &bytes))
                .await
            {
                tracing::debug!(%error, "cannot cache a block");
            }
        }
        Ok(())
    }

    async fn read_single_block(&mut self, block: Block) -> Option<Vec<u8>> {
        for _ in 0..self.areas.len() {
            let (area, blob_id, range) = (
                self.areas[0],
                self.blob_id,
                self.verifier.locate_block(block)?,
            );
            let bytes = self
                .service
                .call_store(move |store| store.read_range(area, blob_id, range))
                .await
                .ok()?;
            if let Some(bytes) =
                bytes.filter(|bytes| self.verifier.verify_block(block, bytes).is_ok())
            {
                return Some(bytes);
            }
            self.areas.reverse();
        }
        None
    }
}
