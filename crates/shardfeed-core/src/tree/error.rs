//! Errors of writing and verifying metafeed records.

use super::MAX_PURPOSE_BYTES;
use crate::DeviceId;
use crate::codec::DecodeError;
use crate::crypto::CryptoError;

/// A metafeed record or proof is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TreeError {
    /// A signature, key or ciphertext is invalid.
    #[error(transparent)]
    Crypto(#[from] CryptoError),
    /// A field is outside the range of the format.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The purpose is empty, too long or has a control character.
    #[error("purpose must have 1 to {MAX_PURPOSE_BYTES} bytes and no control characters")]
    InvalidPurpose,
    /// The announcement's purpose or group maps to another shard.
    #[error("announcement belongs to another shard")]
    WrongShard,
    /// The record belongs to another user or metafeed.
    #[error("record belongs to another metafeed")]
    WrongMetafeed,
    /// The entry is not the next one.
    #[error("entry has sequence {actual}, expected {expected}")]
    UnexpectedSequence {
        /// The sequence after the current head.
        expected: u64,
        /// The entry's sequence.
        actual: u64,
    },
    /// The entry commits to other predecessors: it is on another branch.
    #[error("entry at sequence {0} commits to a different history")]
    HistoryMismatch(u64),
    /// The entry's device table is not the result of its operation.
    #[error("root entry at sequence {0} commits to an incorrect device table")]
    DeviceTableMismatch(u64),
    /// The entry's delegation is neither the current one nor a later one.
    #[error("delegation {0} is superseded")]
    SupersededDelegation(u32),
    /// Only the primary device writes the root.
    #[error("device {0} is not the primary device")]
    NotPrimary(DeviceId),
    /// The operation would leave the primary device outside the live devices.
    #[error("primary device {0} must stay linked")]
    PrimaryNotLive(DeviceId),
    /// A device id is linked at most once.
    #[error("device {0} has already been linked")]
    DuplicateDevice(DeviceId),
    /// The device is not in the table.
    #[error("device {0} is not linked")]
    UnknownDevice(DeviceId),
    /// The device was retired or revoked.
    #[error("device {0} was retired or revoked")]
    RemovedDevice(DeviceId),
    /// A Merkle path does not lead to the signed root.
    #[error("{0} proof does not match the signed entry")]
    InvalidProof(&'static str),
    /// The two sides of a fork proof do not contradict each other.
    #[error("fork proof shows no conflict at sequence {0}")]
    NoConflict(u64),
}
