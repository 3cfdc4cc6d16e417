//! The plaintext header that starts every payload.

use crate::codec::{DecodeError, Reader, write_varint};
use crate::tree::Record;
use crate::{Hash, LogId};

/// The largest timestamp or logical clock. It is exact in JSON and in SQLite.
pub const MAX_CLOCK: u64 = (1 << 53) - 1;

/// A wall clock before 2020-01-01 is taken to be unset.
pub const PLAUSIBLE_CLOCK_MS_MIN: u64 = 1_577_836_800_000;

/// A logical clock that is far ahead of the wall clock follows it at a multiple of this offset.
const CLOCK_PERIOD_MS: u64 = 1 << 32;
/// Up to this lag, which covers a wrong time zone, a logical clock waits for the wall clock instead.
const CLOCK_LAG_MS_MAX: u64 = 26 * 3600 * 1000;

const KIND_BITS: u32 = 2;
/// The kind code of a compressed content. With an empty body it is [`EntryKind::Close`].
const COMPRESSED_CONTENT_CODE: u64 = EntryKind::Close as u64;

/// The meaning of a payload's body.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum EntryKind {
    /// Application data. In a group log the body is sealed.
    Content = 0,
    /// The body is a plaintext [`Tombstone`].
    Tombstone = 1,
    /// The writer continues in a successor log. The body is empty.
    Close = 2,
    /// What a group member states about itself. The body is sealed like content, and is not listed.
    Annotation = 3,
}

/// What a store needs to index an entry without any key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PayloadHeader {
    /// The meaning of the body.
    pub kind: EntryKind,
    /// The author's wall clock, in milliseconds since 1970. Validity never depends on it.
    pub timestamp_ms: u64,
    /// A hybrid logical clock: at least `timestamp_ms`, and above the clocks of the entries that
    /// this one follows.
    pub logical_clock: u64,
    /// Whether the author compressed the content before it sealed it. Only an [`EntryKind::Content`]
    /// with a body can have this set.
    pub is_compressed: bool,
}

impl PayloadHeader {
    /// Creates the header of an entry that sorts after `latest_clock`.
    ///
    /// After one entry dated far in the future, counting up from it would order all concurrent
    /// entries by their number and not by their time. Every writer therefore adds the same whole
    /// number of periods to its wall clock.
    pub fn new(kind: EntryKind, timestamp_ms: u64, latest_clock: u64) -> Self {
        let timestamp_ms = timestamp_ms.min(MAX_CLOCK);
        let lag_ms = latest_clock.saturating_sub(timestamp_ms) % CLOCK_PERIOD_MS;
        let step_ms = if lag_ms > CLOCK_LAG_MS_MAX && timestamp_ms >= PLAUSIBLE_CLOCK_MS_MIN {
            CLOCK_PERIOD_MS - lag_ms
        } else {
            1
        };
        let logical_clock = latest_clock
            .saturating_add(step_ms)
            .clamp(timestamp_ms, MAX_CLOCK);
        Self {
            kind,
            timestamp_ms,
            logical_clock,
            is_compressed: false,
        }
    }

    /// Returns this header followed by `body`.
    pub fn build_payload(&self, body: &[u8]) -> Vec<u8> {
        let mut payload = Vec::with_capacity(body.len() + 8);
        self.encode(&mut payload);
        payload.extend_from_slice(body);
        payload
    }

    /// Splits `payload` into its header and its body.
    pub fn split_payload(payload: &[u8]) -> Result<(Self, &[u8]), DecodeError> {
        let mut reader = Reader::new(payload);
        Ok((Self::decode(&mut reader)?, reader.read_remaining()))
    }
}

impl Record for PayloadHeader {
    fn encode(&self, output: &mut Vec<u8>) {
        let timestamp_ms = self.timestamp_ms.min(MAX_CLOCK);
        let clock_offset = self
            .logical_clock
            .min(MAX_CLOCK)
            .saturating_sub(timestamp_ms);
        let kind_code = match self.kind {
            EntryKind::Content if self.is_compressed => COMPRESSED_CONTENT_CODE,
            kind => kind as u64,
        };
        write_varint(output, clock_offset << KIND_BITS | kind_code);
        write_varint(output, timestamp_ms);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let kind_and_offset = reader.read_varint()?;
        let timestamp_ms = reader.read_varint()?;
        let kind_code = kind_and_offset % (1 << KIND_BITS);
        let is_compressed = kind_code == COMPRESSED_CONTENT_CODE && !reader.is_empty();
        let kind = match kind_code {
            _ if is_compressed => EntryKind::Content,
            0 => EntryKind::Content,
            1 => EntryKind::Tombstone,
            2 => EntryKind::Close,
            _ => EntryKind::Annotation,
        };
        let logical_clock = timestamp_ms.saturating_add(kind_and_offset >> KIND_BITS);
        if logical_clock > MAX_CLOCK {
            return Err(DecodeError::Invalid("logical clock"));
        }
        Ok(Self {
            kind,
            timestamp_ms,
            logical_clock,
            is_compressed,
        })
    }
}

/// The author's request to delete the payload of one of their entries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tombstone {
    /// The log of the deleted entry.
    pub log_id: LogId,
    /// The sequence of the deleted entry.
    pub sequence: u64,
    /// The hash of the deleted entry, which selects it among the branches of a fork. Entry formats
    /// 1 and 2 have none.
    pub entry_hash: Option<Hash>,
}

impl Tombstone {
    /// Whether the entry with `hash`, at this tombstone's log and sequence, is the deleted one.
    pub fn matches_hash(&self, hash: &Hash) -> bool {
        self.entry_hash.is_none_or(|entry_hash| entry_hash == *hash)
    }

    /// Returns the tombstone of entry format 2 for the same log and sequence.
    pub fn without_hash(self) -> Self {
        Self {
            entry_hash: None,
            ..self
        }
    }
}

impl Record for Tombstone {
    fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.log_id.0);
        write_varint(output, self.sequence);
        output.extend(self.entry_hash.iter().flat_map(|hash| hash.0));
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let log_id = LogId(reader.read_array()?);
        let sequence @ 1..=super::MAX_SEQUENCE = reader.read_varint()? else {
            return Err(DecodeError::Invalid("tombstone sequence"));
        };
        let entry_hash = (!reader.is_empty()).then(|| reader.read_array().map(Hash));
        Ok(Self {
            log_id,
            sequence,
            entry_hash: entry_hash.transpose()?,
        })
    }
}

/// Checks that `payload` has a header, and a body that fits its kind.
pub(super) fn validate_payload(payload: &[u8]) -> Result<(), DecodeError> {
    let (header, body) = PayloadHeader::split_payload(payload)?;
    match header.kind {
        EntryKind::Content | EntryKind::Annotation | EntryKind::Close => Ok(()),
        EntryKind::Tombstone => Tombstone::from_bytes(body).map(drop),
    }
}
