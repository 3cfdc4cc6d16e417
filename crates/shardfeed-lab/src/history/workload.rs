//! The client that writes to and reads from one node while faults occur.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;
use shardfeed_cli::ClientError;
use shardfeed_core::SeededRng;

use super::calls::RecordingClient;
use super::layout::{Group, Node};
use super::network::Clients;
use super::record::History;
use super::setup::Manifest;

const CALL_INTERVAL_MS_MAX: u64 = 100;
const BATCH_SIZE_MAX: usize = 12;
/// Files have from 16 bytes to 2 to the power of this, with sizes uniform on a logarithmic scale.
const FILE_SIZE_EXPONENT_MAX: f64 = 19.0;

/// The state that all clients share.
pub(super) struct Workload<'a> {
    pub clients: Clients,
    pub manifest: &'a Manifest,
    pub history: &'a History,
    /// When each node starts its membership and device changes; empty if there are none.
    pub change_times: BTreeMap<Node, Instant>,
    pub is_stopped: AtomicBool,
}

impl Workload<'_> {
    /// Calls `node` until `is_stopped` is set. A call without a response has an unknown outcome.
    pub(super) fn run_client(&self, node: Node, mut rng: SeededRng) -> Result<()> {
        while !self.is_stopped.load(Ordering::Relaxed) {
            let client = self.clients.read().get(&node).cloned();
            if let Some(client) = &client {
                let client = RecordingClient {
                    node,
                    client,
                    manifest: self.manifest,
                    history: self.history,
                };
                let _guard = self.history.lock_calls(node);
                let change_time = self.change_times.get(&node);
                let is_change_due = change_time.is_some_and(|&time| time <= Instant::now());
                match send_random_call(&client, is_change_due, &mut rng) {
                    Err(error)
                        if matches!(
                            error.downcast_ref(),
                            Some(ClientError::Transport { .. } | ClientError::Json(_))
                        ) => {}
                    result => result.with_context(|| format!("a call to {node:?} failed"))?,
                }
            }
            thread::sleep(Duration::from_millis(
                rng.random_range(0..CALL_INTERVAL_MS_MAX),
            ));
        }
        Ok(())
    }
}

fn send_random_call(
    client: &RecordingClient,
    is_change_due: bool,
    rng: &mut SeededRng,
) -> Result<()> {
    let feeds = client.node.list_writable_feeds();
    let is_admitted = client.history.lock_checker().is_admitted(client.node);
    match rng.random_range(0..100) {
        80..84 => client.read_standing(),
        84..88 if is_change_due => client.change_membership(rng.random_bool(0.1)),
        _ if !is_admitted => Ok(()),
        0..2 => client.list_entries(rng.random_range(10..200)),
        2..35 if !feeds.is_empty() => {
            let entry_count = if rng.random_bool(0.2) {
                rng.random_range(2..=BATCH_SIZE_MAX)
            } else {
                1
            };
            let batch: Vec<_> = (0..entry_count)
                .filter_map(|_| feeds.choose(rng).copied())
                .collect();
            let padding_length_max = if rng.random_bool(0.02) { 10_000 } else { 100 };
            client.write_entries(&batch, rng.random_range(0..padding_length_max), None)
        }
        90 | 91 if !feeds.is_empty() => {
            let size = rng.random_range(4.0..FILE_SIZE_EXPONENT_MAX).exp2() as usize;
            client.write_file(feeds[rng.random_range(0..feeds.len())], size)
        }
        35..80 => client.read_timeline(feeds.choose(rng).copied()),
        88 if [Node::Admin, Node::LinkedDevice].contains(&client.node) => client.start_epoch(rng),
        89 if Group::Large.list_members().contains(&client.node) => client.read_chat(Group::Large),
        _ => client.read_timeline(None),
    }
}
