//! Checks that a relay stops sending an entry once it has the deletion.

use std::fs;

use anyhow::{Context, Result, ensure};
use data_encoding::HEXLOWER;
use serde_json::json;
use shardfeed_cli::poll_until;
use shardfeed_compression::compress_content;

use super::calls::{generate_token, get_string};
use super::driver::Driver;
use super::layout::{Feed, NODES, Node};

const AUTHOR: Node = Node::Admin;
/// Two followers of the author on one relay, which return before and after the deletion.
const EARLY_FOLLOWER: Node = Node::Follower;
const LATE_FOLLOWER: Node = Node::Excluded;
const PURPOSE: &str = "deletions";

impl Driver<'_> {
    /// Deletes an entry between two equal catch-ups. The second follower must not receive its
    /// text. These calls are not part of the history.
    pub(super) fn check_deletion(&mut self) -> Result<()> {
        self.network.kill_nodes(&[EARLY_FOLLOWER, LATE_FOLLOWER])?;
        let author = self.network.get_client(AUTHOR)?.clone();
        let write_text = |text: &str| {
            author.post(
                "/v1/entries",
                &json!({"purpose": PURPOSE, "content": {"text": text}}),
            )
        };
        let (kept_text, deleted_text) = (generate_token(), generate_token());
        write_text(&kept_text)?;
        let entry_id = get_string(&write_text(&deleted_text)?, "entry_id")?;
        self.restart_follower(EARLY_FOLLOWER, &[&kept_text, &deleted_text])?;
        author.delete(&format!("/v1/entries/{entry_id}"))?;
        self.restart_follower(LATE_FOLLOWER, &[&kept_text])?;
        let trace = fs::read(self.network.paths.get_log_path(LATE_FOLLOWER))?;
        let trace = String::from_utf8_lossy(&trace);
        let is_received = |text: &str| {
            let compressed = compress_content(json!({"text": text}).to_string().as_bytes());
            (compressed
                .iter()
                .map(Vec::as_slice)
                .chain([text.as_bytes()]))
            .any(|bytes| trace.contains(&HEXLOWER.encode(bytes)))
        };
        ensure!(
            is_received(&kept_text),
            "positive control: the links of {LATE_FOLLOWER:?} lack the entry that was kept"
        );
        ensure!(
            !is_received(&deleted_text),
            "{LATE_FOLLOWER:?} received entry {entry_id} after all its peers had the deletion"
        );
        Ok(())
    }

    /// Starts `follower` once the other subscribers show `expected_texts`, and waits until it does too.
    fn restart_follower(&mut self, follower: Node, expected_texts: &[&str]) -> Result<()> {
        self.wait_for_texts(expected_texts)?;
        self.network.start_node(follower, &[])?;
        self.network.attach_node(follower);
        self.wait_for_texts(expected_texts)
    }

    fn wait_for_texts(&self, expected_texts: &[&str]) -> Result<()> {
        let is_subscriber = |node: &Node| {
            node.is_subscribed(Feed::Posts(AUTHOR)) && self.network.has_process(*node)
        };
        for node in NODES.into_iter().filter(is_subscriber) {
            poll_until(self.delivery_timeout, || {
                (self.list_texts(node, PURPOSE).ok()? == expected_texts).then_some(())
            })
            .with_context(|| format!("P4: {node:?} does not show {expected_texts:?}"))?;
        }
        Ok(())
    }

    /// Lists the text of each entry of `purpose` on `node`.
    pub(super) fn list_texts(&self, node: Node, purpose: &str) -> Result<Vec<String>> {
        let path = format!("/v1/entries?purpose={purpose}");
        let entries = self.network.get_client(node)?.list_all(&path, "entries")?;
        entries
            .iter()
            .map(|entry| get_string(&entry["content"], "text"))
            .collect()
    }
}
