//! The order in which a session pulls advertised topics. Lower values go first.

use shardfeed_core::replica::Replica;
use shardfeed_core::{Selection, Topic};

use crate::session::Result;
use crate::session::frame::TopicState;
use crate::session::node::NodeState;
use crate::session::state::{Session, SessionKind, SharedTopic};

/// A relay pulls this many adjacent topics of its store in sequence. In random order, each commit
/// would write about five pages per topic.
const STORAGE_BLOCK_TOPICS: u64 = 1024;
pub(super) const INTERACTIVE_ORDER: u32 = 0;
/// On a relay, a topic with a live entry that could not be stored without the backlog before it.
pub(super) const LIVE_ORDER: u32 = 1;
/// The first order of backlog.
pub(super) const RECENT_ORDER: u32 = 2;
const LOW_PRIORITY_BIT: u32 = 1 << 31;
/// Set between relays for a topic with fewer than [`POPULAR_FOLLOWER_COUNT`] followers.
const UNPOPULAR_BIT: u32 = 1 << 30;
/// A relay pulls a topic that this many of its devices follow before the others.
pub(in crate::session) const POPULAR_FOLLOWER_COUNT: usize = 16;

/// In a refill, devices already hold all but the latest changes, so popularity does not count.
pub(super) fn order_by_followers(order: u32, follower_count: usize, is_refill: bool) -> u32 {
    let priority_bits = match follower_count {
        0 => LOW_PRIORITY_BIT,
        1..POPULAR_FOLLOWER_COUNT if !is_refill => UNPOPULAR_BIT,
        _ => 0,
    };
    order & !(LOW_PRIORITY_BIT | UNPOPULAR_BIT) | priority_bits
}

impl Session {
    /// Whether both ends are relays and this one lacks `topic` entirely. Before their first sync, a topic
    /// that has changed since the start also counts: it may be a device's outdated copy.
    pub(super) fn is_refill(
        &self,
        node: &NodeState,
        replica: &mut dyn Replica,
        topic: &Topic,
        local: TopicState,
    ) -> Result<bool> {
        Ok(self.kind == SessionKind::Mesh
            && (local.weight == 0
                || (self.cursor.is_none()
                    && Some(replica.get_topic_position(topic)?) > node.initial_position)))
    }

    /// A relay first pulls what most of its devices follow, and a device its own topics and its groups.
    /// Topics that a node lacks entirely follow a relay's advertisements, which are newest first.
    /// The rest is in an order that differs per session, so peers rarely contend for a topic.
    pub(super) fn choose_order(
        &self,
        node: &NodeState,
        replica: &mut dyn Replica,
        shared: &SharedTopic,
        local: TopicState,
        remote: TopicState,
        is_refill: bool,
    ) -> Result<u32> {
        if shared.is_interactive() {
            return Ok(INTERACTIVE_ORDER);
        }
        if node
            .partial_batches
            .contains_key(&shared.subscription.topic)
        {
            return Ok(LIVE_ORDER);
        }
        let is_first_fetch = is_refill || (self.kind == SessionKind::Uplink && local.weight == 0);
        let order = if is_first_fetch {
            RECENT_ORDER.wrapping_add(self.advertisements.received_count as u32)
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
                is_refill,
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
