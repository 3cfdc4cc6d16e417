//! The text and references under which an entry is indexed.

use shardfeed_store::{EntryTerms, Relation};
use unicode_normalization::UnicodeNormalization;

use super::Content;

pub(super) fn extract_terms(content: &Content) -> EntryTerms {
    EntryTerms {
        text: extract_text(content),
        relations: extract_relations(content),
    }
}

/// Lists the entries that `content` replies to or likes.
pub(super) fn extract_relations(content: &Content) -> Vec<Relation> {
    let reply = content.get_parent_id().map(Relation::Reply);
    let like = content.get_liked_id().map(Relation::Like);
    reply.into_iter().chain(like).collect()
}

/// Folds letter case, full-width forms and other compatibility forms.
pub(crate) fn normalize_text(text: &str) -> String {
    // A unified ideograph has no other form and composes with nothing, so it needs no lookup.
    let is_ideograph = |character: char| ('\u{4E00}'..='\u{9FFF}').contains(&character);
    // Korean letters that were written alone would compose into a syllable.
    let is_jamo =
        |character| matches!(character, '\u{3131}'..='\u{318E}' | '\u{FFA0}'..='\u{FFDC}');
    let is_separate = |character| is_ideograph(character) || is_jamo(character);
    let mut normalized = String::with_capacity(text.len());
    for segment in text.split_inclusive(is_separate) {
        let prefix = segment.strip_suffix(is_separate).unwrap_or(segment);
        if !prefix.is_empty() {
            normalized.push_str(&fold_characters(prefix));
        }
        match &segment[prefix.len()..] {
            letter if letter.starts_with(is_jamo) => normalized.extend(letter.nfkc()),
            ideograph => normalized.push_str(ideograph),
        }
    }
    normalized
}

fn fold_characters(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    // The detour through upper case equates ß with ss, and ς with σ. ẞ must become ß before it.
    let folded: String = text
        .nfkc()
        .flat_map(char::to_lowercase)
        .flat_map(char::to_uppercase)
        .flat_map(char::to_lowercase)
        .nfc()
        .collect();
    // The lower case of İ is i with a combining dot.
    folded.replace("i\u{307}", "i")
}

/// Returns the normalized searchable strings of `content`, one per line.
pub(super) fn extract_text(content: &Content) -> String {
    let mut text = String::new();
    content.visit_searchable_strings(|string| text.extend([&normalize_text(string), "\n"]));
    text
}

/// Whether store versions 2 and 3 indexed `content` under another text than [`extract_text`] returns.
pub(super) fn has_outdated_text(content: &Content) -> bool {
    let normalize = |text: &str| {
        String::from_iter(
            text.nfkc()
                .flat_map(char::to_uppercase)
                .flat_map(char::to_lowercase),
        )
    };
    let mut outdated_text = String::new();
    let append_line = |string: &str| outdated_text.extend([&normalize(string), "\n"]);
    content.visit_strings(append_line, |_, name| {
        matches!(
            name,
            "reply_to"
                | "reply_to_author"
                | "target"
                | "blob_id"
                | "media_type"
                | "author_name"
                | "preview"
        )
    });
    outdated_text != extract_text(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_character_equals_its_upper_and_lower_case() {
        for character in char::MIN..=char::MAX {
            let text = character.to_string();
            for variant in [text.to_uppercase(), text.to_lowercase()] {
                assert_eq!(normalize_text(&variant), normalize_text(&text), "{text}");
            }
        }
    }

    #[test]
    fn case_and_width_are_folded() {
        assert_eq!(normalize_text("ＴＥＡ　１２３，Straße"), "tea 123,strasse");
        assert_eq!(normalize_text("茶Ａ叶片e\u{301}⼭"), "茶a叶片é山");
    }
}
