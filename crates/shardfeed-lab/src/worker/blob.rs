//! Files attached to generated entries.

use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::{BlobId, GroupId};
use shardfeed_node::{BlobLocation, Node, Result};

use super::Worker;
use crate::plan::{EntryIndex, NodeIndex};
use crate::report::Check;

const RETRY_DELAY: Duration = Duration::from_secs(1);

fn find_group_id(worker: &Worker, entry: EntryIndex) -> Option<GroupId> {
    let group = worker.plan.traffic.get_entry(entry).target.as_group()?;
    Some(worker.author.get_group(group).id)
}

/// Stores the file of `entry`, if it has one, on its source `node`.
pub(super) async fn upload_blob(
    worker: &Worker,
    node: &Node,
    entry: EntryIndex,
) -> Result<Option<BlobId>> {
    if worker.plan.traffic.get_entry(entry).blob_bytes == 0 {
        return Ok(None);
    }
    let mut writer = node.create_blob(find_group_id(worker, entry)).await?;
    for chunk in worker.plan.generate_blob(entry) {
        writer.write_bytes(&chunk).await?;
    }
    writer.finish().await.map(Some)
}

/// Fetches the file of `entry` to `node`, retrying until the run stops, and checks its bytes.
pub(super) async fn fetch_blob(
    worker: Arc<Worker>,
    node: NodeIndex,
    entry: EntryIndex,
    blob_id: BlobId,
) {
    let start_s = worker.clock.read_time_s();
    let attempts = async {
        loop {
            match hash_blob(&worker, node, entry, blob_id).await {
                Ok(hash) => return hash,
                Err(error) => tracing::debug!(node, entry, %error, "cannot fetch a file"),
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    let Some(hash) = worker.clock.run_until_stop(attempts).await else {
        worker.record.lock().unfinished_blob_count += 1;
        return;
    };
    let (now_s, mut record) = (worker.clock.read_time_s(), worker.record.lock());
    record.blob_fetches.add_sample(now_s - start_s);
    let planned = worker.plan.traffic.get_entry(entry);
    if worker.plan.faults.get_node(node).wakes.is_some() && planned.source != Some(node) {
        (record.wakes).add_file_bytes(now_s as usize, planned.blob_bytes.into());
    }
    drop(record);
    let mut expected = blake3::Hasher::new();
    for chunk in worker.plan.generate_blob(entry) {
        expected.update(&chunk);
    }
    if hash != expected.finalize() {
        worker.add_violation(
            Check::Integrity,
            node,
            format_args!("read wrong bytes from the file of entry {entry}"),
        );
    }
}

async fn hash_blob(
    worker: &Worker,
    node: NodeIndex,
    entry: EntryIndex,
    blob_id: BlobId,
) -> Result<blake3::Hash> {
    let author = worker
        .author
        .get_user_id(worker.plan.traffic.get_entry(entry).author);
    let location = BlobLocation {
        group_id: find_group_id(worker, entry),
        author: Some(author),
    };
    let mut reader = worker
        .wait_for_node(node)
        .await
        .open_blob(blob_id, location)
        .await?;
    let mut hasher = blake3::Hasher::new();
    while let Some(chunk) = reader.read_chunk().await? {
        hasher.update(&chunk);
    }
    Ok(hasher.finalize())
}
