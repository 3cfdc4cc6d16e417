//! Uploads and downloads on simulated nodes.

use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use shardfeed_core::{BlobId, GroupId};

use super::{Network, NodeIndex};
use crate::engine::{BlobLocation, FileChunk, FileHandle};
use crate::{Error, Result};

/// No download of a test takes longer.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3600);

/// A download that advances with each [`Network::poll_download`]. Dropping it cancels it.
pub struct Download {
    node: NodeIndex,
    handle: FileHandle,
    reply: Option<Receiver<Result<FileChunk>>>,
    /// The bytes that have arrived.
    pub content: Vec<u8>,
}

impl Network {
    /// Stores `content` on `node` as a public file, or as a private file of `group_id`.
    pub fn upload_file(
        &mut self,
        node: NodeIndex,
        group_id: Option<GroupId>,
        content: &[u8],
    ) -> Result<BlobId> {
        let mut upload = self.get_store(node).get_blobs().start_upload();
        upload.append_blocks(content)?;
        let blob_id = upload.finish(group_id)?;
        self.call(node, |app| app.record_upload(blob_id))?;
        Ok(blob_id)
    }

    /// Opens a file on `node`.
    pub fn start_download(
        &mut self,
        node: NodeIndex,
        blob_id: BlobId,
        location: BlobLocation,
    ) -> Result<Download> {
        let handle = self.call_engine(node, |engine| engine.open_file(blob_id, location))?;
        Ok(Download {
            node,
            handle,
            reply: None,
            content: Vec::new(),
        })
    }

    /// Collects what has arrived, without advancing the clock. Returns whether the file is complete.
    pub fn poll_download(&mut self, download: &mut Download) -> Result<bool> {
        loop {
            if let Some(reply) = &download.reply {
                let Ok(result) = reply.try_recv() else {
                    return Ok(false);
                };
                download.reply = None;
                let chunk = result?;
                download.content.extend(chunk.bytes);
                if download.content.len() as u64 == chunk.size {
                    return Ok(true);
                }
            }
            let (sender, receiver) = channel();
            download.reply = Some(receiver);
            self.call_engine(download.node, |engine| {
                let range = download.content.len() as u64..u64::MAX;
                engine.read_file(&download.handle, range, move |result| {
                    drop(sender.send(result))
                });
                Ok(())
            })?;
        }
    }

    /// Advances the clock until `download` has ended, and returns the file.
    pub fn finish_download(&mut self, mut download: Download) -> Result<Vec<u8>> {
        let mut result = Ok(false);
        let has_ended = self.run_until(DOWNLOAD_TIMEOUT, |network| {
            result = network.poll_download(&mut download);
            !matches!(result, Ok(false))
        });
        result?;
        has_ended.then_some(download.content).ok_or_else(|| {
            Error::NotFound(format!("the download takes more than {DOWNLOAD_TIMEOUT:?}"))
        })
    }
}
