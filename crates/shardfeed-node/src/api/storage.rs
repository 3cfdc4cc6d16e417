//! Blocks, storage limits and backups.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use shardfeed_core::{BlobId, UserId};
use shardfeed_store::{BlobArea, CheckStart, Snapshot, StoreError};

use crate::app::feed::{AdmissionList, BlockList, PageRequest, StorageLimits, StorageStatus};
use crate::app::identity::erase_stored_phrases;
use crate::handle::{run_blocking, sleep};
use crate::{App, Error, Node, Result};

/// The pause before another attempt to take a snapshot.
const SNAPSHOT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A backup that reads nothing for this long is cancelled if another one waits.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_BYTES: u64 = 1 << 20;
/// The number of files that a verification opens in one step of the node.
const VERIFIED_FILE_COUNT: usize = 256;
/// The most files that an error message names.
const NAMED_FILE_COUNT_MAX: usize = 10;

/// Writes the bytes of a [`BackupStream`] into `output_directory` without the recovery phrase, and
/// returns the size in bytes.
pub fn write_backup(stream: impl Read, output_directory: &Path) -> Result<u64, StoreError> {
    shardfeed_store::extract_edited_backup(stream, output_directory, erase_stored_phrases)
}

/// A backup that the caller writes with [`write_backup`].
#[derive(Debug)]
pub struct BackupStream {
    snapshot: Snapshot,
    damaged_blob_ids: Vec<BlobId>,
}

impl BackupStream {
    /// Returns the attached files that were damaged just before the backup, which has them as they are.
    pub fn get_damaged_blob_ids(&self) -> &[BlobId] {
        &self.damaged_blob_ids
    }

    /// Writes the backup into `output_directory`, and returns its size in bytes.
    pub async fn write_to_directory(self, output_directory: PathBuf) -> Result<u64> {
        let copy = run_blocking(move || write_backup(self.snapshot, &output_directory));
        match copy.await {
            Some(Err(StoreError::Io { path, source })) => Err(match source.kind() {
                io::ErrorKind::AlreadyExists => {
                    Error::Conflict(format!("{} already exists", path.display()))
                }
                _ => Error::InvalidArgument(format!(
                    "cannot write the backup to {}: {source}",
                    path.display()
                )),
            }),
            Some(result) => Ok(result?),
            None => Err(Error::Stopped),
        }
    }

    /// Returns the next bytes and the rest of the stream, or `None` at its end.
    pub async fn read_chunk(mut self) -> io::Result<Option<(Vec<u8>, Self)>> {
        let result = run_blocking(move || {
            let mut chunk = Vec::new();
            (&mut self.snapshot)
                .take(CHUNK_BYTES)
                .read_to_end(&mut chunk)?;
            Ok((!chunk.is_empty()).then_some((chunk, self)))
        });
        result
            .await
            .unwrap_or_else(|| Err(io::Error::other(Error::Stopped)))
    }
}

impl Node {
    /// Unfollows a user, refuses their public logs and hides their group messages.
    pub async fn block_user(&self, user_id: UserId) -> Result<()> {
        self.call(move |app| app.block_user(user_id)).await
    }

    /// Removes a block.
    pub async fn unblock_user(&self, user_id: UserId) -> Result<()> {
        self.call(move |app| app.unblock_user(user_id)).await
    }

    /// Lists the blocked users.
    pub async fn list_blocks(&self, page: PageRequest) -> Result<BlockList> {
        self.call(move |app| app.list_blocks(&page)).await
    }

    /// Adds users to this node's admission list or removes them.
    pub async fn set_admitted(&self, user_ids: Vec<UserId>, is_admitted: bool) -> Result<()> {
        self.call(move |app| app.set_admitted(&user_ids, is_admitted))
            .await
    }

    /// Lists the admitted users.
    pub async fn list_admitted_users(&self, page: PageRequest) -> Result<AdmissionList> {
        self.call(move |app| app.list_admitted_users(&page)).await
    }

    /// Returns the size of the store and its limits.
    pub async fn get_storage_status(&self) -> Result<StorageStatus> {
        self.call(|app| app.get_storage_status()).await
    }

    /// Changes the limits that are set in `limits`.
    pub async fn set_storage_limits(&self, limits: StorageLimits) -> Result<StorageStatus> {
        self.call(move |app| app.set_storage_limits(limits)).await
    }

    /// Checks the whole database and then the attached files, while the node keeps running.
    /// If it finds damage, it fails, and the node rebuilds the database or requests those files.
    pub async fn check_store(&self) -> Result<()> {
        self.check_database().await?;
        let blob_ids = self.find_damaged_files().await?;
        if blob_ids.is_empty() {
            return Ok(());
        }
        let names =
            Vec::from_iter((blob_ids.iter().take(NAMED_FILE_COUNT_MAX)).map(BlobId::to_string));
        let message = format!(
            "the database is intact, but {} attached files are damaged and are requested from peers: {}",
            blob_ids.len(),
            names.join(", ")
        );
        Err(Error::Io {
            operation: "verify the attached files".into(),
            source: io::Error::new(io::ErrorKind::InvalidData, message),
        })
    }

    /// It pauses the node only during a backup, on a full disk, or without a data directory.
    async fn check_database(&self) -> Result<()> {
        let start_check = |app: &mut App| Ok(app.store.start_integrity_check()?);
        let check = loop {
            match self.call(start_check).await? {
                CheckStart::Started(check) => break check,
                CheckStart::Pending => sleep(SNAPSHOT_RETRY_INTERVAL).await,
                CheckStart::Unavailable => {
                    return self.call(|app| Ok(app.store.check_integrity()?)).await;
                }
            }
        };
        let result = run_blocking(move || check.run())
            .await
            .ok_or(Error::Stopped)?;
        let result = result.ok_or_else(|| {
            Error::Conflict("the node cancelled the check; its log has the reason".into())
        })?;
        // This step also resumes the checkpoints.
        self.call(move |app| Ok(result.inspect_err(|error| app.store.report_check_failure(error))?))
            .await
    }

    /// Verifies every durable file that an entry attaches, while the node keeps running.
    async fn find_damaged_files(&self) -> Result<Vec<BlobId>> {
        let list_files = |app: &mut App| {
            let blobs = app.store.get_blobs();
            blobs.require_complete_index()?;
            let areas = BlobArea::DURABLE.into_iter();
            Ok(BTreeSet::from_iter(
                areas.flat_map(|area| blobs.list_area_files(area)),
            ))
        };
        let mut damaged_ids = Vec::new();
        for blob_ids in Vec::from_iter(self.call(list_files).await?).chunks(VERIFIED_FILE_COUNT) {
            let blob_ids = blob_ids.to_vec();
            let copies = self
                .call(move |app| app.open_attached_files(&blob_ids))
                .await?;
            let result = run_blocking(move || {
                Vec::from_iter(
                    (copies.into_iter())
                        .filter_map(|mut copy| copy.has_damaged_copy().then(|| copy.get_blob_id())),
                )
            });
            damaged_ids.extend(result.await.ok_or(Error::Stopped)?);
        }
        // The step that runs this call records the damage and starts the repair.
        self.call(|_| Ok(damaged_ids)).await
    }

    /// Copies the store and uploads into `output_directory` while the node keeps running, and returns the
    /// size in bytes. The copy holds this device's keys but not the recovery phrase, and works as a data directory.
    pub async fn create_backup(&self, output_directory: PathBuf) -> Result<u64> {
        self.create_backup_with_files(output_directory, Vec::new())
            .await
    }

    /// Like [`create_backup`](Self::create_backup), and also copies those of `host_files` that exist.
    /// Each has its name in the backup and its path.
    pub async fn create_backup_with_files(
        &self,
        output_directory: PathBuf,
        host_files: Vec<(&'static str, PathBuf)>,
    ) -> Result<u64> {
        let backup = self.start_backup(&host_files).await?;
        backup.write_to_directory(output_directory).await
    }

    /// Like [`create_backup_with_files`](Self::create_backup_with_files), for a destination that this
    /// process cannot write. It waits for an earlier backup to end, and cancels a stalled one.
    pub async fn start_backup(
        &self,
        host_files: &[(&'static str, PathBuf)],
    ) -> Result<BackupStream> {
        let create_snapshot = |app: &mut App| match app.store.get_directory() {
            Some(_) => Ok(app.store.create_snapshot()?),
            None => Err(Error::Forbidden(
                "this device has no data directory; export a bundle instead".into(),
            )),
        };
        let damaged_blob_ids = self.find_damaged_files().await?;
        let (mut last_progress, mut idle_duration) = (None, Duration::ZERO);
        loop {
            if let Some(mut snapshot) = self.call(create_snapshot).await? {
                snapshot.add_host_files(host_files)?;
                return Ok(BackupStream {
                    snapshot,
                    damaged_blob_ids,
                });
            }
            let cancel_if_stalled = move |app: &mut App| {
                let progress = app.store.get_snapshot_progress();
                if progress == last_progress && idle_duration >= SNAPSHOT_IDLE_TIMEOUT {
                    app.store
                        .cancel_snapshot("it is stalled, and another backup waits");
                }
                Ok(progress)
            };
            let progress = self.call(cancel_if_stalled).await?;
            if progress != last_progress {
                (last_progress, idle_duration) = (progress, Duration::ZERO);
            }
            sleep(SNAPSHOT_RETRY_INTERVAL).await;
            idle_duration += SNAPSHOT_RETRY_INTERVAL;
        }
    }
}
