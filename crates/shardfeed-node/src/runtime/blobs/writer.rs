//! Streams a new file to the local disk.

use std::{mem, sync::Arc};

use shardfeed_core::{
    BlobId, GroupId,
    blob::{BLOCK_BYTES, MAX_BLOB_BYTES},
};
use shardfeed_store::{BlobStore, BlobUpload};

use super::BlobService;
use crate::{Error, Result};

const BUFFER_BYTES: usize = 32 * BLOCK_BYTES;

/// Writes one file in constant memory. Dropping it before [`Self::finish`] stores nothing.
pub struct BlobWriter {
    service: Arc<BlobService>,
    group_id: Option<GroupId>,
    /// `None` after a failed write.
    upload: Option<BlobUpload>,
    buffer: Vec<u8>,
    size: u64,
}

impl BlobWriter {
    pub(super) async fn start(
        service: Arc<BlobService>,
        group_id: Option<GroupId>,
    ) -> Result<Self> {
        let upload = Some(service.call_store(BlobStore::start_upload).await??);
        Ok(Self {
            service,
            group_id,
            upload,
            buffer: Vec::new(),
            size: 0,
        })
    }

    /// Fails if a file of `size` bytes is too large, so that a caller can refuse it before reading it.
    pub fn check_size(size: u64) -> Result<()> {
        if size > MAX_BLOB_BYTES {
            return Err(Error::LimitExceeded(format!(
                "the file has at least {size} bytes, above the limit of {MAX_BLOB_BYTES}"
            )));
        }
        Ok(())
    }

    /// Appends `bytes` to the file.
    pub async fn write_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        let mut upload = self.take_upload()?;
        self.size += bytes.len() as u64;
        Self::check_size(self.size)?;
        while let Some((head, tail)) = bytes.split_at_checked(BUFFER_BYTES - self.buffer.len()) {
            self.buffer.extend_from_slice(head);
            upload = self.flush_buffer(upload).await?;
            bytes = tail;
        }
        self.buffer.extend_from_slice(bytes);
        self.upload = Some(upload);
        Ok(())
    }

    /// Makes the file durable and returns its id. Equal content gives an equal id.
    pub async fn finish(mut self) -> Result<BlobId> {
        let upload = self.take_upload()?;
        let (upload, group_id) = (self.flush_buffer(upload).await?, self.group_id);
        Ok(self
            .service
            .call_store(move |store| store.finish_upload(upload, group_id))
            .await??)
    }

    fn take_upload(&mut self) -> Result<BlobUpload> {
        self.upload
            .take()
            .ok_or_else(|| Error::Conflict("an earlier write to this file failed".into()))
    }

    async fn flush_buffer(&mut self, mut upload: BlobUpload) -> Result<BlobUpload> {
        let buffer = mem::take(&mut self.buffer);
        Ok(self
            .service
            .call_store(move |_| upload.append_blocks(&buffer).map(|()| upload))
            .await??)
    }
}
