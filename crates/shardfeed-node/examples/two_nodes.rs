//! Embeds two nodes in one process and delivers a post from one to the other.
//!
//! Run it with `cargo run -p shardfeed-node --example two_nodes`.

use serde_json::{json, value::to_raw_value};
use shardfeed_node::{
    Node, NodeConfig,
    app::feed::{EntryQuery, NewEntry, PageRequest},
};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let mut config = NodeConfig::new(directory.path().join("author"));
    config.listen_address = Some("127.0.0.1:0".into());
    let author = Node::start(config).await?;

    // The entry is durable when the call returns; no peer is needed.
    let content = to_raw_value(&json!({"text": "Hello"}))?;
    author
        .publish_entry(NewEntry {
            purpose: Some("posts".into()),
            group_id: None,
            content,
        })
        .await?;

    let follower = Node::start(NodeConfig::new(directory.path().join("follower"))).await?;
    let address = author
        .get_listen_address()
        .ok_or("the author is not listening")?;
    follower
        .add_peer(format!("{}@{address}", author.get_peer_key()).parse()?)
        .await?;
    follower
        .follow_user(author.get_status().await?.user_id, None)
        .await?;

    // Subscribing before the first query ensures that no change falls between the two.
    let mut events = follower.subscribe_events();
    loop {
        let list = follower
            .list_entries(EntryQuery::default(), PageRequest::default())
            .await?;
        if let Some(entry) = list.entries.first() {
            println!("received {} from {}", entry.content, entry.author);
            break;
        }
        events.recv().await?;
    }

    follower.shut_down().await;
    author.shut_down().await;
    Ok(())
}
