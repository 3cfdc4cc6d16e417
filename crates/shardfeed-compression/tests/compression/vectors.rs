//! Signed entries hold these forms, so no change of the code, the model or a dependency may alter them.

use data_encoding::HEXLOWER;
use shardfeed_compression::{compress_content, decompress_content};

/// Each line is a compressed form in hexadecimal, a space and the content.
const VECTORS: &str = include_str!("vectors.txt");

#[test]
fn model_is_unchanged() {
    assert_eq!(
        blake3::hash(include_bytes!("../../src/model.bin")).to_string(),
        "33e5b46b62ae193095c1e1f9606736bb4d760fbc7c7783f5963ce8b6ccd4bc8a"
    );
}

#[test]
fn vectors_compress_and_decompress() {
    for line in VECTORS.lines() {
        let (hexadecimal, content) = line.split_once(' ').unwrap();
        let compressed = compress_content(content.as_bytes()).unwrap();
        assert_eq!(HEXLOWER.encode(&compressed), hexadecimal, "{content}");
        assert_eq!(decompress_content(&compressed).unwrap(), content);
    }
}

/// All nodes must read the same from an entry, also if no honest author would have written it.
#[test]
fn arbitrary_inputs_decompress_as_they_always_did() {
    let (mut inputs, mut outputs) = (blake3::Hasher::new().finalize_xof(), blake3::Hasher::new());
    for index in 0..4000 {
        let mut input = vec![0; 8 + index % 8 * 8];
        inputs.fill(&mut input);
        outputs.update(
            decompress_content(&input)
                .as_deref()
                .unwrap_or("error")
                .as_bytes(),
        );
    }
    assert_eq!(
        outputs.finalize().to_string(),
        "3cd760a1cbee32db231578a33e93673ebfe34735584d363dd7bbf84f61a28e32"
    );
}
