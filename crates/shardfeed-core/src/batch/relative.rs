//! Relative entries: payloads without the header bytes that the batch's previous payload implies.
//!
//! It needs no key, so it also shortens what mirrors send, and public topics.

use crate::codec::{DecodeError, Reader, write_varint};
use crate::log::{MAX_CLOCK, MAX_PAYLOAD_BYTES, PayloadDigest, RunEntry};
use crate::tree::Record;

/// The length of the start of a body that may repeat: a group's epoch prefix, or the start of JSON.
const BODY_PREFIX_BYTES: usize = 2;

/// Appends `timestamp_ms` as its distance from `previous_ms`, together with `flag`.
pub(super) fn write_timestamp(
    output: &mut Vec<u8>,
    previous_ms: u64,
    timestamp_ms: u64,
    flag: bool,
) {
    let flags = u64::from(timestamp_ms < previous_ms) << 1 | u64::from(flag);
    write_varint(output, timestamp_ms.abs_diff(previous_ms) << 2 | flags);
}

/// Reverses [`write_timestamp`]. The timestamp is at most [`MAX_CLOCK`].
pub(super) fn read_timestamp(
    reader: &mut Reader<'_>,
    previous_ms: u64,
) -> Result<(u64, bool), DecodeError> {
    let value = reader.read_varint()?;
    let timestamp_ms = match value & 2 {
        0 => previous_ms.checked_add(value >> 2),
        _ => previous_ms.checked_sub(value >> 2),
    };
    (timestamp_ms.filter(|timestamp_ms| *timestamp_ms <= MAX_CLOCK))
        .map(|timestamp_ms| (timestamp_ms, value & 1 == 1))
        .ok_or(DecodeError::Invalid("logical clock"))
}

/// The two integers of a payload's header, and its body.
struct PayloadFields<'a> {
    kind_and_offset: u64,
    timestamp_ms: u64,
    body: &'a [u8],
}

impl<'a> PayloadFields<'a> {
    /// Returns `None` if `payload` has no relative form. Varints are canonical, so the fields restore it exactly.
    fn parse(payload: &'a [u8]) -> Option<Self> {
        let mut reader = Reader::new(payload);
        Some(Self {
            kind_and_offset: reader.read_varint().ok().filter(|value| value >> 63 == 0)?,
            timestamp_ms: reader
                .read_varint()
                .ok()
                .filter(|value| *value <= MAX_CLOCK)?,
            body: reader.read_remaining(),
        })
    }
}

/// What the writer and the reader of a batch both know from its earlier compact runs.
#[derive(Debug, Default)]
pub(super) struct RelativeCodec {
    /// Whether compact runs have relative entries.
    pub(super) is_enabled: bool,
    /// `None` before the first payload.
    timestamp_ms: Option<u64>,
    kind_and_offset: u64,
    body_prefix: [u8; BODY_PREFIX_BYTES],
    /// Whether the last relative entry did not start with the `body_prefix` before it.
    has_own_prefix: bool,
}

impl RelativeCodec {
    /// Whether `entries` have a relative form, and a payload precedes at least one of them.
    pub(super) fn can_shorten(&self, entries: &[RunEntry]) -> bool {
        (self.timestamp_ms.is_some() || entries.len() > 1)
            && (entries.iter().filter_map(RunEntry::payload))
                .all(|payload| PayloadFields::parse(payload).is_some())
    }

    /// Makes `entry` the reference of the next one. Call it after each entry of a compact run, in either form.
    pub(super) fn record_entry(&mut self, entry: &RunEntry) {
        if let Some(fields) = entry.payload().and_then(PayloadFields::parse) {
            self.timestamp_ms = Some(fields.timestamp_ms);
            self.kind_and_offset = fields.kind_and_offset;
            self.body_prefix = fields.body.first_chunk().copied().unwrap_or_default();
        }
    }

    /// Appends `entry`, which must have passed [`Self::can_shorten`].
    pub(super) fn write_entry(&mut self, output: &mut Vec<u8>, entry: &RunEntry) {
        let Some(fields) = entry.payload().and_then(PayloadFields::parse) else {
            output.push(0);
            return entry.compute_digest().encode(output);
        };
        let stripped = fields.body.strip_prefix(&self.body_prefix);
        let (rest, has_own_prefix) = (stripped.unwrap_or(fields.body), stripped.is_none());
        let is_changed =
            (fields.kind_and_offset, has_own_prefix) != (self.kind_and_offset, self.has_own_prefix);
        write_varint(output, rest.len() as u64 + 1);
        write_timestamp(
            output,
            self.timestamp_ms.unwrap_or(0),
            fields.timestamp_ms,
            is_changed,
        );
        if is_changed {
            write_varint(
                output,
                fields.kind_and_offset << 1 | u64::from(has_own_prefix),
            );
        }
        output.extend(rest);
        self.has_own_prefix = has_own_prefix;
    }

    /// Reverses [`Self::write_entry`].
    pub(super) fn read_entry(&mut self, reader: &mut Reader<'_>) -> Result<RunEntry, DecodeError> {
        let length = reader.read_count("payload length", MAX_PAYLOAD_BYTES)?;
        let Some(rest_length) = length.checked_sub(1) else {
            return PayloadDigest::decode(reader).map(RunEntry::Deleted);
        };
        let (timestamp_ms, is_changed) = read_timestamp(reader, self.timestamp_ms.unwrap_or(0))?;
        if is_changed {
            let value = reader.read_varint()?;
            (self.kind_and_offset, self.has_own_prefix) = (value >> 1, value & 1 == 1);
        }
        let rest = reader.read_slice(rest_length)?;
        let mut payload = Vec::with_capacity(rest.len() + 12);
        write_varint(&mut payload, self.kind_and_offset);
        write_varint(&mut payload, timestamp_ms);
        if !self.has_own_prefix {
            payload.extend(self.body_prefix);
        }
        payload.extend(rest);
        match payload.len() <= MAX_PAYLOAD_BYTES {
            true => Ok(RunEntry::Payload(payload)),
            false => Err(DecodeError::Invalid("payload length")),
        }
    }
}
