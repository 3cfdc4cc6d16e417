//! Checks the fork clause of P2 by rolling a data directory back so that its node cannot notice.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use shardfeed_cli::poll_until;

use super::driver::Driver;
use super::layout::{Feed, NODES, Node};

const AUTHOR: Node = Node::Follower;
const PURPOSE: &str = "forked";

impl Driver<'_> {
    /// Makes one author sign two branches of equal length. Every subscriber must flag the log and
    /// show only the common prefix. These calls are not part of the history.
    pub(super) fn check_fork(&mut self) -> Result<()> {
        self.write_entry("common")?;
        self.network.kill_nodes(&[AUTHOR])?;
        let snapshot = read_files(&self.network.paths.get_node_directory(AUTHOR))?;
        let first = self.write_branch("first")?;
        self.wait_for_log(&first["log_id"], &["common", "first"], false)?;
        self.network.kill_nodes(&[AUTHOR])?;
        // Overwriting all but the lock file keeps the metadata by which a node detects a restore.
        snapshot
            .into_iter()
            .try_for_each(|(path, bytes)| fs::write(path, bytes))?;
        let second = self.write_branch("second")?;
        ensure!(
            ["log_id", "sequence"]
                .iter()
                .all(|field| first[field] == second[field]),
            "the rollback caused no fork: the receipts are {first} and {second}"
        );
        self.wait_for_log(&first["log_id"], &["common"], true)
    }

    fn write_entry(&self, text: &str) -> Result<Value> {
        let body = json!({"purpose": PURPOSE, "content": {"text": text}});
        Ok(self
            .network
            .get_client(AUTHOR)?
            .post("/v1/entries", &body)?)
    }

    fn write_branch(&mut self, text: &str) -> Result<Value> {
        self.network.start_isolated_node(AUTHOR)?;
        let receipt = self.write_entry(text)?;
        self.network.end_isolation(AUTHOR)?;
        self.network.attach_node(AUTHOR);
        Ok(receipt)
    }

    fn wait_for_log(&self, log_id: &Value, expected_texts: &[&str], is_forked: bool) -> Result<()> {
        let check_subscribers = || {
            NODES
                .into_iter()
                .filter(|node| node.is_subscribed(Feed::Posts(AUTHOR)))
                .try_for_each(|node| {
                    let client = self.network.get_client(node)?;
                    let is_flagged = client
                        .list_all("/v1/forks", "forks")?
                        .iter()
                        .any(|fork| fork["log_id"] == *log_id);
                    let texts = self.list_texts(node, PURPOSE)?;
                    ensure!(
                        is_flagged == is_forked && texts == expected_texts,
                        "{node:?} shows {texts:?} with forked={is_flagged}"
                    );
                    Ok(())
                })
        };
        poll_until(self.delivery_timeout, || check_subscribers().ok());
        check_subscribers()
            .with_context(|| format!("P2: expected {expected_texts:?} with forked={is_forked}"))
    }
}

fn read_files(directory: &Path) -> Result<Vec<(PathBuf, Vec<u8>)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_file() && !path.ends_with(shardfeed_store::LOCK_FILE_NAME) {
            files.push((path.clone(), fs::read(path)?));
        }
    }
    Ok(files)
}
