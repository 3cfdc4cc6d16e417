//! The greatest priority that an inbox accepts.
//!
//! Anyone can fill an inbox with envelopes of the greatest priority, which nothing evicts. Its owner
//! then signs a higher ceiling, so a flood blocks the inbox only for as long as it is repeated.

use serde::{Deserialize, Serialize};

use crate::codec::{DecodeError, Reader};
use crate::crypto::{Signature, compute_hash};
use crate::tree::{AuthorityProof, Record, TreeError};
use crate::{Hash, UserId};

/// The greatest priority in an inbox without an [`InboxCeiling`].
pub const INITIAL_PRIORITY_CEILING: u64 = 1 << 48;
const PRIORITIES_PER_LEVEL: u64 = 1 << 16;

/// An owner's statement that its inbox accepts greater priorities.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InboxCeiling {
    /// How often the ceiling was raised.
    pub level: u32,
    /// The answer of one of the owner's devices to [`Self::compute_challenge`].
    pub proof: AuthorityProof,
}

impl InboxCeiling {
    /// Computes what a device signs to raise its user's ceiling to `level`.
    pub fn compute_challenge(level: u32) -> Hash {
        compute_hash("shardfeed v1 inbox ceiling", &[&level.to_le_bytes()])
    }

    /// Returns the key by which ceilings merge. A revoked device has no certificate as recent as its
    /// revocation, so any ceiling that it signs can be replaced.
    pub fn get_precedence(&self) -> (u64, u32) {
        (self.proof.certificate.root_entry.rank(), self.level)
    }

    /// Returns the greatest priority that the inbox accepts.
    pub fn get_max_priority(&self) -> u64 {
        INITIAL_PRIORITY_CEILING + u64::from(self.level) * PRIORITIES_PER_LEVEL
    }

    /// Verifies the proof and returns the owner of the inbox.
    pub fn verify_owner(&self) -> Result<UserId, TreeError> {
        Ok(self
            .proof
            .verify(&Self::compute_challenge(self.level))?
            .user_id)
    }
}

impl Record for InboxCeiling {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.level.to_le_bytes());
        self.proof.certificate.encode(output);
        output.extend(self.proof.signature.0);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let level = u32::from_le_bytes(reader.read_array()?);
        let proof = AuthorityProof {
            certificate: Record::decode(reader)?,
            signature: Signature(reader.read_array()?),
        };
        Ok(Self { level, proof })
    }
}
