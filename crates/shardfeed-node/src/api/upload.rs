//! Storing an upload without its metadata.

use std::ops::Range;

use shardfeed_core::blob::{BLOCK_BYTES, MAX_BLOB_BYTES};
use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::BlobUpload;

use super::media::{
    CleanError, Edits, MAX_PHOTO_BYTES, Removal, Source, remove_photo_metadata, select_removal,
};
use crate::handle::{WeakNode, run_blocking};
use crate::{Error, Result};

const BUFFER_BYTES: usize = 32 * BLOCK_BYTES;

/// Writes one file. Dropping it before [`Self::finish`] stores nothing. It fails once its node has stopped.
///
/// A photo or video is stored without its location and other identifying metadata, or is refused
/// with [`Reason::PhotoMetadata`](crate::Reason::PhotoMetadata). Any other file is stored unchanged.
pub struct BlobWriter {
    node: WeakNode,
    group_id: Option<GroupId>,
    /// `None` after a failed write.
    upload: Option<BlobUpload>,
    buffer: Vec<u8>,
    size: u64,
    /// `None` until the start of the file is known.
    removal: Option<Removal>,
}

/// A stored upload.
#[derive(Debug, Clone, Copy)]
pub struct StoredBlob {
    /// The id. Equal content gives an equal id.
    pub blob_id: BlobId,
    /// The size in bytes, after the removal of metadata.
    pub size: u64,
}

impl BlobWriter {
    pub(super) fn new(node: WeakNode, group_id: Option<GroupId>, upload: BlobUpload) -> Self {
        Self {
            node,
            group_id,
            upload: Some(upload),
            buffer: Vec::new(),
            size: 0,
            removal: None,
        }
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

    /// Stores the file byte for byte even if it is a photo or video.
    pub fn keep_metadata(&mut self) {
        self.removal = Some(Removal::NotNeeded);
    }

    /// Appends `bytes` to the file.
    pub async fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let mut upload = self.take_upload()?;
        self.size += bytes.len() as u64;
        Self::check_size(self.size)?;
        for piece in bytes.chunks(BUFFER_BYTES) {
            self.buffer.extend_from_slice(piece);
            if self.buffer.len() < BUFFER_BYTES {
                continue;
            }
            match self
                .removal
                .get_or_insert_with(|| select_removal(&self.buffer))
            {
                Removal::InMemory if self.size <= MAX_PHOTO_BYTES => {}
                // Only `finish` refuses a file: `keep_metadata` may follow, and an HTTP client that is
                // still sending would miss the reason.
                _ => {
                    let rest = self
                        .buffer
                        .split_off(self.buffer.len() / BLOCK_BYTES * BLOCK_BYTES);
                    let blocks = std::mem::replace(&mut self.buffer, rest);
                    let write =
                        run_blocking(move || upload.append_blocks(&blocks).map(|()| upload));
                    upload = write.await.ok_or(Error::Stopped)??;
                }
            }
        }
        self.upload = Some(upload);
        Ok(())
    }

    /// Makes the file durable and returns its id. Equal content gives an equal id.
    pub async fn finish(self) -> Result<BlobId> {
        Ok(self.finish_with_size().await?.blob_id)
    }

    /// Like [`Self::finish`], and also returns the stored size.
    pub async fn finish_with_size(mut self) -> Result<StoredBlob> {
        let mut upload = self.take_upload()?;
        self.node.call_engine(|_| Ok(())).await?;
        let finish = run_blocking(move || -> Result<_> {
            match self.removal.unwrap_or_else(|| select_removal(&self.buffer)) {
                Removal::NotNeeded => upload.append_blocks(&self.buffer)?,
                Removal::Unsupported(format) => Err(CleanError::Format(format))?,
                Removal::InMemory if self.size > MAX_PHOTO_BYTES => {
                    Err(CleanError::TooLarge(self.size))?
                }
                Removal::InMemory => upload.append_blocks(&remove_photo_metadata(self.buffer)?)?,
                Removal::InPlace(list_edits) => {
                    upload.append_blocks(&self.buffer)?;
                    let mut source = UploadSource {
                        upload,
                        cached_block: None,
                    };
                    let edits = list_edits(&mut source)?;
                    upload = source.apply_edits(&edits)?;
                }
            }
            let size = upload.get_size();
            let (blob_id, is_new) = upload.persist_upload(self.group_id)?;
            Ok((StoredBlob { size, blob_id }, is_new))
        });
        let (blob, is_new) = finish.await.ok_or(Error::Stopped)??;
        let result = (self.node)
            .call_engine(move |engine| engine.call(|app| app.record_upload(blob.blob_id)))
            .await;
        if result.is_err() {
            let removal = (self.node).call_engine(move |engine| {
                engine.call(|app| app.remove_refused_upload(blob.blob_id, is_new))
            });
            if let Err(error) = removal.await {
                tracing::warn!(%error, blob_id = %blob.blob_id, "cannot remove a refused upload");
            }
        }
        result.map(|()| blob)
    }

    fn take_upload(&mut self) -> Result<BlobUpload> {
        self.upload
            .take()
            .ok_or_else(|| Error::Conflict("an earlier write to this file failed".into()))
    }
}

/// An unfinished upload, with the block that was last read.
struct UploadSource {
    upload: BlobUpload,
    cached_block: Option<(u64, Vec<u8>)>,
}

impl UploadSource {
    /// The id covers every byte in order, so the edited file is a new upload.
    fn apply_edits(mut self, edits: &Edits) -> Result<BlobUpload> {
        if edits.is_empty() {
            return Ok(self.upload);
        }
        let mut copy = self.upload.get_store().start_upload();
        for offset in (0..self.get_size()).step_by(BUFFER_BYTES) {
            let mut bytes = self.read_prefix(offset, BUFFER_BYTES as u64)?;
            edits.apply_to(offset, &mut bytes);
            copy.append_blocks(&bytes)?;
        }
        Ok(copy)
    }
}

impl Source for UploadSource {
    fn get_size(&self) -> u64 {
        self.upload.get_size()
    }

    fn read_valid_range(&mut self, mut range: Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        while !range.is_empty() {
            let index = range.start / BLOCK_BYTES as u64;
            let block = match self.cached_block.take() {
                Some((cached_index, block)) if cached_index == index => block,
                _ => self.upload.read_block(index)?,
            };
            let rest = &block[range.start as usize % BLOCK_BYTES..];
            let length = rest.len().min((range.end - range.start) as usize);
            bytes.extend(&rest[..length]);
            range.start += length as u64;
            self.cached_block = Some((index, block));
        }
        Some(bytes)
    }
}
