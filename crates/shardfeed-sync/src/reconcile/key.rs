//! The short form of a head that reconciliation compares.

use shardfeed_core::Hash;
use shardfeed_core::codec::{DecodeError, Reader, write_varint};
use shardfeed_core::replica::Head;

/// How much of a head a [`Summary`](super::Summary) describes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Precision {
    /// 32 bits of the log id and the sequence. It misses forks and, rarely, a log.
    Short,
    /// 64 bits of the log id, the sequence and 64 bits of the head's hash.
    Exact,
}

impl Precision {
    /// Returns the widths in bytes of a key's `id` and `hash`.
    fn get_widths(self) -> (usize, usize) {
        match self {
            Self::Short => (4, 0),
            Self::Exact => (8, 8),
        }
    }
}

/// A head whose log id and hash are salted and truncated.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HeadKey {
    pub(super) id: u64,
    pub(super) sequence: u64,
    pub(super) hash: u64,
}

impl HeadKey {
    pub(super) fn new(head: &Head, salt: &Hash, precision: Precision) -> Self {
        let (id_width, hash_width) = precision.get_widths();
        Self {
            id: compute_salted_hash(salt, &head.log_id.0, id_width),
            sequence: head.sequence,
            hash: compute_salted_hash(salt, &head.hash.0, hash_width),
        }
    }

    pub(super) fn encode(&self, precision: Precision, output: &mut Vec<u8>) {
        let (id_width, hash_width) = precision.get_widths();
        write_integer(output, self.id, id_width);
        write_varint(output, self.sequence);
        write_integer(output, self.hash, hash_width);
    }

    pub(super) fn decode(
        precision: Precision,
        reader: &mut Reader<'_>,
    ) -> Result<Self, DecodeError> {
        let (id_width, hash_width) = precision.get_widths();
        Ok(Self {
            id: read_integer(reader, id_width)?,
            sequence: reader.read_varint()?,
            hash: read_integer(reader, hash_width)?,
        })
    }
}

/// Returns the first `width` bytes, at most 8, of the keyed hash of `input`.
pub(crate) fn compute_salted_hash(salt: &Hash, input: &[u8], width: usize) -> u64 {
    if width == 0 {
        return 0;
    }
    parse_integer(&blake3::keyed_hash(&salt.0, input).as_bytes()[..width])
}

/// Appends the low `width` bytes of `value` in little-endian order.
pub(crate) fn write_integer(output: &mut Vec<u8>, value: u64, width: usize) {
    output.extend_from_slice(&value.to_le_bytes()[..width]);
}

/// Reads a little-endian integer of `width` bytes.
pub(crate) fn read_integer(reader: &mut Reader<'_>, width: usize) -> Result<u64, DecodeError> {
    reader.read_slice(width).map(parse_integer)
}

fn parse_integer(bytes: &[u8]) -> u64 {
    let mut padded = [0; 8];
    padded[..bytes.len()].copy_from_slice(bytes);
    u64::from_le_bytes(padded)
}
