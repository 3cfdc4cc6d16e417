//! Streams a file from the local disk and from peers.

use std::{ops::Range, sync::Arc};

use shardfeed_core::{
    BlobId,
    blob::{BLOCK_BYTES, Block, FANOUT},
};
use shardfeed_sync::files::MAX_WINDOW;

use super::{BlobService, fetch::Fetcher, local::LocalBlob};
use crate::Result;

/// Reads one file in constant memory. It returns only verified bytes.
pub struct BlobReader {
    blob: LocalBlob,
    fetcher: Fetcher,
    /// The bytes that have yet to be returned.
    range: Range<u64>,
}

impl BlobReader {
    pub(super) async fn open(
        service: &Arc<BlobService>,
        blob_id: BlobId,
        fetcher: Fetcher,
    ) -> Result<Self> {
        let blob = LocalBlob::new(service.clone(), blob_id, fetcher.location.group_id);
        let mut reader = Self {
            blob,
            fetcher,
            range: 0..0,
        };
        reader.read_block(&[Block::Header]).await?;
        reader.range.end = reader.size();
        Ok(reader)
    }

    /// Returns the size of the whole file in bytes.
    pub fn size(&self) -> u64 {
        self.blob
            .verifier
            .size()
            .expect("`open` verified the header")
    }

    /// Restricts further reads to the part of `range` that is inside the file.
    pub fn select_range(&mut self, range: Range<u64>) {
        self.range = range.start..range.end.min(self.size());
    }

    /// Returns the next bytes, or `None` at the end. After an error it can be called again.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        if self.range.is_empty() {
            return Ok(None);
        }
        let first_index = (self.range.start / BLOCK_BYTES as u64) as u32;
        // Read-ahead stops where another block of hashes is needed.
        let end_index = (self.range.end.div_ceil(BLOCK_BYTES as u64) as u32)
            .min((first_index / FANOUT + 1) * FANOUT);
        let blocks: Vec<_> = (first_index..end_index)
            .take(MAX_WINDOW)
            .map(|index| Block::Node { level: 0, index })
            .collect();
        while let Some(ancestor) = self.blob.find_missing_ancestor(blocks[0]).await {
            self.fetcher
                .fetch_block(&mut self.blob, &[ancestor])
                .await?;
        }
        let mut bytes = self.read_block(&blocks).await?;
        bytes.drain(..(self.range.start % BLOCK_BYTES as u64) as usize);
        bytes.truncate((self.range.end - self.range.start) as usize);
        self.range.start += bytes.len() as u64;
        Ok(Some(bytes))
    }

    /// Returns `blocks[0]`. If it has to be fetched, the other `blocks` are requested with it.
    async fn read_block(&mut self, blocks: &[Block]) -> Result<Vec<u8>> {
        if !self.fetcher.is_requested(blocks[0])
            && let Some(bytes) = self.blob.read_block(blocks[0]).await
        {
            return Ok(bytes);
        }
        self.fetcher.fetch_block(&mut self.blob, blocks).await
    }
}
