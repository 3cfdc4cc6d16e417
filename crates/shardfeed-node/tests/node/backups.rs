//! Concurrent backups of a running node.

use std::pin::pin;
use std::time::{Duration, Instant};

use shardfeed_node::{Node, NodeConfig};
use tempfile::tempdir;

#[tokio::test]
async fn stalled_stream_is_cancelled_for_a_later_backup() {
    let (directory, output_directory) = (tempdir().unwrap(), tempdir().unwrap());
    let node = Node::start(NodeConfig::new(directory.path()))
        .await
        .unwrap();
    let stalled_stream = node.start_backup(&[]).await.unwrap();
    // The node's thread does not follow the paused clock, so the deadline uses real time.
    tokio::time::pause();
    let deadline = Instant::now() + Duration::from_secs(120);
    let mut backup = pin!(node.create_backup(output_directory.path().into()));
    loop {
        if let Ok(result) = tokio::time::timeout(Duration::from_secs(1), &mut backup).await {
            result.unwrap();
            break;
        }
        assert!(
            Instant::now() < deadline,
            "stalled_stream blocks create_backup"
        );
    }
    let error = stalled_stream.read_chunk().await.unwrap_err();
    assert!(error.to_string().contains("cancelled"), "{error}");
}
