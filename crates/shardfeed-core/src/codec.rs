//! Primitives of the binary formats: LEB128 integers and length-prefixed byte strings.

use serde::{Serialize, de::DeserializeOwned};

/// The input is not a valid encoding.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The input ended inside a value.
    #[error("input is truncated")]
    Truncated,
    /// Bytes follow the last value.
    #[error("{0} trailing bytes")]
    TrailingBytes(usize),
    /// The named field has a value that the format does not allow.
    #[error("invalid {0}")]
    Invalid(&'static str),
    /// A length or count exceeds its limit.
    #[error("{field} is {actual}, above the limit of {limit}")]
    LimitExceeded {
        /// The field's name.
        field: &'static str,
        /// The decoded value.
        actual: u64,
        /// The largest allowed value.
        limit: usize,
    },
}

/// A cursor over untrusted bytes.
#[derive(Debug, Clone)]
pub struct Reader<'a> {
    remaining: &'a [u8],
}

impl<'a> Reader<'a> {
    /// Starts reading at the first byte of `input`.
    pub fn new(input: &'a [u8]) -> Self {
        Self { remaining: input }
    }

    /// Returns the number of unread bytes.
    pub fn len(&self) -> usize {
        self.remaining.len()
    }

    /// Whether every byte has been read.
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    /// Reads exactly `length` bytes.
    pub fn read_slice(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.remaining
            .split_off(..length)
            .ok_or(DecodeError::Truncated)
    }

    /// Reads all unread bytes.
    pub fn read_remaining(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.remaining)
    }

    /// Reads exactly `N` bytes.
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let (array, remaining) = self
            .remaining
            .split_first_chunk()
            .ok_or(DecodeError::Truncated)?;
        self.remaining = remaining;
        Ok(*array)
    }

    /// Reads one byte.
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        self.read_array().map(|[byte]| byte)
    }

    /// Reads a LEB128 integer. Only the shortest encoding is accepted.
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.read_u8()?;
            if (byte == 0 && shift > 0) || (shift == 63 && byte > 1) {
                break;
            }
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(DecodeError::Invalid("varint"))
    }

    /// Reads a length or count of at most `limit`.
    pub fn read_count(&mut self, field: &'static str, limit: usize) -> Result<usize, DecodeError> {
        let actual = self.read_varint()?;
        usize::try_from(actual)
            .ok()
            .filter(|count| *count <= limit)
            .ok_or(DecodeError::LimitExceeded {
                field,
                actual,
                limit,
            })
    }

    /// Reads a length-prefixed byte string of at most `limit` bytes.
    pub fn read_bytes(
        &mut self,
        field: &'static str,
        limit: usize,
    ) -> Result<&'a [u8], DecodeError> {
        let length = self.read_count(field, limit)?;
        self.read_slice(length)
    }

    /// Fails if unread bytes remain.
    pub fn finish(self) -> Result<(), DecodeError> {
        match self.len() {
            0 => Ok(()),
            length => Err(DecodeError::TrailingBytes(length)),
        }
    }
}

/// Appends `value` as a LEB128 integer.
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Appends `bytes` with a length prefix.
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Encodes `value` in the postcard format.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_vec(value).expect("derived Serialize implementations do not fail")
}

/// Decodes a postcard value that fills `input` exactly.
pub fn decode_value<T: DeserializeOwned>(input: &[u8]) -> Result<T, DecodeError> {
    let (value, remaining) = decode_prefix(input)?;
    Reader::new(remaining).finish().map(|()| value)
}

/// Decodes the postcard value at the start of `input`, and returns it with the bytes that follow it.
pub fn decode_prefix<T: DeserializeOwned>(input: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    postcard::take_from_bytes(input).map_err(|_| DecodeError::Invalid(std::any::type_name::<T>()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn values_round_trip(value: u64, shift in 0..64, bytes: Vec<u8>) {
            let mut encoded = Vec::new();
            write_varint(&mut encoded, value >> shift);
            write_bytes(&mut encoded, &bytes);
            let decode_prefix = |length| {
                let mut reader = Reader::new(&encoded[..length]);
                let values = (reader.read_varint()?, reader.read_bytes("bytes", bytes.len())?);
                reader.finish().map(|()| values)
            };
            prop_assert_eq!(decode_prefix(encoded.len()), Ok((value >> shift, &bytes[..])));
            for length in 0..encoded.len() {
                prop_assert_eq!(decode_prefix(length), Err(DecodeError::Truncated));
            }
        }

        #[test]
        fn a_varint_has_one_encoding(
            mut input in prop::collection::vec(0x80_u8.., 0..12),
            last_byte in 0_u8..4,
        ) {
            input.push(last_byte);
            if let Ok(value) = Reader::new(&input).read_varint() {
                let mut encoded = Vec::new();
                write_varint(&mut encoded, value);
                prop_assert_eq!(encoded, input);
            }
        }
    }
}
