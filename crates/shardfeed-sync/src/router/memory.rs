//! Estimates of the memory that the router holds for a neighbour.

use super::Router;
use crate::{CircuitId, LinkId, MemoryUsage};

/// An alias and a port.
const ALIAS_BYTES: usize = 160;
/// The copies of one charged unit of a long selection, if its purposes are short strings.
const SELECTION_UNIT_BYTES: usize = 4096;
/// One side of a circuit, without its buffers.
const SIDE_BYTES: usize = 512;

impl Router {
    /// Estimates the memory of the link's queues, channels and circuits. `estimate_owner_memory`
    /// supplies what the owner holds for a circuit that ends at this node.
    pub fn estimate_link_memory(
        &self,
        link: LinkId,
        estimate_owner_memory: impl Fn(CircuitId) -> MemoryUsage,
    ) -> MemoryUsage {
        let Some(neighbour) = self.neighbours.get(&link) else {
            return MemoryUsage::default();
        };
        let alias_count = neighbour.aliases.len();
        let usage = MemoryUsage {
            exclusive_bytes: self.outbox.count_link_bytes(link)
                + alias_count * ALIAS_BYTES
                + self.circuits.get_link(link).count_circuits() * 2 * SIDE_BYTES
                + neighbour.channel_charge.saturating_sub(alias_count) * SELECTION_UNIT_BYTES,
            shared_item_count: alias_count,
        };
        (self.circuits.iter_local_ends(link)).fold(usage, |usage, (id, buffered_bytes)| {
            usage + buffered_bytes.into() + estimate_owner_memory(id)
        })
    }
}
