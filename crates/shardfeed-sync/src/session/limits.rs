//! Bounds on what a peer can make a session hold. Exceeding one ends the session with
//! [`SessionError::LimitExceeded`].

use super::{Result, SessionError};

/// Slots in one link's table: subscriptions, group keys and padding.
pub const MAX_SLOTS: usize = 32_768;
/// Purposes named by all selections in one link's table.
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
/// Bytes of replies that a peer has caused and not read.
pub const MAX_OUTBOX_BYTES: usize = 16 * 1024 * 1024;
/// Sessions of one relay with relays that are not among its configured peers.
pub const MAX_UNPINNED_RELAY_SESSIONS: usize = 64;

pub(super) fn check_limit(resource: &'static str, count: usize, limit: usize) -> Result {
    if count > limit {
        return Err(SessionError::LimitExceeded { resource, limit });
    }
    Ok(())
}
