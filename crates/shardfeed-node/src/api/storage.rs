//! Blocks, storage limits and backups.

use std::io::{self, Read};
use std::path::PathBuf;
use std::time::Duration;

use shardfeed_core::UserId;
use shardfeed_store::{Snapshot, StoreError};

use crate::app::feed::{AdmissionList, BlockList, PageRequest, StorageLimits, StorageStatus};
use crate::handle::{run_blocking, sleep};
use crate::{App, Error, Node, Result};

/// The pause before another attempt to take a snapshot.
const SNAPSHOT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A backup that reads nothing for this long is cancelled if another one waits.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const CHUNK_BYTES: u64 = 1 << 20;

/// A backup that the caller writes with [`shardfeed_store::extract_backup`].
#[derive(Debug)]
pub struct BackupStream(Snapshot);

impl BackupStream {
    /// Returns the next bytes and the rest of the stream, or `None` at its end.
    pub async fn read_chunk(mut self) -> io::Result<Option<(Vec<u8>, Self)>> {
        let result = run_blocking(move || {
            let mut chunk = Vec::new();
            (&mut self.0).take(CHUNK_BYTES).read_to_end(&mut chunk)?;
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

    /// Checks the whole store, during which the node does nothing else. If it finds damage, it
    /// fails and the node rebuilds the store.
    pub async fn check_store(&self) -> Result<()> {
        self.call(|app| Ok(app.store.check_integrity()?)).await
    }

    /// Copies the store and uploads into `output_directory` while the node keeps running, and returns the
    /// size in bytes. The copy holds this device's keys and works as a data directory.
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
        let BackupStream(snapshot) = self.start_backup(&host_files).await?;
        let copy =
            run_blocking(move || shardfeed_store::extract_backup(snapshot, &output_directory));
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
        let (mut last_progress, mut idle_duration) = (None, Duration::ZERO);
        loop {
            if let Some(mut snapshot) = self.call(create_snapshot).await? {
                snapshot.add_host_files(host_files)?;
                return Ok(BackupStream(snapshot));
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
