//! What a child and its parent say about one channel.

use serde::{Deserialize, Serialize};

/// A truncated keyed hash of a subscriber's fingerprint.
pub(in crate::router) type Digest = [u8; 8];

/// Names a sealed batch. Sealing is deterministic, so it is the same at every forwarder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkId([u8; 4]);

impl ChunkId {
    pub(in crate::router) fn from_sealed(sealed: &[u8]) -> Self {
        Self(sealed.first_chunk().copied().unwrap_or_default())
    }
}

/// How soon the subscribers behind a port need what they lack.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    /// A neighbour on the LAN is fetching it.
    Deferred,
    /// A neighbour on the LAN may be able to fetch it, so a backlog is offered before it is sent.
    #[default]
    OnOffer,
    /// As soon as the link has capacity.
    Ready,
    /// A user is waiting.
    Urgent,
}

/// The deltas that the subscribers behind a port can import.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DeltaFormat {
    /// None; only circuits repair the channel.
    #[default]
    Unsupported,
    /// Batches that need no read key.
    Compact,
    /// Also packed batches.
    Packed,
}

/// The state of the subscribers behind a port.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedReport", into = "EncodedReport")]
pub(in crate::router) struct Report {
    pub(in crate::router) digest: Digest,
    /// The digest at which they were last in step with the channel.
    pub(in crate::router) base: Digest,
    /// The updates in both directions that `digest` reflects, modulo 2^16.
    pub(in crate::router) update_count: u16,
    /// Inverted whenever an update could not be stored.
    pub(in crate::router) loss_parity: bool,
    /// The base-2 logarithm of their number, at most [`Self::MAX_WEIGHT`].
    pub(in crate::router) weight: u8,
    pub(in crate::router) demand: Demand,
    pub(in crate::router) format: DeltaFormat,
}

impl Report {
    pub(super) const MAX_WEIGHT: u8 = 7;
    /// Inverted in `update_count` while the digest may include a backlog that the child has yet to send.
    pub(super) const PROVISIONAL_COUNT_BIT: u16 = 1 << 15;

    /// Returns the report as it would be at the start of a new link.
    pub(in crate::router) fn reset_counters(self) -> Self {
        Self {
            update_count: 0,
            loss_parity: false,
            ..self
        }
    }
}

/// The digest, the base if it differs, the update count and the flags.
type EncodedReport = (Digest, Option<Digest>, u16, u8);

impl From<EncodedReport> for Report {
    fn from((digest, base, update_count, flags): EncodedReport) -> Self {
        Self {
            digest,
            base: base.unwrap_or(digest),
            update_count,
            weight: flags & 7,
            loss_parity: flags & 8 != 0,
            demand: match flags >> 4 & 3 {
                0 => Demand::Deferred,
                1 => Demand::OnOffer,
                2 => Demand::Ready,
                _ => Demand::Urgent,
            },
            format: match flags >> 6 {
                1 => DeltaFormat::Compact,
                2 => DeltaFormat::Packed,
                _ => DeltaFormat::Unsupported,
            },
        }
    }
}

impl From<Report> for EncodedReport {
    fn from(report: Report) -> Self {
        let flags = report.weight
            | u8::from(report.loss_parity) << 3
            | (report.demand as u8) << 4
            | (report.format as u8) << 6;
        let base = (report.base != report.digest).then_some(report.base);
        (report.digest, base, report.update_count, flags)
    }
}

/// Why a sealed batch is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpdateKind {
    /// It was just written, and goes to every subscriber at once.
    Live,
    /// The same, to a receiver that may lack earlier updates. It is not counted.
    Preview,
    /// It was written or passed the channel earlier, and waits for capacity.
    Backlog,
}

/// A batch under the channel's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) struct Update<'a> {
    pub(in crate::router) kind: UpdateKind,
    pub(in crate::router) hop_count: u8,
    pub(in crate::router) sealed: &'a [u8],
}

/// Asks for the entries that a subscriber at `base` lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) struct DeltaRequest {
    pub(in crate::router) id: u8,
    pub(in crate::router) base: Digest,
    pub(in crate::router) format: DeltaFormat,
    pub(in crate::router) is_urgent: bool,
}

/// A message from a child to its parent.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum ChildMessage<'a> {
    Report(Report),
    Update(#[serde(borrow)] Update<'a>),
    DeltaPart {
        id: u8,
        sealed: &'a [u8],
    },
    /// Ends a delta. If it is not complete, the child does not know the base or has too much to send.
    DeltaEnd {
        id: u8,
        is_complete: bool,
    },
    /// The chunks that the reported digest includes beyond the base. The parent answers with the
    /// rest, with an offer of it, or with `InStep`.
    Have(Vec<ChunkId>),
}

/// A message from a parent to its child.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum ParentMessage<'a> {
    Update(#[serde(borrow)] Update<'a>),
    /// The child has been given everything. A child that forwards is also told the resulting digest,
    /// with the update count at which it holds.
    InStep(Option<(Digest, u16)>),
    /// About this many bytes wait for the child's demand.
    Offer(u32),
    DeltaRequest(DeltaRequest),
    /// The parent discards the rest of the delta with this id.
    DeltaCancel(u8),
}
