//! Uploading and reading files.

use std::ops::Range;

use shardfeed_core::{BlobId, GroupId};
use shardfeed_store::BlobArea;
use tokio::sync::oneshot;

use super::BlobWriter;
use crate::app::feed::{PrefetchSettings, PrefetchStatus};
use crate::engine::{BlobLocation, FileChunk, FileHandle};
use crate::handle::WeakNode;
use crate::{Error, Node, Result};

impl Node {
    /// Starts the upload of a public file, or of a private file of `group_id`.
    pub async fn create_blob(&self, group_id: Option<GroupId>) -> Result<BlobWriter> {
        let upload = self.call(move |app| {
            if let Some(group_id) = group_id {
                app.derive_file_key(group_id)?;
            }
            Ok(app.store.get_blobs().start_upload())
        });
        Ok(BlobWriter::new(self.downgrade(), group_id, upload.await?))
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
            pending_read: None,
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

    /// Returns the settings for prefetching files, and their effect.
    pub async fn get_prefetch_status(&self) -> Result<PrefetchStatus> {
        self.call(|app| {
            // The files of the messages that have just arrived count too.
            app.run_pending_scan()?;
            Ok(app.get_prefetch_status())
        })
        .await
    }

    /// Changes this device's settings for prefetching files. Files that a user opens are always fetched.
    pub async fn set_prefetch_settings(
        &self,
        settings: PrefetchSettings,
    ) -> Result<PrefetchStatus> {
        self.call(move |app| app.set_prefetch_settings(settings))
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
    /// The result of a read of `range` whose caller was cancelled.
    pending_read: Option<oneshot::Receiver<Result<FileChunk>>>,
}

impl BlobReader {
    /// Returns the size of the whole file in bytes.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Restricts further reads to the part of `range` that is inside the file.
    pub fn select_range(&mut self, range: Range<u64>) {
        self.range = range.start..range.end.min(self.size);
        self.pending_read = None;
    }

    /// Returns the next bytes as soon as any have arrived, or `None` at the end. After an error or
    /// a cancellation it can be called again.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>> {
        if self.range.is_empty() {
            return Ok(None);
        }
        let bytes = self.read_range().await?.bytes;
        self.range.start += bytes.len() as u64;
        Ok(Some(bytes))
    }

    async fn read_range(&mut self) -> Result<FileChunk> {
        if let Some(result) = self.finish_pending_read().await {
            return result;
        }
        let (sender, receiver) = oneshot::channel();
        self.pending_read = Some(receiver);
        let (handle, range) = (self.handle.clone(), self.range.clone());
        self.node
            .call_engine(move |engine| {
                engine.read_file(&handle, range, |result| drop(sender.send(result)));
                Ok(())
            })
            .await?;
        self.finish_pending_read().await.ok_or(Error::Stopped)?
    }

    async fn finish_pending_read(&mut self) -> Option<Result<FileChunk>> {
        let result = self.pending_read.as_mut()?.await;
        self.pending_read = None;
        result.ok()
    }
}
