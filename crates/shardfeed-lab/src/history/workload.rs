//! The client that writes to and reads from one node while faults occur.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::IndexedRandom;
use shardfeed_cli::ClientError;
use shardfeed_core::SeededRng;

use super::calls::RecordingClient;
use super::layout::{Feed, Group, Node};
use super::network::Clients;
use super::record::History;
use super::setup::Manifest;

const CALL_INTERVAL_MS_MAX: u64 = 100;
const BATCH_SIZE_MAX: usize = 12;

/// The state that all clients share.
pub(super) struct Workload<'a> {
    pub clients: Clients,
    pub manifest: &'a Manifest,
    pub history: &'a History,
    /// When the roster of the large group starts to change.
    pub roster_changes_at: Instant,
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
                let changes_roster = Instant::now() >= self.roster_changes_at;
                match send_random_call(&client, changes_roster, &mut rng) {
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
    changes_roster: bool,
    rng: &mut SeededRng,
) -> Result<()> {
    let feeds = client.node.list_writable_feeds();
    match rng.random_range(0..100) {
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
            client.write_entries(&batch, rng.random_range(0..padding_length_max))
        }
        35..80 => client.read_timeline(feeds.choose(rng).copied()),
        80..88 if changes_roster && feeds.contains(&Feed::Group(Group::Large)) => {
            client.exclude_guest()
        }
        88 if changes_roster && client.node.get_primary() == Node::Admin => client.start_epoch(rng),
        _ => client.read_timeline(None),
    }
}
