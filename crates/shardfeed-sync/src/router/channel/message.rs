//! What a child and its parent say about one channel.

use serde::{Deserialize, Serialize, Serializer};

/// A truncated keyed hash of a subscriber's fingerprint.
pub(in crate::router) type Digest = [u8; 8];

/// A keyed hash of a log id and a sequence. A chunk has one for the end of each of its runs.
pub(in crate::router) type Label = [u8; 4];

/// Returns the labels that `bytes` concatenates.
pub(in crate::router) fn parse_labels(bytes: &[u8]) -> &[Label] {
    bytes.as_chunks().0
}

/// How soon the subscribers behind a port need what they lack.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Demand {
    /// A neighbour on the LAN is fetching it.
    Deferred,
    /// A neighbour on the LAN may be able to fetch it, so a backlog is offered before it is sent.
    #[default]
    OnOffer,
    /// As soon as the link has capacity, without an offer.
    Ready,
    /// A user is waiting.
    Urgent,
}

/// The batches that the subscribers behind a port can import.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum BatchFormat {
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
    pub(in crate::router) format: BatchFormat,
    /// Whether they all wait for admission to a service, and so have nothing to give. It implies
    /// [`BatchFormat::Unsupported`].
    pub(in crate::router) is_applicant: bool,
}

impl Report {
    pub(super) const MAX_WEIGHT: u8 = 7;
    /// Inverted in `update_count` while the digest may include a backlog that the child has yet to send.
    pub(super) const PROVISIONAL_COUNT_BIT: u16 = 1 << 15;
    /// A relay inverts this bit of an outdated count at intervals. Any change restarts its parent's timeout.
    pub(super) const POSTPONED_COUNT_BIT: u16 = 1 << 13;

    /// Returns the report as it would be at the start of a new link.
    pub(in crate::router) fn reset_counters(self) -> Self {
        Self {
            update_count: 0,
            loss_parity: false,
            ..self
        }
    }
}

/// Stands for [`Report::is_applicant`] in the bits of the format.
const APPLICANT_FORMAT: u8 = 3;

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
                1 => BatchFormat::Compact,
                2 => BatchFormat::Packed,
                _ => BatchFormat::Unsupported,
            },
            is_applicant: flags >> 6 == APPLICANT_FORMAT,
        }
    }
}

impl From<Report> for EncodedReport {
    fn from(report: Report) -> Self {
        let format = match report.is_applicant {
            true => APPLICANT_FORMAT,
            false => report.format as u8,
        };
        let flags = report.weight
            | u8::from(report.loss_parity) << 3
            | (report.demand as u8) << 4
            | format << 6;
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
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) struct Chunk<'a> {
    /// Concatenated. A chunk without labels is never skipped.
    pub(in crate::router) labels: &'a [u8],
    #[serde(serialize_with = "serialize_bytes")]
    pub(in crate::router) sealed: &'a [u8],
}

/// Copies `bytes` at once. Postcard's encoding is the same as for a sequence of `u8`.
fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl Chunk<'_> {
    pub(in crate::router) fn count_bytes(&self) -> usize {
        self.labels.len() + self.sealed.len()
    }
}

/// A chunk for every subscriber beyond a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) struct Update<'a> {
    pub(in crate::router) kind: UpdateKind,
    pub(in crate::router) hop_count: u8,
    #[serde(borrow)]
    pub(in crate::router) chunk: Chunk<'a>,
}

/// A live update for a neighbour that joined the channel after it had passed. It counts as a preview.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) struct Replay<'a> {
    /// The time since it was published.
    pub(in crate::router) age_ms: u32,
    #[serde(borrow)]
    pub(in crate::router) update: Update<'a>,
}

/// How a source has answered a request for a fill.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FillOutcome {
    /// It has sent everything that it holds beyond the summary.
    Complete,
    /// The same, and the summary includes something that it lacks.
    RequesterAhead,
    /// It needs a longer summary.
    Undecodable,
    /// The fill is too large, or the source is over its rate limit.
    Refused,
    /// It exceeds the request's `max_bytes`.
    TooLarge,
}

/// A message about a fill, in either direction. The requester chooses `id`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum FillMessage<'a> {
    /// Asks for what a subscriber with the sealed `summary` lacks, unless that exceeds `max_bytes`.
    Request {
        id: u8,
        format: BatchFormat,
        is_urgent: bool,
        max_bytes: Option<u32>,
        summary: &'a [u8],
    },
    Chunk {
        id: u8,
        #[serde(borrow)]
        chunk: Chunk<'a>,
    },
    End {
        id: u8,
        outcome: FillOutcome,
    },
    /// The requester discards the rest.
    Cancel {
        id: u8,
    },
}

/// A message from a child to its parent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum ChildMessage<'a> {
    Report(Report),
    Update(#[serde(borrow)] Update<'a>),
    /// Asks for about `max_bytes` of the backlog, and then for `InStep` or `FetchEnd`. A chunk is skipped
    /// if all of its labels have been among `held_labels` since the last `InStep`.
    Fetch {
        max_bytes: u32,
        held_labels: &'a [u8],
    },
    /// Asks for previews of the chunks that have one of these labels.
    FetchGap(&'a [u8]),
    /// Describes the heads of the state `base`. An empty `sealed` is a refusal. If the fill exceeds the
    /// `max_bytes` of a pinned relay, that relay is asked again instead.
    Summary {
        base: Digest,
        max_bytes: Option<u32>,
        sealed: &'a [u8],
    },
    Fill(#[serde(borrow)] FillMessage<'a>),
    Replay(#[serde(borrow)] Replay<'a>),
}

/// A message from a parent to its child.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::router) enum ParentMessage<'a> {
    Update(#[serde(borrow)] Update<'a>),
    /// The child has been given everything. A child that forwards is also told the resulting digest,
    /// with the update count at which it holds.
    InStep(Option<(Digest, u16)>),
    /// About this many bytes wait for a `Fetch`.
    Offer(u32),
    /// The same, after the chunks that answer a `Fetch`. With 0, the child waits for an `Offer`.
    FetchEnd(u32),
    /// With `is_retry`, the summary must be one that every source can decode.
    SummaryRequest {
        is_retry: bool,
    },
    Fill(#[serde(borrow)] FillMessage<'a>),
    /// A backlog update that comes from a fill, and so is new only to subscribers with an old base.
    FillUpdate(#[serde(borrow)] Update<'a>),
    Replay(#[serde(borrow)] Replay<'a>),
    /// The parent no longer has the labels that the child has named, so the next `Fetch` names all.
    LabelsDropped,
}
