//! Files attached to generated entries.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shardfeed_core::{BlobId, GroupId};
use shardfeed_node::{App, BlobLocation, Node, Result};
use shardfeed_store::BlobArea;

use super::Worker;
use crate::plan::{EntryIndex, NodeIndex};
use crate::report::{Check, HeldFiles};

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
    for part in worker.plan.list_file_parts(entry) {
        let mut writer = node.create_blob(find_group_id(worker, entry)).await?;
        writer
            .write_bytes(&worker.plan.generate_file(entry, part))
            .await?;
        writer.finish().await?;
    }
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
    if let Some(&part) = worker.plan.list_file_parts(entry).first() {
        expected.update(&worker.plan.generate_file(entry, part));
    }
    if hash != expected.finalize() {
        worker.add_violation(
            Check::Integrity,
            node,
            format_args!("read wrong bytes from the file of entry {entry}"),
        );
    }
}

/// Returns the voice note or photo of `entry`, unless it is by the user of `node` or `handle` has begun to fetch it.
pub(super) async fn find_lacked_file(
    worker: &Worker,
    (node, handle): (NodeIndex, &Node),
    entry: EntryIndex,
) -> Result<Option<BlobId>> {
    let is_own =
        worker.plan.traffic.get_entry(entry).author == worker.plan.topology.get_node(node).member;
    let Some(&blob_id) = worker
        .author
        .list_file_ids(entry)
        .first()
        .filter(|_| !is_own)
    else {
        return Ok(None);
    };
    let is_held = move |app: &mut App| Ok(measure_file(app, blob_id) > 0);
    Ok((!handle.call(is_held).await?).then_some(blob_id))
}

fn measure_file(app: &mut App, blob_id: BlobId) -> u64 {
    let blobs = app.get_store().get_blobs();
    let sizes = BlobArea::READABLE.map(|area| blobs.get_file_bytes((area, blob_id)));
    sizes.into_iter().flatten().max().unwrap_or(0)
}

/// Records which of the generated files the device `node` holds, and how many it has yet to prefetch.
pub(super) async fn record_held_files(
    worker: &Arc<Worker>,
    node: NodeIndex,
    handle: &Node,
) -> Result<()> {
    let reader = worker.clone();
    let list_files = move |app: &mut App| {
        let mut files = BTreeSet::new();
        for (entry, _) in reader.plan.traffic.list_entries() {
            let blob_ids = reader.author.list_file_ids(entry);
            for (part, blob_id) in reader.plan.list_file_parts(entry).into_iter().zip(blob_ids) {
                if measure_file(app, blob_id) >= part.1.into() {
                    files.insert((entry, part));
                }
            }
        }
        let pending_count = app.get_prefetch_status().pending_file_count;
        Ok(HeldFiles {
            files,
            pending_count,
        })
    };
    let held = handle.call(list_files).await?;
    worker.record.lock().held_files.insert(node, held);
    Ok(())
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
