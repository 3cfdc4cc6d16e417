//! Batches: the form in which entries, certificates and proofs travel.
//!
//! A batch is a sequence of tagged records with no header. It omits what the receiver can compute:
//! entry hashes, most of a log id, and fields that repeat those of an earlier record.
//! [`BatchWriter`] encodes a batch and [`decode_batch`] parses one. Neither verifies anything.

mod ceiling;
#[cfg(test)]
mod certificate_tests;
mod content;
mod decode;
mod delta;
mod encode;
mod relative;
#[cfg(test)]
mod tests;

pub use ceiling::{INITIAL_PRIORITY_CEILING, InboxCeiling};
pub use decode::{decode_batch, decode_batch_with_key};
pub use delta::DeltaAnnouncement;
pub use encode::{BatchLength, BatchWriter};

use crate::crypto::Signature;
use crate::group::EpochKey;
use crate::log::{Run, RunEntry};
use crate::tree::{
    AncestryProof, DeviceCertificate, DeviceProof, ForkProof, RecentHistory, RootEntry,
    ShardDescriptor, ShardEntry,
};
use crate::{DeviceId, Hash, UserId};

/// The largest batch. It leaves room for framing in one message.
pub const MAX_BATCH_BYTES: usize = 240 * 1024;
/// The largest sealed envelope.
pub const MAX_ENVELOPE_BYTES: usize = 8 * 1024;
/// The first bytes of the envelopes that report lost entries and lost files.
pub const LOSS_MESSAGE_TAGS: [u8; 2] = [0xc0, 0xc1];
/// The number of those that an inbox keeps.
pub const MAX_LOSS_MESSAGES: usize = 64;
/// The lengths that a log id prefix can have.
const PREFIX_LENGTHS: [usize; 4] = [2, 3, 4, 8];
/// A compact run of one entry carries its sequence modulo this value.
const SEQUENCE_MODULUS: u64 = 16;

/// The first byte of each record. A later format version takes unused values.
mod tag {
    pub(super) const ROOT_ENTRY: u8 = 1;
    pub(super) const CERTIFICATE: u8 = 2;
    pub(super) const DEVICE_PROOF: u8 = 3;
    pub(super) const RECENT_HISTORY: u8 = 4;
    pub(super) const ANCESTOR: u8 = 5;
    pub(super) const SHARD_ENTRY: u8 = 6;
    pub(super) const SHARD_ENTRY_SAME_DEVICE: u8 = 7;
    pub(super) const SHARD_ENTRY_SAME_SHARD: u8 = 8;
    pub(super) const FORK_PROOF: u8 = 9;
    pub(super) const TOMBSTONE: u8 = 10;
    pub(super) const ENVELOPE: u8 = 11;
    pub(super) const EXPLICIT_RUN: u8 = 12;
    /// It can only start a batch.
    pub(super) const CONTENT_BLOCK: u8 = 13;
    pub(super) const COMPACT_CERTIFICATE: u8 = 14;
    pub(super) const DELTA_ANNOUNCEMENT: u8 = 15;
    /// Switches the later compact runs to relative entries, or back. It has no fields.
    pub(super) const TOGGLE_RELATIVE: u8 = 16;
    pub(super) const BRANCH_CERTIFICATE: u8 = 0x3b;
    /// A hash and a varint. With the varint 0 it is an element of `RootHistory::Older`. Bundles of
    /// release 0.2.0 have it with greater values, and those records are skipped.
    pub(super) const HISTORY_START: u8 = 0x3c;
    /// It is followed by a previous hash and a compact or packed run.
    pub(super) const DETACHED_RUN: u8 = 0x3d;
    pub(super) const INBOX_CEILING: u8 = 0x3e;
    pub(super) const DISPLACED_HEAD: u8 = 0x3f;
    /// Bits 0 and 1 select the prefix length.
    pub(super) const COMPACT_RUN: u8 = 0x40;
    pub(super) const COMPACT_RUN_LAST: u8 = 0x43;
    /// Bits 0 and 1 select the prefix length; bits 2 to 5 hold the sequence's remainder.
    pub(super) const COMPACT_ENTRY: u8 = 0x80;
    pub(super) const COMPACT_ENTRY_LAST: u8 = 0xbf;
    /// Like the compact forms, with the contents in the content block.
    pub(super) const PACKED_RUN: u8 = 0x44;
    pub(super) const PACKED_RUN_LAST: u8 = 0x47;
    pub(super) const PACKED_ENTRY: u8 = 0xc0;
}

/// Whether `batch` is a root check: a displaced head, or the ancestry proof that answers one.
pub fn is_root_check(batch: &[u8]) -> bool {
    matches!(batch, [tag::DISPLACED_HEAD | tag::ANCESTOR, ..])
}

/// One decoded, unverified record.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum BatchRecord {
    /// An entry of a root that is replicated whole.
    RootEntry(Box<RootEntry>),
    /// A root entry and the proof of one device.
    Certificate(Box<DeviceCertificate>),
    /// The proof of another device, against the root entry of the last certificate.
    DeviceProof(DeviceProof),
    /// Predecessors of the root entry of the last certificate.
    RootHistory(RootHistory),
    /// A former root head that is not known to precede the current one.
    DisplacedHead(Box<RootEntry>),
    /// The certificate of a device without logs, from a losing branch of its root.
    BranchCertificate(Box<DeviceCertificate>),
    /// The announcement of a leaf log.
    ShardEntry(ShardEntry),
    /// The announcement of a group log, with a certificate that the receiver completes.
    DeltaAnnouncement(Box<DeltaAnnouncement>),
    /// The proof that a log has forked.
    ForkProof(ForkProof),
    /// A run that starts with a tombstone. It permits the target to travel as a digest.
    Tombstone(Run),
    /// An element of an inbox.
    Envelope(Envelope),
    /// The greatest priority that an inbox accepts.
    InboxCeiling(Box<InboxCeiling>),
    /// A run that can be verified with the log's key alone.
    ExplicitRun(Run),
    /// A run that the receiver completes from its copy of the log.
    CompactRun(CompactRun),
    /// Stands for a whole batch whose content block is sealed under another epoch's key.
    Unreadable,
}

/// Lets the holder of an earlier root entry check that a later one is on the same chain.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RootHistory {
    /// The hashes of the last entries.
    Recent(RecentHistory),
    /// The [older hashes](RecentHistory::get_older_hashes) that extend the `Recent` after it.
    Older(Vec<Hash>),
    /// The hash of one earlier entry.
    Ancestor {
        /// The sequence of that entry.
        sequence: u64,
        /// Its hash.
        hash: Hash,
        /// Its path in the later entry's history.
        path: AncestryProof,
    },
}

/// A sealed message in a user's inbox.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Envelope {
    /// A full inbox keeps the envelopes with the greatest values.
    pub priority: u64,
    /// The ciphertext.
    pub sealed: Vec<u8>,
}

/// A run without its full log id and previous hash.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CompactRun {
    /// The start of the log id. It is unique in the sender's copy of the topic.
    pub log_prefix: Vec<u8>,
    /// The sequence of `entries[0]`.
    pub first_sequence: SequenceHint,
    /// The hash before `entries[0]`, if the run is detached: the receiver may lack its predecessor.
    pub previous_hash: Option<Hash>,
    /// At least one entry.
    pub entries: Vec<RunEntry>,
    /// The signature over the hash of the last entry.
    pub signature: Signature,
    /// The key under which the author sealed `entries`, if the sender opened them.
    epoch_key: Option<EpochKey>,
}

impl CompactRun {
    /// Returns the entries as `author` signed them.
    pub fn into_signed_entries(self, author: &UserId) -> Vec<RunEntry> {
        let Some(epoch_key) = &self.epoch_key else {
            return self.entries;
        };
        let seal = |entry| content::seal_entry(&entry, epoch_key, author).unwrap_or(entry);
        self.entries.into_iter().map(seal).collect()
    }
}

/// A sequence, or its low bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SequenceHint {
    /// The sequence.
    Exact(u64),
    /// The sequence modulo 16.
    Remainder(u8),
}

impl SequenceHint {
    /// Returns the greatest matching sequence from 1 to `head_sequence + 1`.
    pub fn resolve_sequence(self, head_sequence: u64) -> Option<u64> {
        let next_sequence = head_sequence.checked_add(1)?;
        let sequence = match self {
            Self::Exact(sequence) => sequence,
            Self::Remainder(remainder) => next_sequence
                .checked_sub(next_sequence.wrapping_sub(remainder.into()) % SEQUENCE_MODULUS)?,
        };
        (1..=next_sequence).contains(&sequence).then_some(sequence)
    }
}

/// The fields that a later record of the same batch may omit.
#[derive(Debug, Default)]
struct Context {
    device: Option<(UserId, DeviceId)>,
    shard: Option<ShardDescriptor>,
    relative: relative::RelativeCodec,
}

impl Context {
    fn set_shard(&mut self, shard: ShardDescriptor) {
        self.device = Some((shard.user_id, shard.device_id));
        self.shard = Some(shard);
    }

    fn set_certificate(&mut self, certificate: &DeviceCertificate) {
        self.device = Some((
            certificate.root_entry.user_id,
            certificate.proof.device_id(),
        ));
    }
}
