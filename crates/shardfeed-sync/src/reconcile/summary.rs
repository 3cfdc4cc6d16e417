//! The wire form of a requester's heads.

use shardfeed_core::codec::{DecodeError, Reader, write_bytes, write_varint};

use super::iblt::Symbol;
use super::key::{HeadKey, Precision};

/// The most symbols in one summary; at 32 bytes each they fit a message.
pub(super) const MAX_SUMMARY_SYMBOLS: usize = 6_000;
/// The largest encoded list or vector.
pub(super) const MAX_LIST_BYTES: usize = 192_000;

/// A description of the requester's heads, or the next part of one.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Summary {
    pub(super) precision: Precision,
    pub(super) body: SummaryBody,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) enum SummaryBody {
    /// Every key.
    List(Vec<HeadKey>),
    /// The first symbols of the IBLT.
    FirstSymbols(Vec<Symbol>),
    /// The symbols that follow those of the previous summary.
    NextSymbols(Vec<Symbol>),
    /// An encoded dense version vector.
    Vector(Vec<u8>),
}

impl Summary {
    /// Returns how much of each head the summary describes.
    pub fn get_precision(&self) -> Precision {
        self.precision
    }

    /// Appends the wire form to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let form = match self.body {
            SummaryBody::List(_) => 0,
            SummaryBody::FirstSymbols(_) => 1,
            SummaryBody::NextSymbols(_) => 2,
            SummaryBody::Vector(_) => 3,
        };
        output.push(form << 1 | u8::from(self.precision == Precision::Exact));
        match &self.body {
            SummaryBody::Vector(vector) => write_bytes(output, vector),
            SummaryBody::List(keys) => {
                write_varint(output, keys.len() as u64);
                keys.iter()
                    .for_each(|key| key.encode(self.precision, output));
            }
            SummaryBody::FirstSymbols(symbols) | SummaryBody::NextSymbols(symbols) => {
                write_varint(output, symbols.len() as u64);
                symbols
                    .iter()
                    .for_each(|symbol| symbol.encode(self.precision, output));
            }
        }
    }

    /// Reads the wire form.
    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let header = reader.read_u8()?;
        let precision = if header & 1 == 0 {
            Precision::Short
        } else {
            Precision::Exact
        };
        let read_symbols = |reader: &mut Reader<'_>| -> Result<Vec<_>, DecodeError> {
            let count = reader.read_count("symbol count", MAX_SUMMARY_SYMBOLS)?;
            (0..count)
                .map(|_| Symbol::decode(precision, reader))
                .collect()
        };
        let body = match header >> 1 {
            0 => {
                let count = reader.read_count("head count", reader.len())?;
                let keys = (0..count).map(|_| HeadKey::decode(precision, reader));
                SummaryBody::List(keys.collect::<Result<_, _>>()?)
            }
            1 => SummaryBody::FirstSymbols(read_symbols(reader)?),
            2 => SummaryBody::NextSymbols(read_symbols(reader)?),
            3 if precision == Precision::Short => {
                SummaryBody::Vector(reader.read_bytes("vector length", MAX_LIST_BYTES)?.to_vec())
            }
            _ => return Err(DecodeError::Invalid("summary form")),
        };
        Ok(Self { precision, body })
    }

    /// Returns the length of the wire form.
    pub fn compute_encoded_length(&self) -> usize {
        let mut output = Vec::new();
        self.encode(&mut output);
        output.len()
    }
}
