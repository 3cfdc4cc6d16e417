//! Bounds on what a peer can make a session hold. Exceeding one ends the session with
//! [`SessionError::LimitExceeded`].

use shardfeed_core::Instant;

use super::{Result, SessionError};
use crate::token_bucket::TokenBucket;

/// Slots in one link's table: subscriptions, group keys and padding.
pub const MAX_SLOTS: usize = 32_768;
/// Purposes named by all selections of one end in a link's table.
pub const MAX_TABLE_PURPOSES: usize = 65_536;
/// Bytes of one purpose in a selection.
pub const MAX_PURPOSE_BYTES: usize = 256;
/// Unfinished pulls by one peer.
pub const MAX_CONCURRENT_PULLS: usize = 64;
/// Unfinished pulls by one relay from another.
pub const MAX_CONCURRENT_RELAY_PULLS: usize = 512;
/// IBLT symbols held for one peer's unfinished pulls.
pub const MAX_BUFFERED_SYMBOLS: usize = 4 * crate::reconcile::MAX_SYMBOLS;
/// Topics that one peer has advertised and this node has not yet pulled.
pub const MAX_PENDING_TOPICS: usize = 500_000;
/// Refused topics that a node remembers. It still refuses further ones, but does not announce that.
pub const MAX_REFUSED_TOPICS: usize = 250_000;
/// Refused authors that one pull names.
pub const MAX_REFUSED_AUTHORS: usize = 256;
/// Incomplete batches that a node keeps after their sessions have ended, and that a relay prefetches.
pub const MAX_PARTIAL_BATCHES: usize = 16;
/// Bytes of replies that a peer has caused and not read.
pub const MAX_OUTBOX_BYTES: usize = 16 * 1024 * 1024;
/// Rows that the frames after the first of one message may make the store read. Links take turns
/// only between messages, so this bounds how long one peer delays the others. Pinned peers are exempt.
pub const MAX_ROWS_PER_MESSAGE: usize = 4_000_000;
/// Sessions of one relay with relays that are not among its configured peers.
pub const MAX_UNPINNED_RELAY_SESSIONS: usize = 64;
/// Bytes of encoded responses that a relay keeps for other devices. The least recently used are evicted.
pub const MAX_RESPONSE_CACHE_BYTES: usize = 64 * 1024 * 1024;

/// Heads per second that a peer can make this node read without any transfer resulting.
pub const MAX_UNPRODUCTIVE_HEADS_PER_SECOND: usize = 100_000;
/// The burst that goes with [`MAX_UNPRODUCTIVE_HEADS_PER_SECOND`]. It covers all rounds of one
/// reconciliation of 100,000 logs.
const UNPRODUCTIVE_HEAD_BURST: u64 = 4_000_000;
/// The fixed cost of a request, in heads.
const HEADS_PER_REQUEST: usize = 16;

/// Bounds the processor time that a peer can use up. The unit is the time to read one head.
pub(super) struct WorkBudget(TokenBucket);

impl Default for WorkBudget {
    fn default() -> Self {
        Self(TokenBucket::new(
            MAX_UNPRODUCTIVE_HEADS_PER_SECOND as u64,
            UNPRODUCTIVE_HEAD_BURST,
        ))
    }
}

impl WorkBudget {
    pub(super) fn is_exhausted(&self, now: Instant) -> bool {
        !self.0.has_tokens(now)
    }

    pub(super) fn charge_request(&mut self, now: Instant, head_count: usize) {
        self.0
            .consume_tokens(now, (HEADS_PER_REQUEST + head_count) as u64);
    }

    pub(super) fn check_remaining(&self, now: Instant) -> Result {
        if self.is_exhausted(now) {
            return Err(SessionError::LimitExceeded {
                resource: "heads per second read for unproductive requests",
                limit: MAX_UNPRODUCTIVE_HEADS_PER_SECOND,
            });
        }
        Ok(())
    }
}

pub(super) fn check_limit(resource: &'static str, count: usize, limit: usize) -> Result {
    if count > limit {
        return Err(SessionError::LimitExceeded { resource, limit });
    }
    Ok(())
}
