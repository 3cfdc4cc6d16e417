//! The order in which a session pulls advertised topics. Lower values go first.

use shardfeed_core::Selection;
use shardfeed_core::replica::Replica;

use crate::session::Result;
use crate::session::frame::TopicState;
use crate::session::node::NodeState;
use crate::session::state::{Session, SessionKind, SharedTopic};

/// A relay pulls this many adjacent topics of its store in sequence. In random order, each commit
/// would write about five pages per topic.
const STORAGE_BLOCK_TOPICS: u64 = 1024;
pub(super) const INTERACTIVE_ORDER: u32 = 0;
const LOW_PRIORITY_BIT: u32 = 1 << 31;
/// Set between relays for a topic with fewer than [`POPULAR_FOLLOWER_COUNT`] followers.
const UNPOPULAR_BIT: u32 = 1 << 30;
/// A relay pulls a topic that this many of its devices follow before the others.
pub(in crate::session) const POPULAR_FOLLOWER_COUNT: usize = 16;

pub(super) fn order_by_followers(order: u32, follower_count: usize) -> u32 {
    let priority_bits = match follower_count {
        0 => LOW_PRIORITY_BIT,
        1..POPULAR_FOLLOWER_COUNT => UNPOPULAR_BIT,
        _ => 0,
    };
    order & !(LOW_PRIORITY_BIT | UNPOPULAR_BIT) | priority_bits
}

impl Session {
    /// A relay first pulls what most of its devices follow, and a device its own topics and its groups.
    /// Topics that a device lacks entirely follow its relay's advertisements, which are newest first.
    /// The rest is in an order that differs per session, so peers rarely contend for a topic.
    pub(super) fn choose_order(
        &self,
        node: &NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        remote: TopicState,
    ) -> Result<u32> {
        if shared.is_interactive() {
            return Ok(INTERACTIVE_ORDER);
        }
        let is_first_fetch = self.kind == SessionKind::Uplink
            && self.read_state(replica, &shared.subscription)?.weight == 0;
        let order = if is_first_fetch {
            self.advertisements.received_count as u32
        } else if self.kind == SessionKind::Mesh
            && let Some(index) = replica.get_storage_index(&shared.subscription.topic)?
        {
            self.shuffle_storage_index(index)
        } else {
            remote.digest as u32
        };
        Ok(match (self.kind, &shared.subscription.selection) {
            (SessionKind::Mesh, _) => order_by_followers(
                order,
                node.index.list_slots(&shared.subscription.topic).len(),
            ),
            (_, Selection::Complete) => order & !LOW_PRIORITY_BIT,
            _ => order | LOW_PRIORITY_BIT,
        })
    }

    /// Permutes blocks of [`STORAGE_BLOCK_TOPICS`] topics per session, and keeps the order in each.
    fn shuffle_storage_index(&self, index: u64) -> u32 {
        let block_order = self.compute_digest(&(index / STORAGE_BLOCK_TOPICS).to_le_bytes());
        (block_order * STORAGE_BLOCK_TOPICS + index % STORAGE_BLOCK_TOPICS) as u32
    }
}
