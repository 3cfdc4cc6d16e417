//! Adapts the range coder, whose probabilities sum to 2^24, to weights with any smaller sum.

use std::borrow::Borrow;
use std::num::NonZeroU32;
use std::ops::Range;

use constriction::UnwrapInfallible;
use constriction::backends::Cursor;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{DefaultRangeDecoder, DefaultRangeEncoder};
use constriction::stream::{Decode, Encode};

use crate::DecompressError;

pub(crate) const PRECISION: usize = 24;

/// Returns the start and the width of `interval`, a nonempty part of `0..total`, in the coder's units.
fn scale_interval(interval: &Range<u32>, total: u32) -> (u32, NonZeroU32) {
    let scale = |position| ((u64::from(position) << PRECISION) / u64::from(total)) as u32;
    let (start, end) = (scale(interval.start), scale(interval.end));
    (
        start,
        NonZeroU32::new(end - start).expect("total is at most 2^24"),
    )
}

/// The one interval that the encoder needs of a distribution.
struct Selected((u32, NonZeroU32));

impl EntropyModel<PRECISION> for Selected {
    type Symbol = ();
    type Probability = u32;
}

impl EncoderModel<PRECISION> for Selected {
    fn left_cumulative_and_probability(&self, _: impl Borrow<()>) -> Option<(u32, NonZeroU32)> {
        Some(self.0)
    }
}

/// A distribution given by the function that finds the interval around a position.
struct Lookup<Find> {
    total: u32,
    find: Find,
}

impl<Value, Find: Fn(u32) -> (Value, Range<u32>)> EntropyModel<PRECISION> for Lookup<Find> {
    type Symbol = Value;
    type Probability = u32;
}

impl<Value, Find: Fn(u32) -> (Value, Range<u32>)> DecoderModel<PRECISION> for Lookup<Find> {
    fn quantile_function(&self, quantile: u32) -> (Value, u32, NonZeroU32) {
        // The greatest position that `scale_interval` maps to at most `quantile`.
        let position = ((u64::from(quantile) + 1) * u64::from(self.total) - 1) >> PRECISION;
        let (value, interval) = (self.find)(position as u32);
        let (start, width) = scale_interval(&interval, self.total);
        (value, start, width)
    }
}

#[derive(Default)]
pub(crate) struct Encoder(DefaultRangeEncoder);

impl Encoder {
    pub(crate) fn encode_interval(&mut self, interval: Range<u32>, total: u32) {
        (self
            .0
            .encode_symbol((), Selected(scale_interval(&interval, total))))
        .expect("the interval is not empty");
    }

    /// Encodes `value`, one of `value_count` equally likely ones.
    pub(crate) fn encode_uniform(&mut self, value: u32, value_count: u32) {
        self.encode_interval(value..value + 1, value_count);
    }

    /// Omits the final zeros, because the decoder reads zeros beyond its input.
    pub(crate) fn into_bytes(self) -> Vec<u8> {
        let words = self.0.into_compressed().unwrap_infallible();
        let mut bytes = Vec::from_iter(words.into_iter().flat_map(u32::to_be_bytes));
        while bytes.pop_if(|byte| *byte == 0).is_some() {}
        bytes
    }
}

pub(crate) struct Decoder(DefaultRangeDecoder<Cursor<u32, Vec<u32>>>);

impl Decoder {
    /// The length of `bytes` is a multiple of 4.
    pub(crate) fn new(bytes: &[u8]) -> Self {
        let words = bytes.as_chunks().0.iter().copied().map(u32::from_be_bytes);
        Self(DefaultRangeDecoder::from_compressed(Vec::from_iter(words)).unwrap_infallible())
    }

    /// `find` gets a position below `total`, and returns the value and the interval that contain it.
    pub(crate) fn decode_interval<Value>(
        &mut self,
        total: u32,
        find: impl Fn(u32) -> (Value, Range<u32>),
    ) -> Result<Value, DecompressError> {
        (self.0.decode_symbol(Lookup { total, find })).map_err(|_| DecompressError::InvalidCode)
    }

    pub(crate) fn decode_uniform(&mut self, value_count: u32) -> Result<u32, DecompressError> {
        self.decode_interval(value_count, |value| (value, value..value + 1))
    }
}
