//! Bundle files imported into a running relay.

use std::sync::LazyLock;

use serde_json::json;
use shardfeed_node::app::feed::{Audience, NewEntry};
use shardfeed_node::bundle::BundleOptions;
use shardfeed_node::{Error, Node, NodeConfig};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

use crate::Seeds;

struct RunningNode {
    node: Node,
    runtime: Runtime,
    _directory: TempDir,
}

static RELAY: LazyLock<RunningNode> = LazyLock::new(|| start_node(true));

fn start_node(is_relay: bool) -> RunningNode {
    let directory = TempDir::new().unwrap();
    let runtime = Builder::new_current_thread().enable_time().build().unwrap();
    let mut config = NodeConfig::new(directory.path());
    config.engine.app.is_relay = is_relay;
    RunningNode {
        node: runtime.block_on(Node::start(config)).unwrap(),
        runtime,
        _directory: directory,
    }
}

pub(crate) fn import_bundle(input: &[u8]) -> Option<()> {
    match RELAY.runtime.block_on(RELAY.node.import_bundle(input)) {
        Ok(_) => Some(()),
        Err(Error::InvalidArgument(_)) => None,
        Err(error) => panic!("a bundle caused a local failure: {error}"),
    }
}

pub(crate) fn create_seeds() -> Seeds {
    let author = start_node(false);
    let entry = NewEntry::new(Audience::Public("posts".into()), &json!({"text": "post"}));
    author.runtime.block_on(async {
        author
            .node
            .call(move |app| app.publish_entry(&entry))
            .await
            .unwrap();
        let mut export = author
            .node
            .export_bundle(BundleOptions::default())
            .await
            .unwrap();
        let mut bundle = Vec::new();
        while let Some(chunk) = export.read_chunk().await.unwrap() {
            bundle.extend(chunk);
        }
        vec![bundle]
    })
}
