//! Bounds the memory held for peers. The limits of the protocols apply per link and per resource,
//! and identities are free, so only a budget over all links bounds the process.

use shardfeed_sync::link::Link;
use shardfeed_sync::router::RouterStatus;
use shardfeed_sync::session::SessionId;
use shardfeed_sync::{LinkId, MemoryUsage};

use super::Engine;

/// The most memory held for one link.
pub const MAX_LINK_MEMORY_BYTES: usize = 96 << 20;
/// The same limit for a peer whose key is pinned. Such links do not count toward the budget.
const MAX_PINNED_LINK_MEMORY_BYTES: usize = 1 << 30;
/// The most memory that a relay holds for all links. The largest links are closed first.
const RELAY_MEMORY_BUDGET_BYTES: usize = 1 << 30;
/// The same budget for any other node.
pub const DEVICE_MEMORY_BUDGET_BYTES: usize = 128 << 20;

/// A check visits every link, so the input between two checks grows with their number. Within this
/// range, it is the unused budget divided by [`MEMORY_BYTES_PER_INPUT_BYTE`].
const MIN_CHECK_INTERVAL_BYTES_PER_LINK: usize = 256;
const MAX_CHECK_INTERVAL_BYTES_PER_LINK: usize = 4096;
const MEMORY_BYTES_PER_INPUT_BYTE: usize = 256;
const MIN_CHECK_INTERVAL_BYTES: usize = 128 * 1024;
/// The input that a new link counts as, because it may restore a large saved table.
pub(super) const NEW_LINK_INPUT_BYTES: usize = 16 * 1024;

impl Engine {
    /// Returns what the router holds at present.
    pub fn get_router_status(&self) -> RouterStatus {
        self.router.get_status()
    }

    /// Accounts for input, and closes the links that are over a limit if a check is due.
    pub(super) fn enforce_memory_limits(&mut self, input_bytes: usize) {
        self.input_bytes_until_check = self.input_bytes_until_check.saturating_sub(input_bytes);
        if self.input_bytes_until_check > 0 {
            return;
        }
        let unused_bytes = loop {
            match self.check_memory_limits() {
                Ok(unused_bytes) => break unused_bytes,
                Err((link, reason)) => self.reject_link(link, &reason),
            }
        };
        let link_count = self.connections.by_link.len();
        self.check_interval_bytes = MIN_CHECK_INTERVAL_BYTES
            + (unused_bytes / MEMORY_BYTES_PER_INPUT_BYTE).clamp(
                link_count * MIN_CHECK_INTERVAL_BYTES_PER_LINK,
                link_count * MAX_CHECK_INTERVAL_BYTES_PER_LINK,
            );
        self.input_bytes_until_check = self.check_interval_bytes;
    }

    /// Returns the unused bytes of the budget, or a link to close and the reason.
    fn check_memory_limits(&self) -> Result<usize, (LinkId, String)> {
        let item_count =
            self.replicator.count_shared_topics() + self.router.get_status().channel_count;
        let (mut total, mut largest) = (MemoryUsage::default(), None);
        for (&link, connection) in &self.connections.by_link {
            let Some((peer, _)) = &connection.established else {
                continue;
            };
            let usage = self.estimate_link_memory(link);
            let link_bytes = usage.compute_bytes(item_count);
            let limit = if peer.is_pinned {
                MAX_PINNED_LINK_MEMORY_BYTES
            } else {
                MAX_LINK_MEMORY_BYTES
            };
            if link_bytes > limit {
                return Err((
                    link,
                    format!("over the limit of {limit} bytes of memory for one link"),
                ));
            }
            if !peer.is_pinned {
                total = total + usage;
                largest = largest.max(Some((link_bytes, link)));
            }
        }
        let budget = if self.app.config.is_relay {
            RELAY_MEMORY_BUDGET_BYTES
        } else {
            DEVICE_MEMORY_BUDGET_BYTES
        };
        let total_bytes = total.compute_bytes(item_count);
        let Some((link_bytes, link)) = largest.filter(|_| total_bytes > budget) else {
            return Ok(budget - total_bytes);
        };
        Err((
            link,
            format!(
                "over the limit of {budget} bytes of memory for all links; this one is the largest, with {link_bytes}"
            ),
        ))
    }

    fn estimate_link_memory(&self, link: LinkId) -> MemoryUsage {
        let estimate_circuit = |circuit| {
            self.replicator
                .estimate_session_memory(self.channels.tunnels.get_session(circuit))
        };
        self.router.estimate_link_memory(link, estimate_circuit)
            + self
                .replicator
                .estimate_session_memory(SessionId::Link(link))
            + self
                .links
                .get_link(link)
                .map_or(0, Link::get_buffered_bytes)
                .into()
    }
}
