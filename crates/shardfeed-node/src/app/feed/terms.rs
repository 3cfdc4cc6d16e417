//! The terms under which an entry is indexed.
//!
//! Text is indexed by character n-grams, which need no dictionary to find a Chinese word inside a
//! sentence. N-grams only select candidates; a substring test on the text decides a match.

use serde_json::Value;
use shardfeed_core::Hash;
use unicode_normalization::UnicodeNormalization;

/// The term of a group entry that could not be decrypted when it was indexed.
pub(super) const SEALED_TERM: &str = "sealed";
/// The length of the longest n-gram of ASCII characters. Other scripts have larger alphabets and
/// use bigrams.
const ASCII_NGRAM_LENGTH: usize = 3;

/// The relation between an entry and the entry id in one of its terms.
#[derive(Debug, Clone, Copy)]
pub(super) enum Relation {
    Identity,
    Reply,
    Like,
}

impl Relation {
    /// Returns the term. It is longer than any n-gram, so text cannot produce it.
    pub(super) fn format_term(self, entry_id: &Hash) -> String {
        format!(
            "{}{}",
            self as u8,
            data_encoding::BASE32_DNSSEC.encode(&entry_id.0[..15])
        )
    }
}

/// Returns the entry id in the member `field` of `content`.
pub(super) fn read_reference(content: &Value, field: &str) -> Option<Hash> {
    content.get(field)?.as_str()?.parse().ok()
}

/// Folds letter case, full-width forms and other compatibility forms.
pub(super) fn normalize_text(text: &str) -> String {
    // A unified ideograph has no other form and composes with nothing, so it needs no lookup.
    let is_ideograph = |character: char| ('\u{4E00}'..='\u{9FFF}').contains(&character);
    let mut normalized = String::with_capacity(text.len());
    for segment in text.split_inclusive(is_ideograph) {
        let prefix = segment.strip_suffix(is_ideograph).unwrap_or(segment);
        if !prefix.is_empty() {
            normalized.push_str(&fold_characters(prefix));
        }
        normalized.push_str(&segment[prefix.len()..]);
    }
    normalized
}

fn fold_characters(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    // The detour through upper case equates ß with ss, and ς with σ.
    text.nfkc()
        .flat_map(char::to_uppercase)
        .flat_map(char::to_lowercase)
        .collect()
}

/// Returns the normalized strings of `content`, one per line, without ids and media types.
pub(super) fn extract_text(content: &Value) -> String {
    let mut text = String::new();
    let mut pending = vec![content];
    while let Some(value) = pending.pop() {
        match value {
            Value::String(string) => {
                text.push_str(&normalize_text(string));
                text.push('\n');
            }
            Value::Array(elements) => pending.extend(elements),
            Value::Object(members) => pending.extend(members.iter().filter_map(|(name, value)| {
                (!matches!(
                    name.as_str(),
                    "reply_to" | "target" | "blob_id" | "media_type"
                ))
                .then_some(value)
            })),
            _ => {}
        }
    }
    text
}

/// Appends every n-gram of the words of `text` to `terms`, each after a space.
pub(super) fn append_text_terms(text: &str, terms: &mut String) {
    for word in text.split_whitespace() {
        let characters: Vec<char> = word.chars().collect();
        for length in 1..=ASCII_NGRAM_LENGTH {
            for ngram in characters.windows(length).filter(|ngram| is_indexed(ngram)) {
                terms.push(' ');
                terms.extend(ngram.iter().map(escape_character));
            }
        }
    }
}

/// Lists the longest n-grams that any text containing `word` has.
pub(super) fn list_query_terms(word: &str) -> Vec<String> {
    let characters: Vec<char> = word.chars().collect();
    let (mut terms, mut covered_count) = (Vec::new(), 0);
    for start in 0..characters.len() {
        let mut ngrams =
            (1..=ASCII_NGRAM_LENGTH).filter_map(|length| characters.get(start..start + length));
        if let Some(ngram) = ngrams.rfind(|ngram| is_indexed(ngram))
            && start + ngram.len() > covered_count
        {
            covered_count = start + ngram.len();
            terms.push(ngram.iter().map(escape_character).collect());
        }
    }
    terms
}

fn is_indexed(ngram: &[char]) -> bool {
    ngram.len() <= 2 || ngram.iter().all(char::is_ascii)
}

/// Maps ASCII punctuation, at which the index would split a term, to compatibility characters,
/// which do not occur in normalized text.
fn escape_character(&character: &char) -> char {
    const FULL_WIDTH_OFFSET: u32 = 0xFEE0;
    if character.is_ascii() && !character.is_ascii_alphanumeric() {
        char::from_u32(u32::from(character) + FULL_WIDTH_OFFSET)
            .unwrap_or(char::REPLACEMENT_CHARACTER)
    } else {
        character
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_and_width_are_folded() {
        assert_eq!(normalize_text("ＴＥＡ　１２３，Straße"), "tea 123,strasse");
        assert_eq!(normalize_text("茶Ａ叶片e\u{301}⼭"), "茶a叶片é山");
    }

    #[test]
    fn terms_of_every_substring_are_indexed() {
        let word = "明天3点去wi-fi站\"茶\"100%🍵é";
        let mut terms = String::new();
        append_text_terms(word, &mut terms);
        let characters: Vec<char> = word.chars().collect();
        for substring in (1..=characters.len()).flat_map(|length| characters.windows(length)) {
            let query_terms = list_query_terms(&String::from_iter(substring));
            assert!(!query_terms.is_empty());
            assert!(
                query_terms
                    .iter()
                    .all(|term| terms.split(' ').any(|indexed| indexed == term)),
                "{substring:?}"
            );
        }
    }
}
