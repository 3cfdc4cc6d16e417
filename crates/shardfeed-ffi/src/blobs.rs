//! Files.

use shardfeed_core::{BlobId, GroupId, UserId};
use shardfeed_node::BlobLocation;
use shardfeed_node::app::feed::{NetworkKind, PrefetchSettings, PrefetchStatus};
use tokio::sync::Mutex;

use crate::{
    error::{Result, ShardfeedError},
    node::Node,
};

#[uniffi::remote(Enum)]
enum NetworkKind {
    Wifi,
    Mobile,
    DataSaver,
}

#[uniffi::remote(Record)]
struct PrefetchSettings {
    #[uniffi(default = None)]
    wifi_only: Option<bool>,
    #[uniffi(default = None)]
    daily_bytes_max: Option<u64>,
    #[uniffi(default = None)]
    network: Option<NetworkKind>,
}

#[uniffi::remote(Record)]
struct PrefetchStatus {
    wifi_only: bool,
    daily_bytes_max: u64,
    network: NetworkKind,
    daily_bytes_used: u64,
    pending_file_count: u64,
}

/// An upload. Nothing is stored unless `finish` succeeds.
#[derive(uniffi::Object)]
struct BlobWriter(Mutex<Option<shardfeed_node::BlobWriter>>);

/// A file that is fetched and verified as it is read.
#[derive(uniffi::Object)]
struct BlobReader {
    size: u64,
    /// The reader, and the offset at which it continues.
    reader: Mutex<(shardfeed_node::BlobReader, u64)>,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Starts the upload of a public file, or of a private file of `group_id`.
    async fn create_blob(&self, group_id: Option<GroupId>) -> Result<BlobWriter> {
        Ok(BlobWriter(Mutex::new(Some(
            self.0.create_blob(group_id).await?,
        ))))
    }

    /// Opens a file. `author` directs the search for a public one.
    async fn open_blob(&self, blob_id: BlobId, author: Option<UserId>) -> Result<BlobReader> {
        let reader = self
            .0
            .open_blob(
                blob_id,
                BlobLocation {
                    group_id: None,
                    author,
                },
            )
            .await?;
        Ok(BlobReader {
            size: reader.size(),
            reader: Mutex::new((reader, 0)),
        })
    }

    /// Deletes this device's copy of a file.
    async fn delete_blob(&self, blob_id: BlobId) -> Result<()> {
        Ok(self.0.delete_blob(blob_id).await?)
    }

    /// Encodes up to 30 minutes of speech as MP3. `samples` are mono, 16 kHz, and signed 16-bit little-endian.
    async fn encode_speech(&self, samples: Vec<u8>) -> Result<Vec<u8>> {
        Ok(shardfeed_node::api::encode_speech(samples).await?)
    }

    /// Returns the settings for prefetching files, and their effect.
    async fn get_prefetch_status(&self) -> Result<PrefetchStatus> {
        Ok(self.0.get_prefetch_status().await?)
    }

    /// Changes the non-null settings for prefetching files. Report each change of the `network` with it.
    async fn set_prefetch_settings(&self, settings: PrefetchSettings) -> Result<PrefetchStatus> {
        Ok(self.0.set_prefetch_settings(settings).await?)
    }
}

#[uniffi::export(async_runtime = "tokio")]
impl BlobWriter {
    /// Stores a photo or video byte for byte. By default it loses its location and other metadata,
    /// and `finish` fails if that is not possible.
    async fn keep_metadata(&self) -> Result<()> {
        require_unfinished(self.0.lock().await.as_mut())?.keep_metadata();
        Ok(())
    }

    /// Appends `chunk` to the file.
    async fn write_bytes(&self, chunk: Vec<u8>) -> Result<()> {
        Ok(require_unfinished(self.0.lock().await.as_mut())?
            .write_bytes(&chunk)
            .await?)
    }

    /// Makes the file durable and returns its id.
    async fn finish(&self) -> Result<BlobId> {
        Ok(require_unfinished(self.0.lock().await.take())?
            .finish()
            .await?)
    }
}

fn require_unfinished<T>(writer: Option<T>) -> Result<T> {
    writer
        .ok_or_else(|| ShardfeedError::Conflict("the upload is already finished".to_owned().into()))
}

#[uniffi::export(async_runtime = "tokio")]
impl BlobReader {
    /// Returns the size of the file in bytes.
    fn get_size(&self) -> u64 {
        self.size
    }

    /// Returns bytes from `offset` on, as soon as any have arrived, or null at the end. After a
    /// cancellation or an error, call it again with the same `offset`.
    async fn read_chunk(&self, offset: u64) -> Result<Option<Vec<u8>>> {
        let (reader, next_offset) = &mut *self.reader.lock().await;
        // Selecting a range abandons the pending read of a cancelled call.
        if offset != *next_offset {
            reader.select_range(offset..self.size);
            *next_offset = offset;
        }
        let chunk = reader.read_chunk().await?;
        *next_offset += chunk.as_ref().map_or(0, Vec::len) as u64;
        Ok(chunk)
    }
}
