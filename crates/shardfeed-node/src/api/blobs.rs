//! Uploading and reading files.

use std::ops::Range;

use shardfeed_core::blob::{BLOCK_BYTES, MAX_BLOB_BYTES};
use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::{BlobArea, BlobUpload};
use tokio::sync::oneshot;

use super::photo::{self, MAX_PHOTO_BYTES};
use crate::engine::{BlobLocation, FileChunk, FileHandle};
use crate::handle::{WeakNode, run_blocking};
use crate::{Error, Node, Result};

const BUFFER_BYTES: usize = 32 * BLOCK_BYTES;

impl Node {
    /// Starts the upload of a public file, or of a private file of `group_id`.
    pub async fn create_blob(&self, group_id: Option<GroupId>) -> Result<BlobWriter> {
        let upload = self.call(move |app| {
            if let Some(group_id) = group_id {
                app.derive_file_key(group_id)?;
            }
            Ok(app.store.get_blobs().start_upload())
        });
        Ok(BlobWriter {
            group_id,
            upload: Some(upload.await?),
            buffer: Vec::new(),
            size: 0,
            may_be_photo: true,
        })
    }

    /// Opens a file, once this node or a reachable peer is known to hold it. Whatever is not on this
    /// node is fetched as it is read.
    pub async fn open_blob(&self, blob_id: BlobId, location: BlobLocation) -> Result<BlobReader> {
        let handle = self
            .call_engine(move |engine| engine.open_file(blob_id, location))
            .await?;
        let mut reader = BlobReader {
            node: self.downgrade(),
            handle,
            size: 0,
            range: 0..0,
        };
        reader.size = reader.read_range().await?.size;
        reader.range.end = reader.size;
        Ok(reader)
    }

    /// Deletes this device's copy of a file. Copies that peers have fetched remain.
    pub async fn delete_blob(&self, blob_id: BlobId) -> Result<()> {
        self.call_engine(move |engine| engine.delete_file(blob_id))
            .await
    }

    /// Returns the disk space of the fetched files that may be evicted.
    pub async fn get_blob_cache_bytes(&self) -> Result<u64> {
        self.call(|app| Ok(app.store.get_blobs().get_area_bytes(BlobArea::Cache)))
            .await
    }
}

/// Reads one file in constant memory. It returns only verified bytes, and dropping it cancels the
/// download.
pub struct BlobReader {
    node: WeakNode,
    handle: FileHandle,
    size: u64,
    /// The bytes that have yet to be returned.
    range: Range<u64>,
}

impl BlobReader {
    /// Returns the size of the whole file in bytes.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Restricts further reads to the part of `range` that is inside the file.
    pub fn select_range(&mut self, range: Range<u64>) {
        self.range = range.start..range.end.min(self.size);
    }

    /// Returns the next bytes as soon as any have arrived, or `None` at the end. After an error it
    /// can be called again.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        if self.range.is_empty() {
            return Ok(None);
        }
        let bytes = self.read_range().await?.bytes;
        self.range.start += bytes.len() as u64;
        Ok(Some(bytes))
    }

    async fn read_range(&self) -> Result<FileChunk> {
        let (sender, receiver) = oneshot::channel();
        let (handle, range) = (self.handle.clone(), self.range.clone());
        self.node
            .call_engine(move |engine| {
                engine.read_file(&handle, range, |result| drop(sender.send(result)));
                Ok(())
            })
            .await?;
        receiver.await.map_err(|_| Error::Stopped)?
    }
}

/// Writes one file. Dropping it before [`Self::finish`] stores nothing.
///
/// A JPEG, PNG, WebP, HEIF or AVIF photo is held in memory and stored without its location and other
/// identifying metadata. Any other file is streamed unchanged.
pub struct BlobWriter {
    group_id: Option<GroupId>,
    /// `None` after a failed write.
    upload: Option<BlobUpload>,
    buffer: Vec<u8>,
    size: u64,
    may_be_photo: bool,
}

/// A stored upload.
#[derive(Debug, Clone, Copy)]
pub struct StoredBlob {
    /// The id. Equal content gives an equal id.
    pub blob_id: BlobId,
    /// The size in bytes, after the removal of a photo's metadata.
    pub size: u64,
}

impl BlobWriter {
    /// Fails if a file of `size` bytes is too large, so that a caller can refuse it before reading it.
    pub fn check_size(size: u64) -> Result<()> {
        if size > MAX_BLOB_BYTES {
            return Err(Error::LimitExceeded(format!(
                "the file has at least {size} bytes, above the limit of {MAX_BLOB_BYTES}"
            )));
        }
        Ok(())
    }

    /// Stores the file byte for byte even if it is a photo.
    pub fn keep_metadata(&mut self) {
        self.may_be_photo = false;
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
            self.may_be_photo &= photo::is_photo(&self.buffer);
            if !self.may_be_photo {
                let rest = self
                    .buffer
                    .split_off(self.buffer.len() / BLOCK_BYTES * BLOCK_BYTES);
                let blocks = std::mem::replace(&mut self.buffer, rest);
                let write = run_blocking(move || upload.append_blocks(&blocks).map(|()| upload));
                upload = write.await.ok_or(Error::Stopped)??;
            } else if self.size > MAX_PHOTO_BYTES {
                return Err(Error::LimitExceeded(format!(
                    "the photo has at least {} bytes, and metadata is removed only up to {MAX_PHOTO_BYTES}; \
                     set keep_metadata to store it unchanged",
                    self.size
                )));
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
        let finish = run_blocking(move || {
            if self.may_be_photo && photo::is_photo(&self.buffer) {
                self.buffer = photo::remove_metadata(self.buffer)?;
                self.size = self.buffer.len() as u64;
            }
            upload.append_blocks(&self.buffer)?;
            Ok(StoredBlob {
                blob_id: upload.finish(self.group_id)?,
                size: self.size,
            })
        });
        finish.await.ok_or(Error::Stopped)?
    }

    fn take_upload(&mut self) -> Result<BlobUpload> {
        self.upload
            .take()
            .ok_or_else(|| Error::Conflict("an earlier write to this file failed".into()))
    }
}
