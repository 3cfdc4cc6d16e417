//! The side of reconciliation that describes its heads.

use shardfeed_core::Hash;
use shardfeed_core::replica::Head;

use super::MAX_SYMBOLS;
use super::iblt::encode_symbols;
use super::key::{HeadKey, Precision};
use super::summary::{MAX_LIST_BYTES, MAX_SUMMARY_SYMBOLS, Summary, SummaryBody};
use super::vector::encode_vector;

/// A changed log is two differing keys, and a key needs about 1.5 symbols.
const SYMBOLS_PER_CHANGE: usize = 3;
/// Small differences need relatively more symbols.
const MIN_SYMBOLS: usize = 6;
/// Bounds the first summary, because the missing entries may all be in one log.
const MAX_FIRST_SYMBOLS: usize = 160;
/// A symbol is about twice as long as a listed key.
const KEYS_PER_SYMBOL: usize = 2;
/// The usual length of a symbol of short precision.
const SYMBOL_BYTES: usize = 8;
/// For fewer keys a list is short too, and it cannot fail.
const MIN_VECTOR_KEYS: usize = 5;
/// With more, a list costs under 0.5% of the response, and a vector probably lacks too many logs.
const MAX_MISSING_ENTRIES_PER_VECTOR_KEY: usize = 4;

/// Produces ever longer descriptions of one snapshot of a topic's heads.
#[derive(Debug)]
pub struct Requester {
    precision: Precision,
    keys: Vec<HeadKey>,
    missing_entry_count: usize,
    expected_symbol_count: usize,
    sent_symbol_count: usize,
    may_send_vector: bool,
    is_exhausted: bool,
}

impl Requester {
    /// Takes a snapshot of `heads`. `missing_entry_count` estimates how many entries this side
    /// lacks; it affects only the cost.
    pub fn new(
        heads: &[Head],
        salt: &Hash,
        precision: Precision,
        missing_entry_count: usize,
    ) -> Self {
        let mut keys: Vec<_> = heads
            .iter()
            .map(|head| HeadKey::new(head, salt, precision))
            .collect();
        keys.sort_unstable();
        keys.dedup();
        Self {
            precision,
            may_send_vector: precision == Precision::Short
                && keys.len()
                    >= MIN_VECTOR_KEYS
                        .max(missing_entry_count / MAX_MISSING_ENTRIES_PER_VECTOR_KEY),
            keys,
            missing_entry_count,
            expected_symbol_count: missing_entry_count.min(MAX_SYMBOLS) * SYMBOLS_PER_CHANGE
                + MIN_SYMBOLS,
            sent_symbol_count: 0,
            is_exhausted: false,
        }
    }

    /// Returns the next summary, or `None` if the previous one was enough for any responder.
    pub fn create_summary(&mut self) -> Option<Summary> {
        if self.is_exhausted {
            return None;
        }
        if std::mem::take(&mut self.may_send_vector) {
            let vector = encode_vector(&self.keys, self.missing_entry_count);
            if vector.len() <= MAX_LIST_BYTES.min(self.expected_symbol_count * SYMBOL_BYTES) {
                return Some(self.wrap_body(SummaryBody::Vector(vector)));
            }
        }
        let (start, end) = (self.sent_symbol_count, self.choose_symbol_count());
        if end > MAX_SYMBOLS {
            // An empty list requests every log, which is always sufficient.
            self.keys.clear();
        }
        if self.keys.len() <= end * KEYS_PER_SYMBOL {
            let list = self.wrap_body(SummaryBody::List(self.keys.clone()));
            if list.compute_encoded_length() <= MAX_LIST_BYTES {
                self.is_exhausted = true;
                return Some(list);
            }
        }
        self.sent_symbol_count = end;
        let symbols = encode_symbols(self.keys.iter().copied(), start..end, self.precision);
        Some(self.wrap_body(match start {
            0 => SummaryBody::FirstSymbols(symbols),
            _ => SummaryBody::NextSymbols(symbols),
        }))
    }

    /// Returns a summary that no other follows: a vector, which fails if the heads differ in many logs,
    /// or with `is_retry` a list.
    pub fn into_single_summary(mut self, is_retry: bool) -> Summary {
        if !is_retry && self.may_send_vector {
            let vector = encode_vector(&self.keys, usize::MAX);
            if vector.len() <= MAX_LIST_BYTES {
                return self.wrap_body(SummaryBody::Vector(vector));
            }
        }
        let keys = std::mem::take(&mut self.keys);
        let list = self.wrap_body(SummaryBody::List(keys));
        match list.compute_encoded_length() <= MAX_LIST_BYTES {
            true => list,
            false => self.wrap_body(SummaryBody::List(Vec::new())),
        }
    }

    /// Grows the prefix fourfold up to the expected length, and by half beyond it.
    fn choose_symbol_count(&self) -> usize {
        let sent = self.sent_symbol_count;
        let toward_expected = (sent * 4)
            .max(MAX_FIRST_SYMBOLS)
            .min(self.expected_symbol_count);
        toward_expected
            .max(sent + sent / 2 + MIN_SYMBOLS)
            .min(sent + MAX_SUMMARY_SYMBOLS)
    }

    fn wrap_body(&self, body: SummaryBody) -> Summary {
        Summary {
            precision: self.precision,
            body,
        }
    }
}
