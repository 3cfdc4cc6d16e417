//! Uploads on an embedded node that restarts.

use std::path::Path;
use std::time::Duration;

use shardfeed_core::{BlobId, Hash};
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::{BlobLocation, Node, NodeConfig};

const CHUNK_BYTES: usize = 2 << 20;

async fn start_node(data_directory: &Path) -> Node {
    Node::start(NodeConfig::new(data_directory)).await.unwrap()
}

async fn upload_file(node: &Node, content: &[u8]) -> BlobId {
    let mut writer = node.create_blob(None).await.unwrap();
    writer.write_bytes(content).await.unwrap();
    writer.finish().await.unwrap()
}

async fn publish_files(node: &Node, blob_ids: &[BlobId]) -> Hash {
    let attachments = (blob_ids.iter()).map(|blob_id| serde_json::json!({"blob_id": blob_id}));
    let content = serde_json::json!({"attachments": Vec::from_iter(attachments)});
    let entry = NewEntry::new(Audience::Public("posts".into()), &content);
    node.publish_entry(entry).await.unwrap().entry_id
}

async fn read_file(node: &Node, blob_id: BlobId) -> Vec<u8> {
    let reader = node.open_blob(blob_id, BlobLocation::default()).await;
    let (mut reader, mut content) = (reader.unwrap(), Vec::new());
    while let Some(chunk) = reader.read_chunk().await.unwrap() {
        content.extend(chunk);
    }
    content
}

#[tokio::test]
async fn writer_of_a_stopped_node_fails_and_damages_no_upload_of_the_next() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(directory.path()).await;
    let mut stale_writer = node.create_blob(None).await.unwrap();
    let [stale_content, content] = [1, 2].map(|byte| vec![byte; CHUNK_BYTES]);
    stale_writer.write_bytes(&stale_content).await.unwrap();
    node.shut_down().await;

    let node = start_node(directory.path()).await;
    let mut writer = node.create_blob(None).await.unwrap();
    writer.write_bytes(&content).await.unwrap();
    assert!(stale_writer.write_bytes(&stale_content).await.is_err());
    assert!(stale_writer.finish().await.is_err());
    let blob_id = writer.finish().await.unwrap();
    assert!(read_file(&node, blob_id).await == content);
}

#[tokio::test]
async fn repeated_upload_outlasts_a_restart_and_the_deletion_of_the_earlier_post() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(directory.path()).await;
    let repeated_id = upload_file(&node, b"repeated").await;
    let single_id = upload_file(&node, b"single").await;
    let entry_id = publish_files(&node, &[repeated_id, single_id]).await;
    upload_file(&node, b"repeated").await;
    node.abort().await;

    let wait_until_deleted = async |blob_id: BlobId| {
        let path = directory.path().join(format!("blobs/own/{blob_id}"));
        let deletion = async {
            while path.exists() {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let result = tokio::time::timeout(Duration::from_secs(60), deletion).await;
        result.unwrap();
    };
    let node = start_node(directory.path()).await;
    node.delete_entry(entry_id).await.unwrap();
    wait_until_deleted(single_id).await;
    assert_eq!(read_file(&node, repeated_id).await, b"repeated");

    let entry_id = publish_files(&node, &[repeated_id]).await;
    node.abort().await;
    let node = start_node(directory.path()).await;
    node.delete_entry(entry_id).await.unwrap();
    wait_until_deleted(repeated_id).await;
}
