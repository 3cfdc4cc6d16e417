//! Batches that span messages.
//!
//! A run cannot be verified before its signature, which may follow 120 KiB of entries. A slow link that
//! drops often never delivers that much. So a long batch travels in fragments, and the receiver keeps
//! them for its next pull of the topic, from any peer.

use serde::{Deserialize, Serialize};

use super::limits::check_limit;
use super::{Result, SessionError};
use crate::MAX_MESSAGE_BYTES;

/// Identifies the first bytes of a batch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BatchPrefix {
    length: usize,
    hash: [u8; 16],
}

impl BatchPrefix {
    fn new(bytes: &[u8]) -> Self {
        let mut hash = [0; 16];
        blake3::Hasher::new()
            .update(bytes)
            .finalize_xof()
            .fill(&mut hash);
        Self {
            length: bytes.len(),
            hash,
        }
    }

    /// Returns the length of this prefix if `batch` continues it.
    pub(super) fn match_batch(self, batch: &[u8]) -> Option<usize> {
        (self.length < batch.len() && Self::new(&batch[..self.length]) == self)
            .then_some(self.length)
    }
}

/// The received fragments of one batch.
#[derive(Default)]
pub(super) struct PartialBatch {
    bytes: Vec<u8>,
    /// Whether the current response continues `bytes`.
    is_open: bool,
}

impl PartialBatch {
    pub(super) fn from_bytes(bytes: Vec<u8>) -> Self {
        Self {
            bytes,
            is_open: false,
        }
    }

    pub(super) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(super) fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Starts a new response and returns what it may continue.
    pub(super) fn offer_prefix(&mut self) -> Option<BatchPrefix> {
        self.is_open = false;
        (!self.bytes.is_empty()).then(|| BatchPrefix::new(&self.bytes))
    }

    pub(super) fn add_fragment(&mut self, offset: usize, bytes: &[u8]) -> Result {
        if offset > self.bytes.len() {
            return Err(SessionError::ProtocolViolation(
                "fragment offset is beyond the received bytes",
            ));
        }
        check_limit("bytes of a batch", offset + bytes.len(), MAX_MESSAGE_BYTES)?;
        self.bytes.truncate(offset);
        self.bytes.extend_from_slice(bytes);
        self.is_open = true;
        Ok(())
    }

    /// Returns the whole batch if `end` completes fragments. An empty `end` belongs to a cancelled response.
    pub(super) fn complete_batch(self, end: &[u8]) -> Option<Vec<u8>> {
        (self.is_open && !end.is_empty()).then(|| [&self.bytes, end].concat())
    }
}
