//! Compresses the content of one entry with a static context model and a range coder.
//!
//! The model knows Chinese and English chat, the app's JSON keys, ids and Base64. It never adapts,
//! so the length of one content depends on no other. The content is coded as text and not parsed,
//! so it returns byte for byte. `docs/protocol/compression.md` specifies the format.
//!
//! ```
//! use shardfeed_compression::{compress_content, decompress_content};
//!
//! let content = r#"{"text":"明天早上八点在村口集合"}"#;
//! let compressed = compress_content(content.as_bytes()).unwrap();
//! assert_eq!((content.len(), compressed.len()), (44, 16));
//! assert_eq!(decompress_content(&compressed).unwrap(), content);
//! ```

#![forbid(unsafe_code)]

mod coder;
mod model;
mod symbol;

use std::sync::LazyLock;

use self::coder::{Decoder, Encoder};
pub use self::model::{MAX_TOTAL_WEIGHT, Model, decode_weight};
pub use self::symbol::{Symbol, Token, split_tokens};

/// A compressed length is a multiple of this, so that it says less about a sealed text.
pub const PADDING_BLOCK_BYTES: usize = 8;
/// A longer content is not compressed.
pub const MAX_DECOMPRESSED_BYTES: usize = 64 * 1024;
/// A content is at most this many times as long as its compressed form. Quotas count the compressed
/// bytes, so this bounds the work and the index that an author can cause.
pub const MAX_EXPANSION_FACTOR: usize = 8;

/// A content in which one character occurs this often in a row is not compressed. People do not write
/// that; programs do, to test a link or a quota with a given size, and they get that size.
const FILLER_CHARACTER_COUNT: usize = 100;

/// Signed entries depend on every byte of this file, so it never changes.
static MODEL: LazyLock<Model> =
    LazyLock::new(|| Model::parse(include_bytes!("model.bin")).expect("model.bin is valid"));

/// A compressed content is malformed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DecompressError {
    /// The input is empty or not padded.
    #[error(
        "compressed content has {0} bytes, expected a positive multiple of {PADDING_BLOCK_BYTES}"
    )]
    InvalidLength(usize),
    /// The content exceeds [`MAX_DECOMPRESSED_BYTES`] or [`MAX_EXPANSION_FACTOR`].
    #[error("decompressed content exceeds the limit of {0} bytes")]
    TooLarge(usize),
    /// The input selects no symbol, or a code point that is no character.
    #[error("compressed content has an invalid code")]
    InvalidCode,
}

/// Returns the compressed form of `content` if that is shorter. Otherwise, or if `content` is not
/// UTF-8, is filler or exceeds [`MAX_DECOMPRESSED_BYTES`], the caller stores `content` itself.
pub fn compress_content(content: &[u8]) -> Option<Vec<u8>> {
    MODEL.compress_content(content)
}

/// Reverses [`compress_content`]. The time and the output are proportional to the input's length.
pub fn decompress_content(compressed: &[u8]) -> Result<String, DecompressError> {
    MODEL.decompress_content(compressed)
}

fn contains_filler(text: &str) -> bool {
    let (mut previous, mut run_length) = (None, 0);
    text.chars().any(|character| {
        let is_repeated = previous.replace(character) == Some(character);
        run_length = if is_repeated { run_length + 1 } else { 1 };
        run_length >= FILLER_CHARACTER_COUNT
    })
}

impl Model {
    /// Like [`compress_content`], with this model.
    pub fn compress_content(&self, content: &[u8]) -> Option<Vec<u8>> {
        let text = str::from_utf8(content).ok()?;
        if text.len() > MAX_DECOMPRESSED_BYTES || contains_filler(text) {
            return None;
        }
        let (mut encoder, mut context) = (Encoder::default(), self.get_start_context());
        split_tokens(
            text,
            |symbol| self.contains_symbol(symbol),
            |token| {
                context = self.encode_symbol(&mut encoder, context, token.get_symbol());
                token.encode_operands(&mut encoder);
            },
        );
        let mut compressed = encoder.into_bytes();
        let length = (compressed.len()).max(content.len().div_ceil(MAX_EXPANSION_FACTOR));
        compressed.resize(length.next_multiple_of(PADDING_BLOCK_BYTES), 0);
        (1..content.len())
            .contains(&compressed.len())
            .then_some(compressed)
    }

    /// Like [`decompress_content`], with this model.
    pub fn decompress_content(&self, compressed: &[u8]) -> Result<String, DecompressError> {
        if compressed.is_empty() || !compressed.len().is_multiple_of(PADDING_BLOCK_BYTES) {
            return Err(DecompressError::InvalidLength(compressed.len()));
        }
        let max_bytes =
            (compressed.len().saturating_mul(MAX_EXPANSION_FACTOR)).min(MAX_DECOMPRESSED_BYTES);
        let (mut decoder, mut context) = (Decoder::new(compressed), self.get_start_context());
        let mut output = symbol::Output::with_capacity(max_bytes / 2);
        while output.text.len() <= max_bytes {
            let symbol;
            (symbol, context) = self.decode_symbol(&mut decoder, context)?;
            if symbol == Symbol::END {
                return Ok(output.text);
            }
            output.append_symbol(symbol, &mut decoder)?;
        }
        Err(DecompressError::TooLarge(max_bytes))
    }
}
