use proptest::prelude::*;
use shardfeed_compression::{
    DecompressError, MAX_DECOMPRESSED_BYTES, MAX_EXPANSION_FACTOR, PADDING_BLOCK_BYTES,
    compress_content, decompress_content,
};

/// It compresses well, so that a content with it is compressed whatever else it has.
const COMMON_TEXT: &str = "明天早上八点在村口集合，see you tomorrow morning. ";

fn generate_part() -> impl Strategy<Value = String> {
    let patterns = [
        "[ -~]{0,30}",
        "[\u{4e00}-\u{9fff}]{0,10}",
        "[\u{1f300}-\u{1faff}\u{200d}\u{fe0f}]{0,5}",
        "[а-я ]{0,20}",
        "[0-9a-f]{28,100}",
        "\"[A-Za-z0-9+/]{38,110}={0,2}\"",
        "base64,[A-Za-z0-9+/]{38,110}\"",
        "(\\{\"text\":\"|\"\\}|\",\"reply_to\":\"|\\\\n|\\\\u4f60)",
        "(?s).{0,8}",
    ];
    prop::strategy::Union::new(patterns)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_text_returns_unchanged(parts in prop::collection::vec(generate_part(), 0..8)) {
        let content = parts.concat() + &COMMON_TEXT.repeat(12);
        let compressed = compress_content(content.as_bytes()).unwrap();
        prop_assert_eq!(decompress_content(&compressed).unwrap(), content);
    }

    #[test]
    fn compressed_form_is_padded_and_shorter(parts in prop::collection::vec(generate_part(), 0..4)) {
        let content = parts.concat();
        if let Some(compressed) = compress_content(content.as_bytes()) {
            prop_assert!(compressed.len() < content.len());
            prop_assert!(compressed.len().is_multiple_of(PADDING_BLOCK_BYTES));
            prop_assert_eq!(decompress_content(&compressed).unwrap(), content);
        }
    }

    #[test]
    fn any_input_gives_limited_output_or_an_error(words in prop::collection::vec(any::<[u8; 8]>(), 1..40)) {
        let input = words.as_flattened();
        if let Ok(content) = decompress_content(input) {
            prop_assert!(content.len() <= input.len() * MAX_EXPANSION_FACTOR);
        }
    }
}

#[test]
fn every_character_returns_unchanged() {
    for characters in Vec::from_iter('\0'..=char::MAX).chunks(64) {
        let content = String::from_iter(characters) + &COMMON_TEXT.repeat(12);
        let compressed = compress_content(content.as_bytes()).unwrap();
        assert_eq!(decompress_content(&compressed).unwrap(), content);
    }
}

#[test]
fn binary_long_and_filler_contents_are_not_compressed() {
    let longest = &"see you ".repeat(MAX_DECOMPRESSED_BYTES / 8);
    assert_eq!(
        decompress_content(&compress_content(longest.as_bytes()).unwrap()).as_ref(),
        Ok(longest)
    );
    assert!(compress_content("哈".repeat(99).as_bytes()).is_some());
    for content in [
        Vec::new(),
        [COMMON_TEXT.as_bytes(), &[0xff]].concat(),
        format!("{longest} ").into_bytes(),
        "哈".repeat(100).into_bytes(),
    ] {
        assert_eq!(compress_content(&content), None);
    }
}

#[test]
fn output_is_limited_by_the_length_of_the_input() {
    let content = ("哈".repeat(90) + "，").repeat(8);
    let compressed = compress_content(content.as_bytes()).unwrap();
    assert_eq!(
        compressed.len(),
        (content.len() / MAX_EXPANSION_FACTOR).next_multiple_of(8)
    );
    // The decoder reads zeros beyond its input, so only the limit needs the last block.
    let (shortened, padding) = compressed.split_at(compressed.len() - 8);
    assert_eq!(padding, [0; 8]);
    assert_eq!(
        decompress_content(shortened),
        Err(DecompressError::TooLarge(
            shortened.len() * MAX_EXPANSION_FACTOR
        ))
    );
}

#[test]
fn input_that_is_not_padded_is_refused() {
    for length in [0, 7, 12] {
        let result = decompress_content(&vec![1; length]);
        assert_eq!(result, Err(DecompressError::InvalidLength(length)));
    }
    assert_eq!(
        decompress_content(&[0xff; 8]),
        Err(DecompressError::InvalidCode)
    );
}
