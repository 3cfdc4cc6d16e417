//! The content block of a packed batch.
//!
//! A group's sealing is deterministic, so a member who can read an entry can compute its seal. The
//! sender opens the contents and seals them once, as one block. The receiver restores each signed
//! ciphertext by sealing its content again. Lengths do not depend on what the contents are.

use super::relative::{read_timestamp, write_timestamp};
use super::{MAX_BATCH_BYTES, tag};
use crate::codec::{DecodeError, Reader, write_bytes, write_varint};
use crate::crypto::{TAG_BYTES, open_deterministic, seal_deterministic};
use crate::group::EpochKey;
use crate::log::{EntryKind, MAX_CLOCK, MAX_PAYLOAD_BYTES, PayloadHeader, RunEntry};
use crate::{Secret, UserId};

/// The record tag, the length and the seal.
const MAX_BLOCK_OVERHEAD_BYTES: usize = 4 + TAG_BYTES;
/// The unit of the length of a compressed content, to which its author pads it.
const COMPRESSED_UNIT_BYTES: usize = 8;

fn get_length_unit(is_compressed: bool) -> usize {
    if is_compressed {
        COMPRESSED_UNIT_BYTES
    } else {
        1
    }
}

/// Collects the contents of one batch.
#[derive(Debug)]
pub(super) struct ContentWriter {
    epoch_key: EpochKey,
    batch_key: Secret,
    pub(super) contents: Vec<u8>,
    last_timestamp_ms: u64,
}

impl ContentWriter {
    /// Returns `None` for a sync-only key.
    pub(super) fn new(epoch_key: &EpochKey) -> Option<Self> {
        Some(Self {
            batch_key: epoch_key.derive_batch_key()?,
            epoch_key: epoch_key.clone(),
            contents: Vec::new(),
            last_timestamp_ms: 0,
        })
    }

    /// Returns an upper bound on the length of the block.
    pub(super) fn get_max_length(&self) -> usize {
        match self.contents.len() {
            0 => 0,
            length => length + MAX_BLOCK_OVERHEAD_BYTES,
        }
    }

    /// Takes the contents of `entries` and returns their encoded headers. Returns `None` and takes
    /// nothing unless every entry has a content that the block's key opens.
    pub(super) fn separate_entries(
        &mut self,
        entries: &[RunEntry],
        author: &UserId,
    ) -> Option<Vec<u8>> {
        let opened = entries.iter().map(|entry| self.open_entry(entry, author));
        let mut headers = Vec::new();
        for (header, content) in opened.collect::<Option<Vec<_>>>()? {
            let previous_ms = std::mem::replace(&mut self.last_timestamp_ms, header.timestamp_ms);
            let clock_offset = header.logical_clock - header.timestamp_ms;
            let unit_count = (content.len() / get_length_unit(header.is_compressed)) as u64;
            write_varint(
                &mut headers,
                unit_count << 1 | u64::from(header.is_compressed),
            );
            write_timestamp(
                &mut headers,
                previous_ms,
                header.timestamp_ms,
                clock_offset > 0,
            );
            if clock_offset > 0 {
                write_varint(&mut headers, clock_offset);
            }
            self.contents.extend(content);
        }
        Some(headers)
    }

    fn open_entry(&self, entry: &RunEntry, author: &UserId) -> Option<(PayloadHeader, Vec<u8>)> {
        let (header, body) = PayloadHeader::split_payload(entry.payload()?).ok()?;
        let content = self.epoch_key.open_resealable_content(author, body)?;
        let has_whole_units = content
            .len()
            .is_multiple_of(get_length_unit(header.is_compressed));
        (header.kind == EntryKind::Content && !content.is_empty() && has_whole_units)
            .then_some((header, content))
    }

    /// Returns the block, which is empty if there is no content.
    pub(super) fn into_block(self) -> Vec<u8> {
        let mut block = Vec::new();
        if !self.contents.is_empty() {
            block.push(tag::CONTENT_BLOCK);
            write_bytes(
                &mut block,
                &seal_deterministic(&self.batch_key, &[], &self.contents),
            );
        }
        block
    }
}

/// Yields the contents of one batch in order.
pub(super) struct ContentReader {
    pub(super) epoch_key: EpochKey,
    contents: Vec<u8>,
    offset: usize,
    last_timestamp_ms: u64,
}

impl ContentReader {
    /// Reads the block at the start of a batch. Returns `None` unless `epoch_key` opens it.
    pub(super) fn read_block(
        reader: &mut Reader<'_>,
        epoch_key: Option<&EpochKey>,
    ) -> Result<Option<Self>, DecodeError> {
        reader.read_u8()?;
        let sealed = reader.read_bytes("content block length", MAX_BATCH_BYTES)?;
        Ok(epoch_key.and_then(|epoch_key| {
            Some(Self {
                contents: open_deterministic(&epoch_key.derive_batch_key()?, &[], sealed).ok()?,
                epoch_key: epoch_key.clone(),
                offset: 0,
                last_timestamp_ms: 0,
            })
        }))
    }

    /// Joins the next header in `reader` with the next content.
    pub(super) fn read_entry(&mut self, reader: &mut Reader<'_>) -> Result<RunEntry, DecodeError> {
        let remaining = &self.contents[self.offset..];
        let max_length = MAX_PAYLOAD_BYTES.min(remaining.len());
        let length_and_flag = reader.read_count("entry length", max_length << 1 | 1)?;
        let is_compressed = length_and_flag & 1 == 1;
        let length = (length_and_flag >> 1) * get_length_unit(is_compressed);
        if length > max_length {
            return Err(DecodeError::Invalid("entry length"));
        }
        let (timestamp_ms, has_offset) = read_timestamp(reader, self.last_timestamp_ms)?;
        let clock_offset = if has_offset { reader.read_varint()? } else { 0 };
        if timestamp_ms.saturating_add(clock_offset) > MAX_CLOCK {
            return Err(DecodeError::Invalid("logical clock"));
        }
        let header = PayloadHeader {
            kind: EntryKind::Content,
            timestamp_ms,
            logical_clock: timestamp_ms + clock_offset,
            is_compressed,
        };
        self.last_timestamp_ms = timestamp_ms;
        self.offset += length;
        Ok(RunEntry::Payload(
            header.build_payload(&remaining[..length]),
        ))
    }
}

/// Restores the payload that `author` signed from an entry whose content was opened.
pub(super) fn seal_entry(
    entry: &RunEntry,
    epoch_key: &EpochKey,
    author: &UserId,
) -> Option<RunEntry> {
    let (header, content) = PayloadHeader::split_payload(entry.payload()?).ok()?;
    let body = epoch_key.seal_content(author, content)?;
    Some(RunEntry::Payload(header.build_payload(&body)))
}
