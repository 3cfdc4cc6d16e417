//! Compressed content, and the texts that an author compresses.

use shardfeed_compression::{
    MAX_DECOMPRESSED_BYTES, MAX_EXPANSION_FACTOR, compress_content, decompress_content,
};

use crate::Seeds;

const VECTORS: &str =
    include_str!("../../crates/shardfeed-compression/tests/compression/vectors.txt");

/// Returns `None` if `content` stays uncompressed.
fn check_round_trip(content: &[u8]) -> Option<()> {
    let compressed = compress_content(content)?;
    assert!(compressed.len() < content.len());
    assert_eq!(decompress_content(&compressed).unwrap().as_bytes(), content);
    Some(())
}

/// Takes `input` both as a content and as a compressed form.
pub(crate) fn convert_content(input: &[u8]) -> Option<()> {
    let decompressed = decompress_content(input).ok().map(|content| {
        assert!(content.len() <= MAX_DECOMPRESSED_BYTES.min(input.len() * MAX_EXPANSION_FACTOR));
        check_round_trip(content.as_bytes());
    });
    decompressed.or(check_round_trip(input))
}

pub(crate) fn create_seeds() -> Seeds {
    let contents = VECTORS
        .lines()
        .map(|line| line.split_once(' ').unwrap().1.as_bytes());
    contents
        .flat_map(|content| [content.to_vec(), compress_content(content).unwrap()])
        .collect()
}
