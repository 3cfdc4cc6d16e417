//! The text and references under which an entry is indexed.

use serde_json::{Map, Value};
use shardfeed_core::{BlobId, Hash, UserId};
use shardfeed_store::{EntryTerms, Relation};
use unicode_normalization::UnicodeNormalization;

pub(super) fn extract_terms(content: &Value) -> EntryTerms {
    EntryTerms {
        text: extract_text(content),
        relations: extract_relations(content),
    }
}

/// Lists the entries that `content` replies to or likes.
pub(super) fn extract_relations(content: &Value) -> Vec<Relation> {
    let reply = read_reference(content, "reply_to").map(Relation::Reply);
    let like = read_reference(content, "target").map(Relation::Like);
    reply.into_iter().chain(like).collect()
}

/// Returns the entry id in the member `field` of `content`.
pub(super) fn read_reference(content: &Value, field: &str) -> Option<Hash> {
    content.get(field)?.as_str()?.parse().ok()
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

/// Returns the normalized strings of `content`, one per line, without references to entries and
/// users, and without the ids, media types and previews of attachments.
pub(super) fn extract_text(content: &Value) -> String {
    join_strings(content, normalize_text, |members, name| {
        let get_text = |name| {
            members
                .get(name)
                .and_then(Value::as_str)
                .unwrap_or_default()
        };
        match name {
            "reply_to" | "target" => get_text(name).parse::<Hash>().is_ok(),
            "reply_to_author" => get_text(name).parse::<UserId>().is_ok(),
            "blob_id" | "media_type" | "preview" => get_text("blob_id").parse::<BlobId>().is_ok(),
            _ => false,
        }
    })
}

/// Whether store versions 2 and 3 indexed `content` under another text than [`extract_text`] returns.
pub(super) fn has_outdated_text(content: &Value) -> bool {
    let normalize = |text: &str| {
        String::from_iter(
            text.nfkc()
                .flat_map(char::to_uppercase)
                .flat_map(char::to_lowercase),
        )
    };
    let outdated_text = join_strings(content, normalize, |_, name| {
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

/// `is_omitted` gets an object and the name of one of its members.
fn join_strings(
    content: &Value,
    normalize: fn(&str) -> String,
    is_omitted: fn(&Map<String, Value>, &str) -> bool,
) -> String {
    let mut text = String::new();
    let mut pending = vec![content];
    while let Some(value) = pending.pop() {
        match value {
            Value::String(string) => {
                text.push_str(&normalize(string));
                text.push('\n');
            }
            Value::Array(elements) => pending.extend(elements),
            Value::Object(members) => pending.extend(
                (members.iter())
                    .filter_map(|(name, value)| (!is_omitted(members, name)).then_some(value)),
            ),
            _ => {}
        }
    }
    text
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
