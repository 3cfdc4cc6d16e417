//! Leaf logs: hash chains of entries, signed at the end of each run.
//!
//! An entry's hash covers its predecessor's, so one signature proves every earlier entry.
//! [`LogWriter`] produces runs and [`verify_runs`] checks them; both return [`VerifiedRun`].

mod payload;
mod run;
mod writer;

pub use payload::{EntryKind, MAX_CLOCK, PLAUSIBLE_CLOCK_MS_MIN, PayloadHeader, Tombstone};
pub use run::{PayloadDigest, Run, RunEntry, VerifiedRun, compute_entry_hash, verify_runs};
pub use writer::LogWriter;

use crate::codec::DecodeError;
use crate::crypto::CryptoError;

/// The largest payload, header included. The largest run then fits one 256 KiB message.
pub const MAX_PAYLOAD_BYTES: usize = 128 * 1024;
/// A run ends with the entry that brings its payloads to this size, so that an interrupted
/// transfer keeps its progress.
pub const SIGNATURE_INTERVAL_BYTES: usize = 64 * 1024;
/// The largest total size of a run's payloads.
pub const MAX_RUN_BYTES: usize = SIGNATURE_INTERVAL_BYTES + MAX_PAYLOAD_BYTES;
/// The largest number of entries under one signature.
pub const MAX_RUN_ENTRIES: usize = 1024;
/// The largest sequence of a leaf log.
pub const MAX_SEQUENCE: u64 = 1 << 48;

/// A run is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LogError {
    /// The payload exceeds [`MAX_PAYLOAD_BYTES`].
    #[error("payload has {0} bytes, above the limit of {MAX_PAYLOAD_BYTES}")]
    PayloadTooLarge(usize),
    /// The payloads together exceed [`MAX_RUN_BYTES`].
    #[error("run has {0} payload bytes, above the limit of {MAX_RUN_BYTES}")]
    RunTooLarge(usize),
    /// The run is empty or exceeds [`MAX_RUN_ENTRIES`].
    #[error("run has {0} entries, expected 1 to {MAX_RUN_ENTRIES}")]
    InvalidEntryCount(usize),
    /// The run starts at 0, passes [`MAX_SEQUENCE`], or gives the first entry a predecessor.
    #[error("first_sequence {0} is out of range or contradicts previous_hash")]
    InvalidSequence(u64),
    /// The payload header or the tombstone body is malformed.
    #[error("malformed payload: {0}")]
    MalformedPayload(#[from] DecodeError),
    /// The signature does not cover the run.
    #[error(transparent)]
    Crypto(#[from] CryptoError),
}
