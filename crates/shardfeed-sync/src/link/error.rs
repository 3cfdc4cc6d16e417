//! Why a link failed.

use shardfeed_core::PeerKey;
use shardfeed_core::codec::DecodeError;

use super::{HANDSHAKE_TIMEOUT, IDLE_TIMEOUT, MAX_QUEUED_BYTES, WIRE_VERSION};
use crate::MAX_MESSAGE_BYTES;

/// The link is unusable and its stream must be closed.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum LinkError {
    /// The peer runs an incompatible release, or is not a Shardfeed node.
    #[error("peer sent wire version {0}, expected {WIRE_VERSION}")]
    UnsupportedVersion(u8),
    /// The peer's key differs from the pinned one.
    #[error("peer key is {actual}, expected the pinned key {expected}")]
    KeyMismatch {
        /// The pinned key.
        expected: PeerKey,
        /// The key that the peer proved.
        actual: PeerKey,
    },
    /// The relay is admitting other devices, and this one has a link to a sibling.
    #[error("the relay asks for a return in {} s", .0.as_secs())]
    ReturnDelayed(std::time::Duration),
    /// A handshake message or record failed authentication.
    #[error("Noise failure: {0}")]
    Noise(#[from] snow::Error),
    /// A record's length prefix is outside the allowed range.
    #[error("invalid record length {0}")]
    InvalidRecordLength(usize),
    /// A record holds a malformed frame.
    #[error("malformed frame: {0}")]
    MalformedFrame(#[from] DecodeError),
    /// A message is longer than [`MAX_MESSAGE_BYTES`].
    #[error("message of at least {0} bytes is above the limit of {MAX_MESSAGE_BYTES}")]
    MessageTooLarge(usize),
    /// The peer does not read what it is sent.
    #[error("more than {MAX_QUEUED_BYTES} bytes are queued for the peer")]
    QueueOverflow,
    /// The handshake took too long.
    #[error("handshake did not complete within {HANDSHAKE_TIMEOUT:?}")]
    HandshakeTimeout,
    /// The peer did not reply to data.
    #[error("data was sent, and nothing was received for {} s", .0.as_secs())]
    Unanswered(std::time::Duration),
    /// The peer or the path is dead.
    #[error("nothing was received for at least {IDLE_TIMEOUT:?}")]
    IdleTimeout,
}
