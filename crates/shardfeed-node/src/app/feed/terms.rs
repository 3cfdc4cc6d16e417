//! The text and references under which an entry is indexed.

use serde_json::Value;
use shardfeed_core::Hash;
use shardfeed_store::Relation;
use unicode_normalization::UnicodeNormalization;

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

/// Returns the normalized strings of `content`, one per line, without ids, media types,
/// previews and the author's name.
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
                    "reply_to"
                        | "reply_to_author"
                        | "target"
                        | "blob_id"
                        | "media_type"
                        | "author_name"
                        | "preview"
                ))
                .then_some(value)
            })),
            _ => {}
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_and_width_are_folded() {
        assert_eq!(normalize_text("ＴＥＡ　１２３，Straße"), "tea 123,strasse");
        assert_eq!(normalize_text("茶Ａ叶片e\u{301}⼭"), "茶a叶片é山");
    }
}
