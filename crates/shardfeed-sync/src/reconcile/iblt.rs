//! A rateless invertible Bloom lookup table (IBLT).
//!
//! A set is an infinite sequence of symbols. Symbol `i` is the XOR of a pseudo-random subset that
//! holds each key with probability about `1 / (1 + i / 2)`. Subtracting two sets' symbols cancels
//! their common keys, and a prefix of about 1.4 symbols per differing key decodes the rest.

use std::ops::Range;

use shardfeed_core::codec::{DecodeError, Reader};

use super::key::{HeadKey, Precision, read_integer, write_integer};

/// The XOR of some keys and of their checksums. There is no count: the decoder holds one of the
/// two sets, so it knows which side a decoded key is from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Symbol {
    sum: HeadKey,
    checksum: u64,
}

impl Symbol {
    fn new(key: HeadKey, precision: Precision) -> Self {
        let checksum = compute_seed(&key) >> (64 - 8 * get_checksum_width(precision));
        Self { sum: key, checksum }
    }

    fn toggle(&mut self, other: &Self) {
        self.sum.id ^= other.sum.id;
        self.sum.sequence ^= other.sum.sequence;
        self.sum.hash ^= other.sum.hash;
        self.checksum ^= other.checksum;
    }

    pub(super) fn encode(&self, precision: Precision, output: &mut Vec<u8>) {
        self.sum.encode(precision, output);
        write_integer(output, self.checksum, get_checksum_width(precision));
    }

    pub(super) fn decode(
        precision: Precision,
        reader: &mut Reader<'_>,
    ) -> Result<Self, DecodeError> {
        Ok(Self {
            sum: HeadKey::decode(precision, reader)?,
            checksum: read_integer(reader, get_checksum_width(precision))?,
        })
    }
}

fn get_checksum_width(precision: Precision) -> usize {
    match precision {
        Precision::Short => 3,
        Precision::Exact => 6,
    }
}

/// One step of SplitMix64. Keys are already salted hashes, so no cryptographic hash is needed.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn compute_seed(key: &HeadKey) -> u64 {
    mix_bits(mix_bits(mix_bits(key.id) ^ key.sequence) ^ key.hash)
}

/// Lists, in increasing order, the indexes below `end` of the symbols that hold `key`.
fn list_symbol_indexes(key: &HeadKey, end: usize) -> impl Iterator<Item = usize> + use<> {
    let mut state = compute_seed(key);
    std::iter::successors(Some(0_usize), move |index| {
        state = mix_bits(state);
        // IEEE 754 defines each of these operations exactly, so all platforms agree.
        let uniform = ((state >> 11) + 1) as f64 / (1_u64 << 53) as f64;
        let gap = ((*index as f64 + 1.5) * (1.0 / uniform.sqrt() - 1.0)).ceil();
        index.checked_add((gap as usize).max(1))
    })
    .take_while(move |index| *index < end)
}

/// Returns the symbols of the set `keys` at the indexes in `range`.
pub(super) fn encode_symbols(
    keys: impl Iterator<Item = HeadKey>,
    range: Range<usize>,
    precision: Precision,
) -> Vec<Symbol> {
    let mut symbols = vec![Symbol::default(); range.len()];
    for key in keys {
        let single = Symbol::new(key, precision);
        for index in list_symbol_indexes(&key, range.end).filter(|index| *index >= range.start) {
            symbols[index - range.start].toggle(&single);
        }
    }
    symbols
}

/// Returns the keys that are in exactly one of the two sets, or `None` if `remote_symbols` is too
/// short a prefix.
pub(super) fn decode_difference(
    local_keys: impl Iterator<Item = HeadKey>,
    remote_symbols: &[Symbol],
    precision: Precision,
) -> Option<Vec<HeadKey>> {
    let symbol_count = remote_symbols.len();
    let mut symbols = encode_symbols(local_keys, 0..symbol_count, precision);
    for (symbol, remote) in symbols.iter_mut().zip(remote_symbols) {
        symbol.toggle(remote);
    }
    let mut difference = Vec::new();
    let mut candidates: Vec<_> = (0..symbol_count).collect();
    while let Some(candidate) = candidates.pop() {
        let single = symbols[candidate];
        if single != Symbol::new(single.sum, precision) {
            continue;
        }
        // Each decoded key empties a symbol, unless the symbols were crafted to form a cycle.
        if difference.len() == symbol_count {
            return None;
        }
        difference.push(single.sum);
        for index in list_symbol_indexes(&single.sum, symbol_count) {
            symbols[index].toggle(&single);
            candidates.push(index);
        }
    }
    let is_decoded = symbol_count > 0 && symbols.iter().all(|symbol| *symbol == Symbol::default());
    is_decoded.then_some(difference)
}
