//! The wire format. A session message is a sequence of frames.
//!
//! A frame starts with a varint. Its low four bits are the kind. The remaining bits are the
//! [`Target`], or the subtype of a frame of kind 0, which concerns the whole session.

use serde::{Deserialize, Serialize};
use shardfeed_core::codec::{
    DecodeError, Reader, decode_value, encode_value, write_bytes, write_varint,
};
use shardfeed_core::replica::RefusalReason;
use shardfeed_core::{Topic, UserId};

use super::fragment::BatchPrefix;
use super::part::PullPart;
use super::recency::{LogTime, MAX_LIMITED_LOG_COUNT, RecencyLimit};
use super::table::{Answer, SlotId, SlotProposal};
use crate::ByteCause;
use crate::MAX_MESSAGE_BYTES;
use crate::reconcile::{Summary, read_integer, write_integer};

/// The width of a salted fingerprint.
pub(super) const DIGEST_BYTES: usize = 6;
/// The most digests in an audit.
pub(super) const MAX_AUDIT_BUCKETS: usize = 4_096;
const MAX_OPTIONS_BYTES: usize = 16 * 1024;
const PROTOCOL_VERSION: u8 = 1;

/// A salted, truncated hash. The digest of an empty topic is 0.
pub(super) type Digest = u64;

/// Names the topic or service of a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Target {
    Slot(SlotId),
    /// A public topic between two relays, which keep no table of those.
    Topic(Topic),
}

impl Target {
    pub(super) fn is_slot(self) -> bool {
        matches!(self, Self::Slot(_))
    }
}

/// What a node advertises about a topic.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct TopicState {
    pub(super) digest: Digest,
    pub(super) weight: u32,
}

/// How a requester describes what it holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum PullBasis {
    /// It holds what the responder held at the cursor, which is less by `weight_difference`.
    Cursor {
        weight_difference: u32,
    },
    Summary(Summary),
}

/// The parts of a pull that are usually absent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct PullOptions {
    /// The authors whose data the requester does not store.
    pub(super) refusals: Vec<(UserId, RefusalReason)>,
    /// The start of a batch that the requester received on an earlier connection.
    pub(super) prefix: Option<BatchPrefix>,
    /// Whether a live entry or an invitation waits for the response.
    pub(super) is_interactive: bool,
    pub(super) recency: Option<RecencyLimit>,
    /// Whether a user who has just joined waits for all of the response.
    pub(super) is_urgent: bool,
    pub(super) part: Option<PullPart>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct PullRequest {
    /// The low byte of the advertised digest that the requester expects to reach.
    pub(super) digest_hint: u8,
    /// Whether the requester can import packed batches of the group.
    pub(super) has_read_key: bool,
    /// Whether long logs start with an excerpt.
    pub(super) include_excerpts: bool,
    pub(super) options: PullOptions,
    pub(super) basis: PullBasis,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum Frame<'a> {
    /// The first frame on a link. `table_digest` is 0 if no table is saved.
    Hello {
        table_digest: Digest,
    },
    /// Follows the advertisements of the topics that changed since the saved cursor.
    Opened,
    /// Covers all services, and the topics that neither side advertised before `Opened`.
    Audit {
        service_digest: Digest,
        buckets: Vec<Digest>,
    },
    /// The sender has completely handled this many slot proposals, advertisements and pushes.
    Ack {
        count: u64,
    },
    /// The sender no longer needs the rest of its pull's response. A `Done` still ends the pull.
    Cancel(Target),
    Topic(Target, TopicFrame<'a>),
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum TopicFrame<'a> {
    SlotProposal(SlotProposal),
    Answer(Answer),
    Close,
    /// With `is_ahead`, the receiver must pull even if its weight is greater.
    Advertise {
        state: TopicState,
        is_ahead: bool,
    },
    Push {
        state: TopicState,
        batch: &'a [u8],
    },
    Pull(PullRequest),
    /// The pull's basis was not sufficient.
    Retry,
    /// Replaces the bytes of the current batch from `offset` on. The next `Batch` or `Done` holds its end.
    Fragment {
        offset: usize,
        bytes: &'a [u8],
    },
    Batch(&'a [u8]),
    /// Ends a pull. `digest` is absent if it matches the hint; `batch` may be empty.
    Done {
        is_requester_ahead: bool,
        digest: Option<Digest>,
        batch: &'a [u8],
    },
    /// The sender does not store what was advertised.
    Decline,
    /// The sender's storage policy started or stopped refusing data of the topic.
    Refusal(Option<RefusalReason>),
    ServiceDigest(Digest),
    /// Answers a survey with the times of the newest logs.
    Times(Vec<LogTime>),
}

/// Whether handling the session `message` may import entries. Any other message only reads the replica.
pub fn contains_batch(message: &[u8]) -> bool {
    let mut reader = Reader::new(message);
    let mut frames = std::iter::from_fn(|| Frame::decode(&mut reader).ok());
    frames.any(|frame| frame.get_cause() != ByteCause::SessionControl)
}

impl<'a> Frame<'a> {
    pub(super) fn get_cause(&self) -> ByteCause {
        use TopicFrame::{Batch, Done, Fragment, Push};
        match self {
            Self::Topic(_, Push { .. }) => ByteCause::Pushes,
            Self::Topic(_, Batch(_) | Done { .. } | Fragment { .. }) => ByteCause::Pulls,
            _ => ByteCause::SessionControl,
        }
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Hello { table_digest } => {
                output.extend([0x00, PROTOCOL_VERSION]);
                write_digest(output, *table_digest);
            }
            Self::Opened => output.push(0x10),
            Self::Audit {
                service_digest,
                buckets,
            } => {
                output.push(0x20);
                write_digest(output, *service_digest);
                write_varint(output, buckets.len() as u64);
                buckets
                    .iter()
                    .for_each(|digest| write_digest(output, *digest));
            }
            Self::Ack { count } => {
                output.push(0x30);
                write_varint(output, *count);
            }
            Self::Cancel(Target::Slot(slot)) => {
                output.push(0x40);
                write_varint(output, u64::from(*slot));
            }
            Self::Cancel(Target::Topic(topic)) => {
                output.push(0x50);
                write_public_topic(output, topic);
            }
            Self::Topic(Target::Slot(slot), frame) => {
                write_varint(
                    output,
                    (u64::from(*slot) + 1) << 4 | u64::from(frame.get_kind()),
                );
                frame.encode_body(output);
            }
            Self::Topic(Target::Topic(topic), frame) => {
                output.push(frame.get_kind());
                write_public_topic(output, topic);
                frame.encode_body(output);
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match reader.read_varint()? {
            0x00 => match reader.read_u8()? {
                PROTOCOL_VERSION => Self::Hello {
                    table_digest: read_digest(reader)?,
                },
                _ => return Err(DecodeError::Invalid("session protocol version")),
            },
            0x10 => Self::Opened,
            0x20 => {
                let service_digest = read_digest(reader)?;
                let count = reader.read_count("audit bucket count", MAX_AUDIT_BUCKETS)?;
                if count == 0 {
                    return Err(DecodeError::Invalid("audit bucket count"));
                }
                let buckets = (0..count)
                    .map(|_| read_digest(reader))
                    .collect::<Result<_, _>>()?;
                Self::Audit {
                    service_digest,
                    buckets,
                }
            }
            0x30 => Self::Ack {
                count: reader.read_varint()?,
            },
            0x40 => Self::Cancel(Target::Slot(convert_u32("slot", reader.read_varint()?)?)),
            0x50 => Self::Cancel(Target::Topic(read_public_topic(reader)?)),
            header => {
                let target = match (header >> 4).checked_sub(1) {
                    Some(slot) => Target::Slot(convert_u32("slot", slot)?),
                    None => Target::Topic(read_public_topic(reader)?),
                };
                Self::Topic(target, TopicFrame::decode_body(header & 0xf, reader)?)
            }
        })
    }
}

impl<'a> TopicFrame<'a> {
    /// Whether [`Frame::Ack`] counts this frame.
    pub(super) fn needs_ack(&self) -> bool {
        matches!(
            self,
            Self::SlotProposal(_) | Self::Close | Self::Advertise { .. } | Self::Push { .. }
        )
    }

    fn get_kind(&self) -> u8 {
        match self {
            Self::SlotProposal(_) => 1,
            Self::Answer(_) => 2,
            Self::Close => 3,
            Self::Advertise {
                is_ahead: false, ..
            } => 4,
            Self::Advertise { is_ahead: true, .. } => 5,
            Self::Push { .. } => 6,
            Self::Pull(request) => 7 + u8::from(matches!(request.basis, PullBasis::Summary(_))),
            Self::Retry => 9,
            Self::Fragment { .. } | Self::Batch(_) => 10,
            Self::Done { .. } => 11,
            Self::Decline | Self::Refusal(_) => 12,
            Self::ServiceDigest(_) => 13,
            Self::Times(_) => 14,
        }
    }

    fn encode_body(&self, output: &mut Vec<u8>) {
        match self {
            Self::Close | Self::Retry => {}
            Self::Decline => output.push(0),
            Self::Refusal(reason) => write_bytes(output, &encode_value(reason)),
            Self::SlotProposal(proposal) => proposal.encode(output),
            Self::Answer(answer) => answer.encode(output),
            Self::Advertise { state, .. } => state.encode(output),
            Self::Push { state, batch } => {
                state.encode(output);
                write_bytes(output, batch);
            }
            Self::Pull(request) => request.encode(output),
            Self::Fragment { offset, bytes } => {
                write_varint(output, (*offset as u64) << 1 | 1);
                write_bytes(output, bytes);
            }
            Self::Batch(batch) => {
                write_varint(output, (batch.len() as u64) << 1);
                output.extend_from_slice(batch);
            }
            Self::Done {
                is_requester_ahead,
                digest,
                batch,
            } => {
                let flags = u64::from(digest.is_some()) << 1 | u64::from(*is_requester_ahead);
                write_varint(output, (batch.len() as u64) << 2 | flags);
                if let Some(digest) = digest {
                    write_digest(output, *digest);
                }
                output.extend_from_slice(batch);
            }
            Self::ServiceDigest(digest) => write_digest(output, *digest),
            Self::Times(times) => {
                write_varint(output, times.len() as u64);
                for time in times {
                    write_varint(output, time.time_ms << 1 | u64::from(time.is_post_log));
                }
            }
        }
    }

    fn decode_body(kind: u64, reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(match kind {
            1 => Self::SlotProposal(SlotProposal::decode(reader)?),
            2 => Self::Answer(Answer::decode(reader)?),
            3 => Self::Close,
            4 | 5 => Self::Advertise {
                state: TopicState::decode(reader)?,
                is_ahead: kind == 5,
            },
            6 => Self::Push {
                state: TopicState::decode(reader)?,
                batch: read_batch(reader)?,
            },
            7 | 8 => Self::Pull(PullRequest::decode(reader, kind == 8)?),
            9 => Self::Retry,
            10 => match reader.read_count("batch header", MAX_MESSAGE_BYTES << 1)? {
                header if header & 1 == 0 => Self::Batch(reader.read_slice(header >> 1)?),
                header => Self::Fragment {
                    offset: header >> 1,
                    bytes: read_batch(reader)?,
                },
            },
            11 => {
                let header = reader.read_count("final batch header", MAX_MESSAGE_BYTES << 2)?;
                Self::Done {
                    is_requester_ahead: header & 1 != 0,
                    digest: (header & 2 != 0).then(|| read_digest(reader)).transpose()?,
                    batch: reader.read_slice(header >> 2)?,
                }
            }
            12 => match reader.read_bytes("refusal length", 2)? {
                [] => Self::Decline,
                reason => Self::Refusal(decode_value(reason)?),
            },
            13 => Self::ServiceDigest(read_digest(reader)?),
            14 => {
                let count = reader.read_count("time count", MAX_LIMITED_LOG_COUNT)?;
                let decode_time = |value: u64| LogTime {
                    time_ms: value >> 1,
                    is_post_log: value & 1 == 1,
                };
                Self::Times(
                    (0..count)
                        .map(|_| reader.read_varint().map(decode_time))
                        .collect::<Result<_, _>>()?,
                )
            }
            _ => return Err(DecodeError::Invalid("frame kind")),
        })
    }
}

impl PullRequest {
    fn encode(&self, output: &mut Vec<u8>) {
        let has_options = self.options != PullOptions::default();
        let flags = u64::from(self.include_excerpts) << 2
            | u64::from(has_options) << 1
            | u64::from(self.has_read_key);
        output.push(self.digest_hint);
        match &self.basis {
            PullBasis::Cursor { weight_difference } => {
                write_varint(output, u64::from(*weight_difference) << 3 | flags)
            }
            PullBasis::Summary(summary) => {
                write_varint(output, flags);
                summary.encode(output);
            }
        }
        if has_options {
            write_bytes(output, &encode_value(&self.options));
        }
    }

    fn decode(reader: &mut Reader<'_>, has_summary: bool) -> Result<Self, DecodeError> {
        let (digest_hint, header) = (reader.read_u8()?, reader.read_varint()?);
        let basis = if has_summary {
            PullBasis::Summary(Summary::decode(reader)?)
        } else {
            PullBasis::Cursor {
                weight_difference: convert_u32("weight difference", header >> 3)?,
            }
        };
        let options = match header & 2 {
            0 => PullOptions::default(),
            _ => decode_value(reader.read_bytes("pull options length", MAX_OPTIONS_BYTES)?)?,
        };
        Ok(Self {
            digest_hint,
            has_read_key: header & 1 != 0,
            include_excerpts: header & 4 != 0,
            options,
            basis,
        })
    }
}

impl TopicState {
    fn encode(&self, output: &mut Vec<u8>) {
        write_digest(output, self.digest);
        write_varint(output, u64::from(self.weight));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            digest: read_digest(reader)?,
            weight: convert_u32("weight", reader.read_varint()?)?,
        })
    }
}

/// Panics if `topic` is private: such an id must never be sent.
pub(super) fn write_public_topic(output: &mut Vec<u8>, topic: &Topic) {
    let (kind, user_id) = match topic {
        Topic::User(user_id) => (0, user_id),
        Topic::Inbox(user_id) => (1, user_id),
        _ => unreachable!("private topics are named only by tags"),
    };
    output.push(kind);
    output.extend(user_id.0);
}

/// The format cannot express a private topic, so a peer can never name one.
pub(super) fn read_public_topic(reader: &mut Reader<'_>) -> Result<Topic, DecodeError> {
    match (reader.read_u8()?, UserId(reader.read_array()?)) {
        (0, user_id) => Ok(Topic::User(user_id)),
        (1, user_id) => Ok(Topic::Inbox(user_id)),
        _ => Err(DecodeError::Invalid("public topic kind")),
    }
}

fn write_digest(output: &mut Vec<u8>, digest: Digest) {
    write_integer(output, digest, DIGEST_BYTES);
}

fn read_digest(reader: &mut Reader<'_>) -> Result<Digest, DecodeError> {
    read_integer(reader, DIGEST_BYTES)
}

fn read_batch<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    reader.read_bytes("batch length", MAX_MESSAGE_BYTES)
}

fn convert_u32(field: &'static str, value: u64) -> Result<u32, DecodeError> {
    u32::try_from(value).map_err(|_| DecodeError::Invalid(field))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn decoded_frames_round_trip(body in prop::collection::vec(0_u8..8, 256)) {
            for header in 0..0x60 {
                let input = [&[header], &body[..]].concat();
                if let Ok(frame) = Frame::decode(&mut Reader::new(&input)) {
                    let mut encoded = Vec::new();
                    frame.encode(&mut encoded);
                    let mut reader = Reader::new(&encoded);
                    prop_assert_eq!(Frame::decode(&mut reader), Ok(frame));
                    prop_assert!(reader.is_empty());
                }
            }
        }
    }
}
