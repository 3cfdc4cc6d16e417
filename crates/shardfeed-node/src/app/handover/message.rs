//! The messages of a handover.

use serde::{Deserialize, Serialize};
use shardfeed_core::blob::Block;
use shardfeed_core::tree::DeviceCertificate;
use shardfeed_core::{BlobId, LogId};

use crate::app::control::{BlindedHead, BlindedId};
use crate::app::mirrors::KeyPackage;

/// The receiver sends `Ready` or `GroupEmpty` before its authorization result. After both authorization
/// results the sender repeats `Manifest`, which `Request` answers, and the requested data. `Finish` and
/// `Receipt` end it.
#[derive(Serialize, Deserialize)]
pub(in crate::app) enum HandoverMessage {
    /// The receiver is a member or a mirror.
    Ready,
    /// Every member other than the sender's user has left.
    GroupEmpty {
        /// Whether the receiver lacks that user's departure, and so perhaps its last additions.
        is_sender_listed: bool,
    },
    Manifest(Vec<ManifestItem>),
    /// What the receiver lacks of the last manifest.
    Request(Vec<Gap>),
    /// A batch of the offered log with this index.
    Entries(usize, Vec<u8>),
    /// A sealed block of the offered file with this index.
    Block(usize, Block, Vec<u8>),
    /// Everything was offered. These are the epochs whose secrets the sender holds.
    Finish(Vec<BlindedId>),
    /// The sender does not hand over to this receiver now.
    Cancel,
    /// `Incomplete` may come at any time. Without late entries, the heads end the prefixes that the
    /// receiver has accepted, with their files, of the logs of the sender's user.
    Receipt(Receipt, Vec<BlindedHead>),
    /// A mirror's answer to `Finish` if no remaining member can open its key packages. It names the
    /// devices of those members.
    RequestKeys(Vec<DeviceCertificate>),
    /// The sender answers `RequestKeys` with any number of these, and repeats `Finish`.
    KeyPackage(KeyPackage),
}

/// What the receiver's store holds of the offered items. Of several results, the greatest applies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::app) enum Receipt {
    Complete,
    /// Everything except late entries that no member has accepted, and their files.
    WithoutLateEntries,
    /// The same, and the receiver would take more after a decision to keep such an entry.
    AwaitingDecision,
    Incomplete,
}

/// Something that the sender holds.
#[derive(Serialize, Deserialize)]
pub(in crate::app) enum ManifestItem {
    Log(ManifestLog),
    File(ManifestFile),
}

/// A message log, or the marker of its fork proof, branch or deletion proof.
#[derive(Serialize, Deserialize)]
pub(in crate::app) struct ManifestLog {
    pub(super) head: BlindedHead,
    /// The last sequence that the sender had accepted. It is 0 exactly for a marker.
    pub(super) accepted_sequence: u64,
    /// For the longest branch of a log: that log, and the last sequence that the sender had accepted
    /// on any of its branches.
    pub(super) accepted_branch: Option<(BlindedId, u64)>,
}

/// An attachment of the entry at `sequence` of `log_id`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::app) struct ManifestFile {
    pub(super) log_id: LogId,
    pub(super) sequence: u64,
    /// The id under which a mirror stores it.
    pub(super) sealed_id: BlobId,
    /// It is 0 if the sender cannot read the header of its copy.
    pub(super) size: u64,
}

/// The part of an offered item that the receiver lacks. It names nothing beyond the manifest.
#[derive(Serialize, Deserialize)]
pub(in crate::app) struct Gap {
    pub(super) item_index: usize,
    pub(super) start: GapStart,
}

#[derive(Serialize, Deserialize)]
pub(super) enum GapStart {
    /// The receiver lacks the log, or holds another branch of it.
    FirstEntry,
    /// The receiver's head has this sequence and hash.
    AfterEntry(u64, BlindedId),
    /// The receiver holds the file up to this byte.
    Offset(u64),
}
