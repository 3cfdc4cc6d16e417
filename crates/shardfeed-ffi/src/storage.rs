//! The storage budget, backups and bundles.

use shardfeed_core::{GroupId, Hash, UserId};
use shardfeed_node::Error;
use shardfeed_node::app::feed::{StorageLimits, StorageStatus};
use shardfeed_node::bundle::{BundleOptions, BundleSummary, HEADER_BYTES, parse_header};
use tokio::fs::File;
use tokio::io::BufReader;

use crate::{error::Result, node::Node, output_file::OutputFile, scalars::Count};

#[uniffi::remote(Record)]
struct StorageLimits {
    #[uniffi(default = None)]
    store_bytes_max: Option<u64>,
    #[uniffi(default = None)]
    author_bytes_max: Option<u64>,
    #[uniffi(default = None)]
    author_log_count_max: Option<u64>,
    #[uniffi(default = None)]
    admitted_only: Option<bool>,
}

#[uniffi::remote(Record)]
struct StorageStatus {
    used_bytes: u64,
    disk_full: bool,
    evicted_until: Option<u64>,
    store_bytes_max: u64,
    author_bytes_max: u64,
    author_log_count_max: u64,
    admitted_only: bool,
}

#[uniffi::remote(Record)]
struct BundleOptions {
    #[uniffi(default = [])]
    user_ids: Vec<UserId>,
    #[uniffi(default = [])]
    group_ids: Vec<GroupId>,
    #[uniffi(default = None)]
    after: Option<Hash>,
    #[uniffi(default = false)]
    force: bool,
}

#[uniffi::remote(Record)]
struct BundleSummary {
    stored_count: Count,
    duplicate_count: Count,
    unlinked_count: Count,
    refused_count: Count,
    skipped_bytes: Count,
    sealed_bytes: Count,
}

#[uniffi::export(async_runtime = "tokio")]
impl Node {
    /// Returns the space in use, files included, and the limits.
    async fn get_storage_status(&self) -> Result<StorageStatus> {
        Ok(self.0.get_storage_status().await?)
    }

    /// Changes the limits that are set in `limits`. `store_bytes_max` is the storage budget.
    async fn set_storage_limits(&self, limits: StorageLimits) -> Result<StorageStatus> {
        Ok(self.0.set_storage_limits(limits).await?)
    }

    /// Copies the store, with this device's keys, and returns the size of the copy in bytes.
    async fn create_backup(&self, output_directory: String) -> Result<u64> {
        Ok(self.0.create_backup(output_directory.into()).await?)
    }

    /// Writes a bundle to a new file, and returns its id for a later `BundleOptions.after`.
    async fn export_bundle(&self, options: BundleOptions, output_path: String) -> Result<Hash> {
        let describe = |source| Error::Io {
            operation: format!("write {output_path}"),
            source,
        };
        let mut export = self.0.export_bundle(options).await?;
        let mut header = Vec::new();
        let mut file = OutputFile::create(&output_path).map_err(describe)?;
        while let Some(chunk) = export.read_chunk().await? {
            header.extend(chunk.iter().take(HEADER_BYTES - header.len()));
            file.write_chunk(&chunk).await.map_err(describe)?;
        }
        file.commit().await.map_err(describe)?;
        Ok(parse_header(&header)?)
    }

    /// Lists the groups that the user has left and whose departure an export with `options` has omitted.
    /// `BundleOptions.force` includes them.
    async fn list_omitted_departures(&self, options: BundleOptions) -> Result<Vec<GroupId>> {
        Ok(self.0.list_omitted_departures(options).await?)
    }

    /// Verifies a bundle file and stores the part that this node replicates.
    async fn import_bundle(&self, input_path: String) -> Result<BundleSummary> {
        let describe = |source| Error::Io {
            operation: format!("read {input_path}"),
            source,
        };
        let file = File::open(&input_path).await.map_err(describe)?;
        Ok(self.0.import_bundle(BufReader::new(file)).await?)
    }
}
